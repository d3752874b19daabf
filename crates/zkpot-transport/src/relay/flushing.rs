//! Decides when the queued pieces are written. A packet costs both kernels far more than its bytes do.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::Context;

/// Under load, all relay connections together are written this often in a second.
const WRITE_RATE: u64 = 2_000;
/// With few peers, a shorter interval would gain less time than it costs packets.
const MIN_INTERVAL_MS: u64 = 16;

/// Writes a piece at once if the whole validator was idle, and otherwise at the next multiple of the interval
/// on the wall clock. All validators then write together, so even the last of k pieces waits half an interval
/// on average.
pub(crate) async fn repeat_flushes(context: Arc<Context>) {
    let mut idle_time = Instant::now();
    loop {
        context.piece_queued.notified().await;
        let interval_ms = compute_interval_ms(context.peers.read().len());
        if Instant::now() < idle_time {
            let elapsed_ms = (context.get_timestamp)().wall_ms % interval_ms;
            sleep(Duration::from_millis(interval_ms - elapsed_ms)).await;
        }
        let peers = context.peers.read();
        if peers.values().filter(|peer| peer.piece_queue.request_write()).count() > 0 {
            idle_time = Instant::now() + Duration::from_millis(2 * interval_ms);
        }
    }
}

fn compute_interval_ms(peer_count: usize) -> u64 {
    MIN_INTERVAL_MS.max(1_000 * peer_count as u64 / WRITE_RATE)
}
