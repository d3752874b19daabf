//! The JSON that the tree libraries write.

use std::borrow::Cow;

use serde::Deserialize;
use serde::de::IgnoredAny;
use zkpot_model::FeatureSchema;

use super::error::unsupported;
use super::{ImportError, ImportOptions, catboost, xgboost};
use crate::SourceForest;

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
) -> Result<SourceForest, ImportError> {
    let text = replace_non_finite_numbers(text);
    match serde_json::from_slice(&text)? {
        Keys { learner: Some(_), .. } => xgboost::import_forest(&text, schema, options),
        Keys { features_info: Some(_), .. } => catboost::import_forest(&text, schema, options),
        _ => Err(unsupported::JSON_DUMP),
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn non_finite_numbers_are_replaced_outside_strings_only() {
        let text = br#"[NaN, "NaN \" Infinity\\", -Infinity]"#;
        assert_eq!(*replace_non_finite_numbers(text), *br#"[null, "NaN \" Infinity\\", -1e39]"#);
    }
}
