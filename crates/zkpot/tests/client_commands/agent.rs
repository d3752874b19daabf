//! The unattended agent.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command};

use serde_json::Value;
use zkpot_bank::{Agent, Bank, Event};
use zkpot_files::list_directory;
use zkpot_model::Benchmark;
use zkpot_train::SyntheticPopulation;

use crate::cluster::{Cluster, PROGRAM, Process, Workspace, select_bank, wait_until};
use crate::holdout::CURATOR;
use crate::metered_proxy::MeteredProxy;
use crate::rolling::{list_events, spawn_curator, start_cluster, write_files};

fn find_event(agent: &Process, event: &str, min_round: u64) -> Option<Value> {
    let is_match = |line: &Value| {
        line["event"] == event
            && line["round"].as_u64() >= Some(min_round)
            && line["error_code"].is_null()
    };
    agent.read_lines().into_iter().find(is_match)
}

fn get_commitment(report: &Value) -> Option<String> {
    // The receipt is an inclusion proof if the round became final first.
    let receipt = report["receipt"].get("entry").unwrap_or(&report["receipt"]);
    receipt["header"]["body"]["registration"]["commitment"].as_str().map(str::to_owned)
}

pub fn wait_for_event(agent: &Process, event: &str, min_round: u64) -> Value {
    wait_until(&format!("the agent reports a {event}"), || {
        find_event(agent, event, min_round).is_some()
    });
    find_event(agent, event, min_round).unwrap()
}

#[test]
fn survives_a_restart_and_proves_the_registered_model_in_a_holdout_round() {
    let workspace = Workspace::with_generated_data();
    let holdout = workspace.read_benchmark("holdout");
    let cluster =
        Cluster::start_with(workspace, 4, |consortium| consortium.schedule_holdout(&holdout, 7, 4));
    let mut release = cluster.spawn_command(format!("benchmark release holdout {CURATOR} --wait"));
    let replace_model = |name| {
        fs::copy(cluster.get_path(name), cluster.get_path("next")).unwrap();
        fs::rename(cluster.get_path("next"), cluster.get_path("current")).unwrap();
    };
    replace_model("model-0");
    let command = format!("agent {} --model current --last-round 8", select_bank(0));
    let agent = cluster.spawn_command(&command);
    wait_for_event(&agent, "registration", 1);
    let submitted = wait_for_event(&agent, "submission", 1);
    drop(agent);

    let mut agent = cluster.spawn_command(&command);
    let result = wait_for_event(&agent, "result", submitted["round"].as_u64().unwrap());
    assert_eq!(
        (&result["submission_id"], &result["status"]),
        (&submitted["submission_id"], &"included".into())
    );
    assert_eq!(cluster.read_record(&submitted["round"])["entries"].as_array().unwrap().len(), 1);

    // After the cut-off, a new model counts in public rounds only.
    cluster.wait_until_open(5);
    replace_model("model-1");
    release.wait_for_result().unwrap();
    let result = agent.wait_for_result().unwrap();
    assert_eq!((&result["round"], &result["status"]), (&8.into(), &"included".into()));
    cluster.assert_score(&result, "model-0", "holdout");
    cluster.assert_score(&cluster.read_record(6)["entries"][0], "model-1", "public");
    assert_eq!(find_event(&agent, "registration", 1), None);
}

#[test]
fn reports_an_unchecked_result_after_a_restart_many_submissions_later() {
    let cluster = Cluster::start();
    let options = format!("{} --model model-0", select_bank(0));
    cluster.wait_for_next_round();
    let agent = cluster.spawn_command(format!("agent {options}"));
    let submitted = wait_for_event(&agent, "submission", 1);
    drop(agent);
    for _ in 0..2 {
        cluster.wait_for_next_round();
        cluster.run_command(format!("submit {options}")).unwrap();
    }

    let agent = cluster.spawn_command(format!("agent {options}"));
    assert_eq!(wait_for_event(&agent, "result", 1)["submission_id"], submitted["submission_id"]);
}

