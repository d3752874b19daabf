//! Assigns the lists of pandas categories in a LightGBM model to its features.
//!
//! The file has the lists in the order of the features, without saying which features those are. An
//! ordered category is a numeric feature, and a categorical feature may be a plain integer.

use std::cell::OnceCell;
use std::collections::{BTreeSet, HashMap};
use std::ops::RangeInclusive;

use zkpot_model::{FeatureColumn, MAX_FEATURE_COUNT};
use zkpot_tables::{list_observed_values, to_key};
use zkpot_train::{ForestBuilder, find_text_category};

use crate::columns::{ColumnBinding, MAX_MODEL_FEATURE_COUNT};
use crate::error::{ImportError, unsupported};

/// Bounds the search for an assignment.
const MAX_PAIR_COUNT: usize = MAX_FEATURE_COUNT * MAX_MODEL_FEATURE_COUNT;

/// The values that a feature had in training.
enum Domain {
    /// A constant, which no split tests.
    Unused,
    Range(f64, f64),
    Codes(BTreeSet<usize>),
}

impl Domain {
    /// Parses an item of `feature_infos`.
    fn parse_description(text: &str) -> Option<Self> {
        if text == "none" {
            return Some(Self::Unused);
        } else if let Some(range) = text.strip_prefix('[') {
            let (min, max) = range.strip_suffix(']')?.split_once(':')?;
            return Some(Self::Range(min.parse().ok()?, max.parse().ok()?));
        }
        let codes = text.split(':').filter(|&code| code != "-1").map(|code| code.parse().ok());
        codes.collect::<Option<_>>().map(Self::Codes)
    }
}

/// Returns the list of each feature that had pandas' category type, if only one assignment fits the
/// features' `descriptions` and the benchmark's columns.
pub(super) fn assign_lists(
    lists: &[Vec<String>],
    descriptions: &[String],
    columns: &ColumnBinding,
    builder: &ForestBuilder,
) -> Result<HashMap<usize, Vec<String>>, ImportError> {
    if lists.len().saturating_mul(descriptions.len()) > MAX_PAIR_COUNT {
        return Err(unsupported::PANDAS_CATEGORIES);
    }
    let domains = descriptions.iter().map(|text| Domain::parse_description(text));
    let domains: Vec<_> =
        domains.collect::<Option<_>>().ok_or(ImportError::Malformed { item: "feature_infos" })?;
    let mut categorical_features =
        domains.iter().enumerate().filter(|(_, domain)| matches!(domain, Domain::Codes(_)));
    // A constant feature would take any list that the rule below denies to its own.
    let may_all_be_unordered = !domains.iter().any(|domain| matches!(domain, Domain::Unused))
        && lists.iter().all(|list| {
            categorical_features.any(|(index, domain)| {
                can_be_codes(domain, list, columns.find_column(index).ok(), builder)
            })
        });
    let list_ranges = Vec::from_iter(
        lists
            .iter()
            .map(|list| find_range(list.iter().filter_map(|text| to_key(text).parse().ok()))),
    );
    let observed_ranges = vec![OnceCell::new(); domains.len()];
    let fits_list = |index: usize, list_index: usize| {
        let (domain, list) = (&domains[index], &lists[list_index]);
        let column_index = columns.find_column(index).ok();
        let column = column_index.map(|index| builder.get_column(index));
        let may_have_unused_levels = |column: &FeatureColumn, codes: RangeInclusive<f64>| {
            let Some(levels) = &list_ranges[list_index] else { return false };
            let observed =
                observed_ranges[index].get_or_init(|| find_range(list_observed_values(column)));
            let is_disjoint = observed.as_ref().is_some_and(|values| {
                values.end() < levels.start() || levels.end() < values.start()
            });
            // The column's mean rules the list out only if each list may be an unordered category's.
            let is_plain = may_all_be_unordered
                && codes.contains(&column.centre)
                && !levels.contains(&column.centre);
            !is_disjoint && !is_plain
        };
        can_be_codes(domain, list, column_index, builder)
            && match (domain, column.filter(|column| column.get_categories().is_none())) {
                // The first or last levels of an ordered category may have had no training row.
                (&Domain::Range(min, max), Some(column)) if max - min + 1.0 < list.len() as f64 => {
                    may_have_unused_levels(column, min..=max)
                }
                _ => true,
            }
    };
    // The import names such a column of text when a split reads it as a number.
    let is_unlisted_text = Vec::from_iter((0..domains.len()).map(|index| {
        let column_index = columns.find_column(index).ok();
        column_index.and_then(|index| find_text_category(builder.get_column(index))).is_some()
            && !(0..lists.len()).any(|list_index| fits_list(index, list_index))
    }));
    let fits = |index: usize, list_index: Option<usize>| {
        let column_index = columns.find_column(index).ok();
        match (columns.get_stated_categories(index), list_index) {
            (Some(None), Some(_)) => false,
            (Some(Some(stated)), _) => {
                list_index.is_none_or(|list_index| lists[list_index].len() == stated.len())
            }
            (Some(None), None) => true,
            (None, Some(list_index)) => fits_list(index, list_index),
            (None, None) => {
                is_unlisted_text[index] || fits_plain_values(&domains[index], column_index, builder)
            }
        }
    };
    // The steps from `list_count` lists on the first `index` features: without a list, and with one.
    let list_steps = |index: usize, list_count: usize| {
        let fits_list = list_count < lists.len() && fits(index, Some(list_count));
        (fits(index, None).then_some(list_count).into_iter())
            .chain(fits_list.then_some(list_count + 1))
    };
    // For each feature, the numbers of lists before it from which all others can be assigned.
    let mut completable = vec![BTreeSet::new(); domains.len()];
    completable.push(BTreeSet::from([lists.len()]));
    for index in (0..domains.len()).rev() {
        let next_counts = &completable[index + 1];
        let counts = next_counts.iter().flat_map(|&count| [count.saturating_sub(1), count]);
        completable[index] = BTreeSet::from_iter(counts)
            .into_iter()
            .filter(|&count| list_steps(index, count).any(|next| next_counts.contains(&next)))
            .collect();
    }
    let (mut assignment, mut list_counts) = (HashMap::new(), BTreeSet::from([0]));
    for (index, domain) in domains.iter().enumerate() {
        let steps = list_counts
            .iter()
            .flat_map(|&count| list_steps(index, count).map(move |next| (count, next)));
        let steps = Vec::from_iter(steps.filter(|(_, next)| completable[index + 1].contains(next)));
        let choices =
            BTreeSet::from_iter(steps.iter().map(|&(count, next)| lists[count..next].first()));
        // The list 0, 1, 2 and so on reads a column as no list does.
        let readings = choices.iter().map(|list| list.filter(|list| !is_identity(list)));
        let is_open =
            !matches!(domain, Domain::Unused) && columns.get_stated_categories(index).is_none();
        if choices.is_empty() || is_open && BTreeSet::from_iter(readings).len() > 1 {
            return Err(unsupported::PANDAS_CATEGORIES);
        }
        assignment.extend(choices.first().copied().flatten().map(|list| (index, list.clone())));
        list_counts = steps.into_iter().map(|(_, next)| next).collect();
    }
    Ok(assignment)
}

