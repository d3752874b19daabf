//! Decides which jobs a worker of one pool runs next. It has no thread, and reads no clock.
//!
//! A proof for which a client waits starts as soon as a worker is free. All others wait for a full
//! batch until their round's deadline. See `journal/verification-batches.md`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use zkpot_consensus::Priority;
use zkpot_ledger::{Round, TransactionId};
use zkpot_proof::PREFERRED_BATCH_SIZE;

use super::batch_size::MIN_SHARE;
use super::confirmations::{ConfirmationJob, Confirmations};
use super::proof_queue::{ProofQueue, QueuedProof};
use crate::fair_queue::FairQueue;

/// While no client or report waits for a class, its batch starts before it is full only this long
/// after the previous one.
const PARTIAL_BATCH_INTERVAL: Duration = Duration::from_millis(500);

/// Identifies the client of a request.
pub(super) type ClientId = usize;

/// The jobs that one worker runs together. `R` is a client's request.
pub(super) enum Batch<R> {
    Requests(Vec<R>),
    /// They have the same benchmark.
    Proofs(Vec<QueuedProof>),
    /// They have the same round.
    Confirmations(Vec<ConfirmationJob>),
}

impl<R> Batch<R> {
    pub fn len(&self) -> usize {
        match self {
            Self::Requests(requests) => requests.len(),
            Self::Proofs(proofs) => proofs.len(),
            Self::Confirmations(jobs) => jobs.len(),
        }
    }
}

/// A class of jobs. The classes take turns, because some have no bound on their arrivals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(super) enum JobClass {
    /// A proof for which a receipt waits.
    Receipt,
    BackgroundRequest,
    Demoted,
    /// A proof that is admitted already.
    Admitted,
    /// The second verification of a rewarded proof, for which a report waits.
    Reward,
    /// The same for a proof that is likely to be rewarded.
    Leader,
}

impl JobClass {
    pub fn has_waiting_client(self) -> bool {
        matches!(self, Self::Receipt | Self::BackgroundRequest | Self::Demoted)
    }
}

/// A batch in progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RunningBatch {
    pub class: JobClass,
    /// Only one short batch of proofs per class runs at a time, so that the next one grows meanwhile.
    is_short: bool,
}

/// The clients' quotas bound the requests, and the replica bounds the proofs.
pub(super) struct JobQueue<R> {
    background_requests: FairQueue<ClientId, R>,
    receipt_proofs: ProofQueue,
    demoted_proofs: ProofQueue,
    admitted_proofs: ProofQueue,
    pub confirmations: Confirmations,
    /// The last round whose deadline has passed. Its report waits for each of its jobs.
    pub closed_round: Round,
    /// From the least recently served class on, each with the start of its last batch.
    class_order: VecDeque<(JobClass, Option<Instant>)>,
    /// How many batches may be in progress.
    pub worker_count: usize,
    running_batches: Vec<RunningBatch>,
}

/// When the next batch of a class may start.
enum Readiness {
    /// It has no job, or must wait for the end of a batch.
    Blocked,
    /// Now, with at most this many jobs for all idle workers together.
    Ready(usize),
    /// Now if it is full, and otherwise after [`PARTIAL_BATCH_INTERVAL`].
    Collecting { is_full: bool },
}

impl<R> JobQueue<R> {
    pub fn new(worker_count: usize) -> Self {
        let classes = <JobClass as strum::IntoEnumIterator>::iter();
        Self {
            background_requests: FairQueue::default(),
            receipt_proofs: ProofQueue::default(),
            demoted_proofs: ProofQueue::default(),
            admitted_proofs: ProofQueue::default(),
            confirmations: Confirmations::default(),
            closed_round: 0,
            class_order: classes.map(|class| (class, None)).collect(),
            worker_count,
            running_batches: Vec::new(),
        }
    }

    pub fn push_request(&mut self, client_id: ClientId, request: R) {
        self.background_requests.push_item(client_id, request);
    }

    pub fn push_proof(&mut self, proof: QueuedProof) {
        match proof.job.priority {
            Priority::Receipt => self.receipt_proofs.push_proof(proof),
            Priority::Demoted => self.demoted_proofs.push_proof(proof),
            Priority::Backfill => self.push_admitted_proof(proof),
        }
    }

    /// All admitted proofs precede the report, so their order needs no fairness.
    pub fn push_admitted_proof(&mut self, proof: QueuedProof) {
        self.admitted_proofs.push_proof(QueuedProof { fair_duration: Duration::ZERO, ..proof });
    }

