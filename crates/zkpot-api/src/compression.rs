//! zstd as a transfer encoding of a file's chunks. See `journal/holdout-compression.md`.
//!
//! An *encoded chunk* is one zstd frame that is shorter than the chunk, or else the chunk itself. In a
//! sequence each follows its length, a little-endian `u32`. A *compressed file* is [`MAGIC`], the length
//! of the original as such a `u32`, and the sequence of all chunks. No hash covers encoded bytes,
//! because they differ between releases of zstd.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;

use borsh::BorshDeserialize;
use bytes::Bytes;
use rayon::prelude::*;
use zstd::zstd_safe;

use crate::{ChunkLayout, Manifest};

const MAGIC: [u8; 8] = *b"ZKPOTZST";
const COMPRESSION_LEVEL: i32 = 9;
/// Whether a file is compressed depends on this many samples of this length. A shorter file is not.
const SAMPLE_COUNT: usize = 4;
const SAMPLE_LENGTH: usize = 256 << 10;
/// A lower ratio saves less time on a link than it costs on the cores.
const MIN_COMPRESSION_RATIO: f64 = 4.0 / 3.0;
/// Each chunk that is being compressed is in memory.
const MAX_PARALLEL_CHUNK_COUNT: usize = 4;

/// Returns whether compressing `file` is worthwhile. It compresses 1 MiB of it, and rewinds it.
pub fn is_compressible(mut file: impl Read + Seek) -> io::Result<bool> {
    let part_length = file.seek(SeekFrom::End(0))? / SAMPLE_COUNT as u64;
    let (mut sample, mut encoded_length) = (vec![0; SAMPLE_LENGTH], 0);
    let Some(margin) = part_length.checked_sub(SAMPLE_LENGTH as u64) else {
        return file.rewind().map(|()| false);
    };
    for index in 0..SAMPLE_COUNT as u64 {
        file.seek(SeekFrom::Start(index * part_length + margin / 2))?;
        file.read_exact(&mut sample)?;
        encoded_length += zstd::bulk::compress(&sample, COMPRESSION_LEVEL)?.len();
    }
    file.rewind()?;
    Ok(encoded_length as f64 * MIN_COMPRESSION_RATIO <= (SAMPLE_COUNT * SAMPLE_LENGTH) as f64)
}

/// Where the chunks are in a compressed file.
#[derive(Clone, Debug)]
pub struct CompressedIndex {
    layout: ChunkLayout,
    /// The offset of each chunk's length prefix, and then the length of the compressed file.
    offsets: Vec<u64>,
}

impl CompressedIndex {
    /// Returns the length of the compressed file.
    pub fn get_compressed_length(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    /// Returns the length of the original file.
    pub fn get_original_length(&self) -> u64 {
        self.layout.length.into()
    }

    /// Returns the offsets of the sequence that encodes `range` of the original, if that is a range of
    /// whole chunks and the sequence is shorter.
    pub fn find_sequence(&self, range: Range<u64>) -> Option<Range<u64>> {
        let find_offset = |original: u64| {
            let is_start = |&index: &usize| self.layout.get_offset(index) as u64 == original;
            (0..self.offsets.len()).find(is_start).map(|index| self.offsets[index])
        };
        let sequence = find_offset(range.start)?..find_offset(range.end)?;
        (sequence.end + range.start < range.end + sequence.start).then_some(sequence)
    }
}

/// Writes the compressed file of the next `length` bytes of `reader`, on the current rayon pool.
pub fn compress_file(
    mut reader: impl Read,
    length: u64,
    mut writer: impl Write,
) -> io::Result<CompressedIndex> {
    let layout = ChunkLayout::new(length)?;
    let header = borsh::to_vec(&(MAGIC, layout.length))?;
    writer.write_all(&header)?;
    let mut offsets = vec![header.len() as u64];
    let mut chunks = vec![Vec::new(); MAX_PARALLEL_CHUNK_COUNT];
    for indexes in Vec::from_iter(0..layout.get_chunk_count()).chunks(chunks.len()) {
        for (chunk, &index) in chunks.iter_mut().zip(indexes) {
            chunk.resize(layout.get_length_of(index), 0);
            reader.read_exact(chunk)?;
        }
        let frames = chunks[..indexes.len()].par_iter();
        let frames = frames.map(|chunk| zstd::bulk::compress(chunk, COMPRESSION_LEVEL));
        for (chunk, frame) in chunks.iter().zip(frames.collect::<io::Result<Vec<_>>>()?) {
            let encoded = if frame.len() < chunk.len() { &frame } else { chunk };
            borsh::to_writer(&mut writer, encoded)?;
            offsets.push(offsets[offsets.len() - 1] + (size_of::<u32>() + encoded.len()) as u64);
        }
    }
    Ok(CompressedIndex { layout, offsets })
}

/// Returns the length and the content of `file`, which is decompressed as it is read if it is a
/// compressed file. It fails if that states an original of over `max_length` bytes.
pub fn open_original<'a>(
    mut file: impl Read + Seek + 'a,
    max_length: u64,
) -> io::Result<(u64, Box<dyn Read + 'a>)> {
    let file_length = file.seek(SeekFrom::End(0))?;
    file.rewind()?;
    let Ok((MAGIC, length)) = <([u8; 8], u32)>::deserialize_reader(&mut file) else {
        file.rewind()?;
        return Ok((file_length, Box::new(file)));
    };
    if u64::from(length) > max_length {
        let message = format!("the original has {length} bytes, over the limit of {max_length}");
        return Err(describe_invalid(message));
    }
    let layout = ChunkLayout { length };
    let chunks = (0..layout.get_chunk_count())
        .map(move |index| read_encoded_chunk(&mut file, layout.get_length_of(index)));
    Ok((length.into(), Box::new(ChunkDecoder::new(layout, chunks))))
}

