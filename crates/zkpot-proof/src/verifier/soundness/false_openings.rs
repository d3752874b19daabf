//! Provers of a false score that change a commitment's contents after its challenges are known.

use ark_ff::Field as _;
use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;

use super::cheating_prover::{
    CheatingProver, FORMAT, HINT_LENGTH, REJECTED, ScalarIndexes, Strategy,
};
use super::forgery::{Forgery, LINEAR, ONE_LAYER};
use super::transcript::Challenges;
use crate::VerifyError;
use crate::field::{Field, ONE, ZERO, to_scalar};
use crate::generators::{VALUE_GENERATOR, derive_column_generator};
use crate::prover::channel::{Channel, ProofWriter};
use crate::prover::polynomial::Polynomial;
use crate::testing::ValueDistribution;

/// Every recorded equation holds, but for a table other than the committed one.
#[test]
fn rejects_sumcheck_on_another_table() {
    for shape in [LINEAR, ONE_LAYER] {
        let other = Forgery::generate_with(shape, ValueDistribution::Uniform, 3);
        let committed = Forgery { score: other.score, ..Forgery::generate(shape) };
        let (prover, mut writer) = CheatingProver::commit_table(&committed);
        prover.run_sumcheck(&other.table, &mut writer);
        let opening = prover.derive_opening(&mut writer);
        assert_eq!(prover.compute_residual(&opening, &other.table, &writer), ZERO);
        assert_eq!(prover.submit_proof(&opening, &mut writer), REJECTED);
    }
}

/// Adds a point to the blinded point at `index`, counted from its creation.
pub(super) struct PointEditor<'a> {
    writer: &'a mut ProofWriter,
    index: usize,
    sent_count: usize,
    compute_term: &'a dyn Fn(&[Field]) -> RistrettoPoint,
    round_challenges: Vec<Field>,
}

impl<'a> PointEditor<'a> {
    pub fn new(
        writer: &'a mut ProofWriter,
        index: usize,
        compute_term: &'a dyn Fn(&[Field]) -> RistrettoPoint,
    ) -> Self {
        Self { writer, index, sent_count: 0, compute_term, round_challenges: Vec::new() }
    }
}

impl Channel for PointEditor<'_> {
    fn get_writer(&mut self) -> &mut ProofWriter {
        self.writer
    }

    fn send_blinded(&mut self, mut point: RistrettoPoint) -> Field {
        if self.sent_count == self.index {
            point += (self.compute_term)(&self.round_challenges);
        }
        self.sent_count += 1;
        self.writer.send_blinded(point)
    }

    fn exchange_round(&mut self, polynomial: Polynomial) -> Field {
        self.send_hidden(&polynomial.0);
        let challenge = self.draw_challenge();
        self.round_challenges.push(challenge);
        challenge
    }
}

impl Strategy for PointEditor<'_> {}

/// Returns the power of `x` that multiplies each cross term.
fn list_exponents() -> &'static [i32] {
    if FORMAT.has_table { &[-3, -2, -1, 1, 2, 3] } else { &[-1, 1] }
}

/// Returns the sum of the constraints on the table of `forgery`, less the target.
fn measure_sum_error(forgery: &Forgery) -> Field {
    let (prover, mut writer) = CheatingProver::commit_table(forgery);
    prover.run_sumcheck(&forgery.table, &mut writer);
    prover.compute_sum_error(&writer.openings[0].values)
}

/// The last hidden message has a part on the generators of the first. That part is a line that is
/// zero at `r_0` and corrects the first round's sum. Only the powers of `rho` keep the two apart.
fn submit_overlapping_message(forgery: &Forgery) -> Result<(), VerifyError> {
    let sum_error = measure_sum_error(forgery);
    let compute_line = |r: Field| [r, -ONE].map(|value| value * sum_error / (ONE - r - r));
    let commit_line = |point: &[Field]| {
        let terms = compute_line(point[0]).into_iter().enumerate();
        terms.map(|(index, value)| derive_column_generator(index) * to_scalar(value)).sum()
    };
    let (prover, mut writer) = CheatingProver::commit_table(forgery);
    let last_index = forgery.layout.get_variable_count() + 2;
    prover
        .run_sumcheck(&forgery.table, &mut PointEditor::new(&mut writer, last_index, &commit_line));
    let opening = prover.derive_opening(&mut writer);
    let line = compute_line(opening.claim.column_point[0]);
    let add_line = |writer: &mut ProofWriter, scale: Field| {
        writer.openings[0].values.iter_mut().zip(line).for_each(|(sum, term)| *sum += scale * term);
    };
    add_line(&mut writer, ONE);
    assert_eq!(prover.compute_residual(&opening, &forgery.table, &writer), ZERO);
    // The prover opens what the weighted sum of the messages really contains.
    let weights = &opening.claim.message_weights;
    add_line(&mut writer, weights[last_index] / weights[0] - ONE);
    prover.submit_proof(&opening, &mut writer)
}

