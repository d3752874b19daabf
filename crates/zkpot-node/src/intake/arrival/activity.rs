//! Whether the task of a connection has work left.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use rustix::event::PollFlags;
use tokio::task::coop::has_budget_remaining;

/// Observes the polls and wake-ups of a task. Input in the buffers of TLS and HTTP that can become a
/// request always leaves the task running or woken.
#[derive(Debug)]
pub(super) struct Activity {
    pub state: Mutex<TaskState>,
    /// When the task first had nothing left to do after its last read.
    pub idle_start_time: Mutex<Option<Instant>>,
    /// The total length of the stalls that the socket has not taken yet, and the end of the last one.
    /// In a *stall* the task reads nothing, because a request waits or its client reads no response.
    pub stalls: Mutex<Option<(Duration, Instant)>>,
    waker: AtomicWaker,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct TaskState {
    /// It is also set before the first poll, and between two futures.
    is_running: bool,
    is_woken: bool,
    /// The readiness that the last poll waited for. The runtime may not have reported it yet.
    pub awaited_flags: PollFlags,
    /// Whether the last poll found the kernel's send buffer full.
    pub is_output_full: bool,
    stall_start_time: Option<Instant>,
}

impl TaskState {
    const RUNNING: Self = Self {
        is_running: true,
        is_woken: false,
        awaited_flags: PollFlags::empty(),
        is_output_full: false,
        stall_start_time: None,
    };

    pub fn is_runnable(&self) -> bool {
        self.is_running || self.is_woken
    }

    pub fn is_stalled(&self) -> bool {
        self.stall_start_time.is_some()
    }
}

impl Activity {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::new(TaskState::RUNNING),
            idle_start_time: Mutex::default(),
            stalls: Mutex::default(),
            waker: AtomicWaker::new(),
        })
    }

    pub async fn observe_future<F: Future>(self: Arc<Self>, mut future: Pin<Box<F>>) -> F::Output {
        let waker = Waker::from(Arc::clone(&self));
        std::future::poll_fn(|context| {
            self.waker.register(context.waker());
            let previous = std::mem::replace(&mut *self.state.lock(), TaskState::RUNNING);
            if let Some(start_time) = previous.stall_start_time {
                self.record_stall(start_time);
            }
            let result = future.as_mut().poll(&mut Context::from_waker(&waker));
            // A future that ends may have started the next one, which then owns the state.
            if result.is_pending() {
                let mut state = self.state.lock();
                state.is_running = false;
                if !state.is_woken {
                    self.idle_start_time.lock().get_or_insert_with(Instant::now);
                    // Without a budget, the task has only yielded, and its wake-up is deferred.
                    let is_stalled = state.is_output_full
                        || state.awaited_flags.is_empty() && has_budget_remaining();
                    state.stall_start_time = is_stalled.then(Instant::now);
                }
            }
            result
        })
        .await
    }

    /// Moves the time since `start_time` from the idle time to the stalls.
    fn record_stall(&self, start_time: Instant) {
        let now = Instant::now();
        if let Some(idle_start_time) = &mut *self.idle_start_time.lock() {
            *idle_start_time += now - start_time;
        }
        let mut stalls = self.stalls.lock();
        *stalls =
            Some((stalls.map_or(Duration::ZERO, |(total, _)| total) + (now - start_time), now));
    }
}

impl Wake for Activity {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.state.lock().is_woken = true;
        self.waker.wake();
    }
}
