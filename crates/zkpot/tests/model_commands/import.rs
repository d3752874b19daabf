//! `model import` yields the model that onnxruntime runs, reports the true difference, or refuses.
//!
//! Each fixture directory has generated rows and ONNX files; `expected.json` has the predictions of
//! onnxruntime.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use zkpot_files::{FileFormat, IfExists};
use zkpot_model::{Benchmark, FeatureColumn, FeatureSchema};

use crate::Workspace;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../zkpot-import/tests/fixtures");

impl Workspace {
    /// Has the files of `directory`.
    pub fn copy_fixtures(directory: &str) -> Self {
        let workspace = Self(tempfile::tempdir().unwrap());
        for entry in fs::read_dir(Path::new(FIXTURES).join(directory)).unwrap().map(Result::unwrap)
        {
            fs::copy(entry.path(), workspace.0.path().join(entry.file_name())).unwrap();
        }
        workspace
    }

    /// Has the files of `directory`, and the benchmark `public` of its rows.
    pub fn with_fixtures(directory: &str) -> Self {
        let workspace = Self::copy_fixtures(directory);
        workspace
            .run_command("benchmark create rows.csv --label-column fraud --output public")
            .unwrap();
        workspace
    }

    /// Equals [`Self::with_fixtures`] with the schema of format 1 that release 0.1 would fit.
    pub fn with_format_1_fixtures(directory: &str) -> Self {
        let workspace = Self::with_fixtures(directory);
        let benchmark = Benchmark::read_file(&workspace.get_path("public")).unwrap();
        let columns = benchmark.get_schema().get_columns().iter();
        let columns = columns
            .map(|column| FeatureColumn::new_linear(&column.name, column.centre, column.step));
        let schema = FeatureSchema::new(columns.collect(), "fraud".into()).unwrap();
        let template =
            Benchmark::new(schema, [0; 32], vec![0; benchmark.get_feature_count()], vec![true]);
        template.unwrap().write_file(&workspace.get_path("template"), IfExists::Fail).unwrap();
        fs::remove_file(workspace.get_path("public")).unwrap();
        workspace
            .run_command("benchmark create rows.csv --schema-from template --output public")
            .unwrap();
        workspace
    }

    pub fn read_expectations(&self) -> BTreeMap<String, String> {
        serde_json::from_slice(&fs::read(self.get_path("expected.json")).unwrap()).unwrap()
    }

    /// Copies the benchmark `name` to `fetched`, without its original values.
    pub fn copy_benchmark(&self, name: &str) {
        fs::copy(self.get_path(name), self.get_path("fetched")).unwrap();
    }

    /// Returns the number of rows on which `model` differs from the `expected` digits.
    pub fn count_changed_rows(&self, model: &str, benchmark: &str, expected: &str) -> usize {
        let name = format!("{model}.{benchmark}.csv");
        self.run_command(&format!(
            "model evaluate {model} --benchmark {benchmark} --predictions {name}"
        ))
        .unwrap();
        let predictions = fs::read_to_string(self.get_path(&name)).unwrap();
        let predictions: String = predictions.lines().skip(1).collect();
        assert_eq!(predictions.len(), expected.len());
        predictions
            .chars()
            .zip(expected.chars())
            .filter(|(actual, expected)| actual != expected)
            .count()
    }

    /// Asserts that each integer model differs from onnxruntime on at most 2 rows.
    fn assert_imports_match(&self, expected_model_count: usize, name_with_threshold: &str) {
        let expectations = self.read_expectations();
        assert_eq!(expectations.len(), expected_model_count);
        for (name, expected) in expectations {
            let option = if name == name_with_threshold { " --threshold 0.2" } else { "" };
            let arguments = format!(
                "model import {name}.onnx --benchmark public --benchmark-column-order --output {name}{option}"
            );
            let report = self.run_command(&arguments).unwrap();
            let changed_row_count = self.count_changed_rows(&name, "public", &expected);
            assert!(changed_row_count <= 2, "{name}: {changed_row_count} rows differ");
            assert_eq!(report["changed_row_count"], changed_row_count, "{name}");
        }
    }

    #[track_caller]
    pub fn assert_import_is_refused(&self, arguments: &str, fragments: &[&str]) -> String {
        let message =
            self.run_command(&format!("model import {arguments} --output refused")).unwrap_err();
        assert!(fragments.iter().all(|fragment| message.contains(fragment)), "{message}");
        assert!(!self.get_path("refused").exists());
        message
    }

    /// Creates the benchmark `gaps`, in which `age_days` is missing in the first `row_count` rows.
    fn create_benchmark_with_missing_values(&self, row_count: usize) {
        let text = fs::read_to_string(self.get_path("rows.csv")).unwrap();
        let mut rows = Vec::from_iter(text.lines().map(|line| Vec::from_iter(line.split(','))));
        rows[1..=row_count].iter_mut().for_each(|cells| cells[2] = "");
        let lines = Vec::from_iter(rows.iter().map(|cells| cells.join(",")));
        fs::write(self.get_path("gaps.csv"), lines.join("\n")).unwrap();
        self.run_command(
            "benchmark create gaps.csv --schema-from public --fill-missing --output gaps",
        )
        .unwrap();
    }
}

