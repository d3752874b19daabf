//! The predicates into which a proof divides a tree's splits.

use std::collections::BTreeSet;

use super::{Node, Split, SplitTest, Tree};

/// A set of one feature's codes: some of one block of 32, and optionally all lower blocks and
/// [`MISSING_CODE`](crate::MISSING_CODE).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Predicate {
    /// The feature's index in the schema.
    pub feature_index: u16,
    /// The block has the codes from `32 * block_index`.
    pub block_index: u16,
    /// Bit `k` is set if the set has code `k` of the block, and that is not the missing code.
    pub mask: u32,
    /// Whether the set has every code below the block.
    pub has_lower_blocks: bool,
    /// Whether the set has the missing code.
    pub has_missing: bool,
}

impl Predicate {
    /// The number of codes in a block.
    pub const BLOCK_LENGTH: u16 = u32::BITS as u16;
}

/// A predicate, and the number of splits above the nodes that use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the type's comment documents the fields")]
pub struct Slot {
    pub level: usize,
    pub predicate: Predicate,
}

impl Split {
    /// Returns one or more predicates with the coefficients 1 or -1. The weighted sum of their
    /// indicators is the indicator of the codes that go left.
    pub fn list_predicates(&self) -> Vec<(Predicate, i8)> {
        const LENGTH: u16 = Predicate::BLOCK_LENGTH;
        let build_predicate = |code: u16, mask, has_lower_blocks| Predicate {
            feature_index: self.feature_index,
            block_index: code / LENGTH,
            mask,
            has_lower_blocks,
            has_missing: false,
        };
        let build_threshold =
            |code: &u16| build_predicate(*code, u32::MAX >> (LENGTH - 1 - code % LENGTH), true);
        let build_subset = |block: &[u16]| {
            let mask = block.iter().fold(0, |mask, code| mask | 1 << (code % LENGTH));
            (build_predicate(block[0], mask, false), 1)
        };
        let mut terms = match &self.test {
            SplitTest::AtMost(code) => vec![(build_threshold(code), 1)],
            SplitTest::InRanges(codes) => {
                codes.iter().rev().map(build_threshold).zip([1, -1].into_iter().cycle()).collect()
            }
            SplitTest::InSet(codes) if codes.is_empty() => vec![(build_predicate(0, 0, false), 1)],
            SplitTest::InSet(codes) => {
                codes.chunk_by(|a, b| a / LENGTH == b / LENGTH).map(build_subset).collect()
            }
        };
        terms[0].0.has_missing = self.is_missing_left;
        terms
    }
}

impl Tree {
    /// Returns the distinct slots in ascending order. An oblivious tree has one for each level.
    pub fn list_slots(&self) -> Vec<Slot> {
        let mut slots = BTreeSet::new();
        for (level, node) in self.compute_levels().into_iter().zip(self.get_nodes()) {
            if let Node::Branch { split, .. } = node {
                let predicates = split.list_predicates().into_iter();
                slots.extend(predicates.map(|(predicate, _)| Slot { level, predicate }));
            }
        }
        slots.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MISSING_CODE;

    fn count_occurrences(predicate: &Predicate, code: u16) -> i8 {
        let (block_index, bit) = (code / Predicate::BLOCK_LENGTH, code % Predicate::BLOCK_LENGTH);
        i8::from(predicate.has_lower_blocks && block_index < predicate.block_index)
            + i8::from(block_index == predicate.block_index && predicate.mask >> bit & 1 == 1)
            + i8::from(predicate.has_missing && code == MISSING_CODE)
    }

    #[test]
    fn predicates_sum_to_the_indicator_of_the_codes_that_go_left() {
        let thresholds = [0, 30, 31, 32, 8191, MISSING_CODE - 1].map(SplitTest::AtMost);
        let sets = [vec![], vec![0], vec![5, 31, 32, 200, 511]].map(SplitTest::InSet);
        let ranges = [vec![0, 1], vec![3, 40, MISSING_CODE - 1]].map(SplitTest::InRanges);
        for test in thresholds.into_iter().chain(sets).chain(ranges) {
            for is_missing_left in [false, true] {
                let split = Split { feature_index: 0, test: test.clone(), is_missing_left };
                let predicates = split.list_predicates();
                for code in 0..=MISSING_CODE {
                    let terms =
                        predicates.iter().map(|(p, sign)| sign * count_occurrences(p, code));
                    assert_eq!(
                        terms.sum::<i8>(),
                        i8::from(split.is_left(code)),
                        "{split:?}, code {code}"
                    );
                }
            }
        }
    }
}
