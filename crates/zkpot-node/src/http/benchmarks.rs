//! The download of benchmarks, and their upload by a curator.

use std::io::{self, SeekFrom};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use tempfile::TempPath;
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt};
use tokio_util::io::ReaderStream;
use zkpot_api::{
    ApiError, BORSH_MEDIA_TYPE, BenchmarkRelease, DownloadQuery, DownloadSize, ErrorCode, Manifest,
    paths,
};
use zkpot_files::ChecksumStream;
use zkpot_ledger::{
    BenchmarkDigest, Configuration, Digest, Ed25519, Evaluation, ScheduledBenchmark,
    SignatureScheme,
};
use zkpot_model::Benchmark;
use zkpot_proof::{BenchmarkTable, TableKind};
use zkpot_storage::is_transient;
use zkpot_transport::budget::Reservation;

use super::client::Client;
use super::downloads::{FRAME_LENGTH, Part};
use super::request::{PathParameters, QueryParameters, refuse_malformed};
use super::response::{ApiResult, Failure, Responder};
use super::upload::{receive_upload, refuse_write, reserve_file};
use super::{Api, ApiState, check_recovered};
use crate::StorageError;
use crate::benchmarks::{
    BenchmarkStore, CheckedReader, ImportError, Origin, check_schema_benchmark,
};

/// Each has about 1 KB.
const CACHED_MANIFEST_COUNT: usize = 256;
/// An estimate of the time to read, hash, encrypt and send.
const DOWNLOAD_NANOSECONDS_PER_BYTE: u64 = 2;
/// The curator may have seen the cut-off round on a validator that reported it a moment earlier.
const CUTOFF_TIMEOUT: Duration = Duration::from_secs(2);

/// The manifests of the benchmarks that were last asked for. The most recent one is last.
#[derive(Default)]
pub(super) struct ManifestCache(Mutex<Vec<(BenchmarkDigest, ManifestEntry)>>);

/// It is locked while the manifest is computed.
type ManifestEntry = Arc<tokio::sync::Mutex<Option<Manifest>>>;

impl ManifestCache {
    fn get_entry(&self, digest: BenchmarkDigest) -> ManifestEntry {
        let mut entries = self.0.lock();
        let cached = entries.extract_if(.., |entry| entry.0 == digest).next();
        let entry = cached.map(|(_, entry)| entry).unwrap_or_default();
        if entries.len() == CACHED_MANIFEST_COUNT {
            entries.remove(0);
        }
        entries.push((digest, Arc::clone(&entry)));
        entry
    }
}

impl Api {
    /// Returns the file of a stored benchmark or of a pruned holdout, its length, and the reservation of
    /// its descriptor.
    async fn open_benchmark(
        self: &Arc<Self>,
        client: &Client,
        digest: BenchmarkDigest,
    ) -> ApiResult<(File, u64, Reservation)> {
        self.get_reported_round()?;
        let reservation = self.open_files.acquire_reservation(&client.holder, 1);
        let stored = match self.benchmarks.run_blocking(move |store| store.find_path(digest)).await
        {
            Some(path) => File::open(path).await,
            None => Err(io::ErrorKind::NotFound.into()),
        };
        let file = match stored {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                File::open(&*self.restore_holdout(client, digest).await?).await
            }
            stored => stored,
        };
        let open = async {
            let file = file?;
            let length = file.metadata().await?.len();
            // An empty file has no frame that could fail the checksum.
            let result = ChecksumStream::new(length).add_bytes(&[]);
            result.inspect_err(|error| report_damage(self, digest, error))?;
            Ok((file, length, reservation))
        };
        self.check_read(open.await.map_err(StorageError::Io))
    }

    /// Returns the compressed file of a benchmark with the reservation of its descriptor, and its part
    /// that replaces what `headers` select of the original, if there is one.
    async fn open_compressed_part(
        &self,
        client: &Client,
        digest: BenchmarkDigest,
        headers: &HeaderMap,
    ) -> ApiResult<Option<((File, Reservation), Part)>> {
        self.get_reported_round()?;
        let open = async {
            let compressed = self.benchmarks.wait_for_compressed_file(digest).await?;
            let part = Part::from_headers(headers, compressed.index.get_original_length()).ok()?;
            let part = part.find_compressed(&compressed.index)?;
            let reservation = self.open_files.acquire_reservation(&client.holder, 1);
            Some(((File::open(&compressed.path).await.ok()?, reservation), part))
        };
        Ok(open.await)
    }

    async fn restore_holdout(
        self: &Arc<Self>,
        client: &Client,
        digest: BenchmarkDigest,
    ) -> ApiResult<Arc<TempPath>> {
        let find_round =
            move |api: &Arc<Self>| api.check_read(api.store.get_packs().find_holdout(digest));
        let round = self.run_read(client, find_round).await?.ok_or_else(|| {
            let message = format!("this validator does not hold benchmark {digest}");
            Failure::new(ErrorCode::BenchmarkUnavailable, message)
        })?;
        Ok(self.archive.restore_holdout(round, digest, &client.quota).await?)
    }
}

