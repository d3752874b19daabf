//! The limits of a batch. Its fixed cost equals that of several proofs, so larger batches are cheaper.

use std::time::Duration;

use zkpot_proof::PREFERRED_BATCH_SIZE;

/// The most estimated time of a batch with several proofs. It bounds how long a batch delays other jobs.
/// The estimate is that of invalid proofs, and valid ones take about a quarter of it.
const MAX_BATCH_COST: Duration = Duration::from_millis(320);
/// A batch below this part of both limits is short. Under load most batches start as soon as they are not,
/// and on a large benchmark a proof costs 35% more in a batch of 8 than of 16. See `journal/burst-sharing.md`.
const SHORT_BATCH_DIVISOR: u32 = 2;
/// Dividing a queue among idle workers gives no batch fewer proofs.
pub(super) const MIN_SHARE: usize = PREFERRED_BATCH_SIZE / SHORT_BATCH_DIVISOR as usize;

/// The number and the total cost of the proofs in a batch.
#[derive(Default)]
pub(super) struct BatchSize {
    proof_count: usize,
    cost: Duration,
    is_full: bool,
}

impl BatchSize {
    /// Returns the size of the batch that starts with the first of `costs`.
    pub fn from_costs(costs: impl IntoIterator<Item = Duration>) -> Self {
        let mut size = Self::default();
        costs.into_iter().all(|cost| size.try_add(cost));
        size
    }

    /// Adds a proof of `cost`, unless that would exceed a limit. The first proof always fits.
    pub fn try_add(&mut self, cost: Duration) -> bool {
        self.is_full |= self.proof_count > 0 && self.cost + cost > MAX_BATCH_COST;
        if self.is_full {
            return false;
        }
        self.proof_count += 1;
        self.cost += cost;
        self.is_full = self.proof_count == PREFERRED_BATCH_SIZE || self.cost >= MAX_BATCH_COST;
        true
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Short batches on all cores would saturate them at half of the throughput of full ones.
    pub fn is_short(&self) -> bool {
        !self.is_full
            && self.proof_count < MIN_SHARE
            && self.cost < MAX_BATCH_COST / SHORT_BATCH_DIVISOR
    }
}
