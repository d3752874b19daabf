//! Decodes one column of a row group to numbers or text.

use std::borrow::Cow;

use parquet::basic::{Compression, ConvertedType, LogicalType};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::errors::ParquetError;
use parquet::file::reader::RowGroupReader;
use parquet::schema::types::ColumnDescriptor;

use crate::table::cell::{check_feature, parse_feature, trim_cell};
use crate::table::{CellError, DecimalMark, TableErrorKind};

/// A value of any supported type. Null is NaN.
pub(super) enum Cell {
    Number(f64),
    /// An integer is exact as a category.
    Integer(i128),
    Boolean(bool),
    Text(String),
}

impl Cell {
    /// Text is parsed as a CSV cell is.
    pub fn to_feature(&self, decimal_mark: Option<DecimalMark>) -> Result<f64, CellError> {
        match self {
            Self::Number(value) => check_feature(*value),
            Self::Integer(value) => Ok(*value as f64),
            Self::Boolean(value) => Ok(f64::from(*value)),
            Self::Text(text) => parse_feature(text, decimal_mark),
        }
    }

    /// Returns the cell as a label or for a message.
    pub fn to_text(&self) -> Cow<'_, str> {
        match self {
            Self::Number(value) => value.to_string().into(),
            Self::Integer(value) => value.to_string().into(),
            Self::Boolean(value) => u8::from(*value).to_string().into(),
            Self::Text(text) => text.into(),
        }
    }

    /// Returns the cell as a category, which is empty if it is missing.
    pub fn to_category(&self) -> Cow<'_, str> {
        match self {
            Self::Number(value) if value.is_nan() => "".into(),
            Self::Boolean(value) => value.to_string().into(),
            _ => self.to_text(),
        }
    }
}

/// How the physical values of a column are to be read.
#[derive(Clone, Copy)]
enum Annotation {
    None,
    Unsigned,
    Decimal { divisor: f64 },
    Float16,
}

impl Annotation {
    /// Returns the name of an unsupported type as the error.
    fn from_descriptor(descriptor: &ColumnDescriptor) -> Result<Self, String> {
        use ConvertedType as Converted;
        match (descriptor.logical_type_ref(), descriptor.converted_type()) {
            (Some(LogicalType::Float16), _) => Ok(Self::Float16),
            (Some(LogicalType::Timestamp(_)), _) => Err("TIMESTAMP".into()),
            _ if descriptor.physical_type() == parquet::basic::Type::INT96 => {
                Err("TIMESTAMP".into())
            }
            (_, Converted::DECIMAL) => {
                Ok(Self::Decimal { divisor: 10f64.powi(descriptor.type_scale()) })
            }
            (
                _,
                Converted::UINT_8 | Converted::UINT_16 | Converted::UINT_32 | Converted::UINT_64,
            ) => Ok(Self::Unsigned),
            (_, Converted::INT_8 | Converted::INT_16 | Converted::INT_32 | Converted::INT_64)
            | (_, Converted::UTF8 | Converted::ENUM)
            | (None | Some(LogicalType::Unknown), Converted::NONE) => Ok(Self::None),
            (Some(logical_type), Converted::NONE) => Err(format!("{logical_type:?}")),
            (_, converted_type) => Err(converted_type.to_string()),
        }
    }

    /// Takes the same bits as a `signed` and as an `unsigned` integer.
    fn convert_integer(self, signed: i64, unsigned: u64) -> Cell {
        match self {
            Self::Unsigned => Cell::Integer(unsigned.into()),
            Self::Decimal { divisor } => Cell::Number(signed as f64 / divisor),
            Self::None | Self::Float16 => Cell::Integer(signed.into()),
        }
    }

