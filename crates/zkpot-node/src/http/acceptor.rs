//! Accepts clients' connections, authenticates them, and chooses the runtime that serves each.

use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rustix::event::PollFlags;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;
use zkpot_api::{NEWEST_STREAM_PROTOCOL, NOTICE_ALPN_PREFIX, SPARE_ALPN_ENTRY, STREAM_PROTOCOL};
use zkpot_ledger::PublicKey;
use zkpot_tls::rustls::ServerConfig;
use zkpot_tls::{ClientPolicy, parse_alpn_values};
use zkpot_transport::budget::{Holder, Owner, Reservation};
use zkpot_transport::read_proxy_header;

use super::Api;
use super::client::Client;
use super::connection_slots::{AcceptStep, Demand, SLOT_CHECK_INTERVAL};
use super::handshake_queue::{HandshakeQueue, Placement, Priority};
use super::request::STEP_TIMEOUT;
use super::server::{ApiListener, BUFFER_LENGTH, serve_connection};
use crate::intake::arrival::{ClientSocket, ClientStream, SocketTable, accept_until_stopped};
use crate::intake::quota::Quota;
use crate::{ApiAccess, ByteStream, ClientProtocol};

/// The longest time for which a validator that is behind postpones the handshake of a spare connection.
const MAX_SPARE_DELAY: Duration = Duration::from_secs(60);
const SPARE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The most handshakes that a validator which is behind starts in one turn of its scheduler.
const MAX_HANDSHAKES_PER_TURN: usize = 4;
#[cfg(target_os = "linux")]
const CLOSED_FLAG: PollFlags = PollFlags::RDHUP;
#[cfg(not(target_os = "linux"))]
const CLOSED_FLAG: PollFlags = PollFlags::HUP;

/// An accepted connection that no runtime polls yet, its source, and when that was identified.
type Incoming = (Arc<ClientSocket>, IpAddr, Instant);

/// A server that names any protocol refuses a client that offers only others, such as a notice.
struct TlsConfigs {
    http: Arc<ServerConfig>,
    frames: Arc<ServerConfig>,
}

impl TlsConfigs {
    fn new(identity: &zkpot_tls::Identity) -> Self {
        let http = zkpot_tls::create_server_config(identity, ClientPolicy::Optional);
        let mut frames = http.clone();
        frames.alpn_protocols = vec![NEWEST_STREAM_PROTOCOL.to_vec(), STREAM_PROTOCOL.to_vec()];
        Self { http: Arc::new(http), frames: Arc::new(frames) }
    }
}

struct Acceptor {
    api: Arc<Api>,
    router: Router,
    tls_configs: TlsConfigs,
    socket_table: Arc<SocketTable>,
    foreground_runtime: Handle,
    queue: Mutex<HandshakeQueue<Incoming>>,
    /// Indexed by [`Priority`].
    connection_queued: [Notify; 2],
    handshake_turns: Semaphore,
}

/// Accepts on a thread of its own, so that a backlog of handshakes cannot fill the listen queue, and
/// a connection that is refused costs no thread that serves requests any time.
pub(super) async fn accept_clients(api: Arc<Api>, router: Router, listener: ApiListener) {
    let ApiListener { socket_table, sampler_poll, stop_reader, stop_writer: _closed_on_drop } =
        listener;
    let acceptor = Arc::new(Acceptor::new(api, router, Arc::clone(&socket_table)));
    for priority in [Priority::Foreground, Priority::Background] {
        acceptor.get_runtime(priority).spawn(Arc::clone(&acceptor).serve_queue(priority));
    }
    let stop_pipe = Arc::new(stop_reader);
    let sampler_stop_pipe = Arc::clone(&stop_pipe);
    let sampling = spawn_blocking(move || {
        socket_table
            .run_sampler(sampler_poll, &sampler_stop_pipe)
            .expect("the sampler's descriptors are valid");
    });
    let accepting = spawn_blocking(move || {
        accept_until_stopped(
            &acceptor.socket_table,
            &stop_pipe,
            || acceptor.prepare_accept(),
            |socket, address| acceptor.identify_source(socket, address.ip()),
        );
    });
    let result = tokio::try_join!(sampling, accepting);
    assert!(
        !result.is_err_and(|error| error.is_panic()),
        "a thread of the API's listener panicked"
    );
}

