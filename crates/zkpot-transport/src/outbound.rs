//! The link to one peer: a connection per traffic class and one for relays, which close together.

use std::convert::Infallible;
use std::io::ErrorKind::UnexpectedEof;
use std::io::IoSlice;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{select_ok, try_join_all};
use rand::RngExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use zkpot_consensus::TrafficClass;
use zkpot_ledger::{BootId, PublicKey};

use super::queue::SendQueue;
use super::wire::{
    ConnectionError, HANDSHAKE_TIMEOUT, Hello, Lane, WRITE_TIMEOUT, list_dialer_protocols,
    parse_wire_version, read_value, run_with_timeout, set_user_timeout, write_value,
};
use super::{Context, Peer};
use crate::ByteStream;
use crate::handshake_slots::Direction;
use crate::relay::{RELAY_WIRE_VERSION, send_pieces};

/// A starting validator dials one peer per this time on average. Each costs eight handshakes, which
/// all at once would delay the receipts of the running validators. See `journal/flooding.md`.
const FIRST_DIAL_INTERVAL: Duration = Duration::from_millis(10);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(25);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// The most further IP addresses of a host that one failed handshake leads to.
const MAX_OTHER_ADDRESS_COUNT: usize = 7;
/// The most buffers in one vectored write.
const MAX_SLICE_COUNT: usize = 256;

pub(crate) type Connection = TlsStream<Box<dyn ByteStream>>;

/// Keeps the link to `peer` connected until the task is aborted.
pub(crate) async fn maintain_link(context: Arc<Context>, peer: Arc<Peer>) {
    let mut tls_config =
        zkpot_tls::create_client_config(Some(&context.identity), peer.public_key.0);
    tls_config.alpn_protocols = list_dialer_protocols(context.public_key);
    let connector = TlsConnector::from(Arc::new(tls_config));
    let mut delay = MIN_RECONNECT_DELAY;
    let mut last_error = String::new();
    let peer_count = u32::try_from(context.peers.read().len()).unwrap_or(u32::MAX);
    let first_delay = (FIRST_DIAL_INTERVAL * peer_count).mul_f64(rand::rng().random());
    let _ = tokio::time::timeout(first_delay, peer.accepted.notified()).await;
    loop {
        let addresses = Vec::from_iter(peer.addresses.borrow().clone());
        match open_link(&context, &peer, &addresses, &connector).await {
            Ok((address, connections)) => {
                run_link(&context, &peer, address, connections, &connector).await;
                delay = MIN_RECONNECT_DELAY;
                last_error.clear();
            }
            Err(error) if error.to_string() != last_error => {
                tracing::info!(peer = peer.get_name(), address = addresses.join(", "), %error, "cannot connect");
                last_error = error.to_string();
            }
            Err(_) => {}
        }
        // A connection from the peer shows that it is reachable again, which ends the backoff.
        tokio::time::sleep(MIN_RECONNECT_DELAY).await;
        let backoff = (delay - MIN_RECONNECT_DELAY).mul_f64(rand::rng().random_range(0.5..1.0));
        let _ = tokio::time::timeout(backoff, peer.accepted.notified()).await;
        delay = MAX_RECONNECT_DELAY.min(delay * 2);
    }
}

/// Returns the first of `addresses` at which the peer proves its key, and a connection for each class.
async fn open_link<'a>(
    context: &Context,
    peer: &Peer,
    addresses: &'a [String],
    connector: &TlsConnector,
) -> Result<(&'a str, Vec<(Connection, BootId)>), ConnectionError> {
    let (address, mut first_connection) = if let [address] = addresses {
        (address, None)
    } else {
        let mut attempts = Vec::new();
        for address in addresses {
            let connection = connect_tls(context, peer.public_key, address, connector);
            attempts
                .push(Box::pin(async move { connection.await.map(|each| (address, Some(each))) }));
        }
        // Only a `Hello` replaces a connection, so two addresses of one process do not interfere.
        select_ok(attempts).await?.0
    };
    let mut connections = Vec::new();
    for class in TrafficClass::ALL {
        let opened = first_connection.take();
        connections.push(async move {
            let connection = match opened {
                Some(connection) => connection,
                None => connect_tls(context, peer.public_key, address, connector).await?,
            };
            send_hello(context, connection, Lane::Messages(class)).await
        });
    }
    Ok((address, try_join_all(connections).await?))
}

