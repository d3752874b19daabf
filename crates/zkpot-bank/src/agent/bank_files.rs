//! Reads a bank's key and model files, and again when they change. A replaced encrypted file needs a key
//! derivation, so that runs in a task of its own while the agent continues with the previous key and model.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::sync::mpsc::Sender;
use tokio::time::sleep;
use zkpot_client::Session;
use zkpot_files::describe_io;
use zkpot_ledger::{BankId, PublicKey, Round, Signer};
use zkpot_secrets::{KeyLocation, Keyring};
use zkpot_train::ModelFile;

use super::Step;
use super::bank_tasks::BankTasks;
use super::hosting::{CONFIG_FILE, read_state_directory};
use super::state::AgentState;
use super::unchecked_rounds::load_unchecked_rounds;
use crate::shared::acquire_expiring_permit;
use crate::{Bank, BankError, read_model_file_with_keyring};

/// How long a bank's key derivations keep those of the next one waiting.
const MAX_DERIVATION_DURATION: Duration = Duration::from_secs(30);

/// A file's inode number, length and time of the last change, in seconds and nanoseconds.
type FileVersion = (u64, u64, i64, i64);

/// A path, and the file that it led to at one time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct VersionedPath {
    path: Arc<Path>,
    version: Result<FileVersion, ErrorKind>,
    /// Whether it is a pipe, a device or a directory.
    is_special: bool,
}

impl VersionedPath {
    pub fn read_version(path: impl Into<Arc<Path>>) -> Self {
        let path = path.into();
        let metadata = path.metadata().map_err(|error| error.kind());
        let is_special = metadata.as_ref().is_ok_and(|file| !file.is_file());
        let version = metadata.map(|f| (f.ino(), f.len(), f.ctime(), f.ctime_nsec()));
        Self { path, version, is_special }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Refuses a pipe, whose read would still hang after a valid file has replaced it.
    pub fn check_type(&self) -> Result<(), BankError> {
        match self.is_special {
            true => Err(describe_io(&self.path)(io::Error::other("not a regular file")).into()),
            false => Ok(()),
        }
    }

    pub fn is_current(&self) -> bool {
        self.read_again() == *self
    }

    pub fn is_absent(&self) -> bool {
        self.version.is_err_and(is_absence)
    }

    fn read_again(&self) -> Self {
        Self::read_version(Arc::clone(&self.path))
    }
}

/// A hosted bank's subdirectory. Another directory at its path is another bank, which must get neither this
/// one's model nor its passphrase.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct HostedDirectory {
    path: Arc<Path>,
    /// The device, the inode number and the time of creation.
    identity: Result<(u64, u64, Option<SystemTime>), ErrorKind>,
}

impl HostedDirectory {
    pub fn read_identity(path: impl Into<Arc<Path>>) -> Self {
        let path = path.into();
        let identity = path.metadata().map(|d| (d.dev(), d.ino(), d.created().ok()));
        Self { path, identity: identity.map_err(|error| error.kind()) }
    }

    /// Returns whether the path leads to no directory, or to another one.
    pub fn is_gone(&self) -> bool {
        match Self::read_identity(Arc::clone(&self.path)).identity {
            Err(kind) => is_absence(kind),
            identity => identity != self.identity,
        }
    }
}

