//! Decides which jobs a worker of one pool runs next. It has no thread and no clock.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use zkpot_consensus::{Priority, VerificationJob};
use zkpot_ledger::TransactionId;
use zkpot_proof::PREFERRED_BATCH_SIZE;

use super::confirmations::{ConfirmationJob, Confirmations};
use crate::fair_queue::FairQueue;

/// The most bytes of proofs in a batch, unless it has only one. The time of a verification is
/// linear in the proof's length, so this bounds how long a batch delays other jobs.
const MAX_PROOF_BATCH_LENGTH: usize = PREFERRED_BATCH_SIZE * (13 << 10);
/// A batch with fewer proofs and bytes than this part of the limits is short. Its fixed cost is high,
/// so short batches on all cores would saturate them at half of the throughput of full ones.
const SHORT_BATCH_DIVISOR: usize = 4;
/// A proof takes ten times as long on dalek, where larger batches also gain little.
const MAX_CONFIRMATION_BATCH_SIZE: usize = PREFERRED_BATCH_SIZE / 4;

/// Identifies the client of a request.
pub(super) type ClientId = usize;

pub(super) struct QueuedProof {
    pub job: VerificationJob,
    pub queue_time: Instant,
}

/// The jobs that one worker runs together. `R` is a client's request.
pub(super) enum Batch<R> {
    Requests(Vec<R>),
    /// They have the same benchmark.
    Proofs(Vec<QueuedProof>),
    Confirmations(Vec<ConfirmationJob>),
}

impl<R> Batch<R> {
    pub fn is_low_priority(&self) -> bool {
        match self {
            Self::Requests(_) => true,
            Self::Proofs(proofs) => proofs[0].job.priority == Priority::Demoted,
            Self::Confirmations(_) => false,
        }
    }
}

/// A class of jobs. The classes take turns, because some have no bound on their arrivals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
pub(super) enum JobClass {
    Proof,
    /// Proofs that fill only a short batch, of which one runs at a time.
    ShortBatch,
    BackgroundRequest,
    DemotedProof,
    /// The second verification of a rewarded proof, for which a report waits.
    Reward,
    /// The same for a proof that is likely to be rewarded.
    Leader,
}

/// Proofs in the order of their verification: by `due_at`, and then as they were queued (rule A5).
#[derive(Default)]
struct ProofQueue {
    proofs: BTreeMap<(Duration, u64), QueuedProof>,
    keys: HashMap<TransactionId, (Duration, u64)>,
    pushed_count: u64,
}

impl ProofQueue {
    fn push_proof(&mut self, proof: QueuedProof) {
        self.pushed_count += 1;
        let key = (proof.job.due_at, self.pushed_count);
        self.keys.insert(proof.job.transaction_id, key);
        self.proofs.insert(key, proof);
    }

    fn remove_proof(&mut self, id: TransactionId) -> Option<QueuedProof> {
        self.proofs.remove(&self.keys.remove(&id)?)
    }

    fn is_next_batch_short(&self) -> bool {
        let lengths = self.proofs.values().map(|proof| proof.job.proof.len());
        lengths.len() < PREFERRED_BATCH_SIZE / SHORT_BATCH_DIVISOR
            && lengths.sum::<usize>() < MAX_PROOF_BATCH_LENGTH / SHORT_BATCH_DIVISOR
    }

    /// Removes about `share` proofs that have one benchmark.
    fn take_batch(&mut self, share: usize) -> Vec<QueuedProof> {
        let max_count =
            share.clamp(PREFERRED_BATCH_SIZE / SHORT_BATCH_DIVISOR, PREFERRED_BATCH_SIZE);
        let (mut batch, mut batch_length) = (Vec::<QueuedProof>::new(), 0);
        while let Some(entry) = self.proofs.first_entry().filter(|_| batch.len() < max_count) {
            let job = &entry.get().job;
            batch_length += job.proof.len();
            let fits_batch = batch.first().is_none_or(|first| {
                first.job.benchmark_digest == job.benchmark_digest
                    && batch_length <= MAX_PROOF_BATCH_LENGTH
            });
            if !fits_batch {
                break;
            }
            self.keys.remove(&job.transaction_id);
            batch.push(entry.remove());
        }
        batch
    }
}

