//! A bank's submissions and registrations against the client's mock validators.

#[allow(dead_code, reason = "the client's tests use the other behaviours")]
#[path = "../../zkpot-client/tests/client/mock.rs"]
mod mock;

use std::fs::File;
use std::path::PathBuf;
use std::pin::pin;
use std::time::{Duration, UNIX_EPOCH};

use tempfile::TempDir;
use zkpot_api::ErrorCode;
use zkpot_bank::{Bank, OutcomeName, ProgressEvent, SendOptions, SendReport};
use zkpot_client::{TransactionKind, get_time_ms};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{
    Body, Evaluation, Registration, Round, ScheduledBenchmark, Settings, Transaction,
};
use zkpot_model::Benchmark;
use zkpot_train::{ModelFile, SyntheticPopulation};

use self::mock::{Behaviour, MockCluster, ROUND_DURATION_MS};

struct Fixture {
    cluster: MockCluster,
    directory: TempDir,
    models: [ModelFile; 2],
}

impl Fixture {
    async fn new(open_round: Round) -> Self {
        Self::with_settings(open_round, |_| {}).await
    }

    async fn with_settings(open_round: Round, customize: fn(&mut Settings)) -> Self {
        let population = SyntheticPopulation::new(1, 4).unwrap();
        let benchmark = population.generate_benchmark(0, 200, Benchmark::PUBLIC_SALT).unwrap();
        let cluster = MockCluster::start_with(open_round, |consortium| {
            consortium.settings.schema_digest = benchmark.get_schema().get_digest().into();
            consortium.settings.schedule[0].digest = benchmark.get_digest().into();
            customize(&mut consortium.settings);
        })
        .await;
        cluster.lock_ledger().benchmark = Some(benchmark.into());
        let directory = tempfile::tempdir().unwrap();
        cluster.open_session(&directory);
        let models = [0, 1].map(|index| population.train_bank_model(index, &[], 0).unwrap());
        Self { cluster, directory, models }
    }

    fn open_bank(&self) -> Bank {
        Bank::open(&self.directory.path().join("bank.toml")).unwrap()
    }
}

/// Suspends the submission of `first` at its proof, until that of `second` is complete.
async fn overlap_submissions(
    first: (&Bank, &ModelFile),
    second: (&Bank, &ModelFile),
) -> [SendReport; 2] {
    let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    let (resume_sender, resume_receiver) = std::sync::mpsc::channel::<()>();
    let resume_receiver = std::sync::Mutex::new(resume_receiver);
    let bank = first.0.clone().with_progress(move |event| {
        sender.send(event).unwrap();
        resume_receiver.lock().unwrap().recv().unwrap_err();
    });
    let options = SendOptions::default();
    let mut suspended = pin!(bank.submit_model(first.1.get_private_model(), &options));
    tokio::select! {
        result = &mut suspended => panic!("expected a proof, got {result:?}"),
        _ = events.recv() => drop(resume_sender),
    }
    let submission = second.0.submit_model(second.1.get_private_model(), &options);
    let report = tokio::time::timeout(Duration::from_secs(30), submission).await.unwrap();
    let reports = [suspended.await.unwrap(), report.unwrap()];
    assert!(reports.iter().all(|report| report.outcome == OutcomeName::Saved), "{reports:?}");
    reports
}

#[tokio::test]
async fn a_delayed_submission_does_not_delay_that_of_another_model() {
    let fixture = Fixture::new(1).await;
    let (bank, [first, second]) = (fixture.open_bank(), &fixture.models);
    let [first, second] = overlap_submissions((&bank, first), (&bank, second)).await;
    assert_ne!(first.header, second.header);
}

#[tokio::test]
async fn overlapping_processes_make_one_submission_of_a_model() {
    let fixture = Fixture::new(1).await;
    let (banks, model) = ([fixture.open_bank(), fixture.open_bank()], &fixture.models[0]);
    let [first, second] = overlap_submissions((&banks[0], model), (&banks[1], model)).await;
    assert_eq!(first.header.compute_id(), second.header.compute_id());
}

