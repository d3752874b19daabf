//! Parses numbers and labels as spreadsheets and data frames write them.

use crate::error::CellError;
use crate::spelling::format_numeral;

const MAX_MAGNITUDE: f64 = f32::MAX as f64;
const MISSING_VALUES: [&str; 8] = ["", "na", "n/a", "#n/a", "nan", "null", "none", "<na>"];
/// The separators of thousands that are no decimal mark.
pub const GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '\u{2019}'];

/// The character between the integer and fractional parts of a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalMark {
    /// `1,234.5`
    Point,
    /// `1.234,5`
    Comma,
}

impl DecimalMark {
    pub(crate) const ALL: [Self; 2] = [Self::Point, Self::Comma];

    /// Returns the other mark, which separates thousands.
    pub(crate) fn get_group_separator(self) -> char {
        match self {
            Self::Point => ',',
            Self::Comma => '.',
        }
    }
}

/// What is known about how one column writes its numbers.
#[derive(Clone, Copy)]
pub(super) struct NumberFormat {
    pub decimal_mark: Option<DecimalMark>,
    /// Whether the other mark is known to separate thousands. Otherwise it may be the column's own
    /// decimal mark.
    pub is_grouping_known: bool,
    /// Whether `decimal_mark` before three digits starts a fraction, or may separate the column's thousands.
    pub is_fraction_known: bool,
    /// Whether the column has integers without a mark. A format that pads fractions with zeros writes
    /// none, so `1.500` may then be 1500.
    pub has_bare_integers: bool,
}

impl NumberFormat {
    pub fn new_known(decimal_mark: DecimalMark) -> Self {
        Self {
            decimal_mark: Some(decimal_mark),
            is_grouping_known: true,
            is_fraction_known: true,
            has_bare_integers: false,
        }
    }

    /// Returns whether the format leaves both readings of a `cell` such as `1.085` possible.
    pub fn is_ambiguous(self, cell: &str) -> bool {
        let is_open = |mark: DecimalMark| match cell.contains(mark.get_group_separator()) {
            true => !self.is_grouping_known,
            false => {
                !self.is_fraction_known
                    || self.has_bare_integers && split_sign(cell).1.ends_with('0')
            }
        };
        self.decimal_mark.is_none_or(is_open)
            && parse_feature(cell, None) == Err(CellError::AmbiguousNumber)
    }

    /// Returns [`list_numerals`] for the decimal mark, or for both if it is not known.
    pub fn list_numerals(self, cell: &str) -> Vec<String> {
        self.decimal_mark.map_or_else(
            || list_numerals(cell, &DecimalMark::ALL),
            |mark| list_numerals(cell, &[mark]),
        )
    }
}

/// Removes surrounding white space, and the quotes that a space after the delimiter hid from the
/// CSV parser.
pub(super) fn trim_cell(cell: &str) -> &str {
    let cell = cell.trim();
    cell.strip_prefix('"').and_then(|cell| cell.strip_suffix('"')).map_or(cell, str::trim)
}

/// Equals [`trim_cell`], but keeps quotes that no space has hidden, which are the category's own.
pub(super) fn trim_category(cell: &str) -> &str {
    if cell.starts_with('"') { cell.trim_end() } else { trim_cell(cell) }
}

/// Returns the distinct numerals that the category `cell` spells with any of `decimal_marks`.
pub(crate) fn list_numerals(cell: &str, decimal_marks: &[DecimalMark]) -> Vec<String> {
    let numerals =
        decimal_marks.iter().filter_map(|&mark| format_numeral(&to_numeral(cell, mark)?));
    let mut numerals = Vec::from_iter(numerals);
    numerals.dedup();
    numerals
}

/// Returns the numeral that the category `text` spells with thousands separators or a decimal
/// comma. `5,411` is 5411, and the accounting forms `(1)` and `1-` are not numerals.
pub(crate) fn parse_formatted_numeral(text: &str) -> Option<String> {
    let is_formatted = format_numeral(text).is_none() && !text.ends_with([')', '-']);
    is_formatted.then(|| list_numerals(text, &DecimalMark::ALL).into_iter().next())?
}

/// Returns the numerals that a schema's category `text` stands for. `1,500` is 1.5 if the column
/// `has_decimal_commas`, and otherwise 1500 or 1.5. `1,000` is then not 1, which is a usual category.
pub(crate) fn list_category_numerals(text: &str, has_decimal_commas: bool) -> Vec<String> {
    let Some(numeral) = parse_formatted_numeral(text) else { return Vec::new() };
    match list_numerals(text, &[DecimalMark::Comma]).pop().filter(|other| *other != numeral) {
        Some(other) if has_decimal_commas => vec![other],
        Some(other) if other.contains('.') => vec![numeral, other],
        _ => vec![numeral],
    }
}

/// Returns the numerals that the category `text` spells with either decimal mark, other than the one
/// that it is as a plain numeral. `1.000` is 1000, and `1,500` is 1500 or 1.5.
pub(crate) fn list_formatted_numerals(text: &str) -> Vec<String> {
    let (mut numerals, plain) = (list_numerals(text, &DecimalMark::ALL), format_numeral(text));
    numerals.retain(|numeral| Some(numeral) != plain.as_ref() && !text.ends_with([')', '-']));
    numerals
}

