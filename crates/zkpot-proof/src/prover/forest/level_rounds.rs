//! One round per level, which separates the benchmark's rows from the leaves.
//!
//! The literal of leaf `l` at level `d` on row `i` is the middle coefficient of `F_d(i; X) G_d(l; X)`.
//! The deepest level is bound first. The unbound literals then still select one node for each row, so
//! a round needs only the total weight of the rows that reach each node and satisfy each slot.

use rayon::prelude::*;
use zkpot_simd::{Backend, FieldVector, MaskedSums, TILE_LENGTH, TileBitmap};

use super::bitmaps::{BitmapList, append_bits, iter_set_bits};
use super::rounds::add_polynomials;
use super::tree::{Frontier, Leaf, SlottedTree};
use super::witness::ForestWitness;
use crate::constraints::add_scaled;
use crate::field::{Field, ONE, ZERO, iter_powers};
use crate::forest::constraints::Challenges;
use crate::forest::layout::ForestLayout;
use crate::prover::cancellation::check_cancellation;
use crate::prover::channel::Channel;

/// With up to this many unbound slots, rows that satisfy the same ones are merged.
const MAX_PATTERN_BITS: usize = 10;
/// The number of one level's slots that share a histogram.
const SLOTS_PER_HISTOGRAM: usize = 4;
/// A tree that is deeper keeps its rows' weights between rounds, instead of multiplying all bound
/// factors again.
const MAX_UNCACHED_DEPTH: usize = 8;
/// The limit on the memory of those weights.
pub(crate) const MAX_CACHE_BYTES: usize = 1 << 30;

/// Returns `V(t) = sum_l value(t, l) prod_d G_d(t, l)` for each tree.
pub(super) fn run_level_rounds(
    layout: &ForestLayout,
    witness: &ForestWitness,
    row_weights: &FieldVector,
    challenges: &mut Challenges,
    channel: &mut dyn Channel,
) -> Vec<Field> {
    let cached_tree_count =
        MAX_CACHE_BYTES / (FieldVector::BYTES_PER_ELEMENT * layout.sample_count);
    let build_state =
        |(index, tree): (usize, _)| TreeState::new(witness, tree, index < cached_tree_count);
    let mut states: Vec<_> = witness.model.trees.iter().enumerate().map(build_state).collect();
    let mut context = Context {
        tile_count: witness.codes.get_tile_count(),
        row_weights,
        powers: vec![Vec::new(); layout.depth],
    };
    let slot_count = layout.get_slot_count();
    for level in (0..layout.depth).rev() {
        let states_by_task = states.par_iter_mut().with_max_len(1);
        let polynomials =
            states_by_task.map(|state| state.compute_round(&context, level, slot_count));
        let polynomial = polynomials.reduce(Vec::new, add_polynomials);
        let challenge = channel.exchange_padded_round(polynomial, 2 * slot_count);
        let powers: Vec<_> = iter_powers(challenge).take(slot_count + 1).collect();
        states.par_iter_mut().for_each(|state| state.bind_leaves(level, &powers));
        context.powers[level] = powers;
        challenges.levels.insert(0, challenge);
    }
    states.iter().map(|state| state.leaf_values.iter().sum()).collect()
}

struct Context<'a> {
    tile_count: usize,
    /// `e(i)`.
    row_weights: &'a FieldVector,
    /// The powers of the challenge of each bound level.
    powers: Vec<Vec<Field>>,
}

/// For each member of a frontier, the weight of its rows, then that of its rows that satisfy each
/// slot of the frontier's level. A row's weight is `e(i)` times the bound factors `F_d(i)`.
type MemberSums = Vec<Vec<Field>>;

