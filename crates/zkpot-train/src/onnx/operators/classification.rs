//! Operators that turn a logit into probabilities or a label.

use super::layout::{concatenate_tensors, gather_elements};
use super::resolve_index;
use crate::onnx::error::{NodeError, unsupported};
use crate::onnx::interpreter::{Node, decode_strings};
use crate::onnx::tensor::{Link, Tensor, broadcast_pair};

/// Returns the label and the scores.
pub(super) fn apply_linear_classifier(node: &mut Node) -> Result<Vec<Tensor>, NodeError> {
    record_class_attributes(node, "classlabels_ints")?;
    let input = node.load_input(0)?;
    let feature_count = input.get_element_count();
    let coefficients = Tensor::from_vector(node.get_floats("coefficients", 0.0))?;
    let score_count = coefficients.get_element_count() / feature_count.max(1);
    let weights = coefficients.reshape_to(vec![score_count, feature_count])?;
    let mut scores = input
        .reshape_to(vec![1, feature_count])?
        .multiply_matrix(&weights.select_elements(&weights.create_indexes().t())?)?
        .add_tensor(&Tensor::from_vector(node.get_floats("intercepts", 0.0))?)?;
    let label = scores.compute_logit()?.reshape_to(vec![1])?.with_link(Link::Step);
    if scores.get_element_count() == 1 {
        scores = concatenate_tensors(&[scores.scale_terms(-1.0), scores], 1)?;
    }
    let scores = match node.get_attribute("post_transform").map(|attribute| &attribute.string[..]) {
        None | Some(b"NONE") => scores,
        Some(b"LOGISTIC") => apply_sigmoid(scores)?,
        Some(b"SOFTMAX") => apply_softmax(&scores, 1)?,
        Some(_) => return Err(unsupported::ACTIVATION),
    };
    Ok(vec![label, scores])
}

pub(super) fn apply_sigmoid(logits: Tensor) -> Result<Tensor, NodeError> {
    logits.check_affine()?;
    Ok(logits.with_link(Link::Sigmoid))
}

pub(super) fn apply_softmax(logits: &Tensor, axis: i64) -> Result<Tensor, NodeError> {
    logits.check_affine()?;
    resolve_class_axis(logits, axis)?;
    let logit = logits.compute_logit()?.reshape_to(vec![1])?;
    apply_sigmoid(
        concatenate_tensors(&[logit.scale_terms(-1.0), logit], 0)?
            .reshape_to(logits.shape.clone())?,
    )
}

pub(super) fn apply_logarithm(tensor: Tensor) -> Result<Tensor, NodeError> {
    if tensor.link == Link::Sigmoid {
        Ok(tensor.with_link(Link::LogSigmoid))
    } else {
        tensor.map_constant(f64::ln)
    }
}

pub(super) fn apply_absolute_value(tensor: Tensor) -> Result<Tensor, NodeError> {
    if tensor.link == Link::Sigmoid { Ok(tensor) } else { tensor.map_constant(f64::abs) }
}

pub(super) fn round_probability(tensor: Tensor) -> Result<Tensor, NodeError> {
    if tensor.link == Link::Sigmoid {
        Ok(tensor.with_link(Link::Step))
    } else {
        tensor.map_constant(f64::round_ties_even)
    }
}

/// Supports the sum of both classes' probabilities, by which exporters normalize them.
pub(super) fn sum_probabilities(node: &mut Node) -> Result<Tensor, NodeError> {
    let probabilities = node.load_input(0)?;
    match node.load_integers(1, "axes")?.as_deref() {
        Some(&[axis]) if is_distribution(&probabilities) => {
            Tensor::from_scalar(1.0).reshape_to(reduce_shape(node, &probabilities, axis)?)
        }
        _ => Err(unsupported::OPERATOR),
    }
}

