//! Sums of weighted lookups over lists of rows, with one multiplication for each listed row. They are
//! for lists that are too short to share the products of all rows.

use super::lookups::{Addend, LookupSum, LookupTable};
use super::packed::{MAX_TERM_COUNT, PackedField, ProductSum};
use super::{Field, FieldVector};
use crate::backend::{Backend, MAX_LANE_COUNT, Word, build_array, dispatch};

/// The most lookup sums that [`FieldVector::sum_listed_lookups`] accepts.
pub const MAX_LOOKUP_COUNT: usize = MAX_LANE_COUNT;

impl FieldVector {
    /// Returns `sum_row self[row] * lookups[k](row)` over each of `list_count` lists of rows, for each
    /// `k < 8`. Each of `blocks` has its first row, and each list's rows relative to that.
    ///
    /// There must be 1 to 8 `lookups`, with one table. Their scales must be prefixes of those of the first.
    /// The sums for a missing one are zero. The blocks must have at most 2^19 rows in total, and there
    /// must be at most 2,048.
    pub fn sum_listed_lookups<'a, const LENGTH: usize>(
        &self,
        lookups: &[LookupSum],
        list_count: usize,
        blocks: impl Iterator<Item = (usize, impl Iterator<Item = &'a [u16]>)>,
    ) -> Vec<[Field; MAX_LOOKUP_COUNT]> {
        let mut sums = vec![[Field::default(); MAX_LOOKUP_COUNT]; list_count];
        dispatch!(self.backend, W => {
            let part_count = lookups.len().div_ceil(W::LANE_COUNT);
            let mut totals = vec![ProductSum::<W>::zero(); list_count * part_count];
            for (first_row, lists) in blocks {
                let weights = &self.get_chunks::<W>().0[first_row / W::LANE_COUNT..];
                let blocks = lookups.chunks(W::LANE_COUNT).map(|part| BlockLookups::<LENGTH>::new(part, first_row));
                let blocks = Vec::from_iter(blocks);
                for (rows, totals) in lists.zip(totals.chunks_mut(part_count)) {
                    for rows in rows.chunks(MAX_TERM_COUNT) {
                        for (block, total) in blocks.iter().zip(&mut *totals) {
                            block.add_rows(total, weights, rows);
                        }
                    }
                }
            }
            for (sums, totals) in sums.iter_mut().zip(totals.chunks(part_count)) {
                let values = totals.iter().flat_map(ProductSum::convert_elements);
                sums[..lookups.len()].iter_mut().zip(values).for_each(|(sum, value)| *sum = value);
            }
        });
        sums
    }
}

/// One block of the columns of one lookup sum for each lane.
struct BlockLookups<'a, const LENGTH: usize> {
    first: &'a LookupSum<'a>,
    /// For each scale, the codes of each lane, and the lanes that have no such column.
    columns: Vec<([&'a [u16; LENGTH]; MAX_LANE_COUNT], u8)>,
}

impl<'a, const LENGTH: usize> BlockLookups<'a, LENGTH> {
    fn new(lookups: &'a [LookupSum<'a>], first_row: usize) -> Self {
        let list_columns = |index: usize| {
            let mut missing_lanes = 0;
            let columns = std::array::from_fn(|lane| {
                let column = lookups.get(lane).and_then(|lookups| lookups.columns.get(index));
                missing_lanes |= u8::from(column.is_none()) << lane;
                let column = column.unwrap_or(&lookups[0].columns[0]);
                column[first_row..].first_chunk().expect("a column has whole blocks")
            });
            (columns, missing_lanes)
        };
        Self {
            first: &lookups[0],
            columns: (0..lookups[0].columns.len()).map(list_columns).collect(),
        }
    }

    fn add_rows<W: Word>(
        &self,
        total: &mut ProductSum<W>,
        weights: &[PackedField<W>],
        rows: &[u16],
    ) {
        let table = self.first.table;
        let sum = if self.first.is_plain {
            let (columns, _) = &self.columns[0];
            sum_rows(
                weights,
                rows,
                #[inline(always)]
                |row| table.gather_codes(|lane| columns[lane][row % LENGTH]),
            )
        } else {
            sum_rows(
                weights,
                rows,
                #[inline(always)]
                |row| {
                    let mut sum = ProductSum::zero();
                    for ((columns, missing_lanes), scale) in
                        self.columns.iter().zip(&self.first.scales)
                    {
                        let scale = build_array!(5, |i| W::splat(scale[i])
                            .blend(*missing_lanes, W::splat(0)));
                        let values = table.gather_codes(|lane| columns[lane][row % LENGTH]);
                        sum.add_product(values, PackedField(scale));
                    }
                    sum.reduce()
                },
            )
        };
        W::run(
            #[inline(always)]
            || total.add_element(sum),
        );
    }
}

/// Returns the sum of `weights[row] * load_factor(row)` over at most 256 `rows`.
#[inline(always)]
fn sum_rows<W: Word>(
    weights: &[PackedField<W>],
    rows: &[u16],
    load_factor: impl Fn(usize) -> PackedField<W>,
) -> PackedField<W> {
    W::run(
        #[inline(always)]
        || {
            let mut sum = ProductSum::zero();
            for &row in rows {
                let row = usize::from(row);
                let weight = &weights[row / W::LANE_COUNT].0;
                let weight = build_array!(5, |i| weight[i].broadcast_lane(row % W::LANE_COUNT));
                sum.add_product(load_factor(row), PackedField(weight));
            }
            sum.reduce()
        },
    )
}

impl LookupTable {
    /// Multiplies each of `addends` by the entry for its code. Their number must be a multiple of 16.
    pub fn multiply_addends(&self, backend: Backend, addends: &mut [Addend], codes: &[u16]) {
        assert!(addends.len().is_multiple_of(2 * MAX_LANE_COUNT), "{} addends", addends.len());
        assert_eq!(codes.len(), addends.len(), "codes must have one entry per addend");
        dispatch!(backend, W => W::run(
            #[inline(always)]
            || {
                let pairs = addends.chunks_exact_mut(2 * W::LANE_COUNT);
                for (addends, codes) in pairs.zip(codes.chunks_exact(2 * W::LANE_COUNT)) {
                    // The processor overlaps the two reductions.
                    let products: [PackedField<W>; 2] = build_array!(2, |half| {
                        let start = half * W::LANE_COUNT;
                        Addend::gather_chunk(|lane| &addends[start + lane])
                            * self.gather_codes(|lane| codes[start + lane])
                    });
                    for (product, addends) in products.into_iter().zip(addends.chunks_exact_mut(W::LANE_COUNT)) {
                        Addend::scatter_chunk(product, |lane, addend| addends[lane] = addend);
                    }
                }
            },
        ));
    }
}
