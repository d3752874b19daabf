//! `zkpot-bench run`.

use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::{ArgGroup, Args};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Runtime;
use zkpot_client::get_time_ms;
use zkpot_devnet::{ApiScheme, Devnet, Layout, Supervisor};
use zkpot_files::{Access, IfExists, write_atomically};
use zkpot_node::BurstAllocator;
use zkpot_output::Output;

use super::options::{CacheOptions, ClusterOptions, WorkloadOptions};
use crate::breakdown::Observations;
use crate::faults::{FaultPlan, Injector, create_launcher};
use crate::network::{Switch, enter_namespace, get_validator_address};
use crate::placement::Placement;
use crate::requests::{Load, Request, prepare_requests};
use crate::run::{
    Collector, Destination, ResultSender, RunIdentity, RunRecord, Session, Summary, encode_shard,
    execute_workload, get_agent_count, get_start_offset_us, list_unready_validators, run_shard,
    write_trace,
};
use crate::scenario::Scenario;
use crate::schedule::build_shard_schedule;
use crate::shard::Shard;
use crate::workload::{Connections, Links};

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
#[command(group = ArgGroup::new("destination"))]
pub struct Arguments {
    #[command(flatten)]
    workload: WorkloadOptions,
    /// Save what the clients sent and received, for `zkpot-bench check`.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Save the timing of every submission and its attempts, as JSON lines.
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Save the summary as JSON, whatever the format of the standard output is.
    #[arg(long, value_name = "FILE")]
    summary: Option<PathBuf>,
    /// Save the timings and samples before the final reads, for `zkpot-bench explain`.
    #[arg(long, value_name = "FILE")]
    observations: Option<PathBuf>,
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
    #[arg(long, value_name = "N", default_value_t = 1, requires_all = ["hosts", "destination"])]
    generator_count: usize,
    /// This load generator, from 0. Only generator 0 checks the run and prints its summary.
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    generator_index: usize,
    /// Where the other generators reach generator 0, to deliver their results.
    #[arg(long, value_name = "HOST:PORT", group = "destination")]
    generator_address: Option<String>,
    /// The address on which generator 0 listens at that port.
    #[arg(long, value_name = "IP", default_value_t = Ipv4Addr::UNSPECIFIED.into())]
    listen_address: IpAddr,
    /// Instead, a directory that they write their results to, and in which generator 0 waits for them.
    #[arg(long, value_name = "DIR", group = "destination")]
    generator_directory: Option<PathBuf>,
    #[command(flatten)]
    cache: CacheOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<bool> {
        for path in
            [&self.history, &self.trace, &self.summary, &self.observations].into_iter().flatten()
        {
            // Find out before the run whether its results can be saved.
            tempfile::tempfile_in(std::path::absolute(path)?.with_file_name(""))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        let (index, count) = (self.generator_index, self.generator_count);
        ensure!(index < count, "--generator-index is {index}, expected 0..{count}");
        let cache_directory = self.cache.get_directory()?;
        let scenario = self.workload.load_scenario(Some(&cache_directory))?;
        let (mut placement, mut collector) = (None, None);
        if !self.cluster.hosts.is_empty() {
            let genesis = &placement.insert(self.cluster.place_validators(&scenario)?).genesis;
            let identity = RunIdentity::new(genesis.get_hash(), self.get_shard());
            let address = self.generator_address.clone().map(Destination::Address);
            match address.or(self.generator_directory.clone().map(Destination::Directory)) {
                Some(destination) if index > 0 => {
                    let sender = ResultSender::start(destination, identity, index);
                    let placement = placement.expect("it was inserted");
                    return self.run_other_generator(
                        &scenario,
                        placement,
                        &cache_directory,
                        &sender,
                    );
                }
                Some(destination) => {
                    collector = Some(Collector::start(destination, identity, self.listen_address)?);
                }
                None => {}
            }
        }
        let load = self.prepare_load(&scenario, &cache_directory)?;

        // The temporary directory of the system may be in memory, where fsync costs nothing.
        let temporary = tempfile::Builder::new().prefix("run-").tempdir_in(&cache_directory)?;
        let layout = Layout::new(self.directory.as_deref().unwrap_or(temporary.path()));
        let runner = Runner { arguments: &self, scenario: &scenario, load, collector };
        let record = match placement {
            Some(placement) => runner.run_remotely(layout, placement)?,
            None if scenario.workload.links == Links::Tcp => runner.run_in_namespaces(layout)?,
            None => runner.run_on_loopback(layout)?,
        };

        let summary = Summary::new(&scenario, &record);
        output.print_report(&summary)?;
        if let Some(path) = &self.summary {
            write_atomically(
                path,
                &serde_json::to_vec(&summary)?,
                Access::Public,
                IfExists::Replace,
            )?;
        }
        self.history.iter().try_for_each(|path| record.history.write_file(path))?;
        self.trace.iter().try_for_each(|path| write_trace(path, &record))?;
        let is_success = summary.has_passed(self.require_receipts);
        if !is_success && self.directory.is_none() {
            let directory = temporary.keep();
            record.history.write_file(&directory.join("history.json"))?;
            eprintln!("the history and the validators' files are in {}", directory.display());
        }
        Ok(is_success)
    }

    fn get_shard(&self) -> Shard {
        Shard { index: self.generator_index, count: self.generator_count }
    }

    /// Obtains this generator's requests, and the descriptors and memory to send them.
    fn prepare_load(&self, scenario: &Scenario, cache_directory: &Path) -> anyhow::Result<Load> {
        // Each bank has its own connections. A system may refuse, and its limit may still suffice.
        let limit = getrlimit(Resource::Nofile);
        let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        check_descriptor_limit(scenario, self.get_shard())?;
        let schedule = build_shard_schedule(scenario, self.get_shard());
        let load = prepare_requests(scenario, schedule, cache_directory)?;
        BurstAllocator::enable();
        BurstAllocator::prefault_heap(estimate_peak_memory(scenario, &load.requests));
        // This call grows the descriptor table before the burst.
        zkpot_node::raise_file_descriptor_limit();
        Ok(load)
    }

    fn create_session(
        &self,
        scenario: &Arc<Scenario>,
        placement: Placement,
        switch: Option<Arc<Switch>>,
    ) -> Arc<Session> {
        let hosts = self.cluster.list_usage_addresses();
        Arc::new(Session::new(Arc::clone(scenario), placement, hosts, self.get_shard(), switch))
    }

    /// Generator 0 also gets the error that ends this one.
    fn run_other_generator(
        &self,
        scenario: &Arc<Scenario>,
        placement: Placement,
        cache_directory: &Path,
        sender: &ResultSender,
    ) -> anyhow::Result<bool> {
        let result = self.prepare_load(scenario, cache_directory).and_then(|load| {
            let (runtime, session) =
                (Runtime::new()?, self.create_session(scenario, placement, None));
            runtime.block_on(run_shard(&session, load.requests))
        });
        result.iter().for_each(|_| eprintln!("the load has ended"));
        let delivery = sender.send_results(&encode_shard(&result));
        result.and(delivery).map(|()| true)
    }
}

/// Refuses a run whose lasting connections alone would use up the file descriptors.
fn check_descriptor_limit(
    Scenario { workload, topology, .. }: &Scenario,
    shard: Shard,
) -> anyhow::Result<()> {
    let bank_count = shard.iterate_agent_banks(topology, get_agent_count(workload)).count();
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

/// Sends `load` to validators on this machine or on other hosts, and records the run.
struct Runner<'a> {
    arguments: &'a Arguments,
    scenario: &'a Arc<Scenario>,
    load: Load,
    collector: Option<Collector>,
}

impl Runner<'_> {
    fn get_startup_time(&self) -> Duration {
        Duration::from_secs(self.arguments.startup_seconds.into())
    }

