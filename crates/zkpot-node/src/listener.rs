//! TCP listeners, for peers and for the API.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::arrival::{ClientSocket, SocketTable};

/// Every bank may connect at the same moment. Linux lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Listens on `address`, even if connections of an earlier process linger there. It must be called
/// inside a Tokio runtime.
pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Returns the next connection. A failure, such as a lack of file descriptors, is retried.
pub(crate) async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => tokio::time::sleep(report_accept_error(&error)).await,
        }
    }
}

/// Like [`accept_connection`], but it blocks, and returns `None` once `stop_pipe` is closed.
pub(crate) fn accept_until_stopped(
    socket_table: &SocketTable,
    stop_pipe: &io::PipeReader,
) -> Option<(Arc<ClientSocket>, SocketAddr)> {
    let listener = socket_table.get_listener();
    loop {
        let mut descriptors =
            [PollFd::new(stop_pipe, PollFlags::IN), PollFd::new(listener, PollFlags::IN)];
        if poll(&mut descriptors, None).is_ok() && !descriptors[0].revents().is_empty() {
            return None;
        }
        match socket_table.accept_socket() {
            Ok(connection) => return Some(connection),
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::ConnectionAborted | io::ErrorKind::WouldBlock
                ) => {}
            Err(error) => std::thread::sleep(report_accept_error(&error)),
        }
    }
}

/// Logs `error`, and returns the delay before the next try.
fn report_accept_error(error: &io::Error) -> Duration {
    tracing::warn!(%error, "cannot accept a connection");
    ACCEPT_RETRY_DELAY
}
