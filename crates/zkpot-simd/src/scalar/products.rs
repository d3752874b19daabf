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

/// Sums the products of polynomials whose integers are below `15 l`, over at most 8,192 chunks.
pub(super) struct ProductAccumulator<W> {
    /// The coefficients of the factors, then those of the partial products.
    coefficients: Vec<PackedField<W>>,
    input_count: usize,
    /// The two operands of each partial product. The last is the root.
    steps: Vec<[Range<usize>; 2]>,
    recent_sums: Vec<ProductSum<W>>,
    /// The most products in an entry of `recent_sums`.
    recent_term_count: usize,
    totals: Vec<ProductSum<W>>,
}

impl<W: Word> ProductAccumulator<W> {
    /// Takes the number of coefficients of each of two or more factors.
    pub fn new(lengths: &[usize]) -> Self {
        let input_count = lengths.iter().sum();
        let (mut steps, mut end) = (Vec::new(), input_count);
        let root = plan_product(lengths, 0, &mut end, &mut steps);
        Self {
            coefficients: vec![PackedField::splat(&[0; 5]); root.start],
            input_count,
            steps,
            recent_sums: vec![ProductSum::zero(); root.len()],
            recent_term_count: 0,
            totals: vec![ProductSum::zero(); root.len()],
        }
    }

    pub fn get_inputs_mut(&mut self) -> &mut [PackedField<W>] {
        &mut self.coefficients[..self.input_count]
    }

    /// Adds the product of the current inputs.
    #[inline(never)]
    pub fn add_product(&mut self) {
        let (root, steps) = self.steps.split_last().expect("there are two or more factors");
        let term_count = root[0].len().min(root[1].len());
        W::run(
            #[inline(always)]
            || {
                let mut output = self.input_count;
                for operands in steps {
                    for degree in 0..count_coefficients(operands) {
                        let sum = sum_partial_products(&self.coefficients, operands, degree);
                        self.coefficients[output] = ProductSum(sum).reduce();
                        output += 1;
                    }
                }
                for (degree, sum) in self.recent_sums.iter_mut().enumerate() {
                    let columns = sum_partial_products(&self.coefficients, root, degree);
                    sum.0 = build_array!(10, |i| sum.0[i] + columns[i]);
                }
            },
        );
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
        // Horner's rule in `u`.
        let mut polynomial = Vec::new();
        for total in &self.totals {
            polynomial.push(total.convert_elements().sum::<Field>());
            for degree in (1..polynomial.len()).rev() {
                polynomial[degree] = polynomial[degree] - polynomial[degree - 1];
            }
        }
        polynomial
    }
}

/// Appends the steps that multiply the factors from `start`, and returns the product's coefficients.
fn plan_product(
    lengths: &[usize],
    start: usize,
    end: &mut usize,
    steps: &mut Vec<[Range<usize>; 2]>,
) -> Range<usize> {
    if let &[length] = lengths {
        return start..start + length;
    }
    let (left, right) = lengths.split_at(lengths.len() / 2);
    let right_start = start + left.iter().sum::<usize>();
    let operands =
        [plan_product(left, start, end, steps), plan_product(right, right_start, end, steps)];
    let product = *end..*end + count_coefficients(&operands);
    *end = product.end;
    steps.push(operands);
    product
}

#[inline(always)]
fn count_coefficients([left, right]: &[Range<usize>; 2]) -> usize {
    left.len() + right.len() - 1
}

/// Returns the unreduced coefficient of `degree` in the product of `operands`.
#[inline(always)]
fn sum_partial_products<W: Word>(
    coefficients: &[PackedField<W>],
    [left, right]: &[Range<usize>; 2],
    degree: usize,
) -> [W; 10] {
    let [left, right] = [&coefficients[left.clone()], &coefficients[right.clone()]];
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
                for index in start..chunk_count.min(start + CHUNKS_PER_TASK) {
                    let lines = accumulator.get_inputs_mut().as_chunks_mut::<2>().0;
                    W::run(
                        #[inline(always)]
                        || {
                            for (line, factor) in lines.iter_mut().zip(&factors) {
                                *line = factor.load_pairs(index).into();
                            }
                        },
                    );
                    accumulator.add_product();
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
