//! Statements and payouts as CSV, from verified records.

use std::collections::BTreeSet;
use std::io::Write;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::StreamExt;
use serde::Serialize;
use zkpot_client::{BankRound, Downloader, LedgerReader, ReadError, format_time};
use zkpot_ledger::{
    Bank, BankId, Configuration, Entry, Outcome, Record, RecordHash, RecordHeader, Round,
};

const STATEMENT_COLUMNS: [&str; 7] =
    ["round", "deadline", "bank_id", "bank", "submission_id", "rank", "reward"];
const PAYOUT_COLUMNS: [&str; 3] = ["bank_id", "bank", "payout"];
/// They follow if any bank has a registrar, a group or a frozen key.
const MEMBERSHIP_COLUMNS: [&str; 3] = ["status", "registrar", "group"];

/// Why a report was not written.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum TreasuryError {
    #[error("round {round} accounts for {actual} minor units, expected its pool of {expected}")]
    Unbalanced { round: Round, expected: u64, actual: u128 },
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Csv(#[from] csv::Error),
}

/// The rows of a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReportKind {
    /// One row per round and ranked bank.
    Statement,
    /// One row per present or former bank, with its sum.
    Payouts,
}

/// The sums over a range of rounds, in minor currency units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Totals {
    /// The rows below the CSV header.
    pub row_count: u64,
    /// The sum of the amounts in those rows.
    pub total_reported: u128,
    /// The rewards of all banks.
    pub total_rewards: u128,
    /// The part of the pools that was not paid.
    pub total_unallocated: u128,
    /// The pools, which equal the rewards plus the unallocated part.
    pub total_pool: u128,
    /// The hash of the last round's record, which determines all these amounts.
    #[serde(skip)]
    pub record_hash: Option<RecordHash>,
}

/// Writes a report on `rounds` as CSV, for one bank or all. `report_progress` is called once
/// for each round.
pub async fn write_report(
    reader: &LedgerReader,
    kind: ReportKind,
    rounds: RangeInclusive<Round>,
    selected_bank: Option<BankId>,
    output: impl Write,
    report_progress: impl Fn(Round),
) -> Result<Totals, TreasuryError> {
    let mut writer = ReportWriter::new(kind, None, output)?;
    if let Some(bank_id) = selected_bank
        && let Some(name) = find_reused_name(reader, bank_id, &rounds).await?
    {
        writer.selection = Some(BankSelection::Name(name));
    } else if let Some(bank_id) = selected_bank {
        writer.selection = Some(BankSelection::Id(bank_id));
        let bank_rounds = reader.fetch_bank_rounds(bank_id, rounds, report_progress).await?;
        let Some(last) = bank_rounds.last() else { return writer.finish_report() };
        // It has the names of all earlier banks.
        let configuration = reader.fetch_header_configuration(&last.header).await?;
        for BankRound { header, ranked_entry, .. } in bank_rounds {
            writer.add_entries(&configuration, &header, &ranked_entry)?;
        }
        return writer.finish_report();
    }
    let mut records = Arc::new(Downloader::new(reader.clone())).stream_records(rounds);
    while let Some((_, final_record)) = records.next().await {
        let record = &final_record?.record;
        writer.add_record(&reader.fetch_header_configuration(&record.header).await?, record)?;
        report_progress(record.header.round);
    }
    writer.finish_report()
}

/// Returns the name of `bank_id` if a bank that has since been discarded may have had it in `rounds`.
async fn find_reused_name(
    reader: &LedgerReader,
    bank_id: BankId,
    rounds: &RangeInclusive<Round>,
) -> Result<Option<String>, ReadError> {
    let chain = reader.get_chain();
    let banks = &chain.get_newest().banks;
    let earlier_banks = banks.iter().take(bank_id as usize).enumerate();
    let discarded = Vec::from_iter(earlier_banks.filter(|(_, bank)| bank.is_discarded()));
    let Some(Bank { name, .. }) = banks.get(bank_id as usize) else { return Ok(None) };
    if discarded.is_empty() || rounds.is_empty() {
        return Ok(None);
    }
    let header = reader.fetch_header(*rounds.start()).await?.into_inner().header;
    let first = reader.fetch_header_configuration(&header).await?;
    let mut first_banks = discarded.iter().map(|(index, _)| first.banks.get(*index));
    Ok(first_banks.any(|bank| bank.is_none_or(|bank| bank.name == *name)).then(|| name.clone()))
}

#[derive(Debug)]
enum BankSelection {
    Id(BankId),
    /// Each bank that has this name in one of the rounds. `#` and an id selects that bank.
    Name(String),
}

/// Turns the verified records of consecutive rounds into a report.
#[derive(Debug)]
pub struct ReportWriter<W: Write> {
    kind: ReportKind,
    selection: Option<BankSelection>,
    writer: csv::Writer<W>,
    totals: Totals,
    /// Indexed by bank id.
    payouts: Vec<u128>,
    /// The banks that have had the selected name so far. A discarded one keeps its payout.
    named_ids: BTreeSet<BankId>,
    last_configuration: Option<Arc<Configuration>>,
}

impl<W: Write> ReportWriter<W> {
    /// Starts a report on one bank or all.
    pub fn new(
        kind: ReportKind,
        bank_name: Option<String>,
        output: W,
    ) -> Result<Self, TreasuryError> {
        let mut writer = csv::Writer::from_writer(output);
        if kind == ReportKind::Statement {
            writer.write_record(STATEMENT_COLUMNS)?;
        }
        let (totals, payouts, named_ids, last_configuration) = Default::default();
        let selection = bank_name.map(BankSelection::Name);
        Ok(Self { kind, selection, writer, totals, payouts, named_ids, last_configuration })
    }

