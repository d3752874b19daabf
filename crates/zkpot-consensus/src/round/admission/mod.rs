//! Admission at one validator: from a request to a vote, and from a certificate to an ack (rules A1
//! to A8). Votes go only to the bank, so no peer takes part.

mod open_votes;
mod senders;
mod verification_order;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use zkpot_ledger::claims::{Ack, UnverifiedVote, Vote};
use zkpot_ledger::{
    Admission, BodyKind, Header, Intent, Progress, PublicKey, SignedIntent, Threshold, Transaction,
    TransactionId,
};

use self::open_votes::OpenVotes;
use self::senders::{SenderKey, Senders};
use self::verification_order::compute_queue_delay;
use super::sealing::{PendingWork, Sealer};
use super::store::RoundStore;
use crate::checker::{CheckedAdmission, CheckedVoteRequest};
use crate::context::Context;
use crate::effects::LocalEvent;
use crate::event::{Effect, Priority, Requester, Response, StreamId, Verdict};
use crate::refusal::Refusal;
use crate::round_scope::RoundScope;
use crate::storage::{JournalEntry, Write};
use crate::timer::Timer;
use crate::timestamp::Timestamp;
use crate::verification::Job;

/// The most requests that wait for one transaction's verdict. A further one replaces the oldest.
const MAX_WAITING_REQUEST_COUNT: usize = 4;
/// Votes whose verdicts time out within this long of each other share one wake-up.
const VERDICT_TIMER_SLACK: Duration = Duration::from_millis(2);

/// The most bytes of invalid proofs that a round keeps in memory, in case a quorum admits one.
const MAX_REJECTED_PROOF_BYTES: usize = 16 << 20;

/// What admission uses of its round and its replica.
pub(super) struct AdmissionContext<'a> {
    pub scope: &'a RoundScope,
    pub store: &'a mut RoundStore,
    pub sealer: &'a Sealer,
    pub context: &'a mut Context,
}

/// A transaction that was on time and within its sender's limit.
#[derive(Clone, Copy, Debug)]
struct AcceptedTransaction {
    sender: SenderKey,
    priority: Priority,
    has_valid_length: bool,
    /// `None` while its proof is queued or awaits the benchmark.
    verdict: Option<Verdict>,
}

/// A request for a vote that has no final response yet.
#[derive(Clone, Copy, Debug)]
struct WaitingRequest {
    requester: Requester,
    claim: Vote,
    has_unverified_vote: bool,
    /// Whether its vote will not keep the round open.
    is_withdrawn: bool,
}

#[derive(Debug, Default)]
pub(super) struct Admitter {
    senders: Senders,
    transactions: BTreeMap<TransactionId, AcceptedTransaction>,
    waiting_requests: BTreeMap<TransactionId, Vec<WaitingRequest>>,
    open_votes: OpenVotes,
    /// When the requests for each transaction stop waiting for its verdict (rule A5).
    verdict_timeouts: BTreeSet<(Duration, TransactionId)>,
    /// Invalid transactions that are not stored, and the bytes of their proofs (rule P2).
    rejected_transactions: BTreeMap<TransactionId, Transaction>,
    rejected_proof_bytes: usize,
    /// Whether the host or a verdict has shown that the round's benchmark is stored.
    pub has_benchmark: bool,
}

impl Admitter {
    /// Returns the number of transactions whose requests await a verdict.
    pub fn count_waiting_transactions(&self) -> usize {
        self.waiting_requests.len()
    }

    pub fn count_buffered_items(&self) -> usize {
        self.senders.count_buffered_items()
            + self.transactions.len()
            + self.waiting_requests.values().map(Vec::len).sum::<usize>()
    }

    /// Returns what keeps this validator from closing the round (rule S2).
    pub fn get_pending_work(&self) -> PendingWork {
        PendingWork {
            has_waiting_request: !self.waiting_requests.is_empty(),
            last_vote_expiry: self.open_votes.get_last_expiry(),
        }
    }

