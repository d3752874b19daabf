//! Failures to create or run a devnet.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use zkpot_files::FileError;
use zkpot_ledger::ConfigurationError;

/// Why a devnet cannot be created or run.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum DevnetError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("invalid genesis")]
    InvalidGenesis(#[from] ConfigurationError),
    #[error("cannot {action} {}: {error}", path.display())]
    Io { action: &'static str, path: PathBuf, error: io::Error },
    #[error("{} is in use by another devnet", .0.display())]
    DirectoryInUse(PathBuf),
    #[error("no free loopback port from {first_port} to {last_port}")]
    NoFreePort { first_port: u16, last_port: u16 },
    #[error("the first port is too high: the validators need {port_count} ports up to 65535")]
    PortOverflow { port_count: usize },
    #[error("loopback port {0}, which a validator needs, is in use by another process")]
    PortInUse(u16),
    #[error("address {0:?} does not end in a port number")]
    MissingPort(String),
    #[error("validator {0} is not running")]
    NotRunning(usize),
    #[error("cannot signal validator {index}: {error}")]
    Signal { index: usize, error: io::Error },
    #[error("validator {index} ended with {status}; the end of {}:\n{log_tail}", log_path.display())]
    ValidatorExited { index: usize, status: ExitStatus, log_path: PathBuf, log_tail: String },
    #[error("validator {index} is not ready after {timeout:?}; see {}", log_path.display())]
    NotReady { index: usize, timeout: Duration, log_path: PathBuf },
}

/// Returns a function that adds the `action` and the `path` to an I/O error.
pub(crate) fn describe_io(
    action: &'static str,
    path: &Path,
) -> impl FnOnce(io::Error) -> DevnetError {
    move |error| DevnetError::Io { action, path: path.to_owned(), error }
}
