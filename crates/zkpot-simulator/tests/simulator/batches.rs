//! Processors, which send the transactions of several banks in one batch.

use zkpot_api::{AdmissionProof, ErrorCode};
use zkpot_simulator::{
    Action, BankFault, Behavior, Cluster, Counter, HostSet, Setup, Submission, TransactionKind,
    Violation,
};
use zkpot_submission::SubmitOutcome;

use crate::support::*;

/// Starts a processor, and returns the index of its first member's process.
fn start_batch(
    cluster: &mut Cluster,
    members: impl IntoIterator<Item = Submission>,
) -> Result<usize, Violation> {
    let first_index = cluster.get_bank_processes().len();
    cluster.apply_action(Action::StartBatch(members.into_iter().collect()))?;
    Ok(first_index)
}

fn build_member(bank: usize, kind: TransactionKind) -> Submission {
    Submission::new(bank, 1, kind)
}

/// Returns four validators, of which the last one has `behavior`.
fn build_setup(seed: u64, behavior: Behavior) -> Setup {
    Setup { seed, byzantine: select_host(3), behaviors: behavior.into(), ..Setup::new(4) }
}

#[test]
fn each_member_gets_a_receipt_of_its_batch() -> TestResult {
    for transport in TRANSPORTS {
        let mut cluster = start_healthy_cluster(Setup::new(7))?;
        let members = (0..8).map(|bank| Submission { transport, ..build_submission(bank) });
        let first = start_batch(&mut cluster, members)?;
        for process in first..first + 8 {
            let (outcome, _) = cluster.wait_for_outcome(process)?;
            let is_expected =
                matches!(outcome, SubmitOutcome::Saved(AdmissionProof::BatchReceipt(_)));
            assert!(is_expected, "expected a batch receipt, got {outcome:?}");
        }
        assert_eq!(cluster.count_entries(1)?, 8);
    }
    Ok(())
}

#[test]
fn before_rules_version_4_a_processor_sends_each_member_alone() -> TestResult {
    let mut cluster = start_healthy_cluster(Setup { genesis_rules_version: 3, ..Setup::new(4) })?;
    start_batch(&mut cluster, [0, 1].map(build_submission))?;
    assert_eq!(cluster.count_entries(1)?, 2);
    assert_eq!(cluster.get_coverage()[Counter::BatchAdmissionStored], 0);
    Ok(())
}

#[test]
fn refused_members_cost_the_others_nothing() -> TestResult {
    let behaviors = [Behavior::StallClients, Behavior::SkipChecks, Behavior::LieToClients];
    for (seed, behavior) in (0..12).zip(behaviors.into_iter().cycle()) {
        let mut cluster = start_healthy_cluster(build_setup(seed, behavior))?;
        let refused = [
            (TransactionKind::InflatedScore, ErrorCode::InvalidProof),
            (TransactionKind::UnknownBank, ErrorCode::UnknownBank),
            (TransactionKind::InvalidSignature, ErrorCode::InvalidSignature),
        ];
        let members = refused.iter().map(|(kind, _)| build_member(1, kind.clone()));
        let within_limit = (0..=8).map(|score| build_member(0, TransactionKind::Submission(score)));
        let first = start_batch(&mut cluster, members.chain(within_limit))?;
        for (process, (_, code)) in (first..).zip(refused) {
            cluster.expect_refusal(process, code)?;
        }
        (first + 3..first + 11)
            .try_for_each(|process| cluster.expect_receipt(process).map(drop))?;
        cluster.expect_refusal(first + 11, ErrorCode::SubmissionLimit)?;
        assert_eq!(cluster.count_entries(1)?, 8);
    }
    Ok(())
}

#[test]
fn a_demoted_proof_delays_no_other_member() -> TestResult {
    const COST_MS: u64 = 1_000;
    let mut cluster = start_healthy_cluster(Setup::new(4))?;
    cluster.apply_action(Action::SlowVerifiers(HostSet::ALL, COST_MS))?;
    let members = (0..4).map(|score| build_member(0, TransactionKind::Submission(score)));
    let first = start_batch(&mut cluster, members)?;
    let latency_ms = cluster.expect_receipt(first)?;
    assert!(latency_ms < 2 * COST_MS, "the first member took {latency_ms} ms");
    let latency_ms = cluster.expect_receipt(first + 3)?;
    assert!(latency_ms >= 4 * COST_MS, "the last member took {latency_ms} ms");
    Ok(())
}

