//! The file descriptors of clients' connections, and which connection yields when they are exhausted.
//!
//! Open connections, handshakes and the connections that await one share the descriptors. An eviction can
//! cost a bank its arrival time, whereas the listen queue keeps that and needs no descriptor. So while the
//! unauthenticated connections may all be members', the acceptor waits for a descriptor. See
//! `journal/bug-eviction-order.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use zkpot_transport::budget::{
    Activity, ActivityProbe, EvictingBudget, Holder, Policy, Reservation,
};

use super::flood_detector::FloodDetector;
use super::request::STEP_TIMEOUT;
use crate::intake::arrival::{ClientSocket, LagMonitor};
use crate::metrics::Metrics;
use crate::process::descriptors::{CONNECTIONS_PER_BANK, RESERVED_FILE_DESCRIPTOR_COUNT};

/// The limit on the background connections, and the least one on the others.
const MIN_CONNECTION_LIMIT: usize = 1_024;
/// The handshakes in the foreground that use reserved descriptors.
const RESERVED_HANDSHAKE_COUNT: usize = 256;
/// The least limit on the files that requests hold open. It grows by one for two banks.
pub(super) const MIN_OPEN_FILE_LIMIT: usize = 256;
/// The part of the reserved descriptors that those files may use.
const RESERVED_OPEN_FILE_COUNT: usize = 1_024;
/// At least one in this many of the other descriptors is for the connections that await a handshake.
const QUEUE_SHARE_DIVISOR: usize = 8;
/// The interval at which a waiting connection checks for a slot.
pub(super) const SLOT_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// An open connection is idle after this time without a request or a packet.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);
/// A handshake is idle once its client has delayed it by this time.
const MAX_HANDSHAKE_DELAY: Duration = Duration::from_secs(2);
/// A processor has three streams, a spare, and some reads.
const MEMBER_POLICY: Policy = Policy {
    share: 8,
    ordinary_cost: 8,
    min_idle_duration: MIN_IDLE_DURATION,
    evicts_newest: false,
};
/// Many banks can share an address, and each opens several connections at once.
const HANDSHAKE_POLICY: Policy =
    Policy { share: 64, ordinary_cost: CONNECTIONS_PER_BANK, ..MEMBER_POLICY };
const BACKGROUND_POLICY: Policy = Policy { share: CONNECTIONS_PER_BANK, ..HANDSHAKE_POLICY };

/// The counts that the limits depend on.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub bank_count: usize,
    /// The connections that await a handshake.
    pub waiting_count: usize,
}

/// What the acceptor must do before it accepts another connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum AcceptStep {
    Accept,
    /// Ask again after [`SLOT_CHECK_INTERVAL`].
    Wait,
    /// Close a connection that awaits its handshake, and ask again.
    EvictWaiting,
}

pub(super) struct ConnectionSlots {
    /// The members' connections, or all of them without TLS.
    open: EvictingBudget,
    /// Those whose handshake runs in the foreground.
    handshakes: EvictingBudget,
    /// Those whose handshake runs in the background, or has proved no member within its quota.
    pub background: EvictingBudget,
    /// The probe of each handshake in `background` holds a clone, so the reference count tracks them.
    background_handshake_token: Arc<()>,
    /// The descriptors beyond the reserved ones.
    descriptor_count: usize,
    reserved_handshake_count: usize,
    flood_detector: Mutex<FloodDetector>,
    /// Since when the acceptor has waited for a descriptor.
    wait_start_time: Mutex<Option<Instant>>,
}

impl ConnectionSlots {
    pub fn new(descriptor_limit: usize, metrics: &Metrics, lag: &LagMonitor) -> Self {
        let create_budget = |name, policy| {
            let capacity = MIN_CONNECTION_LIMIT.min(descriptor_limit / 4);
            EvictingBudget::with_policy(capacity, policy, metrics.get_eviction_counter(name))
        };
        let (open, lag) = (create_budget("connections", MEMBER_POLICY), lag.clone());
        open.set_overload_handler(move || lag.record_overload());
        let unreserved_count = descriptor_limit.saturating_sub(RESERVED_FILE_DESCRIPTOR_COUNT);
        Self {
            open,
            handshakes: create_budget("handshakes", HANDSHAKE_POLICY),
            background: create_budget("background_connections", BACKGROUND_POLICY),
            background_handshake_token: Arc::default(),
            descriptor_count: unreserved_count.max(descriptor_limit / 4),
            reserved_handshake_count: RESERVED_HANDSHAKE_COUNT.min(descriptor_limit / 8),
            flood_detector: Mutex::new(FloodDetector::new(Instant::now())),
            wait_start_time: Mutex::default(),
        }
    }

