//! What keeps a curator's files from scoring the wrong rounds.

mod backups;
mod demand;
mod publication;
mod released_rows;
mod uploads;
mod withdrawals;

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use serde_json::Value;
use zkpot_devnet::PortLease;
use zkpot_ledger::{Participant, Round};

use crate::cluster::{Cluster, Process, Workspace, select_bank, wait_until};
use crate::holdout::CURATOR;
use crate::rolling::{is_ranked, list_events, spawn_curator, start_cluster, write_files};
use crate::stored_formats::extract_archive;

fn spawn_agent(cluster: &Cluster) -> Process {
    cluster.spawn_command(format!("agent {} --model model-0", select_bank(0)))
}

/// Like [`start_cluster`], with one validator and rounds of `round_duration_ms`.
fn start_cluster_with_rules(
    rules_version: u32,
    round_duration_ms: u64,
    file_count: u64,
) -> Cluster {
    let workspace = Workspace::with_generated_data();
    fs::create_dir(workspace.get_path("incoming")).unwrap();
    write_files(&workspace, "rows", 0..file_count);
    Cluster::start_with(workspace, 1, |consortium| {
        consortium.appoint_curator();
        consortium.settings.timing.round_duration_ms = round_duration_ms;
        consortium.settings.rules_version = rules_version;
    })
}

/// Returns the first round of each released holdout, once there are at least `count`.
fn wait_for_releases(curator: &Process, count: usize) -> Vec<Round> {
    wait_until("the files are released", || list_events(curator, "released").len() >= count);
    let releases = list_events(curator, "released");
    let mut rounds =
        Vec::from_iter(releases.iter().filter_map(|event| event["first_round"].as_u64()));
    rounds.sort();
    rounds
}

pub fn fetch_metrics(port: u16) -> String {
    let (mut stream, mut text) = (TcpStream::connect(("127.0.0.1", port)).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut text).unwrap();
    text
}

#[test]
fn a_late_bank_loses_no_holdout_and_an_outage_at_most_the_two_that_were_fixed() {
    const FILE_COUNT: usize = 6;
    let cluster = start_cluster(1, 3000, FILE_COUNT as u64);
    let curator = spawn_curator(&cluster, "");
    cluster.read_record(cluster.get_open_round() + 1);
    let agent = spawn_agent(&cluster);
    let first_round = wait_for_releases(&curator, 1)[0];
    assert!(is_ranked(&cluster.read_record(first_round), 0), "{:#?}", curator.read_lines());

    drop(agent);
    cluster.read_record(first_round + 4);
    let _agent = spawn_agent(&cluster);
    let mut first_rounds = wait_for_releases(&curator, FILE_COUNT);
    first_rounds.push(first_rounds[FILE_COUNT - 1] + 1);
    let unused = first_rounds.array_windows().filter(|[first, next]| {
        !(*first..*next).any(|round| is_ranked(&cluster.read_record(round), 0))
    });
    assert!(unused.count() <= 2, "{:#?}", curator.read_lines());
    assert!(list_events(&curator, "waiting").len() >= 2);
}

#[test]
fn a_broken_file_is_refused_until_it_is_approved_and_a_withdrawn_one_scores_no_round() {
    let cluster = start_cluster(1, 3000, 1);
    fs::rename(cluster.get_path("incoming/rows-0000.csv"), cluster.get_path("good.csv")).unwrap();
    let text = fs::read_to_string(cluster.get_path("good.csv")).unwrap();
    let inverted = text.replace(",0\n", ",true\n").replace(",1\n", ",false\n");
    cluster.write_text("incoming/inverted.csv", inverted);
    let (_agent, lease) = (spawn_agent(&cluster), PortLease::acquire_any().unwrap());
    let port = lease.get_port();
    let curator = spawn_curator(&cluster, &format!("--metrics-address 127.0.0.1:{port}"));
    let wait_for_event = |name| {
        wait_until(name, || !list_events(&curator, name).is_empty());
        list_events(&curator, name)[0]["file_name"].as_str().unwrap().to_owned()
    };
    let refused_path = format!("incoming/refused/{}", wait_for_event("refused"));
    assert!(fetch_metrics(port).contains("zkpot_curator_refused_files 1"));
    let check = |path: &str| format!("curator check {path} {CURATOR} --schema-from public");
    let message = cluster.get_failure(check(&refused_path));
    assert!(message.contains("95.00% of its labels are positive, and 5.00%"), "{message}");
    let create =
        format!("benchmark create {refused_path} --schema-from public --holdout --output new");
    assert!(cluster.get_failure(&create).contains("95.00% of its labels are positive"));
    cluster.run_command(format!("{create} --approve")).unwrap();
    for _ in 0..2 {
        assert_eq!(cluster.run_command(check("good.csv")).unwrap()["row_count"], 1000);
    }

    fs::rename(cluster.get_path(&refused_path), cluster.get_path("incoming/approved/a.csv"))
        .unwrap();
    let withdraw = |name: &str| format!("curator withdraw {name} {CURATOR}");
    let name = wait_for_event("announced");
    let withdrawn = cluster.run_command(withdraw(&format!("incoming/accepted/{name}"))).unwrap();
    assert_eq!(wait_for_event("withdrawn"), name);
    assert!(fetch_metrics(port).contains("zkpot_curator_refused_files 0"));
    write_files(&cluster, "rows", 1..2);
    let first_round = wait_for_releases(&curator, 1)[0];
    assert!(cluster.get_failure(withdraw("rows-0001.csv")).contains("no unreleased holdout"));
    assert!(is_ranked(&cluster.read_record(first_round), 0));
    for round in 1..=first_round {
        assert_ne!(cluster.read_record(round)["benchmark"]["digest"], withdrawn["digest"]);
    }
}

