//! The errors of the ONNX importer. Text from the file is printed quoted and escaped.

use std::io;

use zkpot_model::ArchitectureError;
use zkpot_train::{CategoryError, FloatModelError, SourceForestError};

/// An ONNX file that cannot be imported.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum OnnxError {
    #[error(transparent)]
    ReboundFeature(#[from] zkpot_tables::ReboundFeature),
    #[error("the graph has {actual} nodes, inputs and outputs, above the limit of {max}")]
    NodeCount { actual: usize, max: usize },
    #[error(
        "input {names:?} takes {actual} features, but {expected} are selected; train on the \
         benchmark's columns, or list the model's columns in order with --input-columns"
    )]
    FeatureCount { names: String, expected: usize, actual: usize },
    #[error(
        "input {name:?} matches no single column of the benchmark, which has {columns:?}, or only \
         that of another input; rename the input, or list the model's columns in order with --input-columns"
    )]
    UnknownColumn { name: String, columns: String },
    #[error(
        "input {name:?} takes all features, but the graph also has the inputs {others:?}, whose \
         values the exporter left out; export them as constants (for Keras, with \
         tf2onnx.convert.from_keras)"
    )]
    UnboundInputs { name: String, others: Vec<String> },
    #[error("node {name:?} ({}): {cause}", operator.escape_debug())]
    Node { name: String, operator: String, cause: NodeError },
    #[error("tensor {name:?}: {cause}")]
    Tensor { name: String, cause: NodeError },
    #[error(
        "the model reads column {name:?} as a number, but it has categories such as {category:?}; \
         export the encoder together with the classifier"
    )]
    TextAsNumber { name: String, category: String },
    #[error(
        "the model uses opset {actual} of domain {domain:?}, but this release of zkpot knows only \
         those up to {max}; export it with one of those"
    )]
    OperatorSet { domain: String, actual: i64, max: i64 },
    #[error("the graph has no output that depends on its inputs")]
    NoOutput,
    #[error("outputs {first:?} and {second:?} disagree; export the model with one of them")]
    AmbiguousOutputs { first: String, second: String },
    #[error("--threshold needs a probability or logit output, but the model outputs only a label")]
    LabelOnly,
    #[error("the model's classes are {classes:?}; name the positive one with --positive-label")]
    PositiveClass { classes: [String; 2] },
    #[error(transparent)]
    Model(#[from] FloatModelError),
}

/// Why a node cannot be folded into the model.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum NodeError {
    #[error("{remedy}")]
    Unsupported { remedy: &'static str },
    #[error("{0}; train a network within these limits")]
    Architecture(#[from] ArchitectureError),
    #[error(transparent)]
    Forest(#[from] SourceForestError),
    #[error(
        "it reads column {name:?} as categories, but the benchmark has it as a number; train on the \
         number, or have the benchmark created with --categorical-column {name:?}"
    )]
    NumericColumn { name: String },
    #[error(transparent)]
    Category(#[from] CategoryError),
    #[error("the only logarithm of column {name:?} that can be proven is log1p; use log(1 + x)")]
    Logarithm { name: String },
    #[error("the logarithm of column {name:?} needs a benchmark whose feature schema has format 2")]
    LogarithmOnFormat1 { name: String },
    #[error("found {actual} class scores; train a binary classifier, with 1 or 2 outputs")]
    ClassCount { actual: usize },
    #[error(
        "a parameter is NaN or infinite; check for diverged training and for a scaler that divides \
         by a variance of 0"
    )]
    NonFinite,
    #[error("the tensors exceed the limit of {max} values; use narrower layers")]
    TooLarge { max: usize },
    #[error("the shapes {first:?} and {second:?} of one row's tensors are incompatible")]
    ShapeMismatch { first: Vec<usize>, second: Vec<usize> },
    #[error("the tensor {name:?} is not defined by an earlier node; export the model again")]
    UndefinedTensor { name: String },
    #[error("the attribute {name:?} is not supported; export the model with opset 13 or later")]
    UnknownAttribute { name: String },
    #[error("the {item} is missing or invalid; export the model again")]
    Malformed { item: &'static str },
    #[error(
        "tensor {name:?} has the ONNX data type {data_type}; export the model in float32 or \
         float64, without quantization"
    )]
    DataType { name: String, data_type: i32 },
    #[error("the weights file {location:?} is outside the model's directory; move it there")]
    ExternalPath { location: String },
    #[error("cannot read the weights file {location:?}, which must be beside the model: {cause}")]
    ExternalFile { location: String, cause: io::Error },
}

/// The unsupported constructs, each with its remedy.
pub(super) mod unsupported {
    use super::NodeError;

    const fn describe_unsupported(remedy: &'static str) -> NodeError {
        NodeError::Unsupported { remedy }
    }

