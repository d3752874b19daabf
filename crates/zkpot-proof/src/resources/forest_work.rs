//! The amounts of work in a forest's proof that its public shape does not determine.

use rayon::prelude::*;
use zkpot_model::{Benchmark, Forest, Node, Tree, to_code};

use crate::forest::code_bitmaps::BLOCK_LENGTH;
use crate::forest::layout::ForestLayout;
use crate::prover::forest::v3::witness::CacheLimits;
use crate::prover::forest::v3::{BlockLists, MAX_SPARSE_DENSITIES, MAX_SPARSE_DENSITY};

const MAX_SAMPLE_ROW_COUNT: usize = 1024;
/// A list with a larger share of the rows is a bitmap.
const MAX_BITMAPS_PER_TREE: f64 = 16.0;

/// Totals over all trees and levels. A density is a number of operations for each benchmark row.
#[derive(Clone, Debug, Default)]
pub(super) struct ForestWork {
    pub tree_count: f64,
    pub branch_count: f64,
    pub slot_count: f64,
    /// The predicates of all branches.
    pub term_count: f64,
    /// The nodes and the predicates on the paths of all leaves.
    pub path_length: f64,
    pub rank_bit_count: f64,
    /// The levels that have a branch.
    pub level_count: f64,
    /// The branches, each as often as its lists are built.
    pub list_build_count: f64,
    pub max_level_branch_count: f64,
    pub max_level_list_bytes: f64,
    /// The additions to buckets in a pass over the codes.
    pub listed_density: f64,
    /// The multiplications in the pass over the high bits of the codes.
    pub code_product_density: f64,
    /// For the first pass over the features and for the middle ones, the lookups that all rows share.
    pub dense_lookup_densities: [f64; 2],
    /// Likewise, the lookups of listed rows.
    pub sparse_lookup_densities: [f64; 2],
}

/// A branch, with the share of the rows that reach it.
struct SampledBranch {
    level: usize,
    feature: usize,
    share: f64,
}

impl SampledBranch {
    fn get_listed_share(&self) -> f64 {
        self.share.min(1.0 - self.share)
    }
}

impl ForestWork {
    /// Counts the work for `forest`, whose rows' paths it takes from a sample of `benchmark`.
    pub fn measure(layout: &ForestLayout, forest: &Forest, benchmark: &Benchmark) -> Self {
        let rows =
            benchmark.iter_rows().step_by(layout.sample_count.div_ceil(MAX_SAMPLE_ROW_COUNT));
        let rows = Vec::from_iter(rows);
        let read_column = |feature| Vec::from_iter(rows.iter().map(|row| to_code(row[feature])));
        let columns = Vec::from_iter((0..layout.feature_count).map(read_column));
        let (mut work, mut levels) =
            (Self::default(), Vec::from_iter((0..layout.depth).map(|_| Vec::new())));
        let trees: Vec<_> =
            forest.get_trees().par_iter().map(|tree| sample_tree(tree, &columns)).collect();
        for (tree, (branches, [slot_count, term_count, path_length])) in
            forest.get_trees().iter().zip(trees)
        {
            work.tree_count += 1.0;
            work.branch_count += branches.len() as f64;
            work.slot_count += slot_count as f64;
            work.term_count += term_count as f64;
            work.path_length += path_length as f64;
            work.rank_bit_count += f64::from(tree.get_leaf_count().next_power_of_two().ilog2());
            branches.into_iter().for_each(|branch| levels[branch.level].push(branch));
        }
        for branches in levels.iter_mut().filter(|branches| !branches.is_empty()) {
            work.add_level(layout, branches);
        }
        work
    }

