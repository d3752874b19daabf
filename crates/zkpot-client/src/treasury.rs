//! Statements and payouts as CSV, from verified records.

use std::io::Write;
use std::ops::RangeInclusive;

use futures::{StreamExt, stream};
use serde::Serialize;
use zkpot_ledger::{BankId, Outcome, Record, Round};

use crate::{Client, ReadError};

const CONCURRENT_DOWNLOAD_COUNT: usize = 8;
const STATEMENT_COLUMNS: [&str; 7] =
    ["round", "deadline", "bank_id", "bank", "submission_id", "rank", "reward"];
const PAYOUT_COLUMNS: [&str; 3] = ["bank_id", "bank", "payout"];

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
}

/// Writes a report on `rounds` as CSV, for one bank or all. `report_progress` is called after each
/// round.
pub async fn write_report(
    client: &Client,
    kind: ReportKind,
    rounds: RangeInclusive<Round>,
    selected_bank: Option<BankId>,
    output: impl Write,
    report_progress: impl Fn(Round),
) -> Result<Totals, TreasuryError> {
    let is_selected = |bank| selected_bank.is_none_or(|selected| selected == bank);
    let mut writer = csv::Writer::from_writer(output);
    writer.write_record(match kind {
        ReportKind::Statement => &STATEMENT_COLUMNS[..],
        ReportKind::Payouts => &PAYOUT_COLUMNS[..],
    })?;
    let (mut totals, mut payouts, last_round) = (Totals::default(), Vec::new(), *rounds.end());
    let mut records = stream::iter(rounds)
        .map(|round| client.fetch_record(round))
        .buffered(CONCURRENT_DOWNLOAD_COUNT);
    while let Some(final_record) = records.next().await {
        let record = final_record?.into_inner().record;
        totals.add_record(&record)?;
        let round = record.header.round;
        let configuration = client.get_configuration(round);
        let deadline = format_time(configuration.timing.get_deadline_ms(round));
        payouts.resize(configuration.banks.len(), 0);
        let mut entries = record.entries;
        entries.sort_by_key(|entry| entry.outcome);
        for entry in entries {
            if let Outcome::Scored { bank, rank: Some(rank), reward } = entry.outcome
                && is_selected(bank)
            {
                payouts[bank as usize] += u128::from(reward);
                if kind == ReportKind::Statement {
                    let name = escape_text(&configuration.banks[bank as usize].name);
                    // The prefix keeps a spreadsheet from reading "12e3..." as a number.
                    let id = format!("0x{}", entry.header.compute_id());
                    writer.serialize((round, &deadline, bank, name, id, rank, reward))?;
                    totals.row_count += 1;
                }
            }
        }
        report_progress(round);
    }
    totals.total_reported = payouts.iter().sum();
    if kind == ReportKind::Payouts {
        let banks = &client.get_configuration(last_round).banks;
        for ((id, bank), payout) in
            (0..).zip(banks).zip(payouts).filter(|((id, _), _)| is_selected(*id))
        {
            writer.serialize((id, escape_text(&bank.name), payout))?;
            totals.row_count += 1;
        }
    }
    writer.flush().map_err(csv::Error::from)?;
    Ok(totals)
}

impl Totals {
    fn add_record(&mut self, Record { header, entries }: &Record) -> Result<(), TreasuryError> {
        let get_reward = |outcome| match outcome {
            Outcome::Scored { rank: Some(_), reward, .. } => u128::from(reward),
            _ => 0,
        };
        let rewards: u128 = entries.iter().map(|entry| get_reward(entry.outcome)).sum();
        let (expected, actual) = (header.reward_pool, rewards + u128::from(header.unallocated));
        if actual != u128::from(expected) {
            return Err(TreasuryError::Unbalanced { round: header.round, expected, actual });
        }
        self.total_rewards += rewards;
        self.total_unallocated += u128::from(header.unallocated);
        self.total_pool += u128::from(header.reward_pool);
        Ok(())
    }
}

/// Returns a time in Unix milliseconds in RFC 3339 form.
pub fn format_time(time_ms: u64) -> String {
    let timestamp =
        i64::try_from(time_ms).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    timestamp.map_or_else(|| format!("{time_ms} ms after 1970"), |time| time.to_string())
}

/// Prefixes an apostrophe unless `text` starts with a letter, so that a spreadsheet neither
/// evaluates it as a formula nor converts it to a number.
fn escape_text(text: &str) -> String {
    let prefix = if text.starts_with(char::is_alphabetic) { "" } else { "'" };
    format!("{prefix}{text}")
}
