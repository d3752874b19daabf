//! Links over loopback TCP, to correct peers and to hand-driven faulty ones.

mod load_balancers;
mod relay;

use std::io;
use std::sync::mpsc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;
use tokio::sync::OwnedSemaphorePermit;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::io::{ReaderStream, StreamReader};
use zkpot_consensus::{Event, Message};
use zkpot_devnet::PortLease;
use zkpot_devnet::testing::wait_for_value;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Piece, RelayId};

use super::wire::{Hello, KEEPALIVE_TIMEOUT, list_dialer_protocols, read_value, write_value};
use super::*;
use crate::listener::bind_listener;

/// The limit on every wait. A passing test never reaches it.
const TIMEOUT: Duration = Duration::from_secs(60);
const GENESIS_HASH: ConfigurationHash = ConfigurationHash([7; 32]);
const CONTROL_HELLO: Hello = Hello {
    genesis_hash: GENESIS_HASH,
    boot_id: BootId([0; 16]),
    lane: Lane::Messages(TrafficClass::Control),
};
const PROXY_ADDRESS: &str = "127.0.0.2";

fn create_identity(index: u8) -> Identity {
    Identity::from_seed(&[index; 32])
}

fn get_key(index: u8) -> PublicKey {
    PublicKey(create_identity(index).get_public_key())
}

#[track_caller]
fn wait_until(mut is_met: impl FnMut() -> bool) {
    wait_for_value("the condition is met", TIMEOUT, || is_met().then_some(()));
}

/// An event of the replica, with its share of the receive window.
struct Envelope {
    event: Event,
    permit: Option<OwnedSemaphorePermit>,
}

/// Passes the replica's events and the pieces to the test, and drops all other messages.
struct RecordingHandler(mpsc::Sender<Envelope>, mpsc::Sender<PieceGroup>);

/// The pieces of one delivery, with their sender.
type PieceGroup = (PublicKey, Vec<(RelayId, Piece)>);

impl MessageHandler for RecordingHandler {
    fn handle_consensus_messages(
        &self,
        peer: PublicKey,
        deliveries: Vec<ConsensusDelivery>,
        _: bool,
        _: &dyn Fn(Duration),
    ) {
        for ConsensusDelivery { message, permit, .. } in deliveries {
            let _ = self
                .0
                .send(Envelope { event: Event::Message(peer, message), permit: Some(permit) });
        }
    }

    fn handle_benchmark_message(&self, _: PublicKey, _: BenchmarkMessage, _: OwnedSemaphorePermit) {
    }

    fn handle_archive_message(&self, _: PublicKey, _: ArchiveMessage, _: OwnedSemaphorePermit) {}

    fn handle_pieces(&self, peer: PublicKey, pieces: Vec<(RelayId, Piece)>) {
        let _ = self.1.send((peer, pieces));
    }

    fn handle_connection(&self, peer: PublicKey, wire_version: u32) {
        let event = Event::PeerConnected(peer, wire_version);
        let _ = self.0.send(Envelope { event, permit: None });
    }

    fn handle_disconnection(&self, peer: PublicKey) {
        let _ = self.0.send(Envelope { event: Event::PeerDisconnected(peer), permit: None });
    }
}

/// A transport whose events the test receives. Dropping it closes its sockets.
struct TestPeer {
    transport: Transport,
    envelopes: mpsc::Receiver<Envelope>,
    piece_groups: mpsc::Receiver<PieceGroup>,
    runtime: Runtime,
}

/// The ports of validators 0, 1 and 2.
struct TestNetwork([PortLease; 3]);

impl TestNetwork {
    fn new() -> Self {
        Self([(); 3].map(|()| PortLease::acquire_any().unwrap()))
    }

    fn get_address(&self, index: u8) -> SocketAddr {
        ([127, 0, 0, 1], self.0[usize::from(index)].get_port()).into()
    }

