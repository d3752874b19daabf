//! Finds the numbers that a forest shows to have occurred in its training rows.
//!
//! A code stands for an interval of numbers, and a split must send all of it to one side. If the
//! interval has a threshold that is itself a value, an integer category or the number that stands
//! for a missing value, then a row with that code most likely has that number.

use std::ops::Range;

use rayon::prelude::*;
use zkpot_model::{
    ColumnEncoding, FeatureColumn, FeatureSchema, Knots, MAX_FEATURE_MAGNITUDE, MISSING_CODE,
};

use super::category_hash::hash_category;
use super::error::SourceForestError;
use super::input::{CategoryIds, Cell, ForestInput, Operation};
use super::work_budget::WorkBudget;
use super::{SourceForest, SourceTest, sort_distinct};
use crate::input_type::InputType;
use crate::original_rows::OriginalRows;
use crate::shared_codes::{KnownValues, find_last_digit_exponent};

/// Thresholds of `x <= t` are values, and not midpoints, if one in this many is a knot's value.
const THRESHOLDS_PER_KNOT: usize = 8;
/// Thresholds of `x < t` are midpoints if one in this many has more decimals than the knots explain.
const THRESHOLDS_PER_LONG_DECIMAL: usize = 4;
/// A threshold is no value of a benchmark if under one knot in this many has at least its decimals,
const KNOTS_PER_LONG_DECIMAL: usize = 4;
/// and under one in this many has exactly those. A schema's computed knots have up to 17 digits.
const KNOTS_PER_RARE_DECIMAL: usize = 32;
/// The halvings that narrow the interval between two codes to far below the precision of float32.
const BISECTION_STEP_COUNT: usize = 48;
/// The significant digits that identify a float64.
const MAX_DIGIT_COUNT: usize = 17;
/// The integers whose hashes are compared with those of CatBoost's categories.
const HASHED_INTEGERS: Range<i32> = -9999..1_000_000;

impl SourceForest {
    /// Returns the known values of each column of `schema`.
    pub(crate) fn list_known_values(
        &self,
        schema: &FeatureSchema,
    ) -> Result<Vec<KnownValues>, SourceForestError> {
        let mut tests = vec![Vec::new(); self.inputs.len()];
        self.iter_splits().for_each(|split| tests[split.input_index].push(&split.test));
        let budget = WorkBudget::default();
        let columns = schema.get_columns().par_iter().enumerate().map(|(index, column)| {
            let mut known_values = KnownValues::new();
            let has_one_code = column.encoding == ColumnEncoding::Linear && column.step == 0.0;
            let inputs = self.inputs.iter().zip(&tests);
            let inputs = Vec::from_iter(inputs.filter(|(input, _)| input.column_index == index));
            if inputs.is_empty() || has_one_code || column.get_categories().is_some() {
                return Ok(known_values);
            }
            let decoded_values =
                Vec::from_iter((0..MISSING_CODE).map(|code| column.decode_value(code)));
            let (mut values, mut named_values) = (Vec::new(), Vec::new());
            for (input, tests) in inputs {
                let search = ValueSearch {
                    input,
                    column,
                    decoded_values: &decoded_values,
                    category_ids: &self.category_ids,
                    budget: &budget,
                };
                values.extend(search.list_tested_values(tests)?);
                named_values.extend(search.list_named_values()?);
            }
            for value in values.into_iter().chain(named_values) {
                let code_values = known_values.entry(column.encode_value(value)).or_default();
                budget.spend_work(code_values.len())?;
                code_values.retain(|&other| other != value);
                code_values.push(value);
            }
            Ok(known_values)
        });
        columns.collect()
    }
}

/// Finds the known values of one input.
struct ValueSearch<'a> {
    input: &'a ForestInput,
    column: &'a FeatureColumn,
    /// [`FeatureColumn::decode_value`] of each code.
    decoded_values: &'a [f64],
    category_ids: &'a CategoryIds,
    budget: &'a WorkBudget,
}

