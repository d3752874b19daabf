//! How much of the consensus thread one peer's messages have used lately.
//!
//! A peer over its share loses no message, but may queue only one per connection. It then has the
//! time that the others leave, and delays each of their messages by at most three of its own.

use std::time::Duration;

use parking_lot::Mutex;
use zkpot_consensus::TokenBucket;

/// A peer's share is one part in this many, so ten peers within theirs cannot saturate the thread.
const SHARE_DIVISOR: u32 = 12;
/// The CPU time that a peer may use beyond its share. It covers a burst of 1,000 admissions.
const BURST_TIME: Duration = Duration::from_secs(1);
/// A peer that stops is within its share again after this time.
const MAX_PENALTY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct CpuShare(Mutex<TokenBucket>);

impl CpuShare {
    pub fn charge_time(&self, cpu_time: Duration, now: Duration) {
        let capacity = BURST_TIME * SHARE_DIVISOR + MAX_PENALTY;
        self.0.lock().charge_cost(cpu_time * SHARE_DIVISOR, capacity, now);
    }

    pub fn is_exceeded(&self, now: Duration) -> bool {
        self.0.lock().get_deficit(now) > BURST_TIME * SHARE_DIVISOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn is_exceeded_only_by_a_lasting_load_over_the_share_and_only_briefly_after_it() {
        const STEP: Duration = Duration::from_millis(100);
        for (load_percent, step_count, expected) in
            [(8, 10_000, false), (100, 10, false), (10, 1_000, true), (100, 10_000, true)]
        {
            let share = CpuShare::default();
            (1..=step_count).for_each(|i| share.charge_time(STEP * load_percent / 100, STEP * i));
            assert_eq!(share.is_exceeded(STEP * step_count), expected, "{load_percent}%");
            assert!(!share.is_exceeded(STEP * step_count + MAX_PENALTY));
        }
    }
}
