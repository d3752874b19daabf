//! The evidence that a transaction is saved.

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_api::AdmissionProof;
use zkpot_files::FileFormat;
use zkpot_ledger::{ChainError, ConfigurationChain, Header, MAX_HEADER_LENGTH};

/// A receipt file. It holds an inclusion proof if the round was already final at the resend.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredReceipt(pub AdmissionProof);

impl FileFormat for StoredReceipt {
    const NAME: &'static str = "receipt";
    const MAGIC: [u8; 8] = *b"ZKPOTADM";
    const MAX_LENGTH: u64 = 2 * MAX_HEADER_LENGTH as u64;
}

/// Checks a quorum's signatures on `proof`, and returns the header that it shows to be saved.
pub fn verify_admission<'a>(
    chain: &ConfigurationChain,
    proof: &'a AdmissionProof,
) -> Result<&'a Header, ChainError> {
    proof.verify(chain)
}
