//! The first phase of admission at every validator: examine a transaction once, and vote for each
//! on-time attempt of it (rules A4 to A6, A11 and A12).

use std::collections::{BTreeMap, BTreeSet};

use zkpot_ledger::claims::Vote;
use zkpot_ledger::{
    AttemptId, PublicKey, SignedAttempt, SignedHeader, Transaction, TransactionId, Verified,
};

use super::OpenRound;
use crate::clock::convert_to_ms;
use crate::context::{Context, InvalidMessage};
use crate::{DeclineReason, Priority, RoundMessage, Timestamp, Verdict};

/// A correct gateway has one live attempt per transaction. The others allow for reordering.
const MAX_ATTEMPTS_PER_GATEWAY: usize = 4;
/// A sender's transactions after this many in one round are demoted.
const UNDEMOTED_TRANSACTION_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Validity {
    Pending(Priority),
    Valid,
    Invalid,
    Failed,
}

#[derive(Debug)]
struct ExaminedTransaction {
    sender: PublicKey,
    validity: Validity,
    /// The attempts that were first seen on time, each with its gateway, oldest first.
    attempts: Vec<(PublicKey, AttemptId)>,
}

#[derive(Debug, Default)]
struct Sender {
    /// The headers of its examined transactions, which prove to a gateway that it is at its limit.
    headers: Vec<SignedHeader>,
    has_sent_invalid_proof: bool,
}

#[derive(Debug, Default)]
pub(super) struct Voter {
    transactions: BTreeMap<TransactionId, ExaminedTransaction>,
    senders: BTreeMap<PublicKey, Sender>,
    /// For each gateway, the transactions of its attempts that are neither admitted nor invalid.
    unresolved_ids: BTreeMap<PublicKey, BTreeSet<TransactionId>>,
}

impl Voter {
    /// Returns the gateways that may still be about to send an admission.
    pub fn list_busy_gateways(&self) -> impl Iterator<Item = &PublicKey> {
        self.unresolved_ids.iter().filter(|(_, ids)| !ids.is_empty()).map(|(gateway, _)| gateway)
    }

    pub fn count_buffered_items(&self) -> usize {
        self.transactions.values().map(|examined| 1 + examined.attempts.len()).sum()
    }

    pub fn resolve_attempts(&mut self, id: &TransactionId) {
        for (gateway, _) in self.transactions.get(id).iter().flat_map(|entry| &entry.attempts) {
            self.unresolved_ids.get_mut(gateway).map(|ids| ids.remove(id));
        }
    }
}

impl OpenRound {
    pub(super) fn handle_attempt(
        &mut self,
        peer: PublicKey,
        attempt: SignedAttempt,
        transaction: Transaction,
        arrival: Timestamp,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        if !self.can_sign(context) {
            return Ok(());
        }
        // Rule A6 [M]: the vote goes to the sender, which must be the gateway that the bank named.
        InvalidMessage::check_sender(peer, attempt.attempt.gateway)?;
        // Rule A5 [M]: the gateway's checks are not trusted.
        let transaction = self.rules.verify_transaction(transaction)?;
        let (id, sender) = (transaction.get_header().compute_id(), transaction.get_header().sender);
        let attempt_id = attempt.verify(id, &sender, context.identity.scheme)?.attempt.compute_id();

        // Rule A4: an attempt that is resent keeps the time of its first arrival.
        let skew_ms = convert_to_ms(context.parameters.max_clock_skew);
        let examined = self.voter.transactions.get(&id);
        let is_on_time = arrival.wall_ms < self.get_deadline_ms().saturating_add(skew_ms)
            || examined.is_some_and(|entry| entry.attempts.contains(&(peer, attempt_id)));
        let result = if is_on_time && self.sealing.get_sealed_ids().is_none() {
            self.examine_transaction(id, &transaction, self.is_redundant(&id, context), context)
        } else {
            Err(DeclineReason::Late)
        };
        match result {
            Ok(_) => self.add_attempt(id, peer, attempt_id, context),
            Err(reason) => {
                let decline = RoundMessage::Decline(id, attempt_id, reason);
                context.outbox.send_message([peer], self.wrap_message(decline));
            }
        }
        Ok(())
    }

    /// Returns whether `id` selects q + 1 other unsuspected members to verify it first (rule A12).
    fn is_redundant(&self, id: &TransactionId, context: &Context) -> bool {
        let unsuspected = self.members.iter().filter(|key| !context.peers.is_suspected(key));
        let own_index = unsuspected.clone().take_while(|key| **key != context.own_key).count();
        let offset = usize::from(u16::from_le_bytes([id.0[0], id.0[1]]));
        (own_index + offset) % unsuspected.count() > self.get_committee().get_quorum_size()
    }

