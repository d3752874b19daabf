//! Periods: the fixed ranges of rounds in which history is stored, encoded and pruned.

use std::ops::RangeInclusive;

use crate::{Round, Settings};

/// The largest `period_round_count`. It is a day of one-minute rounds.
pub const MAX_PERIOD_ROUND_COUNT: u32 = 1_440;
const DEFAULT_PERIOD_DURATION_MS: u64 = 24 * 60 * 60 * 1_000;

/// A period's index. Period 0 begins with round 1.
pub type Period = u64;

/// The division of a chain's rounds into periods. No configuration change alters it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Periods {
    round_count: Round,
}

impl Periods {
    /// Returns the number of rounds in a period.
    pub fn get_round_count(self) -> Round {
        self.round_count
    }

    /// Returns the period of `round`. The genesis, round 0, counts for period 0.
    pub fn find_period(self, round: Round) -> Period {
        round.saturating_sub(1) / self.round_count
    }

    /// Returns the rounds of `period`.
    pub fn get_rounds(self, period: Period) -> RangeInclusive<Round> {
        let previous_round = period.saturating_mul(self.round_count);
        previous_round.saturating_add(1)..=previous_round.saturating_add(self.round_count)
    }

    /// Returns whether a period ends with `round`.
    pub fn is_last_round(self, round: Round) -> bool {
        round > 0 && round.is_multiple_of(self.round_count)
    }

    /// Returns the number of periods that end with `round` or earlier.
    pub fn count_complete(self, round: Round) -> u64 {
        round / self.round_count
    }
}

impl Settings {
    /// Returns periods of `period_round_count` rounds. By default a period has the rounds of one
    /// day, but at most [`MAX_PERIOD_ROUND_COUNT`].
    pub fn get_periods(&self) -> Periods {
        let daily_count = DEFAULT_PERIOD_DURATION_MS / self.timing.round_duration_ms;
        let round_count = self.period_round_count.map_or(daily_count, Round::from);
        Periods { round_count: round_count.clamp(1, MAX_PERIOD_ROUND_COUNT.into()) }
    }
}