impl Acceptor {
    fn new(api: Arc<Api>, router: Router, socket_table: Arc<SocketTable>) -> Self {
        let tls_configs = TlsConfigs::new(&api.identity);
        Self {
            api,
            router,
            tls_configs,
            socket_table,
            foreground_runtime: Handle::current(),
            queue: Mutex::new(HandshakeQueue::new(0)),
            connection_queued: Default::default(),
            handshake_turns: Semaphore::new(MAX_HANDSHAKES_PER_TURN),
        }
    }

    fn get_demand(&self) -> Demand {
        let waiting_count = self.queue.lock().count_connections();
        Demand { bank_count: self.api.view.count_banks(), waiting_count }
    }

    /// Frees a descriptor for the next connection, or returns for how long it stays in the listen queue.
    fn prepare_accept(&self) -> Option<Duration> {
        loop {
            match self.api.connection_slots.prepare_accept(self.get_demand()) {
                AcceptStep::Accept => return None,
                AcceptStep::Wait => return Some(SLOT_CHECK_INTERVAL),
                AcceptStep::EvictWaiting => {
                    let evicted = self.queue.lock().evict_connection();
                    self.api.metrics.refused_connections.inc_by(evicted.is_some().into());
                }
            }
        }
    }

    /// Places a connection from `address`, under the source that a trusted proxy names for it.
    fn identify_source(self: &Arc<Self>, socket: Arc<ClientSocket>, address: IpAddr) {
        let is_trusted = self.api.trusted_proxies.contains(address);
        match if is_trusted { read_proxy_header(&socket) } else { Ok(None) } {
            Ok(source) => {
                let source = source.map_or(address, |source| source.ip());
                self.place_connection((socket, Holder::compute_source(source), Instant::now()));
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.wait_for_proxy_header(socket, address);
            }
            Err(error) => tracing::debug!(%address, %error, "a proxy's connection failed"),
        }
    }

    /// The wait counts as a handshake of `address`. It reads nothing, so it changes no arrival time.
    fn wait_for_proxy_header(self: &Arc<Self>, socket: Arc<ClientSocket>, address: IpAddr) {
        let (acceptor, holder) = (Arc::clone(self), Holder::new(address));
        let reservation = self.api.connection_slots.acquire_handshake(
            &holder,
            &socket,
            self.api.view.count_banks(),
        );
        self.foreground_runtime.spawn(async move {
            let waiting = async { ClientStream::new(Arc::clone(&socket))?.wait_for_input().await };
            let waiting = timeout(STEP_TIMEOUT, socket.observe_future(waiting));
            if let Some(Ok(Ok(()))) = holder.evicted.run_until_cancelled(waiting).await {
                drop(reservation);
                acceptor.identify_source(socket, address);
            }
        });
    }

    /// Returns `None` while the API is plaintext.
    fn get_tls_configs(&self) -> Option<&TlsConfigs> {
        (self.api.get_access() != ApiAccess::Plaintext).then_some(&self.tls_configs)
    }

    fn place_connection(self: &Arc<Self>, incoming: Incoming) {
        let bank_count = self.api.view.count_banks();
        self.api.open_files.set_capacity(self.api.connection_slots.get_file_capacity(bank_count));
        if self.get_tls_configs().is_none() {
            return self.serve_plaintext(incoming);
        }
        // Its client has given up during a pause, so it must take neither a credit nor a slot.
        if incoming.0.is_ready(CLOSED_FLAG) {
            return;
        }
        let placement = {
            let mut queue = self.queue.lock();
            queue.set_capacity(self.api.connection_slots.get_waiting_capacity(bank_count));
            queue.push_connection(incoming.1, incoming)
        };
        match placement {
            Placement::Foreground(incoming) => self.start_task(incoming),
            Placement::Queued { evicted } => {
                self.api.metrics.refused_connections.inc_by(evicted.is_some().into());
                self.wake_queue_task();
            }
        }
    }