/// Returns a benchmark file, or the bytes of it that a `Range` header selects.
#[utoipa::path(
    get,
    path = paths::BENCHMARK,
    params(("digest" = BenchmarkDigest, Path), DownloadQuery),
    responses(
        (status = 200, content_type = "application/octet-stream"),
        (status = 206, content_type = "application/octet-stream"),
        (status = "default", body = ApiError)
    )
)]
pub(super) async fn get_benchmark(
    State(api): ApiState,
    client: Client,
    PathParameters(digest): PathParameters<BenchmarkDigest>,
    QueryParameters(query): QueryParameters<DownloadQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    if query.accept_zstd
        && let Some((file, part)) = api.open_compressed_part(&client, digest, &headers).await?
    {
        return send_part(api, &client, part, file, None).await;
    }
    let file = api.open_benchmark(&client, digest).await?;
    send_file(api, &client, &headers, file, Some(digest)).await
}

/// Returns how many bytes one bank downloads for a benchmark.
#[utoipa::path(
    get,
    path = paths::BENCHMARK_SIZE,
    params(("digest" = BenchmarkDigest, Path)),
    responses((status = 200, body = DownloadSize), (status = "default", body = ApiError))
)]
pub(super) async fn get_benchmark_size(
    State(api): ApiState,
    client: Client,
    PathParameters(digest): PathParameters<BenchmarkDigest>,
    responder: Responder,
) -> ApiResult<Response> {
    let compressed = api.benchmarks.wait_for_compressed_file(digest).await;
    let compressed_length = compressed.map(|file| file.index.get_compressed_length());
    let read_size = move |api: &Arc<Api>| {
        let summary = api.benchmarks.get_summary(digest)?;
        let read_length = || Some(api.benchmarks.find_path(digest)?.metadata().ok()?.len());
        let table_length =
            BenchmarkTable::compute_codes_length(summary.row_count, summary.feature_count) as u64;
        Some(DownloadSize { file_length: compressed_length.or_else(read_length)?, table_length })
    };
    let size = api.run_read(&client, move |api| Ok(read_size(api))).await?.ok_or_else(|| {
        let message = format!("this validator holds no scheduled benchmark {digest}");
        Failure::new(ErrorCode::BenchmarkUnavailable, message)
    })?;
    Ok(responder.build_response(&size))
}

/// Returns the commitments to a benchmark that proofs of version 3 open. The client must check them
/// against the rows.
#[utoipa::path(
    get,
    path = paths::BENCHMARK_TABLE,
    params(
        ("digest" = BenchmarkDigest, Path),
        ("kind" = String, Path, description = "`codes`, or one of `inputs-0` to `inputs-7`")
    ),
    responses(
        (status = 200, content_type = "application/octet-stream"),
        (status = 206, content_type = "application/octet-stream"),
        (status = "default", body = ApiError)
    )
)]
pub(super) async fn get_benchmark_table(
    State(api): ApiState,
    client: Client,
    PathParameters((digest, kind)): PathParameters<(BenchmarkDigest, String)>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let kind: TableKind = kind.parse().map_err(refuse_malformed)?;
    api.get_reported_round()?;
    let reservation = api.open_files.acquire_reservation(&client.holder, 1);
    let open = async {
        let file = File::open(api.benchmarks.get_table_path(digest, kind)).await?;
        io::Result::Ok((file.metadata().await?.len(), file))
    };
    let (length, file) = match open.await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let message = format!("this validator holds no table {kind} of benchmark {digest}");
            return Err(Failure::new(ErrorCode::BenchmarkUnavailable, message));
        }
        result => api.check_read(result.map_err(StorageError::Io))?,
    };
    send_file(api, &client, &headers, (file, length, reservation), None).await
}

