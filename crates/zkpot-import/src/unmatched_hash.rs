//! Finds a category that a CatBoost model may know under a spelling that the importer has not tried.
//!
//! The file has only hashes. One that matches no category is usually a category that the benchmark
//! lacks, but it can also be another spelling of one that it has, or a text for a missing cell.

use std::collections::BTreeMap;

use zkpot_model::Benchmark;
use zkpot_tables::{OriginalValues, format_numeral};
use zkpot_train::{Cell, OriginalRows, SourceForest, TOLERATED_CHANGE_COUNT, find_known_hash};

use crate::row_statistics::count_outcomes;
use crate::unstated_fact::UnstatedFact;

/// A category can be this many times as frequent in the benchmark as it was in training.
const MAX_SHARE_FACTOR: f64 = 10.0;

/// The hashes that the splits test in a column whose categories the user has not stated.
#[derive(Debug)]
pub(crate) struct HashedColumn {
    pub column_index: usize,
    /// The share of the training weight that has each hash, among the rows that its splits test.
    pub training_shares: BTreeMap<i32, f64>,
    /// The hash of the text that stands for a missing cell.
    pub missing_hash: Option<i32>,
    /// Whether the user has stated that text, or that there is none.
    pub is_missing_text_stated: bool,
}

impl HashedColumn {
    /// Refuses `forest` if giving a value without a hash one of the hashes without a value changes
    /// its `predictions`, unless their frequencies or the labels rule that pair out.
    pub fn check_hashes(
        &self,
        forest: &SourceForest,
        benchmark: &Benchmark,
        values: Option<&OriginalValues>,
        predictions: &[bool],
    ) -> Result<(), UnstatedFact> {
        let rows = OriginalRows::new(benchmark, values).with_forest(forest);
        let column = &benchmark.get_schema().get_columns()[self.column_index];
        let known_hashes = Vec::from_iter(self.training_shares.keys().copied());
        let mut unmatched_hashes = self.training_shares.clone();
        let mut remove_hash = |hash: Option<i32>| hash.map(|hash| unmatched_hashes.remove(&hash));
        for category in column.get_categories().unwrap_or_default() {
            remove_hash(find_known_hash(category, &known_hashes));
        }
        remove_hash(self.missing_hash);
        let mut groups = Vec::new();
        for (bits, row_indexes) in group_rows(&rows, benchmark.get_row_count(), self.column_index) {
            let value = f64::from_bits(bits);
            let text = match Cell::new(value, rows.get_categories(self.column_index)) {
                Cell::Number(_) if value.is_nan() && self.is_missing_text_stated => continue,
                Cell::Number(_) if value.is_nan() => None,
                Cell::Number(_) => Some(value.to_string()),
                Cell::Category(name) => Some(name.to_owned()),
                // The report counts these rows as uncompared.
                Cell::OtherCategory => continue,
            };
            let hash = text
                .as_ref()
                .map_or(self.missing_hash, |text| find_known_hash(text, &known_hashes));
            if remove_hash(hash).is_none() && row_indexes.len() > TOLERATED_CHANGE_COUNT {
                groups.push((text, row_indexes));
            }
        }
        let as_unseen = count_outcomes(benchmark, predictions);
        let mut open_pairs = Vec::new();
        for (hash, training_share) in unmatched_hashes {
            let max_row_count = MAX_SHARE_FACTOR * training_share * predictions.len() as f64;
            let alternative = forest.clone().with_default_hash(self.column_index, hash);
            for (text, row_indexes) in
                groups.iter().filter(|group| group.1.len() as f64 <= max_row_count)
            {
                let (mut alternatives, mut changed_row_count) = (predictions.to_vec(), 0);
                for (index, label) in
                    row_indexes.iter().zip(alternative.predict_rows(&rows, row_indexes))
                {
                    changed_row_count += usize::from(predictions[*index] != label);
                    alternatives[*index] = label;
                }
                let gain = count_outcomes(benchmark, &alternatives).get_correct_count() as i64
                    - as_unseen.get_correct_count() as i64;
                // A number or a missing cell has many spellings, so the labels must rule them out by
                // two deviations of a sign test. A word has few, so they must favour one.
                let is_word = text.as_ref().is_some_and(|text| format_numeral(text).is_none());
                let min_gain = if is_word { 1.0 } else { -2.0 * (changed_row_count as f64).sqrt() };
                if changed_row_count > TOLERATED_CHANGE_COUNT && gain as f64 >= min_gain {
                    open_pairs.push((gain, changed_row_count, text));
                }
            }
        }
        let name = column.name.clone();
        match open_pairs.into_iter().max() {
            None => Ok(()),
            Some((_, changed_row_count, None)) => {
                Err(UnstatedFact::MissingCategory { name, changed_row_count })
            }
            Some((_, changed_row_count, Some(category))) => {
                Err(UnstatedFact::Spelling { name, category: category.clone(), changed_row_count })
            }
        }
    }
}

/// Returns the indexes of the rows that have each value of a column, by the value's bits.
fn group_rows(
    rows: &OriginalRows,
    row_count: usize,
    column_index: usize,
) -> BTreeMap<u64, Vec<usize>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for index in 0..row_count {
        let value = rows.select_rows(&[index])[(0, column_index)];
        let value = if value.is_nan() { f64::NAN } else { value + 0.0 };
        groups.entry(value.to_bits()).or_default().push(index);
    }
    groups
}
