//! A prover that follows section 5 of the specification on full tables, and so accepts any digits.

use std::collections::BTreeMap;

use ark_ff::Field as _;
use zkpot_model::{CODE_COUNT, to_code};

use super::arbitrary_digits::{
    assert_proves_only_the_specified_function, build_table, run_sumcheck,
};
use super::cheating_prover::CheatingProver;
use super::forgery::{Forgery, ROW_COUNT};
use crate::VerifyError;
use crate::constraints::add_scaled;
use crate::field::{Field, ONE, ZERO, compute_inner_product, iter_powers};
use crate::forest::constraints::multiply_inputs;
use crate::forest::layout::{CODE_BITS, POSITION_BITS};
use crate::forest::shared_factors::Challenges;
use crate::multilinear::build_eq_table;
use crate::prover::channel::{Channel, ProofWriter};
use crate::prover::forest::digit_rounds::run_digit_sumcheck;

/// The nonzero entries of `Cell(i, .)`.
type SparseRow = BTreeMap<usize, Field>;

/// `Level_d eq(Feature, f) accept(x)` of one slot, as the product of a table of `x` and one of `f`.
#[derive(Clone)]
struct SlotTable {
    codes: Vec<Field>,
    features: Vec<Field>,
    /// `Path_s - 1` for each leaf of the slot's tree, and 0 for the other leaves.
    paths: Vec<Field>,
}

impl SlotTable {
    fn get_entry(&self, index: usize) -> Field {
        self.codes[index % self.codes.len()] * self.features[index / self.codes.len()]
    }

    fn bind_low_bits(&mut self, weights: &[Field]) {
        let table = if self.codes.len() > 1 { &mut self.codes } else { &mut self.features };
        *table =
            table.chunks(weights.len()).map(|part| compute_inner_product(part, weights)).collect();
    }
}

/// Returns the inner product of `A_d(leaf, .)` and `row`, for each leaf.
fn sum_slots(slots: &[SlotTable], row: &SparseRow, leaf_count: usize) -> Vec<Field> {
    let mut sums = vec![ZERO; leaf_count];
    for slot in slots {
        let decision = row.iter().map(|(&index, entry)| slot.get_entry(index) * entry).sum();
        add_scaled(&mut sums, decision, slot.paths.iter().copied());
    }
    sums
}

struct DirectProver<'a> {
    forgery: &'a Forgery,
    /// For each level, the slots whose digit of that level is not zero.
    slots: Vec<Vec<SlotTable>>,
    /// `Const_d` for each level.
    constants: Vec<Vec<Field>>,
    rows: Vec<SparseRow>,
    challenges: Challenges,
    writer: ProofWriter,
}

fn list_paths(forgery: &Forgery, slot: usize) -> Vec<Field> {
    let layout = &forgery.layout;
    let array = layout.leaf_arrays.paths.start + slot % layout.get_slot_count();
    build_table(layout.leaf_bits + layout.tree_bits, |leaf| {
        let is_in_tree = leaf >> layout.leaf_bits == slot >> layout.slot_bits;
        if is_in_tree { forgery.read_leaf_digit(array, leaf) - ONE } else { ZERO }
    })
}

impl<'a> DirectProver<'a> {
    fn new(forgery: &'a Forgery, writer: ProofWriter) -> Self {
        let Forgery { benchmark, layout, .. } = forgery;
        let build_slot = |level_array: usize, slot: usize| {
            let digit = forgery.read_slot_digit(level_array, slot);
            let feature =
                forgery.read_arrays(layout.slot_arrays.features.clone(), layout.slot_bits, slot);
            (digit != ZERO).then(|| SlotTable {
                codes: build_table(CODE_BITS, forgery.build_predicate(slot)),
                features: build_eq_table(&feature).iter().map(|eq| digit * eq).collect(),
                paths: list_paths(forgery, slot),
            })
        };
        let slots = layout.slot_arrays.levels.clone().map(|array| {
            (0..1 << (layout.slot_bits + layout.tree_bits))
                .filter_map(|slot| build_slot(array, slot))
                .collect()
        });
        let constants = layout.leaf_arrays.constants.clone().map(|array| {
            build_table(layout.leaf_bits + layout.tree_bits, |leaf| {
                forgery.read_leaf_digit(array, leaf)
            })
        });
        let index_cell = |(feature, &cell): (usize, &i16)| {
            (feature * CODE_COUNT + usize::from(to_code(cell)), ONE)
        };
        let rows =
            benchmark.iter_rows().map(|row| row.iter().enumerate().map(index_cell).collect());
        let (slots, constants, rows) = (slots.collect(), constants.collect(), rows.collect());
        Self { forgery, slots, constants, rows, challenges: Challenges::default(), writer }
    }

