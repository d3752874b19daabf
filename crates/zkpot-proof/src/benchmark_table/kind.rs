//! Which tables a benchmark has.

use std::fmt;
use std::str::FromStr;

use zkpot_model::{FeatureSchema, InputOptions, MAX_INPUT_COUNT, ModelShape, NetworkInputs};

/// Which series a table has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TableKind {
    /// Series `32 f + 7 d + v - 1` is 1 where digit `d` of the code of feature `f` is `v > 0`, and series
    /// 31 is the label.
    Codes,
    /// Series 0 is the label, and series `1 + f` is input `f` of a network with these options.
    Inputs(InputOptions),
}

impl TableKind {
    /// Returns the kind of table that proofs about `shape` open.
    pub fn from_shape(shape: &ModelShape) -> Self {
        match shape {
            ModelShape::Forest(_) => Self::Codes,
            ModelShape::Network(architecture) => Self::Inputs(architecture.get_input_options()),
        }
    }

    /// Returns the kinds of all shapes that `schema` admits, in ascending order: at most 9.
    pub fn list_for_schema(schema: &FeatureSchema) -> Vec<Self> {
        Self::iter_all().filter(|kind| kind.count_inputs(schema).is_some()).collect()
    }

    pub(super) fn iter_all() -> impl Iterator<Item = Self> {
        let mut options: Vec<_> = (0..InputOptions::COUNT).map(InputOptions::from_bits).collect();
        options.sort();
        [Self::Codes].into_iter().chain(options.into_iter().map(Self::Inputs))
    }

    /// Returns the number of a forest's features or of a network's inputs, or `None` if `schema`
    /// admits no model of this kind.
    pub(super) fn count_inputs(self, schema: &FeatureSchema) -> Option<usize> {
        let Self::Inputs(options) = self else { return Some(schema.get_feature_count()) };
        let count = NetworkInputs::new(schema, options).get_inputs().len();
        let has_options = options.is_default() || schema.get_format_version() > 1;
        (has_options && count <= MAX_INPUT_COUNT).then_some(count)
    }

    /// Returns the byte that identifies this kind in a table's encoding.
    pub(super) fn get_tag(self) -> u8 {
        match self {
            Self::Codes => 0,
            Self::Inputs(options) => 1 + options.to_bits() as u8,
        }
    }
}

/// Formats `codes`, or `inputs-0` to `inputs-7` with the options' bits. Both are safe in paths and URLs.
impl fmt::Display for TableKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Codes => formatter.write_str("codes"),
            Self::Inputs(options) => write!(formatter, "inputs-{}", options.to_bits()),
        }
    }
}

impl FromStr for TableKind {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let kind = Self::iter_all().find(|kind| kind.to_string() == text);
        kind.ok_or("expected the table kind `codes`, or one of `inputs-0` to `inputs-7`")
    }
}
