//! A model of either family, and the secret that blinds its commitment.

use std::fmt;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::{Benchmark, ConfusionMatrix, Forest, IntegerModel, ModelError, ModelShape};

/// Precedes a forest. A network starts with its feature count instead, which is never 0.
const FOREST_MARKER: [u8; 2] = [0; 2];

/// A provable classifier.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Model {
    /// A linear model or a ReLU network.
    Network(IntegerModel),
    /// A tree ensemble.
    Forest(Forest),
}

impl Model {
    /// Returns the family and the public dimensions.
    pub fn get_shape(&self) -> ModelShape {
        match self {
            Self::Network(network) => ModelShape::Network(network.get_architecture().clone()),
            Self::Forest(forest) => ModelShape::Forest(forest.get_shape().clone()),
        }
    }

    /// Returns the network.
    ///
    /// # Panics
    ///
    /// Panics if the model is a forest.
    pub fn expect_network(&self) -> &IntegerModel {
        match self {
            Self::Network(network) => network,
            Self::Forest(_) => panic!("expected a network, found a forest"),
        }
    }

    /// Returns the model's score on `benchmark`.
    pub fn compute_score(&self, benchmark: &Benchmark) -> Result<ConfusionMatrix, ModelError> {
        let forest = match self {
            Self::Network(network) => return network.compute_score(benchmark),
            Self::Forest(forest) => forest,
        };
        let expected = forest.get_shape().get_feature_count();
        let actual = benchmark.get_feature_count();
        if actual != expected {
            return Err(ModelError::FeatureCount { expected, actual });
        }
        let blocks = benchmark.get_features().chunks(Forest::BLOCK_ROW_COUNT * actual);
        let predictions =
            blocks.flat_map(|block| forest.compute_margins(block)).map(|margin| margin >= 0);
        Ok(ConfusionMatrix::count_outcomes(benchmark.get_labels().iter().copied().zip(predictions)))
    }
}

impl From<IntegerModel> for Model {
    fn from(network: IntegerModel) -> Self {
        Self::Network(network)
    }
}

impl From<Forest> for Model {
    fn from(forest: Forest) -> Self {
        Self::Forest(forest)
    }
}

/// A network has no tag, because the blinding factors of its commitment hash this encoding, and
/// commitments that were registered under release 0.1 must stay valid.
impl BorshSerialize for Model {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Network(network) => network.serialize(writer),
            Self::Forest(forest) => (FOREST_MARKER, forest).serialize(writer),
        }
    }
}

impl BorshDeserialize for Model {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match BorshDeserialize::deserialize_reader(reader)? {
            FOREST_MARKER => Forest::deserialize_reader(reader).map(Self::Forest),
            prefix => {
                IntegerModel::deserialize_reader(&mut prefix.chain(reader)).map(Self::Network)
            }
        }
    }
}

/// A model with the opening of its commitment.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize, ZeroizeOnDrop)]
pub struct PrivateModel {
    /// The digest of the [`FeatureSchema`](crate::FeatureSchema) that the model was quantized for.
    #[zeroize(skip)]
    pub schema_digest: [u8; 32],
    /// The parameters.
    #[zeroize(skip)]
    pub model: Model,
    /// The uniformly random secret from which the commitment's blinding factors are derived.
    pub blinding_seed: [u8; 32],
}

/// Omits the blinding seed, which is secret.
impl fmt::Debug for PrivateModel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PrivateModel").field("model", &self.model).finish_non_exhaustive()
    }
}
