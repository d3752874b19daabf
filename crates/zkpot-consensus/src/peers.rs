//! Heartbeats, the failure detector and the peers' latencies (rules F1 to F4).
//!
//! Suspicion only decides whom a validator waits for. A wrong suspicion never affects safety.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zkpot_ledger::{BootId, PublicKey, Round, get_quorum_size};

use crate::clock::{Clock, LatencyEstimate};
use crate::effects::EffectQueue;
use crate::timer::Timer;
use crate::timestamp::convert_to_ms;
use crate::{Heartbeat, Message, Parameters, PeerStatus, TokenBucket};

/// Above this many peers, the heartbeat interval grows in proportion.
const FULL_RATE_PEER_COUNT: u32 = 50;
/// A peer may make one costly request per this interval, and this burst of them.
const REQUEST_INTERVAL: Duration = Duration::from_millis(10);
const REQUEST_BURST: u32 = 64;
/// A peer gets one snapshot per this interval, and this burst of them.
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(1);
const SNAPSHOT_BURST: u32 = 2;
/// A peer gets one recovery request relayed to each responder per this interval.
const RELAY_INTERVAL: Duration = Duration::from_secs(1);
/// This validator's own requests stay below those limits, which leaves room for jitter and repairs.
const OWN_REQUEST_INTERVAL: Duration = Duration::from_micros(12_500);
const OWN_REQUEST_BURST: u32 = 48;
const MAX_PENDING_READS: usize = 12;
/// The constant part of a view's timeout covers faster writes, so they are announced as zero.
const MIN_ANNOUNCED_WRITE_LATENCY: Duration = Duration::from_millis(100);

/// The part of a heartbeat that is the same for every peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct OwnState {
    pub final_round: Round,
    pub backfilled_round: Round,
    pub is_unable_to_sign: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Peer {
    /// When its last message arrived; `None` once it counts as silent.
    last_heard_at: Option<Duration>,
    /// Its latest heartbeat, and when that arrived.
    heartbeat: Option<(Heartbeat, Duration)>,
    suspected_since: Option<Duration>,
    round_trip: LatencyEstimate,
    /// Its last `WriteLatency` message, unless a later one may have been lost.
    write_latency: Duration,
    link_epoch: u64,
    /// The wire version of its last link, or 0 before the first.
    wire_version: u32,
    is_heartbeat_due: bool,
    needs_resend: bool,
    next_resend_at: Duration,
    requests: TokenBucket,
    own_requests: TokenBucket,
    snapshots: TokenBucket,
    /// By responder.
    relayed_requests: BTreeMap<PublicKey, TokenBucket>,
    pending_read_count: usize,
}

impl Peer {
    /// Returns whether messages flow in both directions.
    pub fn is_reachable(&self) -> bool {
        self.last_heard_at.is_some() && self.heartbeat.is_some_and(|(last, _)| last.is_receiving)
    }

    /// Returns whether it has sent a heartbeat since this validator started.
    pub fn has_heartbeat(&self) -> bool {
        self.heartbeat.is_some()
    }

    pub fn get_wire_version(&self) -> u32 {
        self.wire_version
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        self.round_trip.get()
    }

    pub fn get_final_round(&self) -> Round {
        self.heartbeat.map_or(0, |(last, _)| last.final_round)
    }

    pub fn get_backfilled_round(&self) -> Round {
        self.heartbeat.map_or(0, |(last, _)| last.backfilled_round)
    }

    fn is_unable_to_sign(&self) -> bool {
        self.heartbeat.is_some_and(|(last, _)| last.is_unable_to_sign)
    }

    fn update_suspicion(&mut self, now: Duration) {
        if !self.is_reachable() || self.is_unable_to_sign() {
            self.suspected_since.get_or_insert(now);
        } else if self.suspected_since.take().is_some() {
            self.needs_resend = true;
        }
    }
}

