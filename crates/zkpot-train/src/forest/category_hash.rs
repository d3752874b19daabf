//! The hash by which a CatBoost model names a category.

/// Returns the low 32 bits of the CityHash64 of `text`.
pub(crate) fn hash_category(text: &str) -> i32 {
    naive_cityhash::cityhash64(text.as_bytes()) as i32
}

/// Returns the hash among the ascending `known_hashes` of a text whose normal form is `category`.
pub(crate) fn find_known_hash(category: &str, known_hashes: &[i32]) -> Option<i32> {
    let spellings = match category {
        "true" => ["True", "TRUE", "1"].map(String::from),
        "false" => ["False", "FALSE", "0"].map(String::from),
        // A file may have a space beside each delimiter, and a data frame gives integers a fraction.
        _ => [format!(" {category}"), format!("{category} "), format!("{category}.0")],
    };
    let mut hashes =
        [category].into_iter().chain(spellings.iter().map(String::as_str)).map(hash_category);
    hashes.find(|hash| known_hashes.binary_search(hash).is_ok())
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
