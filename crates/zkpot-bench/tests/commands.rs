//! The commands, with real proofs and real validator processes.

use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

/// Returns whether the command succeeded, and its report.
fn run_command(arguments: &[&str], cache_directory: &Path) -> (bool, Value) {
    let output = Command::new(env!("CARGO_BIN_EXE_zkpot-bench"))
        .arg("--json")
        .args(arguments)
        .env("XDG_CACHE_HOME", cache_directory)
        .output()
        .unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    (output.status.success(), serde_json::from_slice(&output.stdout).unwrap())
}

/// Checks that `trace` has the time of the notice that preceded each vote for an honest submission.
fn check_notice_times(trace: &str) {
    let lines = trace.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let mut vote_count = 0;
    for line in lines.filter(|line| line["kind"] == "honest") {
        for attempt in line["attempts"].as_array().unwrap() {
            if attempt["vote_ms"].is_f64() {
                let validator = attempt["validator"].as_u64().unwrap() as usize;
                let notice_ms = line["notice_ms"][validator].as_f64().unwrap();
                let times_ms =
                    line["start_ms"].as_f64().unwrap()..=line["end_ms"].as_f64().unwrap();
                assert!(times_ms.contains(&notice_ms), "{line}");
                vote_count += 1;
            }
        }
    }
    assert!(vote_count > 0);
}

#[test]
fn runs_a_workload_and_finds_a_forgery_planted_in_its_history() {
    let directory = tempfile::tempdir().unwrap();
    let workload = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml");
    let path = directory.path().join("history.json");
    let path = path.to_str().unwrap();
    let trace_path = directory.path().join("trace.jsonl");
    let observations_path = directory.path().join("observations.json");
    let observations_path = observations_path.to_str().unwrap();
    let arguments = [
        ["run", workload],
        ["--history", path],
        ["--trace", trace_path.to_str().unwrap()],
        ["--observations", observations_path],
    ]
    .concat();
    let (is_success, summary) = run_command(&arguments, directory.path());
    assert!(is_success && summary["violations"] == json!([]), "{summary:#}");
    assert_eq!(summary["on_time_count"], 63);
    assert!(summary["receipt_ms"]["p99"].is_f64() && summary["finality_ms"]["max"].is_f64());
    assert!(summary["result_bytes_per_bank"].is_u64() && summary["last_result_ms"].is_f64());
    for code in ["invalid_proof", "late", "unknown_bank"] {
        assert!(summary["refusals"][code].is_u64(), "no {code} in {summary:#}");
    }
    for breakdown in
        [&summary["breakdown"], &run_command(&["explain", observations_path], directory.path()).1]
    {
        let rows = breakdown["phases"].as_array().unwrap();
        let find_row = |phase: &str| rows.iter().find(|row| row["phase"] == phase).unwrap();
        let difference_ms = 1000.0 * find_row("receipt")["p99"].as_f64().unwrap()
            - summary["receipt_ms"]["p99"].as_f64().unwrap();
        assert!(difference_ms.abs() < 0.001, "{breakdown:#}");
        // Only the validators' timelines have this phase.
        assert!(
            find_row("sealed")["p50"].is_f64() && breakdown["last_validator"]["wait"].is_array()
        );
        if cfg!(target_os = "linux") {
            assert!(breakdown["shares"][0]["median_host"]["proofs"].as_f64().unwrap() > 0.0);
        }
    }
    assert!(run_command(&["check", path], directory.path()).0);
    check_notice_times(&std::fs::read_to_string(trace_path).unwrap());

    let mut file: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    for submission in file["history"]["submissions"].as_array_mut().unwrap() {
        submission["is_authentic"] = false.into();
    }
    std::fs::write(path, file.to_string()).unwrap();
    let (is_success, report) = run_command(&["check", path], directory.path());
    assert!(!is_success && report["violations"][0]["promise"] == "valid_proofs", "{report:#}");
}

