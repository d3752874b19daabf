//! Bursts of downloads from simulated validators, in virtual time.

use std::cell::Cell;
use std::future::pending;
use std::io;

use borsh::BorshDeserialize;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, try_join_all};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::time::sleep;
use zkpot_api::GatewayStatus;
use zkpot_files::FileFormat;
use zkpot_ledger::Validator;
use zkpot_ledger::testing::TestConsortium;
use zkpot_model::{FeatureColumn, FeatureSchema};

use super::*;
use crate::connection::{STALL_TIMEOUT, describe_stall};
use crate::{ByteStream, ConnectionSet, Connector, LedgerReader};

const VALIDATOR_COUNT: usize = 31;
const FAULTY_COUNT: usize = 10;
const CLIENT_COUNT: usize = 62;
const FRAME_LENGTH: usize = 4 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Stall,
    /// It waits this many milliseconds before each frame.
    Trickle(u64),
    /// It corrupts what follows this offset.
    Corrupt(usize),
    Disconnect,
}

fn create_file() -> (Vec<u8>, Arc<Manifest>) {
    let file = Vec::from_iter((0..1_000_000_u32).map(|offset| (offset % 251) as u8));
    let manifest = Manifest::from_reader(&file[..], file.len() as u64).unwrap();
    (file, manifest.into())
}

/// Returns the traffic over the payload, and the seconds until the last client has the file. All links
/// together could carry the payload in `ideal_seconds`.
async fn run_burst(fault: Option<Fault>, ideal_seconds: f64) -> (f64, f64) {
    let ((file, manifest), start_time) = (&create_file(), Instant::now());
    let payload_length = (file.len() * CLIENT_COUNT) as f64;
    let seconds_per_byte = ideal_seconds * VALIDATOR_COUNT as f64 / payload_length;
    let (idle_times, sent_length) = (&vec![Cell::new(start_time); VALIDATOR_COUNT], &Cell::new(0));
    let send_range = |validator: usize, range: Range<usize>| async move {
        let fault = fault.filter(|_| validator < FAULTY_COUNT);
        for frame in file[range.clone()].chunks(FRAME_LENGTH) {
            let duration = Duration::from_secs_f64(frame.len() as f64 * seconds_per_byte);
            idle_times[validator].update(|time| time.max(Instant::now()) + duration);
            sent_length.update(|length| length + frame.len());
            sleep_until(idle_times[validator].get()).await;
            match fault {
                Some(Fault::Stall) => pending().await,
                Some(Fault::Trickle(delay_ms)) => sleep(Duration::from_millis(delay_ms)).await,
                Some(Fault::Disconnect) => return Err(RequestError::Unanswered("reset".into())),
                _ => {}
            }
        }
        let is_corrupt = matches!(fault, Some(Fault::Corrupt(offset)) if range.end > offset);
        let mut bytes = file[range].to_vec();
        bytes[0] ^= u8::from(is_corrupt);
        Ok(bytes)
    };
    let download = |seed| async move {
        let mut order = Vec::from_iter(0..VALIDATOR_COUNT);
        order.shuffle(&mut StdRng::seed_from_u64(seed));
        let fetch_range = |index: usize, range| send_range(order[index], range);
        assert!(
            download_chunks(manifest, VALIDATOR_COUNT, fetch_range).await.unwrap().concat()
                == *file
        );
    };
    join_all((0..CLIENT_COUNT as u64).map(download)).await;
    (sent_length.get() as f64 / payload_length, start_time.elapsed().as_secs_f64())
}