fn is_identity(list: &[String]) -> bool {
    list.iter().enumerate().all(|(index, text)| text.parse() == Ok(index as f64))
}

fn find_range(values: impl IntoIterator<Item = f64>) -> Option<RangeInclusive<f64>> {
    let bounds = values.into_iter().map(|value| (value, value));
    let (min, max) = bounds.reduce(|(min, max), (value, _)| (min.min(value), max.max(value)))?;
    Some(min..=max)
}

/// Returns whether a feature with `domain` can be the codes of `list`.
fn can_be_codes(
    domain: &Domain,
    list: &[String],
    column_index: Option<usize>,
    builder: &ForestBuilder,
) -> bool {
    let column = column_index.map(|index| builder.get_column(index));
    let max_code = list.len() as f64 - 1.0;
    let has_codes = match *domain {
        Domain::Unused => return true,
        Domain::Codes(ref codes) => codes.last().is_none_or(|&code| code < list.len()),
        Domain::Range(min, max) => {
            [min, max].iter().all(|code| code.fract() == 0.0 && (0.0..=max_code).contains(code))
        }
    };
    // A column of text has a list in any case, and the import then names a foreign one.
    has_codes
        && (column.and_then(find_text_category).is_some()
            || column_index.is_none_or(|index| builder.binder.check_overlap(index, list).is_ok()))
}

/// Returns whether a feature with `domain` can be the values of its column.
fn fits_plain_values(
    domain: &Domain,
    column_index: Option<usize>,
    builder: &ForestBuilder,
) -> bool {
    let Some(index) = column_index else { return true };
    let can_occur = |code: &usize| builder.binder.can_occur(index, &code.to_string());
    match domain {
        Domain::Unused => true,
        _ if find_text_category(builder.get_column(index)).is_some() => false,
        Domain::Range(..) => true,
        // Consecutive codes from 0 are pandas' own, unless the column has the value 0.
        Domain::Codes(codes) if codes.last().is_some_and(|&code| code + 1 == codes.len()) => {
            can_occur(&0)
        }
        Domain::Codes(codes) => codes.iter().any(can_occur),
    }
}
