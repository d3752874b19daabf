//! This validator's shards, one immutable file each.
//!
//! A file has the shard's pieces, the manifest, the manifest's length as a `u64`, and its hash.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use zkpot_archive::{Code, MAX_PIECE_LENGTH, Manifest, ShardId, Stripe};
use zkpot_ledger::{Digest, Period};
use zkpot_storage::{DiskFile, ShardWriter, Store};

use crate::StorageError;
use crate::metrics::Metrics;

const TRAILER_LENGTH: u64 = (size_of::<u64>() + size_of::<Digest>()) as u64;
const CACHED_MANIFEST_COUNT: usize = 4;

pub(super) struct ShardFiles {
    store: Arc<Store>,
    metrics: Arc<Metrics>,
    state: Mutex<State>,
    /// The manifests of the last pieces that peers have asked for, by hash.
    manifests: Mutex<VecDeque<(Digest, Arc<Manifest>)>>,
    damage_count: AtomicU64,
}

#[derive(Default)]
struct State {
    /// The hash in the trailer of each file that has been listed.
    manifest_hashes: BTreeMap<ShardId, Digest>,
    /// The files that are damaged, or not durable yet. Their intact pieces are still served.
    unreliable: BTreeSet<ShardId>,
}

/// Why a shard cannot be read.
pub(super) enum ReadError {
    /// The file is missing or damaged, or lacks the requested bytes.
    Invalid,
    /// The file may be intact.
    Transient,
}

type ReadResult<T> = Result<T, ReadError>;

impl<E: Into<StorageError>> From<E> for ReadError {
    fn from(error: E) -> Self {
        if error.into().is_transient() { Self::Transient } else { Self::Invalid }
    }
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
        let (state, manifests, damage_count) = Default::default();
        Self { store, metrics, state, manifests, damage_count }
    }

    /// Returns how often a shard has been found damaged.
    pub fn get_damage_count(&self) -> u64 {
        self.damage_count.load(Ordering::SeqCst)
    }

    /// Returns every shard that has a file. A directory that cannot be listed has none, and only a
    /// transient failure is an error.
    pub fn list_all(&self) -> Result<BTreeSet<ShardId>, StorageError> {
        let files = match self.store.get_packs().list_files() {
            Err(error) if error.is_transient() => return Err(error),
            result => result.inspect_err(|error| tracing::error!(%error, "cannot list the shards")),
        };
        let files = files.into_iter().flatten();
        Ok(files.filter_map(|(period, name)| parse_name(period, &name)).collect())
    }

    /// Returns the durable shards without known damage, each with the hash of its manifest.
    pub fn list_intact(&self) -> Vec<(ShardId, Digest)> {
        let mut state = self.state.lock();
        let known = std::mem::take(&mut state.manifest_hashes);
        // A transient failure says nothing about the files of the last listing.
        let shards = self.list_all().unwrap_or_else(|_| known.keys().copied().collect());
        for &id in shards.difference(&state.unreliable.clone()) {
            let hash =
                known.get(&id).copied().or_else(|| Some(self.open_file(id).ok()?.manifest_hash));
            state.manifest_hashes.extend(hash.map(|hash| (id, hash)));
        }
        state.manifest_hashes.iter().map(|(id, hash)| (*id, *hash)).collect()
    }

    /// Returns unverified bytes of a shard.
    pub fn read_piece(&self, id: ShardId, offset: u64, length: usize) -> ReadResult<Vec<u8>> {
        if length > MAX_PIECE_LENGTH {
            return Err(ReadError::Invalid);
        }
        read_bytes(&*self.open_disk_file(id)?, offset, length)
    }

    /// Like [`Self::read_piece`], but it reports a piece that contradicts the file's manifest.
    pub fn read_checked_piece(&self, id: ShardId, offset: u64, length: usize) -> Option<Vec<u8>> {
        let file = self.open_file(id).ok();
        let Some((manifest, file)) =
            file.and_then(|file| Some((self.load_manifest(id, &file)?, file)))
        else {
            return self.read_piece(id, offset, length).ok();
        };
        let (stripe, ..) =
            manifest.iterate_stripes().find(|entry| (entry.1, entry.2) == (offset, length))?;
        self.check_result(id, file.read_valid_piece(id, (stripe, offset, length)))
    }

    /// Returns the unverified encoding of the manifest.
    pub fn read_manifest_bytes(&self, id: ShardId) -> Option<Vec<u8>> {
        self.open_file(id).and_then(|file| file.read_manifest_bytes()).ok()
    }

    /// Reads a whole file. Returns its manifest if it is intact, and reports it if it is damaged.
    /// `pause_after` gets the length of each read, and returns `None` to interrupt.
    pub fn verify_shard(
        &self,
        id: ShardId,
        pause_after: impl Fn(u64) -> Option<()>,
    ) -> Option<Manifest> {
        let file = self.check_result(id, self.open_file(id))?;
        let manifest = self.check_result(id, file.read_manifest(id))?;
        for entry @ (.., length) in manifest.iterate_stripes() {
            // Each piece opens the file again, so that a deletion is noticed.
            let piece = self.open_file(id).and_then(|file| file.read_valid_piece(id, entry));
            self.check_result(id, piece)?;
            pause_after(length as u64)?;
        }
        Some(manifest)
    }

    /// Reports the shard unless `result` is a value or a transient failure.
    fn check_result<T>(&self, id: ShardId, result: ReadResult<T>) -> Option<T> {
        if matches!(result, Err(ReadError::Invalid)) {
            self.report_damage(id);
        }
        result.ok()
    }

    /// Leaves the shard out of the inventories, so that it is written again.
    pub fn report_damage(&self, id: ShardId) {
        let has_file = self.list_all().is_ok_and(|shards| shards.contains(&id));
        if has_file && self.state.lock().unreliable.insert(id) {
            tracing::error!(period = id.period, file = format_name(id), "a shard is damaged");
            self.metrics.storage_read_errors.inc();
            self.damage_count.fetch_add(1, Ordering::SeqCst);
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
        let result = self.store.get_packs().remove_file(id.period, &format_name(id));
        self.state.lock().manifest_hashes.remove(&id);
        result
    }

    /// Returns the manifest of `file`, or reports it.
    fn load_manifest(&self, id: ShardId, file: &ShardFile) -> Option<Arc<Manifest>> {
        let mut manifests = self.manifests.lock();
        if let Some((_, cached)) = manifests.iter().find(|(hash, _)| *hash == file.manifest_hash) {
            return Some(Arc::clone(cached));
        }
        let manifest = Arc::new(self.check_result(id, file.read_manifest(id))?);
        manifests.push_front((file.manifest_hash, Arc::clone(&manifest)));
        manifests.truncate(CACHED_MANIFEST_COUNT);
        Some(manifest)
    }

    fn open_disk_file(&self, id: ShardId) -> ReadResult<Arc<dyn DiskFile>> {
        let file = self.store.get_packs().open_shard_file(id.period, &format_name(id))?;
        file.ok_or(ReadError::Invalid)
    }

    fn open_file(&self, id: ShardId) -> ReadResult<ShardFile> {
        let file = self.open_disk_file(id)?;
        let subtract = |offset: u64, length| offset.checked_sub(length).ok_or(ReadError::Invalid);
        let trailer_offset = subtract(file.get_length()?, TRAILER_LENGTH)?;
        let trailer = read_bytes(&*file, trailer_offset, TRAILER_LENGTH as usize)?;
        let (manifest_length, manifest_hash) = borsh::from_slice(&trailer)?;
        let manifest_offset = subtract(trailer_offset, manifest_length)?;
        Ok(ShardFile { file, manifest_offset, manifest_length, manifest_hash })
    }
}

