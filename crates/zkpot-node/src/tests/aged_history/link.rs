//! Connections that count and delay their bytes, beneath TLS.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use zkpot_client::{Connector, TcpConnector};
use zkpot_ledger::{PublicKey, Validator};

use crate::{ByteStream, StreamDecorator};

const BUFFER_LENGTH: usize = 256 << 10;

/// All connections of one client or validator. It has no rate limit and no congestion control.
#[derive(Debug, Default)]
pub struct Link {
    round_trip: Duration,
    received_length: Arc<AtomicU64>,
}

impl Link {
    pub fn new(round_trip: Duration) -> Arc<Self> {
        Arc::new(Self { round_trip, ..Self::default() })
    }

    pub fn get_received_length(&self) -> u64 {
        self.received_length.load(Ordering::SeqCst)
    }

    fn relay_stream(&self, remote: impl AsyncRead + AsyncWrite + Send + 'static) -> DuplexStream {
        let (local, relay) = tokio::io::duplex(BUFFER_LENGTH);
        let ((remote_reader, remote_writer), (relay_reader, relay_writer)) =
            (tokio::io::split(remote), tokio::io::split(relay));
        // TCP's handshake takes a round trip.
        let (open_time, delay) = (Instant::now() + self.round_trip, self.round_trip / 2);
        let counter = Arc::clone(&self.received_length);
        tokio::spawn(relay_bytes(remote_reader, relay_writer, open_time, delay, counter));
        tokio::spawn(relay_bytes(relay_reader, remote_writer, open_time, delay, Arc::default()));
        local
    }
}

async fn relay_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    open_time: Instant,
    delay: Duration,
    counter: Arc<AtomicU64>,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let read_chunks = async move {
        let mut buffer = vec![0; BUFFER_LENGTH];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            counter.fetch_add(length as u64, Ordering::SeqCst);
            let _ = sender.send((open_time.max(Instant::now()) + delay, buffer[..length].to_vec()));
        }
        Ok(())
    };
    let write_chunks = async move {
        while let Some((arrival_time, chunk)) = receiver.recv().await {
            if !delay.is_zero() {
                sleep_until(arrival_time).await;
            }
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
