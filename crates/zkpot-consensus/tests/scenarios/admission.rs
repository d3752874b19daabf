//! Receipts and refusals (rules A1, A3, A7, A8 and D1).

use std::cell::Cell;
use std::rc::Rc;

use zkpot_consensus::{Event, Message, Priority, Refusal, Response, RoundMessage};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    Body, Commitment, DirectRequest, HeaderError, Progress, Registration, Transaction,
};

use crate::bank::{Bank, count_acks, extract_vote};
use crate::burst::Burst;
use crate::cluster::{
    Cluster, INVALID_PROOF, ROUND_DURATION, VALID_PROOF, VERIFICATION_TIME, WRITE_TIME,
    milliseconds, seconds,
};

fn sign_registration(cluster: &Cluster, sequence_number: u64) -> Transaction {
    let body =
        Body::Registration(Registration { sequence_number, commitment: Commitment([3; 32]) });
    let bank = &cluster.consortium.bank_keys[0];
    Transaction::sign(bank, cluster.genesis.chain_id, 1, body, Default::default())
}

#[test]
fn a_receipt_takes_two_round_trips_one_verification_two_writes_and_no_peer_message() {
    let round_trip = milliseconds(250);
    let mut cluster = Cluster::start_with(TestConsortium::new(1, 7, 1), round_trip / 2);
    let message_count =
        cluster.count_messages(|message| !matches!(message, RoundMessage::Inventory(_)));
    (5..7).for_each(|index| cluster.stop(index));
    let (mut burst, transaction) = (Burst::new(0..7, round_trip), cluster.sign_submission(0, 1));
    burst.start_submission(&mut cluster, transaction);
    burst.run_to(&mut cluster, ROUND_DURATION - milliseconds(1));
    assert_eq!(burst.find_longest_wait(), 2 * round_trip + VERIFICATION_TIME + 2 * WRITE_TIME);
    assert_eq!(message_count.get(), 0);
    assert_eq!(cluster.wait_for_report(1, seconds(2)), [burst.submissions[0].bank.id]);
}

#[test]
fn a_single_validator_is_its_own_quorum() {
    let mut cluster = Cluster::start(1);
    let id = cluster.save(&cluster.sign_submission(0, 1));
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
}

#[test]
fn admits_a_registration_without_a_proof() {
    let mut cluster = Cluster::start(4);
    let id = cluster.save(&sign_registration(&cluster, 1));
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
}

#[test]
fn refuses_an_invalid_proof_and_still_saves_the_same_banks_valid_one() {
    let mut cluster = Cluster::start(4);
    let invalid = cluster.consortium.sign_submission(0, 1, 99, INVALID_PROOF);
    for index in [0, 0, 1] {
        assert_eq!(cluster.request_vote(index, &invalid), Response::Refused(Refusal::InvalidProof));
    }
    let id = cluster.save(&cluster.sign_submission(0, 1));
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
}

#[test]
fn refuses_a_proof_that_the_header_does_not_name() {
    let mut cluster = Cluster::start(4);
    let transaction = Transaction { proof: INVALID_PROOF, ..cluster.sign_submission(0, 1) };
    let expected = Response::Refused(HeaderError::ProofHashMismatch.into());
    assert_eq!(cluster.request_vote(0, &transaction), expected);
}

#[test]
fn refuses_a_round_that_has_not_opened() {
    let mut cluster = Cluster::start(4);
    for round in [0, 2, 3, u64::MAX] {
        let response = cluster.request_vote(0, &cluster.sign_submission(0, round));
        assert_eq!(response, Response::Refused(Refusal::RoundNotOpen { round }));
    }
}

#[test]
fn limits_the_transactions_of_one_bank() {
    let mut cluster = Cluster::start(4);
    let transactions: Vec<_> =
        (0..9).map(|score| cluster.consortium.sign_submission(0, 1, score, VALID_PROOF)).collect();
    for transaction in &transactions[..8] {
        cluster.save(transaction);
    }
    assert_eq!(
        cluster.request_vote(1, &transactions[8]),
        Response::Refused(Refusal::SubmissionLimit)
    );
}

