//! Refuses an integer model that does not predict as its source model does, and finds the columns
//! that cause the difference.

use std::fmt;

use ndarray::{Array1, Array2, Axis};
use zkpot_model::{
    Benchmark, FeatureColumn, Input, InputKind, InputOptions, MAX_FEATURE_MAGNITUDE, MISSING_CODE,
    NetworkInputs, WIDE_INPUT_BITS, WIDE_INPUT_SCALE, to_code,
};
use zkpot_tables::{OriginalValues, STEPS_PER_DEVIATION};

use crate::model_file::Evaluation;
use crate::original_rows::OriginalRows;
use crate::source_model::SourceModel;
use crate::source_network::{CellFunction, SourceNetwork};

/// A model is refused if it changes more than this many rows, and more than one in
/// [`FLAGGED_ROWS_PER_CHANGE`] of the rows that either model predicts positive.
pub const TOLERATED_CHANGE_COUNT: usize = 5;
const FLAGGED_ROWS_PER_CHANGE: usize = 10;
/// The limit for a forest on estimated values. All rows of a value change together, so its actual
/// count can exceed the estimate by half.
const FLAGGED_ROWS_PER_ESTIMATED_CHANGE: usize = 15;
/// An export may only change what its floating-point arithmetic does.
const FLAGGED_ROWS_PER_EXPORT_CHANGE: usize = 100;
/// A network is worth the cost of 16-bit weights if it changes over one in this many flagged rows,
/// or over one in [`ROWS_PER_NARROW_CHANGE`] of all rows.
const FLAGGED_ROWS_PER_NARROW_CHANGE: usize = 33;
const ROWS_PER_NARROW_CHANGE: usize = 100;
/// The number of changed rows on which the causes are measured.
const SAMPLE_ROW_COUNT: usize = 256;
/// A cause is named if it moves the logits by at least this share of what the largest cause does.
const MIN_EFFECT_SHARE: f64 = 0.1;
const MAX_NAMED_COLUMN_COUNT: usize = 5;
/// An imputed value that is more standard deviations from the mean takes up all bits of a weight.
const MAX_IMPUTED_DEVIATION_COUNT: f64 = 128.0;

/// An integer model that differs too much from its source model.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub struct FidelityError {
    changed_row_count: usize,
    flagged_row_count: usize,
    flagged_rows_per_change: usize,
    is_estimated: bool,
    /// Whether the counts are those of [`Evaluation::doubtful_row_indexes`].
    is_worst_case: bool,
    is_format_1: bool,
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
    RoundedValue { step: f64 },
    ClampedValue { radius: f64 },
    MissingValue,
    RoundedWeight { bits: u32 },
    DistantImputedValue { value: f64 },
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
    let (mut changed_row_indexes, mut flagged_row_count) =
        (&evaluation.changed_row_indexes, evaluation.flagged_row_count);
    let mut flagged_rows_per_change = match (source, original_values) {
        (SourceModel::Forest(_), None) => FLAGGED_ROWS_PER_ESTIMATED_CHANGE,
        _ => FLAGGED_ROWS_PER_CHANGE,
    };
    let is_worst_case =
        !exceeds_share(changed_row_indexes.len(), flagged_row_count, flagged_rows_per_change);
    if is_worst_case {
        let Evaluation { doubtful_row_indexes, predictions, .. } = evaluation;
        changed_row_indexes = doubtful_row_indexes;
        flagged_row_count = predictions.iter().filter(|&&is_flagged| is_flagged).count()
            + doubtful_row_indexes.iter().filter(|&&index| !predictions[index]).count();
        flagged_rows_per_change = FLAGGED_ROWS_PER_CHANGE;
        if !exceeds_tolerance(changed_row_indexes.len(), flagged_row_count) {
            return Ok(());
        }
    }
    let changed_row_count = changed_row_indexes.len();
    let stride = changed_row_count.div_ceil(SAMPLE_ROW_COUNT);
    let row_indexes = Vec::from_iter(changed_row_indexes.iter().copied().step_by(stride));
    let mut losses = match source {
        SourceModel::Network(network) => {
            let rows = OriginalRows::with_imputer(benchmark, original_values, |index| {
                network.get_imputed_value(index)
            });
            measure_losses(network, benchmark, &rows, &row_indexes)
        }
        SourceModel::Forest(forest) => {
            let rows = OriginalRows::new(benchmark, original_values).with_forest(forest);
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
        flagged_rows_per_change,
        is_estimated: original_values.is_none(),
        is_worst_case,
        is_format_1: benchmark.get_schema().get_format_version() == 1,
        losses,
    })
}

