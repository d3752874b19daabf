//! The figures of one run. `docs/workloads.md` defines the main fields.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;
use zkpot_history::{History, TimeRange, Violation, check_history};
use zkpot_ledger::Round;

use super::observations::list_live_validators;
use super::round_figures::RoundFigures;
use super::{LoadRecord, Measurement, RunRecord};
use crate::breakdown::Breakdown;
use crate::clock::{SECOND_US, compute_interval_ms};
use crate::faults::InjectedFault;
use crate::scenario::Scenario;
use crate::schedule::Purpose;
use crate::statistics::{Percentiles, format_value};
use crate::workload::{Connections, FaultKind};

const MAX_PRINTED_VIOLATION_COUNT: usize = 20;

#[derive(Serialize)]
pub struct Summary {
    name: String,
    seed: u64,
    connections: Connections,
    violations: Vec<Violation>,
    generator_errors: Vec<String>,
    on_time_count: usize,
    on_time_missing: usize,
    last_second: ClassCounts,
    late: ClassCounts,
    over_limit: ClassCounts,
    receipt_ms: Percentiles,
    finality_ms: Percentiles,
    refusals: BTreeMap<String, usize>,
    validator_cpu_seconds: Option<f64>,
    validator_peak_rss_mib: Option<f64>,
    receipt_ms_by_group: BTreeMap<String, Percentiles>,
    send_lag_ms: Percentiles,
    failure_causes: BTreeMap<String, usize>,
    flood_connections_per_second: Option<f64>,
    #[serde(flatten)]
    round_figures: RoundFigures,
    outcomes: BTreeMap<&'static str, BTreeMap<String, usize>>,
    rounds: Vec<RoundSummary>,
    faults: Vec<FaultSummary>,
    breakdown: Breakdown,
}

#[derive(Clone, Copy, Serialize)]
struct ClassCounts {
    count: usize,
    missing: usize,
}

#[derive(Serialize)]
struct RoundSummary {
    round: Round,
    on_time_count: usize,
    on_time_missing: usize,
    receipt_ms: Percentiles,
    finality_ms: Option<f64>,
}

#[derive(Serialize)]
struct FaultSummary {
    kind: FaultKind,
    round: Round,
    validators: Vec<usize>,
    catch_up_ms: Option<f64>,
}

/// How an honest submission is counted.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    OnTime,
    LastSecond,
    Late,
    OverLimit,
}

/// Honest submissions with their classes.
struct Sample<'a>(Vec<(Class, &'a Measurement)>);

impl<'a> Sample<'a> {
    fn new(RunRecord { history, load, .. }: &'a RunRecord) -> Self {
        let measurements = &load.measurements;
        let mut weights = BTreeMap::<_, BTreeMap<_, _>>::new();
        for Measurement { request, submission_index, .. } in measurements {
            let header = submission_index.map(|index| &history.submissions[index].header);
            let weight = header.map(|header| (header.compute_id(), header.compute_weight()));
            weights.entry((request.round, request.bank)).or_default().extend(weight);
        }
        let honest = measurements.iter().filter(|entry| entry.request.purpose == Purpose::Honest);
        let classified = honest.map(|measurement| {
            let Measurement { request, scheduled_us, .. } = *measurement;
            let weight: usize = weights[&(request.round, request.bank)].values().sum();
            let class = if weight > zkpot_ledger::MAX_SENDER_WEIGHT {
                Class::OverLimit
            } else if history.is_on_time(request.round, scheduled_us) {
                Class::OnTime
            } else if scheduled_us < history.get_deadline_us(request.round) {
                Class::LastSecond
            } else {
                Class::Late
            };
            (class, measurement)
        });
        Self(classified.collect())
    }

    fn filter_by(&self, predicate: impl Fn(&Measurement) -> bool) -> Self {
        Self(self.0.iter().copied().filter(|(_, measurement)| predicate(measurement)).collect())
    }

    fn count_class(&self, class: Class) -> ClassCounts {
        let members = self.0.iter().filter(|(other, _)| *other == class);
        let missing = members.clone().filter(|(_, measurement)| !measurement.is_saved()).count();
        ClassCounts { count: members.count(), missing }
    }

    fn compute_receipt_ms(&self) -> Percentiles {
        let saved = self.0.iter().filter(|(_, measurement)| measurement.is_saved());
        saved.map(|(_, entry)| compute_interval_ms(entry.scheduled_us, entry.end_us)).collect()
    }
}

