//! The public mapping from raw columns to quantized features.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{MAX_FEATURE_COUNT, MAX_FEATURE_MAGNITUDE, compute_digest, to_decoding_error};

const MAX_NAME_LENGTH: usize = 256;

/// An invalid [`FeatureSchema`].
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SchemaError {
    #[error("expected 1 to {MAX_FEATURE_COUNT} feature columns, found {actual}")]
    FeatureCount { actual: usize },
    #[error("expected a column name of 1 to {MAX_NAME_LENGTH} bytes, found one of {actual}")]
    NameLength { actual: usize },
    #[error("the column name {name:?} occurs twice")]
    DuplicateName { name: String },
    #[error(
        "column {name:?} needs a finite centre and a finite step >= 0, found {centre} and {step}"
    )]
    InvalidScale { name: String, centre: f64, step: f64 },
}

/// The name and quantization of one feature.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct FeatureColumn {
    /// The column's name in a data file's header.
    pub name: String,
    /// The raw value that quantizes to 0.
    pub centre: f64,
    /// The raw difference between adjacent quantized values; 0 for a constant column.
    pub step: f64,
}

impl FeatureColumn {
    /// Returns `(raw_value - centre) / step`, rounded half away from zero and clamped to
    /// [`MAX_FEATURE_MAGNITUDE`]. A constant column quantizes to 0. The caller rejects NaN.
    pub fn quantize_value(&self, raw_value: f64) -> i16 {
        if self.step == 0.0 {
            return 0;
        }
        let limit = f64::from(MAX_FEATURE_MAGNITUDE);
        ((raw_value - self.centre) / self.step).round().clamp(-limit, limit) as i16
    }
}

/// The feature columns and the label column that successive benchmarks share.
#[derive(Clone, Debug, PartialEq, BorshSerialize, Serialize)]
pub struct FeatureSchema {
    columns: Vec<FeatureColumn>,
    label_name: String,
}

// Construction rejects NaN.
impl Eq for FeatureSchema {}

impl FeatureSchema {
    /// Validates the column count, the names and the scales.
    pub fn new(columns: Vec<FeatureColumn>, label_name: String) -> Result<Self, SchemaError> {
        if !(1..=MAX_FEATURE_COUNT).contains(&columns.len()) {
            return Err(SchemaError::FeatureCount { actual: columns.len() });
        }
        let mut names = BTreeSet::new();
        for name in columns.iter().map(|column| &column.name).chain([&label_name]) {
            if !(1..=MAX_NAME_LENGTH).contains(&name.len()) {
                return Err(SchemaError::NameLength { actual: name.len() });
            }
            if !names.insert(name) {
                return Err(SchemaError::DuplicateName { name: name.clone() });
            }
        }
        for &FeatureColumn { ref name, centre, step } in &columns {
            if !(centre.is_finite() && step.is_finite() && step >= 0.0) {
                return Err(SchemaError::InvalidScale { name: name.clone(), centre, step });
            }
        }
        Ok(Self { columns, label_name })
    }

    /// Returns the feature columns in the order of a model's inputs.
    pub fn get_columns(&self) -> &[FeatureColumn] {
        &self.columns
    }

    /// Returns the name of the label column.
    pub fn get_label_name(&self) -> &str {
        &self.label_name
    }

    /// Returns the number of feature columns.
    pub fn get_feature_count(&self) -> usize {
        self.columns.len()
    }

    /// Returns the digest that a model commitment covers.
    pub fn get_digest(&self) -> [u8; 32] {
        compute_digest(b"zkpot/schema/v1", self)
    }
}

impl BorshDeserialize for FeatureSchema {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (columns, label_name) = BorshDeserialize::deserialize_reader(reader)?;
        Self::new(columns, label_name).map_err(to_decoding_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_column(name: &str, step: f64) -> FeatureColumn {
        FeatureColumn { name: name.into(), centre: 10.0, step }
    }

    #[test]
    fn quantization_rounds_and_clamps() {
        let raw_values = [10.0, 11.0, 9.0, 10.9, 1e300, f64::NEG_INFINITY];
        let quantized = raw_values.map(|value| build_column("a", 2.0).quantize_value(value));
        assert_eq!(quantized, [0, 1, -1, 0, 8191, -8191]);
        assert_eq!(build_column("a", 0.0).quantize_value(99.0), 0);
    }

    #[test]
    fn rejects_label_named_like_a_feature() {
        let result = FeatureSchema::new(vec![build_column("a", 1.0)], "a".into());
        assert_eq!(result, Err(SchemaError::DuplicateName { name: "a".into() }));
    }

    #[test]
    fn decoding_rejects_negative_step() {
        let bytes = borsh::to_vec(&(vec![build_column("a", -1.0)], "label")).unwrap();
        let error = borsh::from_slice::<FeatureSchema>(&bytes).unwrap_err();
        assert!(error.to_string().contains("step >= 0"), "{error}");
    }
}
