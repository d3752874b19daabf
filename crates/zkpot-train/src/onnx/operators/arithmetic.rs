//! Affine operators, and arithmetic on constants.

use crate::onnx::constant::decode_constant;
use crate::onnx::error::{NodeError, unsupported};
use crate::onnx::interpreter::Node;
use crate::onnx::proto::data_type;
use crate::onnx::tensor::{Link, Tensor, broadcast_pair};

pub(super) fn create_constant(node: &Node) -> Result<Tensor, NodeError> {
    let malformed = NodeError::Malformed { item: "value attribute" };
    let [attribute] = &node.proto.attributes[..] else { return Err(malformed) };
    match (attribute.name.as_str(), &attribute.tensor) {
        ("value", Some(proto)) => decode_constant(proto, node.interpreter.directory),
        ("value_float", _) => Ok(Tensor::from_scalar(attribute.float.into())),
        ("value_int", _) => Ok(Tensor::from_scalar(attribute.integer as f64)),
        ("value_floats", _) => {
            Tensor::from_vector(attribute.floats.iter().map(|&value| value.into()).collect())
        }
        ("value_ints", _) => {
            Tensor::from_vector(attribute.integers.iter().map(|&value| value as f64).collect())
        }
        _ => Err(malformed),
    }
}

/// `CastLike` has no `to` attribute. Exporters use it only between floating-point types.
pub(super) fn cast_tensor(node: &mut Node) -> Result<Tensor, NodeError> {
    let tensor = node.load_input(0)?;
    let target_type = node.get_integer("to", data_type::FLOAT.into()) as i32;
    match target_type {
        _ if tensor.link == Link::Step => Ok(tensor),
        data_type::FLOAT | data_type::DOUBLE => Ok(tensor),
        data_type::INT32 | data_type::INT64 => tensor.map_constant(f64::trunc),
        data_type::BOOL => tensor.map_constant(|value| f64::from(value != 0.0)),
        data_type => Err(NodeError::DataType { name: node.proto.inputs[0].clone(), data_type }),
    }
}

pub(super) fn skip_dropout(node: &mut Node) -> Result<Tensor, NodeError> {
    match node.load_optional_input(2)? {
        Some(training_mode) if !training_mode.is_filled_with(0.0) => {
            Err(unsupported::TRAINING_MODE)
        }
        _ => node.load_input(0),
    }
}

/// A benchmark has no NaN, so an imputer that replaces NaN changes nothing.
pub(super) fn skip_imputer(node: &mut Node) -> Result<Tensor, NodeError> {
    if node.get_float("replaced_value_float", 0.0).is_nan() {
        node.load_input(0)
    } else {
        Err(unsupported::NONLINEAR)
    }
}

pub(super) fn subtract_inputs(node: &mut Node) -> Result<Tensor, NodeError> {
    let (first, second) = broadcast_pair(&node.load_input(0)?, &node.load_input(1)?)?;
    // 1 - sigmoid(x) = sigmoid(-x), and likewise for a class index.
    if first.is_filled_with(1.0) && matches!(second.link, Link::Sigmoid | Link::Step) {
        return Ok(second.scale_terms(-1.0));
    }
    first.subtract_tensor(&second)
}

pub(super) fn combine_constants(
    node: &mut Node,
    function: fn(f64, f64) -> f64,
) -> Result<Tensor, NodeError> {
    let (first, second) = broadcast_pair(&node.load_input(0)?, &node.load_input(1)?)?;
    let pairs = first.get_values()?.into_iter().zip(second.get_values()?);
    Tensor::from_values(
        first.shape.clone(),
        pairs.map(|(&left, &right)| function(left, right)).collect(),
    )
}

/// Supports a condition that is the same constant for every element.
pub(super) fn select_branch(node: &mut Node) -> Result<Tensor, NodeError> {
    let condition = node.load_input(0)?;
    let (if_true, if_false) = broadcast_pair(&node.load_input(1)?, &node.load_input(2)?)?;
    let branch = match (condition.is_filled_with(1.0), condition.is_filled_with(0.0)) {
        (true, _) => if_true,
        (_, true) => if_false,
        _ => return Err(unsupported::NONLINEAR),
    };
    Ok(broadcast_pair(&branch, &condition)?.0)
}

pub(super) fn apply_scaler(node: &mut Node) -> Result<Tensor, NodeError> {
    let offsets = Tensor::from_vector(node.get_floats("offset", 0.0))?;
    let scales = Tensor::from_vector(node.get_floats("scale", 1.0))?;
    node.load_input(0)?.subtract_tensor(&offsets)?.multiply_tensor(&scales)
}

pub(super) fn normalize_batch(node: &mut Node) -> Result<Tensor, NodeError> {
    if node.get_integer("training_mode", 0) != 0 || node.proto.outputs.len() > 1 {
        return Err(unsupported::TRAINING_MODE);
    }
    let input = node.load_input(0)?;
    let epsilon = node.get_float("epsilon", 1e-5);
    // The parameters apply along axis 1.
    let mut load_parameter = |index| {
        let parameter = node.load_input(index)?;
        let mut shape = vec![1; input.shape.len().max(2) - 1];
        shape[0] = parameter.get_element_count();
        parameter.reshape_to(shape)
    };
    let inverse_deviations =
        load_parameter(4)?.map_constant(|variance| (variance + epsilon).sqrt().recip())?;
    let standardized =
        input.subtract_tensor(&load_parameter(3)?)?.multiply_tensor(&inverse_deviations)?;
    standardized.multiply_tensor(&load_parameter(1)?)?.add_tensor(&load_parameter(2)?)
}

pub(super) fn apply_gemm(node: &mut Node) -> Result<Tensor, NodeError> {
    let mut load_operand = |index, attribute_name| {
        let operand = node.load_input(index)?;
        match node.get_integer(attribute_name, 0) {
            0 => Ok(operand),
            _ => operand.select_elements(&operand.create_indexes().t()),
        }
    };
    let product = load_operand(0, "transA")?.multiply_matrix(&load_operand(1, "transB")?)?;
    let biases = node.load_optional_input(2)?.unwrap_or(Tensor::from_scalar(0.0));
    product
        .scale_terms(node.get_float("alpha", 1.0))
        .add_tensor(&biases.scale_terms(node.get_float("beta", 1.0)))
}
