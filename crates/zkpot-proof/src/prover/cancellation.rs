//! Pauses or stops a running proof from another thread.
//!
//! A cancellable proof has a thread pool of its own, whose threads know its state. A step that finds
//! it cancelled unwinds without a panic message, so no step needs a parameter or an error path.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use rayon::ThreadPool;

thread_local! {
    static CONTROL: RefCell<Option<Arc<Control>>> = const { RefCell::new(None) };
}

/// The payload with which a cancelled step unwinds.
struct Cancelled;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Running,
    Paused,
    Cancelled,
}

#[derive(Debug, Default)]
struct Control {
    state: Mutex<State>,
    state_changed: Condvar,
}

impl Control {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("the lock is never held across a panic")
    }

    fn set_state(&self, state: State) {
        if std::mem::replace(&mut *self.lock_state(), state) == State::Paused {
            self.state_changed.notify_all();
        }
    }

    /// Waits until the proof is not paused, and returns its state.
    fn wait_for_resumption(&self) -> State {
        let state = self.state_changed.wait_while(self.lock_state(), |s| *s == State::Paused);
        *state.expect("the lock is never held across a panic")
    }
}

/// Cancels the proofs of its [`CancellationToken`] when it is dropped.
#[derive(Debug, Default)]
pub struct CancellationGuard(Arc<Control>);

impl CancellationGuard {
    /// Returns the token that the proving thread uses.
    pub fn create_token(&self) -> CancellationToken {
        CancellationToken(Arc::clone(&self.0))
    }

    /// While `is_paused`, each thread of the proofs waits at its next step. They keep their memory.
    pub fn set_paused(&self, is_paused: bool) {
        self.0.set_state(if is_paused { State::Paused } else { State::Running });
    }
}

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.set_state(State::Cancelled);
    }
}

/// Runs proofs until its [`CancellationGuard`] is dropped.
#[derive(Debug)]
pub struct CancellationToken(Arc<Control>);

impl CancellationToken {
    /// Runs `prove` on a `pool` that nothing else uses meanwhile. Returns `None` if a proof in it was cancelled.
    pub fn run_on_pool<T: Send>(
        self,
        pool: &ThreadPool,
        prove: impl FnOnce() -> T + Send,
    ) -> Option<T> {
        pool.broadcast(|_| CONTROL.set(Some(Arc::clone(&self.0))));
        let result = catch_unwind(AssertUnwindSafe(|| pool.install(prove)));
        pool.broadcast(|_| CONTROL.set(None));
        match result {
            Ok(result) => Some(result),
            Err(payload) if payload.is::<Cancelled>() => None,
            Err(payload) => resume_unwind(payload),
        }
    }
}

/// Waits while this thread's proof is paused, and unwinds if it has been cancelled. The caller must
/// hold no lock.
pub(crate) fn check_cancellation() {
    let state = CONTROL.with_borrow(|control| control.as_deref().map(Control::wait_for_resumption));
    if state == Some(State::Cancelled) {
        resume_unwind(Box::new(Cancelled));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rayon::ThreadPoolBuilder;

    use super::*;

    fn run_steps() -> usize {
        rayon::broadcast(|_| check_cancellation()).len()
    }

    #[test]
    fn parallel_steps_stop_only_after_the_guard_is_dropped() {
        let guard = CancellationGuard::default();
        let pool = ThreadPoolBuilder::new().build().unwrap();
        let (first, second) = (guard.create_token(), guard.create_token());
        assert!(first.run_on_pool(&pool, run_steps) > Some(0));
        drop(guard);
        assert_eq!(second.run_on_pool(&pool, run_steps), None);
        assert!(pool.install(run_steps) > 0, "the pool keeps no state");
    }

    #[test]
    fn paused_steps_wait_until_they_are_resumed_or_cancelled() {
        for (is_resumed, expected) in [(true, Some(3)), (false, None)] {
            let guard = CancellationGuard::default();
            guard.set_paused(true);
            let (token, pool) =
                (guard.create_token(), ThreadPoolBuilder::new().num_threads(3).build());
            let proof = std::thread::spawn(|| token.run_on_pool(&pool.unwrap(), run_steps));
            std::thread::sleep(Duration::from_millis(100));
            assert!(!proof.is_finished());
            let _guard = is_resumed.then_some(guard).inspect(|guard| guard.set_paused(false));
            assert_eq!(proof.join().unwrap(), expected);
        }
    }
}
