//! One run of a workload: load, faults and observation at once, then the final reads.

mod agent;
mod backfill;
mod collector;
mod direct_requests;
mod downloads;
mod flood;
mod governance;
mod holdouts;
mod load;
mod membership;
mod observations;
mod observer;
mod round_figures;
mod senders;
mod session;
mod shard;
mod summary;
mod trace;
mod transfers;

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use zkpot_devnet::Supervisor;
use zkpot_history::History;
use zkpot_node::run_until_signal;

pub use self::agent::get_agent_count;
pub use self::collector::{Collector, Destination, ResultSender, RunIdentity};
pub use self::load::{LoadRecord, Measurement};
use self::observations::{fetch_host_usages, gather_observations};
pub use self::observer::list_unready_validators;
pub use self::session::Session;
pub use self::shard::{encode_shard, run_shard};
use self::summary::write_row;
pub use self::summary::{Summary, write_violations};
pub use self::trace::write_trace;
use crate::breakdown::Observations;
use crate::clock::{SECOND_US, compute_interval_ms, get_duration_until, get_time_us};
use crate::faults::{InjectedFault, Injector};
use crate::requests::{Load, Request};
use crate::sampling::{MachineUsage, ProcessUsage};
use crate::workload::Workload;

/// How long a fault may outlast the last round, or the start of the last fault.
const MAX_FAULT_OVERHANG_SECONDS: f64 = 30.0;
/// How long after the end of all faults every validator must report the last round.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

/// The evidence of one run.
pub struct RunRecord {
    pub history: History,
    pub load: LoadRecord,
    pub faults: Vec<InjectedFault>,
    /// They end before the final reads.
    pub observations: Observations,
    /// The samples of the validators' machines at the end, by name.
    pub hosts: BTreeMap<String, MachineUsage>,
}

impl RunRecord {
    /// Iterates over the process indexes of the validators, with their usage.
    pub fn iterate_validator_usages(
        &self,
    ) -> impl Iterator<Item = (&usize, &ProcessUsage)> + Clone {
        self.hosts.values().flat_map(|host| &host.validators)
    }
}

/// Returns the offset from the opening of round 1 at which the validators must be ready.
pub fn get_start_offset_us(workload: &Workload) -> i64 {
    agent::get_start_offsets_us(workload)
        .map_or_else(|| get_first_event_offset_us(workload), |offsets_us| offsets_us.start)
}

fn get_first_event_offset_us(workload: &Workload) -> i64 {
    let flood = workload.connection_flood.map(|flood| (1, flood.from));
    let first_round = workload.holdout.filter(|holdout| !holdout.has_submissions(1));
    let first_round = first_round.map_or(1, |holdout| holdout.first_round);
    let arrivals = workload.arrivals.iter().map(|arrival| (first_round, arrival.from));
    let traffic = workload.traffic.iter().map(|traffic| (first_round, traffic.from));
    let faults = workload.faults.iter().map(|fault| (fault.round, fault.at));
    let changes = workload.changes.iter().map(|change| (change.round, change.at));
    let changes = changes.chain(workload.membership.map(|membership| (1, membership.at)));
    let registrations = workload.holdout.map(|holdout| {
        (holdout.get_cutoff_round(), -holdout.lead_seconds.unwrap_or(workload.round_seconds))
    });
    let times =
        arrivals.chain(traffic).chain(faults).chain(changes).chain(registrations).chain(flood);
    times.map(|(round, seconds)| workload.get_offset_us(round, seconds)).min().unwrap_or(0)
}

/// Returns the offset from the opening of round 1 at which every fault ends at the latest.
pub fn get_heal_offset_us(workload: &Workload) -> i64 {
    let starts = workload.faults.iter().map(|fault| (fault.round, fault.at));
    let times = starts.chain([(workload.last_round, 0.0)]);
    let offsets =
        times.map(|(round, at)| workload.get_offset_us(round, at + MAX_FAULT_OVERHANG_SECONDS));
    offsets.max().unwrap_or(0)
}

