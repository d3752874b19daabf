//! Accepts the peers' connections and passes their messages to the handler.

use std::convert::Infallible;
use std::io::ErrorKind::{HostUnreachable, InvalidData, NetworkUnreachable, TimedOut};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::{StartHandshake, TlsStream};
use tokio_util::sync::CancellationToken;
use zkpot_consensus::{Heartbeat, Message, Parameters, Timestamp, TrafficClass};
use zkpot_ledger::PublicKey;
use zkpot_tls::ClientPolicy;
use zkpot_tls::rustls::ServerConfig;

use super::large_frames::read_bytes;
use super::wire::{
    ConnectionError, DIALER_ALPN_PREFIX, HANDSHAKE_TIMEOUT, Hello, Lane, check_frame_length,
    configure_inbound_socket, get_max_frame_length, list_alpn_protocols, parse_wire_version,
    read_value, run_with_timeout, write_value,
};
use super::{Context, Peer, comparison, introduction};
use crate::ByteStream;
use crate::budget::Holder;
use crate::handlers::ConsensusDelivery;
use crate::handshake_slots::Direction;
use crate::listener::accept_connection;
use crate::messages::PeerMessage;
use crate::proxy_protocol::read_proxy_header;
use crate::relay::receive_pieces;

/// The bytes that one connection may have queued for the consensus thread. Then TCP slows the peer.
const RECEIVE_WINDOW: usize = 4 << 20;
/// Every message counts as at least this, so a flood delays other peers by at most 32 messages.
const MIN_MESSAGE_COST: usize = RECEIVE_WINDOW / 32;
/// The most bytes that a network thread decodes or checks at once. They hold under 1,000 signatures.
const MAX_INLINE_LENGTH: usize = 64 << 10;

type Connection = TlsStream<Box<dyn ByteStream>>;

pub(crate) async fn accept_peers(context: Arc<Context>, listener: TcpListener) {
    let policy_context = Arc::clone(&context);
    let is_peer = move |key: &[u8; 32]| policy_context.find_peer(&PublicKey(*key)).is_some();
    let policy = ClientPolicy::Required(Arc::new(is_peer));
    let mut tls_config = zkpot_tls::create_server_config(&context.identity, policy);
    tls_config.alpn_protocols = list_alpn_protocols();
    tls_config.alpn_protocols.push(zkpot_tls::KEY_PROBE_PROTOCOL.into());
    let tls_config = Arc::new(tls_config);
    context.peers_set.notified().await;
    loop {
        let (stream, address) = accept_connection(&listener).await;
        let (holder, reservation) = context.handshake_slots.acquire_slot(address.ip());
        let (context, tls_config) = (Arc::clone(&context), Arc::clone(&tls_config));
        tokio::spawn(async move {
            let source = wait_for_dialer(&context, &stream, address);
            let source = run_with_timeout("handshake", HANDSHAKE_TIMEOUT, source);
            // A health check closes without input, which is no refusal.
            let Some(Ok(address)) = holder.evicted.run_until_cancelled(source).await else {
                return;
            };
            drop(reservation);
            let (holder, reservation) = context.handshake_slots.acquire_slot(address.ip());
            let handshake = accept_handshake(&context, tls_config, &holder, stream);
            let handshake = run_with_timeout("handshake", HANDSHAKE_TIMEOUT, handshake);
            let result = holder.evicted.run_until_cancelled(handshake).await;
            drop(reservation);
            match result {
                Some(Ok(Some((peer, hello, connection)))) => {
                    let slots = &context.handshake_slots;
                    slots.record_peer(peer.public_key, Direction::Inbound, address.ip());
                    serve_connection(&context, &peer, hello, connection).await;
                }
                Some(Err(error)) => context.report_refusal(address, &error),
                Some(Ok(None)) | None => {}
            }
        });
    }
}

/// Waits for the dialer's first byte. Returns `address`, or the source that a trusted proxy names.
async fn wait_for_dialer(
    context: &Context,
    stream: &TcpStream,
    mut address: SocketAddr,
) -> Result<SocketAddr, ConnectionError> {
    if context.trusted_proxies.contains(address.ip()) {
        let source = stream.async_io(Interest::READABLE, || read_proxy_header(stream)).await?;
        address = source.unwrap_or(address);
    }
    peek_byte(stream).await.map(|_| address)
}

async fn peek_byte(stream: &TcpStream) -> Result<u8, ConnectionError> {
    let mut buffer = [0];
    match stream.peek(&mut buffer).await? {
        0 => Err(ConnectionError::Closed),
        _ => Ok(buffer[0]),
    }
}

