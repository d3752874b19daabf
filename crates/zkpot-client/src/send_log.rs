//! The durable record of what a participant has sent.
//!
//! In the directory of its kind and round, a transaction has these files:
//!
//! | File | Written | Removed |
//! | --- | --- | --- |
//! | `ID.transaction` | before the first attempt | never |
//! | `ID.NONCE.unanswered` | before each call's first attempt | once all its attempts are refused, or the transaction is saved or known to be absent |
//! | `ID.receipt` | after the receipt is verified | never |

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use rand::RngExt;
use zkpot_api::{AdmissionProof, ApiError, ErrorCode};
use zkpot_files::{
    Access, FileError, FileFormat, IfExists, describe_io, list_directory, write_atomically,
};
use zkpot_ledger::{
    BankId, Body, BodyKind, ChainError, Header, InclusionProof, PublicKey, Round, Signer,
    Transaction,
};
use zkpot_secrets::TrackedSigner;
use zkpot_submission::Answer;

use crate::{
    Session, SessionError, StoredReceipt, SubmitOptions, SubmitOutcome, SubmitReport,
    verify_admission,
};

const TRANSACTION_EXTENSION: &str = "transaction";
const UNANSWERED_EXTENSION: &str = "unanswered";
const RECEIPT_EXTENSION: &str = "receipt";
/// No validator accepts more transactions of one kind from a sender in a round (rule A8).
const MAX_TRANSACTIONS_PER_SENDER: usize = 8;

/// The kinds of [`Body`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants are those of `Body`")]
pub enum TransactionKind {
    Submission,
    Registration,
    Change,
}

impl TransactionKind {
    fn from_body(body: &Body) -> Self {
        match body.get_kind() {
            BodyKind::Submission => Self::Submission,
            BodyKind::Registration => Self::Registration,
            BodyKind::Governance => Self::Change,
        }
    }

    fn get_directory_name(self) -> &'static str {
        match self {
            Self::Submission => "submissions",
            Self::Registration => "registrations",
            Self::Change => "changes",
        }
    }
}

/// The transactions in one session's state directory.
#[derive(Clone, Copy, Debug)]
pub struct SendLog<'a> {
    session: &'a Session,
}

impl<'a> SendLog<'a> {
    pub(crate) fn new(session: &'a Session) -> Self {
        Self { session }
    }

    /// Stores `transaction`, sends it, and stores its receipt.
    ///
    /// The outcome also covers the attempts of earlier calls and processes: while one of those is
    /// unanswered, or its receipt cannot be verified, a refusal is reported as unknown until the final
    /// record settles it.
    pub async fn send_transaction(
        &self,
        transaction: &Transaction,
        options: &SubmitOptions,
    ) -> Result<SubmitOutcome, SessionError> {
        let (key, header) = (self.session.get_key()?, transaction.get_header());
        self.session.link_round(header.round).await?;
        if let Ok(Some(proof)) = self.find_receipt(header) {
            return Ok(SubmitOutcome::Saved(proof));
        }
        let timeout = options.timeout.unwrap_or(Duration::MAX);
        if header.sender != key.get_public_key() {
            return self.settle_other_sender(header, timeout).await;
        }
        let was_closed = header.round < self.session.get_reader().get_open_round();
        key.check_signature(&transaction.signed_header.signature)?;
        self.store_transaction(transaction)?;
        let nonce: u64 = rand::rng().random();
        let marker_path = self.get_path(header, &format!("{nonce:016x}.{UNANSWERED_EXTENSION}"));
        write_atomically(&marker_path, &[], Access::Public, IfExists::Fail)?;

        let signer = TrackedSigner::new(key);
        let result = self.session.get_submitter().submit(&signer, transaction, options).await;
        let signing_result = signer.check_signatures();
        match result.as_ref().map(|report| (&report.outcome, report.is_settled_by_record)) {
            Ok((SubmitOutcome::Saved(proof), _)) => self.store_receipt(header, proof)?,
            Ok((SubmitOutcome::Unknown { .. }, _)) => {}
            Ok((_, true)) => self.remove_markers(header)?,
            Ok((_, false)) | Err(_) => remove_file(&marker_path)?,
        }
        let mut report = result?;
        if let Some(refusal) = self.find_limit_refusal(header, &report) {
            report.outcome = SubmitOutcome::Refused(refusal);
        }
        let refusal = match &report.outcome {
            SubmitOutcome::Saved(_) | SubmitOutcome::Unknown { .. } => return Ok(report.outcome),
            SubmitOutcome::Refused(refusal) => Some(refusal.clone()),
            SubmitOutcome::Unreachable(_) => None,
        };
        // Validators answer a retired key without a look at the record.
        let is_access_denied = refusal.as_ref().is_some_and(|e| e.code == ErrorCode::UnknownBank)
            && self.is_participant(header.round, &header.sender);
        if self.may_be_recorded(header)?
            || (was_closed && is_access_denied && !report.is_settled_by_record)
        {
            let timeout = timeout.saturating_sub(report.end_time);
            return self.settle_other_attempts(header, refusal, timeout).await;
        }
        Ok(signing_result.map(|()| report.outcome)?)
    }

