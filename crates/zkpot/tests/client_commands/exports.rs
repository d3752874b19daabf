//! Offline audits of exports that are damaged, or that release 0.1 wrote.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::cluster::{AUDITOR, Cluster, PROGRAM, Workspace};
use crate::stored_formats::{assert_contains, extract_archive};

const OPTIONS: &str = "--config auditor.toml --export export";

/// The archive has release 0.1's export of the holdout rounds 5 and 6, and its audit of them. Banks
/// registered in rounds 1, 2 and 6.
#[test]
fn a_range_export_of_release_0_1_opens_and_lists_the_registrations_without_a_signature() {
    let workspace = extract_archive("range-export-1.tar.gz");
    let text = fs::read(workspace.get_path("expected.json")).unwrap();
    let expected: Value = serde_json::from_slice(&text).unwrap();
    let audit = workspace.run_command(format!("audit {OPTIONS}")).unwrap();
    assert_contains(&audit, &expected, "audit");
    let unverified = audit["unverified_registrations"].as_array().unwrap();
    assert_eq!(Vec::from_iter(unverified.iter().map(|entry| &entry["round"])), [1, 2]);

    for command in ["payouts", "statement"] {
        let command = format!("ledger {command} {OPTIONS} --output {command}.csv");
        let report = workspace.run_command(command).unwrap();
        assert_eq!(report["total_rewards"], expected["total_rewards"]);
        assert_eq!(report["unverified_registrations"], audit["unverified_registrations"]);
    }
    // A restored chain needs a source of benchmarks, and this one had only scheduled holdouts.
    let curator =
        format!("{{ name = 'new', public_key = '{}' }}", workspace.generate_key("new.key"));
    workspace.write_text("edits.toml", format!("[[edits]]\nadd_curator = {curator}"));
    let options = "--change edits.toml --start-time 2100-01-01T00:00:00Z --output restored.zkc";
    workspace.run_command(format!("genesis restore {OPTIONS} {options}")).unwrap();
}

/// The first error ends an audit while it is still loading and checking other rounds.
#[test]
fn each_missing_or_truncated_file_of_an_export_gives_an_error_that_names_it() {
    check_damaged_export("format-2.tar.gz", "export");
    check_damaged_export("format-3.tar.gz", "range-export");
}

fn check_damaged_export(archive_name: &str, directory: &str) {
    const REPETITION_COUNT: usize = 8;
    let workspace = extract_archive(archive_name);
    let entries = fs::read_dir(workspace.get_path(directory)).unwrap();
    for path in Vec::from_iter(entries.map(|entry| entry.unwrap().path())) {
        let content = fs::read(&path).unwrap();
        for index in 0..REPETITION_COUNT {
            fs::write(&path, &content[..content.len() * index / REPETITION_COUNT]).unwrap();
            if index == 0 {
                fs::remove_file(&path).unwrap();
            }
            let output = Command::new(PROGRAM)
                .args(format!("--json audit --config auditor.toml --export {directory}").split(' '))
                .current_dir(workspace.get_path(""))
                .output()
                .unwrap();
            let [report, log] =
                [&output.stdout, &output.stderr].map(|s| String::from_utf8_lossy(s));
            assert!(output.status.code() == Some(1) && !log.contains("panicked"), "{log}");
            assert!(report.contains(path.file_name().unwrap().to_str().unwrap()), "{report}");
        }
        fs::write(&path, content).unwrap();
    }
}

#[test]
fn a_restore_from_an_export_refuses_a_rules_version_that_this_release_lacks() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    cluster.read_record(1);
    cluster.run_command(format!("ledger export {AUDITOR} --last-round 1 --output export")).unwrap();
    cluster.write_text("edits.toml", "[[edits]]\nset_rules_version = 1000");
    let failure = cluster.get_failure(format!(
        "genesis restore {AUDITOR} --export export --change edits.toml --output refused \
         --start-time 2099-01-01T00:00:00Z"
    ));
    assert!(failure.contains("has rules version 1000"), "{failure}");
    assert!(!cluster.get_path("refused").exists());
}

#[test]
fn each_report_of_an_audit_of_the_payments_says_so() {
    let workspace = extract_archive("format-3.tar.gz");
    let options = "--config auditor.toml --export range-export";
    let full = workspace.run_command(format!("audit {options}")).unwrap();
    assert!(full["scope"] == "all" && full["trusted"].get("unverified_proof_count").is_none());
    for command in ["audit", "ledger payouts --output payouts.csv"] {
        let command = format!("{command} {options} --payments-only");
        let report = workspace.run_command(&command).unwrap();
        assert!(
            report["scope"] == "payments" && report["trusted"]["unverified_proof_count"].is_u64()
        );
        assert_eq!(report["total_rewards"], full["total_rewards"]);

        let mut process = Command::new(PROGRAM);
        process.args(command.replace("payouts.csv", "text.csv").split(' '));
        let text = process.current_dir(workspace.get_path("")).output().unwrap().stdout;
        let text = String::from_utf8(text).unwrap();
        assert!(text.contains("only the payments") && text.contains("were not verified"), "{text}");
    }
}
