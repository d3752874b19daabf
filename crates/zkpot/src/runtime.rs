//! The asynchronous runtime of a command, and the program that runs it.

use std::io;
use std::path::PathBuf;
use std::sync::OnceLock;

/// The parameter of [`run_command_line`](crate::run_command_line).
pub static SCRIPT_PATH: OnceLock<Option<PathBuf>> = OnceLock::new();

/// Returns the program that runs this command line in another process.
pub fn get_program_path() -> io::Result<PathBuf> {
    SCRIPT_PATH.get().cloned().flatten().map_or_else(std::env::current_exe, Ok)
}

/// Runs a command's asynchronous part.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let worker_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(4));
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(worker_count)
        .max_blocking_threads(zkpot_bank::MAX_BLOCKING_THREAD_COUNT)
        .enable_all()
        .build()?;
    let result = runtime.block_on(future);
    // A name look-up for an unreachable validator must not delay the exit.
    runtime.shutdown_background();
    result
}
