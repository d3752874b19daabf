//! Durable storage: an append-only log with an index, and immutable packs that replace its old part.
//!
//! A receipt waits for a commit on a quorum of validators, so a commit is a single append. A start
//! reads one snapshot of the open rounds and the log after it, whatever the length of the ledger. See
//! `journal/storage.md` and `journal/packs.md`.

mod directory;
mod disk;
mod error;
mod frame_reader;
mod frame_tag;
mod gap_tracker;
mod index;
mod index_copy;
mod items;
mod log;
mod missing_values;
mod origin;
mod packed_reads;
mod packs;
mod panic_guard;
mod pruning;
mod replay;
mod stop_file;
mod stored_record;
#[cfg(any(test, feature = "test-support"))]
pub mod testing;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::BorshDeserialize;
use parking_lot::{Mutex, RwLock};
use zkpot_consensus::{DataOrigin, DurableState};
use zkpot_ledger::{
    ACTIVATION_DELAY, Configuration, FinalHeader, FinalRecord, RecordHash, Round, Transaction,
    TransactionId,
};

pub use self::directory::{DataDirectory, DirectoryIdentity, IdentityFile, StoreFiles};
pub use self::disk::DiskFile;
pub use self::error::{StorageError, is_transient};
use self::frame_reader::FrameReader;
use self::frame_tag::FrameKey;
use self::index::{Index, IndexChanges, Kind, Snapshot};
use self::log::{Key, Location, read_value};
pub use self::origin::{Origin, OriginFile};
pub use self::packs::{PACK_NAME, PackedRound, Packs, ShardWriter};
pub use self::pruning::PruningHost;
use self::pruning::PruningState;
pub use self::stored_record::StoredRecord;
pub use self::writer::{Repair, StoreWriter};

/// The readable side of the storage. It shows every completed commit.
pub struct Store {
    log: Arc<dyn DiskFile>,
    frame_key: FrameKey,
    packs: Arc<Packs>,
    pruning_state: Mutex<PruningState>,
    genesis: Arc<Configuration>,
    index: RwLock<Arc<Index>>,
    /// Held during each update or rebuild of the index.
    index_lock: Mutex<()>,
    head: Mutex<Head>,
    /// The rounds in which damage was found since the last [`Store::take_damaged_rounds`].
    damaged_rounds: Mutex<BTreeSet<Round>>,
    /// The rounds of which the log lacks a value, as far as known. `None` while they are determined.
    incomplete_rounds: Mutex<Option<BTreeSet<Round>>>,
    /// Whether a look-up has failed in another round since [`Store::verify_suspected_index`].
    is_index_suspected: AtomicBool,
    /// The next result of [`Store::take_replay_damage_count`].
    replay_damage_count: Mutex<u64>,
    /// The next result of [`Store::take_transient_failure`].
    has_transient_failure: AtomicBool,
    /// Whether the start has found that journal entries of the open rounds may be missing.
    has_lost_journal_entries: bool,
}

/// The result of the whole log, as far as the index does not have it.
#[derive(Clone)]
struct Head {
    snapshot: Snapshot,
    /// History that is not in the index yet.
    unindexed: IndexChanges,
    /// The length of the log at the index's snapshot.
    indexed_length: u64,
    /// The highest round whose record the log has. After a gap it exceeds the ledger's.
    max_record_round: Round,
}

