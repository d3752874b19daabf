//! The key ceremony, and configuration changes of a running consortium.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use zkpot_devnet::{KeySource, Launcher, Layout, PortLease, Supervisor};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{Change, Edit, ModelLimit, SignedChange, Validator, get_quorum_size};

use crate::cluster::{
    AUDITOR, Cluster, PROGRAM, Workspace, find_entry, run_concurrently, select_bank, wait_until,
};

pub const OPERATOR: &str = "--config operator-0/operator.toml";

/// Proposes `edits`, lets each of `approval_count` operators sign a copy, and merges the copies
/// into the file `name`.
pub fn approve_change(cluster: &Cluster, name: &str, edits: &str, approval_count: usize) {
    cluster.write_text(&format!("{name}.toml"), edits);
    cluster
        .run_command(format!("change propose {name}.toml {OPERATOR} --output {name}.draft"))
        .unwrap();
    let sign_copy = |index| {
        let key = format!("operator-{index}/operator.key");
        cluster
            .run_command(format!("change sign {name}.draft --key {key} --output {name}.{index}"))
            .unwrap();
        format!("{name}.{index} ")
    };
    let copies: String = (0..approval_count).map(sign_copy).collect();
    let merged =
        cluster.run_command(format!("change merge {copies} {name}.0 --output {name}")).unwrap();
    assert_eq!(merged["approved_keys"].as_array().unwrap().len(), approval_count);
}

#[test]
fn a_genesis_from_public_keys_runs() {
    let workspace = Workspace::with_generated_data();
    let bank_key = workspace.generate_key("bank.key");
    assert_eq!(workspace.run_command("key show bank.key").unwrap()["public_key"], bank_key);
    assert!(workspace.get_failure("key generate --output bank.key").contains("already exists"));
    workspace.run_command("key export-pem bank.key --output bank.pem").unwrap();
    for name in ["bank.key", "bank.pem"] {
        assert_eq!(
            fs::metadata(workspace.get_path(name)).unwrap().permissions().mode() & 0o777,
            0o600
        );
    }

    let (keys, leases) = (
        KeySource::Random.create_validator_keys(0),
        [(); 2].map(|()| PortLease::acquire_any().unwrap()),
    );
    let validator = Validator {
        peer_address: format!("127.0.0.1:{}", leases[0].get_port()),
        api_url: format!("https://127.0.0.1:{}", leases[1].get_port()),
        ..keys.describe_validator(0)
    };
    let description = format!(
        "round_seconds = 600\nvalidators = [{}]\nbanks = [{{ name = 'first', public_key = '{bank_key}' }}]\n\
         benchmarks = [{{ first_round = 1, evaluation = 'public', file = 'public' }}]",
        format_validator(&validator)
    );
    workspace.write_text("genesis.toml", description);
    let created =
        workspace.run_command("genesis create genesis.toml --output genesis.zkc").unwrap();
    assert_eq!(workspace.run_command("genesis show genesis.zkc").unwrap(), created);

    let layout = Layout::new(workspace.get_path(""));
    layout.write_validator(0, &keys, &validator, [127, 0, 0, 1].into()).unwrap();
    let mut supervisor = Supervisor::new(layout, Launcher::new(PROGRAM)).unwrap();
    supervisor.start_validator(0).unwrap();
    workspace.write_text("bank.toml", "genesis = 'genesis.zkc'\nkey = 'bank.key'");
    let fetch_status = || workspace.run_command("status --config bank.toml");
    wait_until("the validator lacks only the benchmark", || {
        fetch_status()
            .is_err_and(|status| status["validators"][0]["availability"] == "no_benchmark")
    });
    workspace.run_command("benchmark release public --config operator-0/operator.toml").unwrap();
    assert_eq!(fetch_status().unwrap()["is_healthy"], true);
    assert_eq!(
        workspace.run_command("submit --config bank.toml --model model-0").unwrap()["round"],
        1
    );
}

pub fn format_validator(validator: &Validator) -> String {
    let Validator { name, public_key, operator_key, peer_address, api_url } = validator;
    format!(
        "{{ name = '{name}', public_key = '{public_key}', operator_key = '{operator_key}', \
         peer_address = '{peer_address}', api_url = '{api_url}' }}"
    )
}

#[test]
fn short_conflicting_and_replayed_changes_have_one_result_each() {
    check_change_results(4);
}

#[test]
#[ignore = "starts 31 validators; see .ci/checks/client-commands.sh"]
fn twenty_of_31_approvals_are_too_few() {
    check_change_results(31);
}

