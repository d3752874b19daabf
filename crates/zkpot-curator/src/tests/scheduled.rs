//! The known rows of a scheduled holdout.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::scheduled::KnownRows;

/// Returns rows of six integers below `value_count`.
fn generate_rows(seed: u64, row_count: usize, value_count: u32) -> Vec<[u32; 6]> {
    let mut rng = StdRng::seed_from_u64(seed);
    (0..row_count).map(|_| [(); 6].map(|()| rng.random_range(0..value_count))).collect()
}

/// Quantizes the first `column_count` columns by `step`. Every hundredth row is positive.
fn build_benchmark(rows: &[[u32; 6]], column_count: usize, step: f64) -> Benchmark {
    let columns =
        (0..column_count).map(|index| FeatureColumn::new_numeric(format!("x{index}"), 0.0, step));
    let schema = FeatureSchema::new(columns.collect(), "fraud".into()).unwrap();
    let encode = |value: &u32| {
        zkpot_model::to_feature(schema.get_columns()[0].encode_value(f64::from(*value)))
    };
    let features = rows.iter().flat_map(|row| &row[..column_count]).map(encode).collect();
    let labels = (0..rows.len()).map(|index| index % 100 == 0).collect();
    Benchmark::new(schema.clone(), Benchmark::PUBLIC_SALT, features, labels).unwrap()
}

fn find_refusal(holdout: &Benchmark, benchmarks: &[Benchmark]) -> Option<String> {
    let mut known_rows = KnownRows::new(holdout);
    let result = benchmarks.iter().try_for_each(|benchmark| known_rows.add_benchmark(benchmark));
    result.err().map(|error| error.to_string())
}

#[test]
fn refuses_known_frauds_under_any_scale_and_without_a_column() {
    let known = generate_rows(0, 4000, 8000);
    let (mut rows, benchmarks) = (generate_rows(1, 900, 8000), [build_benchmark(&known, 6, 3.0)]);
    for is_copied in [false, true] {
        for index in (0..900).step_by(100).filter(|_| is_copied) {
            rows[index] = known[index];
        }
        for (column_count, step) in [(6, 3.0), (6, 0.7), (5, 7.0)] {
            let refusal = find_refusal(&build_benchmark(&rows, column_count, step), &benchmarks);
            let has_count = refusal.map(|text| text.contains("9 of its 9 positive rows"));
            assert_eq!(has_count, is_copied.then_some(true), "{column_count} columns, step {step}");
        }
    }
}

#[test]
fn accepts_new_rows_that_match_by_chance_in_dependent_columns() {
    let [holdout, benchmark] = [(0, 2000), (1, 20_000)].map(|(seed, row_count)| {
        let rows = generate_rows(seed, row_count, 400).into_iter();
        build_benchmark(&Vec::from_iter(rows.map(|[x, y, ..]| [x, x, x, y, y, y])), 6, 1.0)
    });
    assert_eq!(find_refusal(&holdout, &[benchmark]), None);
}

#[test]
fn refuses_a_few_rows_of_each_of_many_benchmarks() {
    let tables = Vec::from_iter((0..100).map(|seed| generate_rows(seed, 200, 8000)));
    let rows = Vec::from_iter(tables.iter().map(|rows| rows[1]));
    let benchmarks = Vec::from_iter(tables.iter().map(|rows| build_benchmark(rows, 6, 1.0)));
    let refusal = find_refusal(&build_benchmark(&rows, 6, 1.0), &benchmarks).unwrap();
    assert!(refusal.contains("in earlier benchmarks"), "{refusal}");
}

#[test]
fn accepts_frauds_that_resemble_known_rows_of_the_other_label() {
    let [mut known, rows] = [0, 1].map(|seed| generate_rows(seed, 5000, 3));
    known
        .iter_mut()
        .step_by(100)
        .zip(generate_rows(2, 25, 8000).iter().cycle())
        .take(26)
        .for_each(|(row, fraud)| *row = *fraud);
    known
        .iter_mut()
        .step_by(100)
        .skip(26)
        .zip(generate_rows(3, 24, 8000))
        .for_each(|(row, fraud)| *row = fraud);
    let [holdout, benchmark] = [rows, known].map(|rows| build_benchmark(&rows, 6, 1.0));
    assert_eq!(find_refusal(&holdout, &[benchmark]), None);
}
