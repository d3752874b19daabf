//! The calls that a bank's agent makes besides its submission.

use std::time::Duration;

use tokio::time::sleep;
use zkpot_client::Client;
use zkpot_ledger::{BenchmarkDigest, Header, Round};

use super::Session;

/// The agent repeats a failed step after this time.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Reads the result of a saved transaction, from its round's deadline on.
pub async fn read_result(client: &Client, header: &Header) -> anyhow::Result<()> {
    // The deadline opens the next round, so the agent also looks for a new configuration.
    let (_, entry) = tokio::join!(client.synchronize(), client.wait_for_result(header));
    anyhow::ensure!(entry?.is_some(), "the record lacks the transaction");
    Ok(())
}

/// Downloads the holdout of `first_round` when the agent would.
pub async fn download_holdout(
    session: &Session,
    client: &Client,
    first_round: Round,
    digest: BenchmarkDigest,
) -> anyhow::Result<()> {
    session.sleep_until(first_round - 2, 0.0).await;
    tokio::join!(client.synchronize(), client.wait_for_download_time(first_round)).1?;
    client.fetch_benchmark(digest).await?;
    Ok(())
}

/// Repeats `step` until it succeeds, as the agent does, and counts the failures.
pub async fn retry_step<F: Future<Output = anyhow::Result<()>>>(
    failure_count: &mut usize,
    step: impl Fn() -> F,
) {
    while step().await.is_err() {
        *failure_count += 1;
        sleep(RETRY_DELAY).await;
    }
}
