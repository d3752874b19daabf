//! A priority queue of blocking jobs, served by threads that start only when they are needed.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::supervisor::Supervisor;

/// A third of the CPU share of the threads that pass messages, whose work is short.
pub(crate) const RECEIPT_NICENESS: i32 = 5;
/// A third of that again: behind receipts, but never starved.
pub(crate) const BACKGROUND_NICENESS: i32 = 10;
/// The further threads of a pool that queues jobs for its first one. They use idle cores, but on a
/// saturated machine they must not delay the attempts that have to arrive before a deadline.
const OVERFLOW_NICENESS: i32 = 15;

pub(crate) type Closure = Box<dyn FnOnce() + Send>;

/// Blocking work for a [`ThreadPool`].
pub(crate) trait Job: Sized + Send + 'static {
    /// The most jobs that a thread takes at once from a backlog. It never waits for more.
    const MAX_BATCH_SIZE: usize;

    fn run_batch(jobs: Vec<Self>);
}

impl Job for Closure {
    const MAX_BATCH_SIZE: usize = 1;

    fn run_batch(jobs: Vec<Self>) {
        jobs.into_iter().for_each(|job| job());
    }
}

/// How many threads a [`ThreadPool`] runs, and at which priority.
#[derive(Clone, Copy)]
pub(crate) struct PoolSettings {
    pub max_thread_count: usize,
    /// One thread runs for each this many unfinished jobs.
    pub jobs_per_thread: usize,
    /// What the threads add to the nice value of the process.
    pub niceness: i32,
}

/// Runs jobs in ascending order of priority `P`, then in order of arrival. The callers bound the
/// number of jobs. Dropping the pool discards those that have not started.
pub(crate) struct ThreadPool<P, J = Closure> {
    name: &'static str,
    supervisor: Supervisor,
    queue: Arc<Mutex<Queue<P, J>>>,
}

struct Queue<P, J> {
    settings: PoolSettings,
    jobs: BTreeMap<(P, u64), J>,
    next_sequence_number: u64,
    /// The jobs that are queued or running.
    unfinished_count: usize,
    /// The threads that are not idle.
    active_count: usize,
    /// By thread index. The lowest wakes first, so a light load stays on one thread.
    idle_threads: BTreeMap<usize, Arc<Condvar>>,
    is_closed: bool,
}

impl<P: Ord, J: Job> Queue<P, J> {
    fn get_needed_thread_count(&self) -> usize {
        let PoolSettings { max_thread_count, jobs_per_thread, .. } = self.settings;
        self.unfinished_count.div_ceil(jobs_per_thread).min(max_thread_count)
    }

    /// Takes the first job, or more if that leaves as many for each of the other threads.
    fn take_batch(&mut self) -> Vec<J> {
        let size = (self.jobs.len() / self.settings.max_thread_count).clamp(1, J::MAX_BATCH_SIZE);
        std::iter::from_fn(|| self.jobs.pop_first()).map(|(_, job)| job).take(size).collect()
    }
}

impl<P: Ord + Send + 'static> ThreadPool<P> {
    pub fn spawn_job(&self, priority: P, job: impl FnOnce() + Send + 'static) {
        self.queue_job(priority, Box::new(job));
    }
}

impl<P: Ord + Send + 'static, J: Job> ThreadPool<P, J> {
    pub fn new(name: &'static str, settings: PoolSettings, supervisor: &Supervisor) -> Self {
        let queue = Queue {
            settings,
            jobs: BTreeMap::new(),
            next_sequence_number: 0,
            unfinished_count: 0,
            active_count: 0,
            idle_threads: BTreeMap::new(),
            is_closed: false,
        };
        Self { name, supervisor: supervisor.clone(), queue: Arc::new(Mutex::new(queue)) }
    }

    pub fn queue_job(&self, priority: P, job: J) {
        let mut queue = self.queue.lock();
        let sequence_number = queue.next_sequence_number;
        queue.next_sequence_number += 1;
        queue.jobs.insert((priority, sequence_number), job);
        queue.unfinished_count += 1;
        if queue.active_count >= queue.get_needed_thread_count() {
            return;
        }
        let (index, settings) = (queue.active_count, queue.settings);
        queue.active_count += 1;
        let idle_thread = queue.idle_threads.pop_first();
        drop(queue);
        if let Some((_, wakeup)) = idle_thread {
            wakeup.notify_one();
            return;
        }
        let queue = Arc::clone(&self.queue);
        let result = self.supervisor.spawn_thread(self.name, move || {
            let is_overflow = index > 0 && settings.jobs_per_thread > 1;
            lower_thread_priority(if is_overflow { OVERFLOW_NICENESS } else { settings.niceness });
            run_jobs(&queue, index);
            Ok(())
        });
        result.unwrap_or_else(|error| self.supervisor.report_failure(error));
    }

    /// Moves the first queued job for which `get_new_priority` returns a priority, if there is one.
    pub fn reprioritize_job(&self, get_new_priority: impl Fn(&P) -> Option<P>)
    where
        P: Copy,
    {
        let jobs = &mut self.queue.lock().jobs;
        let update = jobs.keys().find_map(|key| Some((*key, get_new_priority(&key.0)?)));
        if let Some((key @ (_, sequence_number), priority)) = update
            && let Some(job) = jobs.remove(&key)
        {
            jobs.insert((priority, sequence_number), job);
        }
    }
}

