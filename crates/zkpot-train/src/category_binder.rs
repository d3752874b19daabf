//! Binds the categories that an imported model names to those of a feature schema.

use std::collections::{BTreeMap, HashMap, HashSet};

use zkpot_model::{FeatureColumn, FeatureSchema};
use zkpot_tables::{
    CategoryMatcher, MISSING_MARKERS, float16, format_numeral, is_marker, match_names,
    to_canonical, to_key,
};

/// What users write for a missing category before a library that needs text, in lower case.
pub const PLACEHOLDERS: [&str; 12] = [
    "",
    "nan",
    "none",
    "<na>",
    "na",
    "n/a",
    "#n/a",
    "null",
    "missing",
    "missing_value",
    "__missing__",
    "unknown",
];
/// The texts that only the conversion of a missing value gives.
const CONVERTED_MISSING_VALUES: [&str; 3] = ["nan", "NaN", "<NA>"];

/// A model's categories that have no one-to-one correspondence with the schema's.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CategoryError {
    #[error(
        "none of the model's categories for column {name:?}, such as {text:?}, occurs in the \
         benchmark{}; train on the column's original values in the benchmark's spelling, not on codes",
        example.as_ref().map_or(String::new(), |example| format!(", which has {example:?}"))
    )]
    Foreign { name: String, text: Box<str>, example: Option<Box<str>> },
    #[error(
        "the model has the categories {texts:?} in column {name:?}, which are one category in the \
         benchmark; train with one spelling"
    )]
    Merged { name: String, texts: Vec<String> },
    #[error(
        "the model's category {text:?} of column {name:?} could be any of the benchmark's \
         {candidates:?}; train on text that spells them as the benchmark does"
    )]
    Ambiguous { name: String, text: Box<str>, candidates: Box<[String]> },
    #[error(
        "the model has the categories {texts:?} in column {name:?}, which the benchmark does not \
         name and which may stand for a missing cell; state the one that does with \
         --missing-category COLUMN=TEXT, or that none does with --missing-category COLUMN"
    )]
    MissingCategory { name: String, texts: Vec<String> },
    #[error(
        "the mark in the model's category {text:?} of column {name:?} may separate decimals or \
         thousands; train on numbers, or on text that spells them as the benchmark does"
    )]
    DecimalMark { name: String, text: String },
    #[error(
        "the model has the category {model_value} in column {name:?}, and the benchmark has \
         {schema_value} instead, which is the same float16: a CSV file or a numeric column rounds a \
         float16 to its shortest decimal; train on the values that the benchmark has"
    )]
    Float16 { name: String, model_value: Box<str>, schema_value: Box<str> },
}

impl CategoryError {
    /// Returns the error for a model none of whose categories, such as `text`, occurs in `column`.
    pub fn new_foreign(column: &FeatureColumn, text: &str) -> Self {
        let example =
            column.get_categories().and_then(<[_]>::first).map(|name| name.as_str().into());
        Self::Foreign { name: column.name.clone(), text: text.into(), example }
    }
}

/// How a library receives a missing category.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MissingSupport {
    /// As NaN, so a category such as `unknown` is a real one.
    Native,
    /// As one of the [`PLACEHOLDERS`].
    Placeholder,
}

/// An imported model's categories, in its own spelling.
#[derive(Clone, Debug, Default)]
pub struct CategoryBindings {
    /// Those that are known, for each column of the schema.
    pub texts: Vec<Vec<String>>,
    /// By column name, the one that the model is given for a missing cell.
    pub missing_texts: BTreeMap<String, String>,
    /// For each column, the canonical form of those that the schema does not name.
    pub unnamed_texts: Vec<Vec<String>>,
    /// By column index, the one for a missing cell, had the user not stated that there is none.
    pub denied_texts: BTreeMap<usize, String>,
}

struct ColumnState {
    matcher: CategoryMatcher,
    /// The model's category for a missing cell.
    missing_text: Option<String>,
    is_missing_text_stated: bool,
    /// The recognized text for a missing cell, if the user has stated that there is none.
    denied_text: Option<String>,
    /// The names that the model's categories have in [`CategoryBinder::resolve_text`].
    bound_names: HashSet<String>,
    bound_texts: Vec<String>,
    /// The result of [`CategoryMatcher::resolve_numerals`] for the model's categories.
    numerals: HashMap<String, String>,
}

