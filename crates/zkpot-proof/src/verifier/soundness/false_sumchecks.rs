//! Provers of a false score that satisfy all recorded equations but one.
//!
//! The prover adjusts each round's polynomial so that the round's equation holds, which carries the
//! error forward, and disposes of the error in the equation that the test chooses.

use super::cheating_prover::{CheatingProver, REJECTED, Strategy};
use super::forgery::{Forgery, LINEAR, ONE_LAYER, SHAPES, THREE_LAYERS, TWO_LAYERS};
use crate::VerifyError;
use crate::constraints::ScoreTerm;
use crate::field::{Field, ONE, ZERO, compute_inner_product, iter_powers};
use crate::layout::LANE_BITS;
use crate::multilinear::{build_eq_table, evaluate_eq, evaluate_eq_at_index, evaluate_table};
use crate::prover::channel::{Channel, ProofWriter};
use crate::prover::lane_rounds::BoundLanes;
use crate::prover::polynomial::Polynomial;
use crate::prover::sample_rounds::BoundSamples;
use crate::prover::table::DigitTable;

/// The indexes of a gate's factors.
const SIGN: usize = 0;
const MAGNITUDE: usize = 1;
const WEIGHT: usize = 2;
/// The index of the first mask in the last hidden message.
const FIRST_MASK_INDEX: usize = 9;

/// The false message that disposes of the error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Deviation {
    /// The polynomial of this round does not add up to the claim.
    Round(usize),
    /// The claims about one factor of the gates are changed in the given proportions.
    GateClaims { factor: usize, proportions: &'static [i8] },
    /// `product` is not the sum of the gates' products.
    Product,
    /// `product` is false, and this masked factor is changed to agree with it.
    MaskedFactor(usize),
    /// The hidden mask of `d` is not the one in `d'`. This leaves the error where it is.
    DigitMask,
    /// `range_0` is not `P(d)`.
    RangeValue,
    /// In version 3, `xterms` and `ysum` are false in the given proportions, and every equation holds.
    #[allow(dead_code, reason = "only version 3 states values")]
    StatedValues([i8; 2]),
    /// Likewise, and their errors cancel if `kappa` is the challenge that precedes them.
    #[allow(dead_code, reason = "only version 3 states values")]
    StatedValuesForKnownKappa,
    /// No message does, so the last equation fails.
    None,
}

struct SumcheckStrategy<'a> {
    prover: &'a CheatingProver<'a>,
    writer: ProofWriter,
    deviation: Deviation,
    point: Vec<Field>,
    /// The verifier's claim less the prover's sum.
    error: Field,
    /// The changes of the gates' claims, and of `product`.
    claim_changes: Vec<Field>,
    product_change: Field,
    /// The number and the value of the expression that is not zero.
    failure: (usize, Field),
    stated_errors: [Field; 3],
}

