//! A budget of connections or bytes that untrusted clients share.
//!
//! Queueing new requests would let a few slow clients occupy the budget. Instead every request is
//! granted, and the budget is restored by closing connections: among the owners the one
//! that holds the most, and among its reservations the largest and then the oldest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio_util::sync::CancellationToken;
use zkpot_ledger::PublicKey;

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

/// An owner, and the order of eviction among its reservations.
type ReservationKey = (Owner, Reverse<usize>, u64);

/// A capacity that evicts holders instead of refusing a reservation. Its clones share it.
#[derive(Clone, Debug)]
pub struct EvictingBudget {
    state: Arc<Mutex<State>>,
}

#[derive(Debug, Default)]
struct State {
    capacity: usize,
    reservations: BTreeMap<ReservationKey, CancellationToken>,
    cost_by_owner: BTreeMap<Owner, usize>,
    owners_by_cost: BTreeSet<(usize, Owner)>,
    total_cost: usize,
    last_sequence_number: u64,
    evictions: Counter,
}

/// A share of the budget, returned on drop.
#[derive(Debug)]
pub struct Reservation {
    key: ReservationKey,
    state: Arc<Mutex<State>>,
}

impl EvictingBudget {
    /// Returns a budget of `capacity`, in the unit of the costs.
    pub fn new(capacity: usize) -> Self {
        Self::with_counter(capacity, Counter::default())
    }

    /// Like [`Self::new`], and counts each evicted reservation in `evictions`.
    pub fn with_counter(capacity: usize, evictions: Counter) -> Self {
        Self { state: Arc::new(Mutex::new(State { capacity, evictions, ..State::default() })) }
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
        let mut state = self.state.lock();
        let cost = cost.clamp(1, state.capacity);
        let key = state.insert_reservation(holder.owner, cost, holder.evicted.clone());
        while state.total_cost > state.capacity {
            let (_, owner) = *state.owners_by_cost.last().expect("some owner holds the cost");
            let first_key = (owner, Reverse(usize::MAX), 0);
            let (&evicted_key, _) =
                state.reservations.range(first_key..).next().expect("it has a reservation");
            state.remove_reservation(evicted_key).inspect(|evicted| evicted.cancel());
            state.evictions.inc();
        }
        Reservation { key, state: Arc::clone(&self.state) }
    }

    /// Returns whether another reservation of `owner` would evict one of its own.
    pub fn is_share_exhausted(&self, owner: Owner) -> bool {
        let state = self.state.lock();
        let max_cost = state.owners_by_cost.last().map(|(cost, _)| cost);
        state.total_cost >= state.capacity && state.cost_by_owner.get(&owner) == max_cost
    }

    /// Returns the sum of all current reservations.
    pub fn get_total_cost(&self) -> usize {
        self.state.lock().total_cost
    }
}

impl State {
    fn take_sequence_number(&mut self) -> u64 {
        self.last_sequence_number += 1;
        self.last_sequence_number
    }

    fn insert_reservation(
        &mut self,
        owner: Owner,
        cost: usize,
        evicted: CancellationToken,
    ) -> ReservationKey {
        let key = (owner, Reverse(cost), self.take_sequence_number());
        self.reservations.insert(key, evicted);
        self.change_cost(owner, |owner_cost| owner_cost + cost);
        key
    }

    fn remove_reservation(&mut self, key: ReservationKey) -> Option<CancellationToken> {
        let (evicted, (owner, Reverse(cost), _)) = (self.reservations.remove(&key)?, key);
        self.change_cost(owner, |owner_cost| owner_cost - cost);
        Some(evicted)
    }

    fn change_cost(&mut self, owner: Owner, change: impl FnOnce(usize) -> usize) {
        let old_cost = self.cost_by_owner.remove(&owner).unwrap_or(0);
        self.owners_by_cost.remove(&(old_cost, owner));
        let new_cost = change(old_cost);
        self.total_cost = self.total_cost - old_cost + new_cost;
        if new_cost > 0 {
            self.cost_by_owner.insert(owner, new_cost);
            self.owners_by_cost.insert((new_cost, owner));
        }
    }
}

impl Reservation {
    /// Makes this the newest reservation of its owner, unless it has been evicted.
    pub fn renew(&mut self) {
        let mut state = self.state.lock();
        if let Some(evicted) = state.reservations.remove(&self.key) {
            self.key.2 = state.take_sequence_number();
            state.reservations.insert(self.key, evicted);
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.state.lock().remove_reservation(self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Acquires a reservation for each address and cost, and returns which holders were evicted.
    fn find_evicted(capacity: usize, requests: &[(&str, usize)]) -> Vec<bool> {
        let counter = Counter::default();
        let pool = EvictingBudget::with_counter(capacity, counter.clone());
        let acquire = |&(address, cost): &(&str, usize)| {
            let holder = Holder::new(address.parse().unwrap());
            (pool.acquire_reservation(&holder, cost), holder)
        };
        let reservations: Vec<_> = requests.iter().map(acquire).collect();
        assert!(pool.get_total_cost() <= capacity);
        let evicted: Vec<_> =
            reservations.iter().map(|(_, holder)| holder.evicted.is_cancelled()).collect();
        assert_eq!(counter.get(), evicted.iter().filter(|is_evicted| **is_evicted).count() as u64);
        drop(reservations);
        assert_eq!(pool.get_total_cost(), 0);
        evicted
    }

    #[test]
    fn evicts_the_oldest_reservation_of_the_heaviest_owner() {
        let requests = [("192.0.2.1", 1), ("192.0.2.2", 1), ("192.0.2.2", 1), ("192.0.2.3", 1)];
        assert_eq!(find_evicted(3, &requests), [false, true, false, false]);
    }

    #[test]
    fn evicts_the_largest_reservation_of_one_owner() {
        let requests = [("192.0.2.1", 2), ("192.0.2.1", 7), ("192.0.2.1", 2)];
        assert_eq!(find_evicted(10, &requests), [false, true, false]);
    }

    #[test]
    fn counts_an_ipv6_network_as_one_owner() {
        let requests = [("2001:db8:1::1", 2), ("2001:db8::1", 2), ("2001:db8::2", 1)];
        assert_eq!(find_evicted(4, &requests), [false, true, false]);
    }

    #[test]
    fn evicts_a_renewed_reservation_last() {
        let pool = EvictingBudget::new(2);
        let holders = [(); 3].map(|()| Holder::new([192, 0, 2, 1].into()));
        let mut first = pool.acquire_reservation(&holders[0], 1);
        let _second = pool.acquire_reservation(&holders[1], 1);
        first.renew();
        let _third = pool.acquire_reservation(&holders[2], 1);
        assert_eq!(holders.map(|holder| holder.evicted.is_cancelled()), [false, true, false]);
    }

    #[test]
    fn grants_a_single_reservation_above_the_capacity() {
        assert_eq!(find_evicted(4, &[("192.0.2.1", 9)]), [false]);
    }
}
