//! The edits of registrars and recovery keys, and the agents of their banks.

use std::fs;

use serde_json::{Value, json};
use zkpot_devnet::{Consortium, KeySource};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{Round, Signer};

use crate::agent::wait_for_event;
use crate::cluster::{AUDITOR, Cluster, Workspace, find_entry, select_bank, wait_until};
use crate::governance::OPERATOR;
use crate::rolling::list_events;

pub const REGISTRAR: &str = "--config registrar/registrar.toml";

/// Starts a cluster whose three banks have the registrar and recovery keys.
pub fn start_cluster(validator_count: usize, customize: impl FnOnce(&mut Consortium)) -> Cluster {
    Cluster::start_with(Workspace::with_generated_data(), validator_count, |consortium| {
        consortium.appoint_registrar();
        consortium.add_recovery_keys(KeySource::Random);
        customize(consortium);
    })
}

/// Runs `command` with `--wait`, and returns the first round of its result.
#[track_caller]
pub fn apply_command(cluster: &Cluster, command: impl std::fmt::Display) -> Round {
    let report = cluster.run_command(format!("{command} --wait")).unwrap();
    assert_eq!(report["result"], "applied", "{report}");
    report["activation_round"].as_u64().unwrap()
}

/// Returns `field` of each bank that `member list` prints with `options`.
pub fn list_field(cluster: &Cluster, options: &str, field: &str) -> Vec<Value> {
    let report = cluster.run_command(format!("member list {AUDITOR} {options}")).unwrap();
    report["banks"].as_array().unwrap().iter().map(|bank| bank[field].clone()).collect()
}

/// Writes a file of `count` banks whose names have `prefix`, with keys that depend on `seed`.
pub fn write_banks(cluster: &Cluster, file_name: &str, prefix: &str, count: usize, seed: u64) {
    let rows = (0..count).map(|index| {
        format!("{prefix}{index};{}\r\n", derive_key(seed, "listed", index).get_public_key())
    });
    cluster
        .write_text(file_name, format!("\u{feff}Name;Public key\r\n{}", String::from_iter(rows)));
}

fn submit_model(cluster: &Cluster, config: &str) -> Result<Value, Value> {
    cluster.run_command(format!("submit {config} --model model-0"))
}

#[test]
fn operators_appoint_a_registrar_that_adds_banks_up_to_its_limit() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    let [registrar_key, first_key, second_key] =
        ["office.key", "first.key", "second.key"].map(|name| cluster.generate_key(name));
    let edit = format!("{{ name = 'office', public_key = '{registrar_key}', max_bank_count = 1 }}");
    cluster.write_text("edits.toml", format!("[[edits]]\nadd_registrar = {edit}"));
    cluster.write_text("registrar.toml", "genesis = 'genesis.zkc'\nkey = 'office.key'");
    cluster.write_text("first.toml", "genesis = 'genesis.zkc'\nkey = 'first.key'");
    apply_command(&cluster, format!("change propose edits.toml {OPERATOR}"));

    // The appointment is not active yet.
    let add =
        |name, key| format!("member add --config registrar.toml --name {name} --public-key {key}");
    let first_round = apply_command(&cluster, add("first", &first_key));
    for (command, expected) in [
        (add("second", &second_key), "max_bank_count of 1"),
        (add("First", &second_key), "only in whitespace, case"),
        (add("first", &second_key), "already a member"),
        (
            "member freeze --config registrar.toml --name bank-0".into(),
            "not one that this registrar",
        ),
        (
            format!("member add {} --name own --public-key {second_key}", select_bank(0)),
            "only a registrar",
        ),
        (format!("member remove {OPERATOR} --name bank-0"), "`zkpot change propose`"),
    ] {
        let failure = cluster.get_failure(&command);
        assert!(failure.contains(expected), "{command}: {failure}");
    }
    assert_eq!(cluster.run_command(add("first", &first_key)).unwrap()["outcome"], "unchanged");
    cluster.wait_until_open(first_round);
    let submitted = submit_model(&cluster, "--config first.toml").unwrap();
    let record = cluster.read_record(&submitted["round"]);
    assert_eq!(find_entry(&record, &submitted).unwrap()["bank"], "first");

    apply_command(&cluster, "member remove --config registrar.toml --name first");
    assert_eq!(list_field(&cluster, "--registrar office", "status"), ["former"]);
    apply_command(&cluster, add("first", &second_key));
    assert_eq!(list_field(&cluster, "--name first", "public_key"), [second_key]);
    cluster.run_command(format!("audit {AUDITOR}")).unwrap();
}

