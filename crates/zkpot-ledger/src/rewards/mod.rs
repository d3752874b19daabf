//! Ranks and rewards, in integer arithmetic. No amount depends on a time, a key or an id.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::ConfusionMatrix;

use crate::Metric;

/// How a round's pool is split.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RewardRule {
    /// The order of scores.
    pub metric: Metric,
    /// The amount per round, in minor currency units.
    pub reward_pool: u64,
    /// The shares of the first positions. The default is k, k - 1, ..., 1, where k is a tenth of
    /// the member count, rounded up, and at least 3.
    pub rank_weights: Option<Vec<u32>>,
}

impl Default for RewardRule {
    fn default() -> Self {
        Self { metric: Metric::Accuracy, reward_pool: 1_000_000, rank_weights: None }
    }
}

/// The result for one bank's best score.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Award {
    pub(crate) rank: u32,
    pub(crate) reward: u64,
}

impl RewardRule {
    /// Returns the number of positions that have a weight.
    pub fn count_positions(&self, member_count: usize) -> usize {
        self.rank_weights.as_ref().map_or(member_count.div_ceil(10).max(3), Vec::len)
    }

    /// Returns the award of each of `scores`, which has one element per bank.
    ///
    /// Tied banks share a rank and split the weights of the positions that they cover. Each reward
    /// is rounded down once, so the total never exceeds the pool.
    pub(crate) fn compute_awards(
        &self,
        scores: &[ConfusionMatrix],
        member_count: usize,
    ) -> Vec<Award> {
        let weights: Vec<u128> = match &self.rank_weights {
            Some(weights) => weights.iter().copied().map(u128::from).collect(),
            None => (1..=self.count_positions(member_count) as u128).rev().collect(),
        };
        let total_weight: u128 = weights.iter().sum();
        let mut ranking: Vec<_> =
            scores.iter().map(|score| self.metric.compute_value(score)).zip(0..).collect();
        ranking.sort_unstable_by(|left, right| right.cmp(left));

        let mut awards = vec![Award::default(); scores.len()];
        let mut position = 0;
        for tie in ranking.chunk_by(|left, right| left.0 == right.0) {
            let tie_weight: u128 = weights.iter().skip(position).take(tie.len()).sum();
            let share =
                u128::from(self.reward_pool) * tie_weight / (total_weight * tie.len() as u128);
            for &(_, index) in tie {
                let is_eligible = self.metric.beats_constant_classifier(&scores[index]);
                awards[index] = Award {
                    rank: u32::try_from(position + 1).expect("the bank count is bounded"),
                    reward: u64::try_from(if is_eligible { share } else { 0 })
                        .expect("a share is at most the pool"),
                };
            }
            position += tie.len();
        }
        awards
    }
}