#[test]
fn keeps_one_connection_to_each_validator_for_all_rounds() {
    // A submission replaces a handshake that is still in progress 2 s before the deadline. So the agent
    // connects before round 1.
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 4, |consortium| {
        consortium.settings.timing.start_time_ms += 10_000;
    });
    let proxy = MeteredProxy::start(&cluster, 1e9);
    let options = format!("--model model-0 --last-round {}", cluster.get_open_round() + 3);
    let mut agent = cluster.spawn_command(format!("agent {} {options}", select_bank(0)));
    assert_eq!(agent.wait_for_result().unwrap()["status"], "included");
    assert!(list_events(&agent, "submission").len() >= 2);
    assert_eq!(proxy.get_stream_count(), 4);
}

/// Starts a ledger with a released holdout, and any `distant_holdout`. `register_models` returns the report of
/// its last registration. The genesis fixes the cut-off round, so if a slow start has missed that, this
/// starts another ledger with a later one. Returns the cut-off round once the holdout is in force.
fn start_after_cutoff(
    validator_count: usize,
    distant_holdout: Option<&Benchmark>,
    mut register_models: impl FnMut(&Cluster) -> Value,
) -> (Cluster, u64) {
    for cutoff_round in [3, 10, 30] {
        let workspace = Workspace::with_generated_data();
        let holdout = workspace.read_benchmark("holdout");
        let cluster = Cluster::start_with(workspace, validator_count, |consortium| {
            consortium.schedule_holdout(&holdout, cutoff_round + 2, cutoff_round);
            distant_holdout.inspect(|later| consortium.schedule_holdout(later, 1_002, 1_000));
        });
        if register_models(&cluster)["round"].as_u64().unwrap() <= cutoff_round {
            cluster.run_command(format!("benchmark release holdout {CURATOR} --wait")).unwrap();
            cluster.wait_until_open(cutoff_round + 2);
            return (cluster, cutoff_round);
        }
    }
    panic!("the registrations took more than 30 rounds");
}

/// Registers `model-1` for a bank, from another state directory than its own.
fn register_from_other_directory(cluster: &Cluster, bank_index: usize) -> Value {
    let config = format!("genesis = 'genesis.zkc'\nkey = 'bank-{bank_index}/bank.key'");
    cluster.write_text("other.toml", config);
    cluster.run_command("model register model-1 --config other.toml").unwrap()
}

#[test]
fn a_new_bank_neither_proves_nor_misses_a_round_whose_cutoff_has_passed() {
    // Bank 1 registers, and then loses its state directory.
    let (cluster, cutoff_round) =
        start_after_cutoff(4, None, |cluster| register_from_other_directory(cluster, 1));
    let [new, restored] = [0, 1].map(|index| {
        cluster.spawn_command(format!("agent {} --model model-{index}", select_bank(index)))
    });
    let submitted = wait_for_event(&restored, "submission", 1);
    let result = wait_for_event(&restored, "result", submitted["round"].as_u64().unwrap());
    assert_eq!((&result["round"], &result["status"]), (&submitted["round"], &"included".into()));
    assert!(list_events(&restored, "awaiting_holdout").is_empty());

    // A missed round is reported by the end of the next one.
    let first_round = wait_for_event(&new, "awaiting_holdout", 1)["round"].as_u64().unwrap();
    wait_for_event(&new, "awaiting_holdout", first_round + 2);
    let events = new.read_lines();
    let is_awaiting = |event: &Value| {
        event["event"] == "awaiting_holdout" && event["cutoff_round"] == cutoff_round
    };
    assert!(events.iter().all(is_awaiting), "{events:?}");

    // Both agents started together, so `first_round + 1` is the latest first whole round of either.
    assert!(submitted["round"].as_u64().unwrap() <= first_round + 1, "{submitted}");
    let result = wait_for_event(&restored, "result", first_round + 1);
    assert_eq!(
        (&result["round"], &result["status"]),
        (&(first_round + 1).into(), &"included".into())
    );
    let missed = list_events(&restored, "missed_round");
    assert!(missed.iter().all(|event| event["round"] != first_round + 1), "{missed:?}");
    drop((new, restored));
    let missed = assert_clean_exit(&cluster, &[0, 1]);
    assert!(missed.is_empty(), "{missed:?}");
}

