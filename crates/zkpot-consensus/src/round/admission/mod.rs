//! Admission at one validator: from a request to a vote, and from a certificate to an ack (rules A1
//! to A11). Votes go only to the submitter, so no peer takes part.
//!
//! Every request is about a batch. Its members share responses and certificates, and nothing else:
//! arrival, limits, verdicts and admissions are kept by transaction id.

mod attempts;
mod open_requests;
mod open_votes;
mod relay_quota;
mod relaying;
mod senders;
mod transactions;
mod verification_order;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use zkpot_ledger::{
    Batch, BatchAdmission, Header, Intent, MemberSet, PublicKey, RelayId, SignedBatchIntent,
    Transaction, TransactionId,
};

use self::attempts::Attempts;
use self::open_requests::{OpenRequest, OpenRequests, RequestKey};
use self::open_votes::OpenVotes;
use self::relay_quota::RelayQuotas;
use self::senders::Senders;
use self::transactions::{AcceptedTransaction, Transactions};
use self::verification_order::QueuePosition;
use super::sealing::{PendingWork, Sealer};
use super::store::{RoundStore, StoredAdmission};
use crate::checker::{CheckedAdmission, CheckedMember, CheckedVoteRequest};
use crate::context::Context;
use crate::effects::LocalEvent;
use crate::event::{Effect, StreamId, Verdict};
use crate::refusal::Refusal;
use crate::response::{Requester, Response};
use crate::round_scope::RoundScope;
use crate::storage::JournalEntry;
use crate::timer::Timer;
use crate::timestamp::Timestamp;

/// Responses that are due within this long of each other share one wake-up.
const RESPONSE_TIMER_SLACK: Duration = Duration::from_millis(2);

/// What admission uses of its round and its replica.
pub(super) struct AdmissionContext<'a> {
    pub scope: &'a RoundScope,
    pub store: &'a mut RoundStore,
    pub sealer: &'a Sealer,
    pub context: &'a mut Context,
}

#[derive(Debug, Default)]
pub(super) struct Admitter {
    senders: Senders,
    attempts: Attempts,
    /// What [`Self::has_admitted_all`] has last found, so that a repeated call need not visit every id.
    unresolved_ids: Vec<TransactionId>,
    transactions: Transactions,
    requests: OpenRequests,
    open_votes: OpenVotes,
    relay_quotas: RelayQuotas,
    /// The plans that this run of the process has relayed.
    relay_ids: BTreeSet<RelayId>,
    /// Whether a submitter may need [`RELAY_TIMEOUT`](zkpot_ledger::RELAY_TIMEOUT) to learn of lost pieces.
    has_relayed_request: bool,
}

/// How far a member of a request has come that is neither admitted nor refused.
enum MemberState {
    Absent,
    Queued,
    Judged(Verdict),
}

impl Admitter {
    /// Returns the number of transactions whose requests await a verdict.
    pub fn count_waiting_transactions(&self) -> usize {
        self.requests.count_transactions()
    }

    pub fn count_buffered_items(&self) -> usize {
        self.senders.count_buffered_items()
            + self.transactions.len()
            + self.requests.count_waiters()
            + self.relay_ids.len()
    }

    /// Returns whether the host or a verdict has shown that the round's benchmark is stored.
    pub fn has_benchmark(&self) -> bool {
        self.transactions.has_benchmark
    }

    pub fn set_benchmark_stored(&mut self) {
        self.transactions.has_benchmark = true;
    }

    /// Returns what keeps this validator from closing the round (rule S2).
    pub fn get_pending_work(&self) -> PendingWork {
        PendingWork {
            has_waiting_request: self.requests.is_awaiting_verdict(),
            has_relayed_request: self.has_relayed_request,
            last_vote_expiry: self.open_votes.get_last_expiry(),
        }
    }

    /// Returns the sender whose vote keeps the round open for longest.
    pub fn find_awaited_sender(&self) -> Option<PublicKey> {
        Some(self.transactions.get_accepted(&self.open_votes.get_last_id()?)?.sender.key)
    }

    /// Returns whether each transaction that was on time here and within its sender's `limit`, or has a
    /// vote of this validator, is admitted, invalid or finally withdrawn (rule S2 [M]).
    pub fn has_admitted_all(&mut self, store: &RoundStore, limit: usize) -> bool {
        let Self { senders, attempts, transactions, unresolved_ids, .. } = self;
        let is_resolved = |id: &TransactionId| {
            store.is_admitted(id) || transactions.is_invalid(id) || attempts.are_all_withdrawn(id)
        };
        while unresolved_ids.pop_if(|id| is_resolved(id)).is_some() {}
        if unresolved_ids.is_empty() {
            let ids = senders.iterate_on_time_ids(limit).chain(&store.stored_ids);
            unresolved_ids.extend(ids.filter(|id| !is_resolved(id)));
        }
        unresolved_ids.is_empty()
    }

