//! The messages that differ between the versions of the proof. Section 2.3 of the specification.

use crate::statement::ProofVersion;

/// The parameters of one version.
#[derive(Clone, Copy)]
pub(crate) struct ProofFormat {
    /// The number of folding rounds that follow the hint.
    pub hint_bits: usize,
    /// With up to this many features, the prover sends their sums, which are cheaper to check than
    /// to compute. More sums would make a proof longer than one of version 1. An architecture
    /// beyond format 1 has no such limit.
    pub max_feature_sum_count: usize,
}

impl ProofFormat {
    pub const fn new(version: ProofVersion) -> Self {
        match version {
            ProofVersion::V1 => Self { hint_bits: 7, max_feature_sum_count: 0 },
            ProofVersion::V2 => Self { hint_bits: 6, max_feature_sum_count: 64 },
        }
    }

    /// Returns the number of folded generators that the prover sends.
    pub const fn get_hint_length(self) -> usize {
        1 << self.hint_bits
    }

    /// Returns the number of elements from `T1` to the end of a proof.
    pub const fn count_opening_elements(self, column_bits: usize) -> usize {
        2 + 2 * column_bits + self.get_hint_length() + 3
    }
}
