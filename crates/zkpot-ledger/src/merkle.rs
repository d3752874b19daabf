//! A binary Merkle tree over a record's entries or a batch's members. A node without a sibling moves up
//! unchanged, which gives the shape of RFC 6962.

use crate::{Digest, Domain, compute_hash};

/// Returns the root over `leaves`, which are hashes in another domain than [`Domain::MerkleNode`].
pub(crate) fn compute_root(mut leaves: Vec<Digest>) -> Digest {
    while leaves.len() > 1 {
        leaves = compute_parents(&leaves);
    }
    leaves.pop().unwrap_or_else(|| compute_hash(Domain::MerkleNode, &()))
}

/// The levels below a record's root, lowest first. With them, each further path costs no hash.
#[derive(Clone, Debug)]
pub struct MerkleTree(Vec<Vec<Digest>>);

impl MerkleTree {
    pub(crate) fn from_leaves(leaves: Vec<Digest>) -> Self {
        let levels = std::iter::successors(Some(leaves), |level| Some(compute_parents(level)));
        Self(levels.take_while(|level| level.len() > 1).collect())
    }

    /// Returns the siblings of the leaf at `index` and of its ancestors, lowest first.
    pub(crate) fn get_path(&self, index: usize) -> Vec<Digest> {
        let levels = self.0.iter().enumerate();
        levels.filter_map(|(height, level)| level.get((index >> height) ^ 1)).copied().collect()
    }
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
