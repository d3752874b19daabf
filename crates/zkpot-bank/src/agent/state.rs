//! What the supervisor and all banks of an agent can see.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Notify, Semaphore};
use zkpot_client::{LedgerReader, Session};
use zkpot_ledger::Round;
use zkpot_secrets::MAX_CONCURRENT_DERIVATION_COUNT;

use super::event_sink::EventSink;
use super::identity::Identities;
use crate::shared::{BlockingExecutor, SharedState};

/// How often a lone bank's files are checked, and its incomplete steps repeated.
pub(super) const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// With more banks, that interval is this long for each, so that the checks take a fixed part of a core.
const STEP_INTERVAL_PER_BANK: Duration = Duration::from_millis(2);
/// It then stays below this fraction of a round.
const STEP_INTERVAL_DIVISOR: u64 = 8;

/// How far the supervisor has followed the ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct LedgerProgress {
    /// The last round in which a synchronization has ended, successfully or not.
    pub attempted_round: Round,
    /// The last round whose first synchronization has taken too long to wait for.
    pub overdue_round: Round,
    /// The last round in which a quorum has answered one.
    pub answered_round: Round,
    /// The last round whose configuration a quorum has confirmed.
    pub synchronized_round: Round,
    /// The last round for which the download in the round before it has ended, or was not needed.
    pub prefetched_round: Round,
    /// The time of that download.
    pub download_time: Option<Duration>,
    /// A round after the last one, in which a bank needs a synchronization to learn its id.
    pub requested_round: Round,
}

pub(super) struct AgentState {
    /// The session of the configuration file.
    pub session: Arc<Session>,
    pub shared: Arc<SharedState>,
    /// Runs the banks' tasks.
    pub executor: BlockingExecutor,
    pub events: EventSink,
    pub identities: Identities,
    /// Held while a bank's encrypted files are read.
    pub derivation_permits: Arc<Semaphore>,
    /// Wakes the supervisor.
    pub wakeup: Notify,
    /// The last round that the agent takes part in.
    pub last_round: Round,
    progress: Mutex<LedgerProgress>,
}

impl AgentState {
    pub fn new(
        session: Arc<Session>,
        shared: Arc<SharedState>,
        events: EventSink,
        last_round: Round,
    ) -> Arc<Self> {
        // More derivations than cores would only take more memory.
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Arc::new(Self {
            identities: Identities::new(&session),
            session,
            shared,
            executor: BlockingExecutor::default(),
            events,
            derivation_permits: Semaphore::new(core_count.min(MAX_CONCURRENT_DERIVATION_COUNT))
                .into(),
            wakeup: Notify::new(),
            last_round,
            progress: Mutex::default(),
        })
    }

    pub fn get_reader(&self) -> &LedgerReader {
        self.session.get_reader()
    }

    pub fn get_progress(&self) -> LedgerProgress {
        *self.lock_progress()
    }

    pub fn lock_progress(&self) -> MutexGuard<'_, LedgerProgress> {
        self.progress.lock().expect("the lock is never held across a panic")
    }

    pub fn is_last_round_closed(&self) -> bool {
        self.session.get_next_round() > self.last_round
    }

    /// Returns how often a bank's files are checked, and its incomplete steps repeated.
    pub fn get_step_interval(&self) -> Duration {
        let round_duration_ms = self.session.get_genesis().timing.round_duration_ms;
        (STEP_INTERVAL_PER_BANK * self.shared.get_bank_count() as u32)
            .min(Duration::from_millis(round_duration_ms / STEP_INTERVAL_DIVISOR))
            .max(STEP_INTERVAL)
    }
}