    /// Sends the messages of one level, in whose sum row `i` and leaf `l` have the weight `scales[i][l]`.
    /// Returns the tables of `F_d` and `G_d`.
    fn send_level(&mut self, level: usize, scales: &[Vec<Field>]) -> [Vec<Field>; 2] {
        let (mut rows, mut slots) = (self.rows.clone(), self.slots[level].clone());
        let (layout, mut point, mut norm) = (&self.forgery.layout, Vec::new(), ONE);
        for width in [6, 4, 4].into_iter().chain(layout.list_feature_widths()) {
            let length = 1 << width;
            let mut polynomial = vec![ZERO; 2 * length - 1];
            for (slot, (row, scales)) in
                slots.iter().flat_map(|slot| std::iter::repeat(slot).zip(rows.iter().zip(scales)))
            {
                let scale = compute_inner_product(scales, &slot.paths);
                for (index, entry) in row {
                    let values =
                        (0..length).rev().map(|j| slot.get_entry(index / length * length + j));
                    add_scaled(&mut polynomial[index % length..], scale * entry, values);
                }
            }
            let challenge = self.writer.exchange_padded_round(polynomial, 2 * length - 2);
            let powers = Vec::from_iter(iter_powers(challenge).take(length));
            let reversed = Vec::from_iter(powers.iter().rev().copied());
            slots.iter_mut().for_each(|slot| slot.bind_low_bits(&reversed));
            for row in &mut rows {
                for (index, entry) in std::mem::take(row) {
                    *row.entry(index / length).or_default() += entry * powers[index % length];
                }
            }
            norm *= powers.iter().sum::<Field>();
            point.extend((0..width).map(|bit| powers[1 << bit] / (ONE + powers[1 << bit])));
        }
        let (constants, inverse) = (&self.constants[level], norm.inverse().unwrap());
        let lookups = Vec::from_iter(rows.iter().map(|row| row[&0] * inverse));
        let slopes = sum_slots(&slots, &[(0, inverse)].into(), constants.len());
        let mut polynomial = vec![ZERO; 3];
        for (scales, &lookup) in scales.iter().zip(&lookups) {
            let line = [constants, &slopes].map(|table| compute_inner_product(scales, table));
            add_scaled(&mut polynomial, ONE, line.into_iter());
            add_scaled(&mut polynomial[1..], lookup, line.into_iter());
        }
        let challenge = self.writer.exchange_padded_round(polynomial, 2);
        self.challenges.levels.insert(0, challenge);
        self.challenges.level_points.insert(0, point);
        [
            build_table(layout.benchmark_bits, |row| {
                lookups.get(row).map_or(ZERO, |x| ONE + challenge * x)
            }),
            constants
                .iter()
                .zip(slopes)
                .map(|(constant, slope)| challenge * slope + constant)
                .collect(),
        ]
    }

    /// Returns the tables of `e` and each `F_d`, and those of `value` and each `G_d`.
    fn send_levels(&mut self) -> [Vec<Vec<Field>>; 2] {
        let (forgery, layout) = (self.forgery, &self.forgery.layout);
        self.challenges.tau = self.writer.draw_point(layout.benchmark_bits);
        let mut row_weights = build_eq_table(&self.challenges.tau);
        row_weights[ROW_COUNT..].fill(ZERO);
        let values =
            build_table(layout.leaf_bits + layout.tree_bits, |leaf| forgery.read_leaf_value(leaf));
        // By row, then by level, then by leaf.
        let literals = self.rows.iter().map(|row| {
            let levels = self.slots.iter().zip(&self.constants).map(|(slots, constants)| {
                let mut literals = sum_slots(slots, row, values.len());
                add_scaled(&mut literals, ONE, constants.iter().copied());
                literals
            });
            Vec::from_iter(levels)
        });
        let literals = Vec::from_iter(literals);
        // The weights of the rows and leaves, with the literals of the first `level_count` levels.
        let build_scales = |[row_tables, leaf_tables]: &[Vec<Vec<Field>>; 2],
                            level_count: usize| {
            let scales = literals.iter().enumerate().map(|(row, literals)| {
                let (row_factor, tables) =
                    (multiply_entries(row_tables, row), &literals[..level_count]);
                let get_scale =
                    |leaf| multiply_entries(leaf_tables, leaf) * multiply_entries(tables, leaf);
                Vec::from_iter((0..leaf_tables[0].len()).map(|leaf| row_factor * get_scale(leaf)))
            });
            Vec::from_iter(scales)
        };
        let mut tables = [vec![row_weights], vec![values]];
        self.writer.send_hidden(&[build_scales(&tables, layout.depth).concat().iter().sum()]);
        for level in (0..layout.depth).rev() {
            let factors = self.send_level(level, &build_scales(&tables, level));
            tables.iter_mut().zip(factors).for_each(|(tables, factor)| tables.insert(1, factor));
        }
        tables
    }

