//! The shape of a model and the integer widths that follow from it.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    FEATURE_BITS, MAX_FORMAT_1_FEATURE_COUNT, MAX_HIDDEN_LAYER_COUNT, MAX_LAYER_WIDTH,
    to_decoding_error,
};

/// A weight's magnitude is at most `2^7`.
const WEIGHT_MAGNITUDE_BITS: u32 = 7;
/// The activation width by the number of hidden layers. Each worst-case shift discards significant
/// bits, and the loss compounds with depth.
const ACTIVATION_BITS: [u32; MAX_HIDDEN_LAYER_COUNT + 1] = [0, 18, 24, 32];

/// An invalid [`Architecture`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ArchitectureError {
    #[error("expected 1 to {MAX_FORMAT_1_FEATURE_COUNT} features, found {actual}")]
    FeatureCount { actual: usize },
    #[error("expected at most {MAX_HIDDEN_LAYER_COUNT} hidden layers, found {actual}")]
    HiddenLayerCount { actual: usize },
    #[error("expected 1 to {MAX_LAYER_WIDTH} units in a hidden layer, found {actual}")]
    HiddenWidth { actual: usize },
}

/// A multilayer perceptron with ReLU hidden layers and one output.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(try_from = "UncheckedArchitecture")]
pub struct Architecture {
    /// The number of inputs.
    feature_count: u16,
    /// The number of units in each hidden layer; empty for logistic regression.
    hidden_widths: Vec<u16>,
}

/// The dimensions and worst-case widths of one layer.
///
/// With `S = sum_bits`, every weighted sum has a magnitude below `2^S` and every bias lies in
/// `[-2^S, 2^S)`, so every pre-activation has a magnitude below `2^(S+1)`. The proof's soundness
/// relies on this bound holding for all parameters and all rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LayerShape {
    /// The number of inputs.
    pub input_count: usize,
    /// The number of outputs.
    pub output_count: usize,
    /// The magnitude bits of a weighted sum, rounded up to an odd number so that a bias fills
    /// whole base-4 digits and the sign of a pre-activation has a digit of its own.
    pub sum_bits: u32,
    /// The activation is `max(z, 0) >> shift`. Even; 0 for the output layer.
    pub shift: u32,
}

impl LayerShape {
    /// Returns the bound `B` such that a bias lies in `[-B, B)`.
    pub fn get_bias_bound(&self) -> i64 {
        1 << self.sum_bits
    }
}

impl Architecture {
    /// Validates the dimensions against the limits.
    pub fn new(feature_count: usize, hidden_widths: &[usize]) -> Result<Self, ArchitectureError> {
        if !(1..=MAX_FORMAT_1_FEATURE_COUNT).contains(&feature_count) {
            return Err(ArchitectureError::FeatureCount { actual: feature_count });
        }
        if hidden_widths.len() > MAX_HIDDEN_LAYER_COUNT {
            return Err(ArchitectureError::HiddenLayerCount { actual: hidden_widths.len() });
        }
        let hidden_widths = hidden_widths.iter().map(|&width| match width {
            1..=MAX_LAYER_WIDTH => Ok(width as u16),
            actual => Err(ArchitectureError::HiddenWidth { actual }),
        });
        let hidden_widths = hidden_widths.collect::<Result<_, _>>()?;
        Ok(Self { feature_count: feature_count as u16, hidden_widths })
    }

    /// Returns the number of inputs.
    pub fn get_feature_count(&self) -> usize {
        self.feature_count.into()
    }

    /// Returns the number of units in each hidden layer.
    pub fn get_hidden_widths(&self) -> Vec<usize> {
        self.hidden_widths.iter().map(|&width| width.into()).collect()
    }

    /// Returns the total number of hidden units.
    pub fn get_hidden_unit_count(&self) -> usize {
        self.hidden_widths.iter().map(|&width| usize::from(width)).sum()
    }

