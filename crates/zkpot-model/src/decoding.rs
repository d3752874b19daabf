//! Borsh decoding that checks a count before it allocates.
//!
//! A decoded element can be many times as large as its encoding, so a limit on the length of the input
//! alone does not bound the memory.

use std::io::{self, Read};

use borsh::BorshDeserialize;

/// Decodes a list or map of at most `MAX_COUNT` elements, or a string of at most as many bytes.
pub fn decode_bounded<const MAX_COUNT: usize, T: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<T> {
    let prefix = (decode_count(reader, MAX_COUNT)? as u32).to_le_bytes();
    T::deserialize_reader(&mut prefix.chain(reader))
}

/// Decodes a list of at most `max_count` elements, each with `decode_element`.
pub(crate) fn decode_list<R: Read, T>(
    reader: &mut R,
    max_count: usize,
    mut decode_element: impl FnMut(&mut R) -> io::Result<T>,
) -> io::Result<Vec<T>> {
    (0..decode_count(reader, max_count)?).map(|_| decode_element(reader)).collect()
}

/// Equals [`decode_list`] for `i16`, and reads blocks. Its capacity grows sixteenfold, so that it
/// follows the bytes that have arrived and the last step copies few of them.
pub(crate) fn decode_values(reader: &mut impl Read, max_count: usize) -> io::Result<Vec<i16>> {
    const BLOCK_VALUE_COUNT: usize = 1 << 13;
    let count = decode_count(reader, max_count)?;
    let (mut values, mut block) = (Vec::new(), [[0; 2]; BLOCK_VALUE_COUNT]);
    while values.len() < count {
        let block = &mut block[..BLOCK_VALUE_COUNT.min(count - values.len())];
        reader.read_exact(block.as_flattened_mut()).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => {
                let message = format!("the input ends within a list of {count} values");
                io::Error::new(io::ErrorKind::InvalidData, message)
            }
            _ => error,
        })?;
        let min_capacity = values.len() + block.len();
        let capacities = std::iter::successors(Some(count), |capacity| Some(capacity / 16));
        let capacity = capacities.take_while(|capacity| *capacity >= min_capacity).last();
        values.reserve_exact(capacity.unwrap_or(count) - values.len());
        values.extend(block.iter().copied().map(i16::from_le_bytes));
    }
    Ok(values)
}

/// Decodes the length prefix of a list, which must be at most `max_count`.
pub(crate) fn decode_count(reader: &mut impl Read, max_count: usize) -> io::Result<usize> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > max_count {
        let message =
            format!("expected a list or text of length at most {max_count}, found {count}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(count)
}
