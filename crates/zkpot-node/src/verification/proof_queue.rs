//! Orders the proofs of one class, and cuts them into batches. See `journal/verification-batches.md`.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use zkpot_consensus::VerificationJob;
use zkpot_ledger::{BankId, Round, TransactionId};
use zkpot_proof::Statement;

use super::batch_size::BatchSize;

/// The cores of the documented hardware. It is constant, so that all validators have the same order.
const REFERENCE_CORE_COUNT: u32 = 4;
/// Proofs up to this cost count alike. Otherwise the backups of the cheapest would precede the assigned
/// proofs of all others (rule A5), and an ordinary burst would be shared less well.
const MIN_ORDERED_COST: Duration = Duration::from_millis(16);

pub(super) struct QueuedProof {
    pub job: VerificationJob,
    pub queue_time: Instant,
    pub cost: Duration,
    /// The time that its verification takes on one bank's equal share of the reference cores. If it is
    /// zero, the proof is ordered by its `due_at` alone.
    pub fair_duration: Duration,
}

impl QueuedProof {
    /// `bank_count` banks share the verifiers.
    pub fn new(job: VerificationJob, bank_count: usize) -> Self {
        let Statement { shape, score, context, .. } = &job.statement;
        let row_count = score.get_positive_count() + score.get_negative_count();
        let microseconds =
            shape.estimate_verification_time(row_count as usize, context.proof_version);
        Self::with_cost(job, Duration::from_micros(microseconds.into()), bank_count)
    }

    fn with_cost(job: VerificationJob, cost: Duration, bank_count: usize) -> Self {
        let fair_duration = cost.max(MIN_ORDERED_COST) * bank_count as u32 / REFERENCE_CORE_COUNT;
        Self { job, queue_time: Instant::now(), cost, fair_duration }
    }
}

/// A virtual finish time, and the number of earlier insertions.
type OrderKey = (Duration, u64);

/// A fair queue with a virtual clock per bank: proofs are ordered by the time at which each would
/// finish on its bank's share of the verifiers, if it started at its `due_at` (rule A5) and after that
/// bank's queued proofs. Proofs of equal cost thus keep the order of their `due_at`.
#[derive(Default)]
pub(super) struct ProofQueue {
    proofs: BTreeMap<OrderKey, QueuedProof>,
    keys: HashMap<TransactionId, OrderKey>,
    /// The key of each bank's last proof, while that is queued and has a `fair_duration`.
    last_keys: HashMap<BankId, OrderKey>,
    pushed_count: u64,
}

impl ProofQueue {
    pub fn len(&self) -> usize {
        self.proofs.len()
    }

    pub fn push_proof(&mut self, proof: QueuedProof) {
        self.pushed_count += 1;
        let mut key = (proof.job.due_at, self.pushed_count);
        if !proof.fair_duration.is_zero() {
            let last_key = self.last_keys.entry(proof.job.statement.context.bank_id).or_default();
            key.0 = key.0.max(last_key.0) + proof.fair_duration;
            *last_key = key;
        }
        self.keys.insert(proof.job.transaction_id, key);
        self.proofs.insert(key, proof);
    }

    pub fn remove_proof(&mut self, id: TransactionId) -> Option<QueuedProof> {
        self.remove_entry(*self.keys.get(&id)?)
    }

    /// Returns the size of the queued proofs, counted up to a full batch.
    pub fn measure_next_batch(&self) -> BatchSize {
        BatchSize::from_costs(self.proofs.values().map(|proof| proof.cost))
    }

    /// Returns whether the first proof is of `round` or an earlier one.
    pub fn starts_by_round(&self, round: Round) -> bool {
        self.proofs.values().next().is_some_and(|proof| proof.job.statement.context.round <= round)
    }

