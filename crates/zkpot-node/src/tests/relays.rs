//! Relayed proofs on real sockets, beside validators and submitters that lie about their pieces.

use std::sync::Arc;

use zkpot_api::{ClientFrame, ErrorCode, RelayActivity};
use zkpot_consensus::Message;
use zkpot_devnet::testing::wait_for_value;
use zkpot_ledger::testing::batches::TestBatch;
use zkpot_ledger::{
    BatchMember, BatchRequest, BatchResponse, BatchVoteRequest, ConfigurationChain, DirectRequest,
    Ed25519, Piece, PublicKey, RelayPlan, RelayedProofs, Transaction,
};

use super::batches::receive_answers;
use super::cluster::{TestCluster, assert_recorded};
use super::repair::start_with_decorator;
use super::streams::FrameStream;
use super::{TIMEOUT, wait_until};
use crate::metrics::{Metrics, create_peer_label};
use crate::{ApiAccess, MessageDecorator};

/// Four pieces restore a payload.
const VALIDATOR_COUNT: usize = 7;

struct PieceLiar(fn(Piece) -> Option<Piece>);

impl MessageDecorator for PieceLiar {
    fn decorate_message(&self, _: PublicKey, message: &Message) -> Vec<Message> {
        vec![message.clone()]
    }

    fn decorate_piece(&self, piece: Piece) -> Option<Piece> {
        self.0(piece)
    }
}

/// Two banks' submissions in one relayed batch.
struct RelayedBatch<'a> {
    cluster: &'a TestCluster,
    transactions: Vec<Transaction>,
    batch: TestBatch,
    plan: RelayPlan,
    pieces: Vec<Piece>,
}

impl<'a> RelayedBatch<'a> {
    fn new(cluster: &'a TestCluster) -> Self {
        let transactions = Vec::from_iter((0..2).map(|bank| cluster.prove_score(bank, 1)));
        let batch = TestBatch::new(&cluster.consortium, 0, transactions.clone());
        let proofs = Vec::from_iter(transactions.iter().map(|each| each.proof.clone()));
        let (id, members) = (batch.get_batch().get_id(), batch.get_batch().get_members());
        let (plan, pieces) = zkpot_relay::encode(id, members, &proofs, VALIDATOR_COUNT);
        Self { cluster, transactions, batch, plan, pieces }
    }

    fn send_request(&self, index: usize, request: DirectRequest) -> FrameStream {
        let mut stream =
            self.cluster.open_frame_stream_to(index, self.cluster.consortium.bank_keys.first());
        stream.send_frames(&[ClientFrame::Request(7, request)]);
        stream
    }

    fn send_piece(&self, index: usize) -> FrameStream {
        let TestBatch { submitter, round, attempt, members, .. } = self.batch.clone();
        let members =
            Vec::from_iter(members.into_iter().map(|each| BatchMember { proof: None, ..each }));
        let relay = RelayedProofs { plan: self.plan.clone(), piece: self.pieces[index].clone() };
        let validator = self.cluster.validators[index].public_key;
        let request = BatchVoteRequest::sign_relayed(
            &submitter,
            round,
            attempt,
            validator,
            members,
            Some(relay),
        );
        self.send_request(index, BatchRequest::Vote(request).into())
    }

    /// Asserts that the votes in `responses` certify both members, and that the record has them.
    fn complete_round(&self, responses: Vec<BatchResponse>) {
        let Self { cluster, batch, .. } = self;
        let chain = ConfigurationChain::new(cluster.consortium.build_genesis(), &Ed25519);
        let (committee, all) = (chain.get_committee(1).unwrap(), batch.get_batch().get_members());
        let votes = responses.iter().map(|response| response.vote.unwrap());
        let request = batch
            .build_admission_request(&[batch.build_admission(&committee, all, votes).unwrap()]);
        for index in 0..VALIDATOR_COUNT {
            let response = receive_answers(&mut self.send_request(index, request.clone()));
            assert_eq!(response.ack.unwrap().members, all);
        }
        assert_recorded(&cluster.finalize_round(1), &Vec::from_iter(&self.transactions));
    }
}

/// Starts the validators, and waits until none suspects another.
fn start_validators(cluster: &mut TestCluster) {
    cluster.start_nodes(0..VALIDATOR_COUNT);
    for index in 0..VALIDATOR_COUNT {
        let endpoint = cluster.connect_to(index);
        wait_until(|| {
            let status = cluster.runtime.block_on(endpoint.fetch_status()).unwrap();
            status.peers.iter().filter(|peer| peer.is_reachable).count() == VALIDATOR_COUNT - 1
        });
    }
}