    fn send_samples(&mut self, tables: Vec<Vec<Field>>) {
        let row_sum = (0..ROW_COUNT).map(|row| multiply_entries(&tables, row)).sum();
        self.challenges.row_sum = self.writer.send_public_value(row_sum);
        let degree = tables.len();
        let (point, values) = run_sumcheck(tables, degree, &multiply_inputs, &mut self.writer);
        self.writer.send_scalars(&values[1..]);
        self.challenges.sample_point = point;
    }

    /// Returns the table of `base^(d+1) Y_d eq(a_d, .)` for each level.
    fn iter_level_weights(&self, base: Field) -> impl Iterator<Item = Vec<Field>> {
        let levels = self.challenges.levels.iter().zip(&self.challenges.level_points);
        levels.zip(iter_powers(base).skip(1)).map(|((challenge, point), power)| {
            let scale = power * challenge;
            build_eq_table(point).iter().map(|eq| scale * eq).collect()
        })
    }

    fn send_codes(&mut self) {
        let gamma = self.writer.draw_challenge();
        let mut histogram = vec![ZERO; CODE_COUNT << self.forgery.layout.feature_bits];
        let mut weights = histogram.clone();
        for (row, weight) in self.rows.iter().zip(build_eq_table(&self.challenges.sample_point)) {
            row.keys().for_each(|&index| histogram[index] += weight);
        }
        self.iter_level_weights(gamma)
            .for_each(|table| add_scaled(&mut weights, ONE, table.into_iter()));
        let (mut point, values) =
            run_sumcheck(vec![histogram, weights], 2, &multiply_inputs, &mut self.writer);
        self.writer.send_scalars(&values[..1]);
        self.challenges.feature_point = point.split_off(CODE_BITS);
        self.challenges.code_point = point;
    }

    /// A padding cell has the code 0 and the weight 0.
    fn send_indicators(&mut self) {
        let Forgery { benchmark, layout, .. } = self.forgery;
        let Challenges { feature_point, sample_point, code_point, .. } = &self.challenges;
        let cell_weights = build_eq_table(&[&feature_point[..], sample_point].concat());
        let (mut weights, mut codes) =
            (vec![ZERO; cell_weights.len()], vec![0; cell_weights.len()]);
        for (row, cells) in benchmark.iter_rows().enumerate() {
            for (index, &cell) in (row << layout.feature_bits..).zip(cells) {
                (weights[index], codes[index]) = (cell_weights[index], usize::from(to_code(cell)));
            }
        }
        let mut tables = vec![weights];
        for (digit, part) in code_point.chunks(3).enumerate() {
            let eq = build_eq_table(part);
            tables.push(codes.iter().map(|code| eq[(code >> (3 * digit)) % 8]).collect());
        }
        let (_, values) = run_sumcheck(tables, 6, &multiply_inputs, &mut self.writer);
        self.writer.send_scalars(&values[1..]);
    }

    fn send_leaves(&mut self, tables: Vec<Vec<Field>>) {
        let (degree, row_sum) = (tables.len(), self.challenges.row_sum);
        let summand = |inputs: &[Field]| row_sum * multiply_inputs(inputs);
        let (point, values) = run_sumcheck(tables, degree, &summand, &mut self.writer);
        self.writer.prove_polynomial(&values, degree, &multiply_inputs);
        self.challenges.leaf_point = point;
    }