#[test]
fn defers_only_a_verification_that_is_pending_at_admission() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[3].has_benchmark = false;
    cluster.save(&cluster.sign_submission(0, 1));
    assert_eq!(cluster.deferring_indexes, [3]);
}

#[test]
fn answers_a_new_attempt_with_the_certificate_and_after_finality_with_the_record() {
    let mut cluster = Cluster::start(4);
    let transaction = cluster.sign_submission(0, 1);
    let id = cluster.save(&transaction);
    let bank = Bank { nonce: [8; 16].into(), ..Bank::new(transaction.clone()) };
    let response = cluster.exchange_request(1, bank.build_request(&cluster, 1));
    assert!(matches!(response, Response::Progress(Progress::Admitted(_))));
    assert_eq!(cluster.save(&transaction), id);
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
    assert_eq!(cluster.request_vote(2, &transaction), Response::RoundFinal(1));
}

#[test]
fn a_bank_and_ten_faulty_validators_get_at_most_15_transactions_admitted() {
    let mut cluster = Cluster::start(31);
    let sign = |score| Bank::new(cluster.consortium.sign_submission(0, 1, score, VALID_PROOF));
    let (banks, committee): (Vec<_>, _) = ((0..16).map(sign).collect(), cluster.get_committee(1));
    // The faulty validators vote for everything, so each needs 11 of the 21 × 8 correct votes.
    let mut vote_counts = Vec::new();
    for (index, bank) in banks.iter().enumerate() {
        let voter_count = if index == 15 { 21 } else { 11 };
        let mut votes = bank
            .request_votes(&mut cluster, (11 * index..).take(voter_count).map(|slot| slot % 21));
        vote_counts.push(votes.len());
        votes.extend((21..31).map(|faulty| bank.forge_vote(&cluster, faulty)));
        if let Some(admission) = bank.build_admission(&committee, votes) {
            assert_eq!(count_acks(&mut cluster, &admission, 0..21), 21);
        }
    }
    assert_eq!(vote_counts, [[11; 15].as_slice(), &[3]].concat());
    cluster.run_to(ROUND_DURATION);
    assert_eq!(cluster.wait_for_report(1, seconds(1)).len(), 15);
}

#[test]
fn the_minority_side_refuses_and_nothing_of_it_is_recorded() {
    let mut cluster = Cluster::start(7);
    cluster.partition([0, 1]);
    let transaction = cluster.sign_submission(0, 1);
    Bank::new(transaction.clone()).send_requests(&mut cluster, 0..2);
    cluster.run_for(seconds(1));
    assert!(!cluster.get_status(0).has_quorum);
    cluster.run_for(seconds(2));
    let no_quorum = Response::Refused(Refusal::NoQuorum { expected: 5, actual: 2 });
    assert_eq!(cluster.request_vote(0, &transaction), no_quorum);
    let id = cluster.save_at(2..7, &cluster.sign_submission(1, 1));
    cluster.heal();
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
}

#[test]
fn an_isolated_validator_still_refuses_when_only_its_inbound_links_return() {
    let mut cluster = Cluster::start(4);
    cluster.partition([0]);
    cluster.run_for(seconds(5));
    cluster.drop_messages(|from, _, _| from == 0);
    cluster.run_for(seconds(1));
    let no_quorum = Response::Refused(Refusal::NoQuorum { expected: 3, actual: 1 });
    assert_eq!(cluster.request_vote(0, &cluster.sign_submission(0, 1)), no_quorum);
}

#[test]
fn an_even_split_gives_a_receipt_before_it_is_detected_and_no_quorum_afterwards() {
    let mut cluster = Cluster::start(31);
    cluster.partition(0..15);
    let id = cluster.save(&cluster.sign_submission(0, 1));
    Bank::new(cluster.sign_submission(1, 1)).send_requests(&mut cluster, 0..15);
    cluster.run_for(seconds(3));
    let later = cluster.sign_submission(2, 1);
    let build_refusal = |actual| Response::Refused(Refusal::NoQuorum { expected: 21, actual });
    assert_eq!(cluster.request_vote(0, &later), build_refusal(15));
    assert_eq!(cluster.request_vote(30, &later), build_refusal(16));
    cluster.heal();
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
}

