//! Replaces trees that exceed a size class by smaller trees with the same sum.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use rayon::prelude::*;
use zkpot_model::{Forest, ForestShape, Node, Tree};

use super::leaf_paths::{Step, attach_subtree, build_leaf_trees, count_features, merge_path};

/// A lower depth class may cost one further tree for this many.
const TREES_PER_ADDED_TREE: usize = 4;

/// Why trees have no provable parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CutError {
    /// No shape has as many trees.
    PartCount,
    /// The splits of one path exceed a tree, even after they are merged by feature.
    Path,
}

/// Returns provable trees of at most `max_depth` that have the sum of `trees`, of which they keep those
/// that fit. Each row reaches a nonzero leaf in at most one part of a tree.
pub(super) fn cut_trees(trees: &[Tree], max_depth: usize) -> Result<Vec<Tree>, CutError> {
    let cutter = Cutter { max_depth, ..Cutter::default() };
    let parts = trees.par_iter().map(|tree| cutter.cut_tree(tree));
    Ok(parts.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect())
}

/// Returns a forest with the margins of `forest` and a cheaper proof, if cutting its deepest trees gives one.
pub(crate) fn reduce_depth(forest: &Forest) -> Option<Forest> {
    // Only a shape that is not extended is admitted by all rules that admit forests.
    let get_cost = |shape: &ForestShape| (shape.is_extended(), shape.estimate_digit_count());
    let (shape, tree_count) = (forest.get_shape(), forest.get_trees().len());
    let depths = std::iter::successors(Some(shape.get_depth() / 2), |depth| Some(depth / 2));
    let candidates =
        depths.take_while(|&depth| depth >= ForestShape::MIN_DEPTH).map_while(|depth| {
            let parts = cut_trees(forest.get_trees(), depth).ok()?;
            Forest::new(shape.get_feature_count(), parts, forest.get_bias()).ok()
        });
    let is_cheaper = |candidate: &Forest| {
        let (cost, previous_cost) = (get_cost(candidate.get_shape()), get_cost(shape));
        let max_count = tree_count + tree_count.div_ceil(TREES_PER_ADDED_TREE);
        cost < previous_cost
            && (cost.0 != previous_cost.0 || candidate.get_trees().len() <= max_count)
    };
    candidates.filter(is_cheaper).min_by_key(|candidate| get_cost(candidate.get_shape()))
}

/// The counts bound the time and the memory, which a small file could otherwise make large.
#[derive(Default)]
struct Cutter {
    max_depth: usize,
    part_count: AtomicUsize,
    subtree_count: AtomicUsize,
}

fn count_towards_limit(total: &AtomicUsize, count: usize) -> Result<(), CutError> {
    let total = total.fetch_add(count, Ordering::Relaxed) + count;
    (total <= ForestShape::MAX_TREE_COUNT).then_some(()).ok_or(CutError::PartCount)
}

impl Cutter {
    fn cut_tree(&self, tree: &Tree) -> Result<Vec<Tree>, CutError> {
        let mut parts = Vec::new();
        if tree.get_depth() <= self.max_depth {
            self.divide_leaves(tree, &mut parts)?;
            return Ok(parts);
        }
        let heights = fold_subtrees(tree, 0, |left, right| 1 + left.max(right));
        // Each is a subtree, and the merged splits above it.
        let mut pending = vec![(0, Vec::new())];
        while let Some((root, path)) = pending.pop() {
            let detached = match &tree.get_nodes()[root] {
                Node::Leaf(0) => continue,
                _ if path.len() > self.max_depth => return Err(CutError::Path),
                // No level remains for this split, so it must merge with one of the path.
                Node::Branch { split, left, right } if path.len() == self.max_depth => {
                    count_towards_limit(&self.subtree_count, 1)?;
                    Vec::from([(left, true), (right, false)].map(|(child, is_left)| {
                        let steps = [&path[..], &[(split.clone(), is_left)]].concat();
                        (*child as usize, merge_path(&steps))
                    }))
                }
                _ => {
                    let detached = self.detach_subtrees(tree, &heights, root, &path)?;
                    let is_kept =
                        |index| detached.binary_search_by_key(&index, |other| other.0).is_err();
                    let part = attach_subtree(&path, &prune_tree(tree, root, is_kept));
                    if part.iter_leaf_values().any(|value| value != 0) {
                        self.divide_leaves(&part, &mut parts)?;
                    }
                    detached
                }
            };
            pending.extend(detached);
        }
        Ok(parts)
    }

