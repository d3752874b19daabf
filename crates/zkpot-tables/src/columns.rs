//! Selects the label and the features among a file's columns, by name.

use std::collections::HashSet;

use zkpot_model::{FeatureSchema, MAX_FEATURE_COUNT};

use crate::error::{TableErrorKind, abbreviate_text};
use crate::names::match_names;
use crate::options::TableOptions;

/// pandas stores an unnamed row index in Parquet as a column with this prefix.
const PANDAS_INDEX_PREFIX: &str = "__index_level_";

/// Which columns to read.
pub(super) struct ColumnSelection<'a> {
    pub label_name: &'a str,
    /// `None` selects every column that is not the label or ignored, in the file's order.
    pub schema: Option<&'a FeatureSchema>,
    pub options: &'a TableOptions,
}

impl ColumnSelection<'_> {
    /// Returns whether a missing number is no error.
    pub fn admits_missing_values(&self) -> bool {
        self.options.fills_missing_values
            || self.schema.is_none_or(|schema| schema.get_format_version() > 1)
    }
}

/// The role of each column, by index.
pub(super) struct Columns {
    pub label: usize,
    pub features: Vec<usize>,
    /// Whether each of `features` has categories.
    pub categorical_flags: Vec<bool>,
    /// Columns that have no name and were not excluded. They must be empty.
    pub unnamed: Vec<usize>,
}

impl Columns {
    /// `index_names` are the columns of an unnamed row index, which a new schema omits.
    pub fn select_columns(
        header: &[String],
        index_names: &[String],
        selection: &ColumnSelection,
    ) -> Result<Self, TableErrorKind> {
        let label = find_column(header, selection.label_name)?;
        let mut ignored = HashSet::new();
        for name in &selection.options.ignored_names {
            ignored.extend(match_columns(header, name)?);
        }
        let (features, unnamed): (Vec<_>, Vec<_>) = match selection.schema {
            Some(schema) => {
                let features =
                    schema.get_columns().iter().map(|column| find_column(header, &column.name));
                (features.collect::<Result<_, _>>()?, Vec::new())
            }
            None => (0..header.len())
                .filter(|index| *index != label && !ignored.contains(index))
                .filter(|&index| !header[index].starts_with(PANDAS_INDEX_PREFIX))
                .filter(|&index| !index_names.contains(&header[index]))
                .partition(|&index| !header[index].is_empty()),
        };
        if !(1..=MAX_FEATURE_COUNT).contains(&features.len()) {
            let actual = features.len();
            return Err(TableErrorKind::FeatureCount { actual, max: MAX_FEATURE_COUNT });
        }
        let required: Vec<usize> = features.iter().copied().chain([label]).collect();
        for (position, &index) in required.iter().enumerate() {
            let name = header[index].clone();
            if name.contains(char::REPLACEMENT_CHARACTER) {
                return Err(TableErrorKind::InvalidColumnName { column_number: index + 1 });
            } else if ignored.contains(&index) {
                return Err(TableErrorKind::RequiredColumnIgnored { name });
            } else if required[..position].contains(&index) {
                return Err(TableErrorKind::SharedColumn { name });
            }
            find_column(header, &name)?;
        }
        let mut categorical_flags = match selection.schema {
            Some(schema) => {
                schema.get_columns().iter().map(|c| c.get_categories().is_some()).collect()
            }
            None => vec![false; features.len()],
        };
        for name in &selection.options.categorical_columns {
            let column = find_column(header, name)?;
            let index = (features.iter().position(|&feature| feature == column))
                .filter(|&index| selection.schema.is_none() || categorical_flags[index])
                .ok_or_else(|| TableErrorKind::NotCategorical { name: name.clone() })?;
            categorical_flags[index] = true;
        }
        Ok(Self { label, features, categorical_flags, unnamed })
    }

    /// Iterates over the index among the features and the column of each numeric or categorical one.
    pub fn iter_features(&self, is_categorical: bool) -> impl Iterator<Item = (usize, usize)> {
        let features = self.features.iter().copied().enumerate();
        features.filter(move |&(index, _)| self.categorical_flags[index] == is_categorical)
    }
}

fn match_columns(header: &[String], name: &str) -> Result<Vec<usize>, TableErrorKind> {
    let indexes = match_names(header, name);
    if indexes.is_empty() {
        let columns = join_cells(header);
        return Err(TableErrorKind::ColumnNotFound { name: name.to_owned(), columns });
    }
    Ok(indexes)
}

fn find_column(header: &[String], name: &str) -> Result<usize, TableErrorKind> {
    let indexes = match_columns(header, name)?;
    if let [first, second, ..] = indexes[..] {
        let name = name.to_owned();
        return Err(TableErrorKind::DuplicateColumn { name, first: first + 1, second: second + 1 });
    }
    Ok(indexes[0])
}

pub(super) fn join_cells(cells: &[String]) -> String {
    abbreviate_text(&cells.join(", "), 400)
}
