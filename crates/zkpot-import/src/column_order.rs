//! Refuses a model without column names if the rows clearly contradict the schema's order.
//!
//! Rows cannot prove an order, and a model that passes may still have a wrong one. The limits
//! favour importing a model whose order is right. `journal/import-refusals.md` has the rates.

use zkpot_model::{Benchmark, ConfusionMatrix, FeatureSchema};
use zkpot_tables::OriginalValues;
use zkpot_train::{OriginalRows, SourceForest, SourceModel, SourceTest};

use crate::row_statistics::ColumnSample;
use crate::unstated_fact::{OrderEvidence, UnstatedFact};

/// Fewer thresholds outside a column's range can be chance.
const MIN_OUTSIDE_COUNT: usize = 4;
/// With fewer columns, or fewer rows of a class, random weights can predict well in some order.
const MIN_COLUMN_COUNT: usize = 6;
const MIN_CLASS_ROW_COUNT: usize = 10;
/// The rows of each class on which an order is scored.
const MAX_CLASS_ROW_COUNT: usize = 2048;
/// The correlation with the labels that another order must reach.
const MIN_CORRELATION: f64 = 0.6;
/// Its minimum gain over the assumed order.
const MIN_CORRELATION_GAIN: f64 = 0.5;

/// Refuses a forest with two columns whose thresholds fit only each other's range. One such column
/// is not enough: the times or identifiers in training often have another range.
pub(super) fn check_thresholds(
    forest: &SourceForest,
    benchmark: &Benchmark,
    columns: &[ColumnSample],
) -> Result<(), UnstatedFact> {
    let outlying_columns =
        Vec::from_iter(columns.iter().enumerate().filter_map(|(index, column)| {
            let thresholds = list_thresholds(forest, index);
            let outside_count = count_outside(&thresholds, column);
            (outside_count >= MIN_OUTSIDE_COUNT && 2 * outside_count > thresholds.len())
                .then_some((index, thresholds, outside_count))
        }));
    for (index, thresholds, outside_count) in &outlying_columns {
        for (other_index, other_thresholds, other_outside_count) in &outlying_columns {
            let count_after_swap = count_outside(thresholds, &columns[*other_index])
                + count_outside(other_thresholds, &columns[*index]);
            if 4 * count_after_swap <= *outside_count.min(other_outside_count)
                && !are_anticorrelated(benchmark, *index, *other_index)
            {
                let [name, other_name] = [index, other_index]
                    .map(|index| benchmark.get_schema().get_columns()[*index].name.clone());
                let evidence = OrderEvidence::Thresholds { name, other_name };
                return Err(UnstatedFact::ColumnOrder(evidence));
            }
        }
    }
    Ok(())
}

/// Returns whether Kendall's tau of two columns is below -0.5 on a sample of row pairs. Such columns,
/// as with elapsed and remaining days, exchange their ranges between training and the benchmark.
fn are_anticorrelated(benchmark: &Benchmark, index: usize, other_index: usize) -> bool {
    let rows = benchmark.get_features().chunks_exact(benchmark.get_schema().get_feature_count());
    let signs = rows.clone().zip(rows.rev()).map(|(row, other_row)| {
        let compare_cells = |index: usize| row[index].cmp(&other_row[index]) as i64;
        compare_cells(index) * compare_cells(other_index)
    });
    2 * signs.sum::<i64>() < -(benchmark.get_row_count() as i64)
}

/// Returns the distinct thresholds for the column at `column_index`, in ascending order.
fn list_thresholds(forest: &SourceForest, column_index: usize) -> Vec<f64> {
    let splits = forest.iter_number_splits(column_index);
    let mut thresholds = Vec::from_iter(splits.filter_map(|split| match split.test {
        SourceTest::AtMost(threshold) => Some(threshold),
        SourceTest::InSet(_) => None,
    }));
    thresholds.sort_unstable_by(f64::total_cmp);
    thresholds.dedup();
    thresholds
}

/// Counts the ascending `thresholds` outside the range of `column`.
fn count_outside(thresholds: &[f64], column: &ColumnSample) -> usize {
    let range = column.numbers.first().zip(column.numbers.last());
    let inside_count = range.map_or(0, |(min, max)| {
        thresholds.partition_point(|value| value <= max)
            - thresholds.partition_point(|value| value < min)
    });
    thresholds.len() - inside_count
}

