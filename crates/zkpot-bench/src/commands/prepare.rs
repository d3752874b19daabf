//! `zkpot-bench prepare`.

use std::fmt;
use std::path::PathBuf;

use anyhow::ensure;
use clap::Args;
use serde::Serialize;
use zkpot_output::Output;

use super::options::{CacheOptions, WorkloadOptions};
use crate::proof_cache::{CacheContents, obtain_proofs};
use crate::schedule::{build_shard_schedule, list_cached_proofs};
use crate::shard::Shard;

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
    /// Make no proof, and fail unless the cache has all of them and this build verifies them.
    #[arg(long)]
    check: bool,
}

#[derive(Serialize)]
struct Report {
    proof_count: usize,
    missing_count: usize,
    /// The missing proofs that have a file which this build rejects.
    stale_count: usize,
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
        let schedule =
            build_shard_schedule(&scenario, Shard { index: shard_index, count: shard_count });
        let specs = list_cached_proofs(&scenario.workload, &schedule);
        let (proof_count, missing_count, stale_count) = if self.check {
            let contents = CacheContents::read(&scenario, specs, &cache_directory);
            (contents.proofs.len(), contents.count_missing(), contents.count_stale())
        } else {
            (obtain_proofs(&scenario, specs, &cache_directory)?.proofs.len(), 0, 0)
        };
        output.print_report(&Report {
            proof_count,
            missing_count,
            stale_count,
            cache_directory,
        })?;
        Ok(missing_count == 0)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (count, directory) = (self.proof_count, self.cache_directory.display());
        write!(formatter, "{count} proofs are in {directory}")?;
        let Self { missing_count, stale_count, .. } = self;
        if *missing_count > 0 {
            write!(formatter, "; {missing_count} are missing, of which {stale_count} are stale")?;
        }
        Ok(())
    }
}
