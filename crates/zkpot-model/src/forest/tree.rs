//! A binary decision tree, with any type of split and of leaf value.

use std::collections::VecDeque;
use std::io;
use std::ops::AddAssign;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Split;
use crate::{to_code, to_decoding_error};

/// Nodes that do not form a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a root, and every other node to be the child of exactly one earlier node")]
pub struct TreeError;

/// A node whose children have the type `Child`, by default their indexes in the tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Node<S = Split, Value = i32, Child = u32> {
    /// The tree's value for the rows that reach this node.
    Leaf(Value),
    /// A decision between two subtrees.
    Branch {
        /// The test of one feature.
        split: S,
        /// The subtree of the rows that pass the test.
        left: Child,
        /// The subtree of the other rows.
        right: Child,
    },
}

/// A tree whose root is node 0, and in which children follow their parent.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Tree<S = Split, Value = i32> {
    nodes: Vec<Node<S, Value>>,
}

impl<S, Value: Copy> Tree<S, Value> {
    /// Validates the child indexes of `nodes`.
    pub fn new(nodes: Vec<Node<S, Value>>) -> Result<Self, TreeError> {
        let mut has_parent = vec![false; nodes.len()];
        for (index, node) in nodes.iter().enumerate() {
            let &Node::Branch { left, right, .. } = node else { continue };
            for child in [left as usize, right as usize] {
                match has_parent.get_mut(child) {
                    Some(flag @ false) if child > index => *flag = true,
                    _ => return Err(TreeError),
                }
            }
        }
        match has_parent.split_first() {
            Some((_, flags)) if !flags.contains(&false) => Ok(Self { nodes }),
            _ => Err(TreeError),
        }
    }

    /// Grows a tree from `root`, breadth first. `expand` must return leaves or an error eventually.
    pub fn grow<State, E>(
        root: State,
        mut expand: impl FnMut(State) -> Result<Node<S, Value, State>, E>,
    ) -> Result<Self, E> {
        let (mut nodes, mut queue) = (Vec::new(), VecDeque::from([root]));
        while let Some(state) = queue.pop_front() {
            nodes.push(match expand(state)? {
                Node::Leaf(value) => Node::Leaf(value),
                Node::Branch { split, left, right } => {
                    let left_index = (nodes.len() + queue.len() + 1) as u32;
                    queue.extend([left, right]);
                    Node::Branch { split, left: left_index, right: left_index + 1 }
                }
            });
        }
        Ok(Self { nodes })
    }

    /// Returns the same tree with `convert` applied to every leaf value.
    pub fn map_leaves<Other>(self, mut convert: impl FnMut(Value) -> Other) -> Tree<S, Other> {
        let nodes = self.nodes.into_iter().map(|node| match node {
            Node::Leaf(value) => Node::Leaf(convert(value)),
            Node::Branch { split, left, right } => Node::Branch { split, left, right },
        });
        Tree { nodes: nodes.collect() }
    }

    /// Returns the nodes.
    pub fn get_nodes(&self) -> &[Node<S, Value>] {
        &self.nodes
    }

    /// Returns the number of leaves.
    pub fn get_leaf_count(&self) -> usize {
        self.nodes.len().div_ceil(2)
    }

    /// Returns the number of splits above each node.
    pub fn compute_levels(&self) -> Vec<usize> {
        let mut levels = vec![0; self.nodes.len()];
        for (index, node) in self.nodes.iter().enumerate() {
            if let &Node::Branch { left, right, .. } = node {
                levels[left as usize] = levels[index] + 1;
                levels[right as usize] = levels[index] + 1;
            }
        }
        levels
    }

    /// Returns the number of splits on the longest path.
    pub fn get_depth(&self) -> usize {
        self.compute_levels().into_iter().max().unwrap_or(0)
    }

    /// Iterates over the splits.
    pub fn iter_splits(&self) -> impl Iterator<Item = &S> {
        self.nodes.iter().filter_map(|node| match node {
            Node::Leaf(_) => None,
            Node::Branch { split, .. } => Some(split),
        })
    }

