//! What a quorum of current or retired validator keys can make a client or an audit accept.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use zkpot_api::AdmissionProof;
use zkpot_client::audit::{
    Audit, AuditError, AuditErrorKind, AuditSummary, Evidence, EvidenceError, Source,
    TrustedRecord, export_rounds,
};
use zkpot_client::treasury::{ReportKind, write_report};
use zkpot_client::{ReadError, SubmitOptions, SubmitOutcome, prove_submission};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::claims::Ack;
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    BenchmarkDigest, Body, Commitment, Committee, Configuration, ConfigurationHistory, Digest,
    Ed25519, Edit, Evaluation, Receipt, Registration, RewardRule, Round, ScheduledBenchmark,
    SecretKey, Signer, Transaction,
};
use zkpot_model::Benchmark;
use zkpot_proof::{Prover, compute_commitment};
use zkpot_train::SyntheticPopulation;

use crate::mock::Behaviour::{Failing, Forging, Honest, Stale};
use crate::mock::{MockCluster, sign_change};

const ROTATION_ROUND: Round = 600;
const FINAL_ROUND: Round = ROTATION_ROUND + 3;

pub fn sign_registration(
    configuration: &Configuration,
    key: &SecretKey,
    round: Round,
) -> Transaction {
    let registration = Registration { sequence_number: 1, commitment: Commitment([3; 32]) };
    let body = Body::Registration(registration);
    Transaction::sign(key, configuration.chain_id, round, body, Bytes::new())
}

/// Audits `rounds` from the validators and from an export, and returns the equal results.
async fn run_audit(
    cluster: &MockCluster,
    rounds: RangeInclusive<Round>,
    evidence: &Evidence,
) -> Result<AuditSummary, AuditError> {
    let (client, directory) = (cluster.create_client(), tempfile::tempdir().unwrap());
    let exported_rounds = *rounds.start()..=cluster.lock_ledger().records.len() as Round;
    let audit_source = |source| {
        let (genesis, evidence) = (Arc::clone(&cluster.genesis), evidence.clone());
        Audit { genesis, source, rounds: rounds.clone(), evidence }.check_ledger(|_, _, _| {})
    };
    let online = audit_source(Source::Network(client.clone())).await;
    if let Ok(export) = export_rounds(&client, directory.path(), exported_rounds, |_| {}).await {
        let offline = audit_source(Source::Export(export)).await;
        assert_eq!(format!("{offline:?}"), format!("{online:?}"));
    } else {
        assert!(online.is_err(), "the audit passes, but the export fails");
    }
    online
}

/// Returns a ledger without rewards, in which five of seven validator keys have been replaced.
/// Validator 0 uses the retired keys to serve records that pay bank 2 for submissions without proofs.
async fn start_with_retired_keys() -> MockCluster {
    let cluster = MockCluster::start(FINAL_ROUND + 1).await;
    let (retired, genesis) = (cluster.get_consortium(), &cluster.genesis);
    let new_keys: Vec<_> = (0..5).map(|index| derive_key(9, "new", index)).collect();
    let edits = genesis.validators.iter().zip(&new_keys).map(|(validator, key)| {
        let mut validator = validator.clone();
        validator.public_key = key.get_public_key();
        Edit::ReplaceValidator(validator)
    });
    let operators = &retired.validator_keys;
    let change = sign_change(genesis, &operators[0], operators, ROTATION_ROUND, edits.collect());
    let mut ledger = cluster.lock_ledger();
    (1..ROTATION_ROUND).for_each(|_| ledger.append_round(&[]));
    ledger.append_round(&[change]);
    ledger.append_round(&[]);
    ledger.rotated_keys = new_keys.iter().map(Signer::get_public_key).collect();
    ledger.consortium.validator_keys.extend(new_keys);
    (0..2).for_each(|_| ledger.append_round(&[]));
    for round in 1..ROTATION_ROUND {
        let submission = retired.sign_submission(2, round, 100, Bytes::new());
        let state = &ledger.states[round as usize - 1];
        let (record, _) = state.build_record([submission.get_header()]).unwrap();
        let committee = Committee::new(round, Arc::clone(genesis), &Ed25519);
        ledger.replaced_records.insert(round, retired.finalize_record(&committee, record));
    }
    drop(ledger);
    cluster
}

