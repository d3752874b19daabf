//! Standbys admit what the bank does not (rules A3, A4, A12, S2 and S4).

use zkpot_consensus::{Event, Message, Refusal, Response, RoundMessage, WIRE_VERSION};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    Admission, Committee, DirectRequest, Ed25519, Goal, Progress, QuorumCollector, Signer,
};
use zkpot_model::MAX_PROOF_LENGTH;

use crate::bank::{Bank, collect_acks};
use crate::cluster::{Cluster, INVALID_PROOF, ROUND_DURATION, VALID_PROOF, milliseconds, seconds};

fn restart_with_oldest_wire_version(cluster: &mut Cluster) {
    cluster.drop_messages(|_, _, message| message.get_wire_version() > WIRE_VERSION);
    (0..cluster.nodes.len()).for_each(|index| cluster.restart(index));
    cluster.run_for(seconds(1));
}

#[test]
fn a_bank_that_crashes_after_reaching_one_validator_is_admitted_within_a_second() {
    let mut cluster = Cluster::start(4);
    let bank = Bank::new(cluster.sign_submission(0, 1));
    bank.send_standbys(&mut cluster, [0]);
    let admitted_counts = [500, 520].map(|delay_ms| {
        cluster.run_for(milliseconds(delay_ms));
        cluster.get_status(1).open_rounds[0].admitted_count
    });
    assert_eq!(admitted_counts, [0, 1]);
    cluster.stop(0);
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [bank.id]);
}

#[test]
fn one_fast_clock_among_exactly_a_quorum_refuses_no_on_time_submission() {
    // After 4 s of backlog, only the refused request makes the forwarded attempts on time.
    for backlog in [seconds(0), seconds(4)] {
        let mut cluster = Cluster::start(31);
        restart_with_oldest_wire_version(&mut cluster);
        (21..31).for_each(|index| cluster.stop(index));
        cluster.nodes[20].clock_offset_ms = 1_500;
        cluster.nodes[..20].iter_mut().for_each(|node| node.verification_cost = backlog);
        cluster.run_to(ROUND_DURATION - seconds(1));
        let bank = Bank::new(cluster.sign_submission(0, 1));
        bank.send_standbys(&mut cluster, 0..20);
        assert!(matches!(
            bank.request_vote(&mut cluster, 20),
            Response::Refused(Refusal::Late { .. })
        ));
        cluster.run_for(backlog);
        assert!(matches!(bank.poll_validator(&mut cluster, 0, Goal::Receipt), Response::Saved(_)));
        assert_eq!(cluster.wait_for_report(1, seconds(2)), [bank.id]);
    }
}

#[test]
fn a_withheld_certificate_delays_the_report_by_one_round_trip() {
    let round_trip = milliseconds(80);
    let mut cluster = Cluster::start_with(TestConsortium::new(1, 7, 1), round_trip / 2);
    cluster.run_to(ROUND_DURATION - milliseconds(10));
    let bank = Bank::new(cluster.sign_submission(0, 1));
    bank.collect_votes(&mut cluster, 0..7);
    assert_eq!(cluster.wait_for_report(1, 4 * round_trip + milliseconds(30)), [bank.id]);
}

#[test]
fn different_transactions_for_each_validator_end_in_declines() {
    let mut cluster = Cluster::start(7);
    cluster.run_to(ROUND_DURATION - milliseconds(100));
    // Each validator gets eight. The first 11 transactions reach a quorum each, the last does not.
    let banks: Vec<_> = (0..12)
        .map(|score| Bank::new(cluster.consortium.sign_submission(0, 1, score, VALID_PROOF)))
        .collect();
    for slot in 0..7 * 8 {
        banks[slot / 5].send_standbys(&mut cluster, [slot % 7]);
    }
    assert_eq!(
        banks[11].poll_validator(&mut cluster, 6, Goal::Receipt),
        Response::Refused(Refusal::SubmissionLimit)
    );
    assert_eq!(cluster.wait_for_report(1, milliseconds(500)).len(), 11);
}

