//! The HTTP API of one validator. Nothing that it returns is verified.

use std::error::Error;
use std::fmt::{self, Display};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use bytes::Bytes;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use reqwest::{Method, RequestBuilder, Response, redirect};
use tokio::sync::Semaphore;
use zkpot_api::{
    AdmissionProof, ApiError, AttemptRequest, BORSH_MEDIA_TYPE, BalancesResponse, BenchmarkRelease,
    ConfigurationQuery, ErrorCode, GatewayStatus, Status, WaitQuery,
    get_max_configuration_page_length, paths,
};
use zkpot_files::FileFormat;
use zkpot_ledger::{
    BenchmarkDigest, Configuration, FinalHeader, FinalRecord, InclusionProof, MAX_HEADER_LENGTH,
    Round, Transaction, TransactionId, Validator,
};
use zkpot_model::Benchmark;
use zkpot_tls::{Identity, create_client_config};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the sockets that one paused validator can occupy.
const MAX_CONCURRENT_REQUESTS: usize = 512;
const MAX_IDLE_CONNECTIONS: usize = 64;
const MAX_MESSAGE_LENGTH: usize = 500;

/// The limits on one response.
#[derive(Clone, Copy)]
struct Limits {
    timeout: Duration,
    max_length: usize,
}

/// A receipt, a record's header, an entry, a status or an error, which may quote a transaction.
const SMALL_RESPONSE: Limits =
    Limits { timeout: Duration::from_secs(5), max_length: 2 * MAX_HEADER_LENGTH };
/// Its Borsh encoding has a fixed length, and no padding.
const GATEWAY_RESPONSE: Limits =
    Limits { max_length: size_of::<GatewayStatus>(), ..SMALL_RESPONSE };
/// A transaction, or the balances of the most banks.
const MEDIUM_RESPONSE: Limits =
    Limits { timeout: Duration::from_secs(30), max_length: 2 * Transaction::MAX_ENCODED_LENGTH };
/// A benchmark, or a record, which fits a frame between validators and so is no longer.
const LARGE_RESPONSE: Limits =
    Limits { timeout: Duration::from_secs(300), max_length: Benchmark::MAX_LENGTH as usize };

/// Why one request to one validator failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// There was no connection, so the validator did not receive the request.
    #[error("cannot connect: {0}")]
    NotSent(String),
    /// The validator may have received the request.
    #[error("no answer: {0}")]
    Unanswered(String),
    /// The validator answered with an error.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// The answer is malformed or not authentic.
    #[error("invalid answer: {0}")]
    InvalidAnswer(String),
}

impl RequestError {
    /// Returns the validator's error code, if it answered with one.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(error) => Some(error.code),
            _ => None,
        }
    }

    pub(crate) fn from_invalid(cause: impl Display) -> Self {
        Self::InvalidAnswer(sanitize_text(&cause.to_string()))
    }
}

impl From<reqwest::Error> for RequestError {
    fn from(error: reqwest::Error) -> Self {
        let causes = std::iter::successors(Some(&error as &dyn Error), |&cause| cause.source());
        let root_cause = causes.last().map(ToString::to_string).unwrap_or_default();
        if error.is_connect() || error.is_builder() {
            Self::NotSent(root_cause)
        } else {
            Self::Unanswered(root_cause)
        }
    }
}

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

/// A pool of connections to one validator. An `https` URL is pinned to the validator's key.
#[derive(Debug)]
pub struct Endpoint {
    validator: Validator,
    http_client: reqwest::Client,
    request_permits: Semaphore,
    response_time: Mutex<Option<Duration>>,
}

