//! The model of either family that a bank trained or imported, before anything is rounded.

use std::collections::BTreeSet;

use ndarray::Array2;
use zkpot_model::{Benchmark, FeatureColumn, FeatureSchema, Model};

use crate::original_values::OriginalRows;
use crate::{
    FloatModelError, OriginalValues, SourceForest, SourceForestError, SourceNetwork, quantize_model,
};

/// Stands for all unnamed categories of a column that a model reads as a quantity.
pub(crate) const ANY_NUMBER: &str = "any other number";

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

    /// Returns the categories that the model distinguishes in the column at `column_index`, and to
    /// which `schema` gives the one code of all other categories.
    pub(crate) fn list_unnamed_categories(
        &self,
        schema: &FeatureSchema,
        column_index: usize,
    ) -> BTreeSet<String> {
        let column = &schema.get_columns()[column_index];
        match self {
            _ if column.get_categories().is_none() => BTreeSet::new(),
            Self::Network(network) => network.list_unnamed_categories(column_index, column),
            Self::Forest(forest) => forest.list_unnamed_categories(column_index, column),
        }
    }

    /// Returns whether a missing cell of the column at `column_index` equals the category `value`.
    pub(crate) fn is_imputed_category(&self, column_index: usize, value: f64) -> bool {
        match self {
            Self::Network(network) => network.is_imputed_category(column_index, value),
            Self::Forest(forest) => forest.is_imputed_category(column_index, value),
        }
    }

    /// Gives the category `value` to a missing cell of `column`, and if `includes_unnamed`, also to each
    /// category without a known text.
    pub(crate) fn apply_sentinel(
        &mut self,
        column_index: usize,
        column: &FeatureColumn,
        value: f64,
        includes_unnamed: bool,
    ) -> Result<(), FloatModelError> {
        match self {
            Self::Network(network) => {
                network.apply_sentinel(column_index, column, value, includes_unnamed)?
            }
            Self::Forest(forest) => {
                forest.apply_sentinel(column_index, column, value, includes_unnamed)
            }
        }
        Ok(())
    }

    /// Returns the model that reads the column `order[index]` instead of the column `index`.
    pub(crate) fn permute_columns(&self, order: &[usize]) -> Self {
        match self {
            Self::Network(network) => network.clone().permute_columns(order).into(),
            Self::Forest(forest) => forest.clone().permute_columns(order).into(),
        }
    }

    /// Returns how far the logit or the sum of leaves exceeds the threshold, for each row of `values`.
    /// Those are some of `rows`.
    pub(crate) fn compute_margins(
        &self,
        schema: &FeatureSchema,
        rows: &OriginalRows,
        values: &Array2<f64>,
    ) -> Vec<f64> {
        match self {
            Self::Network(network) => {
                let inputs = network.create_reader(schema, rows).convert_rows(values);
                (network.network.compute_logits(inputs) - network.min_logit).to_vec()
            }
            Self::Forest(forest) => forest.compute_margins(rows, values),
        }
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
