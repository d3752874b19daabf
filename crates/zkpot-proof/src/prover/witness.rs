//! The digit table of a model on a benchmark.

use rayon::prelude::*;
use zkpot_model::{Benchmark, ConfusionMatrix, IntegerLayer, IntegerModel, NetworkInputs};

use crate::layout::{LANE_COUNT, LayerLayout, Layout, SLOTS_PER_PLANE};

/// The number of rows that one task evaluates.
pub(crate) const BLOCK_LENGTH: usize = 256;

/// The digits of each sample, by lane.
pub(crate) type Plane = Vec<[u8; LANE_COUNT]>;

/// The planes of the layout, with every digit in `0..4`. Samples past the end of a plane are zero.
pub(crate) struct Witness {
    pub planes: Vec<Plane>,
}

impl Witness {
    pub fn new(layout: &Layout, model: &IntegerModel, benchmark: &Benchmark) -> Self {
        let mut planes = encode_model(layout, model);
        planes.resize_with(layout.plane_count, || vec![[0; LANE_COUNT]; layout.sample_count]);
        let mut blocks: Vec<Vec<_>> = Vec::new();
        blocks.resize_with(layout.sample_count.div_ceil(BLOCK_LENGTH), Vec::new);
        for plane in &mut planes[layout.model_plane_count..] {
            blocks.iter_mut().zip(plane.chunks_mut(BLOCK_LENGTH)).for_each(|(b, p)| b.push(p));
        }
        let inference = BlockInference::new(layout, model);
        let inputs = NetworkInputs::new(benchmark.get_schema(), layout.input_options);
        blocks.into_par_iter().enumerate().for_each(|(index, mut planes)| {
            let start = index * BLOCK_LENGTH;
            let inputs = inputs.compute_benchmark_rows(benchmark, start..start + planes[0].len());
            pulp::Arch::new().dispatch(
                #[inline(always)]
                || inference.encode_block(&inputs, &mut planes),
            );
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
            let digit_count = layer.get_weight_digit_count();
            let first_slot = layer.get_weight_slot(input / LANE_COUNT) + unit * digit_count;
            for digit in 0..digit_count {
                slots[first_slot + digit][input % LANE_COUNT] =
                    extract_digit(i64::from(weight) + layer.shape.get_weight_bound(), digit);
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

/// The parameters of 16 units of one layer, with one unit in each lane. Padding lanes are zero.
struct UnitGroup {
    /// The weights from each input.
    weights: Vec<[i16; LANE_COUNT]>,
    /// `bias + 2^(sum_bits + 1)`.
    shifted_biases: [i64; LANE_COUNT],
}

impl UnitGroup {
    fn new(layer: &LayerLayout, parameters: &IntegerLayer, group: usize) -> Self {
        let input_count = layer.shape.input_count;
        let mut weights = vec![[0; LANE_COUNT]; input_count];
        let mut shifted_biases = [0; LANE_COUNT];
        let units = parameters.weights.chunks(input_count).zip(&parameters.biases);
        for (lane, (unit_weights, bias)) in
            units.skip(group * LANE_COUNT).take(LANE_COUNT).enumerate()
        {
            weights.iter_mut().zip(unit_weights).for_each(|(lanes, &weight)| lanes[lane] = weight);
            shifted_biases[lane] = bias + 2 * layer.shape.get_bias_bound();
        }
        Self { weights, shifted_biases }
    }

    /// Returns the shifted pre-activations `z + 2^(sum_bits + 1)`. The wrapping operations cannot
    /// wrap; they omit the overflow checks that prevent vectorization.
    #[inline(always)]
    fn compute_values(&self, inputs: &[i64]) -> [i64; LANE_COUNT] {
        let mut sums = self.shifted_biases;
        for (weights, input) in self.weights.iter().zip(inputs) {
            for (sum, &weight) in sums.iter_mut().zip(weights) {
                *sum = sum.wrapping_add(input.wrapping_mul(weight.into()));
            }
        }
        sums
    }
}

/// Inference on a block of rows, one layer at a time.
struct BlockInference<'a> {
    layout: &'a Layout,
    /// The groups of each layer.
    groups: Vec<Vec<UnitGroup>>,
}

impl<'a> BlockInference<'a> {
    fn new(layout: &'a Layout, model: &IntegerModel) -> Self {
        let build_groups = |(layer, parameters): (&LayerLayout, _)| {
            let groups = 0..layer.get_output_group_count();
            groups.map(|group| UnitGroup::new(layer, parameters, group)).collect()
        };
        let groups = layout.layers.iter().zip(model.get_layers()).map(build_groups).collect();
        Self { layout, groups }
    }

    /// Writes the digits of the rows in `inputs` to `planes`, which follow the model's planes.
    #[inline(always)]
    fn encode_block(&self, inputs: &[i32], planes: &mut [&mut [[u8; LANE_COUNT]]]) {
        let first_plane = self.layout.model_plane_count;
        let mut inputs: Vec<i64> = inputs.iter().map(|&input| input.into()).collect();
        let mut input_stride = self.layout.layers[0].shape.input_count;
        let row_count = inputs.len() / input_stride;
        for (layer, groups) in self.layout.get_hidden_layers().iter().zip(&self.groups) {
            let mut activations = vec![[0; LANE_COUNT]; row_count * groups.len()];
            let mut values = vec![[0; LANE_COUNT]; row_count];
            for (index, group) in groups.iter().enumerate() {
                for (values, row) in values.iter_mut().zip(inputs.chunks(input_stride)) {
                    *values = group.compute_values(row);
                }
                for (digit, plane) in layer.get_group_planes(index).enumerate() {
                    let digits = planes[plane - first_plane].as_flattened_mut();
                    for (output, &value) in digits.iter_mut().zip(values.as_flattened()) {
                        *output = extract_digit(value, digit);
                    }
                }
                let offset = 2 * layer.shape.get_bias_bound();
                for (row, values) in activations.chunks_mut(groups.len()).zip(&values) {
                    for (activation, value) in row[index].iter_mut().zip(values) {
                        *activation = value.wrapping_sub(offset).max(0) >> layer.shape.shift;
                    }
                }
            }
            (inputs, input_stride) = (activations.into_flattened(), groups.len() * LANE_COUNT);
        }

        let output_group = &self.groups[self.groups.len() - 1][0];
        for (sample, row) in inputs.chunks(input_stride).enumerate() {
            let [logit, ..] = output_group.compute_values(row);
            for (part, plane) in self.layout.get_output_layer().get_logit_planes().enumerate() {
                for (lane, output) in planes[plane - first_plane][sample].iter_mut().enumerate() {
                    *output = extract_digit(logit, part * LANE_COUNT + lane);
                }
            }
        }
    }
}

#[inline(always)]
pub(super) fn extract_digit(value: i64, index: usize) -> u8 {
    (value >> (2 * index) & 3) as u8
}