/// Returns the part of a file that `headers` select. If it is the whole file of `benchmark`, its
/// checksum is verified.
async fn send_file(
    api: Arc<Api>,
    client: &Client,
    headers: &HeaderMap,
    (file, file_length, reservation): (File, u64, Reservation),
    benchmark: Option<BenchmarkDigest>,
) -> ApiResult<Response> {
    match Part::from_headers(headers, file_length) {
        Ok(part) => send_part(api, client, part, (file, reservation), benchmark).await,
        Err(error) => Ok(error.into_response()),
    }
}

async fn send_part(
    api: Arc<Api>,
    client: &Client,
    part: Part,
    (mut file, file_reservation): (File, Reservation),
    benchmark: Option<BenchmarkDigest>,
) -> ApiResult<Response> {
    let length = part.range.end - part.range.start;
    api.check_read(file.seek(SeekFrom::Start(part.range.start)).await.map_err(StorageError::Io))?;
    client.quota.charge_read(Duration::from_nanos(length * DOWNLOAD_NANOSECONDS_PER_BYTE));
    // The file and the stream each buffer one frame.
    let reservation = api.response_bytes.acquire_reservation(&client.holder, 2 * FRAME_LENGTH);
    let mut checksum =
        benchmark.filter(|_| length == part.file_length).map(|_| ChecksumStream::new(length));
    let pacer = api.download_pacer.clone();
    // The error replaces the last frame, so no client receives a whole damaged file.
    let frames = ReaderStream::with_capacity(file.take(length), FRAME_LENGTH).map(move |frame| {
        let _ = (&reservation, &file_reservation);
        let result = frame.and_then(|frame| {
            checksum.as_mut().map_or(Ok(()), |checksum| checksum.add_bytes(&frame)).map(|()| frame)
        });
        if let (Err(error), Some(digest)) = (&result, benchmark) {
            report_damage(&api, digest, error);
        }
        result
    });
    let response = ([(header::CONTENT_TYPE, BORSH_MEDIA_TYPE)], Body::from_stream(frames));
    Ok(pacer.pace_response(&client.quota, &part, response.into_response()))
}

/// Returns the length of a benchmark file, and the hashes of its chunks.
#[utoipa::path(
    get,
    path = paths::BENCHMARK_MANIFEST,
    params(("digest" = BenchmarkDigest, Path)),
    responses((status = 200, body = Manifest), (status = "default", body = ApiError))
)]
pub(super) async fn get_benchmark_manifest(
    State(api): ApiState,
    client: Client,
    PathParameters(digest): PathParameters<BenchmarkDigest>,
    responder: Responder,
) -> ApiResult<Response> {
    // Requests for unknown digests must not evict an entry.
    let is_stored =
        api.benchmarks.run_blocking(move |store| store.contains_benchmark(digest)).await;
    let entry = if is_stored { api.manifest_cache.get_entry(digest) } else { Arc::default() };
    loop {
        if let Some(manifest) = &*entry.lock().await {
            return Ok(responder.build_response(manifest));
        }
        let ((file, length, _reservation), entry) =
            (api.open_benchmark(&client, digest).await?, Arc::clone(&entry));
        let file = CheckedReader::new(file.into_std().await, length);
        // Only a running read locks the entry, so that no client waits in the queue of another.
        api.run_read(&client, move |api| {
            if let Ok(manifest @ None) = entry.try_lock().as_deref_mut() {
                let result = Manifest::from_reader(file, length);
                let result = result.inspect_err(|error| report_damage(api, digest, error));
                *manifest = Some(api.check_read(result.map_err(StorageError::Io))?);
            }
            Ok(())
        })
        .await?;
    }
}

fn report_damage(api: &Api, digest: BenchmarkDigest, error: &io::Error) {
    if is_transient(error) {
        return tracing::warn!(%digest, %error, "cannot read a stored benchmark at present");
    }
    tracing::error!(%digest, %error, "cannot read a stored benchmark");
    api.metrics.storage_read_errors.inc();
    api.benchmarks.refetch_benchmark(digest);
}