    /// The connection takes its slot here, in the order of arrival. While it awaited a busy runtime in a
    /// handshake's slot, a burst would evict it instead of an idle connection.
    fn serve_plaintext(&self, (socket, source, _): Incoming) {
        self.socket_table.start_sampling(&socket);
        let _guard = self.foreground_runtime.enter();
        let holder = Holder::new(source);
        let client = Client { public_key: None, holder, quota: Arc::default(), socket };
        if let Err(error) = self.start_plaintext(client, Priority::Foreground) {
            tracing::debug!(%source, %error, "a client's connection failed");
        }
    }

    fn start_plaintext(&self, client: Client, priority: Priority) -> io::Result<()> {
        let stream = ClientStream::new(Arc::clone(&client.socket))?;
        let (Client { holder, socket, .. }, bank_count) = (&client, self.api.view.count_banks());
        let reservation = match priority {
            Priority::Foreground => {
                self.api.connection_slots.acquire_plaintext_slot(holder, socket, bank_count)
            }
            Priority::Background => {
                self.api.connection_slots.acquire_background_slot(holder, socket)
            }
        };
        self.start_serving((Box::new(stream), ClientProtocol::Http), client, reservation, priority);
        Ok(())
    }

    fn wake_queue_task(&self) {
        let priority = self.queue.lock().get_next_priority();
        priority.inspect(|&priority| self.connection_queued[priority as usize].notify_one());
    }

    /// Runs the handshakes of waiting connections in one task, and so on at most one core. It starts
    /// another only when none of them can advance.
    async fn serve_queue(self: Arc<Self>, priority: Priority) {
        let (mut handshakes, replacement_quota) = (FuturesUnordered::new(), Quota::default());
        loop {
            let mut next_connection = pin!(self.wait_for_turn(priority));
            let incoming = loop {
                tokio::select! {
                    biased;
                    Some(()) = handshakes.next() => {}
                    incoming = &mut next_connection => break incoming,
                }
            };
            // An address that evicts its own connections would repeat their handshakes forever.
            let is_replacement = priority == Priority::Background
                && self
                    .api
                    .connection_slots
                    .background
                    .is_share_exhausted(Owner::Address(incoming.1));
            if is_replacement && !replacement_quota.charge_connection() {
                self.api.metrics.refused_connections.inc();
            } else {
                handshakes.push(self.create_handshake(incoming, priority));
            }
            tokio::task::yield_now().await;
        }
    }

    /// Returns the next waiting connection of `priority`, once its handshake may start.
    async fn wait_for_turn(&self, priority: Priority) -> Incoming {
        let incoming @ (_, _, queue_time) = self.wait_for_connection(priority).await;
        let slots = &self.api.connection_slots;
        while priority == Priority::Background
            && slots.must_wait_for_background(self.get_demand(), queue_time.elapsed())
        {
            sleep(SLOT_CHECK_INTERVAL).await;
        }
        incoming
    }

    async fn wait_for_connection(&self, priority: Priority) -> Incoming {
        loop {
            if let Some(incoming) = self.queue.lock().pop_connection(priority) {
                return incoming;
            }
            // The remaining connections may have the other priority now.
            self.wake_queue_task();
            self.connection_queued[priority as usize].notified().await;
        }
    }

    fn get_runtime(&self, priority: Priority) -> &Handle {
        match priority {
            Priority::Foreground => &self.foreground_runtime,
            Priority::Background => &self.api.background_runtime,
        }
    }

    fn start_task(self: &Arc<Self>, incoming: Incoming) {
        self.foreground_runtime.spawn(self.create_handshake(incoming, Priority::Foreground));
    }

