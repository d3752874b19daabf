//! The importer's rules, for comparing a model with the estimator that it was imported from.

use pyo3::prelude::*;
use zkpot_import::ImportOptions;
use zkpot_tables::CategoryMatcher;
use zkpot_train::EstimatorComparison;

use crate::errors::{Error, ErrorKind};

/// Returns the numbers of changed and of flagged rows, from one byte for each prediction. If
/// `is_decisive`, it refuses too many changes.
#[pyfunction]
pub fn compare_predictions(
    first: &[u8],
    second: &[u8],
    rows_name: &str,
    rounded_row_count: usize,
    is_decisive: bool,
) -> PyResult<(usize, usize)> {
    let pairs = first.iter().zip(second).map(|(&first, &second)| (first != 0, second != 0));
    let comparison = EstimatorComparison::from_predictions(pairs);
    if is_decisive && let Err(error) = comparison.check_tolerance(rounded_row_count) {
        Err(Error::new(ErrorKind::Fidelity, format!("on the {rows_name} rows: {error}")))?;
    }
    Ok((comparison.changed_row_count, comparison.flagged_row_count))
}

/// Returns the index of the one positive class.
#[pyfunction]
pub fn find_positive_class(classes: [String; 2], positive_label: Option<String>) -> Option<usize> {
    let options = ImportOptions { positive_label, ..ImportOptions::default() };
    zkpot_import::find_positive_class(&classes, &options)
}

/// Returns the index in `categories` of each of `texts`, in any spelling.
#[pyfunction]
pub fn match_categories(texts: Vec<String>, categories: Vec<String>) -> Vec<Option<usize>> {
    CategoryMatcher::match_model_texts(&texts, &categories)
}
