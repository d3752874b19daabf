//! The network that a bank trained or imported, before its weights and features are rounded.

mod folding;
mod sentinels;
mod variables;

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ndarray::Array2;
use rayon::prelude::*;
use zkpot_model::{
    Architecture, Benchmark, FeatureColumn, FeatureSchema, InputOptions, MAX_FEATURE_MAGNITUDE,
    NetworkInputs, WIDE_INPUT_BITS, WIDE_INPUT_SCALE,
};
use zkpot_tables::OriginalValues;

use self::variables::Units;
pub(crate) use self::variables::VariableReader;
pub use self::variables::{CellFunction, ImportedInputs, SourceInput, Variable};
use crate::category_binder::ANY_NUMBER;
use crate::float_model::{FloatLayer, FloatModel, FloatModelError};
use crate::original_rows::OriginalRows;

/// The number of rows that inference holds as floats at a time.
const BLOCK_ROW_COUNT: usize = 256;

/// A network with its input conversions and its decision rule.
#[derive(Clone, PartialEq)]
pub struct SourceNetwork {
    /// Takes the variables of `inputs` if that is present, and otherwise the schema's narrow inputs.
    pub network: FloatModel,
    /// The variables of the first layer, if the network is imported.
    pub inputs: Option<ImportedInputs>,
    /// The least logit that is predicted positive.
    pub min_logit: f64,
    /// Whether the integer model is wide.
    pub(crate) is_wide: bool,
}

impl SourceNetwork {
    /// Wraps a `network` that takes the narrow inputs of the schema.
    pub fn from_trained(network: FloatModel) -> Self {
        Self { network, inputs: None, min_logit: 0.0, is_wide: false }
    }

    /// Returns the `network` over `inputs` that predicts positive from `min_logit` on.
    pub fn from_imported(network: FloatModel, inputs: ImportedInputs, min_logit: f64) -> Self {
        Self { network, inputs: Some(inputs), min_logit, is_wide: false }
    }

    /// Predicts the positive class from `min_logit` up.
    pub fn with_min_logit(self, min_logit: f64) -> Self {
        Self { min_logit, ..self }
    }

    /// Returns the same network, to be quantized with 16-bit weights and 27-bit inputs.
    pub fn to_wide(&self) -> Self {
        Self { is_wide: true, ..self.clone() }
    }

    /// Returns the imported network that reads the column `order[index]` instead of `index`.
    pub(crate) fn permute_columns(mut self, order: &[usize]) -> Self {
        if let Some(ImportedInputs { columns, variables }) = &mut self.inputs {
            columns
                .clone()
                .into_iter()
                .zip(order)
                .for_each(|(input, index)| columns[*index] = input);
            variables
                .iter_mut()
                .for_each(|variable| variable.column_index = order[variable.column_index]);
        }
        self
    }

    /// Returns the network that takes the integer inputs of `schema`, and whose logit is nonnegative
    /// for a positive prediction.
    pub fn to_schema_units(&self, schema: &FeatureSchema) -> Result<FloatModel, FloatModelError> {
        if self.is_wide && schema.get_format_version() == 1 {
            return Err(FloatModelError::WideOnFormat1);
        }
        let mut layers = self.network.get_layers().to_vec();
        let mut options = self.network.get_architecture().get_input_options();
        if let Some(inputs) = &self.inputs {
            (layers[0], options) = folding::fold_first_layer(&layers[0], inputs, schema);
        }
        options.is_wide = self.is_wide;
        layers[0].weights /= f64::from(options.get_scale());
        layers.last_mut().expect("a model has an output layer").biases -= self.min_logit;
        FloatModel::with_options(layers, options)
    }

    /// Returns the prediction for each row of `benchmark`, from `original_values` or else from an
    /// estimate of them.
    pub fn predict_labels(
        &self,
        benchmark: &Benchmark,
        original_values: Option<&OriginalValues>,
    ) -> Vec<bool> {
        let rows = OriginalRows::with_imputer(benchmark, original_values, |index| {
            self.get_imputed_value(index)
        });
        let reader = self.create_reader(benchmark.get_schema(), &rows);
        let blocks = (0..benchmark.get_row_count()).into_par_iter().chunks(BLOCK_ROW_COUNT);
        let logits = blocks.flat_map_iter(|row_indexes| {
            self.network.compute_logits(reader.convert_rows(&rows.select_rows(&row_indexes)))
        });
        logits.map(|logit| logit >= self.min_logit).collect()
    }

