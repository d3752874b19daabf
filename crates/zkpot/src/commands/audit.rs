//! `zkpot audit`: replays the ledger, from the validators or from an export.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use clap::Args;
use serde::Serialize;
use zkpot_client::audit::{Audit, AuditError, AuditErrorKind, AuditSummary, Export, Source};
use zkpot_ledger::Round;
use zkpot_output::{Output, get_exit_code};

use crate::arguments::{ConfigArgument, EvidenceArguments, RangeArguments};
use crate::runtime::block_on;
use crate::terminal::create_progress_bar;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    #[command(flatten)]
    range: RangeArguments,
    /// Audit this directory from `ledger export`, without a network.
    #[arg(long, value_name = "DIRECTORY", conflicts_with_all = ["first_round", "last_round"])]
    export: Option<PathBuf>,
    #[command(flatten)]
    evidence: EvidenceArguments,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let session = self.config.open_session()?;
        let genesis = Arc::clone(session.get_client().get_chain().get_trusted());
        let mut evidence = self.evidence.load_evidence()?;
        let report = block_on(async {
            let (rounds, source) = match self.export.as_deref().map(Export::open).transpose()? {
                Some(export) => (export.get_rounds(), Source::Export(export)),
                None => {
                    session.synchronize().await?;
                    let rounds = self.range.resolve_range(&session).await?;
                    (rounds, Source::Network(session.get_client().clone()))
                }
            };
            let (progress, start_time) =
                (create_progress_bar(*rounds.end(), "round"), Instant::now());
            evidence.add_verified_history(session.get_client(), *rounds.end());
            let audit = Audit { genesis, source, rounds, evidence };
            let result = audit.check_ledger(|summary, _, _| {
                progress.set_message(format!("({} proofs verified)", summary.proof_count));
                progress.set_position(summary.last_round);
            });
            Ok(match result.await {
                Ok(summary) => {
                    Report::Passed { summary, seconds: start_time.elapsed().as_secs_f64() }
                }
                Err(error) if error.is_incomplete() => {
                    Report::Incomplete { round: error.round, error: error.kind.to_string() }
                }
                Err(AuditError { kind: kind @ AuditErrorKind::NotGenesis, .. }) => Err(kind)?,
                Err(AuditError { round, kind }) => {
                    Report::Failed { round, error: kind.to_string() }
                }
            })
        })?;
        output.print_report(&report)?;
        Ok(get_exit_code(matches!(report, Report::Passed { .. })))
    }
}

#[derive(Serialize)]
#[serde(tag = "result", rename_all = "snake_case")]
enum Report {
    Passed {
        #[serde(flatten)]
        summary: AuditSummary,
        seconds: f64,
    },
    /// The round's data is wrong.
    Failed { round: Round, error: String },
    /// The validators or the export supplied no authentic data for the round.
    Incomplete { round: Round, error: String },
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Passed { summary, .. } if summary.last_round == 0 => {
                writeln!(formatter, "No round is final yet, so there is nothing to audit")
            }
            Self::Passed { summary, seconds } => {
                let AuditSummary {
                    first_round, last_round, transaction_count, proof_count, ..
                } = summary;
                writeln!(
                    formatter,
                    "The audit of rounds {first_round} to {last_round} passed in {seconds:.1} s"
                )?;
                writeln!(
                    formatter,
                    "Transactions: {transaction_count}, {proof_count} with proofs"
                )?;
                writeln!(formatter, "Rewards:      {}", summary.total_rewards)?;
                writeln!(formatter, "Last record:  {}", summary.record_hash)
            }
            Self::Failed { round, error } => {
                writeln!(formatter, "The audit failed in round {round}: {error}")
            }
            Self::Incomplete { round, error } => {
                writeln!(formatter, "The audit could not complete round {round}: {error}")
            }
        }
    }
}
