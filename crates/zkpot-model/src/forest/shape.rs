//! The public dimensions of a forest.

use std::ops::RangeInclusive;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::Tree;
use crate::{MAX_FEATURE_COUNT, MAX_VERSION_2_FEATURE_COUNT, ProofVersion, to_decoding_error};

// A size class is a power of two in the range of its dimension.
const TREE_COUNT_CLASSES: RangeInclusive<u16> = 16..=16384;
const LEAF_COUNT_CLASSES: RangeInclusive<u16> = 16..=256;
const SLOT_COUNT_CLASSES: RangeInclusive<u16> = 8..=256;
const DEPTH_CLASSES: RangeInclusive<u16> = 8..=256;
/// The most leaves, and the most slots, of all padded trees together.
const MAX_TOTAL_COUNT: usize = 1 << 21;

// A shape beyond one of these limits, or beyond `MAX_VERSION_2_FEATURE_COUNT`, is extended.
const MAX_VERSION_2_TREE_COUNT: usize = 8192;
const MAX_VERSION_2_DEPTH: usize = 64;
const MAX_VERSION_2_TOTAL_COUNT: usize = 1 << 19;

/// An invalid [`ForestShape`], or trees that fit none.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ForestShapeError {
    #[error("expected 1 to {MAX_FEATURE_COUNT} features, found {actual}")]
    FeatureCount { actual: usize },
    #[error("expected at most {max} {dimension}, found {actual}")]
    TooLarge { dimension: &'static str, max: u16, actual: usize },
    #[error("the dimensions of the forest are not size classes")]
    NotSizeClass,
}

/// A forest's dimensions, each padded to a size class.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(try_from = "UncheckedForestShape")]
pub struct ForestShape {
    /// The number of inputs.
    feature_count: u16,
    /// An upper bound on the number of trees.
    tree_count: u16,
    /// An upper bound on the leaves of a tree.
    leaf_count: u16,
    /// An upper bound on the slots of a tree, which are the distinct predicates of each level.
    slot_count: u16,
    /// An upper bound on the splits of a path.
    depth: u16,
}

impl ForestShape {
    /// The largest class of the number of trees.
    pub const MAX_TREE_COUNT: usize = *TREE_COUNT_CLASSES.end() as usize;
    /// The largest class of a tree's leaves.
    pub const MAX_LEAF_COUNT: usize = *LEAF_COUNT_CLASSES.end() as usize;
    /// The smallest depth class.
    pub const MIN_DEPTH: usize = *DEPTH_CLASSES.start() as usize;
    /// The largest depth class. Every tree with the most leaves fits it.
    pub const MAX_DEPTH: usize = *DEPTH_CLASSES.end() as usize;

    /// Returns the smallest shape with at least these dimensions.
    pub fn new(
        feature_count: usize,
        tree_count: usize,
        leaf_count: usize,
        slot_count: usize,
        depth: usize,
    ) -> Result<Self, ForestShapeError> {
        if !(1..=MAX_FEATURE_COUNT).contains(&feature_count) {
            return Err(ForestShapeError::FeatureCount { actual: feature_count });
        }
        let depth = find_class(DEPTH_CLASSES, depth, "levels in a tree")?;
        let leaf_count = find_class(LEAF_COUNT_CLASSES, leaf_count, "leaves in a tree")?;
        let slot_count = find_class(SLOT_COUNT_CLASSES, slot_count, "slots in a tree")?;
        let (min_tree_count, max_tree_count) = TREE_COUNT_CLASSES.into_inner();
        let tree_limit = MAX_TOTAL_COUNT / usize::from(leaf_count.max(slot_count));
        let tree_classes = min_tree_count..=tree_limit.min(max_tree_count.into()) as u16;
        let tree_count = find_class(tree_classes, tree_count, "trees")?;
        Ok(Self { feature_count: feature_count as u16, tree_count, leaf_count, slot_count, depth })
    }