#[tokio::test]
async fn no_read_returns_a_record_that_retired_keys_signed_later() {
    let cluster = start_with_retired_keys().await;
    let (consortium, records) = (cluster.get_consortium(), cluster.lock_ledger().records.clone());
    let (client, kind) = (cluster.create_client(), ReportKind::Payouts);
    let totals = write_report(&client, kind, 1..=99, None, Vec::new(), |_| {}).await.unwrap();
    let expected_hash = records[98].record.header.compute_hash();
    assert_eq!((totals.total_reported, totals.record_hash), (0, Some(expected_hash)));
    assert_eq!(client.get_newest_record().unwrap().round, FINAL_ROUND);

    // Only validators 0, 1 and 5 answer, so a third of the reads start at the faulty one.
    cluster.set_behaviours(&[Honest, Honest, Failing, Failing, Failing, Honest, Failing]);
    for round in ROTATION_ROUND - 20..ROTATION_ROUND {
        let expected = &records[round as usize - 1].record;
        let forged = consortium.sign_submission(2, round, 100, Bytes::new());
        let forged_id = forged.get_header().compute_id();
        let create_client = || cluster.create_client();
        assert_eq!(create_client().fetch_record(round).await.unwrap().record, *expected);
        assert_eq!(create_client().fetch_header(round).await.unwrap().header, expected.header);
        assert_eq!(client.wait_for_round(round).await.unwrap().header, expected.header);
        assert_eq!(create_client().fetch_inclusion_proof(round, forged_id).await, Ok(None));
    }
}

#[tokio::test]
async fn a_receipt_by_retired_keys_does_not_save_a_transaction() {
    let cluster = start_with_retired_keys().await;
    let (client, consortium) = (cluster.create_client(), cluster.get_consortium());
    client.synchronize().await.unwrap();
    let retry_timeout = Some(std::time::Duration::ZERO);
    let options = SubmitOptions { retry_timeout, ..SubmitOptions::default() };
    // A mock gateway signs a receipt for any round.
    let transaction = consortium.sign_submission(2, 5, 100, Bytes::new());
    let report = client.submit(&consortium.bank_keys[2], &transaction, &options).await.unwrap();
    assert!(matches!(report.outcome, SubmitOutcome::Unknown { .. }), "{report:?}");
}

#[tokio::test]
async fn retired_keys_cannot_supply_the_latest_record_while_correct_validators_are_stale() {
    let cluster = start_with_retired_keys().await;
    let client = cluster.create_client();
    client.synchronize().await.unwrap();
    cluster.set_behaviours(&[Stale(9), Stale(8), Stale(8), Failing, Failing, Failing, Failing]);
    let result = client.fetch_record(9).await;
    assert!(matches!(result, Err(ReadError::Unconfirmed { .. })), "{result:?}");
}

#[tokio::test]
async fn an_export_that_retired_keys_can_sign_needs_a_trusted_record() {
    let (cluster, directory) = (start_with_retired_keys().await, tempfile::tempdir().unwrap());
    let export = export_rounds(&cluster.create_client(), directory.path(), 1..=9, |_| {}).await;
    let (client, source) = (cluster.create_client(), Source::Export(export.unwrap()));
    client.fetch_final_round().await.unwrap();
    for trusted_round in [8, 9] {
        let hash = cluster.lock_ledger().states[trusted_round].get_record_hash();
        let (genesis, mut evidence) = (Arc::clone(&cluster.genesis), Evidence::default());
        evidence.add_verified_history(&client, 9);
        evidence.add_record(TrustedRecord { round: None, hash });
        let audit = Audit { genesis, source: source.clone(), rounds: 1..=9, evidence };
        let error = audit.check_ledger(|_, _, _| {}).await.err();
        assert_eq!(error.map(|error| error.is_incomplete()), (trusted_round == 8).then_some(true));
    }
}

