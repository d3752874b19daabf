//! The options and the report of every command that sends a transaction.

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use clap::Args;
use serde::Serialize;
use zkpot_api::{AdmissionProof, ApiError, ErrorCode};
use zkpot_client::{FailoverPolicy, Session, SubmitOptions, SubmitOutcome};
use zkpot_ledger::{Body, Header, Round, Transaction, TransactionId, ValidatorIndex};
use zkpot_output::{Output, get_exit_code};

#[derive(Args)]
pub struct SendArguments {
    /// Use only the validator with this index, from 0. Repeat it to allow several.
    #[arg(long = "gateway", value_name = "INDEX")]
    gateways: Vec<ValidatorIndex>,
    /// How long to retry transient refusals, such as no_quorum; never beyond the deadline.
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    retry_seconds: u32,
}

impl SendArguments {
    /// Returns the options of an unattended sender.
    pub fn retry_until_deadline() -> Self {
        Self { gateways: Vec::new(), retry_seconds: u32::MAX }
    }

    pub async fn send_transaction(
        &self,
        session: &Session,
        transaction: &Transaction,
    ) -> anyhow::Result<SendReport> {
        let header = transaction.get_header();
        let configured_gateway = session.find_preferred_gateway(header.round)?;
        let retry_timeout = Some(Duration::from_secs(self.retry_seconds.into()));
        let options = SubmitOptions {
            preferred_gateway: self.gateways.first().copied().or(configured_gateway),
            allowed_gateways: self.gateways.clone(),
            policy: FailoverPolicy { retry_timeout, ..FailoverPolicy::default() },
        };
        let outcome = session.get_outbox().send_transaction(transaction, &options).await?;
        Ok(SendReport::new(session, header.clone(), outcome))
    }

    /// Signs and sends a registration or a change in the open round, or in the next one if the
    /// open round closes first.
    pub async fn send_body(&self, session: &Session, body: Body) -> anyhow::Result<SendReport> {
        let (key, chain) = (session.get_key()?, session.get_client().get_chain());
        let chain_id = chain.get_newest().chain_id;
        let sign_body =
            |round| Transaction::sign(key, chain_id, round, body.clone(), Default::default());
        let round = session.get_next_round();
        let report = self.send_transaction(session, &sign_body(round)).await?;
        if report.is_late() {
            return self.send_transaction(session, &sign_body(round + 1)).await;
        }
        Ok(report)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum OutcomeName {
    Saved,
    Refused,
    Unknown,
}

/// The validators' error codes, and one for a failure to reach any of them.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
enum FailureCode {
    Unreachable,
    #[serde(untagged)]
    #[strum(transparent)]
    Refusal(ErrorCode),
}

#[derive(Serialize)]
pub struct SendReport {
    #[serde(skip)]
    pub header: Header,
    pub outcome: OutcomeName,
    round: Round,
    submission_id: TransactionId,
    submission_file: PathBuf,
    #[serde(flatten)]
    receipt: Option<ReceiptReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error_code: Option<FailureCode>,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<String>,
}

#[derive(Serialize)]
struct ReceiptReport {
    receipt: Evidence,
    receipt_file: PathBuf,
    signature_count: usize,
}

/// [`AdmissionProof`] without its tag, so that `receipt.header` is a receipt's header.
#[derive(Serialize)]
#[serde(untagged)]
enum Evidence {
    Receipt(Box<zkpot_ledger::Receipt>),
    Inclusion(Box<zkpot_ledger::InclusionProof>),
}

impl SendReport {
    fn new(session: &Session, header: Header, outcome: SubmitOutcome) -> Self {
        let outbox = session.get_outbox();
        let (outcome, proof, failure) = match outcome {
            SubmitOutcome::Saved(proof) => (OutcomeName::Saved, Some(proof), None),
            SubmitOutcome::Refused(error) => (
                OutcomeName::Refused,
                None,
                Some((FailureCode::Refusal(error.code), error.message)),
            ),
            SubmitOutcome::Unreachable(error) => {
                let message = format!("nothing was sent, because no gateway answered: {error}");
                (OutcomeName::Refused, None, Some((FailureCode::Unreachable, message)))
            }
            SubmitOutcome::Unknown { refusal } => {
                let others = refusal.map(|error| format!("; other attempts got {error}"));
                let message = format!(
                    "an attempt is unanswered; submit the stored file again, or read the final \
                     record{}",
                    others.unwrap_or_default()
                );
                let code = FailureCode::Refusal(ErrorCode::OutcomeUnknown);
                (OutcomeName::Unknown, None, Some((code, message)))
            }
        };
        let receipt = proof.map(|proof| ReceiptReport {
            signature_count: count_signatures(&proof),
            receipt_file: outbox.get_receipt_path(&header),
            receipt: match proof {
                AdmissionProof::Receipt(receipt) => Evidence::Receipt(receipt),
                AdmissionProof::Inclusion(inclusion) => Evidence::Inclusion(inclusion),
            },
        });
        let (error_code, message) = failure.unzip();
        Self {
            outcome,
            round: header.round,
            submission_id: header.compute_id(),
            submission_file: outbox.get_transaction_path(&header),
            receipt,
            error_code,
            message,
            header,
        }
    }

    /// Returns the report of a file at `path` that the client refused without sending it.
    pub fn refuse_file(session: &Session, header: &Header, path: &Path, refusal: ApiError) -> Self {
        let report = Self::new(session, header.clone(), SubmitOutcome::Refused(refusal));
        Self { submission_file: path.to_owned(), ..report }
    }

    /// Returns whether the round had closed, and no attempt is unanswered.
    pub fn is_late(&self) -> bool {
        self.error_code == Some(FailureCode::Refusal(ErrorCode::Late))
    }

    /// Prints the report, and returns success only if the transaction is saved.
    pub fn print_outcome(&self, output: Output) -> anyhow::Result<ExitCode> {
        output.print_report(self)?;
        Ok(get_exit_code(self.outcome == OutcomeName::Saved))
    }
}

pub fn count_signatures(proof: &AdmissionProof) -> usize {
    match proof {
        AdmissionProof::Receipt(receipt) => receipt.certificate.signatures.len(),
        AdmissionProof::Inclusion(proof) => proof.final_header.certificate.signatures.len(),
    }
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

/// The report of a model that the round would refuse, so that it was not proved.
#[derive(Serialize)]
pub struct ModelRefusal {
    outcome: OutcomeName,
    round: Round,
    error_code: ErrorCode,
    message: String,
}

impl ModelRefusal {
    pub fn new(round: Round, ApiError { code, message, .. }: ApiError) -> Self {
        Self { outcome: OutcomeName::Refused, round, error_code: code, message }
    }
}

impl fmt::Display for ModelRefusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Outcome: {} in round {}", self.outcome, self.round)?;
        writeln!(formatter, "Error:   {}: {}", self.error_code, self.message)
    }
}
