//! Finds a model's categories that may be its code for a missing value, such as 99 or `?`, although they
//! are no usual sentinel.
//!
//! The file is the same whether such a code meant a missing value or a rare category, and the schema
//! has one code for all categories that it does not name. So only the user can tell.

use std::collections::{BTreeSet, HashSet};

use zkpot_model::{Benchmark, FeatureSchema, MAX_CATEGORY_COUNT};
use zkpot_tables::{USUAL_SENTINELS, format_numeral};
use zkpot_train::{ANY_NUMBER, SourceModel, hash_category};

use crate::imported_model::ImportedModel;
use crate::missing_value::MissingValueRecord;
use crate::options::ImportOptions;
use crate::row_statistics::has_empty_cells;
use crate::unstated_fact::UnstatedFact;

/// The integers up to this magnitude are tried for a hash of CatBoost.
const MAX_HASHED_MAGNITUDE: i32 = 9_999;
/// So are these texts.
const HASHED_SYMBOLS: [&str; 7] = ["?", "-", "--", ".", "*", "_", "#"];
/// A benchmark has every real category of a column with at most this many.
const MAX_SMALL_CATEGORY_COUNT: usize = 20;

/// A category that may be a model's code for a missing value.
#[derive(Debug)]
pub(crate) struct UnnamedCode {
    column_index: usize,
    text: String,
}

impl ImportedModel {
    /// Returns one such category of each column whose missing values nothing else accounts for.
    pub(super) fn list_unnamed_codes(
        &self,
        schema: &FeatureSchema,
        options: &ImportOptions,
    ) -> Vec<UnnamedCode> {
        let codes = schema.get_columns().iter().enumerate().filter_map(|(index, column)| {
            let is_accounted = options.find_missing_category(schema, index).is_some()
                || self.categories.missing_texts.contains_key(&column.name);
            let text = (!is_accounted).then(|| self.find_unnamed_code(schema, index))??;
            Some(UnnamedCode { column_index: index, text })
        });
        codes.collect()
    }

    /// Refuses the model if it has such a category. Other misreadings also leave categories unnamed, so
    /// this follows [`Self::check_assumptions`].
    pub fn check_unnamed_codes(&self, benchmark: &Benchmark) -> Result<(), UnstatedFact> {
        let mut codes = self.unnamed_codes.iter().filter_map(|code| {
            let column = &benchmark.get_schema().get_columns()[code.column_index];
            // A full schema names every frequent category, so only empty cells could be misread.
            let is_open = column.get_categories()?.len() < MAX_CATEGORY_COUNT
                || has_empty_cells(benchmark, code.column_index);
            is_open.then(|| (column.name.clone(), code.text.clone()))
        });
        let Some((name, code)) = codes.next() else { return Ok(()) };
        let other_names = codes.map(|(name, _)| name).collect();
        Err(UnstatedFact::UnnamedCode { name, code, other_names })
    }

    fn find_unnamed_code(&self, schema: &FeatureSchema, column_index: usize) -> Option<String> {
        let named = NamedCategories::new(schema.get_columns()[column_index].get_categories()?);
        let mut texts = self.source.list_unnamed_categories(schema, column_index);
        texts.remove(ANY_NUMBER);
        let mut codes = find_hashed_texts(&mut texts);
        codes.extend(texts);
        codes.retain(|text| named.may_be_code(text));
        let has_imputer = match &self.source {
            SourceModel::Network(network) => network.get_imputed_value(column_index).is_some(),
            SourceModel::Forest(forest) => {
                // XGBoost's sets also have the integers below its largest category that it never saw.
                if self.missing_value_record != MissingValueRecord::Complete
                    && !forest.has_category_id_input(column_index)
                {
                    codes.retain(|text| parse_number(text) > named.max);
                }
                // A category that equals a new one in every split can still differ from an empty cell.
                let texts = self.categories.unnamed_texts.get(column_index).into_iter().flatten();
                let mut texts = texts.filter(|text| named.may_be_code(text));
                codes.extend(
                    texts.find(|text| forest.has_split_between(column_index, text)).cloned(),
                );
                false
            }
        };
        let is_imputed = |code: &String| {
            code.parse().is_ok_and(|value| self.source.is_imputed_category(column_index, value))
        };
        if has_imputer || codes.iter().any(is_imputed) {
            return None;
        }
        // The message names the likeliest one.
        let get_magnitude =
            |code: &String| code.parse::<f64>().map_or(u64::MAX, |n| n.abs() as u64);
        codes.into_iter().max_by_key(get_magnitude)
    }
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

    /// Returns false if `text` looks like one more of these categories, as a rare merchant code does.
    fn may_be_code(&self, text: &str) -> bool {
        let Some(number) = parse_number(text) else {
            return self.are_all_numbers || !text.contains(char::is_alphanumeric);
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
            || self.are_all_numbers && self.count <= MAX_SMALL_CATEGORY_COUNT && max < 100.0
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
            (&words, &["7", "-"], &["atm", "unknown"]),
        ] {
            let named = NamedCategories::new(names);
            codes.iter().for_each(|text| assert!(named.may_be_code(text), "{text}"));
            categories.iter().for_each(|text| assert!(!named.may_be_code(text), "{text}"));
        }
    }
}
