//! The positions of a forest and of its margins in the digit table `D(lane, sample, plane)`.
//! Section 2 of the specification.
//!
//! The model is a sequence of arrays. A leaf array has one digit for each leaf of each tree, and a
//! slot array one for each slot. They fill the matrix rows of one plane, and the other plane has the
//! margin of each benchmark row.

use std::ops::Range;

use zkpot_model::{FEATURE_BITS, ForestShape, MARGIN_BITS, Predicate};

use crate::format::ProofFormat;
use crate::layout::{ELEMENT_LENGTH, LANE_BITS, LANE_COUNT, MIN_COLUMN_BITS};
use crate::matrix::MatrixLayout;

pub(crate) const MODEL_PLANE: usize = 0;
pub(crate) const MARGIN_PLANE: usize = 1;

pub(crate) const CODE_BITS: usize = FEATURE_BITS as usize;
/// The low bits of a code, which select its position in a predicate's mask.
pub(crate) const POSITION_BITS: usize = Predicate::BLOCK_LENGTH.ilog2() as usize;
pub(crate) const BLOCK_BITS: usize = CODE_BITS - POSITION_BITS;

/// The table holds the digits of `value + VALUE_OFFSET`, for leaf values and for margins.
pub(crate) const VALUE_OFFSET: i64 = 1 << MARGIN_BITS;
/// The lane of a margin's top digit, which is the prediction. The next lane has three times that
/// digit, so that the range check excludes 2 and 3.
pub(crate) const SIGN_LANE: usize = MARGIN_BITS as usize / 2;
pub(crate) const VALUE_DIGIT_COUNT: usize = SIGN_LANE + 1;
const _: () = assert!(MARGIN_BITS.is_multiple_of(2) && SIGN_LANE + 2 == LANE_COUNT);

/// The benchmark has at least one tile of rows, including the padding.
const MIN_BENCHMARK_BITS: usize = zkpot_simd::TILE_LENGTH.ilog2() as usize;
const MAX_FOREST_COLUMN_BITS: usize = 16;

/// The indexes of the leaf arrays. Array `a` starts at the address `a * tree_count * leaf_count`.
#[derive(Clone, Debug)]
pub(crate) struct LeafArrays {
    /// For each slot, 1 plus its coefficient in the leaf's literals.
    pub paths: Range<usize>,
    /// For each level, the constant term of the leaf's literal.
    pub constants: Range<usize>,
    pub values: Range<usize>,
}

/// The indexes of the slot arrays. Array `a` starts at the address `a * tree_count * slot_count`.
/// Each holds one bit of a [`Predicate`], or whether the slot has one level.
#[derive(Clone, Debug)]
pub(crate) struct SlotArrays {
    pub masks: Range<usize>,
    pub lower: usize,
    pub missing: usize,
    pub blocks: Range<usize>,
    pub features: Range<usize>,
    pub levels: Range<usize>,
}

/// The variable counts of the sumchecks, and the dimensions of the digit table.
#[derive(Clone, Debug)]
pub(crate) struct ForestLayout {
    pub tree_bits: usize,
    pub leaf_bits: usize,
    pub slot_bits: usize,
    pub depth: usize,
    pub feature_count: usize,
    pub feature_bits: usize,
    pub leaf_arrays: LeafArrays,
    pub slot_arrays: SlotArrays,
    /// A model row uses only this many column variables, whatever the benchmark.
    pub model_column_bits: usize,
    /// The number of benchmark rows.
    pub sample_count: usize,
    /// The number of variables of a benchmark row's index.
    pub benchmark_bits: usize,
    column_bits: usize,
}

impl ForestLayout {
    pub fn new(shape: &ForestShape, sample_count: usize) -> Self {
        let (leaf_count, slot_count) = (shape.get_leaf_count(), shape.get_slot_count());
        let (depth, feature_bits) = (shape.get_depth(), count_bits(shape.get_feature_count()));
        let allocate = |end: &mut usize, count| std::mem::replace(end, *end + count)..*end;
        let end = &mut 0;
        let leaf_arrays = LeafArrays {
            paths: allocate(end, slot_count),
            constants: allocate(end, depth),
            values: allocate(end, VALUE_DIGIT_COUNT),
        };
        *end = (*end * leaf_count).div_ceil(slot_count);
        let slot_arrays = SlotArrays {
            masks: allocate(end, 1 << POSITION_BITS),
            lower: allocate(end, 1).start,
            missing: allocate(end, 1).start,
            blocks: allocate(end, BLOCK_BITS),
            features: allocate(end, feature_bits),
            levels: allocate(end, depth),
        };
        let model_column_bits = choose_column_bits(*end * slot_count * shape.get_tree_count());
        // The hidden values share the generators of the columns. This bounds their number.
        let message_bits = count_bits(depth * (2 * slot_count + 64) + 1536);
        let margin_column_bits = choose_column_bits(LANE_COUNT * sample_count);
        Self {
            tree_bits: count_bits(shape.get_tree_count()),
            leaf_bits: count_bits(leaf_count),
            slot_bits: count_bits(slot_count),
            depth,
            feature_count: shape.get_feature_count(),
            feature_bits,
            leaf_arrays,
            slot_arrays,
            model_column_bits,
            sample_count,
            benchmark_bits: count_bits(sample_count).max(MIN_BENCHMARK_BITS),
            column_bits: model_column_bits.max(margin_column_bits).max(message_bits),
        }
    }

    pub fn get_slot_count(&self) -> usize {
        1 << self.slot_bits
    }

