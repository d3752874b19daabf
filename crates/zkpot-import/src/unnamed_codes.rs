//! Finds a model's categories that may be its code for a missing value, such as 99 or `?`, although they
//! are no usual sentinel.
//!
//! The file is the same whether such a code meant a missing value or a rare category, and the schema
//! has one code for all categories that it does not name. So only the user can tell.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashSet};

use zkpot_model::{Benchmark, FeatureColumn, FeatureSchema, MAX_CATEGORY_COUNT, MISSING_CODE};
use zkpot_tables::{
    CategoryMatcher, OriginalValues, USUAL_SENTINELS, format_numeral, is_marker, to_key,
};
use zkpot_train::{
    ANY_NUMBER, OriginalRows, SourceForest, SourceModel, SourceTest, TOLERATED_CHANGE_COUNT,
    hash_category, is_placeholder,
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
/// The most rows with an empty cell on which each is tried.
const MAX_TRIED_ROW_COUNT: usize = 1 << 12;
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
        let (mut texts, lists_unseen_integers) = match &self.source {
            SourceModel::Network(network) if network.get_imputed_value(column_index).is_some() => {
                return None;
            }
            SourceModel::Network(_) => {
                (self.source.list_unnamed_categories(schema, column_index), false)
            }
            SourceModel::Forest(forest) => (
                forest.list_unnamed_categories(column_index, column),
                self.missing_value_record != MissingValueRecord::Complete
                    && (self
                        .file_forest
                        .as_deref()
                        .unwrap_or(forest)
                        .iter_number_splits(column_index))
                    .any(|split| matches!(split.test, SourceTest::InSet(_))),
            ),
        };
        let reads_any_number = texts.remove(ANY_NUMBER);
        let hashed_texts = find_hashed_texts(&mut texts);
        texts.extend(hashed_texts);
        let numbers = Vec::from_iter(texts.iter().filter_map(|text| parse_number(text)));
        if numbers.iter().any(|&number| self.source.is_imputed_category(column_index, number)) {
            return None;
        }
        let bound_texts = self.categories.texts.get(column_index).into_iter().flatten();
        if let Some(text) = stated_text {
            let key = to_key(text);
            let is_stated = |other: &String| to_key(other) == key;
            let names = column.get_categories().unwrap_or_default();
            // Such sets show their largest category only by ending below it.
            let last_number = numbers.iter().copied().reduce(f64::max).map(|max| max + 1.0);
            if is_marker(text.trim())
                || reads_any_number
                || texts.iter().any(is_stated)
                || bound_texts.clone().any(is_stated)
                || !CategoryMatcher::new(names).list_spellings(text).is_empty()
                || lists_unseen_integers && parse_number(text) == last_number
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
        let columns = row_sets[0].0.get_schema().get_columns();
        let mut matches = self.unnamed_codes.iter().filter_map(|codes| {
            let column = &columns[codes.column_index];
            Some((column.name.clone(), codes, self.find_likeliest_code(codes, column, row_sets)?))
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

    fn find_likeliest_code(
        &self,
        codes: &UnnamedCodes,
        column: &FeatureColumn,
        row_sets: &[RowSet],
    ) -> Option<String> {
        let UnnamedCodes { column_index, separated_texts, other_texts, .. } = codes;
        let has_empty_cells = row_sets.iter().any(|(rows, _)| has_empty_cells(rows, *column_index));
        // A full schema names every frequent category, and a numeric column has a code for each number.
        // Only empty cells could be misread there.
        if !has_empty_cells
            && column.get_categories().is_none_or(|names| names.len() >= MAX_CATEGORY_COUNT)
        {
            return None;
        }
        let mut texts = Vec::from_iter(separated_texts.union(other_texts));
        let named = column.get_categories().map(NamedCategories::new).unwrap_or_else(|| {
            // The values of the rows are the categories of a numeric column.
            let cells = row_sets.iter().flat_map(|(rows, _)| iter_codes(rows, *column_index));
            let cells = HashSet::<_>::from_iter(cells.filter(|&code| code != MISSING_CODE));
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
        suspects.retain(|text| !codes.lists_unseen_integers || parse_number(text) > named.max);
        // The message names the likeliest one.
        suspects.sort_by_cached_key(|text| {
            let magnitude = parse_number(text).map_or(u64::MAX, |number| number.abs() as u64);
            Reverse((named.may_be_code(text), magnitude))
        });
        let is_separated = |text: &&String| {
            separated_texts.contains(*text)
                || forest.is_some_and(|forest| forest.has_split_between(*column_index, text))
        };
        let code = suspects.into_iter().find(is_separated).or_else(|| {
            let forest = forest.filter(|_| has_empty_cells)?;
            find_favoured_category(forest, *column_index, &texts, row_sets)
        });
        code.cloned()
    }
}

/// Returns one of `texts` with which `forest` predicts the labels of the rows that have an empty cell in
/// the column at `column_index` clearly better than with a missing value.
fn find_favoured_category<'a>(
    forest: &SourceForest,
    column_index: usize,
    texts: &[&'a String],
    row_sets: &[RowSet],
) -> Option<&'a String> {
    let counts = forest.count_separating_splits(column_index, texts, MAX_COUNTED_SPLIT_COUNT);
    let mut candidates = Vec::from_iter(counts.into_iter().zip(texts).filter(|entry| entry.0 > 0));
    candidates.sort_by_key(|&(count, _)| Reverse(count));
    candidates.truncate(TRIED_CATEGORY_COUNT);
    row_sets.iter().filter(|_| !candidates.is_empty()).find_map(|&(benchmark, values)| {
        let cells = iter_codes(benchmark, column_index).enumerate();
        let row_indexes = cells.filter(|&(_, code)| code == MISSING_CODE).map(|(index, _)| index);
        let row_indexes = Vec::from_iter(row_indexes);
        let step = row_indexes.len().div_ceil(MAX_TRIED_ROW_COUNT).max(1);
        let row_indexes = Vec::from_iter(row_indexes.into_iter().step_by(step));
        let (rows, labels) = (OriginalRows::new(benchmark, values), benchmark.get_labels());
        let predictions = forest.predict_rows(&rows, &row_indexes);
        candidates.iter().map(|&(_, &text)| text).find(|text| {
            let alternatives = forest.predict_filled_rows(&rows, &row_indexes, column_index, text);
            let changes = (row_indexes.iter().zip(&predictions).zip(alternatives))
                .filter(|((_, prediction), alternative)| *prediction != alternative)
                .map(
                    |((&index, _), alternative)| if alternative == labels[index] { 1 } else { -1 },
                );
            let (change_count, gain) =
                changes.fold((0, 0), |(count, gain), change| (count + 1, gain + change));
            change_count > TOLERATED_CHANGE_COUNT
                && f64::from(gain) >= MIN_SIGN_DEVIATION_COUNT * (change_count as f64).sqrt()
        })
    })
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
