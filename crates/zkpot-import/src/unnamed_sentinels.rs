//! Decides what a model's category such as -999 is given, if the schema does not name it.
//!
//! The category then has the one code of all new categories. The user states whether benchmarks write
//! a missing value as that number, as an empty cell, or not at all.

use std::collections::BTreeSet;

use zkpot_model::{FeatureColumn, FeatureSchema, MAX_CATEGORY_COUNT};
use zkpot_tables::{
    MISSING_MARKERS, USUAL_SENTINELS, is_marker, list_observed_values, match_names, to_canonical,
};
use zkpot_train::{ANY_NUMBER, FloatModelError, SourceModel};

use crate::error::ImportError;
use crate::imported_model::ImportedModel;
use crate::missing_value::MissingValueRecord;
use crate::options::ImportOptions;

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
        let category_columns = self.list_category_columns();
        for (index, column) in schema.get_columns().iter().enumerate() {
            let statement = options.find_missing_category(schema, index);
            let stated_value = statement.flatten().and_then(|text| text.trim().parse::<f64>().ok());
            let stated_value = stated_value.filter(|value| value.is_finite());
            if column.get_categories().is_none() {
                // Each number has a code of its own there, so only empty cells need the category.
                if let Some(value) = stated_value.filter(|_| category_columns.contains(&index)) {
                    self.source.apply_sentinel(index, column, value, false)?;
                }
            } else if !skipped_indexes.contains(&index) {
                let texts = self.source.list_unnamed_categories(schema, index);
                self.check_unstated_sentinels(index, column, &texts, statement)?;
                if let Some(value) = stated_value {
                    self.apply_stated_number(index, column, &texts, value, options)?;
                }
            }
        }
        Ok(())
    }

    /// Returns whether the model lists `value` among its categories. `texts` are its unnamed ones.
    fn has_category(&self, index: usize, texts: &BTreeSet<String>, value: f64) -> bool {
        let bound_texts = self.categories.texts.get(index).into_iter().flatten();
        texts.iter().chain(bound_texts).any(|text| text.trim().parse() == Ok(value))
    }

    /// Refuses a usual sentinel among the unnamed `texts`, unless `statement` or the model accounts for
    /// the missing values of `column`.
    fn check_unstated_sentinels(
        &self,
        index: usize,
        column: &FeatureColumn,
        texts: &BTreeSet<String>,
        statement: Option<Option<&String>>,
    ) -> Result<(), ImportError> {
        let denied_text = self.categories.denied_texts.get(&index);
        let stated_text = statement.flatten();
        let mut values =
            Vec::from_iter(texts.iter().filter_map(|text| parse_sentinel(text, column)));
        // Beside a recognized text for a missing cell, a positive code or a hash is ordinary.
        if stated_text.is_none()
            && (denied_text.is_some() || self.categories.missing_texts.contains_key(&column.name))
        {
            values.retain(|&value| value < 0.0);
        } else if let (None, SourceModel::Forest(forest)) = (stated_text, &self.source) {
            values.extend(USUAL_SENTINELS.into_iter().filter(|&value| {
                forest.has_hash_split(index, value)
                    && parse_sentinel(&value.to_string(), column).is_some()
            }));
        }
        values.retain(|&value| !self.source.is_imputed_category(index, value));
        let Some(&value) = values.first() else { return Ok(()) };
        let name = column.name.clone();
        let is_model_text = |text: &String| {
            MISSING_MARKERS.contains(&text.trim())
                || self.categories.texts.get(index).is_some_and(|texts| texts.contains(text))
                || text.trim().parse().is_ok_and(|value| self.has_category(index, texts, value))
        };
        match (statement, denied_text) {
            (Some(None), Some(text)) => {
                Err(ImportError::AmbiguousDenial { name, value, text: text.as_str().into() })
            }
            (Some(None), None) => Ok(()),
            (Some(Some(text)), _) if is_model_text(text) => Ok(()),
            _ => Err(ImportError::UnnamedSentinelCategory { name, value }),
        }
    }

    fn apply_stated_number(
        &mut self,
        index: usize,
        column: &FeatureColumn,
        texts: &BTreeSet<String>,
        value: f64,
        options: &ImportOptions,
    ) -> Result<(), ImportError> {
        let is_usual = parse_sentinel(&value.to_string(), column).is_some();
        let is_readable = match &self.source {
            SourceModel::Network(_) if is_usual && texts.contains(ANY_NUMBER) => {
                let name = column.name.clone();
                return Err(ImportError::SentinelInNumericInput { name, value });
            }
            SourceModel::Forest(forest) if forest.can_read_sentinel(index, value) => true,
            _ => self.has_category(index, texts, value),
        };
        // With `missing_value` NaN, no number stands for a missing value in the rows.
        let is_limited = options.missing_value.is_some_and(f64::is_nan);
        if is_readable && is_usual && !is_limited {
            return Ok(self.widen_sentinel(index, column, value)?);
        }
        if is_readable {
            let mut sources = self.source_without_sentinels.as_deref_mut().into_iter();
            sources.try_for_each(|source| source.apply_sentinel(index, column, value, false))?;
            self.source.apply_sentinel(index, column, value, false)?;
        }
        if !is_readable || !is_usual && list_observed_values(column).contains(&value) {
            return Ok(());
        }
        if !is_limited {
            self.unusual_sentinel_columns.push((index, value));
        } else if self.missing_value_record != MissingValueRecord::Complete {
            self.limited_sentinel_columns.push((index, value));
        }
        Ok(())
    }

    /// Gives `value` to the missing cells and all unnamed categories of `column`.
    pub(super) fn widen_sentinel(
        &mut self,
        index: usize,
        column: &FeatureColumn,
        value: f64,
    ) -> Result<(), FloatModelError> {
        self.source_without_sentinels.get_or_insert_with(|| self.source.clone().into());
        self.source.apply_sentinel(index, column, value, true)?;
        self.sentinel_columns.push((index, value));
        self.empty_cell_categories.retain(|entry| entry.0 != index);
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