impl Store {
    /// Returns what the replica starts from, without the damaged values of the open rounds.
    pub fn load_state(&self) -> Result<DurableState, StorageError> {
        let Snapshot { ledger, mut reporting_state, open_transactions, coverage, .. } =
            self.head.lock().snapshot.clone();
        // After damage to a record, the ledger ends before it. Only reported rounds are pruned.
        let max_reported_round = reporting_state.reported_round.max(self.get_pruned_round());
        if max_reported_round > ledger.get_round() {
            let round = ledger.get_round() + 1;
            tracing::error!(
                round,
                "a reported record is damaged; recovery needs a peer that has it"
            );
        }
        reporting_state.reported_round = reporting_state.reported_round.min(ledger.get_round());
        reporting_state.backfilled_round = self.get_backfilled_round().min(ledger.get_round());
        let mut journal: Vec<_> = (self.read_journal()?.into_iter())
            .map(|(round, value)| Ok((round, borsh::from_slice(&value)?)))
            .collect::<Result<_, StorageError>>()?;
        for entry in self.read_stop_entries()? {
            if journal.iter().all(|(_, other)| *other != entry) {
                journal.push((ledger.get_round() + 1, entry));
            }
        }
        let mut stored_transactions = Vec::new();
        for ((round, id), location) in open_transactions {
            if round > ledger.get_round()
                && self.read_if_intact(Key::Transaction(round, id), location)?.is_some()
            {
                stored_transactions.push((round, id));
            }
        }
        Ok(DurableState {
            ledger,
            coverage,
            reporting_state,
            journal,
            stored_transactions,
            max_reported_round,
            origin: DataOrigin::Original,
        })
    }

    /// Returns whether damage may have removed a ballot, manifest or admission of an open round.
    pub fn has_lost_journal_entries(&self) -> bool {
        self.has_lost_journal_entries
    }

    /// Returns the configuration of round 1.
    pub fn get_genesis(&self) -> &Arc<Configuration> {
        &self.genesis
    }

    /// Returns the round and the hash of the last record.
    pub fn get_last_record(&self) -> (Round, RecordHash) {
        let ledger = &self.head.lock().snapshot.ledger;
        (ledger.get_round(), ledger.get_record_hash())
    }

    /// Returns the end offset of the last commit.
    pub fn get_log_length(&self) -> u64 {
        self.head.lock().snapshot.log_length
    }

    /// Returns whether `round` is final and its record is stored, if perhaps damaged.
    pub fn has_record(&self, round: Round) -> bool {
        self.head.lock().snapshot.has_record(round)
    }

    /// Returns the round up to which transactions may be absent, because the peers had pruned them.
    pub fn get_skipped_round(&self) -> Round {
        self.head.lock().snapshot.coverage.skipped_round
    }

    /// Returns whether the absence of one of the transactions of `round` is damage.
    pub fn is_backfilled(&self, round: Round) -> bool {
        // The writes are in the opposite order, so no skipped round passes as backfilled.
        round <= self.get_backfilled_round() && round > self.get_skipped_round()
    }

    /// Returns the round up to which every transaction has been verified and stored, or skipped.
    pub fn get_backfilled_round(&self) -> Round {
        let backfilled_round = self.head.lock().snapshot.reporting_state.backfilled_round;
        backfilled_round.max(self.get_pruned_round())
    }

    /// Returns the number of member banks in the newest stored configuration.
    pub fn count_banks(&self) -> usize {
        self.head.lock().snapshot.ledger.get_newest_configuration().get_member_count()
    }

    /// Returns the record of `round`, from the log or from its pack.
    pub fn read_record(&self, round: Round) -> Result<Option<FinalRecord>, StorageError> {
        self.read_final_round(round, Kind::Record, Key::Record(round), Packs::read_record)
    }

    /// Returns the certified header of `round`, from the log or from its pack.
    pub fn read_header(&self, round: Round) -> Result<Option<FinalHeader>, StorageError> {
        self.read_final_round(round, Kind::Header, Key::Header(round), Packs::read_header)
    }

