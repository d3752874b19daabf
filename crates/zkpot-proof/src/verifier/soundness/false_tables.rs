//! Tables that break one class of constraints, proved with the honest steps.

use std::sync::Arc;

use ark_ff::PrimeField;
use zkpot_model::Benchmark;

use super::cheating_prover::{REJECTED, submit_table};
use super::forgery::Violation::{DigitRange, PaddingLane, PaddingRow, Score, UnitEquation};
use super::forgery::{
    Forgery, LINEAR, ONE_LAYER, SHAPES, THREE_LAYERS, TWO_LAYERS, Violation, WIDE_TABLE,
};
use crate::field::{Field, ONE, ZERO};
use crate::layout::LANE_COUNT;
use crate::testing::ValueDistribution;

#[track_caller]
fn assert_accepted(forgery: &Forgery) {
    assert_eq!(forgery.list_violations(), []);
    assert_eq!(submit_table(forgery), Ok(()), "{:?}", forgery.model);
}

#[track_caller]
fn assert_rejected(forgery: &Forgery, violations: &[Violation]) {
    assert_eq!(forgery.list_violations(), violations, "{:?}", forgery.model);
    assert_eq!(submit_table(forgery), REJECTED, "{:?}", forgery.model);
}

/// Iterates over honest tables, each with the index of one of its layers.
fn iter_layers() -> impl Iterator<Item = (Forgery, usize)> {
    Forgery::generate_all().into_iter().flat_map(|forgery| {
        (0..forgery.layout.layers.len()).map(move |layer| (forgery.clone(), layer))
    })
}

fn iter_hidden_layers() -> impl Iterator<Item = (Forgery, usize)> {
    iter_layers().filter(|(forgery, layer)| *layer < forgery.get_output_index())
}

fn get_last_unit(forgery: &Forgery, layer: usize) -> usize {
    forgery.layout.layers[layer].shape.output_count - 1
}

fn find_true_positive(forgery: &Forgery) -> usize {
    let is_true_positive = |&sample: &usize| {
        forgery.benchmark.get_labels()[sample]
            && forgery.read_number(&[forgery.locate_prediction(sample)]) == ONE
    };
    (0..forgery.layout.sample_count).find(is_true_positive).unwrap()
}

#[test]
fn accepts_recomputed_honest_tables() {
    for honest in Forgery::generate_all() {
        let mut forgery = honest.clone();
        let value_planes = &mut forgery.table.planes[honest.layout.model_plane_count..];
        value_planes.iter_mut().for_each(|plane| plane.fill([ZERO; LANE_COUNT]));
        forgery.run_inference(0);
        assert!(forgery.table.planes == honest.table.planes && forgery.score == honest.score);
        assert_accepted(&forgery);
    }
}

#[test]
fn rejects_false_counts() {
    for shape in SHAPES {
        assert_rejected(&Forgery::generate_false_score(shape), &[Score]);
    }
    // The last two keep the difference and the sum of the counts.
    for (true_positives, false_positives) in [(0, -1), (1, 1), (1, -1)] {
        let mut forgery = Forgery::generate(LINEAR);
        forgery.shift_score(true_positives, false_positives);
        assert_rejected(&forgery, &[Score]);
    }
}

#[test]
fn rejects_false_pre_activation_in_each_layer() {
    for (mut forgery, layer) in iter_layers() {
        let (sample, unit) = (forgery.layout.sample_count - 1, get_last_unit(&forgery, layer));
        forgery.add_to_number(&forgery.locate_value(layer, sample, unit), 1);
        forgery.run_inference(layer + 1);
        assert_rejected(&forgery, &[UnitEquation(layer)]);
    }
}

