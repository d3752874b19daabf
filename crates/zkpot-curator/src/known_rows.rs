//! Decides whether banks know a scheduled holdout.
//!
//! A holdout is refused if a lookup table of the released rows would answer significantly more rows of
//! one label than a hundredth, plus what two tables of unrelated rows would answer by coincidence.
//!
//! Each row has a chance of such a coincidence, and the rule applies to the rows below each of several
//! chances, so that common rows hide no rare ones. There are two estimates of it, and either can refuse:
//! the share of a benchmark's own duplicates, which oversampling inflates, and [`DistinctRows`].

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rayon::prelude::*;
use zkpot_ledger::BenchmarkDigest;
use zkpot_model::Benchmark;

use crate::CuratorError;
use crate::coincidence::DistinctRows;
use crate::row_matching::RowIndex;
use crate::share::Share;

/// The share of a label's rows that may be known beyond coincidence.
const MAX_KNOWN_FRACTION: f64 = 0.01;
/// The share of the minority label's rows that may recur exactly, if duplicates show that much.
/// Such rows cannot be told from copies.
const MAX_UNEXPLAINED_CHANCE: f64 = 0.05;
/// The same for the majority label, among whose rows are recurring payments.
const MAX_RECURRING_CHANCE: f64 = 0.2;
/// A benchmark's labels may be inverted if this share of its distinct rows has the minority label.
const MIN_INVERTED_FRACTION: f64 = 0.25;
/// The rule applies to the pairs of a row and a benchmark with at most each of these chances.
const CHANCE_TIERS: [f64; 6] = [0.01, 0.03, 0.1, 0.25, 0.5, 1.0];
/// The rows of a label that are compared with the share of duplicates.
const MAX_SAMPLE_SIZE: usize = 1 << 14;
/// Those that get their own estimate, each of which reads the whole benchmark.
const MAX_DISTINCT_SAMPLE_SIZE: usize = 512;

