//! A validator's local timeouts and limits. None of them affects safety.

use std::time::Duration;

/// The timeouts and limits of a replica. Those that wait for the network are lower bounds, to
/// which the replica adds a multiple of the measured round trip and write latency.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parameters {
    /// How long after its own deadline a validator still votes for a newly seen attempt.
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
    /// How long a validator that holds a quorum of `Closed` waits for unsuspected peers.
    pub seal_delay: Duration,
    /// The lower bound of the drain timeout, which is a tenth of the round: how long an attempt
    /// may last, and how long after the deadline attempts may delay `Closed`.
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
    /// The most bytes of proofs that await a verdict.
    pub max_pending_proof_bytes: usize,
    /// Makes a gateway verify every proof before it forwards it, as it does for a demoted bank.
    /// That spares the other validators one invalid proof per bank and round, but adds a
    /// verification (12 ms measured) to every receipt's latency, so it is off. Turn it on if
    /// validators are short of CPU and many banks misbehave. See `journal/receipt-latency.md`.
    pub verify_before_forwarding: bool,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            max_clock_skew: Duration::from_secs(2),
            clock_jump_delay: Duration::from_secs(5),
            heartbeat_interval: Duration::from_millis(250),
            missed_heartbeat_limit: 3,
            quorum_grace_period: Duration::from_secs(2),
            seal_delay: Duration::from_secs(2),
            min_drain_timeout: Duration::from_secs(10),
            view_timeout: Duration::from_secs(1),
            max_view_timeout: Duration::from_secs(16),
            retry_interval: Duration::from_millis(200),
            request_timeout: Duration::from_secs(1),
            write_timeout: Duration::from_secs(10),
            max_transactions_per_sender: 8,
            max_pending_proof_bytes: 512 << 20,
            verify_before_forwarding: false,
        }
    }
}
