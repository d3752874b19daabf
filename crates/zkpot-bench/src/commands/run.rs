//! `zkpot-bench run`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Runtime;
use zkpot_client::get_time_ms;
use zkpot_devnet::{ApiScheme, Devnet, Launcher, Layout, Supervisor};
use zkpot_node::BurstAllocator;
use zkpot_output::Output;

use super::options::{CacheOptions, ClusterOptions, WorkloadOptions};
use crate::faults::{FaultPlan, Injector, create_launcher};
use crate::requests::{Request, prepare_requests};
use crate::run::{
    RunRecord, Session, Shard, Summary, execute_workload, get_agent_count, get_start_offset_us,
    merge_shards, run_shard, write_trace,
};
use crate::scenario::Scenario;
use crate::schedule::build_shard_schedule;
use crate::workload::{Connections, Workload};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    workload: WorkloadOptions,
    /// Save what the clients sent and received, for `zkpot-bench check`.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Save the timing of every submission and its attempts, as JSON lines.
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Keep the validators' data and logs in this new directory. By default they are in the cache
    /// directory, and are deleted unless the run fails.
    #[arg(long, value_name = "DIR", conflicts_with = "hosts")]
    directory: Option<PathBuf>,
    /// Also fail if an on-time submission has no receipt.
    #[arg(long)]
    require_receipts: bool,
    /// The time from the validators' start until the workload's first event.
    #[arg(long, value_name = "S", default_value_t = 10)]
    startup_seconds: u16,
    /// Split the banks among this many load generators, each on its own machine.
    #[arg(long, value_name = "N", default_value_t = 1, requires_all = ["hosts", "generator_directory"])]
    generator_count: usize,
    /// This load generator, from 0. Only generator 0 checks the run and prints its summary.
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    generator_index: usize,
    /// Where the other generators write their results, and where generator 0 waits for them.
    #[arg(long, value_name = "DIR")]
    generator_directory: Option<PathBuf>,
    #[command(flatten)]
    cache: CacheOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<bool> {
        for path in self.history.iter().chain(&self.trace) {
            // Find out before the run whether its results can be saved.
            tempfile::tempfile_in(std::path::absolute(path)?.with_file_name(""))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        let (index, count) = (self.generator_index, self.generator_count);
        ensure!(index < count, "--generator-index is {index}, expected 0..{count}");
        let shard = Shard { index, count };
        let cache_directory = self.cache.get_directory()?;
        let scenario = self.workload.load_scenario(Some(&cache_directory))?;
        // Each bank has its own connections. A system may refuse, and its limit may still suffice.
        let limit = getrlimit(Resource::Nofile);
        let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        check_descriptor_limit(&scenario.workload, shard)?;
        let schedule = build_shard_schedule(&scenario, index, count);
        let requests = prepare_requests(&scenario, schedule, &cache_directory)?;
        BurstAllocator::enable();
        BurstAllocator::prefault_heap(estimate_peak_memory(&scenario, &requests));
        // This call grows the descriptor table before the burst.
        zkpot_node::raise_file_descriptor_limit();

        // The temporary directory of the system may be in memory, where fsync costs nothing.
        let temporary = tempfile::Builder::new().prefix("run-").tempdir_in(&cache_directory)?;
        let directory = self.directory.as_deref().unwrap_or(temporary.path());
        let runtime = Runtime::new()?;
        if let Some(directory) = self.generator_directory.as_ref().filter(|_| index > 0) {
            let session = self.create_remote_session(&scenario, shard)?;
            return runtime.block_on(run_shard(&session, requests, directory)).map(|()| true);
        }
        let (layout, launcher) = (Layout::new(directory), create_launcher(&scenario.workload)?);
        let runner = Runner { runtime: &runtime, scenario: &scenario, requests, layout, launcher };
        let mut record = if self.cluster.hosts.is_empty() {
            runner.run_locally(Duration::from_secs(self.startup_seconds.into()))?
        } else {
            runner.run_remotely(&self.create_remote_session(&scenario, shard)?)?
        };
        runtime.shutdown_background();
        for host in &self.cluster.hosts {
            let address = format!("{host}:{}", self.cluster.get_usage_port());
            if let Err(error) = record.injections.usage.fetch_entries(&address) {
                eprintln!("warning: {error:#}");
            }
        }
        if let Some(directory) = &self.generator_directory {
            merge_shards(&mut record, count, directory)?;
        }

        self.history.iter().try_for_each(|path| record.history.write_file(path))?;
        self.trace.iter().try_for_each(|path| write_trace(path, &record))?;
        let summary = Summary::new(&scenario, &record);
        let is_success = summary.has_passed(self.require_receipts);
        if !is_success && self.directory.is_none() {
            let directory = temporary.keep();
            record.history.write_file(&directory.join("history.json"))?;
            eprintln!("the history and the validators' files are in {}", directory.display());
        }
        output.print_report(&summary)?;
        Ok(is_success)
    }

    fn create_remote_session(
        &self,
        scenario: &Arc<Scenario>,
        shard: Shard,
    ) -> anyhow::Result<Arc<Session>> {
        let (genesis, validators) = self.cluster.assign_addresses(scenario)?;
        Ok(Arc::new(Session::new(Arc::clone(scenario), genesis, validators, true, shard)))
    }
}

