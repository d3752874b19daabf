//! The clients' side of the fault `isolate`: no byte passes to or from its targets.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};
use zkpot_client::{ByteStream, Connector};
use zkpot_ledger::{PublicKey, Validator};

/// The times at which each validator is unreachable, by its key.
pub type Outages = BTreeMap<PublicKey, Vec<Range<Instant>>>;

/// Holds the handshakes and bytes of `connector` during `outages`, as TCP does while packets are lost.
#[derive(Debug)]
pub struct IsolatedLink<C> {
    pub connector: C,
    pub outages: Arc<Outages>,
}

impl<C: Connector> Connector for IsolatedLink<C> {
    fn connect<'a>(
        &'a self,
        validator: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        let Some(outages) = self.outages.get(&validator.public_key) else {
            return self.connector.connect(validator, address);
        };
        Box::pin(async move {
            let (mut reads, writes) = (OutageTimer::new(outages), OutageTimer::new(outages));
            std::future::poll_fn(|context| reads.poll_reachable(context)).await;
            let stream = self.connector.connect(validator, address).await?;
            Ok(Box::new(IsolatedStream { stream, reads, writes }) as _)
        })
    }
}

struct OutageTimer {
    outages: Vec<Range<Instant>>,
    timer: Pin<Box<Sleep>>,
}

impl OutageTimer {
    fn new(outages: &[Range<Instant>]) -> Self {
        Self { outages: outages.to_vec(), timer: Box::pin(sleep_until(Instant::now())) }
    }

    fn poll_reachable(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while let Some(outage) = self.outages.iter().find(|each| each.contains(&Instant::now())) {
            self.timer.as_mut().reset(outage.end);
            ready!(self.timer.poll_unpin(context));
        }
        Poll::Ready(())
    }
}

struct IsolatedStream {
    stream: Box<dyn ByteStream>,
    reads: OutageTimer,
    writes: OutageTimer,
}

impl AsyncRead for IsolatedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.reads.poll_reachable(context));
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for IsolatedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.writes.poll_reachable(context));
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn holds_both_directions_only_during_an_outage() {
        let start_time = Instant::now();
        let outages = [start_time + Duration::from_secs(1)..start_time + Duration::from_secs(9)];
        let (stream, mut server) = tokio::io::duplex(16);
        let [reads, writes] = [(); 2].map(|()| OutageTimer::new(&outages));
        let (mut reader, mut writer) =
            tokio::io::split(IsolatedStream { stream: Box::new(stream), reads, writes });
        let mut exchange_bytes = async || {
            server.write_u8(1).await.unwrap();
            let read = reader.read_u8().map(|_| start_time.elapsed().as_secs());
            let write = writer.write_u8(2).map(|_| start_time.elapsed().as_secs());
            tokio::join!(read, write)
        };
        assert_eq!(exchange_bytes().await, (0, 0));
        sleep(Duration::from_secs(2)).await;
        assert_eq!(exchange_bytes().await, (9, 9));
    }
}
