//! Symbolic tensors: the value of a graph edge for a batch of one row.

use std::rc::Rc;

use ndarray::{ArcArray, Array2, Axis, IxDyn};
use zkpot_model::Architecture;

use super::data_type::DataType;
use super::element::Element;
use super::error::{NodeError, unsupported};
use super::form::{AffineForm, count_variables, list_layers, multiply_forms};
use super::link::Function;

/// The most coefficients in one tensor.
const MAX_TERM_COUNT: usize = 1 << 20;
const MAX_RANK: usize = 8;

#[derive(Clone)]
pub(super) struct Tensor {
    pub elements: ArcArray<Element, IxDyn>,
    pub data_type: DataType,
}

/// Returns the element count of `shape`, if a tensor with `term_count` terms per element fits.
pub(super) fn count_elements(shape: &[usize], term_count: usize) -> Result<usize, NodeError> {
    // An empty tensor's other dimensions are bounded too, because operators iterate over them.
    let size = shape.iter().fold(term_count, |size, &length| size.saturating_mul(length.max(1)));
    if size > MAX_TERM_COUNT || shape.len() > MAX_RANK {
        return Err(NodeError::TooLarge { max: MAX_TERM_COUNT });
    }
    Ok(shape.iter().product())
}

impl Tensor {
    /// Takes `elements` in row-major order, and converts their constants to `data_type`.
    pub fn from_elements(
        shape: Vec<usize>,
        mut elements: Vec<Element>,
        data_type: DataType,
    ) -> Result<Self, NodeError> {
        count_elements(&shape, 1)?;
        if data_type != DataType::String {
            for element in elements.iter_mut().filter(|element| element.is_discrete()) {
                *element =
                    Element::map_numbers([element], |[value]| data_type.convert_value(value))?;
            }
        }
        let elements = ArcArray::from_shape_vec(shape, elements)
            .map_err(|_| NodeError::Malformed { item: "data of a constant" })?;
        Ok(Self { elements, data_type })
    }

    pub fn from_scalar(value: f64, data_type: DataType) -> Self {
        Self { elements: ArcArray::from_elem(Vec::new(), Element::Number(value)), data_type }
    }

    pub fn with_type(self, data_type: DataType) -> Self {
        Self { data_type, ..self }
    }

    pub fn get_shape(&self) -> &[usize] {
        self.elements.shape()
    }

    pub fn get_element_count(&self) -> usize {
        self.elements.len()
    }

    /// Returns the elements in row-major order.
    pub fn list_elements(&self) -> Vec<Element> {
        self.elements.iter().cloned().collect()
    }

    /// Returns the number of coefficients in the largest element.
    pub fn count_element_terms(&self) -> usize {
        self.elements.iter().map(Element::count_terms).fold(1, usize::max)
    }

    pub fn is_constant(&self) -> bool {
        self.count_variable_elements() == 0
    }

    /// Returns the number of elements that depend on the features.
    pub fn count_variable_elements(&self) -> usize {
        self.elements.iter().filter(|element| !element.is_constant()).count()
    }

    pub fn reshape_to(&self, shape: Vec<usize>) -> Result<Self, NodeError> {
        if count_elements(&shape, 1)? != self.get_element_count() {
            return Err(NodeError::ShapeMismatch { first: self.get_shape().into(), second: shape });
        }
        Self::from_elements(shape, self.list_elements(), self.data_type)
    }

    pub fn into_transpose(self) -> Self {
        Self { elements: self.elements.reversed_axes(), ..self }
    }

    /// Applies `function` element by element after broadcasting `tensors` as NumPy does.
    pub fn zip_tensors<const COUNT: usize>(
        tensors: [&Self; COUNT],
        data_type: DataType,
        mut function: impl FnMut([&Element; COUNT]) -> Result<Element, NodeError>,
    ) -> Result<Self, NodeError> {
        let mut shape =
            vec![1; tensors.iter().map(|tensor| tensor.elements.ndim()).fold(0, usize::max)];
        for tensor in tensors {
            let pairs = shape.iter_mut().rev().zip(tensor.get_shape().iter().rev());
            pairs.filter(|(length, _)| **length == 1).for_each(|(length, other)| *length = *other);
        }
        let term_count = tensors.map(Self::count_element_terms).into_iter().fold(1, usize::max);
        let element_count = count_elements(&shape, term_count)?;
        let mut operands = Vec::new();
        for tensor in tensors {
            let view = tensor.elements.broadcast(shape.clone()).ok_or_else(|| {
                NodeError::ShapeMismatch { first: shape.clone(), second: tensor.get_shape().into() }
            })?;
            operands.push(Vec::from_iter(view));
        }
        let elements = (0..element_count)
            .map(|index| function(std::array::from_fn(|operand| operands[operand][index])));
        Self::from_elements(shape, elements.collect::<Result<_, _>>()?, data_type)
    }

    pub fn map_elements(
        &self,
        function: impl Fn(&Element) -> Result<Element, NodeError>,
    ) -> Result<Self, NodeError> {
        Self::zip_tensors([self], self.data_type, |[element]| function(element))
    }

    pub fn combine_with(
        &self,
        other: &Self,
        function: impl Fn(&Element, &Element) -> Result<Element, NodeError>,
    ) -> Result<Self, NodeError> {
        Self::zip_tensors([self, other], self.data_type, |[first, second]| function(first, second))
    }

    pub fn add_tensor(&self, other: &Self) -> Result<Self, NodeError> {
        self.combine_with(other, Element::add_element)
    }

    pub fn subtract_tensor(&self, other: &Self) -> Result<Self, NodeError> {
        self.combine_with(other, Element::subtract_element)
    }

