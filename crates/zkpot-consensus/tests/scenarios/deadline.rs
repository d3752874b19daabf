//! What clocks, slow banks and faulty validators can do at the deadline (rules A1, A2 and S1 to S4).

use std::time::Duration;

use zkpot_consensus::{Event, MAX_CLIENT_WAIT, Message, Refusal, Response, RoundMessage};
use zkpot_ledger::claims::Closed;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{CertificateError, DirectRequest, Intent, VOTE_TIMEOUT};

use crate::bank::{Bank, count_acks, extract_vote};
use crate::cluster::{
    Cluster, INVALID_PROOF, ROUND_DURATION, SETTLEMENT_INTERVAL, VERIFICATION_TIME, WRITE_TIME,
    milliseconds, seconds,
};

const LATE: Response = Response::Refused(Refusal::Late { round: 1, deadline_ms: 60_000 });
/// More than the time from the last `Closed` to the report, at 2 ms of round trip.
const AGREEMENT_TIME: Duration = milliseconds(50);

/// Starts `validator_count` validators, and returns a bank at `lead` before the deadline.
fn start_before_deadline(validator_count: usize, lead: Duration) -> (Cluster, Bank) {
    let mut cluster = Cluster::start(validator_count);
    cluster.run_to(ROUND_DURATION - lead);
    let bank = Bank::new(cluster.sign_submission(0, 1));
    (cluster, bank)
}

/// Checks that round 1 is reported just after `time`, and not before. Returns its entry count.
#[track_caller]
fn assert_reported_at(cluster: &mut Cluster, time: Duration) -> usize {
    cluster.run_to(time - milliseconds(1));
    assert_eq!(cluster.get_status(0).final_round, 0);
    cluster.wait_for_report(1, AGREEMENT_TIME).len()
}

fn start_with_silent_validator(round_duration: Duration) -> Cluster {
    let mut consortium = TestConsortium::new(1, 7, 40);
    consortium.settings.timing.round_duration_ms = round_duration.as_millis() as u64;
    let mut cluster = Cluster::start_with(consortium, milliseconds(1));
    cluster.drop_messages(|from, _, message| from == 6 && matches!(message, Message::Round(..)));
    cluster
}

#[test]
fn saves_a_submission_that_arrives_just_before_the_deadline_and_refuses_the_next() {
    let (mut cluster, bank) = start_before_deadline(4, milliseconds(1));
    let admission = bank.collect_votes(&mut cluster, 0..4);
    let late = cluster.sign_submission(1, 1);
    (0..4).for_each(|index| assert_eq!(cluster.request_vote(index, &late), LATE));
    cluster.run_for(milliseconds(250));
    assert_eq!(count_acks(&mut cluster, &admission, 0..4), 4);
    assert_eq!(cluster.wait_for_report(1, AGREEMENT_TIME), [bank.id]);
}

#[test]
fn witnesses_overcome_f_fast_clocks_among_exactly_a_quorum() {
    let mut cluster = Cluster::start(31);
    cluster.nodes[11..21].iter_mut().for_each(|node| node.clock_offset_ms = 1_500);
    cluster.run_to(ROUND_DURATION - milliseconds(1_900));
    // The faulty validators close early, and then stop.
    for faulty in 21..31 {
        let closed = cluster.get_committee(1).sign_claim(&cluster.nodes[faulty].key, Closed);
        let message = Message::Round(1, RoundMessage::Closed(closed.unwrap().into_inner()));
        let event = Event::Message(cluster.get_key(faulty), message);
        (0..21).for_each(|index| cluster.deliver(index, event.clone()));
        cluster.stop(faulty);
    }
    cluster.run_to(ROUND_DURATION - milliseconds(10));
    let bank = Bank::new(cluster.sign_submission(0, 1));
    let witnesses = bank.request_votes(&mut cluster, 0..21);
    assert_eq!(witnesses.len(), 11);
    cluster.run_for(seconds(4));
    let bank = Bank { witnesses, ..bank };
    let votes = [bank.request_votes(&mut cluster, 11..21), bank.witnesses.clone()].concat();
    let admission = bank.build_admission(&cluster.get_committee(1), votes).unwrap();
    assert_eq!(count_acks(&mut cluster, &admission, 0..21), 21);
    assert_eq!(cluster.wait_for_report(1, AGREEMENT_TIME), [bank.id]);
}

