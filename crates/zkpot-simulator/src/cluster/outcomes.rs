//! Checks what a bank's client reports against what happened.

use zkpot_api::{AdmissionProof, ErrorCode};
use zkpot_client::SubmitOutcome;
use zkpot_client::admission::Route;
use zkpot_ledger::Header;

use super::{BankProcess, Cluster};
use crate::consortium::find_validator;
use crate::scenario::MAX_CLOCK_ERROR_MS;
use crate::{BankFault, Counter, HostSet, Submission, Violation};

/// A submission is on time if it starts this long before the deadline, and also
/// [`ON_TIME_ROUND_TRIP_COUNT`] of the bank's round trips.
const ON_TIME_MARGIN_MS: u64 = 400;
const ON_TIME_ROUND_TRIP_COUNT: u64 = 4;

/// The least time before the client polls a validator.
const POLL_INTERVAL_MS: u64 = 500;

impl Cluster {
    /// Returns whether `submission`, if it is valid and starts now, must be saved.
    pub(super) fn is_receipt_owed(&self, submission: &Submission) -> bool {
        let Submission { round, reachable, .. } = *submission;
        let hosts = self.list_open_hosts(round, self.get_on_time_margin_ms());
        submission.fault != BankFault::CrashAfterSending
            && if submission.knows_only_genesis {
                !(hosts & reachable & HostSet::of(0..self.setup.validator_count)).is_empty()
            } else {
                !(hosts & reachable).is_empty()
            }
    }

    pub(super) fn check_outcome(
        &mut self,
        index: usize,
        outcome: &SubmitOutcome,
    ) -> Result<(), Violation> {
        let id = self.banks[index].transaction.get_header().compute_id();
        let is_valid = self.monitor.is_admissible(id);
        let bank = &self.banks[index];
        let header = bank.transaction.get_header();
        let is_owed = bank.is_receipt_owed
            && is_valid
            && !self.is_over_limit(header)
            && !self.is_overloaded(header, bank.started_at_ms);
        let (counter, proof, refusal) = match outcome {
            SubmitOutcome::Saved(proof) => (Counter::BankSaved, Some(proof), None),
            SubmitOutcome::Refused(error) => (Counter::BankRefused, None, Some(error)),
            SubmitOutcome::Unreachable(_) => (Counter::BankUnreachable, None, None),
            SubmitOutcome::Unknown { refusal } => (Counter::BankUnknown, None, refusal.as_ref()),
        };
        let is_receipt = matches!(proof, Some(AdmissionProof::Receipt(_)));
        // Each entry is a condition with its counter, and the failure that the condition rules out.
        let checks = [
            (
                (true, counter),
                proof.is_some_and(|proof| !self.is_proof_valid(header, proof)),
                "the evidence is invalid",
            ),
            ((is_owed, Counter::BankOwedReceipt), proof.is_none(), "it reached a healthy quorum"),
            (
                (
                    is_owed && is_receipt && self.is_direct_path_clear(bank),
                    Counter::BankLatencyChecked,
                ),
                self.get_time_ms() - bank.started_at_ms > self.compute_max_receipt_ms(),
                "it waited for a timeout",
            ),
            (
                (self.is_certainly_on_time(bank), Counter::BankOnTime),
                refusal.is_some_and(|error| error.code == ErrorCode::Late),
                "it was on time",
            ),
            (
                (self.is_late_at_healthy_quorum(bank), Counter::BankLate),
                !matches!(counter, Counter::BankRefused | Counter::BankSaved)
                    || is_valid
                        && self.is_only_sender(bank)
                        && refusal.is_some_and(|error| error.code != ErrorCode::Late),
                "it was late",
            ),
            (
                (self.reaches_only_minority(bank), Counter::BankReachedOnlyMinority),
                counter != Counter::BankRefused,
                "it reached only a minority",
            ),
        ];
        for ((applies, counter), has_failed, cause) in checks {
            self.monitor.coverage.increment_if(counter, applies);
            if applies && has_failed {
                let outcome =
                    refusal.map_or_else(|| format!("{}", checks[0].0.1), |e| e.to_string());
                return Err(Violation::WrongOutcome { index, id, outcome, cause });
            }
        }
        if !matches!(counter, Counter::BankRefused | Counter::BankUnreachable) {
            return Ok(());
        }
        // Rule B3. A Byzantine recipient can refuse an attempt and still admit it.
        let attempts = bank.machine.iter().flat_map(|machine| machine.get_attempts());
        let is_correct = |key| find_validator(key).is_some_and(|h| !self.hosts[h].is_byzantine);
        let attempt_ids = attempts.filter(|a| is_correct(&a.gateway)).map(|a| a.attempt_id);
        self.monitor.observe_reported_refusal(header.round, id, attempt_ids)
    }

