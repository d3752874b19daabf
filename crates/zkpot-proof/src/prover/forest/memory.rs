//! An upper estimate of the memory that the prover of a forest holds in version 2, and the part of it
//! that version 3 shares.

use zkpot_model::CODE_COUNT;
use zkpot_simd::FieldVector;

use super::level_rounds::MAX_CACHE_BYTES;
use super::tree::SlotTerm;
use crate::forest::layout::{CODE_BITS, ForestLayout};
use crate::layout::LANE_BITS;
use crate::matrix::MatrixLayout;

/// A leaf or a slot, with its nodes.
const BYTES_PER_NODE: usize = 256;
/// A sample of the digit table has a value and a weight, each in two forms.
const BYTES_PER_DIGIT_SAMPLE: usize = 160;

/// The bytes of the model and of the digit table.
pub(super) struct ModelMemory {
    pub witness_bytes: usize,
    /// The most that the leaf, slot or digit sumcheck adds.
    pub step_bytes: usize,
}

impl ModelMemory {
    pub fn new(layout: &ForestLayout) -> Self {
        let ForestLayout { tree_bits, depth, sample_count, .. } = *layout;
        let (leaf_count, slot_count) =
            (1 << (layout.leaf_bits + tree_bits), 1 << (layout.slot_bits + tree_bits));
        let table_sample_count =
            sample_count + (layout.count_model_rows() << (layout.get_column_bits() - LANE_BITS));
        // A leaf's path has a node for each level. It and a branch can each have a term for each slot. A
        // vector can have twice the capacity that it uses.
        let path_bytes = 16 * depth + 3 * size_of::<SlotTerm>() * layout.get_slot_count();
        let step_bytes = [
            (depth + 2) * leaf_count * 2 * FieldVector::BYTES_PER_ELEMENT,
            (layout.count_slot_inputs() + 1) * slot_count * 48,
            table_sample_count * BYTES_PER_DIGIT_SAMPLE,
        ];
        Self {
            witness_bytes: (leaf_count + slot_count) * BYTES_PER_NODE
                + leaf_count * path_bytes
                + table_sample_count * 32,
            step_bytes: step_bytes.into_iter().fold(0, usize::max),
        }
    }
}

/// Returns the bytes of the witness and of the largest step, on the current rayon pool.
pub(crate) fn estimate_memory(layout: &ForestLayout) -> u64 {
    let ForestLayout { tree_bits, depth, feature_count, sample_count, .. } = *layout;
    let (model, element_bytes) = (ModelMemory::new(layout), FieldVector::BYTES_PER_ELEMENT);
    let slot_count = 1 << (layout.slot_bits + tree_bits);
    let witness_bytes = model.witness_bytes
        + sample_count * (slot_count / 8 + 4 * feature_count + 2 * element_bytes);

    let row_table_bytes = element_bytes * sample_count;
    let cache_bytes = if depth > 8 { MAX_CACHE_BYTES.min(row_table_bytes << tree_bits) } else { 0 };
    let step_bytes = [
        cache_bytes + rayon::current_num_threads() * row_table_bytes,
        (depth.max(CODE_BITS) + 1) * (element_bytes << layout.benchmark_bits),
        2 * feature_count * CODE_COUNT * element_bytes,
        model.step_bytes,
    ];
    (witness_bytes + step_bytes.into_iter().fold(0, usize::max)) as u64
}