impl SumcheckStrategy<'_> {
    fn get_gate_count(&self) -> usize {
        self.prover.constraints.gates.len()
    }

    /// Returns the number of the expression for `P(d')`. Two more expressions follow it.
    fn get_range_equation_number(&self) -> usize {
        self.prover.constraints.tau.len() + 3 * self.get_gate_count() + 2
    }

    fn take_error(&mut self) -> Field {
        std::mem::take(&mut self.error)
    }

    /// Chooses changes in `proportions` whose inner product with `coefficients` is `total`.
    fn solve_changes(&mut self, proportions: &[i8], coefficients: &[Field], total: Field) {
        let proportions: Vec<Field> = proportions.iter().map(|&value| value.into()).collect();
        let scale = total / compute_inner_product(&proportions, coefficients);
        self.claim_changes = proportions.iter().map(|value| scale * value).collect();
    }

    /// The changed claims enter the sum with `weights`, so the next round cannot add up.
    fn fail_next_round(&mut self, weights: impl Iterator<Item = Field>) {
        self.error = self.claim_changes.iter().zip(weights).map(|(a, b)| b * a).sum();
        self.deviation = Deviation::Round(self.point.len());
    }

    fn edit_weights(&mut self, weights: &mut [Field]) {
        let Deviation::GateClaims { factor: WEIGHT, proportions } = self.deviation else { return };
        let CheatingProver { forgery, constraints, .. } = self.prover;
        let sample_weights = build_eq_table(forgery.layout.split_point(&constraints.tau).1);
        let sum_activations = |gate| {
            let products = forgery.table.sum_gate_products(gate, &sample_weights);
            evaluate_table(&products.concat(), &self.point.repeat(2))
        };
        let activation_sums: Vec<Field> = constraints.gates.iter().map(sum_activations).collect();
        let total = -self.take_error();
        self.solve_changes(proportions, &activation_sums, total);
        weights.iter_mut().zip(&self.claim_changes).for_each(|(weight, change)| *weight += change);
    }

    fn edit_activations(&mut self, message: &mut [Field]) {
        use Deviation::{GateClaims, MaskedFactor, Product};
        if !matches!(self.deviation, GateClaims { .. } | Product | MaskedFactor(_)) {
            return;
        }
        let tau_sample = &self.prover.constraints.tau[LANE_BITS..self.point.len()];
        self.product_change =
            -self.take_error() / evaluate_eq(tau_sample, &self.point[LANE_BITS..]);
        *message.last_mut().unwrap() += self.product_change;
        self.failure = (self.get_range_equation_number() + 1, self.product_change);
        if let GateClaims { factor, proportions } = self.deviation {
            let gates = message.chunks(2).zip(&self.writer.openings[LANE_BITS].values);
            let cofactors: Vec<Field> = gates.map(|(pair, w)| pair[1 - factor] * w).collect();
            self.solve_changes(proportions, &cofactors, self.product_change);
            for (pair, change) in message.chunks_mut(2).zip(&self.claim_changes) {
                pair[factor] += change;
            }
        }
    }

    fn edit_products(&mut self, message: &mut [Field]) {
        let number = self.get_range_equation_number();
        match self.deviation {
            Deviation::RangeValue => {
                let change = self.error / evaluate_eq(&self.prover.constraints.tau, &self.point);
                message[1] += change;
                self.failure = (number, change);
            }
            Deviation::DigitMask => message[FIRST_MASK_INDEX] += ONE,
            Deviation::None => self.failure = (number + 2, self.error),
            _ => {}
        }
    }

    fn edit_stated_values(&mut self, values: &mut [Field; 2]) {
        let proportions = match self.deviation {
            Deviation::StatedValues(proportions) => proportions.map(Field::from),
            Deviation::StatedValuesForKnownKappa => {
                [self.writer.transcript.clone().draw_challenge(), -ONE]
            }
            _ => return,
        };
        let CheatingProver { forgery, constraints, .. } = self.prover;
        let (lane_point, _, plane_point) = forgery.layout.split_point(&self.point);
        let ScoreTerm { lane_weights, plane, label_weights } = &constraints.score_term;
        let label_weight = evaluate_table(lane_weights, lane_point)
            * evaluate_eq_at_index(plane_point, *plane)
            * (label_weights[1] - label_weights[0]);
        let digit = self.writer.openings.last().unwrap().values[0];
        let scale = self.take_error() / (digit * (proportions[0] + label_weight * proportions[1]));
        for index in 0..2 {
            self.stated_errors[1 + index] = scale * proportions[index];
            values[index] += self.stated_errors[1 + index];
        }
    }
}

impl Channel for SumcheckStrategy<'_> {
    fn get_writer(&mut self) -> &mut ProofWriter {
        &mut self.writer
    }

    fn exchange_round(&mut self, mut polynomial: Polynomial) -> Field {
        if self.point.is_empty() {
            self.error = -self.prover.compute_sum_error(&polynomial.0);
        }
        if self.deviation == Deviation::Round(self.point.len()) {
            self.failure = (self.point.len() + 1, -self.take_error());
        }
        // A constant adds to both `g(0)` and `g(1)`.
        self.error /= Field::from(2);
        polynomial.0[0] += self.error;
        let challenge = self.writer.exchange_round(polynomial);
        self.point.push(challenge);
        challenge
    }

    fn send_hidden(&mut self, values: &[Field]) {
        let mut values = values.to_vec();
        match self.writer.openings.len() - self.point.len() {
            0 => self.edit_weights(&mut values),
            1 => self.edit_activations(&mut values),
            _ => self.edit_products(&mut values),
        }
        self.writer.send_hidden(&values);
        if self.deviation == Deviation::DigitMask {
            let theta = self.writer.transcript.clone().draw_challenge();
            self.failure = (self.point.len() + 1, theta);
        }
    }

    fn send_scalars(&mut self, values: &[Field]) {
        let mut values = values.to_vec();
        // The number of masked factors is never 2.
        if let Ok(stated_values) = <&mut [Field; 2]>::try_from(&mut values[..]) {
            self.edit_stated_values(stated_values);
        } else if let Deviation::MaskedFactor(index) = self.deviation {
            let gate_product: Field = values[1 + index / 3 * 3..][..3].iter().product();
            let change = self.product_change * values[1 + index] / gate_product;
            values[1 + index] += change;
            self.failure = (self.point.len() + 2 + index, -change);
        }
        self.writer.send_scalars(&values);
    }
}

