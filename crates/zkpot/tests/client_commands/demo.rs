//! `zkpot demo`, from training to the audit.

use serde_json::{Value, json};

use crate::cluster::Workspace;

/// Runs a small demo, and checks its scored round and each cheat's error code.
fn check_demo(options: &str, expected_round: u64, expected_refusals: &[(&str, &str)]) {
    let arguments = format!("demo --validators 4 --banks 4 {options}");
    let report = Workspace::new().run_command(arguments).unwrap();
    let round = &report["rounds"][0];
    assert_eq!(round["round"], expected_round);
    assert_eq!(round["saved_count"], 4);
    assert!(["precision", "recall"].iter().all(|key| round["leaderboard"][0].get(key).is_some()));
    let has_trees = |standing: &Value| standing.get("forest").is_some();
    let standings = round["leaderboard"].as_array().unwrap();
    // A bank that does not beat the constant classifier has no rank.
    assert!(
        standings.iter().all(|standing| has_trees(standing) == (standing["bank"] == 1)),
        "{round}"
    );
    let refusals = round["refusals"].as_array().unwrap().iter();
    let refusals: Vec<_> =
        refusals.map(|refusal| (&refusal["cheat"], &refusal["error_code"])).collect();
    assert_eq!(json!(refusals), json!(expected_refusals));
    assert_eq!(report["killed_count"], 1);
    assert_eq!(report["audit"]["proof_count"], 4);
}

const HOLDOUT_REFUSALS: [(&str, &str); 4] = [
    ("copied", "unregistered_commitment"),
    ("replayed", "invalid_proof"),
    ("late", "late"),
    ("memorized", "unregistered_commitment"),
];

#[test]
#[ignore = "waits for five rounds; see .ci/checks/client-commands.sh"]
fn scores_on_a_rolling_holdout_by_default() {
    check_demo("--rows 100", 5, &HOLDOUT_REFUSALS);
}

#[test]
#[ignore = "waits for five rounds; see .ci/checks/client-commands.sh"]
fn accepts_the_holdout_flag_and_a_single_row() {
    check_demo("--holdout --rows 1", 5, &HOLDOUT_REFUSALS);
}

#[test]
#[ignore = "waits for a round; see .ci/checks/client-commands.sh"]
fn scores_on_a_public_benchmark_with_the_public_flag() {
    let refusals = [("copied", "invalid_proof"), ("replayed", "invalid_proof"), ("late", "late")];
    check_demo("--public --rows 100", 1, &refusals);
}

#[test]
fn refuses_the_holdout_flag_with_the_public_flag() {
    let error = Workspace::new().get_failure("demo --holdout --public");
    assert!(error.contains("'--holdout' cannot be used with '--public'"), "{error}");
}
