//! What the user states about a model that its file lacks.

use std::collections::{BTreeMap, HashMap};

use zkpot_model::FeatureSchema;
use zkpot_tables::match_names;
use zkpot_train::Threshold;

use crate::error::{ImportError, unsupported};

/// The parameters of [`import_model`].
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// The schema's columns that the model takes, in its order. If this is empty, they are matched
    /// by name if the model has names, and are otherwise all columns in the schema's order.
    pub input_columns: Vec<String>,
    /// The positive class, if the model's classes are not 1 and 0 or Boolean words.
    pub positive_label: Option<String>,
    /// The labels of classes 0 and 1 in a LightGBM or XGBoost model, whose file lacks them.
    pub classes: Option<[String; 2]>,
    /// Replaces the model's own decision rule.
    pub threshold: Option<Threshold>,
    /// By column, its categories in the order of the model's codes, or `None` if the model takes
    /// the column's own integers.
    pub categories: BTreeMap<String, Option<Vec<String>>>,
    /// By column, the category that the model takes for a missing cell, or `None` if there is none.
    pub missing_categories: BTreeMap<String, Option<String>>,
    /// The number that a forest reads as missing, or NaN if there is none.
    pub missing_value: Option<f64>,
    /// The boosting iterations of an XGBoost model that predict.
    pub iteration_count: Option<usize>,
}

impl ImportOptions {
    /// Refuses a statement about a column that `schema` lacks.
    pub(crate) fn check_column_names(&self, schema: &FeatureSchema) -> Result<(), ImportError> {
        let names = Vec::from_iter(schema.get_columns().iter().map(|column| column.name.as_str()));
        let mut stated_names = self.categories.keys().chain(self.missing_categories.keys());
        stated_names.find(|name| match_names(&names, name).len() != 1).map_or(Ok(()), |name| {
            Err(ImportError::StatedColumn { name: name.clone(), columns: names.join(", ") })
        })
    }

    /// Returns [`Self::categories`] by the index of their column in `schema`.
    pub(crate) fn index_categories(
        &self,
        schema: &FeatureSchema,
    ) -> HashMap<usize, Option<&Vec<String>>> {
        let names = Vec::from_iter(schema.get_columns().iter().map(|column| column.name.as_str()));
        let entries = self.categories.iter().flat_map(|(name, list)| {
            match_names(&names, name).into_iter().map(|index| (index, list.as_ref()))
        });
        entries.collect()
    }

    /// Returns the entry of [`Self::missing_categories`] for the column of `schema` at `column_index`.
    pub(crate) fn find_missing_category(
        &self,
        schema: &FeatureSchema,
        column_index: usize,
    ) -> Option<Option<&String>> {
        let mut entries = self.missing_categories.iter();
        let entry = entries.find(|(name, _)| {
            let names = Vec::from_iter(schema.get_columns().iter().map(|column| &column.name));
            match_names(&names, name) == [column_index]
        });
        entry.map(|(_, text)| text.as_ref())
    }

    pub(crate) fn refuse_iteration_count(&self) -> Result<(), ImportError> {
        self.iteration_count.map_or(Ok(()), |_| Err(unsupported::ITERATIONS_OPTION))
    }
}
