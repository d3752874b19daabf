//! A processor's bursts on an uplink that is too slow for direct uploads, and beside slow validators.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::delayed_network::DelayedNetwork;
use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(250);
const PROOF_LENGTH: usize = 16_000;
/// The direct uploads of 39 proofs a second fill this rate, in bytes per second.
const RATE: f64 = 20e6;
const VALIDATOR_COUNT: usize = 31;
const FAULT_LIMIT: usize = 10;

struct Processor {
    network: Arc<DelayedNetwork>,
    submitter: Submitter,
}

#[derive(Debug)]
struct BurstResult {
    lost_count: usize,
    relayed_percent: usize,
    max_time: Duration,
}

impl Processor {
    /// Starts a round as the agent does, and waits until the padding has ended.
    async fn start_round(round_trips: Vec<Duration>, rate: f64) -> Self {
        let relay_delay = *round_trips.iter().max().unwrap() / 2;
        let (network, reader) = DelayedNetwork::create_regions(round_trips, rate);
        network.lock_conditions().relay_delay = relay_delay;
        let submitter = Submitter::for_processor(reader);
        submitter.open_connections(1);
        assert!(submitter.get_reader().synchronize().await.unwrap().has_quorum());
        sleep(Duration::from_secs(20)).await;
        Self { network, submitter }
    }

    /// Submits `count` proofs at random times within `seconds`.
    async fn submit_burst(&self, count: u32, seconds: f64) -> BurstResult {
        let (consortium, mut rng) = (&self.network.consortium, StdRng::seed_from_u64(1));
        let proof = bytes::Bytes::from(vec![7; PROOF_LENGTH]);
        let submissions = (0..count).map(|index| {
            let (bank, delay) = (index as usize % 200, rng.random_range(0.0..seconds));
            let transaction = consortium.sign_submission(bank, 1, index / 200, proof.clone());
            async move {
                sleep(Duration::from_secs_f64(delay)).await;
                let (key, start_time) = (&consortium.bank_keys[bank], Instant::now());
                let report = self.submitter.submit(key, &transaction, &COMMAND_OPTIONS).await;
                (report.unwrap(), start_time.elapsed())
            }
        });
        let (reports, times): (Vec<_>, Vec<_>) = join_all(submissions).await.into_iter().unzip();
        let relayed_count = reports.iter().filter(|report| report.repair_count.is_some()).count();
        BurstResult {
            lost_count: reports
                .iter()
                .filter(|r| !matches!(r.outcome, SubmitOutcome::Saved(_)))
                .count(),
            relayed_percent: 100 * relayed_count / reports.len(),
            max_time: times.into_iter().max().unwrap(),
        }
    }
}

fn list_uniform_round_trips() -> Vec<Duration> {
    vec![ROUND_TRIP; VALIDATOR_COUNT]
}

/// The largest processor of `target-hosted` needs 1.7 Gbit/s for direct uploads, and has 1. Its first read
/// pings the streams that are about to carry padding, and those answers must not count as the padding's.
#[tokio::test(start_paused = true)]
async fn a_burst_beyond_the_uplink_is_relayed_from_its_start() {
    let processor = Processor::start_round(vec![ROUND_TRIP; 100], 125e6).await;
    processor.network.lock_conditions().silent_count = 33;
    let result = processor.submit_burst(4 * 134, 4.0).await;
    assert!(result.lost_count == 0 && result.max_time.as_millis() < 800, "{result:?}");
}

