//! The known rows of a scheduled holdout.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::known_rows::KnownRows;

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

/// Returns a benchmark of `frauds` and `negatives`, with codes equal to the values.
fn build_labelled_benchmark(frauds: &[[u32; 6]], negatives: &[[u32; 6]]) -> Benchmark {
    let rows = build_benchmark(&[frauds, negatives].concat(), 6, 1.0);
    let labels = (0..rows.get_row_count()).map(|index| index < frauds.len()).collect();
    let (schema, features) = (rows.get_schema().clone(), rows.get_features().to_vec());
    Benchmark::new(schema, Benchmark::PUBLIC_SALT, features, labels).unwrap()
}

#[test]
fn refuses_known_frauds_however_they_were_oversampled() {
    let [frauds, new_frauds] = [0, 1].map(|seed| generate_rows(seed, 18, 8000));
    let [negatives, new_negatives] = [2, 3].map(|seed| generate_rows(seed, 2000, 8000));
    let mut rng = StdRng::seed_from_u64(4);
    let drawn = Vec::from_iter((0..500).map(|_| frauds[rng.random_range(0..18)]));
    for (name, benchmark) in [
        ("each twice", build_labelled_benchmark(&frauds.repeat(2), &negatives)),
        ("some twice", build_labelled_benchmark(&frauds.repeat(2)[..22], &negatives)),
        ("at random", build_labelled_benchmark(&drawn, &negatives)),
        ("whole file", build_labelled_benchmark(&frauds.repeat(2), &negatives.repeat(2))),
    ] {
        for (rows, is_known) in [
            (frauds.clone(), true),
            (frauds[..6].repeat(3), true),
            ([&frauds[..10], &new_frauds[..8]].concat(), true),
            (new_frauds.clone(), false),
        ] {
            let holdout = build_labelled_benchmark(&rows, &new_negatives);
            let refusal = find_refusal(&holdout, std::slice::from_ref(&benchmark));
            assert_eq!(refusal.is_some(), is_known, "{name}: {refusal:?}");
        }
    }
}

#[test]
fn accepts_new_frauds_that_follow_a_few_patterns() {
    for seed in 0..20 {
        let generate_frauds = |offset| {
            // The patterns differ in one column, in two, or in all of them.
            let grid = generate_rows(seed + offset, 60, 6).into_iter();
            let fixed = generate_rows(seed, 5, 8000).repeat(6);
            [
                Vec::from_iter(grid.clone().map(|[x, ..]| [x, 1, 1, 1, 1, 1])),
                Vec::from_iter(grid.map(|[x, y, ..]| [x, y, 1, 1, 1, 1])),
                [fixed, generate_rows(seed + offset, 30, 8000)].concat(),
            ]
        };
        let [negatives, new_negatives] = [300, 400].map(|seed| generate_rows(seed, 2000, 8000));
        for (known, new) in generate_frauds(100).iter().zip(&generate_frauds(200)) {
            let holdout = build_labelled_benchmark(new, &new_negatives);
            let refusal = find_refusal(&holdout, &[build_labelled_benchmark(known, &negatives)]);
            assert_eq!(refusal, None, "seed {seed}");
        }
    }
}

#[test]
fn refuses_one_fraud_of_each_of_a_few_benchmarks() {
    let tables = Vec::from_iter((0..4).map(|seed| generate_rows(seed, 2000, 8000)));
    let frauds = Vec::from_iter(tables.iter().map(|rows| rows[0]));
    let benchmarks = Vec::from_iter(tables.iter().map(|rows| build_benchmark(rows, 6, 1.0)));
    let holdout = build_labelled_benchmark(&frauds, &generate_rows(9, 400, 8000));
    let refusal = find_refusal(&holdout, &benchmarks).unwrap();
    assert!(refusal.contains("positive rows are in earlier benchmarks"), "{refusal}");
}

#[test]
fn a_benchmark_with_few_or_no_shared_columns_hides_no_known_rows_of_the_others() {
    let tables = Vec::from_iter((0..100).map(|seed| generate_rows(seed, 200, 8000)));
    let rows = Vec::from_iter(tables.iter().map(|rows| rows[1]));
    let column = FeatureColumn::new_numeric("other", 0.0, 1.0);
    let schema = FeatureSchema::new(vec![column], "fraud".into()).unwrap();
    let labels = (0..200).map(|index| index < 9).collect();
    let unrelated = Benchmark::new(schema, Benchmark::PUBLIC_SALT, vec![0; 200], labels).unwrap();
    for first in [unrelated, build_benchmark(&generate_rows(200, 9000, 8000), 1, 1.0)] {
        let mut benchmarks = vec![first];
        benchmarks.extend(tables.iter().map(|rows| build_benchmark(rows, 6, 1.0)));
        let refusal = find_refusal(&build_benchmark(&rows, 6, 1.0), &benchmarks).unwrap();
        assert!(refusal.contains("in earlier benchmarks"), "{refusal}");
    }
}