    fn is_proof_valid(&self, header: &Header, proof: &AdmissionProof) -> bool {
        let Some(log) = self.monitor.get_round(header.round) else { return false };
        match proof {
            AdmissionProof::Receipt(receipt) => {
                receipt.certificate.claim.transaction_id == header.compute_id()
                    && log
                        .context
                        .get_committee()
                        .verify_certificate(receipt.certificate.clone())
                        .is_ok()
            }
            AdmissionProof::Inclusion(_) => log.is_recorded(header.compute_id()),
        }
    }

    fn get_on_time_margin_ms(&self) -> u64 {
        ON_TIME_MARGIN_MS.max(ON_TIME_ROUND_TRIP_COUNT * 2 * self.setup.bank_latency_ms.end())
    }

    /// Returns how long before the deadline `bank` started.
    fn get_lead_ms(&self, bank: &BankProcess) -> u64 {
        (bank.submission.round * self.setup.round_duration_ms).saturating_sub(bank.started_at_ms)
    }

    /// More than f validators can convince a bank that its own clock is slow.
    fn is_certainly_on_time(&self, bank: &BankProcess) -> bool {
        let is_faulty =
            |&index: &usize| self.hosts[index].clock_offset_range_ms.1 > MAX_CLOCK_ERROR_MS;
        let fast = HostSet::of(self.setup.list_validators().iter().filter(is_faulty));
        let faulty_count = (fast | self.setup.byzantine).len();
        let mut committees = [1, bank.submission.round].into_iter().map(|r| self.get_committee(r));
        self.get_lead_ms(bank) >= self.get_on_time_margin_ms()
            && committees.all(|c| c.is_none_or(|c| faulty_count <= c.get_fault_limit()))
    }

    /// Returns whether `bank` started after the deadline on every clock of a healthy quorum that it
    /// reaches, and so must get an explicit refusal unless another process was on time.
    fn is_late_at_healthy_quorum(&self, bank: &BankProcess) -> bool {
        let deadline_ms = bank.submission.round * self.setup.round_duration_ms;
        bank.reaches_ready_quorum && bank.started_at_ms > deadline_ms + self.get_clock_error_ms()
    }

    /// Returns whether `bank` collects the votes of a healthy quorum that has no backlog.
    fn is_direct_path_clear(&self, bank: &BankProcess) -> bool {
        let Submission { route, reachable, knows_only_genesis, .. } = bank.submission;
        route == Route::Direct
            && !knows_only_genesis
            && self.get_lead_ms(bank) + self.get_clock_error_ms() <= self.setup.round_duration_ms
            && self.get_lead_ms(bank) >= self.get_on_time_margin_ms() + self.get_clock_error_ms()
            && (self.list_healthy_hosts() - reachable).is_empty()
            && self.get_backlog_end_ms() < bank.started_at_ms
    }

    /// Allows for the probe, the attempt with its verdict, the admission, and a poll that the
    /// admission waits for if the votes can take longer than [`POLL_INTERVAL_MS`].
    fn compute_max_receipt_ms(&self) -> u64 {
        let setup = &self.setup;
        let round_trip_ms = 2 * setup.bank_latency_ms.end();
        let request_ms = round_trip_ms + setup.max_request_delay_ms + 2 * setup.max_disk_delay_ms;
        let certificate_ms = round_trip_ms + request_ms + setup.max_verification_delay_ms;
        certificate_ms + request_ms * if certificate_ms > POLL_INTERVAL_MS { 2 } else { 1 }
    }

    /// Returns whether, for its whole run, `bank` reached only undisturbed, correct members that a
    /// partition separated from every quorum.
    fn reaches_only_minority(&self, bank: &BankProcess) -> bool {
        let Submission { round, reachable, knows_only_genesis, .. } = bank.submission;
        let (Some((side, period_ms)), Some(log)) = (&self.partition, self.monitor.get_round(round))
        else {
            return false;
        };
        let is_undisturbed =
            |index: usize| self.hosts[index].is_undisturbed_since(bank.started_at_ms);
        !(knows_only_genesis || log.is_quorum(*side) || (reachable & log.members).is_empty())
            && (reachable - (*side - self.setup.byzantine)).is_empty()
            && period_ms.contains(&bank.started_at_ms)
            && period_ms.contains(&self.get_time_ms())
            && reachable.iter().all(is_undisturbed)
            && self.is_only_sender(bank)
    }

    fn is_only_sender(&self, bank: &BankProcess) -> bool {
        let transactions = self.banks.iter().map(|other| &other.transaction);
        let transactions = transactions.chain(self.requests.iter().map(|log| &log.transaction));
        transactions.filter(|other| **other == bank.transaction).count() == 1
    }
}
