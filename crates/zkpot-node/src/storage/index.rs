//! A redb database that maps keys to locations in the log, up to the offset of a [`Snapshot`].
//!
//! The index is derived from the log and is written in the background. redb verifies its pages only
//! in a scan of the whole file, so each value here has its own checksum, and a panic in redb, which
//! is how it reacts to some damaged pages, is reported as damage.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use redb::{BackendError, Database, ReadableDatabase, ReadableTable, TableDefinition};
use zkpot_consensus::Checkpoint;
use zkpot_ledger::{LedgerState, Round, TransactionId};

use super::StorageError;
use super::disk::DiskFile;
use super::log::{Key, Location, compute_checksum, encode_value};

const CACHE_LENGTH: usize = 8 << 20;
const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("index");
/// No encoded [`Key`] is empty.
const SNAPSHOT_KEY: &[u8] = b"";

/// The result of the log up to `log_length`, apart from history. A start replays the log from there.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Snapshot {
    pub log_length: u64,
    pub ledger: LedgerState,
    pub checkpoint: Checkpoint,
    /// The journal entries of the open rounds, in the order of writing.
    pub journal: Vec<(Round, Location)>,
    /// The proofs of the open rounds.
    pub open_proofs: BTreeMap<(Round, TransactionId), Location>,
    /// The activation round of each configuration after the genesis, in ascending order.
    pub activation_rounds: Vec<Round>,
}

pub(super) struct Index {
    /// `None` only during `drop`.
    database: Option<Database>,
}

impl Index {
    /// Opens the index, or creates it if `file` is empty.
    pub fn open(file: Arc<dyn DiskFile>) -> Result<Self, StorageError> {
        let database = guard_redb(|| {
            let mut builder = Database::builder();
            Ok(builder.set_cache_size(CACHE_LENGTH).create_with_backend(Backend(file))?)
        })?;
        Ok(Self { database: Some(database) })
    }

    pub fn read_snapshot(&self) -> Result<Option<Snapshot>, StorageError> {
        self.read_checked(SNAPSHOT_KEY)
    }

    pub fn find_location(&self, key: Key) -> Result<Option<Location>, StorageError> {
        self.read_checked(&encode_key(key))
    }

    /// Atomically stores `locations` and the snapshot that they lead to.
    pub fn commit_changes(
        &self,
        snapshot: &Snapshot,
        locations: &BTreeMap<Key, Location>,
    ) -> Result<(), StorageError> {
        guard_redb(|| {
            let mut transaction = self.get_database().begin_write()?;
            // A two-phase commit with the allocator state: no start scans the file.
            transaction.set_quick_repair(true);
            let mut table = transaction.open_table(TABLE)?;
            let mut insert_checked = |key: &[u8], mut value: Vec<u8>| {
                value.extend(compute_checksum(&key, &value).to_le_bytes());
                table.insert(key, &value[..]).map(drop)
            };
            for (key, location) in locations {
                insert_checked(&encode_key(*key), encode_value(location))?;
            }
            insert_checked(SNAPSHOT_KEY, encode_value(snapshot))?;
            drop(table);
            Ok(transaction.commit()?)
        })
    }

    fn read_checked<T: BorshDeserialize>(&self, key: &[u8]) -> Result<Option<T>, StorageError> {
        let stored = guard_redb(|| match self.get_database().begin_read()?.open_table(TABLE) {
            Ok(table) => Ok(table.get(key)?.map(|value| value.value().to_vec())),
            Err(redb::TableError::TableDoesNotExist(_)) => Ok(None),
            Err(error) => Err(error.into()),
        })?;
        let Some(stored) = stored else { return Ok(None) };
        stored
            .split_last_chunk()
            .filter(|(value, checksum)| compute_checksum(&key, value).to_le_bytes() == **checksum)
            .and_then(|(value, _)| borsh::from_slice(value).ok())
            .map(Some)
            .ok_or_else(|| StorageError::DamagedIndex("a checksum does not match".into()))
    }

    fn get_database(&self) -> &Database {
        self.database.as_ref().expect("the database is open until the index is dropped")
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        let database = self.database.take();
        if let Err(error) = guard_redb(|| Ok(database.map(Database::close).transpose()?)) {
            tracing::warn!(%error, "cannot close the index");
        }
    }
}

/// Encodes `key` so that a round's keys are adjacent, and new rounds go to the end of the tree.
fn encode_key(key: Key) -> Vec<u8> {
    let round = match key {
        Key::Checkpoint => 0,
        Key::Journal(round)
        | Key::Proof(round, _)
        | Key::Record(round)
        | Key::Header(round)
        | Key::Transition(round) => round,
    };
    encode_value(&(round.to_be_bytes(), key))
}

fn guard_redb<T>(operation: impl FnOnce() -> Result<T, redb::Error>) -> Result<T, StorageError> {
    match catch_unwind(AssertUnwindSafe(operation)) {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(redb::Error::Io(error))) if error.raw_os_error().is_some() => Err(error.into()),
        Ok(Err(error)) => Err(StorageError::DamagedIndex(error.to_string())),
        Err(_) => Err(StorageError::DamagedIndex("redb panicked".into())),
    }
}

#[derive(Debug)]
struct Backend(Arc<dyn DiskFile>);

impl redb::StorageBackend for Backend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.get_length()?)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.0.read_at(offset, buffer)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        Ok(self.0.set_length(length)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.0.sync()?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        Ok(self.0.write_at(offset, bytes)?)
    }
}
