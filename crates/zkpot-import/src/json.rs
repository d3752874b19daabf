//! The JSON that the tree libraries write.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use zkpot_model::FeatureSchema;

use crate::error::{ImportError, unsupported};
use crate::imported_model::ImportedModel;
use crate::options::ImportOptions;
use crate::{catboost, xgboost};

/// The keys that tell the libraries apart.
#[derive(Deserialize)]
struct Keys {
    learner: Option<IgnoredAny>,
    features_info: Option<IgnoredAny>,
}

pub(super) fn import_forest(
    text: &[u8],
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<ImportedModel, ImportError> {
    let text = replace_non_finite_numbers(text);
    match serde_json::from_slice(&text)? {
        Keys { learner: Some(_), .. } => xgboost::import_forest(&text, schema, options),
        Keys { features_info: Some(_), .. } => catboost::import_forest(&text, schema, options),
        _ => Err(unsupported::JSON_DUMP),
    }
}

/// Parses `text`, and refuses any key that `T` does not read, unless `is_irrelevant` holds for the
/// name of its parent and its own.
pub(super) fn parse_strictly<T: DeserializeOwned>(
    text: &[u8],
    is_irrelevant: impl Fn(&str, &str) -> bool,
) -> Result<T, ImportError> {
    let mut unknown_key = None;
    let mut parser = serde_json::Deserializer::from_slice(text);
    let result = serde_ignored::deserialize(&mut parser, |path| {
        let mut keys = iter_keys(&path);
        let (key, parent) = (keys.next().unwrap_or_default(), keys.next().unwrap_or_default());
        if unknown_key.is_none() && !is_irrelevant(parent, key) {
            unknown_key = Some(path.to_string().replace("?.", ""));
        }
    });
    // An unknown key may also be why a known one is absent.
    unknown_key.map_or(Ok(()), |key| Err(ImportError::UnknownKey { key }))?;
    Ok(result?)
}

/// Iterates over the keys of `path`, innermost first.
fn iter_keys<'a>(path: &'a serde_ignored::Path<'a>) -> impl Iterator<Item = &'a str> {
    use serde_ignored::Path;
    let ancestors = std::iter::successors(Some(path), |path| match path {
        Path::Root => None,
        Path::Seq { parent, .. }
        | Path::Map { parent, .. }
        | Path::Some { parent }
        | Path::NewtypeStruct { parent }
        | Path::NewtypeVariant { parent } => Some(parent),
    });
    ancestors
        .filter_map(|path| if let Path::Map { key, .. } = path { Some(key.as_str()) } else { None })
}

/// Parses [`ImportOptions::categories`] from a JSON object.
pub fn parse_category_lists(
    text: &[u8],
) -> serde_json::Result<BTreeMap<String, Option<Vec<String>>>> {
    let text = replace_non_finite_numbers(text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text));
    let lists: BTreeMap<String, Option<Vec<Label>>> = serde_json::from_slice(&text)?;
    Ok(lists.into_iter().map(|(name, list)| (name, list.map(to_texts))).collect())
}

pub(super) fn to_texts(labels: Vec<Label>) -> Vec<String> {
    labels.into_iter().map(|label| label.0).collect()
}

/// The libraries write `NaN` and `Infinity`, which JSON lacks. They become null, and a number that
/// is infinite in float32.
pub(super) fn replace_non_finite_numbers(text: &[u8]) -> Cow<'_, [u8]> {
    let (mut result, mut copied_length, mut index, mut is_in_string) = (Vec::new(), 0, 0, false);
    while index < text.len() {
        let (length, replacement): (_, &[u8]) = match text[index..] {
            [b'N', b'a', b'N', ..] if !is_in_string => (3, b"null"),
            [b'I', ..] if !is_in_string && text[index..].starts_with(b"Infinity") => (8, b"1e39"),
            _ => {
                is_in_string ^= text[index] == b'"';
                index += 1 + usize::from(text[index] == b'\\');
                continue;
            }
        };
        result.extend([&text[copied_length..index], replacement].concat());
        index += length;
        copied_length = index;
    }
    if result.is_empty() {
        return text.into();
    }
    result.extend(&text[copied_length..]);
    result.into()
}

/// A category or a class label.
#[derive(Deserialize)]
#[serde(try_from = "serde_json::Value")]
pub(super) struct Label(pub String);

impl TryFrom<serde_json::Value> for Label {
    type Error = &'static str;

    fn try_from(value: serde_json::Value) -> Result<Self, Self::Error> {
        use serde_json::Value::{Array, Null, Object, String};
        match value {
            String(text) => Ok(Self(text)),
            Null => Ok(Self("".into())),
            Array(_) | Object(_) => {
                Err("expected a category that is a text, a number or a Boolean")
            }
            scalar => Ok(Self(scalar.to_string())),
        }
    }
}

pub(crate) const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn non_finite_numbers_are_replaced_outside_strings_only() {
        let text = br#"[NaN, "NaN \" Infinity\\", -Infinity]"#;
        assert_eq!(*replace_non_finite_numbers(text), *br#"[null, "NaN \" Infinity\\", -1e39]"#);
    }
}
