//! One ledger: in order, without gaps, complete, and reported only once it cannot be lost.

use std::sync::Arc;

use zkpot_ledger::{ChangeResult, Entry, FinalRecord, LedgerState, Outcome, ProposalResult, Round};

use super::{Monitor, RoundLog};
use crate::{Counter, HostIndex, HostSet, Violation};

impl Monitor {
    pub(super) fn observe_record(
        &mut self,
        host: HostIndex,
        final_record: &Arc<FinalRecord>,
        state: &LedgerState,
    ) -> Result<(), Violation> {
        let (expected, round) =
            (self.hosts[host].stored_round + 1, final_record.record.header.round);
        if round != expected {
            return Err(Violation::Gap { host, expected, actual: round });
        }
        let reject = |cause: String| Violation::InvalidRecord { host, round, cause };
        let log = &mut self.rounds[round as usize - 1];
        let record_hash = final_record.record.header.compute_hash();
        match log.signatures.decision {
            None => return Err(reject("no quorum signed Finalize in one view".to_owned())),
            Some(first) if first != record_hash => {
                return Err(Violation::Fork { round, first, second: record_hash });
            }
            Some(_) => {}
        }
        let verified = log.context.get_committee().verify_record(FinalRecord::clone(final_record));
        verified.map_err(|error| reject(error.to_string()))?;
        if state.get_record_hash() != record_hash {
            return Err(reject("the stored state follows another record".to_owned()));
        }
        if log.record.is_none() {
            (log.record, log.finalized_at_ms) = (Some(Arc::clone(final_record)), Some(self.now_ms));
            let next_state = self.ledger.apply_record(&final_record.record);
            self.ledger = next_state.map_err(|error| reject(error.to_string()))?;
            self.get_round_mut(round).state = Some(self.ledger.clone());
            self.open_rounds();
            self.check_new_record(final_record)?;
        }
        if round == self.ledger.get_round() && *state != self.ledger {
            return Err(reject("the stored state differs from the recomputed one".to_owned()));
        }
        self.advance_stored_round(host, round);
        Ok(())
    }

    /// Checks rule R11: a correct validator has computed the same state from the records.
    pub(super) fn observe_adopted_state(
        &mut self,
        host: HostIndex,
        state: &LedgerState,
    ) -> Result<(), Violation> {
        let (previous_round, round) = (self.hosts[host].stored_round, state.get_round());
        let log = self.get_round(round).filter(|log| log.state.as_ref() == Some(state));
        let log = log
            .filter(|_| round > previous_round)
            .ok_or(Violation::InvalidState { host, round })?;
        let has_new_committee = log.members != self.rounds[previous_round as usize].members;
        self.coverage.increment(Counter::StateAdopted);
        self.coverage.increment_if(Counter::StateAdoptedAfterCommitteeChange, has_new_committee);
        self.advance_stored_round(host, round);
        Ok(())
    }

    /// Checks rule R12: the record is the round's, and a client would accept its certificate.
    pub(super) fn observe_earlier_record(
        &mut self,
        host: HostIndex,
        final_record: &FinalRecord,
    ) -> Result<(), Violation> {
        let round = final_record.record.header.round;
        let reject = |cause: String| Violation::InvalidRecord { host, round, cause };
        let is_same = |log: &&RoundLog| {
            log.record.as_ref().is_some_and(|first| first.record == final_record.record)
        };
        let log = self
            .get_round(round)
            .filter(is_same)
            .ok_or_else(|| reject("another record is final".to_owned()))?;
        let verified = log.context.get_committee().verify_record(final_record.clone());
        verified.map_err(|error| reject(error.to_string()))?;
        self.coverage
            .increment_if(Counter::EarlierRecordStored, round < self.hosts[host].stored_round);
        Ok(())
    }

    fn advance_stored_round(&mut self, host: HostIndex, round: Round) {
        let log = &mut self.hosts[host];
        log.stored_round = round;
        log.highest_stored_round = log.highest_stored_round.max(round);
        log.highest_active_round = log.highest_active_round.max(round);
    }

