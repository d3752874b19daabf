//! Admission on streams, frame by frame.

use std::io::{Read, Write};
use std::num::NonZeroUsize;
use std::sync::mpsc;
use std::time::Duration;

use zkpot_api::{ClientFrame, ErrorCode, STREAM_PROTOCOL, ServerFrame};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    DirectRequest, DirectResponse, Intent, Progress, SecretKey, SignedIntent, Transaction,
};
use zkpot_model::{ConfusionMatrix, Statement};
use zkpot_proof::get_proof_length;

use super::cluster::{TestCluster, assert_recorded};
use super::connections::{BlockingStream, start_with_tls};
use super::direct::build_admission;
use super::wait_until;
use crate::ApiAccess;

pub struct FrameStream(Box<dyn BlockingStream>);

impl FrameStream {
    pub fn send_frames(&mut self, frames: &[ClientFrame]) {
        let encode = |frame| borsh::to_vec(&borsh::to_vec(frame).unwrap()).unwrap();
        self.send_bytes(&frames.iter().flat_map(encode).collect::<Vec<_>>());
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).unwrap();
    }

    /// Returns `None` once the validator has closed the stream.
    pub fn receive_frame(&mut self) -> Option<ServerFrame> {
        let mut length = [0; 4];
        if let Err(error) = self.0.read_exact(&mut length) {
            assert_ne!(error.kind(), std::io::ErrorKind::WouldBlock, "no frame within the timeout");
            return None;
        }
        let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
        self.0.read_exact(&mut bytes).unwrap();
        Some(borsh::from_slice(&bytes).unwrap())
    }

    /// Returns the next response, and asserts that the configuration precedes exactly the errors.
    pub fn receive_response(&mut self) -> (u32, Result<DirectResponse, ErrorCode>) {
        if let ServerFrame::Response(number, result) = self.receive_frame().unwrap() {
            return (number, Ok(result.unwrap()));
        }
        let Some(ServerFrame::Response(number, result)) = self.receive_frame() else {
            panic!("expected a response")
        };
        (number, Err(result.unwrap_err().code))
    }

    pub fn exchange_request(
        &mut self,
        request: DirectRequest,
    ) -> Result<DirectResponse, ErrorCode> {
        self.send_frames(&[ClientFrame::Request(7, request)]);
        let (number, result) = self.receive_response();
        assert_eq!(number, 7);
        result
    }

    pub fn is_ping_answered(&mut self) -> bool {
        self.send_frames(&[ClientFrame::Ping]);
        self.receive_frame()
            .inspect(|frame| assert!(matches!(frame, ServerFrame::Configuration(_)), "{frame:?}"))
            .is_some()
    }
}

impl TestCluster {
    /// Opens a stream to validator 0.
    pub fn open_frame_stream(&self, key: Option<&SecretKey>) -> FrameStream {
        self.open_frame_stream_to(0, key)
    }

    pub fn open_frame_stream_to(&self, index: usize, key: Option<&SecretKey>) -> FrameStream {
        FrameStream(self.open_stream_with_alpn(index, key, vec![STREAM_PROTOCOL.to_vec()]))
    }

    /// Returns a stream of `bank` whose handshake is complete.
    pub fn connect_bank(&self, bank: usize) -> FrameStream {
        let mut stream = self.open_frame_stream(Some(&self.consortium.bank_keys[bank]));
        assert!(stream.is_ping_answered());
        stream
    }
}

#[test]
fn one_stream_admits_in_several_rounds_and_settles_a_resend_from_the_record() {
    let cluster = start_with_tls();
    let mut stream = cluster.connect_bank(0);
    for round in [1, 2] {
        let transaction = cluster.prove_score(0, round);
        let request = cluster.sign_vote_request(0, &transaction);
        let admission =
            build_admission(&transaction, &[stream.exchange_request(request.clone()).unwrap()]);
        let ack = stream.exchange_request(DirectRequest::Admission(admission));
        assert!(matches!(ack, Ok(DirectResponse::Progress(Progress::Ack { .. }))), "{ack:?}");
        assert_recorded(&cluster.finalize_round(round), &[&transaction]);
        assert!(matches!(stream.exchange_request(request), Ok(DirectResponse::Included(_))));
    }
}