impl Endpoint {
    /// Creates the pool without connecting. `identity` authenticates this side of TLS connections.
    pub fn new(validator: Validator, identity: Option<&Identity>) -> Self {
        // A redirect or a proxy would let another party choose where requests go.
        let http_client = reqwest::Client::builder()
            .tls_backend_preconfigured(create_client_config(identity, validator.public_key.0))
            .no_proxy()
            .redirect(redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_max_idle_per_host(MAX_IDLE_CONNECTIONS)
            .build()
            .expect("the settings are constant, and reqwest links the same rustls version");
        let request_permits = Semaphore::new(MAX_CONCURRENT_REQUESTS);
        Self { validator, http_client, request_permits, response_time: Mutex::new(None) }
    }

    /// Returns the validator's entry in the configuration.
    pub fn get_validator(&self) -> &Validator {
        &self.validator
    }

    /// Returns what an attempt needs to know about this gateway.
    pub async fn fetch_gateway_status(&self) -> Result<GatewayStatus, RequestError> {
        self.fetch_value(self.build_get(paths::GATEWAY, &[]), GATEWAY_RESPONSE).await
    }

    /// Returns the validator's own account of its state.
    pub async fn fetch_status(&self) -> Result<Status, RequestError> {
        let mut status: Status =
            self.fetch_value(self.build_get(paths::STATUS, &[]), SMALL_RESPONSE).await?;
        let Status { name, version, stall_reason, peers, .. } = &mut status;
        let peer_names = peers.iter_mut().map(|peer| &mut peer.name);
        for text in peer_names.chain(name).chain([version]).chain(stall_reason) {
            *text = sanitize_text(text);
        }
        Ok(status)
    }

    /// Sends one attempt, and waits for its answer for at most `timeout`.
    pub async fn send_attempt(
        &self,
        attempt: &AttemptRequest,
        timeout: Duration,
    ) -> Result<AdmissionProof, RequestError> {
        let body = borsh::to_vec(attempt).expect("an attempt has a total Borsh encoding");
        let request = self.build_request(Method::POST, paths::ATTEMPTS, &[]);
        let request = request.header(CONTENT_TYPE, BORSH_MEDIA_TYPE).body(body);
        self.fetch_value(request, Limits { timeout, ..SMALL_RESPONSE }).await
    }

    /// Returns a record. The validator waits for at most `wait` until it is final.
    pub async fn fetch_record(
        &self,
        round: RoundSelector,
        wait: Duration,
    ) -> Result<FinalRecord, RequestError> {
        self.fetch_with_wait(paths::RECORD, round, wait, LARGE_RESPONSE).await
    }

    /// Returns a record's header. The validator waits for at most `wait` until it is final.
    pub async fn fetch_header(
        &self,
        round: RoundSelector,
        wait: Duration,
    ) -> Result<FinalHeader, RequestError> {
        self.fetch_with_wait(paths::RECORD_HEADER, round, wait, SMALL_RESPONSE).await
    }

    /// Returns the proof that the record of `round` contains the transaction `id`.
    pub async fn fetch_inclusion_proof(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<InclusionProof, RequestError> {
        let request = self.build_get(paths::INCLUSION_PROOF, &[&round, &id]);
        self.fetch_value(request, SMALL_RESPONSE).await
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

    /// Returns the balances after the last round that the validator reports.
    pub async fn fetch_balances(&self) -> Result<BalancesResponse, RequestError> {
        self.fetch_value(self.build_get(paths::BALANCES, &[]), MEDIUM_RESPONSE).await
    }

    /// Returns the benchmark that the validator stores under `digest`.
    pub async fn fetch_benchmark(
        &self,
        digest: BenchmarkDigest,
    ) -> Result<Benchmark, RequestError> {
        let request = self.build_get(paths::BENCHMARK, &[&digest]);
        let file = self.fetch_bytes(request, LARGE_RESPONSE).await?;
        Benchmark::decode_file(&file).map_err(RequestError::from_invalid)
    }

    /// Uploads a benchmark `file`, and returns once the validator has stored it durably.
    pub async fn store_benchmark(
        &self,
        digest: BenchmarkDigest,
        release: BenchmarkRelease,
        file: Bytes,
    ) -> Result<(), RequestError> {
        let request = self.build_request(Method::PUT, paths::BENCHMARK, &[&digest]);
        let request = request.query(&release).header(CONTENT_TYPE, BORSH_MEDIA_TYPE).body(file);
        self.fetch_value(request, Limits { timeout: LARGE_RESPONSE.timeout, ..SMALL_RESPONSE })
            .await
    }

    /// Returns the encoded transitions to configurations that follow `parent`.
    /// Decoding validates every key, so the caller decodes only those that it still lacks.
    pub(crate) async fn fetch_encoded_transitions(
        &self,
        parent: &Configuration,
    ) -> Result<Vec<u8>, RequestError> {
        let query = ConfigurationQuery { after_round: Some(parent.activation_round) };
        let request = self.build_get(paths::CONFIGURATIONS, &[]).query(&query);
        let max_length = get_max_configuration_page_length(parent);
        self.fetch_bytes(request, Limits { max_length, ..MEDIUM_RESPONSE }).await
    }

    /// Returns how long the last read took, or `None` if it failed or there has been none.
    pub(crate) fn get_response_time(&self) -> Option<Duration> {
        *self.response_time.lock().expect("the lock is never held across a panic")
    }

    /// Runs a read, and records how long it took. A read that is cancelled counts as failed.
    pub(crate) async fn measure_read<T>(
        &self,
        read: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let mut measurement = Measurement { endpoint: self, response_time: None };
        let start_time = Instant::now();
        let result = read.await;
        measurement.response_time = result.is_ok().then(|| start_time.elapsed());
        result
    }

    async fn fetch_with_wait<T: BorshDeserialize>(
        &self,
        template: &str,
        round: RoundSelector,
        wait: Duration,
        limits: Limits,
    ) -> Result<T, RequestError> {
        let query = WaitQuery { wait_ms: wait.as_millis().try_into().ok() };
        let request = self.build_get(template, &[&round]).query(&query);
        self.fetch_value(request, Limits { timeout: limits.timeout + wait, ..limits }).await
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
        let mut url = self.validator.api_url.trim_end_matches('/').to_owned();
        for segment in template.split('/').skip(1) {
            let parameter = segment.starts_with('{').then(|| parameters.next()).flatten();
            url += &format!("/{}", parameter.copied().unwrap_or(&segment));
        }
        self.http_client.request(method, url).header(ACCEPT, BORSH_MEDIA_TYPE)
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
        Limits { timeout, max_length }: Limits,
    ) -> Result<Vec<u8>, RequestError> {
        let exchange = async {
            let _permit = self.request_permits.acquire().await;
            let response = request.send().await?;
            let status = response.status();
            if status.is_success() {
                return read_body(response, max_length).await;
            }
            let body = read_body(response, SMALL_RESPONSE.max_length).await?;
            let error: ApiError = serde_json::from_slice(&body)
                .map_err(|_| RequestError::from_invalid(format_args!("HTTP status {status}")))?;
            Err(ApiError { message: sanitize_text(&error.message), ..error }.into())
        };
        tokio::time::timeout(timeout, exchange)
            .await
            .unwrap_or_else(|_| Err(RequestError::Unanswered(format!("timeout of {timeout:?}"))))
    }
}

/// Stores the response time when the read ends, however it ends.
struct Measurement<'a> {
    endpoint: &'a Endpoint,
    response_time: Option<Duration>,
}

impl Drop for Measurement<'_> {
    fn drop(&mut self) {
        if let Ok(mut response_time) = self.endpoint.response_time.lock() {
            *response_time = self.response_time;
        }
    }
}

async fn read_body(mut response: Response, max_length: usize) -> Result<Vec<u8>, RequestError> {
    let check_length = |length: u64| {
        let describe_excess = || format!("the body exceeds the limit of {max_length} bytes");
        (length <= max_length as u64)
            .then_some(())
            .ok_or_else(|| RequestError::InvalidAnswer(describe_excess()))
    };
    check_length(response.content_length().unwrap_or(0))?;
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        check_length((body.len() + chunk.len()) as u64)?;
        body.extend_from_slice(&chunk);
    }
    Ok(body)
}

/// Makes a validator's text safe to print in a terminal.
fn sanitize_text(text: &str) -> String {
    let characters = text.chars().take(MAX_MESSAGE_LENGTH);
    characters.map(|character| if character.is_control() { ' ' } else { character }).collect()
}
