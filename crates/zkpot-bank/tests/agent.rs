//! The agent against the client's mock validators.

#[allow(dead_code, reason = "the client's tests use the other behaviours")]
#[path = "../../zkpot-client/tests/client/mock.rs"]
mod mock;

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use zkpot_bank::{Agent, Bank, Event, OutcomeName, ProgressEvent, SendOptions};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    Body, ChainId, Edit, Evaluation, ModelLimit, PublicKey, Registration, Round,
    ScheduledBenchmark, ScheduledSchema, Signer, Transaction,
};
use zkpot_model::Benchmark;
use zkpot_train::{ClassWeight, ForestSize, SyntheticPopulation};

use self::mock::{MockCluster, sign_change};

#[tokio::test]
async fn learns_a_change_that_becomes_final_during_its_first_round() {
    let population = SyntheticPopulation::new(1, 4).unwrap();
    let benchmark = population.generate_benchmark(0, 200, Benchmark::PUBLIC_SALT).unwrap();
    let edits = vec![Edit::SetMaxHiddenUnits(8)];
    let cluster = MockCluster::start_with(3, |consortium| {
        let settings = &mut consortium.settings;
        settings.schema_digest = benchmark.get_schema().get_digest().into();
        settings.schedule[0].digest = benchmark.get_digest().into();
        settings.model_limit = ModelLimit::MaxHiddenUnits(1);
    })
    .await;
    cluster.lock_ledger().benchmark = Some(benchmark.into());
    let (directory, operators) =
        (tempfile::tempdir().unwrap(), cluster.get_consortium().validator_keys);
    let mut change = Some(sign_change(&cluster.genesis, &operators[0], &operators, 1, edits));
    cluster.open_session(&directory);
    let model_path = directory.path().join("model");
    population
        .train_bank_model(0, &[8], 0)
        .unwrap()
        .write_file(&model_path, IfExists::Fail)
        .unwrap();

    let agent = Agent::new(Bank::open(&directory.path().join("bank.toml")).unwrap(), &model_path);
    let run = agent.unwrap().run_rounds(Round::MAX, |event| {
        // The first event is the refusal of the model, which follows the round's synchronization.
        if let Some(change) = change.take() {
            cluster.lock_ledger().append_round(&[change]);
        }
        if let Event::Submission(report) = event { Err(report.outcome) } else { Ok(()) }
    });
    let result = tokio::time::timeout(Duration::from_secs(60), run).await;
    assert_eq!(result, Ok(Err(OutcomeName::Saved)));
}

#[tokio::test]
async fn registers_a_stored_model_of_the_current_schema_beside_one_of_the_next() {
    let [current, next] = [4, 5].map(|feature_count| {
        SyntheticPopulation::new(1, feature_count).unwrap().train_bank_model(0, &[], 0).unwrap()
    });
    let cluster = MockCluster::start_with(1, |consortium| {
        let (settings, curator) =
            (&mut consortium.settings, derive_key(1, "curator", 0).get_public_key());
        settings.schema_digest = current.get_private_model().schema_digest.into();
        let schema_digest = next.get_private_model().schema_digest.into();
        settings.schema_changes.push(ScheduledSchema { first_round: 100, schema_digest });
        let evaluation = Evaluation::Holdout { cutoff_round: 3, curator };
        settings.schedule.push(ScheduledBenchmark {
            first_round: 5,
            digest: [7; 32].into(),
            evaluation,
        });
    })
    .await;
    let directory = tempfile::tempdir().unwrap();
    // A restored chain has none of its predecessor's registrations, but the same copies.
    let session = cluster.open_session(&directory);
    session.store_file(&session.get_state_path("models/commitment.zkm"), &current).unwrap();
    let model_path = directory.path().join("model");
    next.write_file(&model_path, IfExists::Fail).unwrap();

    let agent = Agent::new(Bank::open(&directory.path().join("bank.toml")).unwrap(), &model_path);
    let mut bodies = Vec::new();
    let run = agent.unwrap().run_rounds(Round::MAX, |event| {
        if let Event::Registration(report) = event {
            bodies.push(report.header.body);
        }
        if matches!(bodies.last(), Some(Body::AdvanceRegistration(_))) { Err(()) } else { Ok(()) }
    });
    tokio::time::timeout(Duration::from_secs(60), run).await.unwrap().unwrap_err();
    assert!(matches!(bodies[..], [Body::Registration(_), _]), "{bodies:?}");
}