#[test]
fn a_file_is_checked_whole_and_can_be_sent_again_at_any_point() {
    let cluster = start_cluster(4, |_| {});
    write_banks(&cluster, "banks.csv", "Bank ", 3_000, 1);
    let text = fs::read_to_string(cluster.get_path("banks.csv")).unwrap();
    let [used_key, new_key] = [1, 2].map(|seed| derive_key(seed, "listed", 7).get_public_key());
    for (row, expected) in [
        ("Last;12ab".to_owned(), "line 3002, bank \"Last\": `public_key` is \"12ab\""),
        (format!("Last;{used_key}"), "line 3002, bank \"Last\": key"),
        (format!("Bank 7;{new_key}"), "also occurs in line 9"),
        (format!(";{new_key}"), "line 3002, bank \"\": `name` is missing"),
    ] {
        cluster.write_text("invalid.csv", format!("{text}{row}"));
        let failure = cluster.get_failure(format!("member add {REGISTRAR} --file invalid.csv"));
        assert!(failure.contains(expected), "{failure}");
    }
    cluster.read_record(cluster.get_open_round());
    assert_eq!(list_field(&cluster, "", "name").len(), 3);

    // To the ledger, an interrupted command equals one with a part of the file.
    write_banks(&cluster, "part.csv", "Bank ", 1_000, 1);
    cluster.run_command(format!("member add {REGISTRAR} --file part.csv")).unwrap();
    apply_command(&cluster, format!("member add {REGISTRAR} --file banks.csv"));
    assert_eq!(list_field(&cluster, "--status active", "name").len(), 3_003);

    write_banks(&cluster, "part.csv", "Bank ", 1_000, 2);
    write_banks(&cluster, "banks.csv", "Bank ", 3_000, 2);
    let part =
        cluster.run_command(format!("member replace-key {REGISTRAR} --file part.csv")).unwrap();
    // Before that round is final, the configuration still has the old keys.
    cluster.wait_until_open(part["round"].as_u64().unwrap() + 1);
    let command = format!("member replace-key {REGISTRAR} --file banks.csv --wait");
    assert_eq!(cluster.run_command(command).unwrap()["unchanged_count"], 1_000);
    let [names, keys] =
        ["name", "public_key"].map(|field| list_field(&cluster, "--status active", field));
    assert_eq!(names.len(), 3_003);
    for (name, key) in names.iter().zip(keys).skip(3) {
        let index = name.as_str().unwrap()["Bank ".len()..].parse().unwrap();
        assert_eq!(key, json!(derive_key(2, "listed", index).get_public_key()), "{name}");
    }
}

#[test]
fn a_file_that_exceeds_the_senders_limit_continues_in_the_next_round() {
    let cluster = start_cluster(1, |_| {});
    write_banks(&cluster, "banks.csv", &"n".repeat(240), 4_000, 1);
    let report =
        cluster.run_command(format!("member add {REGISTRAR} --file banks.csv --wait")).unwrap();
    let transactions = report["transactions"].as_array().unwrap();
    assert!(transactions[0]["round"].as_u64() < report["round"].as_u64(), "{report}");
    assert_eq!(
        transactions.iter().map(|sent| sent["edit_count"].as_u64().unwrap()).sum::<u64>(),
        4_000
    );
    assert_eq!(list_field(&cluster, "--status active", "name").len(), 4_003);
}

#[test]
fn wait_names_a_bank_whose_edit_another_key_has_overruled() {
    let cluster =
        start_cluster(1, |consortium| consortium.settings.timing.round_duration_ms = 8_000);
    let [own_key, other_key] = ["own.key", "other.key"].map(|name| cluster.generate_key(name));
    let command = format!("member replace-key {REGISTRAR} --name bank-0 --public-key {other_key}");
    cluster.wait_for_next_round();
    cluster.run_command(command).unwrap();
    let options = format!("{} --key bank-0/recovery.key --public-key {own_key}", select_bank(0));
    let report = cluster.run_command(format!("member replace-key {options} --wait")).unwrap_err();
    assert_eq!(
        (&report["result"], &report["skipped_banks"]),
        (&json!("skipped"), &json!([{"name": "bank-0"}]))
    );
}

