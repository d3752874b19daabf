//! The model of either family that a bank trained or imported, before anything is rounded.

use zkpot_model::{Benchmark, FeatureSchema, Model};

use crate::{
    FloatModelError, OriginalValues, SourceForest, SourceForestError, SourceNetwork, quantize_model,
};

/// A source model that has no provable form.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum QuantizationError {
    #[error(transparent)]
    Network(#[from] FloatModelError),
    #[error(transparent)]
    Forest(#[from] SourceForestError),
}

/// A classifier with its preprocessing and its decision rule.
#[derive(Clone, Debug, PartialEq)]
pub enum SourceModel {
    /// A linear model or a ReLU network.
    Network(SourceNetwork),
    /// A tree ensemble.
    Forest(SourceForest),
}

impl SourceModel {
    /// Returns the provable model on the features of `schema`.
    pub(crate) fn quantize_model(
        &self,
        schema: &FeatureSchema,
    ) -> Result<Model, QuantizationError> {
        Ok(match self {
            Self::Network(network) => quantize_model(&network.to_schema_units(schema)?).into(),
            Self::Forest(forest) => forest.quantize_forest(schema)?.0.into(),
        })
    }

    /// Returns the prediction for each row of `benchmark`, from `original_values` or else from an
    /// estimate of them.
    pub fn predict_labels(
        &self,
        benchmark: &Benchmark,
        original_values: Option<&OriginalValues>,
    ) -> Vec<bool> {
        match self {
            Self::Network(network) => network.predict_labels(benchmark, original_values),
            Self::Forest(forest) => forest.predict_labels(benchmark, original_values),
        }
    }
}

impl From<SourceNetwork> for SourceModel {
    fn from(network: SourceNetwork) -> Self {
        Self::Network(network)
    }
}

impl From<SourceForest> for SourceModel {
    fn from(forest: SourceForest) -> Self {
        Self::Forest(forest)
    }
}
