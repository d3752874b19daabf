//! `zkpot audit`: replays the ledger, from the validators or from an export.

use std::fmt;
use std::process::ExitCode;
use std::time::Instant;

use clap::Args;
use serde::Serialize;
use zkpot_audit::{AuditError, AuditErrorKind, AuditSummary};
use zkpot_ledger::Round;
use zkpot_output::{Output, get_exit_code};

use crate::arguments::{AuditArguments, ConfigArgument};
use crate::format::describe_scope;
use crate::runtime::block_on;
use crate::terminal::{track_rounds, warn_if_unlogged};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    #[command(flatten)]
    audit: AuditArguments,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let session = self.config.open_session()?;
        let report = block_on(async {
            let audit = self.audit.prepare_audit(&session).await?;
            let (report_progress, start_time) = (track_rounds(&audit.rounds), Instant::now());
            let result =
                audit.check_ledger(move |summary, _, _| report_progress(summary.last_round));
            Ok(match result.await.inspect(warn_if_unlogged) {
                Ok(summary) => Report::Passed {
                    summary: summary.into(),
                    seconds: start_time.elapsed().as_secs_f64(),
                },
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
        summary: Box<AuditSummary>,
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
                } = &**summary;
                let subject = describe_scope(summary.scope);
                writeln!(
                    formatter,
                    "The audit of {subject}rounds {first_round} to {last_round} passed in {seconds:.1} s"
                )?;
                writeln!(
                    formatter,
                    "Transactions: {transaction_count}, {proof_count} with proofs"
                )?;
                let AuditSummary {
                    member_edit_count, applied_proposal_count, frozen_count, ..
                } = **summary;
                if member_edit_count + applied_proposal_count + frozen_count > 0 {
                    writeln!(
                        formatter,
                        "Membership:   {member_edit_count} edits by members, {applied_proposal_count} applied \
                         proposals, {frozen_count} transactions of frozen keys"
                    )?;
                }
                writeln!(formatter, "Rewards:      {}", summary.total_rewards)?;
                writeln!(formatter, "Last record:  {}", summary.record_hash)?;
                write!(formatter, "{}{}", summary.trusted, summary.unverified_registrations)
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
