//! A redb database that maps keys to locations in the log, up to the offset of a [`Snapshot`].
//!
//! The index is derived from the log and is written in the background. redb verifies its pages only
//! in a scan of the whole file, which no start can afford, so this module detects damage itself:
//!
//! - Each value has a checksum that covers its key.
//! - Only keys that must exist are looked up, so a damaged key cannot hide a value. That is why a
//!   round's transactions share one value.
//! - A panic in redb, which is how it reacts to some damaged pages, is reported as damage.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use redb::{BackendError, Database, ReadableDatabase, ReadableTable, TableDefinition};
use zkpot_consensus::ReportingState;
use zkpot_ledger::{LedgerState, Round, TransactionId};

use super::StorageError;
use super::disk::DiskFile;
use super::log::{Location, compute_checksum, encode_value};
use super::panic_guard::invalidate_on_panic;

const CACHE_LENGTH: usize = 8 << 20;
/// Keyed by round first, so that new rounds go to the end of the tree.
const TABLE: TableDefinition<(Round, u8), &[u8]> = TableDefinition::new("index");

/// The kind of a value. The discriminants are part of the storage format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Snapshot = 0,
    Record = 1,
    Header = 2,
    Transition = 3,
    Transactions = 4,
}

/// The stored transactions of one final round.
pub(super) type TransactionLocations = BTreeMap<TransactionId, Location>;

/// The history that a commit adds to the index.
#[derive(Clone, Default)]
pub(super) struct IndexChanges {
    /// Records, headers and transitions.
    pub locations: BTreeMap<(Round, Kind), Location>,
    /// Transactions, with an entry for every round whose record is in `locations`.
    pub transactions: BTreeMap<Round, TransactionLocations>,
}

impl IndexChanges {
    pub fn contains_record(&self, round: Round) -> bool {
        self.locations.contains_key(&(round, Kind::Record))
    }

    /// Removes what `committed` has added to the index.
    pub fn remove_committed(&mut self, committed: &Self) {
        self.locations.retain(|key, _| !committed.locations.contains_key(key));
        self.transactions.retain(|round, transactions| {
            let Some(committed) = committed.transactions.get(round) else { return true };
            transactions.retain(|id, location| committed.get(id) != Some(location));
            !transactions.is_empty()
        });
    }
}

/// The result of the log up to `log_length`, apart from history. A start replays the log from there.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Snapshot {
    pub log_length: u64,
    pub ledger: LedgerState,
    pub reporting_state: ReportingState,
    /// The journal entries of the open rounds, in the order of writing.
    pub journal: Vec<(Round, Location)>,
    /// The transactions of the open rounds.
    pub open_transactions: BTreeMap<(Round, TransactionId), Location>,
    /// The activation round of each configuration after the genesis, in ascending order.
    pub activation_rounds: Vec<Round>,
}

pub(super) struct Index {
    /// `None` only during `drop`.
    database: Option<Database>,
    file: Arc<dyn DiskFile>,
    /// Audits and catch-up read one round's transactions after another.
    last_read_transactions: Mutex<Option<(Round, TransactionLocations)>>,
}

impl Index {
    /// Opens the index, or creates it if `file` is empty.
    pub fn open(file: Arc<dyn DiskFile>) -> Result<Self, StorageError> {
        let database = guard_redb(|| {
            let mut builder = Database::builder();
            Ok(builder
                .set_cache_size(CACHE_LENGTH)
                .create_with_backend(Backend(Arc::clone(&file)))?)
        })?;
        Ok(Self { database: Some(database), file, last_read_transactions: Mutex::default() })
    }

    /// Returns `None` if the whole log must be replayed.
    pub fn read_snapshot(&self) -> Result<Option<Snapshot>, StorageError> {
        self.read_optional(0, Kind::Snapshot)
    }

    /// Returns a value that has been committed.
    pub fn read_required<T: BorshDeserialize>(
        &self,
        round: Round,
        kind: Kind,
    ) -> Result<T, StorageError> {
        let describe_absence = || format!("the {kind:?} value of round {round} is missing");
        self.read_optional(round, kind)?
            .ok_or_else(|| StorageError::DamagedIndex(describe_absence()))
    }

    /// Looks up a transaction of a round whose record has been committed.
    pub fn find_transaction(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<Option<Location>, StorageError> {
        let mut last_read = self.last_read_transactions.lock();
        let (_, transactions) = match &mut *last_read {
            Some(cached) if cached.0 == round => cached,
            other => other.insert((round, self.read_required(round, Kind::Transactions)?)),
        };
        Ok(transactions.get(&id).copied())
    }

    /// Atomically stores `changes` and the snapshot that they lead to.
    pub fn commit_changes(
        &self,
        snapshot: &Snapshot,
        changes: &IndexChanges,
    ) -> Result<(), StorageError> {
        let mut values = vec![((0, Kind::Snapshot), encode_value(snapshot))];
        values.extend(changes.locations.iter().map(|(key, value)| (*key, encode_value(value))));
        for (&round, added_transactions) in &changes.transactions {
            let mut transactions = match changes.contains_record(round) {
                true => TransactionLocations::new(),
                false => self.read_required(round, Kind::Transactions)?,
            };
            transactions.extend(added_transactions);
            values.push(((round, Kind::Transactions), encode_value(&transactions)));
        }
        guard_redb(|| {
            let mut transaction = self.get_database().begin_write()?;
            // A two-phase commit with the allocator state: no start scans the file.
            transaction.set_quick_repair(true);
            let mut table = transaction.open_table(TABLE)?;
            for ((round, kind), mut value) in values {
                let key = (round, kind as u8);
                value.extend(compute_checksum(&key, &value).to_le_bytes());
                table.insert(key, &value[..])?;
            }
            drop(table);
            Ok(invalidate_on_panic(&self.file, || transaction.commit())?)
        })?;
        *self.last_read_transactions.lock() = None;
        Ok(())
    }

    fn read_optional<T: BorshDeserialize>(
        &self,
        round: Round,
        kind: Kind,
    ) -> Result<Option<T>, StorageError> {
        let key = (round, kind as u8);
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
        let close = || Ok(database.map(Database::close).transpose()?);
        if let Err(error) = guard_redb(|| invalidate_on_panic(&self.file, close)) {
            tracing::warn!(%error, "cannot close the index");
        }
    }
}

fn guard_redb<T>(operation: impl FnOnce() -> Result<T, redb::Error>) -> Result<T, StorageError> {
    match catch_unwind(AssertUnwindSafe(operation)) {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(redb::Error::Io(error))) if error.raw_os_error().is_some() => Err(error.into()),
        Ok(Err(redb::Error::PreviousIo)) => {
            Err(std::io::Error::other("an earlier write to the index failed").into())
        }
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
