//! A member's notices from rules version 4 on, whose requests wait for its uplink or for the validator.

use std::sync::mpsc::RecvTimeoutError;

use futures::future::join_all;
use zkpot_ledger::Participant;
use zkpot_ledger::testing::derive_key;

use super::*;
use crate::tests::direct::build_admission;

fn list_detached_frames(notice: Notice) -> [ClientFrame; 2] {
    [ClientFrame::Notice(notice), ClientFrame::Ping]
}

/// Each admission ends its vote's wait, so only the remaining notices keep the round open.
#[test]
fn the_round_waits_while_a_member_delivers_the_requests_of_its_notices() {
    let cluster = TestCluster::start_in_real_time(ApiAccess::Members);
    let transactions = [0, 1, 2, 3].map(|bank| cluster.prove_score(bank, 1));
    let requests = transactions.each_ref().map(|each| cluster.sign_vote_request(0, each));
    let [mut notice_stream, mut proof_stream, mut foreign_stream] =
        [0, 0, 1].map(|bank| cluster.connect_bank(bank));
    cluster.wait_until_offset(-1_500);
    for request in &requests[..3] {
        notice_stream.send_frames(&list_detached_frames(compute_notice(request)));
    }
    cluster.wait_until_offset(200);
    assert_eq!(foreign_stream.exchange_request(requests[0].clone()), Err(ErrorCode::Late));
    assert_eq!(proof_stream.exchange_request(requests[3].clone()), Err(ErrorCode::Late));
    for (index, offset_ms) in [1_000, 3_500, 6_000].into_iter().enumerate() {
        cluster.wait_until_offset(offset_ms);
        proof_stream.exchange_request(requests[index].clone()).unwrap();
        cluster.submit_to(0, &transactions[index]).unwrap();
    }
    assert_recorded(&cluster.fetch_first_record(), &Vec::from_iter(&transactions[..3]));
}

#[test]
fn the_round_waits_for_a_slow_upload_but_not_for_a_silent_or_pinging_member() {
    let cluster = TestCluster::start_in_real_time(ApiAccess::Members);
    let transactions = [0, 1, 2].map(|bank| cluster.prove_score(bank, 1));
    let requests = transactions.each_ref().map(|each| cluster.sign_vote_request(0, each));
    let mut streams = [0, 1, 2].map(|bank| cluster.connect_bank(bank));
    cluster.wait_until_offset(-2_500);
    for (stream, request) in streams.iter_mut().zip(&requests) {
        stream.send_frames(&[ClientFrame::Notice(compute_notice(request))]);
    }
    let [uploading, _silent, pinging] = &mut streams;
    let frame = borsh::to_vec(&ClientFrame::Request(7, requests[0].clone())).unwrap();
    let bytes = borsh::to_vec(&frame).unwrap();
    for (index, chunk) in bytes.chunks(bytes.len().div_ceil(7)).enumerate() {
        cluster.wait_until_offset(index as i64 * 1_000 - 2_000);
        uploading.send_bytes(chunk);
        assert!(pinging.is_ping_answered());
    }
    let admission = build_admission(&transactions[0], &[uploading.receive_response().1.unwrap()]);
    uploading.exchange_request(DirectRequest::Admission(admission)).unwrap();
    assert_recorded(&cluster.fetch_first_record(), &[&transactions[0]]);
    // The submitter timeout is 10 s.
    let delay_ms = cluster.get_deadline_offset_ms();
    assert!(delay_ms < 9_000, "final after {delay_ms} ms");
}

/// The withdrawal ends the wait for the first vote, so only the second notice keeps the round open.
#[test]
fn the_round_waits_for_the_detached_notice_of_a_retry() {
    let cluster = TestCluster::start_in_real_time(ApiAccess::Members);
    let transaction = cluster.prove_score(0, 1);
    let request = cluster.sign_vote_request(0, &transaction);
    let [mut notice_stream, mut proof_stream] = [0, 0].map(|bank| cluster.connect_bank(bank));
    proof_stream.exchange_request(request.clone()).unwrap();
    cluster.send_direct(0, &sign_withdrawal(&cluster, &request)).unwrap();
    cluster.wait_until_offset(-1_000);
    notice_stream.send_frames(&list_detached_frames(compute_notice(&request)));
    cluster.wait_until_offset(1_000);
    let admission =
        build_admission(&transaction, &[proof_stream.exchange_request(request).unwrap()]);
    proof_stream.exchange_request(DirectRequest::Admission(admission)).unwrap();
    assert_recorded(&cluster.fetch_first_record(), &[&transaction]);
}

/// `request` is a vote request of bank 0.
fn sign_withdrawal(cluster: &TestCluster, request: &DirectRequest) -> DirectRequest {
    let DirectRequest::Vote(request) = request else { panic!("{request:?} is no vote request") };
    let (key, attempt) = (&cluster.consortium.bank_keys[0], request.compute_attempt());
    DirectRequest::Intent(SignedIntent::sign(key, 1, attempt, request.validator, Intent::Withdraw))
}

/// A notice that has arrived just after its request must not make the round wait for a further one.
#[test]
fn the_round_does_not_wait_for_a_notice_that_its_request_has_overtaken() {
    let cluster = TestCluster::start_in_real_time(ApiAccess::Members);
    let request = cluster.sign_vote_request(0, &cluster.prove_score(0, 1));
    let [mut notice_stream, mut proof_stream] = [0, 0].map(|bank| cluster.connect_bank(bank));
    cluster.wait_until_offset(-700);
    proof_stream.exchange_request(request.clone()).unwrap();
    notice_stream.send_frames(&list_detached_frames(compute_notice(&request)));
    cluster.send_direct(0, &sign_withdrawal(&cluster, &request)).unwrap();
    cluster.fetch_first_record();
    // The notice would be awaited until 4.3 s after the deadline.
    let delay_ms = cluster.get_deadline_offset_ms();
    assert!(delay_ms < 4_000, "final after {delay_ms} ms");
}

