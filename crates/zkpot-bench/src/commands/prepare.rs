//! `zkpot-bench prepare`.

use std::fmt;
use std::path::PathBuf;

use clap::Args;
use serde::Serialize;
use zkpot_output::Output;

use super::options::{CacheOptions, WorkloadOptions};
use crate::requests::prepare_requests;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    workload: WorkloadOptions,
    #[command(flatten)]
    cache: CacheOptions,
}

#[derive(Serialize)]
struct Report {
    request_count: usize,
    cache_directory: PathBuf,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<bool> {
        let (scenario, cache_directory) =
            (self.workload.load_scenario()?, self.cache.get_directory()?);
        let request_count = prepare_requests(&scenario, &cache_directory)?.len();
        output.print_report(&Report { request_count, cache_directory })?;
        Ok(true)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (count, directory) = (self.request_count, self.cache_directory.display());
        write!(formatter, "the proofs of {count} requests are in {directory}")
    }
}
