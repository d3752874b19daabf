//! The HTTP API of one validator. Nothing that it returns is verified.

mod direct;
mod proposals;
mod responsiveness;

use std::fmt::{self, Display};
use std::io::{Cursor, Read};
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use hyper::header::{ACCEPT, RANGE};
use hyper::{Method, Request};
use serde::Serialize;
use tokio::sync::Semaphore;
use zkpot_api::{
    AdjacentEntries, BalancesResponse, BenchmarkRelease, CONFIGURATION_PAGE_LENGTH,
    CommitmentQuery, ConfigurationQuery, DownloadQuery, DownloadSize, EntryQuery, GatewayDetails,
    GatewayStatus, HeaderQuery, Manifest, MembersQuery, MembersUpdate, PageQuery, RoundTimeline,
    Status, TRANSACTION_PAGE_LENGTH, TransactionQuery, WaitQuery, open_original, paths,
};
use zkpot_files::FileFormat;
use zkpot_ledger::{
    BankId, BankResult, BenchmarkDigest, ChangeProof, Commitment, ConfigurationHash, Digest,
    EntryPage, FinalHeader, FinalRecord, InclusionProof, LedgerState, MAX_HEADER_LENGTH,
    MembersDelta, RECORD_BLOCK_LENGTH, RecordHeader, Round, Transaction, TransactionId, Validator,
};
use zkpot_model::Benchmark;
use zkpot_proof::{BenchmarkTable, TableKind};
use zkpot_submission::sanitize_text;
use zkpot_tls::Identity;

use self::responsiveness::ReadHistory;
pub(crate) use self::responsiveness::Responsiveness;
use crate::connection::{
    Channel, Connection, ConnectionPool, STALL_TIMEOUT, Uplink, UploadProgress, describe_stall,
};
use crate::read_error::is_absence;
use crate::read_error::is_network_error;
use crate::slack::{sleep_with_slack, timeout_with_slack};
use crate::tasks::spawn_blocking_task;
use crate::{Connector, RequestError, TcpConnector};

/// Validators report a round at slightly different times.
pub(crate) const REPORT_WAIT: Duration = Duration::from_secs(2);
/// Bounds the sockets that one paused validator can occupy.
const MAX_CONCURRENT_REQUESTS: usize = 512;
/// A read without a response is repeated after this time, which leaves 2 s of the shortest timeout.
const REPEAT_DELAY: Duration = Duration::from_secs(3);
/// An upload of this length fits the timeout of an ordinary request on any usable link.
const MAX_POOLED_BODY_LENGTH: usize = 16 << 10;

/// The limits on one response.
#[derive(Clone, Copy)]
struct Limits {
    /// It starts once there is a connection, so that a slow name look-up cannot use it up.
    timeout: Duration,
    /// The limit on the wait for the response's first byte, if that is shorter.
    header_timeout: Option<Duration>,
    /// The time without a response's header after which a GET is repeated on a second connection.
    repeat_delay: Option<Duration>,
    max_length: usize,
}

/// A receipt, a record's header, an entry or a status.
const SMALL_RESPONSE: Limits = Limits {
    timeout: Duration::from_secs(5),
    header_timeout: None,
    repeat_delay: Some(REPEAT_DELAY),
    max_length: 2 * MAX_HEADER_LENGTH,
};
/// Its Borsh encoding has a fixed length, and no padding.
const GATEWAY_RESPONSE: Limits =
    Limits { max_length: size_of::<GatewayStatus>(), ..SMALL_RESPONSE };
/// A transaction, or the balances of the most banks.
const MEDIUM_RESPONSE: Limits = Limits {
    timeout: Duration::from_secs(30),
    header_timeout: None,
    repeat_delay: Some(REPEAT_DELAY),
    max_length: 2 * Transaction::MAX_ENCODED_LENGTH,
};
/// A page of headers with the certificates of the most validators.
const PAGE_RESPONSE: Limits = Limits { max_length: 8 << 20, ..MEDIUM_RESPONSE };
/// A record or a state, each of which fits a frame between validators.
const LEDGER_RESPONSE: Limits = Limits { max_length: 256 << 20, ..LARGE_RESPONSE };
/// A benchmark.
const LARGE_RESPONSE: Limits = Limits {
    timeout: Duration::from_secs(300),
    header_timeout: Some(STALL_TIMEOUT),
    repeat_delay: None,
    max_length: Benchmark::MAX_LENGTH as usize,
};

