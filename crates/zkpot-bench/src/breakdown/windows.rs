//! The parts of each round up to the time at which 90% have finished.

use serde::Serialize;
use zkpot_history::TimeRange;
use zkpot_timeline::Phase;

use super::format_offset;
use super::observations::{Observations, RoundObservations};
use super::phases::find_phase_seconds;
use crate::statistics::Quantiles;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum WindowKind {
    /// From the start of the burst until 90% of its submissions have a receipt.
    Receipts,
    /// From the deadline until 90% of the live validators have reported.
    Reports,
    /// From then until 90% of the banks have their result.
    Results,
}

/// One part of every round.
#[derive(Debug, Serialize)]
pub struct Window {
    #[serde(rename = "window")]
    pub kind: WindowKind,
    /// The means over the rounds, relative to the deadline.
    pub start_seconds: f64,
    pub end_seconds: f64,
    #[serde(skip)]
    pub ranges: Vec<TimeRange>,
}

impl Window {
    /// Returns `None` if no round has this part.
    pub fn new(observations: &Observations, kind: WindowKind) -> Option<Self> {
        let rounds = observations.rounds.iter();
        let (ranges, deadlines_us): (Vec<_>, Vec<_>) = rounds
            .filter_map(|round| Some((find_range(observations, round, kind)?, round.deadline_us)))
            .unzip();
        let compute_mean = |get_time_us: fn(&TimeRange) -> u64| {
            let offsets_us = ranges
                .iter()
                .zip(&deadlines_us)
                .map(|(time, deadline_us)| get_time_us(time) as f64 - *deadline_us as f64);
            offsets_us.sum::<f64>() / ranges.len() as f64 / 1e6
        };
        let (start_seconds, end_seconds) =
            (compute_mean(|time| time.start_us), compute_mean(|time| time.end_us));
        (!ranges.is_empty()).then_some(Self { kind, start_seconds, end_seconds, ranges })
    }

    pub fn describe(&self) -> String {
        let event = match self.kind {
            WindowKind::Receipts => "90% of the burst has a receipt",
            WindowKind::Reports => "90% have reported",
            WindowKind::Results => "90% have a result",
        };
        format!(
            "{} to {}, when {event}",
            format_offset(self.start_seconds),
            format_offset(self.end_seconds)
        )
    }
}

fn find_range(
    observations: &Observations,
    round: &RoundObservations,
    kind: WindowKind,
) -> Option<TimeRange> {
    let find_p90_us = |times_us: Vec<u64>| {
        Some(Quantiles::new(times_us.into_iter().map(|time| time as f64))?.p90 as u64)
    };
    let find_reports_us = || {
        let times = round
            .live_validators
            .iter()
            .filter_map(|each| find_phase_seconds(round, each, Phase::Reported));
        find_p90_us(
            times.map(|seconds| round.deadline_us.saturating_add((seconds * 1e6) as u64)).collect(),
        )
    };
    let receipts = observations.iterate_receipts(round.round);
    let (start_us, end_us) = match kind {
        WindowKind::Receipts => {
            let burst = receipts.filter(|receipt| {
                (round.burst.start_us..=round.burst.end_us).contains(&receipt.scheduled_us)
            });
            (round.burst.start_us, find_p90_us(burst.map(|receipt| receipt.end_us).collect())?)
        }
        WindowKind::Reports => (round.deadline_us, find_reports_us()?),
        WindowKind::Results => (
            find_reports_us()?,
            find_p90_us(receipts.filter_map(|receipt| receipt.result_us).collect())?,
        ),
    };
    (start_us < end_us).then_some(TimeRange { start_us, end_us })
}
