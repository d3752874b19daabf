//! The directory `packs/`: immutable files that replace the old part of the log.
//!
//! Each period has a *pack* with its rounds apart from proofs and holdouts, and shard files, whose
//! names and content are the archive job's. See `journal/packs.md`.

mod directory;
mod rounds;
mod staged;
mod values;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use zkpot_ledger::{Period, Periods};

pub use self::directory::DiskDirectory;
use self::rounds::PackCache;
pub(super) use self::rounds::find_proved_holdout;
pub use self::rounds::{PACK_NAME, PackedRound};
use self::staged::{StagedFile, TEMPORARY_PREFIX};
use self::values::{ValueFileWriter, read_file_value};
use super::StorageError;
use super::disk::DiskFile;

/// Every change is atomic, and durable when it returns.
pub struct Packs {
    directory: Arc<dyn DiskDirectory>,
    periods: Periods,
    cache: PackCache,
    damaged_periods: Mutex<BTreeSet<Period>>,
}

impl Packs {
    pub(super) fn open(directory: Arc<dyn DiskDirectory>, periods: Periods) -> io::Result<Self> {
        for name in directory.list_names()? {
            if name.starts_with(TEMPORARY_PREFIX) {
                directory.remove_file(&name)?;
            }
        }
        // The previous process may have been killed between a rename and its `fsync`.
        directory.sync()?;
        let (cache, damaged_periods) = Default::default();
        Ok(Self { directory, periods, cache, damaged_periods })
    }

    /// Returns the period and the name of every file of a period. A pack is named [`PACK_NAME`].
    pub fn list_files(&self) -> Result<BTreeSet<(Period, String)>, StorageError> {
        let parse_name = |file_name: String| {
            let (period, name) = file_name.split_once('.')?;
            Some((period.parse().ok()?, name.to_owned()))
        };
        match self.directory.list_names() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
            result => Ok(result?.into_iter().filter_map(parse_name).collect()),
        }
    }

    /// Removes a pack or a shard file, if it exists.
    pub fn remove_file(&self, period: Period, name: &str) -> Result<(), StorageError> {
        self.remove_named_file(&format_file_name(period, name))
    }

    pub(super) fn remove_named_file(&self, name: &str) -> Result<(), StorageError> {
        match self.directory.remove_file(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => Ok(result.and_then(|()| self.directory.sync())?),
        }
    }

    /// Starts a staged file of `period`, which [`ShardWriter::finish`] names.
    pub fn create_shard_file(&self, period: Period) -> Result<ShardWriter, StorageError> {
        Ok(ShardWriter { period, file: StagedFile::create(&self.directory)?, length: 0 })
    }

    /// Returns `None` if the file does not exist. The caller verifies what it reads.
    pub fn open_shard_file(
        &self,
        period: Period,
        name: &str,
    ) -> Result<Option<Arc<dyn DiskFile>>, StorageError> {
        match self.directory.open_file(&format_file_name(period, name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// Returns the periods in whose pack a read has found damage since the last call.
    pub fn take_damaged_periods(&self) -> BTreeSet<Period> {
        std::mem::take(&mut self.damaged_periods.lock())
    }

    /// Writes a file with one value.
    pub(super) fn write_value_file(&self, name: &str, value: &[u8]) -> Result<(), StorageError> {
        let mut file = self.create_value_file(name, 1)?;
        file.add_value(value)?;
        Ok(file.finish()?)
    }

    pub(super) fn read_value_file(&self, name: &str) -> Result<Option<Vec<u8>>, StorageError> {
        self.read_named_value(name, 0)
    }

    pub(super) fn create_value_file(
        &self,
        name: &str,
        value_count: u64,
    ) -> io::Result<ValueFileWriter> {
        ValueFileWriter::create(&self.directory, name.to_owned(), value_count)
    }

    pub(super) fn read_named_value(
        &self,
        name: &str,
        index: u64,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        read_file_value(&*self.directory, name, index)
    }

    pub(super) fn get_periods(&self) -> Periods {
        self.periods
    }
}

/// Writes a shard file. Dropping it discards the file.
pub struct ShardWriter {
    period: Period,
    file: StagedFile,
    length: u64,
}

impl ShardWriter {
    /// Appends `bytes` to the staged file.
    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<(), StorageError> {
        self.file.write_at(self.length, bytes)?;
        self.length += bytes.len() as u64;
        Ok(())
    }

    /// Stores the file as `name`, replacing any file of that name.
    pub fn finish(self, name: &str) -> Result<(), StorageError> {
        Ok(self.file.finish(&format_file_name(self.period, name))?)
    }
}

fn format_file_name(period: Period, name: &str) -> String {
    format!("{period:06}.{name}")
}