/// Asserts that the agent of each of `bank_indices` exits with status 0 after the second next round.
/// Returns their `missed_round` events for that round.
fn assert_clean_exit(cluster: &Cluster, bank_indices: &[usize]) -> Vec<serde_json::Value> {
    let last_round = cluster.get_open_round() + 2;
    let agents = Vec::from_iter(bank_indices.iter().map(|&index| {
        let options = format!("--model model-{index} --last-round {last_round}");
        cluster.spawn_command(format!("agent {} {options}", select_bank(index)))
    }));
    let mut missed = Vec::new();
    for mut agent in agents {
        assert!(agent.wait_for_exit().success(), "{:?}", agent.read_lines());
        missed.extend(list_events(&agent, "missed_round"));
    }
    missed.retain(|event| event["round"] == last_round);
    missed
}

/// Returns the missed rounds of an agent that runs no task from its first step until the deadline of
/// its last round.
fn list_missed_rounds(
    cluster: &Cluster,
    bank_index: usize,
    get_last_round: impl Fn() -> u64,
) -> Vec<u64> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let bank = Bank::open(&cluster.get_path(&format!("bank-{bank_index}/bank.toml"))).unwrap();
    let agent = Agent::new(bank, &cluster.get_path(&format!("model-{bank_index}"))).unwrap();
    let (last_round, mut missed_rounds) = (get_last_round(), Vec::new());
    let mut run = Box::pin(agent.run_rounds(last_round, |event| {
        if let Event::MissedRound { round } = event {
            missed_rounds.push(round);
        }
        Ok::<_, ()>(())
    }));
    let paused_run = std::future::poll_fn(|context| {
        let result = run.as_mut().poll(context);
        if runtime.metrics().num_alive_tasks() > 0 {
            cluster.wait_until_open(last_round + 1);
        }
        result
    });
    runtime.block_on(paused_run).unwrap();
    drop(run);
    missed_rounds
}

#[test]
fn a_new_bank_does_not_miss_a_holdout_round_that_closes_before_its_first_read() {
    let (cluster, _) =
        start_after_cutoff(1, None, |cluster| register_from_other_directory(cluster, 1));
    let is_round_missed =
        |index| !list_missed_rounds(&cluster, index, || cluster.get_open_round() + 1).is_empty();
    // Only bank 1 could have taken part.
    assert_eq!([0, 1].map(is_round_missed), [false, true]);
}

/// Validators tell a bank's registration only for a round that is not final.
#[test]
fn a_new_bank_does_not_miss_the_last_round_of_a_holdout() {
    // The longer holdout is for a start that outlasts the shorter one.
    for last_round in [3, 20] {
        let workspace = Workspace::with_generated_data();
        let holdout = workspace.read_benchmark("holdout");
        let cluster = Cluster::start_with(workspace, 1, |consortium| {
            let mut public = consortium.settings.schedule[0];
            public.first_round = last_round + 1;
            consortium.schedule_holdout(&holdout, 3, 1);
            consortium.settings.schedule.push(public);
        });
        let missed_rounds = list_missed_rounds(&cluster, 0, || last_round);
        assert!(
            missed_rounds.iter().all(|round| *round < 3),
            "a round of the ended holdout is reported as missed: {missed_rounds:?}"
        );
    }
}

#[test]
fn removes_the_copies_of_models_that_no_round_can_admit() {
    let cluster = start_cluster(1, 1000, 0);
    let bank = select_bank(0);
    let register_model = |index| {
        let command = format!("model train holdout.csv --benchmark public --output next-{index}");
        cluster.run_command(command).unwrap();
        cluster.run_command(format!("model register next-{index} {bank}")).unwrap()
    };
    let list_copies = || {
        let entries = fs::read_dir(cluster.get_path("bank-0/state/models")).unwrap();
        BTreeSet::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()))
    };
    let get_name = |report: &Value| format!("{}.zkm", get_commitment(report).unwrap());
    let [first, second, admitted] = [0, 1, 2].map(register_model);
    write_files(&cluster, "rows", 0..1);
    let curator = spawn_curator(&cluster, "");
    wait_until("the file is released", || !list_events(&curator, "released").is_empty());
    let [replaced, current] = [3, 4].map(register_model);

    let agent = cluster.spawn_command(format!("agent {bank} --model next-4"));
    let submitted = wait_for_event(&agent, "submission", 1);
    let path = cluster.get_path(submitted["submission_file"].as_str().unwrap());
    let round = submitted["round"].as_u64().unwrap();
    let result = wait_for_event(&agent, "result", round + 17);
    assert_eq!(result["status"], "included");
    let copies = list_copies();
    let is_kept =
        [first, second, admitted, replaced, current].map(|r| copies.contains(&get_name(&r)));
    assert_eq!(is_kept, [false, false, true, false, true]);
    assert!(!path.exists() && path.with_extension("receipt").exists());
}

