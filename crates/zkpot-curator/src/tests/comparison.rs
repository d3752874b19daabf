//! Broken exports, near copies and ordinary drift.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use zkpot_tables::read_dataset;

use super::*;

const ROW_COUNT: usize = 5000;
const SIGNAL_COUNT: usize = 8;

#[derive(Clone)]
struct Row {
    time: u64,
    amount: f64,
    card: String,
    signals: Vec<f64>,
    is_fraud: bool,
}

type Edit = fn(&mut Row);

/// Each `seed` has a later range of times. A fraud has higher values in the first two signals.
fn generate_rows(seed: u64, row_count: usize, fraud_share: f64) -> Vec<Row> {
    let mut rng = StdRng::seed_from_u64(seed);
    let generate_row = |time| {
        let is_fraud = rng.random_bool(fraud_share);
        let card = ["debit", "debit", "credit", "prepaid", "gift"][rng.random_range(0..5)].into();
        let mut draw_normal = || (0..12).map(|_| rng.random::<f64>() - 0.5).sum::<f64>();
        let amount = ((3.0 + draw_normal()).exp() * 100.0).round() / 100.0;
        let get_mean = |index| if is_fraud && index < 2 { 2.0 } else { 0.0 };
        let signals = (0..SIGNAL_COUNT).map(|index| get_mean(index) + draw_normal()).collect();
        Row { time, amount, card, signals, is_fraud }
    };
    (seed * ROW_COUNT as u64..).take(row_count).map(generate_row).collect()
}

fn edit_rows(mut rows: Vec<Row>, edit: Edit) -> Vec<Row> {
    rows.iter_mut().for_each(edit);
    rows
}

fn format_csv(rows: &[Row]) -> String {
    let names = String::from_iter((0..rows[0].signals.len()).map(|index| format!("v{index},")));
    let lines = rows.iter().map(|Row { time, amount, card, signals, is_fraud }| {
        let signals = String::from_iter(signals.iter().map(|value| format!("{value},")));
        format!("{time},{amount},{card},{signals}{is_fraud}\n").replace("NaN", "")
    });
    format!("time,amount,card,{names}fraud\n{}", String::from_iter(lines))
}

fn create_benchmark(rows: &[Row]) -> Benchmark {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, format_csv(rows)).unwrap();
    let options = TableOptions { categorical_columns: vec!["card".into()], ..Default::default() };
    let (dataset, _) = read_dataset(file.path(), "fraud", &options).unwrap();
    dataset.to_benchmark(&dataset.fit_schema().unwrap(), Benchmark::PUBLIC_SALT).unwrap()
}

fn create_fixture(fraud_share: f64) -> Fixture {
    Fixture::with_benchmarks(vec![create_benchmark(&generate_rows(0, ROW_COUNT, fraud_share))])
}

#[track_caller]
fn assert_event(fixture: &Fixture, rows: &[Row], expected: &str) -> Event {
    fixture.write_file("rows.csv", format_csv(rows));
    let event = fixture.process_file(0).unwrap();
    assert!(event.to_string().contains(expected), "expected {expected:?} in {event}");
    event
}

#[test]
fn refuses_a_broken_export_with_its_figures() {
    let cases: [(Edit, &str); 13] = [
        (
            |row| row.signals[3..].fill(f64::NAN),
            "\"v7\" is empty in 100.00% of the rows, and in 0.00%",
        ),
        (|row| row.is_fraud ^= true, "of its labels are positive"),
        (|row| row.is_fraud &= row.time % 40 == 0, "of its labels are positive"),
        (|row| row.is_fraud = row.time % 20 == 0, "a model of the benchmark predicts"),
        (|row| row.amount *= 100.0, "\"amount\" has a median magnitude of"),
        (|row| row.amount /= 10.0, "\"amount\" has a median magnitude of"),
        (|row| row.amount *= -1.0, "\"amount\" is at most"),
        (|row| row.signals[4] = 0.0, "\"v4\" is 0 in 100.00%"),
        (|row| row.signals[4] += 4.0, "\"v4\" is at most"),
        (|row| row.signals[0] *= -1.0, "\"v0\" predicts the labels"),
        (|row| row.signals.swap(1, 5), "\"v1\" predicts the labels"),
        (|row| row.card.make_ascii_uppercase(), "a category that the schema lacks in 100.00%"),
        (|row| row.card = row.card.replace("gift", "Gift"), "is \"gift\" in 0.00%"),
    ];
    let fixture = create_fixture(0.05);
    for (edit, expected) in cases {
        assert_event(&fixture, &edit_rows(generate_rows(1, ROW_COUNT, 0.05), edit), expected);
    }
    let inverted = edit_rows(generate_rows(1, ROW_COUNT, 0.5), |row| row.is_fraud ^= true);
    assert_event(&create_fixture(0.5), &inverted, "predicts the labels with an AUC of 0.0");
}