/// Returns the connection and the peer's boot id.
pub(crate) async fn send_hello(
    context: &Context,
    mut connection: Connection,
    lane: Lane,
) -> Result<(Connection, BootId), ConnectionError> {
    run_with_timeout("handshake", HANDSHAKE_TIMEOUT, async {
        parse_wire_version(connection.get_ref().1.alpn_protocol())?;
        let hello = Hello { genesis_hash: context.genesis_hash, boot_id: context.boot_id, lane };
        write_value(&mut connection, hello).await?;
        let boot_id = read_value(&mut connection, size_of::<BootId>()).await?;
        Ok((connection, boot_id))
    })
    .await
}

/// The connection begins with the ClientHello, so a load balancer can route it.
pub(crate) async fn connect_tls(
    context: &Context,
    peer_key: PublicKey,
    address: &str,
    connector: &TlsConnector,
) -> Result<Connection, ConnectionError> {
    connect_configured(context, peer_key, address, connector, |_| {}).await
}

/// Like [`connect_tls`], but calls `configure_socket` before the handshake.
pub(crate) async fn connect_configured(
    context: &Context,
    peer_key: PublicKey,
    address: &str,
    connector: &TlsConnector,
    configure_socket: fn(&TcpStream),
) -> Result<Connection, ConnectionError> {
    let (host, _) = address.rsplit_once(':').unwrap_or_default();
    let complete_handshake = |stream: TcpStream| async move {
        set_user_timeout(&stream, WRITE_TIMEOUT)?;
        configure_socket(&stream);
        let peer_address = stream.peer_addr()?.ip();
        let stream = context.decorate_stream(peer_key, stream);
        run_with_timeout("handshake", HANDSHAKE_TIMEOUT, async {
            let connection = connector.connect(zkpot_tls::derive_server_name(host), stream).await?;
            context.handshake_slots.record_peer(peer_key, Direction::Outbound, peer_address);
            Ok(connection)
        })
        .await
    };
    let resolve_host = async { Vec::from_iter(lookup_host(address).await.into_iter().flatten()) };
    try_host_addresses(zkpot_tls::connect_tcp(address).await?, resolve_host, complete_handshake)
        .await
}

/// Returns the first handshake that succeeds: on `stream`, or else at another IP address of its host,
/// because a stale one may still accept TCP. Otherwise it returns the failure on `stream`.
async fn try_host_addresses<T, F: Future<Output = Result<T, ConnectionError>>>(
    stream: TcpStream,
    resolve_host: impl Future<Output = Vec<SocketAddr>>,
    complete_handshake: impl Fn(TcpStream) -> F,
) -> Result<T, ConnectionError> {
    let first_address = stream.peer_addr().ok();
    let error = match complete_handshake(stream).await {
        Ok(connection) => return Ok(connection),
        Err(error) => error,
    };
    let mut addresses = resolve_host.await;
    addresses.retain(|address| first_address.is_some_and(|first| first != *address));
    for address in addresses.into_iter().take(MAX_OTHER_ADDRESS_COUNT) {
        if let Ok(stream) = zkpot_tls::connect_tcp(&address.to_string()).await
            && let Ok(connection) = complete_handshake(stream).await
        {
            return Ok(connection);
        }
    }
    Err(error)
}

/// Sends the queued frames until a connection fails.
async fn run_link(
    context: &Arc<Context>,
    peer: &Arc<Peer>,
    address: &str,
    connections: Vec<(Connection, BootId)>,
    connector: &TlsConnector,
) {
    let boot_id = connections[0].1;
    let mut accepted_boot_id = peer.accepted_boot_id.subscribe();
    let protocols = connections.iter().map(|(stream, _)| stream.get_ref().1.alpn_protocol());
    let wire_version = protocols.flat_map(parse_wire_version).min();
    peer.queues.iter().for_each(|queue| queue.reset(wire_version));
    let has_relay = wire_version >= Some(RELAY_WIRE_VERSION);
    peer.piece_queue.reset(has_relay);
    tracing::info!(peer = peer.get_name(), address, wire_version, "connected");
    peer.report_connection(context);

    let run_connection = async |((connection, _), queue): ((Connection, _), &SendQueue)| {
        let (reader, writer) = tokio::io::split(connection);
        tokio::select! {
            result = write_frames(context, peer, queue, writer) => result,
            error = wait_for_close(reader) => Err(error),
        }
    };
    // A machine that lost power has closed nothing, so its next start is the first sign.
    let wait_for_restart = async {
        while accepted_boot_id.changed().await.is_ok()
            && *accepted_boot_id.borrow_and_update() == Some(boot_id)
        {}
    };
    let mut addresses = peer.addresses.subscribe();
    let wait_for_move = async { drop(addresses.wait_for(|all| !all.contains(address)).await) };
    let lanes = try_join_all(connections.into_iter().zip(&peer.queues).map(run_connection));
    let error = tokio::select! {
        Err(error) = lanes => error,
        // It opens only now, because a peer of an earlier version would report it as refused.
        Err(error) = send_pieces(context, peer, address, connector), if has_relay => error,
        () = wait_for_restart => ConnectionError::Restarted,
        () = wait_for_move => ConnectionError::Moved,
        () = peer.unreachable.notified() => ConnectionError::Unreachable,
    };

    peer.queues.iter().for_each(|queue| queue.reset(None));
    peer.piece_queue.reset(false);
    tracing::warn!(peer = peer.get_name(), %error, "disconnected");
    context.metrics.disconnects.inc();
    context.handler.handle_disconnection(peer.public_key);
}

