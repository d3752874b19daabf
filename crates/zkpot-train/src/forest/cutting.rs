//! Replaces a tree that exceeds the largest shape by smaller trees with the same sum.

use std::convert::Infallible;

use zkpot_model::{ForestShape, ForestShapeError, Node, Tree};

use super::leaf_paths::build_leaf_trees;

/// No shape is deeper.
const MAX_CUT_DEPTH: usize = 64;

/// Returns provable trees that sum to `tree`. Each row reaches a nonzero leaf in at most one.
pub(super) fn cut_tree(tree: Tree) -> Result<Vec<Tree>, ForestShapeError> {
    let (mut pending, mut parts) = (vec![tree], Vec::new());
    while let Some(tree) = pending.pop() {
        match ForestShape::check_tree(&tree) {
            Ok(()) => parts.push(tree),
            // No cut shortens the longest path.
            Err(error) if tree.get_depth() > MAX_CUT_DEPTH => return Err(error),
            Err(error) => match halve_tree(&tree) {
                Some(halves) => pending.extend(halves),
                None => parts.extend(separate_deep_leaves(&tree).ok_or(error)?),
            },
        }
    }
    Ok(parts)
}

/// Returns the tree without one subtree, and that subtree below its path, if both are smaller.
fn halve_tree(tree: &Tree) -> Option<[Tree; 2]> {
    let (nodes, levels) = (tree.get_nodes(), tree.compute_levels());
    let (mut leaf_counts, mut parents) = (vec![1; nodes.len()], vec![0; nodes.len()]);
    for (index, node) in nodes.iter().enumerate().rev() {
        if let &Node::Branch { left, right, .. } = node {
            let [left, right] = [left as usize, right as usize];
            leaf_counts[index] = leaf_counts[left] + leaf_counts[right];
            [parents[left], parents[right]] = [index; 2];
        }
    }
    let count_larger_part = |&index: &usize| {
        (leaf_counts[0] - leaf_counts[index] + 1).max(leaf_counts[index] + levels[index])
    };
    let root = (0..nodes.len()).min_by_key(count_larger_part)?;
    if count_larger_part(&root) >= leaf_counts[0] {
        return None;
    }
    let mut is_in_second_part = vec![false; nodes.len()];
    is_in_second_part[root] = true;
    for index in root + 1..nodes.len() {
        is_in_second_part[index] = is_in_second_part[parents[index]];
    }
    let mut ancestor = root;
    while ancestor != 0 {
        ancestor = parents[ancestor];
        is_in_second_part[ancestor] = true;
    }
    Some([
        prune_tree(tree, |index| index != root),
        prune_tree(tree, |index| is_in_second_part[index]),
    ])
}

/// Returns the levels of `tree` that fit into one tree, and trees for each leaf below them. This is
/// for a path whose sets of categories alone take too many slots.
fn separate_deep_leaves(tree: &Tree) -> Option<Vec<Tree>> {
    let levels = tree.compute_levels();
    let (depth, top) = (0..tree.get_depth())
        .rev()
        .map(|depth| (depth, prune_tree(tree, |index| levels[index] < depth)))
        .find(|(_, top)| ForestShape::check_tree(top).is_ok())?;
    let mut parts =
        Vec::from_iter(Some(top).filter(|top| top.iter_leaf_values().any(|value| value != 0)));
    let mut pending = vec![(0, Vec::new())];
    while let Some((index, path)) = pending.pop() {
        match tree.get_nodes()[index as usize] {
            Node::Leaf(value) if value == 0 || path.len() < depth => {}
            Node::Leaf(value) => parts.extend(build_leaf_trees(path, value)?),
            Node::Branch { ref split, left, right } => {
                for (child, is_left) in [(left, true), (right, false)] {
                    pending.push((child, [&path[..], &[(split, is_left)]].concat()));
                }
            }
        }
    }
    Some(parts)
}

/// Replaces each subtree whose root is not kept by a leaf of 0.
fn prune_tree(tree: &Tree, is_kept: impl Fn(usize) -> bool) -> Tree {
    let Ok(tree) = Tree::grow(0, |index| {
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
    use zkpot_model::{Split, SplitTest, to_feature};

    use super::*;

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
        zkpot_model::Forest::new(3, parts.clone(), 0).unwrap();
        let codes = (0..32).chain(480..512).chain([zkpot_model::MISSING_CODE]);
        let features = Vec::from_iter(codes.map(to_feature));
        for index in (0..65 * 65 * 65).step_by(7) {
            let row = [index, index / 65, index / 65 / 65].map(|index| features[index % 65]);
            let values = parts.iter().map(|part| part.find_leaf_value(&row));
            let values = Vec::from_iter(values.filter(|&value| value != 0));
            assert_eq!(values, [tree.find_leaf_value(&row)], "{row:?}");
        }
    }

    #[test]
    fn tree_that_is_too_deep_is_refused() {
        let error = cut_tree(build_search_tree(100, |first, _| first)).unwrap_err();
        assert!(error.to_string().contains("found 99"), "{error}");
    }
}
