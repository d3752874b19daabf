//! The variables that a source network's first layer reads, as functions of unrounded cells.

use std::collections::HashMap;
use std::f64::consts::LN_2;

use borsh::{BorshDeserialize, BorshSerialize};
use ndarray::Array2;
use zkpot_model::{FeatureColumn, FeatureSchema, INPUT_UNIT, Input, InputKind, MISSING_CODE};

use crate::forest::input::Cell;
use crate::input_type::InputType;
use crate::original_rows::OriginalRows;

/// How an imported model reads one column as a number.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SourceInput {
    /// The type that the cell is converted to.
    pub input_type: InputType,
    /// The replacement of a missing value. Without an imputer, it is the column's centre.
    pub imputed_value: Option<f64>,
}

/// A function of one cell.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum CellFunction {
    /// The number, after [`SourceInput`].
    Value,
    /// `ln(1 + value)`.
    Logarithm,
    /// 1 if the cell is missing, and otherwise 0.
    IsMissing,
    /// 1 if the cell has this category, which the schema need not name, and otherwise 0.
    IsCategory(String),
}

/// One input of a source network's first layer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Variable {
    /// The index of its column in the schema.
    pub column_index: usize,
    /// What it computes from the cell.
    pub function: CellFunction,
}

impl Variable {
    /// Returns the variable that `input` rounds.
    pub fn from_input(schema: &FeatureSchema, Input { column_index, kind }: Input) -> Self {
        let categories = schema.get_columns()[column_index].get_categories().unwrap_or_default();
        let function = match kind {
            InputKind::Value => CellFunction::Value,
            InputKind::Logarithm => CellFunction::Logarithm,
            InputKind::Indicator(MISSING_CODE) => CellFunction::IsMissing,
            InputKind::Indicator(code) => {
                CellFunction::IsCategory(categories[usize::from(code)].clone())
            }
        };
        Self { column_index, function }
    }

    /// Returns the variable's value where the narrow input that rounds it is 0, and its change for
    /// each step of that input.
    pub fn get_scale(&self, column: &FeatureColumn) -> (f64, f64) {
        let unit = f64::from(INPUT_UNIT);
        match self.function {
            CellFunction::Value => (column.centre, column.step),
            CellFunction::Logarithm => {
                // The inputs are rounded down.
                let logarithm = f64::from(zkpot_model::compute_logarithm(column.centre)) + 0.5;
                (logarithm * LN_2 / unit, LN_2 / unit)
            }
            CellFunction::IsMissing | CellFunction::IsCategory(_) => (0.0, unit.recip()),
        }
    }
}

/// The variables of an imported network.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ImportedInputs {
    /// One for each column of the schema.
    pub columns: Vec<SourceInput>,
    /// One for each input of the network.
    pub variables: Vec<Variable>,
}

/// The units in which a network takes its variables.
#[derive(Clone, Copy)]
pub(super) enum Units<'a> {
    Original(&'a [SourceInput]),
    /// Those of narrow inputs, clamped to a magnitude.
    Schema {
        max_magnitude: f64,
    },
}

/// Computes variables from the values of [`OriginalRows`].
pub(crate) struct VariableReader<'a> {
    columns: &'a [FeatureColumn],
    units: Units<'a>,
    /// The texts of each column's category indexes.
    categories: Vec<Option<&'a [String]>>,
    pub variables: Vec<Variable>,
    /// For each variable, the index of the category that it tests, or NaN if the rows lack it.
    category_indexes: Vec<f64>,
}

impl<'a> VariableReader<'a> {
    pub(super) fn new(
        schema: &'a FeatureSchema,
        rows: &'a OriginalRows,
        units: Units<'a>,
        variables: Vec<Variable>,
    ) -> Self {
        let categories =
            Vec::from_iter((0..schema.get_feature_count()).map(|index| rows.get_categories(index)));
        let indexes =
            categories.iter().map(|names| names.unwrap_or_default().iter().zip(0..).collect());
        let indexes: Vec<HashMap<&String, u32>> = indexes.collect();
        let category_indexes = variables.iter().map(|variable| match &variable.function {
            CellFunction::IsCategory(name) => {
                indexes[variable.column_index].get(name).map_or(f64::NAN, |&index| index.into())
            }
            _ => f64::NAN,
        });
        let category_indexes = category_indexes.collect();
        Self { columns: schema.get_columns(), units, categories, variables, category_indexes }
    }

    /// Returns the variables of each row of `values`.
    pub fn convert_rows(&self, values: &Array2<f64>) -> Array2<f64> {
        Array2::from_shape_fn((values.nrows(), self.variables.len()), |(row, index)| {
            self.compute_variable(index, values[(row, self.variables[index].column_index)])
        })
    }

    /// Returns the variable at `index` for a cell with `value`.
    pub fn compute_variable(&self, index: usize, value: f64) -> f64 {
        let variable @ &Variable { column_index, ref function } = &self.variables[index];
        let column = &self.columns[column_index];
        let read_number = || {
            let number = Cell::new(value, self.categories[column_index]).to_number();
            match (self.units, number.filter(|number| !number.is_nan())) {
                (Units::Original(inputs), None) => {
                    inputs[column_index].imputed_value.unwrap_or(column.centre)
                }
                (Units::Original(inputs), Some(number)) => {
                    inputs[column_index].input_type.convert_value(number)
                }
                (Units::Schema { .. }, number) => number.unwrap_or(column.centre),
            }
        };
        let result = match (function, self.units) {
            (CellFunction::Value, _) => read_number(),
            (CellFunction::Logarithm, Units::Original(_)) => read_number().ln_1p(),
            (CellFunction::Logarithm, _) => compute_signed_logarithm(read_number()),
            (CellFunction::IsMissing, _) => value.is_nan().into(),
            (CellFunction::IsCategory(_), _) => (value == self.category_indexes[index]).into(),
        };
        let Units::Schema { max_magnitude } = self.units else { return result };
        match variable.get_scale(column) {
            (_, 0.0) => 0.0,
            (origin, step) => ((result - origin) / step).clamp(-max_magnitude, max_magnitude),
        }
    }
}

/// Returns the function that a network's logarithm input rounds.
pub(super) fn compute_signed_logarithm(value: f64) -> f64 {
    value.abs().ln_1p().copysign(value)
}
