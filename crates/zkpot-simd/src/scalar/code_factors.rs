//! The rounds of a sumcheck over the columns of a matrix of codes, whose summand has one factor for
//! each digit of a code. No table has an entry for every cell.

use rayon::prelude::*;

use super::lookups::LookupTable;
use super::packed::{MAX_TERM_COUNT, PackedField, ProductSum, convert_to_limbs};
use super::products::{ProductAccumulator, convert_homogeneous_coefficients};
use super::records::join_records;
use super::{Field, FieldVector};
use crate::backend::{
    Backend, ChunkStorage, Lanes, Word, build_array, dispatch, propagate_carries,
};

/// The widths of the digits of a code, the least significant first.
pub const CODE_DIGIT_WIDTHS: [usize; DIGIT_COUNT] = [3, 3, 3, 3, 2];
const DIGIT_COUNT: usize = 5;
const DIGIT_BITS: usize = CODE_DIGIT_WIDTHS[0];
const DIGIT_MASK: u16 = (1 << DIGIT_BITS) - 1;
const CODE_COUNT: usize = 1 << 14;

/// The number of rows whose sums stay in the L1 cache.
const BLOCK_LENGTH: usize = 256;
/// The number of lookups between the load and the store of a sum.
const TABLES_PER_STRIP: usize = 4;
const BLOCKS_PER_TASK: usize = 32;
/// A sum of more table entries could reach `15 l`, so it needs a Montgomery reduction.
const MAX_UNREDUCED_TERM_COUNT: usize = 14;

/// Returns the codes of one block of `column`. A missing column, or a missing block, has the code 0.
#[inline(always)]
fn get_block(column: Option<&Vec<u16>>, block: usize) -> &[u16; BLOCK_LENGTH] {
    column.and_then(|column| column.as_chunks().0.get(block)).unwrap_or(&[0; BLOCK_LENGTH])
}

impl LookupTable {
    /// Returns the coefficients of `sum_row row_weights[row] * prod_k line_k(row, t)`, where line `k`
    /// runs from the factor of digit `k` of the first of `columns` to that of the second.
    ///
    /// The table must have the product of the digits' factors for each code. A term of the expanded
    /// product takes each digit from one of the two codes, so it is an entry of the table.
    ///
    /// # Panics
    ///
    /// Unless the table has 2^14 entries.
    pub fn sum_line_products(&self, columns: &[Vec<u16>], row_weights: &FieldVector) -> Vec<Field> {
        let table: &[_; CODE_COUNT] = self.0[..].try_into().expect("an entry for each code");
        dispatch!(row_weights.backend, W => {
            let weights = row_weights.get_chunks::<W>();
            let sum_blocks = |first_block: usize| {
                let mut sums = [ProductSum::<W>::zero(); DIGIT_COUNT + 1];
                let mut records = [[Lanes::default(); DIGIT_COUNT + 1]; BLOCK_LENGTH];
                for block in first_block..first_block + W::LANE_COUNT {
                    let [first, second] = [0, 1].map(|side| get_block(columns.get(side), block));
                    W::run(
                        #[inline(always)]
                        || {
                            for ((records, first), second) in records.iter_mut().zip(first).zip(second) {
                                let mut sums = [Lanes::default(); DIGIT_COUNT + 1];
                                for_each_subset!(|subset| {
                                    let code = first ^ (first ^ second) & const { mask_digits(subset) };
                                    let sum = &mut sums[subset.count_ones() as usize];
                                    *sum = W::add_narrow_lanes(sum, &table[usize::from(code) % CODE_COUNT].0);
                                });
                                *records = sums;
                            }
                            let first_chunk = block * BLOCK_LENGTH / W::LANE_COUNT;
                            for (index, records) in (first_chunk..).zip(records.chunks_exact(W::LANE_COUNT)) {
                                weights.prefetch_chunk(index + 8);
                                let weight = weights.load_chunk(index);
                                for (degree, sum) in sums.iter_mut().enumerate() {
                                    // The integers are below `20 l`.
                                    let columns = join_records(W::gather(|lane| &records[lane][degree])).0;
                                    sum.add_product(PackedField(build_array!(5, |i| columns[i])), weight);
                                }
                            }
                        },
                    );
                }
                Vec::from_iter(sums.iter().map(|sum| sum.convert_products().sum::<Field>()))
            };
            const { assert!(BLOCK_LENGTH <= MAX_TERM_COUNT) };
            let block_count = (weights.0.len() * W::LANE_COUNT).div_ceil(BLOCK_LENGTH);
            let sums = (0..block_count).into_par_iter().step_by(W::LANE_COUNT).map(sum_blocks);
            convert_homogeneous_coefficients(sums.reduce(Vec::new, add_vectors))
        })
    }
}

