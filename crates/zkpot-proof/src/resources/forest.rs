//! The operations and the memory of a forest's prover.

use zkpot_model::CODE_COUNT;
use zkpot_simd::FieldVector;

use super::Term;
use super::forest_work::ForestWork;
use crate::forest::code_bitmaps::BLOCK_LENGTH;
use crate::forest::layout::{CODE_BITS, ForestLayout};
use crate::layout::LANE_BITS;
use crate::matrix::MatrixLayout;
use crate::prover::forest::MAX_CACHE_BYTES;
use crate::prover::forest::v3::has_scaled_tables;
use crate::prover::forest::v3::witness::CacheLimits;

const ELEMENT_BYTES: f64 = FieldVector::BYTES_PER_ELEMENT as f64;
/// A tree's compact form, leaf table and sample counts.
const BYTES_PER_TREE: f64 = 4096.0;
/// A branch and a leaf in each form of their tree, with the allocator's headers.
const BYTES_PER_NODE_PAIR: f64 = 380.0;
/// A branch of the current level, with its sums.
const BYTES_PER_BRANCH: f64 = 640.0;
/// The histograms, products and matrix of a task.
const BYTES_PER_THREAD: f64 = (4 << 20) as f64;
/// A sample of the digit table has a value, and a weight in two forms.
const BYTES_PER_DIGIT_SAMPLE: f64 = 114.0;

fn count_table_samples(layout: &ForestLayout) -> f64 {
    (layout.sample_count + (layout.count_model_rows() << (layout.get_column_bits() - LANE_BITS)))
        as f64
}

fn count_rank_bytes(layout: &ForestLayout, work: &ForestWork) -> f64 {
    work.rank_bit_count * layout.sample_count.next_multiple_of(BLOCK_LENGTH) as f64 / 8.0
}

/// Returns the operations of a proof of version 3. `experiments/proof-estimate` fits their prices.
pub(super) fn list_terms(layout: &ForestLayout, work: &ForestWork) -> Vec<Term> {
    let [rows, features, depth] =
        [layout.sample_count, layout.feature_count, layout.depth].map(|count| count as f64);
    let (cells, blocks) = (rows * features, layout.sample_count.div_ceil(BLOCK_LENGTH) as f64);
    let (leaves, pass_count) = (
        f64::from(1 << (layout.tree_bits + layout.leaf_bits)),
        layout.list_feature_widths().len() as f64,
    );
    // Each level runs the trees whose ranks are not stored, as often as it builds their lists.
    let unstored_share =
        (1.0 - CacheLimits::DEFAULT.rank_bytes as f64 / count_rank_bytes(layout, work)).max(0.0);
    let run_count = 1.0
        + unstored_share * work.level_count * work.list_build_count / work.branch_count.max(1.0);
    // Scaled tables leave a lookup about half of its time.
    let lookup_scale = if has_scaled_tables(layout) { 1.0 } else { 2.0 };
    // The code tables of further levels miss the cache.
    let cached_depth = depth.min(16.0);
    vec![
        (1.0, [3.5e6, 1.8e6]),
        (depth, [2.8e5, 1.5e5]),
        (features * (cached_depth + 32.0), [7900.0, 1700.0]),
        (features * (depth - cached_depth), [3.3e4, 0.0]),
        ((1 << layout.get_column_bits()) as f64, [450.0, 110.0]),
        (layout.get_table_layout().count_rows().next_power_of_two() as f64, [820.0, 83.0]),
        (count_table_samples(layout), [49.0, 10.0]),
        (leaves * depth, [14.0, 3.1]),
        ((leaves + rows) * depth * depth, [0.26, 0.0089]),
        (work.slot_count * (layout.get_slot_degree() as f64).powi(2), [0.98, 3.6]),
        (work.branch_count, [1300.0, 480.0]),
        (work.slot_count, [230.0, 300.0]),
        (work.branch_count * blocks * (2.0 + pass_count), [0.0, 3.5]),
        (work.list_build_count * blocks, [6.7, 3.7]),
        (
            run_count * blocks * (work.branch_count + work.slot_count + work.term_count / 8.0),
            [0.0, 4.2],
        ),
        (rows, [39.0, 17.0]),
        (rows * depth, [20.0, 4.7]),
        (rows * work.tree_count, [0.0, 0.098]),
        (cells, [16.0, 2.1]),
        (cells * depth * lookup_scale, [0.26, 0.062]),
        (rows * work.listed_density, [0.31, 0.32]),
        (rows * work.listed_density * pass_count, [0.23, 0.065]),
        (rows * work.code_product_density, [0.39, 0.17]),
        (rows * work.dense_lookup_densities[0], [0.088, 0.3]),
        (rows * work.sparse_lookup_densities[0], [0.84, 0.0]),
        (rows * work.dense_lookup_densities[1] * lookup_scale, [0.34, 0.13]),
        (rows * work.sparse_lookup_densities[1] * lookup_scale, [0.23, 0.0]),
        ((work.term_count - work.branch_count).max(0.0), [0.0, 120.0]),
    ]
}

