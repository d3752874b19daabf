//! The scores and labels of the three tree ensemble operators.

use super::nodes::{NodeTable, read_values};
use crate::onnx::data_type::DataType;
use crate::onnx::element::Element;
use crate::onnx::error::{NodeError, unsupported};
use crate::onnx::forest_state::TARGET_COUNT;
use crate::onnx::form::AffineForm;
use crate::onnx::interpreter::{Node, Outputs, get_state};
use crate::onnx::link::Function;
use crate::onnx::operators::classification::{apply_softmax, look_up_label, read_classes};
use crate::onnx::tensor::Tensor;

/// A share of votes is rounded to this many steps, so that a tie stays one although every vote was
/// rounded to float32, and will be rounded to an integer.
const SHARE_STEP_COUNT: f64 = 20_000.0;
/// The names of the transforms and aggregations, in the order of their numbers in opset 5.
const TRANSFORMS: [&str; 3] = ["NONE", "SOFTMAX", "LOGISTIC"];
const AGGREGATIONS: [&str; 2] = ["AVERAGE", "SUM"];

/// The sum of one target's weights and base value.
struct Sum {
    element: Element,
    /// A lower and an upper bound.
    range: [f64; 2],
}

impl Sum {
    fn is_share(&self) -> bool {
        self.range[0] >= 0.0 && (self.range[1] * SHARE_STEP_COUNT).round() <= SHARE_STEP_COUNT
    }

    fn is_complement(&self, other: &Self) -> bool {
        let errors = [self.range[0] + other.range[1] - 1.0, self.range[1] + other.range[0] - 1.0];
        self.is_share()
            && other.is_share()
            && errors.iter().all(|error| error.abs() * SHARE_STEP_COUNT < 1.0)
    }

    /// Returns the complement of this share of votes and the share, whose range marks them as
    /// probabilities.
    fn to_probabilities(&self) -> Result<Vec<Element>, NodeError> {
        let share = self.element.apply_function(Function::Maximum(0.0))?;
        let complement =
            share.apply_affine_map(-1.0, 1.0)?.apply_function(Function::Maximum(0.0))?;
        let steps =
            complement.apply_affine_map(SHARE_STEP_COUNT, 0.0)?.apply_function(Function::Round)?;
        let step = SHARE_STEP_COUNT.recip();
        Ok(vec![steps.apply_affine_map(step, 0.0)?, steps.apply_affine_map(-step, 1.0)?])
    }
}

pub(super) fn apply_ensemble(node: &mut Node) -> Result<Outputs, NodeError> {
    if node.proto.operator == "TreeEnsembleClassifier" {
        return apply_classifier(node);
    }
    let target_count = match node.get_integer("n_targets", 1) {
        count @ (1 | 2) => count as usize,
        count => return Err(NodeError::ClassCount { actual: count as usize }),
    };
    let (table, aggregation, transform) = if node.proto.operator == "TreeEnsemble" {
        let get_name = |names: &[&'static str], number: i64| {
            names.get(number as usize).map_or(&b""[..], |name| name.as_bytes())
        };
        let aggregation = get_name(&AGGREGATIONS, node.get_integer("aggregate_function", 1));
        let transform = get_name(&TRANSFORMS, node.get_integer("post_transform", 0));
        (NodeTable::read_branch_lists(node)?, aggregation, transform)
    } else {
        let names = [
            "target_treeids",
            "target_nodeids",
            "target_ids",
            "target_weights",
            "target_weights_as_tensor",
        ];
        (
            NodeTable::read_node_lists(node, names)?,
            node.get_string("aggregate_function", "SUM"),
            node.get_string("post_transform", "NONE"),
        )
    };
    if !AGGREGATIONS.iter().any(|name| name.as_bytes() == aggregation) {
        return Err(unsupported::TREE_AGGREGATION);
    }
    let base_values = read_base_values(node)?;
    let [first, second] = add_sums(node, &table, aggregation == b"AVERAGE", base_values)?;
    // Several ensembles are summed, which only affine elements can be.
    let may_be_votes = transform == b"NONE" && get_state(node).ensemble_node_count == 1;
    let scores = match target_count {
        1 if may_be_votes && first.is_share() => first.to_probabilities()?.split_off(1),
        1 => vec![first.element],
        _ if may_be_votes && second.is_complement(&first) => second.to_probabilities()?,
        _ => vec![first.element, second.element],
    };
    Ok(vec![transform_scores(scores, transform)])
}

