//! Bounds the rows whose prediction rounding has changed, on a benchmark without its original values.

use std::ops::Range;

use ndarray::Array2;
use rayon::prelude::*;
use zkpot_model::{
    Benchmark, ColumnEncoding, FeatureColumn, Knots, MAX_FEATURE_MAGNITUDE, MISSING_CODE, to_code,
    to_feature,
};
use zkpot_tables::list_observed_values;

use crate::forest::{SourceForest, SumBuffers, SumRanges};
use crate::original_rows::OriginalRows;
use crate::shared_codes::{KnownValues, find_last_digit_exponent, round_value};
use crate::source_model::SourceModel;
use crate::source_network::SourceNetwork;

/// No table has a number of a greater magnitude.
const MAX_VALUE: f64 = f32::MAX as f64;
/// Just over half of a code's step, as a fraction.
const HALF_STEP: i16 = (1 << 14) + 1;
/// The number of rows that one task bounds.
const BLOCK_ROW_COUNT: usize = 256;

/// The rows on which the source model may predict otherwise than the integer model.
#[derive(Default)]
pub(crate) struct PossibleChanges {
    /// For any values that have the rows' codes.
    pub row_indexes: Vec<usize>,
    /// For a forest, those of them that remain if the values have the resolution of the schema's, and
    /// if a value that the forest shows to occur is the only one of an isolated code.
    pub plausible_row_indexes: Vec<usize>,
}

impl PossibleChanges {
    /// Takes the integer model's `predictions`. It may omit the rows for which all values give one
    /// prediction, which an estimate therefore has too.
    pub fn new(source: &SourceModel, benchmark: &Benchmark, predictions: &[bool]) -> Self {
        match source {
            SourceModel::Forest(forest) => Self::from_forest(forest, benchmark, predictions),
            SourceModel::Network(network) => Self::from_network(network, benchmark, predictions),
        }
    }

    fn from_forest(forest: &SourceForest, benchmark: &Benchmark, predictions: &[bool]) -> Self {
        let rows = OriginalRows::new(benchmark, None).with_forest(forest);
        let (schema, sum_ranges) = (benchmark.get_schema(), SumRanges::new(forest, &rows));
        let known_values = forest.list_known_values(schema).unwrap_or_default();
        let exponents: Vec<_> = schema.get_columns().par_iter().map(find_resolution).collect();
        let empty_values = KnownValues::new();
        let select_rows = |row_indexes: Vec<usize>, is_plausible: bool| -> Vec<usize> {
            let create_buffers =
                || (vec![Vec::new(); schema.get_feature_count()], SumBuffers::default());
            let indexes = row_indexes.into_par_iter().with_min_len(BLOCK_ROW_COUNT);
            let results = indexes.map_init(create_buffers, |(cell_values, buffers), row_index| {
                let cells = iter_cells(benchmark, row_index).zip(&mut *cell_values);
                for (index, (cell, values)) in cells.enumerate() {
                    let known = known_values.get(index).unwrap_or(&empty_values).get(&cell.code);
                    let range = cell.compute_range();
                    values.clear();
                    values.extend(
                        known.into_iter().flatten().filter(|&&v| range[0] <= v && v <= range[1]),
                    );
                    if !is_plausible {
                        cell.append_values(range, values);
                    } else if values.is_empty() || rows.is_code_shared(index, cell.code) {
                        values.extend(cell.narrow_range(range, exponents[index]));
                    }
                }
                let labels = sum_ranges.list_predictions(cell_values, buffers)?;
                labels.contains(&!predictions[row_index]).then_some(row_index)
            });
            results.flatten().collect()
        };
        let row_indexes = select_rows((0..predictions.len()).collect(), false);
        Self { plausible_row_indexes: select_rows(row_indexes.clone(), true), row_indexes }
    }

    fn from_network(network: &SourceNetwork, benchmark: &Benchmark, predictions: &[bool]) -> Self {
        let rows = OriginalRows::new(benchmark, None);
        let reader = network.create_reader(benchmark.get_schema(), &rows);
        let select_rows = |row_indexes: Range<usize>| {
            let shape = (row_indexes.len(), reader.variables.len());
            let mut bounds =
                [f64::INFINITY, f64::NEG_INFINITY].map(|v| Array2::from_elem(shape, v));
            let mut cell_values = vec![Vec::new(); benchmark.get_feature_count()];
            for (offset, row_index) in row_indexes.clone().enumerate() {
                for (cell, values) in iter_cells(benchmark, row_index).zip(&mut cell_values) {
                    values.clear();
                    cell.append_values(cell.compute_range(), values);
                }
                for (index, variable) in reader.variables.iter().enumerate() {
                    let [min, max] = bounds.each_mut().map(|bounds| &mut bounds[(offset, index)]);
                    for &value in &cell_values[variable.column_index] {
                        let result = reader.compute_variable(index, value);
                        // The logarithm is NaN below its domain, and unbounded towards that.
                        *min = min.min(if result.is_nan() { -MAX_VALUE } else { result });
                        *max = max.max(result);
                    }
                }
            }
            let [min, max] = network.network.compute_logit_ranges(bounds);
            let has_one_prediction = move |(offset, row_index): &(usize, usize)| {
                if predictions[*row_index] {
                    min[*offset] >= network.min_logit
                } else {
                    max[*offset] < network.min_logit
                }
            };
            row_indexes.enumerate().filter(move |row| !has_one_prediction(row)).map(|row| row.1)
        };
        let starts = (0..predictions.len()).into_par_iter().step_by(BLOCK_ROW_COUNT);
        let row_indexes = starts.flat_map_iter(|start| {
            select_rows(start..predictions.len().min(start + BLOCK_ROW_COUNT))
        });
        Self { row_indexes: row_indexes.collect(), plausible_row_indexes: Vec::new() }
    }
}

