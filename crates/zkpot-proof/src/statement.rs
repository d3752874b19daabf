//! The public inputs of a proof.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::ristretto::CompressedRistretto;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zkpot_model::{Architecture, Benchmark, ConfusionMatrix};

use crate::layout::Layout;

/// The ledger, round and bank for which a proof is valid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ProofContext {
    /// The chain id in the ledger's configuration.
    #[serde(with = "hex")]
    pub chain_id: [u8; 32],
    /// The round of the submission.
    pub round: u64,
    /// The bank's identifier, which survives key rotation.
    pub bank_id: u32,
    /// The bank's current public key.
    #[serde(with = "hex")]
    pub bank_key: [u8; 32],
}

/// The claim "I know a model of `architecture` that opens `commitment` and has `score` on the
/// verifier's benchmark".
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Statement {
    /// The values that bind the proof to one submission.
    pub context: ProofContext,
    /// The shape of the model.
    pub architecture: Architecture,
    /// The hiding commitment to the model's parameters.
    #[serde(with = "hex")]
    pub commitment: [u8; 32],
    /// The model's confusion matrix on the benchmark.
    pub score: ConfusionMatrix,
}

/// Everything that the prover and the verifier both know before the first message.
pub(crate) struct Instance<'a> {
    pub benchmark: &'a Benchmark,
    pub statement: &'a Statement,
    pub layout: &'a Layout,
}

/// Returns the model commitment that has the Pedersen commitments `model_rows`.
///
/// The rows alone would open as different models under different architectures.
pub(crate) fn hash_model_rows(
    bank_id: u32,
    architecture: &Architecture,
    schema_digest: &[u8; 32],
    model_rows: &[CompressedRistretto],
) -> [u8; 32] {
    let mut hasher = Sha256::new_with_prefix(b"zkpot/commitment/v1");
    hasher.update(encode_value(&(bank_id, architecture, schema_digest)));
    model_rows.iter().for_each(|row| hasher.update(row.as_bytes()));
    hasher.finalize().into()
}

/// Returns the Borsh encoding of `value`.
pub(crate) fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("integers and short vectors have a Borsh encoding")
}