    /// Records the `arrival` of `request` for its repetitions, without answering it (rule A1).
    pub fn record_arrival(
        &mut self,
        request: &CheckedVoteRequest,
        arrival: Timestamp,
        sealer: &Sealer,
        scope: &RoundScope,
        context: &Context,
    ) {
        for member in &request.members {
            _ = self.senders.check_arrival_time(member, arrival, sealer, scope, context);
            if self.senders.is_seen(&member.id, (&member.signed_header.header).into()) {
                self.attempts.record_unknown_attempt(member.id);
            }
        }
    }

    /// Answers each member now, or after its verdict.
    pub fn handle_vote_request(
        &mut self,
        requester: Requester,
        CheckedVoteRequest { members, answers, relay, .. }: CheckedVoteRequest,
        arrival: Timestamp,
        round: &mut AdmissionContext,
    ) {
        let position = QueuePosition::new(&requester, arrival.monotonic);
        let relay_state =
            relay.map_or(Ok(()), |relay| self.start_relay(*relay, &members, arrival, round));
        let round_state = match round.sealer.is_sealed() {
            true => Err(Refusal::Sealed { round: round.scope.get_round() }),
            false => round.scope.check_quorum(round.context),
        };
        let mut request = OpenRequest::new(requester, answers, round.context.clock.get_time());
        let mut has_queued_member = false;
        for member in members {
            let (index, id) = (member.index, member.id);
            if let Some(admission) = round.store.get_admissions().get(&id) {
                request.answers.add_certificate(index, &admission.certificate);
                if let Some(transaction) = member.into_transaction() {
                    self.transactions.verify_admitted(id, transaction, round);
                }
                continue;
            }
            let sender = (&member.signed_header.header).into();
            let state = self.accept_member(member, arrival, &round_state, position, round);
            if self.senders.is_seen(&id, sender) {
                self.attempts.record_attempt(request.get_batch().get_claim(index));
            }
            match state {
                Ok(MemberState::Judged(verdict)) => {
                    answer_verdict(&mut request, index, verdict, round)
                }
                Ok(MemberState::Queued) => {
                    request.pending.insert(index);
                    has_queued_member = true;
                }
                Ok(MemberState::Absent) => match &relay_state {
                    Ok(()) => self.handle_absent_proof(&mut request, index, round),
                    Err(refusal) => request.answers.add_refusal(index, refusal.clone()),
                },
                Err(refusal) => request.answers.add_refusal(index, refusal),
            }
        }
        if request.pending.is_empty() {
            return send_response(&mut request, &mut self.open_votes, round);
        }
        let (key, needs_response) =
            (request.get_key(), has_queued_member || request.has_unsent_answer());
        for waiter in self.requests.insert_request(request) {
            self.answer_member(waiter, round, |request, index, _| {
                request.answers.add_refusal(index, Refusal::Overloaded);
            });
        }
        if needs_response {
            let timeout = round.context.parameters.verdict_timeout;
            self.requests.schedule_response(key, arrival.monotonic + timeout);
        }
    }

    /// Sends the responses that are due, with unverified votes for the members without a verdict (rule A5).
    pub fn send_due_responses(&mut self, round: &mut AdmissionContext) {
        while let Some(time) = self.requests.get_next_response_time() {
            if !round.context.clock.is_past(time) {
                return round.context.clock.set_timer(Timer::Verdict, time + RESPONSE_TIMER_SLACK);
            }
            let request = self.requests.pop_scheduled_request().expect("a response is due");
            let ids = request.get_batch().get_member_ids();
            let is_ready =
                |index| self.transactions.is_ready_for_unverified_vote(&ids[index], round);
            request.add_unverified_votes(request.get_unvoted_members().filter(is_ready));
            // While the disk stalls, only final responses wait for it.
            if request.has_unsent_answer() && round.context.effects.has_capacity() {
                send_response(request, &mut self.open_votes, round);
            }
        }
    }

