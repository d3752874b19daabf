//! Finds a model's categories that may be its code for a missing value, such as 99 or `?`, although they
//! are no usual sentinel.
//!
//! The file is the same whether such a code meant a missing value or a rare category, and the schema
//! has one code for all categories that it does not name. So only the user can tell.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};

use zkpot_model::{Benchmark, FeatureSchema, MAX_CATEGORY_COUNT, MISSING_CODE, to_code};
use zkpot_tables::{
    CategoryMatcher, OriginalValues, USUAL_SENTINELS, format_numeral, is_marker, to_key,
};
use zkpot_train::{
    ANY_NUMBER, OriginalRows, SourceForest, SourceModel, SourceSplit, SourceTest, hash_category,
    is_placeholder,
};

use crate::imported_model::ImportedModel;
use crate::missing_value::MissingValueRecord;
use crate::options::ImportOptions;
use crate::row_statistics::{has_empty_cells, iter_codes};
use crate::unstated_fact::UnstatedFact;

/// The integers up to this magnitude are tried for a hash of CatBoost.
const MAX_HASHED_MAGNITUDE: i32 = 9_999;
/// So are these texts.
const HASHED_SYMBOLS: [&str; 7] = ["?", "-", "--", ".", "*", "_", "#"];
/// A benchmark has every real category of a column with at most this many.
const MAX_SMALL_CATEGORY_COUNT: usize = 20;
/// The labels are consulted for this many categories of a column: those that the most of its first
/// splits separate from an empty cell.
const TRIED_CATEGORY_COUNT: usize = 3;
const MAX_COUNTED_SPLIT_COUNT: usize = 1 << 10;
/// The most rows with an empty cell on which they are tried.
const MAX_TRIED_ROW_COUNT: usize = 1 << 13;
/// The standard deviations of a sign test from which the labels favour a category for empty cells.
const MIN_SIGN_DEVIATION_COUNT: f64 = 3.0;

/// Labelled rows, and their unrounded values if those are known.
type RowSet<'a> = (&'a Benchmark, Option<&'a OriginalValues>);

/// A model's categories that the schema does not name, in a column whose missing values nothing else
/// accounts for.
#[derive(Debug)]
pub(crate) struct UnnamedCodes {
    column_index: usize,
    /// The category that the user has stated for a missing cell, and that the model lacks.
    absent_text: Option<String>,
    /// Those that the model separates from a new category of a categorical column.
    separated_texts: BTreeSet<String>,
    /// The others, which count only if a split separates them from an empty cell.
    other_texts: BTreeSet<String>,
    /// XGBoost's sets also have the integers below its largest category that it never saw.
    lists_unseen_integers: bool,
}

impl ImportedModel {
    /// Returns the indexes of the columns in which a forest tests categories, also numeric ones.
    pub(super) fn list_category_columns(&self) -> BTreeSet<usize> {
        match &self.source {
            SourceModel::Forest(forest) => forest.list_category_columns(),
            SourceModel::Network(_) => BTreeSet::new(),
        }
    }

    /// Returns the unnamed categories of each column but those at `skipped_indexes`. It precedes the
    /// application of the stated numbers.
    pub(super) fn list_unnamed_codes(
        &self,
        schema: &FeatureSchema,
        options: &ImportOptions,
        skipped_indexes: &[usize],
    ) -> Vec<UnnamedCodes> {
        let category_columns = self.list_category_columns();
        let columns = schema.get_columns().iter().enumerate().filter(|(index, column)| {
            (column.get_categories().is_some() || category_columns.contains(index))
                && !skipped_indexes.contains(index)
        });
        let codes = columns.filter_map(|(index, column)| {
            let stated_text = match options.find_missing_category(schema, index) {
                Some(text) => Some(text?),
                None if self.categories.missing_texts.contains_key(&column.name) => return None,
                None => None,
            };
            self.find_unnamed_codes(schema, index, stated_text)
        });
        codes.collect()
    }

