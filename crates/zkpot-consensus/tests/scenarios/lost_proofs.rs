//! Admissions whose voters have lost their disks, or cannot be reached (rule S6).

use std::time::Duration;

use zkpot_consensus::DataOrigin::{Confirmed, Original};
use zkpot_consensus::{MemoryStorage, Message};
use zkpot_ledger::Admission;

use crate::bank::{Bank, count_acks};
use crate::cluster::{Cluster, ROUND_DURATION, seconds};
use crate::rollback::start_validators;

/// Returns 4 validators, and an admission for which all but validator 0 have voted.
fn start_with_admission() -> (Cluster, Bank, Admission) {
    let mut cluster = Cluster::start(4);
    let bank = Bank::new(cluster.sign_submission(0, 1));
    let admission = bank.collect_votes(&mut cluster, 1..4);
    (cluster, bank, admission)
}

fn replace_voters_disks(cluster: &mut Cluster) {
    for index in 1..4 {
        cluster.stop(index);
        cluster.nodes[index].disk = MemoryStorage::new(cluster.genesis.clone());
    }
    start_validators(cluster, 1..4, Confirmed);
}

#[test]
fn a_certificate_whose_voters_lost_their_disks_gets_no_receipt_and_is_not_recorded() {
    let (mut cluster, _, admission) = start_with_admission();
    replace_voters_disks(&mut cluster);
    start_validators(&mut cluster, 0..1, Confirmed);
    cluster.run_for(seconds(2));
    assert_eq!(count_acks(&mut cluster, &admission, 0..4), 0);
    let id = cluster.save(&cluster.sign_submission(1, 1));
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
    cluster.run_until(seconds(5), |cluster| cluster.get_status(0).backfilled_round == 1);
}

#[test]
fn a_survivor_omits_an_admission_that_it_stored_without_the_transaction() {
    let (mut cluster, _, admission) = start_with_admission();
    cluster.drop_messages(|_, _, message| matches!(message, Message::Transactions(..)));
    assert_eq!(count_acks(&mut cluster, &admission, [0]), 1);
    replace_voters_disks(&mut cluster);
    start_validators(&mut cluster, 0..1, Original);
    cluster.heal();
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION + seconds(5)), []);
}

#[test]
fn a_bank_that_sends_a_lost_transaction_again_is_recorded() {
    let (mut cluster, bank, admission) = start_with_admission();
    replace_voters_disks(&mut cluster);
    cluster.run_for(seconds(2));
    count_acks(&mut cluster, &admission, 0..4);
    cluster.run_for(seconds(10));
    bank.send_requests(&mut cluster, [1]);
    cluster.run_for(seconds(5));
    assert_eq!(count_acks(&mut cluster, &admission, 0..4), 4);
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [bank.id]);
}

/// One voter loses its disk and one is silent, so only f + 1 validators deny the transaction.
#[test]
fn an_admission_is_not_omitted_while_a_voter_may_hold_the_transaction() {
    let (mut cluster, bank, admission) = start_with_admission();
    cluster.drop_messages(|from, _, message| {
        from >= 2 && matches!(message, Message::Transactions(..) | Message::Round(..))
    });
    assert_eq!(count_acks(&mut cluster, &admission, 0..2), 2);
    cluster.wipe(1);
    cluster.restart(0);
    cluster.run_to(2 * ROUND_DURATION);
    cluster.stop(3);
    cluster.heal();
    assert_eq!(cluster.wait_for_report(1, seconds(30)), [bank.id]);
}

/// A known issue: a signed manifest cannot be taken back.
#[test]
#[should_panic(expected = "a lost transaction is recorded")]
fn a_manifest_that_precedes_the_loss_lists_no_lost_transaction() {
    use zkpot_consensus::RoundMessage::{Manifest, Proposal};
    let (mut cluster, _, admission) = start_with_admission();
    cluster.run_for(seconds(10));
    cluster.drop_messages(|_, to, message| {
        matches!(message, Message::Transactions(..) | Message::Round(_, Proposal(..)))
            || to != 0 && matches!(message, Message::Round(_, Manifest(_)))
    });
    count_acks(&mut cluster, &admission, 0..4);
    cluster.run_to(ROUND_DURATION + seconds(1));
    replace_voters_disks(&mut cluster);
    cluster.heal();
    cluster.run_until(2 * ROUND_DURATION, |cluster| cluster.get_status(0).final_round >= 1);
    let record = zkpot_consensus::HistoryReader::read_record(&cluster.nodes[0].disk, 1).unwrap();
    assert!(record.record.entries.is_empty(), "a lost transaction is recorded");
}

