//! The transactions that a validator has accepted in one round, and their verdicts (rules A3 to A5).

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_ledger::{BodyKind, Header, Threshold, Transaction, TransactionId};

use super::AdmissionContext;
use super::senders::SenderKey;
use super::verification_order::{QueuePosition, VerificationOrder};
use crate::event::{Priority, Verdict};
use crate::storage::Write;
use crate::verification::Job;

/// The most bytes of invalid proofs that a round keeps in memory, in case a quorum admits one.
const MAX_REJECTED_PROOF_BYTES: usize = 16 << 20;

/// A transaction that was on time and within its sender's limit.
#[derive(Clone, Copy, Debug)]
pub(super) struct AcceptedTransaction {
    pub sender: SenderKey,
    priority: Priority,
    has_valid_length: bool,
    /// `None` while its proof is queued or awaits the benchmark.
    pub verdict: Option<Verdict>,
}

#[derive(Debug, Default)]
pub(super) struct Transactions {
    accepted: BTreeMap<TransactionId, AcceptedTransaction>,
    /// Invalid transactions that are not stored, and the bytes of their proofs (rule P2).
    rejected: BTreeMap<TransactionId, Transaction>,
    rejected_proof_bytes: usize,
    /// Whether the host or a verdict has shown that the round's benchmark is stored.
    pub has_benchmark: bool,
    pub order: VerificationOrder,
}

impl Transactions {
    pub fn len(&self) -> usize {
        self.accepted.len()
    }

    pub fn get_accepted(&self, id: &TransactionId) -> Option<AcceptedTransaction> {
        self.accepted.get(id).copied()
    }

    /// Returns whether this run of the process has accepted or verified the proof of `id`.
    pub fn has_proof(&self, id: &TransactionId, round: &AdmissionContext) -> bool {
        self.accepted.contains_key(id)
            || round.store.verified_ids.contains(id) && round.store.is_admitted(id)
    }

    pub fn is_invalid(&self, id: &TransactionId) -> bool {
        self.accepted.get(id).is_some_and(|entry| entry.verdict == Some(Verdict::Invalid))
    }

    /// Queues the proof of a `transaction` whose sender has been charged for it (rule A5).
    pub fn accept_transaction(
        &mut self,
        id: TransactionId,
        transaction: Transaction,
        priority: Priority,
        position: QueuePosition,
        round: &mut AdmissionContext,
    ) -> AcceptedTransaction {
        let header = transaction.get_header();
        let has_valid_length = is_proof_length_valid(header, transaction.proof.len(), round);
        let accepted = AcceptedTransaction {
            sender: header.into(),
            priority,
            has_valid_length,
            verdict: None,
        };
        let mut due_at = position.arrival;
        if position.seed.is_some() && self.may_vote_unverified(accepted, round) {
            due_at = self.order.rank_proof(id, position, round);
            // The write overlaps the verification, so neither kind of vote waits for both in turn.
            if round.store.stored_ids.insert(id) {
                let write = Write::Transaction(round.scope.get_round(), id, transaction.clone());
                round.context.effects.queue_write(write);
            }
        }
        start_verification(id, transaction, priority, due_at, round);
        self.accepted.insert(id, accepted);
        accepted
    }

    /// Verifies a proof that arrived after its admission, which spares fetching it (rule R6).
    pub fn verify_admitted(
        &self,
        id: TransactionId,
        transaction: Transaction,
        round: &mut AdmissionContext,
    ) {
        if !self.has_proof(&id, round)
            && round.context.has_proof_capacity(transaction.proof.len(), Priority::Backfill)
        {
            start_verification(id, transaction, Priority::Backfill, Duration::ZERO, round);
        }
    }

    /// Returns whether the transaction `id` can have an unverified vote now.
    pub fn is_ready_for_unverified_vote(
        &self,
        id: &TransactionId,
        round: &AdmissionContext,
    ) -> bool {
        round.store.stored_ids.contains(id)
            && self
                .get_accepted(id)
                .is_some_and(|accepted| self.may_vote_unverified(accepted, round))
    }

    /// Returns the sender of the transaction `id`, if that was accepted.
    pub fn record_verdict(&mut self, id: &TransactionId, verdict: Verdict) -> Option<SenderKey> {
        let accepted = self.accepted.get_mut(id)?;
        accepted.verdict = (verdict != Verdict::BenchmarkUnavailable).then_some(verdict);
        let is_submission = accepted.sender.kind == BodyKind::Submission;
        match verdict {
            Verdict::Valid => self.has_benchmark |= is_submission,
            Verdict::BenchmarkUnavailable => self.has_benchmark &= !is_submission,
            Verdict::Invalid | Verdict::Failed => {}
        }
        Some(accepted.sender)
    }

    /// Keeps the invalid `transaction` until the round is final, if there is room.
    pub fn keep_rejected(&mut self, id: TransactionId, transaction: Transaction) {
        let byte_count = self.rejected_proof_bytes + transaction.proof.len();
        if byte_count <= MAX_REJECTED_PROOF_BYTES {
            self.rejected_proof_bytes = byte_count;
            self.rejected.insert(id, transaction);
        }
    }

    pub fn take_rejected(&mut self, id: &TransactionId) -> Option<Transaction> {
        self.rejected.remove(id)
    }

    /// Rule A4 [M]: even an unverified vote says that the benchmark is held.
    fn may_vote_unverified(&self, accepted: AcceptedTransaction, round: &AdmissionContext) -> bool {
        let committee = round.scope.get_committee();
        accepted.sender.kind == BodyKind::Submission
            && self.has_benchmark
            && accepted.priority == Priority::Receipt
            && round.scope.rules.get_configuration().has_version_3_rules()
            && round.context.effects.has_capacity()
            && accepted.has_valid_length
            // A single validator's certificate has no room for an unverified vote.
            && committee.get_required_count(Threshold::OneCorrect) < committee.get_quorum_size()
    }
}

/// Returns whether the proof of `header` can have `length` bytes. It is false without the benchmark.
pub(super) fn is_proof_length_valid(
    header: &Header,
    length: usize,
    round: &AdmissionContext,
) -> bool {
    let statement = round.scope.rules.get_configuration().build_statement(header);
    let digest = header.get_submission().map(|body| body.benchmark_digest);
    digest.zip(statement).is_none_or(|(digest, statement)| {
        (round.context.is_proof_length_valid)(digest, &statement, length)
    })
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
    let job = Job { transaction, bank_id, priority, due_at, is_stored };
    round.context.verifications.start_job(id, job, &mut round.context.effects);
}
