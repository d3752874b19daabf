//! A client does not retry a permanent refusal, so a correct validator gives one only if it is true.

use zkpot_api::ErrorCode;
use zkpot_ledger::{Header, Submission};

use super::admission::has_too_many_faulty_clocks;
use super::clocks::may_close_early;
use super::entries::{collect_registrations, find_cutoff_record_hash};
use super::{TransactionFacts, Violations};
use crate::{AttemptAnswer, AttemptEvent, FaultEffect, Promise, TimeRange};

/// The total weight of the distinct transactions that a validator takes from one sender in one round.
const MAX_SENDER_WEIGHT: usize = 8;

/// The reasons that depend on the transaction, and not on when or where it was sent.
pub(super) const INVALIDITY_CODES: [ErrorCode; 11] = [
    ErrorCode::InvalidSignature,
    ErrorCode::InvalidProof,
    ErrorCode::UnknownBank,
    ErrorCode::WrongChain,
    ErrorCode::WrongBenchmark,
    ErrorCode::TooLarge,
    ErrorCode::UnregisteredCommitment,
    ErrorCode::UnknownOperator,
    ErrorCode::InsufficientApprovals,
    ErrorCode::StaleConfiguration,
    ErrorCode::InvalidChange,
];

pub(super) fn check_refusals(facts: &TransactionFacts, violations: &mut Violations) {
    let (id, round) = (facts.id, facts.committee.get_round());
    for attempt in &facts.attempts {
        if attempt.answer == AttemptAnswer::FalseEvidence
            && !facts.has_fault(attempt, FaultEffect::Byzantine)
        {
            let finding = format!("got false evidence from validator {}", attempt.validator);
            facts.report_violation(violations, Promise::ProvenOutcome, &finding);
        }
        if let AttemptAnswer::Error(code) = attempt.answer
            && !facts.has_fault(attempt, FaultEffect::Byzantine)
            && facts.is_refusal_false(attempt, code)
        {
            let message = format!(
                "transaction {id:.16} of round {round} wrongly got {code:?} from validator {}",
                attempt.validator
            );
            violations.add(Promise::TruthfulRefusals, message);
        }
    }
}

impl TransactionFacts<'_> {
    /// Returns whether this is a submission that a validator had no permanent reason to refuse.
    pub(super) fn is_admissible(&self, attempt: &AttemptEvent) -> bool {
        let mut codes = INVALIDITY_CODES.into_iter().chain([ErrorCode::SubmissionLimit]);
        codes.all(|code| self.is_refusal_false(attempt, code))
    }

    fn is_refusal_false(&self, attempt: &AttemptEvent, code: ErrorCode) -> bool {
        let (header, configuration) = (&self.calls[0].header, self.committee.get_configuration());
        let submission = header.get_submission();
        match code {
            // The client does not send a transaction or an attempt with a wrong signature.
            ErrorCode::InvalidSignature => true,
            ErrorCode::InvalidProof => self.calls[0].is_authentic,
            ErrorCode::UnknownBank => self.is_sender_member(attempt),
            ErrorCode::WrongChain => header.chain_id == configuration.chain_id,
            ErrorCode::WrongBenchmark => {
                let scheduled = self.ledger.find_benchmark(header.round);
                scheduled.map(|entry| entry.digest) == submission.map(|s| s.benchmark_digest)
                    && find_cutoff_record_hash(self.ledger, header.round)
                        == submission.and_then(|s| s.cutoff_record_hash)
            }
            ErrorCode::TooLarge => {
                submission.is_some_and(|s| configuration.check_model_size(&s.shape).is_ok())
            }
            ErrorCode::UnregisteredCommitment => submission.is_none_or(|s| self.is_eligible(s)),
            ErrorCode::SubmissionLimit => self.sender_weight <= MAX_SENDER_WEIGHT,
            ErrorCode::Late => {
                self.is_answered_in_open_round(attempt) || self.is_known_to_be_recorded(attempt)
            }
            ErrorCode::UnknownOperator
            | ErrorCode::InsufficientApprovals
            | ErrorCode::StaleConfiguration
            | ErrorCode::InvalidChange => submission.is_some(),
            _ => false,
        }
    }

    /// Returns whether the sender is a bank both in its round and at the time of the answer. A
    /// retired key loses all access, even to a round in which it was a member's.
    fn is_sender_member(&self, attempt: &AttemptEvent) -> bool {
        let Header { round, sender, .. } = self.calls[0].header;
        let open_round = self.history.genesis.timing.get_round_at(attempt.time.end_us / 1000);
        [round, round.max(open_round)].into_iter().all(|round| {
            self.ledger.get_committee(round).get_configuration().find_bank_id(&sender).is_some()
        })
    }

    /// Returns whether the round is public, or the model was registered by its cut-off.
    fn is_eligible(&self, submission: &Submission) -> bool {
        let (header, configuration) = (&self.calls[0].header, self.committee.get_configuration());
        let benchmark = self.ledger.find_benchmark(header.round);
        benchmark.and_then(|entry| entry.get_cutoff_round()).is_none_or(|cutoff_round| {
            let registrations = collect_registrations(self.ledger, cutoff_round);
            let bank = configuration.find_bank_id(&header.sender);
            bank.and_then(|bank| registrations.get(&bank)) == Some(&submission.commitment)
        })
    }

    /// Returns whether the validator had shown a record with the transaction before the attempt.
    fn is_known_to_be_recorded(&self, attempt: &AttemptEvent) -> bool {
        let find_report_us =
            || self.history.find_report_us(attempt.validator, self.calls[0].header.round, 0);
        self.is_recorded && find_report_us().is_some_and(|time| time < attempt.time.start_us)
    }

    /// Returns whether the answer came before the deadline, and no clock can excuse the validator.
    fn is_answered_in_open_round(&self, attempt: &AttemptEvent) -> bool {
        let deadline_us = self.history.get_deadline_us(self.calls[0].header.round);
        // A clock that has passed the deadline closes the round, even if it is then corrected.
        let time = TimeRange { start_us: 0, ..attempt.time };
        let mut effects = self.history.iterate_effects(attempt.validator, time);
        attempt.time.end_us + self.history.clock_tolerance_us < deadline_us
            && !effects.any(|effect| effect == FaultEffect::ClockSkew)
            && !(has_too_many_faulty_clocks(self.history, &self.committee, attempt.time)
                && may_close_early(self.history, &self.committee))
    }
}