impl ColumnState {
    /// Returns the plain numeral of `text` if its value depends on the decimal mark, or else `text`.
    fn get_plain_text<'a>(&'a self, text: &'a str) -> &'a str {
        self.numerals.get(text).map_or(text, String::as_str)
    }

    fn list_spellings(&self, text: &str) -> &[usize] {
        self.matcher.list_spellings(self.get_plain_text(text))
    }
}

/// Collects a model's categories for each column, and the one that stands for a missing cell.
pub struct CategoryBinder<'a> {
    columns: &'a [FeatureColumn],
    states: Vec<ColumnState>,
}

impl<'a> CategoryBinder<'a> {
    /// Takes the category that the user has stated for a missing cell, or its absence, by column name.
    pub fn new(
        schema: &'a FeatureSchema,
        missing_categories: &BTreeMap<String, Option<String>>,
    ) -> Self {
        let columns = schema.get_columns();
        let mut states = Vec::from_iter(columns.iter().map(|column| ColumnState {
            matcher: CategoryMatcher::new(column.get_categories().unwrap_or_default()),
            missing_text: None,
            is_missing_text_stated: false,
            denied_text: None,
            bound_names: HashSet::new(),
            bound_texts: Vec::new(),
            numerals: HashMap::new(),
        }));
        let names = Vec::from_iter(columns.iter().map(|column| &column.name));
        for (name, text) in missing_categories {
            for index in match_names(&names, name) {
                states[index].missing_text = text.clone();
                states[index].is_missing_text_stated = true;
            }
        }
        Self { columns, states }
    }

    /// Returns the schema's name for the model's category `text`, or its canonical form if the
    /// schema has none.
    pub fn resolve_text(&self, column_index: usize, text: &str) -> String {
        let Some(categories) = self.columns[column_index].get_categories() else {
            return to_key(text);
        };
        let text = self.states[column_index].get_plain_text(text);
        let index = self.states[column_index].matcher.find_index(text);
        index.map_or_else(|| to_canonical(text), |index| categories[index].clone())
    }

    /// Returns whether a cell of the column can have the model's category `text`.
    pub fn can_occur(&self, column_index: usize, text: &str) -> bool {
        match self.columns[column_index].get_categories() {
            Some(_) => !self.states[column_index].list_spellings(text).is_empty(),
            None => format_numeral(&to_key(text)).is_some(),
        }
    }

    /// Returns the category that the model takes for a missing cell of the column.
    pub fn get_missing_text(&self, column_index: usize) -> Option<&str> {
        self.states[column_index].missing_text.as_deref()
    }

    /// Returns whether the user has stated that category, or that there is none.
    pub fn is_missing_text_stated(&self, column_index: usize) -> bool {
        self.states[column_index].is_missing_text_stated
    }

    /// Returns what has been bound so far.
    pub fn list_bindings(&self) -> CategoryBindings {
        let mut bindings = CategoryBindings::default();
        for (index, (column, state)) in self.columns.iter().zip(&self.states).enumerate() {
            bindings.denied_texts.extend(state.denied_text.clone().map(|text| (index, text)));
            let name = || column.name.clone();
            bindings.missing_texts.extend(state.missing_text.clone().map(|text| (name(), text)));
            bindings.texts.push(state.bound_texts.clone());
            let unnamed = state.bound_texts.iter().filter(|text| !self.can_occur(index, text));
            bindings
                .unnamed_texts
                .push(unnamed.map(|text| self.resolve_text(index, text)).collect());
        }
        bindings
    }

