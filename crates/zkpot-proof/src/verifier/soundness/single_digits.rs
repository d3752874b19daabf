//! Every change to one digit of a value plane breaks the constraints that the verifier sums.

use std::ops::Range;

use rayon::prelude::*;

use super::cheating_prover::CheatingProver;
use super::forgery::{Forgery, Shape};
use crate::constraints::{Constraints, SlotSum};
use crate::field::{Field, ZERO, iter_digit_weights};
use crate::layout::{LANE_COUNT, SLOTS_PER_PLANE};
use crate::multilinear::build_eq_table;
use crate::testing::ValueDistribution;

const SHAPES: [Shape; 7] = [
    (3, 1, &[]),
    (3, 128, &[]),
    (3, 30, &[16]),
    (3, 17, &[17]),
    (3, 1, &[1, 1]),
    (3, 3, &[17, 4]),
    (3, 128, &[3, 18, 2]),
];

/// Returns the sum over `lane` of the verifier's terms other than the range check.
fn sum_lane(
    forgery: &Forgery,
    constraints: &Constraints,
    sample_eq: &[Field],
    lane: usize,
) -> Field {
    let planes = &forgery.table.planes;
    let samples = 0..=forgery.layout.sample_count;
    let read_value = |digit_planes: &Range<usize>, sample: usize| -> Field {
        let digits = digit_planes.clone().map(|plane| planes[plane][sample][lane]);
        digits.zip(iter_digit_weights()).map(|(digit, weight)| digit * weight).sum()
    };
    let sum_slots = |slots: &SlotSum| -> Field {
        let read_slot = |slot: usize| planes[slot / SLOTS_PER_PLANE][slot % SLOTS_PER_PLANE][lane];
        slots.weights.iter().zip(slots.first_slot..).map(|(weight, s)| read_slot(s) * weight).sum()
    };
    let mut sum = ZERO;
    for term in &constraints.value_terms {
        let values = samples.clone().map(|i| sample_eq[i] * read_value(&term.planes, i));
        sum += term.lane_weights[lane] * values.sum::<Field>();
    }
    for term in &constraints.slot_terms {
        sum += term.lane_weights[lane] * sum_slots(&term.slots);
    }
    for gate in &constraints.gates {
        let activations = samples.clone().map(|i| {
            sample_eq[i] * planes[gate.sign_plane][i][lane] * read_value(&gate.magnitude_planes, i)
        });
        sum -= activations.sum::<Field>() * (sum_slots(&gate.weight_slots) - gate.weight_offset);
    }
    let score = &constraints.score_term;
    for (sample, &label) in forgery.benchmark.get_labels().iter().enumerate() {
        let weight = score.lane_weights[lane] * score.label_weights[usize::from(label)];
        sum += weight * planes[score.plane][sample][lane];
    }
    sum
}

/// Tries each other digit in each entry, including the padding lanes and the first padding row.
fn assert_entries_are_constrained(shape: Shape, distribution: ValueDistribution) {
    let honest = Forgery::generate_with(shape, distribution, 2);
    let (constraints, layout) =
        (CheatingProver::commit_table(&honest).0.constraints, &honest.layout);
    let sample_eq = build_eq_table(layout.split_point(&constraints.tau).1);
    let honest_sums: [Field; LANE_COUNT] =
        std::array::from_fn(|lane| sum_lane(&honest, &constraints, &sample_eq, lane));
    assert_eq!(honest_sums.iter().sum::<Field>(), constraints.target, "{shape:?}");

    let mut forgery = honest.clone();
    for plane in layout.model_plane_count..layout.plane_count {
        for index in 0..(layout.sample_count + 1) * LANE_COUNT {
            let position @ (_, _, lane) = (plane, index / LANE_COUNT, index % LANE_COUNT);
            let original = *forgery.get_entry_mut(position);
            for digit in (0..4).map(Field::from).filter(|digit| *digit != original) {
                *forgery.get_entry_mut(position) = digit;
                let sum = sum_lane(&forgery, &constraints, &sample_eq, lane);
                assert_ne!(sum, honest_sums[lane], "{shape:?} {distribution:?} {position:?}");
            }
            *forgery.get_entry_mut(position) = original;
        }
    }
}

#[test]
fn every_value_entry_is_constrained() {
    let cases =
        SHAPES.map(|shape| ValueDistribution::ALL.map(|distribution| (shape, distribution)));
    let cases = cases.as_flattened().par_iter();
    cases.for_each(|&(shape, distribution)| assert_entries_are_constrained(shape, distribution));
}
