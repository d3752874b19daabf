//! Counts validators for all members of a batch at once.

use zkpot_ledger::{Committee, MAX_VALIDATOR_COUNT, MemberSet, Threshold};

const BIT_COUNT: usize = MAX_VALIDATOR_COUNT.ilog2() as usize + 1;

/// One counter for each member. Word i has bit i of all counters, so no operation's time depends on the
/// number of members.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct MemberCounts([u64; BIT_COUNT]);

impl MemberCounts {
    /// Adds one to the counter of each of `members`.
    pub fn add_members(&mut self, members: MemberSet) {
        let mut carry = members.0;
        for word in &mut self.0 {
            (*word, carry) = (*word ^ carry, *word & carry);
        }
    }

    /// Returns the members whose counters reach `threshold`.
    pub fn select_members(&self, committee: &Committee, threshold: Threshold) -> MemberSet {
        self.select_at_least(committee.get_required_count(threshold))
    }

    /// Returns the members whose counters are at least `count`, which is at most [`MAX_VALIDATOR_COUNT`].
    pub fn select_at_least(&self, count: usize) -> MemberSet {
        // After each step, `result` has the members whose low bits are at least those of `count`.
        let compare_bit = |result, (bit_index, word): (usize, &u64)| match count >> bit_index & 1 {
            1 => result & word,
            _ => result | word,
        };
        MemberSet(self.0.iter().enumerate().fold(u64::MAX, compare_bit))
    }
}

impl FromIterator<MemberSet> for MemberCounts {
    fn from_iter<I: IntoIterator<Item = MemberSet>>(sets: I) -> Self {
        let mut counts = Self::default();
        sets.into_iter().for_each(|members| counts.add_members(members));
        counts
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn selects_the_members_that_a_plain_count_selects() {
        let mut rng = StdRng::seed_from_u64(1);
        let sets =
            Vec::from_iter((0..MAX_VALIDATOR_COUNT).map(|_| MemberSet(rng.random::<u64>() | 1)));
        let counts = MemberCounts::from_iter(sets.iter().copied());
        for count in 1..=MAX_VALIDATOR_COUNT {
            let count_sets = |index| sets.iter().filter(|set| set.contains(index)).count();
            let expected = MemberSet(u64::MAX).filter(|index| count_sets(index) >= count);
            assert_eq!(counts.select_at_least(count), expected, "{count}");
        }
    }
}
