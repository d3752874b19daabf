//! Decides which jobs a worker runs next. It has no thread and no clock.

use std::collections::{HashSet, VecDeque};
use std::time::Instant;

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

/// A class of jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum JobClass {
    Request,
    /// A proof for which a receipt waits.
    AwaitedProof,
    /// The same while they fill only a short batch, of which one runs at a time.
    ShortBatch,
    /// A proof that is needed for a report or for history.
    AdmittedProof,
    DemotedRequest,
    DemotedProof,
    /// The second verification of a rewarded proof, for which a report waits.
    Reward,
    /// The same for a proof that is likely to be rewarded.
    Leader,
}

impl JobClass {
    /// These precede all others. They take turns, so that requests accumulate into larger batches.
    const FOREGROUND: [Self; 3] = [Self::Request, Self::AwaitedProof, Self::ShortBatch];
    /// These take turns, because some have no bound on their arrivals.
    const BACKGROUND: [Self; 5] =
        [Self::AdmittedProof, Self::DemotedRequest, Self::DemotedProof, Self::Reward, Self::Leader];

    /// Returns whether its jobs leave one worker free, because a batch cannot be interrupted.
    fn is_limited(self) -> bool {
        matches!(self, Self::DemotedRequest | Self::DemotedProof)
    }
}

/// The clients' quotas bound the requests, and the replica bounds the proofs.
pub(super) struct JobQueue<R> {
    requests: FairQueue<ClientId, R>,
    demoted_requests: FairQueue<ClientId, R>,
    /// A sender has at most one of these (rule A11), so the order of arrival is fair. It is also
    /// about the same on all validators, which completes each quorum early.
    awaited_proofs: VecDeque<QueuedProof>,
    /// The proofs that move to `admitted_proofs` when they reach the front (rule A13).
    admitted_ids: HashSet<TransactionId>,
    admitted_proofs: VecDeque<QueuedProof>,
    demoted_proofs: VecDeque<QueuedProof>,
    pub confirmations: Confirmations,
    /// The foreground and the background classes, each from the least recently served one on.
    class_orders: [VecDeque<JobClass>; 2],
    worker_count: usize,
    idle_worker_count: usize,
    /// How many more workers may run jobs of a limited class.
    limited_slot_count: usize,
    is_short_batch_running: bool,
}

impl<R> JobQueue<R> {
    pub fn new(worker_count: usize) -> Self {
        Self {
            requests: FairQueue::default(),
            demoted_requests: FairQueue::default(),
            awaited_proofs: VecDeque::new(),
            admitted_ids: HashSet::new(),
            admitted_proofs: VecDeque::new(),
            demoted_proofs: VecDeque::new(),
            confirmations: Confirmations::default(),
            class_orders: [JobClass::FOREGROUND.into(), JobClass::BACKGROUND.into()],
            worker_count,
            idle_worker_count: worker_count,
            limited_slot_count: (worker_count - 1).max(1),
            is_short_batch_running: false,
        }
    }

    pub fn push_request(&mut self, client_id: ClientId, is_demoted: bool, request: R) {
        let queue = if is_demoted { &mut self.demoted_requests } else { &mut self.requests };
        queue.push_item(client_id, request);
    }

    pub fn push_proof(&mut self, proof: QueuedProof) {
        match proof.job.priority {
            Priority::Demoted => self.demoted_proofs.push_back(proof),
            Priority::Backfill => self.admitted_proofs.push_back(proof),
            Priority::Receipt => self.awaited_proofs.push_back(proof),
        }
    }

    /// Moves the proof of an admitted transaction behind those for which a receipt waits.
    pub fn defer_proof(&mut self, id: TransactionId) {
        self.admitted_ids.insert(id);
        self.skip_admitted_proofs();
    }

    /// Returns whether an idle worker would get a batch.
    pub fn has_batch(&self) -> bool {
        self.select_class().is_some()
    }