    /// Stores the members of `admission` that are not admitted, with one copy of its certificate.
    /// `stream_id` is the stream that delivered it, if any.
    pub fn store_admission(
        &mut self,
        CheckedAdmission { certificate, mut new_members, .. }: CheckedAdmission,
        stream_id: Option<StreamId>,
        round: &mut AdmissionContext,
    ) {
        new_members.retain(|(id, _)| !round.store.is_admitted(id));
        if new_members.is_empty() {
            return;
        }
        for (id, header) in &new_members {
            let admission =
                StoredAdmission { header: header.clone(), certificate: Arc::clone(&certificate) };
            round.store.insert_admission(*id, admission, round.scope);
            self.answer_waiters(id, round, |request, index, _| {
                // Rule A6 [M]: faulty validators can complete a certificate from the witnesses, so even
                // the batch's own submitter may lack it.
                if stream_id.is_none() || request.requester.stream_id != stream_id {
                    request.answers.add_certificate(index, &certificate);
                }
            });
            self.open_votes.remove_votes(*id);
            if let Some(transaction) =
                round.context.relays.take_retained(round.scope.get_round(), *id)
            {
                self.transactions.verify_admitted(*id, transaction, round);
            }
            if round.context.verifications.is_pending(id) {
                round.context.effects.emit_effect(Effect::DeferVerification(*id));
            }
            self.report_if_invalid(*id, round.scope, round.context);
        }
        let headers = new_members.into_iter().map(|(_, header)| header).collect();
        let entry = JournalEntry::from(BatchAdmission { certificate, headers });
        round.scope.write_journal(entry, round.context);
    }

    /// Tells the replica if the admitted transaction `id` has been found invalid (rule P2).
    pub fn report_if_invalid(
        &mut self,
        id: TransactionId,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        if self.transactions.is_invalid(&id) {
            let transaction = self.transactions.take_rejected(&id);
            let event = LocalEvent::InvalidAdmission(scope.get_round(), id, transaction);
            context.effects.notify_replica(event);
        }
    }

    /// Keeps the invalid `transaction` until the round is final, if there is room.
    pub fn keep_rejected(&mut self, id: TransactionId, transaction: Transaction) {
        self.transactions.keep_rejected(id, transaction);
    }

    /// Counts a transaction of an earlier run of the process toward its sender's limit (rule A8).
    pub fn restore_transaction(&mut self, id: TransactionId, header: &Header) {
        self.senders.restore_transaction(id, header);
        self.attempts.record_unknown_attempt(id);
    }

    /// Handles an intent whose signature has been checked (rule S2).
    pub fn handle_intent(&mut self, signed: &SignedBatchIntent, now: Duration) {
        let batch = signed.attempt.get_batch();
        let members = signed.members & batch.get_members();
        let claims = members.iter().map(|index| batch.get_claim(index));
        if signed.intent == Intent::WithdrawFinally {
            members.iter().for_each(|index| self.attempts.withdraw_attempt(batch.get_claim(index)));
        }
        match signed.intent {
            Intent::Renew => claims.for_each(|claim| self.open_votes.renew_vote(claim, now)),
            Intent::Withdraw | Intent::WithdrawFinally => {
                claims.for_each(|claim| self.open_votes.withdraw_vote(claim));
                self.requests.withdraw_members(batch.get_id(), members);
            }
        }
    }

    /// Handles a verdict. The write of a valid transaction has been issued.
    pub fn handle_verdict(
        &mut self,
        id: TransactionId,
        verdict: Verdict,
        round: &mut AdmissionContext,
    ) {
        let Some(sender) = self.transactions.record_verdict(&id, verdict) else { return };
        self.transactions.order.update_ranks(round);
        if verdict == Verdict::Invalid {
            self.senders.record_invalid_proof(sender);
            self.open_votes.remove_votes(id);
        }
        self.answer_waiters(&id, round, |request, index, round| {
            answer_verdict(request, index, verdict, round);
        });
    }

    /// Starts the timeouts of the votes for `members` of `batch`, which have left this validator.
    pub fn handle_vote_sent(&mut self, batch: &Batch, members: MemberSet, now: Duration) {
        for index in members.iter() {
            self.open_votes.start_timeout(batch.get_member_ids()[index], now);
        }
    }

    /// Ends every open request, with `get_failure` of each pending member.
    pub fn end_requests(
        &mut self,
        get_failure: impl Fn(&TransactionId) -> Response,
        round: &mut AdmissionContext,
    ) {
        for id in self.requests.list_transactions() {
            self.answer_waiters(&id, round, |request, index, _| {
                request.answers.add_failure(index, get_failure(&id));
            });
        }
    }

