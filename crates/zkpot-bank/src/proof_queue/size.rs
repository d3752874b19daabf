//! The time and the memory of a proof.

use zkpot_model::{Benchmark, Model, ProofVersion};
use zkpot_proof::{ProofEstimate, estimate_proof};

/// The stacks and small tables that the prover's estimate leaves out.
const FIXED_BYTES: u64 = 64 << 20;

/// What the queue knows about a proof before it starts.
#[derive(Clone, Copy)]
pub(crate) struct ProofSize {
    /// Only its `max_cpu_time` is public, so nothing else may decide the order or the delay of proofs.
    pub estimate: ProofEstimate,
    pub row_count: usize,
    /// Whether the proof's time depends on a secret.
    pub is_forest: bool,
}

impl ProofSize {
    pub fn new(model: &Model, benchmark: &Benchmark, version: ProofVersion) -> Self {
        Self {
            estimate: estimate_proof(model, benchmark, version),
            row_count: benchmark.get_row_count(),
            is_forest: matches!(model, Model::Forest(_)),
        }
    }

    /// Returns the bytes that must be available to the prover.
    pub fn get_required_bytes(&self) -> u64 {
        // The estimate counts live allocations. A quarter more covers its error and the allocator's overhead.
        self.estimate.memory_bytes / 4 * 5 + FIXED_BYTES
    }
}
