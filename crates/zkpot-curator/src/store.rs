//! The curator's database of unreleased holdouts.
//!
//! A holdout is pending in the [`History`] from before its insertion until after its removal.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use redb::{
    CompactionMode, Database, Error, Key, ReadableDatabase, ReadableTable, TableDefinition,
    TableError, WriteTransaction,
};
use zkpot_files::list_directory;
use zkpot_ledger::{BenchmarkDigest, ChainId, Digest, Round};
use zkpot_model::Benchmark;

use crate::input_files::{create_private_directory, move_file, remove_input};
use crate::owner::run_as_owner;
use crate::{CuratorError, History};

/// Each [`Holdout`] by file name.
const HOLDOUTS: TableDefinition<&str, &[u8]> = TableDefinition::new("holdouts");
/// Each holdout's [`Benchmark`] by file name.
const BENCHMARKS: TableDefinition<&str, &[u8]> = TableDefinition::new("benchmarks");
/// The two tables in which release 0.2 kept its history.
const OLD_SCHEMAS: TableDefinition<[u8; 32], &[u8]> = TableDefinition::new("schemas");
const OLD_ROW_HASHES: TableDefinition<u64, ()> = TableDefinition::new("row_hashes");
/// Replaces them. Its type makes release 0.2 refuse the database, instead of accepting known rows.
const MIGRATION_MARKER: TableDefinition<(), ()> = TableDefinition::new("row_hashes");
/// The restored chains that the curator has run on.
const CHAIN_IDS: TableDefinition<[u8; 32], ()> = TableDefinition::new("chain_ids");
/// A copy of each holdout's file, from which it can be read again.
pub(crate) const SOURCES_DIRECTORY: &str = "sources";
const DATABASE_FILE: &str = "curator.redb";
const CACHE_LENGTH: usize = 64 << 20;

/// An accepted file whose release is not final yet. Each round is stored before the action that it
/// describes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Holdout {
    pub file_name: String,
    pub digest: BenchmarkDigest,
    pub schema_digest: Digest,
    /// Higher than that of each holdout that was stored when this one was accepted.
    pub sequence_number: u64,
    /// The last round for which an announcement was signed, or 0. It may become the cut-off round,
    /// so the rows stay secret until it is final.
    pub announcement_round: Round,
    /// Whether any byte of the rows may have been sent. They are then never announced again.
    pub is_exposed: bool,
}

/// Waits for the lock of the history in `state_directory`, on which a curator may be running.
pub fn open_history(state_directory: &Path) -> Result<History, CuratorError> {
    run_as_owner(state_directory, || {
        if !History::lock(state_directory)?.is_complete() {
            Store::open(state_directory)?;
        }
        let history = History::lock(state_directory)?;
        // A running curator has created them, so this changes nothing under it.
        history.create_subdirectories()?;
        Ok(history.tolerate_damage())
    })
}

pub(crate) struct Store {
    database: Database,
    state_directory: PathBuf,
}

impl Store {
    /// Opens or creates the database and the history, and locks the database.
    pub fn open(state_directory: &Path) -> Result<Self, CuratorError> {
        let history = History::lock(state_directory)?;
        // The `redb` crate panics on some damaged pages instead of returning an error.
        let database = match catch_unwind(|| open_database(state_directory)) {
            Ok(Err(Error::Io(error)))
                if matches!(
                    error.kind(),
                    io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData
                ) =>
            {
                return Err(CuratorError::DamagedDatabase);
            }
            // No release has written a format of `redb` that needs an upgrade.
            Ok(Err(Error::Corrupted(_) | Error::UpgradeRequired(_))) | Err(_) => {
                return Err(CuratorError::DamagedDatabase);
            }
            Ok(result) => result?,
        };
        let mut store = Self { database, state_directory: state_directory.to_owned() };
        if store.create_old_tables()? {
            if !history.is_complete() {
                store.import_history(&history)?;
            }
            store.delete_old_tables()?;
        } else if !history.is_complete() {
            return Err(CuratorError::MissingHistory);
        }
        history.create_subdirectories()?;
        history.replace_damaged_schemas()?;
        create_private_directory(&state_directory.join(SOURCES_DIRECTORY))?;
        // A backup of a running curator can have a database that is older than its history.
        store.repair_pending(&history)?;
        let digests = Vec::from_iter(store.list_holdouts()?.iter().map(|holdout| holdout.digest));
        if history.has_other_pending(&digests)? {
            // Its announcement is lost, so only an export shows whether it was uploaded after the backup.
            history.reset_covered_round()?;
        }
        // `sources/` is kept, because it can have the only copy of a file that such a database lacks.
        history.retain_pending(digests)?;
        Ok(store)
    }

    /// Writes each missing or damaged fingerprint again.
    pub fn repair_pending(&self, history: &History) -> Result<(), CuratorError> {
        for holdout in self.list_holdouts()? {
            if !history.is_pending(holdout.digest, &holdout.file_name) {
                history.insert_pending(&holdout.file_name, &self.load_benchmark(&holdout)?)?;
            }
        }
        Ok(())
    }

