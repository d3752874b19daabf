//! The `zkpot ledger` commands that write files.

use std::fmt;
use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use serde::Serialize;
use zkpot_client::audit::export_rounds;
use zkpot_client::treasury::{ReportKind, Totals, write_report};
use zkpot_client::{RecordReference, prepare_output_path};
use zkpot_files::{Access, FileFormat, IfExists, write_atomically};
use zkpot_ledger::{RecordHash, Round};
use zkpot_output::Output;

use crate::arguments::{ConfigArgument, RangeArguments};
use crate::configuration_report::ConfigurationReport;
use crate::terminal::{accept_read, create_progress_bar};

#[derive(Args)]
pub struct CsvArguments {
    #[command(flatten)]
    config: ConfigArgument,
    #[command(flatten)]
    range: RangeArguments,
    /// Report only the bank with this name.
    #[arg(long, value_name = "NAME")]
    bank: Option<String>,
    /// The CSV file to create, with mode 0600.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl CsvArguments {
    pub async fn run(self, kind: ReportKind, output: Output) -> anyhow::Result<()> {
        prepare_output_path(&self.output)?;
        let session = self.config.connect_session().await?;
        let rounds = self.range.resolve_range(&session).await?;
        let (client, (first_round, last_round)) =
            (session.get_client(), rounds.clone().into_inner());
        let find_bank = |name: &String| {
            let chain = client.get_chain();
            let bank = (0..).zip(&chain.get_newest().banks).find(|(_, bank)| bank.name == *name);
            bank.map(|(id, _)| id).with_context(|| format!("there is no bank named {name:?}"))
        };
        let bank_id = self.bank.as_ref().map(find_bank).transpose()?;
        let (progress, mut csv) =
            (create_progress_bar(last_round + 1 - first_round, "round"), Vec::new());
        let totals =
            write_report(client, kind, rounds, bank_id, &mut csv, |_| progress.inc(1)).await?;
        drop(progress);
        write_atomically(&self.output, &csv, Access::OwnerOnly, IfExists::Fail)?;
        output.print_report(&Report {
            first_round,
            last_round,
            record_hash: totals.record_hash,
            newest_record: client.get_newest_record(),
            output: self.output,
            totals: Some(totals),
        })
    }
}

#[derive(Args)]
pub struct RoundsArguments {
    #[command(flatten)]
    config: ConfigArgument,
    #[command(flatten)]
    range: RangeArguments,
    /// The directory to create, with mode 0700.
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
}

impl RoundsArguments {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let session = self.config.connect_session().await?;
        let rounds = self.range.resolve_range(&session).await?;
        let (first_round, last_round) = rounds.clone().into_inner();
        let progress = create_progress_bar(last_round, "round");
        let report_progress = move |round| progress.set_position(round);
        let client = session.get_client();
        export_rounds(client, &self.output, rounds, report_progress).await?;
        let record_hash = match last_round {
            0 => None,
            _ => Some(client.fetch_record_hash(last_round).await?),
        };
        output.print_report(&Report {
            first_round,
            last_round,
            record_hash,
            newest_record: client.get_newest_record(),
            output: self.output,
            totals: None,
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
        let client = session.get_client();
        let read = client.fetch_final_round().await?.require_confirmation()?;
        let configuration = client.get_configuration(accept_read(read));
        prepare_output_path(&self.output)?;
        configuration.write_file(&self.output, IfExists::Fail)?;
        output.print_report(&ConfigurationReport::new(&configuration))
    }
}

#[derive(Serialize)]
struct Report {
    first_round: Round,
    last_round: Round,
    /// The hash of the record of `last_round`.
    record_hash: Option<RecordHash>,
    /// The record that it was linked to.
    newest_record: Option<RecordReference>,
    output: PathBuf,
    #[serde(flatten)]
    totals: Option<Totals>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_round, last_round, record_hash, newest_record, output, totals } = self;
        writeln!(formatter, "Wrote rounds {first_round} to {last_round} to {}", output.display())?;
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
        if let Some(record_hash) = record_hash {
            writeln!(formatter, "Last record: {record_hash}")?;
        }
        newest_record.map_or(Ok(()), |record| writeln!(formatter, "Linked to:   {record}"))
    }
}