    fn find_unnamed_codes(
        &self,
        schema: &FeatureSchema,
        column_index: usize,
        stated_text: Option<&String>,
    ) -> Option<UnnamedCodes> {
        let column = &schema.get_columns()[column_index];
        let (mut texts, has_integer_sets) = match &self.source {
            SourceModel::Network(network) if network.get_imputed_value(column_index).is_some() => {
                return None;
            }
            SourceModel::Network(_) => {
                (self.source.list_unnamed_categories(schema, column_index), false)
            }
            SourceModel::Forest(forest) => {
                let is_set = |split: &SourceSplit| matches!(split.test, SourceTest::InSet(_));
                let file_forest = self.file_forest.as_deref().unwrap_or(forest);
                let has_sets = file_forest.iter_number_splits(column_index).any(is_set);
                (forest.list_unnamed_categories(column_index, column), has_sets)
            }
        };
        let lists_unseen_integers =
            has_integer_sets && self.missing_value_record != MissingValueRecord::Complete;
        let reads_any_number = texts.remove(ANY_NUMBER);
        let hashed_texts = find_hashed_texts(&mut texts);
        texts.extend(hashed_texts);
        let mut numbers = texts.iter().filter_map(|text| parse_number(text));
        if numbers.any(|number| self.source.is_imputed_category(column_index, number)) {
            return None;
        }
        let bound_texts = self.categories.texts.get(column_index).into_iter().flatten();
        if let Some(text) = stated_text {
            let key = to_key(text);
            let is_stated = |other: &String| to_key(other) == key;
            let names = column.get_categories().unwrap_or_default();
            // No set of plain integers can have a negative one.
            let is_unlisted_number = |number: f64| match &self.source {
                SourceModel::Forest(forest) => {
                    forest.has_number_key(column_index, number) || number < 0.0 && has_integer_sets
                }
                SourceModel::Network(_) => false,
            };
            if is_marker(text.trim())
                || reads_any_number
                || texts.iter().any(is_stated)
                || bound_texts.clone().any(is_stated)
                || !CategoryMatcher::new(names).list_spellings(text).is_empty()
                || parse_number(text).is_some_and(is_unlisted_number)
            {
                return None;
            }
        }
        let (separated_texts, other_texts) = match column.get_categories() {
            Some(_) => {
                let unnamed_texts = self.categories.unnamed_texts.get(column_index).into_iter();
                (texts, unnamed_texts.flatten().cloned().collect())
            }
            None => (BTreeSet::new(), bound_texts.map(|text| to_key(text)).chain(texts).collect()),
        };
        let absent_text = stated_text.cloned();
        Some(UnnamedCodes {
            column_index,
            absent_text,
            separated_texts,
            other_texts,
            lists_unseen_integers,
        })
    }

    /// Refuses the model if it has a category that may be its code for a missing value. Other
    /// misreadings also leave categories unnamed, so this follows [`Self::check_assumptions`].
    pub fn check_unnamed_codes(&self, row_sets: &[RowSet]) -> Result<(), UnstatedFact> {
        let mut found_codes = BTreeMap::new();
        for &(benchmark, values) in row_sets {
            let mut fills = Vec::new();
            for codes in &self.unnamed_codes {
                let (code, candidates) = self.examine_column(codes, benchmark);
                match code {
                    Some(code) => _ = found_codes.entry(codes.column_index).or_insert(code),
                    None => {
                        fills.extend(candidates.into_iter().map(|text| (codes.column_index, text)))
                    }
                }
            }
            if let (SourceModel::Forest(forest), true) = (&self.source, found_codes.is_empty()) {
                found_codes.extend(select_favoured_fills(forest, fills, benchmark, values));
            }
        }
        let columns = row_sets[0].0.get_schema().get_columns();
        let mut matches = self.unnamed_codes.iter().filter_map(|codes| {
            let code = found_codes.get(&codes.column_index)?.to_string();
            Some((columns[codes.column_index].name.clone(), codes, code))
        });
        let Some((name, codes, code)) = matches.next() else { return Ok(()) };
        Err(match codes.absent_text.clone() {
            Some(text) => UnstatedFact::AbsentMissingCategory { name, text, code },
            None => {
                let other_names = matches.map(|(name, ..)| name).collect();
                UnstatedFact::UnnamedCode { name, code, other_names }
            }
        })
    }

