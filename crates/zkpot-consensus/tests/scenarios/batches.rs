//! Batches: their members share requests, votes, certificates and acks, and nothing else (rule A9).

use std::time::Duration;

use zkpot_api::{AdmissionProof, ErrorCode};
use zkpot_consensus::{Event, JournalEntry, Message, Refusal, Response, RoundMessage};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::testing::batches::TestBatch;
use zkpot_ledger::{
    BatchAdmission, BatchRequest, BatchResponse, BatchVote, ConfigurationChain, DirectRequest,
    Ed25519, Intent, MemberSet, VOTE_TIMEOUT,
};

use crate::bank::Bank;
use crate::cluster::{Cluster, INVALID_PROOF, ROUND_DURATION, VALID_PROOF, milliseconds, seconds};

pub fn build_batch(cluster: &Cluster, bank_indexes: impl IntoIterator<Item = usize>) -> TestBatch {
    let transactions = bank_indexes.into_iter().map(|index| cluster.sign_submission(index, 1));
    TestBatch::new(&cluster.consortium, 0, transactions)
}

#[track_caller]
pub fn extract_answers(response: Response) -> BatchResponse {
    let Response::Batch(response) = response else { panic!("expected a batch's: {response:?}") };
    *response
}

/// Returns the final response of the validator `index`.
#[track_caller]
pub fn request_vote(cluster: &mut Cluster, index: usize, batch: &TestBatch) -> BatchResponse {
    extract_answers(
        cluster.exchange_request(index, batch.build_vote_request(cluster.get_key(index))),
    )
}

fn collect_votes(cluster: &mut Cluster, batch: &TestBatch) -> Vec<BatchVote> {
    (0..3).filter_map(|index| request_vote(cluster, index, batch).vote).collect()
}

/// Returns the admission of `members` by the votes of the first three validators.
pub fn collect_admission(cluster: &mut Cluster, batch: &TestBatch, members: u64) -> BatchAdmission {
    let votes = collect_votes(cluster, batch);
    batch.build_admission(&cluster.get_committee(1), MemberSet(members), votes).unwrap()
}

/// Delivers `admissions` to the first three validators, and returns the members with a valid receipt.
pub fn collect_receipts(
    cluster: &mut Cluster,
    batch: &TestBatch,
    admissions: &[BatchAdmission],
) -> u64 {
    let request = batch.build_admission_request(admissions);
    let request_ack = |index| extract_answers(cluster.exchange_request(index, request.clone())).ack;
    let acks: Vec<_> = (0..3).filter_map(request_ack).collect();
    let (committee, chain) =
        (cluster.get_committee(1), ConfigurationChain::new(cluster.genesis.clone(), &Ed25519));
    let has_receipt = |index| {
        let header = batch.get_header(index);
        AdmissionProof::assemble(&committee, batch.get_batch(), header, acks.clone())
            .is_some_and(|proof| proof.verify(&chain) == Ok(header))
    };
    batch.get_batch().get_members().filter(has_receipt).0
}

pub fn list_refusals(response: &BatchResponse) -> Vec<(usize, ErrorCode)> {
    let refusals = response.refusals.iter();
    let refusals = refusals.flat_map(|r| r.members.iter().map(|index| (index, r.error.code)));
    std::collections::BTreeSet::from_iter(refusals).into_iter().collect()
}

/// Returns the stored and the verified members.
pub fn get_vote(response: &BatchResponse) -> (u64, u64) {
    response.vote.map_or((0, 0), |vote| (vote.stored.0, vote.verified.0))
}

/// Returns the members of `batch` that the record of round 1 has.
fn wait_for_recorded_members(cluster: &mut Cluster, batch: &TestBatch) -> u64 {
    let (ids, batch) = (cluster.wait_for_report(1, 2 * ROUND_DURATION), batch.get_batch());
    batch.get_members().filter(|index| ids.contains(&batch.get_member_ids()[index])).0
}

/// Sends `batch` to validator 0 on stream 1, and returns the responses within `duration`.
pub fn stream_batch(
    cluster: &mut Cluster,
    batch: &TestBatch,
    duration: Duration,
) -> Vec<BatchResponse> {
    let request = batch.build_vote_request(cluster.get_key(0));
    let request_id = cluster.stream_request(0, 1, request, Duration::ZERO);
    cluster.run_for(duration);
    let responses = cluster.take_new_responses().into_iter().filter(|(id, _)| *id == request_id);
    responses.map(|(_, response)| extract_answers(response)).collect()
}

