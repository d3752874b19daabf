//! A directory with all that an offline audit needs besides the genesis.
//!
//! ```text
//! manifest.zkm             the range; written last, so an interrupted export has none
//! export.incomplete        written first, locked, and removed last; lets another run start again
//! round-R.zkr              each round from 1, with its registrations; in the range, all transactions
//! benchmark-DIGEST.zkb     each benchmark that a proof in the range is about
//! ```

use std::fs::{self, File, TryLockError};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use zkpot_client::Client;
use zkpot_client::tasks::spawn_blocking_task;
use zkpot_files::{
    Access, FileError, FileFormat, IfExists, create_directory, describe_io, list_directory,
};
use zkpot_ledger::{BenchmarkDigest, Round};

use crate::source::RoundData;
use crate::{AuditError, AuditErrorKind, Source, compute_concurrent_round_count};

/// Each file takes two `fsync` calls, which the file system merges if they are concurrent.
const CONCURRENT_WRITE_COUNT: usize = 16;
const MANIFEST_FILE: &str = "manifest.zkm";
const MARKER_FILE: &str = "export.incomplete";
/// The names of an export's other files, and of their temporary copies, start with these.
const DATA_FILE_PREFIXES: [&str; 3] = ["round-", "benchmark-", ".tmp"];

/// Why an export failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ExportError {
    #[error("{}: the directory is not empty; move it or choose another path", .0.display())]
    NotEmpty(PathBuf),
    #[error("{}: another process is exporting to this directory", .0.display())]
    InUse(PathBuf),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Round(#[from] AuditError),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct ExportManifest {
    first_round: Round,
    last_round: Round,
}

impl FileFormat for ExportManifest {
    const NAME: &'static str = "export manifest";
    const MAGIC: [u8; 8] = *b"ZKPOTEXP";
    const MAX_LENGTH: u64 = 1024;
}

/// An export's directory.
#[derive(Clone, Debug)]
pub struct Export {
    directory: PathBuf,
    manifest: ExportManifest,
}

impl Export {
    /// Opens the complete export in `directory`.
    pub fn open(directory: &Path) -> Result<Self, FileError> {
        let manifest = ExportManifest::read_file(&directory.join(MANIFEST_FILE))?;
        Ok(Self { directory: directory.to_owned(), manifest })
    }

    /// Returns the rounds whose transactions it holds.
    pub fn get_rounds(&self) -> RangeInclusive<Round> {
        self.manifest.first_round..=self.manifest.last_round
    }

    pub(crate) fn get_round_path(&self, round: Round) -> PathBuf {
        self.directory.join(format!("round-{round}.zkr"))
    }

    pub(crate) fn get_benchmark_path(&self, digest: BenchmarkDigest) -> PathBuf {
        self.directory.join(format!("benchmark-{digest}.zkb"))
    }

    /// Writes the round's benchmark if it is new, and starts to write the round on another thread.
    async fn start_round_write(
        &self,
        source: &Source,
        data: RoundData,
    ) -> Result<impl Future<Output = Result<(), FileError>> + use<>, AuditErrorKind> {
        if let Some(digest) = data.get_required_benchmark()
            && let path = self.get_benchmark_path(digest)
            && !path.exists()
        {
            source.load_benchmark(digest).await?.write_file(&path, IfExists::Fail)?;
        }
        let path = self.get_round_path(data.final_record.record.header.round);
        Ok(spawn_blocking_task(move || data.write_file(&path, IfExists::Fail)))
    }
}

/// Creates `directory` or removes an interrupted export from it, and returns the locked marker.
fn prepare_directory(directory: &Path) -> Result<File, ExportError> {
    let marker_path = directory.join(MARKER_FILE);
    let list_leftovers = || {
        let mut paths = list_directory(directory)?;
        let is_interrupted = paths.extract_if(.., |path| *path == marker_path).count() > 0;
        let is_leftover = |path: &PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            is_interrupted && DATA_FILE_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
        };
        let is_replaceable = paths.iter().all(is_leftover);
        is_replaceable.then_some(paths).ok_or_else(|| ExportError::NotEmpty(directory.to_owned()))
    };
    list_leftovers()?;
    create_directory(directory, Access::OwnerOnly).map_err(describe_io(directory))?;
    let marker = File::create(&marker_path).map_err(describe_io(&marker_path))?;
    marker.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => ExportError::InUse(directory.to_owned()),
        TryLockError::Error(error) => describe_io(&marker_path)(error).into(),
    })?;
    // The lock's previous holder may have written more files, or the manifest.
    for path in list_leftovers()? {
        fs::remove_file(&path).map_err(describe_io(&path))?;
    }
    Ok(marker)
}

/// Downloads `rounds` into `directory`, which must be empty, absent or an interrupted export.
///
/// Balances and registrations depend on all earlier records, so those are exported too, without
/// their proofs. `report_progress` is called after each round, from round 1 on.
pub async fn export_rounds(
    client: &Client,
    directory: &Path,
    rounds: RangeInclusive<Round>,
    report_progress: impl Fn(Round),
) -> Result<Export, ExportError> {
    let _lock = prepare_directory(directory)?;
    let manifest = ExportManifest { first_round: *rounds.start(), last_round: *rounds.end() };
    let export = Export { directory: directory.to_owned(), manifest };
    let source = Source::Network(client.clone());
    let writes = source
        .load_rounds(rounds, compute_concurrent_round_count(client.get_chain().get_newest()))
        .then(async |(round, data)| {
            (round, async { export.start_round_write(&source, data?).await }.await)
        })
        .map(async |(round, write)| (round, async { Ok(write?.await?) }.await))
        .buffered(CONCURRENT_WRITE_COUNT);
    let mut writes = Box::pin(writes);
    while let Some((round, result)) = writes.next().await {
        result.map_err(|kind| AuditError { round, kind })?;
        report_progress(round);
    }
    drop(writes);
    manifest.write_file(&directory.join(MANIFEST_FILE), IfExists::Fail)?;
    let marker_path = directory.join(MARKER_FILE);
    fs::remove_file(&marker_path).map_err(describe_io(&marker_path))?;
    Ok(export)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaces_an_interrupted_export_and_nothing_else() {
        let directory = tempfile::tempdir().unwrap();
        let (path, round_path) = (directory.path(), directory.path().join("round-1.zkr"));
        let is_refused = || matches!(prepare_directory(path), Err(ExportError::NotEmpty(_)));
        let lock = prepare_directory(path).unwrap();
        fs::write(&round_path, "").unwrap();
        assert!(matches!(prepare_directory(path), Err(ExportError::InUse(_))));
        drop(lock);
        for name in [MANIFEST_FILE, "notes.txt"] {
            fs::write(path.join(name), "").unwrap();
            assert!(is_refused() && round_path.exists(), "{name}");
            fs::remove_file(path.join(name)).unwrap();
        }
        fs::write(path.join(".tmpAb12Cd"), "").unwrap();
        prepare_directory(path).unwrap();
        assert_eq!(list_directory(path).unwrap(), [path.join(MARKER_FILE)]);

        fs::rename(path.join(MARKER_FILE), &round_path).unwrap();
        assert!(is_refused() && round_path.exists(), "a directory without the marker");
    }
}
