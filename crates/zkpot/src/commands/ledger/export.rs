//! `zkpot ledger export` and `zkpot ledger checkpoint`.

use std::fmt;
use std::path::PathBuf;

use clap::Args;
use serde::Serialize;
use zkpot_audit::treasury::Totals;
use zkpot_audit::{ExportOptions, ProofScope, Trust, UnverifiedRegistrations, export_rounds};
use zkpot_client::{RecordReference, prepare_output_path};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{RecordHash, Round};
use zkpot_output::Output;

use crate::arguments::{ConfigArgument, RangeArguments, ScopeArgument, StartArgument};
use crate::configuration_report::ConfigurationReport;
use crate::format::describe_scope;
use crate::terminal::{accept_read, track_rounds};

#[derive(Args)]
pub struct RoundsArguments {
    #[command(flatten)]
    config: ConfigArgument,
    #[command(flatten)]
    range: RangeArguments,
    #[command(flatten)]
    start: StartArgument,
    #[command(flatten)]
    scope: ScopeArgument,
    /// Continue although no validator supplies a holdout that has a recorded release. A restored chain
    /// then cannot recognize its rows.
    #[arg(long)]
    allow_lost_holdouts: bool,
    /// The directory to create, with mode 0700.
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
}

impl RoundsArguments {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let session = self.config.connect_session().await?;
        session.link_genesis().await?;
        let rounds = self.range.resolve_range(&session).await?;
        let (first_round, last_round) = rounds.clone().into_inner();
        let (reader, report_progress) = (session.get_reader(), track_rounds(&rounds));
        let (start_point, scope) = (self.start.get_start_point(), self.scope.get_scope());
        let options =
            ExportOptions { start_point, scope, allows_lost_holdouts: self.allow_lost_holdouts };
        export_rounds(reader, &self.output, rounds, options, report_progress).await?;
        let record_hash = match last_round {
            0 => None,
            _ => Some(reader.fetch_record_hash(last_round).await?),
        };
        output.print_report(&Report {
            first_round,
            last_round,
            record_hash,
            newest_record: reader.get_newest_record(),
            is_audited: false,
            scope: Some(scope),
            trusted: None,
            unverified_registrations: UnverifiedRegistrations::default(),
            output: self.output,
            totals: None,
            opening_balance: None,
        })
    }
}

#[derive(Args)]
pub struct CheckpointArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The checkpoint file to create.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl CheckpointArguments {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let session = self.config.connect_session().await?;
        let reader = session.get_reader();
        let read = reader.fetch_final_round().await?.require_confirmation()?;
        let configuration = reader
            .fetch_configuration(
                accept_read(read).max(reader.get_chain().get_trusted().activation_round),
            )
            .await?;
        prepare_output_path(&self.output)?;
        configuration.write_file(&self.output, IfExists::Fail)?;
        output.print_report(&ConfigurationReport::new(&configuration))
    }
}

/// The report of a command that writes a range of rounds to files.
#[derive(Serialize)]
pub struct Report {
    pub first_round: Round,
    pub last_round: Round,
    /// The hash of the record of `last_round`.
    pub record_hash: Option<RecordHash>,
    /// The record that it was linked to.
    pub newest_record: Option<RecordReference>,
    pub is_audited: bool,
    /// The proofs of the export or of the audit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scope: Option<ProofScope>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trusted: Option<Trust>,
    #[serde(skip_serializing_if = "UnverifiedRegistrations::is_empty")]
    pub unverified_registrations: UnverifiedRegistrations,
    pub output: PathBuf,
    #[serde(flatten)]
    pub totals: Option<Totals>,
    /// The sum of a restored chain's opening balances, which no row includes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub opening_balance: Option<u128>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_round, last_round, record_hash, newest_record, output, totals, .. } = self;
        writeln!(formatter, "Wrote rounds {first_round} to {last_round} to {}", output.display())?;
        if let Some(trusted) = &self.trusted {
            let subject = describe_scope(self.scope.unwrap_or_default());
            writeln!(formatter, "The audit of {subject}these rounds passed")?;
            write!(formatter, "{trusted}{}", self.unverified_registrations)?;
        } else if self.scope == Some(ProofScope::Payments) {
            writeln!(
                formatter,
                "It has only the proofs that can affect a payment, so it cannot restore a ledger"
            )?;
        }
        if let Some(totals) = totals {
            writeln!(
                formatter,
                "In the file: {} in {} rows",
                totals.total_reported, totals.row_count
            )?;
            writeln!(formatter, "All rewards: {}", totals.total_rewards)?;
            writeln!(formatter, "Unallocated: {}", totals.total_unallocated)?;
            writeln!(formatter, "Pools:       {}", totals.total_pool)?;
        }
        if let Some(amount) = self.opening_balance {
            writeln!(
                formatter,
                "Not in it:   {amount} of opening balances from the previous chain"
            )?;
        }
        if let Some(record_hash) = record_hash {
            writeln!(formatter, "Last record: {record_hash}")?;
        }
        newest_record.map_or(Ok(()), |record| writeln!(formatter, "Linked to:   {record}"))
    }
}
