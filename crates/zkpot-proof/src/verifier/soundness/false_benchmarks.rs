//! Provers of version 3 that satisfy every recorded equation, with false sums of the benchmark. Only
//! the opening of the benchmark's table can refute them.

use std::sync::Arc;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::traits::IsIdentity;
use zkpot_model::Benchmark;

use super::cheating_prover::{CheatingProver, Opening, REJECTED};
use super::false_openings::PointEditor;
use super::false_sumchecks::{Deviation, assert_rejected};
use super::forgery::{Forgery, LINEAR, ONE_LAYER, Shape, Violation};
use super::transcript::Challenges;
use crate::benchmark_sums::BenchmarkSums;
use crate::benchmark_table::InputCache;
use crate::constraints::Constraints;
use crate::field::{Field, ONE, ZERO, to_scalar};
use crate::generators::derive_column_generator;
use crate::multilinear::evaluate_eq_at_index;
use crate::prover::channel::{Channel, ProofWriter};
use crate::prover::draw_constraints;
use crate::statement::Instance;
use crate::testing::create_verifier;
use crate::verifier::soundness::support::{read_equation, relabel_table, sum_final_equation};
use crate::{ProofVersion, TableError, TableKind, Verifier, VerifyError};

/// Each series of the benchmark's table has two rows, and its last column is short.
const TABLE_BLOCKS: Shape = (4097, 17, &[]);

#[test]
fn rejects_false_input_terms() {
    assert_rejected(&Forgery::generate_false_score(ONE_LAYER), Deviation::StatedValues([1, 0]));
}

#[test]
fn rejects_false_label_sum() {
    assert_rejected(&Forgery::generate_false_score(ONE_LAYER), Deviation::StatedValues([0, 1]));
}

/// The errors would cancel if `kappa` were 1.
#[test]
fn rejects_stated_values_whose_errors_cancel_without_kappa() {
    assert_rejected(&Forgery::generate_false_score(ONE_LAYER), Deviation::StatedValues([1, -1]));
}

#[test]
fn rejects_stated_values_chosen_for_an_earlier_challenge() {
    let forgery = Forgery::generate_false_score(ONE_LAYER);
    assert_rejected(&forgery, Deviation::StatedValuesForKnownKappa);
}

/// `xtotal` removes the weights' offset. A false one moves the logit of row 0 across zero.
#[test]
fn rejects_false_input_total() {
    let mut forgery = Forgery::generate(LINEAR);
    let (digits, layer) = (forgery.locate_value(0, 0, 0), forgery.layout.layers[0].shape);
    let is_positive = forgery.read_number(&[forgery.locate_prediction(0)]) == ONE;
    let shift = if is_positive { -1 } else { 1 } * layer.get_bias_bound();
    forgery.add_to_number(&digits, shift);
    let original_score = forgery.score;
    forgery.run_inference(1);
    assert_ne!(forgery.score, original_score);
    assert_eq!(forgery.list_violations(), [Violation::UnitEquation(0)]);

    let mut error = ZERO;
    let send_false_total = |instance: &Instance, writer: &mut ProofWriter| {
        let tau = writer.draw_point(instance.layout.get_variable_count());
        let tau_sample = instance.layout.split_point(&tau).1;
        let sums = instance.benchmark.sum_features(instance.layout.input_options, tau_sample);
        error =
            evaluate_eq_at_index(tau_sample, 0) * Field::from(-shift / layer.get_weight_bound());
        writer.send_scalars(&[sums.iter().sum::<Field>() + error]);
        Constraints::new(instance, tau, writer.draw_challenge(), &sums)
    };
    let (prover, mut writer) =
        CheatingProver::commit_table_and_draw(&forgery, |_| {}, send_false_total);
    let opening = prover.reduce_to_opening(&mut writer);
    let residual = prover.compute_residual(&opening, &forgery.table, &writer);
    assert_eq!(prover.submit_proof(&opening, &mut writer), REJECTED);
    assert_eq!(residual, opening.weigh_stated_errors(&[error, ZERO, ZERO]));
}

/// The inference on other rows, under the true benchmark's digest.
struct AlteredRows {
    altered: Arc<Benchmark>,
    forgery: Forgery,
}

impl AlteredRows {
    fn new(shape: Shape, edit_rows: fn(&mut [i16], &mut [bool])) -> Self {
        let honest = Forgery::generate(shape);
        let benchmark = honest.benchmark.clone();
        let (mut features, mut labels) =
            (benchmark.get_features().to_vec(), benchmark.get_labels().to_vec());
        edit_rows(&mut features, &mut labels);
        let schema = benchmark.get_schema().clone();
        let altered = Arc::new(Benchmark::new(schema, [0; 32], features, labels).unwrap());
        assert_ne!(altered, benchmark);
        let mut forgery = Forgery { benchmark: altered.clone(), ..honest };
        forgery.run_inference(0);
        Self { altered, forgery: Forgery { benchmark, ..forgery } }
    }

    fn run_sumcheck(&self) -> (CheatingProver<'_>, Opening, ProofWriter) {
        let draw_altered = |instance: &Instance, writer: &mut ProofWriter| {
            draw_constraints(&Instance { benchmark: &self.altered, ..*instance }, writer)
        };
        let (prover, mut writer) =
            CheatingProver::commit_table_and_draw(&self.forgery, |_| {}, draw_altered);
        prover.run_sumcheck_on(&self.altered, &self.forgery.table, &mut writer);
        let opening = prover.derive_opening(&mut writer);
        (prover, opening, writer)
    }