    /// Returns the number of open connections, with the handshakes in the background.
    pub fn count_open(&self) -> usize {
        self.open.get_total_cost() + self.background.get_total_cost()
    }

    fn get_min_waiting_capacity(&self) -> usize {
        self.descriptor_count / QUEUE_SHARE_DIVISOR
    }

    /// Returns the limit on the connections that await a handshake, while descriptors are free.
    pub fn get_waiting_capacity(&self, bank_count: usize) -> usize {
        (CONNECTIONS_PER_BANK * bank_count).max(self.get_min_waiting_capacity())
    }

    /// Returns the number of open connections beyond which they yield their descriptors to new ones.
    fn get_open_capacity(&self, bank_count: usize) -> usize {
        get_memory_limit(bank_count).min(self.descriptor_count - self.get_min_waiting_capacity())
    }

    /// Returns the limit on the files that requests hold open.
    pub fn get_file_capacity(&self, bank_count: usize) -> usize {
        let socket_count =
            self.get_open_capacity(bank_count) + self.get_waiting_capacity(bank_count);
        let unused_count = self.descriptor_count.saturating_sub(socket_count);
        (MIN_OPEN_FILE_LIMIT + bank_count / 2)
            .min(RESERVED_OPEN_FILE_COUNT.saturating_add(unused_count))
    }

    /// Notes whether a handshake has proved a member within its quota.
    pub fn record_handshake(&self, is_member: bool) {
        self.flood_detector.lock().record_handshake(is_member, Instant::now());
    }

    /// Returns whether handshakes that prove no member within its quota predominate, at a high rate.
    pub fn is_flooded(&self) -> bool {
        self.flood_detector.lock().is_flooded(Instant::now())
    }

    /// Returns whether all unauthenticated connections may be those of correct members.
    fn is_member_backlog(&self, Demand { bank_count, waiting_count }: Demand) -> bool {
        let count = waiting_count + self.handshakes.get_total_cost();
        !self.is_flooded() && count < CONNECTIONS_PER_BANK * bank_count
    }

    /// Evicts as far as another connection needs, or returns what the caller must do for that.
    pub fn prepare_accept(&self, demand: Demand) -> AcceptStep {
        let max_count = self.descriptor_count.saturating_add(self.reserved_handshake_count);
        while self.open.get_total_cost() + self.handshakes.get_total_cost() + demand.waiting_count
            >= max_count
        {
            let is_member_backlog = self.is_member_backlog(demand);
            if !is_member_backlog && demand.waiting_count > self.get_min_waiting_capacity() {
                return AcceptStep::EvictWaiting;
            }
            let open_capacity = self.get_open_capacity(demand.bank_count);
            let is_over_capacity = || self.open.get_total_cost() > open_capacity;
            if self.open.evict_excess()
                || is_over_capacity() && self.open.evict_idle()
                || self.handshakes.evict_idle()
            {
                continue;
            }
            // Faulty members can keep their connections active for good.
            let start_time = *self.wait_start_time.lock().get_or_insert_with(Instant::now);
            if is_over_capacity() && (!is_member_backlog || start_time.elapsed() >= STEP_TIMEOUT) {
                while is_over_capacity() && self.open.evict_next() {}
            } else if is_member_backlog {
                return AcceptStep::Wait;
            } else if !self.handshakes.evict_next() {
                break;
            }
        }
        *self.wait_start_time.lock() = None;
        AcceptStep::Accept
    }

