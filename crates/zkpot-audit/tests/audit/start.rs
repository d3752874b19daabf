//! Audits and exports that start from a state, and audits that continue an earlier one.

use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{Either, select};
use tokio::sync::Notify;
use zkpot_api::AdmissionProof;
use zkpot_audit::{
    Audit, AuditError, AuditErrorKind, AuditSummary, EvidenceError, ExportOptions, Source,
    StartPoint, TrustedRecord, export_rounds,
};
use zkpot_client::{ConnectionSet, RecordReference};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    Announcement, BenchmarkDigest, Body, ChangeProof, Edit, Evaluation, LedgerState, Participant,
    Release, Round, ScheduledBenchmark, Signer, Transaction,
};
use zkpot_train::SyntheticPopulation;

use crate::forged_history::sign_registration;
use crate::mock::Behaviour::{Failing, Forging, MissingBenchmark, Substituting, Throttled};
use crate::mock::{MockCluster, sign_change};

const ROUND_COUNT: Round = 60;
const CHANGE_ROUND: Round = 13;

/// Returns a ledger with periods of ten rounds, and a registration in each round.
async fn start_cluster() -> MockCluster {
    let cluster = MockCluster::start_with(ROUND_COUNT + 1, |consortium| {
        consortium.settings.period_round_count = Some(10);
    })
    .await;
    write_history(&cluster, 0, 5);
    cluster
}

fn write_history(cluster: &MockCluster, bank: usize, approval_count: usize) {
    let (consortium, genesis) = (cluster.get_consortium(), &cluster.genesis);
    let mut ledger = cluster.lock_ledger();
    ledger.remove_rounds();
    for round in 1..=ROUND_COUNT {
        let mut transactions = vec![sign_registration(genesis, &consortium.bank_keys[bank], round)];
        if round == CHANGE_ROUND {
            let operators = &consortium.validator_keys[..approval_count];
            let edits = vec![Edit::SetMaxHiddenUnits(7)];
            transactions.push(sign_change(genesis, &operators[0], operators, round, edits));
        }
        ledger.append_round(&transactions);
    }
}

fn get_record(cluster: &MockCluster, round: Round) -> RecordReference {
    RecordReference { round, hash: cluster.lock_ledger().states[round as usize].get_record_hash() }
}

fn create_audit(cluster: &MockCluster, rounds: RangeInclusive<Round>) -> Audit {
    Audit::new(Arc::clone(&cluster.genesis), Source::Network(cluster.create_reader()), rounds)
}

async fn create_offline_audit(
    cluster: &MockCluster,
    directory: &Path,
    rounds: RangeInclusive<Round>,
) -> Audit {
    let reader = cluster.create_reader();
    let export = export_rounds(&reader, directory, rounds.clone(), StartPoint::State, drop).await;
    Audit::new(Arc::clone(&cluster.genesis), Source::Export(export.unwrap()), rounds)
}

async fn run_audit(audit: Audit) -> Result<AuditSummary, AuditError> {
    audit.check_ledger(|_, _, _| {}).await
}

fn take_first_read_round(cluster: &MockCluster) -> Round {
    std::mem::take(&mut cluster.lock_ledger().read_records).pop_first().unwrap()
}

