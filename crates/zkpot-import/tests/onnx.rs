//! Imports of the scikit-learn and PyTorch exports that `fixtures/export_models.py` writes.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zkpot_import::onnx::{NodeError, OnnxError};
use zkpot_import::{ImportError, ImportOptions, import_model_file};
use zkpot_model::{Benchmark, FeatureSchema};
use zkpot_tables::{OriginalValues, TableOptions, read_dataset};
use zkpot_train::{ModelFile, SourceModel, SourceNetwork};

static ROWS: LazyLock<(Benchmark, OriginalValues)> = LazyLock::new(|| {
    let (dataset, _) =
        read_dataset(&get_fixture_path("rows.csv"), "label", &TableOptions::default()).unwrap();
    let schema = dataset.fit_schema().unwrap();
    dataset.into_benchmark(schema, Benchmark::PUBLIC_SALT).unwrap()
});

fn get_schema() -> &'static FeatureSchema {
    ROWS.0.get_schema()
}

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

fn import_model(
    path: &Path,
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<SourceNetwork, OnnxError> {
    match import_model_file(path, schema, options).map(|model| model.source) {
        Ok(SourceModel::Network(network)) => Ok(network),
        Err(ImportError::Onnx(error)) => Err(error),
        other => panic!("expected a network or an ONNX error, found {other:?}"),
    }
}

fn import_fixture(name: &str, options: &ImportOptions) -> Result<SourceNetwork, OnnxError> {
    import_model(&get_fixture_path(&format!("{name}.onnx")), get_schema(), options)
}

/// Returns each model's predictions in Python, by threshold.
fn read_expectations() -> BTreeMap<String, BTreeMap<String, String>> {
    serde_json::from_slice(&fs::read(get_fixture_path("expected.json")).unwrap()).unwrap()
}

fn describe_failure(name: &str) -> String {
    import_fixture(name, &ImportOptions::default()).unwrap_err().to_string()
}

#[test]
fn exports_predict_as_their_python_models_do() {
    let expectations = read_expectations();
    assert!(expectations.len() > 30);
    for (name, expectation) in expectations {
        for (rule, expected) in expectation {
            let options = ImportOptions {
                positive_label: name.contains("word_labels").then(|| "Fraud".into()),
                threshold: (rule == "threshold").then(|| "0.2".parse().unwrap()),
                ..ImportOptions::default()
            };
            let model =
                import_fixture(&name, &options).unwrap_or_else(|error| panic!("{name}: {error}"));
            let (benchmark, original_values) = (&ROWS.0, Some(&ROWS.1));
            let expected = Vec::from_iter(expected.bytes().map(|digit| digit == b'1'));
            assert_eq!(
                model.predict_labels(benchmark, original_values),
                expected,
                "{name}, {rule}"
            );
            let model_file = ModelFile::from_source(model, get_schema()).unwrap();
            let evaluation = model_file.evaluate_on(benchmark, original_values).unwrap();
            let changed_row_count = evaluation.changed_row_indexes.len();
            assert!(changed_row_count <= 2, "{name}, {rule}: {changed_row_count} rows changed");
        }
    }
}

#[test]
fn unsupported_models_name_the_node_and_the_remedy() {
    for (name, node, remedy) in [
        ("sklearn_unsupported_tanh", "node \"Tanh\"", "use ReLU"),
        ("sklearn_unsupported_multiclass", "(LinearClassifier)", "found 3 class scores"),
        ("torch_unsupported_gelu", "(Gelu)", "use ReLU"),
        ("torch_unsupported_gelu_legacy", "(Gelu)", "use ReLU"),
    ] {
        let message = describe_failure(name);
        assert!(message.contains(node) && message.contains(remedy), "{name}: {message}");
    }
}

#[test]
fn named_classes_need_a_positive_label() {
    let message = describe_failure("sklearn_word_labels");
    assert!(
        message.contains(r#"["fraud", "legitimate"]"#) && message.contains("--positive-label"),
        "{message}"
    );
}

#[test]
fn threshold_needs_more_than_a_label() {
    let options =
        ImportOptions { threshold: Some("0.1".parse().unwrap()), ..ImportOptions::default() };
    assert!(matches!(import_fixture("torch_comparison", &options), Err(OnnxError::LabelOnly)));
}

#[test]
fn input_columns_select_and_order_the_features() {
    let columns = get_schema().get_columns();
    let mut other_columns: Vec<_> = columns.iter().rev().cloned().collect();
    other_columns.push(zkpot_model::FeatureColumn::new_linear("extra", 0.0, 1.0));
    let other_schema = FeatureSchema::new(other_columns, "label".into()).unwrap();
    let path = get_fixture_path("torch_logit.onnx");

    let error = import_model(&path, &other_schema, &ImportOptions::default()).unwrap_err();
    assert!(matches!(error, OnnxError::FeatureCount { expected: 7, actual: 6, .. }), "{error}");

    let input_columns = columns.iter().map(|column| column.name.clone()).collect();
    let model = import_model(
        &path,
        &other_schema,
        &ImportOptions { input_columns, ..ImportOptions::default() },
    );
    let original = import_fixture("torch_logit", &ImportOptions::default()).unwrap();
    let original = original.to_schema_units(get_schema()).unwrap();
    let model = model.unwrap().to_schema_units(&other_schema);
    let expected: Vec<f64> =
        original.get_layers()[0].weights.column(0).iter().rev().copied().chain([0.0]).collect();
    assert_eq!(model.unwrap().get_layers()[0].weights.column(0).to_vec(), expected);
}

/// Imports a copy of the model that has external weights, with `location` as their path.
fn import_with_external_location(
    directory: &Path,
    location: &str,
) -> Result<SourceNetwork, OnnxError> {
    let original = b"torch_float64_wide.onnx.data";
    // A location of the same length leaves the Protocol Buffers framing valid.
    let location = format!("{location:_<width$}", width = original.len());
    let mut bytes = fs::read(get_fixture_path("torch_float64_wide.onnx")).unwrap();
    while let Some(index) = bytes.windows(original.len()).position(|window| window == original) {
        bytes[index..][..original.len()].copy_from_slice(location.as_bytes());
    }
    let path = directory.join("model.onnx");
    fs::write(&path, bytes).unwrap();
    import_model(&path, get_schema(), &ImportOptions::default())
}

#[test]
fn external_weights_are_confined_to_the_directory_of_the_model() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("model");
    fs::create_dir(&directory).unwrap();
    let weights_path = get_fixture_path("torch_float64_wide.onnx.data");
    let outside_path = root.path().join(format!("{:_<25}", "outside"));
    fs::copy(&weights_path, &outside_path).unwrap();
    fs::copy(&weights_path, directory.join(format!("{:_<28}", "inside"))).unwrap();
    std::os::unix::fs::symlink(&outside_path, directory.join(format!("{:_<28}", "link"))).unwrap();

    import_with_external_location(&directory, "inside").unwrap();
    for location in ["../outside", "/absolute", "link"] {
        let error = import_with_external_location(&directory, location).unwrap_err();
        assert!(
            matches!(error, OnnxError::Node { cause: NodeError::ExternalPath { .. }, .. }),
            "{error}"
        );
    }
    let error = import_with_external_location(&directory, "absent").unwrap_err();
    assert!(
        matches!(error, OnnxError::Node { cause: NodeError::ExternalFile { .. }, .. }),
        "{error}"
    );
}

#[test]
fn corrupted_files_import_or_fail_without_a_panic() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model.onnx");
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let (mut success_count, mut failure_count) = (0, 0);
    for name in read_expectations().keys() {
        let original = fs::read(get_fixture_path(&format!("{name}.onnx"))).unwrap();
        for _ in 0..300 {
            let mut bytes = original.clone();
            for _ in 0..rng.random_range(1..4) {
                bytes[rng.random_range(0..original.len())] =
                    [0, 1, 2, 0x7f, 0xff, rng.random()][rng.random_range(0..6)];
            }
            fs::write(&path, bytes).unwrap();
            let model = import_model_file(&path, get_schema(), &ImportOptions::default())
                .map(|model| model.source);
            match model.map(|model| ModelFile::from_source(model, get_schema())) {
                Ok(Ok(_)) => success_count += 1,
                _ => failure_count += 1,
            }
        }
    }
    assert!(success_count > 500 && failure_count > 500, "{success_count} and {failure_count}");
}
