//! Batches on real sockets: their frames, the quotas of their client, and their journal entries.

use zkpot_api::{AdmissionProof, ClientFrame, ErrorCode, ServerFrame};
use zkpot_ledger::testing::batches::TestBatch;
use zkpot_ledger::{
    BatchResponse, ConfigurationChain, DirectRequest, DirectResponse, Ed25519, MemberSet,
    Transaction,
};

use super::cluster::{TestCluster, assert_recorded};
use super::streams::FrameStream;
use crate::ApiAccess;

fn start_cluster(bank_count: usize) -> TestCluster {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.set_bank_count(bank_count);
    cluster.start_nodes([0]);
    cluster
}

/// Returns the next final response, with the last vote and all refusals of its request.
pub fn receive_answers(stream: &mut FrameStream) -> BatchResponse {
    let mut answers = BatchResponse::default();
    loop {
        let ServerFrame::Response(_, result) = stream.receive_frame().unwrap() else { continue };
        let response = BatchResponse::from(result.unwrap());
        answers.refusals.extend(response.refusals.iter().cloned());
        answers.vote = response.vote.or(answers.vote);
        if response.is_final() {
            return BatchResponse { vote: answers.vote, refusals: answers.refusals, ..response };
        }
    }
}

fn exchange_request(stream: &mut FrameStream, request: DirectRequest) -> BatchResponse {
    stream.send_frames(&[ClientFrame::Request(7, request)]);
    receive_answers(stream)
}

/// Returns one registration for each bank.
fn sign_registrations(cluster: &TestCluster) -> Vec<Transaction> {
    let indexes = 0..cluster.consortium.bank_keys.len();
    indexes.map(|index| cluster.consortium.sign_registration(index, 1)).collect()
}

#[test]
fn a_batch_with_a_copied_proof_gets_receipts_for_the_others_which_survive_a_restart() {
    let mut cluster = start_cluster(4);
    let mut transactions: Vec<_> = (0..3).map(|bank| cluster.prove_score(bank, 1)).collect();
    let (copier, header) = (&cluster.consortium.bank_keys[3], transactions[0].get_header().clone());
    let proof = transactions[0].proof.clone();
    transactions.insert(1, Transaction::sign(copier, header.chain_id, 1, header.body, proof));
    let batch = TestBatch::new(&cluster.consortium, 0, transactions.clone());
    let (mut stream, validator) = (cluster.connect_bank(2), cluster.validators[0].public_key);
    let response = exchange_request(&mut stream, batch.build_vote_request(validator));
    let [refusal] = &response.refusals[..] else { panic!("expected one refusal: {response:?}") };
    assert_eq!((refusal.members, refusal.error.code), (MemberSet(2), ErrorCode::InvalidProof));

    let chain = ConfigurationChain::new(cluster.consortium.build_genesis(), &Ed25519);
    let (committee, all) = (chain.get_committee(1).unwrap(), batch.get_batch().get_members());
    let admission = batch.build_admission(&committee, all, response.vote).unwrap();
    let request = batch.build_admission_request(std::slice::from_ref(&admission));
    let ack = exchange_request(&mut stream, request).ack;
    for (index, is_saved) in [true, false, true, true].into_iter().enumerate() {
        let header = batch.get_header(index);
        let proof = AdmissionProof::assemble(&committee, batch.get_batch(), header, ack);
        assert_eq!(proof.map(|proof| proof.verify(&chain) == Ok(header)), is_saved.then_some(true));
    }

    cluster.stop_node(0);
    cluster.start_nodes([0]);
    let response = cluster.send_direct_as(0, 0, &batch.build_vote_request(validator)).unwrap();
    let DirectResponse::Batch(response) = response else { panic!("expected a batch's response") };
    assert_eq!(response.certificates, [admission.certificate]);
    transactions.remove(1);
    assert_recorded(&cluster.finalize_round(1), &Vec::from_iter(&transactions));
}

#[test]
fn one_key_carries_more_requests_of_hosted_banks_than_its_own_quota_allows() {
    const BANK_COUNT: usize = 1_200;
    let cluster = start_cluster(BANK_COUNT);
    let (mut stream, validator) = (cluster.connect_bank(0), cluster.validators[0].public_key);
    let build_batch = |members: &[_]| TestBatch::new(&cluster.consortium, 0, members.to_vec());
    let batches: Vec<_> = sign_registrations(&cluster).chunks(2).map(build_batch).collect();
    let build_frame =
        |batch: &TestBatch| ClientFrame::Request(0, batch.build_vote_request(validator));
    stream.send_frames(&batches.iter().map(build_frame).collect::<Vec<_>>());
    for _ in &batches {
        assert_eq!(receive_answers(&mut stream).vote.unwrap().verified, MemberSet(3));
    }
    assert_eq!(cluster.get_metrics().requests_past_quota.get(), 0);
}

#[test]
fn unauthorized_members_use_up_the_vote_requests_of_their_client() {
    let cluster = start_cluster(64);
    let (mut stream, validator) = (cluster.connect_bank(0), cluster.validators[0].public_key);
    let mut batch = TestBatch::new(&cluster.consortium, 0, sign_registrations(&cluster));
    batch.members.iter_mut().for_each(|member| member.authorization = None);
    let mut is_refused = || {
        stream.send_frames(&[ClientFrame::Request(7, batch.build_vote_request(validator))]);
        assert!(matches!(stream.receive_frame(), Some(ServerFrame::Configuration(_))));
        let Some(ServerFrame::Response(7, result)) = stream.receive_frame() else { panic!() };
        result.is_err_and(|error| error.code == ErrorCode::Overloaded)
    };
    // The burst of 128 would last as many lone requests.
    assert!((0..16).any(|_| is_refused()));
}
