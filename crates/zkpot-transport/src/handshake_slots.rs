//! The slots of the handshakes on the peer port.
//!
//! Nothing authenticates a dialer before its handshake ends. But it cannot forge its address, so those at
//! which peers have proved their keys get a budget that no other address can use.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use zkpot_ledger::PublicKey;

use crate::budget::{EvictingBudget, Holder, Policy, Reservation};
use crate::wire::Lane;

/// Enough for every connection of the largest committee at once.
const MAX_HANDSHAKE_COUNT: usize = 1024;
/// Unknown addresses get the slots that the peers' addresses leave, and at least this many.
const MIN_UNKNOWN_COUNT: usize = 256;
/// A link needs all of its lanes at once, so they must not evict each other.
const POLICY: Policy = Policy {
    share: 64,
    ordinary_cost: Lane::COUNT,
    min_idle_duration: Duration::from_secs(2),
    evicts_newest: false,
};

/// Which end has opened a connection. A peer may dial from another address than it listens on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Direction {
    Inbound,
    Outbound,
}

pub(crate) struct HandshakeSlots {
    peer_sources: Mutex<BTreeMap<(PublicKey, Direction), IpAddr>>,
    known: EvictingBudget,
    unknown: EvictingBudget,
}

impl HandshakeSlots {
    pub fn new() -> Self {
        let [known, unknown] = [(); 2]
            .map(|()| EvictingBudget::with_policy(MAX_HANDSHAKE_COUNT, POLICY, Counter::default()));
        Self { peer_sources: Mutex::default(), known, unknown }
    }

    /// Notes that the peer with `key` has authenticated at `address`, which replaces its earlier one.
    pub fn record_peer(&self, key: PublicKey, direction: Direction, address: IpAddr) {
        self.peer_sources.lock().insert((key, direction), Holder::compute_source(address));
    }

    /// Forgets the addresses of the keys that `is_peer` rejects.
    pub fn retain_peers(&self, is_peer: impl Fn(&PublicKey) -> bool) {
        self.peer_sources.lock().retain(|(key, _), _| is_peer(key));
    }

    pub fn acquire_slot(&self, address: IpAddr) -> (Holder, Reservation) {
        let (holder, source) = (Holder::new(address), Holder::compute_source(address));
        let is_known = self.peer_sources.lock().values().any(|known| *known == source);
        let free_count = MAX_HANDSHAKE_COUNT.saturating_sub(self.known.get_total_cost());
        self.unknown.set_capacity(free_count.max(MIN_UNKNOWN_COUNT));
        let budget = if is_known { &self.known } else { &self.unknown };
        let reservation = budget.acquire_reservation(&holder, 1);
        (holder, reservation)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const PEER_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));

    /// Returns how many of a link's lanes are evicted between two floods of silent connections.
    fn count_evicted_lanes(slots: &HandshakeSlots, later_count: u32) -> usize {
        let acquire = |index| slots.acquire_slot(Ipv4Addr::from_bits(index).into());
        let _earlier: Vec<_> = (0..2_000).map(acquire).collect();
        let lanes = [(); Lane::COUNT].map(|()| slots.acquire_slot(PEER_ADDRESS));
        let _later: Vec<_> = (2_000..2_000 + later_count).map(acquire).collect();
        lanes.iter().filter(|(holder, _)| holder.evicted.is_cancelled()).count()
    }

    #[test]
    fn an_unknown_peer_outlasts_older_connections_from_lower_addresses() {
        assert_eq!(count_evicted_lanes(&HandshakeSlots::new(), 500), 0);
    }

    #[test]
    fn no_flood_evicts_a_known_peer_until_it_is_removed() {
        let slots = HandshakeSlots::new();
        slots.record_peer(PublicKey([1; 32]), Direction::Outbound, PEER_ADDRESS);
        assert_eq!(count_evicted_lanes(&slots, 5_000), 0);
        slots.retain_peers(|_| false);
        assert_eq!(count_evicted_lanes(&slots, 5_000), Lane::COUNT);
    }
}