#[test]
fn a_batch_is_journaled_and_sent_to_a_peer_with_one_certificate() {
    let mut cluster = Cluster::start(4);
    let certificate_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let counter = certificate_count.clone();
    cluster.drop_messages(move |_, _, message| {
        if let Message::Round(_, RoundMessage::BatchAdmissions(admissions)) = message {
            counter.set(counter.get().max(admissions.len()));
        }
        false
    });
    let batch = build_batch(&cluster, 0..40);
    let all = batch.get_batch().get_members().0;
    let admissions = [collect_admission(&mut cluster, &batch, all)];
    for _ in 0..2 {
        assert_eq!(collect_receipts(&mut cluster, &batch, &admissions), all);
    }
    let journal = cluster.nodes[0].disk.load_state().journal;
    assert_eq!(journal, [(1, JournalEntry::BatchAdmission(admissions[0].clone()))]);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.get_status(3).active_rounds[0].admitted_count, 40);
    assert_eq!(certificate_count.get(), 1);
    assert_eq!(wait_for_recorded_members(&mut cluster, &batch), all);
}

#[test]
fn each_faulty_member_gets_its_own_refusal_and_costs_the_others_nothing() {
    use ErrorCode::*;
    let mut cluster = Cluster::start(4);
    let consortium = cluster.consortium.clone();
    for score in 0..8 {
        cluster.save(&consortium.sign_submission(8, 1, score, VALID_PROOF));
    }
    let mut transactions: Vec<_> = (0..12).map(|index| cluster.sign_submission(index, 1)).collect();
    transactions[1] = consortium.sign_submission(1, 1, 50, INVALID_PROOF);
    transactions[9] = cluster.sign_submission(9, 2);
    let mut batch = TestBatch::new(&consortium, 0, transactions);
    batch.members[2].authorization = None;
    batch.members[3].authorization = batch.members[0].authorization;
    batch.members[4].signed_header.signature.0[0] ^= 1;
    batch.members[5].proof = Some(INVALID_PROOF);
    batch.members[6].proof = None;
    batch.members[7].signed_header = cluster.sign_submission(20, 1).signed_header;
    let request = batch.build_vote_request(cluster.get_key(3));
    let (_, [(_, event)]) = cluster.check_requests(3, [request]);
    let has_sender = event.get_member_senders().iter().map(Option::is_some);
    let unauthorized = has_sender.enumerate().filter(|(_, has_sender)| !has_sender);
    assert_eq!(unauthorized.map(|(index, _)| index).collect::<Vec<_>>(), [2, 3, 4, 7]);
    assert!(!event.is_invalid());

    let (response, valid) = (request_vote(&mut cluster, 0, &batch), 0b1100_0000_0001);
    let codes = [
        InvalidProof,
        InvalidSignature,
        InvalidSignature,
        InvalidSignature,
        InvalidProof,
        MissingProof,
        MalformedRequest,
        SubmissionLimit,
        RoundNotOpen,
    ];
    assert_eq!(list_refusals(&response), Vec::from_iter((1..).zip(codes)));
    assert_eq!(get_vote(&response), (valid, valid));
    let admission = collect_admission(&mut cluster, &batch, u64::MAX);
    assert_eq!(collect_receipts(&mut cluster, &batch, &[admission]), valid);
    // Bytes with the wrong hash were no verdict on the transaction.
    cluster.save(&cluster.sign_submission(5, 1));
    assert_eq!(wait_for_recorded_members(&mut cluster, &batch), valid | 1 << 5);
}

#[test]
fn a_validator_collects_no_vote_with_the_members_that_it_received() {
    let mut cluster = Cluster::start(4);
    let batch = build_batch(&cluster, 0..2);
    request_vote(&mut cluster, 1, &batch);
    let mut request = batch.build_vote_request(cluster.get_key(0));
    let response = cluster.exchange_request(1, request.clone());
    assert!(matches!(response, Response::Refused(Refusal::WrongValidator { .. })));
    let DirectRequest::Batch(BatchRequest::Vote(inner)) = &mut request else { unreachable!() };
    inner.validator = cluster.get_key(1);
    let (_, [(_, event)]) = cluster.check_requests(1, [request]);
    assert!(event.is_invalid() && event.get_member_senders().is_empty());

    let transactions = [0, 1].map(|index| cluster.sign_submission(index, 1));
    let mut copy = TestBatch::new(&cluster.consortium, 1, transactions);
    copy.members = batch.members;
    let response = request_vote(&mut cluster, 1, &copy);
    assert_eq!(list_refusals(&response), [0, 1].map(|index| (index, ErrorCode::InvalidSignature)));
    assert_eq!(response.vote, None);
}

