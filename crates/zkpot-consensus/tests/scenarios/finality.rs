//! Sealing, agreement and reporting (rules S, C and P).

use zkpot_consensus::{Event, HistoryReader, Message, Phase, Refusal, Response, RoundMessage};
use zkpot_ledger::claims::View;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Intent, LedgerState, TransactionId};

use crate::bank::{Bank, count_acks};
use crate::cluster::{
    Cluster, ROUND_DURATION, SETTLEMENT_INTERVAL, VALID_PROOF, milliseconds, seconds,
};

fn list_first_proposers(cluster: &Cluster, count: usize) -> Vec<usize> {
    let state = LedgerState::from_genesis(cluster.genesis.clone());
    state.get_proposer_order()[..count].iter().map(|index| usize::from(*index)).collect()
}

#[test]
fn a_round_is_reported_three_round_trips_after_its_deadline() {
    let round_trip = milliseconds(250);
    let mut cluster = Cluster::start_with(TestConsortium::new(1, 7, 1), round_trip / 2);
    let id = cluster.save(&cluster.sign_submission(0, 1));
    cluster.run_to(ROUND_DURATION);
    assert_eq!(cluster.wait_for_report(1, 3 * round_trip + milliseconds(20)), [id]);
}

#[test]
fn the_winners_delegate_proposes_the_next_round() {
    let mut cluster = Cluster::start(4);
    for (bank_index, score) in [(1, 10), (3, 90), (2, 50)] {
        cluster.save(&cluster.consortium.sign_submission(bank_index, 1, score, VALID_PROOF));
    }
    cluster.wait_for_report(1, ROUND_DURATION);
    cluster.drop_messages(|from, _, message| {
        from != 3 && matches!(message, Message::Round(_, RoundMessage::Proposal(..)))
    });
    cluster.run_to(2 * ROUND_DURATION);
    cluster.wait_for_report(2, milliseconds(30));
}

#[test]
fn ten_proposers_that_are_long_dead_cost_no_timeout() {
    let mut cluster = Cluster::start(31);
    list_first_proposers(&cluster, 10).into_iter().for_each(|index| cluster.stop(index));
    let id = cluster.save(&cluster.sign_submission(0, 1));
    cluster.run_to(ROUND_DURATION);
    assert_eq!(cluster.wait_for_report(1, milliseconds(30)), [id]);
}

#[test]
fn ten_proposers_that_freeze_at_the_deadline_cost_one_detection_time() {
    let mut cluster = Cluster::start(31);
    cluster.run_to(ROUND_DURATION);
    list_first_proposers(&cluster, 10).into_iter().for_each(|index| cluster.stop(index));
    cluster.wait_for_report(1, milliseconds(800));
}

#[test]
fn a_closed_connection_is_suspected_at_once() {
    let mut cluster = Cluster::start(4);
    cluster.run_to(ROUND_DURATION - milliseconds(1));
    cluster.stop(0);
    (1..4).for_each(|index| cluster.deliver(index, Event::PeerDisconnected(cluster.get_key(0))));
    cluster.wait_for_report(1, milliseconds(30));
}

#[test]
fn ten_proposers_that_only_send_heartbeats_cost_no_view_timeout() {
    let mut cluster = Cluster::start(31);
    let proposers = list_first_proposers(&cluster, 10);
    cluster.drop_messages(move |from, _, message| {
        proposers.contains(&from) && matches!(message, Message::Round(..))
    });
    let id = cluster.save(&cluster.sign_submission(0, 1));
    cluster.run_to(ROUND_DURATION);
    assert_eq!(cluster.wait_for_report(1, milliseconds(300)), [id]);
}

/// Returns a cluster whose validator 3 only sends heartbeats, and the saved submissions of bank 0.
fn save_beside_silent_validator(submission_count: u32) -> (Cluster, Vec<TransactionId>) {
    let mut cluster = Cluster::start(4);
    cluster.drop_messages(|from, _, message| from == 3 && matches!(message, Message::Round(..)));
    let ids = (0..submission_count).map(|score| {
        cluster.save_at(0..3, &cluster.consortium.sign_submission(0, 1, score, VALID_PROOF))
    });
    let ids = ids.collect();
    (cluster, ids)
}

