//! The check of a record against its configuration, for a client that has no state.

use std::collections::BTreeSet;

use crate::scoring::Ranking;
use crate::{
    Body, BodyKind, ChangeResult, Configuration, Entry, Outcome, RankedBanks, Record, RecordError,
    TransactionId,
};

impl Configuration {
    /// Checks all of `record` that needs neither earlier records nor signatures and proofs: its
    /// terms, the order and kinds of its entries, and every bank id, rank and reward. Which banks are
    /// frozen depends on the previous record too, so it takes them from the outcomes.
    pub fn check_record(&self, record: &Record) -> Result<(), RecordError> {
        self.check_rules_supported()?;
        let Record { header: summary, entries } = record;
        let (round, rule) = (summary.round, &self.reward_rule);
        let ids: Vec<_> = entries.iter().map(|entry| entry.header.compute_id()).collect();
        let get_frozen_id = |entry: &Entry| match entry.outcome {
            Outcome::Frozen { bank } => Some(bank),
            _ => None,
        };
        let frozen_ids: BTreeSet<_> = entries.iter().filter_map(get_frozen_id).collect();
        let counted = ids.iter().zip(entries).filter(|(_, entry)| get_frozen_id(entry).is_none());
        let headers = counted.map(|(id, entry)| (*id, &entry.header));
        let ranking = Ranking::new(self, &headers.collect())?;
        let is_entry_consistent = |(&id, Entry { header, outcome }): (&TransactionId, &Entry)| {
            let sender_id = self.find_bank_id(&header.sender);
            let frozen_id = sender_id.filter(|bank| frozen_ids.contains(bank));
            let is_outcome_consistent = match (&header.body, *outcome) {
                (body, _) if frozen_id.is_some() && body.get_kind() != BodyKind::Governance => {
                    self.has_version_4_rules()
                        && frozen_id.map(|bank| Outcome::Frozen { bank }) == Some(*outcome)
                }
                (Body::Submission(submission), _) => {
                    sender_id.map(|bank| ranking.get_outcome(bank, id)) == Some(*outcome)
                        && summary.benchmark.map(|entry| entry.digest)
                            == Some(submission.benchmark_digest)
                }
                (
                    Body::Registration(_) | Body::AdvanceRegistration(_),
                    Outcome::Registered { bank, .. },
                ) => sender_id == Some(bank),
                (Body::Change(_), Outcome::Change(_))
                | (Body::Announcement(_) | Body::Release(_), Outcome::Curated { .. }) => true,
                (Body::Withdrawal(_), Outcome::Curated { .. })
                | (
                    Body::Proposal(_) | Body::Approvals(_) | Body::Retraction { .. },
                    Outcome::Proposal(_),
                ) => self.has_version_4_rules(),
                (body, Outcome::Edited { applied_count, skipped_count }) => {
                    let edit_count = applied_count as usize + skipped_count as usize;
                    self.has_version_4_rules()
                        && body.get_member_edits().is_some_and(|edits| edits.len() == edit_count)
                }
                _ => false,
            };
            is_outcome_consistent && (header.chain_id, header.round) == (self.chain_id, round)
        };
        let hash_ranked_banks =
            || RankedBanks::from_entries(entries, self.banks.len()).compute_hash();
        let withdrawals =
            entries.iter().filter_map(|entry| match (&entry.header.body, entry.outcome) {
                (Body::Withdrawal(body), Outcome::Curated { is_effective: true }) => Some(body),
                _ => None,
            });
        let is_consistent = ids.is_sorted_by(|left, right| left < right)
            && ids.iter().zip(entries).all(is_entry_consistent)
            && entries.len() == summary.entry_count as usize
            && self.is_successor_explained(record)
            && (summary.membership.as_ref()).map_or(self.is_hashed_with_members(), |membership| {
                self.has_version_4_rules() && membership.current == self.summarize_members()
            })
            && (summary.chain_id, summary.configuration_hash) == (self.chain_id, self.get_hash())
            && (self.has_curators() || summary.benchmark == self.get_benchmark(round))
            && summary.upcoming.is_some() == self.has_version_2_rules()
            && withdrawals.eq(summary.get_withdrawals())
            && summary.commitments.map(|commitments| commitments.ranked_banks_hash)
                == self.has_version_3_rules().then(hash_ranked_banks)
            && (summary.metric, summary.reward_pool) == (rule.metric, rule.reward_pool)
            && summary.unallocated == rule.reward_pool - ranking.sum_rewards();
        is_consistent.then_some(()).ok_or(RecordError::Mismatch { round })
    }

    /// Returns whether `record` schedules a configuration exactly if it has one cause to.
    fn is_successor_explained(&self, record: &Record) -> bool {
        let outcomes = record.entries.iter().map(|entry| entry.outcome);
        let is_applied_change =
            |outcome: &Outcome| *outcome == Outcome::Change(ChangeResult::Applied);
        let cause_count = outcomes.clone().filter(is_applied_change).count()
            + usize::from(record.header.get_applied_proposal().is_some());
        // In the round after the first edit of the members, its successor is already scheduled.
        let may_be_first_edit =
            self.is_hashed_with_members() && outcomes.clone().any(Outcome::is_applied_edit);
        match record.header.scheduled_configuration_hash {
            Some(_) => cause_count == 1 || (cause_count == 0 && may_be_first_edit),
            None => cause_count == 0,
        }
    }
}
