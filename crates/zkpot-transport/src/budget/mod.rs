//! A budget of connections or bytes that untrusted clients share.
//!
//! Queueing new requests would let a few slow clients occupy the budget. Instead every request is
//! granted, and the budget is restored by closing connections, in the order that [`Policy`] describes.
//! That order never depends on an owner's key or address.

mod state;
#[cfg(test)]
mod tests;

use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio_util::sync::CancellationToken;
use zkpot_ledger::PublicKey;

use self::state::{SequenceNumber, State};

/// Whose share of a budget a connection uses. Thousands of banks can have one address, so a member that
/// has authenticated counts by its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    /// An authenticated member.
    Member(PublicKey),
    /// The result of [`Holder::compute_source`] for any other client.
    Address(IpAddr),
}

/// A remote end that can hold reservations.
#[derive(Clone, Debug)]
pub struct Holder {
    /// Whose share its reservations use.
    pub owner: Owner,
    /// Cancelled when the connection must close.
    pub evicted: CancellationToken,
}

impl Holder {
    /// Returns the holder of an unauthenticated connection from `address`.
    pub fn new(address: IpAddr) -> Self {
        Self {
            owner: Owner::Address(Self::compute_source(address)),
            evicted: CancellationToken::new(),
        }
    }

    /// Returns `address`, or for IPv6 its /64 network, all of which one host controls.
    pub fn compute_source(address: IpAddr) -> IpAddr {
        match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        }
    }
}

/// The order of eviction. The victim is:
///
/// 1. a reservation of the heaviest owner, if that holds more than `share`;
/// 2. otherwise the idle reservation that was renewed longest ago;
/// 3. otherwise one of the heaviest owner, if that holds more than `ordinary_cost`;
/// 4. otherwise the reservation that was renewed longest ago, or last with `evicts_newest`.
///
/// An owner loses its largest and then oldest reservation, but one with less [`Activity`] before others.
/// That reservation's age also decides between equally heavy owners. The default uses only step 1.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    /// The cost above which an owner loses even active reservations before another owner loses any.
    pub share: usize,
    /// The cost up to which owners count as equally heavy.
    pub ordinary_cost: usize,
    /// A reservation is idle from this long after its renewal, while it is [`Activity::Idle`].
    pub min_idle_duration: Duration,
    /// For transfers that are never renewed. If each retry evicted the oldest, none might ever complete.
    pub evicts_newest: bool,
}

/// What an eviction of a connection would interrupt, in ascending order of the loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Activity {
    /// Nothing.
    Idle,
    /// A transfer, which the client can repeat.
    Transferring,
    /// Input that is not answered yet, whose arrival time a repetition cannot have.
    Pending,
}

/// Reports the activity of a connection. It runs under the budget's lock.
pub type ActivityProbe = Box<dyn Fn() -> Activity + Send>;

/// A capacity that evicts holders instead of refusing a reservation. Its clones share it.
#[derive(Clone)]
pub struct EvictingBudget {
    state: Arc<Mutex<State>>,
}

/// A share of the budget, returned on drop.
pub struct Reservation {
    sequence_number: SequenceNumber,
    is_pending: bool,
    state: Arc<Mutex<State>>,
}

impl std::fmt::Debug for Reservation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Reservation").field(&self.sequence_number).finish()
    }
}

impl EvictingBudget {
    /// Returns a budget of `capacity`, in the unit of the costs, with the default [`Policy`].
    pub fn new(capacity: usize) -> Self {
        Self::with_policy(capacity, Policy::default(), Counter::default())
    }

    /// Returns a budget that evicts by `policy`, and counts each evicted reservation in `evictions`.
    pub fn with_policy(capacity: usize, policy: Policy, evictions: Counter) -> Self {
        Self { state: Arc::new(Mutex::new(State::new(capacity, policy, evictions))) }
    }

    /// Calls `handler` for each eviction by steps 3 and 4 of the [`Policy`]. Those show that the capacity is
    /// too low, whereas a single client can cause the others.
    pub fn set_overload_handler(&self, handler: impl Fn() + Send + 'static) {
        self.state.lock().overload_handler = Some(Box::new(handler));
    }

    /// Returns the capacity.
    pub fn get_capacity(&self) -> usize {
        self.state.lock().capacity
    }

    /// Changes the capacity for the next reservation.
    pub fn set_capacity(&self, capacity: usize) {
        self.state.lock().capacity = capacity;
    }

    /// Grants `cost`, and evicts holders until the rest fits. A reservation alone always fits.
    pub fn acquire_reservation(&self, holder: &Holder, cost: usize) -> Reservation {
        self.insert_reservation(holder, cost, None)
    }

    /// Grants a cost of 1 to a connection whose activity `probe` reports.
    pub fn acquire_slot(&self, holder: &Holder, probe: ActivityProbe) -> Reservation {
        self.insert_reservation(holder, 1, Some(probe))
    }

    fn insert_reservation(
        &self,
        holder: &Holder,
        cost: usize,
        probe: Option<ActivityProbe>,
    ) -> Reservation {
        let sequence_number = self.state.lock().add_reservation(holder, cost, probe);
        Reservation { sequence_number, is_pending: false, state: Arc::clone(&self.state) }
    }

    /// Evicts one reservation by step 1 of the [`Policy`], and returns whether there was one.
    pub fn evict_excess(&self) -> bool {
        self.state.lock().evict_excess()
    }

    /// Evicts one reservation by step 2 of the [`Policy`], and returns whether there was one.
    pub fn evict_idle(&self) -> bool {
        self.state.lock().evict_idle()
    }

    /// Evicts the first reservation in the order of the [`Policy`], and returns whether there was one.
    pub fn evict_next(&self) -> bool {
        self.state.lock().evict_next()
    }

    /// Returns whether the budget is full, and no owner holds more than `owner`.
    pub fn is_share_exhausted(&self, owner: Owner) -> bool {
        let state = self.state.lock();
        state.total_cost >= state.capacity && state.is_heaviest(owner)
    }

    /// Returns whether another reservation would exceed the capacity.
    pub fn is_full(&self) -> bool {
        let state = self.state.lock();
        state.total_cost >= state.capacity
    }

    /// Returns the sum of all current reservations.
    pub fn get_total_cost(&self) -> usize {
        self.state.lock().total_cost
    }
}

impl Reservation {
    /// Makes this the newest reservation, unless it has been evicted.
    pub fn renew(&mut self) {
        self.renew_with_cost(0);
    }

    /// Renews this reservation, and raises its cost to at least `min_cost`, which can evict any holder.
    pub fn renew_with_cost(&mut self, min_cost: usize) {
        let mut state = self.state.lock();
        self.sequence_number = state.renew_reservation(self.sequence_number, min_cost);
        if min_cost > 0 {
            state.restore_capacity();
        }
    }

    /// While `is_pending` is set, the activity is [`Activity::Pending`], whatever the probe reports.
    pub fn set_pending(&mut self, is_pending: bool) {
        if std::mem::replace(&mut self.is_pending, is_pending) != is_pending {
            let mut state = self.state.lock();
            self.sequence_number = state.renew_reservation(self.sequence_number, 0);
            state.set_pending(self.sequence_number, is_pending);
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.state.lock().remove_reservation(self.sequence_number);
    }
}