    /// Charges the sender for a new transaction and starts to verify its proof (rule A11).
    pub(super) fn examine_transaction(
        &mut self,
        id: TransactionId,
        transaction: &Verified<Transaction>,
        is_redundant: bool,
        context: &mut Context,
    ) -> Result<Validity, DeclineReason> {
        if let Some(examined) = self.voter.transactions.get(&id) {
            return Ok(examined.validity);
        }
        let (header, proof) = (transaction.get_header(), &transaction.proof);
        let bank_id = self.find_bank_id(header);
        let sender = self.voter.senders.entry(header.sender).or_default();
        if sender.headers.len() >= context.parameters.max_transactions_per_sender {
            return Err(DeclineReason::SubmissionLimit(sender.headers.clone()));
        }
        let is_pending =
            |earlier: &SignedHeader| context.verifications.is_pending(&earlier.header.compute_id());
        let is_demoted = sender.has_sent_invalid_proof
            || sender.headers.len() >= UNDEMOTED_TRANSACTION_COUNT
            || sender.headers.iter().any(is_pending);
        let priority = if is_demoted { Priority::Demoted } else { Priority::Receipt };
        if !context.has_proof_capacity(proof.len(), priority) {
            return Err(DeclineReason::Overloaded);
        }
        sender.headers.push(transaction.signed_header.clone());
        let Context { verifications, outbox, .. } = context;
        let validity = if self.stored_transactions.contains(&id) {
            Validity::Valid
        } else {
            let job_priority =
                if is_redundant { priority.max(Priority::Redundant) } else { priority };
            verifications.start_job(Transaction::clone(transaction), bank_id, job_priority, outbox);
            Validity::Pending(priority)
        };
        let examined =
            ExaminedTransaction { sender: header.sender, validity, attempts: Vec::new() };
        self.voter.transactions.insert(id, examined);
        Ok(validity)
    }

    /// Notes an on-time attempt of an examined transaction, and votes for it if that is valid.
    pub(super) fn add_attempt(
        &mut self,
        id: TransactionId,
        gateway: PublicKey,
        attempt_id: AttemptId,
        context: &mut Context,
    ) {
        let Some(examined) = self.voter.transactions.get_mut(&id) else { return };
        let attempts = &mut examined.attempts;
        if !attempts.contains(&(gateway, attempt_id)) {
            let is_same_gateway = |attempt: &(PublicKey, AttemptId)| attempt.0 == gateway;
            if attempts.iter().filter(|a| is_same_gateway(a)).count() >= MAX_ATTEMPTS_PER_GATEWAY {
                attempts.iter().position(is_same_gateway).map(|index| attempts.remove(index));
            }
            attempts.push((gateway, attempt_id));
        }
        if examined.validity != Validity::Invalid && !self.admissions.contains_key(&id) {
            self.voter.unresolved_ids.entry(gateway).or_default().insert(id);
        }
        if examined.validity == Validity::Valid {
            self.send_vote(id, (gateway, attempt_id), context);
        }
    }

    /// Handles a verdict. The write of a valid transaction has been issued.
    pub fn handle_verdict(&mut self, id: TransactionId, verdict: Verdict, context: &mut Context) {
        if verdict == Verdict::Valid {
            self.stored_transactions.insert(id);
        }
        let Some(examined) = self.voter.transactions.get_mut(&id) else { return };
        match verdict {
            Verdict::Valid => {
                examined.validity = Validity::Valid;
                for attempt in examined.attempts.clone() {
                    self.send_vote(id, attempt, context);
                }
            }
            Verdict::Invalid => {
                examined.validity = Validity::Invalid;
                self.voter.senders.entry(examined.sender).or_default().has_sent_invalid_proof =
                    true;
                self.voter.resolve_attempts(&id);
            }
            Verdict::Failed => examined.validity = Validity::Failed,
            Verdict::BenchmarkUnavailable => {}
        }
        self.handle_flight_verdict(id, verdict, context);
    }

    fn send_vote(
        &self,
        transaction_id: TransactionId,
        (gateway, attempt_id): (PublicKey, AttemptId),
        context: &mut Context,
    ) {
        let claim = Vote { transaction_id, attempt_id };
        if self.sealing.get_sealed_ids().is_none()
            && let Some(vote) = context.sign_claim(self.get_committee(), claim)
        {
            context
                .outbox
                .send_when_durable([gateway], self.wrap_message(RoundMessage::Vote(vote)));
        }
    }
}
