//! Reads a benchmark by column, although it is stored by row.

use zkpot_model::{Benchmark, to_code};

/// So many neighbouring columns share a cache line.
const STRIP_WIDTH: usize = 32;
/// The rows whose cache lines stay in the first-level cache while each column of a strip is copied.
const BLOCK_ROW_COUNT: usize = 256;

/// Iterates over the codes of the columns at `column_indexes`. It passes over the rows once for each strip
/// of columns, instead of once for each column.
pub(crate) fn iterate_columns(
    benchmark: &Benchmark,
    column_indexes: &[usize],
) -> impl Iterator<Item = Vec<u16>> {
    let (row_count, feature_count) = (benchmark.get_row_count(), benchmark.get_feature_count());
    column_indexes.chunks(STRIP_WIDTH).flat_map(move |indexes| {
        let mut columns = Vec::from_iter(indexes.iter().map(|_| Vec::with_capacity(row_count)));
        for block in benchmark.get_features().chunks(BLOCK_ROW_COUNT * feature_count) {
            for (column, &index) in columns.iter_mut().zip(indexes) {
                column.extend(block.chunks_exact(feature_count).map(|row| to_code(row[index])));
            }
        }
        columns
    })
}

#[cfg(test)]
mod tests {
    use zkpot_model::{FeatureColumn, FeatureSchema};

    use super::*;

    #[test]
    fn returns_the_selected_columns_across_strips_and_blocks() {
        let columns = (0..70).map(|index| FeatureColumn::new_linear(index.to_string(), 0.0, 1.0));
        let schema = FeatureSchema::new(columns.collect(), "label".into()).unwrap();
        let features = (0..70 * 300).map(|index| index % 8_191).collect();
        let benchmark = Benchmark::new(schema, [0; 32], features, vec![true; 300]).unwrap();
        let indexes = Vec::from_iter((0..70).rev().step_by(2));
        let read_column =
            |&index: &usize| Vec::from_iter(benchmark.iter_rows().map(|row| to_code(row[index])));
        assert!(iterate_columns(&benchmark, &indexes).eq(indexes.iter().map(read_column)));
    }
}
