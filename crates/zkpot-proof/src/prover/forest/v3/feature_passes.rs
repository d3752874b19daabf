//! The passes of a level that bind the bits of the feature's index, at most three at a time. Each sums,
//! over each term's rows, the weighted lookups of the features that differ from the term's in one digit.

use std::iter::once;
use std::ops::Range;

use rayon::prelude::*;
use zkpot_simd::{Addend, AddendSum, Backend, FieldVector, LookupSum, MAX_LOOKUP_COUNT};

use super::level_messages::LevelMessages;
use super::row_lists::BLOCK_LENGTH;
use super::terms::{LevelTerms, Term, TermRun, add_multiple};
use crate::field::{Field, compute_inner_product};
use crate::forest::layout::CODE_BITS;
use crate::prover::cancellation::check_cancellation;
use crate::prover::channel::Channel;
use crate::prover::forest::rounds::add_polynomials;

const BLOCKS_PER_TASK: usize = 65536 / BLOCK_LENGTH;
/// Below this many listed rows per row, unreduced products for each listed row are faster than reduced
/// ones for each row. The second limit is for groups of several features, whose lookups cost more.
const MAX_SPARSE_DENSITIES: [f64; 2] = [3.0, 1.0];

/// For each group of features that differ only in bound bits, the sum of their lookups.
#[derive(Clone, Copy)]
pub(super) enum GroupLookups<'a> {
    Computed(&'a [LookupSum<'a>]),
    Stored(&'a [FieldVector]),
}

/// Binds the next `width` bits of the feature's index, at most 3.
pub(super) fn run_feature_pass(
    level_terms: &mut LevelTerms,
    weights: &FieldVector,
    lookups: GroupLookups,
    width: usize,
    messages: &mut LevelMessages,
    channel: &mut dyn Channel,
) {
    let (shift, length) = (messages.point.len() - CODE_BITS, 1 << width);
    let get_digit = |term: &Term| usize::from(term.predicate.feature_index >> shift) % length;
    let sum_rows = |run: &TermRun| {
        let first_group =
            usize::from(run.terms[0].predicate.feature_index) >> (shift + width) << width;
        let is_sparse = run.estimate_density() < MAX_SPARSE_DENSITIES[shift.min(1)];
        let task = FeatureTask { run, weights, first_group };
        let sum_blocks = |first_block: usize| {
            check_cancellation();
            let blocks = first_block..run.lists.len().min(first_block + BLOCKS_PER_TASK);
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
        let first_blocks = (0..run.lists.len()).into_par_iter().step_by(BLOCKS_PER_TASK);
        first_blocks.map(sum_blocks).reduce(Vec::new, add_polynomials)
    };
    let add_terms = |matrix: &mut [Field], terms: &mut [Term], sums: Vec<Field>| {
        let (totals, sums) = sums.split_at(length);
        for (term, sums) in terms.iter_mut().zip(sums.chunks(length)) {
            term.digit_sums = sums.to_vec();
            if term.is_complement {
                term.digit_sums
                    .iter_mut()
                    .zip(totals)
                    .for_each(|(sum, total)| *sum = *total - *sum);
            }
            add_multiple(&mut matrix[get_digit(term) * length..], term.value, &term.digit_sums);
        }
    };
    let matrix =
        level_terms.sum_matrix(length * length, (shift + width, usize::MAX), sum_rows, add_terms);
    let eq_table = messages.send_matrix(matrix, &[width], channel);
    let row_eq_table = Vec::from_iter(eq_table.iter().rev().copied());
    level_terms.terms.par_iter_mut().for_each(|term| {
        term.value *= eq_table[get_digit(term)];
        term.lookup_sum = compute_inner_product(&term.digit_sums, &row_eq_table);
    });
}

/// The terms of a feature pass whose features differ only in bound bits and in the pass's digit.
///
/// Its methods return a sum of weighted lookups for each value of the digit: first those over all rows
/// if a term lists a complement, and otherwise zeros, then those over each term's listed rows.
struct FeatureTask<'a> {
    run: &'a TermRun<'a>,
    weights: &'a FieldVector,
    first_group: usize,
}

impl FeatureTask<'_> {
    fn iter_lists(&self, block: usize, has_complement: bool) -> impl Iterator<Item = &[u16]> {
        let all_rows = if has_complement { self.run.get_all_rows(block) } else { &[] };
        once(all_rows).chain(self.run.lists[block].iter_rows(self.run.first_term))
    }

    fn sum_blocks<const LENGTH: usize>(
        &self,
        lookups: GroupLookups,
        blocks: Range<usize>,
    ) -> Vec<Field> {
        let mut sums = vec![[AddendSum::default(); LENGTH]; 1 + self.run.terms.len()];
        let (backend, has_complement) = (Backend::select(), self.run.has_complement());
        #[allow(clippy::useless_vec, reason = "up to 512 KiB must not be on the stack")]
        let mut products = vec![[Addend::default(); LENGTH]; BLOCK_LENGTH];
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
            AddendSum::add_listed_rows(
                backend,
                &mut sums,
                self.iter_lists(block, has_complement),
                products,
            );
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
        let (has_complement, list_count) = (self.run.has_complement(), 1 + self.run.terms.len());
        let blocks =
            blocks.map(|block| (block * BLOCK_LENGTH, self.iter_lists(block, has_complement)));
        let sums: Vec<[Field; MAX_LOOKUP_COUNT]> =
            self.weights.sum_listed_lookups::<BLOCK_LENGTH>(lookups, list_count, blocks);
        sums.iter().flat_map(|sums| &sums[..length]).copied().collect()
    }
}