    /// Adds the next round, which `configuration` governs.
    pub fn add_record(
        &mut self,
        configuration: &Arc<Configuration>,
        record: &Record,
    ) -> Result<(), TreasuryError> {
        check_pool(record)?;
        self.add_entries(configuration, &record.header, &record.entries)
    }

    /// Adds the next round from its `header` and the `entries` of the selected banks.
    fn add_entries<'a>(
        &mut self,
        configuration: &Arc<Configuration>,
        header: &RecordHeader,
        entries: impl IntoIterator<Item = &'a Entry>,
    ) -> Result<(), TreasuryError> {
        self.totals.add_header(header)?;
        let round = header.round;
        let deadline = format_time(configuration.timing.get_deadline_ms(round));
        self.payouts.resize(configuration.banks.len(), 0);
        self.last_configuration = Some(Arc::clone(configuration));
        if let Some(BankSelection::Name(name)) = &self.selection {
            let parse_id = || name.strip_prefix('#')?.parse().ok();
            self.named_ids.extend(configuration.find_bank_by_name(name).or_else(parse_id));
        }
        let mut entries: Vec<_> = entries.into_iter().collect();
        entries.sort_by_key(|entry| entry.outcome);
        for entry in entries {
            if let Outcome::Scored { bank, rank: Some(rank), reward } = entry.outcome
                && self.is_selected(bank)
            {
                self.payouts[bank as usize] += u128::from(reward);
                if self.kind == ReportKind::Statement {
                    let name = escape_text(&configuration.banks[bank as usize].name);
                    // The prefix keeps a spreadsheet from reading "12e3..." as a number.
                    let id = format!("0x{}", entry.header.compute_id());
                    self.writer.serialize((round, &deadline, bank, name, id, rank, reward))?;
                    self.totals.row_count += 1;
                }
            }
        }
        Ok(())
    }

    /// Writes the remaining rows, and returns the sums.
    pub fn finish_report(mut self) -> Result<Totals, TreasuryError> {
        self.totals.total_reported = self.payouts.iter().sum();
        if self.kind == ReportKind::Payouts {
            self.write_payouts()?;
        }
        self.writer.flush().map_err(csv::Error::from)?;
        Ok(self.totals)
    }

    fn write_payouts(&mut self) -> Result<(), csv::Error> {
        let Some(configuration) = self.last_configuration.take() else {
            return self.writer.write_record(PAYOUT_COLUMNS);
        };
        let has_membership = (configuration.banks.iter())
            .any(|bank| bank.is_frozen || bank.registrar.is_some() || bank.group.is_some());
        let column_count =
            PAYOUT_COLUMNS.len() + if has_membership { MEMBERSHIP_COLUMNS.len() } else { 0 };
        self.writer
            .write_record(PAYOUT_COLUMNS.iter().chain(&MEMBERSHIP_COLUMNS).take(column_count))?;
        for ((id, bank), payout) in (0..).zip(&configuration.banks).zip(&self.payouts) {
            if self.is_selected(id) {
                let status = match (bank.is_frozen, bank.public_key) {
                    (true, _) => "frozen",
                    (false, Some(_)) => "member",
                    (false, None) => "former",
                };
                let [registrar, group] = [bank.registrar.as_deref(), configuration.get_group(id)]
                    .map(|name| name.map(escape_text).unwrap_or_default());
                let (name, payout) = (escape_text(&bank.name), payout.to_string());
                let cells = [id.to_string(), name, payout, status.to_owned(), registrar, group];
                self.writer.write_record(&cells[..column_count])?;
                self.totals.row_count += 1;
            }
        }
        Ok(())
    }

    fn is_selected(&self, bank_id: BankId) -> bool {
        self.selection.as_ref().is_none_or(|selection| match selection {
            BankSelection::Id(id) => *id == bank_id,
            BankSelection::Name(_) => self.named_ids.contains(&bank_id),
        })
    }
}

impl Totals {
    fn add_header(&mut self, header: &RecordHeader) -> Result<(), TreasuryError> {
        let RecordHeader { round, reward_pool, unallocated, .. } = *header;
        let rewards = reward_pool.checked_sub(unallocated).ok_or(TreasuryError::Unbalanced {
            round,
            expected: reward_pool,
            actual: unallocated.into(),
        })?;
        self.record_hash = Some(header.compute_hash());
        self.total_rewards += u128::from(rewards);
        self.total_unallocated += u128::from(unallocated);
        self.total_pool += u128::from(reward_pool);
        Ok(())
    }
}

/// Checks that the rewards and the unallocated part add up to the pool.
fn check_pool(Record { header, entries }: &Record) -> Result<(), TreasuryError> {
    let get_reward = |outcome| match outcome {
        Outcome::Scored { rank: Some(_), reward, .. } => u128::from(reward),
        _ => 0,
    };
    let rewards: u128 = entries.iter().map(|entry| get_reward(entry.outcome)).sum();
    let (expected, actual) = (header.reward_pool, rewards + u128::from(header.unallocated));
    if actual != u128::from(expected) {
        return Err(TreasuryError::Unbalanced { round: header.round, expected, actual });
    }
    Ok(())
}

/// Prefixes an apostrophe unless `text` starts with a letter, so that a spreadsheet neither
/// evaluates it as a formula nor converts it to a number.
fn escape_text(text: &str) -> String {
    let prefix = if text.starts_with(char::is_alphabetic) { "" } else { "'" };
    format!("{prefix}{text}")
}
