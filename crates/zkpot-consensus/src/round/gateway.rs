//! The gateway's side of admission: collect votes, then acks, and answer the client (rules A1 to
//! A3, A7, A9 and A10).
//!
//! A *flight* is the gateway's work on one transaction. Further attempts of that transaction join
//! the flight and share its response.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use zkpot_ledger::claims::{Ack, Vote};
use zkpot_ledger::{
    AttemptId, Certificate, PublicKey, QuorumCollector, Signed, SignedAttempt, Transaction,
    TransactionId, ValidatorIndex, Verified,
};

use super::OpenRound;
use super::declines::Declines;
use super::voter::Validity;
use crate::context::{Context, InvalidMessage};
use crate::{
    Admission, DeclineReason, Effect, IdSet, Priority, Refusal, RequestId, Response, RoundMessage,
    Timestamp, Verdict,
};

/// The most attempts of one sender that a gateway takes up in one round.
const MAX_ATTEMPTS_PER_SENDER: usize = 64;
const MAX_REQUESTS_PER_FLIGHT: usize = 64;
/// From this long before the deadline every attempt is forwarded at once, so that a verification
/// backlog cannot make it late.
const FORWARDING_MARGIN_MS: u64 = 1_000;

/// A client's request, apart from its transaction.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Request {
    pub id: RequestId,
    pub attempt: SignedAttempt,
    pub attempt_id: AttemptId,
    pub arrival: Timestamp,
}

#[derive(Debug)]
struct Waiters {
    request_ids: Vec<RequestId>,
    timeout_at: Duration,
}

impl Waiters {
    fn send_response(self, response: &Response, context: &mut Context) {
        for request_id in self.request_ids {
            context.outbox.emit_effect(Effect::Respond(request_id, response.clone()));
        }
    }
}

/// A flight that has no admission certificate yet. Dropping it is final: votes that arrive later
/// find no collector, so a refused attempt never gets a certificate (rule A10).
#[derive(Debug)]
struct VotePhase {
    waiters: Waiters,
    request: Request,
    transaction: Transaction,
    is_forwarded: bool,
    votes: QuorumCollector<Vote>,
    declines: Declines,
}

#[derive(Debug)]
struct AckPhase {
    waiters: Waiters,
    acks: QuorumCollector<Ack>,
}

#[derive(Debug, Default)]
pub(super) struct Gateway {
    vote_phases: BTreeMap<TransactionId, VotePhase>,
    ack_phases: BTreeMap<TransactionId, AckPhase>,
    receipts: BTreeMap<TransactionId, Certificate<Ack>>,
    /// Each sender's attempts that started or joined a vote phase.
    used_attempts: BTreeMap<PublicKey, BTreeSet<AttemptId>>,
    next_check_at: Duration,
}

impl Gateway {
    /// Returns whether every admission that this gateway will ever build has been sent.
    pub fn is_drained(&self) -> bool {
        self.vote_phases.is_empty()
    }

    pub fn get_flight_count(&self) -> usize {
        self.vote_phases.len() + self.ack_phases.len()
    }

    pub fn count_buffered_items(&self) -> usize {
        let attempt_count: usize = self.used_attempts.values().map(BTreeSet::len).sum();
        self.get_flight_count() + self.receipts.len() + attempt_count
    }
}

impl OpenRound {
    /// Returns the response, or `None` if a flight will respond later.
    pub fn handle_submit(
        &mut self,
        request: Request,
        transaction: Transaction,
        context: &mut Context,
    ) -> Result<Option<Response>, Refusal> {
        if !self.is_member {
            return Err(Refusal::NotMember { round: self.get_round() });
        }
        let transaction = self.rules.verify_transaction(transaction)?;
        let (id, sender) = (transaction.get_header().compute_id(), transaction.get_header().sender);
        request.attempt.verify(id, &sender, context.identity.scheme)?;
        if let Some(receipt) = self.gateway.receipts.get(&id) {
            return Ok(Some(Response::Saved(receipt.clone())));
        }
        let timeout_at = context.clock.get_time() + self.get_drain_timeout(context);
        let no_waiters = Waiters { request_ids: Vec::new(), timeout_at };
        if self.admissions.contains_key(&id) {
            if !self.gateway.ack_phases.contains_key(&id) {
                self.start_ack_phase(id, no_waiters, context);
            }
        } else {
            let used_attempts = self.gateway.used_attempts.entry(sender).or_default();
            let is_used = used_attempts.contains(&request.attempt_id);
            if !is_used && used_attempts.len() >= MAX_ATTEMPTS_PER_SENDER {
                // Faulty validators can make attempts fail, so this refusal is not permanent.
                return Err(Refusal::AttemptLimit { max: MAX_ATTEMPTS_PER_SENDER });
            }
            if !self.gateway.vote_phases.contains_key(&id) {
                // Rule A2: a flight that ended without an admission has refused its attempts.
                if is_used {
                    return Err(Refusal::ReplayedAttempt);
                }
                self.start_vote_phase(id, request, transaction, no_waiters, context)?;
            }
            self.gateway.used_attempts.entry(sender).or_default().insert(request.attempt_id);
        }

        let vote_waiters = self.gateway.vote_phases.get_mut(&id).map(|phase| &mut phase.waiters);
        let ack_waiters = self.gateway.ack_phases.get_mut(&id).map(|phase| &mut phase.waiters);
        match vote_waiters.or(ack_waiters) {
            Some(waiters) if waiters.request_ids.len() < MAX_REQUESTS_PER_FLIGHT => {
                waiters.request_ids.push(request.id);
                Ok(None)
            }
            _ => Ok(Some(Response::Unknown)),
        }
    }