#[tokio::test]
async fn keeps_a_copy_of_the_model_that_a_new_one_replaces() {
    let population = SyntheticPopulation::new(1, 4).unwrap();
    let [old, new] = [0, 1].map(|index| population.train_bank_model(index, &[], 0).unwrap());
    let digest = old.get_private_model().schema_digest.into();
    let cluster = MockCluster::start_with(1, |c| c.settings.schema_digest = digest).await;
    // Earlier releases wrote the name without a bank id.
    for suffix in ["-bank-0", ""] {
        let directory = tempfile::tempdir().unwrap();
        let (session, model_path) =
            (cluster.open_session(&directory), directory.path().join("model"));
        let model_directory = session.get_state_path("models");
        session
            .store_file(&model_directory.join(format!("schema-{digest}{suffix}.zkm")), &old)
            .unwrap();
        new.write_file(&model_path, IfExists::Fail).unwrap();

        let agent =
            Agent::new(Bank::open(&directory.path().join("bank.toml")).unwrap(), &model_path);
        // The first event is the failed download, which follows the selection of the model.
        agent.unwrap().run_rounds(Round::MAX, |_| Err(())).await.unwrap_err();
        let paths = zkpot_files::list_directory(&model_directory).unwrap();
        for expected in [old.encode_file(), new.encode_file()] {
            assert!(paths.iter().any(|path| std::fs::read(path).unwrap() == expected), "{paths:?}");
        }
    }
}

#[tokio::test]
async fn registers_again_if_the_record_lacks_its_saved_registration() {
    let model = SyntheticPopulation::new(1, 4).unwrap().train_bank_model(0, &[], 0).unwrap();
    let cluster = MockCluster::start_with(1, |consortium| {
        let settings = &mut consortium.settings;
        settings.timing.round_duration_ms = 2_000;
        settings.schema_digest = model.get_private_model().schema_digest.into();
        let curator = settings.validators[0].operator_key;
        let evaluation = Evaluation::Holdout { cutoff_round: 997, curator };
        settings.schedule.push(ScheduledBenchmark {
            first_round: 999,
            digest: [7; 32].into(),
            evaluation,
        });
    })
    .await;
    // The validators give receipts, and their records stay empty.
    (0..100).for_each(|_| cluster.lock_ledger().append_round(&[]));
    let directory = tempfile::tempdir().unwrap();
    cluster.open_session(&directory);
    let model_path = directory.path().join("model");
    model.write_file(&model_path, IfExists::Fail).unwrap();

    let agent = Agent::new(Bank::open(&directory.path().join("bank.toml")).unwrap(), &model_path);
    let (mut saved_count, mut has_cause) = (0, false);
    let run = agent.unwrap().run_rounds(Round::MAX, |event| {
        has_cause |= event.to_string().contains("does not count this bank's saved registration");
        saved_count +=
            u32::from(matches!(event, Event::Registration(r) if r.outcome == OutcomeName::Saved));
        if saved_count == 2 { Err(has_cause) } else { Ok(()) }
    });
    assert_eq!(tokio::time::timeout(Duration::from_secs(60), run).await, Ok(Err(true)));
}