    fn list_endpoints(&self, indexes: &[u8]) -> Vec<(PublicKey, PeerEndpoint)> {
        let describe = |&index: &u8| {
            let address = self.get_address(index).to_string();
            (get_key(index), PeerEndpoint { name: index.to_string(), address })
        };
        indexes.iter().map(describe).collect()
    }

    fn start_peer(&self, index: u8, peer_indexes: &[u8]) -> TestPeer {
        self.start_decorated_peer(index, peer_indexes, None)
    }

    fn start_decorated_peer(
        &self,
        index: u8,
        peer_indexes: &[u8],
        stream_decorator: Option<Arc<dyn StreamDecorator>>,
    ) -> TestPeer {
        let peer = self.start_transport(index, stream_decorator);
        peer.transport.set_peers(self.list_endpoints(peer_indexes));
        peer
    }

    fn start_transport(
        &self,
        index: u8,
        stream_decorator: Option<Arc<dyn StreamDecorator>>,
    ) -> TestPeer {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(async { bind_listener(self.get_address(index)).unwrap() });
        let ((sender, envelopes), (piece_sender, piece_groups)) =
            (mpsc::channel(), mpsc::channel());
        let (start_time, handle) = (Instant::now(), runtime.handle().clone());
        let settings = TransportSettings {
            identity: create_identity(index),
            genesis_hash: GENESIS_HASH,
            boot_id: BootId(rand::random()),
            parameters: Parameters::default(),
            handler: Arc::new(RecordingHandler(sender, piece_sender)),
            committee_changes: None,
            fork_detector: None,
            trusted_proxies: vec![PROXY_ADDRESS.to_owned()].try_into().unwrap(),
            stream_decorator,
            get_timestamp: Box::new(move || Timestamp {
                monotonic: start_time.elapsed(),
                wall_ms: 0,
            }),
            spawn_task: Box::new(move |_, task| drop(handle.spawn(task))),
            metrics: TransportMetrics::default(),
            temporary_directory: std::env::temp_dir(),
        };
        let transport = Transport::start(settings, listener);
        TestPeer { transport, envelopes, piece_groups, runtime }
    }

    /// Starts validators 0 and 1, and waits until 0 can send.
    fn start_pair(&self) -> (TestPeer, TestPeer) {
        let pair = (self.start_peer(0, &[1]), self.start_peer(1, &[0]));
        pair.0.wait_for_connection(1);
        pair
    }

    /// Dials validator 0, claiming to be `claimed_index` and holding the key of `actual_index`.
    async fn dial_as(
        &self,
        claimed_index: u8,
        actual_index: u8,
        genesis_hash: ConfigurationHash,
        class: TrafficClass,
    ) -> std::io::Result<TlsStream<TcpStream>> {
        let hello = Hello { genesis_hash, boot_id: BootId([0; 16]), lane: Lane::Messages(class) };
        let stream = TcpStream::connect(self.get_address(0)).await?;
        let protocols = list_dialer_protocols(get_key(claimed_index));
        complete_handshake(stream, actual_index, hello, protocols).await
    }
}

/// Authenticates to validator 0 with the key of validator `index`.
async fn complete_handshake(
    stream: TcpStream,
    index: u8,
    hello: Hello,
    protocols: Vec<Vec<u8>>,
) -> io::Result<TlsStream<TcpStream>> {
    let config = zkpot_tls::create_client_config(Some(&create_identity(index)), get_key(0).0);
    let connector = TlsConnector::from(Arc::new(config));
    let mut connection =
        connector.with_alpn(protocols).connect(zkpot_tls::get_server_name(), stream).await?;
    write_value(&mut connection, hello).await?;
    read_value::<BootId>(&mut connection, size_of::<BootId>()).await?;
    Ok(connection)
}

impl TestPeer {
    /// Skips events until `select` accepts one.
    fn wait_for_event<T>(&self, mut select: impl FnMut(Event) -> Option<T>) -> T {
        let mut events = std::iter::repeat_with(|| self.envelopes.recv_timeout(TIMEOUT).unwrap());
        events.find_map(|envelope| select(envelope.event)).unwrap()
    }

