//! The hash by which a CatBoost model names a category.

use unicode_normalization::UnicodeNormalization;

use crate::categories::{format_numeral, to_canonical};

/// The most zeros that are tried before or after a number.
const MAX_PADDING_LENGTH: usize = 8;

/// Returns the low 32 bits of the CityHash64 of `text`.
pub(crate) fn hash_category(text: &str) -> i32 {
    naive_cityhash::cityhash64(text.as_bytes()) as i32
}

/// Returns the texts that files and data frames have for the schema's `category`, itself first.
pub(crate) fn list_spellings(category: &str) -> Vec<String> {
    let canonical = to_canonical(category);
    let mut spellings = vec![category.into(), canonical.clone(), canonical.nfd().collect()];
    // A file may have a space beside each delimiter.
    spellings.extend([format!(" {category}"), format!("{category} ")]);
    match canonical.as_str() {
        "true" | "1" => spellings.extend(["true", "True", "TRUE", "1"].map(String::from)),
        "false" | "0" => spellings.extend(["false", "False", "FALSE", "0"].map(String::from)),
        _ => {}
    }
    if format_numeral(&canonical).is_some() {
        let point = if canonical.contains('.') { "" } else { "." };
        for zeros in (1..=MAX_PADDING_LENGTH).map(|length| "0".repeat(length)) {
            spellings.extend([format!("{zeros}{canonical}"), format!("{canonical}{point}{zeros}")]);
        }
    }
    spellings
}

/// Returns the hash among the ascending `known_hashes` of a spelling of `category`.
pub(crate) fn find_known_hash(category: &str, known_hashes: &[i32]) -> Option<i32> {
    let find_hash = |text: &str| {
        Some(hash_category(text)).filter(|hash| known_hashes.binary_search(hash).is_ok())
    };
    find_hash(category).or_else(|| list_spellings(category).iter().find_map(|text| find_hash(text)))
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
