//! The execution of a scenario's actions.

use rand::RngExt;
use zkpot_consensus::{DataOrigin, Event, MemoryStorage};

use super::{Cluster, Input};
use crate::consortium::HOLDOUT_DIGEST;
use crate::{
    Action, Counter, Crash, CrashTrigger, DiskFault, HostIndex, HostSet, LinkRule, Violation,
};

impl Cluster {
    /// Has the operator of the stopped host `index` confirm the last reported round (rule R9).
    pub fn confirm_ledger(&mut self, index: HostIndex) {
        self.hosts[index].disk_origin = DataOrigin::Confirmed;
        self.hosts[index].confirmed_round = self.monitor.get_highest_reported_round();
    }

    pub(super) fn execute_action(&mut self, action: Action) -> Result<(), Violation> {
        self.write_trace(format_args!("action {action:?}"));
        let now_ms = self.get_time_ms();
        let all_hosts = HostSet::of(0..self.hosts.len());
        let list_hosts = |hosts: HostSet| (hosts & all_hosts).iter();
        match action {
            Action::StartBank(submission) => self.start_bank_process(submission)?,
            Action::StartBatch(submissions) => self.start_batch(submissions)?,
            Action::DisturbBankLinks(hosts) => {
                list_hosts(hosts)
                    .for_each(|index| self.hosts[index].has_unstable_bank_links = true);
            }
            Action::ReleaseHoldout(hosts) => {
                list_hosts(hosts).try_for_each(|i| self.store_holdout(i))?
            }
            Action::DisturbLinks(rule, duration_ms) => {
                self.network.add_rule(rule, now_ms, duration_ms);
            }
            Action::Isolate(hosts, duration_ms) => {
                self.partition = Some((hosts & all_hosts, now_ms..now_ms + duration_ms));
                let others = HostSet::ALL - hosts;
                self.network.add_rule(LinkRule::cut_links(hosts, others), now_ms, duration_ms);
                self.network.add_rule(LinkRule::cut_links(others, hosts), now_ms, duration_ms);
            }
            Action::RepairLinks => self.repair_links(),
            Action::Crash(hosts, crash) => {
                list_hosts(hosts).try_for_each(|index| self.arm_crash(index, crash))?;
            }
            Action::Restart(hosts) => list_hosts(hosts).try_for_each(|i| self.start_process(i))?,
            Action::Pause(hosts, duration_ms) => {
                list_hosts(hosts).for_each(|index| self.pause_process(index));
                self.schedule_action(now_ms + duration_ms, Action::Resume(hosts));
            }
            Action::Resume(hosts) => list_hosts(hosts).try_for_each(|i| self.resume_process(i))?,
            Action::SnapshotDisks(hosts) => {
                for index in list_hosts(hosts) {
                    self.hosts[index].snapshot = self.hosts[index].disk.clone();
                }
            }
            Action::SlowDisks(hosts, delay_ms) => {
                list_hosts(hosts).for_each(|index| self.hosts[index].max_disk_delay_ms = delay_ms);
            }
            Action::SlowReads(hosts, delay_ms) => {
                list_hosts(hosts).for_each(|index| self.hosts[index].read_delay_ms = delay_ms);
            }
            Action::SlowVerifiers(hosts, cost_ms) => {
                list_hosts(hosts).for_each(|i| self.hosts[i].verification_cost_ms = cost_ms);
            }
            Action::SlowApis(hosts, cost_ms) => {
                list_hosts(hosts).for_each(|i| self.hosts[i].api_cost_ms = cost_ms);
            }
            Action::SlowRelays(hosts, cost_ms) => {
                list_hosts(hosts).for_each(|i| self.hosts[i].relay_cost_ms = cost_ms);
            }
            Action::FailVerifiers(hosts, is_failing) => {
                list_hosts(hosts).for_each(|i| self.hosts[i].is_verifier_failing = is_failing);
            }
            Action::SetClocks(hosts, offset_ms) => {
                for index in list_hosts(hosts) {
                    let jump_ms = self.hosts[index].clock_offset_ms.abs_diff(offset_ms);
                    self.monitor.coverage.increment_if(Counter::ClockJump, jump_ms > 1_000);
                    self.monitor.observe_clock_offset(index, offset_ms);
                    self.hosts[index].clock_offset_ms = offset_ms;
                    let (min_ms, max_ms) = &mut self.hosts[index].clock_offset_range_ms;
                    (*min_ms, *max_ms) = (offset_ms.min(*min_ms), offset_ms.max(*max_ms));
                }
            }
            Action::AssignTwinPeers(hosts) => {
                self.links.twin_peers = hosts;
                self.update_links();
            }
            Action::DeclareHealthy(hosts) => {
                let mut since_ms = self.latest_input_ms.max(now_ms);
                if list_hosts(hosts).any(|index| self.hosts[index].has_clock_jumped()) {
                    since_ms += self.setup.parameters.clock_jump_delay.as_millis() as u64;
                }
                self.healthy = Some((hosts & all_hosts, since_ms));
            }
        }
        Ok(())
    }

