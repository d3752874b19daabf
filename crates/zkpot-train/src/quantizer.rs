//! Rounds a float model to int8 weights.
//!
//! ReLU commutes with positive scaling, so every unit gets its own scale, and the next layer's
//! weights absorb it.

use ndarray::{Array1, Array2, ArrayView2, Axis};
use zkpot_model::{IntegerLayer, IntegerModel, LayerShape};

use crate::dataset::sample_rows;
use crate::{FloatLayer, FloatModel};

const MAX_WEIGHT: f64 = i8::MAX as f64;
const MAX_CALIBRATION_ROW_COUNT: usize = 4096;

/// The inputs of a layer on the calibration rows.
struct Activations {
    /// The values in the float model.
    float: Array2<f64>,
    /// The values in the integer model, which `f64` holds exactly.
    integer: Array2<f64>,
    /// The float value of one integer step, per column.
    steps: Array1<f64>,
}

/// Returns the integer model that approximates `model`. It is provable on any rows;
/// `calibration_features`, typical rows without labels, only reduce its rounding error.
pub fn quantize_model(model: &FloatModel, calibration_features: ArrayView2<i16>) -> IntegerModel {
    let architecture = model.get_architecture();
    let features = sample_rows(calibration_features, MAX_CALIBRATION_ROW_COUNT);
    let steps = Array1::ones(features.ncols());
    let mut activations = Activations { float: features.clone(), integer: features, steps };
    let mut layers = Vec::new();
    for (layer, shape) in model.get_layers().iter().zip(architecture.get_layer_shapes()) {
        let integer_layer;
        (integer_layer, activations) = quantize_layer(layer, shape, &activations);
        layers.push(integer_layer);
    }
    IntegerModel::new(architecture.clone(), layers).expect("the parameters are clamped to range")
}

fn quantize_layer(
    layer: &FloatLayer,
    shape: LayerShape,
    inputs: &Activations,
) -> (IntegerLayer, Activations) {
    let bias_bound = shape.get_bias_bound() as f64;
    let weights = &layer.weights * &inputs.steps.view().insert_axis(Axis(1));
    // The largest weight becomes 127, unless the bias would then exceed half of its range.
    let steps = Array1::from_shape_fn(shape.output_count, |unit| {
        let max_weight = weights.column(unit).fold(0.0, |max, weight| weight.abs().max(max));
        (max_weight / MAX_WEIGHT)
            .max(2.0 * layer.biases[unit].abs() / bias_bound)
            .max(f64::MIN_POSITIVE)
    });
    let weights = (weights / &steps).round();

    // Each bias cancels the mean error of its unit, including that of the earlier layers.
    let float_outputs = layer.compute_outputs(&inputs.float);
    let sums = inputs.integer.dot(&weights);
    let biases =
        (&float_outputs / &steps - &sums).mean_axis(Axis(0)).unwrap_or(&layer.biases / &steps);
    // Half of the divisor makes the shift round to nearest.
    let divisor = (1u64 << shape.shift) as f64;
    let biases = (biases.round() + (divisor / 2.0).floor()).clamp(-bias_bound, bias_bound - 1.0);

    let outputs = Activations {
        float: float_outputs.mapv_into(|output| output.max(0.0)),
        integer: (sums + &biases).mapv_into(|output| (output.max(0.0) / divisor).floor()),
        steps: steps * divisor,
    };
    let layer = IntegerLayer {
        weights: weights.t().iter().map(|&weight| weight as i8).collect(),
        biases: biases.iter().map(|&bias| bias as i64).collect(),
    };
    (layer, outputs)
}
