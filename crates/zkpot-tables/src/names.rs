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

/// Returns the index of the one column that each of `feature_names` matches. Of several features that
/// match the same column, only those with its exact name get it.
pub fn match_features(
    column_names: &[impl AsRef<str>],
    feature_names: &[String],
) -> Vec<Option<usize>> {
    let mut indexes = Vec::from_iter(feature_names.iter().map(|name| {
        <[usize; 1]>::try_from(match_names(column_names, name)).ok().map(|[index]| index)
    }));
    let mut feature_counts = vec![0; column_names.len()];
    indexes.iter().flatten().for_each(|&index| feature_counts[index] += 1);
    for (index, name) in indexes.iter_mut().zip(feature_names) {
        index.take_if(|index| feature_counts[*index] > 1 && column_names[*index].as_ref() != name);
    }
    indexes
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
    let indexes = match_features(column_names, feature_names);
    for ((name, listed_name), index) in feature_names.iter().zip(input_columns).zip(indexes) {
        if index.is_some_and(|index| match_names(column_names, listed_name) != [index]) {
            return Err(ReboundFeature { name: name.clone(), listed_name: listed_name.clone() });
        }
    }
    Ok(())
}

fn normalize_name(name: &str) -> String {
    name.to_lowercase()
        .replace(|character: char| character.is_whitespace() || "_-".contains(character), "")
}
