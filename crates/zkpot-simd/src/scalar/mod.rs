//! Tables of scalar-field elements and the sumcheck's bulk operations on them.

mod digits;
mod integers;
mod packed;
mod rounds;

use rayon::prelude::*;

pub use self::digits::{DigitLookup, accumulate_pattern_weights};
pub use self::integers::combine_integer_rows;
use self::packed::{PackedField, ProductSum, StoredField, convert_to_limbs};
use crate::backend::{Backend, LANE_COUNT, Word, dispatch};

/// An integer modulo the order `l` of ristretto255.
pub type Field = ark_curve25519::Fr;

/// The fewest chunks for which a parallel task pays.
const MIN_TASK_CHUNK_COUNT: usize = 256;

/// The most vectors in one linear combination, whose result must stay below `4 l`.
const MAX_COMBINED_VECTOR_COUNT: usize = 128;

/// A table of field elements that is implicitly followed by zeros.
#[derive(Clone)]
pub struct FieldVector {
    backend: Backend,
    /// Eight elements each, represented by integers below `4 l`.
    chunks: Vec<StoredField>,
}

impl FieldVector {
    /// Converts `values`.
    pub fn from_fields(backend: Backend, values: &[Field]) -> Self {
        let chunks = values.par_chunks(LANE_COUNT).with_min_len(MIN_TASK_CHUNK_COUNT).map(
            |values| dispatch!(backend, W => PackedField::<W>::from_fields(values).to_stored()),
        );
        Self { backend, chunks: chunks.collect() }
    }

    /// Returns the table whose entry `j * low.len() + i` is `low[i] * high[j]`.
    ///
    /// # Panics
    ///
    /// If `high` has several entries and the length of `low` is not a multiple of 8.
    pub fn from_outer_product(backend: Backend, low: &[Field], high: &[Field]) -> Self {
        assert!(
            high.len() <= 1 || low.len().is_multiple_of(LANE_COUNT),
            "length {} of low is not a multiple of {LANE_COUNT}",
            low.len()
        );
        let low = Self::from_fields(backend, low).chunks;
        let high: Vec<_> = high.iter().copied().map(convert_to_limbs).collect();
        dispatch!(backend, W => Self::build::<W>(
            backend,
            low.len() * high.len(),
            #[inline(always)]
            |index| PackedField::load(&low[index % low.len()]) * PackedField::splat(&high[index / low.len()]),
        ))
    }

    /// Returns `sum_k factors[k] * vectors[k]`.
    ///
    /// # Panics
    ///
    /// If the two lengths differ.
    pub fn combine(backend: Backend, vectors: &[Self], factors: &[Field]) -> Self {
        assert_eq!(factors.len(), vectors.len(), "factors must have one entry per vector");
        if vectors.len() > MAX_COMBINED_VECTOR_COUNT {
            let groups = vectors.chunks(MAX_COMBINED_VECTOR_COUNT);
            let groups = groups.zip(factors.chunks(MAX_COMBINED_VECTOR_COUNT));
            let sums: Vec<_> =
                groups.map(|(vectors, factors)| Self::combine(backend, vectors, factors)).collect();
            return Self::combine(backend, &sums, &vec![Field::from(1); sums.len()]);
        }
        let factors: Vec<_> = factors.iter().copied().map(convert_to_limbs).collect();
        let chunk_count = vectors.iter().map(|vector| vector.chunks.len()).max().unwrap_or(0);
        dispatch!(backend, W => Self::build::<W>(
            backend,
            chunk_count,
            #[inline(always)]
            |index| {
                let mut sum = ProductSum::zero();
                for (vector, factor) in vectors.iter().zip(&factors) {
                    sum.add_product(vector.load_chunk(index), PackedField::splat(factor));
                }
                sum.reduce()
            },
        ))
    }

    /// Returns the element at `index`.
    pub fn get_element(&self, index: usize) -> Field {
        dispatch!(self.backend, W => {
            self.load_chunk::<W>(index / LANE_COUNT).to_fields()[index % LANE_COUNT]
        })
    }

    /// Replaces each pair of adjacent elements by `low + challenge * (high - low)`, which binds the
    /// lowest variable of the table's multilinear extension.
    pub fn bind_variable(&mut self, challenge: Field) {
        let low_factor = convert_to_limbs(Field::from(1) - challenge);
        let high_factor = convert_to_limbs(challenge);
        let chunk_count = self.count_pair_chunks();
        dispatch!(self.backend, W => W::run(
            #[inline(always)]
            || {
                for index in 0..chunk_count {
                    let (low, high) = self.load_pairs::<W>(index);
                    let mut sum = ProductSum::zero();
                    sum.add_product(low, PackedField::splat(&low_factor));
                    sum.add_product(high, PackedField::splat(&high_factor));
                    self.chunks[index] = sum.reduce().to_stored();
                }
            },
        ));
        self.chunks.truncate(chunk_count);
    }

    fn build<W: Word>(
        backend: Backend,
        chunk_count: usize,
        compute_chunk: impl Fn(usize) -> PackedField<W> + Sync,
    ) -> Self {
        let indices = (0..chunk_count).into_par_iter().with_min_len(MIN_TASK_CHUNK_COUNT);
        let chunks = indices.map(|index| {
            W::run(
                #[inline(always)]
                || compute_chunk(index).to_stored(),
            )
        });
        Self { backend, chunks: chunks.collect() }
    }

    fn count_pair_chunks(&self) -> usize {
        self.chunks.len().div_ceil(2)
    }

    #[inline(always)]
    fn load_chunk<W: Word>(&self, index: usize) -> PackedField<W> {
        match self.chunks.get(index) {
            Some(chunk) => PackedField::load(chunk),
            None => PackedField::splat(&[0; 5]),
        }
    }

    /// Returns the low and the high elements of pairs `8 index..8 index + 8`.
    #[inline(always)]
    fn load_pairs<W: Word>(&self, index: usize) -> (PackedField<W>, PackedField<W>) {
        self.load_chunk::<W>(2 * index).deinterleave(self.load_chunk(2 * index + 1))
    }
}
