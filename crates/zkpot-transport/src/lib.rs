//! Authenticated, encrypted links between validators.
//!
//! A validator dials each peer once per [`TrafficClass`] and once for relayed pieces, and sends only on the
//! connections that it dialed, so a vote never waits behind a proof, nor a proof behind catch-up. Sending never
//! blocks: a frame for a peer that is down or slow is dropped, and [`MessageHandler::handle_connection`] later
//! makes the replica send what still matters. See `journal/transport.md`.

mod boot_history;
pub mod budget;
mod comparison;
mod cpu_share;
mod handlers;
mod handshake_slots;
mod inbound;
mod introduction;
mod large_frames;
pub mod listener;
mod messages;
mod outbound;
mod proxy_protocol;
mod queue;
mod relay;
mod stream;
#[cfg(test)]
mod tests;
mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::counter::Counter;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;
use zkpot_consensus::{Message, Parameters, Timestamp, TrafficClass, WIRE_VERSION};
use zkpot_ledger::{BootId, ConfigurationHash, PublicKey, Validator};
use zkpot_tls::Identity;

use self::boot_history::BootHistory;
use self::comparison::ComparisonAcceptor;
use self::cpu_share::CpuShare;
pub use self::handlers::{
    CommitteeChanges, ConsensusDelivery, ForkDetector, FormerAddress, MessageHandler,
};
use self::inbound::InboundLane;
use self::introduction::IntroductionAcceptor;
use self::large_frames::LargeFrames;
pub use self::messages::{
    ArchiveMessage, ArchiveRequest, BenchmarkMessage, BlockManifest, FileEncoding, PeerMessage,
};
pub use self::proxy_protocol::{TrustedProxies, read_proxy_header};
use self::queue::SendQueue;
use self::relay::PieceQueue;
pub use self::relay::RelayMessage;
pub use self::stream::{ByteStream, StreamDecorator};
use self::wire::{ConnectionError, Lane};

/// Anyone can cause a refused connection, so at most one is logged in this time.
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Starts a named task on the runtime of the links. A panic of that task must stop the validator.
pub type TaskSpawner = Box<dyn Fn(&'static str, BoxFuture<'static, ()>) + Send + Sync>;

/// What a [`Transport`] is built from.
pub struct TransportSettings {
    /// This validator's key.
    pub identity: Identity,
    /// A peer with another genesis is refused.
    pub genesis_hash: ConfigurationHash,
    /// Distinguishes this process from others with the same key.
    pub boot_id: BootId,
    /// The replica's parameters, which decide when a heartbeat is urgent.
    pub parameters: Parameters,
    /// Consumes the messages and the changes of links.
    pub handler: Arc<dyn MessageHandler>,
    /// `None` disables introductions, for tests without a ledger.
    pub committee_changes: Option<Arc<dyn CommitteeChanges>>,
    /// `None` disables comparisons, for the same tests.
    pub fork_detector: Option<Arc<dyn ForkDetector>>,
    /// The addresses whose connections may begin with a PROXY header.
    pub trusted_proxies: TrustedProxies,
    /// Wraps each connection beneath TLS.
    pub stream_decorator: Option<Arc<dyn StreamDecorator>>,
    /// Returns the current time, with which messages are stamped.
    pub get_timestamp: Box<dyn Fn() -> Timestamp + Send + Sync>,
    /// Starts the tasks of the listener and of each link.
    pub spawn_task: TaskSpawner,
    /// The counters that the transport increments.
    pub metrics: TransportMetrics,
    /// Holds the large frames that do not fit into memory while they arrive.
    pub temporary_directory: PathBuf,
}

/// The counters of all links together.
#[derive(Default)]
pub struct TransportMetrics {
    /// The bytes of the frames sent.
    pub sent_bytes: Counter,
    /// The bytes of the frames received.
    pub received_bytes: Counter,
    /// The messages dropped because a peer's send queue was full.
    pub dropped_messages: Counter,
    /// The established links that failed.
    pub disconnects: Counter,
    /// The inbound connections that failed the handshake.
    pub refused_connections: Counter,
    /// The bytes sent on relay connections, which `sent_bytes` omits.
    pub relay_sent_bytes: Counter,
    /// The bytes received on them.
    pub relay_received_bytes: Counter,
    /// The pieces that a peer's queue dropped as stale, or because it was full.
    pub dropped_pieces: Counter,
}

/// Where a peer listens.
#[derive(Clone, Debug)]
pub struct PeerEndpoint {
    /// The peer's name in logs.
    pub name: String,
    /// Its `host:port`.
    pub address: String,
}

