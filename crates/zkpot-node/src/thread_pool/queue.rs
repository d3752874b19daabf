//! Decides which thread of a pool runs which jobs. It has no thread and no clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{Job, PoolSettings};

/// An overflow thread that takes longer for one batch is considered starved.
pub(super) const BATCH_TIMEOUT: Duration = Duration::from_millis(500);
/// Below this share of a core per overflow thread, fewer threads do the same work more in order.
const MIN_CPU_SHARE: f64 = 0.4;
/// Above this share, another overflow thread may find an idle core.
const AMPLE_CPU_SHARE: f64 = 0.7;

/// A job's priority and sequence number.
type Key<P> = (P, u64);

pub(super) struct Queue<P, J> {
    settings: PoolSettings,
    jobs: BTreeMap<Key<P>, Arc<J>>,
    next_sequence_number: u64,
    primary_batch_size: usize,
    /// The overflow threads that are not idle, by index.
    assignments: BTreeMap<usize, Assignment<P, J>>,
    overflow_thread_limit: usize,
    /// Whether the overflow threads could not do their last work.
    is_primary_needed: bool,
}

struct Assignment<P, J> {
    /// `None` once the thread has missed it.
    due_time: Option<Instant>,
    batch: Vec<(Key<P>, Arc<J>)>,
}

impl<P: Ord + Copy, J: Job> Queue<P, J> {
    pub fn new(settings: PoolSettings) -> Self {
        Self {
            settings,
            jobs: BTreeMap::new(),
            next_sequence_number: 0,
            primary_batch_size: 0,
            assignments: BTreeMap::new(),
            overflow_thread_limit: settings.max_thread_count,
            is_primary_needed: false,
        }
    }

    pub fn insert_job(&mut self, priority: P, job: J) {
        self.jobs.insert((priority, self.next_sequence_number), Arc::new(job));
        self.next_sequence_number += 1;
    }

    /// Moves the first queued job for which `get_new_priority` returns a priority, if there is one.
    pub fn reprioritize_job(&mut self, get_new_priority: impl Fn(&P) -> Option<P>) {
        let update = self.jobs.keys().find_map(|key| Some((*key, get_new_priority(&key.0)?)));
        if let Some((key @ (_, sequence_number), priority)) = update
            && let Some(job) = self.jobs.remove(&key)
        {
            self.jobs.insert((priority, sequence_number), job);
        }
    }

    /// Returns whether the primary thread takes jobs, instead of only watching the others.
    pub fn is_primary_active(&self) -> bool {
        self.is_primary_needed || self.get_due_time().is_none()
    }

    /// Returns the index of an overflow thread that the caller must wake, if another one is needed.
    /// It is the lowest idle index, so a light load stays on the same threads.
    pub fn activate_overflow_thread(&mut self, now: Instant) -> Option<usize> {
        if self.assignments.len() >= self.get_needed_thread_count() || !self.has_overflow_job() {
            return None;
        }
        let index = (0..).find(|index| !self.assignments.contains_key(index))?;
        self.assign_batch(index, Vec::new(), now);
        Some(index)
    }

    /// Ends the primary thread's last batch and returns its next one, which may be empty.
    pub fn take_primary_batch(&mut self, now: Instant) -> Vec<Arc<J>> {
        for assignment in self.assignments.values_mut() {
            if assignment.due_time.take_if(|due_time| *due_time <= now).is_some() {
                self.jobs.extend(assignment.batch.drain(..));
                (self.is_primary_needed, self.overflow_thread_limit) = (true, 1);
            }
        }
        let batch = if self.is_primary_active() { self.take_batch(|_| true) } else { Vec::new() };
        self.primary_batch_size = batch.len();
        batch.into_iter().map(|(_, job)| job).collect()
    }

    /// Returns when [`Self::take_primary_batch`] has to be called again at the latest.
    pub fn get_due_time(&self) -> Option<Instant> {
        self.assignments.values().filter_map(|assignment| assignment.due_time).min()
    }

