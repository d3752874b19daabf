//! Tells the files that this validator wrote from a copy or a replacement of them (rule R8).
//!
//! The file `origin` contains its own creation time, which no program can set, so a copy of it does
//! not match its content. It is replaced as the log grows, so neither does an older version that is
//! written over it in place. A snapshot of a whole file system keeps creation times, and is left to
//! rule R9. See `journal/restored-quorums.md`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::{Access, FileFormat, IfExists, compute_file_id, write_atomically_with};
use zkpot_ledger::Round;

use super::StorageError;
use super::directory::WATERMARK_FILE;

pub(super) const ORIGIN_FILE: &str = "origin";

/// Where the content of a data directory comes from. It becomes `Original` when a recovery ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Origin {
    /// The directory was empty: the validator is new, or has lost its disk.
    Empty,
    /// The directory is a copy of unknown age, or has lost journal entries.
    Copied,
    /// The operator has confirmed that this round is the last one that was reported.
    Confirmed(Round),
    /// Nothing shows that the directory lacks a write.
    Original,
    /// The directory was empty at a start at this Unix time in milliseconds.
    EmptyAt(u64),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct OriginRecord {
    origin: Origin,
    /// The result of [`compute_file_id`] for the file that this record was written to.
    file_id: u128,
    /// A length that the log had reached durably. It exposes a restore that omits this file.
    log_length: u64,
}

impl FileFormat for OriginRecord {
    const NAME: &'static str = "data directory origin";
    const MAGIC: [u8; 8] = *b"ZKPOTOGN";
    const MAX_LENGTH: u64 = 1024;
}

/// The file `origin` of a locked data directory.
#[derive(Debug)]
pub struct OriginFile {
    path: PathBuf,
    watermark_path: PathBuf,
}

impl OriginFile {
    pub(super) fn new(directory: &Path) -> Self {
        Self { path: directory.join(ORIGIN_FILE), watermark_path: directory.join(WATERMARK_FILE) }
    }

    /// Returns the origin of a directory whose log has `log_length` bytes.
    pub fn detect_origin(&self, log_length: u64) -> Result<Origin, StorageError> {
        if !fs::exists(&self.path)? {
            // Releases up to 0.2 did not write the file, so nothing tells their directories from copies.
            return Ok(if log_length == 0 { Origin::Empty } else { Origin::Copied });
        }
        let file_id = compute_file_id(&fs::metadata(&self.path)?);
        Ok(match OriginRecord::read_file(&self.path) {
            Ok(record) if record.file_id == file_id && record.log_length <= log_length => {
                record.origin
            }
            _ => Origin::Copied,
        })
    }

    /// Marks the directory as a copy if it lacks both this file and the watermark, which every release
    /// has written. Opening the store creates the watermark, so this comes first.
    pub(super) fn mark_partial_copy(&self) -> Result<(), StorageError> {
        if !fs::exists(&self.path)? && !fs::exists(&self.watermark_path)? {
            self.write_origin(Origin::Copied, 0)?;
        }
        Ok(())
    }

    /// Replaces the file, which makes each of its earlier versions a copy.
    pub fn write_origin(&self, origin: Origin, log_length: u64) -> Result<(), StorageError> {
        let encode_record = |file: &File| {
            let file_id = compute_file_id(&file.metadata()?);
            Ok(OriginRecord { origin, file_id, log_length }.encode_file())
        };
        Ok(write_atomically_with(&self.path, encode_record, Access::OwnerOnly, IfExists::Replace)?)
    }
}