    fn wait_for_connection(&self, index: u8) {
        let key = get_key(index);
        self.wait_for_event(|e| {
            matches!(e, Event::PeerConnected(k, zkpot_consensus::NEWEST_WIRE_VERSION) if k == key)
                .then_some(())
        });
    }

    fn receive_message(&self) -> (PublicKey, Message) {
        self.wait_for_event(|event| match event {
            Event::Message(sender, message) => Some((sender, message)),
            _ => None,
        })
    }

    fn send_to(&self, indexes: &[u8], message: &Message) {
        let recipients: Vec<_> = indexes.iter().copied().map(get_key).collect();
        self.transport.send_message(&recipients, &PeerMessage::Consensus(message.clone()));
    }

    fn get_metrics(&self) -> &TransportMetrics {
        &self.transport.context.metrics
    }
}

fn build_catch_up_message(length: usize) -> Message {
    let proof = Bytes::from(vec![1; length]);
    Message::Transactions(1, vec![TestConsortium::new(1, 1, 1).sign_submission(0, 1, 50, proof)])
}

/// Returns whether validator 0, whose peers are 1 and 2, completes the handshake.
fn is_accepted(claimed_index: u8, actual_index: u8, genesis_hash: ConfigurationHash) -> bool {
    let network = TestNetwork::new();
    let listener = network.start_peer(0, &[1, 2]);
    listener
        .runtime
        .block_on(network.dial_as(claimed_index, actual_index, genesis_hash, TrafficClass::Control))
        .is_ok()
}

/// Asserts that validator 0 closes a control connection after `bytes`, and delivers no message.
fn assert_closes_after(bytes: &[u8]) {
    let network = TestNetwork::new();
    let listener = network.start_peer(0, &[1]);
    listener.runtime.block_on(async {
        let mut connection =
            network.dial_as(1, 1, GENESIS_HASH, TrafficClass::Control).await.unwrap();
        connection.write_all(bytes).await.unwrap();
        assert!(tokio::time::timeout(TIMEOUT, connection.read_u8()).await.unwrap().is_err());
    });
    assert!(listener.envelopes.try_recv().is_err());
}

#[test]
fn delivers_messages_in_order_with_the_authenticated_sender() {
    let network = TestNetwork::new();
    let (sender, receiver) = network.start_pair();
    let messages: Vec<_> = (0..2_000).map(Message::RecordRequest).collect();
    messages.iter().for_each(|message| sender.send_to(&[1], message));
    for message in messages {
        assert_eq!(receiver.receive_message(), (get_key(0), message));
    }
}

#[test]
fn delivers_a_frame_that_is_longer_than_the_queue_and_the_window() {
    let network = TestNetwork::new();
    let (sender, receiver) = network.start_pair();
    let message = build_catch_up_message(12 << 20);
    sender.send_to(&[1], &message);
    assert!(receiver.receive_message().1 == message);
}

#[test]
fn a_peer_that_withholds_a_large_frame_does_not_block_that_of_another() {
    let network = TestNetwork::new();
    let receiver = network.start_peer(0, &[1, 2]);
    let _stalled_connection = receiver.runtime.block_on(async {
        let class = TrafficClass::CatchUp;
        let mut connection = network.dial_as(2, 2, GENESIS_HASH, class).await.unwrap();
        connection.write_u32_le(class.get_max_message_length() as u32).await.unwrap();
        // This exceeds the sockets' buffers, so the receiver has begun to read the frame.
        connection.write_all(&vec![0; 32 << 20]).await.unwrap();
        connection
    });
    assert_eq!(
        [1, 2].map(|index| receiver.transport.is_receiving_catch_up(&get_key(index))),
        [false, true]
    );
    let sender = network.start_peer(1, &[0]);
    sender.wait_for_connection(0);
    let message = build_catch_up_message(5 << 20);
    sender.send_to(&[0], &message);
    assert!(receiver.receive_message().1 == message);
}

