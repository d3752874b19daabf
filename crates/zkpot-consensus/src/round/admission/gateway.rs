//! The gateway's first phase: hold each own attempt until its transaction has a certificate (rules
//! A3, A6 and A10).
//!
//! There is one own attempt per transaction. Further attempts join it and share its outcome.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use zkpot_ledger::claims::Vote;
use zkpot_ledger::{
    AttemptId, Goal, Progress, PublicKey, QuorumCollector, Signed, SignedAttempt, Transaction,
    TransactionId, Verified,
};

use super::AdmissionContext;
use super::declines::Declines;
use super::standby_queue::{Standby, StandbyQueue};
use crate::checker::{AttemptRequest, CheckedAdmission, CheckedDecline};
use crate::{Message, Priority, Refusal, RequestId, Response, RoundMessage};

/// Dropping it is final: votes that arrive later find no collector, so a refused attempt never gets
/// a certificate (rule A10).
#[derive(Debug)]
pub(super) struct OwnAttempt {
    pub attempt_id: AttemptId,
    /// The requests that wait for the verdict, each with the id of its direct attempt.
    pub vote_requests: Vec<(RequestId, AttemptId)>,
    pub receipt_requests: Vec<RequestId>,
    /// The goal of the request that delivered it.
    goal: Goal,
    /// The peers that have asked for the transaction.
    served_peers: BTreeSet<PublicKey>,
    signed: SignedAttempt,
    transaction: Transaction,
    priority: Priority,
    /// When its delay as a standby began.
    scheduled_at: Option<Duration>,
    is_forwarded: bool,
    /// Whether a `Pending` has named it.
    is_announced: bool,
    votes: QuorumCollector<Vote>,
    declines: Declines,
}

impl OwnAttempt {
    pub fn list_request_ids(&self) -> impl Iterator<Item = RequestId> {
        self.vote_requests.iter().map(|(id, _)| id).chain(&self.receipt_requests).copied()
    }

    /// Sends it to `peers`. The sender of a standby has usually reached them too, so the transaction
    /// is left out for those that can ask for it.
    fn send_to_peers(&self, peers: &[PublicKey], round: &mut AdmissionContext) {
        let short = RoundMessage::ShortAttempt(self.signed, self.transaction.get_header().sender);
        let short = Message::Round(round.scope.get_round(), short);
        let states = &round.context.peers;
        // A suspected peer gets it when the suspicion ends (rule R1).
        let unsuspected = peers.iter().filter(|key| !states.is_suspected(key));
        let (short_recipients, others): (Vec<PublicKey>, Vec<_>) = unsuspected.partition(|key| {
            self.goal == Goal::Vote && states.supports_wire_version(key, short.get_wire_version())
        });
        round.context.effects.send_message(short_recipients, short);
        self.send_with_transaction(&others, round);
    }

    fn send_with_transaction(&self, peers: &[PublicKey], round: &mut AdmissionContext) {
        round.send_message(peers, RoundMessage::Attempt(self.signed, self.transaction.clone()));
    }

    /// Refuses if no quorum is left without the validators that have declined or are suspected.
    fn check_quorum(&self, round: &AdmissionContext) -> Result<(), Refusal> {
        let (scope, context) = (round.scope, &*round.context);
        let actual = scope.count_validators(|key| {
            (context.may_answer(key) && !self.declines.keys.contains(key))
                || scope.has_signed(&self.votes, key)
        });
        let expected = scope.get_quorum_size();
        if actual >= expected {
            return Ok(());
        }
        scope.check_quorum(context)?;
        Err(self.declines.find_refusal(round).unwrap_or(Refusal::NoQuorum { expected, actual }))
    }
}

#[derive(Debug, Default)]
pub(super) struct Gateway {
    attempts: BTreeMap<TransactionId, Box<OwnAttempt>>,
    /// The total length of their proofs.
    proof_bytes: usize,
    /// Those that are on time and not demoted, and may be waiting for a correct validator's verdict.
    backlog_ids: BTreeSet<TransactionId>,
    standbys: StandbyQueue,
}

impl Gateway {
    pub fn contains(&self, id: &TransactionId) -> bool {
        self.attempts.contains_key(id)
    }

    pub fn get_attempt_count(&self) -> usize {
        self.attempts.len()
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog_ids.is_empty()
    }

    pub fn count_receipt_requests(&self, id: &TransactionId) -> usize {
        self.attempts.get(id).map_or(0, |attempt| attempt.receipt_requests.len())
    }

