//! Bounds a forest's sum for a row whose cells are known only by their codes.

use zkpot_model::Node;

use super::input::Cell;
use super::{InputConverter, SourceForest, SourceTest};
use crate::original_rows::OriginalRows;

/// Finds the predictions that a forest can make for a row.
pub(crate) struct SumRanges<'a> {
    converter: InputConverter<'a>,
    /// The ascending thresholds of each input, or `None` if a split tests it against a set.
    thresholds: Vec<Option<Vec<f64>>>,
}

/// The allocations that [`SumRanges::list_predictions`] reuses.
#[derive(Default)]
pub(crate) struct SumBuffers {
    input_values: Vec<Vec<f64>>,
    operands: Vec<f64>,
    node_indexes: Vec<u32>,
}

impl<'a> SumRanges<'a> {
    pub fn new(forest: &'a SourceForest, rows: &OriginalRows) -> Self {
        let mut thresholds = vec![Some(Vec::new()); forest.inputs.len()];
        for split in forest.iter_splits() {
            match (&split.test, &mut thresholds[split.input_index]) {
                (SourceTest::AtMost(threshold), Some(list)) => list.push(*threshold),
                (_, list) => *list = None,
            }
        }
        thresholds.iter_mut().flatten().for_each(super::sort_distinct);
        Self { converter: InputConverter::new(forest, rows), thresholds }
    }

    /// Returns the predictions at the least and the greatest sum, if each column has one of its
    /// `cell_values` or a value between them. Returns `None` if no split separates those values.
    pub fn list_predictions(
        &self,
        cell_values: &[Vec<f64>],
        SumBuffers { input_values, operands, node_indexes }: &mut SumBuffers,
    ) -> Option<[bool; 2]> {
        let InputConverter { forest, category_values } = &self.converter;
        input_values.resize(forest.inputs.len(), Vec::new());
        let mut is_separated = false;
        for (index, (input, values)) in forest.inputs.iter().zip(&mut *input_values).enumerate() {
            values.clear();
            values.extend(cell_values[input.column_index].iter().map(
                |&value| match &category_values[index] {
                    Some(table) if !value.is_nan() => table[(value as usize).min(table.len() - 1)],
                    _ => input.compute_value(Cell::Number(value), &forest.category_ids, operands),
                },
            ));
            if self.are_separated(index, values) {
                is_separated = true;
            } else {
                values.truncate(1);
            }
        }
        if !is_separated {
            return None;
        }
        let mut sums = [0.0; 2];
        for tree in &forest.trees {
            let [mut min, mut max] = [f64::INFINITY, f64::NEG_INFINITY];
            node_indexes.push(0);
            while let Some(index) = node_indexes.pop() {
                match &tree.get_nodes()[index as usize] {
                    &Node::Leaf(value) => [min, max] = [min.min(value), max.max(value)],
                    Node::Branch { split, left, right } => {
                        let values = &input_values[split.input_index];
                        let is_left = split.is_left(values[0]);
                        node_indexes.push(if is_left { *left } else { *right });
                        if values[1..].iter().any(|&value| split.is_left(value) != is_left) {
                            node_indexes.push(if is_left { *right } else { *left });
                        }
                    }
                }
            }
            sums = [sums[0] + min, sums[1] + max];
        }
        Some(sums.map(|sum| sum >= forest.min_sum))
    }

    /// Returns whether a split may send two `values` of the input at `input_index` to different sides.
    fn are_separated(&self, input_index: usize, values: &[f64]) -> bool {
        if values.iter().all(|value| value.to_bits() == values[0].to_bits()) {
            return false;
        }
        let Some(thresholds) = &self.thresholds[input_index] else { return true };
        let [min, max] = [f64::min, f64::max].map(|f| values.iter().copied().fold(values[0], f));
        let index = thresholds.partition_point(|&threshold| threshold < min);
        thresholds.get(index).is_some_and(|&threshold| threshold < max)
            || values.iter().any(|value| value.is_nan())
    }
}
