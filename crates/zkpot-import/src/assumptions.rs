//! Tests what a model's file has left open against labelled rows.

use zkpot_model::{Benchmark, ConfusionMatrix};
use zkpot_tables::{CategoryMatcher, OriginalValues};
use zkpot_train::{
    FloatModelError, OriginalRows, SourceForest, SourceModel, SourceTest, TOLERATED_CHANGE_COUNT,
};

use crate::column_order::{check_predictions, check_thresholds, sample_classes};
use crate::imported_model::ImportedModel;
use crate::row_statistics::{ColumnSample, count_outcomes, has_empty_cells, sample_columns};
use crate::unstated_fact::UnstatedFact;

/// A model is inverted if its false positive rate exceeds its recall by this much, plus the noise.
const MIN_INVERSION_MARGIN: f64 = 0.1;
/// The standard deviations of a rank sum from which it shows the label of the model's positive class.
const MIN_RANK_DEVIATION_COUNT: f64 = 3.0;

impl ImportedModel {
    /// Gives a stated sentinel to all unnamed categories of each column in which one of `row_sets` has
    /// that number and no empty cell, or in which they have empty cells only beside that number. A
    /// `missing_value` of NaN then states only what the file omits. A number that is no usual sentinel
    /// also goes to them if the rows have no empty cell in its column.
    pub fn apply_literal_sentinels(
        &mut self,
        row_sets: &[(&Benchmark, Option<&OriginalValues>)],
    ) -> Result<(), FloatModelError> {
        let is_literal = |&mut (index, value): &mut (usize, f64)| {
            let columns = Vec::from_iter(row_sets.iter().map(|&(benchmark, values)| {
                let cell_count = count_unnamed_cells(benchmark, values, index, &value.to_string());
                (has_empty_cells(benchmark, index), cell_count)
            }));
            columns.iter().any(|&(has_empty, count)| !has_empty && count > 0)
                || columns.iter().any(|&(_, count)| count > TOLERATED_CHANGE_COUNT)
                    && columns.iter().all(|&(has_empty, count)| !has_empty || count > 0)
        };
        let mut entries = Vec::from_iter(self.limited_sentinel_columns.extract_if(.., is_literal));
        entries.extend(self.unusual_sentinel_columns.extract_if(.., |entry| {
            row_sets.iter().all(|(rows, _)| !has_empty_cells(rows, entry.0)) || is_literal(entry)
        }));
        entries.into_iter().try_for_each(|(index, value)| {
            self.widen_sentinel(index, &row_sets[0].0.get_schema().get_columns()[index], value)
        })
    }

    /// Refuses the model if the rows of `benchmark` contradict what the importer has assumed.
    pub fn check_assumptions(
        &self,
        benchmark: &Benchmark,
        values: Option<&OriginalValues>,
    ) -> Result<(), UnstatedFact> {
        let get_name = |index: usize| benchmark.get_schema().get_columns()[index].name.clone();
        for &(index, value) in &self.sentinel_columns {
            if has_empty_cells(benchmark, index)
                && count_unnamed_cells(benchmark, values, index, &value.to_string()) == 0
            {
                let name = get_name(index);
                return Err(UnstatedFact::SentinelBesideEmptyCells { name, value });
            }
            let changed_row_count = self.count_sentinel_changes(benchmark, values, index);
            if changed_row_count > TOLERATED_CHANGE_COUNT {
                let name = get_name(index);
                return Err(UnstatedFact::SentinelBesideNewCategories {
                    name,
                    value,
                    changed_row_count,
                });
            }
        }
        for &(index, value) in &self.limited_sentinel_columns {
            if !has_empty_cells(benchmark, index) {
                let name = get_name(index);
                return Err(UnstatedFact::SentinelWithoutEmptyCells { name, value });
            }
        }
        for (index, text) in &self.empty_cell_categories {
            let cell_count = count_unnamed_cells(benchmark, values, *index, text);
            if cell_count > TOLERATED_CHANGE_COUNT {
                let (name, text) = (get_name(*index), text.clone());
                return Err(UnstatedFact::LiteralMissingCategory { name, text, cell_count });
            }
        }
        match &self.source {
            SourceModel::Forest(forest) => self.check_forest(forest, benchmark, values)?,
            SourceModel::Network(network) if self.is_class_order_assumed => {
                let predictions = network.predict_labels(benchmark, values);
                check_class_order(&count_outcomes(benchmark, &predictions))?;
            }
            SourceModel::Network(_) => {}
        }
        // This comes last, because any other misreading also lowers the score.
        if self.is_column_order_assumed {
            check_predictions(&self.source, benchmark, values)?;
        }
        Ok(())
    }

