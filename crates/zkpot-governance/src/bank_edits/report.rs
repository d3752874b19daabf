//! What became of a request.

use std::fmt;
use std::path::PathBuf;

use serde::Serialize;
use zkpot_bank::{FailureCode, OutcomeName, SendReport};
use zkpot_ledger::{Round, TransactionId};

use super::RowLabel;
use super::send::count_edits;

/// What the sender knows about a request's transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum EditOutcome {
    /// The ledger already had the result, so nothing was sent.
    Unchanged,
    /// The outcome of the first transaction that was not saved, or else `saved`.
    #[serde(untagged)]
    #[strum(transparent)]
    Sent(OutcomeName),
}

/// What the final records did with a request's edits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum EditResult {
    /// Every bank has the requested result.
    Applied,
    /// Some do not, because another edit took precedence.
    Skipped,
}

/// The outcome of a request, and its result if the sender has waited for it.
#[derive(Debug, Serialize)]
pub struct BankEditReport {
    outcome: EditOutcome,
    /// The round of the last transaction.
    round: Round,
    bank_count: usize,
    /// The banks that already had the requested result.
    unchanged_count: usize,
    transactions: Vec<TransactionReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error_code: Option<FailureCode>,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) result: Option<EditResult>,
    /// The first round that has all the applied edits.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) activation_round: Option<Round>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) skipped_banks: Vec<RowLabel>,
}

/// A [`SendReport`] without its receipt, which repeats every edit.
#[derive(Debug, Serialize)]
struct TransactionReport {
    outcome: OutcomeName,
    round: Round,
    submission_id: TransactionId,
    edit_count: usize,
    submission_file: PathBuf,
    #[serde(skip_serializing_if = "Option::is_none")]
    receipt_file: Option<PathBuf>,
}

impl BankEditReport {
    pub(super) fn new(
        sent: &[SendReport],
        open_round: Round,
        bank_count: usize,
        unchanged_count: usize,
    ) -> Self {
        let decisive = sent.iter().find(|sent| sent.outcome != OutcomeName::Saved).or(sent.last());
        let failure = decisive.and_then(SendReport::get_failure);
        let transactions = sent.iter().map(|sent| TransactionReport {
            outcome: sent.outcome,
            round: sent.header.round,
            submission_id: sent.header.compute_id(),
            edit_count: count_edits(&sent.header.body),
            submission_file: sent.submission_file.clone(),
            receipt_file: sent.get_receipt_path().map(Into::into),
        });
        Self {
            outcome: decisive
                .map_or(EditOutcome::Unchanged, |sent| EditOutcome::Sent(sent.outcome)),
            round: decisive.map_or(open_round, |sent| sent.header.round),
            bank_count,
            unchanged_count,
            transactions: transactions.collect(),
            error_code: failure.map(|(code, _)| code),
            message: failure.map(|(_, message)| message.to_owned()),
            result: None,
            activation_round: None,
            skipped_banks: Vec::new(),
        }
    }

    /// Returns whether all edits are saved, and none is known to be skipped.
    pub fn is_success(&self) -> bool {
        matches!(self.outcome, EditOutcome::Unchanged | EditOutcome::Sent(OutcomeName::Saved))
            && self.result != Some(EditResult::Skipped)
    }
}

impl fmt::Display for BankEditReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { outcome, round, bank_count, unchanged_count, .. } = self;
        writeln!(formatter, "Outcome: {outcome} in round {round}")?;
        writeln!(formatter, "Banks:   {bank_count}, of which {unchanged_count} needed no edit")?;
        for TransactionReport { outcome, round, submission_id, edit_count, .. } in
            &self.transactions
        {
            writeln!(
                formatter,
                "Id:      {submission_id}, {outcome} in round {round} (edits: {edit_count})"
            )?;
        }
        if let Some((code, message)) = self.error_code.zip(self.message.as_ref()) {
            writeln!(formatter, "Error:   {code}: {message}")?;
            writeln!(formatter, "Repeat the command to send only what is missing.")?;
        }
        for label in &self.skipped_banks {
            writeln!(formatter, "Skipped: {label}, because another edit took precedence")?;
        }
        match (self.activation_round, self.skipped_banks.len()) {
            (Some(round), 0) => writeln!(formatter, "Result:  applied, active from round {round}"),
            (Some(round), _) => {
                writeln!(formatter, "Result:  any other bank's edits are active from round {round}")
            }
            (None, _) => Ok(()),
        }
    }
}
