//! Concurrent submissions on shared streams, and silence that must add no work.

use tokio::task::JoinHandle;
use tokio::time::advance;

use super::*;

const SHARED_STREAM_COUNT: usize = 3;

impl Network {
    /// Opens the streams of a processor.
    async fn share_channels(&self, submitter: &Submitter) {
        submitter.get_reader().get_connections().share_channels();
        submitter.open_connections(1);
        sleep(Duration::from_millis(1)).await;
        assert_eq!(self.lock_connections().len(), SHARED_STREAM_COUNT * VALIDATOR_COUNT);
    }

    /// Silences the open connections of `count` validators, and every later handshake, as a pause does.
    fn pause_validators(&self, count: usize) {
        let mut connections = self.lock_connections();
        connections.iter_mut().for_each(|c| c.is_silent = c.validator_index < count);
        self.dropped_handshake_count.store(usize::MAX, Relaxed);
    }

    fn count_dropped_handshakes(&self) -> usize {
        usize::MAX - self.dropped_handshake_count.load(Relaxed)
    }

    fn count_vote_requests(&self) -> usize {
        let is_vote = |frame: &&_| matches!(frame, ClientFrame::Request(_, DirectRequest::Vote(_)));
        self.lock_connections().iter().flat_map(|c| &c.frames).filter(is_vote).count()
    }

