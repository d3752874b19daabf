//! The `benchmark` and `model` commands, run as processes.

mod import;
mod large_forests;
mod stumps;
mod tables;
mod threshold;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use serde_json::Value;
use zkpot_files::FileFormat;
use zkpot_model::Benchmark;
use zkpot_proof::{ProofContext, ProofVersion, Prover, Verifier};
use zkpot_train::{ModelFile, SyntheticPopulation};

/// A temporary working directory for commands.
struct Workspace(tempfile::TempDir);

impl Workspace {
    /// Has `first.csv`, `second.csv`, `bank.csv`, and the benchmark `public` of the first.
    fn with_generated_rows() -> Self {
        let workspace = Self(tempfile::tempdir().unwrap());
        let population = SyntheticPopulation::new(5, 8).unwrap();
        for (name, rows) in [
            ("first.csv", population.generate_benchmark_rows(0, 2000)),
            ("second.csv", population.generate_benchmark_rows(1, 1000)),
            ("bank.csv", population.generate_bank_rows(0)),
        ] {
            rows.write_csv(File::create(workspace.get_path(name)).unwrap()).unwrap();
        }
        workspace
            .run_command("benchmark create first.csv --label-column is_fraud --output public")
            .unwrap();
        workspace
    }

    /// Has `data` and `models` of `ZKPOT_CARD_DATA_DIRECTORY`, and the benchmark `public`.
    fn with_card_data() -> Self {
        let workspace = Self(tempfile::tempdir().unwrap());
        let directory = std::env::var_os("ZKPOT_CARD_DATA_DIRECTORY")
            .expect("ZKPOT_CARD_DATA_DIRECTORY is set");
        for name in ["data", "models"] {
            symlink(Path::new(&directory).join(name), workspace.get_path(name)).unwrap();
        }
        workspace.run_command("benchmark create data/creditcard_benchmark.csv.gz --label-column Class --output public").unwrap();
        workspace
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn get_mode(&self, name: &str) -> u32 {
        self.get_path(name).metadata().unwrap().permissions().mode() & 0o777
    }

    /// Returns the command's report, or its error message.
    fn run_command(&self, arguments: &str) -> Result<Value, String> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_zkpot"));
        let output = command
            .current_dir(self.0.path())
            .args(arguments.split(' '))
            .arg("--json")
            .output()
            .unwrap();
        if output.status.success() {
            Ok(serde_json::from_slice(&output.stdout).unwrap())
        } else {
            Err(String::from_utf8(output.stderr).unwrap())
        }
    }

    /// Asserts that a proof of the model verifies with the counts that `model evaluate` prints.
    fn assert_evaluation_is_provable(&self, model_name: &str) {
        let report =
            self.run_command(&format!("model evaluate {model_name} --benchmark public")).unwrap();
        let benchmark = Arc::new(Benchmark::read_file(&self.get_path("public")).unwrap());
        let model = ModelFile::read_file(&self.get_path(model_name)).unwrap().into_private_model();
        let context = ProofContext {
            chain_id: [1; 32],
            round: 1,
            bank_id: 0,
            bank_key: [2; 32],
            proof_version: ProofVersion::V3,
        };
        let (statement, proof) = Prover::new(benchmark.clone()).prove(&context, &model).unwrap();
        Verifier::with_all_tables(benchmark).verify(&statement, &proof).unwrap();
        assert_eq!(statement.score, serde_json::from_value(report).unwrap(), "{model_name}");
    }
}

#[test]
fn trained_model_is_private_accurate_and_provable() {
    let workspace = Workspace::with_generated_rows();
    let report = workspace
        .run_command("model train bank.csv --benchmark public --hidden 8,4 --output model")
        .unwrap();
    assert!(report["accuracy"].as_f64().unwrap() > 0.96, "{report}");
    assert_eq!(workspace.get_mode("model"), 0o600);
    workspace.assert_evaluation_is_provable("model");
}

