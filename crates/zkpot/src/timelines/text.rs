//! The text form of the timelines' reports.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use zkpot_client::format_time;
use zkpot_ledger::Round;
use zkpot_timeline::{Cause, Distribution, RangeReport, ValidatorReport};

use super::TimelineReport;
use crate::format::format_table;

fn format_duration(duration_ms: impl Into<u64>) -> String {
    match duration_ms.into() {
        duration_ms @ ..10_000 => format!("{duration_ms} ms"),
        duration_ms => format!("{:.1} s", duration_ms as f64 / 1000.0),
    }
}

fn format_optional(duration_ms: Option<u32>) -> String {
    duration_ms.map(format_duration).unwrap_or_default()
}

/// Returns the description of `cause`, with the names that it concerns.
pub fn describe_cause(cause: &Cause) -> String {
    let lists = [&cause.banks, &cause.validators].into_iter().filter(|names| !names.is_empty());
    let lists: Vec<_> = lists.map(|names| names.join(", ")).collect();
    match &lists[..] {
        [] => cause.kind.to_string(),
        lists => format!("{}: {}", cause.kind, lists.join(", at ")),
    }
}

fn format_validator(row: &ValidatorReport) -> [String; 8] {
    let longest_wait = row.waits_ms.iter().max_by_key(|(_, duration_ms)| **duration_ms);
    let longest_wait = longest_wait.map(|(wait, duration_ms)| {
        format!("{} {}", <&str>::from(wait), format_duration(*duration_ms))
    });
    let state = row.lateness.map(|kind| <&str>::from(kind).to_owned());
    let held_state = row.is_held.then(|| "held".to_owned());
    [
        row.name.clone(),
        state.or(held_state).unwrap_or_else(|| "punctual".to_owned()),
        if row.is_absent { String::new() } else { format_duration(row.delay_ms) },
        format_optional(row.round_trip_ms),
        format_optional(row.phases.and_then(|phases| phases.closed_ms)),
        format_optional(row.phases.and_then(|phases| phases.reported_ms)),
        format_optional(row.ack_latency.map(|latency| latency.median_ms)),
        longest_wait.unwrap_or_default(),
    ]
}

fn format_relays(row: &ValidatorReport) -> Option<[String; 8]> {
    let relays = row.relays.as_ref()?;
    Some([
        row.name.clone(),
        relays.decoded_count.to_string(),
        relays.failed_count.to_string(),
        relays.abandoned_count.to_string(),
        format!("{:.1} MB", relays.sent_bytes as f64 / 1e6),
        format_duration(relays.median_ms),
        format_duration(relays.p99_ms),
        format_duration(relays.max_wait_ms),
    ])
}