impl Manifest {
    /// Returns the encoded chunks with `indexes`, if each decodes to bytes with the manifest's hash.
    /// `body` is their sequence, or has exactly their original length and is their original.
    pub fn verify_chunks(&self, indexes: Range<usize>, mut body: Bytes) -> io::Result<Vec<Bytes>> {
        let layout = self.get_layout();
        let is_original = body.len() == layout.get_byte_range(indexes.clone()).len();
        let (mut chunks, mut buffer) = (Vec::new(), Vec::new());
        for index in indexes {
            let length = layout.get_length_of(index);
            let encoded = if is_original {
                body.split_to(length)
            } else {
                let mut remainder = &body[..];
                let encoded = read_encoded_chunk(&mut remainder, length)?;
                body = body.slice(body.len() - remainder.len()..);
                encoded
            };
            if !self.is_valid_chunk(index, decode_chunk(&encoded, length, &mut buffer)?) {
                let message = format!("chunk {index} does not have the manifest's hash");
                return Err(describe_invalid(message));
            }
            chunks.push(encoded);
        }
        let describe_excess =
            || describe_invalid(format!("{} bytes follow the chunks", body.len()));
        body.is_empty().then_some(chunks).ok_or_else(describe_excess)
    }
}

/// Reads a file from its encoded chunks, and holds one decoded chunk at a time.
pub struct ChunkDecoder<I> {
    layout: ChunkLayout,
    chunks: std::iter::Enumerate<I>,
    encoded: Bytes,
    /// The decoded chunk, unless that equals `encoded`.
    buffer: Vec<u8>,
    /// The offsets in the current chunk that have not been read.
    unread: Range<usize>,
}

impl<I: Iterator<Item = io::Result<Bytes>>> ChunkDecoder<I> {
    /// `chunks` are those of `layout`, in order.
    pub fn new(layout: ChunkLayout, chunks: I) -> Self {
        let (encoded, buffer) = Default::default();
        Self { layout, chunks: chunks.enumerate(), encoded, buffer, unread: 0..0 }
    }
}

impl<I: Iterator<Item = io::Result<Bytes>>> Read for ChunkDecoder<I> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() {
            let Some((index, encoded)) = self.chunks.next() else { return Ok(0) };
            (self.encoded, self.unread) = (encoded?, 0..0);
            let length = self.layout.get_length_of(index);
            self.unread.end = decode_chunk(&self.encoded, length, &mut self.buffer)?.len();
        }
        let is_original = self.encoded.len() == self.unread.end;
        let chunk = if is_original { &self.encoded[..] } else { &self.buffer };
        let length = (&chunk[self.unread.clone()]).read(output)?;
        self.unread.start += length;
        Ok(length)
    }
}

/// Reads the next element of a sequence, which encodes a chunk of `chunk_length` bytes.
fn read_encoded_chunk(reader: &mut impl Read, chunk_length: usize) -> io::Result<Bytes> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > chunk_length {
        let message = format!("a chunk of {chunk_length} bytes has an encoding of {length}");
        return Err(describe_invalid(message));
    }
    let mut encoded = vec![0; length];
    reader.read_exact(&mut encoded).map_err(describe_invalid)?;
    Ok(encoded.into())
}

/// Returns the chunk of `length` bytes that `encoded` encodes. The decoder writes only to `buffer`, which
/// gets that length, and allocates no window.
fn decode_chunk<'a>(
    encoded: &'a [u8],
    length: usize,
    buffer: &'a mut Vec<u8>,
) -> io::Result<&'a [u8]> {
    if encoded.len() == length {
        return Ok(encoded);
    }
    if zstd_safe::find_frame_compressed_size(encoded) != Ok(encoded.len()) {
        return Err(describe_invalid("an encoded chunk is not exactly one zstd frame"));
    }
    buffer.resize(length, 0);
    let actual = zstd::bulk::decompress_to_buffer(encoded, buffer).map_err(|error| {
        describe_invalid(format!("cannot decode a zstd frame into {length} bytes: {error}"))
    })?;
    let describe_length = || format!("a zstd frame decodes to {actual} bytes, expected {length}");
    (actual == length).then_some(&buffer[..]).ok_or_else(|| describe_invalid(describe_length()))
}

fn describe_invalid(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}
