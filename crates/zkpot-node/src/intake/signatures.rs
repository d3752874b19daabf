//! Checks the signatures of clients' requests in batches, at the priority of the API's threads.
//!
//! A certificate costs a third as much in a batch. It must not wait behind proofs, because it ends the
//! urgency of one. See `journal/request-path.md`.

use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use zkpot_consensus::{Checker, Event};
use zkpot_ledger::{BatchRequest, DirectRequest};

use crate::NodeError;
use crate::intake::inbox::Inbox;
use crate::intake::requests::ClientRequest;
use crate::process::supervisor::Supervisor;

/// A batch is full at this many transactions to vote for, or other requests.
const MAX_BATCH_SIZE: usize = 128;
/// The least time between the starts of two batches that are not full. A request to an idle validator
/// does not wait, and a busy one wakes its other threads and writes its log less often.
const BATCH_INTERVAL: Duration = Duration::from_millis(4);
/// The same above [`HIGH_RATE`]. Each batch costs a wake-up of every thread, a commit and the validators'
/// keys in its equation, and at that rate the verifiers need the time. See `journal/batched-admission.md`.
const HIGH_RATE_BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// In the unit of [`MAX_BATCH_SIZE`] per second.
const HIGH_RATE: f64 = 1_000.0;

type Request = (Event, ClientRequest);

/// The handle of the threads, which end when its last clone is dropped. The clients' quotas bound the
/// queue.
#[derive(Clone)]
pub(crate) struct RequestChecker(UnboundedSender<Request>);

/// One thread at a time collects a batch.
struct BatchCollector {
    requests: UnboundedReceiver<Request>,
    last_batch_time: Instant,
    /// The least time from then to the next batch.
    interval: Duration,
}

impl RequestChecker {
    pub fn start(
        thread_count: usize,
        checker: &Checker,
        inbox: &Inbox,
        supervisor: &Supervisor,
    ) -> Result<Self, NodeError> {
        let (sender, requests) = mpsc::unbounded_channel();
        let (last_batch_time, interval) = (Instant::now(), Duration::ZERO);
        let collector = BatchCollector { requests, last_batch_time, interval };
        let collector = Arc::new(Mutex::new(collector));
        for (collector, checker, inbox) in
            vec![(collector, checker.clone(), inbox.clone()); thread_count]
        {
            supervisor.spawn_thread("signatures", move || {
                let batches = std::iter::from_fn(|| collector.lock().collect_batch());
                batches.for_each(|batch| check_requests(&checker, batch, &inbox));
                Ok(())
            })?;
        }
        Ok(Self(sender))
    }

    pub fn queue_request(&self, event: Event, request: ClientRequest) {
        // The threads end early only after they have reported a failure to the supervisor.
        let _ = self.0.send((event, request));
    }
}

impl BatchCollector {
    fn collect_batch(&mut self) -> Option<Vec<Request>> {
        if self.requests.len() < MAX_BATCH_SIZE {
            std::thread::sleep(self.interval.saturating_sub(self.last_batch_time.elapsed()));
        }
        let mut batch = vec![self.requests.blocking_recv()?];
        let mut size = count_members(&batch[0]);
        while size < MAX_BATCH_SIZE
            && let Ok(request) = self.requests.try_recv()
        {
            size += count_members(&request);
            batch.push(request);
        }
        // The intended wait is no sign of a backlog.
        for time in batch.iter_mut().filter_map(|(_, request)| request.received_at.as_mut()) {
            *time += self.interval.saturating_sub(BATCH_INTERVAL);
        }
        let elapsed = mem::replace(&mut self.last_batch_time, Instant::now()).elapsed();
        self.interval = match size {
            MAX_BATCH_SIZE.. => Duration::ZERO,
            _ if size as f64 > HIGH_RATE * elapsed.as_secs_f64() => HIGH_RATE_BATCH_INTERVAL,
            _ => BATCH_INTERVAL,
        };
        Some(batch)
    }
}

fn count_members((event, _): &Request) -> usize {
    match event {
        Event::Request { request: DirectRequest::Batch(BatchRequest::Vote(request)), .. } => {
            request.members.len().max(1)
        }
        _ => 1,
    }
}

/// Checks the signatures of `requests` on this thread, and passes them to the replica's.
pub(crate) fn check_requests(checker: &Checker, requests: Vec<Request>, inbox: &Inbox) {
    let (events, requests): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
    let checked_requests = checker.check_batch(events).into_iter().zip(requests);
    inbox.send_requests(checked_requests.inspect(|(event, request)| {
        if event.is_invalid() {
            request.quota.record_invalid_signature();
        }
        if let Some(quotas) = &request.member_quotas {
            quotas.charge_members(&request.quota, event.get_member_senders());
        }
    }));
}
