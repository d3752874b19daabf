//! Decides, before any cryptography, which connections get a handshake at normal priority.
//!
//! Such a handshake costs its source address one credit. A member that authenticates within its
//! quota earns its address two, so any number of banks can share one. Every other connection waits
//! for its address's turn on one core: at normal priority up to a shared limit, and then
//! in the background. See `journal/connection-floods.md`.

use std::collections::HashMap;
use std::net::IpAddr;

use crate::fair_queue::FairQueue;

const CREDITS_PER_AUTHENTICATION: usize = 2;
/// The limit of each balance, and so of the handshakes that a former member's address can waste.
const MAX_CREDIT_COUNT: usize = 4_096;
/// Covers the banks behind one new address that connect before the first of them has authenticated.
/// A flood can spend it once, in about 0.1 CPU-seconds.
const MAX_UNCREDITED_HANDSHAKE_COUNT: usize = 512;
/// A balance is forgotten after between one and two times this many other addresses have connected.
const GENERATION_LENGTH: usize = 1 << 16;

/// The runtime that serves a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Priority {
    Foreground,
    Background,
}

/// `T` is a connection.
pub(super) struct HandshakeQueue<T> {
    balances: HashMap<IpAddr, usize>,
    previous_balances: HashMap<IpAddr, usize>,
    /// Pays for the first connection of each address. Every authentication adds to it.
    shared_balance: usize,
    /// Pays for an address without credit. Every authentication restores one.
    remaining_uncredited_count: usize,
    waiting_connections: FairQueue<IpAddr, T>,
    capacity: usize,
}

/// The result of [`HandshakeQueue::push_connection`].
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Placement<T> {
    /// The connection has paid for a handshake at normal priority.
    Foreground(T),
    /// It waits, in place of `evicted` if the queue was full.
    Queued { evicted: Option<T> },
}

impl<T> HandshakeQueue<T> {
    /// Creates a queue in which at most `capacity` connections wait.
    pub fn new(capacity: usize) -> Self {
        let (balances, previous_balances, waiting_connections) = Default::default();
        let shared_balance = MAX_CREDIT_COUNT;
        Self {
            balances,
            previous_balances,
            shared_balance,
            remaining_uncredited_count: MAX_UNCREDITED_HANDSHAKE_COUNT,
            waiting_connections,
            capacity,
        }
    }

    /// Changes the capacity for the next connection.
    pub fn set_capacity(&mut self, capacity: usize) {
        self.capacity = capacity;
    }

    pub fn push_connection(&mut self, source: IpAddr, connection: T) -> Placement<T> {
        let balance = self.get_balance_mut(source);
        if *balance > 0 {
            *balance -= 1;
            return Placement::Foreground(connection);
        }
        self.waiting_connections.push_item(source, connection);
        let is_full = self.waiting_connections.len() > self.capacity;
        let evicted = is_full.then(|| self.evict_connection()).flatten();
        Placement::Queued { evicted }
    }

    pub fn count_connections(&self) -> usize {
        self.waiting_connections.len()
    }

    /// Removes the oldest connection of the addresses that have the most.
    pub fn evict_connection(&mut self) -> Option<T> {
        self.waiting_connections.pop_from_longest()
    }

    /// Returns the priority of the next waiting connection's handshake, if one waits.
    pub fn get_next_priority(&self) -> Option<Priority> {
        let priority = if self.remaining_uncredited_count > 0 {
            Priority::Foreground
        } else {
            Priority::Background
        };
        (self.waiting_connections.len() > 0).then_some(priority)
    }

    /// Returns the next waiting connection if its handshake has `priority`.
    pub fn pop_connection(&mut self, priority: Priority) -> Option<T> {
        self.get_next_priority().filter(|next| *next == priority)?;
        self.remaining_uncredited_count = self.remaining_uncredited_count.saturating_sub(1);
        self.waiting_connections.pop_in_turn()
    }

