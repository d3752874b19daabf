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
    #[error("the state directory has curator.redb, but lacks history/; restore it from a backup")]
    MissingHistory,
    #[error("--drifting-column {0:?} is not a feature of any --schema-from benchmark")]
    UnknownColumn(String),
    #[error("no unreleased holdout has the file name or digest {0:?}")]
    UnknownHoldout(String),
    #[error("{match_count} holdouts have the file name {name:?}; give a name from accepted/")]
    AmbiguousHoldout { name: String, match_count: usize },
    #[error("{0:?} cannot be withdrawn, because its release may have been sent")]
    AlreadyReleased(String),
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
