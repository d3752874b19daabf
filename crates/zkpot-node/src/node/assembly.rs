//! Starts a validator's components in the order of their dependencies, and connects them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use zkpot_consensus::{Checker, Replica, Timestamp};
use zkpot_ledger::{BootId, SecretKey, Signer};
use zkpot_storage::{Store, StoreWriter};
use zkpot_transport::listener::bind_listener;
use zkpot_transport::{Transport, TransportSettings};

use super::{Credentials, Node};
use crate::benchmarks::{BenchmarkStore, exchange_benchmarks};
use crate::driver::{Driver, Services};
use crate::http::{ApiListener, ApiSettings, serve_api};
use crate::intake::arrival::{ArrivalWatermark, LagMonitor};
use crate::intake::signatures::RequestChecker;
use crate::maintenance::archive::{ArchiveReader, ArchiveSettings, start_archive};
use crate::maintenance::confirmations::confirm_proposals;
use crate::maintenance::origin::OriginTracker;
use crate::maintenance::repair::{RepairSettings, start_repairer};
use crate::maintenance::states::PeriodStates;
use crate::peers::discovery::{LedgerCommitteeChanges, PeerSelector};
use crate::peers::dispatcher::MessageDispatcher;
use crate::peers::fork_detection::LedgerForkDetector;
use crate::process::descriptors::raise_file_descriptor_limit;
use crate::relay_service::RelayContext;
use crate::signatures::ValidatorScheme;
use crate::sizing::LimitMonitor;
use crate::storage_service::StorageService;
use crate::timelines::{TimelinePublisher, TimelineStore};
use crate::verification::{TableService, WorkerContext};
use crate::view::ReplicaView;
use crate::{ApiAccess, Environment, NodeError, StorageError, ValidatorConfig};

/// What several components are built from.
struct Assembly<'a> {
    node: &'a Node,
    config: &'a ValidatorConfig,
    environment: Environment,
    secret_key: Arc<SecretKey>,
    boot_id: BootId,
    file_descriptor_limit: usize,
    checker: Checker,
    store: Arc<Store>,
    benchmarks: Arc<BenchmarkStore>,
    view: Arc<ReplicaView>,
    timelines: Arc<TimelineStore>,
}

/// What the API reads of the maintenance jobs.
struct HistoryReaders {
    archive: Arc<ArchiveReader>,
    states: Arc<PeriodStates>,
}

/// Starts everything but the consensus thread.
pub(super) fn assemble_driver(
    node: &Node,
    config: &ValidatorConfig,
    environment: Environment,
    Credentials { secret_key, .. }: Credentials,
    writer: StoreWriter,
) -> Result<Driver, NodeError> {
    let (clock, store) = (node.inbox.get_clock(), Arc::clone(writer.get_store()));
    let file_descriptor_limit = raise_file_descriptor_limit().min(environment.max_descriptor_count);
    let launch = clock.get_timestamp();
    let benchmarks = open_benchmarks(node, config)?;
    // Round 1 can open during that import. The replica then no longer treats an empty directory as
    // provisional, so the origin must be decided by the replica's time.
    let now = clock.get_timestamp();
    let start_time_ms = store.get_genesis().timing.start_time_ms;
    let origin_tracker = OriginTracker::new(
        node.directory.get_origin_file(),
        Arc::clone(&store),
        select_origin_time(launch, now, start_time_ms, config.parameters.max_clock_skew),
        config.allow_late_start,
    )?;
    let durable_state = origin_tracker.load_state()?;
    let (secret_key, boot_id) = (Arc::new(secret_key), BootId(rand::rng().random()));
    let identity =
        zkpot_consensus::Identity { signer: secret_key.clone(), scheme: &ValidatorScheme, boot_id };
    let now = if launch.wall_ms < start_time_ms { now } else { clock.get_timestamp() };
    let replica = Replica::new(identity, config.parameters.clone(), durable_state, now);
    let assembly = Assembly {
        node,
        config,
        environment,
        secret_key,
        boot_id,
        file_descriptor_limit,
        checker: replica.get_checker(),
        store,
        benchmarks,
        view: Arc::new(ReplicaView::new(replica.get_ledger(), replica.get_status())),
        timelines: Arc::new(TimelineStore::open(
            node.directory.get_timeline_directory(),
            replica.get_ledger().get_round(),
        )),
    };
    let services = assembly.start_services(writer, origin_tracker)?;
    Ok(Driver::new(replica, node.inbox.clone(), services))
}

