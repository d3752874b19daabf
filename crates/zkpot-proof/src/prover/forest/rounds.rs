//! Steps that several of a forest's sumchecks share. Polynomials are coefficients in ascending order.

use ark_ff::batch_inversion;
use rayon::prelude::*;
use zkpot_simd::FieldVector;

use crate::field::{Field, ZERO};
use crate::forest::layout::ForestLayout;
use crate::prover::channel::Channel;
use crate::prover::polynomial::build_packed_eq_table;

/// A polynomial in several inputs.
pub(crate) type Summand<'a> = &'a (dyn Fn(&[Field]) -> Field + Sync);

/// Returns `eq(point, i)` for each benchmark row `i`, without weights for the padding.
pub(super) fn build_row_weights(layout: &ForestLayout, point: &[Field]) -> FieldVector {
    let mut weights = build_packed_eq_table(point, layout.sample_count);
    weights.truncate(layout.sample_count);
    weights
}

pub(super) fn add_polynomials(left: Vec<Field>, right: Vec<Field>) -> Vec<Field> {
    let (mut long, short) = if left.len() < right.len() { (right, left) } else { (left, right) };
    long.iter_mut().zip(short).for_each(|(sum, coefficient)| *sum += coefficient);
    long
}

/// Returns the product of `polynomial` and the line from `low` at 0 to `high` at 1.
pub(super) fn multiply_by_line(polynomial: &[Field], (low, high): (Field, Field)) -> Vec<Field> {
    let shifted = [ZERO].iter().chain(polynomial).map(|coefficient| (high - low) * coefficient);
    add_polynomials(
        shifted.collect(),
        polynomial.iter().map(|coefficient| low * coefficient).collect(),
    )
}

/// Runs the sumcheck of `scale` times the product of `tables`, with messages of `degree`. Returns its
/// point and each table's value there.
pub(super) fn run_product_rounds(
    mut tables: Vec<FieldVector>,
    scale: Field,
    round_count: usize,
    degree: usize,
    channel: &mut dyn Channel,
) -> (Vec<Field>, Vec<Field>) {
    let run_round = |_| {
        let mut polynomial = FieldVector::compute_long_product_round(&tables);
        polynomial.iter_mut().for_each(|coefficient| *coefficient *= scale);
        let challenge = channel.exchange_padded_round(polynomial, degree);
        tables.par_iter_mut().for_each(|table| table.bind_variable(challenge));
        challenge
    };
    let point = (0..round_count).map(run_round).collect();
    (point, tables.iter().map(|table| table.get_element(0)).collect())
}

/// Adds `summand(inputs + t * slopes)` to `sums[t]` for each `t`, and leaves `inputs` unspecified.
pub(crate) fn add_line_values(
    sums: &mut [Field],
    summand: Summand,
    inputs: &mut [Field],
    slopes: &[Field],
) {
    for sum in sums {
        *sum += summand(inputs);
        inputs.iter_mut().zip(slopes).for_each(|(input, slope)| *input += slope);
    }
}

/// Returns the polynomial that has `values` at 0, 1, 2 and so on, by Newton's divided differences.
pub(crate) fn interpolate_values(mut values: Vec<Field>) -> Vec<Field> {
    let mut inverses: Vec<_> = (1..values.len() as u64).map(Field::from).collect();
    batch_inversion(&mut inverses);
    for (order, inverse) in (1..).zip(inverses) {
        for index in (order..values.len()).rev() {
            values[index] = (values[index] - values[index - 1]) * inverse;
        }
    }
    for node in (0..values.len() - 1).rev() {
        let argument = Field::from(node as u64);
        for index in node..values.len() - 1 {
            values[index] = values[index] - argument * values[index + 1];
        }
    }
    values
}

/// Replaces each of `inputs` by the line `input + theta * mask`, commits to `polynomial` of the
/// lines, which has `degree` in `theta`, and reveals the lines at a random `theta`.
pub(crate) fn prove_polynomial(
    inputs: &[Field],
    degree: usize,
    polynomial: Summand,
    channel: &mut (impl Channel + ?Sized),
) {
    let masks: Vec<Field> = inputs.iter().map(|_| channel.sample_mask()).collect();
    let mut values = vec![ZERO; degree + 1];
    add_line_values(&mut values, polynomial, &mut inputs.to_vec(), &masks);
    channel.send_hidden(&[inputs, &masks, &interpolate_values(values)].concat());
    channel.send_masked_values(inputs, &masks);
}
