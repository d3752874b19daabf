//! Refuses an integer model that does not predict as its source model does, and finds the columns
//! that cause the difference.

use std::fmt;

use ndarray::{Array1, Array2, ArrayView1, Axis};
use zkpot_model::{Benchmark, FeatureColumn, MAX_FEATURE_MAGNITUDE};

use crate::original_values::OriginalRows;
use crate::{Evaluation, OriginalValues, SourceModel, SourceNetwork, view_features};

/// A model is refused if it changes more than this many rows, and more than one in
/// [`FLAGGED_ROWS_PER_CHANGE`] of the rows that either model predicts positive.
const TOLERATED_CHANGE_COUNT: usize = 5;
const FLAGGED_ROWS_PER_CHANGE: usize = 10;
/// The number of changed rows on which the causes are measured.
const SAMPLE_ROW_COUNT: usize = 256;
/// A cause is named if it moves the logits by at least this share of what the largest cause does.
const MIN_EFFECT_SHARE: f64 = 0.1;
const MAX_NAMED_COLUMN_COUNT: usize = 5;

/// An integer model that differs too much from its source model.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub struct FidelityError {
    changed_row_count: usize,
    flagged_row_count: usize,
    is_estimated: bool,
    losses: Vec<ColumnLoss>,
}

#[derive(Clone, Debug, PartialEq)]
struct ColumnLoss {
    column: FeatureColumn,
    cause: Cause,
    /// The sum of the absolute changes of the sample's logits.
    effect: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cause {
    RoundedValue,
    ClampedValue,
    MissingValue,
    RoundedWeight,
    SplitWithinCode,
    UnnamedCategory,
    FilledValue,
}

/// Checks the `evaluation` of `source` on `benchmark` and `original_values`.
pub fn check_fidelity(
    source: &SourceModel,
    evaluation: &Evaluation,
    benchmark: &Benchmark,
    original_values: Option<&OriginalValues>,
) -> Result<(), FidelityError> {
    let Evaluation { ref changed_row_indexes, flagged_row_count, .. } = *evaluation;
    let changed_row_count = changed_row_indexes.len();
    if !exceeds_tolerance(changed_row_count, flagged_row_count) {
        return Ok(());
    }
    let stride = changed_row_count.div_ceil(SAMPLE_ROW_COUNT);
    let row_indexes = Vec::from_iter(changed_row_indexes.iter().copied().step_by(stride));
    let features = view_features(benchmark).select(Axis(0), &row_indexes);
    let mut losses = match source {
        SourceModel::Network(network) => {
            let rows = OriginalRows::new(benchmark, original_values, Some(network));
            measure_losses(network, benchmark, &rows.select_rows(&row_indexes), &features)
        }
        SourceModel::Forest(forest) => {
            let rows = OriginalRows::new(benchmark, original_values, None);
            let effects = forest.measure_cell_effects(benchmark, &rows, &row_indexes);
            group_forest_losses(benchmark, &rows.select_rows(&row_indexes), &effects)
        }
    };
    losses.sort_by(|first, second| second.effect.total_cmp(&first.effect));
    let min_effect = losses[0].effect * MIN_EFFECT_SHARE;
    losses.retain(|loss| loss.effect > min_effect);
    losses.truncate(MAX_NAMED_COLUMN_COUNT);
    Err(FidelityError {
        changed_row_count,
        flagged_row_count,
        is_estimated: original_values.is_none(),
        losses,
    })
}

fn exceeds_tolerance(changed_row_count: usize, flagged_row_count: usize) -> bool {
    changed_row_count > TOLERATED_CHANGE_COUNT
        && changed_row_count * FLAGGED_ROWS_PER_CHANGE > flagged_row_count
}

/// Sums the `effects` of quantizing the cells with `values`, by column and cause.
fn group_forest_losses(
    benchmark: &Benchmark,
    values: &Array2<f64>,
    effects: &Array2<f64>,
) -> Vec<ColumnLoss> {
    let mut losses = Vec::new();
    for (index, column) in benchmark.get_schema().get_columns().iter().enumerate() {
        let is_categorical = column.get_categories().is_some();
        let present_cause =
            if is_categorical { Cause::UnnamedCategory } else { Cause::SplitWithinCode };
        for (cause, is_missing) in [(present_cause, false), (Cause::FilledValue, true)] {
            let cells = values.column(index).into_iter().zip(effects.column(index));
            let effect =
                cells.filter(|(value, _)| value.is_nan() == is_missing).map(|cell| cell.1).sum();
            losses.push(ColumnLoss { column: column.clone(), cause, effect });
        }
    }
    losses
}

/// Measures how far the logits move if only one cause acts, on only one column.
fn measure_losses(
    source: &SourceNetwork,
    benchmark: &Benchmark,
    values: &Array2<f64>,
    features: &Array2<i16>,
) -> Vec<ColumnLoss> {
    let schema = benchmark.get_schema();
    let inputs = source.convert_values(values.clone(), schema);
    let weights = &source.network.get_layers()[0].weights;
    let sums = source.network.get_layers()[0].compute_outputs(&inputs);
    let logits = source.network.complete_logits(sums.clone());
    let measure_effect = |row_factors: Array1<f64>, unit_factors: ArrayView1<f64>| {
        let changed_sums = &sums + &(row_factors.insert_axis(Axis(1)) * unit_factors);
        (source.network.complete_logits(changed_sums) - &logits).abs().sum()
    };
    // The network's input for the quantized feature 0, and its change per quantized step.
    let get_scale = |column: &FeatureColumn| {
        if source.inputs.is_some() { (column.centre, column.step) } else { (0.0, 1.0) }
    };
    let steps = Array1::from_iter(schema.get_columns().iter().map(|column| get_scale(column).1));
    let weight_errors = compute_rounding_errors(weights * steps.insert_axis(Axis(1)));

    let mut losses = Vec::new();
    for (index, column) in schema.get_columns().iter().enumerate() {
        let (centre, step) = get_scale(column);
        let quantized_values = features.column(index).mapv(f64::from);
        let errors = centre + step * &quantized_values - inputs.column(index);
        for cause in [Cause::RoundedValue, Cause::ClampedValue, Cause::MissingValue] {
            let errors = Array1::from_shape_fn(errors.len(), |row| {
                let has_cause =
                    classify_value(values[(row, index)], features[(row, index)]) == cause;
                if has_cause { errors[row] } else { 0.0 }
            });
            let effect = measure_effect(errors, weights.row(index));
            losses.push(ColumnLoss { column: column.clone(), cause, effect });
        }
        let effect = measure_effect(quantized_values, weight_errors.row(index));
        losses.push(ColumnLoss { column: column.clone(), cause: Cause::RoundedWeight, effect });
    }
    losses
}

fn classify_value(value: f64, feature: i16) -> Cause {
    match feature.abs() {
        _ if value.is_nan() => Cause::MissingValue,
        MAX_FEATURE_MAGNITUDE => Cause::ClampedValue,
        _ => Cause::RoundedValue,
    }
}

/// Returns the error of each weight when its unit's largest weight becomes 127.
fn compute_rounding_errors(mut weights: Array2<f64>) -> Array2<f64> {
    for mut unit in weights.columns_mut() {
        let step =
            unit.fold(f64::MIN_POSITIVE, |max, weight| weight.abs().max(max)) / f64::from(i8::MAX);
        unit.mapv_inplace(|weight| (weight / step).round() * step - weight);
    }
    weights
}

impl fmt::Display for FidelityError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { changed_row_count, flagged_row_count, is_estimated, losses } = self;
        let qualifier = if *is_estimated { "an estimated " } else { "" };
        writeln!(
            formatter,
            "the integer model differs from the source model on {qualifier}{changed_row_count} of \
             the {flagged_row_count} rows that either flags; the limit is 1 in {FLAGGED_ROWS_PER_CHANGE}"
        )?;
        losses.iter().try_for_each(|loss| writeln!(formatter, "  {loss}"))?;
        if *is_estimated {
            writeln!(
                formatter,
                "To measure instead of estimating, pass your own rows with --validation."
            )?;
        }
        write!(formatter, "`zkpot model train` fits a model to the rounded features instead.")
    }
}