impl ValueSearch<'_> {
    /// Returns the input's function, after counting `call_count` calls towards the budget.
    fn create_function(
        &self,
        call_count: usize,
    ) -> Result<impl FnMut(f64) -> f64, SourceForestError> {
        self.budget.spend_work(call_count * self.input.operations.len())?;
        let mut stack = Vec::new();
        Ok(move |value| {
            self.input.compute_value(Cell::Number(value), self.category_ids, &mut stack)
        })
    }

    /// Returns the numbers from which a library has taken the operands of `tests`.
    fn list_tested_values(&self, tests: &[&SourceTest]) -> Result<Vec<f64>, SourceForestError> {
        let is_float32 = self.input.operations.contains(&Operation::Convert(InputType::Float32));
        let (mut operands, mut inclusive_thresholds) = (Vec::new(), Vec::new());
        let mut strict_thresholds = Vec::new();
        for test in tests {
            match **test {
                SourceTest::InSet(ref members) => operands.extend_from_slice(members),
                // LightGBM's thresholds are midpoints, and those of `train_forest` are exact.
                SourceTest::AtMost(_) if !is_float32 => {}
                // The importers write XGBoost's `x < t` as `x <= t.next_down()`.
                SourceTest::AtMost(bound) if f64::from(bound as f32) == bound.next_up() => {
                    strict_thresholds.push(bound.next_up());
                }
                SourceTest::AtMost(threshold) => inclusive_thresholds.push(threshold),
            }
        }
        let mut values = self.invert_operands(strict_thresholds)?;
        self.retain_values(&mut values);
        values.extend(self.invert_operands(operands)?);
        values.extend(self.list_quantiles(inclusive_thresholds)?);
        Ok(values)
    }

    /// Keeps those of the strict `thresholds`, in the column's unit, that can be values of a benchmark.
    /// The training rows may have values with more decimals.
    fn retain_values(&self, thresholds: &mut Vec<f64>) {
        let ColumnEncoding::Numeric { knots, .. } = &self.column.encoding else { return };
        if thresholds.is_empty() {
            return;
        }
        let knot_values =
            self.decoded_values.iter().copied().filter(|&value| knots.has_value(value));
        let knot_exponents = list_exponents(knot_values);
        let count_knots = |max: i32| knot_exponents.partition_point(|&other| other <= max);
        let is_too_long = |exponent: i32| {
            let equal_count = count_knots(exponent) - count_knots(exponent - 1);
            count_knots(exponent) * KNOTS_PER_LONG_DECIMAL < knot_exponents.len()
                && equal_count * KNOTS_PER_RARE_DECIMAL < knot_exponents.len()
        };
        if are_midpoints(thresholds, &knot_exponents) {
            thresholds.clear();
        }
        thresholds.retain(|&value| {
            knots.has_value(value) || !find_last_digit_exponent(value).is_some_and(is_too_long)
        });
    }

    /// Returns the numbers of those `thresholds` of `x <= t` that are not midpoints. Histogram
    /// boosting splits at quantiles, which are values where those repeat.
    fn list_quantiles(&self, mut thresholds: Vec<f64>) -> Result<Vec<f64>, SourceForestError> {
        let ColumnEncoding::Numeric { knots, .. } = &self.column.encoding else {
            return Ok(Vec::new());
        };
        if thresholds.is_empty() {
            return Ok(thresholds);
        }
        sort_distinct(&mut thresholds);
        let mut compute_input = self.create_function(Knots::MAX_COUNT)?;
        let mut is_threshold = |value: f64| {
            let result = compute_input(value);
            thresholds.get(thresholds.partition_point(|&threshold| threshold < result))
                == Some(&result)
        };
        let count_decimals = |value: &f64| value.to_string().split('.').nth(1).map_or(0, str::len);
        let tested_knots = self
            .decoded_values
            .iter()
            .filter(|&&value| knots.has_value(value) && is_threshold(value));
        let mut decimal_counts = Vec::from_iter(tested_knots.map(count_decimals));
        if decimal_counts.len() * THRESHOLDS_PER_KNOT < thresholds.len() {
            return Ok(Vec::new());
        }
        // A midpoint has more decimals, also if it only misses a value by rounding. So have the
        // few knots that are not values.
        decimal_counts.sort_unstable();
        let max_decimal_count = decimal_counts[decimal_counts.len() * 2 / 3];
        let mut values = self.invert_operands(thresholds)?;
        values.retain(|value| count_decimals(value) <= max_decimal_count);
        Ok(values)
    }

    /// Returns the numbers for which the input is one of `operands`.
    fn invert_operands(&self, mut operands: Vec<f64>) -> Result<Vec<f64>, SourceForestError> {
        if operands.is_empty() {
            return Ok(operands);
        }
        sort_distinct(&mut operands);
        let mut compute_input = self.create_function(self.decoded_values.len())?;
        let points = self.decoded_values.iter().map(|&value| (value, compute_input(value)));
        let points = Vec::from_iter(points.filter(|point| !point.1.is_nan()));
        let mut values = Vec::new();
        for &[first, second] in points.array_windows().filter(|[first, second]| first.1 != second.1)
        {
            let (low, high) = if first.1 < second.1 { (first, second) } else { (second, first) };
            let start = operands.partition_point(|&operand| operand < low.1);
            for &operand in operands[start..].iter().take_while(|&&operand| operand <= high.1) {
                values.extend(match [low, high].into_iter().find(|point| point.1 == operand) {
                    Some((value, _)) => Some(value),
                    None => self.bisect_interval(low.0, high.0, operand)?,
                });
            }
        }
        Ok(values)
    }

    /// Returns the shortest decimal for which the input is `operand`, if there is one. The input is
    /// less than that at `below`, and greater at `above`.
    fn bisect_interval(
        &self,
        mut below: f64,
        mut above: f64,
        operand: f64,
    ) -> Result<Option<f64>, SourceForestError> {
        let mut compute_input = self.create_function(BISECTION_STEP_COUNT + MAX_DIGIT_COUNT)?;
        for _ in 0..BISECTION_STEP_COUNT {
            let middle = below.midpoint(above);
            *(if compute_input(middle) < operand { &mut below } else { &mut above }) = middle;
        }
        Ok(iter_roundings(above).find(|&value| compute_input(value) == operand))
    }

    /// Returns the numbers that the input reads as categories, and then those that it replaces.
    fn list_named_values(&self) -> Result<Vec<f64>, SourceForestError> {
        let Self { input, column, decoded_values, category_ids, .. } = *self;
        let (mut values, mut replaced_values) = (Vec::new(), Vec::new());
        for (index, operation) in input.operations.iter().enumerate() {
            match *operation {
                Operation::ReadCategory => {
                    let texts = category_ids.list_texts();
                    self.budget.spend_work(texts.len() * MAX_DIGIT_COUNT)?;
                    values
                        .extend(texts.values().filter_map(|text| Cell::Category(text).to_number()));
                }
                Operation::ReadHash { ref known_hashes, .. } => {
                    self.budget.spend_work(HASHED_INTEGERS.len())?;
                    let max = column.centre + column.step * f64::from(MAX_FEATURE_MAGNITUDE);
                    let integers = HASHED_INTEGERS.take_while(|&integer| f64::from(integer) <= max);
                    let is_known = |integer: &i32| {
                        known_hashes.binary_search(&hash_category(&integer.to_string())).is_ok()
                    };
                    values.extend(integers.filter(is_known).map(f64::from));
                }
                Operation::Lookup { ref entries, .. } => {
                    values.extend(entries.iter().map(|entry| entry.0))
                }
                Operation::Push(value) => values.extend(value),
                Operation::Replace(Some(operand), _) => {
                    self.budget.spend_work(index * MAX_DIGIT_COUNT)?;
                    let prefix = ForestInput::new(input.column_index, &input.operations[..index]);
                    let mut stack = Vec::new();
                    replaced_values.extend(iter_roundings(operand).find(|&value| {
                        prefix.compute_value(Cell::Number(value), category_ids, &mut stack)
                            == operand
                    }));
                }
                _ => {}
            }
        }
        sort_distinct(&mut values);
        let default = input.compute_value(Cell::OtherCategory, category_ids, &mut Vec::new());
        let mut compute_input = self.create_function(2 * values.len())?;
        let are_equal =
            |first: f64, second: f64| first == second || first.is_nan() && second.is_nan();
        // Any other constant, such as a scaler's, gives its code a result that is neither.
        values.retain(|&value| {
            let decoded_value = decoded_values[usize::from(column.encode_value(value))];
            let [result, code_result] = [value, decoded_value].map(&mut compute_input);
            !are_equal(result, default)
                && (are_equal(code_result, result) || are_equal(code_result, default))
        });
        values.extend(replaced_values);
        Ok(values)
    }
}

