//! A multilayer perceptron before quantization.

use std::fmt;

use ndarray::{Array1, Array2};
use zkpot_model::{Architecture, ArchitectureError, InputOptions};

/// The largest magnitude of a parameter, low enough that no product across four layers overflows.
const MAX_PARAMETER_MAGNITUDE: f64 = f32::MAX as f64;

/// An invalid [`FloatModel`]. Layers are numbered from 1.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum FloatModelError {
    #[error(transparent)]
    Architecture(#[from] ArchitectureError),
    #[error("the dimensions of the layers do not form a network with one output")]
    Dimensions,
    #[error("layer {layer_number} has a parameter that is NaN or exceeds the float32 range")]
    InvalidParameter { layer_number: usize },
    #[error("16-bit weights need a benchmark whose feature schema has format 2")]
    WideOnFormat1,
}

/// The affine map `inputs * weights + biases`.
#[derive(Clone, PartialEq)]
pub struct FloatLayer<T = f64> {
    /// One row per input and one column per output.
    pub weights: Array2<T>,
    /// One bias per output.
    pub biases: Array1<T>,
}

impl<T: ndarray::LinalgScalar + std::ops::AddAssign> FloatLayer<T> {
    /// Returns the outputs for each row of `inputs`.
    pub fn compute_outputs(&self, inputs: &Array2<T>) -> Array2<T> {
        let mut outputs = inputs.dot(&self.weights);
        outputs += &self.biases;
        outputs
    }
}

/// ReLU layers followed by one logit.
#[derive(Clone, PartialEq)]
pub struct FloatModel {
    architecture: Architecture,
    layers: Vec<FloatLayer>,
}

impl FloatModel {
    /// Equals [`Self::with_options`] without options.
    pub fn new(layers: Vec<FloatLayer>) -> Result<Self, FloatModelError> {
        Self::with_options(layers, InputOptions::default())
    }

    /// Validates the dimensions and the parameters of `layers`, which take inputs with `options`.
    pub fn with_options(
        layers: Vec<FloatLayer>,
        options: InputOptions,
    ) -> Result<Self, FloatModelError> {
        let input_counts: Vec<usize> = layers.iter().map(|layer| layer.weights.nrows()).collect();
        let (&input_count, hidden_widths) =
            input_counts.split_first().ok_or(FloatModelError::Dimensions)?;
        let architecture = Architecture::with_options(input_count, hidden_widths, options)?;
        for (index, (layer, shape)) in
            layers.iter().zip(architecture.get_layer_shapes()).enumerate()
        {
            if [layer.weights.ncols(), layer.biases.len()] != [shape.output_count; 2] {
                return Err(FloatModelError::Dimensions);
            }
            let mut parameters = layer.weights.iter().chain(&layer.biases);
            if !parameters.all(|parameter| parameter.abs() <= MAX_PARAMETER_MAGNITUDE) {
                return Err(FloatModelError::InvalidParameter { layer_number: index + 1 });
            }
        }
        Ok(Self { architecture, layers })
    }

    /// Returns the model's architecture.
    pub fn get_architecture(&self) -> &Architecture {
        &self.architecture
    }

    /// Returns the hidden layers followed by the output layer.
    pub fn get_layers(&self) -> &[FloatLayer] {
        &self.layers
    }

    /// Returns the logit of each row of `inputs`.
    pub fn compute_logits(&self, inputs: Array2<f64>) -> Array1<f64> {
        self.complete_logits(self.layers[0].compute_outputs(&inputs))
    }

    /// Returns a lower and an upper bound on the logit of each row, given such `bounds` on its inputs.
    pub(crate) fn compute_logit_ranges(&self, mut bounds: [Array2<f64>; 2]) -> [Array1<f64>; 2] {
        for (index, FloatLayer { weights, biases }) in self.layers.iter().enumerate() {
            let min_input = if index == 0 { f64::MIN } else { 0.0 };
            // Finite inputs keep a weight of 0 from giving NaN.
            let [min, max] = bounds.map(|bound| bound.mapv_into(|v| v.clamp(min_input, f64::MAX)));
            let [positive, negative] = [f64::max, f64::min].map(|f| weights.mapv(|w| f(w, 0.0)));
            bounds = [(&min, &max), (&max, &min)]
                .map(|(first, second)| first.dot(&positive) + second.dot(&negative) + biases);
        }
        bounds.map(Array2::into_flat)
    }

    /// Returns the logit of each row, given the `outputs` of the first layer before its ReLU.
    pub(crate) fn complete_logits(&self, mut outputs: Array2<f64>) -> Array1<f64> {
        for layer in &self.layers[1..] {
            outputs = layer.compute_outputs(&outputs.mapv_into(|output| output.max(0.0)));
        }
        outputs.into_flat()
    }
}

/// Omits the parameters, which are secret.
impl fmt::Debug for FloatModel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "FloatModel({})", self.architecture)
    }
}
