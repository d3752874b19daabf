//! Clients' requests between their arrival and the replica.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use zkpot_consensus::{RequestId, Response, Timestamp};
use zkpot_ledger::TransactionId;

use crate::api::Quota;

/// The requests that have arrived but have not reached the replica. The replica does not close a
/// round while one of them precedes its deadline.
#[derive(Clone, Default)]
pub(crate) struct RequestBacklog(Arc<Mutex<BacklogState>>);

#[derive(Default)]
struct BacklogState {
    /// By monotonic time of arrival.
    wall_times_ms: BTreeMap<(Duration, RequestId), u64>,
    last_request_id: RequestId,
}

/// An entry of the [`RequestBacklog`], removed on drop.
pub(crate) struct Arrival {
    pub request_id: RequestId,
    pub time: Timestamp,
    backlog: RequestBacklog,
}

/// What the API needs to know about a request when a response arrives.
#[derive(Clone, Copy)]
pub(crate) struct RequestLabel {
    /// The client's number of the request on its stream.
    pub number: u32,
    pub transaction_id: TransactionId,
    /// The monotonic time of its arrival.
    pub arrived_at: Duration,
}

/// Carries the replica's responses to a connection. A channel allocates 32 items at once, hence the box.
pub(crate) type ResponseSender = mpsc::UnboundedSender<Box<(RequestLabel, Response)>>;

/// What accompanies a request's event on its way to the replica.
pub(crate) struct ClientRequest {
    pub arrival: Arrival,
    /// The monotonic time at which the kernel had its last byte, unless it runs in the background.
    pub received_at: Option<Duration>,
    pub label: RequestLabel,
    pub sender: ResponseSender,
    pub quota: Arc<Quota>,
    /// Its client's slot in the queue, and its bytes there.
    pub _permits: [OwnedSemaphorePermit; 2],
}

impl RequestBacklog {
    pub fn insert_arrival(&self, time: Timestamp) -> Arrival {
        let mut state = self.0.lock();
        state.last_request_id += 1;
        let request_id = state.last_request_id;
        state.wall_times_ms.insert((time.monotonic, request_id), time.wall_ms);
        Arrival { request_id, time, backlog: self.clone() }
    }

    /// Returns the earliest of the arrivals and `watermark`.
    pub fn get_oldest_arrival(&self, watermark: Timestamp) -> Timestamp {
        match self.0.lock().wall_times_ms.first_key_value() {
            Some((&(monotonic, _), &wall_ms)) if monotonic < watermark.monotonic => {
                Timestamp { monotonic, wall_ms }
            }
            _ => watermark,
        }
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.backlog.0.lock().wall_times_ms.remove(&(self.time.monotonic, self.request_id));
    }
}
