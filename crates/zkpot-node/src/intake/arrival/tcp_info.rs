//! What the kernel knows about a TCP socket.

use std::os::fd::AsFd;
use std::time::Duration;

/// All fields are zero on systems other than Linux, so input is then stamped when it is read.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct TcpInfo {
    /// A lower bound of the time since data last arrived, or else since the TCP handshake.
    pub input_age: Duration,
    /// The same for data that was sent.
    pub output_age: Duration,
    /// For a listener, the connections that await `accept`.
    pub queue_length: u32,
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither rustix nor socket2 offers TCP_INFO")]
pub(super) fn read_tcp_info(socket: impl AsFd) -> TcpInfo {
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
    TcpInfo {
        input_age: convert_age(info.tcpi_last_data_recv),
        output_age: convert_age(info.tcpi_last_data_sent),
        queue_length: info.tcpi_unacked,
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) fn read_tcp_info(_: impl AsFd) -> TcpInfo {
    TcpInfo::default()
}
