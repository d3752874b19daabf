//! Decides which thread of a pool runs which jobs. It has no thread and no clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{Job, PoolSettings};

/// How often the progress of an unfinished batch is checked. Where validators share cores, one's
/// primary thread starves the others' overflow threads, so a short stall must not count.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// An overflow thread that gets less CPU time than this in one interval is starved.
const MIN_PROGRESS: Duration = Duration::from_millis(30);
/// The primary thread leaves the work to the others from this multiple of `max_primary_job_count`.
/// A shorter queue does not saturate the machine for long, and must not wait for a starved thread.
const DEEP_BACKLOG_FACTOR: usize = 8;
/// A primary thread that has nothing else to do repeats a batch that has taken this long.
const REPEAT_DELAY: Duration = Duration::from_millis(100);
/// Below this share of a core per overflow thread, fewer threads do the same work more in order.
/// Above it another thread starts: on 4 busy cores even the last useful one gets little more.
const MIN_CPU_SHARE: f64 = 0.4;

/// A job's priority and sequence number.
type Key<P> = (P, u64);

pub(super) struct Queue<P, J> {
    settings: PoolSettings,
    jobs: BTreeMap<Key<P>, Arc<J>>,
    next_sequence_number: u64,
    primary_batch_size: usize,
    /// The overflow threads that are not idle, by index.
    assignments: BTreeMap<usize, Assignment<P, J>>,
    /// It starts at one, and follows the CPU share that the active threads get.
    overflow_thread_limit: usize,
    /// Whether the overflow threads could not do their last work.
    is_primary_needed: bool,
}

struct Assignment<P, J> {
    /// The time of the next check, or `None` once the thread has failed one.
    due_time: Option<Instant>,
    /// The thread's CPU time at the start of the interval, or `None` if it has not woken yet.
    cpu_time: Option<Duration>,
    batch: Vec<(Key<P>, Arc<J>)>,
    repeat_time: Instant,
}

impl<P: Ord + Copy, J: Job> Queue<P, J> {
    pub fn new(settings: PoolSettings) -> Self {
        Self {
            settings,
            jobs: BTreeMap::new(),
            next_sequence_number: 0,
            primary_batch_size: 0,
            assignments: BTreeMap::new(),
            overflow_thread_limit: 1,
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
        self.is_primary_needed || self.get_due_time().is_none() || !self.is_backlog_deep()
    }

    /// Returns the index of an overflow thread that the caller must wake, if another one is needed.
    /// It is the lowest idle index, so a light load stays on the same threads.
    pub fn activate_overflow_thread(&mut self, now: Instant) -> Option<usize> {
        if self.assignments.len() >= self.get_needed_thread_count() || !self.has_overflow_job() {
            return None;
        }
        let index = (0..).find(|index| !self.assignments.contains_key(index))?;
        self.assign_batch(index, Vec::new(), now, None);
        Some(index)
    }

    /// Ends the primary thread's last batch and returns its next one, which may be empty.
    /// `get_cpu_time` returns the CPU time of an overflow thread.
    pub fn take_primary_batch(
        &mut self,
        now: Instant,
        get_cpu_time: impl Fn(usize) -> Duration,
    ) -> Vec<Arc<J>> {
        for (&index, assignment) in &mut self.assignments {
            if assignment.due_time.take_if(|due_time| *due_time <= now).is_none() {
                continue;
            }
            let cpu_time = get_cpu_time(index);
            if assignment
                .cpu_time
                .replace(cpu_time)
                .is_some_and(|old| cpu_time >= old + MIN_PROGRESS)
            {
                assignment.due_time = Some(now + CHECK_INTERVAL);
                self.is_primary_needed = false;
            } else {
                self.jobs.extend(assignment.batch.drain(..));
                (self.is_primary_needed, self.overflow_thread_limit) = (true, 1);
            }
        }
        self.primary_batch_size = 0;
        if self.jobs.is_empty() && self.is_primary_active() {
            for assignment in self.assignments.values_mut().filter(|a| a.repeat_time <= now) {
                self.jobs.extend(assignment.batch.drain(..));
            }
        }
        let batch = if self.is_primary_active() { self.take_batch(|_| true) } else { Vec::new() };
        self.primary_batch_size = batch.len();
        batch.into_iter().map(|(_, job)| job).collect()
    }

    /// Returns when [`Self::take_primary_batch`] has to be called again at the latest.
    pub fn get_wakeup_time(&self) -> Option<Instant> {
        let repeatable =
            self.assignments.values().filter(|a| !a.batch.is_empty() && self.is_primary_active());
        repeatable.map(|assignment| assignment.repeat_time).chain(self.get_due_time()).min()
    }

    fn get_due_time(&self) -> Option<Instant> {
        self.assignments.values().filter_map(|assignment| assignment.due_time).min()
    }

    /// Returns the next batch of overflow thread `index`. If it is empty, that thread is now idle.
    pub fn take_overflow_batch(
        &mut self,
        index: usize,
        now: Instant,
        cpu_time: Duration,
    ) -> Vec<Arc<J>> {
        let is_needed = self.assignments.len() <= self.get_needed_thread_count();
        if !is_needed || !self.has_overflow_job() {
            self.assignments.remove(&index);
            return Vec::new();
        }
        let batch = self.take_batch(J::is_preemptible);
        let jobs = batch.iter().map(|(_, job)| Arc::clone(job)).collect();
        self.assign_batch(index, batch, now, Some(cpu_time));
        jobs
    }

    /// Ends the batch of overflow thread `index`, which had `cpu_share` of a core meanwhile.
    pub fn finish_overflow_batch(&mut self, index: usize, cpu_share: f64) {
        if let Some(assignment) = self.assignments.get_mut(&index) {
            assignment.batch.clear();
            self.is_primary_needed = assignment.due_time.is_none();
        }
        let change = if cpu_share < MIN_CPU_SHARE { -1 } else { 1 };
        let limit = self.assignments.len().saturating_add_signed(change);
        self.overflow_thread_limit = limit.clamp(1, self.settings.max_thread_count);
    }

    fn count_unfinished_jobs(&self) -> usize {
        let batch_sizes = self.assignments.values().map(|assignment| assignment.batch.len());
        self.jobs.len() + self.primary_batch_size + batch_sizes.sum::<usize>()
    }

    fn is_backlog_deep(&self) -> bool {
        self.count_unfinished_jobs() >= DEEP_BACKLOG_FACTOR * self.settings.max_primary_job_count
    }

    fn get_needed_thread_count(&self) -> usize {
        let job_count = self.count_unfinished_jobs();
        match self.settings.max_primary_job_count {
            limit if job_count <= limit => 0,
            limit => job_count.div_ceil(limit.max(1)).min(self.overflow_thread_limit),
        }
    }

    fn has_overflow_job(&self) -> bool {
        self.jobs.values().next().is_some_and(|job| job.is_preemptible())
    }

    fn assign_batch(
        &mut self,
        index: usize,
        batch: Vec<(Key<P>, Arc<J>)>,
        now: Instant,
        cpu_time: Option<Duration>,
    ) {
        let due_time = Some(now + CHECK_INTERVAL);
        self.assignments.insert(
            index,
            Assignment { due_time, cpu_time, batch, repeat_time: now + REPEAT_DELAY },
        );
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
mod tests;
