//! Recognizes the format of a model by its content, and applies the options that all formats share.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use flate2::read::MultiGzDecoder;
use zkpot_model::FeatureSchema;
use zkpot_train::{SourceForest, SourceModel};

use crate::error::{ImportError, unsupported};
use crate::imported_model::ImportedModel;
use crate::json::BYTE_ORDER_MARK;
use crate::missing_value::MissingValueRecord;
use crate::options::ImportOptions;
use crate::{json, lightgbm, onnx};

/// The limit on a model file, before and after decompression.
const MAX_FILE_LENGTH: u64 = 256 << 20;
const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];

/// Reads `bytes` as a model over the columns of `schema`. They are LightGBM text, XGBoost JSON,
/// CatBoost JSON or ONNX, and may be gzipped.
pub fn import_model(
    bytes: &[u8],
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<ImportedModel, ImportError> {
    import_content(&read_limited(bytes)?, None, schema, options)
}

/// Equals [`import_model`] for the file at `path`, whose ONNX weights may be in files beside it.
pub fn import_model_file(
    path: &Path,
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<ImportedModel, ImportError> {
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
) -> Result<ImportedModel, ImportError> {
    let decompressed =
        bytes.starts_with(GZIP_MAGIC).then(|| decompress_bytes(bytes)).transpose()?;
    let bytes = decompressed.as_deref().unwrap_or(bytes);
    options.check_column_names(schema)?;
    let mut model = match bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes).trim_ascii_start() {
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
            let (graph, producer_name) =
                onnx::decode_graph(bytes)?.ok_or(ImportError::UnknownFormat)?;
            options.refuse_iteration_count()?;
            let model = onnx::import_graph(&graph, &producer_name, directory, schema, options)?;
            if matches!(model.source, SourceModel::Network(_))
                && options.categories.values().any(Option::is_some)
            {
                return Err(unsupported::CATEGORIES_OPTION);
            }
            Ok(model)
        }
    }?;
    model.is_column_order_assumed &= schema.get_feature_count() > 1;
    if let SourceModel::Forest(forest) = &model.source
        && (options.missing_value.is_some() || !options.missing_categories.is_empty())
    {
        model.file_forest = Some(Box::new(forest.clone()));
    }
    if let Some(value) = options.missing_value {
        model.source = match model.source {
            source if value.is_nan() => source,
            SourceModel::Forest(forest) => forest.with_missing_value(value).into(),
            SourceModel::Network(_) => return Err(unsupported::MISSING_VALUE_OPTION),
        };
    }
    let mut applied_indexes = Vec::new();
    if let SourceModel::Forest(mut forest) = model.source {
        applied_indexes = apply_missing_categories(&mut forest, schema, options)?;
        model.source = forest.with_float16_columns(schema).into();
    }
    model.unnamed_codes = model.list_unnamed_codes(schema, options, &applied_indexes);
    model.apply_sentinel_categories(schema, options, &applied_indexes)?;
    model.check_missing_categories(schema, options)?;
    if options.missing_value.is_some() {
        model.missing_value_record = MissingValueRecord::Complete;
    }
    Ok(model)
}

/// Makes the user state what the unnamed categories of a column are, if they include a number that
/// `forest` reads as missing. Returns the indexes of the columns in which they are that number.
fn apply_missing_categories(
    forest: &mut SourceForest,
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<Vec<usize>, ImportError> {
    let mut applied_indexes = Vec::new();
    for (index, column) in schema.get_columns().iter().enumerate() {
        let values = forest.list_unnamed_missing_values(index, column);
        let Some(&value) = values.first() else { continue };
        let stated_text = match options.find_missing_category(schema, index) {
            Some(None) => continue,
            entry => entry.flatten(),
        };
        let stated_value = stated_text.and_then(|text| text.trim().parse::<f32>().ok());
        match values.into_iter().find(|&value| Some(value as f32) == stated_value) {
            Some(value) => forest.replace_unnamed_categories(index, value),
            None => {
                let (name, value) = (column.name.clone(), value as f32);
                return Err(ImportError::UnnamedMissingValue { name, value });
            }
        }
        applied_indexes.push(index);
    }
    Ok(applied_indexes)
}
