//! Tells the input directory that the curator has used from a backup of it.
//!
//! After a restored genesis, only that directory's markers show which files were uploaded in rounds that
//! no export has. A file in it contains its own creation time, so a copy does not match its content.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::{
    Access, FileError, FileFormat, IfExists, compute_file_id, list_directory, write_atomically,
    write_atomically_with,
};
use zkpot_ledger::ChainId;

use crate::markers::Marker;

const ORIGIN_FILE: &str = ".origin";

/// What an input directory knows about the uploads to earlier chains.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum InputOrigin {
    /// It has their markers, or its files were checked on the current chain.
    Original,
    /// It is a copy of unknown age, or has lost its markers.
    Copied,
    /// No curator has used it, or it is a backup from before that.
    Unused,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct OriginRecord {
    chain_id: ChainId,
    file_id: u128,
}

impl FileFormat for OriginRecord {
    const NAME: &'static str = "input directory origin";
    const MAGIC: [u8; 8] = *b"ZKPOTCIO";
    const MAX_LENGTH: u64 = 1024;
}

impl InputOrigin {
    pub fn detect_origin(input_directory: &Path, chain_id: ChainId) -> Result<Self, FileError> {
        let path = input_directory.join(ORIGIN_FILE);
        let Ok(metadata) = path.metadata() else {
            // Releases up to 0.5 did not write the file.
            let markers = list_directory(&Marker::Uploaded.get_directory(input_directory))?;
            return Ok(if markers.is_empty() { Self::Unused } else { Self::Original });
        };
        let is_original = OriginRecord::read_file(&path).is_ok_and(|record| {
            record.chain_id == chain_id || record.file_id == compute_file_id(&metadata)
        });
        Ok(if is_original { Self::Original } else { Self::Copied })
    }

    /// Returns whether `input_directory` exists without the hidden files that a curator creates in it.
    pub fn lacks_hidden_files(input_directory: &Path) -> bool {
        input_directory.is_dir()
            && !input_directory.join(ORIGIN_FILE).exists()
            && !Marker::Uploaded.get_directory(input_directory).exists()
    }

    /// Makes [`Self::detect_origin`] return `Copied` for each chain but `checked_chain_id`.
    pub fn mark_copied(
        input_directory: &Path,
        checked_chain_id: Option<ChainId>,
    ) -> Result<(), FileError> {
        let record =
            OriginRecord { chain_id: checked_chain_id.unwrap_or([0; 32].into()), file_id: 0 };
        let path = input_directory.join(ORIGIN_FILE);
        write_atomically(&path, &record.encode_file(), Access::OwnerOnly, IfExists::Replace)
    }

    pub fn mark_original(input_directory: &Path, chain_id: ChainId) -> Result<(), FileError> {
        let encode_record = |file: &std::fs::File| {
            Ok(OriginRecord { chain_id, file_id: compute_file_id(&file.metadata()?) }.encode_file())
        };
        let path = input_directory.join(ORIGIN_FILE);
        write_atomically_with(&path, encode_record, Access::OwnerOnly, IfExists::Replace)
    }
}
