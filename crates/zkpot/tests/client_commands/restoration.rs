//! The procedures of `docs/operator.md` for restored and for lost data directories.

use std::fs;

use serde_json::Value;
use zkpot_client::{format_time, get_time_ms};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{Configuration, Domain, ScheduledBenchmark, Settings, compute_hash};
use zkpot_model::Benchmark;
use zkpot_train::SyntheticPopulation;

use crate::agent::wait_for_event;
use crate::cluster::{AUDITOR, Cluster, Workspace, select_bank, wait_until};
use crate::rolling::{list_events, spawn_curator, start_cluster, write_files};

const OLD_AUDITOR: &str = "--config old-auditor.toml";

/// Deletes all data directories, and returns the command that restores the export `backup`.
fn destroy_ledger(cluster: &mut Cluster) -> String {
    cluster.devnet.supervisor.kill_validators(&[0, 1, 2, 3]).unwrap();
    for index in 0..4 {
        fs::remove_dir_all(cluster.devnet.get_layout().get_data_directory(index)).unwrap();
        // The supervisor then passes `--allow-late-start`, as for any new chain.
        fs::remove_file(cluster.devnet.get_layout().get_log_path(index)).unwrap();
    }
    fs::copy(cluster.devnet.get_layout().get_genesis_path(), cluster.get_path("old.zkc")).unwrap();
    cluster
        .write_text("old-auditor.toml", "genesis = 'old.zkc'\nstate_directory = 'auditor/state'");
    format!("genesis restore {OLD_AUDITOR} --export backup")
}

/// Replaces the genesis of every participant with `new.zkc`, and keeps all other files.
fn start_restored_chain(cluster: &mut Cluster) -> Configuration {
    fs::copy(cluster.get_path("new.zkc"), cluster.devnet.get_layout().get_genesis_path()).unwrap();
    cluster.start_validators();
    Configuration::read_file(&cluster.get_path("new.zkc")).unwrap()
}

fn list_balances(report: &Value) -> Vec<u64> {
    let rows = report["balances"].as_array().unwrap().iter();
    rows.map(|row| row["balance"].as_u64().unwrap()).collect()
}

#[test]
fn status_fails_while_a_quorum_lacks_its_data_and_after_it_has_replaced_a_record() {
    let mut cluster = Cluster::start();
    cluster.wait_for_next_round();
    let receipt = cluster.run_command(format!("submit {} --model model-0", select_bank(0)));
    let round = receipt.unwrap()["round"].as_u64().unwrap();
    let read_status = |cluster: &Cluster| cluster.run_command(format!("status {AUDITOR}"));
    wait_until("validator 3 reports the round", || {
        let status = read_status(&cluster);
        status.is_ok_and(|status| status["validators"][3]["reported_round"].as_u64() >= Some(round))
    });
    cluster.devnet.supervisor.kill_validators(&[0, 1, 2, 3]).unwrap();
    for index in 0..3 {
        fs::remove_dir_all(cluster.devnet.get_layout().get_data_directory(index)).unwrap();
        cluster.devnet.supervisor.start_validator(index).unwrap();
    }
    wait_until("the status names the remedy", || {
        read_status(&cluster).unwrap_err().to_string().contains("zkpot validator confirm")
    });

    cluster.devnet.supervisor.kill_validators(&[0, 1, 2]).unwrap();
    for index in 0..3 {
        let path = cluster.devnet.get_layout().get_validator_config_path(index);
        let command = format!("validator confirm --config {} --last-round 0", path.display());
        cluster.run_command(command).unwrap();
        cluster.devnet.supervisor.start_validator(index).unwrap();
    }
    wait_until("the quorum has replaced the record", || {
        let status = read_status(&cluster).unwrap_or_else(|status| status);
        status["validators"][0]["reported_round"].as_u64() >= Some(round)
    });
    // A new client knows no hash of the first history.
    fs::remove_dir_all(cluster.get_path("auditor/state")).unwrap();
    cluster.devnet.supervisor.start_validator(3).unwrap();
    wait_until("the status shows the conflict", || {
        read_status(&cluster)
            .is_err_and(|status| status["conflicting_round"].as_u64() >= Some(round))
    });
}

