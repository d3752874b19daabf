//! Sends a long request body, and measures how much of it has arrived.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use hyper::Request;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::sleep;

use super::delivery::DeliveryProbe;
use super::pool::{Hello, Socket};
use super::{ByteStream, Connection, ConnectionPool};
use crate::RequestError;

/// An upload fails once neither a byte nor the response has arrived for this long. It covers the import.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(300);

/// The progress of one upload's last attempt.
#[derive(Default)]
pub(crate) struct UploadProgress {
    written_length: Arc<AtomicUsize>,
    probe: DeliveryProbe,
}

impl UploadProgress {
    /// Returns the request's bytes that are acknowledged, or else written if the kernel does not say.
    pub(crate) fn get_delivered_length(&self) -> usize {
        let queued_length = self.probe.read_send_window().map_or(0, |window| window.used_length);
        self.written_length.load(Ordering::Relaxed).saturating_sub(queued_length)
    }

    async fn wait_until_stalled(&self) {
        loop {
            let length = self.get_delivered_length();
            sleep(PROGRESS_TIMEOUT).await;
            if self.get_delivered_length() == length {
                return;
            }
        }
    }
}

impl ConnectionPool {
    /// Sends `request` on a new connection, for as long as it makes progress. Its response has no body.
    pub(crate) async fn send_upload(
        &self,
        request: Request<Bytes>,
        progress: &UploadProgress,
    ) -> Result<(), RequestError> {
        progress.written_length.store(0, Ordering::Relaxed);
        let connect = self.limit_connect_time(self.open_socket(Hello::default()));
        let Socket::Http(stream) = progress.probe.clone().observe_connect(connect).await? else {
            unreachable!("rustls rejects a protocol that was not offered")
        };
        let stream = CountingStream(stream, Arc::clone(&progress.written_length));
        let mut connection = Connection::new(Box::new(stream)).await?;
        tokio::select! {
            result = connection.send_request(request, 0, None) => result.map(drop),
            () = progress.wait_until_stalled() => {
                Err(RequestError::Unanswered(format!("no progress for {PROGRESS_TIMEOUT:?}")))
            }
        }
    }
}

/// Counts the bytes that it writes.
struct CountingStream(Box<dyn ByteStream>, Arc<AtomicUsize>);

impl AsyncRead for CountingStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl AsyncWrite for CountingStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.0).poll_write_vectored(context, slices);
        if let Poll::Ready(Ok(length)) = result {
            self.1.fetch_add(length, Ordering::Relaxed);
        }
        result
    }

    /// Otherwise `hyper` would copy the body.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
