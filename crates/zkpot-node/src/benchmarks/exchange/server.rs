//! Serves stored benchmarks to peers.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use sha2::{Digest as _, Sha256};
use tokio::sync::{Mutex, OwnedSemaphorePermit};
use tokio::time::Instant;
use zkpot_consensus::TokenBucket;
use zkpot_ledger::{BenchmarkDigest, Digest, PublicKey};
use zkpot_transport::{BenchmarkMessage, BlockManifest, FileEncoding, PeerMessage, Transport};

use super::CHUNK_LENGTH;
use crate::benchmarks::BenchmarkStore;

/// So many peers fill a link of 1 Gbit/s at a round trip of 250 ms, even if a third of them is faulty.
const INITIAL_PEER_COUNT: u32 = 8;
/// A peer repeats its request within this time, so the link should get that much work at once.
const MIN_ADMISSION_BURST: Duration = Duration::from_secs(5);

/// The state of one benchmark's manifests.
#[derive(Default)]
struct ManifestSlot {
    /// The benchmark, and the store's write count before its manifests were computed.
    subject: Option<(BenchmarkDigest, u64)>,
    manifests: BTreeMap<FileEncoding, BlockManifest>,
    admission: PeerAdmission,
}

/// Admits peers to a file at the rate at which the uplink can send whole copies. The first ones then finish
/// early, and serve the others. If all shared one link, they would all finish last.
#[derive(Default)]
struct PeerAdmission {
    admitted_peers: BTreeSet<PublicKey>,
    bucket: TokenBucket,
}

impl PeerAdmission {
    /// Each peer is charged once, so f faulty ones delay the others by at most f times `copy_duration`.
    fn admit_peer(&mut self, peer: PublicKey, copy_duration: Duration, now: Duration) -> bool {
        let capacity = MIN_ADMISSION_BURST.max(INITIAL_PEER_COUNT * copy_duration);
        self.admitted_peers.contains(&peer)
            || self.bucket.try_charge(copy_duration, capacity, now)
                && self.admitted_peers.insert(peer)
    }
}

/// A manifest takes a pass over its file. Each scheduled benchmark has a slot of its own, so that requests
/// for past ones, which share one slot, delay no round.
pub(super) struct ManifestServer {
    scheduled_slots: BTreeMap<BenchmarkDigest, Arc<Mutex<ManifestSlot>>>,
    shared_slot: Arc<Mutex<ManifestSlot>>,
    /// The time in which the uplink sends one block.
    block_duration: Duration,
    start_time: Instant,
}

impl ManifestServer {
    pub fn new(uplink_mbit_s: NonZeroU32) -> Self {
        let block_duration =
            Duration::from_micros(8 * BlockManifest::BLOCK_LENGTH as u64) / uplink_mbit_s.get();
        let (scheduled_slots, shared_slot) = Default::default();
        Self { scheduled_slots, shared_slot, block_duration, start_time: Instant::now() }
    }

    /// Sends a manifest of `digest` to `peer`, if the file is stored and the peer is admitted. Until
    /// then it holds `permit`.
    pub fn start_reply(
        &mut self,
        (peer, digest, permit): (PublicKey, BenchmarkDigest, OwnedSemaphorePermit),
        accepted_encoding: FileEncoding,
        store: Arc<BenchmarkStore>,
        transport: Transport,
    ) {
        let inventory = store.inventory.borrow();
        self.scheduled_slots.retain(|digest, _| inventory.scheduled.contains_key(digest));
        let is_scheduled = inventory.scheduled.contains_key(&digest);
        let slot = Arc::clone(match is_scheduled {
            true => self.scheduled_slots.entry(digest).or_default(),
            false => &self.shared_slot,
        });
        // A repair may have replaced the file.
        let subject = Some((digest, inventory.write_count));
        drop(inventory);
        let Self { block_duration, start_time, .. } = *self;
        tokio::spawn(async move {
            let _permit = permit;
            let Some(encoding) = select_encoding(&store, digest, accepted_encoding).await else {
                return;
            };
            let slot = &mut *slot.lock().await;
            if std::mem::replace(&mut slot.subject, subject) != subject {
                slot.manifests.clear();
            }
            let manifest = match slot.manifests.entry(encoding) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let hash_file = move |store: &BenchmarkStore| {
                        read_file(store, digest, encoding, compute_block_hashes)
                    };
                    let Some(block_hashes) = store.run_blocking(hash_file).await else { return };
                    entry.insert(BlockManifest { encoding, block_hashes })
                }
            };
            let copy_duration = block_duration * manifest.block_hashes.len() as u32;
            if !is_scheduled || slot.admission.admit_peer(peer, copy_duration, start_time.elapsed())
            {
                let message = BenchmarkMessage::Manifest(digest, manifest.clone());
                transport.send_message(&[peer], &PeerMessage::Benchmark(message));
            }
        });
    }
}

