//! A rate limit that needs no timer.

use std::time::Duration;

/// A token bucket whose unit is time: it refills at one second per second, up to its capacity. A
/// request that is allowed n times a second costs 1/n s.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    /// The monotonic time at which it is full again.
    full_at: Duration,
}

impl TokenBucket {
    /// Takes `cost` and returns true if the bucket holds that much. Otherwise it takes nothing.
    pub fn try_charge(&mut self, cost: Duration, capacity: Duration, now: Duration) -> bool {
        let is_allowed = self.full_at.max(now) + cost <= now + capacity;
        if is_allowed {
            self.charge_cost(cost, capacity, now);
        }
        is_allowed
    }

    /// Returns what has been taken and not yet refilled.
    pub fn get_deficit(&self, now: Duration) -> Duration {
        self.full_at.saturating_sub(now)
    }

    /// Takes `cost`, or all that the bucket holds if that is less.
    pub fn charge_cost(&mut self, cost: Duration, capacity: Duration, now: Duration) {
        self.full_at = (self.full_at.max(now) + cost).min(now + capacity);
    }
}
