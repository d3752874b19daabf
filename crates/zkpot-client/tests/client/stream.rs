//! The lasting connections to four validators, in memory and in virtual time.

mod batches;
mod congestion;
mod delayed_network;
mod overload;
mod relays;

use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use rustix::io::Errno;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};
use zkpot_api::{ApiError, ClientFrame, ErrorCode};
use zkpot_client::{
    ByteStream, ConnectionSet, Connector, LedgerReader, SubmitOptions, SubmitOutcome, Submitter,
    get_time_ms, wait_for_start_time,
};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    Committee, Digest, DirectRequest, Ed25519, PublicKey, SecretKey, Signature, Signer, Timing,
    Validator,
};

use crate::mock::ROUND_DURATION_MS;
use crate::stream_server::StreamServer;

const VALIDATOR_COUNT: usize = 4;
/// The defaults of `zkpot submit`.
const COMMAND_OPTIONS: SubmitOptions = SubmitOptions {
    retry_timeout: Some(Duration::from_secs(10)),
    timeout: Some(Duration::from_secs(11)),
};

#[derive(Debug)]
struct ServerConnection {
    validator_index: usize,
    start_time: Instant,
    task: AbortHandle,
    frames: Vec<ClientFrame>,
    /// Whether a middlebox drops everything on it.
    is_silent: bool,
    /// How often the validator sends each answer.
    answer_count: usize,
}

#[derive(Debug)]
struct Network {
    consortium: TestConsortium,
    committee: Committee,
    connections: Arc<Mutex<Vec<ServerConnection>>>,
    /// The most connections that can be open.
    descriptor_limit: AtomicUsize,
    uplink: Arc<Uplink>,
    /// The next connections, on which no byte arrives.
    dropped_handshake_count: AtomicUsize,
    /// Whether the next repeated request, on a connection after the first ones, gets no answer.
    ignores_repetition: Arc<AtomicBool>,
    /// The validators with a lower index refuse each request on a new connection as late.
    late_validator_count: AtomicUsize,
    /// Whether each of the first connections falls silent after an unverified vote.
    drops_verdicts: Arc<AtomicBool>,
    ignores_requests: Arc<AtomicBool>,
}

/// The bank's link, which serves its connections in turn, behind a buffer that hides the progress.
#[derive(Debug, Default)]
struct Uplink {
    /// Zero is no limit.
    bytes_per_second: AtomicUsize,
    transmitter: tokio::sync::Mutex<()>,
}

impl Uplink {
    /// Returns the validator's end of a connection whose uploads to `server_end` take this link.
    fn limit_stream(self: Arc<Self>, server_end: DuplexStream) -> impl ByteStream {
        let (mut source, writer) = tokio::io::split(server_end);
        let (mut destination, reader) = tokio::io::duplex(1 << 20);
        tokio::spawn(async move {
            let mut chunk = [0; 500];
            loop {
                let length = tokio::select! {
                    result = source.read(&mut chunk) => result?,
                    // The validator has closed its end.
                    _ = destination.read_u8() => 0,
                };
                if length == 0 {
                    return io::Result::Ok(());
                }
                if let rate @ 1.. = self.bytes_per_second.load(Relaxed) {
                    let _guard = self.transmitter.lock().await;
                    sleep(Duration::from_secs_f64(length as f64 / rate as f64)).await;
                }
                destination.write_all(&chunk[..length]).await?;
            }
        });
        tokio::io::join(reader, writer)
    }
}

