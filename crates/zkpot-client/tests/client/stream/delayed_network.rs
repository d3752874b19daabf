//! Validators at a distance, behind one uplink of limited rate, in virtual time.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::sleep_until;
use zkpot_client::{SubmitReport, verify_admission};
use zkpot_ledger::{BatchRequest, BatchVoteRequest, Notice, Transaction};
use zkpot_tls::SendWindow;

use super::*;

/// What a test can change at any time.
#[derive(Debug)]
pub struct Conditions {
    /// That of the uplink, in bytes per second.
    pub rate: f64,
    /// If set, the connections take turns, and each has an unbounded queue of its own, as in a proxy.
    /// Otherwise all share one queue.
    pub has_fair_queues: bool,
    /// If set, a connection has TCP's initial window again after a second without data, as by Linux's default.
    pub resets_idle_windows: bool,
    /// The validators with a lower index answer nothing.
    pub silent_count: usize,
    /// How long a request waits in a validator's queues. A ping does not wait.
    pub request_delay: Duration,
    /// How much longer a relayed vote request takes.
    pub relay_delay: Duration,
    /// The longest time from a batch's notice to its vote request, at any validator.
    pub max_notice_age: Duration,
    /// The longest time for which a validator has awaited the request of a notice, and got no vote request.
    pub max_request_pause: Duration,
    /// When each validator last got a vote request.
    request_times: HashMap<PublicKey, Instant>,
    /// When each notice first arrived.
    notice_times: HashMap<Notice, Instant>,
    idle_time: Instant,
}

impl Conditions {
    fn observe_frame(&mut self, frame: &ClientFrame) {
        match frame {
            ClientFrame::Notice(notice) => {
                _ = self.notice_times.entry(*notice).or_insert_with(Instant::now)
            }
            ClientFrame::Request(_, DirectRequest::Batch(BatchRequest::Vote(request))) => {
                let time =
                    self.notice_times.get(&request.attempt.compute_notice(request.validator));
                let age = time.map_or(Duration::ZERO, Instant::elapsed);
                let previous_time = self.request_times.insert(request.validator, Instant::now());
                let pause = previous_time.map_or(age, |time| time.elapsed().min(age));
                self.max_notice_age = self.max_notice_age.max(age);
                self.max_request_pause = self.max_request_pause.max(pause);
            }
            _ => {}
        }
    }

    /// Returns when the uplink has transmitted `length` further bytes.
    fn queue_bytes(&mut self, length: usize) -> Instant {
        let duration = Duration::from_secs_f64(length as f64 / self.rate);
        self.idle_time = self.idle_time.max(Instant::now()) + duration;
        self.idle_time
    }
}

#[derive(Debug)]
pub struct DelayedNetwork {
    pub consortium: TestConsortium,
    committee: Committee,
    /// By validator index.
    round_trips: Vec<Duration>,
    conditions: Arc<Mutex<Conditions>>,
    /// The relayed ones, with their validators' indexes.
    pub relayed_requests: Arc<Mutex<Vec<(usize, BatchVoteRequest)>>>,
}

/// The congestion window of a connection in slow start.
struct Window {
    length: usize,
    /// When each chunk in flight is acknowledged, and its length.
    acks: VecDeque<(Instant, usize)>,
    send_time: Instant,
}

impl Window {
    /// Waits until it has room, and adds a chunk of `length` bytes.
    async fn add_chunk(&mut self, length: usize, round_trip: Duration) {
        if self.send_time.elapsed() > Duration::from_secs(1) {
            (self.length, self.acks) = (SendWindow::INITIAL.length, VecDeque::new());
        }
        while self.acks.iter().map(|(_, length)| length).sum::<usize>() >= self.length {
            let (ack_time, acked_length) = self.acks.pop_front().unwrap();
            sleep_until(ack_time).await;
            self.length += acked_length;
        }
        self.send_time = Instant::now();
        self.acks.push_back((self.send_time + round_trip, length));
    }
}

/// Copies each chunk of `source` after `delay`. With `uplink`, it is transmitted on that first.
fn forward_chunks(
    mut source: impl AsyncRead + Send + Unpin + 'static,
    mut destination: impl AsyncWrite + Send + Unpin + 'static,
    delay: Duration,
    uplink: Option<Arc<Mutex<Conditions>>>,
) {
    let (queue, mut queued_chunks) = tokio::sync::mpsc::unbounded_channel::<Vec<u8>>();
    let (wire, mut sent_chunks) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut buffer = vec![0; 1 << 14];
        while let Ok(length @ 1..) = source.read(&mut buffer).await
            && queue.send(buffer[..length].to_vec()).is_ok()
        {}
    });
    tokio::spawn(async move {
        let mut window =
            Window { length: usize::MAX / 2, acks: VecDeque::new(), send_time: Instant::now() };
        while let Some(chunk) = queued_chunks.recv().await {
            if uplink.as_ref().is_some_and(|uplink| uplink.lock().unwrap().resets_idle_windows) {
                window.add_chunk(chunk.len(), 2 * delay).await;
            }
            let (end_time, should_wait) =
                uplink.as_ref().map_or((Instant::now(), false), |uplink| {
                    let conditions = &mut *uplink.lock().unwrap();
                    (conditions.queue_bytes(chunk.len()), conditions.has_fair_queues)
                });
            let _ = wire.send((end_time + delay, chunk));
            if should_wait {
                sleep_until(end_time - Duration::from_millis(2)).await;
            }
        }
    });
    tokio::spawn(async move {
        while let Some((due_time, chunk)) = sent_chunks.recv().await {
            sleep_until(due_time).await;
            destination.write_all(&chunk).await?;
        }
        io::Result::Ok(())
    });
}

