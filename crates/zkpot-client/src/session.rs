//! One participant's client, key and state directory.
//!
//! ```text
//! configurations.zkt       the verified configuration changes since the trusted configuration
//! records.zkh              hashes of verified records, which all later reads must agree with
//! benchmarks/DIGEST.zkb    the most recently downloaded benchmarks
//! submissions/ROUND/       see `SendLog`; likewise registrations/ and changes/
//! chain-ID/                the same for a restored chain, except the benchmarks
//! ```

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::{Access, FileError, FileErrorKind, FileFormat, IfExists};
use zkpot_ledger::{
    BenchmarkDigest, ChainError, Configuration, ConfigurationHistory, ConfigurationTransition,
    PublicKey, Round, Signer,
};
use zkpot_model::Benchmark;
use zkpot_secrets::{KeyError, KeyLocation, Keyring, MemberKey, TokenError};

use crate::connection::ProxyConnector;
use crate::files::create_directory;
use crate::{Client, ClientConfig, QuorumRead, ReadError, SendLog};

/// Rolling holdouts bring a benchmark in every round. Validators keep them all.
const CACHED_BENCHMARK_COUNT: usize = 8;

/// Why an operation of a [`Session`] failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SessionError {
    #[error("this command signs, so the configuration file needs a `key`")]
    NoKey,
    #[error("the transaction is signed by key {actual}, but the configured key is {expected}")]
    WrongSender { expected: PublicKey, actual: PublicKey },
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Chain(#[from] ChainError),
    #[error(transparent)]
    Token(#[from] TokenError),
}

impl From<KeyError> for SessionError {
    fn from(error: KeyError) -> Self {
        match error {
            KeyError::File(error) => error.into(),
            KeyError::Token(error) => error.into(),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredHistory(ConfigurationHistory);

impl FileFormat for StoredHistory {
    const NAME: &'static str = "configuration history";
    const MAGIC: [u8; 8] = *b"ZKPOTTRN";
    const VERSION: u32 = 2;
    const MAX_LENGTH: u64 = 4 << 30;

    /// Version 1 has whole configurations, whose approvals were not checked.
    fn decode_older_version(_version: u32, content: &[u8]) -> Result<Self, FileErrorKind> {
        let mut history = ConfigurationHistory::default();
        for transition in borsh::from_slice::<Vec<ConfigurationTransition>>(content)? {
            history.push_configuration(transition.configuration);
        }
        Ok(Self(history))
    }
}

/// Identifies a history by its length and the first round whose approvals are unchecked.
type HistoryRevision = (usize, Option<Round>);

fn get_revision(history: &ConfigurationHistory) -> HistoryRevision {
    (history.iterate_hashes().len(), history.find_unapproved_round())
}

/// A [`Client`] with the files that a [`ClientConfig`] names.
#[derive(Debug)]
pub struct Session {
    config: ClientConfig,
    key: Option<MemberKey>,
    keyring: Keyring,
    client: Client,
    stored_revision: Mutex<HistoryRevision>,
}

impl Session {
    /// Reads the configuration file at `path` and the files that it names, without connecting.
    pub fn open(path: &Path) -> Result<Self, SessionError> {
        Self::open_with_keyring(path, Keyring::default())
    }

    /// Like [`Session::open`], with the `keyring` that decrypts the participant's files.
    pub fn open_with_keyring(path: &Path, keyring: Keyring) -> Result<Self, SessionError> {
        let config = ClientConfig::read_file(path)?;
        let key = config.key.as_ref().map(|location| location.open_key(&keyring)).transpose()?;
        Self::from_config(config, key, keyring)
    }

    /// Returns the content of the configuration file.
    pub fn get_config(&self) -> &ClientConfig {
        &self.config
    }

    /// Returns a new session if the key file now holds another key.
    pub fn reopen_if_key_changed(&self) -> Result<Option<Self>, SessionError> {
        let Some(location @ KeyLocation::File(_)) = &self.config.key else { return Ok(None) };
        let key = location.open_key(&self.keyring)?;
        if key.get_public_key() == self.get_key()?.get_public_key() {
            return Ok(None);
        }
        self.store_transitions(None)?;
        Self::from_config(self.config.clone(), Some(key), self.keyring.clone()).map(Some)
    }

    fn from_config(
        config: ClientConfig,
        key: Option<MemberKey>,
        keyring: Keyring,
    ) -> Result<Self, SessionError> {
        let trusted = Arc::new(Configuration::read_file(&config.genesis)?);
        let connector = ProxyConnector::new(config.proxy.as_ref(), &config.no_proxy);
        let client = Client::new(trusted, None)
            .with_identity(key.as_ref().map(MemberKey::create_identity).transpose()?)
            .with_connector(Arc::new(connector));
        let session = Self { config, key, keyring, client, stored_revision: Mutex::default() };
        session.client.links.attach_file(session.get_chain_path("records.zkh"));
        // The file is a cache. What is damaged, or precedes a newer checkpoint, is left out.
        if let Ok(StoredHistory(history)) =
            StoredHistory::read_file(&session.get_transitions_path())
            && session.client.restore_history(history).is_ok()
        {
            *session.lock_stored_revision() =
                get_revision(session.client.get_chain().get_history());
        }
        Ok(session)
    }

    /// Returns the client.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// Returns the participant's key.
    pub fn get_key(&self) -> Result<&MemberKey, SessionError> {
        self.key.as_ref().ok_or(SessionError::NoKey)
    }

    /// Returns the keyring, which decrypts the participant's files.
    pub fn get_keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// Returns the participant's sent transactions.
    pub fn get_send_log(&self) -> SendLog<'_> {
        SendLog::new(self)
    }

    /// Returns the path of `name` in the state directory.
    pub fn get_state_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.config.state_directory.join(name)
    }

    /// Returns the path of a file whose content depends on the chain. A restored chain repeats the
    /// round numbers of its predecessor, so it has its own directory.
    pub fn get_chain_path(&self, name: impl AsRef<Path>) -> PathBuf {
        let chain = self.client.get_chain();
        match chain.get_trusted() {
            trusted if trusted.predecessor.is_none() => self.get_state_path(name),
            trusted => self.get_state_path(format!("chain-{:.16}", trusted.chain_id)).join(name),
        }
    }

    /// Returns the round with the next deadline: the open round, or round 1 before it opens.
    pub fn get_next_round(&self) -> Round {
        self.client.get_open_round().max(1)
    }

    /// Writes `value` durably to `path`, a result of [`Session::get_state_path`].
    pub fn store_file(&self, path: &Path, value: &impl FileFormat) -> Result<(), FileError> {
        create_directory(path.parent().unwrap_or(path), Access::OwnerOnly)?;
        value.write_file(path, IfExists::Replace)
    }

    /// Learns and stores the configuration changes that a quorum knows of, so that the current
    /// validators can still be found after those of the trusted configuration have retired.
    pub async fn synchronize(&self) -> Result<QuorumRead<()>, SessionError> {
        let read = self.client.synchronize().await;
        if read.is_ok() {
            // This only stores the result. After a failure, each read of the ledger checks again.
            let _ = self.client.check_stored_approvals().await;
        }
        self.store_transitions(None)?;
        Ok(read?)
    }

    /// Stores the configuration changes that any request has learned since the last call, once
    /// more than f validators or a verified receipt of `receipt_round` confirm the newest one.
    pub(crate) fn store_transitions(&self, receipt_round: Option<Round>) -> Result<(), FileError> {
        let (mut stored_revision, chain) = (self.lock_stored_revision(), self.client.get_chain());
        let history = chain.get_history();
        let has_receipt = receipt_round >= Some(chain.get_newest().activation_round);
        if *stored_revision != get_revision(history)
            && (has_receipt || self.client.is_chain_confirmed(&chain))
        {
            self.store_file(&self.get_transitions_path(), &StoredHistory(history.clone()))?;
            *stored_revision = get_revision(history);
        }
        Ok(())
    }

    fn lock_stored_revision(&self) -> MutexGuard<'_, HistoryRevision> {
        self.stored_revision.lock().expect("the lock is never held across a panic")
    }

    /// Returns the benchmark with `digest` from the configured files or earlier downloads.
    pub fn find_benchmark(&self, digest: BenchmarkDigest) -> Result<Option<Benchmark>, FileError> {
        let has_digest = |benchmark: &Benchmark| benchmark.get_digest() == digest.0;
        for path in &self.config.benchmarks {
            if let Some(benchmark) = Some(Benchmark::read_file(path)?).filter(has_digest) {
                return Ok(Some(benchmark));
            }
        }
        Ok(Benchmark::read_file(&self.get_benchmark_path(digest)).ok().filter(has_digest))
    }

    /// Returns the benchmark with `digest`, which is downloaded and stored unless it is local.
    pub async fn load_benchmark(&self, digest: BenchmarkDigest) -> Result<Benchmark, SessionError> {
        if let Some(benchmark) = self.find_benchmark(digest)? {
            return Ok(benchmark);
        }
        let benchmark = self.client.fetch_benchmark(digest).await?;
        self.store_file(&self.get_benchmark_path(digest), &benchmark)?;
        self.remove_old_benchmarks();
        Ok(benchmark)
    }

    /// A failure is ignored, because the next download tries again.
    fn remove_old_benchmarks(&self) {
        let entries =
            fs::read_dir(self.get_state_path("benchmarks")).into_iter().flatten().flatten();
        let mut files: Vec<_> = entries
            .filter_map(|entry| Some((entry.metadata().ok()?.modified().ok()?, entry.path())))
            .filter(|(_, path)| {
                let digest = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
                digest.is_some_and(|digest| self.get_benchmark_path(digest) == *path)
                    && !self.config.benchmarks.contains(path)
            })
            .collect();
        files.sort_unstable();
        for (_, path) in files.into_iter().rev().skip(CACHED_BENCHMARK_COUNT) {
            let _ = fs::remove_file(path);
        }
    }

    fn get_transitions_path(&self) -> PathBuf {
        self.get_chain_path("configurations.zkt")
    }

    fn get_benchmark_path(&self, digest: BenchmarkDigest) -> PathBuf {
        self.get_state_path(format!("benchmarks/{digest}.zkb"))
    }
}