fn check_change_results(validator_count: usize) {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), validator_count, |_| {});
    let quorum_size = get_quorum_size(validator_count);
    for (name, limit, approval_count) in
        [("short", 32, quorum_size - 1), ("first", 33, quorum_size), ("second", 34, quorum_size)]
    {
        approve_change(
            &cluster,
            name,
            &format!("[[edits]]\nset_max_hidden_units = {limit}"),
            approval_count,
        );
    }
    let inspect = |name| cluster.run_command(format!("change inspect {name} {OPERATOR}")).unwrap();
    assert!(
        inspect("short")["refusal"]
            .as_str()
            .unwrap()
            .contains(&format!("expected at least {quorum_size}"))
    );
    assert!(inspect("first")["refusal"].is_null());
    assert!(
        cluster.get_failure("change merge first second --output both").contains("the change is")
    );
    assert_eq!(
        cluster.get_failure(format!("change submit short {OPERATOR}")),
        "insufficient_approvals"
    );
    assert_eq!(
        cluster.get_failure(format!("change submit first {}", select_bank(0))),
        "unknown_operator"
    );

    cluster.wait_for_next_round();
    let commands =
        ["first", "second"].map(|name| format!("change submit {name} {OPERATOR} --wait"));
    let (applied, superseded, limit) = match run_concurrently(&cluster, commands) {
        [Ok(applied), Err(superseded)] => (applied, superseded, 33),
        [Err(superseded), Ok(applied)] => (applied, superseded, 34),
        results => panic!("exactly one change must be applied: {results:?}"),
    };
    assert_eq!(
        (&applied["result"], &superseded["result"]),
        (&"applied".into(), &"superseded".into())
    );

    cluster.read_record(&applied["activation_round"]);
    for name in ["first", "second"] {
        assert_eq!(
            cluster.get_failure(format!("change submit {name} {OPERATOR}")),
            "stale_configuration"
        );
    }
    let checkpoint =
        cluster.run_command(format!("ledger checkpoint {AUDITOR} --output checkpoint")).unwrap();
    assert_eq!(
        (&checkpoint["max_hidden_units"], &checkpoint["activation_round"]),
        (&limit.into(), &applied["activation_round"])
    );
    assert_eq!(cluster.run_command(format!("audit {AUDITOR}")).unwrap()["transaction_count"], 2);
}

#[test]
fn reports_a_change_as_applied_when_it_is_submitted_again_in_the_next_round() {
    let cluster = Cluster::start();
    approve_change(&cluster, "change", "[[edits]]\nset_max_hidden_units = 33", 3);
    cluster.wait_for_next_round();
    let submit = || cluster.run_command(format!("change submit change {OPERATOR} --wait")).unwrap();
    let [first, second] = [submit(), submit()];
    assert_eq!(second["activation_round"], first["activation_round"]);
}

#[test]
fn replaces_a_validator_and_rotates_a_bank_key() {
    let mut cluster = Cluster::start();
    cluster.wait_for_next_round();
    let first = cluster.run_command(format!("submit {} --model model-0", select_bank(0))).unwrap();
    let index = cluster.devnet.add_validator(&KeySource::Random.create_validator_keys(4)).unwrap();
    cluster.start_validators();
    let replacement = Validator {
        name: "validator-0".to_owned(),
        ..cluster.devnet.get_validators()[index].clone()
    };
    let edits = format!(
        "[[edits]]\nreplace_validator = {}\n[[edits]]\nrotate_bank_key = {{ name = 'bank-0', public_key = '{}' }}",
        format_validator(&replacement),
        cluster.generate_key("new.key")
    );
    approve_change(&cluster, "change", &edits, 3);
    let applied = cluster.run_command(format!("change submit change {OPERATOR} --wait")).unwrap();
    cluster.read_record(&applied["activation_round"]);

    // Only with the new validator is there still a quorum.
    cluster.devnet.supervisor.kill_validators(&[0, 2]).unwrap();
    cluster.run_command(format!("ledger checkpoint {AUDITOR} --output checkpoint")).unwrap();
    cluster.write_text("new.toml", "genesis = 'checkpoint'\nkey = 'new.key'");
    cluster.wait_for_next_round();
    let commands = [select_bank(0), "--config new.toml".to_owned()]
        .map(|config| format!("submit {config} --model model-0"));
    let [old_key, new_key] = run_concurrently(&cluster, commands);
    assert_eq!(old_key.unwrap_err()["error_code"], "unknown_bank");

    let get_reward = |submitted: &serde_json::Value| {
        let record = cluster.read_record(&submitted["round"]);
        find_entry(&record, submitted).unwrap()["reward"].as_u64().unwrap()
    };
    let rewards = [first, new_key.unwrap()].each_ref().map(get_reward);
    let balances = cluster.run_command("ledger balances --config new.toml").unwrap();
    assert!(
        rewards[0] > 0 && balances["balances"][0]["balance"] == rewards[0] + rewards[1],
        "{balances}"
    );
    assert_eq!(cluster.run_command(format!("audit {AUDITOR}")).unwrap()["proof_count"], 2);
    assert!(cluster.get_failure("audit --config new.toml").contains("checkpoint"));
}

