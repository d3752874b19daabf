//! Operators' proposals, which collect their approvals on the ledger.

use serde_json::{Value, json};
use zkpot_bank::SendOptions;
use zkpot_client::Session;
use zkpot_devnet::KeySource;
use zkpot_governance::{ChangeDraft, Subject};
use zkpot_ledger::{Body, Digest, ProposalApprovals, Round, SignedProposal};

use crate::cluster::{AUDITOR, Cluster, Workspace, wait_until};
use crate::governance::{OPERATOR, approve_change, format_validator};
use crate::members::{
    REGISTRAR, apply_command, list_field, start_cluster, start_slow_cluster, write_banks,
};

fn select_operator(index: usize) -> String {
    format!("--config operator-{index}/operator.toml")
}

/// Opens a proposal of `edit` with the approval of operator 0, and returns its hash.
fn propose_edit(cluster: &Cluster, edit: &str) -> String {
    cluster.write_text("edits.toml", format!("[[edits]]\n{edit}"));
    let report =
        cluster.run_command(format!("change propose edits.toml {OPERATOR} --wait")).unwrap();
    assert_eq!((&report["result"], &report["approval_count"]), (&json!("open"), &json!(1)));
    report["change_hash"].as_str().unwrap().to_owned()
}

fn list_proposals(cluster: &Cluster) -> Vec<Value> {
    let report = cluster.run_command(format!("change list {AUDITOR}")).unwrap();
    report["proposals"].as_array().unwrap().clone()
}

#[test]
fn two_proposals_keep_their_approvals_while_a_registrar_edits_and_a_validator_is_down() {
    let mut cluster = start_cluster(4, |_| {});
    cluster.devnet.supervisor.kill_validators(&[3]).unwrap();
    let edits = ["set_max_verification_cost = 300", "set_max_benchmark_age_seconds = 77"];
    let hashes = edits.map(|edit| propose_edit(&cluster, edit));
    assert_eq!(propose_edit(&cluster, edits[0]), hashes[0], "a repeated command opens no other");
    for hash in &hashes {
        cluster.run_command(format!("change approve {hash} {}", select_operator(1))).unwrap();
    }
    write_banks(&cluster, "banks.csv", "new-", 2, 1);
    apply_command(&cluster, format!("member add {REGISTRAR} --file banks.csv"));
    let approvals = list_proposals(&cluster)
        .into_iter()
        .map(|entry| entry["approvals"].as_array().unwrap().len());
    assert_eq!(Vec::from_iter(approvals), [2, 2]);
    let report = cluster.run_command(format!("change inspect {} {AUDITOR}", hashes[0])).unwrap();
    assert_eq!(report["edits"], json!([{"set_max_verification_cost": 300}]));
    assert_eq!(report["missing_approvals"], json!(["validator-2", "validator-3"]));

    let approve = |hash, index| format!("change approve {hash} {} --wait", select_operator(index));
    let results =
        crate::cluster::run_concurrently(&cluster, hashes.each_ref().map(|hash| approve(hash, 2)));
    let rounds = results.map(|result| result.unwrap()["activation_round"].as_u64().unwrap());
    let late = cluster.run_command(approve(&hashes[0], 3)).unwrap();
    assert_eq!(late["activation_round"], rounds[0]);
    cluster.read_record(rounds[0].max(rounds[1]));
    let configuration = cluster.run_command(format!("ledger configuration {AUDITOR}")).unwrap();
    assert_eq!(
        (&configuration["max_verification_cost"], &configuration["max_benchmark_age_seconds"]),
        (&json!(300), &json!(77))
    );
    assert!(list_proposals(&cluster).is_empty());
    cluster.run_command(format!("audit {AUDITOR}")).unwrap();
}

#[test]
fn offline_operator_keys_propose_and_approve_through_their_validators_keys() {
    let cluster = Cluster::start();
    let select_validator = |index| {
        let key = format!("validator-{index}/validator.key");
        cluster.write_text(
            &format!("{index}.toml"),
            format!("genesis = 'genesis.zkc'\nkey = '{key}'"),
        );
        format!("--config {index}.toml")
    };
    let sign_file = |name: &str, index| {
        let options = format!("--key operator-{index}/operator.key --output {name}.signed");
        cluster.run_command(format!("change sign {name} {options}")).unwrap();
        format!("change approve {name}.signed {} --wait", select_validator(index))
    };
    cluster.write_text("edits.toml", "[[edits]]\nset_max_verification_cost = 300");
    let propose = format!("change propose edits.toml {}", select_validator(0));
    assert!(cluster.get_failure(&propose).contains("is not an operator's"));
    cluster.run_command(format!("{propose} --output draft")).unwrap();
    let hash = cluster.run_command(sign_file("draft", 0)).unwrap()["change_hash"].clone();
    for (index, expected) in [(1, "open"), (2, "applied")] {
        let options = format!("{} --output copy-{index}", select_validator(index));
        cluster
            .run_command(format!("change inspect {} {options}", hash.as_str().unwrap()))
            .unwrap();
        let report = cluster.run_command(sign_file(&format!("copy-{index}"), index)).unwrap();
        assert_eq!(report["result"], expected);
    }
}

