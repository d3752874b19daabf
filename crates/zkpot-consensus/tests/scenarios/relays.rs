//! Relayed proofs (rule A10). The tests play the host's relay service; the simulator runs the real one.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use zkpot_api::ErrorCode::{InvalidProof, InvalidSignature, Late, MissingProof};
use zkpot_consensus::{Event, MAX_CLIENT_WAIT, Message, Refusal, Response, RoundMessage};
use zkpot_ledger::testing::batches::TestBatch;
use zkpot_ledger::{
    BatchError, BatchMember, BatchRequest, BatchResponse, BatchVoteRequest, Digest, HeaderError,
    Intent, MemberSet, Piece, RELAY_TIMEOUT, RelayPlan, RelayedProofs, VOTE_TIMEOUT,
};

use crate::batches::{
    build_batch, collect_admission, collect_receipts, extract_answers, get_vote, list_refusals,
    request_vote,
};
use crate::cluster::{
    Cluster, INVALID_PROOF, ROUND_DURATION, VERIFICATION_TIME, WRITE_TIME, milliseconds, seconds,
};

/// Covers the exchange from the last `Closed` to the report.
const AGREEMENT_TIME: Duration = milliseconds(100);

/// Returns a plan for all members of `batch`. Plans with different values of `root_byte` differ.
pub fn build_plan(batch: &TestBatch, root_byte: u8) -> RelayPlan {
    let get_length = |member: &BatchMember| member.proof.as_ref().unwrap().len() as u32;
    RelayPlan {
        batch_id: batch.get_batch().get_id(),
        members: batch.get_batch().get_members(),
        proof_lengths: batch.members.iter().map(get_length).collect(),
        root: Digest([root_byte; 32]),
    }
}

fn sign_request(
    cluster: &Cluster,
    index: usize,
    batch: &TestBatch,
    plan: RelayPlan,
) -> BatchVoteRequest {
    let bytes = vec![0; plan.get_piece_length(cluster.nodes.len())].into();
    let members = batch.members.iter().map(|member| BatchMember { proof: None, ..member.clone() });
    let request = BatchVoteRequest::sign_relayed(
        &batch.submitter,
        batch.round,
        batch.attempt.clone(),
        cluster.get_key(index),
        Vec::from_iter(members),
        Some(RelayedProofs { plan, piece: Piece { bytes, path: Vec::new() } }),
    );
    BatchVoteRequest { witnesses: batch.witnesses.clone(), ..request }
}

/// Sends `batch` with `plan` to the validator `index`, on a stream.
pub fn send_plan(cluster: &mut Cluster, index: usize, batch: &TestBatch, plan: RelayPlan) {
    let request = BatchRequest::Vote(sign_request(cluster, index, batch, plan));
    cluster.take_new_responses();
    cluster.stream_request(index, 1, request.into(), Duration::ZERO);
    cluster.run_for(Duration::ZERO);
}

fn send_relayed(cluster: &mut Cluster, index: usize, batch: &TestBatch) {
    send_plan(cluster, index, batch, build_plan(batch, 0));
}

/// Ends the last relay of the validator `index`, with the proofs of the `decoded` members.
pub fn end_relay(cluster: &mut Cluster, index: usize, batch: &TestBatch, decoded: u64) {
    let job = cluster.nodes[index].relay_jobs.last().expect("it has started a relay");
    let get_proof = |(member, hash): (&BatchMember, &Option<Digest>)| -> Option<Bytes> {
        hash.and(member.proof.clone()).filter(|_| MemberSet(decoded).contains(member.index.into()))
    };
    let proofs = batch.members.iter().zip(&job.proof_hashes).map(get_proof).collect();
    cluster
        .deliver(index, Event::RelayEnded { round: batch.round, relay_id: job.relay_id, proofs });
}

/// Returns the responses since the last request or call, after `duration`.
pub fn collect_responses(cluster: &mut Cluster, duration: Duration) -> Vec<BatchResponse> {
    cluster.run_for(duration);
    cluster
        .take_new_responses()
        .into_iter()
        .map(|(_, response)| extract_answers(response))
        .collect()
}

/// Returns the only such response.
#[track_caller]
pub fn expect_response(cluster: &mut Cluster, duration: Duration) -> BatchResponse {
    let [response] = collect_responses(cluster, duration).try_into().expect("one response");
    response
}

#[track_caller]
fn assert_reported_at(cluster: &mut Cluster, time: Duration) {
    cluster.run_to(time - milliseconds(1));
    assert_eq!(cluster.get_status(0).final_round, 0);
    cluster.wait_for_report(1, AGREEMENT_TIME);
}

fn count_fetches(cluster: &mut Cluster) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&count);
    cluster.drop_messages(move |_, _, message| {
        counter
            .set(counter.get() + usize::from(matches!(message, Message::TransactionRequest(..))));
        false
    });
    count
}

