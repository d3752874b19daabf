//! Checks a scheduled holdout before its release.
//!
//! Its digest is fixed, so no row can be left out. [`KnownRows`] decides whether it has too many.

use std::collections::BTreeSet;
use std::path::PathBuf;

use zkpot_client::Session;
use zkpot_files::{FileFormat, list_directory};
use zkpot_ledger::{BenchmarkDigest, Round};
use zkpot_model::Benchmark;

use crate::CuratorError;
use crate::known_rows::KnownRows;
use crate::ledger_scan::{fetch_stored_benchmark, list_ledger_benchmarks};
use crate::previous_chain::{PreviousExport, check_previous_chain};

/// A copy of each holdout that this state directory has released. A restored chain lacks them.
const RELEASED_DIRECTORY: &str = "released";

/// Compares one holdout with the benchmarks that banks could download.
pub struct ReleaseCheck<'a> {
    session: &'a Session,
    holdout: &'a Benchmark,
    first_compared_round: Round,
    previous_exports: Vec<PreviousExport>,
    ignores_missing_exports: bool,
    compared_digests: BTreeSet<BenchmarkDigest>,
    known_rows: KnownRows<'a>,
}

impl<'a> ReleaseCheck<'a> {
    /// Benchmarks that only rounds before `first_compared_round` name are not downloaded.
    pub fn new(
        session: &'a Session,
        holdout: &'a Benchmark,
        first_compared_round: Round,
        previous_exports: Vec<PreviousExport>,
        ignores_missing_exports: bool,
    ) -> Self {
        let compared_digests = BTreeSet::new();
        Self {
            session,
            holdout,
            first_compared_round,
            previous_exports,
            ignores_missing_exports,
            compared_digests,
            known_rows: KnownRows::new(holdout),
        }
    }

    /// Fails if banks know more rows than chance explains. A later call reads only new benchmarks.
    pub async fn compare_benchmarks(&mut self) -> Result<(), CuratorError> {
        let reader = self.session.get_reader();
        // The release is being repeated, and its rows may have been published since.
        if reader.is_benchmark_stored(self.holdout.get_digest().into()).await? {
            return Ok(());
        }
        for path in list_directory(&self.session.get_state_path(RELEASED_DIRECTORY))? {
            let digest = path.file_stem().and_then(|name| name.to_str()?.parse().ok());
            if let Some(digest) = digest.filter(|digest| !self.compared_digests.contains(digest))
                && path != self.get_copy_path()
            {
                self.known_rows.add_benchmark(&Benchmark::read_file(&path)?)?;
                self.compared_digests.insert(digest);
            }
        }
        let trusted = reader.get_chain().get_trusted().clone();
        check_previous_chain(&trusted, None, &self.previous_exports, self.ignores_missing_exports)?;
        for path in self.previous_exports.iter().flat_map(|export| &export.benchmark_paths) {
            let benchmark = Benchmark::read_file(path)?;
            let digest = benchmark.get_digest().into();
            if !self.compared_digests.contains(&digest) {
                self.known_rows.add_benchmark(&benchmark)?;
                self.compared_digests.insert(digest);
            }
        }
        for (digest, has_paid, unlisted_round) in
            list_ledger_benchmarks(reader, self.first_compared_round).await?
        {
            if digest.0 != self.holdout.get_digest()
                && !self.compared_digests.contains(&digest)
                && let Some(benchmark) =
                    fetch_stored_benchmark(reader, digest, has_paid, unlisted_round).await?
            {
                self.known_rows.add_benchmark(&benchmark)?;
                self.compared_digests.insert(digest);
            }
        }
        Ok(())
    }

    /// Keeps a copy of the holdout, which the caller is about to upload.
    pub fn store_holdout(&self) -> Result<(), CuratorError> {
        Ok(self.session.store_file(&self.get_copy_path(), self.holdout)?)
    }

    /// Has the chain id, because only a release on the same chain can be repeated.
    fn get_copy_path(&self) -> PathBuf {
        let digest = BenchmarkDigest::from(self.holdout.get_digest());
        let chain_id = self.session.get_reader().get_chain().get_newest().chain_id;
        self.session.get_state_path(format!("{RELEASED_DIRECTORY}/{digest}.{chain_id}"))
    }
}
