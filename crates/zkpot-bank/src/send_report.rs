//! The result of sending a transaction.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Serialize;
use zkpot_api::{AdmissionProof, ApiError, ErrorCode};
use zkpot_client::{ON_TIME_MARGIN, Session, SubmitOutcome, get_time_ms, is_invalid};
use zkpot_ledger::{Header, Round, TransactionId};

use crate::{BankError, PhaseDurations};

/// What the sender knows about a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum OutcomeName {
    /// It has a verified receipt, and is in its round's record.
    Saved,
    /// It is not in the record.
    Refused,
    /// It may be in the record.
    Unknown,
}

/// The validators' error codes, and one for a failure to reach any of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum FailureCode {
    /// No validator answered.
    Unreachable,
    /// The validators' answer.
    #[serde(untagged)]
    #[strum(transparent)]
    Refusal(ErrorCode),
}

/// The outcome of a sent transaction, with its receipt or the reason for its refusal.
#[derive(Debug, Serialize)]
pub struct SendReport {
    /// The transaction's header.
    #[serde(skip)]
    pub header: Header,
    /// The outcome.
    pub outcome: OutcomeName,
    round: Round,
    submission_id: TransactionId,
    /// The stored transaction.
    pub submission_file: PathBuf,
    #[serde(flatten)]
    receipt: Option<ReceiptReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error_code: Option<FailureCode>,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<String>,
    /// For an agent's submission, the phases since its last report of the round.
    #[serde(rename = "phases_ms", skip_serializing_if = "PhaseDurations::is_empty")]
    pub phases: PhaseDurations,
}

#[derive(Debug, Serialize)]
struct ReceiptReport {
    receipt: Evidence,
    receipt_file: PathBuf,
    signature_count: usize,
}

/// [`AdmissionProof`] without its tag, so that `receipt.header` is a receipt's header.
#[derive(Debug, Serialize)]
#[serde(untagged)]
enum Evidence {
    Receipt(Box<zkpot_ledger::Receipt>),
    Inclusion(Box<zkpot_ledger::InclusionProof>),
    BatchReceipt(Box<zkpot_ledger::BatchReceipt>),
}

impl SendReport {
    pub(crate) fn new(session: &Session, header: Header, outcome: SubmitOutcome) -> Self {
        let send_log = session.get_send_log();
        let (outcome, proof, failure) = match outcome {
            SubmitOutcome::Saved(proof) => (OutcomeName::Saved, Some(proof), None),
            SubmitOutcome::Refused(error) => (
                OutcomeName::Refused,
                None,
                Some((FailureCode::Refusal(error.code), error.message)),
            ),
            SubmitOutcome::Unreachable(error) => {
                let message = format!("nothing was sent, because no validator answered: {error}");
                (OutcomeName::Refused, None, Some((FailureCode::Unreachable, message)))
            }
            SubmitOutcome::Unknown { refusal } => {
                let others = refusal.map(|error| format!("; some validators answered {error}"));
                let message = format!(
                    "it has no receipt, but may be recorded; submit the stored file again, or read \
                     the final record{}",
                    others.unwrap_or_default()
                );
                let code = FailureCode::Refusal(ErrorCode::OutcomeUnknown);
                (OutcomeName::Unknown, None, Some((code, message)))
            }
        };
        let receipt = proof.map(|proof| ReceiptReport {
            signature_count: count_signatures(&proof),
            receipt_file: send_log.get_receipt_path(&header),
            receipt: match proof {
                AdmissionProof::Receipt(receipt) => Evidence::Receipt(receipt),
                AdmissionProof::Inclusion(inclusion) => Evidence::Inclusion(inclusion),
                AdmissionProof::BatchReceipt(receipt) => Evidence::BatchReceipt(receipt),
            },
        });
        let (error_code, message) = failure.unzip();
        Self {
            outcome,
            round: header.round,
            submission_id: header.compute_id(),
            submission_file: send_log.get_transaction_path(&header),
            receipt,
            error_code,
            message,
            header,
            phases: PhaseDurations::default(),
        }
    }

