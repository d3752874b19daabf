//! Sums of weighted lookups over lists of rows, with one multiplication for each listed row. They are
//! for lists that are too short to share the products of all rows.

use std::ops::Range;

use super::lookups::{Addend, LookupSum, LookupTable, join_entry_sums};
use super::packed::{MAX_TERM_COUNT, PackedField, ProductSum};
use super::{Field, FieldVector};
use crate::backend::{Backend, Lanes, MAX_LANE_COUNT, Word, build_array, dispatch};
use crate::row_lists::BLOCK_LENGTH;

impl FieldVector {
    /// Returns `sum_row self[row] * lookups[k](row)` over each of `list_count` lists of rows, for each
    /// `k < 8`. For each of at most 256 `blocks`, `visit_lists` calls its second argument with the
    /// indexes of lists and their rows in the block.
    ///
    /// There must be 1 to 8 `lookups`, with the same tables. Their scales must be prefixes of those of the first.
    /// The sums for a missing one are zero.
    pub fn sum_listed_lookups(
        &self,
        lookups: &[LookupSum],
        list_count: usize,
        blocks: Range<usize>,
        mut visit_lists: impl FnMut(usize, &mut dyn FnMut(usize, &[u16])),
    ) -> Vec<[Field; MAX_LANE_COUNT]> {
        assert!(blocks.len() <= 256, "{} blocks exceed the limit", blocks.len());
        let mut sums = vec![[Field::default(); MAX_LANE_COUNT]; list_count];
        dispatch!(self.backend, W => {
            let part_count = lookups.len().div_ceil(W::LANE_COUNT);
            let mut totals = vec![ProductSum::<W>::zero(); list_count * part_count];
            for block in blocks {
                let weights = &self.get_chunks::<W>().0[block * BLOCK_LENGTH / W::LANE_COUNT..];
                let parts = Vec::from_iter(lookups.chunks(W::LANE_COUNT).map(|part| BlockLookups::new(part, block)));
                visit_lists(block, &mut |list, rows| {
                    for rows in rows.chunks(MAX_TERM_COUNT) {
                        for (part, total) in parts.iter().zip(&mut totals[list * part_count..]) {
                            part.add_rows(total, weights, rows);
                        }
                    }
                });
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
struct BlockLookups<'a> {
    first: &'a LookupSum<'a>,
    columns: Vec<LaneColumns<'a>>,
}

/// The codes of one column of each lane, and the lanes that have no such column.
type LaneColumns<'a> = ([&'a [u16; BLOCK_LENGTH]; MAX_LANE_COUNT], u8);

impl<'a> BlockLookups<'a> {
    fn new(lookups: &'a [LookupSum<'a>], block: usize) -> Self {
        let list_columns = |index: usize| {
            let mut missing_lanes = 0;
            let columns = std::array::from_fn(|lane| {
                let column = lookups.get(lane).and_then(|lookups| lookups.columns.get(index));
                missing_lanes |= u8::from(column.is_none()) << lane;
                let column = column.unwrap_or(&lookups[0].columns[0]);
                &column.as_chunks().0[block]
            });
            (columns, missing_lanes)
        };
        Self {
            first: &lookups[0],
            columns: (0..lookups[0].columns.len()).map(list_columns).collect(),
        }
    }

    /// Returns integers below `16 l`.
    #[inline(always)]
    fn load_strip<W: Word>(
        tables: &[LookupTable],
        strip: &[LaneColumns],
        row: usize,
    ) -> PackedField<W> {
        let mut sums = [Lanes::default(); MAX_LANE_COUNT];
        for (table, (columns, missing_lanes)) in tables.iter().zip(strip) {
            for lane in 0..W::LANE_COUNT {
                if missing_lanes >> lane & 1 == 0 {
                    sums[lane] =
                        table.add_entry::<W>(&sums[lane], columns[lane][row % BLOCK_LENGTH]);
                }
            }
        }
        join_entry_sums(|lane| &sums[lane])
    }

    fn add_rows<W: Word>(
        &self,
        total: &mut ProductSum<W>,
        weights: &[PackedField<W>],
        rows: &[u16],
    ) {
        let (tables, table) = (self.first.tables, &self.first.tables[0]);
        let sum = if tables.len() > 1 {
            sum_rows(
                weights,
                rows,
                #[inline(always)]
                |row| {
                    if self.first.is_plain {
                        return Self::load_strip(tables, &self.columns, row);
                    }
                    let mut sum = ProductSum::zero();
                    for (strip, scale) in self.columns.chunks(tables.len()).zip(&self.first.scales)
                    {
                        sum.add_product(
                            Self::load_strip(tables, strip, row),
                            PackedField::splat(scale),
                        );
                    }
                    sum.reduce()
                },
            )
        } else if self.first.is_plain {
            let (columns, _) = &self.columns[0];
            sum_rows(
                weights,
                rows,
                #[inline(always)]
                |row| table.gather_codes(|lane| columns[lane][row % BLOCK_LENGTH]),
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
                        let values = table.gather_codes(|lane| columns[lane][row % BLOCK_LENGTH]);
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
