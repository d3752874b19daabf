//! Starts and stops a validator's threads, runtimes and listeners.

use std::cell::Cell;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::{Builder, Handle, Runtime};
use zkpot_consensus::Replica;
use zkpot_files::FileFormat;
use zkpot_ledger::{BootId, Configuration, Round, SecretKey, Signer};

use crate::allocator::BurstAllocator;
use crate::api::{self, ApiSettings};
use crate::archive::{ArchiveMailbox, ArchiveSettings, start_archive};
use crate::arrival::ArrivalWatermark;
use crate::benchmarks::{BenchmarkStore, exchange_benchmarks};
use crate::discovery::{CommitteeChanges, PeerSelector};
use crate::driver::{Driver, Services};
use crate::fork_detection::ForkDetector;
use crate::inbox::{Clock, Inbox, Input};
use crate::listener::bind_listener;
use crate::metrics::Metrics;
use crate::origin::OriginTracker;
use crate::repair::{RepairMailbox, RepairSettings, start_repairer};
use crate::requests::RequestBacklog;
use crate::signatures::ValidatorScheme;
use crate::states::PeriodStates;
use crate::storage::{
    DataDirectory, DirectoryIdentity, Origin, StorageService, StoreFiles, StoreWriter,
};
use crate::supervisor::Supervisor;
use crate::threads::{BACKGROUND_NICENESS, lower_thread_priority};
use crate::transport::{Transport, TransportSettings};
use crate::view::ReplicaView;
use crate::workers::{RequestChecker, TableService, WorkerContext, WorkerPool};
use crate::{Environment, NodeError, StorageError, ValidatorConfig, run_until_signal};

/// Names are resolved on the blocking threads, and one slow name server must not occupy them all.
const PEER_THREAD_COUNTS: ThreadCounts = ThreadCounts { workers: 2, max_blocking: 64 };
/// One of them accepts connections, and one samples arrival times.
const MAX_API_BLOCKING_THREAD_COUNT: usize = 10;
const BACKGROUND_API_THREAD_COUNTS: ThreadCounts = ThreadCounts { workers: 1, max_blocking: 2 };
const BLOCKING_THREAD_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3_600);
const RUNTIME_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_FILE_DESCRIPTOR_COUNT: u64 = 1 << 16;

/// Runs a validator until a signal or a failure. It must not be called inside a Tokio runtime.
pub fn run_validator(config: &ValidatorConfig, environment: Environment) -> Result<(), NodeError> {
    BurstAllocator::enable();
    let node = Node::start(config, environment)?;
    let wait_for_end = run_until_signal(node.supervisor.wait_for_failure());
    if node.runtimes[0].block_on(wait_for_end).map_err(NodeError::Resources)?.is_none() {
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
    pub(crate) runtimes: Vec<Runtime>,
    pub(crate) inbox: Inbox,
    pub(crate) requests: RequestBacklog,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) workers: WorkerPool,
    repair_mailbox: Arc<RepairMailbox>,
    archive_mailbox: Arc<ArchiveMailbox>,
    supervisor: Supervisor,
    /// Unlocked last.
    directory: DataDirectory,
}

/// The threads of a runtime.
struct ThreadCounts {
    workers: usize,
    max_blocking: usize,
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
        // Clients have their own threads, so a flood of requests delays no peer's message.
        let runtimes = vec![
            create_runtime("peer-network", PEER_THREAD_COUNTS)?,
            create_api_runtime(config)?,
            create_runtime("api-background", BACKGROUND_API_THREAD_COUNTS)?,
        ];
        // The only worker starts the blocking threads, which inherit its priority.
        runtimes[2].spawn(async { lower_thread_priority(BACKGROUND_NICENESS) });
        let (inbox, envelopes) = Inbox::new(Clock::new(Arc::clone(&environment.clock)));
        let workers = WorkerPool::new(config.get_worker_settings());
        let (requests, metrics) = (RequestBacklog::default(), Arc::new(Metrics::new()));
        let node = Self {
            runtimes,
            inbox,
            requests,
            metrics,
            workers,
            repair_mailbox: Arc::default(),
            archive_mailbox: Arc::default(),
            supervisor: Supervisor::default(),
            directory,
        };
        let driver = node.assemble_driver(config, environment, credentials, writer)?;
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