    /// Round 1 may have opened already, which skips its idle part.
    fn compute_start_time_ms(&self) -> u64 {
        (get_time_ms() + self.get_startup_time().as_millis() as u64)
            .saturating_add_signed(-get_start_offset_us(&self.scenario.workload) / 1000)
    }

    fn run_on_loopback(self, layout: Layout) -> anyhow::Result<RunRecord> {
        let Scenario { workload, consortium, .. } = &**self.scenario;
        let (mut consortium, launcher) = (consortium.clone(), create_launcher(workload)?);
        consortium.settings.timing.start_time_ms = self.compute_start_time_ms();
        let mut devnet =
            Devnet::create_without_clients(layout, &consortium, ApiScheme::Https, launcher)?;
        for index in workload.validator_count..workload.get_process_count() {
            devnet.add_validator(&self.scenario.get_validator_keys(index))?;
        }
        let (genesis, validators) =
            (Arc::clone(devnet.get_genesis()), devnet.get_validators().to_vec());
        self.run_workload(Placement { genesis, validators }, None, &mut devnet.supervisor)
    }

    fn run_in_namespaces(self, layout: Layout) -> anyhow::Result<RunRecord> {
        let switch = Switch::start(self.scenario)?;
        enter_namespace(&switch.get_namespace_path(None))?;
        let placement = Placement::new(self.scenario, self.compute_start_time_ms(), |index| {
            let (address, port) = get_validator_address(index);
            (address.to_string(), port)
        })?;
        let indexes = 0..placement.validators.len();
        let layout = layout.share_machine(self.scenario.workload.validator_count);
        placement.write_files(self.scenario, &layout, indexes, Ipv4Addr::UNSPECIFIED.into())?;
        let mut supervisor = Supervisor::new(layout, create_launcher(&self.scenario.workload)?)?;
        self.run_workload(placement, Some(switch), &mut supervisor)
    }