    /// Accepts a `member` that is not admitted, if its proof is at hand. `round_state` refuses it if the round
    /// takes no vote.
    fn accept_member(
        &mut self,
        member: CheckedMember,
        arrival: Timestamp,
        round_state: &Result<(), Refusal>,
        position: QueuePosition,
        round: &mut AdmissionContext,
    ) -> Result<MemberState, Refusal> {
        let (id, accepted) = (member.id, self.transactions.get_accepted(&member.id));
        // A stored transaction was accepted by an earlier run of the process.
        if accepted.is_none() && !round.store.stored_ids.contains(&id) {
            let AdmissionContext { sealer, scope, context, .. } = round;
            self.senders.check_arrival_time(&member, arrival, sealer, scope, context)?;
        }
        round_state.clone()?;
        let accepted = match accepted {
            Some(accepted) => accepted,
            None => {
                let retained = round.context.relays.take_retained(round.scope.get_round(), id);
                if member.proof.is_none() && retained.is_none() {
                    self.senders.check_awaitable(&member, round.context)?;
                }
                match retained.or_else(|| member.into_transaction()) {
                    Some(transaction) => {
                        self.accept_transaction(id, transaction, position, round)?
                    }
                    // Rule A10 [M]: a vote says that the proof is stored.
                    None => return Ok(MemberState::Absent),
                }
            }
        };
        if accepted.verdict.is_none() && round.context.verifications.is_awaiting_benchmark(&id) {
            return Err(Refusal::BenchmarkUnavailable);
        }
        Ok(accepted.verdict.map_or(MemberState::Queued, MemberState::Judged))
    }

    /// Charges the sender of the new `transaction`, and queues its proof.
    fn accept_transaction(
        &mut self,
        id: TransactionId,
        transaction: Transaction,
        position: QueuePosition,
        round: &mut AdmissionContext,
    ) -> Result<AcceptedTransaction, Refusal> {
        let priority = self.senders.charge_transaction(id, &transaction, round.context)?;
        self.open_votes.remove_undecoded(id);
        self.requests.mark_decoded(&id, position.arrival, round.context);
        Ok(self.transactions.accept_transaction(id, transaction, priority, position, round))
    }

    /// Ends the wait for the transaction `id` in each request, with `answer`.
    fn answer_waiters(
        &mut self,
        id: &TransactionId,
        round: &mut AdmissionContext,
        answer: impl Fn(&mut OpenRequest, usize, &AdmissionContext),
    ) {
        for waiter in self.requests.take_waiters(id) {
            self.answer_member(waiter, round, &answer);
        }
    }

    /// The last member's answer leaves at once. An earlier one waits `verdict_timeout` for others, so that
    /// a batch takes few signatures, and a slow proof delays no other member (rule A5).
    fn answer_member(
        &mut self,
        (key, index): (RequestKey, usize),
        round: &mut AdmissionContext,
        answer: impl Fn(&mut OpenRequest, usize, &AdmissionContext),
    ) {
        let request = self.requests.get_request(&key);
        request.pending.remove(index);
        answer(request, index, round);
        if request.pending.is_empty() {
            send_response(&mut self.requests.remove_request(&key), &mut self.open_votes, round);
        } else if request.has_unsent_answer() {
            let Context { clock, parameters, .. } = round.context;
            self.requests.schedule_response(key, clock.get_time() + parameters.verdict_timeout);
        }
    }
}

/// Gives the member at `index` its final answer (rule A3).
fn answer_verdict(
    request: &mut OpenRequest,
    index: usize,
    verdict: Verdict,
    round: &AdmissionContext,
) {
    let refusal = match verdict {
        Verdict::Valid if round.scope.can_sign(round.context) => {
            return request.add_verified_vote(index);
        }
        Verdict::Valid => Refusal::Recovering,
        Verdict::Invalid => Refusal::InvalidProof,
        Verdict::BenchmarkUnavailable => Refusal::BenchmarkUnavailable,
        Verdict::Failed => Refusal::VerifierFailed,
    };
    request.answers.add_refusal(index, refusal);
}

/// The timeouts of the response's votes start only once it is sent, so that a slow disk does not use them up.
fn send_response(
    request: &mut OpenRequest,
    open_votes: &mut OpenVotes,
    round: &mut AdmissionContext,
) {
    let (members, batch) = (request.send_response(round.scope, round.context), request.get_batch());
    let members = members.filter(|index| {
        let claim = batch.get_claim(index);
        !round.store.is_admitted(&claim.transaction_id) && open_votes.insert_vote(claim)
    });
    if !members.is_empty() {
        let event = LocalEvent::VoteSent(
            round.scope.get_round(),
            batch.clone(),
            members,
            request.opened_at,
        );
        round.context.effects.notify_when_durable(event);
    }
}