/// Which record to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoundSelector {
    /// The last one that the validator reports.
    Latest,
    /// That of one round.
    Number(Round),
}

impl Display for RoundSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Latest => formatter.write_str("latest"),
            Self::Number(round) => round.fmt(formatter),
        }
    }
}

/// Bytes that are equal on all correct validators.
#[derive(Clone, Copy, Debug, strum::Display)]
pub(crate) enum Resource {
    #[strum(to_string = "benchmark {digest}")]
    Benchmark { digest: BenchmarkDigest },
}

/// A pool of connections to one validator. An `https` URL is pinned to the validator's key.
#[derive(Debug)]
pub struct Endpoint {
    pool: Arc<ConnectionPool>,
    request_permits: Semaphore,
    read_history: Mutex<ReadHistory>,
    announced_hash: Mutex<Option<ConfigurationHash>>,
    /// `None` before its first use.
    channel: Mutex<Option<Arc<Channel>>>,
    /// Whether a quorum has fetched the last benchmark that was uploaded to this validator.
    pub(crate) has_forwarded_upload: AtomicBool,
}

impl Endpoint {
    /// Creates the pool without connecting. `identity` authenticates this side of TLS connections.
    pub fn new(validator: Validator, identity: Option<&Identity>) -> Self {
        Self::with_connector(validator, identity, Arc::new(TcpConnector))
    }

    /// Creates a pool whose streams `connector` opens.
    pub fn with_connector(
        validator: Validator,
        identity: Option<&Identity>,
        connector: Arc<dyn Connector>,
    ) -> Self {
        Self::with_uplink(validator, identity, connector, Arc::default())
    }

    /// Creates a pool that shares `uplink` with those of other validators.
    pub(crate) fn with_uplink(
        validator: Validator,
        identity: Option<&Identity>,
        connector: Arc<dyn Connector>,
        uplink: Arc<Uplink>,
    ) -> Self {
        Self {
            pool: Arc::new(ConnectionPool::new(validator, identity, connector, uplink)),
            request_permits: Semaphore::new(MAX_CONCURRENT_REQUESTS),
            read_history: Mutex::default(),
            announced_hash: Mutex::default(),
            channel: Mutex::new(None),
            has_forwarded_upload: false.into(),
        }
    }

    /// Returns the validator's entry in the configuration.
    pub fn get_validator(&self) -> &Validator {
        self.pool.get_validator()
    }

    /// Returns what an attempt needs to know about this gateway.
    pub async fn fetch_gateway_status(&self) -> Result<GatewayStatus, RequestError> {
        self.fetch_value(self.build_get(paths::GATEWAY, &[]), GATEWAY_RESPONSE).await
    }

    /// Returns the newest rules version that the validator implements. Up to release 0.5.0 only its
    /// status has that, which it denies to a key that it does not know.
    pub async fn fetch_newest_rules_version(&self) -> Result<u32, RequestError> {
        let request = RequestBuilder { is_json: true, ..self.build_get(paths::GATEWAY, &[]) };
        let body = self.fetch_bytes(request, SMALL_RESPONSE).await?;
        let details: GatewayDetails =
            serde_json::from_slice(&body).map_err(RequestError::from_invalid)?;
        match details.newest_rules_version {
            Some(version) => Ok(version),
            None => Ok(self.fetch_status().await?.newest_rules_version),
        }
    }

    /// Returns the validator's own account of its state. Only its JSON form has every field.
    pub async fn fetch_status(&self) -> Result<Status, RequestError> {
        let request = RequestBuilder { is_json: true, ..self.build_get(paths::STATUS, &[]) };
        let body = self.fetch_bytes(request, SMALL_RESPONSE).await?;
        let mut status: Status =
            serde_json::from_slice(&body).map_err(RequestError::from_invalid)?;
        let Status { name, version, stall_reason, peers, history, low_limits, .. } = &mut status;
        let limit_texts =
            low_limits.iter_mut().flat_map(|limit| [&mut limit.resource, &mut limit.unit]);
        let peer_names = peers.iter_mut().map(|peer| &mut peer.name);
        let retired_names = history.iter_mut().flat_map(|each| &mut each.needed_retired_validators);
        for text in peer_names
            .chain(retired_names)
            .chain(name)
            .chain([version])
            .chain(stall_reason)
            .chain(limit_texts)
        {
            *text = sanitize_text(text);
        }
        Ok(status)
    }