/// Returns the Unix time that decides the origin of a directory that has been in use from `launch` to `now`.
/// As in rule R8, it was in use during round 1 unless the wall clock has jumped over that round.
fn select_origin_time(
    launch: Timestamp,
    now: Timestamp,
    start_time_ms: u64,
    max_clock_skew: Duration,
) -> u64 {
    let wall_duration = Duration::from_millis(now.wall_ms.saturating_sub(launch.wall_ms));
    if launch.wall_ms >= start_time_ms {
        launch.wall_ms
    } else if wall_duration > now.monotonic - launch.monotonic + max_clock_skew {
        now.wall_ms
    } else {
        now.wall_ms.min(start_time_ms)
    }
}

/// Opens the stored benchmarks, and imports the configured ones.
fn open_benchmarks(
    node: &Node,
    config: &ValidatorConfig,
) -> Result<Arc<BenchmarkStore>, NodeError> {
    let directory = node.directory.get_benchmark_directory();
    let benchmarks = BenchmarkStore::open(directory, node.inbox.clone(), &node.supervisor);
    let benchmarks = benchmarks.map_err(StorageError::Io)?;
    // A peer's rebuild waits only seconds for the list, so the first request must not do this work.
    if let Err(error) = benchmarks.mark_stored_public() {
        tracing::warn!(%error, "cannot list the public benchmarks at present");
    }
    config.benchmarks.iter().try_for_each(|path| benchmarks.import_file(path))?;
    Ok(Arc::new(benchmarks))
}

