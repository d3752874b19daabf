//! The spellings that file formats and libraries give one category.

use std::collections::HashMap;

use half::f16;
use unicode_normalization::UnicodeNormalization;
use zkpot_model::{MAX_NAME_LENGTH, normalize_category};

use crate::cell::{
    DecimalMark, infer_decimal_mark, list_category_numerals, list_formatted_numerals,
    list_numerals, parse_formatted_numeral,
};
use crate::float16;

/// What programs write for a missing cell. No new schema names one of these.
pub const MISSING_MARKERS: [&str; 7] = ["", "NaN", "nan", "NULL", "null", "#N/A", "<NA>"];
/// Markers that are also real categories, such as Namibia's code. A new schema names them in a
/// column of text.
pub(crate) const AMBIGUOUS_MARKERS: [&str; 4] = ["NA", "N/A", "n/a", "None"];
/// A float32 needs at most this many significant digits.
const FLOAT32_DIGIT_COUNT: usize = 9;

/// Returns whether a cell with `text` is missing, unless the schema names that category.
pub fn is_marker(text: &str) -> bool {
    MISSING_MARKERS.contains(&text) || AMBIGUOUS_MARKERS.contains(&text)
}

/// Returns the shortest decimal form of a numeral. An integer stays exact at any length, and a
/// float32 that was printed as a float64 gets its own shortest form.
pub fn format_numeral(text: &str) -> Option<String> {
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
pub fn to_canonical(text: &str) -> String {
    let text = normalize_category(text);
    format_numeral(&text).unwrap_or_else(|| text.nfc().collect())
}

/// Equals [`to_canonical`], but also identifies a Boolean with its number, and ignores enclosing
/// quotes, which the schemas of release 0.3 lack.
pub fn to_key(text: &str) -> String {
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

/// Returns the plain numerals that a model's category `text` may stand for. A fraction that is
/// exactly a float16 may stand for its shortest decimal.
fn list_model_numerals(text: &str) -> Vec<String> {
    let text = remove_quotes(text);
    let number = text.parse().ok().filter(|&number: &f64| {
        number.fract() != 0.0 && float16::classify_number(number) == (true, false)
    });
    let decimal = number.map(|number| float16::to_shortest_decimal(f16::from_f64(number)));
    list_formatted_numerals(text)
        .into_iter()
        .chain(decimal.map(|value| value.to_string()))
        .collect()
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
    /// Indexes a schema's `categories`. A model's texts are from a file whose decimal mark is not known.
    pub fn new(categories: &[String]) -> Self {
        Self::index_categories(categories, list_model_numerals)
    }

    /// Equals [`Self::new`] for cells whose reader has applied the file's decimal mark.
    pub(crate) fn new_for_cells(categories: &[String]) -> Self {
        Self::index_categories(categories, |text| {
            Vec::from_iter(parse_formatted_numeral(&to_key(text)))
        })
    }

    /// Returns the index in `model_texts` of each of a table's `categories`, as an import binds them.
    pub fn match_model_texts(categories: &[String], model_texts: &[String]) -> Vec<Option<usize>> {
        let matcher = Self::new(categories);
        // The import refuses a model whose decimal mark is open.
        let numerals = matcher.resolve_numerals(model_texts).unwrap_or_default();
        let texts = model_texts.iter().map(|text| numerals.get(text).unwrap_or(text).clone());
        let texts = Vec::from_iter(texts);
        let mut inverse_matcher = Self::index_categories(&texts, |_| Vec::new());
        inverse_matcher.indexes_by_numeral.clear();
        let mut indexes =
            Vec::from_iter(categories.iter().map(|name| inverse_matcher.find_index(name)));
        for (text_index, text) in texts.iter().enumerate() {
            if let Some(index) = matcher.find_index(text) {
                indexes[index].get_or_insert(text_index);
            }
        }
        indexes
    }

    fn index_categories(categories: &[String], list_numerals: fn(&str) -> Vec<String>) -> Self {
        let marks = Vec::from_iter(categories.iter().filter_map(|text| infer_decimal_mark(text)));
        let has_decimal_commas = !marks.is_empty() && !marks.contains(&DecimalMark::Point);
        let (mut exact_indexes, mut indexes_by_key) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        let mut indexes_by_numeral = HashMap::<_, Vec<_>>::new();
        for (index, text) in categories.iter().enumerate() {
            exact_indexes.entry(normalize_category(text).into()).or_insert(index);
            indexes_by_key.entry(to_key(text)).or_default().push(index);
            for numeral in list_category_numerals(&to_key(text), has_decimal_commas) {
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

    /// Returns the plain numeral of each of a model's `texts` such as `5,000`, whose value depends on
    /// the decimal mark. All have one mark. If the other texts and the categories leave both possible,
    /// it returns one such text as the error.
    pub fn resolve_numerals<'a>(
        &self,
        texts: &'a [String],
    ) -> Result<HashMap<&'a String, String>, &'a String> {
        let list_readings = |text: &str| list_numerals(remove_quotes(text), &DecimalMark::ALL);
        let open_texts = Vec::from_iter(texts.iter().filter(|text| {
            list_readings(text).len() > 1
                && !self.exact_indexes.contains_key(&*normalize_category(text))
        }));
        let is_named = |numeral: &String| {
            self.indexes_by_key.contains_key(numeral)
                || self.indexes_by_numeral.contains_key(numeral)
        };
        let Some(&example) =
            open_texts.iter().find(|text| list_readings(text).iter().any(is_named))
        else {
            return Ok(HashMap::new());
        };
        let shown_marks = Vec::from_iter(texts.iter().filter_map(|text| infer_decimal_mark(text)));
        let has_integers = texts.iter().any(|text| text.trim().parse::<i64>().is_ok());
        // A format that pads fractions with zeros writes no bare integers.
        let has_padding = |mark: DecimalMark, zeros: &str| {
            has_integers
                && open_texts.iter().any(|text| {
                    !text.contains(mark.get_group_separator())
                        && remove_quotes(text).ends_with(zeros)
                })
        };
        let read_texts = |mark: DecimalMark| -> HashMap<_, _> {
            let read_text = |text| list_numerals(remove_quotes(text), &[mark]).pop();
            HashMap::from_iter(open_texts.iter().filter_map(|&text| Some((text, read_text(text)?))))
        };
        let mut marks = Vec::from(DecimalMark::ALL);
        marks.retain(|mark| match shown_marks.is_empty() {
            true => !has_padding(*mark, "000"),
            false => shown_marks.contains(mark),
        });
        if marks.len() > 1 {
            marks.retain(|&mark| read_texts(mark).values().any(is_named));
            if marks.iter().any(|&mark| has_padding(mark, "0")) {
                return Err(example);
            }
        }
        let [mark] = marks[..] else { return Err(example) };
        let mut numerals = read_texts(mark);
        // A leading zero keeps a fraction such as `1.085` from being read as thousands again.
        for numeral in numerals.values_mut().filter(|numeral| numeral.contains('.')) {
            numeral.insert(usize::from(numeral.starts_with('-')), '0');
        }
        Ok(numerals)
    }

    /// Returns the indexes of all spellings of `text`. A formatted numeral matches a plain one, but
    /// no other formatted one, because `1,2` and `1,20` may be lists.
    pub fn list_spellings(&self, text: &str) -> &[usize] {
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