    pub fn has_receipt_request(&self, id: &TransactionId) -> bool {
        self.count_receipt_requests(id) > 0
    }

    pub fn list_ids(&self) -> Vec<TransactionId> {
        self.attempts.keys().copied().collect()
    }

    /// Returns the ids that no earlier call has returned (rule A12).
    pub fn take_unannounced_ids(&mut self) -> Vec<TransactionId> {
        let attempts = self.attempts.iter_mut();
        attempts
            .filter_map(|(id, held)| (!mem::replace(&mut held.is_announced, true)).then_some(*id))
            .collect()
    }

    pub fn insert_attempt(
        &mut self,
        AttemptRequest { goal, signed, .. }: AttemptRequest,
        transaction: Verified<Transaction>,
        priority: Priority,
        round: &AdmissionContext,
    ) -> Result<(), Refusal> {
        let (id, proof_bytes) =
            (signed.attempt.transaction_id, self.proof_bytes + transaction.proof.len());
        if proof_bytes > round.context.get_max_proof_bytes(priority) {
            return Err(Refusal::Overloaded);
        }
        self.proof_bytes = proof_bytes;
        let attempt = OwnAttempt {
            attempt_id: signed.attempt.compute_id(),
            vote_requests: Vec::new(),
            receipt_requests: Vec::new(),
            goal,
            served_peers: BTreeSet::new(),
            signed,
            transaction: transaction.into_inner(),
            priority,
            scheduled_at: None,
            is_forwarded: false,
            is_announced: false,
            votes: QuorumCollector::default(),
            declines: Declines::default(),
        };
        self.attempts.insert(id, Box::new(attempt));
        Ok(())
    }

    pub fn add_to_backlog(&mut self, id: TransactionId) {
        self.backlog_ids.insert(id);
    }

    pub fn remove_attempt(&mut self, id: &TransactionId) -> Option<Box<OwnAttempt>> {
        let attempt = self.attempts.remove(id)?;
        self.proof_bytes -= attempt.transaction.proof.len();
        self.backlog_ids.remove(id);
        self.standbys.end_lease(id);
        Some(attempt)
    }

    pub fn add_vote_request(&mut self, id: TransactionId, request: (RequestId, AttemptId)) {
        self.attempts.entry(id).and_modify(|attempt| attempt.vote_requests.push(request));
    }

    pub fn add_receipt_request(&mut self, id: TransactionId, request_id: RequestId) {
        self.attempts.entry(id).and_modify(|attempt| attempt.receipt_requests.push(request_id));
    }

    /// Answers the vote requests of a valid transaction, whose write has been issued.
    pub fn send_direct_votes(
        &mut self,
        transaction_id: TransactionId,
        round: &mut AdmissionContext,
    ) {
        let Some(attempt) = self.attempts.get_mut(&transaction_id) else { return };
        let committee = round.scope.get_committee();
        let configuration_hash = committee.get_configuration_hash();
        // Rule A6 [M]: a vote for the direct attempt goes only into the response to its request.
        for (request_id, attempt_id) in attempt.vote_requests.drain(..) {
            let vote = round.context.sign_claim(committee, Vote { transaction_id, attempt_id });
            let progress = vote.map(|vote| Progress::Vote { configuration_hash, vote });
            let response = progress.map_or(Response::Unknown, Response::Progress);
            round.context.effects.respond_when_durable(request_id, response);
        }
    }

    /// Starts the delay of the own attempt of the valid transaction `transaction_id`.
    pub fn schedule_standby(&mut self, transaction_id: TransactionId, round: &AdmissionContext) {
        if let Some(attempt) = self.attempts.get_mut(&transaction_id) {
            attempt.scheduled_at = Some(round.context.clock.get_time());
            let OwnAttempt { priority, attempt_id, .. } = **attempt;
            let proof_length = attempt.transaction.proof.len();
            let standby = Standby { priority, attempt_id, transaction_id, proof_length };
            self.standbys.push_standby(standby, round.context);
        }
    }

    /// Notes that the certificate of its sender's direct attempt has ended `attempt`.
    pub fn record_direct_admission(&mut self, attempt: &OwnAttempt, round: &AdmissionContext) {
        if let Some(time) = attempt.scheduled_at
            && attempt.priority == Priority::Receipt
        {
            self.standbys.record_certificate(time, round.context);
        }
    }

