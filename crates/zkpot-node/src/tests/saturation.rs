//! A validator whose API threads are blocked across a deadline, in real time (rule A1).

mod lasting_notices;
mod overload;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::num::NonZeroUsize;
use std::sync::{Arc, Barrier, mpsc};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use zkpot_api::{Availability, ClientFrame, ErrorCode, NOTICE_HEADER};
use zkpot_client::{
    ConnectionSet, Endpoint, LedgerReader, RoundSelector, SubmitOptions, SubmitOutcome, Submitter,
    get_time_ms,
};
use zkpot_files::FileFormat;
use zkpot_ledger::{
    Attempt, BenchmarkDigest, DirectRequest, FinalRecord, Intent, Nonce, Notice, SecretKey,
    SignedIntent, Signer, Transaction, VoteRequest,
};
use zkpot_tls::rustls;

use super::cluster::{TestCluster, assert_recorded, read_response};
use super::connections::{encode_proxy_header, trust_loopback};
use super::limits::encode_post;
use super::{TIMEOUT, wait_until};
use crate::{ApiAccess, Environment, Node};

const BANK_COUNT: usize = 7;
const ROUND_DURATION_MS: u64 = 60_000;
/// The least time from the end of a test's setup until the deadline.
const MIN_LEAD_MS: u64 = 7_000;

impl TestCluster {
    fn start_in_real_time(access: ApiAccess) -> Self {
        Self::start_with_real_clock(|| Self::new(1, access))
    }

    /// Under rules version 3, even a member's notice lapses.
    fn start_with_lapsing_notices() -> Self {
        Self::start_with_real_clock(|| {
            let mut cluster = Self::new(1, ApiAccess::Members);
            cluster.consortium.settings.rules_version = 3;
            cluster
        })
    }

    /// The genesis fixes the deadline before the validator starts. So if the setup exceeds its
    /// allowance, it is repeated with a longer one.
    fn start_with_real_clock(create_cluster: impl Fn() -> Self) -> Self {
        let try_start = |allowance_ms: u64| {
            let mut cluster = create_cluster();
            cluster.set_bank_count(BANK_COUNT);
            let timing = &mut cluster.consortium.settings.timing;
            timing.round_duration_ms = ROUND_DURATION_MS;
            timing.start_time_ms = get_time_ms() + allowance_ms + MIN_LEAD_MS - ROUND_DURATION_MS;
            cluster.configs[0].api_threads = Some(NonZeroUsize::MIN);
            cluster.prepare_start();
            let node = Node::start(&cluster.configs[0], Environment::default()).unwrap();
            cluster.nodes[0] = Some(node);
            cluster.start_nodes([0]);
            // The first proof of a process derives the prover's generators.
            cluster.prove_score(0, 1);
            (cluster.get_deadline_offset_ms() <= -(MIN_LEAD_MS as i64)).then_some(cluster)
        };
        [2_000, 10_000, 50_000].into_iter().find_map(try_start).expect("the setup took over 50 s")
    }

    fn get_deadline_offset_ms(&self) -> i64 {
        get_time_ms() as i64 - self.consortium.settings.timing.get_deadline_ms(1) as i64
    }

    /// Sleeps until `offset_ms` after the deadline.
    async fn sleep_until_offset(&self, offset_ms: i64) {
        let remaining_ms = (offset_ms - self.get_deadline_offset_ms()).max(0);
        sleep(Duration::from_millis(remaining_ms as u64)).await;
    }

    /// Blocks the threads that run handshakes and read requests, until the result is dropped.
    pub fn block_api_threads(&self) -> [mpsc::Sender<()>; 2] {
        let runtimes = self.nodes[0].as_ref().unwrap().get_runtimes();
        [&runtimes.api, &runtimes.background_api].map(|runtime| {
            let (sender, receiver) = mpsc::channel();
            runtime.spawn(async move { receiver.recv() });
            sender
        })
    }

