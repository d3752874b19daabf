//! The sumcheck's first four rounds, which bind the lane.
//!
//! Every term but the range check is first summed over the samples, which leaves 16 values for a
//! linear term and a 16 by 16 matrix for a gate.

use rayon::prelude::*;
use zkpot_simd::FieldVector;

use super::MIN_TASK_LENGTH;
use super::channel::Channel;
use super::polynomial::{Polynomial, bind_variable, build_long_eq_table, iter_pairs, sum_products};
use super::table::DigitTable;
use crate::constraints::{Constraints, Gate, Lanes, SlotSum, add_scaled};
use crate::field::{Field, ONE};
use crate::layout::{LANE_BITS, SLOTS_PER_PLANE};
use crate::multilinear::evaluate_eq;
use crate::statement::Instance;

/// The state after the lane rounds.
pub(crate) struct BoundLanes {
    pub point: Vec<Field>,
    /// `D(point, ., plane)` for each plane.
    pub planes: Vec<FieldVector>,
    /// `w(point)` for each gate.
    pub gate_weights: Vec<Field>,
    pub beta: Field,
}

/// Runs the rounds and sends the gates' weights.
pub(crate) fn run_lane_rounds(
    instance: &Instance,
    constraints: &Constraints,
    table: &dyn DigitTable,
    channel: &mut dyn Channel,
) -> BoundLanes {
    let (tau_lane, tau_sample, _) = instance.layout.split_point(&constraints.tau);
    let sample_weights = build_long_eq_table(tau_sample, instance.layout.sample_count);
    let mut linear_terms = sum_linear_terms(instance, constraints, table, &sample_weights);
    let gates = constraints.gates.par_iter();
    let mut gates: Vec<_> = gates.map(|gate| GateSums::new(gate, table, &sample_weights)).collect();
    let range_rounds = table.start_range_rounds(instance.layout, &constraints.tau);

    let mut point = Vec::new();
    for round in 0..LANE_BITS {
        let eq_line =
            Polynomial::build_eq_line(tau_lane[round]) * evaluate_eq(&tau_lane[..round], &point);
        let linear = linear_terms.iter().map(|[weights, sums]| sum_products(weights, sums));
        let polynomial = eq_line * range_rounds.compute_round(&point)
            + linear.sum()
            + gates.iter().map(GateSums::compute_round).sum::<Polynomial>() * -ONE;
        let challenge = channel.exchange_round(polynomial);
        for factor in linear_terms.as_flattened_mut() {
            *factor = bind_variable(factor, challenge);
        }
        gates.iter_mut().for_each(|gate| gate.bind_challenge(challenge));
        point.push(challenge);
    }

    let gate_weights: Vec<Field> = gates.iter().map(|gate| gate.weights[0]).collect();
    channel.send_hidden(&gate_weights);
    let beta = channel.draw_challenge();
    BoundLanes { planes: range_rounds.bind_lanes(&point), point, gate_weights, beta }
}

/// Returns the weight of each benchmark row, given those of a negative and of a positive row.
pub(crate) fn list_label_weights(instance: &Instance, label_weights: [Field; 2]) -> Vec<Field> {
    let labels = instance.benchmark.get_labels().par_iter().with_min_len(8 * MIN_TASK_LENGTH);
    labels.map(|&label| label_weights[usize::from(label)]).collect()
}

/// Returns the lane weights and the sums over the samples of each linear term.
fn sum_linear_terms(
    instance: &Instance,
    constraints: &Constraints,
    table: &dyn DigitTable,
    sample_weights: &[Field],
) -> Vec<[Vec<Field>; 2]> {
    let values = constraints.value_terms.iter();
    let values =
        values.map(|t| [t.lane_weights, table.sum_values(t.planes.clone(), sample_weights)]);
    let slots = constraints.slot_terms.iter().map(|t| [t.lane_weights, sum_slots(table, &t.slots)]);
    let score = &constraints.score_term;
    let label_weights = list_label_weights(instance, score.label_weights);
    let score =
        [score.lane_weights, table.sum_values(score.plane..score.plane + 1, &label_weights)];
    values.chain(slots).chain([score]).map(|term| term.map(Vec::from)).collect()
}

fn sum_slots(table: &dyn DigitTable, slots: &SlotSum) -> Lanes {
    let mut sums = Lanes::default();
    for (slot, &weight) in (slots.first_slot..).zip(&slots.weights) {
        let digits = table.get_lanes(slot / SLOTS_PER_PLANE, slot % SLOTS_PER_PLANE);
        add_scaled(&mut sums, weight, digits.into_iter());
    }
    sums
}

/// A gate's sum is `sum_j weights[j] products[j][j]`, and a round binds both indexes of `products`.
struct GateSums {
    weights: Vec<Field>,
    products: Vec<Vec<Field>>,
}

impl GateSums {
    fn new(gate: &Gate, table: &dyn DigitTable, sample_weights: &[Field]) -> Self {
        let weights = sum_slots(table, &gate.weight_slots).map(|sum| sum - gate.weight_offset);
        Self { weights: weights.into(), products: table.sum_gate_products(gate, sample_weights) }
    }

    fn compute_round(&self) -> Polynomial {
        let compute_pair = |(index, weights): (usize, _)| {
            let (low, high) = (2 * index, 2 * index + 1);
            let rows = &self.products;
            let (at_zero, at_one) = (rows[low][low], rows[high][high]);
            let leading = at_zero + at_one - rows[low][high] - rows[high][low];
            Polynomial::interpolate_quadratic([at_zero, at_one, leading])
                * Polynomial::interpolate_line(weights)
        };
        iter_pairs(&self.weights).enumerate().map(compute_pair).sum()
    }

    fn bind_challenge(&mut self, challenge: Field) {
        self.weights = bind_variable(&self.weights, challenge);
        let bind_rows = |rows: &[Vec<Field>]| {
            let columns = rows[0].iter().zip(&rows[1]);
            let row: Vec<_> = columns.map(|(low, high)| challenge * (*high - low) + low).collect();
            bind_variable(&row, challenge)
        };
        self.products = self.products.chunks(2).map(bind_rows).collect();
    }
}
