//! Reads a model that another library saved, in a format that is recognized by its content.

mod assumptions;
mod catboost;
mod column_order;
mod columns;
mod decision;
mod error;
mod json;
mod lightgbm;
mod lightgbm_categories;
mod missing_value;
mod unmatched_hash;
mod unnamed_codes;
mod unnamed_sentinels;
mod xgboost;
mod xgboost_categories;

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::Read;
use std::path::Path;

use flate2::read::MultiGzDecoder;
use zkpot_model::FeatureSchema;

pub use self::assumptions::UnstatedFact;
pub use self::column_order::OrderEvidence;
pub use self::decision::find_positive_class;
pub use self::error::ImportError;
use self::error::unsupported;
pub use self::json::parse_category_lists;
pub(crate) use self::missing_value::{MissingValueRecord, USUAL_SENTINELS};
use crate::names::match_names;
use crate::{CategoryBindings, SourceForest, SourceModel, Threshold, onnx};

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
    /// By column, its categories in the order of the model's codes, or `None` if the model takes
    /// the column's own integers.
    pub categories: BTreeMap<String, Option<Vec<String>>>,
    /// By column, the category that the model takes for a missing cell, or `None` if there is none.
    pub missing_categories: BTreeMap<String, Option<String>>,
    /// The number that a forest reads as missing, or NaN if there is none.
    pub missing_value: Option<f64>,
    /// The boosting iterations of an XGBoost model that predict.
    pub iteration_count: Option<usize>,
}

impl ImportOptions {
    /// Refuses a statement about a column that `schema` lacks.
    fn check_column_names(&self, schema: &FeatureSchema) -> Result<(), ImportError> {
        let names = Vec::from_iter(schema.get_columns().iter().map(|column| column.name.as_str()));
        let mut stated_names = self.categories.keys().chain(self.missing_categories.keys());
        stated_names.find(|name| match_names(&names, name).len() != 1).map_or(Ok(()), |name| {
            Err(ImportError::StatedColumn { name: name.clone(), columns: names.join(", ") })
        })
    }

    /// Returns [`Self::categories`] by the index of their column in `schema`.
    pub(crate) fn index_categories(
        &self,
        schema: &FeatureSchema,
    ) -> HashMap<usize, Option<&Vec<String>>> {
        let names = Vec::from_iter(schema.get_columns().iter().map(|column| column.name.as_str()));
        let entries = self.categories.iter().flat_map(|(name, list)| {
            match_names(&names, name).into_iter().map(|index| (index, list.as_ref()))
        });
        entries.collect()
    }

    /// Returns the entry of [`Self::missing_categories`] for the column of `schema` at `column_index`.
    fn find_missing_category(
        &self,
        schema: &FeatureSchema,
        column_index: usize,
    ) -> Option<Option<&String>> {
        let mut entries = self.missing_categories.iter();
        let entry = entries.find(|(name, _)| {
            let names = Vec::from_iter(schema.get_columns().iter().map(|column| &column.name));
            match_names(&names, name) == [column_index]
        });
        entry.map(|(_, text)| text.as_ref())
    }

    fn refuse_iteration_count(&self) -> Result<(), ImportError> {
        self.iteration_count.map_or(Ok(()), |_| Err(unsupported::ITERATIONS_OPTION))
    }
}

/// A source model, and what its file has left to the importer.
#[derive(Debug)]
pub struct ImportedModel {
    /// The model as the importer has read it.
    pub source: SourceModel,
    /// The model's categories.
    pub categories: CategoryBindings,
    /// Whether neither the file nor the user names the model's columns.
    pub is_column_order_assumed: bool,
    /// Whether neither the file nor the user says at which score the classes divide.
    pub is_boundary_assumed: bool,
    /// The forest without the replacements that the options for missing values add, if any is stated.
    /// It shows which splits take a column's own numbers.
    pub(crate) file_forest: Option<Box<SourceForest>>,
    /// The model before its unnamed categories were read as those of `sentinel_columns`.
    pub(crate) source_without_sentinels: Option<Box<SourceModel>>,
    pub(crate) hashed_columns: Vec<unmatched_hash::HashedColumn>,
    pub(crate) missing_value_record: MissingValueRecord,
    /// The columns whose categories the file may have lost.
    pub(crate) unstated_column_indexes: Vec<usize>,
    /// Whether neither the file nor the user says which class is positive.
    pub(crate) is_class_order_assumed: bool,
    /// The index of each column whose unnamed categories are read as a sentinel, and that number.
    pub(crate) sentinel_columns: Vec<(usize, f64)>,
    /// The same for each column in which a `missing_value` of NaN limits the sentinel to empty
    /// cells, although the user may have passed it only because the file omits that number.
    pub(crate) limited_sentinel_columns: Vec<(usize, f64)>,
    /// The same for each column whose stated number is no usual sentinel, and which only empty cells get
    /// unless the rows have none.
    pub(crate) unusual_sentinel_columns: Vec<(usize, f64)>,
    /// The index of each column whose stated category only empty cells get, and its text. A cell with
    /// that text is unseen in the source model too, so no comparison would count it.
    pub(crate) empty_cell_categories: Vec<(usize, String)>,
    pub(crate) unnamed_codes: Vec<unnamed_codes::UnnamedCode>,
}

impl ImportedModel {
    /// Returns a model whose file leaves nothing open.
    pub(crate) fn new(categories: CategoryBindings, source: impl Into<SourceModel>) -> Self {
        Self {
            source: source.into(),
            categories,
            is_column_order_assumed: false,
            is_boundary_assumed: false,
            file_forest: None,
            source_without_sentinels: None,
            hashed_columns: Vec::new(),
            sentinel_columns: Vec::new(),
            limited_sentinel_columns: Vec::new(),
            unusual_sentinel_columns: Vec::new(),
            empty_cell_categories: Vec::new(),
            unnamed_codes: Vec::new(),
            missing_value_record: MissingValueRecord::Complete,
            unstated_column_indexes: Vec::new(),
            is_class_order_assumed: false,
        }
    }
}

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
    model.apply_sentinel_categories(schema, options, &applied_indexes)?;
    model.check_missing_categories(schema, options)?;
    model.unnamed_codes = model.list_unnamed_codes(schema, options);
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