#[test]
fn a_restored_chain_carries_the_balances_and_pays_nothing_twice() {
    let mut cluster = Cluster::start();
    let submit = |cluster: &Cluster| {
        cluster.run_command(format!("submit {} --model model-0", select_bank(0))).unwrap()
    };
    cluster.wait_for_next_round();
    let old_receipt = submit(&cluster);
    let old_round = old_receipt["round"].as_u64().unwrap();
    cluster.read_record(old_round);
    let export = cluster.run_command(format!("ledger export {AUDITOR} --output backup")).unwrap();
    let opening =
        list_balances(&cluster.run_command(format!("ledger balances {AUDITOR}")).unwrap());
    assert!(opening[0] > 0);
    let restore = destroy_ledger(&mut cluster);

    let key = cluster.generate_key("new-bank.key");
    let edit = format!("[[edits]]\nadd_bank = {{ name = 'new', public_key = '{key}' }}");
    cluster.write_text("edits.toml", edit);
    let start_time = format_time(get_time_ms() + 2000);
    let create = |options: &str| format!("{restore} --start-time {start_time} {options}");
    let trusted = format!("{}:{}", export["last_round"], export["record_hash"].as_str().unwrap());
    let [genesis, repeated] = ["new.zkc", "repeated.zkc"].map(|name| {
        let options = format!("--trusted-record {trusted} --change edits.toml --output {name}");
        cluster.run_command(create(&options)).unwrap()
    });
    assert_eq!(genesis, repeated);
    assert_eq!(genesis["predecessor"]["record_hash"], export["record_hash"]);
    assert_eq!(genesis["predecessor"]["chain_id"], old_receipt["receipt"]["header"]["chain_id"]);
    assert_ne!(genesis["chain_id"], genesis["predecessor"]["chain_id"]);

    let wrong_hash = format!("--trusted-record {old_round}:{} --output refused", "0".repeat(64));
    assert!(cluster.get_failure(create(&wrong_hash)).contains("the audit did not pass"));
    let early = format!("{restore} --start-time 2020-01-01T00:00:00Z --output refused");
    assert!(cluster.get_failure(early).contains("the deadline of the last restored round"));
    assert!(!cluster.get_path("refused").exists());

    let timing = start_restored_chain(&mut cluster).timing;
    let expected = [&opening[..], &[0]].concat();
    let read_balances =
        || list_balances(&cluster.run_command(format!("ledger balances {AUDITOR}")).unwrap());
    assert_eq!(read_balances(), expected);

    // The bank's state directory has a receipt of the old chain for this round and this model.
    wait_until("the round opens", || timing.get_round_at(get_time_ms()) >= old_round);
    let old_submission = old_receipt["submission_file"].as_str().unwrap();
    let replay = format!("submit {} --submission {old_submission}", select_bank(0));
    assert_eq!(cluster.run_command(replay).unwrap_err()["outcome"], "refused");
    let receipt = submit(&cluster);
    assert_eq!(receipt["receipt"]["header"]["chain_id"], genesis["chain_id"]);
    let reward = cluster.read_record(&receipt["round"])["entries"][0]["reward"].as_u64().unwrap();
    assert_eq!(read_balances(), [&[expected[0] + reward], &expected[1..]].concat());
    let payouts = cluster.run_command(format!("ledger payouts {AUDITOR} --output payouts.csv"));
    let payouts = payouts.unwrap();
    assert_eq!(payouts["total_reported"], reward);
    assert_eq!(payouts["opening_balance"], opening[0]);
    assert_eq!(cluster.run_command(format!("audit {AUDITOR}")).unwrap()["total_rewards"], reward);

    let old_file = old_receipt["receipt_file"].as_str().unwrap();
    let message = cluster.get_failure(format!("receipt explain {old_file} {}", select_bank(0)));
    assert!(message.contains("its own chain's genesis"), "{message}");
    let message = cluster.get_failure(format!("audit {AUDITOR} --export backup"));
    assert!(message.contains("cannot be checked: it belongs to chain"), "{message}");
    let old_audit = format!("audit {OLD_AUDITOR} --export backup --receipt {old_file}");
    assert_eq!(cluster.run_command(old_audit).unwrap()["total_rewards"], opening[0]);
}