#[tokio::test]
async fn links_an_old_round_once_and_then_with_at_most_one_page() {
    let (cluster, directory) = (MockCluster::start(1_001).await, tempfile::tempdir().unwrap());
    (0..1_000).for_each(|_| cluster.lock_ledger().append_round(&[]));
    let count_headers = async |rounds: &[Round]| {
        let session = cluster.open_session(&directory);
        for &round in rounds {
            session.get_client().fetch_record(round).await.unwrap();
        }
        std::mem::take(&mut cluster.lock_ledger().listed_rounds).len()
    };
    assert_eq!(count_headers(&[1_000]).await, 0);
    assert_eq!(count_headers(&[1, 2, 500]).await, 999);
    assert_eq!(count_headers(&[1, 2, 200]).await, 255);
    assert_eq!(count_headers(&[900]).await, 0);
}

#[tokio::test]
async fn a_later_process_refuses_a_history_that_a_quorum_rewrote() {
    let (cluster, directory) = (MockCluster::start(6).await, tempfile::tempdir().unwrap());
    (0..3).for_each(|_| cluster.lock_ledger().append_round(&[]));
    cluster.open_session(&directory).get_client().fetch_record(2).await.unwrap();
    let submission = cluster.get_consortium().sign_submission(2, 1, 100, Bytes::new());
    cluster.lock_ledger().remove_rounds();
    cluster.lock_ledger().append_round(&[submission]);
    for final_round in 2..=5 {
        cluster.lock_ledger().append_round(&[]);
        let result = cluster.open_session(&directory).get_client().fetch_final_round().await;
        let expected = final_round.min(3);
        assert!(matches!(result, Err(ReadError::Fork { round, .. }) if round == expected));
    }
}

#[tokio::test]
async fn the_latest_round_of_two_validators_is_provisional_and_refused_if_contradicted() {
    let cluster = MockCluster::start(2).await;
    cluster.lock_ledger().append_round(&[]);
    cluster.set_behaviours(&[Failing; 5]);
    let read = cluster.create_client().fetch_final_round().await.unwrap();
    let expected = ReadError::Unconfirmed { answer_count: 2, validator_count: 7 };
    assert_eq!((read.value, read.require_confirmation()), (1, Err(expected)));
    cluster.set_behaviours(&[Forging; 5]);
    let result = cluster.create_client().fetch_record(1).await;
    assert!(matches!(result, Err(ReadError::Contradicted { .. })), "{result:?}");
}

#[tokio::test]
async fn stale_validators_cannot_call_a_verified_round_unfinished() {
    let cluster = MockCluster::start(3).await;
    (0..2).for_each(|_| cluster.lock_ledger().append_round(&[]));
    let client = cluster.create_client();
    client.fetch_record(1).await.unwrap();
    cluster.set_behaviours(&[Stale(1); 7]);
    assert_eq!(client.fetch_final_round().await.unwrap().value, 1);
    assert!(matches!(client.fetch_record(2).await, Err(ReadError::Failed { .. })));
}

#[tokio::test]
async fn clients_and_range_audits_refuse_a_change_that_lacks_one_approval() {
    for (approval_count, has_change_route) in [(4, false), (4, true), (5, false), (5, true)] {
        let cluster = MockCluster::start(4).await;
        let operators = &cluster.get_consortium().validator_keys[..approval_count];
        let rule = RewardRule { reward_pool: 1_000_000_000, ..RewardRule::default() };
        let edits = vec![Edit::SetRewardRule(rule)];
        let change = sign_change(&cluster.genesis, &operators[0], operators, 1, edits);
        let configuration = {
            let mut ledger = cluster.lock_ledger();
            ledger.has_batch_routes = has_change_route;
            ledger.append_round(&[change]);
            ledger.append_round(&[]);
            Arc::clone(ledger.states[2].get_configuration())
        };
        let (client, is_approved) = (cluster.create_client(), approval_count == 5);
        client.synchronize().await.unwrap();
        assert_eq!(
            client.get_chain().get_history().iterate_hashes().len(),
            usize::from(is_approved)
        );
        let result = run_audit(&cluster, 2..=2, &Evidence::default()).await;
        let failure = result.err().map(|error| (error.round, error.is_incomplete()));
        assert_eq!(failure, (!is_approved).then_some((1, false)));

        // Release 0.1 stored such a transition without checking its approvals.
        cluster.lock_ledger().append_round(&[]);
        let client = cluster.create_client();
        let mut history = ConfigurationHistory::default();
        history.push_configuration(configuration);
        client.restore_history(history).unwrap();
        assert_eq!(client.fetch_record(3).await.is_ok(), is_approved);
    }
}

