//! A transaction that is sent in time is neither lost nor called late.

use std::collections::BTreeSet;

use zkpot_api::ErrorCode;

use super::admission::has_too_many_faulty_clocks;
use super::clocks::{compute_deadline_advance_us, list_validators, may_close_early};
use super::{TransactionFacts, Violations};
use crate::{Promise, SubmissionEvent, SubmissionOutcome, TimeRange};

pub(super) fn check_timeliness(facts: &TransactionFacts, violations: &mut Violations) {
    if facts.calls.iter().any(|call| is_wrongly_late(facts, call)) {
        facts.report_violation(
            violations,
            Promise::OnTimeIsNotLate,
            "is on time but ended as late",
        );
    }
    let is_delivered = || has_reached_quorum(facts) && facts.is_admissible(facts.attempts[0]);
    if facts.is_absent() && is_delivered() {
        let finding = "reached a quorum in time but is not recorded";
        facts.report_violation(violations, Promise::DeliveredIsRecorded, finding);
    }
    if facts.calls.iter().any(|call| call.has_crashed)
        && !facts.calls.iter().any(|call| matches!(call.outcome, SubmissionOutcome::Saved(_)))
        && is_delivered()
    {
        let finding = "was sent again after a crash, but has no receipt";
        facts.report_violation(violations, Promise::RestartGetsReceipt, finding);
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
    let is_on_time = |start_us: u64| {
        let validators = list_validators(history);
        let advance_us = compute_deadline_advance_us(history, &facts.committee, &validators);
        history.is_on_time(round, start_us + advance_us.unwrap_or(0))
    };
    call.refusal == Some(ErrorCode::Late) && call.start_us.is_some_and(is_on_time) && !is_excused()
}

/// Returns whether on-time calls of a bank that did not crash wrote the transaction to a quorum of
/// validators that kept its round open until the deadline.
fn has_reached_quorum(facts: &TransactionFacts) -> bool {
    let (history, round) = (facts.history, facts.committee.get_round());
    let opening_us = history.get_deadline_us(round - 1);
    let margin_us = history.clock_tolerance_us + history.bank_round_trip_us / 2;
    let collect_recipients = |advance_us: u64| -> BTreeSet<_> {
        let write_times = opening_us + history.clock_tolerance_us
            ..history.get_deadline_us(round).saturating_sub(margin_us + advance_us);
        let is_on_time = |start_us: u64| history.is_on_time(round, start_us + advance_us);
        let calls = facts.calls.iter();
        calls
            .filter(|call| !call.has_crashed && call.start_us.is_some_and(is_on_time))
            .flat_map(|call| &call.attempts)
            .filter(|attempt| write_times.contains(&attempt.time.start_us))
            .map(|attempt| attempt.validator)
            .collect()
    };
    let compute_advance_us = |advance_us| {
        compute_deadline_advance_us(history, &facts.committee, &collect_recipients(advance_us))
    };
    compute_advance_us(0)
        .is_some_and(|advance_us| compute_advance_us(advance_us) == Some(advance_us))
}
