//! The options that several commands share.

use std::env;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::Args;
use zkpot_ledger::{Configuration, Settings, Timing, Validator};

use crate::scenario::Scenario;
use crate::workload::Workload;

#[derive(Args)]
pub struct WorkloadOptions {
    /// The workload file.
    workload: PathBuf,
    /// Replace the file's seed.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Replace a key of the file, such as `connections="connected"`. The value is TOML.
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = str::parse::<toml::Table>)]
    overrides: Vec<toml::Table>,
}

impl WorkloadOptions {
    pub fn load_scenario(&self, cache_directory: Option<&Path>) -> anyhow::Result<Arc<Scenario>> {
        let overrides = self.overrides.iter().flat_map(Clone::clone).collect();
        let mut workload = Workload::read_file(&self.workload, overrides)?;
        workload.seed = self.seed.unwrap_or(workload.seed);
        let mut scenario = Scenario::new(workload)?;
        scenario.model_directory = cache_directory.map(|directory| directory.join("models"));
        Ok(Arc::new(scenario))
    }
}

#[derive(Args)]
pub struct CacheOptions {
    /// Where models and proofs are kept [default: zkpot-bench in $XDG_CACHE_HOME or ~/.cache].
    #[arg(long, value_name = "DIR")]
    cache_directory: Option<PathBuf>,
}

impl CacheOptions {
    pub fn get_directory(&self) -> anyhow::Result<PathBuf> {
        let user_cache =
            env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
        let user_cache = user_cache.or_else(|| Some(env::home_dir()?.join(".cache")));
        let directory =
            self.cache_directory.clone().or(user_cache.map(|path| path.join("zkpot-bench")));
        directory.context("there is no home directory; pass --cache-directory")
    }
}

/// Where and when a workload runs on several hosts. Every host gets the same values.
#[derive(Args)]
pub struct ClusterOptions {
    /// The names or addresses of the validators' hosts. Validator I runs on host I modulo their
    /// number.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires = "start_time")]
    pub hosts: Vec<String>,
    /// When round 1 opens, in Unix seconds.
    #[arg(long, value_name = "S", requires = "hosts")]
    start_time: Option<u32>,
    /// The first port on each host. A validator uses two consecutive ports, and the host reports
    /// their CPU time on the port before this one.
    #[arg(long, value_name = "PORT", default_value_t = 7000, value_parser = clap::value_parser!(u16).range(2..))]
    first_port: u16,
}

impl ClusterOptions {
    pub fn get_usage_port(&self) -> u16 {
        self.first_port - 1
    }

    /// Returns the genesis, and all validators by process index.
    pub fn assign_addresses(
        &self,
        scenario: &Scenario,
    ) -> anyhow::Result<(Arc<Configuration>, Vec<Validator>)> {
        let start_time = self.start_time.context("--hosts and --start-time are required")?;
        let validators = (0..scenario.workload.get_process_count()).map(|index| {
            let host = &self.hosts[index % self.hosts.len()];
            let port = usize::from(self.first_port) + 2 * (index / self.hosts.len());
            ensure!(port < u16::MAX.into(), "--first-port {} is too high", self.first_port);
            Ok(Validator {
                peer_address: format!("{host}:{port}"),
                api_url: format!("https://{host}:{}", port + 1),
                ..scenario.get_validator_keys(index).describe_validator(index)
            })
        });
        let validators: Vec<_> = validators.collect::<Result<_, _>>()?;
        let settings = scenario.consortium.settings.clone();
        let settings = Settings {
            timing: Timing { start_time_ms: u64::from(start_time) * 1000, ..settings.timing },
            validators: validators[..scenario.workload.validator_count].to_vec(),
            ..settings
        };
        Ok((Arc::new(settings.try_into()?), validators))
    }
}