#[test]
fn a_submission_over_the_limit_does_not_make_the_round_wait_for_a_faulty_validator() {
    let (mut cluster, ids) = save_beside_silent_validator(8);
    let transaction = cluster.consortium.sign_submission(0, 1, 8, VALID_PROOF);
    for index in 0..3 {
        let response = cluster.request_vote(index, &transaction);
        assert_eq!(response, Response::Refused(Refusal::SubmissionLimit));
    }
    cluster.run_to(ROUND_DURATION);
    assert_eq!(cluster.wait_for_report(1, milliseconds(300)).len(), ids.len());
}

#[test]
fn the_round_waits_for_the_last_submission_within_the_limit_of_a_bank_that_exceeds_it() {
    let (mut cluster, _) = save_beside_silent_validator(7);
    for score in [7, 8] {
        cluster.request_vote(0, &cluster.consortium.sign_submission(0, 1, score, VALID_PROOF));
    }
    cluster.run_to(ROUND_DURATION + SETTLEMENT_INTERVAL - seconds(1));
    assert_eq!(cluster.get_status(0).final_round, 0);
}

#[test]
fn a_proposer_that_withholds_its_proposal_costs_one_view_timeout() {
    let mut cluster = Cluster::start(4);
    cluster.drop_messages(|from, _, message| {
        from == 0 && matches!(message, Message::Round(_, RoundMessage::Proposal(..)))
    });
    cluster.run_to(ROUND_DURATION);
    cluster.wait_for_report(1, milliseconds(1_100));
}

/// Drops the proposals of the first `view_count` views, and returns the whole seconds from the
/// deadline to the report.
fn measure_report_seconds(mut cluster: Cluster, view_count: View) -> u64 {
    cluster.drop_messages(move |_, _, message| {
        matches!(message, Message::Round(_, RoundMessage::Proposal(view, _)) if *view < view_count)
    });
    cluster.run_to(ROUND_DURATION);
    cluster.wait_for_report(1, seconds(30));
    (cluster.now - ROUND_DURATION).as_secs()
}

#[test]
fn the_view_timeout_doubles_after_f_plus_1_timeouts() {
    assert_eq!(measure_report_seconds(Cluster::start(7), 4), 1 + 1 + 1 + 2);
}

#[test]
fn skipped_views_do_not_double_the_view_timeout() {
    let mut cluster = Cluster::start(7);
    list_first_proposers(&cluster, 2).into_iter().for_each(|index| cluster.stop(index));
    assert_eq!(measure_report_seconds(cluster, 4), 1 + 1);
}

#[test]
fn fetches_an_admission_and_its_proof_that_only_other_manifests_list() {
    let mut cluster = Cluster::start(4);
    cluster.drop_messages(|_, to, message| {
        to == 0
            && matches!(
                message,
                Message::Round(_, RoundMessage::Inventory(_) | RoundMessage::Announcement(_))
            )
    });
    let id = cluster.save_at(1..4, &cluster.sign_submission(0, 1));
    cluster.stop(1);
    cluster.run_to(ROUND_DURATION);
    assert_eq!(cluster.wait_for_report(1, milliseconds(50)), [id]);
    assert!(cluster.has_transaction(0, 1, id));
}

#[test]
fn does_not_report_a_round_before_it_has_verified_the_proofs() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[3].has_benchmark = false;
    cluster.save(&cluster.sign_submission(0, 1));
    cluster.run_to(ROUND_DURATION + seconds(5));
    assert_eq!((cluster.get_status(3).final_round, cluster.nodes[3].reported_round), (1, 0));
    let late = Response::Refused(Refusal::Late { round: 1, deadline_ms: 60_000 });
    assert_eq!(cluster.request_vote(3, &cluster.sign_submission(1, 1)), late);
    cluster.nodes[3].has_benchmark = true;
    cluster.deliver(3, Event::BenchmarkAvailable(cluster.genesis.schedule[0].digest));
    cluster.wait_for_report(1, milliseconds(20));
}

