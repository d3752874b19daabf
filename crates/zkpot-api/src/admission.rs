//! The requests that write.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;
use utoipa::ToSchema;
use zkpot_ledger::{
    BenchmarkDigest, ChainId, Digest, Domain, InclusionProof, Receipt, Signature, compute_hash,
};

/// The evidence that a transaction is saved.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AdmissionProof {
    /// The round's record will contain it.
    Receipt(Box<Receipt>),
    /// The round's record is final and contains it.
    Inclusion(Box<InclusionProof>),
}

/// The curator's authorization to publish a holdout benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct BenchmarkRelease {
    /// The curator's signature on [`BenchmarkRelease::compute_digest`]. A public benchmark needs
    /// none.
    pub signature: Option<Signature>,
}

impl BenchmarkRelease {
    /// Returns the digest that the curator signs.
    pub fn compute_digest(chain_id: ChainId, benchmark_digest: BenchmarkDigest) -> Digest {
        compute_hash(Domain::BenchmarkRelease, &(chain_id, benchmark_digest))
    }
}
