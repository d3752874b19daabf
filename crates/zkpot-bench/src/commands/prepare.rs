//! `zkpot-bench prepare`.

use std::fmt;
use std::path::PathBuf;

use anyhow::ensure;
use clap::Args;
use serde::Serialize;
use zkpot_output::Output;

use super::options::{CacheOptions, WorkloadOptions};
use crate::proof_cache::obtain_proofs;
use crate::schedule::build_shard_schedule;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    workload: WorkloadOptions,
    #[command(flatten)]
    cache: CacheOptions,
    /// Split the proofs among this many machines, whose caches can then be copied into one.
    #[arg(long, value_name = "N", default_value_t = 1)]
    shard_count: usize,
    /// This machine's shard, from 0: the proofs that the load generator of that index sends.
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    shard_index: usize,
}

#[derive(Serialize)]
struct Report {
    proof_count: usize,
    cache_directory: PathBuf,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<bool> {
        let Self { shard_count, shard_index, .. } = self;
        ensure!(
            shard_index < shard_count,
            "--shard-index is {shard_index}, expected 0..{shard_count}"
        );
        let cache_directory = self.cache.get_directory()?;
        let scenario = self.workload.load_scenario(Some(&cache_directory))?;
        let schedule = build_shard_schedule(&scenario, shard_index, shard_count);
        let specs = schedule.iter().filter_map(|request| request.proof).collect();
        let proof_count = obtain_proofs(&scenario, specs, &cache_directory)?.len();
        output.print_report(&Report { proof_count, cache_directory })?;
        Ok(true)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (count, directory) = (self.proof_count, self.cache_directory.display());
        write!(formatter, "{count} proofs are in {directory}")
    }
}