fn get_metrics(cluster: &TestCluster, index: usize) -> &Metrics {
    &cluster.nodes[index].as_ref().unwrap().metrics
}

fn fetch_activity(cluster: &TestCluster) -> RelayActivity {
    let endpoint = cluster.connect_to(0);
    let fetch = || cluster.runtime.block_on(endpoint.fetch_timelines(1..=1)).unwrap().pop()?.relays;
    wait_for_value("the timeline has relays", TIMEOUT, fetch)
}

#[test]
fn every_validator_votes_beside_one_that_corrupts_its_piece_and_one_that_withholds_it() {
    let mut cluster = TestCluster::new(VALIDATOR_COUNT, ApiAccess::Members);
    let corrupt: fn(Piece) -> _ =
        |piece| Some(Piece { bytes: piece.bytes.iter().map(|byte| !byte).collect(), ..piece });
    start_with_decorator(&mut cluster, 1, Arc::new(PieceLiar(corrupt)));
    start_with_decorator(&mut cluster, 2, Arc::new(PieceLiar(|_| None)));
    start_validators(&mut cluster);
    let (relayed, metrics) = (RelayedBatch::new(&cluster), get_metrics(&cluster, 0));

    // The corrupt piece precedes validator 0's request, and is thus among the first k.
    let mut streams = vec![relayed.send_piece(1)];
    wait_until(|| metrics.relay_memory_bytes.get() > 0);
    streams.extend([0, 2, 3, 4, 5, 6].map(|index| relayed.send_piece(index)));
    relayed.complete_round(streams.iter_mut().map(receive_answers).collect());

    let activity = fetch_activity(&cluster);
    assert_eq!((activity.decoded_count, activity.invalid_piece_counts), (1, [(1, 1)].into()));
    assert_eq!(activity.decoded_bytes, relayed.plan.get_payload_length() as u64);
    assert_eq!(
        metrics.peer_invalid_pieces.get_or_create(&create_peer_label("validator-1")).get(),
        1
    );
    wait_until(|| metrics.relay_memory_bytes.get() == 0);
}

#[test]
fn a_validator_that_lacks_the_request_decodes_from_earlier_pieces_even_with_a_bad_own_one() {
    let mut cluster = TestCluster::new(VALIDATOR_COUNT, ApiAccess::Members);
    start_validators(&mut cluster);
    let mut relayed = RelayedBatch::new(&cluster);
    let mut streams = [3, 4, 5, 6].map(|index| relayed.send_piece(index));
    let mut responses = Vec::from_iter(streams.iter_mut().map(receive_answers));
    relayed.pieces[0] = relayed.pieces[1].clone();
    responses.push(receive_answers(&mut relayed.send_piece(0)));
    assert_eq!(get_metrics(&cluster, 0).relay_sent_bytes.get(), 0);
    relayed.complete_round(responses);
}

#[test]
fn inconsistent_pieces_blame_no_validator_and_leave_the_direct_upload_open() {
    let mut cluster = TestCluster::new(VALIDATOR_COUNT, ApiAccess::Members);
    start_validators(&mut cluster);
    let mut relayed = RelayedBatch::new(&cluster);
    let length = relayed.plan.get_piece_length(VALIDATOR_COUNT);
    let shards = (0..VALIDATOR_COUNT).map(|index| vec![index as u8; length].into()).collect();
    (relayed.plan.root, relayed.pieces) = Piece::commit_all(shards);
    for mut stream in Vec::from_iter((0..VALIDATOR_COUNT).map(|index| relayed.send_piece(index))) {
        let BatchResponse { vote, refusals, .. } = receive_answers(&mut stream);
        assert!(vote.is_none() && !refusals.is_empty());
        assert!(refusals.iter().all(|refusal| refusal.error.code == ErrorCode::MissingProof));
    }
    let upload = |index: usize| {
        let request = relayed.batch.build_vote_request(cluster.validators[index].public_key);
        receive_answers(&mut relayed.send_request(index, request))
    };
    relayed.complete_round((0..VALIDATOR_COUNT).map(upload).collect());
    let activity = fetch_activity(&cluster);
    assert_eq!((activity.failed_count, activity.invalid_piece_counts.len()), (1, 0));
}