#[test]
fn a_bank_and_ten_faulty_validators_get_at_most_15_transactions_admitted() {
    let mut cluster = Cluster::start(31);
    let sign = |score| Bank::new(cluster.consortium.sign_submission(0, 1, score, VALID_PROOF));
    let banks: Vec<_> = (0..16).map(sign).collect();
    // The faulty validators vote for everything, so each needs 11 of the 21 × 8 correct votes.
    let committee = Committee::new(1, cluster.genesis.clone(), &Ed25519);
    let mut vote_counts = Vec::new();
    for (index, bank) in banks.iter().enumerate() {
        let mut voters: Vec<_> = (11 * index..11 * index + 11).map(|slot| slot % 21).collect();
        // The last one is offered to every validator.
        voters.extend(
            (0..21).filter(|other| index == 15 && !voters.contains(other)).collect::<Vec<_>>(),
        );
        let responses = voters.into_iter().map(|voter| bank.request_vote(&mut cluster, voter));
        let mut votes: Vec<_> = responses
            .filter_map(|response| match response {
                Response::Progress(Progress::Vote { vote, .. }) => Some(vote),
                response => {
                    assert_eq!(response, Response::Refused(Refusal::SubmissionLimit));
                    None
                }
            })
            .collect();
        vote_counts.push(votes.len());
        let claim = votes[0].claim;
        let keys = cluster.nodes[21..].iter().map(|node| &node.key);
        votes.extend(keys.map(|key| committee.sign_claim(key, claim).unwrap().into_inner()));
        let mut collector = QuorumCollector::default();
        let mut votes = votes.into_iter().map(|vote| committee.verify_signed(vote).unwrap());
        if let Some(certificate) = votes.find_map(|vote| collector.add_claim(&committee, vote)) {
            let (header, certificate) =
                (bank.transaction.get_header().clone(), certificate.into_inner());
            collect_acks(&mut cluster, &Admission { header, certificate }, 0..21);
        }
    }
    assert_eq!(vote_counts, [[11; 15].as_slice(), &[3]].concat());
    cluster.run_to(ROUND_DURATION);
    assert_eq!(cluster.wait_for_report(1, seconds(1)).len(), 15);
}

#[test]
fn certificates_that_a_bank_releases_one_by_one_do_not_pace_the_standbys() {
    let mut cluster = Cluster::start_with(TestConsortium::new(1, 4, 120), milliseconds(5));
    cluster.run_to(ROUND_DURATION - milliseconds(490));
    let banks: Vec<_> =
        (0..120).map(|index| Bank::new(cluster.sign_submission(index, 1))).collect();
    let requests = banks.iter().map(|bank| {
        let send_attempt = |index| {
            let request = bank.build_attempt(&cluster, index, Goal::Vote);
            cluster.send_request(index, request)
        };
        (0..3).map(send_attempt).collect()
    });
    let requests: Vec<Vec<_>> = requests.collect();
    let admissions =
        banks.iter().zip(requests).map(|(bank, ids)| bank.build_admission(&mut cluster, ids));
    let admissions: Vec<_> = admissions.collect();
    for (step, admission) in (0..6).zip(admissions) {
        cluster.run_to(ROUND_DURATION - milliseconds(1) + step * milliseconds(100));
        for index in 0..3 {
            cluster.send_request(index, DirectRequest::Admission(admission.clone()));
        }
    }
    assert_eq!(cluster.wait_for_report(1, milliseconds(1)).len(), 120);
}

