//! Checks what the banks were told against the record, and summarizes it.

use std::fmt;
use std::time::Duration;

use anyhow::{bail, ensure};
use serde::Serialize;
use zkpot_api::ErrorCode;
use zkpot_audit::AuditSummary;
use zkpot_bank::ScoreReport;
use zkpot_client::SubmitOutcome;
use zkpot_ledger::{BankId, Entry, Metric, Outcome, Record, RecordHash, Round};
use zkpot_model::ModelShape;

use super::banks::{Cheat, Request};
use super::plan::Plan;
use crate::format::format_table;

const LEADERBOARD_LENGTH: usize = 10;

/// What the client answered to one request.
pub struct Response {
    pub request: Request,
    pub outcome: SubmitOutcome,
    pub duration: Duration,
}

#[derive(Serialize)]
pub struct Report {
    validator_count: usize,
    killed_count: usize,
    bank_count: usize,
    row_count: usize,
    is_holdout: bool,
    rounds: Vec<RoundReport>,
    audit: AuditSummary,
}

#[derive(Serialize)]
pub struct RoundReport {
    round: Round,
    record_hash: RecordHash,
    saved_count: usize,
    max_receipt_ms: u128,
    median_receipt_ms: u128,
    finality_ms: u64,
    leaderboard: Vec<Standing>,
    refusals: Vec<Refusal>,
}

#[derive(Serialize)]
struct Standing {
    rank: u32,
    bank: BankId,
    #[serde(flatten)]
    shape: ModelShape,
    #[serde(flatten)]
    score: ScoreReport,
    reward: u64,
}

#[derive(Serialize)]
struct Refusal {
    bank: BankId,
    cheat: Cheat,
    /// The score that the submission stated.
    score: Option<ScoreReport>,
    error_code: ErrorCode,
}

impl Report {
    pub fn new(plan: &Plan, rounds: Vec<RoundReport>, audit: AuditSummary) -> Self {
        let Plan { validator_count, bank_count, row_count, is_holdout, .. } = *plan;
        let killed_count = plan.get_fault_count();
        Self { validator_count, killed_count, bank_count, row_count, is_holdout, rounds, audit }
    }
}

impl RoundReport {
    /// Fails unless every honest request has a receipt and is in `record`, and every cheat was
    /// refused for the expected reason and is not.
    pub fn check_responses(
        record: &Record,
        responses: &[Response],
        finality_ms: u64,
        is_holdout: bool,
    ) -> anyhow::Result<Self> {
        let (mut receipt_durations, mut refusals) = (Vec::new(), Vec::new());
        let metric = record.header.metric;
        for Response { request, outcome, duration } in responses {
            let (bank, header) = (request.bank_id, request.transaction.get_header());
            let is_recorded = record.find_entry_index(header.compute_id()).is_some();
            match (request.cheat, outcome) {
                (None, SubmitOutcome::Saved(_)) if is_recorded => receipt_durations.push(*duration),
                (Some(cheat), SubmitOutcome::Refused(error))
                    if !is_recorded && error.code == cheat.get_expected_code(is_holdout) =>
                {
                    let score = header
                        .get_submission()
                        .map(|submission| ScoreReport::new(metric, submission.score));
                    refusals.push(Refusal { bank, cheat, score, error_code: error.code });
                }
                (cheat, _) => bail!(
                    "unexpected outcome for bank {bank} in round {} (cheat: {cheat:?}, in the \
                     record: {is_recorded}): {outcome:?}",
                    header.round
                ),
            }
        }
        let bank_entries =
            record.entries.iter().filter(|entry| !matches!(entry.outcome, Outcome::Curated { .. }));
        let (saved_count, entry_count) = (receipt_durations.len(), bank_entries.count());
        ensure!(entry_count == saved_count, "{entry_count} entries for {saved_count} receipts");
        receipt_durations.sort_unstable();
        let mut leaderboard: Vec<_> =
            record.entries.iter().filter_map(|entry| find_standing(entry, metric)).collect();
        leaderboard.sort_by_key(|standing| (standing.rank, standing.bank));
        leaderboard.truncate(LEADERBOARD_LENGTH);
        Ok(Self {
            round: record.header.round,
            record_hash: record.header.compute_hash(),
            saved_count,
            max_receipt_ms: receipt_durations[saved_count - 1].as_millis(),
            median_receipt_ms: receipt_durations[saved_count / 2].as_millis(),
            finality_ms,
            leaderboard,
            refusals,
        })
    }
}

fn find_standing(entry: &Entry, metric: Metric) -> Option<Standing> {
    let Outcome::Scored { bank, rank, reward } = entry.outcome else { return None };
    let submission = entry.header.get_submission()?;
    let score = ScoreReport::new(metric, submission.score);
    Some(Standing { rank: rank?, bank, shape: submission.shape.clone(), score, reward })
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for round in &self.rounds {
            writeln!(formatter, "\n{round}")?;
        }
        let Self { killed_count, validator_count, audit, .. } = self;
        writeln!(
            formatter,
            "Audit passed with {killed_count} of {validator_count} validators dead: {} proofs, and \
             every certificate, hash link, rank and reward up to round {}.",
            audit.proof_count, audit.last_round
        )
    }
}

impl fmt::Display for RoundReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { round, record_hash, saved_count, finality_ms, .. } = self;
        writeln!(
            formatter,
            "Round {round} was final {finality_ms} ms after its deadline, as record \
             {record_hash:.16}.\nAll {saved_count} honest submissions are in it. The median receipt \
             took {} ms and the slowest {} ms.\n",
            self.median_receipt_ms, self.max_receipt_ms
        )?;
        let header = ["Rank", "Bank", "Model", "Accuracy", "Precision", "Recall", "Reward"];
        let rows = self.leaderboard.iter().map(|Standing { rank, bank, shape, score, reward }| {
            let [accuracy, precision, recall] = score.format_values();
            [
                rank.to_string(),
                format!("bank-{bank}"),
                match shape {
                    ModelShape::Network(_) => "network",
                    ModelShape::Forest(_) => "trees",
                }
                .into(),
                accuracy,
                precision,
                recall,
                reward.to_string(),
            ]
        });
        let table = format_table(header, rows);
        writeln!(formatter, "{table}\n\nRefused, and absent from the record:")?;
        for Refusal { bank, cheat, score, error_code } in &self.refusals {
            let [accuracy, ..] = score.as_ref().map(ScoreReport::format_values).unwrap_or_default();
            writeln!(formatter, "  bank-{bank} sent {cheat} ({accuracy}): {error_code}")?;
        }
        Ok(())
    }
}
