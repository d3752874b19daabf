//! Imports linear, ReLU and tree classifiers from ONNX.
//!
//! The importer matches no exporter's patterns. It evaluates the graph on one symbolic row, holding
//! each element as a monotone function of an affine form of the latest hidden layer. Any chain of
//! affine operators folds into one layer, each ReLU closes a layer, and each comparison becomes a
//! boundary on the form.

mod constant;
mod data_type;
mod element;
mod error;
mod form;
mod inputs;
mod interpreter;
mod link;
mod operators;
mod outputs;
mod proto;
mod tensor;
#[cfg(test)]
mod tests;
mod trees;
mod variables;

use std::path::Path;

use ndarray::{Array2, Axis};
use prost::Message;
use zkpot_model::FeatureSchema;

pub use self::error::{NodeError, OnnxError};
use self::form::{Condition, list_layers};
use self::interpreter::Interpreter;
use self::proto::{GraphProto, ModelProto};
use self::trees::ForestState;
use self::variables::Variables;
use crate::forest::Cell;
use crate::{FloatModel, ImportOptions, SourceModel, SourceNetwork};

const MAX_NODE_COUNT: usize = 2_000;

/// Returns `None` if `bytes` are not an ONNX model.
pub(crate) fn decode_graph(bytes: &[u8]) -> Result<Option<GraphProto>, OnnxError> {
    proto::check_field_count(bytes)?;
    Ok(ModelProto::decode(bytes).ok().and_then(|model| model.graph))
}

/// `directory` is the canonical path of the model's directory, if the model is a file.
pub(crate) fn import_graph(
    graph: &GraphProto,
    directory: Option<&Path>,
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<SourceModel, OnnxError> {
    let node_count = graph.nodes.len() + graph.inputs.len() + graph.outputs.len();
    if node_count > MAX_NODE_COUNT {
        return Err(OnnxError::NodeCount { actual: node_count, max: MAX_NODE_COUNT });
    }
    let mut interpreter = Interpreter::new(graph, directory, schema);
    interpreter.forest = ForestState::new(graph, schema);
    inputs::bind_inputs(&mut interpreter, graph, schema, &options.input_columns)?;
    for node in &graph.nodes {
        interpreter.run_node(node)?;
    }
    if interpreter.forest.is_some() {
        return Ok(trees::build_forest(interpreter, graph, options)?.into());
    }
    let condition = outputs::find_positive_condition(&mut interpreter, graph, options)?;
    Ok(build_network(condition, interpreter.variables)?.into())
}

fn build_network(condition: Condition, variables: Variables) -> Result<SourceNetwork, OnnxError> {
    let schema = variables.schema;
    let (mut layers, inputs) = (list_layers(&[condition.form]), variables.into_inputs());
    let weights = &mut layers[0].weights;
    let unread_rows = Array2::zeros((inputs.variables.len() - weights.nrows(), weights.ncols()));
    *weights =
        ndarray::concatenate![Axis(0), *weights, unread_rows].as_standard_layout().into_owned();
    // The first variables are the columns' values.
    for (column, weights) in schema.get_columns().iter().zip(weights.rows()) {
        let mut categories = column.get_categories().unwrap_or_default().iter();
        if let Some(category) = categories.find(|name| Cell::Category(name).to_number().is_none())
            && weights.iter().any(|&weight| weight != 0.0)
        {
            return Err(OnnxError::TextAsNumber {
                name: column.name.clone(),
                category: category.clone(),
            });
        }
    }
    Ok(SourceNetwork::from_imported(FloatModel::new(layers)?, inputs, condition.boundary))
}
