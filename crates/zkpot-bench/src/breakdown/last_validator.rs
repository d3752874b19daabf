//! What the validators waited for after the deadline, and why the last one to report was last.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use zkpot_api::Wait;
use zkpot_history::TimeRange;
use zkpot_ledger::Round;
use zkpot_timeline::Phase;

use super::format_seconds;
use super::observations::{Observations, RoundObservations, ValidatorObservation};
use super::phases::find_phase_seconds;
use crate::sampling::Counter;
use crate::statistics::Quantiles;

/// A validator that used this multiple of the median's CPU time had more work, or slower cores.
const MORE_WORK_RATIO: f64 = 1.25;
/// One that lost this many more percentage points to the hypervisor had a slower machine.
const MORE_STEAL_PERCENT: f64 = 5.0;

/// Returns the mean seconds for which a live validator waited for each thing, from the deadline to its report.
pub fn compute_mean_waits(observations: &Observations) -> BTreeMap<Wait, f64> {
    let timelines = observations.rounds.iter().flat_map(|round| {
        round.live_validators.iter().filter_map(|validator| round.find_timeline(validator))
    });
    let timelines = Vec::from_iter(timelines.filter(|timeline| timeline.phases.is_some()));
    let mut waits = BTreeMap::new();
    for (wait, duration_ms) in timelines.iter().flat_map(|timeline| &timeline.waits_ms) {
        *waits.entry(*wait).or_insert(0.0) +=
            f64::from(*duration_ms) / 1000.0 / timelines.len() as f64;
    }
    waits
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    #[strum(to_string = "a fault")]
    Fault,
    #[strum(to_string = "a slower machine")]
    SlowerMachine,
    #[strum(to_string = "more work, or slower cores")]
    MoreWork,
    #[strum(to_string = "its own queues")]
    OwnQueues,
    #[strum(to_string = "waiting for others")]
    WaitingForOthers,
    #[strum(to_string = "unknown, because it supplied no timeline")]
    Unknown,
}

/// A figure of the last validator, and the median of all live ones.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Comparison {
    pub own: f64,
    pub median: f64,
}

/// The live validator that reported last, in the round that was reported latest. Times are in seconds.
#[derive(Debug, Serialize)]
pub struct LastValidator {
    pub round: Round,
    pub validator: usize,
    pub reason: Reason,
    pub report: Comparison,
    /// From the 90th percentile's report to its own.
    pub tail_seconds: f64,
    /// The wait in which it lost the most against the median.
    pub wait: Option<(Wait, Comparison)>,
    /// The next two are from the start of the burst until its report.
    pub cpu_seconds: Option<Comparison>,
    pub steal_percent: Option<Comparison>,
}

impl LastValidator {
    pub fn new(observations: &Observations) -> Option<Self> {
        let find_report = |round, validator| find_phase_seconds(round, validator, Phase::Reported);
        let reports = observations.rounds.iter().flat_map(|round: &RoundObservations| {
            round
                .live_validators
                .iter()
                .filter_map(move |each| Some((round, each, find_report(round, each)?)))
        });
        let (round, last, seconds) =
            reports.max_by(|first, second| first.2.total_cmp(&second.2))?;
        let compare = |get_value: &dyn Fn(&ValidatorObservation) -> Option<f64>| {
            let median = Quantiles::new(round.live_validators.iter().filter_map(get_value))?.p50;
            Some(Comparison { own: get_value(last)?, median })
        };
        let time = TimeRange {
            start_us: round.burst.start_us,
            end_us: round.deadline_us.saturating_add((seconds * 1e6) as u64),
        };
        let cpu_seconds = compare(&|each| {
            Some(
                observations.find_host(each.process_index)?.validators[&each.process_index]
                    .compute_cpu_seconds(time),
            )
        });
        let steal_percent = compare(&|each| {
            observations.find_host(each.process_index)?.compute_percent(Counter::Steal, time)
        });
        let own_waits = BTreeSet::from_iter(
            round.find_timeline(last).iter().flat_map(|timeline| timeline.waits_ms.keys()),
        );
        let waits = own_waits.into_iter().filter_map(|wait| {
            let get_seconds = |each: &_| {
                Some(
                    f64::from(*round.find_timeline(each)?.waits_ms.get(wait).unwrap_or(&0))
                        / 1000.0,
                )
            };
            Some((*wait, compare(&get_seconds)?))
        });
        let wait = waits.max_by(|(_, first), (_, second)| {
            (first.own - first.median).total_cmp(&(second.own - second.median))
        });
        let reason = match wait.map(|(wait, _)| wait) {
            _ if observations.iterate_faults(last.process_index, time).next().is_some() => {
                Reason::Fault
            }
            None => Reason::Unknown,
            Some(Wait::Disk) => Reason::SlowerMachine,
            Some(Wait::Stall | Wait::Requests | Wait::Verifier) => {
                if steal_percent.is_some_and(|steal| steal.own >= steal.median + MORE_STEAL_PERCENT)
                {
                    Reason::SlowerMachine
                } else if cpu_seconds.is_some_and(|cpu| cpu.own >= cpu.median * MORE_WORK_RATIO) {
                    Reason::MoreWork
                } else {
                    Reason::OwnQueues
                }
            }
            Some(_) => Reason::WaitingForOthers,
        };
        let quantiles = Quantiles::new(
            round.live_validators.iter().filter_map(|each| find_report(round, each)),
        )?;
        Some(Self {
            round: round.round,
            validator: last.process_index,
            reason,
            report: Comparison { own: seconds, median: quantiles.p50 },
            tail_seconds: seconds - quantiles.p90,
            wait,
            cpu_seconds,
            steal_percent,
        })
    }

    pub fn describe(&self) -> String {
        let Self { round, validator, reason, report, .. } = self;
        let format_pair = |Comparison { own, median }| {
            format!("{} s, against {}", format_seconds(own), format_seconds(median))
        };
        let mut text = format!(
            "Validator {validator} reported round {round} last, after {} for the median. The tail from the 90% is {} s. \
             The reason is {reason}.",
            format_pair(*report),
            format_seconds(self.tail_seconds),
        );
        text.extend(self.wait.map(|(wait, pair)| {
            format!(" Its wait `{}` took {}.", <&str>::from(wait), format_pair(pair))
        }));
        text.extend(self.cpu_seconds.map(|pair| {
            format!(" Since the burst began, its CPU time was {}.", format_pair(pair))
        }));
        text.extend(self.steal_percent.map(|Comparison { own, median }| {
            format!(" The hypervisor took {own:.0}% of its host, against {median:.0}%.")
        }));
        text
    }
}
