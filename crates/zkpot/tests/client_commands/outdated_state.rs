//! Banks whose state directory is old, incomplete or one of several, and banks in an outage.

use std::collections::BTreeSet;
use std::fs;
use std::io::Read;
use std::net::TcpStream;
use std::time::Duration;

use serde_json::Value;
use zkpot_bank::{Agent, Bank, Event, OutcomeName, ProgressEvent, SendOptions, read_model_file};
use zkpot_client::{Session, get_time_ms};
use zkpot_devnet::PortLease;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{Body, Registration, Round, SecretKey, Transaction};
use zkpot_model::Benchmark;
use zkpot_train::{ModelFile, SyntheticPopulation};

use crate::agent::wait_for_event;
use crate::cluster::{AUDITOR, Cluster, Process, Workspace, select_bank, wait_until};
use crate::governance::{OPERATOR, approve_change};
use crate::holdout::CURATOR;
use crate::rolling::{list_events, spawn_curator, start_cluster, write_files};

const LONG_ROUND_MS: u64 = 3_600_000;

/// Starts one validator, with a holdout from `first_round` on.
fn start_with_holdout(first_round: Round, cutoff_round: Round) -> Cluster {
    let workspace = Workspace::with_generated_data();
    let holdout = workspace.read_benchmark("holdout");
    workspace.write_text("other.toml", "genesis = 'genesis.zkc'\nkey = 'bank-0/bank.key'");
    Cluster::start_with(workspace, 1, |c| c.schedule_holdout(&holdout, first_round, cutoff_round))
}

/// Returns the round in which `edit` takes effect, in a cluster of one validator.
fn apply_edit(cluster: &Cluster, edit: &str) -> Round {
    approve_change(cluster, "change", &format!("[[edits]]\n{edit}"), 1);
    let applied = cluster.run_command(format!("change submit change {OPERATOR} --wait")).unwrap();
    applied["activation_round"].as_u64().unwrap()
}

fn spawn_agent(cluster: &Cluster, model: &str) -> Process {
    cluster.spawn_command(format!("agent {} --model {model}", select_bank(0)))
}

fn get_round(report: &Value) -> Round {
    report["round"].as_u64().unwrap()
}

/// Stores a registration of bank 0 as a process does that is killed before any answer.
fn store_unanswered_registration(cluster: &Cluster, round: Round, sequence_number: u64) {
    let key = SecretKey::read_file(&cluster.get_path("bank-0/bank.key")).unwrap();
    let body = Body::Registration(Registration { sequence_number, commitment: [7; 32].into() });
    let chain_id = cluster.devnet.get_genesis().chain_id;
    let transaction = Transaction::sign(&key, chain_id, round, body, Default::default());
    let directory = cluster.get_path(&format!("bank-0/state/registrations/{round}"));
    let path = directory.join(transaction.get_header().compute_id().to_string());
    fs::create_dir_all(directory).unwrap();
    transaction.write_file(&path.with_extension("transaction"), IfExists::Fail).unwrap();
    fs::write(path.with_extension("0.unanswered"), "").unwrap();
}

#[test]
fn pruning_keeps_a_model_that_another_state_directory_has_registered() {
    let (cluster, bank) = (start_with_holdout(1002, 1000), select_bank(0));
    cluster.run_command("model train holdout.csv --benchmark public --output model-2").unwrap();
    let [admitted, obsolete, _] = [0, 1, 2].map(|index| {
        let report = cluster.run_command(format!("model register model-{index} {bank}")).unwrap();
        let receipt = report["receipt"].get("entry").unwrap_or(&report["receipt"]);
        let commitment = receipt["header"]["body"]["registration"]["commitment"].as_str().unwrap();
        cluster.get_path(&format!("bank-0/state/models/{commitment}.zkm"))
    });
    let report = cluster.run_command("model register model-0 --config other.toml").unwrap();
    cluster.read_record(get_round(&report) + 2);
    // A process that stores a model again holds this lock.
    let lock = zkpot_files::lock_path(&cluster.get_path("bank-0/state/banks/0/models")).unwrap();
    cluster.run_command(format!("submit {bank} --model model-2")).unwrap();
    assert!(obsolete.exists());
    drop(lock);
    wait_until("`submit` prunes the obsolete model", || {
        cluster.run_command(format!("submit {bank} --model model-2")).unwrap();
        !obsolete.exists()
    });
    assert!(admitted.exists());
}

