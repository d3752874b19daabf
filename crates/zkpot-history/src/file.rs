//! A history as a JSON file, so that it can be inspected and checked again.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};
use zkpot_files::{Access, FileError, IfExists, write_atomically};

use crate::{History, ReadAnswer};

const VERSION: u32 = 2;

/// Why a history file cannot be read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum HistoryFileError {
    #[error("{}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
    #[error("not a history file: {0}")]
    Malformed(#[from] serde_json::Error),
    #[error("history format version {0} is not supported; this release reads version {VERSION}")]
    UnsupportedVersion(u32),
    #[error("read {0} refers to a header or an entry list that the file lacks")]
    DanglingIndex(usize),
}

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    version: u32,
    history: T,
}

impl History {
    /// Writes the history to `path`, replacing any file there.
    pub fn write_file(&self, path: &Path) -> Result<(), FileError> {
        let bytes = serde_json::to_vec(&Envelope { version: VERSION, history: self })
            .expect("a history has no map with non-string keys");
        write_atomically(path, &bytes, Access::Public, IfExists::Replace)
    }

    /// Reads the history at `path`.
    pub fn read_file(path: &Path) -> Result<Self, HistoryFileError> {
        let bytes =
            fs::read(path).map_err(|error| HistoryFileError::Io { path: path.into(), error })?;
        let Envelope::<serde::de::IgnoredAny> { version, .. } = serde_json::from_slice(&bytes)?;
        if version != VERSION {
            return Err(HistoryFileError::UnsupportedVersion(version));
        }
        let Envelope::<Self> { history, .. } = serde_json::from_slice(&bytes)?;
        let dangling_read = history.reads.iter().position(|read| {
            matches!(read.answer, ReadAnswer::Final { header_index, entries_index }
                if header_index >= history.final_headers.len()
                    || entries_index.is_some_and(|index| index >= history.entry_lists.len()))
        });
        dangling_read.map_or(Ok(history), |index| Err(HistoryFileError::DanglingIndex(index)))
    }
}