#[test]
fn trained_trees_are_accurate_provable_and_within_their_size() {
    let workspace = Workspace::with_generated_rows();
    let arguments = "model train bank.csv --benchmark public --trees 40 --leaves 20 --depth 7";
    let report = workspace.run_command(&format!("{arguments} --output model")).unwrap();
    assert!(report["accuracy"].as_f64().unwrap() > 0.96, "{report}");
    let dimensions =
        ["tree_count", "leaf_count", "depth"].map(|name| report["forest"][name].as_u64());
    assert_eq!(dimensions, [64, 32, 8].map(Some));
    workspace.assert_evaluation_is_provable("model");

    let lower =
        workspace.run_command(&format!("{arguments} --threshold 0.01 --output lower")).unwrap();
    assert!(lower["false_positives"].as_u64() > report["false_positives"].as_u64(), "{lower}");
    let error = workspace
        .run_command("model train absent.csv --benchmark public --trees 9 --leaves 257 --output x");
    assert!(error.unwrap_err().contains("at most 256 leaves"));
}

#[test]
fn lower_threshold_predicts_more_positives() {
    let workspace = Workspace::with_generated_rows();
    let [high, low] = ["0.5", "0.05"].map(|threshold| {
        let arguments = format!(
            "model train bank.csv --benchmark public --threshold {threshold} --output {threshold}"
        );
        workspace.run_command(&arguments).unwrap()["true_positives"].as_u64().unwrap()
    });
    assert!(low > high, "{low} against {high}");
}

#[test]
fn existing_outputs_are_not_replaced() {
    let workspace = Workspace::with_generated_rows();
    let content = fs::read(workspace.get_path("public")).unwrap();
    for arguments in [
        "benchmark create second.csv --label-column is_fraud --output public",
        "model train bank.csv --benchmark public --output public",
    ] {
        assert!(
            workspace.run_command(arguments).unwrap_err().contains("already exists"),
            "{arguments}"
        );
        assert!(fs::read(workspace.get_path("public")).unwrap() == content, "{arguments}");
    }
}

#[test]
fn holdout_benchmark_is_private_salted_and_scores_existing_models() {
    let workspace = Workspace::with_generated_rows();
    workspace.run_command("model train bank.csv --benchmark public --output model").unwrap();
    let [first, second] = ["holdout", "again"].map(|name| {
        let arguments =
            format!("benchmark create second.csv --schema-from public --holdout --output {name}");
        workspace.run_command(&arguments).unwrap()
    });
    assert_ne!(first["digest"], second["digest"]);
    assert_eq!(workspace.get_mode("holdout"), 0o600);
    workspace.run_command("model evaluate model --benchmark holdout").unwrap();

    workspace
        .run_command("benchmark create second.csv --label-column is_fraud --output other")
        .unwrap();
    assert!(
        workspace
            .run_command("model evaluate model --benchmark other")
            .unwrap_err()
            .contains("--schema-from")
    );
}

#[test]
#[ignore = "needs the card data; see .ci/checks/card-data.sh"]
fn default_model_scores_999_per_mille_on_card_data_with_every_seed() {
    let workspace = Workspace::with_card_data();
    for seed in 0..10 {
        let arguments = format!(
            "model train data/creditcard_train.csv.gz --benchmark public --hidden 16 --seed {seed} --output {seed}"
        );
        let report = workspace.run_command(&arguments).unwrap();
        assert!(report["accuracy"].as_f64().unwrap() >= 0.999, "seed {seed}: {report}");
    }
}

#[test]
#[ignore = "needs the card data; see .ci/checks/card-data.sh"]
fn onnx_models_match_onnxruntime_on_card_data_and_are_provable() {
    let workspace = Workspace::with_card_data();
    let expectations = fs::read(workspace.get_path("models/expected.json")).unwrap();
    let expectations: serde_json::Map<String, Value> =
        serde_json::from_slice(&expectations).unwrap();
    assert!(expectations.len() >= 8);
    for (name, expectation) in expectations {
        workspace
            .run_command(&format!("model import models/{name} --benchmark public --benchmark-column-order --output {name}"))
            .unwrap();
        workspace
            .run_command(&format!(
                "model evaluate {name} --benchmark public --predictions {name}.csv"
            ))
            .unwrap();
        let predictions = fs::read_to_string(workspace.get_path(&format!("{name}.csv"))).unwrap();
        let rows = predictions.lines().skip(1).enumerate();
        let actual: BTreeSet<usize> =
            rows.filter(|(_, line)| *line == "1").map(|(index, _)| index).collect();
        let expected = serde_json::from_value(expectation["positive_row_indexes"].clone()).unwrap();
        let changed_row_count = actual.symmetric_difference(&expected).count();
        println!("{name}: {changed_row_count} predictions differ from onnxruntime");
        assert!(changed_row_count <= 25, "{name}");
        workspace.assert_evaluation_is_provable(&name);
    }
}
