//! Runs simulation campaigns and replays single seeds.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Instant;

use clap::builder::RangedU64ValueParser;
use clap::{Args, Parser};
use zkpot_simulator::{run_campaign, run_seed};

/// Simulates validators, faults and Byzantine behavior from a seed, and checks every promise.
#[derive(Parser)]
enum Command {
    /// Runs a range of seeds on all cores, or on RAYON_NUM_THREADS of them.
    Run(RunArguments),
    /// Runs one seed and prints its trace.
    Replay {
        /// The seed.
        #[arg(long)]
        seed: u64,
        /// The number of genesis validators.
        #[arg(long, value_parser = build_count_parser())]
        validators: usize,
    },
}

#[derive(Args)]
struct RunArguments {
    /// The number of seeds.
    #[arg(long)]
    seeds: u32,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u32,
    /// The number of genesis validators [default: 4 to 7, by seed].
    #[arg(long, value_parser = build_count_parser())]
    validators: Option<usize>,
    /// Stops after this many failures.
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
}

fn build_count_parser() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(4..=31)
}

fn main() -> io::Result<ExitCode> {
    let mut output = io::stdout().lock();
    let has_passed = match Command::parse() {
        Command::Run(arguments) => print_campaign(&arguments, &mut output)?,
        Command::Replay { seed, validators } => {
            let (cluster, result) = run_seed(seed, validators, true);
            write!(output, "{}", cluster.get_trace())?;
            match &result {
                Ok(()) => writeln!(output, "passed")?,
                Err(violation) => writeln!(output, "failed: {violation}")?,
            }
            result.is_ok()
        }
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn print_campaign(arguments: &RunArguments, output: &mut impl Write) -> io::Result<bool> {
    let first_seed = u64::from(arguments.first_seed);
    let seeds = first_seed..first_seed + u64::from(arguments.seeds);
    let validator_counts = arguments.validators.map_or(4..=7, |count| count..=count);
    let start_time = Instant::now();
    let report = run_campaign(seeds, validator_counts, arguments.max_failures);
    write!(output, "{}", report.coverage)?;
    for failure in &report.failures {
        writeln!(output, "{failure}")?;
    }
    let (failure_count, elapsed) = (report.failures.len(), start_time.elapsed());
    writeln!(output, "{} seeds, {failure_count} failures, {elapsed:.1?}", report.seed_count)?;
    Ok(failure_count == 0)
}
