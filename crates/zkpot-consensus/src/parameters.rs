//! A validator's local timeouts and limits. None of them affects safety.

use std::time::Duration;

use jiff::fmt::serde::unsigned_duration::friendly::compact::required as duration;
use serde::{Deserialize, Serialize};
use zkpot_ledger::VOTE_TIMEOUT;
use zkpot_model::MAX_PROOF_LENGTH;

/// A validator that keeps a client waiting for this long is behind (rule S8).
pub const MAX_CLIENT_WAIT: Duration = Duration::from_secs(1);
/// A shorter wait of a client moves no cutoff (rule S8).
pub const MIN_CLIENT_WAIT: Duration = Duration::from_millis(100);

/// The timeouts and limits of a replica. Those that wait for the network are lower bounds, to
/// which the replica adds a multiple of the measured round trip and write latency.
///
/// In text a duration has a unit, such as `250ms`, and an absent field has its default.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    /// How long after its own deadline a validator can first see a transaction, and still accept
    /// witnesses for it.
    #[serde(with = "duration")]
    pub max_clock_skew: Duration,
    /// How long a jump of the wall clock by more than `max_clock_skew` must last to be adopted.
    #[serde(with = "duration")]
    pub clock_jump_delay: Duration,
    /// The time between heartbeats. It grows in proportion to the number of peers above 50, so
    /// that an idle validator's work stays constant. So that peers may differ, a value above the
    /// default only lengthens the timeout, and one below it only makes heartbeats more frequent.
    #[serde(with = "duration")]
    pub heartbeat_interval: Duration,
    /// How many heartbeat intervals of silence make a peer suspected.
    pub missed_heartbeat_limit: u32,
    /// How long a validator keeps counting on a suspected peer before it refuses requests for lack of
    /// a quorum. With exactly q validators up, a short stall of one must refuse nothing.
    #[serde(with = "duration")]
    pub quorum_grace_period: Duration,
    /// The timeout of a view. It doubles after every f + 1 views that time out.
    #[serde(with = "duration")]
    pub view_timeout: Duration,
    /// The cap on that doubling.
    #[serde(with = "duration")]
    pub max_view_timeout: Duration,
    /// How long a validator waits before it rebroadcasts, or fetches what should have arrived.
    #[serde(with = "duration")]
    pub retry_interval: Duration,
    /// How long a validator waits for a reply before it asks another peer.
    #[serde(with = "duration")]
    pub request_timeout: Duration,
    /// How long a write may take before the validator announces that it can sign nothing.
    #[serde(with = "duration")]
    pub write_timeout: Duration,
    /// How long after a request's arrival its vote waits for the verdict, before an unverified vote is sent.
    #[serde(with = "duration")]
    pub verdict_timeout: Duration,
    /// How much later, on top of half a round trip, a proof is ordered for each rank by which this
    /// validator follows the assigned ones.
    #[serde(with = "duration")]
    pub backup_delay: Duration,
    /// The most distinct transactions of one kind and sender that a validator accepts in one round.
    /// Each counts with its [weight](zkpot_ledger::Header::compute_weight).
    pub max_transactions_per_sender: usize,
    /// The most bytes of proofs that await a verdict. Beyond 4,096 banks, first submissions get
    /// proportionally more.
    pub max_pending_proof_bytes: usize,
    /// A validator that is more rounds behind starts from a peer's state, instead of replaying them.
    pub max_replay_round_count: u32,
}

/// A relation between [`Parameters`] that does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the parameters must satisfy: {0}")]
pub struct InvalidParameters(&'static str);

impl Default for Parameters {
    fn default() -> Self {
        Self {
            max_clock_skew: Duration::from_secs(2),
            clock_jump_delay: Duration::from_secs(5),
            heartbeat_interval: Duration::from_millis(250),
            missed_heartbeat_limit: 3,
            quorum_grace_period: Duration::from_secs(2),
            view_timeout: Duration::from_secs(1),
            max_view_timeout: Duration::from_secs(16),
            retry_interval: Duration::from_millis(200),
            request_timeout: Duration::from_secs(1),
            write_timeout: Duration::from_secs(10),
            verdict_timeout: Duration::from_millis(10),
            backup_delay: Duration::from_millis(20),
            max_transactions_per_sender: zkpot_ledger::MAX_SENDER_WEIGHT,
            max_pending_proof_bytes: 512 << 20,
            max_replay_round_count: 16,
        }
    }
}

impl Parameters {
    /// Checks the relations that the protocol's liveness depends on.
    pub fn check_relations(&self) -> Result<(), InvalidParameters> {
        let timeouts = [
            self.max_clock_skew,
            self.clock_jump_delay,
            self.heartbeat_interval,
            self.quorum_grace_period,
            self.view_timeout,
            self.max_view_timeout,
            self.retry_interval,
            self.request_timeout,
            self.write_timeout,
            self.backup_delay,
        ];
        let timeout_range = Duration::from_millis(1)..=Duration::from_hours(1);
        let default_limit = Self::default().max_transactions_per_sender;
        let relations = [
            (
                timeouts.iter().all(|timeout| timeout_range.contains(timeout)),
                "every duration is between 1 ms and 1 h",
            ),
            (self.verdict_timeout < VOTE_TIMEOUT, "verdict_timeout < 5 s, the timeout of a vote"),
            (self.max_clock_skew < VOTE_TIMEOUT, "max_clock_skew < 5 s, the timeout of a vote"),
            (self.max_clock_skew < self.clock_jump_delay, "max_clock_skew < clock_jump_delay"),
            (
                (2..=1_000).contains(&self.missed_heartbeat_limit),
                "missed_heartbeat_limit is between 2 and 1,000",
            ),
            (
                self.heartbeat_interval < self.quorum_grace_period,
                "heartbeat_interval < quorum_grace_period",
            ),
            (self.heartbeat_interval < self.write_timeout, "heartbeat_interval < write_timeout"),
            (self.retry_interval < self.view_timeout, "retry_interval < view_timeout"),
            (self.retry_interval <= self.request_timeout, "retry_interval <= request_timeout"),
            (self.view_timeout <= self.max_view_timeout, "view_timeout <= max_view_timeout"),
            // Peers size their id sets for four times their own limit.
            (
                (default_limit / 2..=default_limit).contains(&self.max_transactions_per_sender),
                "max_transactions_per_sender is between 4 and 8",
            ),
            (
                self.max_pending_proof_bytes >= 2 * MAX_PROOF_LENGTH,
                "max_pending_proof_bytes holds two proofs of the greatest length",
            ),
            (self.max_replay_round_count >= 2, "max_replay_round_count >= 2, the active rounds"),
        ];
        relations.into_iter().try_for_each(|(is_satisfied, relation)| {
            is_satisfied.then_some(()).ok_or(InvalidParameters(relation))
        })
    }
}