#[test]
fn does_not_report_a_round_before_its_rewards_are_confirmed() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[3].confirms_rewards = false;
    cluster.save(&cluster.sign_submission(0, 1));
    cluster.run_to(ROUND_DURATION + seconds(5));
    assert_eq!((cluster.get_status(3).final_round, cluster.nodes[3].reported_round), (1, 0));
    cluster.deliver(3, Event::RewardsConfirmed(1));
    cluster.wait_for_report(1, milliseconds(20));
}

/// A known issue: a validator whose second verifier gets no CPU time counts the round as missed.
#[test]
#[should_panic(expected = "round 1 is reported without its second verification")]
fn does_not_report_unconfirmed_rewards_once_the_next_round_is_final() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[3].confirms_rewards = false;
    cluster.save(&cluster.sign_submission(0, 1));
    cluster.run_to(2 * ROUND_DURATION + seconds(5));
    assert_eq!(cluster.get_status(3).final_round, 2);
    let reported_round = cluster.nodes[3].reported_round;
    assert_eq!(reported_round, 0, "round 1 is reported without its second verification");
}

#[test]
fn a_disputed_proof_stops_reporting_across_later_rounds_and_a_restart() {
    let mut cluster = Cluster::start(4);
    let id = cluster.save(&cluster.sign_submission(0, 1));
    cluster.deliver(3, Event::ProofDisputed(1, id));
    cluster.run_to(3 * ROUND_DURATION + seconds(5));
    cluster.restart(3);
    cluster.run_to(4 * ROUND_DURATION + seconds(5));
    let status = cluster.get_status(3);
    assert_eq!((status.final_round, status.reported_round), (4, 0));
    assert_eq!(status.invalid_admission, Some((1, id)));
}

#[test]
fn does_not_report_a_round_before_a_quorum_has_stored_it() {
    let mut cluster = Cluster::start(4);
    cluster.drop_messages(|from, _, message| {
        from >= 2 && matches!(message, Message::Heartbeat(heartbeat) if heartbeat.final_round > 0)
    });
    cluster.run_to(ROUND_DURATION + seconds(5));
    assert_eq!((cluster.get_status(0).final_round, cluster.nodes[0].reported_round), (1, 0));
}

#[test]
fn stalls_without_a_quorum_and_says_why() {
    let mut cluster = Cluster::start(4);
    let id = cluster.save(&cluster.sign_submission(0, 1));
    cluster.partition([0, 1]);
    cluster.run_to(4 * ROUND_DURATION - seconds(1));
    let phase = cluster.get_status(0).active_rounds[0].phase;
    assert_eq!(phase, Phase::Closing { expected: 3, actual: 2 });
    cluster.heal();
    assert_eq!(cluster.wait_for_report(3, milliseconds(500)), []);
    assert_eq!(cluster.wait_for_report(1, seconds(0)), [id]);
}

#[test]
fn a_week_of_missed_rounds_takes_under_600_seconds_at_a_250_ms_round_trip() {
    let mut consortium = TestConsortium::new(1, 4, 1);
    consortium.settings.timing.round_duration_ms = 600_000;
    let mut cluster = Cluster::start_with(consortium, milliseconds(125));
    (0..4).for_each(|index| cluster.stop(index));
    cluster.run_to(seconds(7 * 24 * 3_600));
    // These disks equal snapshots that are a week old, so rule R9 needs the operators.
    crate::rollback::start_validators(&mut cluster, 0..3, zkpot_consensus::DataOrigin::Confirmed);
    cluster.wait_for_report(1_008, seconds(600));
}

#[test]
fn slow_disks_do_not_make_views_time_out() {
    let mut cluster = Cluster::start(31);
    cluster.write_time = milliseconds(600);
    cluster.save(&cluster.sign_submission(0, 1));
    cluster.run_to(ROUND_DURATION);
    cluster.wait_for_report(1, 5 * cluster.write_time + milliseconds(10));
    let record = cluster.nodes[0].disk.read_record(1).expect("round 1 is final");
    assert_eq!(record.certificate.claim.view, 0);
}

#[test]
fn validators_that_miss_each_others_closed_do_not_nullify_every_view() {
    let mut cluster = Cluster::start(7);
    cluster.drop_messages(|_, to, message| {
        to != 0 && matches!(message, Message::Round(_, RoundMessage::Closed(_)))
    });
    cluster.run_to(ROUND_DURATION);
    assert_eq!(cluster.wait_for_report(1, SETTLEMENT_INTERVAL + seconds(1)), []);
}

