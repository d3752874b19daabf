//! Gives a request that is not valid HTTP the body of every other failure.
//!
//! hyper answers such a request itself, with status 400 and no body, and has no setting for that.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use zkpot_api::{ApiError, ErrorCode};

/// Tells the service's responses from hyper's own.
#[derive(Default)]
pub(super) struct ResponseTracker {
    /// Whether the service has received a request whose response is not flushed yet.
    is_responding: AtomicBool,
    has_withheld_response: AtomicBool,
}

impl ResponseTracker {
    /// Returns a guard that must live for as long as the body of the response.
    pub fn begin_response(self: &Arc<Self>) -> Arc<Self> {
        self.is_responding.store(true, Ordering::Relaxed);
        Arc::clone(self)
    }

    /// Writes the failure that `error` describes, if hyper's response to it was withheld.
    pub async fn write_failure(
        &self,
        stream: &mut (impl AsyncWrite + Unpin),
        error: &hyper::Error,
    ) -> io::Result<()> {
        if !self.has_withheld_response.load(Ordering::Relaxed) {
            return Ok(());
        }
        let message = format!("the request is not valid HTTP: {error}");
        let body = serde_json::to_string(&ApiError::new(ErrorCode::MalformedRequest, message))?;
        let response = format!(
            "HTTP/1.1 400 Bad Request\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\
             connection: close\r\n\r\n{body}",
            body.len()
        );
        stream.write_all(response.as_bytes()).await?;
        stream.flush().await
    }
}

/// A stream that withholds hyper's own response with status 400.
pub(super) struct ParseFailureFilter<'a, S> {
    pub stream: S,
    /// Every other reference to its allocation is the guard of a response.
    pub tracker: &'a Arc<ResponseTracker>,
}

impl<S> ParseFailureFilter<'_, S> {
    fn try_withhold(&self, bytes: &[u8]) -> bool {
        let is_withheld = !self.tracker.is_responding.load(Ordering::Relaxed)
            && (bytes.starts_with(b"HTTP/1.1 400 ") || bytes.starts_with(b"HTTP/1.0 400 "));
        if is_withheld {
            self.tracker.has_withheld_response.store(true, Ordering::Relaxed);
        }
        is_withheld
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ParseFailureFilter<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ParseFailureFilter<'_, S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match slices {
            [bytes] if self.try_withhold(bytes) => Poll::Ready(Ok(bytes.len())),
            _ => Pin::new(&mut self.stream).poll_write_vectored(context, slices),
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    /// hyper calls this only when its own buffer is empty.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        if Arc::strong_count(self.tracker) == 1 {
            self.tracker.is_responding.store(false, Ordering::Relaxed);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
