//! The part of a record that follows from its headers and its configuration, without any state.

use std::collections::BTreeMap;

use zkpot_model::ConfusionMatrix;

use crate::rewards::Award;
use crate::{
    BankId, Configuration, Header, HeaderError, MetricValue, Outcome, Record, TransactionId,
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
        let awards =
            configuration.compute_awards(ranked.iter().map(|(id, best)| (*id, best.score)));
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
    /// Returns the award of each bank that `record`, of a round with this configuration, ranks.
    pub fn list_awards(&self, record: &Record) -> BTreeMap<BankId, Award> {
        let scores = record.entries.iter().filter_map(|entry| match entry.outcome {
            Outcome::Scored { bank, rank: Some(_), .. } => {
                Some((bank, entry.header.get_submission()?.score))
            }
            _ => None,
        });
        scores.clone().map(|(bank_id, _)| bank_id).zip(self.compute_awards(scores)).collect()
    }

    fn compute_awards(
        &self,
        scores: impl Iterator<Item = (BankId, ConfusionMatrix)>,
    ) -> Vec<Award> {
        let is_limited = self.reward_rule.max_group_positions.is_some();
        let scores =
            scores.map(|(id, score)| (score, is_limited.then(|| self.get_group(id)).flatten()));
        self.reward_rule.compute_awards(&Vec::from_iter(scores), self.get_member_count())
    }
}
