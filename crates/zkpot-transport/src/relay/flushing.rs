//! Decides when the queued pieces are written. A packet costs both kernels far more than its bytes do.
//! See `journal/burst-sharing.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;
use zkpot_consensus::TokenBucket;

use crate::Context;

/// With idle cores, all relay connections together are written at most 3,000 times a second.
const WRITE_COST: Duration = Duration::from_micros(333);
/// After a pause, this many flushes may follow each other at once.
const MAX_FLUSH_BURST: u32 = 4;
/// With few peers, a higher rate of flushes would gain less time than it costs packets.
const MIN_FLUSH_COST: Duration = Duration::from_millis(10);
/// While the validator is backlogged, the time between two flushes is this much for each peer.
const BACKLOG_INTERVAL_PER_PEER: Duration = Duration::from_millis(1);

/// Writes each piece at once, up to a rate. A backlogged validator needs its cores for the verdicts that its
/// receipts wait for anyway, and writes less often.
pub(crate) async fn repeat_flushes(context: Arc<Context>) {
    let mut schedule = FlushSchedule::default();
    loop {
        context.piece_queued.notified().await;
        let (now, peer_count) = ((context.get_timestamp)(), context.peers.read().len());
        let delay = match context.is_backlogged.load(Ordering::Relaxed) {
            true => compute_backlog_delay(peer_count, now.wall_ms),
            false => schedule.compute_delay(now.monotonic),
        };
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let peers = context.peers.read();
        let write_count = peers.values().filter(|peer| peer.piece_queue.request_write()).count();
        schedule.record_flush(write_count, context.get_monotonic_time());
    }
}

/// Returns the time until the next multiple of the interval on the wall clock. All validators then write
/// together, so even the last of k pieces waits half an interval on average.
fn compute_backlog_delay(peer_count: usize, wall_ms: u64) -> Duration {
    let interval = (BACKLOG_INTERVAL_PER_PEER * peer_count as u32).max(2 * MIN_FLUSH_COST);
    let interval_ms = interval.as_millis() as u64;
    Duration::from_millis(interval_ms - wall_ms % interval_ms)
}

/// Limits the rate of writes.
#[derive(Default)]
struct FlushSchedule {
    bucket: TokenBucket,
    last_cost: Duration,
}

impl FlushSchedule {
    /// Returns the time until the bucket holds the cost of another flush like the last one.
    fn compute_delay(&self, now: Duration) -> Duration {
        self.bucket.get_deficit(now).saturating_sub(self.last_cost * (MAX_FLUSH_BURST - 1))
    }

    fn record_flush(&mut self, write_count: usize, now: Duration) {
        if write_count > 0 {
            self.last_cost = (WRITE_COST * write_count as u32).max(MIN_FLUSH_COST);
            self.bucket.charge_cost(self.last_cost, self.last_cost * MAX_FLUSH_BURST, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of flushes to 66 peers, and the longest wait of a piece that is queued at one of `times_ms`.
    fn run_schedule(times_ms: impl Iterator<Item = u64>) -> (usize, Duration) {
        let (mut schedule, mut flush_times) = (FlushSchedule::default(), Vec::<Duration>::new());
        let mut max_wait = Duration::ZERO;
        for now in times_ms.map(Duration::from_millis) {
            if flush_times.last().is_none_or(|last| *last < now) {
                let wait = schedule.compute_delay(now);
                schedule.record_flush(66, now + wait);
                flush_times.push(now + wait);
                max_wait = max_wait.max(wait);
            }
        }
        (flush_times.len(), max_wait)
    }

    #[test]
    fn the_batches_of_two_processors_leave_at_once() {
        let times_ms = (0..200).flat_map(|index| [50 * index, 50 * index + 1]);
        assert_eq!(run_schedule(times_ms), (400, Duration::ZERO));
    }

    #[test]
    fn a_relay_every_millisecond_causes_3000_writes_a_second() {
        let (flush_count, max_wait) = run_schedule(0..10_000);
        assert!((29_000..30_500).contains(&(66 * flush_count)), "{flush_count}");
        assert!(max_wait <= 66 * WRITE_COST, "{max_wait:?}");
    }

    #[test]
    fn backlogged_validators_flush_at_the_same_moments() {
        let delays = [1, 50, 98].map(|ms| compute_backlog_delay(99, 99_000 + ms).as_millis());
        assert_eq!(delays, [98, 49, 1]);
    }
}
