//! Passes the events of all banks to the supervisor, and tells each bank when its own are written.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use zkpot_ledger::Round;

use super::{BankEvent, Event};

/// The position of an event among all of an agent's, from 1.
pub(super) type EventNumber = u64;

pub(super) struct EventSink {
    sender: UnboundedSender<BankEvent>,
    last_number: Mutex<EventNumber>,
    /// The events that the supervisor has passed to its caller.
    reported_count: AtomicU64,
    /// The last of those, which that caller has queued and not written.
    unwritten_count: Arc<AtomicUsize>,
}

impl EventSink {
    pub fn new(unwritten_count: Arc<AtomicUsize>) -> (Self, UnboundedReceiver<BankEvent>) {
        let (sender, receiver) = unbounded_channel();
        let (last_number, reported_count) = Default::default();
        (Self { sender, last_number, reported_count, unwritten_count }, receiver)
    }

    pub fn push_event(&self, bank_name: Option<&str>, event: Event) -> EventNumber {
        let mut last_number = self.lock_last_number();
        // The run may have ended.
        let _ = self.sender.send(BankEvent { event, bank: bank_name.map(str::to_owned) });
        *last_number += 1;
        *last_number
    }

    pub fn count_reported_event(&self) {
        self.reported_count.fetch_add(1, Ordering::Release);
    }

    /// Returns a number up to which all events are written.
    pub fn get_written_number(&self) -> EventNumber {
        // In this order, an event that is reported between the two reads lowers the result.
        let reported_count = self.reported_count.load(Ordering::Acquire);
        reported_count.saturating_sub(self.unwritten_count.load(Ordering::Acquire) as u64)
    }

    pub fn has_unwritten_reports(&self) -> bool {
        self.unwritten_count.load(Ordering::Acquire) > 0
    }

    pub fn count_unwritten_events(&self) -> usize {
        let written_number = self.get_written_number();
        (*self.lock_last_number() - written_number) as usize
    }

    fn lock_last_number(&self) -> MutexGuard<'_, EventNumber> {
        self.last_number.lock().expect("the lock is never held across a panic")
    }
}

/// The failures that have been reported in the open round. One that repeats is reported once per round.
#[derive(Default)]
pub(super) struct ReportedFailures {
    round: Round,
    descriptions: BTreeSet<String>,
}

impl ReportedFailures {
    /// Returns whether `event` is to be reported in `open_round`, and notes it.
    pub fn insert_event(&mut self, open_round: Round, event: &Event) -> bool {
        if std::mem::replace(&mut self.round, open_round) != open_round {
            self.descriptions.clear();
        }
        self.descriptions.insert(match event {
            Event::Submission(report) | Event::Registration(report) if !report.is_final() => {
                format!("{} {:?}", report.header.compute_id(), report.get_error_code())
            }
            Event::Error { .. } | Event::AwaitingHoldout { .. } => event.to_string(),
            Event::DeadlineWarning(warning) => format!("warning {}", warning.round),
            _ => return true,
        })
    }
}