/// The handle of all links. Its tasks end with their runtime.
#[derive(Clone)]
pub struct Transport {
    context: Arc<Context>,
}

struct Context {
    settings: TransportSettings,
    public_key: PublicKey,
    peers: RwLock<BTreeMap<PublicKey, Arc<Peer>>>,
    endpoints: Mutex<Endpoints>,
    /// Notified by each call of [`Transport::set_peers`].
    peers_set: Notify,
    large_frames: LargeFrames,
    handshake_slots: handshake_slots::HandshakeSlots,
    introductions: IntroductionAcceptor,
    comparisons: ComparisonAcceptor,
    last_refusal_log: Mutex<Option<Instant>>,
    /// The bytes per second for which each relay connection opens its window, at every change.
    relay_rate: watch::Sender<usize>,
    piece_queued: Notify,
    is_backlogged: AtomicBool,
}

/// The validators to keep links to.
#[derive(Default)]
struct Endpoints {
    active: Vec<(PublicKey, PeerEndpoint)>,
    retired: Vec<(PublicKey, PeerEndpoint)>,
    bootstrap: Vec<(PublicKey, PeerEndpoint)>,
}

/// The lists of [`Endpoints`] that have a peer. They decide which messages its link carries.
#[derive(Clone, Copy)]
struct Roles {
    is_active: bool,
    is_retired: bool,
    is_bootstrap: bool,
}

impl Roles {
    fn is_replica_peer(self) -> bool {
        self.is_active || self.is_bootstrap
    }

    fn has_archive_access(self) -> bool {
        self.is_active || self.is_retired
    }

    /// A bootstrap peer may have been removed, so it is only asked for the ledger.
    fn may_send(self, message: &PeerMessage) -> bool {
        match message {
            PeerMessage::Archive(_) => self.has_archive_access(),
            PeerMessage::Consensus(
                Message::Heartbeat(_)
                | Message::RecordRequest(_)
                | Message::StateQuery(_)
                | Message::SnapshotRequest(_),
            ) => self.is_replica_peer(),
            PeerMessage::Benchmark(message) if message.is_request() => self.has_archive_access(),
            _ => self.is_active,
        }
    }

    fn may_receive(self, message: &PeerMessage) -> bool {
        match message {
            PeerMessage::Archive(_) => self.has_archive_access(),
            PeerMessage::Consensus(
                Message::Heartbeat(_)
                | Message::Records(_)
                | Message::StateSummary(..)
                | Message::Snapshot(_),
            ) => self.is_replica_peer(),
            PeerMessage::Benchmark(message) if !message.is_request() => self.has_archive_access(),
            _ => self.is_active,
        }
    }
}

struct Peer {
    public_key: PublicKey,
    name: Mutex<String>,
    /// The addresses on which it may listen; at least one.
    addresses: watch::Sender<BTreeSet<String>>,
    roles: Mutex<Roles>,
    /// Indexed by traffic class.
    queues: [SendQueue; TrafficClass::ALL.len()],
    piece_queue: PieceQueue,
    inbound_lanes: [InboundLane; Lane::COUNT],
    cpu_share: CpuShare,
    boot_history: Mutex<BootHistory>,
    /// Notified for each connection from the peer.
    accepted: Notify,
    /// The boot id in the last such connection.
    accepted_boot_id: watch::Sender<Option<BootId>>,
    /// Notified when the keepalives of a connection from the peer time out.
    unreachable: Notify,
    /// Ends all tasks of this peer.
    removed: CancellationToken,
}

impl Transport {
    /// Connections wait in the queue of `listener` until the first call of [`Self::set_peers`].
    pub fn start(settings: TransportSettings, listener: TcpListener) -> Self {
        let context = Arc::new(Context {
            large_frames: LargeFrames::new(settings.temporary_directory.clone()),
            public_key: PublicKey(settings.identity.get_public_key()),
            introductions: IntroductionAcceptor::new(&settings.identity),
            comparisons: ComparisonAcceptor::new(&settings.identity),
            handshake_slots: handshake_slots::HandshakeSlots::new(),
            settings,
            peers: RwLock::default(),
            endpoints: Mutex::default(),
            peers_set: Notify::new(),
            last_refusal_log: Mutex::default(),
            relay_rate: watch::Sender::new(0),
            piece_queued: Notify::new(),
            is_backlogged: false.into(),
        });
        let accept_peers = inbound::accept_peers(Arc::clone(&context), listener);
        (context.spawn_task)("peer listener", accept_peers.boxed());
        let comparisons = comparison::repeat_former_comparisons(Arc::clone(&context));
        (context.spawn_task)("fork detection", comparisons.boxed());
        (context.spawn_task)("relay flushes", relay::repeat_flushes(Arc::clone(&context)).boxed());
        Self { context }
    }

