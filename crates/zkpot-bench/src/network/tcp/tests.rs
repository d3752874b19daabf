//! The messages of admission on plain TCP through the switch, against the figures of a separate delay
//! line in `journal/load-generator.md`. They need the right to create network namespaces, and take real time.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use super::*;
use crate::scenario::Scenario;
use crate::statistics::Quantiles;
use crate::workload::tests::parse_workload;

const CERTIFICATE_LENGTH: usize = 4600;

/// A message starts with its length and an id, which the server returns once it has all of it.
fn encode_message(length: usize, id: u32) -> Vec<u8> {
    let mut bytes = [(length as u32).to_le_bytes(), id.to_le_bytes()].concat();
    bytes.resize(length, 0);
    bytes
}

fn read_integer(mut stream: &TcpStream) -> io::Result<u32> {
    let mut bytes = [0; 4];
    stream.read_exact(&mut bytes).map(|()| u32::from_le_bytes(bytes))
}

/// Returns a connection of bank 0, whose round trip is 250 ms.
fn connect_to_server(more_keys: &str) -> (Arc<Switch>, TcpStream) {
    let workload = parse_workload(&format!("links = 'tcp'\nround_trip_ms = 250\n{more_keys}"));
    let switch = Switch::start(&Arc::new(Scenario::new(workload.unwrap()).unwrap())).unwrap();
    let port = get_validator_address(3).1 as u16;
    enter_namespace(&switch.get_namespace_path(Some(3))).unwrap();
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).unwrap();
    thread::spawn(move || -> io::Result<()> {
        let (mut stream, address) = listener.accept()?;
        assert_eq!(address.ip(), get_client_address(Some(0)));
        stream.set_nodelay(true)?;
        loop {
            let mut message = vec![0; read_integer(&stream)? as usize - 4];
            stream.read_exact(&mut message)?;
            stream.write_all(&message[..4])?;
        }
    });
    enter_namespace(&switch.get_namespace_path(None)).unwrap();
    let stream = TcpStream::connect((get_client_address(Some(0)), port)).unwrap();
    stream.set_nodelay(true).unwrap();
    (switch, stream)
}

/// Sends `count` requests of `length` bytes within 2 s, and a certificate after each answer. Returns
/// the times until the certificates' answers.
fn measure_receipts_ms(more_keys: &str, length: usize, count: u32) -> Quantiles {
    let (_switch, stream) = connect_to_server(more_keys);
    let (start_time, (sender, receiver)) = (Instant::now(), mpsc::channel::<Vec<u8>>());
    let get_send_time = |index| start_time + Duration::from_secs(2) * index / count;
    let (receiver, mut latencies_ms) = (Mutex::new(receiver), Vec::new());
    thread::scope(|scope| {
        scope.spawn(|| {
            receiver.lock().unwrap().iter().for_each(|bytes| (&stream).write_all(&bytes).unwrap())
        });
        let request_sender = sender.clone();
        scope.spawn(move || {
            for index in 0..count {
                thread::sleep(get_send_time(index).saturating_duration_since(Instant::now()));
                request_sender.send(encode_message(length, index)).unwrap();
            }
        });
        for _ in 0..2 * count {
            let id = read_integer(&stream).unwrap();
            match id.checked_sub(count) {
                None => sender.send(encode_message(CERTIFICATE_LENGTH, count + id)).unwrap(),
                Some(index) => {
                    latencies_ms.push(get_send_time(index).elapsed().as_secs_f64() * 1000.0)
                }
            }
        }
        drop(sender);
    });
    let latencies_ms = Quantiles::new(latencies_ms).unwrap();
    eprintln!("{count} requests of {length} bytes, {more_keys:?}: {latencies_ms:?}");
    latencies_ms
}

#[track_caller]
fn assert_within_a_fifth(actual: f64, expected: std::ops::RangeInclusive<f64>) {
    let (low, high) = expected.into_inner();
    assert!((0.8 * low..=1.2 * high).contains(&actual), "{actual} is far from {low} to {high}");
}

#[test]
#[ignore = "needs network namespaces"]
fn a_request_beyond_the_initial_window_takes_another_round_trip() {
    assert_within_a_fifth(measure_receipts_ms("", 13_500, 1).max, 508.0..=510.0);
    assert_within_a_fifth(measure_receipts_ms("", 15_000, 1).max, 759.0..=760.0);
}

/// The kernel's tuning of the receive window makes some runs several times slower than the median.
#[test]
#[ignore = "needs network namespaces"]
fn batches_on_one_connection_wait_for_slow_start() {
    let runs = [(); 9].map(|()| measure_receipts_ms("", 122_810 - CERTIFICATE_LENGTH, 60));
    let find_median = |values: [f64; 9]| Quantiles::new(values).unwrap().p50;
    assert_within_a_fifth(find_median(runs.map(|run| run.p50)), 1574.0..=2340.0);
    assert_within_a_fifth(find_median(runs.map(|run| run.p99)), 2342.0..=3218.0);
}

/// The two messages take 240 ms at this rate.
#[test]
#[ignore = "needs network namespaces"]
fn a_processors_uplink_limits_the_rate() {
    let keys = "processors = [{ share = 1.0, uplink_mbit_s = 0.4 }]";
    assert_within_a_fifth(measure_receipts_ms(keys, 7000, 1).max, 740.0..=740.0);
}

#[test]
#[ignore = "needs network namespaces"]
fn a_lost_packet_is_retransmitted() {
    let get_max_ms = |keys| measure_receipts_ms(keys, 8, 4).max;
    assert!((0..10).any(|_| get_max_ms("bank_loss_percent = 15") > get_max_ms("") + 200.0));
}
