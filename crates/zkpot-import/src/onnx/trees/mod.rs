//! Imports graphs that have a tree ensemble.
//!
//! Before the ensemble, each element is an [`Element::Feature`]: a function of one column. The
//! ensemble's sums are then the variables of affine forms, so the operators after it and the
//! decision rule are read as those of a network are.

mod ensemble;
mod nodes;
mod preprocessing;

use std::rc::Rc;

use zkpot_train::{ForestInput, Operation, SourceForest, Threshold};

use super::error::unsupported;
use crate::onnx::data_type::DataType;
use crate::onnx::element::Element;
use crate::onnx::error::{NodeError, OnnxError};
use crate::onnx::forest_state::{ForestState, TARGET_COUNT, is_ensemble};
use crate::onnx::interpreter::{Interpreter, Node, Outputs};
use crate::onnx::outputs::find_positive_condition;
use crate::onnx::proto::GraphProto;
use crate::options::ImportOptions;

/// Returns the element that an input of `data_type` makes of a column. With `categories`, a numeric
/// input takes their codes.
pub(super) fn read_column(
    state: &mut ForestState,
    column_index: usize,
    data_type: DataType,
    categories: Option<&Vec<String>>,
) -> Result<Element, NodeError> {
    let operations = match (data_type.to_input_type(), categories) {
        (Some(_), Some(categories)) => state.builder.encode_categories(column_index, categories)?,
        (Some(input_type), None) => vec![Operation::ReadNumber, Operation::Convert(input_type)],
        (None, _) => vec![Operation::ReadCategory],
    };
    Ok(Element::Feature(Rc::new(ForestInput::new(column_index, operations))))
}

/// Returns the outputs of a tree ensemble or of its preprocessing, and `None` for any other node.
pub(super) fn evaluate_operator(node: &mut Node) -> Option<Result<Outputs, NodeError>> {
    node.interpreter.forest.as_ref()?;
    if is_ensemble(node.proto) {
        return Some(ensemble::apply_ensemble(node));
    }
    Some(preprocessing::evaluate_operator(node)?.map(|output| vec![Ok(output)]))
}

/// Returns the forest that decides as the outputs of `graph` do, after its nodes have run.
pub(super) fn build_forest(
    mut interpreter: Interpreter,
    graph: &GraphProto,
    options: &ImportOptions,
) -> Result<SourceForest, OnnxError> {
    let describe_failure = |cause| OnnxError::Tensor { name: graph.outputs[0].name.clone(), cause };
    // A share of votes often equals the threshold, and the graph holds it as float32.
    let threshold = options.threshold.map(Threshold::round_to_float32);
    let ensemble_count = interpreter.forest.as_ref().map_or(0, |state| state.ensembles.len());
    let condition = find_positive_condition(
        &mut interpreter,
        graph,
        &ImportOptions { threshold, ..options.clone() },
    )
    .map_err(|error| match error {
        OnnxError::Node { name, operator, cause: NodeError::Unsupported { .. } }
            if ensemble_count > 1 =>
        {
            OnnxError::Node { name, operator, cause: unsupported::SEVERAL_ENSEMBLES }
        }
        other => other,
    })?;
    let is_bare_sum = |name: &str, interpreter: &mut Interpreter| {
        interpreter.load_tensor(name).is_ok_and(|tensor| matches!(&tensor.list_elements()[..], [element] if element.as_affine_form().is_some()))
    };
    if threshold.is_none()
        && graph.outputs.iter().all(|output| is_bare_sum(&output.name, &mut interpreter))
    {
        return Err(describe_failure(unsupported::TREE_REGRESSOR));
    }
    let state = interpreter.forest.expect("the graph has a tree ensemble");
    let form = &condition.form;
    if !Rc::ptr_eq(&form.hidden_layers, &state.hidden_layers) {
        return Err(describe_failure(unsupported::STACKED_TREES));
    }
    let trees = state.ensembles.into_iter().enumerate().flat_map(|(index, trees)| {
        let [first, second] = [0, 1].map(|target| form.get_weight(TARGET_COUNT * index + target));
        trees
            .into_iter()
            .map(move |tree| tree.map_leaves(|weights| first * weights[0] + second * weights[1]))
    });
    let trees = trees.filter(|tree| tree.iter_leaf_values().any(|value| value != 0.0)).collect();
    let forest = state.builder.build_forest(trees, condition.boundary - form.bias);
    forest.map_err(|cause| describe_failure(cause.into()))
}