impl Assembly<'_> {
    fn start_services(
        self,
        writer: StoreWriter,
        origin_tracker: OriginTracker,
    ) -> Result<Services, NodeError> {
        let Self { node, config, .. } = self;
        let public_key = self.secret_key.get_public_key();
        let own_entry = self.view.get_ledger_view().find_validator(&public_key);
        let access = config.resolve_api_access(own_entry.as_ref().map(|v| v.api_url.as_str()))?;
        let peer_listener = register_listener(
            node.get_runtimes().peer.handle(),
            "peer_listen_address",
            config.peer_listen_address,
            bind_listener,
        )?;
        let api_listener = register_listener(
            node.get_runtimes().api.handle(),
            "api_listen_address",
            config.api_listen_address,
            |address| ApiListener::bind(address, node.inbox.get_clock().clone()),
        )?;
        let watermark = ArrivalWatermark::new(Arc::clone(&api_listener.socket_table));
        let (transport, peer_selector) = self.start_transport(peer_listener);
        self.start_relays(&transport, watermark.get_lag())?;
        let metrics = Arc::clone(&node.metrics);
        let storage = StorageService::start(writer, node.inbox.clone(), metrics, &node.supervisor)?;
        let readers = self.start_maintenance(&transport, &storage, origin_tracker)?;
        self.start_api(api_listener, access, &transport, readers)?;
        self.start_confirmations();
        log_start(config, &self.view, public_key, access);
        Ok(Services {
            storage,
            relays: node.relays.clone(),
            workers: node.workers.clone(),
            tables: self.start_verification()?,
            message_decorator: self.environment.message_decorator,
            peer_selector,
            transport,
            lookups: self.benchmarks.start_lookups()?,
            benchmarks: self.benchmarks,
            requests: node.requests.clone(),
            watermark,
            timelines: TimelinePublisher::start(
                self.timelines,
                public_key,
                Arc::clone(&node.metrics),
                &node.supervisor,
            )?,
            view: self.view,
            metrics: Arc::clone(&node.metrics),
        })
    }

    /// Starts the links and the exchange of benchmarks.
    fn start_transport(&self, listener: TcpListener) -> (Transport, PeerSelector) {
        let Self { node, config, store, view, .. } = self;
        let create_history =
            || StorageService::create_history(Arc::clone(store), Arc::clone(&node.metrics));
        let changes = Arc::new(LedgerCommitteeChanges::new(Arc::clone(view), create_history()));
        let fork_detector = LedgerForkDetector::new(
            Arc::clone(view),
            create_history(),
            Arc::clone(store),
            store.get_genesis(),
        );
        let (benchmark_messages, benchmark_deliveries) = tokio::sync::mpsc::unbounded_channel();
        let dispatcher = MessageDispatcher {
            checker: self.checker.clone(),
            inbox: node.inbox.clone(),
            benchmark_messages,
            mailbox: Arc::clone(&node.mailbox),
            relays: node.relays.clone(),
        };
        let (clock, supervisor) = (node.inbox.get_clock().clone(), node.supervisor.clone());
        let runtime = node.get_runtimes().peer.handle().clone();
        let settings = TransportSettings {
            identity: self.create_tls_identity(),
            genesis_hash: store.get_genesis().get_hash(),
            boot_id: self.boot_id,
            parameters: config.parameters.clone(),
            handler: Arc::new(dispatcher),
            fork_detector: Some(Arc::new(fork_detector)),
            committee_changes: Some(changes.clone()),
            trusted_proxies: config.trusted_proxies.clone(),
            stream_decorator: self.environment.stream_decorator.clone(),
            get_timestamp: Box::new(move || clock.get_timestamp()),
            spawn_task: Box::new(move |name, task| {
                drop(supervisor.spawn_task(&runtime, name, task))
            }),
            metrics: node.metrics.get_transport_metrics(),
            temporary_directory: config.data_directory.clone(),
        };
        let transport = Transport::start(settings, listener);
        let benchmarks = Arc::clone(&self.benchmarks);
        let exchange = exchange_benchmarks(
            benchmarks,
            transport.clone(),
            Arc::clone(view),
            self.environment.message_decorator.clone(),
            config.get_uplink_mbit_s(),
            benchmark_deliveries,
        );
        node.supervisor.spawn_task(
            node.get_runtimes().peer.handle(),
            "benchmark exchange",
            exchange,
        );
        let selector =
            PeerSelector::new(transport.clone(), changes, config.bootstrap_peers.clone());
        (transport, selector)
    }

    fn start_relays(&self, transport: &Transport, lag: &LagMonitor) -> Result<(), NodeError> {
        let Self { node, config, .. } = self;
        let context = RelayContext {
            transport: transport.clone(),
            decorator: self.environment.message_decorator.clone(),
            lag: lag.clone(),
            workers: node.workers.clone(),
            view: Arc::clone(&self.view),
            metrics: Arc::clone(&node.metrics),
        };
        let (thread_count, runtime) =
            (config.get_api_thread_count().div_ceil(2), node.get_runtimes().peer.handle());
        node.relays.start_threads(thread_count, context, runtime, &node.supervisor)
    }

    fn start_maintenance(
        &self,
        transport: &Transport,
        storage: &StorageService,
        origin_tracker: OriginTracker,
    ) -> Result<HistoryReaders, NodeError> {
        let Self { node, config, store, benchmarks, view, .. } = self;
        let Node { directory, mailbox, supervisor, .. } = node;
        let states =
            Arc::new(PeriodStates::new(directory.get_state_directory(), Arc::clone(store)));
        Arc::clone(&states).start_thread(Arc::clone(mailbox), supervisor)?;
        let settings = ArchiveSettings {
            signer: self.secret_key.clone(),
            store: Arc::clone(store),
            benchmarks: Arc::clone(benchmarks),
            transport: transport.clone(),
            mailbox: Arc::clone(mailbox),
            decorator: self.environment.archive_decorator.clone(),
            view: Arc::clone(view),
            inbox: node.inbox.clone(),
            metrics: Arc::clone(&node.metrics),
        };
        let archive =
            Arc::new(start_archive(settings, config, storage.create_repair_writer(), supervisor)?);
        let settings = RepairSettings {
            scrub_interval: config.get_scrub_interval(),
            store: Arc::clone(store),
            writer: storage.create_repair_writer(),
            archive: Arc::clone(&archive),
            states: Arc::clone(&states),
            identity_file: directory.get_identity_file(),
            benchmarks: Arc::clone(benchmarks),
            transport: transport.clone(),
            mailbox: Arc::clone(mailbox),
            view: Arc::clone(view),
            workers: node.workers.clone(),
            inbox: node.inbox.clone(),
            metrics: Arc::clone(&node.metrics),
        };
        start_repairer(settings, supervisor)?;
        origin_tracker.start_thread(Arc::clone(view), Arc::clone(mailbox), supervisor)?;
        Ok(HistoryReaders { archive, states })
    }

    fn start_api(
        &self,
        listener: ApiListener,
        access: ApiAccess,
        transport: &Transport,
        HistoryReaders { archive, states }: HistoryReaders,
    ) -> Result<(), NodeError> {
        let Self { node, config, .. } = self;
        let Node { inbox, supervisor, .. } = node;
        let checker = RequestChecker::start(
            config.get_api_thread_count().div_ceil(2),
            &self.checker,
            inbox,
            supervisor,
        )?;
        let settings = ApiSettings {
            archive,
            states,
            access: access.into(),
            follows_api_url: config.api_access.is_none()
                && config.api_listen_address.ip().is_loopback(),
            trusted_proxies: config.trusted_proxies.clone(),
            uplink_mbit_s: config.get_uplink_mbit_s(),
            identity: self.create_tls_identity(),
            signer: self.secret_key.clone(),
            boot_id: self.boot_id,
            limit_monitor: self.start_limit_monitor(),
            background_runtime: node.get_runtimes().background_api.handle().clone(),
            inbox: inbox.clone(),
            requests: node.requests.clone(),
            client_stream_decorator: self.environment.client_stream_decorator.clone(),
            checker,
            workers: node.workers.clone(),
            view: Arc::clone(&self.view),
            genesis: Arc::clone(self.store.get_genesis()),
            store: Arc::clone(&self.store),
            record_index_directory: node.directory.get_record_index_directory(),
            benchmarks: Arc::clone(&self.benchmarks),
            timelines: Arc::clone(&self.timelines),
            transport: transport.clone(),
            metrics: Arc::clone(&node.metrics),
        };
        let runtime = node.get_runtimes().api.handle();
        supervisor.spawn_task(runtime, "API listener", serve_api(settings, listener));
        Ok(())
    }

    fn start_limit_monitor(&self) -> Arc<LimitMonitor> {
        let Self { node, config, .. } = self;
        let monitor = Arc::new(LimitMonitor {
            view: Arc::clone(&self.view),
            benchmarks: Arc::clone(&self.benchmarks),
            metrics: Arc::clone(&node.metrics),
            file_descriptor_limit: self.file_descriptor_limit,
            uplink_mbit_s: config.get_uplink_mbit_s(),
            retention_seconds: config.get_log_retention_seconds(),
            low_limits: Default::default(),
        });
        // The API's threads may be pinned to one core each, and would count only that one.
        let runtime = node.get_runtimes().peer.handle();
        node.supervisor.spawn_task(runtime, "limit monitor", Arc::clone(&monitor).monitor_limits());
        monitor
    }

    fn start_confirmations(&self) {
        let Self { node, view, secret_key, environment, .. } = self;
        let Some(confirmer) = environment.proposal_confirmer else { return };
        let clock = Arc::clone(&environment.clock);
        let task = confirm_proposals(Arc::clone(view), Arc::clone(secret_key), clock, confirmer);
        node.supervisor.spawn_task(node.get_runtimes().api.handle(), "confirmations", task);
    }

    fn start_verification(&self) -> Result<TableService, NodeError> {
        let Self { node, config, .. } = self;
        let context = WorkerContext {
            checker: self.checker.clone(),
            store: Arc::clone(&self.store),
            benchmarks: Arc::clone(&self.benchmarks),
            inbox: node.inbox.clone(),
            metrics: Arc::clone(&node.metrics),
        };
        node.workers.start_threads(context, config.create_core_pinning(), &node.supervisor)?;
        let renewal_counter = node.metrics.secret_renewals.clone();
        let renew_secrets = move || {
            zkpot_proof::renew_secrets();
            renewal_counter.inc();
        };
        TableService::start(
            config.get_worker_settings(),
            Arc::clone(&self.benchmarks),
            Arc::clone(&self.view),
            zkpot_proof::SECRET_RENEWAL_INTERVAL,
            renew_secrets,
            &node.supervisor,
        )
    }

    fn create_tls_identity(&self) -> zkpot_tls::Identity {
        zkpot_tls::Identity::from_seed(self.secret_key.expose_seed())
    }
}

