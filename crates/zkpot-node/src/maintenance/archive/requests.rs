//! Asks the peers, of which some may be slow, silent or lying.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use zkpot_archive::ShardAvailability;
use zkpot_ledger::{Configuration, Digest, Ed25519, PublicKey};
use zkpot_transport::{ArchiveMessage, ArchiveRequest, PeerMessage};

use super::{Archive, Pacer};
use crate::maintenance::mailbox::ReplySender;

/// A request without a reply is also sent to another peer after this time.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout of a reply that has partly arrived, as on a slow link.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(3);
/// An inventory has at most this many bytes, and as many more for each period.
const INVENTORY_LENGTH_PER_PERIOD: u64 = 1 << 10;
/// A peer that was slow or wrong gets another chance after this time.
const RESPONSE_TIME_LIFETIME: Duration = Duration::from_secs(600);

/// The time of each peer's last reply, and when it was measured. A wrong reply counts as a timeout.
#[derive(Default)]
pub(super) struct ResponseTimes(Mutex<HashMap<PublicKey, (Duration, Instant)>>);

impl ResponseTimes {
    fn get_time(&self, peer: &PublicKey) -> Duration {
        let entry = self.0.lock().get(peer).copied();
        let entry = entry.filter(|(_, measured_at)| measured_at.elapsed() < RESPONSE_TIME_LIFETIME);
        entry.map_or(Duration::ZERO, |(time, _)| time)
    }

    fn record_time(&self, peer: PublicKey, time: Duration) {
        self.0.lock().insert(peer, (time, Instant::now()));
    }
}

struct SentRequest {
    peer: PublicKey,
    request: ArchiveRequest,
    sent_at: Instant,
}

/// One thread's requests that have no reply yet.
struct OpenRequests<'a> {
    archive: &'a Archive,
    requests: BTreeMap<u64, SentRequest>,
    sender: ReplySender,
    receiver: mpsc::Receiver<(u64, Option<Bytes>)>,
}

impl<'a> OpenRequests<'a> {
    fn new(archive: &'a Archive) -> Self {
        let (sender, receiver) = mpsc::channel();
        Self { archive, requests: BTreeMap::new(), sender, receiver }
    }

    fn send_request(&mut self, peer: PublicKey, request: ArchiveRequest) {
        let id = rand::random();
        self.archive.mailbox.await_reply(peer, id, self.sender.clone());
        self.requests.insert(id, SentRequest { peer, request, sent_at: Instant::now() });
        let message = PeerMessage::Archive(ArchiveMessage::Request(id, request));
        self.archive.transport.send_message(&[peer], &message);
    }

    /// Returns the next reply, unless no request is open or `deadline` passes first.
    fn receive_reply(&mut self, deadline: Instant) -> Option<(SentRequest, Option<Bytes>)> {
        self.requests.first_key_value()?;
        let timeout = deadline.saturating_duration_since(Instant::now());
        let (id, value) = self.receiver.recv_timeout(timeout).ok()?;
        Some((self.requests.remove(&id)?, value))
    }
}

impl Drop for OpenRequests<'_> {
    fn drop(&mut self) {
        self.requests
            .iter()
            .for_each(|(id, sent)| self.archive.mailbox.cancel_reply(sent.peer, *id));
    }
}

impl Archive {
    /// Collects the inventories of this validator and of all connected peers.
    pub(super) fn query_availability(
        &self,
        configuration: Arc<Configuration>,
    ) -> Arc<ShardAvailability> {
        let (own_key, nonce) = (self.signer.get_public_key(), Digest(rand::random()));
        let mut availability = ShardAvailability::new(configuration, own_key, nonce);
        let mut open = OpenRequests::new(self);
        for peer in self.transport.list_connected_peers() {
            open.send_request(peer, ArchiveRequest::Inventory(nonce));
        }
        let period_count = self.periods.count_complete(self.store.get_last_record().0);
        let max_length = (period_count + 2) * INVENTORY_LENGTH_PER_PERIOD;
        let deadline = Instant::now() + INVENTORY_TIMEOUT;
        while let Some((SentRequest { peer, .. }, value)) = open.receive_reply(deadline) {
            let Some(bytes) = value.filter(|bytes| bytes.len() as u64 <= max_length) else {
                continue;
            };
            if !borsh::from_slice(&bytes)
                .is_ok_and(|i| availability.add_inventory(peer, i, &Ed25519))
            {
                tracing::warn!(%peer, "a peer has sent an invalid inventory");
                self.metrics.invalid_history_replies.inc();
            }
        }
        availability.add_inventory(own_key, self.sign_inventory(nonce), &Ed25519);
        let availability = Arc::new(availability);
        self.cache.set_availability(Arc::clone(&availability));
        availability
    }

    /// Returns the values of `count` distinct requests among `candidates`, as far as `decode_reply`
    /// accepts them. The peers that have answered fastest are asked first.
    pub(super) fn fetch_values<T>(
        &self,
        candidates: Vec<(PublicKey, ArchiveRequest)>,
        count: usize,
        decode_reply: impl Fn(ArchiveRequest, Bytes) -> Option<T>,
    ) -> Option<Vec<T>> {
        self.fetch_timed_values(&self.response_times, candidates, count, decode_reply)
    }

