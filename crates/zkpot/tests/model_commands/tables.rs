//! Categories, missing values and heavy tails, from `benchmark create` to a proof.

use std::fs;

use serde_json::Value;

use crate::Workspace;

const TORCH_COLUMNS: &str = "--input-columns amount,age,risk,channel";

impl Workspace {
    /// Has the benchmark `public`, and `later` with its schema.
    fn with_tables() -> Self {
        let workspace = Self::copy_fixtures("tables");
        let categories = "--categorical-column card --categorical-column channel";
        for arguments in [
            format!("rows.csv --label-column fraud {categories} --output public"),
            "later.csv --schema-from public --output later".into(),
        ] {
            workspace.run_command(&format!("benchmark create {arguments}")).unwrap();
        }
        workspace
    }
}

fn has_option(report: &Value, name: &str) -> bool {
    report["architecture"]["input_options"][name] == true
}

#[test]
fn imported_encoders_imputers_and_logarithms_match_onnxruntime_on_later_rows_too() {
    let workspace = Workspace::with_tables();
    let expectations = workspace.read_expectations();
    for name in ["one_hot", "imputed_categories", "ordinal", "target", "torch", "torch_legacy"] {
        let is_torch = name.starts_with("torch");
        let columns = if is_torch { format!(" {TORCH_COLUMNS}") } else { String::new() };
        // A wide network shows any error of the importer, which 8-bit weights would hide.
        for (bits, max_changed_row_count) in [(8, 8), (16, 0)] {
            let model = format!("{name}-{bits}");
            let report = workspace.run_command(&format!(
                "model import {name}.onnx --benchmark public --weight-bits {bits} --output {model}{columns}"
            ));
            let options = ["has_missing_flags", "has_logarithms", "is_wide"];
            let report = report.unwrap();
            assert_eq!(
                options.map(|option| has_option(&report, option)),
                [true, is_torch, bits == 16],
                "{model}"
            );
            for (benchmark, rows) in [("public", "rows"), ("later", "later")] {
                let expected = &expectations[&format!("{name} {rows}")];
                let changed_row_count = workspace.count_changed_rows(&model, benchmark, expected);
                assert!(
                    changed_row_count <= max_changed_row_count,
                    "{model}, {rows}: {changed_row_count}"
                );
                let report = workspace
                    .run_command(&format!("model evaluate {model} --benchmark {benchmark}"));
                assert_eq!(
                    report.unwrap()["changed_row_count"],
                    changed_row_count,
                    "{model}, {rows}"
                );
            }
            workspace.assert_evaluation_is_provable(&model);
        }
    }
}

#[test]
fn model_that_8_bit_weights_preserve_stays_narrow() {
    let workspace = Workspace::with_tables();
    let report =
        workspace.run_command("model import target.onnx --benchmark public --output model");
    assert!(!has_option(&report.unwrap(), "is_wide"));
}

#[test]
fn trained_network_uses_categories_missing_values_and_small_amounts() {
    let workspace = Workspace::with_tables();
    // Each kind of cell decides a quarter of the rows, among amounts of nine orders of magnitude.
    let lines = (0..4000).map(|index| {
        let (is_fraud, amount) = (index / 4 % 2, 1.7f64.powi(index / 8 % 40).round());
        let cells = match (index % 4, is_fraud) {
            (0, 1) => format!("{},30,prepaid", amount + 50.0),
            (1, 1) => format!("{},,debit", amount + 50.0),
            (2, 1) => format!("{},30,", amount + 50.0),
            (3, 1) => format!("{},30,debit", index % 3),
            _ => format!("{},{},debit", amount + 50.0, 25 + index % 11),
        };
        format!("{cells},{is_fraud}\n")
    });
    fs::write(
        workspace.get_path("bank.csv"),
        String::from_iter(["amount,age,card,fraud\n".to_owned()].into_iter().chain(lines)),
    )
    .unwrap();
    fs::remove_file(workspace.get_path("public")).unwrap();
    let arguments =
        "benchmark create bank.csv --label-column fraud --categorical-column card --output public";
    let report = workspace.run_command(arguments).unwrap();
    assert_eq!(
        (&report["heavy_tailed_columns"][0], &report["missing_cell_count"]),
        (&"amount".into(), &1000.into())
    );
    let report = workspace
        .run_command("model train bank.csv --benchmark public --hidden 8 --output model")
        .unwrap();
    assert_eq!(report["accuracy"], 1.0, "{report}");
    workspace.assert_evaluation_is_provable("model");
}