    /// Returns how many rows are known to have another unnamed category than the sentinel in the column
    /// at `column_index`, and get another prediction because it is read as the sentinel. The source
    /// model reads it so too, so the comparison with the integer model does not count them.
    fn count_sentinel_changes(
        &self,
        benchmark: &Benchmark,
        values: Option<&OriginalValues>,
        column_index: usize,
    ) -> usize {
        let Some(original_source) = self.source_without_sentinels.as_deref() else { return 0 };
        let (own_columns, other_columns): (Vec<_>, Vec<_>) =
            self.sentinel_columns.iter().copied().partition(|entry| entry.0 == column_index);
        let all_row_indexes = Vec::from_iter(0..benchmark.get_row_count());
        let row_indexes =
            select_new_category_rows(benchmark, values, &own_columns, all_row_indexes);
        if row_indexes.is_empty() {
            return 0;
        }
        let mut reference_source = original_source.clone();
        for &(index, value) in &other_columns {
            let column = &benchmark.get_schema().get_columns()[index];
            if reference_source.apply_sentinel(index, column, value, true).is_err() {
                return row_indexes.len();
            }
        }
        let predict_labels = |source: &SourceModel| source.predict_labels(benchmark, values);
        let [expected, actual] = [&reference_source, &self.source].map(predict_labels);
        let (changed_indexes, unchanged_indexes): (Vec<_>, Vec<_>) =
            row_indexes.into_iter().partition(|&index| expected[index] != actual[index]);
        // If a row has new categories in several columns, each sentinel can mask the others' change.
        let mut masked_indexes =
            select_new_category_rows(benchmark, values, &other_columns, unchanged_indexes);
        if !masked_indexes.is_empty() {
            let original = predict_labels(original_source);
            masked_indexes.retain(|&index| original[index] != actual[index]);
        }
        changed_indexes.len() + masked_indexes.len()
    }

    /// Returns whether the model's positive class has the label `false` in `rows`.
    pub fn are_labels_inverted(
        &self,
        rows: &Benchmark,
        values: &OriginalValues,
    ) -> Result<bool, UnstatedFact> {
        let (row_indexes, labels) = (sample_classes(rows).concat(), rows.get_labels());
        let original_rows = OriginalRows::new(rows, Some(values));
        let cells = original_rows.select_rows(&row_indexes);
        let margins = self.source.compute_margins(rows.get_schema(), &original_rows, &cells);
        let (negatives, positives) =
            margins.split_at(row_indexes.partition_point(|&index| !labels[index]));
        // The Mann-Whitney statistic, which does not depend on the model's threshold.
        let signs = positives.iter().flat_map(|positive| {
            negatives.iter().filter_map(move |negative| positive.partial_cmp(negative))
        });
        let sum = signs.map(|sign| sign as i64).sum::<i64>() as f64;
        let variance = (positives.len() * negatives.len() * (margins.len() + 1)) as f64 / 3.0;
        if sum.abs() <= MIN_RANK_DEVIATION_COUNT * variance.sqrt() {
            return Err(UnstatedFact::ValidationLabel);
        }
        Ok(sum < 0.0)
    }

    fn check_forest(
        &self,
        forest: &SourceForest,
        benchmark: &Benchmark,
        values: Option<&OriginalValues>,
    ) -> Result<(), UnstatedFact> {
        let columns = sample_columns(benchmark, values);
        let file_forest = self.file_forest.as_deref().unwrap_or(forest);
        for &index in &self.unstated_column_indexes {
            let name = &benchmark.get_schema().get_columns()[index].name;
            check_plain_numbers(file_forest, index, &columns[index], name.clone())?;
        }
        if self.is_column_order_assumed {
            check_thresholds(file_forest, benchmark, &columns)?;
        }
        let predictions = forest.predict_labels(benchmark, values);
        if self.is_class_order_assumed {
            check_class_order(&count_outcomes(benchmark, &predictions))?;
        }
        if let Some(rounded) = self.may_round_inputs.then(|| forest.round_inputs()).flatten() {
            let pairs = rounded.predict_labels(benchmark, values).into_iter().zip(&predictions);
            let changed_row_count = pairs.filter(|(first, second)| first != *second).count();
            if changed_row_count > TOLERATED_CHANGE_COUNT {
                return Err(UnstatedFact::InputPrecision { changed_row_count });
            }
        }
        for column in &self.hashed_columns {
            column.check_hashes(forest, benchmark, values, &predictions)?;
        }
        self.missing_value_record.check_forest(
            forest,
            file_forest,
            benchmark,
            values,
            &columns,
            &predictions,
        )
    }
}