    /// Keeps links for all messages to these validators. A key may have several addresses.
    pub fn set_peers(&self, active: Vec<(PublicKey, PeerEndpoint)>) {
        let mut endpoints = self.context.endpoints.lock();
        endpoints.active = active;
        self.update_links(&endpoints);
        self.context.peers_set.notify_one();
    }

    /// Keeps links to the former members `validators`, for the archive and to download benchmarks.
    pub fn set_retired_peers(&self, validators: &[Validator]) {
        let describe = |Validator { public_key, name, peer_address, .. }: &Validator| {
            (*public_key, PeerEndpoint { name: name.clone(), address: peer_address.clone() })
        };
        let mut endpoints = self.context.endpoints.lock();
        endpoints.retired = validators.iter().map(describe).collect();
        self.update_links(&endpoints);
    }

    /// Keeps links to `bootstrap` on which this validator can only fetch the ledger.
    pub fn set_bootstrap_peers(&self, bootstrap: Vec<(PublicKey, PeerEndpoint)>) {
        let mut endpoints = self.context.endpoints.lock();
        endpoints.bootstrap = bootstrap;
        self.update_links(&endpoints);
    }

    /// A link stays open for as long as its address is one of the peer's.
    fn update_links(&self, Endpoints { active, retired, bootstrap }: &Endpoints) {
        let mut links = BTreeMap::new();
        for (key, endpoint) in active.iter().chain(retired).chain(bootstrap) {
            let create_link = || (endpoint.name.clone(), BTreeSet::new());
            links.entry(*key).or_insert_with(create_link).1.insert(endpoint.address.clone());
        }
        links.remove(&self.context.public_key);
        self.context.handshake_slots.retain_peers(|key| links.contains_key(key));
        let mut peers = self.context.peers.write();
        for (_, peer) in peers.extract_if(.., |key, _| !links.contains_key(key)) {
            peer.removed.cancel();
        }
        for (key, (name, addresses)) in links {
            let [is_active, is_retired, is_bootstrap] = [active, retired, bootstrap]
                .map(|list| list.iter().any(|(other, _)| *other == key));
            let roles = Roles { is_active, is_retired, is_bootstrap };
            let peer = peers
                .entry(key)
                .or_insert_with(|| self.start_link(key, name.clone(), addresses.clone(), roles));
            *peer.name.lock() = name;
            peer.addresses.send_replace(addresses);
            let previous = std::mem::replace(&mut *peer.roles.lock(), roles);
            let is_promoted = (roles.is_active, roles.is_replica_peer())
                > (previous.is_active, previous.is_replica_peer());
            if is_promoted {
                peer.report_connection(&self.context);
            }
        }
    }

    /// Returns the peers that the archive's messages can be sent to at present.
    pub fn list_connected_peers(&self) -> Vec<PublicKey> {
        let is_open = |peer: &Peer| {
            peer.get_roles().has_archive_access()
                && peer.queues[TrafficClass::CatchUp as usize].is_open()
        };
        self.context.peers.read().values().filter(|p| is_open(p)).map(|p| p.public_key).collect()
    }

    /// Returns this validator's key.
    pub fn get_public_key(&self) -> PublicKey {
        self.context.public_key
    }

    /// Returns the wire version of the link to `key`, unless that is down.
    pub fn get_wire_version(&self, key: &PublicKey) -> Option<u32> {
        self.context.find_peer(key)?.queues[TrafficClass::Control as usize].get_wire_version()
    }

    /// Returns whether the link to `key` carries the replica's messages.
    pub fn is_replica_peer(&self, key: &PublicKey) -> bool {
        self.context.find_peer(key).is_some_and(|peer| peer.get_roles().is_replica_peer())
    }

    /// Returns whether a message of the catch-up class has partly arrived from `key`.
    pub fn is_receiving_catch_up(&self, key: &PublicKey) -> bool {
        let peer = self.context.find_peer(key);
        peer.is_some_and(|peer| peer.inbound_lanes[TrafficClass::CatchUp as usize].is_receiving())
    }

    /// Returns the key and name of each peer.
    pub fn get_peer_names(&self) -> BTreeMap<PublicKey, String> {
        self.context.peers.read().iter().map(|(key, peer)| (*key, peer.get_name())).collect()
    }

