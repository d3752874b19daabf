//! The sumchecks of a forest's proof of version 3. They read no benchmark row: the row factor, which
//! all trees share, is reduced to linear forms of the benchmark's table, and the opening proves those.
//! Section 5 of the specification.

use curve25519_dalek::ristretto::CompressedRistretto;

use super::VerifyError;
use super::reader::ProofReader;
use super::relation::{Affine, Unknown};
use super::sumcheck::{OpeningClaim, Sumcheck};
use crate::benchmark_sums::StatedLabelSum;
use crate::benchmark_table::{DIGIT_WIDTHS, SERIES_PER_FEATURE, TableForm, list_digit_factors};
use crate::field::{Field, ONE, ZERO, iter_powers};
use crate::forest::ForestInstance;
use crate::forest::constraints::{evaluate_range_polynomial, multiply_inputs};
use crate::forest::layout::{CODE_BITS, CODE_WIDTHS, ForestLayout};
use crate::forest::shared_factors::{Challenges, convert_norms_to_point, iter_power_norms};
use crate::layout::COEFFICIENT_COUNT;
use crate::matrix::MatrixLayout;
use crate::multilinear::{evaluate_eq, sum_eq_prefix, sum_eq_product_prefix};

/// Reads everything from the commitments to the `rows` up to the opening.
pub(crate) fn reduce_to_opening(
    instance: &ForestInstance,
    rows: Vec<CompressedRistretto>,
    reader: &mut ProofReader,
) -> Result<OpeningClaim, VerifyError> {
    let (layout, challenges) = (instance.layout, Challenges::default());
    let mut reduction =
        Reduction { layout, sumcheck: Sumcheck::new(reader, ZERO.into()), challenges };

    let margin_sum = reduction.check_level_rounds()?;
    let level_claim = reduction.sumcheck.take_claim();
    let factors = reduction.check_sample_sumcheck()?;
    let histogram_value = reduction.check_code_sumcheck(&factors)?;
    let (mut form, digit_factors) = reduction.check_indicator_sumcheck(histogram_value)?;
    let leaf_inputs = reduction.check_leaf_sumcheck(level_claim)?;
    let constant_sum = reduction.check_predicate_sumcheck(&leaf_inputs[1..]);
    let slot_inputs = reduction.check_slot_sumcheck()?;
    let claims = [vec![margin_sum, leaf_inputs[0], constant_sum], slot_inputs].concat();
    let (point, digit, label_sum) = reduction.check_digit_sumcheck(instance, &claims)?;
    let mut claim = reduction.sumcheck.build_opening_claim(layout, rows, &point, digit);

    let factors = list_digit_factors(&reduction.challenges.code_point);
    let kappa = reader.draw_challenge();
    let (mut power, mut value) = (kappa, ZERO);
    for ((constant, weights), stated) in factors.iter().zip(digit_factors) {
        form.series_weights.extend(weights.iter().map(|weight| power * weight));
        value += power * (stated - constant);
        power *= kappa;
    }
    form.series_weights.resize(SERIES_PER_FEATURE, ZERO);
    let labels = (&layout.split_point(&point).1[..layout.benchmark_bits], label_sum);
    claim.add_table_forms(layout.get_table_layout(), (form, value), labels, power);
    Ok(claim)
}

/// Returns the product of a level's `norms`. If it were zero, the leading coefficient of the level's
/// quadratic would be unconstrained.
pub(super) fn multiply_norms(norms: &[Field]) -> Result<Field, VerifyError> {
    let product: Field = norms.iter().product();
    (product != ZERO).then_some(product).ok_or(VerifyError::DegenerateChallenge)
}

struct Reduction<'a, 'proof> {
    layout: &'a ForestLayout,
    sumcheck: Sumcheck<'a, 'proof>,
    challenges: Challenges,
}

