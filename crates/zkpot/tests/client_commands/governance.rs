//! The key ceremony, and configuration changes of a running consortium.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use axum::Router;
use axum::http::{HeaderMap, header::ACCEPT};
use axum::routing::get;
use zkpot_api::{GatewayDetails, paths};
use zkpot_devnet::{KeySource, Launcher, Layout, PortLease, Supervisor};
use zkpot_files::{FileFormat, IfExists};
use zkpot_governance::ChangeDraft;
use zkpot_ledger::{
    Approval, Change, Configuration, Edit, ModelLimit, SecretKey, SignedChange, Signer, Validator,
    get_quorum_size,
};

use crate::cluster::{
    AUDITOR, Cluster, PROGRAM, Workspace, find_entry, run_concurrently, select_bank, wait_until,
};
use crate::stalled_validator::create_ready_status;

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
    // Under later rules, a change does not supersede another of the same round.
    let cluster =
        Cluster::start_with(Workspace::with_generated_data(), validator_count, |consortium| {
            consortium.settings.rules_version = 3
        });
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
    let mut draft = ChangeDraft::load_file(&cluster.get_path("change")).unwrap();
    let key = SecretKey::read_file(&cluster.get_path("bank-0/bank.key")).unwrap();
    let signature = key.sign_digest(&draft.subject.compute_hash());
    draft.merge_approvals([Approval { operator_key: key.get_public_key(), signature }]);
    draft.create_file(&cluster.get_path("extra")).unwrap();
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
    // Three validators tolerate no fault.
    let edits =
        "[[edits]]\nset_rules_version = 2\n[[edits]]\nremove_validator.name = 'validator-0'";
    cluster.write_text("smaller.toml", edits);
    let failure = cluster.get_failure(format!(
        "change propose smaller.toml {OPERATOR} --except validator-3 --output smaller"
    ));
    assert!(failure.contains("1 validators would stop"), "{failure}");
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

fn format_replacements(validators: &[Validator]) -> String {
    let format_edit =
        |entry| format!("[[edits]]\nreplace_validator = {}\n", format_validator(entry));
    validators.iter().map(format_edit).collect()
}

#[test]
fn at_most_f_new_hosts_and_keys_may_be_unverified_even_while_a_validator_is_down() {
    let mut cluster = Cluster::start();
    let validators = cluster.devnet.get_validators().to_vec();
    let rotate_key = |index: usize| {
        let public_key = cluster.generate_key(&format!("new-{index}.key")).parse().unwrap();
        Validator { public_key, ..validators[index].clone() }
    };
    let replace_host = |address: &str, host| address.replace("127.0.0.1", host);
    let move_peer_port = |index: usize, host| Validator {
        peer_address: replace_host(&validators[index].peer_address, host),
        ..validators[index].clone()
    };
    let move_api = |index: usize, host| Validator {
        api_url: replace_host(&validators[index].api_url, host),
        ..validators[index].clone()
    };
    let leases = [0, 1].map(|_| PortLease::acquire_any().unwrap());
    let move_api_port = |index: usize| Validator {
        api_url: format!("https://127.0.0.1:{}", leases[index].get_port()),
        ..validators[index].clone()
    };
    // No validator listens on 127.0.0.2, and `localhost` is another name of its address.
    let (rotated, moved) = (rotate_key(0), move_peer_port(1, "127.0.0.2"));
    let cases = [
        ("two-hosts", vec![moved.clone(), move_api(2, "127.0.0.2")], false),
        ("key-and-host", vec![rotated.clone(), moved.clone()], false),
        ("aliases", vec![move_peer_port(0, "localhost"), move_api(1, "localhost")], true),
        ("two-ports", vec![move_api_port(0), move_api_port(1)], false),
        ("one-port", vec![move_api_port(0)], true),
        ("one-host", vec![moved], true),
        ("one-key", vec![rotated], true),
    ];
    for (name, entries, _) in &cases {
        cluster.write_text(&format!("{name}.toml"), format_replacements(entries));
    }
    cluster.devnet.supervisor.kill_validators(&[3]).unwrap();
    let commands = cases
        .each_ref()
        .map(|(name, ..)| format!("change propose {name}.toml {OPERATOR} --output {name}"));
    for (result, (name, _, is_allowed)) in run_concurrently(&cluster, commands).iter().zip(cases) {
        let (Ok(report) | Err(report)) = result;
        // The change has no approvals, which is the only obstacle to an allowed one.
        let is_quorum_missing = report.to_string().contains("validators would run");
        assert_eq!((result.is_ok(), is_quorum_missing), (true, !is_allowed), "{name}: {report}");
    }
}