#[test]
fn ties_integer_division_and_independent_sigmoids_follow_onnx() {
    Workspace::with_fixtures("semantics").assert_imports_match(3, "two_sigmoids");
}

#[test]
fn truncated_features_and_unspecified_scores_are_refused() {
    let workspace = Workspace::with_fixtures("semantics");
    workspace.assert_import_is_refused(
        "integer_cast_like.onnx --benchmark public",
        &["(CastLike)", "truncates"],
    );
    workspace.assert_import_is_refused(
        "single_score_softmax.onnx --benchmark public --threshold 0.2",
        &["(LinearClassifier)", "runtimes disagree"],
    );
}

#[test]
fn monotone_heads_and_other_spellings_of_relu_are_imported() {
    Workspace::with_fixtures("heads").assert_imports_match(11, "probability_columns");
}

#[test]
fn constants_exported_as_inputs_are_named() {
    let workspace = Workspace::with_fixtures("heads");
    for option in ["", " --input-columns amount,hour,age_days,distance,online,ratio"] {
        workspace.assert_import_is_refused(
            &format!("keras_normalization.onnx --benchmark public{option}"),
            &["normalization/Sub/y:0", "normalization/Sqrt/x:0", "tf2onnx"],
        );
    }
}

#[test]
fn model_that_needs_finer_features_is_refused_with_its_columns_on_format_1() {
    let workspace = Workspace::with_format_1_fixtures("balances");
    workspace.copy_benchmark("public");
    // The integer models differ from onnxruntime on this many rows.
    for (name, changed_row_count) in [("logistic", 215), ("mlp", 135)] {
        let measurement = format!("on {changed_row_count} of");
        for (rows, expected) in [
            ("public", measurement.as_str()),
            ("fetched --validation rows.csv", &measurement),
            ("fetched", "on an estimated"),
        ] {
            let message = workspace.assert_import_is_refused(
                &format!("{name}.onnx --benchmark {rows} --benchmark-column-order"),
                &[
                    expected,
                    "\"balance_before\": the benchmark rounds",
                    "\"balance_after\"",
                    "logarithm",
                ],
            );
            assert!(!message.contains("\"hour\""), "{message}");
        }
    }
}

#[test]
fn imputer_that_disagrees_with_the_benchmark_is_refused_with_its_column_on_format_1() {
    let workspace = Workspace::with_format_1_fixtures("heads");
    workspace.create_benchmark_with_missing_values(150);
    workspace.copy_benchmark("gaps");
    for benchmark in ["gaps", "fetched"] {
        workspace.assert_import_is_refused(
            &format!("integer_imputer.onnx --benchmark {benchmark} --benchmark-column-order"),
            &["\"age_days\": the benchmark replaces missing values with 1530.01"],
        );
    }
}

#[test]
fn model_file_keeps_its_imputer_for_later_benchmarks_on_format_1() {
    let workspace = Workspace::with_format_1_fixtures("heads");
    workspace
        .run_command("model import integer_imputer.onnx --benchmark public --benchmark-column-order --output model")
        .unwrap();
    workspace.create_benchmark_with_missing_values(150);
    let report = workspace.run_command("model evaluate model --benchmark gaps").unwrap();
    assert!(report["changed_row_count"].as_u64().unwrap() > 20, "{report}");
}

#[test]
fn original_values_are_private_and_used_only_with_their_benchmark() {
    let workspace = Workspace::with_generated_rows();
    let is_estimated = || {
        workspace.run_command("model evaluate model --benchmark public").unwrap()["is_estimated"]
            .clone()
    };
    workspace.run_command("model train bank.csv --benchmark public --output model").unwrap();
    assert_eq!(workspace.get_mode("public.values"), 0o600);
    assert_eq!(is_estimated(), false);

    workspace
        .run_command("benchmark create second.csv --schema-from public --holdout --output holdout")
        .unwrap();
    assert!(!workspace.get_path("holdout.values").exists());
    fs::rename(workspace.get_path("holdout"), workspace.get_path("public")).unwrap();
    assert_eq!(is_estimated(), true);
}

#[test]
fn benchmark_replaces_stale_original_values_and_no_other_file() {
    let workspace = Workspace::with_generated_rows();
    let arguments = "benchmark create second.csv --label-column is_fraud --output public";
    fs::remove_file(workspace.get_path("public")).unwrap();
    workspace.run_command(arguments).unwrap();

    fs::remove_file(workspace.get_path("public")).unwrap();
    fs::write(workspace.get_path("public.values"), "notes").unwrap();
    assert!(workspace.run_command(arguments).unwrap_err().contains("public.values"));
    assert_eq!(fs::read(workspace.get_path("public.values")).unwrap(), b"notes");
}
