//! The archive's messages, and where its threads wait for them.

use std::collections::HashMap;
use std::sync::mpsc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tokio::sync::OwnedSemaphorePermit;
use zkpot_archive::ShardId;
use zkpot_ledger::{Digest, PublicKey, Round};

use crate::fair_queue::FairQueue;

/// What one validator asks another about old history. The sender verifies every reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ArchiveRequest {
    /// The recipient's inventory, signed with this nonce.
    Inventory(Digest),
    /// The manifest that belongs to a shard.
    Manifest(ShardId),
    /// The bytes of a shard, given by their offset and length.
    Piece(ShardId, u64, u32),
    /// A round's record, with its senders' signatures.
    Round(Round),
}

/// The requests that one thread answers. No census waits behind the data of other requests.
#[derive(Clone, Copy)]
pub(super) enum Lane {
    Inventories,
    Data,
}

/// A request or a reply, with the id that the requester has chosen.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum ArchiveMessage {
    Request(u64, ArchiveRequest),
    /// The encoded value, if the sender has it. A thread of low priority decodes it.
    Reply(u64, Option<Bytes>),
}

/// A peer's request, which keeps its share of the connection's receive window until it is answered.
pub(super) struct ReceivedRequest {
    pub peer: PublicKey,
    pub id: u64,
    pub request: ArchiveRequest,
    _permit: OwnedSemaphorePermit,
}

pub(super) type ReplySender = mpsc::Sender<(u64, Option<Bytes>)>;

#[derive(Default)]
struct State {
    is_stopped: bool,
    /// Indexed by [`Lane`].
    requests: [FairQueue<PublicKey, ReceivedRequest>; 2],
    awaited_replies: HashMap<(PublicKey, u64), ReplySender>,
}

#[derive(Default)]
pub(crate) struct ArchiveMailbox {
    state: Mutex<State>,
    stopped: Condvar,
    request_received: Condvar,
}

impl ArchiveMailbox {
    pub fn request_stop(&self) {
        let mut state = self.state.lock();
        state.is_stopped = true;
        for ((_, id), sender) in state.awaited_replies.drain() {
            let _ = sender.send((id, None));
        }
        self.stopped.notify_all();
        self.request_received.notify_all();
    }

    /// Queues a request, or passes an awaited reply on.
    pub fn deliver_message(
        &self,
        peer: PublicKey,
        message: ArchiveMessage,
        permit: OwnedSemaphorePermit,
    ) {
        let mut state = self.state.lock();
        match message {
            ArchiveMessage::Request(id, request) => {
                let is_inventory = matches!(request, ArchiveRequest::Inventory(_));
                let lane = if is_inventory { Lane::Inventories } else { Lane::Data };
                state.requests[lane as usize]
                    .push_item(peer, ReceivedRequest { peer, id, request, _permit: permit });
                self.request_received.notify_all();
            }
            ArchiveMessage::Reply(id, value) => {
                if let Some(sender) = state.awaited_replies.remove(&(peer, id)) {
                    let _ = sender.send((id, value));
                }
            }
        }
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.state.lock().is_stopped
    }

    /// Waits for `duration`. Returns `None` if the validator stops.
    pub(super) fn sleep_for(&self, duration: Duration) -> Option<()> {
        let mut state = self.state.lock();
        if !duration.is_zero() {
            self.stopped.wait_while_for(&mut state, |state| !state.is_stopped, duration);
        }
        (!state.is_stopped).then_some(())
    }

    /// Waits for a request, and takes the peers in turn. Returns `None` if the validator stops.
    pub(super) fn take_request(&self, lane: Lane) -> Option<ReceivedRequest> {
        let mut state = self.state.lock();
        let is_waiting =
            |state: &mut State| !state.is_stopped && state.requests[lane as usize].len() == 0;
        self.request_received.wait_while(&mut state, is_waiting);
        state.requests[lane as usize].pop_in_turn().filter(|_| !state.is_stopped)
    }

    /// Makes `sender` get the reply `id` of `peer`, or an empty one if the validator stops.
    pub(super) fn await_reply(&self, peer: PublicKey, id: u64, sender: ReplySender) {
        let mut state = self.state.lock();
        match state.is_stopped {
            true => drop(sender.send((id, None))),
            false => drop(state.awaited_replies.insert((peer, id), sender)),
        }
    }

    pub(super) fn cancel_reply(&self, peer: PublicKey, id: u64) {
        self.state.lock().awaited_replies.remove(&(peer, id));
    }
}
