//! What one client may use of a validator before others have precedence.
//!
//! Vote requests load the consensus thread, so those past a rate are refused. A ping costs no more than
//! its refusal would, and an audit must be able to read fast. A client past its rate of requests is
//! therefore still served, but by a thread of low priority. See `journal/flooding.md`.

mod hosting;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use zkpot_api::{ApiError, ErrorCode};
use zkpot_consensus::TokenBucket;
use zkpot_ledger::PublicKey;

use self::hosting::Hosting;
use crate::intake::arrival::{DetachedNotices, LagMonitor};

/// A connection without a request is closed after this time.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// It also applies to connections, because each vote request may need a new one.
const VOTE_REQUEST_RATE: Rate = Rate { per_second: 32, burst: 128 };
const REQUEST_RATE: Rate = Rate { per_second: 100, burst: 256 };
/// A processor sends the notices of all its batches before the first request has brought it a sponsor.
const NOTICE_RATE: Rate = Rate { per_second: 32, burst: 1_024 };
/// The time of a read counts this many times against [`REQUEST_RATE`]: a twentieth of a core.
const READ_TIME_FACTOR: u32 = 20;
/// The limit on the unpaid cost of a client's reads, since a stalled disk makes any read long.
const MAX_READ_DEFICIT: Duration = Duration::from_secs(20);
/// The most requests of one client between the API and the replica.
const MAX_QUEUED_REQUEST_COUNT: usize = 4;
/// The most pruned rounds and holdouts that are being restored for one client.
const MAX_RESTORE_COUNT: usize = 2;

#[derive(Clone, Copy)]
struct Rate {
    per_second: u32,
    burst: u32,
}

impl Rate {
    fn get_cost(self) -> Duration {
        Duration::from_secs(1) / self.per_second
    }

    fn get_capacity(self) -> Duration {
        self.get_cost() * self.burst
    }
}

/// The quota that all connections of a member's key share. Any other connection has its own.
#[derive(Debug)]
pub(crate) struct Quota {
    origin: Instant,
    /// `None` if the client's input is charged when it is read, whatever has delayed it.
    lag: Option<LagMonitor>,
    pub detached_notices: Arc<DetachedNotices>,
    /// `None` for a connection without a member's key.
    pub member_key: Option<PublicKey>,
    hosting: Hosting,
    vote_requests: Mutex<TokenBucket>,
    connections: Mutex<TokenBucket>,
    requests: Mutex<TokenBucket>,
    notices: Mutex<TokenBucket>,
    /// The cost of the reads alone. Its deficit can exceed the capacity of [`REQUEST_RATE`].
    reads: Mutex<TokenBucket>,
    pub read_slot: Arc<Semaphore>,
    pub background_read_slot: Arc<Semaphore>,
    last_invalid_signature: Mutex<Option<Instant>>,
    queue_slots: Arc<Semaphore>,
    /// A round waits for a foreground request, so that must never wait for one in the background.
    background_queue_slots: Arc<Semaphore>,
    restore_slots: Arc<Semaphore>,
    /// The start of the last turn that a download of this client has reserved.
    pub download_turn_time: tokio::sync::Mutex<tokio::time::Instant>,
}

impl Default for Quota {
    fn default() -> Self {
        Self {
            origin: Instant::now(),
            lag: None,
            detached_notices: Arc::default(),
            member_key: None,
            hosting: Hosting::default(),
            vote_requests: Mutex::default(),
            connections: Mutex::default(),
            requests: Mutex::default(),
            notices: Mutex::default(),
            reads: Mutex::default(),
            read_slot: Arc::new(Semaphore::new(1)),
            background_read_slot: Arc::new(Semaphore::new(1)),
            last_invalid_signature: Mutex::default(),
            queue_slots: Arc::new(Semaphore::new(MAX_QUEUED_REQUEST_COUNT)),
            background_queue_slots: Arc::new(Semaphore::new(MAX_QUEUED_REQUEST_COUNT)),
            restore_slots: Arc::new(Semaphore::new(MAX_RESTORE_COUNT)),
            download_turn_time: tokio::time::Instant::now().into(),
        }
    }
}

impl Quota {
    /// Counts a request of any kind, and returns whether it keeps its priority.
    pub fn charge_request(&self) -> bool {
        (self.try_charge(&self.requests, REQUEST_RATE) || self.charge_sponsor())
            && self.last_invalid_signature.lock().is_none_or(|time| time.elapsed() > IDLE_TIMEOUT)
    }

    /// Counts a notice with the ping that may follow it, and returns whether that is within their own rate.
    pub fn charge_notice(&self) -> bool {
        self.try_charge(&self.notices, NOTICE_RATE)
    }

    /// Counts a handshake, and returns whether it is within the rate.
    pub fn charge_connection(&self) -> bool {
        self.try_charge(&self.connections, VOTE_REQUEST_RATE)
    }

    /// Moves the client to the background for [`IDLE_TIMEOUT`], so that it fails no further batch.
    pub fn record_invalid_signature(&self) {
        *self.last_invalid_signature.lock() = Some(Instant::now());
    }

    /// Counts the `duration` of a read against the rate of requests.
    pub fn charge_read(&self, duration: Duration) {
        let (cost, capacity) = (duration * READ_TIME_FACTOR, REQUEST_RATE.get_capacity());
        self.requests.lock().charge_cost(cost, capacity, self.get_time());
        self.reads.lock().charge_cost(cost, MAX_READ_DEFICIT, self.get_time());
    }

