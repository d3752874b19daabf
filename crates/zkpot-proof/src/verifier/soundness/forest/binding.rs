//! A forest's commitment fixes its bank, schema, shape and every model row.

use zkpot_model::{Benchmark, FeatureSchema, ForestShape, ModelShape};

use super::cheating_prover::CheatingProver;
use super::forgery::{FEATURE_COUNT, Forgery};
use crate::VerifyError;
use crate::field::{ONE, ZERO};
use crate::forest::layout::MODEL_PLANE;
use crate::layout::LANE_BITS;
use crate::matrix::MatrixLayout;
use crate::statement::hash_model_rows;
use crate::testing::{ForestDimensions, SplitStyle, generate_code_benchmark, generate_forest};

const MISMATCH: Result<(), VerifyError> = Err(VerifyError::CommitmentMismatch);

fn compute_table_commitment(forgery: &Forgery) -> [u8; 32] {
    CheatingProver::commit_table(forgery).statement.commitment
}

#[test]
fn rejects_forest_rows_under_another_bank() {
    let forgery = Forgery::generate();
    let mut prover = CheatingProver::commit_table(&forgery);
    prover.statement.context.bank_id += 1;
    assert_eq!(prover.submit_honest_steps(), MISMATCH);
}

#[test]
fn rejects_forest_rows_under_another_schema() {
    let mut forgery = Forgery::generate();
    let (commitment, benchmark) = (compute_table_commitment(&forgery), forgery.benchmark.clone());
    let schema =
        FeatureSchema::new(benchmark.get_schema().get_columns().to_vec(), "other".into()).unwrap();
    let (features, labels) = (benchmark.get_features().into(), benchmark.get_labels().into());
    forgery.benchmark =
        Benchmark::new(schema, Benchmark::PUBLIC_SALT, features, labels).unwrap().into();
    let mut prover = CheatingProver::commit_table(&forgery);
    assert_eq!(prover.submit_honest_steps(), Ok(()));
    prover.statement.commitment = commitment;
    assert_eq!(prover.submit_honest_steps(), MISMATCH);
}

/// The same rows are another function under another shape, which a bank could choose after the benchmark.
#[test]
fn rejects_forest_rows_under_another_shape() {
    let forgery = Forgery::generate();
    let mut prover = CheatingProver::commit_table(&forgery);
    let other_shape = ForestShape::new(FEATURE_COUNT, 32, 16, 8, 8).unwrap();
    assert_ne!(ModelShape::Forest(other_shape.clone()), prover.statement.shape);
    let (bank_id, schema_digest) = (prover.statement.context.bank_id, forgery.model.schema_digest);
    let model_rows = &prover.rows[..forgery.layout.count_model_rows()];
    prover.statement.commitment =
        hash_model_rows(bank_id, &other_shape, &schema_digest, model_rows);
    assert_eq!(prover.submit_honest_steps(), MISMATCH);
}

/// The changed entry is in the last row and has no weight, so the table stays valid.
#[test]
fn rejects_change_to_the_last_forest_row() {
    let mut forgery = Forgery::generate();
    let commitment = compute_table_commitment(&forgery);
    forgery.table.planes[MODEL_PLANE].push([ONE; 16]);
    let mut prover = CheatingProver::commit_table(&forgery);
    prover.statement.commitment = commitment;
    assert_eq!(prover.submit_honest_steps(), MISMATCH);
}

/// A large benchmark has more columns than the model's rows use. What a bank has committed to in them
/// must not change its function there.
#[test]
fn unused_columns_of_the_model_rows_have_no_weight() {
    let benchmark = generate_code_benchmark(2049, 1, 1);
    let model = generate_forest(
        benchmark.get_schema(),
        ForestDimensions::new(1, 2, 1, SplitStyle::Thresholds),
        1,
    );
    let mut forgery = Forgery::new(benchmark, model);
    assert!(forgery.layout.get_column_bits() > forgery.layout.model_column_bits);
    let digits =
        &mut forgery.table.planes[MODEL_PLANE][1 << (forgery.layout.model_column_bits - LANE_BITS)];
    assert_eq!(std::mem::replace(digits, [ONE; 16]), [ZERO; 16]);
    assert_eq!(CheatingProver::commit_table(&forgery).submit_honest_steps(), Ok(()));
}
