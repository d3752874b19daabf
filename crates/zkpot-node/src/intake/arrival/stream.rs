//! Asynchronous I/O on a [`ClientSocket`], which records what its task waits for.

use std::future::poll_fn;
use std::io::{self, IoSlice, Write};
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use rustix::event::PollFlags;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::socket::ClientSocket;

pub(crate) struct ClientStream(AsyncFd<Arc<ClientSocket>>);

impl ClientStream {
    /// Registers `socket` with the current runtime, which then delivers its readiness events.
    pub fn new(socket: Arc<ClientSocket>) -> io::Result<Self> {
        rustix::io::ioctl_fionbio(&socket, true)?;
        #[allow(unsafe_code, reason = "Tokio's own TcpStream cannot share its socket")]
        // SAFETY: `socket` owns its descriptor, and never replaces or closes it before its drop.
        Ok(Self(unsafe { AsyncFd::register(socket) }?))
    }

    /// Waits until the socket has input or is closed, and reads nothing.
    pub async fn wait_for_input(&self) -> io::Result<()> {
        let peek = |socket: &ClientSocket| Ok((socket.stream.peek(&mut [0])?, 1));
        poll_fn(|context| self.poll_transfer(context, PollFlags::IN, peek)).await.map(drop)
    }

    /// Runs `transfer` once `direction` is ready. It returns how many bytes it has read or written, and
    /// how many it asked for.
    fn poll_transfer(
        &self,
        context: &mut Context<'_>,
        direction: PollFlags,
        mut transfer: impl FnMut(&ClientSocket) -> io::Result<(usize, usize)>,
    ) -> Poll<io::Result<usize>> {
        let socket = self.0.get_ref();
        loop {
            let readiness = match direction {
                PollFlags::IN => self.0.poll_read_ready(context),
                _ => self.0.poll_write_ready(context),
            };
            let Poll::Ready(mut guard) = readiness? else {
                let is_output_full = direction == PollFlags::OUT && !socket.is_ready(direction);
                let mut state = socket.activity.state.lock();
                state.awaited_flags |= direction;
                state.is_output_full |= is_output_full;
                return Poll::Pending;
            };
            let Ok(result) = guard.try_io(|_| transfer(socket)) else { continue };
            let (length, max_length) = result?;
            // A short transfer has exhausted the socket's buffer, which spares a system call.
            if (1..max_length).contains(&length) {
                guard.clear_ready();
            }
            return Poll::Ready(Ok(length));
        }
    }
}

impl AsyncRead for ClientStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll_transfer(context, PollFlags::IN, |socket| {
            // A read also ends at a TCP urgent mark, so only `WouldBlock` shows that no input is left.
            socket.read_input(buffer.initialize_unfilled()).map(|length| (length, length))
        })
        .map_ok(|length| buffer.advance(length))
    }
}

impl AsyncWrite for ClientStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let length = slices.iter().map(|slice| slice.len()).sum();
        self.poll_transfer(context, PollFlags::OUT, |socket| {
            Ok(((&socket.stream).write_vectored(slices)?, length))
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.0.get_ref().stream.shutdown(Shutdown::Write))
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::intake::arrival::SocketTable;
    use crate::intake::clock::Clock;

    #[tokio::test]
    async fn reads_the_input_after_an_urgent_byte() {
        let (listener, clock) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(crate::SystemClock));
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.set_nodelay(true).unwrap();
        client.write_all(b"a").unwrap();
        socket2::SockRef::from(&client).send_out_of_band(b"!").unwrap();
        client.write_all(b"b").unwrap();
        let (socket_table, _) = SocketTable::new(listener, Clock::new(clock)).unwrap();
        let mut stream = ClientStream::new(socket_table.accept_socket(0).unwrap().0).unwrap();
        let mut bytes = Vec::with_capacity(16);
        while bytes.len() < 2 {
            let read = tokio::time::timeout(crate::tests::TIMEOUT, stream.read_buf(&mut bytes));
            assert!(read.await.unwrap().unwrap() > 0);
        }
        assert_eq!(bytes, b"ab");
    }
}