/// Returns the number of results that an agent with a new key reports, if the state directory has a
/// submission of `bank-0` for round 2, and lacks the change with the edit of `create_edit`.
async fn count_results(create_edit: fn(PublicKey) -> Edit) -> usize {
    let (cluster, key) = (MockCluster::start(4).await, derive_key(1, "new", 0));
    let (directory, consortium) = (tempfile::tempdir().unwrap(), cluster.get_consortium());
    let (operators, edits) = (&consortium.validator_keys, vec![create_edit(key.get_public_key())]);
    let change = sign_change(&cluster.genesis, &operators[0], operators, 1, edits);
    let submission = consortium.sign_submission(0, 2, 90, Default::default());
    cluster.open_session(&directory).get_send_log().store_transaction(&submission).unwrap();
    for transactions in [vec![change], vec![submission], vec![]] {
        cluster.lock_ledger().append_round(&transactions);
    }
    key.write_file(&directory.path().join("key"), IfExists::Replace).unwrap();
    let model = SyntheticPopulation::new(1, 4).unwrap().train_bank_model(0, &[], 0).unwrap();
    let model_path = directory.path().join("model");
    model.write_file(&model_path, IfExists::Fail).unwrap();

    let agent = Agent::new(Bank::open(&directory.path().join("bank.toml")).unwrap(), &model_path);
    let mut result_count = 0;
    let run = agent.unwrap().run_rounds(2, |event| {
        result_count += usize::from(matches!(event, Event::Result(_)));
        Ok::<_, ()>(())
    });
    tokio::time::timeout(Duration::from_secs(60), run).await.unwrap().unwrap();
    result_count
}

#[tokio::test]
async fn a_new_key_reports_the_results_of_its_own_bank_only() {
    let add_bank = |public_key| Edit::AddBank { name: "new".into(), public_key, delegate: None };
    assert_eq!(count_results(add_bank).await, 0);
    let rotate_key = |public_key| Edit::RotateBankKey { name: "bank-0".into(), public_key };
    assert_eq!(count_results(rotate_key).await, 1);
    assert_eq!(count_results(|_| Edit::SetMaxHiddenUnits(8)).await, 0);
}

#[tokio::test]
async fn reports_a_missed_round_after_its_bank_is_removed_and_added_again() {
    let model = SyntheticPopulation::new(1, 4).unwrap().train_bank_model(0, &[], 0).unwrap();
    let cluster = MockCluster::start_with(1, |consortium| {
        let settings = &mut consortium.settings;
        settings.timing.round_duration_ms = 1_000;
        settings.timing.start_time_ms -= 6_000;
        settings.schema_digest = model.get_private_model().schema_digest.into();
    })
    .await;
    let public_key = cluster.get_consortium().bank_keys[0].get_public_key();
    append_change(&cluster, Edit::RemoveBank { name: "bank-0".into() });
    append_change(&cluster, Edit::AddBank { name: "again".into(), public_key, delegate: None });
    (0..100).for_each(|_| cluster.lock_ledger().append_round(&[]));
    let directory = tempfile::tempdir().unwrap();
    cluster.open_session(&directory);
    let model_path = directory.path().join("model");
    model.write_file(&model_path, IfExists::Fail).unwrap();

    // The validators lack the benchmark, so the agent submits in no round.
    let agent = Agent::new(Bank::open(&directory.path().join("bank.toml")).unwrap(), &model_path);
    let run = agent.unwrap().run_rounds(Round::MAX, |event| match event {
        Event::MissedRound { .. } => Err(()),
        _ => Ok(()),
    });
    assert_eq!(tokio::time::timeout(Duration::from_secs(60), run).await, Ok(Err(())));
}

/// Appends a round with a change of `edit`, and an empty one, after which it is active.
fn append_change(cluster: &MockCluster, edit: Edit) {
    let operators = cluster.get_consortium().validator_keys;
    let mut ledger = cluster.lock_ledger();
    let configuration = ledger.states.last().unwrap().get_newest_configuration();
    let round = ledger.records.len() as Round + 1;
    let change = sign_change(configuration, &operators[0], &operators, round, vec![edit]);
    ledger.append_round(&[change]);
    ledger.append_round(&[]);
}

