//! The model that a bank trained or imported, before its weights and features are rounded.

use borsh::{BorshDeserialize, BorshSerialize};
use ndarray::{Array1, Array2, Axis};
use rayon::prelude::*;
use zkpot_model::{Benchmark, FeatureColumn, FeatureSchema, MAX_FEATURE_MAGNITUDE};

use crate::original_values::OriginalRows;
use crate::{FloatModel, FloatModelError, OriginalValues};

/// The number of rows that inference holds as floats at a time.
const BLOCK_ROW_COUNT: usize = 1024;

/// The type to which a value is converted when it is fed to an imported model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum InputType {
    #[default]
    Float64,
    Float32,
    Float16,
    Integer,
    Boolean,
}

impl InputType {
    pub fn convert_value(self, value: f64) -> f64 {
        match self {
            Self::Float64 => value,
            Self::Float32 => (value as f32).into(),
            Self::Float16 => half::f16::from_f64(value).into(),
            Self::Integer => value.trunc(),
            Self::Boolean => (value != 0.0).into(),
        }
    }
}

/// How an imported model reads one column.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SourceInput {
    pub input_type: InputType,
    /// The replacement of a missing value. Without an imputer, it is the column's centre.
    pub imputed_value: Option<f64>,
}

/// A network with its input conversions and its decision rule.
#[derive(Clone, PartialEq)]
pub struct SourceNetwork {
    /// Takes original units if `inputs` is present, and otherwise the schema's units.
    pub(crate) network: FloatModel,
    pub(crate) inputs: Option<Vec<SourceInput>>,
    /// The least logit that is predicted positive.
    pub(crate) min_logit: f64,
}

impl SourceNetwork {
    /// Wraps a `network` that takes features in the units of the schema.
    pub fn from_trained(network: FloatModel) -> Self {
        Self { network, inputs: None, min_logit: 0.0 }
    }

    pub(crate) fn from_imported(
        network: FloatModel,
        inputs: Vec<SourceInput>,
        min_logit: f64,
    ) -> Self {
        Self { network, inputs: Some(inputs), min_logit }
    }

    /// Predicts the positive class from `min_logit` up.
    pub fn with_min_logit(self, min_logit: f64) -> Self {
        Self { min_logit, ..self }
    }

    /// Returns the network that takes the quantized features of `schema`, and whose logit is
    /// nonnegative for a positive prediction.
    pub fn to_schema_units(&self, schema: &FeatureSchema) -> Result<FloatModel, FloatModelError> {
        let mut layers = self.network.get_layers().to_vec();
        if self.inputs.is_some() {
            let columns = schema.get_columns().iter();
            let centres: Array1<f64> = columns.clone().map(|column| column.centre).collect();
            let steps: Array1<f64> = columns.map(|column| column.step).collect();
            let input_layer = &mut layers[0];
            input_layer.biases += &centres.dot(&input_layer.weights);
            input_layer.weights *= &steps.insert_axis(Axis(1));
        }
        layers.last_mut().expect("a model has an output layer").biases -= self.min_logit;
        FloatModel::new(layers)
    }

    /// Returns the prediction for each row of `benchmark`, from `original_values` or else from an
    /// estimate of them.
    pub fn predict_labels(
        &self,
        benchmark: &Benchmark,
        original_values: Option<&OriginalValues>,
    ) -> Vec<bool> {
        let rows = OriginalRows::new(benchmark, original_values, Some(self));
        let blocks = (0..benchmark.get_row_count()).into_par_iter().chunks(BLOCK_ROW_COUNT);
        let logits = blocks.flat_map_iter(|row_indexes| {
            let values = rows.select_rows(&row_indexes);
            self.network.compute_logits(self.convert_values(values, benchmark.get_schema()))
        });
        logits.map(|logit| logit >= self.min_logit).collect()
    }

    /// Returns the value that the model's own imputer gives a missing feature.
    pub(crate) fn get_imputed_value(&self, column_index: usize) -> Option<f64> {
        self.inputs.as_ref()?[column_index].imputed_value
    }

    /// Converts original `values`, where NaN is a missing one, to the inputs of the network.
    pub(crate) fn convert_values(
        &self,
        mut values: Array2<f64>,
        schema: &FeatureSchema,
    ) -> Array2<f64> {
        for (index, column) in schema.get_columns().iter().enumerate() {
            let input = self.inputs.as_ref().map(|inputs| inputs[index]);
            values.column_mut(index).mapv_inplace(|value| match input {
                Some(input) if value.is_nan() => input.imputed_value.unwrap_or(column.centre),
                Some(input) => input.input_type.convert_value(value),
                None => scale_without_rounding(column, value),
            });
        }
        values
    }
}

fn scale_without_rounding(column: &FeatureColumn, value: f64) -> f64 {
    let limit = f64::from(MAX_FEATURE_MAGNITUDE);
    if value.is_nan() || column.step == 0.0 {
        return 0.0;
    }
    ((value - column.centre) / column.step).clamp(-limit, limit)
}

/// Omits the parameters, which are secret.
impl std::fmt::Debug for SourceNetwork {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SourceNetwork({})", self.network.get_architecture())
    }
}
