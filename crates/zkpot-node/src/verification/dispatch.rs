//! Shares the [`JobQueue`] between threads, such that only workers ever lock it.
//!
//! A worker has a low priority, so on a busy core it can hold a lock for seconds without running. If
//! the consensus thread waited for that lock, its heartbeats would stop. Other threads therefore send
//! their edits through a channel, and wake a worker to apply them. See `journal/arrival-stamps.md`.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use zkpot_consensus::TokenBucket;

use super::queue::{Batch, JobClass, JobQueue};

/// A burst's batches leave gaps, and a batch of another pool that starts in one takes far longer.
const SATURATION_DURATION: Duration = Duration::from_millis(50);

/// Pauses take at most one part in this many of the time, because a vote also needs verdicts.
const PAUSE_DIVISOR: u32 = 4;
/// They may exceed that share by this much, which covers a spike.
const MAX_PAUSE_BURST: Duration = Duration::from_secs(1);
const PAUSE_MARGIN: Duration = Duration::from_millis(2);

type Edit<R> = Box<dyn FnOnce(&mut JobQueue<R>) + Send>;

/// `R` is a client's request.
pub(super) struct Dispatcher<R> {
    edit_sender: Sender<Edit<R>>,
    /// `None` once it is stopped.
    state: Mutex<Option<State<R>>>,
    workers: Vec<Worker>,
    creation_time: Instant,
    /// Until when, in milliseconds since `creation_time`, only half of the workers start batches.
    throttle_end_ms: AtomicU64,
    /// Likewise, until when the workers count as saturated.
    saturation_end_ms: AtomicU64,
    /// Likewise, until when no worker starts a batch.
    pause_end_ms: AtomicU64,
    /// Whether the queue had a backlog when a worker last looked for a batch.
    has_backlog: AtomicBool,
    /// No worker locks it.
    pause_budget: Mutex<TokenBucket>,
}

struct State<R> {
    queue: JobQueue<R>,
    /// Only polled, because a sender takes a lock to wake a blocked receiver.
    edits: Receiver<Edit<R>>,
}

#[derive(Default)]
struct Worker {
    thread: OnceLock<Thread>,
    /// Set before the worker polls the edits. A thread that clears it must unpark the worker.
    is_idle: AtomicBool,
}

impl<R> Dispatcher<R> {
    pub fn new(worker_count: usize) -> Self {
        let (edit_sender, edits) = mpsc::channel();
        let state = Mutex::new(Some(State { queue: JobQueue::new(worker_count), edits }));
        let workers = (0..worker_count).map(|_| Worker::default()).collect();
        Self {
            edit_sender,
            state,
            workers,
            creation_time: Instant::now(),
            throttle_end_ms: 0.into(),
            saturation_end_ms: 0.into(),
            pause_end_ms: 0.into(),
            has_backlog: false.into(),
            pause_budget: Mutex::default(),
        }
    }

    /// Has `edit` applied before the next batch starts, after all earlier ones. It never blocks.
    pub fn send_edit(&self, edit: impl FnOnce(&mut JobQueue<R>) + Send + 'static) {
        self.send_removal(edit);
        self.wake_idle_worker();
    }

    /// Equals [`Self::send_edit`] for an edit that adds no job, and so needs no idle worker.
    pub fn send_removal(&self, edit: impl FnOnce(&mut JobQueue<R>) + Send + 'static) {
        // The receiver is gone only after `stop_workers`.
        let _ = self.edit_sender.send(Box::new(edit));
    }

    pub fn get_worker_count(&self) -> usize {
        self.workers.len()
    }

    /// Lets only half of the workers start batches for `duration`. It never blocks.
    pub fn throttle_workers(&self, duration: Duration) {
        self.set_end(&self.throttle_end_ms, duration);
    }

    /// Lets no worker start a batch for `duration`, unless they are paused or have been too often.
    pub fn pause_workers(&self, duration: Duration) {
        let (now, capacity) = (self.creation_time.elapsed(), MAX_PAUSE_BURST * PAUSE_DIVISOR);
        if !self.is_before(&self.pause_end_ms)
            && self.pause_budget.lock().try_charge(duration * PAUSE_DIVISOR, capacity, now)
        {
            self.set_end(&self.pause_end_ms, duration);
        }
    }

