//! Imports linear and ReLU classifiers from ONNX.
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

use std::fs::File;
use std::io::Read;
use std::path::Path;

use prost::Message;
use zkpot_model::FeatureSchema;

pub use self::error::{NodeError, OnnxError};
use self::form::list_layers;
use self::interpreter::Interpreter;
use self::proto::{GraphProto, ModelProto};
use crate::{FloatModel, SourceNetwork, Threshold};

/// The largest supported network takes 0.4 MB in float64.
const MAX_FILE_LENGTH: u64 = 8 << 20;
const MAX_NODE_COUNT: usize = 2_000;

/// The parameters of [`import_model`].
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// The schema's columns that the model takes, in its order. If this is empty, a single input
    /// takes all columns in the schema's order, and several inputs are matched by name.
    pub input_columns: Vec<String>,
    /// The positive class, if the model's classes are not 1 and 0 or Boolean words.
    pub positive_label: Option<String>,
    /// Replaces the model's own decision rule.
    pub threshold: Option<Threshold>,
}

/// Reads the ONNX file at `path` as a model over the columns of `schema`.
pub fn import_model(
    path: &Path,
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<SourceNetwork, OnnxError> {
    let mut bytes = Vec::new();
    if File::open(path)?.take(MAX_FILE_LENGTH + 1).read_to_end(&mut bytes)? as u64 > MAX_FILE_LENGTH
    {
        return Err(OnnxError::TooLarge { max_length: MAX_FILE_LENGTH });
    }
    let graph = ModelProto::decode(&bytes[..])
        .ok()
        .and_then(|model| model.graph)
        .ok_or(OnnxError::NotOnnx)?;
    let directory = std::path::absolute(path)?.with_file_name("").canonicalize()?;
    fold_graph(&graph, &directory, schema, options)
}

fn fold_graph(
    graph: &GraphProto,
    directory: &Path,
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<SourceNetwork, OnnxError> {
    let node_count = graph.nodes.len() + graph.inputs.len() + graph.outputs.len();
    if node_count > MAX_NODE_COUNT {
        return Err(OnnxError::NodeCount { actual: node_count, max: MAX_NODE_COUNT });
    }
    let mut interpreter = Interpreter::new(graph, directory, schema.get_feature_count());
    inputs::bind_inputs(&mut interpreter, graph, schema, &options.input_columns)?;
    for node in &graph.nodes {
        interpreter.run_node(node)?;
    }
    let condition = outputs::find_positive_condition(&mut interpreter, graph, options)?;
    let network = FloatModel::new(list_layers(&[condition.form]))?;
    Ok(SourceNetwork::from_imported(network, interpreter.inputs, condition.boundary))
}