    fn stop_threads(&mut self) -> Result<(), NodeError> {
        self.inbox.send_input(Input::Stop, None);
        self.workers.stop_threads();
        self.repair_mailbox.request_stop();
        self.archive_mailbox.request_stop();
        for runtime in self.runtimes.drain(..).rev() {
            runtime.shutdown_timeout(RUNTIME_SHUTDOWN_TIMEOUT);
        }
        self.supervisor.join_threads()
    }

    /// Starts everything but the consensus thread.
    fn assemble_driver(
        &self,
        config: &ValidatorConfig,
        environment: Environment,
        Credentials { genesis, secret_key }: Credentials,
        writer: StoreWriter,
    ) -> Result<Driver, NodeError> {
        let Self { runtimes, inbox, workers, supervisor, .. } = self;
        let (peer_runtime, api_runtime) = (runtimes[0].handle(), runtimes[1].handle());
        let file_descriptor_limit = raise_file_descriptor_limit();
        let store = Arc::clone(writer.get_store());
        let origin_tracker = OriginTracker::new(
            self.directory.get_origin_file(),
            Arc::clone(&store),
            inbox.get_clock().get_timestamp().wall_ms,
            config.allow_late_start,
        )?;
        let durable_state = origin_tracker.load_state()?;
        let benchmarks = self.open_benchmarks(config)?;

        let (public_key, boot_id) = (secret_key.get_public_key(), BootId(rand::rng().random()));
        let tls_identity = zkpot_tls::Identity::from_seed(secret_key.expose_seed());
        let signer = Arc::new(secret_key);
        let identity =
            zkpot_consensus::Identity { signer: signer.clone(), scheme: &ValidatorScheme, boot_id };
        let now = inbox.get_clock().get_timestamp();
        let (parameters, metrics) = (config.parameters.clone(), Arc::clone(&self.metrics));
        let replica = Replica::new(identity, parameters.clone(), durable_state, now);
        let view = Arc::new(ReplicaView::new(replica.get_ledger(), replica.get_status()));
        let own_entry = view.get_ledger_view().find_validator(&public_key);
        let access = config.resolve_api_access(own_entry.as_ref().map(|v| v.api_url.as_str()))?;
        let peer_listener = register_listener(
            peer_runtime,
            "peer_listen_address",
            config.peer_listen_address,
            bind_listener,
        )?;
        let api_listener = register_listener(
            api_runtime,
            "api_listen_address",
            config.api_listen_address,
            |address| api::ApiListener::bind(address, inbox.get_clock().clone()),
        )?;
        let watermark = ArrivalWatermark::new(Arc::clone(&api_listener.socket_table));

        let (benchmark_messages, benchmark_deliveries) = tokio::sync::mpsc::unbounded_channel();
        let history = StorageService::create_history(Arc::clone(&store), Arc::clone(&metrics));
        let changes = Arc::new(CommitteeChanges::new(Arc::clone(&view), history));
        let history = StorageService::create_history(Arc::clone(&store), Arc::clone(&metrics));
        let fork_detector = Some(Arc::new(ForkDetector::new(
            Arc::clone(&view),
            history,
            Arc::clone(&store),
            &genesis,
        )));
        let settings = TransportSettings {
            identity: tls_identity.clone(),
            genesis_hash: genesis.get_hash(),
            boot_id,
            parameters,
            checker: Some(replica.get_checker()),
            fork_detector,
            committee_changes: Some(Arc::clone(&changes)),
            trusted_proxies: config.trusted_proxies.clone(),
            stream_decorator: environment.stream_decorator,
            inbox: inbox.clone(),
            benchmark_messages,
            repair_mailbox: Arc::clone(&self.repair_mailbox),
            archive_mailbox: Arc::clone(&self.archive_mailbox),
            metrics: Arc::clone(&metrics),
            temporary_directory: config.data_directory.clone(),
        };
        let transport = Transport::start(settings, peer_listener, peer_runtime, supervisor);
        let exchange =
            exchange_benchmarks(Arc::clone(&benchmarks), transport.clone(), benchmark_deliveries);
        supervisor.spawn_task(peer_runtime, "benchmark exchange", exchange);

        let states =
            Arc::new(PeriodStates::new(self.directory.get_state_directory(), Arc::clone(&store)));
        Arc::clone(&states).start_thread(Arc::clone(&self.repair_mailbox), supervisor)?;
        let storage =
            StorageService::start(writer, inbox.clone(), Arc::clone(&metrics), supervisor)?;
        let settings = ArchiveSettings {
            signer,
            store: Arc::clone(&store),
            benchmarks: Arc::clone(&benchmarks),
            transport: transport.clone(),
            mailbox: Arc::clone(&self.archive_mailbox),
            decorator: environment.archive_decorator,
            view: Arc::clone(&view),
            inbox: inbox.clone(),
            metrics: Arc::clone(&metrics),
        };
        let archive =
            Arc::new(start_archive(settings, config, storage.create_repair_writer(), supervisor)?);
        let settings = ApiSettings {
            archive: Arc::clone(&archive),
            states: Arc::clone(&states),
            access: access.into(),
            follows_api_url: config.api_access.is_none()
                && config.api_listen_address.ip().is_loopback(),
            trusted_proxies: config.trusted_proxies.clone(),
            uplink_mbit_s: config.get_uplink_mbit_s(),
            identity: tls_identity,
            boot_id,
            file_descriptor_limit,
            background_runtime: runtimes[2].handle().clone(),
            inbox: inbox.clone(),
            requests: self.requests.clone(),
            client_stream_decorator: environment.client_stream_decorator,
            checker: RequestChecker::start(
                config.get_api_thread_count().div_ceil(2),
                &replica.get_checker(),
                inbox,
                supervisor,
            )?,
            workers: workers.clone(),
            view: Arc::clone(&view),
            genesis: Arc::clone(&genesis),
            store: Arc::clone(&store),
            benchmarks: Arc::clone(&benchmarks),
            transport: transport.clone(),
            metrics: Arc::clone(&metrics),
        };
        supervisor.spawn_task(api_runtime, "API listener", api::serve_api(settings, api_listener));
        log_start(config, &view, public_key, access);

        let settings = RepairSettings {
            scrub_interval: config.get_scrub_interval(),
            store: Arc::clone(&store),
            writer: storage.create_repair_writer(),
            archive,
            states,
            identity_file: self.directory.get_identity_file(),
            benchmarks: Arc::clone(&benchmarks),
            transport: transport.clone(),
            mailbox: Arc::clone(&self.repair_mailbox),
            view: Arc::clone(&view),
            workers: workers.clone(),
            inbox: inbox.clone(),
            metrics: Arc::clone(&metrics),
        };
        start_repairer(settings, supervisor)?;
        origin_tracker.start_thread(
            Arc::clone(&view),
            Arc::clone(&self.repair_mailbox),
            supervisor,
        )?;

        let context = WorkerContext {
            checker: replica.get_checker(),
            store,
            benchmarks: Arc::clone(&benchmarks),
            inbox: inbox.clone(),
            metrics: Arc::clone(&metrics),
        };
        workers.start_threads(context, config.create_core_pinning(), supervisor)?;
        let services = Services {
            storage,
            workers: workers.clone(),
            tables: TableService::start(
                config.get_worker_settings(),
                Arc::clone(&benchmarks),
                Arc::clone(&view),
                zkpot_proof::SECRET_RENEWAL_INTERVAL,
                metrics.secret_renewals.clone(),
                supervisor,
            )?,
            message_decorator: environment.message_decorator,
            peer_selector: PeerSelector::new(
                transport.clone(),
                changes,
                config.bootstrap_peers.clone(),
            ),
            transport,
            lookups: benchmarks.start_lookups()?,
            benchmarks,
            requests: self.requests.clone(),
            watermark,
            view,
            metrics,
        };
        Ok(Driver::new(replica, inbox.clone(), services))
    }

