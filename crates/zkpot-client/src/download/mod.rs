//! Downloads a benchmark, which all banks do at about the same time.
//!
//! The ledger commits only to a whole file. So f + 1 validators must agree on its [`Manifest`], and
//! then any validator can supply any chunk. See `journal/downloads.md`.

mod scheduler;
#[cfg(test)]
mod tests;

use std::io::Read;
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex};
use std::thread::available_parallelism;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use zkpot_api::{ChunkDecoder, Manifest};
use zkpot_ledger::BenchmarkDigest;
use zkpot_model::Benchmark;

use self::scheduler::Scheduler;
use crate::configurations::ConfigurationTracker;
use crate::endpoint::Resource;
use crate::read_error::check_answer;
use crate::tasks::spawn_blocking_task;
use crate::{Endpoint, ReadError, RequestError};

/// The silence after which another validator is probed for the download of a whole benchmark.
const PROBE_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// Concurrent downloads share the client's link, so each further one waits twice as long.
const SECOND_DOWNLOAD_DELAY: Duration = Duration::from_secs(4);
/// The interval at which a whole download looks for a manifest, since faulty sources can prolong it.
const MANIFEST_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The first delay instead, if a manifest would make f + 1 validators reconstruct a pruned holdout.
const PRUNED_MANIFEST_DELAY: Duration = Duration::from_secs(30);

/// A decoded benchmark can be many times as large as its chunks, so each core decodes one at a time.
static DECODING_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(available_parallelism().map_or(1, usize::from)));

/// A manifest, with the f + 1 validators that have sent it.
struct AgreedManifest {
    manifest: Arc<Manifest>,
    witnesses: Vec<Arc<Endpoint>>,
}

/// Downloads files from the validators of whichever round is open at each request.
pub(crate) struct FileDownloader<'a> {
    configurations: &'a ConfigurationTracker,
}

impl<'a> FileDownloader<'a> {
    pub fn new(configurations: &'a ConfigurationTracker) -> Self {
        Self { configurations }
    }

    /// Returns the benchmark with the given digest.
    pub async fn fetch_benchmark(&self, digest: BenchmarkDigest) -> Result<Benchmark, ReadError> {
        match self.fetch_agreed_manifest(Resource::Benchmark { digest }).await {
            Some(manifest) => self.download_benchmark(digest, &manifest).await,
            None => {
                // A validator that lacks the file says so here, without waiting for a download.
                let probe = |endpoint: Arc<Endpoint>| async move {
                    endpoint.fetch_manifest(Resource::Benchmark { digest }).await.map(drop)
                };
                let download = Box::pin(self.download_whole_benchmark(digest, probe));
                Box::pin(self.race_with_manifest(digest, download, MANIFEST_RETRY_INTERVAL)).await
            }
        }
    }

    /// Runs the whole `download`, and replaces it with one in chunks if, after `delay`, f + 1 validators
    /// agree on a manifest.
    async fn race_with_manifest(
        &self,
        digest: BenchmarkDigest,
        download: impl Future<Output = Result<Benchmark, ReadError>>,
        mut delay: Duration,
    ) -> Result<Benchmark, ReadError> {
        let wait_for_manifest = async {
            loop {
                sleep(std::mem::replace(&mut delay, MANIFEST_RETRY_INTERVAL)).await;
                if let Some(manifest) =
                    self.fetch_agreed_manifest(Resource::Benchmark { digest }).await
                {
                    return manifest;
                }
            }
        };
        let manifest = tokio::select! {
            result = download => return result,
            manifest = wait_for_manifest => manifest,
        };
        self.download_benchmark(digest, &manifest).await
    }

    async fn download_benchmark(
        &self,
        digest: BenchmarkDigest,
        manifest: &AgreedManifest,
    ) -> Result<Benchmark, ReadError> {
        let mut file = self.download_resource(Resource::Benchmark { digest }, manifest).await?;
        let permit = DECODING_PERMITS.acquire().await;
        // Decoding takes a second for the largest file, and must not delay a submission.
        let decoding = spawn_blocking_task(move || {
            let _permit = permit;
            // The digest covers the content, so the file's header and checksum add nothing.
            <([u8; 8], u32, Benchmark)>::deserialize_reader(&mut file)
        });
        match decoding.await {
            Ok((.., benchmark)) if benchmark.get_digest() == digest.0 => Ok(benchmark),
            _ => Box::pin(self.download_whole_benchmark(digest, probe_validator)).await,
        }
    }

    /// Returns `None` if f + 1 validators do not agree on a manifest: fewer are reachable, or hold
    /// `resource`. One validator may still supply all of it.
    async fn fetch_agreed_manifest(&self, resource: Resource) -> Option<AgreedManifest> {
        let (sender, answers) = std::sync::mpsc::channel();
        let fetch = |endpoint: Arc<Endpoint>| {
            let sender = sender.clone();
            async move {
                let manifest = endpoint.fetch_manifest(resource).await?;
                let _ = sender.send((endpoint, manifest.clone()));
                Ok(manifest)
            }
        };
        let validators = self.configurations.get_validators();
        let manifest = validators.query_agreement(resource.to_string(), fetch).await.ok()?;
        let witnesses = answers.try_iter().filter(|(_, answer)| *answer == manifest);
        let witnesses = witnesses.map(|(endpoint, _)| endpoint).collect();
        Some(AgreedManifest { manifest: Arc::new(manifest), witnesses })
    }