#[test]
fn models_on_balances_become_wide_and_match_onnxruntime() {
    let workspace = Workspace::with_fixtures("balances");
    workspace.copy_benchmark("public");
    for (name, expected) in workspace.read_expectations() {
        for benchmark in ["public", "fetched"] {
            let model = format!("{name}-{benchmark}");
            let arguments = format!(
                "model import {name}.onnx --benchmark {benchmark} --benchmark-column-order --output {model}"
            );
            assert!(has_option(&workspace.run_command(&arguments).unwrap(), "is_wide"), "{model}");
            let changed_row_count = workspace.count_changed_rows(&model, "public", &expected);
            assert!(changed_row_count <= 10, "{model}: {changed_row_count} of 1,000 rows differ");
            workspace.assert_evaluation_is_provable(&model);
        }
        workspace.assert_import_is_refused(
            &format!("{name}.onnx --benchmark public --benchmark-column-order --weight-bits 8"),
            &["\"balance_before\"", "\"balance_after\""],
        );
    }
}

#[test]
fn model_that_reads_a_column_otherwise_than_the_schema_is_refused_with_that_column() {
    let workspace = Workspace::with_tables();
    workspace.assert_import_is_refused(
        &format!("unsupported_log.onnx --benchmark public {TORCH_COLUMNS}"),
        &["(Log)", "column \"amount\"", "log1p"],
    );
    workspace.assert_import_is_refused(
        "torch.onnx --benchmark public --input-columns amount,age,card,channel",
        &["column \"card\" as a number", "\"credit\""],
    );
    let arguments = "benchmark create rows.csv --label-column fraud --output numeric";
    let message = workspace.run_command(arguments).unwrap_err();
    assert!(
        message.contains("column \"card\"") && message.contains("--categorical-column"),
        "{message}"
    );
    workspace.run_command(&format!("{arguments} --categorical-column card")).unwrap();
    workspace.assert_import_is_refused(
        "one_hot.onnx --benchmark numeric",
        &["--categorical-column \"channel\""],
    );
}

#[test]
fn categories_in_another_letter_case_are_named() {
    let workspace = Workspace::with_tables();
    let text = fs::read_to_string(workspace.get_path("rows.csv")).unwrap();
    fs::write(workspace.get_path("upper.csv"), text.to_uppercase()).unwrap();
    let report =
        workspace.run_command("benchmark create upper.csv --schema-from public --output upper");
    assert!(
        ["CREDIT", "DEBIT", "PREPAID"]
            .contains(&report.unwrap()["other_categories"]["CARD"].as_str().unwrap())
    );
    let categories = "--categorical-column card --categorical-column channel";
    workspace
        .run_command(&format!(
            "benchmark create upper.csv --label-column fraud {categories} --output other"
        ))
        .unwrap();
    workspace
        .assert_import_is_refused("one_hot.onnx --benchmark other", &["\"credit\"", "\"CREDIT\""]);
}

#[test]
fn imputer_is_compared_with_the_values_that_fill_missing_replaced() {
    let workspace = Workspace::with_tables();
    workspace
        .run_command(
            "benchmark create later.csv --schema-from public --fill-missing --output filled",
        )
        .unwrap();
    workspace.assert_import_is_refused(
        "one_hot.onnx --benchmark filled",
        &["\"age\": the benchmark replaces missing values"],
    );
}

#[test]
fn schema_of_format_1_admits_only_narrow_networks() {
    let workspace = Workspace::with_format_1_fixtures("balances");
    workspace.assert_import_is_refused(
        "mlp.onnx --benchmark public --benchmark-column-order --weight-bits 16",
        &["format 2"],
    );
    let report =
        workspace.run_command("model train rows.csv --benchmark public --output model").unwrap();
    assert_eq!(report["architecture"].to_string(), r#"{"feature_count":4,"hidden_widths":[]}"#);
}