#[test]
fn a_curator_and_an_agent_continue_with_their_state_and_no_known_rows_return() {
    let mut cluster = start_cluster(4, 3000, 1);
    let spawn_services = |cluster: &Cluster| {
        let agent = cluster.spawn_command(format!("agent {} --model model-0", select_bank(0)));
        (agent, spawn_curator(cluster, ""))
    };
    let (agent, curator) = spawn_services(&cluster);
    wait_until("a holdout is released", || !list_events(&curator, "released").is_empty());
    cluster.read_record(&list_events(&curator, "released")[0]["first_round"]);
    cluster.run_command(format!("ledger export {AUDITOR} --output backup")).unwrap();
    // The new chain must not wait for the round of this announcement.
    cluster.wait_for_next_round();
    write_files(&cluster, "rows", 1..2);
    wait_until("a holdout is announced", || list_events(&curator, "announced").len() == 2);
    let announcement = list_events(&curator, "announced").remove(1);
    drop((agent, curator));

    let (restore, start_time) = (destroy_ledger(&mut cluster), format_time(get_time_ms()));
    cluster.run_command(format!("{restore} --start-time {start_time} --output new.zkc")).unwrap();
    let genesis = start_restored_chain(&mut cluster);
    assert!(genesis.schedule.is_empty() && genesis.has_curators());
    write_files(&cluster, "known", 0..1);
    let (agent, curator) = spawn_services(&cluster);
    wait_until("a holdout is released", || !list_events(&curator, "released").is_empty());
    let release = list_events(&curator, "released").remove(0);
    assert_eq!(release["digest"], announcement["digest"]);
    assert!(release["first_round"].as_u64() <= announcement["round"].as_u64().map(|r| r + 2));
    assert_eq!(list_events(&curator, "announced").len(), 1);
    let result = wait_for_event(&agent, "result", 1);
    assert_eq!(result["status"], "included");
}

#[test]
fn an_export_has_the_later_public_benchmarks_and_a_restore_needs_one_from_the_start() {
    let workspace = Workspace::with_generated_data();
    let population = SyntheticPopulation::new(3, 8).unwrap();
    let later = population.generate_benchmark(2, 1000, Benchmark::PUBLIC_SALT).unwrap();
    later.write_file(&workspace.get_path("later"), IfExists::Fail).unwrap();
    let holdout = workspace.read_benchmark("holdout");
    let cluster = Cluster::start_with(workspace, 1, |consortium| {
        consortium.settings.timing.round_duration_ms = 1000;
        consortium.schedule_holdout(&holdout, 3, 1);
        let schedule = &mut consortium.settings.schedule;
        // Nobody releases the last one.
        for (first_round, digest) in [(9000, later.get_digest()), (9001, [7; 32])] {
            schedule.push(ScheduledBenchmark { first_round, digest: digest.into(), ..schedule[0] });
        }
    });
    cluster.run_command(format!("benchmark release later {AUDITOR}")).unwrap();
    cluster.read_record(2);
    let restore = |last_round: u64| {
        let export = format!("export-{last_round}");
        let range = format!("--last-round {last_round} --output {export}");
        cluster.run_command(format!("ledger export {AUDITOR} {range}")).unwrap();
        format!(
            "genesis restore {AUDITOR} --export {export} --output {export}.zkc \
             --start-time 2099-01-01T00:00:00Z"
        )
    };
    let genesis = cluster.run_command(restore(1)).unwrap();
    for (index, name) in ["public", "later"].into_iter().enumerate() {
        let digest = genesis["schedule"][index]["digest"].as_str().unwrap();
        let exported = cluster.read_benchmark(&format!("export-1/benchmark-{digest}.zkb"));
        assert_eq!(exported.get_digest(), cluster.read_benchmark(name).get_digest());
    }

    let command = restore(2);
    let failure = cluster.get_failure(&command);
    assert!(failure.contains("no benchmark until round 8998"), "{failure}");
    let entry = "[[benchmarks]]\nfirst_round = 10\nevaluation = 'public'\nfile = 'later'";
    cluster.write_text("edits.toml", entry);
    cluster.run_command(format!("{command} --change edits.toml")).unwrap();
}

