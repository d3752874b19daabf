//! How a submitter, correct or not, divides the proofs of a batch into pieces.

use std::iter::repeat;

use bytes::Bytes;
use rand::RngExt;
use zkpot_ledger::{AttemptId, MemberSet, Piece, RelayPlan};

use crate::Random;

/// What a submitter puts into the pieces of its proofs (rule A10).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// The proofs.
    Correct,
    /// One piece is no part of the code word, so what a validator decodes depends on its pieces.
    InconsistentPieces,
    /// The last proof is cut or padded to this many bytes. A client can only cut it.
    WrongLength(usize),
    /// One validator's piece does not lead to the root.
    InvalidPath,
}

impl Encoding {
    /// Returns the plan and the pieces of the `proofs` that are not empty, if there is one.
    pub(crate) fn encode_proofs(
        self,
        batch_id: AttemptId,
        proofs: impl IntoIterator<Item = Bytes>,
        validator_count: usize,
        random: &mut Random,
    ) -> Option<(RelayPlan, Vec<Piece>)> {
        let proofs = proofs.into_iter().enumerate().filter(|(_, proof)| !proof.is_empty());
        let (indices, mut proofs): (Vec<_>, Vec<_>) = proofs.unzip();
        let last_proof = proofs.last_mut()?;
        if let Self::WrongLength(length) = self {
            *last_proof = last_proof.iter().copied().chain(repeat(0)).take(length).collect();
        }
        let members = MemberSet::from_iter(indices);
        let (mut plan, mut pieces) =
            zkpot_relay::encode(batch_id, members, &proofs, validator_count);
        if let Self::InconsistentPieces | Self::InvalidPath = self {
            corrupt_piece(&mut pieces[random.random_range(0..validator_count)]);
        }
        if self == Self::InconsistentPieces {
            (plan.root, pieces) = Piece::commit_all(pieces.into_iter().map(|p| p.bytes).collect());
        }
        Some((plan, pieces))
    }
}

/// Inverts the bytes of `piece`.
pub(crate) fn corrupt_piece(piece: &mut Piece) {
    piece.bytes = piece.bytes.iter().map(|byte| !byte).collect();
}
