//! What a model's file leaves open is tested against edited copies of the fixtures' rows.

use std::fs;
use std::path::{Path, PathBuf};

use zkpot_model::Benchmark;
use zkpot_train::table::{TableOptions, read_dataset};
use zkpot_train::{ImportOptions, OrderEvidence, UnstatedFact, import_model_file};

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
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, String::from_iter(lines)).unwrap();
    let names = ["city", "merchant", "channel"].into_iter().filter(|_| name.starts_with("trees/"));
    let categorical_columns = names.map(String::from).collect();
    let table_options = TableOptions { categorical_columns, ..TableOptions::default() };
    let (dataset, _) = read_dataset(file.path(), "label", &table_options).unwrap();
    let schema = dataset.fit_schema().unwrap();
    let (benchmark, values) = dataset.into_benchmark(schema, Benchmark::PUBLIC_SALT).unwrap();
    let model = import_model_file(&path, benchmark.get_schema(), options).unwrap();
    let [estimated, measured] =
        [None, Some(&values)].map(|values| model.check_assumptions(&[(&benchmark, values)]));
    assert_eq!(estimated.is_ok(), measured.is_ok(), "{name}: {estimated:?}, {measured:?}");
    measured
}

#[test]
fn unnamed_columns_in_another_order_are_refused_until_it_is_stated() {
    let text = fs::read_to_string(get_fixture_path("rows.csv")).unwrap();
    let names = text.lines().next().unwrap().split(',').filter(|name| *name != "label");
    let assumed = ImportOptions { positive_label: Some("1".into()), ..ImportOptions::default() };
    let stated =
        ImportOptions { input_columns: names.map(Into::into).collect(), ..assumed.clone() };
    let edits: [fn(usize, &mut [&str]); 3] = [
        |_, cells| cells.reverse(),
        |_, cells| cells[..6].rotate_left(2),
        |_, cells| cells.swap(0, 1),
    ];
    for name in NETWORK_NAMES {
        assert_eq!(check_model(name, &ImportOptions::default(), |_, _| ()), Ok(()), "{name}");
        for (index, edit) in edits.into_iter().enumerate() {
            let result = check_model(name, &assumed, edit);
            assert!(
                matches!(result, Err(UnstatedFact::ColumnOrder(_))),
                "{name} {index}: {result:?}"
            );
            assert_eq!(check_model(name, &stated, edit), Ok(()), "{name} {index}");
        }
    }
}

#[test]
fn labels_of_one_class_support_no_order() {
    let clear_label = |index, cells: &mut [&str]| cells[6] = if index == 0 { "label" } else { "0" };
    let actual = check_model(NETWORK_NAMES[0], &ImportOptions::default(), clear_label);
    assert_eq!(actual, Err(UnstatedFact::ColumnOrder(OrderEvidence::NoSupport)));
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
