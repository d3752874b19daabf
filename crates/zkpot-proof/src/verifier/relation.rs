//! Linear equations about values that the verifier sees only as commitments.
//!
//! The hidden messages of a proof form one vector `M`. The verifier cannot check an equation about
//! `M`, so it records the equation, and the opening proves a random combination of all of them.

use std::ops::{Add, Mul, Range, Sub};

use curve25519_dalek::ristretto::CompressedRistretto;

use crate::field::{Field, ONE, ZERO, iter_powers};

/// An affine function of `M`.
#[derive(Clone)]
pub(crate) struct Affine {
    /// Indexes into `M` with their coefficients.
    terms: Vec<(usize, Field)>,
    constant: Field,
}

impl Affine {
    /// Returns `sum_k weights[k] * values[k]`.
    pub fn combine_values(values: &[Self], weights: impl IntoIterator<Item = Field>) -> Self {
        let products = values.iter().zip(weights).map(|(value, weight)| value.clone() * weight);
        products.fold(ZERO.into(), Add::add)
    }
}

impl From<Field> for Affine {
    fn from(constant: Field) -> Self {
        Self { terms: Vec::new(), constant }
    }
}

impl Add for Affine {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        self.terms.extend(other.terms);
        Self { terms: self.terms, constant: self.constant + other.constant }
    }
}

impl Sub for Affine {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self + other * -ONE
    }
}

impl Mul<Field> for Affine {
    type Output = Self;

    fn mul(mut self, factor: Field) -> Self {
        self.terms.iter_mut().for_each(|(_, coefficient)| *coefficient *= factor);
        Self { terms: self.terms, constant: self.constant * factor }
    }
}

/// A Pedersen commitment to `M[indexes]` on the generators `G[indexes]`.
pub(crate) struct HiddenMessage {
    pub commitment: CompressedRistretto,
    pub indexes: Range<usize>,
}

/// The hidden messages so far and the equations that they must satisfy.
#[derive(Default)]
pub(crate) struct Relation {
    pub messages: Vec<HiddenMessage>,
    /// Each of these must be zero.
    equations: Vec<Affine>,
}

impl Relation {
    /// Appends a message of `length` values to `M` and returns those values.
    pub fn add_message(&mut self, commitment: CompressedRistretto, length: usize) -> Vec<Affine> {
        let start = self.get_value_count();
        let indexes = start..start + length;
        self.messages.push(HiddenMessage { commitment, indexes: indexes.clone() });
        indexes.map(|index| Affine { terms: vec![(index, ONE)], constant: ZERO }).collect()
    }

    /// Records the equation `left = right`.
    pub fn require_equal(&mut self, left: Affine, right: impl Into<Affine>) {
        self.equations.push(left - right.into());
    }

    /// Returns `A` and `T` such that `first_term + sum_k lambda^(k+1) equations[k] = <M, A> - T`.
    pub fn combine_equations(&self, first_term: Affine, lambda: Field) -> (Vec<Field>, Field) {
        let sum = first_term + Affine::combine_values(&self.equations, iter_powers(lambda).skip(1));
        let mut coefficients = vec![ZERO; self.get_value_count()];
        sum.terms.into_iter().for_each(|(index, coefficient)| coefficients[index] += coefficient);
        (coefficients, -sum.constant)
    }

    fn get_value_count(&self) -> usize {
        self.messages.last().map_or(0, |message| message.indexes.end)
    }
}
