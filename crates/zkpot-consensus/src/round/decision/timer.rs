//! The timeout of a view (rules C6 and F4).

use std::time::Duration;

use zkpot_ledger::claims::View;

use crate::context::Context;
use crate::round_scope::RoundScope;

/// A notarization follows a quorum's manifests and its votes. Each is a write, which may have to
/// wait for one that is in progress.
const WRITE_COUNT_PER_VIEW: u32 = 4;

#[derive(Debug)]
pub(super) struct ViewTimer {
    pub view: View,
    pub started_at: Duration,
    /// How many earlier views of the round have timed out at this validator.
    timeout_count: usize,
    /// The highest write latency so far. The time that a slow write took stays spent when later
    /// ones are fast.
    write_latency: Duration,
}

impl ViewTimer {
    pub fn new(view: View, started_at: Duration, timeout_count: usize) -> Self {
        Self { view, started_at, timeout_count, write_latency: Duration::ZERO }
    }

    /// Returns when the view times out, by the latencies so far.
    pub fn update_expiry(&mut self, scope: &RoundScope, context: &Context) -> Duration {
        // Only f + 1 timeouts show that the timeout is too short. Neither faulty proposers nor
        // skipped views can make it grow.
        let doubling_count = self.timeout_count / (scope.get_committee().get_fault_limit() + 1);
        // The fastest quorum may then have members that announce a fast disk and never vote.
        let awaited_count = if doubling_count == 0 { scope.get_quorum_size() } else { usize::MAX };
        self.write_latency =
            self.write_latency.max(find_write_latency(awaited_count, scope, context));
        let constant = context.parameters.view_timeout * (1 << doubling_count.min(16));
        let timeout = constant.min(context.parameters.max_view_timeout)
            + 8 * context.get_step_latency()
            + WRITE_COUNT_PER_VIEW * self.write_latency;
        self.started_at + timeout
    }
}

/// Returns the highest write latency among the `awaited_count` fastest active validators.
fn find_write_latency(awaited_count: usize, scope: &RoundScope, context: &Context) -> Duration {
    let active_keys = scope.validators.iter().filter(|key| scope.is_active(key, context));
    let mut latencies: Vec<_> =
        active_keys.map(|key| context.peers.get_write_latency(key)).collect();
    latencies.sort_unstable();
    latencies.truncate(awaited_count);
    latencies.pop().unwrap_or_default().min(context.parameters.write_timeout)
}
