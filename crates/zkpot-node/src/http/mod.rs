//! The streams and the HTTP API. `docs/api.md` describes them for clients.

mod acceptor;
mod admission;
mod backpressure;
mod benchmarks;
mod client;
mod connection_slots;
mod downloads;
mod flood_detector;
mod former_members;
mod handshake_queue;
mod ledger;
mod members;
mod operations;
mod parse_failure;
mod proposals;
mod reception;
mod record_indexes;
mod registrations;
mod request;
mod response;
mod server;
mod short_reads;
mod statements;
mod states;
mod stream;
mod timelines;
mod transactions;
mod upload;

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Request, State};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zkpot_api::{ApiError, ErrorCode, paths};
use zkpot_ledger::{BootId, Configuration, PublicKey, Signer};
use zkpot_storage::Store;
use zkpot_tls::Identity;
use zkpot_transport::Transport;
use zkpot_transport::budget::{EvictingBudget, Policy};

use self::backpressure::ReceptionGate;
use self::benchmarks::ManifestCache;
use self::client::Client;
use self::connection_slots::ConnectionSlots;
use self::downloads::DownloadPacer;
use self::former_members::{FormerMemberCache, require_present_or_former_member};
use self::ledger::RecordCache;
use self::members::RecentMembers;
use self::record_indexes::RecordIndexes;
use self::response::{ApiResult, Failure};
pub(crate) use self::server::ApiListener;
use self::upload::UploadBudgets;
use crate::benchmarks::BenchmarkStore;
use crate::intake::inbox::Inbox;
use crate::intake::quota::MemberQuotas;
use crate::intake::requests::RequestBacklog;
use crate::intake::signatures::RequestChecker;
use crate::maintenance::archive::ArchiveReader;
use crate::maintenance::states::PeriodStates;
use crate::metrics::Metrics;
use crate::sizing::LimitMonitor;
use crate::storage_service::report_damage;
use crate::timelines::TimelineStore;
use crate::verification::WorkerPool;
use crate::view::ReplicaView;
use crate::{ApiAccess, ClientStreamDecorator, StorageError, TrustedProxies};

/// The bytes of the requests that are being received, for each 2,048 banks. Queued requests and
/// responses that clients have not received yet each have as many in all.
const MEMORY_BUDGET: usize = 64 << 20;
/// The bytes of unsent responses that one download holds.
const RESPONSE_SHARE: usize = 2 * downloads::FRAME_LENGTH;
/// A transfer within its client's share gets this time before a newer one can evict it.
const MIN_TRANSFER_DURATION: std::time::Duration = std::time::Duration::from_secs(30);
const MAX_CONCURRENT_READ_COUNT: usize = 4;
const MAX_BACKGROUND_READ_COUNT: usize = 1;

/// What the API is built from.
pub(crate) struct ApiSettings {
    /// The access at the start, or as [`Api::get_access`] last resolved it.
    pub access: parking_lot::Mutex<ApiAccess>,
    /// Whether the access is the default for the validator's `api_url`, which a change can replace.
    pub follows_api_url: bool,
    pub trusted_proxies: TrustedProxies,
    pub uplink_mbit_s: NonZeroU32,
    pub identity: Identity,
    /// Signs the votes and acks that the replica has released.
    pub signer: Arc<dyn Signer>,
    pub boot_id: BootId,
    pub limit_monitor: Arc<LimitMonitor>,
    /// Serves the connections that exceed their quota, at a low priority.
    pub background_runtime: Handle,
    pub inbox: Inbox,
    pub requests: RequestBacklog,
    pub client_stream_decorator: Option<Arc<dyn ClientStreamDecorator>>,
    pub checker: RequestChecker,
    pub workers: WorkerPool,
    pub view: Arc<ReplicaView>,
    pub genesis: Arc<Configuration>,
    pub store: Arc<Store>,
    pub record_index_directory: PathBuf,
    pub states: Arc<PeriodStates>,
    pub benchmarks: Arc<BenchmarkStore>,
    pub archive: Arc<ArchiveReader>,
    pub timelines: Arc<TimelineStore>,
    pub transport: Transport,
    pub metrics: Arc<Metrics>,
}