#[test]
fn a_short_loss_of_the_quorum_refuses_nothing() {
    let mut cluster = Cluster::start(4);
    cluster.stop(3);
    cluster.partition([2]);
    cluster.run_for(milliseconds(1_200));
    cluster.save(&cluster.sign_submission(0, 1));
}

#[test]
fn a_write_that_never_completes_releases_no_signature() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[3].is_disk_working = false;
    let released_count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&released_count);
    cluster.drop_messages(move |from, _, message| {
        let is_signed = matches!(
            message,
            Message::Round(_, RoundMessage::Manifest(_) | RoundMessage::Ballot(_))
        );
        counter.set(counter.get() + usize::from(from == 3 && is_signed));
        false
    });
    let bank = Bank::new(cluster.sign_submission(0, 1));
    let vote_id = bank.send_requests(&mut cluster, [3])[0];
    let admission = bank.collect_votes(&mut cluster, 0..3);
    let ack_id = cluster.send_request(3, DirectRequest::Admission(admission));
    cluster.run_to(ROUND_DURATION + seconds(5));
    assert_eq!((cluster.nodes[0].reported_round, released_count.get()), (1, 0));
    assert_eq!([vote_id, ack_id].map(|id| cluster.get_response(id)), [None, None]);
}

#[test]
fn a_power_loss_right_after_the_votes_and_the_acks_loses_nothing() {
    let mut cluster = Cluster::start(4);
    let cut_power = |cluster: &mut Cluster| {
        (0..4).for_each(|index| cluster.restart(index));
        cluster.run_for(seconds(1));
    };
    let bank = Bank::new(cluster.sign_submission(0, 1));
    let admission = bank.collect_votes(&mut cluster, 0..3);
    cut_power(&mut cluster);
    assert!((0..3).all(|index| cluster.has_transaction(index, 1, bank.id)));
    assert_eq!(count_acks(&mut cluster, &admission, 0..3), 3);
    cut_power(&mut cluster);
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [bank.id]);
}

#[test]
fn a_validator_that_no_bank_reaches_or_that_loses_its_disk_verifies_before_the_deadline() {
    let mut cluster = Cluster::start(4);
    let bank = Bank::new(cluster.sign_submission(0, 1));
    let admission = bank.collect_votes(&mut cluster, 0..3);
    cluster.wipe(0);
    cluster.run_for(milliseconds(300));
    assert_eq!(count_acks(&mut cluster, &admission, 0..3), 3);
    cluster.run_until(seconds(5), |cluster| {
        (0..4).all(|index| cluster.has_transaction(index, 1, bank.id))
    });
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [bank.id]);
}

#[test]
fn votes_only_once_the_benchmark_is_held() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[3].has_benchmark = false;
    let (transaction, refused) = (cluster.sign_submission(0, 1), cluster.sign_submission(1, 1));
    for transaction in [&transaction, &transaction, &refused] {
        assert_eq!(
            cluster.request_vote(3, transaction),
            Response::Refused(Refusal::BenchmarkUnavailable)
        );
    }
    cluster.nodes[3].has_benchmark = true;
    cluster.deliver(3, Event::BenchmarkAvailable(cluster.genesis.schedule[0].digest));
    let id = cluster.save_at(1..4, &transaction);
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
    let refused_id = refused.get_header().compute_id();
    assert!((0..4).all(|index| !cluster.has_transaction(index, 1, refused_id)));
}

#[test]
fn a_flood_of_proofs_leaves_capacity_for_other_banks() {
    let mut cluster = Cluster::start(1);
    cluster.parameters.max_pending_proof_bytes = 6 * INVALID_PROOF.len();
    cluster.restart(0);
    let request_ids = [0, 1, 2, 3, 4, 5].map(|score| {
        Bank::new(cluster.consortium.sign_submission(0, 1, score, INVALID_PROOF))
            .send_requests(&mut cluster, [0])[0]
    });
    cluster.save(&cluster.sign_submission(1, 1));
    assert_eq!(cluster.wait_for_response(request_ids[2]), Response::Refused(Refusal::InvalidProof));
    assert_eq!(cluster.wait_for_response(request_ids[3]), Response::Refused(Refusal::Overloaded));
}