    /// Connects at `connect_ms`, if given, and submits at `submit_ms` after the deadline.
    async fn submit_at(
        &self,
        bank: usize,
        transaction: &Transaction,
        (connect_ms, submit_ms): (Option<i64>, i64),
    ) -> Result<(), ErrorCode> {
        let (key, options) = (&self.consortium.bank_keys[bank], SubmitOptions::default());
        let reader =
            LedgerReader::new(self.consortium.build_genesis(), ConnectionSet::new(Some(key)));
        let submitter = Submitter::new(reader);
        if let Some(offset_ms) = connect_ms {
            self.sleep_until_offset(offset_ms).await;
            submitter.open_connections(1);
        }
        self.sleep_until_offset(submit_ms).await;
        match submitter.submit(key, transaction, &options).await.unwrap().outcome {
            SubmitOutcome::Saved(_) => Ok(()),
            SubmitOutcome::Refused(error) => Err(error.code),
            outcome => panic!("bank {bank}: {outcome:?}"),
        }
    }

    fn fetch_first_record(&self) -> FinalRecord {
        let endpoint = self.connect_to(0);
        self.runtime.block_on(endpoint.fetch_record(RoundSelector::Number(1), TIMEOUT)).unwrap()
    }
}

fn exchange_post(stream: &mut (impl Read + Write), request: &DirectRequest) -> String {
    stream.write_all(&encode_post(request)).unwrap();
    std::io::read_to_string(stream).unwrap()
}

fn compute_notice(request: &DirectRequest) -> Notice {
    let DirectRequest::Vote(request) = request else { panic!("expected a vote request") };
    request.compute_attempt().compute_notice(request.validator)
}

fn check_blocked_api(access: ApiAccess) {
    let cluster = TestCluster::start_in_real_time(access);
    let transactions: Vec<_> = (0..BANK_COUNT).map(|bank| cluster.prove_score(bank, 1)).collect();
    let cases = [
        ("a new connection", (None, -1_500), Ok(())),
        ("an idle connection", (Some(-6_000), -1_500), Ok(())),
        ("a recent connection", (Some(-3_000), -1_500), Ok(())),
        ("a queued handshake", (Some(-1_800), -1_500), Ok(())),
        ("late on a new connection", (None, 100), Err(ErrorCode::Late)),
        ("late on a queued handshake", (Some(-1_800), 100), Err(ErrorCode::Late)),
    ];
    // A simple client sends no notice, and uses a connection that is open.
    let request = cluster.sign_vote_request(0, &transactions[6]);
    let mut stream = cluster.open_served_stream(Some(&cluster.consortium.bank_keys[6])).unwrap();
    let block_api = async {
        cluster.sleep_until_offset(-2_000).await;
        let _senders = cluster.block_api_threads();
        cluster.sleep_until_offset(-1_500).await;
        stream.write_all(&encode_post(&request)).unwrap();
        cluster.sleep_until_offset(3_000).await;
    };
    let submissions = (cases.iter().enumerate())
        .map(|(bank, (_, times, _))| cluster.submit_at(bank, &transactions[bank], *times));
    let (results, ()) =
        cluster.runtime.block_on(async { tokio::join!(join_all(submissions), block_api) });
    let actual: Vec<_> = cases.iter().map(|case| case.0).zip(results).collect();
    assert_eq!(actual, cases.map(|(name, _, expected)| (name, expected)));
    let response = std::io::read_to_string(stream).unwrap();
    assert!(response.contains("HTTP/1.0 200"), "{response}");
    cluster.submit_to(0, &transactions[6]).unwrap();
    assert_recorded(&cluster.fetch_first_record(), &[0, 1, 2, 3, 6].map(|i| &transactions[i]));
}

#[test]
fn blocked_api_threads_make_no_submission_late_on_tls() {
    check_blocked_api(ApiAccess::Members);
}

#[test]
fn blocked_api_threads_make_no_submission_late_on_plaintext() {
    check_blocked_api(ApiAccess::Plaintext);
}