#[tokio::test]
async fn a_registration_that_cannot_compete_does_not_raise_the_sequence_number() {
    let fixture = Fixture::new(1).await;
    let (bank, consortium) = (fixture.open_bank(), fixture.cluster.get_consortium());
    let (key, chain_id) = (&consortium.bank_keys[0], fixture.cluster.genesis.chain_id);
    let send_log = bank.get_session().get_send_log();
    for (round, is_unanswered) in [(2, false), (25, true)] {
        let sequence_number = get_time_ms() + (round - 1) * ROUND_DURATION_MS;
        let body = Body::Registration(Registration { sequence_number, commitment: [7; 32].into() });
        let transaction = Transaction::sign(key, chain_id, round, body, Default::default());
        send_log.store_transaction(&transaction).unwrap();
        if is_unanswered {
            let path = send_log.get_transaction_path(transaction.get_header());
            std::fs::write(path.with_extension("0.unanswered"), "").unwrap();
        }
    }
    let report = bank.register_model(&fixture.models[0], &SendOptions::default()).await.unwrap();
    assert!(report.header.body.get_registration().unwrap().sequence_number <= get_time_ms());
}

#[tokio::test]
async fn only_a_receipt_shows_that_a_submission_has_expired() {
    let fixture = Fixture::new(60).await;
    let (bank, options) = (fixture.open_bank(), SendOptions::default());
    let transaction =
        fixture.cluster.get_consortium().sign_submission(0, 1, 90, Default::default());
    let send_log = bank.get_session().get_send_log();
    send_log.store_transaction(&transaction).unwrap();
    let refusing = Behaviour::Refusing(ErrorCode::InvalidSignature);
    for (behaviour, is_kept) in [(refusing, true), (Behaviour::Honest, false)] {
        fixture.cluster.set_behaviours(&[behaviour; 7]);
        bank.register_model(&fixture.models[0], &options).await.unwrap();
        assert_eq!(send_log.get_transaction_path(transaction.get_header()).exists(), is_kept);
    }
}

#[tokio::test]
async fn one_refusal_in_an_exact_quorum_shows_the_limit_to_a_bank_that_has_exceeded_it() {
    let fixture = Fixture::new(1).await;
    let (bank, consortium) = (fixture.open_bank(), fixture.cluster.get_consortium());
    let mut behaviours = [Behaviour::Honest; 7];
    behaviours[..2].fill(Behaviour::Refusing(ErrorCode::NoQuorum));
    behaviours[2] = Behaviour::Refusing(ErrorCode::SubmissionLimit);
    fixture.cluster.set_behaviours(&behaviours);
    let sign_submission = |score| consortium.sign_submission(0, 1, score, Default::default());
    for score in 0..7 {
        bank.get_session().get_send_log().store_transaction(&sign_submission(score)).unwrap();
    }
    let options = SendOptions { retry_timeout: Some(Duration::from_secs(1)) };
    // The refusal of the eighth transaction may be false.
    for (score, expected) in [(7, ErrorCode::NoQuorum), (8, ErrorCode::SubmissionLimit)] {
        let report = options.send_transaction(bank.get_session(), &sign_submission(score)).await;
        assert_eq!(report.unwrap().get_error_code(), Some(expected));
    }
}

#[tokio::test]
async fn the_receipt_of_a_copy_with_another_seed_answers_a_repeated_call_in_an_outage() {
    let fixture = Fixture::new(1).await;
    let (bank, copy) = (fixture.open_bank(), &fixture.models[0]);
    bank.register_model(copy, &SendOptions::default()).await.unwrap();
    let expected = bank.submit_model(copy.get_private_model(), &SendOptions::default()).await;
    let mut model = copy.get_private_model().clone();
    model.blinding_seed = [7; 32];
    fixture.cluster.set_behaviours(&[Behaviour::Refusing(ErrorCode::NoQuorum); 7]);
    let options = SendOptions { retry_timeout: Some(Duration::ZERO) };
    let actual = bank.submit_model_or_copy(&model, &options).await.unwrap();
    assert_eq!((actual.outcome, actual.header), (OutcomeName::Saved, expected.unwrap().header));
}

