//! Publishing a scheduled benchmark's rows.

use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use zkpot_api::{BenchmarkRelease, ErrorCode};
use zkpot_files::FileFormat;
use zkpot_ledger::{
    BenchmarkDigest, Digest, Evaluation, PublicKey, Round, ScheduledBenchmark, Signer,
    get_quorum_size,
};
use zkpot_model::Benchmark;

use crate::query::receive_until;
use crate::{Endpoint, LedgerReader, ReadError, RequestError};

/// How long a validator that is down or behind is retried, from its first failure.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The validators that wait for their upload usually fetch the rows from a peer first.
const MAX_CONCURRENT_UPLOAD_COUNT: usize = 3;
/// Validators queue for a slot in random order, each after a delay of up to this duration.
const MAX_QUEUE_JITTER: Duration = Duration::from_millis(50);
/// After an upload, peers get this long, plus its duration, before the next upload starts.
const PEER_FETCH_DELAY: Duration = Duration::from_secs(1);
/// An upload first gets this long, plus its duration at [`MIN_UPLOAD_BYTES_PER_SECOND`].
const BASE_UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_UPLOAD_BYTES_PER_SECOND: f64 = 10e6;
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long uploads continue after a quorum has the rows. The rest fetch them from their peers.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(250);

/// Why a benchmark was not released.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ReleaseError {
    #[error("benchmark {0} is not in the schedule; nothing was sent")]
    NotScheduled(BenchmarkDigest),
    #[error(
        "the curator's key is {expected}, but the configured key is {actual}; nothing was sent"
    )]
    WrongCurator { expected: PublicKey, actual: PublicKey },
    #[error(
        "the benchmark has feature schema {actual}, but the consortium uses {expected}; nothing was \
         sent. Create it with --schema-from, and schedule its new digest"
    )]
    WrongSchema { expected: Digest, actual: Digest },
    #[error("the benchmark is scheduled as a holdout, but is not salted; nothing was sent")]
    NotSalted,
    #[error(
        "release_too_early: cut-off round {cutoff_round} is not final, the latest final round is \
         {final_round}; nothing was sent"
    )]
    TooEarly { cutoff_round: Round, final_round: Round },
    #[error(
        "{actual} validators stored the rows, expected {expected}; release them again: {cause}"
    )]
    NoQuorum { expected: usize, actual: usize, cause: RequestError },
    #[error(transparent)]
    Read(#[from] ReadError),
}

/// A successful release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReleaseReport {
    /// The benchmark's entry in the schedule.
    pub scheduled: ScheduledBenchmark,
    /// The validators that confirmed storing it; at least a quorum.
    pub stored_count: usize,
    /// The number of all validators.
    pub validator_count: usize,
}

/// Returns the entry of `digest` in the newest known schedule.
pub fn find_scheduled_benchmark(
    reader: &LedgerReader,
    digest: BenchmarkDigest,
) -> Result<ScheduledBenchmark, ReleaseError> {
    let chain = reader.get_chain();
    let scheduled = chain.get_newest().schedule.iter().find(|entry| entry.digest == digest);
    scheduled.copied().ok_or(ReleaseError::NotScheduled(digest))
}

/// Uploads a scheduled benchmark, and returns once a quorum has stored it.
///
/// A faulty validator would pass the rows on, so no byte of a holdout benchmark is sent before
/// a certificate shows its cut-off round to be final.
pub async fn release_benchmark(
    reader: &LedgerReader,
    curator: &dyn Signer,
    benchmark: &Benchmark,
) -> Result<ReleaseReport, ReleaseError> {
    let scheduled = check_release(reader, curator, benchmark).await?;
    upload_benchmark(reader, curator, benchmark, scheduled).await
}

/// Returns the entry of `benchmark` in the schedule, if `curator` may upload it now.
pub async fn check_release(
    reader: &LedgerReader,
    curator: &dyn Signer,
    benchmark: &Benchmark,
) -> Result<ScheduledBenchmark, ReleaseError> {
    let final_round = reader.fetch_final_round().await?.require_confirmation()?.value;
    let digest = BenchmarkDigest(benchmark.get_digest());
    let scheduled = find_scheduled_benchmark(reader, digest)?;
    let expected = reader.get_chain().get_newest().get_benchmark_schema(&scheduled);
    let actual = Digest(benchmark.get_schema().get_digest());
    if actual != expected {
        return Err(ReleaseError::WrongSchema { expected, actual });
    }
    if let Evaluation::Holdout { cutoff_round, curator: expected } = scheduled.evaluation {
        let actual = curator.get_public_key();
        if actual != expected {
            return Err(ReleaseError::WrongCurator { expected, actual });
        }
        if !benchmark.is_salted() {
            return Err(ReleaseError::NotSalted);
        }
        if final_round < cutoff_round {
            return Err(ReleaseError::TooEarly { cutoff_round, final_round });
        }
    }
    Ok(scheduled)
}

