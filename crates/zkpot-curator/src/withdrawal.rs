//! Withdraws a holdout, unless the ledger shows a release that the state directory does not know.

use std::time::Duration;

use tokio::time::timeout;
use zkpot_client::{Client, ReadError, Session};
use zkpot_ledger::BenchmarkDigest;

use crate::{CuratorError, Event, open_history};

/// A withdrawal must also work during an outage, after which the curator would release the holdout.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);

/// Ensures that the holdout `name` is never released. Also returns whether a quorum confirmed that it
/// is unreleased, which a state directory from a backup cannot know.
pub async fn withdraw_holdout(
    session: &Session,
    name: &str,
) -> Result<(Event, bool), CuratorError> {
    let state_directory = session.get_state_path("");
    let history = open_history(&state_directory)?;
    let (digest, _) = history.find_pending(name)?;
    let is_exposed = history.is_exposed(digest)?;
    drop(history);
    let is_released =
        timeout(LEDGER_TIMEOUT, is_released(session.get_client(), digest, is_exposed)).await;
    let is_released = is_released.ok().and_then(Result::ok);
    if is_released == Some(true) {
        return Err(CuratorError::AlreadyReleased(name.to_owned()));
    }
    Ok((open_history(&state_directory)?.withdraw_holdout(name)?, is_released.is_some()))
}

async fn is_released(
    client: &Client,
    digest: BenchmarkDigest,
    is_exposed: bool,
) -> Result<bool, ReadError> {
    match client.fetch_holdout_queue().await?.find_holdout(digest) {
        Some(holdout) if holdout.first_round.is_some() => Ok(true),
        Some(_) if is_exposed => Ok(false),
        // Whoever has uploaded the rows may also have sent a release that is not final yet.
        _ => client.is_benchmark_stored(digest).await,
    }
}
