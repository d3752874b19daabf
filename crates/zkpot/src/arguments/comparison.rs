//! Which of the ledger's benchmarks a new holdout is compared with.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, value_parser};
use zkpot_audit::Export;
use zkpot_curator::PreviousExport;
use zkpot_ledger::Round;

#[derive(Args)]
pub struct ComparisonArgument {
    /// Do not download the benchmarks of earlier rounds, because validators have lost one. Their rows
    /// can then score again, unless this state directory has them.
    #[arg(long, value_name = "ROUND", default_value_t = 1)]
    #[arg(value_parser = value_parser!(Round).range(1..))]
    pub compare_from_round: Round,
    /// An export of the chain before `genesis restore`, whose benchmarks banks know but no validator
    /// stores. Repeat it for several exports.
    #[arg(long, value_name = "DIR")]
    previous_export: Vec<PathBuf>,
    /// Continue although exports of the chain before `genesis restore`, or benchmarks in them, are
    /// lost. Their rows can then score again. `--compare-from-round 2` implies this option, but
    /// no later round does.
    #[arg(long)]
    ignore_missing_exports: bool,
}

impl ComparisonArgument {
    pub fn ignores_missing_exports(&self) -> bool {
        self.ignore_missing_exports || self.compare_from_round == 2
    }

    pub fn open_exports(&self) -> Result<Vec<PreviousExport>> {
        let open_export = |directory: &PathBuf| {
            let export = Export::open(directory)?;
            let contents = export.read_contents()?;
            for &digest in &contents.benchmark_digests {
                let path = export.get_benchmark_path(digest);
                ensure!(
                    path.exists() || self.ignores_missing_exports(),
                    "{} is missing from its export, so its rows could score again. If it is lost, \
                     --ignore-missing-exports skips it",
                    path.display()
                );
            }
            let header = export.read_last_header()?;
            let holdouts = header.upcoming.iter().flat_map(|upcoming| &upcoming.holdouts.0);
            let released = holdouts.filter(|holdout| holdout.first_round.is_some());
            Ok(PreviousExport {
                chain_id: header.chain_id,
                predecessor: contents.predecessor,
                released_digests: released.map(|holdout| holdout.digest).collect(),
                rounds: export.get_rounds(),
                benchmark_paths: export.list_benchmark_paths()?,
                benchmark_digests: contents.benchmark_digests,
                read_header: Box::new(move |round| export.read_header(round)),
            })
        };
        self.previous_export.iter().map(open_export).collect()
    }
}
