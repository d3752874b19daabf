//! The shape of a model and the integer widths that follow from it.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    FEATURE_BITS, FeatureSchema, InputOptions, MAX_FORMAT_1_FEATURE_COUNT, MAX_HIDDEN_LAYER_COUNT,
    MAX_INPUT_COUNT, MAX_LAYER_WIDTH, ModelError, NetworkInputs, WIDE_INPUT_BITS,
    to_decoding_error,
};

/// A narrow network's activation width by the number of hidden layers. Each worst-case shift
/// discards significant bits, and the loss compounds with depth.
const ACTIVATION_BITS: [u32; MAX_HIDDEN_LAYER_COUNT + 1] = [0, 18, 24, 32];
/// The first layer's `sum_bits` up to which [`ACTIVATION_BITS`] suffice: that of 32 inputs.
const REFERENCE_SUM_BITS: u32 = 25;
/// The widest activations with which a wide network's pre-activations fit an `i64`.
const WIDE_ACTIVATION_BITS: u32 = 38;
/// The encoding holds the input options in the bits above the input count.
const INPUT_COUNT_BITS: u32 = 13;

/// The number of digits per benchmark row, and of inputs, that one unit of verification cost stands for.
const DIGITS_PER_COST_UNIT: usize = 16;
/// The number of digits of weights that take as long to verify as one unit does on 50,000 rows.
const WEIGHT_DIGITS_PER_COST_UNIT: usize = 1 << 14;
/// The cost of the largest architecture of format 1. It bounds the length of a proof.
const MAX_VERIFICATION_COST: u32 = 506;

/// An invalid [`Architecture`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ArchitectureError {
    #[error(
        "expected 1 to {MAX_INPUT_COUNT} inputs, found {actual}; each number and each category is one"
    )]
    InputCount { actual: usize },
    #[error(
        "expected a verification cost of at most {MAX_VERIFICATION_COST} units, found {actual}"
    )]
    VerificationCost { actual: u32 },
    #[error("expected at most {MAX_HIDDEN_LAYER_COUNT} hidden layers, found {actual}")]
    HiddenLayerCount { actual: usize },
    #[error("expected 1 to {MAX_LAYER_WIDTH} units in a hidden layer, found {actual}")]
    HiddenWidth { actual: usize },
}

/// A multilayer perceptron with ReLU hidden layers and one output.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize, utoipa::ToSchema)]
#[serde(try_from = "UncheckedArchitecture")]
pub struct Architecture {
    /// The number of inputs.
    #[serde(rename = "feature_count")]
    input_count: u16,
    /// The number of units in each hidden layer; empty for logistic regression.
    hidden_widths: Vec<u16>,
    /// The optional inputs and the precision; absent if no option is set.
    #[serde(default, skip_serializing_if = "InputOptions::is_default")]
    input_options: InputOptions,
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
    /// The signed width of a weight: 8 or 16.
    pub weight_bits: u32,
    /// The magnitude bits of a weighted sum, rounded up to an odd number so that a bias fills
    /// whole base-4 digits and the sign of a pre-activation has a digit of its own.
    pub sum_bits: u32,
    /// The activation is `max(z, 0) >> shift`. Even; 0 for the output layer.
    pub shift: u32,
}

impl LayerShape {
    /// Returns the bound `B` such that a weight lies in `[-B, B)`.
    pub fn get_weight_bound(&self) -> i64 {
        1 << (self.weight_bits - 1)
    }

    /// Returns the bound `B` such that a bias lies in `[-B, B)`.
    pub fn get_bias_bound(&self) -> i64 {
        1 << self.sum_bits
    }

    /// Returns the number of base-4 digits of all weights.
    pub(crate) fn count_weight_digits(&self) -> usize {
        self.input_count * self.output_count * self.weight_bits as usize / 2
    }
}

impl Architecture {
    /// Returns a narrow architecture without optional inputs.
    pub fn new(input_count: usize, hidden_widths: &[usize]) -> Result<Self, ArchitectureError> {
        Self::with_options(input_count, hidden_widths, InputOptions::default())
    }

    /// Returns the architecture that has the inputs of `schema` with `input_options`.
    pub fn for_schema(
        schema: &FeatureSchema,
        hidden_widths: &[usize],
        input_options: InputOptions,
    ) -> Result<Self, ArchitectureError> {
        let input_count = NetworkInputs::new(schema, input_options).get_inputs().len();
        Self::with_options(input_count, hidden_widths, input_options)
    }