pub(super) fn normalize_probabilities(node: &mut Node) -> Result<Tensor, NodeError> {
    let probabilities = node.load_input(0)?;
    let is_sum_norm = node.get_attribute("norm").is_some_and(|norm| norm.string == b"L1");
    if is_sum_norm && is_distribution(&probabilities) {
        Ok(probabilities)
    } else {
        Err(unsupported::NONLINEAR)
    }
}

pub(super) fn select_class(node: &mut Node) -> Result<Tensor, NodeError> {
    let scores = node.load_input(0)?;
    let shape = reduce_shape(node, &scores, node.get_integer("axis", 0))?;
    Ok(scores.compute_logit()?.reshape_to(shape)?.with_link(Link::Step))
}

/// Returns the class index `greater >= lesser`, where one side may be a probability if the other is
/// constant.
pub(super) fn compare_tensors(greater: &Tensor, lesser: &Tensor) -> Result<Tensor, NodeError> {
    let (greater, lesser) = broadcast_pair(greater, lesser)?;
    let to_logit = |tensor: &Tensor| match tensor.link {
        Link::Sigmoid => Ok(tensor.clone().with_link(Link::Identity)),
        _ => tensor.map_constant(|probability| (probability / (1.0 - probability)).ln()),
    };
    let difference = if greater.link == Link::Sigmoid || lesser.link == Link::Sigmoid {
        to_logit(&greater)?.subtract_tensor(&to_logit(&lesser)?)?
    } else {
        greater.subtract_tensor(&lesser)?
    };
    Ok(difference.with_link(Link::Step))
}

/// Selects columns, or maps a class index to the class's name.
pub(super) fn extract_features(node: &mut Node) -> Result<Tensor, NodeError> {
    let positions = node.load_input(1)?;
    if positions.link == Link::Step {
        let classes = node.load_labels(0)?;
        record_classes(node, classes)?;
        return Ok(positions);
    }
    gather_elements(
        &node.load_input(0)?,
        &positions.reshape_to(vec![positions.get_element_count()])?,
        -1,
    )
}

pub(super) fn name_probabilities(node: &mut Node) -> Result<Tensor, NodeError> {
    record_class_attributes(node, "classlabels_int64s")?;
    node.load_input(0)
}

fn record_class_attributes(node: &mut Node, integer_attribute_name: &str) -> Result<(), NodeError> {
    let integers = node
        .get_attribute(integer_attribute_name)
        .into_iter()
        .flat_map(|attribute| &attribute.integers);
    let strings = node
        .get_attribute("classlabels_strings")
        .into_iter()
        .flat_map(|attribute| decode_strings(&attribute.strings));
    record_classes(node, integers.map(i64::to_string).chain(strings).collect())
}

fn record_classes(node: &mut Node, classes: Vec<String>) -> Result<(), NodeError> {
    let actual = classes.len();
    let classes: [String; 2] = classes.try_into().map_err(|_| NodeError::ClassCount { actual })?;
    if *node.interpreter.classes.get_or_insert_with(|| classes.clone()) != classes {
        return Err(NodeError::Malformed { item: "list of classes" });
    }
    Ok(())
}

/// Returns whether `tensor` is `[1 - p, p]`.
fn is_distribution(tensor: &Tensor) -> bool {
    tensor.link == Link::Sigmoid
        && tensor.get_element_count() == 2
        && tensor.terms.row(0) == -&tensor.terms.row(1)
}

/// Checks that `scores` has two elements, which lie along `axis`.
fn resolve_class_axis(scores: &Tensor, axis: i64) -> Result<usize, NodeError> {
    let axis = resolve_index(axis, scores.shape.len())?;
    match (scores.shape[axis], scores.get_element_count()) {
        (2, 2) => Ok(axis),
        (1, _) => Err(unsupported::SINGLE_SCORE),
        (_, actual) => Err(NodeError::ClassCount { actual }),
    }
}

fn reduce_shape(node: &Node, scores: &Tensor, axis: i64) -> Result<Vec<usize>, NodeError> {
    resolve_class_axis(scores, axis)?;
    Ok(vec![1; scores.shape.len() - usize::from(node.get_integer("keepdims", 1) == 0)])
}