    /// Returns a proof that opens the altered rows' table, and a verifier that has that table.
    fn open_altered_table(&self) -> (CheatingProver<'_>, Vec<u8>, Verifier) {
        let ((prover, opening, mut writer), benchmark) =
            (self.run_sumcheck(), &self.forgery.benchmark);
        let table =
            relabel_table(&self.altered, benchmark, TableKind::from_shape(&prover.statement.shape));
        writer.table = Some(table.clone());
        prover.send_opening(&opening, &self.altered, &mut writer);
        let verifier = Verifier::new(benchmark.clone());
        verifier.insert_table(table).unwrap();
        (prover, writer.bytes, verifier)
    }
}

fn change_last_cell(features: &mut [i16], _: &mut [bool]) {
    features[features.len() - 1] /= 2;
}

/// Keeps `xtotal`.
fn exchange_cells(features: &mut [i16], _: &mut [bool]) {
    features.swap(0, 1);
}

fn exchange_labels(_: &mut [i16], labels: &mut [bool]) {
    labels.swap(0, labels.iter().rposition(|&label| label != labels[0]).unwrap());
}

fn list_altered_rows(shape: Shape) -> [AlteredRows; 3] {
    [change_last_cell, exchange_cells, exchange_labels].map(|edit| AlteredRows::new(shape, edit))
}

/// The final equation holds, so only the hint's check fails.
#[test]
fn rejects_opening_of_the_table_of_other_rows() {
    for rows in list_altered_rows(TABLE_BLOCKS) {
        let (prover, proof, faulty_verifier) = rows.open_altered_table();
        let (statement, batch) = (&prover.statement, [(&prover.statement, &proof[..])]);
        assert_eq!(faulty_verifier.verify_batch_with_vectors(&batch), [Ok(())], "the control");
        let verifier = create_verifier(&rows.forgery.benchmark, statement);
        assert!(sum_final_equation(&read_equation(&verifier, statement, &proof)).is_identity());
        assert_eq!(prover.verify_proof(&proof), REJECTED);
    }
}

/// The hint is right, so only the final equation fails.
#[test]
fn rejects_combination_of_other_rows_with_the_true_table() {
    for rows in list_altered_rows(TABLE_BLOCKS) {
        let (prover, opening, mut writer) = rows.run_sumcheck();
        prover.send_opening(&opening, &rows.altered, &mut writer);
        assert_eq!(prover.verify_proof(&writer.bytes), REJECTED);
    }
}

/// The vector kernels compute the table, so dalek must not take it on trust.
#[test]
fn dalek_refuses_a_false_table() {
    let rows = AlteredRows::new(LINEAR, change_last_cell);
    for has_warm_up in [false, true] {
        let (prover, proof, verifier) = rows.open_altered_table();
        let error = TableError::RowMismatch(TableKind::from_shape(&prover.statement.shape));
        if has_warm_up {
            assert_eq!(verifier.create_dalek_warm_up(ProofVersion::V3)(), Err(error.clone()));
        }
        for _ in 0..2 {
            let result = verifier.verify_with_dalek(&prover.statement, &proof);
            assert_eq!(result, Err(VerifyError::Table(error.clone())));
        }
    }
}

/// `T_2` or `T_3` has the part on `G` that turns the true `v1` or `v2` into that of other rows. Only `xi`
/// keeps it out of them.
#[test]
fn rejects_cross_term_that_changes_the_benchmark() {
    for (form_index, edit) in [(0, change_last_cell as fn(&mut _, &mut _)), (1, exchange_labels)] {
        let rows = AlteredRows::new(LINEAR, edit);
        let (prover, opening, mut writer) = rows.run_sumcheck();
        let (layout, forms) = opening.claim.table_forms.as_ref().unwrap();
        let [true_row, altered_row] = [&rows.forgery.benchmark, &rows.altered]
            .map(|rows| forms[form_index].combine_rows(layout, rows, &InputCache::default()));
        let changes = altered_row.iter().zip(&true_row).enumerate().filter(|(_, (a, b))| a != b);
        let term: RistrettoPoint = changes
            .map(|(column, (a, b))| derive_column_generator(column) * to_scalar(*a - b))
            .sum();
        let get_term = |_: &[Field]| term;
        let mut editor = PointEditor::new(&mut writer, 4 + form_index, &get_term);
        prover.send_opening(&opening, &rows.altered, &mut editor);
        assert_eq!(prover.verify_proof(&writer.bytes), REJECTED);

        let challenges = Challenges::replay(&prover.get_instance(), &writer.bytes);
        let [x, xi] = ["x", "xi"].map(|name| challenges.get_value(name));
        let verifier = create_verifier(&rows.forgery.benchmark, &prover.statement);
        let actual =
            sum_final_equation(&read_equation(&verifier, &prover.statement, &writer.bytes));
        assert_eq!(actual, term * to_scalar((xi - ONE) * x * x * [ONE, x][form_index]));
    }
}

#[test]
fn rejects_generator_in_each_cross_term() {
    let honest = Forgery::generate(LINEAR);
    for index in 0..6 {
        let (prover, mut writer) = CheatingProver::commit_table(&honest);
        let opening = prover.reduce_to_opening(&mut writer);
        let get_term = |_: &[Field]| derive_column_generator(0);
        let result =
            prover.submit_proof(&opening, &mut PointEditor::new(&mut writer, index, &get_term));
        assert_eq!(result, REJECTED, "cross term {index}");
    }
}
