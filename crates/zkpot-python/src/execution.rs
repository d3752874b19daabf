//! Runs an operation on other threads, while the calling thread waits without the GIL.

use std::panic::resume_unwind;
use std::process;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::{JoinSet, spawn_blocking};

use crate::errors::Error;

/// The longest time between a signal and its Python handler.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const WORKER_COUNT: usize = 4;

/// A method of `logging.Logger`.
#[derive(Clone, Copy)]
pub enum LogLevel {
    Info,
    Warning,
}

/// Passes messages to the calling thread, so that no other thread ever takes the GIL.
#[derive(Clone)]
pub struct Logger(UnboundedSender<(LogLevel, String)>);

impl Logger {
    pub fn log_message(&self, level: LogLevel, message: impl ToString) {
        // The call may have been interrupted.
        let _ = self.0.send((level, message.to_string()));
    }
}

pub fn get_runtime() -> PyResult<&'static Runtime> {
    static RUNTIME: OnceLock<(u32, std::io::Result<Runtime>)> = OnceLock::new();
    let build_runtime = || {
        Builder::new_multi_thread()
            .worker_threads(WORKER_COUNT)
            .max_blocking_threads(zkpot_bank::MAX_BLOCKING_THREAD_COUNT)
            .enable_all()
            .build()
    };
    match RUNTIME.get_or_init(|| (process::id(), build_runtime())) {
        (process_id, _) if *process_id != process::id() => Err(PyRuntimeError::new_err(
            "zkpot's threads do not survive a fork; use multiprocessing's \"spawn\" start method",
        )),
        (_, result) => result.as_ref().map_err(|error| PyRuntimeError::new_err(error.to_string())),
    }
}

/// Returns the result of the future from `start`. Drops that future if a signal handler raises an
/// exception, or after `timeout_seconds`.
pub fn run_async<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
    py: Python,
    timeout_seconds: Option<f64>,
    start: impl FnOnce(Logger) -> F,
) -> PyResult<T> {
    resume_async(py, timeout_seconds, 0.0, start)
}

/// Like [`run_async`], for a call whose earlier steps have used `elapsed_seconds` of its timeout.
pub fn resume_async<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
    py: Python,
    timeout_seconds: Option<f64>,
    elapsed_seconds: f64,
    start: impl FnOnce(Logger) -> F,
) -> PyResult<T> {
    let (runtime, start_time) = (get_runtime()?, Instant::now());
    let (sender, mut receiver) = unbounded_channel();
    // Dropping the set aborts its task.
    let mut tasks = JoinSet::new();
    tasks.spawn_on(start(Logger(sender)), runtime.handle());
    loop {
        let wait = async { tokio::time::timeout(SIGNAL_CHECK_INTERVAL, tasks.join_next()).await };
        let completion = py.detach(|| runtime.block_on(wait));
        while let Ok((level, message)) = receiver.try_recv() {
            let method = match level {
                LogLevel::Info => "info",
                LogLevel::Warning => "warning",
            };
            py.import("logging")?
                .call_method1("getLogger", ("zkpot",))?
                .call_method1(method, (message,))?;
        }
        if let Ok(Some(result)) = completion {
            return Ok(result.unwrap_or_else(|error| resume_unwind(error.into_panic()))?);
        }
        py.check_signals()?;
        if let Some(seconds) = timeout_seconds
            .filter(|limit| elapsed_seconds + start_time.elapsed().as_secs_f64() > *limit)
        {
            return Err(Error::from_timeout(seconds).into());
        }
    }
}

/// Returns the result of `compute`. After an interruption, it ends in the background.
pub fn run_blocking<T: Send + 'static>(
    py: Python,
    compute: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> PyResult<T> {
    run_blocking_with_timeout(py, None, compute)
}

/// Like [`run_blocking`]. It also ends in the background after `timeout_seconds`.
pub fn run_blocking_with_timeout<T: Send + 'static>(
    py: Python,
    timeout_seconds: Option<f64>,
    compute: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> PyResult<T> {
    run_async(py, timeout_seconds, |_| async {
        spawn_blocking(compute).await.unwrap_or_else(|error| resume_unwind(error.into_panic()))
    })
}
