//! Tree ensembles on unrounded values: their training, and their conversion to provable ones.

mod boosting;
mod builder;
pub(crate) mod category_hash;
mod cutting;
mod error;
mod fills;
mod float16_inputs;
mod histogram;
pub(crate) mod input;
mod known_values;
mod leaf_paths;
mod quantizer;
mod split_quantizer;
mod sum_ranges;
mod unnamed_categories;
mod unnamed_missing_values;
mod work_budget;

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use ndarray::Array2;
use rayon::prelude::*;
use zkpot_model::{Benchmark, Forest, Tree, to_code};
use zkpot_tables::OriginalValues;

pub use self::boosting::{ForestSize, train_forest};
pub use self::builder::{ForestBuilder, find_text_category};
pub use self::category_hash::{find_known_hash, hash_category, list_spellings};
pub(crate) use self::cutting::reduce_depth;
pub use self::error::SourceForestError;
use self::input::CategoryIds;
pub use self::input::{Cell, ForestInput, Operation};
pub(crate) use self::sum_ranges::{SumBuffers, SumRanges};
use crate::input_type::InputType;
use crate::original_rows::OriginalRows;

/// The most input values that a thread holds. One-hot encoders can give thousands per row.
const MAX_BLOCK_VALUE_COUNT: usize = 1 << 20;
/// Without missing values, rounding gives fewer than one in this many splits the other direction.
const SPLITS_PER_LEARNED_DIRECTION: usize = 50;

/// A tree with its library's thresholds and leaf values.
pub type SourceTree = Tree<SourceSplit, f64>;

/// The values, other than NaN, that go left.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum SourceTest {
    /// Those up to this threshold.
    AtMost(f64),
    /// In ascending order.
    InSet(Box<[f64]>),
}

impl SourceTest {
    /// Returns the test for equality with one of `members`.
    pub fn new_set(members: impl IntoIterator<Item = f64>) -> Self {
        let mut members = Vec::from_iter(members.into_iter().filter(|member| !member.is_nan()));
        members.sort_by(f64::total_cmp);
        members.dedup();
        Self::InSet(members.into())
    }
}

/// A split with its library's test.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SourceSplit {
    /// The index of the forest's input that it tests.
    pub input_index: usize,
    /// The values that go left.
    pub test: SourceTest,
    /// Whether NaN goes left.
    pub is_missing_left: bool,
}

impl SourceSplit {
    #[inline]
    fn is_left(&self, value: f64) -> bool {
        match &self.test {
            SourceTest::AtMost(threshold) => {
                (value <= *threshold) | (self.is_missing_left & value.is_nan())
            }
            _ if value.is_nan() => self.is_missing_left,
            SourceTest::InSet(members) => {
                members.get(members.partition_point(|&member| member < value)) == Some(&value)
            }
        }
    }
}

/// A tree ensemble with its preprocessing and its decision rule, on unrounded values.
#[derive(Clone, PartialEq, BorshSerialize)]
pub struct SourceForest {
    category_ids: CategoryIds,
    inputs: Vec<ForestInput>,
    trees: Vec<SourceTree>,
    /// The least sum of leaf values that is predicted positive.
    min_sum: f64,
}

impl SourceForest {
    /// Reads a forest over `column_count` columns.
    pub(crate) fn decode_forest(
        reader: &mut impl io::Read,
        column_count: usize,
    ) -> io::Result<Self> {
        let (category_ids, inputs, trees, min_sum) = BorshDeserialize::deserialize_reader(reader)?;
        let forest = Self { category_ids, inputs, trees, min_sum };
        let is_valid = forest.inputs.iter().all(|input| input.column_index < column_count)
            && forest.iter_splits().all(|split| split.input_index < forest.inputs.len());
        is_valid.then_some(forest).ok_or_else(|| io::Error::other("an input index is out of range"))
    }

    fn iter_splits(&self) -> impl Iterator<Item = &SourceSplit> {
        self.trees.iter().flat_map(Tree::iter_splits)
    }

    /// Returns the forest whose trees read `value` as missing, after rounding both to float32.
    pub fn with_missing_value(mut self, value: f64) -> Self {
        let replacement = Operation::new_replacement((value as f32).into(), f64::NAN);
        self.inputs.iter_mut().for_each(|input| input.operations.push(replacement.clone()));
        self
    }