fn log_start(
    config: &ValidatorConfig,
    view: &ReplicaView,
    public_key: zkpot_ledger::PublicKey,
    api_access: ApiAccess,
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

fn register_listener<T>(
    runtime: &Handle,
    setting: &'static str,
    address: SocketAddr,
    bind: impl FnOnce(SocketAddr) -> std::io::Result<T>,
) -> Result<T, NodeError> {
    let _guard = runtime.enter();
    bind(address).map_err(|cause| NodeError::Listen { setting, address, cause })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_import_that_outlasts_round_1_counts_for_it_unless_the_clock_has_jumped() {
        // Round 1 opens at 10 s. Each case has the wall times of both readings, and their monotonic distance.
        for (launch_ms, now_ms, import_ms, expected_ms) in [
            (9_000, 9_500, 500, 9_500),
            (9_000, 69_000, 60_000, 10_000),
            (9_000, 69_000, 500, 69_000),
            (9_000, 1_000, 60_000, 1_000),
            (11_000, 69_000, 58_000, 11_000),
        ] {
            let launch = Timestamp { monotonic: Duration::ZERO, wall_ms: launch_ms };
            let now = Timestamp { monotonic: Duration::from_millis(import_ms), wall_ms: now_ms };
            let time_ms = select_origin_time(launch, now, 10_000, Duration::from_secs(2));
            assert_eq!(time_ms, expected_ms, "{launch:?} to {now:?}");
        }
    }
}
