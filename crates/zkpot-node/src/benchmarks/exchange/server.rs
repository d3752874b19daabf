//! Serves stored benchmarks to peers.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::sync::Arc;

use sha2::{Digest as _, Sha256};
use tokio::sync::{Mutex, OwnedSemaphorePermit};
use zkpot_ledger::{BenchmarkDigest, Digest, PublicKey};
use zkpot_transport::{BenchmarkMessage, BlockManifest, PeerMessage, Transport};

use super::CHUNK_LENGTH;
use crate::benchmarks::BenchmarkStore;

/// The last manifest that was computed under this lock, with the store's write count before that.
type ManifestSlot = Arc<Mutex<Option<(BenchmarkDigest, u64, BlockManifest)>>>;

/// A manifest takes a pass over its file. Each scheduled benchmark has a slot of its own, so that requests
/// for past ones, which share one slot, delay no round.
#[derive(Default)]
pub(super) struct ManifestServer {
    scheduled_slots: BTreeMap<BenchmarkDigest, ManifestSlot>,
    shared_slot: ManifestSlot,
}

impl ManifestServer {
    /// Sends the manifest of `digest` to `peer`, if the file is stored. Until then it holds `permit`.
    pub fn start_reply(
        &mut self,
        (peer, digest, permit): (PublicKey, BenchmarkDigest, OwnedSemaphorePermit),
        store: Arc<BenchmarkStore>,
        transport: Transport,
    ) {
        let inventory = store.inventory.borrow();
        self.scheduled_slots.retain(|digest, _| inventory.scheduled.contains_key(digest));
        let slot = Arc::clone(match inventory.scheduled.contains_key(&digest) {
            true => self.scheduled_slots.entry(digest).or_default(),
            false => &self.shared_slot,
        });
        // A repair may have replaced the file.
        let write_count = inventory.write_count;
        drop(inventory);
        tokio::spawn(async move {
            let (_permit, mut slot) = (permit, slot.lock().await);
            if slot
                .as_ref()
                .is_none_or(|(other, count, _)| (*other, *count) != (digest, write_count))
            {
                let compute =
                    move |store: &BenchmarkStore| read_file(store, digest, compute_manifest);
                let Some(manifest) = store.run_blocking(compute).await else { return };
                *slot = Some((digest, write_count, manifest));
            }
            if let Some((.., manifest)) = &*slot {
                let message = BenchmarkMessage::Manifest(digest, manifest.clone());
                transport.send_message(&[peer], &PeerMessage::Benchmark(message));
            }
        });
    }
}

/// Returns the reply to a request for a chunk of a benchmark or a feature schema. It blocks.
pub(super) fn read_chunk(
    store: &BenchmarkStore,
    digest: BenchmarkDigest,
    index: u32,
) -> Option<BenchmarkMessage> {
    let find_schema_chunk = || Some(store.find_schema_benchmark(Digest(digest.0))?.0.into());
    let chunk = read_file(store, digest, |file| read_part(file, index, CHUNK_LENGTH))
        .or_else(find_schema_chunk)?;
    Some(BenchmarkMessage::Chunk(digest, index, chunk.into()))
}

/// Returns the reply to a request for blocks. It blocks.
pub(super) fn read_blocks(
    store: &BenchmarkStore,
    digest: BenchmarkDigest,
    indexes: Vec<u32>,
) -> Option<BenchmarkMessage> {
    let read_all = |file: &File| {
        let read_block = |index| Ok((index, read_part(file, index, BlockManifest::BLOCK_LENGTH)?));
        indexes.into_iter().map(read_block).collect()
    };
    Some(BenchmarkMessage::Blocks(digest, read_file(store, digest, read_all)?))
}

pub(super) fn compute_block_hash(block: &[u8]) -> Digest {
    Digest(Sha256::digest(block).into())
}

fn read_file<T>(
    store: &BenchmarkStore,
    digest: BenchmarkDigest,
    read: impl FnOnce(&File) -> io::Result<T>,
) -> Option<T> {
    let result = File::open(store.find_path(digest)?).and_then(|file| read(&file));
    result.inspect_err(|error| tracing::error!(%digest, %error, "cannot read a benchmark")).ok()
}

fn compute_manifest(file: &File) -> io::Result<BlockManifest> {
    let block_count = file.metadata()?.len().div_ceil(BlockManifest::BLOCK_LENGTH as u64);
    let hash_block = |index| {
        Ok(compute_block_hash(&read_part(file, index as u32, BlockManifest::BLOCK_LENGTH)?))
    };
    Ok(BlockManifest { block_hashes: (0..block_count).map(hash_block).collect::<io::Result<_>>()? })
}

/// Returns the part with `index` of those of `length` bytes. After the end of `file` it is empty.
fn read_part(mut file: &File, index: u32, length: usize) -> io::Result<Vec<u8>> {
    file.seek(SeekFrom::Start(file.metadata()?.len().min(u64::from(index) * length as u64)))?;
    let mut part = Vec::with_capacity(length);
    file.take(length as u64).read_to_end(&mut part)?;
    Ok(part)
}
