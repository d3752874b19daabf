//! Checks a scheduled holdout before its release.
//!
//! Its digest is fixed, so no row can be left out, and distinct transactions can have equal features.
//! So each known benchmark's own duplicates measure how many matches are chance.

use std::collections::BTreeSet;
use std::path::PathBuf;

use zkpot_client::Session;
use zkpot_files::{FileFormat, list_directory};
use zkpot_ledger::{BenchmarkDigest, Round};
use zkpot_model::Benchmark;

use crate::CuratorError;
use crate::ledger_scan::{fetch_stored_benchmark, list_ledger_benchmarks};
use crate::row_matching::RowIndex;
use crate::share::Share;

/// The share of a label's rows that may be known, beyond twice what chance explains.
const MAX_KNOWN_FRACTION: f64 = 0.01;
/// A copy of each holdout that this state directory has released. A restored chain lacks them.
const RELEASED_DIRECTORY: &str = "released";

/// Compares one holdout with the benchmarks that banks could download.
pub struct ReleaseCheck<'a> {
    session: &'a Session,
    first_compared_round: Round,
    compared_digests: BTreeSet<BenchmarkDigest>,
    known_rows: KnownRows<'a>,
}

impl<'a> ReleaseCheck<'a> {
    /// Benchmarks that only rounds before `first_compared_round` name are not downloaded.
    pub fn new(session: &'a Session, holdout: &'a Benchmark, first_compared_round: Round) -> Self {
        let compared_digests = BTreeSet::new();
        Self {
            session,
            first_compared_round,
            compared_digests,
            known_rows: KnownRows::new(holdout),
        }
    }

    /// Fails if banks know more rows than chance explains. A later call reads only new benchmarks.
    pub async fn compare_benchmarks(&mut self) -> Result<(), CuratorError> {
        let client = self.session.get_client();
        // The release is being repeated, and its rows may have been published since.
        if client.is_benchmark_stored(self.known_rows.holdout.get_digest().into()).await? {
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
        for (digest, has_paid) in list_ledger_benchmarks(client, self.first_compared_round).await? {
            if digest.0 != self.known_rows.holdout.get_digest()
                && !self.compared_digests.contains(&digest)
                && let Some(benchmark) = fetch_stored_benchmark(client, digest, has_paid).await?
            {
                self.known_rows.add_benchmark(&benchmark)?;
                self.compared_digests.insert(digest);
            }
        }
        Ok(())
    }

    /// Keeps a copy of the holdout, which the caller is about to upload.
    pub fn store_holdout(&self) -> Result<(), CuratorError> {
        Ok(self.session.store_file(&self.get_copy_path(), self.known_rows.holdout)?)
    }

    /// Has the chain id, because only a release on the same chain can be repeated.
    fn get_copy_path(&self) -> PathBuf {
        let digest = BenchmarkDigest::from(self.known_rows.holdout.get_digest());
        let chain_id = self.session.get_client().get_chain().get_newest().chain_id;
        self.session.get_state_path(format!("{RELEASED_DIRECTORY}/{digest}.{chain_id}"))
    }
}

/// The rows of a holdout that other benchmarks have.
pub(crate) struct KnownRows<'a> {
    holdout: &'a Benchmark,
    known_flags: Vec<bool>,
    /// For each label, the fraction of rows that those benchmarks match by chance.
    chance_fractions: [f64; 2],
}

impl<'a> KnownRows<'a> {
    pub fn new(holdout: &'a Benchmark) -> Self {
        let known_flags = vec![false; holdout.get_row_count()];
        Self { holdout, known_flags, chance_fractions: [0.0; 2] }
    }

    /// Fails if `benchmark` has too many rows of one label, alone or with the earlier ones.
    pub fn add_benchmark(&mut self, benchmark: &Benchmark) -> Result<(), CuratorError> {
        let indexes =
            [false, true].map(|label| RowIndex::new(benchmark, self.holdout.get_schema(), label));
        let get_index = |label: &bool| &indexes[usize::from(*label)];
        let rows = self.holdout.iter_rows().zip(self.holdout.get_labels());
        let flags = Vec::from_iter(rows.map(|(row, label)| get_index(label).contains_row(row)));
        let rows = benchmark.iter_rows().zip(benchmark.get_labels());
        let duplicate_flags =
            Vec::from_iter(rows.map(|(row, label)| get_index(label).contains_duplicate(row)));
        self.known_flags.iter_mut().zip(&flags).for_each(|(known, flag)| *known |= flag);
        let duplicates = [false, true].map(|label| count_flags(benchmark, &duplicate_flags, label));
        for label in [false, true] {
            let mut chance = duplicates[usize::from(label)];
            // A few frauds without a duplicate would be too small a sample to show any difference.
            if chance.count == 0 {
                let count = duplicates[usize::from(!label)].count;
                chance = Share { count, total: benchmark.get_row_count() };
            }
            let digest = BenchmarkDigest::from(benchmark.get_digest());
            let known = count_flags(self.holdout, &flags, label);
            check_share(known, chance, label, format!("benchmark {digest}"))?;

            let fraction = &mut self.chance_fractions[usize::from(label)];
            *fraction = (*fraction + chance.get_fraction()).min(1.0);
            let known @ Share { total, .. } = count_flags(self.holdout, &self.known_flags, label);
            let chance = Share { count: (*fraction * total as f64) as usize, total };
            check_share(known, chance, label, "earlier benchmarks".to_owned())?;
        }
        Ok(())
    }
}

/// Returns the share of set `flags` among the rows of `benchmark` with `label`.
fn count_flags(benchmark: &Benchmark, flags: &[bool], label: bool) -> Share {
    let rows = benchmark.get_labels().iter().zip(flags).filter(|(actual, _)| **actual == label);
    Share { count: rows.clone().filter(|(_, flag)| **flag).count(), total: rows.count() }
}

fn check_share(
    known: Share,
    chance: Share,
    label: bool,
    origin: String,
) -> Result<(), CuratorError> {
    let max_fraction = MAX_KNOWN_FRACTION + 2.0 * chance.get_fraction();
    if known.get_fraction() <= max_fraction || !known.differs_from(chance) {
        return Ok(());
    }
    let label = if label { "positive" } else { "negative" };
    Err(CuratorError::KnownRows { known_count: known.count, row_count: known.total, label, origin })
}