    fn convert_bytes(self, bytes: &[u8]) -> Cell {
        match (self, bytes) {
            (Self::Float16, &[low, high]) => {
                Cell::Number(half::f16::from_le_bytes([low, high]).into())
            }
            // A big-endian integer in two's complement.
            (Self::Decimal { divisor }, [first, others @ ..]) => {
                let append_byte = |value: f64, &byte: &u8| 256.0 * value + f64::from(byte);
                Cell::Number(others.iter().fold(first.cast_signed().into(), append_byte) / divisor)
            }
            _ => Cell::Text(trim_cell(&String::from_utf8_lossy(bytes)).to_owned()),
        }
    }
}

pub(super) struct CellReader {
    reader: ColumnReader,
    annotation: Annotation,
}

impl CellReader {
    /// Opens the top-level field at `field_index`.
    pub fn new(group: &dyn RowGroupReader, field_index: usize) -> Result<Self, TableErrorKind> {
        let schema = group.metadata().schema_descr();
        let field = &schema.root_schema().get_fields()[field_index];
        let describe_type =
            |type_name| TableErrorKind::ColumnType { name: field.name().into(), type_name };
        let leaf_index = (0..schema.num_columns())
            .find(|&index| schema.get_column_root_idx(index) == field_index)
            .filter(|&index| field.is_primitive() && schema.column(index).max_rep_level() == 0)
            .ok_or_else(|| describe_type("LIST, MAP or STRUCT".into()))?;
        let annotation =
            Annotation::from_descriptor(&schema.column(leaf_index)).map_err(describe_type)?;
        let codec = match group.metadata().column(leaf_index).compression() {
            Compression::BROTLI(_) => "brotli",
            Compression::LZ4 | Compression::LZ4_RAW => "lz4",
            Compression::LZO => "lzo",
            _ => return Ok(Self { reader: group.get_column_reader(leaf_index)?, annotation }),
        };
        Err(TableErrorKind::Compression { name: field.name().into(), codec })
    }

    /// Returns exactly `row_count` cells.
    pub fn read_cells(&mut self, row_count: usize) -> Result<Vec<Cell>, ParquetError> {
        let annotation = self.annotation;
        match &mut self.reader {
            ColumnReader::BoolColumnReader(reader) => read_cells(reader, row_count, Cell::Boolean),
            ColumnReader::FloatColumnReader(reader) => {
                read_cells(reader, row_count, |value| Cell::Number(value.into()))
            }
            ColumnReader::DoubleColumnReader(reader) => read_cells(reader, row_count, Cell::Number),
            ColumnReader::Int32ColumnReader(reader) => read_cells(reader, row_count, |value| {
                annotation.convert_integer(value.into(), value.cast_unsigned().into())
            }),
            ColumnReader::Int64ColumnReader(reader) => read_cells(reader, row_count, |value| {
                annotation.convert_integer(value, value.cast_unsigned())
            }),
            ColumnReader::ByteArrayColumnReader(reader) => {
                read_cells(reader, row_count, |value| annotation.convert_bytes(value.data()))
            }
            ColumnReader::FixedLenByteArrayColumnReader(reader) => {
                read_cells(reader, row_count, |value| annotation.convert_bytes(value.data()))
            }
            ColumnReader::Int96ColumnReader(_) => unreachable!("`new` refuses timestamps"),
        }
    }
}

fn read_cells<D: DataType>(
    reader: &mut ColumnReaderImpl<D>,
    row_count: usize,
    convert_value: impl Fn(D::T) -> Cell,
) -> Result<Vec<Cell>, ParquetError> {
    let (mut definition_levels, mut values) = (Vec::new(), Vec::new());
    let (actual, _, _) =
        reader.read_records(row_count, Some(&mut definition_levels), None, &mut values)?;
    if actual != row_count {
        return Err(ParquetError::EOF(format!("expected {row_count} more rows, found {actual}")));
    }
    // A column without nulls has no definition levels.
    let mut cells = values.into_iter().map(convert_value);
    let get_cell = |index| match definition_levels.get(index) {
        Some(0) => None,
        _ => cells.next(),
    };
    Ok((0..row_count).map(get_cell).map(|cell| cell.unwrap_or(Cell::Number(f64::NAN))).collect())
}
