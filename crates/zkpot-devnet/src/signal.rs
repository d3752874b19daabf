//! The orderly end of a process that supervises validators.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// Returns the output of `future`, or drops it and returns `None` on SIGINT or SIGTERM.
pub async fn run_until_signal<T>(future: impl Future<Output = T>) -> io::Result<Option<T>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(tokio::select! {
        output = future => Some(output),
        _ = interrupt.recv() => None,
        _ = terminate.recv() => None,
    })
}
