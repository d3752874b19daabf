//! A priority queue of CPU-bound jobs whose backlog does not delay the machine's other threads.
//!
//! A light load runs on one **primary** thread, and a backlog also on **overflow** threads. A deep
//! one is left to those, because they run under `SCHED_IDLE`, whose cores the kernel treats as free
//! when it wakes another thread. No nice value has that effect, and without it a saturated machine
//! accepts attempts seconds late. Any busy process can starve those threads, so the primary thread
//! watches them, and repeats the batch of one that gets no CPU time. See `journal/saturation.md`.

mod cpu_clock;
mod priority;
mod queue;

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};

use self::cpu_clock::CpuClock;
pub(crate) use self::cpu_clock::get_own_cpu_time;
use self::priority::make_thread_preemptible;
pub(crate) use self::priority::{BACKGROUND_NICENESS, RECEIPT_NICENESS, lower_thread_priority};
use self::queue::Queue;
use crate::NodeError;
use crate::supervisor::Supervisor;

/// CPU-bound work for a [`ThreadPool`]. A job may run twice, even at the same time.
pub(crate) trait Job: Sized + Send + Sync + 'static {
    /// The most jobs that a thread takes at once from a backlog. It never waits for more.
    const MAX_BATCH_SIZE: usize;

    /// Returns whether a thread that may be starved can run this job without blocking others.
    fn is_preemptible(&self) -> bool;

    fn run_batch(jobs: &[Arc<Self>]);
}

/// How many threads a [`ThreadPool`] runs, and at which priority.
#[derive(Clone, Copy)]
pub(crate) struct PoolSettings {
    /// The limit on overflow threads.
    pub max_thread_count: usize,
    /// More unfinished jobs are a backlog, with one overflow thread for each this many.
    pub max_primary_job_count: usize,
    /// What the primary thread adds to the nice value of the process.
    pub niceness: i32,
}

/// Runs jobs in ascending order of priority `P`, then in order of arrival. The callers bound the
/// number of jobs. Dropping the pool discards those that have not started.
pub(crate) struct ThreadPool<P, J>(Arc<Shared<P, J>>);

struct Shared<P, J> {
    name: &'static str,
    supervisor: Supervisor,
    state: Mutex<State<P, J>>,
    primary_wakeup: Condvar,
    overflow_threads: Vec<OverflowThread>,
}

#[derive(Default)]
struct OverflowThread {
    wakeup: Condvar,
    cpu_clock: OnceLock<CpuClock>,
}

struct State<P, J> {
    queue: Queue<P, J>,
    /// The overflow threads that have been started. They start only when they are first needed.
    started_count: usize,
    is_closed: bool,
}

impl<P: Ord + Copy + Send + 'static, J: Job> ThreadPool<P, J> {
    pub fn start(
        name: &'static str,
        settings: PoolSettings,
        supervisor: &Supervisor,
    ) -> Result<Self, NodeError> {
        let state = State { queue: Queue::new(settings), started_count: 0, is_closed: false };
        let shared = Arc::new(Shared {
            name,
            supervisor: supervisor.clone(),
            state: Mutex::new(state),
            primary_wakeup: Condvar::new(),
            overflow_threads: (0..settings.max_thread_count).map(|_| Default::default()).collect(),
        });
        let pool = Self(Arc::clone(&shared));
        supervisor.spawn_thread(name, move || {
            lower_thread_priority(settings.niceness);
            shared.run_primary_thread();
            Ok(())
        })?;
        Ok(pool)
    }

    pub fn queue_job(&self, priority: P, job: J) {
        let mut state = self.0.state.lock();
        // It then either takes the job, or starts to watch the first overflow thread.
        if state.queue.is_primary_active() {
            self.0.primary_wakeup.notify_one();
        }
        state.queue.insert_job(priority, job);
        self.0.wake_overflow_threads(&mut state);
    }

    /// Moves the first queued job for which `get_new_priority` returns a priority, if there is one.
    pub fn reprioritize_job(&self, get_new_priority: impl Fn(&P) -> Option<P>) {
        self.0.state.lock().queue.reprioritize_job(get_new_priority);
    }
}

impl<P, J> Drop for ThreadPool<P, J> {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.primary_wakeup.notify_one();
        for thread in &self.0.overflow_threads {
            thread.wakeup.notify_one();
        }
    }
}

