//! Operators that move elements without changing them.

use ndarray::{Axis, Slice, concatenate};

use crate::onnx::data_type::DataType;
use crate::onnx::element::Element;
use crate::onnx::error::NodeError;
use crate::onnx::interpreter::Node;
use crate::onnx::tensor::{Tensor, count_elements, resolve_index};

const MALFORMED_AXES: NodeError = NodeError::Malformed { item: "list of axes" };

pub(super) fn get_shape(node: &mut Node) -> Result<Tensor, NodeError> {
    let shape = node.load_input(0)?.get_shape().to_vec();
    let start = clamp_index(node.get_integer("start", 0), shape.len());
    let end = clamp_index(node.get_integer("end", i64::MAX), shape.len()).max(start);
    let lengths = shape[start..end].iter().map(|&length| Element::Number(length as f64));
    Tensor::from_elements(vec![end - start], lengths.collect(), DataType::Int64)
}

pub(super) fn reshape_tensor(node: &mut Node) -> Result<Tensor, NodeError> {
    let malformed = || NodeError::Malformed { item: "target shape" };
    let tensor = node.load_input(0)?;
    let target = node.load_integers(1, "shape")?.ok_or_else(malformed)?;
    let allows_zero = node.get_integer("allowzero", 0) != 0;
    let resolve_length = |(axis, &length): (usize, &i64)| match length {
        -1 => Some(1),
        0 if !allows_zero => tensor.get_shape().get(axis).copied(),
        _ => usize::try_from(length).ok(),
    };
    let mut shape: Vec<usize> = target
        .iter()
        .enumerate()
        .map(resolve_length)
        .collect::<Option<_>>()
        .ok_or_else(malformed)?;
    // A graph that was traced with a fixed batch has its row count in the target shape.
    if let Some(row_count) = shape.first_mut()
        && Some(*row_count) == node.interpreter.batch_size
        && !tensor.is_constant()
    {
        *row_count = 1;
    }
    if let Some(axis) = target.iter().position(|&length| length == -1) {
        shape[axis] = tensor.get_element_count() / count_elements(&shape, 1)?.max(1);
    }
    tensor.reshape_to(shape)
}

pub(super) fn flatten_tensor(node: &mut Node) -> Result<Tensor, NodeError> {
    let tensor = node.load_input(0)?;
    let (outer, inner) = tensor
        .get_shape()
        .split_at(clamp_index(node.get_integer("axis", 1), tensor.get_shape().len()));
    tensor.reshape_to(vec![outer.iter().product(), inner.iter().product()])
}

pub(super) fn squeeze_axes(node: &mut Node) -> Result<Tensor, NodeError> {
    let tensor = node.load_input(0)?;
    let axes = node
        .load_integers(1, "axes")?
        .filter(|axes| !axes.is_empty())
        .map(|axes| resolve_axes(&axes, tensor.get_shape().len()))
        .transpose()?;
    let is_kept = |&(axis, length): &(usize, usize)| {
        axes.as_ref().map_or(length != 1, |axes| !axes.contains(&axis))
    };
    tensor.reshape_to(
        tensor
            .get_shape()
            .iter()
            .copied()
            .enumerate()
            .filter(is_kept)
            .map(|(_, length)| length)
            .collect(),
    )
}

pub(super) fn unsqueeze_axes(node: &mut Node) -> Result<Tensor, NodeError> {
    let tensor = node.load_input(0)?;
    let axes = node.load_integers(1, "axes")?.ok_or(MALFORMED_AXES)?;
    let mut axes = resolve_axes(&axes, tensor.get_shape().len() + axes.len())?;
    axes.sort_unstable();
    let mut shape = tensor.get_shape().to_vec();
    axes.into_iter().for_each(|axis| shape.insert(axis, 1));
    tensor.reshape_to(shape)
}

pub(super) fn transpose_axes(node: &mut Node) -> Result<Tensor, NodeError> {
    let tensor = node.load_input(0)?;
    let rank = tensor.get_shape().len();
    let permutation = match node.get_attribute("perm") {
        Some(attribute) if attribute.integers.len() != rank => return Err(MALFORMED_AXES),
        Some(attribute) => resolve_axes(&attribute.integers, rank)?,
        None => (0..rank).rev().collect(),
    };
    Ok(Tensor { elements: tensor.elements.permuted_axes(permutation), ..tensor })
}

