//! Reads a small CSV file whose cells stay text, such as a list of members.

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::Path;

use super::header::{DELIMITERS, create_parser, split_records};
use super::records::{Record, RecordReader};
use super::source::decode_text;
use crate::columns::join_cells;
use crate::error::{CellError, RowLocation, TableError, TableErrorKind, abbreviate_text};
use crate::names::match_names;

/// The longest text that is read, in bytes.
const MAX_TEXT_LENGTH: u64 = 64 << 20;

/// The columns of a file, in any order. It must have the first, and no other than these.
#[derive(Clone, Copy, Debug)]
pub struct TextColumns<'a, const N: usize> {
    /// The names.
    pub names: [&'a str; N],
    /// The most rows.
    pub max_row_count: usize,
    /// Returns whether a cell can only be data, so that its line above the header is no title.
    pub is_data: fn(&str) -> bool,
}

/// A nonempty row of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TextRow<const N: usize> {
    /// The line on which it starts.
    pub line: u64,
    /// The trimmed cells, in the order of [`TextColumns::names`]. That of an absent column is empty.
    pub cells: [String; N],
}

impl<const N: usize> TextColumns<'_, N> {
    /// Reads the rows of the file at `path`, without its titles and any repeated header.
    pub fn read_rows(&self, path: &Path) -> Result<Vec<TextRow<N>>, TableError> {
        let read_rows = || {
            let (file, mut text) = (BufReader::new(File::open(path)?), Vec::new());
            decode_text(file)?.take(MAX_TEXT_LENGTH + 1).read_to_end(&mut text)?;
            if text.len() as u64 > MAX_TEXT_LENGTH {
                return Err(TableErrorKind::TooLong { max: MAX_TEXT_LENGTH });
            } else if text.contains(&0) {
                return Err(TableErrorKind::NotCsv);
            }
            self.parse_rows(&text)
        };
        read_rows().map_err(|kind| TableError { path: path.to_owned(), kind })
    }

    fn parse_rows(&self, text: &[u8]) -> Result<Vec<TextRow<N>>, TableErrorKind> {
        let (delimiter, header_index, header) = self.find_header(text)?;
        let indexes = self.find_columns(&header)?;
        let cell_count = 1 + indexes.iter().flatten().max().unwrap_or(&0);
        let mut reader = RecordReader::new(create_parser(text, delimiter));
        let (mut record, mut rows) = (Record::default(), Vec::new());
        for record_index in 0.. {
            if !reader.read_record(&mut record)? {
                break;
            }
            let (line, actual) = (record.line, record.cells.len());
            let cells = Vec::from_iter((0..actual).map(|index| record.get_cell(index)));
            // In a file of one column, a title looks like a row that a sort has moved above the header.
            let is_data = |cell: &str| {
                (self.is_data)(cell)
                    || (header.len() == 1 && !cell.is_empty() && !cell.starts_with("sep="))
            };
            if record_index < header_index && cells.iter().any(|cell| is_data(cell)) {
                return Err(TableErrorKind::DataAboveHeader { line });
            } else if record_index <= header_index || record.is_empty_from(0) || cells == header {
                continue;
            } else if cells.iter().any(|cell| cell.contains('\n')) {
                return Err(TableErrorKind::UnclosedQuote { line });
            } else if actual < cell_count || !record.is_empty_from(cell_count) {
                return Err(TableErrorKind::CellCount { line, expected: cell_count, actual });
            } else if let Some(index) = record.cells.iter().position(|c| str::from_utf8(c).is_err())
            {
                return Err(TableErrorKind::Cell {
                    location: RowLocation::Line(line),
                    column: header[index].clone(),
                    value: abbreviate_text(&cells[index], 60),
                    cause: CellError::NotUtf8,
                });
            } else if rows.len() == self.max_row_count {
                return Err(TableErrorKind::TooManyRows { max: self.max_row_count });
            }
            let get_cell = |index: Option<usize>| index.map(|index| cells[index].to_string());
            rows.push(TextRow { line, cells: indexes.map(|i| get_cell(i).unwrap_or_default()) });
        }
        if rows.is_empty() { Err(TableErrorKind::NoRows) } else { Ok(rows) }
    }

    /// Returns the delimiter, and the index and cells of the first record that names the most columns.
    fn find_header(&self, text: &[u8]) -> Result<(u8, usize, Vec<String>), TableErrorKind> {
        let has_column = |cells: &[String], name| !match_names(cells, name).is_empty();
        let used_delimiters =
            Vec::from_iter(DELIMITERS.into_iter().filter(|byte| text.contains(byte)));
        let candidates = DELIMITERS.into_iter().flat_map(|delimiter| {
            let records = split_records(text, delimiter).into_iter().enumerate();
            records.map(move |(index, cells)| (delimiter, index, cells))
        });
        // A header of one column shows no delimiter, and a spreadsheet quotes only its own one.
        let best = candidates.min_by_key(|(delimiter, index, cells)| {
            let missing_count = self.names.iter().filter(|name| !has_column(cells, name)).count();
            let splits_rows = cells.len() == 1 && used_delimiters.contains(delimiter);
            (missing_count, *index, splits_rows)
        });
        match best.ok_or(TableErrorKind::NoRows)? {
            header if has_column(&header.2, self.names[0]) => Ok(header),
            (_, _, cells) => Err(TableErrorKind::ColumnNotFound {
                name: self.names[0].to_owned(),
                columns: join_cells(&cells),
            }),
        }
    }

    /// Returns the index of each column. Only the first ones may have no name, as a data frame's index.
    fn find_columns(&self, header: &[String]) -> Result<[Option<usize>; N], TableErrorKind> {
        let mut indexes = [None; N];
        let first_index = header.iter().position(|name| !name.is_empty()).unwrap_or(0);
        let last_index = header.iter().rposition(|name| !name.is_empty()).unwrap_or(0);
        for (index, name) in header.iter().enumerate().take(last_index + 1).skip(first_index) {
            let Some(&column) = match_names(&self.names, name).first() else {
                let (name, expected) = (abbreviate_text(name, 60), self.names.join(", "));
                return Err(TableErrorKind::UnknownColumn { name, expected });
            };
            if let Some(first) = indexes[column].replace(index) {
                let name = self.names[column].to_owned();
                let (first, second) = (first + 1, index + 1);
                return Err(TableErrorKind::DuplicateColumn { name, first, second });
            }
        }
        Ok(indexes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_rows(content: impl AsRef<[u8]>) -> Result<Vec<(u64, String)>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, content).unwrap();
        let is_data = |cell: &str| cell.starts_with("0x");
        let columns =
            TextColumns { names: ["name", "public_key", "group"], max_row_count: 2, is_data };
        let rows = columns.read_rows(file.path()).map_err(|error| error.kind.to_string())?;
        Ok(rows.into_iter().map(|row| (row.line, row.cells.join("/"))).collect())
    }

    #[test]
    fn reads_the_forms_that_spreadsheets_and_data_frames_save() {
        let utf16 = "\u{feff}name\tpublic_key\r\nA, B\t0x1\r\n".encode_utf16();
        assert_eq!(
            read_rows(Vec::from_iter(utf16.flat_map(u16::to_le_bytes))),
            Ok(vec![(2, "A, B/0x1/".into())])
        );
        for (text, line) in [
            ("name,public_key\n\"A, B\",0x1", 2),
            ("\u{feff}Public Key;NAME;;\r\n 0x1 ;A, B;;\r\n;;;\r\n", 2),
            ("sep=;\nNew members\n\nname;public_key\rname;public_key\r\rA, B;0x1\r", 7),
            (",name,public_key,group\n0,\"A, B\",0x1,\n", 2),
        ] {
            assert_eq!(read_rows(text), Ok(vec![(line, "A, B/0x1/".into())]), "{text:?}");
        }
    }

    #[test]
    fn reads_a_name_with_a_comma_from_a_file_of_one_column() {
        for text in ["name\r\nA, B\r\n", "name\n\"A, B\"\n"] {
            assert_eq!(read_rows(text), Ok(vec![(2, "A, B//".into())]), "{text:?}");
        }
    }

    #[test]
    fn names_the_cause_of_each_rejection() {
        for (content, expected) in [
            (&b"name,public_key\n"[..], "no data rows"),
            (b"A,0x1\n", "no column \"name\""),
            (b"A,0x1\nname,public_key\nB,0x2\n", "line 1 is a data row"),
            (b"A\nname\nB\n", "line 1 is a data row"),
            (b"name,public_key,grup\nA,0x1,g\n", "unknown column \"grup\""),
            (b"name,public_key,Name\nA,0x1,B\n", "columns 1 and 3"),
            (b"name,public_key\nA,B,0x1\n", "line 2 has 3 cells"),
            (b"name,public_key\nA,0x1\nTotal\n", "line 3 has 1 cells"),
            (b"name,public_key\n\"A,0x1\nB,0x2\n", "line 2 opens a quoted cell"),
            (b"name,public_key\nZ\xfcrich,0x1\n", "line 2, column \"name\""),
            (b"name\nA\nB\nC\n", "limit of 2 rows"),
            (b"PK\x03\x04\0\0", "not text"),
        ] {
            let message = read_rows(content).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }
}