#[tokio::test]
async fn a_range_audit_refuses_an_earlier_registration_that_the_bank_did_not_sign() {
    for is_forged in [false, true] {
        let cluster = MockCluster::start(3).await;
        let key = &cluster.get_consortium().bank_keys[0];
        let mut registration = sign_registration(&cluster.genesis, key, 1);
        registration.signed_header.signature.0[0] ^= u8::from(is_forged);
        cluster.lock_ledger().append_round(&[registration]);
        cluster.lock_ledger().append_round(&[]);
        let result = run_audit(&cluster, 2..=2, &Evidence::default()).await;
        assert_eq!(result.err().map(|error| error.round), is_forged.then_some(1));
    }
}

#[tokio::test]
async fn trusted_hashes_and_receipts_expose_a_rebuilt_history() {
    let cluster = MockCluster::start(4).await;
    let (genesis, consortium) = (&cluster.genesis, cluster.get_consortium());
    let [honest, late] =
        [0, 1].map(|bank| sign_registration(genesis, &consortium.bank_keys[bank], 1));
    let write_history = |registrations: &[Transaction]| {
        let mut ledger = cluster.lock_ledger();
        ledger.remove_rounds();
        ledger.append_round(registrations);
        (0..2).for_each(|_| ledger.append_round(&[]));
        ledger.states[3].get_record_hash()
    };
    let hash = write_history(std::slice::from_ref(&honest));
    let mut evidence = [(); 4].map(|()| Evidence::default());
    evidence[0].add_record(format!("3:{hash}").parse().unwrap());
    evidence[1].add_record(TrustedRecord { round: None, hash });
    let client = cluster.create_client();
    client.fetch_final_round().await.unwrap();
    evidence[2].add_verified_history(&client, 3);
    let header = honest.get_header().clone();
    let committee = Committee::new(1, Arc::clone(genesis), &Ed25519);
    let certificate =
        consortium.certify_claim(&committee, Ack { transaction_id: header.compute_id() });
    evidence[3].add_receipt(AdmissionProof::Receipt(Receipt { header, certificate }.into()));

    for (registrations, expected_rounds) in [
        (vec![honest.clone()], [None; 4]),
        (vec![honest, late.clone()], [Some(3), Some(3), Some(3), None]),
        (vec![late], [Some(3), Some(3), Some(3), Some(1)]),
    ] {
        write_history(&registrations);
        for rounds in [1..=1, 3..=3] {
            for (evidence, expected_round) in evidence.iter().zip(expected_rounds) {
                let error = run_audit(&cluster, rounds.clone(), evidence).await.err();
                assert_eq!(error.as_ref().map(|error| error.round), expected_round, "{error:?}");
                assert!(
                    error.is_none_or(|error| matches!(error.kind, AuditErrorKind::Evidence(_)))
                );
            }
        }
    }
}

#[tokio::test]
async fn an_export_that_ends_before_a_trusted_record_does_not_pass() {
    let (cluster, directory) = (MockCluster::start(3).await, tempfile::tempdir().unwrap());
    (0..2).for_each(|_| cluster.lock_ledger().append_round(&[]));
    let export = export_rounds(&cluster.create_client(), directory.path(), 1..=1, |_| {}).await;
    let (mut evidence, hash) =
        (Evidence::default(), cluster.lock_ledger().states[2].get_record_hash());
    evidence.add_record(TrustedRecord { round: Some(2), hash });
    let (genesis, source) = (Arc::clone(&cluster.genesis), Source::Export(export.unwrap()));
    let audit = Audit { genesis, source, rounds: 1..=1, evidence };
    let error = audit.check_ledger(|_, _, _| {}).await.unwrap_err();
    assert!(matches!(error.kind, AuditErrorKind::Evidence(EvidenceError::AfterExport)), "{error}");
}