    /// Returns the categories outside `column` that have a weight.
    pub fn list_unnamed_categories(
        &self,
        column_index: usize,
        column: &FeatureColumn,
    ) -> BTreeSet<String> {
        let names = column.get_categories().unwrap_or_default();
        let variables = self.inputs.iter().flat_map(|inputs| &inputs.variables);
        let variables = variables.zip(self.network.get_layers()[0].weights.rows());
        let variables = variables.filter(|(variable, weights)| {
            variable.column_index == column_index && weights.iter().any(|&weight| weight != 0.0)
        });
        let categories = variables.filter_map(|(variable, _)| match &variable.function {
            CellFunction::IsCategory(name) => (!names.contains(name)).then(|| name.clone()),
            CellFunction::Value | CellFunction::Logarithm => Some(ANY_NUMBER.into()),
            CellFunction::IsMissing => None,
        });
        categories.collect()
    }

    /// Returns the value that the model's own imputer gives a missing feature.
    pub fn get_imputed_value(&self, column_index: usize) -> Option<f64> {
        self.inputs.as_ref()?.columns[column_index].imputed_value
    }

    /// Returns whether the network reads the columns of `schema`, which a damaged file may not.
    pub(crate) fn fits_schema(&self, schema: &FeatureSchema) -> bool {
        self.inputs.as_ref().is_none_or(|inputs| inputs.columns.len() == schema.get_feature_count())
    }

    /// Returns the reader of the network's inputs from `rows`.
    pub(crate) fn create_reader<'a>(
        &'a self,
        schema: &'a FeatureSchema,
        rows: &'a OriginalRows,
    ) -> VariableReader<'a> {
        if let Some(ImportedInputs { columns, variables }) = &self.inputs {
            return VariableReader::new(schema, rows, Units::Original(columns), variables.clone());
        }
        let inputs =
            NetworkInputs::new(schema, self.network.get_architecture().get_input_options());
        let variables =
            inputs.get_inputs().iter().map(|&input| Variable::from_input(schema, input));
        let max_magnitude = match self.is_wide {
            true => f64::from((1 << WIDE_INPUT_BITS) / WIDE_INPUT_SCALE),
            false => MAX_FEATURE_MAGNITUDE.into(),
        };
        VariableReader::new(schema, rows, Units::Schema { max_magnitude }, variables.collect())
    }

    /// Writes the inputs, the least positive logit, and then the layers as version 1 does.
    pub(crate) fn encode_network(&self, writer: &mut impl io::Write) -> io::Result<()> {
        (&self.inputs, self.min_logit).serialize(writer)?;
        let layers = self.network.get_layers().iter();
        let mut parameters = layers.flat_map(|layer| layer.weights.iter().chain(&layer.biases));
        parameters.try_for_each(|parameter| parameter.serialize(writer))
    }

    /// Reads the source of an integer model with `architecture`.
    pub(crate) fn decode_network(
        reader: &mut impl io::Read,
        architecture: &Architecture,
    ) -> io::Result<Self> {
        let (inputs, min_logit) = <(Option<ImportedInputs>, f64)>::deserialize_reader(reader)?;
        let options = architecture.get_input_options();
        let (input_count, source_options) = match &inputs {
            Some(ImportedInputs { columns, variables }) => {
                if variables.iter().any(|variable| variable.column_index >= columns.len()) {
                    return Err(io::Error::other(format!(
                        "expected one of {} columns",
                        columns.len()
                    )));
                }
                (variables.len(), InputOptions::default())
            }
            None => (architecture.get_input_count(), InputOptions { is_wide: false, ..options }),
        };
        let source_architecture = Architecture::with_options(
            input_count,
            &architecture.get_hidden_widths(),
            source_options,
        );
        let network = decode_layers(reader, &source_architecture.map_err(io::Error::other)?)?;
        Ok(Self { network, inputs, min_logit, is_wide: options.is_wide })
    }
}

/// Reads each layer's weights, one input after another, and then its biases.
pub(crate) fn decode_layers(
    reader: &mut impl io::Read,
    architecture: &Architecture,
) -> io::Result<FloatModel> {
    let mut read_parameters = |count| -> io::Result<Vec<f64>> {
        (0..count).map(|_| f64::deserialize_reader(reader)).collect()
    };
    let mut layers = Vec::new();
    for shape in architecture.get_layer_shapes() {
        let dimensions = (shape.input_count, shape.output_count);
        let weights = read_parameters(shape.input_count * shape.output_count)?;
        let weights = Array2::from_shape_vec(dimensions, weights).map_err(io::Error::other)?;
        layers.push(FloatLayer { weights, biases: read_parameters(shape.output_count)?.into() });
    }
    FloatModel::with_options(layers, architecture.get_input_options()).map_err(io::Error::other)
}

/// Omits the parameters, which are secret.
impl std::fmt::Debug for SourceNetwork {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SourceNetwork({})", self.network.get_architecture())
    }
}