fn list_file_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let mut names: Vec<_> =
        entries.map(|e| e.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

/// Writes a file whose checksum is right, so that signatures and hashes have to find a change.
fn write_with_checksum(path: &Path, mut content: Vec<u8>) {
    content.extend(<sha2::Sha256 as sha2::Digest>::digest(&content));
    fs::write(path, content).unwrap();
}

#[tokio::test]
async fn reads_no_record_before_the_period_and_exports_none_before_the_range() {
    let cluster = start_cluster().await;
    cluster.set_behaviours(&[Forging, Substituting]);
    // The states around the change have a scheduled configuration, and a new one.
    for (first_round, first_read_round) in [(14, 11), (15, 11), (16, 11), (41, 41), (45, 41)] {
        let (rounds, directory) = (first_round..=first_round + 1, tempfile::tempdir().unwrap());
        let online = run_audit(create_audit(&cluster, rounds.clone())).await.unwrap();
        // The validator that substitutes serves the previous round.
        assert!(take_first_read_round(&cluster) >= first_read_round - 1);
        assert_eq!(online.trusted.state, Some(get_record(&cluster, first_round - 1)));

        let audit = create_offline_audit(&cluster, directory.path(), rounds.clone()).await;
        assert_eq!(run_audit(audit.clone()).await.unwrap(), online);
        let [first, last] =
            [rounds.start(), rounds.end()].map(|round| format!("round-{round}.zkr"));
        assert_eq!(
            list_file_names(directory.path()),
            ["contents.zki", "manifest.zkm", &first, &last, "state.zks"]
        );
        let start_point = StartPoint::Genesis;
        assert!(run_audit(Audit { start_point, ..audit }).await.unwrap_err().is_incomplete());

        let audit = Audit { start_point, ..create_audit(&cluster, rounds) };
        let mut expected = run_audit(audit).await.unwrap();
        assert_eq!((expected.trusted.state, take_first_read_round(&cluster)), (None, 1));
        expected.trusted.state = online.trusted.state;
        assert_eq!(online, expected);
    }
}

#[tokio::test]
async fn uses_an_older_state_or_the_genesis_if_the_validators_lack_the_newest() {
    let cluster = start_cluster().await;
    for (last_state_round, expected_round) in [(40, 41), (30, 21), (0, 1)] {
        cluster.lock_ledger().last_state_round = last_state_round;
        let summary = run_audit(create_audit(&cluster, 55..=56)).await.unwrap();
        assert_eq!(summary.trusted.state, Some(get_record(&cluster, 54)));
        assert_eq!(take_first_read_round(&cluster), expected_round);
    }
}

#[tokio::test]
async fn starts_from_the_genesis_before_rules_version_3() {
    let cluster = MockCluster::start_with(ROUND_COUNT + 1, |c| c.settings.rules_version = 2).await;
    write_history(&cluster, 0, 5);
    let directory = tempfile::tempdir().unwrap();
    let offline = create_offline_audit(&cluster, directory.path(), 55..=56).await;
    for audit in [create_audit(&cluster, 55..=56), offline] {
        assert_eq!(run_audit(audit).await.unwrap().trusted.state, None);
    }
    // The records, the genesis and the list of contents.
    assert_eq!(list_file_names(directory.path()).len(), 58);
}

#[tokio::test]
async fn f_validators_cannot_alter_the_registrations_of_a_state_of_rules_version_2() {
    // With these rounds, a period has ten.
    let cluster = MockCluster::start_with(ROUND_COUNT + 1, |consortium| {
        consortium.settings.rules_version = 2;
        consortium.settings.timing.round_duration_ms = 8_640_000;
    })
    .await;
    write_history(&cluster, 0, 5);
    cluster.set_behaviours(&[Forging, Forging]);
    let expected = cluster.lock_ledger().states[50].clone();
    for _ in 0..20 {
        assert_eq!(cluster.create_reader().fetch_state(50).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn refuses_every_changed_byte_of_an_exported_state() {
    let (cluster, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let audit = create_offline_audit(&cluster, directory.path(), 45..=45).await;
    let path = directory.path().join("state.zks");
    let original = fs::read(&path).unwrap();
    for offset in 0..original.len() - 32 {
        let mut content = original[..original.len() - 32].to_vec();
        content[offset] ^= 1;
        write_with_checksum(&path, content);
        let error = run_audit(audit.clone()).await.err();
        let failure = error.map(|error| (error.round, error.is_incomplete()));
        assert_eq!(failure, Some((44, false)), "offset {offset}");
    }
}

/// The validators certify a change that lacks an approval, and every later state.
#[tokio::test]
async fn refuses_a_state_whose_configuration_the_operators_did_not_approve() {
    let (cluster, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let audit = create_offline_audit(&cluster, directory.path(), 14..=14).await;
    write_history(&cluster, 0, 4);
    let (record, state) = {
        let ledger = cluster.lock_ledger();
        (ledger.records[12].clone(), LedgerState::clone(&ledger.states[13]))
    };
    for has_change in [false, true] {
        let changes: Vec<ChangeProof> =
            record.prove_applied_change().into_iter().filter(|_| has_change).collect();
        let file = (*b"ZKPOTXST", 1u32, changes, record.to_final_header(), &state);
        write_with_checksum(&directory.path().join("state.zks"), borsh::to_vec(&file).unwrap());
        let error = run_audit(audit.clone()).await.unwrap_err();
        let is_expected = match error.kind {
            AuditErrorKind::UnapprovedConfiguration => !has_change,
            AuditErrorKind::InvalidChange(_) => has_change,
            _ => false,
        };
        assert!(is_expected, "{error}");
    }
}

#[tokio::test]
async fn checks_evidence_about_earlier_rounds_or_says_that_the_export_lacks_them() {
    let (cluster, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let offline = create_offline_audit(&cluster, directory.path(), 45..=46).await;
    for (round, has_round) in [(3, true), (3, false), (44, true), (44, false), (46, false)] {
        let record = get_record(&cluster, round);
        for (mut audit, is_online) in
            [(create_audit(&cluster, 45..=46), true), (offline.clone(), false)]
        {
            let mut wrong = audit.clone();
            let round = has_round.then_some(round);
            audit.evidence.add_record(TrustedRecord { round, hash: record.hash });
            let confirmed = run_audit(audit).await.ok().map(|summary| summary.trusted.record);
            assert_eq!(confirmed, (is_online || record.round >= 44).then_some(Some(record)));
            wrong.evidence.add_record(TrustedRecord { round, hash: [7; 32].into() });
            assert!(run_audit(wrong).await.is_err(), "{record}");
        }
    }

    let record = cluster.lock_ledger().records[43].clone();
    let inclusion = record.prove_inclusion(record.record.entries[0].header.compute_id()).unwrap();
    let mut audits = [create_audit(&cluster, 45..=46), offline, create_audit(&cluster, 45..=46)];
    for audit in &mut audits {
        audit.evidence.add_receipt(AdmissionProof::Inclusion(inclusion.clone().into()));
    }
    let [online, offline, rewritten] = audits;
    run_audit(online).await.unwrap();
    let error = run_audit(offline).await.unwrap_err();
    assert!(matches!(error.kind, AuditErrorKind::Evidence(EvidenceError::BeforeExport)), "{error}");
    write_history(&cluster, 1, 5);
    let error = run_audit(rewritten).await.unwrap_err();
    assert!(error.round == 44 && !error.is_incomplete(), "{error}");
}

#[tokio::test]
async fn consecutive_audits_report_their_first_round_and_expose_a_rewritten_history() {
    let (cluster, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let log_path = Some(directory.path().join("state/audits.zka"));
    let audit_rounds =
        |rounds| run_audit(Audit { log_path: log_path.clone(), ..create_audit(&cluster, rounds) });
    for (rounds, expected) in
        [(3..=9, None), (10..=25, Some(3)), (20..=25, None), (26..=30, Some(3)), (32..=40, None)]
    {
        assert_eq!(audit_rounds(rounds).await.unwrap().trusted.audited_since_round, expected);
    }
    write_history(&cluster, 1, 5);
    let error = audit_rounds(41..=50).await.unwrap_err();
    assert!(matches!(error.kind, AuditErrorKind::ContradictsPassedAudit { .. }), "{error}");
}

/// Stops `audit` once `last_round` has passed. A killed process runs no destructor.
async fn interrupt_audit(audit: Audit, last_round: Round, is_killed: bool) {
    let is_reached = Notify::new();
    let check = audit.check_ledger(|summary, _, _| {
        if summary.last_round == last_round {
            is_reached.notify_one();
        }
    });
    match select(Box::pin(is_reached.notified()), Box::pin(check)).await {
        Either::Left((_, check)) if is_killed => std::mem::forget(check),
        Either::Left(_) => {}
        Either::Right(_) => panic!("the audit has ended"),
    }
}

#[tokio::test]
async fn an_interrupted_audit_resumes_with_the_same_totals_and_only_once() {
    let (cluster, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let log_path = Some(directory.path().join("audits.zka"));
    let create = || Audit { log_path: log_path.clone(), ..create_audit(&cluster, 5..=ROUND_COUNT) };
    let expected = run_audit(create()).await.unwrap();
    for (is_killed, min_round) in [(false, 20), (true, 5)] {
        interrupt_audit(create(), 20, is_killed).await;
        let mut summary = run_audit(create()).await.unwrap();
        let resumed_round = summary.trusted.resumed_round.take();
        assert!(resumed_round >= Some(min_round), "{resumed_round:?}");
        assert_eq!(summary, expected);
        assert_eq!(run_audit(create()).await.unwrap(), expected);
    }

    interrupt_audit(create(), 20, false).await;
    write_history(&cluster, 1, 5);
    let error = run_audit(create()).await.unwrap_err();
    assert!(matches!(error.kind, AuditErrorKind::ContradictsUnfinishedAudit { .. }), "{error}");
    // The next run gets past the interrupted one's round, to the end of the passed audits.
    let error = run_audit(create()).await.unwrap_err();
    assert!(matches!(error.kind, AuditErrorKind::ContradictsPassedAudit { .. }), "{error}");
    assert_eq!(error.round, ROUND_COUNT);
}

#[tokio::test]
async fn a_resumed_audit_checks_the_first_unchecked_submission() {
    let (cluster, directory) = (MockCluster::start(4).await, tempfile::tempdir().unwrap());
    let submission = cluster.get_consortium().sign_submission(0, 2, 90, Bytes::new());
    cluster.lock_ledger().append_round(&[]);
    cluster.lock_ledger().append_round(&[submission]);
    let log_path = Some(directory.path().join("audits.zka"));
    // The validators lack the benchmark, so each run ends in round 2.
    for _ in 0..2 {
        let audit = Audit { log_path: log_path.clone(), ..create_audit(&cluster, 1..=2) };
        let error = run_audit(audit).await.unwrap_err();
        assert!(error.round == 2 && error.is_incomplete(), "{error}");
    }
}

#[tokio::test]
async fn an_interrupted_export_downloads_only_the_remaining_rounds() {
    let (cluster, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let (reader, path) = (cluster.create_reader(), directory.path());
    let stop_validators = |round| {
        if round == 12 {
            cluster.set_behaviours(&[Failing; 7]);
        }
    };
    // Fewer rounds than remain are downloaded ahead.
    let rounds = 11..=3 * ROUND_COUNT;
    (ROUND_COUNT..*rounds.end()).for_each(|_| cluster.lock_ledger().append_round(&[]));
    export_rounds(&reader, path, rounds.clone(), StartPoint::State, stop_validators)
        .await
        .unwrap_err();
    cluster.set_behaviours(&[]);
    let first_written = std::sync::OnceLock::new();
    let report_progress = |round| _ = first_written.set(round);
    let export = export_rounds(&reader, path, rounds.clone(), StartPoint::State, report_progress);
    let source = Source::Export(export.await.unwrap());
    assert!(first_written.get() > Some(&12), "{first_written:?}");
    run_audit(Audit::new(Arc::clone(&cluster.genesis), source, rounds)).await.unwrap();
}

/// Returns a ledger of four rounds, whose holdout of rounds 3 and 4 has no proof.
async fn start_cluster_with_holdout() -> (MockCluster, BenchmarkDigest) {
    let holdout =
        SyntheticPopulation::new(1, 4).unwrap().generate_benchmark(0, 200, [7; 32]).unwrap();
    let (digest, curator) = (holdout.get_digest().into(), derive_key(1, "curator", 0));
    let evaluation = Evaluation::Holdout { cutoff_round: 1, curator: curator.get_public_key() };
    let cluster = MockCluster::start_with(5, |consortium| {
        consortium.settings.schedule.push(ScheduledBenchmark {
            first_round: 3,
            digest,
            evaluation,
        });
    })
    .await;
    (1..=4).for_each(|_| cluster.lock_ledger().append_round(&[]));
    cluster.lock_ledger().benchmark = Some(Arc::new(holdout));
    (cluster, digest)
}

/// Exports a holdout that `holder_count` of seven validators store, and the others deny having.
async fn assert_throttled_holdout_is_exported(holder_count: usize) {
    let (cluster, digest) = start_cluster_with_holdout().await;
    let mut behaviours = [MissingBenchmark; 7];
    behaviours[..holder_count].fill(Throttled);
    cluster.set_behaviours(&behaviours);
    let (reader, directory) = (cluster.create_reader(), tempfile::tempdir().unwrap());
    let export = export_rounds(&reader, directory.path(), 3..=4, StartPoint::Genesis, drop);
    let path = export.await.unwrap().get_benchmark_path(digest);
    assert!(path.exists(), "the export lacks the holdout");
}

#[tokio::test]
async fn a_slow_export_has_a_holdout_that_more_than_f_validators_store() {
    assert_throttled_holdout_is_exported(3).await;
}

#[tokio::test]
async fn a_slow_export_has_a_holdout_that_one_validator_stores() {
    assert_throttled_holdout_is_exported(1).await;
}

#[tokio::test]
async fn an_export_requires_a_holdout_with_a_recorded_release_and_no_other() {
    let curator = derive_key(1, "curator", 0);
    let cluster = MockCluster::start_with(5, |consortium| {
        let public_key = curator.get_public_key();
        consortium.settings.curators.push(Participant { name: "curator".into(), public_key });
    })
    .await;
    let (chain_id, schema_digest) = (cluster.genesis.chain_id, cluster.genesis.schema_digest);
    let [lost_digest, later_digest] = [7, 8].map(|byte| BenchmarkDigest([byte; 32]));
    let announce =
        |digest| Body::Announcement(Announcement { digest, schema_digest, sequence_number: 0 });
    let release = |digest| Body::Release(Release { digest });
    let bodies = [
        announce(lost_digest),
        announce(later_digest),
        release(lost_digest),
        release(later_digest),
    ];
    for (round, body) in (1..).zip(bodies) {
        let transaction = Transaction::sign(&curator, chain_id, round, body, Default::default());
        cluster.lock_ledger().append_round(&[transaction]);
    }
    (5..=7).for_each(|_| cluster.lock_ledger().append_round(&[]));
    cluster.set_behaviours(&[MissingBenchmark; 7]);
    let reader = cluster.create_reader();
    for last_round in [2, 3, 7] {
        let directory = tempfile::tempdir().unwrap();
        let export = async |allows_lost_holdouts| {
            let options = ExportOptions { allows_lost_holdouts, ..StartPoint::Genesis.into() };
            export_rounds(&reader, directory.path(), 1..=last_round, options, drop).await
        };
        if last_round == 2 {
            export(false).await.unwrap();
            continue;
        }
        // The second run continues the first.
        for _ in 0..2 {
            let message = export(false).await.unwrap_err().to_string();
            assert!(
                message.contains(&format!("{lost_digest} has a recorded release")),
                "{message}"
            );
        }
        export(true).await.unwrap();
    }
}

#[tokio::test]
async fn an_export_fails_and_resumes_if_the_download_of_a_holdout_without_a_proof_fails() {
    let (cluster, digest) = start_cluster_with_holdout().await;
    let (reader, directory) = (cluster.create_reader(), tempfile::tempdir().unwrap());
    let stop_validators = |round| {
        if round == 4 {
            cluster.set_behaviours(&[Failing; 7]);
        }
    };
    let result =
        export_rounds(&reader, directory.path(), 3..=4, StartPoint::Genesis, stop_validators);
    assert!(result.await.is_err(), "the export succeeded without the holdout");
    cluster.set_behaviours(&[]);
    let export = export_rounds(&reader, directory.path(), 3..=4, StartPoint::Genesis, drop);
    assert!(export.await.unwrap().get_benchmark_path(digest).exists());
}

#[tokio::test]
async fn a_passed_audit_exposes_a_rewritten_history_in_any_range() {
    let (cluster, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let log_path = directory.path().join("audits.zka");
    let run_logged = |audit| run_audit(Audit { log_path: Some(log_path.clone()), ..audit });
    run_logged(create_audit(&cluster, 3..=4)).await.unwrap();
    let expected = fs::read(&log_path).unwrap();
    write_history(&cluster, 1, 5);
    let offline = create_offline_audit(&cluster, &directory.path().join("export"), 1..=8).await;
    for rounds in [1..=8, 3..=4, 4..=8, 1..=2, 7..=8] {
        for audit in [create_audit(&cluster, rounds.clone()), Audit { rounds, ..offline.clone() }] {
            let error = run_logged(audit).await.unwrap_err();
            assert!(matches!(error.kind, AuditErrorKind::ContradictsPassedAudit { .. }), "{error}");
            assert_eq!((error.round, &fs::read(&log_path).unwrap()), (4, &expected));
        }
    }

    fs::write(&log_path, &expected[1..]).unwrap();
    assert!(run_logged(offline).await.unwrap_err().is_incomplete());
    assert_eq!(fs::read(&log_path).unwrap(), expected[1..]);
}

#[tokio::test]
async fn a_checkpoint_or_another_genesis_erases_no_passed_audit() {
    let (cluster, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let log_path = directory.path().join("audits.zka");
    let run_logged = |audit| run_audit(Audit { log_path: Some(log_path.clone()), ..audit });
    run_logged(create_audit(&cluster, 3..=4)).await.unwrap();
    let expected = fs::read(&log_path).unwrap();
    let genesis = Arc::clone(cluster.lock_ledger().states[20].get_configuration());
    run_logged(Audit { genesis, ..create_audit(&cluster, 3..=4) }).await.unwrap_err();
    let other_cluster = MockCluster::start(2).await;
    other_cluster.lock_ledger().append_round(&[]);
    run_logged(create_audit(&other_cluster, 1..=1)).await.unwrap();
    assert_eq!(fs::read(&log_path).unwrap(), expected);
}

#[tokio::test]
async fn refuses_an_export_from_a_checkpoint() {
    let (cluster, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let checkpoint = Arc::clone(cluster.lock_ledger().states[20].get_configuration());
    let reader = zkpot_client::LedgerReader::new(checkpoint, ConnectionSet::new(None));
    let result = export_rounds(&reader, directory.path(), 45..=46, StartPoint::State, drop).await;
    assert!(result.unwrap_err().to_string().contains("checkpoint"));
    assert_eq!(list_file_names(directory.path()).len(), 0);
}

#[tokio::test]
async fn a_trusted_hash_before_the_state_of_an_export_is_incomplete() {
    let (cluster, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let mut audit = create_offline_audit(&cluster, directory.path(), 45..=46).await;
    audit.evidence.add_record(TrustedRecord { round: None, hash: get_record(&cluster, 3).hash });
    assert!(run_audit(audit).await.unwrap_err().is_incomplete());
}

#[tokio::test]
async fn an_export_that_is_killed_after_its_manifest_resumes() {
    let (cluster, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let (reader, marker_path) =
        (cluster.create_reader(), directory.path().join("export.incomplete"));
    let marker = std::sync::OnceLock::new();
    let read_marker = |_| _ = marker.set(fs::read(&marker_path).unwrap());
    export_rounds(&reader, directory.path(), 45..=46, StartPoint::State, read_marker)
        .await
        .unwrap();
    fs::write(&marker_path, marker.get().unwrap()).unwrap();
    // The export is complete, so that of another range must not replace it.
    export_rounds(&reader, directory.path(), 44..=46, StartPoint::State, drop).await.unwrap_err();
    run_audit(create_offline_audit(&cluster, directory.path(), 45..=47).await).await.unwrap();
    assert!(!marker_path.exists());
}

#[tokio::test]
async fn an_interrupted_export_keeps_no_round_of_an_abandoned_history() {
    let (cluster, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let (reader, path) = (cluster.create_reader(), directory.path());
    let (marker_path, marker) = (path.join("export.incomplete"), std::sync::OnceLock::new());
    let read_marker = |_| _ = marker.set(fs::read(&marker_path).unwrap());
    export_rounds(&reader, path, 1..=8, StartPoint::State, read_marker).await.unwrap();
    fs::write(&marker_path, marker.get().unwrap()).unwrap();
    for name in ["manifest.zkm", "round-6.zkr"] {
        fs::remove_file(path.join(name)).unwrap();
    }
    write_history(&cluster, 1, 5);
    run_audit(create_offline_audit(&cluster, path, 1..=9).await).await.unwrap();
}
