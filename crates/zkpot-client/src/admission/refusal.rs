//! Classifies refusals, and selects the one to report. No f validators can choose it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zkpot_api::{ApiError, ErrorCode};
use zkpot_ledger::PublicKey;

use super::schedule::Schedule;
use super::{Answer, AttemptRecord};

/// Returns whether a correct validator answers `code` only to a transaction for which no correct
/// validator votes. Such an answer from f + 1 validators rules out a certificate (rule B3).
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

/// Returns whether the same validator may accept the same transaction a moment after `code`.
pub(super) fn is_transient(code: ErrorCode) -> bool {
    use ErrorCode::*;
    matches!(
        code,
        NoQuorum
            | Recovering
            | Overloaded
            | RoundNotOpen
            | ReplayedAttempt
            | WrongGateway
            | BenchmarkUnavailable
    )
}

/// Returns why `attempts` failed, or `None` if none was refused. A reason that tells the sender to
/// give up must come from at least `min_validator_count` validators, or agree with the local clock.
pub(super) fn select_refusal(
    attempts: &[AttemptRecord],
    min_validator_count: usize,
    schedule: &Schedule,
    now: Duration,
) -> Option<ApiError> {
    let is_clock_slow = count_early_late_refusals(attempts, schedule) >= min_validator_count;
    let lacks_route =
        collect_last_refusals(attempts, |code| code != ErrorCode::NotFound).is_empty();
    let refusals = collect_last_refusals(attempts, |code| match code {
        // Only a retry was late, or a connection that a backlog delayed.
        ErrorCode::Late => !schedule.is_on_time() || is_clock_slow,
        // The round has opened and closed since that answer.
        ErrorCode::RoundNotOpen => schedule.deadline.is_zero() || now < schedule.deadline,
        // Validators of release 0.1 say nothing about the transaction.
        ErrorCode::NotFound => lacks_route,
        _ => true,
    });
    let count_validators = |code| refusals.values().filter(|other| other.code == code).count();
    let is_late = schedule.deadline.is_zero();
    let credible = refusals.values().filter(|error| match error.code {
        ErrorCode::Late if is_late => true,
        // Validators accept a late attempt on the claim of one peer, which may be faulty (rule A1).
        ErrorCode::Overloaded if is_late => false,
        code => count_validators(code) >= min_validator_count || (is_transient(code) && !is_late),
    });
    if let Some(&refusal) = credible.max_by_key(|error| count_validators(error.code)) {
        return Some(refusal.clone());
    }
    collect_last_refusals(attempts, |_| true).first_key_value()?;
    if is_late {
        return Some(ApiError::new(ErrorCode::Late, "the submission started after the deadline"));
    }
    // `late` for an on-time submission shows a backlog, whatever f other validators claim.
    let is_overloaded = schedule.is_on_time()
        && refusals.len() < min_validator_count
        && !collect_last_refusals(attempts, |code| code == ErrorCode::Late).is_empty();
    let refusal = refusals.values().max_by_key(|error| count_validators(error.code));
    if let Some(refusal) = refusal.filter(|_| !is_overloaded) {
        let count = count_validators(refusal.code);
        let message = format!("no quorum answered alike; {count} validators answered {refusal}");
        return Some(ApiError::new(ErrorCode::NoQuorum, message));
    }
    let message = format!(
        "the submission started {} ms before the deadline, but the validators did not accept it \
         in that time",
        schedule.deadline.as_millis()
    );
    let code = if schedule.is_on_time() { ErrorCode::Overloaded } else { ErrorCode::Late };
    Some(ApiError::new(code, message))
}

/// Returns how many validators refused their first attempt as late, while a submission would still
/// have been on time by the local clock.
fn count_early_late_refusals(attempts: &[AttemptRecord], schedule: &Schedule) -> usize {
    let mut gateways = BTreeSet::new();
    let first_attempts = attempts.iter().filter(|attempt| gateways.insert(attempt.gateway));
    first_attempts
        .filter(
            |attempt| matches!(&attempt.answer, Answer::Refused(e) if e.code == ErrorCode::Late),
        )
        .filter(|attempt| schedule.is_on_time_at(attempt.end_time))
        .count()
}

/// Returns each validator's last refusal among those whose code `is_relevant` accepts.
fn collect_last_refusals(
    attempts: &[AttemptRecord],
    is_relevant: impl Fn(ErrorCode) -> bool,
) -> BTreeMap<PublicKey, &ApiError> {
    let refusals = attempts.iter().filter_map(|attempt| match &attempt.answer {
        Answer::Refused(error) if is_relevant(error.code) => Some((attempt.gateway, error)),
        _ => None,
    });
    refusals.collect()
}