    /// Removes the first proofs that have one benchmark, until they fill a batch or are `max_count`.
    pub fn take_batch(&mut self, max_count: usize) -> Vec<QueuedProof> {
        let (mut batch, mut size) = (Vec::<QueuedProof>::new(), BatchSize::default());
        while let Some((&key, next)) = self.proofs.first_key_value()
            && batch.len() < max_count
            && batch
                .first()
                .is_none_or(|first| first.job.benchmark_digest == next.job.benchmark_digest)
            && size.try_add(next.cost)
        {
            batch.extend(self.remove_entry(key));
        }
        batch
    }

    fn remove_entry(&mut self, key: OrderKey) -> Option<QueuedProof> {
        let proof = self.proofs.remove(&key)?;
        self.keys.remove(&proof.job.transaction_id);
        let bank_id = proof.job.statement.context.bank_id;
        if self.last_keys.get(&bank_id) == Some(&key) {
            self.last_keys.remove(&bank_id);
        }
        Some(proof)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::verification::testing::build_job;

    /// Returns the proof `id` of bank `id`, among 1,000 banks.
    pub(in crate::verification) fn build_proof(id: u8, cost_ms: u64) -> QueuedProof {
        let (mut job, cost) = (build_job(id), Duration::from_millis(cost_ms));
        job.statement.context.bank_id = id.into();
        QueuedProof::with_cost(job, cost, 1_000)
    }

    /// Queues proofs with these ids, banks, costs and due times, and returns the ids of each batch.
    fn list_batches(proofs: impl IntoIterator<Item = (u8, BankId, u64, u64)>) -> Vec<Vec<u8>> {
        let mut queue = ProofQueue::default();
        for (id, bank_id, cost_ms, due_ms) in proofs {
            let mut proof = build_proof(id, cost_ms);
            proof.job.statement.context.bank_id = bank_id;
            proof.job.due_at = Duration::from_millis(due_ms);
            queue.push_proof(proof);
        }
        let batches = std::iter::repeat_with(|| queue.take_batch(usize::MAX));
        let list_ids = |batch: Vec<QueuedProof>| {
            batch.iter().map(|proof| proof.job.transaction_id.0[0]).collect()
        };
        let batches = batches.take_while(|batch| !batch.is_empty()).map(list_ids).collect();
        assert!(queue.keys.is_empty() && queue.last_keys.is_empty());
        batches
    }

    #[test]
    fn orders_ordinary_proofs_by_due_time_and_then_by_insertion() {
        let proofs = [(1, 90), (2, 10), (3, 90), (4, 50)];
        let batches =
            list_batches(proofs.map(|(id, due_ms)| (id, id.into(), 4 * u64::from(id), due_ms)));
        assert_eq!(batches, [[2, 4, 1, 3]]);
    }

    #[test]
    fn a_cheap_proof_overtakes_costly_ones_until_their_banks_have_waited_for_their_share() {
        let batches = list_batches([(1, 1, 72, 0), (2, 2, 6, 13_900), (3, 3, 6, 14_100)]);
        assert_eq!(batches, [[2, 1, 3]]);
    }

    #[test]
    fn the_further_proofs_of_one_bank_follow_those_of_other_banks() {
        let batches = list_batches([(1, 7, 1, 0), (2, 7, 1, 0), (3, 7, 1, 0), (4, 8, 1, 100)]);
        assert_eq!(batches, [[1, 4, 2, 3]]);
    }

    #[test]
    fn bounds_a_batch_by_its_size_and_its_cost() {
        for (cost_ms, expected) in [(6, 32), (72, 4), (161, 1), (1_000, 1)] {
            let batches = list_batches((0..40).map(|id| (id, id.into(), cost_ms, 0)));
            assert_eq!(batches[0].len(), expected, "{cost_ms} ms");
        }
    }

    #[test]
    fn ends_a_batch_at_another_benchmark() {
        let (mut queue, mut first) = (ProofQueue::default(), build_proof(1, 1));
        first.job.benchmark_digest = [9; 32].into();
        [first, build_proof(2, 1)].into_iter().for_each(|proof| queue.push_proof(proof));
        assert_eq!([(); 2].map(|()| queue.take_batch(32).len()), [1, 1]);
    }
}
