//! Downloads over simulated links.

use std::collections::VecDeque;

use zkpot_ledger::Digest;

use super::*;

const STEP: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
struct Peer {
    /// The hash of each block in its manifest, or `None` for wire version 5. Only 0 is correct.
    hash_byte: Option<u8>,
    /// The time that its own link takes for a chunk.
    chunk_ms: u64,
    /// Whether a slow reply is visible while it arrives.
    is_visible: bool,
}

fn create_old_peer(chunk_ms: u64, is_visible: bool) -> Peer {
    Peer { hash_byte: None, chunk_ms, is_visible }
}

/// Returns the seconds and the requested chunks of a download of `chunk_count` chunks, the last of which is
/// short. The `peers` offer it in order, and share a link on which a chunk takes `shared_chunk_ms`.
fn simulate_download(peers: &[Peer], chunk_count: usize, shared_chunk_ms: u64) -> (f64, f64) {
    let length = chunk_count * CHUNK_LENGTH - 1;
    let (mut now, mut download) =
        (Duration::ZERO, Download::new(PublicKey([255; 32]), Duration::ZERO));
    // Each reply's indexes, length and remaining length.
    let mut queues = vec![VecDeque::<(Vec<u32>, usize, f64)>::new(); peers.len()];
    let mut requested_length: usize = 0;
    loop {
        let is_receiving = |key: &PublicKey| {
            peers[usize::from(key.0[0])].is_visible && !queues[usize::from(key.0[0])].is_empty()
        };
        for request in download.poll_requests(now, Duration::ZERO, is_receiving) {
            let (key, indexes, part_length) = match request {
                Request::Blocks(key, _, indexes) => (key, indexes, BlockManifest::BLOCK_LENGTH),
                Request::Chunk(key, index) => (key, vec![index], CHUNK_LENGTH),
                Request::Query => {
                    for (index, peer) in peers.iter().enumerate() {
                        let block_count = length.div_ceil(BlockManifest::BLOCK_LENGTH);
                        let create_manifest = |byte| BlockManifest {
                            encoding: FileEncoding::Original,
                            block_hashes: vec![Digest([byte; 32]); block_count],
                        };
                        download.add_offer(
                            PublicKey([index as u8; 32]),
                            peer.hash_byte.map(create_manifest),
                            now,
                        );
                    }
                    continue;
                }
            };
            let get_length =
                |index: &u32| length.saturating_sub(*index as usize * part_length).min(part_length);
            let reply_length = indexes.iter().map(get_length).sum();
            requested_length += reply_length;
            queues[usize::from(key.0[0])].push_back((indexes, reply_length, reply_length as f64));
        }
        now += STEP;
        assert!(now < Duration::from_hours(10), "the download has not ended");
        let sender_count = queues.iter().filter(|queue| !queue.is_empty()).count() as u64;
        for (index, queue) in queues.iter_mut().enumerate() {
            let chunk_ms = peers[index].chunk_ms.max(shared_chunk_ms * sender_count);
            let mut budget = CHUNK_LENGTH as f64 * STEP.as_millis() as f64 / chunk_ms as f64;
            while let Some((indexes, reply_length, _)) = queue.pop_front_if(|(.., remaining)| {
                (*remaining, budget) = (*remaining - budget, (budget - *remaining).max(0.0));
                // A rounding error must not cost a step.
                *remaining < 0.001
            }) {
                let key = PublicKey([index as u8; 32]);
                let Some(copy) = download.find_copy(&key) else { continue };
                copy.handle_parts(key, &indexes, reply_length, now);
                if copy.is_complete() && peers[index].hash_byte.is_none_or(|byte| byte == 0) {
                    return (now.as_secs_f64(), requested_length as f64 / CHUNK_LENGTH as f64);
                } else if copy.is_complete() {
                    download.discard_copy(&key);
                }
            }
        }
    }
}

#[test]
fn peers_with_false_manifests_or_without_replies_delay_a_download_by_under_a_second() {
    let correct = Peer { hash_byte: Some(0), chunk_ms: 20, is_visible: true };
    let (expected, _) = simulate_download(&[correct], 100, 0);
    for chunk_ms in [20, 2_000, 1_000_000] {
        for hash_bytes in [[0; 10], [1; 10], std::array::from_fn(|index| index as u8 + 1)] {
            let faulty = hash_bytes.map(|byte| Peer { hash_byte: Some(byte), chunk_ms, ..correct });
            let (seconds, _) = simulate_download(&[&faulty[..], &[correct]].concat(), 100, 0);
            assert!(seconds <= expected + 1.0, "{seconds} s for {chunk_ms} ms and {hash_bytes:?}");
        }
    }
}

#[test]
fn a_shared_link_of_300_kbit_s_or_more_takes_at_most_twice_its_time() {
    for chunk_ms in [800, 3_400, 8_000, 28_000] {
        for peer_count in [3, 30] {
            let peers =
                vec![Peer { hash_byte: Some(0), chunk_ms: 1, is_visible: true }; peer_count];
            let ratio = simulate_download(&peers, 7, chunk_ms).0 * 1e3 / (7 * chunk_ms) as f64;
            assert!(ratio <= 2.0, "{ratio} for {peer_count} peers and {chunk_ms} ms");
        }
    }
}

