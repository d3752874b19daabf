//! Training and quantization on generated data.

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;

use zkpot_files::{FileFormat, IfExists};
use zkpot_model::Benchmark;
use zkpot_train::{
    ClassWeight, ModelFile, SchemaMismatch, SyntheticPopulation, TrainError, TrainingOptions,
    train_model,
};

fn create_population(seed: u64, feature_count: usize) -> (SyntheticPopulation, Benchmark) {
    let population = SyntheticPopulation::new(seed, feature_count).unwrap();
    let benchmark = population.generate_benchmark(0, 5000, Benchmark::PUBLIC_SALT).unwrap();
    (population, benchmark)
}

fn create_options(class_weight: ClassWeight) -> TrainingOptions {
    TrainingOptions { hidden_widths: vec![], class_weight, epoch_count: None, seed: 0 }
}

#[test]
fn banks_beat_the_constant_classifier_with_different_scores() {
    for (feature_count, hidden_widths) in
        [(1, &[4][..]), (5, &[]), (30, &[]), (30, &[16]), (30, &[32, 16]), (128, &[16])]
    {
        let (population, benchmark) = create_population(7, feature_count);
        let mut correct_counts = BTreeSet::new();
        for bank_index in 0..12 {
            let model = population.train_bank_model(bank_index, hidden_widths, 0).unwrap();
            let score = model.evaluate_on(&benchmark, None).unwrap().integer_score;
            assert!(
                score.get_correct_count() > score.get_negative_count(),
                "{feature_count} features, {hidden_widths:?}, bank {bank_index}: {score:?}"
            );
            correct_counts.insert(score.get_correct_count());
        }
        assert!(correct_counts.len() >= 6, "{feature_count} features: {correct_counts:?}");
    }
}

#[test]
fn seed_determines_the_weights_but_not_the_blinding() {
    let (population, _) = create_population(1, 10);
    let [first, second, other] = [0, 0, 1]
        .map(|seed| population.train_bank_model(3, &[8], seed).unwrap().into_private_model());
    assert_eq!(first.model, second.model);
    assert_ne!(first.blinding_seed, second.blinding_seed);
    assert_ne!(first.model, other.model);
}

#[test]
fn benchmarks_share_the_schema_but_not_the_rows() {
    let (population, first) = create_population(1, 10);
    let second = population.generate_benchmark(1, 5000, [9; 32]).unwrap();
    assert_eq!(first.get_schema(), second.get_schema());
    assert_ne!(first.get_features(), second.get_features());
}

#[test]
fn balanced_class_weight_raises_recall() {
    let (population, benchmark) = create_population(2, 10);
    let rows = population.generate_bank_rows(0).quantize_rows(population.get_schema());
    let [plain, balanced] = [ClassWeight::Ratio(1.0), ClassWeight::Balanced].map(|class_weight| {
        let model = train_model(&rows, &create_options(class_weight)).unwrap();
        let model = ModelFile::create(model, population.get_schema());
        model.evaluate_on(&benchmark, None).unwrap().integer_score
    });
    assert!(balanced.true_positives > plain.true_positives, "{balanced:?} against {plain:?}");
}

#[test]
fn training_rejects_a_single_class() {
    let (population, _) = create_population(2, 3);
    let mut rows = population.generate_benchmark_rows(0, 50).quantize_rows(population.get_schema());
    rows.labels.fill(false);
    let expected = TrainError::SingleClass { positive_count: 0, negative_count: 50 };
    assert_eq!(train_model(&rows, &create_options(ClassWeight::Balanced)), Err(expected));
}

#[test]
fn model_file_is_private_and_round_trips() {
    let (population, _) = create_population(3, 128);
    let model = population.train_bank_model(0, &[128, 128, 128], 0).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model");
    model.write_file(&path, IfExists::Fail).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(ModelFile::read_file(&path).unwrap(), model);
}

#[test]
fn evaluation_rejects_another_schema() {
    let model = create_population(1, 4).0.train_bank_model(0, &[], 0).unwrap();
    assert_eq!(model.evaluate_on(&create_population(2, 4).1, None), Err(SchemaMismatch));
}

#[test]
fn quantization_changes_few_predictions_at_every_depth() {
    let (population, benchmark) = create_population(4, 30);
    for hidden_widths in [&[][..], &[16], &[128], &[64, 32], &[64, 32, 16], &[128, 128, 128]] {
        let model = population.train_bank_model(0, hidden_widths, 0).unwrap();
        let changed_row_count =
            model.evaluate_on(&benchmark, None).unwrap().changed_row_indexes.len();
        assert!(changed_row_count <= 10, "{hidden_widths:?}: {changed_row_count} of 5000 rows");
    }
}