/// The state of the handlers.
struct Api {
    settings: ApiSettings,
    public_key: PublicKey,
    connection_slots: ConnectionSlots,
    /// The bytes of the ordinary and of the background requests that are being received.
    received_request_bytes: [EvictingBudget; 2],
    /// The bytes of the ordinary and of the background requests between the API and the replica.
    queued_request_bytes: [Arc<Semaphore>; 2],
    reception_gate: ReceptionGate,
    upload_budgets: UploadBudgets,
    /// The descriptors of the benchmark files that requests hold.
    open_files: EvictingBudget,
    /// Held while the free space is read, so that a hung file system occupies one thread for that.
    disk_gauge_lock: Arc<tokio::sync::Mutex<()>>,
    response_bytes: EvictingBudget,
    read_slots: Arc<Semaphore>,
    background_read_slots: Arc<Semaphore>,
    member_quotas: Arc<MemberQuotas>,
    record_cache: RecordCache,
    record_indexes: RecordIndexes,
    manifest_cache: ManifestCache,
    download_pacer: DownloadPacer,
    former_members: FormerMemberCache,
    recent_members: RecentMembers,
}

type ApiState = State<Arc<Api>>;

#[derive(OpenApi)]
#[openapi(info(
    title = "zkpot validator",
    description = "A response is JSON, or Borsh if the request has `Accept: \
                   application/octet-stream`. A failure is always an `ApiError` in JSON."
))]
struct ApiDocument;

/// Returns the order of eviction among transfers, each of which costs `share`.
fn create_transfer_policy(share: usize) -> Policy {
    Policy {
        share,
        ordinary_cost: share,
        min_idle_duration: MIN_TRANSFER_DURATION,
        evicts_newest: true,
    }
}

/// Serves clients until the task is dropped.
pub(crate) async fn serve_api(settings: ApiSettings, listener: ApiListener) {
    let metrics = Arc::clone(&settings.metrics);
    let create_budget = |name, capacity, policy| {
        EvictingBudget::with_policy(capacity, policy, metrics.get_eviction_counter(name))
    };
    let received_request_bytes = ["request_bytes", "background_request_bytes"]
        .map(|name| create_budget(name, MEMORY_BUDGET, reception::RECEPTION_POLICY));
    let lag = listener.socket_table.lag.clone();
    let descriptor_limit = settings.limit_monitor.file_descriptor_limit;
    let connection_slots = ConnectionSlots::new(descriptor_limit, &metrics, &lag);
    received_request_bytes[0].set_overload_handler(move || lag.record_overload());
    let api = Arc::new(Api {
        download_pacer: DownloadPacer::new(settings.uplink_mbit_s),
        record_indexes: RecordIndexes::new(settings.record_index_directory.clone()),
        public_key: PublicKey(settings.identity.get_public_key()),
        settings,
        connection_slots,
        received_request_bytes,
        queued_request_bytes: [(); 2].map(|()| Arc::new(Semaphore::new(MEMORY_BUDGET))),
        reception_gate: ReceptionGate::default(),
        upload_budgets: UploadBudgets::default(),
        open_files: create_budget(
            "open_files",
            connection_slots::MIN_OPEN_FILE_LIMIT,
            create_transfer_policy(1),
        ),
        disk_gauge_lock: Arc::default(),
        response_bytes: create_budget(
            "response_bytes",
            MEMORY_BUDGET,
            create_transfer_policy(RESPONSE_SHARE),
        ),
        read_slots: Arc::new(Semaphore::new(MAX_CONCURRENT_READ_COUNT)),
        background_read_slots: Arc::new(Semaphore::new(MAX_BACKGROUND_READ_COUNT)),
        member_quotas: MemberQuotas::new(listener.socket_table.lag.clone()).into(),
        record_cache: RecordCache::default(),
        manifest_cache: ManifestCache::default(),
        former_members: FormerMemberCache::default(),
        recent_members: RecentMembers::default(),
    });
    tokio::select! {
        () = acceptor::accept_clients(Arc::clone(&api), build_router(&api), listener) => {}
        () = api.recent_members.follow_ledger(api.view.ledger.subscribe()) => {}
    }
}

