//! The completeness of the history and the margin of its pruned part, from the status of every validator.

use std::fmt;

use serde::Serialize;
use zkpot_api::HistoryStatus;

/// What more than f validators report, so that f lying ones can neither cause nor hide a warning.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct HistoryHealth {
    /// How many validators can lie or lose their disks before a pruned proof is lost.
    spare_count: i64,
    required_spare_count: i64,
    /// The validators that have yet to write a pack or a shard.
    incomplete_count: usize,
}

impl HistoryHealth {
    /// Returns `None` while nothing is pruned.
    pub fn from_statuses<'a>(
        statuses: impl Iterator<Item = &'a HistoryStatus> + Clone,
        validator_count: usize,
    ) -> Option<Self> {
        let margins = statuses.clone().filter_map(|status| status.margin.as_ref());
        let mut spare_counts: Vec<_> = margins.map(|margin| margin.spare_count).collect();
        spare_counts.sort();
        Some(Self {
            spare_count: *spare_counts.get(zkpot_ledger::get_fault_limit(validator_count))?,
            required_spare_count: zkpot_ledger::get_required_spare_count(validator_count) as i64,
            incomplete_count: statuses.filter(|status| status.incomplete_period_count > 0).count(),
        })
    }

    /// Returns whether enough shards are reachable to read every pruned proof.
    pub fn is_readable(&self) -> bool {
        self.spare_count >= 0
    }
}

/// Returns whether a validator lacks rounds, and at most f report that they hold all of them.
/// `statuses` has an item for each validator that has answered and is not recovering.
pub fn are_rounds_missing<'a>(
    statuses: impl Iterator<Item = Option<&'a HistoryStatus>>,
    validator_count: usize,
) -> bool {
    let (complete, incomplete): (Vec<_>, Vec<_>) =
        statuses.partition(|status| status.is_none_or(|status| status.missing_round_count == 0));
    !incomplete.is_empty() && complete.len() <= zkpot_ledger::get_fault_limit(validator_count)
}

impl fmt::Display for HistoryHealth {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { spare_count, required_spare_count, incomplete_count } = self;
        match spare_count {
            ..0 => write!(formatter, "pruned proofs lack {} shards", spare_count.unsigned_abs())?,
            _ => write!(formatter, "pruned proofs survive {spare_count} faulty validators")?,
        }
        let comparison = if spare_count < required_spare_count { "BELOW" } else { "at or above" };
        write!(formatter, ", {comparison} the margin of {required_spare_count}; ")?;
        match incomplete_count {
            0 => write!(formatter, "every shard is written"),
            _ => write!(formatter, "validators that are writing shards: {incomplete_count}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use zkpot_api::HistoryMargin;

    use super::*;

    #[test]
    fn one_of_four_validators_can_neither_report_nor_hide_missing_rounds() {
        for (counts, expected) in [([0, 0, 9], false), ([0, 9, 9], true)] {
            let statuses = counts.map(|missing_round_count| HistoryStatus {
                missing_round_count,
                ..HistoryStatus::default()
            });
            assert_eq!(are_rounds_missing(statuses.iter().map(Some), 4), expected);
        }
    }

    #[test]
    fn one_of_four_validators_can_neither_lower_nor_raise_the_margin() {
        let describe_history = |spare_counts: &[i64]| {
            let build_status = |&spare_count| HistoryStatus {
                margin: Some(HistoryMargin { spare_count, ..HistoryMargin::default() }),
                ..HistoryStatus::default()
            };
            let statuses: Vec<_> = spare_counts.iter().map(build_status).collect();
            HistoryHealth::from_statuses(statuses.iter(), 4).map(|health| health.to_string())
        };
        assert_eq!(describe_history(&[-9]), None);
        for (spare_counts, expected) in [
            ([2, 2, -9], "survive 2 faulty validators, at or above the margin of 2"),
            ([1, 9, 1], "survive 1 faulty validators, BELOW the margin of 2"),
            ([-2, 9, -2], "lack 2 shards, BELOW"),
        ] {
            let actual = describe_history(&spare_counts).unwrap();
            assert!(actual.contains(expected), "{actual}");
        }
    }
}