#[test]
fn rejects_errors_that_cancel_across_groups_units_or_rows() {
    // The shape, the layer, and the sample and unit that compensate for unit 0 of sample 0.
    let cases = [
        (TWO_LAYERS, 0, 0, 16),
        (THREE_LAYERS, 1, 0, 32),
        (THREE_LAYERS, 2, 0, 16),
        (ONE_LAYER, 0, 0, 1),
        (ONE_LAYER, 0, 16, 0),
        (LINEAR, 0, 256, 0),
    ];
    for (shape, layer, sample, unit) in cases {
        let mut forgery = Forgery::generate(shape);
        forgery.add_to_number(&forgery.locate_value(layer, 0, 0), 1 << 18);
        forgery.add_to_number(&forgery.locate_value(layer, sample, unit), -(1 << 18));
        forgery.run_inference(layer + 1);
        assert_rejected(&forgery, &[UnitEquation(layer)]);
    }
}

#[test]
fn rejects_errors_that_cancel_across_layers() {
    let mut forgery = Forgery::generate(ONE_LAYER);
    for (layer, error) in [(0, 1 << 18), (1, -(1 << 18))] {
        forgery.add_to_number(&forgery.locate_value(layer, 0, 0), error);
        forgery.run_inference(layer + 1);
    }
    assert_rejected(&forgery, &[UnitEquation(0), UnitEquation(1)]);
}

#[test]
fn rejects_labels_in_padding_lanes() {
    for (mut forgery, layer) in iter_hidden_layers() {
        let shape = forgery.layout.layers[layer].shape;
        let negative_lane = shape.output_count.next_multiple_of(LANE_COUNT) - 2;
        // The weights from the other padding lanes are the lowest, because their digits are zero.
        let highest_weight = Field::from(2 * shape.get_weight_bound() - 1);
        forgery
            .write_number(&forgery.locate_weight(layer + 1, 0, negative_lane + 1), highest_weight);
        for (sample, &label) in forgery.benchmark.clone().get_labels().iter().enumerate() {
            let digits = forgery.locate_value(layer, sample, negative_lane + usize::from(label));
            forgery.write_number(&digits, (4 * shape.get_bias_bound() - 1).into());
        }
        forgery.run_inference(layer + 1);
        if layer + 1 == forgery.get_output_index() {
            assert_eq!(forgery.score.get_correct_count(), forgery.score.get_row_count());
        }
        assert_rejected(&forgery, &[PaddingLane(layer)]);
    }
}

#[test]
fn unused_model_digits_do_not_change_the_score() {
    for honest in [ONE_LAYER, THREE_LAYERS].map(Forgery::generate) {
        let mut forgery = honest.clone();
        let model_planes = &mut forgery.table.planes[..honest.layout.model_plane_count];
        model_planes.iter_mut().for_each(|plane| plane.fill([Field::from(3); LANE_COUNT]));
        for (layer, shape) in honest.layout.layers.iter().map(|layer| layer.shape).enumerate() {
            for unit in 0..shape.output_count {
                let weights = (0..shape.input_count).map(|i| honest.locate_weight(layer, unit, i));
                for digits in weights.chain([honest.locate_bias(layer, unit)]) {
                    forgery.write_number(&digits, honest.read_number(&digits));
                }
            }
        }
        assert_accepted(&forgery);
        forgery.shift_score(if forgery.score.false_negatives > 0 { 1 } else { -1 }, 0);
        assert_rejected(&forgery, &[Score]);
    }
}

#[test]
fn rejects_row_repeated_in_the_padding() {
    for mut forgery in [LINEAR, ONE_LAYER].map(Forgery::generate) {
        let (sample, layout) = (find_true_positive(&forgery), &forgery.layout);
        for plane in &mut forgery.table.planes[layout.model_plane_count..] {
            plane[layout.sample_count] = plane[sample];
        }
        assert_rejected(&forgery, &[PaddingRow]);
        forgery.shift_score(1, 0);
        assert_rejected(&forgery, &[PaddingRow, Score]);
    }
}

