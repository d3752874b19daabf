//! Binds the inputs of a graph to the columns of a feature schema.

use std::collections::HashSet;

use zkpot_model::FeatureSchema;
use zkpot_tables::{check_input_columns, match_features};

use super::data_type::DataType;
use super::element::Element;
use super::error::{NodeError, OnnxError};
use super::interpreter::Interpreter;
use super::proto::{GraphProto, ValueInfoProto};
use super::tensor::Tensor;
use super::trees;
use crate::options::ImportOptions;

/// Defines each input that a node reads as columns of `schema`, in their original units.
///
/// The inputs' elements take `input_columns` in order. Without that list, a single input takes all
/// columns of the schema in order, and inputs of one element each are matched by name. Returns whether
/// the order is that assumed one.
pub(super) fn bind_inputs<'a>(
    interpreter: &mut Interpreter<'a>,
    graph: &'a GraphProto,
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<bool, OnnxError> {
    let (input_columns, stated_categories) =
        (&options.input_columns, options.index_categories(schema));
    let used_names: HashSet<&String> = graph.nodes.iter().flat_map(|node| &node.inputs).collect();
    let mut inputs: Vec<&ValueInfoProto> =
        graph.inputs.iter().filter(|input| !interpreter.is_initializer(&input.name)).collect();
    let is_single = inputs.len() == 1;
    let column_count =
        if input_columns.is_empty() { schema.get_feature_count() } else { input_columns.len() };
    let takes_all_columns =
        |input: &&ValueInfoProto| count_row_elements(&get_row_shape(input, 1).0) == column_count;
    if let Some(index) = inputs.iter().position(takes_all_columns)
        && !is_single
        && column_count > 1
    {
        let name = inputs.remove(index).name.clone();
        let others = inputs.iter().map(|input| input.name.clone()).collect();
        return Err(OnnxError::UnboundInputs { name, others });
    }
    let columns: Vec<usize> = if !input_columns.is_empty() {
        find_columns(schema, input_columns, |_| true)?
    } else if is_single {
        (0..schema.get_feature_count()).collect()
    } else {
        let names = Vec::from_iter(inputs.iter().map(|input| input.name.clone()));
        inputs.retain(|input| used_names.contains(&input.name));
        find_columns(schema, &names, |name| used_names.contains(name))?
    };

    let default_width = if is_single { columns.len() } else { 1 };
    let (shapes, batch_sizes): (Vec<_>, Vec<_>) =
        inputs.iter().map(|input| get_row_shape(input, default_width)).unzip();
    let actual =
        shapes.iter().map(|shape| count_row_elements(shape)).fold(0, usize::saturating_add);
    if actual != columns.len() {
        let names = inputs.iter().map(|input| input.name.as_str()).collect::<Vec<_>>().join(", ");
        return Err(OnnxError::FeatureCount { names, expected: columns.len(), actual });
    }
    if !is_single && inputs.len() == input_columns.len() {
        let column_names = Vec::from_iter(schema.get_columns().iter().map(|column| &column.name));
        let input_names = Vec::from_iter(inputs.iter().map(|input| input.name.clone()));
        check_input_columns(&column_names, &input_names, input_columns)?;
    }
    interpreter.batch_size = batch_sizes.into_iter().flatten().next();

    let mut remaining_columns = columns.into_iter();
    for (input, shape) in inputs.into_iter().zip(shapes) {
        let describe_failure = |cause| OnnxError::Tensor { name: input.name.clone(), cause };
        let data_type = get_data_type(input).map_err(describe_failure)?;
        let mut elements = Vec::new();
        for index in remaining_columns.by_ref().take(count_row_elements(&shape)) {
            if let Some(state) = &mut interpreter.forest {
                let categories = stated_categories.get(&index).copied().flatten();
                elements.push(
                    trees::read_column(state, index, data_type, categories)
                        .map_err(describe_failure)?,
                );
                continue;
            }
            if data_type == DataType::String
                && schema.get_columns()[index].get_categories().is_none()
            {
                let name = schema.get_columns()[index].name.clone();
                return Err(describe_failure(NodeError::NumericColumn { name }));
            }
            interpreter.variables.columns[index].input_type =
                data_type.to_input_type().unwrap_or_default();
            let form = interpreter.variables.read_value(index);
            elements.push(Element::from(form));
        }
        Tensor::from_elements(shape, elements, data_type)
            .and_then(|tensor| interpreter.define_tensor(&input.name, tensor))
            .map_err(describe_failure)?;
    }
    Ok(is_single && input_columns.is_empty())
}

fn get_data_type(input: &ValueInfoProto) -> Result<DataType, NodeError> {
    let code = input.get_type_code().unwrap_or(DataType::Float64 as i32);
    DataType::from_repr(code)
        .ok_or_else(|| NodeError::DataType { name: input.name.clone(), data_type: code })
}

fn count_row_elements(shape: &[usize]) -> usize {
    shape.iter().copied().fold(1, usize::saturating_mul)
}

/// Returns the input's shape for a batch of one row, and its declared batch size.
fn get_row_shape(input: &ValueInfoProto, default_width: usize) -> (Vec<usize>, Option<usize>) {
    match input.get_dimensions().as_deref() {
        None | Some([]) => (vec![1, default_width], None),
        // One row of several features, without a batch axis.
        Some(&[width]) if default_width > 1 => (vec![width.unwrap_or(default_width)], None),
        Some([batch_size, lengths @ ..]) => {
            let lengths = lengths.iter().map(|length| length.unwrap_or(default_width));
            ([1].into_iter().chain(lengths).collect(), *batch_size)
        }
    }
}

/// Returns the column of each of `input_names` for which `is_used` holds.
fn find_columns(
    schema: &FeatureSchema,
    input_names: &[String],
    is_used: impl Fn(&String) -> bool,
) -> Result<Vec<usize>, OnnxError> {
    let names: Vec<&str> = schema.get_columns().iter().map(|column| column.name.as_str()).collect();
    let matches = input_names.iter().zip(match_features(&names, input_names));
    let indexes = matches.filter(|(name, _)| is_used(name)).map(|(name, index)| {
        index.ok_or_else(|| OnnxError::UnknownColumn {
            name: name.clone(),
            columns: names.join(", "),
        })
    });
    indexes.collect()
}
