//! Tables whose entries are a constant plus the weights of the bitmaps that contain the row.
//!
//! A kernel reads one tile of rows at a time, and obtains the tile's bitmaps from its caller, so
//! that neither the tables nor the bitmaps need to be stored.

use std::ops::Range;

use ark_ff::Field as _;

use super::packed::{Limbs, PackedField, ProductSum, convert_to_limbs};
use super::products::ProductAccumulator;
use super::records::{join_records, split_into_records};
use super::{Field, FieldVector};
use crate::backend::{
    Backend, ChunkStorage, Lanes, MAX_LANE_COUNT, Word, build_array, dispatch, propagate_carries,
};

/// The number of rows in a tile.
pub const TILE_LENGTH: usize = 512;

/// One bit for each row of a tile, with the first row in the least significant bit of byte 0.
pub type TileBitmap = [u8; TILE_LENGTH / 8];

/// Writes the bitmap of each term of a [`MaskedSums`] for the tile with the given index.
pub type BitmapSource<'a> = &'a dyn Fn(usize, &mut [TileBitmap]);

/// A sum with more terms could reach `15 l`, so it needs a Montgomery reduction.
const MAX_UNREDUCED_TERM_COUNT: usize = 14;
/// The number of terms that fit the 12 spare bits of a limb, with a margin.
const TERMS_PER_CARRY: usize = 2048;
/// The most terms of one sum, which the top limb holds without a carry.
const MAX_TERM_COUNT: usize = 1 << 19;

/// How far ahead of its use a vector is prefetched. It exceeds the L2 cache.
const PREFETCH_CHUNK_COUNT: usize = 8;

/// A list of tables, each of the form `constant + sum_k weights[k] * bitmaps[k](row)`. The terms of
/// all tables are numbered consecutively.
pub struct MaskedSums {
    backend: Backend,
    /// The constant and the terms of each table.
    sums: Vec<(Limbs, Range<usize>)>,
    weights: Vec<Limbs>,
}

impl MaskedSums {
    /// Takes the constant and the weights of each table.
    ///
    /// # Panics
    ///
    /// If a table has more than 2^19 weights.
    pub fn new(backend: Backend, tables: impl IntoIterator<Item = (Field, Vec<Field>)>) -> Self {
        let montgomery_radix = Field::from(2).pow([260]);
        let (mut sums, mut weights) = (Vec::new(), Vec::new());
        for (constant, table_weights) in tables {
            let (start, term_count) = (weights.len(), table_weights.len());
            assert!(term_count <= MAX_TERM_COUNT, "{term_count} weights exceed the limit");
            let is_reduced = term_count > MAX_UNREDUCED_TERM_COUNT;
            let scale = if is_reduced { montgomery_radix } else { Field::ONE };
            weights.extend(table_weights.iter().map(|weight| convert_to_limbs(scale * weight)));
            sums.push((convert_to_limbs(scale * constant), start..weights.len()));
        }
        Self { backend, sums, weights }
    }

    /// Returns the coefficients of `sum_row row_weights[row] * prod_k line_k(row, t)` over the rows
    /// of `tiles`, where line `k` runs from table `2 k` at `t = 0` to table `2 k + 1` at `t = 1`.
    ///
    /// # Panics
    ///
    /// Unless the number of tables is even and positive, and there are at most 16 tiles.
    pub fn sum_line_products(
        &self,
        source: BitmapSource,
        row_weights: &FieldVector,
        tiles: Range<usize>,
    ) -> Vec<Field> {
        let table_count = self.sums.len();
        assert!(table_count > 0 && table_count.is_multiple_of(2), "{table_count} tables");
        assert!(tiles.len() <= 16, "{} tiles exceed the limit", tiles.len());
        let lengths = [vec![2; table_count / 2], vec![1]].concat();
        dispatch!(self.backend, W => {
            let mut accumulator = ProductAccumulator::<W>::new(&lengths);
            self.visit_chunk_pairs::<W>(source, row_weights, tiles, |pair| {
                pair.into_iter().for_each(|inputs| accumulator.add_product(inputs));
            });
            accumulator.convert_to_coefficients()
        })
    }

    /// Returns the product of `vector` and all tables on the first `tile_count` tiles.
    pub fn multiply_vector(
        &self,
        source: BitmapSource,
        vector: &FieldVector,
        tile_count: usize,
    ) -> FieldVector {
        dispatch!(self.backend, W => {
            let mut products = Vec::with_capacity(tile_count * TILE_LENGTH / W::LANE_COUNT);
            self.visit_chunk_pairs::<W>(source, vector, 0..tile_count, |[first, second]| {
                W::run(
                    #[inline(always)]
                    || {
                        // The entry of `vector` comes first, so every product is below `2 l`.
                        let count = self.sums.len();
                        let mut pair = [first[count], second[count]];
                        for (&first, &second) in first[..count].iter().zip(second) {
                            pair = [pair[0] * first, pair[1] * second];
                        }
                        products.push(pair[0]);
                        products.push(pair[1]);
                    },
                );
            });
            FieldVector { backend: self.backend, chunks: ChunkStorage::new(products) }
        })
    }