    /// Returns a validator's `submission_limit`, if `report` lacks a quorum and the stored transactions
    /// confirm that answer. It otherwise takes f + 1 validators, because a faulty one can invent it.
    fn find_limit_refusal(&self, header: &Header, report: &SubmitReport) -> Option<ApiError> {
        let SubmitOutcome::Refused(ApiError { code: ErrorCode::NoQuorum, .. }) = report.outcome
        else {
            return None;
        };
        let refusal = report.requests.iter().find_map(|request| match &request.answer {
            Answer::Refused(error) if error.code == ErrorCode::SubmissionLimit => Some(error),
            _ => None,
        })?;
        let stored =
            self.list_headers(TransactionKind::from_body(&header.body), header.round).ok()?;
        let sent_count = stored.iter().filter(|other| other.sender == header.sender).count();
        (sent_count > MAX_TRANSACTIONS_PER_SENDER).then(|| refusal.clone())
    }

    /// Stores `transaction`, unless its file is intact.
    pub fn store_transaction(&self, transaction: &Transaction) -> Result<(), FileError> {
        let path = self.get_transaction_path(transaction.get_header());
        if Transaction::read_file(&path).is_ok_and(|stored| stored == *transaction) {
            return Ok(());
        }
        self.session.store_file(&path, transaction)
    }

    /// Returns the outcome of a transaction that the configured key cannot send. The participant's
    /// previous key may have sent it.
    async fn settle_other_sender(
        &self,
        header: &Header,
        timeout: Duration,
    ) -> Result<SubmitOutcome, SessionError> {
        if self.may_be_recorded(header)? {
            return self.settle_other_attempts(header, None, timeout).await;
        }
        let (expected, actual) = (self.session.get_key()?.get_public_key(), header.sender);
        let may_precede_key = || !self.is_participant(header.round, &expected);
        if header.round <= self.session.get_reader().get_open_round() && may_precede_key() {
            self.session.synchronize().await?;
            if may_precede_key()
                && let Some(proof) = self.settle_transaction(header).await?
            {
                return Ok(SubmitOutcome::Saved(AdmissionProof::Inclusion(proof.into())));
            }
        }
        Err(SessionError::WrongSender { expected, actual })
    }

    fn is_participant(&self, round: Round, key: &PublicKey) -> bool {
        self.session.get_reader().get_configuration(round).is_participant(key)
    }

    /// Returns whether `header` has an unanswered attempt or a receipt file, valid or not.
    pub fn may_be_recorded(&self, header: &Header) -> Result<bool, FileError> {
        // Another process stores its receipt before it removes its marker.
        Ok(self.is_unanswered(header)? || self.has_receipt_file(header)?)
    }

