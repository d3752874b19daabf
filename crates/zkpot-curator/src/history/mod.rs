//! The rows that no new holdout may have, in the state directory's `history/`.
//!
//! The running curator keeps its database locked. It locks this directory only for one operation,
//! so that other commands can check a file or withdraw a holdout meanwhile.

mod hash_index;
mod manifest;
mod projection;
mod sample_files;
mod samples;
mod withdrawals;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest as _, Sha256};
use zkpot_files::{Access, FileError, FileErrorKind, FileFormat, IfExists, attach_path};
use zkpot_ledger::BenchmarkDigest;
use zkpot_model::{Benchmark, FeatureSchema};

use self::hash_index::{HashIndex, sort_hashes};
pub(crate) use self::manifest::Integrity;
pub(crate) use self::projection::project_schema;
use self::projection::{get_hash_prefix, hash_projected_rows, hash_recombined_rows};
pub use self::samples::describe_copied_rows;
use self::samples::{Sample, SampleMatcher};
pub(crate) use self::withdrawals::UnrecordedWithdrawal;
use crate::error::CuratorError;
use crate::input_files::{create_private_directory, list_names};

const HISTORY_DIRECTORY: &str = "history";
/// The holdouts of the database, by digest. Their rows are forgotten unless they get exposed.
const PENDING_DIRECTORY: &str = "pending";
/// The absolute path of the input directory at the last start.
const INPUT_DIRECTORY_FILE: &str = "input-directory";
const SAMPLES_DIRECTORY: &str = "samples";
/// It is written last, so a history that has it is complete.
const SCHEMAS_FILE: &str = "schemas";

/// A file of the history.
#[derive(BorshSerialize, BorshDeserialize)]
struct HistoryFile<T>(T);

impl<T: BorshSerialize + BorshDeserialize> FileFormat for HistoryFile<T> {
    const NAME: &'static str = "curator history";
    const MAGIC: [u8; 8] = *b"ZKPOTCUH";
    const MAX_LENGTH: u64 = 1 << 30;
    const ACCESS: Access = Access::OwnerOnly;
}

/// What is kept of one benchmark.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Fingerprint {
    sample: Sample,
    sorted_hashes: Vec<u64>,
}

impl Fingerprint {
    fn new(name: String, benchmark: &Benchmark) -> Self {
        Self {
            sample: Sample::new(name, benchmark),
            sorted_hashes: sort_hashes(hash_rows(benchmark)),
        }
    }

    /// Returns whether `benchmark` has most of its rows. `schema` is its own, which may be another one.
    pub fn matches_benchmark(&self, schema: Option<&FeatureSchema>, benchmark: &Benchmark) -> bool {
        if benchmark.get_schema().get_digest() != self.sample.schema_digest {
            let match_sample =
                |schema| SampleMatcher::new(schema, benchmark).match_sample(&self.sample);
            return schema.and_then(match_sample).is_some();
        }
        self.has_most_hashes(&sort_hashes(hash_rows(benchmark)))
    }

    fn has_most_hashes(&self, sorted_hashes: &[u64]) -> bool {
        let hashes = self.sorted_hashes.iter();
        2 * hashes.filter(|hash| sorted_hashes.binary_search(hash).is_ok()).count()
            > self.sorted_hashes.len()
    }
}

/// A curator's record of earlier rows, which is locked while this value exists.
pub struct History {
    directory: PathBuf,
    row_hashes: HashIndex,
    /// The damaged samples and fingerprints that comparisons have left out, if they may do so.
    skipped_paths: Option<Mutex<BTreeSet<PathBuf>>>,
    _lock: File,
}

impl History {
    /// Waits for the lock of the history in `state_directory`, which need not be complete.
    pub(crate) fn lock(state_directory: &Path) -> Result<Self, FileError> {
        let directory = state_directory.join(HISTORY_DIRECTORY);
        create_private_directory(&directory)?;
        let path = state_directory.join("history.lock");
        let lock = attach_path(&path, || {
            let file = File::options().append(true).create(true).open(&path)?;
            file.lock()?;
            Ok(file)
        })?;
        Ok(Self {
            row_hashes: HashIndex::new(directory.join("row-hashes")),
            directory,
            skipped_paths: None,
            _lock: lock,
        })
    }

    /// Makes comparisons leave out damaged samples and fingerprints, which only the curator can replace.
    pub(crate) fn tolerate_damage(self) -> Self {
        Self { skipped_paths: Some(Mutex::default()), ..self }
    }

