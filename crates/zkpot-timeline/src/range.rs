//! Each validator's availability and latency over many rounds.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zkpot_ledger::Round;

use crate::report::{Cause, CauseKind, RoundReport};
use crate::statistics::Distribution;

/// The number of entries in [`RangeReport::slowest_rounds`].
const SLOW_ROUND_COUNT: usize = 5;

/// The service level of a range of rounds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RangeReport {
    /// The rounds of which at least 2f + 1 validators supplied a timeline. No other round is counted.
    pub round_count: usize,
    /// The rounds' report delays.
    pub report_delay: Option<Distribution>,
    /// The rounds with the longest report delay, in descending order.
    pub slowest_rounds: Vec<SlowRound>,
    /// The validators of any of the rounds, by name.
    pub validators: Vec<ValidatorService>,
    /// The banks that kept a round open, in descending order of the total delay.
    pub banks: Vec<BankDelays>,
}

/// One of the slowest rounds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowRound {
    /// The round.
    pub round: Round,
    /// When the median validator reported it, in milliseconds after its deadline.
    pub report_delay_ms: u32,
    /// Its main cause.
    pub cause: Option<Cause>,
}

/// One validator's service level.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ValidatorService {
    /// Its name.
    pub name: String,
    /// The counted rounds of which it was a member.
    pub round_count: usize,
    /// The share of those in which it was not absent, in percent.
    pub availability_percent: f64,
    /// The share in which it was neither absent nor late, in percent.
    pub punctuality_percent: f64,
    /// The number of rounds in which it was late or absent, by cause.
    pub late_round_counts: BTreeMap<CauseKind, usize>,
    /// The rounds that it closed late, by its own account because of banks.
    pub held_round_count: usize,
    /// The rounds in which it made conflicting signatures.
    pub conflict_count: usize,
    /// Its delays in the rounds in which it was not absent.
    pub delay: Option<Distribution>,
    /// The rounds' median round trips to it.
    pub round_trip: Option<Distribution>,
    /// The rounds' median latencies of its acks, by its own statement.
    pub ack_latency: Option<Distribution>,
}

/// How often one bank kept a round open.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BankDelays {
    /// Its name.
    pub name: String,
    /// The rounds that waited for it.
    pub round_count: usize,
    /// The total time for which those rounds waited for banks, in milliseconds.
    pub delay_ms: u64,
}

/// Accumulates a [`RangeReport`].
#[derive(Debug, Default)]
pub struct RangeSummary {
    round_count: usize,
    report_delays_ms: Vec<u32>,
    slowest_rounds: Vec<SlowRound>,
    validators: BTreeMap<String, ValidatorSamples>,
    banks: BTreeMap<String, BankDelays>,
}

#[derive(Debug, Default)]
struct ValidatorSamples {
    round_count: usize,
    late_round_counts: BTreeMap<CauseKind, usize>,
    held_round_count: usize,
    conflict_count: usize,
    /// One for each round in which the validator was not absent.
    delays_ms: Vec<u32>,
    round_trips_ms: Vec<u32>,
    ack_latencies_ms: Vec<u32>,
}

impl RangeSummary {
    /// Counts the round of `report`, if enough validators have supplied their timelines.
    pub fn add_report(&mut self, report: &RoundReport) {
        if !report.is_confirmed {
            return;
        }
        self.round_count += 1;
        if let Some(report_delay_ms) = report.report_delay_ms {
            self.report_delays_ms.push(report_delay_ms);
            let cause = report.causes.first().cloned();
            self.slowest_rounds.push(SlowRound { round: report.round, report_delay_ms, cause });
            self.slowest_rounds.sort_by_key(|round| Reverse(round.report_delay_ms));
            self.slowest_rounds.truncate(SLOW_ROUND_COUNT);
        }
        for row in &report.validators {
            let samples = self.validators.entry(row.name.clone()).or_default();
            samples.round_count += 1;
            if let Some(kind) = row.lateness {
                *samples.late_round_counts.entry(kind).or_default() += 1;
            }
            samples.held_round_count += usize::from(row.is_held);
            samples.conflict_count +=
                report.conflicts.iter().filter(|conflict| conflict.validator == row.name).count();
            samples.delays_ms.extend((!row.is_absent).then_some(row.delay_ms));
            samples.round_trips_ms.extend(row.round_trip_ms);
            samples.ack_latencies_ms.extend(row.ack_latency.map(|latency| latency.median_ms));
        }
        for cause in report.causes.iter().filter(|cause| cause.kind == CauseKind::Bank) {
            for name in &cause.banks {
                let bank = self.banks.entry(name.clone()).or_default();
                bank.round_count += 1;
                bank.delay_ms += u64::from(cause.delay_ms);
            }
        }
    }

    /// Returns the report of the counted rounds.
    pub fn into_report(self) -> RangeReport {
        let banks = self.banks.into_iter().map(|(name, bank)| BankDelays { name, ..bank });
        let mut banks: Vec<_> = banks.collect();
        banks.sort_by_key(|bank| Reverse(bank.delay_ms));
        let validators = self.validators.into_iter().map(|(name, samples)| {
            let compute_percent = |count: usize| 100.0 * count as f64 / samples.round_count as f64;
            let late_round_count: usize = samples.late_round_counts.values().sum();
            ValidatorService {
                name,
                round_count: samples.round_count,
                availability_percent: compute_percent(samples.delays_ms.len()),
                punctuality_percent: compute_percent(samples.round_count - late_round_count),
                late_round_counts: samples.late_round_counts,
                held_round_count: samples.held_round_count,
                conflict_count: samples.conflict_count,
                delay: Distribution::from_values(samples.delays_ms),
                round_trip: Distribution::from_values(samples.round_trips_ms),
                ack_latency: Distribution::from_values(samples.ack_latencies_ms),
            }
        });
        RangeReport {
            round_count: self.round_count,
            report_delay: Distribution::from_values(self.report_delays_ms),
            slowest_rounds: self.slowest_rounds,
            validators: validators.collect(),
            banks,
        }
    }
}