#[test]
fn the_agent_submits_a_pruned_model_whose_registration_stands_again() {
    let (cluster, bank) = (start_cluster(1, 1000, 0), select_bank(0));
    let [report, _] = [0, 1]
        .map(|index| cluster.run_command(format!("model register model-{index} {bank}")).unwrap());
    let receipt = report["receipt"].get("entry").unwrap_or(&report["receipt"]);
    let commitment = receipt["header"]["body"]["registration"]["commitment"].as_str().unwrap();
    wait_until("`submit` prunes the replaced model", || {
        cluster.run_command(format!("submit {bank} --model model-1")).unwrap();
        !cluster.get_path(&format!("bank-0/state/models/{commitment}.zkm")).exists()
    });
    // To the state directory, this equals a fork that abandons its last registration.
    cluster.write_text("other.toml", "genesis = 'genesis.zkc'\nkey = 'bank-0/bank.key'");
    cluster.run_command("model register model-0 --config other.toml").unwrap();
    write_files(&cluster, "rows", 0..1);
    let curator = spawn_curator(&cluster, "");
    wait_until("the file is released", || !list_events(&curator, "released").is_empty());
    cluster.wait_until_open(list_events(&curator, "released")[0]["first_round"].as_u64().unwrap());
    let agent = spawn_agent(&cluster, "model-1");
    wait_until("the agent submits the admitted model", || {
        let errors = list_events(&agent, "error");
        assert!(!errors.iter().any(|event| event.to_string().contains(commitment)), "{errors:?}");
        let mut events = list_events(&agent, "submission").into_iter();
        events.any(|event| event["outcome"] == "saved" && event.to_string().contains(commitment))
    });
}

#[test]
fn the_agent_submits_the_model_that_the_ledger_admits() {
    let cluster = start_with_holdout(5, 3);
    cluster.run_command(format!("model register model-0 {}", select_bank(0))).unwrap();
    cluster.run_command("model register model-1 --config other.toml").unwrap();
    cluster.run_command(format!("benchmark release holdout {CURATOR} --wait")).unwrap();
    let result = wait_for_event(&spawn_agent(&cluster, "model-1"), "result", 5);
    assert_eq!(result["status"], "included");
}

#[test]
fn the_agent_registers_despite_an_unanswered_registration_before_its_checkpoint() {
    let cluster = start_with_holdout(1002, 1000);
    store_unanswered_registration(&cluster, 1, 1);
    cluster.read_record(apply_edit(&cluster, "set_max_hidden_units = 64"));
    cluster.run_command(format!("ledger checkpoint {AUDITOR} --output checkpoint")).unwrap();
    cluster.write_text("bank-0/bank.toml", "genesis = '../checkpoint'\nkey = 'bank.key'");
    let agent = spawn_agent(&cluster, "model-0");
    let is_blocked = || agent.read_lines().iter().any(|e| e.to_string().contains("checkpoint"));
    wait_until("the agent registers", || {
        assert!(!is_blocked(), "{:?}", agent.read_lines());
        list_events(&agent, "registration").iter().any(|event| event["outcome"] == "saved")
    });
}

#[test]
fn the_agent_submits_its_registered_model_until_the_schema_changes() {
    let cluster = start_with_holdout(1002, 1000);
    let population = SyntheticPopulation::new(3, 9).unwrap();
    let model = population.train_bank_model(0, &[], 0).unwrap();
    model.write_file(&cluster.get_path("next"), IfExists::Fail).unwrap();
    let benchmark = population.generate_benchmark(0, 100, Benchmark::PUBLIC_SALT).unwrap();
    let digest = zkpot_ledger::Digest(benchmark.get_schema().get_digest());
    cluster.run_command(format!("model register model-0 {}", select_bank(0))).unwrap();
    let edit = format!("schedule_schema = {{ first_round = 2000, schema_digest = '{digest}' }}");
    cluster.wait_until_open(apply_edit(&cluster, &edit));
    let agent = spawn_agent(&cluster, "next");
    wait_until("the agent submits", || {
        let errors = list_events(&agent, "error");
        assert!(!errors.iter().any(|event| event.to_string().contains("schema")), "{errors:?}");
        list_events(&agent, "submission").iter().any(|event| event["outcome"] == "saved")
    });
}

