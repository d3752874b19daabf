//! Decides what a model's category such as -999 is given, if the schema does not name it.
//!
//! The category then has the one code of all new categories. The user states whether benchmarks write
//! a missing value as that number, as an empty cell, or not at all.

use zkpot_model::{FeatureColumn, FeatureSchema, MAX_CATEGORY_COUNT};

use super::missing_value::USUAL_SENTINELS;
use super::{ImportError, ImportOptions, ImportedModel, MissingValueRecord};
use crate::SourceModel;
use crate::categories::{is_marker, to_canonical};
use crate::names::match_names;
use crate::schema_fitting::list_observed_values;
use crate::source_model::ANY_NUMBER;

/// Returns the number that `text` spells, if it is a usual sentinel apart from all categories of `column`.
/// -1 is ordinary beside other negative ones, and so is 999 beside 995, or if `column` has too many
/// categories to name them all.
fn parse_sentinel(text: &str, column: &FeatureColumn) -> Option<f64> {
    let is_sentinel = |value: &f64| {
        let min_category = if *value <= -99.0 { value.next_up() } else { 0.0 };
        let is_apart = |number: f64| match *value < 0.0 {
            true => number >= min_category,
            false => number < 0.99 * value,
        };
        let is_full =
            column.get_categories().is_some_and(|names| names.len() >= MAX_CATEGORY_COUNT);
        USUAL_SENTINELS.contains(value)
            && (*value < 0.0 || !is_full)
            && list_observed_values(column).into_iter().all(is_apart)
    };
    text.trim().parse().ok().filter(is_sentinel)
}

impl ImportedModel {
    /// Applies [`ImportOptions::missing_categories`] to each sentinel that the model can read and
    /// that `schema` does not name. It refuses a category of that kind that the user has not stated.
    pub(super) fn apply_sentinel_categories(
        &mut self,
        schema: &FeatureSchema,
        options: &ImportOptions,
        skipped_indexes: &[usize],
    ) -> Result<(), ImportError> {
        let columns = schema.get_columns();
        let names = Vec::from_iter(columns.iter().map(|column| column.name.as_str()));
        for (index, column) in columns.iter().enumerate() {
            let mut entries = options.missing_categories.iter();
            let stated_text = match entries.find(|(name, _)| match_names(&names, name) == [index]) {
                _ if column.get_categories().is_none() || skipped_indexes.contains(&index) => {
                    continue;
                }
                Some((_, None)) => continue,
                entry => entry.and_then(|(_, text)| text.as_ref()),
            };
            let stated_value = stated_text.and_then(|text| parse_sentinel(text, column));
            let texts = self.source.list_unnamed_categories(schema, index);
            let mut values =
                Vec::from_iter(texts.iter().filter_map(|text| parse_sentinel(text, column)));
            // Beside a recognized text for a missing cell, a positive code or a hash is ordinary.
            if stated_text.is_none() && self.categories.missing_texts.contains_key(&column.name) {
                values.retain(|&value| value < 0.0);
            } else if let (None, SourceModel::Forest(forest)) = (stated_text, &self.source) {
                values.extend(USUAL_SENTINELS.into_iter().filter(|&value| {
                    forest.has_hash_split(index, value)
                        && parse_sentinel(&value.to_string(), column).is_some()
                }));
            }
            let bound_texts = self.categories.texts.get(index).map_or(&[][..], Vec::as_slice);
            let is_category = |value: &f64| {
                values.contains(value)
                    || bound_texts.iter().any(|text| text.trim().parse() == Ok(*value))
            };
            let applied_value = stated_value.filter(|value| match &self.source {
                SourceModel::Forest(forest) if forest.can_read_sentinel(index, *value) => true,
                _ => is_category(value),
            });
            // The model's imputer, or another stated category, accounts for the missing values.
            let is_imputed = |value: f64| match &self.source {
                SourceModel::Forest(forest) => forest.is_imputed_category(index, value),
                SourceModel::Network(network) => network.is_imputed_category(index, value),
            };
            let has_other_text = stated_text.is_some_and(|text| bound_texts.contains(text))
                || stated_value.as_ref().is_some_and(is_category);
            if let Some(value) = values.iter().find(|&&value| !has_other_text && !is_imputed(value))
            {
                let (name, value) = (column.name.clone(), *value);
                return Err(ImportError::UnnamedSentinelCategory { name, value });
            }
            if let (Some(value), SourceModel::Network(_)) = (stated_value, &self.source)
                && texts.contains(ANY_NUMBER)
            {
                let name = column.name.clone();
                return Err(ImportError::SentinelInNumericInput { name, value });
            }
            if let Some(value) = applied_value {
                // With `missing_value` NaN, no number stands for a missing value in the rows.
                let includes_unnamed = !options.missing_value.is_some_and(f64::is_nan);
                if includes_unnamed {
                    self.source_without_sentinels.get_or_insert_with(|| self.source.clone().into());
                }
                match &mut self.source {
                    SourceModel::Forest(forest) => {
                        forest.apply_sentinel(index, column, value, includes_unnamed)
                    }
                    SourceModel::Network(network) => {
                        network.apply_sentinel(index, column, value, includes_unnamed)?
                    }
                }
                if includes_unnamed {
                    self.sentinel_columns.push((index, value));
                } else if self.missing_value_record != MissingValueRecord::Complete {
                    self.limited_sentinel_columns.push((index, value));
                }
            } else if let SourceModel::Forest(forest) = &mut self.source
                && let Some(value) = stated_text.and_then(|text| text.trim().parse::<f64>().ok())
                && value.is_finite()
            {
                // Any other stated number applies to the missing cells of a numeric input.
                forest.apply_sentinel(index, column, value, false);
                if let Some(SourceModel::Forest(original_forest)) =
                    self.source_without_sentinels.as_deref_mut()
                {
                    original_forest.apply_sentinel(index, column, value, false);
                }
            }
        }
        Ok(())
    }