#[derive(Debug)]
pub(crate) struct Peers {
    own_key: PublicKey,
    boot_id: BootId,
    base_interval: Duration,
    base_timeout: Duration,
    peers: BTreeMap<PublicKey, Peer>,
    /// The source of both sequence numbers and link epochs, so that neither ever repeats.
    counter: u64,
    last_sent_state: Option<OwnState>,
    last_sent_write_latency: Duration,
    next_heartbeat_at: Duration,
    quorum_round_trip: Duration,
}

impl Peers {
    pub fn new(own_key: PublicKey, boot_id: BootId, parameters: &Parameters) -> Self {
        // Peers with other parameters send at least at the default interval, and expect no more.
        let default_interval = Parameters::default().heartbeat_interval;
        Self {
            own_key,
            boot_id,
            base_interval: parameters.heartbeat_interval.min(default_interval),
            base_timeout: parameters.heartbeat_interval.max(default_interval)
                * parameters.missed_heartbeat_limit,
            peers: BTreeMap::new(),
            counter: 0,
            last_sent_state: None,
            last_sent_write_latency: Duration::ZERO,
            next_heartbeat_at: Duration::ZERO,
            quorum_round_trip: Duration::ZERO,
        }
    }

    pub fn get(&self, key: &PublicKey) -> Option<&Peer> {
        self.peers.get(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (PublicKey, &Peer)> + Clone {
        self.peers.iter().map(|(key, peer)| (*key, peer))
    }

    /// Returns since when `key` has been suspected. A validator never suspects itself.
    pub fn get_suspicion_start(&self, key: &PublicKey) -> Option<Duration> {
        let default = (*key != self.own_key).then_some(Duration::ZERO);
        self.get(key).map_or(default, |peer| peer.suspected_since)
    }

    pub fn is_suspected(&self, key: &PublicKey) -> bool {
        self.get_suspicion_start(key).is_some()
    }

    /// Returns whether `key` is an unsuspected peer whose heartbeat is not overdue (rule A5). A failure ends
    /// that over a second before the suspicion, because an error costs only some verifications.
    pub fn is_active(&self, key: &PublicKey, now: Duration) -> bool {
        let interval = self.scale_to_peer_count(Parameters::default().heartbeat_interval);
        let peer = self.get(key).filter(|peer| peer.suspected_since.is_none());
        peer.and_then(|peer| peer.last_heard_at).is_some_and(|at| now < at + interval * 5 / 4)
    }

    /// Returns what `key`, a peer or this validator, has announced by rule F4.
    pub fn get_write_latency(&self, key: &PublicKey) -> Duration {
        self.get(key).map_or(self.last_sent_write_latency, |peer| peer.write_latency)
    }

    pub fn set_write_latency(&mut self, key: PublicKey, latency: Duration) {
        self.peers.entry(key).and_modify(|peer| peer.write_latency = latency);
    }

    pub fn is_reachable(&self, key: &PublicKey) -> bool {
        self.get(key).is_some_and(Peer::is_reachable)
    }

    /// Returns whether the link to `key` is known to carry the messages of `wire_version`.
    pub fn has_wire_version(&self, key: &PublicKey, wire_version: u32) -> bool {
        self.get(key).is_some_and(|peer| peer.wire_version >= wire_version)
    }

    /// Returns whether, by its last heartbeat, `key` is too far behind to have opened `round`.
    pub fn is_lagging(&self, key: &PublicKey, round: Round) -> bool {
        self.get(key).is_some_and(|peer| peer.get_final_round().saturating_add(2) < round)
    }

    /// Returns the first reachable peer after `previous` that `is_eligible` accepts, cyclically.
    pub fn select_next(
        &self,
        previous: Option<PublicKey>,
        is_eligible: impl Fn(&PublicKey) -> bool,
    ) -> Option<PublicKey> {
        let previous = previous.unwrap_or(self.own_key);
        let candidates = self.iter().filter(|(key, peer)| peer.is_reachable() && is_eligible(key));
        candidates.map(|(key, _)| key).min_by_key(|key| (*key <= previous, *key))
    }

    pub fn get_quorum_round_trip(&self) -> Duration {
        self.quorum_round_trip
    }

    pub fn get_statuses(&self) -> Vec<PeerStatus> {
        let statuses = self.iter().map(|(public_key, peer)| PeerStatus {
            public_key,
            is_suspected: peer.suspected_since.is_some(),
            is_unable_to_sign: peer.is_unable_to_sign(),
            round_trip: peer.round_trip.get(),
            final_round: peer.get_final_round(),
        });
        statuses.collect()
    }

    /// Tracks `keys` and forgets the others. Any other peer that the host lets in is tracked again
    /// from its next message on.
    pub fn set_keys(&mut self, keys: &BTreeSet<PublicKey>, now: Duration) {
        self.peers.retain(|key, _| keys.contains(key));
        for key in keys {
            self.get_or_insert(*key, now);
        }
    }

    pub fn handle_connected(&mut self, key: PublicKey, wire_version: u32, now: Duration) {
        self.counter += 1;
        let link_epoch = self.counter;
        let peer = self.get_or_insert(key, now);
        peer.link_epoch = link_epoch;
        peer.wire_version = wire_version;
        peer.write_latency = Duration::ZERO;
        peer.is_heartbeat_due = true;
        peer.needs_resend = true;
    }

    pub fn handle_disconnected(&mut self, key: PublicKey, now: Duration) {
        if let Some(peer) = self.peers.get_mut(&key) {
            peer.last_heard_at = None;
            peer.update_suspicion(now);
        }
    }

    /// Notes that any message arrived from `key`.
    pub fn record_arrival(&mut self, key: PublicKey, now: Duration) {
        let peer = self.get_or_insert(key, now);
        if peer.last_heard_at.replace(now).is_none() {
            peer.is_heartbeat_due = true;
            // Rule F2: only a heartbeat from after the silence shows that the peer hears this validator.
            peer.heartbeat.iter_mut().for_each(|(last, _)| last.is_receiving = false);
            peer.update_suspicion(now);
        }
    }

    /// Returns whether the peer has restarted or reports that messages may have been lost.
    pub fn handle_heartbeat(
        &mut self,
        key: PublicKey,
        heartbeat: Heartbeat,
        now: Duration,
    ) -> bool {
        let own_boot_id = self.boot_id;
        let peer = self.get_or_insert(key, now);
        let previous = peer.heartbeat.map(|(previous, _)| previous);
        let previous = previous.filter(|previous| previous.boot_id == heartbeat.boot_id);
        if previous.is_some_and(|previous| previous.sequence_number >= heartbeat.sequence_number) {
            return false;
        }
        peer.heartbeat = Some((heartbeat, now));
        if let Some((boot_id, echo_us)) = heartbeat.echo
            && boot_id == own_boot_id
            && heartbeat.is_receiving
        {
            peer.round_trip.add_sample(now.saturating_sub(Duration::from_micros(echo_us)));
        }
        let is_link_reset = previous.is_none_or(|last| last.link_epoch != heartbeat.link_epoch);
        if is_link_reset {
            (peer.needs_resend, peer.write_latency) = (true, Duration::ZERO);
        }
        peer.update_suspicion(now);
        is_link_reset
    }

    /// Does not count against the peers a period in which this process itself did not run.
    pub fn discount_own_stall(&mut self, elapsed: Duration) {
        let interval = self.get_heartbeat_interval();
        if elapsed > 2 * interval {
            for last_heard_at in self.peers.values_mut().flat_map(|peer| &mut peer.last_heard_at) {
                *last_heard_at += elapsed - interval;
            }
        }
    }

    /// Starts the grace period of every suspected peer now, because recovery has just ended and its
    /// first heartbeats, or the end of its own recovery, may be moments away.
    pub fn restart_grace_periods(&mut self, now: Duration) {
        self.peers.values_mut().flat_map(|peer| &mut peer.suspected_since).for_each(|at| *at = now);
    }

    pub fn charge_request(&mut self, key: PublicKey, now: Duration) -> bool {
        let capacity = REQUEST_INTERVAL * REQUEST_BURST;
        let peer = self.peers.get_mut(&key);
        peer.is_some_and(|peer| peer.requests.try_charge(REQUEST_INTERVAL, capacity, now))
    }

    /// Returns from when `key` will serve another request of this validator, if it is reachable.
    pub fn get_next_request_time(&self, key: &PublicKey) -> Option<Duration> {
        let peer = self.get(key).filter(|peer| peer.is_reachable())?;
        let full_at = peer.own_requests.get_deficit(Duration::ZERO);
        Some(full_at.saturating_sub(OWN_REQUEST_INTERVAL * (OWN_REQUEST_BURST - 1)))
    }

    pub fn count_own_request(&mut self, key: &PublicKey, now: Duration) {
        if let Some(peer) = self.peers.get_mut(key) {
            let capacity = OWN_REQUEST_INTERVAL * OWN_REQUEST_BURST;
            peer.own_requests.charge_cost(OWN_REQUEST_INTERVAL, capacity, now);
        }
    }

    /// Returns whether to relay a request of `key` to `responder`. That charges it to this validator,
    /// whose own requests the f faulty peers must not be able to starve (rule R7).
    pub fn charge_relayed_request(
        &mut self,
        key: PublicKey,
        responder: PublicKey,
        now: Duration,
    ) -> bool {
        self.peers.get_mut(&key).is_some_and(|peer| {
            let bucket = peer.relayed_requests.entry(responder).or_default();
            bucket.try_charge(RELAY_INTERVAL, RELAY_INTERVAL, now)
        })
    }

    pub fn charge_snapshot(&mut self, key: PublicKey, now: Duration) -> bool {
        let capacity = SNAPSHOT_INTERVAL * SNAPSHOT_BURST;
        let peer = self.peers.get_mut(&key);
        peer.is_some_and(|peer| peer.snapshots.try_charge(SNAPSHOT_INTERVAL, capacity, now))
    }

    /// Returns whether `key` may have another read outstanding, and if so counts it.
    pub fn reserve_read(&mut self, key: PublicKey, now: Duration) -> bool {
        let is_allowed =
            self.get(&key).is_some_and(|peer| peer.pending_read_count < MAX_PENDING_READS)
                && self.charge_request(key, now);
        self.peers.entry(key).and_modify(|peer| peer.pending_read_count += usize::from(is_allowed));
        is_allowed
    }

    pub fn release_read(&mut self, key: &PublicKey) {
        if let Some(peer) = self.peers.get_mut(key) {
            peer.pending_read_count = peer.pending_read_count.saturating_sub(1);
        }
    }

    /// Suspects the peers that have become silent (rule F2), and returns those to which the state
    /// of the active rounds must be sent again (rule R1).
    pub fn detect_changes(
        &mut self,
        clock: &mut Clock,
        resend_interval: Duration,
    ) -> Vec<PublicKey> {
        let now = clock.get_time();
        let base_timeout = self.scale_to_peer_count(self.base_timeout);
        let mut resend_keys = Vec::new();
        for (key, peer) in &mut self.peers {
            // A retransmission after packet loss delays a heartbeat by more than a round trip.
            let timeout = base_timeout + 2 * peer.round_trip.get().unwrap_or_default();
            if peer.last_heard_at.is_some_and(|heard_at| clock.is_past(heard_at + timeout)) {
                peer.last_heard_at = None;
                peer.is_heartbeat_due = true;
                peer.update_suspicion(now);
            }
            if let Some(heard_at) = peer.last_heard_at {
                clock.set_timer(Timer::Suspicion, heard_at + timeout);
            }
            if !peer.needs_resend || peer.suspected_since.is_some() {
                continue;
            }
            clock.set_timer(Timer::Resend, peer.next_resend_at);
            if clock.is_past(peer.next_resend_at) {
                peer.needs_resend = false;
                peer.next_resend_at = now + resend_interval;
                resend_keys.push(*key);
            }
        }
        resend_keys
    }

    /// Sends the heartbeats that are due: periodically, and at once after a change (rule F1).
    pub fn send_heartbeats(
        &mut self,
        state: OwnState,
        clock: &mut Clock,
        effects: &mut EffectQueue,
    ) {
        let now = clock.get_time();
        let has_changed = self.last_sent_state.replace(state) != Some(state);
        let is_due_for_all = has_changed || now >= self.next_heartbeat_at;
        if is_due_for_all {
            self.next_heartbeat_at = now + self.compute_time_to_slot(clock.get_wall_ms());
            self.quorum_round_trip = self.compute_quorum_round_trip();
        }
        clock.set_timer(Timer::Heartbeat, self.next_heartbeat_at);
        let convert_to_us = |time: Duration| u64::try_from(time.as_micros()).unwrap_or(u64::MAX);
        for (key, peer) in &mut self.peers {
            if !(std::mem::take(&mut peer.is_heartbeat_due) || is_due_for_all) {
                continue;
            }
            self.counter += 1;
            let heartbeat = Heartbeat {
                boot_id: self.boot_id,
                sequence_number: self.counter,
                link_epoch: peer.link_epoch,
                final_round: state.final_round,
                backfilled_round: state.backfilled_round,
                is_unable_to_sign: state.is_unable_to_sign,
                is_receiving: peer.last_heard_at.is_some(),
                sent_at_us: convert_to_us(now),
                echo: peer.heartbeat.map(|(last, arrived_at)| {
                    (last.boot_id, last.sent_at_us.saturating_add(convert_to_us(now - arrived_at)))
                }),
            };
            effects.send_message([*key], Message::Heartbeat(heartbeat));
        }
        if is_due_for_all {
            self.send_write_latency(now, effects);
        }
    }

    /// Rule F4.
    fn send_write_latency(&mut self, now: Duration, effects: &mut EffectQueue) {
        let latency = effects.measure_recent_write_latency(now);
        let latency = if latency < MIN_ANNOUNCED_WRITE_LATENCY { Duration::ZERO } else { latency };
        let previous = std::mem::replace(&mut self.last_sent_write_latency, latency);
        if !latency.max(previous).is_zero() {
            let latency_ms = latency.as_millis().try_into().unwrap_or(u32::MAX);
            effects.send_message(self.peers.keys().copied(), Message::WriteLatency(latency_ms));
        }
    }

    pub fn get_heartbeat_interval(&self) -> Duration {
        self.scale_to_peer_count(self.base_interval)
    }

    fn scale_to_peer_count(&self, duration: Duration) -> Duration {
        let peer_count = u32::try_from(self.peers.len()).unwrap_or(u32::MAX);
        duration * peer_count.max(FULL_RATE_PEER_COUNT) / FULL_RATE_PEER_COUNT
    }

    /// Returns the time until the wall clock next reaches a multiple of the interval. All validators
    /// send then, so that a recipient wakes once for all of them. See `journal/idle-cost.md`.
    fn compute_time_to_slot(&self, wall_ms: u64) -> Duration {
        let interval_ms = convert_to_ms(self.get_heartbeat_interval()).max(1);
        Duration::from_millis(interval_ms - wall_ms % interval_ms)
    }

    /// Returns the round trip to the slowest of the fastest quorum, so that f slow or faulty peers
    /// cannot lengthen the timeouts while the others are up (rule F3).
    fn compute_quorum_round_trip(&self) -> Duration {
        let reachable_peers = self.peers.values().filter(|peer| peer.is_reachable());
        let mut round_trips: Vec<_> =
            reachable_peers.filter_map(|peer| peer.round_trip.get()).collect();
        round_trips.sort_unstable();
        round_trips.truncate(get_quorum_size(self.peers.len() + 1) - 1);
        round_trips.pop().unwrap_or(self.quorum_round_trip)
    }

    fn get_or_insert(&mut self, key: PublicKey, now: Duration) -> &mut Peer {
        assert_ne!(key, self.own_key, "a validator is not its own peer");
        let create_peer = || Peer { suspected_since: Some(now), ..Peer::default() };
        self.peers.entry(key).or_insert_with(create_peer)
    }
}
