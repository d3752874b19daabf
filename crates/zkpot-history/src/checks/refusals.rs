//! A client does not retry a permanent refusal, so a correct gateway gives one only if it is true.

use std::collections::BTreeMap;

use zkpot_api::ErrorCode;
use zkpot_ledger::{Committee, Header, Submission};

use super::admission::has_too_many_faulty_clocks;
use super::entries::collect_registrations;
use super::{Ledger, Transactions, Violations};
use crate::{
    AttemptAnswer, AttemptEvent, FaultEffect, History, Promise, SubmissionEvent, TimeRange,
};

/// The distinct transactions that a validator takes from one sender in one round.
const MAX_TRANSACTION_COUNT: usize = 8;

pub(super) fn check_refusals(
    history: &History,
    ledger: &Ledger,
    transactions: &Transactions,
    violations: &mut Violations,
) {
    let mut transaction_counts = BTreeMap::new();
    for header in transactions.values().map(|calls| &calls[0].header) {
        *transaction_counts.entry((header.round, header.sender)).or_insert(0) += 1;
    }
    for (id, calls) in transactions {
        let Header { round, sender, .. } = calls[0].header;
        let context = RefusalContext {
            history,
            ledger,
            committee: ledger.get_committee(round),
            call: calls[0],
            transaction_count: transaction_counts[&(round, sender)],
            is_recorded: ledger.recorded_ids.contains(id),
        };
        for attempt in calls.iter().flat_map(|call| &call.attempts) {
            let mut effects = history.iterate_effects(attempt.gateway, attempt.time);
            if let AttemptAnswer::Error(code) = attempt.answer
                && !effects.any(|effect| effect == FaultEffect::Byzantine)
                && context.is_refusal_false(attempt, code)
            {
                let message = format!(
                    "transaction {id:.16} of round {round} wrongly got {code:?} from validator {}",
                    attempt.gateway
                );
                violations.add(Promise::TruthfulRefusals, message);
            }
        }
    }
}

/// The facts that decide whether a refusal of one transaction is true.
struct RefusalContext<'a> {
    history: &'a History,
    ledger: &'a Ledger,
    committee: Committee,
    call: &'a SubmissionEvent,
    /// The distinct transactions of its sender in its round.
    transaction_count: usize,
    is_recorded: bool,
}

impl RefusalContext<'_> {
    fn is_refusal_false(&self, attempt: &AttemptEvent, code: ErrorCode) -> bool {
        let (header, configuration) = (&self.call.header, self.committee.get_configuration());
        let submission = header.get_submission();
        match code {
            // The client does not send a transaction or an attempt with a wrong signature.
            ErrorCode::InvalidSignature => true,
            ErrorCode::InvalidProof => self.call.is_authentic,
            ErrorCode::UnknownBank => self.is_sender_member(attempt),
            ErrorCode::WrongChain => header.chain_id == configuration.chain_id,
            ErrorCode::WrongBenchmark => {
                let scheduled = configuration.get_benchmark(header.round);
                scheduled.map(|entry| entry.digest) == submission.map(|s| s.benchmark_digest)
            }
            ErrorCode::TooLarge => submission.is_some_and(|submission| {
                submission.architecture.get_hidden_unit_count()
                    <= configuration.max_hidden_units as usize
            }),
            ErrorCode::UnregisteredCommitment => submission.is_none_or(|s| self.is_eligible(s)),
            ErrorCode::SubmissionLimit => self.transaction_count <= MAX_TRANSACTION_COUNT,
            ErrorCode::Late => {
                self.is_answered_in_open_round(attempt) || self.is_known_to_be_recorded(attempt)
            }
            _ => false,
        }
    }

    /// Returns whether the sender is a bank both in its round and at the time of the answer. A
    /// retired key loses all access, even to a round in which it was a member's.
    fn is_sender_member(&self, attempt: &AttemptEvent) -> bool {
        let Header { round, sender, .. } = self.call.header;
        let open_round = self.history.genesis.timing.get_round_at(attempt.time.end_us / 1000);
        [round, round.max(open_round)].into_iter().all(|round| {
            self.ledger.get_committee(round).get_configuration().find_bank_id(&sender).is_some()
        })
    }

    /// Returns whether the round is public, or the model was registered by its cut-off.
    fn is_eligible(&self, submission: &Submission) -> bool {
        let (header, configuration) = (&self.call.header, self.committee.get_configuration());
        let benchmark = configuration.get_benchmark(header.round);
        benchmark.and_then(|entry| entry.get_cutoff_round()).is_none_or(|cutoff_round| {
            let registrations = collect_registrations(self.ledger, cutoff_round);
            let bank = configuration.find_bank_id(&header.sender);
            bank.and_then(|bank| registrations.get(&bank)) == Some(&submission.commitment)
        })
    }

    /// Returns whether the gateway had shown a record with the transaction before the attempt.
    fn is_known_to_be_recorded(&self, attempt: &AttemptEvent) -> bool {
        let find_report_us =
            || self.history.find_report_us(attempt.gateway, self.call.header.round, 0);
        self.is_recorded && find_report_us().is_some_and(|time| time < attempt.time.start_us)
    }

    /// Returns whether the answer came before the deadline, and no clock can excuse the gateway.
    fn is_answered_in_open_round(&self, attempt: &AttemptEvent) -> bool {
        let deadline_us = self.history.get_deadline_us(self.call.header.round);
        // A clock that has passed the deadline closes the round, even if it is then corrected.
        let time = TimeRange { start_us: 0, ..attempt.time };
        let mut effects = self.history.iterate_effects(attempt.gateway, time);
        attempt.time.end_us + self.history.clock_tolerance_us < deadline_us
            && !effects.any(|effect| effect == FaultEffect::ClockSkew)
            && !has_too_many_faulty_clocks(self.history, &self.committee, attempt.time)
    }
}
