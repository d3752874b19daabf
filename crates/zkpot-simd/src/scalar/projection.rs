//! Freivalds' check of claimed values of the columns' multilinear extensions.
//!
//! With secret factors `s[f]` and the projection `c[i] = sum_f s[f] X[i, f]`, values `v[f]` pass if
//! `sum_f s[f] v[f] = sum_i eq(point, i) c[i]`. No branch and no address depends on `s` or `c`. The
//! arithmetic of [`Field`] branches on its operands, so no secret is ever converted to that type.

use std::ptr;

use ark_ff::Field as _;

use super::Field;
use super::columns::{MAX_MAGNITUDE, assert_matrix_limits};
use super::packed::{
    MAX_TERM_COUNT, PackedField, ProductSum, convert_to_limbs, split_representation,
};
use super::tensors::{build_eq_chunks, build_eq_prefix};
use crate::backend::{Backend, ChunkStorage, Lanes, SCALAR_LIMB_MASK, Word, dispatch};

/// Added to every entry, which makes the projection nonnegative.
const ENTRY_OFFSET: i16 = MAX_MAGNITUDE + 1;

/// The rows of `2^BLOCK_BITS` chunks share one reduction. Their weights fit the L1 cache.
const BLOCK_BITS: usize = 6;
const _: () = assert!(
    1 << BLOCK_BITS <= MAX_TERM_COUNT && ColumnProjection::MAX_COLUMN_COUNT <= MAX_TERM_COUNT
);

/// How far ahead of its use the projection is prefetched. It exceeds the L2 cache.
const PREFETCH_BYTES: usize = 4096;

/// An integer below 2^156 in radix 2^52, or one such integer per lane.
type WideInteger<W = u64> = [W; 3];

/// A secret combination of the columns of an integer matrix. It has no `Debug` implementation.
pub struct ColumnProjection {
    backend: Backend,
    column_count: usize,
    row_count: usize,
    /// `s`, as chunks of [`WideInteger`].
    factors: ChunkStorage,
    /// `sum_f s[f] (X[i, f] + ENTRY_OFFSET)` likewise, with rows of zeros up to a whole block.
    rows: ChunkStorage,
}

impl ColumnProjection {
    /// With this many columns, an entry of the projection is below `2^(7 + 14 + 128)`.
    pub const MAX_COLUMN_COUNT: usize = 128;

    /// Projects the row-major matrix `entries`, which has one column for each of the secret
    /// `factors`.
    ///
    /// # Panics
    ///
    /// If the matrix is empty or has more than 128 columns, or an entry exceeds 8191 in magnitude.
    pub fn new(backend: Backend, entries: &[i16], factors: &[u128]) -> Self {
        let column_count = factors.len();
        assert_matrix_limits(entries, column_count);
        assert!(column_count <= Self::MAX_COLUMN_COUNT, "{column_count} columns exceed the limit");
        let project_row = |row: &[i16]| {
            sum_products(row.iter().map(|entry| (entry + ENTRY_OFFSET).cast_unsigned()), factors)
        };
        let mut rows: Vec<_> = entries.chunks(column_count).map(project_row).collect();
        let (row_count, zero_row) = (rows.len(), project_row(&vec![0; column_count]));
        let factors: Vec<_> = factors.iter().map(|&factor| sum_products([1], &[factor])).collect();
        let [factors, rows] = dispatch!(backend, W => {
            rows.resize(row_count.next_multiple_of(W::LANE_COUNT << BLOCK_BITS), zero_row);
            [&factors, &rows].map(|integers| ChunkStorage::new(pack_integers::<W>(integers)))
        });
        Self { backend, column_count, row_count, factors, rows }
    }

    /// Returns true if `values` are the columns' multilinear extensions at `point`. Other values,
    /// chosen without knowledge of uniformly random factors, pass with probability at most 2^-128.
    ///
    /// # Panics
    ///
    /// Unless there is one value per column and `2^point.len()` is at least the row count.
    pub fn are_values_correct(&self, point: &[Field], values: &[Field]) -> bool {
        assert_eq!(values.len(), self.column_count, "values must have one entry per column");
        dispatch!(self.backend, W => self.compute_residual::<W>(point, values).is_lane_sum_zero())
    }