/// Returns the indexes of evenly spaced negative rows, and those of positive rows.
pub(super) fn sample_classes(benchmark: &Benchmark) -> [Vec<usize>; 2] {
    let labels = benchmark.get_labels();
    [false, true].map(|label| {
        let indexes = Vec::from_iter((0..labels.len()).filter(|index| labels[*index] == label));
        let count = indexes.len().min(MAX_CLASS_ROW_COUNT);
        Vec::from_iter((0..count).map(|position| indexes[position * indexes.len() / count]))
    })
}

/// Refuses `model` if it predicts well in a common other order, and far worse in the assumed one.
pub(super) fn check_predictions(
    model: &SourceModel,
    benchmark: &Benchmark,
    values: Option<&OriginalValues>,
) -> Result<(), UnstatedFact> {
    let (schema, labels) = (benchmark.get_schema(), benchmark.get_labels());
    let class_samples = sample_classes(benchmark);
    if schema.get_feature_count() < MIN_COLUMN_COUNT
        || class_samples.iter().any(|indexes| indexes.len() < MIN_CLASS_ROW_COUNT)
    {
        return Ok(());
    }
    let row_indexes = class_samples.concat();
    let rows = OriginalRows::new(benchmark, values);
    let cells = rows.select_rows(&row_indexes);
    let measure_correlation = |model: &SourceModel| {
        let margins = model.compute_margins(schema, &rows, &cells);
        let outcomes =
            row_indexes.iter().zip(margins).map(|(index, margin)| (labels[*index], margin >= 0.0));
        compute_correlation(&ConfusionMatrix::count_outcomes(outcomes))
    };
    let assumed_correlation = measure_correlation(model);
    let min_correlation = MIN_CORRELATION.max(assumed_correlation + MIN_CORRELATION_GAIN);
    if min_correlation > 1.0 {
        return Ok(());
    }
    let scores = list_common_orders(schema)
        .map(|(name, order)| (name, measure_correlation(&model.permute_columns(&order))));
    match scores.max_by(|left, right| left.1.total_cmp(&right.1)) {
        Some((order_name, correlation)) if correlation >= min_correlation => {
            let evidence =
                OrderEvidence::BetterOrder { order_name, assumed_correlation, correlation };
            Err(UnstatedFact::ColumnOrder(evidence))
        }
        _ => Ok(()),
    }
}

/// Returns the other orders that programs commonly produce, with their names. An order has the
/// index of the column that each input reads.
fn list_common_orders(schema: &FeatureSchema) -> impl Iterator<Item = (&'static str, Vec<usize>)> {
    let columns = schema.get_columns();
    let edit_order = |edit: &dyn Fn(&mut Vec<usize>)| {
        let mut order = Vec::from_iter(0..columns.len());
        edit(&mut order);
        order
    };
    let is_categorical = |index: &usize| columns[*index].get_categories().is_some();
    let orders = [
        ("reversed", edit_order(&|order| order.reverse())),
        ("shifted left", edit_order(&|order| order.rotate_left(1))),
        ("shifted right", edit_order(&|order| order.rotate_right(1))),
        ("sorted by name", edit_order(&|order| order.sort_by_key(|index| &columns[*index].name))),
        ("of categories last", edit_order(&|order| order.sort_by_key(is_categorical))),
        ("of categories first", edit_order(&|order| order.sort_by_key(|i| !is_categorical(i)))),
    ];
    orders.into_iter().filter(|(_, order)| !order.is_sorted())
}

/// Returns the Matthews correlation of the predictions with the labels, or 0 if either is constant.
fn compute_correlation(counts: &ConfusionMatrix) -> f64 {
    let [true_positives, false_positives, true_negatives, false_negatives] = [
        counts.true_positives,
        counts.false_positives,
        counts.true_negatives,
        counts.false_negatives,
    ]
    .map(f64::from);
    let variance = (true_positives + false_positives)
        * (true_positives + false_negatives)
        * (true_negatives + false_positives)
        * (true_negatives + false_negatives);
    (true_positives * true_negatives - false_positives * false_negatives) / variance.sqrt().max(1.0)
}
