//! Takes part for the bank in one subdirectory of a processor's directory.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ffi::OsString;
use std::fs;
use std::panic::AssertUnwindSafe;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep};
use zkpot_client::{ClientConfig, SessionError};
use zkpot_files::{FileError, describe_io};
use zkpot_ledger::Signer;
use zkpot_secrets::{KeyCache, KeyLocation, Keyring};

use super::bank_agent::{BankAgent, End};
use super::bank_files::{HostedDirectory, OpenedBank, VersionedPath, acquire_derivation_permit};
use super::bank_tasks::BankTasks;
use super::{Event, Step};
use crate::{Bank, BankError};

const KEY_FILE: &str = "bank.key";
const MODEL_FILE: &str = "model.zkm";
/// The bank's own passphrase, which replaces the agent's.
const PASSPHRASE_FILE: &str = "passphrase";
/// The bank's configuration for other commands. The agent takes only its `state_directory`.
pub(super) const CONFIG_FILE: &str = "bank.toml";
/// The cache of file keys is stored after this time without a new key, and otherwise at the interval below.
const KEY_CACHE_IDLE_TIME: Duration = Duration::from_secs(2);
const KEY_CACHE_INTERVAL: Duration = Duration::from_secs(60);
/// How long a bank stays closed after a panic.
const RESTART_DELAY: Duration = Duration::from_secs(30);

/// Returns the names in `directory`, apart from hidden ones. It reads nothing of them, so none can hang it.
pub(super) fn list_names(directory: &Path) -> Result<BTreeSet<OsString>, FileError> {
    let names = fs::read_dir(directory).and_then(|entries| {
        entries.map(|entry| Ok(entry?.file_name())).collect::<Result<BTreeSet<_>, _>>()
    });
    let mut names = names.map_err(describe_io(directory))?;
    names.retain(|name| !name.as_encoded_bytes().starts_with(b"."));
    Ok(names)
}

/// Returns the state directory of the bank in `directory`.
pub(super) fn read_state_directory(directory: &Path) -> Result<PathBuf, FileError> {
    Ok(match directory.join(CONFIG_FILE) {
        path if path.exists() => ClientConfig::read_file(&path)?.state_directory,
        _ => directory.join(ClientConfig::new("", None).state_directory),
    })
}

/// Stores `cache` whenever its keys have stopped growing, and at intervals while they grow.
pub(super) async fn store_file_keys(tasks: Arc<BankTasks>, mut cache: KeyCache) -> Infallible {
    let (mut key_count, mut store_time) = (0, Instant::now());
    loop {
        sleep(KEY_CACHE_IDLE_TIME).await;
        let is_idle = std::mem::replace(&mut key_count, cache.count_keys()) == key_count;
        if is_idle || store_time.elapsed() >= KEY_CACHE_INTERVAL {
            store_time = Instant::now();
            if let Err(error) = cache.store_keys() {
                tasks.report_error(Step::ReadKey, &error.into());
            }
        }
    }
}

/// Counts a bank as hosted until it is dropped.
struct Membership(Arc<BankTasks>);

impl Membership {
    fn add_bank(tasks: &Arc<BankTasks>, bank: &Bank) -> Result<Self, BankError> {
        let public_key = bank.session.get_key()?.get_public_key();
        tasks.state.identities.set_key(tasks, &bank.session)?;
        tasks.state.shared.bank_count.fetch_add(1, Ordering::Relaxed);
        tasks.report_event(Event::BankAdded { public_key });
        // The supervisor may be waiting for a key.
        tasks.state.wakeup.notify_one();
        Ok(Self(Arc::clone(tasks)))
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        self.0.state.shared.bank_count.fetch_sub(1, Ordering::Relaxed);
        self.0.state.identities.remove_keys(&self.0);
    }
}

/// An entry of the processor's directory, which need not hold a bank yet.
pub(super) struct Subdirectory {
    tasks: Arc<BankTasks>,
    path: PathBuf,
    /// It remembers its key derivations between attempts at one directory.
    keyring: Option<(HostedDirectory, Keyring)>,
}

