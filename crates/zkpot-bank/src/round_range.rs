//! Selects a range of rounds by number or by date.

use std::ops::RangeInclusive;

use jiff::civil::Date;
use jiff::tz::TimeZone;
use zkpot_client::format_time;
use zkpot_ledger::{Round, Timing};

/// Why a [`RoundRange`] selects no rounds.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RangeError {
    #[error("round {round} is not final; the latest final round is {final_round}")]
    NotFinal { round: Round, final_round: Round },
    #[error("{date} is before the first deadline, {deadline}")]
    BeforeFirstDeadline { date: Date, deadline: String },
    #[error("the first round, {first_round}, is after the last round, {last_round}")]
    Reversed { first_round: Round, last_round: Round },
    #[error("{0}")]
    Date(jiff::Error),
}

/// The inclusive bounds of a range. A date takes precedence over a round.
#[derive(Clone, Debug, Default)]
pub struct RoundRange {
    /// The first round.
    pub first_round: Option<Round>,
    /// The last round.
    pub last_round: Option<Round>,
    /// The date of the first round's deadline.
    pub first_date: Option<Date>,
    /// The date of the last round's deadline.
    pub last_date: Option<Date>,
    /// The time zone of the dates. The default is UTC.
    pub time_zone: Option<TimeZone>,
}

impl RoundRange {
    /// Returns the rounds, which must not exceed `final_round`. They are empty only if they are the
    /// whole ledger and no round is final.
    pub fn select_final_rounds(
        &self,
        timing: Timing,
        final_round: Round,
    ) -> Result<RangeInclusive<Round>, RangeError> {
        let rounds = self.select_rounds(timing, 1..=final_round)?;
        if *rounds.end() > final_round {
            return Err(RangeError::NotFinal { round: *rounds.end(), final_round });
        }
        Ok(rounds)
    }

    /// Returns the rounds, with those of `default` for an absent bound.
    pub fn select_rounds(
        &self,
        timing: Timing,
        default: RangeInclusive<Round>,
    ) -> Result<RangeInclusive<Round>, RangeError> {
        let count_deadlines_before = |date: Date| {
            let midnight = date.to_zoned_datetime(self.time_zone.clone().unwrap_or(TimeZone::UTC));
            let midnight_ms = midnight.map_err(RangeError::Date)?.timestamp().as_millisecond();
            Ok(timing.get_round_at(u64::try_from(midnight_ms - 1).unwrap_or(0)).saturating_sub(1))
        };
        let first_round = match self.first_date {
            Some(date) => count_deadlines_before(date)? + 1,
            None => self.first_round.unwrap_or(*default.start()),
        };
        let last_round = match self.last_date {
            Some(date) => match count_deadlines_before(date.tomorrow().map_err(RangeError::Date)?)?
            {
                0 => {
                    let deadline = format_time(timing.get_deadline_ms(1));
                    return Err(RangeError::BeforeFirstDeadline { date, deadline });
                }
                last_round => last_round,
            },
            None => self.last_round.unwrap_or(*default.end()),
        };
        if first_round > last_round.max(1) {
            return Err(RangeError::Reversed { first_round, last_round });
        }
        Ok(first_round..=last_round)
    }
}