    /// Removes the proof of `id` if a receipt waits for it, unless its batch has started.
    pub fn remove_receipt_proof(&mut self, id: TransactionId) -> Option<QueuedProof> {
        self.receipt_proofs.remove_proof(id)
    }

    /// Returns whether receipts wait for more than two full batches of each worker.
    pub fn has_backlog(&self) -> bool {
        self.receipt_proofs.len() > 2 * PREFERRED_BATCH_SIZE * self.worker_count
    }

    /// Removes the proof of `id`, unless its batch has started.
    pub fn discard_proof(&mut self, id: TransactionId) {
        for queue in [&mut self.receipt_proofs, &mut self.demoted_proofs, &mut self.admitted_proofs]
        {
            queue.remove_proof(id);
        }
    }

    /// Returns from when on an idle worker gets a batch, unless an edit or the end of a batch must
    /// come first. The result is at least `now`.
    pub fn find_start_time(&self, now: Instant) -> Option<Instant> {
        self.class_order.iter().filter_map(|&entry| Some(self.plan_batch(entry, now)?.0)).min()
    }

    /// Returns the next batch that may start at `now`.
    pub fn start_batch(&mut self, now: Instant) -> Option<(RunningBatch, Batch<R>)> {
        let (index, share) = self.class_order.iter().enumerate().find_map(|(index, &entry)| {
            let (start_time, share) = self.plan_batch(entry, now)?;
            (start_time == now).then_some((index, share))
        })?;
        let (class, _) = self.class_order.remove(index)?;
        self.class_order.push_back((class, Some(now)));
        let running = RunningBatch { class, is_short: self.is_next_batch_short(class) };
        let batch = match class {
            JobClass::Receipt => Batch::Proofs(self.receipt_proofs.take_batch(share)),
            JobClass::Demoted => Batch::Proofs(self.demoted_proofs.take_batch(share)),
            JobClass::Admitted => Batch::Proofs(self.admitted_proofs.take_batch(share)),
            // An invalid signature makes a batch cost more than separate checks.
            JobClass::BackgroundRequest => {
                Batch::Requests(vec![self.background_requests.pop_in_turn()?])
            }
            JobClass::Reward => Batch::Confirmations(self.confirmations.start_rewards(share)),
            JobClass::Leader => {
                Batch::Confirmations(self.confirmations.start_leaders(share, self.closed_round))
            }
        };
        self.running_batches.push(running);
        Some((running, batch))
    }

    pub fn finish_batch(&mut self, batch: RunningBatch) {
        let index = self.running_batches.iter().position(|&running| running == batch);
        self.running_batches.swap_remove(index.expect("the batch has started"));
    }

    /// Returns when the next batch of `class` may start, and the most jobs that it may have.
    fn plan_batch(
        &self,
        (class, last_start_time): (JobClass, Option<Instant>),
        now: Instant,
    ) -> Option<(Instant, usize)> {
        let idle_count = self.worker_count.saturating_sub(self.running_batches.len());
        match self.get_readiness(class, idle_count) {
            Readiness::Blocked | Readiness::Ready(0) => None,
            // The other idle workers get equal shares.
            Readiness::Ready(count) => Some((now, count.div_ceil(idle_count).max(MIN_SHARE))),
            Readiness::Collecting { is_full } => {
                let previous_time = last_start_time.filter(|_| !is_full);
                let start_time = previous_time.map_or(now, |time| time + PARTIAL_BATCH_INTERVAL);
                Some((start_time.max(now), usize::MAX))
            }
        }
    }

