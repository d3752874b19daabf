//! Constants, preprocessing and fully connected layers.

use super::elementwise::apply_relu;
use crate::onnx::constant::decode_constant;
use crate::onnx::data_type::DataType;
use crate::onnx::error::{NodeError, describe_unsupported, unsupported};
use crate::onnx::interpreter::Node;
use crate::onnx::link::Function;
use crate::onnx::tensor::Tensor;

pub(super) fn create_constant(node: &mut Node) -> Result<Tensor, NodeError> {
    if let Some(proto) = node.get_attribute("value").and_then(|value| value.tensor.as_ref()) {
        return decode_constant(proto, node.interpreter.directory);
    } else if let Some(attribute) = node.get_attribute("value_float") {
        return Ok(Tensor::from_scalar(attribute.float.into(), DataType::Float32));
    } else if let Some(attribute) = node.get_attribute("value_int") {
        return Ok(Tensor::from_scalar(attribute.integer as f64, DataType::Int64));
    }
    let (name, data_type) = [("value_floats", DataType::Float32), ("value_ints", DataType::Int64)]
        .into_iter()
        .find(|(name, _)| node.get_attribute(name).is_some())
        .ok_or(NodeError::Malformed { item: "value attribute" })?;
    let elements = node.get_list(name);
    Tensor::from_elements(vec![elements.len()], elements, data_type)
}

pub(super) fn skip_dropout(node: &mut Node) -> Result<Tensor, NodeError> {
    node.ignore_attributes(&["ratio", "seed"]);
    match node.load_optional_input(2)? {
        Some(training_mode) if training_mode.get_values()? != [0.0] => {
            Err(unsupported::TRAINING_MODE)
        }
        _ => node.load_input(0),
    }
}

/// Records, in each column's original unit, the value that replaces a missing one.
pub(super) fn apply_imputer(node: &mut Node) -> Result<Tensor, NodeError> {
    let input = node.load_input(0)?;
    // skl2onnx writes NaN as the lowest int64 for an integer input.
    let (replaces_missing_values, values) = if input.data_type.is_float() {
        (
            node.get_float("replaced_value_float", 0.0).is_nan(),
            node.get_list("imputed_value_floats"),
        )
    } else {
        let replaced_value = node.get_integer("replaced_value_int64", 0);
        (replaced_value == i64::MIN, node.get_list("imputed_value_int64s"))
    };
    if !replaces_missing_values {
        return Err(unsupported::IMPUTER);
    }
    let values = Tensor::from_elements(vec![values.len()], values, input.data_type)?;
    Tensor::zip_tensors([&input, &values], input.data_type, |[element, value]| {
        match element.as_affine_form() {
            Some(form) if form.may_be_missing => {
                Ok(node.interpreter.variables.impute_form(form, value.get_number()?)?.into())
            }
            None if !element.is_constant() => Err(unsupported::IMPUTER),
            _ => Ok(element.clone()),
        }
    })
}

pub(super) fn apply_scaler(node: &mut Node) -> Result<Tensor, NodeError> {
    let (offsets, scales) = (node.get_vector("offset", 0.0)?, node.get_vector("scale", 1.0)?);
    let input = node.load_input(0)?.with_type(DataType::Float32);
    input.subtract_tensor(&offsets)?.multiply_tensor(&scales)
}

pub(super) fn normalize_batch(node: &mut Node) -> Result<Tensor, NodeError> {
    if node.get_integer("training_mode", 0) != 0 || node.proto.outputs.len() > 1 {
        return Err(unsupported::TRAINING_MODE);
    } else if node.get_integer("spatial", 1) != 1 {
        return Err(NodeError::UnknownAttribute { name: "spatial".into() });
    }
    node.ignore_attributes(&["momentum"]);
    let input = node.load_input(0)?;
    let epsilon = Tensor::from_scalar(node.get_float("epsilon", 1e-5), DataType::Float64);
    // The parameters apply along axis 1.
    let mut load_parameter = |index| {
        let parameter = node.load_input(index)?.with_type(DataType::Float64);
        let mut shape = vec![1; input.get_shape().len().max(2) - 1];
        shape[0] = parameter.get_element_count();
        parameter.reshape_to(shape)
    };
    let inverse_deviations =
        load_parameter(4)?.add_tensor(&epsilon)?.apply_function(Function::Power(-0.5))?;
    let standardized =
        input.subtract_tensor(&load_parameter(3)?)?.multiply_tensor(&inverse_deviations)?;
    standardized.multiply_tensor(&load_parameter(1)?)?.add_tensor(&load_parameter(2)?)
}

pub(super) fn apply_gemm(node: &mut Node) -> Result<Tensor, NodeError> {
    let mut load_operand = |index, attribute_name| {
        let is_transposed = node.get_integer(attribute_name, 0) != 0;
        let operand = node.load_input(index);
        if is_transposed { operand.map(Tensor::into_transpose) } else { operand }
    };
    let product = load_operand(0, "transA")?.multiply_matrix(&load_operand(1, "transB")?)?;
    let biases =
        node.load_optional_input(2)?.unwrap_or(Tensor::from_scalar(0.0, product.data_type));
    product
        .scale_by(node.get_float("alpha", 1.0))?
        .add_tensor(&biases.scale_by(node.get_float("beta", 1.0))?)
}

/// The `Gemm` with an activation that onnxruntime's optimizer writes.
pub(super) fn apply_fused_gemm(node: &mut Node) -> Result<Tensor, NodeError> {
    let sums = apply_gemm(node)?;
    match node.get_string("activation", "") {
        b"Relu" => apply_relu(&sums),
        b"Sigmoid" => sums.apply_function(Function::Sigmoid),
        b"Tanh" => sums.apply_function(Function::Tanh),
        name => Err(describe_unsupported(&String::from_utf8_lossy(name))),
    }
}