#[test]
fn peers_that_withhold_smaller_frames_do_not_evict_a_large_one() {
    const FAULTY_INDEXES: [u8; 9] = [2, 3, 4, 5, 6, 7, 8, 9, 10];
    let network = TestNetwork::new();
    let receiver = network.start_peer(0, &[]);
    let mut endpoints = network.list_endpoints(&[1, 2]);
    let (_, faulty_endpoint) = endpoints.pop().unwrap();
    endpoints.extend(FAULTY_INDEXES.map(|index| (get_key(index), faulty_endpoint.clone())));
    receiver.transport.set_peers(endpoints);
    let withhold_frame = async |index, class| {
        let mut connection = network.dial_as(index, index, GENESIS_HASH, class).await.unwrap();
        connection.write_u32_le(28 << 20).await.unwrap();
        // This exceeds the sockets' buffers, so the receiver has begun to read the frame.
        connection.write_all(&vec![0; 12 << 20]).await.unwrap();
        connection
    };
    let _stalled_connections = FAULTY_INDEXES.map(|index| {
        [TrafficClass::Bulk, TrafficClass::CatchUp]
            .map(|class| receiver.runtime.block_on(withhold_frame(index, class)))
    });
    let sender = network.start_peer(1, &[0]);
    sender.wait_for_connection(0);
    let message = build_catch_up_message(30 << 20);
    sender.send_to(&[0], &message);
    assert!(receiver.receive_message().1 == message);
}

#[test]
fn accepts_a_listed_peer() {
    assert!(is_accepted(1, 1, GENESIS_HASH));
}

#[test]
fn rejects_an_unlisted_key() {
    assert!(!is_accepted(9, 9, GENESIS_HASH));
}

#[test]
fn rejects_an_unlisted_key_that_claims_to_be_a_peer() {
    assert!(!is_accepted(1, 9, GENESIS_HASH));
}

#[test]
fn rejects_a_peer_that_claims_to_be_another_peer() {
    assert!(!is_accepted(1, 2, GENESIS_HASH));
}

#[test]
fn rejects_a_peer_of_another_chain() {
    assert!(!is_accepted(1, 1, ConfigurationHash([8; 32])));
}

/// A validator listens before it has set its peers.
#[test]
fn refuses_no_connection_before_it_knows_its_peers() {
    let network = TestNetwork::new();
    let (receiver, sender) = (network.start_transport(1, None), network.start_peer(0, &[1]));
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(receiver.get_metrics().refused_connections.get(), 0, "refused before set_peers");
    receiver.transport.set_peers(network.list_endpoints(&[0]));
    sender.wait_for_connection(1);
}

#[test]
fn sends_nothing_to_a_listener_with_another_key() {
    let network = TestNetwork::new();
    let (sender, impostor) = (network.start_peer(0, &[]), network.start_peer(2, &[0]));
    let address = network.get_address(2).to_string();
    sender.transport.set_peers([(get_key(1), PeerEndpoint { name: "1".into(), address })].into());
    wait_until(|| impostor.get_metrics().refused_connections.get() > 3);
    assert!(sender.envelopes.try_recv().is_err());
}

#[test]
fn closes_a_connection_that_announces_an_oversized_frame() {
    let length = TrafficClass::Control.get_max_message_length() as u32 + 2;
    assert_closes_after(&length.to_le_bytes());
}

#[test]
fn closes_a_connection_that_sends_an_undecodable_frame() {
    assert_closes_after(&[2, 0, 0, 0, 0xff, 0xff]);
}