#[test]
fn f_faulty_validators_get_no_late_submission_a_vote() {
    let mut cluster = start_with_silent_validator(ROUND_DURATION);
    cluster.run_to(ROUND_DURATION);
    let mut bank = Bank::new(cluster.sign_submission(0, 1));
    let [first, second] = [5, 6].map(|faulty| bank.forge_vote(&cluster, faulty));
    let forged = zkpot_ledger::VoteSignature { signer: 4, ..first };
    for (witnesses, expected) in [
        (vec![first, second], CertificateError::TooFewSignatures { expected: 3, actual: 2 }),
        (vec![first, first, second], CertificateError::UnorderedSigners),
        (vec![forged, first, second], CertificateError::InvalidSignature),
    ] {
        bank.witnesses = witnesses;
        let response = cluster.exchange_request(0, bank.build_request(&cluster, 0));
        assert_eq!(response, Response::Refused(expected.into()));
    }
}

#[test]
fn one_slow_clock_and_f_faulty_validators_admit_nothing_beyond_the_skew() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[2].clock_offset_ms = -20_000;
    cluster.drop_messages(|from, _, message| from == 3 && matches!(message, Message::Round(..)));
    cluster.run_to(ROUND_DURATION + seconds(2));
    let bank = Bank::new(cluster.sign_submission(0, 1));
    let witnesses =
        [bank.request_votes(&mut cluster, [2]), vec![bank.forge_vote(&cluster, 3)]].concat();
    assert_eq!(witnesses.len(), 2);
    let bank = Bank { witnesses, ..bank };
    for index in 0..2 {
        assert_eq!(cluster.exchange_request(index, bank.build_request(&cluster, index)), LATE);
    }
}

#[test]
fn a_request_that_was_refused_on_time_can_be_repeated_after_the_deadline() {
    let (mut cluster, bank) = start_before_deadline(4, seconds(4));
    cluster.stop(3);
    cluster.partition([2]);
    cluster.run_to(ROUND_DURATION - milliseconds(10));
    assert_eq!(bank.request_votes(&mut cluster, 0..3), []);
    cluster.run_for(milliseconds(20));
    cluster.drop_messages(|_, _, message| matches!(message, Message::Round(..)));
    cluster.run_for(seconds(3));
    bank.collect_votes(&mut cluster, 0..3);
}

#[test]
fn a_bank_that_restarts_after_the_deadline_gets_votes_for_its_new_attempt() {
    let (mut cluster, bank) = start_before_deadline(4, seconds(1));
    bank.request_votes(&mut cluster, 0..4);
    cluster.restart(0);
    cluster.stop(3);
    cluster.run_to(ROUND_DURATION + seconds(3));
    let bank = Bank { nonce: [8; 16].into(), ..bank };
    let admission = bank.collect_votes(&mut cluster, 0..3);
    assert_eq!(count_acks(&mut cluster, &admission, 0..3), 3);
    assert_eq!(cluster.wait_for_report(1, AGREEMENT_TIME), [bank.id]);
}

#[test]
fn a_silent_bank_delays_the_round_by_the_vote_timeout_and_is_not_recorded() {
    let (mut cluster, bank) = start_before_deadline(4, seconds(1));
    bank.collect_votes(&mut cluster, 0..4);
    let expiry = cluster.now + VOTE_TIMEOUT;
    assert_eq!(assert_reported_at(&mut cluster, expiry), 0);
}

#[test]
fn a_bank_that_withdraws_delays_nothing() {
    for verification_cost in [seconds(0), milliseconds(500)] {
        let (mut cluster, bank) = start_before_deadline(4, seconds(1));
        cluster.nodes[0].verification_cost = verification_cost;
        bank.send_requests(&mut cluster, 0..4);
        cluster.run_for(milliseconds(100));
        bank.send_intent(&mut cluster, 0..4, Intent::Withdraw);
        assert_eq!(assert_reported_at(&mut cluster, ROUND_DURATION), 0);
    }
}

