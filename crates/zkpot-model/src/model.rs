//! Integer models and the reference inference.

use std::ops::Range;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::decoding::decode_list;
use crate::{
    Architecture, ArchitectureError, Benchmark, ConfusionMatrix, LayerShape,
    MAX_HIDDEN_LAYER_COUNT, to_decoding_error,
};

/// The number of rows whose inputs are computed at a time.
const BLOCK_ROW_COUNT: usize = 1024;

/// An invalid [`IntegerModel`], or one that does not fit its input.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ModelError {
    #[error(transparent)]
    Architecture(#[from] ArchitectureError),
    #[error("expected {expected} layers, found {actual}")]
    LayerCount { expected: usize, actual: usize },
    #[error("expected {expected} weights in layer {layer_index}, found {actual}")]
    WeightCount { layer_index: usize, expected: usize, actual: usize },
    #[error("expected {expected} biases in layer {layer_index}, found {actual}")]
    BiasCount { layer_index: usize, expected: usize, actual: usize },
    #[error("a weight of layer {layer_index} is outside [-{bound}, {bound})")]
    WeightRange { layer_index: usize, bound: i64 },
    #[error("a bias of layer {layer_index} is outside [-{bound}, {bound})")]
    BiasRange { layer_index: usize, bound: i64 },
    #[error("the model takes {expected} features, but the benchmark has {actual}")]
    FeatureCount { expected: usize, actual: usize },
    #[error("missing flags, logarithms and wide networks need a feature schema of format 2")]
    InputOptions,
}

/// The parameters of one fully connected layer.
#[derive(Clone, PartialEq, Eq)]
pub struct IntegerLayer {
    /// The weight from `input` to `output` is at index `output * input_count + input`. It is
    /// within [`LayerShape::get_weight_bound`].
    pub weights: Vec<i16>,
    /// One bias per output, within [`LayerShape::get_bias_bound`].
    pub biases: Vec<i64>,
}

/// A model whose parameters are within the ranges of its architecture.
#[derive(Clone, PartialEq, Eq)]
pub struct IntegerModel {
    architecture: Architecture,
    layers: Vec<IntegerLayer>,
    shapes: Vec<LayerShape>,
}

impl IntegerModel {
    /// Validates `layers`, the hidden layers followed by the output layer, against `architecture`.
    pub fn new(architecture: Architecture, layers: Vec<IntegerLayer>) -> Result<Self, ModelError> {
        let shapes = architecture.get_layer_shapes();
        if layers.len() != shapes.len() {
            return Err(ModelError::LayerCount { expected: shapes.len(), actual: layers.len() });
        }
        for (layer_index, (layer, shape)) in layers.iter().zip(&shapes).enumerate() {
            let (expected, actual) = (shape.input_count * shape.output_count, layer.weights.len());
            if actual != expected {
                return Err(ModelError::WeightCount { layer_index, expected, actual });
            }
            let (expected, actual) = (shape.output_count, layer.biases.len());
            if actual != expected {
                return Err(ModelError::BiasCount { layer_index, expected, actual });
            }
            let bound = shape.get_weight_bound();
            if !layer.weights.iter().all(|&weight| (-bound..bound).contains(&weight.into())) {
                return Err(ModelError::WeightRange { layer_index, bound });
            }
            let bound = shape.get_bias_bound();
            if !layer.biases.iter().all(|bias| (-bound..bound).contains(bias)) {
                return Err(ModelError::BiasRange { layer_index, bound });
            }
        }
        Ok(Self { architecture, layers, shapes })
    }

    /// Returns the model's architecture.
    pub fn get_architecture(&self) -> &Architecture {
        &self.architecture
    }

    /// Returns the hidden layers followed by the output layer.
    pub fn get_layers(&self) -> &[IntegerLayer] {
        &self.layers
    }

    /// Returns the output for one row of [`NetworkInputs`](crate::NetworkInputs).
    ///
    /// # Panics
    ///
    /// Panics if the length of `inputs` is not the architecture's input count.
    pub fn compute_logit(&self, inputs: &[i32]) -> i64 {
        assert_eq!(inputs.len(), self.architecture.get_input_count(), "input count");
        let mut values: Vec<i64> = inputs.iter().map(|&input| input.into()).collect();
        for (index, (layer, shape)) in self.layers.iter().zip(&self.shapes).enumerate() {
            let is_hidden = index + 1 < self.layers.len();
            let units = layer.weights.chunks_exact(shape.input_count).zip(&layer.biases);
            values = units
                .map(|(weights, bias)| {
                    let products = weights.iter().zip(&values).map(|(&w, x)| i64::from(w) * x);
                    let pre_activation = bias + products.sum::<i64>();
                    if is_hidden { pre_activation.max(0) >> shape.shift } else { pre_activation }
                })
                .collect();
        }
        values[0]
    }

