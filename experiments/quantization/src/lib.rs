//! A quantizer that uses sample rows to correct biases and to compensate rounding errors.
//!
//! It gains too little over the quantizer of `zkpot-train`.
//! `journal/quantization.md` has the measurements.

use ndarray::{Array1, Array2, ArrayView2, Axis};
use zkpot_model::{IntegerLayer, IntegerModel, LayerShape};

use zkpot_train::{FloatLayer, FloatModel};

const MAX_WEIGHT: f64 = i8::MAX as f64;
/// The share of the mean variance that is added to the variance of each input.
const DAMPING: f64 = 0.01;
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
pub fn quantize_model(
    model: &FloatModel,
    calibration_features: ArrayView2<i16>,
    compensates_errors: bool,
) -> IntegerModel {
    let architecture = model.get_architecture();
    let stride = calibration_features.nrows().div_ceil(MAX_CALIBRATION_ROW_COUNT).max(1);
    let features = calibration_features.slice(ndarray::s![..;stride, ..]).mapv(f64::from);
    let steps = Array1::ones(features.ncols());
    let mut activations = Activations { float: features.clone(), integer: features, steps };
    let mut layers = Vec::new();
    for (layer, shape) in model.get_layers().iter().zip(architecture.get_layer_shapes()) {
        let integer_layer;
        (integer_layer, activations) =
            quantize_layer(layer, shape, &activations, compensates_errors);
        layers.push(integer_layer);
    }
    IntegerModel::new(architecture.clone(), layers).expect("the parameters are clamped to range")
}

fn quantize_layer(
    layer: &FloatLayer,
    shape: LayerShape,
    inputs: &Activations,
    compensates_errors: bool,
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
    let weights = weights / &steps;
    let weights =
        if compensates_errors { round_weights(weights, &inputs.integer) } else { weights.round() };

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
        weights: weights.t().iter().map(|&weight| weight as i16).collect(),
        biases: biases.iter().map(|&bias| bias as i64).collect(),
    };
    (layer, outputs)
}

/// Rounds one input's weights at a time, and moves each rounding error to the weights of correlated
/// inputs that are not rounded yet. This is Babai's nearest-plane algorithm under the inputs'
/// covariance.
fn round_weights(weights: Array2<f64>, inputs: &Array2<f64>) -> Array2<f64> {
    let factor = factorize_covariance(inputs);
    let mut rounded = weights.clone();
    for input in (0..weights.nrows()).rev() {
        // The rows that are not rounded yet have no error.
        let correction = factor.column(input).dot(&(&rounded - &weights)) / factor[(input, input)];
        let targets = &weights.row(input) - correction;
        rounded.row_mut(input).assign(&targets.round().clamp(-MAX_WEIGHT, MAX_WEIGHT));
    }
    rounded
}

/// Returns the lower Cholesky factor of the damped scatter matrix of the columns of `inputs`.
fn factorize_covariance(inputs: &Array2<f64>) -> Array2<f64> {
    let centred = inputs - inputs.sum_axis(Axis(0)) / inputs.nrows().max(1) as f64;
    let mut scatter = centred.t().dot(&centred);
    // Damping keeps the matrix positive definite, and the corrections small if the rows are few or
    // atypical.
    let damping = 1.0 + DAMPING * scatter.diag().sum() / scatter.nrows() as f64;
    scatter.diag_mut().mapv_inplace(|value| value + damping);
    let mut factor = Array2::<f64>::zeros(scatter.raw_dim());
    for row in 0..scatter.nrows() {
        for column in 0..=row {
            let remainder = scatter[(row, column)] - factor.row(row).dot(&factor.row(column));
            factor[(row, column)] =
                if row == column { remainder.sqrt() } else { remainder / factor[(column, column)] };
        }
    }
    factor
}
