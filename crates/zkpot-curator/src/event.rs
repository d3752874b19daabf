//! What the curator reports.

use std::fmt;

use serde::Serialize;
use zkpot_ledger::{BenchmarkDigest, Round};

/// One line of the curator's JSON output. `file_name` has the time of its intake as a prefix.
#[derive(Debug, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "the text of each event documents its fields")]
pub enum Event {
    /// A file became a holdout, without the rows that an earlier file had.
    Accepted {
        file_name: String,
        digest: BenchmarkDigest,
        row_count: usize,
        repeated_row_count: usize,
    },
    /// A file is not used.
    Refused { file_name: String, message: String },
    /// An announcement has a receipt.
    Announced { file_name: String, digest: BenchmarkDigest, round: Round },
    /// A release is final.
    Released { file_name: String, digest: BenchmarkDigest, cutoff_round: Round, first_round: Round },
    /// The ledger no longer lists a holdout whose rows were sent. It cannot be announced again.
    Retired { file_name: String, digest: BenchmarkDigest },
    /// A holdout will not be released.
    Withdrawn { file_name: String, digest: BenchmarkDigest },
    /// Holdouts are kept back, because no bank would be scored on them.
    Waiting { round: Round },
    /// A step failed, and will be repeated.
    Error { round: Round, message: String },
}

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Accepted { file_name, digest, row_count, repeated_row_count } => write!(
                formatter,
                "[accepted] {file_name:?} is holdout {digest} with {row_count} rows; \
                 {repeated_row_count} repeated rows are left out"
            ),
            Self::Refused { file_name, message } => {
                write!(formatter, "[refused] {file_name:?}: {message}")
            }
            Self::Announced { file_name, round, .. } => {
                write!(formatter, "[announced] {file_name:?} in round {round}")
            }
            Self::Released { file_name, cutoff_round, first_round, .. } => write!(
                formatter,
                "[released] {file_name:?} is used from round {first_round}, with cut-off round \
                 {cutoff_round}"
            ),
            Self::Retired { file_name, .. } => {
                write!(
                    formatter,
                    "[retired] {file_name:?} has been used or withdrawn, or was released too late"
                )
            }
            Self::Withdrawn { file_name, .. } => {
                write!(formatter, "[withdrawn] {file_name:?} will score no round")
            }
            Self::Waiting { round } => {
                write!(
                    formatter,
                    "[waiting] round {round}: holdouts wait until a bank registers or submits"
                )
            }
            Self::Error { round, message } => write!(formatter, "[error] round {round}: {message}"),
        }
    }
}
