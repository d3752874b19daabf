//! Rewrites an imported first layer as a function of the inputs that a schema provides.

use std::collections::HashMap;

use ndarray::{Array1, Array2};
use zkpot_model::{FeatureSchema, InputOptions, NetworkInputs};

use super::variables::{CellFunction, ImportedInputs, Variable, compute_signed_logarithm};
use crate::float_model::FloatLayer;
use crate::forest::input::Cell;

/// Returns the layer that takes narrow inputs in place of the variables of `source`, and the options
/// of those inputs. It has missing flags or logarithms only if one of them has a weight.
pub(super) fn fold_first_layer(
    layer: &FloatLayer,
    source: &ImportedInputs,
    schema: &FeatureSchema,
) -> (FloatLayer, InputOptions) {
    let mut biases = layer.biases.clone();
    let mut weights: HashMap<Variable, Array1<f64>> = HashMap::new();
    for (variable, source_weights) in source.variables.iter().zip(layer.weights.rows()) {
        let column_index = variable.column_index;
        let (offset, terms) = expand_variable(variable, source, schema);
        biases.scaled_add(offset, &source_weights);
        for (function, factor) in terms {
            let sum = weights.entry(Variable { column_index, function });
            sum.or_insert_with(|| Array1::zeros(biases.len())).scaled_add(factor, &source_weights);
        }
    }
    let is_used = |function: CellFunction| {
        let has_weight = |(variable, weights): (&Variable, &Array1<f64>)| {
            variable.function == function
                && schema.get_columns()[variable.column_index].get_categories().is_none()
                && weights.iter().any(|&weight| weight != 0.0)
        };
        schema.get_format_version() > 1 && weights.iter().any(has_weight)
    };
    let options = InputOptions {
        has_missing_flags: is_used(CellFunction::IsMissing),
        has_logarithms: is_used(CellFunction::Logarithm),
        is_wide: false,
    };

    let inputs = NetworkInputs::new(schema, options);
    let mut folded_weights = Array2::zeros((inputs.get_inputs().len(), biases.len()));
    for (&input, mut row) in inputs.get_inputs().iter().zip(folded_weights.rows_mut()) {
        let variable = Variable::from_input(schema, input);
        if let Some(weights) = weights.get(&variable) {
            row.scaled_add(
                variable.get_scale(&schema.get_columns()[input.column_index]).1,
                weights,
            );
        }
    }
    (FloatLayer { weights: folded_weights, biases }, options)
}

/// Returns `variable` as a constant plus multiples of functions of its cell, each of which is
/// measured from the origin of its input.
fn expand_variable(
    variable: &Variable,
    source: &ImportedInputs,
    schema: &FeatureSchema,
) -> (f64, Vec<(CellFunction, f64)>) {
    let column = &schema.get_columns()[variable.column_index];
    let input = source.columns[variable.column_index];
    let apply_function = match variable.function {
        CellFunction::Value => |value| value,
        CellFunction::Logarithm => compute_signed_logarithm,
        _ => return (0.0, vec![(variable.function.clone(), 1.0)]),
    };
    let missing_value = apply_function(input.imputed_value.unwrap_or(column.centre));
    let Some(categories) = column.get_categories() else {
        let missing_term = (CellFunction::IsMissing, missing_value - apply_function(column.centre));
        return (
            variable.get_scale(column).0,
            vec![(variable.function.clone(), 1.0), missing_term],
        );
    };
    // Any other category reads as a missing one.
    let terms = categories.iter().filter_map(|name| {
        let value =
            apply_function(input.input_type.convert_value(Cell::Category(name).to_number()?));
        Some((CellFunction::IsCategory(name.clone()), value - missing_value))
    });
    (missing_value, terms.collect())
}