    /// Returns the validator's timelines of `rounds`, as far as it stores them and one page holds them.
    pub async fn fetch_timelines(
        &self,
        rounds: RangeInclusive<Round>,
    ) -> Result<Vec<RoundTimeline>, RequestError> {
        let request = self.build_get(paths::TIMELINES, &[]).query(&PageQuery::from(rounds));
        let request = RequestBuilder { is_json: true, ..request };
        let body = self.fetch_bytes(request, PAGE_RESPONSE).await?;
        serde_json::from_slice(&body).map_err(RequestError::from_invalid)
    }

    /// Returns a record. The validator waits for at most `wait` until it is final.
    pub async fn fetch_record(
        &self,
        round: RoundSelector,
        wait: Duration,
    ) -> Result<FinalRecord, RequestError> {
        let request = self.build_get(paths::RECORD, &[&round]);
        self.fetch_with_wait(request, wait, LEDGER_RESPONSE).await
    }

    /// Returns the entries of a record at `indexes`, which start at a block.
    pub(crate) async fn fetch_entry_page(
        &self,
        round: Round,
        indexes: Range<usize>,
    ) -> Result<EntryPage, RequestError> {
        let request = self.build_get(paths::ENTRIES, &[&round]).query(&EntryQuery {
            first_block: (indexes.start / RECORD_BLOCK_LENGTH) as u32,
            block_count: indexes.len().div_ceil(RECORD_BLOCK_LENGTH) as u32,
        });
        let max_length = LEDGER_RESPONSE.max_length.min(indexes.len() * SMALL_RESPONSE.max_length);
        self.fetch_with_wait(request, REPORT_WAIT, Limits { max_length, ..LEDGER_RESPONSE }).await
    }

    /// Returns a record's header. The validator waits for at most `wait` until it is final.
    pub async fn fetch_header(
        &self,
        round: RoundSelector,
        wait: Duration,
    ) -> Result<FinalHeader, RequestError> {
        let request = self.build_get(paths::RECORD_HEADER, &[&round]);
        self.fetch_with_wait(request, wait, SMALL_RESPONSE).await
    }

    /// Returns the latest header. Validators up to release 0.4 ignore `query`.
    pub(crate) async fn fetch_latest_header(
        &self,
        query: HeaderQuery,
    ) -> Result<FinalHeader, RequestError> {
        let request = self.build_get(paths::RECORD_HEADER, &[&RoundSelector::Latest]);
        self.fetch_value(request.query(&query), SMALL_RESPONSE).await
    }

    /// Returns the headers of `rounds`, as far as the validator reports them and one page holds them.
    pub async fn fetch_headers(
        &self,
        rounds: RangeInclusive<Round>,
    ) -> Result<Vec<FinalHeader>, RequestError> {
        let request = self.build_get(paths::RECORDS, &[]).query(&PageQuery::from(rounds));
        self.fetch_value(request, PAGE_RESPONSE).await
    }

    /// Like [`Endpoint::fetch_headers`], without the certificates, which are most of the bytes.
    pub(crate) async fn fetch_uncertified_headers(
        &self,
        rounds: RangeInclusive<Round>,
    ) -> Result<Vec<RecordHeader>, RequestError> {
        let request = self.build_get(paths::RECORDS, &[]).query(&PageQuery::from(rounds));
        let request = request.query(&HeaderQuery { skip_signatures: true });
        let page: Vec<FinalHeader> = self.fetch_value(request, PAGE_RESPONSE).await?;
        Ok(page.into_iter().map(|final_header| final_header.header).collect())
    }

    /// Returns the results of `bank_id` in the first few of `rounds`.
    pub async fn fetch_bank_results(
        &self,
        bank_id: BankId,
        rounds: RangeInclusive<Round>,
    ) -> Result<Vec<BankResult>, RequestError> {
        let request = self.build_get(paths::BANK_RESULTS, &[&bank_id]);
        self.fetch_value(request.query(&PageQuery::from(rounds)), PAGE_RESPONSE).await
    }

