//! The options that select a range of final rounds.

use std::ops::RangeInclusive;

use anyhow::ensure;
use clap::{Args, value_parser};
use jiff::civil::Date;
use jiff::tz::TimeZone;
use zkpot_audit::Export;
use zkpot_bank::RoundRange;
use zkpot_client::Session;
use zkpot_ledger::{Round, Timing};

use crate::terminal::accept_read;

#[derive(Args)]
pub struct RangeArguments {
    /// The first round of the range [default: 1, or the export's].
    #[arg(long, value_name = "ROUND", value_parser = value_parser!(Round).range(1..))]
    first_round: Option<Round>,
    /// The last round of the range [default: the latest final round, or the export's].
    #[arg(long, value_name = "ROUND", value_parser = value_parser!(Round).range(1..))]
    last_round: Option<Round>,
    /// Start with the first round whose deadline is on this date, such as 2030-01-01.
    #[arg(long, value_name = "DATE", value_parser = parse_date, conflicts_with = "first_round")]
    first_date: Option<Date>,
    /// End with the last round whose deadline is on this date. That round must be final.
    #[arg(long, value_name = "DATE", value_parser = parse_date, conflicts_with = "last_round")]
    last_date: Option<Date>,
    /// The time zone of the dates, such as Europe/Zurich [default: UTC].
    #[arg(long, value_name = "NAME", value_parser = TimeZone::get)]
    time_zone: Option<TimeZone>,
}

/// `Date::from_str` would accept a time of day, and ignore it.
fn parse_date(text: &str) -> Result<Date, String> {
    let date = text.parse().ok().filter(|date: &Date| date.to_string() == text);
    date.ok_or_else(|| "expected a date in the form YYYY-MM-DD".to_owned())
}

impl RangeArguments {
    /// Returns whether an option selects the first or the last round.
    pub fn has_bound(&self) -> bool {
        self.first_round.or(self.last_round).is_some()
            || self.first_date.or(self.last_date).is_some()
    }

    /// Returns the range. It is empty only if it is the whole ledger and no round is final.
    pub async fn resolve_range(&self, session: &Session) -> anyhow::Result<RangeInclusive<Round>> {
        let reader = session.get_reader();
        let final_round = accept_read(reader.fetch_final_round().await?.require_confirmation()?);
        Ok(self.to_range().select_final_rounds(reader.get_configuration(1).timing, final_round)?)
    }

    /// Returns the range, which must be within that of `export`.
    pub fn resolve_exported_range(
        &self,
        timing: Timing,
        export: &Export,
    ) -> anyhow::Result<RangeInclusive<Round>> {
        let (first_exported, last_exported) = export.get_rounds().into_inner();
        let (first_round, last_round) =
            self.to_range().select_rounds(timing, export.get_rounds())?.into_inner();
        ensure!(
            first_exported <= first_round && last_round <= last_exported,
            "the range is rounds {first_round} to {last_round}, but the export has only rounds \
             {first_exported} to {last_exported}"
        );
        Ok(first_round..=last_round)
    }

    fn to_range(&self) -> RoundRange {
        let Self { first_round, last_round, first_date, last_date, ref time_zone } = *self;
        RoundRange { first_round, last_round, first_date, last_date, time_zone: time_zone.clone() }
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        range: RangeArguments,
    }

    /// Round 1 has the deadline 2030-01-01T00:10:00Z.
    fn select_rounds(options: &str, utc_offset: i8) -> anyhow::Result<RangeInclusive<Round>> {
        let timing = Timing { start_time_ms: 1_893_456_000_000, round_duration_ms: 600_000 };
        let mut range = Command::try_parse_from(format!("zkpot {options}").split(' '))?.range;
        range.time_zone = Some(TimeZone::fixed(jiff::tz::offset(utc_offset)));
        Ok(range.to_range().select_rounds(timing, 1..=10_000)?)
    }

    #[test]
    fn consecutive_months_have_each_round_once() {
        for (utc_offset, last_round) in [(0, 31 * 144 - 1), (1, 31 * 144 - 7)] {
            let january =
                select_rounds("--first-date 2029-12-01 --last-date 2030-01-31", utc_offset);
            assert_eq!(january.unwrap(), 1..=last_round);
            let february =
                select_rounds("--first-date 2030-02-01 --last-date 2030-02-28", utc_offset);
            assert_eq!(february.unwrap(), last_round + 1..=last_round + 28 * 144);
        }
    }

    #[test]
    fn refuses_ambiguous_and_empty_ranges() {
        for (options, expected) in [
            ("--last-date 2030-01-31T12:00:00", "YYYY-MM-DD"),
            ("--last-date 01/02/2030", "YYYY-MM-DD"),
            ("--last-date 2030-02-30", "YYYY-MM-DD"),
            ("--last-date 2029-12-31", "before the first deadline"),
            ("--first-date 2030-01-03 --last-date 2030-01-02", "after the last round"),
            ("--first-date 2030-01-03 --first-round 1", "cannot be used with"),
        ] {
            let error = select_rounds(options, 0).unwrap_err().to_string();
            assert!(error.contains(expected), "{options}: {error}");
        }
    }
}
