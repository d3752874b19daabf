//! Publishing a scheduled benchmark's rows.

mod distribution;
mod supervision;

use zkpot_api::BenchmarkRelease;
use zkpot_files::FileFormat;
use zkpot_ledger::{
    BenchmarkDigest, Digest, Evaluation, PublicKey, Round, ScheduledBenchmark, Signer,
};
use zkpot_model::Benchmark;

use self::distribution::distribute_file;
use crate::{LedgerReader, ReadError, RequestError};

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
    let endpoints = reader.get_endpoints();
    let stored_count =
        distribute_file(&endpoints, digest, release, benchmark.encode_file()).await?;
    Ok(ReleaseReport { scheduled, stored_count, validator_count: endpoints.len() })
}
