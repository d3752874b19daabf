//! The steps that an agent takes once for all its banks.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use zkpot_client::{
    ReadError, SessionError, get_time_ms, wait_for_download_time, wait_for_start_time,
};
use zkpot_files::FileFormat;
use zkpot_ledger::{ACTIVATION_DELAY, Round};
use zkpot_model::Benchmark;

use super::state::{AgentState, STEP_INTERVAL};
use crate::BankError;
use crate::round_choice::compute_remaining_time;
use crate::shared::SharedState;

/// While the ledger is stalled, the agent synchronizes at this interval.
const RECORD_TIMEOUT: Duration = Duration::from_secs(10);
/// With less time until a round opens, a failed download of its benchmark is left to that round.
const MIN_PREFETCH_INTERVAL_MS: u64 = 2_000;
/// The least time between two reads of the available memory.
const MIN_MEMORY_INTERVAL: Duration = Duration::from_millis(100);

/// Learns the configuration changes. `round` is synchronized once a quorum has answered after the last
/// record that can change it was final. The round's registrations, submissions and download wait only for
/// the first attempt, and only a later one waits for that record.
pub(super) async fn synchronize_configuration(
    state: Arc<AgentState>,
    round: Round,
) -> Result<(), BankError> {
    let (reader, record_round) = (state.get_reader(), round.saturating_sub(ACTIVATION_DELAY));
    let is_repeated = state.get_progress().attempted_round == round;
    wait_for_start_time(reader).await;
    let is_final = || {
        record_round < reader.get_chain().get_trusted().activation_round
            || reader.is_known_final(record_round)
    };
    if is_repeated && !is_final() {
        let _ = timeout(RECORD_TIMEOUT, reader.wait_for_round(record_round)).await;
    }
    let was_final = is_final();
    let open_connections =
        || state.session.get_submitter().open_connections(state.session.get_next_round());
    // During a later attempt, the round's submission may hold the connections.
    if !is_repeated {
        open_connections();
    }
    let mut tried_key = state.identities.get_selected().map(|(_, key)| key);
    let read = loop {
        match (state.session.synchronize().await, tried_key) {
            (Err(SessionError::Read(ReadError::Denied(_))), Some(key)) => {
                // The stored configuration may still list the key, because it is also denied the change.
                state.identities.add_refused_key(key);
                state.identities.select_key()?;
                tried_key = state.identities.get_unrefused_key();
                tried_key.ok_or_else(|| {
                    BankError::from_unusable_key(&reader.get_configuration(round), key, round)
                })?;
            }
            (read, _) => break read?,
        }
    };
    state.identities.end_search();
    if state.shared.is_processor {
        // The answer may have changed the validators, or shown that another key is better.
        state.identities.select_key()?;
        open_connections();
    }
    if read.has_quorum() {
        let mut progress = state.lock_progress();
        progress.answered_round = round;
        if was_final {
            progress.synchronized_round = round;
        }
    }
    Ok(())
}

/// Waits until the benchmark of `round` fits beside the open round's proofs. Returns false if `round` is about
/// to open first. It then loads its own benchmark, after it has dropped the earlier ones.
async fn wait_for_memory(state: &AgentState, round: Round) -> bool {
    let SharedState { benchmarks, proofs, .. } = &*state.shared;
    // The rows of the open round tell how large the next ones will be. That round may need none.
    let unknown_time = Instant::now() + compute_remaining_time(state.get_reader(), round - 1) / 8;
    loop {
        let fits = match benchmarks.find_max_length() {
            Some(length) => proofs.has_memory_for_benchmark(length),
            None => {
                proofs.has_memory_for_benchmark(Benchmark::MAX_LENGTH)
                    || round == 1
                    || (!benchmarks.is_loading() && Instant::now() >= unknown_time)
            }
        };
        let remaining = compute_remaining_time(state.get_reader(), round - 1);
        if fits || remaining <= MIN_MEMORY_INTERVAL {
            return fits;
        }
        sleep((remaining / 8).clamp(MIN_MEMORY_INTERVAL, STEP_INTERVAL)).await;
    }
}

/// Downloads the benchmark that `round`, the next one, starts to use, at a random time.
pub(super) async fn prefetch_benchmark(
    state: Arc<AgentState>,
    round: Round,
) -> Result<(), BankError> {
    let (reader, benchmarks) = (state.get_reader(), &state.shared.benchmarks);
    let mut download_time = None;
    if let Some(digest) = wait_for_download_time(reader, round).await? {
        benchmarks.remove_unused(digest, round.saturating_sub(2));
        if !wait_for_memory(&state, round).await {
            return Ok(());
        }
        loop {
            let start_time = Instant::now();
            let result = benchmarks.load_benchmark(&state.session, digest, Some(round)).await;
            *download_time.get_or_insert_default() += start_time.elapsed();
            let opening_ms = reader.get_configuration(round).timing.get_deadline_ms(round - 1);
            let remaining_ms = opening_ms.saturating_sub(get_time_ms());
            match result {
                // The rows of a scheduled benchmark may be released as late as its first round.
                Err(SessionError::Read(_)) if remaining_ms < MIN_PREFETCH_INTERVAL_MS => break,
                Err(SessionError::Read(_)) => sleep(Duration::from_millis(remaining_ms / 2)).await,
                result => break result.map(drop)?,
            }
        }
    }
    reader.get_connections().close_idle_connections();
    let mut progress = state.lock_progress();
    (progress.prefetched_round, progress.download_time) = (round, download_time);
    Ok(())
}