/// The disagreement of an integer model with the estimator whose export was its source model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the integer model differs from the estimator's own predictions on {changed_row_count} of the \
     {flagged_row_count} rows that either flags; rounding does not explain that. The \
     export omits a step or a setting of the estimator, such as an overridden method"
)]
pub struct EstimatorComparison {
    /// The number of rows on which the two disagree.
    pub changed_row_count: usize,
    /// The number of rows that either predicts positive.
    pub flagged_row_count: usize,
}

impl EstimatorComparison {
    /// Compares the two predictions of each row.
    pub fn from_predictions(pairs: impl IntoIterator<Item = (bool, bool)>) -> Self {
        let mut comparison = Self { changed_row_count: 0, flagged_row_count: 0 };
        for (first, second) in pairs {
            comparison.changed_row_count += usize::from(first != second);
            comparison.flagged_row_count += usize::from(first || second);
        }
        comparison
    }

    /// Limits the changes beyond the `rounded_row_count` that the import itself has measured.
    pub fn check_tolerance(self, rounded_row_count: usize) -> Result<(), Self> {
        let excess_count = self.changed_row_count.saturating_sub(rounded_row_count);
        let is_exceeded = exceeds_tolerance(self.changed_row_count, self.flagged_row_count)
            || excess_count > TOLERATED_CHANGE_COUNT
                && excess_count * FLAGGED_ROWS_PER_EXPORT_CHANGE > self.flagged_row_count;
        if is_exceeded { Err(self) } else { Ok(()) }
    }
}

/// A benchmark on which an import cannot be compared with its source model.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the model distinguishes categories of the columns {columns:?} that the schema does not name, and \
     so reads as one. {row_count} rows of the benchmark have such a category, but not its text, so \
     the effect cannot be measured there; pass your own rows that have such categories with \
     --validation, or train with them merged into one"
)]
pub struct UncomparedRows {
    columns: Vec<String>,
    row_count: usize,
}

impl Evaluation {
    /// Applies the limit of [`check_fidelity`] as if every uncompared row had changed.
    pub fn check_uncompared_rows(&self) -> Result<(), UncomparedRows> {
        let row_count = self.uncompared_row_count;
        if row_count > 0
            && exceeds_tolerance(self.changed_row_indexes.len() + row_count, self.flagged_row_count)
        {
            let columns = self.unnamed_categories.keys().cloned().collect();
            return Err(UncomparedRows { columns, row_count });
        }
        Ok(())
    }

    /// Returns whether so many predictions changed that a wide network is worth its cost.
    pub fn needs_more_precision(&self) -> bool {
        let changed_count = self.changed_row_indexes.len();
        changed_count > TOLERATED_CHANGE_COUNT
            && (changed_count * FLAGGED_ROWS_PER_NARROW_CHANGE > self.flagged_row_count
                || changed_count * ROWS_PER_NARROW_CHANGE > self.predictions.len())
    }
}

fn exceeds_tolerance(changed_row_count: usize, flagged_row_count: usize) -> bool {
    exceeds_share(changed_row_count, flagged_row_count, FLAGGED_ROWS_PER_CHANGE)
}

