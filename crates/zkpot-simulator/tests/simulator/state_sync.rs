//! Validators that start from a peer's state (rules R11 and R12).

use zkpot_consensus::{Message, StateQuery};
use zkpot_ledger::{Digest, RecordHash, Round};
use zkpot_simulator::{
    Action, Behavior, Cluster, Counter, Crash, DiskFault, FOREVER_MS, HostIndex, HostSet,
    Membership, MessageKind, Setup, TransactionKind, Violation,
};

use crate::support::{Steps, TestResult, select_host, start_cluster};

const ALL: HostSet = HostSet::ALL;
/// More than `max_replay_round_count`.
pub const DISTANT_ROUND: Round = 20;

pub fn build_setup(validator_count: usize) -> Setup {
    Setup { round_duration_ms: 4_000, ..Setup::new(validator_count) }
}

pub fn record_change(cluster: &mut Cluster, edits: Vec<Membership>) -> TestResult {
    let round = cluster.get_round_at(cluster.get_time_ms());
    let process = cluster.send_transaction(0, round, TransactionKind::Change(edits))?;
    cluster.expect_receipt(process)?;
    cluster.run_until((round + 2) * build_setup(4).round_duration_ms)
}

pub fn wipe_host(cluster: &mut Cluster, host: HostIndex) -> TestResult {
    let crash = Crash::from_downtime(0).with_disk_fault(DiskFault::Wipe);
    cluster.apply_action(Action::Crash(select_host(host), crash))
}

/// Returns the milliseconds until `host` has recovered.
fn measure_recovery(cluster: &mut Cluster, host: HostIndex) -> Result<u64, Violation> {
    let start_ms = cluster.get_time_ms();
    while cluster.is_recovering(host) && cluster.get_time_ms() < start_ms + 120_000 {
        cluster.run_for(10)?;
    }
    Ok(cluster.get_time_ms() - start_ms)
}

fn count_adoptions(cluster: &Cluster) -> u64 {
    cluster.get_coverage()[Counter::StateAdopted]
}

#[test]
fn the_time_until_an_empty_validator_votes_does_not_grow_with_the_history() -> TestResult {
    let measure_at_age = |round_count| {
        let mut cluster = start_cluster(Setup { latency_ms: 40..=40, ..build_setup(4) })?;
        cluster.wait_until_reported(round_count)?;
        wipe_host(&mut cluster, 0)?;
        let time_ms = measure_recovery(&mut cluster, 0)?;
        // The quorum needs its vote, and in the end it holds every record.
        cluster.finish_without(select_host(3)).map(|()| time_ms)
    };
    let (young_ms, aged_ms) = (measure_at_age(200)?, measure_at_age(2_000)?);
    assert!(young_ms < 1_000 && aged_ms < young_ms + 100, "{young_ms} ms and {aged_ms} ms");
    Ok(())
}

/// A validator without the withdrawn digests would list the repeated withdrawal, and decide another record.
#[test]
fn a_validator_that_adopts_a_state_knows_the_withdrawn_holdouts() -> TestResult {
    let mut cluster = start_cluster(Setup { has_curator: true, ..build_setup(4) })?;
    let first = cluster.send_transaction(0, 1, TransactionKind::Withdrawal(7))?;
    cluster.expect_receipt(first)?;
    cluster.wait_until_reported(DISTANT_ROUND)?;
    wipe_host(&mut cluster, 0)?;
    measure_recovery(&mut cluster, 0)?;
    assert_eq!(count_adoptions(&cluster), 1);
    cluster.stop_hosts(select_host(3))?;
    let round = cluster.get_round_at(cluster.get_time_ms());
    for digest_byte in [7, 8] {
        let process =
            cluster.send_transaction(0, round, TransactionKind::Withdrawal(digest_byte))?;
        cluster.expect_receipt(process)?;
    }
    cluster.run_until((round + 1) * build_setup(4).round_duration_ms)?;
    let record = cluster.read_record(0, round).expect("the round is final");
    let digests = record.record.header.get_withdrawals().iter().map(|body| body.digest.0[0]);
    assert_eq!(Vec::from_iter(digests), [8]);
    cluster.finish_without(select_host(3))
}