#[tokio::test]
async fn an_unknown_key_continues_from_the_newest_progress_of_each_bank() {
    #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
    struct StoredProgress(BTreeMap<(ChainId, PublicKey), Round>);
    impl FileFormat for StoredProgress {
        const NAME: &'static str = "agents' progress";
        const MAGIC: [u8; 8] = *b"ZKPOTAGS";
        const MAX_LENGTH: u64 = 1 << 22;
    }
    // The releases that wrote one file for all banks support only rules versions 1 to 3.
    let cluster = MockCluster::start_with(12, |c| c.settings.rules_version = 3).await;
    let directory = tempfile::tempdir().unwrap();
    let (consortium, session) = (cluster.get_consortium(), cluster.open_session(&directory));
    let [second, third] = [0, 1].map(|index| derive_key(1, "rotated", index));
    let rotate_key = |public_key| {
        append_change(&cluster, Edit::RotateBankKey { name: "bank-0".into(), public_key });
    };
    for round in 1..=7 {
        let submission = consortium.sign_submission(0, round, 90, Default::default());
        session.get_send_log().store_transaction(&submission).unwrap();
        cluster.lock_ledger().append_round(&[submission]);
    }
    rotate_key(second.get_public_key());
    session.synchronize().await.unwrap();
    let [first, other] = [0, 1].map(|index| &consortium.bank_keys[index]);
    let progress = [(first, 1), (&second, 5), (other, 7)]
        .map(|(key, round)| ((cluster.genesis.chain_id, key.get_public_key()), round));
    let path = session.get_state_path("agents.zkp");
    session.store_file(&path, &StoredProgress(progress.into())).unwrap();
    drop(session);
    rotate_key(third.get_public_key());
    third.write_file(&directory.path().join("key"), IfExists::Replace).unwrap();
    let model = SyntheticPopulation::new(1, 4).unwrap().train_bank_model(0, &[], 0).unwrap();
    let model_path = directory.path().join("model");
    model.write_file(&model_path, IfExists::Fail).unwrap();

    let agent = Agent::new(Bank::open(&directory.path().join("bank.toml")).unwrap(), &model_path);
    let mut result_count = 0;
    let run = agent.unwrap().run_rounds(7, |event| {
        result_count += usize::from(matches!(event, Event::Result(_)));
        Ok::<_, ()>(())
    });
    tokio::time::timeout(Duration::from_secs(60), run).await.unwrap().unwrap();
    assert_eq!(result_count, (5..=7).count());
}

#[tokio::test]
async fn does_not_adopt_the_legacy_schema_model_of_another_bank() {
    let population = SyntheticPopulation::new(1, 4).unwrap();
    let [other, own] = [0, 1].map(|index| population.train_bank_model(index, &[], 0).unwrap());
    let digest = own.get_private_model().schema_digest.into();
    let cluster = MockCluster::start_with(1, |c| c.settings.schema_digest = digest).await;
    let directory = tempfile::tempdir().unwrap();
    let (session, model_path) = (cluster.open_session(&directory), directory.path().join("model"));
    let submission = cluster.get_consortium().sign_submission(1, 1, 90, Default::default());
    session
        .store_file(&session.get_state_path("submissions/1/id.transaction"), &submission)
        .unwrap();
    let model_directory = session.get_state_path("models");
    let legacy_path = model_directory.join(format!("schema-{digest}.zkm"));
    session.store_file(&legacy_path, &other).unwrap();
    own.write_file(&model_path, IfExists::Fail).unwrap();

    let agent = Agent::new(Bank::open(&directory.path().join("bank.toml")).unwrap(), &model_path);
    // The first event is the failed download, which follows the selection of the model.
    agent.unwrap().run_rounds(Round::MAX, |_| Err(())).await.unwrap_err();
    let mut paths = zkpot_files::list_directory(&model_directory).unwrap();
    paths.extend(zkpot_files::list_directory(&session.get_state_path("banks/0/models")).unwrap());
    paths.retain(|path| std::fs::read(path).is_ok_and(|bytes| bytes == other.encode_file()));
    assert_eq!(paths, [legacy_path]);
}

