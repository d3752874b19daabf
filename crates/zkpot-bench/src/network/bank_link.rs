//! Delay and a limited uplink on the connections of one bank.
//!
//! Both directions are delayed in the bank's process, so a validator's API runs unmodified and
//! stamps a request when it would really arrive.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};
use zkpot_client::{ByteStream, Connector};
use zkpot_ledger::{PublicKey, Validator};

use super::peer_link::{CHUNK_LENGTH, FaultyStream, LinkConditions, TIMER_EXCESS};
use super::transmitter::Transmitter;

/// The path from one bank to every validator. It delays the connections of `connector`.
#[derive(Debug)]
pub struct BankLink<C> {
    pub connector: C,
    /// By the validator's key.
    pub round_trips: Arc<BTreeMap<PublicKey, Duration>>,
    /// All connections share it, as do those of the other banks of a processor.
    pub uplink: Arc<Transmitter>,
}

impl<C: Connector> Connector for BankLink<C> {
    fn connect<'a>(
        &'a self,
        validator: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move {
            let mut timer = LinkTimer::default();
            let round_trip = self.round_trips[&validator.public_key];
            // The TCP handshake.
            timer.sleep_until(Instant::now() + round_trip).await;
            let stream = self.connector.connect(validator, address).await?;
            let (reader, writer) = tokio::io::split(stream);
            let (delay, (chunks, receiver)) = (round_trip / 2, mpsc::unbounded_channel());
            tokio::spawn(deliver_chunks(receiver, writer, timer));
            let writer = DelayedWriter { chunks, delay, uplink: Arc::clone(&self.uplink) };
            let conditions =
                LinkConditions { delay_us: delay.as_micros() as u64, ..LinkConditions::default() };
            let stream = Box::new(tokio::io::join(reader, writer));
            Ok(Box::new(FaultyStream::new(stream, watch::channel(conditions).1)) as _)
        })
    }
}

/// Shortens each delay of a connection by what Tokio's rounding added to the previous one.
#[derive(Default)]
struct LinkTimer {
    excess: Duration,
}

impl LinkTimer {
    async fn sleep_until(&mut self, due_time: Instant) {
        let due_time = due_time - self.excess;
        // A chunk that is already due shares the delay of the previous one.
        if due_time > Instant::now() {
            sleep_until(due_time).await;
            // Anything beyond the rounding is an overload of this process, which must stay visible.
            self.excess = due_time.elapsed().min(2 * TIMER_EXCESS);
        }
    }
}

/// Accepts every write at once. What was written still arrives after the writer is dropped.
struct DelayedWriter {
    chunks: mpsc::UnboundedSender<(Instant, Vec<u8>)>,
    delay: Duration,
    uplink: Arc<Transmitter>,
}

impl AsyncWrite for DelayedWriter {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut chunk = Vec::new();
        for slice in slices {
            chunk.extend_from_slice(&slice[..slice.len().min(CHUNK_LENGTH - chunk.len())]);
        }
        let length = chunk.len();
        let due_time = self.uplink.queue_bytes(length) + self.delay;
        let result = self.chunks.send((due_time, chunk));
        Poll::Ready(result.map(|()| length).map_err(|_| io::ErrorKind::BrokenPipe.into()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

/// The connection closes once this has ended and the reading half is dropped.
async fn deliver_chunks(
    mut chunks: mpsc::UnboundedReceiver<(Instant, Vec<u8>)>,
    mut writer: impl AsyncWrite + Unpin,
    mut timer: LinkTimer,
) -> io::Result<()> {
    while let Some((due_time, bytes)) = chunks.recv().await {
        timer.sleep_until(due_time).await;
        writer.write_all(&bytes).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use futures::future::join_all;
    use tokio::io::AsyncReadExt;
    use zkpot_devnet::KeySource;

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(80);

    /// Connects to a server that returns what it receives, and notes when the first byte arrived.
    #[derive(Clone, Debug, Default)]
    struct EchoConnector(Arc<Mutex<Vec<Instant>>>);

    impl Connector for EchoConnector {
        fn connect<'a>(
            &'a self,
            _: &'a Validator,
            _: &'a str,
        ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
            let ((client, server), arrivals) = (tokio::io::duplex(1 << 20), Arc::clone(&self.0));
            tokio::spawn(async move {
                let (mut reader, mut writer) = tokio::io::split(server);
                writer.write_u8(reader.read_u8().await?).await?;
                arrivals.lock().unwrap().push(Instant::now());
                tokio::io::copy(&mut reader, &mut writer).await
            });
            Box::pin(async move { Ok(Box::new(client) as _) })
        }
    }

    fn create_validator() -> Validator {
        KeySource::Seed(1).create_validator_keys(0).describe_validator(0)
    }

    fn create_link(connector: EchoConnector, uplink_mbit_s: Option<f64>) -> impl Connector {
        let round_trips = Arc::new([(create_validator().public_key, ROUND_TRIP)].into());
        BankLink { connector, round_trips, uplink: Arc::new(Transmitter::new(uplink_mbit_s)) }
    }

    async fn exchange_bytes(link: &impl Connector, length: usize) {
        let mut stream = link.connect(&create_validator(), "").await.unwrap();
        let expected: Vec<_> = (0..length).map(|index| (index % 251) as u8).collect();
        let mut actual = vec![0; length];
        stream.write_all(&expected).await.unwrap();
        stream.read_exact(&mut actual).await.unwrap();
        assert!(actual == expected);
    }

    #[tokio::test(start_paused = true)]
    async fn delays_the_handshake_and_each_direction() {
        let (connector, start_time) = (EchoConnector::default(), Instant::now());
        exchange_bytes(&create_link(connector.clone(), None), 100_000).await;
        assert_eq!((connector.0.lock().unwrap()[0] - start_time).as_millis(), 120);
        assert!((159..=160).contains(&start_time.elapsed().as_millis()));
    }

    #[tokio::test(start_paused = true)]
    async fn shares_the_uplink_among_the_connections() {
        let link = create_link(EchoConnector::default(), Some(10.0));
        let start_time = Instant::now();
        join_all((0..10).map(|_| exchange_bytes(&link, 12_500))).await;
        assert!((259..=261).contains(&start_time.elapsed().as_millis()));
    }
}
