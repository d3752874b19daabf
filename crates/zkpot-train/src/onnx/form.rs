//! Affine forms of one layer's activations, and the half-spaces that they bound.

use std::rc::Rc;

use ndarray::{Array1, Array2};

use super::error::{NodeError, unsupported};
use crate::FloatLayer;

/// The relative error up to which two forms or boundaries that were stored as float32 are the same.
const TOLERANCE: f64 = 1e-5;

/// `bias + weights · variables`. The variables are the activations of the last of `hidden_layers`,
/// or the features in their original units if there is none.
#[derive(Clone)]
pub(super) struct AffineForm {
    pub hidden_layers: Rc<Vec<FloatLayer>>,
    pub weights: Array1<f64>,
    pub bias: f64,
    /// Whether a missing feature reaches the form without passing an imputer.
    pub may_be_missing: bool,
}

impl AffineForm {
    pub fn from_variable(
        hidden_layers: &Rc<Vec<FloatLayer>>,
        index: usize,
        variable_count: usize,
    ) -> Self {
        let weights = Array1::from_shape_fn(variable_count, |other| f64::from(other == index));
        Self { hidden_layers: hidden_layers.clone(), weights, bias: 0.0, may_be_missing: true }
    }

    /// Returns `scale * self + offset`.
    pub fn apply_affine_map(&self, scale: f64, offset: f64) -> Self {
        let mut form = self.clone();
        form.weights *= scale;
        form.bias = scale * self.bias + offset;
        form
    }

    /// Returns `self + scale * other`.
    pub fn add_multiple(mut self, scale: f64, other: &Self) -> Result<Self, NodeError> {
        if !self.has_same_variables(other) {
            return Err(unsupported::BRANCHES);
        }
        self.weights.scaled_add(scale, &other.weights);
        self.bias += scale * other.bias;
        self.may_be_missing |= other.may_be_missing;
        Ok(self)
    }

    pub fn has_same_variables(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.hidden_layers, &other.hidden_layers)
    }

    /// Returns `(scale, offset)` if `other` is `scale * self + offset`.
    pub fn find_affine_map(&self, other: &Self) -> Option<(f64, f64)> {
        let mut pairs = self.weights.iter().zip(&other.weights);
        let scale = pairs.clone().find(|pair| *pair.0 != 0.0).map(|pair| pair.1 / pair.0)?;
        let is_parallel =
            pairs.all(|(own, other)| (scale * own - other).abs() <= TOLERANCE * other.abs());
        (is_parallel && self.has_same_variables(other))
            .then_some((scale, other.bias - scale * self.bias))
    }
}

impl PartialEq for AffineForm {
    fn eq(&self, other: &Self) -> bool {
        self.has_same_variables(other) && self.bias == other.bias && self.weights == other.weights
    }
}

/// `form >= boundary`. The boundary is kept apart from the bias so that ties are exact: `form > 0`
/// has the least positive number as its boundary.
#[derive(Clone, PartialEq)]
pub(super) struct Condition {
    pub form: AffineForm,
    pub boundary: f64,
}

impl Condition {
    pub fn to_negation(&self) -> Self {
        Self { form: self.form.apply_affine_map(-1.0, 0.0), boundary: (-self.boundary).next_up() }
    }

    /// Returns whether both conditions select the same rows, up to rounding.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        self.form.find_affine_map(&other.form).is_some_and(|(scale, offset)| {
            let error = scale * self.boundary + offset - other.boundary;
            scale > 0.0 && error.abs() <= TOLERANCE * other.boundary.abs().max(1.0)
        })
    }
}

/// Returns the hidden layers followed by the layer that computes `forms`, which must be nonempty
/// and have the same variables.
pub(super) fn list_layers(forms: &[AffineForm]) -> Vec<FloatLayer> {
    let dimensions = (forms[0].weights.len(), forms.len());
    let layer = FloatLayer {
        weights: Array2::from_shape_fn(dimensions, |(input, unit)| forms[unit].weights[input]),
        biases: forms.iter().map(|form| form.bias).collect(),
    };
    forms[0].hidden_layers.iter().cloned().chain([layer]).collect()
}
