//! Ranks and rewards, in integer arithmetic. No amount depends on a time, a key or an id.

use std::collections::BTreeMap;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::ConfusionMatrix;

use crate::configuration::check_range;
use crate::metric::MAX_FALSE_POSITIVES_PER_MILLION;
use crate::rules::decode_value;
use crate::{ConfigurationError, MAX_BANK_COUNT, Metric, Settings};

/// Precedes the encoded `max_group_positions`. The optional field after it cannot start with it.
const GROUP_LIMIT_MARKER: u8 = 2;

/// How a round's pool is split.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RewardRule {
    /// The order of scores.
    pub metric: Metric,
    /// The amount per round, in minor currency units.
    pub reward_pool: u64,
    /// The shares of the first positions. The default is k, k - 1, ..., 1, where k is a tenth of
    /// the member count, rounded up, and at least 3.
    pub rank_weights: Option<Vec<u32>>,
    /// The most positions that the banks of one group take together; unlimited if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_group_positions: Option<u32>,
}

impl Default for RewardRule {
    fn default() -> Self {
        Self {
            metric: Metric::Accuracy,
            reward_pool: 1_000_000,
            rank_weights: None,
            max_group_positions: None,
        }
    }
}

/// The result for one bank's best score.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Award {
    /// One more than the number of banks with a better score, whatever their groups.
    pub rank: u32,
    /// The amount, in minor currency units.
    pub reward: u64,
    /// Whether the bank takes or shares a position with a weight, even if it earns nothing there.
    pub has_weighted_position: bool,
}

impl RewardRule {
    /// Returns the number of positions that have a weight.
    pub fn count_positions(&self, member_count: usize) -> usize {
        self.rank_weights.as_ref().map_or(member_count.div_ceil(10).max(3), Vec::len)
    }

    /// Returns the award of each of `scores`, which has one element per bank, with its group.
    ///
    /// Tied banks share a rank, and their positions are worth the same. A group's tied banks take as
    /// many as its better banks have left it, and split those equally. Each reward is rounded down
    /// once, so the total never exceeds the pool.
    pub(crate) fn compute_awards<Group: Copy + Ord>(
        &self,
        scores: &[(ConfusionMatrix, Option<Group>)],
        member_count: usize,
    ) -> Vec<Award> {
        let weights: Vec<u128> = match &self.rank_weights {
            Some(weights) => weights.iter().copied().map(u128::from).collect(),
            None => (1..=self.count_positions(member_count) as u128).rev().collect(),
        };
        let total_weight: u128 = weights.iter().sum();
        let mut ranking = Vec::from_iter(
            (scores.iter().enumerate())
                .map(|(index, (score, group))| (self.metric.compute_value(score), *group, index)),
        );
        ranking.sort_unstable_by(|left, right| right.cmp(left));

        let mut awards = vec![Award::default(); scores.len()];
        let mut free_counts = BTreeMap::new();
        let (mut better_count, mut position) = (0, 0);
        for tie in ranking.chunk_by(|left, right| left.0 == right.0) {
            let parties =
                Vec::from_iter(tie.chunk_by(|left, right| left.1 == right.1).map(|banks| {
                    let Some((group, limit)) = banks[0].1.zip(self.max_group_positions) else {
                        return (banks, banks.len());
                    };
                    let free_count = free_counts.entry(group).or_insert(limit as usize);
                    let position_count = banks.len().min(*free_count);
                    *free_count -= position_count;
                    (banks, position_count)
                }));
            let tie_position_count: usize = parties.iter().map(|(_, count)| count).sum();
            let tie_weight: u128 = weights.iter().skip(position).take(tie_position_count).sum();
            for (banks, position_count) in parties {
                // The factors are below 2^64 and 2^48, and at most 2^16.
                let numerator = u128::from(self.reward_pool) * tie_weight * position_count as u128;
                let denominator = total_weight * tie_position_count as u128 * banks.len() as u128;
                let share = numerator.checked_div(denominator).unwrap_or(0);
                for &(_, _, index) in banks {
                    let is_eligible = self.metric.beats_constant_classifier(&scores[index].0);
                    awards[index] = Award {
                        rank: u32::try_from(better_count + 1).expect("the bank count is bounded"),
                        reward: u64::try_from(if is_eligible { share } else { 0 })
                            .expect("a share is at most the pool"),
                        has_weighted_position: tie_weight > 0 && position_count > 0,
                    };
                }
            }
            better_count += tie.len();
            position += tie_position_count;
        }
        awards
    }

    /// Checks that the rules version of `settings` has all that this rule uses.
    pub(crate) fn check_available(&self, settings: &Settings) -> Result<(), ConfigurationError> {
        if self.max_group_positions.is_some() {
            settings.require_rules("max_group_positions", 4)?;
        }
        settings.require_rules("the metric", self.metric.get_required_rules_version())
    }

    pub(crate) fn check_ranges(&self) -> Result<(), ConfigurationError> {
        let (positive, bank_counts) = (1..=u64::from(u32::MAX), 1..=MAX_BANK_COUNT as u64);
        match self.metric {
            Metric::Cost { false_alarm_price, miss_price } => {
                // With a price of 0, a constant classifier costs nothing and no model is ever paid.
                check_range("false_alarm_price", false_alarm_price.into(), positive.clone())?;
                check_range("miss_price", miss_price.into(), positive)?;
            }
            Metric::RecallAtFpr { max_false_positives_per_million: rate } => {
                let range = 0..=MAX_FALSE_POSITIVES_PER_MILLION.into();
                check_range("max_false_positives_per_million", rate.into(), range)?;
            }
            Metric::Accuracy | Metric::BalancedAccuracy | Metric::F1 | Metric::Mcc => {}
        }
        if let Some(limit) = self.max_group_positions {
            check_range("max_group_positions", limit.into(), bank_counts.clone())?;
        }
        if let Some(weights) = &self.rank_weights {
            check_range("the rank weight count", weights.len() as u64, bank_counts)?;
            // A higher rank never earns less, so no bank gains by understating its model.
            weights.iter().try_fold(u32::MAX, |previous, &weight| {
                check_range("a rank weight", weight.into(), 1..=previous.into()).map(|()| weight)
            })?;
        }
        Ok(())
    }
}

/// A rule without `max_group_positions` has the encoding of rules version 1.
impl BorshSerialize for RewardRule {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh::to_writer(&mut *writer, &(self.metric, self.reward_pool))?;
        if let Some(limit) = self.max_group_positions {
            borsh::to_writer(&mut *writer, &(GROUP_LIMIT_MARKER, limit))?;
        }
        borsh::to_writer(writer, &self.rank_weights)
    }
}

impl BorshDeserialize for RewardRule {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (metric, reward_pool, next_byte) = decode_value::<(_, _, u8)>(reader)?;
        let (max_group_positions, rank_weights) = if next_byte == GROUP_LIMIT_MARKER {
            (Some(decode_value(reader)?), decode_value(reader)?)
        } else {
            (None, decode_value(&mut [next_byte].chain(reader))?)
        };
        Ok(Self { metric, reward_pool, rank_weights, max_group_positions })
    }
}

#[cfg(test)]
mod tests;