#[tokio::test]
async fn a_stored_submission_does_not_wait_for_the_proof_of_the_next_round() {
    let population = SyntheticPopulation::new(1, 4).unwrap();
    let benchmark = population.generate_benchmark(0, 200, Benchmark::PUBLIC_SALT).unwrap();
    let cluster = MockCluster::start_with(1, |consortium| {
        let settings = &mut consortium.settings;
        settings.schema_digest = benchmark.get_schema().get_digest().into();
        settings.schedule[0].digest = benchmark.get_digest().into();
    })
    .await;
    cluster.lock_ledger().benchmark = Some(benchmark.into());
    let directory = tempfile::tempdir().unwrap();
    cluster.open_session(&directory);
    let bank = Bank::open(&directory.path().join("bank.toml")).unwrap();
    let network = population.train_bank_model(0, &[], 0).unwrap();
    let stored =
        bank.submit_model(network.get_private_model(), &SendOptions::default()).await.unwrap();
    let (size, model_path) =
        (ForestSize { tree_count: 2, leaf_count: 4, depth: 2 }, directory.path().join("model"));
    let forest = population.train_bank_forest(0, size, ClassWeight::Ratio(1.0)).unwrap();
    forest.write_file(&model_path, IfExists::Fail).unwrap();

    let (_resume_sender, resume_receiver) = std::sync::mpsc::channel::<()>();
    let (resume_receiver, replaced_path) = (Mutex::new(resume_receiver), model_path.clone());
    let bank = bank.with_progress(move |event| {
        // The proof for round 2 stays suspended until the test ends.
        if matches!(event, ProgressEvent::Proving { round: 2, .. }) {
            network.write_file(&replaced_path, IfExists::Replace).unwrap();
            resume_receiver.lock().unwrap().recv().unwrap_err();
        }
    });
    let run = Agent::new(bank, &model_path).unwrap().run_rounds(Round::MAX, |event| match event {
        Event::Submission(report) if report.header == stored.header => Err(()),
        _ => Ok(()),
    });
    assert_eq!(tokio::time::timeout(Duration::from_secs(60), run).await, Ok(Err(())));
}

/// Returns whether an agent reports round 4 as missed, which is final before its first read and is the
/// only round of a holdout with the cut-off round 2. The ledger has a registration of its bank in
/// `registration_round`, but the state directory has none.
async fn is_last_holdout_round_missed(registration_round: Round) -> bool {
    let model = SyntheticPopulation::new(1, 4).unwrap().train_bank_model(0, &[], 0).unwrap();
    let cluster = MockCluster::start_with(1, |consortium| {
        let settings = &mut consortium.settings;
        settings.timing.round_duration_ms = 5_000;
        settings.timing.start_time_ms -= 3 * 5_000;
        settings.schema_digest = model.get_private_model().schema_digest.into();
        let curator = settings.validators[0].operator_key;
        let evaluation = Evaluation::Holdout { cutoff_round: 2, curator };
        settings.schedule.push(ScheduledBenchmark {
            first_round: 4,
            digest: [7; 32].into(),
            evaluation,
        });
        settings.schedule.push(ScheduledBenchmark { first_round: 5, ..settings.schedule[0] });
    })
    .await;
    let (key, chain_id) = (&cluster.get_consortium().bank_keys[0], cluster.genesis.chain_id);
    for round in 1..=4 {
        let body =
            Body::Registration(Registration { sequence_number: 0, commitment: [1; 32].into() });
        let registration = Transaction::sign(key, chain_id, round, body, Default::default());
        cluster
            .lock_ledger()
            .append_round(Some(registration).filter(|_| round == registration_round).as_slice());
    }
    // These validators tell no registration, and serve no state and no benchmark.
    cluster.lock_ledger().last_state_round = 0;
    let directory = tempfile::tempdir().unwrap();
    cluster.open_session(&directory);
    let model_path = directory.path().join("model");
    model.write_file(&model_path, IfExists::Fail).unwrap();

    let agent = Agent::new(Bank::open(&directory.path().join("bank.toml")).unwrap(), &model_path);
    let mut is_missed = false;
    let run = agent.unwrap().run_rounds(4, |event| {
        is_missed |= matches!(event, Event::MissedRound { round: 4 });
        Ok::<_, ()>(())
    });
    tokio::time::timeout(Duration::from_secs(60), run).await.unwrap().unwrap();
    is_missed
}

#[tokio::test]
async fn the_last_round_of_a_holdout_is_missed_only_with_a_registration_by_its_cutoff() {
    let actual = tokio::join!(is_last_holdout_round_missed(2), is_last_holdout_round_missed(3));
    assert_eq!(actual, (true, false));
}
