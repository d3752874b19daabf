//! A directory with all that an offline audit needs besides the genesis.
//!
//! ```text
//! manifest.zkm             the range; written last, so an interrupted export has none
//! round-R.zkr              each round from 1, with its registrations; in the range, all transactions
//! benchmark-DIGEST.zkb     each benchmark that a proof in the range is about
//! ```

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use tokio::task::{JoinHandle, spawn_blocking};
use zkpot_files::{Access, FileError, FileFormat, IfExists};
use zkpot_ledger::{BenchmarkDigest, Round};

use super::source::RoundData;
use super::{AuditError, AuditErrorKind, Source, compute_concurrent_round_count};
use crate::Client;
use crate::files::create_directory;
use crate::send_log::list_directory;

/// Each file takes two `fsync` calls, which the file system merges if they are concurrent.
const CONCURRENT_WRITE_COUNT: usize = 16;
const MANIFEST_FILE: &str = "manifest.zkm";

/// Why an export failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ExportError {
    #[error("{}: the directory is not empty; move it or choose another path", .0.display())]
    NotEmpty(PathBuf),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Round(#[from] AuditError),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Manifest {
    first_round: Round,
    last_round: Round,
}

impl FileFormat for Manifest {
    const NAME: &'static str = "export manifest";
    const MAGIC: [u8; 8] = *b"ZKPOTEXP";
    const MAX_LENGTH: u64 = 1024;
}

/// An export's directory.
#[derive(Clone, Debug)]
pub struct Export {
    directory: PathBuf,
    manifest: Manifest,
}

impl Export {
    /// Opens the complete export in `directory`.
    pub fn open(directory: &Path) -> Result<Self, FileError> {
        let manifest = Manifest::read_file(&directory.join(MANIFEST_FILE))?;
        Ok(Self { directory: directory.to_owned(), manifest })
    }

    /// Returns the rounds whose transactions it holds.
    pub fn get_rounds(&self) -> RangeInclusive<Round> {
        self.manifest.first_round..=self.manifest.last_round
    }

    pub(super) fn get_round_path(&self, round: Round) -> PathBuf {
        self.directory.join(format!("round-{round}.zkr"))
    }

    pub(super) fn get_benchmark_path(&self, digest: BenchmarkDigest) -> PathBuf {
        self.directory.join(format!("benchmark-{digest}.zkb"))
    }

    /// Writes the round's benchmark if it is new, and starts to write the round on another thread.
    async fn start_round_write(
        &self,
        source: &Source,
        data: RoundData,
    ) -> Result<JoinHandle<Result<(), FileError>>, AuditErrorKind> {
        if let Some(digest) = data.get_required_benchmark()
            && let path = self.get_benchmark_path(digest)
            && !path.exists()
        {
            source.load_benchmark(digest).await?.write_file(&path, IfExists::Fail)?;
        }
        let path = self.get_round_path(data.final_record.record.header.round);
        Ok(spawn_blocking(move || data.write_file(&path, IfExists::Fail)))
    }
}

/// Downloads `rounds` into `directory`, which must be empty or absent.
///
/// Balances and registrations depend on all earlier records, so those are exported too, without
/// their proofs. `report_progress` is called after each round, from round 1 on.
pub async fn export_rounds(
    client: &Client,
    directory: &Path,
    rounds: RangeInclusive<Round>,
    report_progress: impl Fn(Round),
) -> Result<Export, ExportError> {
    if !list_directory(directory)?.is_empty() {
        return Err(ExportError::NotEmpty(directory.to_owned()));
    }
    create_directory(directory, Access::OwnerOnly)?;
    let manifest = Manifest { first_round: *rounds.start(), last_round: *rounds.end() };
    let export = Export { directory: directory.to_owned(), manifest };
    let source = Source::Network(client.clone());
    let writes = source
        .load_rounds(rounds, compute_concurrent_round_count(client.get_chain().get_newest()))
        .then(async |(round, data)| {
            (round, async { export.start_round_write(&source, data?).await }.await)
        })
        .map(async |(round, write)| {
            (round, async { Ok(write?.await.expect("writing does not panic")?) }.await)
        })
        .buffered(CONCURRENT_WRITE_COUNT);
    let mut writes = Box::pin(writes);
    while let Some((round, result)) = writes.next().await {
        result.map_err(|kind| AuditError { round, kind })?;
        report_progress(round);
    }
    drop(writes);
    manifest.write_file(&directory.join(MANIFEST_FILE), IfExists::Fail)?;
    Ok(export)
}
