//! What all banks of one process share, besides their connections and configurations.

mod benchmarks;
mod blocking;
#[cfg(test)]
mod send_permit_tests;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until, timeout};
use zkpot_client::tasks::SingleFlight;
use zkpot_client::{ReadError, get_time_ms};
use zkpot_ledger::{Configuration, LedgerState, Round};

use self::benchmarks::BenchmarkCache;
pub(crate) use self::blocking::{BlockingExecutor, acquire_expiring_permit};
use crate::proof_queue::ProofQueue;

/// A processor's transactions in flight: four full batches.
const MAX_BATCHED_SEND_COUNT: usize = 256;
/// That limit ends this long before a round's deadline. Silent validators return no permit, and a
/// transaction that waits for one has sent no notice.
const UNLIMITED_SEND_LEAD: Duration = Duration::from_secs(30);
/// The first rules version that has batches.
const BATCH_RULES_VERSION: u32 = 4;
/// Without batches, a processor starts its transactions this far apart. A validator takes 32 vote
/// requests a second from one key.
const SINGLE_SEND_INTERVAL: Duration = Duration::from_millis(40);
/// A transaction counts as in flight for this long at most.
const MAX_SEND_DURATION: Duration = Duration::from_secs(60);
/// The reads that submissions wait for. Each takes one connection to a third of the validators.
const MAX_CONCURRENT_READ_COUNT: usize = 8;

/// The state that the banks of a processor share. A lone bank has its own.
pub(crate) struct SharedState {
    /// Whether the banks are hosted, so that there can be thousands.
    pub is_processor: bool,
    /// The hosted banks that take part.
    pub bank_count: AtomicUsize,
    pub proofs: ProofQueue,
    pub benchmarks: Arc<BenchmarkCache>,
    pub synchronizations: SingleFlight<(), (), ReadError>,
    /// The ledger's state before a round.
    pub replays: SingleFlight<Round, Arc<LedgerState>, ()>,
    send_permits: Arc<Semaphore>,
    next_send_time: Mutex<Instant>,
    /// Each read needs a connection, so those about one bank take turns.
    read_permits: Semaphore,
    background_read_permit: Semaphore,
}

impl SharedState {
    pub fn new(is_processor: bool) -> Arc<Self> {
        Arc::new(Self {
            is_processor,
            bank_count: AtomicUsize::new(0),
            proofs: ProofQueue::new(is_processor),
            benchmarks: Arc::default(),
            synchronizations: SingleFlight::default(),
            replays: SingleFlight::default(),
            send_permits: Arc::new(Semaphore::new(MAX_BATCHED_SEND_COUNT)),
            next_send_time: Mutex::new(Instant::now()),
            read_permits: Semaphore::new(MAX_CONCURRENT_READ_COUNT),
            background_read_permit: Semaphore::new(1),
        })
    }

    pub fn get_bank_count(&self) -> usize {
        self.bank_count.load(Ordering::Relaxed)
    }

    /// Waits until a hosted bank may send a transaction of `round`, which has `configuration`. It holds the
    /// result until it has the outcome.
    pub async fn acquire_send_permit(
        &self,
        round: Round,
        configuration: &Configuration,
    ) -> impl Send + use<> {
        if !self.is_processor {
            return None;
        }
        let remaining_ms =
            configuration.timing.get_deadline_ms(round).saturating_sub(get_time_ms());
        let max_wait = Duration::from_millis(remaining_ms).saturating_sub(UNLIMITED_SEND_LEAD);
        let permit = acquire_expiring_permit(&self.send_permits, MAX_SEND_DURATION);
        let permit = timeout(max_wait, permit).await.ok();
        if configuration.rules_version < BATCH_RULES_VERSION {
            sleep_until(self.reserve_send_time()).await;
        }
        permit
    }

    fn reserve_send_time(&self) -> Instant {
        let mut next_time =
            self.next_send_time.lock().expect("the lock is never held across a panic");
        let send_time = Instant::now().max(*next_time);
        *next_time = send_time + SINGLE_SEND_INTERVAL;
        send_time
    }

    /// Waits for a hosted bank's turn to read something that its submission needs. The holder must not
    /// call the file system.
    pub async fn acquire_read_permit(&self) -> Option<SemaphorePermit<'_>> {
        self.is_processor.then_some(self.read_permits.acquire())?.await.ok()
    }

    /// Like [`Self::acquire_read_permit`], for a read that no round waits for.
    pub async fn acquire_background_read_permit(&self) -> Option<SemaphorePermit<'_>> {
        self.is_processor.then_some(self.background_read_permit.acquire())?.await.ok()
    }
}
