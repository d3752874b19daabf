//! Imports of small forests on the columns `a` and `b`, whose right predictions are the labels.

use std::fs;

use serde_json::{Value, json};

use crate::Workspace;

/// The threshold on column `a`, whether a missing value goes left, and the two leaves.
type Stump = (f64, bool, [f64; 2]);

/// Returns the JSON of an XGBoost booster.
fn build_booster(stumps: &[Stump]) -> Value {
    let trees = stumps.iter().map(|&(threshold, is_missing_left, [left, right])| {
        json!({
            "left_children": [1, -1, -1],
            "right_children": [2, -1, -1],
            "split_indices": [0, 0, 0],
            "split_conditions": [threshold, left, right],
            "default_left": [is_missing_left, false, false],
            "tree_param": {"size_leaf_vector": "1"},
        })
    });
    let model = json!({"trees": Vec::from_iter(trees), "tree_info": vec![0; stumps.len()]});
    json!({
        "version": [3, 2, 0],
        "learner": {
            "attributes": {},
            "feature_names": ["a", "b"],
            "gradient_booster": {"name": "gbtree", "model": model},
            "learner_model_param": {"base_score": "0.5", "num_class": "0", "num_feature": "2"},
            "objective": {"name": "binary:logistic"},
        },
    })
}

impl Workspace {
    /// Has `model.json`, and the benchmarks `public` and `fetched` of `rows`.
    fn with_booster(booster: &Value, rows: impl Iterator<Item = (i64, bool)>) -> Self {
        let workspace = Self(tempfile::tempdir().unwrap());
        fs::write(workspace.get_path("model.json"), booster.to_string()).unwrap();
        workspace.write_rows("rows.csv", rows, ["0", "1"]);
        workspace
            .run_command("benchmark create rows.csv --label-column label --output public")
            .unwrap();
        workspace.copy_benchmark("public");
        workspace
    }

    /// `rows` has each value of column `a` with its label.
    fn write_rows(&self, name: &str, rows: impl Iterator<Item = (i64, bool)>, classes: [&str; 2]) {
        let lines =
            rows.map(|(value, label)| format!("{value},1,{}\n", classes[usize::from(label)]));
        fs::write(self.get_path(name), format!("a,b,label\n{}", String::from_iter(lines))).unwrap();
    }

    /// Replaces the file `model`, and returns the report.
    #[track_caller]
    fn import_booster(&self, options: &str) -> Value {
        _ = fs::remove_file(self.get_path("model"));
        self.run_command(&format!("model import model.json --output model {options}")).unwrap()
    }
}

/// Returns the values 1 to 100, of which those from 80 up are positive.
fn list_plain_rows() -> impl Iterator<Item = (i64, bool)> {
    (1..=100).map(|value| (value, value >= 80))
}

const PLAIN_STUMP: Stump = (80.0, false, [-1.0, 1.0]);

/// Returns one of 400 irregular, ascending integers. That is more than have exact codes.
fn get_postal_code(index: i64) -> i64 {
    10_000 + 200 * index + index * index * 7 % 101
}

#[test]
fn value_of_a_threshold_stays_on_its_side_in_the_model_and_in_the_estimate() {
    // The sum is 1 for an odd index, and -1 for an even one.
    let stumps = (1..400).map(|index| {
        let leaves = [[0.0, -2.0], [0.0, 2.0]][index as usize % 2];
        (get_postal_code(index) as f64, false, if index == 1 { [-1.0, 1.0] } else { leaves })
    });
    let rows = (0..4000).map(|index| (get_postal_code(index % 400), index % 2 == 1));
    let workspace = Workspace::with_booster(&build_booster(&Vec::from_iter(stumps)), rows);
    for benchmark in ["public", "fetched"] {
        let report = workspace.import_booster(&format!("--benchmark {benchmark}"));
        assert_eq!([&report["accuracy"], &report["float"]["accuracy"]], [1.0; 2], "{report}");
    }
}

#[test]
fn integer_categories_of_a_numeric_column_stay_in_their_set() {
    let mut booster = build_booster(&[(0.0, true, [-1.0, 1.0])]);
    booster["learner"]["feature_names"] = json!([]);
    let tree = &mut booster["learner"]["gradient_booster"]["model"]["trees"][0];
    tree["categories"] = (0..400).step_by(10).map(get_postal_code).collect();
    for (key, value) in [("nodes", 0), ("segments", 0), ("sizes", 40)] {
        tree[format!("categories_{key}")] = json!([value]);
    }
    let rows = (0..4000).map(|index| (get_postal_code(index % 400), index % 10 == 0));
    let workspace = Workspace::with_booster(&booster, rows);
    let report = workspace.import_booster("--benchmark fetched --input-columns a,b");
    assert_eq!([&report["accuracy"], &report["float"]["accuracy"]], [1.0; 2], "{report}");
}