    fn create_handshake(
        self: &Arc<Self>,
        (socket, source, _): Incoming,
        priority: Priority,
    ) -> impl Future<Output = ()> + use<> {
        let (acceptor, holder) = (Arc::clone(self), Holder::new(source));
        let queue_time = Instant::now();
        let reservation = match priority {
            Priority::Foreground => {
                self.socket_table.start_sampling(&socket);
                self.api.connection_slots.acquire_handshake(
                    &holder,
                    &socket,
                    self.api.view.count_banks(),
                )
            }
            Priority::Background => {
                self.api.connection_slots.acquire_background_handshake(&holder, &socket)
            }
        };
        async move {
            let metrics = &acceptor.api.metrics;
            match priority {
                Priority::Foreground => {
                    metrics.handshake_wait_seconds.observe(queue_time.elapsed().as_secs_f64())
                }
                Priority::Background => _ = metrics.background_handshakes.inc(),
            }
            let evicted = holder.evicted.clone();
            let client = Client { public_key: None, holder, quota: Arc::default(), socket };
            let opening = Arc::clone(&client.socket).observe_future(acceptor.open_connection(
                client,
                source,
                reservation,
                priority,
            ));
            match evicted.run_until_cancelled(opening).await {
                Some(Ok(())) => {}
                Some(Err(error)) => {
                    tracing::debug!(%source, %error, "a client's handshake failed");
                    // A correct client gives up too, if the validator is slow.
                    if error.kind() != io::ErrorKind::ConnectionAborted {
                        acceptor.api.connection_slots.record_handshake(false);
                    }
                }
                None => acceptor.api.connection_slots.record_handshake(false),
            }
        }
    }

    /// Authenticates the client, and starts to serve it: a member within its quota in the foreground.
    async fn open_connection(
        self: &Arc<Self>,
        mut client: Client,
        source: IpAddr,
        handshake_reservation: Reservation,
        handshake_priority: Priority,
    ) -> io::Result<()> {
        let Some(tls_configs) = self.get_tls_configs() else {
            return self.start_plaintext(client, handshake_priority);
        };
        // A backlog would otherwise get all its handshakes before any request is read, and none would
        // be answered if the round ended first.
        if handshake_priority == Priority::Foreground && self.socket_table.lag.is_behind() {
            let wait_for_turn = async {
                let _permit = self.handshake_turns.acquire().await;
                tokio::task::yield_now().await;
            };
            client.socket.pause_reading(wait_for_turn).await;
        }
        // Strangers can keep a validator behind for good, and a bank may have only its spare.
        let postpones_spares =
            || self.socket_table.lag.is_behind() && !self.api.connection_slots.is_flooded();
        let handshake = accept_unless_closed(tls_configs, &client.socket, postpones_spares);
        let mut stream = client.socket.limit_client_delay(STEP_TIMEOUT, handshake).await??;
        let (transport, session) = stream.get_mut();
        session.set_buffer_limit(Some(BUFFER_LENGTH));
        let protocol =
            session.alpn_protocol().map_or(ClientProtocol::Http, |_| ClientProtocol::Frames);
        client.public_key = zkpot_tls::get_peer_key(session).map(PublicKey);
        let mut priority = Priority::Background;
        let is_member = self.charge_member(&mut client);
        self.api.connection_slots.record_handshake(is_member);
        if is_member {
            priority = Priority::Foreground;
            let promoted = self.queue.lock().record_authentication(source);
            promoted.into_iter().for_each(|other| self.start_task(other));
            self.wake_queue_task();
        }
        if priority != handshake_priority {
            let _guard = self.get_runtime(priority).enter();
            *transport = ClientStream::new(Arc::clone(&client.socket))?;
            if priority == Priority::Foreground {
                self.socket_table.start_sampling(&client.socket);
            }
        }
        let (Client { holder, socket, .. }, bank_count) = (&client, self.api.view.count_banks());
        drop(handshake_reservation);
        let reservation = if is_member {
            self.api.connection_slots.acquire_member_slot(holder, socket, bank_count)
        } else {
            self.api.connection_slots.acquire_background_slot(holder, socket)
        };
        self.start_serving((Box::new(stream), protocol), client, reservation, priority);
        Ok(())
    }

    /// Gives a member the quota of its key, and returns whether this connection is within it.
    fn charge_member(&self, client: &mut Client) -> bool {
        let is_member = |key: &PublicKey| self.api.view.ledger.borrow().is_participant(key);
        let Some(key) = client.public_key.filter(is_member) else { return false };
        client.quota = self.api.member_quotas.get_quota(key);
        let is_within_quota = client.quota.charge_connection();
        if is_within_quota {
            client.holder.owner = Owner::Member(key);
        }
        is_within_quota
    }

