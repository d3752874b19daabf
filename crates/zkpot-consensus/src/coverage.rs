//! Which final rounds a disk lacks without being damaged.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::{ACTIVATION_DELAY, LedgerState, Round};

/// Consecutive rounds whose records are absent, because a later state was adopted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Gap {
    first_round: Round,
    last_round: Round,
    /// The activation round of the newest configuration of that state.
    max_activation_round: Round,
}

/// The parts of the history that a validator has skipped.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryCoverage {
    /// In ascending order.
    gaps: Vec<Gap>,
    /// The transactions up to this round may be absent, because the peers had pruned them.
    pub skipped_round: Round,
}

impl HistoryCoverage {
    /// Notes that `state` replaces the earlier state of `previous_round`.
    pub fn add_state(&mut self, previous_round: Round, state: &LedgerState) {
        self.gaps.push(Gap {
            first_round: previous_round + 1,
            last_round: state.get_round(),
            max_activation_round: state.get_newest_configuration().activation_round,
        });
    }

    /// Notes that the record of `round` is stored. A gap shrinks only from its end.
    pub fn add_record(&mut self, round: Round) {
        self.gaps.retain_mut(|gap| {
            gap.last_round -= Round::from(gap.last_round == round);
            gap.first_round <= gap.last_round
        });
    }

    /// Returns whether the record of the final `round` has yet to be fetched.
    pub fn lacks_record(&self, round: Round) -> bool {
        self.gaps.iter().any(|gap| (gap.first_round..=gap.last_round).contains(&round))
    }

    /// Returns whether such a record may schedule a configuration that starts after `after_round`.
    pub fn lacks_configuration(&self, after_round: Round) -> bool {
        self.gaps.iter().any(|gap| {
            let last_activation_round =
                gap.max_activation_round.min(gap.last_round + ACTIVATION_DELAY);
            last_activation_round > after_round.max(gap.first_round + ACTIVATION_DELAY - 1)
        })
    }

    /// Returns the round from which every final record is stored.
    pub fn get_first_stored_round(&self) -> Round {
        self.gaps.last().map_or(1, |gap| gap.last_round + 1)
    }

    /// Returns the round up to which every record is stored, if `last_round` is the last stored one.
    pub(crate) fn find_contiguous_round(&self, last_round: Round) -> Round {
        self.gaps.first().map_or(last_round, |gap| last_round.min(gap.first_round - 1))
    }

    pub(crate) fn get_newest_gap(&self) -> Option<RangeInclusive<Round>> {
        self.gaps.last().map(|gap| gap.first_round..=gap.last_round)
    }
}
