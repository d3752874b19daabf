//! Asks the peers, of which some may be slow, silent or lying.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use zkpot_archive::ShardAvailability;
use zkpot_ledger::{Configuration, Digest, Ed25519, PublicKey};
use zkpot_transport::{ArchiveMessage, ArchiveRequest, PeerMessage};

use super::{Archive, Pacer};
use crate::maintenance::mailbox::ReplySender;
use crate::maintenance::peer_requests::{FetcherPool, RequestChannel};

const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout of a reply that has partly arrived, as on a slow link.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(3);
/// An inventory has at most this many bytes, and as many more for each period.
const INVENTORY_LENGTH_PER_PERIOD: u64 = 1 << 10;
/// What it has with two encodings, as during a change of the validators.
const TYPICAL_INVENTORY_LENGTH_PER_PERIOD: u64 = 96;

struct SentRequest {
    peer: PublicKey,
    request: ArchiveRequest,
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
        self.requests.insert(id, SentRequest { peer, request });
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
        let peers = self.transport.list_connected_peers();
        for &peer in &peers {
            open.send_request(peer, ArchiveRequest::Inventory(nonce));
        }
        let period_count = self.periods.count_complete(self.store.get_last_record().0);
        let max_length = (period_count + 2) * INVENTORY_LENGTH_PER_PERIOD;
        let deadline = Instant::now()
            + compute_inventory_timeout(period_count, peers.len(), &self.download_pacer);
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
        self.fetch_values_with(&self.fetchers, candidates, count, decode_reply)
    }

    /// Like [`Self::fetch_values`], but it uses and updates what `fetchers` know about the peers.
    pub(super) fn fetch_values_with<T>(
        &self,
        fetchers: &FetcherPool<ArchiveRequest>,
        mut candidates: Vec<(PublicKey, ArchiveRequest)>,
        count: usize,
        decode_reply: impl Fn(ArchiveRequest, Bytes) -> Option<T>,
    ) -> Option<Vec<T>> {
        let connected_peers = self.transport.list_connected_peers();
        candidates.retain(|(peer, _)| connected_peers.contains(peer));
        let (open, peer_count) = (OpenRequests::new(self), connected_peers.len());
        fetchers.fetch_values(
            candidates,
            count,
            &mut ArchiveChannel { open, peer_count, decode_reply },
        )
    }
}

struct ArchiveChannel<'a, F> {
    open: OpenRequests<'a>,
    peer_count: usize,
    decode_reply: F,
}

impl<T, F: Fn(ArchiveRequest, Bytes) -> Option<T>> RequestChannel<ArchiveRequest>
    for ArchiveChannel<'_, F>
{
    type Value = T;

    fn send_request(&mut self, peer: PublicKey, request: ArchiveRequest) -> Option<()> {
        if let ArchiveRequest::Piece(_, _, length) = request {
            let archive = self.open.archive;
            archive.mailbox.sleep_for(archive.download_pacer.reserve_bytes(length.into()))?;
        }
        self.open.send_request(peer, request);
        Some(())
    }

    fn receive_reply(
        &mut self,
        deadline: Instant,
    ) -> Option<(PublicKey, ArchiveRequest, Option<T>)> {
        let (SentRequest { peer, request }, bytes) = self.open.receive_reply(deadline)?;
        let value = bytes.map(|bytes| (self.decode_reply)(request, bytes));
        if matches!(value, Some(None)) {
            tracing::warn!(%peer, ?request, "a reply is wrong");
            self.open.archive.metrics.invalid_history_replies.inc();
        }
        Some((peer, request, value.flatten()))
    }

    fn get_timeout(&self, peer: PublicKey, request: ArchiveRequest) -> Duration {
        let (transport, download_pacer) =
            (&self.open.archive.transport, &self.open.archive.download_pacer);
        let timeout =
            if transport.is_receiving_catch_up(&peer) { TRANSFER_TIMEOUT } else { REPLY_TIMEOUT };
        timeout + estimate_queue_time(request, self.peer_count, download_pacer)
    }
}

/// Returns how long a peer with the rate of `pacer` takes to serve `request` to `peer_count` validators
/// in turn. They all read a period back at once.
fn estimate_queue_time(request: ArchiveRequest, peer_count: usize, pacer: &Pacer) -> Duration {
    let ArchiveRequest::Piece(_, _, length) = request else { return Duration::ZERO };
    Duration::from_secs_f64(f64::from(length) * peer_count as f64 / pacer.bytes_per_second)
}

/// All peers ask at the same moments, and each gets its inventory in turn at the rate of `pacer`.
fn compute_inventory_timeout(period_count: u64, peer_count: usize, pacer: &Pacer) -> Duration {
    let length = period_count * TYPICAL_INVENTORY_LENGTH_PER_PERIOD * peer_count as u64;
    INVENTORY_TIMEOUT + Duration::from_secs_f64(length as f64 / pacer.bytes_per_second)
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

    #[test]
    fn the_timeout_covers_the_inventories_of_all_peers_after_five_years() {
        let (pacer, period_count) = (Pacer::for_link(16.try_into().unwrap()), 5 * 365);
        let code = Code::new(31).unwrap();
        let shards =
            (0..period_count).map(|period| (ShardId { period, code, index: 0 }, Digest([0; 32])));
        let inventory = zkpot_archive::Inventory::new([0; 32].into(), period_count, shards);
        let length = borsh::object_length(&inventory).unwrap() as u64;
        let last_delay = (0..30).map(|_| pacer.reserve_bytes(length)).max().unwrap();
        assert!(last_delay > INVENTORY_TIMEOUT);
        assert!(last_delay < compute_inventory_timeout(period_count, 30, &pacer));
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
