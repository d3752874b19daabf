//! Honest proofs verify, and their scores equal those of the reference inference.

use std::sync::Arc;

use proptest::prelude::*;
use proptest::sample::select;
use zkpot_model::{Benchmark, InputOptions, PrivateModel};
use zkpot_proof::testing::{
    PROOF_VERSIONS, ValueDistribution, build_context, create_verifier, generate_benchmark,
    generate_model, generate_network, generate_table,
};
use zkpot_proof::{Prover, compute_commitment, get_proof_length};

fn assert_proves_reference_score(benchmark: Benchmark, model: &PrivateModel) {
    let benchmark = Arc::new(benchmark);
    let prover = Prover::new(benchmark.clone());
    let expected_score = model.model.compute_score(&benchmark).unwrap();
    for version in PROOF_VERSIONS {
        let (statement, proof) = prover.prove(&build_context(version), model).unwrap();
        assert_eq!(statement.score, expected_score);
        assert_eq!(statement.commitment, compute_commitment(model, statement.context.bank_id));
        let row_count = benchmark.get_row_count();
        assert_eq!(proof.len(), get_proof_length(&statement.shape, row_count, version));
        let verifier = create_verifier(&benchmark, &statement);
        assert_eq!(verifier.verify(&statement, &proof), Ok(()));
        assert_eq!(verifier.verify_with_dalek(&statement, &proof), Ok(()));
    }
}

fn check_shape(row_count: usize, feature_count: usize, widths: &[usize], kind: ValueDistribution) {
    let benchmark = generate_benchmark(row_count, feature_count, kind, 1);
    let model = generate_model(benchmark.get_schema(), widths, kind, 2);
    assert_proves_reference_score(benchmark, &model);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(
        std::env::var("PROPTEST_CASES").map_or(16, |cases| cases.parse().unwrap())
    ))]

    #[test]
    fn proves_the_reference_score_for_any_shape(
        row_count in prop_oneof![1..=20usize, 250..=260usize, 1..=700usize],
        feature_count in prop_oneof![1..=33usize, 1..=128usize],
        widths in prop::collection::vec(prop_oneof![3 => 1..=33usize, 1 => 1..=128usize], 0..=3),
        feature_distribution in select(&ValueDistribution::ALL[..4]),
        parameter_distribution in select(&ValueDistribution::ALL[..]),
        seed: u64,
    ) {
        let benchmark = generate_benchmark(row_count, feature_count, feature_distribution, seed);
        let model = generate_model(benchmark.get_schema(), &widths, parameter_distribution, !seed);
        assert_proves_reference_score(benchmark, &model);
    }

    #[test]
    fn proves_the_reference_score_for_any_table_and_input_options(
        row_count in prop_oneof![1..=20usize, 2040..=2060usize],
        feature_count in prop_oneof![3 => 1..=33usize, 1 => 1..=512usize],
        widths in prop::collection::vec(1..=20usize, 0..=3),
        option_bits in 0..InputOptions::COUNT,
        feature_distribution in select(&ValueDistribution::ALL[..4]),
        parameter_distribution in select(&ValueDistribution::ALL[..]),
        seed: u64,
    ) {
        let benchmark = generate_table(row_count, feature_count, feature_distribution, seed);
        let options = InputOptions::from_bits(option_bits);
        let model = generate_network(benchmark.get_schema(), &widths, options, parameter_distribution, !seed);
        assert_proves_reference_score(benchmark, &model);
    }
}

/// Both inputs are at the end of their range, and the second layer has the widest sums of all.
#[test]
fn proves_a_wide_network_at_its_largest_values() {
    for distribution in [ValueDistribution::Maximum, ValueDistribution::Minimum] {
        let benchmark = generate_table(3, 2, distribution, 1);
        let options = InputOptions { is_wide: true, ..InputOptions::default() };
        let model = generate_network(benchmark.get_schema(), &[128, 17], options, distribution, 2);
        assert_proves_reference_score(benchmark, &model);
    }
}

#[test]
fn proves_extreme_cells_with_every_set_of_input_options() {
    for distribution in
        [ValueDistribution::Minimum, ValueDistribution::Maximum, ValueDistribution::Zero]
    {
        for options in (0..InputOptions::COUNT).map(InputOptions::from_bits) {
            let benchmark = generate_table(9, 3, distribution, 1);
            let model = generate_network(
                benchmark.get_schema(),
                &[],
                options,
                ValueDistribution::Uniform,
                2,
            );
            assert_proves_reference_score(benchmark, &model);
        }
    }
}

#[test]
fn proves_the_largest_architecture_at_its_largest_values() {
    check_shape(3, 128, &[128; 3], ValueDistribution::Maximum);
}

#[test]
fn proves_the_largest_first_layer_sum() {
    check_shape(257, 128, &[17], ValueDistribution::Minimum);
}

#[test]
fn proves_several_matrix_rows_per_plane() {
    check_shape(4097, 5, &[], ValueDistribution::Uniform);
    check_shape(1025, 30, &[12], ValueDistribution::Uniform);
}

#[test]
#[ignore = "proves the full-size shapes"]
fn proves_full_size_benchmarks() {
    check_shape(50_000, 30, &[16], ValueDistribution::Uniform);
    check_shape(50_000, 30, &[64, 32], ValueDistribution::Extremes);
    check_shape(zkpot_model::MAX_ROW_COUNT, 3, &[], ValueDistribution::Maximum);
}
