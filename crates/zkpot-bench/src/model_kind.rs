//! The family and size of the models that some banks train.

use std::fmt;

use serde::Deserialize;
use zkpot_model::{Architecture, ModelShape};
use zkpot_train::ForestSize;

#[derive(Clone, Debug)]
pub enum ModelKind {
    /// The hidden layer widths.
    Network(Vec<usize>),
    Forest(ForestSize),
}

impl ModelKind {
    /// Returns the largest shape of such a model.
    pub fn to_shape(&self, feature_count: usize) -> anyhow::Result<ModelShape> {
        Ok(match self {
            Self::Network(widths) => Architecture::new(feature_count, widths)?.into(),
            Self::Forest(size) => ModelShape::Forest(size.to_shape(feature_count)?),
        })
    }
}

impl fmt::Display for ModelKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Network(widths) => write!(formatter, "hidden {widths:?}"),
            Self::Forest(size) => size.fmt(formatter),
        }
    }
}

/// An entry of a workload's `models`.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "ModelFields")]
pub struct ModelShare {
    pub kind: ModelKind,
    pub share: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ModelFields {
    hidden: Option<Vec<usize>>,
    trees: Option<usize>,
    leaves: Option<usize>,
    depth: Option<usize>,
    share: f64,
}

impl TryFrom<ModelFields> for ModelShare {
    type Error = &'static str;

    fn try_from(fields: ModelFields) -> Result<Self, Self::Error> {
        let kind = match fields {
            ModelFields {
                hidden: Some(widths), trees: None, leaves: None, depth: None, ..
            } => ModelKind::Network(widths),
            ModelFields {
                hidden: None,
                trees: Some(tree_count @ 1..),
                leaves: None | Some(2..),
                depth: None | Some(1..),
                ..
            } => ModelKind::Forest(ForestSize {
                tree_count,
                leaf_count: fields.leaves.unwrap_or(ForestSize::DEFAULT_LEAF_COUNT),
                depth: fields.depth.unwrap_or(ForestSize::DEFAULT_DEPTH),
            }),
            _ => {
                return Err(
                    "expected either hidden, or trees >= 1 with optional leaves >= 2 and depth >= 1",
                );
            }
        };
        Ok(Self { kind, share: fields.share })
    }
}
