//! The queue in front of the consensus thread.
//!
//! An event is stamped as it arrives, so a backlog makes nothing late. The queue itself has no
//! limit: each event from the network holds a permit of its connection until it is handled, and
//! every other event answers an effect of the replica.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Instant;

use tokio::sync::{OwnedSemaphorePermit, oneshot};
use zkpot_api::AttemptRequest;
use zkpot_consensus::{Event, Response, Timestamp};

use crate::WallClock;

/// The monotonic and the wall clock together.
#[derive(Clone)]
pub(crate) struct Clock {
    origin: Instant,
    wall_clock: Arc<dyn WallClock>,
}

impl Clock {
    pub fn new(wall_clock: Arc<dyn WallClock>) -> Self {
        Self { origin: Instant::now(), wall_clock }
    }

    pub fn get_timestamp(&self) -> Timestamp {
        Timestamp { monotonic: self.origin.elapsed(), wall_ms: self.wall_clock.get_time_ms() }
    }
}

#[allow(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub(crate) enum Input {
    Event(Event),
    /// The permit is its client's slot in the queue.
    Attempt(AttemptRequest, oneshot::Sender<Response>, OwnedSemaphorePermit),
    Stop,
}

pub(crate) struct Envelope {
    pub arrival_time: Timestamp,
    pub input: Input,
    pub permit: Option<OwnedSemaphorePermit>,
}

/// The sending end. Inputs are dropped once the consensus thread has ended.
#[derive(Clone)]
pub(crate) struct Inbox {
    sender: Sender<Envelope>,
    clock: Clock,
}

impl Inbox {
    pub fn new(clock: Clock) -> (Self, Receiver<Envelope>) {
        let (sender, receiver) = mpsc::channel();
        (Self { sender, clock }, receiver)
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
        let _ = self.sender.send(envelope);
    }
}
