//! Transfers over a simulated link that all sources share.

use std::collections::VecDeque;

use super::*;

const ITEM_LENGTH: usize = 64 << 10;
const LIMITS: SourceLimits = SourceLimits { max_item_count: 16, max_request_count: 16 };
const ROUND_TRIP: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const TIMING: FetchTiming = FetchTiming {
    round_trip: ROUND_TRIP,
    hedge_delay: Duration::from_millis(700),
    retry_interval: RETRY_INTERVAL,
};
/// What TCP's default buffers allow one connection at [`ROUND_TRIP`], in bytes per second.
const CONNECTION_RATE: f64 = 24e6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    Correct,
    Silent,
    /// It replies promptly, with invalid items.
    Corrupt,
    /// It replies just before a request is overdue.
    Slow,
    /// It replies promptly, with one of the items.
    Partial,
    /// It is correct until its window has grown, and then silent.
    SilentLater,
}

struct Reply {
    /// When its first byte can arrive.
    start_time: Duration,
    items: Vec<u32>,
    remaining_length: f64,
}

#[derive(Debug)]
struct Measurement {
    duration: Duration,
    /// The bytes that arrived, as a multiple of the file's.
    traffic_ratio: f64,
    /// The mean time that the link needed for the bytes that were waiting for it.
    mean_queue_delay: Duration,
}

fn simulate_transfer(
    behaviors: &[Behavior],
    item_count: u32,
    bytes_per_second: f64,
) -> Measurement {
    let ideal_seconds = f64::from(item_count) * ITEM_LENGTH as f64 / bytes_per_second;
    let step = Duration::from_secs_f64((ideal_seconds / 5_000.0).clamp(1e-3, 0.05));
    let keys = Vec::from_iter((1..=behaviors.len() as u8).map(|index| PublicKey([index; 32])));
    let (mut fetcher, mut queue) =
        (Fetcher::new(PublicKey([0; 32]), ITEM_LENGTH), FetchQueue::from_iter(0..item_count));
    let mut missing = BTreeSet::from_iter(0..item_count);
    let mut replies = Vec::from_iter(behaviors.iter().map(|_| VecDeque::<Reply>::new()));
    let (mut now, mut received_length, mut queue_seconds) = (Duration::ZERO, 0.0, 0.0);
    while !missing.is_empty() {
        assert!(
            now.as_secs_f64() < 60.0 + 10.0 * ideal_seconds,
            "{} items are missing",
            missing.len()
        );
        fetcher.advance_time(now, TIMING);
        while let Some((key, mut items)) = fetcher
            .poll_request(keys.iter().map(|key| (*key, LIMITS)), |_, count, requested| {
                queue.select_items(count, requested, |i| missing.contains(i))
            })
        {
            let index = usize::from(key.0[0]) - 1;
            let mut start_time = now + ROUND_TRIP;
            match behaviors[index] {
                Behavior::Silent => continue,
                Behavior::SilentLater if missing.len() < item_count as usize / 2 => continue,
                Behavior::Slow => start_time = now + TIMING.hedge_delay * 9 / 10,
                Behavior::Partial => items.truncate(1),
                _ => {}
            }
            let remaining_length = (items.len() * ITEM_LENGTH) as f64;
            replies[index].push_back(Reply { start_time, items, remaining_length });
        }
        now += step;
        let is_arriving = |reply: &&Reply| reply.start_time <= now;
        let lengths = replies.iter().flatten().filter(is_arriving).map(|r| r.remaining_length);
        queue_seconds += lengths.sum::<f64>() / bytes_per_second * step.as_secs_f64();
        let sender_count = replies.iter().flat_map(VecDeque::front).filter(is_arriving).count();
        let share =
            CONNECTION_RATE.min(bytes_per_second / sender_count as f64) * step.as_secs_f64();
        for (index, replies) in replies.iter_mut().enumerate() {
            let mut budget = share;
            while let Some(reply) = replies.front_mut().filter(|reply| reply.start_time <= now) {
                let length = budget.min(reply.remaining_length);
                (budget, received_length) = (budget - length, received_length + length);
                reply.remaining_length -= length;
                let Some(mut reply) = replies.pop_front_if(|r| r.remaining_length <= 0.0) else {
                    break;
                };
                reply.items.retain(|_| behaviors[index] != Behavior::Corrupt);
                reply.items.iter().for_each(|item| _ = missing.remove(item));
                fetcher.handle_reply(
                    keys[index],
                    &reply.items,
                    reply.items.len() * ITEM_LENGTH,
                    now,
                );
            }
        }
    }
    Measurement {
        duration: now,
        traffic_ratio: received_length / (f64::from(item_count) * ITEM_LENGTH as f64),
        mean_queue_delay: Duration::from_secs_f64(queue_seconds / now.as_secs_f64()),
    }
}

