//! Tables that are the inference of a network on other inputs than the benchmark's.

use std::sync::Arc;

use zkpot_model::{
    Architecture, Benchmark, InputOptions, MISSING_CODE, ModelError, OTHER_CATEGORY_CODE,
    to_feature,
};

use super::CONTEXT;
use super::cheating_prover::{REJECTED, submit_table};
use super::forgery::{Forgery, Violation, WIDE_TABLE};
use crate::testing::{ValueDistribution, generate_benchmark, generate_network, generate_table};
use crate::{Prover, Verifier, VerifyError};

/// The columns are a number, a number with fractions and a category.
const COLUMN_COUNT: usize = 3;

#[test]
fn rejects_inference_on_another_code_or_fraction() {
    let honest = Forgery::generate_on_table((9, COLUMN_COUNT, &[]), WIDE_TABLE);
    let edit_first_row = |codes: [u16; COLUMN_COUNT], fraction: i16| {
        let benchmark = &honest.benchmark;
        let (mut features, mut fractions) =
            (benchmark.get_features().to_vec(), benchmark.get_fractions().to_vec());
        features[..COLUMN_COUNT].copy_from_slice(&codes.map(to_feature));
        fractions[0] = fraction;
        let (schema, labels) = (benchmark.get_schema().clone(), benchmark.get_labels().to_vec());
        Arc::new(Benchmark::with_fractions(schema, [0; 32], features, labels, fractions).unwrap())
    };
    let benchmark = edit_first_row([8000, 9000, 1], 0);
    for edited in [
        edit_first_row([8001, 9000, 1], 0),
        edit_first_row([MISSING_CODE, 9000, 1], 0),
        edit_first_row([8000, 9000, 1], 64),
        edit_first_row([8000, 9000, 2], 0),
        edit_first_row([8000, 9000, OTHER_CATEGORY_CODE], 0),
        edit_first_row([8000, 9000, MISSING_CODE], 0),
    ] {
        let mut forgery = Forgery { benchmark: edited, ..honest.clone() };
        forgery.run_inference(0);
        assert_eq!(submit_table(&forgery), Ok(()));
        forgery.benchmark = benchmark.clone();
        assert_eq!(forgery.list_violations(), [Violation::UnitEquation(0)]);
        assert_eq!(submit_table(&forgery), REJECTED);
    }
}

/// Missing flags and logarithms are equally many, so these architectures have one layout.
#[test]
fn commitment_fixes_the_input_options() {
    let benchmark = Arc::new(generate_table(9, COLUMN_COUNT, ValueDistribution::Uniform, 1));
    let (schema, [flags, logarithms]) =
        (benchmark.get_schema(), [1, 2].map(InputOptions::from_bits));
    let model = generate_network(schema, &[], flags, ValueDistribution::Uniform, 2);
    let (mut statement, proof) = Prover::new(benchmark.clone()).prove(&CONTEXT, &model).unwrap();
    statement.shape = Architecture::for_schema(schema, &[], logarithms).unwrap().into();
    let result = Verifier::new(benchmark).verify(&statement, &proof);
    assert_eq!(result, Err(VerifyError::CommitmentMismatch));
}

#[test]
fn rejects_an_architecture_that_the_schema_does_not_have() {
    let table = Arc::new(generate_table(9, COLUMN_COUNT, ValueDistribution::Uniform, 1));
    let model = generate_network(table.get_schema(), &[], WIDE_TABLE, ValueDistribution::Zero, 2);
    let (mut statement, proof) = Prover::new(table.clone()).prove(&CONTEXT, &model).unwrap();
    let format_1_benchmark =
        Arc::new(generate_benchmark(9, COLUMN_COUNT, ValueDistribution::Zero, 1));
    statement.shape =
        Architecture::with_options(COLUMN_COUNT, &[], InputOptions::from_bits(4)).unwrap().into();
    let results =
        [format_1_benchmark, table].map(|rows| Verifier::new(rows).verify(&statement, &proof));
    let expected = [ModelError::InputOptions, ModelError::FeatureCount { expected: 3, actual: 6 }];
    assert_eq!(results, expected.map(|error| Err(error.into())));
}
