//! A *value file* has a fixed number of values, each with its own checksum.
//!
//! The file starts with one 16-byte [`Slot`] per value, and the values follow. A read is therefore two
//! `pread` calls, and needs no cache and no open file. Damage affects only the values that it touches.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::directory::DiskDirectory;
use super::staged::StagedFile;
use crate::log::{compute_checksum, encode_value, is_missing_data};
use crate::{DiskFile, StorageError};

const SLOT_LENGTH: u64 = 16;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Slot {
    pub offset: u64,
    pub length: u32,
    /// Also covers the file's name and the value's index, so a misplaced file or slot is detected.
    checksum: u32,
}

/// Returns the file `name` with the slot at `index`, which lies within the file.
pub(super) fn open_file_value(
    directory: &dyn DiskDirectory,
    name: &str,
    index: u64,
) -> io::Result<(Arc<dyn DiskFile>, Slot)> {
    let (file, mut bytes) = (directory.open_file(name)?, [0; SLOT_LENGTH as usize]);
    file.read_at(index * SLOT_LENGTH, &mut bytes)?;
    let slot: Slot = borsh::from_slice(&bytes)?;
    if slot.offset.saturating_add(slot.length.into()) > file.get_length()? {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok((file, slot))
}

/// Returns the value at `index` of the file `name`, or `None` if the file does not exist.
pub(super) fn read_file_value(
    directory: &dyn DiskDirectory,
    name: &str,
    index: u64,
) -> Result<Option<Vec<u8>>, StorageError> {
    let read = || {
        let (file, slot) = open_file_value(directory, name, index)?;
        let mut value = vec![0; slot.length as usize];
        file.read_at(slot.offset, &mut value)?;
        // A slot of zeros is invalid even if its name and index have the checksum 0.
        let is_intact =
            slot.offset > 0 && compute_checksum(&(name, index), &value) == slot.checksum;
        io::Result::Ok(is_intact.then_some(value))
    };
    let cause = match read() {
        Ok(Some(value)) => return Ok(Some(value)),
        Ok(None) => format!("the checksum of value {index} does not match"),
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        Err(error) if is_missing_data(&error) => format!("value {index} is missing: {error}"),
        Err(error) => return Err(error.into()),
    };
    Err(StorageError::describe_file_damage(name, cause))
}

pub(crate) struct ValueFileWriter {
    file: StagedFile,
    name: String,
    value_count: u64,
    slots: Vec<u8>,
    length: u64,
}

impl ValueFileWriter {
    pub fn create(
        directory: &Arc<dyn DiskDirectory>,
        name: String,
        value_count: u64,
    ) -> io::Result<Self> {
        let (file, length) = (StagedFile::create(directory)?, value_count * SLOT_LENGTH);
        Ok(Self { file, name, value_count, slots: Vec::new(), length })
    }

    /// Appends the value with the next index.
    pub fn add_value(&mut self, value: &[u8]) -> io::Result<()> {
        let length =
            value.len().try_into().map_err(|_| io::Error::other("a value exceeds 4 GiB"))?;
        let checksum = compute_checksum(&(&self.name, self.count_values()), value);
        self.file.write_at(self.length, value)?;
        self.slots.extend(encode_value(&Slot { offset: self.length, length, checksum }));
        self.length += u64::from(length);
        Ok(())
    }

    /// Makes the file durable, atomically replacing any file of its name.
    pub fn finish(mut self) -> io::Result<()> {
        let (name, actual, expected) = (&self.name, self.count_values(), self.value_count);
        if actual != expected {
            let message = format!("{name} has {actual} values, expected {expected}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        self.file.write_at(0, &self.slots)?;
        self.file.finish(name)
    }

    fn count_values(&self) -> u64 {
        self.slots.len() as u64 / SLOT_LENGTH
    }
}
