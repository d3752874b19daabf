//! One participant's client, key and state directory.
//!
//! ```text
//! configurations.zkt       the verified configuration changes since the trusted configuration
//! members.zkm              the newest verified banks and registrars, with members-base.zkm
//! records.zkh              hashes of verified records, which all later reads must agree with
//! benchmarks/DIGEST.zkb    the most recently downloaded benchmarks
//! tables/DIGEST.KIND       the most recently obtained tables of benchmarks
//! changes/ROUND/           see `SendLog`
//! banks/ID/                one bank's submissions/, registrations/ and models/; see `BankDirectories`
//! chain-ID/                the same for a restored chain, except the benchmarks and tables
//! ```

mod history_files;
mod member_files;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use zkpot_files::{
    Access, FileError, FileFormat, IfExists, read_bounded, select_owned_path, write_atomically,
};
use zkpot_ledger::{
    BankId, BenchmarkDigest, ChainError, Configuration, ConfigurationChain, ConfigurationHistory,
    Ed25519, PublicKey, Round, Signer, TrustedConfiguration,
};
use zkpot_model::Benchmark;
use zkpot_proof::{BenchmarkTable, TableError, TableKind};
use zkpot_secrets::{KeyError, KeyLocation, Keyring, MemberKey, TokenError};

use self::history_files::{load_history, store_history};
use self::member_files::MemberFiles;
use crate::bank_directories::{BankDirectories, find_bank_id};
use crate::connection::ProxyConnector;
use crate::files::{create_directory, get_directory};
use crate::records::RecordHashes;
use crate::tasks::spawn_blocking_task;
use crate::{
    ClientConfig, ConnectionSet, LedgerReader, QuorumRead, ReadError, SendLog, Submitter,
    obtain_table,
};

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
    #[error("{}: the `checkpoint` does not descend from the configured `genesis`", .0.display())]
    ForeignCheckpoint(PathBuf),
    #[error("{}: the stored receipt cannot be verified: {cause}", path.display())]
    UnverifiedReceipt { path: PathBuf, cause: ChainError },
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

/// Identifies a history by its length and the first round whose approvals are unchecked.
type HistoryRevision = (usize, Option<Round>);

fn get_revision(history: &ConfigurationHistory) -> HistoryRevision {
    (history.iterate_hashes().len(), history.find_unapproved_round())
}

/// A [`LedgerReader`] and a [`Submitter`] with the files that a [`ClientConfig`] names.
#[derive(Debug)]
pub struct Session {
    config: ClientConfig,
    genesis: Arc<Configuration>,
    key: Option<MemberKey>,
    keyring: Keyring,
    submitter: Submitter,
    bank_directories: BankDirectories,
    shared_files: Arc<SharedFiles>,
}

/// The files that a session shares with those of [`Session::create_sibling`].
#[derive(Debug)]
struct SharedFiles {
    /// The state directory with the benchmarks and tables.
    directory: PathBuf,
    transitions_path: PathBuf,
    stored_revision: Mutex<HistoryRevision>,
    members: MemberFiles,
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

