//! The state that a bank's operations share.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use tokio::sync::Mutex;
use zkpot_client::{LedgerReader, ReadError, Session, SessionError, Submitter};
use zkpot_files::{FileError, lock_path};
use zkpot_ledger::{BankId, Commitment, Round, Signer};
use zkpot_model::PrivateModel;
use zkpot_secrets::{Keyring, SecretDirectory};
use zkpot_train::ModelFile;

use crate::commitment_cache::CommitmentCache;
use crate::model_store::ModelStore;
use crate::participation::AdmissionAnswer;
use crate::phases::PhaseLog;
use crate::proving::TimedSubmission;
use crate::registration_check::RegistrationChecks;
use crate::round_choice::compute_remaining_time;
use crate::shared::SharedState;
use crate::{BankError, SendOptions};

/// A step of a long operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ProgressEvent {
    #[strum(to_string = "Proving the score on {row_count} rows for round {round}")]
    Proving { round: Round, row_count: usize },
    #[strum(to_string = "Proved in {duration:.2?}")]
    Proved { duration: Duration },
    #[strum(
        to_string = "Sending in {duration:.1?}, {remainder:.0?} before the deadline, so that the time \
                     does not show the forest's size"
    )]
    Delaying { duration: Duration, remainder: Duration },
    #[strum(to_string = "The proof is too late for round {round}")]
    ProofTooLate { round: Round },
    #[strum(to_string = "Round {round} closed before the submission arrived")]
    SubmissionTooLate { round: Round },
    #[strum(to_string = "Registered the model in round {round}")]
    Registered { round: Round },
    #[strum(to_string = "Round {round} has no holdout that admits the model; waiting for the next")]
    AwaitingHoldout { round: Round },
}

/// One bank, with its key, state directory and connections. Clones share them.
#[derive(Clone)]
pub struct Bank {
    pub(crate) session: Arc<Session>,
    /// The copies of models that later rounds need.
    pub(crate) models: Arc<ModelStore>,
    pub(crate) report_progress: Arc<dyn Fn(ProgressEvent) + Send + Sync>,
    pub(crate) shared: Arc<SharedState>,
    /// The name of a hosted bank's subdirectory.
    pub(crate) name: Option<Arc<str>>,
    /// Whether an agent runs it. Its benchmarks then stay in memory, and its proofs end at their deadline.
    pub(crate) is_unattended: bool,
    /// Held from the search for a stored registration until a new one is sent.
    pub(crate) registration_lock: Arc<Mutex<()>>,
    /// The last result of [`Bank::reuse_stored_model`], which may have no transaction yet.
    pub(crate) last_model: Arc<std::sync::Mutex<Option<ModelFile>>>,
    pub(crate) commitments: Arc<CommitmentCache>,
    /// The submissions that were proved before their round, and have not been stored.
    pub(crate) prepared_submissions: Arc<Mutex<BTreeMap<Round, TimedSubmission>>>,
    /// The validators' last answer about the model that a holdout admits for a hosted bank.
    pub(crate) admitted_commitment: Arc<Mutex<Option<AdmissionAnswer>>>,
    pub(crate) registration_checks: Arc<RegistrationChecks>,
    pub(crate) phases: Arc<PhaseLog>,
    /// The submissions up to this round have been pruned.
    pub(crate) pruned_round: Arc<AtomicU64>,
}

impl Bank {
    /// Reads the configuration file at `path` and the files that it names, without connecting.
    pub fn open(path: &Path) -> Result<Self, BankError> {
        Self::open_with_keyring(path, Keyring::default())
    }

    /// Like [`Bank::open`], with the `keyring` that decrypts the key. Once the keyring has a
    /// passphrase, the copies of models in the state directory are encrypted.
    pub fn open_with_keyring(path: &Path, keyring: Keyring) -> Result<Self, BankError> {
        Self::from_session(Session::open_with_keyring(path, keyring)?, SharedState::new(false))
    }

    pub(crate) fn from_session(
        session: Session,
        shared: Arc<SharedState>,
    ) -> Result<Self, BankError> {
        let session = Arc::new(session);
        let models = Arc::new(ModelStore::new(&session));
        session.get_key()?;
        models.protect_files(&session)?;
        Ok(Self {
            session,
            models,
            report_progress: Arc::new(drop),
            shared,
            name: None,
            is_unattended: false,
            registration_lock: Arc::default(),
            last_model: Arc::default(),
            commitments: Arc::default(),
            prepared_submissions: Arc::default(),
            admitted_commitment: Arc::default(),
            registration_checks: Arc::default(),
            phases: Arc::default(),
            pruned_round: Arc::default(),
        })
    }