fn build_router(api: &Arc<Api>) -> Router {
    let member_routes = OpenApiRouter::new()
        .routes(routes!(operations::get_status))
        .routes(routes!(timelines::list_timelines))
        .routes(routes!(ledger::get_inclusion_proof))
        .routes(routes!(ledger::get_adjacent_entries))
        .routes(routes!(ledger::get_record_manifest))
        .routes(routes!(benchmarks::get_benchmark_manifest))
        .routes(routes!(benchmarks::get_benchmark_size))
        .routes(routes!(benchmarks::put_compressed_benchmark))
        .routes(routes!(benchmarks::get_benchmark_table))
        .routes(routes!(benchmarks::get_schema_benchmark))
        .routes(routes!(benchmarks::list_public_benchmarks))
        .routes(routes!(transactions::get_transaction))
        .routes(routes!(transactions::list_transactions))
        .routes(routes!(ledger::get_balances))
        .routes(routes!(states::get_state))
        .routes(routes!(states::get_state_hash))
        .routes(routes!(ledger::list_transitions))
        .routes(routes!(proposals::list_proposals))
        .routes(routes!(proposals::get_proposal))
        .routes(routes!(registrations::get_admitted_commitment))
        .routes(routes!(registrations::list_admissible_commitments))
        .routes(routes!(benchmarks::get_benchmark, benchmarks::put_benchmark))
        .route_layer(middleware::from_fn_with_state(Arc::clone(api), require_member));
    let statement_routes = OpenApiRouter::new()
        .routes(routes!(ledger::list_headers))
        .routes(routes!(ledger::get_record))
        .routes(routes!(ledger::list_entries))
        .routes(routes!(ledger::get_header))
        .routes(routes!(ledger::list_changes))
        .routes(routes!(members::get_members_update))
        .routes(routes!(members::get_round_members))
        .routes(routes!(statements::list_bank_results))
        .route_layer(middleware::from_fn_with_state(
            Arc::clone(api),
            require_present_or_former_member,
        ));
    let (router, mut document) = OpenApiRouter::with_openapi(ApiDocument::openapi())
        .routes(routes!(admission::post_direct))
        .routes(routes!(operations::get_gateway))
        .routes(routes!(operations::get_health))
        .routes(routes!(operations::get_readiness))
        .routes(routes!(operations::get_metrics))
        .merge(member_routes)
        .merge(statement_routes)
        .split_for_parts();
    describe_responses(&mut document);
    let document = Arc::new(document);
    let refuse_route = async |request: Request| {
        let (method, path) = (request.method(), request.uri().path());
        Failure::new(
            ErrorCode::NotFound,
            format!("no route {method} {path}; see {}", paths::OPENAPI),
        )
    };
    router
        .route(paths::OPENAPI, get(async move || Json(document)))
        .fallback(refuse_route)
        .method_not_allowed_fallback(refuse_route)
        .with_state(Arc::clone(api))
}

/// Gives each response the `description` that OpenAPI requires.
fn describe_responses(document: &mut utoipa::openapi::OpenApi) {
    let items = document.paths.paths.values_mut();
    let operations =
        items.flat_map(|item| [&mut item.get, &mut item.post, &mut item.put]).flatten();
    for (status, response) in operations.flat_map(|operation| &mut operation.responses.responses) {
        if let utoipa::openapi::RefOr::T(response) = response {
            let text = if status.starts_with('2') { "Success" } else { "Failure" };
            response.description = text.to_owned();
        }
    }
}

async fn require_member(
    State(api): ApiState,
    client: Client,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    api.check_member(&client, ErrorCode::Unauthorized)?;
    Ok(next.run(request).await)
}

impl std::ops::Deref for Api {
    type Target = ApiSettings;

    fn deref(&self) -> &ApiSettings {
        &self.settings
    }
}