#[test]
fn the_limit_on_queued_first_submissions_grows_with_the_banks() {
    const PROOF_LENGTH: usize = 64 << 10;
    for (bank_count, expected_count) in [(40, 4), (4_096, 4), (6_144, 6), (12_288, 12)] {
        let consortium = TestConsortium::new(1, 1, bank_count);
        let mut cluster = Cluster::start_with(consortium, milliseconds(1));
        cluster.parameters.max_pending_proof_bytes = 4 * PROOF_LENGTH;
        cluster.restart(0);
        let request_ids = Vec::from_iter((0..16).map(|bank_index| {
            let proof = vec![0; PROOF_LENGTH].into();
            Bank::new(cluster.consortium.sign_submission(bank_index, 1, 50, proof))
                .send_requests(&mut cluster, [0])[0]
        }));
        let responses = request_ids.into_iter().map(|id| cluster.wait_for_response(id));
        let accepted = responses.filter(|each| *each != Response::Refused(Refusal::Overloaded));
        assert_eq!(accepted.count(), expected_count, "bank_count is {bank_count}");
    }
}

#[test]
fn a_bank_has_one_proof_at_a_time_in_front_of_other_banks() {
    let mut cluster = Cluster::start(1);
    for score in 0..2 {
        Bank::new(cluster.consortium.sign_submission(0, 1, score, VALID_PROOF))
            .send_requests(&mut cluster, [0]);
    }
    for score in 0..2 {
        cluster.save(&cluster.consortium.sign_submission(1, 1, score, VALID_PROOF));
    }
    let expected = [Priority::Receipt, Priority::Demoted, Priority::Receipt, Priority::Receipt];
    assert_eq!(cluster.job_priorities, expected);
}

#[test]
fn repeated_requests_share_one_verification_and_only_four_wait() {
    let mut cluster = Cluster::start(1);
    let request_ids = Bank::new(cluster.sign_submission(0, 1)).send_requests(&mut cluster, [0; 5]);
    let responses: Vec<_> =
        request_ids.into_iter().map(|id| cluster.wait_for_response(id)).collect();
    assert_eq!(responses[0], Response::Refused(Refusal::Overloaded));
    assert!(responses[1..].iter().all(|response| extract_vote(response).is_some()));
    assert_eq!(cluster.job_priorities.len(), 1);
}

#[test]
fn registrations_neither_use_up_nor_demote_a_banks_submissions() {
    let mut cluster = Cluster::start(4);
    for number in 0..8 {
        cluster.save(&sign_registration(&cluster, number));
    }
    let response = cluster.request_vote(0, &sign_registration(&cluster, 8));
    assert_eq!(response, Response::Refused(Refusal::SubmissionLimit));
    cluster.save(&cluster.sign_submission(0, 1));
    assert_eq!(cluster.job_priorities, [Priority::Receipt; 4]);
}

#[test]
fn a_validator_whose_write_hangs_is_not_ready_and_is_suspected_until_it_completes() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[3].is_disk_working = false;
    cluster.save(&cluster.sign_submission(0, 1));
    let is_suspected = |cluster: &Cluster| {
        let peers = cluster.get_status(0).peers;
        peers.iter().any(|peer| peer.public_key == cluster.get_key(3) && peer.is_suspected)
    };
    cluster.run_for(seconds(9));
    assert!(cluster.get_status(3).has_quorum && !is_suspected(&cluster));
    cluster.run_for(seconds(2));
    assert!(!cluster.get_status(3).has_quorum && is_suspected(&cluster));
    cluster.nodes[3].is_disk_working = true;
    cluster.deliver(3, Event::WriteCompleted);
    cluster.run_for(seconds(1));
    assert!(cluster.get_status(3).has_quorum && !is_suspected(&cluster));
}

#[test]
fn a_validator_whose_ledger_lags_refuses_a_later_round_by_its_clock() {
    let mut cluster = Cluster::start(4);
    cluster.drop_messages(|_, _, message| matches!(message, Message::Round(..)));
    cluster.run_to(3 * ROUND_DURATION);
    let actual = [3, 4, 5].map(|round| cluster.request_vote(0, &cluster.sign_submission(0, round)));
    let late = Refusal::Late { round: 3, deadline_ms: 180_000 };
    let expected = [late, Refusal::Recovering, Refusal::RoundNotOpen { round: 5 }];
    assert_eq!(actual, expected.map(Response::Refused));
}