    /// Fails with [`StorageError::PrunedProof`], which is no damage, for a submission in a pack.
    pub fn read_transaction(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<Option<Transaction>, StorageError> {
        let key = Key::Transaction(round, id);
        let read = |location| decode_value(&read_value(&*self.log, key, location)?, location);
        let read_log = || self.find_transaction(round, id)?.map(read).transpose();
        let read_pack = || self.packs.read_transaction(round, id);
        self.read_log_or_pack(round, read_log, read_pack).inspect_err(|error| {
            if !matches!(error, StorageError::PrunedProof { .. }) {
                self.record_failure(round, error);
            }
        })
    }

    /// Like [`Store::read_transaction`], but the absence of a transaction that a backfilled record
    /// lists is damage. An index that was rebuilt from a damaged log has no entry for it.
    pub fn read_recorded_transaction(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<Option<Transaction>, StorageError> {
        // A skipped round can have transactions that its record does not list.
        if !self.has_record(round) {
            return Ok(None);
        }
        let is_backfilled = self.is_backfilled(round);
        let transaction = self.read_transaction(round, id)?;
        if transaction.is_none()
            && is_backfilled
            && let Some(FinalRecord { record, .. }) = self.read_record(round)?
            && record.entries.iter().any(|entry| entry.header.compute_id() == id)
        {
            return Err(self.report_missing_transaction(round));
        }
        Ok(transaction)
    }

    /// Returns whether the transaction `id` of `round` is stored.
    pub fn has_transaction(&self, round: Round, id: TransactionId) -> Result<bool, StorageError> {
        let read_log = || Ok(self.find_transaction(round, id)?.is_some());
        let read_pack = || Ok(self.packs.read_record(round)?.record.find_entry_index(id).is_some());
        self.read_log_or_pack(round, read_log, read_pack)
            .inspect_err(|error| self.record_failure(round, error))
    }

    /// Returns the activation round of each configuration after the genesis, in ascending order.
    pub fn get_activation_rounds(&self) -> Vec<Round> {
        self.head.lock().snapshot.activation_rounds.clone()
    }

    /// Returns those after `after_round`, or `None` if a record that is not stored yet may add one.
    pub fn list_activation_rounds_after(&self, after_round: Round) -> Option<Vec<Round>> {
        let Snapshot { activation_rounds, coverage, .. } = &self.head.lock().snapshot;
        let later_rounds = activation_rounds.iter().copied().filter(|round| *round > after_round);
        (!coverage.lacks_configuration(after_round)).then(|| later_rounds.collect())
    }

    /// Returns the `ConfigurationTransition` of one of those rounds, decoded as `T`.
    pub fn read_transition<T: BorshDeserialize>(
        &self,
        activation_round: Round,
    ) -> Result<T, StorageError> {
        let key = Key::Transition(activation_round);
        self.read_permanent(activation_round, Kind::Transition, key).inspect_err(|error| {
            // The absence of any other round is no damage.
            if self.get_activation_rounds().contains(&activation_round) {
                self.record_failure(activation_round - ACTIVATION_DELAY, error);
            }
        })
    }

    /// Brings the index up to date, which shortens the next start and frees memory. After damage,
    /// the changes stay in memory until [`Store::rebuild_index`].
    pub fn update_index(&self) -> Result<(), StorageError> {
        let _guard = self.index_lock.lock();
        let head = self.head.lock().clone();
        if head.snapshot.log_length == head.indexed_length {
            return Ok(());
        }
        self.commit_head(&self.get_index(), head)
    }

    /// Returns whether the index must be rebuilt.
    pub fn is_index_damaged(&self) -> bool {
        self.get_index().is_damaged()
    }

    /// Returns whether a start would find the journal, and every commit that the index lacks.
    pub fn is_head_intact(&self) -> Result<bool, StorageError> {
        let head = self.head.lock();
        let (range, journal) =
            (head.indexed_length..head.snapshot.log_length, head.snapshot.journal.clone());
        drop(head);
        let is_intact = |(round, location): (Round, Location)| {
            read_value(&*self.log, Key::Journal(round), location).is_ok()
        };
        let is_intact = self.log.get_length()? >= range.end
            && journal.into_iter().all(is_intact)
            && self.create_frame_reader(|_| true).read_frames(range, |_, _| Ok(()))?;
        if !is_intact {
            self.record_open_damage();
        }
        Ok(is_intact)
    }

    /// Returns the rounds in which a read, a commit or the start has found damage since the last
    /// call. Damage to the log's structure counts for the open rounds.
    pub fn take_damaged_rounds(&self) -> BTreeSet<Round> {
        std::mem::take(&mut self.damaged_rounds.lock())
    }

    /// Returns 1 at the first call if the start has skipped damage in the log, and otherwise 0.
    pub fn take_replay_damage_count(&self) -> u64 {
        std::mem::take(&mut self.replay_damage_count.lock())
    }

    /// Removes `round` from the next result of [`Store::take_damaged_rounds`].
    pub fn record_repair(&self, round: Round) {
        self.damaged_rounds.lock().remove(&round);
    }

    /// Returns whether a read has failed without any damage since the last call.
    pub fn take_transient_failure(&self) -> bool {
        self.has_transient_failure.swap(false, Ordering::SeqCst)
    }

    fn record_failure(&self, round: Round, error: &StorageError) {
        self.suspect_index(error);
        match error.is_transient() {
            true => self.has_transient_failure.store(true, Ordering::SeqCst),
            false => self.record_damage(round),
        }
    }

    fn record_damage(&self, round: Round) {
        self.damaged_rounds.lock().insert(round);
    }

    fn record_open_damage(&self) {
        let (round, _) = self.get_last_record();
        self.damaged_rounds.lock().extend(round + 1..=round + ACTIVATION_DELAY);
    }

    fn create_frame_reader<'a>(
        &'a self,
        pause_after: impl FnMut(u64) -> bool + 'a,
    ) -> FrameReader<'a> {
        FrameReader::new(&*self.log, &self.frame_key, pause_after)
    }