#[test]
fn no_operator_approves_a_committee_without_a_running_quorum() {
    let mut cluster = Cluster::start_with(Workspace::with_generated_data(), 2, |_| {});
    let index = cluster.devnet.add_validator(&KeySource::Random.create_validator_keys(2)).unwrap();
    let entry = format_validator(&cluster.devnet.get_validators()[index]);
    let hash = propose_edit(&cluster, &format!("add_validator = {entry}"));
    let command = format!("change approve {hash} {}", select_operator(1));
    let failure = cluster.get_failure(&command);
    assert!(failure.contains("validators would run"), "{failure}");
    cluster.start_validators();
    cluster.read_record(apply_command(&cluster, command));
}

/// Sends and confirms the file `change` as a faulty operator that skips the commands' checks. Returns its
/// hash and the round.
fn send_unchecked_proposal(cluster: &Cluster) -> (Digest, Round) {
    let ChangeDraft { subject, approvals, .. } =
        ChangeDraft::load_file(&cluster.get_path("change")).unwrap();
    let Subject::Proposal(proposal) = subject else { panic!("expected a proposal") };
    let proposal_hash = proposal.compute_hash();
    let confirmation = ProposalApprovals { proposal_hash, approvals: approvals.clone() };
    let session = Session::open(&cluster.get_path("operator-3/operator.toml")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let bodies = [
        Body::Proposal(SignedProposal { proposal, approvals }.into()),
        Body::Approvals(confirmation),
    ];
    let reports =
        bodies.map(|body| runtime.block_on(SendOptions::default().send_body(&session, body)));
    let [_, round] = reports.map(|report| report.unwrap().header.round);
    (proposal_hash, round)
}

#[test]
fn old_approvals_change_the_validators_only_while_a_quorum_would_run() {
    let mut cluster = Cluster::start();
    approve_change(&cluster, "change", "[[edits]]\nremove_validator.name = 'validator-0'", 3);
    cluster.devnet.supervisor.kill_validators(&[3]).unwrap();
    let (_, round) = send_unchecked_proposal(&cluster);
    let log_path = cluster.get_path("validator-1/validator.log");
    wait_until("a validator refuses to confirm", || {
        std::fs::read_to_string(&log_path).unwrap().contains("validators would run")
    });
    cluster.read_record(cluster.get_open_round().max(round + 3));
    assert_eq!(list_proposals(&cluster).len(), 1);

    cluster.start_validators();
    wait_until("the proposal applies", || {
        let configuration = cluster.run_command(format!("ledger configuration {AUDITOR}"));
        configuration.is_ok_and(|value| value["validators"].as_array().unwrap().len() == 3)
    });
    cluster.read_record(cluster.get_open_round() + 2);
    cluster.run_command(format!("audit {AUDITOR}")).unwrap();
}

#[test]
fn only_its_proposer_retracts_a_proposal() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 2, |_| {});
    let hash = propose_edit(&cluster, "set_max_verification_cost = 3000");
    let retract = |index| format!("change retract {hash} {} --wait", select_operator(index));
    assert!(cluster.get_failure(retract(1)).contains("only its proposer"));
    assert_eq!(cluster.run_command(retract(0)).unwrap()["result"], "retracted");
    let approve =
        |hash: &str| cluster.get_failure(format!("change approve {hash} {}", select_operator(1)));
    assert!(approve(&hash).contains("the ledger has no proposal"));
    assert!(approve(&hash[..16]).contains("neither a file nor"));
}

#[test]
fn an_operator_cannot_drop_its_own_removal_once_another_has_proposed_it() {
    for rules_version in [4, 5] {
        let cluster =
            start_cluster(4, |consortium| consortium.settings.rules_version = rules_version);
        let hash = propose_edit(&cluster, "remove_validator.name = 'validator-0'");
        let propose =
            |index| format!("change propose edits.toml {} --wait", select_operator(index));
        let own_hash = cluster.run_command(propose(1)).unwrap()["change_hash"].clone();
        let retraction = cluster.run_command(format!("change retract {hash} {OPERATOR} --wait"));
        assert_eq!(retraction.is_ok(), rules_version == 4, "{retraction:?}");
        assert_eq!(cluster.run_command(propose(2)).unwrap()["change_hash"], own_hash);
    }
}