    /// Returns the report of a file at `path` that the client refused without sending it.
    pub fn refuse_file(session: &Session, header: &Header, path: &Path, refusal: ApiError) -> Self {
        let report = Self::new(session, header.clone(), SubmitOutcome::Refused(refusal));
        Self { submission_file: path.to_owned(), ..report }
    }

    /// Returns the validators' error code, unless it is saved or none of them was reached.
    pub fn get_error_code(&self) -> Option<ErrorCode> {
        if let Some(FailureCode::Refusal(code)) = self.error_code { Some(code) } else { None }
    }

    /// Returns the error code and the message, unless it is saved.
    pub fn get_failure(&self) -> Option<(FailureCode, &str)> {
        self.error_code.zip(self.message.as_deref())
    }

    /// Returns the receipt's file, if it is saved.
    pub fn get_receipt_path(&self) -> Option<&Path> {
        self.receipt.as_ref().map(|receipt| receipt.receipt_file.as_path())
    }

    /// Returns whether sending it again cannot change the outcome.
    pub(crate) fn is_final(&self) -> bool {
        let is_final =
            |code| is_invalid(code) || matches!(code, ErrorCode::Late | ErrorCode::SubmissionLimit);
        self.outcome == OutcomeName::Saved || self.get_error_code().is_some_and(is_final)
    }

    /// Returns whether it was refused because the round closed before validators accepted it. For a
    /// transaction that started on time, the code is then `overloaded`.
    pub fn has_missed_deadline(&self, session: &Session) -> bool {
        let timing = session.get_reader().get_configuration(self.round).timing;
        let remaining_ms = timing.get_deadline_ms(self.round).saturating_sub(get_time_ms());
        match self.get_error_code() {
            Some(ErrorCode::Late) => true,
            Some(ErrorCode::Overloaded) => Duration::from_millis(remaining_ms) < ON_TIME_MARGIN,
            _ => false,
        }
    }
}

/// Returns the number of validators that signed `proof`.
pub fn count_signatures(proof: &AdmissionProof) -> usize {
    proof.list_signers().len()
}

impl fmt::Display for SendReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Outcome: {} in round {}", self.outcome, self.round)?;
        writeln!(formatter, "Id:      {}", self.submission_id)?;
        if let Some(ReceiptReport { receipt_file, signature_count, .. }) = &self.receipt {
            let path = receipt_file.display();
            writeln!(formatter, "Receipt: {path}, signed by {signature_count} validators")?;
        }
        if let Some((code, message)) = self.error_code.zip(self.message.as_ref()) {
            writeln!(formatter, "Error:   {code}: {message}")?;
            writeln!(formatter, "File:    {}", self.submission_file.display())?;
        }
        Ok(())
    }
}

/// The report of a model that was not proved, because the round would refuse it or is unavailable.
#[derive(Debug, Serialize)]
pub struct ModelRefusal {
    outcome: OutcomeName,
    round: Round,
    error_code: FailureCode,
    message: String,
}

impl ModelRefusal {
    /// Returns the refusal that `error` stands for, if validators have a code for it.
    pub fn from_error(error: &BankError) -> Option<Self> {
        let (round, error_code) = match *error {
            BankError::UnknownBank { round, .. } | BankError::FrozenKey { round, .. } => {
                (round, FailureCode::Refusal(ErrorCode::UnknownBank))
            }
            BankError::ModelTooLarge { round, .. } => {
                (round, FailureCode::Refusal(ErrorCode::TooLarge))
            }
            BankError::Unavailable { round, code, .. } => {
                (round, code.map_or(FailureCode::Unreachable, FailureCode::Refusal))
            }
            _ => return None,
        };
        Some(Self { outcome: OutcomeName::Refused, round, error_code, message: error.to_string() })
    }
}

impl fmt::Display for ModelRefusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Outcome: {} in round {}", self.outcome, self.round)?;
        writeln!(formatter, "Error:   {}: {}", self.error_code, self.message)
    }
}
