//! `zkpot-bench explain`.

use std::path::PathBuf;

use clap::Args;
use zkpot_output::Output;

use crate::breakdown::{Breakdown, Observations};

#[derive(Args)]
pub struct Arguments {
    /// A file that `zkpot-bench run --observations` wrote.
    observations: PathBuf,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<bool> {
        output.print_report(&Breakdown::new(&Observations::read_file(&self.observations)?))?;
        Ok(true)
    }
}