    /// Returns the subtrees without which that of `root` fits below `path`, in ascending order and
    /// each with its merged path. Merging shortens a path, so each is the largest that then fits.
    fn detach_subtrees(
        &self,
        tree: &Tree,
        heights: &[usize],
        root: usize,
        path: &[Step],
    ) -> Result<Vec<(usize, Vec<Step>)>, CutError> {
        let (mut detached, mut steps) = (Vec::new(), path.to_vec());
        let mut pending = vec![(root, path.len(), None)];
        while let Some((index, parent_level, step)) = pending.pop() {
            steps.truncate(parent_level);
            steps.extend(step);
            let level = steps.len();
            let Node::Branch { split, left, right } = &tree.get_nodes()[index] else { continue };
            if level + heights[index] <= self.max_depth {
                continue;
            }
            if level < self.max_depth && count_features(&steps) + heights[index] > self.max_depth {
                for (child, is_left) in [(left, true), (right, false)] {
                    pending.push((*child as usize, level, Some((split.clone(), is_left))));
                }
            } else {
                count_towards_limit(&self.subtree_count, 1)?;
                detached.push((index, merge_path(&steps)));
            }
        }
        detached.sort_unstable_by_key(|subtree| subtree.0);
        Ok(detached)
    }

    /// Appends `tree` to `parts`, or else trees that each have as many of its consecutive leaves as fit.
    fn divide_leaves(&self, tree: &Tree, parts: &mut Vec<Tree>) -> Result<(), CutError> {
        let is_provable = |tree: &Tree| ForestShape::check_tree(tree).is_ok();
        if is_provable(tree) {
            parts.push(tree.clone());
            return count_towards_limit(&self.part_count, 1);
        }
        let (ranks, nodes) = (rank_leaves(tree), tree.get_nodes());
        let select_leaves = |selected: Range<usize>| {
            let is_kept = |index: usize| {
                ranks[index].start < selected.end && selected.start < ranks[index].end
            };
            prune_tree(tree, 0, is_kept)
        };
        let mut start = 0;
        while start < tree.get_leaf_count() {
            let ends = start + 1..=tree.get_leaf_count().min(start + ForestShape::MAX_LEAF_COUNT);
            let count = Vec::from_iter(ends)
                .partition_point(|&end| is_provable(&select_leaves(start..end)));
            let mut new_parts = if count > 0 {
                vec![select_leaves(start..start + count)]
            } else {
                // The sets of categories on the path to this leaf take too many slots.
                let (mut index, mut path) = (0, Vec::new());
                loop {
                    match &nodes[index] {
                        Node::Leaf(0) => break Vec::new(),
                        Node::Leaf(value) => {
                            break build_leaf_trees(&path, *value).ok_or(CutError::Path)?;
                        }
                        Node::Branch { split, left, right } => {
                            let is_left = start < ranks[*left as usize].end;
                            path.push((split.clone(), is_left));
                            index = if is_left { *left } else { *right } as usize;
                        }
                    }
                }
            };
            new_parts.retain(|part| part.iter_leaf_values().any(|value| value != 0));
            count_towards_limit(&self.part_count, new_parts.len())?;
            parts.append(&mut new_parts);
            start += count.max(1);
        }
        Ok(())
    }
}

/// Returns a number for each node: `leaf_value` for a leaf, and else `combine` of its children's.
fn fold_subtrees(tree: &Tree, leaf_value: usize, combine: fn(usize, usize) -> usize) -> Vec<usize> {
    let mut values = vec![leaf_value; tree.get_nodes().len()];
    for (index, node) in tree.get_nodes().iter().enumerate().rev() {
        if let &Node::Branch { left, right, .. } = node {
            values[index] = combine(values[left as usize], values[right as usize]);
        }
    }
    values
}

/// Returns, for each node, the positions of its leaves from the left.
fn rank_leaves(tree: &Tree) -> Vec<Range<usize>> {
    let leaf_counts = fold_subtrees(tree, 1, |left, right| left + right);
    let mut ranks = vec![0..leaf_counts[0]; leaf_counts.len()];
    for (index, node) in tree.get_nodes().iter().enumerate() {
        if let &Node::Branch { left, right, .. } = node {
            let Range { start, end } = ranks[index];
            let middle = start + leaf_counts[left as usize];
            (ranks[left as usize], ranks[right as usize]) = (start..middle, middle..end);
        }
    }
    ranks
}