#[test]
fn a_proposal_in_the_round_of_its_retraction_is_opened_again() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 2, |_| {});
    let hash = propose_edit(&cluster, "set_max_verification_cost = 3000");
    cluster.wait_for_next_round();
    let round =
        cluster.run_command(format!("change retract {hash} {OPERATOR}")).unwrap()["round"].clone();
    propose_edit(&cluster, "set_max_verification_cost = 3000");
    cluster.read_record(round);
    assert_eq!(list_proposals(&cluster).len(), 1);
}

#[test]
fn a_proposal_is_refused_while_an_unconfirmed_one_would_overwrite_it() {
    let mut cluster = Cluster::start();
    let edits =
        "[[edits]]\nremove_validator.name = 'validator-0'\n[[edits]]\nset_max_hidden_units = 9";
    approve_change(&cluster, "change", edits, 3);
    cluster.devnet.supervisor.kill_validators(&[3]).unwrap();
    let (hash, round) = send_unchecked_proposal(&cluster);
    cluster.read_record(round);
    cluster.write_text("edits.toml", "[[edits]]\nset_max_hidden_units = 90");
    let propose = format!("change propose edits.toml {OPERATOR} --wait");
    assert_eq!(cluster.get_failure(&propose), "stale_configuration");

    let retract = |index| {
        cluster.run_command(format!("change retract {hash} {} --wait", select_operator(index)))
    };
    assert_eq!(retract(3).unwrap_err()["result"], "waiting");
    assert_eq!(retract(1).unwrap()["result"], "retracted");
    assert_eq!(cluster.run_command(propose).unwrap()["result"], "open");
}

#[test]
fn inspect_names_an_evicted_bank_and_no_new_proposal_evicts_one() {
    let cluster = start_cluster(2, |_| {});
    let key = cluster.generate_key("new.key");
    let hash =
        propose_edit(&cluster, &format!("add_bank = {{ name = 'new', public_key = '{key}' }}"));
    let options = "--open-rounds 500 --output draft";
    cluster.run_command(format!("change propose edits.toml {OPERATOR} {options}")).unwrap();
    apply_command(
        &cluster,
        format!("member replace-key {REGISTRAR} --name bank-0 --public-key {key}"),
    );
    let refusal = cluster.run_command(format!("change approve draft {OPERATOR}")).unwrap_err();
    assert!(refusal.to_string().contains("holds a key"), "{refusal}");
    let report = cluster.run_command(format!("change inspect {hash} {AUDITOR}")).unwrap();
    assert_eq!(report["evictions"][0], json!({"remove_bank": {"name": "bank-0"}}));
}

#[test]
fn submit_refuses_a_competing_change_as_inspect_predicts() {
    for rules_version in [3, 4] {
        let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |consortium| {
            consortium.settings.rules_version = rules_version;
        });
        for (name, limit) in [("first", 300), ("second", 400)] {
            approve_change(
                &cluster,
                name,
                &format!("[[edits]]\nset_max_verification_cost = {limit}"),
                1,
            );
        }
        // The next round still has the parent of both changes.
        apply_command(&cluster, format!("change submit first {OPERATOR}"));
        let refusal = cluster.run_command(format!("change submit second {OPERATOR}")).unwrap_err();
        let report = cluster.run_command(format!("change inspect second {OPERATOR}")).unwrap();
        assert_eq!(refusal["error_code"], "stale_configuration");
        let expected = format!("{}; nothing was sent", report["refusal"].as_str().unwrap());
        assert_eq!(refusal["message"], expected);
    }
}

#[test]
fn sign_refuses_a_key_that_is_not_an_operators() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    approve_change(&cluster, "change", "[[edits]]\nset_max_hidden_units = 64", 1);
    let failure =
        cluster.get_failure("change sign change.draft --key bank-0/bank.key --output extra");
    assert!(
        failure.contains("is not an operator's key") && !cluster.get_path("extra").exists(),
        "{failure}"
    );
}

#[test]
fn one_proposal_undoes_all_that_a_stolen_registrar_key_did() {
    let cluster = start_cluster(1, |_| {});
    let list_entries = || {
        ["name", "public_key", "recovery_key"]
            .map(|field| list_field(&cluster, "--status active", field))
    };
    let (expected, since_round) = (list_entries(), cluster.get_open_round());
    let [first, second, new_key] =
        ["first.key", "second.key", "new.key"].map(|name| cluster.generate_key(name));
    let options = format!("--name bank-0 --public-key {first} --recovery-key {second}");
    cluster.run_command(format!("member replace-key {REGISTRAR} {options}")).unwrap();
    apply_command(&cluster, format!("member remove {REGISTRAR} --name bank-1"));
    let old_key = expected[1][1].as_str().unwrap();
    apply_command(&cluster, format!("member add {REGISTRAR} --name sybil --public-key {old_key}"));
    apply_command(&cluster, format!("member freeze {REGISTRAR} --all --and-registrar"));

    let options =
        format!("--registrar registrar --since-round {since_round} --public-key {new_key}");
    let first_round =
        apply_command(&cluster, format!("change undo-registrar {OPERATOR} {options}"));
    assert_eq!(list_entries(), expected);
    cluster.wait_until_open(first_round);
    cluster.run_command(format!("member unfreeze {REGISTRAR} --name bank-0")).unwrap_err();
    let command = format!("member restore {REGISTRAR} --key new.key --since-round {since_round}");
    assert_eq!(cluster.run_command(command).unwrap()["outcome"], "unchanged");
}

