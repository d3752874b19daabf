//! Stops the whole validator when any part of it fails.

use std::future::Future;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::NodeError;

/// Owns the validator's threads and its first failure.
#[derive(Clone, Default)]
pub(crate) struct Supervisor {
    failure: Arc<Mutex<Option<NodeError>>>,
    failed: CancellationToken,
    threads: Arc<Mutex<Vec<JoinHandle<()>>>>,
}

impl Supervisor {
    /// Starts a thread whose error or panic stops the validator.
    pub fn spawn_thread(
        &self,
        name: &'static str,
        run: impl FnOnce() -> Result<(), NodeError> + Send + 'static,
    ) -> Result<(), NodeError> {
        let supervisor = self.clone();
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            let result = catch_unwind(AssertUnwindSafe(run));
            if let Err(error) = result.unwrap_or(Err(NodeError::Panicked { name })) {
                supervisor.report_failure(error);
            }
        });
        self.threads.lock().push(thread.map_err(NodeError::Resources)?);
        Ok(())
    }

    /// Starts `thread_count` threads that call `handle` with each item sent, until the sender is
    /// dropped.
    pub fn spawn_workers<T: Send + 'static>(
        &self,
        name: &'static str,
        thread_count: usize,
        handle: impl Fn(T) + Clone + Send + 'static,
    ) -> Result<mpsc::Sender<T>, NodeError> {
        let (sender, receiver) = mpsc::channel();
        for (receiver, handle) in vec![(Arc::new(Mutex::new(receiver)), handle); thread_count] {
            self.spawn_thread(name, move || {
                std::iter::from_fn(|| receiver.lock().recv().ok()).for_each(handle);
                Ok(())
            })?;
        }
        Ok(sender)
    }

    /// Starts a task whose panic stops the validator.
    pub fn spawn_task(
        &self,
        runtime: &Handle,
        name: &'static str,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> tokio::task::JoinHandle<()> {
        let supervisor = self.clone();
        runtime.spawn(AssertUnwindSafe(task).catch_unwind().map(move |result| {
            if result.is_err() {
                supervisor.report_failure(NodeError::Panicked { name });
            }
        }))
    }

    pub fn report_failure(&self, error: NodeError) {
        tracing::error!(%error, "stopping");
        self.failure.lock().get_or_insert(error);
        self.failed.cancel();
    }

    pub fn has_failed(&self) -> bool {
        self.failed.is_cancelled()
    }

    pub async fn wait_for_failure(&self) {
        self.failed.cancelled().await;
    }

    /// Waits for every thread to end, and returns the first failure.
    pub fn join_threads(&self) -> Result<(), NodeError> {
        let take_thread = || self.threads.lock().pop();
        while let Some(thread) = take_thread() {
            thread.join().expect("spawn_thread catches panics");
        }
        self.failure.lock().take().map_or(Ok(()), Err)
    }
}
