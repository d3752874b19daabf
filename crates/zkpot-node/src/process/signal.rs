//! The orderly end of a validator, or of a process that supervises validators.

use std::{fs, io};

use futures::future::select_all;
use tokio::signal::unix::{SignalKind, signal};

/// Returns the output of `future`, or drops it and returns `None` on SIGINT, SIGTERM or SIGHUP.
/// SIGHUP stays ignored if the process inherited that, as under `nohup`.
pub async fn run_until_signal<T>(future: impl Future<Output = T>) -> io::Result<Option<T>> {
    let hangup = Some(SignalKind::hangup()).filter(|kind| is_ignored(*kind) == Some(false));
    let kinds = [SignalKind::interrupt(), SignalKind::terminate()].into_iter().chain(hangup);
    let mut signals = kinds.map(signal).collect::<io::Result<Vec<_>>>()?;
    Ok(tokio::select! {
        output = future => Some(output),
        _ = select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))) => None,
    })
}

/// Returns `None` without `/proc`. The alternative, `sigaction`, needs unsafe code.
fn is_ignored(kind: SignalKind) -> Option<bool> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"))?;
    let mask = u128::from_str_radix(mask.trim(), 16).ok()?;
    Some(mask & 1 << (kind.as_raw_value() - 1) != 0)
}
