//! `--metric` chooses the threshold on the bank's validation rows.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;
use zkpot_devnet::{ApiScheme, Consortium, Devnet, KeySource, Launcher, Layout};
use zkpot_files::FileFormat;
use zkpot_ledger::Metric;
use zkpot_model::{Benchmark, ConfusionMatrix, Model};
use zkpot_train::ModelFile;

use crate::Workspace;

const METRICS: [&str; 5] = ["accuracy", "balanced_accuracy", "f1", "mcc", "cost:1:40"];

impl Workspace {
    /// Asserts that no other threshold gives the model that is named after `metric_name` a better
    /// score on `benchmark_name`, which holds its validation rows.
    fn assert_threshold_is_optimal(&self, metric_name: &str, benchmark_name: &str, report: &Value) {
        let metric: Metric = metric_name.parse().unwrap();
        let benchmark = Benchmark::read_file(&self.get_path(benchmark_name)).unwrap();
        let model_file = ModelFile::read_file(&self.get_path(metric_name)).unwrap();
        let logits = match &model_file.get_private_model().model {
            Model::Network(network) => {
                network.compute_logits(&benchmark, 0..benchmark.get_row_count()).unwrap()
            }
            Model::Forest(forest) => forest.compute_margins(benchmark.get_features()),
        };
        let compute_score = |min_logit: i64| {
            let predictions = logits.iter().map(|&logit| logit >= min_logit);
            ConfusionMatrix::count_outcomes(benchmark.get_labels().iter().copied().zip(predictions))
        };
        let values = logits.iter().map(|&logit| metric.compute_value(&compute_score(logit)));
        assert_eq!(values.max(), Some(metric.compute_value(&compute_score(0))), "{metric}");
        assert_eq!(compute_score(0), serde_json::from_value(report["validation"].clone()).unwrap());
        // The float model's threshold moved with the integer model's.
        assert!(report["validation"]["changed_row_count"].as_u64().unwrap() <= 5, "{report}");
    }
}

#[test]
fn trained_model_gets_the_best_threshold_for_each_metric_and_stays_provable() {
    let workspace = Workspace::with_generated_rows();
    workspace
        .run_command("benchmark create second.csv --schema-from public --output second")
        .unwrap();
    for metric in METRICS {
        let arguments = format!(
            "model train bank.csv --benchmark public --hidden 8 --validation second.csv --metric {metric} --output {metric}"
        );
        workspace.assert_threshold_is_optimal(
            metric,
            "second",
            &workspace.run_command(&arguments).unwrap(),
        );
    }
    workspace.assert_evaluation_is_provable("cost:1:40");
}

#[test]
fn trees_get_the_best_threshold_for_each_metric_and_stay_provable() {
    let workspace = Workspace::with_generated_rows();
    workspace
        .run_command("benchmark create second.csv --schema-from public --output second")
        .unwrap();
    for metric in METRICS {
        let arguments = format!(
            "model train bank.csv --benchmark public --trees 16 --validation second.csv --metric {metric} --output {metric}"
        );
        workspace.assert_threshold_is_optimal(
            metric,
            "second",
            &workspace.run_command(&arguments).unwrap(),
        );
    }
    workspace.assert_evaluation_is_provable("cost:1:40");
}

#[test]
fn imported_model_that_outputs_only_a_label_gets_the_best_threshold_for_each_metric() {
    let workspace = Workspace::with_fixtures("heads");
    for metric in METRICS {
        let arguments = format!(
            "model import where_label.onnx --benchmark public --benchmark-column-order --validation rows.csv --metric {metric} --output {metric}"
        );
        workspace.assert_threshold_is_optimal(
            metric,
            "public",
            &workspace.run_command(&arguments).unwrap(),
        );
    }
}

#[test]
fn metric_needs_validation_rows_of_both_classes_and_no_fixed_threshold() {
    let workspace = Workspace::with_fixtures("heads");
    let text = fs::read_to_string(workspace.get_path("rows.csv")).unwrap();
    fs::write(workspace.get_path("negative.csv"), text.replace(",1\n", ",0\n")).unwrap();
    for (options, expected) in [
        ("--metric f1", "--validation"),
        ("--metric f1 --validation rows.csv --threshold 0.2", "cannot be used with"),
        ("--metric f1 --validation negative.csv", "both classes"),
    ] {
        let arguments = format!("model train rows.csv --benchmark public --output model {options}");
        let message = workspace.run_command(&arguments).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn config_selects_the_metric_of_the_open_round() {
    let workspace = Workspace::with_fixtures("heads");
    let benchmark = Arc::new(Benchmark::read_file(&workspace.get_path("public")).unwrap());
    let mut consortium =
        Consortium::generate(KeySource::Random, 4, 1, Duration::from_secs(60), benchmark);
    consortium.settings.reward_rule.metric = "cost:1:40".parse().unwrap();
    let (layout, launcher) =
        (Layout::new(workspace.0.path()), Launcher::new(env!("CARGO_BIN_EXE_zkpot")));
    let mut devnet = Devnet::create(layout, &consortium, ApiScheme::Https, launcher).unwrap();
    devnet.start_validators().unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(devnet.wait_until_ready(0..4, Duration::from_secs(60))).unwrap();
    let report = workspace.run_command(
        "model train rows.csv --benchmark public --validation rows.csv --config bank-0/bank.toml --output cost:1:40",
    );
    workspace.assert_threshold_is_optimal("cost:1:40", "public", &report.unwrap());
}

#[test]
fn evaluate_shows_the_score_by_a_metric() {
    let workspace = Workspace::with_generated_rows();
    workspace.run_command("model train bank.csv --benchmark public --output model").unwrap();
    let report = workspace
        .run_command("model evaluate model --benchmark public --metric cost:1:40")
        .unwrap();
    let error =
        workspace.run_command("model train bank.csv --benchmark public --metric f1 --output other");
    assert!(error.unwrap_err().contains("--validation"));
    let get_count = |name: &str| report[name].as_f64().unwrap();
    let expected = get_count("false_positives") + 40.0 * get_count("false_negatives");
    assert_eq!((report["ranking_score"].as_f64(), expected > 0.0), (Some(expected), true));
}

#[test]
fn recall_at_fpr_leaves_a_margin_unless_the_validation_rows_are_the_benchmark() {
    let workspace = Workspace::with_generated_rows();
    workspace
        .run_command("benchmark create second.csv --schema-from public --output second")
        .unwrap();
    let metric = "recall_at_fpr:0.02";
    let train_model = |benchmark: &str, output: &str| {
        let arguments = format!(
            "model train bank.csv --benchmark {benchmark} --validation second.csv --metric {metric} --output {output}"
        );
        workspace.run_command(&arguments).unwrap()
    };
    let (exact, cautious) = (train_model("second", metric), train_model("public", "cautious"));
    workspace.assert_threshold_is_optimal(metric, "second", &exact);
    let get_count = |report: &Value| report["validation"]["false_positives"].as_u64().unwrap();
    assert!(get_count(&cautious) < get_count(&exact), "{cautious} {exact}");
    assert!(cautious["ranking_score"].as_f64().unwrap() > 0.0, "{cautious}");
    let report = workspace
        .run_command("model evaluate cautious --benchmark public --metric recall_at_fpr:0.000001")
        .unwrap();
    assert_eq!(report["ranking_score"], 0.0, "{report}");
}