#[test]
fn only_the_attempts_own_withdrawal_for_this_validator_ends_a_vote() {
    let (mut cluster, bank) = start_before_deadline(4, seconds(1));
    // No quorum can then rule out an admission, so all wait for validator 0 (rule S4).
    bank.request_votes(&mut cluster, [0, 1]);
    let expiry = cluster.now + VOTE_TIMEOUT;
    bank.send_intent(&mut cluster, [1], Intent::Withdraw);
    Bank { nonce: [8; 16].into(), ..bank.clone() }.send_intent(&mut cluster, [0], Intent::Withdraw);
    cluster.send_request(0, bank.build_intent(&cluster, 3, Intent::Withdraw));
    let DirectRequest::Intent(mut forged) = bank.build_intent(&cluster, 0, Intent::Renew) else {
        unreachable!()
    };
    forged.intent = Intent::Withdraw;
    cluster.send_request(0, DirectRequest::Intent(forged));
    assert_reported_at(&mut cluster, expiry);
}

#[test]
fn the_withdrawal_of_a_later_attempt_leaves_the_first_ones_vote_open() {
    let (mut cluster, bank) = start_before_deadline(4, seconds(1));
    bank.request_votes(&mut cluster, [0, 1]);
    let expiry = cluster.now + VOTE_TIMEOUT;
    let second_attempt = Bank { nonce: [8; 16].into(), ..bank };
    second_attempt.request_votes(&mut cluster, [0, 1]);
    second_attempt.send_intent(&mut cluster, [0, 1], Intent::Withdraw);
    assert_reported_at(&mut cluster, expiry);
}

#[test]
fn renewals_keep_an_old_vote_open_until_the_settlement_interval_ends_beside_a_suspected_validator()
{
    let (mut cluster, bank) = start_before_deadline(4, seconds(20));
    bank.request_votes(&mut cluster, 0..4);
    cluster.stop(3);
    cluster.run_to(ROUND_DURATION - seconds(1));
    for _ in 0..15 {
        bank.send_intent(&mut cluster, 0..3, Intent::Renew);
        cluster.run_for(seconds(2));
    }
    assert_reported_at(&mut cluster, ROUND_DURATION + SETTLEMENT_INTERVAL);
}

#[test]
fn a_slow_write_does_not_use_up_the_vote_timeout() {
    let (mut cluster, bank) = start_before_deadline(4, milliseconds(1));
    cluster.write_time = seconds(6);
    let admission = bank.collect_votes(&mut cluster, 0..4);
    cluster.run_for(seconds(4));
    assert_eq!(count_acks(&mut cluster, &admission, 0..4), 4);
}

#[test]
fn an_unread_request_or_admission_delays_closing() {
    let (mut cluster, bank) = start_before_deadline(4, milliseconds(1));
    cluster.stop(3);
    let deliver_slowly = |cluster: &mut Cluster, request| {
        let (arrival, [(request_id, event)]) = cluster.check_requests(0, [request]);
        cluster.get_replica(0).set_request_backlog(Some(arrival));
        cluster.run_for(MAX_CLIENT_WAIT);
        cluster.get_replica(0).set_host_wait(MAX_CLIENT_WAIT);
        cluster.run_for(2 * VOTE_TIMEOUT - MAX_CLIENT_WAIT);
        cluster.get_replica(0).set_request_backlog(None);
        cluster.get_replica(0).set_host_wait(Duration::ZERO);
        cluster.deliver_checked(0, arrival, event);
        cluster.wait_for_response(request_id)
    };
    bank.send_requests(&mut cluster, 1..3);
    let request = bank.build_request(&cluster, 0);
    deliver_slowly(&mut cluster, request);
    let admission = bank.collect_votes(&mut cluster, 0..3);
    let response = deliver_slowly(&mut cluster, DirectRequest::Admission(admission));
    assert!(matches!(response, Response::Progress(zkpot_ledger::Progress::Ack { .. })));
    assert_eq!(cluster.wait_for_report(1, AGREEMENT_TIME), [bank.id]);
}

#[test]
fn a_vote_whose_verdict_and_write_together_take_a_second_restarts_the_submitter_timeout() {
    let (mut cluster, bank) = start_before_deadline(4, milliseconds(1));
    let requests = [0, 1, 2, 3].map(|index| {
        let request = bank.build_request(&cluster, index);
        let (arrival, [request]) = cluster.check_requests(index, [request]);
        cluster.get_replica(index).set_request_backlog(Some(arrival));
        (index, arrival, request)
    });
    // The notices were on time, and the bank uploads slowly.
    cluster.run_to(ROUND_DURATION + seconds(8));
    (cluster.write_time, cluster.verification_time) = (milliseconds(600), milliseconds(600));
    let request_ids = requests.map(|(index, arrival, (request_id, event))| {
        cluster.get_replica(index).set_request_backlog(None);
        cluster.deliver_checked(index, arrival, event);
        request_id
    });
    let votes = request_ids.map(|id| extract_vote(&cluster.wait_for_response(id)).unwrap());
    (cluster.write_time, cluster.verification_time) = (WRITE_TIME, VERIFICATION_TIME);
    for _ in 0..3 {
        bank.send_intent(&mut cluster, 0..4, Intent::Renew);
        cluster.run_for(seconds(3));
    }
    let admission = bank.build_admission(&cluster.get_committee(1), votes).unwrap();
    assert_eq!(count_acks(&mut cluster, &admission, 0..4), 4);
}

