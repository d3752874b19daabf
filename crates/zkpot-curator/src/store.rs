//! The curator's database: its unreleased holdouts, and a hash of every row that it has accepted.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use redb::{
    Database, Error, Key, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction,
};
use sha2::{Digest as _, Sha256};
use zkpot_ledger::{BenchmarkDigest, ChainId, Digest, Round};
use zkpot_model::{Benchmark, FeatureSchema};

/// Each [`Holdout`] by file name.
const HOLDOUTS: TableDefinition<&str, &[u8]> = TableDefinition::new("holdouts");
/// Each holdout's [`Benchmark`] by file name.
const BENCHMARKS: TableDefinition<&str, &[u8]> = TableDefinition::new("benchmarks");
/// Each [`FeatureSchema`] under which rows may have been hashed, by digest.
const SCHEMAS: TableDefinition<[u8; 32], &[u8]> = TableDefinition::new("schemas");
const ROW_HASHES: TableDefinition<u64, ()> = TableDefinition::new("row_hashes");
/// The restored chains that the curator has run on.
const CHAIN_IDS: TableDefinition<[u8; 32], ()> = TableDefinition::new("chain_ids");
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

pub(crate) struct Store(Database);

impl Store {
    /// Opens or creates the database at `path`, and locks it.
    pub fn open(path: &Path) -> Result<Self, Error> {
        // The database holds secret rows, so it is created with mode 0600.
        File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(path)?;
        let store = Self(Database::builder().set_cache_size(CACHE_LENGTH).create(path)?);
        store.commit_update(|transaction| {
            transaction.open_table(HOLDOUTS)?;
            transaction.open_table(ROW_HASHES)?;
            Ok(())
        })?;
        File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()?;
        Ok(store)
    }

    /// Stores `schemas`, and returns them together with those of all earlier calls.
    pub fn add_schemas(&self, schemas: &[FeatureSchema]) -> Result<Vec<FeatureSchema>, Error> {
        self.commit_update(|transaction| {
            let mut table = transaction.open_table(SCHEMAS)?;
            for schema in schemas {
                table.insert(schema.get_digest(), &*borsh::to_vec(schema)?)?;
            }
            Ok(())
        })?;
        self.list_values(SCHEMAS)
    }

    /// Forgets the rounds of all announcements, the first time that a restored chain is used.
    pub fn enter_chain(&self, chain_id: ChainId) -> Result<(), Error> {
        let holdouts = self.list_holdouts()?;
        self.commit_update(|transaction| {
            if transaction.open_table(CHAIN_IDS)?.insert(chain_id.0, ())?.is_some() {
                return Ok(());
            }
            holdouts.into_iter().try_for_each(|holdout| {
                write_holdout(transaction, &Holdout { announcement_round: 0, ..holdout })
            })
        })
    }

    /// Returns the holdouts in order of file name.
    pub fn list_holdouts(&self) -> Result<Vec<Holdout>, Error> {
        self.list_values(HOLDOUTS)
    }

    pub fn load_benchmark(&self, holdout: &Holdout) -> Result<Benchmark, Error> {
        let encoding = self
            .0
            .begin_read()?
            .open_table(BENCHMARKS)?
            .get(&*holdout.file_name)?
            .map(|entry| entry.value().to_vec());
        Ok(borsh::from_slice(&encoding.ok_or(io::Error::from(io::ErrorKind::NotFound))?)?)
    }

    /// Returns for each row of `benchmark` whether an accepted holdout had the same features.
    pub fn find_repeated_rows(&self, benchmark: &Benchmark) -> Result<Vec<bool>, Error> {
        let table = self.0.begin_read()?.open_table(ROW_HASHES)?;
        benchmark.iter_rows().map(|row| Ok(table.get(hash_row(row))?.is_some())).collect()
    }

    /// Makes the rows of `benchmark` count as repeated.
    pub fn insert_rows(&self, benchmark: &Benchmark) -> Result<(), Error> {
        self.commit_update(|transaction| write_row_hashes(transaction, benchmark))
    }

    pub fn insert_holdout(&self, holdout: &Holdout, benchmark: &Benchmark) -> Result<(), Error> {
        self.commit_update(|transaction| {
            write_row_hashes(transaction, benchmark)?;
            let encoding = borsh::to_vec(benchmark)?;
            transaction.open_table(BENCHMARKS)?.insert(&*holdout.file_name, &*encoding)?;
            write_holdout(transaction, holdout)
        })
    }

    pub fn update_holdout(&self, holdout: &Holdout) -> Result<(), Error> {
        self.commit_update(|transaction| write_holdout(transaction, holdout))
    }

    /// Removes `holdout`. Unless its rows were exposed, a later file may have them again.
    pub fn remove_holdout(&self, holdout: &Holdout) -> Result<(), Error> {
        let unexposed = (!holdout.is_exposed).then(|| self.load_benchmark(holdout)).transpose()?;
        self.commit_update(|transaction| {
            let mut row_hashes = transaction.open_table(ROW_HASHES)?;
            for row in unexposed.iter().flat_map(Benchmark::iter_rows) {
                row_hashes.remove(hash_row(row))?;
            }
            transaction.open_table(BENCHMARKS)?.remove(&*holdout.file_name)?;
            transaction.open_table(HOLDOUTS)?.remove(&*holdout.file_name)?;
            Ok(())
        })
    }

    fn list_values<K: Key, V: BorshDeserialize>(
        &self,
        definition: TableDefinition<K, &[u8]>,
    ) -> Result<Vec<V>, Error> {
        let table = self.0.begin_read()?.open_table(definition)?;
        table.iter()?.map(|entry| Ok(borsh::from_slice(entry?.1.value())?)).collect()
    }

    fn commit_update(
        &self,
        update: impl FnOnce(&WriteTransaction) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut transaction = self.0.begin_write()?;
        // Otherwise the start after a kill reads the whole database.
        transaction.set_quick_repair(true);
        update(&transaction)?;
        Ok(transaction.commit()?)
    }
}

fn write_row_hashes(transaction: &WriteTransaction, benchmark: &Benchmark) -> Result<(), Error> {
    let mut row_hashes = transaction.open_table(ROW_HASHES)?;
    for row in benchmark.iter_rows() {
        row_hashes.insert(hash_row(row), ())?;
    }
    Ok(())
}

fn write_holdout(transaction: &WriteTransaction, holdout: &Holdout) -> Result<(), Error> {
    transaction.open_table(HOLDOUTS)?.insert(&*holdout.file_name, &*borsh::to_vec(holdout)?)?;
    Ok(())
}

/// A collision only leaves one new row out.
fn hash_row(features: &[i16]) -> u64 {
    let hash =
        Sha256::digest(Vec::from_iter(features.iter().flat_map(|value| value.to_le_bytes())));
    u64::from_le_bytes(*hash.first_chunk().expect("SHA-256 has 32 bytes"))
}
