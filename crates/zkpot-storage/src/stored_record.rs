//! Random access to the encoding of a record, in the log or in its pack.

use std::io;
use std::sync::Arc;

use zkpot_ledger::{ByteSource, Round};

use super::index::Kind;
use super::{DiskFile, StorageError, Store};

/// A stored value. Its checksum is not verified, and pruning may remove it, so the reader must
/// authenticate the bytes.
pub struct StoredRecord {
    pub(crate) file: Arc<dyn DiskFile>,
    pub(crate) offset: u64,
    pub(crate) length: u32,
}

impl ByteSource for StoredRecord {
    fn read_bytes(&self, offset: usize, length: usize) -> io::Result<Vec<u8>> {
        if offset.saturating_add(length) > self.length as usize {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut bytes = vec![0; length];
        self.file.read_at(self.offset + offset as u64, &mut bytes).map(|()| bytes)
    }
}

impl Store {
    /// Locates the record of the final `round`. Only [`Store::read_record`] reports damage for repair.
    pub fn open_record(&self, round: Round) -> Result<StoredRecord, StorageError> {
        let open_log = || {
            let location = self.find_location(round, Kind::Record)?;
            let (offset, length) = (location.offset, location.length);
            Ok(StoredRecord { file: Arc::clone(&self.log), offset, length })
        };
        self.read_log_or_pack(round, open_log, || Ok(self.packs.open_record(round)?))
    }
}
