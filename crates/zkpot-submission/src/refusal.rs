//! Classifies refusals, and selects the one to report. No f validators can choose it.

use std::collections::BTreeSet;

use zkpot_api::{ApiError, ErrorCode};
use zkpot_ledger::{Committee, Tally, Threshold};

use crate::RequestRecord;
use crate::schedule::Schedule;

/// Returns whether a correct validator answers `code` only to a transaction that no correct validator
/// finds valid. Such an answer from f + 1 validators rules out a certificate (rule B4).
///
/// `unknown_bank` is no such code: it also describes a connection whose key has lost its access.
pub fn is_invalid(code: ErrorCode) -> bool {
    use ErrorCode::*;
    matches!(
        code,
        InvalidProof
            | InvalidSignature
            | UnknownOperator
            | TooLarge
            | WrongChain
            | WrongBenchmark
            | UnregisteredCommitment
            | InsufficientApprovals
            | StaleConfiguration
            | InvalidChange
    )
}

/// Returns whether the same validator may accept the same request a moment after `code`.
pub(crate) fn is_transient(code: ErrorCode) -> bool {
    use ErrorCode::*;
    matches!(
        code,
        NoQuorum
            | Recovering
            | Overloaded
            | RoundNotOpen
            | WrongGateway
            | BenchmarkUnavailable
            | MissingProof
            | OutcomeUnknown
            | Internal
    )
}

/// Returns whether neither a retry nor witnesses can change the answer `code`.
pub(crate) fn is_permanent(code: ErrorCode) -> bool {
    !is_transient(code) && code != ErrorCode::Late
}

/// Returns a refusal whose code `is_relevant` accepts, and is the last such one of f + 1 validators.
pub(crate) fn find_agreed_refusal<'a>(
    requests: &'a [RequestRecord],
    committee: &Committee,
    is_relevant: impl Fn(ErrorCode) -> bool,
) -> Option<&'a ApiError> {
    let (refusals, count) =
        (collect_last_refusals(requests, committee, is_relevant), committee.get_validator_count());
    refusals.find_agreed(Threshold::OneCorrect, count, |error| Some(error.code)).copied()
}

/// Returns why `requests` failed, or `None` if none was refused. A reason that tells the sender to
/// give up must come from f + 1 validators, or agree with the local clock.
pub(crate) fn select_refusal(
    requests: &[RequestRecord],
    committee: &Committee,
    schedule: &Schedule,
    has_deadline_passed: bool,
) -> Option<ApiError> {
    requests.iter().find_map(RequestRecord::get_refusal)?;
    let is_late = schedule.deadline.is_zero();
    let is_on_time = schedule.is_on_time() || !is_late && has_arrived_in_time(requests, committee);
    let is_clock_slow = is_clock_slow(requests, committee, schedule);
    let is_relevant = |code| match code {
        // Only a retry was late, or a connection that a backlog delayed.
        ErrorCode::Late => !is_on_time || is_clock_slow,
        // The round has opened and closed since that answer.
        ErrorCode::RoundNotOpen => is_late || !has_deadline_passed,
        ErrorCode::Overloaded => !is_late,
        // It asks the submitter for an upload, and tells the sender nothing.
        ErrorCode::MissingProof => false,
        _ => true,
    };
    if let Some(refusal) = find_agreed_refusal(requests, committee, is_relevant) {
        return Some(refusal.clone());
    }
    if is_late {
        return Some(ApiError::new(ErrorCode::Late, "the submission started after the deadline"));
    }
    let refusals = collect_last_refusals(requests, committee, is_relevant);
    let count_validators = |code| refusals.iter().filter(|other| other.code == code).count();
    let refusal = refusals.iter().max_by_key(|e| (is_transient(e.code), count_validators(e.code)));
    // `late` for an on-time submission shows a backlog, whatever f other validators claim.
    let is_overloaded = is_on_time
        && !committee.has_reached(Threshold::OneCorrect, refusals.iter().len())
        && requests
            .iter()
            .filter_map(RequestRecord::get_refusal)
            .any(|e| e.code == ErrorCode::Late);
    Some(match refusal {
        Some(&refusal) if is_transient(refusal.code) => refusal.clone(),
        Some(refusal) if !is_overloaded => {
            let count = count_validators(refusal.code);
            let message =
                format!("no quorum answered alike; {count} validators answered {refusal}");
            ApiError::new(ErrorCode::NoQuorum, message)
        }
        _ => {
            let message = format!(
                "the submission started {} ms before the deadline, but the validators did not \
                 accept it in that time",
                schedule.deadline.as_millis()
            );
            ApiError::new(if is_on_time { ErrorCode::Overloaded } else { ErrorCode::Late }, message)
        }
    })
}

/// Returns whether f + 1 validators had the transaction in their backlog, and at most f others refused it as
/// late. Once the round is final, the former also refuse a retry as late.
fn has_arrived_in_time(requests: &[RequestRecord], committee: &Committee) -> bool {
    let has_code =
        |request: &RequestRecord, code| request.get_refusal().is_some_and(|e| e.code == code);
    let (mut on_time_validators, mut late_validators) = (BTreeSet::new(), BTreeSet::new());
    for request in requests.iter().filter(|request| !request.has_witnesses) {
        if request.vote_time.is_some()
            || has_code(request, ErrorCode::Overloaded)
            || has_code(request, ErrorCode::MissingProof)
        {
            on_time_validators.insert(request.validator);
        } else if has_code(request, ErrorCode::Late)
            && !on_time_validators.contains(&request.validator)
        {
            late_validators.insert(request.validator);
        }
    }
    committee.has_reached(Threshold::OneCorrect, on_time_validators.len())
        && !committee.has_reached(Threshold::OneCorrect, late_validators.len())
}

/// Returns whether f + 1 validators refused their first request as late, while a submission would
/// still have been on time by the local clock.
fn is_clock_slow(requests: &[RequestRecord], committee: &Committee, schedule: &Schedule) -> bool {
    let mut validators = BTreeSet::new();
    let early_refusals = (requests.iter())
        .filter(|request| validators.insert(request.validator))
        .filter(|request| request.get_refusal().is_some_and(|e| e.code == ErrorCode::Late))
        .filter(|request| request.end_time.is_some_and(|time| schedule.is_on_time_at(time)));
    committee.has_reached(Threshold::OneCorrect, early_refusals.count())
}

/// Returns each member's last refusal among those whose code `is_relevant` accepts.
fn collect_last_refusals<'a>(
    requests: &'a [RequestRecord],
    committee: &Committee,
    is_relevant: impl Fn(ErrorCode) -> bool,
) -> Tally<&'a ApiError> {
    let mut refusals = Tally::default();
    for request in requests {
        if let Some(error) = request.get_refusal().filter(|error| is_relevant(error.code))
            && let Some(index) = committee.find_index(&request.validator)
        {
            refusals.set_answer(index, error);
        }
    }
    refusals
}
