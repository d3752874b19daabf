//! Writes the queued pieces of one peer, and the padding that opens its window.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};
use tokio_rustls::TlsConnector;
use tokio_util::task::AbortOnDropHandle;
use zkpot_tls::Warming;

use super::{MAX_MESSAGE_LENGTH, RelayMessage};
use crate::outbound::{Connection, connect_configured, read_byte, send_hello, write_batch};
use crate::wire::{ConnectionError, Lane, encode_frame};
use crate::{Context, Peer};

/// The bytes of one write, and the most that the kernel holds unsent. Both are past the reach of priorities.
const WRITE_LENGTH: usize = 32 << 10;
/// Linux's default send buffer allows no larger window.
const MAX_BURST_LENGTH: usize = 4 << 20;
/// A new window reaches this length within one round trip.
const MAX_COLD_LENGTH: usize = 28 << 10;
/// The connections start their padding at random within this time for each peer, or it would fill the link.
const WARMING_STAGGER: Duration = Duration::from_millis(50);

/// Opens the relay connection to `address`, and sends until it fails. It has its own task, so that its
/// frequent wake-ups do not poll the rest of the link.
pub(crate) async fn send_pieces(
    context: &Arc<Context>,
    peer: &Arc<Peer>,
    address: &str,
    connector: &TlsConnector,
) -> Result<Infallible, ConnectionError> {
    let connection =
        connect_configured(context, peer.public_key, address, connector, configure_socket).await?;
    let hello_time = Instant::now();
    let (connection, _) = send_hello(context, connection, Lane::Relay).await?;
    let sender = Sender {
        context: Arc::clone(context),
        peer: Arc::clone(peer),
        connection,
        round_trip: hello_time.elapsed(),
        warming: Warming::new(0),
        padding_length: 0,
    };
    match AbortOnDropHandle::new(tokio::spawn(sender.run())).await.map_err(|e| e.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_)) => Err(ConnectionError::Closed),
    }
}

fn configure_socket(stream: &TcpStream) {
    zkpot_tls::keep_congestion_window(stream);
    // Without the option, only the order of a backlog is worse.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(stream).set_tcp_notsent_lowat(WRITE_LENGTH as u32);
}

fn warn_of_idle_windows() {
    static CHECK: Once = Once::new();
    CHECK.call_once(|| {
        if !zkpot_tls::can_keep_congestion_window() {
            tracing::warn!(
                "net.ipv4.tcp_slow_start_after_idle is 1 and the module tcp_bbr is not loaded, \
                 expected 0 or the module: relayed proofs take extra round trips in a burst"
            );
        }
    });
}

struct Sender {
    context: Arc<Context>,
    peer: Arc<Peer>,
    connection: Connection,
    round_trip: Duration,
    warming: Warming,
    /// The unwritten bytes of its current burst.
    padding_length: usize,
}

impl Sender {
    async fn run(mut self) -> Result<Infallible, ConnectionError> {
        let mut rates = self.context.relay_rate.subscribe();
        rates.mark_changed();
        let (mut warming_start, mut is_warming_due) = (pin!(sleep(Duration::ZERO)), false);
        loop {
            if let Some(length) = self.warming.start_burst(self.context.get_monotonic_time()) {
                self.padding_length = length;
            }
            let is_in_burst = self.warming.is_in_burst();
            tokio::select! {
                biased;
                () = self.peer.piece_queue.wait_for_write_request() => self.write_pieces().await?,
                () = async {}, if self.padding_length > 0 => self.write_padding().await?,
                answer = read_byte(&mut self.connection) => {
                    answer?;
                    let now = self.context.get_monotonic_time();
                    self.warming.handle_ping_answer(now).ok_or(ConnectionError::WrongProtocol)?;
                }
                Ok(()) = rates.changed() => {
                    let spread = WARMING_STAGGER * self.context.peers.read().len() as u32;
                    warming_start.as_mut().reset(Instant::now() + spread.mul_f64(rand::rng().random()));
                    is_warming_due = true;
                }
                () = &mut warming_start, if is_warming_due && !is_in_burst => {
                    let length = (*rates.borrow() as f64 * self.round_trip.as_secs_f64()) as usize;
                    if length > MAX_COLD_LENGTH {
                        warn_of_idle_windows();
                    }
                    (self.warming, is_warming_due) = (Warming::new(length.min(MAX_BURST_LENGTH)), false);
                }
            }
        }
    }

    /// Writes the whole queue, in order of priority.
    async fn write_pieces(&mut self) -> Result<(), ConnectionError> {
        loop {
            let now = self.context.get_monotonic_time();
            let frames = self.peer.piece_queue.take_frames(WRITE_LENGTH, now);
            if self.write_frames(&frames).await? < WRITE_LENGTH {
                return Ok(());
            }
        }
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
        write_batch(&mut self.connection, frames).await?;
        let length = frames.iter().map(Bytes::len).sum();
        self.context.metrics.relay_sent_bytes.inc_by(length as u64);
        Ok(length)
    }
}