/// Uploads the rows of `scheduled` without any check, and returns once a quorum has stored them.
/// The caller has verified that the cut-off round of a holdout is final.
pub async fn upload_benchmark(
    reader: &LedgerReader,
    curator: &dyn Signer,
    benchmark: &Benchmark,
    scheduled: ScheduledBenchmark,
) -> Result<ReleaseReport, ReleaseError> {
    let digest = scheduled.digest;
    let chain_id = reader.get_chain().get_newest().chain_id;
    let signature = curator.sign_digest(&BenchmarkRelease::compute_digest(chain_id, digest));
    let release = BenchmarkRelease { signature: Some(signature) };
    let (endpoints, file) = (reader.get_endpoints(), Bytes::from(benchmark.encode_file()));
    let (slots, timeout_factor) = (Semaphore::new(MAX_CONCURRENT_UPLOAD_COUNT), AtomicU32::new(1));
    let (validator_count, expected) = (endpoints.len(), get_quorum_size(endpoints.len()));
    let upload = Upload {
        digest,
        release,
        file,
        slots,
        turn_count: AtomicUsize::new(0),
        next_start_time: watch::Sender::new(Instant::now()),
        timeout_factor,
        missing_answer_count: watch::Sender::new(expected),
    };
    let mut uploads: FuturesUnordered<_> =
        endpoints.iter().map(|endpoint| upload.supply_validator(endpoint)).collect();
    let (mut stored_count, mut failure_count, mut end_time) = (0, 0, None);
    while let Some(result) = receive_until(&mut uploads, end_time).await {
        stored_count += usize::from(result.is_ok());
        failure_count += usize::from(result.is_err());
        if let Some(cause) = result.err().filter(|_| failure_count > validator_count - expected) {
            return Err(ReleaseError::NoQuorum { expected, actual: stored_count, cause });
        }
        if stored_count >= expected {
            end_time.get_or_insert_with(|| Instant::now() + STRAGGLER_TIMEOUT);
        }
    }
    Ok(ReleaseReport { scheduled, stored_count, validator_count })
}

/// The distribution of one file.
struct Upload {
    digest: BenchmarkDigest,
    release: BenchmarkRelease,
    file: Bytes,
    slots: Semaphore,
    /// How often a slot was taken. The first upload of each slot does not wait for `next_start_time`.
    turn_count: AtomicUsize,
    next_start_time: watch::Sender<Instant>,
    /// Doubles whenever uploads time out, because the sender's own link may be the slow one.
    timeout_factor: AtomicU32,
    /// How many more validators must say whether they have the file, until a quorum has.
    missing_answer_count: watch::Sender<usize>,
}

impl Upload {
    /// Returns once `endpoint` has stored the file, from this client or from a peer.
    async fn supply_validator(&self, endpoint: &Endpoint) -> Result<(), RequestError> {
        // A validator that does not answer gets no slot.
        let is_stored = self.is_stored(endpoint).await?;
        self.missing_answer_count.send_modify(|count| *count = count.saturating_sub(1));
        if is_stored {
            return Ok(());
        }
        // Most of a quorum is correct, but faulty validators could be the first to answer.
        let mut receiver = self.missing_answer_count.subscribe();
        drop(timeout(BASE_UPLOAD_TIMEOUT, receiver.wait_for(|count| *count == 0)).await);
        sleep(MAX_QUEUE_JITTER.mul_f64(rand::random())).await;
        loop {
            let slot = tokio::select! {
                biased;
                slot = self.slots.acquire() => slot,
                result = self.wait_until_stored(endpoint) => return result,
            };
            let start_time = *self.next_start_time.borrow();
            let turn_index = self.turn_count.fetch_add(1, Ordering::Relaxed);
            if turn_index >= MAX_CONCURRENT_UPLOAD_COUNT && start_time > Instant::now() {
                tokio::select! {
                    () = sleep_until(start_time) => {}
                    result = self.wait_until_stored(endpoint) => return result,
                }
            }
            let (start_time, factor) =
                (Instant::now(), self.timeout_factor.load(Ordering::Relaxed));
            let transfer_time =
                Duration::from_secs_f64(self.file.len() as f64 / MIN_UPLOAD_BYTES_PER_SECOND);
            let send_file = async {
                if !self.is_stored(endpoint).await? {
                    self.send_body(endpoint, &self.file).await?;
                    let delay = PEER_FETCH_DELAY + start_time.elapsed();
                    self.next_start_time.send_replace(Instant::now() + delay);
                }
                Ok(())
            };
            if let Ok(result) =
                timeout((BASE_UPLOAD_TIMEOUT + transfer_time) * factor, send_file).await
            {
                return result;
            }
            self.timeout_factor.fetch_max(factor * 2, Ordering::Relaxed);
            drop(slot);
        }
    }

    async fn wait_until_stored(&self, endpoint: &Endpoint) -> Result<(), RequestError> {
        let start_time = Instant::now();
        loop {
            sleep((start_time.elapsed() / 4).clamp(RETRY_DELAY, MAX_POLL_INTERVAL)).await;
            if self.is_stored(endpoint).await? {
                return Ok(());
            }
        }
    }

    /// A validator that has the file confirms an upload without reading its body.
    async fn is_stored(&self, endpoint: &Endpoint) -> Result<bool, RequestError> {
        match self.send_body(endpoint, &Bytes::new()).await {
            Err(error) if error.get_code() == Some(ErrorCode::MalformedRequest) => Ok(false),
            result => result.map(|()| true),
        }
    }

    async fn send_body(&self, endpoint: &Endpoint, body: &Bytes) -> Result<(), RequestError> {
        use ErrorCode::{Overloaded, Recovering, ReleaseTooEarly};
        let mut first_failure_time = None;
        loop {
            let result = endpoint.store_benchmark(self.digest, self.release, body.clone()).await;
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
}
