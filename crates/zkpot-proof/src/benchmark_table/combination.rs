//! Linear combinations of a table's rows, computed from the benchmark without `zkpot-simd`.

use std::ops::Range;

use ark_ff::PrimeField;
use rayon::prelude::*;
use zkpot_model::{Benchmark, InputOptions, to_code};

use super::input_strips::{InputCache, InputStrips, select_rows};
use super::layout::{DIGIT_WIDTHS, LOW_CODE_BITS, SERIES_PER_FEATURE, TableLayout};
use super::{TableForm, TableKind};
use crate::benchmark_sums::INPUT_LIMB_BITS;
use crate::field::{Field, ONE, ZERO, compute_inner_product, reduce_wide_bytes};
use crate::multilinear::build_eq_table;

/// Makes every limb of an input a nonnegative integer.
const INPUT_OFFSET: i16 = 1 << INPUT_LIMB_BITS;
/// The number of features whose weights stay in the cache while a tile is combined.
const STRIP_WIDTH: usize = 16;
/// The number of benchmark rows that one task combines.
const TILE_ROW_COUNT: usize = 4096;

/// An integer in limbs of radix 2^32, without carries.
type Limbs = [u64; 8];

impl TableForm {
    /// Returns the sum of the table's rows with this form's row weights. It uses no vector kernel.
    pub fn combine_rows(
        &self,
        layout: &TableLayout,
        benchmark: &Benchmark,
        cache: &InputCache,
    ) -> Vec<Field> {
        let blocks = build_eq_table(&self.sample_point[..layout.block_bits]);
        let mut weights = self.expand_series_weights(layout);
        let label_weight = std::mem::replace(&mut weights[layout.get_label_series()], ZERO);
        let mut sums = match layout.kind {
            _ if weights.iter().all(|weight| *weight == ZERO) => vec![ZERO; layout.column_count],
            TableKind::Codes => combine_codes(benchmark, &weights, &blocks),
            TableKind::Inputs(options) => {
                combine_inputs(benchmark, (options, cache), &weights[1..], &blocks)
            }
        };
        if label_weight != ZERO {
            let weights: Vec<_> = blocks.iter().map(|block| [ZERO, label_weight * block]).collect();
            for (sum, labels) in sums.iter_mut().zip(benchmark.get_labels().chunks(blocks.len())) {
                labels.iter().zip(&weights).for_each(|(&y, weight)| *sum += weight[usize::from(y)]);
            }
        }
        sums
    }
}

fn split_limbs(value: Field) -> [u32; 8] {
    pulp::cast(value.into_bigint().0)
}

fn join_limbs(limbs: &Limbs) -> Field {
    let (mut words, mut carry) = ([0u32; 16], 0u128);
    for (index, word) in words[..10].iter_mut().enumerate() {
        carry += u128::from(limbs.get(index).copied().unwrap_or(0));
        (*word, carry) = (carry as u32, carry >> 32);
    }
    reduce_wide_bytes(&pulp::cast(words))
}

fn combine_codes(benchmark: &Benchmark, weights: &[Field], blocks: &[Field]) -> Vec<Field> {
    let build_tables = |mut weights: &[Field]| -> ([Limbs; 64], [Limbs; 256]) {
        let [low, high] = [&DIGIT_WIDTHS[..2], &DIGIT_WIDTHS[2..]].map(|widths| {
            let mut sums = vec![ZERO];
            for width in widths {
                let digit_weights =
                    weights.split_off(..(1 << width) - 1).expect("a weight for each series");
                let terms = digit_weights.iter().flat_map(|w| sums.iter().map(move |sum| *sum + w));
                sums.extend(Vec::from_iter(terms));
            }
            Vec::from_iter(sums.into_iter().map(|sum| split_limbs(sum).map(u64::from)))
        });
        (std::array::from_fn(|index| low[index]), std::array::from_fn(|index| high[index]))
    };
    let width = benchmark.get_feature_count();
    // In parallel, each level of rayon's recursion would hold copies of these 20 KiB on the stack.
    let features = weights[..SERIES_PER_FEATURE * width].chunks(SERIES_PER_FEATURE);
    let tables: Vec<_> = features.map(build_tables).collect();
    let combine_tile = |cells: &[i16]| {
        let mut sums = vec![Limbs::default(); cells.len() / width];
        pulp::Arch::new().dispatch(
            #[inline(always)]
            || {
                for (strip, tables) in tables.chunks(STRIP_WIDTH).enumerate() {
                    for (stored_sum, row) in sums.iter_mut().zip(cells.chunks(width)) {
                        let mut sum = *stored_sum;
                        for ((low, high), &cell) in tables.iter().zip(&row[strip * STRIP_WIDTH..]) {
                            let code = usize::from(to_code(cell));
                            let (low, high) =
                                (&low[code % 64], &high[(code >> LOW_CODE_BITS) % 256]);
                            sum = std::array::from_fn(|i| {
                                sum[i].wrapping_add(low[i]).wrapping_add(high[i])
                            });
                        }
                        *stored_sum = sum;
                    }
                }
            },
        );
        let sums: Vec<_> = sums.iter().map(join_limbs).collect();
        Vec::from_iter(sums.chunks(blocks.len()).map(|sums| compute_inner_product(sums, blocks)))
    };
    benchmark.get_features().par_chunks(TILE_ROW_COUNT * width).flat_map(combine_tile).collect()
}

