//! Waits of 12,000 banks on 100 validators, in virtual time.

use std::cell::Cell;

use futures::future::{join_all, pending};
use zkpot_ledger::testing::TestConsortium;

use super::*;
use crate::ConnectionSet;

const ROUND_TRIP: Duration = Duration::from_millis(250);
const REPORT_DELAY: Duration = Duration::from_millis(2_200);

/// Returns a genesis whose first deadline has just passed.
fn build_target_genesis() -> Arc<Configuration> {
    let mut consortium = TestConsortium::new(1, 100, 12_000);
    let timing = &mut consortium.settings.timing;
    timing.start_time_ms = get_time_ms() - timing.round_duration_ms;
    consortium.build_genesis()
}

fn create_reader(genesis: &Arc<Configuration>) -> LedgerReader {
    LedgerReader::new(Arc::clone(genesis), ConnectionSet::new(None))
}

/// Returns the sorted delays from the report to the result of 300 banks, and the number of their polls.
async fn measure_waits(has_streams: bool) -> (Vec<Duration>, usize) {
    let genesis = build_target_genesis();
    let is_paused = |endpoint: &Endpoint| {
        genesis.find_validator_index(&endpoint.get_validator().public_key).unwrap() < 33
    };
    let poll_count = &Cell::new(0);
    let report_time = Instant::now() + REPORT_DELAY;
    let ping = async |endpoint: Arc<Endpoint>| match has_streams {
        true if is_paused(&endpoint) => pending().await,
        true => sleep(ROUND_TRIP).map(|()| true).await,
        false => false,
    };
    let poll = async |endpoint: Arc<Endpoint>, wait: Duration| {
        poll_count.update(|count| count + 1);
        if is_paused(&endpoint) {
            return pending().await;
        }
        sleep(ROUND_TRIP * 5 / 2).await;
        let result = tokio::time::timeout(wait, sleep_until(report_time)).await;
        sleep(ROUND_TRIP / 2).await;
        result.map_err(|_| zkpot_api::ApiError::new(ErrorCode::NotFinal, "").into())
    };
    let measure_wait = async |_| {
        let reader = create_reader(&genesis);
        reader.poll_responsive_validators(1, &ping, &poll).await.unwrap();
        report_time.elapsed()
    };
    let mut delays = join_all((0..300).map(measure_wait)).await;
    delays.sort();
    (delays, poll_count.get())
}

#[tokio::test(start_paused = true)]
async fn connected_banks_have_their_results_half_a_round_trip_after_the_report() {
    let (delays, poll_count) = measure_waits(true).await;
    // One bank in 500,000 samples only paused validators.
    assert!(delays[298] <= ROUND_TRIP / 2, "{:?}", &delays[270..]);
    assert!(poll_count <= 3 * delays.len(), "{poll_count}");
}

#[tokio::test(start_paused = true)]
async fn a_paused_validator_costs_a_bank_without_streams_one_interval() {
    let (delays, _) = measure_waits(false).await;
    assert!(delays[240] <= ROUND_TRIP / 2 && delays[285] < Duration::from_secs(3), "{delays:?}");
}

/// A known issue: a validator that withholds its answer looks like one that has not reported the round yet.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the result is delayed with has_streams in [true, false]")]
async fn three_silent_validators_delay_a_reported_result_by_under_a_second() {
    let mut delayed_cases = Vec::new();
    // With streams the silent validators are liars, which answer pings.
    for has_streams in [true, false] {
        let mut consortium = TestConsortium::new(1, 31, 1);
        let timing = &mut consortium.settings.timing;
        timing.start_time_ms = get_time_ms() - timing.round_duration_ms;
        let reader = create_reader(&consortium.build_genesis());
        let (start_time, poll_count) = (Instant::now(), Cell::new(0));
        let poll = |_, _| {
            poll_count.update(|count| count + 1);
            sleep(Duration::from_secs(if poll_count.get() <= 3 { 3_600 } else { 0 })).map(Ok)
        };
        reader.poll_responsive_validators(1, async |_| has_streams, poll).await.unwrap();
        delayed_cases.extend((start_time.elapsed().as_secs() >= 1).then_some(has_streams));
    }
    assert!(
        delayed_cases.is_empty(),
        "the result is delayed with has_streams in {delayed_cases:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn overload_adds_no_polls() {
    let reader = create_reader(&build_target_genesis());
    let reset = || RequestError::Unanswered("connection reset".to_owned());
    for failure_delay in [Duration::ZERO, Duration::from_secs(3_600)] {
        let poll_count = Cell::new(0);
        let poll = |_, _| {
            poll_count.update(|count| count + 1);
            sleep(failure_delay).map(|()| Err::<(), _>(reset()))
        };
        let wait = reader.poll_responsive_validators(1, async |_| false, poll);
        tokio::time::timeout(Duration::from_secs(30), wait).await.unwrap_err();
        assert!(poll_count.get() <= 40, "{failure_delay:?}: {poll_count:?}");
    }
}

#[test]
fn spreads_only_the_polls_that_start_right_after_the_deadline() {
    let configuration = TestConsortium::new(1, 4, 400).build_genesis();
    let deadline_ms = configuration.timing.get_deadline_ms(1);
    let max_delays_ms = [deadline_ms - 1, deadline_ms, deadline_ms + 100].map(|now_ms| {
        let delays = (0..1_000).map(|_| draw_first_poll_delay(&configuration, 1, now_ms));
        delays.max().unwrap().as_millis()
    });
    assert!(matches!(max_delays_ms, [0, 90..=100, 0]), "{max_delays_ms:?}");
}

#[test]
fn all_banks_together_start_at_most_4_000_polls_a_second_or_125_at_each_validator() {
    for (validator_count, bank_count, expected_ms) in
        [(4, 600, 1_000), (4, 12_000, 3_000), (100, 12_000, 1_000), (100, 24_000, 1_920)]
    {
        let configuration = TestConsortium::new(1, validator_count, bank_count).build_genesis();
        let now_ms = configuration.timing.get_deadline_ms(1) + 4_000;
        let actual = choose_poll_interval(&configuration, 1, now_ms);
        assert_eq!(actual, Duration::from_millis(expected_ms));
    }
}

#[tokio::test(start_paused = true)]
async fn ten_silent_validators_delay_the_read_of_an_old_round_by_under_a_second() {
    let reader = create_reader(&TestConsortium::new(1, 31, 1).build_genesis());
    let (start_time, poll_count) = (Instant::now(), Cell::new(0));
    let poll = |_, _| {
        poll_count.update(|count| count + 1);
        sleep(Duration::from_secs(if poll_count.get() <= 10 { 3_600 } else { 0 })).map(Ok)
    };
    reader.poll_validators(1, poll).await.unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(1), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn the_read_after_a_wait_asks_the_validator_that_has_answered_it() {
    let reader = create_reader(&TestConsortium::new(1, 31, 1).build_genesis());
    reader.get_endpoints().iter().for_each(|endpoint| endpoint.record_probe_answer());
    for _ in 0..5 {
        let answering = reader.poll_validators(1, async |endpoint, _| Ok(endpoint)).await.unwrap();
        assert!(Arc::ptr_eq(&reader.get_validators().order_endpoints()[0], &answering));
        sleep(Duration::from_secs(1)).await;
    }
}
