//! Decides whether the unnamed categories of a column are missing values.
//!
//! A forest may read a number such as -999 as missing. A categorical column that does not name it
//! gives it the one code of all new categories, and no benchmark shows which of them later rows have.

use zkpot_model::FeatureColumn;

use super::SourceForest;
use super::input::{Cell, Operation, UNNAMED_NUMBER};

impl SourceForest {
    /// Returns the numbers that the forest replaces as missing values in `column`, that `column` does
    /// not name, and that some split sends to another side than a new category.
    pub(crate) fn list_unnamed_missing_values(
        &self,
        column_index: usize,
        column: &FeatureColumn,
    ) -> Vec<f64> {
        let Some(names) = column.get_categories() else { return Vec::new() };
        let is_named = |value: f64| {
            let mut numbers = names.iter().filter_map(|name| Cell::Category(name).to_number());
            numbers.any(|number| number as f32 == value as f32)
        };
        let (mut values, mut stack) = (Vec::new(), Vec::new());
        for (input_index, input) in self.inputs.iter().enumerate() {
            let [Operation::ReadNumber, operations @ ..] = &input.operations[..] else { continue };
            // After any other operation, a replaced number is not one of the column.
            let replaced_values = operations.iter().map_while(|operation| match operation {
                _ if input.column_index != column_index => None,
                Operation::Convert(_) => Some(None),
                Operation::Replace(value, _) => Some(*value),
                _ => None,
            });
            for value in replaced_values.flatten().filter(|&value| !is_named(value)) {
                let [replaced, other] = [Cell::Number(value), Cell::OtherCategory]
                    .map(|cell| input.compute_value(cell, &self.category_ids, &mut stack));
                let mut splits =
                    self.iter_splits().filter(|split| split.input_index == input_index);
                if splits.any(|split| split.is_left(replaced) != split.is_left(other)) {
                    values.push(value);
                }
            }
        }
        values
    }

    /// Makes a missing cell and each category without a known text the number `value`, in the column
    /// at `column_index`.
    pub(crate) fn replace_unnamed_categories(&mut self, column_index: usize, value: f64) {
        let replacements =
            [UNNAMED_NUMBER, f64::NAN].map(|number| Operation::new_replacement(number, value));
        for input in self.inputs.iter_mut().filter(|input| input.column_index == column_index) {
            if input.operations.first() == Some(&Operation::ReadNumber) {
                input.operations.splice(1..1, replacements.clone());
            }
        }
    }
}
