//! `zkpot-bench check`.

use std::path::{Path, PathBuf};
use std::{fmt, fs};

use anyhow::Context;
use clap::Args;
use serde::Serialize;
use zkpot_history::{Fault, History, Violation, check_history};
use zkpot_output::Output;

use crate::run::write_violations;

#[derive(Args)]
pub struct Arguments {
    /// A file that `zkpot-bench run --history` wrote.
    history: PathBuf,
    /// A JSON list of the faults that came from outside the workload, such as a power loss.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
}

#[derive(Serialize)]
struct Report {
    submission_count: usize,
    read_count: usize,
    violations: Vec<Violation>,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<bool> {
        let mut history = History::read_file(&self.history)?;
        if let Some(path) = &self.faults {
            history.faults.extend(read_faults(path).with_context(|| path.display().to_string())?);
        }
        let report = Report {
            submission_count: history.submissions.len(),
            read_count: history.reads.len(),
            violations: check_history(&history),
        };
        output.print_report(&report)?;
        Ok(report.violations.is_empty())
    }
}

fn read_faults(path: &Path) -> anyhow::Result<Vec<Fault>> {
    Ok(serde_json::from_slice(&fs::read(path)?)?)
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { submission_count, read_count, violations } = self;
        writeln!(formatter, "checked {submission_count} submissions and {read_count} reads")?;
        write_violations(formatter, violations)
    }
}