    /// Returns the sender whose vote keeps the round open for longest.
    pub fn find_awaited_sender(&self) -> Option<PublicKey> {
        Some(self.transactions.get(&self.open_votes.get_last_id()?)?.sender.key)
    }

    /// Returns whether each transaction that was on time here and within its sender's `limit`, or has a
    /// vote of this validator, is admitted or invalid (rule S2 [M]).
    pub fn has_admitted_all(&self, store: &RoundStore, limit: usize) -> bool {
        let mut ids = self.senders.iterate_on_time_ids(limit).chain(&store.stored_ids);
        ids.all(|id| store.is_admitted(id) || self.is_invalid(id))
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
        _ = self.senders.check_arrival_time(request, arrival, sealer, scope, context);
    }

    /// Votes now or after the verdict, unless it returns a refusal.
    pub fn handle_vote_request(
        &mut self,
        requester: Requester,
        request: CheckedVoteRequest,
        arrival: Timestamp,
        round: &mut AdmissionContext,
    ) -> Result<(), Refusal> {
        let (claim, id) = (request.claim, request.claim.transaction_id);
        if let Some(admission) = round.store.get_admissions().get(&id) {
            let response = Response::Progress(Progress::Admitted(admission.certificate.clone()));
            round.context.effects.emit_effect(Effect::Respond(requester.request_id, response));
            self.verify_admitted(id, request.transaction.into_inner(), round);
            return Ok(());
        }
        // A stored transaction was accepted by an earlier run of the process.
        if !self.transactions.contains_key(&id) && !round.store.stored_ids.contains(&id) {
            self.senders.check_arrival_time(
                &request,
                arrival,
                round.sealer,
                round.scope,
                round.context,
            )?;
        }
        if round.sealer.is_sealed() {
            return Err(Refusal::Sealed { round: round.scope.get_round() });
        }
        round.scope.check_quorum(round.context)?;
        let accepted = match self.transactions.get(&id) {
            Some(accepted) => *accepted,
            None => self.accept_transaction(
                id,
                request.transaction.into_inner(),
                requester,
                arrival,
                round,
            )?,
        };
        let waiting =
            WaitingRequest { requester, claim, has_unverified_vote: false, is_withdrawn: false };
        if let Some(verdict) = accepted.verdict {
            self.answer_request(waiting, verdict, round);
            return Ok(());
        }
        if round.context.verifications.is_awaiting_benchmark(&id) {
            return Err(Refusal::BenchmarkUnavailable);
        }
        if self.may_vote_unverified(accepted, requester, round) {
            let timeout = round.context.parameters.verdict_timeout;
            self.verdict_timeouts.insert((arrival.monotonic + timeout, id));
        }
        let requests = self.waiting_requests.entry(id).or_default();
        requests.push(waiting);
        if requests.len() > MAX_WAITING_REQUEST_COUNT {
            requests
                .remove(0)
                .end_without_vote(Response::Refused(Refusal::Overloaded), round.context);
        }
        Ok(())
    }

    /// Gives an unverified vote to each request whose verdict has timed out (rule A5).
    pub fn send_unverified_votes(&mut self, round: &mut AdmissionContext) {
        while let Some(&(time, id)) = self.verdict_timeouts.first() {
            if !round.context.clock.is_past(time) && self.waiting_requests.contains_key(&id) {
                return round.context.clock.set_timer(Timer::Verdict, time + VERDICT_TIMER_SLACK);
            }
            self.verdict_timeouts.pop_first();
            let Some(mut requests) = self.waiting_requests.remove(&id) else { continue };
            for request in requests.iter_mut().filter(|request| !request.has_unverified_vote) {
                if round.store.stored_ids.contains(&id)
                    && self.may_vote_unverified(self.transactions[&id], request.requester, round)
                {
                    self.send_unverified_vote(request, round);
                }
            }
            self.waiting_requests.insert(id, requests);
        }
    }

