//! The end of the faults, and what must happen afterwards.

use zkpot_consensus::HistoryReader;
use zkpot_ledger::Round;

use super::{Cluster, TICK_MS};
use crate::{
    Action, Counter, Crash, FOREVER_MS, HostIndex, HostSet, Submission, TransactionKind, Violation,
};

impl Cluster {
    /// Ends every fault, except that the Byzantine validators stay so and `stopped` stay down.
    /// If a quorum has been declared healthy, it must first make progress in spite of the faults.
    pub fn stop_faults(&mut self, stopped: HostSet) -> Result<(), Violation> {
        if self.healthy.is_some() {
            self.check_progress()?;
            self.monitor.coverage.increment(Counter::ProgressDuringFaults);
        }
        for index in 0..self.hosts.len() {
            let host = &mut self.hosts[index];
            host.armed_crash = None;
            if stopped.contains(host.validator) {
                host.is_decommissioned = true;
                self.apply_action(Action::Crash(
                    HostSet::of([index]),
                    Crash::from_downtime(FOREVER_MS),
                ))?;
            }
        }

        let live = self.setup.list_correct_validators() - stopped;

        let repairs = [
            Action::RepairLinks,
            Action::SetClocks(HostSet::ALL, 0),
            Action::SlowDisks(HostSet::ALL, self.setup.max_disk_delay_ms),
            Action::SlowReads(HostSet::ALL, 0),
            Action::SlowVerifiers(HostSet::ALL, 0),
            Action::SlowApis(HostSet::ALL, 0),
            Action::SlowRelays(HostSet::ALL, 0),
            Action::FailVerifiers(HostSet::ALL, false),
            Action::Resume(HostSet::ALL),
            Action::Restart(HostSet::ALL),
            Action::DeclareHealthy(live),
        ];
        repairs.into_iter().try_for_each(|action| self.apply_action(action))
    }

    /// Checks that on the healthy hosts the ledger becomes current, a new transaction is saved
    /// and is reported, and no request or recorded transaction is left behind.
    pub fn check_progress(&mut self) -> Result<(), Violation> {
        // A host fetches the rows from any peer that has them.
        if self.hosts.iter().any(|host| host.has_holdout_rows) {
            self.apply_action(Action::ReleaseHoldout(HostSet::ALL))?;
        }
        self.wait_until("an open round", |cluster| {
            let round = cluster.get_round_at(cluster.get_time_ms());
            let hosts = cluster.list_open_hosts(round, cluster.get_on_time_margin_ms());
            cluster.monitor.get_round(round).is_some_and(|log| log.is_quorum(hosts))
        })?;
        let round = self.get_round_at(self.get_time_ms());
        self.apply_action(Action::StartBank(Submission::new(
            0,
            round,
            TransactionKind::Registration,
        )))?;
        self.wait_until_reported(round)?;
        self.wait_until("complete histories", |cluster| {
            cluster.list_live_members().iter().all(|host| cluster.has_history(host, round))
        })?;

        let request_count = self.requests.len();
        // A request keeps the cost that it had on arrival, so a slow API's fault lasts until its queue is empty.
        let hosts = self.list_healthy_hosts().iter();
        let backlog_end_ms = hosts.map(|host| self.hosts[host].api_busy_until_ms).max();
        if let Some(end_ms) = backlog_end_ms.filter(|end_ms| *end_ms > self.get_time_ms()) {
            self.run_until(end_ms)?;
        }
        self.wait_until("a response to every request", |cluster| {
            let mut logs = cluster.requests[..request_count].iter();
            logs.all(|log| log.is_answered || !cluster.owes_responses(log.host, log.boot_count))
        })?;
        self.wait_until("the end of every bank process", |cluster| {
            cluster.submitters.iter().all(|submitter| submitter.machine.is_none())
        })?;
        let committee = self.monitor.get_newest_round().context.get_committee();
        let is_exact = self.list_live_members().len() == committee.get_quorum_size();
        self.monitor.coverage.increment_if(Counter::ProgressWithExactQuorum, is_exact);
        Ok(())
    }

    /// Runs until every running, correct member has reported `round`.
    pub fn wait_until_reported(&mut self, round: Round) -> Result<(), Violation> {
        let mut reported_round = self.get_lowest_reported_round();
        while reported_round < round {
            let is_ahead = |cluster: &Self| cluster.get_lowest_reported_round() > reported_round;
            self.wait_until("the next report", is_ahead)?;
            reported_round = self.get_lowest_reported_round();
        }
        Ok(())
    }

