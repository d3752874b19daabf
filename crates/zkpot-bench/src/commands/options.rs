//! The options that several commands share.

use std::env;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::Args;

use crate::placement::Placement;
use crate::scenario::Scenario;
use crate::workload::{Links, Workload};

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
    /// The first port on each host. A validator uses two consecutive ports, and the host serves
    /// its samples on the port before this one.
    #[arg(long, value_name = "PORT", default_value_t = 7000, value_parser = clap::value_parser!(u16).range(2..))]
    first_port: u16,
}

impl ClusterOptions {
    pub fn get_usage_port(&self) -> u16 {
        self.first_port - 1
    }

    /// Returns the name of each host, and the address of its samples.
    pub fn list_usage_addresses(&self) -> Vec<(String, String)> {
        self.hosts
            .iter()
            .map(|host| (host.clone(), format!("{host}:{}", self.get_usage_port())))
            .collect()
    }

    pub fn place_validators(&self, scenario: &Scenario) -> anyhow::Result<Placement> {
        let start_time = self.start_time.context("--hosts and --start-time are required")?;
        ensure!(
            scenario.workload.links != Links::Tcp,
            "links = \"tcp\" is for one machine; on several, shape their network and set links = \"external\""
        );
        Placement::new(scenario, u64::from(start_time) * 1000, |index| {
            let port = usize::from(self.first_port) + 2 * (index / self.hosts.len());
            (self.hosts[index % self.hosts.len()].clone(), port)
        })
    }
}