/// The listener sends nothing after the handshake, so any result of a read ends the connection.
async fn wait_for_close(mut reader: impl AsyncRead + Unpin) -> ConnectionError {
    read_byte(&mut reader).await.err().unwrap_or(ConnectionError::WrongProtocol)
}

pub(crate) async fn read_byte(
    reader: &mut (impl AsyncRead + Unpin),
) -> Result<u8, ConnectionError> {
    match reader.read_u8().await {
        Err(error) if error.kind() == UnexpectedEof => Err(ConnectionError::Closed),
        result => Ok(result?),
    }
}

async fn write_frames(
    context: &Context,
    peer: &Peer,
    queue: &SendQueue,
    mut writer: impl AsyncWrite + Unpin,
) -> Result<Infallible, ConnectionError> {
    loop {
        let frames = queue.take_batch().await;
        write_batch(&mut writer, &frames).await?;
        let byte_count = frames.iter().map(Bytes::len).sum();
        context.metrics.sent_bytes.inc_by(byte_count as u64);
        if queue.complete_batch(byte_count) {
            peer.report_connection(context);
        }
    }
}

/// Returns once the kernel has all of `frames`.
pub(crate) async fn write_batch(
    writer: &mut (impl AsyncWrite + Unpin),
    frames: &[Bytes],
) -> Result<(), ConnectionError> {
    for chunk in frames.chunks(MAX_SLICE_COUNT) {
        write_chunk(writer, chunk).await?;
    }
    run_with_timeout("write", WRITE_TIMEOUT, async { Ok(writer.flush().await?) }).await
}

/// Writes several frames with as few TLS records and system calls as possible.
async fn write_chunk(
    writer: &mut (impl AsyncWrite + Unpin),
    frames: &[Bytes],
) -> Result<(), ConnectionError> {
    let mut slices: Vec<_> = frames.iter().map(|frame| IoSlice::new(frame)).collect();
    let mut unwritten = &mut slices[..];
    while !unwritten.is_empty() {
        let write = async { Ok(writer.write_vectored(unwritten).await?) };
        match run_with_timeout("write", WRITE_TIMEOUT, write).await? {
            0 => return Err(ConnectionError::Closed),
            length => IoSlice::advance_slices(&mut unwritten, length),
        }
    }
    Ok(())
}

/// Returns a connector for `alpn_protocol` that authenticates only `peer_key`.
pub(crate) fn create_anonymous_connector(
    peer_key: PublicKey,
    alpn_protocol: &[u8],
) -> TlsConnector {
    let mut tls_config = zkpot_tls::create_client_config(None, peer_key.0);
    tls_config.alpn_protocols = vec![alpn_protocol.to_vec()];
    TlsConnector::from(Arc::new(tls_config))
}

/// Connects to the first address at which `peer` proves its key.
pub(crate) async fn connect_anonymously(
    context: &Context,
    peer: &Peer,
    connector: &TlsConnector,
) -> Result<Connection, ConnectionError> {
    let addresses = peer.addresses.borrow().clone();
    let mut attempts = Vec::new();
    for address in &addresses {
        attempts.push(Box::pin(connect_tls(context, peer.public_key, address, connector)));
    }
    Ok(select_ok(attempts).await?.0)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn tries_the_other_addresses_of_a_host_after_a_failed_handshake() {
        let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        let complete_handshake = |stream: TcpStream| async move {
            let address = stream.peer_addr()?;
            (address == addresses[2]).then_some(address).ok_or(ConnectionError::WrongProtocol)
        };
        for (count, expected) in [(2, None), (3, Some(addresses[2]))] {
            let stream = TcpStream::connect(addresses[0]).await.unwrap();
            let resolve_host = async { addresses[..count].to_vec() };
            assert_eq!(
                try_host_addresses(stream, resolve_host, complete_handshake).await.ok(),
                expected
            );
        }
    }
}