#[test]
fn rejects_message_that_changes_an_earlier_message() {
    assert_eq!(submit_overlapping_message(&Forgery::generate(ONE_LAYER)), Ok(()));
    assert_eq!(submit_overlapping_message(&Forgery::generate_false_score(ONE_LAYER)), REJECTED);
}

/// The cross term of the weight `x`, which is sent after `lambda` and `rho`, has a part on `G[0]` that cancels the residual.
/// Only `xi` keeps that part out of the hidden messages.
fn submit_overlapping_cross_term(forgery: &Forgery) -> Result<(), VerifyError> {
    let (prover, mut writer) = CheatingProver::commit_table(forgery);
    let opening = prover.reduce_to_opening(&mut writer);
    let residual = prover.compute_residual(&opening, &forgery.table, &writer);
    let change = -residual / opening.claim.coefficients.to_vec()[0];
    writer.openings[0].values[0] += change / opening.claim.message_weights[0];
    assert_eq!(prover.compute_residual(&opening, &forgery.table, &writer), ZERO);
    let commit_change = |_: &[Field]| derive_column_generator(0) * to_scalar(change);
    let index = list_exponents().iter().position(|&exponent| exponent == 1).unwrap();
    prover.submit_proof(&opening, &mut PointEditor::new(&mut writer, index, &commit_change))
}

#[test]
fn rejects_cross_term_that_changes_a_message() {
    assert_eq!(submit_overlapping_cross_term(&Forgery::generate(ONE_LAYER)), Ok(()));
    assert_eq!(submit_overlapping_cross_term(&Forgery::generate_false_score(ONE_LAYER)), REJECTED);
}

/// For each point that is not a model row or a hint, returns the verifier's result for a proof in
/// which that point is solved from the final equation, with the challenges of a first attempt.
fn submit_solved_points(forgery: &Forgery) -> Vec<Result<(), VerifyError>> {
    let (prover, mut writer) = CheatingProver::commit_table(forgery);
    let opening = prover.reduce_to_opening(&mut writer);
    let residual = prover.compute_residual(&opening, &forgery.table, &writer);
    let first_result = prover.submit_proof(&opening, &mut writer);
    assert_eq!(first_result.is_ok(), forgery.list_violations().is_empty());
    let challenges = Challenges::replay(&prover.get_instance(), &writer.bytes);
    let [x, xi, zeta] = ["x", "xi", "zeta"].map(|name| challenges.get_value(name));

    // The weight of each element in `Q + Nonce / zeta`.
    let (layout, claim) = (&forgery.layout, &opening.claim);
    let mut weights: Vec<Option<Field>> = claim.row_weights.iter().copied().map(Some).collect();
    weights[..layout.model_plane_count].fill(None);
    let scalars = ScalarIndexes::new(layout);
    weights.extend(vec![None; scalars.sums.len()]);
    weights.extend(claim.message_weights.iter().map(|weight| Some(x * weight)));
    weights.extend(vec![None; scalars.masked_factors.len() + scalars.stated_values.len()]);
    weights
        .extend(list_exponents().iter().map(|&k| Some(xi * x.pow([(3 + k) as u64]) / x.pow([3]))));
    for bit in (0..layout.column_bits).rev() {
        let follows_hint = bit + 1 == FORMAT.hint_bits && !FORMAT.has_table;
        weights.extend(vec![None; if follows_hint { HINT_LENGTH } else { 0 }]);
        let challenge = challenges.get_value(&format!("q_{bit}"));
        weights.extend([Some(ONE / challenge), Some(challenge)]);
    }
    weights.push(Some(ONE / zeta));

    let submit_solved_point = |(index, weight): (usize, Option<Field>)| {
        let term = *VALUE_GENERATOR * to_scalar(xi * residual / weight?);
        let mut elements = writer.bytes.as_chunks().0.to_vec();
        let point = CompressedRistretto(elements[index]).decompress().unwrap();
        elements[index] = (point + term).compress().0;
        Some(prover.verify_proof(elements.as_flattened()))
    };
    weights.into_iter().enumerate().filter_map(submit_solved_point).collect()
}

#[test]
fn rejects_each_point_solved_after_its_challenge() {
    // There are 15 value rows, 19 messages, the cross terms, 24 folding points and the nonce.
    let count = 59 + list_exponents().len();
    assert_eq!(submit_solved_points(&Forgery::generate(ONE_LAYER)), vec![Ok(()); count]);
    assert_eq!(
        submit_solved_points(&Forgery::generate_false_score(ONE_LAYER)),
        vec![REJECTED; count]
    );
}
