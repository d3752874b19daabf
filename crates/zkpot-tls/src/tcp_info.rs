//! What the kernel knows about a TCP socket.

use std::os::fd::AsFd;
use std::time::Duration;

/// All fields have their defaults on systems other than Linux.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpInfo {
    /// A lower bound of the time since data last arrived, or else since the TCP handshake.
    pub input_age: Duration,
    /// The same for data that was sent.
    pub output_age: Duration,
    /// For a listener, the connections that await `accept`.
    pub queue_length: u32,
    /// For a connection, the time since the last acknowledgement, or zero if none is outstanding.
    pub unacknowledged_age: Option<Duration>,
}

/// Returns the state of `socket`.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither rustix nor socket2 offers TCP_INFO")]
pub fn read_tcp_info(socket: impl AsFd) -> TcpInfo {
    use std::os::fd::AsRawFd;

    /// The kernel counts in ticks of up to this length, and a stamp must never be too early.
    const MAX_TICK_MS: u32 = 10;
    // SAFETY: `tcp_info` has only integer fields.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (descriptor, mut length) = (socket.as_fd().as_raw_fd(), size_of_val(&info) as u32);
    let pointer = (&raw mut info).cast();
    // SAFETY: the kernel writes at most `length` bytes to `pointer`, and none on failure.
    unsafe { libc::getsockopt(descriptor, libc::SOL_TCP, libc::TCP_INFO, pointer, &mut length) };
    let convert_age =
        |age_ms: u32| Duration::from_millis(age_ms.saturating_sub(MAX_TICK_MS).into());
    // A full receive window is probed, and the last probe may be in flight.
    let is_outstanding = info.tcpi_unacked > 0 || info.tcpi_probes > 1;
    TcpInfo {
        unacknowledged_age: Some(convert_age(info.tcpi_last_ack_recv) * is_outstanding.into()),
        input_age: convert_age(info.tcpi_last_data_recv),
        output_age: convert_age(info.tcpi_last_data_sent),
        queue_length: info.tcpi_unacked,
    }
}

/// Returns the defaults.
#[cfg(not(target_os = "linux"))]
pub fn read_tcp_info(_: impl AsFd) -> TcpInfo {
    TcpInfo::default()
}