    pub(super) fn fire_armed_crash(&mut self, index: HostIndex) -> Result<(), Violation> {
        let Some(crash) = self.hosts[index].armed_crash.take() else { return Ok(()) };
        self.write_trace(format_args!("{index} crashes"));
        let process = self.hosts[index].process.as_ref();
        if process.is_some_and(|process| process.outstanding_batch.is_some()) {
            if self.random.random_bool(0.3) {
                self.complete_write(index)?;
                self.monitor.coverage.increment(Counter::UnreportedWriteKept);
            } else {
                self.monitor.coverage.increment(Counter::UnsyncedWriteLost);
            }
        }
        if self.get_status(index).is_some_and(|status| !status.is_recovering && !status.is_restored)
        {
            self.hosts[index].disk_origin = DataOrigin::Original;
        }
        if crash.disk_fault != DiskFault::None && self.may_lose_disk(index) {
            self.replace_disk(index, crash.disk_fault);
        }
        self.hosts[index].process = None;
        self.monitor.coverage.increment(Counter::Crash);
        self.update_links();
        self.reset_bank_connections(index);
        let restart = Action::Restart(HostSet::of([index]));
        self.schedule_action(self.get_time_ms() + crash.downtime_ms, restart);
        Ok(())
    }

    fn arm_crash(&mut self, index: HostIndex, crash: Crash) -> Result<(), Violation> {
        self.hosts[index].armed_crash = Some(crash);
        if crash.trigger == CrashTrigger::Immediate { self.fire_armed_crash(index) } else { Ok(()) }
    }

    /// A validator that has lost its disk counts as faulty until it has recovered, holds every
    /// proof again, and the rounds in which it had signed are reported.
    fn may_lose_disk(&mut self, index: HostIndex) -> bool {
        for other in 0..self.hosts.len() {
            let lost_round = self.monitor.get_host(other).lost_round;
            if self.hosts[other].is_rebuilding
                && self.monitor.get_highest_reported_round() >= lost_round
                && let Some(status) = self.get_status(other)
            {
                self.hosts[other].is_rebuilding =
                    status.is_recovering || status.backfilled_round < lost_round;
            }
        }
        let host = &self.hosts[index];
        let rebuilding_count = self.hosts.iter().filter(|other| other.is_rebuilding).count();
        host.is_byzantine || host.is_rebuilding || rebuilding_count < self.setup.max_disk_loss_count
    }

    fn replace_disk(&mut self, index: HostIndex, fault: DiskFault) {
        self.write_trace(format_args!("{index} loses its disk: {fault:?}"));
        let host = &mut self.hosts[index];
        if fault == DiskFault::Wipe {
            host.disk = MemoryStorage::new(self.genesis.clone());
            self.monitor.coverage.increment(Counter::DiskWiped);
        } else {
            host.disk = host.snapshot.clone();
            self.monitor.coverage.increment(Counter::DiskRolledBack);
        }
        if fault != DiskFault::RollBack {
            host.disk_origin = DataOrigin::Restored;
        }
        host.is_rebuilding = !host.is_byzantine;
        self.monitor.observe_disk_loss(index, host.disk.load_state().ledger.get_round());
        if std::mem::take(&mut host.has_holdout_rows) {
            let fetched_at_ms = self.get_time_ms() + self.random.random_range(0..5_000);
            self.schedule_action(fetched_at_ms, Action::ReleaseHoldout(HostSet::of([index])));
        }
    }

    fn store_holdout(&mut self, index: HostIndex) -> Result<(), Violation> {
        if std::mem::replace(&mut self.hosts[index].has_holdout_rows, true) {
            return Ok(());
        }
        let input = Input::Event(Box::new(Event::BenchmarkAvailable(HOLDOUT_DIGEST)));
        self.deliver(index, self.hosts[index].boot_count, input)
    }

    fn pause_process(&mut self, index: HostIndex) {
        if let Some(process) = &mut self.hosts[index].process {
            process.backlog.get_or_insert_default();
            self.monitor.coverage.increment(Counter::Pause);
        }
    }

    /// Hands over the whole backlog before it executes any effect, as a busy host does.
    fn resume_process(&mut self, index: HostIndex) -> Result<(), Violation> {
        let process = self.hosts[index].process.as_mut();
        let Some(backlog) = process.and_then(|process| process.backlog.take()) else {
            return Ok(());
        };
        self.hosts[index].resumed_at_ms = self.get_time_ms();
        backlog.into_iter().try_for_each(|input| self.handle_input(index, input))?;
        self.execute_effects(index)
    }
}