/// Returns `None` for the connection of an introduction or a comparison.
async fn accept_handshake(
    context: &Context,
    tls_config: Arc<ServerConfig>,
    holder: &Holder,
    stream: TcpStream,
) -> Result<Option<(Arc<Peer>, Hello, Connection)>, ConnectionError> {
    configure_inbound_socket(&stream)?;
    if matches!(peek_byte(&stream).await?, b'P' | b'\r') {
        return Err(ConnectionError::UnexpectedProxyHeader);
    }
    let StartHandshake { accepted, io, .. } =
        LazyConfigAcceptor::new(Default::default(), stream).await?;
    let is_offered = |protocol: &[u8]| {
        accepted.client_hello().alpn().is_some_and(|mut names| names.any(|name| name == protocol))
    };
    if is_offered(zkpot_tls::KEY_PROBE_PROTOCOL) {
        // The handshake proves this validator's key before it fails for lack of a peer's.
        let _ = StartHandshake::from_parts(accepted, io).into_stream(tls_config).await;
        return Ok(None);
    }
    if is_offered(introduction::ALPN_PROTOCOL) {
        if let Some(changes) = context.committee_changes.clone().filter(|c| c.is_accepting()) {
            let handshake = StartHandshake::from_parts(accepted, io);
            context.introductions.accept_introduction(changes, holder, handshake).await?;
        }
        return Ok(None);
    }
    if is_offered(comparison::ALPN_PROTOCOL) {
        let handshake = StartHandshake::from_parts(accepted, io);
        return context.comparisons.accept_comparison(context, handshake).await.map(|()| None);
    }
    let key = zkpot_tls::parse_alpn_value(&accepted.client_hello(), DIALER_ALPN_PREFIX)
        .ok_or(ConnectionError::WrongProtocol)?;
    let peer = context.find_peer(&key).ok_or(ConnectionError::UnknownPeer(key))?;
    let handshake = StartHandshake::from_parts(accepted, context.decorate_stream(key, io));
    let mut connection = handshake.into_stream(tls_config).await?;
    if zkpot_tls::get_peer_key(connection.get_ref().1) != Some(key.0) {
        return Err(ConnectionError::WrongKey(key));
    }
    parse_wire_version(connection.get_ref().1.alpn_protocol())?;
    let hello: Hello = read_value(&mut connection, Hello::LENGTH).await?;
    let (expected, actual) = (context.genesis_hash, hello.genesis_hash);
    if actual != expected {
        return Err(ConnectionError::WrongGenesis { expected, actual });
    }
    write_value(&mut connection, context.boot_id).await?;
    Ok(Some((peer, hello, connection)))
}

/// Reads frames until the connection fails, is replaced, or its peer is removed.
async fn serve_connection(
    context: &Arc<Context>,
    peer: &Arc<Peer>,
    hello: Hello,
    connection: Connection,
) {
    let closed = peer.removed.child_token();
    let lane = &peer.inbound_lanes[hello.lane.get_index()];
    std::mem::replace(&mut *lane.closed.lock(), closed.clone()).cancel();
    let _close_guard = closed.clone().drop_guard();
    if peer.boot_history.lock().record_connection(hello.boot_id, context.get_monotonic_time()) {
        tracing::error!(peer = peer.get_name(), "two processes use this peer's key");
    }
    peer.accepted_boot_id.send_replace(Some(hello.boot_id));
    peer.accepted.notify_one();
    let read = async {
        match hello.lane {
            Lane::Messages(class) => read_frames(context, peer, class, connection).await,
            Lane::Relay => receive_pieces(context, peer, connection).await,
        }
    };
    match closed.run_until_cancelled(read).await {
        // The dialer sees the close, reconnects and resends.
        Some(Err(ConnectionError::Io(error))) if error.kind() != InvalidData => {
            tracing::debug!(peer = peer.get_name(), %error, "inbound connection closed");
            // Linux reports the last ICMP error, if there was one, instead of the timeout.
            if matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable) {
                peer.unreachable.notify_waiters();
            }
        }
        Some(Err(error)) => tracing::warn!(peer = peer.get_name(), %error, "closing a connection"),
        None => {}
    }
}

/// The receiving side of one lane, across the peer's connections.
pub(crate) struct InboundLane {
    window: Arc<Semaphore>,
    /// Closes the current connection.
    closed: parking_lot::Mutex<CancellationToken>,
    /// Has another reference while a frame has partly arrived.
    receptions: Arc<()>,
}

impl InboundLane {
    pub fn new() -> Self {
        let closed = CancellationToken::new();
        closed.cancel();
        Self {
            window: Arc::new(Semaphore::new(RECEIVE_WINDOW)),
            closed: closed.into(),
            receptions: Arc::default(),
        }
    }

    pub fn is_receiving(&self) -> bool {
        Arc::strong_count(&self.receptions) > 1
    }

    pub fn is_open(&self) -> bool {
        !self.closed.lock().is_cancelled()
    }
}

/// The last heartbeat on a connection, with its time of arrival.
#[derive(Default)]
struct HeartbeatFilter(Option<(Heartbeat, Duration)>);

impl HeartbeatFilter {
    /// Returns whether `message` repeats the last heartbeat, and too soon to end a suspicion.
    fn check_repetition(
        &mut self,
        message: &Message,
        now: Duration,
        parameters: &Parameters,
    ) -> bool {
        let Message::Heartbeat(heartbeat) = message else { return false };
        let Parameters { heartbeat_interval, missed_heartbeat_limit, .. } = *parameters;
        self.0.replace((*heartbeat, now)).is_some_and(|(previous, arrived_at)| {
            heartbeat.is_repetition(&previous)
                && now < arrived_at + heartbeat_interval * missed_heartbeat_limit
        })
    }
}

