//! A directory with all that an offline audit needs besides the genesis.
//!
//! ```text
//! manifest.zkm             the range; written last, so an interrupted export has none
//! export.incomplete        written first, locked, and removed last; lets another run continue
//! contents.zki             the benchmarks' digests, and the chain's predecessor
//! state.zks                the state before the range, unless the export starts at the genesis
//! round-R.zkr              each later round, with its registrations; in the range, the transactions
//!                          of the export's scope
//! benchmark-DIGEST.zkb     each benchmark that a proof in the range is about, and the other uploaded
//!                          ones of these or later rounds, which a restored chain uses or must avoid
//! ```

use std::fs::{self, File, TryLockError};
use std::io::{Read, Seek, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::future::try_join_all;
use zkpot_client::LedgerReader;
use zkpot_client::tasks::spawn_blocking_task;
use zkpot_files::{
    Access, FileError, FileErrorKind, FileFormat, IfExists, create_directory, describe_io,
    list_directory,
};
use zkpot_ledger::{
    ACTIVATION_DELAY, BenchmarkDigest, Configuration, ConfigurationHash, Evaluation, RecordHeader,
    Round,
};

use crate::export_contents::ExportContents;
use crate::source::RoundData;
use crate::start::{ExportedState, Start};
use crate::unproved_benchmarks::{BenchmarkFetcher, ListedBenchmarks, list_readable_benchmarks};
use crate::{
    AuditError, AuditErrorKind, ProofScope, Source, StartPoint, check_genesis,
    compute_concurrent_round_count,
};

/// Each file takes two `fsync` calls, which the file system merges if they are concurrent.
const CONCURRENT_WRITE_COUNT: usize = 16;
const CONTENTS_FILE: &str = "contents.zki";
const MANIFEST_FILE: &str = "manifest.zkm";
const MARKER_FILE: &str = "export.incomplete";
const STATE_FILE: &str = "state.zks";
const TEMPORARY_PREFIX: &str = ".tmp";
/// The names of an export's other files, and of their temporary copies, start with these.
const DATA_FILE_PREFIXES: [&str; 5] =
    [CONTENTS_FILE, STATE_FILE, "round-", "benchmark-", TEMPORARY_PREFIX];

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
    /// The round of [`STATE_FILE`], or 0.
    state_round: Round,
}

impl FileFormat for ExportManifest {
    const NAME: &'static str = "export manifest";
    const MAGIC: [u8; 8] = *b"ZKPOTEXP";
    const VERSION: u32 = 2;
    const MAX_LENGTH: u64 = 1024;

    /// Every export of version 1 starts at the genesis.
    fn decode_older_version(_version: u32, content: &[u8]) -> Result<Self, FileErrorKind> {
        let (first_round, last_round) = borsh::from_slice(content)?;
        Ok(Self { first_round, last_round, state_round: 0 })
    }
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

    /// Returns the header of its last record, without verifying it.
    pub fn read_last_header(&self) -> Result<RecordHeader, FileError> {
        self.read_header(self.manifest.last_round)
    }

    /// Returns the header of `round`, without verifying it.
    pub fn read_header(&self, round: Round) -> Result<RecordHeader, FileError> {
        Ok(RoundData::read_file(&self.get_round_path(round))?.final_record.record.header)
    }

    /// Returns the paths of its benchmarks.
    pub fn list_benchmark_paths(&self) -> Result<Vec<PathBuf>, FileError> {
        let mut paths = list_directory(&self.directory)?;
        paths.retain(|path| has_prefix(path, "benchmark-"));
        Ok(paths)
    }

    /// Returns what it had when it was written. An export of release 0.4 does not state that, so it reads
    /// all rounds, and returns the benchmarks of their proofs and no predecessor.
    pub fn read_contents(&self) -> Result<ExportContents, FileError> {
        let path = self.directory.join(CONTENTS_FILE);
        if path.exists() {
            return ExportContents::read_file(&path);
        }
        let mut contents = ExportContents::default();
        for round in self.get_rounds() {
            let data = RoundData::read_file(&self.get_round_path(round))?;
            contents.benchmark_digests.extend(data.get_required_benchmark());
        }
        Ok(contents)
    }

