//! The sumcheck of `sum_{g,i} weight(i) V(g) prod_d F_d(g, i)`, where each `F_d(g, .)` is a constant plus
//! a linear combination of bitmaps. A group `g` is a tree or a feature.
//!
//! The rounds that bind `g` dominate the prover's time. Each recomputes `F_d` from the bitmaps, so no
//! table has an entry for every `g` and `i`.

use std::collections::BTreeMap;

use rayon::prelude::*;
use zkpot_model::Predicate;
use zkpot_simd::{Backend, FieldVector, MaskedSums, TILE_LENGTH, TileBitmap};

use super::rounds::{add_polynomials, run_product_rounds};
use super::tree::SlottedTree;
use super::witness::ForestWitness;
use crate::field::{Field, ONE, ZERO, iter_powers};
use crate::forest::code_bitmaps::EMPTY_BITMAP;
use crate::forest::constraints::{Challenges, multiply_inputs};
use crate::forest::layout::ForestLayout;
use crate::prover::cancellation::check_cancellation;
use crate::prover::channel::Channel;

const TILES_PER_TASK: usize = 8;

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
            factors[slot.level].insert(slot.predicate, powers[slot.level][index]);
        }
        Group { value, factors }
    };
    let groups = witness.model.trees.iter().zip(tree_values).map(build_group).collect();
    let write_bitmaps = |tile: usize, predicates: &[Predicate], bitmaps: &mut [TileBitmap]| {
        witness.codes.evaluate_predicates(tile, predicates.iter(), bitmaps);
    };
    let constants = vec![ONE; layout.depth];
    let sum = GroupSum { layout, constants, write_bitmaps: &write_bitmaps };
    let result = sum.run_rounds(groups, layout.tree_bits, row_weights, channel);
    (challenges.tree_point, challenges.sample_point) = (result.group_point, result.sample_point);
    channel.prove_polynomial(&result.inputs, layout.depth + 1, &multiply_inputs);
}

/// The extensions of `V` and `F_d` for one value of the unbound variables.
pub(super) struct Group<Key> {
    pub value: Field,
    /// For one or more factors, the weight of each bitmap. Omitted factors must be 1.
    pub factors: Vec<BTreeMap<Key, Field>>,
}

impl<Key: Copy + Ord> Group<Key> {
    /// A missing second group is padding: its value is 0 and it has no bitmaps.
    fn fold_pair(pair: &[Self], challenge: Field) -> Self {
        let mut folded = Self { value: ZERO, factors: vec![BTreeMap::new(); count_factors(pair)] };
        for (group, scale) in pair.iter().zip([ONE - challenge, challenge]) {
            folded.value += scale * group.value;
            for (sums, weights) in folded.factors.iter_mut().zip(&group.factors) {
                for (&key, weight) in weights {
                    *sums.entry(key).or_insert(ZERO) += scale * weight;
                }
            }
        }
        folded
    }
}

fn count_factors<Key>(pair: &[Group<Key>]) -> usize {
    pair.iter().map(|group| group.factors.len()).max().unwrap_or(0)
}

/// Writes the bitmap of each key, for the tile with the given index. Padding rows are in no bitmap.
type KeySource<'a, Key> = &'a (dyn Fn(usize, &[Key], &mut [TileBitmap]) + Sync);

/// The parts of the sum that all groups share.
pub(super) struct GroupSum<'a, Key> {
    pub layout: &'a ForestLayout,
    /// The constant of each factor.
    pub constants: Vec<Field>,
    pub write_bitmaps: KeySource<'a, Key>,
}

pub(super) struct BoundGroups {
    pub group_point: Vec<Field>,
    pub sample_point: Vec<Field>,
    /// `V`, then each `F_d`.
    pub inputs: Vec<Field>,
}

impl<Key: Copy + Ord + Send + Sync> GroupSum<'_, Key> {
    pub fn run_rounds(
        &self,
        mut groups: Vec<Group<Key>>,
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

    fn count_tiles(&self) -> usize {
        self.layout.sample_count.div_ceil(TILE_LENGTH)
    }

    fn sum_pair(&self, pair: &[Group<Key>], row_weights: &FieldVector) -> Vec<Field> {
        let (mut keys, mut tables) = (Vec::new(), Vec::new());
        for (factor, &constant) in self.constants[..count_factors(pair)].iter().enumerate() {
            for side in 0..2 {
                let terms = pair.get(side).and_then(|group| group.factors.get(factor));
                keys.extend(terms.into_iter().flat_map(BTreeMap::keys));
                tables.push((
                    constant,
                    terms.into_iter().flat_map(BTreeMap::values).copied().collect(),
                ));
            }
        }
        let lines = MaskedSums::new(Backend::select(), tables);
        let sum_tiles = |start: usize| {
            check_cancellation();
            let source = |tile: usize, bitmaps: &mut [TileBitmap]| {
                (self.write_bitmaps)(tile, &keys, bitmaps)
            };
            let tiles = start..self.count_tiles().min(start + TILES_PER_TASK);
            lines.sum_line_products(&source, row_weights, tiles)
        };
        let starts = (0..self.count_tiles()).into_par_iter().step_by(TILES_PER_TASK);
        let sums = starts.map(sum_tiles).reduce(Vec::new, add_polynomials);

        let (low, high) = (pair[0].value, pair.get(1).map_or(ZERO, |group| group.value));
        let shifted = [ZERO].iter().chain(&sums).map(|sum| (high - low) * sum);
        add_polynomials(shifted.collect(), sums.iter().map(|sum| low * sum).collect())
    }

    /// Returns the table of each factor, including the padding rows.
    fn build_tables(&self, factors: &[BTreeMap<Key, Field>]) -> Vec<FieldVector> {
        let tile_count = (1 << self.layout.benchmark_bits) / TILE_LENGTH;
        let ones = FieldVector::from_outer_product(
            Backend::select(),
            &[ONE; TILE_LENGTH],
            &vec![ONE; tile_count],
        );
        let build_table = |(terms, &constant): (&BTreeMap<Key, Field>, &Field)| {
            let (keys, weights): (Vec<Key>, Vec<Field>) = terms.iter().unzip();
            let source = |tile: usize, bitmaps: &mut [TileBitmap]| {
                if tile < self.count_tiles() {
                    (self.write_bitmaps)(tile, &keys, bitmaps);
                } else {
                    bitmaps.fill(EMPTY_BITMAP);
                }
            };
            MaskedSums::new(Backend::select(), [(constant, weights)])
                .multiply_vector(&source, &ones, tile_count)
        };
        factors.par_iter().zip(&self.constants).map(build_table).collect()
    }
}