/// Returns how long after the deadline round 1 is final, while `key` sends a notice once a second.
fn measure_delay_of_repeated_notice(cluster: &TestCluster, key: &SecretKey) -> i64 {
    let mut stream = cluster.open_frame_stream(Some(key));
    let notice: Notice = "0".repeat(64).parse().unwrap();
    let (stop_sender, stop_receiver) = mpsc::channel::<()>();
    cluster.wait_until_offset(-1_000);
    std::thread::scope(|scope| {
        scope.spawn(move || {
            stream.send_frames(&[ClientFrame::Notice(notice)]);
            while stop_receiver.recv_timeout(Duration::from_secs(1))
                == Err(RecvTimeoutError::Timeout)
            {
                stream.send_frames(&[ClientFrame::Notice(notice)]);
            }
        });
        let _stop_sender = stop_sender;
        cluster.fetch_first_record();
        cluster.get_deadline_offset_ms()
    })
}

/// The submitter timeout is 10 s, and the settlement interval 30 s.
#[test]
fn a_repeated_notice_delays_the_record_until_the_cutoff_only_if_it_is_a_banks() {
    let auditor_key = derive_key(0, "auditor", 0);
    let cluster = TestCluster::start_with_real_clock(|| {
        let mut cluster = TestCluster::new(1, ApiAccess::Members);
        let auditor =
            Participant { name: "auditor".to_owned(), public_key: auditor_key.get_public_key() };
        cluster.consortium.settings.auditors.push(auditor);
        cluster
    });
    let delay_ms = measure_delay_of_repeated_notice(&cluster, &auditor_key);
    assert!(delay_ms < 8_000, "final after {delay_ms} ms beside an auditor");
    drop(cluster);
    let cluster = TestCluster::start_in_real_time(ApiAccess::Members);
    let delay_ms = measure_delay_of_repeated_notice(&cluster, &cluster.consortium.bank_keys[0]);
    assert!(delay_ms < 25_000, "final after {delay_ms} ms beside a bank");
}

#[test]
fn the_notice_of_a_non_member_lapses() {
    let cluster = TestCluster::start_in_real_time(ApiAccess::Public);
    let requests = [0, 1].map(|bank| cluster.sign_vote_request(0, &cluster.prove_score(bank, 1)));
    let mut stream = cluster.open_frame_stream(Some(&derive_key(0, "non-member", 0)));
    cluster.wait_until_offset(-3_000);
    stream.send_frames(&[ClientFrame::Notice(compute_notice(&requests[0]))]);
    cluster.wait_until_offset(-1_000);
    // This vote keeps the round open for 5 s.
    cluster.send_direct(0, &requests[1]).unwrap();
    cluster.wait_until_offset(300);
    assert_eq!(stream.exchange_request(requests[0].clone()), Err(ErrorCode::Late));
}

#[test]
fn a_burst_of_notices_from_a_client_without_sponsors_is_within_its_quota() {
    let cluster = TestCluster::start_in_real_time(ApiAccess::Members);
    let mut stream = cluster.connect_bank(0);
    let notices = (0..500).map(|index| format!("{index:064x}").parse().unwrap());
    stream.send_frames(&Vec::from_iter(notices.flat_map(list_detached_frames)));
    assert!((0..500).all(|_| stream.receive_frame().is_some()));
    assert_eq!(cluster.get_metrics().requests_past_quota.get(), 0);
}

#[test]
fn frames_that_have_waited_for_the_validator_are_within_their_quota() {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.configs[0].api_threads = Some(NonZeroUsize::MIN);
    cluster.start_nodes([0]);
    let mut stream = cluster.connect_bank(0);
    let senders = cluster.block_api_threads();
    // The quota is a burst of 256, and 100 a second.
    for _ in 0..4 {
        stream.send_frames(&vec![ClientFrame::Ping; 90]);
        std::thread::sleep(Duration::from_secs(1));
    }
    drop(senders);
    assert!((0..360).all(|_| stream.receive_frame().is_some()));
    assert_eq!(cluster.get_metrics().requests_past_quota.get(), 0);
}

#[test]
fn a_processor_without_a_stream_sends_the_notices_of_all_its_batches() {
    let cluster = TestCluster::start_in_real_time(ApiAccess::Members);
    let transactions: Vec<_> = (0..BANK_COUNT).map(|bank| cluster.prove_score(bank, 1)).collect();
    let (keys, options) = (&cluster.consortium.bank_keys, SubmitOptions::default());
    let connections = ConnectionSet::new(Some(&keys[0]));
    let reader = LedgerReader::new(cluster.consortium.build_genesis(), connections);
    let submitter = cluster.runtime.block_on(async { Submitter::for_processor(reader) });
    let block_api = async {
        cluster.sleep_until_offset(-4_500).await;
        let _senders = cluster.block_api_threads();
        cluster.sleep_until_offset(1_500).await;
    };
    let submit = async |bank: usize| {
        cluster.sleep_until_offset(bank as i64 * 400 - 4_000).await;
        submitter.submit(&keys[bank], &transactions[bank], &options).await.unwrap().outcome
    };
    let submissions = join_all((0..BANK_COUNT).map(&submit));
    let (outcomes, ()) = cluster.runtime.block_on(async { tokio::join!(submissions, block_api) });
    assert!(outcomes.iter().all(|each| matches!(each, SubmitOutcome::Saved(_))), "{outcomes:?}");
    assert_recorded(&cluster.fetch_first_record(), &Vec::from_iter(&transactions));
}