    /// Returns the next batch of overflow thread `index`. If it is empty, that thread is now idle.
    pub fn take_overflow_batch(&mut self, index: usize, now: Instant) -> Vec<Arc<J>> {
        // The last thread empties the queue, so that the work does not alternate with the primary.
        let is_needed = self.assignments.len() <= self.get_needed_thread_count().max(1);
        if !is_needed || !self.has_overflow_job() {
            self.assignments.remove(&index);
            return Vec::new();
        }
        let batch = self.take_batch(J::is_preemptible);
        let jobs = batch.iter().map(|(_, job)| Arc::clone(job)).collect();
        self.assign_batch(index, batch, now);
        jobs
    }

    /// Ends the batch of overflow thread `index`, which had `cpu_share` of a core meanwhile.
    pub fn finish_overflow_batch(&mut self, index: usize, cpu_share: f64) {
        if let Some(assignment) = self.assignments.get_mut(&index) {
            assignment.batch.clear();
            self.is_primary_needed = assignment.due_time.is_none();
        }
        let limit = &mut self.overflow_thread_limit;
        if cpu_share < MIN_CPU_SHARE {
            *limit = (*limit - 1).max(1);
        } else if cpu_share > AMPLE_CPU_SHARE {
            *limit = (*limit + 1).min(self.settings.max_thread_count);
        }
    }

    fn get_needed_thread_count(&self) -> usize {
        let batch_sizes = self.assignments.values().map(|assignment| assignment.batch.len());
        let job_count = self.jobs.len() + self.primary_batch_size + batch_sizes.sum::<usize>();
        match self.settings.max_primary_job_count {
            limit if job_count <= limit => 0,
            limit => job_count.div_ceil(limit.max(1)).min(self.overflow_thread_limit),
        }
    }

    fn has_overflow_job(&self) -> bool {
        self.jobs.values().next().is_some_and(|job| job.is_preemptible())
    }

    fn assign_batch(&mut self, index: usize, batch: Vec<(Key<P>, Arc<J>)>, now: Instant) {
        self.assignments.insert(index, Assignment { due_time: Some(now + BATCH_TIMEOUT), batch });
    }