    /// Like [`Session::open_with_keyring`], with the key at `location` in place of the configured one.
    pub fn open_with_key(
        path: &Path,
        location: KeyLocation,
        keyring: Keyring,
    ) -> Result<Self, SessionError> {
        let key = location.open_key(&keyring)?;
        let config = ClientConfig { key: Some(location), ..ClientConfig::read_file(path)? };
        Self::from_config(config, Some(key), keyring)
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

    /// Returns the session of `key`, which was read from `location`, with its own `state_directory` and
    /// `keyring`. It shares this session's connections, configurations, benchmarks and tables.
    pub fn create_sibling(
        &self,
        (key, location): (MemberKey, KeyLocation),
        state_directory: PathBuf,
        keyring: Keyring,
    ) -> Self {
        let owner = Some((key.get_public_key(), &location));
        Self {
            bank_directories: BankDirectories::new(
                state_directory.clone(),
                self.get_reader().clone(),
                owner,
            ),
            config: ClientConfig { key: Some(location), state_directory, ..self.config.clone() },
            genesis: Arc::clone(&self.genesis),
            key: Some(key),
            keyring,
            submitter: self.submitter.clone(),
            shared_files: Arc::clone(&self.shared_files),
        }
    }

    /// Returns this session for a process that sends the transactions of many siblings.
    pub fn into_processor(self) -> Self {
        Self { submitter: Submitter::for_processor(self.get_reader().share_results()), ..self }
    }

    /// Makes the connections of this session and its siblings authenticate with this session's key.
    pub fn authenticate_connections(&self) -> Result<(), SessionError> {
        self.get_reader().get_connections().replace_identity(self.get_key()?.create_identity()?);
        Ok(())
    }

    fn from_config(
        config: ClientConfig,
        key: Option<MemberKey>,
        keyring: Keyring,
    ) -> Result<Self, SessionError> {
        let TrustedConfiguration(genesis) = TrustedConfiguration::read_file(&config.genesis)?;
        let connector = ProxyConnector::new(config.proxy.as_ref(), &config.no_proxy);
        let identity = key.as_ref().map(MemberKey::create_identity).transpose()?;
        let connections = ConnectionSet::with_identity(identity, Arc::new(connector));
        let submitter = Submitter::new(LedgerReader::new(Arc::clone(&genesis), connections));
        let bank_directories = BankDirectories::new(
            config.state_directory.clone(),
            submitter.get_reader().clone(),
            key.as_ref().map(Signer::get_public_key).zip(config.key.as_ref()),
        );
        let shared_files = Arc::new(SharedFiles {
            directory: config.state_directory.clone(),
            transitions_path: bank_directories.get_chain_path(None, "configurations.zkt"),
            stored_revision: Mutex::default(),
            members: MemberFiles::new(&bank_directories.get_chain_path(None, "")),
        });
        let chain_id = genesis.chain_id;
        let session =
            Self { config, genesis, key, keyring, submitter, bank_directories, shared_files };
        let is_foreign = |stored: RecordHashes| stored.chain_id != chain_id;
        let path = select_owned_path(session.get_chain_path("records.zkh"), chain_id, is_foreign);
        session.get_reader().records.attach_file(path);
        let mut chain = session.load_chain()?;
        session.shared_files.members.load_members(&mut chain);
        *session.lock_stored_revision() = get_revision(chain.get_history());
        session.get_reader().configurations.update_chain(|known| *known = chain);
        Ok(session)
    }

    /// Returns the stored chain. It starts at a configured checkpoint only if the stored changes do
    /// not lead there.
    fn load_chain(&self) -> Result<ConfigurationChain, SessionError> {
        let load_from = |trusted| {
            let chain = ConfigurationChain::new(trusted, &Ed25519);
            load_history(&self.shared_files.transitions_path, chain)
        };
        let chain = load_from(Arc::clone(&self.genesis));
        let Some(path) = &self.config.checkpoint else { return Ok(chain) };
        let TrustedConfiguration(checkpoint) = TrustedConfiguration::read_file(path)?;
        if chain.contains_configuration(checkpoint.get_hash()) {
            return Ok(chain);
        } else if checkpoint.chain_id != self.genesis.chain_id
            || checkpoint.activation_round <= self.genesis.activation_round
        {
            return Err(SessionError::ForeignCheckpoint(path.clone()));
        }
        Ok(load_from(checkpoint))
    }

    /// Returns the configuration in the file that `genesis` names, which may be a checkpoint.
    pub fn get_genesis(&self) -> &Arc<Configuration> {
        &self.genesis
    }

    /// Returns the reader.
    pub fn get_reader(&self) -> &LedgerReader {
        self.submitter.get_reader()
    }

    /// Returns the submitter.
    pub fn get_submitter(&self) -> &Submitter {
        &self.submitter
    }

    /// Returns the participant's key.
    pub fn get_key(&self) -> Result<&MemberKey, SessionError> {
        self.key.as_ref().ok_or(SessionError::NoKey)
    }

    /// Returns the id of the bank that has, or has had, `key` in a known configuration.
    pub fn find_bank_id(&self, key: &PublicKey) -> Option<BankId> {
        find_bank_id(&self.get_reader().get_chain(), key)
    }

    /// Returns the id of the bank that has, or has had, the participant's key.
    pub fn find_own_bank_id(&self) -> Option<BankId> {
        self.bank_directories.get_ids().current
    }

    /// Returns the paths of the files that belong to the participant's bank.
    pub fn get_bank_directories(&self) -> &BankDirectories {
        &self.bank_directories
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

    /// Returns the path of a file in the state directory whose content depends on the chain.
    pub fn get_chain_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.bank_directories.get_chain_path(None, name)
    }

    /// Returns the round with the next deadline: the open round, or round 1 before it opens.
    pub fn get_next_round(&self) -> Round {
        self.get_reader().get_open_round().max(1)
    }

    /// Writes `value` durably to `path`, a result of [`Session::get_state_path`].
    pub fn store_file(&self, path: &Path, value: &impl FileFormat) -> Result<(), FileError> {
        create_directory(path.parent().unwrap_or(path), Access::OwnerOnly)?;
        value.write_file(path, IfExists::Replace)
    }

    /// Learns and stores the configuration changes that a quorum knows of, so that the current
    /// validators can still be found after those of the trusted configuration have retired.
    pub async fn synchronize(&self) -> Result<QuorumRead<()>, SessionError> {
        let read = self.get_reader().synchronize().await;
        if read.is_ok() {
            // This only stores the result. After a failure, each read of the ledger checks again.
            let _ = self.get_reader().configurations.check_stored_approvals().await;
            // Only reads of the rounds before the checkpoint need this, and they report its failure.
            let _ = self.link_genesis().await;
        }
        self.store_transitions(None)?;
        if read.as_ref().is_ok_and(QuorumRead::has_quorum) {
            // The files only save a download, so a failed write must not cost a round.
            let _ = self.shared_files.members.store_members(&self.get_reader().get_chain());
        }
        Ok(read?)
    }

    /// Like [`Session::synchronize`], but fails unless a quorum answers. An answer that depends on the
    /// newest configuration, and that no later request confirms, needs this.
    pub async fn confirm_configuration(&self) -> Result<(), SessionError> {
        self.synchronize().await?.require_quorum()?;
        Ok(())
    }

    /// Learns the changes from the genesis to the configured checkpoint, unless they are known.
    pub async fn link_genesis(&self) -> Result<(), SessionError> {
        if self.get_reader().get_chain().get_trusted().get_hash() != self.genesis.get_hash() {
            Box::pin(self.get_reader().configurations.prepend_ancestor(&self.genesis)).await?;
            self.store_transitions(None)?;
        }
        Ok(())
    }

    /// Calls [`Session::link_genesis`] if `round` precedes the first known configuration.
    pub async fn link_round(&self, round: Round) -> Result<(), SessionError> {
        if round < self.get_reader().get_chain().get_trusted().activation_round {
            self.link_genesis().await?;
        }
        Ok(())
    }

    /// Stores the configuration changes that any request has learned since the last call: all if more
    /// than f validators confirm the newest one, and else those up to the round of a verified receipt.
    pub(crate) fn store_transitions(&self, receipt_round: Option<Round>) -> Result<(), FileError> {
        let (mut stored_revision, chain) =
            (self.lock_stored_revision(), self.get_reader().get_chain());
        if *stored_revision == get_revision(chain.get_history()) {
            return Ok(());
        }
        let mut history = chain.get_history().clone();
        if !self.get_reader().configurations.is_chain_confirmed(&chain) {
            let rounds = history.iterate_hashes().map(|(round, _)| Some(round));
            history.truncate(rounds.take_while(|round| *round <= receipt_round).count());
        }
        let revision = get_revision(&history);
        if revision != *stored_revision && revision.0 >= stored_revision.0 {
            store_history(&self.shared_files.transitions_path, history)?;
            *stored_revision = revision;
        }
        Ok(())
    }

    fn lock_stored_revision(&self) -> MutexGuard<'_, HistoryRevision> {
        self.shared_files.stored_revision.lock().expect("the lock is never held across a panic")
    }