    /// Returns whether the workers are throttled, or over half of them have run at once within
    /// [`SATURATION_DURATION`].
    pub fn is_saturated(&self) -> bool {
        self.is_throttled() || self.is_mostly_busy() || self.is_before(&self.saturation_end_ms)
    }

    /// Returns whether the queue has a backlog. It never blocks.
    pub fn is_backlogged(&self) -> bool {
        self.has_backlog.load(Ordering::Relaxed)
    }

    /// Applies `edit` at once. Only a worker may call it, from its `run_batch`.
    pub fn apply_edit(&self, edit: impl FnOnce(&mut JobQueue<R>)) {
        if let Some(state) = &mut *self.state.lock() {
            edit(&mut state.queue);
        }
    }

    /// Discards the queued jobs and edits. Each worker returns after its current batch.
    pub fn stop_workers(&self) {
        self.state.lock().take();
        self.workers.iter().filter_map(|worker| worker.thread.get()).for_each(Thread::unpark);
    }

    /// Runs batches on the current thread, as worker `worker_index`, until [`Self::stop_workers`].
    pub fn run_worker(&self, worker_index: usize, mut run_batch: impl FnMut(JobClass, Batch<R>)) {
        let worker = &self.workers[worker_index];
        worker.thread.get_or_init(thread::current);
        let mut finished_batch = None;
        loop {
            let pause_end = Duration::from_millis(self.pause_end_ms.load(Ordering::Relaxed));
            if let Some(duration) = pause_end.checked_sub(self.creation_time.elapsed()) {
                // The margin lets a backlog that persists renew the pause before the next batch starts.
                thread::sleep(duration + PAUSE_MARGIN);
                continue;
            }
            // A swap acquires the edits of every sender that has found this worker busy.
            worker.is_idle.swap(true, Ordering::AcqRel);
            let mut guard = self.state.lock();
            let Some(State { queue, edits }) = &mut *guard else { return };
            if let Some(running) = finished_batch.take() {
                queue.finish_batch(running);
            }
            edits.try_iter().for_each(|edit| edit(queue));
            // After a throttle, the next edit or the end of a batch wakes the other workers.
            queue.worker_count =
                self.workers.len().div_ceil(if self.is_throttled() { 2 } else { 1 });
            let now = Instant::now();
            let (next_batch, next_start_time) =
                (queue.start_batch(now), queue.find_start_time(now));
            self.has_backlog.store(queue.has_backlog(), Ordering::Relaxed);
            drop(guard);
            let Some((running, batch)) = next_batch else {
                match next_start_time {
                    Some(time) => thread::park_timeout(time - now),
                    None => thread::park(),
                }
                continue;
            };
            // A sender may have chosen this worker for an edit that arrived after the poll.
            let is_chosen = !worker.is_idle.swap(false, Ordering::AcqRel);
            if next_start_time.is_some() || is_chosen {
                self.wake_idle_worker();
            }
            run_batch(running.class, batch);
            if self.workers.len() > 1 && self.is_mostly_busy() {
                self.set_end(&self.saturation_end_ms, SATURATION_DURATION);
            }
            finished_batch = Some(running);
        }
    }

    fn is_throttled(&self) -> bool {
        self.is_before(&self.throttle_end_ms)
    }

    fn is_mostly_busy(&self) -> bool {
        let busy_workers = self.workers.iter().filter(|w| !w.is_idle.load(Ordering::Relaxed));
        2 * busy_workers.count() > self.workers.len()
    }

    fn set_end(&self, end_ms: &AtomicU64, duration: Duration) {
        let end = self.creation_time.elapsed() + duration;
        end_ms.store(end.as_millis() as u64, Ordering::Relaxed);
    }

    fn is_before(&self, end_ms: &AtomicU64) -> bool {
        self.creation_time.elapsed() < Duration::from_millis(end_ms.load(Ordering::Relaxed))
    }