    /// Returns the next batch. An idle pool never waits for a batch to fill.
    pub fn start_batch(&mut self) -> Option<(JobClass, Batch<R>)> {
        let class = self.select_class()?;
        // The other idle workers get equal shares.
        let share = self.count_jobs(class).div_ceil(self.idle_worker_count);
        let batch = match class {
            JobClass::Request => {
                let requests = std::iter::from_fn(|| self.requests.pop_in_turn());
                Batch::Requests(requests.take(share.min(PREFERRED_BATCH_SIZE)).collect())
            }
            // An invalid signature makes a batch cost more than separate checks.
            JobClass::DemotedRequest => Batch::Requests(vec![self.demoted_requests.pop_in_turn()?]),
            JobClass::Leader => Batch::Confirmations(vec![self.confirmations.start_leader()?]),
            JobClass::Reward => {
                let jobs = std::iter::from_fn(|| self.confirmations.start_reward());
                Batch::Confirmations(jobs.take(share.min(MAX_CONFIRMATION_BATCH_SIZE)).collect())
            }
            _ => {
                let min_count = PREFERRED_BATCH_SIZE / SHORT_BATCH_DIVISOR;
                Batch::Proofs(self.take_proofs(class, share.clamp(min_count, PREFERRED_BATCH_SIZE)))
            }
        };
        for order in self.class_orders.iter_mut().filter(|order| order.contains(&class)) {
            order.retain(|other| *other != class);
            order.push_back(class);
        }
        self.idle_worker_count -= 1;
        self.limited_slot_count -= usize::from(class.is_limited());
        self.is_short_batch_running |= class == JobClass::ShortBatch;
        Some((class, batch))
    }

    pub fn finish_batch(&mut self, class: JobClass) {
        self.idle_worker_count += 1;
        self.limited_slot_count += usize::from(class.is_limited());
        self.is_short_batch_running &= class != JobClass::ShortBatch;
    }

    fn select_class(&self) -> Option<JobClass> {
        let mut classes = self.class_orders.iter().flatten().copied();
        classes.find(|&class| {
            self.count_jobs(class) > 0 && (!class.is_limited() || self.limited_slot_count > 0)
        })
    }

    fn count_jobs(&self, class: JobClass) -> usize {
        match class {
            JobClass::Request => self.requests.len(),
            JobClass::AwaitedProof if self.is_next_batch_short() => 0,
            JobClass::ShortBatch if self.is_short_batch_running || !self.is_next_batch_short() => 0,
            JobClass::AwaitedProof | JobClass::ShortBatch => self.awaited_proofs.len(),
            JobClass::AdmittedProof => self.admitted_proofs.len(),
            JobClass::DemotedRequest => self.demoted_requests.len(),
            JobClass::DemotedProof => self.demoted_proofs.len(),
            JobClass::Reward => self.confirmations.count_queued_rewards(),
            // One at a time, and none while any other job is in progress.
            JobClass::Leader => usize::from(
                self.idle_worker_count == self.worker_count
                    && self.confirmations.has_queued_leader(),
            ),
        }
    }

    fn is_next_batch_short(&self) -> bool {
        let lengths = self.awaited_proofs.iter().map(|proof| proof.job.proof.len());
        lengths.len() < PREFERRED_BATCH_SIZE / SHORT_BATCH_DIVISOR
            && lengths.sum::<usize>() < MAX_PROOF_BATCH_LENGTH / SHORT_BATCH_DIVISOR
    }

    fn take_proofs(&mut self, class: JobClass, max_count: usize) -> Vec<QueuedProof> {
        let (mut batch, mut batch_length) = (Vec::<QueuedProof>::new(), 0);
        while batch.len() < max_count {
            let queue = match class {
                JobClass::AwaitedProof | JobClass::ShortBatch => &mut self.awaited_proofs,
                JobClass::DemotedProof => &mut self.demoted_proofs,
                _ => &mut self.admitted_proofs,
            };
            let fits_batch = |QueuedProof { job, .. }: &mut QueuedProof| {
                batch_length += job.proof.len();
                batch.first().is_none_or(|first| {
                    first.job.benchmark_digest == job.benchmark_digest
                        && batch_length <= MAX_PROOF_BATCH_LENGTH
                })
            };
            let Some(proof) = queue.pop_front_if(fits_batch) else { break };
            batch.push(proof);
            self.skip_admitted_proofs();
        }
        batch
    }

