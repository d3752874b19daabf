//! What validators and clients said about each transaction agrees with the records.

use std::collections::BTreeSet;

use zkpot_api::AdmissionProof;
use zkpot_ledger::{Committee, ConfigurationChain, Ed25519, Header, ValidatorIndex};

use super::refusals::INVALIDITY_CODES;
use super::{TransactionFacts, Violations, has_quorum};
use crate::{
    AttemptAnswer, AttemptEvent, FaultEffect, History, Promise, SubmissionEvent, SubmissionOutcome,
    TimeRange,
};

/// The error assumed for a skewed clock without a `clock_offset_ms`: twice `max_clock_skew` behind.
const DEFAULT_CLOCK_OFFSET_MS: i64 = -4_000;
/// A running validator that leaves an attempt unanswered for this long has not refused explicitly.
const REFUSAL_TIMEOUT_US: u64 = 5_000_000;
/// The time that an injected partition may need to take effect.
const PARTITION_ONSET_US: u64 = 100_000;
/// Validators that a partition keeps from a quorum vote for at most this long: the time to suspect
/// the others, plus `quorum_grace_period`.
const PARTITION_DETECTION_US: u64 = 4_000_000;

pub(super) fn check_admission(facts: &TransactionFacts, violations: &mut Violations) {
    facts.calls.iter().for_each(|call| facts.check_outcome(call, violations));
    let is_saved =
        facts.calls.iter().any(|call| matches!(call.outcome, SubmissionOutcome::Saved(_)));
    if is_saved && facts.is_absent() {
        facts.report_violation(violations, Promise::SavedIsRecorded, "is saved but not recorded");
    }
    facts.check_absence(violations);
    facts.check_lateness(violations);
    facts.check_minority(violations);
}

fn count_validators<'a>(attempts: impl Iterator<Item = &'a AttemptEvent>) -> usize {
    attempts.map(|attempt| attempt.validator).collect::<BTreeSet<_>>().len()
}

/// Returns the signers of `proof`, without those whose acks cover only other members of its batch.
fn list_signers(proof: &AdmissionProof) -> Vec<ValidatorIndex> {
    let AdmissionProof::BatchReceipt(receipt) = proof else { return proof.list_signers() };
    let bit = 1_u64.checked_shl(receipt.member_index.into()).unwrap_or(0);
    let acks = receipt.acks.iter().filter(|ack| ack.members.0 & bit != 0);
    acks.map(|ack| ack.signer.into()).collect()
}

fn can_move_deadline(effect: FaultEffect) -> bool {
    matches!(effect, FaultEffect::Byzantine | FaultEffect::ClockSkew)
}

/// Returns how far the clock of the validator of `attempt` was behind.
fn get_clock_lag_us(history: &History, attempt: &AttemptEvent) -> u64 {
    let offsets_ms = (history.faults.iter())
        .filter(|fault| fault.effect == FaultEffect::ClockSkew && fault.time.overlaps(attempt.time))
        .filter(|fault| fault.validators.contains(&attempt.validator))
        .map(|fault| fault.clock_offset_ms.unwrap_or(DEFAULT_CLOCK_OFFSET_MS));
    offsets_ms.fold(0, i64::min).unsigned_abs() * 1000
}

/// Returns whether more than f validators could move a deadline during `time`.
pub(super) fn has_too_many_faulty_clocks(
    history: &History,
    committee: &Committee,
    time: TimeRange,
) -> bool {
    let faulty_validators = (0..history.validator_keys.len())
        .filter(|&index| history.iterate_effects(index, time).any(can_move_deadline));
    faulty_validators.count() > committee.get_fault_limit()
}

