//! This validator's shards, one immutable file each.
//!
//! A file has the shard's pieces, the manifest, the manifest's length as a `u64`, and its hash.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use zkpot_archive::{Code, MAX_PIECE_LENGTH, Manifest, ShardId};
use zkpot_ledger::{Digest, Period};

use crate::StorageError;
use crate::metrics::Metrics;
use crate::storage::{DiskFile, ShardWriter, Store};

const TRAILER_LENGTH: u64 = (size_of::<u64>() + size_of::<Digest>()) as u64;

pub(super) struct ShardFiles {
    store: Arc<Store>,
    metrics: Arc<Metrics>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The hash in the trailer of each file that has been listed.
    manifest_hashes: BTreeMap<ShardId, Digest>,
    /// The files that are damaged, or not durable yet. Their intact pieces are still served.
    unreliable: BTreeSet<ShardId>,
}

/// An open shard file.
struct ShardFile {
    file: Arc<dyn DiskFile>,
    manifest_offset: u64,
    manifest_length: u64,
    manifest_hash: Digest,
}

impl ShardFiles {
    pub fn new(store: Arc<Store>, metrics: Arc<Metrics>) -> Self {
        Self { store, metrics, state: Mutex::default() }
    }

    /// Returns every shard that has a file. A directory that cannot be listed has none.
    pub fn list_all(&self) -> BTreeSet<ShardId> {
        let files = self.store.get_packs().list_files();
        let files = files.inspect_err(|error| tracing::error!(%error, "cannot list the shards"));
        files.into_iter().flatten().filter_map(|(period, name)| parse_name(period, &name)).collect()
    }

    /// Returns the durable shards without known damage, each with the hash of its manifest.
    pub fn list_intact(&self) -> Vec<(ShardId, Digest)> {
        let mut state = self.state.lock();
        let (shards, known) = (self.list_all(), std::mem::take(&mut state.manifest_hashes));
        for &id in shards.difference(&state.unreliable.clone()) {
            let hash = known.get(&id).copied().or_else(|| Some(self.open_file(id)?.manifest_hash));
            state.manifest_hashes.extend(hash.map(|hash| (id, hash)));
        }
        state.manifest_hashes.iter().map(|(id, hash)| (*id, *hash)).collect()
    }

    /// Returns unverified bytes of a shard.
    pub fn read_piece(&self, id: ShardId, offset: u64, length: usize) -> Option<Vec<u8>> {
        let file = self.store.get_packs().open_shard_file(id.period, &format_name(id)).ok()??;
        read_bytes(&*file, offset, Some(length).filter(|length| *length <= MAX_PIECE_LENGTH)?)
    }

    /// Returns the unverified encoding of the manifest.
    pub fn read_manifest_bytes(&self, id: ShardId) -> Option<Vec<u8>> {
        let ShardFile { file, manifest_offset, manifest_length, .. } = self.open_file(id)?;
        read_bytes(&*file, manifest_offset, manifest_length as usize)
    }

    /// Reads a whole file, and reports it if it is damaged. `pause_after` gets the length of each
    /// read, and returns `None` to interrupt.
    pub fn verify_shard(&self, id: ShardId, pause_after: impl Fn(u64) -> Option<()>) -> Option<()> {
        let manifest = self.open_file(id).and_then(|file| {
            Manifest::decode(&self.read_manifest_bytes(id)?, id.period, id.code, file.manifest_hash)
        });
        let mut is_intact = manifest.is_some();
        for (stripe, offset, length) in manifest.iter().flat_map(Manifest::iterate_stripes) {
            let piece = self.read_piece(id, offset, length);
            is_intact &= piece.is_some_and(|piece| stripe.is_piece(id.index, &piece));
            pause_after(length as u64)?;
        }
        if !is_intact {
            self.report_damage(id);
        }
        Some(())
    }

    /// Leaves the shard out of the inventories, so that it is written again.
    pub fn report_damage(&self, id: ShardId) {
        if self.list_all().contains(&id) && self.state.lock().unreliable.insert(id) {
            tracing::error!(period = id.period, file = format_name(id), "a shard is damaged");
            self.metrics.storage_read_errors.inc();
        }
    }

    /// Completes the file whose pieces `writer` has, replacing any earlier one.
    pub fn finish_file(
        &self,
        id: ShardId,
        mut writer: ShardWriter,
        manifest: &Manifest,
    ) -> Result<(), StorageError> {
        let (bytes, hash) = (borsh::to_vec(manifest)?, manifest.compute_hash());
        writer.append_bytes(&bytes)?;
        writer.append_bytes(&borsh::to_vec(&(bytes.len() as u64, hash))?)?;
        // The file's name is visible before it is durable.
        self.state.lock().unreliable.insert(id);
        writer.finish(&format_name(id))?;
        let mut state = self.state.lock();
        state.manifest_hashes.insert(id, hash);
        state.unreliable.remove(&id);
        Ok(())
    }

    pub fn remove_file(&self, id: ShardId) -> Result<(), StorageError> {
        self.store.get_packs().remove_file(id.period, &format_name(id))
    }

    fn open_file(&self, id: ShardId) -> Option<ShardFile> {
        let file = self.store.get_packs().open_shard_file(id.period, &format_name(id)).ok()??;
        let trailer_offset = file.get_length().ok()?.checked_sub(TRAILER_LENGTH)?;
        let trailer = read_bytes(&*file, trailer_offset, TRAILER_LENGTH as usize)?;
        let (manifest_length, manifest_hash) = borsh::from_slice(&trailer).ok()?;
        let manifest_offset = trailer_offset.checked_sub(manifest_length)?;
        Some(ShardFile { file, manifest_offset, manifest_length, manifest_hash })
    }
}

fn read_bytes(file: &dyn DiskFile, offset: u64, length: usize) -> Option<Vec<u8>> {
    let mut bytes = vec![0; length];
    file.read_at(offset, &mut bytes).ok().map(|()| bytes)
}

fn format_name(id: ShardId) -> String {
    format!("shard-{}-of-{}", id.index, id.code.get_shard_count())
}

fn parse_name(period: Period, name: &str) -> Option<ShardId> {
    let (index, shard_count) = name.strip_prefix("shard-")?.split_once("-of-")?;
    let (index, code) = (index.parse().ok()?, Code::new(shard_count.parse().ok()?)?);
    Some(ShardId { period, code, index }).filter(|_| usize::from(index) < code.get_shard_count())
}
