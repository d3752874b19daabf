//! The report on the rows that were read.

use std::fmt;

use serde::Serialize;
use zkpot_model::{FeatureSchema, MAX_FEATURE_MAGNITUDE, MISSING_CODE, to_feature};
use zkpot_tables::TableSummary;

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
    /// `features` holds one row of `schema` for each of `labels`.
    fn new(
        schema: &FeatureSchema,
        features: &[i16],
        labels: &[bool],
        summary: TableSummary,
    ) -> Self {
        // The features from which a narrow network's input is clamped. Constant and categorical columns have none.
        let bounds = Vec::from_iter(schema.get_columns().iter().map(|column| {
            let radius = column.step * f64::from(MAX_FEATURE_MAGNITUDE);
            let bounds = [-radius, radius]
                .map(|offset| to_feature(column.encode_value(column.centre + offset)));
            if column.step > 0.0 { bounds } else { [i16::MIN, i16::MAX] }
        }));
        let cells = features.chunks_exact(bounds.len()).flat_map(|row| row.iter().zip(&bounds));
        let is_clamped = |&(&feature, &[low, high]): &(&i16, &[i16; 2])| {
            feature <= low || (high..to_feature(MISSING_CODE)).contains(&feature)
        };
        Self {
            row_count: labels.len(),
            positive_count: labels.iter().filter(|&&label| label).count(),
            feature_count: schema.get_feature_count(),
            clamped_cell_count: cells.filter(is_clamped).count(),
            summary,
        }
    }

    /// Describes the `rows` that a model is trained on.
    pub fn from_training_rows(
        rows: &zkpot_tables::QuantizedDataset,
        summary: TableSummary,
    ) -> Self {
        let features = rows.features.as_slice().expect("rows are in row-major order");
        Self::new(&rows.schema, features, &rows.labels, summary)
    }

    pub(super) fn from_benchmark(
        benchmark: &zkpot_model::Benchmark,
        summary: TableSummary,
    ) -> Self {
        Self::new(benchmark.get_schema(), benchmark.get_features(), benchmark.get_labels(), summary)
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
        for (name, count) in [
            ("Missing values", summary.missing_cell_count),
            ("Missing values filled", summary.filled_cell_count),
            (
                "Cells of categories that the schema does not name",
                summary.other_category_cell_count,
            ),
            ("Values over 32 standard deviations from the schema's mean", *clamped_cell_count),
        ] {
            if count > 0 {
                writeln!(formatter, "{name}: {count}")?;
            }
        }
        if !summary.other_categories.is_empty() {
            writeln!(
                formatter,
                "Most frequent unnamed category by column: {:?}",
                summary.other_categories
            )?;
        }
        for (name, [first, second]) in &summary.merged_categories {
            writeln!(
                formatter,
                "Column {name:?} has spellings that are one category, such as {first:?} and {second:?}."
            )?;
        }
        for (name, markers) in &summary.marker_categories {
            writeln!(
                formatter,
                "In column {name:?}, {markers:?} are categories, and not missing values."
            )?;
        }
        Ok(())
    }
}
