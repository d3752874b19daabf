//! Random delays that spread all banks' requests over time. See `journal/downloads.md`.

use std::time::Duration;

use tokio::time::sleep;
use zkpot_ledger::{BenchmarkDigest, Round};

use crate::{LedgerReader, ReadError, get_time_ms};

/// The mean time between the starts of two banks in a round.
const START_INTERVAL_MS: u64 = 5;
/// All banks start within this fraction of a round.
const START_WINDOW_DIVISOR: u64 = 4;

/// Waits until a bank should start its work in the open round.
///
/// The time is random, so that all banks' requests do not arrive while the validators finalize the
/// previous round.
pub async fn wait_for_start_time(reader: &LedgerReader) {
    let Some(closed_round) = reader.get_open_round().checked_sub(1) else { return };
    let configuration = reader.get_configuration(closed_round + 1);
    let window_ms = (configuration.banks.len() as u64 * START_INTERVAL_MS)
        .min(configuration.timing.round_duration_ms / START_WINDOW_DIVISOR);
    let start_ms =
        configuration.timing.get_deadline_ms(closed_round) + rand::random_range(0..=window_ms);
    sleep(Duration::from_millis(start_ms.saturating_sub(get_time_ms()))).await;
}

/// Waits until a bank should download the benchmark that `round`, the next one, starts to use.
/// Returns `None`, without that wait, if `round` starts to use none.
///
/// The time is random within the first half of what is left until `round` opens, so that all
/// banks' downloads are spread out, and each has the second half to finish.
pub async fn wait_for_download_time(
    reader: &LedgerReader,
    round: Round,
) -> Result<Option<BenchmarkDigest>, ReadError> {
    let benchmark = reader.fetch_round_benchmark(round).await?.map(|b| b.scheduled);
    let Some(benchmark) = benchmark.filter(|b| b.first_round == round) else { return Ok(None) };
    let opening_ms = reader.get_configuration(round).timing.get_deadline_ms(round - 1);
    let delay_ms = rand::random_range(0..=opening_ms.saturating_sub(get_time_ms()) / 2);
    sleep(Duration::from_millis(delay_ms)).await;
    Ok(Some(benchmark.digest))
}
