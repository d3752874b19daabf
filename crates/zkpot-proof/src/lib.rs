//! A zero-knowledge proof that a committed model has a stated confusion matrix on a benchmark.

mod statement;

pub use statement::{ProofContext, Statement};

/// An upper bound on the length in bytes of a proof, for any architecture and benchmark.
pub const MAX_PROOF_LENGTH: usize = 1 << 20;