struct TreeState<'a> {
    tree: &'a SlottedTree,
    bitmaps: BitmapList<'a>,
    /// Each leaf's value times its bound factors `G_d`.
    leaf_values: Vec<Field>,
    /// The sums of every level below the deepest split.
    leaf_sums: Option<MemberSums>,
    is_cached: bool,
    /// The rows' weights, which include the factors of the levels from this one.
    cache: Option<(FieldVector, usize)>,
    /// Once few slots are unbound, the weight of the rows that satisfy each subset of them.
    pattern_weights: Vec<Field>,
}

impl<'a> TreeState<'a> {
    fn new(witness: &'a ForestWitness, tree: &'a SlottedTree, fits_cache: bool) -> Self {
        Self {
            tree,
            bitmaps: witness.list_slot_bitmaps(tree),
            leaf_values: tree.leaves.iter().map(|leaf| leaf.value.into()).collect(),
            leaf_sums: None,
            is_cached: fits_cache && tree.get_depth() > MAX_UNCACHED_DEPTH,
            cache: None,
            pattern_weights: Vec::new(),
        }
    }

    fn compute_round(&mut self, context: &Context, level: usize, slot_count: usize) -> Vec<Field> {
        check_cancellation();
        let (frontier, slots) = (self.tree.build_frontier(level), self.tree.find_slots(level));
        let sums = match self.leaf_sums.take() {
            Some(sums) if slots.is_empty() => sums,
            _ if slots.end <= MAX_PATTERN_BITS => self.sum_patterns(context, &frontier, level),
            _ => self.sum_rows(context, &frontier, level),
        };
        let mut polynomial = vec![ZERO; 2 * slot_count + 1];
        for (leaf, value) in self.tree.leaves.iter().zip(&self.leaf_values) {
            let exponents = [0].into_iter().chain(slots.clone().map(|slot| slot + 1));
            for (row_exponent, sum) in exponents.zip(&sums[frontier.find_ancestor(leaf)]) {
                let product = *sum * value;
                let products = [product, -product];
                for (leaf_exponent, is_negative) in iter_leaf_terms(leaf, level, slot_count) {
                    polynomial[row_exponent + leaf_exponent] += products[usize::from(is_negative)];
                }
            }
        }
        self.leaf_sums = slots.is_empty().then_some(sums);
        polynomial
    }

    fn bind_leaves(&mut self, level: usize, powers: &[Field]) {
        for (leaf, value) in self.tree.leaves.iter().zip(&mut self.leaf_values) {
            let add_term = |sum: Field, (exponent, is_negative): (usize, bool)| {
                if is_negative { sum - powers[exponent] } else { sum + powers[exponent] }
            };
            *value *= iter_leaf_terms(leaf, level, powers.len() - 1).fold(ZERO, add_term);
        }
    }

    fn sum_rows(&mut self, context: &Context, frontier: &Frontier, level: usize) -> MemberSums {
        let slots = self.tree.find_slots(level);
        let write_indexes = |bitmaps: &[TileBitmap], histograms: &mut [[u16; TILE_LENGTH]]| {
            histograms.fill(frontier.find_members(bitmaps));
            let groups = bitmaps[slots.start..].chunks(SLOTS_PER_HISTOGRAM);
            histograms
                .iter_mut()
                .zip(groups)
                .for_each(|(indexes, group)| append_bits(indexes, group));
        };
        let histogram_count = slots.len().div_ceil(SLOTS_PER_HISTOGRAM).max(1);
        let bucket_count = frontier.member_count << slots.len().min(SLOTS_PER_HISTOGRAM);
        let buckets =
            self.sum_histograms(context, level, write_indexes, histogram_count, bucket_count);

        let mut sums = vec![vec![ZERO; 1 + slots.len()]; frontier.member_count];
        for (histogram, buckets) in buckets.chunks(bucket_count).enumerate() {
            let start = histogram * SLOTS_PER_HISTOGRAM;
            let bit_count = (slots.len() - start).min(SLOTS_PER_HISTOGRAM);
            for (sums, buckets) in sums.iter_mut().zip(buckets.chunks(1 << bit_count)) {
                sums[0] = buckets.iter().sum();
                for (pattern, weight) in buckets.iter().enumerate() {
                    iter_set_bits(pattern).for_each(|bit| sums[1 + start + bit] += weight);
                }
            }
        }
        sums
    }

