//! Selects the label and the features among a file's columns, by name.

use std::collections::HashSet;

use zkpot_model::MAX_FORMAT_1_FEATURE_COUNT;

use super::TableErrorKind;
use super::error::abbreviate_text;
use crate::names::match_names;

/// pandas stores an unnamed row index in Parquet as a column with this prefix.
const PANDAS_INDEX_PREFIX: &str = "__index_level_";

/// Which columns to read.
pub(super) struct ColumnSelection<'a> {
    pub label_name: &'a str,
    /// `None` selects every column that is not the label or ignored, in the file's order.
    pub feature_names: Option<Vec<&'a str>>,
    pub ignored_names: &'a [String],
}

/// The role of each column, by index.
pub(super) struct Columns {
    pub label: usize,
    pub features: Vec<usize>,
    /// Columns that have no name and were not excluded. They must be empty.
    pub unnamed: Vec<usize>,
}

impl Columns {
    pub fn select_columns(
        header: &[String],
        selection: &ColumnSelection,
    ) -> Result<Self, TableErrorKind> {
        let label = find_column(header, selection.label_name)?;
        let mut ignored = HashSet::new();
        for name in selection.ignored_names {
            ignored.extend(match_columns(header, name)?);
        }
        let (features, unnamed): (Vec<_>, Vec<_>) = match &selection.feature_names {
            Some(names) => {
                let features = names.iter().map(|name| find_column(header, name));
                (features.collect::<Result<_, _>>()?, Vec::new())
            }
            None => (0..header.len())
                .filter(|index| *index != label && !ignored.contains(index))
                .filter(|&index| !header[index].starts_with(PANDAS_INDEX_PREFIX))
                .partition(|&index| !header[index].is_empty()),
        };
        if !(1..=MAX_FORMAT_1_FEATURE_COUNT).contains(&features.len()) {
            let actual = features.len();
            return Err(TableErrorKind::FeatureCount { actual, max: MAX_FORMAT_1_FEATURE_COUNT });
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
        Ok(Self { label, features, unnamed })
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