#[test]
fn a_proxy_header_neither_changes_an_arrival_time_nor_delays_the_record() {
    let cluster = TestCluster::start_with_real_clock(|| {
        let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
        trust_loopback(&mut cluster);
        cluster
    });
    let transactions = [0, 1].map(|bank| cluster.prove_score(bank, 1));
    let [on_time_request, late_request] = transactions
        .each_ref()
        .map(|transaction| encode_post(&cluster.sign_vote_request(0, transaction)));
    let header = encode_proxy_header([192, 0, 2, 1].into());
    let [on_time_stream, late_stream, _silent_stream] = cluster.runtime.block_on(async {
        cluster.sleep_until_offset(-2_000).await;
        let _senders = cluster.block_api_threads();
        let address = cluster.configs[0].api_listen_address;
        let mut streams = [(); 3].map(|()| TcpStream::connect(address).unwrap());
        cluster.sleep_until_offset(-1_500).await;
        streams[0].write_all(&[header.as_bytes(), &on_time_request].concat()).unwrap();
        streams[1].write_all(header.as_bytes()).unwrap();
        cluster.sleep_until_offset(100).await;
        streams[1].write_all(&late_request).unwrap();
        cluster.sleep_until_offset(1_000).await;
        streams
    });
    assert!(std::io::read_to_string(on_time_stream).unwrap().contains("HTTP/1.0 200"));
    assert!(std::io::read_to_string(late_stream).unwrap().contains("\"late\""));
    cluster.submit_to(0, &transactions[0]).unwrap();
    assert_recorded(&cluster.fetch_first_record(), &[&transactions[0]]);
    // The wait for the silent connection's header times out 8 s after the deadline.
    let delay_ms = cluster.get_deadline_offset_ms();
    assert!(delay_ms < 7_000, "final after {delay_ms} ms");
}

#[test]
fn each_unread_frame_of_a_stream_keeps_its_own_arrival_time() {
    let cluster = TestCluster::start_in_real_time(ApiAccess::Members);
    let transactions = [0, 1, 2, 3, 4].map(|bank| cluster.prove_score(bank, 1));
    let requests =
        transactions.each_ref().map(|transaction| cluster.sign_vote_request(0, transaction));
    let get_frame = |index: usize| ClientFrame::Request(index as u32, requests[index].clone());
    let (key, validator) =
        (&cluster.consortium.bank_keys[0], cluster.consortium.settings.validators[0].public_key);
    let attempt = Attempt {
        transaction_id: [0; 32].into(),
        sender: key.get_public_key(),
        nonce: Nonce([0; 16]),
    };
    let renewal =
        DirectRequest::Intent(SignedIntent::sign(key, 1, attempt, validator, Intent::Renew));
    let mut streams = [0, 1].map(|bank| cluster.connect_bank(bank));
    cluster.runtime.block_on(async {
        cluster.sleep_until_offset(-2_000).await;
        let _senders = cluster.block_api_threads();
        cluster.sleep_until_offset(-1_500).await;
        // The renewals exceed the client's slots in the replica's queue, so reading pauses between the requests.
        streams[0].send_frames(&[get_frame(0)]);
        streams[0].send_frames(&vec![ClientFrame::Request(9, renewal); 40]);
        streams[0].send_frames(&[get_frame(1)]);
        streams[1].send_frames(&[ClientFrame::Notice(compute_notice(&requests[3]))]);
        cluster.sleep_until_offset(100).await;
        streams[0].send_frames(&[get_frame(2)]);
        streams[1].send_frames(&[get_frame(3), get_frame(4)]);
        cluster.sleep_until_offset(3_000).await;
    });
    // A stream answers no renewal.
    let stream_indexes = [0; 3].into_iter().chain([1; 2]);
    let mut responses: Vec<_> =
        stream_indexes.map(|index| streams[index].receive_response()).collect();
    responses.sort_by_key(|(number, _)| *number);
    let errors: Vec<_> = responses.into_iter().map(|(_, result)| result.err()).collect();
    assert_eq!(errors, [None, None, Some(ErrorCode::Late), None, Some(ErrorCode::Late)]);
    let expected = [0, 1, 3].map(|index| &transactions[index]);
    expected.iter().for_each(|transaction| drop(cluster.submit_to(0, transaction).unwrap()));
    assert_recorded(&cluster.fetch_first_record(), &expected);
}