#[test]
fn ten_liars_delay_an_empty_validator_by_under_5_seconds() -> TestResult {
    // The peers with the lowest keys are asked first, so each third of them lies in turn.
    for byzantine in [1..11, 11..21, 21..31].map(HostSet::of) {
        let (behaviors, latency_ms) = (Behavior::LieInCatchUp.into(), 40..=40);
        let mut cluster =
            start_cluster(Setup { byzantine, behaviors, latency_ms, ..build_setup(31) })?;
        cluster.save_submission(0)?;
        cluster.wait_until_reported(DISTANT_ROUND)?;
        wipe_host(&mut cluster, 0)?;
        let time_ms = measure_recovery(&mut cluster, 0)?;
        assert!(time_ms < 5_000 && count_adoptions(&cluster) == 1, "{time_ms} ms");
        cluster.finish_without(HostSet::EMPTY)?;
    }
    Ok(())
}

#[test]
fn a_check_that_outlasts_the_attempt_does_not_cause_a_replay() -> TestResult {
    let mut cluster = start_cluster(build_setup(4))?;
    cluster.wait_until_reported(DISTANT_ROUND)?;
    cluster.apply_action(Action::SlowReads(select_host(0), 10_000))?;
    wipe_host(&mut cluster, 0)?;
    assert!(measure_recovery(&mut cluster, 0)? >= 10_000);
    assert_eq!(count_adoptions(&cluster), 1);
    cluster.finish_without(HostSet::EMPTY)
}

#[test]
fn a_flood_of_requests_gets_one_snapshot_a_second() -> TestResult {
    let mut cluster = start_cluster(build_setup(4))?;
    cluster.wait_until_reported(1)?;
    cluster.intercept_messages(select_host(3));
    for _ in 0..100 {
        cluster.impersonate_validator(3, 0, Message::SnapshotRequest(1));
        cluster.run_for(50)?;
    }
    let messages = cluster.take_intercepted_messages();
    let snapshots = messages.iter().filter(|(.., message)| matches!(message, Message::Snapshot(_)));
    assert_eq!(snapshots.count(), 6);
    Ok(())
}

#[test]
fn it_votes_without_the_earlier_records_and_resumes_their_download_after_a_restart() -> TestResult {
    let mut cluster = start_cluster(build_setup(4))?;
    cluster.save_submission(0)?;
    cluster.wait_until_reported(DISTANT_ROUND)?;
    cluster.cut_links(ALL, select_host(0), MessageKind::History)?;
    wipe_host(&mut cluster, 0)?;
    measure_recovery(&mut cluster, 0)?;
    cluster.stop_hosts(select_host(3))?;
    cluster.apply_action(Action::Crash(select_host(0), Crash::from_downtime(0)))?;
    measure_recovery(&mut cluster, 0)?;
    cluster.save_submission(1)?;
    let status = cluster.get_status(0).expect("it runs");
    assert_eq!((status.first_stored_round, status.backfilled_round), (DISTANT_ROUND, 0));
    assert!(cluster.read_record(0, 1).is_none());
    cluster.finish_without(select_host(3))
}

#[test]
fn a_liar_that_is_the_only_source_gets_no_altered_record_or_certificate_stored() -> TestResult {
    for seed in 0..10 {
        let (byzantine, behaviors) = (select_host(3), Behavior::LieInCatchUp.into());
        let mut cluster = start_cluster(Setup { seed, byzantine, behaviors, ..build_setup(4) })?;
        cluster.save_submission(0)?;
        cluster.wait_until_reported(DISTANT_ROUND)?;
        cluster.cut_links(ALL - byzantine, select_host(0), MessageKind::History)?;
        wipe_host(&mut cluster, 0)?;
        cluster.run_for(60_000)?;
        assert!(cluster.get_coverage()[Counter::FalseHistorySent] > 0, "seed {seed}");
        cluster.finish_without(HostSet::EMPTY)?;
    }
    Ok(())
}

#[test]
fn a_running_validator_that_was_cut_off_twice_fills_both_gaps() -> TestResult {
    let mut cluster = start_cluster(build_setup(4))?;
    for count in 1..=2 {
        cluster.save_submission(0)?;
        cluster.apply_action(Action::Isolate(select_host(0), DISTANT_ROUND * 4_000))?;
        cluster.cut_links(ALL, select_host(0), MessageKind::History)?;
        cluster.run_for(DISTANT_ROUND * 4_000 + 5_000)?;
        assert_eq!(count_adoptions(&cluster), count);
    }
    cluster.finish_without(select_host(3))
}

