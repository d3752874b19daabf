//! Admission, from a client's request to its receipt (rules A1 to A12).
//!
//! [`Admitter`] connects four parts that do not call each other: the [`Voter`] examines
//! transactions, [`AcceptedAttempts`] remembers what clients were promised, the [`Gateway`] holds
//! each own attempt until it has a certificate, and [`Receipts`] then collects the acks.

mod accepted;
mod declines;
mod gateway;
mod receipts;
mod standby_queue;
mod voter;

use std::mem;
use std::time::Duration;

use zkpot_ledger::claims::Ack;
use zkpot_ledger::{
    Admission, Attempt, Goal, Progress, PublicKey, Signed, Token, Transaction, TransactionId,
    Verified,
};

use self::accepted::{AcceptedAttempts, MAX_ATTEMPTS_PER_SENDER};
use self::gateway::Gateway;
use self::receipts::Receipts;
use self::voter::{Examination, Source, Voter};
use super::scope::{RoundScope, split_ids};
use super::sealing::{DrainStatus, Sealer};
use super::store::RoundStore;
use crate::checker::{AdmissionInput, AttemptRequest, CheckedAdmission, Request};
use crate::clock::convert_to_ms;
use crate::context::Context;
use crate::{
    DeclineReason, Effect, IdSet, JournalEntry, Priority, Refusal, RequestId, Response,
    RoundMessage, Timestamp, Verdict,
};

/// What admission uses of its round and its replica.
pub(super) struct AdmissionContext<'a> {
    pub scope: &'a RoundScope,
    pub store: &'a mut RoundStore,
    pub sealer: &'a Sealer,
    pub context: &'a mut Context,
}