#[test]
fn a_certificate_admits_only_the_members_that_it_certifies() {
    let mut cluster = Cluster::start(4);
    let mut batch = build_batch(&cluster, 0..3);
    batch.members.pop();
    let admission = collect_admission(&mut cluster, &batch, 1);
    let foreign_header = cluster.sign_submission(9, 1).signed_header.header;
    for header in [batch.get_header(2), batch.get_header(0), &foreign_header] {
        let mut forged = admission.clone();
        forged.headers.push(header.clone());
        let response = cluster.exchange_request(0, batch.build_admission_request(&[forged]));
        assert!(matches!(response, Response::Refused(Refusal::InvalidCertificate(_))));
    }
    assert_eq!(cluster.exchange_request(0, batch.build_admission_request(&[])), Response::Unknown);
    assert_eq!(collect_receipts(&mut cluster, &batch, std::slice::from_ref(&admission)), 0b001);
    let second = BatchAdmission { headers: vec![batch.get_header(1).clone()], ..admission };
    assert_eq!(collect_receipts(&mut cluster, &batch, &[second]), 0b011);
}

#[test]
fn votes_are_cumulative_and_a_demoted_proof_delays_no_other_member() {
    let mut cluster = Cluster::start(4);
    cluster.save(&cluster.sign_submission(30, 1));
    cluster.request_vote(0, &cluster.consortium.sign_submission(19, 1, 1, INVALID_PROOF));
    let quick_batch = build_batch(&cluster, 20..23);
    let responses = stream_batch(&mut cluster, &quick_batch, seconds(1));
    assert_eq!(responses.iter().map(get_vote).collect::<Vec<_>>(), [(7, 7)]);

    cluster.nodes[0].verification_cost = milliseconds(2);
    let batch = build_batch(&cluster, 0..20);
    let mut responses = stream_batch(&mut cluster, &batch, milliseconds(37));
    // Only the demoted proof has yet to start.
    cluster.nodes[0].verification_cost = seconds(1);
    cluster.run_for(milliseconds(30));
    responses.extend(cluster.take_new_responses().into_iter().map(|(_, r)| extract_answers(r)));
    let votes: Vec<_> = responses.iter().map(get_vote).collect();
    let (all, undemoted) = (0xf_ffff, 0x7_ffff);
    assert!(votes.len() <= 7, "the verdicts are not coalesced: {votes:x?}");
    assert!(votes.is_sorted_by(|left, right| left.1 & !right.1 == 0), "{votes:x?}");
    assert_eq!(votes[0].0, undemoted);
    assert_eq!(votes.last(), Some(&(undemoted, undemoted)));
    cluster.run_for(seconds(1));
    let (_, response) = cluster.take_new_responses().remove(0);
    assert!(response.is_final() && get_vote(&extract_answers(response)) == (all, all));
}

#[test]
fn no_vote_of_a_batch_leaves_before_its_members_are_durable() {
    let mut cluster = Cluster::start(4);
    cluster.save(&cluster.sign_submission(30, 1));
    (cluster.nodes[0].write_delay, cluster.nodes[0].verification_cost) = (seconds(1), seconds(2));
    let batch = build_batch(&cluster, 0..2);
    assert_eq!(stream_batch(&mut cluster, &batch, milliseconds(999)), []);
    cluster.run_for(milliseconds(10));
    let [(_, response)] = &cluster.take_new_responses()[..] else {
        panic!("expected one response")
    };
    assert_eq!(get_vote(&extract_answers(response.clone())), (3, 0));
}

