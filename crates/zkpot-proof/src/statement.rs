//! The public inputs of a proof.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zkpot_model::{Architecture, ConfusionMatrix};

/// The ledger, round and bank for which a proof is valid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ProofContext {
    /// The hash of the ledger's genesis.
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