#[test]
fn a_change_of_the_metric_ranks_later_rounds_by_cost() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    let metric = "{ cost = { false_alarm_price = 2, miss_price = 50 } }";
    let edit = format!("[[edits]]\nset_reward_rule = {{ metric = {metric}, reward_pool = 600 }}");
    approve_change(&cluster, "change", &edit, 1);
    let applied = cluster.run_command(format!("change submit change {OPERATOR} --wait")).unwrap();
    cluster.wait_until_open(applied["activation_round"].as_u64().unwrap());
    let submitted =
        cluster.run_command(format!("submit {} --model model-0", select_bank(0))).unwrap();
    let record = cluster.read_record(&submitted["round"]);
    let get_field = |name| find_entry(&record, &submitted).unwrap()[name].as_f64().unwrap();
    let expected = 2.0 * get_field("false_positives") + 50.0 * get_field("false_negatives");
    assert_eq!((get_field("ranking_score"), get_field("reward")), (expected, 300.0));
}

#[test]
fn an_approval_by_another_key_is_dropped() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    approve_change(&cluster, "change", "[[edits]]\nset_max_hidden_units = 64", 1);
    cluster.run_command("change sign change --key bank-0/bank.key --output extra").unwrap();
    let report = cluster.run_command(format!("change inspect extra {OPERATOR}")).unwrap();
    assert!(report["refusal"].is_null(), "{report}");
    assert_eq!(report["dropped_keys"].as_array().unwrap().len(), 1);
    let submitted = cluster.run_command(format!("change submit extra {OPERATOR} --wait")).unwrap();
    assert_eq!(submitted["result"], "applied");
}