#[test]
fn a_repetition_needs_no_proof_until_a_restart_which_keeps_the_admissions() {
    let mut cluster = Cluster::start(4);
    let mut batch = build_batch(&cluster, 0..3);
    let admission = collect_admission(&mut cluster, &batch, 0b011);
    assert_eq!(collect_receipts(&mut cluster, &batch, std::slice::from_ref(&admission)), 0b011);
    batch.members.iter_mut().for_each(|member| member.proof = None);
    let response = request_vote(&mut cluster, 0, &batch);
    assert_eq!(get_vote(&response), (0b100, 0b100));
    assert_eq!(response.certificates, std::slice::from_ref(&admission.certificate));

    (0..4).for_each(|index| cluster.stop(index));
    (0..4).for_each(|index| cluster.restart(index));
    cluster.run_for(seconds(5));
    let response = request_vote(&mut cluster, 0, &batch);
    assert_eq!(
        (response.vote, list_refusals(&response)),
        (None, vec![(2, ErrorCode::MissingProof)])
    );
    assert_eq!(response.certificates, [admission.certificate]);
    assert_eq!(wait_for_recorded_members(&mut cluster, &batch), 0b011);
}

#[test]
fn a_member_that_another_certificate_has_admitted_gets_its_receipt_under_any_batch() {
    let mut cluster = Cluster::start(4);
    let (first, lone) = (build_batch(&cluster, 0..2), Bank::new(cluster.sign_submission(2, 1)));
    let admissions = [
        collect_admission(&mut cluster, &first, 0b10),
        lone.collect_votes(&mut cluster, 0..3).into(),
    ];
    cluster.exchange_request(0, first.build_admission_request(&admissions[..1]));
    cluster.exchange_request(0, DirectRequest::Admission(admissions[1].to_single().unwrap()));
    let second = build_batch(&cluster, [2, 1, 3]);
    let response = request_vote(&mut cluster, 0, &second);
    assert_eq!(response.certificates, [1, 0].map(|index| admissions[index].certificate.clone()));
    assert_eq!(collect_receipts(&mut cluster, &second, &admissions), 0b011);

    let response = extract_answers(cluster.request_vote(0, &cluster.sign_submission(1, 1)));
    assert_eq!(response.certificates, [admissions[0].certificate.clone()]);
}

#[test]
fn arrival_and_witnesses_count_for_each_member_across_batches() {
    let mut cluster = Cluster::start(4);
    cluster.run_to(ROUND_DURATION - milliseconds(200));
    let mut early = build_batch(&cluster, [0, 3]);
    early.members[0].proof = None;
    early.members[1].authorization = None;
    request_vote(&mut cluster, 0, &early);
    let mut batch = build_batch(&cluster, 0..4);
    for index in 1..4 {
        request_vote(&mut cluster, index, &batch);
    }
    let sign_witness = |index: usize, members| {
        let (key, committee) = (&cluster.nodes[index].key, cluster.get_committee(1));
        BatchVote::sign(key, &committee, batch.get_batch(), MemberSet(members), MemberSet::EMPTY)
    };
    let witnesses = [sign_witness(1, 0b110).unwrap(), sign_witness(2, 0b010).unwrap()];
    cluster.run_to(ROUND_DURATION + milliseconds(100));
    let late = |indices: &[usize]| Vec::from_iter(indices.iter().map(|i| (*i, ErrorCode::Late)));
    let response = request_vote(&mut cluster, 0, &batch);
    assert_eq!((get_vote(&response), list_refusals(&response)), ((1, 1), late(&[1, 2, 3])));
    batch.witnesses = witnesses.into();
    let response = request_vote(&mut cluster, 0, &batch);
    assert_eq!((get_vote(&response), list_refusals(&response)), ((3, 3), late(&[2, 3])));
}

#[test]
fn each_member_keeps_the_round_open_until_it_is_admitted_or_withdrawn() {
    for (withdrawn, is_delayed) in [(0b110, false), (0b010, true)] {
        let mut cluster = Cluster::start(4);
        cluster.run_to(ROUND_DURATION - milliseconds(200));
        let batch = build_batch(&cluster, 0..3);
        let admission = collect_admission(&mut cluster, &batch, 1);
        collect_receipts(&mut cluster, &batch, &[admission]);
        for index in 0..3 {
            let (key, members) = (cluster.get_key(index), MemberSet(withdrawn));
            cluster.send_request(index, batch.build_intent(key, members, Intent::Withdraw));
        }
        assert_eq!(wait_for_recorded_members(&mut cluster, &batch), 1);
        assert_eq!(cluster.now > ROUND_DURATION + VOTE_TIMEOUT / 2, is_delayed);

        let response = request_vote(&mut cluster, 0, &batch);
        let expected = [ErrorCode::OutcomeUnknown, ErrorCode::Late, ErrorCode::Late];
        assert_eq!(list_refusals(&response), Vec::from_iter((0..).zip(expected)));
    }
}