#[test]
fn a_stalling_bank_holds_the_round_open_while_hosted_and_proving_banks_are_saved() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("workload.toml");
    // The settlement interval is 8 s, and a vote that is not renewed expires at T + 2 s.
    let workload = "name = 'test'\nseed = 1\nvalidators = 4\nbanks = 6\nproving_banks = 2\nrounds = 1\n\
        round_seconds = 16\nbenchmark_rows = 64\nfeature_count = 4\n\
        regions = [{ name = 'near', share = 1.0, bank_share = 1.0, round_trip_ms = { near = 0, far = 100 } },\n\
                   { name = 'far', share = 0.0, round_trip_ms = { far = 0 } }]\n\
        processors = [{ share = 0.5, uplink_mbit_s = 100, region = 'far' }]\n\
        models = [{ hidden = [], share = 1.0 }]\narrivals = [{ share = 1.0, from = -6, to = -5 }]\n\
        traffic = [{ kind = 'stalling_bank', count = 1, from = -3, to = -3 }]";
    std::fs::write(&path, workload).unwrap();
    let (is_success, summary) =
        run_command(&["run", path.to_str().unwrap(), "--require-receipts"], directory.path());
    assert!(is_success && summary["outcomes"]["honest"] == json!({ "saved": 6 }), "{summary:#}");
    assert!(summary["finality_ms"]["max"].as_f64().unwrap() >= 7900.0, "{summary:#}");
    // The processor's first submission needs four round trips. The others may find its connections open.
    let receipt_ms = &summary["receipt_ms_by_group"]["processor 0"];
    assert!(receipt_ms["max"].as_f64().unwrap() >= 390.0, "{receipt_ms}");
    assert!(receipt_ms["p50"].as_f64().unwrap() >= 195.0, "{receipt_ms}");
    let proving = &summary["breakdown"]["phases"][0];
    assert_eq!((&proving["phase"], &proving["count"]), (&json!("proving"), &json!(2)));
    assert_eq!(summary["breakdown"]["causes"]["1"][0]["kind"], "bank", "{summary:#}");
}

#[test]
fn relayed_proofs_get_receipts_beside_faulty_validators_and_no_correct_one_is_blamed() {
    let directory = tempfile::tempdir().unwrap();
    let workload = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/relay-liars.toml");
    let data_directory = directory.path().join("run");
    let arguments =
        ["run", workload, "--require-receipts", "--directory", data_directory.to_str().unwrap()];
    let (is_success, summary) = run_command(&arguments, directory.path());
    assert!(is_success && summary["outcomes"]["honest"] == json!({ "saved": 10 }), "{summary:#}");
    assert_eq!(summary["breakdown"]["relays"]["relayed_count"], 10, "{summary:#}");
    for index in [0, 5, 6] {
        let path = data_directory.join(format!("validator-{index}/data/timelines/0001.json"));
        let timeline: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        let relays = &timeline["relays"];
        assert!(relays["decoded_count"].as_u64() > Some(0), "{relays}");
        // A corrupt piece that follows the first k is never noticed.
        assert!(relays["invalid_piece_counts"].as_object().unwrap().keys().all(|key| key == "1"));
    }
}

#[test]
fn fails_a_run_whose_generator_lacks_file_descriptors() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("workload.toml");
    // 1,000 submissions are in flight at once, with 4 connections each.
    let workload = "name = 'test'\nseed = 1\nvalidators = 4\nbanks = 2\nrounds = 1\n\
        round_seconds = 4\nbenchmark_rows = 64\nfeature_count = 4\nround_trip_ms = 500\n\
        models = [{ hidden = [], share = 1.0 }]\narrivals = [{ share = 1.0, from = -3, to = -3 }]\n\
        traffic = [{ kind = 'corrupt_proof', count = 1000, from = -2, to = -2 }]";
    std::fs::write(&path, workload).unwrap();
    let output = Command::new("sh")
        .args(["-c", "ulimit -n 1024 && exec \"$@\"", "sh", env!("CARGO_BIN_EXE_zkpot-bench")])
        .args(["--json", "run", path.to_str().unwrap()])
        .env("XDG_CACHE_HOME", directory.path())
        .output()
        .unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    let error = summary["generator_errors"][0].as_str().unwrap_or_default();
    assert!(error.contains("limit of 1024 file descriptors"), "{summary:#}");
    assert!(!output.status.success());
}

#[test]
fn measures_a_proof() {
    let directory = tempfile::tempdir().unwrap();
    let arguments =
        ["proof", "--rows", "100", "--features", "5", "--hidden", "4", "--threads", "1"];
    let (is_success, report) = run_command(&arguments, directory.path());
    assert!(is_success, "{report:#}");
    for field in
        ["prove_cpu_seconds", "prove_wall_seconds", "verify_ms", "batch_verify_ms", "proof_bytes"]
    {
        assert!(report[field].as_f64().unwrap() > 0.0, "{field} in {report:#}");
    }
}

#[test]
fn registrars_edit_every_round_while_proposals_are_open_and_a_validator_is_down() {
    let directory = tempfile::tempdir().unwrap();
    let workload = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/membership-small.toml");
    let (is_success, summary) =
        run_command(&["run", workload, "--require-receipts"], directory.path());
    assert!(is_success && summary["violations"] == json!([]), "{summary:#}");
    assert_eq!(summary["on_time_missing"], 0);
}
