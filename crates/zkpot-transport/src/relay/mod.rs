//! The fourth connection of a link, which carries only the pieces of relayed proofs.
//!
//! Its frames are [`RelayMessage`]s. A piece is sent at most once: no loss is reported, because any k of
//! the n validators' pieces suffice. See `journal/relay-service.md`.

mod flushing;
mod queue;
mod receiver;
mod sender;

use std::sync::atomic::Ordering;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zkpot_ledger::{MAX_BATCH_LENGTH, Piece, PublicKey, RelayId};
use zkpot_relay::RelayPriority;

pub(crate) use self::flushing::repeat_flushes;
pub(crate) use self::queue::PieceQueue;
pub(crate) use self::receiver::receive_pieces;
pub(crate) use self::sender::send_pieces;
use crate::Transport;
use crate::wire::encode_frame;

/// The first wire version whose links have this connection.
pub(crate) const RELAY_WIRE_VERSION: u32 = 6;
/// With up to three validators, a piece is the whole payload. The rest is for its id and its path.
const MAX_MESSAGE_LENGTH: usize = MAX_BATCH_LENGTH + (1 << 10);

/// The content of a frame on the relay connection.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RelayMessage {
    /// The sender's own piece of a relay.
    Piece(RelayId, Piece),
    /// Bytes that only open TCP's windows.
    Padding(Bytes),
    /// Ends a burst of padding. The listener answers with one byte.
    Ping,
}

impl Transport {
    /// Encodes `piece` once, and queues it for each of `recipients` whose link has a relay connection.
    pub fn send_piece(
        &self,
        recipients: &[PublicKey],
        relay_id: RelayId,
        piece: Piece,
        priority: RelayPriority,
    ) {
        let frame = match encode_frame(&RelayMessage::Piece(relay_id, piece), MAX_MESSAGE_LENGTH) {
            Ok(frame) => frame,
            Err(error) => return tracing::error!(%error, "cannot send a piece"),
        };
        let (peers, now) = (self.context.peers.read(), self.context.get_monotonic_time());
        let peers = recipients.iter().filter_map(|recipient| peers.get(recipient));
        for peer in peers.filter(|peer| peer.get_roles().is_active) {
            peer.piece_queue.push_frame(priority, &frame, now);
        }
        self.context.piece_queued.notify_one();
    }

    /// Says whether the validator's work queues for its cores. Pieces are then written less often.
    pub fn set_backlogged(&self, is_backlogged: bool) {
        self.context.is_backlogged.store(is_backlogged, Ordering::Relaxed);
    }

    /// Makes each relay connection, and each later one, send enough padding to carry `bytes_per_second`.
    pub fn open_relay_windows(&self, bytes_per_second: usize) {
        self.context.relay_rate.send_replace(bytes_per_second);
    }

    /// Drops the queued pieces that are stale. Returns, for each peer, the longest wait of a piece since the
    /// last call.
    pub fn expire_pieces(&self) -> Vec<Duration> {
        let (peers, now) = (self.context.peers.read(), self.context.get_monotonic_time());
        peers.values().map(|peer| peer.piece_queue.expire_frames(now)).collect()
    }
}
