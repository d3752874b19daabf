//! The limit on a processor's transactions in flight.

use futures::future::join_all;
use zkpot_ledger::testing::TestConsortium;

use super::*;

#[tokio::test(start_paused = true)]
async fn transactions_without_an_outcome_delay_others_only_until_the_deadline_is_near() {
    let mut consortium = TestConsortium::new(1, 4, 1);
    let timing = &mut consortium.settings.timing;
    (timing.start_time_ms, timing.round_duration_ms) = (get_time_ms(), 80_000);
    let (configuration, shared) = (consortium.build_genesis(), SharedState::new(true));
    let start_time = Instant::now();
    let acquire_permit =
        |_| async { (shared.acquire_send_permit(1, &configuration).await, start_time.elapsed()) };
    let results = join_all((0..5_000).map(acquire_permit)).await;
    let count_until =
        |seconds| results.iter().filter(|(_, time)| time.as_secs() <= seconds).count();
    assert_eq!((count_until(1), count_until(50)), (MAX_BATCHED_SEND_COUNT, 5_000));
}
