//! The errors of the importers. Text from the file is printed quoted and escaped.

use std::io;

use zkpot_tables::ReboundFeature;
use zkpot_train::{CategoryError, FloatModelError, SourceForestError};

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
        "feature {name:?} matches no single column of the benchmark, which has {columns:?}, or only \
         that of another feature; train without it, or list the model's columns in order with --input-columns"
    )]
    UnknownColumn { name: String, columns: String },
    #[error(
        "the model's file has the key {key:?}, which this release of zkpot does not know and which \
         may affect predictions; upgrade zkpot, or save the model with an earlier release of its library"
    )]
    UnknownKey { key: String },
    #[error(
        "the model's file has {item} {actual:?}, but this release of zkpot knows only {expected}; \
         upgrade zkpot, or save the model with one of those"
    )]
    UnknownValue { item: &'static str, actual: String, expected: &'static str },
    #[error("an option names the column {name:?}, but the benchmark has {columns:?}")]
    StatedColumn { name: String, columns: String },
    #[error(
        "the model has {actual} iterations, and its best has {best}. XGBoost predicts with all of \
         them as a Booster, but with the best as a classifier; state which with --iterations"
    )]
    UnstatedIterations { best: usize, actual: usize },
    #[error("--iterations is {expected}, but the model has {actual}")]
    IterationCount { expected: usize, actual: usize },
    #[error(
        "the benchmark has the category {category:?} in column {name:?}, and the model's file does not \
         show whether it was one in training or was read as missing; list the column's categories in \
         training with --categories"
    )]
    UnstatedMarker { name: String, category: String },
    #[error(
        "the model's file has only hashes for the categories of column {name:?}, and most match none \
         of the benchmark's, so training may have had another spelling of {category:?}; list the \
         column's categories in training with --categories"
    )]
    UnmatchedHashes { name: String, category: String },
    #[error(
        "the model tests {count} categories of column {name:?} that --categories does not list; list \
         each text exactly as it was in training"
    )]
    UnlistedCategories { name: String, count: usize },
    #[error(
        "XGBoost has not saved the categories of column {name:?}, as before release 3.1 and after \
         slicing or save_best; pass a JSON file with --categories, such as {{{name:?}: [\"a\", \"b\"]}} \
         for list(column.cat.categories), or {{{name:?}: null}} if the column had plain integers"
    )]
    UnsavedCategories { name: String },
    #[error(
        "XGBoost cut off the last categories of column {name:?}, as it does if some are not ASCII; \
         append an unused category before training, with cat.add_categories(\"_\" * 1000)"
    )]
    TruncatedCategories { name: String },
    #[error(
        "the model reads {value} as a missing value, but the schema does not name that category in \
         column {name:?}, and so cannot distinguish it from a new category. If benchmarks write a \
         missing value as {value} there, pass --missing-category COLUMN=TEXT with that number, which \
         makes every unnamed category missing. If they do not, pass --missing-category COLUMN"
    )]
    UnnamedMissingValue { name: String, value: f32 },
    #[error(
        "the model has the category {value} in column {name:?}, which may stand for a missing value. \
         The schema does not name it, and so cannot distinguish it from a new category. If \
         benchmarks write a missing value as {value} there, pass --missing-category COLUMN=TEXT with \
         that number, which makes every unnamed category {value}. If they have empty cells instead, \
         also pass --missing-value=nan. If it is an ordinary category, pass --missing-category COLUMN"
    )]
    UnnamedSentinelCategory { name: String, value: f64 },
    #[error(
        "the model has the categories {value} and {text:?} in column {name:?}, and the statement that \
         no category stands for a missing cell may be meant for only one of them; pass \
         --missing-category COLUMN=TEXT with the one that does, or with nan if neither does"
    )]
    AmbiguousDenial { name: String, value: f64, text: Box<str> },
    #[error(
        "the network reads the categorical column {name:?} as a number, so it cannot be given \
         {value} for a category that the schema does not name; train with a one-hot encoder for \
         that column, or pass --missing-category COLUMN if benchmarks do not have {value} there"
    )]
    SentinelInNumericInput { name: String, value: f64 },
    #[error(
        "the model reads column {name:?} as a number, so its empty cells cannot be given the stated \
         category {text:?}; omit --missing-category COLUMN=TEXT for that column. If training filled \
         them with a number, make that an imputer step of the model, or train on the empty cells"
    )]
    MissingCategoryInNumericInput { name: String, text: String },
    #[error(transparent)]
    Network(#[from] FloatModelError),
    #[error(transparent)]
    ReboundFeature(#[from] ReboundFeature),
    #[error(transparent)]
    Forest(#[from] SourceForestError),
    #[error(transparent)]
    Category(#[from] CategoryError),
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
    pub const XGBOOST_SHORT_SETS: ImportError = describe_unsupported(
        "XGBoost before 1.7.3 predicts categories with codes from 32 up differently from how it \
         trained them; load, check and save the model with a later release",
    );
    pub const XGBOOST_PARALLEL_TREES: ImportError = describe_unsupported(
        "XGBoost before 1.6 does not save how many trees an iteration has; call \
         booster.set_attr(num_parallel_tree=\"1\"), with that parameter's value in training, and save \
         the model again",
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
        "the model does not say which columns its pandas categories belong to, and the benchmark's \
         columns do not decide it; pass a JSON file with --categories that has the list of each \
         column of type category, and null for each column of plain integers",
    );
    pub const UNKNOWN_SCORE: ImportError = describe_unsupported(
        "the model has a regression objective, a custom one or none, so its file does not say where \
         the classes divide; train a classifier or, if its output is log-odds, pass --threshold 0.5",
    );
    pub const ITERATIONS_OPTION: ImportError =
        describe_unsupported("--iterations applies only to XGBoost's JSON");
    pub const CATEGORIES_OPTION: ImportError = describe_unsupported(
        "--categories applies only to tree ensembles; export the encoder with the network",
    );
    pub const MISSING_VALUE_OPTION: ImportError = describe_unsupported(
        "--missing-value applies only to tree ensembles; export an imputer with the network",
    );
    pub const NO_PROBABILITY: ImportError = describe_unsupported(
        "--threshold needs a probability, which this objective does not give; omit it, or choose \
         the threshold with --validation and --metric",
    );
}
