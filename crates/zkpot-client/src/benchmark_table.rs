//! Obtains the table of a benchmark that a proof of version 3 opens.
//!
//! A table is a function of the rows, and checking one costs about a tenth of computing it. So it
//! needs no certificate, and no validator can withhold it.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use zkpot_ledger::BenchmarkDigest;
use zkpot_model::Benchmark;
use zkpot_proof::{BenchmarkTable, TableError, TableKind};

use crate::tasks::spawn_blocking_task;
use crate::{Endpoint, LedgerReader, ReadError, RequestError};

/// The table of a smaller benchmark is computed in about one round trip.
const MIN_DOWNLOAD_CELL_COUNT: usize = 1 << 22;
/// Computing a table takes about this long with AVX2, so faulty validators at most double the time.
const DOWNLOAD_TIMEOUT_PER_CELL: Duration = Duration::from_nanos(100);
/// The silence after which another validator is asked.
const HEDGE_DELAY: Duration = Duration::from_secs(1);

/// Returns whether [`obtain_table`] asks the validators for the tables of `benchmark`.
pub fn is_table_downloaded(benchmark: &Benchmark) -> bool {
    benchmark.get_features().len() >= MIN_DOWNLOAD_CELL_COUNT
}

/// Returns the table of `kind`: from a validator of `reader` if that is faster, and otherwise computed.
/// It fails only if the benchmark's schema has no such table.
pub async fn obtain_table(
    reader: &LedgerReader,
    benchmark: &Arc<Benchmark>,
    kind: TableKind,
) -> Result<BenchmarkTable, TableError> {
    let cell_count = benchmark.get_features().len();
    if is_table_downloaded(benchmark) {
        let duration = HEDGE_DELAY + DOWNLOAD_TIMEOUT_PER_CELL.mul_f64(cell_count as f64);
        if let Ok(Ok(table)) = timeout(duration, download_table(reader, benchmark, kind)).await {
            return Ok(table);
        }
    }
    let benchmark = Arc::clone(benchmark);
    spawn_blocking_task(move || BenchmarkTable::compute(&benchmark, kind)).await
}

/// Returns the first validator's table of `kind` that commits to the rows of `benchmark`.
pub async fn download_table(
    reader: &LedgerReader,
    benchmark: &Arc<Benchmark>,
    kind: TableKind,
) -> Result<BenchmarkTable, ReadError> {
    let digest = BenchmarkDigest(benchmark.get_digest());
    // A check outlasts the hedge delay on the largest benchmarks, and the first one usually passes.
    let check_lock = &tokio::sync::Mutex::new(());
    let fetch = |endpoint: Arc<Endpoint>| async move {
        let (bytes, benchmark) = (endpoint.fetch_table(digest, kind).await?, Arc::clone(benchmark));
        let _guard = check_lock.lock().await;
        spawn_blocking_task(move || BenchmarkTable::decode(&benchmark, kind, &bytes))
            .await
            .map_err(RequestError::from_invalid)
    };
    let resource = format!("table {kind} of benchmark {digest}");
    reader.get_validators().query_any(resource, HEDGE_DELAY, fetch).await
}
