//! A TCP stream that closes with one packet instead of three.
//!
//! Each submission closes a connection to every validator, and in a burst a validator spends about as
//! much time on a packet as on a signature. See `journal/burst-cpu-time.md`.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::delivery::{DeliveryProbe, lock_mutex};

/// Dropping it resets the connection if the last request has been answered. Otherwise it closes
/// normally, so that the kernel still delivers that request.
pub(super) struct ResettingStream {
    /// A [`DeliveryProbe`] shares it.
    stream: Arc<Mutex<TcpStream>>,
    /// Whether bytes have arrived since the last write.
    is_answered: bool,
}

impl ResettingStream {
    pub(super) fn new(stream: TcpStream) -> Self {
        let stream = Arc::new(Mutex::new(stream));
        DeliveryProbe::set_current_socket(Arc::downgrade(&stream));
        Self { stream, is_answered: false }
    }
}

impl Drop for ResettingStream {
    fn drop(&mut self) {
        if self.is_answered {
            // After a failure the connection closes normally.
            let _ = lock_mutex(&self.stream).set_zero_linger();
        }
    }
}

impl AsyncRead for ResettingStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        let result = Pin::new(&mut *lock_mutex(&self.stream)).poll_read(context, buffer);
        self.is_answered |= buffer.filled().len() > previous_length;
        result
    }
}

impl AsyncWrite for ResettingStream {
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
        self.is_answered = false;
        Pin::new(&mut *lock_mutex(&self.stream)).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *lock_mutex(&self.stream)).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *lock_mutex(&self.stream)).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    /// Returns what the server reads after one exchange, if the client sends `request` and closes.
    async fn read_after_close(request: &[u8]) -> io::Result<Vec<u8>> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut client = ResettingStream::new(TcpStream::connect(listener.local_addr()?).await?);
        let (mut server, _) = listener.accept().await?;
        client.write_u8(1).await?;
        let byte = server.read_u8().await?;
        server.write_u8(byte).await?;
        client.read_u8().await?;
        client.write_all(request).await?;
        drop(client);
        let mut bytes = Vec::new();
        server.read_to_end(&mut bytes).await.map(|_| bytes)
    }

    #[tokio::test]
    async fn resets_only_if_no_request_is_unanswered() {
        let error = read_after_close(b"").await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
        assert_eq!(read_after_close(b"request").await.unwrap(), b"request");
    }
}
