//! Checks a scheduled holdout before its release. Its digest is fixed, so no row can be left out.

use std::collections::BTreeSet;
use std::slice;

use zkpot_client::Session;
use zkpot_ledger::{Round, ScheduledBenchmark};
use zkpot_model::Benchmark;

use crate::ledger_scan::LedgerScan;
use crate::{CuratorError, open_history};

/// Distinct transactions can have equal features.
const MAX_COINCIDING_PERCENT: usize = 1;

/// Fails if banks know more rows of `holdout` than chance explains. Benchmarks that only rounds before
/// `first_compared_round` name are not downloaded.
///
/// With `release`, its entry in the schedule, the caller is about to upload the rows. The history then
/// keeps them, and lets only that release be repeated.
pub async fn check_scheduled_holdout(
    session: &Session,
    holdout: &Benchmark,
    release: Option<ScheduledBenchmark>,
    first_compared_round: Round,
) -> Result<(), CuratorError> {
    let (client, state_directory) = (session.get_client(), session.get_state_path(""));
    let chain_id = client.get_chain().get_newest().chain_id;
    {
        let history = open_history(&state_directory)?;
        if release.is_some_and(|entry| history.has_scheduled_release(chain_id, entry)) {
            return Ok(history.exclude_benchmarks(slice::from_ref(holdout))?);
        }
        history.insert_schema(holdout.get_schema())?;
    }
    let latest = client.fetch_latest_header().await?.require_quorum()?.value;
    let scan = LedgerScan {
        session,
        first_round: first_compared_round,
        known_digests: BTreeSet::new(),
        own_digests: BTreeSet::from([holdout.get_digest().into()]),
    };
    scan.update_history(latest.as_ref().map(|latest| &latest.header), Round::MAX).await?;

    let history = open_history(&state_directory)?;
    let row_count = holdout.get_row_count();
    let known_count = history.find_known_rows(holdout)?.into_iter().filter(|flag| *flag).count();
    let max_count =
        row_count * MAX_COINCIDING_PERCENT / 100 + 2 * history.count_chance_matches(holdout)?;
    if known_count > max_count {
        let cause = format!("{known_count} of its {row_count} rows were in earlier benchmarks");
        return Err(CuratorError::KnownRows(cause));
    }
    if let Some(cause) = history.find_benchmark_of_other_schema(holdout)? {
        return Err(CuratorError::KnownRows(cause));
    }
    if let Some(entry) = release {
        history.insert_scheduled_release(chain_id, entry)?;
        history.exclude_benchmarks(slice::from_ref(holdout))?;
    }
    Ok(())
}
