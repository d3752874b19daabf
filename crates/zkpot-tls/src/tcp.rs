//! The TCP connection beneath a handshake.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::timeout;

/// The timeout of each address. It is short because the kernel doubles the interval between its
/// retransmissions, so a new attempt succeeds sooner after a partition.
const ADDRESS_TIMEOUT: Duration = Duration::from_secs(3);
/// The most sockets that one host name can occupy.
const MAX_CONCURRENT_ADDRESS_COUNT: usize = 8;

/// Connects to `address`, a `host:port`, and disables Nagle's algorithm.
///
/// The host's IP addresses are tried concurrently, so an unreachable one costs no time. Only the
/// system resolver limits the duration of the name look-up: a caller that applies a shorter timeout
/// never connects while the first name server is down.
pub async fn connect_tcp(address: &str) -> io::Result<TcpStream> {
    connect_after_lookup(lookup_host(address)).await
}

async fn connect_after_lookup(
    lookup: impl Future<Output = io::Result<impl IntoIterator<Item = SocketAddr>>>,
) -> io::Result<TcpStream> {
    let addresses: Vec<_> = lookup.await?.into_iter().collect();
    let mut attempts =
        stream::iter(addresses).map(connect_address).buffer_unordered(MAX_CONCURRENT_ADDRESS_COUNT);
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host has no IP address");
    while let Some(result) = attempts.next().await {
        match result {
            Ok(stream) => return Ok(stream),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

async fn connect_address(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    // The client speaks first, so its first bytes can carry the last ACK of the TCP handshake.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&socket).set_tcp_quickack(false);
    timeout(ADDRESS_TIMEOUT, socket.connect(address)).await.map_err(|_| {
        let message = format!("{address} did not answer within {ADDRESS_TIMEOUT:?}");
        io::Error::new(io::ErrorKind::TimedOut, message)
    })?
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::net::TcpListener;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Returns a listener whose queue is full, so that Linux drops further connection attempts.
    async fn bind_unresponsive_listener() -> (SocketAddr, TcpListener, TcpStream) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(0).unwrap();
        let address = listener.local_addr().unwrap();
        (address, listener, TcpStream::connect(address).await.unwrap())
    }

    #[tokio::test]
    async fn connects_without_waiting_for_an_unresponsive_first_address() {
        let (unresponsive_address, _listener, _stream) = bind_unresponsive_listener().await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (expected, start_time) = (listener.local_addr().unwrap(), Instant::now());
        let stream = connect_after_lookup(async { Ok([unresponsive_address, expected]) }).await;
        assert_eq!(stream.unwrap().peer_addr().unwrap(), expected);
        assert!(start_time.elapsed() < ADDRESS_TIMEOUT);
    }

    #[tokio::test]
    async fn connects_after_a_lookup_that_exceeds_the_address_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let lookup = async {
            sleep(ADDRESS_TIMEOUT + Duration::from_millis(100)).await;
            Ok([listener.local_addr()?])
        };
        assert!(connect_after_lookup(lookup).await.unwrap().nodelay().unwrap());
    }

    #[tokio::test]
    async fn times_out_if_no_address_answers() {
        let (address, _listener, _stream) = bind_unresponsive_listener().await;
        let error = connect_tcp(&address.to_string()).await.unwrap_err();
        assert_eq!(error.to_string(), format!("{address} did not answer within 3s"));
    }
}
