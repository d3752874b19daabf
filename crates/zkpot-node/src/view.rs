//! What the consensus thread publishes for the API, so that no read runs on that thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use zkpot_consensus::Status;
use zkpot_ledger::{
    ACTIVATION_DELAY, Balances, BenchmarkDigest, Configuration, ConfigurationHash, Evaluation,
    FinalHeader, LedgerState, PublicKey, Round, Validator,
};

/// The part that changes about once per round.
#[derive(Clone, Debug)]
pub(crate) struct LedgerView {
    /// The state after the last final round, which may not be reported yet.
    pub ledger: Arc<LedgerState>,
    /// The last round that readers may see, or `None` during recovery.
    pub reported_round: Option<Round>,
    /// The balances after a reported round. They are `None` after a start, until the last stored
    /// round is reported.
    pub balances: Option<(Round, Arc<Balances>)>,
}

pub(crate) struct ReplicaView {
    pub ledger: watch::Sender<LedgerView>,
    status: Mutex<Arc<Status>>,
    is_warmed_up: AtomicBool,
}

impl ReplicaView {
    pub fn new(ledger: &LedgerState, status: Status) -> Self {
        let ledger = Arc::new(ledger.clone());
        // A validator without peers has recovered at once, and must not be ready but refuse reads.
        let reported_round = (!status.is_recovering).then_some(status.reported_round);
        let ledger = watch::Sender::new(LedgerView { ledger, reported_round, balances: None });
        Self { ledger, status: Mutex::new(Arc::new(status)), is_warmed_up: false.into() }
    }

    pub fn get_ledger_view(&self) -> LedgerView {
        self.ledger.borrow().clone()
    }

    pub fn get_status(&self) -> Arc<Status> {
        Arc::clone(&self.status.lock())
    }

    /// Keeps earlier evidence of a fork, unless `status` has its own.
    pub fn set_status(&self, mut status: Status) {
        let mut current = self.status.lock();
        if status.conflicting_header.is_none() {
            status.conflicting_header.clone_from(&current.conflicting_header);
        }
        *current = Arc::new(status);
    }

    /// Adds evidence of a fork that the replica has not received, unless the status has some.
    pub fn record_conflict(&self, header: Arc<FinalHeader>) {
        let (round, mut status) = (header.header.round, self.status.lock());
        if status.conflicting_header.is_none() {
            Arc::make_mut(&mut status).conflicting_header = Some(header);
            drop(status);
            log_conflict(round);
        }
    }

    /// Returns the number of member banks in the newest configuration.
    pub fn count_banks(&self) -> usize {
        self.ledger.borrow().ledger.get_newest_configuration().get_member_count()
    }

    pub fn get_deadline_ms(&self, round: Round) -> u64 {
        self.ledger.borrow().ledger.get_configuration().timing.get_deadline_ms(round)
    }

    pub fn get_newest_configuration_hash(&self) -> ConfigurationHash {
        self.ledger.borrow().ledger.get_newest_configuration().get_hash()
    }

    /// Returns whether the verifier's tables have been built since the start.
    pub fn is_warmed_up(&self) -> bool {
        self.is_warmed_up.load(Ordering::Relaxed)
    }

    pub fn finish_warm_up(&self) {
        self.is_warmed_up.store(true, Ordering::Relaxed);
    }

    /// Waits at most `timeout` for `round` to be reported, and returns the last reported round.
    pub async fn wait_for_report(&self, round: Round, timeout: Duration) -> Option<Round> {
        let mut receiver = self.ledger.subscribe();
        if !timeout.is_zero() {
            let is_reported = |view: &LedgerView| view.reported_round >= Some(round);
            let _ = tokio::time::timeout(timeout, receiver.wait_for(is_reported)).await;
        }
        receiver.borrow().reported_round
    }
}

pub(crate) fn log_conflict(round: Round) {
    tracing::error!(round, "a quorum has certified a record that conflicts with the stored one");
}

impl LedgerView {
    /// Returns the configurations of the two open rounds, the newer one first.
    pub fn get_configurations(&self) -> [&Arc<Configuration>; 2] {
        [self.ledger.get_newest_configuration(), self.ledger.get_configuration()]
    }

    /// Returns the benchmark of `round`, which is not final yet, if it is known.
    pub fn find_benchmark(&self, round: Round) -> Option<BenchmarkDigest> {
        if round <= self.ledger.get_round() + ACTIVATION_DELAY {
            return self.ledger.get_benchmark(round).map(|benchmark| benchmark.scheduled.digest);
        }
        let newest = self.ledger.get_newest_configuration();
        newest.get_benchmark(round).filter(|_| !newest.has_curators()).map(|entry| entry.digest)
    }

    /// Returns whether `key` is in the configuration of one of the open rounds. The curator of a
    /// scheduled holdout counts only until another benchmark replaces that, although its entry stays.
    pub fn is_participant(&self, key: &PublicKey) -> bool {
        let (configurations, next_round) = (self.get_configurations(), self.ledger.get_round() + 1);
        let current = self.ledger.get_benchmark(next_round).map(|benchmark| benchmark.scheduled);
        let entries = configurations.iter().flat_map(|configuration| &configuration.schedule);
        // `current` can also be a rolling holdout, whose curator counts only while it is named.
        let mut active =
            entries.filter(|entry| entry.first_round > next_round || Some(**entry) == current);
        configurations.iter().any(|configuration| configuration.is_named_participant(key))
            || active.any(|entry| {
                matches!(entry.evaluation, Evaluation::Holdout { curator, .. } if curator == *key)
            })
    }

    /// Returns the entry of the validator that holds `key` in one of the open rounds.
    pub fn find_validator(&self, key: &PublicKey) -> Option<Validator> {
        let mut validators = self.get_configurations().into_iter().flat_map(|c| &c.validators);
        validators.find(|validator| validator.public_key == *key).cloned()
    }
}