#[test]
fn ten_silent_or_trickling_old_peers_each_delay_a_download_by_seconds() {
    for chunk_ms in [2_000, 4_900, 60_000, 1_000_000] {
        let peers = [vec![create_old_peer(chunk_ms, false); 10], vec![create_old_peer(20, false)]];
        let (seconds, _) = simulate_download(&peers.concat(), 100, 0);
        assert!(seconds <= 60.0, "{seconds} s for {chunk_ms} ms");
    }
}

#[test]
fn old_peers_that_imitate_a_slow_link_each_delay_a_download_by_20_s_and_the_first_by_5_s() {
    for chunk_ms in [6_000, 60_000, 1_000_000] {
        for (peer_count, max_seconds) in [(1, 8.0), (10, 188.0)] {
            let peers = [
                vec![create_old_peer(chunk_ms, true); peer_count],
                vec![create_old_peer(20, false)],
            ];
            let (seconds, _) = simulate_download(&peers.concat(), 100, 0);
            assert!(seconds < max_seconds, "{seconds} s for {peer_count} peers, {chunk_ms} ms");
        }
    }
}

#[test]
fn an_old_peer_that_is_paused_within_a_chunk_postpones_no_trial() {
    let mut peers = vec![create_old_peer(1_000_000, false); 11];
    (peers[0].is_visible, peers[10].chunk_ms) = (true, 20);
    let (seconds, _) = simulate_download(&peers, 100, 0);
    assert!(seconds <= 60.0, "{seconds} s");
}

#[test]
fn trials_at_most_double_the_time_of_a_download_over_a_shared_link() {
    let cases = [(3, 7), (6, 7), (30, 7), (30, 100)].into_iter();
    let cases = cases.flat_map(|case| [800, 2_000, 3_400, 4_900].map(|chunk_ms| (case, chunk_ms)));
    for ((peer_count, chunk_count), chunk_ms) in cases.chain([((30, 7), 8_000)]) {
        let peers = vec![create_old_peer(1, true); peer_count];
        let (seconds, _) = simulate_download(&peers, chunk_count, chunk_ms);
        let ratio = seconds * 1e3 / (chunk_count as u64 * chunk_ms) as f64;
        assert!(
            ratio <= 2.0,
            "{ratio} for {peer_count} peers, {chunk_count} chunks and {chunk_ms} ms"
        );
    }
}

/// Until a chunk has arrived, a slow link looks like ten trickling peers, whose delay must be bounded.
#[test]
fn trials_cost_one_chunk_for_each_old_peer_over_a_shared_link_of_any_rate() {
    for (peer_count, chunk_count) in [(3, 7), (6, 7), (30, 7), (30, 100)] {
        for chunk_ms in [8_000, 15_000, 30_000, 120_000] {
            let peers = vec![create_old_peer(1, true); peer_count];
            let count = simulate_download(&peers, chunk_count, chunk_ms).0 * 1e3 / chunk_ms as f64;
            assert!(
                count <= (chunk_count + peer_count) as f64,
                "{count} for {peer_count} peers, {chunk_count} chunks and {chunk_ms} ms"
            );
        }
    }
}

/// A known issue: each old peer's trial costs a chunk, which is much of a small benchmark.
#[test]
#[should_panic(expected = "the download takes over twice the link's time")]
fn a_small_download_from_old_peers_takes_at_most_twice_the_time_of_a_link_of_300_kbit_s() {
    let (chunk_count, chunk_ms) = (7, 28_000);
    let (seconds, _) = simulate_download(&[create_old_peer(1, true); 30], chunk_count, chunk_ms);
    let ratio = seconds * 1e3 / (chunk_count as u64 * chunk_ms) as f64;
    assert!(ratio <= 2.0, "the download takes over twice the link's time: {ratio}");
}

#[test]
fn equally_slow_old_peers_send_at_most_three_copies() {
    for chunk_ms in [20, 500, 6_000, 30_000] {
        let (seconds, count) = simulate_download(&[create_old_peer(chunk_ms, false); 30], 100, 0);
        assert_eq!(seconds as u64, chunk_ms / 10, "{seconds} s for {chunk_ms} ms");
        assert!(count <= 300.0, "{count} for {chunk_ms} ms");
    }
}

#[test]
fn a_peer_whose_compressed_copy_was_wrong_must_then_offer_the_original() {
    let (peer, now) = (PublicKey([1; 32]), Duration::ZERO);
    let mut download = Download::new(PublicKey([0; 32]), now);
    let is_offer_used = |download: &mut Download, encoding| {
        download.poll_requests(download.query_time, now, |_| false);
        let block_hashes = vec![zkpot_ledger::Digest([0; 32])];
        download.add_offer(peer, Some(BlockManifest { encoding, block_hashes }), now);
        download.has_source()
    };
    assert!(!is_offer_used(&mut download, FileEncoding::Compressed));
    download.accept_compression();
    assert!(is_offer_used(&mut download, FileEncoding::Compressed));
    download.refute_copy(&peer);
    assert!(!is_offer_used(&mut download, FileEncoding::Compressed));
    assert!(is_offer_used(&mut download, FileEncoding::Original));
}
