//! Audits and treasury reports of ledgers with real proofs, including ones that a whole quorum
//! has falsified.

use std::fs;
use std::sync::Arc;

use zkpot_audit::treasury::{ReportKind, write_report};
use zkpot_audit::{
    Audit, AuditError, AuditErrorKind, AuditSummary, Export, Source, StartPoint, audit_rounds,
    export_rounds,
};
use zkpot_client::{SubmissionError, prove_submission};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{BenchmarkDigest, Body, Record, RecordError, Round, Transaction};
use zkpot_model::Benchmark;
use zkpot_proof::Prover;
use zkpot_train::SyntheticPopulation;

use crate::forged_history::sign_registration;
use crate::mock::Behaviour::{Forging, Paused, Substituting};
use crate::mock::MockCluster;

/// Returns a cluster with one final round, and the valid submissions of two banks for round 2.
async fn start_cluster() -> (MockCluster, Vec<Transaction>) {
    let population = SyntheticPopulation::new(1, 8).unwrap();
    let benchmark =
        Arc::new(population.generate_benchmark(0, 1000, Benchmark::PUBLIC_SALT).unwrap());
    let digest = BenchmarkDigest(benchmark.get_digest());
    let cluster = MockCluster::start_with(3, |consortium| {
        consortium.settings.schema_digest = benchmark.get_schema().get_digest().into();
        consortium.settings.schedule[0].digest = digest;
        consortium.settings.banks[0].name = "=SUM(1,\"2\")".to_owned();
    })
    .await;
    let (prover, keys) = (Prover::new(Arc::clone(&benchmark)), cluster.get_consortium().bank_keys);
    let [first_round, second_round] = [1, 2].map(|round| {
        let prove = |bank: u32| {
            let model = population.train_bank_model(bank, &[4], 0).unwrap().into_private_model();
            prove_submission(&prover, &keys[bank as usize], &cluster.genesis, round, &model)
                .unwrap()
        };
        vec![prove(0), prove(1)]
    });
    cluster.lock_ledger().benchmark = Some(benchmark);
    cluster.lock_ledger().append_round(&first_round);
    (cluster, second_round)
}

async fn run_audit(
    cluster: &MockCluster,
    source: Source,
    first_round: Round,
) -> Result<AuditSummary, AuditError> {
    audit_rounds(Arc::clone(&cluster.genesis), source, first_round..=2, |_| {}).await
}

async fn audit_network(cluster: &MockCluster) -> Result<AuditSummary, AuditError> {
    run_audit(cluster, Source::Network(cluster.create_reader()), 1).await
}

#[tokio::test]
async fn passes_an_honest_ledger_despite_faulty_validators() {
    let (cluster, transactions) = start_cluster().await;
    cluster.lock_ledger().append_round(&transactions);
    cluster.set_behaviours(&[Forging, Paused]);
    let summary = audit_network(&cluster).await.unwrap();
    let state = cluster.lock_ledger().states[2].clone();
    assert_eq!((summary.proof_count, summary.record_hash), (4, state.get_record_hash()));
    assert_eq!(summary.total_rewards, state.get_balances().0.iter().sum());
}

