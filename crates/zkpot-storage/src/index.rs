//! A redb database that maps keys to locations in the log, up to the offset of a [`Snapshot`].
//!
//! The index is derived from the log and is written in the background. redb verifies its pages only
//! in a scan of the whole file, which no start can afford, so this module detects damage itself:
//!
//! - Each value has a checksum that covers its key.
//! - Only keys that must exist are looked up, so the store notices a [hidden](super::missing_values)
//!   value. That is why a round's transactions share one value.
//! - A panic in redb, which is how it reacts to some damaged pages, is reported as damage.
//!
//! After the first damage, an [`Index`] refuses every operation, and the store replaces it.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use redb::{
    BackendError, CompactionMode, Database, ReadOnlyTable, ReadableDatabase, ReadableTable,
    TableDefinition,
};
use zkpot_consensus::{HistoryCoverage, ReportingState};
use zkpot_ledger::{LedgerState, Round, TransactionId};

use super::StorageError;
use super::disk::DiskFile;
use super::items::decode_coverage;
use super::log::{Location, compute_checksum, encode_value, is_missing_data};
use super::panic_guard::GuardedThread;
use super::pruning::PruningState;

const CACHE_LENGTH: usize = 8 << 20;
/// One for each thread that reads transactions. With fewer, each of their look-ups would decode the
/// locations of a whole round.
const CACHED_ROUND_COUNT: usize = 8;
/// A file is compacted once it exceeds this many bytes, and this multiple of its values' length.
const COMPACTION_THRESHOLD: (u64, u64) = (4 << 20, 8);
/// Keyed by round first, so that new rounds go to the end of the tree.
const TABLE: TableDefinition<(Round, u8), &[u8]> = TableDefinition::new("index");

/// The kind of a value. The discriminants are part of the storage format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::FromRepr, strum::IntoStaticStr)]
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
pub(super) enum Kind {
    Snapshot = 0,
    Record = 1,
    Header = 2,
    Transition = 3,
    #[strum(serialize = "list of transactions")]
    Transactions = 4,
    PruningState = 5,
}

/// The stored transactions of one final round.
pub(super) type TransactionLocations = BTreeMap<TransactionId, Location>;

