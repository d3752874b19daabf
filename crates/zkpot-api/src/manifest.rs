//! The hashes by which a client checks each part of a large download.

use std::io::{self, Read};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use utoipa::{IntoParams, ToSchema};
use zkpot_ledger::Digest;

/// A file's length, and the hashes of its chunks. A chunk has a 32nd of the file, rounded up, and at
/// least 32 KiB. The last one may be shorter.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Manifest {
    /// The length of the file, in bytes.
    pub length: u32,
    /// The SHA-256 hash of each chunk.
    pub chunk_hashes: Vec<Digest>,
}

impl Manifest {
    /// The limit on the length of its Borsh encoding.
    pub const MAX_ENCODED_LENGTH: usize = 8 + ChunkLayout::MAX_CHUNK_COUNT * size_of::<Digest>();

    /// Computes the manifest of the next `length` bytes of `reader`.
    pub fn from_reader(mut reader: impl Read, length: u64) -> io::Result<Self> {
        let (layout, mut chunk) = (ChunkLayout::new(length)?, Vec::new());
        let mut manifest = Self { length: layout.length, chunk_hashes: Vec::new() };
        for index in 0..layout.get_chunk_count() {
            chunk.resize(layout.get_length_of(index), 0);
            reader.read_exact(&mut chunk)?;
            manifest.chunk_hashes.push(Digest(Sha256::digest(&chunk).into()));
        }
        Ok(manifest)
    }

    /// Returns the chunks that `length` implies.
    pub fn get_layout(&self) -> ChunkLayout {
        ChunkLayout { length: self.length }
    }

    pub(crate) fn is_valid_chunk(&self, index: usize, bytes: &[u8]) -> bool {
        self.chunk_hashes.get(index) == Some(&Digest(Sha256::digest(bytes).into()))
    }
}

/// The division of a file into the chunks of its [`Manifest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkLayout {
    /// The length of the file, in bytes.
    pub length: u32,
}

impl ChunkLayout {
    const MAX_CHUNK_COUNT: usize = 32;
    const MIN_CHUNK_LENGTH: usize = 32 << 10;

    pub(crate) fn new(length: u64) -> io::Result<Self> {
        Ok(Self { length: length.try_into().map_err(|_| io::ErrorKind::FileTooLarge)? })
    }

    /// Returns the length of every chunk but the last.
    pub fn get_chunk_length(self) -> usize {
        (self.length as usize).div_ceil(Self::MAX_CHUNK_COUNT).max(Self::MIN_CHUNK_LENGTH)
    }

    /// Returns the number of chunks.
    pub fn get_chunk_count(self) -> usize {
        (self.length as usize).div_ceil(self.get_chunk_length())
    }

    /// Returns the offsets of the chunks with `indexes`.
    pub fn get_byte_range(self, indexes: Range<usize>) -> Range<usize> {
        self.get_offset(indexes.start)..self.get_offset(indexes.end)
    }

    pub(crate) fn get_offset(self, index: usize) -> usize {
        (index * self.get_chunk_length()).min(self.length as usize)
    }

    pub(crate) fn get_length_of(self, index: usize) -> usize {
        self.get_byte_range(index..index + 1).len()
    }
}

/// The encodings that the download of a benchmark accepts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct DownloadQuery {
    /// Whether the response may be the compressed file, or, for a `Range` of whole chunks, their shorter
    /// encoding. Release 0.4 ignores it.
    pub accept_zstd: bool,
}

/// The bytes that one bank downloads for a benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct DownloadSize {
    /// The length of the file, or of the compressed file if the validator has one.
    pub file_length: u64,
    /// The length of the table that the proof of a forest opens.
    pub table_length: u64,
}