impl<P: Ord + Copy + Send + 'static, J: Job> Shared<P, J> {
    fn wake_overflow_threads(self: &Arc<Self>, state: &mut State<P, J>) {
        while let Some(index) = state.queue.activate_overflow_thread(Instant::now()) {
            if index < state.started_count {
                self.overflow_threads[index].wakeup.notify_one();
                continue;
            }
            state.started_count += 1;
            let shared = Arc::clone(self);
            let result = self.supervisor.spawn_thread(self.name, move || {
                shared.overflow_threads[index].cpu_clock.get_or_init(CpuClock::open_own);
                make_thread_preemptible();
                shared.run_overflow_thread(index);
                Ok(())
            });
            result.unwrap_or_else(|error| self.supervisor.report_failure(error));
        }
    }

    fn run_primary_thread(self: &Arc<Self>) {
        let get_cpu_time = |index: usize| {
            self.overflow_threads[index]
                .cpu_clock
                .get()
                .and_then(CpuClock::read)
                .unwrap_or_default()
        };
        let mut state = self.state.lock();
        while !state.is_closed {
            let batch = state.queue.take_primary_batch(Instant::now(), get_cpu_time);
            self.wake_overflow_threads(&mut state);
            if !batch.is_empty() {
                MutexGuard::unlocked(&mut state, || J::run_batch(&batch));
            } else if let Some(wakeup_time) = state.queue.get_wakeup_time() {
                self.primary_wakeup.wait_until(&mut state, wakeup_time);
            } else {
                self.primary_wakeup.wait(&mut state);
            }
        }
    }

    fn run_overflow_thread(self: &Arc<Self>, index: usize) {
        let mut state = self.state.lock();
        while !state.is_closed {
            let was_primary_active = state.queue.is_primary_active();
            let (start_time, start_cpu_time) = (Instant::now(), get_own_cpu_time());
            let batch = state.queue.take_overflow_batch(index, start_time, start_cpu_time);
            if was_primary_active || state.queue.is_primary_active() {
                self.primary_wakeup.notify_one();
            }
            if batch.is_empty() {
                // A `parking_lot` condition variable has no spurious wakeups.
                self.overflow_threads[index].wakeup.wait(&mut state);
                continue;
            }
            MutexGuard::unlocked(&mut state, || J::run_batch(&batch));
            let cpu_time = get_own_cpu_time().saturating_sub(start_cpu_time);
            let cpu_share = cpu_time.div_duration_f64(start_time.elapsed());
            state.queue.finish_overflow_batch(index, cpu_share);
            self.wake_overflow_threads(&mut state);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    struct TestJob(Box<dyn Fn() + Send + Sync>);

    impl Job for TestJob {
        const MAX_BATCH_SIZE: usize = 2;

        fn is_preemptible(&self) -> bool {
            true
        }

        fn run_batch(jobs: &[Arc<Self>]) {
            jobs.iter().for_each(|job| job.0());
        }
    }

    fn start_pool(max_primary_job_count: usize) -> ThreadPool<(), TestJob> {
        let settings = PoolSettings { max_thread_count: 4, max_primary_job_count, niceness: 0 };
        ThreadPool::start("test", settings, &Supervisor::default()).unwrap()
    }

    #[test]
    fn runs_every_job_while_threads_go_idle_and_wake() {
        let pool = start_pool(2);
        for job_count in (0..200).map(|index| index % 13) {
            let (sender, receiver) = mpsc::channel();
            for (index, sender) in vec![sender; job_count].into_iter().enumerate() {
                pool.queue_job((), TestJob(Box::new(move || _ = sender.send(index))));
            }
            let mut missing: BTreeSet<_> = (0..job_count).collect();
            while !missing.is_empty() {
                missing.remove(&receiver.recv_timeout(Duration::from_secs(60)).unwrap());
            }
        }
    }

    #[test]
    fn repeats_a_job_whose_overflow_thread_makes_no_progress() {
        let (pool, gate) = (start_pool(0), Arc::new(Mutex::new(())));
        let _closed_gate = gate.lock();
        let ((sender, receiver), job_gate) = (mpsc::channel(), Arc::clone(&gate));
        let is_repetition = AtomicBool::new(false);
        let start_time = Instant::now();
        let run = move || match is_repetition.swap(true, Ordering::SeqCst) {
            false if start_time.elapsed() < queue::CHECK_INTERVAL => drop(job_gate.lock()),
            _ => sender.send(start_time.elapsed()).unwrap(),
        };
        pool.queue_job((), TestJob(Box::new(run)));
        assert!(receiver.recv_timeout(Duration::from_secs(60)).unwrap() >= queue::CHECK_INTERVAL);
    }
}
