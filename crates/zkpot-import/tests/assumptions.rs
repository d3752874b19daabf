//! What a model's file leaves open is tested against edited copies of the fixtures' rows.

use std::fs;
use std::path::{Path, PathBuf};

use zkpot_import::{ImportOptions, OrderEvidence, UnstatedFact, import_model_file};
use zkpot_model::Benchmark;
use zkpot_tables::{TableOptions, read_dataset};

const NETWORK_NAMES: [&str; 4] =
    ["torch_logit.onnx", "torch_two_logits.onnx", "sklearn_minmax_mlp.onnx", "sklearn_lda.onnx"];

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

/// Checks the model `name` against the rows beside it, after `edit_line` has changed each line's
/// cells. Its first argument is the line's index.
fn check_model(
    name: &str,
    options: &ImportOptions,
    edit_line: impl Fn(usize, &mut [&str]),
) -> Result<(), UnstatedFact> {
    let path = get_fixture_path(name);
    let text = fs::read_to_string(path.with_file_name("rows.csv")).unwrap();
    let lines = text.lines().enumerate().map(|(index, line)| {
        let mut cells = Vec::from_iter(line.split(','));
        edit_line(index, &mut cells);
        cells.join(",") + "\n"
    });
    check_rows(&path, options, &String::from_iter(lines))
}

fn check_rows(path: &Path, options: &ImportOptions, csv: &str) -> Result<(), UnstatedFact> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, csv).unwrap();
    let names = ["city", "merchant", "channel"].into_iter().filter(|name| csv.contains(name));
    let categorical_columns = names.map(String::from).collect();
    let table_options = TableOptions { categorical_columns, ..TableOptions::default() };
    let (dataset, _) = read_dataset(file.path(), "label", &table_options).unwrap();
    let schema = dataset.fit_schema().unwrap();
    let (benchmark, values) = dataset.into_benchmark(schema, Benchmark::PUBLIC_SALT).unwrap();
    let model = import_model_file(path, benchmark.get_schema(), options).unwrap();
    let [estimated, measured] =
        [None, Some(&values)].map(|values| model.check_assumptions(&benchmark, values));
    assert_eq!(estimated.is_ok(), measured.is_ok(), "{path:?}: {estimated:?}, {measured:?}");
    measured
}

/// Checks a LightGBM model without column names against 1,000 rows. Each stump has a column index
/// and a threshold, above which it votes for fraud. `get_row` returns two values and the label.
fn check_stumps(
    stumps: &[(usize, f64)],
    get_row: impl Fn(usize) -> (usize, usize, bool),
) -> Result<(), UnstatedFact> {
    let mut text = "tree\nversion=v4\nnum_class=1\nnum_tree_per_iteration=1\nlabel_index=0\n\
                    max_feature_idx=1\nobjective=binary sigmoid:1\n\
                    feature_names=Column_0 Column_1\nfeature_infos=[0:9999] [0:9999]\n\n"
        .to_owned();
    for (index, (column_index, threshold)) in stumps.iter().enumerate() {
        text += &format!(
            "Tree={index}\nnum_leaves=2\nnum_cat=0\nsplit_feature={column_index}\n\
             threshold={threshold}\ndecision_type=2\nleft_child=-1\nright_child=-2\n\
             leaf_value=-1 1\nis_linear=0\nshrinkage=1\n\n"
        );
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text + "end of trees\n\npandas_categorical:null\n").unwrap();
    let lines = (0..1000).map(get_row).map(|(a, b, label)| format!("{a},{b},{label}\n"));
    let csv = format!("a,b,label\n{}", String::from_iter(lines));
    check_rows(file.path(), &ImportOptions::default(), &csv)
}

/// A permutation of the numbers below 1,000 that does not follow the order of the rows.
fn scramble_index(index: usize) -> usize {
    index * 387 % 1000
}

#[test]
fn thresholds_outside_the_range_count_only_if_two_columns_fit_each_other() {
    // Column a has the values 0 to 999, and column b has 2,000 to 2,999.
    let check_offsets = |offsets: [f64; 2]| {
        let stumps = (0..8).map(|index| (index % 2, offsets[index % 2] + 100.5 * index as f64));
        check_stumps(&Vec::from_iter(stumps), |index| {
            (scramble_index(index), 2000 + index, index % 7 == 0)
        })
    };
    for offsets in [[0.0, 2000.0], [2000.0, 2000.0], [5000.0, 0.0]] {
        assert_eq!(check_offsets(offsets), Ok(()), "{offsets:?}");
    }
    let evidence = OrderEvidence::Thresholds { name: "a".into(), other_name: "b".into() };
    assert_eq!(check_offsets([2000.0, 0.0]), Err(UnstatedFact::ColumnOrder(evidence)));
}