    fn sum_patterns(&mut self, context: &Context, frontier: &Frontier, level: usize) -> MemberSums {
        let slots = self.tree.find_slots(level);
        if self.pattern_weights.is_empty() {
            let write_indexes = |bitmaps: &[TileBitmap], histograms: &mut [[u16; TILE_LENGTH]]| {
                histograms[0] = [0; TILE_LENGTH];
                append_bits(&mut histograms[0], bitmaps);
            };
            self.pattern_weights =
                self.sum_histograms(context, level, write_indexes, 1, 1 << slots.end);
            self.cache = None;
        }
        // The remaining bits are the slots of the level that the last round bound.
        let bound_weights = self.pattern_weights.split_off(1 << slots.end);
        for (pattern, weights) in (1..).zip(bound_weights.chunks(1 << slots.end)) {
            let powers = &context.powers[level + 1][slots.end + 1..];
            let factor = iter_set_bits(pattern).fold(ONE, |sum, bit| sum + powers[bit]);
            add_scaled(&mut self.pattern_weights, factor, weights.iter().copied());
        }
        let mut sums = vec![vec![ZERO; 1 + slots.len()]; frontier.member_count];
        for (pattern, weight) in self.pattern_weights.iter().enumerate() {
            let sums = &mut sums[frontier.find_member(pattern)];
            iter_set_bits(pattern >> slots.start << 1 | 1).for_each(|index| sums[index] += weight);
        }
        sums
    }

    /// Calls [`FieldVector::sum_histograms`] on the rows' weights in the round of `level`.
    /// `write_indexes` receives a tile's bitmaps of the unbound slots.
    fn sum_histograms(
        &mut self,
        context: &Context,
        level: usize,
        write_indexes: impl Fn(&[TileBitmap], &mut [[u16; TILE_LENGTH]]),
        histogram_count: usize,
        bucket_count: usize,
    ) -> Vec<Field> {
        let (tree, cache) = (self.tree, self.cache.take());
        let (tile_count, slot_count) = (context.tile_count, tree.find_slots(level).end);
        let (weights, end_level) = match &cache {
            Some((weights, first_level)) => (weights, *first_level),
            None => (context.row_weights, tree.get_depth()),
        };
        let product = (level + 1 < end_level).then(|| {
            let list_terms = |level: usize| {
                (ONE, tree.find_slots(level).map(|slot| context.powers[level][slot + 1]).collect())
            };
            let factors =
                MaskedSums::new(Backend::select(), (level + 1..end_level).map(list_terms));
            let write_bitmaps = |tile: usize, bitmaps: &mut [TileBitmap]| {
                self.bitmaps.write_tile(tile, slot_count, bitmaps)
            };
            factors.multiply_vector(&write_bitmaps, weights, tile_count)
        });
        let weights = product.as_ref().unwrap_or(weights);
        let source = |tile: usize, histograms: &mut [[u16; TILE_LENGTH]]| {
            write_indexes(&self.bitmaps.load_tile(tile, slot_count), histograms);
        };
        let buckets = weights.sum_histograms(&source, tile_count, histogram_count, bucket_count);
        self.cache = product.filter(|_| self.is_cached).map(|weights| (weights, level + 1));
        buckets
    }
}

/// Iterates over the exponents of `G_d(leaf; X)`, and whether each has the coefficient -1.
fn iter_leaf_terms(
    leaf: &Leaf,
    level: usize,
    slot_count: usize,
) -> impl Iterator<Item = (usize, bool)> {
    let constant = (!leaf.goes_left(level)).then_some((slot_count, false));
    leaf.path
        .iter()
        .map(move |&(slot, sign)| (slot_count - 1 - usize::from(slot), sign < 0))
        .chain(constant)
}