    /// Opens the stored benchmarks, and imports the configured ones.
    fn open_benchmarks(&self, config: &ValidatorConfig) -> Result<Arc<BenchmarkStore>, NodeError> {
        let directory = self.directory.get_benchmark_directory();
        let benchmarks = BenchmarkStore::open(directory, self.inbox.clone(), &self.supervisor);
        let benchmarks = benchmarks.map_err(StorageError::Io)?;
        config.benchmarks.iter().try_for_each(|path| benchmarks.import_file(path))?;
        Ok(Arc::new(benchmarks))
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
        let secret_key = environment.keyring.read_file(&config.secret_key)?;
        Ok(Self { genesis: Arc::new(genesis), secret_key })
    }

    fn open_directory(&self, config: &ValidatorConfig) -> Result<DataDirectory, StorageError> {
        let (genesis_hash, public_key) =
            (self.genesis.get_hash(), self.secret_key.get_public_key());
        DataDirectory::open(&config.data_directory, DirectoryIdentity { genesis_hash, public_key })
    }
}

fn log_start(
    config: &ValidatorConfig,
    view: &ReplicaView,
    public_key: zkpot_ledger::PublicKey,
    api_access: crate::ApiAccess,
) {
    let view = view.get_ledger_view();
    let name = view.find_validator(&public_key).map(|validator| validator.name);
    tracing::info!(
        name,
        %public_key,
        final_round = view.ledger.get_round(),
        peer_address = %config.peer_listen_address,
        api_address = %config.api_listen_address,
        ?api_access,
        "started"
    );
    if name.is_none() {
        tracing::warn!("this key is not a validator's yet; waiting for a configuration change");
    }
}

