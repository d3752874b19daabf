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

/// A list of input columns that gives a feature another column than the one of its own name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "--input-columns lists {listed_name:?} for the model's feature {name:?}, which is itself a column \
     of the benchmark; omit the list, so that the features are matched by name"
)]
pub struct ReboundFeature {
    name: String,
    listed_name: String,
}

/// Allows `input_columns` to rename only those of `feature_names` that match none of `column_names`.
pub fn check_input_columns(
    column_names: &[impl AsRef<str>],
    feature_names: &[String],
    input_columns: &[String],
) -> Result<(), ReboundFeature> {
    for (name, listed_name) in feature_names.iter().zip(input_columns) {
        let indexes = match_names(column_names, name);
        if indexes.len() == 1 && indexes != match_names(column_names, listed_name) {
            return Err(ReboundFeature { name: name.clone(), listed_name: listed_name.clone() });
        }
    }
    Ok(())
}

fn normalize_name(name: &str) -> String {
    name.to_lowercase()
        .replace(|character: char| character.is_whitespace() || "_-".contains(character), "")
}
