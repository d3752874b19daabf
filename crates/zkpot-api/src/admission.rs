//! The requests that write.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;
use utoipa::ToSchema;
use zkpot_ledger::{
    Batch, BatchAck, BatchReceipt, BenchmarkDigest, ChainError, ChainId, Committee,
    ConfigurationChain, Digest, Domain, Header, InclusionProof, Receipt, Signature, ValidatorIndex,
    compute_hash,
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
    /// Like `Receipt`, for a member of a batch.
    BatchReceipt(Box<BatchReceipt>),
}

impl AdmissionProof {
    /// Returns the receipt of the member with `header`, or `None` if fewer than a quorum of `acks` include
    /// it. It checks no signature.
    pub fn assemble(
        committee: &Committee,
        batch: &Batch,
        header: &Header,
        acks: impl IntoIterator<Item = BatchAck>,
    ) -> Option<Self> {
        let receipt = BatchReceipt::assemble(committee, batch, header, acks)?;
        Some(match batch.is_single() {
            true => Self::Receipt(receipt.into_single().into()),
            false => Self::BatchReceipt(receipt.into()),
        })
    }

    /// Returns the header of the transaction.
    pub fn get_header(&self) -> &Header {
        match self {
            Self::Receipt(receipt) => &receipt.header,
            Self::Inclusion(proof) => &proof.entry.header,
            Self::BatchReceipt(receipt) => &receipt.header,
        }
    }

    /// Returns the index of each signer in the round's committee.
    pub fn list_signers(&self) -> Vec<ValidatorIndex> {
        let signatures = match self {
            Self::Receipt(receipt) => &receipt.certificate.signatures,
            Self::Inclusion(proof) => &proof.final_header.certificate.signatures,
            Self::BatchReceipt(receipt) => {
                return receipt.acks.iter().map(|ack| ack.signer.into()).collect();
            }
        };
        signatures.iter().map(|signature| signature.signer).collect()
    }

    /// Checks a quorum's signatures, and returns the header that they show to be saved.
    pub fn verify(&self, chain: &ConfigurationChain) -> Result<&Header, ChainError> {
        match self {
            Self::Receipt(receipt) => drop(chain.verify_receipt(Receipt::clone(receipt))?),
            Self::Inclusion(proof) => drop(chain.verify_inclusion(InclusionProof::clone(proof))?),
            Self::BatchReceipt(receipt) => chain.verify_batch_receipt(receipt)?,
        }
        Ok(self.get_header())
    }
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