    /// Returns the damaged files that comparisons have left out.
    pub fn list_skipped_paths(&self) -> BTreeSet<PathBuf> {
        self.skipped_paths
            .iter()
            .flat_map(|paths| paths.lock().expect("no holder panics").clone())
            .collect()
    }

    fn skip_damage<T>(&self, result: Result<T, FileError>) -> Result<Option<T>, FileError> {
        match (result, &self.skipped_paths) {
            (Err(error), Some(paths)) if is_damage(&error) => {
                paths.lock().expect("no holder panics").insert(error.path);
                Ok(None)
            }
            (result, _) => result.map(Some),
        }
    }

    pub(crate) fn get_state_directory(&self) -> &Path {
        self.directory.parent().expect("`lock` has appended a name")
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.directory.join(SCHEMAS_FILE).exists()
    }

    /// Removes what an interrupted import has left.
    pub(crate) fn clear_directory(&self) -> Result<(), FileError> {
        attach_path(&self.directory, || Ok(fs::remove_dir_all(&self.directory)?))?;
        self.create_subdirectories()
    }

    /// A backup can lack the empty ones.
    pub(crate) fn create_subdirectories(&self) -> Result<(), FileError> {
        self.create_owned_directory(&self.row_hashes.get_run_directory())?;
        let mut names =
            [PENDING_DIRECTORY, SAMPLES_DIRECTORY].iter().chain(&withdrawals::SUBDIRECTORIES);
        names.try_for_each(|name| self.create_owned_directory(&self.directory.join(name)))
    }

    /// Creates `path` and its missing parents with the history's owner, so that the curator's user
    /// can use them although root has run the command.
    pub(crate) fn create_owned_directory(&self, path: &Path) -> Result<(), FileError> {
        let is_missing = |path: &&Path| !path.as_os_str().is_empty() && !path.exists();
        let missing_paths = Vec::from_iter(path.ancestors().take_while(is_missing));
        create_private_directory(path)?;
        attach_path(path, || {
            let owner = self.directory.metadata()?;
            for path in missing_paths {
                if path.symlink_metadata()?.uid() != owner.uid() {
                    match lchown(path, Some(owner.uid()), Some(owner.gid())) {
                        // An unprivileged user cannot change the owner, and keeps the directory.
                        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                        result => result?,
                    }
                }
            }
            Ok(())
        })
    }

    /// Completes a new history with `schemas`, and with the `sorted_hashes` that are not pending.
    pub(crate) fn import_rows(
        &self,
        schemas: Vec<FeatureSchema>,
        sorted_hashes: impl Iterator<Item = Result<u64, CuratorError>>,
    ) -> Result<(), CuratorError> {
        let pending = self.read_pending()?.into_values().flat_map(|entry| entry.sorted_hashes);
        let pending_hashes = sort_hashes(pending.collect());
        self.row_hashes.create_files(sorted_hashes.filter(|result| {
            !result.as_ref().is_ok_and(|hash| pending_hashes.binary_search(hash).is_ok())
        }))?;
        Ok(write_value(&self.directory.join(SCHEMAS_FILE), schemas)?)
    }

    /// Returns each schema under which rows may have been hashed.
    pub(crate) fn list_schemas(&self) -> Result<Vec<FeatureSchema>, FileError> {
        read_value(&self.directory.join(SCHEMAS_FILE))
    }

    /// Empties a damaged list of schemas. The manifest counts them, so it then shows the loss.
    pub(crate) fn replace_damaged_schemas(&self) -> Result<(), FileError> {
        match self.list_schemas() {
            Err(error) if is_damage(&error) => {
                write_value(&error.path, Vec::<FeatureSchema>::new())
            }
            _ => Ok(()),
        }
    }

    /// Rows that are added from now on are also recognized by the columns of `schema` alone.
    pub(crate) fn insert_schema(&self, schema: &FeatureSchema) -> Result<(), FileError> {
        let mut schemas = self.list_schemas()?;
        if schemas.contains(schema) {
            return Ok(());
        }
        schemas.push(schema.clone());
        write_value(&self.directory.join(SCHEMAS_FILE), schemas)
    }

    /// Adds the schemas and the rows of `benchmarks`, which banks know.
    pub(crate) fn exclude_benchmarks(&self, benchmarks: &[Benchmark]) -> Result<(), FileError> {
        benchmarks.iter().try_for_each(|benchmark| self.insert_schema(benchmark.get_schema()))?;
        benchmarks.iter().try_for_each(|benchmark| {
            let digest = BenchmarkDigest::from(benchmark.get_digest());
            self.insert_benchmark(format!("benchmark {digest}"), benchmark)
        })
    }