#[test]
fn a_registration_follows_a_stored_one_from_a_clock_that_was_ahead() {
    let (cluster, stored_number) = (start_with_holdout(1002, 1000), get_time_ms() + 3_600_000);
    store_unanswered_registration(&cluster, 1, stored_number);
    let report = cluster.run_command(format!("model register model-0 {}", select_bank(0))).unwrap();
    let path = cluster.get_path(report["submission_file"].as_str().unwrap());
    let body = Transaction::read_file(&path).unwrap().get_header().body.get_registration();
    assert!(body.unwrap().sequence_number > stored_number);
}

#[test]
fn the_agent_uses_a_rotated_key_that_it_gets_in_the_middle_of_a_round() {
    let cluster = start_with_holdout(1002, 1000);
    let key = cluster.generate_key("new.key");
    let edit = format!("rotate_bank_key = {{ name = 'bank-0', public_key = '{key}' }}");
    cluster.read_record(apply_edit(&cluster, &edit));
    let agent = spawn_agent(&cluster, "model-0");
    wait_until("the old key is refused", || !list_events(&agent, "registration").is_empty());
    fs::rename(cluster.get_path("new.key"), cluster.get_path("bank-0/bank.key")).unwrap();
    wait_for_event(&agent, "registration", 1);
    wait_for_event(&agent, "submission", 1);
    let errors = list_events(&agent, "error");
    assert!(!errors.iter().any(|event| event.to_string().contains(&key)), "{errors:?}");
}

#[test]
fn the_agents_of_a_new_and_a_removed_bank_miss_no_round_outside_the_membership() {
    let cluster = start_with_holdout(1002, 1000);
    let key = cluster.generate_key("new.key");
    cluster.write_text("new.toml", "genesis = 'genesis.zkc'\nkey = 'new.key'");
    let new_agent = cluster.spawn_command("agent --config new.toml --model model-1");
    let options = format!("{} --model model-0", select_bank(0));
    let submitted = cluster.run_command(format!("submit {options}")).unwrap();
    let edits = format!(
        "add_bank = {{ name = 'new', public_key = '{key}' }}\n\
         [[edits]]\nremove_bank = {{ name = 'bank-0' }}"
    );
    let first_round = apply_edit(&cluster, &edits);
    cluster.read_record(first_round - 1);
    let last_round = cluster.get_open_round();
    let mut old_agent = cluster.spawn_command(format!("agent {options} --last-round {last_round}"));
    wait_for_event(&new_agent, "result", 1);
    let missed = list_events(&new_agent, "missed_round");
    assert!(missed.iter().all(|event| get_round(event) >= first_round), "{missed:?}");
    old_agent.wait_for_result().unwrap();
    assert_eq!(list_events(&old_agent, "result")[0]["submission_id"], submitted["submission_id"]);
    assert_eq!(list_events(&old_agent, "missed_round"), [] as [Value; 0]);
}

#[test]
fn an_outage_gives_no_verdict_from_an_outdated_configuration() {
    let mut cluster = start_with_holdout(1002, 1000);
    let key = cluster.generate_key("new.key");
    let edit = format!("add_bank = {{ name = 'new', public_key = '{key}' }}");
    cluster.wait_until_open(apply_edit(&cluster, &edit));
    cluster.write_text("new.toml", "genesis = 'genesis.zkc'\nkey = 'new.key'");
    let submitted = cluster.run_command("submit --config new.toml --model model-0").unwrap();
    cluster.devnet.supervisor.kill_validators(&[0]).unwrap();
    fs::remove_file(cluster.get_path("state/configurations.zkt")).unwrap();

    assert_eq!(cluster.get_failure("submit --config new.toml --model model-1"), "unreachable");
    let report = cluster.run_command(format!("change inspect change {OPERATOR}")).unwrap();
    assert_eq!(report["is_configuration_confirmed"], false);
    for command in [
        &format!("receipt explain {}", submitted["receipt_file"].as_str().unwrap()),
        "model register model-0",
        "model evaluate model-0 --benchmark public",
    ] {
        let failure = cluster.get_failure(format!("{command} --config new.toml"));
        assert!(failure.contains("no validator supplied the configuration"), "{failure}");
    }
}

