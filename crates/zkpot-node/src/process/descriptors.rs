//! The limit on open files and sockets.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use zkpot_ledger::MAX_BANK_COUNT;

/// What a ledger with the most banks can use.
const MAX_FILE_DESCRIPTOR_COUNT: u64 =
    (RESERVED_FILE_DESCRIPTOR_COUNT + CONNECTIONS_PER_BANK * MAX_BANK_COUNT) as u64;
/// A connection can hold about 45 KB, so the limit on them grows with the number of banks that need one.
pub(crate) const CONNECTIONS_PER_BANK: usize = 3;
/// The descriptors of peers, their handshakes, storage, downloads and background connections.
pub(crate) const RESERVED_FILE_DESCRIPTOR_COUNT: usize = 4_096;

/// Raises the soft limit, which is often 1,024, towards the hard one, and returns it.
///
/// It also grows the descriptor table to that size. Linux otherwise doubles the table on demand,
/// and meanwhile blocks every thread that opens a socket, for longest on a saturated machine.
pub fn raise_file_descriptor_limit() -> usize {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let current = current.unwrap_or(u64::MAX);
    let target = maximum.unwrap_or(u64::MAX).min(MAX_FILE_DESCRIPTOR_COUNT);
    let is_limited = current < target
        && setrlimit(Resource::Nofile, Rlimit { current: Some(target), maximum }).is_err();
    let limit = if is_limited { current } else { target };
    // The duplicate is closed at once, and the table never shrinks. A failure costs only latency.
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), limit.saturating_sub(1) as i32);
    limit as usize
}