#[test]
fn submissions_that_cross_the_limit_in_different_orders_do_not_delay_the_record() {
    for is_reordered in [false, true] {
        let (mut cluster, _) = save_beside_silent_validator(7);
        let transactions =
            [7, 8, 9].map(|score| cluster.consortium.sign_submission(0, 1, score, VALID_PROOF));
        if !is_reordered {
            cluster.save_at(0..3, &transactions[0]);
        }
        for index in 0..3 {
            for offset in 0..3 {
                cluster.request_vote(index, &transactions[(index + offset) % 3]);
            }
        }
        // Two validators have refused each, which ends its attempt.
        for transaction in transactions.into_iter().filter(|_| is_reordered) {
            Bank::new(transaction).send_intent(&mut cluster, 0..3, Intent::WithdrawFinally);
        }
        cluster.run_to(ROUND_DURATION + seconds(1));
        let final_round = cluster.get_status(0).final_round;
        assert_eq!(final_round, 1, "the record is delayed with is_reordered = {is_reordered}");
    }
}

/// Returns whether round 1 is final a second after its deadline, although validator 3 sends no `Closed`.
/// `act` is called with a bank that is on time only at validator 0.
fn is_final_beside_straddling_bank(act: impl FnOnce(&mut Cluster, &Bank)) -> bool {
    let (mut cluster, _) = save_beside_silent_validator(1);
    let bank = Bank::new(cluster.sign_submission(1, 1));
    act(&mut cluster, &bank);
    cluster.run_to(ROUND_DURATION + seconds(1));
    cluster.get_status(0).final_round == 1
}

fn vote_and_withdraw(cluster: &mut Cluster, bank: &Bank, intent: Intent) {
    assert_eq!(bank.request_votes(cluster, [0]).len(), 1);
    bank.send_intent(cluster, [0], intent);
}

#[test]
fn a_final_withdrawal_ends_the_wait_for_a_faulty_validator_whenever_it_arrives() {
    assert!(is_final_beside_straddling_bank(|cluster, bank| {
        vote_and_withdraw(cluster, bank, Intent::WithdrawFinally);
    }));
    // It overtakes the request.
    assert!(is_final_beside_straddling_bank(|cluster, bank| {
        bank.send_intent(cluster, [0], Intent::WithdrawFinally);
        cluster.run_for(milliseconds(10));
        bank.request_votes(cluster, [0]);
    }));
    // It follows `Closed`.
    assert!(is_final_beside_straddling_bank(|cluster, bank| {
        vote_and_withdraw(cluster, bank, Intent::Withdraw);
        cluster.run_to(ROUND_DURATION + milliseconds(400));
        bank.send_intent(cluster, [0], Intent::WithdrawFinally);
    }));
}

#[test]
fn an_admission_after_closed_ends_the_wait_for_a_faulty_validator() {
    assert!(is_final_beside_straddling_bank(|cluster, bank| {
        let admission = bank.collect_votes(cluster, 0..3);
        bank.send_intent(cluster, 0..3, Intent::Withdraw);
        cluster.run_to(ROUND_DURATION + milliseconds(400));
        assert_eq!(count_acks(cluster, &admission, 0..3), 3);
    }));
}

#[test]
fn the_round_waits_for_a_slow_validator_while_any_attempt_is_not_finally_withdrawn() {
    assert!(!is_final_beside_straddling_bank(|cluster, bank| {
        vote_and_withdraw(cluster, bank, Intent::Withdraw);
    }));
    for (withdrawn_count, should_restart) in [(1, false), (4, false), (1, true)] {
        assert!(!is_final_beside_straddling_bank(|cluster, bank| {
            vote_and_withdraw(cluster, bank, Intent::Withdraw);
            if should_restart {
                cluster.restart(0);
                cluster.run_for(seconds(2));
            }
            for byte in 0..withdrawn_count {
                let attempt = Bank { nonce: [byte; 16].into(), ..bank.clone() };
                vote_and_withdraw(cluster, &attempt, Intent::WithdrawFinally);
            }
        }));
    }
}