    /// Returns the one of `codes` that looks most like a code for a missing value beside the rows of
    /// `benchmark`. If none does, it returns those on which the labels are to be consulted.
    fn examine_column<'a>(
        &self,
        codes: &'a UnnamedCodes,
        benchmark: &Benchmark,
    ) -> (Option<&'a str>, Vec<&'a str>) {
        let UnnamedCodes { column_index, separated_texts, other_texts, .. } = codes;
        let column = &benchmark.get_schema().get_columns()[*column_index];
        let has_empty_cells = has_empty_cells(benchmark, *column_index);
        // A full schema names every frequent category, and a numeric column has a code for each number.
        // Only empty cells could be misread there.
        if !has_empty_cells
            && column.get_categories().is_none_or(|names| names.len() >= MAX_CATEGORY_COUNT)
        {
            return (None, Vec::new());
        }
        let mut texts = Vec::from_iter(separated_texts.union(other_texts));
        let named = column.get_categories().map(NamedCategories::new).unwrap_or_else(|| {
            // The values of the rows are the categories of a numeric column.
            let cells = iter_codes(benchmark, *column_index).filter(|&code| code != MISSING_CODE);
            let cells = HashSet::<_>::from_iter(cells);
            let occurs = |number| cells.contains(&column.encode_value(number));
            texts.retain(|text| !parse_number(text).is_some_and(occurs));
            let names = cells.iter().map(|&code| column.decode_value(code).to_string());
            NamedCategories::new(&Vec::from_iter(names))
        });
        let forest = match &self.source {
            SourceModel::Forest(forest) => Some(forest),
            SourceModel::Network(_) => None,
        };
        let mut suspects = texts.clone();
        suspects.retain(|text| named.may_be_code(text) || has_empty_cells && named.is_complete());
        // Such sets need not have the stated category, so only the labels can contradict it.
        suspects.retain(|text| {
            !codes.lists_unseen_integers
                || codes.absent_text.is_none() && parse_number(text) > named.max
        });
        suspects.sort_by_cached_key(|text| {
            let magnitude = parse_number(text).map_or(u64::MAX, |number| number.abs() as u64);
            Reverse((named.may_be_code(text), magnitude))
        });
        let is_separated = |text: &&String| {
            separated_texts.contains(*text)
                || forest.is_some_and(|forest| forest.has_split_between(*column_index, text))
        };
        let code = suspects.into_iter().find(is_separated).map(String::as_str);
        let Some(forest) = forest.filter(|_| has_empty_cells && code.is_none()) else {
            return (code, Vec::new());
        };
        let counts = forest.count_separating_splits(*column_index, &texts, MAX_COUNTED_SPLIT_COUNT);
        let mut candidates =
            Vec::from_iter(counts.into_iter().zip(texts).filter(|entry| entry.0 > 0));
        candidates.sort_by_key(|&(count, _)| Reverse(count));
        (None, candidates.iter().take(TRIED_CATEGORY_COUNT).map(|entry| entry.1.as_str()).collect())
    }
}

/// Returns those of `fills`, each a column's index and a category, with which `forest` predicts the labels
/// of the rows that have an empty cell there clearly better than with a missing value.
fn select_favoured_fills<'a>(
    forest: &SourceForest,
    fills: Vec<(usize, &'a str)>,
    benchmark: &Benchmark,
    values: Option<&OriginalValues>,
) -> Vec<(usize, &'a str)> {
    if fills.is_empty() {
        return fills;
    }
    let rows = benchmark.get_features().chunks(benchmark.get_feature_count()).enumerate();
    let rows =
        rows.filter(|(_, row)| fills.iter().any(|fill| to_code(row[fill.0]) == MISSING_CODE));
    let row_indexes = Vec::from_iter(rows.map(|(index, _)| index));
    let step = row_indexes.len().div_ceil(MAX_TRIED_ROW_COUNT).max(1);
    let row_indexes = Vec::from_iter(row_indexes.into_iter().step_by(step));
    let changes =
        forest.list_fill_changes(&OriginalRows::new(benchmark, values), &row_indexes, &fills);
    // The rows that each fill makes wrong, and right.
    let mut counts = vec![[0.0; 2]; fills.len()];
    for (fill_index, row_index, label) in changes {
        counts[fill_index][usize::from(label == benchmark.get_labels()[row_index])] += 1.0;
    }
    // The chance that any of the tests errs stays about that of one.
    let min_square = MIN_SIGN_DEVIATION_COUNT.powi(2) + 2.0 * (fills.len() as f64).ln();
    let is_favoured =
        |[losses, gains]: [f64; 2]| gains - losses > (min_square * (gains + losses)).sqrt();
    fills
        .into_iter()
        .zip(counts)
        .filter(|entry| is_favoured(entry.1))
        .map(|entry| entry.0)
        .rev()
        .collect()
}