    pub fn multiply_tensor(&self, other: &Self) -> Result<Self, NodeError> {
        self.combine_with(other, Element::multiply_element)
    }

    pub fn scale_by(&self, factor: f64) -> Result<Self, NodeError> {
        self.map_elements(|element| element.apply_affine_map(factor, 0.0))
    }

    /// Applies a nonlinear `function` to class scores. More than two variable elements are
    /// features or a hidden layer, and so are two under a function that yields no probability.
    pub fn apply_function(&self, function: Function) -> Result<Self, NodeError> {
        use Function::{Atan, Sigmoid, Softplus, Softsign, Tanh};
        match (function, self.count_variable_elements()) {
            (Tanh | Softplus | Softsign | Atan, 2..) | (Sigmoid, 3..) => {
                Err(unsupported::ACTIVATION)
            }
            (_, 3..) if function.has_integer_values() => Err(unsupported::INTEGER_ARITHMETIC),
            (_, 3..) => Err(unsupported::NONLINEAR),
            _ => self.map_elements(|element| element.apply_function(function)),
        }
    }

    /// Multiplies a single row by a constant matrix or vector.
    pub fn multiply_matrix(&self, matrix: &Self) -> Result<Self, NodeError> {
        let mismatch = || NodeError::ShapeMismatch {
            first: self.get_shape().into(),
            second: matrix.get_shape().into(),
        };
        let (&input_count, leading_shape) = self.get_shape().split_last().ok_or_else(mismatch)?;
        let output_shape = match matrix.get_shape().split_first() {
            Some((&rows, output_shape @ ([] | [_])))
                if rows == input_count && rows == self.get_element_count() =>
            {
                output_shape
            }
            _ => return Err(mismatch()),
        };
        let shape = [leading_shape, output_shape].concat();
        let variable_count =
            count_variables(self.elements.iter().filter_map(Element::as_affine_form));
        let output_count = count_elements(&shape, variable_count.max(self.count_element_terms()))?;
        let inputs = match &self.list_elements()[..] {
            [element] if output_count > 1 => vec![close_single_unit(element)?],
            elements => elements.to_vec(),
        };
        let weights = Array2::from_shape_vec((input_count, output_count), matrix.get_values()?)
            .map_err(|_| mismatch())?;
        // Adding the affine inputs one by one would copy each sum once for each of them.
        let (indexes, forms): (Vec<_>, Vec<_>) = inputs
            .iter()
            .enumerate()
            .filter_map(|(index, input)| Some((index, input.as_affine_form()?)))
            .unzip();
        let mut sums = match forms.is_empty() {
            true => vec![Element::Number(0.0); output_count],
            false => multiply_forms(&forms, &weights.select(Axis(0), &indexes))?
                .into_iter()
                .map(Element::from)
                .collect(),
        };
        for (input, row) in
            inputs.iter().zip(weights.rows()).filter(|(input, _)| input.as_affine_form().is_none())
        {
            for (sum, &weight) in sums.iter_mut().zip(row) {
                *sum = sum.add_element(&input.apply_affine_map(weight, 0.0)?)?;
            }
        }
        Self::from_elements(shape, sums, self.data_type)
    }

    /// Returns the elements of a numeric constant.
    pub fn get_values(&self) -> Result<Vec<f64>, NodeError> {
        self.elements.iter().map(Element::get_number).collect()
    }

    /// Applies ReLU to affine elements, whose activations become the variables of the result.
    pub fn close_layer(&self) -> Result<Self, NodeError> {
        Self::from_elements(
            self.get_shape().into(),
            close_layer(self.list_elements())?,
            self.data_type,
        )
    }
}

fn close_layer(mut elements: Vec<Element>) -> Result<Vec<Element>, NodeError> {
    let forms = elements.iter().filter(|element| !element.is_constant());
    let forms: Option<Vec<_>> = forms.map(|element| element.as_affine_form().cloned()).collect();
    let forms = forms.ok_or(unsupported::HIDDEN_SIGMOID)?;
    if forms.is_empty() {
        return Err(NodeError::Malformed { item: "shape of a hidden layer" });
    } else if !forms.iter().all(|form| form.has_same_variables(&forms[0])) {
        return Err(unsupported::BRANCHES);
    }
    let hidden_layers = Rc::new(list_layers(&forms));
    let widths: Vec<usize> = hidden_layers.iter().map(|layer| layer.biases.len()).collect();
    Architecture::new(hidden_layers[0].weights.nrows(), &widths)?;
    let mut unit = 0;
    for element in &mut elements {
        if element.is_constant() {
            *element = element.apply_function(Function::Maximum(0.0))?;
        } else {
            *element = AffineForm::from_variable(&hidden_layers, unit).into();
            unit += 1;
        }
    }
    Ok(elements)
}

/// The ReLU of a single element is kept as a monotone function, until a wider layer shows that it
/// is a hidden layer of one unit.
fn close_single_unit(element: &Element) -> Result<Element, NodeError> {
    if let Element::Score(score) = element
        && let (&[Function::Maximum(bound)], scale, offset) = score.split_link()
    {
        let activations = close_layer(vec![score.form.apply_affine_map(1.0, -bound).into()])?;
        return activations[0].apply_affine_map(scale, scale * bound + offset);
    }
    Ok(element.clone())
}

/// Converts an index that counts from the end if it is negative.
pub(super) fn resolve_index(index: i64, length: usize) -> Result<usize, NodeError> {
    usize::try_from(if index < 0 { index + length as i64 } else { index })
        .ok()
        .filter(|&index| index < length)
        .ok_or(NodeError::Malformed { item: "axis or index" })
}