/// Returns the first event `name` whose JSON contains `text`.
fn wait_for_event(curator: &Process, name: &str, text: &str) -> Value {
    let find_event =
        || list_events(curator, name).into_iter().find(|event| event.to_string().contains(text));
    wait_until(&format!("a `{name}` event has {text:?}"), || find_event().is_some());
    find_event().unwrap()
}

#[test]
fn announces_a_fifth_holdout_in_the_round_in_which_the_first_begins() {
    let cluster = start_cluster(1, 3000, 40);
    let (_agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
    wait_until("five consecutive rounds have an announcement", || {
        let events = list_events(&curator, "announced");
        let rounds = Vec::from_iter(events.iter().filter_map(|event| event["round"].as_u64()));
        rounds.windows(5).any(|rounds| rounds[4] == rounds[0] + 4)
    });
}

#[test]
fn replaces_a_scheduled_holdout_whose_rows_are_never_released() {
    let workspace = Workspace::with_generated_data();
    fs::create_dir(workspace.get_path("incoming")).unwrap();
    let holdout = workspace.read_benchmark("holdout");
    let cluster = Cluster::start_with(workspace, 1, |consortium| {
        consortium.appoint_curator();
        consortium.schedule_holdout(&holdout, 3, 1);
        consortium.settings.timing.round_duration_ms = 1000;
    });
    write_files(&cluster, "rows", 0..1);
    wait_for_event(&spawn_curator(&cluster, ""), "announced", "rows-0000.csv");
}

#[test]
fn reports_that_withdrawn_announcements_fill_the_queue_under_rules_version_3() {
    let cluster = start_cluster_with_rules(3, 2000, 30);
    cluster.run_command(format!("model register model-0 {}", select_bank(0))).unwrap();
    let (_agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
    let mut handled_count = 0;
    wait_until("the curator reports the limit", || {
        for event in &list_events(&curator, "announced")[handled_count..] {
            // After a withdrawal that is too late, the next eight fill the queue.
            let digest = event["digest"].as_str().unwrap();
            let _ = cluster.run_command(format!("curator withdraw {digest} {CURATOR}"));
            handled_count += 1;
        }
        let errors = list_events(&curator, "error");
        errors.iter().any(|event| event.to_string().contains("lists 8 withdrawn"))
    });
}

#[test]
fn reports_that_every_announced_holdout_precedes_the_active_banks() {
    let cluster = start_cluster(1, 3000, 1);
    cluster.wait_for_next_round();
    cluster.run_command(format!("submit --model model-0 {}", select_bank(0))).unwrap();
    let announced = wait_for_event(&spawn_curator(&cluster, ""), "announced", "");
    cluster.read_record(&announced["round"]);
    let registered = cluster.run_command(format!("model register model-1 {}", select_bank(1)));
    cluster.read_record(&registered.unwrap()["round"]);
    let curator = spawn_curator(&cluster, "");
    wait_for_event(&curator, "error", "add a new file");
    write_files(&cluster, "rows", 1..2);
    wait_for_event(&curator, "released", "rows-0001.csv");
}

#[test]
fn supplies_every_round_again_after_a_holdout_of_one_round_has_expired() {
    let workspace = Workspace::with_generated_data();
    fs::create_dir(workspace.get_path("incoming")).unwrap();
    write_files(&workspace, "rows", 0..1);
    let cluster = Cluster::start_with(workspace, 1, |consortium| {
        consortium.appoint_curator();
        consortium.settings.max_benchmark_age_seconds = Some(3);
    });
    cluster.run_command(format!("model register model-0 {}", select_bank(0))).unwrap();
    let (_agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
    let first_round = wait_for_releases(&curator, 1)[0];
    cluster.read_record(first_round + 1);
    write_files(&cluster, "rows", 1..20);
    wait_until("two consecutive rounds have an announcement", || {
        let events = list_events(&curator, "announced");
        let rounds = Vec::from_iter(events.iter().filter_map(|event| event["round"].as_u64()));
        rounds.array_windows().any(|[first, second]| first + 1 == *second)
    });
}

#[test]
fn continues_under_a_new_key_while_the_ledger_lists_an_announcement_of_the_old_one() {
    let workspace = Workspace::with_generated_data();
    fs::create_dir(workspace.get_path("incoming")).unwrap();
    write_files(&workspace, "rows", 0..1);
    let public_key = workspace.generate_key("new.key").parse().unwrap();
    let cluster = Cluster::start_with(workspace, 1, |consortium| {
        consortium.appoint_curator();
        consortium.settings.curators.push(Participant { name: "new".into(), public_key });
    });
    let _agent = spawn_agent(&cluster);
    let announced = wait_for_event(&spawn_curator(&cluster, ""), "announced", "");
    cluster.read_record(&announced["round"]);
    fs::rename(cluster.get_path("new.key"), cluster.get_path("curator/curator.key")).unwrap();
    write_files(&cluster, "rows", 1..2);
    wait_for_event(&spawn_curator(&cluster, ""), "released", "rows-0001.csv");
}

fn format_check_command(path: &Path) -> String {
    let options = "--config curator.toml --schema-from public.zkb --schema-from next.zkb";
    format!("curator check {} {options}", path.display())
}

fn assert_accepted_rows_are_known(workspace: &Workspace) {
    let entries = Vec::from_iter(fs::read_dir(workspace.get_path("incoming/accepted")).unwrap());
    assert_eq!(entries.len(), 4);
    for path in entries.into_iter().map(|entry| entry.unwrap().path()) {
        let message = workspace.get_failure(format_check_command(&path));
        assert!(message.contains("200 of its 200 rows were in earlier"), "{message}");
    }
}

/// No validator runs, so the withdrawal is stored, but not confirmed.
fn assert_withdrawal(workspace: &Workspace, name: &str, digest_prefix: &str) {
    let failure = workspace.get_failure(format!("curator withdraw {name} --config curator.toml"));
    let expected = format!("will never release holdout {digest_prefix}");
    assert!(failure.contains(&expected), "{failure}");
}

/// Release 0.2 has released the files 100 and 101, uploaded 102, and only announced 103.
#[test]
fn a_curator_s_database_of_format_2_keeps_its_rows_and_its_unreleased_holdouts() {
    let workspace = extract_archive("format-2.tar.gz");
    assert_accepted_rows_are_known(&workspace);
    let message = workspace.get_failure("curator withdraw rows-102.csv --config curator.toml");
    assert!(message.contains("cannot be withdrawn"), "{message}");
    assert_withdrawal(&workspace, "rows-103.csv", "87755814");
}

#[test]
fn a_curator_s_database_of_format_3_keeps_its_rows_and_its_unreleased_holdouts() {
    check_curator_directory("format-3.tar.gz", ["7d90ac30", "956ed21e"]);
}

#[test]
fn a_curator_s_database_of_format_4_keeps_its_rows_and_its_unreleased_holdouts() {
    check_curator_directory("format-4.tar.gz", ["10dc615a", "4e5a47d1"]);
}

#[test]
fn a_curator_s_database_of_format_5_keeps_its_rows_and_its_unreleased_holdouts() {
    // This release names a directory after each pending holdout's digest, and a file in it after its source.
    let workspace = extract_archive("format-5.tar.gz");
    let mut directories =
        zkpot_files::list_directory(&workspace.get_path("curator/history/names")).unwrap();
    directories
        .sort_by_key(|path| fs::read_dir(path).unwrap().next().unwrap().unwrap().file_name());
    let digests = [0, 1].map(|index| directories[index].file_name().unwrap().to_str().unwrap());
    check_curator_directory("format-5.tar.gz", digests);
}

/// These releases have also withdrawn file 104, and recorded that they sent no release of 102.
fn check_curator_directory(archive_name: &str, digest_prefixes: [&str; 2]) {
    let workspace = extract_archive(archive_name);
    assert_accepted_rows_are_known(&workspace);
    let mut withdrawn = fs::read_dir(workspace.get_path("incoming/withdrawn")).unwrap();
    let command = format_check_command(&withdrawn.next().unwrap().unwrap().path());
    assert_eq!(workspace.run_command(command).unwrap()["row_count"], 200);
    assert_withdrawal(&workspace, "rows-102.csv", digest_prefixes[0]);
    assert_withdrawal(&workspace, "rows-103.csv", digest_prefixes[1]);
}
