//! The burst of `zkpot-client`'s download tests, with the validators' `Fetcher` as each bank's scheduler.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::future::pending;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until};
use zkpot_consensus::fetcher::{FetchQueue, FetchTiming, Fetcher, SourceLimits};
use zkpot_ledger::PublicKey;

const VALIDATOR_COUNT: usize = 31;
const FAULTY_COUNT: usize = 10;
const CLIENT_COUNT: usize = 62;
const CHUNK_COUNT: usize = 31;
const CHUNK_LENGTH: usize = 32 << 10;
const FRAME_LENGTH: usize = 4 << 10;
/// A burst is abandoned at this multiple of its payload.
const MAX_TRAFFIC: f64 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Stall,
    /// It waits this many milliseconds before each frame.
    Trickle(u64),
    Corrupt,
}

/// Returns the traffic over the payload, the seconds until the last client has the file, and the mean number
/// of validators that a client has asked.
async fn run_burst(
    fault: Option<Fault>,
    ideal_seconds: f64,
    source_count: Option<usize>,
) -> [f64; 3] {
    let (start_time, payload_length) =
        (Instant::now(), (CHUNK_COUNT * CHUNK_LENGTH * CLIENT_COUNT) as f64);
    let frame_duration = Duration::from_secs_f64(
        FRAME_LENGTH as f64 * ideal_seconds * VALIDATOR_COUNT as f64 / payload_length,
    );
    let (idle_times, sent_length) = (&vec![Cell::new(start_time); VALIDATOR_COUNT], &Cell::new(0));
    let send_chunks = |validator: usize, key: PublicKey, indexes: Vec<usize>| async move {
        let fault = fault.filter(|_| validator < FAULTY_COUNT);
        for _ in 0..indexes.len() * CHUNK_LENGTH / FRAME_LENGTH {
            idle_times[validator].update(|time| time.max(Instant::now()) + frame_duration);
            sent_length.update(|length| length + FRAME_LENGTH);
            sleep_until(idle_times[validator].get()).await;
            match fault {
                Some(Fault::Stall) => pending().await,
                Some(Fault::Trickle(delay_ms)) => sleep(Duration::from_millis(delay_ms)).await,
                _ => {}
            }
        }
        (key, if fault == Some(Fault::Corrupt) { Vec::new() } else { indexes })
    };
    let download = |seed| async move {
        let mut order = Vec::from_iter(0..VALIDATOR_COUNT);
        order.shuffle(&mut StdRng::seed_from_u64(seed));
        let limits = SourceLimits { max_item_count: 4, max_request_count: 1 };
        let candidates = Vec::from_iter(
            (0..VALIDATOR_COUNT as u8).map(|index| (PublicKey([index; 32]), limits)),
        );
        let mut fetcher = Fetcher::new(PublicKey([255; 32]), CHUNK_LENGTH);
        if let Some(count) = source_count {
            fetcher = fetcher.with_source_count(count);
        }
        // The client's own first hedge delay for this chunk length, and its retry delay.
        let timing = FetchTiming {
            round_trip: Duration::from_millis(80),
            hedge_delay: Duration::from_millis(631),
            retry_interval: Duration::from_secs(1),
        };
        let (mut missing, mut queue) =
            (BTreeSet::from_iter(0..CHUNK_COUNT), FetchQueue::from_iter(0..CHUNK_COUNT));
        let (mut responses, mut asked) = (FuturesUnordered::new(), BTreeSet::new());
        while !missing.is_empty() && (sent_length.get() as f64) < MAX_TRAFFIC * payload_length {
            fetcher.advance_time(start_time.elapsed(), timing);
            while let Some((key, indexes)) =
                fetcher.poll_request(candidates.iter().copied(), |_, count, requested| {
                    queue.select_items(count, requested, |index| missing.contains(index))
                })
            {
                asked.insert(key);
                responses.push(send_chunks(order[usize::from(key.0[0])], key, indexes));
            }
            let timeout = fetcher.poll_timeout().min(start_time.elapsed() + Duration::from_secs(1));
            tokio::select! {
                Some((key, indexes)) = responses.next() => {
                    fetcher.handle_reply(key, &indexes, indexes.len() * CHUNK_LENGTH, start_time.elapsed());
                    missing.retain(|index| !indexes.contains(index));
                }
                () = sleep_until(start_time + timeout) => {}
            }
        }
        asked.len()
    };
    let asked_count: usize =
        join_all((0..CLIENT_COUNT as u64).map(download)).await.into_iter().sum();
    [
        sent_length.get() as f64 / payload_length,
        start_time.elapsed().as_secs_f64(),
        asked_count as f64 / CLIENT_COUNT as f64,
    ]
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    use Fault::*;
    for source_count in [None, Some(1)] {
        for fault in [None, Some(Stall), Some(Trickle(70)), Some(Trickle(2_000)), Some(Corrupt)] {
            for ideal_seconds in [0.5, 9.4, 94.0] {
                let [traffic, seconds, asked] = run_burst(fault, ideal_seconds, source_count).await;
                println!(
                    "{source_count:?}, {fault:?}, {ideal_seconds} s: {traffic:.3}x in {seconds:.1} s, {asked:.1} sources"
                );
            }
        }
    }
}