#[test]
fn a_disjoint_committee_starts_from_a_state_and_then_takes_over_the_history() -> TestResult {
    let mut cluster = start_cluster(Setup { spare_count: 4, ..build_setup(4) })?;
    cluster.save_submission(0)?;
    cluster.run_until(DISTANT_ROUND * 4_000)?;
    cluster.cut_links(ALL, ALL, MessageKind::History)?;
    record_change(&mut cluster, (0..4).map(|host| Membership::Replace(host, 4 + host)).collect())?;
    assert_eq!(count_adoptions(&cluster), 4);
    // This is the new committee's first round.
    cluster.save_submission(0)?;
    cluster.run_for(20_000)?;
    cluster.finish_without(HostSet::EMPTY)
}

#[test]
fn an_empty_validator_follows_changes_until_one_genesis_validator_is_left() -> TestResult {
    let mut cluster = start_cluster(Setup { spare_count: 3, ..build_setup(4) })?;
    for host in 1..4 {
        record_change(&mut cluster, vec![Membership::RotateBankKey(host)])?;
        record_change(&mut cluster, vec![Membership::Replace(host, 3 + host)])?;
    }
    cluster.wait_until_reported(DISTANT_ROUND)?;
    cluster.stop_hosts(HostSet::of(1..4))?;
    cluster.cut_links(ALL, select_host(6), MessageKind::History)?;
    wipe_host(&mut cluster, 6)?;
    assert!(measure_recovery(&mut cluster, 6)? < 1_000);
    assert_eq!(cluster.get_coverage()[Counter::StateAdoptedAfterCommitteeChange], 1);
    // The three retired validators stay its peers until it holds their rounds (rule V3).
    let count_peers = |cluster: &Cluster| cluster.get_status(6).map(|status| status.peers.len());
    assert_eq!(count_peers(&cluster), Some(6));
    cluster.finish_without(HostSet::of(1..5))?;
    assert_eq!(count_peers(&cluster), Some(3));
    Ok(())
}

#[test]
fn a_ledger_is_replayed_without_delay_until_it_has_rules_version_3() -> TestResult {
    let mut cluster = start_cluster(Setup { genesis_rules_version: 2, ..build_setup(4) })?;
    cluster.save_submission(0)?;
    cluster.wait_until_reported(DISTANT_ROUND)?;
    for expected_count in [0, 1] {
        wipe_host(&mut cluster, 0)?;
        assert!(measure_recovery(&mut cluster, 0)? < 1_000);
        assert_eq!(count_adoptions(&cluster), expected_count);
        if expected_count == 0 {
            record_change(&mut cluster, vec![Membership::RaiseRulesVersion])?;
            cluster.run_for(5_000)?;
        }
    }
    cluster.finish_without(select_host(3))
}

/// Two of seven are too few to confirm a state, so the five others must replay their records.
#[test]
fn a_wiped_quorum_continues_the_history_of_the_f_others() -> TestResult {
    let mut cluster = start_cluster(build_setup(7))?;
    cluster.save_submission(0)?;
    cluster.wait_until_reported(DISTANT_ROUND)?;
    (0..5).try_for_each(|host| wipe_host(&mut cluster, host))?;
    cluster.run_for(20_000)?;
    // Rule R8: the f others may have missed a round, so one operator confirms that they have not.
    assert!((0..5).all(|host| cluster.is_awaiting_answers(host)
        && cluster.read_record(host, DISTANT_ROUND).is_some()));
    cluster.stop_hosts(select_host(0))?;
    cluster.confirm_ledger(0);
    cluster.finish_without(HostSet::EMPTY)
}

#[test]
fn a_validator_confirms_no_state_to_a_peer_whose_last_record_it_lacks() -> TestResult {
    let mut cluster = start_cluster(build_setup(4))?;
    cluster.wait_until_reported(3)?;
    cluster.apply_action(Action::Pause(select_host(3), FOREVER_MS))?;
    cluster.intercept_messages(select_host(3));
    let own_hash = cluster.read_record(0, 1).expect("it is reported").record.header.compute_hash();
    for (record_hash, expected_count) in [(own_hash, 2), (RecordHash([7; 32]), 0)] {
        let query =
            StateQuery { challenge: Digest([1; 32]), final_round: 1, record_hash, min_round: 2 };
        cluster.impersonate_validator(3, 0, Message::StateQuery(query));
        cluster.run_for(100)?;
        let count = cluster.take_intercepted_messages().into_iter().find_map(|sent| match sent {
            (0, _, Message::StateSummary(_, hashes)) => Some(hashes.len()),
            _ => None,
        });
        assert_eq!(count, Some(expected_count));
    }
    Ok(())
}
