//! What wrong clocks may do: up to f close no round early, and more close at most one round early,
//! unless a quorum's stay wrong.

use zkpot_ledger::Round;

use super::Monitor;
use crate::consortium::START_TIME_MS;
use crate::{Counter, HostIndex, HostSet, Violation};

/// A clock that is ahead for less time than this has made a transient jump.
pub(crate) const MAX_TRANSIENT_JUMP_MS: u64 = 5_000;

/// The history of the correct hosts' clocks. One is wrong if it is off by over `max_skew_ms`.
pub(super) struct ClockLog {
    pub max_skew_ms: u64,
    /// The clocks that have ever been behind.
    pub slow: HostSet,
    /// The clocks that have ever been ahead.
    fast: HostSet,
    /// The clocks that are right again, after they were ahead for [`MAX_TRANSIENT_JUMP_MS`].
    lastingly_fast: HostSet,
    /// For each clock that is ahead now, the time of its jump.
    jump_times_ms: Vec<Option<u64>>,
    /// The furthest that each clock has been ahead.
    max_leads_ms: Vec<u64>,
}

impl ClockLog {
    pub fn new(host_count: usize, max_skew_ms: u64) -> Self {
        let (slow, fast, lastingly_fast) = Default::default();
        Self {
            max_skew_ms,
            slow,
            fast,
            lastingly_fast,
            jump_times_ms: vec![None; host_count],
            max_leads_ms: vec![0; host_count],
        }
    }

    fn list_lastingly_fast(&self, now_ms: u64) -> HostSet {
        let is_lasting = |&host: &HostIndex| {
            self.jump_times_ms[host].is_some_and(|at_ms| now_ms >= at_ms + MAX_TRANSIENT_JUMP_MS)
        };
        self.lastingly_fast | HostSet::of(self.fast.iter().filter(is_lasting))
    }
}

impl Monitor {
    pub fn observe_clock_offset(&mut self, host: HostIndex, offset_ms: i64) {
        let clocks = &mut self.clocks;
        clocks.lastingly_fast = clocks.list_lastingly_fast(self.now_ms);
        clocks.max_leads_ms[host] =
            clocks.max_leads_ms[host].max(offset_ms.try_into().unwrap_or(0));
        if offset_ms > clocks.max_skew_ms as i64 {
            clocks.fast.insert(host);
            clocks.jump_times_ms[host].get_or_insert(self.now_ms);
        } else {
            clocks.jump_times_ms[host] = None;
        }
        if offset_ms < -(clocks.max_skew_ms as i64) {
            clocks.slow.insert(host);
        }
    }

    pub fn list_early_closed_hosts(&self, round: Round) -> HostSet {
        self.early_closed_hosts.get(&round).copied().unwrap_or_default()
    }

    /// Checks the time of the `Closed` of `host`, which may complete a certificate.
    pub(super) fn observe_closed(
        &mut self,
        host: HostIndex,
        round: Round,
    ) -> Result<(), Violation> {
        let closed_hosts = self.closed_hosts.entry(round).or_default();
        if !closed_hosts.insert(host) {
            return Ok(());
        }
        let signers = *closed_hosts | self.byzantine;
        let timing = self.ledger.get_configuration().timing;
        let early_ms = (timing.get_deadline_ms(round) - START_TIME_MS).saturating_sub(self.now_ms);
        let Some(log) = self.get_round(round) else {
            return Ok(());
        };
        let reject = |cause| Err(Violation::ClosedEarly { round, early_ms, cause });
        if early_ms > self.clocks.max_leads_ms[host]
            && !log.is_quorum(signers - HostSet::of([host]))
        {
            return reject("neither the signer's clock nor a quorum had closed it");
        }
        if early_ms <= self.clocks.max_skew_ms {
            return Ok(());
        }
        let is_closed = log.is_quorum(signers);
        let faulty = (self.clocks.fast | self.byzantine) & log.members;
        if faulty.len() <= log.context.get_committee().get_fault_limit() && !faulty.contains(host) {
            return reject("at most f clocks were ahead");
        }
        if is_closed
            && early_ms > timing.round_duration_ms + self.clocks.max_skew_ms
            && !log.is_quorum(self.clocks.list_lastingly_fast(self.now_ms) | self.byzantine)
        {
            return reject("no quorum's clocks stayed ahead");
        }
        self.early_closed_hosts.entry(round).or_default().insert(host);
        self.coverage.increment_if(Counter::RoundClosedEarly, is_closed);
        Ok(())
    }
}
