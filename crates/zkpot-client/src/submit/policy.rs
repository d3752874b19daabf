//! The parameters of failover. `journal/client-failover.md` has the measurements behind them.

use std::time::Duration;

/// When a submission involves another gateway, and when it stops retrying.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FailoverPolicy {
    /// The gateways in one wave of probes. `None` means f + 1, which includes a correct one.
    pub probe_count: Option<usize>,
    /// The first-choice gateway is probed alone for this long, and four gateways for as long again,
    /// before the whole wave is. Each probe is a TLS handshake, which delays the others.
    pub probe_interval: Duration,
    /// The attempts that are sent at once at the start. Three nearly halve the p99 while partitions
    /// begin, but triple the traffic at all times, so the default is one. Raise it if partitions are
    /// frequent and bandwidth is ample. See `journal/receipt-latency.md`.
    pub initial_attempt_count: usize,
    /// The first hedge waits this long, plus twice the expected duration of an attempt. Each
    /// further hedge waits twice as long as the one before.
    pub min_hedge_delay: Duration,
    /// The limit on that delay, whatever the gateways report.
    pub max_hedge_delay: Duration,
    /// The limit on the interval between two waves of probes, which doubles from `min_hedge_delay`.
    pub max_retry_delay: Duration,
    /// How long transient failures are retried. `None` means until the round's deadline.
    pub retry_timeout: Option<Duration>,
    /// How long an attempt may stay unanswered.
    pub attempt_timeout: Duration,
}

impl Default for FailoverPolicy {
    fn default() -> Self {
        Self {
            probe_count: None,
            probe_interval: Duration::from_millis(5),
            initial_attempt_count: 1,
            min_hedge_delay: Duration::from_millis(60),
            max_hedge_delay: Duration::from_secs(2),
            max_retry_delay: Duration::from_millis(500),
            retry_timeout: None,
            attempt_timeout: Duration::from_secs(20),
        }
    }
}
