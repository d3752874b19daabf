//! Durable storage: an append-only log for all data, and an index of its history.
//!
//! A receipt waits for two commits on a quorum of validators, so a commit is a single append. No
//! value is ever copied or rewritten. A start reads one snapshot of the open rounds and the log
//! after it, whatever the length of the ledger. See `journal/storage.md`.

mod directory;
mod disk;
mod error;
mod index;
mod log;
mod panic_guard;
mod service;
#[cfg(test)]
pub(crate) mod tests;
mod writer;

use std::sync::Arc;

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use zkpot_consensus::DurableState;
use zkpot_ledger::{FinalHeader, FinalRecord, Round, Transaction, TransactionId};

pub(crate) use self::directory::{DataDirectory, DirectoryIdentity, StoreFiles};
use self::disk::DiskFile;
pub use self::error::StorageError;
use self::index::{Index, IndexChanges, Kind, Snapshot};
use self::log::{Key, Location, read_value};
pub(crate) use self::service::{StorageService, report_damage};
pub(crate) use self::writer::StoreWriter;

/// The readable side of the storage. It shows every completed commit.
pub(crate) struct Store {
    log: Arc<dyn DiskFile>,
    index: Index,
    head: Mutex<Head>,
}

/// The result of the whole log, as far as the index does not have it.
#[derive(Clone)]
struct Head {
    snapshot: Snapshot,
    /// History that is not in the index yet.
    unindexed: IndexChanges,
    /// The length of the log at the index's snapshot.
    indexed_length: u64,
}

impl Store {
    /// Returns what the replica starts from, after verifying every value of the open rounds.
    pub fn load_state(&self) -> Result<DurableState, StorageError> {
        let Snapshot { ledger, reporting_state, journal, open_transactions, .. } =
            self.head.lock().snapshot.clone();
        let journal = journal.into_iter().map(|(round, location)| {
            let value = read_value(&*self.log, Key::Journal(round), location)?;
            Ok((round, decode_value(&value, location)?))
        });
        let stored_transactions = open_transactions.into_iter().map(|((round, id), location)| {
            read_value(&*self.log, Key::Transaction(round, id), location).map(|_| (round, id))
        });
        Ok(DurableState {
            ledger,
            reporting_state,
            journal: journal.collect::<Result<_, StorageError>>()?,
            stored_transactions: stored_transactions.collect::<Result<_, _>>()?,
        })
    }

    /// Returns the number of member banks in the newest stored configuration.
    pub fn count_banks(&self) -> usize {
        self.head.lock().snapshot.ledger.get_newest_configuration().get_member_count()
    }

    pub fn read_record(&self, round: Round) -> Result<Option<FinalRecord>, StorageError> {
        self.read_final_round(round, Kind::Record, Key::Record(round))
    }

    pub fn read_header(&self, round: Round) -> Result<Option<FinalHeader>, StorageError> {
        self.read_final_round(round, Kind::Header, Key::Header(round))
    }

    pub fn read_transaction(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<Option<Transaction>, StorageError> {
        let key = Key::Transaction(round, id);
        let location = self.find_transaction(round, id)?;
        location
            .map(|location| decode_value(&read_value(&*self.log, key, location)?, location))
            .transpose()
    }

    pub fn has_transaction(&self, round: Round, id: TransactionId) -> Result<bool, StorageError> {
        Ok(self.find_transaction(round, id)?.is_some())
    }

    /// Returns the activation round of each configuration after the genesis, in ascending order.
    pub fn get_activation_rounds(&self) -> Vec<Round> {
        self.head.lock().snapshot.activation_rounds.clone()
    }

    /// Returns the `ConfigurationTransition` of one of those rounds, decoded as `T`.
    pub fn read_transition<T: BorshDeserialize>(
        &self,
        activation_round: Round,
    ) -> Result<T, StorageError> {
        self.read_required(activation_round, Kind::Transition, Key::Transition(activation_round))
    }

    /// Brings the index up to date, which shortens the next start and frees memory. Calls must not
    /// overlap.
    pub fn update_index(&self) -> Result<(), StorageError> {
        let Head { snapshot, unindexed, indexed_length } = self.head.lock().clone();
        if snapshot.log_length == indexed_length {
            return Ok(());
        }
        self.index.commit_changes(&snapshot, &unindexed)?;
        let mut head = self.head.lock();
        head.unindexed.remove_committed(&unindexed);
        head.indexed_length = snapshot.log_length;
        Ok(())
    }

    fn read_final_round<T: BorshDeserialize>(
        &self,
        round: Round,
        kind: Kind,
        key: Key,
    ) -> Result<Option<T>, StorageError> {
        if !(1..=self.head.lock().snapshot.ledger.get_round()).contains(&round) {
            return Ok(None);
        }
        self.read_required(round, kind, key).map(Some)
    }

    /// A location only moves from the head to the index, so this order of look-ups misses none.
    fn read_required<T: BorshDeserialize>(
        &self,
        round: Round,
        kind: Kind,
        key: Key,
    ) -> Result<T, StorageError> {
        let location = self.head.lock().unindexed.locations.get(&(round, kind)).copied();
        let location = location.map_or_else(|| self.index.read_required(round, kind), Ok)?;
        decode_value(&read_value(&*self.log, key, location)?, location)
    }

    fn find_transaction(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<Option<Location>, StorageError> {
        let head = self.head.lock();
        if !(1..=head.snapshot.ledger.get_round()).contains(&round) {
            return Ok(head.snapshot.open_transactions.get(&(round, id)).copied());
        }
        let location =
            head.unindexed.transactions.get(&round).and_then(|transactions| transactions.get(&id));
        if location.is_some() || head.unindexed.contains_record(round) {
            return Ok(location.copied());
        }
        drop(head);
        self.index.find_transaction(round, id)
    }
}

fn decode_value<T: BorshDeserialize>(value: &[u8], location: Location) -> Result<T, StorageError> {
    borsh::from_slice(value).map_err(|error| StorageError::describe_damage(location.offset, error))
}