    /// Validates the dimensions against the limits.
    pub fn with_options(
        input_count: usize,
        hidden_widths: &[usize],
        input_options: InputOptions,
    ) -> Result<Self, ArchitectureError> {
        if !(1..=MAX_INPUT_COUNT).contains(&input_count) {
            return Err(ArchitectureError::InputCount { actual: input_count });
        }
        if hidden_widths.len() > MAX_HIDDEN_LAYER_COUNT {
            return Err(ArchitectureError::HiddenLayerCount { actual: hidden_widths.len() });
        }
        let hidden_widths = hidden_widths.iter().map(|&width| match width {
            1..=MAX_LAYER_WIDTH => Ok(width as u16),
            actual => Err(ArchitectureError::HiddenWidth { actual }),
        });
        let hidden_widths = hidden_widths.collect::<Result<_, _>>()?;
        let architecture = Self { input_count: input_count as u16, hidden_widths, input_options };
        match architecture.estimate_verification_cost() {
            ..=MAX_VERIFICATION_COST => Ok(architecture),
            actual => Err(ArchitectureError::VerificationCost { actual }),
        }
    }

    /// Returns the number of inputs.
    pub fn get_input_count(&self) -> usize {
        self.input_count.into()
    }

    /// Returns the optional inputs and the precision.
    pub fn get_input_options(&self) -> InputOptions {
        self.input_options
    }

    /// Returns whether format 1 can hold this architecture.
    pub fn is_format_1(&self) -> bool {
        self.input_options.is_default() && self.get_input_count() <= MAX_FORMAT_1_FEATURE_COUNT
    }

    /// Returns the inputs on `schema`, unless this architecture is not one of that schema.
    pub fn list_inputs(&self, schema: &FeatureSchema) -> Result<NetworkInputs, ModelError> {
        if schema.get_format_version() == 1 && !self.input_options.is_default() {
            return Err(ModelError::InputOptions);
        }
        let inputs = NetworkInputs::new(schema, self.input_options);
        match (self.get_input_count(), inputs.get_inputs().len()) {
            (expected, actual) if actual != expected => {
                Err(ModelError::FeatureCount { expected, actual })
            }
            _ => Ok(inputs),
        }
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
        let mut input_count = self.get_input_count();
        let (mut input_bits, weight_bits) =
            if self.input_options.is_wide { (WIDE_INPUT_BITS, 16) } else { (FEATURE_BITS - 1, 8) };
        let count_sum_bits = |input_count: usize, input_bits| {
            (input_bits + weight_bits - 1 + input_count.next_power_of_two().ilog2()) | 1
        };
        let activation_bits = if self.input_options.is_wide {
            WIDE_ACTIVATION_BITS
        } else if self.is_format_1() {
            ACTIVATION_BITS[hidden_layer_count]
        } else {
            // Further inputs are mostly zero, so they raise the worst case but not the typical sum.
            let sum_bits = count_sum_bits(input_count, input_bits);
            ACTIVATION_BITS[hidden_layer_count] + sum_bits.saturating_sub(REFERENCE_SUM_BITS)
        };
        let mut shapes = Vec::with_capacity(hidden_layer_count + 1);
        for output_count in self.get_hidden_widths().into_iter().chain([1]) {
            let sum_bits = count_sum_bits(input_count, input_bits);
            let is_hidden = shapes.len() < hidden_layer_count;
            let shift = if is_hidden { (sum_bits + 1).saturating_sub(activation_bits) } else { 0 };
            shapes.push(LayerShape { input_count, output_count, weight_bits, sum_bits, shift });
            (input_count, input_bits) = (output_count, sum_bits + 1 - shift);
        }
        shapes
    }

    /// Returns the committed digits per benchmark row, in units of 16. Beyond format 1, the inputs
    /// and their weights count too.
    pub fn estimate_verification_cost(&self) -> u32 {
        let mut cost = self.count_value_planes();
        if !self.is_format_1() {
            cost += self.get_input_count() / DIGITS_PER_COST_UNIT
                + self.get_layer_shapes()[0].count_weight_digits() / WEIGHT_DIGITS_PER_COST_UNIT;
        }
        cost as u32
    }

    /// Returns the number of a proof's planes that have 16 digits for each benchmark row.
    pub(crate) fn count_value_planes(&self) -> usize {
        let layers = self.get_layer_shapes();
        let (output_layer, hidden_layers) = layers.split_last().expect("there is an output layer");
        let count_digits = |layer: &LayerShape| layer.sum_bits.div_ceil(2) as usize + 1;
        let hidden_counts = hidden_layers
            .iter()
            .map(|layer| layer.output_count.div_ceil(DIGITS_PER_COST_UNIT) * count_digits(layer));
        hidden_counts.sum::<usize>() + count_digits(output_layer).div_ceil(DIGITS_PER_COST_UNIT)
    }
}

