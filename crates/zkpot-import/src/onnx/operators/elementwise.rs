//! Operators that act on each element after broadcasting.

use super::cells::{is_cell_flag, is_integer_category, replace_cells};
use crate::onnx::data_type::DataType;
use crate::onnx::element::{Comparison, Element};
use crate::onnx::error::{NodeError, unsupported};
use crate::onnx::interpreter::Node;
use crate::onnx::link::Function;
use crate::onnx::tensor::Tensor;

/// Combines the inputs from left to right.
pub(super) fn fold_inputs(
    node: &mut Node,
    combine_tensors: fn(&Tensor, &Tensor) -> Result<Tensor, NodeError>,
) -> Result<Tensor, NodeError> {
    let mut result = node.load_input(0)?;
    for index in 1..node.proto.inputs.len() {
        result = combine_tensors(&result, &node.load_input(index)?)?;
        node.interpreter.check_tensor(&result)?;
    }
    Ok(result)
}

/// Evaluates `Cast` or `CastLike`.
pub(super) fn cast_input(node: &mut Node) -> Result<Tensor, NodeError> {
    let tensor = node.load_input(0)?;
    let code = node.get_cast_type_code()?;
    let unsupported_type =
        || NodeError::DataType { name: node.proto.inputs[0].clone(), data_type: code };
    let target_type = DataType::from_repr(code).ok_or_else(unsupported_type)?;
    let is_from_float = tensor.data_type.is_float();
    let variables = &node.interpreter.variables;
    let is_exact = |element: &Element| {
        is_cell_flag(variables, element)
            || target_type == DataType::Int64 && is_integer_category(variables, element)
    };
    if target_type != DataType::String && tensor.elements.iter().all(is_exact) {
        return Ok(tensor.with_type(target_type));
    }
    let tensor = match target_type {
        DataType::Float16 | DataType::Float32 | DataType::Float64 => tensor,
        DataType::String if is_from_float => return Err(unsupported_type()),
        DataType::String => tensor.with_type(target_type).map_elements(|element| {
            Element::map_discrete([element], |[value]| Ok(Element::Text(value.to_label()?.into())))
        })?,
        DataType::Boolean => {
            let zero = Tensor::from_scalar(0.0, tensor.data_type);
            compare_tensors([&tensor.map_elements(take_absolute_value)?, &zero], f64::gt)?
        }
        _ if is_from_float => tensor.apply_function(Function::Truncate)?,
        _ => tensor,
    };
    let is_lossless = target_type.is_float()
        || [tensor.data_type, DataType::Int64].contains(&target_type)
        || tensor.data_type == DataType::Boolean;
    Tensor::zip_tensors([&tensor], target_type, |[element]| {
        (is_lossless || element.is_discrete())
            .then(|| element.clone())
            .ok_or(unsupported::INTEGER_ARITHMETIC)
    })
}

pub(super) fn divide_tensors(dividend: &Tensor, divisor: &Tensor) -> Result<Tensor, NodeError> {
    dividend.combine_with(divisor, |first, second| {
        if dividend.data_type.is_float() || first.is_discrete() && second.is_discrete() {
            first.divide_element(second)
        } else {
            Err(unsupported::INTEGER_ARITHMETIC)
        }
    })
}

pub(super) fn raise_to_power(bases: &Tensor, exponents: &Tensor) -> Result<Tensor, NodeError> {
    let max_variable_count = if bases.data_type.is_float() { 2 } else { 0 };
    if bases.count_variable_elements() > max_variable_count {
        return Err(unsupported::NONLINEAR);
    }
    bases.combine_with(exponents, |base, exponent| {
        base.apply_function(Function::Power(exponent.get_number()?))
    })
}

pub(super) fn take_absolute_value(element: &Element) -> Result<Element, NodeError> {
    match element.compute_range() {
        [(0.0..), _] => Ok(element.clone()),
        [_, ..=0.0] => element.apply_affine_map(-1.0, 0.0),
        _ => Element::map_numbers([element], |[value]| value.abs()),
    }
}

pub(super) fn apply_relu(tensor: &Tensor) -> Result<Tensor, NodeError> {
    take_maximum(tensor, &Tensor::from_scalar(0.0, tensor.data_type))
}

/// One operand must be constant. Several affine elements form a hidden layer, as
/// `bound + relu(element - bound)`.
pub(super) fn take_maximum(first: &Tensor, second: &Tensor) -> Result<Tensor, NodeError> {
    let (tensor, bounds) = if second.is_constant() { (first, second) } else { (second, first) };
    if !bounds.is_constant() {
        Err(unsupported::NONLINEAR)
    } else if tensor.elements.iter().filter_map(Element::as_affine_form).count() > 1 {
        tensor.subtract_tensor(bounds)?.close_layer()?.add_tensor(bounds)
    } else {
        tensor.combine_with(bounds, |element, bound| {
            element.apply_function(Function::Maximum(bound.get_number()?))
        })
    }
}

