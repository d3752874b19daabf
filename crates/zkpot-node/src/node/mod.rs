//! Starts and stops a validator's threads, runtimes and listeners.

mod assembly;
mod runtimes;

use std::sync::Arc;

use zkpot_files::FileFormat;
use zkpot_ledger::{Configuration, Round, SecretKey, Signer};
use zkpot_relay::AssemblerLimits;
use zkpot_storage::{DataDirectory, DirectoryIdentity, Origin, StoreFiles, StoreWriter};

use self::runtimes::Runtimes;
use crate::intake::clock::Clock;
use crate::intake::inbox::{Inbox, Input};
use crate::intake::requests::RequestBacklog;
use crate::maintenance::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::process::allocator::BurstAllocator;
use crate::process::supervisor::Supervisor;
use crate::relay_service::RelayService;
use crate::verification::WorkerPool;
use crate::{Environment, NodeError, StorageError, ValidatorConfig, run_until_signal};

/// Runs a validator until a signal or a failure. It must not be called inside a Tokio runtime.
pub fn run_validator(config: &ValidatorConfig, environment: Environment) -> Result<(), NodeError> {
    BurstAllocator::enable();
    let node = Node::start(config, environment)?;
    let wait_for_end = run_until_signal(node.supervisor.wait_for_failure());
    if node.get_runtimes().peer.block_on(wait_for_end).map_err(NodeError::Resources)?.is_none() {
        tracing::info!("stopping on a signal");
    }
    node.stop()
}

/// Records the operator's statement that `last_round` is the last round that was reported, in the
/// data directory of a stopped validator. Its next recovery then needs only that round and a quorum.
pub fn confirm_ledger(
    config: &ValidatorConfig,
    environment: &Environment,
    last_round: Round,
) -> Result<(), NodeError> {
    let credentials = Credentials::read_files(config, environment)?;
    let directory = credentials.open_directory(config)?;
    Ok(directory.get_origin_file().write_origin(Origin::Confirmed(last_round), 0)?)
}

/// A running validator. It must be started and stopped outside a Tokio runtime.
pub struct Node {
    /// `None` once the validator has stopped.
    runtimes: Option<Runtimes>,
    pub(crate) inbox: Inbox,
    pub(crate) requests: RequestBacklog,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) workers: WorkerPool,
    pub(crate) relays: RelayService,
    mailbox: Arc<Mailbox>,
    supervisor: Supervisor,
    /// Unlocked last.
    directory: DataDirectory,
}

/// What a validator reads before it opens its data directory.
struct Credentials {
    genesis: Arc<Configuration>,
    secret_key: SecretKey,
}

impl Node {
    /// Opens the data directory, binds both listeners and starts to recover from the peers.
    pub fn start(config: &ValidatorConfig, environment: Environment) -> Result<Self, NodeError> {
        Self::start_with_files(config, environment, |files| files)
    }

    /// Like [`Node::start`], but the store uses the result of `decorate_files`.
    pub(crate) fn start_with_files(
        config: &ValidatorConfig,
        environment: Environment,
        decorate_files: impl FnOnce(StoreFiles) -> StoreFiles,
    ) -> Result<Self, NodeError> {
        config.parameters.check_relations()?;
        zkpot_proof::run_self_test()?;
        let credentials = Credentials::read_files(config, &environment)?;
        let directory = credentials.open_directory(config)?;
        let files = decorate_files(directory.open_store_files(&credentials.secret_key)?);
        let writer = StoreWriter::open(files, Arc::clone(&credentials.genesis))?;
        let runtimes = Runtimes::start(config)?;
        let (inbox, envelopes) = Inbox::new(Clock::new(Arc::clone(&environment.clock)));
        let workers = WorkerPool::new(config.get_worker_settings());
        let (requests, metrics) = (RequestBacklog::default(), Arc::new(Metrics::new()));
        let limits = AssemblerLimits::derive(config.parameters.max_pending_proof_bytes);
        let node = Self {
            relays: RelayService::new(
                credentials.secret_key.get_public_key(),
                limits,
                inbox.clone(),
                Arc::clone(&metrics),
            ),
            runtimes: Some(runtimes),
            inbox,
            requests,
            metrics,
            workers,
            mailbox: Arc::default(),
            supervisor: Supervisor::default(),
            directory,
        };
        let driver = assembly::assemble_driver(&node, config, environment, credentials, writer)?;
        let supervisor = node.supervisor.clone();
        node.supervisor.spawn_thread("consensus", move || {
            driver.run(&envelopes, &supervisor);
            Ok(())
        })?;
        Ok(node)
    }

    /// Returns whether the validator has stopped by itself. [`Node::stop`] then returns the cause.
    pub fn has_failed(&self) -> bool {
        self.supervisor.has_failed()
    }

    /// Closes all connections, finishes the current write and unlocks the data directory.
    pub fn stop(mut self) -> Result<(), NodeError> {
        self.stop_threads()
    }

    pub(crate) fn get_runtimes(&self) -> &Runtimes {
        self.runtimes.as_ref().expect("only `stop` and `drop` take the runtimes")
    }

    fn stop_threads(&mut self) -> Result<(), NodeError> {
        self.inbox.send_input(Input::Stop, None);
        self.workers.stop_threads();
        self.relays.stop_threads();
        self.mailbox.request_stop();
        if let Some(runtimes) = self.runtimes.take() {
            runtimes.shut_down();
        }
        self.supervisor.join_threads()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        // The supervisor has logged any failure.
        let _ = self.stop_threads();
    }
}

impl Credentials {
    fn read_files(config: &ValidatorConfig, environment: &Environment) -> Result<Self, NodeError> {
        let genesis = Configuration::read_file(&config.genesis)?;
        if genesis.parent_hash.is_some() {
            let (path, activation_round) = (config.genesis.clone(), genesis.activation_round);
            return Err(NodeError::NotGenesis { path, activation_round });
        }
        let describe_cause =
            |cause| NodeError::AlteredGenesis { path: config.genesis.clone(), cause };
        genesis.check_genesis_members().map_err(describe_cause)?;
        let secret_key = environment.keyring.read_file(&config.secret_key)?;
        Ok(Self { genesis: Arc::new(genesis), secret_key })
    }

    fn open_directory(&self, config: &ValidatorConfig) -> Result<DataDirectory, StorageError> {
        let (genesis_hash, public_key) =
            (self.genesis.get_hash(), self.secret_key.get_public_key());
        DataDirectory::open(&config.data_directory, DirectoryIdentity { genesis_hash, public_key })
    }
}
