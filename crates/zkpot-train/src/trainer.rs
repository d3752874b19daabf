//! Minimizes the weighted cross-entropy of a multilayer perceptron with AdamW.

use std::f32::consts::PI;
use std::num::{NonZeroU32, ParseIntError};
use std::str::FromStr;

use ndarray::{Array, Array1, Array2, Axis, Dimension, Zip};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use zkpot_model::{Architecture, ArchitectureError, ForestShapeError};
use zkpot_tables::QuantizedDataset;

use crate::batches::{Batch, BatchReader, choose_input_options};
use crate::float_model::{FloatLayer, FloatModel, FloatModelError};
use crate::forest::SourceForestError;

pub(crate) const BATCH_SIZE: usize = 256;
/// The number of batches that other threads read while one thread applies the previous ones.
const PREFETCHED_BATCH_COUNT: usize = 32;
const WEIGHT_DECAY: f32 = 0.05;
const DEFAULT_EPOCH_COUNT: usize = 20;
/// A small data set needs more than the default epochs to converge, and a large one needs fewer.
const MIN_DEFAULT_STEP_COUNT: usize = 1_000;
const MAX_DEFAULT_STEP_COUNT: usize = 20_000;

/// Why training failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum TrainError {
    #[error(transparent)]
    Architecture(#[from] ArchitectureError),
    #[error(
        "training needs rows of both classes, but the data has {positive_count} positive and \
         {negative_count} negative rows"
    )]
    SingleClass { positive_count: usize, negative_count: usize },
    #[error("training diverged: {0}")]
    Diverged(#[from] FloatModelError),
    #[error(transparent)]
    ForestShape(#[from] ForestShapeError),
    #[error(transparent)]
    Forest(#[from] SourceForestError),
}

/// Parses a list of hidden layer widths, such as `32,16`. The empty list is logistic regression.
pub fn parse_hidden_widths(text: &str) -> Result<Box<[usize]>, ParseIntError> {
    text.split_terminator(',').map(|width| width.trim().parse()).collect()
}

/// The weight of a positive row in the loss, relative to a negative row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ClassWeight {
    /// A fixed ratio. 1 optimizes accuracy.
    Ratio(f32),
    /// The ratio that gives both classes the same total weight. It optimizes balanced accuracy.
    Balanced,
}

impl ClassWeight {
    /// Returns the odds of a positive row in `dataset`, and the weight of such a row.
    pub(crate) fn weigh_classes(
        self,
        dataset: &QuantizedDataset,
    ) -> Result<(f32, f32), TrainError> {
        let positive_count = dataset.get_positive_count();
        let negative_count = dataset.labels.len() - positive_count;
        if positive_count == 0 || negative_count == 0 {
            return Err(TrainError::SingleClass { positive_count, negative_count });
        }
        let prior_odds = positive_count as f32 / negative_count as f32;
        Ok(match self {
            Self::Ratio(ratio) => (prior_odds, ratio),
            Self::Balanced => (prior_odds, prior_odds.recip()),
        })
    }
}

impl FromStr for ClassWeight {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.parse() {
            Ok(ratio @ 1e-6..=1e6) => Ok(Self::Ratio(ratio)),
            _ if text.eq_ignore_ascii_case("balanced") => Ok(Self::Balanced),
            _ => Err("expected \"balanced\" or a number from 0.000001 to 1000000"),
        }
    }
}

/// The parameters of [`train_model`].
#[derive(Clone, Debug)]
pub struct TrainingOptions {
    /// The units in each hidden layer; empty for logistic regression.
    pub hidden_widths: Vec<usize>,
    /// The weight of the positive class.
    pub class_weight: ClassWeight,
    /// The passes over the data. `None` selects a count that suits the number of rows.
    pub epoch_count: Option<NonZeroU32>,
    /// Determines the initial weights and the order of the rows.
    pub seed: u64,
}

