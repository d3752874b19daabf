//! What a seal waits for, and how long faulty validators and banks can make a record wait.

use zkpot_simulator::{
    Action, BankFault, Behavior, Cluster, Counter, HostSet, Setup, Submission, Violation,
};

use crate::support::{Steps, TestResult, build_submission, select_host, start_healthy_cluster};

const ROUND_MS: u64 = 600_000;
/// Covers the exchange from the seal to the record, and the step of [`Cluster::wait_until`].
const AGREEMENT_MS: u64 = 500;

/// Returns the time from the deadline until validator 0 has the record of round 1.
fn measure_record_delay(cluster: &mut Cluster) -> Result<u64, Violation> {
    cluster.run_until(ROUND_MS)?;
    cluster.wait_until("the record", |cluster| cluster.read_record(0, 1).is_some())?;
    Ok(cluster.get_time_ms() - ROUND_MS)
}

#[test]
fn a_byzantine_validator_and_its_banks_delay_a_record_by_the_settlement_interval() -> TestResult {
    for (settlement_interval_seconds, expected_ms) in [(Some(10), 10_000), (None, 60_000)] {
        let mut cluster = start_healthy_cluster(Setup {
            round_duration_ms: ROUND_MS,
            settlement_interval_seconds,
            bank_count: 100,
            byzantine: select_host(3),
            behaviors: Behavior::Idle | Behavior::WithholdAnnounced,
            ..Setup::new(4)
        })?;
        // One admission appears each second, like those of a backlog that shrinks.
        for bank in 0..100 {
            let fault = match bank % 10 {
                0 => BankFault::Collude,
                _ => BankFault::ShowCertificateOnlyTo(bank % 3, ROUND_MS + 1_000 * bank as u64),
            };
            cluster.start_bank(Submission { fault, ..build_submission(bank) })?;
        }
        let delay_ms = measure_record_delay(&mut cluster)?;
        assert!((expected_ms..=expected_ms + AGREEMENT_MS).contains(&delay_ms), "{delay_ms} ms");
    }
    Ok(())
}

#[test]
fn a_byzantine_validator_costs_rounds_of_4_seconds_no_submission() -> TestResult {
    for behavior in [Behavior::Idle, Behavior::WithholdAnnounced, Behavior::Equivocate] {
        let (byzantine, behaviors) = (select_host(3), behavior | Behavior::LieToClients);
        let setup = Setup { round_duration_ms: 4_000, byzantine, behaviors, ..Setup::new(4) };
        let mut cluster = start_healthy_cluster(setup)?;
        for index in 0..240 {
            cluster.run_until(4_050 + 500 * index as u64)?;
            assert!(cluster.save_submission(index % 8)? < 400, "{behavior:?}, submission {index}");
        }
        assert_eq!(cluster.get_coverage()[Counter::RefusedRecovering], 0, "{behavior:?}");
    }
    Ok(())
}

#[test]
fn crashed_validators_and_banks_around_the_deadline_cause_no_timeout() -> TestResult {
    let setup = Setup { round_duration_ms: ROUND_MS, bank_count: 100, ..Setup::new(7) };
    let mut cluster = Cluster::new(setup);
    cluster.stop_hosts(HostSet::of(5..7))?;
    for bank in 0..100 {
        cluster.run_until(ROUND_MS - 12 + bank as u64 / 8)?;
        cluster.start_bank(build_submission(bank))?;
    }
    let delay_ms = measure_record_delay(&mut cluster)?;
    assert!(delay_ms <= AGREEMENT_MS, "{delay_ms} ms");
    let coverage = cluster.get_coverage();
    assert!(coverage[Counter::BankWithdrew] > 0 && coverage[Counter::VoteByWitnesses] > 0);
    Ok(())
}

#[test]
fn withheld_certificates_delay_a_record_by_the_timeout_of_a_vote() -> TestResult {
    let mut cluster =
        start_healthy_cluster(Setup { round_duration_ms: ROUND_MS, ..Setup::new(7) })?;
    cluster.run_until(ROUND_MS - 150)?;
    for bank in 0..8 {
        let fault = BankFault::WithholdCertificate;
        cluster.start_bank(Submission { fault, ..build_submission(bank) })?;
    }
    let delay_ms = measure_record_delay(&mut cluster)?;
    assert!(delay_ms <= 5_000 + AGREEMENT_MS, "{delay_ms} ms");
    assert_eq!(cluster.get_coverage()[Counter::CertificateWithheld], 8);
    Ok(())
}

#[test]
fn validators_that_have_closed_wait_for_the_admission_that_the_last_witness_announces() -> TestResult
{
    let mut cluster =
        start_healthy_cluster(Setup { round_duration_ms: ROUND_MS, ..Setup::new(4) })?;
    // Validators 2 and 3 answer `late`, so the bank withdraws the vote of 0, and all three close.
    cluster.apply_action(Action::SetClocks(HostSet::of(2..4), 1_000))?;
    // Validator 1 votes after that. It reads the admission first, and its `Closed` reaches the
    // others before they read the bank's copy.
    cluster.apply_action(Action::SlowVerifiers(select_host(1), 800))?;
    cluster.apply_action(Action::SlowApis(HostSet::of([0, 2, 3]), 100))?;
    cluster.run_until(ROUND_MS - 50)?;
    let process = cluster.start_bank(build_submission(0))?;
    // The monitor fails if a quorum of manifests lacks the transaction.
    assert_eq!(cluster.count_entries(1)?, 1);
    cluster.expect_receipt(process)?;
    let coverage = cluster.get_coverage();
    assert_eq!([Counter::BankWithdrew, Counter::AcceptedByWitnesses].map(|c| coverage[c]), [1, 1]);
    Ok(())
}
