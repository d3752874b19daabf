//! The two passes of a level that bind the bits of the code. Each sums the weights of each term's rows
//! in histograms.

use std::ops::Range;

use rayon::prelude::*;
use zkpot_model::CODE_COUNT;
use zkpot_simd::{Addend, AddendSum, Backend, FieldVector, LookupSum, LookupTable};

use super::level_messages::LevelMessages;
use super::row_lists::{ALL_ROWS, BLOCK_LENGTH};
use super::terms::{LevelTerms, Term, TermRun, add_multiple};
use crate::field::{Field, ZERO};
use crate::forest::layout::{CODE_BITS, POSITION_BITS};
use crate::prover::cancellation::check_cancellation;
use crate::prover::channel::Channel;
use crate::prover::forest::bitmaps::iter_set_bits;
use crate::prover::polynomial::build_packed_eq_table;

const TERMS_PER_TASK: usize = 256;
/// A pass adds this many blocks before it moves to the next term's buckets.
const BLOCKS_PER_STEP: usize = 8192 / BLOCK_LENGTH;
/// Below this many listed rows per row, a product for each listed row is faster than one for each row.
const MAX_SPARSE_DENSITY: f64 = 0.8;
const SPARSE_BUFFER_LENGTH: usize = 512;

/// Returns the table of `eq(point, .)`.
pub(super) fn build_lookup_table(point: &[Field]) -> LookupTable {
    LookupTable::new(&build_packed_eq_table(point, 1 << point.len()), 1 << point.len())
}

/// Binds the next bits of the code, in one message for each of `widths`. There must be two passes, of
/// which the first binds the bits of a mask. `addends` are the row `weights` in another form.
pub(super) fn run_code_pass(
    level_terms: &mut LevelTerms,
    columns: &[Vec<u16>],
    (weights, addends): (&FieldVector, &[Addend]),
    widths: &[usize],
    messages: &mut LevelMessages,
    channel: &mut dyn Channel,
) {
    let width = widths.iter().sum();
    let pass = CodePass { shift: messages.point.len(), width };
    let table = (pass.shift > 0).then(|| build_lookup_table(&messages.point));
    let sum_rows = |run: &TermRun| {
        let columns = &columns[run.terms[0].predicate.feature_index.into()..][..1];
        match &table {
            None => pass.sum_buckets(run, &columns[0], RowWeights::Shared(addends)),
            Some(table) if run.estimate_density() < MAX_SPARSE_DENSITY => {
                pass.sum_sparse_buckets(run, &columns[0], addends, table)
            }
            Some(table) => {
                let lookups = LookupSum::new(table, columns, &[1.into()]);
                pass.sum_buckets(run, &columns[0], RowWeights::Products(weights, &lookups))
            }
        }
    };
    let add_terms = |matrix: &mut [Field], terms: &mut [Term], buckets: Vec<AddendSum>| {
        pass.add_steps(matrix, terms, &buckets);
    };
    let mut matrix =
        level_terms.sum_matrix(1 << (2 * width), (0, TERMS_PER_TASK), sum_rows, add_terms);
    // A term's value at a digit is the sum of the steps up to it.
    for index in 1 << width..matrix.len() {
        matrix[index] = matrix[index] + matrix[index - (1 << width)];
    }
    let eq_table = messages.send_matrix(matrix, widths, channel);
    let mut suffix_sums = eq_table.clone();
    for digit in (1..1 << width).rev() {
        suffix_sums[digit - 1] = suffix_sums[digit - 1] + suffix_sums[digit];
    }
    level_terms.terms.par_iter_mut().for_each(|term| {
        let steps = pass.list_steps(term).into_iter();
        term.value = steps.map(|(digit, step)| step * suffix_sums[digit]).sum();
        term.missing *= eq_table[eq_table.len() - 1];
        if pass.is_last() {
            term.value += term.missing;
        }
    });
}

/// A pass that binds the digit of `width` bits from bit `shift` of the code.
///
/// A term has a histogram of the digit for each class of the code's higher bits: equal to those of
/// the predicate's block, below them, above them, and above them with all bits set.
#[derive(Clone, Copy)]
struct CodePass {
    shift: usize,
    width: usize,
}