/// The clients' quotas bound the requests, and the replica bounds the proofs.
pub(super) struct JobQueue<R> {
    background_requests: FairQueue<ClientId, R>,
    proofs: ProofQueue,
    demoted_proofs: ProofQueue,
    pub confirmations: Confirmations,
    /// From the least recently served class on.
    class_order: VecDeque<JobClass>,
    /// How many batches may be in progress.
    pub worker_count: usize,
    /// The class of each batch in progress.
    running_classes: Vec<JobClass>,
}

impl<R> JobQueue<R> {
    pub fn new(worker_count: usize) -> Self {
        Self {
            background_requests: FairQueue::default(),
            proofs: ProofQueue::default(),
            demoted_proofs: ProofQueue::default(),
            confirmations: Confirmations::default(),
            class_order: <JobClass as strum::IntoEnumIterator>::iter().collect(),
            worker_count,
            running_classes: Vec::new(),
        }
    }

    pub fn push_request(&mut self, client_id: ClientId, request: R) {
        self.background_requests.push_item(client_id, request);
    }

    pub fn push_proof(&mut self, proof: QueuedProof) {
        let is_demoted = proof.job.priority == Priority::Demoted;
        if is_demoted { &mut self.demoted_proofs } else { &mut self.proofs }.push_proof(proof);
    }

    /// Removes the proof of `id`, unless its batch has started or it is demoted.
    pub fn remove_proof(&mut self, id: TransactionId) -> Option<QueuedProof> {
        self.proofs.remove_proof(id)
    }

    /// Removes the proof of `id`, unless its batch has started.
    pub fn discard_proof(&mut self, id: TransactionId) {
        self.proofs.remove_proof(id);
        self.demoted_proofs.remove_proof(id);
    }

    /// Returns whether an idle worker would get a batch.
    pub fn has_batch(&self) -> bool {
        self.class_order.iter().any(|&class| self.count_jobs(class) > 0)
    }

    /// Returns the next batch. An idle pool never waits for a batch to fill.
    pub fn start_batch(&mut self) -> Option<(JobClass, Batch<R>)> {
        let index = self.class_order.iter().position(|&class| self.count_jobs(class) > 0)?;
        let class = self.class_order.remove(index)?;
        self.class_order.push_back(class);
        // The other idle workers get equal shares.
        let share = self.count_jobs(class).div_ceil(self.worker_count - self.running_classes.len());
        let batch = match class {
            JobClass::Proof | JobClass::ShortBatch => Batch::Proofs(self.proofs.take_batch(share)),
            // An invalid signature makes a batch cost more than separate checks.
            JobClass::BackgroundRequest => {
                Batch::Requests(vec![self.background_requests.pop_in_turn()?])
            }
            JobClass::DemotedProof => Batch::Proofs(self.demoted_proofs.take_batch(share)),
            JobClass::Reward => {
                let jobs = std::iter::from_fn(|| self.confirmations.start_reward());
                Batch::Confirmations(jobs.take(share.min(MAX_CONFIRMATION_BATCH_SIZE)).collect())
            }
            JobClass::Leader => Batch::Confirmations(vec![self.confirmations.start_leader()?]),
        };
        self.running_classes.push(class);
        Some((class, batch))
    }

    pub fn finish_batch(&mut self, class: JobClass) {
        let index = self.running_classes.iter().position(|&running| running == class);
        self.running_classes.swap_remove(index.expect("the batch has started"));
    }