impl Summary {
    pub fn new(scenario: &Scenario, record: &RunRecord) -> Self {
        let RunRecord { history, load, faults, observations, .. } = record;
        let LoadRecord { measurements, flood_connection_count, generator_errors, .. } = load;
        let (workload, sample) = (&scenario.workload, Sample::new(record));
        let rounds = (1..=workload.last_round).map(|round| {
            let sample = sample.filter_by(|measurement| measurement.request.round == round);
            let ClassCounts { count, missing } = sample.count_class(Class::OnTime);
            let members = workload.get_committee_processes(round);
            RoundSummary {
                round,
                on_time_count: count,
                on_time_missing: missing,
                receipt_ms: sample.compute_receipt_ms(),
                finality_ms: compute_finality_ms(history, round, &members),
            }
        });
        let rounds: Vec<_> = rounds.collect();
        let (mut refusals, mut outcomes) = (BTreeMap::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for Measurement { request, outcome, is_refused, .. } in measurements {
            *outcomes
                .entry(request.purpose.get_name())
                .or_default()
                .entry(outcome.clone())
                .or_default() += 1;
            if *is_refused {
                *refusals.entry(outcome.clone()).or_default() += 1;
            }
        }
        let on_time = sample.count_class(Class::OnTime);
        let round_figures = RoundFigures::new(scenario, record);
        let mut failure_causes = BTreeMap::new();
        for cause in measurements.iter().filter_map(|entry| entry.failure_cause.clone()) {
            *failure_causes.entry(cause).or_default() += 1;
        }
        let usages = record.iterate_validator_usages().map(|(_, usage)| usage);
        let lags = measurements.iter().map(|m| compute_interval_ms(m.scheduled_us, m.start_us));
        Self {
            name: workload.name.clone(),
            seed: workload.seed,
            connections: workload.connections,
            violations: check_history(history),
            generator_errors: generator_errors.clone(),
            on_time_count: on_time.count,
            on_time_missing: on_time.missing,
            last_second: sample.count_class(Class::LastSecond),
            late: sample.count_class(Class::Late),
            over_limit: sample.count_class(Class::OverLimit),
            receipt_ms: sample.compute_receipt_ms(),
            finality_ms: rounds.iter().filter_map(|round| round.finality_ms).collect(),
            refusals,
            validator_cpu_seconds: usages
                .clone()
                .map(|usage| usage.get_cpu_seconds())
                .reduce(f64::max),
            validator_peak_rss_mib: usages.map(|usage| usage.peak_rss_mib).reduce(f64::max),
            receipt_ms_by_group: compute_group_figures(scenario, measurements, &sample),
            send_lag_ms: lags.collect(),
            failure_causes,
            flood_connections_per_second: workload.connection_flood.map(|flood| {
                *flood_connection_count as f64
                    / (flood.to - flood.from)
                    / workload.last_round as f64
            }),
            round_figures,
            outcomes,
            rounds,
            faults: faults.iter().map(|fault| summarize_fault(history, fault)).collect(),
            breakdown: Breakdown::new(observations),
        }
    }

    /// Returns whether the run is valid, broke no promise, and got each bank its rows and results.
    pub fn has_passed(&self, should_require_receipts: bool) -> bool {
        self.violations.is_empty()
            && self.generator_errors.is_empty()
            && self.round_figures.is_complete()
            && !(should_require_receipts && self.on_time_missing > 0)
    }
}

fn compute_group_figures(
    scenario: &Scenario,
    measurements: &[Measurement],
    sample: &Sample,
) -> BTreeMap<String, Percentiles> {
    let mut groups = BTreeMap::new();
    let models = &scenario.workload.models;
    for (index, model) in models.iter().enumerate().filter(|_| models.len() > 1) {
        let group = sample.filter_by(|entry| scenario.model_indexes[entry.request.bank] == index);
        groups.insert(model.kind.to_string(), group.compute_receipt_ms());
    }
    let get_site = |entry: &Measurement| scenario.topology.get_site(Some(entry.request.bank));
    for (index, region) in scenario.workload.regions.iter().enumerate() {
        let group = sample.filter_by(|entry| get_site(entry).region == index);
        groups.insert(format!("region {}", region.name), group.compute_receipt_ms());
    }
    let processor_count = scenario.topology.processor_sites.len();
    for processor in (0..processor_count).map(Some).chain((processor_count > 0).then_some(None)) {
        let group = sample.filter_by(|entry| get_site(entry).processor == processor);
        let name = processor
            .map_or_else(|| "independent".to_owned(), |index| format!("processor {index}"));
        groups.insert(name, group.compute_receipt_ms());
    }
    let floods = measurements.iter().filter(|measurement| measurement.request.is_flood);
    let flooding_banks: BTreeSet<_> = floods.map(|measurement| measurement.request.bank).collect();
    if !flooding_banks.is_empty() {
        let group = sample.filter_by(|entry| !flooding_banks.contains(&entry.request.bank));
        groups.insert("not flooding".to_owned(), group.compute_receipt_ms());
    }
    groups
}

/// Returns the latest of `times`, or `None` if there is none or one is missing.
fn find_latest_time(times: impl Iterator<Item = Option<u64>>) -> Option<u64> {
    times.collect::<Option<Vec<_>>>()?.into_iter().max()
}

/// Returns `None` if every member had a fault, or if one without a fault never showed the round.
fn compute_finality_ms(history: &History, round: Round, members: &[usize]) -> Option<f64> {
    let report_times =
        list_live_validators(history, round, members).into_iter().map(|each| each.report_us);
    Some(compute_interval_ms(history.get_deadline_us(round), find_latest_time(report_times)?))
}

fn summarize_fault(history: &History, injected: &InjectedFault) -> FaultSummary {
    let InjectedFault { kind, round, fault } = injected;
    let TimeRange { start_us, end_us } = fault.time;
    let due_round = history.genesis.timing.get_round_at(end_us / 1000).saturating_sub(1);
    let targets = fault.validators.iter();
    let report_us = find_latest_time(
        targets.map(|&target| history.find_report_us(target, due_round, start_us)),
    );
    let catch_up_ms = report_us
        .filter(|_| due_round > 0 && history.get_deadline_us(due_round) >= start_us - SECOND_US)
        .map(|time_us| compute_interval_ms(end_us, time_us).max(0.0));
    FaultSummary { kind: *kind, round: *round, validators: fault.validators.clone(), catch_up_ms }
}

fn format_counts(counts: &BTreeMap<String, usize>) -> String {
    let parts: Vec<_> = counts.iter().map(|(name, count)| format!("{name} {count}")).collect();
    if parts.is_empty() { "none".to_owned() } else { parts.join(", ") }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut write_row =
            |label: &str, value: &dyn fmt::Display| write_row(formatter, label, value);
        write_row(
            "workload",
            &format_args!("{}, seed {}, connections {}", self.name, self.seed, self.connections),
        )?;
        for (kind, counts) in &self.outcomes {
            write_row(&format!("  {kind}"), &format_counts(counts))?;
        }
        for FaultSummary { kind, round, validators, catch_up_ms } in &self.faults {
            let (count, catch_up_ms) = (validators.len(), format_value(*catch_up_ms));
            write_row(
                "fault",
                &format!("round {round}: {kind} of {count}; catch_up_ms {catch_up_ms}"),
            )?;
        }
        for RoundSummary { round, on_time_missing, receipt_ms, finality_ms, .. } in &self.rounds {
            let finality_ms = format_value(*finality_ms);
            let row = format!(
                "receipt_ms {receipt_ms}; finality_ms {finality_ms}; missing {on_time_missing}"
            );
            write_row(&format!("round {round}"), &row)?;
        }
        for (group, receipt_ms) in &self.receipt_ms_by_group {
            write_row(group, &format_args!("receipt_ms {receipt_ms}"))?;
        }
        if let Some(rate) = self.flood_connections_per_second {
            write_row("flood_connections_per_second", &rate.round())?;
        }
        for (cause, count) in &self.failure_causes {
            write_row("failure_cause", &format_args!("{count}: {cause}"))?;
        }
        self.generator_errors.iter().try_for_each(|error| write_row("generator_error", error))?;
        for (label, ClassCounts { count, missing }) in [
            ("last_second", self.last_second),
            ("late", self.late),
            ("over_limit", self.over_limit),
        ] {
            write_row(label, &format_args!("{count}, of which {missing} missing"))?;
        }
        write_row("refusals", &format_counts(&self.refusals))?;
        write_row("send_lag_ms", &self.send_lag_ms)?;
        write_row("validator_cpu_seconds", &format_value(self.validator_cpu_seconds))?;
        write_row("validator_peak_rss_mib", &format_value(self.validator_peak_rss_mib))?;
        write_row("on_time_count", &self.on_time_count)?;
        write_row("on_time_missing", &self.on_time_missing)?;
        write_row("receipt_ms", &self.receipt_ms)?;
        write_row("finality_ms", &self.finality_ms)?;
        write!(formatter, "{}", self.round_figures)?;
        write_violations(formatter, &self.violations)?;
        write!(formatter, "\n{}", self.breakdown)
    }
}

pub fn write_row(
    formatter: &mut fmt::Formatter<'_>,
    label: &str,
    value: &dyn fmt::Display,
) -> fmt::Result {
    writeln!(formatter, "{label:<30}{value}")
}

/// Writes the number of `violations` and the first few of them.
pub fn write_violations(
    formatter: &mut fmt::Formatter<'_>,
    violations: &[Violation],
) -> fmt::Result {
    write_row(formatter, "violations", &violations.len())?;
    let mut printed = violations.iter().take(MAX_PRINTED_VIOLATION_COUNT);
    printed.try_for_each(|Violation { promise, message }| {
        writeln!(formatter, "  {promise}: {message}")
    })
}
