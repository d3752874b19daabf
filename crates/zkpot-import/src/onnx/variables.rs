//! The functions of single cells that a graph reads. They are the variables of its first layer.

use std::collections::HashMap;
use std::rc::Rc;

use zkpot_model::{FeatureColumn, FeatureSchema, MAX_INPUT_COUNT};
use zkpot_train::{
    CategoryBinder, CellFunction, FloatLayer, ImportedInputs, SourceInput, Variable,
};

use super::error::{NodeError, unsupported};
use super::form::AffineForm;
use crate::options::ImportOptions;

pub(super) struct Variables<'a> {
    pub schema: &'a FeatureSchema,
    pub binder: CategoryBinder<'a>,
    /// How the graph reads each column as a number.
    pub columns: Vec<SourceInput>,
    /// For each column with an imputer of text, the cells that it replaces and their new category.
    pub replacements: HashMap<usize, (CellFunction, String)>,
    /// Empty. Its address identifies the forms of these variables.
    hidden_layers: Rc<Vec<FloatLayer>>,
    /// Starts with the value of each column.
    variables: Vec<Variable>,
    indexes: HashMap<Variable, usize>,
}

impl<'a> Variables<'a> {
    pub fn new(schema: &'a FeatureSchema, options: &ImportOptions) -> Self {
        let column_indexes = 0..schema.get_feature_count();
        let values = column_indexes
            .map(|column_index| Variable { column_index, function: CellFunction::Value });
        Self {
            schema,
            binder: CategoryBinder::new(schema, &options.missing_categories),
            columns: vec![SourceInput::default(); schema.get_feature_count()],
            replacements: HashMap::new(),
            hidden_layers: Rc::default(),
            variables: values.collect(),
            indexes: HashMap::new(),
        }
    }

    pub fn get_column(&self, column_index: usize) -> &'a FeatureColumn {
        &self.schema.get_columns()[column_index]
    }

    /// Returns the form that is the value of the column at `column_index`.
    pub fn read_value(&self, column_index: usize) -> AffineForm {
        AffineForm::from_variable(&self.hidden_layers, column_index)
    }

    fn is_in_first_layer(&self, form: &AffineForm) -> bool {
        Rc::ptr_eq(&form.hidden_layers, &self.hidden_layers)
    }

    /// Returns the variable and its weight, if `form` is in the first layer and has only one.
    pub fn find_variable(&self, form: &AffineForm) -> Option<(&Variable, f64)> {
        let (&index, &weight) = form.weights.first_key_value()?;
        (form.weights.len() == 1 && self.is_in_first_layer(form))
            .then(|| (&self.variables[index], weight))
    }

    /// Returns the column and the weight of its value, if that is the only variable of `form`.
    pub fn find_value(&self, form: &AffineForm) -> Option<(usize, f64)> {
        let (variable, weight) = self.find_variable(form)?;
        (variable.function == CellFunction::Value).then_some((variable.column_index, weight))
    }

    /// Returns the column and the flags whose sum `form` is, if it is such a sum on one column.
    pub fn list_flags(&self, form: &AffineForm) -> Option<(usize, Vec<CellFunction>)> {
        let first_index = form
            .weights
            .keys()
            .next()
            .filter(|_| self.is_in_first_layer(form) && form.bias == 0.0)?;
        let column_index = self.variables[*first_index].column_index;
        let flags = form.weights.iter().map(|(&index, &weight)| {
            let Variable { column_index: other_index, function } = &self.variables[index];
            let is_flag = matches!(function, CellFunction::IsMissing | CellFunction::IsCategory(_));
            (is_flag && weight == 1.0 && *other_index == column_index).then(|| function.clone())
        });
        Some((column_index, flags.collect::<Option<_>>()?))
    }

    /// Returns the form that is `function` of the cell whose value `form` has.
    pub fn derive_form(
        &mut self,
        form: &AffineForm,
        function: CellFunction,
    ) -> Result<AffineForm, NodeError> {
        let (column_index, _) = self.find_value(form).ok_or(unsupported::NONLINEAR)?;
        let may_be_missing = form.may_be_missing && function == CellFunction::Logarithm;
        let index = *self.indexes.entry(Variable { column_index, function }).or_insert_with_key(
            |variable| {
                self.variables.push(variable.clone());
                self.variables.len() - 1
            },
        );
        if index >= MAX_INPUT_COUNT {
            return Err(zkpot_model::ArchitectureError::InputCount { actual: index + 1 }.into());
        }
        Ok(AffineForm { may_be_missing, ..AffineForm::from_variable(&form.hidden_layers, index) })
    }

    /// Returns `form` with `value` in place of a missing one, which it records in the column's unit.
    pub fn impute_form(&mut self, form: &AffineForm, value: f64) -> Result<AffineForm, NodeError> {
        let (variable, weight) = self.find_variable(form).ok_or(unsupported::IMPUTER)?;
        let (column_index, value) = (variable.column_index, (value - form.bias) / weight);
        let value =
            if variable.function == CellFunction::Logarithm { value.exp_m1() } else { value };
        if !value.is_finite() {
            return Err(NodeError::NonFinite);
        } else if *self.columns[column_index].imputed_value.get_or_insert(value) != value {
            return Err(unsupported::IMPUTER);
        }
        Ok(AffineForm { may_be_missing: false, ..form.clone() })
    }

    pub fn into_inputs(self) -> ImportedInputs {
        ImportedInputs { columns: self.columns, variables: self.variables }
    }
}