    fn write_contents(&self, genesis: &Configuration) -> Result<(), FileError> {
        let parse_digest =
            |path: &PathBuf| path.file_stem()?.to_str()?.strip_prefix("benchmark-")?.parse().ok();
        let paths = self.list_benchmark_paths()?;
        let contents = ExportContents {
            benchmark_digests: paths.iter().filter_map(parse_digest).collect(),
            predecessor: genesis.predecessor.as_ref().map(|chain| (chain.chain_id, chain.round)),
        };
        contents.write_file(&self.directory.join(CONTENTS_FILE), IfExists::Replace)
    }

    pub(crate) fn get_absolute_path(&self) -> PathBuf {
        fs::canonicalize(&self.directory).unwrap_or_else(|_| self.directory.clone())
    }

    /// Returns the verified state before its rounds, or `None` if it starts at the genesis.
    pub(crate) fn read_start(
        &self,
        genesis: &Arc<Configuration>,
        first_round: Round,
        start_point: StartPoint,
    ) -> Result<Option<Start>, AuditError> {
        let round @ 1.. = self.manifest.state_round else { return Ok(None) };
        let read = || {
            if start_point == StartPoint::Genesis || first_round <= round {
                return Err(AuditErrorKind::MissingRounds);
            }
            let exported = ExportedState::read_file(&self.directory.join(STATE_FILE))?;
            exported.verify_from(Arc::clone(genesis), round)
        };
        read().map(Some).map_err(|kind| AuditError::new(round, kind))
    }

    pub(crate) fn get_round_path(&self, round: Round) -> PathBuf {
        self.directory.join(format!("round-{round}.zkr"))
    }

    /// Returns the path of a benchmark's file, which exists only if the export has it.
    pub fn get_benchmark_path(&self, digest: BenchmarkDigest) -> PathBuf {
        self.directory.join(format!("benchmark-{digest}.zkb"))
    }

    /// Returns the last round that an interrupted export has written without a gap, and removes the
    /// later ones. It removes all of them if the members have abandoned their history since.
    async fn remove_unlinked_rounds(&self, reader: &LedgerReader) -> Result<Round, ExportError> {
        let ExportManifest { state_round, last_round, .. } = self.manifest;
        // A file appears atomically, and a round's file after its benchmark's.
        let rounds =
            (state_round + 1..=last_round).take_while(|r| self.get_round_path(*r).exists());
        let mut kept_round = state_round;
        if let Some(round) = rounds.last() {
            let expected = reader.fetch_record_hash(round).await;
            let expected = expected.map_err(|error| AuditError::new(round, error))?;
            let data = RoundData::read_file(&self.get_round_path(round));
            if data.is_ok_and(|data| data.final_record.record.header.compute_hash() == expected) {
                kept_round = round;
            }
        }
        for path in (kept_round + 1..=last_round).rev().map(|round| self.get_round_path(round)) {
            if path.exists() {
                fs::remove_file(&path).map_err(describe_io(&path))?;
            }
        }
        File::open(&self.directory)
            .and_then(|file| file.sync_all())
            .map_err(describe_io(&self.directory))?;
        Ok(kept_round)
    }

    /// Writes each public benchmark that the rounds after the export's are scheduled to use, and the
    /// holdouts that banks can already download, although later rounds are to use them.
    async fn write_later_benchmarks(
        &self,
        reader: &LedgerReader,
        fetcher: &BenchmarkFetcher<'_>,
    ) -> Result<(), AuditErrorKind> {
        let last_round = self.manifest.last_round;
        let mut benchmarks = ListedBenchmarks::new();
        for round in last_round + 1..=last_round + ACTIVATION_DELAY {
            let configuration = reader.get_configuration(round);
            let entries = configuration.get_benchmarks_from(round).iter();
            let public_entries = entries.filter(|entry| entry.evaluation == Evaluation::Public);
            benchmarks.extend(public_entries.map(|entry| (entry.digest, false)));
        }
        if !self.get_rounds().is_empty() {
            let configuration = reader.get_configuration(last_round + ACTIVATION_DELAY);
            let scheduled = configuration.get_benchmarks_from(last_round).iter();
            let is_readable = |round| round <= last_round;
            let holdouts =
                scheduled.filter(|entry| entry.get_cutoff_round().is_some_and(is_readable));
            benchmarks.extend(holdouts.map(|entry| (entry.digest, false)));
            benchmarks.extend(list_readable_benchmarks(reader, &self.read_last_header()?));
        }
        self.write_stored_benchmarks(fetcher, benchmarks).await
    }

