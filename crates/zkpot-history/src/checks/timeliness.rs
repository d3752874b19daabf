//! A transaction that is sent in time is neither lost nor called late.

use std::collections::BTreeSet;

use zkpot_api::ErrorCode;

use super::admission::has_too_many_faulty_clocks;
use super::clocks::{has_punctual_quorum, may_close_early};
use super::{TransactionFacts, Violations};
use crate::{Promise, SubmissionEvent, TimeRange};

pub(super) fn check_timeliness(facts: &TransactionFacts, violations: &mut Violations) {
    if facts.calls.iter().any(|call| is_wrongly_late(facts, call)) {
        facts.report_violation(
            violations,
            Promise::OnTimeIsNotLate,
            "is on time but ended as late",
        );
    }
    if facts.is_absent() && has_reached_quorum(facts) && facts.is_admissible(facts.attempts[0]) {
        let finding = "reached a quorum in time but is not recorded";
        facts.report_violation(violations, Promise::DeliveredIsRecorded, finding);
    }
}

fn is_wrongly_late(facts: &TransactionFacts, call: &SubmissionEvent) -> bool {
    let (history, round) = (facts.history, call.header.round);
    // The punctual validators rescue only a transaction that they can vote for.
    let is_excused = || match call.attempts.first() {
        Some(attempt) if !facts.is_admissible(attempt) => {
            let time = TimeRange { start_us: 0, end_us: history.get_deadline_us(round) };
            has_too_many_faulty_clocks(history, &facts.committee, time)
        }
        _ => may_close_early(history, &facts.committee),
    };
    call.refusal == Some(ErrorCode::Late)
        && call.start_us.is_some_and(|start_us| history.is_on_time(round, start_us))
        && !is_excused()
}

/// Returns whether on-time calls wrote the transaction to a quorum of validators that kept its round
/// open until the deadline.
fn has_reached_quorum(facts: &TransactionFacts) -> bool {
    let (history, round) = (facts.history, facts.committee.get_round());
    let opening_us = history.get_deadline_us(round - 1);
    let margin_us = history.clock_tolerance_us + history.bank_round_trip_us / 2;
    let write_times = opening_us + history.clock_tolerance_us
        ..history.get_deadline_us(round).saturating_sub(margin_us);
    let on_time_calls = facts
        .calls
        .iter()
        .filter(|call| call.start_us.is_some_and(|start_us| history.is_on_time(round, start_us)));
    let recipients: BTreeSet<_> = on_time_calls
        .flat_map(|call| &call.attempts)
        .filter(|attempt| write_times.contains(&attempt.time.start_us))
        .map(|attempt| attempt.gateway)
        .collect();
    has_punctual_quorum(history, &facts.committee, &recipients)
}
