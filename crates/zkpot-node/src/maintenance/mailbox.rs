//! Where the maintenance threads wait: for a peer's message, for time to pass, or for the validator
//! to stop.

use std::collections::HashMap;
use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tokio::sync::OwnedSemaphorePermit;
use zkpot_consensus::Message;
use zkpot_ledger::PublicKey;
use zkpot_transport::{ArchiveMessage, ArchiveRequest};

use crate::fair_queue::FairQueue;

/// The requests that one thread answers. No availability query waits behind the data of other requests.
#[derive(Clone, Copy)]
pub(super) enum Lane {
    Inventories,
    Data,
}

/// A peer's request, which keeps its share of the connection's receive window until it is answered.
pub(super) struct ReceivedRequest {
    pub peer: PublicKey,
    pub id: u64,
    pub request: ArchiveRequest,
    _permit: OwnedSemaphorePermit,
}

pub(super) type HistorySender = mpsc::Sender<(PublicKey, Option<Message>)>;
pub(super) type ReplySender = mpsc::Sender<(u64, Option<Bytes>)>;

#[derive(Default)]
struct State {
    is_stopped: bool,
    /// Indexed by [`Lane`].
    requests: [FairQueue<PublicKey, ReceivedRequest>; 2],
    awaited_replies: HashMap<(PublicKey, u64), ReplySender>,
    /// The peers that the repairer has asked for records or transactions.
    awaited_history: HashMap<PublicKey, HistorySender>,
}

#[derive(Default)]
pub(crate) struct Mailbox {
    state: Mutex<State>,
    stopped: Condvar,
    request_received: Condvar,
}

impl Mailbox {
    pub fn request_stop(&self) {
        let mut state = self.state.lock();
        state.is_stopped = true;
        for (peer, sender) in state.awaited_history.drain() {
            let _ = sender.send((peer, None));
        }
        for ((_, id), sender) in state.awaited_replies.drain() {
            let _ = sender.send((id, None));
        }
        self.stopped.notify_all();
        self.request_received.notify_all();
    }

    /// Queues a request, or passes an awaited reply on.
    pub fn deliver_archive_message(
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

    /// Keeps a copy of `message` if it may be the awaited reply. The replica gets it too, and
    /// ignores what it does not lack.
    pub fn offer_consensus_message(&self, peer: PublicKey, message: &Message) {
        if matches!(message, Message::Records(_) | Message::Transactions(..) | Message::History(_))
            && let Some(sender) = self.state.lock().awaited_history.remove(&peer)
        {
            let _ = sender.send((peer, Some(message.clone())));
        }
    }

    /// Makes `sender` get the next records or transactions from `peer`, or none if the validator stops.
    pub(super) fn await_history_reply(&self, peer: PublicKey, sender: HistorySender) {
        let mut state = self.state.lock();
        match state.is_stopped {
            true => drop(sender.send((peer, None))),
            false => drop(state.awaited_history.insert(peer, sender)),
        }
    }

    pub(super) fn cancel_history_replies(&self) {
        self.state.lock().awaited_history.clear();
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
