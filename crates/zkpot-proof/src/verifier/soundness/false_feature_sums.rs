//! Provers of a false table whose proofs fail only the check of the feature sums.
//!
//! The first layer's equations contain the features only through their sums. So false sums can make
//! up for any error in that layer, and the rest of the proof is honest.

use rayon::prelude::*;

use super::cheating_prover::{CheatingProver, REJECTED};
use super::forgery::{Forgery, NARROW_TABLE, Shape, Violation, WIDE_TABLE};
use crate::field::{Field, ONE, ZERO};
use crate::multilinear::build_eq_table;
use crate::prover::channel::{Channel, ProofWriter};
use crate::prover::draw_constraints;
use crate::verifier::secret::BenchmarkKey;
use crate::{Statement, Verifier, VerifyError};

/// Has three input groups, the last with one feature.
const SHAPE: Shape = (9, 33, &[]);
/// Each group of inputs has 134 or 264 of them, and so more than one projection.
const TABLE_SHAPE: Shape = (9, 200, &[]);

/// Changes the sums of the given features in the given proportions, so that they cancel
/// `logit_error` in row 0.
struct SumEditor<'a> {
    writer: &'a mut ProofWriter,
    forgery: &'a Forgery,
    logit_error: Field,
    proportions: &'a [(usize, Field)],
    challenges: Vec<Field>,
}

impl Channel for SumEditor<'_> {
    fn get_writer(&mut self) -> &mut ProofWriter {
        self.writer
    }

    fn draw_challenge(&mut self) -> Field {
        let challenge = self.writer.draw_challenge();
        self.challenges.push(challenge);
        challenge
    }

    fn send_feature_sums(&mut self, mut sums: Vec<Field>) -> Vec<Field> {
        let forgery = self.forgery;
        let row_weight = build_eq_table(forgery.layout.split_point(&self.challenges).1)[0];
        let offset = Field::from(forgery.layout.layers[0].shape.get_weight_bound());
        let read_weight =
            |feature: usize| forgery.read_number(&forgery.locate_weight(0, 0, feature)) - offset;
        let effect: Field = self.proportions.iter().map(|&(f, value)| read_weight(f) * value).sum();
        for &(feature, value) in self.proportions {
            sums[feature] += row_weight * self.logit_error * value / effect;
        }
        self.writer.send_feature_sums(sums)
    }
}

/// Returns a table in which row 0 has the other prediction, and the error of that row's logit.
fn invert_first_prediction(honest: &Forgery) -> (Forgery, Field) {
    let mut forgery = honest.clone();
    let prediction = forgery.get_entry_mut(honest.locate_prediction(0));
    *prediction = ONE - *prediction;
    forgery.run_inference(1);
    assert_ne!(forgery.score, honest.score);
    assert_eq!(forgery.list_violations(), [Violation::UnitEquation(0)]);
    let digits = honest.locate_value(0, 0, 0);
    let logit_error = forgery.read_number(&digits) - honest.read_number(&digits);
    (forgery, logit_error)
}

/// Returns the forgery and a new verifier's result. Asserts that every recorded equation holds.
fn forge_proof(
    honest: &Forgery,
    proportions: &[(usize, Field)],
) -> (Statement, Vec<u8>, Result<(), VerifyError>) {
    let (forgery, logit_error) = &invert_first_prediction(honest);
    let (prover, mut writer) = CheatingProver::commit_table_and_draw(
        forgery,
        |_| {},
        |instance, writer| {
            let (logit_error, challenges) = (*logit_error, Vec::new());
            let mut editor = SumEditor { writer, forgery, logit_error, proportions, challenges };
            draw_constraints(instance, &mut editor)
        },
    );
    let opening = prover.reduce_to_opening(&mut writer);
    assert_eq!(prover.compute_residual(&opening, &forgery.table, &writer), ZERO);
    let result = prover.submit_proof(&opening, &mut writer);
    (prover.statement, writer.bytes, result)
}