#[test]
fn invalid_proofs_exhaust_a_banks_limit_and_do_not_delay_the_round() {
    let mut cluster = Cluster::start(4);
    for (index, score) in (1..3).flat_map(|index| (0..8).map(move |score| (index, score))) {
        cluster
            .request_vote(index, &cluster.consortium.sign_submission(0, 1, score, INVALID_PROOF));
    }
    cluster.run_to(ROUND_DURATION - milliseconds(1));
    let response = cluster.request_vote(1, &cluster.sign_submission(0, 1));
    assert_eq!(response, Response::Refused(Refusal::SubmissionLimit));
    assert_eq!(cluster.wait_for_report(1, milliseconds(50)), []);
}

/// Returns a submission of bank 0 whose proof has the weight 3.
fn sign_costly_submission(cluster: &Cluster, score: u32) -> zkpot_ledger::Transaction {
    let ordinary = cluster.consortium.sign_submission(0, 1, score, VALID_PROOF);
    let mut header = ordinary.get_header().clone();
    let zkpot_ledger::Body::Submission(submission) = &mut header.body else {
        panic!("no submission")
    };
    submission.shape = zkpot_model::Architecture::new(30, &[128, 96]).unwrap().into();
    submission.score.true_negatives = 499_900;
    let key = &cluster.consortium.bank_keys[0];
    zkpot_ledger::Transaction::sign(key, header.chain_id, 1, header.body, VALID_PROOF)
}

#[test]
fn costly_proofs_use_more_of_a_banks_limit_also_across_a_restart() {
    for has_restart in [false, true] {
        let mut cluster = Cluster::start(4);
        let costly = [1, 2, 3].map(|score| sign_costly_submission(&cluster, score));
        cluster.save(&costly[0]);
        cluster.request_vote(1, &costly[1]);
        if has_restart {
            cluster.restart(1);
            cluster.run_for(seconds(1));
        }
        let ordinary = [4, 5, 6].map(|s| cluster.consortium.sign_submission(0, 1, s, VALID_PROOF));
        let refusal = Response::Refused(Refusal::SubmissionLimit);
        let transactions = [&costly[2], &costly[1], &ordinary[0], &ordinary[1], &ordinary[2]];
        let actual =
            transactions.map(|transaction| cluster.request_vote(1, transaction) == refusal);
        assert_eq!(actual, [true, false, false, false, true], "has_restart: {has_restart}");
    }
}

#[test]
fn a_costly_proof_beyond_its_banks_limit_does_not_delay_the_round() {
    let mut cluster = Cluster::start(4);
    let costly = [1, 2, 3].map(|score| sign_costly_submission(&cluster, score));
    costly[..2].iter().for_each(|transaction| _ = cluster.save(transaction));
    cluster.run_to(ROUND_DURATION - milliseconds(1));
    for index in 0..4 {
        assert_eq!(
            cluster.request_vote(index, &costly[2]),
            Response::Refused(Refusal::SubmissionLimit)
        );
    }
    assert_eq!(cluster.wait_for_report(1, milliseconds(50)).len(), 2);
}

#[test]
fn a_restart_keeps_the_limit_of_a_bank() {
    let mut cluster = Cluster::start(4);
    let transactions: Vec<_> =
        (0..9).map(|score| cluster.consortium.sign_submission(0, 1, score, VALID_PROOF)).collect();
    for (saved, unadmitted) in transactions[..4].iter().zip(&transactions[4..8]) {
        cluster.save(saved);
        cluster.request_vote(1, unadmitted);
    }
    cluster.restart(1);
    cluster.run_for(seconds(1));
    let response = cluster.request_vote(1, &transactions[8]);
    assert_eq!(response, Response::Refused(Refusal::SubmissionLimit));
    assert!(extract_vote(&cluster.request_vote(1, &transactions[7])).is_some());
}
