//! Checks a scheduled holdout before its release.
//!
//! Its digest is fixed, so no row can be left out, and distinct transactions can have equal features.
//! So each known benchmark's own duplicates measure how many matches are chance. Oversampling adds
//! duplicates too, so for the holdout's distinct rows they count only as far as similar rows explain them.

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;

use zkpot_client::Session;
use zkpot_files::{FileFormat, list_directory};
use zkpot_ledger::{BenchmarkDigest, Round};
use zkpot_model::Benchmark;

use crate::CuratorError;
use crate::ledger_scan::{fetch_stored_benchmark, list_ledger_benchmarks};
use crate::row_matching::{Density, RowIndex};
use crate::share::Share;

/// The share of a label's rows that may be known, beyond twice what chance explains.
const MAX_KNOWN_FRACTION: f64 = 0.01;
/// The share of a label's duplicates that counts as chance without other evidence.
const MAX_UNEXPLAINED_CHANCE: f64 = 0.05;
/// The same for the majority label's own rows, among which are recurring payments.
const MAX_RECURRING_CHANCE: f64 = 0.2;
/// A benchmark's labels may be inverted if this share of its distinct rows has the minority label.
const MIN_INVERTED_FRACTION: f64 = 0.25;
/// Matches are summed over the benchmarks whose majority label has at most each of these shares of
/// duplicates. In a single sum, a benchmark with few shared columns would explain every match.
const CHANCE_TIERS: [f64; 3] = [0.01, 0.1, 1.0];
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
    /// The label with fewer distinct rows, which a benchmark may have oversampled.
    minority_label: bool,
    /// The negative rows, the positive rows, and the distinct rows of each.
    /// They are kept once for the benchmarks' own labels, and once for their inverted labels.
    groups: [[RowGroup; 4]; 2],
}

/// Some rows of the holdout that have one label.
#[derive(Clone)]
struct RowGroup {
    label: bool,
    row_indexes: Vec<usize>,
    /// One for each of [`CHANCE_TIERS`].
    totals: [MatchTotal; CHANCE_TIERS.len()],
}

/// The matches of a [`RowGroup`] in several benchmarks.
#[derive(Clone, Default)]
struct MatchTotal {
    known_indexes: BTreeSet<usize>,
    /// The fraction of rows that those benchmarks match by chance.
    chance_fraction: f64,
    /// The sum of the rows from which each benchmark's chance was estimated.
    sample_size: usize,
    benchmark_count: usize,
}

impl<'a> KnownRows<'a> {
    pub fn new(holdout: &'a Benchmark) -> Self {
        let mut indexes_by_row = [(); 2].map(|()| HashMap::<_, Vec<_>>::new());
        for (index, (row, label)) in holdout.iter_rows().zip(holdout.get_labels()).enumerate() {
            indexes_by_row[usize::from(*label)].entry(row).or_default().push(index);
        }
        let minority_label = indexes_by_row[1].len() <= indexes_by_row[0].len();
        let list_copies = |label: bool| indexes_by_row[usize::from(label)].values();
        let groups = [
            (false, list_copies(false).flatten().copied().collect()),
            (true, list_copies(true).flatten().copied().collect()),
            (false, list_copies(false).map(|copies| copies[0]).collect()),
            (true, list_copies(true).map(|copies| copies[0]).collect()),
        ];
        let groups = groups.map(|(label, row_indexes)| RowGroup {
            label,
            row_indexes,
            totals: Default::default(),
        });
        Self { holdout, minority_label, groups: [groups.clone(), groups] }
    }

    /// Fails if `benchmark` has too many rows of one label, alone or with the earlier ones.
    pub fn add_benchmark(&mut self, benchmark: &Benchmark) -> Result<(), CuratorError> {
        let mut indexes =
            [false, true].map(|label| RowIndex::new(benchmark, self.holdout.get_schema(), label));
        let origin = format!("benchmark {}", BenchmarkDigest::from(benchmark.get_digest()));
        self.add_indexes(&indexes, false, &origin)?;
        // A label that is rare in both was not inverted.
        let counts = indexes.each_ref().map(RowIndex::get_distinct_count);
        let minority =
            Share { count: counts[usize::from(self.minority_label)], total: counts[0] + counts[1] };
        if minority.get_fraction() >= MIN_INVERTED_FRACTION {
            indexes.reverse();
            self.add_indexes(&indexes, true, &format!("{origin} with the other label"))?;
        }
        Ok(())
    }