#[test]
fn rejects_false_sum_of_each_feature() {
    (0..SHAPE.1).into_par_iter().for_each(|feature| {
        assert_eq!(
            forge_proof(&Forgery::generate(SHAPE), &[(feature, ONE)]).2,
            REJECTED,
            "feature {feature}"
        );
    });
}

#[test]
fn rejects_false_sum_at_each_end_of_each_projection_of_a_table() {
    let ends = [0, 134, 134 + 264, 2 * 134 + 264]
        .map(|start| [start, start + 127, start + 128, start + 133]);
    for options in [NARROW_TABLE, WIDE_TABLE] {
        let honest = Forgery::generate_on_table(TABLE_SHAPE, options);
        assert_eq!(honest.layout.layers[0].shape.input_count, 3 * 134 + 264);
        ends.as_flattened().par_iter().chain(&[134 + 263]).for_each(|&input| {
            assert_eq!(forge_proof(&honest, &[(input, ONE)]).2, REJECTED, "input {input}");
        });
    }
}

#[test]
fn rejects_false_sums_whose_changes_cancel() {
    for feature in [1, 8, 16, SHAPE.1 - 1] {
        assert_eq!(
            forge_proof(&Forgery::generate(SHAPE), &[(0, ONE), (feature, -ONE)]).2,
            REJECTED,
            "feature {feature}"
        );
    }
}

/// Input 1 is in the group of input 0. The others are the first of each later group.
#[test]
fn rejects_false_table_sums_whose_changes_cancel() {
    for options in [NARROW_TABLE, WIDE_TABLE] {
        let honest = Forgery::generate_on_table(TABLE_SHAPE, options);
        [1, 134, 134 + 264, 2 * 134 + 264].into_par_iter().for_each(|input| {
            let result = forge_proof(&honest, &[(0, ONE), (input, -ONE)]).2;
            assert_eq!(result, REJECTED, "input {input}");
        });
    }
}

/// This shows that the forgeries above pass every other check.
#[test]
fn feature_key_forges_for_one_verifier_until_it_is_renewed() {
    let verifier = Verifier::new(Forgery::generate(SHAPE).benchmark);
    let key = verifier.packed_benchmark.feature_key.load();
    let [first, second] = [0, 1].map(|feature| Field::from(key.factors[feature]));
    let (statement, proof, other_result) =
        forge_proof(&Forgery::generate(SHAPE), &[(0, second), (1, -first)]);
    assert_eq!(other_result, REJECTED);
    assert_eq!(verifier.verify_with_dalek(&statement, &proof), REJECTED);

    assert_eq!(verifier.verify_batch_with_vectors(&[(&statement, &proof)]), [Ok(())]);
    verifier.packed_benchmark.feature_key.store(key.generate_successor());
    assert_eq!(verifier.verify_batch_with_vectors(&[(&statement, &proof)]), [REJECTED]);
}

/// The reference backend uses a secret only for inputs that are not plain.
#[test]
fn dalek_projection_forges_for_one_verifier_until_it_is_renewed() {
    let honest = Forgery::generate_on_table(TABLE_SHAPE, NARROW_TABLE);
    let verifier = Verifier::new(honest.benchmark.clone());
    let key = verifier.projected_benchmark.load();
    let [first, second] = [0, 1].map(|input| Field::from(key.load_value_factors()[input]));
    let (statement, proof, other_result) = forge_proof(&honest, &[(0, second), (1, -first)]);
    assert_eq!(other_result, REJECTED);
    assert_eq!(verifier.verify_batch_with_vectors(&[(&statement, &proof)]), [REJECTED]);

    assert_eq!(verifier.verify_with_dalek(&statement, &proof), Ok(()));
    verifier.projected_benchmark.store(key.generate_successor());
    assert_eq!(verifier.verify_with_dalek(&statement, &proof), REJECTED);
}