    /// Returns the number of jobs of `class` that may start now.
    fn count_jobs(&self, class: JobClass) -> usize {
        let count_running = |class| self.running_classes.iter().filter(|&&c| c == class).count();
        let confirmation_count = count_running(JobClass::Reward) + count_running(JobClass::Leader);
        match class {
            _ if self.running_classes.len() >= self.worker_count => 0,
            JobClass::Proof if self.proofs.is_next_batch_short() => 0,
            JobClass::ShortBatch
                if count_running(class) > 0 || !self.proofs.is_next_batch_short() =>
            {
                0
            }
            JobClass::Proof | JobClass::ShortBatch => self.proofs.proofs.len(),
            JobClass::BackgroundRequest => self.background_requests.len(),
            JobClass::DemotedProof => self.demoted_proofs.proofs.len(),
            // A batch cannot be interrupted, so one worker stays free for jobs of low priority.
            JobClass::Reward if confirmation_count + 1 >= self.worker_count => 0,
            JobClass::Reward => self.confirmations.count_queued_rewards(),
            // One at a time, and none while any other job is in progress.
            JobClass::Leader => usize::from(
                self.running_classes.is_empty() && self.confirmations.has_queued_leader(),
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::verification::confirmations::tests::add_candidates;
    use crate::verification::testing::build_job;

    /// Queues proofs with these ids, which are also what [`start_batch`] returns.
    fn push_proofs(
        queue: &mut JobQueue<u8>,
        ids: impl IntoIterator<Item = u8>,
        priority: Priority,
        proof_length: usize,
    ) {
        for id in ids {
            let proof = vec![0; proof_length].into();
            let job = VerificationJob { priority, proof, ..build_job(id) };
            queue.push_proof(QueuedProof { job, queue_time: Instant::now() });
        }
    }

    fn start_batch(queue: &mut JobQueue<u8>) -> Option<(JobClass, Vec<u8>)> {
        queue.start_batch().map(|(class, batch)| match batch {
            Batch::Requests(requests) => (class, requests),
            Batch::Confirmations(jobs) => (class, jobs.iter().map(|job| job.id.0[0]).collect()),
            Batch::Proofs(proofs) => {
                (class, proofs.iter().map(|proof| proof.job.transaction_id.0[0]).collect())
            }
        })
    }

    fn run_batches(queue: &mut JobQueue<u8>) -> Vec<Vec<u8>> {
        let run_batch = || start_batch(queue).inspect(|(class, _)| queue.finish_batch(*class));
        std::iter::from_fn(run_batch).map(|(_, ids)| ids).collect()
    }

    #[test]
    fn serves_the_classes_in_turn() {
        let mut queue = JobQueue::new(1);
        [50, 51].into_iter().for_each(|request| queue.push_request(5, request));
        push_proofs(&mut queue, [40], Priority::Demoted, 1);
        push_proofs(&mut queue, [30, 31], Priority::Backfill, MAX_PROOF_BATCH_LENGTH);
        queue.push_request(6, 60);
        let expected = [[30], [50], [40], [31], [60], [51]];
        assert_eq!(run_batches(&mut queue), expected);
    }

    #[test]
    fn orders_proofs_by_due_time_and_then_by_insertion() {
        let mut queue = JobQueue::new(1);
        for (id, due_ms) in [(1, 90), (2, 10), (3, 90), (4, 50)] {
            let job = VerificationJob { due_at: Duration::from_millis(due_ms), ..build_job(id) };
            queue.push_proof(QueuedProof { job, queue_time: Instant::now() });
        }
        assert_eq!(run_batches(&mut queue), [[2, 4, 1, 3]]);
    }

    #[test]
    fn removes_only_a_queued_proof() {
        let mut queue = JobQueue::new(1);
        push_proofs(&mut queue, 1..=4, Priority::Receipt, 1);
        let results = [3, 1, 9].map(|id| queue.remove_proof(TransactionId([id; 32])).is_some());
        assert_eq!((results, run_batches(&mut queue)), ([true, true, false], vec![vec![2, 4]]));
        assert!(queue.proofs.keys.is_empty());
    }

    #[test]
    fn discards_a_proof_of_any_priority() {
        let mut queue = JobQueue::new(1);
        push_proofs(&mut queue, [1, 2], Priority::Receipt, 1);
        push_proofs(&mut queue, [3, 4], Priority::Demoted, 1);
        [1, 3].into_iter().for_each(|id| queue.discard_proof(TransactionId([id; 32])));
        assert_eq!(run_batches(&mut queue), [[2], [4]]);
    }

    #[test]
    fn bounds_a_batch_by_its_size_and_its_cost() {
        for (proof_length, expected) in [(12_544, 32), (48_000, 8), (1 << 20, 1)] {
            let mut queue = JobQueue::new(1);
            push_proofs(&mut queue, 0..40, Priority::Receipt, proof_length);
            assert_eq!(run_batches(&mut queue)[0].len(), expected);
        }
    }

    #[test]
    fn ends_a_batch_at_another_benchmark() {
        let mut queue = JobQueue::new(1);
        let job = VerificationJob { benchmark_digest: [9; 32].into(), ..build_job(1) };
        queue.push_proof(QueuedProof { job, queue_time: Instant::now() });
        push_proofs(&mut queue, [2], Priority::Receipt, 1);
        assert_eq!(run_batches(&mut queue), [[1], [2]]);
    }

    #[test]
    fn divides_a_queue_among_the_idle_workers() {
        for (count, expected) in [(42, [11, 11, 10, 10]), (26, [8, 8, 8, 2])] {
            let mut queue = JobQueue::new(4);
            push_proofs(&mut queue, 0..count, Priority::Receipt, 1);
            assert_eq!([(); 4].map(|()| start_batch(&mut queue).unwrap().1.len()), expected);
        }
    }

    #[test]
    fn runs_one_short_batch_at_a_time_beside_the_others() {
        let mut queue = JobQueue::new(4);
        push_proofs(&mut queue, [0], Priority::Receipt, 1);
        assert_eq!(start_batch(&mut queue), Some((JobClass::ShortBatch, vec![0])));
        push_proofs(&mut queue, 1..8, Priority::Receipt, 1);
        assert!(!queue.has_batch());
        push_proofs(&mut queue, [8], Priority::Receipt, 1);
        assert_eq!(start_batch(&mut queue), Some((JobClass::Proof, (1..9).collect())));
        push_proofs(&mut queue, [9], Priority::Receipt, MAX_PROOF_BATCH_LENGTH);
        assert_eq!(start_batch(&mut queue), Some((JobClass::Proof, vec![9])));
        push_proofs(&mut queue, [10], Priority::Receipt, 1);
        queue.finish_batch(JobClass::Proof);
        assert!(!queue.has_batch());
        queue.finish_batch(JobClass::ShortBatch);
        assert_eq!(start_batch(&mut queue), Some((JobClass::ShortBatch, vec![10])));
    }

    #[test]
    fn confirms_a_leader_only_while_all_workers_are_idle() {
        let mut queue = JobQueue::new(4);
        queue.confirmations = add_candidates(4, &[40, 30, 20, 10]).0;
        push_proofs(&mut queue, [1], Priority::Receipt, 1);
        for expected in [JobClass::ShortBatch, JobClass::Leader, JobClass::Leader] {
            assert_eq!(start_batch(&mut queue).unwrap().0, expected);
            assert!(!queue.has_batch());
            queue.finish_batch(expected);
        }
    }

    #[test]
    fn keeps_one_worker_free_of_confirmations() {
        let (mut queue, (confirmations, record)) = (JobQueue::new(2), add_candidates(4, &[40; 4]));
        queue.confirmations = confirmations;
        queue.confirmations.require_rewards(&record);
        assert_eq!(start_batch(&mut queue).unwrap().0, JobClass::Reward);
        assert!(!queue.has_batch() && queue.confirmations.count_queued_rewards() > 0);
        push_proofs(&mut queue, [5], Priority::Demoted, 1);
        assert_eq!(start_batch(&mut queue), Some((JobClass::DemotedProof, vec![5])));
    }
}
