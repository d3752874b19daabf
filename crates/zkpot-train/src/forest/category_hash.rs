//! The hash by which a CatBoost model names a category.

use unicode_normalization::UnicodeNormalization;
use zkpot_tables::{GROUP_SEPARATORS, format_numeral, to_canonical};

/// The most zeros that are tried before or after a number, as in SQL's `DECIMAL(38, 18)`.
const MAX_PADDING_LENGTH: usize = 18;
/// The most spaces that are tried before or after a text, as in SQL's `CHAR(40)`.
const MAX_SPACE_COUNT: usize = 40;

/// Returns the low 32 bits of the CityHash64 of `text`.
pub fn hash_category(text: &str) -> i32 {
    naive_cityhash::cityhash64(text.as_bytes()) as i32
}

/// Returns the texts that files and data frames have for the schema's `category`, itself first.
pub fn list_spellings(category: &str) -> Vec<String> {
    let mut spellings = list_trimmed_spellings(category);
    spellings.extend(map_padded_spellings(category, str::to_owned));
    spellings
}

/// Applies `convert` to `category` with each number of spaces before it, or after it.
fn map_padded_spellings<T>(category: &str, convert: fn(&str) -> T) -> impl Iterator<Item = T> {
    let padded = format!("{0}{category}{0}", " ".repeat(MAX_SPACE_COUNT));
    let (start, end) = (MAX_SPACE_COUNT, MAX_SPACE_COUNT + category.len());
    (1..=MAX_SPACE_COUNT)
        .flat_map(move |count| [start..end + count, start - count..end])
        .map(move |range| convert(&padded[range]))
}

fn list_trimmed_spellings(category: &str) -> Vec<String> {
    let canonical = to_canonical(category);
    let mut spellings = vec![category.into(), canonical.clone(), canonical.nfd().collect()];
    match canonical.as_str() {
        "true" | "1" => spellings.extend(["true", "True", "TRUE", "1"].map(String::from)),
        "false" | "0" => spellings.extend(["false", "False", "FALSE", "0"].map(String::from)),
        _ => {}
    }
    if format_numeral(&canonical).is_some() {
        let point = if canonical.contains('.') { "" } else { "." };
        let mut grouped_spellings = Vec::from_iter(list_grouped_spellings(&canonical));
        for zeros in (1..=MAX_PADDING_LENGTH).map(|length| "0".repeat(length)) {
            let padded = format!("{canonical}{point}{zeros}");
            grouped_spellings.extend(list_grouped_spellings(&padded));
            spellings.extend([format!("{zeros}{canonical}"), padded]);
        }
        // With three decimals, the text may be a grouped integer, and so another category.
        let comma_spellings = spellings.iter().filter_map(|text| text.split_once('.'));
        let comma_spellings = comma_spellings.filter(|(_, fraction)| fraction.len() != 3);
        spellings.extend(Vec::from_iter(
            comma_spellings.map(|(integer, fraction)| format!("{integer},{fraction}")),
        ));
        spellings.push(format!("+{canonical}"));
        spellings.extend(format_as_python(&canonical));
        spellings.extend(grouped_spellings);
    }
    spellings
}

/// Returns `numeral` with each thousands separator, if it has over three digits before the point.
fn list_grouped_spellings(numeral: &str) -> impl Iterator<Item = String> {
    let start = usize::from(numeral.starts_with('-'));
    let end = numeral.find('.').unwrap_or(numeral.len());
    let separators = GROUP_SEPARATORS.into_iter().chain([',']).filter(move |_| end > start + 3);
    separators.map(move |separator| {
        let mut text = numeral.to_owned();
        (start + 1..end - 2).rev().step_by(3).for_each(|index| text.insert(index, separator));
        text
    })
}

/// Returns Python's text of a float, which has an exponent outside of 0.0001 to 10^16.
fn format_as_python(numeral: &str) -> Option<String> {
    let text = format!("{:e}", numeral.parse::<f64>().ok()?);
    let (mantissa, exponent) = text.split_once('e')?;
    let exponent: i32 = exponent.parse().ok()?;
    (!(-4..16).contains(&exponent)).then(|| format!("{mantissa}e{exponent:+03}"))
}

/// Returns the hash among the ascending `known_hashes` of a spelling of `category`.
pub fn find_known_hash(category: &str, known_hashes: &[i32]) -> Option<i32> {
    let is_known = |hash: &i32| known_hashes.binary_search(hash).is_ok();
    Some(hash_category(category)).filter(is_known).or_else(|| {
        let hashes = list_trimmed_spellings(category).into_iter().map(|text| hash_category(&text));
        hashes.chain(map_padded_spellings(category, hash_category)).find(is_known)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_equal_those_of_catboost() {
        let cases: [(&str, u32); _] = [
            ("", 797982799),
            ("x", 3510494104),
            ("abc", 978243121),
            ("Visa", 1889183609),
            ("gmail.com", 1111110551),
            ("Married-civ-spouse", 2275057210),
            ("Outlying-US(Guam-USVI-etc) and others", 2210327787),
            ("Zürich", 3409199112),
            (&"0123456789".repeat(7), 569246210),
            (&"0123456789".repeat(13), 2713618934),
        ];
        for (text, expected) in cases {
            assert_eq!(hash_category(text) as u32, expected, "{text}");
        }
    }
}