/// Formats the layer widths, as in `30-16-1` or `60-16-1 wide`.
impl fmt::Display for Architecture {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hidden: String = self.hidden_widths.iter().map(|width| format!("{width}-")).collect();
        let precision = if self.input_options.is_wide { " wide" } else { "" };
        formatter.pad(&format!("{}-{hidden}1{precision}", self.input_count))
    }
}

#[derive(Deserialize)]
struct UncheckedArchitecture {
    feature_count: u16,
    hidden_widths: Vec<u16>,
    #[serde(default)]
    input_options: InputOptions,
}

impl TryFrom<UncheckedArchitecture> for Architecture {
    type Error = ArchitectureError;

    fn try_from(unchecked: UncheckedArchitecture) -> Result<Self, Self::Error> {
        let hidden_widths: Vec<usize> =
            unchecked.hidden_widths.into_iter().map(Into::into).collect();
        Self::with_options(unchecked.feature_count.into(), &hidden_widths, unchecked.input_options)
    }
}

impl BorshSerialize for Architecture {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let inputs = self.input_count | self.input_options.to_bits() << INPUT_COUNT_BITS;
        BorshSerialize::serialize(&(inputs, &self.hidden_widths), writer)
    }
}

impl BorshDeserialize for Architecture {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (inputs, hidden_widths) = <(u16, _)>::deserialize_reader(reader)?;
        let input_options = InputOptions::from_bits(inputs >> INPUT_COUNT_BITS);
        let feature_count = inputs % (1 << INPUT_COUNT_BITS);
        let unchecked = UncheckedArchitecture { feature_count, hidden_widths, input_options };
        unchecked.try_into().map_err(to_decoding_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_widths(input_count: usize, hidden_widths: &[usize], bits: u16) -> Vec<(u32, u32)> {
        let options = InputOptions::from_bits(bits);
        let architecture = Architecture::with_options(input_count, hidden_widths, options).unwrap();
        architecture.get_layer_shapes().iter().map(|shape| (shape.sum_bits, shape.shift)).collect()
    }

    #[test]
    fn widths_follow_from_the_architecture() {
        assert_eq!(list_widths(30, &[], 0), [(25, 0)]);
        assert_eq!(list_widths(30, &[16], 0), [(25, 8), (29, 0)]);
        assert_eq!(list_widths(30, &[64, 32], 0), [(25, 2), (37, 14), (37, 0)]);
        assert_eq!(list_widths(1, &[1, 1], 0), [(21, 0), (29, 6), (31, 0)]);
        assert_eq!(list_widths(128, &[16], 0), [(27, 10), (29, 0)]);
        assert_eq!(list_widths(60, &[16], 1), [(27, 8), (31, 0)]);
        assert_eq!(list_widths(512, &[16], 0), [(29, 8), (33, 0)]);
        assert_eq!(list_widths(30, &[16], 4), [(47, 10), (57, 0)]);
    }

    #[test]
    fn cost_limit_is_that_of_the_largest_architecture_of_format_1() {
        let largest = Architecture::new(128, &[128; 3]).unwrap();
        assert_eq!(largest.estimate_verification_cost(), MAX_VERIFICATION_COST);
        let result = Architecture::with_options(128, &[128; 3], InputOptions::from_bits(4));
        assert!(matches!(result, Err(ArchitectureError::VerificationCost { .. })));
    }

    #[test]
    fn encodings_keep_the_options_and_omit_the_default_ones() {
        for bits in 0..InputOptions::COUNT {
            let expected =
                Architecture::with_options(4096, &[8], InputOptions::from_bits(bits)).unwrap();
            let bytes = borsh::to_vec(&expected).unwrap();
            assert_eq!(bytes, borsh::to_vec(&(4096 + 8192 * bits, vec![8u16])).unwrap());
            assert_eq!(borsh::from_slice::<Architecture>(&bytes).unwrap(), expected);
            let json = serde_json::to_string(&expected).unwrap();
            assert_eq!(json.contains("input_options"), bits > 0);
            assert_eq!(serde_json::from_str::<Architecture>(&json).unwrap(), expected);
        }
    }

    #[test]
    fn decoding_enforces_the_limits() {
        for (inputs, width) in [(30u16, 129u16), (4097, 1), (8192, 1)] {
            let bytes = borsh::to_vec(&(inputs, vec![width])).unwrap();
            assert!(borsh::from_slice::<Architecture>(&bytes).is_err());
        }
        let json = r#"{"feature_count": 30, "hidden_widths": [1, 1, 1, 1]}"#;
        assert!(serde_json::from_str::<Architecture>(json).is_err());
    }
}