    fn get_readiness(&self, class: JobClass, idle_count: usize) -> Readiness {
        let count_running =
            |class| self.running_batches.iter().filter(|b| b.class == class).count();
        // A batch cannot be interrupted, so one worker stays free for the other jobs.
        let may_confirm = count_running(JobClass::Reward) + count_running(JobClass::Leader) + 1
            < self.worker_count;
        let has_short_batch =
            self.running_batches.contains(&RunningBatch { class, is_short: true });
        let admitted = &self.admitted_proofs;
        match class {
            _ if idle_count == 0 => Readiness::Blocked,
            _ if has_short_batch && self.is_next_batch_short(class) => Readiness::Blocked,
            JobClass::Receipt => Readiness::Ready(self.receipt_proofs.len()),
            JobClass::BackgroundRequest => Readiness::Ready(self.background_requests.len()),
            JobClass::Demoted => Readiness::Ready(self.demoted_proofs.len()),
            JobClass::Admitted
                if admitted.len() == 0 || admitted.starts_by_round(self.closed_round) =>
            {
                Readiness::Ready(admitted.len())
            }
            JobClass::Admitted => {
                Readiness::Collecting { is_full: admitted.measure_next_batch().is_full() }
            }
            JobClass::Reward | JobClass::Leader if !may_confirm => Readiness::Blocked,
            JobClass::Reward => Readiness::Ready(self.confirmations.count_queued_rewards()),
            // A report waits for each admitted proof, and those can still displace a leader.
            JobClass::Leader if admitted.measure_next_batch().is_full() => Readiness::Blocked,
            JobClass::Leader => match self.confirmations.find_leaders(self.closed_round) {
                None => Readiness::Blocked,
                Some(leaders) if leaders.round <= self.closed_round => {
                    Readiness::Ready(leaders.count)
                }
                Some(leaders) => Readiness::Collecting { is_full: leaders.is_batch_full },
            },
        }
    }