    fn spawn_submission(
        self: &Arc<Self>,
        submitter: &Submitter,
        score: u32,
    ) -> JoinHandle<Duration> {
        let (network, submitter) = (Arc::clone(self), submitter.clone());
        tokio::spawn(async move { network.submit_score(&submitter, score).await })
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_submissions_share_three_streams_and_send_each_proof_once() {
    let (network, submitter) = Network::connect_submitter().await;
    let durations = join_all((0..500).map(|i| network.submit_score(&submitter, i % 10))).await;
    assert_eq!(durations.into_iter().max(), Some(Duration::ZERO));
    assert_eq!(network.lock_connections().len(), SHARED_STREAM_COUNT * VALIDATOR_COUNT);
    assert_eq!(network.count_vote_requests(), 500 * VALIDATOR_COUNT);
    sleep(Duration::from_secs(11)).await;
    let open_count = network.lock_connections().iter().filter(|c| !c.task.is_finished()).count();
    assert_eq!(open_count, VALIDATOR_COUNT);
}

#[tokio::test(start_paused = true)]
async fn a_request_of_many_chunks_arrives_whole() {
    let (network, submitter) = Network::connect_submitter().await;
    let proof = Vec::from_iter((0..300_000u32).map(|index| (index % 251) as u8));
    let transaction = network.consortium.sign_submission(0, 1, 1, proof.into());
    let report = submitter.submit(&network.consortium.bank_keys[0], &transaction, &COMMAND_OPTIONS);
    assert!(matches!(report.await.unwrap().outcome, SubmitOutcome::Saved(_)));
    let frame = network.lock_connections()[0].frames[1].clone();
    let ClientFrame::Request(_, DirectRequest::Vote(request)) = frame else { panic!("{frame:?}") };
    assert_eq!(request.transaction, transaction);
}

#[tokio::test(start_paused = true)]
async fn notices_and_admissions_do_not_wait_behind_proofs() {
    let (network, submitter) = Network::connect_submitter().await;
    network.share_channels(&submitter).await;
    // The proofs take 10 s.
    network.uplink.bytes_per_second.store(VALIDATOR_COUNT * 40 * 12_500 / 10, Relaxed);
    let submissions = Vec::from_iter((0..40).map(|i| network.spawn_submission(&submitter, i)));
    sleep(Duration::from_secs(1)).await;
    let is_detached = |pair: &&[_]| matches!(pair, [ClientFrame::Notice(_), ClientFrame::Ping]);
    let count_notices = |c: &ServerConnection| c.frames.windows(2).filter(is_detached).count();
    let detached_notice_count: usize = network.lock_connections().iter().map(count_notices).sum();
    assert_eq!(detached_notice_count, 40 * VALIDATOR_COUNT);
    let first_duration = join_all(submissions).await.into_iter().flatten().min().unwrap();
    assert!(first_duration < Duration::from_secs(1), "{first_duration:?}");
    assert_eq!(network.count_vote_requests(), 40 * VALIDATOR_COUNT);
}

#[tokio::test(start_paused = true)]
async fn a_paused_validator_delays_no_submission_and_gets_one_spare_at_most() {
    let (network, submitter) = Network::connect_submitter().await;
    network.share_channels(&submitter).await;
    network.pause_validators(1);
    for score in 0..30 {
        assert_eq!(network.submit_score(&submitter, score).await, Duration::ZERO);
    }
    assert!(network.count_dropped_handshakes() <= 1, "{}", network.count_dropped_handshakes());
}

#[tokio::test(start_paused = true)]
async fn a_silent_quorum_gets_one_spare_and_no_second_proof() {
    let (network, submitter) = Network::connect_submitter().await;
    network.pause_validators(2);
    let _submission = network.spawn_submission(&submitter, 1);
    sleep(Duration::from_secs(20)).await;
    assert_eq!(network.count_dropped_handshakes(), 2);
    assert_eq!(network.count_vote_requests(), VALIDATOR_COUNT);
    assert!(network.lock_connections().iter().all(|connection| !connection.task.is_finished()));
}

#[tokio::test(start_paused = true)]
async fn the_senders_own_delay_is_no_silence() {
    let (network, submitter) = Network::connect_submitter().await;
    network.pause_validators(2);
    let _submission = network.spawn_submission(&submitter, 1);
    sleep(Duration::from_millis(1)).await;
    // The process does not run for this long.
    advance(Duration::from_secs(30)).await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(network.count_dropped_handshakes(), 0);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(network.count_dropped_handshakes(), 2);
}

#[tokio::test(start_paused = true)]
async fn nothing_follows_an_unanswered_notice_from_shortly_before_the_deadline() {
    for is_shared in [false, true] {
        let (network, submitter) = Network::connect_before_deadline(3_000).await;
        if is_shared {
            network.share_channels(&submitter).await;
        }
        network.pause_validators(2);
        let _first = network.spawn_submission(&submitter, 1);
        // The wall clock, which decides the deadline, stands still in virtual time.
        sleep(Duration::from_millis(2_800)).await;
        let count_frames = || {
            let connections = network.lock_connections();
            let has_first_notice = |c: &&ServerConnection| match c.frames.get(..2) {
                Some([ClientFrame::Notice(_), next]) => (*next == ClientFrame::Ping) == is_shared,
                _ => false,
            };
            let mut silent_connections = connections.iter().filter(|c| c.validator_index == 0);
            silent_connections.rfind(has_first_notice).unwrap().frames.len()
        };
        let _second = network.spawn_submission(&submitter, 2);
        let _ = tokio::time::timeout(Duration::from_secs(9), submitter.get_reader().synchronize())
            .await;
        assert_eq!(count_frames(), 2, "{is_shared}");
    }
}

/// A paused validator would stamp the request with the arrival of any later frame, and count the time
/// before that frame against the detached notice.
#[tokio::test(start_paused = true)]
async fn nothing_follows_an_unanswered_request_on_a_silent_shared_stream_near_the_deadline() {
    for has_second_submission in [false, true] {
        let (network, submitter) = Network::connect_before_deadline(3_000).await;
        network.share_channels(&submitter).await;
        network.pause_validators(2);
        let _first = network.spawn_submission(&submitter, 1);
        sleep(Duration::from_millis(2_800)).await;
        let is_vote =
            |f: &ClientFrame| matches!(f, ClientFrame::Request(_, DirectRequest::Vote(_)));
        let has_request = |c: &ServerConnection| c.is_silent && c.frames.iter().any(is_vote);
        let index = network.lock_connections().iter().position(has_request).unwrap();
        let expected_count = network.lock_connections()[index].frames.len();
        let _second = has_second_submission.then(|| network.spawn_submission(&submitter, 2));
        sleep(Duration::from_secs(9)).await;
        assert_eq!(network.lock_connections()[index].frames.len(), expected_count);
        let submission_count = 1 + usize::from(has_second_submission);
        assert_eq!(network.count_vote_requests(), submission_count * VALIDATOR_COUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_shared_channel_under_rules_version_4_sends_padding() {
    for (rules_version, is_shared, expected) in
        [(4, true, true), (4, false, false), (3, true, false)]
    {
        let mut consortium = TestConsortium::new(1, VALIDATOR_COUNT, 1);
        consortium.settings.rules_version = rules_version;
        let (network, submitter) = Network::connect_consortium(consortium, ROUND_DURATION_MS).await;
        if is_shared {
            network.share_channels(&submitter).await;
        }
        let connections = network.lock_connections();
        let mut frames = connections.iter().flat_map(|connection| &connection.frames);
        assert_eq!(frames.any(|frame| matches!(frame, ClientFrame::Padding(_))), expected);
    }
}

/// It runs in real time, because only a real socket is acknowledged.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_validator_whose_kernel_acknowledges_the_bytes_gets_no_spare() {
    // The kernel completes the TCP handshakes, as for a paused process.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut consortium = TestConsortium::new(1, 1, 1);
    consortium.settings.validators[0].api_url =
        format!("https://{}", listener.local_addr().unwrap());
    consortium.settings.timing =
        Timing { start_time_ms: get_time_ms(), round_duration_ms: ROUND_DURATION_MS };
    let (key, duration) = (&consortium.bank_keys[0], Some(Duration::from_secs(6)));
    let reader = LedgerReader::new(consortium.build_genesis(), ConnectionSet::new(Some(key)));
    let options = SubmitOptions { retry_timeout: duration, timeout: duration };
    let transaction = consortium.sign_submission(0, 1, 1, vec![0].into());
    Submitter::new(reader).submit(key, &transaction, &options).await.unwrap();
    listener.set_nonblocking(true).unwrap();
    assert_eq!(listener.incoming().map_while(Result::ok).count(), 1);
}