    pub(crate) fn read_input_directory(&self) -> Result<Option<PathBuf>, FileError> {
        let path = self.directory.join(INPUT_DIRECTORY_FILE);
        let bytes = path.exists().then(|| read_value(&path)).transpose()?;
        Ok(bytes.map(|bytes| OsString::from_vec(bytes).into()))
    }

    pub(crate) fn write_input_directory(&self, directory: &Path) -> Result<(), FileError> {
        let path = attach_path(directory, || Ok(std::path::absolute(directory)?))?;
        write_value(&self.directory.join(INPUT_DIRECTORY_FILE), path.into_os_string().into_vec())
    }

    /// Returns for each row of `benchmark` whether banks may know a row with the same features.
    pub(crate) fn find_known_rows(&self, benchmark: &Benchmark) -> Result<Vec<bool>, FileError> {
        self.find_hashes(&hash_rows(benchmark), Vec::new())
    }

    /// Like [`Self::find_known_rows`], but the rows of pending holdouts count too.
    pub(crate) fn find_repeated_rows(&self, benchmark: &Benchmark) -> Result<Vec<bool>, FileError> {
        let pending = self.list_unwithdrawn()?.into_iter().map(|entry| entry.sorted_hashes);
        self.find_hashes(&hash_rows(benchmark), pending.collect())
    }

    /// Estimates how many rows of `benchmark` are known only because its columns have few values.
    pub(crate) fn count_chance_matches(&self, benchmark: &Benchmark) -> Result<usize, FileError> {
        let flags = self.find_hashes(&hash_recombined_rows(benchmark), Vec::new())?;
        Ok(flags.into_iter().filter(|flag| *flag).count())
    }

    /// Returns for each of `hashes` whether the index or one of `sorted_sets` has it.
    fn find_hashes(
        &self,
        hashes: &[u64],
        mut sorted_sets: Vec<Vec<u64>>,
    ) -> Result<Vec<bool>, FileError> {
        sorted_sets.push(self.row_hashes.find_hashes(&sort_hashes(hashes.to_vec()))?);
        let is_found = |hash| sorted_sets.iter().any(|set| set.binary_search(hash).is_ok());
        Ok(hashes.iter().map(is_found).collect())
    }

    /// Describes an earlier benchmark of which `benchmark` has many rows with small changes.
    pub(crate) fn find_similar_benchmark(
        &self,
        benchmark: &Benchmark,
    ) -> Result<Option<String>, FileError> {
        let schemas = self.list_schemas()?;
        let matchers = schemas
            .iter()
            .map(|schema| (schema.get_digest(), SampleMatcher::new(schema, benchmark)));
        let matchers = BTreeMap::from_iter(matchers);
        let describe_match = |sample: &Sample| {
            let share = matchers.get(&sample.schema_digest)?.match_sample(sample)?;
            let (count, total, name) = (share.count, share.total, &sample.name);
            Some(format!("it nearly repeats {count} of {total} sampled rows of {name:?}"))
        };
        let directory = self.directory.join(SAMPLES_DIRECTORY);
        for name in list_names(&directory)? {
            let samples: Vec<Sample> =
                self.skip_damage(read_value(&directory.join(name)))?.unwrap_or_default();
            if let Some(description) = samples.iter().find_map(describe_match) {
                return Ok(Some(description));
            }
        }
        Ok(self.list_unwithdrawn()?.iter().find_map(|entry| describe_match(&entry.sample)))
    }

    pub(crate) fn insert_pending(
        &self,
        name: &str,
        benchmark: &Benchmark,
    ) -> Result<(), FileError> {
        let digest = benchmark.get_digest().into();
        self.insert_name(digest, name)?;
        write_value(
            &self.get_path(PENDING_DIRECTORY, digest),
            Fingerprint::new(name.to_owned(), benchmark),
        )
    }

    /// Returns whether the `name` and the fingerprint of the pending `digest` exist and are intact.
    pub(crate) fn is_pending(&self, digest: BenchmarkDigest, name: &str) -> bool {
        self.has_name(digest, name)
            && read_value::<Fingerprint>(&self.get_path(PENDING_DIRECTORY, digest)).is_ok()
    }

    /// Returns whether this state directory knows that the rows of the pending `digest` were uploaded.
    pub(crate) fn is_exposed(&self, digest: BenchmarkDigest) -> Result<bool, FileError> {
        let entry = self.read_fingerprint(digest)?;
        Ok(!self.find_hashes(&entry.sorted_hashes, Vec::new())?.contains(&false))
    }

    pub(crate) fn read_fingerprint(
        &self,
        digest: BenchmarkDigest,
    ) -> Result<Fingerprint, FileError> {
        read_value(&self.get_path(PENDING_DIRECTORY, digest))
    }

