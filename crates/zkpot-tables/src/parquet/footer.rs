//! Reads a schema without the annotations that do not apply to their column's physical type.
//!
//! The format tells readers to ignore those, but the `parquet` crate refuses the whole file.

use std::fs::File;
use std::io::Cursor;

use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FooterTail, ParquetMetaDataReader};
use parquet::file::reader::{ChunkReader, Length};
use parquet::schema::types::SchemaDescPtr;
use thrift::protocol::{TCompactInputProtocol, TInputProtocol, TType};

/// The start of a footer whose schema has two elements, and its root with one child.
const ONE_COLUMN_PREFIX: &[u8] = b"\x29\x2c\x48\x00\x15\x02\x00";
/// The header of an element's first field, the physical type, which only a column has.
const PHYSICAL_TYPE_HEADER: u8 = 0x15;
/// The fields of a schema element from this one on are optional annotations.
const CONVERTED_TYPE_FIELD_ID: i16 = 6;
const STRUCT_END: u8 = 0;

/// Returns `None` if the footer has another defect.
pub(super) fn read_applicable_schema(file: &File) -> Option<SchemaDescPtr> {
    let tail_offset = file.len().checked_sub(FOOTER_SIZE as u64)?;
    let tail = file.get_bytes(tail_offset, FOOTER_SIZE).ok()?;
    let length = FooterTail::try_from(&tail[..]).ok()?.metadata_length();
    let footer = file.get_bytes(tail_offset.checked_sub(length as u64)?, length).ok()?;

    let (prefix, mut remainder, element_count) = split_value(&footer, |protocol| {
        protocol.read_field_begin()?;
        let _version = protocol.read_i32()?;
        protocol.read_field_begin()?;
        Ok(protocol.read_list_begin()?.size)
    })?;
    let mut output = prefix.to_vec();
    for _ in 0..element_count {
        let element;
        (element, remainder, ()) = split_value(remainder, |protocol| protocol.skip(TType::Struct))?;
        let is_refused = element[0] == PHYSICAL_TYPE_HEADER
            && ParquetMetaDataReader::decode_schema(&[ONE_COLUMN_PREFIX, element].concat())
                .is_err();
        output.extend(if is_refused { remove_annotations(element)? } else { element.into() });
    }
    ParquetMetaDataReader::decode_schema(&output).ok()
}

fn remove_annotations(mut element: &[u8]) -> Option<Vec<u8>> {
    let (mut output, mut field_id) = (Vec::new(), 0_i16);
    loop {
        // Each header has the difference from the previous field's id.
        let (field, remainder, id_difference) = split_value(element, |protocol| {
            let header = protocol.read_field_begin()?;
            protocol.skip(header.field_type).map(|()| header.id)
        })?;
        field_id = field_id.checked_add(id_difference?)?;
        if field_id >= CONVERTED_TYPE_FIELD_ID {
            output.push(STRUCT_END);
            return Some(output);
        }
        output.extend_from_slice(field);
        element = remainder;
    }
}

/// Returns the bytes that `read_value` consumes, the remaining ones, and its result.
fn split_value<T>(
    bytes: &[u8],
    read_value: impl FnOnce(&mut dyn TInputProtocol) -> thrift::Result<T>,
) -> Option<(&[u8], &[u8], T)> {
    let mut cursor = Cursor::new(bytes);
    let value = read_value(&mut TCompactInputProtocol::new(&mut cursor)).ok()?;
    let (consumed, remainder) = bytes.split_at(cursor.position() as usize);
    Some((consumed, remainder, value))
}