    /// Returns whether the next read may run in the foreground.
    pub fn has_read_time(&self) -> bool {
        self.reads.lock().get_deficit(self.get_time()) < REQUEST_RATE.get_capacity()
    }

    /// Refuses a vote request that is past the rate. [`MemberQuotas::charge_members`] charges it once its
    /// members are known.
    pub fn check_vote_rate(&self) -> Result<(), ApiError> {
        let deficit = self.vote_requests.lock().get_deficit(self.get_time());
        if deficit + VOTE_REQUEST_RATE.get_cost() > VOTE_REQUEST_RATE.get_capacity() {
            let Rate { per_second, burst } = VOTE_REQUEST_RATE;
            let message = format!(
                "this client exceeds the limit of {per_second} own or unauthorized transactions a \
                 second, in bursts of {burst}"
            );
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }

    /// Waits until this client may queue another request for the replica.
    pub async fn acquire_queue_slot(&self) -> OwnedSemaphorePermit {
        let slots = Arc::clone(&self.queue_slots);
        match Arc::clone(&slots).try_acquire_owned().ok().or_else(|| self.borrow_queue_slot()) {
            Some(slot) => slot,
            None => slots.acquire_owned().await.expect("the semaphore is never closed"),
        }
    }

    /// Equals [`Self::acquire_queue_slot`] for a request in the background, which borrows no slot.
    pub async fn acquire_background_queue_slot(&self) -> OwnedSemaphorePermit {
        let slot = Arc::clone(&self.background_queue_slots).acquire_owned().await;
        slot.expect("the semaphore is never closed")
    }

    /// Waits until this client may have another pruned round or holdout restored.
    pub async fn acquire_restore_slot(&self) -> OwnedSemaphorePermit {
        let slot = Arc::clone(&self.restore_slots).acquire_owned().await;
        slot.expect("the semaphore is never closed")
    }

    fn try_charge(&self, bucket: &Mutex<TokenBucket>, rate: Rate) -> bool {
        self.try_take(bucket, rate.get_cost(), rate.get_capacity())
    }

    /// Charges `cost` at the earliest time at which the input may have arrived, so that the client keeps the
    /// tokens that it has earned while the validator read nothing.
    fn try_take(&self, bucket: &Mutex<TokenBucket>, cost: Duration, capacity: Duration) -> bool {
        let (age, now) = self.get_backlog_age_and_time();
        bucket.lock().try_charge(cost, capacity + age, now - age)
    }

    fn get_backlog_age_and_time(&self) -> (Duration, Duration) {
        let now = self.get_time();
        (self.lag.as_ref().map_or(Duration::ZERO, LagMonitor::get_backlog_age).min(now), now)
    }

    /// Returns the time of the buckets. A backlog can be older than the quota, so it does not start at zero.
    fn get_time(&self) -> Duration {
        self.origin.elapsed() + IDLE_TIMEOUT
    }
}

/// The quotas of the members that have connected. Only the configuration can add a key.
#[derive(Default)]
pub struct MemberQuotas {
    quotas: Mutex<HashMap<PublicKey, Arc<Quota>>>,
    lag: Option<LagMonitor>,
}

impl MemberQuotas {
    pub(crate) fn new(lag: LagMonitor) -> Self {
        Self { quotas: Mutex::default(), lag: Some(lag) }
    }

    pub fn get_quota(&self, key: PublicKey) -> Arc<Quota> {
        let create_quota =
            || Arc::new(Quota { member_key: Some(key), lag: self.lag.clone(), ..Quota::default() });
        Arc::clone(self.quotas.lock().entry(key).or_insert_with(create_quota))
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use futures::FutureExt;

    use super::*;
    use crate::SystemClock;
    use crate::intake::arrival::SocketTable;
    use crate::intake::clock::Clock;

    #[test]
    fn queues_only_a_few_requests_of_one_client_at_a_time() {
        let quota = Quota::default();
        let slots: Vec<_> = (0..8).map(|_| quota.acquire_queue_slot().now_or_never()).collect();
        assert_eq!(slots.iter().flatten().count(), MAX_QUEUED_REQUEST_COUNT);
    }

    /// No sampler runs here, so the process seems to stand still.
    #[test]
    fn a_client_keeps_what_it_has_earned_while_the_process_stood_still() {
        let (start_time, listener) = (Instant::now(), TcpListener::bind("127.0.0.1:0").unwrap());
        let (table, _) = SocketTable::new(listener, Clock::new(Arc::new(SystemClock))).unwrap();
        std::thread::sleep(Duration::from_millis(1_500));
        let quota = MemberQuotas::new(table.lag).get_quota(PublicKey([0; 32]));
        let count = std::iter::repeat(()).take_while(|()| quota.charge_request()).count();
        let max_count = 257 + start_time.elapsed().as_millis() as usize / 10;
        assert!((400..=max_count).contains(&count), "{count} requests");
    }

    #[test]
    fn a_long_read_uses_up_the_requests_for_a_bounded_time() {
        let quota = Quota::default();
        quota.charge_read(Duration::from_secs(3_600));
        let allowed_count = (0..REQUEST_RATE.burst).filter(|_| quota.charge_request()).count();
        assert!(allowed_count < REQUEST_RATE.burst as usize);
        crate::tests::wait_until(|| quota.charge_request());
    }

    #[test]
    fn a_long_read_keeps_later_reads_in_the_background_after_requests_are_allowed_again() {
        let quota = Quota::default();
        assert!(quota.has_read_time());
        quota.charge_read(Duration::from_secs(1));
        crate::tests::wait_until(|| quota.charge_request());
        assert!(!quota.has_read_time());
    }
}