#[tokio::test]
async fn a_resumed_audit_counts_the_verified_proofs_without_verifying_them_again() {
    let ((cluster, _), directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let run_logged_audit = || {
        let source = Source::Network(cluster.create_reader());
        let audit = Audit::new(Arc::clone(&cluster.genesis), source, 1..=2);
        let log_path = Some(directory.path().join("audits.zka"));
        Audit { log_path, ..audit }.check_ledger(|_, _, _| {})
    };
    assert_eq!(run_logged_audit().await.unwrap_err().round, 2);
    cluster.lock_ledger().append_round(&[]);
    cluster.lock_ledger().benchmark = None;
    let summary = run_logged_audit().await.unwrap();
    assert_eq!((summary.proof_count, summary.trusted.resumed_round), (2, Some(1)));
    assert_eq!(run_logged_audit().await.unwrap_err().round, 1);
}

#[tokio::test]
async fn finds_a_copied_proof_that_a_quorum_finalized() {
    let (cluster, transactions) = start_cluster().await;
    let Transaction { signed_header, proof } = transactions[0].clone();
    let (key, header) = (&cluster.get_consortium().bank_keys[2], signed_header.header);
    assert!(matches!(header.body, Body::Submission(_)));
    let copy = Transaction::sign(key, header.chain_id, 2, header.body, proof);
    let copy_id = copy.get_header().compute_id();
    cluster.lock_ledger().append_round(&[transactions, vec![copy]].concat());
    let error = audit_network(&cluster).await.unwrap_err();
    assert_eq!(error.round, 2);
    assert!(
        matches!(error.kind, AuditErrorKind::Transaction { id, cause: SubmissionError::Proof(_) } if id == copy_id),
        "{error}"
    );
}

#[tokio::test]
async fn finds_a_wrong_link_or_amount_that_a_quorum_finalized() {
    let alterations: [fn(&mut Record); 3] = [
        |record| record.header.previous_hash.0[0] ^= 1,
        |record| record.header.balances_hash.0[0] ^= 1,
        |record| record.header.unallocated += 1,
    ];
    for alter in alterations {
        let (cluster, transactions) = start_cluster().await;
        cluster.lock_ledger().append_altered_round(&transactions, alter);
        let error = audit_network(&cluster).await.unwrap_err();
        assert!(
            error.round == 2
                && error.to_string().ends_with(&RecordError::Mismatch { round: 2 }.to_string()),
            "{error}"
        );
    }
}

#[tokio::test]
async fn reports_a_changed_byte_of_an_export_with_its_round() {
    let (cluster, transactions) = start_cluster().await;
    cluster.lock_ledger().append_round(&transactions);
    let directory = tempfile::tempdir().unwrap();
    export_rounds(&cluster.create_reader(), directory.path(), 2..=2, StartPoint::Genesis, |_| {})
        .await
        .unwrap();
    cluster.set_behaviours(&[Paused; 7]);
    let source = Source::Export(Export::open(directory.path()).unwrap());
    assert_eq!(run_audit(&cluster, source.clone(), 2).await.unwrap().proof_count, 2);

    let digest = cluster.genesis.schedule[0].digest;
    let files = [
        ("round-1.zkr".to_owned(), 1),
        ("round-2.zkr".to_owned(), 2),
        (format!("benchmark-{digest}.zkb"), 2),
    ];
    for (name, expected_round) in files {
        let path = directory.path().join(&name);
        let original = fs::read(&path).unwrap();
        let content_length = original.len() - 32;
        for offset in (0..content_length).step_by(content_length / 97) {
            // The checksum is recomputed, so that signatures and hashes have to find the change.
            let mut content = original[..content_length].to_vec();
            content[offset] ^= 1;
            content.extend(<sha2::Sha256 as sha2::Digest>::digest(&content));
            fs::write(&path, content).unwrap();
            let round = run_audit(&cluster, source.clone(), 2).await.err().map(|error| error.round);
            assert_eq!(round, Some(expected_round), "{name} at offset {offset}");
        }
        fs::write(&path, original).unwrap();
    }
}

#[tokio::test]
async fn reports_match_the_balances_and_keep_names_as_text() {
    let (cluster, transactions) = start_cluster().await;
    cluster.lock_ledger().append_round(&transactions);
    let balances = cluster.lock_ledger().states[2].get_balances().0.clone();
    assert!(balances[0] > 0);
    let create_report = async |kind, bank| {
        let mut csv = Vec::new();
        let totals =
            write_report(&cluster.create_reader(), kind, 1..=2, bank, &mut csv, |_| {}).await;
        (totals.unwrap(), String::from_utf8(csv).unwrap())
    };
    let (totals, csv) = create_report(ReportKind::Payouts, None).await;
    let [first, second] = [balances[0], balances[1]];
    assert_eq!(
        csv,
        format!(
            "bank_id,bank,payout\n0,\"'=SUM(1,\"\"2\"\")\",{first}\n1,bank-1,{second}\n2,bank-2,0\n"
        )
    );
    assert_eq!((totals.total_reported, totals.total_pool), (first + second, 2_000_000));

    let (totals, csv) = create_report(ReportKind::Statement, Some(0)).await;
    let rewards =
        csv.lines().skip(1).map(|line| line.rsplit(',').next().unwrap().parse::<u128>().unwrap());
    assert_eq!((rewards.sum::<u128>(), totals.total_reported, totals.row_count), (first, first, 2));
}

#[tokio::test]
async fn downloads_many_transactions_with_and_without_the_page_route() {
    let cluster = MockCluster::start_with(3, |consortium| {
        let larger = TestConsortium::new(1, 7, 150);
        (consortium.settings.banks, consortium.bank_keys) =
            (larger.settings.banks, larger.bank_keys);
    })
    .await;
    let consortium = cluster.get_consortium();
    for round in 1..=2 {
        let sign = |key| sign_registration(&cluster.genesis, key, round);
        let mut transactions: Vec<_> = consortium.bank_keys.iter().map(sign).collect();
        let submissions =
            (0..20).map(|bank| consortium.sign_submission(bank, 1, 90, Default::default()));
        transactions.extend(submissions.filter(|_| round == 1));
        cluster.lock_ledger().append_round(&transactions);
    }
    cluster.set_behaviours(&[Forging, Substituting]);
    let summary = run_audit(&cluster, Source::Network(cluster.create_reader()), 2).await;
    assert_eq!(summary.unwrap().transaction_count, 150);
}

#[tokio::test]
async fn finds_a_false_score_with_and_without_a_reward() {
    for is_rewarded in [false, true] {
        let (cluster, mut transactions) = start_cluster().await;
        let Transaction { signed_header, proof } = transactions.remove(0);
        let (key, mut header) = (&cluster.get_consortium().bank_keys[0], signed_header.header);
        let Body::Submission(submission) = &mut header.body else { panic!("not a submission") };
        let labels = cluster.lock_ledger().benchmark.as_ref().unwrap().get_labels().to_vec();
        let outcomes = labels.into_iter().map(|label| (label, label == is_rewarded));
        submission.score = zkpot_model::ConfusionMatrix::count_outcomes(outcomes);
        let forged = Transaction::sign(key, header.chain_id, 2, header.body, proof);
        let forged_id = forged.get_header().compute_id();
        cluster.lock_ledger().append_round(&[transactions, vec![forged]].concat());
        let balances = [1, 2].map(|round| cluster.lock_ledger().states[round].get_balances().0[0]);
        assert_eq!(balances[1] > balances[0], is_rewarded);
        let error = audit_network(&cluster).await.unwrap_err();
        assert!(
            matches!(error.kind, AuditErrorKind::Transaction { id, cause: SubmissionError::Proof(_) } if id == forged_id),
            "{error}"
        );
    }
}
