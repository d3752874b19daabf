//! A validator that is behind, and notices on another stream than their requests.

use zkpot_api::{SPARE_ALPN_ENTRY, STREAM_PROTOCOL};

use super::*;

impl TestCluster {
    fn is_behind(&self) -> bool {
        self.get_metrics().behind.get() == 1
    }

    pub(super) fn wait_until_offset(&self, offset_ms: i64) {
        self.runtime.block_on(self.sleep_until_offset(offset_ms));
    }
}

#[test]
fn a_request_that_is_unread_beyond_the_submitter_timeout_keeps_its_round() {
    let cluster = TestCluster::start_in_real_time(ApiAccess::Members);
    let transaction = cluster.prove_score(0, 1);
    let timeout_ms = cluster.consortium.build_genesis().get_submitter_timeout_ms().unwrap() as i64;
    let block_api = async {
        cluster.sleep_until_offset(-2_000).await;
        let _senders = cluster.block_api_threads();
        assert!(!cluster.is_behind());
        cluster.sleep_until_offset(timeout_ms + 2_000).await;
        assert!(cluster.is_behind());
    };
    let submission = cluster.submit_at(0, &transaction, (Some(-4_000), -1_500));
    assert_eq!(cluster.runtime.block_on(async { tokio::join!(submission, block_api) }).0, Ok(()));
    assert_recorded(&cluster.fetch_first_record(), &[&transaction]);
    wait_until(|| !cluster.is_behind());
}

#[test]
fn a_validator_that_is_behind_postpones_the_handshake_of_a_spare() {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.configs[0].api_threads = Some(NonZeroUsize::MIN);
    cluster.start_nodes([0]);
    let mut stream = cluster.connect_bank(0);
    let senders = cluster.block_api_threads();
    std::thread::sleep(Duration::from_millis(100));
    stream.send_frames(&[ClientFrame::Ping]);
    let mut sockets = [true, false].map(|is_spare| {
        let mut config = zkpot_tls::create_client_config(None, cluster.validators[0].public_key.0);
        config.alpn_protocols = vec![STREAM_PROTOCOL.to_vec()];
        config.alpn_protocols.extend(is_spare.then(|| SPARE_ALPN_ENTRY.to_vec()));
        let name = zkpot_tls::derive_server_name("127.0.0.1");
        let mut socket = cluster.send_raw(&[]);
        rustls::ClientConnection::new(config.into(), name).unwrap().write_tls(&mut socket).unwrap();
        socket
    });
    wait_until(|| cluster.is_behind());
    std::thread::sleep(Duration::from_millis(500));
    let start_time = std::time::Instant::now();
    drop(senders);
    sockets[1].read_exact(&mut [0]).unwrap();
    sockets[0].read_exact(&mut [0]).unwrap();
    assert!(start_time.elapsed() >= zkpot_consensus::MAX_CLIENT_WAIT);
}

#[test]
fn a_detached_notice_covers_a_request_on_another_stream_of_its_sender_until_it_lapses() {
    let cluster = TestCluster::start_with_lapsing_notices();
    let transactions = [0, 1, 2].map(|bank| cluster.prove_score(bank, 1));
    let requests = transactions.each_ref().map(|each| cluster.sign_vote_request(0, each));
    let [mut notice_stream, mut proof_stream, mut foreign_stream] =
        [0, 0, 1].map(|bank| cluster.connect_bank(bank));
    for (index, offset_ms) in [(1, -3_000), (0, -400), (2, -400)] {
        cluster.wait_until_offset(offset_ms);
        notice_stream.send_frames(&[ClientFrame::Notice(compute_notice(&requests[index]))]);
        assert!(notice_stream.is_ping_answered());
    }
    cluster.wait_until_offset(500);
    let [covered, lapsed, foreign] = requests;
    assert_eq!(foreign_stream.exchange_request(foreign), Err(ErrorCode::Late));
    assert_eq!(proof_stream.exchange_request(lapsed), Err(ErrorCode::Late));
    proof_stream.exchange_request(covered).unwrap();
    cluster.submit_to(0, &transactions[0]).unwrap();
    assert_recorded(&cluster.fetch_first_record(), &[&transactions[0]]);
}

#[test]
fn a_detached_notice_that_follows_its_request_does_not_delay_the_record() {
    let cluster = TestCluster::start_in_real_time(ApiAccess::Members);
    let transaction = cluster.prove_score(0, 1);
    let request = cluster.sign_vote_request(0, &transaction);
    let [mut notice_stream, mut proof_stream] = [0, 0].map(|bank| cluster.connect_bank(bank));
    cluster.wait_until_offset(-1_500);
    proof_stream.exchange_request(request.clone()).unwrap();
    cluster.submit_to(0, &transaction).unwrap();
    cluster.wait_until_offset(-100);
    notice_stream.send_frames(&[ClientFrame::Notice(compute_notice(&request)), ClientFrame::Ping]);
    cluster.fetch_first_record();
    let delay_ms = cluster.get_deadline_offset_ms();
    assert!(delay_ms < 1_800, "final after {delay_ms} ms");
}

#[test]
fn a_request_that_is_read_before_its_detached_notice_is_on_time() {
    let cluster = TestCluster::start_in_real_time(ApiAccess::Members);
    let transactions = [0, 1].map(|bank| cluster.prove_score(bank, 1));
    let requests = transactions.each_ref().map(|each| cluster.sign_vote_request(0, each));
    let mut notice_streams = [0, 1].map(|bank| cluster.connect_bank(bank));
    let mut proof_streams = [0, 1].map(|bank| cluster.connect_bank(bank));
    cluster.wait_until_offset(-1_000);
    let senders = cluster.block_api_threads();
    // The runtime runs the tasks about in the order of their first input.
    proof_streams.iter_mut().for_each(|stream| stream.send_frames(&[ClientFrame::Padding(vec![])]));
    cluster.wait_until_offset(-500);
    for (stream, request) in notice_streams.iter_mut().zip(&requests) {
        stream.send_frames(&[ClientFrame::Notice(compute_notice(request)), ClientFrame::Ping]);
    }
    cluster.wait_until_offset(300);
    for (stream, request) in proof_streams.iter_mut().zip(requests) {
        stream.send_frames(&[ClientFrame::Request(7, request)]);
    }
    cluster.wait_until_offset(600);
    drop(senders);
    let errors = proof_streams.each_mut().map(|stream| stream.receive_response().1.err());
    assert_eq!(errors, [None; 2]);
}