impl Connector for Network {
    fn connect<'a>(
        &'a self,
        validator: &'a Validator,
        _: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        let validator_index = self.committee.find_index(&validator.public_key).unwrap();
        let key = &self.consortium.validator_keys[usize::from(validator_index)];
        let (client_end, server_end) = tokio::io::duplex(1 << 20);
        let (mut connections, shared) = (self.lock_connections(), Arc::clone(&self.connections));
        let open_count = connections.iter().filter(|c| !c.task.is_finished()).count();
        if open_count >= self.descriptor_limit.load(Relaxed) {
            return Box::pin(async { Err(Errno::MFILE.into()) });
        }
        if self.dropped_handshake_count.load(Relaxed) > 0 {
            self.dropped_handshake_count.fetch_sub(1, Relaxed);
            tokio::spawn(async move {
                tokio::io::copy(&mut { server_end }, &mut tokio::io::sink()).await
            });
            return Box::pin(async { Ok(Box::new(client_end) as Box<dyn ByteStream>) });
        }
        let (index, server_end) =
            (connections.len(), Arc::clone(&self.uplink).limit_stream(server_end));
        let ignores_repetition = Arc::clone(&self.ignores_repetition);
        let drops_verdict =
            if index < VALIDATOR_COUNT { Arc::clone(&self.drops_verdicts) } else { Arc::default() };
        let mut server = StreamServer::new(&self.committee, key);
        server.omits_verdict = Arc::clone(&drops_verdict);
        let ignores_requests = Arc::clone(&self.ignores_requests);
        let record_frame = move |frame: &ClientFrame| {
            let connection = &mut shared.lock().unwrap()[index];
            if index >= VALIDATOR_COUNT && matches!(frame, ClientFrame::Request(..)) {
                connection.is_silent |= ignores_repetition.swap(false, Relaxed);
            }
            connection.frames.push(frame.clone());
            let is_ignored =
                ignores_requests.load(Relaxed) && matches!(frame, ClientFrame::Request(..));
            let answer_count =
                if connection.is_silent || is_ignored { 0 } else { connection.answer_count };
            connection.is_silent |=
                drops_verdict.load(Relaxed) && matches!(frame, ClientFrame::Request(..));
            answer_count
        };
        server.refusal = (usize::from(validator_index) < self.late_validator_count.load(Relaxed))
            .then(|| ApiError::new(ErrorCode::Late, "the round has closed\r\x1b[8m"));
        let task = tokio::spawn(server.serve_connection(server_end, record_frame)).abort_handle();
        let (start_time, frames) = (Instant::now(), Vec::new());
        connections.push(ServerConnection {
            validator_index: validator_index.into(),
            start_time,
            task,
            frames,
            is_silent: false,
            answer_count: 1,
        });
        Box::pin(async { Ok(Box::new(client_end) as Box<dyn ByteStream>) })
    }
}

impl Network {
    /// Returns the network, and a client that has been connected for a second.
    async fn connect_submitter() -> (Arc<Self>, Submitter) {
        Self::connect_before_deadline(ROUND_DURATION_MS).await
    }

    async fn connect_before_deadline(remaining_ms: u64) -> (Arc<Self>, Submitter) {
        Self::connect_consortium(TestConsortium::new(1, VALIDATOR_COUNT, 1), remaining_ms).await
    }

    async fn connect_consortium(
        mut consortium: TestConsortium,
        remaining_ms: u64,
    ) -> (Arc<Self>, Submitter) {
        let start_time_ms = get_time_ms() + remaining_ms - ROUND_DURATION_MS;
        consortium.settings.timing = Timing { start_time_ms, round_duration_ms: ROUND_DURATION_MS };
        let committee = Committee::new(1, consortium.build_genesis(), &Ed25519);
        let network = Arc::new(Self {
            consortium,
            committee,
            connections: Arc::default(),
            descriptor_limit: usize::MAX.into(),
            uplink: Arc::default(),
            dropped_handshake_count: 0.into(),
            ignores_repetition: Arc::default(),
            late_validator_count: 0.into(),
            drops_verdicts: Arc::default(),
            ignores_requests: Arc::default(),
        });
        let key = &network.consortium.bank_keys[0];
        let connections = ConnectionSet::with_connector(Some(key), network.clone());
        let submitter =
            Submitter::new(LedgerReader::new(network.consortium.build_genesis(), connections));
        submitter.open_connections(1);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(network.lock_connections().len(), VALIDATOR_COUNT);
        (network, submitter)
    }

    fn lock_connections(&self) -> MutexGuard<'_, Vec<ServerConnection>> {
        self.connections.lock().unwrap()
    }

    /// Returns the time until the receipt.
    async fn submit_score(&self, submitter: &Submitter, score: u32) -> Duration {
        self.submit_with_options(submitter, score, &SubmitOptions::default()).await
    }

    async fn submit_with_options(
        &self,
        submitter: &Submitter,
        score: u32,
        options: &SubmitOptions,
    ) -> Duration {
        let transaction = self.consortium.sign_submission(0, 1, score, vec![0; 12_500].into());
        let report =
            submitter.submit(&self.consortium.bank_keys[0], &transaction, options).await.unwrap();
        assert!(matches!(report.outcome, SubmitOutcome::Saved(_)), "{report:?}");
        submitter.wait_for_deliveries().await;
        report.end_time
    }
}

