//! What a healthy quorum owes a round: every transaction that it accepted, and a prompt seal.

use std::collections::{BTreeMap, BTreeSet};

use zkpot_ledger::{DirectRequest, Header, Record, Round};

use super::direct::DirectLog;
use super::{Cluster, TICK_MS};
use crate::{Counter, HostIndex, HostSet, Violation};

/// The one-way trips from the deadline to the seal, each of which may also wait for two writes:
/// `Closed` of a faster clock, two groups of attempts with their votes, the admission, `Drained`,
/// `Closed`, and the request and reply for an announced admission.
const MAX_SEALING_STEP_COUNT: u64 = 10;

impl Cluster {
    /// Checks the guarantee of direct admission, which holds whatever the bank does after sending.
    pub(super) fn check_guarantee(&mut self, record: &Record) -> Result<(), Violation> {
        let round = record.header.round;
        let mut transactions = BTreeMap::<_, (&Header, Vec<_>)>::new();
        for log in self.direct_requests.iter().filter(|log| log.is_host_ready) {
            if let DirectRequest::Attempt { transaction, .. } = &log.request
                && transaction.get_header().round == round
                && self.monitor.is_admissible(log.transaction_id)
            {
                let entry = transactions.entry(log.transaction_id);
                entry.or_insert((transaction.get_header(), Vec::new())).1.push(log);
            }
        }
        for (id, (header, logs)) in transactions {
            let Some(condition) = self.find_guarantee(header, &logs) else { continue };
            self.monitor.coverage.increment(condition);
            if record.find_entry_index(id).is_none() || self.monitor.can_exclude(round, id) {
                return Err(Violation::AcceptedMissing { round, id, condition });
            }
        }
        Ok(())
    }

    /// Checks that no bank has made `host` wait for a timeout, if every validator is healthy.
    pub(super) fn check_sealing_time(
        &mut self,
        host: HostIndex,
        round: Round,
    ) -> Result<(), Violation> {
        let (setup, deadline_ms) = (&self.setup, round * self.setup.round_duration_ms);
        let is_healthy = |(hosts, since_ms)| hosts == setup.list_validators() && since_ms < TICK_MS;
        if !self.healthy.is_some_and(is_healthy)
            || self.get_backlog_end_ms() > 0
            || setup.holdout_round == Some(round)
            || setup.spare_count > 0
        {
            return Ok(());
        }
        // More standbys than a validator forwards at once wait while certificates arrive (rule A3).
        let logs = self.direct_requests.iter().filter(|log| log.request.get_round() == round);
        let ids: BTreeSet<_> = logs.map(|log| log.transaction_id).collect();
        let wait_count = ids.len().saturating_sub(1) / setup.parameters.max_forwarded_standbys;
        let round_trip_ms = 2 * (setup.latency_ms.end() + setup.max_disk_delay_ms);
        let wait_ms = setup.parameters.retry_interval.as_millis() as u64 + round_trip_ms;
        // Rule S2: the only wait for a bank ends with a notice that preceded the deadline.
        let last_deadline_ms = deadline_ms + self.get_clock_error_ms();
        let periods = self.notice_periods_ms.iter().filter(|p| p.start < last_deadline_ms);
        let start_ms =
            periods.map(|period| period.end).fold(last_deadline_ms, u64::max) - deadline_ms;
        let max_ms = start_ms + self.compute_max_sealing_ms() + wait_count as u64 * wait_ms;
        let actual_ms = self.get_time_ms().saturating_sub(deadline_ms);
        self.monitor.coverage.increment(Counter::SealingTimeChecked);
        if actual_ms > max_ms {
            return Err(Violation::SlowSeal { host, round, actual_ms, max_ms });
        }
        Ok(())
    }

    /// Returns the condition of the guarantee that the attempts in `logs` meet, if there is one.
    fn find_guarantee(&self, header: &Header, logs: &[&DirectLog]) -> Option<Counter> {
        let round_log = self.monitor.get_round(header.round)?;
        let deadline_ms = round_log.context.get_deadline_ms();
        let list_hosts = |is_selected: &dyn Fn(&DirectLog) -> bool| {
            HostSet::of(logs.iter().filter(|log| is_selected(log)).map(|log| log.host))
        };
        let parameters = &self.setup.parameters;
        let skew_ms = parameters.max_clock_skew.as_millis() as u64;
        let accepted =
            list_hosts(&|log| log.arrival.stamp.wall_ms < deadline_ms && log.is_accepted);
        let seen = list_hosts(&|log| log.arrival.stamp.wall_ms < deadline_ms + skew_ms);
        let sent_at_ms = logs.iter().map(|log| log.arrival.time_ms).min()?;
        if accepted.is_empty() || self.is_over_limit(header) {
            None
        } else if round_log.is_quorum(accepted) {
            (!self.is_overloaded(header, sent_at_ms)).then_some(Counter::AcceptedByQuorum)
        } else {
            // A link of the old wire version carries no announcement (rule S2).
            let is_prompt = !self.is_overloaded(header, sent_at_ms)
                && (seen & self.setup.old_wire_hosts).is_empty();
            (round_log.is_quorum(seen) && is_prompt).then_some(Counter::AcceptedByMinority)
        }
    }

    /// Bounds the time from the deadline on the slowest clock to the last seal, without a backlog.
    fn compute_max_sealing_ms(&self) -> u64 {
        let setup = &self.setup;
        let step_ms = setup.latency_ms.end() + 2 * setup.max_disk_delay_ms;
        setup.max_request_delay_ms
            + 2 * setup.max_verification_delay_ms
            + MAX_SEALING_STEP_COUNT * step_ms
    }
}