#[test]
fn stated_missing_value_applies_although_the_schema_has_no_exact_code_for_it() {
    for (value, is_missing_left) in [(-999, false), (9999, true)] {
        let booster = build_booster(&[(80.0, is_missing_left, [-1.0, 1.0])]);
        let workspace = Workspace::with_booster(&booster, list_plain_rows());
        workspace.import_booster(&format!("--benchmark public --missing-value={value}"));
        let rows = list_plain_rows().chain([(value, !is_missing_left)]);
        workspace.write_rows("later.csv", rows, ["0", "1"]);
        workspace
            .run_command("benchmark create later.csv --schema-from public --output later")
            .unwrap();
        let report = workspace.run_command("model evaluate model --benchmark later").unwrap();
        assert_eq!(report["accuracy"], 1.0, "{value}");
    }
}

#[test]
fn one_usual_sentinel_in_the_rows_requires_the_missing_value() {
    for value in [-999, -1, 9999] {
        let rows = list_plain_rows().chain([(value, true)]);
        let workspace = Workspace::with_booster(&build_booster(&[PLAIN_STUMP]), rows);
        for benchmark in ["public", "fetched"] {
            workspace.assert_import_is_refused(
                &format!("model.json --benchmark {benchmark}"),
                &[&format!("--missing-value={value}")],
            );
        }
        workspace.import_booster("--benchmark public --missing-value=nan");
    }
}

#[test]
fn missing_values_in_training_but_not_in_the_rows_require_the_missing_value() {
    let booster = build_booster(&[PLAIN_STUMP, (40.0, true, [-0.1, 0.1])]);
    let workspace = Workspace::with_booster(&booster, list_plain_rows());
    workspace
        .assert_import_is_refused("model.json --benchmark public", &["\"a\"", "--missing-value"]);
    workspace.import_booster("--benchmark public --missing-value=-1");
}

#[test]
fn unnamed_columns_require_a_stated_order() {
    let mut booster = build_booster(&[PLAIN_STUMP]);
    booster["learner"]["feature_names"] = json!([]);
    let workspace = Workspace::with_booster(&booster, list_plain_rows());
    let options = ["--input-columns", "--benchmark-column-order"];
    workspace.assert_import_is_refused("model.json --benchmark public", &options);
    for option in ["--input-columns a,b", options[1]] {
        let report = workspace.import_booster(&format!("--benchmark public {option}"));
        assert_eq!(report["accuracy"], 1.0);
    }
}

#[test]
fn input_columns_rename_features_but_do_not_rebind_the_benchmarks_names() {
    let mut booster = build_booster(&[PLAIN_STUMP]);
    booster["learner"]["feature_names"] = json!(["old_a", "b"]);
    let workspace = Workspace::with_booster(&booster, list_plain_rows());
    assert_eq!(workspace.import_booster("--benchmark public --input-columns a,b")["accuracy"], 1.0);
    workspace.assert_import_is_refused(
        "model.json --benchmark public --input-columns b,a",
        &["--input-columns lists \"a\" for the model's feature \"b\""],
    );
}

#[test]
fn positive_label_0_selects_the_models_class_for_any_labels_of_the_validation_rows() {
    let booster = build_booster(&[(80.0, false, [1.0, -1.0])]);
    let workspace = Workspace::with_booster(&booster, list_plain_rows());
    let options = "--benchmark public --positive-label 0 --validation own.csv --metric accuracy";
    for classes in [["0", "1"], ["1", "0"], ["genuine", "fraud"], ["authentic", "fraud"]] {
        workspace.write_rows("own.csv", list_plain_rows(), classes);
        let report = workspace.import_booster(options);
        let accuracies = [&report["accuracy"], &report["validation"]["accuracy"]];
        assert_eq!(accuracies, [1.0; 2], "{classes:?}");
    }
    // Two rows do not show which label is positive.
    workspace.write_rows("own.csv", [(1, false), (90, true)].into_iter(), ["0", "1"]);
    let option = "--validation-positive-label";
    workspace.assert_import_is_refused(&format!("model.json {options}"), &[option]);
    assert_eq!(workspace.import_booster(&format!("{options} {option} 1"))["accuracy"], 1.0);
}

#[test]
fn booster_with_raw_output_requires_a_threshold() {
    let mut booster = build_booster(&[(80.0, false, [-1.0, -0.25])]);
    booster["learner"]["objective"]["name"] = "binary:logitraw".into();
    let workspace = Workspace::with_booster(&booster, list_plain_rows());
    workspace.assert_import_is_refused("model.json --benchmark public", &["--threshold 0.5"]);
    for options in ["--threshold 0.5", "--validation rows.csv --metric accuracy"] {
        let report = workspace.import_booster(&format!("--benchmark public {options}"));
        assert_eq!(report["accuracy"], 1.0);
    }
}