/// The certificate of the other member includes it, and the liar uses that.
#[test]
fn a_cancelled_member_is_unknown_and_may_be_recorded() -> TestResult {
    let mut recorded_count = 0;
    for seed in 0..8 {
        let mut cluster = start_healthy_cluster(build_setup(seed, Behavior::SkipChecks))?;
        let cancelled = Submission { cancel_delay_ms: Some(1), ..build_submission(1) };
        let first = start_batch(&mut cluster, [build_submission(0), cancelled])?;
        cluster.expect_receipt(first)?;
        let (outcome, _) = cluster.wait_for_outcome(first + 1)?;
        assert!(matches!(outcome, SubmitOutcome::Unknown { .. }), "{outcome:?}");
        recorded_count += cluster.count_entries(1)? - 1;
    }
    assert!(recorded_count > 0, "no liar completed the certificate");
    Ok(())
}

#[test]
fn the_round_does_not_wait_for_a_batch_whose_last_member_is_cancelled() -> TestResult {
    let mut cluster = start_healthy_cluster(Setup { bank_latency_ms: 100..=100, ..Setup::new(4) })?;
    cluster.run_until(ROUND_MS - 500)?;
    start_batch(&mut cluster, [Submission { cancel_delay_ms: Some(150), ..build_submission(0) }])?;
    assert_eq!(cluster.count_entries(1)?, 0);
    let delay_ms = cluster.get_time_ms() - ROUND_MS;
    assert!(delay_ms < 1_000, "the report took {delay_ms} ms");
    Ok(())
}

#[test]
fn a_restarted_processor_saves_the_on_time_member_and_not_the_late_one() -> TestResult {
    for (seed, behavior) in
        (0..8).zip([Behavior::SkipChecks, Behavior::AnswerLate].into_iter().cycle())
    {
        let mut cluster = start_healthy_cluster(build_setup(seed, behavior))?;
        cluster.run_until(ROUND_MS - 500)?;
        let crashing = Submission { fault: BankFault::CrashAfterSending, ..build_submission(0) };
        start_batch(&mut cluster, [crashing])?;
        cluster.run_until(ROUND_MS + 500)?;
        let first = start_batch(&mut cluster, [1, 0].map(build_submission))?;
        cluster.expect_refusal(first, ErrorCode::Late)?;
        cluster.expect_receipt(first + 1)?;
        assert_eq!(cluster.count_entries(1)?, 1);
    }
    Ok(())
}

#[test]
fn a_second_processor_gets_a_receipt_with_the_certificate_of_the_first() -> TestResult {
    let mut cluster = start_healthy_cluster(Setup::new(4))?;
    let first = start_batch(&mut cluster, [0, 1].map(build_submission))?;
    cluster.expect_receipt(first + 1)?;
    let second = start_batch(&mut cluster, [2, 1].map(build_submission))?;
    let lone = cluster.start_bank(build_submission(0))?;
    [second, second + 1, lone]
        .into_iter()
        .try_for_each(|each| cluster.expect_receipt(each).map(drop))?;
    assert!(cluster.get_coverage()[Counter::AnsweredWithOtherBatch] > 0);
    assert_eq!(cluster.count_entries(1)?, 3);
    Ok(())
}

#[test]
fn a_member_that_is_sent_again_after_its_record_is_saved() -> TestResult {
    let mut cluster = start_healthy_cluster(Setup::new(4))?;
    start_batch(&mut cluster, [build_submission(0)])?;
    cluster.wait_until_reported(1)?;
    let first = start_batch(&mut cluster, [0, 1].map(build_submission))?;
    let latency_ms = cluster.expect_receipt(first)?;
    assert!(latency_ms < 1_000, "the recorded member took {latency_ms} ms");
    cluster.expect_refusal(first + 1, ErrorCode::Late)
}

/// The admission arrives 1.7 s after the deadline, so only the member's open votes keep the round open.
#[test]
fn a_withdrawal_ends_only_the_votes_for_its_own_members_and_batch() -> TestResult {
    let setup =
        Setup { round_duration_ms: 2 * ROUND_MS, bank_latency_ms: 900..=900, ..Setup::new(4) };
    let cancelled = |bank| Submission { cancel_delay_ms: Some(100), ..build_submission(bank) };
    for batches in [
        vec![vec![build_submission(0), cancelled(1)]],
        vec![
            vec![build_submission(0)],
            vec![cancelled(0), build_member(1, TransactionKind::InflatedScore)],
        ],
    ] {
        let mut cluster = start_healthy_cluster(setup.clone())?;
        cluster.run_until(2 * ROUND_MS - 1_000)?;
        batches.into_iter().try_for_each(|members| start_batch(&mut cluster, members).map(drop))?;
        cluster.expect_receipt(0)?;
    }
    Ok(())
}
