//! What the curator does during a run, and the banks' downloads.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use zkpot_api::BenchmarkRelease;
use zkpot_files::FileFormat;
use zkpot_history::{ReleaseEvent, TimeRange};
use zkpot_ledger::{
    ACTIVATION_DELAY, AnnouncedHoldout, Announcement, BenchmarkDigest, Body, Release, Round, Signer,
};
use zkpot_model::Benchmark;

use super::Session;
use crate::clock::{compute_interval_ms, get_duration_until, get_time_us};
use crate::workload::Holdout;

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The banks' downloads start within this time after the release.
const DOWNLOAD_SPREAD: Duration = Duration::from_secs(2);

/// Releases each holdout, and has every bank download it. Returns the times from the start of a
/// release until each bank held the rows. A bank that does not by the deadline is a failure.
pub async fn distribute_holdouts(session: &Arc<Session>) -> anyhow::Result<Vec<f64>> {
    let Some(settings) = session.scenario.workload.holdout else { return Ok(Vec::new()) };
    let distributions =
        session.scenario.holdouts.iter().map(|(&first_round, benchmark)| async move {
            let mut download_ms = Vec::new();
            let distribution = async {
                let start_us = release_holdout(session, settings, first_round, benchmark).await?;
                let digest = BenchmarkDigest(benchmark.get_digest());
                let mut downloads: JoinSet<_> = (0..session.scenario.workload.bank_count)
                    .map(|bank| download_benchmark(Arc::clone(session), bank, digest))
                    .collect();
                while let Some(end_us) = downloads.join_next().await {
                    download_ms.push(compute_interval_ms(start_us, end_us?));
                }
                anyhow::Ok(())
            };
            let deadline_us = session.get_round_time_us(first_round, 0.0);
            match timeout(get_duration_until(deadline_us), distribution).await {
                Ok(result) => result?,
                Err(_) => session.lock_history().failures.push(format!(
                    "only {} banks held the holdout rows of round {first_round} by its deadline",
                    download_ms.len()
                )),
            }
            anyhow::Ok(download_ms)
        });
    Ok(try_join_all(distributions).await?.concat())
}

/// Does all that the curator does for one holdout, and returns the time at which its upload began.
async fn release_holdout(
    session: &Session,
    settings @ Holdout { release_at, is_rolling, .. }: Holdout,
    first_round: Round,
    benchmark: &Benchmark,
) -> anyhow::Result<u64> {
    let (key, digest) = (&session.scenario.consortium.curator_key, benchmark.get_digest().into());
    let cutoff_round = first_round - settings.get_cutoff_distance();
    let release_round = cutoff_round + ACTIVATION_DELAY;
    if is_rolling {
        session.sleep_until(cutoff_round, release_at).await;
        let schema_digest = session.genesis.schema_digest;
        let body = Body::Announcement(Announcement { digest, schema_digest, sequence_number: 0 });
        session.send_governance(key, cutoff_round, "announcement", body).await?;
    }
    session.sleep_until(cutoff_round, -session.scenario.workload.round_seconds / 2.0).await;
    release_too_early(session, benchmark).await;

    session.sleep_until(release_round, release_at).await;
    let (start_us, client) = (get_time_us(), session.create_client(key));
    let curator = key.get_public_key();
    let holdout =
        AnnouncedHoldout { digest, curator, cutoff_round, first_round: Some(first_round) };
    while client.wait_for_round(cutoff_round).await.is_err()
        || client.upload_benchmark(key, benchmark, holdout.to_scheduled()).await.is_err()
    {
        sleep(RETRY_DELAY).await;
    }
    if is_rolling {
        let body = Body::Release(Release { digest });
        session.send_governance(key, release_round, "release", body).await?;
    }
    Ok(start_us)
}

/// Uploads without the client's own check, to see that a validator refuses rows before the cut-off.
async fn release_too_early(session: &Session, benchmark: &Benchmark) {
    let curator_key = &session.scenario.consortium.curator_key;
    let digest = BenchmarkDigest(benchmark.get_digest());
    let message = BenchmarkRelease::compute_digest(session.genesis.chain_id, digest);
    let release = BenchmarkRelease { signature: Some(curator_key.sign_digest(&message)) };
    let endpoint = session.create_client(curator_key).get_endpoint(&session.validators[0]);
    let start_us = get_time_us();
    if endpoint.store_benchmark(digest, release, benchmark.encode_file().into()).await.is_ok() {
        let time = TimeRange { start_us, end_us: get_time_us() };
        session.lock_history().releases.push(ReleaseEvent { digest, time });
    }
}

/// Returns the time at which `bank` held the verified rows.
async fn download_benchmark(session: Arc<Session>, bank: usize, digest: BenchmarkDigest) -> u64 {
    let scenario = &session.scenario;
    sleep(DOWNLOAD_SPREAD.mul_f64(bank as f64 / scenario.workload.bank_count as f64)).await;
    loop {
        let generation = scenario.get_key_generation(bank, session.auditor.get_open_round());
        let client = session.create_client(&scenario.get_bank_key(bank, generation));
        if client.fetch_benchmark(digest).await.is_ok() {
            return get_time_us();
        }
        sleep(RETRY_DELAY).await;
    }
}
