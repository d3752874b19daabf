//! Gets one benchmark file to a quorum with few uploads, because validators fetch it from each other.

use std::io::Cursor;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use tokio::sync::{OnceCell, Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use zkpot_api::{BenchmarkRelease, ErrorCode, compress_file, is_compressible, paths};
use zkpot_ledger::{BenchmarkDigest, get_quorum_size};

use super::ReleaseError;
use super::supervision::{BASE_UPLOAD_TIMEOUT, Slot, Upload, UploadSupervisor};
use crate::connection::UploadProgress;
use crate::query::receive_until;
use crate::tasks::spawn_blocking_task;
use crate::{Endpoint, RequestError};

/// How long a validator that is down or behind is retried, from its first failure.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A file is uploaded to one validator at a time, or to as many as get this many bytes together.
const MAX_CONCURRENT_LENGTH: usize = 3 << 20;
const MAX_SLOT_COUNT: usize = 3;
/// Validators queue for a slot by rank. Within a rank each waits for a random part of this duration.
const QUEUE_INTERVAL: Duration = Duration::from_millis(25);
/// After an upload, peers get this long, plus twice its duration, before the next upload starts.
const PEER_FETCH_DELAY: Duration = Duration::from_secs(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long uploads continue after a quorum has the rows. The rest fetch them from their peers.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(250);

/// Returns the number of `endpoints` that have confirmed storing `file`, which is at least a quorum.
pub(super) async fn distribute_file(
    endpoints: &[Arc<Endpoint>],
    digest: BenchmarkDigest,
    release: BenchmarkRelease,
    file: Vec<u8>,
) -> Result<usize, ReleaseError> {
    let expected = get_quorum_size(endpoints.len());
    let slot_count = (MAX_CONCURRENT_LENGTH / file.len()).clamp(1, MAX_SLOT_COUNT);
    let distribution = Distribution {
        digest,
        release,
        is_compressible: is_compressible(Cursor::new(&file)).unwrap_or(false),
        supervisor: UploadSupervisor::new(file.len()),
        file: file.into(),
        compressed_file: OnceCell::new(),
        slots: Semaphore::new(slot_count).into(),
        slot_count,
        turn_count: AtomicUsize::new(0),
        last_upload: Mutex::new(None),
        missing_answer_count: watch::Sender::new(expected),
    };
    let mut uploads: FuturesUnordered<_> =
        endpoints.iter().map(|endpoint| distribution.supply_validator(endpoint)).collect();
    let (mut stored_count, mut failure_count, mut end_time) = (0, 0, None);
    while let Some(result) = receive_until(&mut uploads, end_time).await {
        stored_count += usize::from(result.is_ok());
        failure_count += usize::from(result.is_err());
        if let Some(cause) = result.err().filter(|_| failure_count > endpoints.len() - expected) {
            return Err(ReleaseError::NoQuorum { expected, actual: stored_count, cause });
        }
        if stored_count >= expected {
            end_time.get_or_insert_with(|| Instant::now() + STRAGGLER_TIMEOUT);
        }
    }
    if let Some(upload) = &*distribution.lock_last_upload() {
        upload.recipient.has_forwarded_upload.store(true, Ordering::Relaxed);
    }
    Ok(stored_count)
}

struct Distribution {
    digest: BenchmarkDigest,
    release: BenchmarkRelease,
    file: Bytes,
    is_compressible: bool,
    /// It is made for the first upload, because a repeated release may need none.
    compressed_file: OnceCell<Bytes>,
    slots: Arc<Semaphore>,
    /// The initial number of `slots`.
    slot_count: usize,
    /// How often a slot was taken. The first upload of each slot does not wait for the peers.
    turn_count: AtomicUsize,
    last_upload: Mutex<Option<FinishedUpload>>,
    supervisor: UploadSupervisor,
    /// How many more validators must say whether they have the file, until a quorum has.
    missing_answer_count: watch::Sender<usize>,
}

struct FinishedUpload {
    recipient: Arc<Endpoint>,
    end_time: Instant,
    /// The time in which the first peers should have fetched the file.
    fetch_duration: Duration,
    /// The validators that have since confirmed the file without an upload.
    fetch_count: usize,
}

impl FinishedUpload {
    /// Returns when the file counts as no longer spreading. Each doubling of the confirmations postpones
    /// that once, so f false ones cost little time.
    fn get_expiry_time(&self) -> Instant {
        self.end_time + self.fetch_duration * (1 + (1 + self.fetch_count).ilog2())
    }
}

impl Distribution {
    /// Returns once `endpoint` has stored the file, from this client or from a peer.
    async fn supply_validator(&self, endpoint: &Arc<Endpoint>) -> Result<(), RequestError> {
        // A validator that does not answer gets no slot.
        let (route, is_stored) = self.select_route(endpoint).await?;
        self.missing_answer_count.send_modify(|count| *count = count.saturating_sub(1));
        if is_stored {
            return Ok(());
        }
        // Most of a quorum is correct, but faulty validators could be the first to answer.
        let mut receiver = self.missing_answer_count.subscribe();
        drop(timeout(BASE_UPLOAD_TIMEOUT, receiver.wait_for(|count| *count == 0)).await);
        let rank = match self.is_compressible && route == paths::BENCHMARK {
            true => 2.0,
            false => f64::from(!endpoint.has_forwarded_upload.load(Ordering::Relaxed)),
        };
        sleep(QUEUE_INTERVAL.mul_f64(rank + rand::random::<f64>())).await;
        loop {
            let (slot, mut request) = tokio::select! {
                biased;
                slot = self.wait_for_turn() => (slot, None),
                request = self.supervisor.receive_request() => (Arc::clone(&request.slot), Some(request)),
                result = self.wait_until_fetched(endpoint) => return result,
            };
            let body = self.load_body(route).await;
            let upload = Upload { progress: UploadProgress::default(), body_length: body.len() };
            let supervise_upload = async {
                if let Some(request) = &mut request
                    && !request.compare_upload(&upload).await
                {
                    return;
                }
                self.supervisor.wait_for_replacement(&upload, &slot).await;
            };
            let result = tokio::select! {
                result = self.upload_body(endpoint, route, body, &upload.progress) => result,
                () = supervise_upload => continue,
            };
            // A confirmation without the body may be a lie, and shows nothing about the link.
            if let Some(request) =
                request.as_mut().filter(|_| result.is_ok() && upload.is_delivered())
            {
                request.cancel_upload();
            }
            return result;
        }
    }

    /// Returns the route by which `endpoint` takes the shortest body, and whether it has the file.
    async fn select_route(
        &self,
        endpoint: &Endpoint,
    ) -> Result<(&'static str, bool), RequestError> {
        if self.is_compressible {
            match self.is_stored(endpoint, paths::COMPRESSED_BENCHMARK).await {
                Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {}
                result => return Ok((paths::COMPRESSED_BENCHMARK, result?)),
            }
        }
        Ok((paths::BENCHMARK, self.is_stored(endpoint, paths::BENCHMARK).await?))
    }

    /// Returns a slot, once the last upload has stopped spreading.
    async fn wait_for_turn(&self) -> Slot {
        let slot = Arc::clone(&self.slots).acquire_owned().await.expect("the semaphore stays open");
        if self.turn_count.fetch_add(1, Ordering::Relaxed) >= self.slot_count {
            let get_expiry_time = || self.lock_last_upload().as_ref().map(|u| u.get_expiry_time());
            while let Some(time) = get_expiry_time().filter(|time| *time > Instant::now()) {
                sleep_until(time).await;
            }
        }
        Arc::new(slot)
    }

    async fn load_body(&self, route: &str) -> &Bytes {
        if route == paths::BENCHMARK {
            return &self.file;
        }
        let (file, mut compressed) = (self.file.clone(), Vec::new());
        let compress = move || {
            let result = compress_file(&file[..], file.len() as u64, &mut compressed);
            // The route takes the original too.
            result.map_or(file, |_| compressed.into())
        };
        self.compressed_file.get_or_init(|| spawn_blocking_task(compress)).await
    }

    async fn upload_body(
        &self,
        endpoint: &Arc<Endpoint>,
        route: &str,
        body: &Bytes,
        progress: &UploadProgress,
    ) -> Result<(), RequestError> {
        let start_time = Instant::now();
        if !self.is_stored(endpoint, route).await? {
            endpoint.has_forwarded_upload.store(false, Ordering::Relaxed);
            self.send_body(endpoint, route, body, progress).await?;
            *self.lock_last_upload() = Some(FinishedUpload {
                recipient: Arc::clone(endpoint),
                end_time: Instant::now(),
                fetch_duration: PEER_FETCH_DELAY + 2 * start_time.elapsed(),
                fetch_count: 0,
            });
        }
        Ok(())
    }

    async fn wait_until_fetched(&self, endpoint: &Endpoint) -> Result<(), RequestError> {
        let start_time = Instant::now();
        loop {
            sleep((start_time.elapsed() / 4).clamp(RETRY_DELAY, MAX_POLL_INTERVAL)).await;
            if self.is_stored(endpoint, paths::BENCHMARK).await? {
                self.lock_last_upload().iter_mut().for_each(|upload| upload.fetch_count += 1);
                return Ok(());
            }
        }
    }

    /// A validator that has the file confirms an upload without reading its body.
    async fn is_stored(&self, endpoint: &Endpoint, route: &str) -> Result<bool, RequestError> {
        match self.send_body(endpoint, route, &Bytes::new(), &UploadProgress::default()).await {
            Err(error) if error.get_code() == Some(ErrorCode::MalformedRequest) => Ok(false),
            result => result.map(|()| true),
        }
    }

    async fn send_body(
        &self,
        endpoint: &Endpoint,
        route: &str,
        body: &Bytes,
        progress: &UploadProgress,
    ) -> Result<(), RequestError> {
        use ErrorCode::{Overloaded, Recovering, ReleaseTooEarly};
        let mut first_failure_time = None;
        loop {
            let result = endpoint
                .upload_file(route, self.digest, self.release, body.clone(), Some(progress))
                .await;
            let is_transient = result.as_ref().is_err_and(|error| {
                matches!(error.get_code(), None | Some(ReleaseTooEarly | Recovering | Overloaded))
            });
            if !is_transient
                || first_failure_time.get_or_insert_with(Instant::now).elapsed() >= RETRY_TIMEOUT
            {
                return result;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    fn lock_last_upload(&self) -> MutexGuard<'_, Option<FinishedUpload>> {
        self.last_upload.lock().expect("the lock is never held across a panic")
    }
}