    /// Returns a transaction whose standby must be forwarded now.
    pub fn pop_due_standby(&mut self, round: &mut AdmissionContext) -> Option<TransactionId> {
        let is_held = |standby: &Standby| {
            let attempt = self.attempts.get(&standby.transaction_id);
            attempt.is_some_and(|held| held.attempt_id == standby.attempt_id && !held.is_forwarded)
        };
        self.standbys.pop_standby(round.sealer.is_deadline_passed(), is_held, round.context)
    }

    /// Sends the own attempt of the transaction `id` to the peers, and returns the attempt's id if
    /// this is the first time.
    pub fn forward_attempt(
        &mut self,
        id: TransactionId,
        round: &mut AdmissionContext,
    ) -> Option<AttemptId> {
        let attempt = self.attempts.get_mut(&id)?;
        (!mem::replace(&mut attempt.is_forwarded, true)).then(|| {
            attempt.send_to_peers(&round.scope.peers, round);
            attempt.attempt_id
        })
    }

    /// Sends `peer` the forwarded attempts that it has not voted for.
    pub fn resend_attempts(&mut self, peer: PublicKey, round: &mut AdmissionContext) {
        for attempt in self.attempts.values_mut() {
            if attempt.is_forwarded && !round.scope.has_signed(&attempt.votes, &peer) {
                attempt.served_peers.remove(&peer);
                attempt.send_to_peers(&[peer], round);
            }
        }
    }

    /// Sends `peer` the attempt of `vote` with its transaction, once per short attempt (rule R7).
    pub fn serve_attempt(&mut self, peer: PublicKey, vote: Vote, round: &mut AdmissionContext) {
        if let Some(attempt) = self.find_forwarded_attempt(vote)
            && attempt.served_peers.insert(peer)
        {
            attempt.send_with_transaction(&[peer], round);
        }
    }

    /// Returns the admission if `vote` completes a certificate.
    pub fn handle_vote(
        &mut self,
        vote: Verified<Signed<Vote>>,
        round: &AdmissionContext,
    ) -> Option<CheckedAdmission> {
        let (id, attempt) = (vote.claim.transaction_id, self.find_forwarded_attempt(vote.claim)?);
        let certificate = attempt.votes.add_claim(round.scope.get_committee(), vote);
        let admission = certificate.map(|certificate| {
            CheckedAdmission::New(attempt.transaction.get_header().clone(), certificate)
        });
        self.count_answers(id, round);
        admission
    }

    /// Counts the decline of `vote`, and refuses if that leaves no quorum for its attempt.
    pub fn handle_decline(
        &mut self,
        peer: PublicKey,
        vote: Vote,
        decline: CheckedDecline,
        round: &AdmissionContext,
    ) -> Result<(), Refusal> {
        let Some(attempt) = self.find_forwarded_attempt(vote) else { return Ok(()) };
        attempt.declines.add_decline(peer, decline, attempt.transaction.get_header(), round);
        attempt.check_quorum(round)?;
        self.count_answers(vote.transaction_id, round);
        Ok(())
    }

    /// Returns the transactions whose attempts have no quorum left, each with its refusal.
    pub fn list_failed_attempts(&self, round: &AdmissionContext) -> Vec<(TransactionId, Refusal)> {
        let has_quorum = round.scope.check_quorum(round.context).is_ok();
        let attempts = self
            .attempts
            .iter()
            .filter(|(_, attempt)| !has_quorum || !attempt.declines.keys.is_empty());
        attempts
            .filter_map(|(id, attempt)| Some((*id, attempt.check_quorum(round).err()?)))
            .collect()
    }

    fn find_forwarded_attempt(&mut self, vote: Vote) -> Option<&mut OwnAttempt> {
        let attempt = self.attempts.get_mut(&vote.transaction_id)?;
        (attempt.is_forwarded && attempt.attempt_id == vote.attempt_id).then_some(attempt)
    }

    /// Once a quorum has answered, the rest may be faulty. The attempt still collects votes, but
    /// ends its lease. If its sender caused a decline, it no longer extends the round either.
    fn count_answers(&mut self, id: TransactionId, round: &AdmissionContext) {
        let OwnAttempt { votes, declines, .. } = &*self.attempts[&id];
        let decliners = declines.keys.iter().filter(|key| !round.scope.has_signed(votes, key));
        if votes.get_signer_count() + decliners.count() >= round.scope.get_quorum_size() {
            self.standbys.end_lease(&id);
            if declines.is_limit_proven {
                self.backlog_ids.remove(&id);
            }
        }
    }
}