    /// Returns whether a handshake in the background should wait, instead of evicting a member's.
    /// `queue_duration` is the time since its connection was accepted.
    ///
    /// Only a handshake is certain to release its slot. An address beyond its share is no reason to evict,
    /// because many banks can have one.
    pub fn must_wait_for_background(&self, demand: Demand, queue_duration: Duration) -> bool {
        let handshake_count = Arc::strong_count(&self.background_handshake_token) - 1;
        self.background.is_full()
            && 2 * handshake_count > self.background.get_capacity()
            && queue_duration < STEP_TIMEOUT
            && self.is_member_backlog(demand)
            && !self.background.evict_idle()
    }

    /// Returns a slot for an open connection in the background.
    pub fn acquire_background_slot(
        &self,
        holder: &Holder,
        socket: &Arc<ClientSocket>,
    ) -> Reservation {
        self.background.acquire_slot(holder, create_probe(socket, get_open_activity))
    }

    pub fn acquire_background_handshake(
        &self,
        holder: &Holder,
        socket: &Arc<ClientSocket>,
    ) -> Reservation {
        let token = Arc::clone(&self.background_handshake_token);
        let get_activity = move |socket: &ClientSocket| {
            let _token = &token;
            get_handshake_activity(socket)
        };
        self.background.acquire_slot(holder, create_probe(socket, get_activity))
    }

    /// Returns a slot for a handshake in the foreground. It can evict only a member's excess connections.
    pub fn acquire_handshake(
        &self,
        holder: &Holder,
        socket: &Arc<ClientSocket>,
        bank_count: usize,
    ) -> Reservation {
        let get_capacity = || {
            let free_count =
                get_memory_limit(bank_count).saturating_sub(self.open.get_total_cost());
            free_count + self.reserved_handshake_count
        };
        while self.handshakes.get_total_cost() >= get_capacity() && self.open.evict_excess() {}
        self.handshakes.set_capacity(get_capacity());
        self.handshakes.acquire_slot(holder, create_probe(socket, get_handshake_activity))
    }

    /// Returns a slot for a connection without TLS, whichever connection that evicts.
    pub fn acquire_plaintext_slot(
        &self,
        holder: &Holder,
        socket: &Arc<ClientSocket>,
        bank_count: usize,
    ) -> Reservation {
        self.open.set_capacity(self.get_open_capacity(bank_count));
        self.open.acquire_slot(holder, create_probe(socket, get_open_activity))
    }

    /// Returns a slot for a member whose handshake has ended. It keeps the descriptor of that handshake.
    pub fn acquire_member_slot(
        &self,
        holder: &Holder,
        socket: &Arc<ClientSocket>,
        bank_count: usize,
    ) -> Reservation {
        self.open.set_capacity(get_memory_limit(bank_count));
        self.open.acquire_slot(holder, create_probe(socket, get_open_activity))
    }
}

/// Returns the limit that memory puts on the open connections and the handshakes together.
fn get_memory_limit(bank_count: usize) -> usize {
    MIN_CONNECTION_LIMIT + CONNECTIONS_PER_BANK * bank_count
}

fn create_probe(
    socket: &Arc<ClientSocket>,
    get_activity: impl Fn(&ClientSocket) -> Activity + Send + 'static,
) -> ActivityProbe {
    let socket = Arc::downgrade(socket);
    Box::new(move || socket.upgrade().map_or(Activity::Idle, |socket| get_activity(&socket)))
}

fn get_handshake_activity(socket: &ClientSocket) -> Activity {
    // After a pause of the validator, the delay includes that of the client's first request.
    match socket.get_client_delay() < MAX_HANDSHAKE_DELAY || socket.has_unprocessed_input() {
        true => Activity::Pending,
        false => Activity::Idle,
    }
}