    async fn write_stored_benchmarks(
        &self,
        fetcher: &BenchmarkFetcher<'_>,
        benchmarks: ListedBenchmarks,
    ) -> Result<(), AuditErrorKind> {
        let writes = benchmarks.into_iter().map(|(digest, is_released)| async move {
            let path = self.get_benchmark_path(digest);
            if !path.exists()
                && let Some(benchmark) = fetcher.fetch_benchmark(digest, is_released).await?
            {
                benchmark.write_file(&path, IfExists::Replace)?;
            }
            Ok(())
        });
        try_join_all(writes).await.map(drop)
    }

    /// Returns the benchmarks that the written `round` lists, or nothing if it is outside the range.
    fn read_listed_benchmarks(
        &self,
        reader: &LedgerReader,
        round: Round,
    ) -> Result<ListedBenchmarks, FileError> {
        if round <= self.manifest.state_round || !self.get_rounds().contains(&round) {
            return Ok(ListedBenchmarks::new());
        }
        Ok(list_readable_benchmarks(reader, &self.read_header(round)?))
    }

    /// Writes the benchmark of the round's proofs if it is new. The returned future writes those of
    /// `previous_benchmarks` that the round no longer lists, and then the round.
    async fn start_round_write(
        &self,
        reader: &LedgerReader,
        data: RoundData,
        fetcher: &BenchmarkFetcher<'_>,
        previous_benchmarks: &Mutex<ListedBenchmarks>,
    ) -> Result<impl Future<Output = Result<(), AuditErrorKind>>, AuditErrorKind> {
        if let Some(digest) = data.get_required_benchmark()
            && let path = self.get_benchmark_path(digest)
            && !path.exists()
        {
            let source = Source::Network(reader.clone());
            source.load_benchmark(digest).await?.write_file(&path, IfExists::Replace)?;
        }
        let header = &data.final_record.record.header;
        let mut removed_benchmarks = ListedBenchmarks::new();
        if self.get_rounds().contains(&header.round) {
            let mut listed = previous_benchmarks.lock().expect("no holder of the lock panics");
            removed_benchmarks =
                std::mem::replace(&mut listed, list_readable_benchmarks(reader, header));
            removed_benchmarks.retain(|digest, _| !listed.contains_key(digest));
        }
        let path = self.get_round_path(header.round);
        Ok(async move {
            self.write_stored_benchmarks(fetcher, removed_benchmarks).await?;
            Ok(spawn_blocking_task(move || data.write_file(&path, IfExists::Replace)).await?)
        })
    }
}

/// The content of [`MARKER_FILE`].
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct ExportPlan {
    genesis_hash: ConfigurationHash,
    manifest: ExportManifest,
    scope: ProofScope,
}

impl ExportPlan {
    /// A marker of releases up to 0.4 ends before the scope, and is that of a full export.
    fn decode_marker(mut content: Vec<u8>) -> Option<Self> {
        borsh::from_slice(&content).ok().or_else(|| {
            ProofScope::All.serialize(&mut content).ok()?;
            borsh::from_slice(&content).ok()
        })
    }

    /// Returns whether this export has all files of `earlier`. By default a range ends with the
    /// latest round, so a second run may have more.
    fn continues_plan(&self, earlier: &Self) -> bool {
        let get_start = |Self { genesis_hash, manifest, scope }: &Self| {
            (*genesis_hash, *scope, manifest.state_round, manifest.first_round)
        };
        get_start(self) == get_start(earlier)
            && self.manifest.last_round >= earlier.manifest.last_round
    }
}

