//! Clients' requests between their arrival and the replica.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use zkpot_consensus::{RequestId, Response, Timestamp};

use crate::api::Quota;
use crate::inbox::Clock;

/// The requests that have arrived but have not reached the replica. The replica does not close a
/// round while one of them precedes its deadline.
#[derive(Clone, Default)]
pub(crate) struct RequestBacklog(Arc<Mutex<BacklogState>>);

#[derive(Default)]
struct BacklogState {
    arrival_times: BTreeMap<RequestId, Timestamp>,
    last_request_id: RequestId,
}

/// An entry of the [`RequestBacklog`], removed on drop.
pub(crate) struct Arrival {
    pub request_id: RequestId,
    pub time: Timestamp,
    backlog: RequestBacklog,
}

/// What accompanies a request's event on its way to the replica.
pub(crate) struct ClientRequest {
    pub arrival: Arrival,
    pub responder: oneshot::Sender<Response>,
    pub quota: Arc<Quota>,
    /// Whether its connection has exceeded the quota.
    pub is_demoted: bool,
    /// Its client's slot in the queue, and its bytes there.
    pub _permits: [OwnedSemaphorePermit; 2],
}

impl RequestBacklog {
    pub fn stamp_arrival(&self, clock: &Clock) -> Arrival {
        let mut state = self.0.lock();
        state.last_request_id += 1;
        // The clock is read under the lock, so a reader misses no arrival before its own last time.
        let (request_id, time) = (state.last_request_id, clock.get_timestamp());
        state.arrival_times.insert(request_id, time);
        Arrival { request_id, time, backlog: self.clone() }
    }

    pub fn get_oldest_arrival(&self) -> Option<Timestamp> {
        self.0.lock().arrival_times.values().next().copied()
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.backlog.0.lock().arrival_times.remove(&self.request_id);
    }
}