pub(super) fn take_minimum(first: &Tensor, second: &Tensor) -> Result<Tensor, NodeError> {
    // Negation is exact in float64, whereas it wraps in an unsigned type.
    let negate_tensor =
        |tensor: &Tensor| tensor.clone().with_type(DataType::Float64).scale_by(-1.0);
    let maximum = take_maximum(&negate_tensor(first)?, &negate_tensor(second)?)?;
    Ok(negate_tensor(&maximum)?.with_type(first.data_type))
}

/// The bounds are attributes before opset 11. The extremes of float32 stand for an absent bound.
pub(super) fn clip_input(node: &mut Node) -> Result<Tensor, NodeError> {
    let mut tensor = node.load_input(0)?;
    let mut load_bound = |index, name, default| -> Result<_, NodeError> {
        let attribute = Tensor::from_scalar(node.get_float(name, default), tensor.data_type);
        let bound = node.load_optional_input(index)?.unwrap_or(attribute).reshape_to(Vec::new())?;
        Ok((bound.get_values()?[0] / f64::from(default) < 1.0).then_some(bound))
    };
    let (min, max) = (load_bound(1, "min", f32::MIN)?, load_bound(2, "max", f32::MAX)?);
    if min.is_some() && max.is_some() && tensor.count_variable_elements() > 2 {
        return Err(unsupported::ACTIVATION);
    }
    if let Some(min) = min {
        tensor = take_maximum(&tensor, &min)?;
    }
    if let Some(max) = max {
        tensor = take_minimum(&tensor, &max)?;
    }
    Ok(tensor)
}

pub(super) fn apply_hard_sigmoid(node: &mut Node) -> Result<Tensor, NodeError> {
    let tensor = node.load_input(0)?;
    if tensor.count_variable_elements() > 1 {
        return Err(unsupported::ACTIVATION);
    }
    let (scale, offset) = (node.get_float("alpha", 0.2), node.get_float("beta", 0.5));
    let line = tensor.map_elements(|element| element.apply_affine_map(scale, offset))?;
    take_minimum(&apply_relu(&line)?, &Tensor::from_scalar(1.0, tensor.data_type))
}

/// Applies `comparison` to the inputs at `indexes`.
pub(super) fn compare_inputs(
    node: &mut Node,
    indexes: [usize; 2],
    comparison: Comparison,
) -> Result<Tensor, NodeError> {
    compare_tensors([&node.load_input(indexes[0])?, &node.load_input(indexes[1])?], comparison)
}

pub(super) fn binarize_input(node: &mut Node) -> Result<Tensor, NodeError> {
    let input = node.load_input(0)?;
    let threshold = Tensor::from_scalar(node.get_float("threshold", 0.0), input.data_type);
    Ok(compare_tensors([&input, &threshold], f64::gt)?.with_type(input.data_type))
}

fn compare_tensors(operands: [&Tensor; 2], comparison: Comparison) -> Result<Tensor, NodeError> {
    let mut variable_count = 0;
    Tensor::zip_tensors(operands, DataType::Boolean, |[first, second]| {
        variable_count += usize::from(!first.is_constant() || !second.is_constant());
        if variable_count > 2 {
            return Err(unsupported::NONLINEAR);
        }
        first.compare_with(second, comparison, operands[0].data_type)
    })
}

pub(super) fn test_equality(first: &Tensor, second: &Tensor) -> Result<Tensor, NodeError> {
    Tensor::zip_tensors([first, second], DataType::Boolean, |operands| {
        Element::map_discrete(operands, |[first, second]| Ok((first == second).into()))
    })
}

/// Supports a constant condition, constant branches, or an imputer.
pub(super) fn select_branches(node: &mut Node) -> Result<Tensor, NodeError> {
    let select_branch = |[condition, if_true, if_false]: [&Element; 3]| {
        Ok(if condition.get_number()? != 0.0 { if_true } else { if_false }.clone())
    };
    let inputs = [&node.load_input(0)?, &node.load_input(1)?, &node.load_input(2)?];
    Tensor::zip_tensors(inputs, inputs[1].data_type, |operands| {
        if operands[0].is_constant() {
            select_branch(operands)
        } else if is_cell_flag(&node.interpreter.variables, operands[0]) {
            replace_cells(&mut node.interpreter.variables, operands)
        } else {
            Element::map_discrete(operands, select_branch)
        }
    })
}