    /// Returns the smallest shape that contains `trees`.
    pub fn fit_trees(feature_count: usize, trees: &[Tree]) -> Result<Self, ForestShapeError> {
        let find_max = |get_size: fn(&Tree) -> usize| trees.iter().map(get_size).max().unwrap_or(0);
        let [leaf_count, slot_count, depth] =
            [Tree::get_leaf_count, |tree: &Tree| tree.list_slots().len(), Tree::get_depth]
                .map(find_max);
        Self::new(feature_count, trees.len(), leaf_count, slot_count, depth)
    }

    /// Checks that some shape contains `tree`.
    pub fn check_tree(tree: &Tree) -> Result<(), ForestShapeError> {
        Self::fit_trees(1, std::slice::from_ref(tree)).map(drop)
    }

    /// Returns the number of inputs.
    pub fn get_feature_count(&self) -> usize {
        self.feature_count.into()
    }

    /// Returns the padded number of trees.
    pub fn get_tree_count(&self) -> usize {
        self.tree_count.into()
    }

    /// Returns the padded number of leaves in a tree.
    pub fn get_leaf_count(&self) -> usize {
        self.leaf_count.into()
    }

    /// Returns the padded number of slots in a tree.
    pub fn get_slot_count(&self) -> usize {
        self.slot_count.into()
    }

    /// Returns the padded depth.
    pub fn get_depth(&self) -> usize {
        self.depth.into()
    }

    /// Returns whether the shape exceeds the limits of proof version 2. The rows of its commitment
    /// can then be four times as wide, so that a proof has fewer of them.
    pub fn is_extended(&self) -> bool {
        let total_count = self.get_tree_count() * self.get_leaf_count().max(self.get_slot_count());
        self.get_feature_count() > MAX_VERSION_2_FEATURE_COUNT
            || self.get_tree_count() > MAX_VERSION_2_TREE_COUNT
            || self.get_depth() > MAX_VERSION_2_DEPTH
            || total_count > MAX_VERSION_2_TOTAL_COUNT
    }

    /// Returns the cost in the units of
    /// [`ModelShape::estimate_verification_cost`](crate::ModelShape::estimate_verification_cost).
    pub fn estimate_verification_cost(&self, version: ProofVersion) -> u32 {
        // The margins and the sumchecks cost about as much as 16 units. In version 2, a level's hidden
        // polynomial costs about as much as 4,096 digits for each slot.
        let level_cost = match version {
            ProofVersion::V1 | ProofVersion::V2 => {
                4096 * u32::from(self.depth) * u32::from(self.slot_count)
            }
            ProofVersion::V3 => 0,
        };
        16 + (self.estimate_row_cost() + level_cost).div_ceil(1 << 20)
    }

    /// Returns about 2^16 times the number of the commitment's rows.
    pub(crate) fn estimate_row_cost(&self) -> u32 {
        self.estimate_digit_count() / if self.is_extended() { 4 } else { 1 }
    }

    /// Returns the number of the model's committed digits if it has 512 features.
    pub fn estimate_digit_count(&self) -> u32 {
        let [trees, leaves, slots, depth] =
            [self.tree_count, self.leaf_count, self.slot_count, self.depth].map(u32::from);
        trees * (leaves * (slots + depth + 15) + slots * (depth + 52))
    }
}

fn find_class(
    classes: RangeInclusive<u16>,
    actual: usize,
    dimension: &'static str,
) -> Result<u16, ForestShapeError> {
    let (min, max) = classes.into_inner();
    if actual > max.into() {
        return Err(ForestShapeError::TooLarge { dimension, max, actual });
    }
    Ok(min.max(actual.next_power_of_two() as u16))
}

/// Formats the features, trees, leaves and depth, as in `30-128x32d16`.
impl fmt::Display for ForestShape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { feature_count, tree_count, leaf_count, depth, .. } = self;
        formatter.pad(&format!("{feature_count}-{tree_count}x{leaf_count}d{depth}"))
    }
}

