//! Where the repairer waits: for a peer's reply, for time to pass, or for the validator to stop.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use zkpot_consensus::Message;
use zkpot_ledger::PublicKey;

#[derive(Default)]
struct State {
    is_stopped: bool,
    awaited_peer: Option<PublicKey>,
    reply: Option<Message>,
}

#[derive(Default)]
pub(crate) struct RepairMailbox {
    state: Mutex<State>,
    changed: Condvar,
}

impl RepairMailbox {
    pub fn request_stop(&self) {
        self.state.lock().is_stopped = true;
        self.changed.notify_all();
    }

    /// Keeps a copy of `message` if it may be the awaited reply. The replica gets it too, and
    /// ignores what it does not lack.
    pub fn offer_message(&self, peer: PublicKey, message: &Message) {
        if matches!(message, Message::Records(_) | Message::Transactions(..) | Message::History(_))
        {
            let mut state = self.state.lock();
            if state.awaited_peer.take_if(|awaited_peer| *awaited_peer == peer).is_some() {
                state.reply = Some(message.clone());
                self.changed.notify_all();
            }
        }
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.state.lock().is_stopped
    }

    /// Waits for `duration`. Returns `None` if the validator stops.
    pub fn sleep_for(&self, duration: Duration) -> Option<()> {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| !state.is_stopped, duration);
        (!state.is_stopped).then_some(())
    }

    /// Calls `send_request`, and returns the next records or transactions from `peer`.
    pub(super) fn wait_for_reply(
        &self,
        peer: PublicKey,
        timeout: Duration,
        send_request: impl FnOnce(),
    ) -> Option<Message> {
        self.state.lock().awaited_peer = Some(peer);
        send_request();
        let mut state = self.state.lock();
        let is_waiting = |state: &mut State| !state.is_stopped && state.reply.is_none();
        self.changed.wait_while_for(&mut state, is_waiting, timeout);
        state.awaited_peer = None;
        state.reply.take()
    }
}