#[test]
fn registers_again_after_another_process_has_replaced_its_registration() {
    let (bank, mut expected) = (select_bank(0), None);
    let later = SyntheticPopulation::new(3, 8).unwrap().generate_benchmark(2, 1000, [8; 32]);
    let (cluster, _) = start_after_cutoff(1, Some(&later.unwrap()), |cluster| {
        let first = cluster.run_command(format!("model register model-0 {bank}")).unwrap();
        expected = get_commitment(&first);
        register_from_other_directory(cluster, 0)
    });
    let agent = cluster.spawn_command(format!("agent {bank} --model model-0"));
    let round = wait_for_event(&agent, "registration", 1)["round"].as_u64().unwrap();
    // Each round reports that the admitted model is missing.
    wait_until("the agent has run in a later round", || {
        list_events(&agent, "error").iter().any(|event| event["round"].as_u64() > Some(round + 1))
    });

    let commitments: Vec<_> = agent.read_lines().iter().filter_map(get_commitment).collect();
    assert_eq!(commitments, [expected.unwrap()]);
    // A refused submission has no receipt, so its absence is no broken promise.
    let result = wait_for_event(&agent, "result", 1);
    assert_eq!(result["status"], "refused");
    assert!(round <= result["round"].as_u64().unwrap() + 1, "registered in {round}: {result}");
    drop(agent);
    assert_clean_exit(&cluster, &[0]);
}

