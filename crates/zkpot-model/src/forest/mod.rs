//! Tree ensembles on quantized features, and their reference inference.

mod shape;
mod slots;
mod tree;

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::shape::{ForestShape, ForestShapeError};
pub use self::slots::{Predicate, Slot};
pub use self::tree::{Node, Tree, TreeError};
use crate::{MISSING_CODE, OTHER_CATEGORY_CODE, decode_bounded, to_code, to_decoding_error};

/// The magnitude of every margin of a [`Forest`] is below `2^MARGIN_BITS`.
pub const MARGIN_BITS: u32 = 28;

/// An invalid [`Forest`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ForestError {
    #[error(transparent)]
    Shape(#[from] ForestShapeError),
    #[error("a split of tree {tree_index} has a feature index or an operand out of range")]
    Split { tree_index: usize },
    #[error("the bias and the trees' largest leaves must sum to less than 2^{MARGIN_BITS}")]
    MarginRange,
}

/// The codes, other than [`MISSING_CODE`], that go left.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum SplitTest {
    /// Those up to this one, which is below [`MISSING_CODE`].
    AtMost(u16),
    /// These, which are strictly ascending and at most [`OTHER_CATEGORY_CODE`].
    InSet(Vec<u16>),
    /// Those that an odd number of these operands are at least: every other range, from the last
    /// one down. The operands are strictly ascending and below [`MISSING_CODE`]; there are 2 or more.
    InRanges(Vec<u16>),
}

/// The test of one quantized feature.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Split {
    /// The feature's index in the schema.
    pub feature_index: u16,
    /// The direction of a value that is present.
    pub test: SplitTest,
    /// The direction of [`MISSING_CODE`].
    pub is_missing_left: bool,
}

impl Split {
    /// Returns whether a row whose feature has `code` goes left.
    #[inline]
    pub fn is_left(&self, code: u16) -> bool {
        match &self.test {
            SplitTest::AtMost(operand) => {
                (code <= *operand) | (self.is_missing_left & (code == MISSING_CODE))
            }
            _ if code == MISSING_CODE => self.is_missing_left,
            SplitTest::InSet(codes) => codes.binary_search(&code).is_ok(),
            SplitTest::InRanges(operands) => {
                (operands.len() - operands.partition_point(|&operand| operand < code)) % 2 == 1
            }
        }
    }

    fn is_valid(&self, feature_count: usize) -> bool {
        usize::from(self.feature_index) < feature_count
            && match &self.test {
                SplitTest::AtMost(operand) => *operand < MISSING_CODE,
                SplitTest::InRanges(operands) => {
                    operands.is_sorted_by(|first, second| first < second)
                        && matches!(operands[..], [_, .., ..MISSING_CODE])
                }
                SplitTest::InSet(codes) => {
                    codes.is_sorted_by(|first, second| first < second)
                        && codes.last().is_none_or(|&code| code <= OTHER_CATEGORY_CODE)
                }
            }
    }
}

/// A sum of trees. A row is predicted positive if its margin, the bias plus one leaf of each tree,
/// is nonnegative.
#[derive(Clone, PartialEq, Eq)]
pub struct Forest {
    shape: ForestShape,
    trees: Vec<Tree>,
    bias: i32,
}

impl Forest {
    /// The number of rows that stay in the cache together with one tree.
    pub const BLOCK_ROW_COUNT: usize = 2048;

    /// Validates the splits, the range of the margins and the dimensions.
    pub fn new(feature_count: usize, trees: Vec<Tree>, bias: i32) -> Result<Self, ForestError> {
        let mut max_margin = u64::from(bias.unsigned_abs());
        for (tree_index, tree) in trees.iter().enumerate() {
            if !tree.iter_splits().all(|split| split.is_valid(feature_count)) {
                return Err(ForestError::Split { tree_index });
            }
            max_margin +=
                u64::from(tree.iter_leaf_values().map(i32::unsigned_abs).fold(0, u32::max));
        }
        if max_margin >= 1 << MARGIN_BITS {
            return Err(ForestError::MarginRange);
        }
        Ok(Self { shape: ForestShape::fit_trees(feature_count, &trees)?, trees, bias })
    }

    /// Returns the public dimensions.
    pub fn get_shape(&self) -> &ForestShape {
        &self.shape
    }

    /// Returns the trees.
    pub fn get_trees(&self) -> &[Tree] {
        &self.trees
    }