#[test]
fn a_verdict_follows_an_unverified_vote_on_a_stream_and_precedes_the_response_over_http() {
    let mut cluster = TestCluster::new(4, ApiAccess::Members);
    cluster.configs[0].parameters.verdict_timeout = std::time::Duration::ZERO;
    cluster.start_nodes(0..4);
    for bank in [0, 1] {
        let response =
            cluster.send_direct(0, &cluster.sign_vote_request(0, &cluster.prove_score(bank, 1)));
        assert!(matches!(response, Ok(DirectResponse::Progress(Progress::Vote { .. }))));
    }
    let (valid, copier) = (cluster.prove_score(2, 1), &cluster.consortium.bank_keys[3]);
    let header = valid.get_header();
    let copy =
        Transaction::sign(copier, header.chain_id, 1, header.body.clone(), valid.proof.clone());
    for (bank, transaction, expected) in
        [(2, &valid, Ok(true)), (3, &copy, Err(ErrorCode::InvalidProof))]
    {
        let mut stream = cluster.connect_bank(bank);
        let first = stream.exchange_request(cluster.sign_vote_request(0, transaction));
        assert!(matches!(first, Ok(DirectResponse::Progress(Progress::UnverifiedVote { .. }))));
        let is_vote =
            |response| matches!(response, DirectResponse::Progress(Progress::Vote { .. }));
        assert_eq!(stream.receive_response().1.map(is_vote), expected);
    }
}

#[test]
fn intents_get_no_response_and_do_not_stay_open() {
    let cluster = start_with_tls();
    let (mut stream, request) =
        (cluster.connect_bank(1), cluster.sign_vote_request(0, &cluster.prove_score(1, 1)));
    let DirectRequest::Vote(vote_request) = &request else { unreachable!() };
    let (key, attempt) = (&cluster.consortium.bank_keys[1], vote_request.compute_attempt());
    let intent = SignedIntent::sign(key, 1, attempt, vote_request.validator, Intent::Renew);
    for _ in 0..10 {
        stream.send_frames(&vec![ClientFrame::Request(1, DirectRequest::Intent(intent)); 10]);
        stream.exchange_request(request.clone()).unwrap();
    }
}

#[test]
fn names_the_fault_of_a_frame_before_it_closes_the_stream() {
    let cluster = start_with_tls();
    let cases: [(&[u8], _); 4] = [
        (&[0xff; 4], ErrorCode::TooLarge),
        (&[0; 4], ErrorCode::MalformedRequest),
        (&[1, 0, 0, 0, 9], ErrorCode::MalformedRequest),
        (&[2, 0, 0, 0, 2, 0], ErrorCode::MalformedRequest),
    ];
    for (bytes, expected) in cases {
        let mut stream = cluster.connect_bank(0);
        stream.0.write_all(bytes).unwrap();
        assert_eq!((stream.receive_response(), stream.receive_frame()), ((0, Err(expected)), None));
    }
}

#[test]
fn refuses_the_requests_of_a_non_member_and_closes_its_idle_stream() {
    let cluster = start_with_tls();
    let request = cluster.sign_vote_request(0, &cluster.prove_score(0, 1));
    for key in [None, Some(&derive_key(0, "non-member", 0))] {
        let mut stream = cluster.open_frame_stream(key);
        assert_eq!(stream.exchange_request(request.clone()), Err(ErrorCode::Unauthorized));
        assert!(!stream.is_ping_answered());
    }
}

#[test]
fn a_stream_leaves_the_foreground_at_the_frame_that_exceeds_its_quota() {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.configs[0].api_threads = Some(NonZeroUsize::MIN);
    cluster.start_nodes([0]);
    let [mut flooding_stream, mut other_stream] = [0, 1].map(|bank| cluster.connect_bank(bank));
    // The background thread waits in the second `send`, so only the foreground reads frames.
    let (sender, receiver) = mpsc::sync_channel(0);
    let runtime = &cluster.nodes[0].as_ref().unwrap().get_runtimes().background_api;
    runtime.spawn(async move { [sender.send(()), sender.send(())] });
    receiver.recv().unwrap();

    let frame = borsh::to_vec(&ClientFrame::Padding(Default::default())).unwrap();
    flooding_stream.send_bytes(&borsh::to_vec(&frame).unwrap().repeat(3_000));
    wait_until(|| cluster.get_metrics().requests_past_quota.get() > 0);
    // The only foreground thread answers after the other stream's turn.
    assert!(other_stream.is_ping_answered());
    assert_eq!(cluster.get_metrics().requests_past_quota.get(), 1);
}