    fn add_level(&mut self, layout: &ForestLayout, branches: &mut [SampledBranch]) {
        let estimate_bytes = |branch: &SampledBranch| {
            BlockLists::estimate_bytes(branch.get_listed_share(), layout.sample_count)
        };
        let list_bytes: usize = branches.iter().map(estimate_bytes).sum();
        let batch_count = list_bytes.div_ceil(CacheLimits::DEFAULT.list_bytes);
        self.level_count += 1.0;
        self.max_level_branch_count = self.max_level_branch_count.max(branches.len() as f64);
        self.max_level_list_bytes = self.max_level_list_bytes.max(list_bytes as f64);
        self.list_build_count += branches.len() as f64 * count_builds(layout, list_bytes as f64);
        for batch in branches.chunks_mut(branches.len().div_ceil(batch_count)) {
            batch.sort_unstable_by_key(|branch| branch.feature);
            // Each is the first feature of a run, and how many of its lists have a row.
            let list_runs = |bits: usize| {
                let runs = batch.chunk_by(move |a, b| a.feature >> bits == b.feature >> bits);
                runs.map(move |run| {
                    let has_complement = run.iter().any(|branch| branch.share > 0.5);
                    let shares = run.iter().map(SampledBranch::get_listed_share);
                    (
                        run[0].feature >> bits << bits,
                        shares.sum::<f64>() + f64::from(has_complement),
                    )
                })
            };
            for (_, density) in list_runs(0) {
                self.listed_density += density;
                self.code_product_density +=
                    if density < MAX_SPARSE_DENSITY { density } else { 1.0 };
            }
            let (widths, mut bits) = (layout.list_feature_widths(), 0);
            for (index, width) in widths.iter().take(widths.len().saturating_sub(1)).enumerate() {
                let kind = index.min(1);
                bits += width;
                for (first_feature, density) in list_runs(bits) {
                    let column_count = (layout.feature_count - first_feature).min(1 << bits) as f64;
                    if density < MAX_SPARSE_DENSITIES[kind] {
                        self.sparse_lookup_densities[kind] += density * column_count;
                    } else {
                        self.dense_lookup_densities[kind] += column_count;
                    }
                }
            }
        }
    }

    /// Returns the most work of any forest of the layout's shape, on any rows.
    pub fn bound(layout: &ForestLayout) -> Self {
        let [trees, leaves, slots] =
            [layout.tree_bits, layout.leaf_bits, layout.slot_bits].map(|bits| f64::from(1 << bits));
        let (features, block_count) =
            (layout.feature_count as f64, layout.sample_count.div_ceil(BLOCK_LENGTH) as f64);
        let level_count = (layout.depth as f64).min(leaves - 1.0).min(slots);
        // A level lists a row once per tree. It takes two branches, because one lists at most half of the rows.
        let listed_density = trees * (level_count - 1.0).min(leaves / 2.0);
        let level_branch_count = trees * leaves / 2.0;
        let bitmap_count = level_branch_count.min(trees * MAX_BITMAPS_PER_TREE);
        let list_bytes =
            (bitmap_count * (BLOCK_LENGTH / 8) as f64 + 4.0 * level_branch_count) * block_count;
        let batch_count = (list_bytes / CacheLimits::DEFAULT.list_bytes as f64).ceil();
        // Each batch of each level can read every column, if it has enough branches.
        let count_columns = |group_length: f64| {
            (features * level_count * batch_count).min(trees * leaves * group_length)
        };
        let pass_count = layout.list_feature_widths().len() as f64;
        // In the first pass over the features, a run costs the most just below the density of shared lookups.
        let listed_density = listed_density + features.min(trees) * level_count;
        let first_density =
            (MAX_SPARSE_DENSITIES[0] * count_columns(8.0)).min(8.0 * listed_density);
        Self {
            tree_count: trees,
            branch_count: trees * leaves,
            slot_count: trees * slots,
            // All branches of the widest level can share all slots.
            term_count: level_branch_count * slots,
            path_length: trees * leaves * (level_count + slots),
            rank_bit_count: trees * layout.leaf_bits as f64,
            level_count,
            list_build_count: trees * leaves * count_builds(layout, list_bytes),
            max_level_branch_count: level_branch_count,
            max_level_list_bytes: list_bytes,
            listed_density,
            code_product_density: count_columns(1.0),
            dense_lookup_densities: [0.0, count_columns(64.0) * (pass_count - 2.0).max(0.0)],
            sparse_lookup_densities: [first_density * f64::from(pass_count > 1.0), 0.0],
        }
    }
}