    /// Returns `scale`.
    fn send_predicates(&mut self) -> Field {
        let (delta, leaf_weights) =
            (self.writer.draw_challenge(), build_eq_table(&self.challenges.leaf_point));
        let constants =
            self.constants.iter().map(|table| compute_inner_product(table, &leaf_weights));
        self.writer
            .send_hidden(&[constants.zip(iter_powers(delta).skip(1)).map(|(a, b)| a * b).sum()]);
        let weights =
            self.iter_level_weights(delta).flat_map(|table| table.into_iter().rev()).collect();
        let index_bits = CODE_BITS + self.forgery.layout.feature_bits;
        let mut predicates = vec![ZERO; self.slots.len() << index_bits];
        for (sums, slots) in predicates.chunks_mut(1 << index_bits).zip(&self.slots) {
            for slot in slots {
                let path = compute_inner_product(&slot.paths, &leaf_weights);
                let features = sums.chunks_mut(CODE_COUNT).zip(&slot.features);
                for (sums, weight) in features.filter(|(_, weight)| **weight != ZERO) {
                    add_scaled(sums, path * weight, slot.codes.iter().copied());
                }
            }
        }
        let (mut point, values) =
            run_sumcheck(vec![weights, predicates], 2, &multiply_inputs, &mut self.writer);
        self.challenges.depth_point = point.split_off(index_bits);
        (self.challenges.delta, self.challenges.predicate_point) = (delta, point);
        values[0]
    }

    fn send_slots(&mut self, scale: Field) {
        let (forgery, layout, challenges) = (self.forgery, &self.forgery.layout, &self.challenges);
        let (arrays, bits) = (&layout.slot_arrays, layout.slot_bits + layout.tree_bits);
        let (local_point, tree_point) = challenges.leaf_point.split_at(layout.leaf_bits);
        let (local_weights, tree_weights) =
            (build_eq_table(local_point), build_eq_table(tree_point));
        let combine_arrays = |arrays: std::ops::Range<usize>, point: &[Field]| {
            let weights = build_eq_table(point);
            build_table(bits, |slot| {
                compute_inner_product(
                    &forgery.read_arrays(arrays.clone(), layout.slot_bits, slot),
                    &weights,
                )
            })
        };
        let sum_paths = |slot: usize| {
            let first_leaf = slot >> layout.slot_bits << layout.leaf_bits;
            compute_inner_product(&list_paths(forgery, slot)[first_leaf..], &local_weights)
        };
        let mut tables = vec![
            build_table(bits, |slot| tree_weights[slot >> layout.slot_bits]),
            build_table(bits, sum_paths),
            combine_arrays(arrays.levels.clone(), &challenges.depth_point),
            combine_arrays(arrays.masks.clone(), &challenges.predicate_point[..POSITION_BITS]),
        ];
        tables.extend(
            (arrays.lower..arrays.features.end).map(|array| combine_arrays(array..array + 1, &[])),
        );
        let (polynomial, degree) = (challenges.build_slot_polynomial(), layout.feature_bits + 12);
        let summand = |inputs: &[Field]| scale * inputs[0] * polynomial(&inputs[1..]);
        let (point, values) = run_sumcheck(tables, degree + 1, &summand, &mut self.writer);
        self.writer.prove_polynomial(&values[1..], degree, &polynomial);
        self.challenges.slot_point = point;
    }
}

fn multiply_entries(tables: &[Vec<Field>], index: usize) -> Field {
    tables.iter().map(|table| table[index]).product()
}

fn submit_direct_proof(forgery: &Forgery) -> Result<(), VerifyError> {
    let committer = CheatingProver::commit_table(forgery);
    let mut prover = DirectProver::new(forgery, committer.send_rows(1));
    let [row_tables, leaf_tables] = prover.send_levels();
    prover.send_samples(row_tables);
    prover.send_codes();
    prover.send_indicators();
    prover.send_leaves(leaf_tables);
    let scale = prover.send_predicates();
    prover.send_slots(scale);
    let instance = committer.get_instance();
    let build_forms = |beta| prover.challenges.build_digit_forms(&instance, beta);
    run_digit_sumcheck(&instance, &forgery.table, build_forms, &mut prover.writer);
    committer.submit_proof(&mut prover.writer).result
}

/// A level has no message for the feature's index, one, and two. The last two have padding features.
#[test]
fn accepts_only_the_specified_function_of_digits_that_describe_no_trees() {
    for feature_count in [1, 3, 9] {
        assert_proves_only_the_specified_function(feature_count, submit_direct_proof);
    }
}
