//! A priority queue of blocking jobs, served by threads that start only when they are needed.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

use crate::supervisor::Supervisor;

type Job = Box<dyn FnOnce() + Send>;

/// Runs jobs in ascending order of priority `P`, then in order of arrival. The callers bound the
/// number of jobs. Dropping the pool discards those that have not started.
pub(crate) struct ThreadPool<P> {
    name: &'static str,
    max_thread_count: usize,
    niceness: i32,
    supervisor: Supervisor,
    shared: Arc<(Mutex<Queue<P>>, Condvar)>,
}

struct Queue<P> {
    jobs: BTreeMap<(P, u64), Job>,
    next_sequence_number: u64,
    thread_count: usize,
    running_count: usize,
    is_closed: bool,
}

impl<P: Ord + Send + 'static> ThreadPool<P> {
    /// Creates a pool whose threads add `niceness` to the nice value of the process.
    pub fn new(
        name: &'static str,
        max_thread_count: usize,
        niceness: i32,
        supervisor: &Supervisor,
    ) -> Self {
        let queue = Queue {
            jobs: BTreeMap::new(),
            next_sequence_number: 0,
            thread_count: 0,
            running_count: 0,
            is_closed: false,
        };
        let shared = Arc::new((Mutex::new(queue), Condvar::new()));
        Self { name, max_thread_count, niceness, supervisor: supervisor.clone(), shared }
    }

    pub fn spawn_job(&self, priority: P, job: impl FnOnce() + Send + 'static) {
        let mut queue = self.shared.0.lock();
        let sequence_number = queue.next_sequence_number;
        queue.next_sequence_number += 1;
        queue.jobs.insert((priority, sequence_number), Box::new(job));
        let needed_count = (queue.running_count + queue.jobs.len()).min(self.max_thread_count);
        let needs_thread = queue.thread_count < needed_count;
        queue.thread_count += usize::from(needs_thread);
        drop(queue);
        self.shared.1.notify_one();
        if needs_thread {
            let (shared, niceness) = (Arc::clone(&self.shared), self.niceness);
            let result = self.supervisor.spawn_thread(self.name, move || {
                lower_thread_priority(niceness);
                run_jobs(&shared.0, &shared.1);
                Ok(())
            });
            result.unwrap_or_else(|error| self.supervisor.report_failure(error));
        }
    }
}

impl<P> Drop for ThreadPool<P> {
    fn drop(&mut self) {
        self.shared.0.lock().is_closed = true;
        self.shared.1.notify_all();
    }
}

fn run_jobs<P: Ord>(queue: &Mutex<Queue<P>>, job_available: &Condvar) {
    let mut queue = queue.lock();
    while !queue.is_closed {
        let Some((_, job)) = queue.jobs.pop_first() else {
            job_available.wait(&mut queue);
            continue;
        };
        queue.running_count += 1;
        parking_lot::MutexGuard::unlocked(&mut queue, job);
        queue.running_count -= 1;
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

    #[test]
    fn runs_jobs_by_priority_and_then_by_arrival() {
        let pool = ThreadPool::new("test", 1, 0, &Supervisor::default());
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
        let pool = ThreadPool::new("test", 3, 0, &Supervisor::default());
        let all_running = Arc::new(Barrier::new(4));
        for _ in 0..3 {
            let barrier = Arc::clone(&all_running);
            pool.spawn_job((), move || _ = barrier.wait());
        }
        pool.spawn_job((), || {});
        all_running.wait();
        assert_eq!(pool.shared.0.lock().thread_count, 3);
    }
}