fn configure_runtime(name: &str, thread_counts: ThreadCounts) -> Builder {
    let mut builder = Builder::new_multi_thread();
    // If no thread can be created, Tokio leaves a blocking job to those that still exist.
    builder.thread_name(name).thread_keep_alive(BLOCKING_THREAD_LIFETIME).enable_all();
    builder.worker_threads(thread_counts.workers).max_blocking_threads(thread_counts.max_blocking);
    builder
}

fn create_runtime(name: &str, thread_counts: ThreadCounts) -> Result<Runtime, NodeError> {
    configure_runtime(name, thread_counts).build().map_err(NodeError::Resources)
}

fn create_api_runtime(config: &ValidatorConfig) -> Result<Runtime, NodeError> {
    thread_local! {
        static IS_PINNED: Cell<bool> = const { Cell::new(false) };
    }
    let (workers, max_blocking) = (config.get_api_thread_count(), MAX_API_BLOCKING_THREAD_COUNT);
    let pinning = Arc::new(config.create_core_pinning());
    let inherited_pinning = Arc::clone(&pinning);
    configure_runtime("api", ThreadCounts { workers, max_blocking })
        .on_thread_start(move || inherited_pinning.unpin_current_thread())
        // Only the workers park, not the blocking threads.
        .on_thread_park(move || {
            if !IS_PINNED.replace(true) {
                pinning.pin_current_thread();
            }
        })
        .build()
        .map_err(NodeError::Resources)
}

fn register_listener<T>(
    runtime: &Handle,
    setting: &'static str,
    address: SocketAddr,
    bind: impl FnOnce(SocketAddr) -> std::io::Result<T>,
) -> Result<T, NodeError> {
    let _guard = runtime.enter();
    bind(address).map_err(|cause| NodeError::Listen { setting, address, cause })
}

/// Raises the soft limit, which is often 1,024, towards the hard one, and returns it.
///
/// It also grows the descriptor table to that size. Linux otherwise doubles the table on demand,
/// and meanwhile blocks every thread that opens a socket, for longest on a saturated machine.
pub fn raise_file_descriptor_limit() -> usize {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let current = current.unwrap_or(u64::MAX);
    let target = maximum.unwrap_or(u64::MAX).min(MAX_FILE_DESCRIPTOR_COUNT);
    let is_limited = current < target
        && setrlimit(Resource::Nofile, Rlimit { current: Some(target), maximum }).is_err();
    let limit = if is_limited { current } else { target };
    // The duplicate is closed at once, and the table never shrinks. A failure costs only latency.
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), limit.saturating_sub(1) as i32);
    limit as usize
}
