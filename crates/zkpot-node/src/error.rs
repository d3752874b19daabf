//! Why a validator did not start, or stopped.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use zkpot_files::FileError;
use zkpot_ledger::UnsupportedRules;
use zkpot_proof::SelfTestError;

use crate::StorageError;

/// A failure that ends the validator.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum NodeError {
    #[error("in the table [parameters], {0}")]
    InvalidParameters(#[from] zkpot_consensus::InvalidParameters),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(
        "{}: this is a checkpoint from round {activation_round}; a validator needs the genesis",
        path.display()
    )]
    NotGenesis { path: PathBuf, activation_round: u64 },
    #[error("{}: {cause}", path.display())]
    AlteredGenesis { path: PathBuf, cause: zkpot_ledger::AlteredGenesis },
    #[error(
        "{}: a holdout benchmark cannot be listed in `benchmarks`; its curator releases it",
        path.display()
    )]
    HoldoutImport { path: PathBuf },
    #[error(
        "api_url {api_url} is plain HTTP, but api_listen_address {listen_address} is not a loopback \
         address; listen on loopback, or set api_access"
    )]
    HttpUrl { api_url: String, listen_address: SocketAddr },
    #[error(transparent)]
    UnsupportedRules(#[from] UnsupportedRules),
    #[error(transparent)]
    SelfTest(#[from] SelfTestError),
    #[error("cannot use the data directory: {0}")]
    Storage(StorageError),
    #[error("cannot listen on {setting} {address}: {cause}")]
    Listen { setting: &'static str, address: SocketAddr, cause: io::Error },
    #[error("cannot create a thread or another operating system resource: {0}")]
    Resources(io::Error),
    #[error("internal error: the {name} thread or task panicked")]
    Panicked { name: &'static str },
}

impl From<StorageError> for NodeError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}
