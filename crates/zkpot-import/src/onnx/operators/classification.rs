//! Operators that combine the scores of the two classes into probabilities or a label.

use super::layout::gather_elements;
use crate::onnx::data_type::DataType;
use crate::onnx::element::{Comparison, Element};
use crate::onnx::error::{NodeError, unsupported};
use crate::onnx::interpreter::{Node, Outputs};
use crate::onnx::link::Function;
use crate::onnx::tensor::{Tensor, resolve_index};

/// Returns the label and the scores. A tie selects the first class.
pub(super) fn apply_linear_classifier(node: &mut Node) -> Result<Outputs, NodeError> {
    node.ignore_attributes(&["multi_class"]);
    let classes = read_classes(node, "classlabels_ints")?;
    let input = load_row(node)?;
    let weights = read_matrix(node, "coefficients", input.get_element_count())?;
    let scores = input
        .multiply_matrix(&weights.into_transpose())?
        .add_tensor(&node.get_vector("intercepts", 0.0)?)?;
    let class_index = match &scores.list_elements()[..] {
        [score] => score.compare_with(&Element::Number(0.0), f64::gt, scores.data_type)?,
        [first, second] => second.compare_with(first, f64::gt, scores.data_type)?,
        scores => return Err(NodeError::ClassCount { actual: scores.len() }),
    };
    let scores = match node.get_string("post_transform", "NONE") {
        // onnxruntime returns [1 - s, s] for a single score s, and ONNX's reference transforms [-s, s].
        _ if scores.get_element_count() == 1 => Err(unsupported::UNSPECIFIED_SCORES),
        b"NONE" => Ok(scores),
        b"LOGISTIC" => scores.apply_function(Function::Sigmoid),
        b"SOFTMAX" => apply_softmax(&scores, 1),
        _ => Err(unsupported::UNSPECIFIED_SCORES),
    };
    Ok(vec![look_up_label(&classes, class_index), scores])
}

/// Returns the label of a linear-kernel support vector machine. A positive score selects the first
/// class.
pub(super) fn apply_svm_classifier(node: &mut Node) -> Result<Outputs, NodeError> {
    // These affect only other kernels and the scores.
    node.ignore_attributes(&["kernel_params", "post_transform", "prob_a", "prob_b"]);
    let classes = read_classes(node, "classlabels_ints")?;
    if node.get_string("kernel_type", "LINEAR") != b"LINEAR" {
        return Err(unsupported::KERNEL);
    } else if node.get_list("vectors_per_class").len() != 2 {
        return Err(NodeError::Malformed { item: "vectors_per_class attribute" });
    }
    let input = load_row(node)?;
    let vectors = read_matrix(node, "support_vectors", input.get_element_count())?;
    let weights = node.get_vector("coefficients", 0.0)?.multiply_matrix(&vectors)?;
    let score = input.multiply_matrix(&weights)?.add_tensor(&node.get_vector("rho", 0.0)?)?;
    let score = &score.reshape_to(vec![1])?.list_elements()[0];
    let class_index = Element::Number(0.0).compare_with(score, f64::ge, input.data_type)?;
    Ok(vec![look_up_label(&classes, class_index), Err(unsupported::UNSPECIFIED_SCORES)])
}

pub(in crate::onnx) fn apply_softmax(logits: &Tensor, axis: i64) -> Result<Tensor, NodeError> {
    let [first, second] = get_class_scores(logits, axis)?;
    let differences = vec![first.subtract_element(&second)?, second.subtract_element(&first)?];
    Tensor::from_elements(logits.get_shape().into(), differences, logits.data_type)?
        .apply_function(Function::Sigmoid)
}

/// Sums the two classes' `scores`, by which exporters normalize them.
pub(super) fn sum_classes(scores: &Tensor, node: &mut Node) -> Result<Tensor, NodeError> {
    node.ignore_attributes(&["noop_with_empty_axes"]);
    let Some(&[axis]) = node.load_integers(1, "axes")?.as_deref() else {
        return Err(unsupported::SINGLE_SCORE);
    };
    let [first, second] = get_class_scores(scores, axis)?;
    Tensor::from_elements(
        reduce_shape(node, scores),
        vec![first.add_element(&second)?],
        scores.data_type,
    )
}

