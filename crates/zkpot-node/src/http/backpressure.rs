//! Leaves requests in the kernel's buffers while the validator has no room for them.
//!
//! A request that waits for the replica's queue still counts as being received. Reading further ones
//! would fill that budget, and evict connections whose requests were on time.

use std::time::Duration;

use tokio::sync::{Mutex, Semaphore};
use zkpot_transport::budget::EvictingBudget;

const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A notice, a ping or an intent is shorter, and never waits here.
const MIN_WAITING_LENGTH: usize = 1 << 10;

/// Admits the waiting frames in order.
#[derive(Default)]
pub(super) struct ReceptionGate(Mutex<()>);

impl ReceptionGate {
    /// Returns whether a frame of `length` bytes has to wait. Slow clients alone cannot cause that, because
    /// only complete requests fill `queue_bytes`.
    pub fn is_closed(length: usize, budget: &EvictingBudget, queue_bytes: &Semaphore) -> bool {
        length >= MIN_WAITING_LENGTH
            && queue_bytes.available_permits() < length
            && 4 * (budget.get_total_cost() + length) > 3 * budget.get_capacity()
    }

    pub async fn wait_for_room(
        &self,
        length: usize,
        budget: &EvictingBudget,
        queue_bytes: &Semaphore,
    ) {
        let _turn = self.0.lock().await;
        while Self::is_closed(length, budget, queue_bytes) {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use zkpot_transport::budget::Holder;

    use super::*;

    const LENGTH: usize = 100_000;

    #[tokio::test]
    async fn a_slow_replica_causes_no_eviction() {
        let (budget, queue_bytes) = (EvictingBudget::new(10 * LENGTH), Semaphore::new(2 * LENGTH));
        let gate = ReceptionGate::default();
        let receive_request = async |index: u8| {
            let holder = Holder::new([192, 0, 2, index].into());
            gate.wait_for_room(LENGTH, &budget, &queue_bytes).await;
            let reservation = budget.acquire_reservation(&holder, LENGTH);
            let _permit = queue_bytes.acquire_many(LENGTH as u32).await;
            drop(reservation);
            tokio::time::sleep(Duration::from_millis(2)).await;
            holder.evicted.is_cancelled()
        };
        assert_eq!(join_all((0..100).map(receive_request)).await, [false; 100]);
    }

    #[test]
    fn slow_clients_that_fill_the_budget_do_not_close_it() {
        let budget = EvictingBudget::new(LENGTH);
        let _reservation = budget.acquire_reservation(&Holder::new([192, 0, 2, 1].into()), LENGTH);
        assert!(!ReceptionGate::is_closed(LENGTH, &budget, &Semaphore::new(LENGTH)));
        assert!(ReceptionGate::is_closed(LENGTH, &budget, &Semaphore::new(0)));
    }
}