fn is_absence(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// Waits until a key derivation may start, if a file at `paths` needs one. A waiting task has no thread.
pub(super) async fn acquire_derivation_permit(
    state: &AgentState,
    paths: &[&VersionedPath],
) -> impl Send + use<> {
    match paths.iter().any(|file| !file.is_special && Keyring::is_encrypted_file(&file.path)) {
        true => {
            Some(acquire_expiring_permit(&state.derivation_permits, MAX_DERIVATION_DURATION).await)
        }
        false => None,
    }
}

/// A bank whose files have been read.
pub(super) struct OpenedBank {
    pub bank: Bank,
    pub model_file: ModelFile,
    pub model_path: VersionedPath,
    pub unchecked_rounds: BTreeSet<Round>,
    pub directory: Option<HostedDirectory>,
}

impl OpenedBank {
    /// Also unlocks the stored copies, so that no step needs a key derivation.
    pub fn read_files(bank: Bank, model_path: &Path) -> Result<Self, BankError> {
        let versioned_path = VersionedPath::read_version(model_path);
        let model_file = read_model_file_with_keyring(model_path, bank.session.get_keyring())?;
        bank.models.unlock(&bank.session)?;
        let unchecked_rounds = load_unchecked_rounds(&bank.session)?;
        Ok(Self { bank, model_file, model_path: versioned_path, unchecked_rounds, directory: None })
    }
}

/// Follows the key file of a session.
pub(super) struct KeyWatcher {
    session: Arc<Session>,
    /// The file that has the key of `session`, once that is known.
    known_path: Option<VersionedPath>,
}

impl KeyWatcher {
    pub fn new(session: Arc<Session>) -> Self {
        Self { session, known_path: None }
    }

    /// Returns `None` for a key in a token.
    fn read_path(&self) -> Option<VersionedPath> {
        match &self.session.get_config().key {
            Some(KeyLocation::File(path)) => Some(VersionedPath::read_version(path.as_path())),
            _ => None,
        }
    }

    /// Returns a new session if the file holds another key. It reports a failure, and tries again in the
    /// next call.
    pub async fn read_new_key(&mut self, tasks: &BankTasks) -> Option<Arc<Session>> {
        self.read_key_at(self.read_path()?, tasks).await
    }

    async fn read_key_at(
        &mut self,
        path: VersionedPath,
        tasks: &BankTasks,
    ) -> Option<Arc<Session>> {
        if self.known_path.as_ref() == Some(&path) {
            return None;
        }
        let _permit = acquire_derivation_permit(&tasks.state, &[&path]).await;
        let result = path.check_type().and_then(|()| self.open_session(&path.path, tasks));
        let session = result.inspect_err(|error| tasks.report_error(Step::ReadKey, error)).ok()?;
        self.known_path = Some(path);
        session.inspect(|session| self.session = Arc::clone(session))
    }

    fn open_session(
        &self,
        path: &Path,
        tasks: &BankTasks,
    ) -> Result<Option<Arc<Session>>, BankError> {
        let (location, keyring) = (KeyLocation::File(path.to_owned()), self.session.get_keyring());
        let key = location.open_key(keyring).map_err(zkpot_client::SessionError::from)?;
        if key.get_public_key() == self.session.get_key()?.get_public_key() {
            return Ok(None);
        }
        let state_directory = self.session.get_config().state_directory.clone();
        let session =
            self.session.create_sibling((key, location), state_directory, keyring.clone());
        let session = Arc::new(session);
        tasks.state.identities.set_key(tasks, &session)?;
        tasks.state.wakeup.notify_one();
        Ok(Some(session))
    }
}

/// A change of a bank's files.
pub(super) enum FileChange {
    Key(Arc<Session>),
    /// The model is `None` if the file is invalid.
    Model(VersionedPath, Option<Box<ModelFile>>),
}

/// Follows the key and model files of a bank.
pub(super) struct FileWatcher {
    tasks: Arc<BankTasks>,
    key: KeyWatcher,
    bank: Bank,
    model_path: VersionedPath,
    directory: Option<HostedDirectory>,
    /// A hosted bank's configuration file, when it last named the state directory in use.
    config_path: Option<VersionedPath>,
    is_model_valid: bool,
    /// The key and id for which the stored copies have been unlocked.
    unlocked: Option<(PublicKey, Option<BankId>)>,
}

impl FileWatcher {
    pub fn new(
        tasks: Arc<BankTasks>,
        bank: Bank,
        model_path: VersionedPath,
        directory: Option<HostedDirectory>,
    ) -> Self {
        let key = KeyWatcher::new(Arc::clone(&bank.session));
        Self {
            tasks,
            key,
            bank,
            model_path,
            directory,
            config_path: None,
            is_model_valid: true,
            unlocked: None,
        }
    }

    /// Runs until a hosted bank's key or model is gone, it has another state directory, or the receiver of
    /// `changes` is dropped.
    pub async fn watch_files(mut self, changes: Sender<FileChange>) -> Option<()> {
        loop {
            let (key_path, model_path) = (self.key.read_path(), self.model_path.read_again());
            if self.tasks.name.is_some()
                && (key_path.iter().chain([&model_path]).any(|p| p.is_absent())
                    || self.has_other_state_directory())
            {
                return None;
            }
            if let Some(path) = key_path
                && let Some(session) = Box::pin(self.key.read_key_at(path, &self.tasks)).await
            {
                // With another bank's key, `read_model_at` would encrypt its copies with this passphrase.
                if self.directory.as_ref().is_some_and(HostedDirectory::is_gone) {
                    return None;
                }
                self.bank.session = Arc::clone(&session);
                changes.send(FileChange::Key(session)).await.ok()?;
            }
            if !self.tasks.state.is_last_round_closed()
                && let Some(change) = Box::pin(self.read_model_at(model_path)).await
            {
                changes.send(change).await.ok()?;
            }
            sleep(self.tasks.state.get_step_interval()).await;
        }
    }

    /// Reports a damaged configuration file, and keeps the state directory meanwhile.
    fn has_other_state_directory(&mut self) -> bool {
        let Some(HostedDirectory { path: directory, .. }) = &self.directory else { return false };
        let path = VersionedPath::read_version(directory.join(CONFIG_FILE));
        if self.config_path.as_ref() == Some(&path) {
            return false;
        }
        match path.check_type().and_then(|()| Ok(read_state_directory(directory)?)) {
            Ok(configured) => {
                self.config_path = Some(path);
                configured != self.bank.session.get_config().state_directory
            }
            Err(error) => {
                self.tasks.report_error(Step::ReadKey, &error);
                false
            }
        }
    }

    /// Reads the model if it has changed, because the time of its decoding depends on a forest's secret size.
    async fn read_model_at(&mut self, path: VersionedPath) -> Option<FileChange> {
        let session = Arc::clone(&self.bank.session);
        let owner = Some((session.get_key().ok()?.get_public_key(), session.find_own_bank_id()));
        let needs_read = path != self.model_path || !self.is_model_valid;
        if !needs_read && owner == self.unlocked {
            return None;
        }
        let _permit = acquire_derivation_permit(&self.tasks.state, &[&path]).await;
        let read_model = || {
            path.check_type()?;
            read_model_file_with_keyring(&path.path, session.get_keyring())
        };
        // A new key or model may have needed a passphrase.
        let result = needs_read.then(read_model).transpose().and_then(|model_file| {
            self.bank.models.unlock(&session)?;
            Ok(model_file)
        });
        let result = result.inspect_err(|error| self.tasks.report_error(Step::ReadModel, error));
        self.unlocked = owner.filter(|_| result.is_ok());
        self.is_model_valid = result.is_ok() || !needs_read;
        let model_file = result.ok().flatten().map(Box::new);
        let is_changed = std::mem::replace(&mut self.model_path, path.clone()) != path;
        (is_changed || model_file.is_some()).then_some(FileChange::Model(path, model_file))
    }
}