/// Returns whether `thresholds` lie between values, as those of XGBoost's exact method do. About half
/// of such numbers have one more decimal than the values, which is 5.
fn are_midpoints(thresholds: &[f64], knot_exponents: &[i32]) -> bool {
    let threshold_count = list_exponents(thresholds.iter().copied()).len();
    let exponents = list_exponents(
        thresholds.iter().copied().filter(|value| format!("{value:e}").contains("5e")),
    );
    exponents.iter().zip(1usize..).any(|(exponent, actual_count)| {
        let knot_count = knot_exponents.partition_point(|other| other <= exponent);
        let expected_count = (knot_count * threshold_count).div_ceil(knot_exponents.len().max(1));
        actual_count > 2 * expected_count
            && (actual_count - expected_count) * THRESHOLDS_PER_LONG_DECIMAL > threshold_count
    })
}

/// Returns [`find_last_digit_exponent`] of the distinct `values`, in ascending order.
fn list_exponents(values: impl Iterator<Item = f64>) -> Vec<i32> {
    let mut values = Vec::from_iter(values);
    sort_distinct(&mut values);
    let mut exponents = Vec::from_iter(values.into_iter().filter_map(find_last_digit_exponent));
    exponents.sort_unstable();
    exponents
}

/// Iterates over `value` with one significant digit, with two, and so on.
fn iter_roundings(value: f64) -> impl Iterator<Item = f64> {
    (0..MAX_DIGIT_COUNT).filter_map(move |precision| format!("{value:.precision$e}").parse().ok())
}

impl OriginalRows<'_> {
    /// Makes an estimate use the values that `forest` shows to occur, and vary those that share a code.
    pub fn with_forest(self, forest: &SourceForest) -> Self {
        // Quantizing the forest reports the error.
        let list_known_values = |schema: &_| forest.list_known_values(schema).unwrap_or_default();
        self.with_known_values(list_known_values, |index| forest.list_thresholds(index))
    }
}