/// Trains a model. The same inputs give the same model on the same processor type.
pub fn train_model(
    dataset: &QuantizedDataset,
    options: &TrainingOptions,
) -> Result<FloatModel, TrainError> {
    let (row_count, input_options) = (dataset.labels.len(), choose_input_options(dataset));
    let architecture =
        Architecture::for_schema(&dataset.schema, &options.hidden_widths, input_options)?;
    let (prior_odds, positive_weight) = options.class_weight.weigh_classes(dataset)?;
    let batch_count = row_count.div_ceil(BATCH_SIZE);
    let step_count = match options.epoch_count {
        Some(epoch_count) => batch_count * epoch_count.get() as usize,
        None => (batch_count * DEFAULT_EPOCH_COUNT)
            .clamp(MIN_DEFAULT_STEP_COUNT, MAX_DEFAULT_STEP_COUNT.max(batch_count)),
    };

    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let reader = BatchReader::new(dataset, input_options, positive_weight);
    let trained_architecture = Architecture::new(reader.get_input_count(), &options.hidden_widths)?;
    let mut network =
        Network::new(&trained_architecture, (prior_odds * positive_weight).ln(), &mut rng);
    let mut row_order: Vec<usize> = (0..row_count).collect();
    let mut step_indexes = (0..step_count).map(|step| {
        let batch_index = step % batch_count;
        if batch_index == 0 {
            row_order.shuffle(&mut rng);
        }
        let [start, end] =
            [batch_index, batch_index + 1].map(|index| index * row_count / batch_count);
        (step, row_order[start..end].to_vec())
    });
    let mut read_batches = || -> Vec<(usize, Batch)> {
        let steps = Vec::from_iter(step_indexes.by_ref().take(PREFETCHED_BATCH_COUNT));
        steps
            .into_par_iter()
            .map(|(step, row_indexes)| (step, reader.read_batch(&row_indexes)))
            .collect()
    };
    let mut batches = read_batches();
    while !batches.is_empty() {
        let apply_batches = || {
            batches.into_iter().for_each(|(step, batch)| {
                network.apply_batch(batch, AdamStep::new(step, step_count))
            });
        };
        batches = rayon::join(apply_batches, &mut read_batches).1;
    }
    let mut layers = network.into_layers();
    layers[0].weights = reader.convert_weights(&layers[0].weights, architecture.get_input_count());
    Ok(FloatModel::with_options(layers, input_options)?)
}

struct Network {
    layers: Vec<TrainedLayer>,
}

struct TrainedLayer {
    parameters: FloatLayer<f32>,
    weight_moments: Array2<Moments>,
    bias_moments: Array1<Moments>,
}

impl Network {
    /// Draws Glorot-uniform weights in pairs of opposite units, so that every row activates half of
    /// each layer. The output starts near `prior_logit`, with small weights, because a large one of
    /// the wrong sign would train its unit to become inactive.
    fn new(architecture: &Architecture, prior_logit: f32, rng: &mut ChaCha8Rng) -> Self {
        let shapes = architecture.get_layer_shapes();
        let layers = shapes.iter().enumerate().map(|(index, shape)| {
            let dimensions = (shape.input_count, shape.output_count);
            let is_output = index + 1 == shapes.len();
            let glorot_bound = (6.0 / (shape.input_count + shape.output_count) as f32).sqrt();
            let (bound, bias) =
                if is_output { (0.1 * glorot_bound, prior_logit) } else { (glorot_bound, 0.0) };
            let mut weights =
                Array2::from_shape_simple_fn(dimensions, || rng.random_range(-bound..=bound));
            for mut pair in weights.exact_chunks_mut((1, 2)) {
                pair[(0, 1)] = -pair[(0, 0)];
            }
            TrainedLayer {
                parameters: FloatLayer {
                    weights,
                    biases: Array1::from_elem(shape.output_count, bias),
                },
                weight_moments: Array2::default(dimensions),
                bias_moments: Array1::default(shape.output_count),
            }
        });
        Self { layers: layers.collect() }
    }

