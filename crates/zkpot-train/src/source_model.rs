//! The model of either family that a bank trained or imported, before anything is rounded.

use std::collections::BTreeSet;

use ndarray::Array2;
use zkpot_model::{Benchmark, FeatureColumn, FeatureSchema, Model};
use zkpot_tables::OriginalValues;

use crate::float_model::FloatModelError;
use crate::forest::{SourceForest, SourceForestError};
use crate::input_type::InputType;
use crate::original_rows::OriginalRows;
use crate::quantizer::quantize_model;
use crate::source_network::SourceNetwork;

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
    pub fn list_unnamed_categories(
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
    pub fn is_imputed_category(&self, column_index: usize, value: f64) -> bool {
        match self {
            Self::Network(network) => network.is_imputed_category(column_index, value),
            Self::Forest(forest) => forest.is_imputed_category(column_index, value),
        }
    }

    /// Gives the category `value` to a missing cell of `column`, and if `includes_unnamed`, also to each
    /// category without a known text.
    pub fn apply_sentinel(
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
    pub fn permute_columns(&self, order: &[usize]) -> Self {
        match self {
            Self::Network(network) => network.clone().permute_columns(order).into(),
            Self::Forest(forest) => forest.clone().permute_columns(order).into(),
        }
    }

    /// Returns how far the logit or the sum of leaves exceeds the threshold, for each row of `values`.
    /// Those are some of `rows`.
    pub fn compute_margins(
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

/// Returns the rows of `benchmark` as the source `model` reads them: `values`, or else an estimate. A
/// categorical cell is an index into its column's texts, or beyond them if its text is not known.
pub fn list_original_rows(
    benchmark: &Benchmark,
    values: Option<&OriginalValues>,
    model: Option<&SourceModel>,
) -> (Array2<f64>, Vec<Option<Vec<String>>>) {
    let mut rows = OriginalRows::new(benchmark, values);
    if let Some(SourceModel::Forest(forest)) = model {
        rows = rows.with_forest(forest);
    }
    let mut cells = rows.select_rows(&Vec::from_iter(0..benchmark.get_row_count()));
    let categories = cells.columns_mut().into_iter().enumerate().map(|(index, mut column)| {
        let mut texts = rows.get_categories(index).map(Vec::from);
        if matches!(model, Some(SourceModel::Forest(forest)) if forest.has_float16_column(index)) {
            let round = |value| InputType::Float16.convert_value(value);
            match &mut texts {
                Some(texts) => texts.iter_mut().for_each(|text| {
                    *text = text.parse().map_or(text.clone(), |value| round(value).to_string());
                }),
                None => column.mapv_inplace(round),
            }
        }
        texts
    });
    let categories = categories.collect();
    (cells, categories)
}