    /// Calls `visit` on each two chunks of `tiles`, with the values of each table and then of `vector`.
    /// The two chunks share each load of a weight.
    fn visit_chunk_pairs<W: Word>(
        &self,
        source: BitmapSource,
        vector: &FieldVector,
        tiles: Range<usize>,
        mut visit: impl FnMut([&[PackedField<W>]; 2]),
    ) {
        let (chunks, count) = (vector.get_chunks::<W>(), self.sums.len());
        let mut bitmaps = vec![[0; TILE_LENGTH / 8]; self.weights.len()];
        let mut values = vec![PackedField::splat(&[0; 5]); 2 * (count + 1)];
        let (first, second) = values.split_at_mut(count + 1);
        for tile in tiles {
            source(tile, &mut bitmaps);
            for row in (0..TILE_LENGTH).step_by(2 * W::LANE_COUNT) {
                let index = (tile * TILE_LENGTH + row) / W::LANE_COUNT;
                W::run(
                    #[inline(always)]
                    || {
                        chunks.prefetch_chunk(index + PREFETCH_CHUNK_COUNT);
                        chunks.prefetch_chunk(index + PREFETCH_CHUNK_COUNT + 1);
                        (first[count], second[count]) =
                            (chunks.load_chunk(index), chunks.load_chunk(index + 1));
                    },
                );
                self.evaluate_chunk_pair(&bitmaps, row, first, second);
                visit([first, second]);
            }
        }
    }

    /// Writes integers below `15 l` for the two chunks from `row` of a tile.
    fn evaluate_chunk_pair<W: Word>(
        &self,
        bitmaps: &[TileBitmap],
        row: usize,
        first: &mut [PackedField<W>],
        second: &mut [PackedField<W>],
    ) {
        W::run(
            #[inline(always)]
            || {
                let rows = [row, row + W::LANE_COUNT].map(|row| row % TILE_LENGTH);
                let shifts = rows.map(|row| if W::LANE_COUNT == 8 { 0 } else { row % 8 });
                for ((constant, terms), outputs) in
                    self.sums.iter().zip(first.iter_mut().zip(second))
                {
                    let mut sums = [PackedField::<W>::splat(constant).0; 2];
                    let weights = self.weights[terms.clone()].chunks(TERMS_PER_CARRY);
                    for (weights, bitmaps) in
                        weights.zip(bitmaps[terms.clone()].chunks(TERMS_PER_CARRY))
                    {
                        for (weight, bitmap) in weights.iter().zip(bitmaps) {
                            let weight = PackedField::<W>::splat(weight).0;
                            sums = build_array!(2, |chunk| {
                                let mask = bitmap[rows[chunk] / 8] >> shifts[chunk];
                                build_array!(5, |i| sums[chunk][i].add_masked(mask, weight[i]))
                            });
                        }
                        sums = [propagate_carries(sums[0]), propagate_carries(sums[1])];
                    }
                    if terms.len() > MAX_UNREDUCED_TERM_COUNT {
                        sums = build_array!(2, |chunk| {
                            let mut sum = ProductSum::zero();
                            sum.add_element(PackedField(sums[chunk]));
                            sum.reduce().0
                        });
                    }
                    (*outputs.0, *outputs.1) = (PackedField(sums[0]), PackedField(sums[1]));
                }
            },
        );
    }
}

impl FieldVector {
    /// Returns `histogram_count` histograms of the entries, one after the other. For each of them,
    /// `source` writes the bucket index, below `bucket_count`, of each row of a tile.
    pub fn sum_histograms(
        &self,
        source: &dyn Fn(usize, &mut [[u16; TILE_LENGTH]]),
        tile_count: usize,
        histogram_count: usize,
        bucket_count: usize,
    ) -> Vec<Field> {
        let total_count = histogram_count * bucket_count;
        let mut buckets = vec![Lanes::default(); total_count.next_multiple_of(MAX_LANE_COUNT)];
        let mut indexes = vec![[0; TILE_LENGTH]; histogram_count];
        let mut sums = Vec::with_capacity(buckets.len());
        dispatch!(self.backend, W => {
            let chunks = self.get_chunks::<W>();
            for tile in 0..tile_count {
                source(tile, &mut indexes);
                W::run(
                    #[inline(always)]
                    || {
                        for row in (0..TILE_LENGTH).step_by(W::LANE_COUNT) {
                            let index = (tile * TILE_LENGTH + row) / W::LANE_COUNT;
                            chunks.prefetch_chunk(index + PREFETCH_CHUNK_COUNT);
                            let chunk = chunks.load_chunk(index);
                            let mut records = [Lanes::default(); W::LANE_COUNT];
                            split_into_records(chunk, |lane, record| records[lane] = record);
                            for (indexes, buckets) in indexes.iter().zip(buckets.chunks_mut(bucket_count)) {
                                for (&index, record) in indexes[row..row + W::LANE_COUNT].iter().zip(&records) {
                                    let bucket = &mut buckets[usize::from(index)];
                                    *bucket = W::add_lanes(bucket, record);
                                }
                            }
                        }
                    },
                );
            }
            for buckets in buckets.chunks(W::LANE_COUNT) {
                let sum = W::run(
                    #[inline(always)]
                    || join_records(W::gather(|lane| &buckets[lane])),
                );
                sums.extend(sum.convert_elements());
            }
        });
        sums.truncate(total_count);
        sums
    }
}