    /// Returns the forest that rounds each input to float32, unless all have that type or a narrower one.
    pub fn round_inputs(&self) -> Option<Self> {
        let is_wide = |input: &ForestInput| {
            let last_type = input.operations.iter().rev().find_map(|operation| match operation {
                Operation::Convert(input_type) => Some(*input_type),
                _ => None,
            });
            last_type == Some(InputType::Float64)
        };
        let mut forest = self.inputs.iter().any(is_wide).then(|| self.clone())?;
        for input in &mut forest.inputs {
            input.operations.push(Operation::Convert(InputType::Float32));
        }
        Some(forest)
    }

    /// Returns the CatBoost forest that gives `hash` to each cell of a column that has none.
    pub fn with_default_hash(mut self, column_index: usize, hash: i32) -> Self {
        for input in self.inputs.iter_mut().filter(|input| input.column_index == column_index) {
            input.operations.push(Operation::new_replacement(f64::NAN, hash.into()));
        }
        self
    }

    /// Returns the forest that reads the column `order[index]` instead of the column `index`.
    pub(crate) fn permute_columns(mut self, order: &[usize]) -> Self {
        self.inputs.iter_mut().for_each(|input| input.column_index = order[input.column_index]);
        self
    }

    /// Iterates over the splits that take a column's number without any preprocessing.
    pub fn iter_number_splits(&self, column_index: usize) -> impl Iterator<Item = &SourceSplit> {
        let is_plain = |operation: &Operation| {
            matches!(operation, Operation::ReadNumber | Operation::Convert(_))
        };
        self.iter_splits().filter(move |split| {
            let input = &self.inputs[split.input_index];
            input.column_index == column_index && input.operations.iter().all(is_plain)
        })
    }

    /// Returns the distinct thresholds, in ascending order, of the splits that compare a column's
    /// number as it is. The replacement of a missing value does not change their unit.
    pub(crate) fn list_thresholds(&self, column_index: usize) -> Vec<f64> {
        let keeps_unit = |operation: &Operation| {
            matches!(
                operation,
                Operation::ReadNumber | Operation::Convert(_) | Operation::Replace(..)
            )
        };
        let mut thresholds = Vec::from_iter(self.iter_splits().filter_map(|split| {
            let SourceTest::AtMost(threshold) = split.test else { return None };
            let input = &self.inputs[split.input_index];
            (input.column_index == column_index && input.operations.iter().all(keeps_unit))
                .then_some(threshold)
        }));
        sort_distinct(&mut thresholds);
        thresholds
    }

    /// Returns whether the thresholds on a column send a missing value to both sides. A library that
    /// has seen none there sends it to one.
    pub fn has_learned_missing_values(&self, column_index: usize) -> bool {
        !self.count_missing_directions(column_index).contains(&0)
    }

    /// Equals [`Self::has_learned_missing_values`], but disregards the directions that rounding gives.
    pub fn has_many_missing_directions(&self, column_index: usize) -> bool {
        let [right_count, left_count] = self.count_missing_directions(column_index);
        right_count.min(left_count) * SPLITS_PER_LEARNED_DIRECTION > right_count + left_count
    }

    /// Returns how many thresholds on a column send a missing value right, and how many left.
    fn count_missing_directions(&self, column_index: usize) -> [usize; 2] {
        [false, true].map(|is_left| {
            let splits = self.iter_splits().filter(|split| {
                self.inputs[split.input_index].column_index == column_index
                    && matches!(split.test, SourceTest::AtMost(_))
                    && split.is_missing_left == is_left
            });
            splits.count()
        })
    }

    /// Returns the prediction for each row of `benchmark`, from `original_values` or else from an
    /// estimate of them.
    pub fn predict_labels(
        &self,
        benchmark: &Benchmark,
        original_values: Option<&OriginalValues>,
    ) -> Vec<bool> {
        let rows = OriginalRows::new(benchmark, original_values).with_forest(self);
        self.predict_rows(&rows, &Vec::from_iter(0..benchmark.get_row_count()))
    }

    /// Returns the predictions for the rows at `row_indexes`.
    pub fn predict_rows(&self, rows: &OriginalRows, row_indexes: &[usize]) -> Vec<bool> {
        let converter = InputConverter::new(self, rows);
        let block_row_count =
            Forest::BLOCK_ROW_COUNT.min(MAX_BLOCK_VALUE_COUNT.div_ceil(self.inputs.len().max(1)));
        let blocks = row_indexes.par_chunks(block_row_count);
        let sums =
            blocks.flat_map_iter(|indexes| converter.compute_sums(&rows.select_rows(indexes)));
        sums.map(|sum| sum >= self.min_sum).collect()
    }

