//! The queue in front of the consensus thread.
//!
//! An event is stamped as it arrives, so a backlog makes nothing late. The queue itself has no
//! limit: each event from the network holds a permit of its connection until it is handled, and
//! every other event answers an effect of the replica.
//!
//! Clients' requests have a queue of their own, so that a burst of them delays no peer's message.
//!
//! The stamp also lets a routine heartbeat wait until the thread wakes for another reason, which
//! spares an idle validator most of its wake-ups. See `journal/idle-cost.md`.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use tokio::sync::OwnedSemaphorePermit;
use zkpot_consensus::{CheckedEvent, Event, Timestamp, Verdict};
use zkpot_ledger::{PublicKey, TransactionId};

use crate::intake::clock::Clock;
use crate::intake::requests::ClientRequest;

#[allow(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub(crate) enum Input {
    Event(Event),
    /// A peer's message whose signatures have been checked.
    CheckedMessage(PublicKey, CheckedEvent),
    /// The verdicts of one batch of proofs.
    Verdicts(Vec<(TransactionId, Verdict)>),
    Stop,
}

pub(crate) type CheckedRequest = (CheckedEvent, ClientRequest);

pub(crate) struct Envelope {
    pub arrival_time: Timestamp,
    pub input: Input,
    pub permit: Option<OwnedSemaphorePermit>,
}

/// The sending end. Inputs are dropped once the consensus thread has ended.
#[derive(Clone)]
pub(crate) struct Inbox {
    sender: Sender<Envelope>,
    request_sender: Sender<CheckedRequest>,
    receiving_thread: Arc<OnceLock<Thread>>,
    clock: Clock,
}

impl Inbox {
    pub fn new(clock: Clock) -> (Self, InboxReceiver) {
        let ((sender, receiver), thread) = (mpsc::channel(), Arc::default());
        let (request_sender, requests) = mpsc::channel();
        let inbox = Self { sender, request_sender, receiving_thread: Arc::clone(&thread), clock };
        (inbox, InboxReceiver { receiver, requests, thread })
    }

    pub fn get_clock(&self) -> &Clock {
        &self.clock
    }

    pub fn send_event(&self, event: Event) {
        self.send_input(Input::Event(event), None);
    }

    pub fn send_input(&self, input: Input, permit: Option<OwnedSemaphorePermit>) {
        self.send_envelope(Envelope { arrival_time: self.clock.get_timestamp(), input, permit });
    }

    pub fn send_envelope(&self, envelope: Envelope) {
        self.send_deferrable(envelope);
        self.wake_receiver();
    }

    pub fn send_requests(&self, requests: impl Iterator<Item = CheckedRequest>) {
        requests.for_each(|request| _ = self.request_sender.send(request));
        self.wake_receiver();
    }

    pub fn wake_receiver(&self) {
        self.receiving_thread.get().inspect(|thread| thread.unpark());
    }

    /// Queues `envelope` without ending a call of [`InboxReceiver::wait_for_urgent`].
    pub fn send_deferrable(&self, envelope: Envelope) {
        let _ = self.sender.send(envelope);
    }
}

/// The receiving end, for one thread.
pub(crate) struct InboxReceiver {
    receiver: Receiver<Envelope>,
    requests: Receiver<CheckedRequest>,
    thread: Arc<OnceLock<Thread>>,
}

impl InboxReceiver {
    pub fn try_receive(&self) -> Option<Envelope> {
        self.receiver.try_recv().ok()
    }

    pub fn try_receive_request(&self) -> Option<CheckedRequest> {
        // The thread must be known before this check, or a request after it would not end the wait.
        self.thread.get_or_init(thread::current);
        self.requests.try_recv().ok()
    }

    /// Returns the oldest envelope, or `None` after `timeout`, on a client's request or spuriously.
    /// A deferrable envelope does not end the wait.
    pub fn wait_for_urgent(&self, timeout: Duration) -> Option<Envelope> {
        self.thread.get_or_init(thread::current);
        self.try_receive().or_else(|| {
            thread::park_timeout(timeout);
            self.try_receive()
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::SystemClock;
    use crate::tests::TIMEOUT;

    #[test]
    fn an_urgent_envelope_ends_the_wait_and_follows_the_deferred_ones() {
        let (inbox, receiver) = Inbox::new(Clock::new(Arc::new(SystemClock)));
        let (arrival_time, start_time) = (inbox.get_clock().get_timestamp(), Instant::now());
        let receiving = thread::spawn(move || {
            let envelopes = std::iter::repeat_with(|| receiver.wait_for_urgent(TIMEOUT)).flatten();
            envelopes.take_while(|envelope| !matches!(envelope.input, Input::Stop)).count()
        });
        crate::tests::wait_until(|| inbox.receiving_thread.get().is_some());
        let input = Input::Event(Event::WriteCompleted);
        inbox.send_deferrable(Envelope { arrival_time, input, permit: None });
        inbox.send_input(Input::Stop, None);
        assert_eq!(receiving.join().unwrap(), 1);
        assert!(start_time.elapsed() < TIMEOUT);
    }
}