    /// Equals [`Self::are_values_correct`] for the matrix `self + 2^shift high`. Both projections must
    /// have the same factors.
    pub fn are_limb_values_correct(
        &self,
        high: &Self,
        shift: u32,
        point: &[Field],
        values: &[Field],
    ) -> bool {
        assert_eq!([self.column_count, high.column_count], [values.len(); 2], "column counts");
        let (zeros, radix) =
            (vec![Field::from(0); values.len()], convert_to_limbs(Field::from(1u64 << shift)));
        dispatch!(self.backend, W => {
            let low_residual = self.compute_residual::<W>(point, values);
            let high_residual = high.compute_residual::<W>(point, &zeros).multiply_by_limbs(&radix);
            // Each term is below `4 l`.
            W::run(#[inline(always)] || low_residual + high_residual).is_lane_sum_zero()
        })
    }

    /// Returns lanes whose sum is a nonzero constant times the difference of the check's two sides.
    fn compute_residual<W: Word>(&self, point: &[Field], values: &[Field]) -> PackedField<W> {
        let low_bits = point.len().min(BLOCK_BITS + W::LANE_COUNT.ilog2() as usize);
        let (low_point, high_point) = point.split_at(low_bits);
        let row_weights = build_eq_chunks::<W>(low_point);
        let block_weights =
            build_eq_prefix::<W>(high_point, self.row_count.div_ceil(1 << low_bits));

        // The weights within a block add up to 1, so this is the extension of a column of offsets.
        let offset = Field::from(ENTRY_OFFSET) * block_weights.iter().sum::<Field>();
        let values: Vec<_> = values.iter().map(|value| offset + value).collect();
        let values: Vec<_> = values.chunks(W::LANE_COUNT).map(PackedField::from_fields).collect();
        let claimed_sum = compute_inner_product(&values, self.factors.as_slice());
        let mut residual = claimed_sum.multiply_by_limbs(&split_representation(&-Field::ONE));

        let mut blocks = self.rows.as_slice().chunks(row_weights.len());
        let one = convert_to_limbs(Field::ONE);
        for block_weights in block_weights.chunks(MAX_TERM_COUNT - 1) {
            // Each product is below `4 l^2`, and all but one are below `2 l^2`, so `residual`
            // stays below `4 l`.
            residual = W::run(
                #[inline(always)]
                || {
                    let mut sum = ProductSum::zero();
                    sum.add_product(residual, PackedField::splat(&one));
                    for (weight, block) in block_weights.iter().zip(&mut blocks) {
                        let block_sum = compute_inner_product(&row_weights, block);
                        sum.add_product(
                            block_sum,
                            PackedField::splat(&split_representation(weight)),
                        );
                    }
                    sum.reduce()
                },
            );
        }
        residual
    }
}

/// Returns each lane's inner product as an integer below `2 l`, without a Montgomery radix.
#[inline(never)]
fn compute_inner_product<W: Word>(
    weights: &[PackedField<W>],
    integers: &[WideInteger<W>],
) -> PackedField<W> {
    W::run(
        #[inline(always)]
        || {
            let factors = weights.iter().zip(integers).map(|(weight, integer)| {
                for limb in integer {
                    W::prefetch_address(
                        ptr::from_ref(limb).cast::<u8>().wrapping_add(PREFETCH_BYTES),
                    );
                }
                (weight.0, *integer)
            });
            ProductSum(W::sum_products(factors)).reduce()
        },
    )
}

/// Returns the inner product, which must be below 2^156.
fn sum_products(entries: impl IntoIterator<Item = u16>, factors: &[u128]) -> WideInteger {
    let (mut low, mut high) = (0, 0);
    for (entry, &factor) in entries.into_iter().zip(factors) {
        low += u128::from(entry) * u128::from(factor as u64);
        high += u128::from(entry) * (factor >> 64);
    }
    let upper = (high << 12) + (low >> 52);
    [low, upper, upper >> 52].map(|limb| limb as u64 & SCALAR_LIMB_MASK)
}

/// Pads the last chunk with zeros.
fn pack_integers<W: Word>(integers: &[WideInteger]) -> Vec<WideInteger<W>> {
    let pack_limb = |chunk: &[WideInteger], limb: usize| {
        W::load(&Lanes(std::array::from_fn(|lane| chunk.get(lane).map_or(0, |limbs| limbs[limb]))))
    };
    let chunks = integers.chunks(W::LANE_COUNT);
    chunks.map(|chunk| std::array::from_fn(|limb| pack_limb(chunk, limb))).collect()
}