    /// Encodes `message` once and queues it for each peer in `recipients` that can decode it.
    pub fn send_message(&self, recipients: &[PublicKey], message: &PeerMessage) {
        let frame = match message.encode_frame() {
            Ok(frame) => frame,
            Err(error) => return tracing::error!(%error, "cannot send a message"),
        };
        let (peers, wire_version) = (self.context.peers.read(), message.get_wire_version());
        for peer in recipients.iter().filter_map(|recipient| peers.get(recipient)) {
            if !peer.get_roles().may_send(message) {
                continue;
            }
            if !peer.queues[message.get_class() as usize].push_frame(&frame, wire_version) {
                self.context.metrics.dropped_messages.inc();
            }
        }
    }

    /// Charges `sender` for the `cpu_time` that the consensus thread spent on one of its messages.
    pub fn charge_cpu_time(&self, sender: &PublicKey, cpu_time: Duration) {
        if let Some(peer) = self.context.find_peer(sender) {
            peer.cpu_share.charge_time(cpu_time, self.context.get_monotonic_time());
        }
    }

    /// Returns whether two processes have recently connected with the key `peer`.
    pub fn is_peer_duplicated(&self, peer: &PublicKey) -> bool {
        let now = self.context.get_monotonic_time();
        self.context.find_peer(peer).is_some_and(|peer| peer.boot_history.lock().is_duplicated(now))
    }

    /// Returns the bytes in all send queues, counting a broadcast once per recipient.
    pub fn count_queued_bytes(&self) -> usize {
        let peers = self.context.peers.read();
        let message_bytes = peers.values().flat_map(|p| &p.queues).map(SendQueue::get_byte_count);
        message_bytes.chain(peers.values().map(|peer| peer.piece_queue.get_byte_count())).sum()
    }

    fn start_link(
        &self,
        public_key: PublicKey,
        name: String,
        addresses: BTreeSet<String>,
        roles: Roles,
    ) -> Arc<Peer> {
        let peer = Arc::new(Peer {
            public_key,
            name: Mutex::new(name),
            addresses: watch::Sender::new(addresses),
            roles: Mutex::new(roles),
            queues: TrafficClass::ALL.map(SendQueue::new),
            piece_queue: PieceQueue::new(self.context.metrics.dropped_pieces.clone()),
            inbound_lanes: std::array::from_fn(|_| InboundLane::new()),
            cpu_share: CpuShare::default(),
            boot_history: Mutex::default(),
            accepted: Notify::new(),
            accepted_boot_id: watch::Sender::new(None),
            unreachable: Notify::new(),
            removed: CancellationToken::new(),
        });
        let link = outbound::maintain_link(Arc::clone(&self.context), Arc::clone(&peer));
        let introductions =
            introduction::repeat_introductions(Arc::clone(&self.context), Arc::clone(&peer));
        let comparisons =
            comparison::repeat_comparisons(Arc::clone(&self.context), Arc::clone(&peer));
        let link = futures::future::join3(link, introductions, comparisons);
        let link = peer.removed.clone().run_until_cancelled_owned(link);
        (self.context.spawn_task)("peer link", link.map(drop).boxed());
        peer
    }
}

impl Peer {
    fn get_name(&self) -> String {
        self.name.lock().clone()
    }

    fn get_roles(&self) -> Roles {
        *self.roles.lock()
    }

    /// Returns the version of the link, or the oldest while the link is down.
    fn get_wire_version(&self) -> u32 {
        self.queues[TrafficClass::Control as usize].get_wire_version().unwrap_or(WIRE_VERSION)
    }

    /// Makes the replica send what the link has dropped. It would take a retired peer for an active one.
    fn report_connection(&self, context: &Context) {
        if self.get_roles().is_replica_peer() {
            context.handler.handle_connection(self.public_key, self.get_wire_version());
        }
    }
}

impl std::ops::Deref for Context {
    type Target = TransportSettings;

    fn deref(&self) -> &TransportSettings {
        &self.settings
    }
}

impl Context {
    fn find_peer(&self, key: &PublicKey) -> Option<Arc<Peer>> {
        self.peers.read().get(key).cloned()
    }

    fn get_monotonic_time(&self) -> Duration {
        (self.get_timestamp)().monotonic
    }

    fn decorate_stream(&self, peer: PublicKey, stream: TcpStream) -> Box<dyn ByteStream> {
        match &self.stream_decorator {
            Some(decorator) => decorator.decorate_stream(peer, Box::new(stream)),
            None => Box::new(stream),
        }
    }

    fn report_refusal(&self, address: SocketAddr, error: &ConnectionError) {
        self.metrics.refused_connections.inc();
        let mut last_log = self.last_refusal_log.lock();
        if last_log.is_none_or(|time| time.elapsed() >= REFUSAL_LOG_INTERVAL) {
            *last_log = Some(Instant::now());
            tracing::warn!(%address, %error, "refused a peer connection");
        }
    }
}
