//! An agent's steps that wait for a proof or a read, against the client's mock validators.

#[allow(dead_code, reason = "the client's tests use the other behaviours")]
#[path = "../../zkpot-client/tests/client/mock.rs"]
mod mock;

use std::fs;
use std::sync::Mutex;
use std::time::Duration;

use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use zkpot_bank::{Agent, Bank, Event, OutcomeName, ProgressEvent, SendOptions};
use zkpot_client::{Session, TransactionKind, get_time_ms};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::testing::{TestConsortium, derive_key};
use zkpot_ledger::{Edit, Evaluation, Round, ScheduledBenchmark, Signer};
use zkpot_model::Benchmark;
use zkpot_train::{ClassWeight, ForestSize, ModelFile, SyntheticPopulation};

use self::mock::{MockCluster, sign_change};

const TIMEOUT: Duration = Duration::from_secs(60);

fn create_population() -> SyntheticPopulation {
    SyntheticPopulation::new(1, 4).unwrap()
}

/// Returns a cluster that serves its benchmark, and the directory of bank 0 with `model` and that benchmark.
async fn start_cluster(
    open_round: Round,
    model: &ModelFile,
    customize: impl FnOnce(&mut TestConsortium),
) -> (MockCluster, TempDir) {
    let benchmark = create_population().generate_benchmark(0, 200, Benchmark::PUBLIC_SALT).unwrap();
    let cluster = MockCluster::start_with(open_round, |consortium| {
        consortium.settings.schema_digest = benchmark.get_schema().get_digest().into();
        consortium.settings.schedule[0].digest = benchmark.get_digest().into();
        customize(consortium);
    })
    .await;
    let directory = tempfile::tempdir().unwrap();
    let (session, digest) = (cluster.open_session(&directory), cluster.genesis.schedule[0].digest);
    session
        .store_file(&session.get_state_path(format!("benchmarks/{digest}.zkb")), &benchmark)
        .unwrap();
    model.write_file(&directory.path().join("model.zkm"), IfExists::Fail).unwrap();
    cluster.lock_ledger().benchmark = Some(benchmark.into());
    (cluster, directory)
}

/// Suspends the proof of `slow` for `round`, replaces the model with `fast`, and waits for another proof.
async fn replace_model_during_proof(round: Round, slow: ModelFile, fast: ModelFile) {
    let (_cluster, directory) = start_cluster(1, &slow, |_| {}).await;
    let model_path = directory.path().join("model.zkm");
    let (_resume_sender, resume_receiver) = std::sync::mpsc::channel::<()>();
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let (first, replaced_path) = (Mutex::new(Some(resume_receiver)), model_path.clone());
    let bank =
        Bank::open(&directory.path().join("bank.toml")).unwrap().with_progress(move |event| {
            if matches!(event, ProgressEvent::Proving { round: actual, .. } if actual == round) {
                let Some(resume_receiver) = first.lock().unwrap().take() else {
                    return sender.send(()).unwrap_or_default();
                };
                fast.write_file(&replaced_path, IfExists::Replace).unwrap();
                resume_receiver.recv().unwrap_err();
            }
        });
    let run = Agent::new(bank, &model_path).unwrap().run_rounds(Round::MAX, |_| Ok::<_, ()>(()));
    tokio::select! {
        result = timeout(TIMEOUT, run) => panic!("the successor is not proved: {result:?}"),
        _ = receiver.recv() => {}
    }
}

#[tokio::test]
async fn a_replaced_models_proof_for_the_next_round_does_not_delay_its_successor() {
    let size = ForestSize { tree_count: 2, leaf_count: 4, depth: 2 };
    let [slow, fast] = [0, 1].map(|index| {
        create_population().train_bank_forest(index, size, ClassWeight::Ratio(1.0)).unwrap()
    });
    replace_model_during_proof(2, slow, fast).await;
}

#[tokio::test]
async fn a_replaced_models_proof_for_the_open_round_does_not_delay_a_smaller_successor() {
    let [slow, fast] =
        [&[32][..], &[]].map(|units| create_population().train_bank_model(0, units, 0).unwrap());
    replace_model_during_proof(1, slow, fast).await;
}

