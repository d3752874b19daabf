//! The sumcheck's middle rounds, which bind the sample.

use rayon::prelude::*;

use super::channel::Channel;
use super::lane_rounds::{BoundLanes, list_label_weights};
use super::polynomial::{
    Polynomial, bind_variable, iter_pairs, sum_products, sum_range_checks, sum_weighted_products,
};
use crate::constraints::{Constraints, add_scaled};
use crate::field::{Field, ZERO, compute_inner_product, iter_digit_weights};
use crate::layout::SLOTS_PER_PLANE;
use crate::multilinear::{build_eq_table, evaluate_eq, evaluate_table};
use crate::statement::Instance;

/// The state after the sample rounds.
pub(crate) struct BoundSamples {
    /// The lane and sample coordinates.
    pub point: Vec<Field>,
    /// `D(point, plane)` for each plane.
    pub plane_values: Vec<Field>,
    /// `[s(point), h(point), w(point)]` for each gate.
    pub gate_factors: Vec<[Field; 3]>,
    pub beta: Field,
    pub gamma: Field,
}

/// Runs the rounds and sends the gates' signs, magnitudes and sum of products.
pub(crate) fn run_sample_rounds(
    instance: &Instance,
    constraints: &Constraints,
    lanes: BoundLanes,
    channel: &mut dyn Channel,
) -> BoundSamples {
    let (_, tau_sample, _) = instance.layout.split_point(&constraints.tau);
    let (mut point, gate_weights, beta) =
        (lanes.point.clone(), lanes.gate_weights.clone(), lanes.beta);
    let mut tables = SampleTables::new(instance, constraints, lanes);
    let mut sample_point = Vec::new();
    for (round, &coordinate) in tau_sample.iter().enumerate() {
        let eq_line = Polynomial::build_eq_line(coordinate)
            * evaluate_eq(&tau_sample[..round], &sample_point);
        let weighted = tables.sum_weighted_terms(&build_eq_table(&tau_sample[round + 1..]));
        let challenge = channel.exchange_round(eq_line * weighted + tables.sum_plain_terms());
        tables.bind_challenge(challenge);
        sample_point.push(challenge);
    }
    point.extend(sample_point);

    let plane_values: Vec<Field> = tables.planes.iter().map(|plane| plane[0]).collect();
    let gates = tables.gates.iter().zip(gate_weights);
    let gate_factors: Vec<[Field; 3]> = gates
        .map(|(gate, weight)| [plane_values[gate.sign_plane], gate.magnitudes[0], weight])
        .collect();
    let mut message: Vec<Field> = gate_factors.iter().flat_map(|&[s, h, _]| [s, h]).collect();
    message.push(gate_factors.iter().map(|[s, h, w]| *s * h * w).sum());
    channel.send_hidden(&message);
    BoundSamples { point, plane_values, gate_factors, beta, gamma: channel.draw_challenge() }
}

/// The terms of the sum as tables over the unbound sample variables.
struct SampleTables {
    planes: Vec<Vec<Field>>,
    /// The weight of each plane's range check.
    range_weights: Vec<Field>,
    /// The value terms, summed over the planes.
    values: Vec<Field>,
    gates: Vec<GateTable>,
    /// The terms without the factor `e(i)`: each is a plane and the weights of its samples.
    plain_terms: Vec<(usize, Vec<Field>)>,
}

struct GateTable {
    sign_plane: usize,
    magnitudes: Vec<Field>,
    weight: Field,
}

impl SampleTables {
    fn new(instance: &Instance, constraints: &Constraints, lanes: BoundLanes) -> Self {
        let layout = instance.layout;
        let BoundLanes { point, planes, gate_weights, beta } = lanes;
        let (tau_lane, _, tau_plane) = layout.split_point(&constraints.tau);
        let lane_eq = evaluate_eq(tau_lane, &point);
        let range_weights = build_eq_table(tau_plane).into_iter().map(|eq| eq * lane_eq).collect();
        let value_weights = constraints.compute_value_weights(layout, &point);
        let values = combine_planes(&planes, value_weights.into_iter());

        let mut gates = Vec::new();
        for (gate, weight) in constraints.gates.iter().zip(gate_weights) {
            let magnitudes =
                combine_planes(&planes[gate.magnitude_planes.clone()], iter_digit_weights());
            gates.push(GateTable { sign_plane: gate.sign_plane, magnitudes, weight });
        }

        let slot_weights = constraints.compute_slot_weights(layout, &point, beta);
        let mut plain_terms: Vec<_> =
            slot_weights.chunks(SLOTS_PER_PLANE).map(<[_]>::to_vec).enumerate().collect();
        let lane_weight = evaluate_table(&constraints.score_term.lane_weights, &point);
        let mut label_weights = list_label_weights(instance, constraints);
        label_weights.iter_mut().for_each(|weight| *weight *= lane_weight);
        plain_terms.push((constraints.score_term.plane, label_weights));
        Self { planes, range_weights, values, gates, plain_terms }
    }

    /// Returns the terms that have the factor `e(i)`, with `weights` in its place.
    fn sum_weighted_terms(&self, weights: &[Field]) -> Polynomial {
        let planes = self.planes.par_iter().zip(&self.range_weights);
        let range =
            planes.map(|(plane, &scale)| sum_range_checks(iter_pairs(plane), weights) * scale);
        let gates = self.gates.par_iter().map(|gate| {
            let signs = &self.planes[gate.sign_plane];
            sum_weighted_products(signs, &gate.magnitudes, weights.iter().copied()) * -gate.weight
        });
        let (low, high): (Vec<_>, Vec<_>) = iter_pairs(&self.values).unzip();
        let values = (compute_inner_product(&low, weights), compute_inner_product(&high, weights));
        range.chain(gates).sum::<Polynomial>() + Polynomial::interpolate_line(values)
    }

    fn sum_plain_terms(&self) -> Polynomial {
        let terms = self.plain_terms.par_iter();
        terms.map(|(plane, weights)| sum_products(&self.planes[*plane], weights)).sum()
    }

    fn bind_challenge(&mut self, challenge: Field) {
        let tables = self.planes.par_iter_mut().chain([&mut self.values]);
        tables
            .chain(self.gates.par_iter_mut().map(|gate| &mut gate.magnitudes))
            .chain(self.plain_terms.par_iter_mut().map(|(_, weights)| weights))
            .for_each(|table| *table = bind_variable(table, challenge));
    }
}

fn combine_planes(planes: &[Vec<Field>], weights: impl Iterator<Item = Field>) -> Vec<Field> {
    let mut sums = vec![ZERO; planes.iter().map(Vec::len).max().unwrap_or(0)];
    for (plane, weight) in planes.iter().zip(weights) {
        add_scaled(&mut sums, weight, plane.iter().copied());
    }
    sums
}
