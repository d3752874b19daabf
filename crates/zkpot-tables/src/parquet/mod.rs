//! Reads a Parquet file, or the directory of part files that Spark writes.

mod column;
mod footer;
mod pages;

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};

use parquet::file::metadata::ParquetStatisticsPolicy;
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use parquet::file::serialized_reader::ReadOptionsBuilder;
use serde_json::Value;
use zkpot_model::FeatureSchema;

use self::column::{Cell, CellReader};
use crate::cell::{DecimalMark, NumberFormat};
use crate::columns::{ColumnSelection, Columns};
use crate::error::{CellError, RowLocation, TableErrorKind, abbreviate_text};
use crate::float16;
use crate::options::TableOptions;
use crate::rows::Rows;

/// The magic number and the first byte of a Thrift struct, which no CSV header has.
pub(super) const FILE_PREFIX: &[u8] = b"PAR1\x15";
pub(super) const ENCRYPTED_FILE_PREFIX: &[u8] = b"PARE";
/// The number of rows that are transposed at a time, few enough to stay in the processor's cache.
const BATCH_ROW_COUNT: usize = 1024;
/// The most digits of a number in a file's name that is compared by its value.
const PART_NUMBER_LENGTH: usize = 20;

pub(super) fn read_rows<T: Clone + Default>(
    path: &Path,
    selection: &ColumnSelection,
    options: &TableOptions,
    convert_feature: impl Fn(usize, f64) -> T,
) -> Result<Rows<T>, TableErrorKind> {
    let mut table = None;
    let mut append_file = |path: &Path| {
        let file = open_file(path)?;
        let fields = file.metadata().file_metadata().schema().get_fields();
        let header = Vec::from_iter(fields.iter().map(|field| field.name().trim().to_owned()));
        if table.as_ref().is_some_and(|(first_header, _)| *first_header != header) {
            return Err(TableErrorKind::OtherColumns);
        }
        let columns = Columns::select_columns(&header, &list_unnamed_indexes(&file), selection)?;
        let (_, rows) = table.get_or_insert_with(|| {
            let mut rows = Rows::new(&header, &columns, selection);
            for (index, _) in columns.iter_features(true) {
                rows.set_category_format(index, NumberFormat::new_known(DecimalMark::Point));
            }
            (header.clone(), rows)
        });
        let mut converter = RowConverter {
            exact_float16_flags: vec![None; columns.features.len()],
            header,
            columns,
            schema: selection.schema,
            options,
            admits_missing_values: selection.admits_missing_values(),
            convert_feature: &convert_feature,
            rows,
            row_count: 0,
        };
        (0..file.num_row_groups())
            .try_for_each(|index| converter.append_row_group(&*file.get_row_group(index)?))
    };
    if path.is_dir() {
        for name in list_part_names(path)? {
            catch_decoder_panic(|| append_file(&path.join(&name)))
                .map_err(|cause| TableErrorKind::Part { name, cause: cause.into() })?;
        }
    } else {
        catch_decoder_panic(|| append_file(path))?;
    }
    table.map(|(_, rows)| rows).ok_or(TableErrorKind::NoRows)
}

/// The `parquet` crate panics on some damaged pages instead of returning an error.
fn catch_decoder_panic(
    read_file: impl FnOnce() -> Result<(), TableErrorKind>,
) -> Result<(), TableErrorKind> {
    catch_unwind(AssertUnwindSafe(read_file)).unwrap_or_else(|_| {
        Err(TableErrorKind::InvalidParquet { cause: "a page cannot be decoded".into() })
    })
}

/// Returns the sorted names in `directory`, without hidden files and markers such as `_SUCCESS`.
/// A marker directory, such as Delta Lake's log, is kept, because the files beside it may be stale.
fn list_part_names(directory: &Path) -> std::io::Result<Vec<PathBuf>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        match name.as_encoded_bytes() {
            [b'.', ..] => {}
            [b'_', ..] if !directory.join(&name).is_dir() => {}
            _ => names.push(PathBuf::from(name)),
        }
    }
    names.sort_unstable();
    // Names of one length are already padded, and their numbers may be hexadecimal, as in Polars.
    if names.iter().any(|name| name.as_os_str().len() != names[0].as_os_str().len()) {
        names.sort_by_cached_key(|name| pad_numbers(name));
    }
    Ok(names)
}

/// Returns `name` with zeros before each number, so that `part.2` sorts before `part.10`.
fn pad_numbers(name: &Path) -> Vec<u8> {
    let bytes = name.as_os_str().as_encoded_bytes();
    let runs = bytes.chunk_by(|first, second| first.is_ascii_digit() && second.is_ascii_digit());
    let padded_runs = runs.flat_map(|run| {
        let length = if run[0].is_ascii_digit() { PART_NUMBER_LENGTH } else { 0 };
        std::iter::repeat_n(&b'0', length.saturating_sub(run.len())).chain(run)
    });
    padded_runs.copied().collect()
}

/// Returns the index columns in the metadata of pandas whose names fastparquet or Dask has generated.
fn list_unnamed_indexes(file: &SerializedFileReader<File>) -> Vec<String> {
    let mut entries = file.metadata().file_metadata().key_value_metadata().into_iter().flatten();
    let json = entries.find(|entry| entry.key == "pandas").and_then(|entry| entry.value.as_deref());
    let metadata: Value = json.and_then(|json| serde_json::from_str(json).ok()).unwrap_or_default();
    let is_generated = |name: &&str| {
        ["index", "__null_dask_index__"].contains(name)
            || name.strip_prefix("level_").is_some_and(|level| level.parse::<u8>().is_ok())
    };
    let names =
        metadata["index_columns"].as_array().into_iter().flatten().filter_map(Value::as_str);
    names.filter(is_generated).map(String::from).collect()
}