    /// Returns the term that every margin has.
    pub fn get_bias(&self) -> i32 {
        self.bias
    }

    /// Returns the margin of each row of `features`, which is in row-major order. It is fastest on
    /// [`BLOCK_ROW_COUNT`](Self::BLOCK_ROW_COUNT) rows.
    pub fn compute_margins(&self, features: &[i16]) -> Vec<i64> {
        let rows = features.chunks_exact(self.shape.get_feature_count());
        let mut margins = vec![i64::from(self.bias); rows.len()];
        let columns = Vec::from_iter(
            (0..self.shape.get_feature_count())
                .map(|index| Vec::from_iter(rows.clone().map(|row| to_code(row[index])))),
        );
        for tree in &self.trees {
            tree.add_leaf_values(&mut margins, |split| {
                let codes = &columns[usize::from(split.feature_index)][..];
                move |row| split.is_left(codes[row])
            });
        }
        margins
    }
}

/// Omits the trees, which are secret.
impl fmt::Debug for Forest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Forest({})", self.shape)
    }
}

/// The other dimensions follow from the trees.
impl BorshSerialize for Forest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.shape.get_feature_count() as u16, &self.trees, self.bias).serialize(writer)
    }
}

impl BorshDeserialize for Forest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let feature_count = u16::deserialize_reader(reader)?;
        let trees = decode_bounded::<{ ForestShape::MAX_TREE_COUNT }, _>(reader)?;
        let bias = BorshDeserialize::deserialize_reader(reader)?;
        Self::new(feature_count.into(), trees, bias).map_err(to_decoding_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_stump(feature_index: u16, test: SplitTest, values: [i32; 2]) -> Tree {
        let split = Split { feature_index, test, is_missing_left: feature_index == 1 };
        let branch = Node::Branch { split, left: 1, right: 2 };
        Tree::new(vec![branch, Node::Leaf(values[0]), Node::Leaf(values[1])]).unwrap()
    }

    fn build_forest(bias: i32) -> Result<Forest, ForestError> {
        let numeric = build_stump(0, SplitTest::AtMost(3), [10, 20]);
        let categorical = build_stump(1, SplitTest::InSet(vec![0, 9]), [-300, 100]);
        Forest::new(2, vec![numeric, categorical], bias)
    }

    #[test]
    fn margin_follows_thresholds_sets_and_default_directions() {
        let rows =
            [[3, 9], [4, 8], [MISSING_CODE; 2], [0, 521]].map(|row| row.map(crate::to_feature));
        let margins = build_forest(1).unwrap().compute_margins(rows.as_flattened());
        assert_eq!(margins, [-289, 121, -279, 111]);
    }

    #[test]
    fn ranges_alternate_from_the_last_operand_down() {
        let test = SplitTest::InRanges(vec![1, 3, 4]);
        let split = Split { feature_index: 0, test, is_missing_left: false };
        assert_eq!(
            Vec::from_iter((0..=MISSING_CODE).filter(|&code| split.is_left(code))),
            [0, 1, 4]
        );
    }

    #[test]
    fn every_margin_must_be_within_the_range() {
        let max_bias = (1 << MARGIN_BITS) - 321;
        assert!(build_forest(-max_bias).is_ok());
        assert_eq!(build_forest(max_bias + 1), Err(ForestError::MarginRange));
    }

    #[test]
    fn splits_out_of_range_are_refused() {
        for (feature_index, test) in [
            (2, SplitTest::AtMost(0)),
            (0, SplitTest::AtMost(MISSING_CODE)),
            (0, SplitTest::InSet(vec![3, 3])),
            (0, SplitTest::InRanges(vec![3])),
            (0, SplitTest::InRanges(vec![4, 3])),
            (0, SplitTest::InRanges(vec![3, MISSING_CODE])),
            (0, SplitTest::InSet(vec![OTHER_CATEGORY_CODE + 1])),
        ] {
            let result = Forest::new(2, vec![build_stump(feature_index, test, [0, 1])], 0);
            assert_eq!(result, Err(ForestError::Split { tree_index: 0 }));
        }
    }

    #[test]
    fn encoding_round_trips() {
        let forest = build_forest(7).unwrap();
        assert_eq!(borsh::from_slice::<Forest>(&borsh::to_vec(&forest).unwrap()).unwrap(), forest);
    }
}