impl Strategy for SumcheckStrategy<'_> {
    fn edit_lanes(&mut self, lanes: &mut BoundLanes) {
        if let Deviation::GateClaims { factor: WEIGHT, .. } = self.deviation {
            lanes.gate_weights.clone_from(&self.writer.openings[LANE_BITS].values);
            self.fail_next_round(iter_powers(lanes.beta).skip(1));
        }
    }

    fn edit_samples(&mut self, samples: &mut BoundSamples) {
        if let Deviation::GateClaims { factor, .. } = self.deviation {
            for (factors, change) in samples.gate_factors.iter_mut().zip(&self.claim_changes) {
                factors[factor] += change;
            }
            self.fail_next_round(iter_powers(samples.gamma).skip(1 + factor).step_by(2));
        }
    }
}

/// Returns the verifier's result, and whether it saw the predicted expression and no other fail.
fn submit_deviation(forgery: &Forgery, deviation: Deviation) -> (Result<(), VerifyError>, bool) {
    let (prover, writer) = CheatingProver::commit_table(forgery);
    let mut strategy = SumcheckStrategy {
        prover: &prover,
        writer,
        deviation,
        point: Vec::new(),
        error: ZERO,
        claim_changes: Vec::new(),
        product_change: ZERO,
        failure: (0, ZERO),
        stated_errors: [ZERO; 3],
    };
    prover.run_sumcheck(&forgery.table, &mut strategy);
    let SumcheckStrategy { mut writer, failure: (number, value), stated_errors, .. } = strategy;
    let opening = prover.derive_opening(&mut writer);
    let residual = prover.compute_residual(&opening, &forgery.table, &writer);
    let is_as_predicted = residual
        == opening.weigh_expression(number, value) + opening.weigh_stated_errors(&stated_errors);
    (prover.submit_proof(&opening, &mut writer), is_as_predicted)
}

#[track_caller]
pub(super) fn assert_rejected(forgery: &Forgery, deviation: Deviation) {
    let result = submit_deviation(forgery, deviation);
    assert_eq!(result, (REJECTED, true), "{deviation:?} for {:?}", forgery.model);
}

/// With a true score the error is zero, and so are the changes.
#[test]
fn accepts_each_strategy_without_an_error() {
    let honest = Forgery::generate(TWO_LAYERS);
    for deviation in [
        Deviation::Round(3),
        Deviation::GateClaims { factor: WEIGHT, proportions: &[1] },
        Deviation::GateClaims { factor: SIGN, proportions: &[1, -1] },
        Deviation::MaskedFactor(0),
        Deviation::RangeValue,
        Deviation::None,
    ] {
        assert_eq!(submit_deviation(&honest, deviation), (Ok(()), true), "{deviation:?}");
    }
}

#[test]
fn rejects_error_in_each_round() {
    let forgery = Forgery::generate_false_score(ONE_LAYER);
    for round in 0..forgery.layout.get_variable_count() {
        assert_rejected(&forgery, Deviation::Round(round));
    }
}

#[test]
fn rejects_error_in_the_last_equation() {
    for shape in SHAPES {
        assert_rejected(&Forgery::generate_false_score(shape), Deviation::None);
    }
}

#[test]
fn rejects_false_gate_weights() {
    let forgery = Forgery::generate_false_score(TWO_LAYERS);
    // The last pair would cancel if two claims had the same weight.
    for proportions in [&[1][..], &[0, 0, 1], &[1, -1]] {
        assert_rejected(&forgery, Deviation::GateClaims { factor: WEIGHT, proportions });
    }
}

#[test]
fn rejects_false_gate_signs_or_magnitudes() {
    let forgery = Forgery::generate_false_score(TWO_LAYERS);
    for factor in [SIGN, MAGNITUDE] {
        for proportions in [&[1][..], &[0, 0, 1], &[1, -1]] {
            assert_rejected(&forgery, Deviation::GateClaims { factor, proportions });
        }
    }
}

/// A model without hidden layers has no gates, but its proof still has a `product`.
#[test]
fn rejects_false_sum_of_products() {
    for shape in [LINEAR, THREE_LAYERS] {
        assert_rejected(&Forgery::generate_false_score(shape), Deviation::Product);
    }
}

#[test]
fn rejects_false_masked_factors() {
    let forgery = Forgery::generate_false_score(TWO_LAYERS);
    for index in [SIGN, MAGNITUDE, WEIGHT, 2 * 3 + WEIGHT] {
        assert_rejected(&forgery, Deviation::MaskedFactor(index));
    }
    assert_rejected(&Forgery::generate(LINEAR), Deviation::DigitMask);
}

#[test]
fn rejects_false_range_value() {
    for shape in [LINEAR, TWO_LAYERS] {
        assert_rejected(&Forgery::generate_false_score(shape), Deviation::RangeValue);
    }
}
