//! A validator's local timeouts and limits. None of them affects safety.

use std::time::Duration;

/// The timeouts and limits of a replica. Those that wait for the network are lower bounds, to
/// which the replica adds a multiple of the measured round trip and write latency.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parameters {
    /// How long after its own deadline a validator still votes for a newly seen transaction.
    pub max_clock_skew: Duration,
    /// How long a jump of the wall clock by more than `max_clock_skew` must last to be adopted.
    pub clock_jump_delay: Duration,
    /// The time between heartbeats. It grows in proportion to the number of peers above 50, so
    /// that an idle validator's work stays constant.
    pub heartbeat_interval: Duration,
    /// How many heartbeat intervals of silence make a peer suspected.
    pub missed_heartbeat_limit: u32,
    /// How long a gateway keeps counting on a suspected validator before it refuses attempts for
    /// lack of a quorum. With exactly q validators up, a short stall of one must refuse nothing.
    pub quorum_grace_period: Duration,
    /// A standby is forwarded between one and two times this long after its bank's certificate was
    /// expected.
    pub standby_delay: Duration,
    /// The most standbys that are forwarded per `request_timeout`, or that collect votes at once
    /// when the round drains. The longest proof counts as all of them.
    pub max_forwarded_standbys: usize,
    /// How long a validator that holds a quorum of `Closed` waits for unsuspected peers.
    pub seal_delay: Duration,
    /// The lower bound of the drain timeout, which is a tenth of the round: how long after the
    /// deadline attempts may delay `Closed`, unless a backlog is shrinking.
    pub min_drain_timeout: Duration,
    /// The timeout of the first f + 1 views. It doubles every f + 1 views.
    pub view_timeout: Duration,
    /// The cap on that doubling.
    pub max_view_timeout: Duration,
    /// How long a validator waits before it rebroadcasts, or fetches what should have arrived.
    pub retry_interval: Duration,
    /// How long a validator waits for a reply before it asks another peer.
    pub request_timeout: Duration,
    /// How long a write may take before the validator announces that it can sign nothing.
    pub write_timeout: Duration,
    /// The most distinct transactions of one sender that a validator examines in one round.
    pub max_transactions_per_sender: usize,
    /// The most bytes of proofs that await a verdict, and of those in one round's own attempts.
    pub max_pending_proof_bytes: usize,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            max_clock_skew: Duration::from_secs(2),
            clock_jump_delay: Duration::from_secs(5),
            heartbeat_interval: Duration::from_millis(250),
            missed_heartbeat_limit: 3,
            quorum_grace_period: Duration::from_secs(2),
            standby_delay: Duration::from_millis(500),
            max_forwarded_standbys: 16,
            seal_delay: Duration::from_secs(2),
            min_drain_timeout: Duration::from_secs(10),
            view_timeout: Duration::from_secs(1),
            max_view_timeout: Duration::from_secs(16),
            retry_interval: Duration::from_millis(200),
            request_timeout: Duration::from_secs(1),
            write_timeout: Duration::from_secs(10),
            max_transactions_per_sender: 8,
            max_pending_proof_bytes: 512 << 20,
        }
    }
}