#[test]
fn emptied_validators_wait_for_a_slow_survivor_that_holds_the_transaction() {
    let mut cluster = Cluster::start(4);
    let id = cluster.save(&cluster.sign_submission(0, 1));
    cluster.run_for(seconds(1));
    cluster.drop_messages(|from, _, message| {
        use zkpot_consensus::RoundMessage::{Manifest, Proposal};
        from == 0
            && matches!(
                message,
                Message::Transactions(..) | Message::Round(_, Manifest(_) | Proposal(..))
            )
    });
    replace_voters_disks(&mut cluster);
    cluster.run_to(ROUND_DURATION + seconds(30));
    cluster.heal();
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
}

#[test]
fn a_receipt_from_after_the_last_interruption_is_recorded() {
    let (mut cluster, bank, admission) = start_with_admission();
    replace_voters_disks(&mut cluster);
    cluster.run_for(seconds(2));
    start_validators(&mut cluster, 0..4, Original);
    cluster.run_for(seconds(2));
    assert_eq!(count_acks(&mut cluster, &admission, 0..4), 4);
    cluster.run_until(2 * ROUND_DURATION, |cluster| cluster.get_status(0).final_round >= 1);
    let record = zkpot_consensus::HistoryReader::read_record(&cluster.nodes[0].disk, 1).unwrap();
    assert!(record.record.find_entry_index(bank.id).is_some());
}

#[test]
fn a_peer_that_denies_nothing_delays_a_round_with_a_lost_transaction_only_for_a_limited_time() {
    let (mut cluster, _, admission) = start_with_admission();
    cluster.drop_messages(|from, _, message| {
        from == 0 && matches!(message, Message::Transactions(..) | Message::Round(..))
    });
    replace_voters_disks(&mut cluster);
    cluster.run_for(seconds(2));
    count_acks(&mut cluster, &admission, 1..4);
    cluster.run_until(3 * ROUND_DURATION, |cluster| cluster.get_status(1).final_round >= 1);
}

fn wait_until_ready(cluster: &mut Cluster, index: usize) {
    cluster.run_until(seconds(10), |cluster| {
        let status = cluster.get_status(index);
        status.has_quorum && !status.is_fetching_transactions
    });
}

#[test]
fn validators_that_are_emptied_in_turn_once_ready_keep_a_receipt() {
    let mut cluster = Cluster::start(4);
    let id = cluster.save(&cluster.sign_submission(0, 1));
    for index in 0..4 {
        // The proof is slower than the recovery, and arrives only if the operator waits for it.
        cluster.drop_messages(|_, _, message| matches!(message, Message::Transactions(..)));
        cluster.wipe(index);
        cluster.run_for(seconds(2));
        if cluster.get_status(index).is_fetching_transactions {
            cluster.heal();
        }
        wait_until_ready(&mut cluster, index);
    }
    cluster.heal();
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION + seconds(5)), [id]);
}

#[test]
fn a_lost_transaction_does_not_delay_readiness_until_the_deadline() {
    let (mut cluster, _, admission) = start_with_admission();
    cluster.drop_messages(|_, _, message| matches!(message, Message::Transactions(..)));
    assert_eq!(count_acks(&mut cluster, &admission, [0]), 1);
    replace_voters_disks(&mut cluster);
    cluster.run_for(seconds(2));
    assert!(cluster.get_status(1).is_fetching_transactions);
    cluster.heal();
    (1..4).for_each(|index| wait_until_ready(&mut cluster, index));
    assert_eq!(cluster.get_status(1).final_round, 0);
}