    /// Returns whether the logit of `inputs` is nonnegative.
    pub fn predict_label(&self, inputs: &[i32]) -> bool {
        self.compute_logit(inputs) >= 0
    }

    /// Returns the logits of the rows of `benchmark` at `row_indexes`.
    pub fn compute_logits(
        &self,
        benchmark: &Benchmark,
        row_indexes: Range<usize>,
    ) -> Result<Vec<i64>, ModelError> {
        let inputs = self.architecture.list_inputs(benchmark.get_schema())?;
        let mut logits = Vec::with_capacity(row_indexes.len());
        for start in row_indexes.clone().step_by(BLOCK_ROW_COUNT) {
            let end = row_indexes.end.min(start + BLOCK_ROW_COUNT);
            let block = inputs.compute_benchmark_rows(benchmark, start..end);
            let rows = block.chunks_exact(self.architecture.get_input_count());
            logits.extend(rows.map(|row| self.compute_logit(row)));
        }
        Ok(logits)
    }

    /// Returns the model's score on `benchmark`.
    pub fn compute_score(&self, benchmark: &Benchmark) -> Result<ConfusionMatrix, ModelError> {
        let logits = self.compute_logits(benchmark, 0..benchmark.get_row_count())?;
        let predictions = logits.into_iter().map(|logit| logit >= 0);
        Ok(ConfusionMatrix::count_outcomes(benchmark.get_labels().iter().copied().zip(predictions)))
    }
}

/// Omits the parameters, which are secret.
impl fmt::Debug for IntegerModel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "IntegerModel({})", self.architecture)
    }
}

/// A narrow network has one byte for each weight.
impl BorshSerialize for IntegerModel {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.architecture, self.layers.len() as u32).serialize(writer)?;
        self.layers.iter().try_for_each(|IntegerLayer { weights, biases }| {
            if self.architecture.get_input_options().is_wide {
                (weights, biases).serialize(writer)
            } else {
                (Vec::from_iter(weights.iter().map(|&weight| weight as i8)), biases)
                    .serialize(writer)
            }
        })
    }
}

impl BorshDeserialize for IntegerModel {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let architecture = Architecture::deserialize_reader(reader)?;
        let layers = decode_list(reader, MAX_HIDDEN_LAYER_COUNT + 1, |reader| {
            let weights = if architecture.get_input_options().is_wide {
                Vec::deserialize_reader(reader)?
            } else {
                Vec::<i8>::deserialize_reader(reader)?.into_iter().map(i16::from).collect()
            };
            Ok(IntegerLayer { weights, biases: Vec::deserialize_reader(reader)? })
        })?;
        Self::new(architecture, layers).map_err(to_decoding_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_model(output_bias: i64) -> Result<IntegerModel, ModelError> {
        let hidden = IntegerLayer { weights: vec![3, -1, -2, 0], biases: vec![5, 0] };
        let output = IntegerLayer { weights: vec![2, 100], biases: vec![output_bias] };
        IntegerModel::new(Architecture::new(2, &[2])?, vec![hidden, output])
    }

    #[test]
    fn inference_applies_relu_and_shift() {
        // The pre-activations are 295 and -200, and the shift is 4.
        assert_eq!(build_model(-7).unwrap().compute_logit(&[100, 10]), 2 * (295 >> 4) - 7);
    }

    #[test]
    fn zero_logit_predicts_positive() {
        assert!(build_model(-36).unwrap().predict_label(&[100, 10]));
        assert!(!build_model(-37).unwrap().predict_label(&[100, 10]));
    }

    #[test]
    fn only_a_wide_network_has_weights_beyond_one_byte() {
        let build_model = |weight, bits| {
            let architecture =
                Architecture::with_options(1, &[], crate::InputOptions::from_bits(bits))?;
            IntegerModel::new(
                architecture,
                vec![IntegerLayer { weights: vec![weight], biases: vec![0] }],
            )
        };
        assert_eq!(
            build_model(128, 0),
            Err(ModelError::WeightRange { layer_index: 0, bound: 128 })
        );
        for model in [build_model(-128, 0).unwrap(), build_model(i16::MIN, 4).unwrap()] {
            assert_eq!(
                borsh::from_slice::<IntegerModel>(&borsh::to_vec(&model).unwrap()).unwrap(),
                model
            );
        }
    }

    #[test]
    fn bias_range_is_half_open() {
        let bound = 1 << 27;
        assert!(build_model(-bound).is_ok());
        assert_eq!(build_model(bound), Err(ModelError::BiasRange { layer_index: 1, bound }));
    }
}