impl ShardFile {
    fn read_manifest_bytes(&self) -> ReadResult<Vec<u8>> {
        read_bytes(&*self.file, self.manifest_offset, self.manifest_length as usize)
    }

    fn read_manifest(&self, id: ShardId) -> ReadResult<Manifest> {
        Manifest::decode(&self.read_manifest_bytes()?, id.period, id.code, self.manifest_hash)
            .ok_or(ReadError::Invalid)
    }

    fn read_valid_piece(
        &self,
        id: ShardId,
        (stripe, offset, length): (&Stripe, u64, usize),
    ) -> ReadResult<Vec<u8>> {
        let piece = read_bytes(&*self.file, offset, length)?;
        stripe.is_piece(id.index, &piece).then_some(piece).ok_or(ReadError::Invalid)
    }
}

fn read_bytes(file: &dyn DiskFile, offset: u64, length: usize) -> ReadResult<Vec<u8>> {
    let mut bytes = vec![0; length];
    file.read_at(offset, &mut bytes)?;
    Ok(bytes)
}

fn format_name(id: ShardId) -> String {
    format!("shard-{}-of-{}", id.index, id.code.get_shard_count())
}

fn parse_name(period: Period, name: &str) -> Option<ShardId> {
    let (index, shard_count) = name.strip_prefix("shard-")?.split_once("-of-")?;
    let (index, code) = (index.parse().ok()?, Code::new(shard_count.parse().ok()?)?);
    Some(ShardId { period, code, index }).filter(|_| usize::from(index) < code.get_shard_count())
}