#[test]
fn a_vote_follows_the_decoding_after_only_the_verdict_and_the_write() {
    let mut cluster = Cluster::start(4);
    let batch = build_batch(&cluster, 0..2);
    send_relayed(&mut cluster, 0, &batch);
    assert_eq!(cluster.nodes[0].relay_jobs[0].recipients.len(), 3);
    assert_eq!(collect_responses(&mut cluster, seconds(1)), []);
    end_relay(&mut cluster, 0, &batch, 0b11);
    let response = expect_response(&mut cluster, VERIFICATION_TIME + 2 * WRITE_TIME);
    assert_eq!((get_vote(&response), response.is_final()), ((0b11, 0b11), true));
    let ids = batch.get_batch().get_member_ids();
    assert!(ids.iter().all(|id| cluster.has_transaction(0, 1, *id)));
}

#[test]
fn the_verdict_timeout_and_the_rank_count_from_the_decoding() {
    for index in 0..4 {
        let [direct, relayed] = [false, true].map(|is_relayed| {
            let mut cluster = Cluster::start(4);
            cluster.save(&cluster.sign_submission(9, 1));
            cluster.verification_time = seconds(1);
            let batch = build_batch(&cluster, 0..2);
            if is_relayed {
                send_relayed(&mut cluster, index, &batch);
            }
            cluster.run_to(seconds(4));
            cluster.take_new_responses();
            cluster.nodes[index].verifier.is_busy = true;
            if is_relayed {
                end_relay(&mut cluster, index, &batch, 0b11);
            } else {
                let request = batch.build_vote_request(cluster.get_key(index));
                cluster.stream_request(index, 1, request, Duration::ZERO);
            }
            let timeout = cluster.parameters.verdict_timeout;
            assert_eq!(collect_responses(&mut cluster, timeout - milliseconds(1)), []);
            let vote = get_vote(&expect_response(&mut cluster, milliseconds(3)));
            cluster.nodes[index].verifier.is_busy = false;
            (vote, cluster.nodes[index].verifier.start_next_job().unwrap().due_at)
        });
        assert_eq!((relayed, direct.0), (direct, (0b11, 0)));
    }
}

#[test]
fn excluded_members_stop_no_relay_and_get_their_own_refusals() {
    let mut cluster = Cluster::start(4);
    let invalid = cluster.consortium.sign_submission(2, 1, 50, INVALID_PROOF);
    let transactions = [cluster.sign_submission(0, 1), cluster.sign_submission(1, 1), invalid];
    let mut batch = TestBatch::new(&cluster.consortium, 0, transactions);
    batch.members[1].authorization = None;
    send_relayed(&mut cluster, 0, &batch);
    assert_eq!(list_refusals(&expect_response(&mut cluster, seconds(1))), [(1, InvalidSignature)]);
    assert_eq!(cluster.nodes[0].relay_jobs[0].senders.len(), 2);
    end_relay(&mut cluster, 0, &batch, 0b111);
    let response = expect_response(&mut cluster, seconds(1));
    assert_eq!((get_vote(&response).1, list_refusals(&response)), (1, vec![(2, InvalidProof)]));
}

#[test]
fn a_late_request_is_relayed_within_the_skew_and_its_proof_serves_the_witnesses() {
    let mut cluster = Cluster::start(4);
    let mut batch = build_batch(&cluster, 0..1);
    cluster.run_to(ROUND_DURATION - milliseconds(100));
    let votes = [0, 1].map(|index| request_vote(&mut cluster, index, &batch).vote.unwrap());
    cluster.run_to(ROUND_DURATION + seconds(1));
    send_relayed(&mut cluster, 2, &batch);
    assert_eq!(list_refusals(&expect_response(&mut cluster, Duration::ZERO)), [(0, Late)]);
    end_relay(&mut cluster, 2, &batch, 1);
    assert_eq!(collect_responses(&mut cluster, seconds(1)), []);
    assert!(!cluster.has_transaction(2, 1, batch.get_batch().get_member_ids()[0]));

    batch.witnesses = votes.into();
    send_relayed(&mut cluster, 2, &batch);
    assert_eq!(get_vote(&expect_response(&mut cluster, milliseconds(20))), (1, 1));
    send_relayed(&mut cluster, 3, &batch);
    assert_eq!(list_refusals(&expect_response(&mut cluster, Duration::ZERO)), [(0, Late)]);
    assert_eq!([2, 3].map(|index| cluster.nodes[index].relay_jobs.len()), [1, 0]);
}

