//! When wrong clocks and Byzantine validators may close a round before its deadline (rule S1).

use std::collections::BTreeSet;

use zkpot_ledger::Committee;

use super::admission::has_too_many_faulty_clocks;
use crate::{FaultEffect, History, TimeRange};

/// The validators' `max_clock_skew`.
const MAX_CLOCK_SKEW_MS: i64 = 2_000;
/// A validator adopts the correction of a larger error only after this time (rule W1).
const CLOCK_JUMP_DELAY_US: u64 = 5_000_000;

/// Returns whether the faults excuse a `late` for a request that preceded the deadline.
pub(super) fn may_close_early(history: &History, committee: &Committee) -> bool {
    let time = TimeRange { start_us: 0, end_us: history.get_deadline_us(committee.get_round()) };
    has_too_many_faulty_clocks(history, committee, time)
        && (count_early_signers(history, committee) >= committee.get_quorum_size()
            || compute_deadline_advance_us(history, committee, &list_validators(history)).is_none())
}

pub(super) fn list_validators(history: &History) -> BTreeSet<usize> {
    (0..history.validator_keys.len()).collect()
}

/// Returns how long before the deadline a request must reach `validators` to get f + 1 witnesses.
/// That is zero unless all but f of their clocks are ahead.
///
/// Returns `None` unless a quorum of them keeps the round open until its deadline: they have no
/// other fault, the clock of one is not ahead, and none is more than the skew ahead of that one.
pub(super) fn compute_deadline_advance_us(
    history: &History,
    committee: &Committee,
    validators: &BTreeSet<usize>,
) -> Option<u64> {
    let round = committee.get_round();
    let opening_us = history.get_deadline_us(round - 1);
    let is_member = |index: &usize| committee.find_index(&history.validator_keys[*index]).is_some();
    let offset_ranges = validators.iter().copied().filter(is_member).filter_map(|validator| {
        let end_us = history.find_report_us(validator, round, 0).unwrap_or(u64::MAX);
        let time = TimeRange { start_us: opening_us, end_us };
        let mut effects = history.iterate_effects(validator, time);
        let time = TimeRange { start_us: opening_us.saturating_sub(CLOCK_JUMP_DELAY_US), end_us };
        let range = compute_offset_range(history, validator, time);
        effects.all(|effect| effect == FaultEffect::ClockSkew).then_some(range)
    });
    let mut offset_ranges: Vec<_> = offset_ranges.collect();
    offset_ranges.sort_by_key(|(_, max_ms)| *max_ms);
    let count_near = |lowest_ms: i64| {
        offset_ranges.iter().filter(|(_, max_ms)| *max_ms <= lowest_ms + MAX_CLOCK_SKEW_MS).count()
    };
    let mut punctual_ranges = offset_ranges.iter().filter(|(_, max_ms)| *max_ms <= 0);
    punctual_ranges
        .any(|(min_ms, _)| count_near(*min_ms) >= committee.get_quorum_size())
        .then(|| offset_ranges[committee.get_fault_limit()].1.unsigned_abs() * 1000)
}

/// Counts the validators whose `Closed` can exist more than the skew before the deadline.
fn count_early_signers(history: &History, committee: &Committee) -> usize {
    let time = TimeRange { start_us: 0, end_us: history.get_deadline_us(committee.get_round()) };
    let start_us = history.get_deadline_us(committee.get_round().saturating_sub(2));
    let is_early = |&validator: &usize| {
        compute_offset_range(history, validator, time).1 > MAX_CLOCK_SKEW_MS
            || (history.iterate_effects(validator, TimeRange { start_us, ..time }))
                .any(|effect| effect == FaultEffect::Byzantine)
    };
    (0..history.validator_keys.len()).filter(is_early).count()
}

/// Bounds the offset of the clock of `validator` during `time`. Simultaneous faults add up.
fn compute_offset_range(history: &History, validator: usize, time: TimeRange) -> (i64, i64) {
    let faults = history.faults.iter().filter(|fault| fault.validators.contains(&validator));
    let faults = faults.filter(|f| f.effect == FaultEffect::ClockSkew && f.time.overlaps(time));
    let sum_offsets = |moment_us: u64| -> i64 {
        let active =
            faults.clone().filter(|f| (f.time.start_us..f.time.end_us).contains(&moment_us));
        active.map(|fault| fault.clock_offset_ms.unwrap_or(i32::MAX.into())).sum()
    };
    let moments = faults.clone().flat_map(|fault| [fault.time.start_us, fault.time.end_us]);
    let offsets = moments.map(|moment_us| sum_offsets(moment_us.clamp(time.start_us, time.end_us)));
    offsets.fold((0, 0), |(min_ms, max_ms), offset| (min_ms.min(offset), max_ms.max(offset)))
}