#[test]
fn accepts_only_the_supported_wire_versions() {
    let network = TestNetwork::new();
    let listener = network.start_peer(0, &[1]);
    for (protocol, expected) in
        [("zkpot/4", false), ("zkpot/5", true), ("zkpot/6", true), ("zkpot/99", false)]
    {
        let protocols = vec![protocol.into(), format!("zkpot-peer/{}", get_key(1)).into()];
        let result = listener.runtime.block_on(async {
            let stream = TcpStream::connect(network.get_address(0)).await?;
            complete_handshake(stream, 1, CONTROL_HELLO, protocols).await
        });
        assert_eq!(result.is_ok(), expected, "{protocol}");
    }
}

#[test]
fn a_queue_skips_the_frames_of_a_later_wire_version_than_its_link_has() {
    let queue = SendQueue::new(TrafficClass::Control);
    queue.reset(Some(5));
    assert!(queue.push_frame(&Bytes::from_static(b"later"), 6));
    assert!(queue.push_frame(&Bytes::from_static(b"current"), 5));
    assert_eq!(futures::executor::block_on(queue.take_batch()), [&b"current"[..]]);
}

#[test]
fn closes_a_connection_that_sends_a_message_of_another_class() {
    assert_closes_after(&PeerMessage::Consensus(build_catch_up_message(1)).encode_frame().unwrap());
}

#[test]
fn reports_a_stopped_peer_and_reconnects_after_its_restart() {
    let network = TestNetwork::new();
    let (sender, receiver) = network.start_pair();
    drop(receiver);
    sender.wait_for_event(|event| matches!(event, Event::PeerDisconnected(_)).then_some(()));
    let receiver = network.start_peer(1, &[0]);
    sender.wait_for_connection(1);
    sender.send_to(&[1], &Message::RecordRequest(5));
    assert_eq!(receiver.receive_message().1, Message::RecordRequest(5));
}

#[test]
fn follows_changes_of_the_peer_set() {
    let network = TestNetwork::new();
    let (first, removed) = network.start_pair();
    removed.wait_for_connection(0);
    let added = network.start_peer(2, &[0]);
    first.transport.set_peers(network.list_endpoints(&[0, 2]));
    removed.wait_for_event(|event| matches!(event, Event::PeerDisconnected(_)).then_some(()));
    added.wait_for_connection(0);
    added.send_to(&[0], &Message::RecordRequest(5));
    assert_eq!(first.receive_message().0, get_key(2));
    wait_until(|| first.get_metrics().refused_connections.get() > 0);
}

/// Validator 1 handles no event, so its receive window, the sockets and the send queue fill up.
#[test]
fn bounds_the_queue_of_a_stalled_peer_and_serves_other_peers_and_classes() {
    let network = TestNetwork::new();
    let (sender, stalled) = network.start_pair();
    let healthy = network.start_peer(2, &[0]);
    sender.transport.set_peers(network.list_endpoints(&[1, 2]));
    sender.wait_for_connection(2);
    let message = build_catch_up_message(1 << 20);
    for _ in 0..64 {
        sender.send_to(&[1, 2], &message);
        assert!(healthy.receive_message().1 == message);
        // The healthy peer's copy counts until its write returns, which can follow its delivery.
        wait_until(|| sender.transport.count_queued_bytes() < 8 << 20);
    }
    assert!(sender.get_metrics().dropped_messages.get() > 0);
    assert!(stalled.get_metrics().received_bytes.get() < 6 << 20);

    // The envelopes that are held here keep the catch-up window closed.
    sender.send_to(&[1], &Message::RecordRequest(5));
    let is_catch_up = |envelope: &Envelope| {
        !matches!(envelope.event, Event::Message(_, Message::RecordRequest(5)))
    };
    let envelopes = std::iter::repeat_with(|| stalled.envelopes.recv_timeout(TIMEOUT).unwrap());
    let held_envelopes: Vec<_> = envelopes.take_while(is_catch_up).collect();

    // A dropped message is followed by a request to resend, once the peer reads again.
    let get_dropped_count = || sender.get_metrics().dropped_messages.get();
    let dropped_count = get_dropped_count();
    while get_dropped_count() == dropped_count {
        while sender.envelopes.try_recv().is_ok() {}
        sender.send_to(&[1], &message);
    }
    drop((held_envelopes, stalled.envelopes));
    sender.wait_for_connection(1);
    assert_eq!(sender.transport.context.metrics.disconnects.get(), 0);
}