#[tokio::test(start_paused = true)]
async fn ten_faulty_validators_add_at_most_a_fifth_to_the_traffic_of_a_burst() {
    use Fault::*;
    let faults = [Stall, Trickle(70), Trickle(2_000), Corrupt(0), Corrupt(500_000), Disconnect];
    for fault in faults.map(Some).into_iter().chain([None]) {
        // On links of 1 Gbit/s, 12,000 banks need 9.4 s for 50,000 rows and 94 s for 500,000.
        for ideal_seconds in [0.5, 9.4, 94.0] {
            let (traffic, seconds) = run_burst(fault, ideal_seconds).await;
            let result = format!("{fault:?}, {ideal_seconds} s: {traffic:.3}x in {seconds:.1} s");
            println!("{result}");
            assert!(traffic <= 1.2 && seconds <= 2.0 * ideal_seconds + 30.0, "{result}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_round_trip_does_not_limit_requests_to_one_chunk() {
    let file = vec![1; 2_700_000];
    let (manifest, start_time) =
        (Arc::new(Manifest::from_reader(&file[..], 2_700_000).unwrap()), Instant::now());
    let fetch_range = |_, range: Range<usize>| {
        sleep(Duration::from_millis(380)).map(|()| Ok(file[range].to_vec()))
    };
    download_chunks(&manifest, VALIDATOR_COUNT, fetch_range).await.unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
}

#[test]
fn a_trickled_chunk_does_not_postpone_the_second_request_for_a_stalled_one() {
    let (file, start_time) = (vec![1; 3 * (32 << 10)], Instant::now());
    let manifest = Manifest::from_reader(&file[..], file.len() as u64).unwrap();
    let get_time = |seconds| start_time + Duration::from_secs(seconds);
    let mut scheduler = Scheduler::new(manifest.get_layout(), 4, start_time);
    let [stalled, trickled, fast] =
        [0, 1, 12].map(|seconds| scheduler.start_request(get_time(seconds)));
    for ((id, _, range, _), seconds) in [(&fast, 13), (&trickled, 14)] {
        scheduler
            .finish_request(*id, Ok(vec![Bytes::new(); range.len()]), get_time(seconds))
            .unwrap();
    }
    assert!(scheduler.get_next_start_time().unwrap() <= get_time(14));
    let (_, index, range, _) = scheduler.start_request(get_time(14));
    assert_eq!((index, range), (fast.1, stalled.2));
}

#[tokio::test(start_paused = true)]
async fn an_agreement_does_not_ask_all_validators_if_ten_are_silent_or_all_are_slow() {
    let genesis = TestConsortium::new(1, VALIDATOR_COUNT, 1).build_genesis();
    let validators = ConnectionSet::new(None).get_group(&genesis.validators);
    for (silent_count, max_delay_ms, max_mean_count) in [(FAULTY_COUNT, 300, 22), (0, 2_000, 23)] {
        let request_count = Cell::new(0);
        let fetch = |endpoint: Arc<Endpoint>| {
            request_count.update(|count| count + 1);
            let is_silent = genesis.validators[..silent_count].contains(endpoint.get_validator());
            let delay_ms = if is_silent { 300_000 } else { rand::random_range(0..max_delay_ms) };
            sleep(Duration::from_millis(delay_ms)).map(Ok)
        };
        let queries = (0..500).map(|_| validators.query_agreement(String::new(), fetch));
        timeout(Duration::from_secs(8), try_join_all(queries)).await.unwrap().unwrap();
        assert!(request_count.get() <= 500 * max_mean_count, "{request_count:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn resumes_after_an_outage_of_all_validators_unless_it_is_too_long() {
    let (file, manifest) = &create_file();
    for (outage_seconds, is_completed) in [(170, true), (190, false)] {
        let (start_time, sent_length) = (Instant::now(), &Cell::new(0));
        let fetch_range = |_, range: Range<usize>| async move {
            sleep(Duration::from_millis(300)).await;
            if (3..3 + outage_seconds).contains(&start_time.elapsed().as_secs()) {
                return Err(RequestError::NotSent("connection refused".into()));
            }
            sent_length.update(|length| length + range.len());
            Ok(file[range].to_vec())
        };
        let result = download_chunks(manifest, 4, fetch_range).await;
        assert_eq!(result.is_ok_and(|actual| actual.concat() == *file), is_completed);
        assert_eq!(sent_length.get() == file.len(), is_completed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_outage_of_five_seconds_costs_a_download_less_than_a_round_of_fifteen() {
    let ((file, manifest), start_time) = (&create_file(), Instant::now());
    let fetch_range = |_, range: Range<usize>| async move {
        if start_time.elapsed() < Duration::from_secs(5) {
            sleep(STALL_TIMEOUT).await;
            return Err(describe_stall());
        }
        Ok(file[range].to_vec())
    };
    assert!(download_chunks(manifest, 4, fetch_range).await.unwrap().concat() == *file);
    let duration = start_time.elapsed();
    assert!(duration.as_secs() < 15, "the stalled download outlasts a round: {duration:?}");
}

/// A known issue: a stalling source looks like a busy one, so each further request waits longer.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the delays of the stalling sources grow")]
async fn stalling_sources_in_a_row_each_delay_a_download_as_long_as_one_does() {
    let (file, manifest) = &create_file();
    let measure_download = async |stalling_count: usize| {
        let start_time = Instant::now();
        let fetch_range = |index: usize, range: Range<usize>| async move {
            if index < stalling_count { pending().await } else { Ok(file[range].to_vec()) }
        };
        let chunks = download_chunks(manifest, VALIDATOR_COUNT, fetch_range).await.unwrap();
        assert!(chunks.concat() == *file);
        start_time.elapsed()
    };
    let (single, all) = (measure_download(1).await, measure_download(FAULTY_COUNT).await);
    assert!(
        all <= single * FAULTY_COUNT as u32,
        "the delays of the stalling sources grow: {single:?} for one, {all:?} for ten"
    );
}

#[tokio::test(start_paused = true)]
async fn fails_once_every_validator_has_sent_wrong_bytes() {
    let (request_count, (file, manifest)) = (&Cell::new(0), &create_file());
    let fetch_range = |_, range: Range<usize>| async move {
        request_count.update(|count| count + 1);
        Ok(file[range.start..range.end - 1].to_vec())
    };
    let result = download_chunks(manifest, 4, fetch_range).await;
    assert!(matches!(result, Err((3, RequestError::InvalidAnswer(_)))));
    assert_eq!(request_count.get(), 4);
}

#[tokio::test(start_paused = true)]
async fn ten_silent_validators_delay_an_agreement_by_a_few_round_trips() {
    let genesis = TestConsortium::new(1, VALIDATOR_COUNT, 1).build_genesis();
    let validators = ConnectionSet::new(None).get_group(&genesis.validators);
    let (start_time, request_count) = (Instant::now(), Cell::new(0));
    let fetch = |_| {
        request_count.update(|count| count + 1);
        let delay_ms = if request_count.get() % 3 == 0 { 300_000 } else { 40 };
        sleep(Duration::from_millis(delay_ms)).map(Ok)
    };
    validators.query_agreement(String::new(), fetch).await.unwrap();
    assert!(start_time.elapsed() < Duration::from_millis(250), "{:?}", start_time.elapsed());
}

/// Validators that get a benchmark at `release_time`. The faulty ones claim to hold it, and trickle it.
#[derive(Clone, Debug)]
struct TricklingNetwork {
    faulty_validators: Vec<Validator>,
    file: Vec<u8>,
    release_time: Instant,
}

impl Connector for TricklingNetwork {
    fn connect<'a>(
        &'a self,
        validator: &'a Validator,
        _: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        let (client_end, server_end) = tokio::io::duplex(1 << 20);
        let is_faulty = self.faulty_validators.contains(validator);
        tokio::spawn(self.clone().serve_request(server_end, is_faulty));
        Box::pin(async { Ok(Box::new(client_end) as Box<dyn ByteStream>) })
    }
}

impl TricklingNetwork {
    async fn serve_request(self, mut stream: DuplexStream, is_faulty: bool) -> io::Result<()> {
        let mut request = Vec::with_capacity(1 << 10);
        stream.read_buf(&mut request).await?;
        let request = String::from_utf8(request).unwrap();
        // The faulty validators answer first.
        sleep(Duration::from_millis(if is_faulty { 0 } else { 3_000 })).await;
        let (status, body) = if request.contains("/gateway") {
            let status = GatewayStatus::deserialize_reader(&mut io::repeat(0))?;
            (200, borsh::to_vec(&status)?)
        } else if !is_faulty && Instant::now() < self.release_time {
            (409, br#"{"code":"benchmark_unavailable","message":""}"#.to_vec())
        } else if request.contains("/manifest") {
            (200, borsh::to_vec(&Manifest::from_reader(&self.file[..], self.file.len() as u64)?)?)
        } else {
            (200, self.file.clone())
        };
        let head = format!("HTTP/1.0 {status} \r\ncontent-length: {}\r\n\r\n", body.len());
        stream.write_all(head.as_bytes()).await?;
        if is_faulty && body == self.file {
            loop {
                stream.write_u8(0).await?;
                sleep(Duration::from_secs(1)).await;
            }
        }
        stream.write_all(&body).await
    }
}

#[tokio::test(start_paused = true)]
async fn ten_trickling_validators_hide_neither_a_benchmark_nor_its_absence() {
    let schema = FeatureSchema::new(vec![FeatureColumn::new_linear("a", 0.0, 1.0)], "b".into());
    let benchmark =
        Benchmark::new(schema.unwrap(), [0; 32], vec![0; 999], vec![true; 999]).unwrap();
    let digest = BenchmarkDigest(benchmark.get_digest());
    let mut consortium = TestConsortium::new(1, VALIDATOR_COUNT, 1);
    for validator in &mut consortium.settings.validators {
        validator.api_url = validator.api_url.replace("https:", "http:");
    }
    let faulty_validators = &consortium.settings.validators[..FAULTY_COUNT];
    for is_released in [false, true] {
        let start_time = Instant::now();
        let network = TricklingNetwork {
            faulty_validators: faulty_validators.to_vec(),
            file: benchmark.encode_file(),
            release_time: start_time + Duration::from_secs(if is_released { 0 } else { 3_600 }),
        };
        let reader = LedgerReader::new(
            consortium.build_genesis(),
            ConnectionSet::with_connector(None, Arc::new(network)),
        );
        // The client prefers validators that have answered a read.
        for validator in faulty_validators {
            reader
                .get_connections()
                .get_endpoint(validator)
                .measure_read(async { Ok(()) })
                .await
                .unwrap();
        }
        if is_released {
            assert_eq!(reader.fetch_whole_benchmark(digest).await.as_ref(), Ok(&benchmark));
        } else {
            let result = reader.fetch_benchmark(digest).await;
            assert!(matches!(result, Err(ReadError::Absent { .. })), "{result:?}");
        }
        assert!(start_time.elapsed() < Duration::from_secs(90), "{:?}", start_time.elapsed());
    }
}

/// Stalls the body of each benchmark before the end of `outage`, and opens no connection during it.
#[derive(Debug)]
struct InterruptedNetwork {
    network: TricklingNetwork,
    outage: Range<Instant>,
}

impl Connector for InterruptedNetwork {
    fn connect<'a>(
        &'a self,
        validator: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move {
            if self.outage.contains(&Instant::now()) {
                return Err(io::ErrorKind::TimedOut.into());
            }
            let stream = self.network.connect(validator, address).await?;
            if Instant::now() >= self.outage.end {
                return Ok(stream);
            }
            let ((reader, writer), (silent_reader, mut silent_writer)) =
                (tokio::io::split(stream), tokio::io::duplex(1));
            tokio::spawn(async move { silent_writer.read_u8().await });
            let reader = reader.take(1_000).chain(silent_reader);
            Ok(Box::new(tokio::io::join(reader, writer)) as Box<dyn ByteStream>)
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_whole_download_is_repeated_after_an_outage_of_up_to_three_minutes() {
    let schema = FeatureSchema::new(vec![FeatureColumn::new_linear("a", 0.0, 1.0)], "b".into());
    let benchmark =
        Benchmark::new(schema.unwrap(), [0; 32], vec![0; 999], vec![true; 999]).unwrap();
    let mut consortium = TestConsortium::new(1, 4, 1);
    for validator in &mut consortium.settings.validators {
        validator.api_url = validator.api_url.replace("https:", "http:");
    }
    // The download starts after a probe of 3 s.
    for (outage_seconds, is_success_expected, max_seconds) in
        [([4, 64], true, 90), ([4, 184], true, 210), ([4, 999], false, 240), ([0, 999], false, 1)]
    {
        let start_time = Instant::now();
        let [start, end] = outage_seconds.map(|seconds| start_time + Duration::from_secs(seconds));
        let network = TricklingNetwork {
            faulty_validators: Vec::new(),
            file: benchmark.encode_file(),
            release_time: start_time,
        };
        let connector = Arc::new(InterruptedNetwork { network, outage: start..end });
        let reader = LedgerReader::new(
            consortium.build_genesis(),
            ConnectionSet::with_connector(None, connector),
        );
        let result = reader.fetch_whole_benchmark(BenchmarkDigest(benchmark.get_digest())).await;
        assert_eq!(result.is_ok(), is_success_expected, "{outage_seconds:?}: {result:?}");
        assert!(start_time.elapsed().as_secs() < max_seconds, "{:?}", start_time.elapsed());
    }
}