/// Keys with their encoded values.
pub(super) type Entries = Vec<((Round, Kind), Vec<u8>)>;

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
        self.locations.retain(|key, location| committed.locations.get(key) != Some(location));
        self.transactions.retain(|round, transactions| {
            let Some(committed) = committed.transactions.get(round) else { return true };
            transactions.retain(|id, location| committed.get(id) != Some(location));
            !transactions.is_empty() || self.locations.contains_key(&(*round, Kind::Record))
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
    /// The transactions of the open rounds, and of those whose records an adopted state has skipped.
    pub open_transactions: BTreeMap<(Round, TransactionId), Location>,
    /// The activation round of each configuration after the genesis, in ascending order.
    pub activation_rounds: Vec<Round>,
    #[borsh(deserialize_with = "decode_coverage")]
    pub coverage: HistoryCoverage,
}

pub(super) struct Index {
    /// `None` after a panic in [`Self::change_database`], which locks it for writing.
    database: RwLock<Option<Database>>,
    file: Arc<dyn DiskFile>,
    thread: GuardedThread,
    is_damaged: Arc<AtomicBool>,
    /// Audits and catch-up read one round's transactions after another. The last read is last.
    last_read_transactions: Mutex<Vec<(Round, TransactionLocations)>>,
}

impl Index {
    /// Opens the index, or creates it if `file` is empty.
    pub fn open(file: Arc<dyn DiskFile>) -> Result<Self, StorageError> {
        let is_damaged = Arc::<AtomicBool>::default();
        let backend = Backend { file: Arc::clone(&file), is_damaged: Arc::clone(&is_damaged) };
        let (database, last_read_transactions) = Default::default();
        let thread = GuardedThread::start()?;
        let index = Self { database, file, thread, is_damaged, last_read_transactions };
        index.change_database(|database| {
            *database = Some(
                Database::builder().set_cache_size(CACHE_LENGTH).create_with_backend(backend)?,
            );
            Ok(())
        })?;
        Ok(index)
    }

    /// Replaces the content of `file` with an empty index.
    pub fn create(file: Arc<dyn DiskFile>) -> Result<Self, StorageError> {
        file.set_length(0)?;
        Self::open(file)
    }

    pub fn get_file(&self) -> Arc<dyn DiskFile> {
        Arc::clone(&self.file)
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::SeqCst)
    }

    /// Returns `None` if the whole log must be replayed.
    pub fn read_snapshot(&self) -> Result<Option<Snapshot>, StorageError> {
        self.read_optional(0, Kind::Snapshot)
    }

    pub fn read_pruning_state(&self) -> Result<Option<PruningState>, StorageError> {
        self.read_optional(0, Kind::PruningState)
    }

    /// Returns the highest round that has a record, or 0.
    pub fn find_max_record_round(&self) -> Result<Round, StorageError> {
        self.read_table(|table| {
            for entry in table.iter()?.rev() {
                let (key, stored) = entry?;
                let (round, kind) = key.value();
                verify_entry((round, kind), stored.value())
                    .ok_or_else(|| redb::Error::Corrupted("a checksum does not match".into()))?;
                if kind == Kind::Record as u8 {
                    return Ok(round);
                }
            }
            Ok(0)
        })
    }

    /// Passes every location of `rounds`, which are above 0, to `visit_location`.
    pub fn visit_locations(
        &self,
        rounds: RangeInclusive<Round>,
        mut visit_location: impl FnMut(Round, Kind, Location),
    ) -> Result<(), StorageError> {
        let mut visit_entry = |key @ (round, kind), stored: &[u8]| {
            match Kind::from_repr(kind)? {
                Kind::Transactions => decode_entry::<TransactionLocations>(key, stored)?
                    .into_values()
                    .for_each(|location| visit_location(round, Kind::Transactions, location)),
                kind => visit_location(round, kind, decode_entry(key, stored)?),
            }
            Some(())
        };
        self.read_table(|table| {
            for entry in table.range(get_key_range(rounds))? {
                let (key, stored) = entry?;
                visit_entry(key.value(), stored.value())
                    .ok_or_else(|| redb::Error::Corrupted("a checksum does not match".into()))?;
            }
            Ok(())
        })
    }

    /// Returns all entries of `rounds`.
    pub fn read_entries(&self, rounds: RangeInclusive<Round>) -> Result<Entries, StorageError> {
        let check_entry = |key @ (round, kind), stored: &[u8]| {
            Some(((round, Kind::from_repr(kind)?), verify_entry(key, stored)?.to_vec()))
        };
        self.read_table(|table| {
            let mut entries = Vec::new();
            for entry in table.range(get_key_range(rounds))? {
                let (key, stored) = entry?;
                let entry = check_entry(key.value(), stored.value());
                entries.push(
                    entry.ok_or_else(|| {
                        redb::Error::Corrupted("a checksum does not match".into())
                    })?,
                );
            }
            Ok(entries)
        })
    }

    /// Atomically stores a result of [`Self::read_entries`].
    pub fn insert_entries(&self, entries: Entries) -> Result<(), StorageError> {
        if entries.is_empty() { Ok(()) } else { self.commit_transaction(entries, None) }
    }

    /// Returns a value that has been committed.
    pub fn read_required<T: BorshDeserialize>(
        &self,
        round: Round,
        kind: Kind,
    ) -> Result<T, StorageError> {
        self.read_optional(round, kind)?
            .ok_or(StorageError::MissingValue { kind: kind.into(), round })
    }

    /// Looks up a transaction of a round whose record has been committed.
    pub fn find_transaction(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<Option<Location>, StorageError> {
        let mut last_read = self.last_read_transactions.lock();
        let entry = match last_read.iter().position(|(other, _)| *other == round) {
            Some(index) => last_read.remove(index),
            None => (round, self.read_required(round, Kind::Transactions)?),
        };
        let location = entry.1.get(&id).copied();
        last_read.push(entry);
        if last_read.len() > CACHED_ROUND_COUNT {
            last_read.remove(0);
        }
        Ok(location)
    }

    /// Atomically stores `changes` and the snapshot that they lead to.
    pub fn commit_changes(
        &self,
        snapshot: &Snapshot,
        pruning_state: PruningState,
        changes: &IndexChanges,
    ) -> Result<(), StorageError> {
        let mut values = vec![
            ((0, Kind::Snapshot), encode_value(snapshot)),
            ((0, Kind::PruningState), encode_value(&pruning_state)),
        ];
        values.extend(changes.locations.iter().map(|(key, value)| (*key, encode_value(value))));
        for (&round, added_transactions) in &changes.transactions {
            let mut transactions: TransactionLocations =
                self.read_optional(round, Kind::Transactions)?.unwrap_or_default();
            transactions.extend(added_transactions);
            values.push(((round, Kind::Transactions), encode_value(&transactions)));
        }
        self.commit_transaction(values, None)
    }

    /// Removes the entries of the rounds that `pruning_state` has pruned.
    pub fn remove_rounds(&self, pruning_state: PruningState) -> Result<(), StorageError> {
        let values = vec![((0, Kind::PruningState), encode_value(&pruning_state))];
        self.commit_transaction(values, Some(1..=pruning_state.current.round))
    }

    /// Returns whether most of the file is free. redb reuses free pages, but does not release them.
    pub fn is_sparse(&self) -> Result<bool, StorageError> {
        let ((min_length, ratio), length) = (COMPACTION_THRESHOLD, self.file.get_length()?);
        self.read_table(|table| {
            let (mut entries, mut used_length) = (table.iter()?, 0);
            while length > min_length.max(ratio * used_length) {
                let Some(entry) = entries.next() else { return Ok(true) };
                used_length += entry?.1.value().len() as u64;
            }
            Ok(false)
        })
    }

    /// Shortens the file. Reads wait meanwhile.
    pub fn compact_file(&self) -> Result<(), StorageError> {
        self.change_database(|database| {
            let database = database.as_mut().ok_or(redb::Error::PreviousIo)?;
            Ok(database.compact(CompactionMode::Maximum).map(drop)?)
        })
    }

    fn commit_transaction(
        &self,
        values: Entries,
        removed_rounds: Option<RangeInclusive<Round>>,
    ) -> Result<(), StorageError> {
        self.change_database(move |database| {
            let mut transaction =
                database.as_ref().ok_or(redb::Error::PreviousIo)?.begin_write()?;
            // A two-phase commit with the allocator state: no start scans the file.
            transaction.set_quick_repair(true);
            let mut table = transaction.open_table(TABLE)?;
            if let Some(rounds) = removed_rounds {
                table.retain_in(get_key_range(rounds), |_, _| false)?;
            }
            for ((round, kind), mut value) in values {
                let key = (round, kind as u8);
                value.extend(compute_checksum(&key, &value).to_le_bytes());
                table.insert(key, &value[..])?;
            }
            drop(table);
            Ok(transaction.commit()?)
        })?;
        self.last_read_transactions.lock().clear();
        Ok(())
    }

    fn read_optional<T: BorshDeserialize>(
        &self,
        round: Round,
        kind: Kind,
    ) -> Result<Option<T>, StorageError> {
        let key = (round, kind as u8);
        let stored =
            self.read_table(|table| Ok(table.get(key)?.map(|value| value.value().to_vec())))?;
        let Some(stored) = stored else { return Ok(None) };
        decode_entry(key, &stored)
            .map(Some)
            .ok_or_else(|| self.mark_damaged("a checksum does not match"))
    }

    /// Returns the default for an index without any commit.
    fn read_table<T: Default>(
        &self,
        read: impl FnOnce(ReadOnlyTable<(Round, u8), &[u8]>) -> Result<T, redb::Error>,
    ) -> Result<T, StorageError> {
        let database = self.database.read();
        self.guard_redb(|| {
            match database.as_ref().ok_or(redb::Error::PreviousIo)?.begin_read()?.open_table(TABLE)
            {
                Ok(table) => read(table),
                Err(redb::TableError::TableDoesNotExist(_)) => Ok(T::default()),
                Err(error) => Err(error.into()),
            }
        })
    }

    /// Runs `change`, which may write. Reads wait meanwhile, because a panic leaves redb locked.
    fn change_database(
        &self,
        change: impl FnOnce(&mut Option<Database>) -> Result<(), redb::Error> + Send + 'static,
    ) -> Result<(), StorageError> {
        let mut slot = self.database.write();
        self.guard_redb(|| {
            let mut database = slot.take();
            let operation = move || (change(&mut database), database);
            // Even if the file cannot be marked, the thread must not be used again.
            let Ok(Some((result, database))) =
                self.thread.invalidate_on_panic(&*self.file, operation)
            else {
                return Err(redb::Error::Corrupted("redb panicked".into()));
            };
            *slot = database;
            result
        })
    }

    fn guard_redb<T>(
        &self,
        operation: impl FnOnce() -> Result<T, redb::Error>,
    ) -> Result<T, StorageError> {
        if self.is_damaged() {
            return Err(StorageError::DamagedIndex("it is being rebuilt".into()));
        }
        match catch_unwind(AssertUnwindSafe(operation)) {
            Ok(Ok(value)) => Ok(value),
            Ok(Err(error)) if self.is_damaged() => Err(self.mark_damaged(error)),
            Ok(Err(redb::Error::Io(error))) if error.raw_os_error().is_some() => Err(error.into()),
            Ok(Err(redb::Error::PreviousIo)) => {
                Err(io::Error::other("an earlier write to the index failed").into())
            }
            Ok(Err(error)) => Err(self.mark_damaged(error)),
            Err(_) => Err(self.mark_damaged("redb panicked")),
        }
    }

    pub fn mark_damaged(&self, cause: impl ToString) -> StorageError {
        self.is_damaged.store(true, Ordering::SeqCst);
        StorageError::DamagedIndex(cause.to_string())
    }
}

fn get_key_range(rounds: RangeInclusive<Round>) -> RangeInclusive<(Round, u8)> {
    (*rounds.start(), 0)..=(*rounds.end(), u8::MAX)
}

/// Returns `None` if the entry is damaged.
fn decode_entry<T: BorshDeserialize>(key: (Round, u8), stored: &[u8]) -> Option<T> {
    borsh::from_slice(verify_entry(key, stored)?).ok()
}

/// Returns the value of an entry, if its checksum matches.
fn verify_entry(key: (Round, u8), stored: &[u8]) -> Option<&[u8]> {
    let (value, checksum) = stored.split_last_chunk()?;
    (compute_checksum(&key, value).to_le_bytes() == *checksum).then_some(value)
}

impl Drop for Index {
    fn drop(&mut self) {
        if self.is_damaged() {
            // Closing writes to the file, which may hold the next index by now.
            return std::mem::forget(self.database.get_mut().take());
        }
        let close =
            |database: &mut Option<_>| Ok(database.take().map_or(Ok(()), Database::close)?);
        if let Err(error) = self.change_database(close) {
            tracing::warn!(%error, "cannot close the index");
        }
    }
}

#[derive(Debug)]
struct Backend {
    file: Arc<dyn DiskFile>,
    /// Set by a failed read, which redb reports to other threads like a failed write.
    is_damaged: Arc<AtomicBool>,
}

impl redb::StorageBackend for Backend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.get_length()?)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.file.read_at(offset, buffer).inspect_err(|error| {
            self.is_damaged.fetch_or(is_missing_data(error), Ordering::SeqCst);
        })?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        Ok(self.file.set_length(length)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.file.sync()?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        Ok(self.file.write_at(offset, bytes)?)
    }
}