impl<P, J> Drop for ThreadPool<P, J> {
    fn drop(&mut self) {
        let mut queue = self.queue.lock();
        queue.is_closed = true;
        for wakeup in queue.idle_threads.values() {
            wakeup.notify_one();
        }
    }
}

fn run_jobs<P: Ord, J: Job>(queue: &Mutex<Queue<P, J>>, index: usize) {
    let wakeup = Arc::new(Condvar::new());
    let mut queue = queue.lock();
    while !queue.is_closed {
        if (index == 0 || queue.active_count <= queue.get_needed_thread_count())
            && !queue.jobs.is_empty()
        {
            let jobs = queue.take_batch();
            let job_count = jobs.len();
            MutexGuard::unlocked(&mut queue, || J::run_batch(jobs));
            queue.unfinished_count -= job_count;
        } else {
            queue.active_count -= 1;
            queue.idle_threads.insert(index, Arc::clone(&wakeup));
            // A `parking_lot` condition variable has no spurious wakeups.
            wakeup.wait(&mut queue);
        }
    }
}

/// Only Linux has a nice value per thread.
pub(crate) fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux")
        && niceness > 0
        && let Err(error) = rustix::process::nice(niceness)
    {
        tracing::debug!(%error, niceness, "cannot lower the thread priority");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    fn create_pool<P: Ord + Send + 'static>(
        max_thread_count: usize,
        jobs_per_thread: usize,
    ) -> ThreadPool<P> {
        let settings = PoolSettings { max_thread_count, jobs_per_thread, niceness: 0 };
        ThreadPool::new("test", settings, &Supervisor::default())
    }

    #[test]
    fn runs_jobs_by_priority_and_then_by_arrival() {
        let pool = create_pool(1, 1);
        let (sender, receiver) = mpsc::channel();
        let all_queued = Arc::new(Barrier::new(2));
        let barrier = Arc::clone(&all_queued);
        pool.spawn_job(0, move || _ = barrier.wait());
        for (priority, name) in [(2, 'c'), (1, 'a'), (2, 'd'), (1, 'b')] {
            let sender = sender.clone();
            pool.spawn_job(priority, move || sender.send(name).unwrap());
        }
        all_queued.wait();
        assert_eq!(receiver.iter().take(4).collect::<String>(), "abcd");
    }

    #[test]
    fn starts_a_thread_for_each_concurrent_job_up_to_the_limit() {
        let pool = create_pool(3, 1);
        let all_running = Arc::new(Barrier::new(4));
        for _ in 0..3 {
            let barrier = Arc::clone(&all_running);
            pool.spawn_job((), move || _ = barrier.wait());
        }
        pool.spawn_job((), || {});
        all_running.wait();
        let queue = pool.queue.lock();
        assert_eq!(queue.active_count + queue.idle_threads.len(), 3);
    }

    #[test]
    fn adds_a_thread_only_beyond_jobs_per_thread() {
        let pool = create_pool(8, 3);
        let gate = Arc::new(Mutex::new(()));
        let _closed_gate = gate.lock();
        let active_counts = [(); 7].map(|()| {
            let gate = Arc::clone(&gate);
            pool.spawn_job((), move || drop(gate.lock()));
            pool.queue.lock().active_count
        });
        assert_eq!(active_counts, [1, 1, 1, 2, 2, 2, 3]);
    }

    #[test]
    fn takes_a_backlog_in_ordered_batches_of_bounded_size() {
        struct Report(u8, Arc<Mutex<mpsc::Sender<Vec<u8>>>>);
        impl Job for Report {
            const MAX_BATCH_SIZE: usize = 3;

            fn run_batch(jobs: Vec<Self>) {
                jobs[0].1.lock().send(jobs.iter().map(|job| job.0).collect()).unwrap();
            }
        }
        let settings = PoolSettings { max_thread_count: 1, jobs_per_thread: 1, niceness: 0 };
        let pool = ThreadPool::new("test", settings, &Supervisor::default());
        let (sender, receiver) = mpsc::channel();
        let sender = Arc::new(Mutex::new(sender));
        let blocked_sender = sender.lock();
        pool.queue_job(0, Report(0, Arc::clone(&sender)));
        crate::tests::wait_until(|| pool.queue.lock().jobs.is_empty());
        (1..=5).rev().for_each(|index| pool.queue_job(index, Report(index, Arc::clone(&sender))));
        drop(blocked_sender);
        assert_eq!(Vec::from_iter(receiver.iter().take(3)), [vec![0], vec![1, 2, 3], vec![4, 5]]);
    }

    #[test]
    fn runs_every_job_while_threads_go_idle_and_wake() {
        let pool = create_pool(4, 2);
        for job_count in (0..2000).map(|index| index % 13) {
            let (sender, receiver) = mpsc::channel();
            for sender in vec![sender; job_count] {
                pool.spawn_job((), move || sender.send(()).unwrap());
            }
            assert_eq!(receiver.iter().count(), job_count);
        }
    }
}