    /// Refuses if too many members have been suspected for longer than the grace period.
    pub fn check_quorum(&self, context: &Context) -> Result<(), Refusal> {
        if self.is_quorum(|key| may_answer(key, context)) {
            return Ok(());
        }
        Err(self.build_no_quorum_refusal(context))
    }

    pub(super) fn handle_vote(
        &mut self,
        peer: PublicKey,
        vote: Signed<Vote>,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        let Vote { transaction_id: id, attempt_id } = vote.claim;
        // Votes beyond the quorum find no flight, and cost no signature check.
        if self.gateway.vote_phases.get(&id).is_none_or(|p| p.request.attempt_id != attempt_id) {
            return Ok(());
        }
        let vote = self.verify_signed_by(peer, vote)?;
        if let Some(phase) = self.gateway.vote_phases.get_mut(&id)
            && let Some(certificate) = phase.votes.add_claim(self.rules.get_committee(), vote)
        {
            let header = phase.transaction.get_header().clone();
            self.store_admission(
                Admission { header, certificate: certificate.into_inner() },
                context,
            );
        }
        Ok(())
    }

    pub(super) fn handle_decline(
        &mut self,
        peer: PublicKey,
        (id, attempt_id): (TransactionId, AttemptId),
        reason: DeclineReason,
        context: &mut Context,
    ) {
        if let Some(phase) = self.gateway.vote_phases.get_mut(&id)
            && phase.request.attempt_id == attempt_id
        {
            phase.declines.add_decline(peer, reason, phase.transaction.get_header(), context);
            self.check_vote_phase(id, context);
        }
    }

    pub(super) fn handle_ack(
        &mut self,
        peer: PublicKey,
        ack: Signed<Ack>,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        let id = ack.claim.transaction_id;
        if !self.gateway.ack_phases.contains_key(&id) {
            return Ok(());
        }
        let ack = self.verify_signed_by(peer, ack)?;
        if let Some(phase) = self.gateway.ack_phases.get_mut(&id)
            && let Some(receipt) = phase.acks.add_claim(self.rules.get_committee(), ack)
        {
            self.end_ack_phase(id, &Response::Saved((*receipt).clone()), context);
            self.gateway.receipts.insert(id, receipt.into_inner());
        }
        Ok(())
    }

    pub(super) fn handle_flight_verdict(
        &mut self,
        id: TransactionId,
        verdict: Verdict,
        context: &mut Context,
    ) {
        match verdict {
            Verdict::Valid => self.forward_attempt(id, context),
            Verdict::Invalid => self.refuse_flight(id, Refusal::InvalidProof, context),
            Verdict::Failed => self.refuse_flight(id, Refusal::VerifierFailed, context),
            Verdict::BenchmarkUnavailable => {
                self.refuse_flight(id, Refusal::BenchmarkUnavailable, context);
            }
        }
    }

    /// Moves a flight on to its second phase, whichever gateway built the certificate.
    pub(super) fn handle_flight_admitted(&mut self, id: TransactionId, context: &mut Context) {
        if let Some(phase) = self.gateway.vote_phases.remove(&id) {
            self.start_ack_phase(id, phase.waiters, context);
        }
    }

    /// Sends `peer` the attempts and admissions that it has not answered.
    pub(super) fn resend_flights(&self, peer: PublicKey, context: &mut Context) {
        let Some(index) = self.get_committee().find_index(&peer) else { return };
        for phase in self.gateway.vote_phases.values() {
            if phase.is_forwarded && phase.votes.get_claim(index).is_none() {
                let attempt =
                    RoundMessage::Attempt(phase.request.attempt, phase.transaction.clone());
                context.outbox.send_message([peer], self.wrap_message(attempt));
            }
        }
        for (id, phase) in &self.gateway.ack_phases {
            if phase.acks.get_claim(index).is_none() {
                self.send_admission(id, vec![peer], context);
            }
        }
    }