/// No single wait lasts `MAX_CLIENT_WAIT`, but their sum exceeds the default submitter timeout.
#[test]
fn consecutive_short_waits_in_validators_cost_no_submission() {
    let (wait, round_trip) = (MAX_CLIENT_WAIT - milliseconds(10), milliseconds(250));
    let (mut cluster, bank) = start_before_deadline(4, seconds(1));
    cluster.nodes[2..].iter_mut().for_each(|node| node.clock_offset_ms = 100);
    cluster.run_to(ROUND_DURATION - milliseconds(50));
    assert_eq!(bank.request_votes(&mut cluster, 2..4), []);
    (cluster.write_time, cluster.verification_time) = (wait, wait);

    // Each vote waits for its verdict, for the write of the next round's transaction, and for its own.
    let mut queue_other_write = {
        let mut bank_indexes = 1..;
        move |cluster: &mut Cluster, indexes| {
            let transaction = cluster.sign_submission(bank_indexes.next().unwrap(), 2);
            Bank::new(transaction).send_requests(cluster, indexes);
            cluster.run_for(milliseconds(20));
        }
    };
    let requests = [0, 1].map(|index| {
        let request = bank.build_request(&cluster, index);
        let (arrival, [request]) = cluster.check_requests(index, [request]);
        cluster.get_replica(index).set_request_backlog(Some(arrival));
        (index, arrival, request)
    });
    // The handshake and the request each wait to be read.
    cluster.run_for(2 * wait + round_trip);
    queue_other_write(&mut cluster, 0..2);
    let request_ids = requests.map(|(index, arrival, (request_id, event))| {
        cluster.get_replica(index).set_request_backlog(None);
        cluster.deliver_checked(index, arrival, event);
        request_id
    });
    let witnesses = request_ids.map(|id| extract_vote(&cluster.wait_for_response(id)).unwrap());

    let bank = Bank { witnesses: witnesses.into(), ..bank };
    cluster.run_for(round_trip + wait);
    bank.send_intent(&mut cluster, 0..2, Intent::Renew);
    queue_other_write(&mut cluster, 2..4);
    let votes = [bank.request_votes(&mut cluster, 2..4), bank.witnesses.clone()].concat();
    let admission = bank.build_admission(&cluster.get_committee(1), votes).unwrap();

    (cluster.write_time, cluster.verification_time) = (WRITE_TIME, VERIFICATION_TIME);
    bank.send_intent(&mut cluster, 0..4, Intent::Renew);
    cluster.run_for(round_trip + wait);
    assert!(cluster.now > ROUND_DURATION + seconds(10), "the waits end at {:?}", cluster.now);
    assert_eq!(count_acks(&mut cluster, &admission, 0..4), 4);
    assert_eq!(cluster.wait_for_report(1, seconds(2)), [bank.id]);
}

#[test]
fn an_admission_that_reaches_one_voter_is_in_every_manifest_before_the_votes_expire() {
    let (mut cluster, bank) = start_before_deadline(4, milliseconds(1));
    cluster.drop_messages(|_, _, message| {
        matches!(message, Message::Round(_, RoundMessage::Inventory(_) | RoundMessage::Manifest(_)))
    });
    let admission = bank.collect_votes(&mut cluster, 0..3);
    count_acks(&mut cluster, &admission, [0]);
    cluster.run_for(AGREEMENT_TIME);
    let is_sealed = |index| {
        matches!(
            cluster.get_status(index).active_rounds[0].phase,
            zkpot_consensus::Phase::CollectingManifests { .. }
        )
    };
    assert!((0..4).all(is_sealed));
    assert_eq!(count_acks(&mut cluster, &admission, 0..4), 4);
}