/// Returns whether `cell` has a thousands separator that cannot be a decimal mark, as `1.234,5` has.
pub(super) fn has_certain_grouping(cell: &str) -> bool {
    cell.matches(['.', ',']).count() > 1 && infer_decimal_mark(cell).is_some()
}

/// Returns the decimal mark of `cell`, if only one of the two marks makes it a number.
pub(crate) fn infer_decimal_mark(cell: &str) -> Option<DecimalMark> {
    match (parse_number(cell, DecimalMark::Point), parse_number(cell, DecimalMark::Comma)) {
        (Some(_), None) => Some(DecimalMark::Point),
        (None, Some(_)) => Some(DecimalMark::Comma),
        _ => None,
    }
}

/// Parses the usual cell, an unadorned number with a decimal point, without decoding it as text.
pub(super) fn parse_plain_feature(cell: &[u8]) -> Option<f64> {
    fast_float2::parse(cell).ok().filter(|value: &f64| value.abs() <= MAX_MAGNITUDE)
}

/// Parses a trimmed feature cell. Without a `decimal_mark`, a cell whose value depends on the mark
/// is an error.
pub(super) fn parse_feature(
    cell: &str,
    decimal_mark: Option<DecimalMark>,
) -> Result<f64, CellError> {
    let number = match decimal_mark {
        Some(decimal_mark) => parse_number(cell, decimal_mark),
        None => {
            match (parse_number(cell, DecimalMark::Point), parse_number(cell, DecimalMark::Comma)) {
                (Some(first), Some(second)) if first != second => {
                    return Err(CellError::AmbiguousNumber);
                }
                (first, second) => first.or(second),
            }
        }
    };
    match number.or_else(|| parse_boolean(cell).map(f64::from)) {
        Some(value) => check_feature(value),
        None if is_missing(cell) => Err(CellError::Missing),
        None if infer_decimal_mark(cell).is_some() => Err(CellError::OtherDecimalMark),
        None => Err(CellError::NotANumber),
    }
}

/// Returns `value` if it is a valid feature. NaN is a missing value.
pub(super) fn check_feature(value: f64) -> Result<f64, CellError> {
    match value.abs() {
        ..=MAX_MAGNITUDE => Ok(value),
        _ if value.is_nan() => Err(CellError::Missing),
        _ => Err(CellError::OutOfRange),
    }
}

/// Parses a trimmed label cell that is 1, 0 or a Boolean word.
pub fn parse_binary_label(cell: &str) -> Option<bool> {
    match parse_feature(cell, None) {
        Ok(1.0) => Some(true),
        Ok(0.0) => Some(false),
        _ => None,
    }
}

/// Returns whether two labels are the same word, ignoring letter case, or the same number.
pub fn is_same_label(first: &str, second: &str) -> bool {
    first.to_lowercase() == second.to_lowercase()
        || parse_feature(first, None).is_ok_and(|value| parse_feature(second, None) == Ok(value))
}

pub(super) fn is_missing(cell: &str) -> bool {
    MISSING_VALUES.iter().any(|value| cell.eq_ignore_ascii_case(value))
}

fn parse_boolean(cell: &str) -> Option<bool> {
    [("true", true), ("false", false), ("yes", true), ("no", false)]
        .into_iter()
        .find_map(|(word, value)| cell.eq_ignore_ascii_case(word).then_some(value))
}

fn parse_number(cell: &str, decimal_mark: DecimalMark) -> Option<f64> {
    if decimal_mark == DecimalMark::Point
        && let Ok(value) = cell.parse::<f64>()
    {
        return Some(value).filter(|value| !value.is_nan());
    }
    to_numeral(cell, decimal_mark)?.parse().ok()
}

/// Returns `cell` with a leading sign and a decimal point, and without thousands separators.
fn to_numeral(cell: &str, decimal_mark: DecimalMark) -> Option<String> {
    let mark = if decimal_mark == DecimalMark::Point { '.' } else { ',' };
    let group_separator = decimal_mark.get_group_separator();
    let (sign, magnitude) = split_sign(cell);
    if !magnitude.starts_with(|first: char| first.is_ascii_digit() || first == mark) {
        return None;
    }
    let (integer, fraction) = magnitude.split_once(mark).unwrap_or((magnitude, ""));
    let mut groups = integer.split(|c| c == group_separator || GROUP_SEPARATORS.contains(&c));
    let leading_group = groups.next()?;
    let mut digits = String::with_capacity(cell.len());
    digits.extend([sign, leading_group]);
    for group in groups {
        let is_grouped = group.len() == 3
            && group.bytes().all(|byte| byte.is_ascii_digit())
            && (1..=3).contains(&leading_group.len())
            && !leading_group.starts_with('0');
        if !is_grouped {
            return None;
        }
        digits.push_str(group);
    }
    if !fraction.is_empty() {
        digits.extend([".", fraction]);
    }
    Some(digits)
}

/// Accepts a leading sign, a trailing minus and the parentheses of accounting formats.
fn split_sign(cell: &str) -> (&'static str, &str) {
    let negated = cell
        .strip_prefix(['-', '\u{2212}'])
        .or_else(|| cell.strip_suffix('-'))
        .or_else(|| cell.strip_prefix('(')?.strip_suffix(')'));
    negated.map_or(("", cell.strip_prefix('+').unwrap_or(cell)), |magnitude| ("-", magnitude))
}
