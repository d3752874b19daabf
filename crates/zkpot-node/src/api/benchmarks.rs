//! The download of benchmarks, and their upload by a curator.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use tokio_util::io::ReaderStream;
use zkpot_api::{ApiError, BORSH_MEDIA_TYPE, BenchmarkRelease, ErrorCode, paths};
use zkpot_files::FileFormat;
use zkpot_ledger::{BenchmarkDigest, Ed25519, Evaluation, SignatureScheme};
use zkpot_model::Benchmark;

use super::request::{PathParameters, QueryParameters, read_body};
use super::response::{ApiResult, Failure};
use super::server::Client;
use super::{Api, ApiState, check_recovered};
use crate::StorageError;
use crate::benchmarks::ImportError;

const DOWNLOAD_CHUNK_LENGTH: usize = 32 << 10;
/// An estimate of the time to read, encrypt and send.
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
    client.quota.charge_read(Duration::from_nanos(length * DOWNLOAD_NANOSECONDS_PER_BYTE));
    // The file and the stream each buffer one chunk.
    let lease = api.response_bytes.acquire_lease(&client.holder, 2 * DOWNLOAD_CHUNK_LENGTH);
    let chunks = ReaderStream::with_capacity(file, DOWNLOAD_CHUNK_LENGTH);
    let chunks = futures::StreamExt::inspect(chunks, move |_| _ = &lease);
    let headers = [
        (header::CONTENT_TYPE, BORSH_MEDIA_TYPE.to_owned()),
        (header::CONTENT_LENGTH, length.to_string()),
    ];
    Ok((headers, Body::from_stream(chunks)).into_response())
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
    check_release(&api, digest, release).await?;
    let max_length = Benchmark::MAX_LENGTH as usize;
    let (bytes, lease) = read_body(body, max_length, &api.upload_bytes, &client).await?;
    api.run_read(&client, move |api: &Arc<Api>| {
        let result = api.benchmarks.import_bytes(digest, &bytes);
        drop(lease);
        result.map(|()| StatusCode::NO_CONTENT).map_err(|error| {
            let code = match error {
                ImportError::Malformed(_) => ErrorCode::MalformedRequest,
                ImportError::WrongDigest { .. } => ErrorCode::WrongBenchmark,
                ImportError::WriteFailed => ErrorCode::Internal,
            };
            Failure::new(code, error)
        })
    })
    .await
}

/// Checks that the benchmark is scheduled and, if it is a holdout, that it may be published now.
async fn check_release(
    api: &Api,
    digest: BenchmarkDigest,
    release: BenchmarkRelease,
) -> ApiResult<()> {
    let view = api.view.get_ledger_view();
    check_recovered(view.reported_round)?;
    let mut schedule = view.get_configurations().into_iter().flat_map(|c| &c.schedule);
    let entry = schedule.find(|entry| entry.digest == digest).ok_or_else(|| {
        Failure::new(ErrorCode::WrongBenchmark, format!("benchmark {digest} is not scheduled"))
    })?;
    let Evaluation::Holdout { cutoff_round, curator } = entry.evaluation else { return Ok(()) };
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
    Ok(())
}