#[test]
fn activates_rules_version_2_once_every_validator_supports_it_or_is_an_exception() {
    let mut cluster = Cluster::start_with(Workspace::with_generated_data(), 4, |consortium| {
        consortium.settings.rules_version = 1;
        consortium.settings.model_limit = ModelLimit::MaxHiddenUnits(128);
    });
    let submit_command = format!("submit {} --model model-0", select_bank(0));
    cluster.run_command(&submit_command).unwrap();
    cluster.write_text("future.toml", "[[edits]]\nset_rules_version = 1000");
    let propose_command = format!("change propose future.toml {OPERATOR} --output future");
    let failure = cluster.get_failure(&propose_command);
    assert!(failure.contains(r#""validator-2" runs release"#), "{failure}");
    let exceptions: String = (0..4).map(|index| format!(" --except validator-{index}")).collect();
    let failure = cluster.get_failure(propose_command + &exceptions);
    assert!(failure.contains("4 validators would stop"), "{failure}");

    approve_change(&cluster, "change", "[[edits]]\nset_rules_version = 2", 3);
    cluster.devnet.supervisor.kill_validators(&[3]).unwrap();
    let report = cluster.run_command(format!("change inspect change {OPERATOR}")).unwrap();
    let command = format!("change submit change {OPERATOR} --wait");
    for failure in [report["refusal"].as_str().unwrap(), &cluster.get_failure(&command)] {
        assert!(failure.contains(r#""validator-3" is unreachable"#), "{failure}");
    }
    let applied = cluster.run_command(format!("{command} --except validator-3")).unwrap();
    cluster.read_record(&applied["activation_round"]);
    let submitted = cluster.run_command(&submit_command).unwrap();
    assert_eq!(submitted["receipt"]["header"]["body"]["submission"]["proof_version"], 2);
    cluster.read_record(&submitted["round"]);
    assert_eq!(cluster.run_command(format!("audit {AUDITOR}")).unwrap()["proof_count"], 2);
}

#[test]
fn inspect_and_submit_repeat_the_checks_that_the_proposer_skipped() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    let genesis = cluster.devnet.get_genesis();
    let validator =
        Validator { peer_address: "0.0.0.0:7000".into(), ..genesis.validators[0].clone() };
    let edits = vec![Edit::ReplaceValidator(validator)].into();
    let draft = SignedChange {
        change: Change { parent_hash: genesis.get_hash(), edits },
        approvals: vec![],
    };
    draft.write_file(&cluster.get_path("draft"), IfExists::Fail).unwrap();
    let report = cluster.run_command(format!("change inspect draft {OPERATOR}")).unwrap();
    let failure = cluster.get_failure(format!("change submit draft {OPERATOR}"));
    assert!(failure.contains("not a wildcard") && report["refusal"] == failure, "{report}");
}

fn format_holdout_entry(digest: &serde_json::Value, curator_key: &str) -> String {
    format!(
        "[[benchmarks]]\nfirst_round = 1002\nevaluation = 'holdout'\ncutoff_round = 1000\n\
         curator = '{curator_key}'\ndigest = {digest}\n"
    )
}

/// Returns why `change propose` refuses to schedule `digest` as a holdout of `curator_key`.
pub fn get_schedule_refusal(
    cluster: &Cluster,
    digest: &serde_json::Value,
    curator_key: &str,
) -> String {
    cluster.write_text("schedule.toml", format_holdout_entry(digest, curator_key));
    cluster.get_failure(format!("change propose schedule.toml {OPERATOR} --output schedule"))
}

#[test]
fn refuses_a_bank_as_the_curator_of_a_scheduled_holdout() {
    let workspace = Workspace::with_generated_data();
    let holdout = workspace.read_benchmark("holdout");
    let cluster = Cluster::start_with(workspace, 1, |consortium| {
        consortium.schedule_holdout(&holdout, 902, 900);
    });
    let bank_key = cluster.devnet.get_genesis().banks[0].public_key.unwrap().to_string();
    let failure = get_schedule_refusal(&cluster, &"07".repeat(32).into(), &bank_key);
    assert!(failure.contains(r#"bank "bank-0" has a curator's key"#), "{failure}");

    let key = &cluster.run_command("key show curator/curator.key").unwrap()["public_key"];
    for edit in ["add_bank = { name = 'new'", "rotate_bank_key = { name = 'bank-1'"] {
        cluster.write_text("edits.toml", format!("[[edits]]\n{edit}, public_key = {key} }}"));
        let failure =
            cluster.get_failure(format!("change propose edits.toml {OPERATOR} --output edits"));
        assert!(failure.contains("has a curator's key"), "{failure}");
    }
}

#[test]
fn refuses_a_committee_without_a_running_quorum() {
    let mut cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    let index = cluster.devnet.add_validator(&KeySource::Random.create_validator_keys(1)).unwrap();
    let (added, lease) =
        (cluster.devnet.get_validators()[index].clone(), PortLease::acquire_any().unwrap());
    let index = cluster.devnet.add_validator(&KeySource::Random.create_validator_keys(2)).unwrap();
    let other_address = cluster.devnet.get_validators()[index].peer_address.clone();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let closing_address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || listener.incoming().for_each(drop));
    let public_key = cluster.generate_key("other.key").parse().unwrap();
    let peer_address = format!("127.0.0.1:{}", lease.get_port());
    for (name, validator) in [
        ("wrong-key", Validator { public_key, ..added.clone() }),
        ("wrong-port", Validator { peer_address, ..added.clone() }),
        ("other-port", Validator { peer_address: other_address, ..added.clone() }),
        ("closed-port", Validator { peer_address: closing_address, ..added.clone() }),
        ("right", added),
    ] {
        let edits = format!("[[edits]]\nadd_validator = {}", format_validator(&validator));
        approve_change(&cluster, name, &edits, 1);
        // The first change is proposed before the new validator runs.
        cluster.start_validators();
    }
    let cases = [
        ("wrong-key", "is unreachable at its api_url"),
        ("wrong-port", "is unreachable at its peer_address"),
        ("other-port", "does not prove its key at its peer_address"),
        ("closed-port", "does not prove its key at its peer_address"),
    ];
    let commands = cases.map(|(name, _)| format!("change submit {name} {OPERATOR}"));
    for (result, (_, expected)) in run_concurrently(&cluster, commands).into_iter().zip(cases) {
        let failure = result.unwrap_err().to_string();
        assert!(failure.contains(expected), "{failure}");
    }
    let applied = cluster.run_command(format!("change submit right {OPERATOR} --wait")).unwrap();
    cluster.read_record(&applied["activation_round"]);
}