    /// Stores `admission`, and acks it if the manifest lists it or will (rule A7).
    pub fn ack_admission(
        &mut self,
        requester: Requester,
        admission: CheckedAdmission,
        round: &mut AdmissionContext,
    ) -> Response {
        let transaction_id = self.store_admission(admission, requester.stream_id, round);
        let committee = round.scope.get_committee();
        let claim = round.sealer.may_ack(&transaction_id).then_some(Ack { transaction_id });
        match claim.and_then(|claim| round.context.sign_claim(committee, claim)) {
            Some(ack) => {
                let configuration_hash = committee.get_configuration_hash();
                Response::Progress(Progress::Ack { configuration_hash, ack })
            }
            None => Response::Unknown,
        }
    }

    /// Stores `admission` unless its transaction is admitted, and returns the transaction's id.
    /// `stream_id` is the stream that delivered it, if any.
    pub fn store_admission(
        &mut self,
        admission: CheckedAdmission,
        stream_id: Option<StreamId>,
        round: &mut AdmissionContext,
    ) -> TransactionId {
        let (header, certificate) = match admission {
            CheckedAdmission::New(header, certificate) => (header, certificate.into_inner()),
            CheckedAdmission::Held(id) => return id,
        };
        let id = certificate.claim.transaction_id;
        if round.store.is_admitted(&id) {
            return id;
        }
        for request in self.take_requests(&id) {
            // Rule A6 [M]: faulty validators can complete a certificate from the witnesses, so even
            // the attempt's own bank may lack it.
            let response = if stream_id.is_some() && request.requester.stream_id == stream_id {
                Response::Superseded
            } else {
                Response::Progress(Progress::Admitted(certificate.clone()))
            };
            request.end_without_vote(response, round.context);
        }
        self.open_votes.remove_votes(id);
        if round.context.verifications.is_pending(&id) {
            round.context.effects.emit_effect(Effect::DeferVerification(id));
        }
        let admission = Admission { header, certificate };
        round.scope.write_journal(JournalEntry::Admission(admission.clone()), round.context);
        round.store.insert_admission(admission, round.scope);
        self.report_if_invalid(id, round.scope, round.context);
        id
    }

    /// Tells the replica if the admitted transaction `id` has been found invalid (rule P2).
    pub fn report_if_invalid(
        &mut self,
        id: TransactionId,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        if self.is_invalid(&id) {
            let transaction = self.rejected_transactions.remove(&id);
            context.effects.notify_replica(LocalEvent::InvalidAdmission(
                scope.get_round(),
                id,
                transaction,
            ));
        }
    }

    /// Keeps the invalid `transaction` until the round is final, if there is room.
    pub fn keep_rejected(&mut self, id: TransactionId, transaction: Transaction) {
        let byte_count = self.rejected_proof_bytes + transaction.proof.len();
        if byte_count <= MAX_REJECTED_PROOF_BYTES {
            self.rejected_proof_bytes = byte_count;
            self.rejected_transactions.insert(id, transaction);
        }
    }

    /// Counts a transaction of an earlier run of the process toward its sender's limit (rule A8).
    pub fn restore_transaction(&mut self, id: TransactionId, header: &Header) {
        self.senders.restore_transaction(id, header);
    }

    fn is_invalid(&self, id: &TransactionId) -> bool {
        self.transactions.get(id).is_some_and(|entry| entry.verdict == Some(Verdict::Invalid))
    }

