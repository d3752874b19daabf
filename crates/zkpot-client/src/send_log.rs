//! The durable record of what a participant has sent.
//!
//! Submissions and registrations are in their bank's subdirectory, and changes in the state directory
//! itself. In the directory of its kind and round, a transaction has these files:
//!
//! | File | Written | Removed |
//! | --- | --- | --- |
//! | `ID.transaction` | before the first attempt | never |
//! | `ID.NONCE.unanswered` | before each call's first attempt | once all its attempts are refused, or the transaction is saved or known to be absent |
//! | `ID.receipt` | after the receipt is verified | never |

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::time::Duration;

use rand::RngExt;
use zkpot_api::{AdmissionProof, ApiError, ErrorCode};
use zkpot_files::{
    Access, FileError, FileFormat, describe_io, list_directory, sync_paths, write_without_sync,
};
use zkpot_ledger::{
    Body, BodyKind, ChainError, Header, InclusionProof, PublicKey, Round, Signer, Transaction,
};
use zkpot_secrets::TrackedSigner;
use zkpot_submission::Answer;

use crate::files::{create_directory, get_directory, remove_file};
use crate::{
    BankIds, Session, SessionError, StoredReceipt, SubmitOptions, SubmitOutcome, SubmitReport,
    verify_admission,
};