#[tokio::test]
async fn an_audit_refuses_a_proof_on_a_benchmark_with_another_schema() {
    let population = SyntheticPopulation::new(1, 8).unwrap();
    let benchmark = population.generate_benchmark(1, 1000, Benchmark::PUBLIC_SALT).unwrap();
    let cluster = MockCluster::start_with(2, |consortium| {
        consortium.settings.schema_digest = Digest([7; 32]);
        consortium.settings.schedule[0].digest = BenchmarkDigest(benchmark.get_digest());
    })
    .await;
    let (benchmark, key) = (Arc::new(benchmark), &cluster.get_consortium().bank_keys[0]);
    let model = population.train_bank_model(0, &[4], 0).unwrap().into_private_model();
    let prover = Prover::new(Arc::clone(&benchmark));
    let submission = prove_submission(&prover, key, &cluster.genesis, 1, &model).unwrap();
    cluster.lock_ledger().benchmark = Some(benchmark);
    cluster.lock_ledger().append_round(&[submission]);
    let error = run_audit(&cluster, 1..=1, &Evidence::default()).await.unwrap_err();
    assert!(error.to_string().contains("feature schema"), "{error}");
}

#[tokio::test]
async fn a_configuration_history_of_format_1_opens_and_is_rewritten_once_it_is_approved() {
    #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
    struct Format1(Vec<zkpot_ledger::ConfigurationTransition>);
    impl FileFormat for Format1 {
        const NAME: &'static str = "configuration history";
        const MAGIC: [u8; 8] = *b"ZKPOTTRN";
        const MAX_LENGTH: u64 = 1 << 20;
    }
    let (cluster, directory) = (MockCluster::start(4).await, tempfile::tempdir().unwrap());
    let operators = &cluster.get_consortium().validator_keys;
    let edits = vec![Edit::SetMaxHiddenUnits(7)];
    let change = sign_change(&cluster.genesis, &operators[0], operators, 1, edits);
    cluster.lock_ledger().append_round(&[change]);
    let configuration = Arc::clone(cluster.lock_ledger().states[1].get_newest_configuration());
    let final_header = cluster.lock_ledger().records[0].to_final_header();
    let stored =
        Format1(vec![zkpot_ledger::ConfigurationTransition { final_header, configuration }]);
    let get_path = |name| directory.path().join(name);
    stored.write_file(&get_path("configurations.zkt"), IfExists::Fail).unwrap();
    cluster.genesis.write_file(&get_path("genesis"), IfExists::Fail).unwrap();
    std::fs::write(get_path("client.toml"), "genesis = 'genesis'\nstate_directory = '.'").unwrap();

    for unapproved_round in [Some(3), None] {
        let session = zkpot_client::Session::open(&get_path("client.toml")).unwrap();
        let chain = session.get_client().get_chain();
        assert_eq!(*chain.get_newest(), stored.0[0].configuration);
        assert_eq!(chain.get_history().find_unapproved_round(), unapproved_round);
        session.synchronize().await.unwrap();
    }
}

/// Validator 0 shows the approved rotation in a distant round, signed by the retired keys.
fn postpone_rotation(cluster: &MockCluster) {
    let mut ledger = cluster.lock_ledger();
    let (round, genesis) = (1_000_000, &cluster.genesis);
    let mut header = ledger.records[ROTATION_ROUND as usize - 1].record.entries[0].header.clone();
    let Body::Change(signed) = &header.body else { unreachable!() };
    let child = signed.change.apply_to(genesis, round + 2).unwrap();
    header.round = 1;
    let (mut record, _) = ledger.states[0].build_record([&header]).unwrap();
    record.header.round = round;
    record.header.scheduled_configuration_hash = Some(child.get_hash());
    let committee = Committee::new(round, Arc::clone(genesis), &Ed25519);
    let record = ledger.consortium.finalize_record(&committee, record);
    ledger.rotated_keys[0] = genesis.validators[0].public_key;
    ledger.replaced_change = zkpot_api::prove_applied_change(&record);
}

#[tokio::test]
async fn a_postponed_rotation_is_not_stored() {
    let (cluster, directory) = (start_with_retired_keys().await, tempfile::tempdir().unwrap());
    postpone_rotation(&cluster);
    cluster.lock_ledger().is_first_validator_fastest = true;
    let first = cluster.open_session(&directory).synchronize().await;
    // The faulty validator is gone, and the six others are correct.
    cluster.set_behaviours(&[Failing]);
    let session = cluster.open_session(&directory);
    let result = session.get_client().fetch_final_round().await.map(|read| read.value);
    assert_eq!(result, Ok(FINAL_ROUND), "first synchronization: {first:?}");
}