/// Returns the subtree of `root`, with a leaf of 0 for each subtree whose root is not kept.
fn prune_tree(tree: &Tree, root: usize, is_kept: impl Fn(usize) -> bool) -> Tree {
    let Ok(tree) = Tree::grow(root as u32, |index| {
        let index = index as usize;
        Ok::<_, Infallible>(if is_kept(index) {
            tree.get_nodes()[index].clone()
        } else {
            Node::Leaf(0)
        })
    });
    tree
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use zkpot_model::{MISSING_CODE, Split, SplitTest, to_feature};

    use super::*;

    fn cut_tree(tree: Tree) -> Result<Vec<Tree>, CutError> {
        cut_trees(&[tree], ForestShape::MAX_DEPTH)
    }

    /// Returns the tree whose value is a code below `leaf_count`, plus 1.
    fn build_search_tree(leaf_count: u16, choose_operand: fn(u16, u16) -> u16) -> Tree {
        let Ok(tree) = Tree::grow((0, leaf_count - 1), |(first, last)| {
            let operand = choose_operand(first, last);
            let split = Split {
                feature_index: 0,
                test: SplitTest::AtMost(operand),
                is_missing_left: false,
            };
            Ok::<_, Infallible>(match last - first {
                0 => Node::Leaf(i32::from(first) + 1),
                _ => Node::Branch { split, left: (first, operand), right: (operand + 1, last) },
            })
        });
        tree
    }

    #[test]
    fn parts_fit_and_sum_to_the_tree() {
        let parts =
            cut_tree(build_search_tree(3000, |first, last| first + (last - first) / 4)).unwrap();
        assert!(parts.len() <= 2 * 3000 / 200, "{} parts", parts.len());
        assert!(parts.iter().all(|part| ForestShape::check_tree(part).is_ok()));
        for code in 0..3000 {
            let sum: i32 = parts.iter().map(|part| part.find_leaf_value(&[to_feature(code)])).sum();
            assert_eq!(sum, i32::from(code) + 1);
        }
    }

    #[test]
    fn path_with_too_many_slots_is_merged_by_feature() {
        // Of the codes that remain, each split sends every 29th to a leaf.
        let Ok(tree) = Tree::grow((0, false), |(level, is_leaf): (u16, bool)| {
            let codes = (level + 1..511).step_by(29);
            let test = match level % 3 {
                0 => SplitTest::InRanges(codes.flat_map(|code| [code - 1, code]).collect()),
                _ => SplitTest::InSet(codes.collect()),
            };
            let split = Split { feature_index: level % 3, test, is_missing_left: level > 25 };
            Ok::<_, Infallible>(match is_leaf || level == 28 {
                true => Node::Leaf(i32::from(level) + 1),
                false => Node::Branch { split, left: (level, true), right: (level + 1, false) },
            })
        });
        let parts = cut_tree(tree.clone()).unwrap();
        Forest::new(3, parts.clone(), 0).unwrap();
        let codes = (0..32).chain(480..512).chain([MISSING_CODE]);
        let features = Vec::from_iter(codes.map(to_feature));
        for index in (0..65 * 65 * 65).step_by(7) {
            let row = [index, index / 65, index / 65 / 65].map(|index| features[index % 65]);
            let values = parts.iter().map(|part| part.find_leaf_value(&row));
            let values = Vec::from_iter(values.filter(|&value| value != 0));
            assert_eq!(values, [tree.find_leaf_value(&row)], "{row:?}");
        }
    }

    /// Returns a chain whose splits test the features in turn, and pass on the rows whose code is 1.
    fn build_chain(depth: u16, feature_count: u16) -> Tree {
        let Ok(tree) = Tree::grow((0, false), |(level, is_leaf): (u16, bool)| {
            let (feature_index, test) = (level % feature_count, SplitTest::AtMost(0));
            let split = Split { feature_index, test, is_missing_left: false };
            Ok::<_, Infallible>(match is_leaf || level == depth {
                true => Node::Leaf(i32::from(level) + 1),
                false => Node::Branch { split, left: (level, true), right: (level + 1, false) },
            })
        });
        tree
    }

    #[test]
    fn path_beyond_the_largest_depth_is_merged_by_feature() {
        let parts = cut_tree(build_search_tree(5000, |first, _| first)).unwrap();
        assert!(parts.len() <= 2 * 5000 / 200, "{} parts", parts.len());
        let features = Vec::from_iter((0..5000).map(to_feature));
        let margins = Forest::new(1, parts, 0).unwrap().compute_margins(&features);
        assert_eq!(margins, Vec::from_iter(1..=5000));
    }

    #[test]
    fn path_with_more_features_than_levels_is_refused() {
        assert!(cut_trees(&[build_chain(20, 8)], 8).is_ok());
        assert_eq!(cut_trees(&[build_chain(20, 9)], 8), Err(CutError::Path));
        assert_eq!(cut_tree(build_chain(300, 300)), Err(CutError::Path));
    }

    #[test]
    fn parts_of_random_deep_trees_fit_the_depth_and_have_the_same_margins() {
        for seed in 0..200 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let feature_count = rng.random_range(1..=8);
            let Ok(tree) = Tree::grow(rng.random_range(2..400), |leaf_count: i32| {
                if leaf_count == 1 {
                    return Ok::<_, Infallible>(Node::Leaf(rng.random_range(-9..9)));
                }
                let feature_index = rng.random_range(0..feature_count);
                // A wide condition on the longer side lets rows reach deep leaves.
                let (code, count) =
                    (rng.random_range(0..40), rng.random_range(1..leaf_count.min(5)));
                let (test, is_rare_left) = match (feature_index % 2, code % 3) {
                    (0, _) => (SplitTest::InSet(vec![code]), true),
                    (_, 0) => (SplitTest::AtMost(code / 20), true),
                    (_, 1) => (SplitTest::AtMost(38 - code / 20), false),
                    _ => (SplitTest::InRanges(vec![code, code + 1]), true),
                };
                let split = Split { feature_index, test, is_missing_left: rng.random() };
                let left = if is_rare_left { count } else { leaf_count - count };
                Ok(Node::Branch { split, left, right: leaf_count - left })
            });
            let parts = cut_trees(std::slice::from_ref(&tree), 8 << (seed % 3)).unwrap();
            let forest = Forest::new(feature_count.into(), parts, 0).unwrap();
            assert!(forest.get_shape().get_depth() <= 8 << (seed % 3), "seed {seed}");
            let codes = (0..500 * feature_count).map(|_| rng.random_range(0..41));
            let features = Vec::from_iter(
                codes.map(|code| to_feature(if code == 40 { MISSING_CODE } else { code })),
            );
            let rows = features.chunks(feature_count.into());
            let expected = Vec::from_iter(rows.map(|row| i64::from(tree.find_leaf_value(row))));
            assert_eq!(forest.compute_margins(&features), expected, "seed {seed}");
        }
    }

    #[test]
    fn depth_is_reduced_only_if_the_proof_becomes_cheaper_or_admissible() {
        let reduce = |shallow_count, deep_count, deep_tree: Tree| {
            let shallow_trees = [build_chain(15, 15), build_search_tree(32, u16::midpoint)];
            let shallow_trees = shallow_trees.into_iter().cycle().take(shallow_count).collect();
            let trees = [shallow_trees, vec![deep_tree; deep_count]];
            let forest = reduce_depth(&Forest::new(99, trees.concat(), 0).unwrap())?;
            Some((forest.get_trees().len(), forest.get_shape().get_depth()))
        };
        assert_eq!(reduce(100, 2, build_chain(20, 4)), Some((104, 16)));
        // The trees would exceed their class, or be far more, or a path has too many features.
        assert_eq!(reduce(126, 2, build_chain(20, 4)), None);
        assert_eq!(reduce(10, 30, build_chain(20, 4)), None);
        assert_eq!(reduce(100, 2, build_chain(20, 17)), None);
        assert_eq!(reduce(0, 16, build_chain(70, 40)), Some((32, 64)));
    }

    #[test]
    fn trees_with_too_many_parts_are_refused() {
        let trees =
            vec![build_search_tree(257, u16::midpoint); ForestShape::MAX_TREE_COUNT / 2 + 1];
        assert_eq!(cut_trees(&trees, 16), Err(CutError::PartCount));
    }
}