#[test]
fn rejects_row_counted_twice_by_a_prediction_of_two() {
    for honest in [LINEAR, ONE_LAYER].map(Forgery::generate) {
        let (plane, sample, lane) = honest.locate_prediction(find_true_positive(&honest));
        let mut forgery = honest.clone();
        *forgery.get_entry_mut((plane, sample, lane)) += ONE;
        forgery.shift_score(1, 0);
        assert_rejected(&forgery, &[UnitEquation(honest.get_output_index())]);
        *forgery.get_entry_mut((plane, sample, lane - 1)) -= Field::from(4);
        assert_rejected(&forgery, &[DigitRange]);
    }
}

#[test]
fn rejects_sign_of_two_in_a_hidden_unit() {
    let mut forgery = Forgery::generate(ONE_LAYER);
    let sign = *forgery.locate_value(0, 0, 0).last().unwrap();
    *forgery.get_entry_mut(sign) = Field::from(2);
    forgery.run_inference(1);
    assert_rejected(&forgery, &[UnitEquation(0)]);
}

#[test]
fn rejects_digit_above_the_prediction() {
    for mut forgery in [LINEAR, THREE_LAYERS].map(Forgery::generate) {
        let layer = forgery.get_output_index();
        *forgery.get_entry_mut(*forgery.locate_value(layer, 0, 0).last().unwrap()) = ONE;
        assert_rejected(&forgery, &[UnitEquation(layer)]);
    }
}

#[test]
fn zero_model_has_one_score() {
    for shape in [LINEAR, TWO_LAYERS] {
        let honest = Forgery::generate_with(shape, ValueDistribution::Zero, 2);
        assert_eq!((honest.score.true_negatives, honest.score.false_negatives), (0, 0));
        assert_accepted(&honest);

        // A logit of 0 becomes -1, or keeps its value with a digit of 4 and a sign of 0.
        let layer = honest.get_output_index();
        for (remainder, violation) in [(ZERO, UnitEquation(layer)), (ONE, DigitRange)] {
            let mut forgery = honest.clone();
            for sample in (0..shape.0).filter(|&sample| !honest.benchmark.get_labels()[sample]) {
                let digits = forgery.locate_value(layer, sample, 0);
                forgery.add_to_number(&digits, -1);
                *forgery.get_entry_mut(digits[0]) += remainder;
            }
            forgery.run_inference(layer + 1);
            assert_eq!(forgery.score.get_correct_count(), shape.0 as u64);
            assert_rejected(&forgery, &[violation]);
        }
    }
}

#[test]
fn rejects_other_quotients_in_the_shift() {
    let has_shift =
        |(forgery, layer): &(Forgery, usize)| forgery.layout.layers[*layer].shape.shift > 0;
    for (honest, layer) in iter_hidden_layers().filter(has_shift) {
        let shift = honest.layout.layers[layer].shape.shift as usize;
        let units = 0..=get_last_unit(&honest, layer);
        let digits = units.map(|unit| honest.locate_value(layer, 0, unit)).find(|digits| {
            let parts =
                [&digits[..shift / 2], &digits[shift / 2..][..1], &digits[digits.len() - 1..]];
            parts.iter().all(|part| honest.read_number(part) != ZERO)
        });
        let digits = digits.expect("an active unit with a remainder and a low quotient digit");
        let (remainder, divisor) =
            (honest.read_number(&digits[..shift / 2]), Field::from(1 << shift));
        // The pairs `(q - 1, r + divisor)` and `(z / divisor, 0)`, the latter in the field.
        for quotient_change in [-ONE, remainder / divisor] {
            let mut forgery = honest.clone();
            *forgery.get_entry_mut(digits[shift / 2]) += quotient_change;
            forgery.write_number(&digits[..shift / 2], remainder - quotient_change * divisor);
            forgery.run_inference(layer + 1);
            assert_rejected(&forgery, &[DigitRange]);
        }
    }
}