#[tokio::test]
async fn silent_validators_delay_a_refusal_by_one_timeout_for_the_configuration() {
    let fixture = Fixture::new(1).await;
    let (bank, [first, second]) = (fixture.open_bank(), &fixture.models);
    bank.submit_model(first.get_private_model(), &SendOptions::default()).await.unwrap();
    fixture.cluster.set_behaviours(&[Behaviour::Paused; 7]);
    // The paused clock advances from one timeout to the next, whatever the machine's load.
    tokio::time::pause();
    let options = SendOptions { retry_timeout: Some(Duration::from_secs(2)) };
    for call_index in 0..3 {
        let start_time = tokio::time::Instant::now();
        let result = match call_index {
            0 => bank.submit_model(second.get_private_model(), &options).await,
            1 => bank.register_and_submit(second, &options).await,
            _ => bank.register_model(second, &options).await,
        };
        assert_ne!(result.unwrap().outcome, OutcomeName::Saved);
        assert!(start_time.elapsed() < Duration::from_secs(12), "{:?}", start_time.elapsed());
    }
}

#[tokio::test]
async fn a_saved_submission_needs_no_registration_in_an_outage() {
    let fixture = Fixture::with_settings(3, |settings| {
        let (digest, curator) = (settings.schedule[0].digest, settings.validators[0].operator_key);
        for (first_round, cutoff_round, digest) in [(3, 1, digest), (9, 7, [9; 32].into())] {
            let evaluation = Evaluation::Holdout { cutoff_round, curator };
            settings.schedule.push(ScheduledBenchmark { first_round, digest, evaluation });
        }
        settings.schedule[0].digest = [1; 32].into();
    })
    .await;
    (0..2).for_each(|_| fixture.cluster.lock_ledger().append_round(&[]));
    let (bank, model) = (fixture.open_bank(), &fixture.models[0]);
    let expected = bank.submit_model(model.get_private_model(), &SendOptions::default()).await;
    fixture.cluster.lock_ledger().last_state_round = 0;
    fixture.cluster.set_behaviours(&[Behaviour::Refusing(ErrorCode::NoQuorum); 7]);
    let options = SendOptions { retry_timeout: Some(Duration::ZERO) };
    let actual = bank.register_and_submit(model, &options).await.unwrap();
    assert_eq!((actual.outcome, actual.header), (OutcomeName::Saved, expected.unwrap().header));
}

#[tokio::test]
async fn processes_share_the_seed_of_a_model_that_neither_has_sent() {
    let fixture = Fixture::new(1).await;
    let schema = fixture.cluster.lock_ledger().benchmark.as_ref().unwrap().get_schema().clone();
    let [first, second] = [(); 2].map(|()| {
        let source = fixture.models[0].get_source_model().clone();
        fixture.open_bank().reuse_stored_model(&ModelFile::from_source(source, &schema).unwrap())
    });
    assert!(first.unwrap() == second.unwrap());
}

/// Sets the modification time of each copy in `directory` to the epoch, and returns their paths.
fn backdate_copies(directory: &TempDir) -> Vec<PathBuf> {
    let paths = zkpot_files::list_directory(&directory.path().join("state/models")).unwrap();
    paths.iter().for_each(|path| File::open(path).unwrap().set_modified(UNIX_EPOCH).unwrap());
    paths
}

#[tokio::test]
async fn pruning_removes_a_copy_that_was_never_sent() {
    let fixture = Fixture::new(5).await;
    let (bank, [unsent, sent]) = (fixture.open_bank(), &fixture.models);
    bank.reuse_stored_model(unsent).unwrap();
    let [path] = &backdate_copies(&fixture.directory)[..] else { panic!("expected one copy") };
    let report = bank.register_model(sent, &SendOptions::default()).await.unwrap();
    // Pruning has a timeout, which a loaded machine can exceed.
    for _ in 0..100 {
        bank.try_prune_state(&report).await;
    }
    assert!(!path.exists());
}