/// `tensors` must not be empty.
pub(super) fn concatenate_tensors(tensors: &[Tensor], axis: i64) -> Result<Tensor, NodeError> {
    let reference = tensors[0].get_shape();
    let axis = resolve_index(axis, reference.len())?;
    let mut shape = reference.to_vec();
    shape[axis] = 0;
    for other in tensors.iter().map(Tensor::get_shape) {
        let has_same_length = |index: usize| index == axis || other[index] == reference[index];
        if other.len() != reference.len() || !(0..other.len()).all(has_same_length) {
            return Err(NodeError::ShapeMismatch { first: reference.into(), second: other.into() });
        }
        shape[axis] += other[axis];
    }
    count_elements(&shape, tensors.iter().map(Tensor::count_element_terms).fold(1, usize::max))?;
    let views: Vec<_> = tensors.iter().map(|tensor| tensor.elements.view()).collect();
    let elements = concatenate(Axis(axis), &views).expect("the shapes are compatible");
    Ok(Tensor { elements: elements.into(), data_type: tensors[0].data_type })
}

pub(super) fn vectorize_features(node: &mut Node) -> Result<Tensor, NodeError> {
    let inputs = node.load_all_inputs()?;
    let widths = inputs.iter().map(|input| input.get_element_count() as i64);
    // The operator pads or truncates an input whose width differs from the declared one.
    if node
        .get_attribute("inputdimensions")
        .is_some_and(|declared| !widths.eq(declared.integers.iter().copied()))
    {
        return Err(NodeError::Malformed { item: "inputdimensions attribute" });
    }
    let rows = inputs.iter().map(|input| input.reshape_to(vec![1, input.get_element_count()]));
    Ok(concatenate_tensors(&rows.collect::<Result<Vec<_>, _>>()?, 1)?.with_type(DataType::Float32))
}

/// Selects the slices at constant `positions`, or looks a class index up in a constant.
pub(super) fn gather_elements(
    tensor: &Tensor,
    positions: &Tensor,
    axis: i64,
) -> Result<Tensor, NodeError> {
    let axis = resolve_index(axis, tensor.get_shape().len())?;
    let (outer, length, inner) =
        (&tensor.get_shape()[..axis], tensor.get_shape()[axis], &tensor.get_shape()[axis + 1..]);
    let shape = [outer, positions.get_shape(), inner].concat();
    count_elements(&shape, tensor.count_element_terms().max(positions.count_element_terms()))?;
    let (source, inner_count) = (tensor.list_elements(), inner.iter().product());
    let mut elements = Vec::new();
    for outer_index in 0..outer.iter().product() {
        for position in &positions.elements {
            for inner_index in 0..inner_count {
                elements.push(Element::map_discrete([position], |[position]| {
                    let index = resolve_index(position.get_number()? as i64, length)?;
                    Ok(source[(outer_index * length + index) * inner_count + inner_index].clone())
                })?);
            }
        }
    }
    Tensor::from_elements(shape, elements, tensor.data_type)
}

pub(super) fn slice_tensor(node: &mut Node) -> Result<Tensor, NodeError> {
    let tensor = node.load_input(0)?;
    let starts = node.load_integers(1, "starts")?.unwrap_or_default();
    let ends = node.load_integers(2, "ends")?.unwrap_or_default();
    let axes = node.load_integers(3, "axes")?.unwrap_or_else(|| (0..starts.len() as i64).collect());
    let steps = node.load_integers(4, "steps")?.unwrap_or_else(|| vec![1; starts.len()]);
    if [ends.len(), axes.len(), steps.len()] != [starts.len(); 3]
        || steps.iter().any(|&step| step < 1)
    {
        return Err(NodeError::Malformed { item: "list of starts, ends or positive steps" });
    }
    let mut elements = tensor.elements.view();
    for (position, axis) in resolve_axes(&axes, tensor.get_shape().len())?.into_iter().enumerate() {
        let length = tensor.get_shape()[axis];
        let start = clamp_index(starts[position], length);
        let end = clamp_index(ends[position], length).max(start);
        let step = steps[position].min(length as i64 + 1) as isize;
        elements.slice_axis_inplace(Axis(axis), Slice::from(start..end).step_by(step));
    }
    Ok(Tensor { elements: elements.to_shared(), ..tensor })
}

/// Converts a bound that counts from the end if it is negative, and clamps it to `0..=length`.
fn clamp_index(index: i64, length: usize) -> usize {
    let length = length as i64;
    (if index < 0 { index + length } else { index }).clamp(0, length) as usize
}

/// Resolves negative axes and rejects repeated ones.
fn resolve_axes(axes: &[i64], rank: usize) -> Result<Vec<usize>, NodeError> {
    count_elements(&vec![1; rank], 1)?;
    let mut resolved = Vec::new();
    for &axis in axes {
        let axis = resolve_index(axis, rank)?;
        if resolved.contains(&axis) {
            return Err(MALFORMED_AXES);
        }
        resolved.push(axis);
    }
    Ok(resolved)
}
