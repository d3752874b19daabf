//! Background tasks, which may still run when an error ends the command.

mod single_flight;

use std::future::pending;
use std::panic::resume_unwind;

use tokio::task::{JoinError, JoinHandle};
use tokio_util::task::AbortOnDropHandle;

pub use self::single_flight::SingleFlight;

/// Runs `future` on the runtime's workers until the result is dropped.
pub fn spawn_task<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> {
    join_task(tokio::spawn(future))
}

/// Runs `operation` on a thread that may block, unless the result is dropped before it starts.
pub fn spawn_blocking_task<T: Send + 'static>(
    operation: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    join_task(tokio::task::spawn_blocking(operation))
}

fn join_task<T>(handle: JoinHandle<T>) -> impl Future<Output = T> {
    let handle = AbortOnDropHandle::new(handle);
    async {
        match handle.await.map_err(JoinError::try_into_panic) {
            Ok(value) => value,
            Err(Ok(payload)) => resume_unwind(payload),
            // Only the runtime's shutdown cancels an awaited task, and it drops the caller next.
            Err(Err(_)) => pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_task_that_the_shutdown_cancels_does_not_panic_its_caller() {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let handle = runtime.handle().clone();
        drop(runtime);
        let _guard = handle.enter();
        assert_eq!(spawn_task(async {}).now_or_never(), None);
        assert_eq!(spawn_blocking_task(|| {}).now_or_never(), None);
    }
}