    fn get_index(&self) -> Arc<Index> {
        Arc::clone(&self.index.read())
    }

    fn commit_head(&self, index: &Index, committed: Head) -> Result<(), StorageError> {
        let pruning_state = *self.pruning_state.lock();
        index.commit_changes(&committed.snapshot, pruning_state, &committed.unindexed)?;
        let mut head = self.head.lock();
        head.unindexed.remove_committed(&committed.unindexed);
        head.indexed_length = committed.snapshot.log_length;
        Ok(())
    }

    /// Returns the encoded journal entries that are intact.
    fn read_journal(&self) -> Result<Vec<(Round, Vec<u8>)>, StorageError> {
        let (locations, mut journal) = (self.head.lock().snapshot.journal.clone(), Vec::new());
        for (round, location) in locations {
            let value = self.read_if_intact(Key::Journal(round), location)?;
            journal.extend(value.map(|value| (round, value)));
        }
        Ok(journal)
    }

    /// Reads a value of an open round.
    fn read_if_intact(
        &self,
        key: Key,
        location: Location,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        match read_value(&*self.log, key, location) {
            Err(error @ StorageError::DamagedLog { .. }) => {
                tracing::error!(%error, "a value of an open round is damaged");
                self.record_open_damage();
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn read_final_round<T: BorshDeserialize>(
        &self,
        round: Round,
        kind: Kind,
        key: Key,
        read_pack: impl FnOnce(&Packs, Round) -> Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        if !self.has_record(round) {
            return Ok(None);
        }
        let read_log = || self.read_required(round, kind, key);
        let result = self.read_log_or_pack(round, read_log, || read_pack(&self.packs, round));
        result.map(Some).inspect_err(|error| self.record_failure(round, error))
    }

    fn read_required<T: BorshDeserialize>(
        &self,
        round: Round,
        kind: Kind,
        key: Key,
    ) -> Result<T, StorageError> {
        let location = self.find_location(round, kind)?;
        decode_value(&read_value(&*self.log, key, location)?, location)
    }

    /// A location only moves from the head to the index, so this order of look-ups misses none.
    fn find_location(&self, round: Round, kind: Kind) -> Result<Location, StorageError> {
        let location = self.head.lock().unindexed.locations.get(&(round, kind)).copied();
        location.map_or_else(|| self.get_index().read_required(round, kind), Ok)
    }

    fn find_transaction(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<Option<Location>, StorageError> {
        let head = self.head.lock();
        if !head.snapshot.has_record(round) {
            return Ok(head.snapshot.open_transactions.get(&(round, id)).copied());
        }
        let location =
            head.unindexed.transactions.get(&round).and_then(|transactions| transactions.get(&id));
        if location.is_some() {
            return Ok(location.copied());
        }
        let is_unindexed = head.unindexed.contains_record(round);
        drop(head);
        match self.get_index().find_transaction(round, id) {
            Err(StorageError::MissingValue { .. }) if is_unindexed => Ok(None),
            result => result,
        }
    }
}

fn decode_value<T: BorshDeserialize>(value: &[u8], location: Location) -> Result<T, StorageError> {
    borsh::from_slice(value).map_err(|error| StorageError::describe_damage(location.offset, error))
}