#[test]
fn an_offline_recovery_key_replaces_a_stolen_key_and_the_agent_continues() {
    let cluster = start_cluster(4, Consortium::appoint_curator);
    let bank = select_bank(0);
    let agent = cluster.spawn_command(format!("agent {bank} --model model-0"));
    wait_for_event(&agent, "registration", 1);
    fs::copy(cluster.get_path("bank-0/bank.key"), cluster.get_path("stolen.key")).unwrap();
    cluster.write_text("thief.toml", "genesis = 'genesis.zkc'\nkey = 'stolen.key'");
    let new_key = cluster.generate_key("new.key");
    for command in [
        format!("member replace-key --config thief.toml --public-key {new_key}"),
        format!("member set-recovery-key --config thief.toml --recovery-key {new_key}"),
    ] {
        assert!(cluster.get_failure(command).contains("may not send"));
    }

    cluster
        .run_command(format!("member replace-key {bank} --public-key {new_key} --output request"))
        .unwrap();
    let failure = cluster.get_failure(format!("member submit request {bank}"));
    assert!(failure.contains("signature is invalid"), "{failure}");
    let sign = |key| format!("member sign request --key {key} --output signed");
    assert!(cluster.get_failure(sign("stolen.key")).contains("the bank's recovery key is"));
    cluster.run_command(sign("bank-0/recovery.key")).unwrap();
    cluster.wait_for_next_round();
    let sent = cluster.run_command(format!("member submit signed {bank}")).unwrap();
    let submitted = submit_model(&cluster, "--config thief.toml").unwrap();
    let edits = &cluster.read_record(&sent["round"])["member_edits"][0];
    assert_eq!((&edits["role"], &edits["applied_count"]), (&json!("recovery key"), &json!(2)));
    let record = cluster.read_record(&submitted["round"]);
    let entry = find_entry(&record, &submitted).unwrap();
    assert_eq!(
        (&entry["is_frozen"], &entry["rank"], &entry["reward"]),
        (&json!(true), &json!(null), &json!(0))
    );

    fs::rename(cluster.get_path("new.key"), cluster.get_path("bank-0/bank.key")).unwrap();
    let first_round = sent["round"].as_u64().unwrap() + 2;
    assert_eq!(wait_for_event(&agent, "registration", first_round)["outcome"], "saved");
    assert!(wait_for_event(&agent, "result", first_round + 1)["reward"].as_u64().unwrap() > 0);
    assert_eq!(
        submit_model(&cluster, "--config thief.toml").unwrap_err()["error_code"],
        "unknown_bank"
    );
    let replay = cluster.run_command(format!("member submit signed {AUDITOR}")).unwrap();
    assert_eq!(replay["outcome"], "unchanged");
    cluster.run_command(format!("audit {AUDITOR}")).unwrap();
}

#[test]
fn a_lone_agent_reports_a_freeze_and_resumes_once_it_is_lifted() {
    let (cluster, bank) = (start_cluster(1, |_| {}), select_bank(0));
    let agent = cluster.spawn_command(format!("agent {bank} --model model-0"));
    wait_for_event(&agent, "submission", 1);
    let first_round = apply_command(&cluster, format!("member freeze {bank}"));
    wait_for_event(&agent, "key_frozen", first_round);
    let report = submit_model(&cluster, &bank).unwrap_err();
    assert!(report["message"].as_str().unwrap().contains("is frozen"), "{report}");
    let first_round =
        apply_command(&cluster, format!("member unfreeze {bank} --key bank-0/recovery.key"));
    assert!(wait_for_event(&agent, "result", first_round + 1)["reward"].as_u64().unwrap() > 0);
}