/// Returns the reader and the writer of a socket whose buffer is full.
fn create_full_socket() -> (UnixStream, UnixStream) {
    let (reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[b'\n'; 4096]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    (reader, writer)
}

/// A service whose standard output is blocked until `reader` is read. Dropping it kills the process.
struct BlockedService {
    process: Child,
    reader: UnixStream,
}

impl BlockedService {
    fn spawn(cluster: &Cluster, arguments: &str) -> Self {
        Self::spawn_with_socket(cluster, arguments, create_full_socket())
    }

    fn spawn_with_socket(
        cluster: &Cluster,
        arguments: &str,
        (reader, writer): (UnixStream, UnixStream),
    ) -> Self {
        let process = Command::new(PROGRAM)
            .arg("--json")
            .args(arguments.split_whitespace())
            .current_dir(cluster.get_path(""))
            .stdout(OwnedFd::from(writer))
            .stderr(fs::File::create(cluster.get_path("warnings")).unwrap())
            .spawn()
            .unwrap();
        Self { process, reader }
    }
}

impl Drop for BlockedService {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
fn submits_while_its_standard_output_is_blocked_and_owes_the_results_after_a_kill() {
    let mut cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    let arguments = format!("agent {} --model model-0", select_bank(0));
    // The first event is an error, and precedes any stored progress.
    cluster.devnet.supervisor.kill_validators(&[0]).unwrap();
    let blocked = BlockedService::spawn(&cluster, &arguments);
    wait_for_blocked_write(&cluster);
    cluster.start_validators();
    let list_saved_rounds = || {
        let directories = list_directory(&cluster.get_path("bank-0/state/submissions")).unwrap();
        let is_receipt = |path: &PathBuf| path.extension().is_some_and(|name| name == "receipt");
        let saved =
            directories.iter().filter(|path| list_directory(path).unwrap().iter().any(is_receipt));
        BTreeSet::from_iter(
            saved.map(|path| path.file_name().unwrap().to_str().unwrap().parse::<u64>().unwrap()),
        )
    };
    // A restarted agent checks the last two rounds in any case.
    wait_until("the agent has receipts of four consecutive rounds", || {
        Vec::from_iter(list_saved_rounds()).windows(4).any(|rounds| rounds[3] == rounds[0] + 3)
    });
    drop(blocked);
    let first_round = list_saved_rounds().pop_first().unwrap();
    let agent = cluster.spawn_command(arguments);
    let last_round = cluster.get_open_round();
    wait_for_event(&agent, "result", last_round);
    assert!(list_events(&agent, "result").iter().any(|event| event["round"] == first_round));
}

/// Returns the first event of `service`, after the bytes that have filled its socket.
fn read_first_event(service: &BlockedService) -> Value {
    let mut reader = BufReader::new(&service.reader);
    reader.skip_until(b'{').unwrap();
    serde_json::from_str(&format!("{{{}", reader.lines().next().unwrap().unwrap())).unwrap()
}

fn wait_for_blocked_write(cluster: &Cluster) {
    wait_until("the agent warns", || {
        fs::read_to_string(cluster.get_path("warnings")).unwrap().contains("output is blocked")
    });
}

#[test]
fn waits_for_a_full_standard_output_that_is_nonblocking() {
    let (cluster, socket) = (Cluster::start(), create_full_socket());
    socket.1.set_nonblocking(true).unwrap();
    let arguments = format!("agent {} --model model-0", select_bank(0));
    let agent = BlockedService::spawn_with_socket(&cluster, &arguments, socket);
    wait_for_blocked_write(&cluster);
    assert!(read_first_event(&agent)["event"].is_string());
}

/// A known issue: only the results are derived from the state directory again.
#[test]
#[should_panic(expected = "the queued submission event is lost")]
fn reports_its_queued_events_after_a_restart() {
    let (cluster, arguments) =
        (Cluster::start(), format!("agent {} --model model-0", select_bank(0)));
    let blocked = BlockedService::spawn(&cluster, &arguments);
    let mut round = 0;
    wait_until("a record has the agent's submission", || {
        round = cluster.get_open_round().max(1);
        !cluster.read_record(round)["entries"].as_array().unwrap().is_empty()
    });
    cluster.wait_until_open(round + 2);
    drop(blocked);
    let event = wait_for_event(&cluster.spawn_command(arguments), "submission", round);
    assert_eq!(event["round"], round, "the queued submission event is lost");
}

#[test]
fn a_curator_releases_while_its_standard_output_is_blocked_and_writes_its_events_afterwards() {
    let cluster = start_cluster(1, 1000, 1);
    cluster.run_command(format!("model register model-0 {}", select_bank(0))).unwrap();
    let arguments = format!("curator {CURATOR} --directory incoming --schema-from public");
    let curator = BlockedService::spawn(&cluster, &arguments);
    wait_until("a round has a holdout", || {
        let record = cluster.read_record(cluster.get_open_round());
        record["benchmark"]["evaluation"].get("holdout").is_some()
    });
    let lines = BufReader::new(&curator.reader).lines().map(Result::unwrap);
    let events = lines.filter_map(|line| serde_json::from_str::<Value>(&line).ok());
    let names = events.map(|mut event| event["event"].take());
    let names = Vec::from_iter(names.take_while(|name| name != "released"));
    assert!(names.contains(&"accepted".into()) && names.contains(&"announced".into()), "{names:?}");
}

#[test]
fn submits_while_its_standard_error_is_blocked() {
    let (cluster, (_reader, writer)) = (Cluster::start(), create_full_socket());
    let arguments = format!("--json agent {} --model model-0", select_bank(0));
    let mut agent = Command::new(PROGRAM)
        .args(arguments.split_whitespace())
        .current_dir(cluster.get_path(""))
        .stdout(fs::File::create(cluster.get_path("events")).unwrap())
        .stderr(OwnedFd::from(writer))
        .spawn()
        .unwrap();
    let events_path = cluster.get_path("events");
    let result = std::panic::catch_unwind(|| {
        wait_until("the agent reports a result", || {
            fs::read_to_string(&events_path).unwrap().contains(r#""status":"included""#)
        });
    });
    agent.kill().and_then(|()| agent.wait()).unwrap();
    result.unwrap();
}
