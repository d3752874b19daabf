//! Imports of the tree ensembles that `differential/write_tree_fixtures.py` writes, and of edited copies.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use flate2::Compression;
use flate2::write::GzEncoder;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use zkpot_files::FileFormat;
use zkpot_import::{ImportOptions, import_model};
use zkpot_model::{Benchmark, FeatureColumn, FeatureSchema};
use zkpot_tables::{Dataset, OriginalValues, TableOptions, read_dataset};
use zkpot_train::{ClassWeight, ForestSize, ModelFile, Threshold, check_fidelity, train_forest};

#[derive(Deserialize)]
struct Expectation {
    input_columns: Vec<String>,
    /// The library's predictions as digits: by its own rule, and from a probability of 0.3.
    default: String,
    threshold: String,
}

static EXPECTATIONS: LazyLock<BTreeMap<String, Expectation>> =
    LazyLock::new(|| serde_json::from_slice(&read_fixture("expected.json")).unwrap());

static ROWS: LazyLock<(Benchmark, OriginalValues)> = LazyLock::new(|| {
    let dataset = read_rows();
    let schema = dataset.fit_schema().unwrap();
    dataset.into_benchmark(schema, Benchmark::PUBLIC_SALT).unwrap()
});

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/trees").join(name)
}

fn read_fixture(name: &str) -> Vec<u8> {
    fs::read(get_fixture_path(name)).unwrap()
}

fn read_rows() -> Dataset {
    let categorical_columns = ["city", "merchant", "channel"].map(String::from).into();
    let options = TableOptions { categorical_columns, ..TableOptions::default() };
    read_dataset(&get_fixture_path("rows.csv"), "label", &options).unwrap().0
}

fn get_options(name: &str) -> ImportOptions {
    ImportOptions {
        input_columns: EXPECTATIONS[name].input_columns.clone(),
        ..ImportOptions::default()
    }
}