    pub fn get_state_directory(&self) -> &Path {
        &self.state_directory
    }

    /// Returns whether the database is missing or empty, although `sources/` has files of its holdouts.
    pub fn is_database_lost(state_directory: &Path) -> Result<bool, CuratorError> {
        let is_empty = match state_directory.join(DATABASE_FILE).metadata() {
            Ok(metadata) => metadata.len() == 0,
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        Ok(is_empty && !list_directory(&state_directory.join(SOURCES_DIRECTORY))?.is_empty())
    }

    /// Replaces a damaged database with an empty one. That of release 0.2 also has the history, so it stays.
    pub fn replace_database(state_directory: &Path) -> Result<Self, CuratorError> {
        if !History::lock(state_directory)?.is_complete() {
            return Err(CuratorError::DamagedDatabase);
        }
        let path = state_directory.join(DATABASE_FILE);
        move_file(&path, &path.with_extension("damaged"))?;
        Self::open(state_directory)
    }

    pub fn lock_history(&self) -> Result<History, CuratorError> {
        Ok(History::lock(&self.state_directory)?)
    }

    pub fn get_source_path(&self, file_name: &str) -> PathBuf {
        self.state_directory.join(SOURCES_DIRECTORY).join(file_name)
    }

    /// Returns whether the database still needs the migration, as a new one does too.
    fn create_old_tables(&self) -> Result<bool, Error> {
        if let Err(TableError::TableTypeMismatch { .. }) =
            self.database.begin_read()?.open_table(OLD_ROW_HASHES)
        {
            return Ok(false);
        }
        self.commit_update(|transaction| {
            transaction.open_table(HOLDOUTS)?;
            transaction.open_table(OLD_SCHEMAS)?;
            transaction.open_table(OLD_ROW_HASHES)?;
            Ok(())
        })?;
        Ok(true)
    }

    fn import_history(&self, history: &History) -> Result<(), CuratorError> {
        history.clear_directory()?;
        for holdout in self.list_holdouts()? {
            history.insert_pending(&holdout.file_name, &self.load_benchmark(&holdout)?)?;
            if holdout.is_exposed {
                history.begin_release(holdout.digest)?;
            }
        }
        let open_table = || Ok::<_, Error>(self.database.begin_read()?.open_table(OLD_ROW_HASHES)?);
        let table = open_table()?;
        let entries = table.iter().map_err(Error::from)?;
        let hashes = entries.map(|entry| Ok(entry.map_err(Error::from)?.0.value()));
        history.import_rows(self.list_values(OLD_SCHEMAS)?, hashes)
    }

    fn delete_old_tables(&mut self) -> Result<(), Error> {
        self.commit_update(|transaction| {
            transaction.delete_table(OLD_SCHEMAS)?;
            transaction.delete_table(OLD_ROW_HASHES)?;
            transaction.open_table(MIGRATION_MARKER)?;
            Ok(())
        })?;
        self.database.compact(CompactionMode::default())?;
        Ok(())
    }

    /// Adds the rows of each holdout that was announced up to `last_round` of the previous chain to
    /// the history, unless [`Self::enter_chain`] has run for `chain_id`. This directory may be a
    /// backup, after which they were uploaded, and then an export of those rounds can have them.
    pub fn exclude_announced_holdouts(
        &self,
        chain_id: ChainId,
        last_round: Round,
    ) -> Result<(), CuratorError> {
        if self.has_entered_chain(chain_id)? {
            return Ok(());
        }
        let history = self.lock_history()?;
        let progress = history.read_scan_progress()?;
        for holdout in self.list_holdouts()? {
            let is_announced = match holdout.announcement_round {
                // The database can be older than the history.
                0 => progress.is_unread(holdout.digest),
                round => round <= last_round,
            };
            // `is_exposed` stays unset, or one that the new chain lists would be released unchecked.
            if is_announced && !holdout.is_exposed && !history.is_withdrawn(holdout.digest) {
                let benchmark = self.load_benchmark(&holdout)?;
                history.insert_benchmark(holdout.file_name, &benchmark)?;
            }
        }
        Ok(())
    }

    pub fn has_entered_chain(&self, chain_id: ChainId) -> Result<bool, Error> {
        match self.database.begin_read()?.open_table(CHAIN_IDS) {
            Err(TableError::TableDoesNotExist(_)) => Ok(false),
            table => Ok(table?.get(chain_id.0)?.is_some()),
        }
    }

    /// Forgets the rounds of all announcements, the first time that a restored chain is used, and
    /// returns whether it is. `is_uploaded` tells which holdouts were exposed after a backup.
    pub fn enter_chain(
        &self,
        chain_id: ChainId,
        is_uploaded: impl Fn(&Holdout) -> bool,
    ) -> Result<bool, Error> {
        let (holdouts, mut is_new) = (self.list_holdouts()?, false);
        self.commit_update(|transaction| {
            if transaction.open_table(CHAIN_IDS)?.insert(chain_id.0, ())?.is_some() {
                return Ok(());
            }
            is_new = true;
            holdouts.into_iter().try_for_each(|holdout| {
                let is_exposed = holdout.is_exposed || is_uploaded(&holdout);
                write_holdout(
                    transaction,
                    &Holdout { announcement_round: 0, is_exposed, ..holdout },
                )
            })
        })?;
        Ok(is_new)
    }

    /// Returns the holdouts in order of file name.
    pub fn list_holdouts(&self) -> Result<Vec<Holdout>, Error> {
        self.list_values(HOLDOUTS)
    }

    pub fn load_benchmark(&self, holdout: &Holdout) -> Result<Benchmark, Error> {
        let encoding = self
            .database
            .begin_read()?
            .open_table(BENCHMARKS)?
            .get(&*holdout.file_name)?
            .map(|entry| entry.value().to_vec());
        Ok(borsh::from_slice(&encoding.ok_or(io::Error::from(io::ErrorKind::NotFound))?)?)
    }

    pub fn insert_holdout(
        &self,
        history: &History,
        holdout: &Holdout,
        benchmark: &Benchmark,
    ) -> Result<(), CuratorError> {
        history.insert_pending(&holdout.file_name, benchmark)?;
        Ok(self.commit_update(|transaction| {
            let encoding = borsh::to_vec(benchmark)?;
            transaction.open_table(BENCHMARKS)?.insert(&*holdout.file_name, &*encoding)?;
            write_holdout(transaction, holdout)
        })?)
    }

    pub fn update_holdout(&self, holdout: &Holdout) -> Result<(), Error> {
        self.commit_update(|transaction| write_holdout(transaction, holdout))
    }

    /// Records that banks may know the rows of `holdout`, and returns them.
    pub fn expose_holdout(
        &self,
        history: &History,
        holdout: &Holdout,
    ) -> Result<Benchmark, CuratorError> {
        if !holdout.is_exposed {
            self.update_holdout(&Holdout { is_exposed: true, ..holdout.clone() })?;
        }
        let benchmark = self.load_benchmark(holdout)?;
        history.insert_benchmark(holdout.file_name.clone(), &benchmark)?;
        Ok(benchmark)
    }

    /// Removes `holdout`. Unless its rows were exposed, a later file may have them again.
    pub fn remove_holdout(&self, history: &History, holdout: &Holdout) -> Result<(), CuratorError> {
        if holdout.is_exposed {
            self.expose_holdout(history, holdout)?;
        }
        self.commit_update(|transaction| {
            transaction.open_table(BENCHMARKS)?.remove(&*holdout.file_name)?;
            transaction.open_table(HOLDOUTS)?.remove(&*holdout.file_name)?;
            Ok(())
        })?;
        self.remove_obsolete_pending(history)
    }

    fn remove_obsolete_pending(&self, history: &History) -> Result<(), CuratorError> {
        let holdouts = self.list_holdouts()?;
        for path in list_directory(&self.state_directory.join(SOURCES_DIRECTORY))? {
            if holdouts.iter().all(|holdout| self.get_source_path(&holdout.file_name) != path) {
                remove_input(&path)?;
            }
        }
        Ok(history.retain_pending(holdouts.iter().map(|holdout| holdout.digest).collect())?)
    }

    fn list_values<K: Key, V: BorshDeserialize>(
        &self,
        definition: TableDefinition<K, &[u8]>,
    ) -> Result<Vec<V>, Error> {
        let table = self.database.begin_read()?.open_table(definition)?;
        table.iter()?.map(|entry| Ok(borsh::from_slice(entry?.1.value())?)).collect()
    }

    fn commit_update(
        &self,
        update: impl FnOnce(&WriteTransaction) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut transaction = self.database.begin_write()?;
        // Otherwise the start after a kill reads the whole database.
        transaction.set_quick_repair(true);
        update(&transaction)?;
        Ok(transaction.commit()?)
    }
}

fn open_database(state_directory: &Path) -> Result<Database, Error> {
    let path = state_directory.join(DATABASE_FILE);
    // The database holds secret rows, so it is created with mode 0600.
    File::options().append(true).create(true).mode(0o600).open(&path)?;
    let mut database = Database::builder().set_cache_size(CACHE_LENGTH).create(path)?;
    // A read verifies no checksum, and a copy can have pages of several commits.
    database.check_integrity()?;
    File::open(state_directory)?.sync_all()?;
    Ok(database)
}

fn write_holdout(transaction: &WriteTransaction, holdout: &Holdout) -> Result<(), Error> {
    transaction.open_table(HOLDOUTS)?.insert(&*holdout.file_name, &*borsh::to_vec(holdout)?)?;
    Ok(())
}
