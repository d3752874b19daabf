//! Lets the history recognize a row in a file that lacks some of its columns.

use zkpot_model::{Benchmark, FeatureSchema};

use super::hash_row;
use crate::row_matching::is_same_column;

/// Distinguishes a projection from the schema of any benchmark.
const PROJECTION_LABEL_NAME: &str = "\0projection";

/// Returns what precedes each row of `schema` in its hash. Rows of a projection may match by chance,
/// so they must not be found under any other schema.
pub(super) fn get_hash_prefix(schema: &FeatureSchema) -> Option<[u8; 32]> {
    (schema.get_label_name() == PROJECTION_LABEL_NAME).then(|| schema.get_digest())
}

/// Returns `source` without the columns that `target` lacks, or `None` if that leaves all or none.
pub(crate) fn project_schema(
    source: &FeatureSchema,
    target: &FeatureSchema,
) -> Option<FeatureSchema> {
    let mut columns = source.get_columns().to_vec();
    columns.retain(|column| target.get_columns().iter().any(|other| is_same_column(column, other)));
    let is_smaller = columns.len() < source.get_feature_count();
    is_smaller.then(|| FeatureSchema::new(columns, PROJECTION_LABEL_NAME.to_owned()).ok())?
}

/// Returns the hashes that the rows of `benchmark` have under a `projection` of its schema.
pub(super) fn hash_projected_rows(benchmark: &Benchmark, projection: &FeatureSchema) -> Vec<u64> {
    let columns = benchmark.get_schema().get_columns();
    let is_kept = |index: &usize| projection.get_columns().contains(&columns[*index]);
    let indexes = Vec::from_iter((0..columns.len()).filter(is_kept));
    benchmark
        .iter_rows()
        .map(|row| hash_row(projection, indexes.iter().map(|&index| row[index])))
        .collect()
}

/// Returns the hashes of rows that take each cell from another row of `benchmark`. The history has as
/// many of them as it has of unrelated rows.
pub(super) fn hash_recombined_rows(benchmark: &Benchmark) -> Vec<u64> {
    let (row_count, feature_count) = (benchmark.get_row_count(), benchmark.get_feature_count());
    let offset = (row_count / feature_count).max(1);
    let get_cell = |row_index: usize, column_index: usize| {
        let source_index = (row_index + column_index * offset) % row_count;
        benchmark.get_features()[source_index * feature_count + column_index]
    };
    let get_cells = |row_index| (0..feature_count).map(move |index| get_cell(row_index, index));
    (0..row_count).map(|row_index| hash_row(benchmark.get_schema(), get_cells(row_index))).collect()
}
