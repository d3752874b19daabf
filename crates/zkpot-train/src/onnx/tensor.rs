//! Symbolic tensors: the value of a graph edge for a batch of one row.

use std::rc::Rc;

use ndarray::{ArcArray2, Array1, Array2, ArrayD, ArrayView1, Axis, s};
use zkpot_model::Architecture;

use super::error::{NodeError, unsupported};
use crate::FloatLayer;

/// The most coefficients in one tensor.
const MAX_TERM_COUNT: usize = 1 << 20;
const MAX_RANK: usize = 8;

/// The function that is applied to each affine form of a [`Tensor`], in the order of preference as
/// the model's output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Link {
    /// 1 if the form is nonnegative, and otherwise 0: a class index.
    Step,
    Sigmoid,
    LogSigmoid,
    Identity,
}

/// A tensor whose elements are `link(affine form)` of the last hidden layer's activations, or of
/// the quantized features if there is no hidden layer yet.
#[derive(Clone)]
pub(super) struct Tensor {
    pub shape: Vec<usize>,
    /// One row per element, in row-major order: the constant term, then one coefficient per
    /// variable. A constant tensor has no variables.
    pub terms: ArcArray2<f64>,
    pub hidden_layers: Rc<Vec<FloatLayer>>,
    pub link: Link,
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
    pub fn from_values(shape: Vec<usize>, values: Vec<f64>) -> Result<Self, NodeError> {
        if count_elements(&shape, 1)? != values.len() {
            return Err(NodeError::Malformed { item: "data of a constant" });
        }
        let terms = Array1::from(values).insert_axis(Axis(1)).into();
        Ok(Self { shape, terms, hidden_layers: Rc::default(), link: Link::Identity })
    }

    pub fn from_vector(values: Vec<f64>) -> Result<Self, NodeError> {
        Self::from_values(vec![values.len()], values)
    }

    pub fn from_scalar(value: f64) -> Self {
        Self::from_values(Vec::new(), vec![value]).expect("a scalar has one element")
    }

    /// Returns a tensor over the same variables.
    pub fn with_terms(&self, shape: Vec<usize>, terms: Array2<f64>) -> Self {
        Self { shape, terms: terms.into(), ..self.clone() }
    }

    pub fn with_link(self, link: Link) -> Self {
        Self { link, ..self }
    }

    pub fn get_element_count(&self) -> usize {
        self.terms.nrows()
    }

    pub fn is_constant(&self) -> bool {
        self.terms.ncols() == 1 && self.link == Link::Identity
    }

    /// Returns whether this is a constant whose every element is `value`.
    pub fn is_filled_with(&self, value: f64) -> bool {
        self.is_constant() && self.terms.iter().all(|&term| term == value)
    }