fn open_file(path: &Path) -> Result<SerializedFileReader<File>, TableErrorKind> {
    let file = File::open(path)?;
    if path.is_dir() {
        return Err(TableErrorKind::Subdirectory);
    } else if !BufReader::new(&file).fill_buf()?.starts_with(FILE_PREFIX) {
        return Err(TableErrorKind::NotParquet);
    }
    // No statistic is needed, so none that a writer has encoded in its own way may stop the reader.
    let mut options = ReadOptionsBuilder::new()
        .with_column_stats_policy(ParquetStatisticsPolicy::SkipAll)
        .with_encoding_stats_policy(ParquetStatisticsPolicy::SkipAll)
        .with_size_stats_policy(ParquetStatisticsPolicy::SkipAll);
    if let Some(schema) = footer::read_applicable_schema(&file) {
        options = options.with_parquet_schema(schema);
    }
    Ok(SerializedFileReader::new_with_options(file, options.build())?)
}

/// Appends the rows of one file to `rows`.
struct RowConverter<'a, T, F> {
    header: Vec<String>,
    columns: Columns,
    schema: Option<&'a FeatureSchema>,
    options: &'a TableOptions,
    admits_missing_values: bool,
    convert_feature: F,
    rows: &'a mut Rows<T>,
    /// [`float16::has_exact_values`] of each feature, once it is needed.
    exact_float16_flags: Vec<Option<bool>>,
    /// The number of this file's rows that have been appended.
    row_count: usize,
}

impl<T: Clone + Default, F: Fn(usize, f64) -> T> RowConverter<'_, T, F> {
    fn append_row_group(&mut self, group: &dyn RowGroupReader) -> Result<(), TableErrorKind> {
        let row_count = usize::try_from(group.metadata().num_rows()).unwrap_or(usize::MAX);
        self.rows.check_capacity(row_count, self.options)?;
        let feature_readers =
            self.columns.features.iter().map(|&index| CellReader::new(group, index));
        let mut feature_readers: Vec<_> = feature_readers.collect::<Result<_, _>>()?;
        let mut label_reader = CellReader::new(group, self.columns.label)?;
        (0..row_count).step_by(BATCH_ROW_COUNT).try_for_each(|start| {
            self.append_batch(
                &mut feature_readers,
                &mut label_reader,
                BATCH_ROW_COUNT.min(row_count - start),
            )
        })
    }

    fn append_batch(
        &mut self,
        feature_readers: &mut [CellReader],
        label_reader: &mut CellReader,
        batch_row_count: usize,
    ) -> Result<(), TableErrorKind> {
        let describe_cell =
            |row_index: usize, column_index: usize, cell: &Cell, cause| TableErrorKind::Cell {
                location: RowLocation::Row(self.row_count + row_index + 1),
                column: self.header[column_index].clone(),
                value: abbreviate_text(&cell.to_text(), 60),
                cause,
            };
        let (feature_count, mut missing_number_count) = (feature_readers.len(), 0);
        self.rows.append_features(batch_row_count, self.options)?;
        for (index, reader) in feature_readers.iter_mut().enumerate() {
            let is_categorical = self.columns.categorical_flags[index];
            let column = self.schema.map(|schema| &schema.get_columns()[index]);
            let mut cells = reader.read_cells(batch_row_count)?;
            let has_float16 = cells.iter().any(|cell| matches!(cell, Cell::Float16(_)));
            if has_float16 && is_categorical {
                let schema_values = column.map(float16::list_value_bits).unwrap_or_default();
                for cell in &mut cells {
                    if let Cell::Float16(value) = *cell {
                        *cell = Cell::Number(float16::to_category_number(value, &schema_values));
                    }
                }
            } else if has_float16 {
                let is_exact = *self.exact_float16_flags[index]
                    .get_or_insert_with(|| column.is_some_and(float16::has_exact_values));
                cells.iter_mut().for_each(|cell| cell.widen_float16(is_exact));
            }
            if is_categorical && cells.iter().any(|cell| matches!(cell, Cell::Text(_))) {
                // A text such as `1 234` gets the name that it has in the data frame's CSV file.
                let default_format = NumberFormat {
                    decimal_mark: Some(DecimalMark::Point),
                    is_grouping_known: false,
                    is_fraction_known: column.is_none(),
                    has_bare_integers: false,
                };
                let format =
                    self.options.decimal_mark.map_or(default_format, NumberFormat::new_known);
                self.rows.set_category_format(index, format);
            }
            for (row_index, cell) in cells.iter().enumerate() {
                let value = match is_categorical {
                    true if matches!(cell, Cell::Binary) => Err(CellError::Binary),
                    true => self.rows.index_category(index, &cell.to_category()),
                    false => cell.to_feature(self.options.decimal_mark, column),
                };
                let value = match value {
                    Err(CellError::Missing) if self.admits_missing_values => {
                        missing_number_count += 1;
                        f64::NAN
                    }
                    value => value.map_err(|cause| {
                        describe_cell(row_index, self.columns.features[index], cell, cause)
                    })?,
                };
                self.rows.get_new_features()[row_index * feature_count + index] =
                    (self.convert_feature)(index, value);
            }
        }
        for (row_index, cell) in label_reader.read_cells(batch_row_count)?.iter().enumerate() {
            let result = self.rows.append_label(&cell.to_text(), self.options);
            result.map_err(|cause| describe_cell(row_index, self.columns.label, cell, cause))?;
        }
        self.rows.count_missing_numbers(missing_number_count, self.options);
        self.row_count += batch_row_count;
        Ok(())
    }
}