#[test]
fn an_admission_that_a_faulty_gateway_shows_only_to_the_on_time_validator_is_recorded() {
    for is_admitted_first in [false, true] {
        let mut cluster = Cluster::start(4);
        // Validator 2 is the faulty gateway. Validator 3 is on time, and no proposal has its manifest.
        cluster.drop_messages(|from, to, message| match message {
            Message::Round(_, RoundMessage::Admission(_)) => to != 3,
            Message::Round(_, RoundMessage::Inventory(_)) => true,
            Message::Round(_, RoundMessage::Manifest(_)) | Message::RecoveryAnswer(..) => from == 3,
            _ => false,
        });
        let bank = Bank::new(cluster.sign_submission(0, 1));
        bank.send_standbys(&mut cluster, (!is_admitted_first).then_some(3));
        cluster.send(2, &bank.transaction);
        cluster.run_for(milliseconds(100));
        bank.send_standbys(&mut cluster, is_admitted_first.then_some(3));
        cluster.wipe(2);
        assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [bank.id]);
    }
}

#[test]
fn peers_of_the_oldest_wire_version_admit_standbys() {
    let mut cluster = Cluster::start(4);
    restart_with_oldest_wire_version(&mut cluster);
    let banks = [0, 1].map(|index| Bank::new(cluster.sign_submission(index, 1)));
    banks[0].send_standbys(&mut cluster, 0..2);
    cluster.run_to(ROUND_DURATION - milliseconds(1));
    banks[1].send_standbys(&mut cluster, 0..2);
    assert_eq!(cluster.wait_for_report(1, milliseconds(50)).len(), 2);
}

#[test]
fn at_most_16_standbys_collect_votes_and_the_longest_proof_counts_as_16() {
    for (proof_length, expected_count) in [(13_000, 16), (MAX_PROOF_LENGTH, 1)] {
        let mut cluster = Cluster::start_with(TestConsortium::new(1, 4, 20), milliseconds(40));
        let message_count =
            cluster.count_messages(|message| matches!(message, RoundMessage::ShortAttempt(..)));
        let mut proof = VALID_PROOF.to_vec();
        proof.resize(proof_length, 0);
        cluster.run_to(ROUND_DURATION - milliseconds(100));
        for index in 0..20 {
            let transaction =
                cluster.consortium.sign_submission(index, 1, 50, proof.clone().into());
            Bank::new(transaction).send_standbys(&mut cluster, [0]);
        }
        cluster.run_to(ROUND_DURATION + milliseconds(79));
        assert_eq!(message_count.get(), 3 * expected_count);
        assert_eq!(cluster.wait_for_report(1, seconds(4)).len(), 20);
    }
}

#[test]
fn standbys_that_wait_only_for_a_silent_validator_block_no_other() {
    let mut cluster = Cluster::start(4);
    cluster.drop_messages(|from, _, message| from == 3 && matches!(message, Message::Round(..)));
    // These banks reach their limit at validator 2, which then declines their standbys.
    for (index, score) in (0..16).flat_map(|index| (0..8).map(move |score| (index, score))) {
        let transaction = cluster.consortium.sign_submission(index, 1, score, INVALID_PROOF);
        Bank::new(transaction).send_standbys(&mut cluster, [2]);
    }
    cluster.run_to(ROUND_DURATION - milliseconds(100));
    for index in 0..16 {
        Bank::new(cluster.sign_submission(index, 1)).send_standbys(&mut cluster, [0]);
    }
    cluster.run_to(ROUND_DURATION - milliseconds(1));
    Bank::new(cluster.sign_submission(16, 1)).send_standbys(&mut cluster, [0]);
    cluster.run_for(milliseconds(30));
    assert_eq!(cluster.get_status(1).open_rounds[0].admitted_count, 1);
}

#[test]
fn standbys_that_no_quorum_answers_free_their_slots_after_the_request_timeout() {
    let mut cluster = Cluster::start(4);
    let banks: Vec<_> = (0..17).map(|index| Bank::new(cluster.sign_submission(index, 1))).collect();
    let last_id = banks[16].id;
    cluster.drop_messages(move |_, _, message| match message {
        Message::Round(_, RoundMessage::Vote(vote)) => vote.claim.transaction_id != last_id,
        _ => false,
    });
    for batch in banks.chunks(16) {
        for bank in batch {
            bank.send_standbys(&mut cluster, [0]);
        }
        cluster.run_for(milliseconds(1_100));
    }
    assert_eq!(cluster.get_status(1).open_rounds[0].admitted_count, 1);
}

