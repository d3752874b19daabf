//! `zkpot ledger statement` and `zkpot ledger payouts`.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Args;
use zkpot_api::{FormerMember, FormerMembers};
use zkpot_client::treasury::{ReportKind, ReportWriter, Totals, write_report};
use zkpot_client::{Session, prepare_output_path};
use zkpot_files::{Access, IfExists, write_atomically};
use zkpot_ledger::{BankId, Configuration, Round, Signer};
use zkpot_output::Output;

use super::export::Report;
use crate::arguments::{AuditArguments, ConfigArgument};
use crate::terminal::create_progress_bar;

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
        let (rounds, totals) = match is_audited {
            true => self.write_audited_rows(&session, kind, &mut csv).await?,
            false => self.write_linked_rows(&session, kind, &mut csv).await?,
        };
        write_atomically(&self.output, &csv, Access::OwnerOnly, IfExists::Fail)?;
        output.print_report(&Report {
            first_round: *rounds.start(),
            last_round: *rounds.end(),
            record_hash: totals.record_hash,
            newest_record: session.get_client().get_newest_record().filter(|_| !is_audited),
            is_audited,
            output: self.output,
            totals: Some(totals),
        })
    }

    async fn write_linked_rows(
        &self,
        session: &Session,
        kind: ReportKind,
        csv: &mut Vec<u8>,
    ) -> anyhow::Result<(RangeInclusive<Round>, Totals)> {
        let (first_round, mut last_round) = self.audit.fetch_range(session).await?.into_inner();
        let client = session.get_client();
        let mut bank_id = self.find_bank(client.get_chain().get_newest())?;
        if let Some(member) = find_former_membership(session) {
            ensure!(
                *bank_id.get_or_insert(member.bank_id) == member.bank_id,
                "the key is a former member's, so --bank cannot name another bank"
            );
            last_round = last_round.min(member.last_round);
            ensure!(
                first_round <= last_round,
                "the bank's membership ended with round {last_round}, before round {first_round}"
            );
        }
        let progress = create_progress_bar(last_round + 1 - first_round, "round");
        let rounds = first_round..=last_round;
        let totals = write_report(client, kind, rounds.clone(), bank_id, csv, |_| progress.inc(1));
        Ok((rounds, totals.await?))
    }

    /// Takes each record from the audit, so that the rows rest on exactly the bytes that it checked.
    async fn write_audited_rows(
        &self,
        session: &Session,
        kind: ReportKind,
        csv: &mut Vec<u8>,
    ) -> anyhow::Result<(RangeInclusive<Round>, Totals)> {
        let audit = self.audit.prepare_audit(session).await?;
        let (rounds, mut last_configuration) = (audit.rounds.clone(), audit.genesis.clone());
        let progress = create_progress_bar(*rounds.end(), "round");
        let (mut writer, mut result) = (ReportWriter::new(kind, self.bank.clone(), csv)?, Ok(()));
        let check = audit.check_ledger(|_, configuration, record| {
            if result.is_ok() && rounds.contains(&record.header.round) {
                result = writer.add_record(configuration, record);
            }
            last_configuration.clone_from(configuration);
            progress.inc(1);
        });
        check.await.context("the audit did not pass, so nothing was written")?;
        result?;
        self.find_bank(&last_configuration)?;
        Ok((rounds, writer.finish_report()?))
    }

    fn find_bank(&self, configuration: &Configuration) -> anyhow::Result<Option<BankId>> {
        let find_id = |name: &String| {
            let bank = (0..).zip(&configuration.banks).find(|(_, bank)| bank.name == *name);
            bank.map(|(id, _)| id).with_context(|| format!("there is no bank named {name:?}"))
        };
        self.bank.as_ref().map(find_id).transpose()
    }
}

/// Returns the ended membership of the key of `session`, unless that key has another role.
fn find_former_membership(session: &Session) -> Option<FormerMember> {
    let (chain, key) = (session.get_client().get_chain(), session.get_key().ok()?.get_public_key());
    if chain.get_newest().is_participant(&key) {
        return None;
    }
    let mut members = FormerMembers::default();
    chain.iterate_configurations().for_each(|settings| members.add_configuration(&settings));
    members.find_member(&key)
}