#[test]
fn a_restart_before_a_change_takes_effect_does_not_wait_for_the_added_validator() {
    let mut cluster = Cluster::start_with(Workspace::with_generated_data(), 4, |consortium| {
        consortium.settings.timing.round_duration_ms = 15_000;
    });
    let index = cluster.devnet.add_validator(&KeySource::Random.create_validator_keys(4)).unwrap();
    cluster.start_validators();
    let entry = format_validator(&cluster.devnet.get_validators()[index]);
    approve_change(&cluster, "change", &format!("[[edits]]\nadd_validator = {entry}"), 3);
    let saved = cluster.run_command(format!("change submit change {OPERATOR}")).unwrap();
    cluster.read_record(&saved["round"]);
    let round = saved["round"].as_u64().unwrap() + 1;
    for index in 0..2 {
        let command = format!("change approve change --config operator-{index}/operator.toml");
        assert_eq!(cluster.run_command(command).unwrap()["round"], round);
    }
    cluster.devnet.supervisor.kill_validators(&[3]).unwrap();
    cluster.devnet.supervisor.pause_validator(index).unwrap();
    cluster.read_record(round);

    // Three validators are a quorum of the open round, but not of the next one.
    cluster.devnet.supervisor.kill_validators(&[2]).unwrap();
    cluster.devnet.supervisor.start_validator(2).unwrap();
    let command = format!("submit {} --model model-0", select_bank(0));
    wait_until("a submission is saved", || cluster.run_command(&command).is_ok());
    assert_eq!(cluster.read_record(round + 1)["entries"].as_array().unwrap().len(), 1);
}

#[test]
fn submit_checks_a_change_although_it_starts_during_an_outage() {
    let mut cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    approve_change(&cluster, "first", "[[edits]]\nset_max_hidden_units = 33", 1);
    let applied = cluster.run_command(format!("change submit first {OPERATOR} --wait")).unwrap();
    let index = cluster.devnet.add_validator(&KeySource::Random.create_validator_keys(1)).unwrap();
    let entry = format_validator(&cluster.devnet.get_validators()[index]);
    approve_change(&cluster, "second", &format!("[[edits]]\nadd_validator = {entry}"), 1);
    cluster.wait_until_open(applied["activation_round"].as_u64().unwrap());

    // This state directory does not know the parent of the second change.
    cluster.write_text("new.toml", "genesis = 'genesis.zkc'\nkey = 'operator-0/operator.key'");
    cluster.devnet.supervisor.kill_validators(&[0]).unwrap();
    let address = cluster.devnet.get_validators()[0].api_url.replace("https://", "");
    let listener = std::net::TcpListener::bind(address).unwrap();
    let mut submit =
        cluster.spawn_command("change submit second --config new.toml --retry-seconds 90");
    drop((listener.accept().unwrap(), listener));
    cluster.devnet.supervisor.start_validator(0).unwrap();
    let failure = submit.wait_for_result().unwrap_err().to_string();
    assert!(failure.contains("validators would run"), "{failure}");
}

