//! What a quorum of current or retired validator keys can make an audit accept.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use zkpot_api::AdmissionProof;
use zkpot_audit::treasury::{ReportKind, write_report};
use zkpot_audit::{
    Audit, AuditError, AuditErrorKind, AuditSummary, Evidence, EvidenceError, Source, StartPoint,
    TrustedRecord, export_rounds,
};
use zkpot_client::prove_submission;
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

use crate::mock::{MockCluster, sign_change};
use crate::retired_keys::start_with_retired_keys;

pub fn sign_registration(
    configuration: &Configuration,
    key: &SecretKey,
    round: Round,
) -> Transaction {
    let registration = Registration { sequence_number: 1, commitment: Commitment([3; 32]) };
    let body = Body::Registration(registration);
    Transaction::sign(key, configuration.chain_id, round, body, Bytes::new())
}

/// Audits `rounds` from the genesis, both from the validators and from an export, and returns the equal results.
async fn run_audit(
    cluster: &MockCluster,
    rounds: RangeInclusive<Round>,
    evidence: &Evidence,
) -> Result<AuditSummary, AuditError> {
    let (reader, directory) = (cluster.create_reader(), tempfile::tempdir().unwrap());
    let exported_rounds = *rounds.start()..=cluster.lock_ledger().records.len() as Round;
    let start_point = StartPoint::Genesis;
    let audit_source = |source| {
        let (genesis, evidence) = (Arc::clone(&cluster.genesis), evidence.clone());
        Audit { evidence, start_point, ..Audit::new(genesis, source, rounds.clone()) }
            .check_ledger(|_, _, _| {})
    };
    let online = audit_source(Source::Network(reader.clone())).await;
    if let Ok(export) =
        export_rounds(&reader, directory.path(), exported_rounds, start_point, |_| {}).await
    {
        let offline = audit_source(Source::Export(export)).await;
        assert_eq!(format!("{offline:?}"), format!("{online:?}"));
    } else {
        assert!(online.is_err(), "the audit passes, but the export fails");
    }
    online
}

#[tokio::test]
async fn an_export_that_retired_keys_can_sign_needs_a_trusted_record() {
    let (cluster, directory) = (start_with_retired_keys().await, tempfile::tempdir().unwrap());
    let export = export_rounds(
        &cluster.create_reader(),
        directory.path(),
        1..=9,
        StartPoint::Genesis,
        |_| {},
    )
    .await;
    let (reader, source) = (cluster.create_reader(), Source::Export(export.unwrap()));
    reader.fetch_final_round().await.unwrap();
    for trusted_round in [8, 9] {
        let hash = cluster.lock_ledger().states[trusted_round].get_record_hash();
        let (genesis, mut evidence) = (Arc::clone(&cluster.genesis), Evidence::default());
        evidence.add_verified_history(&reader, 9);
        evidence.add_record(TrustedRecord { round: None, hash });
        let audit = Audit { evidence, ..Audit::new(genesis, source.clone(), 1..=9) };
        let error = audit.check_ledger(|_, _, _| {}).await.err();
        assert_eq!(error.map(|error| error.is_incomplete()), (trusted_round == 8).then_some(true));
    }
}

#[tokio::test]
async fn clients_and_range_audits_refuse_a_change_that_lacks_one_approval() {
    for approval_count in [4, 5] {
        let cluster = MockCluster::start(4).await;
        let operators = &cluster.get_consortium().validator_keys[..approval_count];
        let rule = RewardRule { reward_pool: 1_000_000_000, ..RewardRule::default() };
        let edits = vec![Edit::SetRewardRule(rule)];
        let change = sign_change(&cluster.genesis, &operators[0], operators, 1, edits);
        let configuration = {
            let mut ledger = cluster.lock_ledger();
            ledger.append_round(&[change]);
            ledger.append_round(&[]);
            Arc::clone(ledger.states[2].get_configuration())
        };
        let (reader, is_approved) = (cluster.create_reader(), approval_count == 5);
        reader.synchronize().await.unwrap();
        assert_eq!(
            reader.get_chain().get_history().iterate_hashes().len(),
            usize::from(is_approved)
        );
        let result = run_audit(&cluster, 2..=2, &Evidence::default()).await;
        let failure = result.err().map(|error| (error.round, error.is_incomplete()));
        assert_eq!(failure, (!is_approved).then_some((1, false)));
        let source = Source::Network(cluster.create_reader());
        let from_state = Audit::new(Arc::clone(&cluster.genesis), source, 2..=2);
        let error = from_state.check_ledger(|_, _, _| {}).await.err();
        assert_eq!(error.map(|error| (error.round, error.is_incomplete())), failure);

        // Release 0.1 stored such a transition without checking its approvals.
        cluster.lock_ledger().append_round(&[]);
        let reader = cluster.create_reader();
        let mut history = ConfigurationHistory::default();
        history.push_configuration(configuration);
        reader.restore_history(history).unwrap();
        assert_eq!(reader.fetch_record(3).await.is_ok(), is_approved);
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
    let reader = cluster.create_reader();
    reader.fetch_final_round().await.unwrap();
    evidence[2].add_verified_history(&reader, 3);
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
    let export = export_rounds(
        &cluster.create_reader(),
        directory.path(),
        1..=1,
        StartPoint::Genesis,
        |_| {},
    )
    .await;
    let (mut evidence, hash) =
        (Evidence::default(), cluster.lock_ledger().states[2].get_record_hash());
    evidence.add_record(TrustedRecord { round: Some(2), hash });
    let (genesis, source) = (Arc::clone(&cluster.genesis), Source::Export(export.unwrap()));
    let audit = Audit { evidence, ..Audit::new(genesis, source, 1..=1) };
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
    let export = export_rounds(
        &cluster.create_reader(),
        directory.path(),
        2..=2,
        StartPoint::Genesis,
        |_| {},
    )
    .await;
    let final_record = cluster.lock_ledger().records[0].clone();
    let mut file = borsh::to_vec(&(*b"ZKPOTRND", 1u32, final_record, None::<()>)).unwrap();
    file.extend(<sha2::Sha256 as sha2::Digest>::digest(&file));
    std::fs::write(directory.path().join("round-1.zkr"), file).unwrap();
    let (genesis, source) = (Arc::clone(&cluster.genesis), Source::Export(export.unwrap()));
    let audit = Audit::new(genesis, source, 2..=2);
    let error = audit.check_ledger(|_, _, _| {}).await.unwrap_err();
    assert!(
        error.is_incomplete() && error.to_string().contains("export the range again"),
        "{error}"
    );
}

#[tokio::test]
async fn no_report_uses_a_record_that_retired_keys_signed_later() {
    let cluster = start_with_retired_keys().await;
    let records = cluster.lock_ledger().records.clone();
    let (reader, kind) = (cluster.create_reader(), ReportKind::Payouts);
    let totals = write_report(&reader, kind, 1..=99, None, Vec::new(), |_| {}).await.unwrap();
    let expected_hash = records[98].record.header.compute_hash();
    assert_eq!((totals.total_reported, totals.record_hash), (0, Some(expected_hash)));
}