    async fn download_resource(
        &self,
        resource: Resource,
        AgreedManifest { manifest, witnesses }: &AgreedManifest,
    ) -> Result<impl Read + Send + use<>, ReadError> {
        // An order by response time would leave the links of the most distant validators unused.
        let mut endpoints = self.configurations.get_validators().into_endpoints();
        endpoints.shuffle(&mut rand::rng());
        // Each silent source that is asked first would cost a longer hedge delay than the last.
        endpoints.sort_by_key(|each| !witnesses.iter().any(|other| Arc::ptr_eq(each, other)));
        // The connections of all banks' manifests would otherwise stay open throughout the burst.
        endpoints.iter().skip(1).for_each(|endpoint| endpoint.close_idle_connections());
        let fetch_range = |index: usize, range| endpoints[index].fetch_range(resource, range);
        let result = download_chunks(manifest, endpoints.len(), fetch_range).await;
        let chunks = result.map_err(|(index, cause)| {
            let validator = endpoints[index].get_validator().name.clone();
            ReadError::Failed { resource: resource.to_string(), validator, cause }
        })?;
        Ok(ChunkDecoder::new(manifest.get_layout(), chunks.into_iter().map(Ok)))
    }

    /// Like [`Self::fetch_benchmark`], but from one validator, so that only that one has to
    /// reconstruct a pruned holdout.
    pub async fn fetch_whole_benchmark(
        &self,
        digest: BenchmarkDigest,
    ) -> Result<Benchmark, ReadError> {
        let download = Box::pin(self.download_whole_benchmark(digest, probe_validator));
        Box::pin(self.race_with_manifest(digest, download, PRUNED_MANIFEST_DELAY)).await
    }

    /// Downloads the file from one of the validators that pass `probe`.
    async fn download_whole_benchmark<F: Future<Output = Result<(), RequestError>>>(
        &self,
        digest: BenchmarkDigest,
        probe: impl Fn(Arc<Endpoint>) -> F,
    ) -> Result<Benchmark, ReadError> {
        let (download_permits, probe) = (&Semaphore::new(1), &probe);
        // The validators that wait for a permit, with the response time of their probe.
        let waiting = &Mutex::new(Vec::<(Arc<Endpoint>, Duration)>::new());
        let lock_waiting = || waiting.lock().expect("the lock is never held across a panic");
        let fetch = |endpoint: Arc<Endpoint>| async move {
            // A silent validator is passed over here, and holds no permit.
            let start_time = Instant::now();
            probe(Arc::clone(&endpoint)).await?;
            lock_waiting().push((Arc::clone(&endpoint), start_time.elapsed()));
            let _permit = download_permits.acquire().await.expect("the semaphore stays open");
            lock_waiting().retain(|(other, _)| !Arc::ptr_eq(other, &endpoint));
            let benchmark = endpoint.fetch_benchmark(digest).await?;
            check_answer(benchmark.get_digest() == digest.0, "another benchmark")?;
            Ok(benchmark)
        };
        let validators = self.configurations.get_validators();
        let query = validators.query_any(format!("benchmark {digest}"), PROBE_HEDGE_DELAY, fetch);
        let (mut query, mut delay) = (std::pin::pin!(query), SECOND_DOWNLOAD_DELAY);
        loop {
            if let Ok(result) = timeout(delay, &mut query).await {
                // Their cancelled reads count as failed, which would leave only the slow validator.
                for (endpoint, response_time) in lock_waiting().drain(..) {
                    endpoint.set_response_time(response_time);
                }
                return result;
            }
            download_permits.add_permits(1);
            delay *= 2;
        }
    }
}

async fn probe_validator(endpoint: Arc<Endpoint>) -> Result<(), RequestError> {
    endpoint.fetch_gateway_status().await.map(drop)
}

/// Returns the encoded chunks of `manifest`, or the index of the last source that failed, with the cause.
/// `fetch_range` takes a source's index and a range of bytes, and returns them or their encoding.
async fn download_chunks<F: Future<Output = Result<Vec<u8>, RequestError>>>(
    manifest: &Arc<Manifest>,
    source_count: usize,
    fetch_range: impl Fn(usize, Range<usize>) -> F,
) -> Result<Vec<Bytes>, (usize, RequestError)> {
    let layout = manifest.get_layout();
    let (mut scheduler, mut responses) =
        (Scheduler::new(layout, source_count, Instant::now()), FuturesUnordered::new());
    while !scheduler.is_complete() {
        let (start_time, now) = (scheduler.get_next_start_time(), Instant::now());
        if start_time.is_some_and(|time| time <= now) {
            let (id, source_index, indexes, cancellation) = scheduler.start_request(now);
            let body = fetch_range(source_index, layout.get_byte_range(indexes.clone()));
            let response = async move { verify_chunks(manifest, indexes, body.await?).await };
            responses.push(
                cancellation
                    .run_until_cancelled_owned(async move { (id, source_index, response.await) }),
            );
            continue;
        }
        tokio::select! {
            Some(response) = responses.next() => {
                let Some((id, source_index, result)) = response else { continue };
                let result = scheduler.finish_request(id, result, Instant::now());
                result.map_err(|cause| (source_index, cause))?;
            }
            () = sleep_until(start_time.unwrap_or(now)), if start_time.is_some() => {}
        }
    }
    Ok(scheduler.into_chunks())
}

/// Decoding and hashing large chunks takes tens of milliseconds, and must not delay a submission.
async fn verify_chunks(
    manifest: &Arc<Manifest>,
    indexes: Range<usize>,
    body: Vec<u8>,
) -> Result<Vec<Bytes>, RequestError> {
    let manifest = Arc::clone(manifest);
    let verify = move || manifest.verify_chunks(indexes, body.into());
    spawn_blocking_task(verify).await.map_err(RequestError::from_invalid)
}
