//! Numbers the categories of one column as they are read. Every format passes through here.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use unicode_normalization::UnicodeNormalization;
use zkpot_model::{MAX_CATEGORY_COUNT, MAX_NAME_LENGTH, normalize_category};

use crate::cell::{DecimalMark, NumberFormat, infer_decimal_mark, list_numerals};
use crate::error::CellError;
use crate::float16::parse_shortest_decimal;
use crate::spelling::{
    AMBIGUOUS_MARKERS, CategoryMatcher, MISSING_MARKERS, format_numeral, is_marker, to_canonical,
};

#[derive(Clone)]
struct Category {
    name: String,
    cell_count: usize,
    /// The text of its first cell.
    spelling: Option<String>,
}

pub(super) struct CategoryIndex {
    categories: Vec<Category>,
    /// The index in `categories` of each name.
    indexes_by_name: HashMap<String, usize>,
    /// The index of each text so far, or `None` if it is a missing cell.
    indexes_by_text: HashMap<String, Option<usize>>,
    /// The categories that the schema names and their number, if there is a schema.
    schema: Option<(CategoryMatcher, usize)>,
    /// Two texts that were read as one category.
    merged_spellings: Option<[String; 2]>,
    /// The format of the column's numbers, if it may have any.
    pub format: Option<NumberFormat>,
    /// Whether the schema's categories fit float16, and the cells so far are shortest decimals of it.
    pub has_float16_decimals: bool,
    /// Whether such a decimal has been read as the schema's exact value.
    has_float16_match: bool,
}

/// The result of a [`CategoryIndex`].
pub(super) struct ColumnCategories {
    /// Starts with the categories that the schema names, or will name.
    pub names: Vec<String>,
    /// The index in `names` for each result of [`CategoryIndex::index_cell`], or NaN.
    pub final_indexes: Vec<f64>,
    /// The cells that got an index, but are missing.
    pub missing_cell_count: usize,
    /// The number of cells whose category the schema does not name, and the most frequent such.
    pub others: Option<(usize, String)>,
    pub merged_spellings: Option<[String; 2]>,
}

impl CategoryIndex {
    /// Gives the categories of the schema, if there is one, the first indexes.
    pub fn new(named_categories: Option<&[String]>) -> Self {
        let mut index = Self {
            categories: Vec::new(),
            indexes_by_name: HashMap::new(),
            indexes_by_text: HashMap::new(),
            schema: named_categories
                .map(|names| (CategoryMatcher::new_for_cells(names), names.len())),
            merged_spellings: None,
            format: None,
            has_float16_decimals: false,
            has_float16_match: false,
        };
        for name in named_categories.unwrap_or_default() {
            index.insert_category(name.clone());
        }
        index
    }

    /// Returns the index of the category `cell`, or NaN if it is missing.
    pub fn index_cell(&mut self, cell: &str) -> Result<f64, CellError> {
        let index = match self.indexes_by_text.get(cell) {
            Some(&index) => index,
            None => self.insert_text(cell)?,
        };
        let Some(index) = index else { return Ok(f64::NAN) };
        self.categories[index].cell_count += 1;
        Ok(index as f64)
    }

    fn insert_text(&mut self, cell: &str) -> Result<Option<usize>, CellError> {
        let text = self.find_numeral(cell)?.map_or_else(|| normalize_category(cell), Into::into);
        let named_index = self.schema.as_ref().and_then(|(matcher, _)| matcher.find_index(&text));
        self.check_float16_decimal(&text)?;
        let named_index = named_index.or_else(|| self.match_float16_decimal(cell, &text));
        let index = match &self.schema {
            _ if named_index.is_some() => named_index,
            Some(_) if is_marker(&text) => None,
            Some(_) => Some(self.insert_category(to_canonical(&text))),
            None if MISSING_MARKERS.contains(&&*text) => None,
            None if text.len() > MAX_NAME_LENGTH => {
                return Err(CellError::LongCategory { max: MAX_NAME_LENGTH });
            }
            None => Some(self.insert_category(text.nfc().collect())),
        };
        if let Some(index) = index {
            let spelling = self.categories[index].spelling.get_or_insert_with(|| cell.into());
            if spelling != cell {
                self.merged_spellings.get_or_insert_with(|| [spelling.clone(), cell.into()]);
            }
        }
        self.indexes_by_text.insert(cell.into(), index);
        Ok(index)
    }

