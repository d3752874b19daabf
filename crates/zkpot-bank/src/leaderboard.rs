//! The submissions of a final round, best first.

use serde::Serialize;
use zkpot_ledger::{BankId, Commitment, Configuration, Entry, Outcome, Record, TransactionId};

use crate::ScoreReport;

/// One submission of a record.
#[derive(Debug, Serialize)]
pub struct SubmissionRow {
    /// The transaction's id.
    pub submission_id: TransactionId,
    /// The bank's name.
    pub bank: String,
    bank_id: BankId,
    commitment: Commitment,
    /// The proven score.
    #[serde(flatten)]
    pub score: ScoreReport,
    /// `None` if another submission of the bank is at least as good, or if `is_frozen`.
    pub rank: Option<u32>,
    /// In minor currency units.
    pub reward: u64,
    /// The bank's group of affiliated banks.
    pub group: Option<String>,
    /// Whether it does not count, because the bank's key was frozen.
    pub is_frozen: bool,
}

/// Lists the submissions of `record`, which `configuration` governs, by rank and then by bank.
pub fn build_leaderboard(configuration: &Configuration, record: &Record) -> Vec<SubmissionRow> {
    let build_row = |Entry { header, outcome }: &Entry| {
        let (bank, rank, reward) = match *outcome {
            Outcome::Scored { bank, rank, reward } => (bank, rank, reward),
            Outcome::Frozen { bank } => (bank, None, 0),
            _ => return None,
        };
        let submission = header.get_submission()?;
        Some(SubmissionRow {
            submission_id: header.compute_id(),
            bank: configuration.banks[bank as usize].name.clone(),
            bank_id: bank,
            commitment: submission.commitment,
            score: ScoreReport::new(record.header.metric, submission.score),
            rank,
            reward,
            group: configuration.get_group(bank).map(str::to_owned),
            is_frozen: matches!(outcome, Outcome::Frozen { .. }),
        })
    };
    let mut rows: Vec<_> = record.entries.iter().filter_map(build_row).collect();
    rows.sort_by_key(|row| (row.rank.is_none(), row.rank, row.bank_id));
    rows
}