/// The rows of a holdout that other benchmarks have.
pub(crate) struct KnownRows<'a> {
    holdout: &'a Benchmark,
    /// The label with fewer distinct rows.
    minority_label: bool,
    /// For each label, the share of the holdout's rows that another one equals.
    duplicates: [Share; 2],
    /// For each label, a sample of its rows and one of its distinct rows.
    /// They are kept once for the benchmarks' own labels, and once for their inverted labels.
    samples: [[[Sample<'a>; 2]; 2]; 2],
}

/// Some rows of the holdout that have one label.
#[derive(Clone)]
struct Sample<'a> {
    label: bool,
    rows: Vec<&'a [i16]>,
    /// The number of rows from which `rows` were drawn.
    population_size: usize,
    /// The matches in all benchmarks so far, for each of [`CHANCE_TIERS`] and each of `rows`.
    totals: [Vec<Option<Match>>; CHANCE_TIERS.len()],
}

/// Whether a row is in some benchmarks, and the probability of that for an unrelated row.
#[derive(Clone, Copy, Default)]
struct Match {
    is_known: bool,
    chance: f64,
}

impl<'a> KnownRows<'a> {
    pub fn new(holdout: &'a Benchmark) -> Self {
        let samples = [false, true].map(|label| {
            let rows = holdout.iter_rows().zip(holdout.get_labels());
            let rows = rows.filter(|(_, actual)| **actual == label).map(|(row, _)| row);
            let (rows, mut seen_rows) = (Vec::from_iter(rows), HashSet::new());
            let distinct_rows = rows.iter().copied().filter(|row| seen_rows.insert(*row)).collect();
            [
                Sample::new(label, rows, MAX_SAMPLE_SIZE),
                Sample::new(label, distinct_rows, MAX_DISTINCT_SAMPLE_SIZE),
            ]
        });
        let duplicates = [false, true].map(|label| {
            let index = RowIndex::new(holdout, holdout.get_schema(), label);
            index.estimate_matches(&index)
        });
        let minority_label = samples[1][1].population_size <= samples[0][1].population_size;
        Self { holdout, minority_label, duplicates, samples: [samples.clone(), samples] }
    }

    /// Fails if `benchmark` has too many rows of one label, alone or with the earlier ones.
    pub fn add_benchmark(&mut self, benchmark: &Benchmark) -> Result<(), CuratorError> {
        let mut indexes =
            [false, true].map(|label| RowIndex::new(benchmark, self.holdout.get_schema(), label));
        let origin = format!("benchmark {}", BenchmarkDigest::from(benchmark.get_digest()));
        self.add_indexes(&indexes, false, &origin)?;
        // A label that is rare in both was not inverted.
        let counts = indexes.each_ref().map(|index| index.get_repeated_share().total);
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
        let duplicates = indexes.each_ref().map(|index| index.estimate_matches(index));
        let row_count = duplicates[0].total + duplicates[1].total;
        let mut distinct_rows = None;
        for (own, other) in [(0, 1), (1, 0)] {
            let index = &indexes[own];
            // A few frauds without a duplicate would be too small a sample to show any difference.
            let duplicate_share = match duplicates[own].count {
                0 => Share { count: duplicates[other].count, total: row_count },
                _ => duplicates[own],
            };
            // If the labels are right after all, the benchmark shows how often one matches the other.
            let cross_chance = is_inverted.then(|| index.estimate_matches(&indexes[other]));
            let cross_chance = cross_chance.map_or(0.0, Share::get_fraction);
            let duplicate_chance = duplicate_share.get_fraction().max(cross_chance);
            let recurrence_chance =
                self.limit_recurrence(own, index, duplicate_chance).max(cross_chance);
            let [sample, distinct_sample] = &mut self.samples[usize::from(is_inverted)][own];
            let sample_size = duplicate_share.total;
            sample.add_matches(index, |_, _| duplicate_chance, sample_size, false, origin)?;
            let rows = (duplicate_chance > recurrence_chance).then(|| {
                &*distinct_rows.get_or_insert_with(|| indexes.each_ref().map(DistinctRows::new))
            });
            let estimate_chance = |row: &[i16], is_known| {
                let Some(rows) = rows else { return duplicate_chance };
                let ranges = index.list_code_ranges(row);
                let chance = rows[own].estimate_chance(&rows[other], &ranges, is_known);
                combine_chances(chance, recurrence_chance)
            };
            let sample_size = if rows.is_some() { row_count } else { sample_size };
            // Recurring payments of the majority label can fill a band.
            let checks_bands = own == usize::from(self.minority_label);
            distinct_sample.add_matches(
                index,
                estimate_chance,
                sample_size,
                checks_bands,
                origin,
            )?;
        }
        Ok(())
    }

    /// Returns the part of `duplicate_chance` that counts for a row that resembles no other.
    fn limit_recurrence(&self, label_index: usize, index: &RowIndex, duplicate_chance: f64) -> f64 {
        let is_minority = label_index == usize::from(self.minority_label);
        let max_chance = if is_minority { MAX_UNEXPLAINED_CHANCE } else { MAX_RECURRING_CHANCE };
        let (repeated, duplicates) = (index.get_repeated_share(), self.duplicates[label_index]);
        let mut chance = duplicate_chance.min(max_chance);
        // If most rows of the benchmark repeat, it may be oversampled, and only the holdout shows it.
        if repeated.get_fraction() > 0.5 {
            let size_ratio = (repeated.total as f64 / duplicates.total.max(1) as f64).max(1.0);
            // Half a row is the usual estimate for an event that a sample lacks.
            let min_fraction = 0.5 / repeated.total.min(duplicates.total).max(1) as f64;
            chance = chance.min((min_fraction + duplicates.get_fraction()) * size_ratio);
        }
        chance
    }
}

impl<'a> Sample<'a> {
    /// The choice of rows is pseudorandom, because a file's order can have a period.
    fn new(label: bool, rows: Vec<&'a [i16]>, max_size: usize) -> Self {
        let mut indexes = Vec::from_iter(0..rows.len());
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        indexes.sort_by_cached_key(|index| hasher.hash_one(index));
        indexes.truncate(max_size);
        Self {
            label,
            rows: indexes.iter().map(|index| rows[*index]).collect(),
            population_size: rows.len(),
            totals: CHANCE_TIERS.map(|_| vec![None; indexes.len()]),
        }
    }

    /// `estimate_chance` takes a row and whether `index` has it, and rests on `sample_size` rows.
    /// With `checks_bands`, the rule also applies between consecutive tiers: the reused rows of one
    /// account raise each other's chance, so the fresh rows of lower tiers would hide them.
    fn add_matches(
        &mut self,
        index: &RowIndex,
        estimate_chance: impl Fn(&[i16], bool) -> f64 + Sync,
        sample_size: usize,
        checks_bands: bool,
        origin: &str,
    ) -> Result<(), CuratorError> {
        let matches = Vec::from_par_iter(self.rows.par_iter().map(|row| {
            let is_known = index.contains_row(row);
            Match { is_known, chance: estimate_chance(row, is_known) }
        }));
        for (tier_index, max_chance) in CHANCE_TIERS.into_iter().enumerate() {
            let is_in_tier = |row: &&Match| row.chance <= max_chance;
            let tier = matches.iter().filter(is_in_tier);
            let band = tier.clone().filter(|row| {
                checks_bands && tier_index > 0 && row.chance > CHANCE_TIERS[tier_index - 1]
            });
            if exceeds_coincidence(tier, sample_size) || exceeds_coincidence(band, sample_size) {
                return Err(self.build_error(matches.iter(), origin));
            }
            let pairs = self.totals[tier_index].iter_mut().zip(&matches);
            for (total, row) in pairs.filter(|(_, row)| is_in_tier(row)) {
                let total = total.get_or_insert_default();
                total.is_known |= row.is_known;
                total.chance = combine_chances(total.chance, row.chance);
            }
        }
        let has_excess =
            |totals: &&Vec<_>| exceeds_coincidence(totals.iter().flatten(), sample_size);
        match self.totals.iter().find(has_excess) {
            Some(totals) => Err(self.build_error(totals.iter().flatten(), "earlier benchmarks")),
            None => Ok(()),
        }
    }

    fn build_error<'b>(&self, rows: impl Iterator<Item = &'b Match>, origin: &str) -> CuratorError {
        let count = rows.filter(|row| row.is_known).count();
        CuratorError::KnownRows {
            known_count: count * self.population_size / self.rows.len(),
            row_count: self.population_size,
            label: if self.label { "positive" } else { "negative" },
            origin: origin.to_owned(),
        }
    }
}

/// Returns the probability of at least one of two independent events.
fn combine_chances(first: f64, second: f64) -> f64 {
    first + second - first * second
}

/// The rule of this module. The chances of `rows` were estimated from `sample_size` rows.
fn exceeds_coincidence<'a>(rows: impl Iterator<Item = &'a Match>, sample_size: usize) -> bool {
    let (mut known, mut chance_sum) = (Share { count: 0, total: 0 }, 0.0);
    for row in rows {
        known = Share { count: known.count + usize::from(row.is_known), total: known.total + 1 };
        chance_sum += row.chance;
    }
    let chance = chance_sum / known.total.max(1) as f64;
    known.get_fraction() > MAX_KNOWN_FRACTION + combine_chances(chance, chance)
        && known.differs_from(Share::from_fraction(chance, sample_size.max(known.total)))
}