/// The certificates of a batch in each 25 ms would alone fill the uplink.
#[tokio::test(start_paused = true)]
async fn batches_to_the_most_validators_leave_room_for_their_certificates() {
    let processor = Processor::start_round(vec![ROUND_TRIP; 256], 125e6).await;
    processor.network.lock_conditions().silent_count = 85;
    let result = processor.submit_burst(6 * 134, 6.0).await;
    assert!(result.lost_count == 0 && result.max_time < 4 * ROUND_TRIP, "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn an_uplink_that_has_become_slower_than_its_measurement_loses_nothing() {
    for (has_fair_queues, silent_count) in [(false, FAULT_LIMIT), (true, 0), (true, FAULT_LIMIT)] {
        let processor = Processor::start_round(list_uniform_round_trips(), 4.0 * RATE).await;
        {
            let conditions = &mut *processor.network.lock_conditions();
            (conditions.has_fair_queues, conditions.silent_count) = (has_fair_queues, silent_count);
            conditions.rate = RATE;
        }
        let result = processor.submit_burst(1_400, 20.0).await;
        let is_expected = result.lost_count == 0 && result.max_time < 8 * ROUND_TRIP;
        assert!(is_expected, "{has_fair_queues}, {silent_count}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn saturated_and_silent_validators_cause_no_relay() {
    let processor = Processor::start_round(list_uniform_round_trips(), 10.0 * RATE).await;
    {
        let conditions = &mut *processor.network.lock_conditions();
        (conditions.request_delay, conditions.silent_count) = (Duration::from_secs(1), FAULT_LIMIT);
    }
    let result = processor.submit_burst(500, 7.0).await;
    assert!(result.lost_count == 0 && result.relayed_percent == 0, "{result:?}");
}

/// Round trips of 30, 180 and 420 ms, of which the nearest region falls silent a second into the burst.
#[tokio::test(start_paused = true)]
async fn a_silent_region_causes_neither_congestion_nor_needless_relays() {
    for (count, expected_percents) in [(60, 0..=10), (420, 40..=100)] {
        let round_trips = [vec![30; FAULT_LIMIT], vec![180; 11], vec![420; 10]].concat();
        let round_trips = Vec::from_iter(round_trips.into_iter().map(Duration::from_millis));
        let processor = Processor::start_round(round_trips, RATE).await;
        let silence_region = async {
            sleep(Duration::from_secs(1)).await;
            processor.network.lock_conditions().silent_count = FAULT_LIMIT;
        };
        let (result, ()) = tokio::join!(processor.submit_burst(count, 6.0), silence_region);
        assert!(expected_percents.contains(&result.relayed_percent), "{count}: {result:?}");
        assert!(result.lost_count == 0 && result.max_time.as_millis() < 3 * 420, "{result:?}");
    }
}

/// Even the pieces take 4 s here. A validator keeps a member's notice for as long as its requests keep arriving.
#[tokio::test(start_paused = true)]
async fn a_request_that_waits_for_the_uplink_keeps_its_notice() {
    let processor = Processor::start_round(list_uniform_round_trips(), RATE / 10.0).await;
    processor.network.lock_conditions().has_fair_queues = true;
    let result = processor.submit_burst(200, 0.1).await;
    let age = processor.network.lock_conditions().max_notice_age;
    assert!(age > Duration::from_secs(2), "no notice has overtaken the uploads: {age:?}");
    let pause = processor.network.lock_conditions().max_request_pause;
    assert!(pause < zkpot_ledger::VOTE_TIMEOUT, "a validator has stopped waiting after {pause:?}");
    assert_eq!(result.lost_count, 0, "{result:?}");
}

async fn check_burst_after_idle_time(resets_idle_windows: bool) {
    let processor = Processor::start_round(vec![ROUND_TRIP; 4], 125e6).await;
    processor.network.lock_conditions().resets_idle_windows = resets_idle_windows;
    let result = processor.submit_burst(600, 2.0).await;
    assert!(result.max_time < 3 * ROUND_TRIP, "the burst has waited for slow start: {result:?}");
}

#[tokio::test(start_paused = true)]
async fn a_burst_takes_two_round_trips_if_the_kernel_keeps_idle_windows() {
    check_burst_after_idle_time(false).await;
}

/// A known issue: a program can prevent the reset only by selecting BBR.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the burst has waited for slow start")]
async fn a_burst_takes_two_round_trips_if_the_kernel_resets_idle_windows() {
    check_burst_after_idle_time(true).await;
}
