//! Decodes a graph, runs its nodes, and builds the source model from the result.

use std::path::Path;

use ndarray::{Array2, Axis};
use prost::Message;
use zkpot_model::FeatureSchema;
use zkpot_train::{Cell, FloatModel, SourceNetwork};

use super::error::OnnxError;
use super::forest_state::ForestState;
use super::form::{Condition, list_layers};
use super::interpreter::Interpreter;
use super::proto::{GraphProto, ModelProto, OperatorSetProto};
use super::variables::Variables;
use super::{inputs, operators, outputs, proto, trees};
use crate::imported_model::ImportedModel;
use crate::missing_value::MissingValueRecord;
use crate::options::ImportOptions;

const MAX_NODE_COUNT: usize = 2_000;
/// The opsets of ONNX 1.24.
const MAX_OPSET: i64 = 29;
const MAX_ML_OPSET: i64 = 5;

/// Returns the graph and the name of its exporter, or `None` if `bytes` are not an ONNX model.
pub(crate) fn decode_graph(bytes: &[u8]) -> Result<Option<(GraphProto, String)>, OnnxError> {
    proto::check_field_count(bytes)?;
    let Ok(ModelProto { producer_name, graph: Some(graph), operator_sets }) =
        ModelProto::decode(bytes)
    else {
        return Ok(None);
    };
    for OperatorSetProto { domain, version: actual } in operator_sets {
        // A later opset may change an operator's meaning. The nodes of other domains are refused.
        let max = match domain.as_str() {
            "" | "ai.onnx" => MAX_OPSET,
            "ai.onnx.ml" => MAX_ML_OPSET,
            _ => continue,
        };
        if actual > max {
            return Err(OnnxError::OperatorSet { domain, actual, max });
        }
    }
    Ok(Some((graph, producer_name)))
}

/// `directory` is the canonical path of the model's directory, if the model is a file.
pub(crate) fn import_graph(
    graph: &GraphProto,
    producer_name: &str,
    directory: Option<&Path>,
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<ImportedModel, OnnxError> {
    let node_count = graph.nodes.len() + graph.inputs.len() + graph.outputs.len();
    if node_count > MAX_NODE_COUNT {
        return Err(OnnxError::NodeCount { actual: node_count, max: MAX_NODE_COUNT });
    }
    let mut interpreter = Interpreter::new(graph, directory, schema, options);
    interpreter.forest = ForestState::new(graph, schema, options);
    let is_column_order_assumed = inputs::bind_inputs(&mut interpreter, graph, schema, options)?;
    let is_class_order_assumed = options.positive_label.is_none();
    for node in &graph.nodes {
        interpreter.run_node(node, operators::evaluate_operator)?;
    }
    if let Some(state) = &interpreter.forest {
        let stated_categories = options.index_categories(schema);
        let column_indexes = 0..schema.get_feature_count();
        let missing_value_record = infer_missing_value_record(graph, producer_name);
        return Ok(ImportedModel {
            // Any other record is that of XGBoost or LightGBM.
            may_round_inputs: producer_name == "skl2onnx"
                && missing_value_record == MissingValueRecord::Complete,
            is_column_order_assumed,
            is_class_order_assumed,
            missing_value_record,
            unstated_column_indexes: column_indexes
                .filter(|index| !stated_categories.contains_key(index))
                .collect(),
            ..ImportedModel::new(
                state.builder.binder.list_bindings(),
                trees::build_forest(interpreter, graph, options)?,
            )
        });
    }
    let condition = outputs::find_positive_condition(&mut interpreter, graph, options)?;
    let categories = interpreter.variables.binder.list_bindings();
    let network = build_network(condition, interpreter.variables)?;
    Ok(ImportedModel {
        is_column_order_assumed,
        is_class_order_assumed,
        ..ImportedModel::new(categories, network)
    })
}

/// Only XGBoost, whose thresholds are all strict, and LightGBM can read a number as missing.
/// skl2onnx converts only an `XGBClassifier`, and refuses one with such a number. onnxmltools also
/// converts a `Booster`, which has lost it.
fn infer_missing_value_record(graph: &GraphProto, producer_name: &str) -> MissingValueRecord {
    let is_xgboost = graph.nodes.iter().any(|node| {
        let has_mode = |mode: &[u8]| {
            node.attributes.iter().flat_map(|attribute| &attribute.strings).any(|text| text == mode)
        };
        has_mode(b"BRANCH_LT") && !has_mode(b"BRANCH_LEQ")
    });
    if is_xgboost && producer_name != "skl2onnx" {
        MissingValueRecord::Omitted
    } else if is_xgboost || graph.nodes.iter().any(|node| node.name.to_lowercase().contains("gbm"))
    {
        MissingValueRecord::Doubtful
    } else {
        MissingValueRecord::Complete
    }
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
