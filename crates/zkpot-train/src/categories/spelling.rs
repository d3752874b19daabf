//! The spellings that file formats and libraries give one category.

use std::collections::HashMap;

use unicode_normalization::UnicodeNormalization;
use zkpot_model::{MAX_NAME_LENGTH, normalize_category};

use crate::table::{list_formatted_numerals, parse_formatted_numeral};

/// What programs write for a missing cell. No new schema names one of these.
pub(crate) const MISSING_MARKERS: [&str; 7] = ["", "NaN", "nan", "NULL", "null", "#N/A", "<NA>"];
/// Markers that are also real categories, such as Namibia's code. A new schema names them in a
/// column of text.
pub(crate) const AMBIGUOUS_MARKERS: [&str; 4] = ["NA", "N/A", "n/a", "None"];
/// A float32 needs at most this many significant digits.
const FLOAT32_DIGIT_COUNT: usize = 9;

/// Returns whether a cell with `text` is missing, unless the schema names that category.
pub(crate) fn is_marker(text: &str) -> bool {
    MISSING_MARKERS.contains(&text) || AMBIGUOUS_MARKERS.contains(&text)
}

/// Returns the shortest decimal form of a numeral. An integer stays exact at any length, and a
/// float32 that was printed as a float64 gets its own shortest form.
pub(crate) fn format_numeral(text: &str) -> Option<String> {
    let value = text.parse().ok().filter(|value: &f64| value.is_finite())?;
    let magnitude = text.trim_start_matches(['+', '-']);
    let (integer, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    let numeral = if value == 0.0 {
        "0".into()
    } else if !text.contains(['e', 'E']) && fraction.bytes().all(|digit| digit == b'0') {
        format!("{}{}", if value < 0.0 { "-" } else { "" }, integer.trim_start_matches('0'))
    } else {
        let shortest = value.to_string();
        let digit_count = shortest.replace(['-', '.'], "").trim_start_matches('0').len();
        let is_widened = value.fract() != 0.0
            && digit_count > FLOAT32_DIGIT_COUNT
            && f64::from(value as f32) == value;
        if is_widened { (value as f32).to_string() } else { shortest }
    };
    (numeral.len() <= MAX_NAME_LENGTH).then_some(numeral)
}

/// Returns the form that all spellings of the category `text` share.
pub(crate) fn to_canonical(text: &str) -> String {
    let text = normalize_category(text);
    format_numeral(&text).unwrap_or_else(|| text.nfc().collect())
}

/// Equals [`to_canonical`], but also identifies a Boolean with its number, and ignores enclosing
/// quotes, which the schemas of release 0.3 lack.
pub(super) fn to_key(text: &str) -> String {
    match to_canonical(remove_quotes(text)) {
        word if word == "false" => "0".into(),
        word if word == "true" => "1".into(),
        canonical => canonical,
    }
}

fn remove_quotes(text: &str) -> &str {
    let text = text.trim();
    text.strip_prefix('"').and_then(|text| text.strip_suffix('"')).map_or(text, str::trim)
}

/// Finds a text in a list of categories: as it is written, or else as the only other spelling of
/// the same number or of the same Unicode text.
pub struct CategoryMatcher {
    exact_indexes: HashMap<String, usize>,
    indexes_by_key: HashMap<String, Vec<usize>>,
    /// The categories such as `5,411`, by the plain numeral that a schema from CSV has for them.
    indexes_by_numeral: HashMap<String, Vec<usize>>,
    /// Returns the plain numerals that a text may stand for, the likeliest first.
    list_numerals: fn(&str) -> Vec<String>,
}

impl CategoryMatcher {
    /// Indexes `categories`. A model's texts are from a file whose decimal mark is not known.
    pub fn new(categories: &[String]) -> Self {
        Self::index_categories(categories, |text| list_formatted_numerals(remove_quotes(text)))
    }

    /// Equals [`Self::new`] for cells whose reader has applied the file's decimal mark.
    pub(crate) fn new_for_cells(categories: &[String]) -> Self {
        Self::index_categories(categories, |text| {
            Vec::from_iter(parse_formatted_numeral(&to_key(text)))
        })
    }

    fn index_categories(categories: &[String], list_numerals: fn(&str) -> Vec<String>) -> Self {
        let (mut exact_indexes, mut indexes_by_key) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        let mut indexes_by_numeral = HashMap::<_, Vec<_>>::new();
        for (index, text) in categories.iter().enumerate() {
            exact_indexes.entry(normalize_category(text).into()).or_insert(index);
            indexes_by_key.entry(to_key(text)).or_default().push(index);
            for numeral in list_numerals(text) {
                indexes_by_numeral.entry(numeral).or_default().push(index);
            }
        }
        Self { exact_indexes, indexes_by_key, indexes_by_numeral, list_numerals }
    }

    /// Returns the index of the one category that `text` stands for.
    pub fn find_index(&self, text: &str) -> Option<usize> {
        let exact_index = self.exact_indexes.get(&*normalize_category(text)).copied();
        exact_index.or_else(|| Some(<[_; 1]>::try_from(self.list_spellings(text)).ok()?[0]))
    }

    /// Returns the indexes of all spellings of `text`. A formatted numeral matches a plain one, but
    /// no other formatted one, because `1,2` and `1,20` may be lists.
    pub(super) fn list_spellings(&self, text: &str) -> &[usize] {
        let key = to_key(text);
        self.indexes_by_key
            .get(&key)
            .or_else(|| self.indexes_by_numeral.get(&key))
            .or_else(|| {
                (self.list_numerals)(text)
                    .iter()
                    .find_map(|numeral| self.indexes_by_key.get(numeral))
            })
            .map_or(&[], Vec::as_slice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_category_have_one_canonical_form() {
        for (expected, spellings) in [
            ("742", &["0742", "+742", "742.00", "7.42e2", " 742.0"][..]),
            ("0", &["-0", "0.000", "00"]),
            ("-0.00001", &["-1e-05", "-.000010"]),
            ("573.2", &["573.20", "573.2000122070312", "573.2000122070313"]),
            ("12345678901234567891", &["012345678901234567891.000"]),
            ("Z\u{fc}rich", &["Zu\u{308}rich"]),
            ("inf", &["inf"]),
        ] {
            spellings.iter().for_each(|text| assert_eq!(to_canonical(text), expected, "{text}"));
        }
    }

    #[test]
    fn other_spelling_matches_only_if_it_is_unambiguous() {
        let matcher = CategoryMatcher::new(&["7", "007", "0742", "true", "Visa"].map(String::from));
        let indexes = ["007", "7.0", "07", "742", "1", "visa"].map(|text| matcher.find_index(text));
        assert_eq!(indexes, [Some(1), Some(0), None, Some(2), Some(3), None]);
    }
}
