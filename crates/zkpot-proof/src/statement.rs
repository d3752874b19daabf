//! The hashes of a proof's public inputs.

use borsh::BorshSerialize;
use curve25519_dalek::ristretto::CompressedRistretto;
use sha2::{Digest, Sha256};
use zkpot_model::{Architecture, Benchmark, ForestShape};
pub use zkpot_model::{MAX_PROOF_LENGTH, ProofContext, ProofVersion, Statement};

use crate::format::ProofFormat;
use crate::layout::Layout;

/// Everything that the prover and the verifier both know before the first message.
pub(crate) struct Instance<'a, L = Layout> {
    pub benchmark: &'a Benchmark,
    pub statement: &'a Statement,
    pub layout: &'a L,
}

impl<L> Instance<'_, L> {
    pub fn get_format(&self) -> ProofFormat {
        ProofFormat::new(self.statement.context.proof_version)
    }
}

impl Instance<'_> {
    pub fn count_feature_sums(&self) -> usize {
        self.layout.count_feature_sums(self.get_format())
    }
}

/// The public dimensions of one model family.
pub(crate) trait CommittedShape: BorshSerialize {
    /// Separates the family's commitments from those of others.
    const DOMAIN: &[u8];
}

impl CommittedShape for Architecture {
    const DOMAIN: &[u8] = b"zkpot/commitment/v1";
}

impl CommittedShape for ForestShape {
    const DOMAIN: &[u8] = b"zkpot/forest-commitment/v1";
}

/// Returns the model commitment that has the Pedersen commitments `model_rows`.
///
/// The rows alone would open as different models under different shapes.
pub(crate) fn hash_model_rows<Shape: CommittedShape>(
    bank_id: u32,
    shape: &Shape,
    schema_digest: &[u8; 32],
    model_rows: &[CompressedRistretto],
) -> [u8; 32] {
    let mut hasher = Sha256::new_with_prefix(Shape::DOMAIN);
    hasher.update(encode_value(&(bank_id, shape, schema_digest)));
    model_rows.iter().for_each(|row| hasher.update(row.as_bytes()));
    hasher.finalize().into()
}

/// Returns the Borsh encoding of `value`.
pub(crate) fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("integers and short vectors have a Borsh encoding")
}