/// Returns the bytes of the witness and of the largest step, on the current rayon pool. The opening is a step.
pub(super) fn estimate_memory(
    layout: &ForestLayout,
    work: &ForestWork,
    opening_bytes: usize,
) -> usize {
    let [features, depth, threads] =
        [layout.feature_count, layout.depth, rayon::current_num_threads()]
            .map(|count| count as f64);
    let [leaves, slots] =
        [layout.leaf_bits, layout.slot_bits].map(|bits| f64::from(1 << (layout.tree_bits + bits)));
    let (rows, limits) =
        (layout.sample_count.next_multiple_of(BLOCK_LENGTH) as f64, CacheLimits::DEFAULT);
    let padded_table_bytes = ELEMENT_BYTES * f64::from(1 << layout.benchmark_bits);
    let model_bytes = work.tree_count * BYTES_PER_TREE
        + work.branch_count * BYTES_PER_NODE_PAIR
        + work.path_length * 2.0
        + layout.count_model_digits() as f64
        + count_table_samples(layout) * 16.0;
    let (row_bytes, level_bytes, sample_bytes) = if layout.has_shared_factors {
        let row_bytes = rows * (2.0 * features + 4.0 * (work.level_count + 1.0))
            + count_rank_bytes(layout, work).min(limits.rank_bytes as f64);
        // The factors, the stored lookups, and the row weights in two forms.
        let level_bytes = (depth + features.min(8.0) + 2.0) * rows * ELEMENT_BYTES
            + work.max_level_list_bytes.min(2.0 * limits.list_bytes as f64)
            + work.max_level_branch_count * BYTES_PER_BRANCH
            + threads * (BYTES_PER_THREAD + work.max_level_list_bytes * BLOCK_LENGTH as f64 / rows);
        (row_bytes, level_bytes, 6.0 * padded_table_bytes)
    } else {
        let row_bytes = rows * (work.slot_count / 8.0 + 4.0 * features + 2.0 * ELEMENT_BYTES);
        let tree_bytes = ELEMENT_BYTES * rows * f64::from(1 << layout.tree_bits);
        let cache_bytes =
            if layout.depth > 8 { tree_bytes.min(MAX_CACHE_BYTES as f64) } else { 0.0 };
        let sample_bytes = (depth.max(CODE_BITS as f64) + 1.0) * padded_table_bytes;
        (row_bytes, cache_bytes + threads * ELEMENT_BYTES * rows, sample_bytes)
    };
    let step_bytes = [
        level_bytes,
        sample_bytes,
        opening_bytes as f64,
        ((2.0 * features + depth).max(2.0 * depth) + 4.0 * threads)
            * CODE_COUNT as f64
            * ELEMENT_BYTES
            + rows * ELEMENT_BYTES,
        ((depth + 2.0) * ELEMENT_BYTES + (threads.min(depth) + 1.0) * 32.0) * leaves,
        (layout.count_slot_inputs() + 1) as f64 * slots * 36.0,
        count_table_samples(layout) * BYTES_PER_DIGIT_SAMPLE,
    ];
    (model_bytes + row_bytes + step_bytes.into_iter().fold(0.0, f64::max)) as usize
}