impl fmt::Display for ColumnLoss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (centre, step) = (self.column.centre as f32, self.column.step as f32);
        let radius = step * f32::from(MAX_FEATURE_MAGNITUDE);
        write!(formatter, "column {:?}: ", self.column.name)?;
        match self.cause {
            Cause::RoundedValue => write!(
                formatter,
                "the benchmark rounds it to steps of {step}; train on values rounded likewise, or \
                 have its logarithm or the relevant difference added as a column"
            ),
            Cause::ClampedValue => write!(
                formatter,
                "the benchmark clamps it to the range {} to {}; train on values clamped likewise",
                centre - radius,
                centre + radius
            ),
            Cause::MissingValue => write!(
                formatter,
                "the benchmark replaces missing values with {centre}, unlike the model's imputer; \
                 train with an imputer that uses that value"
            ),
            Cause::SplitWithinCode => write!(
                formatter,
                "splits separate values that have one code in the benchmark; train with fewer bins \
                 or larger leaves, or have the benchmark created again with another encoding"
            ),
            Cause::UnnamedCategory => write!(
                formatter,
                "splits separate categories that the benchmark does not name; train with those \
                 categories merged into one"
            ),
            Cause::FilledValue => write!(
                formatter,
                "the benchmark replaces missing values with {centre}; train on values filled likewise"
            ),
            Cause::RoundedWeight => write!(
                formatter,
                "rounding its weights to int8 moves rows across the threshold; regularize the \
                 model, drop nearly collinear columns, or use a threshold that fewer rows lie near"
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tolerance_is_exceeded_above_five_rows_and_a_tenth_of_flagged_rows() {
        let results = [(5, 5), (6, 60), (6, 59), (100, 1000), (101, 1000)]
            .map(|(changed_count, flagged_count)| exceeds_tolerance(changed_count, flagged_count));
        assert_eq!(results, [false, false, true, false, true]);
    }
}
