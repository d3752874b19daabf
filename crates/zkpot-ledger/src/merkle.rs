//! A binary Merkle tree over a record's entries or a batch's members. A node without a sibling moves up
//! unchanged, which gives the shape of RFC 6962.

use std::ops::Range;

use crate::{Digest, Domain, compute_hash};

/// Returns the root over `leaves`, which are hashes in another domain than [`Domain::MerkleNode`].
pub(crate) fn compute_root(mut leaves: Vec<Digest>) -> Digest {
    while leaves.len() > 1 {
        leaves = compute_parents(&leaves);
    }
    leaves.pop().unwrap_or_else(|| compute_hash(Domain::MerkleNode, &()))
}

/// The levels of a tree one after another, from the leaves to the root. With them, each further path
/// costs no hash.
#[derive(Clone, Debug)]
pub struct MerkleTree {
    nodes: Vec<Digest>,
    leaf_count: usize,
}

impl MerkleTree {
    pub(crate) fn from_leaves(mut nodes: Vec<Digest>) -> Self {
        let (leaf_count, mut level_start) = (nodes.len(), 0);
        while nodes.len() - level_start > 1 {
            let parents = compute_parents(&nodes[level_start..]);
            level_start = nodes.len();
            nodes.extend(parents);
        }
        Self { nodes, leaf_count }
    }

    /// Returns the number of nodes of a tree with `leaf_count` leaves.
    pub(crate) fn count_nodes(leaf_count: usize) -> usize {
        iterate_level_lengths(leaf_count).sum()
    }

    pub(crate) fn iterate_nodes(&self) -> impl Iterator<Item = &Digest> {
        self.nodes.iter()
    }

    pub(crate) fn get_root(&self) -> Digest {
        compute_root(self.nodes.last().copied().into_iter().collect())
    }

    /// Returns the siblings of the leaf at `index` and of its ancestors, lowest first.
    pub(crate) fn get_path(&self, index: usize) -> Vec<Digest> {
        list_sibling_positions(index, self.leaf_count)
            .map(|position| self.nodes[position])
            .collect()
    }
}

/// Returns where a [`MerkleTree`] with `leaf_count` leaves has the path of the leaf at `index`.
pub(crate) fn list_sibling_positions(
    index: usize,
    leaf_count: usize,
) -> impl Iterator<Item = usize> {
    let mut level_end = 0;
    iterate_level_lengths(leaf_count).enumerate().filter_map(move |(height, length)| {
        let (level_start, sibling) = (level_end, (index >> height) ^ 1);
        level_end += length;
        (sibling < length).then_some(level_start + sibling)
    })
}

/// Returns where a [`MerkleTree`] with `leaf_count` leaves has the siblings that
/// [`compute_root_from_range`] needs for the leaves at `indexes`.
pub(crate) fn list_range_sibling_positions(
    Range { mut start, mut end }: Range<usize>,
    leaf_count: usize,
) -> Vec<usize> {
    let (mut positions, mut level_start) = (Vec::new(), 0);
    for length in iterate_level_lengths(leaf_count) {
        positions.extend((start % 2 == 1).then(|| level_start + start - 1));
        positions.extend((end % 2 == 1 && end < length).then_some(level_start + end));
        (start, end, level_start) = (start / 2, end.div_ceil(2), level_start + length);
    }
    positions
}

/// Returns the root over the consecutive leaves `nodes`, which start at `index`, or `None` if
/// `siblings` has the wrong length.
pub(crate) fn compute_root_from_range(
    mut nodes: Vec<Digest>,
    mut index: usize,
    mut node_count: usize,
    siblings: &[Digest],
) -> Option<Digest> {
    if nodes.is_empty() || index.checked_add(nodes.len())? > node_count {
        return None;
    }
    let mut siblings = siblings.iter().copied();
    while node_count > 1 {
        let end = index + nodes.len();
        if index % 2 == 1 {
            nodes.insert(0, siblings.next()?);
        }
        if end % 2 == 1 && end < node_count {
            nodes.push(siblings.next()?);
        }
        (nodes, index, node_count) = (compute_parents(&nodes), index / 2, node_count.div_ceil(2));
    }
    nodes.pop().filter(|_| siblings.next().is_none())
}

fn iterate_level_lengths(leaf_count: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(leaf_count), |length| (*length > 1).then(|| length.div_ceil(2)))
}

/// Returns the root that `path` leads to, or `None` if it has the wrong length for `index`.
pub(crate) fn compute_root_from_path(
    leaf: Digest,
    mut index: u32,
    mut node_count: u32,
    path: &[Digest],
) -> Option<Digest> {
    if index >= node_count {
        return None;
    }
    let (mut node, mut siblings) = (leaf, path.iter());
    while node_count > 1 {
        if index % 2 == 1 {
            node = hash_pair(siblings.next()?, &node);
        } else if index + 1 < node_count {
            node = hash_pair(&node, siblings.next()?);
        }
        (index, node_count) = (index / 2, node_count.div_ceil(2));
    }
    siblings.next().is_none().then_some(node)
}

fn compute_parents(level: &[Digest]) -> Vec<Digest> {
    let (pairs, unpaired) = level.as_chunks();
    pairs.iter().map(|[left, right]| hash_pair(left, right)).chain(unpaired.to_vec()).collect()
}

fn hash_pair(left: &Digest, right: &Digest) -> Digest {
    compute_hash(Domain::MerkleNode, &(left, right))
}