#[test]
fn a_peer_over_its_cpu_share_queues_one_message_at_a_time_and_loses_none() {
    let network = TestNetwork::new();
    let (sender, receiver) = network.start_pair();
    receiver.wait_for_connection(0);
    // The share refills while the test runs, so this charges it continually.
    let exceed_share = || receiver.transport.charge_cpu_time(&get_key(0), TIMEOUT);
    exceed_share();
    (0..8).for_each(|round| sender.send_to(&[1], &Message::RecordRequest(round)));
    let mut overlap_count = 0;
    for round in 0..8 {
        let envelope = receiver.envelopes.recv_timeout(TIMEOUT).unwrap();
        let Event::Message(_, message) = &envelope.event else { panic!("no message") };
        assert_eq!(*message, Message::RecordRequest(round));
        let window = envelope.permit.as_ref().unwrap().semaphore();
        overlap_count += usize::from(window.available_permits() > 0);
        exceed_share();
    }
    // Only a stall of this process for a second ends the penalty in between.
    assert!(overlap_count < 4, "{overlap_count} messages left room for another");
}

#[test]
fn keeps_the_link_to_a_peer_that_stops_reading_for_longer_than_the_keepalive_timeout() {
    let network = TestNetwork::new();
    let (sender, _stalled) = network.start_pair();
    let (message, start_time) = (build_catch_up_message(1 << 20), Instant::now());
    while start_time.elapsed() < KEEPALIVE_TIMEOUT + Duration::from_secs(3) {
        sender.send_to(&[1], &message);
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(sender.get_metrics().dropped_messages.get() > 0);
    assert_eq!(sender.get_metrics().disconnects.get(), 0);
}

/// Fails the reads of the first connections on cancellation, as unanswered keepalives do.
struct KeepaliveFault {
    expired: CancellationToken,
    remaining_connection_count: Mutex<usize>,
}

impl StreamDecorator for KeepaliveFault {
    fn decorate_stream(&self, _: PublicKey, stream: Box<dyn ByteStream>) -> Box<dyn ByteStream> {
        let mut remaining_count = self.remaining_connection_count.lock();
        if *remaining_count == 0 {
            return stream;
        }
        *remaining_count -= 1;
        let (reader, writer) = tokio::io::split(stream);
        let chunks = ReaderStream::new(reader).take_until(self.expired.clone().cancelled_owned());
        let chunks = chunks.chain(stream::iter([Err(io::ErrorKind::TimedOut.into())]));
        Box::new(tokio::io::join(StreamReader::new(Box::pin(chunks)), writer))
    }
}

#[test]
fn resets_the_link_when_the_keepalives_of_an_inbound_connection_time_out() {
    let (network, expired) = (TestNetwork::new(), CancellationToken::new());
    let fault = KeepaliveFault { expired: expired.clone(), remaining_connection_count: 1.into() };
    let listener = network.start_decorated_peer(0, &[1], Some(Arc::new(fault)));
    let dial = network.dial_as(1, 1, GENESIS_HASH, TrafficClass::Control);
    let _inbound_connection = listener.runtime.block_on(dial).unwrap();
    // Validator 1 dials an unused port, so it does not replace that connection.
    let receiver = network.start_peer(1, &[]);
    let endpoint = PeerEndpoint { name: "0".into(), address: network.get_address(2).to_string() };
    receiver.transport.set_peers([(get_key(0), endpoint)].into());
    listener.wait_for_connection(1);
    expired.cancel();
    listener.wait_for_event(|event| matches!(event, Event::PeerDisconnected(_)).then_some(()));
}