#[test]
fn overdue_pieces_get_missing_proof_and_still_a_vote() {
    let mut cluster = Cluster::start(4);
    let batch = build_batch(&cluster, 0..2);
    send_relayed(&mut cluster, 0, &batch);
    assert_eq!(collect_responses(&mut cluster, RELAY_TIMEOUT - milliseconds(1)), []);
    let response = expect_response(&mut cluster, milliseconds(1));
    assert_eq!(list_refusals(&response), [(0, MissingProof), (1, MissingProof)]);
    assert_eq!(response.pending, MemberSet(0b11));
    cluster.run_for(seconds(3));
    end_relay(&mut cluster, 0, &batch, 0b11);
    assert_eq!(get_vote(&expect_response(&mut cluster, seconds(20))), (0b11, 0b11));
    assert_eq!(cluster.nodes[0].ended_relay_count, 0);
}

#[test]
fn a_relay_without_pieces_ends_after_ten_seconds_and_its_http_request_after_two() {
    let mut cluster = Cluster::start(4);
    let (batch, started_at) = (build_batch(&cluster, 0..1), cluster.now);
    let request = BatchRequest::Vote(sign_request(&cluster, 0, &batch, build_plan(&batch, 0)));
    let response = extract_answers(cluster.exchange_request(0, request.into()));
    assert_eq!(list_refusals(&response), [(0, MissingProof)]);
    assert_eq!(cluster.now - started_at, RELAY_TIMEOUT);
    send_relayed(&mut cluster, 0, &batch);
    assert!(!expect_response(&mut cluster, milliseconds(7_999)).is_final());
    assert!(expect_response(&mut cluster, milliseconds(1)).is_final());
    assert_eq!((cluster.nodes[0].relay_jobs.len(), cluster.nodes[0].ended_relay_count), (1, 1));
}

#[test]
fn a_validator_that_is_behind_asks_for_no_upload() {
    let mut cluster = Cluster::start(4);
    let batch = build_batch(&cluster, 0..1);
    send_relayed(&mut cluster, 0, &batch);
    cluster.get_replica(0).set_host_wait(MAX_CLIENT_WAIT);
    assert_eq!(collect_responses(&mut cluster, seconds(5)), []);
    cluster.get_replica(0).set_host_wait(Duration::ZERO);
    assert_eq!(list_refusals(&expect_response(&mut cluster, RELAY_TIMEOUT)), [(0, MissingProof)]);
}

#[test]
fn a_mismatch_is_no_verdict_and_the_upload_is_on_time_after_the_deadline() {
    let mut cluster = Cluster::start(4);
    let batch = build_batch(&cluster, 0..2);
    // The other three would be an exhaustive quorum.
    cluster.stop(3);
    cluster.run_to(ROUND_DURATION - milliseconds(100));
    send_relayed(&mut cluster, 0, &batch);
    end_relay(&mut cluster, 0, &batch, 0b01);
    let response = expect_response(&mut cluster, seconds(4));
    assert_eq!((get_vote(&response), list_refusals(&response)), ((1, 1), vec![(1, MissingProof)]));
    assert_eq!(get_vote(&request_vote(&mut cluster, 0, &batch)), (0b11, 0b11));
}

#[test]
fn an_undecoded_member_and_then_a_missing_one_keep_the_round_open_unless_withdrawn() {
    let lead = milliseconds(100);
    let full_delay = RELAY_TIMEOUT + VOTE_TIMEOUT - lead;
    for withdrawal_delay in [seconds(1), seconds(3), full_delay] {
        let mut cluster = Cluster::start(4);
        let batch = build_batch(&cluster, 0..1);
        cluster.run_to(ROUND_DURATION - lead);
        send_relayed(&mut cluster, 0, &batch);
        if withdrawal_delay < full_delay {
            let intent = batch.build_intent(cluster.get_key(0), MemberSet::FIRST, Intent::Withdraw);
            cluster.stream_request(0, 1, intent, lead + withdrawal_delay);
        }
        // The other three would be an exhaustive quorum.
        cluster.stop(3);
        assert_reported_at(&mut cluster, ROUND_DURATION + withdrawal_delay);
    }
}

#[test]
fn a_missing_member_keeps_an_announcement_from_being_exhaustive() {
    let mut cluster = Cluster::start(4);
    let batch = build_batch(&cluster, 0..1);
    send_relayed(&mut cluster, 0, &batch);
    let count = cluster.count_messages(
        |message| matches!(message, RoundMessage::Announcement(each) if !each.is_exhaustive),
    );
    assert_reported_at(&mut cluster, ROUND_DURATION);
    assert_eq!(count.get(), 3);
}