    pub(crate) fn find_fingerprint_schema(&self, entry: &Fingerprint) -> Option<FeatureSchema> {
        let mut schemas = self.list_schemas().ok()?.into_iter();
        schemas.find(|schema| schema.get_digest() == entry.sample.schema_digest)
    }

    /// Returns whether most rows of `entry` are known, or damage hides that.
    pub(crate) fn has_most_rows(&self, entry: &Fingerprint) -> bool {
        let known_hashes = self.row_hashes.find_hashes(&entry.sorted_hashes);
        known_hashes.ok().is_none_or(|hashes| entry.has_most_hashes(&hashes))
    }

    /// Keeps the rows of `benchmark` for ever.
    pub(crate) fn insert_benchmark(
        &self,
        name: String,
        benchmark: &Benchmark,
    ) -> Result<(), FileError> {
        let mut hashes = hash_rows(benchmark);
        // The sample is written first, because it may be skipped once the rows are known.
        let has_new_rows = self.find_hashes(&hashes, Vec::new())?.contains(&false);
        hashes.extend(self.insert_sample(Sample::new(name, benchmark), has_new_rows)?);
        for schema in self.list_schemas()? {
            if let Some(projection) = project_schema(benchmark.get_schema(), &schema) {
                hashes.extend(hash_projected_rows(benchmark, &projection));
            }
        }
        self.insert_hashes(hashes)
    }

    /// Returns whether a pending holdout is neither withdrawn nor among `digests`.
    pub(crate) fn has_other_pending(&self, digests: &[BenchmarkDigest]) -> Result<bool, FileError> {
        let mut pending = self.list_digests(PENDING_DIRECTORY)?.into_iter();
        Ok(pending.any(|digest| !digests.contains(&digest) && !self.is_withdrawn(digest)))
    }

    fn read_pending(&self) -> Result<BTreeMap<BenchmarkDigest, Fingerprint>, FileError> {
        self.read_pending_if(|_| true)
    }

    fn list_unwithdrawn(&self) -> Result<Vec<Fingerprint>, FileError> {
        Ok(self.read_pending_if(|digest| !self.is_withdrawn(digest))?.into_values().collect())
    }

    fn read_pending_if(
        &self,
        is_selected: impl Fn(BenchmarkDigest) -> bool,
    ) -> Result<BTreeMap<BenchmarkDigest, Fingerprint>, FileError> {
        let read_entry = |digest| {
            let entry = self.skip_damage(self.read_fingerprint(digest)).transpose()?;
            Some(entry.map(|entry| (digest, entry)))
        };
        let digests = self.list_digests(PENDING_DIRECTORY)?.into_iter();
        digests.filter(|digest| is_selected(*digest)).filter_map(read_entry).collect()
    }

    fn list_digests(&self, subdirectory: &str) -> Result<Vec<BenchmarkDigest>, FileError> {
        let names = list_names(&self.directory.join(subdirectory))?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }

    fn get_path(&self, subdirectory: &str, digest: BenchmarkDigest) -> PathBuf {
        self.directory.join(format!("{subdirectory}/{digest}"))
    }
}

fn hash_rows(benchmark: &Benchmark) -> Vec<u64> {
    benchmark.iter_rows().map(|row| hash_row(benchmark.get_schema(), row.iter().copied())).collect()
}

/// A collision only leaves one new row out.
fn hash_row(schema: &FeatureSchema, features: impl Iterator<Item = i16>) -> u64 {
    let (prefix, values) =
        (get_hash_prefix(schema), Vec::from_iter(features.map(i16::to_le_bytes)));
    compute_index_hash([prefix.as_slice().as_flattened(), values.as_flattened()].concat())
}

fn compute_index_hash(bytes: impl AsRef<[u8]>) -> u64 {
    let hash = Sha256::digest(bytes);
    u64::from_le_bytes(*hash.first_chunk().expect("SHA-256 has 32 bytes"))
}

/// The other errors say nothing about the content.
fn is_damage(error: &FileError) -> bool {
    !matches!(error.kind, FileErrorKind::Io(_) | FileErrorKind::WorldAccessible { .. })
}

fn read_value<T: BorshSerialize + BorshDeserialize>(path: &Path) -> Result<T, FileError> {
    Ok(HistoryFile::read_file(path)?.0)
}

fn write_value(
    path: &Path,
    value: impl BorshSerialize + BorshDeserialize,
) -> Result<(), FileError> {
    HistoryFile(value).write_file(path, IfExists::Replace)
}
