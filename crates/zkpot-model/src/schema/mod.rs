//! The public mapping from raw columns to codes.

mod code;
mod column;
mod knots;

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::code::{
    CODE_COUNT, MAX_CATEGORY_COUNT, MISSING_CODE, OTHER_CATEGORY_CODE, to_code, to_feature,
};
pub use self::column::{ColumnEncoding, FeatureColumn, normalize_category};
pub use self::knots::{Knot, Knots, KnotsError};
use crate::inputs::CellFunction;
use crate::{
    MAX_FEATURE_COUNT, MAX_FORMAT_1_FEATURE_COUNT, compute_digest, decode_bounded,
    to_decoding_error,
};

/// The largest length in bytes of the name of a column or a category.
pub const MAX_NAME_LENGTH: usize = 256;
/// Format 2 has this value where format 1 has its feature count.
const FORMAT_2_MARKER: u32 = 0;
/// Precedes a schema's encoding in its digest.
pub(crate) const SCHEMA_DOMAIN: &[u8] = b"zkpot/schema/v1";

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
    #[error(
        "column {name:?} needs at most {MAX_CATEGORY_COUNT} distinct categories of 1 to \
         {MAX_NAME_LENGTH} bytes"
    )]
    InvalidCategories { name: String },
    #[error("a schema of format {expected} is encoded in format {actual}")]
    FormatVersion { expected: u32, actual: u32 },
}

/// One column's network inputs by code, each computed on first use.
type InputTables = [OnceLock<Box<[i32]>>; CellFunction::COUNT];

/// The feature columns and the label column that successive benchmarks share.
#[derive(Clone)]
pub struct FeatureSchema {
    columns: Arc<[FeatureColumn]>,
    label_name: String,
    digest: [u8; 32],
    input_tables: Arc<[InputTables]>,
}

impl PartialEq for FeatureSchema {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for FeatureSchema {}

impl fmt::Debug for FeatureSchema {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = Vec::from_iter(self.columns.iter().map(|column| &column.name));
        formatter.debug_tuple("FeatureSchema").field(&names).field(&self.label_name).finish()
    }
}

impl FeatureSchema {
    /// Validates the column count, the names, the scales and the categories.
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
        columns.iter().try_for_each(FeatureColumn::check_invariants)?;
        let input_tables = columns.iter().map(|_| InputTables::default()).collect();
        let mut schema =
            Self { columns: columns.into(), label_name, digest: [0; 32], input_tables };
        schema.digest = compute_digest(SCHEMA_DOMAIN, &schema);
        Ok(schema)
    }

    /// Returns 1 if format 1 can hold this schema, and otherwise 2.
    pub fn get_format_version(&self) -> u32 {
        let is_format_1 = self.columns.len() <= MAX_FORMAT_1_FEATURE_COUNT
            && self.columns.iter().all(|column| column.encoding == ColumnEncoding::Linear);
        if is_format_1 { 1 } else { 2 }
    }

    /// Returns the feature columns in the order of a row's cells.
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

    /// Returns the number of columns that have fractions.
    pub fn get_fraction_count(&self) -> usize {
        self.columns.iter().filter(|column| column.has_fractions()).count()
    }

    pub(crate) fn get_input_tables(&self, column_index: usize) -> &InputTables {
        &self.input_tables[column_index]
    }

    /// Returns the digest that a model commitment covers.
    pub fn get_digest(&self) -> [u8; 32] {
        self.digest
    }
}

impl BorshSerialize for FeatureSchema {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.get_format_version() == 1 {
            let columns =
                self.columns.iter().map(|column| (&column.name, column.centre, column.step));
            (Vec::from_iter(columns), &self.label_name).serialize(writer)
        } else {
            (FORMAT_2_MARKER, &*self.columns, &self.label_name).serialize(writer)
        }
    }
}

fn decode_name(reader: &mut impl io::Read) -> io::Result<String> {
    decode_bounded::<MAX_NAME_LENGTH, _>(reader)
}

/// Passes each column of an encoded schema to `visit_column`, and returns the format version and the
/// label's name. It validates only the counts.
pub(crate) fn visit_columns(
    reader: &mut impl io::Read,
    mut visit_column: impl FnMut(FeatureColumn),
) -> io::Result<(u32, String)> {
    let (version, feature_count) = match u32::deserialize_reader(reader)? {
        FORMAT_2_MARKER => (2, u32::deserialize_reader(reader)? as usize),
        feature_count => (1, feature_count as usize),
    };
    if !(1..=MAX_FEATURE_COUNT).contains(&feature_count) {
        return Err(to_decoding_error(SchemaError::FeatureCount { actual: feature_count }));
    }
    for _ in 0..feature_count {
        visit_column(if version == 1 {
            let name = decode_name(reader)?;
            let (centre, step) = BorshDeserialize::deserialize_reader(reader)?;
            FeatureColumn::new_linear(name, centre, step)
        } else {
            FeatureColumn::deserialize_reader(reader)?
        });
    }
    Ok((version, decode_name(reader)?))
}

impl BorshDeserialize for FeatureSchema {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut columns = Vec::new();
        let (actual, label_name) = visit_columns(reader, |column| columns.push(column))?;
        let schema = Self::new(columns, label_name).map_err(to_decoding_error)?;
        match schema.get_format_version() {
            expected if expected == actual => Ok(schema),
            expected => Err(to_decoding_error(SchemaError::FormatVersion { expected, actual })),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_error(encoding: &impl BorshSerialize) -> String {
        let bytes = borsh::to_vec(encoding).unwrap();
        borsh::from_slice::<FeatureSchema>(&bytes).unwrap_err().to_string()
    }

    #[test]
    fn rejects_label_named_like_a_feature() {
        let result = FeatureSchema::new(vec![FeatureColumn::new_linear("a", 0.0, 1.0)], "a".into());
        assert_eq!(result, Err(SchemaError::DuplicateName { name: "a".into() }));
    }

    #[test]
    fn decoding_rejects_negative_step_and_repeated_category() {
        assert!(decode_error(&(vec![("a", 10.0, -1.0)], "label")).contains("step >= 0"));
        let column = FeatureColumn::new_categorical("a", vec!["x".into(); 2]);
        assert!(decode_error(&(0u32, vec![column], "label")).contains("distinct categories"));
    }

    #[test]
    fn every_schema_has_one_encoding() {
        let linear = FeatureColumn::new_linear("a", 10.0, 1.0);
        let schema = FeatureSchema::new(vec![linear.clone()], "label".into()).unwrap();
        let format_1_bytes = borsh::to_vec(&(vec![("a", 10.0, 1.0)], "label")).unwrap();
        assert_eq!(borsh::to_vec(&schema).unwrap(), format_1_bytes);
        assert!(decode_error(&(0u32, vec![linear], "label")).contains("encoded in format 2"));
        let columns = Vec::from_iter((0..129).map(|index| (index.to_string(), 0.0, 1.0)));
        assert!(decode_error(&(columns, "label")).contains("encoded in format 1"));
    }
}
