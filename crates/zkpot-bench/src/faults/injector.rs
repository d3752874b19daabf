//! Applies a fault plan to the validator processes of this machine.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;
use std::{fs, thread};

use anyhow::Context;
use zkpot_devnet::{Launcher, Supervisor};
use zkpot_history::{Fault, FaultEffect, TimeRange};
use zkpot_ledger::Round;

use super::FaultPlan;
use super::cpu_quota::CpuQuota;
use crate::clock::{get_duration_until, get_time_us};
use crate::network::Switch;
use crate::sampling::Sampler;
use crate::validator::Conditions;
use crate::workload::{FaultKind, Workload};

const KILLING_KINDS: [FaultKind; 3] = [FaultKind::Kill, FaultKind::Wipe, FaultKind::Rollback];
/// SIGSTOP is asynchronous, so a copy of the data directory waits this long after it.
const STOP_DELAY: Duration = Duration::from_millis(20);

/// Returns the command that runs this executable as a validator of `workload`.
pub fn create_launcher(workload: &Workload) -> anyhow::Result<Launcher> {
    let mut launcher = Launcher::new(std::env::current_exe()?);
    if workload.faults.iter().any(|fault| fault.kind == FaultKind::Byzantine) {
        launcher.arguments.insert(1, "--may-be-byzantine".into());
    }
    Ok(launcher)
}

/// A fault as it happened.
#[derive(Clone, Debug)]
pub struct InjectedFault {
    pub kind: FaultKind,
    pub round: Round,
    pub fault: Fault,
}

/// Steps at the same time run in this order, except that a fault never ends before it starts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Snapshot,
    Start,
    End,
}

#[derive(Default)]
struct ProcessState {
    is_paused: bool,
    /// A paused process has none, because the quota would resume it.
    cpu_quota: Option<CpuQuota>,
    sent_conditions: Option<Conditions>,
}

/// Owns the state of the local processes while a workload runs.
pub struct Injector<'a> {
    plan: FaultPlan<'a>,
    /// Indexed by process index. Validators on other hosts are absent.
    processes: BTreeMap<usize, ProcessState>,
    sampler: Sampler,
    switch: Option<Arc<Switch>>,
    /// Indexed by position in the plan.
    faults: BTreeMap<usize, InjectedFault>,
    /// The validators that ended by themselves.
    exits: Vec<String>,
}

impl<'a> Injector<'a> {
    /// Starts the validators in `process_indexes`, in the namespaces of `switch` if there is one.
    pub fn start_validators(
        plan: FaultPlan<'a>,
        supervisor: &mut Supervisor,
        process_indexes: impl IntoIterator<Item = usize>,
        sampler: Sampler,
        switch: Option<Arc<Switch>>,
    ) -> anyhow::Result<Self> {
        let processes = process_indexes.into_iter().map(|index| (index, ProcessState::default()));
        let mut injector = Self {
            plan,
            processes: processes.collect(),
            sampler,
            switch,
            faults: BTreeMap::new(),
            exits: Vec::new(),
        };
        injector.reconcile_processes(supervisor)?;
        Ok(injector)
    }

    /// Runs the plan until `heal_us`, or until `heal` disconnects. Then it ends every fault.
    pub fn inject_faults(
        &mut self,
        supervisor: &mut Supervisor,
        heal_us: u64,
        heal: &Receiver<()>,
    ) -> anyhow::Result<()> {
        let mut steps = Vec::new();
        // A host that restarts during a run does not repeat the faults that are over.
        let faults = self.plan.faults.iter().enumerate();
        for (index, fault) in faults.filter(|(_, fault)| fault.end_us > get_time_us()) {
            steps.extend(fault.snapshot_us.map(|time_us| (time_us, index, Step::Snapshot)));
            steps.extend([(fault.start_us, index, Step::Start), (fault.end_us, index, Step::End)]);
        }
        steps.sort();
        for (time_us, index, step) in steps {
            if !wait_until(time_us.min(heal_us), heal) || time_us >= heal_us {
                break;
            }
            match step {
                Step::Snapshot => self.copy_data_directories(supervisor, index)?,
                Step::Start => self.start_fault(supervisor, index)?,
                Step::End => self.end_fault(supervisor, index)?,
            }
        }
        wait_until(heal_us, heal);
        (0..self.plan.faults.len()).try_for_each(|index| self.end_fault(supervisor, index))
    }

    pub fn list_faults(&self) -> Vec<InjectedFault> {
        self.faults.values().cloned().collect()
    }

    /// Kills the validators. Returns the errors of those that had ended by themselves.
    pub fn finish(mut self, supervisor: &mut Supervisor) -> anyhow::Result<Vec<String>> {
        self.kill_validators(supervisor, &Vec::from_iter(self.processes.keys().copied()))?;
        Ok(self.exits)
    }

    fn start_fault(&mut self, supervisor: &mut Supervisor, index: usize) -> anyhow::Result<()> {
        let validators = self.plan.select_targets(index);
        let planned = &mut self.plan.faults[index];
        planned.is_active = true;
        let (kind, round) = (planned.spec.kind, planned.spec.round);
        eprintln!("round {round}: {kind} of validators {validators:?}");
        let time = TimeRange { start_us: get_time_us(), end_us: u64::MAX };
        let clock_offset_ms = planned.spec.get_clock_offset_ms();
        let effect = classify_fault(kind);
        let fault = Fault { effect, validators: validators.clone(), time, clock_offset_ms };
        self.faults.insert(index, InjectedFault { kind, round, fault });
        self.reconcile_processes(supervisor)?;
        for target in validators.into_iter().filter(|index| self.processes.contains_key(index)) {
            if matches!(kind, FaultKind::Wipe | FaultKind::Rollback) {
                supervisor.wipe_validator(target)?;
            }
            let data_directory = supervisor.get_layout().get_data_directory(target);
            let snapshot_directory = get_snapshot_directory(&data_directory, index);
            if snapshot_directory.exists() {
                fs::rename(snapshot_directory, data_directory)?;
            }
        }
        Ok(())
    }

