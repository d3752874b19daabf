//! The `zkpot-bench` command line. `docs/workloads.md` is its manual.

mod breakdown;
mod clock;
mod commands;
mod faults;
mod live_proving;
mod model_kind;
mod network;
mod placement;
mod population;
mod progress;
mod proof_cache;
mod requests;
mod run;
mod sampling;
mod scenario;
mod schedule;
mod shard;
mod sparse_rows;
mod stalls;
mod statistics;
mod topology;
mod validator;
mod workload;

use std::process::ExitCode;

use clap::Parser;
use zkpot_node::BurstAllocator;
use zkpot_output::{Output, parse_arguments};

#[global_allocator]
static ALLOCATOR: BurstAllocator = BurstAllocator;

/// Measures zkpot under load and faults, and checks its promises.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(flatten)]
    output: Output,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let Arguments { output, command } = parse_arguments();
    output.run_command(|output| command.run(output))
}