#[test]
fn refuses_the_rows_of_a_benchmark_with_inverted_labels() {
    for fraud_count in [18, 1000] {
        let [frauds, new_frauds] = [0, 1].map(|seed| generate_rows(seed, fraud_count, 8000));
        let [negatives, new_negatives] = [2, 3].map(|seed| generate_rows(seed, 1000, 8000));
        let benchmarks = [build_labelled_benchmark(&negatives, &frauds)];
        for (frauds, negatives, is_known) in [
            (&frauds, &new_negatives, true),
            (&new_frauds, &negatives, true),
            (&new_frauds, &new_negatives, false),
        ] {
            let refusal = find_refusal(&build_labelled_benchmark(frauds, negatives), &benchmarks);
            assert_eq!(refusal.is_some(), is_known, "{fraud_count} frauds: {refusal:?}");
        }
    }
}

#[test]
fn accepts_balanced_labels_if_the_frauds_match_a_few_negative_rows_by_chance() {
    let [holdout, benchmark] = [0, 10].map(|seed| {
        let negatives = [generate_rows(seed, 500, 3), generate_rows(seed + 1, 2000, 8000)].concat();
        let frauds =
            [generate_rows(seed + 2, 1500, 3), generate_rows(seed + 3, 500, 8000)].concat();
        build_labelled_benchmark(&frauds, &negatives)
    });
    assert_eq!(find_refusal(&holdout, &[benchmark]), None);
}

#[test]
fn refuses_one_half_of_a_file_that_was_oversampled_before_its_split() {
    let [frauds, new_frauds] = [0, 1].map(|seed| generate_rows(seed, 86, 8000));
    let [negatives, new_negatives] = [2, 3].map(|seed| generate_rows(seed, 2000, 8000));
    let mut rng = StdRng::seed_from_u64(4);
    let mut draw_rows = |rows: &[[u32; 6]], row_count| {
        Vec::from_iter((0..row_count).map(|_| rows[rng.random_range(0..rows.len())]))
    };
    for fraud_count in [60, 500, 5000] {
        for known_negatives in [negatives.clone(), draw_rows(&negatives, 6000)] {
            let known_frauds = draw_rows(&frauds, fraud_count);
            let benchmarks = [build_labelled_benchmark(&known_frauds, &known_negatives)];
            for (frauds, negatives, is_known) in [
                (draw_rows(&frauds, fraud_count), new_negatives.clone(), true),
                (new_frauds.clone(), draw_rows(&negatives, 6000), true),
                (draw_rows(&new_frauds, fraud_count), draw_rows(&new_negatives, 6000), false),
            ] {
                let holdout = build_labelled_benchmark(&frauds, &negatives);
                let refusal = find_refusal(&holdout, &benchmarks);
                assert_eq!(refusal.is_some(), is_known, "{fraud_count} frauds: {refusal:?}");
            }
        }
    }
}

#[test]
fn distinguishes_frauds_that_recur_at_a_merchant_from_oversampled_ones() {
    for seed in 0..5 {
        let (merchants, mut rng) = (generate_rows(seed, 1000, 200), StdRng::seed_from_u64(9));
        // The merchant determines five columns, and a fraud's amount if `is_amount_fixed`.
        let mut draw_rows = |row_count, max_index: f64, is_amount_fixed| {
            Vec::from_iter((0..row_count).map(|_| {
                let mut row = merchants[max_index.powf(rng.random()) as usize];
                row[5] = if is_amount_fixed { row[5] % 6 } else { rng.random_range(0..8000) };
                row
            }))
        };
        let [negatives, new_negatives] = [20_000, 5000].map(|count| draw_rows(count, 999.0, false));
        let benchmark = build_labelled_benchmark(&draw_rows(400, 300.0, true), &negatives);
        let holdout = build_labelled_benchmark(&draw_rows(100, 300.0, true), &new_negatives);
        assert_eq!(find_refusal(&holdout, &[benchmark]), None, "seed {seed}");

        let frauds = draw_rows(100, 300.0, false);
        let benchmark = build_labelled_benchmark(&frauds.repeat(3)[..250], &negatives);
        let holdout = build_labelled_benchmark(&frauds.repeat(3)[50..], &new_negatives);
        assert!(find_refusal(&holdout, &[benchmark]).is_some(), "seed {seed}");
    }
}