/// Creates `directory`, or removes the files of an interrupted export that `plan` does not continue.
/// Returns the locked marker.
fn prepare_directory(directory: &Path, plan: ExportPlan) -> Result<File, ExportError> {
    let marker_path = directory.join(MARKER_FILE);
    let list_leftovers = |is_resumed: bool| {
        let mut paths = list_directory(directory)?;
        let is_interrupted = paths.extract_if(.., |path| *path == marker_path).count() > 0;
        let is_leftover = |path: &PathBuf| {
            // With its manifest an export is complete, so only one that continues it may change it.
            let is_manifest = || path.ends_with(MANIFEST_FILE) && Export::open(directory).is_ok();
            let is_data = DATA_FILE_PREFIXES.iter().any(|prefix| has_prefix(path, prefix));
            is_interrupted && (is_data || (is_resumed && is_manifest()))
        };
        let is_replaceable = paths.iter().all(is_leftover);
        is_replaceable.then_some(paths).ok_or_else(|| ExportError::NotEmpty(directory.to_owned()))
    };
    list_leftovers(true)?;
    create_directory(directory, Access::OwnerOnly).map_err(describe_io(directory))?;
    let options = File::options().read(true).write(true).create(true).truncate(false).clone();
    let mut marker = options.open(&marker_path).map_err(describe_io(&marker_path))?;
    marker.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => ExportError::InUse(directory.to_owned()),
        TryLockError::Error(error) => describe_io(&marker_path)(error).into(),
    })?;
    let mut content = Vec::new();
    marker.read_to_end(&mut content).map_err(describe_io(&marker_path))?;
    let is_resumed =
        ExportPlan::decode_marker(content).is_some_and(|old| plan.continues_plan(&old));
    // The lock's previous holder may have written more files, or the manifest.
    for path in list_leftovers(is_resumed)? {
        if !is_resumed || has_prefix(&path, TEMPORARY_PREFIX) || path.ends_with(MANIFEST_FILE) {
            fs::remove_file(&path).map_err(describe_io(&path))?;
        }
    }
    let mut write_plan = || {
        File::open(directory)?.sync_all()?;
        marker.rewind()?;
        marker.write_all(&borsh::to_vec(&plan)?)?;
        marker.sync_all()
    };
    write_plan().map_err(describe_io(&marker_path))?;
    Ok(marker)
}

fn has_prefix(path: &Path, prefix: &str) -> bool {
    path.file_name().unwrap_or_default().to_string_lossy().starts_with(prefix)
}

/// The parameters of [`export_rounds`].
#[derive(Clone, Copy, Debug)]
pub struct ExportOptions {
    /// How the export includes the earlier rounds, on which balances and registrations depend.
    pub start_point: StartPoint,
    /// Which proofs of the range the export has.
    pub scope: ProofScope,
    /// Whether to leave out a holdout with a recorded release that no validator supplies.
    pub allows_lost_holdouts: bool,
}

impl From<StartPoint> for ExportOptions {
    fn from(start_point: StartPoint) -> Self {
        Self { start_point, scope: ProofScope::All, allows_lost_holdouts: false }
    }
}