#[tokio::test]
async fn an_absent_record_does_not_confirm_a_receipt_by_keys_known_to_be_retired() {
    let cluster = start_with_retired_keys().await;
    let (client, consortium) = (cluster.create_client(), cluster.get_consortium());
    client.synchronize().await.unwrap();
    cluster.lock_ledger().is_first_validator_fastest = true;
    cluster.set_behaviours(&[Stale(0), Failing, Failing, Failing, Failing, Failing, Failing]);
    let transaction = consortium.sign_submission(2, 5, 100, Bytes::new());
    let options = SubmitOptions::default();
    let report = client.submit(&consortium.bank_keys[2], &transaction, &options).await.unwrap();
    assert!(!matches!(report.outcome, SubmitOutcome::Saved(_)));
}

/// A quorum rebuilds rounds 1 to 3 after the release, and keeps the honest bank's transactions.
#[tokio::test]
async fn an_audit_without_evidence_finds_a_registration_inserted_after_the_release() {
    let population = SyntheticPopulation::new(1, 8).unwrap();
    let holdout = Arc::new(population.generate_benchmark(1, 1000, [9; 32]).unwrap());
    let cluster = MockCluster::start_with(4, |consortium| {
        let curator = derive_key(1, "curator", 0).get_public_key();
        consortium.settings.schema_digest = Digest(holdout.get_schema().get_digest());
        consortium.settings.schedule = vec![ScheduledBenchmark {
            first_round: 3,
            digest: BenchmarkDigest(holdout.get_digest()),
            evaluation: Evaluation::Holdout { cutoff_round: 1, curator },
        }];
    })
    .await;
    let (genesis, keys) = (&cluster.genesis, cluster.get_consortium().bank_keys);
    let prover = Prover::new(Arc::clone(&holdout));
    cluster.lock_ledger().benchmark = Some(holdout);
    let (mut registrations, mut submissions) = (Vec::new(), Vec::new());
    for (bank, expected_round) in [(0, None), (1, Some(3))] {
        let model = population.train_bank_model(bank, &[4], 0).unwrap().into_private_model();
        let (key, commitment) = (&keys[bank as usize], compute_commitment(&model, bank).into());
        let body = Body::Registration(Registration { sequence_number: 1, commitment });
        registrations.push(Transaction::sign(key, genesis.chain_id, 1, body, Bytes::new()));
        let submission = prove_submission(&prover, key, genesis, 3, &model).unwrap();
        {
            let mut ledger = cluster.lock_ledger();
            ledger.remove_rounds();
            ledger.append_round(&registrations);
            submissions
                .push(submission.bind_to_cutoff(key, Some(ledger.states[1].get_record_hash())));
            ledger.append_round(&[]);
            ledger.append_round(&submissions);
        }
        let result = run_audit(&cluster, 1..=3, &Evidence::default()).await;
        assert_eq!(result.err().map(|error| error.round), expected_round);
    }
}

/// Only release 0.1 exported no transaction of the rounds before the range, and it cannot read a
/// record of newer rules.
#[tokio::test]
async fn an_export_of_newer_rules_without_an_earlier_registration_is_incomplete() {
    let (cluster, directory) = (MockCluster::start(3).await, tempfile::tempdir().unwrap());
    let registration =
        sign_registration(&cluster.genesis, &cluster.get_consortium().bank_keys[0], 1);
    cluster.lock_ledger().append_round(&[registration]);
    cluster.lock_ledger().append_round(&[]);
    let export = export_rounds(&cluster.create_client(), directory.path(), 2..=2, |_| {}).await;
    let final_record = cluster.lock_ledger().records[0].clone();
    let mut file = borsh::to_vec(&(*b"ZKPOTRND", 1u32, final_record, None::<()>)).unwrap();
    file.extend(<sha2::Sha256 as sha2::Digest>::digest(&file));
    std::fs::write(directory.path().join("round-1.zkr"), file).unwrap();
    let (genesis, source) = (Arc::clone(&cluster.genesis), Source::Export(export.unwrap()));
    let audit = Audit { genesis, source, rounds: 2..=2, evidence: Evidence::default() };
    let error = audit.check_ledger(|_, _, _| {}).await.unwrap_err();
    assert!(
        error.is_incomplete() && error.to_string().contains("export the range again"),
        "{error}"
    );
}
