//! The data that a proof is about: a [`Benchmark`] of quantized rows and a [`Model`].
//!
//! Every type validates its invariants on construction and on decoding.
//! [`Model::compute_score`] is the reference inference that defines a model's score.

mod architecture;
mod benchmark;
mod decoding;
mod family;
mod forest;
mod inputs;
mod model;
mod schema;
mod score;
mod statement;
mod verification_time;

pub use architecture::{Architecture, ArchitectureError, LayerShape};
pub use benchmark::{Benchmark, BenchmarkError};
pub use decoding::decode_bounded;
pub use family::{Model, PrivateModel};
pub use forest::{
    Forest, ForestError, ForestShape, ForestShapeError, MARGIN_BITS, Node, Predicate, Slot, Split,
    SplitTest, Tree, TreeError,
};
pub use inputs::{
    INPUT_UNIT, Input, InputGroup, InputKind, InputOptions, NetworkInputs, WIDE_INPUT_BITS,
    WIDE_INPUT_SCALE, compute_logarithm,
};
pub use model::{IntegerLayer, IntegerModel, ModelError};
pub use schema::{
    CODE_COUNT, ColumnEncoding, FeatureColumn, FeatureSchema, Knot, Knots, KnotsError,
    MAX_CATEGORY_COUNT, MAX_NAME_LENGTH, MISSING_CODE, OTHER_CATEGORY_CODE, SchemaError,
    normalize_category, to_code, to_feature,
};
pub use score::ConfusionMatrix;
pub use statement::{MAX_PROOF_LENGTH, ModelShape, ProofContext, ProofVersion, Statement};
pub use verification_time::MAX_DEFAULT_VERIFICATION_TIME;

/// The largest number of rows in a benchmark.
pub const MAX_ROW_COUNT: usize = 1 << 20;
/// The largest number of features.
pub const MAX_FEATURE_COUNT: usize = 1024;
/// The largest number of features under proof version 2.
pub const MAX_VERSION_2_FEATURE_COUNT: usize = 512;
/// The largest number of features in a schema of format 1, and under rules version 1.
pub const MAX_FORMAT_1_FEATURE_COUNT: usize = 128;
/// The largest number of inputs of a network.
pub const MAX_INPUT_COUNT: usize = 4096;
/// The largest number of hidden layers.
pub const MAX_HIDDEN_LAYER_COUNT: usize = 3;
/// The largest number of units in one hidden layer.
pub const MAX_LAYER_WIDTH: usize = 128;
/// The signed width of a quantized feature.
pub const FEATURE_BITS: u32 = 14;
/// The largest magnitude of a quantized feature.
pub const MAX_FEATURE_MAGNITUDE: i16 = (1 << (FEATURE_BITS - 1)) - 1;

/// Returns the SHA-256 of `domain` followed by the Borsh encoding of `value`.
fn compute_digest(domain: &[u8], value: &impl borsh::BorshSerialize) -> [u8; 32] {
    use sha2::Digest;
    let encoding = borsh::to_vec(value).expect("validated values have a Borsh encoding");
    sha2::Sha256::new_with_prefix(domain).chain_update(encoding).finalize().into()
}

/// Reports a violated invariant as a decoding error.
fn to_decoding_error(error: impl std::error::Error + Send + Sync + 'static) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, error)
}
