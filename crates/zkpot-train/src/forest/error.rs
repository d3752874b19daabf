//! Why a source forest cannot be proven.

use zkpot_model::ForestError;

use crate::category_binder::CategoryError;

/// A tree ensemble that cannot be proven.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SourceForestError {
    #[error("the model has more than {max} {item}; train fewer or smaller trees")]
    TooLarge { item: &'static str, max: usize },
    #[error("the nodes of a tree form a cycle or share a subtree; export the model again")]
    Cycle,
    #[error(
        "a threshold, leaf value or base score is NaN or infinite; check for diverged training"
    )]
    NonFinite,
    #[error("no tree has a split, so the model predicts one class for every row")]
    NoSplit,
    #[error(
        "the model takes column {name:?} as a number, but the benchmark has text such as \
         {category:?} in it; train on a data frame with the category type, export the encoder \
         as part of the model, or list the categories in the order of their codes with --categories"
    )]
    TextColumn { name: String, category: String },
    #[error(transparent)]
    Category(#[from] CategoryError),
    #[error("{0}; train fewer or smaller trees, with a limit on their depth (max_depth)")]
    Shape(ForestError),
}

/// Not a source, because the message already has it.
impl From<ForestError> for SourceForestError {
    fn from(error: ForestError) -> Self {
        Self::Shape(error)
    }
}