#[test]
fn a_processors_banks_are_frozen_at_once_and_continue_with_new_keys() {
    let cluster = start_cluster(1, Consortium::appoint_curator);
    let mut rows = "name,public_key\n".to_owned();
    for name in ["bank-0", "bank-1", "bank-2"] {
        fs::create_dir_all(cluster.get_path(&format!("hosted/{name}"))).unwrap();
        for (source, target) in
            [(format!("{name}/bank.key"), "bank.key"), ("model-0".into(), "model.zkm")]
        {
            fs::copy(
                cluster.get_path(&source),
                cluster.get_path(&format!("hosted/{name}/{target}")),
            )
            .unwrap();
        }
        rows += &format!("{name},{}\n", cluster.generate_key(&format!("{name}.key")));
    }
    cluster.write_text("keys.csv", rows);
    cluster.write_text("processor.toml", "genesis = 'genesis.zkc'");
    let agent = cluster.spawn_command("agent --config processor.toml --bank-directory hosted");
    let wait_for_all = |name: &str, min_round: Round| {
        wait_until(&format!("each bank reports a {name}"), || {
            let events = list_events(&agent, name).into_iter();
            let events = events.filter(|event| event["round"].as_u64() >= Some(min_round));
            let events = events
                .filter(|event| event.get("outcome").is_none_or(|outcome| outcome == "saved"));
            std::collections::BTreeSet::from_iter(events.map(|event| event["bank"].to_string()))
                .len()
                == 3
        });
    };
    wait_for_all("submission", 1);
    apply_command(&cluster, format!("member freeze {REGISTRAR} --all"));
    wait_for_all("key_frozen", 1);
    let first_round =
        apply_command(&cluster, format!("member replace-key {REGISTRAR} --file keys.csv"));
    for name in ["bank-0", "bank-1", "bank-2"] {
        fs::rename(
            cluster.get_path(&format!("{name}.key")),
            cluster.get_path(&format!("hosted/{name}/bank.key")),
        )
        .unwrap();
    }
    wait_for_all("registration", first_round);
    wait_for_all("submission", first_round);
}

#[test]
fn a_group_takes_only_the_positions_of_its_limit() {
    let cluster = start_cluster(1, |consortium| {
        consortium.assign_groups(2);
        consortium.settings.timing.round_duration_ms = 8_000;
        let rule = &mut consortium.settings.reward_rule;
        (rule.reward_pool, rule.max_group_positions) = (600, Some(1));
        rule.metric = "recall_at_fpr:0.5".parse().unwrap();
    });
    let round = cluster.wait_for_next_round();
    let receipts = [0, 1, 2].map(|index| submit_model(&cluster, &select_bank(index)).unwrap());
    let record = cluster.read_record(round);
    // The tie has two positions, and the first two banks split one of them.
    let rewards =
        receipts.each_ref().map(|sent| find_entry(&record, sent).unwrap()["reward"].clone());
    assert_eq!(rewards, [125, 125, 250]);
    let receipt = receipts[0]["receipt_file"].as_str().unwrap();
    let explained =
        cluster.run_command(format!("receipt explain {receipt} {}", select_bank(0))).unwrap();
    assert!(
        explained["explanation"].as_str().unwrap().contains("group \"group-0\""),
        "{explained}"
    );
    cluster.run_command(format!("audit {AUDITOR} --payments-only")).unwrap();
}

#[test]
fn another_spelling_makes_no_second_bank_or_group() {
    let cluster = start_cluster(1, |consortium| consortium.assign_groups(3));
    let key = cluster.generate_key("new.key");
    let add = |options| format!("member add {REGISTRAR} --public-key {key} {options}");
    let failure = cluster.get_failure(add("--name new --group Group-0"));
    assert!(failure.contains("differs from the group \"group-0\""), "{failure}");
    apply_command(&cluster, add("--name Z\u{fc}rich --group group-0"));
    assert_eq!(cluster.run_command(add("--name Zu\u{308}rich")).unwrap()["outcome"], "unchanged");
}

pub fn start_slow_cluster() -> Cluster {
    start_cluster(1, |consortium| consortium.settings.timing.round_duration_ms = 5_000)
}

