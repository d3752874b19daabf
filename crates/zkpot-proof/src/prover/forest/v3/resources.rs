//! Upper bounds on the memory and the time of a proof of version 3, from the forest's public shape.
//!
//! The example `check_prover_bounds` compares both with the costliest forests, and
//! `journal/submission-time.md` has its results.

use std::time::Duration;

use zkpot_model::CODE_COUNT;
use zkpot_simd::{Backend, FieldVector};

use super::witness::CacheLimits;
use crate::forest::code_bitmaps::BLOCK_LENGTH;
use crate::forest::layout::ForestLayout;
use crate::prover::forest::memory::ModelMemory;

/// The bytes of a tree's compact form, leaf table and sample counts.
const BYTES_PER_TREE: usize = 4096;
/// A branch of the current level, with its sums.
const BYTES_PER_BRANCH: usize = 640;
/// The histograms, products and matrix of a task.
const BYTES_PER_THREAD: usize = 12 << 20;
/// A list with a larger share of the rows is a bitmap.
const MAX_BITMAPS_PER_TREE: usize = 16;

/// The bound on the time is this many times that of the slowest forests on a busy Zen 5.
const TIME_MARGIN: f64 = 2.0;

fn count_rank_bytes(layout: &ForestLayout) -> usize {
    (layout.leaf_bits << layout.tree_bits) * layout.sample_count.next_multiple_of(BLOCK_LENGTH) / 8
}

/// Returns the bytes of the witness and of the largest step, on the current rayon pool.
pub(crate) fn estimate_memory(layout: &ForestLayout) -> u64 {
    let ForestLayout { depth, feature_count, .. } = *layout;
    let (tree_count, thread_count) = (1 << layout.tree_bits, rayon::current_num_threads());
    let (row_count, limits) =
        (layout.sample_count.next_multiple_of(BLOCK_LENGTH), CacheLimits::DEFAULT);
    let (model, element_bytes) = (ModelMemory::new(layout), FieldVector::BYTES_PER_ELEMENT);
    let witness_bytes = model.witness_bytes
        + tree_count * BYTES_PER_TREE
        + row_count * (2 * feature_count + 4 * (depth + 1))
        + count_rank_bytes(layout).min(limits.rank_bytes);

    let branch_count = tree_count << (layout.leaf_bits - 1);
    let bitmap_count = branch_count.min(tree_count * MAX_BITMAPS_PER_TREE);
    let list_bytes =
        (bitmap_count * BLOCK_LENGTH / 8 + 4 * branch_count) * (row_count / BLOCK_LENGTH);
    // The factors, the stored lookups, and the row weights in two forms.
    let row_table_count = depth + feature_count.min(8) + 2;
    let level_bytes = row_table_count * row_count * element_bytes
        + list_bytes.min(2 * limits.list_bytes)
        + branch_count * BYTES_PER_BRANCH
        + thread_count * (BYTES_PER_THREAD + list_bytes / (row_count / BLOCK_LENGTH));
    let step_bytes = [
        level_bytes,
        (2 * feature_count + depth + 4 * thread_count) * CODE_COUNT * element_bytes
            + row_count * element_bytes,
        6 * (element_bytes << layout.benchmark_bits),
        model.step_bytes,
    ];
    (witness_bytes + step_bytes.into_iter().fold(0, usize::max)) as u64
}

/// Returns a bound on the CPU time for every forest of the layout's shape, on the selected backend.
pub(crate) fn bound_cpu_time(layout: &ForestLayout) -> Duration {
    let [trees, leaves, slots] =
        [layout.tree_bits, layout.leaf_bits, layout.slot_bits].map(|bits| f64::from(1 << bits));
    let [rows, features, depth] =
        [layout.sample_count, layout.feature_count, layout.depth].map(|count| count as f64);
    let cells = rows * features;
    // A level lists a row once per tree. It takes two branches, because one lists at most half of the rows.
    let listed_rows = rows * trees * (depth - 1.0).min(leaves / 2.0);
    // All branches of the widest level can share all slots.
    let terms = trees * leaves / 2.0 * slots;
    let rank_share =
        (CacheLimits::DEFAULT.rank_bytes as f64 / count_rank_bytes(layout) as f64).min(1.0);
    // Each of the five passes of each level runs the trees whose ranks are not stored.
    let run_count = 1.0 + (1.0 - rank_share) * 5.0 * depth;

    // A count of operations, and the nanoseconds of one with AVX-512, with AVX2 and without vectors.
    let costs = [
        (1.0, [3e8, 8e8, 2e9]),
        (rows, [1500.0, 4500.0, 12_000.0]),
        (rows * depth * depth, [3.0, 16.0, 35.0]),
        (features, [1e7, 3e7, 6e7]),
        (features * depth, [4e4, 1.5e5, 5e5]),
        (cells, [90.0, 350.0, 800.0]),
        (cells * depth, [2.5, 11.0, 25.0]),
        (cells * depth.min(leaves - 1.0), [18.0, 60.0, 130.0]),
        (listed_rows, [if features > 64.0 { 18.0 } else { 14.0 }, 22.0, 35.0]),
        (run_count * rows * (trees * (leaves + slots) + terms / 32.0), [0.15, 0.2, 0.4]),
        (terms, [3000.0, 4000.0, 5000.0]),
        (trees * (leaves + slots), [4e4, 5e4, 7e4]),
        (trees * leaves * depth * depth, [3.0, 16.0, 35.0]),
    ];
    let backend = match Backend::select().get_lane_count() {
        8 => 0,
        4 => 1,
        _ => 2,
    };
    let nanoseconds: f64 = costs.iter().map(|(count, times)| count * times[backend]).sum();
    Duration::from_secs_f64(TIME_MARGIN * nanoseconds / 1e9)
}