    /// Checks that `host`, whose recovery had ended by `recovered_at_ms`, may show the rounds up to
    /// `round` to readers.
    pub fn observe_report(
        &mut self,
        host: HostIndex,
        round: Round,
        recovered_at_ms: Option<u64>,
    ) -> Result<(), Violation> {
        let reject = |cause| Err(Violation::InvalidReport { host, round, cause });
        if round > self.hosts[host].stored_round {
            return reject("its disk lacks the record");
        }
        if round < self.hosts[host].reported_round {
            return reject("it has reported a later round before");
        }
        // Rule P2 excuses a round that was final at the end of recovery, or that a final one follows.
        if let Some(log) = self.get_round(round).filter(|_| round == self.ledger.get_round())
            && recovered_at_ms.is_some_and(|time_ms| Some(time_ms) < log.finalized_at_ms)
            && log.members.contains(host)
            && let Some(final_record) = &log.record
            && !final_record
                .record
                .entries
                .iter()
                .all(|entry| self.has_verified(host, &entry.header))
        {
            return reject("it has not verified every proof");
        }
        if round > self.highest_reported_round {
            let indexes = 0..self.hosts.len();
            let holders = indexes.filter(|&other| self.hosts[other].highest_stored_round >= round);
            let holders = HostSet::of(holders) | self.byzantine;
            if !self.rounds[round as usize - 1..].iter().any(|log| log.is_quorum(holders)) {
                return reject("no quorum has stored it");
            }
            self.highest_reported_round = round;
        }
        let log = &mut self.hosts[host];
        log.reported_round = round;
        log.highest_reported_round = log.highest_reported_round.max(round);
        Ok(())
    }

    /// Checks that `host`, which answers readers again, shows them no less than it ever has.
    pub fn observe_serving(&self, host: HostIndex, round: Round) -> Result<(), Violation> {
        if round < self.hosts[host].highest_reported_round {
            let cause = "it showed a later round before its restart";
            return Err(Violation::InvalidReport { host, round, cause });
        }
        Ok(())
    }

    fn check_new_record(&mut self, final_record: &FinalRecord) -> Result<(), Violation> {
        let FinalRecord { record, certificate } = final_record;
        let round = record.header.round;
        let ids: Vec<_> = record.entries.iter().map(|entry| entry.header.compute_id()).collect();
        let saved_ids = &self.get_round_mut(round).signatures.saved_ids;
        if let Some(&id) = saved_ids.iter().find(|id| !ids.contains(id)) {
            return Err(Violation::SavedMissing { round, id });
        }
        let has_unsaved_entry = ids.len() > saved_ids.len();
        for id in ids {
            self.check_recorded_transaction(round, id)?;
        }

        let is_holdout = record.header.benchmark.is_some_and(|b| b.get_cutoff_round().is_some());
        for Entry { outcome, .. } in &record.entries {
            self.coverage.increment(match outcome {
                Outcome::Edited { applied_count: 1.., .. } => Counter::MemberEditApplied,
                Outcome::Frozen { .. } => Counter::FrozenKeyRecorded,
                Outcome::Proposal(ProposalResult::Applied) => Counter::ProposalApplied,
                Outcome::Curated { .. } | Outcome::Edited { .. } | Outcome::Proposal(_) => continue,
                Outcome::Scored { .. } if is_holdout => Counter::HoldoutSubmissionRecorded,
                Outcome::Scored { .. } => Counter::TransactionRecorded,
                Outcome::Registered { .. } => Counter::RegistrationRecorded,
                Outcome::Change(ChangeResult::Applied) => Counter::ChangeApplied,
                Outcome::Change(ChangeResult::Superseded) => Counter::ChangeSuperseded,
            });
        }
        let is_resized = self.ledger.get_newest_configuration().validators.len()
            != self.ledger.get_configuration().validators.len();
        let is_raised = self.ledger.get_newest_configuration().rules_version
            > self.ledger.get_configuration().rules_version;
        self.coverage.increment_if(Counter::RulesVersionRaised, is_raised);
        self.coverage.increment(Counter::RoundFinalized);
        self.coverage
            .increment_if(Counter::RoundFinalizedAfterViewZero, certificate.claim.view > 0);
        self.coverage.increment_if(Counter::RecordedWithoutReceipt, has_unsaved_entry);
        self.coverage.increment_if(Counter::CommitteeResized, is_resized);
        Ok(())
    }
}