    /// Returns how far the sum exceeds the threshold for each row of `values`, which are some of `rows`.
    pub(crate) fn compute_margins(&self, rows: &OriginalRows, values: &Array2<f64>) -> Vec<f64> {
        let sums = InputConverter::new(self, rows).compute_sums(values);
        sums.into_iter().map(|sum| sum - self.min_sum).collect()
    }

    /// Returns how far quantizing each cell of the rows at `row_indexes` moves the row's sum. A tree
    /// counts towards the column of the first split that the quantized row leaves on the other side.
    pub(crate) fn measure_cell_effects(
        &self,
        benchmark: &Benchmark,
        rows: &OriginalRows,
        row_indexes: &[usize],
    ) -> Array2<f64> {
        let values = rows.select_rows(row_indexes);
        let original_inputs = InputConverter::new(self, rows).convert_rows(&values);
        let columns = benchmark.get_schema().get_columns();
        let (mut effects, mut stack) = (Array2::zeros(values.dim()), Vec::new());
        for (index, &row_index) in row_indexes.iter().enumerate() {
            let features = &benchmark.get_features()[row_index * columns.len()..];
            let quantized_inputs = Vec::from_iter(self.inputs.iter().map(|input| {
                let code = to_code(features[input.column_index]);
                let cell = Cell::from_code(&columns[input.column_index], code);
                input.compute_value(cell, &self.category_ids, &mut stack)
            }));
            let is_quantized_left =
                |split: &SourceSplit| split.is_left(quantized_inputs[split.input_index]);
            for tree in &self.trees {
                let mut column_index = None;
                let value = tree.follow_path(|split| {
                    let is_left = split.is_left(original_inputs[split.input_index][index]);
                    if is_left != is_quantized_left(split) {
                        column_index.get_or_insert(self.inputs[split.input_index].column_index);
                    }
                    is_left
                });
                if let Some(column_index) = column_index {
                    effects[(index, column_index)] +=
                        (value - tree.follow_path(is_quantized_left)).abs();
                }
            }
        }
        effects
    }
}

/// Omits the trees, which are secret.
impl fmt::Debug for SourceForest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SourceForest({} trees)", self.trees.len())
    }
}

/// Converts original values to the inputs of a forest.
struct InputConverter<'a> {
    forest: &'a SourceForest,
    /// For each input on a categorical column, its value for each category and then for any other.
    category_values: Vec<Option<Vec<f64>>>,
}

impl<'a> InputConverter<'a> {
    fn new(forest: &'a SourceForest, rows: &OriginalRows) -> Self {
        let category_values = forest.inputs.par_iter().map_init(Vec::new, |stack, input| {
            let categories = rows.get_categories(input.column_index)?;
            let cells =
                categories.iter().map(|name| Cell::Category(name)).chain([Cell::OtherCategory]);
            Some(cells.map(|cell| input.compute_value(cell, &forest.category_ids, stack)).collect())
        });
        Self { forest, category_values: category_values.collect() }
    }

    /// Returns the sum of the leaves for each row of `values`.
    fn compute_sums(&self, values: &Array2<f64>) -> Vec<f64> {
        let inputs = self.convert_rows(values);
        let mut sums = vec![0.0; values.nrows()];
        for tree in &self.forest.trees {
            tree.add_leaf_values(&mut sums, |split| {
                let values = &inputs[split.input_index][..];
                move |row| split.is_left(values[row])
            });
        }
        sums
    }

    /// Returns each input's value for each row of `values`.
    fn convert_rows(&self, values: &Array2<f64>) -> Vec<Vec<f64>> {
        let SourceForest { inputs, category_ids, .. } = self.forest;
        let mut stack = Vec::new();
        let columns = inputs.iter().zip(&self.category_values).map(|(input, category_values)| {
            Vec::from_iter(values.column(input.column_index).iter().map(|&value| {
                match category_values {
                    Some(table) if !value.is_nan() => table[(value as usize).min(table.len() - 1)],
                    _ => input.compute_value(Cell::Number(value), category_ids, &mut stack),
                }
            }))
        });
        columns.collect()
    }
}

fn sort_distinct(values: &mut Vec<f64>) {
    values.sort_unstable_by(f64::total_cmp);
    values.dedup();
}