/// Sends `load` while `injector` runs. Its validators are killed before this returns. The
/// observations go to `handle_observations` before the final reads, which can take minutes.
pub fn execute_workload(
    runtime: &Runtime,
    session: &Arc<Session>,
    Load { requests, verification_seconds }: Load,
    collector: Option<&Collector>,
    (mut injector, supervisor): (Injector, &mut Supervisor),
    handle_observations: impl FnOnce(&Observations),
) -> anyhow::Result<RunRecord> {
    check_start_time(session)?;
    let _observers = runtime.block_on(async { spawn_observers(session, collector.cloned()) });
    let heal_us = session.get_time_us(get_heal_offset_us(&session.scenario.workload));
    let (heal_sender, heal_receiver) = mpsc::channel();
    let mut load = thread::scope(|scope| {
        let (injector, supervisor) = (&mut injector, &mut *supervisor);
        let injection =
            scope.spawn(move || injector.inject_faults(supervisor, heal_us, &heal_receiver));
        let result = run_stage(runtime, drive_clients(session, requests, heal_us, heal_sender));
        injection.join().expect("the injector panicked").context("cannot inject a fault")?;
        result?
    })?;
    let faults = injector.list_faults();
    session.lock_history().faults.extend(faults.iter().map(|entry| entry.fault.clone()));
    let observations = run_stage(runtime, async {
        if let Some(collector) = collector {
            shard::merge_shards(session, collector, &mut load).await;
        }
        // The checker reports any validator that is still behind after the timeout.
        let recovery = observer::wait_for_last_round(session, observer::Coverage::All);
        let _ = tokio::time::timeout(RECOVERY_TIMEOUT, recovery).await;
        session.drop_agents();
        gather_observations(session, &load, &faults, verification_seconds).await
    })?;
    handle_observations(&observations);
    run_stage(runtime, observer::read_whole_ledger(session))??;
    let mut hosts = observations.hosts.clone();
    hosts.extend(run_stage(runtime, fetch_host_usages(session))?);
    let mut history = session.lock_history().clone();
    history.failures.extend(injector.finish(supervisor)?);
    Ok(RunRecord { history, load, faults, observations, hosts })
}

fn run_stage<T>(runtime: &Runtime, stage: impl Future<Output = T>) -> anyhow::Result<T> {
    runtime.block_on(run_until_signal(stage))?.context("interrupted")
}

fn check_start_time(session: &Session) -> anyhow::Result<()> {
    let first_us = session.get_time_us(get_start_offset_us(&session.scenario.workload));
    let seconds = compute_interval_ms(get_time_us(), first_us) / 1000.0;
    ensure!(seconds > 0.0, "the first event was due {:.1} s before the run could start", -seconds);
    eprintln!("the first event is due in {seconds:.1} s");
    Ok(())
}

/// Dropping the result stops them.
fn spawn_observers(session: &Arc<Session>, collector: Option<Collector>) -> JoinSet<()> {
    let mut observers = JoinSet::new();
    observers.spawn(observer::follow_configurations(Arc::clone(session)));
    for validator in 0..session.validators.len() {
        observers.spawn(observer::follow_rounds(Arc::clone(session), validator));
        observers.spawn(observer::poll_latest_round(Arc::clone(session), validator));
    }
    if session.is_remote() {
        observers.spawn(report_readiness(Arc::clone(session), collector));
    }
    observers
}

/// Says who is missing at the first event, so that a run on many machines can be stopped early.
async fn report_readiness(session: Arc<Session>, collector: Option<Collector>) {
    let first_us = session.get_time_us(get_start_offset_us(&session.scenario.workload));
    tokio::time::sleep(get_duration_until(first_us)).await;
    let generators = collector.as_ref().map(Collector::list_absent_generators).unwrap_or_default();
    match (list_unready_validators(&session).await, generators) {
        (validators, generators) if validators.is_empty() && generators.is_empty() => {
            eprintln!("the load starts, and no validator or generator is missing");
        }
        (validators, generators) => eprintln!(
            "warning: the load starts without the validators {validators:?} and the generators {generators:?}"
        ),
    }
}

/// Dropping `heal_sender` ends all faults.
async fn drive_clients(
    session: &Arc<Session>,
    requests: Vec<Request>,
    heal_us: u64,
    heal_sender: mpsc::Sender<()>,
) -> anyhow::Result<LoadRecord> {
    let heal = async {
        let faults = session.scenario.workload.faults.iter();
        let last_step_us = faults
            .map(|fault| {
                session.get_round_time_us(fault.round, fault.at + fault.duration.unwrap_or(0.0))
            })
            .max();
        let wait = async {
            observer::wait_for_last_round(session, observer::Coverage::Any).await;
            // The extra second lets the other validators without a fault report the round.
            let end_us = last_step_us.unwrap_or(0).max(get_time_us()) + SECOND_US;
            tokio::time::sleep(get_duration_until(end_us)).await;
        };
        let _ = tokio::time::timeout(get_duration_until(heal_us), wait).await;
        let mut faults = session.scenario.workload.faults.iter();
        if session.is_remote() && faults.any(|fault| fault.duration.is_none()) {
            // Nothing can tell the other hosts to end their faults earlier.
            tokio::time::sleep(get_duration_until(heal_us)).await;
        }
        drop(heal_sender);
    };
    let (load, releases, changes, edits, ()) = tokio::join!(
        load::generate_load(session, requests),
        holdouts::release_holdouts(session),
        governance::submit_changes(session),
        membership::edit_members(session),
        heal,
    );
    releases.and(changes).and(edits).and(load)
}