/// Returns the digest of a public benchmark that has a feature schema.
#[utoipa::path(
    get,
    path = paths::SCHEMA_BENCHMARK,
    params(("digest" = Digest, Path)),
    responses((status = 200, body = BenchmarkDigest), (status = "default", body = ApiError))
)]
pub(super) async fn get_schema_benchmark(
    State(api): ApiState,
    client: Client,
    PathParameters(digest): PathParameters<Digest>,
    responder: Responder,
) -> ApiResult<Response> {
    api.run_read(&client, move |api| {
        let found = api.benchmarks.find_schema_benchmark(digest).ok_or_else(|| {
            let message = format!("this validator holds no public benchmark of schema {digest}");
            Failure::new(ErrorCode::BenchmarkUnavailable, message)
        })?;
        Ok(responder.build_response(&found))
    })
    .await
}

/// Returns the digests of all public benchmarks that the validator stores.
#[utoipa::path(
    get,
    path = paths::PUBLIC_BENCHMARKS,
    responses((status = 200, body = Vec<BenchmarkDigest>), (status = "default", body = ApiError))
)]
pub(super) async fn list_public_benchmarks(
    State(api): ApiState,
    client: Client,
    responder: Responder,
) -> ApiResult<Response> {
    let list_digests = |api: &Arc<Api>| api.check_read(api.benchmarks.list_public());
    Ok(responder.build_response(&api.run_read(&client, list_digests).await?))
}

/// Stores a scheduled benchmark durably, and the other validators fetch it from this one. A curator
/// can also store two unscheduled public benchmarks of the current or the next feature schema.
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
    let (configuration, entry, origin) = check_release(&api, digest, release).await?;
    let is_curator = |key| match entry.map(|entry| entry.evaluation) {
        Some(Evaluation::Holdout { curator, .. }) => curator == key,
        _ => configuration.is_curator(&key),
    };
    let has_reservation =
        client.public_key.is_some_and(|key| is_curator(key) || configuration.is_operator(&key));
    let budgets = api.upload_budgets.get_budgets(client.public_key, has_reservation);
    let import = async {
        let reserved = has_reservation.then(|| &*budgets[0]);
        let _reservation = reserve_file(reserved, &api.open_files, &client.holder);
        let file = api.benchmarks.run_blocking(BenchmarkStore::create_upload_file).await;
        let mut file: File = file.map_err(refuse_write)?.into();
        let check_space = |length| {
            let check = move |store: &BenchmarkStore| store.check_disk_space(digest, length);
            api.benchmarks.run_blocking(check).map_err(refuse_import)
        };
        let blocks = receive_upload(body, &client.socket, &mut file, &budgets, check_space).await?;
        let round = api.get_reported_round()? + 1;
        let select_schema = move |benchmark: &Benchmark| match entry {
            Some(entry) => Ok(configuration.get_benchmark_schema(&entry)),
            None => {
                let next = configuration.get_next_schema(round).map(|next| next.schema_digest);
                check_schema_benchmark(benchmark, configuration.get_schema_digest(round), next)
            }
        };
        // An empty body only asks whether the benchmark is stored.
        if file.stream_position().await.map_err(refuse_write)? == 0 {
            return Err(refuse_malformed("the body is empty, expected a benchmark file"));
        }
        let (store, file) = (Arc::clone(&api.benchmarks), file.into_std().await);
        let mut guards = Vec::new();
        for budget in &budgets {
            guards.push(Arc::clone(&budget.import_lock).lock_owned().await);
        }
        // The task holds the budgets until the import ends, even if the client disconnects.
        let task = tokio::spawn(async move {
            let _resources = (budgets, blocks, guards);
            let select_schema = move |benchmark: &Benchmark| select_schema(benchmark).map(Some);
            store.import_upload(digest, origin, select_schema, file).await
        });
        let result = task.await.unwrap_or(Err(ImportError::WriteFailed));
        result.map_err(refuse_import)
    };
    // Another upload or a peer may supply the benchmark first, and then this body is not needed.
    if !api.benchmarks.is_stored(digest).await {
        tokio::select! {
            biased;
            () = api.benchmarks.wait_until_stored(digest) => {}
            result = import => result?,
        }
    }
    if entry.is_none_or(|entry| entry.evaluation == Evaluation::Public) {
        api.run_read(&client, move |api| api.check_read(api.benchmarks.index_by_schema(digest)))
            .await?;
    }
    api.benchmarks.notify_replica(digest).await;
    Ok(StatusCode::NO_CONTENT)
}