    /// Refuses each of [`ImportOptions::missing_categories`] that has not reached an input that reads
    /// its column as a number, and lists those that only empty cells get.
    pub(super) fn check_missing_categories(
        &mut self,
        schema: &FeatureSchema,
        options: &ImportOptions,
    ) -> Result<(), ImportError> {
        let columns = schema.get_columns();
        let names = Vec::from_iter(columns.iter().map(|column| column.name.as_str()));
        for (name, text) in &options.missing_categories {
            let text = text.as_deref().map(str::trim).filter(|text| !is_marker(text));
            let (Some(text), &[index]) = (text, &match_names(&names, name)[..]) else { continue };
            let (is_ignored, is_compared) = match &self.source {
                SourceModel::Forest(forest) => (
                    forest.has_number_split_between(index, text),
                    !forest.has_category_id_input(index),
                ),
                SourceModel::Network(network) => {
                    let texts = network.list_unnamed_categories(index, &columns[index]);
                    let value = text.parse().unwrap_or(f64::NAN);
                    let imputed_value = network.get_imputed_value(index);
                    let is_imputed =
                        imputed_value.is_some_and(|other| other as f32 == value as f32);
                    (texts.contains(ANY_NUMBER) && !is_imputed, false)
                }
            };
            if is_ignored {
                let (name, text) = (columns[index].name.clone(), text.into());
                return Err(ImportError::MissingCategoryInNumericInput { name, text });
            }
            let mut bound_texts = self.categories.texts.get(index).into_iter().flatten();
            if !is_compared
                && bound_texts.any(|other| to_canonical(other) == to_canonical(text))
                && self.sentinel_columns.iter().all(|entry| entry.0 != index)
            {
                self.empty_cell_categories.push((index, text.into()));
            }
        }
        Ok(())
    }
}
