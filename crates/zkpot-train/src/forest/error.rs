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
    #[error(
        "the model has {tree_count} trees, but a proof admits {max} of their size; train fewer or smaller trees"
    )]
    TreeCount { tree_count: usize, max: usize },
    #[error(
        "the model has {tree_count} trees, but cutting them to 256 leaves and 256 slots each gives \
         more than the {max} trees that a proof admits; {}",
        suggest_remedy(set_columns, "train fewer or smaller trees")
    )]
    PartCount { tree_count: usize, max: usize, set_columns: Vec<String> },
    #[error(
        "the splits on one path of a tree need over 255 levels or 256 slots, even if those on each \
         column are merged; {}",
        suggest_remedy(set_columns, "limit the trees' depth (max_depth)")
    )]
    Path { set_columns: Vec<String> },
    #[error("{0}")]
    Shape(ForestError),
}

/// `set_columns` are numeric in the benchmark, and the model tests sets of categories on them.
fn suggest_remedy(set_columns: &[String], other_remedy: &str) -> String {
    if set_columns.is_empty() {
        return other_remedy.to_owned();
    }
    format!(
        "the model tests sets of categories on the columns {set_columns:?}, which are numeric in the \
         benchmark, so each category takes up to two slots; create the benchmark with \
         --categorical-column for each of them, or else {other_remedy}"
    )
}

/// Not a source, because the message already has it.
impl From<ForestError> for SourceForestError {
    fn from(error: ForestError) -> Self {
        Self::Shape(error)
    }
}