#[test]
fn elapsed_and_remaining_days_may_exchange_their_ranges() {
    // Training had the first 1,000 of 3,000 days, and the benchmark has the last 1,000.
    let get_stump = |index: usize| (index % 2, [0.0, 2000.0][index % 2] + 100.5 * index as f64);
    let stumps = Vec::from_iter((0..8).map(get_stump));
    for get_day in [|index| index, scramble_index] {
        let get_row = |index| (2000 + get_day(index), 999 - get_day(index), index % 7 == 0);
        assert_eq!(check_stumps(&stumps, get_row), Ok(()));
    }
}

#[test]
fn a_better_order_of_two_columns_can_be_chance() {
    let get_row = |index| (scramble_index(index), index, index > 500);
    assert_eq!(check_stumps(&[(0, 500.5)], get_row), Ok(()));
}

#[test]
fn unnamed_columns_in_a_common_other_order_are_refused_until_it_is_stated() {
    let text = fs::read_to_string(get_fixture_path("rows.csv")).unwrap();
    let names = text.lines().next().unwrap().split(',').filter(|name| *name != "label");
    let assumed = ImportOptions { positive_label: Some("1".into()), ..ImportOptions::default() };
    let stated =
        ImportOptions { input_columns: names.map(Into::into).collect(), ..assumed.clone() };
    let edits: [fn(usize, &mut [&str]); 3] = [
        |_, cells| cells.reverse(),
        |_, cells| cells[..6].rotate_right(1),
        |_, cells| cells[..6].rotate_left(1),
    ];
    for name in NETWORK_NAMES {
        assert_eq!(check_model(name, &ImportOptions::default(), |_, _| ()), Ok(()), "{name}");
        for (expected, edit) in ["reversed", "shifted left", "shifted right"].into_iter().zip(edits)
        {
            let result = check_model(name, &assumed, edit);
            let is_expected = matches!(
                result,
                Err(UnstatedFact::ColumnOrder(OrderEvidence::BetterOrder { order_name, .. }))
                    if order_name == expected
            );
            assert!(is_expected, "{name} {expected}: {result:?}");
            assert_eq!(check_model(name, &stated, edit), Ok(()), "{name} {expected}");
        }
    }
}

#[test]
fn labels_that_no_order_predicts_refuse_no_model() {
    for (name, period) in NETWORK_NAMES.into_iter().zip([2, 7, 200, usize::MAX]) {
        let replace_label = |index: usize, cells: &mut [&str]| {
            if index > 0 {
                cells[6] = if index.is_multiple_of(period) { "1" } else { "0" };
            }
        };
        assert_eq!(check_model(name, &ImportOptions::default(), replace_label), Ok(()), "{name}");
    }
}

#[test]
fn a_network_for_the_other_class_is_refused_until_that_is_stated() {
    let invert_label = |index, cells: &mut [&str]| {
        if index > 0 {
            cells[6] = if cells[6] == "0" { "1" } else { "0" };
        }
    };
    let stated = ImportOptions { positive_label: Some("0".into()), ..ImportOptions::default() };
    for name in NETWORK_NAMES {
        let result = check_model(name, &ImportOptions::default(), invert_label);
        assert!(matches!(result, Err(UnstatedFact::ClassOrder { .. })), "{name}: {result:?}");
        assert_eq!(check_model(name, &stated, invert_label), Ok(()), "{name}");
    }
}

#[test]
fn one_catboost_category_in_an_untried_spelling_is_refused() {
    let respell_category = |_, cells: &mut [&str]| {
        if cells[6].trim() == "web" {
            cells[6] = "web_";
        }
    };
    for name in ["trees/catboost.json", "trees/catboost_depthwise.json"] {
        let options = ImportOptions::default();
        assert_eq!(check_model(name, &options, |_, _| ()), Ok(()), "{name}");
        let result = check_model(name, &options, respell_category);
        let is_expected =
            matches!(&result, Err(UnstatedFact::Spelling { category, .. }) if category == "web_");
        assert!(is_expected, "{name}: {result:?}");
    }
}