const TRANSACTION_EXTENSION: &str = "transaction";
const UNANSWERED_EXTENSION: &str = "unanswered";
const RECEIPT_EXTENSION: &str = "receipt";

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
        self.send_observed_transaction(transaction, options, |_| {}).await
    }

    /// Like [`SendLog::send_transaction`], and passes the report of this call's requests, if it makes
    /// any, to `observe_report`.
    pub async fn send_observed_transaction(
        &self,
        transaction: &Transaction,
        options: &SubmitOptions,
        observe_report: impl FnOnce(&SubmitReport),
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
        self.stage_transaction(transaction)?;
        let nonce: u64 = rand::rng().random();
        // The marker migrates if the requests learn the bank's id.
        let marker_extension = format!("{nonce:016x}.{UNANSWERED_EXTENSION}");
        let marker_path = self.prepare_path(header, &marker_extension)?;
        fs::File::create_new(&marker_path).map_err(describe_io(&marker_path))?;
        self.sync_transaction(header)?;

        let signer = TrackedSigner::new(key);
        let result = self.session.get_submitter().submit(&signer, transaction, options).await;
        self.session.get_bank_directories().migrate_files()?;
        let signing_result = signer.check_signatures();
        match result.as_ref().map(|report| (&report.outcome, report.is_settled_by_record)) {
            Ok((SubmitOutcome::Saved(proof), _)) => self.store_receipt(header, proof)?,
            Ok((SubmitOutcome::Unknown { .. }, _)) => {}
            Ok((_, true)) => self.remove_markers(header)?,
            Ok((_, false)) | Err(_) => remove_file(&self.prepare_path(header, &marker_extension)?)?,
        }
        let mut report = result?;
        observe_report(&report);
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
            && self.is_participant(header.round, &header.sender) != Some(false);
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
        let sent = stored.iter().filter(|other| other.sender == header.sender);
        (sent.map(Header::compute_weight).sum::<usize>() > zkpot_ledger::MAX_SENDER_WEIGHT)
            .then(|| refusal.clone())
    }

    /// Stores `transaction`, unless its file is intact.
    pub fn store_transaction(&self, transaction: &Transaction) -> Result<(), FileError> {
        self.stage_transaction(transaction)?;
        self.sync_transaction(transaction.get_header())
    }

    /// Like [`SendLog::store_transaction`], but the file becomes durable only when it is sent.
    pub fn stage_transaction(&self, transaction: &Transaction) -> Result<(), FileError> {
        let path = self.prepare_path(transaction.get_header(), TRANSACTION_EXTENSION)?;
        if Transaction::read_file(&path).is_ok_and(|stored| stored == *transaction) {
            return Ok(());
        }
        let directory = get_directory(&path);
        create_directory(get_directory(directory), Access::OwnerOnly)?;
        let result = fs::DirBuilder::new().recursive(true).mode(0o700).create(directory);
        result.map_err(describe_io(directory))?;
        write_without_sync(&path, &transaction.encode_file(), Transaction::ACCESS)
    }

    /// Makes the transaction of `header`, its markers and the directory of its round durable.
    fn sync_transaction(&self, header: &Header) -> Result<(), FileError> {
        let path = self.prepare_path(header, TRANSACTION_EXTENSION)?;
        sync_paths(&Vec::from_iter(path.ancestors().take(3)))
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
        let may_precede_key = || self.is_participant(header.round, &expected) != Some(true);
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

    /// Returns `None` if the members of `round` are not known.
    fn is_participant(&self, round: Round, key: &PublicKey) -> Option<bool> {
        let reader = self.session.get_reader();
        (reader.get_chain().has_exact_members(round) || round >= reader.get_open_round())
            .then(|| reader.get_configuration(round).is_participant(key))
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
        let paths = self.list_paths(kind, "")?;
        let rounds = paths.iter().filter_map(|path| path.file_name()?.to_str()?.parse().ok());
        Ok(Vec::from_iter(BTreeSet::from_iter(rounds)))
    }

    /// Returns this chain's stored transactions of `kind` in `round`. A damaged file is left out, so that
    /// it cannot keep a bank from proving again.
    pub fn list_transactions(
        &self,
        kind: TransactionKind,
        round: Round,
    ) -> Result<Vec<Transaction>, FileError> {
        Ok((self.list_paths(kind, &round.to_string())?.iter())
            .filter(|path| path.extension().is_some_and(|name| name == TRANSACTION_EXTENSION))
            .filter_map(|path| Transaction::read_file(path).ok())
            .filter(|transaction| self.is_listed(transaction.get_header()))
            .collect())
    }

    /// Returns whether `header` is of this chain, and not known to be another bank's. A key without an id
    /// writes through the links to the first bank's subdirectory.
    fn is_listed(&self, header: &Header) -> bool {
        let (directories, ids) =
            (self.session.get_bank_directories(), self.session.get_bank_directories().get_ids());
        let is_own_id = |sender_id| ids.iterate_ids().any(|id| id == sender_id);
        header.chain_id == self.session.get_genesis().chain_id
            && (header.body.get_kind() == BodyKind::Governance
                || ids.current.is_none()
                || self.session.get_key().is_ok_and(|key| key.get_public_key() == header.sender)
                || directories.find_sender_id(header).is_none_or(is_own_id))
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
        for path in self.list_paths(kind, &round.to_string())? {
            if path.extension().is_some_and(|name| name == RECEIPT_EXTENSION)
                && headers.iter().all(|header| self.get_receipt_path(header) != path)
                && let Ok(StoredReceipt(proof)) = StoredReceipt::read_file(&path)
                && let Ok(header) = verify_admission(&self.session.get_reader().get_chain(), &proof)
                && self.is_listed(header)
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
        let path = self.prepare_path(header, RECEIPT_EXTENSION)?;
        fs::exists(&path).map_err(describe_io(&path))
    }

    /// Returns whether an attempt for `header` may have succeeded without a receipt arriving.
    pub fn is_unanswered(&self, header: &Header) -> Result<bool, FileError> {
        Ok(!self.list_markers(header)?.is_empty())
    }

    /// Returns where the receipt of `header` is stored.
    pub fn get_receipt_path(&self, header: &Header) -> PathBuf {
        self.get_path(&self.session.get_bank_directories().get_ids(), header, RECEIPT_EXTENSION)
    }

    /// Returns where the transaction of `header` is stored.
    pub fn get_transaction_path(&self, header: &Header) -> PathBuf {
        self.get_path(&self.session.get_bank_directories().get_ids(), header, TRANSACTION_EXTENSION)
    }

    fn store_receipt(&self, header: &Header, proof: &AdmissionProof) -> Result<(), FileError> {
        // The receipt may be signed under a configuration that was learned with it. The validators can
        // supply that again, so a failed write must not discard the receipt. A synchronization reports it.
        let _ = self.session.store_transitions(Some(header.round));
        self.session.store_file(
            &self.prepare_path(header, RECEIPT_EXTENSION)?,
            &StoredReceipt(proof.clone()),
        )?;
        self.remove_markers(header)
    }

    fn list_markers(&self, header: &Header) -> Result<Vec<PathBuf>, FileError> {
        let id = header.compute_id().to_string();
        let mut paths =
            self.list_paths(TransactionKind::from_body(&header.body), &header.round.to_string())?;
        paths.retain(|path| {
            path.file_prefix().is_some_and(|prefix| *prefix == *id)
                && path.extension().is_some_and(|extension| extension == UNANSWERED_EXTENSION)
        });
        Ok(paths)
    }

    fn remove_markers(&self, header: &Header) -> Result<(), FileError> {
        self.list_markers(header)?.iter().try_for_each(|path| remove_file(path))
    }

    /// Returns the entries of the directory `name` within those of `kind`, under each of the bank's ids.
    fn list_paths(&self, kind: TransactionKind, name: &str) -> Result<Vec<PathBuf>, FileError> {
        let (directories, mut paths) = (self.session.get_bank_directories(), Vec::new());
        let ids = directories.migrate_files()?;
        let bank_ids = match (kind, ids.current) {
            (TransactionKind::Change, _) | (_, None) => vec![None],
            _ => ids.iterate_ids().map(Some).collect(),
        };
        for bank_id in bank_ids {
            let directory = directories.get_chain_path(bank_id, kind.get_directory_name());
            paths.extend(list_directory(&directory.join(name))?);
        }
        Ok(paths)
    }

    /// Returns the path of a file of `header`, after any migration.
    fn prepare_path(&self, header: &Header, extension: &str) -> Result<PathBuf, FileError> {
        let ids = self.session.get_bank_directories().migrate_files()?;
        Ok(self.get_path(&ids, header, extension))
    }

    fn get_path(&self, ids: &BankIds, header: &Header, extension: &str) -> PathBuf {
        let (directories, kind) =
            (self.session.get_bank_directories(), TransactionKind::from_body(&header.body));
        let bank_id = match kind {
            TransactionKind::Change => None,
            _ if ids.earlier.is_empty() => ids.current,
            _ => directories
                .find_sender_id(header)
                .filter(|id| ids.earlier.contains(id))
                .or(ids.current),
        };
        let (round, id) = (header.round, header.compute_id());
        directories.get_chain_path(
            bank_id,
            format!("{}/{round}/{id}.{extension}", kind.get_directory_name()),
        )
    }
}