/// What the categories that a schema names in one column look like.
struct NamedCategories {
    count: usize,
    are_all_numbers: bool,
    /// The largest number among them.
    max: Option<f64>,
}

impl NamedCategories {
    fn new(names: &[String]) -> Self {
        let numbers = Vec::from_iter(names.iter().filter_map(|name| parse_number(name)));
        Self {
            count: names.len(),
            are_all_numbers: numbers.len() == names.len(),
            max: numbers.into_iter().reduce(f64::max),
        }
    }

    /// Returns whether they are so few that a benchmark has each real category.
    fn is_complete(&self) -> bool {
        self.count <= MAX_SMALL_CATEGORY_COUNT
    }

    /// Returns false if `text` looks like one more of these categories, as a rare merchant code does.
    fn may_be_code(&self, text: &str) -> bool {
        let Some(number) = parse_number(text) else {
            return self.are_all_numbers
                || is_placeholder(text)
                || !text.contains(char::is_alphanumeric);
        };
        let Some(max) = self.max else { return true };
        let format_integer = |number: f64| (number as u64).to_string().into_bytes();
        let digits = format_integer(number);
        let (last_digit, leading_digits) = digits.split_last().expect("a number has a digit");
        // Surveys also write 97 and 98, or 997 and 998.
        let is_nines = leading_digits.iter().all(|digit| *digit == b'9') && *last_digit >= b'7';
        number <= 0.0
            || is_nines && number >= 9.0
            || digits.len() > format_integer(max).len()
            || number > max && digits.iter().all(|digit| digit == last_digit)
            || self.are_all_numbers && self.is_complete() && max < 100.0
    }
}

fn parse_number(text: &str) -> Option<f64> {
    format_numeral(text.trim())?.parse().ok()
}

/// Removes the hashes from `texts`, and returns the codes that have one of them.
fn find_hashed_texts(texts: &mut BTreeSet<String>) -> Vec<String> {
    let parse_hash = |text: &String| text.strip_prefix("hash ")?.parse::<i32>().ok();
    let hashes = HashSet::<_>::from_iter(texts.iter().filter_map(parse_hash));
    if hashes.is_empty() {
        return Vec::new();
    }
    texts.retain(|text| parse_hash(text).is_none());
    let integers = (-MAX_HASHED_MAGNITUDE..=MAX_HASHED_MAGNITUDE).map(f64::from);
    let numerals = integers.chain(USUAL_SENTINELS).map(|number| number.to_string());
    let has_hash = |text: &str| hashes.contains(&hash_category(text));
    let codes = numerals.chain(HASHED_SYMBOLS.map(String::from));
    codes.filter(|code| has_hash(code) || has_hash(&format!("{code}.0"))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_differs_from_the_named_categories_and_a_rare_category_does_not() {
        let digits = Vec::from_iter((1..=5).map(|number| number.to_string()));
        let ids = Vec::from_iter((1..=78).map(|number| number.to_string()));
        let merchants = ["742", "5411", "7995"].map(String::from);
        let words = ["pos", "web"].map(String::from);
        for (names, codes, categories) in [
            (&digits[..], &["6", "9", "0", "-7", "12345", "X"][..], &[][..]),
            (&ids, &["99", "98", "88", "0", "100", "?"], &["79", "33", "85"]),
            (&merchants, &["9999", "8888", "999", "0", "10000"], &["5912", "9402", "763"]),
            (&words, &["7", "-", "unknown", "Missing"], &["atm"]),
        ] {
            let named = NamedCategories::new(names);
            codes.iter().for_each(|text| assert!(named.may_be_code(text), "{text}"));
            categories.iter().for_each(|text| assert!(!named.may_be_code(text), "{text}"));
        }
    }
}
