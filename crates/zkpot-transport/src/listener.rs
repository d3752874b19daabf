//! TCP listeners, for peers and for the API.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Every bank may connect at the same moment. Linux lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Listens on `address`, even if connections of an earlier process linger there. It must be called
/// inside a Tokio runtime.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Returns the next connection. A failure, such as a lack of file descriptors, is retried.
pub async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => tokio::time::sleep(report_accept_error(&error)).await,
        }
    }
}

/// Logs `error`, and returns the delay before the next try.
pub fn report_accept_error(error: &io::Error) -> Duration {
    tracing::warn!(%error, "cannot accept a connection");
    ACCEPT_RETRY_DELAY
}
