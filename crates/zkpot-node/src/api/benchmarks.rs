//! The download of benchmarks, and their upload by a curator.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use tokio_util::io::ReaderStream;
use zkpot_api::{ApiError, BORSH_MEDIA_TYPE, BenchmarkRelease, ErrorCode, paths};
use zkpot_files::ChecksumStream;
use zkpot_ledger::{
    BenchmarkDigest, Configuration, Ed25519, Evaluation, PublicKey, ScheduledBenchmark,
    SignatureScheme,
};

use super::request::{PathParameters, QueryParameters};
use super::response::{ApiResult, Failure};
use super::server::Client;
use super::upload::{receive_upload, refuse_write};
use super::{Api, ApiState, check_recovered};
use crate::StorageError;
use crate::benchmarks::ImportError;

const DOWNLOAD_CHUNK_LENGTH: usize = 32 << 10;
/// An estimate of the time to read, hash, encrypt and send.
const DOWNLOAD_NANOSECONDS_PER_BYTE: u64 = 2;
/// The curator may have seen the cut-off round on a validator that reported it a moment earlier.
const CUTOFF_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns a benchmark file.
#[utoipa::path(
    get,
    path = paths::BENCHMARK,
    params(("digest" = BenchmarkDigest, Path)),
    responses(
        (status = 200, content_type = "application/octet-stream"),
        (status = "default", body = ApiError)
    )
)]
pub(super) async fn get_benchmark(
    State(api): ApiState,
    client: Client,
    PathParameters(digest): PathParameters<BenchmarkDigest>,
) -> ApiResult<Response> {
    api.get_reported_round()?;
    let path = api.benchmarks.find_path(digest).ok_or_else(|| {
        let message = format!("this validator does not hold benchmark {digest}");
        Failure::new(ErrorCode::BenchmarkUnavailable, message)
    })?;
    let open = async {
        let file = tokio::fs::File::open(path).await?;
        Ok((file.metadata().await?.len(), file))
    };
    let (length, file) = api.check_read(open.await.map_err(StorageError::Io))?;
    let mut checksum = ChecksumStream::new(length);
    // An empty file has no chunk.
    let result = checksum.add_bytes(&[]).inspect_err(|error| report_damage(&api, digest, error));
    api.check_read(result.map_err(StorageError::Io))?;
    client.quota.charge_read(Duration::from_nanos(length * DOWNLOAD_NANOSECONDS_PER_BYTE));
    // The file and the stream each buffer one chunk.
    let lease = api.response_bytes.acquire_lease(&client.holder, 2 * DOWNLOAD_CHUNK_LENGTH);
    let chunks = ReaderStream::with_capacity(file, DOWNLOAD_CHUNK_LENGTH);
    // The error replaces the last chunk, so no client receives a whole damaged file.
    let chunks = futures::StreamExt::map(chunks, move |chunk| {
        let _ = &lease;
        let result = chunk.and_then(|chunk| checksum.add_bytes(&chunk).map(|()| chunk));
        result.inspect_err(|error| report_damage(&api, digest, error))
    });
    let headers = [
        (header::CONTENT_TYPE, BORSH_MEDIA_TYPE.to_owned()),
        (header::CONTENT_LENGTH, length.to_string()),
    ];
    Ok((headers, Body::from_stream(chunks)).into_response())
}

fn report_damage(api: &Api, digest: BenchmarkDigest, error: &std::io::Error) {
    tracing::error!(%digest, %error, "cannot read a stored benchmark");
    api.metrics.storage_read_errors.inc();
    api.benchmarks.refetch_benchmark(digest);
}

/// Stores a scheduled benchmark durably. The other validators fetch it from this one.
#[utoipa::path(
    put,
    path = paths::BENCHMARK,
    params(("digest" = BenchmarkDigest, Path), BenchmarkRelease),
    request_body(description = "The benchmark file", content_type = "application/octet-stream"),
    responses((status = 204), (status = "default", body = ApiError))
)]
pub(super) async fn put_benchmark(
    State(api): ApiState,
    client: Client,
    PathParameters(digest): PathParameters<BenchmarkDigest>,
    QueryParameters(release): QueryParameters<BenchmarkRelease>,
    body: Body,
) -> ApiResult<StatusCode> {
    let (configuration, entry) = check_release(&api, digest, release).await?;
    let is_curator =
        |key| matches!(entry.evaluation, Evaluation::Holdout { curator, .. } if curator == key);
    let has_reservation = |key: &PublicKey| is_curator(*key) || configuration.is_operator(key);
    let budget = api.upload_budgets.get_budget(client.public_key.filter(has_reservation));
    let import = async {
        let mut file = api.benchmarks.create_upload_file().map_err(refuse_write)?.into();
        let blocks = receive_upload(body, &mut file, budget).await?;
        let (file, schema_digest) =
            (file.into_std().await, configuration.get_benchmark_schema(&entry));
        let result = api.benchmarks.import_upload(digest, schema_digest, file).await;
        drop(blocks);
        result.map_err(|error| {
            let code = match error {
                ImportError::Malformed(_) => ErrorCode::MalformedRequest,
                ImportError::WrongDigest { .. } | ImportError::WrongSchema { .. } => {
                    ErrorCode::WrongBenchmark
                }
                ImportError::WriteFailed => ErrorCode::Internal,
            };
            Failure::new(code, error)
        })
    };
    // Another upload or a peer may supply the benchmark first, and then this body is not needed.
    tokio::select! {
        biased;
        () = api.benchmarks.wait_until_stored(digest) => {}
        result = import => result?,
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Checks that the benchmark is scheduled and, if it is a holdout, that it may be published now.
/// Returns the configuration that schedules it, and its entry.
async fn check_release(
    api: &Api,
    digest: BenchmarkDigest,
    release: BenchmarkRelease,
) -> ApiResult<(Arc<Configuration>, ScheduledBenchmark)> {
    let view = api.view.get_ledger_view();
    check_recovered(view.reported_round)?;
    let rolling = view.ledger.get_holdout_queue().find_holdout(digest);
    let scheduled = view.get_configurations().into_iter().find_map(|configuration| {
        let entry = configuration.schedule.iter().copied().find(|entry| entry.digest == digest);
        Some((configuration, entry.or(rolling.map(|holdout| holdout.to_scheduled()))?))
    });
    let (configuration, entry) = scheduled.ok_or_else(|| {
        Failure::new(
            ErrorCode::WrongBenchmark,
            format!("benchmark {digest} is not scheduled or announced"),
        )
    })?;
    let Evaluation::Holdout { cutoff_round, curator } = entry.evaluation else {
        return Ok((Arc::clone(configuration), entry));
    };
    let chain_id = view.ledger.get_configuration().chain_id;
    let signed_digest = BenchmarkRelease::compute_digest(chain_id, digest);
    if !release.signature.is_some_and(|s| Ed25519.is_valid(&signed_digest, &curator, &s)) {
        let message = format!("the release lacks a valid signature of curator {curator}");
        return Err(Failure::new(ErrorCode::InvalidSignature, message));
    }
    if api.view.wait_for_report(cutoff_round, CUTOFF_TIMEOUT).await < Some(cutoff_round) {
        let message = format!("cut-off round {cutoff_round} is not final here yet");
        return Err(Failure::new(ErrorCode::ReleaseTooEarly, message));
    }
    Ok((Arc::clone(configuration), entry))
}