    /// Periodically ends the flights that cannot succeed.
    pub(super) fn check_flights(&mut self, context: &mut Context) {
        if self.gateway.get_flight_count() == 0
            || !context.clock.has_reached(self.gateway.next_check_at)
        {
            return;
        }
        self.gateway.next_check_at = context.clock.get_time() + context.parameters.retry_interval;
        context.clock.wake_at(self.gateway.next_check_at);
        for id in self.gateway.vote_phases.keys().copied().collect::<Vec<_>>() {
            self.check_vote_phase(id, context);
        }
        let has_failed = |phase: &AckPhase| {
            context.clock.get_time() >= phase.waiters.timeout_at
                || self.count_signers(|index, key| {
                    phase.acks.get_claim(index).is_some() || may_answer(key, context)
                }) < self.get_committee().get_quorum_size()
        };
        let failed_phases = self.gateway.ack_phases.iter().filter(|(_, phase)| has_failed(phase));
        for id in failed_phases.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.end_ack_phase(id, &Response::Unknown, context);
        }
    }

    /// Refuses the flights that have no certificate, because the round is sealed or final.
    pub(super) fn refuse_uncertified_flights(&mut self, context: &mut Context) {
        while let Some((_, phase)) = self.gateway.vote_phases.pop_first() {
            phase.waiters.send_response(&Response::Refused(self.build_late_refusal()), context);
        }
    }

    /// Leaves the remaining flights to the round's record, which is final.
    pub(super) fn settle_flights(&mut self, recorded_ids: &IdSet, context: &mut Context) {
        let recorded_flights =
            self.gateway.vote_phases.extract_if(.., |id, _| recorded_ids.contains(id));
        let mut waiters: Vec<_> = recorded_flights.map(|(_, phase)| phase.waiters).collect();
        waiters.extend(
            mem::take(&mut self.gateway.ack_phases).into_values().map(|phase| phase.waiters),
        );
        for waiters in waiters {
            waiters.send_response(&Response::RoundFinal(self.get_round()), context);
        }
        self.refuse_uncertified_flights(context);
    }

    fn start_vote_phase(
        &mut self,
        id: TransactionId,
        request: Request,
        transaction: Verified<Transaction>,
        waiters: Waiters,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        // Rule A1: the time of arrival decides, not the time of processing.
        let (round, timing) = (self.get_round(), self.rules.get_configuration().timing);
        if request.arrival.wall_ms >= self.get_deadline_ms()
            || self.sealing.is_closed_at(request.arrival.monotonic)
        {
            return Err(self.build_late_refusal());
        }
        if request.arrival.wall_ms < timing.get_deadline_ms(round - 1) {
            return Err(Refusal::RoundNotOpen { round });
        }
        self.check_quorum(context)?;
        let validity = self.examine_transaction(id, &transaction, false, context);
        let is_verified_first = match validity.map_err(|reason| self.build_refusal(reason))? {
            Validity::Invalid => return Err(Refusal::InvalidProof),
            Validity::Failed => return Err(Refusal::VerifierFailed),
            _ if context.verifications.is_awaiting_benchmark(&id) => {
                return Err(Refusal::BenchmarkUnavailable);
            }
            Validity::Pending(Priority::Receipt) => context.parameters.verify_before_forwarding,
            Validity::Pending(_) => true,
            Validity::Valid => false,
        };
        let phase = VotePhase {
            waiters,
            request,
            transaction: transaction.into_inner(),
            is_forwarded: false,
            votes: QuorumCollector::default(),
            declines: Declines::default(),
        };
        self.gateway.vote_phases.insert(id, phase);
        // Rule A3: normally all validators, the gateway included, verify the proof at once.
        if !is_verified_first || self.is_deadline_near(context) {
            self.forward_attempt(id, context);
        }
        self.add_attempt(id, context.own_key, request.attempt_id, context);
        Ok(())
    }

    fn forward_attempt(&mut self, id: TransactionId, context: &mut Context) {
        let Some(phase) = self.gateway.vote_phases.get_mut(&id) else { return };
        if !mem::replace(&mut phase.is_forwarded, true) {
            let attempt = RoundMessage::Attempt(phase.request.attempt, phase.transaction.clone());
            // A suspected member gets it when the suspicion ends (rule R1).
            let mut recipients = self.list_other_members(context);
            recipients.retain(|key| !context.peers.is_suspected(key));
            context.outbox.send_message(recipients, self.wrap_message(attempt));
        }
    }

    fn check_vote_phase(&mut self, id: TransactionId, context: &mut Context) {
        let Some(phase) = self.gateway.vote_phases.get(&id) else { return };
        let possible_count = self.count_signers(|index, key| {
            phase.votes.get_claim(index).is_some()
                || (may_answer(key, context) && !phase.declines.keys.contains(key))
        });
        let expected = self.get_committee().get_quorum_size();
        if possible_count < expected {
            let refusal = (self.check_quorum(context).err())
                .or_else(|| self.find_refusal(&phase.declines, context))
                .unwrap_or(Refusal::NoQuorum { expected, actual: possible_count });
            self.refuse_flight(id, refusal, context);
        } else if context.clock.get_time() >= phase.waiters.timeout_at {
            let actual = phase.votes.get_signer_count();
            self.refuse_flight(id, Refusal::NoQuorum { expected, actual }, context);
        } else if self.is_deadline_near(context) {
            self.forward_attempt(id, context);
        }
    }

    /// Returns a reason of the declines that faulty validators cannot have invented, or that lets
    /// the client retry. A false permanent reason would make it abandon an on-time transaction.
    fn find_refusal(&self, declines: &Declines, context: &Context) -> Option<Refusal> {
        let is_late = declines.late_count > self.get_committee().get_fault_limit()
            || (declines.late_count > 0 && context.clock.get_wall_ms() >= self.get_deadline_ms());
        if is_late {
            Some(self.build_late_refusal())
        } else if declines.is_limit_proven {
            Some(Refusal::SubmissionLimit)
        } else {
            declines.is_overloaded.then_some(Refusal::Overloaded)
        }
    }

    fn refuse_flight(&mut self, id: TransactionId, refusal: Refusal, context: &mut Context) {
        if let Some(phase) = self.gateway.vote_phases.remove(&id) {
            phase.waiters.send_response(&Response::Refused(refusal), context);
        }
    }

    fn start_ack_phase(&mut self, id: TransactionId, waiters: Waiters, context: &mut Context) {
        self.gateway.ack_phases.insert(id, AckPhase { waiters, acks: QuorumCollector::default() });
        let is_recipient =
            |key: &PublicKey| *key == context.own_key || context.peers.is_reachable(key);
        let recipients = self.members.iter().copied().filter(is_recipient).collect();
        self.send_admission(&id, recipients, context);
    }

    fn send_admission(
        &self,
        id: &TransactionId,
        recipients: Vec<PublicKey>,
        context: &mut Context,
    ) {
        if let Some(admission) = self.admissions.get(id) {
            context.outbox.send_message(
                recipients,
                self.wrap_message(RoundMessage::Admission(admission.clone())),
            );
        }
    }

    fn end_ack_phase(&mut self, id: TransactionId, response: &Response, context: &mut Context) {
        if let Some(phase) = self.gateway.ack_phases.remove(&id) {
            phase.waiters.send_response(response, context);
        }
    }

    fn count_signers(&self, may_sign: impl Fn(ValidatorIndex, &PublicKey) -> bool) -> usize {
        (0..).zip(&self.members).filter(|(index, key)| may_sign(*index, key)).count()
    }

    fn is_deadline_near(&self, context: &Context) -> bool {
        context.clock.get_wall_ms().saturating_add(FORWARDING_MARGIN_MS) >= self.get_deadline_ms()
    }

    fn build_refusal(&self, reason: DeclineReason) -> Refusal {
        match reason {
            DeclineReason::Late => self.build_late_refusal(),
            DeclineReason::SubmissionLimit(_) => Refusal::SubmissionLimit,
            DeclineReason::Overloaded => Refusal::Overloaded,
        }
    }

    fn build_late_refusal(&self) -> Refusal {
        Refusal::Late { round: self.get_round(), deadline_ms: self.get_deadline_ms() }
    }

    fn build_no_quorum_refusal(&self, context: &Context) -> Refusal {
        Refusal::NoQuorum {
            expected: self.get_committee().get_quorum_size(),
            actual: self.count_members(|key| !context.peers.is_suspected(key)),
        }
    }
}

/// Returns whether `key` is unsuspected, or has been suspected for less than the grace period.
fn may_answer(key: &PublicKey, context: &Context) -> bool {
    let grace_period = context.parameters.quorum_grace_period;
    let suspicion_start = context.peers.get_suspicion_start(key);
    suspicion_start.is_none_or(|start| context.clock.get_time() < start + grace_period)
}
