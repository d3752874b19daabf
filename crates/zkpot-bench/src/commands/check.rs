//! `zkpot-bench check`.

use std::fmt;
use std::path::PathBuf;

use clap::Args;
use serde::Serialize;
use zkpot_history::{History, Violation, check_history};
use zkpot_output::Output;

use crate::run::write_violations;

#[derive(Args)]
pub struct Arguments {
    /// A file that `zkpot-bench run --history` wrote.
    history: PathBuf,
}

#[derive(Serialize)]
struct Report {
    submission_count: usize,
    read_count: usize,
    violations: Vec<Violation>,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<bool> {
        let history = History::read_file(&self.history)?;
        let report = Report {
            submission_count: history.submissions.len(),
            read_count: history.reads.len(),
            violations: check_history(&history),
        };
        output.print_report(&report)?;
        Ok(report.violations.is_empty())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { submission_count, read_count, violations } = self;
        writeln!(formatter, "checked {submission_count} submissions and {read_count} reads")?;
        write_violations(formatter, violations)
    }
}
