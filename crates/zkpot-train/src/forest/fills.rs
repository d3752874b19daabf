//! Predicts rows as if their missing cells had a category.

use std::collections::HashMap;

use rayon::prelude::*;
use zkpot_model::Forest;

use super::input::Cell;
use super::{InputConverter, MAX_BLOCK_VALUE_COUNT, SourceForest};
use crate::original_rows::OriginalRows;

impl SourceForest {
    /// Each of `fills` is a column's index and a category. For each row at `row_indexes` whose prediction
    /// changes if its missing cell gets one, this returns the fill's index, the row's, and the new prediction.
    ///
    /// A tree is followed again only if its path meets such a cell, so the time does not grow with the
    /// number of columns.
    pub fn list_fill_changes(
        &self,
        rows: &OriginalRows,
        row_indexes: &[usize],
        fills: &[(usize, &str)],
    ) -> Vec<(usize, usize, bool)> {
        let mut fill_indexes = HashMap::<_, Vec<_>>::new();
        for (index, (column_index, _)) in fills.iter().enumerate() {
            fill_indexes.entry(*column_index).or_default().push(index);
        }
        // Each input's value for each fill of its column.
        let fill_values = Vec::from_iter(self.inputs.iter().map(|input| {
            let indexes = fill_indexes.get(&input.column_index).into_iter().flatten();
            Vec::from_iter(indexes.map(|&index| {
                let cell = Cell::Category(fills[index].1);
                input.compute_value(cell, &self.category_ids, &mut Vec::new())
            }))
        }));
        let converter = InputConverter::new(self, rows);
        let block_row_count =
            Forest::BLOCK_ROW_COUNT.min(MAX_BLOCK_VALUE_COUNT.div_ceil(self.inputs.len().max(1)));
        let changes = row_indexes.par_chunks(block_row_count).flat_map_iter(|row_indexes| {
            let cells = rows.select_rows(row_indexes);
            let inputs = converter.convert_rows(&cells);
            let (mut changes, mut missing_columns) = (Vec::new(), Vec::new());
            for (index, &row_index) in row_indexes.iter().enumerate() {
                let (mut sum, mut differences) = (0.0, vec![0.0; fills.len()]);
                for tree in &self.trees {
                    let value = tree.follow_path(|split| {
                        let column_index = self.inputs[split.input_index].column_index;
                        if cells[(index, column_index)].is_nan()
                            && !fill_values[split.input_index].is_empty()
                            && !missing_columns.contains(&column_index)
                        {
                            missing_columns.push(column_index);
                        }
                        split.is_left(inputs[split.input_index][index])
                    });
                    sum += value;
                    for column_index in missing_columns.drain(..) {
                        for (offset, &fill_index) in fill_indexes[&column_index].iter().enumerate()
                        {
                            let filled_value = tree.follow_path(|split| {
                                let input_index = split.input_index;
                                split.is_left(
                                    match self.inputs[input_index].column_index == column_index {
                                        true => fill_values[input_index][offset],
                                        false => inputs[input_index][index],
                                    },
                                )
                            });
                            differences[fill_index] += filled_value - value;
                        }
                    }
                }
                let predictions =
                    differences.iter().map(|difference| sum + difference >= self.min_sum);
                let changed =
                    predictions.enumerate().filter(|entry| entry.1 != (sum >= self.min_sum));
                changes.extend(changed.map(|(fill_index, label)| (fill_index, row_index, label)));
            }
            changes
        });
        changes.collect()
    }
}
