//! `zkpot-bench host`: one host's share of a run.
//!
//! The hosts and the load generator never control each other. Each derives the same genesis and
//! the same faults from the workload and the options, and follows its own clock.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::sync::mpsc;

use anyhow::{Context, ensure};
use clap::Args;
use serde::Serialize;
use tokio::runtime::Builder;
use zkpot_devnet::{Layout, Supervisor};
use zkpot_node::run_until_signal;
use zkpot_output::Output;

use super::options::{ClusterOptions, WorkloadOptions};
use crate::clock::{SECOND_US, get_duration_until};
use crate::faults::{FaultPlan, Injector, create_launcher};
use crate::placement::Placement;
use crate::run::get_heal_offset_us;
use crate::sampling::{Sampler, serve_usage};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    workload: WorkloadOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// This host's index in --hosts, from 0.
    #[arg(long, value_name = "INDEX")]
    host_index: usize,
    /// Where to write the validators' files. After a restart of the host, the run resumes on them.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// The address that the validators listen on.
    #[arg(long, value_name = "IP", default_value_t = Ipv4Addr::UNSPECIFIED.into())]
    listen_address: IpAddr,
    /// How long the validators serve the final reads after the faults have ended.
    #[arg(long, value_name = "S", default_value_t = 180)]
    linger_seconds: u16,
}

#[derive(Serialize)]
struct Report {
    /// Indexed by validator.
    usage: BTreeMap<usize, UsageReport>,
    exits: Vec<String>,
}

#[derive(Serialize)]
struct UsageReport {
    cpu_seconds: f64,
    peak_rss_mib: f64,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<bool> {
        let scenario = self.workload.load_scenario(None)?;
        let placement = self.cluster.place_validators(&scenario)?;
        let Placement { genesis, validators } = &placement;
        let (host_index, host_count) = (self.host_index, self.cluster.hosts.len());
        ensure!(host_index < host_count, "--host-index is {host_index}, expected 0..{host_count}");
        let indexes = (host_index..validators.len()).step_by(host_count);
        let layout = Layout::new(&self.directory).share_machine(indexes.len());
        placement.write_files(&scenario, &layout, indexes.clone(), self.listen_address)?;

        let heal_us = (genesis.timing.start_time_ms * 1000)
            .saturating_add_signed(get_heal_offset_us(&scenario.workload));
        let end_us = heal_us + u64::from(self.linger_seconds) * SECOND_US;
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (stop_sender, stop_receiver) = mpsc::channel();
        let lifetime = runtime.spawn(run_until_signal(async move {
            tokio::time::sleep(get_duration_until(end_us)).await;
            // A signal drops this future, and so the sender too.
            drop(stop_sender);
        }));
        let mut supervisor = Supervisor::new(layout, create_launcher(&scenario.workload)?)?;
        let plan = FaultPlan::start(&runtime, &scenario, genesis);
        let sampler = Sampler::start(false);
        let mut injector =
            Injector::start_validators(plan, &mut supervisor, indexes, sampler.clone(), None)?;
        let address = (self.listen_address, self.cluster.get_usage_port());
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address:?}"))?;
        serve_usage(sampler.clone(), listener);
        injector.inject_faults(&mut supervisor, heal_us, &stop_receiver)?;
        runtime.block_on(lifetime)??;
        let usages = sampler.collect_usage().validators;
        let usage = usages.iter().map(|(&index, usage)| {
            let (cpu_seconds, peak_rss_mib) = (usage.get_cpu_seconds(), usage.peak_rss_mib);
            (index, UsageReport { cpu_seconds, peak_rss_mib })
        });
        let report = Report { usage: usage.collect(), exits: injector.finish(&mut supervisor)? };
        output.print_report(&report)?;
        Ok(report.exits.is_empty())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, UsageReport { cpu_seconds, peak_rss_mib }) in &self.usage {
            writeln!(
                formatter,
                "validator {index}: cpu_seconds {cpu_seconds:.1}, peak_rss_mib {peak_rss_mib:.1}"
            )?;
        }
        self.exits.iter().try_for_each(|exit| writeln!(formatter, "{exit}"))
    }
}
