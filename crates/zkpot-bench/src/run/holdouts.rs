//! What the curator does during a run.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use tokio::time::{sleep, timeout};
use zkpot_api::BenchmarkRelease;
use zkpot_client::upload_benchmark;
use zkpot_files::FileFormat;
use zkpot_history::{ReleaseEvent, TimeRange};
use zkpot_ledger::{
    ACTIVATION_DELAY, AnnouncedHoldout, Announcement, BenchmarkDigest, Body, Release, Round, Signer,
};
use zkpot_model::Benchmark;

use super::Session;
use crate::clock::{get_duration_until, get_time_us};
use crate::workload::Holdout;

const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Releases each holdout. One that is not released by its first round's deadline is a failure.
pub async fn release_holdouts(session: &Session) -> anyhow::Result<()> {
    let Some(settings) = session.scenario.workload.holdout else { return Ok(()) };
    let releases = session.scenario.holdouts.iter().map(|(&first_round, benchmark)| async move {
        let duration = get_duration_until(session.get_round_time_us(first_round, 0.0));
        let release = release_holdout(session, settings, first_round, benchmark);
        timeout(duration, release).await.unwrap_or_else(|_| {
            let failure = format!("the holdout of round {first_round} was not released in time");
            session.lock_history().failures.push(failure);
            Ok(())
        })
    });
    try_join_all(releases).await.map(drop)
}

/// Does all that the curator does for one holdout.
async fn release_holdout(
    session: &Session,
    settings @ Holdout { release_at, is_rolling, .. }: Holdout,
    first_round: Round,
    benchmark: &Benchmark,
) -> anyhow::Result<()> {
    let (key, digest) = (&session.scenario.consortium.curator_key, benchmark.get_digest().into());
    let cutoff_round = first_round - settings.get_cutoff_distance();
    let release_round = cutoff_round + ACTIVATION_DELAY;
    if is_rolling {
        let earliest = settings.lead_seconds.map_or(release_at, |seconds| -seconds);
        session.sleep_until(cutoff_round, release_at.max(earliest)).await;
        let schema_digest = session.genesis.schema_digest;
        let body = Body::Announcement(Announcement { digest, schema_digest, sequence_number: 0 });
        session.send_governance(key, cutoff_round, "announcement", body).await?;
    }
    let round_seconds = session.scenario.workload.round_seconds;
    session.sleep_until(cutoff_round, -settings.lead_seconds.unwrap_or(round_seconds) / 2.0).await;
    release_too_early(session, benchmark).await;

    session.sleep_until(release_round, release_at).await;
    let client = session.create_client(None, key);
    let (curator, start_time) = (key.get_public_key(), Instant::now());
    let holdout =
        AnnouncedHoldout { digest, curator, cutoff_round, first_round: Some(first_round) };
    while client.get_reader().wait_for_round(cutoff_round).await.is_err()
        || upload_benchmark(client.get_reader(), key, benchmark, holdout.to_scheduled())
            .await
            .is_err()
    {
        sleep(RETRY_DELAY).await;
    }
    let seconds = start_time.elapsed().as_secs_f64();
    eprintln!("a quorum stored the holdout of round {first_round} after {seconds:.1} s");
    if is_rolling {
        let body = Body::Release(Release { digest });
        session.send_governance(key, release_round, "release", body).await?;
    }
    Ok(())
}

/// Uploads without the client's own check, to see that a validator refuses rows before the cut-off.
async fn release_too_early(session: &Session, benchmark: &Benchmark) {
    let curator_key = &session.scenario.consortium.curator_key;
    let digest = BenchmarkDigest(benchmark.get_digest());
    let message = BenchmarkRelease::compute_digest(session.genesis.chain_id, digest);
    let release = BenchmarkRelease { signature: Some(curator_key.sign_digest(&message)) };
    let endpoint = session
        .create_client(None, curator_key)
        .get_reader()
        .get_connections()
        .get_endpoint(&session.validators[0]);
    let start_us = get_time_us();
    if endpoint.store_benchmark(digest, release, benchmark.encode_file().into()).await.is_ok() {
        let time = TimeRange { start_us, end_us: get_time_us() };
        session.lock_history().releases.push(ReleaseEvent { digest, time });
    }
}
