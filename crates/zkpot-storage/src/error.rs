//! Storage failures, each with its remedy.

use std::io;
use std::path::PathBuf;

use zkpot_files::{FileError, FileErrorKind};
use zkpot_ledger::{ConfigurationHash, PublicKey, Round};

/// Why the data directory cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum StorageError {
    #[error("{}{}", .0, describe_remedy(.0))]
    Io(io::Error),
    #[error(transparent)]
    File(#[from] FileError),
    #[error("{} is not a directory; if it is a symbolic link, mount or create its target", .0.display())]
    NotDirectory(PathBuf),
    #[error("another process is using it")]
    Locked,
    #[error("it is not empty and has no identity file; choose an empty data_directory")]
    ForeignDirectory,
    #[error("it holds the ledger of genesis {actual}, but the configured genesis is {expected}")]
    WrongGenesis { expected: ConfigurationHash, actual: ConfigurationHash },
    #[error("it belongs to validator key {actual}, but the configured key is {expected}")]
    WrongKey { expected: PublicKey, actual: PublicKey },
    #[error("the log is damaged at byte {offset}: {cause}")]
    DamagedLog { offset: u64, cause: String },
    #[error("the index is damaged: {0}")]
    DamagedIndex(String),
    #[error("packs/{name} is damaged: {cause}")]
    DamagedFile { name: String, cause: String },
    #[error("the proofs of round {round} are stored as shards")]
    PrunedProof { round: Round },
    #[error("the {kind} of round {round} is missing")]
    MissingValue { kind: &'static str, round: Round },
    #[error("another process extended the log from {expected} to {actual} bytes")]
    ExtendedLog { expected: u64, actual: u64 },
}

/// Returns the suffix of the message for `error`.
fn describe_remedy(error: &io::Error) -> &'static str {
    match is_transient(error) {
        true => "",
        false => "; free disk space or repair the disk, then start the validator again",
    }
}

/// Returns whether an operation failed for lack of a resource, which says nothing about the file.
pub fn is_transient(error: &io::Error) -> bool {
    use libc::{EAGAIN, EINTR, EMFILE, ENFILE, ENOBUFS, ETIMEDOUT};
    // `tempfile` appends the path to an error, which hides its number.
    let message = error.to_string();
    let has_number =
        |number| message.starts_with(&io::Error::from_raw_os_error(number).to_string());
    error.kind() == io::ErrorKind::OutOfMemory
        || [EMFILE, ENFILE, ENOBUFS, EAGAIN, EINTR, ETIMEDOUT].into_iter().any(has_number)
}

impl StorageError {
    /// Returns whether the operation may succeed later without any repair.
    pub fn is_transient(&self) -> bool {
        self.get_io_error().is_some_and(is_transient)
    }

    /// Returns whether the file system did not answer in time. Unlike the other transient failures,
    /// that can affect one file for ever.
    pub fn is_timeout(&self) -> bool {
        self.get_io_error().is_some_and(|error| error.kind() == io::ErrorKind::TimedOut)
    }

    /// Returns whether the file system or the user's quota has no space left.
    pub fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        self.get_io_error().is_some_and(|error| matches!(error.kind(), StorageFull | QuotaExceeded))
    }

    fn get_io_error(&self) -> Option<&io::Error> {
        match self {
            Self::Io(error) | Self::File(FileError { kind: FileErrorKind::Io(error), .. }) => {
                Some(error)
            }
            _ => None,
        }
    }

    pub(super) fn describe_damage(offset: u64, cause: impl ToString) -> Self {
        Self::DamagedLog { offset, cause: cause.to_string() }
    }

    pub(super) fn describe_file_damage(name: &str, cause: impl ToString) -> Self {
        Self::DamagedFile { name: name.to_owned(), cause: cause.to_string() }
    }
}

impl From<io::Error> for StorageError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}
