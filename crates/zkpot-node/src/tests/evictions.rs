//! A validator with more clients than file descriptors.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::time::Instant;

use zkpot_api::{SPARE_ALPN_ENTRY, STREAM_PROTOCOL};
use zkpot_ledger::Signer;

use super::cluster::TestCluster;
use super::connections::start_with_tls;
use super::{TIMEOUT, wait_until};
use crate::{ApiAccess, Environment, Node};

/// It leaves 96 descriptors for all connections in the foreground.
const DESCRIPTOR_LIMIT: usize = 256;

fn start_limited_validator(bank_count: usize) -> TestCluster {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.set_bank_count(bank_count);
    cluster.configs[0].api_threads = Some(NonZeroUsize::MIN);
    let environment =
        Environment { max_descriptor_count: DESCRIPTOR_LIMIT, ..cluster.prepare_start() };
    cluster.nodes[0] = Some(Node::start(&cluster.configs[0], environment).unwrap());
    cluster.start_nodes([0]);
    cluster
}

#[test]
fn a_bank_with_the_largest_key_gets_the_slot_of_an_idle_one() {
    let cluster = start_limited_validator(106);
    let mut banks = Vec::from_iter(0..106);
    banks.sort_by_key(|&bank| cluster.consortium.bank_keys[bank].get_public_key());
    let mut streams: Vec<_> = banks.iter().map(|&bank| cluster.connect_bank(bank)).collect();
    assert!(streams[105].is_ping_answered());
    assert!(cluster.get_metrics().get_eviction_counter("connections").get() >= 106 - 96);
}

#[test]
fn a_backlog_of_more_banks_than_descriptors_waits_in_the_listen_queue() {
    const BANK_COUNT: usize = 150;
    let cluster = start_limited_validator(BANK_COUNT);
    let senders = cluster.block_api_threads();
    let open_stream = |bank| cluster.open_frame_stream(Some(&cluster.consortium.bank_keys[bank]));
    let mut streams: Vec<_> = (0..BANK_COUNT).map(open_stream).collect();
    std::thread::scope(|scope| {
        for stream in &mut streams {
            // A thread that this machine starves can lose its slot, so its result is not checked.
            scope.spawn(|| stream.is_ping_answered());
        }
        drop(senders);
    });
    assert_eq!(cluster.get_metrics().refused_connections.get(), 0);
    assert!(cluster.get_metrics().get_eviction_counter("connections").get() > 0);
}

#[test]
fn a_flood_of_silent_connections_does_not_postpone_a_spare() {
    let cluster = start_with_tls();
    let evictions = cluster.get_metrics().get_eviction_counter("background_connections");
    let mut sockets = VecDeque::new();
    let mut continue_flood = || {
        sockets.extend((0..32).map(|_| cluster.send_raw(&[])));
        sockets.drain(..sockets.len().saturating_sub(2_000));
    };
    wait_until(|| {
        continue_flood();
        evictions.get() > 512
    });
    let (key, start_time) = (&cluster.consortium.bank_keys[1], Instant::now());
    let protocols = vec![STREAM_PROTOCOL.to_vec(), SPARE_ALPN_ENTRY.to_vec()];
    // The flood shares the address of the spare, so it can evict one attempt.
    while start_time.elapsed() < TIMEOUT / 2 {
        let mut spare = cluster.open_stream_with_alpn(0, Some(key), protocols.clone());
        let is_open = std::thread::scope(|scope| {
            let handshake = scope.spawn(move || spare.write_all(&[0]).is_ok());
            wait_until(|| {
                continue_flood();
                handshake.is_finished()
            });
            handshake.join().unwrap()
        });
        if is_open {
            return;
        }
    }
    panic!("no spare has completed its handshake");
}

#[cfg(target_os = "linux")]
#[test]
fn the_listen_queues_hold_several_times_the_kernels_limit_and_no_other_process_shares_them() {
    use crate::http::ApiListener;

    let clock = crate::intake::clock::Clock::new(std::sync::Arc::new(crate::SystemClock));
    let port = zkpot_devnet::PortLease::acquire_any().unwrap();
    let address = ([127, 0, 0, 1], port.get_port()).into();
    let api_listener = ApiListener::bind(address, clock.clone()).unwrap();
    let error = ApiListener::bind(address, clock).err().unwrap();
    assert_eq!(error.kind(), std::io::ErrorKind::AddrInUse);
    // This has the effect of a `net.core.somaxconn` of 30.
    for listener in api_listener.socket_table.get_listeners() {
        socket2::SockRef::from(listener).listen(30).unwrap();
    }
    let connect = |_| std::net::TcpStream::connect_timeout(&address, TIMEOUT / 10).unwrap();
    let _streams: Vec<_> = (0..3 * 30).map(connect).collect();
}