fn exceeds_share(changed_row_count: usize, row_count: usize, rows_per_change: usize) -> bool {
    changed_row_count > TOLERATED_CHANGE_COUNT && changed_row_count * rows_per_change > row_count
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
    rows: &OriginalRows,
    row_indexes: &[usize],
) -> Vec<ColumnLoss> {
    let schema = benchmark.get_schema();
    let (reader, values) = (source.create_reader(schema, rows), rows.select_rows(row_indexes));
    let variables = reader.convert_rows(&values);
    let first_layer = &source.network.get_layers()[0];
    let sums = first_layer.compute_outputs(&variables);
    let logits = source.network.complete_logits(sums.clone());
    let measure_effect = |errors: Array2<f64>| {
        (source.network.complete_logits(errors + &sums) - &logits).abs().sum()
    };

    let folded_model = source.to_schema_units(schema).expect("the model has been quantized");
    let architecture = folded_model.get_architecture();
    let (options, bits) =
        (architecture.get_input_options(), architecture.get_layer_shapes()[0].weight_bits);
    let weight_errors = compute_rounding_errors(folded_model.get_layers()[0].weights.clone(), bits);
    let inputs = NetworkInputs::new(schema, options);
    let input_rows =
        row_indexes.iter().flat_map(|&row| inputs.compute_benchmark_rows(benchmark, row..row + 1));
    let input_rows = Array1::from_iter(input_rows.map(f64::from))
        .into_shape_with_order((row_indexes.len(), inputs.get_inputs().len()))
        .expect("rows are complete");

    let mut losses = Vec::new();
    for (column_index, column) in schema.get_columns().iter().enumerate() {
        let is_of_column = |&index: &usize| inputs.get_inputs()[index].column_index == column_index;
        let input_indexes = Vec::from_iter((0..inputs.get_inputs().len()).filter(is_of_column));
        let column_inputs = input_rows.select(Axis(1), &input_indexes);
        let effect =
            measure_effect(column_inputs.dot(&weight_errors.select(Axis(0), &input_indexes)));
        losses.push(ColumnLoss {
            column: column.clone(),
            cause: Cause::RoundedWeight { bits },
            effect,
        });

        let has_value =
            inputs.get_inputs()[input_indexes[0]] == Input { column_index, kind: InputKind::Value };
        let mut errors: Vec<(Cause, Array2<f64>)> = Vec::new();
        for (row, &row_index) in row_indexes.iter().enumerate() {
            let code = to_code(
                benchmark.get_features()[row_index * schema.get_feature_count() + column_index],
            );
            let (cause, rounded_value) = match has_value {
                true => classify_number(
                    column,
                    options,
                    values[(row, column_index)],
                    code,
                    column_inputs[(row, 0)],
                ),
                false if code == zkpot_model::OTHER_CATEGORY_CODE => {
                    (Cause::UnnamedCategory, f64::INFINITY)
                }
                false => continue,
            };
            let position = errors.iter().position(|entry| entry.0 == cause).unwrap_or_else(|| {
                errors.push((cause, Array2::zeros(sums.dim())));
                errors.len() - 1
            });
            for (index, variable) in reader.variables.iter().enumerate() {
                // A logarithm is rounded from the code, and not from the value's input.
                let is_rounded = variable.function != CellFunction::Logarithm;
                if variable.column_index == column_index && is_rounded {
                    let error =
                        reader.compute_variable(index, rounded_value) - variables[(row, index)];
                    errors[position]
                        .1
                        .row_mut(row)
                        .scaled_add(error, &first_layer.weights.row(index));
                }
            }
        }
        losses.extend(errors.into_iter().map(|(cause, errors)| ColumnLoss {
            column: column.clone(),
            cause,
            effect: measure_effect(errors),
        }));
    }
    attribute_to_imputed_value(source, schema.get_columns(), &mut losses);
    losses
}

/// Gives the effect of all rounded weights to the column whose imputed value is furthest beyond
/// [`MAX_IMPUTED_DEVIATION_COUNT`]. The weight of its missing flag sets the step of the others.
fn attribute_to_imputed_value(
    source: &SourceNetwork,
    columns: &[FeatureColumn],
    losses: &mut Vec<ColumnLoss>,
) {
    let distances = columns.iter().enumerate().filter_map(|(index, column)| {
        let value = source.get_imputed_value(index).filter(|_| column.step > 0.0)?;
        let distance = (value - column.centre).abs() / (STEPS_PER_DEVIATION * column.step);
        (distance > MAX_IMPUTED_DEVIATION_COUNT).then_some((distance, column, value))
    });
    if let Some((_, column, value)) = distances.max_by(|first, second| first.0.total_cmp(&second.0))
    {
        let rounded =
            losses.extract_if(.., |loss| matches!(loss.cause, Cause::RoundedWeight { .. }));
        let effect = rounded.map(|loss| loss.effect).sum();
        let cause = Cause::DistantImputedValue { value };
        losses.push(ColumnLoss { column: column.clone(), cause, effect });
    }
}