#[derive(BorshDeserialize, Deserialize)]
struct UncheckedForestShape {
    feature_count: u16,
    tree_count: u16,
    leaf_count: u16,
    slot_count: u16,
    depth: u16,
}

impl TryFrom<UncheckedForestShape> for ForestShape {
    type Error = ForestShapeError;

    fn try_from(unchecked: UncheckedForestShape) -> Result<Self, Self::Error> {
        let UncheckedForestShape { feature_count, tree_count, leaf_count, slot_count, depth } =
            unchecked;
        let [features, trees, leaves, slots, levels] =
            [feature_count, tree_count, leaf_count, slot_count, depth].map(usize::from);
        let padded = Self::new(features, trees, leaves, slots, levels)?;
        if padded != (Self { feature_count, tree_count, leaf_count, slot_count, depth }) {
            return Err(ForestShapeError::NotSizeClass);
        }
        Ok(padded)
    }
}

impl BorshDeserialize for ForestShape {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        UncheckedForestShape::deserialize_reader(reader)?.try_into().map_err(to_decoding_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_shape(dimensions: [u16; 5]) -> io::Result<ForestShape> {
        borsh::from_slice(&borsh::to_vec(&dimensions).unwrap())
    }

    #[test]
    fn dimensions_are_padded_to_size_classes() {
        let shapes = [ForestShape::new(30, 100, 31, 30, 14), ForestShape::new(1, 0, 0, 0, 0)];
        let expected = [[30, 128, 32, 32, 16], [1, 16, 16, 8, 8]].map(decode_shape);
        assert_eq!(shapes.map(Result::unwrap), expected.map(Result::unwrap));
    }

    #[test]
    fn decoding_accepts_only_size_classes_within_the_limits() {
        assert!(decode_shape([1, 16384, 128, 128, 256]).is_ok());
        assert!(decode_shape([1024, 8192, 256, 256, 256]).is_ok());
        for dimensions in [
            [0, 16, 16, 8, 8],
            [MAX_FEATURE_COUNT as u16 + 1, 16, 16, 8, 8],
            [1, 100, 16, 8, 8],
            [1, 8, 16, 8, 8],
            [1, 32768, 16, 8, 8],
            [1, 16384, 256, 8, 8],
            [1, 16384, 16, 256, 8],
            [1, 16, 512, 8, 8],
            [1, 16, 16, 512, 8],
            [1, 16, 16, 8, 0],
            [1, 16, 16, 8, 512],
        ] {
            assert!(decode_shape(dimensions).is_err(), "{dimensions:?}");
        }
    }

    #[test]
    fn shape_beyond_any_limit_of_version_2_is_extended() {
        let is_extended = |dimensions| decode_shape(dimensions).unwrap().is_extended();
        assert_eq!(
            [[512, 8192, 64, 64, 64], [512, 2048, 256, 256, 64]].map(is_extended),
            [false; 2]
        );
        let extended = [
            [513, 16, 16, 8, 8],
            [1, 16384, 16, 8, 8],
            [1, 8192, 128, 8, 8],
            [1, 4096, 16, 256, 8],
            [1, 16, 256, 256, 128],
        ];
        assert_eq!(extended.map(is_extended), [true; 5]);
    }

    #[test]
    fn costs_have_their_specified_values() {
        let estimate_cost = |dimensions, version| {
            decode_shape(dimensions).unwrap().estimate_verification_cost(version)
        };
        assert_eq!(estimate_cost([433, 2048, 256, 256, 64], ProofVersion::V2), 306);
        assert_eq!(estimate_cost([433, 2048, 256, 256, 64], ProofVersion::V3), 242);
        assert_eq!(estimate_cost([1024, 4096, 256, 256, 256], ProofVersion::V3), 225);
    }
}