impl fmt::Display for TimelineReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let report = &self.round;
        let header = [
            "Validator",
            "State",
            "Delay",
            "Round trip",
            "Closed",
            "Reported",
            "Acks",
            "Longest wait",
        ];
        writeln!(
            formatter,
            "{}\n",
            format_table(header, report.validators.iter().map(format_validator))
        )?;
        let phases = report.phases.iter().map(|summary| {
            let Distribution { count, median_ms, p90_ms, max_ms, .. } = summary.times;
            let [median, p90, max] = [median_ms, p90_ms, max_ms].map(format_duration);
            [<&str>::from(summary.phase).to_owned(), count.to_string(), median, p90, max]
        });
        let header = ["After the deadline", "Validators", "Half", "90%", "Last"];
        writeln!(formatter, "{}\n", format_table(header, phases))?;
        let relay_rows = Vec::from_iter(report.validators.iter().filter_map(format_relays));
        if !relay_rows.is_empty() {
            let header =
                ["Relays of", "Decoded", "Failed", "Abandoned", "Sent", "Half", "99%", "Backlog"];
            writeln!(formatter, "{}\n", format_table(header, relay_rows.into_iter()))?;
        }
        let mut names_by_error = BTreeMap::<_, Vec<_>>::new();
        for (name, error) in &self.missing_timelines {
            names_by_error.entry(error).or_default().push(name.as_str());
        }
        for (error, names) in names_by_error {
            writeln!(formatter, "No timeline from {}: {error}", names.join(", "))?;
        }
        if !report.is_confirmed {
            let (count, total) = (report.timeline_count, report.validators.len());
            writeln!(
                formatter,
                "Only {count} of {total} validators supplied a timeline, so liars could hide their lateness"
            )?;
        }
        let (round, deadline) = (report.round, format_time(report.deadline_ms));
        match report.report_delay_ms.map(format_duration) {
            Some(delay) => writeln!(
                formatter,
                "Round {round} was reported {delay} after its deadline, {deadline}"
            )?,
            None => writeln!(
                formatter,
                "Round {round}, whose deadline was {deadline}, is not reported"
            )?,
        }
        for cause in &report.causes {
            writeln!(
                formatter,
                "Cause, {}: {}",
                format_duration(cause.delay_ms),
                describe_cause(cause)
            )?;
        }
        match &report.late_validators[..] {
            [] => writeln!(formatter, "Late validators: none")?,
            names => writeln!(formatter, "Late validators: {}", names.join(", "))?,
        }
        if !report.invalid_piece_senders.is_empty() {
            writeln!(
                formatter,
                "Relayed invalid pieces: {}",
                report.invalid_piece_senders.join(", ")
            )?;
        }
        for (name, time_ms) in &self.slow_apis_ms {
            writeln!(
                formatter,
                "Slow now: {name} answers this client after {}",
                format_duration(*time_ms)
            )?;
        }
        report.conflicts.iter().try_for_each(|conflict| {
            let name = &conflict.validator;
            writeln!(
                formatter,
                "Conflicting signatures of {name}; run `zkpot ledger evidence export`"
            )
        })
    }
}

/// The report of a range of rounds.
#[derive(Serialize)]
pub struct RangeOutput {
    pub first_round: Round,
    pub last_round: Round,
    #[serde(flatten)]
    pub report: RangeReport,
}

impl fmt::Display for RangeOutput {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_round, last_round, report } = self;
        let rows = report.validators.iter().map(|row| {
            let causes =
                row.late_round_counts.iter().map(|(kind, count)| (<&str>::from(kind), count));
            let others =
                [("held", &row.held_round_count), ("conflicting_signatures", &row.conflict_count)];
            let others = others.into_iter().filter(|(_, count)| **count > 0);
            let causes: Vec<_> =
                causes.chain(others).map(|(name, count)| format!("{name} {count}")).collect();
            [
                row.name.clone(),
                row.round_count.to_string(),
                format!("{:.2}%", row.availability_percent),
                format!("{:.2}%", row.punctuality_percent),
                format_optional(row.delay.map(|delay| delay.median_ms)),
                format_optional(row.delay.map(|delay| delay.p99_ms)),
                format_optional(row.round_trip.map(|round_trip| round_trip.median_ms)),
                format_optional(row.ack_latency.map(|latency| latency.median_ms)),
                causes.join(", "),
            ]
        });
        let header = [
            "Validator",
            "Rounds",
            "Available",
            "Punctual",
            "Delay p50",
            "Delay p99",
            "Round trip",
            "Acks",
            "Rounds by cause",
        ];
        writeln!(formatter, "{}\n", format_table(header, rows))?;
        writeln!(
            formatter,
            "Rounds {first_round} to {last_round}: {} have enough timelines to count",
            report.round_count
        )?;
        if let Some(Distribution { median_ms, p99_ms, max_ms, .. }) = report.report_delay {
            let [median, p99, max] = [median_ms, p99_ms, max_ms].map(format_duration);
            writeln!(formatter, "Report delay: median {median}, p99 {p99}, maximum {max}")?;
        }
        for slow in &report.slowest_rounds {
            let Some(cause) = slow.cause.as_ref().map(describe_cause) else { continue };
            writeln!(
                formatter,
                "Round {} took {}; {cause}",
                slow.round,
                format_duration(slow.report_delay_ms)
            )?;
        }
        report.banks.iter().try_for_each(|bank| {
            let (name, count, delay) =
                (&bank.name, bank.round_count, format_duration(bank.delay_ms));
            writeln!(formatter, "Rounds that {name} kept open: {count}, for {delay} in all")
        })
    }
}
