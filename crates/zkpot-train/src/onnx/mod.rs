//! Imports linear and ReLU classifiers from ONNX.
//!
//! The importer matches no exporter's patterns. It evaluates the graph on one symbolic row, holding
//! each tensor as affine forms of the latest hidden layer, so any chain of affine operators folds
//! into one layer and each ReLU closes a layer.

mod constant;
mod error;
mod inputs;
mod interpreter;
mod operators;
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
use self::interpreter::Interpreter;
use self::proto::{GraphProto, ModelProto};
use self::tensor::{Link, Tensor};
use crate::csv::{is_same_label, parse_binary_label};
use crate::{FloatModel, Threshold};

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

/// Reads the ONNX file at `path` as a model over the quantized features of `schema`.
pub fn import_model(
    path: &Path,
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<FloatModel, OnnxError> {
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
) -> Result<FloatModel, OnnxError> {
    let node_count = graph.nodes.len() + graph.inputs.len() + graph.outputs.len();
    if node_count > MAX_NODE_COUNT {
        return Err(OnnxError::NodeCount { actual: node_count, max: MAX_NODE_COUNT });
    }
    let mut interpreter = Interpreter::new(graph, directory);
    inputs::bind_inputs(&mut interpreter, graph, schema, &options.input_columns)?;
    for node in &graph.nodes {
        interpreter.run_node(node)?;
    }
    let logit = select_logit(&mut interpreter, graph, options.threshold.is_some())?;
    let classes = interpreter.classes.unwrap_or_else(|| ["0".into(), "1".into()]);
    let is_positive = |class: &String| match &options.positive_label {
        Some(label) => Some(is_same_label(label, class)),
        None => parse_binary_label(class),
    };
    let logit = match classes.each_ref().map(is_positive) {
        [Some(false), Some(true)] => logit,
        [Some(true), Some(false)] => logit.scale_terms(-1.0),
        _ => return Err(OnnxError::PositiveClass { classes }),
    };
    let model = FloatModel::new(logit.list_layers())?;
    Ok(model.with_threshold(options.threshold.unwrap_or_default()))
}

/// Returns the logit of class 1, from the label output if there is one and `needs_probability` is
/// false, and otherwise from the probabilities or the raw scores.
fn select_logit(
    interpreter: &mut Interpreter,
    graph: &GraphProto,
    needs_probability: bool,
) -> Result<Tensor, OnnxError> {
    let describe_failure = |name: &String, cause| OnnxError::Tensor { name: name.clone(), cause };
    let mut outputs = Vec::new();
    for name in graph.outputs.iter().map(|output| &output.name) {
        outputs.push((
            name,
            interpreter.load_tensor(name).map_err(|cause| describe_failure(name, cause))?,
        ));
    }
    outputs.retain(|(_, tensor)| tensor.terms.ncols() > 1);
    let links = outputs.iter().map(|(_, tensor)| tensor.link);
    let link = match links.filter(|&link| link != Link::Step || !needs_probability).min() {
        Some(link) => link,
        None if outputs.is_empty() => return Err(OnnxError::NoOutput),
        None => return Err(OnnxError::LabelOnly),
    };
    let mut logits = Vec::new();
    for (name, tensor) in outputs.into_iter().filter(|(_, tensor)| tensor.link == link) {
        logits.push((name, tensor.compute_logit().map_err(|cause| describe_failure(name, cause))?));
    }
    let (first_name, logit) = logits.swap_remove(0);
    let layers = logit.list_layers();
    match logits.iter().find(|(_, other)| other.list_layers() != layers) {
        Some((name, _)) => {
            Err(OnnxError::AmbiguousOutputs { first: first_name.clone(), second: (*name).clone() })
        }
        None => Ok(logit),
    }
}