#[test]
fn corrections_in_the_round_of_their_mistakes_apply() {
    let cluster = start_slow_cluster();
    let [wrong_key, right_key] = ["wrong.key", "right.key"].map(|name| cluster.generate_key(name));
    let old_keys = list_field(&cluster, "", "public_key");
    cluster.wait_for_next_round();
    for mistake in [
        "freeze --name bank-0".to_owned(),
        "remove --name bank-1".to_owned(),
        format!("replace-key --name bank-2 --public-key {wrong_key}"),
    ] {
        cluster.run_command(format!("member {mistake} {REGISTRAR}")).unwrap();
    }
    let corrections = [
        "unfreeze --name bank-0".to_owned(),
        format!("add --name bank-1 --public-key {}", old_keys[1].as_str().unwrap()),
        format!("replace-key --name bank-2 --public-key {right_key}"),
    ];
    let commands = corrections.map(|command| format!("member {command} {REGISTRAR}"));
    let reports = crate::cluster::run_concurrently(&cluster, commands);
    cluster
        .read_record(reports.map(|r| r.unwrap()["round"].as_u64().unwrap()).iter().max().unwrap());
    let expected = [old_keys[0].clone(), old_keys[1].clone(), json!(right_key)];
    assert_eq!(list_field(&cluster, "--status active", "public_key"), expected);
}

#[test]
fn wait_reports_another_machines_edit_of_the_same_round_and_does_not_undo_it() {
    let cluster = start_slow_cluster();
    let unfreeze = format!("member unfreeze {REGISTRAR} --name bank-0");
    // On a slow machine the second command can start in a later round, and then sees the freeze.
    let skipped = (0..5).find_map(|_| {
        cluster.wait_for_next_round();
        cluster.run_command(format!("member freeze {}", select_bank(0))).unwrap();
        let result = cluster.run_command(format!("{unfreeze} --wait"));
        if let Ok(report) = &result {
            cluster.wait_until_open(report["activation_round"].as_u64().unwrap());
        }
        result.err()
    });
    assert_eq!(skipped.expect("each command has undone the freeze")["result"], "skipped");
    cluster.read_record(cluster.get_open_round());
    assert_eq!(list_field(&cluster, "--status frozen", "name"), ["bank-0"]);
    apply_command(&cluster, unfreeze);
    assert_eq!(list_field(&cluster, "--status active", "name").len(), 3);
}

#[test]
fn a_freeze_applies_although_its_round_replaces_the_key() {
    let cluster = start_slow_cluster();
    let key = cluster.generate_key("new.key");
    let options = format!("{} --key bank-0/recovery.key --public-key {key}", select_bank(0));
    cluster.wait_for_next_round();
    cluster.run_command(format!("member replace-key {options}")).unwrap();
    apply_command(&cluster, format!("member freeze {REGISTRAR} --name bank-0"));
}

#[test]
fn reports_by_name_include_a_discarded_bank_that_had_the_name() {
    let cluster = start_cluster(1, |_| {});
    let since_round = cluster.get_open_round();
    let [bank_key, registrar_key] =
        ["new.key", "office.key"].map(|name| cluster.generate_key(name));
    let addition = format!("member add {REGISTRAR} --name late --public-key {bank_key}");
    cluster.wait_until_open(apply_command(&cluster, &addition));
    cluster.write_text("new.toml", "genesis = 'genesis.zkc'\nkey = 'new.key'");
    cluster.read_record(&submit_model(&cluster, "--config new.toml").unwrap()["round"]);
    let options =
        format!("--registrar registrar --since-round {since_round} --public-key {registrar_key}");
    apply_command(
        &cluster,
        format!("change undo-registrar {} {options}", crate::governance::OPERATOR),
    );
    cluster.read_record(apply_command(&cluster, format!("{addition} --key office.key")));

    for (index, command) in ["ledger payouts", "ledger payouts --payments-only"].iter().enumerate()
    {
        let path = format!("payouts-{index}.csv");
        let report = cluster
            .run_command(format!("{command} {AUDITOR} --bank late --output {path}"))
            .unwrap();
        let text = fs::read_to_string(cluster.get_path(&path)).unwrap();
        let amounts = text
            .lines()
            .skip(1)
            .map(|line| line.split(',').nth(2).unwrap().parse::<u64>().unwrap());
        let total = report["total_rewards"].as_u64().filter(|total| *total > 0);
        assert_eq!(
            (Some(amounts.sum()), report["total_reported"].as_u64()),
            (total, total),
            "{command}"
        );
    }
}