impl Api {
    fn get_access(&self) -> ApiAccess {
        let entry = self.follows_api_url.then(|| self.view.get_ledger_view()).and_then(|view| {
            let mut entries =
                view.get_configurations().into_iter().rev().flat_map(|c| &c.validators);
            let entry = entries.find(|entry| entry.public_key == self.public_key)?;
            Some(ApiAccess::from_loopback_url(&entry.api_url))
        });
        let mut access = self.access.lock();
        *access = entry.unwrap_or(*access);
        *access
    }

    /// Checks the connection's key against the current configuration, on every request, so that a
    /// removed key loses its access even on an open connection.
    fn check_member(&self, client: &Client, unknown_key_code: ErrorCode) -> Result<(), ApiError> {
        if self.get_access() != ApiAccess::Members {
            return Ok(());
        }
        let Some(key) = client.public_key else {
            let message = "this validator serves only clients whose TLS certificate has a key of \
                           the consortium's configuration";
            return Err(ApiError::new(ErrorCode::Unauthorized, message));
        };
        let view = self.view.get_ledger_view();
        if key == self.public_key || view.is_participant(&key) {
            return Ok(());
        }
        // A recovering validator may not have seen the change that added the key.
        check_recovered(view.reported_round)?;
        // Nor may one that lags. With f Byzantine validators, its answer would prove a false refusal.
        let (timing, final_round) =
            (view.ledger.get_configuration().timing, view.ledger.get_round());
        let open_round = timing.get_round_at(self.inbox.get_clock().get_timestamp().wall_ms);
        if open_round > final_round + 2 {
            let message = format!(
                "key {key} is unknown here, but this validator lacks the configuration of round \
                 {open_round}"
            );
            return Err(ApiError::new(ErrorCode::Recovering, message));
        }
        Err(ApiError::new(unknown_key_code, format!("key {key} is not in the configuration")))
    }

    /// Runs `read` on a thread that may block, and charges `client` for its time.
    async fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        client: &Client,
        read: impl FnOnce(&Arc<Self>) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let (runtime, slots) = self.acquire_read_slots(client).await;
        let (api, quota) = (Arc::clone(self), Arc::clone(&client.quota));
        let task = runtime.spawn_blocking(move || {
            let (_slots, start_time) = (slots, Instant::now());
            let result = read(&api);
            quota.charge_read(start_time.elapsed());
            result
        });
        task.await.map_err(|error| Failure::new(ErrorCode::Internal, error))?
    }

    /// Waits until `client` may read, and returns the runtime of the read with the slots that it holds.
    ///
    /// A client has at most one read in each shared queue, so those serve the clients in round-robin
    /// order. Its quota is checked once its previous read has been charged.
    async fn acquire_read_slots(&self, client: &Client) -> (Handle, [OwnedSemaphorePermit; 2]) {
        let acquire_slot = async |slots: &Arc<Semaphore>| {
            Arc::clone(slots).acquire_owned().await.expect("the semaphore is never closed")
        };
        if !client.socket.moved_to_background.is_cancelled() {
            let client_slot = acquire_slot(&client.quota.read_slot).await;
            if client.quota.has_read_time() {
                return (Handle::current(), [client_slot, acquire_slot(&self.read_slots).await]);
            }
        }
        let client_slot = acquire_slot(&client.quota.background_read_slot).await;
        let shared_slot = acquire_slot(&self.background_read_slots).await;
        (self.background_runtime.clone(), [client_slot, shared_slot])
    }

    /// Logs a failed read of the store. The remedy is for the operator, not the client.
    fn check_read<T>(&self, result: Result<T, StorageError>) -> ApiResult<T> {
        result.map_err(|error| {
            report_damage(&error, &self.metrics);
            Failure::new(ErrorCode::Internal, "this validator cannot read its copy; ask another")
        })
    }
}

/// Returns the last reported round, once there is one.
fn check_recovered(reported_round: Option<u64>) -> Result<u64, ApiError> {
    let message = "the validator is recovering after a start";
    reported_round.ok_or_else(|| ApiError::new(ErrorCode::Recovering, message))
}