#[test]
fn rejects_parameters_out_of_range() {
    let half_order = Field::from(Field::MODULUS_MINUS_ONE_DIV_TWO);
    let narrow_layers = [(LINEAR, 0), (ONE_LAYER, 1), (THREE_LAYERS, 2)];
    let narrow_layers = narrow_layers.map(|(shape, layer)| (Forgery::generate(shape), layer));
    let wide_layers =
        [0, 1].map(|layer| (Forgery::generate_on_table(TWO_LAYERS, WIDE_TABLE), layer));
    for (honest, layer) in narrow_layers.into_iter().chain(wide_layers) {
        let unit = get_last_unit(&honest, layer);
        let (weight, bias) =
            (honest.locate_weight(layer, unit, 1), honest.locate_bias(layer, unit));
        let shape = honest.layout.layers[layer].shape;
        for (digits, bound) in [(weight, shape.get_weight_bound()), (bias, shape.get_bias_bound())]
        {
            let write_parameter = |value: Field| {
                let mut forgery = honest.clone();
                forgery.write_number(&digits, value + Field::from(bound));
                forgery.run_inference(layer);
                forgery
            };
            for value in [bound.into(), (-bound - 1).into(), half_order] {
                assert_rejected(&write_parameter(value), &[DigitRange]);
            }
            for value in [bound - 1, -bound] {
                assert_accepted(&write_parameter(value.into()));
            }
        }
    }
}

#[test]
fn rejects_digits_of_a_value_plus_the_group_order() {
    for (shape, layer) in [(LINEAR, 0), (TWO_LAYERS, 1)] {
        let mut forgery = Forgery::generate(shape);
        let digits = forgery.locate_value(layer, 1, 0);
        let value = forgery.read_number(&digits);
        let low_bits = value.into_bigint().0[0].wrapping_add(Field::MODULUS.0[0]);
        forgery.write_congruent_number(&digits, low_bits, value);
        forgery.run_inference(layer + 1);
        assert_rejected(&forgery, &[DigitRange]);
    }
}

/// The output bias is in the last slot, far beyond the benchmark's five rows.
#[test]
fn rejects_inference_that_ignores_a_parameter_in_the_last_model_plane() {
    let honest = Forgery::generate(THREE_LAYERS);
    let layer = honest.get_output_index();
    for digit in [0, LANE_COUNT] {
        let mut forgery = honest.clone();
        let digits = forgery.locate_bias(layer, 0);
        assert!(digits[digit].0 > 0 && digits[digit].0 + 1 == honest.layout.model_plane_count);
        forgery.add_to_number(&digits, 1 << (2 * digit));
        assert_rejected(&forgery, &[UnitEquation(layer)]);
    }
}

#[test]
fn rejects_inference_on_other_rows_or_labels() {
    let honest = Forgery::generate(ONE_LAYER);
    let run_on_edited_rows = |edit: fn(&mut [i16], &mut [bool])| {
        let benchmark = &honest.benchmark;
        let mut features = benchmark.get_features().to_vec();
        let mut labels = benchmark.get_labels().to_vec();
        edit(&mut features, &mut labels);
        let schema = benchmark.get_schema().clone();
        let edited = Benchmark::new(schema, Benchmark::PUBLIC_SALT, features, labels).unwrap();
        let mut forgery = Forgery { benchmark: Arc::new(edited), ..honest.clone() };
        forgery.run_inference(0);
        Forgery { benchmark: benchmark.clone(), ..forgery }
    };
    // The first and last features, in their low and high bytes.
    assert_rejected(&run_on_edited_rows(|features, _| features[0] ^= 1), &[UnitEquation(0)]);
    let forgery = run_on_edited_rows(|features, _| *features.last_mut().unwrap() ^= 1 << 12);
    assert_rejected(&forgery, &[UnitEquation(0)]);
    assert_rejected(&run_on_edited_rows(|_, labels| labels.sort()), &[Score]);
}
