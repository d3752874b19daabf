//! The passes of a level that bind the bits of the feature's index, at most three at a time. Each sums,
//! over each branch's rows, the weighted lookups of the features that differ from the branch's in one digit.

use std::ops::Range;

use rayon::prelude::*;
use zkpot_simd::{Addend, AddendSum, Backend, FieldVector, LookupSum, RowListBuffer};

use super::branches::{Branch, BranchRun, LevelBranches, RunLimits};
use super::level_messages::LevelMessages;
use crate::constraints::add_scaled;
use crate::field::{Field, compute_inner_product};
use crate::forest::code_bitmaps::BLOCK_LENGTH;
use crate::forest::layout::CODE_BITS;
use crate::prover::channel::Channel;
use crate::prover::forest::rounds::add_polynomials;

const BLOCKS_PER_TASK: usize = 65536 / BLOCK_LENGTH;
/// Below this many listed rows per row, unreduced products for each listed row are faster than reduced
/// ones for each row. The second limit is for groups of several features, whose lookups cost more.
pub(crate) const MAX_SPARSE_DENSITIES: [f64; 2] = [3.0, 1.0];

/// For each group of features that differ only in bound bits, the sum of their lookups.
#[derive(Clone, Copy)]
pub(super) enum GroupLookups<'a> {
    Computed(&'a [LookupSum<'a>]),
    Stored(&'a [FieldVector]),
}

/// Binds the next `width` bits of the feature's index, at most 3.
pub(super) fn run_feature_pass(
    level_branches: &mut LevelBranches,
    weights: &FieldVector,
    lookups: GroupLookups,
    width: usize,
    messages: &mut LevelMessages,
    channel: &mut dyn Channel,
) {
    let (shift, length) = (messages.point.len() - CODE_BITS, 1 << width);
    let get_digit = |branch: &Branch| (branch.feature >> shift) % length;
    let sum_rows = |run: &BranchRun| {
        let first_group = run.branches[0].feature >> (shift + width) << width;
        let is_sparse = run.get_density() < MAX_SPARSE_DENSITIES[shift.min(1)];
        let task = FeatureTask { run, weights, first_group };
        let sum_blocks = |first_block: usize| {
            let blocks = first_block..run.count_blocks().min(first_block + BLOCKS_PER_TASK);
            match (lookups, width) {
                (GroupLookups::Computed(lookups), _) if is_sparse => {
                    task.sum_sparse_blocks(lookups, length, blocks)
                }
                (_, 0) => task.sum_blocks::<1>(lookups, blocks),
                (_, 1) => task.sum_blocks::<2>(lookups, blocks),
                (_, 2) => task.sum_blocks::<4>(lookups, blocks),
                _ => task.sum_blocks::<8>(lookups, blocks),
            }
        };
        let first_blocks = (0..run.count_blocks()).into_par_iter().step_by(BLOCKS_PER_TASK);
        first_blocks.map(sum_blocks).reduce(Vec::new, add_polynomials)
    };
    let add_branches = |matrix: &mut [Field], branches: &mut [Branch], sums: Vec<Field>| {
        let (sums, totals) = sums.split_at(branches.len() * length);
        for (branch, sums) in branches.iter_mut().zip(sums.chunks(length)) {
            branch.digit_sums = sums.to_vec();
            if branch.is_complement {
                branch
                    .digit_sums
                    .iter_mut()
                    .zip(totals)
                    .for_each(|(sum, total)| *sum = *total - *sum);
            }
            add_scaled(
                &mut matrix[get_digit(branch) * length..],
                branch.value,
                branch.digit_sums.iter().copied(),
            );
        }
    };
    let matrix = level_branches.sum_matrix(
        length * length,
        RunLimits { feature_bits: shift + width, max_weight: usize::MAX, weigh_branch: |_| 1 },
        sum_rows,
        add_branches,
    );
    let eq_table = messages.send_matrix(matrix, &[width], channel);
    let row_eq_table = Vec::from_iter(eq_table.iter().rev().copied());
    level_branches.branches.par_iter_mut().for_each(|branch| {
        branch.value *= eq_table[get_digit(branch)];
        branch.lookup_sum = compute_inner_product(&branch.digit_sums, &row_eq_table);
    });
}

/// The branches of a feature pass whose features differ only in bound bits and in the pass's digit.
///
/// Its methods return a sum of weighted lookups for each list of the run and each value of the digit.
struct FeatureTask<'a> {
    run: &'a BranchRun<'a>,
    weights: &'a FieldVector,
    first_group: usize,
}

impl FeatureTask<'_> {
    fn sum_blocks<const LENGTH: usize>(
        &self,
        lookups: GroupLookups,
        blocks: Range<usize>,
    ) -> Vec<Field> {
        let mut sums = vec![[AddendSum::default(); LENGTH]; self.run.count_lists()];
        let backend = Backend::select();
        #[allow(clippy::useless_vec, reason = "up to 512 KiB must not be on the stack")]
        let mut products = vec![[Addend::default(); LENGTH]; BLOCK_LENGTH];
        let mut buffer = RowListBuffer::default();
        for block in blocks {
            for (digit, group) in (self.first_group..).take(LENGTH).enumerate() {
                let (first_row, outputs) = (block * BLOCK_LENGTH, products.as_flattened_mut());
                match lookups {
                    GroupLookups::Computed(lookups) if group < lookups.len() => {
                        self.weights.write_addends(
                            &lookups[group],
                            first_row,
                            outputs,
                            (digit, LENGTH),
                        );
                    }
                    GroupLookups::Stored(lookups) if group < lookups.len() => {
                        self.weights.write_products(
                            &lookups[group],
                            first_row,
                            outputs,
                            (digit, LENGTH),
                        );
                    }
                    _ => {}
                }
            }
            let products: &[_; BLOCK_LENGTH] = products.first_chunk().expect("it has one block");
            self.run.visit_lists(block..block + 1, &mut buffer, |list, _, rows| {
                AddendSum::add_listed_rows(backend, &mut sums[list], rows, products);
            });
        }
        AddendSum::convert_sums(backend, sums.as_flattened())
    }

    fn sum_sparse_blocks(
        &self,
        lookups: &[LookupSum],
        length: usize,
        blocks: Range<usize>,
    ) -> Vec<Field> {
        let lookups = &lookups[self.first_group..lookups.len().min(self.first_group + length)];
        let mut buffer = RowListBuffer::default();
        let sums = self.weights.sum_listed_lookups(
            lookups,
            self.run.count_lists(),
            blocks,
            |block, add_rows| {
                self.run.visit_lists(block..block + 1, &mut buffer, |list, _, rows| {
                    add_rows(list, rows)
                });
            },
        );
        sums.iter().flat_map(|sums| &sums[..length]).copied().collect()
    }
}
