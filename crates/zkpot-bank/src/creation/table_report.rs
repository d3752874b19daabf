//! The report on the rows that were read.

use std::fmt;

use serde::Serialize;
use zkpot_model::MAX_FEATURE_MAGNITUDE;
use zkpot_train::table::TableSummary;

/// The text report names this many unused columns. The JSON report names all.
const MAX_LISTED_COLUMN_COUNT: usize = 50;

/// What was read from a CSV or Parquet file.
#[derive(Serialize)]
pub struct TableReport {
    row_count: usize,
    positive_count: usize,
    feature_count: usize,
    clamped_cell_count: usize,
    #[serde(flatten)]
    summary: TableSummary,
}

impl TableReport {
    /// `features` holds one row of quantized values for each of `labels`, which must not be empty.
    pub fn new<'a>(
        features: impl ExactSizeIterator<Item = &'a i16>,
        labels: &[bool],
        summary: TableSummary,
    ) -> Self {
        Self {
            row_count: labels.len(),
            positive_count: labels.iter().filter(|&&label| label).count(),
            feature_count: features.len() / labels.len(),
            clamped_cell_count: features
                .filter(|value| value.abs() == MAX_FEATURE_MAGNITUDE)
                .count(),
            summary,
        }
    }
}

impl fmt::Display for TableReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { row_count, positive_count, feature_count, clamped_cell_count, summary } = self;
        writeln!(
            formatter,
            "Read {row_count} rows ({positive_count} positive) of {feature_count} features."
        )?;
        if summary.title_line_count > 0 {
            writeln!(formatter, "Lines skipped above the header: {}", summary.title_line_count)?;
        }
        if !summary.unused_columns.is_empty() {
            let names = &summary.unused_columns;
            match names.split_at(names.len().min(MAX_LISTED_COLUMN_COUNT)) {
                (names, []) => writeln!(formatter, "Unused columns: {names:?}")?,
                (names, others) => {
                    writeln!(formatter, "Unused columns: {names:?} and {} more", others.len())?
                }
            }
        }
        if summary.filled_cell_count > 0 {
            writeln!(formatter, "Missing values filled: {}", summary.filled_cell_count)?;
        }
        if *clamped_cell_count > 0 {
            writeln!(formatter, "Values clamped to the schema's range: {clamped_cell_count}")?;
        }
        Ok(())
    }
}
