//! When half, 90%, 99% and all of the receipts, validators and banks had finished each phase.

use serde::Serialize;
use strum::VariantArray;
use zkpot_ledger::get_fault_limit;
use zkpot_timeline::Phase;

use super::limits::Limits;
use super::observations::{
    Observations, ReceiptObservation, RoundObservations, ValidatorObservation,
};
use crate::statistics::Quantiles;

/// The names of the parts of [`ReceiptObservation::compute_phase_seconds`].
pub const RECEIPT_PHASES: [&str; 4] = ["send_lag", "votes", "verdicts", "acks"];

/// One row of the table, over all rounds. Times are in seconds.
#[derive(Debug, Serialize)]
pub struct PhaseRow {
    pub phase: &'static str,
    #[serde(skip)]
    pub label: String,
    pub limit: Option<f64>,
    /// The number of receipts, validators or banks that finished it, summed over the rounds.
    pub count: usize,
    #[serde(flatten)]
    pub times: Quantiles,
}

/// Returns the seconds from the deadline until `validator` finished `phase`. A report is timed by the
/// validator's own clock if it has a timeline, and otherwise by generator 0.
pub fn find_phase_seconds(
    round: &RoundObservations,
    validator: &ValidatorObservation,
    phase: Phase,
) -> Option<f64> {
    let own_ms = round
        .find_timeline(validator)
        .and_then(|timeline| phase.get_time_ms(timeline.phases.as_ref()?));
    let seen_us = validator.report_us.filter(|_| phase == Phase::Reported);
    let seen_seconds =
        seen_us.map(|time_us| time_us.saturating_sub(round.deadline_us) as f64 / 1e6);
    own_ms.map(|time_ms| f64::from(time_ms) / 1000.0).or(seen_seconds)
}

/// Returns the rows of the phases that something has finished.
pub fn list_phase_rows(observations: &Observations, limits: &Limits) -> Vec<PhaseRow> {
    let mut rows = Vec::new();
    let mut add_row = |phase, label: &str, limit, values: Vec<f64>| {
        let (label, count) = (label.to_owned(), values.len());
        rows.extend(Quantiles::new(values).map(|times| PhaseRow {
            phase,
            label,
            limit,
            count,
            times,
        }));
    };
    let collect = |get_value: &dyn Fn(&ReceiptObservation) -> Option<f64>| {
        Vec::from_iter(observations.receipts.iter().filter_map(get_value))
    };
    add_row(
        "proving",
        "A bank proves",
        None,
        collect(&|receipt| Some(receipt.proving_us? as f64 / 1e6)),
    );
    let verdict_label =
        format!("Then {} verdicts", get_fault_limit(observations.validator_count) + 1);
    let labels = [
        "The generator starts the request",
        "A quorum of votes",
        &verdict_label,
        "Then a quorum of acks",
    ];
    for (index, limit) in [0.0, limits.votes, limits.verdicts, limits.acks].into_iter().enumerate()
    {
        let values = collect(&|receipt| Some(receipt.compute_phase_seconds()?[index]));
        add_row(RECEIPT_PHASES[index], labels[index], Some(limit), values);
    }
    let values = collect(&|receipt| Some(receipt.get_time().get_duration_us() as f64 / 1e6));
    add_row("receipt", "**Receipt**", Some(limits.receipt), values);
    let is_relayed = |receipt: &ReceiptObservation| receipt.get_repair_count().is_some();
    if observations.receipts.iter().any(is_relayed) {
        for (phase, label, expected) in [
            ("direct_receipt", "Of a proof that was uploaded directly", false),
            ("relayed_receipt", "Of a proof that was relayed", true),
        ] {
            let values = collect(&|receipt| {
                (is_relayed(receipt) == expected)
                    .then(|| receipt.get_time().get_duration_us() as f64 / 1e6)
            });
            add_row(phase, label, None, values);
        }
    }

    for &phase in Phase::VARIANTS {
        let values = observations.rounds.iter().flat_map(|round| {
            round
                .live_validators
                .iter()
                .filter_map(move |validator| find_phase_seconds(round, validator, phase))
        });
        add_row(
            phase.into(),
            get_label(phase),
            Some(limits.get_phase_limit(phase)),
            values.collect(),
        );
    }
    let values = observations.rounds.iter().flat_map(|round| {
        let times_us =
            observations.iterate_receipts(round.round).filter_map(|receipt| receipt.result_us);
        times_us.map(|time_us| time_us.saturating_sub(round.deadline_us) as f64 / 1e6)
    });
    add_row(
        "result",
        "A bank has its result, after T",
        Some(limits.get_result_limit()),
        values.collect(),
    );
    rows
}

fn get_label(phase: Phase) -> &'static str {
    match phase {
        Phase::Answered => "A live validator has answered every request, after T",
        Phase::Closed => "It closes",
        Phase::Sealed => "It seals",
        Phase::Notarized => "It has the notarization",
        Phase::Decided => "It decides",
        Phase::Stored => "It has stored the record",
        Phase::Verified => "It has verified every proof",
        Phase::Reported => "**It reports, after T**",
    }
}