#[test]
fn a_restore_refuses_a_start_time_that_is_over_a_day_in_the_past() {
    const HOUR_MS: u64 = 3_600_000;
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |consortium| {
        consortium.settings.timing.round_duration_ms = 10 * HOUR_MS;
        consortium.settings.timing.start_time_ms -= 45 * HOUR_MS;
    });
    cluster.read_record(1);
    cluster.run_command(format!("ledger export {AUDITOR} --last-round 1 --output export")).unwrap();
    let [early, recent] = [25, 23].map(|age_hours| {
        let start_time = format_time(get_time_ms() - age_hours * HOUR_MS);
        format!("genesis restore {AUDITOR} --export export --start-time {start_time} --output new")
    });
    let failure = cluster.get_failure(early);
    assert!(failure.contains("more than a day in the past"), "{failure}");
    cluster.run_command(recent).unwrap();
}

/// Returns `genesis` with another key for its first bank.
fn substitute_bank_key(cluster: &Cluster, genesis: &Configuration) -> Configuration {
    let mut settings = Settings::clone(genesis);
    settings.banks[0].public_key = Some(cluster.generate_key("thief.key").parse().unwrap());
    settings.try_into().unwrap()
}

/// Stops the validators, and returns the genesis that a restore with an edit of the rules writes.
fn restore_with_change(cluster: &mut Cluster) -> Configuration {
    cluster.read_record(1);
    cluster.run_command(format!("ledger export {AUDITOR} --last-round 1 --output backup")).unwrap();
    let restore = destroy_ledger(cluster);
    cluster.write_text("edits.toml", "[[edits]]\nset_max_verification_cost = 300");
    let options =
        format!("--start-time {} --change edits.toml", format_time(get_time_ms() + 2_000));
    cluster.run_command(format!("{restore} {options} --output new.zkc")).unwrap();
    Configuration::read_file(&cluster.get_path("new.zkc")).unwrap()
}

#[test]
fn the_hash_of_a_genesis_that_is_restored_with_edits_covers_the_banks() {
    let mut cluster = Cluster::start();
    let genesis = restore_with_change(&mut cluster);
    assert_ne!(substitute_bank_key(&cluster, &genesis).get_hash(), genesis.get_hash());
}

#[test]
fn a_restored_genesis_of_release_0_5_runs_only_with_its_own_banks() {
    let mut cluster = Cluster::start();
    let mut settings = Settings::from(restore_with_change(&mut cluster));
    settings.chain_id = settings.predecessor.as_ref().unwrap().chain_id;
    (settings.committee_round, settings.rules_version) = (Some(1), 4);
    settings.chain_id = compute_hash(Domain::Configuration, &settings);
    let genesis = Configuration::try_from(settings).unwrap();
    genesis.write_file(&cluster.get_path("new.zkc"), IfExists::Replace).unwrap();
    start_restored_chain(&mut cluster);
    cluster.run_command("genesis show genesis.zkc").unwrap();
    wait_until("the audit passes", || cluster.run_command(format!("audit {AUDITOR}")).is_ok());

    let altered = substitute_bank_key(&cluster, &genesis);
    assert_eq!(altered.get_hash(), genesis.get_hash());
    altered.write_file(&cluster.get_path("genesis.zkc"), IfExists::Replace).unwrap();
    let audit = format!("audit {AUDITOR}");
    for command in
        ["genesis show genesis.zkc", &audit, "validator --config validator-0/validator.toml"]
    {
        let failure = cluster.get_failure(command);
        assert!(failure.contains("the file was altered"), "{command}: {failure}");
    }
}