    /// Each host injects its own faults. The injector here has no process, and only logs the plan.
    fn run_remotely(self, layout: Layout, placement: Placement) -> anyhow::Result<RunRecord> {
        let mut supervisor = Supervisor::new(layout, create_launcher(&self.scenario.workload)?)?;
        self.run_workload(placement, None, &mut supervisor)
    }

    fn run_workload(
        self,
        placement: Placement,
        switch: Option<Arc<Switch>>,
        supervisor: &mut Supervisor,
    ) -> anyhow::Result<RunRecord> {
        let (runtime, startup_time) = (Runtime::new()?, self.get_startup_time());
        let session = self.arguments.create_session(self.scenario, placement, switch.clone());
        let plan = FaultPlan::start(&runtime, self.scenario, &session.genesis);
        let indexes = 0..if session.is_remote() { 0 } else { session.validators.len() };
        let injector =
            Injector::start_validators(plan, supervisor, indexes, session.sampler.clone(), switch)?;
        if !session.is_remote() {
            runtime.block_on(wait_until_ready(&session, supervisor, startup_time))?;
        }
        let save_observations = |observations: &Observations| {
            eprintln!("the load has ended; reading the whole ledger");
            if let Some(Err(error)) =
                self.arguments.observations.as_ref().map(|path| observations.write_file(path))
            {
                eprintln!("warning: {error:#}");
            }
        };
        let (collector, processes) = (self.collector.as_ref(), (injector, supervisor));
        let record = execute_workload(
            &runtime,
            &session,
            self.load,
            collector,
            processes,
            save_observations,
        );
        runtime.shutdown_background();
        record
    }
}

/// Fails at once if a validator exits.
async fn wait_until_ready(
    session: &Session,
    supervisor: &mut Supervisor,
    timeout: Duration,
) -> anyhow::Result<()> {
    let start_time = Instant::now();
    while let Some(&index) = list_unready_validators(session).await.first() {
        supervisor.check_processes()?;
        if start_time.elapsed() >= timeout {
            let log_path = supervisor.get_layout().get_log_path(index);
            bail!(
                "validator {index} is not ready after {timeout:?}; see {}, or raise --startup-seconds",
                log_path.display()
            );
        }
        tokio::time::sleep(READINESS_POLL_INTERVAL).await;
    }
    eprintln!("{} validators are ready", session.scenario.workload.validator_count);
    Ok(())
}
