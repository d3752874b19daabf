//! Reads a record's entries through its index, which the first such read builds. See
//! `journal/record-indexes.md`.

mod files;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use zkpot_ledger::{ByteSource, IndexedRecord, RecordHash, Round};

use self::files::IndexFiles;
use super::Api;
use super::ledger::refuse_round;
use super::response::{ApiResult, Failure};

/// A smaller record is indexed again for each read, which takes no longer than that of a file.
const MIN_STORED_ENTRY_COUNT: u32 = 64;

pub(super) struct RecordIndexes {
    files: IndexFiles,
    /// The index of the newest reported round, which all banks read at the same moment. It is locked
    /// while that is built, and also serves if the disk is full.
    newest: Mutex<Option<(RecordHash, Arc<Vec<u8>>)>>,
}

impl RecordIndexes {
    pub fn new(directory: PathBuf) -> Self {
        Self { files: IndexFiles { directory }, newest: Mutex::default() }
    }
}

/// The result of a read, with the number of entries that were decoded to build the index.
pub(super) struct IndexedRead<T> {
    pub value: T,
    pub decoded_count: usize,
}

impl Api {
    /// Runs `read` on the reported `round`. After a failure it decodes the whole record, which detects
    /// any damage to that, builds the index again and repeats `read`. It blocks.
    pub(super) fn read_indexed<T>(
        &self,
        round: Round,
        read: impl Fn(&mut IndexedRecord) -> io::Result<T>,
    ) -> ApiResult<IndexedRead<T>> {
        let RecordIndexes { files, newest } = &self.record_indexes;
        let is_newest = Some(round) == self.view.ledger.borrow().reported_round;
        let mut newest_guard = None;
        if let Ok(Some(header)) = self.store.read_header(round)
            && header.header.entry_count >= MIN_STORED_ENTRY_COUNT
        {
            let (hash, guard) = (header.header.compute_hash(), is_newest.then(|| newest.lock()));
            let cached =
                guard.as_deref().and_then(Option::as_ref).filter(|(other, _)| *other == hash);
            let index: Option<Arc<dyn ByteSource>> = match cached {
                Some((_, index)) => Some(index.clone()),
                None if is_newest => None,
                None => files.open_index(round, hash).ok().map(|file| Arc::new(file) as _),
            };
            newest_guard = guard.filter(|_| index.is_none());
            if let Some(index) = index
                && let Ok(record) = self.store.open_record(round)
                && let Ok(value) = read(&mut IndexedRecord::new(&header, &record, &*index))
            {
                return Ok(IndexedRead { value, decoded_count: 0 });
            }
        }

        let final_record = self.check_read(self.store.read_record(round))?;
        let final_record = final_record.ok_or_else(|| refuse_round(round))?;
        let (header, record) = (final_record.to_final_header(), &final_record.record);
        let bank_count = self.view.get_ledger_view().ledger.get_newest_configuration().banks.len();
        let describe_failure = |error| Failure::new(zkpot_api::ErrorCode::Internal, error);
        let index = Arc::new(record.build_index(bank_count).map_err(describe_failure)?);
        let hash = header.header.compute_hash();
        if let Some(mut guard) = newest_guard {
            *guard = Some((hash, Arc::clone(&index)));
        }
        if header.header.entry_count >= MIN_STORED_ENTRY_COUNT
            && let Err(error) = files.write_index(round, hash, &index)
        {
            tracing::debug!(round, %error, "the index of a record was not stored");
        }
        let bytes = borsh::to_vec(record).map_err(describe_failure)?;
        let value = read(&mut IndexedRecord::new(&header, &bytes, &*index));
        Ok(IndexedRead {
            value: value.map_err(describe_failure)?,
            decoded_count: record.entries.len(),
        })
    }
}
