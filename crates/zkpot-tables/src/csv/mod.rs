//! Reads CSV or gzipped CSV as spreadsheets and data frames save it.
//!
//! The delimiter, the header's position and the decimal mark are inferred from the top of the
//! file. Below the header, every record that is not empty becomes a row or an error.

mod header;
mod records;
mod source;
mod text_table;

use std::io::{BufRead, Cursor, Read};

use self::header::{Sample, create_parser};
use self::records::{RecordReader, RowParser};
use self::source::{MAX_LINE_LENGTH, decode_text};
pub use self::text_table::{TextColumns, TextRow};
use crate::cell::NumberFormat;
use crate::columns::{ColumnSelection, Columns};
use crate::error::TableErrorKind;
use crate::float16::has_only_float16_categories;
use crate::options::TableOptions;
use crate::rows::Rows;

/// The number of bytes in which the header and the decimal mark are searched: enough for a title, a
/// header and a row of the greatest length.
const SAMPLE_LENGTH: u64 = 3 * MAX_LINE_LENGTH as u64;

pub(super) fn read_rows<T: Clone + Default + Send>(
    file: impl BufRead + Send + 'static,
    selection: &ColumnSelection,
    options: &TableOptions,
    convert_feature: impl Fn(usize, f64) -> T + Sync,
) -> Result<Rows<T>, TableErrorKind> {
    let mut text = decode_text(file)?;
    let mut prefix = Vec::new();
    text.by_ref().take(SAMPLE_LENGTH).read_to_end(&mut prefix)?;
    let sample = Sample::find_header(&prefix, selection.label_name)?;
    let (header, delimiter) = (sample.get_header(), sample.delimiter);
    let columns = &Columns::select_columns(header, &[], selection)?;

    let mut reader = RecordReader::new(create_parser(Cursor::new(prefix).chain(text), delimiter));
    let title_line_count = reader.skip_header(&sample, columns)?;
    let formats = match options.decimal_mark {
        None => sample.infer_feature_formats(columns, selection.schema),
        Some(mark) => vec![NumberFormat::new_known(mark); columns.features.len()],
    };
    let mut rows = Rows::new(header, columns, selection);
    for (index, column) in columns.iter_features(true) {
        if selection.schema.is_some() || sample.has_only_numbers(column) {
            rows.set_category_format(index, formats[index]);
        }
        if let Some(schema) = selection.schema
            && has_only_float16_categories(&schema.get_columns()[index])
            && sample.has_only_float16_decimals(column, formats[index])
        {
            rows.enable_float16_decimals(index);
        }
    }
    let cell_count = header.iter().rposition(|name| !name.is_empty()).map_or(0, |index| index + 1);
    let parser = RowParser { header, cell_count, columns, delimiter, formats, selection };
    parser.parse_rows(reader, &mut rows, convert_feature)?;
    rows.summary.title_line_count = title_line_count;
    Ok(rows)
}