/// Returns those of `row_indexes` that are known to have another unnamed category than the sentinel
/// in any of `sentinel_columns`.
fn select_new_category_rows(
    benchmark: &Benchmark,
    values: Option<&OriginalValues>,
    sentinel_columns: &[(usize, f64)],
    mut row_indexes: Vec<usize>,
) -> Vec<usize> {
    let rows = OriginalRows::new(benchmark, values);
    let columns = Vec::from_iter(sentinel_columns.iter().map(|&(column_index, sentinel)| {
        let names = benchmark.get_schema().get_columns()[column_index].get_categories();
        let texts = rows.get_categories(column_index).unwrap_or_default();
        let unnamed_indexes = names.unwrap_or_default().len() as f64..texts.len() as f64;
        let sentinel_index =
            CategoryMatcher::new(texts).find_index(&sentinel.to_string()).map(|index| index as f64);
        (column_index, unnamed_indexes, sentinel_index)
    }));
    row_indexes.retain(|&row_index| {
        let cells = rows.select_rows(&[row_index]);
        columns.iter().any(|(column_index, unnamed_indexes, sentinel_index)| {
            let index = cells[(0, *column_index)];
            unnamed_indexes.contains(&index) && Some(index) != *sentinel_index
        })
    });
    row_indexes
}

/// Returns how many cells of the column at `column_index` are known to have the category `text`,
/// or 0 if the schema names it.
fn count_unnamed_cells(
    benchmark: &Benchmark,
    values: Option<&OriginalValues>,
    column_index: usize,
    text: &str,
) -> usize {
    let rows = OriginalRows::new(benchmark, values);
    let names = benchmark.get_schema().get_columns()[column_index].get_categories();
    let matcher = CategoryMatcher::new(rows.get_categories(column_index).unwrap_or_default());
    let index = matcher.find_index(text).filter(|&index| index >= names.unwrap_or_default().len());
    index.map_or(0, |index| {
        let has_text = |&row: &usize| rows.select_rows(&[row])[(0, column_index)] == index as f64;
        (0..benchmark.get_row_count()).filter(has_text).count()
    })
}

/// Refuses splits that a library would not have learned from the column's own numbers.
fn check_plain_numbers(
    forest: &SourceForest,
    column_index: usize,
    column: &ColumnSample,
    name: String,
) -> Result<(), UnstatedFact> {
    let mut values = column.numbers.clone();
    values.dedup();
    let (mut thresholds, mut members) = (Vec::new(), Vec::new());
    for split in forest.iter_number_splits(column_index) {
        match &split.test {
            SourceTest::AtMost(threshold) => thresholds.push(*threshold),
            SourceTest::InSet(set) => members.extend_from_slice(set),
        }
    }
    // A categorical feature has no thresholds.
    if !members.is_empty() && !thresholds.is_empty() {
        return Ok(());
    }
    // Codes count from 0, so they equal the values only if those do too.
    let is_code = |member: &f64| (0.0..values.len() as f64).contains(member);
    let is_absent =
        |member: &f64| values.get(values.partition_point(|value| value < member)) != Some(member);
    if members.iter().any(|member| is_code(member) && is_absent(member))
        || !members.is_empty() && members.iter().all(is_code) && values[0] != 0.0
    {
        return Err(UnstatedFact::CategoryCodes { name });
    }
    // A learned threshold is the midpoint of two adjacent values.
    if !thresholds.is_empty()
        && thresholds.iter().all(|&threshold| threshold == 0.0)
        && !values.windows(2).any(|pair| pair[0] == -pair[1])
    {
        return Err(UnstatedFact::LostCategories { name });
    }
    Ok(())
}

fn check_class_order(counts: &ConfusionMatrix) -> Result<(), UnstatedFact> {
    let [positive_count, negative_count] =
        [counts.get_positive_count(), counts.get_negative_count()].map(|count| count as f64);
    let recall = f64::from(counts.true_positives) / positive_count;
    let false_positive_rate = f64::from(counts.false_positives) / negative_count;
    // At least two standard deviations of the difference.
    let noise = (positive_count.recip() + negative_count.recip()).sqrt();
    if false_positive_rate - recall > MIN_INVERSION_MARGIN + noise {
        return Err(UnstatedFact::ClassOrder { recall, false_positive_rate });
    }
    Ok(())
}
