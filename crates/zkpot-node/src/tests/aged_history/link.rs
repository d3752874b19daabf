//! Connections that count and delay their bytes, beneath TLS.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use zkpot_client::{Connector, TcpConnector};
use zkpot_ledger::{PublicKey, Validator};

use crate::{ByteStream, StreamDecorator};

const BUFFER_LENGTH: usize = 256 << 10;

/// All connections of one client or validator. It has no congestion control.
#[derive(Debug)]
pub struct Link {
    round_trip: Duration,
    inbound: Arc<Direction>,
}

/// One direction of a link. By default its rate is unlimited.
#[derive(Debug, Default)]
struct Direction {
    seconds_per_byte: f64,
    /// When the last queued byte has been transmitted.
    idle_time: Mutex<Option<Instant>>,
    delivered_length: AtomicU64,
}

impl Direction {
    /// Queues `length` bytes, and returns when their transmission ends.
    fn queue_bytes(&self, length: usize) -> Instant {
        let now = Instant::now();
        let duration = Duration::from_secs_f64(self.seconds_per_byte * length as f64);
        let mut idle_time = self.idle_time.lock();
        let end_time = idle_time.map_or(now, |time| time.max(now)) + duration;
        *idle_time = Some(end_time);
        end_time
    }
}

impl Link {
    pub fn new(round_trip: Duration) -> Arc<Self> {
        Self::with_downlink(round_trip, f64::INFINITY)
    }

    /// Creates a link whose connections together receive at most `downlink_mbit_s`.
    pub fn with_downlink(round_trip: Duration, downlink_mbit_s: f64) -> Arc<Self> {
        let inbound = Direction { seconds_per_byte: 8e-6 / downlink_mbit_s, ..Default::default() };
        Arc::new(Self { round_trip, inbound: inbound.into() })
    }

    pub fn get_received_length(&self) -> u64 {
        self.inbound.delivered_length.load(Ordering::SeqCst)
    }

    fn relay_stream(&self, remote: impl AsyncRead + AsyncWrite + Send + 'static) -> DuplexStream {
        let (local, relay) = tokio::io::duplex(BUFFER_LENGTH);
        let ((remote_reader, remote_writer), (relay_reader, relay_writer)) =
            (tokio::io::split(remote), tokio::io::split(relay));
        // TCP's handshake takes a round trip.
        let (open_time, delay) = (Instant::now() + self.round_trip, self.round_trip / 2);
        let inbound = Arc::clone(&self.inbound);
        tokio::spawn(relay_bytes(remote_reader, relay_writer, open_time, delay, inbound));
        tokio::spawn(relay_bytes(relay_reader, remote_writer, open_time, delay, Arc::default()));
        local
    }
}

async fn relay_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    open_time: Instant,
    delay: Duration,
    direction: Arc<Direction>,
) -> io::Result<()> {
    let direction = &*direction;
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let read_chunks = async move {
        let mut buffer = vec![0; BUFFER_LENGTH];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            let arrival_time = open_time.max(direction.queue_bytes(length)) + delay;
            let _ = sender.send((arrival_time, buffer[..length].to_vec()));
        }
        Ok(())
    };
    let write_chunks = async move {
        while let Some((arrival_time, chunk)) = receiver.recv().await {
            if arrival_time > Instant::now() {
                sleep_until(arrival_time).await;
            }
            direction.delivered_length.fetch_add(chunk.len() as u64, Ordering::SeqCst);
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}

impl StreamDecorator for Link {
    fn decorate_stream(&self, _: PublicKey, stream: Box<dyn ByteStream>) -> Box<dyn ByteStream> {
        Box::new(self.relay_stream(stream))
    }
}

impl Connector for Link {
    fn connect<'a>(
        &'a self,
        validator: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn zkpot_client::ByteStream>>> {
        Box::pin(async move {
            let stream = TcpConnector.connect(validator, address).await?;
            Ok(Box::new(self.relay_stream(stream)) as _)
        })
    }
}
