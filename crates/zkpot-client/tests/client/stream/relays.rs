//! When a submitter relays its proofs to 31 validators, by the round trip and its uplink.

use std::collections::BTreeMap;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::sleep_until;
use zkpot_api::AdmissionProof;
use zkpot_client::{SubmitReport, verify_admission};
use zkpot_ledger::{BatchRequest, BatchVoteRequest, Transaction};

use super::*;

const DISTANT: Duration = Duration::from_millis(250);
const NEAR: Duration = Duration::from_millis(2);
const SLOW_RATE: f64 = 2.5e6;
const FAST_RATE: f64 = 20e6;

#[derive(Debug)]
struct DelayedNetwork {
    consortium: TestConsortium,
    committee: Committee,
    round_trip: Duration,
    /// The uplink's bytes per second, and when it is idle.
    uplink: Arc<Mutex<(f64, Instant)>>,
    /// With their validators' indexes.
    vote_requests: Arc<Mutex<Vec<(usize, BatchVoteRequest)>>>,
}

/// Copies each chunk of `source` at the time that `get_due_time` returns for its length.
fn forward_chunks(
    mut source: impl AsyncRead + Send + Unpin + 'static,
    mut destination: impl AsyncWrite + Send + Unpin + 'static,
    get_due_time: impl Fn(usize) -> Instant + Send + 'static,
) {
    let (sender, mut chunks) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = source.read(&mut buffer).await
            && sender.send((get_due_time(length), buffer[..length].to_vec())).is_ok()
        {}
    });
    tokio::spawn(async move {
        while let Some((due_time, chunk)) = chunks.recv().await {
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
        let (delay, uplink) = (self.round_trip / 2, Arc::clone(&self.uplink));
        forward_chunks(far_reader, near_writer, move |_| Instant::now() + delay);
        forward_chunks(near_reader, far_writer, move |length| {
            let (rate, idle_time) = &mut *uplink.lock().unwrap();
            *idle_time =
                Instant::now().max(*idle_time) + Duration::from_secs_f64(length as f64 / *rate);
            *idle_time + delay
        });
        let requests = Arc::clone(&self.vote_requests);
        let server = StreamServer::new(&self.committee, &self.consortium.validator_keys[index]);
        tokio::spawn(server.serve_connection(server_end, move |frame| {
            if let ClientFrame::Request(_, request) = frame
                && let BatchRequest::Vote(request) = request.clone().into()
            {
                requests.lock().unwrap().push((index, request));
            }
            true
        }));
        Box::pin(async { Ok(Box::new(client_end) as Box<dyn ByteStream>) })
    }
}

impl DelayedNetwork {
    fn create_reader(
        rules_version: u32,
        round_trip: Duration,
        rate: f64,
    ) -> (Arc<Self>, LedgerReader) {
        let mut consortium = TestConsortium::new(1, 31, 200);
        consortium.settings.rules_version = rules_version;
        consortium.settings.timing =
            Timing { start_time_ms: get_time_ms(), round_duration_ms: ROUND_DURATION_MS };
        let genesis = consortium.build_genesis();
        let network = Arc::new(Self {
            committee: Committee::new(1, Arc::clone(&genesis), &Ed25519),
            uplink: Arc::new(Mutex::new((rate, Instant::now()))),
            vote_requests: Arc::default(),
            consortium,
            round_trip,
        });
        let key = &network.consortium.bank_keys[0];
        let connections = ConnectionSet::with_connector(Some(key), network.clone());
        (network, LedgerReader::new(genesis, connections))
    }

    fn sign_transaction(&self, bank: usize, proof_length: usize) -> Transaction {
        let proof = Bytes::from_iter((0..proof_length).map(|offset| (offset % 251 + bank) as u8));
        self.consortium.sign_submission(bank, 1, 90, proof)
    }

    /// Submits the transaction of `bank`, and checks its receipt.
    async fn submit_proof(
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

#[tokio::test(start_paused = true)]
async fn a_distant_bank_on_a_slow_uplink_sends_pieces_that_restore_its_proof() {
    for is_connected in [true, false] {
        let (network, reader) = DelayedNetwork::create_reader(4, DISTANT, SLOW_RATE);
        let submitter = Submitter::new(reader);
        if is_connected {
            submitter.open_connections(1);
            sleep(Duration::from_secs(1)).await;
        }
        let report = network.submit_proof(&submitter, 0, 100_000).await;
        // A quorum's copies alone would take 840 ms.
        assert!(report.end_time < DISTANT * if is_connected { 3 } else { 4 }, "{report:?}");
        assert_eq!(report.repair_count, Some(0));
        let requests = network.vote_requests.lock().unwrap();
        assert!(requests.iter().all(|(_, request)| request.members[0].proof.is_none()));
        let relays =
            requests.iter().map(|(index, request)| (*index, request.relay.clone().unwrap()));
        let pieces =
            BTreeMap::from_iter(relays.take(18).map(|(index, relay)| (index, relay.piece.bytes)));
        let (plan, transaction) =
            (&requests[0].1.relay.as_ref().unwrap().plan, network.sign_transaction(0, 100_000));
        let hash = zkpot_ledger::compute_hash(zkpot_ledger::Domain::Proof, &transaction.proof[..]);
        assert_eq!(
            zkpot_relay::decode(plan, 31, &pieces, &[Some(hash)]),
            [Some(transaction.proof)]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_bank_keeps_its_lone_request_if_a_relay_is_slower_or_not_admitted() {
    for (rules_version, round_trip, proof_length) in
        [(4, DISTANT, 5_000), (4, NEAR, 100_000), (3, DISTANT, 100_000)]
    {
        let (network, reader) = DelayedNetwork::create_reader(rules_version, round_trip, FAST_RATE);
        let submitter = Submitter::new(reader);
        submitter.open_connections(1);
        sleep(Duration::from_secs(1)).await;
        let report = network.submit_proof(&submitter, 0, proof_length).await;
        assert!(matches!(report.outcome, SubmitOutcome::Saved(AdmissionProof::Receipt(_))));
        assert_eq!(report.repair_count, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_connected_bank_measures_its_uplink_and_relays_only_on_a_slow_one() {
    for (rate, expected) in [(SLOW_RATE, Some(0)), (FAST_RATE, None)] {
        let (network, reader) = DelayedNetwork::create_reader(4, DISTANT, rate);
        let submitter = Submitter::new(reader);
        submitter.open_connections(1);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(network.submit_proof(&submitter, 0, 14_000).await.repair_count, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_measured_uplink_below_the_assumed_rate_relays_short_proofs_too() {
    for is_processor in [false, true] {
        let (network, reader) = DelayedNetwork::create_reader(4, DISTANT, SLOW_RATE / 10.0);
        let submitter =
            if is_processor { Submitter::for_processor(reader) } else { Submitter::new(reader) };
        submitter.open_connections(1);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(network.submit_proof(&submitter, 0, 5_000).await.repair_count, Some(0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_bank_without_measurements_uploads_directly_once_a_handshake_is_fast() {
    let (network, reader) = DelayedNetwork::create_reader(4, NEAR, FAST_RATE);
    let report = network.submit_proof(&Submitter::new(reader), 0, 100_000).await;
    assert_eq!(report.repair_count, None);
}

#[tokio::test(start_paused = true)]
async fn a_processor_relays_only_while_its_measured_uplink_is_saturated() {
    let (network, reader) = DelayedNetwork::create_reader(4, DISTANT, FAST_RATE);
    let submitter = Submitter::for_processor(reader);
    submitter.open_connections(1);
    sleep(Duration::from_secs(10)).await;
    // A direct upload takes 22 ms. A bank that had not measured its uplink would relay it.
    for (banks, interval_ms, expected_counts) in
        [(0..10, 100, 0..=0), (10..190, 5, 100..=180), (190..200, 100, 0..=0)]
    {
        let (network, submitter) = (&network, &submitter);
        let submit = |(count, bank): (u64, usize)| async move {
            sleep(Duration::from_millis(count * interval_ms)).await;
            network.submit_proof(submitter, bank, 14_000).await
        };
        let reports = join_all((0_u64..).zip(banks).map(submit)).await;
        let relayed_count = reports.iter().filter(|report| report.repair_count.is_some()).count();
        assert!(expected_counts.contains(&relayed_count), "{interval_ms}: {relayed_count}");
        let max_time = reports.iter().map(|report| report.end_time).max().unwrap();
        assert!(max_time < 3 * DISTANT, "{interval_ms}: {max_time:?}");
    }
}