fn import_bytes(
    bytes: &[u8],
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<ModelFile, String> {
    let source = import_model(bytes, schema, options).map_err(|error| error.to_string())?;
    ModelFile::from_source(source.source, schema).map_err(|error| error.to_string())
}

/// Returns the predictions as digits, after checking that both forms of the model make them.
fn predict_labels(bytes: &[u8], options: &ImportOptions) -> String {
    let model_file = import_bytes(bytes, ROWS.0.get_schema(), options).unwrap();
    assert_eq!(ModelFile::decode_file(&model_file.encode_file()).unwrap(), model_file);
    let evaluation = model_file.evaluate_on(&ROWS.0, Some(&ROWS.1)).unwrap();
    assert_eq!(evaluation.changed_row_indexes, [0; 0]);
    evaluation.predictions.iter().map(|&label| if label { '1' } else { '0' }).collect()
}

fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

/// Returns the fixture with the first `from` replaced.
fn edit_fixture(name: &str, from: &str, to: &str) -> Vec<u8> {
    let text = String::from_utf8(read_fixture(name)).unwrap();
    assert!(text.contains(from), "{name} lacks {from}");
    text.replacen(from, to, 1).into()
}

#[track_caller]
fn assert_refused(bytes: &[u8], schema: &FeatureSchema, expected: &str) {
    let message = import_bytes(bytes, schema, &ImportOptions::default()).unwrap_err();
    assert!(message.contains(expected), "expected {expected:?} in {message:?}");
}

/// Returns the fixtures' schema with `column` in the position of the column `name`.
fn replace_column(name: &str, column: FeatureColumn) -> FeatureSchema {
    let columns = ROWS.0.get_schema().get_columns().iter();
    let columns = columns.map(|other| if other.name == name { &column } else { other }.clone());
    FeatureSchema::new(columns.collect(), "label".into()).unwrap()
}

#[test]
fn every_format_predicts_as_its_library_does() {
    assert_eq!(EXPECTATIONS.len(), 7);
    for (name, expectation) in &*EXPECTATIONS {
        let (bytes, options) = (read_fixture(name), get_options(name));
        assert_eq!(predict_labels(&bytes, &options), expectation.default, "{name}");
        let options = ImportOptions { threshold: Some("0.3".parse().unwrap()), ..options };
        assert_eq!(
            predict_labels(&compress_bytes(&bytes), &options),
            expectation.threshold,
            "{name}"
        );
    }
}

#[test]
fn many_categories_are_refused_before_xgboost_1_7_3() {
    let (schema, version) = (ROWS.0.get_schema(), r#""version":[3,2,0]"#);
    let bytes = edit_fixture("xgboost.json", version, r#""version":[1,7,2]"#);
    assert_refused(&bytes, schema, "XGBoost before 1.7.3");
    let bytes = edit_fixture("xgboost.json", version, r#""version":[1,7,3]"#);
    let actual = predict_labels(&bytes, &ImportOptions::default());
    assert_eq!(actual, EXPECTATIONS["xgboost.json"].default);
}

#[test]
fn positive_label_0_inverts_every_prediction() {
    for (name, expectation) in &*EXPECTATIONS {
        let options = ImportOptions { positive_label: Some("0".into()), ..get_options(name) };
        let expected = String::from_iter(
            expectation.default.chars().map(|digit| if digit == '1' { '0' } else { '1' }),
        );
        assert_eq!(predict_labels(&read_fixture(name), &options), expected, "{name}");
    }
}

#[test]
fn text_with_a_byte_order_mark_and_carriage_returns_reads_like_the_original() {
    for name in ["lightgbm.txt", "xgboost.json"] {
        let text = String::from_utf8(read_fixture(name)).unwrap().replace('\n', "\r\n");
        let predictions = predict_labels(format!("\u{feff}{text}").as_bytes(), &get_options(name));
        assert_eq!(predictions, EXPECTATIONS[name].default, "{name}");
    }
}

#[test]
fn column_is_needed_only_if_a_split_tests_it() {
    let other = FeatureColumn::new_numeric("other", 0.0, 1.0);
    for name in ["lightgbm.txt", "xgboost.json", "catboost.json"] {
        let bytes = read_fixture(name);
        import_bytes(&bytes, &replace_column("constant", other.clone()), &get_options(name))
            .unwrap();
        assert_refused(
            &bytes,
            &replace_column("score", other.clone()),
            "\"score\" matches no single column",
        );
    }
}

#[test]
fn columns_of_another_kind_are_refused_by_name() {
    for name in ["lightgbm.txt", "xgboost.json", "catboost.json", "pipeline.onnx"] {
        let bytes = read_fixture(name);
        let text = FeatureColumn::new_categorical("score", vec!["high".into(), "low".into()]);
        assert_refused(&bytes, &replace_column("score", text), "\"score\"");
        let foreign = FeatureColumn::new_categorical("city", vec!["Atlantis".into()]);
        assert_refused(&bytes, &replace_column("city", foreign), "\"city\"");
    }
}

#[test]
fn invalid_and_unprovable_models_are_refused_with_the_cause() {
    for (name, from, to, expected) in [
        ("lightgbm.txt", "right_child=1 2 3 5", "right_child=1 2 3 0", "cycle"),
        ("lightgbm.txt", "right_child=1 ", "right_child=99 ", "child index"),
        ("lightgbm.txt", "split_feature=1 ", "split_feature=8 ", "feature index"),
        ("lightgbm.txt", "num_leaves=12", "num_leaves=4000000000", "number of nodes"),
        ("lightgbm.txt", "cat_boundaries=0 2", "cat_boundaries=0 99", "cat_boundaries"),
        ("lightgbm.txt", "=-0.49499999999999994", "=nan", "NaN or infinite"),
        ("lightgbm.txt", "=-1.4627197169004442", "=inf", "NaN or infinite"),
        ("lightgbm.txt", "is_linear=0", "is_linear=1", "linear_tree=False"),
        ("lightgbm.txt", "=binary sigmoid:1", "=lambdarank", "\"lambdarank\" is not a binary"),
        ("lightgbm.txt", "per_iteration=1", "per_iteration=5", "5 classes"),
        ("lightgbm.txt", "end of trees", "", "end of trees"),
        ("lightgbm.txt", "pandas_categorical:", "pandas_categorical:null\n", "as a number"),
        ("lightgbm.txt", "pandas_categorical:[", "pandas_categorical:[[],", "which columns"),
        ("xgboost.json", "\"left_children\":[1,", "\"left_children\":[0,", "cycle"),
        ("xgboost.json", "\"left_children\":[1,", "\"left_children\":[", "number of nodes"),
        ("xgboost.json", "\"name\":\"gbtree\"", "\"name\":\"gblinear\"", "booster=\"gbtree\""),
        ("xgboost.json", "\"num_target\":\"1\"", "\"num_target\":\"2\"", "2 classes or targets"),
        ("xgboost.json", "binary:logistic", "count:poisson", "\"count:poisson\" is not"),
        ("lightgbm.txt", "version=v4", "version=v5", "knows only v2 to v4"),
        ("lightgbm.txt", "label_index=0", "offset=1", "the key \"offset\""),
        ("lightgbm.txt", "shrinkage=", "leaf_scale=", "the key \"leaf_scale\""),
        ("lightgbm.txt", "sigmoid:1", "sigmoid:1 sqrt", "the key \"sqrt\""),
        ("lightgbm.txt", "decision_type=", "decision_type=2", "decision_type"),
        ("xgboost.json", "\"version\":[3,2,0]", "\"version\":[3,99,0]", "version \"3.99.0\""),
        ("xgboost.json", "\"tree_info\"", "\"scales\":[2],\"tree_info\"", "model.scales\""),
        ("xgboost.json", "\"parents\"", "\"slopes\"", "trees.0.slopes\""),
        ("xgboost.json", "\"num_class\"", "\"link\":\"1\",\"num_class\"", "param.link\""),
        ("xgboost.json", "\"name\":\"gbtree\"", "\"name\":\"gbforest\"", "booster \"gbforest\""),
        ("xgboost.json", "\"type\":15", "\"type\":7", "category type"),
        ("xgboost.json", "binary:logistic", "reg:squarederror", "--threshold 0.5"),
        ("catboost.json", "\"leaf_weights\"", "\"leaf_scales\"", "leaf_scales\""),
        ("catboost.json", "\"AsIs\"", "\"AsZero\"", "AsZero"),
        ("catboost.json", "OneHotFeature", "OnlineCtr", "one_hot_max_size"),
        ("catboost.json", "Logloss", "RMSE", "\"RMSE\" is not"),
        ("catboost.json", "\"class_names\": [0, 1]", "\"class_names\": [0, 1, 2]", "3 classes"),
        (
            "catboost.json",
            "\"class_names\": [0, 1]",
            "\"class_names\": [\"a\", \"b\"]",
            "--positive-label",
        ),
        ("catboost.json", "\"leaf_values\": [", "\"leaf_values\": [0, ", "number of leaf values"),
    ] {
        assert_refused(&edit_fixture(name, from, to), ROWS.0.get_schema(), expected);
    }
}

#[test]
fn onnx_tree_with_a_cycle_is_refused() {
    let mut bytes = read_fixture("lightgbm.onnx");
    let name = b"nodes_falsenodeids";
    // The attribute's first integer follows its name and a tag. It becomes the root's own id.
    let index = bytes.windows(name.len()).position(|window| window == name).unwrap() + name.len();
    bytes[index + 1] = 0;
    let result = import_bytes(&bytes, ROWS.0.get_schema(), &get_options("lightgbm.onnx"));
    assert!(result.unwrap_err().contains("cycle"));
}

#[test]
fn other_files_are_refused_with_the_way_to_save_the_model() {
    let nested_tree =
        format!(r#"{{"features_info": {{}}, "trees": [{}"#, r#"{"left": "#.repeat(100_000));
    let nested_tree = format!("{nested_tree}null{}]}}", "}".repeat(100_000));
    // 300 gzip members of 1 MiB each, and a graph of 200,000 empty nodes.
    let gzip_bomb = compress_bytes(&vec![b' '; 1 << 20]).repeat(300);
    let empty_nodes = [&[0x3a, 0x80, 0xb5, 0x18], &[0x0a, 0].repeat(200_000)[..]].concat();
    for (bytes, expected) in [
        (&b""[..], "not a complete LightGBM text"),
        (b"amount,label\n1,0\n", "not a complete LightGBM text"),
        (b"{L\0\0\0\0\0\0\0\x07learner", "save_model(\"model.json\")"),
        (b"CBM1\0", "format=\"json\""),
        (b"\x80\x04\x95", "pickle"),
        (br#"{"name": "tree", "tree_info": []}"#, "instead of dump_model"),
        (br#"[{"nodeid": 0}]"#, "instead of dump_model"),
        (&read_fixture("xgboost.json")[..900], "EOF while parsing"),
        (&compress_bytes(&read_fixture("xgboost.json"))[..900], "gzip"),
        (nested_tree.as_bytes(), "recursion limit"),
        (&gzip_bomb, "exceeds the limit of 268435456 bytes"),
        (&empty_nodes, "above the limit"),
    ] {
        assert_refused(bytes, ROWS.0.get_schema(), expected);
    }
}

#[test]
fn corrupted_files_import_or_fail_without_a_panic() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut counts = [0, 0];
    for name in EXPECTATIONS.keys() {
        let original = read_fixture(name);
        for _ in 0..150 {
            let mut bytes = original.clone();
            for _ in 0..rng.random_range(1..4) {
                bytes[rng.random_range(0..original.len())] =
                    [0, 1, 0xff, b'0', b'9', b'-', b' '][rng.random_range(0..7)];
            }
            counts[usize::from(
                import_bytes(&bytes, ROWS.0.get_schema(), &get_options(name)).is_ok(),
            )] += 1;
        }
    }
    assert!(counts.iter().all(|&count| count > 100), "{counts:?}");
}

#[test]
fn import_that_the_encoding_changes_is_refused_with_the_column() {
    let categories = ROWS.0.get_schema().get_columns()[3].get_categories().unwrap();
    for (column, expected) in [
        (FeatureColumn::new_numeric("score", 0.0, 50.0), "\"score\": splits separate values"),
        (
            FeatureColumn::new_categorical("city", categories[..1].into()),
            "\"city\": the model separates categories",
        ),
    ] {
        let schema = replace_column(&column.name.clone(), column);
        let model_file =
            import_bytes(&read_fixture("lightgbm.txt"), &schema, &ImportOptions::default())
                .unwrap();
        let (benchmark, values) =
            read_rows().into_benchmark(schema, Benchmark::PUBLIC_SALT).unwrap();
        let evaluation = model_file.evaluate_on(&benchmark, Some(&values)).unwrap();
        let result =
            check_fidelity(model_file.get_source_model(), &evaluation, &benchmark, Some(&values));
        let message = result.unwrap_err().to_string();
        assert!(
            message.contains(expected) && message.matches("column \"").count() == 1,
            "{message}"
        );
    }
}

#[test]
fn training_learns_a_set_of_categories_and_the_missing_values() {
    let (mut dataset, schema) = (read_rows(), ROWS.0.get_schema());
    let is_positive = |row: ndarray::ArrayView1<f64>| row[0].is_nan() || row[3] % 3.0 == 1.0;
    dataset.labels = dataset.features.rows().into_iter().map(is_positive).collect();
    let size = ForestSize { tree_count: 20, leaf_count: 4, depth: 2 };
    let rows = dataset.quantize_rows(schema);
    let forest =
        train_forest(&rows, schema, size, ClassWeight::Balanced, Threshold::default()).unwrap();
    let evaluation = ModelFile::from_source(forest, schema)
        .unwrap()
        .evaluate_on(&ROWS.0, Some(&ROWS.1))
        .unwrap();
    assert_eq!(evaluation.predictions, dataset.labels);
    assert_eq!(evaluation.changed_row_indexes, [0; 0]);
}
