//! Files in memory that fail, tear and lose writes as a real disk may.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::StoreFiles;
use crate::disk::DiskFile;
use crate::frame_tag::FrameKey;
use crate::packs::DiskDirectory;

/// The error number of a failed read or write.
pub const EIO: i32 = 5;
/// The error number of a full disk.
pub const ENOSPC: i32 = 28;

/// The file index of the log.
pub const LOG: usize = 0;
/// The file index of the watermark.
pub const WATERMARK: usize = 1;
/// The file index of the index database.
pub const INDEX: usize = 2;

/// The content of one file.
#[derive(Clone, Debug, Default)]
pub struct FileState {
    /// What reads return.
    pub cached: Vec<u8>,
    /// What survives a power loss.
    pub durable: Vec<u8>,
    /// The byte ranges that the next successful sync copies from `cached` to `durable`.
    dirty_ranges: Vec<(usize, usize)>,
    /// Every read of this byte fails with `EIO`.
    pub unreadable_offset: Option<u64>,
}

/// Names with their new file indexes. `None` removes a name.
type NameChange = Vec<(String, Option<usize>)>;

/// The directory `packs/`.
#[derive(Clone, Debug, Default)]
struct DirectoryState {
    durable: BTreeMap<String, usize>,
    /// The atomic changes since the last sync. A power loss may keep any subset of them.
    pending_changes: Vec<NameChange>,
}

impl DirectoryState {
    /// Returns the names after the pending changes whose bit is set in `mask`.
    fn apply_changes(&self, mask: u64) -> BTreeMap<String, usize> {
        let mut names = self.durable.clone();
        let changes = self.pending_changes.iter().enumerate();
        for (name, file) in changes.filter(|(bit, _)| mask >> bit & 1 == 1).flat_map(|(_, c)| c) {
            match file {
                Some(index) => names.insert(name.clone(), *index),
                None => names.remove(name),
            };
        }
        names
    }

    fn get_cached(&self) -> BTreeMap<String, usize> {
        self.apply_changes(u64::MAX)
    }

    fn persist_changes(&mut self, mask: u64) {
        *self = Self { durable: self.apply_changes(mask), pending_changes: Vec::new() };
    }
}

/// The files of a disk, and its scheduled fault.
#[derive(Clone, Debug, Default)]
pub struct DiskState {
    /// The three fixed files, and then those of the directory.
    pub files: Vec<FileState>,
    directory: DirectoryState,
    /// Whether every operation fails from the fault on, as after a kill.
    pub is_fault_permanent: bool,
    /// The number of writes, truncations and syncs so far.
    pub operation_count: usize,
    /// The one operation that fails, and its error number. Later operations succeed again.
    pub fault: Option<(usize, i32)>,
    /// The total length of all reads.
    pub read_byte_count: usize,
}

impl DiskState {
    /// Counts an operation, and returns its error.
    fn start_operation(&mut self) -> io::Result<()> {
        let index = self.operation_count;
        self.operation_count += 1;
        match self.fault {
            Some((fault_index, error_number))
                if index == fault_index || self.is_fault_permanent && index > fault_index =>
            {
                Err(io::Error::from_raw_os_error(error_number))
            }
            _ => Ok(()),
        }
    }
}

/// A disk in memory. Its clones share their state.
#[derive(Clone, Debug)]
pub struct SimulatedDisk(pub Arc<Mutex<DiskState>>);

impl Default for SimulatedDisk {
    fn default() -> Self {
        let files = vec![FileState::default(); INDEX + 1];
        Self(Arc::new(Mutex::new(DiskState { files, ..DiskState::default() })))
    }
}

impl SimulatedDisk {
    /// Returns the files from which a store is opened.
    pub fn get_files(&self) -> StoreFiles {
        let open = |index| Arc::new(SimulatedFile { disk: self.clone(), index });
        let packs = Arc::new(self.clone());
        let frame_key = FrameKey::new(&zkpot_ledger::SecretKey::from_seed([1; 32]));
        StoreFiles {
            log: open(LOG),
            frame_key,
            watermark: open(WATERMARK),
            index: open(INDEX),
            packs,
        }
    }

    /// Returns the disk as the next process finds it if this one is killed now.
    pub fn copy_after_crash(&self) -> Self {
        Self(Arc::new(Mutex::new(DiskState { fault: None, ..self.0.lock().clone() })))
    }

    /// Returns the disk as it is after a power loss now.
    pub fn copy_after_power_loss(&self) -> Self {
        self.copy_with_changes(0)
    }

    /// Returns that disk for each subset of the directory's changes that a power loss may keep.
    pub fn list_power_losses(&self) -> Vec<Self> {
        let change_count = self.0.lock().directory.pending_changes.len();
        (0..1 << change_count).map(|mask| self.copy_with_changes(mask)).collect()
    }

    fn copy_with_changes(&self, mask: u64) -> Self {
        let disk = self.copy_after_crash();
        disk.0.lock().directory.persist_changes(mask);
        for file in &mut disk.0.lock().files {
            file.cached.clone_from(&file.durable);
            file.dirty_ranges.clear();
        }
        disk
    }

    /// Returns the index of a file in `packs/`.
    pub fn find_file(&self, name: &str) -> io::Result<usize> {
        let index = self.0.lock().directory.get_cached().get(name).copied();
        Ok(index.ok_or(io::ErrorKind::NotFound)?)
    }