    /// Runs the forward and backward passes and updates every parameter.
    fn apply_batch(&mut self, batch: Batch, step: AdamStep) {
        let mut layer_inputs = Vec::with_capacity(self.layers.len());
        let mut values = batch.inputs;
        for (index, layer) in self.layers.iter().enumerate() {
            if index > 0 {
                values.mapv_inplace(|value| value.max(0.0));
            }
            let outputs = layer.parameters.compute_outputs(&values);
            layer_inputs.push(std::mem::replace(&mut values, outputs));
        }

        let mut gradients = values;
        for (gradient, (label, weight)) in gradients.iter_mut().zip(&batch.targets) {
            // The clamp keeps subnormal numbers, which are slow, out of the backward pass.
            let probability = 1.0 / (1.0 + (-gradient.clamp(-20.0, 20.0)).exp());
            *gradient = (probability - label) * weight / batch.targets.len() as f32;
        }
        for (index, (layer, inputs)) in self.layers.iter_mut().zip(layer_inputs).enumerate().rev() {
            let weight_gradients = inputs.t().dot(&gradients);
            let bias_gradients = gradients.sum_axis(Axis(0));
            let FloatLayer { weights, biases } = &mut layer.parameters;
            if index > 0 {
                gradients = gradients.dot(&weights.t());
                gradients.zip_mut_with(&inputs, |gradient, &input| {
                    *gradient = if input > 0.0 { *gradient } else { 0.0 };
                });
            }
            *weights *= 1.0 - step.learning_rate * WEIGHT_DECAY;
            step.update_parameters(weights, &mut layer.weight_moments, &weight_gradients);
            step.update_parameters(biases, &mut layer.bias_moments, &bias_gradients);
        }
    }

    fn into_layers(self) -> Vec<FloatLayer> {
        let convert_layer = |TrainedLayer { parameters, .. }| FloatLayer {
            weights: parameters.weights.mapv(f64::from),
            biases: parameters.biases.mapv(f64::from),
        };
        self.layers.into_iter().map(convert_layer).collect()
    }
}

/// The moving averages of one parameter's gradient and squared gradient.
#[derive(Clone, Copy, Default)]
struct Moments {
    first: f32,
    second: f32,
}

/// One update, with a learning rate that decays to 0 along a cosine.
#[derive(Clone, Copy)]
struct AdamStep {
    learning_rate: f32,
    /// Compensates for moments that start at 0.
    bias_correction: f32,
}

impl AdamStep {
    const FIRST_DECAY: f32 = 0.9;
    const SECOND_DECAY: f32 = 0.999;
    const EPSILON: f32 = 1e-8;

    fn new(step: usize, step_count: usize) -> Self {
        let update_count = (step + 1) as f32;
        // A step moves a parameter by about the learning rate, so a short run needs a higher one.
        let peak_rate = (10.0 / step_count as f32).clamp(0.01, 0.06);
        // Without a warm-up, the first steps can deactivate every unit of a layer permanently.
        let warm_up = (10.0 * update_count / step_count as f32).min(1.0);
        Self {
            learning_rate: warm_up
                * peak_rate
                * 0.5
                * (1.0 + (PI * step as f32 / step_count as f32).cos()),
            bias_correction: (1.0 - Self::SECOND_DECAY.powf(update_count)).sqrt()
                / (1.0 - Self::FIRST_DECAY.powf(update_count)),
        }
    }

    fn update_parameters<D: Dimension>(
        self,
        parameters: &mut Array<f32, D>,
        moments: &mut Array<Moments, D>,
        gradients: &Array<f32, D>,
    ) {
        let step_size = self.learning_rate * self.bias_correction;
        Zip::from(parameters).and(moments).and(gradients).for_each(
            |parameter, moments, &gradient| {
                // The moments of an inactive unit would otherwise decay into subnormal numbers.
                let gradient = gradient + 1e-15;
                moments.first += (1.0 - Self::FIRST_DECAY) * (gradient - moments.first);
                moments.second +=
                    (1.0 - Self::SECOND_DECAY) * (gradient * gradient - moments.second);
                *parameter -= step_size * moments.first / (moments.second.sqrt() + Self::EPSILON);
            },
        );
    }
}