#[test]
fn a_foreground_request_does_not_wait_for_the_background_requests_of_its_key() {
    let cluster = start_with_tls();
    let request = cluster.sign_vote_request(0, &cluster.prove_score(0, 1));
    let [mut background_stream, mut foreground_stream] =
        [0; 2].map(|bank| cluster.connect_bank(bank));
    while cluster.get_metrics().requests_past_quota.get() == 0 {
        background_stream.send_frames(&[ClientFrame::Padding(Default::default())]);
        std::thread::sleep(Duration::from_millis(1));
    }
    let _blocker = cluster.nodes[0].as_ref().unwrap().workers.block_background_workers();
    let frames = (1..=4).map(|number| ClientFrame::Request(number, request.clone()));
    background_stream.send_frames(&Vec::from_iter(frames));
    assert!(background_stream.is_ping_answered());
    // The key earns the tokens for another request.
    std::thread::sleep(Duration::from_millis(100));
    assert!(foreground_stream.exchange_request(request).is_ok());
}

/// Members' connections have earned the address credits for handshakes in the foreground.
#[test]
fn stalled_handshakes_from_a_members_address_do_not_evict_its_connections() {
    const BANK_COUNT: usize = 16;
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.set_bank_count(BANK_COUNT);
    cluster.start_nodes([0]);
    let keys = &cluster.consortium.bank_keys;
    assert!(
        keys.iter().cycle().take(1_200).all(|key| cluster.open_served_stream(Some(key)).is_some())
    );
    let mut stream = cluster.connect_bank(1);
    let mut http_stream = cluster.open_served_stream(Some(&keys[1])).unwrap();
    let _stalled_streams: Vec<_> = (0..1_200).map(|_| cluster.send_raw(&[])).collect();
    // The validator accepts connections in order.
    cluster.connect_bank(2);
    assert!(stream.is_ping_answered());
    http_stream.write_all(b"GET /ready HTTP/1.0\r\n\r\n").unwrap();
    assert!(std::io::read_to_string(http_stream).unwrap().ends_with("ready\n"));
}

#[test]
fn a_proof_whose_score_counts_other_rows_than_the_benchmark_is_not_stored() {
    let mut cluster = TestCluster::new(4, ApiAccess::Members);
    cluster.start_nodes(0..4);
    let actual_row_count = cluster.benchmark.get_row_count();
    for (bank, row_count, expected) in [(0, actual_row_count, true), (1, 1 << 20, false)] {
        let (key, valid) = (&cluster.consortium.bank_keys[bank], cluster.prove_score(bank, 1));
        let mut statement = valid.get_header().build_statement(bank as u32).unwrap();
        statement.score =
            ConfusionMatrix { true_positives: row_count as u32, ..ConfusionMatrix::default() };
        let Statement { shape, context, .. } = &statement;
        let length = get_proof_length(shape, row_count, context.proof_version);
        let (digest, proof) =
            (cluster.benchmark.get_digest().into(), vec![0xf0 | bank as u8; length]);
        let transaction =
            Transaction::sign_submission(key, digest, &statement, proof.clone().into());
        let mut stream = cluster.connect_bank(bank);
        let mut response = stream.exchange_request(cluster.sign_vote_request(0, &transaction));
        while response.is_ok() {
            response = stream.receive_response().1;
        }
        assert_eq!(response, Err(ErrorCode::InvalidProof));
        // This later commit is acknowledged only once any write of the proof is durable.
        cluster.submit_to(0, &cluster.prove_score(bank + 2, 1)).unwrap();
        let log = std::fs::read(cluster.get_path("data-0/log/000000.log")).unwrap();
        assert_eq!(memchr::memmem::find(&log, &proof).is_some(), expected, "bank {bank}");
    }
}
