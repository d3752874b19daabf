//! Random delays that spread all banks' requests over time. See `journal/downloads.md`.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use zkpot_api::DownloadSize;
use zkpot_ledger::{BenchmarkDigest, Configuration, Round};

use crate::{Endpoint, LedgerReader, ReadError, get_time_ms};

/// The mean time between the starts of two banks in a round.
const START_INTERVAL_MS: u64 = 5;
/// All banks start within this fraction of a round.
const START_WINDOW_DIVISOR: u64 = 4;
/// The rate at which a validator with the default `uplink_mbit_s` sends downloads.
const DOWNLOAD_BYTES_PER_SECOND: f64 = 100e6;

/// Waits until a bank should start its work in the open round.
///
/// The time is random, so that all banks' requests do not arrive while the validators finalize the
/// previous round.
pub async fn wait_for_start_time(reader: &LedgerReader) {
    let Some(closed_round) = reader.get_open_round().checked_sub(1) else { return };
    let configuration = reader.get_configuration(closed_round + 1);
    let window_ms = get_start_window(&configuration).as_millis() as u64;
    let start_ms =
        configuration.timing.get_deadline_ms(closed_round) + rand::random_range(0..=window_ms);
    sleep(Duration::from_millis(start_ms.saturating_sub(get_time_ms()))).await;
}

/// Waits until a bank should download the benchmark that `round`, the next one, starts to use.
/// Returns `None`, without that wait, if `round` starts to use none.
///
/// The time is random within the duration that the validators' uplinks need for all banks' downloads.
/// That is at most half of what is left until `round` opens, so that each has the second half to finish.
pub async fn wait_for_download_time(
    reader: &LedgerReader,
    round: Round,
) -> Result<Option<BenchmarkDigest>, ReadError> {
    let benchmark = reader.fetch_round_benchmark(round).await?.map(|b| b.scheduled);
    let Some(benchmark) = benchmark.filter(|b| b.first_round == round) else { return Ok(None) };
    let (configuration, start_time) = (reader.get_configuration(round), Instant::now());
    let opening_ms = configuration.timing.get_deadline_ms(round - 1);
    let max_window = Duration::from_millis(opening_ms.saturating_sub(get_time_ms()) / 2);
    // One draw serves both windows, so that the second wait includes the first.
    let fraction: f64 = rand::random();
    let get_time = |window: Duration| start_time + window.min(max_window).mul_f64(fraction);
    sleep_until(get_time(get_start_window(&configuration))).await;
    let fetch_size = |endpoint: Arc<Endpoint>| async move {
        endpoint.fetch_download_size(benchmark.digest).await
    };
    let validators = reader.get_validators();
    let query = validators.query_agreement(format!("benchmark {}", benchmark.digest), fetch_size);
    // The size is unknown before the rows are uploaded, and to validators of release 0.4.
    let window = match timeout_at(get_time(max_window), query).await {
        Ok(Ok(size)) => compute_download_window(&configuration, size),
        _ => max_window,
    };
    if get_time(window) > Instant::now() {
        reader.get_connections().close_idle_connections();
        sleep_until(get_time(window)).await;
    }
    Ok(Some(benchmark.digest))
}

fn get_start_window(configuration: &Configuration) -> Duration {
    let window_ms = (configuration.banks.len() as u64 * START_INTERVAL_MS)
        .min(configuration.timing.round_duration_ms / START_WINDOW_DIVISOR);
    Duration::from_millis(window_ms)
}

/// Returns the time in which all validators can send `size` to every bank.
fn compute_download_window(configuration: &Configuration, size: DownloadSize) -> Duration {
    let length = size.file_length.saturating_add(size.table_length) as f64;
    let bytes_per_second = DOWNLOAD_BYTES_PER_SECOND * configuration.validators.len() as f64;
    Duration::from_secs_f64(length * configuration.banks.len() as f64 / bytes_per_second)
}
