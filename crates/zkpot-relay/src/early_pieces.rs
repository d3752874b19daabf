//! The peers' pieces whose request has not arrived, so that they cannot be checked yet.

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_ledger::{Piece, PublicKey, RelayId};

use crate::measure_piece;

/// A piece is discarded if its request has not followed within this time.
pub const EARLY_PIECE_TIMEOUT: Duration = Duration::from_secs(10);

/// When it is full, the peer that holds the most loses its oldest piece. So each peer keeps an equal share.
pub(crate) struct EarlyPieces {
    capacity: usize,
    byte_count: usize,
    /// Each piece with its sequence number.
    pieces: BTreeMap<(RelayId, PublicKey), (u64, Piece)>,
    /// No queue is empty.
    queues: BTreeMap<PublicKey, PeerQueue>,
    next_sequence_number: u64,
}

#[derive(Default)]
struct PeerQueue {
    /// The relay and the arrival time, by sequence number.
    arrivals: BTreeMap<u64, (RelayId, Duration)>,
    byte_count: usize,
}

impl EarlyPieces {
    pub fn new(capacity: usize) -> Self {
        let (pieces, queues) = Default::default();
        Self { capacity, byte_count: 0, pieces, queues, next_sequence_number: 0 }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Keeps only the first piece of `peer` for `relay_id`.
    pub fn insert_piece(
        &mut self,
        peer: PublicKey,
        relay_id: RelayId,
        piece: Piece,
        now: Duration,
    ) {
        if self.pieces.contains_key(&(relay_id, peer)) {
            return;
        }
        let (queue, length) = (self.queues.entry(peer).or_default(), measure_piece(&piece));
        queue.arrivals.insert(self.next_sequence_number, (relay_id, now));
        queue.byte_count += length;
        self.byte_count += length;
        self.pieces.insert((relay_id, peer), (self.next_sequence_number, piece));
        self.next_sequence_number += 1;
        while self.byte_count > self.capacity
            && let Some((&peer, queue)) = self.queues.iter().max_by_key(|(_, q)| q.byte_count)
            && let Some(&(relay_id, _)) = queue.arrivals.values().next()
        {
            self.remove_piece(relay_id, peer);
        }
    }

    /// Removes the pieces of `relay_id`, and returns each with its sender.
    pub fn take_pieces(&mut self, relay_id: RelayId) -> Vec<(PublicKey, Piece)> {
        let keys = (relay_id, PublicKey([0; 32]))..=(relay_id, PublicKey([u8::MAX; 32]));
        let peers = Vec::from_iter(self.pieces.range(keys).map(|((_, peer), _)| *peer));
        peers.into_iter().map(|peer| (peer, self.remove_piece(relay_id, peer))).collect()
    }

    pub fn discard_expired(&mut self, now: Duration) {
        let mut keys = Vec::new();
        for (peer, queue) in &self.queues {
            let arrivals = queue.arrivals.values();
            let expired = arrivals.take_while(|(_, time)| *time + EARLY_PIECE_TIMEOUT <= now);
            keys.extend(expired.map(|(relay_id, _)| (*relay_id, *peer)));
        }
        for (relay_id, peer) in keys {
            self.remove_piece(relay_id, peer);
        }
    }

    fn remove_piece(&mut self, relay_id: RelayId, peer: PublicKey) -> Piece {
        let (sequence_number, piece) =
            self.pieces.remove(&(relay_id, peer)).expect("the callers name a stored piece");
        let queue = self.queues.get_mut(&peer).expect("each piece is in its sender's queue");
        queue.arrivals.remove(&sequence_number);
        queue.byte_count -= measure_piece(&piece);
        self.byte_count -= measure_piece(&piece);
        if queue.arrivals.is_empty() {
            self.queues.remove(&peer);
        }
        piece
    }
}