impl Reduction<'_, '_> {
    /// A level's claim is a constant part plus an inner product over `(code, feature)`. Each message
    /// binds several bits of that index: it is a polynomial whose middle coefficient is the previous
    /// claim. A quadratic then merges the two parts.
    ///
    /// Returns the first claim, `sum_i e(i) margin(i)`.
    fn check_level_rounds(&mut self) -> Result<Unknown, VerifyError> {
        let Self { layout, sumcheck, challenges } = self;
        challenges.tau = sumcheck.reader.draw_point(layout.benchmark_bits);
        let margin_sum = sumcheck.read_hidden(1)[0];
        sumcheck.claim = margin_sum * ONE;
        let (widths, mut norms) =
            ([&CODE_WIDTHS[..], &layout.list_feature_widths()].concat(), vec![]);
        for _ in 0..layout.depth {
            let (mut constant_part, first_norm) = (None, norms.len());
            for &width in &widths {
                let polynomial = sumcheck.read_hidden((2 << width) - 1);
                let challenge = sumcheck.reader.draw_challenge();
                let middle = polynomial[(1 << width) - 1] * ONE;
                match constant_part {
                    None => constant_part = Some(sumcheck.take_claim() - middle),
                    Some(_) => sumcheck.require_summand(middle),
                }
                sumcheck.claim = Affine::evaluate_polynomial(&polynomial, challenge);
                norms.extend(iter_power_norms(challenge, width));
            }
            let merged = sumcheck.read_hidden(3);
            let challenge = sumcheck.reader.draw_challenge();
            let norm = multiply_norms(&norms[first_norm..])?;
            sumcheck.require_summand(merged[2] * (norm * norm));
            let constant_part = constant_part.expect("a level has messages");
            sumcheck.relation.require_equal(constant_part, merged[0] * ONE);
            sumcheck.claim = Affine::evaluate_polynomial(&merged, challenge);
            challenges.levels.insert(0, challenge);
        }
        let points = convert_norms_to_point(norms);
        challenges.level_points =
            points.rchunks(CODE_BITS + layout.feature_bits).map(<[Field]>::to_vec).collect();
        Ok(margin_sum)
    }

    /// Reduces `row_sum = sum_i e(i) prod_d F_d(i)`, and returns each `F_d` at one point.
    fn check_sample_sumcheck(&mut self) -> Result<Vec<Field>, VerifyError> {
        let Self { layout, sumcheck, challenges } = self;
        challenges.row_sum = sumcheck.reader.read_scalar()?;
        sumcheck.claim = challenges.row_sum.into();
        challenges.sample_point = sumcheck.run_rounds(layout.benchmark_bits, layout.depth + 1);
        let factors = (0..layout.depth).map(|_| sumcheck.reader.read_scalar());
        let factors = factors.collect::<Result<Vec<_>, _>>()?;
        let sample_weight =
            sum_eq_product_prefix(&challenges.tau, &challenges.sample_point, layout.sample_count);
        sumcheck.require_summand(multiply_inputs(&factors) * sample_weight);
        Ok(factors)
    }

    /// Reduces the `factors` to the benchmark's histogram at one point, and returns its claimed value.
    fn check_code_sumcheck(&mut self, factors: &[Field]) -> Result<Field, VerifyError> {
        let Self { layout, sumcheck, challenges } = self;
        challenges.gamma = sumcheck.reader.draw_challenge();
        let constant = sum_eq_prefix(&challenges.sample_point, layout.sample_count);
        let terms = factors.iter().zip(iter_powers(challenges.gamma).skip(1));
        sumcheck.claim =
            terms.map(|(factor, power)| (*factor - constant) * power).sum::<Field>().into();
        let point = sumcheck.run_rounds(CODE_BITS + layout.feature_bits, 2);
        let histogram_value = sumcheck.reader.read_scalar()?;
        let weight: Field =
            challenges.evaluate_level_weights(challenges.gamma, &point).iter().sum();
        sumcheck.require_summand(histogram_value * weight);
        challenges.code_point = point[..CODE_BITS].to_vec();
        challenges.feature_point = point[CODE_BITS..].to_vec();
        Ok(histogram_value)
    }

    /// Reduces `histogram_value` to the extensions of the indicators of the codes' digits.
    ///
    /// Returns a form that has the final point but no weights, and the factors of `eq(code_point, code)`.
    fn check_indicator_sumcheck(
        &mut self,
        histogram_value: Field,
    ) -> Result<(TableForm, Vec<Field>), VerifyError> {
        let Self { layout, sumcheck, challenges } = self;
        sumcheck.claim = histogram_value.into();
        let factor_count = DIGIT_WIDTHS.len();
        let feature_point = sumcheck.run_rounds(layout.feature_bits, factor_count + 1);
        let sample_point = sumcheck.run_rounds(layout.benchmark_bits, factor_count + 1);
        let factors = (0..factor_count).map(|_| sumcheck.reader.read_scalar());
        let factors = factors.collect::<Result<Vec<_>, _>>()?;
        let cell_weight =
            sum_eq_product_prefix(&challenges.feature_point, &feature_point, layout.feature_count)
                * sum_eq_product_prefix(
                    &challenges.sample_point,
                    &sample_point,
                    layout.sample_count,
                );
        sumcheck.require_summand(cell_weight * factors.iter().product::<Field>());
        Ok((
            TableForm { series_weights: Vec::new(), series_point: feature_point, sample_point },
            factors,
        ))
    }

