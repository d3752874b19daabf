//! Shortens a path, by merging all its splits on a feature into one.

use std::collections::BTreeSet;
use std::convert::Infallible;

use zkpot_model::{
    ForestShape, MISSING_CODE, Node, OTHER_CATEGORY_CODE, Predicate, Split, SplitTest, Tree,
};

/// The most trees that one leaf gets.
const MAX_LEAF_TREE_COUNT: usize = 256;

/// A split, and whether a path goes left there.
pub(super) type Step = (Split, bool);

/// The codes of one feature that reach a leaf.
#[derive(Clone)]
struct Condition {
    feature_index: u16,
    is_categorical: bool,
    /// The last code of each range, in ascending order, and whether the range reaches the leaf.
    /// Each category is a range, and adjacent ranges of numbers differ.
    ranges: Vec<(u16, bool)>,
    has_missing: bool,
}

impl Condition {
    /// Intersects `steps` on one feature.
    fn merge_steps(steps: &[&Step]) -> Self {
        let (mut codes, mut is_categorical) = (BTreeSet::from([MISSING_CODE - 1]), false);
        for (split, _) in steps {
            match &split.test {
                SplitTest::AtMost(code) => codes.extend([code]),
                SplitTest::InRanges(operands) => codes.extend(operands),
                SplitTest::InSet(_) => is_categorical = true,
            }
        }
        if is_categorical {
            codes = (0..=OTHER_CATEGORY_CODE).collect();
        }
        let has_code = |code| steps.iter().all(|(split, is_left)| split.is_left(code) == *is_left);
        let condition = Self {
            feature_index: steps[0].0.feature_index,
            is_categorical,
            ranges: codes.into_iter().map(|code| (code, true)).collect(),
            has_missing: true,
        };
        condition.filter_codes(has_code)
    }

    /// Returns the condition without the ranges for whose last code `is_kept` is false.
    fn filter_codes(&self, is_kept: impl Fn(u16) -> bool) -> Self {
        let ranges =
            self.ranges.iter().map(|&(code, is_reached)| (code, is_reached && is_kept(code)));
        let ranges = Vec::from_iter(ranges);
        let runs = ranges.chunk_by(|first, second| !self.is_categorical && first.1 == second.1);
        Self {
            ranges: runs.map(|run| run[run.len() - 1]).collect(),
            has_missing: self.has_missing && is_kept(MISSING_CODE),
            ..*self
        }
    }

    fn list_codes(&self, is_reached: bool) -> Vec<u16> {
        self.ranges.iter().filter(|range| range.1 == is_reached).map(|range| range.0).collect()
    }

    /// Returns the split, and whether the condition holds on its left side.
    fn to_split(&self) -> Step {
        let (last, others) = self.ranges.split_last().expect("the last code ends a range");
        let (test, is_left) = match others {
            _ if self.is_categorical => {
                // Either side can be the set, which takes a slot for each block that it touches.
                let count_blocks = |is_reached| {
                    let codes = self.list_codes(is_reached);
                    codes
                        .chunk_by(|a, b| a / Predicate::BLOCK_LENGTH == b / Predicate::BLOCK_LENGTH)
                        .count()
                };
                let is_left = count_blocks(true) <= count_blocks(false);
                (SplitTest::InSet(self.list_codes(is_left)), is_left)
            }
            [] => (SplitTest::AtMost(last.0), last.1),
            [first] => (SplitTest::AtMost(first.0), first.1),
            _ => (SplitTest::InRanges(others.iter().map(|range| range.0).collect()), !last.1),
        };
        let is_missing_left = self.has_missing == is_left;
        (Split { feature_index: self.feature_index, test, is_missing_left }, is_left)
    }
}

fn list_conditions(path: &[Step]) -> Vec<Condition> {
    let mut steps = Vec::from_iter(path);
    steps.sort_by_key(|(split, _)| split.feature_index);
    let features = steps.chunk_by(|first, second| first.0.feature_index == second.0.feature_index);
    features.map(Condition::merge_steps).collect()
}

/// Returns the length of [`merge_path`].
pub(super) fn count_features(path: &[Step]) -> usize {
    BTreeSet::from_iter(path.iter().map(|(split, _)| split.feature_index)).len()
}

/// Returns a path with one step for each feature, which the same rows follow.
pub(super) fn merge_path(path: &[Step]) -> Vec<Step> {
    list_conditions(path).iter().map(Condition::to_split).collect()
}

/// Returns provable trees whose sum is `value` for the rows that follow `path`, and 0 for others.
pub(super) fn build_leaf_trees(path: &[Step], value: i32) -> Option<Vec<Tree>> {
    let leaf = Tree::new(vec![Node::Leaf(value)]).expect("a leaf is a tree");
    let mut pending = vec![list_conditions(path)];
    let mut trees = Vec::new();
    while let Some(conditions) = pending.pop() {
        let path = Vec::from_iter(conditions.iter().map(Condition::to_split));
        let tree = attach_subtree(&path, &leaf);
        if ForestShape::check_tree(&tree).is_ok() {
            trees.push(tree);
            continue;
        }
        let count_slots = |&index: &usize| path[index].0.list_predicates().len();
        let index = (0..conditions.len()).max_by_key(count_slots)?;
        let codes = conditions[index].list_codes(true);
        if codes.len() < 2 || trees.len() + pending.len() + 2 > MAX_LEAF_TREE_COUNT {
            return None;
        }
        pending.extend([false, true].map(|is_lower| {
            let mut half = conditions.clone();
            half[index] =
                half[index].filter_codes(|code| (code < codes[codes.len() / 2]) == is_lower);
            half
        }));
    }
    Some(trees)
}

/// Returns the tree that equals `subtree` for the rows that follow `path`, and 0 for others.
pub(super) fn attach_subtree(path: &[Step], subtree: &Tree) -> Tree {
    // A state is the index of a step, or the length of `path` plus the index of a node.
    let Ok(tree) = Tree::grow(Some(0), |index: Option<usize>| {
        let Some(index) = index else { return Ok::<_, Infallible>(Node::Leaf(0)) };
        let (split, left, right) = match path.get(index) {
            Some((split, true)) => (split, Some(index + 1), None),
            Some((split, false)) => (split, None, Some(index + 1)),
            None => match &subtree.get_nodes()[index - path.len()] {
                Node::Leaf(value) => return Ok(Node::Leaf(*value)),
                Node::Branch { split, left, right } => {
                    (split, Some(path.len() + *left as usize), Some(path.len() + *right as usize))
                }
            },
        };
        Ok(Node::Branch { split: split.clone(), left, right })
    });
    tree
}