    /// Ensures that a receipt waits for the first of `awaited_proofs`.
    fn skip_admitted_proofs(&mut self) {
        let mut is_admitted =
            |proof: &mut QueuedProof| self.admitted_ids.remove(&proof.job.transaction_id);
        while let Some(proof) = self.awaited_proofs.pop_front_if(&mut is_admitted) {
            self.admitted_proofs.push_back(proof);
        }
        if self.awaited_proofs.is_empty() {
            self.admitted_ids.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workers::confirmations::tests::add_candidates;
    use crate::workers::testing::build_job;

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
    fn serves_requests_then_awaited_proofs_then_the_other_classes_in_turn() {
        let mut queue = JobQueue::new(1);
        [50, 51].into_iter().for_each(|request| queue.push_request(5, true, request));
        push_proofs(&mut queue, [40], Priority::Demoted, 1);
        push_proofs(&mut queue, [30, 31], Priority::Backfill, MAX_PROOF_BATCH_LENGTH);
        push_proofs(&mut queue, [20, 21], Priority::Receipt, 1);
        [(1, 1), (1, 2), (2, 3)].into_iter().for_each(|(id, r)| queue.push_request(id, false, r));
        let expected: [&[u8]; 7] = [&[1, 3, 2], &[20, 21], &[30], &[50], &[40], &[31], &[51]];
        assert_eq!(run_batches(&mut queue), expected);
    }

    #[test]
    fn verifies_an_admitted_proof_after_the_awaited_ones() {
        let mut queue = JobQueue::new(1);
        push_proofs(&mut queue, 1..=4, Priority::Receipt, 1);
        [3, 1, 9].into_iter().for_each(|id| queue.defer_proof(TransactionId([id; 32])));
        assert_eq!(run_batches(&mut queue), [[2, 4], [1, 3]]);
        assert!(queue.admitted_ids.is_empty());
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
        assert_eq!(start_batch(&mut queue), Some((JobClass::AwaitedProof, (1..9).collect())));
        push_proofs(&mut queue, [9], Priority::Receipt, MAX_PROOF_BATCH_LENGTH);
        assert_eq!(start_batch(&mut queue), Some((JobClass::AwaitedProof, vec![9])));
        push_proofs(&mut queue, [10], Priority::Receipt, 1);
        queue.finish_batch(JobClass::AwaitedProof);
        assert!(!queue.has_batch());
        queue.finish_batch(JobClass::ShortBatch);
        assert_eq!(start_batch(&mut queue), Some((JobClass::ShortBatch, vec![10])));
    }

    #[test]
    fn alternates_between_requests_and_awaited_proofs() {
        let mut queue = JobQueue::new(1);
        push_proofs(&mut queue, [20], Priority::Receipt, 1);
        queue.push_request(1, false, 1);
        let (class, _) = start_batch(&mut queue).unwrap();
        queue.push_request(1, false, 2);
        queue.finish_batch(class);
        assert_eq!(run_batches(&mut queue), [[20], [2]]);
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
    fn keeps_one_worker_free_of_demoted_jobs() {
        let mut queue = JobQueue::new(2);
        push_proofs(&mut queue, 1..=4, Priority::Demoted, MAX_PROOF_BATCH_LENGTH);
        assert_eq!(start_batch(&mut queue), Some((JobClass::DemotedProof, vec![1])));
        assert!(!queue.has_batch());
        push_proofs(&mut queue, [5], Priority::Receipt, 1);
        assert_eq!(start_batch(&mut queue), Some((JobClass::ShortBatch, vec![5])));
    }
}
