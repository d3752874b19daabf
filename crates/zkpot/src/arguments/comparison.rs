//! Which of the ledger's benchmarks a new holdout is compared with.

use clap::{Args, value_parser};
use zkpot_ledger::Round;

#[derive(Args)]
pub struct ComparisonArgument {
    /// Do not download the benchmarks of earlier rounds, because validators have lost one. Their rows
    /// can then score again, unless this state directory has them.
    #[arg(long, value_name = "ROUND", default_value_t = 1)]
    #[arg(value_parser = value_parser!(Round).range(1..))]
    pub compare_from_round: Round,
}