#[test]
fn a_submission_that_needs_a_record_is_refused_in_an_outage() {
    let cluster = Cluster::create_with(Workspace::with_generated_data(), 1, |consortium| {
        consortium.appoint_curator();
        let timing = &mut consortium.settings.timing;
        timing.round_duration_ms = LONG_ROUND_MS;
        timing.start_time_ms = get_time_ms() - 2 * timing.round_duration_ms;
    });
    let command = format!("submit {} --model model-0 --retry-seconds 0", select_bank(0));
    let report = cluster.run_command(command).unwrap_err();
    assert_eq!([&report["outcome"], &report["error_code"]], ["refused", "unreachable"]);
    for command in ["prove --model model-0", "benchmark fetch"] {
        let failure = cluster.get_failure(format!("{command} {} --output out", select_bank(0)));
        assert!(failure.contains("no validator supplied"), "{failure}");
    }
}

#[test]
fn one_of_four_validators_cannot_show_that_a_round_is_pending() {
    let mut cluster = Cluster::start_with(Workspace::with_generated_data(), 4, |consortium| {
        consortium.settings.timing.round_duration_ms = LONG_ROUND_MS;
    });
    let bank = select_bank(0);
    let submitted = cluster.run_command(format!("submit {bank} --model model-0")).unwrap();
    let command = format!("receipt explain {} {bank}", submitted["receipt_file"].as_str().unwrap());
    assert_eq!(cluster.run_command(&command).unwrap()["status"], "pending");
    cluster.devnet.supervisor.kill_validators(&[1, 2, 3]).unwrap();
    assert!(cluster.get_failure(&command).contains("only 1 of 4"));
}