/// A decoded frame, with its share of the connection's receive window.
struct Received {
    message: PeerMessage,
    length: usize,
    arrival_time: Timestamp,
    permit: OwnedSemaphorePermit,
}

async fn read_frames(
    context: &Arc<Context>,
    peer: &Arc<Peer>,
    class: TrafficClass,
    connection: Connection,
) -> Result<Infallible, ConnectionError> {
    let frames = stream::try_unfold(connection, |mut connection| async move {
        let frame = read_frame(context, peer, class, &mut connection).await?;
        Ok::<_, ConnectionError>(Some((frame, connection)))
    });
    let mut batches = frames.try_ready_chunks(RECEIVE_WINDOW / MIN_MESSAGE_COST).boxed();
    let mut heartbeats = HeartbeatFilter::default();
    while let Some(batch) = batches.try_next().await.map_err(|error| error.1)? {
        let (mut deliveries, mut batch_length, mut is_urgent) = (Vec::new(), 0, false);
        for Received { message, length, arrival_time, permit } in batch {
            let message = match message {
                _ if !peer.get_roles().may_receive(&message) => continue,
                PeerMessage::Archive(message) => {
                    context.handler.handle_archive_message(peer.public_key, message, permit);
                    continue;
                }
                PeerMessage::Consensus(message) => message,
                PeerMessage::Benchmark(message) => {
                    context.handler.handle_benchmark_message(peer.public_key, message, permit);
                    continue;
                }
            };
            let now = arrival_time.monotonic;
            // A deferred message keeps its permit, which must not be the whole window.
            is_urgent |= !heartbeats.check_repetition(&message, now, &context.parameters)
                || permit.num_permits() == RECEIVE_WINDOW;
            batch_length += length;
            deliveries.push(ConsensusDelivery { message, arrival_time, permit });
        }
        let (context, peer) = (Arc::clone(context), Arc::clone(peer));
        let deliver = move || {
            let charge = |time| peer.cpu_share.charge_time(time, context.get_monotonic_time());
            context.handler.handle_consensus_messages(
                peer.public_key,
                deliveries,
                is_urgent,
                &charge,
            );
        };
        run_sized_job(batch_length, deliver).await?;
        tokio::task::yield_now().await;
    }
    Err(ConnectionError::Closed)
}

async fn read_frame(
    context: &Context,
    peer: &Peer,
    class: TrafficClass,
    connection: &mut Connection,
) -> Result<Received, ConnectionError> {
    let length = connection.read_u32_le().await? as usize;
    check_frame_length(length, get_max_frame_length(class))?;
    let is_over_share = peer.cpu_share.is_exceeded(context.get_monotonic_time());
    let min_cost = if is_over_share { RECEIVE_WINDOW } else { MIN_MESSAGE_COST };
    let cost = length.clamp(min_cost, RECEIVE_WINDOW) as u32;
    let lane = &peer.inbound_lanes[class as usize];
    let window = Arc::clone(&lane.window);
    let permit = window.acquire_many_owned(cost).await.expect("the window is never closed");
    let reception = Arc::clone(&lane.receptions);
    let (frame, _memory_permit) = if length > RECEIVE_WINDOW {
        let (frame, permit) = context.large_frames.receive_frame(connection, length).await?;
        (frame, Some(permit))
    } else {
        (read_bytes(connection, length).await?, None)
    };
    drop(reception);
    let arrival_time = (context.get_timestamp)();
    context.metrics.received_bytes.inc_by((size_of::<u32>() + length) as u64);
    let message: PeerMessage = run_sized_job(length, move || borsh::from_slice(&frame)).await??;
    if message.get_class() != class {
        return Err(ConnectionError::WrongProtocol);
    }
    Ok(Received { message, length, arrival_time, permit })
}

/// Runs `job`, which processes `length` bytes, on another thread if it could delay a vote.
async fn run_sized_job<T: Send + 'static>(
    length: usize,
    job: impl FnOnce() -> T + Send + 'static,
) -> std::io::Result<T> {
    if length <= MAX_INLINE_LENGTH {
        return Ok(job());
    }
    Ok(tokio::task::spawn_blocking(job).await?)
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::BootId;

    use super::*;

    #[test]
    fn only_a_timely_unchanged_heartbeat_is_a_repetition() {
        let mut filter = HeartbeatFilter::default();
        let arrivals = [(0, 1), (250, 1), (500, 2), (750, 2), (1_500, 2), (1_750, 2)];
        let actual = arrivals.map(|(time_ms, final_round)| {
            let message = Message::Heartbeat(Heartbeat {
                boot_id: BootId([1; 16]),
                sequence_number: time_ms,
                link_epoch: 1,
                final_round,
                backfilled_round: 0,
                is_unable_to_sign: false,
                is_receiving: true,
                sent_at_us: 1_000 * time_ms,
                echo: None,
            });
            filter.check_repetition(
                &message,
                Duration::from_millis(time_ms),
                &Parameters::default(),
            )
        });
        assert_eq!(actual, [false, true, false, true, false, true]);
    }
}