#[test]
fn refuses_a_file_that_repeats_its_own_rows() {
    let (fixture, rows) = (create_fixture(0.05), generate_rows(1, ROW_COUNT, 0.05));
    let mut repeated = Vec::from_iter(rows[..30].iter().cycle().take(3000).cloned());
    assert_event(&fixture, &repeated, "99.00% of its rows repeat another in 11 of 11 columns");
    repeated.iter_mut().zip(0..).for_each(|(row, time)| row.time = time);
    assert_event(&fixture, &repeated, "99.00% of its rows repeat another in 10 of 11 columns");
    repeated.iter_mut().zip(&rows).for_each(|(row, other)| row.amount = other.amount);
    assert_event(&fixture, &repeated, "99.00% of its rows repeat another in 5 of 11 columns");
    let frauds = Vec::from_iter(rows.iter().filter(|row| row.is_fraud).cloned());
    assert_event(&fixture, &[&rows[..], &frauds].concat(), "50.00% of its positive rows repeat");
    assert_event(&fixture, &[&rows[..], &rows[..250]].concat(), "[accepted]");
}

#[test]
fn refuses_negated_and_misplaced_columns_that_hardly_predict_the_labels() {
    // v2 and v3 are correlated, v4 to v6 differ slightly, and v7 is a weak signal.
    let generate_related_rows = |seed| {
        edit_rows(generate_rows(seed, ROW_COUNT, 0.05), |row| {
            row.signals[3] = 0.5 * row.signals[2] + 0.87 * row.signals[3];
            row.signals[5] += 0.5;
            row.signals[6] *= 1.6;
            row.signals[7] += 0.6 * f64::from(row.is_fraud);
        })
    };
    let cases: [(Edit, &str); 7] = [
        (|row| row.signals[3] *= -1.0, "is negated"),
        (|row| row.signals[5] *= -1.0, "\"v5\" is negated"),
        (|row| row.signals[7] *= -1.0, "\"v7\" is negated"),
        (|row| row.signals.swap(3, 4), "\"v3\" has the values of \"v4\""),
        (|row| row.signals.swap(4, 5), "\"v4\" has the values of \"v5\""),
        (|row| row.signals[4..7].rotate_left(1), "\"v5\" has the values of \"v6\""),
        (|row| row.signals[4] += 0.5, "[accepted]"),
    ];
    let fixture = Fixture::with_benchmarks(vec![create_benchmark(&generate_related_rows(0))]);
    for (edit, expected) in cases {
        assert_event(&fixture, &edit_rows(generate_related_rows(1), edit), expected);
    }
}

#[test]
fn accepts_drift_and_sampling_error_that_resemble_a_negation_or_a_move() {
    let generate_shifted_rows = |seed, means: [f64; 4]| {
        let mut rows = generate_rows(seed, 4 * ROW_COUNT, 0.01);
        for row in &mut rows {
            row.signals[4..].iter_mut().zip(means).for_each(|(value, mean)| *value += mean);
        }
        rows
    };
    // A small mean changes its sign, and ascending means each rise to the next one's.
    let cases = [
        ([0.12, 0.0, 0.0, 0.0], [-0.12, 0.0, 0.0, 0.0]),
        ([1.0, 1.6, 2.2, 2.8], [1.6, 2.2, 2.8, 3.4]),
    ];
    for (means, drifted_means) in cases {
        let benchmark = create_benchmark(&generate_shifted_rows(0, means));
        let rows = generate_shifted_rows(1, drifted_means);
        assert_event(&Fixture::with_benchmarks(vec![benchmark]), &rows, "[accepted]");
    }

    let generate_sparse_rows = |seed| {
        let (mut rows, mut rng) =
            (generate_rows(seed, ROW_COUNT, 0.05), StdRng::seed_from_u64(!seed));
        let mut draw_value = || f64::from(rng.random_bool(0.03)) * rng.random::<f64>();
        rows.iter_mut().for_each(|row| row.signals.extend((0..60).map(|_| draw_value())));
        rows
    };
    let fixture = Fixture::with_benchmarks(vec![create_benchmark(&generate_sparse_rows(0))]);
    assert_event(&fixture, &generate_sparse_rows(1)[..300], "[accepted]");
}

#[test]
fn refuses_a_rounded_part_of_the_benchmark_and_a_rounded_copy_with_few_columns() {
    let round_row: Edit =
        |row| row.signals.iter_mut().for_each(|value| *value = (*value / 0.14).round() * 0.14);
    for (signal_count, row_count) in [(SIGNAL_COUNT, 300), (3, ROW_COUNT)] {
        let generate_narrow_rows = |seed| {
            let mut rows = generate_rows(seed, ROW_COUNT, 0.05);
            for row in &mut rows {
                row.signals.truncate(signal_count);
                (row.time, row.amount, row.card) = (0, 1.0, "debit".into());
            }
            rows
        };
        let fixture = Fixture::with_benchmarks(vec![create_benchmark(&generate_narrow_rows(0))]);
        let [copy, fresh] = [0, 1].map(|seed| edit_rows(generate_narrow_rows(seed), round_row));
        assert_event(&fixture, &copy[..row_count], "of its rows nearly repeat those of benchmark");
        assert_event(&fixture, &fresh[..row_count], "[accepted]");
    }
}