#[test]
fn a_validator_without_peers_does_not_count_as_running() {
    let mut cluster = Cluster::start();
    approve_change(&cluster, "change", "[[edits]]\nremove_validator.name = 'validator-0'", 3);
    cluster.devnet.supervisor.kill_validators(&[3]).unwrap();
    let (path, lease) = (
        cluster.devnet.get_layout().get_validator_config_path(3),
        PortLease::acquire_any().unwrap(),
    );
    let text = fs::read_to_string(&path).unwrap().replace(
        &cluster.devnet.get_validators()[3].peer_address,
        &format!("127.0.0.1:{}", lease.get_port()),
    );
    fs::write(path, text).unwrap();
    cluster.devnet.supervisor.start_validator(3).unwrap();
    wait_until("its API answers", || {
        let (Ok(status) | Err(status)) = cluster.run_command(format!("status {AUDITOR}"));
        status["validators"][3]["availability"] == "recovering"
    });
    let failure = cluster.get_failure(format!("change submit change {OPERATOR}"));
    assert!(failure.contains(r#""validator-3" is recovering"#), "{failure}");
}

#[test]
fn a_new_validator_of_another_chain_does_not_count_although_it_denies_its_status() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    let other = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    let validator = Validator { name: "new".into(), ..other.devnet.get_validators()[0].clone() };
    let edits = format!("[[edits]]\nadd_validator = {}", format_validator(&validator));
    cluster.write_text("edits.toml", edits);
    let command = format!("change propose edits.toml {OPERATOR} --output change");
    let refusal = cluster.run_command(command).unwrap()["refusal"].to_string();
    assert!(refusal.contains("runs chain"), "{refusal}");
}

#[test]
fn a_new_validator_must_implement_the_rules_of_the_ledger() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let [public_key, operator_key] =
        ["new.key", "operator.key"].map(|name| cluster.generate_key(name).parse().unwrap());
    let lease = PortLease::acquire_any().unwrap();
    let validator = Validator {
        name: "new".into(),
        public_key,
        operator_key,
        peer_address: format!("127.0.0.1:{}", lease.get_port()),
        api_url: format!("http://{}", listener.local_addr().unwrap()),
    };
    let genesis = Configuration::read_file(&cluster.get_path("genesis.zkc")).unwrap();
    let status = create_ready_status(public_key, &genesis);
    let respond = async move |headers: HeaderMap| match headers
        .get(ACCEPT)
        .is_none_or(|value| value == "application/json")
    {
        true => {
            serde_json::to_vec(&GatewayDetails { status, newest_rules_version: Some(4) }).unwrap()
        }
        false => borsh::to_vec(&status).unwrap(),
    };
    let router = Router::new().route(paths::GATEWAY, get(respond));
    runtime.spawn(axum::serve(listener, router).into_future());
    let edits = format!("[[edits]]\nadd_validator = {}", format_validator(&validator));
    cluster.write_text("edits.toml", edits);
    let command = format!("change propose edits.toml {OPERATOR} --output change");
    let failure = cluster.get_failure(&command);
    assert!(failure.contains("supports versions up to 4"), "{failure}");
    // An exception does not make it count as running.
    let refusal =
        cluster.run_command(format!("{command} --except new")).unwrap()["refusal"].to_string();
    assert!(refusal.contains("supports rules up to version 4"), "{refusal}");
}

#[test]
fn the_history_of_a_removal_is_not_checked_without_a_quorum() {
    let cluster = Cluster::create_with(Workspace::with_generated_data(), 4, |_| {});
    cluster.write_text("edits.toml", "[[edits]]\nremove_validator.name = 'validator-0'");
    let command = format!("change propose edits.toml {OPERATOR} --output change");
    let refusal = cluster.run_command(command).unwrap()["refusal"].to_string();
    assert!(refusal.contains("0 of the current validators take part"), "{refusal}");
}

#[test]
fn a_new_validator_counts_for_an_operator_who_joined_later_and_has_only_a_checkpoint() {
    let mut cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    let operator_key = cluster.generate_key("new.key").parse().unwrap();
    let entry = Validator { operator_key, ..cluster.devnet.get_validators()[0].clone() };
    let edits = format!("[[edits]]\nreplace_validator = {}", format_validator(&entry));
    approve_change(&cluster, "change", &edits, 1);
    let applied = cluster.run_command(format!("change submit change {OPERATOR} --wait")).unwrap();
    cluster.read_record(&applied["activation_round"]);
    cluster.run_command(format!("ledger checkpoint {AUDITOR} --output checkpoint")).unwrap();
    cluster.write_text("new.toml", "genesis = 'checkpoint'\nkey = 'new.key'");
    let index = cluster.devnet.add_validator(&KeySource::Random.create_validator_keys(1)).unwrap();
    cluster.start_validators();
    let entry = format_validator(&cluster.devnet.get_validators()[index]);
    cluster.write_text("edits.toml", format!("[[edits]]\nadd_validator = {entry}"));
    cluster.run_command("change propose edits.toml --config new.toml --output draft").unwrap();
    cluster.run_command("change sign draft --key new.key --output second").unwrap();
    let report = cluster.run_command("change inspect second --config new.toml");
    assert_eq!(report.unwrap()["refusal"], serde_json::Value::Null);
}

#[test]
fn a_change_with_a_mistyped_api_port_is_refused_or_submissions_continue() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    let lease = PortLease::acquire_any().unwrap();
    let validator = cluster.devnet.get_validators()[0].clone();
    let (host, _) = validator.api_url.rsplit_once(':').unwrap();
    let api_url = format!("{host}:{}", lease.get_port());
    let edits = format_replacements(&[Validator { api_url, ..validator }]);
    approve_change(&cluster, "port", &edits, 1);
    if let Ok(applied) = cluster.run_command(format!("change submit port {OPERATOR} --wait")) {
        cluster.wait_until_open(applied["activation_round"].as_u64().unwrap());
    }
    let submit = format!("submit {} --model model-0 --retry-seconds 2", select_bank(0));
    let result = cluster.run_command(submit);
    assert!(result.is_ok(), "the mistyped API port stops submissions: {result:?}");
}