fn combine_inputs(
    benchmark: &Benchmark,
    (options, cache): (InputOptions, &InputCache),
    weights: &[Field],
    blocks: &[Field],
) -> Vec<Field> {
    let (source, row_count) =
        (InputStrips::new(benchmark, options, cache.has_plain_inputs), benchmark.get_row_count());
    let limb_scales = &[ONE, Field::from(1 << INPUT_LIMB_BITS)][..1 + usize::from(options.is_wide)];
    // For each strip and limb, the weights of the consecutive cells that form one column.
    let build_weights = |range: &Range<usize>, scale: Field| -> Vec<[u32; 8]> {
        let scales = blocks.iter().map(|block| scale * block);
        scales
            .flat_map(|s| weights[range.clone()].iter().map(move |w| split_limbs(s * w)))
            .collect()
    };
    let has_weight = |range: &Range<usize>| weights[range.clone()].iter().any(|w| *w != ZERO);
    let strips = source.strips.iter().enumerate().filter(|(_, (range, _))| has_weight(range));
    let strips: Vec<(_, Vec<_>)> = strips
        .map(|strip @ (_, (range, _))| {
            (strip, limb_scales.iter().map(|&scale| build_weights(range, scale)).collect())
        })
        .collect();
    let input_count = source.strips.last().expect("a network has an input").0.end;
    let row_offset = Field::from(INPUT_OFFSET)
        * limb_scales.iter().sum::<Field>()
        * weights[..input_count].iter().sum::<Field>();
    let combine_tile = |start: usize| {
        let rows = start..row_count.min(start + TILE_ROW_COUNT);
        // A column has at most 2^17 terms, and each is below 2^46.
        let mut sums = vec![Limbs::default(); rows.len().div_ceil(blocks.len())];
        for &((index, (range, inputs)), ref weights) in &strips {
            let limbs = match cache.strips.get(index) {
                Some(limbs) => select_rows(limbs, range.len(), rows.clone()),
                None => source.compute_limbs(inputs, rows.clone()),
            };
            for (cells, weights) in limbs.iter().zip(weights) {
                pulp::Arch::new().dispatch(
                    #[inline(always)]
                    || {
                        for (stored_sum, cells) in sums.iter_mut().zip(cells.chunks(weights.len()))
                        {
                            let mut sum = *stored_sum;
                            for (&cell, weight) in cells.iter().zip(weights) {
                                let entry = u64::from(cell.wrapping_add(INPUT_OFFSET) as u16);
                                sum = std::array::from_fn(|i| {
                                    sum[i].wrapping_add(entry.wrapping_mul(weight[i].into()))
                                });
                            }
                            *stored_sum = sum;
                        }
                    },
                );
            }
        }
        // The block weights sum to 1, so only the last column, which may be short, has less offset.
        let mut sums: Vec<_> = sums.iter().map(|limbs| join_limbs(limbs) - row_offset).collect();
        let padding_weight: Field = blocks[(rows.len() - 1) % blocks.len() + 1..].iter().sum();
        *sums.last_mut().expect("a tile has a row") += row_offset * padding_weight;
        sums
    };
    (0..row_count).into_par_iter().step_by(TILE_ROW_COUNT).flat_map(combine_tile).collect()
}