    /// Runs until `condition` holds. It fails after the time in which two rounds can pass,
    /// each can wait for its settlement interval, and f + 2 views can reach the longest timeout.
    pub fn wait_until(
        &mut self,
        goal: &'static str,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<(), Violation> {
        let parameters = &self.setup.parameters;
        let view_count =
            self.monitor.get_newest_round().context.get_committee().get_fault_limit() + 2;
        let views_ms = view_count as u64 * parameters.max_view_timeout.as_millis() as u64;
        let interval_ms = self.monitor.get_newest_round().get_settlement_interval_ms();
        let stalled_ms = 2 * (self.setup.round_duration_ms + interval_ms) + views_ms;
        // Faulty clocks can have closed rounds that lie in the future.
        let closed_until_ms = self.monitor.get_newest_round().get_deadline_ms();
        // A slow API's queue can outlast the end of its fault, and no host counts as healthy before then.
        let start_ms = self.get_time_ms().max(self.healthy.map_or(0, |(_, since_ms)| since_ms));
        let limit_ms =
            start_ms.max(closed_until_ms).max(self.compute_recovery_wait_end_ms()) + stalled_ms;
        while !condition(self) {
            if self.get_time_ms() >= limit_ms {
                return Err(Violation::Stall { goal, stalled_ms, statuses: self.describe_hosts() });
            }
            self.run_for(TICK_MS)?;
        }
        Ok(())
    }

    /// Returns until when rule R9 lets a recovering host wait for absent validators.
    fn compute_recovery_wait_end_ms(&self) -> u64 {
        let compute_end_ms = |index: HostIndex| {
            let process =
                self.hosts[index].process.as_ref().filter(|p| p.recovered_at_ms.is_none())?;
            let deadline_ms =
                (self.monitor.get_host(index).stored_round + 1) * self.setup.round_duration_ms;
            Some(process.started_at_ms + process.started_at_ms.saturating_sub(deadline_ms))
        };
        self.list_healthy_hosts().iter().filter_map(compute_end_ms).max().unwrap_or(0)
    }

    /// Returns the hosts that are declared healthy, or else all correct ones.
    pub(super) fn list_healthy_hosts(&self) -> HostSet {
        self.healthy.map_or(self.setup.list_correct_validators(), |(hosts, _)| hosts)
    }

    fn list_live_members(&self) -> HostSet {
        let members = self.monitor.get_newest_round().members & self.list_healthy_hosts();
        let is_running = |&host: &HostIndex| {
            self.hosts[host].process.as_ref().is_some_and(|p| p.backlog.is_none())
        };
        HostSet::of(members.iter().filter(is_running))
    }

    fn get_lowest_reported_round(&self) -> Round {
        let hosts = self.list_live_members().iter();
        hosts.map(|host| self.monitor.get_host(host).reported_round).min().unwrap_or(0)
    }

    fn has_history(&self, host: HostIndex, last_round: Round) -> bool {
        let disk = &self.hosts[host].disk;
        (1..=last_round).all(|round| {
            disk.read_record(round).is_some_and(|final_record| {
                let mut entries = final_record.record.entries.iter();
                entries
                    .all(|entry| disk.read_transaction(round, entry.header.compute_id()).is_some())
            })
        })
    }

    /// Returns whether boot `boot_count` of `index` is running and healthy, and so owes responses.
    fn owes_responses(&self, index: HostIndex, boot_count: u32) -> bool {
        let host = &self.hosts[index];
        self.list_healthy_hosts().contains(index)
            && host.process.is_some()
            && boot_count == host.boot_count
    }

    fn describe_hosts(&self) -> String {
        let describe_host = |host: HostIndex| {
            let Some(status) = self.get_status(host) else { return format!("  {host}: down") };
            let phases: Vec<_> = status.active_rounds.iter().map(|round| round.phase).collect();
            format!(
                "  {host}: recovering {}, final {}, reported {}, backfilled {}, lost {}, {}",
                status.is_recovering,
                status.final_round,
                status.reported_round,
                status.backfilled_round,
                self.monitor.get_host(host).lost_round,
                phases[0],
            )
        };
        let lines: Vec<_> =
            self.setup.list_correct_validators().iter().map(describe_host).collect();
        lines.join("\n")
    }
}
