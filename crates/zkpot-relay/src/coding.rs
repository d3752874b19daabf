//! From proofs to pieces and back.

use std::collections::BTreeMap;

use bytes::Bytes;
use zkpot_erasure::ErasureCode;
use zkpot_ledger::{
    AttemptId, Digest, Domain, MemberSet, Piece, RelayPlan, compute_hash, get_required_piece_count,
};

/// Returns the plan and each validator's piece. `proofs` are those of `members`, in ascending order of index.
///
/// # Panics
///
/// If the plan would fail [`RelayPlan::check_lengths`], or no committee has `validator_count` validators.
pub fn encode(
    batch_id: AttemptId,
    members: MemberSet,
    proofs: &[Bytes],
    validator_count: usize,
) -> (RelayPlan, Vec<Piece>) {
    let get_length = |proof: &Bytes| u32::try_from(proof.len()).unwrap_or(u32::MAX);
    let proof_lengths = proofs.iter().map(get_length).collect();
    let plan = RelayPlan { batch_id, members, proof_lengths, root: Digest([0; 32]) };
    plan.check_lengths().expect("the caller passes the proofs of one batch");
    let pieces = create_code(&plan, validator_count).encode_pieces(&proofs.concat());
    let (root, pieces) = Piece::commit_all(pieces.into_iter().map(Bytes::from).collect());
    (RelayPlan { root, ..plan }, pieces)
}

/// Returns whether `piece` is the one that `plan` has for the validator at `index`.
pub fn check_piece(plan: &RelayPlan, validator_count: usize, index: usize, piece: &Piece) -> bool {
    piece.bytes.len() == plan.get_piece_length(validator_count)
        && piece.compute_root(index, validator_count) == Some(plan.root)
}

/// Returns each member's proof, if the checked `pieces`, by index, decode to bytes with its entry in
/// `proof_hashes`. `plan` must have passed [`RelayPlan::check_lengths`].
pub fn decode(
    plan: &RelayPlan,
    validator_count: usize,
    pieces: &BTreeMap<usize, Bytes>,
    proof_hashes: &[Option<Digest>],
) -> Vec<Option<Bytes>> {
    let pieces = pieces.iter().map(|(index, bytes)| (*index, &bytes[..]));
    let payload = create_code(plan, validator_count).decode_pieces(pieces).unwrap_or_default();
    let mut remainder = &payload[..];
    let extract_proof = |(position, length): (usize, &u32)| {
        let proof = remainder.split_off(..*length as usize)?;
        let expected_hash = (*proof_hashes.get(position)?)?;
        // A slice would keep the whole payload in memory, but count only with its own length.
        (expected_hash == compute_hash(Domain::Proof, proof)).then(|| Bytes::copy_from_slice(proof))
    };
    plan.proof_lengths.iter().enumerate().map(extract_proof).collect()
}

fn create_code(plan: &RelayPlan, validator_count: usize) -> ErasureCode {
    let data_count = get_required_piece_count(validator_count);
    ErasureCode::new(data_count, validator_count, plan.get_piece_length(validator_count))
}