#[test]
fn a_resend_continues_a_submission_that_ended_at_its_registration() {
    let workspace = Workspace::with_generated_data();
    let holdout = workspace.read_benchmark("holdout");
    let mut cluster = Cluster::start_with(workspace, 1, |consortium| {
        consortium.settings.timing.round_duration_ms = LONG_ROUND_MS;
        consortium.settings.schedule[0].first_round = 2;
        consortium.schedule_holdout(&holdout, 5, 3);
    });
    let report = cluster.run_command(format!("model register model-0 {}", select_bank(0))).unwrap();
    let path = cluster.get_path(report["receipt_file"].as_str().unwrap());
    fs::rename(&path, path.with_extension("0.unanswered")).unwrap();
    cluster.devnet.supervisor.kill_validators(&[0]).unwrap();

    let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    let bank = Bank::open(&cluster.get_path("bank-0/bank.toml")).unwrap();
    let bank = bank.with_progress(move |event| sender.send(event).unwrap());
    let model = read_model_file(&cluster.get_path("model-0")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let options = SendOptions { retry_timeout: Some(Duration::ZERO) };
    let report = runtime.block_on(bank.register_and_submit(&model, &options)).unwrap();
    assert_eq!(report.outcome, OutcomeName::Unknown);

    cluster.start_validators();
    let transaction = Transaction::read_file(&path.with_extension("transaction")).unwrap();
    let options = SendOptions::default();
    runtime.block_on(async {
        tokio::select! {
            result = bank.resend_transaction(&transaction, &options) => panic!("{result:?}"),
            event = events.recv() => assert_eq!(event, Some(ProgressEvent::AwaitingHoldout { round: 1 })),
        }
    });
}

/// Creates one validator whose round 1 stays open.
fn create_with_long_round() -> Cluster {
    Cluster::create_with(Workspace::with_generated_data(), 1, |consortium| {
        consortium.settings.timing.round_duration_ms = LONG_ROUND_MS;
    })
}

#[test]
fn verify_learns_the_configuration_of_a_new_bank() {
    let cluster = start_with_holdout(1002, 1000);
    let edit = format!(
        "add_bank = {{ name = 'new', public_key = '{}' }}",
        cluster.generate_key("new.key")
    );
    let round = apply_edit(&cluster, &edit);
    cluster.write_text("new.toml", "genesis = 'genesis.zkc'\nkey = 'new.key'");
    cluster
        .run_command(format!(
            "prove --config new.toml --model model-0 --round {round} --output out"
        ))
        .unwrap();
    let report = cluster.run_command(format!("verify out {AUDITOR}")).unwrap();
    assert_eq!(report["is_configuration_confirmed"], true);
}

#[test]
fn submit_repeats_a_failed_download() {
    let mut cluster = create_with_long_round();
    cluster.write_text("other.toml", "genesis = 'genesis.zkc'\nkey = 'bank-0/bank.key'");
    let command = "submit --config other.toml --model model-0 --retry-seconds";
    let mut process = cluster.spawn_command(format!("{command} 100"));
    assert_eq!(cluster.get_failure(format!("{command} 1")), "unreachable");
    cluster.start_validators();
    process.wait_for_result().unwrap();
}

#[test]
fn the_agent_reports_a_pruned_submission_beside_one_for_the_greatest_round() {
    let cluster = start_with_holdout(1002, 1000);
    let report = cluster.run_command(format!("submit {} --model model-0", select_bank(0))).unwrap();
    fs::remove_file(cluster.get_path(report["submission_file"].as_str().unwrap())).unwrap();
    fs::create_dir(cluster.get_path(&format!("bank-0/state/submissions/{}", Round::MAX))).unwrap();
    cluster.wait_until_open(get_round(&report) + 1);
    let command =
        format!("agent {} --model model-0 --last-round {}", select_bank(0), report["round"]);
    assert_eq!(cluster.run_command(command).unwrap()["submission_id"], report["submission_id"]);
}

#[test]
fn the_agent_reports_the_phases_of_its_round_in_events_and_metrics() {
    let (cluster, lease) = (start_with_holdout(1002, 1000), PortLease::acquire_any().unwrap());
    let address = format!("127.0.0.1:{}", lease.get_port());
    let agent = spawn_agent(&cluster, &format!("model-0 --metrics-address {address}"));
    let list_phases = |name| {
        let events = list_events(&agent, name);
        let event = events
            .iter()
            .find(|event| event["outcome"] == "saved" || event["status"] == "included")?;
        Some(BTreeSet::from_iter(event["phases_ms"].as_object()?.keys().cloned()))
    };
    wait_until("a submission is included", || list_phases("result").is_some());
    assert!(list_phases("result").unwrap().iter().eq(["result"]));
    let phases = list_phases("submission").unwrap();
    assert!(
        ["votes", "verdicts", "receipt"].iter().all(|phase| phases.contains(*phase)),
        "{phases:?}"
    );
    let first = &list_events(&agent, "submission")[0]["phases_ms"];
    assert!(
        ["download", "proving"].iter().all(|phase| first[phase].as_f64() > Some(0.0)),
        "{first}"
    );
    let metrics = crate::curator::fetch_metrics(lease.get_port());
    for phase in ["download", "proving", "delay", "votes", "verdicts", "receipt", "result"] {
        let series = format!("zkpot_agent_phase_seconds_count{{phase=\"{phase}\"}}");
        assert_eq!(metrics.contains(&series), phase != "delay", "{phase}: {metrics}");
    }
}

#[test]
fn the_metrics_server_closes_its_oldest_connection() {
    let (cluster, lease) = (create_with_long_round(), PortLease::acquire_any().unwrap());
    let address = format!("127.0.0.1:{}", lease.get_port());
    let _agent = spawn_agent(&cluster, &format!("model-0 --metrics-address {address}"));
    wait_until("the agent listens", || TcpStream::connect(&address).is_ok());
    let mut streams = Vec::from_iter((0..40).map(|_| TcpStream::connect(&address).unwrap()));
    streams[0].set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    assert_eq!(streams[0].read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_checkpoint_beside_the_genesis_hides_no_earlier_result() {
    let (cluster, bank) = (start_with_holdout(1002, 1000), select_bank(0));
    let report = cluster.run_command(format!("submit {bank} --model model-0")).unwrap();
    cluster.read_record(apply_edit(&cluster, "set_max_hidden_units = 64"));
    cluster.run_command(format!("ledger checkpoint {AUDITOR} --output checkpoint")).unwrap();
    let config =
        "genesis = '../genesis.zkc'\ncheckpoint = '../checkpoint'\nkey = '../bank-0/bank.key'";
    cluster.write_text("bank-0/bank.toml", config);
    cluster.write_text("other.toml", config.replace("../", ""));
    cluster.write_text("new.toml", config.replace("../", "") + "\nstate_directory = 'new'");
    let path = report["submission_file"].as_str().unwrap();
    for command in [
        format!("agent {bank} --model model-0 --last-round {}", report["round"]),
        format!("submit --config other.toml --submission {path}"),
        format!("receipt verify --config new.toml {}", path.replace(".transaction", ".receipt")),
    ] {
        assert_eq!(cluster.run_command(command).unwrap()["submission_id"], report["submission_id"]);
    }
}

#[test]
fn the_agent_settles_a_submission_after_the_removal_of_its_bank() {
    let (cluster, bank) = (start_with_holdout(1002, 1000), select_bank(0));
    let report = cluster.run_command(format!("submit {bank} --model model-0")).unwrap();
    let path = cluster.get_path(report["submission_file"].as_str().unwrap());
    let header = Transaction::read_file(&path).unwrap().get_header().clone();
    let round = apply_edit(&cluster, "remove_bank = { name = 'bank-0' }");
    let session = Session::open(&cluster.get_path("bank-0/bank.toml")).unwrap();
    let (key, send_log) = (session.get_key().unwrap(), session.get_send_log());
    let late = Transaction::sign(key, header.chain_id, round, header.body, Default::default());
    send_log.store_transaction(&late).unwrap();
    let path = send_log.get_transaction_path(late.get_header());
    fs::write(path.with_extension("0.unanswered"), "").unwrap();
    cluster.read_record(round);
    let mut agent = spawn_agent(&cluster, &format!("model-0 --last-round {round}"));
    wait_until("the agent reports both results", || {
        let errors = list_events(&agent, "error");
        assert!(!errors.iter().any(|e| e.to_string().contains("unauthorized")), "{errors:?}");
        list_events(&agent, "result").len() == 2
    });
    assert_eq!(agent.wait_for_result().unwrap()["status"], "refused");
}

#[test]
fn a_paused_agent_misses_no_round_of_an_awaited_holdout_beside_a_curator() {
    let workspace = Workspace::with_generated_data();
    let holdout = workspace.read_benchmark("holdout");
    let cluster = Cluster::start_with(workspace, 1, |consortium| {
        consortium.appoint_curator();
        consortium.schedule_holdout(&holdout, 3, 1);
    });
    cluster.read_record(3);
    let bank = Bank::open(&cluster.get_path("bank-0/bank.toml")).unwrap();
    let agent = Agent::new(bank, &cluster.get_path("model-0")).unwrap();
    let (last_round, mut has_paused) = (cluster.get_open_round() + 8, false);
    let run = agent.run_rounds(last_round, |event| {
        match event {
            Event::MissedRound { round } if has_paused => return Err(round),
            Event::AwaitingHoldout { .. } => {
                has_paused = true;
                cluster.read_record(last_round);
            }
            _ => {}
        }
        Ok(())
    });
    assert_eq!(tokio::runtime::Runtime::new().unwrap().block_on(run), Ok(()));
    assert!(has_paused);
}

#[test]
fn submit_uses_the_admitted_copy_of_a_model_with_another_seed() {
    let (cluster, bank) = (start_with_holdout(8, 6), select_bank(0));
    cluster.run_command(format!("model register model-0 {bank}")).unwrap();
    let source = read_model_file(&cluster.get_path("model-0")).unwrap().get_source_model().clone();
    let model = ModelFile::from_source(source, cluster.read_benchmark("public").get_schema());
    model.unwrap().write_file(&cluster.get_path("reseeded"), IfExists::Fail).unwrap();
    cluster.run_command(format!("benchmark release holdout {CURATOR} --wait")).unwrap();
    cluster.wait_until_open(8);
    cluster.run_command(format!("submit {bank} --model reseeded")).unwrap();
    let failure = cluster.get_failure(format!("submit {bank} --model model-1"));
    assert_eq!(failure, "unregistered_commitment");
}
