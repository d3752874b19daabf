//! Gives one leaf trees of its own, in which all splits of its path on a feature are one split.

use std::collections::BTreeSet;
use std::convert::Infallible;

use zkpot_model::{ForestShape, MISSING_CODE, Node, OTHER_CATEGORY_CODE, Split, SplitTest, Tree};

/// The most trees that one leaf gets.
const MAX_LEAF_TREE_COUNT: usize = 256;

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
    /// Intersects `steps` on one feature. Each is a split, and whether the path goes left there.
    fn merge_steps(steps: &[(&Split, bool)]) -> Self {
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
        let has_code = |code| steps.iter().all(|&(split, is_left)| split.is_left(code) == is_left);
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

    fn list_reached_codes(&self) -> Vec<u16> {
        self.ranges.iter().filter(|range| range.1).map(|range| range.0).collect()
    }

    /// Returns the split, and whether the condition holds on its left side.
    fn to_split(&self) -> (Split, bool) {
        let (last, others) = self.ranges.split_last().expect("the last code ends a range");
        let (test, is_left) = match others {
            _ if self.is_categorical => (SplitTest::InSet(self.list_reached_codes()), true),
            [] => (SplitTest::AtMost(last.0), last.1),
            [first] => (SplitTest::AtMost(first.0), first.1),
            _ => (SplitTest::InRanges(others.iter().map(|range| range.0).collect()), !last.1),
        };
        let is_missing_left = self.has_missing == is_left;
        (Split { feature_index: self.feature_index, test, is_missing_left }, is_left)
    }
}

/// Returns provable trees whose sum is `value` for the rows that follow `path`, and 0 for others. A
/// step of `path` is a split, and whether the path goes left there.
pub(super) fn build_leaf_trees(mut path: Vec<(&Split, bool)>, value: i32) -> Option<Vec<Tree>> {
    path.sort_by_key(|(split, _)| split.feature_index);
    let features = path.chunk_by(|first, second| first.0.feature_index == second.0.feature_index);
    let mut pending = vec![Vec::from_iter(features.map(Condition::merge_steps))];
    let mut trees = Vec::new();
    while let Some(conditions) = pending.pop() {
        let tree = build_chain(&conditions, value);
        if ForestShape::check_tree(&tree).is_ok() {
            trees.push(tree);
            continue;
        }
        let count_slots = |&index: &usize| conditions[index].to_split().0.list_predicates().len();
        let index = (0..conditions.len()).max_by_key(count_slots)?;
        let codes = conditions[index].list_reached_codes();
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

fn build_chain(conditions: &[Condition], value: i32) -> Tree {
    let Ok(tree) = Tree::grow(Some(conditions), |conditions| {
        Ok::<_, Infallible>(match conditions {
            None => Node::Leaf(0),
            Some([]) => Node::Leaf(value),
            Some([first, rest @ ..]) => match first.to_split() {
                (split, true) => Node::Branch { split, left: Some(rest), right: None },
                (split, false) => Node::Branch { split, left: None, right: Some(rest) },
            },
        })
    });
    tree
}
