//! The stage in front of a [`Replica`](crate::Replica), which a host may run on other threads.

use crate::Event;

/// Prepares batches of events for one replica.
#[derive(Clone, Debug)]
pub struct Checker(pub(crate) ());

/// An [`Event`] that has passed the [`Checker`].
#[derive(Debug)]
pub struct CheckedEvent(pub(crate) Event);

impl Checker {
    /// Returns one result for each of `events`, in the same order.
    pub fn check_batch(&self, events: Vec<Event>) -> Vec<CheckedEvent> {
        events.into_iter().map(CheckedEvent).collect()
    }
}

impl CheckedEvent {
    /// Returns whether the checker found the event invalid. The replica still checks signatures.
    pub fn is_invalid(&self) -> bool {
        false
    }
}
