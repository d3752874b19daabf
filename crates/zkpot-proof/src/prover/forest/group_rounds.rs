//! The sumcheck of `sum_{g,i} weight(i) V(g) prod_d F_d(g, i)`, where each `F_d(g, .)` is a constant plus
//! a linear combination of bitmaps. A group `g` is a tree or a feature.
//!
//! The rounds that bind `g` dominate the prover's time. Each recomputes `F_d` from the bitmaps, so no
//! table has an entry for every `g` and `i`.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use rayon::prelude::*;
use zkpot_simd::{Backend, FieldVector, MaskedSums, TILE_LENGTH, TileBitmap};

use super::bitmaps::{BitmapList, append_bits};
use super::rounds::{add_polynomials, multiply_by_line, run_product_rounds};
use super::tree::SlottedTree;
use super::witness::ForestWitness;
use crate::field::{Field, ONE, ZERO, iter_powers};
use crate::forest::constraints::{Challenges, multiply_inputs};
use crate::forest::layout::ForestLayout;
use crate::prover::cancellation::check_cancellation;
use crate::prover::channel::Channel;

const TILES_PER_TASK: usize = 4;
/// Two oblivious trees of depth 6 have 12 bitmaps, and so at most 2^12 distinct rows.
const MAX_PATTERN_BITS: usize = 14;

/// Bitmap `k` has the rows whose index has bit `k`.
static PATTERN_BITMAPS: LazyLock<[Vec<TileBitmap>; MAX_PATTERN_BITS]> = LazyLock::new(|| {
    std::array::from_fn(|bit| {
        let build_byte = |first_row: usize| {
            (0..8).fold(0, |byte, k| byte | ((first_row + k) >> bit & 1) << k) as u8
        };
        let first_rows = (0..1 << MAX_PATTERN_BITS).step_by(TILE_LENGTH);
        first_rows
            .map(|first_row| std::array::from_fn(|byte| build_byte(first_row + 8 * byte)))
            .collect()
    })
});

/// Proves `sum_{t,i} e(i) V(t) prod_d F_d(t, i)`, given `e` and `V`.
pub(super) fn run_sample_sumcheck(
    layout: &ForestLayout,
    witness: &ForestWitness,
    row_weights: FieldVector,
    tree_values: Vec<Field>,
    challenges: &mut Challenges,
    channel: &mut dyn Channel,
) {
    let powers =
        challenges.levels.iter().map(|&x| iter_powers(x).skip(1).take(layout.get_slot_count()));
    let powers: Vec<Vec<Field>> = powers.map(Iterator::collect).collect();
    let build_group = |(tree, value): (&SlottedTree, Field)| {
        let mut factors = vec![BTreeMap::new(); tree.get_depth().max(1)];
        for (index, slot) in tree.slots.iter().enumerate() {
            factors[slot.level].insert(witness.find_predicate(slot), powers[slot.level][index]);
        }
        Group { value, factors }
    };
    let groups = witness.model.trees.iter().zip(tree_values).map(build_group).collect();
    let constants = vec![ONE; layout.depth];
    let sum = GroupSum { layout, constants, bitmaps: &witness.decisions };
    let result = sum.run_rounds(groups, layout.tree_bits, row_weights, channel);
    (challenges.tree_point, challenges.sample_point) = (result.group_point, result.sample_point);
    channel.prove_polynomial(&result.inputs, layout.depth + 1, &multiply_inputs);
}

/// The extensions of `V` and `F_d` for one value of the unbound variables.
pub(super) struct Group {
    pub value: Field,
    /// For one or more factors, the weight of each bitmap's index. Omitted factors must be 1.
    pub factors: Vec<BTreeMap<usize, Field>>,
}

impl Group {
    /// A missing second group is padding: its value is 0 and it has no bitmaps.
    fn fold_pair(pair: &[Self], challenge: Field) -> Self {
        let mut folded = Self { value: ZERO, factors: vec![BTreeMap::new(); count_factors(pair)] };
        for (group, scale) in pair.iter().zip([ONE - challenge, challenge]) {
            folded.value += scale * group.value;
            for (sums, weights) in folded.factors.iter_mut().zip(&group.factors) {
                for (&index, weight) in weights {
                    *sums.entry(index).or_insert(ZERO) += scale * weight;
                }
            }
        }
        folded
    }
}

fn count_factors(pair: &[Group]) -> usize {
    pair.iter().map(|group| group.factors.len()).max().unwrap_or(0)
}

/// The parts of the sum that all groups share.
pub(super) struct GroupSum<'a> {
    pub layout: &'a ForestLayout,
    /// The constant of each factor.
    pub constants: Vec<Field>,
    /// Each has the rows of each tile. Padding rows are in no bitmap.
    pub bitmaps: &'a [Vec<TileBitmap>],
}

pub(super) struct BoundGroups {
    pub group_point: Vec<Field>,
    pub sample_point: Vec<Field>,
    /// `V`, then each `F_d`.
    pub inputs: Vec<Field>,
}