#[test]
fn a_rebuilt_validator_awaits_a_transaction_after_its_round_is_final() {
    let mut cluster = Cluster::start(4);
    cluster.save(&cluster.sign_submission(0, 1));
    cluster.drop_messages(|_, to, message| to == 0 && matches!(message, Message::Transactions(..)));
    cluster.wipe(0);
    cluster.run_until(2 * ROUND_DURATION, |cluster| cluster.get_status(0).final_round == 1);
    assert!(cluster.get_status(0).is_fetching_transactions);
    cluster.heal();
    wait_until_ready(&mut cluster, 0);
}

/// A known issue: no validator has the proof, so the record either omits it or cannot be audited.
#[test]
#[should_panic(expected = "a receipt is void")]
fn a_receipt_survives_the_loss_of_all_its_voters_disks() {
    let (mut cluster, bank, admission) = start_with_admission();
    cluster.drop_messages(|_, _, message| matches!(message, Message::Transactions(..)));
    assert_eq!(count_acks(&mut cluster, &admission, 0..4), 4);
    replace_voters_disks(&mut cluster);
    start_validators(&mut cluster, 0..1, Original);
    cluster.heal();
    let recorded_ids = cluster.wait_for_report(1, ROUND_DURATION + seconds(5));
    assert!(recorded_ids.contains(&bank.id), "a receipt is void");
}

/// The voters return on empty disks after T + S, the last one `last_delay` after the others.
fn assert_omitted_after_late_return(last_delay: Duration) {
    let (mut cluster, _, admission) = start_with_admission();
    for index in 1..4 {
        cluster.stop(index);
        cluster.nodes[index].disk = MemoryStorage::new(cluster.genesis.clone());
    }
    assert_eq!(count_acks(&mut cluster, &admission, [0]), 1);
    let interval_ms = cluster.genesis.get_settlement_interval_ms();
    cluster.run_to(ROUND_DURATION + Duration::from_millis(interval_ms) + seconds(2));
    start_validators(&mut cluster, 1..3, Confirmed);
    cluster.run_for(last_delay);
    start_validators(&mut cluster, 3..4, Confirmed);
    cluster.run_until(2 * ROUND_DURATION, |cluster| cluster.get_status(0).final_round >= 1);
    let record = zkpot_consensus::HistoryReader::read_record(&cluster.nodes[0].disk, 1).unwrap();
    assert!(record.record.entries.is_empty(), "a lost transaction is recorded");
}

#[test]
fn a_survivor_omits_a_lost_transaction_if_the_voters_return_after_the_settlement_interval() {
    assert_omitted_after_late_return(Duration::ZERO);
}

#[test]
fn a_survivor_waits_for_the_denial_of_a_voter_that_returns_after_the_quorum() {
    assert_omitted_after_late_return(seconds(10));
}

/// Validators 1 to 3 return on empty disks, the last one `last_delay` after the others, if that is given.
fn assert_not_ready_beside_slow_survivor(last_delay: Option<Duration>) {
    let mut cluster = Cluster::start(4);
    cluster.save(&cluster.sign_submission(0, 1));
    cluster.run_for(seconds(1));
    cluster.drop_messages(|from, _, message| {
        from == 0 && matches!(message, Message::Transactions(..))
    });
    for index in 1..4 {
        cluster.stop(index);
        cluster.nodes[index].disk = MemoryStorage::new(cluster.genesis.clone());
    }
    start_validators(&mut cluster, 1..3, Confirmed);
    if let Some(delay) = last_delay {
        cluster.run_for(delay);
    }
    start_validators(&mut cluster, 3..4, Confirmed);
    cluster.run_for(seconds(30));
    let is_fetching = |index| cluster.get_status(index).is_fetching_transactions;
    assert!((1..3).all(is_fetching), "a validator is ready without the proof");
    cluster.heal();
    (1..4).for_each(|index| wait_until_ready(&mut cluster, index));
}

#[test]
fn the_denials_of_an_emptied_quorum_do_not_make_it_ready_beside_a_slow_survivor() {
    assert_not_ready_beside_slow_survivor(Some(seconds(2)));
}

/// A known issue: recovery ends with the answers of a quorum, which need not include the survivor's.
#[test]
#[should_panic(expected = "a validator is ready without the proof")]
fn an_emptied_quorum_that_recovers_without_the_survivor_waits_for_its_proofs() {
    assert_not_ready_beside_slow_survivor(None);
}
