//! The public dimensions of a forest.

use std::collections::BTreeSet;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Node, SplitTest, Tree};
use crate::{MAX_FEATURE_COUNT, to_decoding_error};

const TREE_COUNT_CLASSES: &[u16] = &[16, 32, 64, 128, 256, 512, 1024, 2048, 4096];
const LEAF_COUNT_CLASSES: &[u16] = &[32, 64, 128, 256];
const SLOT_COUNT_CLASSES: &[u16] = &[8, 32, 64, 128, 256];
const DEPTH_CLASSES: &[u16] = &[6, 14, 30, 48];
/// One slot tests membership within a block of this many categories.
const CATEGORY_BLOCK_LENGTH: u16 = 8;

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
    /// An upper bound on the distinct predicates of a tree, plus 1.
    slot_count: u16,
    /// An upper bound on the splits of a path.
    depth: u16,
}

impl ForestShape {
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
        Ok(Self {
            feature_count: feature_count as u16,
            tree_count: find_class(TREE_COUNT_CLASSES, tree_count, "trees")?,
            depth: find_class(DEPTH_CLASSES, depth, "levels in a tree")?,
            leaf_count: find_class(LEAF_COUNT_CLASSES, leaf_count, "leaves in a tree")?,
            slot_count: find_class(SLOT_COUNT_CLASSES, slot_count, "slots in a tree")?,
        })
    }

    /// Returns the smallest shape that contains `trees`.
    pub fn fit_trees(feature_count: usize, trees: &[Tree]) -> Result<Self, ForestShapeError> {
        let find_max = |get_size: fn(&Tree) -> usize| trees.iter().map(get_size).max().unwrap_or(0);
        let [leaf_count, slot_count, depth] =
            [Tree::get_leaf_count, count_slots, Tree::get_depth].map(find_max);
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

    /// Returns the cost in the units of
    /// [`ModelShape::estimate_verification_cost`](crate::ModelShape::estimate_verification_cost).
    pub fn estimate_verification_cost(&self) -> u32 {
        let [trees, leaves, slots, depth] =
            [self.tree_count, self.leaf_count, self.slot_count, self.depth].map(u32::from);
        let depth = depth.next_power_of_two();
        let digit_count = trees * (slots * (32 + depth) + leaves * (slots + depth + 16));
        24 + digit_count.div_ceil(1 << 18)
    }
}

fn find_class(
    classes: &[u16],
    actual: usize,
    dimension: &'static str,
) -> Result<u16, ForestShapeError> {
    let class = classes.iter().copied().find(|&class| actual <= class.into());
    class.ok_or(ForestShapeError::TooLarge { dimension, max: classes[classes.len() - 1], actual })
}

/// Counts the constant slot, and the slots of each level's distinct splits.
fn count_slots(tree: &Tree) -> usize {
    let nodes = tree.compute_levels().into_iter().zip(tree.get_nodes());
    let splits = nodes.filter_map(|(level, node)| match node {
        Node::Leaf(_) => None,
        Node::Branch { split, .. } => Some((level, split)),
    });
    let slot_counts = BTreeSet::from_iter(splits).into_iter().map(|(_, split)| match &split.test {
        SplitTest::AtMost(_) => 1,
        SplitTest::InRanges(operands) => operands.len(),
        SplitTest::InSet(codes) => codes
            .chunk_by(|a, b| a / CATEGORY_BLOCK_LENGTH == b / CATEGORY_BLOCK_LENGTH)
            .count()
            .max(1),
    });
    1 + slot_counts.sum::<usize>()
}

/// Formats the features, trees, leaves and depth, as in `30-128x32d14`.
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