/// Returns the bits of the digits whose indexes are set in `subset`.
const fn mask_digits(subset: u32) -> u16 {
    let (mut mask, mut digit) = (0, 0);
    while digit < DIGIT_COUNT {
        mask |= ((subset >> digit & 1) as u16 * DIGIT_MASK) << (DIGIT_BITS * digit);
        digit += 1;
    }
    mask
}

/// Repeats `$body` with a constant for each subset of the digits.
macro_rules! for_each_subset {
    (|$subset:ident| $body:expr) => {
        for_each_subset!(@repeat $subset, $body,
            0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31)
    };
    (@repeat $subset:ident, $body:expr, $($value:literal)+) => {
        $({
            #[allow(non_upper_case_globals, reason = "it is used like a loop variable")]
            const $subset: u32 = $value;
            $body;
        })+
    };
}
use for_each_subset;

fn add_vectors(left: Vec<Field>, right: Vec<Field>) -> Vec<Field> {
    if left.is_empty() {
        return right;
    }
    let mut sums = left;
    sums.iter_mut().zip(right).for_each(|(sum, value)| *sum += value);
    sums
}

/// The sum of the entries of two columns, for each two values of a digit.
type PairTable = [Lanes; 1 << (2 * DIGIT_BITS)];

/// For each digit `k`, the function `sum_j column_weights[j] * factors[k][digit k of columns[j][row]]` of a
/// row and of a group of columns. Columns and rows past the end have the code 0. The length of a
/// column must be a multiple of 256.
pub struct FoldedFactors {
    backend: Backend,
    group_length: usize,
    /// For each digit and each two adjacent columns.
    tables: [Vec<PairTable>; DIGIT_COUNT],
}

impl FoldedFactors {
    /// Takes the value of each digit's factor at each value of the digit.
    ///
    /// # Panics
    ///
    /// If there are more than 4,096 `column_weights`.
    pub fn new(
        backend: Backend,
        factors: &[Vec<Field>; DIGIT_COUNT],
        column_weights: &[Field],
    ) -> Self {
        let group_length = column_weights.len();
        assert!(group_length <= 4096, "{group_length} column_weights exceed the limit");
        let is_reduced = group_length.div_ceil(2) > MAX_UNREDUCED_TERM_COUNT;
        let scale = ark_ff::Field::pow(&Field::from(2), [if is_reduced { 260 } else { 0 }]);
        let build_table = |factor: &[Field], weights: &[Field]| {
            let [first, second]: [[Field; 1 << DIGIT_BITS]; 2] = [0, 1].map(|side| {
                let weight = weights.get(side).map(|weight| scale * weight).unwrap_or_default();
                std::array::from_fn(|digit| weight * factor.get(digit).copied().unwrap_or_default())
            });
            std::array::from_fn(|index| {
                let limbs =
                    convert_to_limbs(first[index % first.len()] + second[index / first.len()]);
                Lanes(std::array::from_fn(|i| limbs.get(i).copied().unwrap_or(0)))
            })
        };
        let tables = factors.each_ref().map(|factor| {
            column_weights.chunks(2).map(|weights| build_table(factor, weights)).collect()
        });
        Self { backend, group_length, tables }
    }

    /// Returns the coefficients of `sum_row row_weights[row] * prod_k line_k(row, t)`, where line `k`
    /// runs from function `k` of the first group of `columns` to that of the second.
    pub fn sum_line_products(&self, columns: &[Vec<u16>], row_weights: &FieldVector) -> Vec<Field> {
        const INPUT_COUNT: usize = 2 * DIGIT_COUNT + 1;
        let groups: [_; 2] = columns.split_at(self.group_length.min(columns.len())).into();
        dispatch!(self.backend, W => {
            let weights = row_weights.get_chunks::<W>();
            let chunks_per_block = BLOCK_LENGTH / W::LANE_COUNT;
            let block_count = weights.0.len().div_ceil(chunks_per_block);
            let sum_blocks = |first_block: usize| {
                let mut accumulator = ProductAccumulator::<W>::new(&[2, 2, 2, 2, 2, 1]);
                let mut inputs = vec![[PackedField::splat(&[0; 5]); INPUT_COUNT]; chunks_per_block];
                for block in first_block..block_count.min(first_block + BLOCKS_PER_TASK) {
                    for input in 0..2 * DIGIT_COUNT {
                        let outputs = inputs.iter_mut().map(|inputs| &mut inputs[input]);
                        self.evaluate_block(input / 2, groups[input % 2], block, outputs);
                    }
                    for (index, inputs) in (block * chunks_per_block..).zip(&mut inputs) {
                        W::run(
                            #[inline(always)]
                            || {
                                weights.prefetch_chunk(index + 8);
                                inputs[INPUT_COUNT - 1] = weights.load_chunk(index);
                            },
                        );
                        accumulator.add_product(inputs);
                    }
                }
                accumulator.convert_to_coefficients()
            };
            let sums = (0..block_count).into_par_iter().step_by(BLOCKS_PER_TASK).map(sum_blocks);
            sums.reduce(Vec::new, add_vectors)
        })
    }