    /// Serves the connection at `priority`, and in the background once it exceeds its quota.
    fn start_serving(
        &self,
        stream: (Box<dyn ByteStream>, ClientProtocol),
        client: Client,
        reservation: Reservation,
        priority: Priority,
    ) {
        let (api, router) = (Arc::clone(&self.api), self.router.clone());
        let Holder { owner, evicted } = client.holder.clone();
        let moved_to_background = client.socket.moved_to_background.clone();
        if priority == Priority::Background {
            moved_to_background.cancel();
        }
        let serving = Arc::clone(&client.socket).observe_future(async move {
            if let Err(error) = serve_connection(stream, router, client, reservation, &api).await {
                tracing::debug!(?owner, %error, "a client's connection failed");
            }
        });
        let mut connection = Box::pin(evicted.run_until_cancelled_owned(serving));
        let background_runtime = self.api.background_runtime.clone();
        self.get_runtime(priority).spawn(async move {
            // `run_until_cancelled` would give the connection another turn first.
            tokio::select! {
                biased;
                () = moved_to_background.cancelled() => drop(background_runtime.spawn(connection)),
                _ = &mut connection => {}
            }
        });
    }
}

/// After a pause, the listen queue holds thousands of connections whose clients have given up. A
/// handshake with each would delay the clients behind them by seconds.
async fn accept_unless_closed(
    configs: &TlsConfigs,
    socket: &Arc<ClientSocket>,
    postpones_spares: impl Fn() -> bool,
) -> io::Result<TlsStream<ClientStream>> {
    let check_open = || match socket.is_ready(CLOSED_FLAG) {
        true => Err(io::Error::from(io::ErrorKind::ConnectionAborted)),
        false => Ok(()),
    };
    check_open()?;
    let stream = ClientStream::new(Arc::clone(socket))?;
    let handshake = LazyConfigAcceptor::new(Default::default(), stream).await?;
    let client_hello = handshake.client_hello();
    socket.set_hello_notices(parse_alpn_values(&client_hello, NOTICE_ALPN_PREFIX));
    let [offers_frames, is_spare] = [STREAM_PROTOCOL, SPARE_ALPN_ENTRY]
        .map(|entry| client_hello.alpn().into_iter().flatten().any(|name| name == entry));
    // The client's first connection is probably only waiting too, and its answer will end this one.
    if is_spare && postpones_spares() {
        let wait_until_caught_up = async {
            while postpones_spares() {
                sleep(SPARE_CHECK_INTERVAL).await;
            }
        };
        let _ = socket.pause_reading(timeout(MAX_SPARE_DELAY, wait_until_caught_up)).await;
        check_open()?;
    }
    handshake
        .into_stream(Arc::clone(if offers_frames { &configs.frames } else { &configs.http }))
        .await
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{ErrorKind, Write};
    use std::net::TcpListener;

    use zkpot_tls::Identity;

    use super::*;
    use crate::intake::clock::Clock;

    #[tokio::test]
    async fn starts_no_handshake_with_a_client_that_has_closed() {
        let configs = TlsConfigs::new(&Identity::from_seed(&[1; 32]));
        let clock = Clock::new(Arc::new(crate::SystemClock));
        let (socket_table, _) =
            SocketTable::new(TcpListener::bind("127.0.0.1:0").unwrap(), clock).unwrap();
        let listener = &socket_table.get_listeners()[0];
        // A handshake reads the bytes, and finds that they are not TLS.
        for (is_closed, expected) in
            [(false, ErrorKind::InvalidData), (true, ErrorKind::ConnectionAborted)]
        {
            let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            client.write_all(b"not a handshake").unwrap();
            let _open_client = (!is_closed).then_some(client);
            let (socket, _) = socket_table.accept_socket(0).unwrap();
            let error = accept_unless_closed(&configs, &socket, || false).await.err().unwrap();
            assert_eq!(error.kind(), expected);
        }
    }
}