    /// Credits `source`, and returns its waiting connections that have now paid.
    pub fn record_authentication(&mut self, source: IpAddr) -> Vec<T> {
        let waiting = std::iter::from_fn(|| self.waiting_connections.pop_from_source(source));
        let connections: Vec<_> = waiting.take(CREDITS_PER_AUTHENTICATION).collect();
        let balance = self.get_balance_mut(source);
        *balance = MAX_CREDIT_COUNT.min(*balance + CREDITS_PER_AUTHENTICATION - connections.len());
        self.shared_balance =
            MAX_CREDIT_COUNT.min(self.shared_balance + CREDITS_PER_AUTHENTICATION);
        self.remaining_uncredited_count =
            MAX_UNCREDITED_HANDSHAKE_COUNT.min(self.remaining_uncredited_count + 1);
        connections
    }

    fn get_balance_mut(&mut self, source: IpAddr) -> &mut usize {
        if self.balances.len() >= GENERATION_LENGTH {
            self.previous_balances = std::mem::take(&mut self.balances);
        }
        self.balances.entry(source).or_insert_with(|| {
            self.previous_balances.remove(&source).unwrap_or_else(|| {
                let first_balance = self.shared_balance.min(1);
                self.shared_balance -= first_balance;
                first_balance
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn get_address(index: usize) -> IpAddr {
        Ipv4Addr::from_bits(index as u32).into()
    }

    /// Pushes a connection from each of the addresses, and returns how many are in the foreground.
    fn push_connections(
        queue: &mut HandshakeQueue<usize>,
        indexes: impl IntoIterator<Item = usize>,
    ) -> usize {
        let placements = indexes.into_iter().map(|i| queue.push_connection(get_address(i), i));
        placements.filter(|placement| matches!(placement, Placement::Foreground(_))).count()
    }

    #[test]
    fn a_flood_gets_one_foreground_handshake_per_address_and_evicts_only_itself() {
        let mut queue = HandshakeQueue::new(512);
        assert_eq!(push_connections(&mut queue, [999; 2]), 1);
        assert_eq!(push_connections(&mut queue, (0..256).cycle().take(20_000)), 256);
        assert_eq!(push_connections(&mut queue, [1_000]), 1);
        let waiting: Vec<_> =
            std::iter::from_fn(|| queue.pop_connection(Priority::Foreground)).collect();
        assert_eq!((waiting.len(), waiting[256]), (512, 999));
    }

    #[test]
    fn authentications_promote_waiting_connections_and_then_pay_for_new_ones() {
        let mut queue = HandshakeQueue::new(512);
        assert_eq!(push_connections(&mut queue, [1; 4]), 1);
        let counts = [(); 3].map(|()| queue.record_authentication(get_address(1)).len());
        assert_eq!(counts, [2, 1, 0]);
        assert_eq!(push_connections(&mut queue, [1; 9]), 3);
    }

    #[test]
    fn serves_waiting_connections_in_the_background_beyond_the_limit_of_uncredited_handshakes() {
        let mut queue = HandshakeQueue::new(1_000);
        push_connections(&mut queue, [1; 1_000]);
        assert_eq!(queue.pop_connection(Priority::Background), None);
        let connections = std::iter::from_fn(|| queue.pop_connection(Priority::Foreground));
        assert_eq!(connections.count(), MAX_UNCREDITED_HANDSHAKE_COUNT);
        assert_eq!(queue.pop_connection(Priority::Background), Some(1));
        queue.record_authentication(get_address(2));
        assert_eq!(queue.get_next_priority(), Some(Priority::Foreground));
    }

    #[test]
    fn a_flood_of_new_addresses_has_a_bounded_cost_and_leaves_a_members_credits() {
        let mut queue = HandshakeQueue::new(512);
        assert_eq!(push_connections(&mut queue, 0..3 * GENERATION_LENGTH), MAX_CREDIT_COUNT);
        assert!(queue.balances.len() + queue.previous_balances.len() <= 2 * GENERATION_LENGTH);
        queue.record_authentication(get_address(usize::MAX));
        assert_eq!(push_connections(&mut queue, 0..GENERATION_LENGTH), 2);
        assert_eq!(push_connections(&mut queue, [usize::MAX; 3]), 2);
    }
}
