//! Timers that give a validator more time if this process is starved.
//!
//! An exchange takes several turns of the scheduler, and a timer only one. So a starved process would
//! otherwise time out, and repeat, requests whose answers only wait for the process itself.

use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

/// A timer that fires later than this shows starvation.
const MAX_NORMAL_LAG: Duration = Duration::from_millis(25);
/// About the turns that a handshake and a request take.
const TURN_COUNT: u32 = 10;
/// It bounds the effect of a suspended process.
const MAX_SLACK: Duration = Duration::from_secs(20);

/// Sleeps until `time`, and then for [`TURN_COUNT`] times as long as the task has waited to run.
pub(crate) async fn sleep_with_slack(time: Instant) {
    let due_time = time.max(Instant::now());
    sleep_until(time).await;
    let lag = due_time.elapsed();
    if lag > MAX_NORMAL_LAG {
        sleep(MAX_SLACK.min(lag * TURN_COUNT)).await;
    }
}

/// Returns the output of `future`, or `None` once `duration` and any slack have passed.
pub(crate) async fn timeout_with_slack<F: Future>(
    duration: Duration,
    future: F,
) -> Option<F::Output> {
    tokio::select! {
        biased;
        output = future => Some(output),
        () = sleep_with_slack(Instant::now() + duration) => None,
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_late_timer_extends_a_timeout() {
        for (stop_ms, expected_ms) in [(0, 1_000), (1_500, 6_500), (60_000, 80_000)] {
            let (start_time, never) = (Instant::now(), std::future::pending::<()>());
            let timeout = timeout_with_slack(Duration::from_secs(1), never);
            tokio::join!(biased; timeout, advance(Duration::from_millis(stop_ms)));
            assert_eq!(start_time.elapsed(), Duration::from_millis(expected_ms));
        }
    }
}