impl GroupSum<'_> {
    pub fn run_rounds(
        &self,
        mut groups: Vec<Group>,
        group_bits: usize,
        row_weights: FieldVector,
        channel: &mut dyn Channel,
    ) -> BoundGroups {
        let degree = self.constants.len() + 1;
        let mut group_point = Vec::new();
        for _ in 0..group_bits {
            let polynomials = groups.par_chunks(2).map(|pair| self.sum_pair(pair, &row_weights));
            let polynomial = polynomials.reduce(Vec::new, add_polynomials);
            let challenge = channel.exchange_padded_round(polynomial, degree);
            groups = groups.par_chunks(2).map(|pair| Group::fold_pair(pair, challenge)).collect();
            group_point.push(challenge);
        }
        let Group { value, factors } = &groups[0];
        let mut tables = self.build_tables(factors);
        tables.push(row_weights);
        let (sample_point, mut inputs) =
            run_product_rounds(tables, *value, self.layout.benchmark_bits, degree, channel);
        inputs.pop();
        inputs.insert(0, *value);
        inputs.resize(degree, ONE);
        BoundGroups { group_point, sample_point, inputs }
    }

    fn sum_pair(&self, pair: &[Group], row_weights: &FieldVector) -> Vec<Field> {
        let (mut bitmaps, mut tables) = (Vec::new(), Vec::new());
        for (factor, &constant) in self.constants[..count_factors(pair)].iter().enumerate() {
            for side in 0..2 {
                let terms = pair.get(side).and_then(|group| group.factors.get(factor));
                let (table_bitmaps, weights) =
                    terms.map(|terms| self.list_terms(terms)).unwrap_or_default();
                bitmaps.extend(table_bitmaps.0);
                tables.push((constant, weights));
            }
        }
        let (lines, bitmaps) = (MaskedSums::new(Backend::select(), tables), BitmapList(bitmaps));
        let tile_count = self.layout.sample_count.div_ceil(TILE_LENGTH);
        let bit_count = bitmaps.0.len();
        let sums = if bit_count <= MAX_PATTERN_BITS && 4 << bit_count <= self.layout.sample_count {
            // The rows that are in the same bitmaps have the same lines, so they are merged.
            let write_patterns = |tile: usize, histograms: &mut [[u16; TILE_LENGTH]]| {
                histograms[0] = [0; TILE_LENGTH];
                append_bits(&mut histograms[0], &bitmaps.load_tile(tile, bit_count));
            };
            let weights =
                row_weights.sum_histograms(&write_patterns, tile_count, 1, 1 << bit_count);
            let patterns =
                BitmapList(PATTERN_BITMAPS[..bit_count].iter().map(Vec::as_slice).collect());
            let pattern_weights = FieldVector::from_fields(Backend::select(), &weights);
            sum_line_products(
                &lines,
                &patterns,
                &pattern_weights,
                weights.len().div_ceil(TILE_LENGTH),
            )
        } else {
            sum_line_products(&lines, &bitmaps, row_weights, tile_count)
        };
        multiply_by_line(&sums, (pair[0].value, pair.get(1).map_or(ZERO, |group| group.value)))
    }

    fn list_terms(&self, terms: &BTreeMap<usize, Field>) -> (BitmapList<'_>, Vec<Field>) {
        let bitmaps = terms.keys().map(|&index| &self.bitmaps[index][..]).collect();
        (BitmapList(bitmaps), terms.values().copied().collect())
    }

    /// Returns the table of each factor, including the padding rows.
    fn build_tables(&self, factors: &[BTreeMap<usize, Field>]) -> Vec<FieldVector> {
        let tile_count = (1 << self.layout.benchmark_bits) / TILE_LENGTH;
        let ones = FieldVector::from_outer_product(
            Backend::select(),
            &[ONE; TILE_LENGTH],
            &vec![ONE; tile_count],
        );
        let build_table = |(terms, &constant): (&BTreeMap<usize, Field>, &Field)| {
            let (bitmaps, weights) = self.list_terms(terms);
            let source =
                |tile: usize, outputs: &mut [TileBitmap]| bitmaps.write_tile(tile, 0, outputs);
            MaskedSums::new(Backend::select(), [(constant, weights)])
                .multiply_vector(&source, &ones, tile_count)
        };
        factors.par_iter().zip(&self.constants).map(build_table).collect()
    }
}

fn sum_line_products(
    lines: &MaskedSums,
    bitmaps: &BitmapList,
    row_weights: &FieldVector,
    tile_count: usize,
) -> Vec<Field> {
    let sum_tiles = |start: usize| {
        check_cancellation();
        let source = |tile: usize, outputs: &mut [TileBitmap]| bitmaps.write_tile(tile, 0, outputs);
        lines.sum_line_products(&source, row_weights, start..tile_count.min(start + TILES_PER_TASK))
    };
    let starts = (0..tile_count).into_par_iter().step_by(TILES_PER_TASK);
    starts.map(sum_tiles).reduce(Vec::new, add_polynomials)
}