    /// Returns the outcome of a transaction that another call may have put in the record.
    async fn settle_other_attempts(
        &self,
        header: &Header,
        refusal: Option<ApiError>,
        timeout: Duration,
    ) -> Result<SubmitOutcome, SessionError> {
        if let Ok(Some(proof)) = self.find_receipt(header) {
            return Ok(SubmitOutcome::Saved(proof));
        }
        match tokio::time::timeout(timeout, self.settle_transaction(header)).await {
            Ok(Ok(Some(proof))) => {
                Ok(SubmitOutcome::Saved(AdmissionProof::Inclusion(proof.into())))
            }
            // A quorum has broken its promise, and the receipt is the evidence.
            Ok(Ok(None)) if let Some(proof) = self.find_receipt(header)? => {
                Ok(SubmitOutcome::Saved(proof))
            }
            Ok(Ok(None)) => Ok(SubmitOutcome::Refused(refusal.unwrap_or_else(|| {
                ApiError::new(ErrorCode::Late, "the round is final without this transaction")
            }))),
            Ok(Err(SessionError::Read(_))) | Err(_) => Ok(SubmitOutcome::Unknown { refusal }),
            Ok(Err(error)) => Err(error),
        }
    }

    /// Looks a sent transaction up in its round's final record, and stores the result.
    pub async fn settle_transaction(
        &self,
        header: &Header,
    ) -> Result<Option<InclusionProof>, SessionError> {
        let reader = self.session.get_reader();
        let proof = reader.fetch_result(header).await?;
        let proof = proof.map(|proof| proof.into_inner());
        if let Some(proof) = proof.clone()
            && !matches!(self.find_receipt(header), Ok(Some(_)))
        {
            self.store_receipt(header, &AdmissionProof::Inclusion(proof.into()))?;
        }
        self.remove_markers(header)?;
        Ok(proof)
    }

    /// Returns the rounds that have stored transactions of `kind`, in ascending order.
    pub fn list_rounds(&self, kind: TransactionKind) -> Result<Vec<Round>, FileError> {
        let paths = list_directory(&self.session.get_chain_path(kind.get_directory_name()))?;
        let mut rounds: Vec<_> =
            paths.iter().filter_map(|path| path.file_name()?.to_str()?.parse().ok()).collect();
        rounds.sort_unstable();
        Ok(rounds)
    }

    /// Returns the id of the bank that sent `header`, if a known configuration has its key.
    pub fn find_sender_id(&self, header: &Header) -> Option<BankId> {
        let configuration = self.session.get_reader().get_configuration(header.round);
        (configuration.find_bank_id(&header.sender))
            .or_else(|| self.session.find_bank_id(&header.sender))
    }