    fn is_next_batch_short(&self, class: JobClass) -> bool {
        match class {
            JobClass::Receipt => self.receipt_proofs.measure_next_batch().is_short(),
            JobClass::Admitted => self.admitted_proofs.measure_next_batch().is_short(),
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::JobClass::{Admitted, Demoted, Leader, Receipt, Reward};
    use super::*;
    use crate::verification::confirmations::tests::add_candidates;
    use crate::verification::proof_queue::tests::build_proof;

    /// A queue of round 1, with a clock that only the test advances.
    struct Fixture {
        queue: JobQueue<u8>,
        now: Instant,
    }

    impl Fixture {
        fn new(worker_count: usize) -> Self {
            Self { queue: JobQueue::new(worker_count), now: Instant::now() }
        }

        /// Queues proofs with these ids, which are also what [`Self::run_batches`] returns.
        fn push_proofs(
            &mut self,
            ids: impl IntoIterator<Item = u8>,
            priority: Priority,
            cost_ms: u64,
        ) {
            for id in ids {
                let mut proof = build_proof(id, cost_ms);
                proof.job.priority = priority;
                self.queue.push_proof(proof);
            }
        }

        /// Starts batches until none may start, and returns their classes and lengths.
        fn start_batches(&mut self) -> Vec<(JobClass, usize)> {
            let batches = std::iter::from_fn(|| self.queue.start_batch(self.now));
            batches.map(|(running, batch)| (running.class, batch.len())).collect()
        }

        fn finish_batches(&mut self) {
            self.queue.running_batches.clear();
        }

        fn run_batches(&mut self) -> Vec<Vec<u8>> {
            let run_batch = || {
                let (running, batch) = self.queue.start_batch(self.now)?;
                self.queue.finish_batch(running);
                Some(match batch {
                    Batch::Requests(requests) => requests,
                    Batch::Confirmations(jobs) => jobs.iter().map(|job| job.id.0[0]).collect(),
                    Batch::Proofs(proofs) => {
                        proofs.iter().map(|p| p.job.transaction_id.0[0]).collect()
                    }
                })
            };
            std::iter::from_fn(run_batch).collect()
        }
    }

    #[test]
    fn serves_the_classes_in_turn() {
        let mut fixture = Fixture::new(1);
        [50, 51].into_iter().for_each(|request| fixture.queue.push_request(5, request));
        fixture.push_proofs([40], Priority::Demoted, 1);
        fixture.push_proofs([30, 31], Priority::Backfill, 320);
        fixture.queue.push_request(6, 60);
        assert_eq!(fixture.run_batches(), [[50], [40], [30], [60], [31], [51]]);
    }

    #[test]
    fn removes_only_a_queued_proof() {
        let mut fixture = Fixture::new(1);
        fixture.push_proofs(1..=4, Priority::Receipt, 1);
        let remove = |id| fixture.queue.remove_receipt_proof(TransactionId([id; 32])).is_some();
        assert_eq!([3, 1, 9].map(remove), [true, true, false]);
        assert_eq!(fixture.run_batches(), [[2, 4]]);
    }

    #[test]
    fn discards_a_proof_of_any_priority() {
        let mut fixture = Fixture::new(1);
        fixture.push_proofs([1, 2], Priority::Receipt, 1);
        fixture.push_proofs([3, 4], Priority::Demoted, 1);
        fixture.push_proofs([5, 6], Priority::Backfill, 1);
        [1, 3, 5].into_iter().for_each(|id| fixture.queue.discard_proof(TransactionId([id; 32])));
        assert_eq!(fixture.run_batches(), [[2], [4], [6]]);
    }

    #[test]
    fn divides_a_queue_among_the_idle_workers() {
        for (count, expected) in [(82, [21, 21, 20, 20]), (50, [16, 16, 16, 2])] {
            let mut fixture = Fixture::new(4);
            fixture.push_proofs(0..count, Priority::Receipt, 1);
            assert_eq!(fixture.start_batches(), expected.map(|length| (Receipt, length)));
        }
    }

    #[test]
    fn runs_one_short_batch_at_a_time_beside_the_others() {
        let mut fixture = Fixture::new(4);
        fixture.push_proofs([0], Priority::Receipt, 1);
        let (short_batch, _) = fixture.queue.start_batch(fixture.now).unwrap();
        fixture.push_proofs(1..16, Priority::Receipt, 1);
        assert_eq!(fixture.queue.find_start_time(fixture.now), None);
        fixture.push_proofs([16], Priority::Receipt, 1);
        assert_eq!(fixture.start_batches(), [(Receipt, 16)]);
        fixture.push_proofs([17], Priority::Receipt, 160);
        assert_eq!(fixture.start_batches(), [(Receipt, 1)]);
        fixture.push_proofs([18], Priority::Receipt, 1);
        assert_eq!(fixture.start_batches(), []);
        fixture.queue.finish_batch(short_batch);
        assert_eq!(fixture.start_batches(), [(Receipt, 1)]);
    }

    #[test]
    fn admitted_proofs_wait_for_a_full_batch_the_interval_or_the_deadline() {
        let mut fixture = Fixture::new(4);
        fixture.push_proofs([0], Priority::Backfill, 1);
        assert_eq!(fixture.start_batches(), [(Admitted, 1)]);
        fixture.finish_batches();
        fixture.push_proofs(1..80, Priority::Backfill, 1);
        assert_eq!(fixture.start_batches(), [(Admitted, 32), (Admitted, 32)]);
        fixture.finish_batches();
        let start_time = fixture.queue.find_start_time(fixture.now);
        assert_eq!(start_time, Some(fixture.now + PARTIAL_BATCH_INTERVAL));
        fixture.now += PARTIAL_BATCH_INTERVAL;
        assert_eq!(fixture.start_batches(), [(Admitted, 15)]);
        fixture.finish_batches();
        fixture.push_proofs(80..100, Priority::Backfill, 1);
        assert_eq!(fixture.start_batches(), []);
        fixture.queue.closed_round = 1;
        assert_eq!(fixture.start_batches(), [(Admitted, 16), (Admitted, 4)]);
    }

    #[test]
    fn confirms_a_tie_before_the_deadline_in_full_batches_on_all_but_one_worker() {
        let mut fixture = Fixture::new(5);
        fixture.queue.confirmations = add_candidates(148, &[40; 148]).0;
        assert_eq!(fixture.start_batches(), [(Leader, 32); 4]);
        fixture.finish_batches();
        assert_eq!(fixture.start_batches(), []);
        fixture.queue.closed_round = 1;
        assert_eq!(fixture.start_batches(), [(Leader, 16), (Leader, 4)]);
    }

    #[test]
    fn confirms_no_leader_while_admitted_proofs_fill_a_batch() {
        let mut fixture = Fixture::new(3);
        fixture.queue.confirmations = add_candidates(40, &[40; 40]).0;
        fixture.push_proofs(0..64, Priority::Backfill, 1);
        assert_eq!(fixture.start_batches(), [(Admitted, 32), (Admitted, 32), (Leader, 32)]);
    }

    #[test]
    fn keeps_one_worker_free_of_confirmations() {
        let (mut fixture, (confirmations, record)) =
            (Fixture::new(2), add_candidates(40, &[40; 40]));
        fixture.queue.confirmations = confirmations;
        fixture.queue.confirmations.require_rewards(&record);
        assert_eq!(fixture.start_batches(), [(Reward, 20)]);
        fixture.push_proofs([5], Priority::Demoted, 1);
        assert_eq!(fixture.start_batches(), [(Demoted, 1)]);
    }
}