    fn end_fault(&mut self, supervisor: &mut Supervisor, index: usize) -> anyhow::Result<()> {
        if std::mem::take(&mut self.plan.faults[index].is_active) {
            let end_us = get_time_us();
            self.faults.entry(index).and_modify(|entry| entry.fault.time.end_us = end_us);
            self.reconcile_processes(supervisor)?;
        }
        Ok(())
    }

    /// Brings every process into the state that the active faults require.
    fn reconcile_processes(&mut self, supervisor: &mut Supervisor) -> anyhow::Result<()> {
        let (killed, live): (Vec<_>, Vec<_>) = self
            .processes
            .keys()
            .partition(|index| self.plan.has_active_fault(**index, &KILLING_KINDS));
        self.kill_validators(supervisor, &killed)?;
        for index in live {
            let process = self.processes.entry(index).or_default();
            if supervisor.get_process_id(index).is_none() {
                supervisor.start_validator(index)?;
                *process = ProcessState::default();
            }
            let process_id = supervisor.get_process_id(index).expect("it has been started");
            self.sampler.set_validator_process(index, Some(process_id));
            let is_paused = self.plan.has_active_fault(index, &[FaultKind::Pause]);
            let percent = self.plan.find_cpu_quota(index).filter(|_| !is_paused);
            process.cpu_quota.take_if(|quota| Some(quota.percent) != percent);
            match (std::mem::replace(&mut process.is_paused, is_paused), is_paused) {
                (false, true) => supervisor.pause_validator(index)?,
                (true, false) => supervisor.resume_validator(index)?,
                _ => {}
            }
            let mut conditions = self.plan.compute_conditions(index);
            if let Some(switch) = &self.switch {
                switch.set_peer_links(index, self.plan.compute_links(index));
                conditions.network_namespace = Some(switch.get_namespace_path(Some(index)));
            }
            // A paused process does not read, so a write to it could block.
            let conditions = Some(conditions);
            if !is_paused && conditions != process.sent_conditions {
                let line = serde_json::to_string(&conditions)? + "\n";
                let input = supervisor.get_standard_input(index).context("the input is piped")?;
                // This fails only if the process has ended, which the next check reports.
                let _ = input.write_all(line.as_bytes());
                process.sent_conditions = conditions;
            }
            if let (None, Some(percent)) = (&process.cpu_quota, percent) {
                process.cpu_quota = Some(CpuQuota::start(process_id, percent)?);
            }
        }
        Ok(())
    }

    fn kill_validators(
        &mut self,
        supervisor: &mut Supervisor,
        indexes: &[usize],
    ) -> anyhow::Result<()> {
        while let Err(error) = supervisor.check_processes() {
            self.exits.push(error.to_string());
        }
        for &index in indexes {
            self.processes.entry(index).or_default().cpu_quota = None;
            self.sampler.set_validator_process(index, None);
        }
        Ok(supervisor.kill_validators(indexes)?)
    }

    /// Copies each target's data directory while it is paused, which is what a crash would leave.
    fn copy_data_directories(
        &mut self,
        supervisor: &mut Supervisor,
        index: usize,
    ) -> anyhow::Result<()> {
        for target in self.plan.select_targets(index) {
            let Some(process) = self.processes.get_mut(&target) else { continue };
            process.cpu_quota = None;
            let is_running = !process.is_paused && supervisor.get_process_id(target).is_some();
            if is_running {
                supervisor.pause_validator(target)?;
                thread::sleep(STOP_DELAY);
            }
            let source = supervisor.get_layout().get_data_directory(target);
            if source.exists() {
                copy_directory(&source, &get_snapshot_directory(&source, index))
                    .with_context(|| format!("cannot copy {}", source.display()))?;
            }
            if is_running {
                supervisor.resume_validator(target)?;
            }
        }
        self.reconcile_processes(supervisor)
    }
}

/// Sleeps until `time_us`. Returns false if `heal` disconnects first.
fn wait_until(time_us: u64, heal: &Receiver<()>) -> bool {
    heal.recv_timeout(get_duration_until(time_us)) == Err(RecvTimeoutError::Timeout)
}

fn classify_fault(kind: FaultKind) -> FaultEffect {
    use FaultKind::*;
    match kind {
        // A bank cannot tell an isolated validator from a paused one.
        Kill | Pause | Wipe | Rollback | Isolate => FaultEffect::Stopped,
        Partition | CutInbound | CutOutbound => FaultEffect::Partitioned,
        Slow | CpuQuota | PacketLoss => FaultEffect::Degraded,
        ClockSkew => FaultEffect::ClockSkew,
        Byzantine => FaultEffect::Byzantine,
    }
}

fn get_snapshot_directory(data_directory: &Path, fault_index: usize) -> PathBuf {
    data_directory.with_file_name(format!("snapshot-{fault_index}"))
}

fn copy_directory(source: &Path, destination: &Path) -> std::io::Result<()> {
    fs::create_dir_all(destination)?;
    source.read_dir()?.try_for_each(|entry| {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)
        } else {
            fs::copy(entry.path(), target).map(drop)
        }
    })
}
