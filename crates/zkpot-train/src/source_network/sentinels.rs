//! Gives a network's category such as -999 to the cells that stand for a missing value.

use ndarray::Array1;
use zkpot_model::FeatureColumn;

use super::SourceNetwork;
use super::variables::{CellFunction, Variable};
use crate::float_model::{FloatModel, FloatModelError};

impl SourceNetwork {
    /// Returns the first layer's weights for `function` of the column at `column_index`, if it has any.
    fn find_weights(&self, column_index: usize, function: CellFunction) -> Option<Array1<f64>> {
        let variable = Variable { column_index, function };
        let index = self.inputs.as_ref()?.variables.iter().position(|other| *other == variable)?;
        Some(self.network.get_layers()[0].weights.row(index).to_owned())
    }

    /// Returns whether a missing cell of the column has the weights of the category `value`.
    pub(crate) fn is_imputed_category(&self, column_index: usize, value: f64) -> bool {
        self.find_weights(column_index, CellFunction::IsMissing)
            == self.find_weights(column_index, CellFunction::IsCategory(value.to_string()))
    }

    /// Gives the category `value` to a missing cell of `column`, and if `includes_unnamed`, also to
    /// each category that neither `column` nor the network names.
    pub(crate) fn apply_sentinel(
        &mut self,
        column_index: usize,
        column: &FeatureColumn,
        value: f64,
        includes_unnamed: bool,
    ) -> Result<(), FloatModelError> {
        // An encoder gives the stated category's weights to a missing cell only.
        let weights = self
            .find_weights(column_index, CellFunction::IsCategory(value.to_string()))
            .or_else(|| self.find_weights(column_index, CellFunction::IsMissing));
        let (Some(weights), Some(inputs)) = (weights, &mut self.inputs) else { return Ok(()) };
        let mut layers = self.network.get_layers().to_vec();
        let names = column.get_categories().filter(|_| includes_unnamed).unwrap_or_default();
        let functions = names.iter().cloned().map(CellFunction::IsCategory);
        for function in functions.chain([CellFunction::IsMissing]) {
            let variable = Variable { column_index, function };
            if !inputs.variables.contains(&variable) {
                inputs.variables.push(variable);
                let zeros = Array1::zeros(weights.len());
                layers[0].weights.push_row(zeros.view()).expect("a row has one weight per output");
            }
        }
        // No input flags the unnamed categories, so they get the bias, and all others cancel it.
        let offset = &weights * f64::from(includes_unnamed);
        layers[0].biases += &offset;
        for (variable, mut row) in inputs.variables.iter().zip(layers[0].weights.rows_mut()) {
            match variable.function {
                _ if variable.column_index != column_index => {}
                CellFunction::IsMissing => row.assign(&(&weights - &offset)),
                CellFunction::IsCategory(_) => row -= &offset,
                CellFunction::Value | CellFunction::Logarithm => {}
            }
        }
        self.network = FloatModel::new(layers)?;
        Ok(())
    }
}