    /// Returns the schema's categories that pandas reads as missing, and that the model lacks.
    pub fn list_missing_aliases(&self, column_index: usize) -> Vec<&'a String> {
        let categories = self.columns[column_index].get_categories().unwrap_or_default().iter();
        let bound_names = &self.states[column_index].bound_names;
        categories.filter(|name| is_marker(name) && !bound_names.contains(*name)).collect()
    }

    /// Checks one list of the model's categories for a column, and finds the one that stands for a
    /// missing cell. An imputer's list, with the single text that it replaces, comes first.
    pub fn bind_categories(
        &mut self,
        column_index: usize,
        texts: &[String],
        support: MissingSupport,
    ) -> Result<(), CategoryError> {
        let column = &self.columns[column_index];
        let state = &mut self.states[column_index];
        let numerals = state.matcher.resolve_numerals(texts).map_err(|text| {
            CategoryError::DecimalMark { name: column.name.clone(), text: text.clone() }
        })?;
        state.numerals.extend(numerals.into_iter().map(|(text, numeral)| (text.clone(), numeral)));
        // The user may state -999 for the model's `-999.0`.
        if let Some(stated) = state.missing_text.as_mut().filter(|stated| !texts.contains(stated))
            && let Some(text) = texts.iter().find(|text| to_canonical(text) == to_canonical(stated))
        {
            stated.clone_from(text);
        }
        if state.missing_text.is_none() {
            let result = self.find_missing_text(column_index, texts, support);
            let state = &mut self.states[column_index];
            match result {
                _ if !state.is_missing_text_stated => state.missing_text = result?,
                // No table has such a category, so the statement is about the model's other ones.
                Ok(Some(text)) if MISSING_MARKERS.contains(&text.trim()) => {
                    state.missing_text = Some(text)
                }
                result => state.denied_text = result.unwrap_or_default(),
            }
        }
        let name = || column.name.clone();
        let mut texts_by_name = HashMap::new();
        for text in texts {
            let previous = texts_by_name.insert(self.resolve_text(column_index, text), text);
            if let Some(other) = previous.filter(|_| self.can_occur(column_index, text)) {
                let texts = vec![other.clone(), text.clone()];
                return Err(CategoryError::Merged { name: name(), texts });
            }
        }
        let categories = column.get_categories().unwrap_or_default();
        for text in texts {
            let indexes = self.states[column_index].list_spellings(text).iter();
            let candidates = Box::<[_]>::from_iter(indexes.map(|&index| categories[index].clone()));
            if !candidates.iter().all(|candidate| texts_by_name.contains_key(candidate)) {
                let text = text.as_str().into();
                return Err(CategoryError::Ambiguous { name: name(), text, candidates });
            }
        }
        let numbers = Vec::from_iter(texts_by_name.keys().filter_map(|name| name.parse().ok()));
        if let Some(values) = float16::find_other_reading(&numbers, column) {
            let [model_value, schema_value] = values.map(|value| value.to_string().into());
            return Err(CategoryError::Float16 { name: name(), model_value, schema_value });
        }
        self.states[column_index].bound_texts = texts.into();
        self.states[column_index].bound_names.extend(texts_by_name.into_keys());
        Ok(())
    }

    /// Refuses the model's complete list of categories if no cell of the column can be one of them.
    pub fn check_overlap(
        &self,
        column_index: usize,
        texts: &[String],
    ) -> Result<(), CategoryError> {
        match texts.iter().find(|text| !is_placeholder(text)) {
            Some(text) if !texts.iter().any(|text| self.can_occur(column_index, text)) => {
                Err(CategoryError::new_foreign(&self.columns[column_index], text))
            }
            _ => Ok(()),
        }
    }

    fn find_missing_text(
        &self,
        column_index: usize,
        texts: &[String],
        support: MissingSupport,
    ) -> Result<Option<String>, CategoryError> {
        let takes_placeholder = support == MissingSupport::Placeholder;
        let unnamed_texts = texts.iter().filter(|text| !self.can_occur(column_index, text));
        let (markers, words): (Vec<_>, Vec<_>) = unnamed_texts
            .filter(|text| is_marker(text.trim()) || takes_placeholder && is_placeholder(text))
            .cloned()
            .partition(|text| is_marker(text.trim()));
        // A word such as `unknown` is a real category if the model also has a marker.
        let candidates = if markers.is_empty() { words } else { markers };
        match &candidates[..] {
            [] => Ok(None),
            [text] if takes_placeholder || CONVERTED_MISSING_VALUES.contains(&text.as_str()) => {
                Ok(Some(text.clone()))
            }
            _ => Err(CategoryError::MissingCategory {
                name: self.columns[column_index].name.clone(),
                texts: candidates,
            }),
        }
    }
}

/// Returns whether `text` is one of the [`PLACEHOLDERS`].
pub fn is_placeholder(text: &str) -> bool {
    PLACEHOLDERS.iter().any(|placeholder| text.trim().eq_ignore_ascii_case(placeholder))
}

/// Stands for all unnamed categories of a column that a model reads as a quantity.
pub const ANY_NUMBER: &str = "any other number";
