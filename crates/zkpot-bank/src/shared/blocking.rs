//! Runs futures that call the file system, on threads that may block.
//!
//! A bank's steps mix requests with writes, locks and `fsync`. On the runtime's workers, one hung file would
//! stop the connections of all banks, and the waits for the disk would not overlap.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use zkpot_client::tasks::spawn_task;

/// The polls that run at a time, apart from slow ones.
const THREAD_COUNT: usize = 32;
/// After this time, a poll no longer counts toward [`THREAD_COUNT`].
const SLOW_POLL_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
struct WakeSignal(Notify);

impl Wake for WakeSignal {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

type Job = Box<dyn FnOnce(&Mutex<Workers>) + Send>;

#[derive(Default)]
struct Workers {
    queue: VecDeque<Job>,
    /// The jobs that are queued or still polling.
    job_count: usize,
    worker_count: usize,
}

fn lock_workers(workers: &Mutex<Workers>) -> MutexGuard<'_, Workers> {
    workers.lock().expect("the lock is never held across a panic")
}

/// Runs jobs until none is queued.
fn run_worker(workers: &Mutex<Workers>) {
    loop {
        let mut state = lock_workers(workers);
        let Some(job) = state.queue.pop_front() else { return state.worker_count -= 1 };
        drop(state);
        job(workers);
    }
}

/// Polls futures on the runtime's blocking threads. A future has a thread only during a poll. Clones share
/// the limit on threads.
#[derive(Clone)]
pub(crate) struct BlockingExecutor {
    permits: Arc<Semaphore>,
    workers: Arc<Mutex<Workers>>,
}

impl Default for BlockingExecutor {
    fn default() -> Self {
        Self { permits: Arc::new(Semaphore::new(THREAD_COUNT)), workers: Arc::default() }
    }
}

impl BlockingExecutor {
    /// Runs `future`. Once a poll is slow, it holds the result of `report_slow_poll` until that poll ends.
    pub async fn run_future<T: Send + 'static, G>(
        self,
        future: impl Future<Output = T> + Send + 'static,
        report_slow_poll: impl Fn() -> G,
    ) -> T {
        let (mut future, signal) = (Box::pin(future), Arc::new(WakeSignal::default()));
        loop {
            let (permit, waker) = (self.permits.acquire().await, Waker::from(Arc::clone(&signal)));
            let mut poll = pin!(self.run_job(move || {
                match future.as_mut().poll(&mut Context::from_waker(&waker)) {
                    Poll::Ready(output) => Ok(output),
                    Poll::Pending => Err(future),
                }
            }));
            let result = timeout(SLOW_POLL_DURATION, &mut poll).await;
            drop(permit);
            let result = match result {
                Ok(result) => result,
                Err(_) => {
                    let _report = report_slow_poll();
                    poll.await
                }
            };
            match result {
                Ok(output) => return output,
                Err(pending) => future = pending,
            }
            signal.0.notified().await;
        }
    }

    /// Unlike `spawn_blocking`, this starts no thread while one is about to be free. On busy cores, hundreds
    /// of threads would be preempted by the tasks that they have just woken.
    async fn run_job<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let job = move |workers: &Mutex<Workers>| {
            let result = (!sender.is_closed()).then(|| catch_unwind(AssertUnwindSafe(operation)));
            lock_workers(workers).job_count -= 1;
            let _ = result.map(|result| sender.send(result));
        };
        let needs_worker = {
            let state = &mut *lock_workers(&self.workers);
            state.queue.push_back(Box::new(job));
            state.job_count += 1;
            let needs_worker = state.worker_count < state.job_count;
            state.worker_count += usize::from(needs_worker);
            needs_worker
        };
        if needs_worker {
            let workers = Arc::clone(&self.workers);
            spawn_blocking(move || run_worker(&workers));
        }
        let result =
            receiver.await.expect("`self` holds the queue, and a worker sends every result");
        result.unwrap_or_else(|payload| resume_unwind(payload))
    }
}

/// Waits for a permit of `semaphore`, and holds it until the result is dropped or `max_duration` has
/// passed. So a holder that hangs does not starve the others.
pub(crate) async fn acquire_expiring_permit(
    semaphore: &Arc<Semaphore>,
    max_duration: Duration,
) -> impl Send + use<> {
    let permit = Arc::clone(semaphore).acquire_owned().await;
    spawn_task(async move {
        let _permit = permit;
        sleep(max_duration).await;
    })
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;

    use super::*;

    #[tokio::test]
    async fn hung_futures_stop_neither_the_runtime_nor_another_future() {
        static LOCK: RwLock<()> = RwLock::new(());
        let (executor, (sender, mut receiver)) =
            (BlockingExecutor::default(), tokio::sync::mpsc::unbounded_channel());
        let guard = Box::new(LOCK.write());
        let hung = Vec::from_iter((0..THREAD_COUNT).map(|_| {
            let (sender, block) = (sender.clone(), async { drop(LOCK.read()) });
            spawn_task(executor.clone().run_future(block, move || sender.send(())))
        }));
        tokio::task::yield_now().await;
        let other = executor.run_future(sleep(Duration::from_millis(1)), || ());
        timeout(Duration::from_secs(60), other).await.unwrap();
        for _ in &hung {
            receiver.recv().await.unwrap();
        }
        drop(guard);
        futures::future::join_all(hung).await;
    }
}
