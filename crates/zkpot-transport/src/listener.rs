//! TCP listeners, for peers and for the API.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpListener, TcpStream};

/// Every bank may connect at the same moment. Linux lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Listens on `address`, even if connections of an earlier process linger there. It must be called
/// inside a Tokio runtime.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    TcpListener::from_std(bind_listeners(address, 1)?.remove(0))
}

/// Returns `count` non-blocking listeners on `address`, among which Linux spreads the connections. It fails
/// if another process listens there, even with this function.
pub fn bind_listeners(
    mut address: SocketAddr,
    count: usize,
) -> io::Result<Vec<std::net::TcpListener>> {
    let create_listener = |index| {
        let listener = start_listening(bind_socket(address, index > 0)?, count > 1)?;
        address = listener.local_addr()?;
        Ok(listener)
    };
    (0..count).map(create_listener).collect()
}

fn bind_socket(address: SocketAddr, joins_listener: bool) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_reuse_address(true)?;
    socket.set_reuse_port(joins_listener)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

/// With `SO_REUSEADDR`, only `listen` obtains a port exclusively. So `is_shared` takes effect after that.
fn start_listening(socket: Socket, is_shared: bool) -> io::Result<std::net::TcpListener> {
    socket.listen(BACKLOG)?;
    socket.set_reuse_port(is_shared)?;
    Ok(socket.into())
}

/// Applies the present `net.core.somaxconn`, which Linux reads only at a call of `listen`.
pub fn renew_backlog(listener: &std::net::TcpListener) -> io::Result<()> {
    SockRef::from(listener).listen(BACKLOG)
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_one_of_two_simultaneous_starts_obtains_the_port() {
        let first = bind_socket(([127, 0, 0, 1], 0).into(), false).unwrap();
        let second = bind_socket(first.local_addr().unwrap().as_socket().unwrap(), false).unwrap();
        let _listener = start_listening(first, true).unwrap();
        assert_eq!(start_listening(second, true).unwrap_err().kind(), io::ErrorKind::AddrInUse);
    }

    #[test]
    fn a_renewal_restores_the_length_of_the_listen_queue() {
        let listener = bind_listeners(([127, 0, 0, 1], 0).into(), 1).unwrap().remove(0);
        // This has the effect of an earlier, low `net.core.somaxconn`.
        SockRef::from(&listener).listen(1).unwrap();
        renew_backlog(&listener).unwrap();
        let address = listener.local_addr().unwrap();
        let connect = |_| std::net::TcpStream::connect_timeout(&address, Duration::from_secs(10));
        let _streams: Vec<_> = (0..16).map(connect).map(Result::unwrap).collect();
    }
}
