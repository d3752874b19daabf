//! The part of a record that follows from its headers and its configuration, without any state.

use std::collections::BTreeMap;

use zkpot_model::ConfusionMatrix;

use crate::rewards::Award;
use crate::{
    BankId, Body, ChangeResult, Configuration, Entry, Header, HeaderError, MetricValue, Outcome,
    RankedBanks, Record, RecordError, TransactionId,
};

/// The headers of one round by id.
pub(crate) type Headers<'a> = BTreeMap<TransactionId, &'a Header>;

/// A bank's best submission; among equal ones, that with the lowest id.
pub(crate) struct RankedSubmission {
    id: TransactionId,
    score: ConfusionMatrix,
    pub value: MetricValue,
    pub award: Award,
}

/// The ranked submission of each bank that has one.
pub(crate) struct Ranking(pub BTreeMap<BankId, RankedSubmission>);

impl Ranking {
    pub fn new(configuration: &Configuration, headers: &Headers) -> Result<Self, HeaderError> {
        let rule = &configuration.reward_rule;
        let mut ranked = BTreeMap::<BankId, RankedSubmission>::new();
        for (&id, header) in headers {
            let Some(submission) = header.get_submission() else { continue };
            let (bank_id, score) = (configuration.get_sender_id(header)?, submission.score);
            let value = rule.metric.compute_value(&score);
            if ranked.get(&bank_id).is_none_or(|best| value > best.value) {
                ranked.insert(
                    bank_id,
                    RankedSubmission { id, score, value, award: Award::default() },
                );
            }
        }
        let scores = Vec::from_iter(ranked.values().map(|best| (best.score, None::<&str>)));
        let awards = rule.compute_awards(&scores, configuration.get_member_count());
        ranked.values_mut().zip(awards).for_each(|(submission, award)| submission.award = award);
        Ok(Self(ranked))
    }

    /// Returns the outcome of the submission `id` of `bank`.
    pub fn get_outcome(&self, bank: BankId, id: TransactionId) -> Outcome {
        let award = self.0.get(&bank).filter(|best| best.id == id).map(|best| best.award);
        let (rank, reward) = award.map_or((None, 0), |award| (Some(award.rank), award.reward));
        Outcome::Scored { bank, rank, reward }
    }

    pub fn sum_rewards(&self) -> u64 {
        self.0.values().map(|submission| submission.award.reward).sum()
    }
}

impl Configuration {
    /// Checks all of `record` that needs neither earlier records nor signatures and proofs: its
    /// terms, the order and kinds of its entries, and every bank id, rank and reward.
    pub fn check_record(&self, record: &Record) -> Result<(), RecordError> {
        self.check_rules_supported()?;
        let Record { header: summary, entries } = record;
        let (round, rule) = (summary.round, &self.reward_rule);
        let ids: Vec<_> = entries.iter().map(|entry| entry.header.compute_id()).collect();
        let headers = ids.iter().copied().zip(entries.iter().map(|entry| &entry.header));
        let ranking = Ranking::new(self, &headers.collect())?;
        let is_entry_consistent = |(&id, Entry { header, outcome }): (&TransactionId, &Entry)| {
            let sender_id = self.find_bank_id(&header.sender);
            let is_outcome_consistent = match (&header.body, *outcome) {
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
                (Body::Withdrawal(_), Outcome::Curated { .. }) => self.has_version_4_rules(),
                _ => false,
            };
            is_outcome_consistent && (header.chain_id, header.round) == (self.chain_id, round)
        };
        let is_applied = |entry: &&Entry| entry.outcome == Outcome::Change(ChangeResult::Applied);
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
            && entries.iter().filter(is_applied).count()
                == usize::from(summary.scheduled_configuration_hash.is_some())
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
}