    /// Returns this bank, calling `report_progress` at each step of a long operation.
    pub fn with_progress(
        self,
        report_progress: impl Fn(ProgressEvent) + Send + Sync + 'static,
    ) -> Self {
        Self { report_progress: Arc::new(report_progress), ..self }
    }

    /// Returns the session, which reads the ledger and holds the sent transactions.
    pub fn get_session(&self) -> &Session {
        &self.session
    }

    /// Returns the session's reader.
    pub fn get_reader(&self) -> &LedgerReader {
        self.session.get_reader()
    }

    /// Returns the session's submitter.
    pub fn get_submitter(&self) -> &Submitter {
        self.session.get_submitter()
    }

    /// Learns the configuration changes. If no validator answers, the stored ones apply, and the
    /// next request reports the failure.
    pub async fn try_synchronize(&self) -> Result<(), BankError> {
        self.attempt_synchronization().await.map(drop)
    }

    /// Learns the configuration changes if no known configuration has the key, because the bank's stored
    /// models are found by its id. A later request reports an outage.
    pub async fn learn_id(&self, options: &SendOptions) -> Result<(), BankError> {
        if self.session.find_own_bank_id().is_none() {
            let _ = options.limit_synchronization(self).await?;
        }
        Ok(())
    }

    /// Returns the copies of the bank's models.
    pub(crate) fn open_models(&self) -> Result<Arc<SecretDirectory>, BankError> {
        let (key, round) =
            (self.session.get_key()?.get_public_key(), self.session.get_next_round());
        self.models.open_directory(&self.session)?.ok_or(BankError::UnknownBank { key, round })
    }

    /// Waits for the lock `name`, which all threads and processes of this bank share.
    pub(crate) fn acquire_lock(&self, name: &str) -> Result<File, FileError> {
        let directories = self.session.get_bank_directories();
        lock_path(&directories.get_directory(directories.get_ids().current).join(name))
    }

    /// Learns the configuration changes. The inner result is an error unless a quorum has answered.
    pub(crate) async fn attempt_synchronization(&self) -> Result<Result<(), ReadError>, BankError> {
        match self.session.confirm_configuration().await {
            Err(SessionError::Read(error)) => Ok(Err(error)),
            result => Ok(Ok(result?)),
        }
    }

    /// Runs `operation` after [`Bank::try_synchronize`], and reports the outage instead of an error
    /// that an outdated configuration may have caused.
    pub(crate) async fn run_synchronized<T>(
        &self,
        operation: impl Future<Output = Result<T, BankError>>,
    ) -> Result<T, BankError> {
        SendOptions::default().run_synchronized(self, |_| operation).await
    }

    /// Returns this bank's commitment to `model`, which depends on its id in `round`.
    pub(crate) fn compute_commitment(
        &self,
        round: Round,
        model: &PrivateModel,
    ) -> Result<Commitment, BankError> {
        Ok(self.commitments.get_or_compute(self.get_id(round)?, model))
    }

    /// Returns the time until the deadline of `round`, or zero if that has passed.
    pub(crate) fn compute_remaining_time(&self, round: Round) -> Duration {
        compute_remaining_time(self.get_reader(), round)
    }

    pub(crate) fn get_id(&self, round: Round) -> Result<BankId, BankError> {
        let key = self.session.get_key()?.get_public_key();
        let configuration = self.get_reader().get_configuration(round);
        let bank_id = configuration.find_bank_id(&key);
        bank_id.ok_or_else(|| BankError::from_unusable_key(&configuration, key, round))
    }

    pub(crate) fn check_model_size(
        &self,
        round: Round,
        model: &PrivateModel,
    ) -> Result<(), BankError> {
        let shape = model.model.get_shape();
        let result = self.get_reader().get_configuration(round).check_model_size(&shape);
        result.map_err(|cause| BankError::ModelTooLarge { round, cause })
    }
}

impl fmt::Debug for Bank {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Bank").field(&self.session).finish()
    }
}