#[test]
fn accepts_new_rows_of_any_cardinality() {
    for value_count in [2, 3, 4, 5, 6, 8, 12, 40] {
        for (fraud_count, exponent) in [(30, 1), (300, 2), (3000, 1), (3000, 4)] {
            let [holdout, benchmark] = [0, 10].map(|seed| {
                let [frauds, negatives] = [(0, fraud_count), (1, 8000)].map(|(offset, count)| {
                    let skew_value = |value| (f64::from(value) / 8000.0).powi(exponent);
                    let scale = |value| (skew_value(value) * f64::from(value_count)) as u32;
                    let rows = generate_rows(seed + offset, count, 8000).into_iter();
                    Vec::from_iter(rows.map(|row| row.map(scale)))
                });
                build_labelled_benchmark(&frauds, &negatives)
            });
            let refusal = find_refusal(&holdout, &[benchmark]);
            assert_eq!(refusal, None, "{value_count} values, {fraud_count} frauds");
        }
    }
}

#[test]
fn refuses_a_twelfth_of_the_frauds_of_an_unevenly_oversampled_benchmark() {
    let [frauds, new_frauds] = [0, 1].map(|seed| generate_rows(seed, 120, 8000));
    let [negatives, new_negatives] = [2, 3].map(|seed| generate_rows(seed, 2000, 8000));
    let mut rng = StdRng::seed_from_u64(4);
    let drawn = Vec::from_iter((0..600).map(|_| frauds[rng.random_range(0..frauds.len())]));
    let holdout =
        build_labelled_benchmark(&[&drawn[..10], &new_frauds[10..]].concat(), &new_negatives);
    let refusal = find_refusal(&holdout, &[build_labelled_benchmark(&drawn, &negatives)]);
    assert!(refusal.is_some(), "the known frauds are accepted");
}

/// A known issue: these rows cannot be told from copies.
#[test]
#[should_panic(expected = "the new frauds are refused")]
fn accepts_new_frauds_that_recur_exactly_and_resemble_no_other() {
    let patterns = generate_rows(0, 100, 8000);
    let [holdout, benchmark] = [1, 2].map(|seed| {
        let mut rng = StdRng::seed_from_u64(seed);
        let frauds = Vec::from_iter((0..200).map(|_| patterns[rng.random_range(0..100)]));
        build_labelled_benchmark(&frauds, &generate_rows(seed, 2000, 8000))
    });
    assert!(find_refusal(&holdout, &[benchmark]).is_none(), "the new frauds are refused");
}

#[test]
fn accepts_a_month_with_recurring_legitimate_payments() {
    for recurring_count in [300, 600] {
        let payments = generate_rows(0, recurring_count, 8000);
        let generate_month =
            |seed| [payments.clone(), generate_rows(seed, 2000 - recurring_count, 8000)].concat();
        let months = [1, 2, 3, 4].map(generate_month).concat();
        let benchmark = build_labelled_benchmark(&generate_rows(5, 160, 8000), &months);
        let holdout = build_labelled_benchmark(&generate_rows(6, 40, 8000), &generate_month(7));
        assert_eq!(find_refusal(&holdout, &[benchmark]), None, "{recurring_count} payments");
    }
}

#[test]
fn a_few_hundred_frauds_give_only_a_rough_share_of_duplicates() {
    let [mut frauds, mut new_frauds] = [0, 1].map(|seed| generate_rows(seed, 240, 8000));
    let [negatives, new_negatives] = [2, 3].map(|seed| generate_rows(seed, 8000, 8000));
    frauds[239] = frauds[238];
    new_frauds[..19].copy_from_slice(&frauds[..19]);
    let holdout = build_labelled_benchmark(&new_frauds, &new_negatives);
    assert_eq!(find_refusal(&holdout, &[build_labelled_benchmark(&frauds, &negatives)]), None);
}

#[test]
fn a_small_holdout_without_duplicates_does_not_rule_out_recurring_frauds() {
    let [frauds, mut new_frauds] =
        [(0, 240), (1, 60)].map(|(seed, count)| generate_rows(seed, count, 8000));
    let [negatives, new_negatives] = [2, 3].map(|seed| generate_rows(seed, 4000, 8000));
    new_frauds[..6].copy_from_slice(&frauds[..6]);
    let benchmark = build_labelled_benchmark(&frauds.repeat(3)[1..], &negatives);
    let holdout = build_labelled_benchmark(&new_frauds, &new_negatives);
    assert_eq!(find_refusal(&holdout, &[benchmark]), None);
}
