//! Decodes one column of a row group to numbers or text.

use std::borrow::Cow;

use half::f16;
use num_bigint::BigInt;
use parquet::basic::{Compression, ConvertedType, LogicalType};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::DataType;
use parquet::errors::ParquetError;
use parquet::file::reader::RowGroupReader;
use parquet::schema::types::ColumnDescriptor;
use zkpot_model::{ColumnEncoding, FeatureColumn};

use super::pages::NonEmptyPages;
use crate::cell::{DecimalMark, check_feature, parse_feature, trim_cell};
use crate::error::{CellError, TableErrorKind};
use crate::float16::to_shortest_decimal;
use crate::spelling::format_numeral;

/// The bytes of a decimal with over 300 digits, which no writer supports.
const MAX_DECIMAL_LENGTH: usize = 128;

/// A value of any supported type. Null is NaN.
pub(super) enum Cell {
    Number(f64),
    Float32(f32),
    Float16(f16),
    /// A numeral, which is exact as a category.
    Decimal(String),
    /// An integer is exact as a category.
    Integer(i128),
    Boolean(bool),
    Text(String),
    /// Bytes that are not UTF-8.
    Binary,
}

impl Cell {
    /// Replaces a float16 by its value if `is_exact`, and otherwise by the decimal that CSV has for it.
    pub fn widen_float16(&mut self, is_exact: bool) {
        if let Self::Float16(value) = *self {
            *self = Self::Number(if is_exact { value.into() } else { to_shortest_decimal(value) });
        }
    }

    /// Returns the value that the cell has in a CSV file. `column` is the schema's, if there is one.
    pub fn to_feature(
        &self,
        decimal_mark: Option<DecimalMark>,
        column: Option<&FeatureColumn>,
    ) -> Result<f64, CellError> {
        match self {
            Self::Number(value) => check_feature(*value),
            Self::Float32(value) => {
                check_feature((*value).into()).map(|_| widen_float(*value, column))
            }
            Self::Float16(value) => check_feature(to_shortest_decimal(*value)),
            Self::Decimal(numeral) => parse_feature(numeral, Some(DecimalMark::Point)),
            Self::Integer(value) => Ok(*value as f64),
            Self::Boolean(value) => Ok(f64::from(*value)),
            Self::Text(text) => parse_feature(trim_cell(text), decimal_mark),
            Self::Binary => Err(CellError::Binary),
        }
    }

    /// Returns the cell as a label or for a message.
    pub fn to_text(&self) -> Cow<'_, str> {
        match self {
            Self::Number(value) => value.to_string().into(),
            Self::Integer(value) => value.to_string().into(),
            Self::Boolean(value) => u8::from(*value).to_string().into(),
            Self::Float32(value) => value.to_string().into(),
            Self::Float16(value) => to_shortest_decimal(*value).to_string().into(),
            Self::Decimal(numeral) => format_numeral(numeral).map_or(numeral.into(), Cow::Owned),
            Self::Text(text) => trim_cell(text).into(),
            Self::Binary => char::REPLACEMENT_CHARACTER.to_string().into(),
        }
    }

    /// Returns the cell as a category, which is empty if it is missing.
    pub fn to_category(&self) -> Cow<'_, str> {
        match self {
            Self::Number(value) if value.is_nan() => "".into(),
            Self::Float32(value) if value.is_nan() => "".into(),
            Self::Boolean(value) => value.to_string().into(),
            Self::Text(text) => text.into(),
            _ => self.to_text(),
        }
    }
}

/// Returns the shortest decimal that rounds to `value`, as CSV has it. A schema may instead have a code
/// for the exact `value`, which must then keep it.
fn widen_float(value: f32, column: Option<&FeatureColumn>) -> f64 {
    let exact = f64::from(value);
    match column.map(|column| &column.encoding) {
        Some(ColumnEncoding::Numeric { knots, .. }) if knots.has_value(exact) => exact,
        _ => {
            let decimal = fast_float2::parse(zmij::Buffer::new().format_finite(value));
            decimal.expect("a finite float prints as a number")
        }
    }
}

/// Returns the numeral of `unscaled` divided by 10 to the power of `scale`.
fn format_decimal(unscaled: &impl ToString, scale: usize) -> Cell {
    let text = unscaled.to_string();
    let (sign, digits) = text.split_at(text.starts_with('-').into());
    let digits = format!("{digits:0>width$}", width = scale + 1);
    let (integer, fraction) = digits.split_at(digits.len() - scale);
    Cell::Decimal(format!("{sign}{integer}.{fraction}"))
}

/// How the physical values of a column are to be read.
#[derive(Clone, Copy)]
enum Annotation {
    None,
    Unsigned,
    Decimal { scale: u8 },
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
            (_, Converted::DECIMAL) => match descriptor.type_scale().try_into() {
                Ok(scale) => Ok(Self::Decimal { scale }),
                Err(_) => Err(format!("DECIMAL with scale {}", descriptor.type_scale())),
            },
            (
                _,
                Converted::UINT_8 | Converted::UINT_16 | Converted::UINT_32 | Converted::UINT_64,
            ) => Ok(Self::Unsigned),
            (_, Converted::INT_8 | Converted::INT_16 | Converted::INT_32 | Converted::INT_64)
            | (_, Converted::UTF8 | Converted::ENUM)
            | (None | Some(LogicalType::Unknown), Converted::NONE) => Ok(Self::None),
            (Some(LogicalType::_Unknown { .. }), _) => Err("of a later Parquet version".into()),
            (Some(logical_type), Converted::NONE) => Err(format!("{logical_type:?}")),
            (_, converted_type) => Err(converted_type.to_string()),
        }
    }

    /// Takes the same bits as a `signed` and as an `unsigned` integer.
    fn convert_integer(self, signed: i64, unsigned: u64) -> Cell {
        match self {
            Self::Unsigned => Cell::Integer(unsigned.into()),
            Self::Decimal { scale } => format_decimal(&signed, scale.into()),
            Self::None | Self::Float16 => Cell::Integer(signed.into()),
        }
    }

    fn convert_bytes(self, bytes: &[u8]) -> Cell {
        match (self, bytes) {
            (Self::Float16, &[low, high]) => Cell::Float16(f16::from_le_bytes([low, high])),
            (Self::Decimal { scale }, _) if bytes.len() <= MAX_DECIMAL_LENGTH => {
                format_decimal(&BigInt::from_signed_bytes_be(bytes), scale.into())
            }
            (Self::Decimal { .. }, _) => Cell::Number(f64::INFINITY),
            _ => str::from_utf8(bytes).map_or(Cell::Binary, |text| Cell::Text(text.trim().into())),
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
        if group.metadata().column(leaf_index).compression() == Compression::LZO {
            return Err(TableErrorKind::LzoCompression { name: field.name().into() });
        }
        let pages = NonEmptyPages(group.get_column_page_reader(leaf_index)?);
        Ok(Self {
            reader: get_column_reader(schema.column(leaf_index), Box::new(pages)),
            annotation,
        })
    }

    /// Returns exactly `row_count` cells.
    pub fn read_cells(&mut self, row_count: usize) -> Result<Vec<Cell>, ParquetError> {
        let annotation = self.annotation;
        match &mut self.reader {
            ColumnReader::BoolColumnReader(reader) => read_cells(reader, row_count, Cell::Boolean),
            ColumnReader::FloatColumnReader(reader) => read_cells(reader, row_count, Cell::Float32),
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
