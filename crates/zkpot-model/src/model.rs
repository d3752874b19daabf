//! Integer models and the reference inference.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Architecture, ArchitectureError, Benchmark, ConfusionMatrix, LayerShape, to_decoding_error,
};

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
    #[error("a bias of layer {layer_index} is outside [-{bound}, {bound})")]
    BiasRange { layer_index: usize, bound: i64 },
    #[error("the model takes {expected} features, but the benchmark has {actual}")]
    FeatureCount { expected: usize, actual: usize },
}

/// The parameters of one fully connected layer.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IntegerLayer {
    /// The weight from `input` to `output` is at index `output * input_count + input`.
    pub weights: Vec<i8>,
    /// One bias per output, within [`LayerShape::get_bias_bound`].
    pub biases: Vec<i64>,
}

/// A model whose parameters are within the ranges of its architecture.
#[derive(Clone, PartialEq, Eq, BorshSerialize)]
pub struct IntegerModel {
    architecture: Architecture,
    layers: Vec<IntegerLayer>,
    #[borsh(skip)]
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

    /// Returns the output for one row of quantized features.
    ///
    /// # Panics
    ///
    /// Panics if the length of `features` is not the architecture's feature count.
    pub fn compute_logit(&self, features: &[i16]) -> i64 {
        assert_eq!(features.len(), self.architecture.get_feature_count(), "feature count");
        let mut values: Vec<i64> = features.iter().map(|&feature| feature.into()).collect();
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

    /// Returns whether the logit of `features` is nonnegative.
    pub fn predict_label(&self, features: &[i16]) -> bool {
        self.compute_logit(features) >= 0
    }

    /// Returns the model's score on `benchmark`.
    pub fn compute_score(&self, benchmark: &Benchmark) -> Result<ConfusionMatrix, ModelError> {
        let expected = self.architecture.get_feature_count();
        let actual = benchmark.get_feature_count();
        if actual != expected {
            return Err(ModelError::FeatureCount { expected, actual });
        }
        let predictions = benchmark.iter_rows().map(|row| self.predict_label(row));
        Ok(ConfusionMatrix::count_outcomes(benchmark.get_labels().iter().copied().zip(predictions)))
    }
}

/// Omits the parameters, which are secret.
impl fmt::Debug for IntegerModel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "IntegerModel({})", self.architecture)
    }
}

impl BorshDeserialize for IntegerModel {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (architecture, layers) = BorshDeserialize::deserialize_reader(reader)?;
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
    fn bias_range_is_half_open() {
        let bound = 1 << 27;
        assert!(build_model(-bound).is_ok());
        assert_eq!(build_model(bound), Err(ModelError::BiasRange { layer_index: 1, bound }));
    }
}
