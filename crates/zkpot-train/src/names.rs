//! Matches the column names of a file to those of a feature schema.

/// Returns the indexes of the `candidates` that equal `name` or, if there are none, of those that
/// differ from it only in letter case, white space, underscores and hyphens.
pub fn match_names(candidates: &[impl AsRef<str>], name: &str) -> Vec<usize> {
    let find_indexes = |is_match: &dyn Fn(&str) -> bool| -> Vec<usize> {
        (0..candidates.len()).filter(|&index| is_match(candidates[index].as_ref())).collect()
    };
    let exact_indexes = find_indexes(&|candidate| candidate == name);
    if !exact_indexes.is_empty() {
        return exact_indexes;
    }
    let key = normalize_name(name);
    find_indexes(&|candidate| normalize_name(candidate) == key)
}

fn normalize_name(name: &str) -> String {
    name.to_lowercase()
        .replace(|character: char| character.is_whitespace() || "_-".contains(character), "")
}