#[tokio::test]
async fn a_bank_ignores_the_transactions_of_another_one_in_its_state_directory() {
    let fixture = Fixture::new(1).await;
    let (bank, options) = (fixture.open_bank(), SendOptions::default());
    let key_path = fixture.directory.path().join("key");
    fixture.cluster.get_consortium().bank_keys[1].write_file(&key_path, IfExists::Replace).unwrap();
    let (banks, mut headers) = ([bank, fixture.open_bank()], Vec::new());
    for (bank, model) in banks.iter().zip(&fixture.models) {
        headers.push(bank.register_model(model, &options).await.unwrap().header);
    }
    for (bank, expected) in banks.iter().zip(headers) {
        let actual =
            bank.get_session().get_send_log().list_headers(TransactionKind::Registration, 1);
        assert_eq!(actual.unwrap(), [expected]);
    }
}

#[tokio::test]
async fn an_outage_does_not_end_the_wait_for_a_holdout() {
    let fixture = Fixture::with_settings(1, |settings| {
        settings.timing.round_duration_ms = 1_000;
        settings.timing.start_time_ms -= 3_000;
        let (digest, curator) = (settings.schedule[0].digest, settings.validators[0].operator_key);
        for (first_round, cutoff_round, digest) in [(3, 1, digest), (999, 997, [9; 32].into())] {
            let evaluation = Evaluation::Holdout { cutoff_round, curator };
            settings.schedule.push(ScheduledBenchmark { first_round, digest, evaluation });
        }
        settings.schedule[0].digest = [1; 32].into();
    })
    .await;
    (0..200).for_each(|_| fixture.cluster.lock_ledger().append_round(&[]));
    let (sender, mut waits) = tokio::sync::mpsc::unbounded_channel();
    let bank = fixture.open_bank().with_progress(move |event| {
        if let ProgressEvent::AwaitingHoldout { round } = event {
            sender.send(round).unwrap();
        }
    });
    let interrupt_service = async {
        waits.recv().await;
        fixture.cluster.set_behaviours(&[Behaviour::Failing; 7]);
        tokio::time::sleep(Duration::from_secs(4)).await;
        fixture.cluster.set_behaviours(&[]);
        let open_round = bank.get_reader().get_open_round();
        while waits.recv().await <= Some(open_round) {}
    };
    let options = SendOptions::default();
    tokio::select! {
        result = bank.register_and_submit(&fixture.models[0], &options) => panic!("{result:?}"),
        () = interrupt_service => {}
    }
}

/// Returns the bank of `fixture` on a new state directory.
fn open_other_directory(fixture: &Fixture) -> (TempDir, Bank) {
    let directory = tempfile::tempdir().unwrap();
    fixture.cluster.open_session(&directory);
    let bank = Bank::open(&directory.path().join("bank.toml")).unwrap();
    (directory, bank)
}

fn sign_registration(fixture: &Fixture, round: Round, body: Registration) -> Transaction {
    let (key, chain_id) =
        (&fixture.cluster.get_consortium().bank_keys[0], fixture.cluster.genesis.chain_id);
    Transaction::sign(key, chain_id, round, Body::Registration(body), Default::default())
}

/// Expected to fail in its second case: see `journal/bug-registration-order.md`.
#[tokio::test]
#[should_panic(expected = "the earlier registration outranks that of the other directory")]
async fn a_registration_follows_one_of_another_state_directory_whose_clock_was_ahead() {
    let fixture = Fixture::new(1).await;
    let (bank, (_directory, other_bank)) = (fixture.open_bank(), open_other_directory(&fixture));
    let sequence_number = get_time_ms() + 3_600_000;
    let earlier = Registration { sequence_number, commitment: [7; 32].into() };
    let earlier = sign_registration(&fixture, 1, earlier);
    let report = SendOptions::default().send_transaction(bank.get_session(), &earlier).await;
    assert_eq!(report.unwrap().outcome, OutcomeName::Saved);
    for (bank, name) in [(bank, "same"), (other_bank, "other")] {
        let report = bank.register_model(&fixture.models[0], &SendOptions::default()).await;
        let actual = report.unwrap().header.body.get_registration().unwrap().sequence_number;
        assert!(
            actual > sequence_number,
            "the earlier registration outranks that of the {name} directory"
        );
    }
}