#[test]
fn a_faulty_validator_alone_delays_a_round_by_one_retry_interval() {
    let mut cluster = start_with_silent_validator(seconds(600));
    cluster.save_at(0..6, &cluster.sign_submission(0, 1));
    let invalid = cluster.consortium.sign_submission(1, 1, 50, INVALID_PROOF);
    assert_eq!(Bank::new(invalid).request_votes(&mut cluster, 0..6), []);
    cluster.run_to(seconds(600));
    assert_eq!(cluster.wait_for_report(1, milliseconds(250) + AGREEMENT_TIME).len(), 1);
}

#[test]
fn a_faulty_validator_and_bank_delay_a_round_by_the_settlement_interval_and_no_longer() {
    let mut cluster = start_with_silent_validator(seconds(600));
    Bank::new(cluster.sign_submission(6, 1)).request_votes(&mut cluster, 0..6);
    cluster.run_to(seconds(600));
    for index in 0..6 {
        Bank::new(cluster.sign_submission(index, 1)).send_requests(&mut cluster, 0..6);
        cluster.run_for(seconds(9));
    }
    assert_eq!(assert_reported_at(&mut cluster, seconds(660)), 0);
}

#[test]
fn a_faulty_validator_costs_no_submission_in_short_rounds() {
    let mut cluster = start_with_silent_validator(seconds(4));
    for round in 2..12 {
        cluster.run_to(seconds(4) * (round - 1));
        cluster.save_at(0..6, &cluster.sign_submission(0, round.into()));
    }
}

#[test]
fn the_ledger_sets_the_settlement_interval() {
    let mut consortium = TestConsortium::new(1, 4, 1);
    consortium.settings.settlement_interval_seconds = Some(3);
    let mut cluster = Cluster::start_with(consortium, milliseconds(1));
    cluster.drop_messages(|from, _, message| from == 3 && matches!(message, Message::Round(..)));
    Bank::new(cluster.sign_submission(0, 1)).request_votes(&mut cluster, 0..3);
    assert_reported_at(&mut cluster, ROUND_DURATION + seconds(3));
}

/// Expected to fail: see `journal/bug-fast-clocks.md`.
#[test]
#[should_panic(expected = "the on-time submission got too few votes")]
fn more_than_f_fast_clocks_among_exactly_a_quorum_refuse_nothing_that_is_on_time() {
    let mut cluster = Cluster::start(4);
    cluster.stop(3);
    cluster.nodes[..2].iter_mut().for_each(|node| node.clock_offset_ms = 1_900);
    cluster.run_to(ROUND_DURATION - seconds(1));
    let bank = Bank::new(cluster.sign_submission(0, 1));
    let witnesses = bank.request_votes(&mut cluster, 0..3);
    assert_eq!(witnesses.len(), 1);
    let votes = Bank { witnesses, ..bank }.request_votes(&mut cluster, 0..2);
    assert_eq!(votes.len(), 2, "the on-time submission got too few votes");
}

#[test]
fn a_bank_that_keeps_renewing_its_votes_delays_the_record_by_a_few_vote_timeouts_at_most() {
    let (mut cluster, bank) = start_before_deadline(4, seconds(1));
    assert_eq!(bank.request_votes(&mut cluster, 0..2).len(), 2);
    while cluster.now < ROUND_DURATION + 3 * VOTE_TIMEOUT {
        bank.send_intent(&mut cluster, 0..2, Intent::Renew);
        cluster.run_for(seconds(2));
    }
    assert_eq!(cluster.get_status(0).final_round, 1, "the bank still delays the record");
}

/// Expected to fail: see `journal/bug-view-timeouts-empty-a-round.md`.
#[test]
#[should_panic(expected = "is not open in time")]
fn f_silent_proposers_keep_no_short_round_from_opening() {
    let mut consortium = TestConsortium::new(1, 7, 4);
    consortium.settings.timing.round_duration_ms = 1_000;
    let mut cluster = Cluster::start_with(consortium, milliseconds(1));
    cluster.run_to(seconds(10));
    assert_eq!(cluster.get_status(0).final_round, 9);
    cluster.drop_messages(|from, _, message| {
        from >= 5 && matches!(message, Message::Round(_, RoundMessage::Proposal(..)))
    });
    for round in 11..25 {
        cluster.run_to(seconds(round) - milliseconds(1));
        assert!(
            cluster.get_status(0).final_round + 2 >= round,
            "round {round} is not open in time"
        );
    }
}