#[test]
fn two_commands_of_one_round_accept_no_second_spelling_of_a_group() {
    let cluster = start_slow_cluster();
    let [first, second] = [("first", "Savings"), ("second", "savings")].map(|(name, group)| {
        let key = cluster.generate_key(&format!("{name}.key"));
        format!("member add {REGISTRAR} --name {name} --public-key {key} --group {group}")
    });
    cluster.wait_for_next_round();
    cluster.run_command(first).unwrap();
    let failure = cluster.get_failure(second);
    assert!(failure.contains("differs from the group"), "{failure}");
}

/// The ledger's rules compare groups exactly, and a command sees only its own edits of the open round.
#[test]
#[should_panic(expected = "the ledger has two spellings")]
fn two_machines_add_no_two_spellings_of_a_group_in_one_round() {
    let cluster = start_slow_cluster();
    let settings = "genesis = 'genesis.zkc'\nkey = 'registrar/registrar.key'";
    cluster.write_text("second.toml", format!("{settings}\nstate_directory = 'second-state'"));
    // A slow machine can send a pair in different rounds.
    for index in 0..10 {
        let commands = [(REGISTRAR, "Savings"), ("--config second.toml", "savings")];
        let commands = commands.map(|(config, group)| {
            let name = format!("{index}-{}", &config["--config ".len()..][..3]);
            let key = cluster.generate_key(&format!("{name}.key"));
            format!("member add {config} --name {name} --public-key {key} --group {group}-{index}")
        });
        cluster.wait_for_next_round();
        let reports = crate::cluster::run_concurrently(&cluster, commands);
        cluster.read_record(cluster.get_open_round());
        let groups = list_field(&cluster, "", "group");
        let has_group = |group| groups.contains(&json!(format!("{group}-{index}")));
        let has_both = has_group("Savings") && has_group("savings");
        assert!(!has_both, "the ledger has two spellings: {reports:?}");
    }
}

#[test]
fn a_readmission_that_exceeds_one_round_keeps_the_edits_of_each_bank_together() {
    const BANK_COUNT: usize = 2_000;
    let cluster = start_cluster(1, |_| {});
    // The first row has no recovery key, so that a round's limit falls between the edits of one bank.
    let rows = (0..BANK_COUNT).map(|index| {
        let [key, recovery_key] =
            [1, 2].map(|seed| derive_key(seed, "listed", index).get_public_key().to_string());
        format!("{index:n>250},{key},{}\n", if index == 0 { "" } else { &recovery_key })
    });
    cluster.write_text(
        "banks.csv",
        format!("name,public_key,recovery_key\n{}", String::from_iter(rows)),
    );
    for command in ["add", "remove", "add"] {
        apply_command(&cluster, format!("member {command} {REGISTRAR} --file banks.csv"));
    }
    let recovery_keys = list_field(&cluster, "--status active", "recovery_key");
    assert_eq!(recovery_keys.iter().filter(|key| key.is_string()).count(), 3 + BANK_COUNT - 1);
}

#[test]
fn restore_names_a_bank_that_it_removes_because_its_key_is_claimed() {
    let cluster = start_cluster(1, |consortium| consortium.settings.banks[1].registrar = None);
    let old_key =
        list_field(&cluster, "--name bank-0", "public_key")[0].as_str().unwrap().to_owned();
    let (thief_key, since_round) = (cluster.generate_key("thief.key"), cluster.get_open_round());
    let options = format!("{} --key bank-1/recovery.key", select_bank(1));
    for command in [
        format!("member replace-key {REGISTRAR} --name bank-0 --public-key {thief_key}"),
        format!("member set-recovery-key {options} --recovery-key {old_key}"),
    ] {
        apply_command(&cluster, command);
    }
    let command = format!("member restore {REGISTRAR} --since-round {since_round} --wait");
    assert_eq!(
        cluster.run_command(command).unwrap_err()["skipped_banks"],
        json!([{"name": "bank-0"}])
    );
}