    /// Takes the first job, or more if that leaves as many for each of the other threads.
    fn take_batch(&mut self, is_allowed: impl Fn(&J) -> bool) -> Vec<(Key<P>, Arc<J>)> {
        let size = (self.jobs.len() / self.settings.max_thread_count).clamp(1, J::MAX_BATCH_SIZE);
        let take_job = || {
            self.jobs
                .first_entry()
                .filter(|job| is_allowed(job.get()))
                .map(|job| job.remove_entry())
        };
        std::iter::from_fn(take_job).take(size).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A job with this priority. A negative one is not preemptible.
    impl Job for i32 {
        const MAX_BATCH_SIZE: usize = 3;

        fn is_preemptible(&self) -> bool {
            *self >= 0
        }

        fn run_batch(_: &[Arc<Self>]) {
            unreachable!("a queue runs no job");
        }
    }

    fn create_queue(
        max_thread_count: usize,
        max_primary_job_count: usize,
        jobs: impl IntoIterator<Item = i32>,
    ) -> Queue<i32, i32> {
        let settings = PoolSettings { max_thread_count, max_primary_job_count, niceness: 0 };
        let mut queue = Queue::new(settings);
        jobs.into_iter().for_each(|job| queue.insert_job(job / 10, job));
        queue
    }

    fn activate_threads(queue: &mut Queue<i32, i32>, now: Instant) -> usize {
        std::iter::from_fn(|| queue.activate_overflow_thread(now)).count()
    }

    fn unwrap_jobs(batch: Vec<Arc<i32>>) -> Vec<i32> {
        batch.into_iter().map(Arc::unwrap_or_clone).collect()
    }

    #[test]
    fn takes_bounded_batches_by_priority_and_then_by_arrival() {
        let mut queue = create_queue(1, 9, [21, 12, 30, 20, 11]);
        queue.reprioritize_job(|priority| (*priority == 1).then_some(4));
        let batches = [(); 3].map(|()| unwrap_jobs(queue.take_primary_batch(Instant::now())));
        assert_eq!(batches, [vec![11, 21, 20], vec![30, 12], vec![]]);
    }

    #[test]
    fn activates_overflow_threads_only_beyond_the_primary_job_count() {
        let count_threads =
            |job_count| activate_threads(&mut create_queue(4, 3, 0..job_count), Instant::now());
        assert_eq!([3, 4, 6, 7, 100].map(count_threads), [0, 2, 2, 3, 4]);
    }

    #[test]
    fn leaves_a_backlog_to_the_overflow_thread_until_the_queue_is_empty() {
        let (mut queue, now) = (create_queue(1, 2, 0..4), Instant::now());
        assert_eq!(queue.activate_overflow_thread(now), Some(0));
        for expected in [vec![0, 1, 2], vec![3]] {
            assert!(queue.take_primary_batch(now).is_empty());
            assert_eq!(unwrap_jobs(queue.take_overflow_batch(0, now)), expected);
            queue.finish_overflow_batch(0, 1.0);
        }
        assert!(queue.take_overflow_batch(0, now).is_empty() && queue.is_primary_active());
    }

    #[test]
    fn gives_the_batch_of_a_starved_thread_to_the_primary_until_one_is_on_time() {
        let (mut queue, now) = (create_queue(1, 0, 0..12), Instant::now());
        activate_threads(&mut queue, now);
        assert_eq!(unwrap_jobs(queue.take_overflow_batch(0, now)), [0, 1, 2]);
        let now = queue.get_due_time().unwrap();
        assert_eq!(unwrap_jobs(queue.take_primary_batch(now)), [0, 1, 2]);
        for expected in [true, false] {
            queue.finish_overflow_batch(0, 0.0);
            assert_eq!(queue.is_primary_active(), expected);
            assert_eq!(queue.take_overflow_batch(0, now).len(), 3);
        }
    }

    #[test]
    fn activates_the_primary_if_an_overflow_thread_never_wakes() {
        let (mut queue, now) = (create_queue(1, 0, [7]), Instant::now());
        activate_threads(&mut queue, now);
        assert!(queue.take_primary_batch(now).is_empty());
        assert_eq!(unwrap_jobs(queue.take_primary_batch(now + BATCH_TIMEOUT)), [7]);
    }

    #[test]
    fn activates_the_primary_if_only_a_starved_thread_remains() {
        let (mut queue, now) = (create_queue(2, 0, [1, 2]), Instant::now());
        assert_eq!(activate_threads(&mut queue, now), 2);
        let now = now + BATCH_TIMEOUT;
        assert_eq!(unwrap_jobs(queue.take_overflow_batch(1, now)), [1]);
        assert_eq!(unwrap_jobs(queue.take_primary_batch(now)), [2]);
        queue.finish_overflow_batch(1, 0.5);
        assert!(queue.take_overflow_batch(1, now).is_empty() && queue.is_primary_active());
    }

    #[test]
    fn leaves_a_job_that_is_not_preemptible_to_the_primary() {
        let (mut queue, now) = (create_queue(1, 0, [1, -1]), Instant::now());
        activate_threads(&mut queue, now);
        assert_eq!(unwrap_jobs(queue.take_overflow_batch(0, now)), [1]);
        assert!(queue.take_overflow_batch(0, now).is_empty());
        assert_eq!(activate_threads(&mut queue, now), 0);
        assert_eq!(unwrap_jobs(queue.take_primary_batch(now)), [-1]);
    }

    #[test]
    fn adapts_the_overflow_thread_count_to_the_cpu_share() {
        let (mut queue, now) = (create_queue(4, 0, 0..1000), Instant::now());
        let thread_counts = [0.1, 0.5, 1.0].map(|cpu_share| {
            for _ in 0..10 {
                activate_threads(&mut queue, now);
                let index = *queue.assignments.keys().next_back().unwrap();
                queue.finish_overflow_batch(index, cpu_share);
                queue.take_overflow_batch(index, now);
            }
            queue.assignments.len()
        });
        assert_eq!(thread_counts, [1, 1, 4]);
    }
}