impl TransactionFacts<'_> {
    fn check_outcome(&self, call: &SubmissionEvent, violations: &mut Violations) {
        let finding = match &call.outcome {
            SubmissionOutcome::Saved(proof)
                if !has_quorum(&self.committee, list_signers(proof)) =>
            {
                "is reported as saved with too few signers".to_owned()
            }
            SubmissionOutcome::Saved(proof) => match self.verify_proof(proof) {
                Ok(header) if header == call.header => return,
                Ok(_) => "is reported as saved with another transaction's evidence".to_owned(),
                Err(error) => format!("is reported as saved, but: {error}"),
            },
            SubmissionOutcome::Refused if !self.is_refusal_proven(call) => {
                "is reported as refused, but it can still be admitted".to_owned()
            }
            SubmissionOutcome::Absent if self.is_recorded => {
                "is reported as absent from the record, which contains it".to_owned()
            }
            _ => return,
        };
        self.report_violation(violations, Promise::ProvenOutcome, &finding);
    }

    /// Returns whether nobody can hold a certificate from this call. Before rules version 3 a
    /// validator may collect the votes itself, so the validators' answers must show that too.
    fn is_refusal_proven(&self, call: &SubmissionEvent) -> bool {
        call.certificate_us.is_none()
            && (!call.has_disclosed_votes || self.is_found_invalid(call))
            && (self.committee.get_configuration().rules_version >= 3
                || self.is_refused_by_validators(call))
    }

    /// Returns whether every attempt was refused, or f + 1 validators found the transaction invalid.
    fn is_refused_by_validators(&self, call: &SubmissionEvent) -> bool {
        call.attempts.iter().all(|attempt| attempt.answer.is_refusal())
            || self.is_found_invalid(call)
    }

    /// Returns whether f + 1 validators found the transaction invalid, so that no correct one can give the
    /// verified vote that a certificate needs.
    fn is_found_invalid(&self, call: &SubmissionEvent) -> bool {
        let rejections = call.attempts.iter().filter(
            |attempt| matches!(attempt.answer, AttemptAnswer::Error(code) if INVALIDITY_CODES.contains(&code)),
        );
        count_validators(rejections) > self.committee.get_fault_limit()
    }

    fn verify_proof(&self, proof: &AdmissionProof) -> Result<Header, zkpot_ledger::ChainError> {
        let chain = ConfigurationChain::new(self.committee.get_configuration().clone(), &Ed25519);
        proof.verify(&chain).cloned()
    }

    fn check_absence(&self, violations: &mut Violations) {
        let is_refused = |call: &&SubmissionEvent| {
            call.outcome == SubmissionOutcome::Refused
                || (call.certificate_us.is_none() && self.is_refused_by_validators(call))
        };
        if self.is_recorded && self.calls.iter().all(is_refused) {
            self.report_violation(
                violations,
                Promise::RefusedIsAbsent,
                "was refused but is recorded",
            );
        }
    }

    fn check_lateness(&self, violations: &mut Violations) {
        // A notice arrives half a round trip after its call began, at the earliest.
        let notice_times = self.calls.iter().filter_map(|call| call.notice_us);
        let notice_times = notice_times.map(|time| time + self.history.bank_round_trip_us / 2);
        let write_times = self.attempts.iter().map(|attempt| attempt.time.start_us);
        let Some(first_send_us) = write_times.chain(notice_times).min() else { return };
        let cutoff_us = self.history.get_deadline_us(self.committee.get_round())
            + self.history.clock_tolerance_us;
        let has_faulty_clock = |attempt: &AttemptEvent| {
            self.history.iterate_effects(attempt.validator, attempt.time).any(can_move_deadline)
        };
        let time = TimeRange { start_us: cutoff_us, end_us: first_send_us };
        if first_send_us < cutoff_us
            || (self.attempts.iter().copied().any(has_faulty_clock)
                && has_too_many_faulty_clocks(self.history, &self.committee, time))
        {
            return;
        }
        if self.is_recorded {
            self.report_violation(violations, Promise::LateIsRefused, "is late but recorded");
        }
        for attempt in &self.attempts {
            // By rule A1, each validator decides by its own clock.
            if first_send_us >= cutoff_us + get_clock_lag_us(self.history, attempt) {
                self.check_explicit_refusal(attempt, Promise::LateIsRefused, violations);
            }
        }
    }

    fn check_minority(&self, violations: &mut Violations) {
        // The sender itself can carry a quorum's votes across a split that they have not detected.
        let undetected = self.attempts.iter().copied().filter(|attempt| {
            attempt.vote_us.is_some() && !self.is_on_minority_side(attempt, PARTITION_DETECTION_US)
        });
        if count_validators(undetected) >= self.committee.get_quorum_size()
            && self.calls.iter().any(|call| call.certificate_us.is_some())
        {
            return;
        }
        for attempt in self
            .attempts
            .iter()
            .filter(|attempt| self.is_on_minority_side(attempt, PARTITION_ONSET_US))
        {
            // A validator may know that another attempt got the transaction admitted.
            let has_other_route = self.attempts.iter().any(|other| {
                other.time.start_us <= attempt.time.end_us
                    && !other.answer.is_refusal()
                    && !self.is_on_minority_side(other, PARTITION_ONSET_US)
            });
            if !has_other_route {
                self.check_explicit_refusal(attempt, Promise::MinorityIsRefused, violations);
            }
        }
    }

    /// Returns whether one partition kept the validator from a quorum, from `onset_us` before the
    /// attempt until it answered or should have. Otherwise a validator could hold an attempt until
    /// the partition ends.
    fn is_on_minority_side(&self, attempt: &AttemptEvent, onset_us: u64) -> bool {
        let History { faults, validator_keys, clock_tolerance_us, .. } = self.history;
        let end_us = attempt.time.end_us.min(attempt.time.start_us + REFUSAL_TIMEOUT_US);
        faults.iter().any(|fault| {
            let is_targeted = |index| fault.validators.contains(&index);
            let same_side = validator_keys.iter().enumerate().filter(|(index, key)| {
                is_targeted(*index) == is_targeted(attempt.validator)
                    && self.committee.find_index(key).is_some()
            });
            fault.effect == FaultEffect::Partitioned
                && fault.time.start_us + onset_us + clock_tolerance_us <= attempt.time.start_us
                && end_us + clock_tolerance_us <= fault.time.end_us
                && same_side.count() < self.committee.get_quorum_size()
        })
    }

    fn check_explicit_refusal(
        &self,
        attempt: &AttemptEvent,
        promise: Promise,
        violations: &mut Violations,
    ) {
        let was_accepted = attempt.vote_us.is_some() || attempt.answer == AttemptAnswer::Accepted;
        // A validator accepts only an on-time attempt, and only until it detects a partition.
        let may_accept = promise == Promise::MinorityIsRefused
            && !self.is_on_minority_side(attempt, PARTITION_DETECTION_US);
        // A vote is a validator's last answer, so the refusal must come from another one.
        let timeout_us = attempt.time.start_us + REFUSAL_TIMEOUT_US;
        let is_prompt_refusal =
            |other: &&AttemptEvent| other.answer.is_refusal() && other.time.end_us < timeout_us;
        let deadline_us = self.history.get_deadline_us(self.committee.get_round());
        let is_outvoted = attempt.time.end_us < deadline_us + REFUSAL_TIMEOUT_US
            && attempt.vote_us.is_some_and(|time_us| time_us < timeout_us)
            && self.attempts.iter().any(is_prompt_refusal)
            && self.calls.iter().all(|call| {
                matches!(call.outcome, SubmissionOutcome::Refused | SubmissionOutcome::Absent)
            });
        let is_excused = match attempt.answer {
            _ if was_accepted && !may_accept => false,
            AttemptAnswer::Accepted if is_outvoted => true,
            AttemptAnswer::Unanswered | AttemptAnswer::Accepted => {
                attempt.time.get_duration_us() < REFUSAL_TIMEOUT_US
                    || self.has_fault(attempt, FaultEffect::Stopped)
            }
            answer => answer.is_refusal(),
        };
        if !is_excused && !self.has_fault(attempt, FaultEffect::Byzantine) {
            let AttemptEvent { validator, answer, .. } = attempt;
            let finding = format!("got {answer:?} from validator {validator}, expected a refusal");
            self.report_violation(violations, promise, &finding);
        }
    }
}
