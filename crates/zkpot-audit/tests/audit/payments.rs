//! Audits of only the proofs that can affect a payment.

use std::collections::BTreeSet;
use std::sync::Arc;

use zkpot_audit::{
    Audit, AuditError, AuditErrorKind, AuditSummary, ExportOptions, ProofScope, Source, StartPoint,
    export_rounds,
};
use zkpot_client::prove_submission;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{BenchmarkDigest, Body, Entry, Outcome, SecretKey, Transaction, TransactionId};
use zkpot_model::Benchmark;
use zkpot_proof::Prover;
use zkpot_train::SyntheticPopulation;

use crate::forged_history::sign_registration;
use crate::mock::MockCluster;

/// Each submission's bank and model. The models are numbered from the best score down.
const SUBMISSIONS: [(usize, usize); 10] =
    [(0, 0), (0, 1), (1, 1), (2, 2), (2, 2), (3, 2), (4, 3), (4, 4), (5, 4), (6, 3)];
/// The validators of the banks. Bank 5 leads the banks of validator 1, and bank 4 those of validator 2.
const DELEGATES: [Option<usize>; 7] = [Some(0), None, Some(0), None, Some(2), Some(1), Some(0)];

/// Returns a cluster without a final round, and the valid [`SUBMISSIONS`] of round 1.
async fn start_cluster(rank_weights: Vec<u32>) -> (MockCluster, Vec<Transaction>) {
    start_with_group(rank_weights, 0).await
}

/// The first `group_size` banks are a group, which is limited to one position.
async fn start_with_group(
    rank_weights: Vec<u32>,
    group_size: usize,
) -> (MockCluster, Vec<Transaction>) {
    let population = SyntheticPopulation::new(1, 8).unwrap();
    let benchmark =
        Arc::new(population.generate_benchmark(0, 1000, Benchmark::PUBLIC_SALT).unwrap());
    let cluster = MockCluster::start_with(3, |consortium| {
        let larger = TestConsortium::new(1, 7, DELEGATES.len());
        let settings = &mut consortium.settings;
        (settings.banks, consortium.bank_keys) = (larger.settings.banks, larger.bank_keys);
        for (id, delegate) in DELEGATES.into_iter().enumerate() {
            settings.banks[id].delegate = delegate.map(|index| format!("validator-{index}"));
        }
        settings.schema_digest = benchmark.get_schema().get_digest().into();
        settings.schedule[0].digest = BenchmarkDigest(benchmark.get_digest());
        settings.reward_rule.rank_weights = Some(rank_weights);
        settings.reward_rule.max_group_positions = (group_size > 0).then_some(1);
        (0..group_size).for_each(|index| settings.banks[index].group = Some("group".into()));
    })
    .await;
    let (prover, keys) = (Prover::new(Arc::clone(&benchmark)), cluster.get_consortium().bank_keys);
    let prove = |bank: usize, seed: u32| {
        let model = population.train_bank_model(seed, &[], 0).unwrap().into_private_model();
        prove_submission(&prover, &keys[bank], &cluster.genesis, 1, &model).unwrap()
    };
    let metric = cluster.genesis.reward_rule.metric;
    let get_value =
        |seed| metric.compute_value(&prove(0, seed).get_header().get_submission().unwrap().score);
    let models: std::collections::BTreeMap<_, _> =
        (0..10).map(|seed| (get_value(seed), seed)).collect();
    let seeds: Vec<_> = models.into_values().rev().collect();
    let transactions = SUBMISSIONS.map(|(bank, model)| prove(bank, seeds[model])).to_vec();
    cluster.lock_ledger().benchmark = Some(benchmark);
    (cluster, transactions)
}

fn create_audit(cluster: &MockCluster, source: Option<Source>, scope: ProofScope) -> Audit {
    let source = source.unwrap_or_else(|| Source::Network(cluster.create_reader()));
    Audit { scope, ..Audit::new(Arc::clone(&cluster.genesis), source, 1..=1) }
}

async fn run_audit(audit: Audit) -> Result<AuditSummary, AuditError> {
    audit.check_ledger(|_, _, _| {}).await
}

/// Returns a submission with the score of `transaction` and the proof of `other`.
fn forge_proof(key: &SecretKey, transaction: &Transaction, other: &Transaction) -> Transaction {
    let mut header = transaction.get_header().clone();
    let Body::Submission(submission) = &mut header.body else { panic!("not a submission") };
    submission.proof_hash = other.get_header().get_submission().unwrap().proof_hash;
    Transaction::sign(key, header.chain_id, header.round, header.body, other.proof.clone())
}

fn get_id(transaction: &Transaction) -> TransactionId {
    transaction.get_header().compute_id()
}