#[test]
fn a_forwarded_standby_carries_its_proof_only_to_a_peer_that_lacks_it() {
    let mut cluster = Cluster::start(7);
    (5..7).for_each(|index| cluster.stop(index));
    let proof_count =
        cluster.count_messages(|message| matches!(message, RoundMessage::Attempt(..)));
    let bank = Bank::new(cluster.sign_submission(0, 1));
    bank.send_standbys(&mut cluster, 0..4);
    assert!(matches!(bank.poll_validator(&mut cluster, 0, Goal::Receipt), Response::Saved(_)));
    assert_eq!(proof_count.get(), 1);
}

#[test]
fn a_short_attempt_gets_a_vote_only_from_its_gateway_and_with_the_senders_signature() {
    let mut cluster = Cluster::start(4);
    let vote_count = cluster.count_messages(|message| matches!(message, RoundMessage::Vote(_)));
    let bank = Bank::new(cluster.sign_submission(0, 1));
    bank.request_vote(&mut cluster, 0);
    let DirectRequest::Attempt { attempt, .. } = bank.build_attempt(&cluster, 1, Goal::Vote) else {
        unreachable!()
    };
    let keys = cluster.consortium.bank_keys.clone();
    for (peer, signer, named_signer, expected) in
        [(2, 0, 0, 0), (1, 1, 0, 0), (1, 1, 1, 0), (1, 0, 0, 1)]
    {
        let message = RoundMessage::ShortAttempt(
            attempt.attempt.sign(&keys[signer]),
            keys[named_signer].get_public_key(),
        );
        cluster.deliver(0, Event::Message(cluster.get_key(peer), Message::Round(1, message)));
        assert_eq!(vote_count.take(), expected);
    }
}

#[test]
fn a_bank_that_reaches_one_validator_on_time_gets_direct_votes_after_the_deadline() {
    for does_bank_crash in [false, true] {
        let mut cluster = Cluster::start(4);
        cluster.drop_messages(|from, _, message| match message {
            Message::Round(_, RoundMessage::ShortAttempt(..) | RoundMessage::Inventory(_)) => true,
            message => from == 3 && matches!(message, Message::Round(_, RoundMessage::Manifest(_))),
        });
        cluster.run_to(ROUND_DURATION - milliseconds(1));
        let [bank, late_bank] = [0, 1].map(|index| Bank::new(cluster.sign_submission(index, 1)));
        bank.send_standbys(&mut cluster, [3]);
        cluster.run_for(seconds(1));
        for retry_count in 0..2 {
            let retry = Bank { retry_count, ..Bank::new(late_bank.transaction.clone()) };
            assert!(matches!(
                retry.request_vote(&mut cluster, 0),
                Response::Refused(Refusal::Late { .. })
            ));
        }
        let admission = bank.collect_votes(&mut cluster, 0..3);
        let receipt =
            collect_acks(&mut cluster, &admission, if does_bank_crash { 3..4 } else { 0..4 });
        assert_eq!(receipt.is_none(), does_bank_crash);
        assert_eq!(cluster.wait_for_report(1, milliseconds(100)), [bank.id]);
    }
}

#[test]
fn before_the_deadline_only_16_standbys_are_forwarded_per_request_timeout() {
    let mut cluster = Cluster::start(4);
    for index in 0..40 {
        Bank::new(cluster.sign_submission(index, 1)).send_standbys(&mut cluster, [0]);
    }
    let admitted_counts = [1_400, 1_000, 1_000].map(|delay_ms| {
        cluster.run_for(milliseconds(delay_ms));
        cluster.get_status(1).open_rounds[0].admitted_count
    });
    assert_eq!(admitted_counts, [16, 32, 40]);
}