#[test]
fn many_batches_of_the_same_members_cost_one_verification_each_and_bounded_memory() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[0].verification_cost = seconds(1);
    let transactions: Vec<_> = (0..8).map(|index| cluster.sign_submission(index, 1)).collect();
    let (mut item_counts, mut request_ids) = (Vec::new(), Vec::new());
    for submitter_index in 0..40 {
        let batch = TestBatch::new(&cluster.consortium, submitter_index, transactions.clone());
        request_ids.push(cluster.send_request(0, batch.build_vote_request(cluster.get_key(0))));
        item_counts.push(cluster.get_replica(0).count_buffered_items());
    }
    assert_eq!((item_counts[39], cluster.job_priorities.len()), (item_counts[3], 8));
    for (index, request_id) in request_ids.into_iter().enumerate() {
        let response = extract_answers(cluster.wait_for_response(request_id));
        let expected = if index < 36 { (0, 8) } else { (0xff, 0) };
        assert_eq!((get_vote(&response).1, list_refusals(&response).len()), expected);
    }
}

#[test]
fn a_stream_that_delivers_the_admissions_of_all_pending_members_needs_no_further_vote() {
    let mut cluster = Cluster::start(4);
    cluster.save(&cluster.sign_submission(30, 1));
    cluster.nodes[0].verification_cost = seconds(5);
    let batch = build_batch(&cluster, 0..2);
    assert_eq!(stream_batch(&mut cluster, &batch, seconds(1))[0].pending, MemberSet(3));
    let votes: Vec<_> = (1..4).flat_map(|i| request_vote(&mut cluster, i, &batch).vote).collect();
    let mut deliver_admission = |members| {
        let admission =
            batch.build_admission(&cluster.get_committee(1), MemberSet(members), votes.clone());
        cluster.take_new_responses();
        cluster.stream_request(
            0,
            1,
            batch.build_admission_request(&[admission.unwrap()]),
            seconds(0),
        );
        cluster.run_for(milliseconds(100));
        let responses = cluster.take_new_responses().into_iter();
        responses.map(|(_, response)| response == Response::Superseded).collect::<Vec<_>>()
    };
    assert_eq!([deliver_admission(1), deliver_admission(2)], [vec![false], vec![true, false]]);
}

#[test]
fn registrations_are_members_without_proofs() {
    let mut cluster = Cluster::start(4);
    let transactions = [0, 1].map(|index| cluster.consortium.sign_registration(index, 1));
    let mut batch = TestBatch::new(&cluster.consortium, 0, transactions);
    batch.members[1].proof = None;
    let admission = collect_admission(&mut cluster, &batch, 3);
    assert_eq!(collect_receipts(&mut cluster, &batch, &[admission]), 3);
}

#[test]
fn a_round_under_rules_version_3_admits_no_batch_from_a_client_or_a_peer() {
    let mut consortium = TestConsortium::new(1, 4, 2);
    consortium.settings.rules_version = 3;
    let mut cluster = Cluster::start_with(consortium, milliseconds(1));
    let (batch, committee, all) =
        (build_batch(&cluster, 0..2), cluster.get_committee(1), MemberSet(3));
    let sign = |node: &crate::cluster::Node| {
        BatchVote::sign(&node.key, &committee, batch.get_batch(), all, all)
    };
    let admission = batch.build_admission(&committee, all, cluster.nodes.iter().flat_map(sign));
    let admissions = vec![admission.unwrap()];
    let expected = Response::Refused(Refusal::BatchNotAdmitted { round: 1, rules_version: 3 });
    for request in
        [batch.build_vote_request(cluster.get_key(0)), batch.build_admission_request(&admissions)]
    {
        assert_eq!(cluster.exchange_request(0, request), expected);
    }
    let message = Message::Round(1, RoundMessage::BatchAdmissions(admissions));
    cluster.deliver(0, Event::Message(cluster.get_key(1), message));
    assert_eq!(cluster.get_status(0).active_rounds[0].admitted_count, 0);
}
