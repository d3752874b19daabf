//! The errors of the importers. Text from the file is printed quoted and escaped.

use std::io;

use crate::SourceForestError;
use crate::onnx::OnnxError;

/// A model that cannot be imported.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ImportError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the gzip data is damaged or incomplete: {0}")]
    Gzip(io::Error),
    #[error("the model exceeds the limit of {max_length} bytes; train a smaller one")]
    TooLarge { max_length: u64 },
    #[error(
        "not a complete LightGBM text, XGBoost JSON, CatBoost JSON or ONNX model; write one with \
         save_model, skl2onnx.to_onnx or torch.onnx.export"
    )]
    UnknownFormat,
    #[error("{remedy}")]
    Unsupported { remedy: &'static str },
    #[error("invalid JSON model: {0}; save it again with save_model")]
    Json(serde_json::Error),
    #[error("the model's {item} is missing or invalid; save it again with save_model")]
    Malformed { item: &'static str },
    #[error("the objective {name:?} is not a binary classifier's; train with {expected}")]
    Objective { name: String, expected: &'static str },
    #[error("the model has {actual} classes or targets; train a binary classifier")]
    ClassCount { actual: usize },
    #[error("the model's classes are {classes:?}; name the positive one with --positive-label")]
    PositiveClass { classes: [String; 2] },
    #[error(
        "the model takes {actual} features, but {expected} are selected; train on a data frame with \
         the benchmark's column names, or list the model's columns in order with --input-columns"
    )]
    FeatureCount { expected: usize, actual: usize },
    #[error(
        "feature {name:?} matches no single column of the benchmark, which has {columns:?}; train \
         without it, or list the model's columns in order with --input-columns"
    )]
    UnknownColumn { name: String, columns: String },
    #[error(
        "XGBoost before 3.1 does not save the categories of column {name:?}; train with a later \
         release"
    )]
    UnsavedCategories { name: String },
    #[error(
        "XGBoost cut off the last categories of column {name:?}, as it does if some are not ASCII; \
         append an unused category before training, with cat.add_categories(\"_\" * 1000)"
    )]
    TruncatedCategories { name: String },
    #[error(transparent)]
    Forest(#[from] SourceForestError),
    #[error(transparent)]
    Onnx(#[from] OnnxError),
}

/// Not a source, because the message already has it.
impl From<serde_json::Error> for ImportError {
    fn from(error: serde_json::Error) -> Self {
        Self::Json(error)
    }
}

/// The unsupported formats and constructs, each with its remedy.
pub(super) mod unsupported {
    use super::ImportError;

    const fn describe_unsupported(remedy: &'static str) -> ImportError {
        ImportError::Unsupported { remedy }
    }

    pub const XGBOOST_BINARY: ImportError = describe_unsupported(
        "this is one of XGBoost's binary formats; save the model with save_model(\"model.json\")",
    );
    pub const CATBOOST_BINARY: ImportError = describe_unsupported(
        "this is CatBoost's binary format; save the model with save_model(\"model.json\", \
         format=\"json\")",
    );
    pub const PICKLE: ImportError = describe_unsupported(
        "this is a Python pickle or a ZIP archive; load the model in Python and write it with \
         save_model, skl2onnx.to_onnx or torch.onnx.export",
    );
    pub const JSON_DUMP: ImportError = describe_unsupported(
        "this JSON is not a saved XGBoost or CatBoost model; write the file with save_model instead \
         of dump_model",
    );
    pub const LINEAR_LEAVES: ImportError =
        describe_unsupported("linear leaves cannot be proven; train with linear_tree=False");
    pub const LINEAR_BOOSTER: ImportError = describe_unsupported(
        "the gblinear booster has no trees; train with booster=\"gbtree\", or import a logistic \
         regression from ONNX",
    );
    pub const VECTOR_LEAVES: ImportError = describe_unsupported(
        "leaves with several values are not supported; train with \
         multi_strategy=\"one_output_per_tree\"",
    );
    pub const TARGET_STATISTICS: ImportError = describe_unsupported(
        "splits on target statistics (CTRs) of categories cannot be proven; train with \
         one_hot_max_size=255, and merge rare categories until no column has more",
    );
    pub const ESTIMATED_FEATURES: ImportError = describe_unsupported(
        "splits on text or embedding features cannot be proven; train on numbers and categories",
    );
    pub const PANDAS_CATEGORIES: ImportError = describe_unsupported(
        "the model does not say which columns its pandas categories belong to; train with the \
         unordered category type on every categorical column, and on no other",
    );
    pub const NO_PROBABILITY: ImportError = describe_unsupported(
        "--threshold needs a probability, which this objective does not give; omit it, or choose \
         the threshold with --validation and --metric",
    );
}
