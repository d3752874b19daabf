//! How long a final read waits for a validator that is still fetching the proofs that it missed.

use std::time::Duration;

use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Backfill keeps the verifiers busy at any round trip, so it needs at most one core's time for each
/// transaction. This is the estimate for a proof of weight 1.
const MAX_TIME_PER_TRANSACTION: Duration = Duration::from_millis(18);
const VERIFIED_PROOFS_METRIC: &str = "zkpot_verification_seconds_count";
const BACKFILLED_ROUND_METRIC: &str = "zkpot_backfilled_round";

/// A timeout that restarts whenever the validator's backfill advances. A validator that has lost a
/// proof stops advancing, or has finished, and so times out as early as without this.
pub struct BackfillTimeout {
    timeout: Duration,
    end_time: Instant,
    /// No progress moves `end_time` beyond this.
    max_end_time: Instant,
    /// The validator's backfilled round, and the proofs that it has verified.
    progress: Option<(u64, u64)>,
    last_round: u64,
    /// The further steps that count, so that endless verifications extend nothing.
    remaining_step_count: u64,
}

impl BackfillTimeout {
    /// The ledger has `transaction_count` transactions up to `last_round`.
    pub fn new(timeout: Duration, last_round: u64, transaction_count: usize) -> Self {
        let remaining_step_count = last_round + transaction_count as u64;
        Self {
            timeout,
            end_time: Instant::now() + timeout,
            max_end_time: Instant::now()
                + timeout
                + MAX_TIME_PER_TRANSACTION.mul_f64(transaction_count as f64),
            progress: None,
            last_round,
            remaining_step_count,
        }
    }

    /// Repeats `read` until it succeeds or the timeout ends. `fetch_metrics` returns the validator's.
    pub async fn retry_read<T, E, R, M>(
        &mut self,
        read: impl Fn() -> R,
        fetch_metrics: impl Fn() -> M,
    ) -> Option<T>
    where
        R: Future<Output = Result<T, E>>,
        M: Future<Output = Result<String, E>>,
    {
        loop {
            if let Ok(value) = read().await {
                return Some(value);
            }
            self.record_progress(&fetch_metrics().await.unwrap_or_default());
            if Instant::now() >= self.end_time {
                return None;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn record_progress(&mut self, metrics: &str) {
        let find_value = |name: &str| {
            metrics
                .lines()
                .find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
        };
        let Some(progress @ (round, proof_count)) =
            find_value(BACKFILLED_ROUND_METRIC).zip(find_value(VERIFIED_PROOFS_METRIC))
        else {
            return;
        };
        let (previous_round, previous_count) = self.progress.replace(progress).unwrap_or(progress);
        let step_count =
            round.saturating_sub(previous_round) + proof_count.saturating_sub(previous_count);
        if step_count > 0 && self.remaining_step_count > 0 && previous_round < self.last_round {
            self.remaining_step_count = self.remaining_step_count.saturating_sub(step_count);
            self.end_time = self.max_end_time.min(Instant::now() + self.timeout);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    /// Reads from a validator that verifies 100 of 12,000 proofs a second until `stop_seconds`, and serves
    /// the proof from `serve_seconds` on. Returns whether it got the proof, and after how many seconds.
    async fn read_proof(
        backfilled_round: u64,
        stop_seconds: u64,
        serve_seconds: u64,
    ) -> (bool, u64) {
        let start_time = Instant::now();
        let get_seconds = || start_time.elapsed().as_secs();
        let read = || ready(if get_seconds() >= serve_seconds { Ok(()) } else { Err(()) });
        let fetch_metrics = || {
            let count = 100 * get_seconds().min(stop_seconds);
            ready(Ok(format!(
                "{BACKFILLED_ROUND_METRIC} {backfilled_round}\n{VERIFIED_PROOFS_METRIC} {count}\n"
            )))
        };
        let mut timeout = BackfillTimeout::new(Duration::from_secs(30), 1, 12_000);
        (timeout.retry_read(read, fetch_metrics).await.is_some(), get_seconds())
    }

    #[tokio::test(start_paused = true)]
    async fn reports_a_backfill_that_is_slower_than_one_core() {
        let start_time = Instant::now();
        let fetch_metrics = || {
            let count = start_time.elapsed().as_secs();
            ready(Ok(format!("{BACKFILLED_ROUND_METRIC} 0\n{VERIFIED_PROOFS_METRIC} {count}\n")))
        };
        let mut timeout = BackfillTimeout::new(Duration::from_secs(30), 1, 12_000);
        assert_eq!(timeout.retry_read(|| ready(Err::<(), _>(())), fetch_metrics).await, None);
        assert_eq!(start_time.elapsed().as_secs(), 246);
    }

    #[tokio::test(start_paused = true)]
    async fn waits_for_a_slow_backfill() {
        assert_eq!(read_proof(0, 120, 120).await, (true, 120));
    }

    #[tokio::test(start_paused = true)]
    async fn reports_a_lost_proof_once_the_backfill_has_stopped_finished_or_exceeded_the_ledger() {
        assert_eq!(read_proof(0, 0, u64::MAX).await, (false, 30));
        assert_eq!(read_proof(0, 50, u64::MAX).await, (false, 80));
        assert_eq!(read_proof(1, u64::MAX, u64::MAX).await, (false, 30));
        assert_eq!(read_proof(0, u64::MAX, u64::MAX).await, (false, 151));
    }
}