/// Downloads `rounds` into `directory`, which must be empty, absent or an interrupted export. An
/// interrupted export of the same range is continued.
///
/// `report_progress` is called after each downloaded round.
pub async fn export_rounds(
    reader: &LedgerReader,
    directory: &Path,
    rounds: RangeInclusive<Round>,
    options: impl Into<ExportOptions>,
    report_progress: impl Fn(Round),
) -> Result<Export, ExportError> {
    let ExportOptions { start_point, scope, allows_lost_holdouts } = options.into();
    check_genesis(reader.get_chain().get_trusted())?;
    let (first_round, last_round) = rounds.into_inner();
    let start = Start::fetch_before(reader, first_round, start_point).await?;
    let state_round = start.as_ref().map_or(0, |start| start.state.get_round());
    let manifest = ExportManifest { first_round, last_round, state_round };
    let genesis_hash = reader.get_chain().get_trusted().get_hash();
    let _lock = prepare_directory(directory, ExportPlan { genesis_hash, manifest, scope })?;
    if let Some(Start { state, .. }) = start {
        let exported = ExportedState::fetch_evidence(reader, state).await;
        let exported = exported.map_err(|error| AuditError::new(state_round, error))?;
        exported.write_file(&directory.join(STATE_FILE), IfExists::Replace)?;
    }
    let export = Export { directory: directory.to_owned(), manifest };
    let kept_round = export.remove_unlinked_rounds(reader).await?;
    let round_count = compute_concurrent_round_count(reader.get_chain().get_newest());
    let source = Source::Network(reader.clone());
    let fetcher = BenchmarkFetcher::new(reader, allows_lost_holdouts);
    let previous = Mutex::new(export.read_listed_benchmarks(reader, kept_round)?);
    let writes = source
        .load_rounds(kept_round + 1..=last_round, first_round, scope, round_count)
        .then(async |(round, data)| {
            (
                round,
                async { export.start_round_write(reader, data?, &fetcher, &previous).await }.await,
            )
        })
        .map(async |(round, write)| (round, async { write?.await }.await))
        .buffered(CONCURRENT_WRITE_COUNT);
    let mut writes = Box::pin(writes);
    while let Some((round, result)) = writes.next().await {
        result.map_err(|kind| AuditError { round, kind })?;
        report_progress(round);
    }
    drop(writes);
    let result = export.write_later_benchmarks(reader, &fetcher).await;
    result.map_err(|kind| AuditError { round: last_round, kind })?;
    export.write_contents(reader.get_chain().get_trusted())?;
    manifest.write_file(&directory.join(MANIFEST_FILE), IfExists::Fail)?;
    let marker_path = directory.join(MARKER_FILE);
    fs::remove_file(&marker_path).map_err(describe_io(&marker_path))?;
    Ok(export)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_plan(first_round: Round, last_round: Round) -> ExportPlan {
        let manifest = ExportManifest { first_round, last_round, state_round: 0 };
        ExportPlan { genesis_hash: ConfigurationHash([1; 32]), manifest, scope: ProofScope::All }
    }

    #[test]
    fn continues_or_replaces_an_interrupted_export_and_nothing_else() {
        let directory = tempfile::tempdir().unwrap();
        let (path, round_path) = (directory.path(), directory.path().join("round-1.zkr"));
        let prepare = || prepare_directory(path, build_plan(1, 5));
        let is_refused = || matches!(prepare(), Err(ExportError::NotEmpty(_)));
        let lock = prepare().unwrap();
        fs::write(&round_path, "").unwrap();
        assert!(matches!(prepare(), Err(ExportError::InUse(_))));
        drop(lock);
        for name in [MANIFEST_FILE, "notes.txt"] {
            fs::write(path.join(name), "").unwrap();
            assert!(is_refused() && round_path.exists(), "{name}");
            fs::remove_file(path.join(name)).unwrap();
        }
        let other_chain =
            ExportPlan { genesis_hash: ConfigurationHash([2; 32]), ..build_plan(2, 5) };
        for (plan, is_continued) in [
            (build_plan(1, 5), true),
            (build_plan(1, 6), true),
            (build_plan(1, 5), false),
            (build_plan(2, 5), false),
            (other_chain, false),
            (ExportPlan { scope: ProofScope::Payments, ..other_chain }, false),
        ] {
            fs::write(&round_path, "").unwrap();
            fs::write(path.join(".tmpAb12Cd"), "").unwrap();
            prepare_directory(path, plan).unwrap();
            assert_eq!(round_path.exists(), is_continued, "{plan:?}");
            assert_eq!(list_directory(path).unwrap().len(), 1 + usize::from(is_continued));
        }

        fs::rename(path.join(MARKER_FILE), &round_path).unwrap();
        assert!(is_refused() && round_path.exists(), "a directory without the marker");
    }
}
