//! Joins the client's last handshake messages and its first request in one write.
//!
//! TCP's initial window counts 10 segments, not bytes. Written separately, the client's certificate
//! and `Finished` take one segment, and a request with a 12.5 KB proof takes ten more at an MTU of
//! 1,500, of which the last waits for a round trip. Together they take ten.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// While it is corked, it buffers writes until the next read, and ignores flushes. What is still
/// buffered at [`CorkedStream::uncork`] leaves with the next write or flush.
pub(super) struct CorkedStream<S> {
    stream: S,
    buffer: BytesMut,
    is_corked: bool,
}

impl<S: AsyncWrite + Unpin> CorkedStream<S> {
    pub(super) fn new(stream: S) -> Self {
        Self { stream, buffer: BytesMut::new(), is_corked: true }
    }

    pub(super) fn uncork(&mut self) {
        self.is_corked = false;
    }

    fn poll_flush_buffer(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.buffer.is_empty() {
            ready!(self.poll_write_after_buffer(context, &[]))?;
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }

    /// Writes the non-empty buffer followed by `slices`, and returns the bytes taken from `slices`.
    fn poll_write_after_buffer(
        &mut self,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let slices = [&[io::IoSlice::new(&self.buffer)], slices].concat();
        let length = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, &slices))?;
        if length == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        let buffered_length = length.min(self.buffer.len());
        self.buffer.advance(buffered_length);
        Poll::Ready(Ok(length - buffered_length))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for CorkedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.is_corked {
            ready!(self.poll_flush_buffer(context))?;
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CorkedStream<S> {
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
        if self.is_corked {
            slices.iter().for_each(|slice| self.buffer.extend_from_slice(slice));
            return Poll::Ready(Ok(slices.iter().map(|slice| slice.len()).sum()));
        }
        while !self.buffer.is_empty() {
            if let length @ 1.. = ready!(self.poll_write_after_buffer(context, slices))? {
                return Poll::Ready(Ok(length));
            }
        }
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.is_corked { Poll::Ready(Ok(())) } else { self.poll_flush_buffer(context) }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_flush_buffer(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
