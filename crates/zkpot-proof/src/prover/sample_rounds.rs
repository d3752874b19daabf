//! The sumcheck's middle rounds, which bind the sample.

use rayon::prelude::*;
use zkpot_simd::{Backend, FieldVector};

use super::MIN_TASK_LENGTH;
use super::channel::Channel;
use super::lane_rounds::{BoundLanes, list_label_weights};
use super::polynomial::{Polynomial, build_packed_eq_table};
use crate::constraints::{Constraints, Gate};
use crate::field::{Field, iter_digit_weights};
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
        let pair_count = instance.layout.sample_count.max(SLOTS_PER_PLANE).div_ceil(2 << round);
        let weights = build_packed_eq_table(&tau_sample[round + 1..], pair_count);
        // Late rounds are too short to divide among threads.
        let min_task_table_count = (2 * MIN_TASK_LENGTH).div_ceil(pair_count);
        let polynomial = tables.compute_round(eq_line, &weights, min_task_table_count);
        let challenge = channel.exchange_round(polynomial);
        tables.bind_challenge(challenge, 4 * min_task_table_count);
        sample_point.push(challenge);
    }
    point.extend(sample_point);

    let plane_values: Vec<Field> = tables.planes.iter().map(|plane| plane.get_element(0)).collect();
    let gates = tables.gates.iter().zip(gate_weights);
    let gate_factors: Vec<[Field; 3]> = gates
        .map(|(gate, weight)| {
            [plane_values[gate.sign_plane], gate.magnitudes.get_element(0), weight]
        })
        .collect();
    let mut message: Vec<Field> = gate_factors.iter().flat_map(|&[s, h, _]| [s, h]).collect();
    message.push(gate_factors.iter().map(|[s, h, w]| *s * h * w).sum());
    channel.send_hidden(&message);
    // Unmapping the tables takes milliseconds, which another thread can spend. A job in the pool
    // would keep them for as long as the pool's threads go from one proof to the next.
    if rayon::current_num_threads() > 1 {
        // If the thread cannot start, the closure is dropped here, and the tables with it.
        let _ = std::thread::Builder::new().spawn(move || drop(tables));
    }
    BoundSamples { point, plane_values, gate_factors, beta, gamma: channel.draw_challenge() }
}

/// The terms of the sum as tables over the unbound sample variables.
struct SampleTables {
    planes: Vec<FieldVector>,
    /// The weight of each plane's range check.
    range_weights: Vec<Field>,
    /// The value terms, summed over the planes.
    values: FieldVector,
    gates: Vec<GateTable>,
    /// The terms without the factor `e(i)`: each is a plane and the weights of its samples.
    plain_terms: Vec<(usize, FieldVector)>,
}

struct GateTable {
    sign_plane: usize,
    magnitudes: FieldVector,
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
        let backend = Backend::select();
        let values = FieldVector::combine(backend, &planes, &value_weights);

        let build_gate_table = |(gate, weight): (&Gate, Field)| {
            let digits = &planes[gate.magnitude_planes.clone()];
            let digit_weights: Vec<Field> = iter_digit_weights().take(digits.len()).collect();
            let magnitudes = FieldVector::combine(backend, digits, &digit_weights);
            GateTable { sign_plane: gate.sign_plane, magnitudes, weight }
        };
        let gates = constraints.gates.iter().zip(gate_weights).map(build_gate_table).collect();

        let slot_weights = constraints.compute_slot_weights(layout, &point, beta);
        let score = &constraints.score_term;
        let lane_weight = evaluate_table(&score.lane_weights, &point);
        let label_weights =
            list_label_weights(instance, score.label_weights.map(|w| w * lane_weight));
        let plain_terms = (slot_weights.chunks(SLOTS_PER_PLANE).enumerate())
            .chain([(score.plane, &label_weights[..])])
            .map(|(plane, weights)| (plane, FieldVector::from_fields(backend, weights)))
            .collect();
        Self { planes, range_weights, values, gates, plain_terms }
    }

    /// Returns the round's polynomial. The factor `e(i)` of a pair is `eq_line * weights[pair]`.
    fn compute_round(
        &self,
        eq_line: Polynomial,
        weights: &FieldVector,
        min_task_table_count: usize,
    ) -> Polynomial {
        let planes = self.planes.par_iter().zip(&self.range_weights);
        let range = planes
            .map(|(plane, &scale)| Polynomial::new(&plane.compute_range_round(weights)) * scale);
        let gates = self.gates.par_iter().map(|gate| {
            let signs = &self.planes[gate.sign_plane];
            Polynomial::new(&signs.compute_product_round(&gate.magnitudes, Some(weights)))
                * -gate.weight
        });
        let values = rayon::iter::once(&self.values)
            .map(|values| Polynomial::new(&values.compute_linear_round(weights)));
        let weighted = range.chain(gates).chain(values).map(|polynomial| eq_line * polynomial);
        let plain = self.plain_terms.par_iter().map(|(plane, weights)| {
            Polynomial::new(&self.planes[*plane].compute_product_round(weights, None))
        });
        weighted.chain(plain).with_min_len(min_task_table_count).sum()
    }

    fn bind_challenge(&mut self, challenge: Field, min_task_table_count: usize) {
        let tables = self.planes.par_iter_mut().chain([&mut self.values]);
        tables
            .chain(self.gates.par_iter_mut().map(|gate| &mut gate.magnitudes))
            .chain(self.plain_terms.par_iter_mut().map(|(_, weights)| weights))
            .with_min_len(min_task_table_count)
            .for_each(|table| table.bind_variable(challenge));
    }
}