    /// Returns the benchmark with `digest` from the configured files or earlier downloads. It fails only if
    /// none has it, and a configured file cannot be read.
    pub fn find_benchmark(&self, digest: BenchmarkDigest) -> Result<Option<Benchmark>, FileError> {
        let has_digest = |benchmark: &Benchmark| benchmark.get_digest() == digest.0;
        let mut failure = None;
        for path in &self.config.benchmarks {
            match Benchmark::read_file(path) {
                Ok(benchmark) if has_digest(&benchmark) => return Ok(Some(benchmark)),
                result => failure = failure.or(result.err()),
            }
        }
        let cached = Benchmark::read_file(&self.get_benchmark_path(digest)).ok().filter(has_digest);
        cached.map(Ok).or(failure.map(Err)).transpose()
    }

    /// Returns the benchmark with `digest`, which is downloaded and stored unless it is local.
    pub async fn load_benchmark(&self, digest: BenchmarkDigest) -> Result<Benchmark, SessionError> {
        let local_failure = match self.find_benchmark(digest) {
            Ok(Some(benchmark)) => return Ok(benchmark),
            result => result.err(),
        };
        let benchmark = match (self.get_reader().fetch_benchmark(digest).await, local_failure) {
            (Err(ReadError::Absent { .. }), Some(error)) => return Err(error.into()),
            (result, _) => result?,
        };
        let is_cached = |path: &Path, extension: &str| {
            extension == "zkb" && !self.config.benchmarks.iter().any(|own| own == path)
        };
        let path = self.get_benchmark_path(digest);
        store_cached_file(&path, is_cached, || self.store_file(&path, &benchmark));
        Ok(benchmark)
    }