/// Returns why the network's `input` may differ from `value`, and the value that it stands for.
fn classify_number(
    column: &FeatureColumn,
    options: InputOptions,
    value: f64,
    code: u16,
    input: f64,
) -> (Cause, f64) {
    let step = column.step / f64::from(options.get_scale());
    let max_input = f64::from(MAX_FEATURE_MAGNITUDE)
        * if options.is_wide { f64::from(1 << (WIDE_INPUT_BITS / 2)) } else { 1.0 };
    let cause = match input.abs() == max_input {
        _ if code == MISSING_CODE => return (Cause::MissingValue, f64::NAN),
        _ if value.is_nan() => Cause::MissingValue,
        true => Cause::ClampedValue { radius: step * max_input },
        // Without fractions, a wide input is as coarse as the code, which is about a narrow step.
        false if options.is_wide && !column.has_fractions() => {
            Cause::RoundedValue { step: step * f64::from(WIDE_INPUT_SCALE) }
        }
        false => Cause::RoundedValue { step },
    };
    (cause, column.centre + step * input)
}

/// Returns the error of each weight when its unit's largest weight becomes the largest of `bits` bits.
fn compute_rounding_errors(mut weights: Array2<f64>, bits: u32) -> Array2<f64> {
    for mut unit in weights.columns_mut() {
        let max_weight = unit.fold(f64::MIN_POSITIVE, |max, weight| weight.abs().max(max));
        let step = max_weight / f64::from((1 << (bits - 1)) - 1);
        unit.mapv_inplace(|weight| (weight / step).round() * step - weight);
    }
    weights
}

impl fmt::Display for FidelityError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            changed_row_count,
            flagged_row_count,
            flagged_rows_per_change,
            is_estimated,
            is_worst_case,
            is_format_1,
            losses,
        } = self;
        let qualifier = match (is_worst_case, is_estimated) {
            (true, _) => "up to ",
            (_, true) => "an estimated ",
            _ => "",
        };
        writeln!(
            formatter,
            "the integer model differs from the source model on {qualifier}{changed_row_count} of \
             the {flagged_row_count} rows that either flags; the limit is 1 in {flagged_rows_per_change}"
        )?;
        losses.iter().try_for_each(|loss| writeln!(formatter, "  {loss}"))?;
        if *is_format_1 {
            writeln!(formatter, "A new feature schema would keep missing values and heavy tails.")?;
        }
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
        let centre = self.column.centre as f32;
        write!(formatter, "column {:?}: ", self.column.name)?;
        match self.cause {
            Cause::RoundedValue { step } => write!(
                formatter,
                "the benchmark rounds it to steps of {}; train on values rounded likewise, or \
                 have its logarithm or the relevant difference added as a column",
                step as f32
            ),
            Cause::ClampedValue { radius } => write!(
                formatter,
                "the benchmark clamps it to the range {} to {}; train on values clamped likewise",
                centre - radius as f32,
                centre + radius as f32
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
                "the model separates categories that the benchmark does not name; train with those \
                 categories merged into one"
            ),
            Cause::FilledValue => write!(
                formatter,
                "the benchmark replaces missing values with {centre}; train on values filled likewise"
            ),
            Cause::DistantImputedValue { value } => write!(
                formatter,
                "the model imputes {}, which is so far from the column's values that their weights \
                 lose their precision; train with an imputer that uses a value near {centre}, and \
                 with add_indicator=True",
                value as f32
            ),
            Cause::RoundedWeight { bits } => write!(
                formatter,
                "rounding its weights to {bits} bits moves rows across the threshold; regularize the \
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