impl Subdirectory {
    pub fn new(tasks: Arc<BankTasks>, path: PathBuf) -> Self {
        Self { tasks, path, keyring: None }
    }

    /// Takes part whenever both files exist, until the entry is gone or the last round is checked.
    pub async fn run_bank(self) {
        let (tasks, mut membership) = (Arc::clone(&self.tasks), None);
        let run = async {
            let (agent, added) = tasks.run_blocking(Step::ReadKey, self.wait_for_bank()).await?;
            membership = Some(added);
            Some(tasks.run_blocking(Step::CheckInclusion, agent.run_rounds()).await)
        };
        // A bug that one bank's files reach must not end the process.
        let end = AssertUnwindSafe(run).catch_unwind().await;
        if membership.take().is_some() && !matches!(end, Ok(Some(End::LastRoundChecked))) {
            tasks.report_event(Event::BankRemoved);
        }
        if end.is_err() {
            tasks.report_error(Step::Submit, &BankError::Panic);
            sleep(RESTART_DELAY).await;
        }
    }

    async fn wait_for_bank(mut self) -> Option<(Box<BankAgent>, Membership)> {
        loop {
            let paths = [KEY_FILE, MODEL_FILE]
                .map(|name| VersionedPath::read_version(self.path.join(name)));
            if !paths.iter().any(VersionedPath::is_absent) {
                match self.open_bank(&paths).await {
                    Ok(opened) => return Some(opened),
                    Err((step, error)) => self.tasks.report_error(step, &error),
                }
            } else if self.path.symlink_metadata().is_err() {
                return None;
            }
            if self.tasks.state.is_last_round_closed() {
                return None;
            }
            sleep(self.tasks.state.get_step_interval()).await;
        }
    }

    async fn open_bank(
        &mut self,
        [key_path, model_path]: &[VersionedPath; 2],
    ) -> Result<(Box<BankAgent>, Membership), (Step, BankError)> {
        key_path.check_type().map_err(|error| (Step::ReadKey, error))?;
        model_path.check_type().map_err(|error| (Step::ReadModel, error))?;
        let _permit = acquire_derivation_permit(&self.tasks.state, &[key_path, model_path]).await;
        let directory = HostedDirectory::read_identity(self.path.as_path());
        let keyring = self.load_keyring(&directory);
        let bank =
            self.open_key(key_path.get_path(), keyring).map_err(|error| (Step::ReadKey, error))?;
        let opened = OpenedBank::read_files(bank, model_path.get_path())
            .map_err(|e| (Step::ReadModel, e))?;
        let opened = OpenedBank { directory: Some(directory), ..opened };
        let membership =
            Membership::add_bank(&self.tasks, &opened.bank).map_err(|e| (Step::ReadKey, e))?;
        Ok((Box::new(BankAgent::new(Arc::clone(&self.tasks), opened)), membership))
    }

    fn open_key(&self, key_path: &Path, keyring: Keyring) -> Result<Bank, BankError> {
        let state = &self.tasks.state;
        let location = KeyLocation::File(key_path.to_owned());
        let key = location.open_key(&keyring).map_err(SessionError::from)?;
        let state_directory = read_state_directory(&self.path)?;
        let session = state.session.create_sibling((key, location), state_directory, keyring);
        let bank = Bank::from_session(session, Arc::clone(&state.shared))?;
        Ok(Bank { name: self.tasks.name.clone(), ..bank })
    }

    /// Returns the bank's own keyring, so that no other bank's passphrase is tried or used for its files.
    fn load_keyring(&mut self, directory: &HostedDirectory) -> Keyring {
        self.keyring.take_if(|(known, _)| known != directory);
        let (agent_keyring, own_path) =
            (self.tasks.state.session.get_keyring(), self.path.join(PASSPHRASE_FILE));
        let create_keyring = || (directory.clone(), agent_keyring.create_sibling(Some(own_path)));
        self.keyring.get_or_insert_with(create_keyring).1.clone()
    }
}