#[test]
fn pieces_that_a_submitter_delays_make_no_validator_behind() {
    let mut cluster = Cluster::start(4);
    let (batch, delayed) = (build_batch(&cluster, 0..1), build_batch(&cluster, 1..2));
    let count = cluster.count_messages(|message| matches!(message, RoundMessage::Behind(_)));
    cluster.stop(3);
    cluster.run_to(ROUND_DURATION - milliseconds(100));
    send_relayed(&mut cluster, 0, &batch);
    send_relayed(&mut cluster, 0, &delayed);
    for delay in 1..20 {
        let intent = batch.build_intent(cluster.get_key(0), MemberSet::FIRST, Intent::Renew);
        let BatchRequest::Intent(mut signed) = intent.into() else { panic!("expected an intent") };
        signed.answered = Some(Default::default());
        cluster.stream_request(0, 1, BatchRequest::Intent(signed).into(), seconds(delay));
    }
    cluster.run_for(seconds(6));
    end_relay(&mut cluster, 0, &delayed, 1);
    assert_reported_at(&mut cluster, ROUND_DURATION + seconds(10 + 4));
    assert_eq!(count.get(), 0);
}

#[test]
fn a_certificate_before_the_decoding_gets_its_ack_at_once_and_causes_no_fetch() {
    // In the second case, the round is final before the decoding.
    for start_time in [seconds(10), ROUND_DURATION - milliseconds(200)] {
        let mut cluster = Cluster::start(4);
        let (batch, fetch_count) = (build_batch(&cluster, 0..2), count_fetches(&mut cluster));
        cluster.run_to(start_time);
        send_relayed(&mut cluster, 3, &batch);
        let admissions = [collect_admission(&mut cluster, &batch, 0b11)];
        assert_eq!(collect_receipts(&mut cluster, &batch, &admissions), 0b11);
        let sent_at = cluster.now;
        let response = cluster.exchange_request(3, batch.build_admission_request(&admissions));
        assert_eq!(extract_answers(response).ack.unwrap().members, MemberSet(0b11));
        assert_eq!(cluster.now - sent_at, WRITE_TIME);
        cluster.run_to(start_time + RELAY_TIMEOUT - milliseconds(1));
        assert_eq!(cluster.get_status(3).final_round, u64::from(start_time > seconds(10)));
        end_relay(&mut cluster, 3, &batch, 0b11);
        assert_eq!(cluster.wait_for_report(1, ROUND_DURATION).len(), 2);
        assert_eq!(fetch_count.get(), 0);
    }
}

#[test]
fn a_validator_that_does_not_decode_fetches_the_admitted_proofs() {
    for has_mismatch in [false, true] {
        let mut cluster = Cluster::start(4);
        let batch = build_batch(&cluster, 0..2);
        send_relayed(&mut cluster, 3, &batch);
        let admissions = [collect_admission(&mut cluster, &batch, 0b11)];
        cluster.exchange_request(3, batch.build_admission_request(&admissions));
        cluster.run_for(seconds(1));
        match has_mismatch {
            true => end_relay(&mut cluster, 3, &batch, 0),
            false => cluster.run_for(RELAY_TIMEOUT - seconds(1)),
        }
        cluster.run_for(milliseconds(50));
        let ids = batch.get_batch().get_member_ids();
        assert!(ids.iter().all(|id| cluster.has_transaction(3, 1, *id)));
    }
}

#[test]
fn a_plan_must_be_signed_and_fit_its_batch_and_committee() {
    let mut cluster = Cluster::start(4);
    let (batch, other) = (build_batch(&cluster, 0..2), build_batch(&cluster, 2..4));
    let plan = build_plan(&batch, 0);
    let mut unsigned = sign_request(&cluster, 0, &batch, plan.clone());
    unsigned.relay.as_mut().unwrap().plan.root.0[0] ^= 1;
    let sign = |plan| sign_request(&cluster, 0, &batch, plan);
    let cases: [(_, Refusal); 5] = [
        (unsigned, HeaderError::InvalidSignature.into()),
        (sign(build_plan(&other, 0)), BatchError::ForeignRelayPlan.into()),
        (
            sign(RelayPlan { members: MemberSet(0b101), ..plan.clone() }),
            BatchError::ForeignRelayPlan.into(),
        ),
        (
            sign(RelayPlan { proof_lengths: vec![5], ..plan.clone() }),
            BatchError::InvalidProofLengths.into(),
        ),
        (
            sign(RelayPlan { proof_lengths: vec![1 << 20; 2], ..plan.clone() }),
            BatchError::InvalidProofLengths.into(),
        ),
    ];
    for (request, refusal) in cases {
        let response = cluster.exchange_request(0, BatchRequest::Vote(request).into());
        assert_eq!(response, Response::Refused(refusal));
    }
    let mut request = sign_request(&cluster, 0, &batch, plan);
    request.relay.as_mut().unwrap().piece.bytes.truncate(2);
    let response = extract_answers(cluster.exchange_request(0, BatchRequest::Vote(request).into()));
    assert_eq!(list_refusals(&response), [(0, MissingProof), (1, MissingProof)]);
    assert_eq!(cluster.nodes[0].relay_jobs.len(), 0);
}
