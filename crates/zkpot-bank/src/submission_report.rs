//! The report of the commands that create or check a submission file.

use std::fmt;

use serde::Serialize;
use zkpot_client::{Session, format_time};
use zkpot_ledger::{Commitment, Configuration, Round, Transaction, TransactionId};

use crate::{BankError, ScoreReport};

/// What a submission states.
#[derive(Debug, Serialize)]
pub struct SubmissionReport {
    round: Round,
    deadline: String,
    submission_id: TransactionId,
    bank: Option<String>,
    commitment: Commitment,
    #[serde(flatten)]
    score: ScoreReport,
    proof_bytes: usize,
}

impl SubmissionReport {
    /// Describes `transaction`, without checking it.
    pub fn new(session: &Session, transaction: &Transaction) -> Result<Self, BankError> {
        let round = transaction.get_header().round;
        Self::from_configuration(&session.get_reader().get_configuration(round), transaction)
    }

    /// Like [`Self::new`], with the `configuration` of the transaction's round.
    pub fn from_configuration(
        configuration: &Configuration,
        transaction: &Transaction,
    ) -> Result<Self, BankError> {
        let header = transaction.get_header();
        let submission = header.get_submission().ok_or(BankError::NotSubmission)?;
        let bank_id = configuration.find_bank_id(&header.sender);
        Ok(Self {
            round: header.round,
            deadline: format_time(configuration.timing.get_deadline_ms(header.round)),
            submission_id: header.compute_id(),
            bank: bank_id.map(|id| configuration.banks[id as usize].name.clone()),
            commitment: submission.commitment,
            score: ScoreReport::new(configuration.reward_rule.metric, submission.score),
            proof_bytes: transaction.proof.len(),
        })
    }
}

impl fmt::Display for SubmissionReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Submission: {}", self.submission_id)?;
        writeln!(formatter, "Bank:       {}", self.bank.as_deref().unwrap_or("not a member"))?;
        writeln!(formatter, "Round:      {}, with the deadline {}", self.round, self.deadline)?;
        writeln!(formatter, "Score:      {}", self.score)?;
        writeln!(formatter, "Proof:      {} bytes", self.proof_bytes)
    }
}
