//! Affine forms of one layer's activations, and the half-spaces that they bound.

use std::collections::BTreeMap;
use std::rc::Rc;

use ndarray::Array2;
use zkpot_train::FloatLayer;

use super::error::{NodeError, unsupported};

/// The relative error up to which two forms or boundaries that were stored as float32 are the same.
const TOLERANCE: f64 = 1e-5;

/// `bias + weights · variables`. The variables are the activations of the last of `hidden_layers`,
/// or the graph's [`Variables`](super::variables::Variables) if there is none.
#[derive(Clone)]
pub(super) struct AffineForm {
    pub hidden_layers: Rc<Vec<FloatLayer>>,
    /// The nonzero weights, by the index of their variable.
    pub weights: BTreeMap<usize, f64>,
    pub bias: f64,
    /// Whether a missing feature reaches the form without passing an imputer.
    pub may_be_missing: bool,
}

impl AffineForm {
    pub fn from_variable(hidden_layers: &Rc<Vec<FloatLayer>>, index: usize) -> Self {
        let weights = BTreeMap::from([(index, 1.0)]);
        Self { hidden_layers: hidden_layers.clone(), weights, bias: 0.0, may_be_missing: true }
    }

    pub fn get_weight(&self, index: usize) -> f64 {
        self.weights.get(&index).copied().unwrap_or_default()
    }

    /// Returns `scale * self + offset`.
    pub fn apply_affine_map(&self, scale: f64, offset: f64) -> Self {
        let mut form = self.clone();
        form.weights.values_mut().for_each(|weight| *weight *= scale);
        form.weights.retain(|_, weight| *weight != 0.0);
        form.bias = scale * self.bias + offset;
        form
    }

    /// Returns `self + scale * other`.
    pub fn add_multiple(mut self, scale: f64, other: &Self) -> Result<Self, NodeError> {
        if !self.has_same_variables(other) {
            return Err(unsupported::BRANCHES);
        }
        for (&index, weight) in &other.weights {
            *self.weights.entry(index).or_default() += scale * weight;
        }
        self.weights.retain(|_, weight| *weight != 0.0);
        self.bias += scale * other.bias;
        self.may_be_missing |= other.may_be_missing;
        Ok(self)
    }

    pub fn has_same_variables(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.hidden_layers, &other.hidden_layers)
    }

    /// Returns `(scale, offset)` if `other` is `scale * self + offset`.
    pub fn find_affine_map(&self, other: &Self) -> Option<(f64, f64)> {
        let scale = self
            .weights
            .first_key_value()
            .map(|(&index, weight)| other.get_weight(index) / weight)?;
        let is_parallel = self.weights.keys().chain(other.weights.keys()).all(|index| {
            let (own, other) = (self.get_weight(*index), other.get_weight(*index));
            (scale * own - other).abs() <= TOLERANCE * other.abs()
        });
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

/// Returns one more than the index of the last variable of `forms`, or 1.
pub(super) fn count_variables<'a>(forms: impl IntoIterator<Item = &'a AffineForm>) -> usize {
    1 + forms.into_iter().filter_map(|form| form.weights.keys().last().copied()).max().unwrap_or(0)
}

/// Returns the hidden layers followed by the layer that computes `forms`, which must be nonempty
/// and have the same variables. The first layer has inputs only up to the last one that it reads.
pub(super) fn list_layers(forms: &[AffineForm]) -> Vec<FloatLayer> {
    let previous_layer = forms[0].hidden_layers.last();
    let input_count =
        previous_layer.map_or_else(|| count_variables(forms), |layer| layer.biases.len());
    let mut weights = Array2::zeros((input_count, forms.len()));
    for (unit, form) in forms.iter().enumerate() {
        form.weights.iter().for_each(|(&input, &weight)| weights[(input, unit)] = weight);
    }
    let layer = FloatLayer { weights, biases: forms.iter().map(|form| form.bias).collect() };
    forms[0].hidden_layers.iter().cloned().chain([layer]).collect()
}

/// Returns the product of the row `forms`, which must be nonempty, and the matrix `weights`.
pub(super) fn multiply_forms(
    forms: &[&AffineForm],
    weights: &Array2<f64>,
) -> Result<Vec<AffineForm>, NodeError> {
    if !forms.iter().all(|form| form.has_same_variables(forms[0])) {
        return Err(unsupported::BRANCHES);
    }
    let mut sums = Array2::zeros((count_variables(forms.iter().copied()), weights.ncols()));
    let mut biases = ndarray::Array1::zeros(weights.ncols());
    for (form, row) in forms.iter().zip(weights.rows()) {
        form.weights
            .iter()
            .for_each(|(&index, &weight)| sums.row_mut(index).scaled_add(weight, &row));
        biases.scaled_add(form.bias, &row);
    }
    let may_be_missing = forms.iter().any(|form| form.may_be_missing);
    let products = sums.columns().into_iter().zip(biases).map(|(sums, bias)| AffineForm {
        hidden_layers: forms[0].hidden_layers.clone(),
        weights: sums.iter().copied().enumerate().filter(|(_, weight)| *weight != 0.0).collect(),
        bias,
        may_be_missing,
    });
    Ok(products.collect())
}