    fn change_names(&self, change: NameChange) -> io::Result<()> {
        let mut state = self.0.lock();
        state.start_operation().map(|()| state.directory.pending_changes.push(change))
    }

    /// Changes the durable content of one file.
    pub fn edit_file(&self, index: usize, edit: impl FnOnce(&mut Vec<u8>)) {
        let file = &mut self.0.lock().files[index];
        edit(&mut file.cached);
        file.durable.clone_from(&file.cached);
    }

    /// Returns the bytes of the file `index`.
    pub fn get_content(&self, index: usize) -> Vec<u8> {
        self.0.lock().files[index].cached.clone()
    }

    /// Makes the operation fail that is `distance` operations ahead.
    pub fn schedule_fault(&self, distance: usize, error_number: i32) {
        let mut state = self.0.lock();
        state.fault = Some((state.operation_count + distance, error_number));
    }

    /// Returns whether the scheduled fault has occurred.
    pub fn has_reached_fault(&self) -> bool {
        let state = self.0.lock();
        state.fault.is_some_and(|(index, _)| index < state.operation_count)
    }
}

impl DiskDirectory for SimulatedDisk {
    fn list_names(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().directory.get_cached().into_keys().collect())
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(SimulatedFile { disk: self.clone(), index: self.find_file(name)? }))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.0.lock();
        let index = state.files.len();
        state.files.push(FileState::default());
        drop(state);
        self.change_names(vec![(name.to_owned(), Some(index))])?;
        self.open_file(name)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let index = self.find_file(old_name)?;
        self.change_names(vec![(old_name.to_owned(), None), (new_name.to_owned(), Some(index))])
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.find_file(name)?;
        self.change_names(vec![(name.to_owned(), None)])
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.start_operation().map(|()| state.directory.persist_changes(u64::MAX))
    }
}

#[derive(Debug)]
struct SimulatedFile {
    disk: SimulatedDisk,
    index: usize,
}

impl SimulatedFile {
    fn is_reserve(&self, bytes: &[u8]) -> bool {
        self.index == LOG && !bytes.is_empty() && bytes.iter().all(|byte| *byte == 0)
    }

    fn is_only_reserve_dirty(&self) -> bool {
        let FileState { cached, dirty_ranges, .. } = &self.disk.0.lock().files[self.index];
        let get_bytes = |&(start, end)| cached.get(start..end).unwrap_or_default();
        matches!(&dirty_ranges[..], [range] if self.is_reserve(get_bytes(range)))
    }

    /// Calls `operate` with whether this is the operation that fails. The log's reserve grows on a
    /// timer, so its writes and their syncs are not counted.
    fn run_operation(
        &self,
        is_reserve: bool,
        operate: impl FnOnce(&mut FileState, bool),
    ) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        let result = if is_reserve { Ok(()) } else { state.start_operation() };
        let is_killed = state.fault.is_some_and(|(index, _)| index + 1 < state.operation_count);
        if !(result.is_err() && is_killed) {
            operate(&mut state.files[self.index], result.is_err());
        }
        result
    }
}

impl DiskFile for SimulatedFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.0.lock().files[self.index].cached.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.read_byte_count += buffer.len();
        let range = offset..offset + buffer.len() as u64;
        if state.files[self.index].unreadable_offset.is_some_and(|other| range.contains(&other)) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let bytes = state.files[self.index].cached.get(offset as usize..).unwrap_or_default();
        buffer.copy_from_slice(bytes.get(..buffer.len()).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    /// A failed write stores the first half of its bytes.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.run_operation(self.is_reserve(bytes), |file, is_failing| {
            let bytes = if is_failing { &bytes[..bytes.len() / 2] } else { bytes };
            let (start, end) = (offset as usize, offset as usize + bytes.len());
            file.cached.resize(file.cached.len().max(end), 0);
            file.cached[start..end].copy_from_slice(bytes);
            file.dirty_ranges.push((start, end));
        })
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.run_operation(false, |file, is_failing| {
            if !is_failing {
                let old_length = file.cached.len();
                file.cached.resize(length as usize, 0);
                file.dirty_ranges.push((old_length, length as usize));
            }
        })
    }

    /// As on Linux, a failed sync forgets that the bytes are dirty, so no later sync stores them.
    fn sync(&self) -> io::Result<()> {
        let is_reserve = self.is_only_reserve_dirty();
        self.run_operation(
            is_reserve,
            |FileState { cached, durable, dirty_ranges, .. }, is_failing| {
                let ranges = std::mem::take(dirty_ranges);
                if !is_failing {
                    durable.resize(cached.len(), 0);
                    for range in ranges.into_iter().map(|(start, end)| start..end.min(cached.len()))
                    {
                        if !range.is_empty() {
                            durable[range.clone()].copy_from_slice(&cached[range]);
                        }
                    }
                }
            },
        )
    }

    /// The worst case: the bytes are gone at once, whatever else is not durable.
    fn discard_prefix(&self, length: u64) -> io::Result<()> {
        self.run_operation(false, |file, is_failing| {
            let length = if is_failing { length / 2 } else { length } as usize;
            for bytes in [&mut file.cached, &mut file.durable] {
                bytes.iter_mut().take(length).for_each(|byte| *byte = 0);
            }
        })
    }
}