    /// Ends the reading as float16 if `text` contradicts it, or fails if an earlier cell depended on it.
    fn check_float16_decimal(&mut self, text: &str) -> Result<(), CellError> {
        self.has_float16_decimals &= is_marker(text) || parse_shortest_decimal(text).is_some();
        if self.has_float16_match && !self.has_float16_decimals {
            return Err(CellError::NotFloat16);
        }
        Ok(())
    }

    /// Returns the index of the schema's integer, such as 5912, whose float16 has the shortest decimal
    /// `text`, such as 5910. The `cell` must be written as a float: `5910.0` or `5.91e+03`.
    fn match_float16_decimal(&mut self, cell: &str, text: &str) -> Option<usize> {
        let is_float = cell.ends_with(".0") || cell.ends_with(",0") || cell.contains("e+");
        let (matcher, _) =
            self.schema.as_ref().filter(|_| self.has_float16_decimals && is_float)?;
        let index = matcher.find_index(&f64::from(parse_shortest_decimal(text)?).to_string())?;
        self.has_float16_match = true;
        self.merged_spellings = Some([self.categories[index].name.clone(), cell.into()]);
        Some(index)
    }

    /// Returns the schema's form of `cell`, if that is a number in the file's format.
    fn find_numeral(&self, cell: &str) -> Result<Option<String>, CellError> {
        let Some(format) = self.format else { return Ok(None) };
        let mut numerals = format.list_numerals(cell);
        let Some((matcher, named_count)) = &self.schema else {
            return if numerals.len() > 1 { Err(CellError::AmbiguousNumber) } else { Ok(None) };
        };
        let is_exact_name = self.indexes_by_name.get(cell).is_some_and(|index| index < named_count);
        if is_exact_name || !format.is_ambiguous(cell) && numerals == [to_canonical(cell)] {
            return Ok(None);
        }
        let is_named = |numeral: &String| matcher.find_index(numeral).is_some();
        let mut named_numerals = list_numerals(cell, &DecimalMark::ALL);
        named_numerals.retain(is_named);
        // Without a decimal mark, the likelier reading is that of thousands.
        let likely_mark = format.decimal_mark.unwrap_or(match cell.contains(',') {
            true => DecimalMark::Point,
            false => DecimalMark::Comma,
        });
        if format.is_ambiguous(cell) {
            let likely_numerals = list_numerals(cell, &[likely_mark]);
            if named_numerals.iter().any(|numeral| !likely_numerals.contains(numeral)) {
                return Err(CellError::AmbiguousNumber);
            }
        }
        let is_numeral = |category: &Category| format_numeral(&category.name).is_some();
        // Among texts, a cell keeps its own, unless that would match the reading of the other mark.
        if numerals.len() != 1
            || named_numerals.is_empty() && !self.categories[..*named_count].iter().all(is_numeral)
        {
            numerals = named_numerals;
        }
        if numerals.len() > 1 { Err(CellError::AmbiguousNumber) } else { Ok(numerals.pop()) }
    }

    /// Returns a category such as `1,500` that a new schema would name as a number, although no
    /// category shows that decimal mark.
    pub fn find_ambiguous_name(&self) -> Option<&str> {
        let format = self.format.filter(|_| self.schema.is_none())?;
        let names = self.categories.iter().map(|category| category.name.as_str());
        let names = Vec::from_iter(names.filter(|name| !is_marker(name)));
        let marks = Vec::from_iter(names.iter().filter_map(|name| infer_decimal_mark(name)));
        let is_converted = parse_names(&names, format).is_some();
        // Beside `0,5`, a column that stays text would still name `1.500` as 1.5.
        let has_commas =
            || parse_names(&names, NumberFormat::new_known(DecimalMark::Comma)).is_some();
        if !is_converted && marks.contains(&DecimalMark::Comma) && has_commas() {
            let has_two_readings = |name: &str| list_numerals(name, &DecimalMark::ALL).len() > 1;
            let name = names.iter().find(|name| name.contains('.') && has_two_readings(name));
            return name.copied();
        }
        let name = names.iter().find(|name| format.is_ambiguous(name))?;
        (is_converted && marks.is_empty()).then_some(name)
    }

    fn insert_category(&mut self, name: String) -> usize {
        *self.indexes_by_name.entry(name).or_insert_with_key(|name| {
            self.categories.push(Category { name: name.clone(), cell_count: 0, spelling: None });
            self.categories.len() - 1
        })
    }