    /// Handles an intent whose signature has been checked (rule S2).
    pub fn handle_intent(&mut self, signed: &SignedIntent, now: Duration) {
        let claim = signed.attempt.compute_claim();
        match signed.intent {
            Intent::Renew => self.open_votes.renew_vote(claim, now),
            Intent::Withdraw => {
                self.open_votes.withdraw_vote(claim);
                let requests =
                    self.waiting_requests.get_mut(&claim.transaction_id).into_iter().flatten();
                requests.for_each(|request| request.is_withdrawn |= request.claim == claim);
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
        let Some(accepted) = self.transactions.get_mut(&id) else { return };
        accepted.verdict = (verdict != Verdict::BenchmarkUnavailable).then_some(verdict);
        let is_submission = accepted.sender.kind == BodyKind::Submission;
        match verdict {
            Verdict::Valid => self.has_benchmark |= is_submission,
            Verdict::Invalid => {
                self.senders.record_invalid_proof(accepted.sender);
                self.open_votes.remove_votes(id);
            }
            Verdict::BenchmarkUnavailable => self.has_benchmark &= !is_submission,
            Verdict::Failed => {}
        }
        for request in self.take_requests(&id) {
            self.answer_request(request, verdict, round);
        }
    }

    /// Starts the timeout of the vote for the transaction `id`, which has left this validator.
    pub fn handle_vote_sent(&mut self, id: TransactionId, now: Duration) {
        self.open_votes.start_timeout(id, now);
    }

    /// Ends every waiting request with `get_response` of its transaction.
    pub fn end_requests(
        &mut self,
        get_response: impl Fn(&TransactionId) -> Response,
        context: &mut Context,
    ) {
        for (id, requests) in mem::take(&mut self.waiting_requests) {
            requests
                .into_iter()
                .for_each(|request| request.end_without_vote(get_response(&id), context));
        }
    }

    /// Charges the sender for a new transaction (rule A8), and queues its proof (rule A5).
    fn accept_transaction(
        &mut self,
        id: TransactionId,
        transaction: Transaction,
        requester: Requester,
        arrival: Timestamp,
        round: &mut AdmissionContext,
    ) -> Result<AcceptedTransaction, Refusal> {
        let sender = SenderKey::from(transaction.get_header());
        let priority = self.senders.charge_transaction(id, &transaction, round.context)?;
        let statement =
            round.scope.rules.get_configuration().build_statement(transaction.get_header());
        let digest = transaction.get_header().get_submission().map(|body| body.benchmark_digest);
        let has_valid_length = digest.zip(statement).is_none_or(|(digest, statement)| {
            (round.context.is_proof_length_valid)(digest, &statement, transaction.proof.len())
        });
        let accepted = AcceptedTransaction { sender, priority, has_valid_length, verdict: None };
        let mut due_at = arrival.monotonic;
        if self.may_vote_unverified(accepted, requester, round) {
            due_at += compute_queue_delay(&id, round.scope, round.context);
            // The write overlaps the verification, so neither kind of vote waits for both in turn.
            if round.store.stored_ids.insert(id) {
                let write = Write::Transaction(round.scope.get_round(), id, transaction.clone());
                round.context.effects.queue_write(write);
            }
        }
        start_verification(id, transaction, priority, due_at, round);
        self.transactions.insert(id, accepted);
        Ok(accepted)
    }

    /// Verifies a proof that arrived after its admission, which spares fetching it (rule R6).
    fn verify_admitted(
        &self,
        id: TransactionId,
        transaction: Transaction,
        round: &mut AdmissionContext,
    ) {
        if !self.transactions.contains_key(&id)
            && !round.store.verified_ids.contains(&id)
            && round.context.has_proof_capacity(transaction.proof.len(), Priority::Backfill)
        {
            start_verification(id, transaction, Priority::Backfill, Duration::ZERO, round);
        }
    }

    /// Rule A4 [M]: even an unverified vote says that the benchmark is held.
    fn may_vote_unverified(
        &self,
        accepted: AcceptedTransaction,
        requester: Requester,
        round: &AdmissionContext,
    ) -> bool {
        let committee = round.scope.get_committee();
        requester.stream_id.is_some()
            && self.has_benchmark
            && accepted.sender.kind == BodyKind::Submission
            && accepted.priority == Priority::Receipt
            && round.scope.rules.get_configuration().has_version_3_rules()
            && round.context.effects.has_capacity()
            && accepted.has_valid_length
            // A single validator's certificate has no room for an unverified vote.
            && committee.get_required_count(Threshold::OneCorrect) < committee.get_quorum_size()
    }

    fn take_requests(&mut self, id: &TransactionId) -> Vec<WaitingRequest> {
        self.waiting_requests.remove(id).unwrap_or_default()
    }

    /// Gives `request` its final response (rule A3).
    fn answer_request(
        &mut self,
        request: WaitingRequest,
        verdict: Verdict,
        round: &mut AdmissionContext,
    ) {
        let committee = round.scope.get_committee();
        let vote = match verdict {
            Verdict::Valid => {
                round.context.sign_claim(committee, request.claim).ok_or(Refusal::Recovering)
            }
            Verdict::Invalid => Err(Refusal::InvalidProof),
            Verdict::BenchmarkUnavailable => Err(Refusal::BenchmarkUnavailable),
            Verdict::Failed => Err(Refusal::VerifierFailed),
        };
        match vote {
            Ok(vote) => {
                let configuration_hash = committee.get_configuration_hash();
                let response = Response::Progress(Progress::Vote { configuration_hash, vote });
                request.end_with_vote(response, round.context);
                self.open_vote(request, round);
            }
            Err(refusal) => request.end_without_vote(Response::Refused(refusal), round.context),
        }
    }

    /// Rule A4. The transaction's write has been issued.
    fn send_unverified_vote(&mut self, request: &mut WaitingRequest, round: &mut AdmissionContext) {
        let committee = round.scope.get_committee();
        if let Some(vote) = round.context.sign_claim(committee, UnverifiedVote(request.claim)) {
            let configuration_hash = committee.get_configuration_hash();
            let response =
                Response::Progress(Progress::UnverifiedVote { configuration_hash, vote });
            round
                .context
                .effects
                .emit_when_durable(Effect::Respond(request.requester.request_id, response));
            request.has_unverified_vote = true;
            self.open_vote(*request, round);
        }
    }

    /// The vote's timeout starts only once it is sent, so that a slow disk does not use it up.
    fn open_vote(
        &mut self,
        WaitingRequest { claim, is_withdrawn, .. }: WaitingRequest,
        round: &mut AdmissionContext,
    ) {
        if !is_withdrawn && self.open_votes.insert_vote(claim) {
            let event = LocalEvent::VoteSent(round.scope.get_round(), claim.transaction_id);
            round.context.effects.notify_when_durable(event);
        }
    }
}

impl WaitingRequest {
    /// Rule D1 [M]: a vote leaves only once its transaction is durable.
    fn end_with_vote(self, response: Response, context: &mut Context) {
        if self.has_unverified_vote {
            context.effects.emit_when_durable(Effect::Respond(self.requester.request_id, response));
        } else {
            context.effects.respond_when_durable(self.requester.request_id, response);
        }
    }

    /// The final response must not overtake an unverified vote that waits for the disk.
    fn end_without_vote(self, response: Response, context: &mut Context) {
        let effect = Effect::Respond(self.requester.request_id, response);
        if self.has_unverified_vote {
            context.effects.emit_when_durable(effect);
        } else {
            context.effects.emit_effect(effect);
        }
    }
}

fn start_verification(
    id: TransactionId,
    transaction: Transaction,
    priority: Priority,
    due_at: Duration,
    round: &mut AdmissionContext,
) {
    let bank_id =
        round.scope.rules.get_configuration().find_bank_id(&transaction.get_header().sender);
    let is_stored = round.store.stored_ids.contains(&id);
    let Context { verifications, effects, .. } = round.context;
    verifications.start_job(id, Job { transaction, bank_id, priority, due_at, is_stored }, effects);
}