impl Connector for DelayedNetwork {
    fn connect<'a>(
        &'a self,
        validator: &'a Validator,
        _: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        let index = usize::from(self.committee.find_index(&validator.public_key).unwrap());
        let [(client_end, near_end), (server_end, far_end)] =
            [(); 2].map(|()| tokio::io::duplex(1 << 16));
        let [(near_reader, near_writer), (far_reader, far_writer)] =
            [near_end, far_end].map(tokio::io::split);
        let delay = self.round_trips[index] / 2;
        forward_chunks(far_reader, near_writer, delay, None);
        forward_chunks(near_reader, far_writer, delay, Some(Arc::clone(&self.conditions)));
        let (requests, conditions) = (self.relayed_requests.clone(), self.conditions.clone());
        let get_delay = move |frame: &ClientFrame| {
            let conditions = &mut *conditions.lock().unwrap();
            conditions.observe_frame(frame);
            match frame {
                ClientFrame::Request(_, DirectRequest::Batch(BatchRequest::Vote(request)))
                    if request.relay.is_some() =>
                {
                    requests.lock().unwrap().push((index, request.clone()));
                    conditions.request_delay + conditions.relay_delay
                }
                ClientFrame::Request(..) => conditions.request_delay,
                _ => Duration::ZERO,
            }
        };
        let conditions = Arc::clone(&self.conditions);
        let is_answered = move |_: &_| index >= conditions.lock().unwrap().silent_count;
        let server = StreamServer::new(&self.committee, &self.consortium.validator_keys[index]);
        tokio::spawn(server.serve_with_delay(server_end, is_answered, get_delay));
        Box::pin(async { Ok(Box::new(client_end) as Box<dyn ByteStream>) })
    }
}

impl DelayedNetwork {
    /// Returns 31 validators at `round_trip`, and 200 banks.
    pub fn create_reader(
        rules_version: u32,
        round_trip: Duration,
        rate: f64,
    ) -> (Arc<Self>, LedgerReader) {
        let mut consortium = TestConsortium::new(1, 31, 200);
        consortium.settings.rules_version = rules_version;
        Self::connect_consortium(consortium, ROUND_DURATION_MS, vec![round_trip; 31], rate)
    }

    /// Returns a validator at each of `round_trips`, and 200 banks.
    pub fn create_regions(round_trips: Vec<Duration>, rate: f64) -> (Arc<Self>, LedgerReader) {
        let consortium = TestConsortium::new(1, round_trips.len(), 200);
        Self::connect_consortium(consortium, ROUND_DURATION_MS, round_trips, rate)
    }

    /// The deadline is `remaining_ms` after the start of each submission, because the wall clock does not advance
    /// with virtual time.
    pub fn connect_consortium(
        mut consortium: TestConsortium,
        remaining_ms: u64,
        round_trips: Vec<Duration>,
        rate: f64,
    ) -> (Arc<Self>, LedgerReader) {
        let start_time_ms = get_time_ms() + remaining_ms - ROUND_DURATION_MS;
        consortium.settings.timing = Timing { start_time_ms, round_duration_ms: ROUND_DURATION_MS };
        let genesis = consortium.build_genesis();
        let conditions = Conditions {
            rate,
            has_fair_queues: false,
            resets_idle_windows: false,
            silent_count: 0,
            request_delay: Duration::ZERO,
            relay_delay: Duration::ZERO,
            max_notice_age: Duration::ZERO,
            max_request_pause: Duration::ZERO,
            request_times: HashMap::new(),
            notice_times: HashMap::new(),
            idle_time: Instant::now(),
        };
        let network = Arc::new(Self {
            committee: Committee::new(1, Arc::clone(&genesis), &Ed25519),
            conditions: Arc::new(Mutex::new(conditions)),
            relayed_requests: Arc::default(),
            consortium,
            round_trips,
        });
        let key = &network.consortium.bank_keys[0];
        let connections = ConnectionSet::with_connector(Some(key), network.clone());
        (network, LedgerReader::new(genesis, connections))
    }

    pub fn lock_conditions(&self) -> MutexGuard<'_, Conditions> {
        self.conditions.lock().unwrap()
    }

    pub fn sign_transaction(&self, bank: usize, proof_length: usize) -> Transaction {
        let proof = Bytes::from_iter((0..proof_length).map(|offset| (offset % 251 + bank) as u8));
        self.consortium.sign_submission(bank, 1, 90, proof)
    }

    /// Submits the transaction of `bank`, and checks its receipt.
    pub async fn submit_proof(
        &self,
        submitter: &Submitter,
        bank: usize,
        proof_length: usize,
    ) -> SubmitReport {
        let (key, transaction) =
            (&self.consortium.bank_keys[bank], self.sign_transaction(bank, proof_length));
        let report = submitter.submit(key, &transaction, &COMMAND_OPTIONS).await.unwrap();
        let SubmitOutcome::Saved(proof) = &report.outcome else { panic!("{report:?}") };
        let chain = submitter.get_reader().get_chain();
        assert_eq!(verify_admission(&chain, proof), Ok(transaction.get_header()));
        report
    }
}
