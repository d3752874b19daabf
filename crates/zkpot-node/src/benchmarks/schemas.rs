//! Finds a public benchmark by its feature schema, so that banks can build models before any round
//! has that schema.

use std::path::{Path, PathBuf};
use std::{fs, io};

use borsh::BorshDeserialize;
use zkpot_files::{Access, IfExists, create_directory, write_atomically};
use zkpot_ledger::{BenchmarkDigest, Digest};
use zkpot_model::{Benchmark, FeatureSchema};

use super::lookup::FileSummary;
use super::{BenchmarkStore, ImportError};
use crate::StorageError;

/// Has one file per schema, named by its digest, with the hexadecimal digest of a benchmark.
const SCHEMA_DIRECTORY: &str = "schemas";

impl BenchmarkStore {
    /// Returns the stored benchmark that was last indexed under `schema_digest`. It blocks.
    pub fn find_schema_benchmark(&self, schema_digest: Digest) -> Option<BenchmarkDigest> {
        let path = self.get_schema_directory().join(schema_digest.to_string());
        let digest = fs::read_to_string(path).ok()?.parse().ok()?;
        self.contains_benchmark(digest).then_some(digest)
    }

    /// Indexes the stored benchmark `digest` under its schema, unless it is a holdout. It blocks.
    pub fn index_by_schema(&self, digest: BenchmarkDigest) -> Result<(), StorageError> {
        let _guard = self.import_lock.lock();
        let Preamble { salt, summary: FileSummary { schema_digest, .. } } =
            read_preamble(&self.get_path(digest))?;
        if salt != Benchmark::PUBLIC_SALT {
            return Ok(());
        }
        self.mark_public(digest)?;
        let previous = self.find_schema_benchmark(schema_digest);
        if previous == Some(digest) {
            return Ok(());
        }
        // An earlier release has not marked it, and no scrub may have read it since.
        previous.map_or(Ok(()), |previous| self.mark_public(previous))?;
        let directory = self.get_schema_directory();
        create_directory(&directory, Access::OwnerOnly).map_err(StorageError::Io)?;
        let (path, text) = (directory.join(schema_digest.to_string()), digest.to_string());
        write_atomically(&path, text.as_bytes(), Access::OwnerOnly, IfExists::Replace)
            .map_err(StorageError::File)?;
        // The exchange tells the peers.
        self.inventory.send_modify(|_| {});
        Ok(())
    }

    /// Likewise indexes `digest`, but replaces no benchmark that its schema has already.
    pub(super) fn repair_schema_index(&self, digest: BenchmarkDigest) {
        let Ok(Preamble { salt, summary }) = read_preamble(&self.get_path(digest)) else { return };
        let result = match self.find_schema_benchmark(summary.schema_digest) {
            _ if salt != Benchmark::PUBLIC_SALT => Ok(()),
            Some(_) => self.mark_public(digest),
            None => self.index_by_schema(digest),
        };
        if let Err(error) = result {
            // The next check of the file repeats it.
            tracing::error!(%digest, %error, "cannot index a benchmark by its schema");
        }
    }

    fn get_schema_directory(&self) -> PathBuf {
        self.inventory.borrow().directory.join(SCHEMA_DIRECTORY)
    }
}

/// What precedes the rows of a benchmark file, which may take a gigabyte to decode.
pub(super) struct Preamble {
    pub salt: [u8; 32],
    pub summary: FileSummary,
}

pub(super) fn read_preamble(path: &Path) -> io::Result<Preamble> {
    let mut file = io::BufReader::new(fs::File::open(path)?);
    let (_magic, _version, schema, salt, value_count): ([u8; 8], u32, FeatureSchema, _, u32) =
        BorshDeserialize::deserialize_reader(&mut file)?;
    let (schema_digest, feature_count) = (Digest(schema.get_digest()), schema.get_feature_count());
    let row_count = value_count as usize / feature_count;
    let summary = FileSummary { schema_digest, row_count, feature_count };
    Ok(Preamble { salt, summary })
}

/// Returns the schema of the unscheduled `benchmark`, which must be public and have the
/// `current` or the `next` schema.
pub(crate) fn check_schema_benchmark(
    benchmark: &Benchmark,
    current: Digest,
    next: Option<Digest>,
) -> Result<Digest, ImportError> {
    match Digest(benchmark.get_schema().get_digest()) {
        _ if benchmark.is_salted() => Err(ImportError::UnscheduledHoldout),
        actual if actual == current || Some(actual) == next => Ok(actual),
        actual => Err(ImportError::WrongSchema { expected: current, actual }),
    }
}
