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

/// The congestion window of a connection, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SendWindow {
    /// What it would send now without waiting for an acknowledgement.
    pub length: usize,
    /// What is unacknowledged or unsent.
    pub used_length: usize,
}

impl SendWindow {
    /// That of a new connection: ten packets of 1,500 bytes.
    pub const INITIAL: Self =
        Self { length: INITIAL_SEGMENT_COUNT as usize * 1_448, used_length: 0 };
}

const INITIAL_SEGMENT_COUNT: u32 = 10;

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither rustix nor socket2 offers TCP_INFO")]
fn read_raw_info(socket: impl AsFd) -> libc::tcp_info {
    use std::os::fd::AsRawFd;

    // SAFETY: `tcp_info` has only integer fields.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (descriptor, mut length) = (socket.as_fd().as_raw_fd(), size_of_val(&info) as u32);
    let pointer = (&raw mut info).cast();
    // SAFETY: the kernel writes at most `length` bytes to `pointer`, and none on failure.
    unsafe { libc::getsockopt(descriptor, libc::SOL_TCP, libc::TCP_INFO, pointer, &mut length) };
    info
}

/// Returns the window that the next write to `socket` meets, or `None` if the kernel does not report it.
#[cfg(target_os = "linux")]
pub fn read_send_window(socket: impl AsFd) -> Option<SendWindow> {
    let info = Some(read_raw_info(&socket)).filter(|info| info.tcpi_snd_mss > 0)?;
    let (mut segment_count, segment_length) = (info.tcpi_snd_cwnd, info.tcpi_snd_mss as usize);
    // At that write, the kernel halves the window for each retransmission timeout that it was idle.
    let timeout_count = info.tcpi_last_data_sent / (info.tcpi_rto / 1_000).max(1);
    if timeout_count > 0
        && segment_count > INITIAL_SEGMENT_COUNT
        && crate::kernel_settings::is_idle_window_reset(&socket)
    {
        segment_count =
            segment_count.checked_shr(timeout_count).unwrap_or(0).max(INITIAL_SEGMENT_COUNT);
    }
    Some(SendWindow {
        length: segment_count as usize * segment_length,
        used_length: info.tcpi_unacked as usize * segment_length + info.tcpi_notsent_bytes as usize,
    })
}

/// Returns `None`.
#[cfg(not(target_os = "linux"))]
pub fn read_send_window(_: impl AsFd) -> Option<SendWindow> {
    None
}

/// Returns the state of `socket`.
#[cfg(target_os = "linux")]
pub fn read_tcp_info(socket: impl AsFd) -> TcpInfo {
    /// The kernel counts in ticks of up to this length, and a stamp must never be too early.
    const MAX_TICK_MS: u32 = 10;
    let info = read_raw_info(socket);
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