/// The faulty sources are the first in the fetcher's order.
fn list_behaviors(behavior: Behavior, fault_count: usize) -> Vec<Behavior> {
    [vec![behavior; fault_count], vec![Behavior::Correct; 2 * fault_count]].concat()
}

#[test]
fn fills_half_of_a_gigabit_link_beside_f_faulty_sources() {
    use Behavior::{Correct, Corrupt, Partial, Silent, SilentLater, Slow};
    const ITEM_COUNT: u32 = 8_192;
    let ideal_seconds = f64::from(ITEM_COUNT) * ITEM_LENGTH as f64 / 125e6;
    let mut max_ratio = 0f64;
    for behavior in [Correct, Silent, Corrupt, Slow, Partial, SilentLater] {
        for fault_count in [2, 10, 33] {
            let actual =
                simulate_transfer(&list_behaviors(behavior, fault_count), ITEM_COUNT, 125e6);
            println!("{fault_count} {behavior:?}: {actual:?}");
            max_ratio = max_ratio.max(actual.duration.as_secs_f64() / ideal_seconds);
        }
    }
    assert!(max_ratio <= 2.0, "{max_ratio} times the link's time");
}

#[test]
fn adapts_to_the_link_with_little_queueing_and_few_duplicates() {
    // At 10 Mbit/s the least windows already make replies slow, so the link idles between them.
    let cases = [(125e6, 16_384, 1.25), (12.5e6, 2_048, 1.25), (1.25e6, 512, 2.25)];
    for (bytes_per_second, item_count, max_ratio) in cases {
        let actual = simulate_transfer(&[Behavior::Correct; 30], item_count, bytes_per_second);
        let ideal_seconds = f64::from(item_count) * ITEM_LENGTH as f64 / bytes_per_second;
        println!("{bytes_per_second} B/s, ideally {ideal_seconds} s: {actual:?}");
        assert!(actual.duration.as_secs_f64() <= max_ratio * ideal_seconds, "{actual:?}");
        assert!(actual.traffic_ratio <= 1.05, "{actual:?}");
        assert!(actual.mean_queue_delay <= ROUND_TRIP, "{actual:?}");
    }
}

#[test]
fn a_link_on_which_every_request_is_overdue_takes_at_most_one_and_a_half_times_as_long() {
    for bytes_per_second in [125e3, 37.5e3, 12.5e3] {
        for source_count in [3, 30] {
            let actual =
                simulate_transfer(&vec![Behavior::Correct; source_count], 112, bytes_per_second);
            let ratio =
                actual.duration.as_secs_f64() * bytes_per_second / (112 * ITEM_LENGTH) as f64;
            println!("{bytes_per_second} B/s, {source_count} sources: {ratio} {actual:?}");
            assert!(ratio <= 1.5, "{ratio} at {bytes_per_second} B/s from {source_count} sources");
        }
    }
}

fn request_item(
    fetcher: &mut Fetcher<u32>,
    keys: &[PublicKey],
    now: Duration,
) -> Option<PublicKey> {
    fetcher.advance_time(now, TIMING);
    let select_item = |_, _, requested: &RequestedItems<u32>| {
        Vec::from_iter((!requested.contains(&0)).then_some(0))
    };
    fetcher.poll_request(keys.iter().map(|key| (*key, LIMITS)), select_item).map(|(key, _)| key)
}

#[test]
fn asks_a_silent_sole_source_again_at_growing_intervals() {
    let (mut fetcher, keys) = (Fetcher::new(PublicKey([0; 32]), ITEM_LENGTH), [PublicKey([1; 32])]);
    let (mut now, mut request_times_ms) = (Duration::ZERO, Vec::new());
    while request_times_ms.len() < 7 {
        request_times_ms.extend(request_item(&mut fetcher, &keys, now).map(|_| now.as_millis()));
        now = fetcher.poll_timeout();
    }
    assert_eq!(request_times_ms, [0, 1_200, 2_600, 4_400, 7_000, 11_200, 15_400]);
}

#[test]
fn asks_a_preferred_source_at_once_for_an_item_that_another_owes() {
    let keys = [1, 2].map(|byte| PublicKey([byte; 32]));
    let mut fetcher = Fetcher::new(PublicKey([0; 32]), MAX_REQUEST_LENGTH);
    assert_eq!(request_item(&mut fetcher, &keys, Duration::ZERO), Some(keys[0]));
    assert_eq!(request_item(&mut fetcher, &keys, Duration::ZERO), None);
    fetcher.prefer_source(keys[1]);
    assert_eq!(request_item(&mut fetcher, &keys, Duration::ZERO), Some(keys[1]));
}
