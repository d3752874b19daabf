//! One file for the index of each record. It is a cache: it is written without `fsync`, and each page
//! has a checksum that also covers the record's hash, so any other content is detected when it is read.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::PathBuf;

use zkpot_ledger::{ByteSource, RecordHash, Round};

/// A round replaces the one that has its file name. This is 15 months of ten-minute rounds.
const FILE_COUNT: Round = 1 << 16;
/// Changes with the layout of the index or of the pages, which invalidates all files.
const FORMAT_VERSION: u8 = 1;
const PAGE_LENGTH: usize = 512;
/// The rest of a page is its CRC-32.
const CONTENT_LENGTH: usize = PAGE_LENGTH - size_of::<u32>();

pub(super) struct IndexFiles {
    pub directory: PathBuf,
}

pub(super) struct IndexFile {
    file: File,
    record_hash: RecordHash,
}

impl IndexFiles {
    pub fn open_index(&self, round: Round, record_hash: RecordHash) -> io::Result<IndexFile> {
        Ok(IndexFile { file: File::open(self.get_path(round))?, record_hash })
    }

    /// Overwrites the file in place. A truncation or a replacement by renaming would force a write for
    /// which the log's next `fsync` could have to wait.
    pub fn write_index(
        &self,
        round: Round,
        record_hash: RecordHash,
        index: &[u8],
    ) -> io::Result<()> {
        match DirBuilder::new().mode(0o700).create(&self.directory) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let mut bytes = Vec::new();
        for (number, content) in index.chunks(CONTENT_LENGTH).enumerate() {
            bytes.extend(content);
            bytes.resize(number * PAGE_LENGTH + CONTENT_LENGTH, 0);
            bytes.extend(compute_checksum(record_hash, number, &bytes[number * PAGE_LENGTH..]));
        }
        let options = File::options().write(true).create(true).truncate(false).mode(0o600).clone();
        options.open(self.get_path(round))?.write_all(&bytes)
    }

    fn get_path(&self, round: Round) -> PathBuf {
        self.directory.join(format!("{:05}", round % FILE_COUNT))
    }
}

impl ByteSource for IndexFile {
    fn read_bytes(&self, offset: usize, length: usize) -> io::Result<Vec<u8>> {
        let numbers = offset / CONTENT_LENGTH..(offset + length).div_ceil(CONTENT_LENGTH);
        let mut pages = vec![0; numbers.len() * PAGE_LENGTH];
        self.file.read_exact_at(&mut pages, (numbers.start * PAGE_LENGTH) as u64)?;
        let mut bytes = Vec::with_capacity(pages.len());
        for (number, page) in numbers.zip(pages.chunks(PAGE_LENGTH)) {
            let (content, checksum) = page.split_at(CONTENT_LENGTH);
            if checksum != compute_checksum(self.record_hash, number, content) {
                let message = format!("the checksum of page {number} does not match");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            bytes.extend(content);
        }
        bytes.read_bytes(offset % CONTENT_LENGTH, length)
    }
}

fn compute_checksum(record_hash: RecordHash, number: usize, content: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    for part in [&[FORMAT_VERSION][..], &record_hash.0, &(number as u64).to_le_bytes(), content] {
        hasher.update(part);
    }
    hasher.finalize().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_only_the_bytes_that_were_written_for_the_record() {
        let directory = tempfile::tempdir().unwrap();
        let files = IndexFiles { directory: directory.path().join("indexes") };
        let (hash, other_hash) = (RecordHash([1; 32]), RecordHash([2; 32]));
        let index: Vec<u8> = (0..2_000_u32).map(|value| (value % 251) as u8).collect();
        files.write_index(7, hash, &index).unwrap();
        let read = |hash, offset, length| files.open_index(7, hash)?.read_bytes(offset, length);
        for (offset, length) in [(0, 2_000), (507, 2), (508, 508), (1_999, 1), (508, 0)] {
            assert_eq!(read(hash, offset, length).unwrap(), index[offset..offset + length]);
        }
        assert!(read(other_hash, 0, 1).is_err() && read(hash, 3_000, 1).is_err());

        // A shorter index of a later round leaves the last pages of the earlier one.
        files.write_index(7 + FILE_COUNT, other_hash, &index[..600]).unwrap();
        assert!(read(hash, 0, 1).is_err() && read(other_hash, 1_500, 1).is_err());
        let file = File::options().write(true).open(files.get_path(7)).unwrap();
        file.write_all_at(&[0; PAGE_LENGTH], 0).unwrap();
        assert!(read(other_hash, 0, 1).is_err() && read(other_hash, 508, 1).is_ok());
    }
}
