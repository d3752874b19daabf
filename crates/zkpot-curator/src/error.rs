//! Why a step of the curator failed.

use zkpot_client::{ReadError, ReleaseError, SessionError};
use zkpot_files::FileError;
use zkpot_ledger::{Digest, HeaderError};

/// Why the curator cannot start, or must repeat a step.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CuratorError {
    #[error("another curator process uses this state directory")]
    AlreadyRunning,
    #[error("cannot use the curator's database in the state directory: {0}")]
    Database(Box<redb::Error>),
    #[error(
        "this round or a later one needs feature schema {0}; add a benchmark that has it with --schema-from"
    )]
    MissingSchema(Digest),
    #[error("{file_name}: the {action} has no receipt: {cause}")]
    NotSaved { file_name: String, action: &'static str, cause: String },
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Release(#[from] ReleaseError),
    #[error(transparent)]
    Session(#[from] SessionError),
}

impl From<redb::Error> for CuratorError {
    fn from(error: redb::Error) -> Self {
        match error {
            redb::Error::DatabaseAlreadyOpen => Self::AlreadyRunning,
            error => Self::Database(error.into()),
        }
    }
}
