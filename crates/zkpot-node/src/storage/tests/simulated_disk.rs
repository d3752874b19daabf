//! Files in memory that fail, tear and lose writes as a real disk may.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::storage::StoreFiles;
use crate::storage::disk::DiskFile;

pub const EIO: i32 = 5;
pub const ENOSPC: i32 = 28;

pub const LOG: usize = 0;
pub const WATERMARK: usize = 1;
pub const INDEX: usize = 2;

#[derive(Clone, Debug, Default)]
pub struct FileState {
    /// What reads return.
    pub cached: Vec<u8>,
    /// What survives a power loss.
    pub durable: Vec<u8>,
    /// The byte ranges that the next successful sync copies from `cached` to `durable`.
    dirty_ranges: Vec<(usize, usize)>,
}

#[derive(Clone, Debug, Default)]
pub struct DiskState {
    pub files: [FileState; 3],
    /// The number of writes, truncations and syncs so far.
    pub operation_count: usize,
    /// The one operation that fails, and its error number. Later operations succeed again.
    pub fault: Option<(usize, i32)>,
    pub read_byte_count: usize,
}

#[derive(Clone, Debug, Default)]
pub struct SimulatedDisk(pub Arc<Mutex<DiskState>>);

impl SimulatedDisk {
    pub fn get_files(&self) -> StoreFiles {
        let open = |index| Arc::new(SimulatedFile { disk: self.clone(), index });
        StoreFiles { log: open(LOG), watermark: open(WATERMARK), index: open(INDEX) }
    }

    /// Returns the disk as the next process finds it if this one is killed now.
    pub fn copy_after_crash(&self) -> Self {
        Self(Arc::new(Mutex::new(DiskState { fault: None, ..self.0.lock().clone() })))
    }

    /// Returns the disk as it is after a power loss now.
    pub fn copy_after_power_loss(&self) -> Self {
        let disk = self.copy_after_crash();
        for file in &mut disk.0.lock().files {
            file.cached.clone_from(&file.durable);
            file.dirty_ranges.clear();
        }
        disk
    }

    /// Changes the durable content of one file.
    pub fn edit_file(&self, index: usize, edit: impl FnOnce(&mut Vec<u8>)) {
        let file = &mut self.0.lock().files[index];
        edit(&mut file.cached);
        file.durable.clone_from(&file.cached);
    }

    pub fn get_content(&self, index: usize) -> Vec<u8> {
        self.0.lock().files[index].cached.clone()
    }

    /// Makes the operation fail that is `distance` operations ahead.
    pub fn schedule_fault(&self, distance: usize, error_number: i32) {
        let mut state = self.0.lock();
        state.fault = Some((state.operation_count + distance, error_number));
    }

    pub fn has_reached_fault(&self) -> bool {
        let state = self.0.lock();
        state.fault.is_some_and(|(index, _)| index < state.operation_count)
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
        let fault = state.fault.filter(|(index, _)| !is_reserve && *index == state.operation_count);
        state.operation_count += usize::from(!is_reserve);
        operate(&mut state.files[self.index], fault.is_some());
        fault.map_or(Ok(()), |(_, error_number)| Err(io::Error::from_raw_os_error(error_number)))
    }
}

impl DiskFile for SimulatedFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.0.lock().files[self.index].cached.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.read_byte_count += buffer.len();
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
        self.run_operation(is_reserve, |FileState { cached, durable, dirty_ranges }, is_failing| {
            let ranges = std::mem::take(dirty_ranges);
            if !is_failing {
                durable.resize(cached.len(), 0);
                for range in ranges.into_iter().map(|(start, end)| start..end.min(cached.len())) {
                    if !range.is_empty() {
                        durable[range.clone()].copy_from_slice(&cached[range]);
                    }
                }
            }
        })
    }
}