#[test]
fn a_repair_that_exceeds_a_proposal_freezes_the_banks_for_the_new_key_to_restore() {
    let cluster = start_cluster(1, |_| {});
    write_banks(&cluster, "banks.csv", "hosted-bank-", 3_000, 1);
    let since_round = apply_command(&cluster, format!("member add {REGISTRAR} --file banks.csv"));
    let expected = list_field(&cluster, "--status active", "public_key");
    cluster.wait_until_open(since_round);
    write_banks(&cluster, "banks.csv", "hosted-bank-", 3_000, 2);
    apply_command(&cluster, format!("member replace-key {REGISTRAR} --file banks.csv"));

    let new_key = cluster.generate_key("new.key");
    let options =
        format!("--registrar registrar --since-round {since_round} --public-key {new_key}");
    apply_command(&cluster, format!("change undo-registrar {OPERATOR} {options}"));
    assert_eq!(list_field(&cluster, "--status frozen", "name").len(), 3_003);
    apply_command(
        &cluster,
        format!("member restore {REGISTRAR} --key new.key --since-round {since_round}"),
    );
    assert_eq!(list_field(&cluster, "--status active", "public_key"), expected);
}

#[test]
fn propose_joins_no_proposal_that_one_operator_lets_expire_early() {
    let cluster = Cluster::start();
    cluster.write_text("edits.toml", "[[edits]]\nset_max_verification_cost = 3000");
    let [short, long, joined] = [(0, 200), (1, 900), (2, 900)].map(|(index, round_count)| {
        let options = format!("{} --open-rounds {round_count}", select_operator(index));
        let report = cluster.run_command(format!("change propose edits.toml {options} --wait"));
        report.unwrap()["change_hash"].clone()
    });
    assert!(long != short && joined == long, "{short} {long} {joined}");
}

#[test]
fn wait_reports_a_proposal_that_applies_in_its_last_round() {
    let cluster = start_slow_cluster();
    let mut validator = cluster.devnet.get_validators()[0].clone();
    validator.operator_key = cluster.generate_key("new.key").parse().unwrap();
    let edit = format!("[[edits]]\nreplace_validator = {}", format_validator(&validator));
    cluster.write_text("edits.toml", edit);
    cluster.wait_for_next_round();
    let command = format!("change propose edits.toml {OPERATOR} --open-rounds 1 --wait");
    let (Ok(report) | Err(report)) = cluster.run_command(command);
    // On a slow machine the validator can confirm it too late.
    cluster.read_record(cluster.get_open_round() + 1);
    let configuration = cluster.run_command(format!("ledger configuration {AUDITOR}")).unwrap();
    let is_applied =
        configuration["validators"][0]["operator_key"] == json!(validator.operator_key);
    assert_eq!(report["result"] == "applied", is_applied, "{report}");
}

#[test]
fn under_version_4_a_correction_is_sent_only_after_a_waiting_proposal_has_applied() {
    let cluster = start_cluster(1, |consortium| {
        consortium.settings.rules_version = 4;
        consortium.settings.timing.round_duration_ms = 4_000;
    });
    let edits = [
        "set_max_benchmark_age_seconds = 77",
        "set_max_verification_cost = 300",
        "set_max_verification_cost = 400",
    ];
    let [first_round, mistake_round, correction_round] = edits.map(|edit| {
        cluster.write_text("edits.toml", format!("[[edits]]\n{edit}"));
        let report = cluster.run_command(format!("change propose edits.toml {OPERATOR}")).unwrap();
        cluster.read_record(&report["round"]);
        report["round"].as_u64().unwrap()
    });
    // One change of the rules is pending at a time.
    let applying_round = mistake_round.max(first_round + 2);
    assert!(correction_round > applying_round, "{correction_round} {applying_round}");
    cluster.read_record(correction_round + 3);
    let configuration = cluster.run_command(format!("ledger configuration {AUDITOR}")).unwrap();
    assert_eq!(configuration["max_verification_cost"], 400);
}