#[test]
fn a_notice_covers_only_its_transaction_and_a_silent_client_delays_the_record_briefly() {
    let cluster = TestCluster::start_with_lapsing_notices();
    let transactions = [0, 1, 2].map(|bank| cluster.prove_score(bank, 1));
    let requests =
        transactions.each_ref().map(|transaction| cluster.sign_vote_request(0, transaction));
    let notice = compute_notice(&requests[0]);
    cluster.runtime.block_on(cluster.sleep_until_offset(-700));
    // All three connections have the first transaction's notice. The last stays silent.
    let mut streams = [0, 1, 2].map(|bank| {
        let mut stream = cluster.open_stream(0, Some(&cluster.consortium.bank_keys[bank]));
        write!(stream, "GET /health HTTP/1.1\r\n{NOTICE_HEADER}: {notice}\r\n\r\n").unwrap();
        stream.read_exact(&mut [0]).unwrap();
        stream
    });
    cluster.runtime.block_on(cluster.sleep_until_offset(100));
    assert!(exchange_post(&mut streams[1], &requests[1]).contains("\"late\""));
    assert!(exchange_post(&mut streams[0], &requests[0]).contains("HTTP/1.0 200"));
    cluster.submit_to(0, &transactions[0]).unwrap();
    assert_recorded(&cluster.fetch_first_record(), &[&transactions[0]]);
    // The settlement interval is 30 s.
    let delay_ms = cluster.get_deadline_offset_ms();
    assert!((1_300..6_000).contains(&delay_ms), "final after {delay_ms} ms");
}

#[test]
fn a_long_poll_with_a_body_does_not_delay_the_record() {
    let cluster = TestCluster::start_in_real_time(ApiAccess::Members);
    cluster.runtime.block_on(cluster.sleep_until_offset(-700));
    let mut stream = cluster.open_stream(0, Some(&cluster.consortium.bank_keys[0]));
    let head = "GET /v1/records/1?wait_ms=60000 HTTP/1.1\r\ncontent-length: 1\r\n\r\n";
    stream.write_all(head.as_bytes()).unwrap();
    cluster.runtime.block_on(cluster.sleep_until_offset(-300));
    stream.write_all(&[0]).unwrap();
    cluster.runtime.block_on(cluster.sleep_until_offset(-200));
    stream.write_all(b"G").unwrap();
    cluster.fetch_first_record();
    let delay_ms = cluster.get_deadline_offset_ms();
    assert!(delay_ms < 2_000, "final after {delay_ms} ms");
}

#[test]
fn a_notice_lapses_if_its_client_pauses_or_trickles_the_request() {
    let cluster = TestCluster::start_with_lapsing_notices();
    let requests =
        [0, 1, 2].map(|bank| cluster.sign_vote_request(0, &cluster.prove_score(bank, 1)));
    let send_notice = |bank: usize, offset_ms| {
        cluster.runtime.block_on(cluster.sleep_until_offset(offset_ms));
        let mut stream = cluster.open_stream(0, Some(&cluster.consortium.bank_keys[bank]));
        let notice = compute_notice(&requests[bank]);
        write!(stream, "GET /health HTTP/1.1\r\n{NOTICE_HEADER}: {notice}\r\n\r\n").unwrap();
        stream.read_exact(&mut [0]).unwrap();
        stream
    };
    let (mut pausing, mut trickling) = (send_notice(0, -3_000), send_notice(1, -700));
    // This vote keeps the round open for 5 s.
    cluster.send_direct(0, &requests[2]).unwrap();
    let post = encode_post(&requests[1]);
    for (index, offset_ms) in [100, 1_000, 2_000, 3_000].into_iter().enumerate() {
        cluster.runtime.block_on(cluster.sleep_until_offset(offset_ms));
        trickling.write_all(&post[index..=index]).unwrap();
        if index == 0 {
            assert!(exchange_post(&mut pausing, &requests[0]).contains("\"late\""));
        }
    }
    trickling.write_all(&post[4..]).unwrap();
    assert!(std::io::read_to_string(trickling).unwrap().contains("\"late\""));
}

#[test]
fn a_handshake_does_not_time_out_while_the_api_threads_are_blocked() {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.configs[0].api_threads = Some(NonZeroUsize::MIN);
    cluster.start_nodes([0]);
    let mut socket = cluster.send_raw(&[]);
    // Handshakes start in order, so that of `socket` now awaits its ClientHello.
    cluster.connect_bank(0);
    let senders = cluster.block_api_threads();
    let config = zkpot_tls::create_client_config(None, cluster.validators[0].public_key.0);
    let name = zkpot_tls::derive_server_name("127.0.0.1");
    let mut session = rustls::ClientConnection::new(config.into(), name).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    session.write_tls(&mut socket).unwrap();
    std::thread::sleep(Duration::from_millis(9_500));
    drop(senders);
    let mut stream = rustls::StreamOwned::new(session, socket);
    stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").unwrap();
    assert!(std::io::read_to_string(stream).unwrap().contains("HTTP/1.0 200"));
}

