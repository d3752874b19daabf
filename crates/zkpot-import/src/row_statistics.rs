//! What the checks of an import read from labelled rows.

use rayon::prelude::*;
use zkpot_model::{Benchmark, ConfusionMatrix, MISSING_CODE, to_code};
use zkpot_tables::OriginalValues;
use zkpot_train::{Cell, OriginalRows};

/// The number of rows from which the values of a column are taken.
pub(crate) const MAX_SAMPLE_ROW_COUNT: usize = 1 << 16;

/// The cells of a column in a sample of the rows.
pub(crate) struct ColumnSample {
    /// In ascending order.
    pub numbers: Vec<f64>,
    pub has_missing_cells: bool,
}

pub(crate) fn sample_columns(
    benchmark: &Benchmark,
    values: Option<&OriginalValues>,
) -> Vec<ColumnSample> {
    let row_count = benchmark.get_row_count();
    let row_indexes =
        Vec::from_iter((0..row_count).step_by(row_count.div_ceil(MAX_SAMPLE_ROW_COUNT)));
    let rows = OriginalRows::new(benchmark, values);
    let cells = rows.select_rows(&row_indexes);
    let columns = (0..cells.ncols()).into_par_iter().map(|index| {
        let to_number = |&value: &f64| Cell::new(value, rows.get_categories(index)).to_number();
        let mut numbers = Vec::from_iter(cells.column(index).iter().filter_map(to_number));
        let has_missing_cells = numbers.extract_if(.., |number| number.is_nan()).count() > 0;
        numbers.sort_unstable_by(f64::total_cmp);
        ColumnSample { numbers, has_missing_cells }
    });
    columns.collect()
}

pub(crate) fn has_empty_cells(benchmark: &Benchmark, column_index: usize) -> bool {
    iter_codes(benchmark, column_index).any(|code| code == MISSING_CODE)
}

/// Iterates over the code of each row in the column at `column_index`.
pub(crate) fn iter_codes(benchmark: &Benchmark, column_index: usize) -> impl Iterator<Item = u16> {
    let features = benchmark.get_features()[column_index..].iter();
    features.step_by(benchmark.get_feature_count()).map(|&feature| to_code(feature))
}

pub(crate) fn count_outcomes(benchmark: &Benchmark, predictions: &[bool]) -> ConfusionMatrix {
    let labels = benchmark.get_labels().iter().copied();
    ConfusionMatrix::count_outcomes(labels.zip(predictions.iter().copied()))
}