    pub fn count_model_digits(&self) -> usize {
        self.slot_arrays.levels.end << (self.slot_bits + self.tree_bits)
    }

    pub fn count_model_rows(&self) -> usize {
        self.count_model_digits().div_ceil(1 << self.model_column_bits)
    }

    pub fn count_margin_rows(&self) -> usize {
        (LANE_COUNT * self.sample_count).div_ceil(1 << self.column_bits)
    }

    /// Returns the sample of the model plane whose lanes have the 16 digits from `address`.
    pub fn locate_model_sample(&self, address: usize) -> usize {
        let column = address % (1 << self.model_column_bits);
        (address >> self.model_column_bits << self.column_bits | column) / LANE_COUNT
    }

    /// Returns the number of variables of the digit table.
    pub fn get_variable_count(&self) -> usize {
        LANE_BITS + self.get_sample_bits() + 1
    }

    /// Returns the number of inputs of the slot sumcheck's polynomial.
    pub fn count_slot_inputs(&self) -> usize {
        4 + BLOCK_BITS + self.feature_bits
    }

    /// Returns the total degree of the slot sumcheck's polynomial.
    pub fn get_slot_degree(&self) -> usize {
        2 + BLOCK_BITS + self.feature_bits
    }

    pub fn get_proof_length(&self, format: ProofFormat) -> usize {
        let row_count = self.count_model_rows() + self.count_margin_rows();
        let round_count: usize = self.list_rounds().iter().map(|(count, _)| count).sum();
        let check_length: usize = self.list_polynomials().iter().map(|(count, _)| 1 + count).sum();
        let opening_length = format.count_opening_elements(self.column_bits);
        // One scalar is the histogram's value.
        ELEMENT_LENGTH * (row_count + round_count + check_length + 1 + opening_length)
    }

    /// Returns the round count and the degree of the level rounds and of each sumcheck.
    fn list_rounds(&self) -> [(usize, usize); 7] {
        [
            (self.depth, 2 * self.get_slot_count()),
            (self.tree_bits + self.benchmark_bits, self.depth + 1),
            (CODE_BITS + self.feature_bits, 2),
            (self.feature_bits + self.benchmark_bits, CODE_BITS + 1),
            (self.leaf_bits + self.tree_bits, self.depth + 2),
            (self.slot_bits + self.tree_bits, self.get_slot_degree() + 1),
            (self.get_variable_count(), 5),
        ]
    }

    /// Returns the input count and the degree of each polynomial check.
    fn list_polynomials(&self) -> [(usize, usize); 4] {
        let product = (self.depth + 1, self.depth + 1);
        [product, product, (self.count_slot_inputs(), self.get_slot_degree()), (1, 4)]
    }
}

impl MatrixLayout for ForestLayout {
    fn get_column_bits(&self) -> usize {
        self.column_bits
    }

    fn get_sample_bits(&self) -> usize {
        self.benchmark_bits.max(self.column_bits - LANE_BITS + count_bits(self.count_model_rows()))
    }

    fn list_rows(&self) -> Vec<(usize, usize)> {
        let model_rows = (0..self.count_model_rows()).map(|index| (MODEL_PLANE, index));
        model_rows.chain((0..self.count_margin_rows()).map(|index| (MARGIN_PLANE, index))).collect()
    }
}

/// Balances the verifier's costs of rows and of columns.
fn choose_column_bits(digit_count: usize) -> usize {
    (count_bits(digit_count) / 2 + 5).clamp(MIN_COLUMN_BITS, MAX_FOREST_COLUMN_BITS)
}

fn count_bits(length: usize) -> usize {
    length.next_power_of_two().ilog2() as usize
}

#[cfg(test)]
mod tests {
    use zkpot_model::{MAX_FEATURE_COUNT, MAX_PROOF_LENGTH, MAX_ROW_COUNT, ProofVersion};

    use super::*;

    fn list_all_shapes() -> std::collections::BTreeSet<ForestShape> {
        let build_shape = |index: usize| {
            let [trees, leaves, slots, depth] =
                [0, 4, 8, 12].map(|shift| 1 << (index >> shift & 15));
            let feature_count = [1, MAX_FEATURE_COUNT][index >> 16];
            ForestShape::new(feature_count, trees, leaves, slots, depth).ok()
        };
        (0..1 << 17).filter_map(build_shape).collect()
    }

    #[test]
    fn every_shape_fits_its_columns_and_the_largest_proof() {
        for shape in list_all_shapes() {
            for sample_count in [1, 50_000, MAX_ROW_COUNT] {
                let layout = ForestLayout::new(&shape, sample_count);
                let rounds = layout.list_rounds().map(|(count, degree)| count * (degree + 1));
                let checks =
                    layout.list_polynomials().map(|(count, degree)| 2 * count + degree + 1);
                let value_count: usize = rounds.iter().chain(&checks).sum();
                assert!(value_count <= 1 << layout.column_bits, "{layout:?}");
                assert!(layout.column_bits <= MAX_FOREST_COLUMN_BITS, "{layout:?}");
                let length = layout.get_proof_length(ProofFormat::new(ProofVersion::V2));
                assert!(length <= MAX_PROOF_LENGTH, "{layout:?}");
            }
        }
    }

    #[test]
    fn slot_arrays_follow_the_leaf_arrays() {
        for shape in list_all_shapes() {
            let layout = ForestLayout::new(&shape, 1);
            let leaf_end = layout.leaf_arrays.values.end << layout.leaf_bits;
            assert!(leaf_end <= layout.slot_arrays.masks.start << layout.slot_bits, "{layout:?}");
        }
    }
}