    pub fn into_categories(self) -> ColumnCategories {
        let mut entries = Vec::from_iter(self.categories.into_iter().enumerate());
        let mut final_indexes = vec![f64::NAN; entries.len()];
        let count_cells = |entries: &[(usize, Category)]| {
            entries.iter().map(|(_, category)| category.cell_count).sum::<usize>()
        };
        let cell_count = count_cells(&entries);
        if let (None, Some(format)) = (&self.schema, self.format) {
            convert_numerals(&mut entries, format);
        }
        let named_count =
            self.schema.map_or_else(|| choose_names(&mut entries), |(_, count)| count);
        for (final_index, (index, _)) in entries.iter().enumerate() {
            final_indexes[*index] = final_index as f64;
        }
        let others = &entries[named_count..];
        let most_frequent = others.iter().min_by_key(|(_, category)| Reverse(category.cell_count));
        ColumnCategories {
            final_indexes,
            missing_cell_count: cell_count - count_cells(&entries),
            others: most_frequent.map(|(_, category)| (count_cells(others), category.name.clone())),
            merged_spellings: self.merged_spellings,
            names: entries.into_iter().map(|(_, category)| category.name).collect(),
        }
    }
}

/// Returns the plain numerals of `names`, if one decimal mark of `format` makes all of them numbers.
fn parse_names(names: &[&str], format: NumberFormat) -> Option<Vec<String>> {
    // Postal codes such as `560 001` and lists such as `101,205` are text, as are `+1 242`, `(1)`
    // and `1-`.
    let is_spaced_code = |name: &str| {
        name.split([' ', ',']).all(|group| group.len() == 3 && group.parse::<u16>().is_ok())
    };
    if names.iter().all(|name| is_spaced_code(name))
        || names
            .iter()
            .any(|name| name.ends_with([')', '-']) || name.starts_with('+') && name.contains(' '))
    {
        return None;
    }
    let mut marks =
        format.decimal_mark.map_or(DecimalMark::ALL.into(), |mark| vec![mark]).into_iter();
    marks.find_map(|mark| names.iter().map(|name| list_numerals(name, &[mark]).pop()).collect())
}

/// Gives the categories plain numerals, if all of them are numbers in `format`.
fn convert_numerals(entries: &mut [(usize, Category)], format: NumberFormat) {
    let names = entries.iter_mut().map(|(_, category)| &mut category.name);
    let names = Vec::from_iter(names.filter(|name| !is_marker(name)));
    let numerals = parse_names(&Vec::from_iter(names.iter().map(|name| name.as_str())), format);
    let mut used_names = HashSet::<String>::from_iter(names.iter().map(|name| name.to_string()));
    for (name, numeral) in names.into_iter().zip(numerals.unwrap_or_default()) {
        if to_canonical(name) != numeral && used_names.insert(numeral.clone()) {
            *name = numeral;
        }
    }
}

/// Moves the most frequent categories to the front, integers by value and then text, and returns
/// their number. Removes the markers that are not among them, or that are in a column of numbers.
fn choose_names(entries: &mut Vec<(usize, Category)>) -> usize {
    let is_ambiguous = |category: &Category| AMBIGUOUS_MARKERS.contains(&category.name.as_str());
    let is_numeral = |category: &Category| format_numeral(&category.name).is_some();
    let is_numeric = entries.iter().any(|(_, category)| is_numeral(category))
        && entries.iter().all(|(_, category)| is_numeral(category) || is_ambiguous(category));
    entries.retain(|(_, category)| !(is_numeric && is_ambiguous(category)));

    // Spellings that occur side by side, such as 7 and 007, are distinct categories.
    let mut spelling_counts = HashMap::<_, usize>::new();
    for (_, category) in entries.iter() {
        *spelling_counts.entry(to_canonical(&category.name)).or_default() += 1;
    }
    for (_, category) in entries.iter_mut() {
        let canonical = to_canonical(&category.name);
        if spelling_counts[&canonical] == 1 && (is_numeric || !is_numeral(category)) {
            category.name = canonical;
        }
    }
    entries
        .sort_by_cached_key(|(_, category)| (Reverse(category.cell_count), category.name.clone()));
    let named_count = entries.len().min(MAX_CATEGORY_COUNT);
    entries[..named_count].sort_by_cached_key(|(_, category)| {
        (category.name.parse::<i128>().map_err(drop), category.name.clone())
    });
    entries.extract_if(named_count.., |(_, category)| is_ambiguous(category)).for_each(drop);
    for (_, category) in &mut entries[named_count..] {
        category.name = to_canonical(&category.name);
    }
    named_count
}