/// Refuses a run whose lasting connections alone would use up the file descriptors.
fn check_descriptor_limit(workload: &Workload, shard: Shard) -> anyhow::Result<()> {
    let bank_count = shard.iterate_banks(get_agent_count(workload)).count();
    let connection_count = (bank_count * workload.validator_count) as u64;
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    ensure!(
        workload.connections == Connections::New || connection_count < limit,
        "{bank_count} connected banks need {connection_count} file descriptors, but the limit is \
         {limit}; raise it, or divide the banks with --generator-count"
    );
    Ok(())
}

/// Returns the bytes that the connections of the densest three seconds of `requests` can need.
fn estimate_peak_memory(scenario: &Scenario, requests: &[Request]) -> usize {
    const CONNECTION_LENGTH: usize = 80 << 10;
    const MAX_LENGTH: usize = 1 << 30;
    let submissions = requests.iter().filter(|request| request.transaction.is_some());
    let times: Vec<_> = submissions.map(|request| request.scheduled.offset_us).collect();
    let counts = (times.iter().enumerate())
        .map(|(index, start)| times[index..].partition_point(|time| time - start < 3_000_000));
    let connection_count = counts.max().unwrap_or(0) * scenario.workload.validator_count;
    MAX_LENGTH.min(connection_count * CONNECTION_LENGTH)
}

/// Sends `requests` to validators on this machine or on other hosts, and records the run.
struct Runner<'a> {
    runtime: &'a Runtime,
    scenario: &'a Arc<Scenario>,
    requests: Vec<Request>,
    layout: Layout,
    launcher: Launcher,
}

impl Runner<'_> {
    fn run_locally(self, startup_time: Duration) -> anyhow::Result<RunRecord> {
        let Self { runtime, scenario, requests, layout, launcher } = self;
        let workload = &scenario.workload;
        let mut consortium = scenario.consortium.clone();
        // Round 1 may have opened already, which skips its idle part.
        consortium.settings.timing.start_time_ms = (get_time_ms()
            + startup_time.as_millis() as u64)
            .saturating_add_signed(-get_start_offset_us(workload) / 1000);
        let mut devnet =
            Devnet::create_without_clients(layout, &consortium, ApiScheme::Https, launcher)?;
        for index in workload.validator_count..workload.get_process_count() {
            devnet.add_validator(&scenario.get_validator_keys(index))?;
        }
        let (genesis, validators) =
            (Arc::clone(devnet.get_genesis()), devnet.get_validators().to_vec());
        let plan = FaultPlan::start(runtime, scenario, &genesis);
        let injector =
            Injector::start_validators(plan, &mut devnet.supervisor, 0..validators.len())?;
        runtime.block_on(devnet.wait_until_ready(0..workload.validator_count, startup_time))?;
        eprintln!("{} validators are ready", workload.validator_count);
        let shard = Shard { index: 0, count: 1 };
        let session =
            Arc::new(Session::new(Arc::clone(scenario), genesis, validators, false, shard));
        execute_workload(runtime, &session, requests, injector, &mut devnet.supervisor)
    }

    /// Each host injects its own faults. The injector here has no process, and only logs the plan.
    fn run_remotely(self, session: &Arc<Session>) -> anyhow::Result<RunRecord> {
        let Self { runtime, scenario, requests, layout, launcher } = self;
        let mut supervisor = Supervisor::new(layout, launcher)?;
        let plan = FaultPlan::start(runtime, scenario, &session.genesis);
        let injector = Injector::start_validators(plan, &mut supervisor, [])?;
        execute_workload(runtime, session, requests, injector, &mut supervisor)
    }
}
