//! Proofs that reach the validators as Reed-Solomon pieces, which they relay to each other (rule A10).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zkpot_model::{MAX_PROOF_LENGTH, decode_bounded};

use super::{BatchError, MAX_BATCH_LENGTH, MAX_MEMBER_COUNT, MemberSet};
use crate::{
    AttemptId, Digest, Domain, MAX_VALIDATOR_COUNT, MerkleTree, RelayId, compute_hash,
    get_fault_limit, merkle,
};

/// How long a validator waits for the pieces of a request before it answers `missing_proof`.
pub const RELAY_TIMEOUT: Duration = Duration::from_secs(2);
/// What a relay costs beside its proofs, in bytes. It stands for a packet from each peer, and a decoding.
pub const RELAY_BASE_COST: usize = 32 << 10;
/// The most that a proof costs, in bytes, if it has the length that its header implies.
pub const MAX_RELAY_PROOF_COST: usize = 128 << 10;
/// What the relays of one bank may cost a validator in a round, in bytes: two relays of any valid proof
/// (rule A11).
pub const RELAY_QUOTA: usize = 2 * (RELAY_BASE_COST + MAX_RELAY_PROOF_COST);
/// The most hashes in the path of a [`Piece`].
const MAX_PATH_LENGTH: usize = MAX_VALIDATOR_COUNT.next_power_of_two().ilog2() as usize;

/// Returns k, the number of pieces that restore a payload. It is at most a quorum.
pub fn get_required_piece_count(validator_count: usize) -> usize {
    (get_fault_limit(validator_count) + 1).max(validator_count * 3 / 5)
}

/// How some proofs of a batch are divided into one piece for each validator.
///
/// The *payload* is the proofs of `members`, concatenated in ascending order of index.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayPlan {
    /// The id of the batch, which is not single.
    pub batch_id: AttemptId,
    /// The members whose proofs are relayed.
    pub members: MemberSet,
    /// The length of each of those proofs, in bytes.
    #[borsh(deserialize_with = "decode_bounded::<MAX_MEMBER_COUNT, _>")]
    pub proof_lengths: Vec<u32>,
    /// The Merkle root of the pieces, from [`Piece::commit_all`].
    pub root: Digest,
}

impl RelayPlan {
    /// Returns the id that the submitter signs, and by which validators match their peers' pieces.
    pub fn get_id(&self) -> RelayId {
        compute_hash(Domain::RelayPlan, self)
    }

    /// Returns the length of the payload, in bytes.
    pub fn get_payload_length(&self) -> usize {
        self.proof_lengths.iter().map(|length| *length as usize).sum()
    }

    /// Returns the length of each piece, in bytes. It is even, because the code's symbols have 16 bits.
    pub fn get_piece_length(&self, validator_count: usize) -> usize {
        let piece_count = get_required_piece_count(validator_count);
        self.get_payload_length().div_ceil(piece_count).next_multiple_of(2)
    }

    /// Iterates over the index and the proof's length of each of `members`.
    pub fn iterate_members(&self) -> impl Iterator<Item = (usize, usize)> + Clone {
        self.members.iter().zip(self.proof_lengths.iter().map(|length| *length as usize))
    }

    /// Checks that it has a member, that each has a possible length, and that the payload fits a batch.
    pub fn check_lengths(&self) -> Result<(), BatchError> {
        let is_possible = |length: &u32| (1..=MAX_PROOF_LENGTH).contains(&(*length as usize));
        let is_valid = !self.members.is_empty()
            && self.proof_lengths.len() == self.members.len()
            && self.proof_lengths.iter().all(is_possible)
            && self.get_payload_length() <= MAX_BATCH_LENGTH;
        is_valid.then_some(()).ok_or(BatchError::InvalidProofLengths)
    }
}

/// One validator's part of an encoded payload. Its index is that validator's index in the round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    /// [`RelayPlan::get_piece_length`] bytes.
    pub bytes: Bytes,
    /// The siblings on the way to the plan's root, lowest first.
    #[borsh(deserialize_with = "decode_bounded::<MAX_PATH_LENGTH, _>")]
    pub path: Vec<Digest>,
}

impl Piece {
    /// Returns the Merkle root of `shards`, which are in order of validator, and each with its path.
    pub fn commit_all(shards: Vec<Bytes>) -> (Digest, Vec<Self>) {
        let tree = MerkleTree::from_leaves(shards.iter().map(compute_leaf).collect());
        let build_piece = |(index, bytes)| Self { bytes, path: tree.get_path(index) };
        (tree.get_root(), shards.into_iter().enumerate().map(build_piece).collect())
    }

    /// Returns the root that the piece at `index` leads to, or `None` if its path has the wrong length.
    pub fn compute_root(&self, index: usize, validator_count: usize) -> Option<Digest> {
        let (index, count) = (index.try_into().ok()?, validator_count.try_into().ok()?);
        merkle::compute_root_from_path(compute_leaf(&self.bytes), index, count, &self.path)
    }
}

/// Checks many pieces against one root. It remembers the nodes of the valid paths, so all n pieces together
/// cost fewer than n hashes of inner nodes.
#[derive(Clone, Debug)]
pub struct PieceVerifier {
    validator_count: usize,
    /// The proven nodes of the tree, in the order of a [`MerkleTree`].
    nodes: Vec<Option<Digest>>,
}

impl PieceVerifier {
    /// Returns the verifier of a tree with `root` and `validator_count` leaves, which must be positive.
    pub fn new(root: Digest, validator_count: usize) -> Self {
        let mut nodes = vec![None; MerkleTree::count_nodes(validator_count) - 1];
        nodes.push(Some(root));
        Self { validator_count, nodes }
    }

    /// Returns whether `piece` has the bytes of the leaf at `index`. It reads the path only up to a proven node.
    pub fn verify_piece(&mut self, index: usize, piece: &Piece) -> bool {
        let (mut index, mut level_start, mut level_length) = (index, 0, self.validator_count);
        if index >= level_length {
            return false;
        }
        let (mut node, mut siblings) = (compute_leaf(&piece.bytes), piece.path.iter());
        let mut new_nodes = Vec::with_capacity(2 * MAX_PATH_LENGTH);
        while self.nodes[level_start + index].is_none() {
            new_nodes.push((level_start + index, node));
            if index ^ 1 < level_length {
                let Some(sibling) = siblings.next() else { return false };
                new_nodes.push((level_start + (index ^ 1), *sibling));
                node = merkle::compute_root_from_path(node, index as u32 % 2, 2, &[*sibling])
                    .expect("a tree of two leaves has paths of one node");
            }
            level_start += level_length;
            (index, level_length) = (index / 2, level_length.div_ceil(2));
        }
        let is_valid = self.nodes[level_start + index] == Some(node);
        if is_valid {
            new_nodes.into_iter().for_each(|(position, node)| self.nodes[position] = Some(node));
        }
        is_valid
    }
}

fn compute_leaf(bytes: &Bytes) -> Digest {
    compute_hash(Domain::RelayPiece, &bytes[..])
}

/// What a [`BatchVoteRequest`](super::BatchVoteRequest) has instead of the proofs of `plan.members`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayedProofs {
    /// The plan, which a correct submitter sends to all validators alike.
    pub plan: RelayPlan,
    /// The recipient's piece.
    pub piece: Piece,
}

impl RelayedProofs {
    /// The most bytes by which its encoding, as an option, is longer than the proofs that it replaces.
    pub(crate) const MAX_OVERHEAD: usize = 96 + MAX_PATH_LENGTH * size_of::<Digest>();
}
