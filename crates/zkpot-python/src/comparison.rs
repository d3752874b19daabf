//! The importer's rules, for comparing a model with the estimator that it was imported from.

use pyo3::prelude::*;
use zkpot_train::{EstimatorComparison, ImportOptions, MISSING_SPELLINGS};

use crate::errors::{Error, ErrorKind};

/// Returns the numbers of changed and of flagged rows, from one byte for each prediction. If
/// `is_decisive`, it refuses too many changes.
#[pyfunction]
pub fn compare_predictions(
    first: &[u8],
    second: &[u8],
    rows_name: &str,
    is_decisive: bool,
) -> PyResult<(usize, usize)> {
    let pairs = first.iter().zip(second).map(|(&first, &second)| (first != 0, second != 0));
    let comparison = EstimatorComparison::from_predictions(pairs);
    if is_decisive && let Err(error) = comparison.check_tolerance() {
        Err(Error::new(ErrorKind::Fidelity, format!("on the {rows_name} rows: {error}")))?;
    }
    Ok((comparison.changed_row_count, comparison.flagged_row_count))
}

/// Returns the index of the one positive class.
#[pyfunction]
pub fn find_positive_class(classes: [String; 2], positive_label: Option<String>) -> Option<usize> {
    let options = ImportOptions { positive_label, ..ImportOptions::default() };
    zkpot_train::find_positive_class(&classes, &options)
}

/// Returns the text by which a benchmark names the category `text`.
#[pyfunction]
pub fn normalize_category(text: &str) -> String {
    zkpot_model::normalize_category(text).into()
}

/// Returns whether a model's category `text` may stand for a missing cell.
#[pyfunction]
pub fn is_missing_spelling(text: &str) -> bool {
    MISSING_SPELLINGS.iter().any(|spelling| text.eq_ignore_ascii_case(spelling))
}