    fn wake_idle_worker(&self) {
        let worker = self.workers.iter().find(|w| w.is_idle.swap(false, Ordering::AcqRel));
        worker.and_then(|worker| worker.thread.get()).inspect(|thread| thread.unpark());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::tests::TIMEOUT;

    #[test]
    fn half_of_the_workers_start_batches_until_the_throttle_ends() {
        let dispatcher = Arc::new(Dispatcher::<Receiver<()>>::new(2));
        let (start_sender, starts) = mpsc::channel();
        dispatcher.throttle_workers(Duration::from_hours(1));
        let threads = [0, 1].map(|worker_index| {
            let (dispatcher, start_sender) = (Arc::clone(&dispatcher), start_sender.clone());
            thread::spawn(move || {
                dispatcher.run_worker(worker_index, |_, batch| {
                    let Batch::Requests(releases) = batch else { panic!("expected requests") };
                    start_sender.send(()).unwrap();
                    releases.iter().for_each(|release| _ = release.recv());
                });
            })
        });
        let queue_request = |client_id| {
            let (release_sender, release) = mpsc::channel();
            dispatcher.send_edit(move |queue| queue.push_request(client_id, release));
            release_sender
        };
        let release_senders = [0, 1].map(queue_request);
        starts.recv_timeout(TIMEOUT).unwrap();
        assert!(starts.recv_timeout(Duration::from_millis(100)).is_err());
        assert!(dispatcher.is_saturated());
        dispatcher.throttle_workers(Duration::ZERO);
        drop(queue_request(2));
        starts.recv_timeout(TIMEOUT).unwrap();
        drop(release_senders);
        dispatcher.stop_workers();
        threads.into_iter().for_each(|thread| thread.join().unwrap());
    }

    #[test]
    fn no_batch_starts_in_a_pause_but_endless_pauses_do_not_starve_the_workers() {
        let dispatcher = Arc::new(Dispatcher::<()>::new(1));
        let (start_sender, starts) = mpsc::channel();
        let pause_time = Instant::now();
        dispatcher.pause_workers(MAX_PAUSE_BURST / 2);
        dispatcher.send_edit(|queue| queue.push_request(0, ()));
        let worker = Arc::clone(&dispatcher);
        let thread = thread::spawn(move || {
            worker.run_worker(0, |_, _| start_sender.send(Instant::now()).unwrap());
        });
        let start_time = loop {
            dispatcher.pause_workers(MAX_PAUSE_BURST / 10);
            assert!(pause_time.elapsed() < TIMEOUT);
            if let Ok(time) = starts.try_recv() {
                break time;
            }
            thread::yield_now();
        };
        assert!(start_time - pause_time >= MAX_PAUSE_BURST / 2);
        dispatcher.stop_workers();
        thread.join().unwrap();
    }

    /// Each request occupies its worker until all have started, so a lost wake-up is a timeout.
    #[test]
    fn no_job_waits_while_a_worker_is_idle() {
        const WORKER_COUNT: usize = 3;
        let dispatcher = Arc::new(Dispatcher::<Receiver<()>>::new(WORKER_COUNT));
        let (start_sender, starts) = mpsc::channel();
        let threads = Vec::from_iter((0..WORKER_COUNT).map(|worker_index| {
            let (dispatcher, start_sender) = (Arc::clone(&dispatcher), start_sender.clone());
            thread::spawn(move || {
                dispatcher.run_worker(worker_index, |_, batch| {
                    let Batch::Requests(releases) = batch else { panic!("expected requests") };
                    releases.iter().for_each(|_| start_sender.send(()).unwrap());
                    releases.iter().for_each(|release| _ = release.recv());
                });
            })
        }));
        for _ in 0..2_000 {
            let release_senders = [0, 1, 2].map(|client_id| {
                let (release_sender, release) = mpsc::channel();
                dispatcher.send_edit(move |queue| queue.push_request(client_id, release));
                release_sender
            });
            release_senders.iter().for_each(|_| starts.recv_timeout(TIMEOUT).unwrap());
        }
        dispatcher.stop_workers();
        threads.into_iter().for_each(|thread| thread.join().unwrap());
    }
}
