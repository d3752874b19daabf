//! `zkpot ledger statement` and `zkpot ledger payouts`.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use zkpot_audit::AuditSummary;
use zkpot_audit::treasury::{ReportKind, ReportWriter, Totals, write_report};
use zkpot_bank::{AccountScope, find_bank};
use zkpot_client::{Session, prepare_output_path};
use zkpot_files::{Access, IfExists, write_atomically};
use zkpot_ledger::Round;
use zkpot_output::Output;

use super::export::Report;
use crate::arguments::{AuditArguments, ConfigArgument};
use crate::terminal::{create_progress_bar, track_rounds, warn_if_unlogged};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    #[command(flatten)]
    audit: AuditArguments,
    /// Report only the bank with this name [default: all, or a former member itself].
    #[arg(long, value_name = "NAME")]
    bank: Option<String>,
    /// The CSV file to create, with mode 0600.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl Arguments {
    pub async fn run(self, kind: ReportKind, output: Output) -> anyhow::Result<()> {
        prepare_output_path(&self.output)?;
        let (session, mut csv) = (self.config.open_session()?, Vec::new());
        let is_audited = self.audit.needs_audit();
        let (rounds, totals, audit) = match is_audited {
            true => self.write_audited_rows(&session, kind, &mut csv).await?,
            false => self.write_linked_rows(&session, kind, &mut csv).await?,
        };
        write_atomically(&self.output, &csv, Access::OwnerOnly, IfExists::Fail)?;
        let predecessor = session.get_reader().get_configuration(0).predecessor.clone();
        let scope = audit.as_ref().map(|audit| audit.scope);
        let (trusted, unverified_registrations) =
            audit.map(|audit| (audit.trusted, audit.unverified_registrations)).unzip();
        output.print_report(&Report {
            first_round: *rounds.start(),
            last_round: *rounds.end(),
            record_hash: totals.record_hash,
            newest_record: session.get_reader().get_newest_record().filter(|_| !is_audited),
            is_audited,
            scope,
            trusted,
            unverified_registrations: unverified_registrations.unwrap_or_default(),
            output: self.output,
            totals: Some(totals),
            opening_balance: predecessor.map(|value| value.balances.0.iter().sum()),
        })
    }

    async fn write_linked_rows(
        &self,
        session: &Session,
        kind: ReportKind,
        csv: &mut Vec<u8>,
    ) -> anyhow::Result<(RangeInclusive<Round>, Totals, Option<AuditSummary>)> {
        let rounds = self.audit.fetch_range(session).await?;
        let AccountScope { rounds, bank_id } =
            AccountScope::new(session, rounds, self.bank.as_deref())?;
        let progress = create_progress_bar(rounds.end() + 1 - rounds.start(), "round");
        let totals = write_report(session.get_reader(), kind, rounds.clone(), bank_id, csv, |_| {
            progress.inc(1)
        });
        Ok((rounds, totals.await?, None))
    }

    /// Takes each record from the audit, so that the rows rest on exactly the bytes that it checked.
    async fn write_audited_rows(
        &self,
        session: &Session,
        kind: ReportKind,
        csv: &mut Vec<u8>,
    ) -> anyhow::Result<(RangeInclusive<Round>, Totals, Option<AuditSummary>)> {
        let audit = self.audit.prepare_audit(session).await?;
        let (rounds, mut last_configuration) = (audit.rounds.clone(), audit.genesis.clone());
        let report_progress = track_rounds(&rounds);
        let (mut writer, mut result) = (ReportWriter::new(kind, self.bank.clone(), csv)?, Ok(()));
        let check = audit.check_ledger(|_, configuration, record| {
            if result.is_ok() && rounds.contains(&record.header.round) {
                result = writer.add_record(configuration, record);
            }
            last_configuration.clone_from(configuration);
            report_progress(record.header.round);
        });
        let summary = check.await.context("the audit did not pass, so nothing was written")?;
        warn_if_unlogged(&summary);
        result?;
        self.bank.as_deref().map(|name| find_bank(&last_configuration, name)).transpose()?;
        Ok((rounds, writer.finish_report()?, Some(summary)))
    }
}
