//! The family and size of the models that some banks train.

use std::fmt;

use serde::Deserialize;
use zkpot_model::{Architecture, Forest, Model, ModelShape, Node, Tree};
use zkpot_train::ForestSize;

#[derive(Clone, Debug)]
pub enum ModelKind {
    /// The hidden layer widths.
    Network(Vec<usize>),
    Forest(ForestSize),
}

impl ModelKind {
    /// Returns a name that no later release changes, because cached files are named by it.
    pub fn get_cache_name(&self) -> String {
        let (family, dimensions) = match self {
            Self::Network(widths) => ("network", widths.clone()),
            Self::Forest(size) => ("forest", vec![size.tree_count, size.leaf_count, size.depth]),
        };
        dimensions.iter().fold(family.to_owned(), |name, length| format!("{name}-{length}"))
    }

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
    /// Only this many of a forest's trees are trained. The others are single leaves of value 0, which
    /// make a proof as long as trained ones do.
    trained_tree_count: Option<usize>,
    pub share: f64,
}

impl ModelShare {
    /// Returns the kind of the model that is trained.
    pub fn get_trained_kind(&self) -> ModelKind {
        match (&self.kind, self.trained_tree_count) {
            (&ModelKind::Forest(size), Some(tree_count)) => {
                ModelKind::Forest(ForestSize { tree_count, ..size })
            }
            (kind, _) => kind.clone(),
        }
    }

    /// Adds the trees that are not trained.
    pub fn pad_model(&self, model: &mut Model) -> anyhow::Result<()> {
        if let (Model::Forest(forest), ModelKind::Forest(size), Some(_)) =
            (model, &self.kind, self.trained_tree_count)
        {
            let mut trees = forest.get_trees().to_vec();
            trees.resize(size.tree_count, Tree::new(vec![Node::Leaf(0)])?);
            *forest =
                Forest::new(forest.get_shape().get_feature_count(), trees, forest.get_bias())?;
        }
        Ok(())
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ModelFields {
    hidden: Option<Vec<usize>>,
    trees: Option<usize>,
    trained_trees: Option<usize>,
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
        let trained_tree_count = fields.trained_trees;
        if trained_tree_count.is_some_and(|count| !(1..=fields.trees.unwrap_or(0)).contains(&count))
        {
            return Err("expected trained_trees between 1 and trees");
        }
        Ok(Self { kind, trained_tree_count, share: fields.share })
    }
}