#[test]
fn accepts_a_small_part_of_the_population_but_no_offset_of_the_same_distance() {
    let generate_mixture = |seed| {
        let edit: Edit = |row| row.signals[4] -= if row.time % 12 == 0 { 3.0 } else { 0.0 };
        edit_rows(generate_rows(seed, ROW_COUNT, 0.05), edit)
    };
    let fixture = Fixture::with_benchmarks(vec![create_benchmark(&generate_mixture(0))]);
    let mut rows = generate_mixture(1);
    let offset_rows = edit_rows(rows.clone(), |row| row.signals[4] += 3.0);
    assert_event(&fixture, &offset_rows, "\"v4\" is at most");
    rows.retain(|row| row.time % 12 == 0);
    assert_event(&fixture, &rows, "[accepted]");
}

#[test]
fn accepts_ordinary_drift_and_the_sampling_error_of_small_files() {
    let edits: [Edit; 7] = [
        |row| row.amount *= 2.0,
        |row| row.signals.iter_mut().for_each(|value| *value = *value * 1.3 + 0.7),
        |row| row.is_fraud |= row.time % 20 == 0,
        |row| row.is_fraud &= row.time % 4 == 0,
        |row| row.signals[..usize::from(row.time % 7 == 0)].fill(f64::NAN),
        |row| row.card.extend((row.time % 7 == 0).then_some('2')),
        |row| row.time += 1 << 40,
    ];
    let fixture = create_fixture(0.05);
    for (seed, edit) in (1..).zip(edits) {
        assert_event(
            &fixture,
            &edit_rows(generate_rows(seed, ROW_COUNT, 0.05), edit),
            "[accepted]",
        );
    }
    for seed in 10..50 {
        assert_event(&fixture, &generate_rows(seed, 100, 0.1), "[accepted]");
    }
}

#[test]
fn refuses_a_near_copy_of_a_released_holdout_in_any_order_and_under_a_narrower_schema() {
    let (mut fixture, mut rows) = (create_fixture(0.05), generate_rows(1, ROW_COUNT, 0.05));
    assert_event(&fixture, &rows, "[accepted]");
    let holdout = Holdout { is_exposed: true, ..fixture.store.list_holdouts().unwrap().remove(0) };
    fixture.store.remove_holdout(&fixture.lock_history(), &holdout).unwrap();
    let expected = format!("sampled rows of {:?}", holdout.file_name);
    rows.shuffle(&mut StdRng::seed_from_u64(1));
    let edits: [Edit; 5] = [
        |row| row.signals.iter_mut().for_each(|value| *value = (*value * 1e4).round() / 1e4),
        |row| row.signals.iter_mut().for_each(|value| *value = (*value * 1e2).round() / 1e2),
        |row| row.signals.iter_mut().for_each(|value| *value = (*value * 1e1).round() / 1e1),
        |row| row.time += 86_400,
        |row| row.amount *= 2.0,
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        // Four decimals leave so many codes unchanged that the hashes may suffice.
        let expected = if index == 0 { "[refused]" } else { &expected };
        assert_event(&fixture, &edit_rows(rows.clone(), edit), expected);
    }
    let combined = [edit_rows(rows.clone(), edits[1]), generate_rows(2, 3 * ROW_COUNT, 0.05)];
    assert_event(&fixture, &combined.concat(), &expected);

    let drop_columns: Edit = |row| row.signals.truncate(SIGNAL_COUNT - 2);
    let benchmark = create_benchmark(&edit_rows(generate_rows(9, ROW_COUNT, 0.05), drop_columns));
    fixture.intake.inspector.benchmarks = vec![benchmark];
    fixture.intake.inspector.prepare_history(&fixture.lock_history()).unwrap();
    assert_event(&fixture, &edit_rows(rows, drop_columns), &expected);
    assert_event(
        &fixture,
        &edit_rows(generate_rows(10, ROW_COUNT, 0.05), drop_columns),
        "[accepted]",
    );
}

#[test]
fn an_approval_covers_one_file_and_options_cover_a_lasting_change() {
    let mut fixture = create_fixture(0.05);
    let generate_cents =
        |seed| edit_rows(generate_rows(seed, ROW_COUNT, 0.05), |row| row.amount *= 100.0);
    for expected in [["median magnitude", "[accepted]"], ["5000 of its 5000 rows"; 2]] {
        let event = assert_event(&fixture, &generate_cents(1), expected[0]);
        let Event::Refused { file_name, .. } = event else { panic!("{event}") };
        fixture.move_file(&file_name, "refused", "approved");
        // As after a kill, only the name in `processing/` shows the approval.
        fixture.intake.claim_next_file().unwrap();
        assert!(fixture.process_file(0).unwrap().to_string().contains(expected[1]));
    }
    assert_event(&fixture, &generate_cents(2), "median magnitude");
    fixture.intake.inspector.drifting_columns.push("amount".into());
    assert_event(&fixture, &generate_cents(2), "[accepted]");
    fixture.intake.inspector.drifting_columns.clear();
    fixture
        .intake
        .inspector
        .benchmarks
        .push(fixture.store.load_benchmark(&fixture.store.list_holdouts().unwrap()[0]).unwrap());
    assert_event(&fixture, &generate_cents(3), "[accepted]");
}
