//! What faulty validators and slow ones can do at the deadline (rules S1, S4 and S6).

use zkpot_consensus::{Event, Message, RoundMessage};
use zkpot_ledger::claims::Closed;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Committee, DirectRequest, Ed25519, Goal};

use crate::bank::Bank;
use crate::cluster::{Cluster, ROUND_DURATION, VALID_PROOF, milliseconds, seconds};

#[test]
fn faulty_validators_and_one_fast_clock_make_no_submission_late() {
    let mut cluster = Cluster::start(31);
    cluster.nodes[20].clock_offset_ms = 1_500;
    cluster.run_to(ROUND_DURATION - milliseconds(1_900));
    let committee = Committee::new(1, cluster.genesis.clone(), &Ed25519);
    for faulty in 21..31 {
        let closed =
            committee.sign_claim(&cluster.nodes[faulty].key, Closed).expect("it is a validator");
        let message = Message::Round(1, RoundMessage::Closed(closed.into_inner()));
        let event = Event::Message(cluster.get_key(faulty), message);
        (0..21).for_each(|index| cluster.deliver(index, event.clone()));
        cluster.stop(faulty);
    }
    cluster.run_to(ROUND_DURATION - seconds(1));
    let bank = Bank::new(cluster.sign_submission(0, 1));
    bank.send_standbys(&mut cluster, 0..21);
    assert_eq!(cluster.wait_for_report(1, seconds(20)), [bank.id]);
}

#[test]
fn one_bank_and_faulty_validators_do_not_extend_the_round_with_late_requests() {
    let mut cluster = Cluster::start(4);
    cluster.drop_messages(|from, _, message| from == 3 && matches!(message, Message::Round(..)));
    let send_faulty = |cluster: &mut Cluster, index, message| {
        cluster.deliver(index, Event::Message(cluster.get_key(3), Message::Round(1, message)));
    };
    let sign =
        |bank, score| Bank::new(cluster.consortium.sign_submission(bank, 1, score, VALID_PROOF));
    let (withheld, banks) = (sign(1, 1), [sign(0, 1), sign(0, 2)]);
    cluster.run_to(ROUND_DURATION - milliseconds(100));
    let DirectRequest::Attempt { attempt, transaction, .. } =
        withheld.build_attempt(&cluster, 3, Goal::Vote)
    else {
        unreachable!()
    };
    send_faulty(&mut cluster, 0, RoundMessage::Attempt(attempt, transaction));
    for index in 0..2 {
        send_faulty(
            &mut cluster,
            index,
            RoundMessage::Pending(banks.iter().map(|bank| bank.id).collect()),
        );
    }
    for bank in &banks {
        cluster.run_for(milliseconds(9_900));
        bank.send_standbys(&mut cluster, [0]);
    }
    cluster.run_until(seconds(60), |cluster| cluster.get_status(0).final_round == 1);
    assert!(cluster.now < ROUND_DURATION + seconds(21), "{:?}", cluster.now - ROUND_DURATION);
}

#[test]
fn the_only_holders_backlog_costs_no_submission() {
    let mut cluster = Cluster::start(4);
    cluster.run_to(ROUND_DURATION - milliseconds(500));
    cluster.nodes[0].verification_cost = seconds(3);
    let bank = Bank::new(cluster.sign_submission(0, 1));
    bank.send_standbys(&mut cluster, [0]);
    assert_eq!(cluster.wait_for_report(1, seconds(20)), [bank.id]);
}

#[test]
fn a_gateway_without_progress_delays_a_ten_minute_round_by_ten_seconds() {
    let mut consortium = TestConsortium::new(1, 4, 1);
    consortium.settings.timing.round_duration_ms = 600_000;
    let mut cluster = Cluster::start_with(consortium, milliseconds(1));
    cluster.drop_messages(|from, _, message| from == 3 && matches!(message, Message::Round(..)));
    cluster.run_to(seconds(600) - milliseconds(1));
    let message = RoundMessage::Pending([[9; 32].into()].into_iter().collect());
    let event = Event::Message(cluster.get_key(3), Message::Round(1, message));
    (0..3).for_each(|index| cluster.deliver(index, event.clone()));
    cluster.wait_for_report(1, seconds(14));
}