impl AdmissionContext<'_> {
    fn send_message(&mut self, recipients: &[PublicKey], message: RoundMessage) {
        self.scope.send_message(recipients, message, self.context);
    }

    /// Sends `message` to the unsuspected peers. The others get it by rule R1.
    fn send_to_unsuspected(&mut self, message: RoundMessage) {
        let mut recipients = self.scope.peers.clone();
        recipients.retain(|key| !self.context.peers.is_suspected(key));
        self.send_message(&recipients, message);
    }

    /// Sends a response that has no new signature of this validator.
    fn send_response(
        &mut self,
        request_ids: impl IntoIterator<Item = RequestId>,
        response: &Response,
    ) {
        for request_id in request_ids {
            self.context.effects.emit_effect(Effect::Respond(request_id, response.clone()));
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Admitter {
    voter: Voter,
    accepted: AcceptedAttempts,
    gateway: Gateway,
    receipts: Receipts,
    /// The ids for rule S2's announcement that the sealer has yet to take.
    announced_ids: Vec<TransactionId>,
    /// Whether the host still had on-time requests when `Pending` was last sent, if it was.
    pending_sent_with_backlog: Option<bool>,
    has_reported_backlog: bool,
    was_deadline_near: bool,
    next_check_at: Duration,
}

impl Admitter {
    /// Returns the number of transactions for which this validator is a gateway.
    pub fn count_own_transactions(&self) -> usize {
        self.gateway.get_attempt_count() + self.receipts.get_collection_count()
    }

    /// Returns whether peers' attempts wait for the host's backlog (rule A4).
    pub fn has_deferred_attempts(&self) -> bool {
        self.voter.has_deferred_attempts()
    }

    pub fn count_buffered_items(&self) -> usize {
        self.voter.count_buffered_items()
            + self.accepted.get_count()
            + self.gateway.get_attempt_count()
            + self.receipts.count_buffered_items()
    }

    /// Responds to a request about the transaction `id` now or later, unless it returns a refusal.
    pub fn handle_request(
        &mut self,
        (request_id, id): (RequestId, TransactionId),
        request: Request,
        arrival: Timestamp,
        round: &mut AdmissionContext,
    ) -> Result<(), Refusal> {
        if !round.scope.is_in_committee() {
            return Err(Refusal::NotMember { round: round.scope.get_round() });
        }
        match request {
            Request::Attempt(request, transaction) => {
                self.handle_attempt((request_id, id), request, transaction?, arrival, round)?;
            }
            Request::Poll(goal, token) => self.handle_poll((request_id, id), goal, &token, round),
            Request::Admission(admission) => {
                let response =
                    self.ack_admission(admission?, round).map_or(Response::Unknown, |ack| {
                        let configuration_hash =
                            round.scope.get_committee().get_configuration_hash();
                        Response::Progress(Progress::Ack { configuration_hash, ack })
                    });
                round.context.effects.respond_when_durable(request_id, response);
            }
        }
        Ok(())
    }

    pub fn handle_input(
        &mut self,
        peer: PublicKey,
        input: AdmissionInput,
        arrival: Timestamp,
        round: &mut AdmissionContext,
    ) {
        match input {
            AdmissionInput::Attempt(attempt_id, id, transaction) => {
                self.voter.handle_attempt((peer, attempt_id), id, &transaction, arrival, round);
            }
            AdmissionInput::ShortAttempt(attempt_id, id, signer) => {
                self.voter.handle_short_attempt((peer, attempt_id), id, signer, round);
            }
            AdmissionInput::AttemptRequest(vote) => self.gateway.serve_attempt(peer, vote, round),
            AdmissionInput::Pending(ids) => {
                let max_count = round.store.id_sets.get_max_id_count();
                let source = Source { key: peer, is_peer: true, max_count };
                self.voter.record_first_sight(ids.as_slice(), source, arrival, round);
                self.voter.expect_attempts(peer, ids.as_slice(), round);
            }
            AdmissionInput::Vote(vote) => {
                if let Some(admission) = self.gateway.handle_vote(vote, round) {
                    self.store_admission(admission, round);
                }
            }
            AdmissionInput::Decline(vote, decline) => {
                if let Err(refusal) = self.gateway.handle_decline(peer, vote, decline, round) {
                    self.refuse_attempts(vote.transaction_id, refusal, round);
                }
            }
            AdmissionInput::Admission(admission) => {
                if let Some(ack) = self.ack_admission(admission, round) {
                    round.scope.send_when_durable(&[peer], RoundMessage::Ack(ack), round.context);
                }
            }
            AdmissionInput::Ack(ack) => self.receipts.handle_ack(ack, round),
        }
    }

    /// Stores `admission` unless its transaction is admitted, and returns the transaction's id.
    pub fn store_admission(
        &mut self,
        admission: CheckedAdmission,
        round: &mut AdmissionContext,
    ) -> TransactionId {
        let (header, certificate) = match admission {
            CheckedAdmission::New(header, certificate) => (header, certificate.into_inner()),
            CheckedAdmission::Held(id) => return id,
        };
        let (vote, sender) = (certificate.claim, header.sender);
        let id = vote.transaction_id;
        if round.store.is_admitted(&id) {
            return id;
        }
        let admission = Admission { header, certificate };
        round.scope.write_journal(JournalEntry::Admission(admission.clone()), round.context);
        round.store.insert_admission(admission, round.scope);
        self.voter.handle_admitted(id, round);
        let Some(attempt) = self.gateway.remove_attempt(&id) else { return id };
        let is_direct = self.accepted.is_direct_vote(vote, sender);
        if is_direct {
            self.gateway.record_direct_admission(&attempt, round);
        }
        // The peers hear of it before `Closed`: from this gateway, or else by rule S2.
        if attempt.attempt_id == vote.attempt_id || !attempt.receipt_requests.is_empty() {
            self.receipts.collect_acks(id, attempt.receipt_requests, round);
        } else if !is_direct || round.sealer.may_peers_be_closed() {
            self.announced_ids.push(id);
        }
        for (request_id, _) in attempt.vote_requests {
            self.serve_goal((request_id, id), Goal::Vote, round);
        }
        id
    }

    pub fn handle_verdict(
        &mut self,
        id: TransactionId,
        verdict: Verdict,
        round: &mut AdmissionContext,
    ) {
        self.voter.handle_verdict(id, verdict, round);
        if let Err(refusal) = check_verdict(verdict) {
            return self.refuse_attempts(id, refusal, round);
        }
        self.gateway.send_direct_votes(id, round);
        if self.gateway.has_receipt_request(&id) {
            self.forward_attempt(id, round);
        } else {
            self.gateway.schedule_standby(id, round);
        }
    }

    /// Takes the steps that depend on the time, on suspicions or on sealing.
    pub fn advance_admission(&mut self, round: &mut AdmissionContext) {
        if round.sealer.is_sealed() {
            self.refuse_all_attempts(round);
        }
        // Rule A12: the second time is for the requests that were queued at the deadline.
        let has_backlog = round
            .sealer
            .is_deadline_passed()
            .then(|| round.sealer.has_request_backlog(round.scope, round.context));
        if mem::replace(&mut self.pending_sent_with_backlog, has_backlog) != has_backlog
            && has_backlog.is_some()
        {
            let ids = self.gateway.take_unannounced_ids();
            split_ids(&ids).for_each(|ids| round.send_to_unsuspected(RoundMessage::Pending(ids)));
        }
        // Rule A12 [M]: unread requests have no ids yet, and the peers must not seal without them.
        let Context { clock, parameters, .. } = round.context;
        let is_lasting = has_backlog == Some(true)
            && (round.sealer.get_deadline_passed_time())
                .is_some_and(|time| clock.has_reached(time + parameters.retry_interval));
        if !mem::replace(&mut self.has_reported_backlog, is_lasting) && is_lasting {
            round.send_to_unsuspected(RoundMessage::Pending(IdSet::default()));
        }
        self.voter.decline_deferred_attempts(round);
        let is_near = is_deadline_near(round);
        if !mem::replace(&mut self.was_deadline_near, is_near) && is_near {
            for id in self.gateway.list_ids() {
                if self.gateway.has_receipt_request(&id) {
                    self.forward_attempt(id, round);
                }
            }
        }
        let Context { clock, parameters, .. } = round.context;
        if self.count_own_transactions() > 0 && clock.has_reached(self.next_check_at) {
            self.next_check_at = clock.get_time() + parameters.retry_interval;
            clock.wake_at(self.next_check_at);
            for (id, refusal) in self.gateway.list_failed_attempts(round) {
                self.refuse_attempts(id, refusal, round);
            }
            self.receipts.end_failed_collections(round);
        }
        while let Some(id) = self.gateway.pop_due_standby(round) {
            self.forward_attempt(id, round);
        }
    }

    /// Returns what sealing needs to know, with the ids that are newly to be announced.
    pub fn take_drain_status(
        &mut self,
        sealer: &Sealer,
        scope: &RoundScope,
        context: &Context,
    ) -> DrainStatus {
        let is_awaited = |gateway: &PublicKey| {
            *gateway != context.own_key
                && !sealer.is_drained(gateway)
                && !context.peers.is_suspected(gateway)
        };
        let has_requests = sealer.has_request_backlog(scope, context);
        DrainStatus {
            // Rule S2 [M]: a standby counts whether or not it has been forwarded.
            has_own_attempts: has_requests || self.gateway.get_attempt_count() > 0,
            has_busy_gateway: self.voter.list_busy_gateways().any(is_awaited),
            has_backlog: has_requests || self.gateway.has_backlog() || self.voter.has_backlog(),
            last_progress_at: self.voter.get_last_progress_time(),
            announced_ids: mem::take(&mut self.announced_ids),
        }
    }

    /// Sends `peer` the attempts and admissions that it has not answered.
    pub fn resend_requests(&mut self, peer: PublicKey, round: &mut AdmissionContext) {
        if round.sealer.is_deadline_passed() {
            for ids in split_ids(&self.gateway.list_ids()) {
                round.send_message(&[peer], RoundMessage::Pending(ids));
            }
        }
        if self.has_reported_backlog {
            round.send_message(&[peer], RoundMessage::Pending(IdSet::default()));
        }
        self.gateway.resend_attempts(peer, round);
        self.receipts.resend_admissions(peer, round);
    }

    /// Leaves the remaining requests to the round's record, which is final.
    pub fn handle_record(&mut self, recorded_ids: &IdSet, round: &mut AdmissionContext) {
        let response = Response::RoundFinal(round.scope.get_round());
        for id in self.gateway.list_ids().iter().filter(|id| recorded_ids.contains(id)) {
            let attempt = self.gateway.remove_attempt(id);
            round.send_response(
                attempt.iter().flat_map(|attempt| attempt.list_request_ids()),
                &response,
            );
        }
        round.send_response(self.receipts.take_request_ids(), &response);
        self.refuse_all_attempts(round);
    }

    fn handle_attempt(
        &mut self,
        (request_id, id): (RequestId, TransactionId),
        request: AttemptRequest,
        transaction: Verified<Transaction>,
        arrival: Timestamp,
        round: &mut AdmissionContext,
    ) -> Result<(), Refusal> {
        let (attempt, sender) = (request.signed.attempt, transaction.get_header().sender);
        let direct_id = Attempt::new_direct(id, sender, attempt.nonce).compute_id();
        if let Some(admission) = round.store.get_admissions().get(&id) {
            let is_direct = admission.certificate.claim.attempt_id == direct_id;
            // Rule S2: a faulty gateway may have sent the admission to this validator only.
            if self.accepted.insert_attempt(attempt, sender)
                && (!is_direct || round.sealer.may_peers_be_closed())
                && request.goal == Goal::Vote
            {
                self.announced_ids.push(id);
            }
            self.voter.verify_admitted(id, transaction, round);
        } else if !self.accepted.check_attempt(attempt, sender)? {
            if !self.gateway.contains(&id) {
                // Rule A4 [M]: even a request that is refused makes other attempts on time.
                self.start_attempt(id, request, &transaction, arrival, round).inspect_err(
                    |_| {
                        let source = Source {
                            key: sender,
                            is_peer: false,
                            max_count: MAX_ATTEMPTS_PER_SENDER,
                        };
                        self.voter.record_first_sight(&[id], source, arrival, round);
                        self.voter.resume_deferred_attempts(id, &transaction, round);
                    },
                )?;
            }
            self.accepted.insert_attempt(attempt, sender);
            if request.goal == Goal::Vote {
                self.gateway.add_vote_request(id, (request_id, direct_id));
                if round.store.stored_transactions.contains(&id) {
                    self.gateway.send_direct_votes(id, round);
                }
                return Ok(());
            }
        }
        self.serve_goal((request_id, id), request.goal, round);
        Ok(())
    }

    fn handle_poll(
        &mut self,
        (request_id, id): (RequestId, TransactionId),
        goal: Goal,
        token: &Token,
        round: &mut AdmissionContext,
    ) {
        match self.accepted.find_outcome(id, token) {
            // Rule B3: an earlier run of this process may have accepted the token.
            None => round.send_response([request_id], &Response::Unknown),
            Some(Err(refusal)) if !round.store.is_admitted(&id) => {
                round.send_response([request_id], &Response::Refused(refusal));
            }
            Some(_) => self.serve_goal((request_id, id), goal, round),
        }
    }

    /// Serves a request that gets no vote, for a transaction that is admitted or an own attempt.
    fn serve_goal(
        &mut self,
        (request_id, id): (RequestId, TransactionId),
        goal: Goal,
        round: &mut AdmissionContext,
    ) {
        let response =
            match (self.receipts.get_receipt(&id), round.store.get_admissions().get(&id), goal) {
                (Some(receipt), ..) => Response::Saved(receipt.clone()),
                (_, Some(admission), Goal::Vote) => {
                    Response::Progress(Progress::Admitted(admission.certificate.clone()))
                }
                (_, None, Goal::Vote) => Response::Progress(Progress::Pending),
                _ if self.gateway.count_receipt_requests(&id)
                    + self.receipts.count_requests(&id)
                    >= MAX_ATTEMPTS_PER_SENDER =>
                {
                    Response::Unknown
                }
                (_, Some(_), Goal::Receipt) => {
                    return self.receipts.collect_acks(id, vec![request_id], round);
                }
                (_, None, Goal::Receipt) => {
                    self.gateway.add_receipt_request(id, request_id);
                    // Rule A3: normally all validators, the gateway included, verify the proof at once.
                    if !self.voter.is_verified_first(&id) || is_deadline_near(round) {
                        self.forward_attempt(id, round);
                    }
                    return;
                }
            };
        round.context.effects.emit_effect(Effect::Respond(request_id, response));
    }

    /// Makes `request` this validator's own attempt of the transaction `id`.
    fn start_attempt(
        &mut self,
        id: TransactionId,
        request: AttemptRequest,
        transaction: &Verified<Transaction>,
        arrival: Timestamp,
        round: &mut AdmissionContext,
    ) -> Result<(), Refusal> {
        // Rule A1: the time of arrival decides, not the time of processing.
        let (number, deadline_ms) = (round.scope.get_round(), round.scope.get_deadline_ms());
        match Refusal::check_arrival(arrival, number, round.scope.rules.get_configuration().timing)
        {
            // That peer could obtain this validator's vote anyway, at the cost of forwarding.
            Ok(()) | Err(Refusal::Late { .. })
                if request.goal == Goal::Vote && self.voter.is_held_by_peer(&id, round) => {}
            _ if round.sealer.is_closed_at(arrival.monotonic) => {
                return Err(Refusal::Late { round: number, deadline_ms });
            }
            result => result?,
        }
        if round.sealer.is_sealed() {
            return Err(Refusal::Sealed { round: number });
        }
        round.scope.check_quorum(round.context)?;
        let Examination { verdict, priority } = self
            .voter
            .examine_transaction(id, transaction, round)
            .map_err(|reason| match reason {
                DeclineReason::SubmissionLimit(_) => Refusal::SubmissionLimit,
                DeclineReason::Late | DeclineReason::Overloaded => Refusal::Overloaded,
            })?;
        if round.context.verifications.is_awaiting_benchmark(&id) {
            return Err(Refusal::BenchmarkUnavailable);
        }
        verdict.map_or(Ok(()), check_verdict)?;
        self.gateway.insert_attempt(request, transaction.clone(), priority, round)?;
        // Rule S6: a sender can choose when to deliver a request that is accepted after the deadline.
        if priority == Priority::Receipt && arrival.wall_ms < deadline_ms {
            self.gateway.add_to_backlog(id);
        }
        if verdict.is_some() {
            self.gateway.schedule_standby(id, round);
        }
        Ok(())
    }

    /// Stores `admission`, and acks it if the manifest lists it or will (rule A8).
    fn ack_admission(
        &mut self,
        admission: CheckedAdmission,
        round: &mut AdmissionContext,
    ) -> Option<Signed<Ack>> {
        let transaction_id = self.store_admission(admission, round);
        let ack = round.sealer.may_ack(&transaction_id).then_some(Ack { transaction_id })?;
        round.context.sign_claim(round.scope.get_committee(), ack)
    }

    fn forward_attempt(&mut self, id: TransactionId, round: &mut AdmissionContext) {
        if let Some(attempt_id) = self.gateway.forward_attempt(id, round) {
            self.voter.add_attempt(id, (round.context.own_key, attempt_id), round);
        }
    }

    /// Gives up the own attempt of the transaction `id`, and every attempt that has joined it.
    fn refuse_attempts(
        &mut self,
        id: TransactionId,
        refusal: Refusal,
        round: &mut AdmissionContext,
    ) {
        if let Some(attempt) = self.gateway.remove_attempt(&id) {
            self.accepted.refuse_attempts(id, &refusal);
            round.send_response(attempt.list_request_ids(), &Response::Refused(refusal));
        }
    }

    fn refuse_all_attempts(&mut self, round: &mut AdmissionContext) {
        for id in self.gateway.list_ids() {
            self.refuse_attempts(id, Refusal::Sealed { round: round.scope.get_round() }, round);
        }
    }
}

fn check_verdict(verdict: Verdict) -> Result<(), Refusal> {
    match verdict {
        Verdict::Valid => Ok(()),
        Verdict::Invalid => Err(Refusal::InvalidProof),
        Verdict::BenchmarkUnavailable => Err(Refusal::BenchmarkUnavailable),
        Verdict::Failed => Err(Refusal::VerifierFailed),
    }
}

/// Returns whether a peer may be about to close the round. It waits only for the attempts that it
/// has seen by then (rule S2).
fn is_deadline_near(round: &mut AdmissionContext) -> bool {
    let Context { clock, parameters, .. } = round.context;
    let skew_ms = convert_to_ms(parameters.max_clock_skew);
    round.sealer.is_deadline_passed()
        || clock.has_reached_wall_time(round.scope.get_deadline_ms().saturating_sub(skew_ms))
}