/// Returns the power of 10 of which the published values of `column` are multiples.
fn find_resolution(column: &FeatureColumn) -> Option<i32> {
    let values = list_observed_values(column).into_iter();
    let mut exponents = Vec::from_iter(values.filter_map(find_last_digit_exponent));
    exponents.sort_unstable();
    // One of the values is computed, and can have a rounding error.
    exponents.get(1).copied()
}

fn iter_cells(benchmark: &Benchmark, row_index: usize) -> impl Iterator<Item = EncodedCell<'_>> {
    let schema = benchmark.get_schema();
    let features = &benchmark.get_features()[row_index * schema.get_feature_count()..];
    let fraction_count = benchmark.get_fractions().len() / benchmark.get_row_count();
    let mut fractions = benchmark.get_fractions()[row_index * fraction_count..].iter().copied();
    schema.get_columns().iter().zip(features).map(move |(column, &feature)| EncodedCell {
        column,
        code: to_code(feature),
        fraction: column.has_fractions().then(|| fractions.next()).flatten(),
    })
}

struct EncodedCell<'a> {
    column: &'a FeatureColumn,
    code: u16,
    fraction: Option<i16>,
}

impl EncodedCell<'_> {
    /// Returns the least and the greatest value that the cell can have, as [`OriginalRows`] has them.
    fn compute_range(&self) -> [f64; 2] {
        let &Self { column, code, fraction } = self;
        let knots = match &column.encoding {
            _ if code == MISSING_CODE => return [f64::NAN; 2],
            ColumnEncoding::Categorical(_) => return [code.into(); 2],
            ColumnEncoding::Linear => {
                let feature = to_feature(code);
                return [-1, 1].map(|sign: i16| match feature {
                    _ if column.step == 0.0 || feature == sign * MAX_FEATURE_MAGNITUDE => {
                        MAX_VALUE * f64::from(sign)
                    }
                    _ => column.centre + column.step * (f64::from(feature) + f64::from(sign) / 2.0),
                });
            }
            ColumnEncoding::Numeric { knots, .. } => knots,
        };
        let value = knots.interpolate_value(code, 0);
        match code {
            0 => return [value.min(-MAX_VALUE), value],
            Knots::MAX_CODE => return [value, value.max(MAX_VALUE)],
            _ if knots.has_value(value) => return [value; 2],
            _ => {}
        }
        [-1, 1].map(|sign: i16| {
            if let Some(end) = fraction.and_then(|fraction| fraction.checked_add(sign)) {
                return knots.interpolate_value(code, end);
            }
            // A knot shares its code with no other value, so the adjacent code reaches up to it.
            match knots.interpolate_value(code.wrapping_add_signed(sign), 0) {
                knot if !knots.has_value(knot) => knots.interpolate_value(code, sign * HALF_STEP),
                knot if sign < 0 => knot.next_up(),
                knot => knot.next_down(),
            }
        })
    }

    /// Appends the ends and the middle of the cell's `range`, and NaN if the cell may have been filled.
    fn append_values(&self, [min, max]: [f64; 2], values: &mut Vec<f64>) {
        values.push(min);
        if min < max {
            values.extend([min.midpoint(max), max]);
        }
        if self.column.get_categories().is_none() && (min..=max).contains(&self.column.centre) {
            values.push(f64::NAN);
        }
    }

    /// Returns the least and the greatest multiple of 10 to the power of `exponent` in the cell's
    /// `range`, or `range` if it has none. A constant column of format 1 has only its centre.
    fn narrow_range(&self, range @ [min, max]: [f64; 2], exponent: Option<i32>) -> [f64; 2] {
        match exponent {
            _ if self.column.encoding == ColumnEncoding::Linear && self.column.step == 0.0 => {
                [self.column.centre; 2]
            }
            Some(exponent) if min < max => {
                let (unit, round) = (10f64.powi(exponent), |value| round_value(value, exponent));
                let first =
                    Some(round(min)).filter(|&v| v >= min).unwrap_or(round(round(min) + unit));
                let last =
                    Some(round(max)).filter(|&v| v <= max).unwrap_or(round(round(max) - unit));
                if first <= last { [first, last] } else { range }
            }
            _ => range,
        }
    }
}
