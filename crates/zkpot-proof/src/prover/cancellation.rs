//! Stops a running proof from another thread.
//!
//! A cancellable proof has a thread pool of its own, whose threads know its flag. A step that finds
//! the flag set unwinds without a panic message, so no step needs a parameter or an error path.

use std::cell::OnceCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rayon::{ThreadPoolBuildError, ThreadPoolBuilder};

thread_local! {
    static FLAG: OnceCell<Arc<AtomicBool>> = const { OnceCell::new() };
}

/// The payload with which a cancelled step unwinds.
struct Cancelled;

/// Cancels the proofs of its [`CancellationToken`] when it is dropped.
#[derive(Debug, Default)]
pub struct CancellationGuard(Arc<AtomicBool>);

impl CancellationGuard {
    /// Returns the token that the proving thread uses.
    pub fn create_token(&self) -> CancellationToken {
        CancellationToken(Arc::clone(&self.0))
    }
}

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs proofs until its [`CancellationGuard`] is dropped.
#[derive(Debug)]
pub struct CancellationToken(Arc<AtomicBool>);

impl CancellationToken {
    /// Runs `prove` on a new thread pool. Returns `None` if a proof in it was cancelled.
    pub fn run_cancellable<T: Send>(
        self,
        prove: impl FnOnce() -> T + Send,
    ) -> Result<Option<T>, ThreadPoolBuildError> {
        let set_flag = move |_| FLAG.with(|flag| _ = flag.set(Arc::clone(&self.0)));
        let pool = ThreadPoolBuilder::new().start_handler(set_flag).build()?;
        match catch_unwind(AssertUnwindSafe(|| pool.install(prove))) {
            Ok(result) => Ok(Some(result)),
            Err(payload) if payload.is::<Cancelled>() => Ok(None),
            Err(payload) => resume_unwind(payload),
        }
    }
}

/// Unwinds if this thread's proof has been cancelled. The caller must hold no lock.
pub(crate) fn check_cancellation() {
    if FLAG.with(|flag| flag.get().is_some_and(|flag| flag.load(Ordering::Relaxed))) {
        resume_unwind(Box::new(Cancelled));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parallel_steps_stop_only_after_the_guard_is_dropped() {
        let run_steps = || rayon::broadcast(|_| check_cancellation()).len();
        let guard = CancellationGuard::default();
        let (first, second) = (guard.create_token(), guard.create_token());
        assert!(first.run_cancellable(run_steps).unwrap() > Some(0));
        drop(guard);
        assert_eq!(second.run_cancellable(run_steps).unwrap(), None);
        assert!(run_steps() > 0, "the global pool has no flag");
    }
}