pub(super) fn normalize_probabilities(node: &mut Node) -> Result<Tensor, NodeError> {
    let scores = node.load_input(0)?.with_type(DataType::Float32);
    let is_nonnegative = |element: &Element| element.compute_range()[0] >= 0.0;
    if node.get_string("norm", "MAX") != b"L1" || !scores.elements.iter().all(is_nonnegative) {
        return Err(unsupported::NONLINEAR);
    }
    let [first, second] = get_class_scores(&scores, -1)?;
    let sum = first.add_element(&second)?;
    scores.map_elements(|score| score.divide_element(&sum))
}

/// Returns the index of the larger of `scores`.
pub(super) fn select_class(scores: &Tensor, node: &mut Node) -> Result<Tensor, NodeError> {
    let [first, second] = get_class_scores(scores, node.get_integer("axis", 0))?;
    let comparison: Comparison =
        if node.get_integer("select_last_index", 0) == 0 { f64::gt } else { f64::ge };
    let index = second.compare_with(&first, comparison, scores.data_type)?;
    Tensor::from_elements(reduce_shape(node, scores), vec![index], DataType::Int64)
}

/// Selects columns, or maps a class index to the class's label.
pub(super) fn extract_features(node: &mut Node) -> Result<Tensor, NodeError> {
    let (mut tensor, positions) = (node.load_input(0)?, node.load_input(1)?);
    if tensor.is_constant() && !positions.is_constant() {
        record_classes(node, tensor.list_elements())?;
    }
    if let [length] = *tensor.get_shape() {
        tensor = tensor.reshape_to(vec![1, length])?;
    }
    gather_elements(&tensor, &positions.reshape_to(vec![positions.get_element_count()])?, -1)
}

pub(super) fn name_probabilities(node: &mut Node) -> Result<Tensor, NodeError> {
    read_classes(node, "classlabels_int64s")?;
    node.load_input(0)
}

fn load_row(node: &mut Node) -> Result<Tensor, NodeError> {
    let input = node.load_input(0)?.with_type(DataType::Float32);
    input.reshape_to(vec![1, input.get_shape().last().copied().unwrap_or(1)])
}

fn read_matrix(
    node: &mut Node,
    name: &'static str,
    column_count: usize,
) -> Result<Tensor, NodeError> {
    let values = node.get_vector(name, 0.0)?;
    values.reshape_to(vec![values.get_element_count() / column_count.max(1), column_count])
}

pub(in crate::onnx) fn look_up_label(
    classes: &Tensor,
    class_index: Element,
) -> Result<Tensor, NodeError> {
    gather_elements(
        classes,
        &Tensor::from_elements(vec![1], vec![class_index], DataType::Int64)?,
        0,
    )
}

pub(in crate::onnx) fn read_classes(
    node: &mut Node,
    integer_attribute_name: &'static str,
) -> Result<Tensor, NodeError> {
    let (integers, strings) =
        (node.get_list(integer_attribute_name), node.get_list("classlabels_strings"));
    let (classes, data_type) =
        if strings.is_empty() { (integers, DataType::Int64) } else { (strings, DataType::String) };
    record_classes(node, classes.clone())?;
    Tensor::from_elements(vec![2], classes, data_type)
}

fn record_classes(node: &mut Node, classes: Vec<Element>) -> Result<(), NodeError> {
    let actual = classes.len();
    let classes: [Element; 2] = classes.try_into().map_err(|_| NodeError::ClassCount { actual })?;
    if *node.interpreter.classes.get_or_insert_with(|| classes.clone()) != classes {
        return Err(NodeError::Malformed { item: "list of classes" });
    }
    Ok(())
}

/// Returns the elements of `scores`, which must be two and lie along `axis`.
fn get_class_scores(scores: &Tensor, axis: i64) -> Result<[Element; 2], NodeError> {
    let shape = scores.get_shape();
    if shape[resolve_index(axis, shape.len())?] == 1 {
        return Err(unsupported::SINGLE_SCORE);
    }
    let actual = scores.get_element_count();
    scores.list_elements().try_into().map_err(|_| NodeError::ClassCount { actual })
}

fn reduce_shape(node: &mut Node, scores: &Tensor) -> Vec<usize> {
    vec![1; scores.get_shape().len() - usize::from(node.get_integer("keepdims", 1) == 0)]
}
