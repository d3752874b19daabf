//! Where a run's time went: the phases beside their limits, the use of the cores, and why the last
//! ones were last. It is a pure function of the run's [`Observations`], and is displayed as Markdown.

mod last_validator;
mod limits;
mod markdown;
mod observations;
mod phases;
mod relays;
mod shares;
mod slowest_receipts;
mod starvation;
#[cfg(test)]
mod tests;
mod windows;

use std::collections::BTreeMap;

use serde::Serialize;
use strum::VariantArray;
use zkpot_api::Wait;
use zkpot_ledger::Round;
use zkpot_timeline::Cause;

use self::last_validator::{LastValidator, compute_mean_waits};
use self::limits::Limits;
pub use self::observations::{
    FaultObservation, GeneratorObservations, Observations, ReceiptObservation, ReceiptPhases,
    RoundObservations, Sender, ValidatorObservation,
};
use self::phases::{PhaseRow, list_phase_rows};
use self::relays::RelayUsage;
use self::shares::WindowShares;
use self::slowest_receipts::SlowestReceipts;
use self::starvation::list_starvation;
use self::windows::{Window, WindowKind};

#[derive(Serialize)]
pub struct Breakdown {
    workload: String,
    /// The numbers of validators, hosts and cores.
    setup: String,
    phases: Vec<PhaseRow>,
    limits: Limits,
    limit_explanation: Vec<String>,
    relays: RelayUsage,
    shares: Vec<WindowShares>,
    /// What a live validator waited for, from the deadline to its report.
    mean_wait_seconds: BTreeMap<Wait, f64>,
    /// What the validators' timelines blame.
    causes: BTreeMap<Round, Vec<Cause>>,
    slowest_receipts: Option<SlowestReceipts>,
    last_validator: Option<LastValidator>,
    starvation: Vec<String>,
}

impl Breakdown {
    pub fn new(observations: &Observations) -> Self {
        let limits = Limits::new(observations);
        let windows =
            WindowKind::VARIANTS.iter().filter_map(|kind| Window::new(observations, *kind));
        let windows: Vec<_> = windows.collect();
        let causes = observations.rounds.iter().filter_map(|round| {
            Some((round.round, round.timeline.as_ref()?.causes.clone()))
                .filter(|(_, causes)| !causes.is_empty())
        });
        Self {
            workload: observations.workload_name.clone(),
            setup: describe_setup(observations),
            phases: list_phase_rows(observations, &limits),
            limit_explanation: limits.explain(observations.validator_count),
            limits,
            relays: RelayUsage::new(observations),
            starvation: list_starvation(observations, &windows),
            shares: windows
                .into_iter()
                .filter_map(|window| WindowShares::new(observations, window))
                .collect(),
            mean_wait_seconds: compute_mean_waits(observations),
            causes: causes.collect(),
            slowest_receipts: SlowestReceipts::new(observations),
            last_validator: LastValidator::new(observations),
        }
    }
}

fn describe_setup(observations: &Observations) -> String {
    let Observations { validator_count, rounds, receipts, hosts, generators, .. } = observations;
    let live_count = rounds.iter().map(|round| round.live_validators.len()).min().unwrap_or(0);
    format!(
        "Rounds: {}. Receipts: {}. Validators: {validator_count}, of which at least {live_count} were live. Hosts: {}, \
         with {} cores in all. Load generators: {}.",
        rounds.len(),
        receipts.len(),
        hosts.len(),
        hosts.values().map(|host| host.core_count).sum::<usize>(),
        generators.len(),
    )
}

/// Formats seconds with three significant digits, and at most three decimals.
fn format_seconds(seconds: f64) -> String {
    let decimal_count =
        [0.9995, 9.995, 99.95].iter().filter(|bound| seconds.abs() < **bound).count();
    format!("{seconds:.decimal_count$}")
}

/// Formats a time that is relative to the deadline T.
fn format_offset(seconds: f64) -> String {
    let number = format!("{:.2}", seconds.abs());
    match number.trim_end_matches('0').trim_end_matches('.') {
        "0" => "T".to_owned(),
        number => format!("T {} {number}", if seconds < 0.0 { '−' } else { '+' }),
    }
}
