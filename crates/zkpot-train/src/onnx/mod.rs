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

use std::path::Path;

use prost::Message;
use zkpot_model::FeatureSchema;

pub use self::error::{NodeError, OnnxError};
use self::form::list_layers;
use self::interpreter::Interpreter;
use self::proto::{GraphProto, ModelProto};
use self::trees::ForestState;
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
    let mut interpreter = Interpreter::new(graph, directory, schema.get_feature_count());
    interpreter.forest = ForestState::new(graph, schema);
    inputs::bind_inputs(&mut interpreter, graph, schema, &options.input_columns)?;
    for node in &graph.nodes {
        interpreter.run_node(node)?;
    }
    if interpreter.forest.is_some() {
        return Ok(trees::build_forest(interpreter, graph, options)?.into());
    }
    let condition = outputs::find_positive_condition(&mut interpreter, graph, options)?;
    let network = FloatModel::new(list_layers(&[condition.form]))?;
    Ok(SourceNetwork::from_imported(network, interpreter.inputs, condition.boundary).into())
}
