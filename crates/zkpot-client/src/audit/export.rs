//! A directory with all that an offline audit needs besides the genesis.
//!
//! ```text
//! manifest.zkm             the range; written last, so an interrupted export has none
//! round-R.zkr              each round from 1; with its transactions if it is in the range
//! benchmark-DIGEST.zkb     each benchmark that a proof in the range is about
//! ```

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use zkpot_files::{Access, FileError, FileFormat, IfExists};
use zkpot_ledger::{BenchmarkDigest, Round};

use super::{AuditError, AuditErrorKind, RoundData, Source, load_rounds};
use crate::Client;
use crate::files::create_directory;
use crate::outbox::list_directory;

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

    async fn write_round(&self, source: &Source, data: RoundData) -> Result<(), AuditErrorKind> {
        if let Some(digest) = data.get_required_benchmark()
            && let path = self.get_benchmark_path(digest)
            && !path.exists()
        {
            source.load_benchmark(digest).await?.write_file(&path, IfExists::Fail)?;
        }
        let path = self.get_round_path(data.final_record.record.header.round);
        Ok(data.write_file(&path, IfExists::Fail)?)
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
    let mut loaded_rounds = std::pin::pin!(load_rounds(&source, rounds));
    while let Some((round, data)) = loaded_rounds.next().await {
        let attach_round = |kind| AuditError { round, kind };
        export.write_round(&source, data.map_err(attach_round)?).await.map_err(attach_round)?;
        report_progress(round);
    }
    manifest.write_file(&directory.join(MANIFEST_FILE), IfExists::Fail)?;
    Ok(export)
}