    /// Returns the proofs of the next few configurations that take effect after `after_round`.
    pub async fn fetch_changes(
        &self,
        after_round: Round,
    ) -> Result<Vec<ChangeProof>, RequestError> {
        let query = ConfigurationQuery { after_round: Some(after_round) };
        let max_length = CONFIGURATION_PAGE_LENGTH + SMALL_RESPONSE.max_length;
        let request = self.build_get(paths::CHANGES, &[]).query(&query);
        self.fetch_value(request, Limits { max_length, ..MEDIUM_RESPONSE }).await
    }

    /// Returns the members of the two rounds after the last one that the validator reports, which is at
    /// least `min_round`.
    pub async fn fetch_members_update(
        &self,
        query: MembersQuery,
        min_round: Round,
    ) -> Result<MembersUpdate, RequestError> {
        let request = self.build_get(paths::MEMBERS, &[&min_round.max(1)]).query(&query);
        self.fetch_with_wait(request, REPORT_WAIT, LEDGER_RESPONSE).await
    }

    /// Returns the members of `round`, which have `hash`.
    pub async fn fetch_members(
        &self,
        round: Round,
        hash: Digest,
        query: MembersQuery,
    ) -> Result<MembersDelta, RequestError> {
        let request = self.build_get(paths::ROUND_MEMBERS, &[&round, &hash]);
        self.fetch_value(request.query(&query), LEDGER_RESPONSE).await
    }

