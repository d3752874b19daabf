//! Binds the features of a tree library's model to the columns of a feature schema.

use std::collections::HashMap;

use zkpot_model::FeatureSchema;
use zkpot_tables::{check_input_columns, match_features};

use crate::error::ImportError;
use crate::options::ImportOptions;

/// The prefixes that LightGBM, XGBoost and CatBoost put before the index of an unnamed feature.
const GENERATED_PREFIXES: [&str; 3] = ["Column_", "f", ""];
/// A model may have features that the benchmark lacks, if no split tests them.
pub(super) const MAX_MODEL_FEATURE_COUNT: usize = 1 << 12;

pub(super) struct ColumnBinding<'a> {
    column_names: Vec<&'a str>,
    /// For each feature, its name and its column's index.
    features: Vec<(String, Option<usize>)>,
    /// [`ImportOptions::categories`] by column index.
    stated_categories: HashMap<usize, Option<&'a Vec<String>>>,
    /// Whether only their positions identify the features.
    pub is_order_assumed: bool,
}

impl<'a> ColumnBinding<'a> {
    /// `feature_names` is empty, or has `feature_count` names.
    pub fn new(
        schema: &'a FeatureSchema,
        feature_count: usize,
        feature_names: &[String],
        options: &'a ImportOptions,
    ) -> Result<Self, ImportError> {
        let column_names =
            Vec::from_iter(schema.get_columns().iter().map(|column| column.name.as_str()));
        let bind_names = |names: &[String]| {
            Vec::from_iter(names.iter().cloned().zip(match_features(&column_names, names)))
        };
        let (mut features, mut is_order_assumed) = (Vec::new(), false);
        if !options.input_columns.is_empty() {
            if !are_generated(feature_names) {
                check_input_columns(&column_names, feature_names, &options.input_columns)?;
            }
            features = bind_names(&options.input_columns);
        } else {
            if feature_names.len() <= MAX_MODEL_FEATURE_COUNT {
                features = bind_names(feature_names);
            }
            let is_bound =
                !features.is_empty() && features.iter().all(|(_, index)| index.is_some());
            is_order_assumed = !is_bound && are_generated(feature_names);
            if is_order_assumed {
                features = column_names
                    .iter()
                    .zip(0..)
                    .map(|(&name, index)| (name.into(), Some(index)))
                    .collect();
            }
        }
        if features.len() != feature_count {
            let expected = if features.is_empty() { column_names.len() } else { features.len() };
            return Err(ImportError::FeatureCount { expected, actual: feature_count });
        }
        let stated_categories = options.index_categories(schema);
        Ok(Self { column_names, features, stated_categories, is_order_assumed })
    }

    /// Returns the user's statement on a feature's categories, which overrides the file.
    pub fn get_stated_categories(&self, feature_index: usize) -> Option<Option<&'a Vec<String>>> {
        self.stated_categories.get(&self.features.get(feature_index)?.1?).copied()
    }

    pub fn find_column(&self, feature_index: usize) -> Result<usize, ImportError> {
        let (name, column_index) = self
            .features
            .get(feature_index)
            .ok_or(ImportError::Malformed { item: "feature index" })?;
        column_index.ok_or_else(|| ImportError::UnknownColumn {
            name: name.clone(),
            columns: self.column_names.join(", "),
        })
    }
}

fn are_generated(feature_names: &[String]) -> bool {
    feature_names.iter().all(String::is_empty)
        || GENERATED_PREFIXES.iter().any(|prefix| {
            feature_names.iter().zip(0..).all(|(name, index)| *name == format!("{prefix}{index}"))
        })
}
