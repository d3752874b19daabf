//! The public size of a proof, and the time and memory that follow from it.

use std::time::Duration;

use zkpot_model::{ModelShape, ProofVersion};
use zkpot_proof::{bound_forest_proving_time, estimate_prover_memory};

/// The stacks and small tables that the prover's estimate leaves out.
const FIXED_BYTES: u64 = 64 << 20;
/// The three terms of the bound on a network's CPU time. `journal/processor-agent.md` has the measurements.
const NETWORK_FIXED_TIME: Duration = Duration::from_millis(200);
const NETWORK_NANOSECONDS_PER_BYTE: u64 = 120;
const NETWORK_NANOSECONDS_PER_PRODUCT: u64 = 1;

/// The public values from which the bounds on a proof follow.
#[derive(Clone)]
pub(crate) struct ProofSize {
    pub shape: ModelShape,
    pub row_count: usize,
    pub version: ProofVersion,
}

impl ProofSize {
    /// Returns whether the proof's time depends on a secret.
    pub fn is_forest(&self) -> bool {
        matches!(self.shape, ModelShape::Forest(_))
    }

    /// Returns a bound on the CPU time for every model of this shape.
    pub fn bound_cpu_time(&self) -> Duration {
        match &self.shape {
            ModelShape::Forest(shape) => {
                bound_forest_proving_time(shape, self.row_count, self.version)
            }
            ModelShape::Network(architecture) => {
                let layers = architecture.get_layer_shapes().into_iter();
                let weight_count: usize = layers.map(|l| l.input_count * l.output_count).sum();
                let bytes = estimate_prover_memory(&self.shape, self.row_count, self.version);
                let product_count = (weight_count * self.row_count) as u64;
                NETWORK_FIXED_TIME
                    + Duration::from_nanos(bytes * NETWORK_NANOSECONDS_PER_BYTE)
                    + Duration::from_nanos(product_count * NETWORK_NANOSECONDS_PER_PRODUCT)
            }
        }
    }

    /// Returns the bytes that the prover needs.
    pub fn estimate_memory(&self) -> u64 {
        // The estimate counts live allocations. A quarter more covers the allocator's overhead.
        estimate_prover_memory(&self.shape, self.row_count, self.version) / 4 * 5 + FIXED_BYTES
    }
}