fn refuse_import(error: ImportError) -> Failure {
    let code = match error {
        ImportError::Malformed(_) => ErrorCode::MalformedRequest,
        ImportError::UnsupportedSize(_) => ErrorCode::TooLarge,
        ImportError::WrongDigest { .. }
        | ImportError::WrongSchema { .. }
        | ImportError::UnscheduledHoldout
        | ImportError::LeftQueue
        | ImportError::TooManyUnscheduled { .. } => ErrorCode::WrongBenchmark,
        ImportError::NoDiskSpace { .. } | ImportError::WriteFailed => ErrorCode::Internal,
    };
    Failure::new(code, error)
}

/// Equals the upload of a benchmark file, with its compressed file as the body. Release 0.4 answers
/// `not_found` here, and accepts no compressed file.
#[utoipa::path(
    put,
    path = paths::COMPRESSED_BENCHMARK,
    params(("digest" = BenchmarkDigest, Path), BenchmarkRelease),
    request_body(description = "The compressed file", content_type = "application/octet-stream"),
    responses((status = 204), (status = "default", body = ApiError))
)]
pub(super) async fn put_compressed_benchmark(
    api: ApiState,
    client: Client,
    digest: PathParameters<BenchmarkDigest>,
    release: QueryParameters<BenchmarkRelease>,
    body: Body,
) -> ApiResult<StatusCode> {
    put_benchmark(api, client, digest, release, body).await
}

/// Checks that the benchmark is scheduled and, if it is a holdout, that it may be published now.
/// Returns the configuration that schedules it, and its entry. An unscheduled one that a curator has
/// signed has the newest configuration, and no entry.
async fn check_release(
    api: &Api,
    digest: BenchmarkDigest,
    release: BenchmarkRelease,
) -> ApiResult<(Arc<Configuration>, Option<ScheduledBenchmark>, Origin)> {
    let view = api.view.get_ledger_view();
    check_recovered(view.reported_round)?;
    let rolling = view.ledger.get_holdout_queue().find_holdout(digest);
    let scheduled = view.get_configurations().into_iter().find_map(|configuration| {
        let entry = configuration.schedule.iter().copied().find(|entry| entry.digest == digest);
        let origin = match entry.map(|entry| entry.evaluation) {
            Some(Evaluation::Public) => Origin::Other,
            Some(Evaluation::Holdout { .. }) => Origin::Schedule,
            None => Origin::Queue,
        };
        Some((configuration, entry.or(rolling.map(|holdout| holdout.to_scheduled()))?, origin))
    });
    let newest = view.ledger.get_newest_configuration();
    let signed_digest = BenchmarkRelease::compute_digest(newest.chain_id, digest);
    let has_signed =
        |key| release.signature.is_some_and(|s| Ed25519.is_valid(&signed_digest, key, &s));
    let Some((configuration, entry, origin)) = scheduled else {
        if let Some(curator) = newest.curators.iter().find(|each| has_signed(&each.public_key)) {
            return Ok((Arc::clone(newest), None, Origin::Curator(curator.public_key)));
        }
        let message = format!("benchmark {digest} is not scheduled or announced");
        return Err(Failure::new(ErrorCode::WrongBenchmark, message));
    };
    let Evaluation::Holdout { cutoff_round, curator } = entry.evaluation else {
        return Ok((Arc::clone(configuration), Some(entry), origin));
    };
    if !has_signed(&curator) {
        let message = format!("the release lacks a valid signature of curator {curator}");
        return Err(Failure::new(ErrorCode::InvalidSignature, message));
    }
    if api.view.wait_for_report(cutoff_round, CUTOFF_TIMEOUT).await < Some(cutoff_round) {
        let message = format!("cut-off round {cutoff_round} is not final here yet");
        return Err(Failure::new(ErrorCode::ReleaseTooEarly, message));
    }
    Ok((Arc::clone(configuration), Some(entry), origin))
}
