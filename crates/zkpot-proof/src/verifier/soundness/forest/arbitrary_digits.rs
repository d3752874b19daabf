//! Digits that describe no trees, and what the direct provers of both versions share.
//!
//! A holdout relies on the verifier proving the function of section 3 even for such digits, which the
//! real prover cannot show.

use std::collections::BTreeSet;

use ark_ff::PrimeField;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use zkpot_model::to_code;

use super::cheating_prover::REJECTED;
use super::forgery::{DIMENSIONS, Forgery, ROW_COUNT, Violation};
use crate::VerifyError;
use crate::field::{Field, ZERO, iter_digit_weights};
use crate::forest::layout::{MARGIN_PLANE, POSITION_BITS, VALUE_OFFSET};
use crate::prover::channel::{Channel, ProofWriter};
use crate::prover::forest::rounds::{Summand, add_line_values, interpolate_values};
use crate::testing::{generate_code_benchmark, generate_forest};

/// Returns the table whose entry `index` is `get_entry(index)`, for `2^bits` indexes.
pub(super) fn build_table(
    bits: usize,
    get_entry: impl Fn(usize) -> Field + Sync + Send,
) -> Vec<Field> {
    (0..1 << bits).into_par_iter().map(get_entry).collect()
}

/// Runs the sumcheck of `summand` on `tables`. Returns its point and each table's value there.
pub(super) fn run_sumcheck(
    mut tables: Vec<Vec<Field>>,
    degree: usize,
    summand: Summand,
    writer: &mut ProofWriter,
) -> (Vec<Field>, Vec<Field>) {
    let mut point = Vec::new();
    while tables[0].len() > 1 {
        let mut values = vec![ZERO; degree + 1];
        for index in (0..tables[0].len()).step_by(2) {
            let lines = tables.iter().map(|table| (table[index], table[index + 1] - table[index]));
            let (mut inputs, slopes): (Vec<_>, Vec<_>) = lines.unzip();
            add_line_values(&mut values, summand, &mut inputs, &slopes);
        }
        let challenge = writer.exchange_padded_round(interpolate_values(values), degree);
        for table in &mut tables {
            *table = table.chunks(2).map(|p| p[0] + challenge * (p[1] - p[0])).collect();
        }
        point.push(challenge);
    }
    (point, tables.concat())
}

impl Forgery {
    pub fn read_leaf_digit(&self, array: usize, leaf: usize) -> Field {
        self.read_arrays([array], self.layout.leaf_bits, leaf)[0]
    }

    pub fn read_slot_digit(&self, array: usize, slot: usize) -> Field {
        self.read_arrays([array], self.layout.slot_bits, slot)[0]
    }

    pub fn read_leaf_value(&self, leaf: usize) -> Field {
        let digits = self.layout.leaf_arrays.values.clone().zip(iter_digit_weights());
        digits.map(|(array, weight)| weight * self.read_leaf_digit(array, leaf)).sum::<Field>()
            - Field::from(VALUE_OFFSET)
    }
}

/// Returns a table with digits of 2 and 3 in every kind of array, and with the margins of section 3.
/// Each tree uses two levels and small values, which keeps the margins in range.
fn generate_arbitrary_digits(feature_count: usize) -> Forgery {
    let benchmark = generate_code_benchmark(ROW_COUNT, feature_count, 1);
    let model = generate_forest(benchmark.get_schema(), DIMENSIONS, 5);
    let (mut forgery, mut rng) = (Forgery::new(benchmark, model), StdRng::seed_from_u64(1));
    let (layout, benchmark) = (forgery.layout.clone(), forgery.benchmark.clone());
    let mut write_digit = |array: usize, bits: usize, index: usize, digit: i64| {
        *forgery.get_model_digit(array << (bits + layout.tree_bits) | index) = Field::from(digit);
    };
    let is_used = |tree: usize, level: usize| (tree + level).is_multiple_of(layout.depth / 2);
    for leaf in 0..1 << (layout.leaf_bits + layout.tree_bits) {
        let (arrays, value) = (&layout.leaf_arrays, VALUE_OFFSET + rng.random_range(-1..=1));
        let mut write_digit = |array, digit| write_digit(array, layout.leaf_bits, leaf, digit);
        arrays.paths.clone().for_each(|array| write_digit(array, rng.random_range(0..4)));
        for (level, array) in arrays.constants.clone().enumerate() {
            let is_used = is_used(leaf >> layout.leaf_bits, level);
            write_digit(array, if is_used { rng.random_range(0..4) } else { 1 });
        }
        for (digit, array) in arrays.values.clone().enumerate() {
            write_digit(array, value >> (2 * digit) & 3);
        }
    }
    for slot in 0..1 << (layout.slot_bits + layout.tree_bits) {
        let arrays = &layout.slot_arrays;
        let mut write_digit = |array, digit| write_digit(array, layout.slot_bits, slot, digit);
        for array in arrays.masks.start..arrays.blocks.start {
            write_digit(array, rng.random_range(0..4));
        }
        for (index, array) in arrays.features.clone().enumerate() {
            let is_bit = index > 0 && index + 1 < layout.feature_bits;
            write_digit(array, rng.random_range(0..if is_bit { 2 } else { 4 }));
        }
        // The block is that of a cell, except for one digit, so that the mask applies to that cell.
        let code = to_code(benchmark.get_features()[slot % benchmark.get_features().len()]);
        for (bit, array) in (POSITION_BITS..).zip(arrays.blocks.clone()) {
            write_digit(array, (code >> bit & 1).into());
        }
        write_digit(rng.random_range(arrays.blocks.clone()), rng.random_range(0..4));
        for (level, array) in arrays.levels.clone().enumerate() {
            let is_used = is_used(slot >> layout.slot_bits, level) && rng.random_bool(0.25);
            write_digit(array, if is_used { rng.random_range(1..4) } else { 0 });
        }
    }
    for (index, row) in benchmark.iter_rows().enumerate() {
        let number = forgery.evaluate_function(row) + Field::from(VALUE_OFFSET);
        forgery.write_margin(index, number.into_bigint().0[0] as i64 - VALUE_OFFSET);
    }
    forgery
}

/// Asserts that `submit_proof` succeeds for the margins of section 3, and fails if one of them is changed.
pub(super) fn assert_proves_only_the_specified_function(
    feature_count: usize,
    submit_proof: fn(&Forgery) -> Result<(), VerifyError>,
) {
    let mut forgery = generate_arbitrary_digits(feature_count);
    assert_eq!(forgery.list_violations(), []);
    let margins = BTreeSet::from_iter(&forgery.table.planes[MARGIN_PLANE][..ROW_COUNT]);
    assert!(margins.len() > ROW_COUNT / 2, "most rows should have their own margin");
    assert_eq!(submit_proof(&forgery), Ok(()));

    forgery.write_margin(ROW_COUNT - 1, 0);
    assert_eq!(forgery.list_violations(), [Violation::MarginEquation]);
    assert_eq!(submit_proof(&forgery), REJECTED);
}
