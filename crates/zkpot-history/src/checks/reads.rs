//! Each validator's reads show a growing prefix, which in the end is the whole ledger.

use zkpot_api::ErrorCode;
use zkpot_ledger::Round;

use super::{Ledger, Violations};
use crate::{FaultEffect, History, Promise, ReadAnswer, ReadEvent, TimeRange};

/// Replaces a shorter round as the time allowed for finality, because f Byzantine validators can
/// use up the settlement interval and a view each.
const MIN_FINALITY_TIMEOUT_US: u64 = 30_000_000;
/// The time allowed for one view: its timeout of 1 s, and eight message delays.
const VIEW_DURATION_US: u64 = 2_000_000;

pub(super) fn check_reads(history: &History, ledger: &Ledger, violations: &mut Violations) {
    let final_committee = ledger.get_committee(history.last_round + 1);
    for (validator, key) in history.validator_keys.iter().enumerate() {
        let reads: Vec<_> =
            history.reads.iter().filter(|read| read.validator == validator).collect();
        let shown_round = check_prefix(history, &reads, violations);
        let last_round = history.last_round;
        if shown_round < last_round && final_committee.find_index(key).is_some() {
            let message = format!(
                "validator {validator} ended at round {shown_round}, expected round {last_round}"
            );
            violations.add(Promise::Recovery, message);
        }
    }
    history.reads.iter().for_each(|read| check_round(history, read, violations));
    ledger.records.keys().for_each(|&round| check_finality(history, ledger, round, violations));
}

/// Checks that the members without a fault, if they are a quorum, show `round` in time.
fn check_finality(history: &History, ledger: &Ledger, round: Round, violations: &mut Violations) {
    let (committee, start_us) = (ledger.get_committee(round), history.get_deadline_us(round));
    let end_us = history.get_deadline_us(round + 1).max(start_us + MIN_FINALITY_TIMEOUT_US);
    let keys = history.validator_keys.iter().enumerate();
    let healthy_members: Vec<_> = keys
        .filter(|(_, key)| committee.find_index(key).is_some())
        .map(|(validator, _)| validator)
        .filter(|&index| {
            history.iterate_effects(index, TimeRange { start_us, end_us }).count() == 0
        })
        .collect();
    if healthy_members.len() < committee.get_quorum_size() {
        return;
    }
    let faulty_count = committee.get_configuration().validators.len() - healthy_members.len();
    let settled_us = start_us + 1000 * committee.get_configuration().get_settlement_interval_ms();
    // A validator that is still behind at the deadline has to catch up first.
    let is_current = |&validator: &usize| {
        let time = TimeRange { start_us: history.get_deadline_us(round - 1), end_us };
        history.iterate_effects(validator, time).next().is_none()
            && (round == 1
                || history.find_report_us(validator, round - 1, 0).is_some_and(|t| t <= start_us))
    };
    let current_members: Vec<_> = healthy_members.iter().copied().filter(is_current).collect();
    let has_current_quorum = current_members.len() >= committee.get_quorum_size();
    for validator in healthy_members {
        let end_us = if has_current_quorum && current_members.contains(&validator) {
            end_us.min(settled_us + VIEW_DURATION_US * (faulty_count as u64 + 1))
        } else {
            end_us
        };
        // A validator that never shows the round breaks `Promise::Recovery`.
        if let Some(report_us) = history.find_report_us(validator, round, 0)
            && report_us > end_us
        {
            let delay_ms = (report_us - start_us) / 1000;
            let message = format!(
                "validator {validator} showed round {round} {delay_ms} ms after its deadline"
            );
            violations.add(Promise::TimelyFinality, message);
        }
    }
}

/// Checks that no read shows less than one that ended before it started. Returns the highest round.
fn check_prefix(history: &History, reads: &[&ReadEvent], violations: &mut Violations) -> Round {
    let get_round = |read: &ReadEvent| history.get_header(read).map(|entry| entry.header.round);
    let mut shown_rounds: Vec<_> =
        reads.iter().filter_map(|read| Some((read.time.end_us, get_round(read)?))).collect();
    shown_rounds.sort_unstable();
    let mut highest_round = 0;
    shown_rounds.retain(|&(_, round)| {
        let is_new = round > highest_round;
        highest_round = highest_round.max(round);
        is_new
    });

    for read in reads {
        let earlier = shown_rounds.iter().rfind(|(end_us, _)| *end_us < read.time.start_us);
        let Some(&(_, shown_round)) = earlier else { continue };
        let is_regression = match read.answer {
            ReadAnswer::Final { .. } => read.round.is_none() && get_round(read) < Some(shown_round),
            ReadAnswer::Error(code) => {
                matches!(code, ErrorCode::NotFinal | ErrorCode::NotFound)
                    && read.round.is_none_or(|round| round <= shown_round)
            }
        };
        if is_regression {
            let message = format!(
                "validator {} showed round {shown_round}, but not to a later read (requested round \
                 {:?}, at {} us)",
                read.validator, read.round, read.time.start_us
            );
            violations.add(Promise::PrefixReads, message);
        }
    }
    highest_round
}

fn check_round(history: &History, read: &ReadEvent, violations: &mut Violations) {
    let Some(final_header) = history.get_header(read) else { return };
    let (validator, round) = (read.validator, final_header.header.round);
    if let Some(requested) = read.round.filter(|requested| *requested != round) {
        let message = format!("validator {validator} served round {round} as round {requested}");
        violations.add(Promise::PrefixReads, message);
    }
    // More than f wrong clocks can move a deadline.
    let skewed = history.faults.iter().filter(|fault| fault.effect == FaultEffect::ClockSkew);
    let skewed_count: usize = skewed.map(|fault| fault.validators.len()).sum();
    if read.time.end_us + history.clock_tolerance_us < history.get_deadline_us(round)
        && skewed_count <= zkpot_ledger::get_fault_limit(history.genesis.validators.len())
    {
        let message = format!("validator {validator} served round {round} before its deadline");
        violations.add(Promise::OrderedRounds, message);
    }
}