/// A tie selects the first class.
fn apply_classifier(node: &mut Node) -> Result<Outputs, NodeError> {
    let classes = read_classes(node, "classlabels_int64s")?;
    let names =
        ["class_treeids", "class_nodeids", "class_ids", "class_weights", "class_weights_as_tensor"];
    let table = NodeTable::read_node_lists(node, names)?;
    let transform = node.get_string("post_transform", "NONE");
    let base_values = read_base_values(node)?;
    if table.has_target != [true, true] && base_values[1] != 0.0 {
        return Err(unsupported::TREE_BASE_VALUES);
    }
    let [first, second] = add_sums(node, &table, false, base_values)?;
    let scores = match table.has_target {
        [true, true] if transform == b"NONE" && second.is_complement(&first) => {
            second.to_probabilities()?
        }
        [true, true] => vec![first.element, second.element],
        // The weights of a single class score the second, whichever class they are listed under.
        _ => {
            let element = first.element.add_element(&second.element)?;
            let sum =
                Sum { element, range: [0, 1].map(|end| first.range[end] + second.range[end]) };
            match transform {
                b"NONE" if sum.range[0] >= 0.0 => sum.to_probabilities()?,
                _ => vec![sum.element.apply_affine_map(-1.0, 0.0)?, sum.element],
            }
        }
    };
    let class_index = scores[1].compare_with(&scores[0], f64::gt, DataType::Float32)?;
    Ok(vec![look_up_label(&classes, class_index), transform_scores(scores, transform)])
}

fn read_base_values(node: &mut Node) -> Result<[f64; TARGET_COUNT], NodeError> {
    match read_values(node, "base_values", "base_values_as_tensor")?[..] {
        [] => Ok([0.0; TARGET_COUNT]),
        [value] => Ok([value, 0.0]),
        [first, second] => Ok([first, second]),
        ref values => Err(NodeError::ClassCount { actual: values.len() }),
    }
}

/// Adds the trees of `table` to the forest, and returns each target's sum.
fn add_sums(
    node: &mut Node,
    table: &NodeTable,
    is_averaged: bool,
    base_values: [f64; TARGET_COUNT],
) -> Result<[Sum; TARGET_COUNT], NodeError> {
    let input = node.load_input(0)?;
    if input.data_type == DataType::String {
        return Err(NodeError::DataType {
            name: node.proto.inputs[0].clone(),
            data_type: input.data_type as i32,
        });
    }
    let state = get_state(node);
    let ensemble_index = state.ensembles.len();
    // A failed node keeps its index, because the builder knows its inputs by it.
    state.ensembles.push(Vec::new());
    let trees = table.build_trees(&mut state.builder, &input.list_elements(), ensemble_index)?;
    let scale = if is_averaged { (trees.len().max(1) as f64).recip() } else { 1.0 };
    let sums = [0, 1].map(|target| {
        let range = [f64::min, f64::max].map(|select| {
            let extremes = trees.iter().flat_map(|tree| {
                tree.iter_leaf_values().map(|weights| weights[target]).reduce(select)
            });
            scale * extremes.sum::<f64>() + base_values[target]
        });
        let form =
            AffineForm::from_variable(&state.hidden_layers, TARGET_COUNT * ensemble_index + target);
        Sum { element: form.apply_affine_map(scale, base_values[target]).into(), range }
    });
    state.ensembles[ensemble_index] = trees;
    Ok(sums)
}

fn transform_scores(scores: Vec<Element>, transform: &[u8]) -> Result<Tensor, NodeError> {
    let scores = Tensor::from_elements(vec![1, scores.len()], scores, DataType::Float32)?;
    match transform {
        b"NONE" => Ok(scores),
        b"LOGISTIC" => scores.apply_function(Function::Sigmoid),
        b"SOFTMAX" => apply_softmax(&scores, 1),
        _ => Err(unsupported::UNSPECIFIED_SCORES),
    }
}