#[test]
fn an_upload_does_not_time_out_while_the_api_threads_are_blocked() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.configs[0].api_threads = Some(NonZeroUsize::MIN);
    cluster.configs[0].benchmarks.clear();
    cluster.start_node(0);
    cluster.wait_for_availability(0, Availability::NoBenchmark);
    let (file, digest) = (cluster.benchmark.encode_file(), cluster.benchmark.get_digest());
    let head = format!(
        "PUT /v1/benchmarks/{} HTTP/1.1\r\nConnection: close\r\nExpect: 100-continue\r\n\
         Content-Length: {}\r\n\r\n",
        BenchmarkDigest(digest),
        file.len()
    );
    let mut stream = cluster.send_raw(head.as_bytes());
    stream.read_exact(&mut [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
    let barrier = Arc::new(Barrier::new(2));
    let api_barrier = Arc::clone(&barrier);
    let block_api_thread = async move { [api_barrier.wait(), api_barrier.wait()] };
    cluster.nodes[0].as_ref().unwrap().get_runtimes().api.spawn(block_api_thread);
    barrier.wait();
    stream.write_all(&file[..1]).unwrap();
    std::thread::sleep(Duration::from_millis(10_500));
    barrier.wait();
    // The validator has to wait for the rest.
    std::thread::sleep(Duration::from_millis(200));
    stream.write_all(&file[1..]).unwrap();
    assert_eq!(read_response(stream).0, 204);
}

#[test]
fn a_notice_lapses_during_a_long_poll() {
    let cluster = TestCluster::start_with_lapsing_notices();
    let requests = [0, 1].map(|bank| cluster.sign_vote_request(0, &cluster.prove_score(bank, 1)));
    let (notice, post) = (compute_notice(&requests[0]), encode_post(&requests[0]));
    let sleep_until = |offset_ms| cluster.runtime.block_on(cluster.sleep_until_offset(offset_ms));
    sleep_until(-3_000);
    let mut stream = cluster.open_stream(0, Some(&cluster.consortium.bank_keys[0]));
    let path = "/v1/records/2/header?wait_ms=4000";
    write!(stream, "GET {path} HTTP/1.1\r\n{NOTICE_HEADER}: {notice}\r\n\r\n").unwrap();
    for (index, offset_ms) in [-2_700, -2_400].into_iter().enumerate() {
        sleep_until(offset_ms);
        stream.write_all(&post[index..=index]).unwrap();
    }
    sleep_until(-1_500);
    // This vote keeps the round open for 5 s.
    cluster.send_direct(0, &requests[1]).unwrap();
    sleep_until(300);
    stream.write_all(&post[2..]).unwrap();
    let mut responses = Vec::new();
    stream.read_to_end(&mut responses).unwrap();
    assert!(String::from_utf8_lossy(&responses).contains("\"late\""));
}

#[test]
fn a_notice_lapses_behind_short_polls_and_unread_responses() {
    let cluster = TestCluster::start_with_lapsing_notices();
    let requests =
        [0, 1, 2, 3].map(|bank| cluster.sign_vote_request(0, &cluster.prove_score(bank, 1)));
    let posts = requests.each_ref().map(encode_post);
    let sleep_until = |offset_ms| cluster.runtime.block_on(cluster.sleep_until_offset(offset_ms));
    let pipelines = [
        vec!["/v1/records/2/header?wait_ms=1900"; 3],
        vec!["/v1/records/2/header?wait_ms=4000", "/health"],
        vec!["/openapi.json"; 30],
    ];
    sleep_until(-3_000);
    let mut streams = [0, 1, 2].map(|bank| {
        let mut stream = cluster.open_stream(0, Some(&cluster.consortium.bank_keys[bank]));
        let notice = compute_notice(&requests[bank]);
        let encode_get = |path| format!("GET {path} HTTP/1.1\r\n{NOTICE_HEADER}: {notice}\r\n\r\n");
        let text: String = pipelines[bank].iter().map(encode_get).collect();
        stream.write_all(text.as_bytes()).unwrap();
        stream
    });
    let mut send_bytes = |offset_ms, start: usize, max_length: usize| {
        sleep_until(offset_ms);
        for (stream, post) in streams.iter_mut().zip(&posts) {
            stream.write_all(&post[start..][..max_length.min(post.len() - start)]).unwrap();
        }
    };
    send_bytes(-2_700, 0, 1);
    send_bytes(-2_400, 1, 1);
    sleep_until(-1_000);
    // This vote keeps the round open for 5 s.
    cluster.send_direct(0, &requests[3]).unwrap();
    send_bytes(300, 2, usize::MAX);
    let are_late = streams.map(|mut stream| {
        let mut responses = Vec::new();
        stream.read_to_end(&mut responses).unwrap();
        String::from_utf8_lossy(&responses).contains("\"code\":\"late\"")
    });
    assert_eq!(are_late, [true; 3]);
}

/// A known issue: until its signature is checked, a stranger's request cannot be told from a bank's.
#[test]
#[should_panic(expected = "a stranger's request delays the record")]
fn a_round_does_not_wait_for_the_queued_requests_of_strangers() {
    // The deadline passes in real time, because a jump of the clock would also move the arrival.
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.consortium.settings.timing.round_duration_ms = 8_000;
    cluster.start_nodes([0]);
    let (node, key) = (cluster.nodes[0].as_ref().unwrap(), SecretKey::generate());
    let request = DirectRequest::Vote(VoteRequest::sign(
        &key,
        cluster.prove_score(0, 1),
        Nonce([1; 16]),
        cluster.validators[0].public_key,
    ));
    // This stands for the other requests of a flood, on cores that the verifiers keep busy.
    let _blocker = node.workers.block_background_workers();
    let mut stream = cluster.send_raw(&[]);
    let mut reader = stream.try_clone().unwrap();
    std::thread::spawn(move || std::io::copy(&mut reader, &mut std::io::sink()));
    wait_until(|| {
        stream.write_all("GET /health HTTP/1.1\r\nhost: a\r\n\r\n".repeat(100).as_bytes()).unwrap();
        cluster.get_metrics().requests_past_quota.get() > 0
    });
    stream.write_all(&encode_post(&request)).unwrap();
    let get_time = || node.inbox.get_clock().get_timestamp();
    wait_until(|| {
        let now = get_time();
        node.requests.get_oldest_arrival(now) != now
    });

    assert_prompt_records(
        &cluster,
        &cluster.connect_to(0),
        "a stranger's request delays the record",
    );
}

/// Asserts that the next rounds are final within a second of their deadlines, as idle ones are. It checks
/// three, because a pause of this thread can hide the delay of one.
fn assert_prompt_records(cluster: &TestCluster, endpoint: &Endpoint, message: &str) {
    let node = cluster.nodes[0].as_ref().unwrap();
    let get_time_ms = || node.inbox.get_clock().get_timestamp().wall_ms;
    let timing = cluster.consortium.settings.timing;
    for _ in 0..3 {
        let round = timing.get_round_at(get_time_ms());
        wait_until(|| get_time_ms() >= timing.get_deadline_ms(round));
        let record = endpoint.fetch_record(RoundSelector::Number(round), Duration::from_secs(1));
        let error = cluster.runtime.block_on(record).err();
        assert_ne!(
            error.and_then(|error| error.get_code()),
            Some(ErrorCode::NotFinal),
            "{message}"
        );
    }
}

/// A known issue: until its handshake ends, a stranger cannot be told from an on-time member.
#[test]
#[should_panic(expected = "a stranger's handshake delays the record")]
fn a_round_does_not_wait_for_the_queued_handshakes_of_strangers() {
    // The deadline passes in real time, because a jump of the clock delays the record by itself.
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.consortium.settings.timing.round_duration_ms = 8_000;
    cluster.start_nodes([0]);
    let (node, endpoint) = (cluster.nodes[0].as_ref().unwrap(), cluster.connect_to(0));
    // The address keeps no credit, but `endpoint` has its connection.
    cluster.runtime.block_on(endpoint.fetch_status()).unwrap();
    while cluster.get_metrics().background_handshakes.get() == 0 {
        cluster.open_served_stream(None).unwrap();
    }
    // This stands for the handshakes of a flood, on cores that the verifiers keep busy.
    let (sender, receiver) = mpsc::sync_channel(0);
    node.get_runtimes().background_api.spawn(async move { [sender.send(()), sender.send(())] });
    receiver.recv().unwrap();
    let _stream = cluster.send_raw(b"\x16");
    assert_prompt_records(&cluster, &endpoint, "a stranger's handshake delays the record");
}