#[tokio::test]
async fn finds_every_forged_proof_whose_removal_would_change_a_payment_or_the_proposers() {
    // The tie of banks 2 and 3 covers positions 3 and 4. With the second weights, its shares are
    // rounded down to 0, but either bank alone would be paid. The group leaves those positions to
    // banks of later ranks.
    for (weights, group_size, expected_banks) in [
        (vec![3, 2, 1], 0, &[0, 1, 3, 4, 5][..]),
        (vec![500_000, 499_999, 1], 0, &[0, 1, 3, 4, 5]),
        (vec![3, 2, 1], 4, &[0, 4, 5, 6]),
    ] {
        let (cluster, transactions) = start_with_group(weights, group_size).await;
        let (keys, mut caught_banks) = (cluster.get_consortium().bank_keys, BTreeSet::new());
        for (index, (bank, _)) in SUBMISSIONS.into_iter().enumerate() {
            let mut recorded = transactions.clone();
            let other = &transactions[(index + 5) % transactions.len()];
            let forged = forge_proof(&keys[bank], &recorded.remove(index), other);
            let [expected, actual] = [recorded.clone(), [recorded, vec![forged.clone()]].concat()]
                .map(|transactions| {
                    let mut ledger = cluster.lock_ledger();
                    ledger.remove_rounds();
                    ledger.append_round(&transactions);
                    let header = &ledger.records[0].record.header;
                    (header.balances_hash, header.proposer_order.clone())
                });
            match run_audit(create_audit(&cluster, None, ProofScope::Payments)).await {
                Ok(_) => assert_eq!(actual, expected, "submission {index} passed"),
                Err(AuditError { kind: AuditErrorKind::Transaction { id, .. }, .. }) => {
                    assert_eq!(id, get_id(&forged));
                    caught_banks.insert(bank);
                }
                Err(error) => panic!("{error}"),
            }
            run_audit(create_audit(&cluster, None, ProofScope::All)).await.unwrap_err();
        }
        // The ids decide whether the forged one of bank 2's equal submissions has the rank.
        caught_banks.remove(&2);
        assert_eq!(Vec::from_iter(caught_banks), expected_banks);
    }
}

#[tokio::test]
async fn downloads_and_counts_only_what_it_checks() {
    let (cluster, mut transactions) = start_cluster(vec![3, 2, 1]).await;
    transactions.push(sign_registration(
        &cluster.genesis,
        &cluster.get_consortium().bank_keys[6],
        1,
    ));
    cluster.lock_ledger().append_round(&transactions);
    let summary = run_audit(create_audit(&cluster, None, ProofScope::Payments)).await.unwrap();
    let counts = (summary.transaction_count, summary.proof_count);
    assert_eq!((counts, summary.trusted.unverified_proof_count), ((7, 6), Some(4)));
    assert!(summary.trusted.to_string().contains("4 submissions that cannot affect a payment"));

    let is_checked = |entry: &&Entry| match entry.outcome {
        Outcome::Scored { bank, rank, .. } => rank.is_some() && bank < 6,
        _ => true,
    };
    let entries = cluster.lock_ledger().records[0].record.entries.clone();
    let expected = entries.iter().filter(is_checked).map(|entry| entry.header.compute_id());
    assert_eq!(cluster.lock_ledger().served_ids, expected.collect());

    let full = run_audit(create_audit(&cluster, None, ProofScope::All)).await.unwrap();
    assert_eq!((full.proof_count, full.trusted.unverified_proof_count), (10, None));
    assert_eq!(
        (full.record_hash, full.total_rewards),
        (summary.record_hash, summary.total_rewards)
    );
}

#[tokio::test]
async fn an_export_of_the_payments_passes_no_full_audit() {
    let (cluster, transactions) = start_cluster(vec![3, 2, 1]).await;
    cluster.lock_ledger().append_round(&transactions);
    for scope in [ProofScope::All, ProofScope::Payments] {
        let (directory, reader) = (tempfile::tempdir().unwrap(), cluster.create_reader());
        let options = ExportOptions { scope, ..StartPoint::State.into() };
        let export =
            export_rounds(&reader, directory.path(), 1..=1, options, |_| {}).await.unwrap();
        let audit =
            |scope| run_audit(create_audit(&cluster, Some(Source::Export(export.clone())), scope));
        assert_eq!(audit(ProofScope::Payments).await.unwrap().proof_count, 6);
        match audit(ProofScope::All).await {
            Ok(summary) => assert_eq!((scope, summary.proof_count), (ProofScope::All, 10)),
            Err(error) => {
                assert!(scope == ProofScope::Payments && error.is_incomplete(), "{error}")
            }
        }
    }
}

#[tokio::test]
async fn a_full_audit_neither_resumes_nor_extends_one_of_the_payments() {
    let (cluster, mut transactions) = start_cluster(vec![3, 2, 1]).await;
    let key = &cluster.get_consortium().bank_keys[6];
    transactions[9] = forge_proof(key, &transactions[9], &transactions[0]);
    cluster.lock_ledger().append_round(&transactions);
    let directory = tempfile::tempdir().unwrap();
    let audit = |scope, rounds| {
        let log_path = Some(directory.path().join("audits.zka"));
        run_audit(Audit { rounds, log_path, ..create_audit(&cluster, None, scope) })
    };
    assert!(audit(ProofScope::Payments, 1..=2).await.unwrap_err().is_incomplete());
    cluster.lock_ledger().append_round(&[]);
    let error = audit(ProofScope::All, 1..=2).await.unwrap_err();
    assert!(error.round == 1 && !error.is_incomplete(), "{error}");

    let trusted = audit(ProofScope::Payments, 1..=1).await.unwrap().trusted;
    assert_eq!((trusted.resumed_round, trusted.unverified_proof_count), (Some(1), Some(4)));
    assert_eq!(audit(ProofScope::All, 2..=2).await.unwrap().trusted.audited_since_round, None);
}
