//! Why the slowest 1% of the receipts were slow.

use std::collections::BTreeMap;

use serde::Serialize;

use super::observations::{Observations, ReceiptObservation};
use super::phases::RECEIPT_PHASES;
use super::{format_offset, format_seconds};
use crate::sampling::Counter;
use crate::statistics::Quantiles;

/// In a small run, this many receipts replace the 1%.
const MIN_COUNT: usize = 5;
/// A trait is listed if this much of the slowest receipts have it, and at least twice as many as of all.
const MIN_TRAIT_PERCENT: f64 = 40.0;
/// A trait of fewer receipts can be chance.
const MIN_TRAIT_COUNT: usize = 3;

#[derive(Debug, Serialize)]
pub struct SlowestReceipts {
    pub count: usize,
    pub min_seconds: f64,
    /// The phase in which they lost the most against the median receipt, and their mean loss in it.
    pub phase: &'static str,
    pub excess_seconds: f64,
    /// How busy the median host was while they waited.
    pub host_busy_percent: Option<f64>,
    pub traits: Vec<CommonTrait>,
}

/// What many of the slowest receipts have in common.
#[derive(Debug, Serialize)]
pub struct CommonTrait {
    pub description: String,
    pub percent_of_slowest: f64,
    pub percent_of_all: f64,
}

impl SlowestReceipts {
    pub fn new(observations: &Observations) -> Option<Self> {
        let receipts = observations.receipts.iter();
        let mut receipts =
            Vec::from_iter(receipts.filter_map(|each| Some((each, each.compute_phase_seconds()?))));
        receipts
            .sort_by_key(|(receipt, _)| std::cmp::Reverse(receipt.get_time().get_duration_us()));
        let slowest = &receipts[..receipts.len().div_ceil(100).max(MIN_COUNT).min(receipts.len())];
        let excesses = (0..RECEIPT_PHASES.len()).filter_map(|index| {
            let median = Quantiles::new(receipts.iter().map(|(_, seconds)| seconds[index]))?.p50;
            let total: f64 = slowest.iter().map(|(_, seconds)| seconds[index]).sum();
            Some((index, total / slowest.len() as f64 - median))
        });
        let (phase_index, excess_seconds) =
            excesses.max_by(|first, second| first.1.total_cmp(&second.1))?;

        let count_traits = |receipts: &[(&ReceiptObservation, _)]| {
            let mut counts = BTreeMap::new();
            for text in receipts
                .iter()
                .flat_map(|(receipt, _)| list_traits(observations, receipt, phase_index))
            {
                *counts.entry(text).or_insert(0) += 1;
            }
            counts
        };
        let all_counts = count_traits(&receipts);
        let traits =
            count_traits(slowest).into_iter().filter(|(_, count)| *count >= MIN_TRAIT_COUNT);
        let traits = traits.map(|(description, count)| CommonTrait {
            percent_of_slowest: 100.0 * count as f64 / slowest.len() as f64,
            percent_of_all: 100.0 * all_counts[&description] as f64 / receipts.len() as f64,
            description,
        });
        let is_distinctive = |each: &CommonTrait| {
            each.percent_of_slowest >= MIN_TRAIT_PERCENT.max(2.0 * each.percent_of_all)
        };
        let busy_percents = observations.hosts.values().filter_map(|host| {
            let percents = slowest
                .iter()
                .filter_map(|(receipt, _)| host.compute_percent(Counter::Idle, receipt.get_time()));
            Some(100.0 - Quantiles::new(percents)?.p50)
        });
        Some(Self {
            count: slowest.len(),
            min_seconds: slowest.last()?.0.get_time().get_duration_us() as f64 / 1e6,
            phase: RECEIPT_PHASES[phase_index],
            excess_seconds,
            host_busy_percent: Quantiles::new(busy_percents).map(|quantiles| quantiles.p50),
            traits: traits.filter(is_distinctive).collect(),
        })
    }

    pub fn describe(&self) -> String {
        let phase = if self.phase == RECEIPT_PHASES[0] { "generator" } else { self.phase };
        let mut text = format!(
            "The {} slowest receipts took at least {} s. They waited {} s longer than the median for the {phase}",
            self.count,
            format_seconds(self.min_seconds),
            format_seconds(self.excess_seconds),
        );
        text.extend(
            self.host_busy_percent
                .map(|percent| format!(", while the median host was {percent:.0}% busy")),
        );
        text.push('.');
        for CommonTrait { description, percent_of_slowest, percent_of_all } in &self.traits {
            text += &format!(
                " {percent_of_slowest:.0}% {description}, against {percent_of_all:.0}% of all."
            );
        }
        if self.traits.is_empty() {
            text +=
                " No generator, validator, fault, second, model, region or processor stands out.";
        }
        text
    }
}

/// Returns the predicates that hold for `receipt`. `phase_index` is that of its slow phase.
fn list_traits(
    observations: &Observations,
    receipt: &ReceiptObservation,
    phase_index: usize,
) -> Vec<String> {
    let ReceiptObservation { round, scheduled_us, generator, sender, phases, .. } = receipt;
    let mut traits =
        vec![format!("came from generator {generator}"), format!("had the model {}", sender.model)];
    traits.extend(sender.region.iter().map(|name| format!("came from the region {name:?}")));
    traits.extend(sender.processor.map(|index| format!("shared the uplink of processor {index}")));
    traits.push(match receipt.get_repair_count() {
        None => "were uploaded directly".to_owned(),
        Some(0) => "were relayed".to_owned(),
        Some(_) => "needed a repair of their relay".to_owned(),
    });
    let last_validator =
        phases.and_then(|phases| phases.last_validators[phase_index.checked_sub(1)?]);
    traits.extend(last_validator.map(|index| format!("waited last for validator {index}")));
    for fault in &observations.faults {
        let description =
            format!("the fault {} of {} validators", fault.kind, fault.validators.len());
        if (receipt.scheduled_us..=receipt.end_us).contains(&fault.time.start_us) {
            traits.push(format!("were in flight at the start of {description}"));
        } else if fault.time.overlaps(receipt.get_time()) {
            traits.push(format!("were sent during {description}"));
        }
    }
    if let Some(round) = observations.rounds.iter().find(|each| each.round == *round) {
        let second = ((*scheduled_us as f64 - round.deadline_us as f64) / 1e6).floor();
        traits.push(format!("were sent in the second from {}", format_offset(second)));
        traits.push(format!("were in round {}", round.round));
    }
    traits.sort_unstable();
    traits.dedup();
    traits
}