fn get_open_activity(socket: &ClientSocket) -> Activity {
    if socket.has_pending_input() {
        return Activity::Pending;
    }
    let info = zkpot_tls::read_tcp_info(socket);
    match info.input_age.min(info.output_age) < MIN_IDLE_DURATION {
        true => Activity::Transferring,
        false => Activity::Idle,
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use zkpot_transport::budget::Owner;

    use super::*;
    use crate::http::flood_detector::MAX_FAILURE_COUNT;
    use crate::intake::arrival::SocketTable;
    use crate::intake::clock::Clock;

    /// The socket stands for every connection. No task reads it, so it has pending input.
    fn create_slots(descriptor_limit: usize) -> (ConnectionSlots, Arc<ClientSocket>, LagMonitor) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (table, _) =
            SocketTable::new(listener, Clock::new(Arc::new(crate::SystemClock))).unwrap();
        let slots = ConnectionSlots::new(descriptor_limit, &Metrics::new(), &table.lag);
        (slots, table.accept_socket(0).unwrap().0, table.lag.clone())
    }

    fn create_holder(index: u32) -> Holder {
        Holder::new(std::net::Ipv4Addr::from_bits(index).into())
    }

    #[test]
    fn a_members_excess_yields_to_handshakes_and_does_not_make_the_validator_behind() {
        let (slots, socket, lag) = create_slots(20_000);
        let acquire_open = |_| {
            let holder = Holder { owner: Owner::Member([1; 32].into()), ..create_holder(0) };
            slots.acquire_member_slot(&holder, &socket, 4)
        };
        let _open: Vec<_> = (0..2_000).map(acquire_open).collect();
        let holders: Vec<_> = (0..1_000).map(create_holder).collect();
        let _handshakes: Vec<_> =
            holders.iter().map(|holder| slots.acquire_handshake(holder, &socket, 4)).collect();
        assert!(holders.iter().all(|holder| !holder.evicted.is_cancelled()));
        assert!(!lag.is_behind());
    }

    #[test]
    fn active_members_exceed_the_capacity_until_the_acceptor_has_waited_too_long() {
        let (slots, socket, _) = create_slots(512);
        let holders: Vec<_> = (0..192).map(create_holder).collect();
        let _open: Vec<_> =
            holders.iter().map(|holder| slots.acquire_member_slot(holder, &socket, 200)).collect();
        let demand = Demand { bank_count: 200, waiting_count: 0 };
        assert_eq!((slots.prepare_accept(demand), slots.count_open()), (AcceptStep::Wait, 192));
        *slots.wait_start_time.lock() = Some(Instant::now() - STEP_TIMEOUT);
        assert_eq!((slots.prepare_accept(demand), slots.count_open()), (AcceptStep::Accept, 112));
    }

    #[test]
    fn a_background_handshake_waits_only_for_other_handshakes_and_only_until_the_timeout() {
        let (slots, socket, _) = create_slots(20_000);
        let (holder, demand) = (create_holder(0), Demand { bank_count: 130, waiting_count: 1 });
        let must_wait = |queue_duration| slots.must_wait_for_background(demand, queue_duration);
        let acquire_handshake = |_| slots.acquire_background_handshake(&holder, &socket);
        let handshakes: Vec<_> = (0..MIN_CONNECTION_LIMIT).map(acquire_handshake).collect();
        assert_eq!([Duration::ZERO, STEP_TIMEOUT].map(must_wait), [true, false]);
        drop(handshakes);
        let acquire_open = |_| slots.acquire_background_slot(&holder, &socket);
        let _open: Vec<_> = (0..MIN_CONNECTION_LIMIT).map(acquire_open).collect();
        assert!(slots.background.is_full() && !must_wait(Duration::ZERO));
    }

    #[test]
    fn waiting_connections_use_all_free_descriptors_and_only_a_flood_is_evicted() {
        let (slots, _, _) = create_slots(RESERVED_FILE_DESCRIPTOR_COUNT + 1_800);
        let get_step =
            |bank_count, waiting_count| slots.prepare_accept(Demand { bank_count, waiting_count });
        assert_eq!(
            (slots.get_waiting_capacity(600), get_step(600, 1_800)),
            (1_800, AcceptStep::Accept)
        );
        assert_eq!(get_step(3_000, 2_056), AcceptStep::Wait);
        (0..MAX_FAILURE_COUNT).for_each(|_| slots.record_handshake(false));
        assert_eq!(get_step(3_000, 2_056), AcceptStep::EvictWaiting);
    }
}
