//! Writes the queued pieces of one peer: at once if the connection was idle, and otherwise in groups.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::AsyncWrite;
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;

use crate::outbound::{connect_configured, send_hello, wait_for_close, write_batch};
use crate::wire::{ConnectionError, Lane};
use crate::{Context, Peer};

/// Under load, a connection is written once in this time. All validators write at the same moments of the
/// wall clock, so a piece waits half of it on average, also for the slowest of k peers.
const COALESCING_INTERVAL_MS: u64 = 16;
/// The bytes of one write, and the most that the kernel holds unsent. Both are past the reach of priorities.
const WRITE_LENGTH: usize = 32 << 10;

/// Opens the relay connection to `address`, and sends until it fails.
pub(crate) async fn send_pieces(
    context: &Context,
    peer: &Peer,
    address: &str,
    connector: &TlsConnector,
) -> Result<Infallible, ConnectionError> {
    let connection =
        connect_configured(context, peer.public_key, address, connector, configure_socket).await?;
    let (connection, _) = send_hello(context, connection, Lane::Relay).await?;
    let (reader, writer) = tokio::io::split(connection);
    tokio::select! {
        result = write_pieces(context, peer, writer) => result,
        error = wait_for_close(reader) => Err(error),
    }
}

fn configure_socket(stream: &TcpStream) {
    zkpot_tls::keep_congestion_window(stream);
    // Without the option, only the order of a backlog is worse.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(stream).set_tcp_notsent_lowat(WRITE_LENGTH as u32);
}

async fn write_pieces(
    context: &Context,
    peer: &Peer,
    mut writer: impl AsyncWrite + Unpin,
) -> Result<Infallible, ConnectionError> {
    let mut idle_time = Instant::now();
    loop {
        peer.piece_queue.wait_for_frame().await;
        if Instant::now() < idle_time {
            let elapsed_ms = (context.get_timestamp)().wall_ms % COALESCING_INTERVAL_MS;
            tokio::time::sleep(Duration::from_millis(COALESCING_INTERVAL_MS - elapsed_ms)).await;
        }
        let mut length = WRITE_LENGTH;
        while length >= WRITE_LENGTH {
            let frames = peer.piece_queue.take_frames(WRITE_LENGTH, context.get_monotonic_time());
            write_batch(&mut writer, &frames).await?;
            length = frames.iter().map(Bytes::len).sum();
            context.metrics.relay_sent_bytes.inc_by(length as u64);
        }
        idle_time = Instant::now() + Duration::from_millis(COALESCING_INTERVAL_MS);
    }
}
