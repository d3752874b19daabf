//! Sums of products of many lines, which are the round polynomials of high-degree sumchecks.
//!
//! A line from `low` to `high` is the homogeneous polynomial `low u + high t` with `u = 1 - t`, which
//! needs no subtraction. Lines are multiplied in a balanced tree, so that most partial products
//! share a reduction, and those of the root are summed over many rows before theirs.

use std::ops::Range;

use ark_ff::AdditiveGroup;
use rayon::prelude::*;

use super::packed::{MAX_TERM_COUNT, PackedField, ProductSum};
use super::{Field, FieldVector};
use crate::backend::{Word, build_array, dispatch};

const CHUNKS_PER_TASK: usize = 128;

/// The coefficients of a factor among the inputs, or of a partial product.
enum Operand {
    Input(Range<usize>),
    Partial(Range<usize>),
}

impl Operand {
    #[inline(always)]
    fn get_coefficients<'a, T>(&self, inputs: &'a [T], partials: &'a [T]) -> &'a [T] {
        match self {
            Self::Input(range) => &inputs[range.clone()],
            Self::Partial(range) => &partials[range.clone()],
        }
    }

    fn count_coefficients(&self) -> usize {
        let (Self::Input(range) | Self::Partial(range)) = self;
        range.len()
    }
}

/// Two operands, and the position of their product among the partial products.
type Step = ([Operand; 2], Range<usize>);

/// Sums the products of polynomials whose integers are below `15 l`, over at most 8,192 chunks.
pub(super) struct ProductAccumulator<W> {
    partials: Vec<PackedField<W>>,
    steps: Vec<Step>,
    root: [Operand; 2],
    recent_sums: Vec<ProductSum<W>>,
    /// The most products in an entry of `recent_sums`.
    recent_term_count: usize,
    totals: Vec<ProductSum<W>>,
}

impl<W: Word> ProductAccumulator<W> {
    /// Takes the number of coefficients of each of two or more factors.
    pub fn new(lengths: &[usize]) -> Self {
        let mut steps = Vec::new();
        plan_product(lengths, 0, &mut steps);
        let (root, product) = steps.pop().expect("there are two or more factors");
        Self {
            partials: vec![PackedField::splat(&[0; 5]); product.start],
            steps,
            root,
            recent_sums: vec![ProductSum::zero(); product.len()],
            recent_term_count: 0,
            totals: vec![ProductSum::zero(); product.len()],
        }
    }

    /// Adds the product of the factors whose coefficients are `inputs`.
    #[inline(never)]
    pub fn add_product(&mut self, inputs: &[PackedField<W>]) {
        W::run(
            #[inline(always)]
            || {
                for ([left, right], product) in &self.steps {
                    let (partials, outputs) =
                        self.partials[..product.end].split_at_mut(product.start);
                    let (left, right) = (
                        left.get_coefficients(inputs, partials),
                        right.get_coefficients(inputs, partials),
                    );
                    for (degree, output) in outputs.iter_mut().enumerate() {
                        *output = ProductSum(sum_partial_products(left, right, degree)).reduce();
                    }
                }
                let left = self.root[0].get_coefficients(inputs, &self.partials);
                let right = self.root[1].get_coefficients(inputs, &self.partials);
                for (degree, sum) in self.recent_sums.iter_mut().enumerate() {
                    let columns = sum_partial_products(left, right, degree);
                    sum.0 = build_array!(10, |i| sum.0[i] + columns[i]);
                }
            },
        );
        let term_count = self.root[0].count_coefficients().min(self.root[1].count_coefficients());
        self.recent_term_count += term_count;
        if self.recent_term_count + term_count > MAX_TERM_COUNT {
            self.reduce_recent_sums();
        }
    }

