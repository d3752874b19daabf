//! An upper estimate of the memory that the prover of a forest holds.

use zkpot_model::CODE_COUNT;
use zkpot_simd::FieldVector;

use super::level_rounds::MAX_CACHE_BYTES;
use crate::forest::layout::{CODE_BITS, ForestLayout};
use crate::layout::LANE_BITS;
use crate::matrix::MatrixLayout;

/// A leaf or a slot, with its nodes and paths.
const BYTES_PER_NODE: usize = 256;
/// A sample of the digit table has a value and a weight, each in two forms.
const BYTES_PER_DIGIT_SAMPLE: usize = 160;

/// Returns the bytes of the witness and of the largest step, on the current rayon pool.
pub(crate) fn estimate_memory(layout: &ForestLayout) -> u64 {
    let ForestLayout { tree_bits, depth, feature_count, sample_count, .. } = *layout;
    let element_bytes = FieldVector::BYTES_PER_ELEMENT;
    let (leaf_count, slot_count) =
        (1 << (layout.leaf_bits + tree_bits), 1 << (layout.slot_bits + tree_bits));
    let table_sample_count =
        sample_count + (layout.count_model_rows() << (layout.get_column_bits() - LANE_BITS));
    let witness_bytes = (leaf_count + slot_count) * BYTES_PER_NODE
        + leaf_count * depth * 24
        + sample_count * (slot_count / 8 + 4 * feature_count + 2 * element_bytes)
        + table_sample_count * 32;

    let row_table_bytes = element_bytes * sample_count;
    let cache_bytes = if depth > 8 { MAX_CACHE_BYTES.min(row_table_bytes << tree_bits) } else { 0 };
    let step_bytes = [
        cache_bytes + rayon::current_num_threads() * row_table_bytes,
        (depth.max(CODE_BITS) + 1) * (element_bytes << layout.benchmark_bits),
        2 * feature_count * CODE_COUNT * element_bytes,
        (depth + 2) * leaf_count * 2 * element_bytes,
        (layout.count_slot_inputs() + 1) * slot_count * 48,
        table_sample_count * BYTES_PER_DIGIT_SAMPLE,
    ];
    (witness_bytes + step_bytes.into_iter().fold(0, usize::max)) as u64
}
