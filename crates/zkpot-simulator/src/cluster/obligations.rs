//! When a healthy quorum owes a transaction its receipt, and which backlog excuses it.

use zkpot_ledger::{Header, Round};

use super::Cluster;
use crate::consortium::HOLDOUT_DIGEST;
use crate::{HostIndex, HostSet};

/// How long after a fault or a recovery a validator may still be suspected or slow.
const SETTLING_TIME_MS: u64 = 2_000;
/// A receipt is owed only this far inside a round, because healthy clocks differ slightly.
const ROUND_MARGIN_MS: u64 = 300;
/// Bounds the writes and round trips between the last verdict and the admission.
const ADMISSION_MARGIN_MS: u64 = 1_000;

impl Cluster {
    /// Returns the healthy members of `round` that can admit its transactions, if they are a quorum.
    pub(super) fn list_ready_hosts(&self, round: Round) -> HostSet {
        let now_ms = self.get_time_ms();
        let (Some((healthy, since_ms)), Some(log)) = (self.healthy, self.monitor.get_round(round))
        else {
            return HostSet::EMPTY;
        };
        let is_holdout = log.context.get_benchmark().is_some_and(|b| b.digest == HOLDOUT_DIGEST);
        let is_ready = |&index: &HostIndex| {
            let host = &self.hosts[index];
            let recovered_at_ms = host.process.as_ref().and_then(|process| process.recovered_at_ms);
            recovered_at_ms.is_some_and(|time_ms| time_ms.max(since_ms) + SETTLING_TIME_MS < now_ms)
                && self.monitor.get_host(index).stored_round + 2 >= round
                && (host.has_holdout_rows || !is_holdout)
        };
        let ready = HostSet::of((healthy & log.members).iter().filter(is_ready));
        if log.is_quorum(ready) { ready } else { HostSet::EMPTY }
    }

    /// Returns the gateways that owe a receipt for any valid transaction of `round` sent now.
    pub(super) fn list_obliged_gateways(&self, round: Round) -> HostSet {
        let (now_ms, ready) = (self.get_time_ms(), self.list_ready_hosts(round));
        let is_on_time = self.get_round_at(now_ms.saturating_sub(ROUND_MARGIN_MS)) == round
            && self.get_round_at(now_ms + ROUND_MARGIN_MS) == round;
        // Only more than f faulty clocks can have made a healthy validator close the round early.
        let is_open =
            (self.monitor.list_closed_hosts(round) & self.list_healthy_hosts()).is_empty();
        if is_on_time && is_open { ready } else { HostSet::EMPTY }
    }

    /// Returns whether a healthy verifier was still busy when the transaction with `header`, sent at
    /// `sent_at_ms`, ran out of time. That is half a round after the deadline, or a drain timeout
    /// after `sent_at_ms` if other transactions of its sender can have demoted it.
    pub(super) fn is_overloaded(&self, header: &Header, sent_at_ms: u64) -> bool {
        let round_duration_ms = self.setup.round_duration_ms;
        let limit_ms = if self.monitor.count_transactions(header) > 1 {
            sent_at_ms + self.setup.parameters.min_drain_timeout.as_millis() as u64
        } else {
            header.round * round_duration_ms + round_duration_ms / 2
        };
        let margin_ms = self.setup.max_verification_delay_ms + ADMISSION_MARGIN_MS;
        self.get_backlog_end_ms() + margin_ms >= limit_ms
    }

    /// Returns until when any healthy verifier has been busy.
    pub(super) fn get_backlog_end_ms(&self) -> u64 {
        let hosts = self.list_healthy_hosts().iter();
        hosts.map(|index| self.hosts[index].verifier_busy_until_ms).max().unwrap_or(0)
    }
}