/// Returns how often a level with `list_bytes` builds a list, on average. Each pass builds all batches
/// but the first.
fn count_builds(layout: &ForestLayout, list_bytes: f64) -> f64 {
    let first_share = (CacheLimits::DEFAULT.list_bytes as f64 / list_bytes).min(1.0);
    first_share + (1.0 - first_share) * (2 + layout.list_feature_widths().len().max(1)) as f64
}

/// Returns the branches of `tree`, and the numbers of its slots, its terms and its paths' entries.
fn sample_tree(tree: &Tree, columns: &[Vec<u16>]) -> (Vec<SampledBranch>, [usize; 3]) {
    let (mut branches, mut term_count, mut path_length) = (Vec::new(), 0, 0);
    let (row_count, mut rows) = (columns[0].len(), Vec::from_iter(0..columns[0].len()));
    let mut pending = vec![(0, 0, 1, &mut rows[..])];
    while let Some((index, level, length, rows)) = pending.pop() {
        let Node::Branch { split, left, right } = &tree.get_nodes()[index as usize] else {
            path_length += length;
            continue;
        };
        let (feature, count) = (usize::from(split.feature_index), split.list_predicates().len());
        branches.push(SampledBranch {
            level,
            feature,
            share: rows.len() as f64 / row_count as f64,
        });
        term_count += count;
        let mut left_count = 0;
        for position in 0..rows.len() {
            let is_left = split.is_left(columns[feature][rows[position]]);
            rows.swap(position, left_count);
            left_count += usize::from(is_left);
        }
        let (left_rows, right_rows) = rows.split_at_mut(left_count);
        let children = [(*left, left_rows), (*right, right_rows)];
        pending.extend(children.map(|(child, rows)| (child, level + 1, length + 1 + count, rows)));
    }
    (branches, [tree.list_slots().len(), term_count, path_length])
}

#[cfg(test)]
mod tests {
    use zkpot_model::{Model, ProofVersion};

    use super::super::forest::list_terms;
    use super::*;
    use crate::format::ProofFormat;
    use crate::testing::{generate_code_benchmark, generate_forest};

    fn measure_work(feature_count: usize, dimensions: &str) -> (ForestLayout, ForestWork) {
        let benchmark = generate_code_benchmark(3000, feature_count, 1);
        let model = generate_forest(benchmark.get_schema(), dimensions.parse().unwrap(), 2);
        let Model::Forest(forest) = &model.model else { unreachable!("the model is a forest") };
        let layout = ForestLayout::new(forest.get_shape(), 3000)
            .select_format(ProofFormat::new(ProofVersion::V3));
        let work = ForestWork::measure(&layout, forest, &benchmark);
        (layout, work)
    }

    #[test]
    fn counts_follow_the_trees_and_not_their_class() {
        let (_, work) = measure_work(5, "3x8d3o");
        let counts = [work.tree_count, work.branch_count, work.slot_count, work.level_count];
        assert_eq!(counts, [3.0, 21.0, 9.0, 3.0]);
        assert_eq!([work.rank_bit_count, work.path_length], [9.0, 24.0 * 7.0]);
    }

    #[test]
    fn no_forest_costs_more_than_the_bound_of_its_shape() {
        for feature_count in [1, 30, 600] {
            for dimensions in
                ["1x2d1", "16x16d8", "128x32d31", "60x40d9m", "64x256d8o", "16x256d200"]
            {
                let (layout, work) = measure_work(feature_count, dimensions);
                // The nanoseconds of the basic operations with AVX-512, with AVX2 and without vectors.
                for times in [[4.7, 25.0], [17.0, 25.0], [45.0, 25.0]] {
                    let [actual, bound] = [&work, &ForestWork::bound(&layout)].map(|work| {
                        let terms = list_terms(&layout, work).into_iter();
                        terms
                            .map(|(count, prices)| {
                                count * (prices[0] * times[0] + prices[1] * times[1])
                            })
                            .sum::<f64>()
                    });
                    assert!(
                        actual <= bound,
                        "{feature_count} features, {dimensions}: {actual} > {bound}"
                    );
                }
            }
        }
    }
}