#[tokio::test(start_paused = true)]
async fn one_connection_lasts_until_the_client_is_dropped() {
    let (network, submitter) = Network::connect_submitter().await;
    for score in [1, 2] {
        sleep(Duration::from_secs(300)).await;
        assert_eq!(network.submit_score(&submitter, score).await, Duration::ZERO);
    }
    drop(submitter);
    sleep(Duration::from_secs(60)).await;
    let connections = network.lock_connections();
    assert_eq!(connections.len(), VALIDATOR_COUNT);
    for ServerConnection { task, frames, .. } in connections.iter() {
        let ping_count = frames.iter().filter(|frame| **frame == ClientFrame::Ping).count();
        assert!(task.is_finished() && (18..=40).contains(&ping_count), "{ping_count} pings");
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_connection_is_replaced_at_a_random_time() {
    let (network, _client) = Network::connect_submitter().await;
    let close_time = Instant::now();
    network.lock_connections().iter().for_each(|connection| connection.task.abort());
    sleep(Duration::from_secs(21)).await;
    let connections = &network.lock_connections()[VALIDATOR_COUNT..];
    let delays: Vec<_> = connections.iter().map(|c| c.start_time - close_time).collect();
    let [first, _, _, last] = delays[..] else { panic!("{delays:?}") };
    assert!(Duration::from_secs(1) <= first && first < last, "{delays:?}");
}

#[tokio::test(start_paused = true)]
async fn a_submission_replaces_a_closed_connection_at_once() {
    let (network, submitter) = Network::connect_submitter().await;
    network.lock_connections().iter().for_each(|connection| connection.task.abort());
    sleep(Duration::from_millis(1)).await;
    assert_eq!(network.submit_score(&submitter, 1).await, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_silent_connection_is_replaced_after_a_ping_or_a_request() {
    for (idle_seconds, expected_connection_count, expected_seconds) in [(61, 8, 0), (0, 4, 4)] {
        let (network, submitter) = Network::connect_submitter().await;
        network.lock_connections().iter_mut().for_each(|connection| connection.is_silent = true);
        sleep(Duration::from_secs(idle_seconds)).await;
        assert_eq!(network.lock_connections().len(), expected_connection_count);
        assert_eq!(network.submit_score(&submitter, 1).await.as_secs(), expected_seconds);
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_submissions_succeed_with_one_file_descriptor_for_each_validator() {
    let (network, submitter) = Network::connect_submitter().await;
    network.descriptor_limit.store(VALIDATOR_COUNT, Relaxed);
    join_all((0..20).map(|score| network.submit_score(&submitter, score))).await;
    assert_eq!(network.lock_connections().len(), VALIDATOR_COUNT);
}

#[tokio::test(start_paused = true)]
async fn a_submission_without_enough_file_descriptors_names_the_cause() {
    for descriptor_limit in [0, 2] {
        let (network, submitter) = Network::connect_submitter().await;
        network.descriptor_limit.store(descriptor_limit, Relaxed);
        network.lock_connections()[descriptor_limit..].iter().for_each(|c| c.task.abort());
        sleep(Duration::from_millis(1)).await;
        let transaction = network.consortium.sign_submission(0, 1, 1, vec![0].into());
        let options = SubmitOptions { retry_timeout: Some(Duration::from_secs(1)), timeout: None };
        let report =
            submitter.submit(&network.consortium.bank_keys[0], &transaction, &options).await;
        let outcome = format!("{:?}", report.unwrap().outcome);
        assert!(outcome.contains("`ulimit -n`"), "{outcome}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_synchronization_costs_one_ping_and_no_handshake() {
    let (network, submitter) = Network::connect_submitter().await;
    network.lock_connections()[0].is_silent = true;
    let start_time = Instant::now();
    assert!(submitter.get_reader().synchronize().await.unwrap().has_quorum());
    assert_eq!(start_time.elapsed(), Duration::ZERO);
    sleep(Duration::from_secs(1)).await;
    let connections = network.lock_connections();
    let frames = Vec::from_iter(connections.iter().map(|connection| &connection.frames[..]));
    assert_eq!(frames, vec![[ClientFrame::Ping]; VALIDATOR_COUNT]);
}

#[tokio::test(start_paused = true)]
async fn a_synchronization_counts_no_earlier_answer() {
    let (network, submitter) = Network::connect_submitter().await;
    assert!(submitter.get_reader().synchronize().await.unwrap().has_quorum());
    network.lock_connections()[..2].iter_mut().for_each(|connection| connection.is_silent = true);
    assert_eq!(submitter.get_reader().synchronize().await.unwrap().answer_count, 2);
}

#[tokio::test(start_paused = true)]
async fn banks_start_a_round_at_spread_times_within_its_first_quarter() {
    for (round_duration_ms, expected_window_ms) in [(600_000, 3_000), (8_000, 2_000)] {
        let mut consortium = TestConsortium::new(1, VALIDATOR_COUNT, 600);
        // Virtual time does not advance the wall clock, which decides the open round.
        let opening_ms = get_time_ms();
        consortium.settings.timing = Timing { start_time_ms: opening_ms, round_duration_ms };
        let (reader, start_time) = (
            LedgerReader::new(consortium.build_genesis(), ConnectionSet::new(None)),
            Instant::now(),
        );
        let draw_delay_ms = async |_| {
            wait_for_start_time(&reader).await;
            start_time.elapsed().as_millis() as u64
        };
        let max_delay_ms = join_all((0..600).map(draw_delay_ms)).await.into_iter().max().unwrap();
        let elapsed_ms = get_time_ms() - opening_ms;
        assert!(max_delay_ms <= expected_window_ms, "{max_delay_ms}");
        assert!(max_delay_ms + elapsed_ms >= expected_window_ms * 9 / 10, "{max_delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_repeats_its_responses_is_closed() {
    let (network, submitter) = Network::connect_submitter().await;
    network.lock_connections()[0].answer_count = 100;
    assert_eq!(network.submit_score(&submitter, 1).await, Duration::ZERO);
    sleep(Duration::from_millis(1)).await;
    let connections = &network.lock_connections()[..VALIDATOR_COUNT];
    let are_closed = Vec::from_iter(connections.iter().map(|c| c.task.is_finished()));
    assert_eq!(are_closed, [true, false, false, false]);
}

#[tokio::test(start_paused = true)]
async fn a_connection_with_an_unanswered_request_or_probe_is_not_reused() {
    for is_probed in [false, true] {
        let (network, submitter) = Network::connect_submitter().await;
        network.lock_connections().iter_mut().for_each(|connection| connection.is_silent = true);
        let duration = Duration::from_secs(3);
        if is_probed {
            tokio::time::timeout(duration, submitter.get_reader().synchronize()).await.unwrap_err();
        } else {
            let transaction = network.consortium.sign_submission(0, 1, 1, vec![0].into());
            let options = SubmitOptions { retry_timeout: Some(duration), timeout: Some(duration) };
            let report = submitter.submit(&network.consortium.bank_keys[0], &transaction, &options);
            assert!(matches!(report.await.unwrap().outcome, SubmitOutcome::Refused(_)));
            submitter.wait_for_deliveries().await;
        }
        assert_eq!(network.submit_score(&submitter, 2).await, Duration::ZERO, "{is_probed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_probe_is_repeated_on_a_new_connection_before_the_request_timeout() {
    let (network, submitter) = Network::connect_submitter().await;
    network.lock_connections().iter_mut().for_each(|connection| connection.is_silent = true);
    let read = tokio::time::timeout(Duration::from_secs(5), submitter.get_reader().synchronize());
    assert!(read.await.unwrap().unwrap().has_quorum());
}

#[tokio::test(start_paused = true)]
async fn a_request_on_a_dropped_connection_is_repeated_on_a_spare_one() {
    for paused_count in [0, 1] {
        let (network, submitter) = Network::connect_submitter().await;
        network.lock_connections().iter_mut().for_each(|connection| connection.is_silent = true);
        network.dropped_handshake_count.store(paused_count, Relaxed);
        assert_eq!(network.submit_with_options(&submitter, 1, &COMMAND_OPTIONS).await.as_secs(), 4);
        assert_eq!(network.submit_score(&submitter, 2).await, Duration::ZERO);
    }
}

#[tokio::test(start_paused = true)]
async fn a_drop_before_the_deadline_is_no_missing_quorum_if_the_repetitions_are_late() {
    // The wall clock decides the deadline, and does not advance with virtual time.
    let (network, submitter) = Network::connect_before_deadline(3_000).await;
    network.lock_connections().iter_mut().for_each(|connection| connection.is_silent = true);
    network.late_validator_count.store(VALIDATOR_COUNT, Relaxed);
    let transaction = network.consortium.sign_submission(0, 1, 1, vec![0; 12_500].into());
    let report = submitter.submit(&network.consortium.bank_keys[0], &transaction, &COMMAND_OPTIONS);
    let outcome = report.await.unwrap().outcome;
    let SubmitOutcome::Refused(error) = &outcome else { panic!("{outcome:?}") };
    assert!(matches!(error.code, ErrorCode::Overloaded | ErrorCode::Late), "{error}");
}

#[tokio::test(start_paused = true)]
async fn no_spare_connection_is_opened_after_the_retry_timeout() {
    let (network, submitter) = Network::connect_submitter().await;
    network.lock_connections().iter_mut().for_each(|connection| connection.is_silent = true);
    let options = SubmitOptions {
        retry_timeout: Some(Duration::ZERO),
        timeout: Some(Duration::from_secs(5)),
    };
    let transaction = network.consortium.sign_submission(0, 1, 1, vec![0; 12_500].into());
    let report = submitter.submit(&network.consortium.bank_keys[0], &transaction, &options).await;
    assert!(!matches!(report.unwrap().outcome, SubmitOutcome::Saved(_)));
    assert_eq!(network.lock_connections().len(), VALIDATOR_COUNT);
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_ignores_the_repetition_delays_the_others_until_the_second_trial() {
    let (network, submitter) = Network::connect_submitter().await;
    network.lock_connections().iter_mut().for_each(|connection| connection.is_silent = true);
    network.ignores_repetition.store(true, Relaxed);
    assert_eq!(
        network.submit_score(&submitter, 1).await.as_secs(),
        4 + 32 / VALIDATOR_COUNT as u64
    );
}

#[tokio::test(start_paused = true)]
async fn a_dropped_connection_is_replaced_before_the_request_timeout_in_rules_version_2() {
    for rules_version in [3, 2] {
        let mut consortium = TestConsortium::new(1, VALIDATOR_COUNT, 1);
        consortium.settings.rules_version = rules_version;
        let (network, submitter) = Network::connect_consortium(consortium, ROUND_DURATION_MS).await;
        assert_eq!(network.submit_score(&submitter, 1).await, Duration::ZERO);
        network.lock_connections().iter_mut().for_each(|connection| connection.is_silent = true);
        let duration = network.submit_score(&submitter, 2).await;
        assert!(
            duration.as_secs() < 10,
            "rules version {rules_version} replaces the dropped connections late: {duration:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_is_dropped_after_an_unverified_vote_is_replaced_before_the_timeout() {
    let (network, submitter) = Network::connect_submitter().await;
    network.drops_verdicts.store(true, Relaxed);
    let duration = network.submit_score(&submitter, 1).await;
    assert!(duration.as_secs() < 10, "the dropped connections are replaced late: {duration:?}");
}

#[tokio::test(start_paused = true)]
async fn a_dropped_handshake_is_repeated_on_a_spare_connection() {
    let (network, submitter) = Network::connect_submitter().await;
    network.lock_connections().iter().for_each(|connection| connection.task.abort());
    sleep(Duration::from_millis(1)).await;
    network.dropped_handshake_count.store(VALIDATOR_COUNT, Relaxed);
    assert_eq!(network.submit_with_options(&submitter, 1, &COMMAND_OPTIONS).await.as_secs(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_is_not_aborted_and_is_repeated_to_one_validator_at_most() {
    for upload_seconds in [3, 5, 7, 9, 10] {
        let (network, submitter) = Network::connect_submitter().await;
        // A vote request and an admission have about 14 KB.
        network.uplink.bytes_per_second.store(VALIDATOR_COUNT * 14_000 / upload_seconds, Relaxed);
        network.submit_with_options(&submitter, 1, &COMMAND_OPTIONS).await;
        sleep(Duration::from_secs(15)).await;
        let is_vote = |frame: &&_| matches!(frame, ClientFrame::Request(_, DirectRequest::Vote(_)));
        let connections = network.lock_connections();
        let vote_count = connections.iter().flat_map(|c| &c.frames).filter(is_vote).count();
        assert!(vote_count <= VALIDATOR_COUNT + 1, "{vote_count} in {upload_seconds} s");
    }
}

/// A key whose signatures each block for `delay`, as those of a token do.
#[derive(Debug)]
struct SlowSigner {
    key: SecretKey,
    delay: Duration,
    signature_count: AtomicUsize,
}

impl Signer for SlowSigner {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn sign_digest(&self, digest: &Digest) -> Signature {
        std::thread::sleep(self.delay);
        self.signature_count.fetch_add(1, Relaxed);
        self.key.sign_digest(digest)
    }
}

/// Returns the outcome of a submission with `timeout`, and the number of its signatures.
async fn submit_with_slow_signer(
    silent_count: usize,
    delay: Duration,
    timeout: Duration,
) -> (SubmitOutcome, usize) {
    let (network, submitter) = Network::connect_submitter().await;
    network.lock_connections()[..silent_count].iter_mut().for_each(|c| c.is_silent = true);
    network.dropped_handshake_count.store(usize::MAX, Relaxed);
    let key = network.consortium.bank_keys[0].clone();
    let signer = SlowSigner { key, delay, signature_count: 0.into() };
    let transaction = network.consortium.sign_submission(0, 1, 1, vec![0].into());
    let options = SubmitOptions { retry_timeout: Some(timeout), timeout: Some(timeout) };
    let report = submitter.submit(&signer, &transaction, &options).await.unwrap();
    (report.outcome, signer.signature_count.into_inner())
}

#[tokio::test(start_paused = true)]
async fn the_notices_of_a_long_proof_precede_its_requests_only_near_the_deadline() {
    for (remaining_ms, expected_count) in [(ROUND_DURATION_MS, 0), (5_000, VALIDATOR_COUNT)] {
        let (network, submitter) = Network::connect_before_deadline(remaining_ms).await;
        let transaction = network.consortium.sign_submission(0, 1, 1, vec![0; 50_000].into());
        // The submission stops once it has its connections, before it signs a request.
        let poll_count = AtomicUsize::new(0);
        let should_stop = |_: &_| poll_count.fetch_add(1, Relaxed) > VALIDATOR_COUNT;
        let key = &network.consortium.bank_keys[0];
        submitter.submit_until(key, &transaction, &COMMAND_OPTIONS, should_stop).await.unwrap();
        sleep(Duration::from_millis(1)).await;
        let connections = network.lock_connections();
        let frames = connections.iter().flat_map(|connection| &connection.frames);
        assert_eq!(frames.filter(|f| matches!(f, ClientFrame::Notice(_))).count(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn the_renewal_of_a_vote_is_signed_once() {
    let (_, signature_count) =
        submit_with_slow_signer(2, Duration::ZERO, Duration::from_secs(9)).await;
    // The vote requests, the two voters' renewals, and the final and the ordinary withdrawals.
    assert_eq!(signature_count, VALIDATOR_COUNT + 2 + 2 * VALIDATOR_COUNT);
}

/// It runs in real time, because a signature blocks.
#[tokio::test]
async fn the_time_of_signing_does_not_count_toward_the_timeout() {
    let duration = Duration::from_millis(700);
    let (outcome, _) = submit_with_slow_signer(0, duration, 3 * duration).await;
    assert!(matches!(outcome, SubmitOutcome::Saved(_)), "{outcome:?}");
}

/// The validators of this network select the older stream protocol, and would close it at such a frame.
#[tokio::test(start_paused = true)]
async fn an_older_validator_gets_only_the_ordinary_withdrawal() {
    let (network, submitter) = Network::connect_submitter().await;
    network.ignores_requests.store(true, Relaxed);
    let transaction = network.consortium.sign_submission(0, 1, 1, vec![0; 100].into());
    let key = &network.consortium.bank_keys[0];
    submitter.submit(key, &transaction, &COMMAND_OPTIONS).await.unwrap();
    submitter.wait_for_deliveries().await;
    sleep(Duration::from_secs(1)).await;
    let connections = network.lock_connections();
    let intents = connections.iter().flat_map(|c| &c.frames).filter_map(|frame| match frame {
        ClientFrame::Request(_, DirectRequest::Intent(signed)) => Some(signed.intent),
        _ => None,
    });
    assert_eq!(Vec::from_iter(intents), [zkpot_ledger::Intent::Withdraw; VALIDATOR_COUNT]);
}