/// Returns `None` if the file is not stored. Otherwise one that was stored just before the computation of its
/// manifest would be offered uncompressed.
async fn select_encoding(
    store: &Arc<BenchmarkStore>,
    digest: BenchmarkDigest,
    accepted_encoding: FileEncoding,
) -> Option<FileEncoding> {
    store.run_blocking(move |store| store.contains_benchmark(digest)).await.then_some(())?;
    let is_compressed = accepted_encoding == FileEncoding::Compressed
        && store.wait_for_compressed_file(digest).await.is_some();
    Some(if is_compressed { accepted_encoding } else { FileEncoding::Original })
}

/// Returns the reply to a request for a chunk of a benchmark or a feature schema. It blocks.
pub(super) fn read_chunk(
    store: &BenchmarkStore,
    digest: BenchmarkDigest,
    index: u32,
) -> Option<BenchmarkMessage> {
    if digest == super::PUBLIC_LIST_DIGEST {
        let bytes = store.list_public().ok()?.into_iter().flat_map(|digest| digest.0);
        return Some(BenchmarkMessage::Chunk(digest, index, bytes.take(CHUNK_LENGTH).collect()));
    }
    let find_schema_chunk = || Some(store.find_schema_benchmark(Digest(digest.0))?.0.into());
    let chunk = read_file(store, digest, FileEncoding::Original, |file| {
        read_part(file, index, CHUNK_LENGTH)
    })
    .or_else(find_schema_chunk)?;
    Some(BenchmarkMessage::Chunk(digest, index, chunk.into()))
}

/// Returns the reply to a request for blocks. It blocks.
pub(super) fn read_blocks(
    store: &BenchmarkStore,
    digest: BenchmarkDigest,
    encoding: FileEncoding,
    indexes: Vec<u32>,
) -> Option<BenchmarkMessage> {
    let read_all = |file: &File| {
        let read_block = |index| Ok((index, read_part(file, index, BlockManifest::BLOCK_LENGTH)?));
        indexes.into_iter().map(read_block).collect()
    };
    Some(BenchmarkMessage::Blocks(digest, read_file(store, digest, encoding, read_all)?))
}

pub(super) fn compute_block_hash(block: &[u8]) -> Digest {
    Digest(Sha256::digest(block).into())
}

fn read_file<T>(
    store: &BenchmarkStore,
    digest: BenchmarkDigest,
    encoding: FileEncoding,
    read: impl FnOnce(&File) -> io::Result<T>,
) -> Option<T> {
    let file = match encoding {
        FileEncoding::Original => File::open(store.find_path(digest)?),
        FileEncoding::Compressed => File::open(&store.find_compressed_file(digest)?.path),
    };
    let result = file.and_then(|file| read(&file));
    result.inspect_err(|error| tracing::error!(%digest, %error, "cannot read a benchmark")).ok()
}

fn compute_block_hashes(file: &File) -> io::Result<Vec<Digest>> {
    let block_count = file.metadata()?.len().div_ceil(BlockManifest::BLOCK_LENGTH as u64);
    let hash_block = |index| {
        Ok(compute_block_hash(&read_part(file, index as u32, BlockManifest::BLOCK_LENGTH)?))
    };
    (0..block_count).map(hash_block).collect()
}

/// Returns the part with `index` of those of `length` bytes. After the end of `file` it is empty.
fn read_part(mut file: &File, index: u32, length: usize) -> io::Result<Vec<u8>> {
    file.seek(SeekFrom::Start(file.metadata()?.len().min(u64::from(index) * length as u64)))?;
    let mut part = Vec::with_capacity(length);
    file.take(length as u64).read_to_end(&mut part)?;
    Ok(part)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::intake::clock::Clock;
    use crate::intake::inbox::Inbox;

    #[tokio::test]
    async fn selects_no_encoding_before_the_file_is_stored() {
        let (directory, digest) = (tempfile::tempdir().unwrap(), BenchmarkDigest([1; 32]));
        let (inbox, _envelopes) = Inbox::new(Clock::new(Arc::new(crate::SystemClock)));
        let store = BenchmarkStore::open(directory.path().into(), inbox, &Default::default());
        let store = Arc::new(store.unwrap());
        assert_eq!(select_encoding(&store, digest, FileEncoding::Compressed).await, None);
        // A benchmark that is not scheduled has no compressed file.
        std::fs::write(store.get_path(digest), []).unwrap();
        let encoding = select_encoding(&store, digest, FileEncoding::Compressed).await;
        assert_eq!(encoding, Some(FileEncoding::Original));
    }

    #[test]
    fn admits_peers_at_the_rate_of_the_uplink_however_often_one_of_them_asks() {
        let mut admission = PeerAdmission::default();
        let mut count_admitted = |peers: &[u8], seconds| {
            let [copy_duration, now] = [4, seconds].map(Duration::from_secs);
            let is_admitted =
                |peer: &&u8| admission.admit_peer(PublicKey([**peer; 32]), copy_duration, now);
            peers.iter().filter(is_admitted).count()
        };
        assert_eq!(count_admitted(&[0; 100], 0), 100);
        let peers = Vec::from_iter(0..100);
        assert_eq!([0, 3, 4, 24].map(|seconds| count_admitted(&peers, seconds)), [8, 8, 9, 14]);
    }
}
