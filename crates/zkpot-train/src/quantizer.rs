//! Rounds a float model to weights of 8 or 16 bits.
//!
//! ReLU commutes with positive scaling, so every unit gets its own scale, and the next layer's
//! weights absorb it. No rows are involved, and the result is provable on any benchmark.

use ndarray::{Array1, Axis};
use zkpot_model::{IntegerLayer, IntegerModel, LayerShape};

use crate::float_model::{FloatLayer, FloatModel};

/// The inputs of a layer.
struct Activations {
    /// The float value of one integer step.
    steps: Array1<f64>,
    /// The float model's values for the row whose every feature is at its centre.
    float_centres: Array1<f64>,
    /// The integer model's values for that row.
    integer_centres: Array1<f64>,
}

/// Returns the integer model that approximates `model`.
pub fn quantize_model(model: &FloatModel) -> IntegerModel {
    quantize_with_logit_step(model).0
}

/// Also returns the change in the logit of `model` that one step of the integer logit stands for.
pub(crate) fn quantize_with_logit_step(model: &FloatModel) -> (IntegerModel, f64) {
    let architecture = model.get_architecture();
    let zeros = Array1::zeros(architecture.get_input_count());
    let mut activations =
        Activations { steps: &zeros + 1.0, float_centres: zeros.clone(), integer_centres: zeros };
    let layers = model.get_layers().iter().zip(architecture.get_layer_shapes()).enumerate();
    let layers = layers.map(|(index, (layer, shape))| {
        quantize_layer(layer, shape, index + 1 == model.get_layers().len(), &mut activations)
    });
    let layers = layers.collect();
    let integer_model = IntegerModel::new(architecture.clone(), layers);
    (integer_model.expect("the parameters are clamped to range"), activations.steps[0])
}

/// Replaces `activations` with those of `layer`.
fn quantize_layer(
    layer: &FloatLayer,
    shape: LayerShape,
    is_output: bool,
    activations: &mut Activations,
) -> IntegerLayer {
    let weights = &layer.weights * &activations.steps.view().insert_axis(Axis(1));
    // A unit's largest weight becomes the largest integer, unless its bias would then exceed half of its range.
    let bias_bound = shape.get_bias_bound() as f64;
    let steps = Array1::from_shape_fn(shape.output_count, |unit| {
        let max_weight = weights.column(unit).fold(0.0, |max, weight| weight.abs().max(max));
        let bias_step = 2.0 * layer.biases[unit].abs() / bias_bound;
        (max_weight / (shape.get_weight_bound() - 1) as f64).max(bias_step).max(f64::MIN_POSITIVE)
    });
    let weights = (weights / &steps).round();

    // Each bias makes its unit exact at the centre, because an activation that is far from 0 in most
    // rows turns its weight's rounding error into an offset. Half of the divisor makes the shift
    // round to nearest.
    let float_outputs = activations.float_centres.dot(&layer.weights) + &layer.biases;
    let sums = activations.integer_centres.dot(&weights);
    let divisor = (1u64 << shape.shift) as f64;
    let biases = (&float_outputs / &steps - &sums).round() + (divisor / 2.0).floor();
    let mut biases = biases.clamp(-bias_bound, bias_bound.next_down().floor());
    // Every row that activates no unit has the output bias as its logit. A bias within one step of 0
    // keeps its sign, so that those rows keep their side of the tie.
    if is_output && layer.biases[0].abs() < steps[0] {
        biases[0] = if layer.biases[0] < 0.0 { biases[0].min(-1.0) } else { biases[0].max(0.0) };
    }

    *activations = Activations {
        steps: steps * divisor,
        float_centres: float_outputs.mapv_into(|output| output.max(0.0)),
        integer_centres: (sums + &biases).mapv_into(|output| (output.max(0.0) / divisor).floor()),
    };
    IntegerLayer {
        weights: weights.t().iter().map(|&weight| weight as i16).collect(),
        biases: biases.iter().map(|&bias| bias as i64).collect(),
    }
}

#[cfg(test)]
mod tests {
    use ndarray::{Array2, array};
    use proptest::collection::vec;
    use proptest::prelude::*;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn next_layer_absorbs_the_scale_of_each_unit() {
        let hidden =
            FloatLayer { weights: array![[1.27, 0.0], [-0.5, 12.7]], biases: array![1.0, 0.0] };
        let output = FloatLayer { weights: array![[1.0], [-1.0]], biases: array![0.0] };
        let model = quantize_model(&FloatModel::new(vec![hidden, output]).unwrap());
        let [hidden, output] = model.get_layers() else { panic!("expected two layers") };
        // The shift is 4.
        assert_eq!(
            (&hidden.weights[..], &hidden.biases[..]),
            (&[127, -50, 0, 127][..], &[108, 8][..])
        );
        assert_eq!(output.weights, [13, -127]);
    }

    #[test]
    fn bias_cancels_the_rounding_error_of_a_large_activation() {
        let hidden = FloatLayer { weights: array![[1.0, 1.0]], biases: array![0.0, 5000.0] };
        // The logit at the centre is -1. The second weight rounds from 0.6 up to 1.
        let output = FloatLayer { weights: array![[127.0], [0.6]], biases: array![-3001.0] };
        let model = quantize_model(&FloatModel::new(vec![hidden, output]).unwrap());
        assert_eq!([0, 1].map(|feature| model.predict_label(&[feature])), [false, true]);
    }

    proptest! {
        /// `IntegerModel::new` checks the ranges.
        #[test]
        fn parameters_of_any_magnitude_are_quantized(
            mut widths in vec(1usize..6, 1..5),
            exponents in vec(-330i32..38, 8),
            is_wide: bool,
            seed: u64,
        ) {
            widths.push(1);
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let mut draw = |index: usize| rng.random_range(-1.0..1.0) * 10f64.powi(exponents[index]);
            let layers = widths.windows(2).enumerate().map(|(index, pair)| FloatLayer {
                weights: Array2::from_shape_simple_fn((pair[0], pair[1]), || draw(2 * index)),
                biases: Array1::from_shape_simple_fn(pair[1], || draw(2 * index + 1)),
            });
            let model = FloatModel::with_options(layers.collect(), zkpot_model::InputOptions { is_wide, ..Default::default() }).unwrap();
            let integer_model = quantize_model(&model);
            prop_assert_eq!(integer_model.get_architecture(), model.get_architecture());
        }
    }
}
