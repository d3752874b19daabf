//! One receipt, as `receipt verify`, `receipt explain` and the explorer present it.

use std::fmt;

use serde::Serialize;
use zkpot_api::AdmissionProof;
use zkpot_client::{LedgerReader, Session, verify_admission};
use zkpot_ledger::{CertificateError, ChainError, Header, PublicKey, Round, TransactionId};

use crate::{BankError, Explanation, Status, count_signatures, explain_transaction};

/// Checks the signatures of `proof`, and returns the header that it shows to be saved.
pub fn verify_receipt<'a>(
    reader: &LedgerReader,
    proof: &'a AdmissionProof,
) -> Result<&'a Header, BankError> {
    verify_admission(&reader.get_chain(), proof).map_err(|error| match error {
        ChainError::BeforeCheckpoint { .. } => BankError::ReceiptBeforeCheckpoint(error),
        ChainError::WrongChain { .. } => BankError::ReceiptOfOtherChain(error),
        _ => BankError::InvalidReceipt(error),
    })
}

/// Like [`verify_receipt`], but fails only under configurations that a quorum has confirmed.
pub async fn confirm_receipt<'a>(
    session: &Session,
    proof: &'a AdmissionProof,
) -> Result<&'a Header, BankError> {
    if let Err(ChainError::BeforeCheckpoint { .. }) =
        verify_admission(&session.get_reader().get_chain(), proof)
    {
        session.link_genesis().await?;
    }
    if let Err(ChainError::InvalidCertificate(CertificateError::WrongConfiguration { .. })) =
        verify_admission(&session.get_reader().get_chain(), proof)
    {
        session.confirm_configuration().await?;
    }
    verify_receipt(session.get_reader(), proof)
}

/// What a valid receipt says by itself.
#[derive(Serialize)]
pub struct VerifiedReceipt {
    round: Round,
    submission_id: TransactionId,
    sender: PublicKey,
    signature_count: usize,
    has_retired_quorum: bool,
}

impl VerifiedReceipt {
    /// Verifies `proof`. It asks the validators only if `proof` names a configuration that `session` lacks.
    pub async fn verify(session: &Session, proof: &AdmissionProof) -> Result<Self, BankError> {
        let header = confirm_receipt(session, proof).await?;
        Ok(Self {
            round: header.round,
            submission_id: header.compute_id(),
            sender: header.sender,
            signature_count: count_signatures(proof),
            has_retired_quorum: session.get_reader().has_retired_quorum(header.round),
        })
    }
}

impl fmt::Display for VerifiedReceipt {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { round, submission_id, sender, signature_count, has_retired_quorum } = self;
        writeln!(formatter, "The receipt is valid: {signature_count} validators signed it.")?;
        writeln!(formatter, "It covers transaction {submission_id} of {sender} in round {round}.")?;
        if *has_retired_quorum {
            writeln!(formatter, "Retired keys can sign for that round, so check its record too.")?;
        }
        Ok(())
    }
}

/// A verified receipt, and what the record made of its transaction.
#[derive(Serialize)]
pub struct ReceiptReport {
    signature_count: usize,
    has_retired_quorum: bool,
    /// The inclusion, rank and reward.
    #[serde(flatten)]
    pub explanation: Explanation,
    /// Set if the final record lacks the transaction.
    warning: Option<&'static str>,
}

impl ReceiptReport {
    /// Verifies `proof`, and looks its transaction up in the final record.
    pub async fn explain_receipt(
        session: &Session,
        proof: &AdmissionProof,
    ) -> Result<Self, BankError> {
        let header = confirm_receipt(session, proof).await?;
        let explanation = explain_transaction(session, header).await?;
        let has_retired_quorum = session.get_reader().has_retired_quorum(header.round);
        let warning = (explanation.status == Status::Absent).then_some(if has_retired_quorum {
            "A quorum broke its promise, or its keys signed after their retirement."
        } else {
            "This receipt and that record prove that a quorum broke its promise."
        });
        let signature_count = count_signatures(proof);
        Ok(Self { signature_count, has_retired_quorum, explanation, warning })
    }
}

impl fmt::Display for ReceiptReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { signature_count, explanation, warning, .. } = self;
        writeln!(formatter, "The receipt is valid: {signature_count} validators signed it.")?;
        write!(formatter, "{explanation}")?;
        warning.map_or(Ok(()), |warning| writeln!(formatter, "{warning}"))
    }
}
