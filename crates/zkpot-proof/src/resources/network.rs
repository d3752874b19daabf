//! The operations and the memory of a network's prover, which follow from its public architecture.

use zkpot_model::Architecture;

use super::Term;
use crate::benchmark_table::InputCache;
use crate::format::ProofFormat;
use crate::layout::Layout;
use crate::prover::witness::BLOCK_LENGTH;

/// The digits of 16 lanes, their field element of five limbs, and a share of a gate's table.
const BYTES_PER_SAMPLE: usize = 60;
/// The tables that all planes share.
const BYTES_PER_ROW: usize = 200;
/// Each thread evaluates a block of rows, whose inputs it holds as `i32` and as `i64`.
const BYTES_PER_BLOCK_INPUT: usize = 12;

/// Returns the operations of a proof. `experiments/proof-estimate` fits their prices.
pub(super) fn list_terms(layout: &Layout) -> Vec<Term> {
    let rows = layout.sample_count as f64;
    let shapes = layout.layers.iter().map(|layer| &layer.shape);
    let weight_count: usize =
        shapes.clone().map(|shape| shape.input_count * shape.output_count).sum();
    let limb_count = 1 + usize::from(layout.input_options.is_wide);
    vec![
        (1.0, [5.2e6, 5.5e5]),
        ((1 << layout.column_bits) as f64, [600.0, 190.0]),
        (layout.plane_count as f64, [0.0, 1500.0]),
        (rows, [14.0, 0.0]),
        (rows * (layout.plane_count - layout.model_plane_count) as f64, [35.0, 5.7]),
        (rows * (layout.layers[0].shape.input_count * limb_count) as f64, [0.0, 0.35]),
        (rows * (weight_count * limb_count) as f64, [0.011, 0.013]),
    ]
}

pub(super) fn estimate_memory(
    layout: &Layout,
    architecture: &Architecture,
    format: ProofFormat,
) -> usize {
    let (row_count, value_plane_count) =
        (layout.sample_count, layout.plane_count - layout.model_plane_count);
    let input_bytes =
        if format.has_table { InputCache::bound_bytes(architecture, row_count) } else { 0 };
    let block_row_count = row_count.min(rayon::current_num_threads() * BLOCK_LENGTH);
    let block_bytes = block_row_count * layout.layers[0].shape.input_count * BYTES_PER_BLOCK_INPUT;
    row_count * (value_plane_count * BYTES_PER_SAMPLE + BYTES_PER_ROW) + input_bytes + block_bytes
}