    /// Returns each function of the group `columns` on `row_count` rows, a multiple of 256.
    pub fn evaluate_rows(&self, columns: &[Vec<u16>], row_count: usize) -> Vec<FieldVector> {
        let evaluate_digit = |digit: usize| {
            dispatch!(self.backend, W => {
                let mut chunks = vec![PackedField::<W>::splat(&[0; 5]); row_count / W::LANE_COUNT];
                let blocks = chunks.par_chunks_mut(BLOCK_LENGTH / W::LANE_COUNT).enumerate();
                blocks.for_each(|(block, chunks)| {
                    self.evaluate_block(digit, columns, block, chunks.iter_mut());
                    if self.tables[digit].len() <= MAX_UNREDUCED_TERM_COUNT {
                        // The integers of a vector must be below `4 l`.
                        let one = convert_to_limbs(Field::from(1));
                        chunks.iter_mut().for_each(|chunk| *chunk = chunk.multiply_by_limbs(&one));
                    }
                });
                FieldVector { backend: self.backend, chunks: ChunkStorage::new(chunks) }
            })
        };
        (0..DIGIT_COUNT).map(evaluate_digit).collect()
    }

    /// Writes integers below `15 l`.
    fn evaluate_block<'a, W: Word>(
        &self,
        digit: usize,
        columns: &[Vec<u16>],
        block: usize,
        outputs: impl Iterator<Item = &'a mut PackedField<W>>,
    ) {
        let tables = &self.tables[digit];
        W::run(
            #[inline(always)]
            || {
                let padding_tables = tables[columns.len().div_ceil(2)..].iter();
                let padding_sum = padding_tables
                    .fold(Lanes::default(), |sum, table| W::add_lanes(&sum, &table[0]));
                let mut sums = [padding_sum; BLOCK_LENGTH];
                let (mut tables_left, mut columns) =
                    (&tables[..columns.len().div_ceil(2)], columns);
                while let Some((strip, others)) =
                    tables_left.split_first_chunk::<TABLES_PER_STRIP>()
                {
                    add_strip::<W, _>(&mut sums, strip, columns, digit, block);
                    (tables_left, columns) =
                        (others, columns.get(2 * TABLES_PER_STRIP..).unwrap_or_default());
                }
                for (table, columns) in tables_left.iter().zip(columns.chunks(2)) {
                    add_strip::<W, _>(
                        &mut sums,
                        std::array::from_ref(table),
                        columns,
                        digit,
                        block,
                    );
                }
                for (output, sums) in outputs.zip(sums.chunks_exact(W::LANE_COUNT)) {
                    let words = W::gather(|lane| &sums[lane]);
                    *output = PackedField(propagate_carries(build_array!(5, |i| words[i])));
                    if tables.len() > MAX_UNREDUCED_TERM_COUNT {
                        let mut sum = ProductSum::zero();
                        sum.add_element(*output);
                        *output = sum.reduce();
                    }
                }
            },
        );
    }
}

/// Adds the entries of `tables` for `digit` of the first pairs of `columns`.
#[inline(always)]
fn add_strip<W: Word, const N: usize>(
    sums: &mut [Lanes; BLOCK_LENGTH],
    tables: &[PairTable; N],
    columns: &[Vec<u16>],
    digit: usize,
    block: usize,
) {
    let (mut indexes, shift) = ([[0; BLOCK_LENGTH]; N], DIGIT_BITS * digit);
    for (indexes, columns) in indexes.iter_mut().zip(columns.chunks(2)) {
        let (first, second) = (get_block(columns.first(), block), get_block(columns.get(1), block));
        // The passes over the digits share the prefetches of the next block.
        for codes in [first, second] {
            for line in [2 * digit, 2 * digit + 1] {
                W::prefetch_address(codes.as_ptr().wrapping_add(BLOCK_LENGTH + 32 * line).cast());
            }
        }
        for ((index, first), second) in indexes.iter_mut().zip(first).zip(second) {
            *index = first >> shift & DIGIT_MASK | (second >> shift & DIGIT_MASK) << DIGIT_BITS;
        }
    }
    for (row, stored) in sums.iter_mut().enumerate() {
        let mut sum = *stored;
        for (table, indexes) in tables.iter().zip(&indexes) {
            sum = W::add_lanes(&sum, &table[usize::from(indexes[row]) % table.len()]);
        }
        *stored = sum;
    }
}
