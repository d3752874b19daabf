//! Checks what a bank's client reports against what happened.

use zkpot_api::{AdmissionProof, ErrorCode};
use zkpot_ledger::Header;
use zkpot_submission::SubmitOutcome;

use super::obligations::Obligation;
use super::{BankProcess, Cluster};
use crate::consortium::find_validator;
use crate::scenario::MAX_CLOCK_ERROR_MS;
use crate::{Counter, HostSet, Submission, Violation};

/// How long a member's certificate may wait for those of the other members of its batch.
const PARTIAL_CERTIFICATE_INTERVAL_MS: u64 = 20;

impl Cluster {
    pub(super) fn check_outcome(
        &mut self,
        index: usize,
        outcome: &SubmitOutcome,
    ) -> Result<(), Violation> {
        let id = self.banks[index].id;
        let is_valid = self.monitor.is_admissible(id);
        let bank = &self.banks[index];
        let header = bank.transaction.get_header();
        let needs_witnesses = bank.obligation == Some(Obligation::OnTimeWithWitnesses);
        let is_owed = bank.obligation.is_some()
            && is_valid
            && !bank.has_given_up()
            && !self.is_over_limit(header)
            && !self.is_out_of_time(bank, needs_witnesses);
        let restart_counter = match bank.is_hosted {
            true => Counter::RestartedMemberOwedReceipt,
            false => Counter::RestartedBankOwedReceipt,
        };
        self.monitor.coverage.increment_if(restart_counter, is_owed && bank.is_restart);
        let (counter, proof, refusal) = match outcome {
            SubmitOutcome::Saved(proof) => (Counter::BankSaved, Some(proof), None),
            SubmitOutcome::Refused(error) => (Counter::BankRefused, None, Some(error)),
            SubmitOutcome::Unreachable(_) => (Counter::BankUnreachable, None, None),
            SubmitOutcome::Unknown { refusal } => (Counter::BankUnknown, None, refusal.as_ref()),
        };
        let is_receipt = proof.is_some_and(|proof| !matches!(proof, AdmissionProof::Inclusion(_)));
        self.monitor.coverage.increment_if(Counter::MemberSaved, is_receipt && bank.is_hosted);
        let repair_count = self.get_machine(bank).and_then(|m| m.count_repairs(bank.member_index));
        if let Some(count) = repair_count.filter(|_| is_receipt) {
            let counter =
                if count == 0 { Counter::RelayedProofSaved } else { Counter::RepairedProofSaved };
            self.monitor.coverage.increment(counter);
        }
        let latency_counter = match repair_count {
            Some(_) => Counter::RelayLatencyChecked,
            None => Counter::BankLatencyChecked,
        };
        // Another process can have started a verification that fails for lack of the holdout.
        let may_repeat_verification =
            self.setup.holdout_round == Some(header.round) && !self.is_only_sender(bank);
        let repetition_ms =
            u64::from(may_repeat_verification) * self.setup.max_verification_delay_ms;
        // The certificate waits behind the uploads of a fallback.
        let elapsed_ms = self.get_time_ms() - bank.started_at_ms;
        let has_fallen_back =
            bank.fallback_delay_ms.is_some_and(|ms| (1..elapsed_ms).contains(&ms));
        let fallback_ms = u64::from(has_fallen_back) * self.compute_max_vote_ms(&bank.submission);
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
                    is_owed
                        && is_receipt
                        && self.is_path_clear(bank)
                        && !self.may_need_repair(bank),
                    latency_counter,
                ),
                elapsed_ms
                    > self.compute_max_receipt_ms(&bank.submission, false)
                        + fallback_ms
                        + repetition_ms
                        + u64::from(bank.is_hosted) * PARTIAL_CERTIFICATE_INTERVAL_MS,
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
        let machine = self.get_machine(bank).expect("only a running process has an outcome");
        let claim = machine.get_attempt().get_batch().get_claim(bank.member_index);
        let has_certificate = (0..self.submitters[bank.submitter_index].bank_indices.len())
            .any(|member_index| machine.get_certificate_time(member_index).is_some());
        self.monitor.coverage.increment_if(Counter::MemberRefusedBesideSaved, has_certificate);
        self.monitor.observe_refusal(header.round, claim)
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
            AdmissionProof::BatchReceipt(receipt) => {
                let signers = receipt.acks.iter().map(|ack| ack.signer.into());
                receipt.header == *header
                    && self.monitor.has_quorum_acked(header.round, header.compute_id(), signers)
                    && receipt.verify(log.context.get_committee()).is_ok()
            }
            AdmissionProof::Inclusion(_) => log.is_recorded(header.compute_id()),
        }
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
        // Rule B4: with witnesses from another process's on-time requests, only the record can refuse it.
        let mut requests = self
            .get_machine(bank)
            .into_iter()
            .flat_map(|machine| machine.list_requests(bank.member_index));
        let is_record_delayed = !self.is_only_sender(bank)
            && requests.any(|request| request.has_witnesses)
            && self.get_backlog_end_ms() >= self.get_time_ms();
        bank.reaches_ready_quorum
            && !bank.is_cancelled
            && bank.started_at_ms > deadline_ms + self.get_clock_error_ms()
            && !is_record_delayed
    }

    /// Returns whether `bank` collects the votes of a healthy quorum that has no backlog.
    pub(super) fn is_path_clear(&self, bank: &BankProcess) -> bool {
        let Submission { reachable, knows_only_genesis, .. } = bank.submission;
        !knows_only_genesis
            && !bank.is_displaced
            && self.get_lead_ms(bank) + self.get_clock_error_ms() <= self.setup.round_duration_ms
            && self.get_lead_ms(bank) >= self.get_on_time_margin_ms() + self.get_clock_error_ms()
            && (self.list_healthy_hosts() - reachable).is_empty()
            && self.get_backlog_end_ms() < bank.started_at_ms
    }

    /// Returns whether, for its whole run, `bank` reached only undisturbed, correct members that a
    /// partition separated from every quorum.
    fn reaches_only_minority(&self, bank: &BankProcess) -> bool {
        let Submission { round, reachable, .. } = bank.submission;
        let (Some((side, period_ms)), Some(log)) = (&self.partition, self.monitor.get_round(round))
        else {
            return false;
        };
        let is_undisturbed =
            |index: usize| self.hosts[index].is_undisturbed_since(bank.started_at_ms);
        // A bank with an outdated committee may know no reachable member.
        let configurations =
            self.get_machine(bank).into_iter().map(|m| m.get_committee().get_configuration());
        let validators = configurations.flat_map(|configuration| &configuration.validators);
        let known = HostSet::of(validators.filter_map(|v| find_validator(&v.public_key)));
        !(log.is_quorum(*side) || (reachable & known & log.members).is_empty())
            && (reachable - (*side - self.setup.byzantine)).is_empty()
            && period_ms.contains(&bank.started_at_ms)
            && period_ms.contains(&self.get_time_ms())
            && reachable.iter().all(is_undisturbed)
            && self.is_only_sender(bank)
            && !bank.is_cancelled
    }

    pub(super) fn is_only_sender(&self, bank: &BankProcess) -> bool {
        self.banks.iter().filter(|other| other.id == bank.id).count() == 1
    }
}
