//! Reads a model that another library saved, in a format that is recognized by its content.

mod catboost;
mod columns;
mod decision;
mod error;
mod json;
mod lightgbm;
mod xgboost;
mod xgboost_categories;

use std::fs::File;
use std::io::Read;
use std::path::Path;

use flate2::read::MultiGzDecoder;
use zkpot_model::FeatureSchema;

pub use self::decision::find_positive_class;
pub use self::error::ImportError;
use self::error::unsupported;
use crate::{SourceModel, Threshold, onnx};

/// The limit on a model file, before and after decompression.
const MAX_FILE_LENGTH: u64 = 128 << 20;
const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The parameters of [`import_model`].
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// The schema's columns that the model takes, in its order. If this is empty, they are matched
    /// by name if the model has names, and are otherwise all columns in the schema's order.
    pub input_columns: Vec<String>,
    /// The positive class, if the model's classes are not 1 and 0 or Boolean words.
    pub positive_label: Option<String>,
    /// The labels of classes 0 and 1 in a LightGBM or XGBoost model, whose file lacks them.
    pub classes: Option<[String; 2]>,
    /// Replaces the model's own decision rule.
    pub threshold: Option<Threshold>,
}

/// Reads `bytes` as a model over the columns of `schema`. They are LightGBM text, XGBoost JSON,
/// CatBoost JSON or ONNX, and may be gzipped.
pub fn import_model(
    bytes: &[u8],
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<SourceModel, ImportError> {
    import_content(&read_limited(bytes)?, None, schema, options)
}

/// Equals [`import_model`] for the file at `path`, whose ONNX weights may be in files beside it.
pub fn import_model_file(
    path: &Path,
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<SourceModel, ImportError> {
    let bytes = read_limited(File::open(path)?)?;
    let directory = std::path::absolute(path)?.with_file_name("").canonicalize()?;
    import_content(&bytes, Some(&directory), schema, options)
}

fn read_limited(reader: impl Read) -> Result<Vec<u8>, ImportError> {
    let mut bytes = Vec::new();
    if reader.take(MAX_FILE_LENGTH + 1).read_to_end(&mut bytes)? as u64 > MAX_FILE_LENGTH {
        return Err(ImportError::TooLarge { max_length: MAX_FILE_LENGTH });
    }
    Ok(bytes)
}

fn decompress_bytes(bytes: &[u8]) -> Result<Vec<u8>, ImportError> {
    read_limited(MultiGzDecoder::new(bytes)).map_err(|error| match error {
        ImportError::Io(cause) => ImportError::Gzip(cause),
        other => other,
    })
}

fn import_content(
    bytes: &[u8],
    directory: Option<&Path>,
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<SourceModel, ImportError> {
    let decompressed =
        bytes.starts_with(GZIP_MAGIC).then(|| decompress_bytes(bytes)).transpose()?;
    let bytes = decompressed.as_deref().unwrap_or(bytes);
    let forest = match bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes).trim_ascii_start() {
        text @ [b't', b'r', b'e', b'e', b'\r' | b'\n', ..] => {
            lightgbm::import_forest(text, schema, options)
        }
        [b'{', b'L' | b'i' | b'U', ..] | [b'b', b'i', b'n', b'f', ..] => {
            Err(unsupported::XGBOOST_BINARY)
        }
        text @ [b'{', ..] => json::import_forest(text, schema, options),
        [b'[', ..] => Err(unsupported::JSON_DUMP),
        [b'C', b'B', b'M', b'1', ..] => Err(unsupported::CATBOOST_BINARY),
        [0x80, 2..=5, ..] | [b'P', b'K', 3, 4, ..] => Err(unsupported::PICKLE),
        _ => {
            let graph = onnx::decode_graph(bytes)?.ok_or(ImportError::UnknownFormat)?;
            return Ok(onnx::import_graph(&graph, directory, schema, options)?);
        }
    };
    forest.map(SourceModel::Forest)
}