/// The row weights of a pass over the codes.
#[derive(Clone, Copy)]
enum RowWeights<'a> {
    /// No bit is bound yet, so all features have the same weights.
    Shared(&'a [Addend]),
    Products(&'a FieldVector, &'a LookupSum<'a>),
}

const EQUAL_CLASS: usize = 0;
const BELOW_CLASS: usize = 1;
const ABOVE_CLASS: usize = 2;
const MISSING_CLASS: usize = 3;

impl CodePass {
    fn is_last(self) -> bool {
        self.shift + self.width == CODE_BITS
    }

    fn count_buckets(self) -> usize {
        (if self.is_last() { 1 } else { 4 }) << self.width
    }

    fn get_max_high_part(self) -> usize {
        (CODE_COUNT - 1) >> (self.shift + self.width)
    }

    /// Returns the higher bits and the digit of the first code of the term's block.
    fn split_block(self, term: &Term) -> (usize, usize) {
        let code = usize::from(term.predicate.block_index) << POSITION_BITS >> self.shift;
        (code >> self.width, code % (1 << self.width))
    }

    /// Returns the term on the equal class as a sum of step functions: where each starts, and its height.
    fn list_steps(self, term: &Term) -> Vec<(usize, Field)> {
        let (_, start) = self.split_block(term);
        let mask = if self.shift == 0 { u64::from(term.predicate.mask) } else { 1 };
        let first_value = if mask & 1 == 1 { term.value } else { ZERO };
        let mut steps = vec![(0, term.lower), (start, first_value - term.lower)];
        for bit in iter_set_bits(((mask ^ mask << 1) & !1) as usize) {
            steps.push((start + bit, if mask >> bit & 1 == 1 { term.value } else { -term.value }));
        }
        steps.retain(|(digit, _)| digit >> self.width == 0);
        steps
    }

    fn sum_buckets(self, run: &TermRun, column: &[u16], source: RowWeights) -> Vec<AddendSum> {
        let (bucket_count, length, terms) = (self.count_buckets(), 1 << self.width, &*run.terms);
        let mut buckets = vec![AddendSum::default(); terms.len() * bucket_count];
        let has_complement = run.has_complement();
        let mut totals =
            vec![AddendSum::default(); if has_complement { CODE_COUNT >> self.shift } else { 0 }];
        let mut buffer = Vec::new();
        let (backend, max_high) = (Backend::select(), self.get_max_high_part());
        let list_class_offsets = |term: &Term| {
            let (high, _) = self.split_block(term);
            let mut offsets = [(ABOVE_CLASS * length) as u16; 512];
            offsets[..high].fill((BELOW_CLASS * length) as u16);
            offsets[max_high] = (MISSING_CLASS * length) as u16;
            offsets[high] = (EQUAL_CLASS * length) as u16;
            offsets
        };
        let class_offsets = Vec::from_iter(terms.iter().map(list_class_offsets));
        for (step, lists) in run.lists.chunks(BLOCKS_PER_STEP).enumerate() {
            check_cancellation();
            let (first_row, row_count) =
                (step * BLOCKS_PER_STEP * BLOCK_LENGTH, lists.len() * BLOCK_LENGTH);
            let weights = match source {
                RowWeights::Shared(addends) => &addends[first_row..][..row_count],
                RowWeights::Products(weights, lookups) => {
                    buffer.resize(row_count, Addend::default());
                    weights.write_addends(lookups, first_row, &mut buffer, (0, 1));
                    &buffer
                }
            };
            let codes = &column[first_row..][..row_count];
            let blocks = weights.as_chunks::<BLOCK_LENGTH>().0.iter().zip(codes.as_chunks().0);
            let shift_code = move |code: usize| code >> self.shift;
            for block in blocks.clone().filter(|_| has_complement) {
                AddendSum::add_to_buckets(backend, &mut totals, &ALL_ROWS, block, shift_code);
            }
            let term_buckets = class_offsets.iter().zip(buckets.chunks_mut(bucket_count));
            for (index, (offsets, buckets)) in (run.first_term..).zip(term_buckets) {
                // Only the first pass has classes, so `shift` is 0.
                let classify_code = move |code: usize| {
                    usize::from(offsets[(code >> self.width) % 512]) | code & length.wrapping_sub(1)
                };
                for (block, lists) in blocks.clone().zip(lists) {
                    match lists.get_rows(index) {
                        [] => {}
                        rows if self.is_last() => {
                            AddendSum::add_to_buckets(backend, buckets, rows, block, shift_code);
                        }
                        rows => {
                            AddendSum::add_to_buckets(backend, buckets, rows, block, classify_code)
                        }
                    }
                }
            }
        }
        // Afterwards `totals` has the sums over all higher bits up to each value.
        for index in length..totals.len() {
            let previous = totals[index - length];
            totals[index].add_sum(&previous);
        }
        let sum_range = |highs: Range<usize>, digit: usize| {
            let mut sum = AddendSum::default();
            if !highs.is_empty() {
                sum = totals[(highs.end - 1) * length + digit];
                if highs.start > 0 {
                    sum.subtract_sum(&totals[(highs.start - 1) * length + digit]);
                }
            }
            sum
        };
        for (term, buckets) in terms.iter().zip(buckets.chunks_mut(bucket_count)) {
            if term.is_complement {
                let (high, _) = self.split_block(term);
                let classes = [
                    high..high + 1,
                    0..high,
                    high + 1..max_high,
                    max_high.max(high + 1)..max_high + 1,
                ];
                for (highs, buckets) in classes.into_iter().zip(buckets.chunks_mut(length)) {
                    for (digit, bucket) in buckets.iter_mut().enumerate() {
                        let others = std::mem::replace(bucket, sum_range(highs.clone(), digit));
                        bucket.subtract_sum(&others);
                    }
                }
            }
        }
        buckets
    }

    /// Equals [`Self::sum_buckets`] in the last pass, for terms without a complement. It multiplies only
    /// the listed rows of `weights` by their entries of `table`.
    fn sum_sparse_buckets(
        self,
        run: &TermRun,
        column: &[u16],
        weights: &[Addend],
        table: &LookupTable,
    ) -> Vec<AddendSum> {
        let backend = Backend::select();
        let mut buckets = vec![AddendSum::default(); run.terms.len() << self.width];
        let mut addends = Box::new([Addend::default(); SPARSE_BUFFER_LENGTH]);
        let mut codes = [0; SPARSE_BUFFER_LENGTH];
        // The number of buffered rows at the end of each list, and the list's term.
        let mut ends = Vec::<(usize, usize)>::new();
        let mut add_buffer = |addends: &mut [_; _],
                              codes: &[_; _],
                              ends: &mut Vec<(usize, usize)>| {
            let length = ends.last().map_or(0, |(end, _)| end.next_multiple_of(16));
            table.multiply_addends(backend, &mut addends[..length], &codes[..length]);
            let mut start = 0;
            for (end, term) in ends.drain(..) {
                let (buckets, rows) = (&mut buckets[term << self.width..], &ALL_ROWS[start..end]);
                let block: (&[_; SPARSE_BUFFER_LENGTH], _) = (&*addends, codes);
                AddendSum::add_to_buckets(backend, buckets, rows, block, |code| code >> self.shift);
                start = end;
            }
        };
        let blocks = weights.as_chunks::<BLOCK_LENGTH>().0.iter();
        let blocks = blocks.zip(column.as_chunks::<BLOCK_LENGTH>().0).zip(run.lists);
        let mut length = 0;
        for ((weights, column), lists) in blocks {
            check_cancellation();
            for (term, mut rows) in
                lists.iter_rows(run.first_term).take(run.terms.len()).enumerate()
            {
                while !rows.is_empty() {
                    let part;
                    (part, rows) = rows.split_at(rows.len().min(SPARSE_BUFFER_LENGTH - length));
                    let outputs = addends[length..].iter_mut().zip(&mut codes[length..]);
                    for ((addend, code), &row) in outputs.zip(part) {
                        let row = usize::from(row) % BLOCK_LENGTH;
                        (*addend, *code) = (weights[row], column[row]);
                    }
                    length += part.len();
                    ends.push((length, term));
                    if length == SPARSE_BUFFER_LENGTH {
                        add_buffer(&mut addends, &codes, &mut ends);
                        length = 0;
                    }
                }
            }
        }
        add_buffer(&mut addends, &codes, &mut ends);
        buckets
    }

    /// Adds, to the row of `matrix` for each step function, the histograms that it multiplies.
    fn add_steps(self, matrix: &mut [Field], terms: &mut [Term], buckets: &[AddendSum]) {
        let (backend, length) = (Backend::select(), 1 << self.width);
        for (term, buckets) in terms.iter_mut().zip(buckets.chunks(self.count_buckets())) {
            let convert_class = |class: usize| {
                AddendSum::convert_sums(backend, &buckets[class * length..][..length])
            };
            let equal_sums = convert_class(EQUAL_CLASS);
            for (digit, step) in self.list_steps(term) {
                add_multiple(&mut matrix[digit * length..], step, &equal_sums);
            }
            if term.missing != ZERO {
                let is_equal = self.split_block(term).0 == self.get_max_high_part();
                let sums = if is_equal { equal_sums } else { convert_class(MISSING_CLASS) };
                add_multiple(&mut matrix[(length - 1) * length..], term.missing, &sums);
            }
            if !self.is_last() {
                add_multiple(matrix, term.lower, &convert_class(BELOW_CLASS));
                let mut total = AddendSum::default();
                buckets.iter().for_each(|bucket| total.add_sum(bucket));
                term.weight_sum = AddendSum::convert_sums(backend, &[total])[0];
            }
        }
    }
}
