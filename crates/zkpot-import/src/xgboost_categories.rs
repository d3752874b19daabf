//! The list of one feature's categories in an XGBoost model.
//!
//! For a pandas frame, XGBoost 3.2 and earlier count characters where they should count bytes. If a
//! category is not ASCII, the offsets are then those of characters, and the last bytes are lost.

use serde::Deserialize;
use zkpot_model::FeatureColumn;
use zkpot_tables::CategoryMatcher;

use crate::error::ImportError;

const MALFORMED_LIST: ImportError = ImportError::Malformed { item: "list of categories" };
/// Stands for a lost name that the benchmark lacks. The empty text would stand for a missing cell.
const LOST_NAME: &str = "\u{fffd}";
/// The first release whose offsets always count bytes.
const BYTE_OFFSETS_VERSION: [u32; 3] = [3, 5, 0];
/// Bounds the comparisons with the categories of a column.
const MAX_NAME_COUNT: usize = 1 << 20;

#[derive(Deserialize)]
pub(super) struct FeatureCategories {
    /// If present, `values` are the bytes of texts that start at these indexes.
    offsets: Option<Vec<usize>>,
    #[serde(alias = "utf8_bytes")]
    values: Vec<serde_json::Number>,
    /// The type of integer categories.
    #[serde(rename = "type")]
    type_code: Option<u8>,
}

impl FeatureCategories {
    /// Takes the offsets in the unit that names more categories of `column`.
    pub fn list_names(
        &self,
        column: &FeatureColumn,
        version: [u32; 3],
    ) -> Result<Vec<String>, ImportError> {
        let Some(offsets) = &self.offsets else {
            return self.values.iter().map(|value| self.format_integer(value)).collect();
        };
        let bytes = self.values.iter().map(|byte| Some(byte.as_i64()? as u8));
        let bytes: Vec<u8> = bytes.collect::<Option<_>>().ok_or(MALFORMED_LIST)?;
        if !offsets.is_sorted()
            || offsets.len() > MAX_NAME_COUNT
            || offsets.last().is_some_and(|&end| end > bytes.len())
        {
            return Err(MALFORMED_LIST);
        }
        let ranges = offsets.array_windows().map(|&[start, end]| start..end);
        let by_bytes = Vec::from_iter(
            ranges.clone().map(|range| String::from_utf8_lossy(&bytes[range]).into_owned()),
        );
        if bytes.is_ascii() || version >= BYTE_OFFSETS_VERSION {
            return Ok(by_bytes);
        }
        let lengths = Vec::from_iter(ranges.map(|range| range.len()));
        let (by_characters, is_ambiguous) = restore_names(&bytes, &lengths, column);
        let matcher = CategoryMatcher::new(column.get_categories().unwrap_or_default());
        let count_known = |names: &[String]| {
            names.iter().filter(|name| matcher.find_index(name).is_some()).count()
        };
        match count_known(&by_characters) > count_known(&by_bytes) {
            true if is_ambiguous => {
                Err(ImportError::TruncatedCategories { name: column.name.clone() })
            }
            true => Ok(by_characters),
            false => Ok(by_bytes),
        }
    }

    /// An unsigned integer may be saved as the signed one with its bits.
    fn format_integer(&self, value: &serde_json::Number) -> Result<String, ImportError> {
        let value = value.as_i128().ok_or(MALFORMED_LIST)?;
        Ok(match self.type_code.unwrap_or_default() {
            9 | 11 | 13 | 15 => value,
            code @ (10 | 12 | 14 | 16) => value.rem_euclid(1 << (8 << ((code - 10) / 2))),
            code => {
                let actual = code.to_string();
                return Err(ImportError::UnknownValue {
                    item: "the category type",
                    actual,
                    expected: "9 to 16",
                });
            }
        }
        .to_string())
    }
}

/// Cuts `bytes` into names with `lengths` in characters. A name whose end is lost becomes the category
/// of `column` that fits it. Also returns whether several fit one name.
fn restore_names(bytes: &[u8], lengths: &[usize], column: &FeatureColumn) -> (Vec<String>, bool) {
    let mut characters = bytes.utf8_chunks().next().map_or("", |chunk| chunk.valid()).chars();
    let mut unnamed = Vec::from_iter(column.get_categories().unwrap_or_default());
    let (mut names, mut is_ambiguous) = (Vec::new(), false);
    for &length in lengths {
        let mut name = String::from_iter(characters.by_ref().take(length));
        if name.chars().count() < length {
            let fits = |category: &&&String| {
                category.starts_with(&name) && category.chars().count() == length
            };
            let candidates = Vec::from_iter(unnamed.iter().filter(fits));
            is_ambiguous |= candidates.len() > 1;
            name = candidates.first().map_or(LOST_NAME, |category| category).into();
        }
        unnamed.retain(|&category| *category != name);
        names.push(name);
    }
    (names, is_ambiguous)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the names in a list of `saved_names` whose offsets count with `get_length`.
    fn list_names(
        saved_names: &[&str],
        get_length: fn(&str) -> usize,
    ) -> Result<Vec<String>, ImportError> {
        let offsets = Vec::from_iter(
            (0..=saved_names.len()).map(|count| get_length(&saved_names[..count].concat())),
        );
        let values = saved_names
            .concat()
            .bytes()
            .take(offsets[saved_names.len()])
            .map(|byte| (byte as i8).into())
            .collect();
        let categories = ["Genève", "Zürich", "Bern", "Buchs", "Bulle", "Köln"].map(String::from);
        FeatureCategories { offsets: Some(offsets), values, type_code: None }
            .list_names(&FeatureColumn::new_categorical("city", categories.into()), [3, 2, 0])
    }

    #[test]
    fn offsets_count_bytes_or_characters() {
        for get_length in [str::len, |text: &str| text.chars().count()] {
            for names in [["Genève", "Zürich", "Bern"], ["Bern", "Genève", "Köln"]] {
                assert_eq!(list_names(&names, get_length).unwrap(), names);
            }
        }
    }

    #[test]
    fn lost_name_that_fits_two_categories_is_refused() {
        let count_characters = |text: &str| text.chars().count();
        let names = ["Genève", "Zürich", "Köln", "Buchs", "__________"];
        assert!(matches!(
            list_names(&names[..4], count_characters),
            Err(ImportError::TruncatedCategories { .. })
        ));
        assert_eq!(list_names(&names, count_characters).unwrap()[..4], names[..4]);
    }
}