    pub const TREE_PREPROCESSING: NodeError = describe_unsupported(
        "before a tree ensemble, each step must act on one column at a time, as scalers, imputers \
         and encoders do; drop this step, or make its results columns of the benchmark",
    );
    pub const STACKED_TREES: NodeError = describe_unsupported(
        "a tree ensemble that feeds or follows another model cannot be proven; export it alone",
    );
    pub const SEVERAL_ENSEMBLES: NodeError = describe_unsupported(
        "several tree classifiers, as in bagging, voting or AdaBoost, cannot be proven together; \
         export one random forest or boosted model (calibrate with ensemble=False)",
    );
    pub const TREE_AGGREGATION: NodeError =
        describe_unsupported("only the sum or the average of trees can be proven");
    pub const TREE_BASE_VALUES: NodeError = describe_unsupported(
        "ONNX runtimes disagree on two base values for the weights of one class; export the model \
         with one",
    );
    pub const TREE_REGRESSOR: NodeError = describe_unsupported(
        "a regressor has no classes; train a classifier or, if this output is a classifier's \
         log-odds, pass --threshold 0.5",
    );
    pub const ACTIVATION: NodeError =
        describe_unsupported("this activation cannot be proven; use ReLU in every hidden layer");
    pub const HIDDEN_SIGMOID: NodeError = describe_unsupported(
        "it takes the result of a sigmoid, comparison or other nonlinear function, which is \
         supported only on the model's final score; use ReLU in every hidden layer",
    );
    pub const SINGLE_SCORE: NodeError = describe_unsupported(
        "its axis does not hold two class scores; use the class axis, or a sigmoid on a single logit",
    );
    pub const QUANTIZED: NodeError =
        describe_unsupported("the model is already quantized; import the float model instead");
    pub const TRAINING_MODE: NodeError = describe_unsupported(
        "the model was exported in training mode; call model.eval() before exporting",
    );
    pub const BRANCHES: NodeError = describe_unsupported(
        "it joins different layers, as a skip connection does; use a single chain of layers",
    );
    pub const NONLINEAR: NodeError = describe_unsupported(
        "it is not an affine function of the features or of their log1p; compute such features before training, as \
         columns of the benchmark",
    );
    pub const NOT_MONOTONE: NodeError = describe_unsupported(
        "it is not a monotone function of one score; output the logits instead, or compare them",
    );
    pub const ENSEMBLE: NodeError = describe_unsupported(
        "it adds nonlinear functions of different scores, as an ensemble or a sigmoid layer does; \
         export one classifier (calibrate with ensemble=False), with ReLU in every hidden layer",
    );
    pub const INTEGER_ARITHMETIC: NodeError = describe_unsupported(
        "it truncates values that depend on the features to integers; compute in float32 or \
         float64, or make the truncated values columns of the benchmark",
    );
    pub const IMPUTER: NodeError = describe_unsupported(
        "an imputer must replace NaN, with one value per column, before any step that mixes columns",
    );
    pub const ENCODER: NodeError = describe_unsupported(
        "an encoder must read a categorical column, with at most an imputer before it",
    );
    pub const KERNEL: NodeError =
        describe_unsupported("only the linear kernel can be proven; train with kernel=\"linear\"");
    pub const UNSPECIFIED_SCORES: NodeError = describe_unsupported(
        "ONNX runtimes disagree on the class scores of this form of the operator; output its label \
         and omit --threshold",
    );
    pub const NOT_A_SCORE: NodeError = describe_unsupported(
        "it is not a label, probability, log-probability or logit; compare it with a threshold in \
         the graph",
    );
    pub const CONSTANT_DECISION: NodeError = describe_unsupported(
        "it predicts the same class for every row; use a threshold within the range of the score",
    );
    pub const REGRESSOR: NodeError = describe_unsupported(
        "a regressor has no classes; train a classifier, such as LogisticRegression",
    );
    pub const OPERATOR: NodeError = describe_unsupported(
        "this operator is not supported; use affine preprocessing (scalers, PCA, column \
         selection), linear layers, batch normalization and ReLU",
    );
}

pub(super) fn describe_unsupported(operator: &str) -> NodeError {
    match operator {
        "LeakyRelu" | "PRelu" | "Elu" | "Selu" | "Celu" | "Gelu" | "Erf" | "Mish" | "Swish"
        | "HardSwish" | "ThresholdedRelu" => unsupported::ACTIVATION,
        "LinearRegressor" | "SVMRegressor" => unsupported::REGRESSOR,
        "MatMulInteger" => unsupported::QUANTIZED,
        _ if operator.to_lowercase().contains("quantize") || operator.starts_with("QLinear") => {
            unsupported::QUANTIZED
        }
        _ => unsupported::OPERATOR,
    }
}