#[tokio::test]
async fn a_proof_that_started_ahead_is_sent_if_a_slow_model_replaces_it_in_the_open_round() {
    let size = ForestSize { tree_count: 2, leaf_count: 4, depth: 2 };
    let [first, slow] = [0, 1].map(|index| {
        create_population().train_bank_forest(index, size, ClassWeight::Ratio(1.0)).unwrap()
    });
    // Round 2 opens in 3 s.
    let (cluster, directory) = start_cluster(1, &first, |consortium| {
        consortium.settings.timing.round_duration_ms = 40_000;
        consortium.settings.timing.start_time_ms -= 37_000;
    })
    .await;
    let (model_path, opening_ms) =
        (directory.path().join("model.zkm"), cluster.genesis.timing.get_deadline_ms(1));
    let (_resume_sender, resume_receiver) = std::sync::mpsc::channel::<()>();
    let (resume_receiver, slow, replaced_path) =
        (Mutex::new(resume_receiver), Mutex::new(Some(slow)), model_path.clone());
    let bank =
        Bank::open(&directory.path().join("bank.toml")).unwrap().with_progress(move |event| {
            if !matches!(event, ProgressEvent::Proving { round: 2, .. }) {
                return;
            }
            let Some(slow) = slow.lock().unwrap().take() else {
                return resume_receiver.lock().unwrap().recv().unwrap_or_default();
            };
            std::thread::sleep(Duration::from_millis(opening_ms.saturating_sub(get_time_ms())));
            slow.write_file(&replaced_path, IfExists::Replace).unwrap();
            // The agent reads the file within a second.
            std::thread::sleep(Duration::from_secs(3));
        });
    let run = Agent::new(bank, &model_path).unwrap().run_rounds(Round::MAX, |event| match event {
        Event::Submission(report) if report.header.round == 2 => Err(report.outcome),
        _ => Ok(()),
    });
    assert_eq!(timeout(TIMEOUT, run).await, Ok(Err(OutcomeName::Saved)));
}

#[tokio::test]
async fn a_submission_does_not_wait_beyond_its_deadline_for_silent_validators() {
    let model = create_population().train_bank_model(0, &[], 0).unwrap();
    // No handshake gets an answer, and a connection's timeout exceeds the round.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (cluster, directory) = start_cluster(1, &model, |consortium| {
        let settings = &mut consortium.settings;
        settings.timing.round_duration_ms = 18_000;
        for (index, validator) in settings.validators.iter_mut().enumerate() {
            validator.api_url = format!("https://{}/{index}", listener.local_addr().unwrap());
        }
    })
    .await;
    let (bank, session) = (
        Bank::open(&directory.path().join("bank.toml")).unwrap(),
        cluster.open_session(&directory),
    );
    let agent = Agent::new(bank, &directory.path().join("model.zkm")).unwrap();
    let wait_for_submission = async {
        while session.get_send_log().list_rounds(TransactionKind::Submission).unwrap() != [1] {
            assert_eq!(session.get_next_round(), 1, "round 1 has no submission");
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        result = agent.run_rounds(Round::MAX, |_| Ok::<_, ()>(())) => panic!("it ended: {result:?}"),
        () = wait_for_submission => {}
    }
}

#[tokio::test]
async fn a_hosted_bank_with_a_new_key_submits_its_registered_model_without_a_read() {
    let model = create_population().train_bank_model(0, &[], 0).unwrap();
    // The bank registers in round 1, and the holdout starts in round 3.
    let (cluster, directory) = start_cluster(1, &model, |consortium| {
        let settings = &mut consortium.settings;
        // The mock validators take no batches.
        (settings.rules_version, settings.timing.round_duration_ms) = (3, 5_000);
        let curator = settings.validators[0].operator_key;
        let (evaluation, digest) =
            (Evaluation::Holdout { cutoff_round: 1, curator }, settings.schedule[0].digest);
        settings.schedule[0].digest = [7; 32].into();
        settings.schedule.push(ScheduledBenchmark { first_round: 3, digest, evaluation });
    })
    .await;
    let bank = Bank::open(&directory.path().join("bank.toml")).unwrap();
    let header = bank.register_model(&model, &SendOptions::default()).await.unwrap().header;
    let mut transactions = bank
        .get_session()
        .get_send_log()
        .list_transactions(TransactionKind::Registration, 1)
        .unwrap();
    assert_eq!(header.round, 1);
    let (key, operators) = (derive_key(1, "new", 0), cluster.get_consortium().validator_keys);
    let edit = Edit::RotateBankKey { name: "bank-0".into(), public_key: key.get_public_key() };
    transactions.push(sign_change(&cluster.genesis, &operators[0], &operators, 1, vec![edit]));
    cluster.lock_ledger().append_round(&transactions);
    (0..30).for_each(|_| cluster.lock_ledger().append_round(&[]));
    key.write_file(&directory.path().join("bank.key"), IfExists::Fail).unwrap();
    let hosted = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(directory.path(), hosted.path().join("north")).unwrap();
    fs::write(directory.path().join("processor.toml"), "genesis = 'genesis'").unwrap();

    let session = Session::open(&directory.path().join("processor.toml")).unwrap();
    let agent = Agent::for_processor(session, hosted.path()).unwrap();
    let run = agent.run_rounds(Round::MAX, |event| match event {
        Event::Submission(report) if report.outcome == OutcomeName::Saved => {
            Err(report.header.sender)
        }
        _ => Ok(()),
    });
    assert_eq!(timeout(TIMEOUT, run).await, Ok(Err(key.get_public_key())));
    let uris = &cluster.lock_ledger().read_uris;
    assert!(!uris.iter().any(|uri| uri.contains("/registrations/")), "{uris:?}");
}