    /// Returns the proof that the record of `round` contains the transaction `id`.
    pub async fn fetch_inclusion_proof(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<InclusionProof, RequestError> {
        self.poll_inclusion_proof(round, id, Duration::ZERO).await
    }

    /// Like [`Endpoint::fetch_inclusion_proof`]. The validator waits for at most `wait` until `round`
    /// is final.
    pub(crate) async fn poll_inclusion_proof(
        &self,
        round: Round,
        id: TransactionId,
        wait: Duration,
    ) -> Result<InclusionProof, RequestError> {
        let request = self.build_get(paths::INCLUSION_PROOF, &[&round, &id]);
        self.fetch_with_wait(request, wait, SMALL_RESPONSE).await
    }

    /// Returns the entries on both sides of `id` in the record of `round`.
    pub(crate) async fn fetch_adjacent_entries(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<AdjacentEntries, RequestError> {
        let request = self.build_get(paths::ADJACENT_ENTRIES, &[&round, &id]);
        let max_length = 2 * SMALL_RESPONSE.max_length;
        self.fetch_with_wait(request, REPORT_WAIT, Limits { max_length, ..SMALL_RESPONSE }).await
    }

    /// Returns the commitment that the holdout of `round` admits for `bank_id`.
    pub async fn fetch_admitted_commitment(
        &self,
        round: Round,
        bank_id: BankId,
    ) -> Result<Option<Commitment>, RequestError> {
        let request = self.build_get(paths::ADMITTED_COMMITMENT, &[&round, &bank_id]);
        self.fetch_value(request, SMALL_RESPONSE).await
    }

    /// Returns the commitments of `bank_id` that holdouts can admit, once `final_round` is final.
    pub(crate) async fn fetch_admissible_commitments(
        &self,
        final_round: Round,
        bank_id: BankId,
        query: CommitmentQuery,
    ) -> Result<Vec<Commitment>, RequestError> {
        let request = self.build_get(paths::ADMISSIBLE_COMMITMENTS, &[&final_round, &bank_id]);
        self.fetch_value(request.query(&query), SMALL_RESPONSE).await
    }

    /// Returns a recorded transaction with its signature and proof.
    pub async fn fetch_transaction(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<Transaction, RequestError> {
        let request = self.build_get(paths::TRANSACTION, &[&round, &id]);
        self.fetch_value(request, MEDIUM_RESPONSE).await
    }

    /// Returns the first few of the recorded transactions that `query` selects.
    pub async fn fetch_transactions(
        &self,
        round: Round,
        query: TransactionQuery,
    ) -> Result<Vec<Transaction>, RequestError> {
        let request = self.build_get(paths::TRANSACTIONS, &[&round]).query(&query);
        let max_length = TRANSACTION_PAGE_LENGTH + MEDIUM_RESPONSE.max_length;
        self.fetch_value(request, Limits { max_length, ..MEDIUM_RESPONSE }).await
    }

    /// Returns the balances after the last round that the validator reports.
    pub async fn fetch_balances(&self) -> Result<BalancesResponse, RequestError> {
        self.fetch_value(self.build_get(paths::BALANCES, &[]), MEDIUM_RESPONSE).await
    }

    /// Returns the state after `round`, the last round of a period.
    pub async fn fetch_state(&self, round: Round) -> Result<LedgerState, RequestError> {
        let request = self.build_get(paths::STATE, &[&round]);
        self.fetch_value(request, LEDGER_RESPONSE).await
    }

    /// Returns the hash of that state.
    pub async fn fetch_state_hash(&self, round: Round) -> Result<Digest, RequestError> {
        let request = self.build_get(paths::STATE_HASH, &[&round]);
        self.fetch_value(request, SMALL_RESPONSE).await
    }

    /// Returns the validator's metrics in the OpenMetrics text format.
    pub async fn fetch_metrics(&self) -> Result<String, RequestError> {
        let bytes = self.fetch_bytes(self.build_get(paths::METRICS, &[]), MEDIUM_RESPONSE).await?;
        String::from_utf8(bytes).map_err(RequestError::from_invalid)
    }

    /// Returns the benchmark that the validator stores under `digest`.
    pub async fn fetch_benchmark(
        &self,
        digest: BenchmarkDigest,
    ) -> Result<Benchmark, RequestError> {
        let request = self.build_benchmark_request(digest);
        // The validator may have to reconstruct a pruned holdout first.
        let file =
            self.fetch_bytes(request, Limits { header_timeout: None, ..LARGE_RESPONSE }).await?;
        let decode = move || {
            let (length, reader) = open_original(Cursor::new(&file), Benchmark::MAX_LENGTH)?;
            if length == file.len() as u64 {
                return Benchmark::decode_file(&file);
            }
            let mut original = Vec::new();
            reader.take(length).read_to_end(&mut original)?;
            Benchmark::decode_file(&original)
        };
        spawn_blocking_task(decode).await.map_err(RequestError::from_invalid)
    }

    /// Returns how many bytes one bank downloads for the scheduled benchmark with `digest`.
    pub(crate) async fn fetch_download_size(
        &self,
        digest: BenchmarkDigest,
    ) -> Result<DownloadSize, RequestError> {
        let request = self.build_get(paths::BENCHMARK_SIZE, &[&digest]);
        self.fetch_value(request, SMALL_RESPONSE).await
    }

    /// Returns the encoding of a benchmark's table, which must be checked against the rows.
    pub async fn fetch_table(
        &self,
        digest: BenchmarkDigest,
        kind: TableKind,
    ) -> Result<Vec<u8>, RequestError> {
        let request = self.build_get(paths::BENCHMARK_TABLE, &[&digest, &kind]);
        let limits = Limits { max_length: BenchmarkTable::MAX_ENCODED_LENGTH, ..LARGE_RESPONSE };
        self.fetch_bytes(request, limits).await
    }

    /// Returns whether the validator claims to store the benchmark with `digest`.
    pub async fn has_benchmark(&self, digest: BenchmarkDigest) -> Result<bool, RequestError> {
        match self.fetch_manifest(Resource::Benchmark { digest }).await {
            Err(error) if is_absence(&error) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Returns the digest of a public benchmark that has the feature schema `schema_digest`.
    pub async fn find_schema_benchmark(
        &self,
        schema_digest: Digest,
    ) -> Result<BenchmarkDigest, RequestError> {
        let request = self.build_get(paths::SCHEMA_BENCHMARK, &[&schema_digest]);
        self.fetch_value(request, SMALL_RESPONSE).await
    }

    /// Returns the digests of the public benchmarks that the validator stores.
    pub async fn list_public_benchmarks(&self) -> Result<Vec<BenchmarkDigest>, RequestError> {
        self.fetch_value(self.build_get(paths::PUBLIC_BENCHMARKS, &[]), MEDIUM_RESPONSE).await
    }

    /// Returns the manifest of `resource`, which the validator may have to hash first.
    pub(crate) async fn fetch_manifest(
        &self,
        resource: Resource,
    ) -> Result<Manifest, RequestError> {
        let request = match resource {
            Resource::Benchmark { digest } => self.build_get(paths::BENCHMARK_MANIFEST, &[&digest]),
        };
        let limits = Limits { max_length: Manifest::MAX_ENCODED_LENGTH, ..MEDIUM_RESPONSE };
        self.fetch_with_wait(request, REPORT_WAIT, limits).await
    }

    /// Returns the bytes of `resource` at the offsets in `range`, which has whole chunks of its manifest,
    /// or their shorter encoding.
    pub(crate) async fn fetch_range(
        &self,
        resource: Resource,
        range: Range<usize>,
    ) -> Result<Vec<u8>, RequestError> {
        let request = match resource {
            Resource::Benchmark { digest } => self.build_benchmark_request(digest),
        };
        let limits = Limits { max_length: range.len(), ..LARGE_RESPONSE };
        self.fetch_bytes(RequestBuilder { range: Some(range), ..request }, limits).await
    }

    /// Uploads a benchmark `file`, and returns once the validator has stored it durably.
    pub async fn store_benchmark(
        &self,
        digest: BenchmarkDigest,
        release: BenchmarkRelease,
        file: Bytes,
    ) -> Result<(), RequestError> {
        self.upload_file(paths::BENCHMARK, digest, release, file, None).await
    }

    /// Like [`Endpoint::store_benchmark`], by the route with the path `template`. A `file` that is long,
    /// or whose `progress` is measured, gets a connection of its own.
    pub(crate) async fn upload_file(
        &self,
        template: &str,
        digest: BenchmarkDigest,
        release: BenchmarkRelease,
        file: Bytes,
        progress: Option<&UploadProgress>,
    ) -> Result<(), RequestError> {
        let request = self.build_request(Method::PUT, template, &[&digest]).query(&release);
        if file.len() > progress.map_or(MAX_POOLED_BODY_LENGTH, |_| 0) {
            let request = self.pool.build_request(Method::PUT, &request.path, file)?;
            return self.pool.send_upload(request, progress.unwrap_or(&Default::default())).await;
        }
        let limits = Limits { timeout: LARGE_RESPONSE.timeout, ..SMALL_RESPONSE };
        self.fetch_value(RequestBuilder { body: file, ..request }, limits).await
    }

    pub(crate) fn close_idle_connections(&self) {
        self.pool.close_idle_connections();
    }

    async fn fetch_with_wait<T: BorshDeserialize>(
        &self,
        request: RequestBuilder,
        wait: Duration,
        limits: Limits,
    ) -> Result<T, RequestError> {
        let query = WaitQuery { wait_ms: wait.as_millis().try_into().ok() };
        let request = request.query(&query);
        let header_timeout = limits.header_timeout.map(|timeout| timeout + wait);
        let repeat_delay = limits.repeat_delay.map(|delay| delay + wait);
        self.fetch_value(
            request,
            Limits { timeout: limits.timeout + wait, header_timeout, repeat_delay, ..limits },
        )
        .await
    }

    fn build_benchmark_request(&self, digest: BenchmarkDigest) -> RequestBuilder {
        self.build_get(paths::BENCHMARK, &[&digest]).query(&DownloadQuery { accept_zstd: true })
    }

    fn build_get(&self, template: &str, parameters: &[&dyn Display]) -> RequestBuilder {
        self.build_request(Method::GET, template, parameters)
    }

    /// Replaces the `{name}` segments of `template` with `parameters`, in order.
    fn build_request(
        &self,
        method: Method,
        template: &str,
        parameters: &[&dyn Display],
    ) -> RequestBuilder {
        let mut parameters = parameters.iter();
        let mut path = String::new();
        for segment in template.split('/').skip(1) {
            let parameter = segment.starts_with('{').then(|| parameters.next()).flatten();
            path += &format!("/{}", parameter.copied().unwrap_or(&segment));
        }
        RequestBuilder { method, path, body: Bytes::new(), is_json: false, range: None }
    }

    async fn fetch_value<T: BorshDeserialize>(
        &self,
        request: RequestBuilder,
        limits: Limits,
    ) -> Result<T, RequestError> {
        borsh::from_slice(&self.fetch_bytes(request, limits).await?)
            .map_err(RequestError::from_invalid)
    }

    async fn fetch_bytes(
        &self,
        request: RequestBuilder,
        limits @ Limits { timeout, .. }: Limits,
    ) -> Result<Vec<u8>, RequestError> {
        let RequestBuilder { method, path, body, is_json, range } = request;
        let mut request = self.pool.build_request(method, &path, body)?;
        if is_json {
            request.headers_mut().remove(ACCEPT);
        }
        if let Some(Range { start, end }) = range {
            let value = format!("bytes={start}-{}", end - 1).try_into();
            request.headers_mut().insert(RANGE, value.expect("the value is printable ASCII"));
        }
        let permit = tokio::time::timeout(timeout, self.request_permits.acquire()).await;
        let _permit = permit.map_err(|_| describe_timeout(timeout))?;
        let has_response = AtomicBool::new(false);
        let repeat_request = async {
            let delay = limits.repeat_delay.filter(|_| request.method() == Method::GET)?;
            sleep_with_slack(tokio::time::Instant::now() + delay).await;
            (!has_response.load(Ordering::Relaxed)).then_some(())?;
            // Whatever has dropped that connection has probably dropped the idle ones too.
            self.pool.close_idle_connections();
            let result = Box::pin(self.attempt_request(&request, limits, &has_response)).await;
            matches!(result, Ok(_) | Err(RequestError::Api(_))).then_some(result)
        };
        // The first attempt continues, because the validator or the link may only be slow.
        tokio::select! {
            biased;
            result = self.attempt_request(&request, limits, &has_response) => result,
            Some(result) = repeat_request => result,
        }
    }

    /// Sends `request` on an idle connection, and on a new one if there is none or it fails.
    async fn attempt_request(
        &self,
        request: &Request<Bytes>,
        limits: Limits,
        has_response: &AtomicBool,
    ) -> Result<Vec<u8>, RequestError> {
        let report_timeout = || describe_timeout(limits.timeout);
        let send_request = |connection| {
            let exchange = self.send_request(connection, request.clone(), limits, has_response);
            timeout_with_slack(limits.timeout, exchange)
        };
        let mut has_stalled = false;
        if let Some(connection) = self.pool.take_idle_connection() {
            match send_request(connection).await.ok_or_else(report_timeout).flatten() {
                // The validator may have closed the idle connections, or a firewall may have dropped them.
                Err(error @ RequestError::Unanswered(_)) if request.method().is_idempotent() => {
                    has_stalled = error == describe_stall();
                    self.pool.close_idle_connections();
                }
                result => return result,
            }
        }
        let result = match self.pool.open_connection().await {
            Ok(connection) => send_request(connection).await.ok_or_else(report_timeout).flatten(),
            Err(error) => Err(error),
        };
        // The caller waits for the end of an outage only after a stall.
        result.map_err(|error| {
            if has_stalled && is_network_error(&error) { describe_stall() } else { error }
        })
    }

    async fn send_request(
        &self,
        mut connection: Connection,
        request: Request<Bytes>,
        Limits { max_length, header_timeout, .. }: Limits,
        has_response: &AtomicBool,
    ) -> Result<Vec<u8>, RequestError> {
        let result = connection
            .send_observed_request(request, max_length, header_timeout, has_response)
            .await;
        self.finish_request(connection, &result);
        result
    }

    /// Keeps `connection` for the next request, if `result` is a complete answer.
    fn finish_request<T>(&self, connection: Connection, result: &Result<T, RequestError>) {
        if matches!(result, Ok(_) | Err(RequestError::Api(_))) {
            *self.lock_announced_hash() = connection.get_configuration_hash();
            self.pool.release_connection(connection);
        }
    }

    /// Returns the newest configuration that the last response has named.
    pub(crate) fn get_announced_hash(&self) -> Option<ConfigurationHash> {
        *self.lock_announced_hash()
    }

    fn lock_announced_hash(&self) -> MutexGuard<'_, Option<ConfigurationHash>> {
        self.announced_hash.lock().expect("the lock is never held across a panic")
    }
}

fn describe_timeout(timeout: Duration) -> RequestError {
    RequestError::Unanswered(format!("timeout of {timeout:?}"))
}

/// A request, without the validator's address.
struct RequestBuilder {
    method: Method,
    path: String,
    body: Bytes,
    /// Whether the response is JSON instead of Borsh.
    is_json: bool,
    /// The offsets of the requested bytes, if they are not the whole response.
    range: Option<Range<usize>>,
}

impl RequestBuilder {
    fn query(self, query: &impl Serialize) -> Self {
        let query = serde_urlencoded::to_string(query).expect("a query has only scalar fields");
        let separator = if self.path.contains('?') { '&' } else { '?' };
        Self { path: format!("{}{separator}{query}", self.path), ..self }
    }
}