    /// Like [`Self::fetch_values`], but it uses and updates `response_times`.
    pub(super) fn fetch_timed_values<T>(
        &self,
        response_times: &ResponseTimes,
        mut candidates: Vec<(PublicKey, ArchiveRequest)>,
        count: usize,
        decode_reply: impl Fn(ArchiveRequest, Bytes) -> Option<T>,
    ) -> Option<Vec<T>> {
        let connected_peers = self.transport.list_connected_peers();
        candidates.retain(|(peer, _)| connected_peers.contains(peer));
        let (mut open, mut values) = (OpenRequests::new(self), BTreeMap::new());
        while values.len() < count {
            let (timely, late): (Vec<_>, Vec<_>) = (open.requests.values())
                .filter(|sent| !values.contains_key(&sent.request))
                .partition(|sent| sent.sent_at.elapsed() < HEDGE_DELAY);
            late.iter().for_each(|sent| response_times.record_time(sent.peer, REPLY_TIMEOUT));
            let expected: BTreeSet<_> =
                timely.iter().map(|sent| &sent.request).chain(values.keys()).collect();
            let next_index = (0..candidates.len())
                .filter(|&index| expected.len() < count && !expected.contains(&candidates[index].1))
                .min_by_key(|&index| response_times.get_time(&candidates[index].0));
            if let Some((peer, request)) = next_index.map(|index| candidates.swap_remove(index)) {
                if let ArchiveRequest::Piece(_, _, length) = request {
                    self.mailbox.sleep_for(self.download_pacer.reserve_bytes(length.into()))?;
                }
                open.send_request(peer, request);
                continue;
            }
            let hedge_time = timely.iter().map(|sent| sent.sent_at + HEDGE_DELAY).min();
            let now = Instant::now();
            let get_timeout_time = |sent: &&SentRequest| {
                let queue_time =
                    estimate_queue_time(sent.request, connected_peers.len(), &self.download_pacer);
                let is_arriving = self.transport.is_receiving_catch_up(&sent.peer);
                sent.sent_at
                    + queue_time
                    + if is_arriving { TRANSFER_TIMEOUT } else { REPLY_TIMEOUT }
            };
            let timeout_time = late.iter().map(get_timeout_time).max();
            let deadline = hedge_time.or(timeout_time)?;
            let Some((sent, value)) = open.receive_reply(deadline.min(now + HEDGE_DELAY)) else {
                (deadline > now || hedge_time.is_some()).then_some(())?;
                continue;
            };
            let mut response_time = REPLY_TIMEOUT;
            match value.map(|bytes| decode_reply(sent.request, bytes)) {
                Some(Some(value)) => {
                    response_time = sent.sent_at.elapsed();
                    values.insert(sent.request, value);
                }
                Some(None) => {
                    tracing::warn!(peer = %sent.peer, request = ?sent.request, "a reply is wrong");
                    self.metrics.invalid_history_replies.inc();
                }
                None => {}
            }
            response_times.record_time(sent.peer, response_time);
        }
        Some(values.into_values().collect())
    }
}

/// Returns how long a peer with the rate of `pacer` takes to serve `request` to `peer_count` validators
/// in turn. They all read a period back at once.
fn estimate_queue_time(request: ArchiveRequest, peer_count: usize, pacer: &Pacer) -> Duration {
    let ArchiveRequest::Piece(_, _, length) = request else { return Duration::ZERO };
    Duration::from_secs_f64(f64::from(length) * peer_count as f64 / pacer.bytes_per_second)
}

#[cfg(test)]
mod tests {
    use zkpot_archive::{Code, ShardId};

    use super::*;

    #[test]
    fn the_timeout_covers_the_readbacks_of_all_peers_on_a_slow_uplink() {
        let (pacer, length) = (Pacer::for_link(10.try_into().unwrap()), 256 << 10);
        let id = ShardId { period: 0, code: Code::new(31).unwrap(), index: 0 };
        let queue_time = estimate_queue_time(ArchiveRequest::Piece(id, 0, length), 30, &pacer);
        let last_delay = (0..30).map(|_| pacer.reserve_bytes(length.into())).max().unwrap();
        assert!(last_delay <= queue_time, "{last_delay:?} exceeds {queue_time:?}");
    }

    /// A known issue: a peer's uplink is unknown.
    #[test]
    #[should_panic(expected = "the readback times out")]
    fn the_timeout_covers_the_readbacks_from_a_peer_with_a_far_slower_uplink() {
        let [own_pacer, peer_pacer] =
            [1_000, 10].map(|rate| Pacer::for_link(rate.try_into().unwrap()));
        let length = 256 << 10;
        let id = ShardId { period: 0, code: Code::new(31).unwrap(), index: 0 };
        let queue_time = estimate_queue_time(ArchiveRequest::Piece(id, 0, length), 30, &own_pacer);
        let last_delay = (0..30).map(|_| peer_pacer.reserve_bytes(length.into())).max().unwrap();
        assert!(last_delay <= queue_time + REPLY_TIMEOUT, "the readback times out");
    }
}