    /// Compares the negative rows with the first of `indexes`, and the positive rows with the second.
    fn add_indexes(
        &mut self,
        indexes: &[RowIndex; 2],
        is_inverted: bool,
        origin: &str,
    ) -> Result<(), CuratorError> {
        let rows = self.holdout.iter_rows().zip(self.holdout.get_labels());
        let flags =
            Vec::from_iter(rows.map(|(row, label)| indexes[usize::from(*label)].contains_row(row)));
        let duplicates = indexes.each_ref().map(RowIndex::count_duplicates);
        let total = duplicates[0].total + duplicates[1].total;
        // A few frauds without a duplicate would be too small a sample to show any difference.
        let chances = [0, 1].map(|index| match duplicates[index].count {
            0 => Share { count: duplicates[1 - index].count, total },
            _ => duplicates[index],
        });
        let limit_chance = |index: usize, min_fraction: f64, get_fraction: fn(Density) -> f64| {
            let (chance, mut fraction) = (chances[index], min_fraction.max(MAX_UNEXPLAINED_CHANCE));
            if chance.get_fraction() > fraction {
                let density = indexes[index].estimate_density(&indexes[1 - index]);
                fraction = fraction.max(get_fraction(density));
            }
            if chance.get_fraction() > fraction {
                Share::from_fraction(fraction, total)
            } else {
                chance
            }
        };
        // Ordinary transactions recur, and it is the minority label that gets oversampled.
        let minority_index = usize::from(self.minority_label);
        let majority_chance =
            limit_chance(1 - minority_index, 0.0, |density| density.neighbor_fraction);
        let majority_fraction =
            duplicates[1 - minority_index].get_fraction().min(majority_chance.get_fraction());
        let mut distinct_chances = [majority_chance; 2];
        distinct_chances[1 - minority_index] =
            limit_chance(1 - minority_index, MAX_RECURRING_CHANCE, |density| {
                density.neighbor_fraction
            });
        distinct_chances[minority_index] =
            limit_chance(minority_index, majority_fraction, |density| density.recombination_chance);
        // If the labels are right after all, the benchmark shows how often one label matches the other.
        let cross_chances = [0, 1]
            .map(|index| is_inverted.then(|| indexes[index].count_matches(&indexes[1 - index])));
        let groups = self.groups[usize::from(is_inverted)].iter_mut();
        for (group, chance) in groups.zip(chances.into_iter().chain(distinct_chances)) {
            let RowGroup { label, row_indexes, totals } = group;
            let chance = cross_chances[usize::from(*label)]
                .filter(|cross| cross.get_fraction() > chance.get_fraction())
                .unwrap_or(chance);
            let known_indexes = row_indexes.iter().copied().filter(|index| flags[*index]);
            let count_known = |count| Share { count, total: row_indexes.len() };
            check_share(count_known(known_indexes.clone().count()), chance, *label, origin)?;
            for (total, max_fraction) in totals.iter_mut().zip(CHANCE_TIERS) {
                if majority_fraction <= max_fraction {
                    total.known_indexes.extend(known_indexes.clone());
                    let chance = total.add_chance(chance, row_indexes.len());
                    let known = count_known(total.known_indexes.len());
                    check_share(known, chance, *label, "earlier benchmarks")?;
                }
            }
        }
        Ok(())
    }
}

impl MatchTotal {
    /// Returns the new sum, as a share of the mean sample size or of at least `min_sample_size`.
    fn add_chance(&mut self, chance: Share, min_sample_size: usize) -> Share {
        self.chance_fraction = (self.chance_fraction + chance.get_fraction()).min(1.0);
        self.sample_size += chance.total;
        self.benchmark_count += 1;
        let mean_sample_size = self.sample_size / self.benchmark_count;
        Share::from_fraction(self.chance_fraction, mean_sample_size.max(min_sample_size))
    }
}

fn check_share(known: Share, chance: Share, label: bool, origin: &str) -> Result<(), CuratorError> {
    let max_fraction = MAX_KNOWN_FRACTION + 2.0 * chance.get_fraction();
    if known.get_fraction() <= max_fraction || !known.differs_from(chance) {
        return Ok(());
    }
    let (label, origin) = (if label { "positive" } else { "negative" }, origin.to_owned());
    Err(CuratorError::KnownRows { known_count: known.count, row_count: known.total, label, origin })
}
