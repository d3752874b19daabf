//! Numbers the categories of one column as they are read.

use std::cmp::Reverse;
use std::collections::HashMap;

use zkpot_model::{MAX_CATEGORY_COUNT, MAX_NAME_LENGTH, normalize_category};

use super::CellError;

pub(super) struct CategoryIndex {
    /// The index and the cell count of each category.
    entries: HashMap<String, (usize, usize)>,
    /// The number of categories that the schema names, if there is a schema.
    named_count: Option<usize>,
}

impl CategoryIndex {
    /// Gives the categories of the schema, if there is one, the first indexes.
    pub fn new(named_categories: Option<&[String]>) -> Self {
        let categories = named_categories.unwrap_or_default().iter().cloned();
        let entries = categories.zip((0..).map(|index| (index, 0))).collect();
        Self { entries, named_count: named_categories.map(<[_]>::len) }
    }

    /// Returns the index of the category `cell`, or NaN if it is empty or one of `missing_markers`.
    /// A marker that the schema names is a category.
    pub fn index_cell(&mut self, cell: &str, missing_markers: &[&str]) -> Result<f64, CellError> {
        let category = normalize_category(cell);
        if let Some((index, cell_count)) = self.entries.get_mut(&*category) {
            *cell_count += 1;
            return Ok(*index as f64);
        } else if category.is_empty() || missing_markers.contains(&&*category) {
            return Ok(f64::NAN);
        } else if category.contains(char::REPLACEMENT_CHARACTER) {
            return Err(CellError::NotUtf8);
        } else if category.len() > MAX_NAME_LENGTH && self.named_count.is_none() {
            return Err(CellError::LongCategory { max: MAX_NAME_LENGTH });
        }
        let index = self.entries.len();
        self.entries.insert(category.into_owned(), (index, 1));
        Ok(index as f64)
    }

    /// Returns the number of cells whose category the schema does not, or will not, name, and the most
    /// frequent such category.
    pub fn summarize_others(&self) -> Option<(usize, &str)> {
        let entries = self.list_entries();
        let others = entries.iter().skip(self.named_count.unwrap_or(MAX_CATEGORY_COUNT));
        let (category, _) =
            others.clone().min_by_key(|(_, (_, cell_count))| Reverse(cell_count))?;
        Some((others.map(|(_, (_, cell_count))| cell_count).sum(), category))
    }

    /// Returns the categories in their final order, and the final index for each index so far.
    pub fn list_categories(&self) -> (Vec<String>, Vec<usize>) {
        let entries = self.list_entries();
        let mut final_indexes = vec![0; entries.len()];
        entries
            .iter()
            .enumerate()
            .for_each(|(final_index, (_, (index, _)))| final_indexes[*index] = final_index);
        (entries.into_iter().map(|(category, _)| category.clone()).collect(), final_indexes)
    }

    /// Without a schema, the most frequent categories come first: integers by value, then text.
    fn list_entries(&self) -> Vec<(&String, &(usize, usize))> {
        let mut entries = Vec::from_iter(&self.entries);
        if self.named_count.is_some() {
            entries.sort_unstable_by_key(|(_, (index, _))| index);
            return entries;
        }
        entries
            .sort_unstable_by_key(|&(category, (_, cell_count))| (Reverse(cell_count), category));
        let named_count = entries.len().min(MAX_CATEGORY_COUNT);
        entries[..named_count]
            .sort_by_key(|&(category, _)| (category.parse::<i128>().map_err(drop), category));
        entries
    }
}