    /// Returns the elements of a constant.
    pub fn get_values(&self) -> Result<ArrayView1<'_, f64>, NodeError> {
        self.check_affine()?;
        if self.is_constant() { Ok(self.terms.column(0)) } else { Err(unsupported::NONLINEAR) }
    }

    pub fn check_affine(&self) -> Result<(), NodeError> {
        if self.link == Link::Identity { Ok(()) } else { Err(unsupported::HIDDEN_SIGMOID) }
    }

    /// Returns the index of each element, in the tensor's shape.
    pub fn create_indexes(&self) -> ArrayD<usize> {
        let indexes = (0..self.get_element_count()).collect();
        ArrayD::from_shape_vec(self.shape.clone(), indexes).expect("one row per element")
    }

    /// Returns the elements that `indexes` selects, in its shape.
    pub fn select_elements(
        &self,
        indexes: &ndarray::ArrayRef<usize, ndarray::IxDyn>,
    ) -> Result<Self, NodeError> {
        count_elements(indexes.shape(), self.terms.ncols())?;
        let rows: Vec<usize> = indexes.iter().copied().collect();
        Ok(self.with_terms(indexes.shape().to_vec(), self.terms.select(Axis(0), &rows)))
    }

    pub fn reshape_to(&self, shape: Vec<usize>) -> Result<Self, NodeError> {
        if count_elements(&shape, self.terms.ncols())? != self.get_element_count() {
            return Err(NodeError::ShapeMismatch { first: self.shape.clone(), second: shape });
        }
        Ok(Self { shape, ..self.clone() })
    }

    /// Expresses a constant over the variables of `other`. Any other tensor must already be.
    pub fn align_with(&self, other: &Self) -> Result<Self, NodeError> {
        if other.is_constant() {
            Ok(self.clone())
        } else if self.is_constant() {
            other.check_affine()?;
            let element_count = count_elements(&self.shape, other.terms.ncols())?;
            let mut terms = Array2::zeros((element_count, other.terms.ncols()));
            terms.column_mut(0).assign(&self.terms.column(0));
            Ok(other.with_terms(self.shape.clone(), terms))
        } else if !Rc::ptr_eq(&self.hidden_layers, &other.hidden_layers) {
            Err(unsupported::BRANCHES)
        } else if self.link != other.link {
            Err(unsupported::HIDDEN_SIGMOID)
        } else {
            Ok(self.clone())
        }
    }

    pub fn add_tensor(&self, other: &Self) -> Result<Self, NodeError> {
        let (first, second) = broadcast_pair(self, other)?;
        first.check_affine()?;
        second.check_affine()?;
        let (first, second) = (first.align_with(&second)?, second.align_with(&first)?);
        Ok(first.with_terms(first.shape.clone(), &first.terms + &second.terms))
    }

    pub fn subtract_tensor(&self, other: &Self) -> Result<Self, NodeError> {
        self.add_tensor(&other.scale_terms(-1.0))
    }

    /// Multiplies element by element. One operand must be constant.
    pub fn multiply_tensor(&self, other: &Self) -> Result<Self, NodeError> {
        let (first, second) = broadcast_pair(self, other)?;
        let (tensor, factors) =
            if second.is_constant() { (first, second) } else { (second, first) };
        if !factors.is_filled_with(1.0) {
            tensor.check_affine()?;
        }
        let terms = &tensor.terms * &factors.get_values()?.insert_axis(Axis(1));
        Ok(tensor.with_terms(tensor.shape.clone(), terms))
    }

    /// Multiplies the affine forms, beneath the link, by `factor`.
    pub fn scale_terms(&self, factor: f64) -> Self {
        self.with_terms(self.shape.clone(), &self.terms * factor)
    }

    /// Applies `function` to each element of a constant.
    pub fn map_constant(&self, function: impl Fn(f64) -> f64) -> Result<Self, NodeError> {
        Ok(self
            .with_terms(self.shape.clone(), self.get_values()?.mapv(function).insert_axis(Axis(1))))
    }

    /// Multiplies a single row by a constant matrix or vector.
    pub fn multiply_matrix(&self, matrix: &Self) -> Result<Self, NodeError> {
        self.check_affine()?;
        let mismatch =
            || NodeError::ShapeMismatch { first: self.shape.clone(), second: matrix.shape.clone() };
        let (&input_count, leading_shape) = self.shape.split_last().ok_or_else(mismatch)?;
        let output_shape = match matrix.shape.split_first() {
            Some((&rows, output_shape @ ([] | [_])))
                if rows == input_count && rows == self.get_element_count() =>
            {
                output_shape
            }
            _ => return Err(mismatch()),
        };
        let shape = [leading_shape, output_shape].concat();
        let output_count = count_elements(&shape, self.terms.ncols())?;
        let values = matrix.get_values()?;
        let weights = values.to_shape((input_count, output_count)).map_err(|_| mismatch())?;
        Ok(self.with_terms(shape, weights.t().dot(&self.terms)))
    }

    /// Closes a hidden layer. Its activations become the variables of the result.
    pub fn apply_relu(&self) -> Result<Self, NodeError> {
        self.check_affine()?;
        if self.is_constant() {
            return self.map_constant(|value| value.max(0.0));
        }
        let hidden_layers = self.list_layers();
        let widths: Vec<usize> = hidden_layers.iter().map(|layer| layer.biases.len()).collect();
        Architecture::new(hidden_layers[0].weights.nrows(), &widths)?;
        let unit_count = self.get_element_count();
        let terms = Array2::from_shape_fn((unit_count, 1 + unit_count), |(unit, term)| {
            f64::from(term == unit + 1)
        });
        Ok(Self {
            hidden_layers: Rc::new(hidden_layers),
            ..self.with_terms(self.shape.clone(), terms)
        })
    }

    /// Returns the hidden layers followed by the layer that computes this tensor's affine forms.
    pub fn list_layers(&self) -> Vec<FloatLayer> {
        let weights = self.terms.slice(s![.., 1..]).t().to_owned();
        let layer = FloatLayer { weights, biases: self.terms.column(0).to_owned() };
        self.hidden_layers.iter().cloned().chain([layer]).collect()
    }

    /// Reads the elements as class scores and returns the log-odds of class 1 as a scalar.
    pub fn compute_logit(&self) -> Result<Self, NodeError> {
        let logit = match (self.get_element_count(), self.link) {
            (1, _) => self.terms.row(0).to_owned(),
            (2, Link::Identity) => &self.terms.row(1) - &self.terms.row(0),
            // The probabilities of two classes are sigmoid(-logit) and sigmoid(logit).
            (2, Link::Sigmoid | Link::LogSigmoid) => {
                (&self.terms.row(1) - &self.terms.row(0)) / 2.0
            }
            (actual, _) => return Err(NodeError::ClassCount { actual }),
        };
        Ok(self.with_terms(Vec::new(), logit.insert_axis(Axis(0))).with_link(Link::Identity))
    }
}

/// Repeats the elements of both tensors to their common shape, as NumPy does.
pub(super) fn broadcast_pair(
    first: &Tensor,
    second: &Tensor,
) -> Result<(Tensor, Tensor), NodeError> {
    let get_length = |shape: &[usize], offset| shape.iter().rev().nth(offset).copied().unwrap_or(1);
    let shape: Vec<usize> = (0..first.shape.len().max(second.shape.len()))
        .rev()
        .map(|offset| match get_length(&first.shape, offset) {
            1 => get_length(&second.shape, offset),
            length => length,
        })
        .collect();
    let broadcast = |tensor: &Tensor| match tensor.create_indexes().broadcast(shape.clone()) {
        Some(indexes) => tensor.select_elements(&indexes),
        None => Err(NodeError::ShapeMismatch {
            first: first.shape.clone(),
            second: second.shape.clone(),
        }),
    };
    Ok((broadcast(first)?, broadcast(second)?))
}
