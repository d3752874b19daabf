//! Writes the queued pieces of one peer: at once if the connection was idle, and otherwise in groups.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use tokio::io::AsyncWrite;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_rustls::TlsConnector;
use zkpot_tls::Warming;

use super::{MAX_MESSAGE_LENGTH, RelayMessage};
use crate::outbound::{connect_configured, read_byte, send_hello, write_batch};
use crate::wire::{ConnectionError, Lane, encode_frame};
use crate::{Context, Peer};

/// Under load, a connection is written once in this time. All validators write at the same moments of the
/// wall clock, so a piece waits half of it on average, also for the slowest of k peers.
const COALESCING_INTERVAL_MS: u64 = 16;
/// The bytes of one write, and the most that the kernel holds unsent. Both are past the reach of priorities.
const WRITE_LENGTH: usize = 32 << 10;
/// Linux's default send buffer allows no larger window.
const MAX_BURST_LENGTH: usize = 4 << 20;
/// The connections start their padding at random within this time for each peer, or it would fill the link.
const WARMING_STAGGER: Duration = Duration::from_millis(50);

/// Opens the relay connection to `address`, and sends until it fails.
pub(crate) async fn send_pieces(
    context: &Context,
    peer: &Peer,
    address: &str,
    connector: &TlsConnector,
) -> Result<Infallible, ConnectionError> {
    let connection =
        connect_configured(context, peer.public_key, address, connector, configure_socket).await?;
    let hello_time = Instant::now();
    let (connection, _) = send_hello(context, connection, Lane::Relay).await?;
    let (round_trip, (mut reader, writer)) = (hello_time.elapsed(), tokio::io::split(connection));
    let mut sender = Sender {
        context,
        peer,
        writer,
        idle_time: hello_time,
        warming: Warming::new(0),
        padding_length: 0,
    };
    let (mut rates, mut warming_time) = (context.relay_rate.subscribe(), None);
    rates.mark_changed();
    loop {
        if let Some(length) = sender.warming.start_burst(context.get_monotonic_time()) {
            sender.padding_length = length;
        }
        tokio::select! {
            biased;
            () = peer.piece_queue.wait_for_frame() => sender.write_pieces().await?,
            () = async {}, if sender.padding_length > 0 => sender.write_padding().await?,
            answer = read_byte(&mut reader) => {
                let burst = answer.map(|_| sender.warming.handle_ping_answer(context.get_monotonic_time()));
                burst?.ok_or(ConnectionError::WrongProtocol)?;
            }
            Ok(()) = rates.changed() => {
                let spread = WARMING_STAGGER * context.peers.read().len() as u32;
                warming_time = Some(Instant::now() + spread.mul_f64(rand::rng().random()));
            }
            () = sleep_until(warming_time.unwrap_or(hello_time)),
                if warming_time.is_some() && !sender.warming.is_in_burst() =>
            {
                let length = (*rates.borrow() as f64 * round_trip.as_secs_f64()) as usize;
                (sender.warming, warming_time) = (Warming::new(length.min(MAX_BURST_LENGTH)), None);
            }
        }
    }
}

fn configure_socket(stream: &TcpStream) {
    zkpot_tls::keep_congestion_window(stream);
    // Without the option, only the order of a backlog is worse.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(stream).set_tcp_notsent_lowat(WRITE_LENGTH as u32);
}

struct Sender<'a, W> {
    context: &'a Context,
    peer: &'a Peer,
    writer: W,
    /// From when a piece is written at once.
    idle_time: Instant,
    warming: Warming,
    /// The unwritten bytes of its current burst.
    padding_length: usize,
}

impl<W: AsyncWrite + Unpin> Sender<'_, W> {
    async fn write_pieces(&mut self) -> Result<(), ConnectionError> {
        if Instant::now() < self.idle_time {
            let elapsed_ms = (self.context.get_timestamp)().wall_ms % COALESCING_INTERVAL_MS;
            sleep(Duration::from_millis(COALESCING_INTERVAL_MS - elapsed_ms)).await;
        }
        let mut length = WRITE_LENGTH;
        while length >= WRITE_LENGTH {
            let now = self.context.get_monotonic_time();
            length =
                self.write_frames(&self.peer.piece_queue.take_frames(WRITE_LENGTH, now)).await?;
        }
        self.idle_time = Instant::now() + Duration::from_millis(COALESCING_INTERVAL_MS);
        Ok(())
    }

    /// Writes a part of the burst, so that a piece can overtake the rest.
    async fn write_padding(&mut self) -> Result<(), ConnectionError> {
        let length = self.padding_length.min(WRITE_LENGTH);
        self.padding_length -= length;
        let padding = RelayMessage::Padding(vec![0; length].into());
        let mut frames = vec![encode_frame(&padding, MAX_MESSAGE_LENGTH)?];
        if self.padding_length == 0 {
            frames.push(encode_frame(&RelayMessage::Ping, MAX_MESSAGE_LENGTH)?);
        }
        self.write_frames(&frames).await.map(drop)
    }

    /// Returns the number of bytes.
    async fn write_frames(&mut self, frames: &[Bytes]) -> Result<usize, ConnectionError> {
        write_batch(&mut self.writer, frames).await?;
        let length = frames.iter().map(Bytes::len).sum();
        self.context.metrics.relay_sent_bytes.inc_by(length as u64);
        Ok(length)
    }
}