    /// Iterates over the leaf values.
    pub fn iter_leaf_values(&self) -> impl Iterator<Item = Value> {
        self.nodes.iter().filter_map(|node| match *node {
            Node::Leaf(value) => Some(value),
            Node::Branch { .. } => None,
        })
    }

    /// Returns the value of the leaf that a row reaches if `is_left` decides each split.
    #[inline]
    pub fn follow_path(&self, mut is_left: impl FnMut(&S) -> bool) -> Value {
        let mut index = 0;
        loop {
            match &self.nodes[index as usize] {
                Node::Leaf(value) => return *value,
                Node::Branch { split, left, right } => {
                    index = if is_left(split) { *left } else { *right };
                }
            }
        }
    }

    /// Adds the tree's value for each row to that row's element of `sums`. `create_test` returns
    /// whether a split sends the row with a given index left.
    ///
    /// It partitions the rows at each split. Unlike [`Self::follow_path`], that has no branch that
    /// depends on a row, and so is several times faster on some thousand rows.
    pub fn add_leaf_values<'a, Sum: AddAssign + From<Value>, Test: Fn(usize) -> bool>(
        &'a self,
        sums: &mut [Sum],
        create_test: impl Fn(&'a S) -> Test,
    ) {
        let mut row_indexes = Vec::from_iter(0..sums.len() as u32);
        let mut pending = vec![(0, &mut row_indexes[..])];
        while let Some((node_index, rows)) = pending.pop() {
            match &self.nodes[node_index as usize] {
                _ if rows.is_empty() => {}
                &Node::Leaf(value) => {
                    rows.iter().for_each(|&row| sums[row as usize] += value.into())
                }
                Node::Branch { split, left, right } => {
                    let (is_left, mut left_count) = (create_test(split), 0);
                    for position in 0..rows.len() {
                        let goes_left = is_left(rows[position] as usize);
                        rows.swap(position, left_count);
                        left_count += usize::from(goes_left);
                    }
                    let (left_rows, right_rows) = rows.split_at_mut(left_count);
                    pending.extend([(*left, left_rows), (*right, right_rows)]);
                }
            }
        }
    }
}

impl Tree {
    /// Returns the tree's value for one row of quantized `features`.
    #[inline]
    pub fn find_leaf_value(&self, features: &[i16]) -> i32 {
        self.follow_path(|split| split.is_left(to_code(features[usize::from(split.feature_index)])))
    }
}

impl<S: BorshDeserialize, Value: BorshDeserialize + Copy> BorshDeserialize for Tree<S, Value> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(BorshDeserialize::deserialize_reader(reader)?).map_err(to_decoding_error)
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use super::*;

    fn build_tree(children: &[Option<(u32, u32)>]) -> Result<Tree<(), u8>, TreeError> {
        let nodes = children.iter().map(|children| match *children {
            Some((left, right)) => Node::Branch { split: (), left, right },
            None => Node::Leaf(0),
        });
        Tree::new(nodes.collect())
    }

    #[test]
    fn only_trees_are_accepted() {
        assert_eq!(
            build_tree(&[Some((2, 1)), None, Some((3, 4)), None, None]).unwrap().get_depth(),
            2
        );
        let cycle = [Some((1, 2)), Some((0, 3)), None, None];
        let shared_child = [Some((1, 2)), Some((2, 3)), None, None];
        for children in [&[][..], &[None, None], &[Some((1, 2)), None], &cycle, &shared_child] {
            assert_eq!(build_tree(children), Err(TreeError), "{children:?}");
        }
    }

    #[test]
    fn grown_tree_is_valid_and_has_the_expanded_structure() {
        // A binary search for an integer in 0..5.
        let Ok(tree) = Tree::grow((0, 5), |(start, end): (u8, u8)| {
            let middle = start.midpoint(end);
            Ok::<_, Infallible>(match end - start {
                1 => Node::Leaf(start),
                _ => Node::Branch { split: middle, left: (start, middle), right: (middle, end) },
            })
        });
        assert_eq!(Tree::new(tree.get_nodes().to_vec()).as_ref(), Ok(&tree));
        assert_eq!((tree.get_leaf_count(), tree.get_depth()), (5, 3));
        assert!((0..5).all(|value| tree.follow_path(|&middle| value < middle) == value));
    }
}