    /// Returns whether the state directory has a submission or registration of another bank.
    pub fn has_other_bank(&self) -> Result<bool, FileError> {
        for kind in [TransactionKind::Submission, TransactionKind::Registration] {
            for round in self.list_rounds(kind)?.into_iter().rev() {
                let stored = self.read_transactions(kind, round)?;
                if stored.iter().any(|stored| self.is_from_other_bank(stored.get_header())) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns whether `header` is known to belong to another bank that shares the state directory.
    fn is_from_other_bank(&self, header: &Header) -> bool {
        let (session, sender) = (self.session, &header.sender);
        header.body.get_kind() != BodyKind::Governance
            && session.get_key().is_ok_and(|key| key.get_public_key() != *sender)
            && session
                .find_own_bank_id()
                .is_some_and(|own_id| self.find_sender_id(header).is_some_and(|id| id != own_id))
    }

    /// Returns this chain's stored transactions of `kind` in `round`, except those of other banks. A
    /// damaged file is left out, so that it cannot keep a bank from proving again.
    pub fn list_transactions(
        &self,
        kind: TransactionKind,
        round: Round,
    ) -> Result<Vec<Transaction>, FileError> {
        let mut transactions = self.read_transactions(kind, round)?;
        transactions.retain(|transaction| !self.is_from_other_bank(transaction.get_header()));
        Ok(transactions)
    }

    fn read_transactions(
        &self,
        kind: TransactionKind,
        round: Round,
    ) -> Result<Vec<Transaction>, FileError> {
        let chain_id = self.session.get_reader().get_configuration(round).chain_id;
        Ok(list_directory(&self.get_directory(kind, round))?
            .iter()
            .filter(|path| path.extension().is_some_and(|name| name == TRANSACTION_EXTENSION))
            .filter_map(|path| Transaction::read_file(path).ok())
            .filter(|transaction| transaction.get_header().chain_id == chain_id)
            .collect())
    }

    /// Returns the headers of [`SendLog::list_transactions`], and those of the receipts whose
    /// transaction's file has been pruned or damaged.
    pub fn list_headers(
        &self,
        kind: TransactionKind,
        round: Round,
    ) -> Result<Vec<Header>, FileError> {
        let transactions = self.list_transactions(kind, round)?;
        let mut headers = Vec::from_iter(transactions.iter().map(Transaction::get_header).cloned());
        for path in list_directory(&self.get_directory(kind, round))? {
            if path.extension().is_some_and(|name| name == RECEIPT_EXTENSION)
                && headers.iter().all(|header| self.get_receipt_path(header) != path)
                && let Ok(StoredReceipt(proof)) = StoredReceipt::read_file(&path)
                && let Ok(header) = verify_admission(&self.session.get_reader().get_chain(), &proof)
                && !self.is_from_other_bank(header)
            {
                headers.push(header.clone());
            }
        }
        Ok(headers)
    }

    /// Returns the stored receipt of `header`. One that is damaged or cannot be verified is an error.
    pub fn find_receipt(&self, header: &Header) -> Result<Option<AdmissionProof>, SessionError> {
        if !self.has_receipt_file(header)? {
            return Ok(None);
        }
        let (path, round) = (self.get_receipt_path(header), header.round);
        let StoredReceipt(proof) = StoredReceipt::read_file(&path)?;
        let cause = match verify_admission(&self.session.get_reader().get_chain(), &proof) {
            Ok(actual) if actual == header => return Ok(Some(proof)),
            Ok(_) => ChainError::HashMismatch { part: "transaction", round },
            Err(cause) => cause,
        };
        Err(SessionError::UnverifiedReceipt { path, cause })
    }

    /// Returns whether a receipt of `header` was verified and stored, whatever the file holds now.
    pub fn has_receipt_file(&self, header: &Header) -> Result<bool, FileError> {
        let path = self.get_receipt_path(header);
        fs::exists(&path).map_err(describe_io(&path))
    }

    /// Returns whether an attempt for `header` may have succeeded without a receipt arriving.
    pub fn is_unanswered(&self, header: &Header) -> Result<bool, FileError> {
        Ok(!self.list_markers(header)?.is_empty())
    }

    /// Returns where the receipt of `header` is stored.
    pub fn get_receipt_path(&self, header: &Header) -> PathBuf {
        self.get_path(header, RECEIPT_EXTENSION)
    }

    /// Returns where the transaction of `header` is stored.
    pub fn get_transaction_path(&self, header: &Header) -> PathBuf {
        self.get_path(header, TRANSACTION_EXTENSION)
    }

    fn store_receipt(&self, header: &Header, proof: &AdmissionProof) -> Result<(), FileError> {
        // The receipt may be signed under a configuration that was learned with it.
        self.session.store_transitions(Some(header.round))?;
        self.session.store_file(&self.get_receipt_path(header), &StoredReceipt(proof.clone()))?;
        self.remove_markers(header)
    }

    fn list_markers(&self, header: &Header) -> Result<Vec<PathBuf>, FileError> {
        let directory = self.get_directory(TransactionKind::from_body(&header.body), header.round);
        let id = header.compute_id().to_string();
        let mut paths = list_directory(&directory)?;
        paths.retain(|path| {
            path.file_prefix().is_some_and(|prefix| *prefix == *id)
                && path.extension().is_some_and(|extension| extension == UNANSWERED_EXTENSION)
        });
        Ok(paths)
    }

    fn remove_markers(&self, header: &Header) -> Result<(), FileError> {
        self.list_markers(header)?.iter().try_for_each(|path| remove_file(path))
    }

    fn get_directory(&self, kind: TransactionKind, round: Round) -> PathBuf {
        self.session.get_chain_path(format!("{}/{round}", kind.get_directory_name()))
    }

    fn get_path(&self, header: &Header, extension: &str) -> PathBuf {
        let directory = self.get_directory(TransactionKind::from_body(&header.body), header.round);
        directory.join(format!("{}.{extension}", header.compute_id()))
    }
}

/// Removes a file, unless a concurrent process has.
fn remove_file(path: &Path) -> Result<(), FileError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(describe_io(path)),
    }
}