/// Expected to fail in its second case: see `journal/bug-limit-reported-as-no-quorum.md`.
#[tokio::test]
#[should_panic(expected = "the other directory gets Some(NoQuorum)")]
async fn one_refusal_in_an_exact_quorum_shows_the_limit_in_another_state_directory() {
    let fixture = Fixture::new(1).await;
    let (bank, (_directory, other_bank)) = (fixture.open_bank(), open_other_directory(&fixture));
    let consortium = fixture.cluster.get_consortium();
    let mut behaviours = [Behaviour::Honest; 7];
    behaviours[..2].fill(Behaviour::Refusing(ErrorCode::NoQuorum));
    behaviours[2] = Behaviour::Refusing(ErrorCode::SubmissionLimit);
    fixture.cluster.set_behaviours(&behaviours);
    let sign_submission = |score| consortium.sign_submission(0, 1, score, Default::default());
    for score in 0..8 {
        bank.get_session().get_send_log().store_transaction(&sign_submission(score)).unwrap();
    }
    let options = SendOptions { retry_timeout: Some(Duration::from_secs(1)) };
    for (bank, name) in [(bank, "same"), (other_bank, "other")] {
        let report = options.send_transaction(bank.get_session(), &sign_submission(8)).await;
        let actual = report.unwrap().get_error_code();
        assert_eq!(
            actual,
            Some(ErrorCode::SubmissionLimit),
            "the {name} directory gets {actual:?}"
        );
    }
}

#[tokio::test]
async fn register_and_submit_registers_again_if_the_record_lacks_its_saved_registration() {
    let fixture = Fixture::with_settings(10, |settings| {
        let curator = settings.validators[0].operator_key;
        settings.schedule.extend([(5, 3, 7), (999, 997, 8)].map(
            |(first_round, cutoff_round, digest_byte)| ScheduledBenchmark {
                first_round,
                digest: [digest_byte; 32].into(),
                evaluation: Evaluation::Holdout { cutoff_round, curator },
            },
        ));
    })
    .await;
    // The validators give receipts, and their records stay empty.
    (0..9).for_each(|_| fixture.cluster.lock_ledger().append_round(&[]));
    let (model, options) = (&fixture.models[0], SendOptions::default());
    let bank = fixture.open_bank();
    let report = bank.register_model(model, &options).await.unwrap();
    let receipt_path = bank.get_session().get_send_log().get_receipt_path(&report.header);
    let commitment = report.header.body.get_registration().unwrap().commitment;
    for (has_receipt, name) in [(false, "no"), (true, "the lost")] {
        let (_directory, bank) = open_other_directory(&fixture);
        if has_receipt {
            let registration = Registration { sequence_number: 1, commitment };
            let lost = sign_registration(&fixture, 6, registration);
            let send_log = bank.get_session().get_send_log();
            send_log.store_transaction(&lost).unwrap();
            // A stored receipt is not verified again, so that of another round can represent it.
            std::fs::copy(&receipt_path, send_log.get_receipt_path(lost.get_header())).unwrap();
        }
        let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
        let bank = bank.with_progress(move |event| sender.send(event).unwrap());
        let event = tokio::select! {
            result = bank.register_and_submit(model, &options) => panic!("it ended: {result:?}"),
            event = events.recv() => event.unwrap(),
        };
        assert!(
            matches!(event, ProgressEvent::Registered { .. }),
            "with {name} receipt, the first step is {event:?}"
        );
    }
}
