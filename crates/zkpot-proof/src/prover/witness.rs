//! The digit table of a model on a benchmark.

use rayon::prelude::*;
use zkpot_model::{Benchmark, ConfusionMatrix, IntegerLayer, IntegerModel};

use crate::layout::{
    DIGITS_PER_WEIGHT, LANE_COUNT, LayerLayout, Layout, SLOTS_PER_PLANE, WEIGHT_OFFSET,
};

/// The digits of each sample, by lane.
pub(crate) type Plane = Vec<[u8; LANE_COUNT]>;

/// The planes of the layout, with every digit in `0..4`. Samples past the end of a plane are zero.
pub(crate) struct Witness {
    pub planes: Vec<Plane>,
}

impl Witness {
    pub fn new(layout: &Layout, model: &IntegerModel, benchmark: &Benchmark) -> Self {
        const CHUNK_LENGTH: usize = 512;
        let mut planes = encode_model(layout, model);
        planes.resize_with(layout.plane_count, || vec![[0; LANE_COUNT]; layout.sample_count]);
        let mut chunks: Vec<Vec<_>> = Vec::new();
        chunks.resize_with(layout.sample_count.div_ceil(CHUNK_LENGTH), Vec::new);
        for plane in &mut planes[layout.model_plane_count..] {
            chunks.iter_mut().zip(plane.chunks_mut(CHUNK_LENGTH)).for_each(|(c, p)| c.push(p));
        }
        let feature_count = benchmark.get_feature_count();
        let features = benchmark.get_features().par_chunks(CHUNK_LENGTH * feature_count);
        chunks.into_par_iter().zip(features).for_each(|(mut chunk, features)| {
            for (sample, row) in features.chunks(feature_count).enumerate() {
                encode_inference(layout, model, row, |plane, lane, digit| {
                    chunk[plane - layout.model_plane_count][sample][lane] = digit;
                });
            }
        });
        Self { planes }
    }

    /// Compares the prediction digits with the labels.
    pub fn count_score(&self, layout: &Layout, benchmark: &Benchmark) -> ConfusionMatrix {
        let (plane, lane) = layout.get_output_layer().get_prediction_position();
        let predictions = self.planes[plane].iter().map(|digits| digits[lane] == 1);
        ConfusionMatrix::count_outcomes(benchmark.get_labels().iter().copied().zip(predictions))
    }
}

/// Returns the model's planes.
pub(crate) fn encode_model(layout: &Layout, model: &IntegerModel) -> Vec<Plane> {
    let mut slots = vec![[0; LANE_COUNT]; layout.model_plane_count * SLOTS_PER_PLANE];
    for (layer, parameters) in layout.layers.iter().zip(model.get_layers()) {
        for (index, &weight) in parameters.weights.iter().enumerate() {
            let (unit, input) = (index / layer.shape.input_count, index % layer.shape.input_count);
            let first_slot = layer.get_weight_slot(input / LANE_COUNT) + unit * DIGITS_PER_WEIGHT;
            for digit in 0..DIGITS_PER_WEIGHT {
                slots[first_slot + digit][input % LANE_COUNT] =
                    extract_digit(i64::from(weight) + WEIGHT_OFFSET, digit);
            }
        }
        for (unit, bias) in parameters.biases.iter().enumerate() {
            for digit in 0..layer.get_bias_digit_count() {
                slots[layer.get_bias_slot(digit / LANE_COUNT) + unit][digit % LANE_COUNT] =
                    extract_digit(bias + layer.shape.get_bias_bound(), digit);
            }
        }
    }
    slots.chunks(SLOTS_PER_PLANE).map(<[_]>::to_vec).collect()
}

/// Calls `set_digit(plane, lane, digit)` for the pre-activations of one row.
fn encode_inference(
    layout: &Layout,
    model: &IntegerModel,
    row: &[i16],
    mut set_digit: impl FnMut(usize, usize, u8),
) {
    let mut inputs: Vec<i64> = row.iter().map(|&feature| feature.into()).collect();
    for (index, (layer, parameters)) in layout.layers.iter().zip(model.get_layers()).enumerate() {
        let values = compute_pre_activations(layer, parameters, &inputs);
        for (unit, value) in values.iter().enumerate() {
            let shifted = value + 2 * layer.shape.get_bias_bound();
            for digit in 0..=layer.get_bias_digit_count() {
                let (plane, lane) = if index < layout.get_hidden_layers().len() {
                    (layer.get_group_planes(unit / LANE_COUNT).start + digit, unit % LANE_COUNT)
                } else {
                    (layer.get_logit_planes().start + digit / LANE_COUNT, digit % LANE_COUNT)
                };
                set_digit(plane, lane, extract_digit(shifted, digit));
            }
        }
        inputs = values.into_iter().map(|value| value.max(0) >> layer.shape.shift).collect();
    }
}

fn compute_pre_activations(
    layer: &LayerLayout,
    parameters: &IntegerLayer,
    inputs: &[i64],
) -> Vec<i64> {
    let units = parameters.weights.chunks(layer.shape.input_count).zip(&parameters.biases);
    units
        .map(|(weights, bias)| {
            bias + weights.iter().zip(inputs).map(|(&w, x)| i64::from(w) * x).sum::<i64>()
        })
        .collect()
}

fn extract_digit(value: i64, index: usize) -> u8 {
    (value >> (2 * index) & 3) as u8
}
