//! Clients' requests between their arrival and the replica.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use zkpot_consensus::{RequestId, ResponseDraft, Timestamp};
use zkpot_ledger::TransactionId;

use crate::intake::quota::{MemberQuotas, Quota};

/// The requests that have arrived but have not reached the replica. The replica does not close a
/// round while one of them precedes its deadline.
#[derive(Clone, Default)]
pub(crate) struct RequestBacklog(Arc<BacklogState>);

#[derive(Default)]
struct BacklogState {
    last_request_id: AtomicU64,
    foreground: Mutex<Arrivals>,
    /// A thread of low priority can be preempted while it holds this lock, so no other waits for it.
    background: Mutex<Arrivals>,
    /// The earliest of those and the watermark, when the consensus thread last got their lock.
    background_bound: Mutex<Option<Timestamp>>,
}

/// By monotonic time of arrival. An entry whose [`Arrival`] was dropped stays until it is the first.
#[derive(Default)]
struct Arrivals(BTreeMap<(Duration, RequestId), Weak<Timestamp>>);

impl Arrivals {
    /// Returns the earliest of the arrivals and `bound`.
    fn find_oldest(&mut self, bound: Timestamp) -> Timestamp {
        while let Some(entry) = self.0.first_entry() {
            match entry.get().upgrade() {
                Some(time) if time.monotonic < bound.monotonic => return *time,
                Some(_) => break,
                None => drop(entry.remove()),
            }
        }
        bound
    }
}

/// An entry of the [`RequestBacklog`]. Its drop ends that, and takes no lock.
pub(crate) struct Arrival {
    pub request_id: RequestId,
    pub time: Timestamp,
    _entry: Arc<Timestamp>,
}

/// What the API needs to know about a request when a response arrives.
#[derive(Clone, Copy)]
pub(crate) struct RequestLabel {
    /// The client's number of the request on its stream.
    pub number: u32,
    /// The id of its first member.
    pub transaction_id: TransactionId,
    /// The monotonic time of its arrival.
    pub arrived_at: Duration,
}

/// Carries the replica's responses to a connection. A channel allocates 32 items at once, hence the box.
pub(crate) type ResponseSender = mpsc::UnboundedSender<Box<(RequestLabel, ResponseDraft)>>;

/// What accompanies a request's event on its way to the replica.
pub(crate) struct ClientRequest {
    pub arrival: Arrival,
    /// The monotonic time at which the kernel had its last byte, unless it runs in the background.
    pub received_at: Option<Duration>,
    pub label: RequestLabel,
    pub sender: ResponseSender,
    pub quota: Arc<Quota>,
    /// The quotas that its members are charged to, if it asks for a vote.
    pub member_quotas: Option<Arc<MemberQuotas>>,
    /// Its client's slot in the queue, and its bytes there.
    pub _permits: [OwnedSemaphorePermit; 2],
}

impl RequestBacklog {
    pub fn insert_arrival(&self, time: Timestamp) -> Arrival {
        self.insert_into(&self.0.foreground, time)
    }

    /// Like [`Self::insert_arrival`], for a thread of low priority.
    pub fn insert_background_arrival(&self, time: Timestamp) -> Arrival {
        self.insert_into(&self.0.background, time)
    }

    /// Returns a lower bound on the arrivals and `watermark`. Only the consensus thread calls it.
    pub fn get_oldest_arrival(&self, watermark: Timestamp) -> Timestamp {
        let mut background_bound = self.0.background_bound.lock();
        if let Some(mut arrivals) = self.0.background.try_lock() {
            *background_bound = Some(arrivals.find_oldest(watermark));
        }
        let bound = background_bound.filter(|bound| bound.monotonic < watermark.monotonic);
        self.0.foreground.lock().find_oldest(bound.unwrap_or(watermark))
    }

    fn insert_into(&self, arrivals: &Mutex<Arrivals>, time: Timestamp) -> Arrival {
        let request_id = self.0.last_request_id.fetch_add(1, Ordering::Relaxed) + 1;
        let entry = Arc::new(time);
        arrivals.lock().0.insert((time.monotonic, request_id), Arc::downgrade(&entry));
        Arrival { request_id, time, _entry: entry }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(seconds: u64) -> Timestamp {
        Timestamp { monotonic: Duration::from_secs(seconds), wall_ms: 1_000 * seconds }
    }

    #[test]
    fn a_preempted_background_thread_blocks_neither_the_replica_nor_the_foreground() {
        let (backlog, watermark) = (RequestBacklog::default(), create_time(9));
        let arrival = backlog.insert_background_arrival(create_time(2));
        assert!(backlog.0.foreground.lock().0.is_empty());
        assert_eq!(backlog.get_oldest_arrival(watermark), create_time(2));
        let guard = backlog.0.background.lock();
        let earlier = backlog.insert_arrival(create_time(1));
        assert_eq!(backlog.get_oldest_arrival(watermark), create_time(1));
        drop(earlier);
        assert_eq!(backlog.get_oldest_arrival(watermark), create_time(2));
        drop((arrival, guard));
        assert_eq!(backlog.get_oldest_arrival(watermark), watermark);
    }
}