    /// Reduces `level_claim = row_sum * sum_{t,l} value(t, l) prod_d G_d(t, l)`, and returns the value
    /// and each `G_d` at one point.
    fn check_leaf_sumcheck(&mut self, level_claim: Affine) -> Result<Vec<Unknown>, VerifyError> {
        let Self { layout, sumcheck, challenges } = self;
        let factor_count = layout.depth + 1;
        sumcheck.claim = level_claim;
        challenges.leaf_point =
            sumcheck.run_rounds(layout.leaf_bits + layout.tree_bits, factor_count);
        let (inputs, product) =
            sumcheck.check_polynomial(factor_count, factor_count, multiply_inputs)?;
        sumcheck.require_summand(product * challenges.row_sum);
        Ok(inputs)
    }

    /// Reduces the `factors`, less their constants, to the slots' predicates at one point. Returns the
    /// weighted sum of the constants.
    fn check_predicate_sumcheck(&mut self, factors: &[Unknown]) -> Unknown {
        let Self { layout, sumcheck, challenges } = self;
        challenges.delta = sumcheck.reader.draw_challenge();
        let constant_sum = sumcheck.read_hidden(1)[0];
        let weights = iter_powers(challenges.delta).skip(1);
        sumcheck.claim = Affine::combine_unknowns(factors, weights) - constant_sum * ONE;
        challenges.predicate_point = sumcheck.run_rounds(CODE_BITS + layout.feature_bits, 2);
        challenges.depth_point = sumcheck.run_rounds(layout.get_depth_bits(), 2);
        constant_sum
    }

    /// Reduces the last claim, a sum over the slots of all trees, and returns the inputs of the slot
    /// polynomial at one point.
    fn check_slot_sumcheck(&mut self) -> Result<Vec<Unknown>, VerifyError> {
        let Self { layout, sumcheck, challenges } = self;
        let (input_count, degree) = (layout.count_slot_inputs(), layout.get_slot_degree());
        let point = sumcheck.run_rounds(layout.slot_bits + layout.tree_bits, degree + 1);
        let (inputs, value) =
            sumcheck.check_polynomial(input_count, degree, challenges.build_slot_polynomial())?;
        let tree_weight =
            evaluate_eq(&challenges.leaf_point[layout.leaf_bits..], &point[layout.slot_bits..]);
        sumcheck.require_summand(value * (challenges.compute_slot_scale() * tree_weight));
        challenges.slot_point = point;
        Ok(inputs)
    }

    /// Reduces the range check, the score and `claims` to the digit table's value at one point.
    /// Also returns the stated extension of the labels there.
    fn check_digit_sumcheck(
        &mut self,
        instance: &ForestInstance,
        claims: &[Unknown],
    ) -> Result<(Vec<Field>, Unknown, Field), VerifyError> {
        let Self { layout, sumcheck, challenges } = self;
        let sigma = sumcheck.reader.draw_point(layout.get_variable_count());
        let forms = challenges.build_digit_forms(instance, sumcheck.reader.draw_challenge());
        assert_eq!(forms.claim_weights.len(), claims.len(), "every claim must have a form");
        sumcheck.claim = Affine::combine_unknowns(claims, forms.claim_weights.iter().copied());
        sumcheck.claim += forms.constant.into();
        let point = sumcheck.run_rounds(sigma.len(), COEFFICIENT_COUNT - 1);
        let (inputs, range_value) = sumcheck.check_polynomial(1, 4, evaluate_range_polynomial)?;
        let label_sum = sumcheck.reader.read_scalar()?;
        let sums = &StatedLabelSum(label_sum);
        let weights = [evaluate_eq(&sigma, &point), forms.evaluate_weights(layout, sums, &point)];
        sumcheck.require_summand(Affine::combine_unknowns(&[range_value, inputs[0]], weights));
        Ok((point, inputs[0], label_sum))
    }
}