    /// Returns the shapes of the hidden layers, then that of the output layer.
    pub fn get_layer_shapes(&self) -> Vec<LayerShape> {
        let hidden_layer_count = self.hidden_widths.len();
        let activation_bits = ACTIVATION_BITS[hidden_layer_count];
        let mut shapes = Vec::with_capacity(hidden_layer_count + 1);
        let (mut input_count, mut input_bits) = (self.get_feature_count(), FEATURE_BITS - 1);
        for output_count in self.get_hidden_widths().into_iter().chain([1]) {
            let fan_in_bits = input_count.next_power_of_two().ilog2();
            let sum_bits = (input_bits + WEIGHT_MAGNITUDE_BITS + fan_in_bits) | 1;
            let is_hidden = shapes.len() < hidden_layer_count;
            let shift = if is_hidden { (sum_bits + 1).saturating_sub(activation_bits) } else { 0 };
            shapes.push(LayerShape { input_count, output_count, sum_bits, shift });
            (input_count, input_bits) = (output_count, sum_bits + 1 - shift);
        }
        shapes
    }
}

/// Formats the layer widths, as in `30-16-1`.
impl fmt::Display for Architecture {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hidden: String = self.hidden_widths.iter().map(|width| format!("{width}-")).collect();
        formatter.pad(&format!("{}-{hidden}1", self.feature_count))
    }
}

#[derive(BorshDeserialize, Deserialize)]
struct UncheckedArchitecture {
    feature_count: u16,
    hidden_widths: Vec<u16>,
}

impl TryFrom<UncheckedArchitecture> for Architecture {
    type Error = ArchitectureError;

    fn try_from(unchecked: UncheckedArchitecture) -> Result<Self, Self::Error> {
        let hidden_widths: Vec<usize> =
            unchecked.hidden_widths.into_iter().map(Into::into).collect();
        Self::new(unchecked.feature_count.into(), &hidden_widths)
    }
}

impl BorshDeserialize for Architecture {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        UncheckedArchitecture::deserialize_reader(reader)?.try_into().map_err(to_decoding_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_widths(feature_count: usize, hidden_widths: &[usize]) -> Vec<(u32, u32)> {
        let shapes = Architecture::new(feature_count, hidden_widths).unwrap().get_layer_shapes();
        shapes.iter().map(|shape| (shape.sum_bits, shape.shift)).collect()
    }

    #[test]
    fn widths_follow_from_the_architecture() {
        assert_eq!(list_widths(30, &[]), [(25, 0)]);
        assert_eq!(list_widths(30, &[16]), [(25, 8), (29, 0)]);
        assert_eq!(list_widths(30, &[64, 32]), [(25, 2), (37, 14), (37, 0)]);
        assert_eq!(list_widths(1, &[1, 1]), [(21, 0), (29, 6), (31, 0)]);
    }

    #[test]
    fn worst_case_sum_is_within_the_bias_bound() {
        for width in 1..=MAX_LAYER_WIDTH {
            for depth in 0..=MAX_HIDDEN_LAYER_COUNT {
                let architecture = Architecture::new(width, &vec![width; depth]).unwrap();
                let mut max_input = i64::from(crate::MAX_FEATURE_MAGNITUDE);
                for shape in architecture.get_layer_shapes() {
                    let max_sum = shape.input_count as i64 * max_input * 128;
                    assert!(max_sum < shape.get_bias_bound(), "{architecture}");
                    max_input = (max_sum + shape.get_bias_bound()) >> shape.shift;
                }
            }
        }
    }

    #[test]
    fn decoding_enforces_the_limits() {
        let bytes = borsh::to_vec(&(30u16, vec![129u16])).unwrap();
        assert!(borsh::from_slice::<Architecture>(&bytes).is_err());
        let json = r#"{"feature_count": 30, "hidden_widths": [1, 1, 1, 1]}"#;
        assert!(serde_json::from_str::<Architecture>(json).is_err());
    }
}