    #[inline(never)]
    fn reduce_recent_sums(&mut self) {
        W::run(
            #[inline(always)]
            || {
                for (total, sum) in self.totals.iter_mut().zip(&mut self.recent_sums) {
                    total.add_element(std::mem::replace(sum, ProductSum::zero()).reduce());
                }
            },
        );
        self.recent_term_count = 0;
    }

    /// Returns the sum over all lanes as a polynomial in `t`, the constant first.
    pub fn convert_to_coefficients(mut self) -> Vec<Field> {
        self.reduce_recent_sums();
        convert_homogeneous_coefficients(
            self.totals.iter().map(|total| total.convert_elements().sum()),
        )
    }
}

/// Converts a homogeneous polynomial in `u` and `t`, with ascending powers of `t`, by Horner's rule in `u`.
pub(super) fn convert_homogeneous_coefficients(
    coefficients: impl IntoIterator<Item = Field>,
) -> Vec<Field> {
    let mut polynomial = Vec::new();
    for coefficient in coefficients {
        polynomial.push(coefficient);
        for degree in (1..polynomial.len()).rev() {
            polynomial[degree] = polynomial[degree] - polynomial[degree - 1];
        }
    }
    polynomial
}

/// Appends the steps that multiply the factors from input `start`, and returns their product.
fn plan_product(lengths: &[usize], start: usize, steps: &mut Vec<Step>) -> Operand {
    if let &[length] = lengths {
        return Operand::Input(start..start + length);
    }
    let (left, right) = lengths.split_at(lengths.len() / 2);
    let right_start = start + left.iter().sum::<usize>();
    let operands = [plan_product(left, start, steps), plan_product(right, right_start, steps)];
    let product_start = steps.last().map_or(0, |(_, product)| product.end);
    let length = operands.iter().map(Operand::count_coefficients).sum::<usize>() - 1;
    steps.push((operands, product_start..product_start + length));
    Operand::Partial(product_start..product_start + length)
}

/// Returns the unreduced coefficient of `degree` in the product of two polynomials.
#[inline(always)]
fn sum_partial_products<W: Word>(
    left: &[PackedField<W>],
    right: &[PackedField<W>],
    degree: usize,
) -> [W; 10] {
    let first = degree.saturating_sub(right.len() - 1);
    let pairs = left[first..].iter().zip(right[..=degree - first].iter().rev());
    W::sum_products(pairs.map(|(left, right)| (left.0, right.0)))
}

impl FieldVector {
    /// Returns the coefficients of `sum_i prod_k factors[k]_i(t)`, where pair `i` of a table defines
    /// a line.
    ///
    /// # Panics
    ///
    /// Unless there are two or more factors.
    pub fn compute_long_product_round(factors: &[Self]) -> Vec<Field> {
        assert!(factors.len() >= 2, "{} factors, expected 2 or more", factors.len());
        dispatch!(factors[0].backend, W => {
            let factors: Vec<_> = factors.iter().map(Self::get_chunks::<W>).collect();
            let chunk_count = factors.iter().map(|factor| factor.count_pair_chunks()).min().unwrap_or(0);
            let sum_task = |start: usize| {
                let mut accumulator = ProductAccumulator::<W>::new(&vec![2; factors.len()]);
                let mut lines = vec![[PackedField::splat(&[0; 5]); 2]; factors.len()];
                for index in start..chunk_count.min(start + CHUNKS_PER_TASK) {
                    W::run(
                        #[inline(always)]
                        || {
                            for (line, factor) in lines.iter_mut().zip(&factors) {
                                *line = factor.load_pairs(index).into();
                            }
                        },
                    );
                    accumulator.add_product(lines.as_flattened());
                }
                accumulator.convert_to_coefficients()
            };
            let starts = (0..chunk_count).into_par_iter().step_by(CHUNKS_PER_TASK);
            starts.map(sum_task).reduce(
                || vec![Field::ZERO; factors.len() + 1],
                |left, right| left.iter().zip(right).map(|(left, right)| *left + right).collect(),
            )
        })
    }
}
