//! Decides whether the unnamed categories of a column are missing values.
//!
//! A forest may read a number such as -999 as missing. A categorical column that does not name it
//! gives it the one code of all new categories, and no benchmark shows which of them later rows have.

use rayon::prelude::*;
use zkpot_model::FeatureColumn;

use super::SourceForest;
use super::category_hash::find_known_hash;
use super::input::{Cell, ForestInput, MISSING_ID, Operation, UNKNOWN_ID, UNNAMED_NUMBER};

/// Returns the hash that `operation` gives the category `value`, if it has one.
fn find_sentinel_hash(operation: &Operation, value: f64) -> Option<i32> {
    let Operation::ReadHash { known_hashes, .. } = operation else { return None };
    find_known_hash(&value.to_string(), known_hashes)
}

impl SourceForest {
    /// Returns the numbers that the forest replaces as missing values in `column`, that `column` does
    /// not name, and that some split sends to another side than a new category.
    pub fn list_unnamed_missing_values(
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

    /// Returns whether each tested input of the column at `column_index` has the same value for a missing
    /// cell as for the category `value`. Splits that only happen to send both to one side do not count.
    pub(crate) fn is_imputed_category(&self, column_index: usize, value: f64) -> bool {
        let mut stack = Vec::new();
        let inputs = self.iter_splits().map(|split| &self.inputs[split.input_index]);
        inputs.filter(|input| input.column_index == column_index).all(|input| {
            let [category, missing] = [value, f64::NAN].map(|number| {
                input.compute_value(Cell::Number(number), &self.category_ids, &mut stack)
            });
            category.total_cmp(&missing).is_eq() || category.is_nan() && missing.is_nan()
        })
    }

    /// Returns whether a split on the column at `column_index` separates a missing cell from one with
    /// `text`.
    pub fn has_split_between(&self, column_index: usize, text: &str) -> bool {
        self.iter_separating_inputs(column_index, text).next().is_some()
    }

    /// Returns whether a split that reads the column at `column_index` as a number separates a
    /// missing cell from one with `text`.
    pub fn has_number_split_between(&self, column_index: usize, text: &str) -> bool {
        let mut inputs = self.iter_separating_inputs(column_index, text);
        inputs.any(|input| input.operations.contains(&Operation::ReadNumber))
    }

    /// Returns for each of `texts` how many splits separate it from a missing cell, among the first
    /// `max_split_count` on the column at `column_index`.
    pub fn count_separating_splits(
        &self,
        column_index: usize,
        texts: &[&String],
        max_split_count: usize,
    ) -> Vec<usize> {
        let splits = self.iter_splits();
        let splits =
            splits.filter(|split| self.inputs[split.input_index].column_index == column_index);
        let mut splits = Vec::from_iter(splits.take(max_split_count));
        splits.sort_by_key(|split| split.input_index);
        let counts = texts.par_iter().map_init(Vec::new, |stack, text| {
            let groups = splits.chunk_by(|first, second| first.input_index == second.input_index);
            let counts = groups.map(|splits| {
                let input = &self.inputs[splits[0].input_index];
                let [value, missing] = [Cell::Category(text), Cell::Number(f64::NAN)]
                    .map(|cell| input.compute_value(cell, &self.category_ids, stack));
                splits.iter().filter(|split| split.is_left(value) != split.is_left(missing)).count()
            });
            counts.sum()
        });
        counts.collect()
    }

    fn iter_separating_inputs(
        &self,
        column_index: usize,
        text: &str,
    ) -> impl Iterator<Item = &ForestInput> {
        let mut stack = Vec::new();
        self.iter_splits().filter_map(move |split| {
            let input = &self.inputs[split.input_index];
            let mut is_left =
                |cell| split.is_left(input.compute_value(cell, &self.category_ids, &mut stack));
            (input.column_index == column_index
                && is_left(Cell::Category(text)) != is_left(Cell::Number(f64::NAN)))
            .then_some(input)
        })
    }

    /// Returns whether an input reads the ids of the categories in the column at `column_index`.
    pub fn has_category_id_input(&self, column_index: usize) -> bool {
        (self.inputs.iter()).any(|input| {
            input.column_index == column_index
                && input.operations.contains(&Operation::ReadCategory)
        })
    }

    /// Returns whether a split tests the hash of the category `value` in the column at `column_index`.
    pub fn has_hash_split(&self, column_index: usize, value: f64) -> bool {
        let mut inputs = self.inputs.iter().filter(|input| input.column_index == column_index);
        inputs.any(|input| {
            input.operations.iter().any(|operation| find_sentinel_hash(operation, value).is_some())
        })
    }

    /// Returns whether an input reads the column at `column_index` as a number, or has a hash for
    /// `value`. Such an input lists no categories.
    pub fn can_read_sentinel(&self, column_index: usize, value: f64) -> bool {
        let inputs = self.inputs.iter().filter(|input| input.column_index == column_index);
        inputs.flat_map(|input| &input.operations).any(|operation| {
            *operation == Operation::ReadNumber || find_sentinel_hash(operation, value).is_some()
        })
    }

    /// Gives the category `value` to a missing cell of `column`, and if `includes_unnamed`, also to
    /// each category without a known text. Among texts, it must already have the id of a missing cell.
    pub(crate) fn apply_sentinel(
        &mut self,
        column_index: usize,
        column: &FeatureColumn,
        value: f64,
        includes_unnamed: bool,
    ) {
        let mut number_operations = vec![Operation::new_replacement(f64::NAN, value)];
        let mut id_operations = Vec::new();
        if includes_unnamed {
            // A named category that the model lacks stays unseen.
            for name in column.get_categories().unwrap_or_default() {
                self.category_ids.assign_id(name.clone());
            }
            number_operations.push(Operation::new_replacement(UNNAMED_NUMBER, value));
            let ids = [UNKNOWN_ID, self.category_ids.assign_id(value.to_string())];
            id_operations.extend(ids.map(|id| Operation::new_replacement(id, MISSING_ID)));
        }
        for input in self.inputs.iter_mut().filter(|input| input.column_index == column_index) {
            for operation in std::mem::take(&mut input.operations) {
                let hash = find_sentinel_hash(&operation, value).filter(|_| includes_unnamed);
                if let Some(hash) = hash {
                    input.operations.extend([
                        Operation::ReadCategory,
                        Operation::new_constant(UNKNOWN_ID),
                        Operation::Equal,
                        Operation::new_constant(hash.into()),
                        operation,
                        Operation::Select,
                    ]);
                    continue;
                }
                let replacements = match operation {
                    Operation::ReadNumber => &number_operations[..],
                    Operation::ReadCategory => &id_operations[..],
                    _ => &[],
                };
                input.operations.push(operation);
                input.operations.extend_from_slice(replacements);
            }
        }
    }

    /// Makes a missing cell and each category without a known text the number `value`, in the column
    /// at `column_index`.
    pub fn replace_unnamed_categories(&mut self, column_index: usize, value: f64) {
        let replacements =
            [UNNAMED_NUMBER, f64::NAN].map(|number| Operation::new_replacement(number, value));
        for input in self.inputs.iter_mut().filter(|input| input.column_index == column_index) {
            if input.operations.first() == Some(&Operation::ReadNumber) {
                input.operations.splice(1..1, replacements.clone());
            }
        }
    }
}