    /// Returns the table of `kind`, which is obtained and stored unless a correct one is local.
    pub async fn load_table(
        &self,
        benchmark: &Arc<Benchmark>,
        kind: TableKind,
    ) -> Result<BenchmarkTable, TableError> {
        let directory = self.shared_files.directory.join("tables");
        let path = directory.join(format!("{}.{kind}", BenchmarkDigest(benchmark.get_digest())));
        let (stored_path, rows) = (path.clone(), Arc::clone(benchmark));
        let read_table = move || {
            let max_length = BenchmarkTable::MAX_ENCODED_LENGTH as u64;
            BenchmarkTable::decode(&rows, kind, &read_bounded(&stored_path, max_length).ok()?).ok()
        };
        if let Some(table) = spawn_blocking_task(read_table).await {
            return Ok(table);
        }
        let table = obtain_table(self.get_reader(), benchmark, kind).await?;
        let is_cached = |_: &Path, extension: &str| extension.parse::<TableKind>().is_ok();
        store_cached_file(&path, is_cached, || {
            create_directory(&directory, Access::OwnerOnly)?;
            write_atomically(&path, &table.encode(), Access::OwnerOnly, IfExists::Replace)
        });
        Ok(table)
    }

    fn get_benchmark_path(&self, digest: BenchmarkDigest) -> PathBuf {
        self.shared_files.directory.join(format!("benchmarks/{digest}.zkb"))
    }
}

/// Stores the file at `path` with `write_file`, after it has removed old ones. The file only saves time, so a
/// failed write must not cost a round. On a full disk, the other cached files give their space up.
fn store_cached_file(
    path: &Path,
    is_cached: impl Fn(&Path, &str) -> bool,
    write_file: impl Fn() -> Result<(), FileError>,
) {
    let _ = [CACHED_BENCHMARK_COUNT - 1, 0].into_iter().any(|kept_count| {
        remove_old_files(get_directory(path), kept_count, &is_cached);
        write_file().is_ok()
    });
}

/// Keeps the newest `kept_count` of the files in `directory` that are named by a digest, and whose path and
/// extension `is_cached` accepts. After a failure, the next download tries again.
fn remove_old_files(directory: &Path, kept_count: usize, is_cached: impl Fn(&Path, &str) -> bool) {
    let is_selected = |path: &Path| {
        let (stem, extension) = path.file_name()?.to_str()?.split_once('.')?;
        let digest: BenchmarkDigest = stem.parse().ok()?;
        Some(digest.to_string() == stem && is_cached(path, extension))
    };
    let mut files: Vec<_> = (fs::read_dir(directory).into_iter().flatten().flatten())
        .filter_map(|entry| Some((entry.metadata().ok()?.modified().ok()?, entry.path())))
        .filter(|(_, path)| is_selected(path) == Some(true))
        .collect();
    files.sort_unstable();
    for (_, path) in files.into_iter().rev().skip(kept_count) {
        let _ = fs::remove_file(path);
    }
}
