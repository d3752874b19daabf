//! The client of the ledger, for banks, auditors, curators and operators.
//!
//! It trusts one configuration, the genesis or a checkpoint, and no validator. Each type uses only those
//! above it:
//!
//! | Type | Job |
//! | --- | --- |
//! | [`Endpoint`] | the unverified API of one validator |
//! | [`ValidatorGroup`] | asks any validator, f + 1 that agree, or a quorum |
//! | [`ConnectionSet`] | a process's endpoints, with its TLS identity and proxy |
//! | [`LedgerReader`] | follows approved configuration changes, and links each record to the newest verified one |
//! | [`Submitter`] | sends a transaction of any sender to all validators, and collects its receipt |
//! | [`Session`] | one participant's key and durable state; the only one that writes files |

mod bank_directories;
mod benchmark_table;
mod clock;
mod config;
mod configurations;
mod connection;
mod connection_set;
mod download;
mod endpoint;
mod files;
mod pacing;
mod proving;
mod query;
mod read_error;
mod reader;
mod receipt;
mod records;
mod release;
mod round_source;
mod send_log;
mod session;
mod slack;
mod submit;
pub mod tasks;
mod transaction_pages;

pub use bank_directories::{BankDirectories, BankIds, MODEL_DIRECTORY};
pub use benchmark_table::{download_table, is_table_downloaded, obtain_table};
pub use clock::{format_time, get_time_ms};
pub use config::ClientConfig;
pub use configurations::{can_retired_keys_sign, follow_change};
pub use connection::{ByteStream, Connector, ProxyUrl, TcpConnector, normalize_host};
pub use connection_set::ConnectionSet;
pub use endpoint::{Endpoint, RoundSelector};
pub use files::{get_directory, is_same_file, prepare_output_path, remove_file};
pub use pacing::{wait_for_download_time, wait_for_start_time};
pub use proving::{SubmissionError, prove_submission, verify_submission};
pub use query::{QuorumRead, ValidatorGroup};
pub use read_error::ReadError;
pub use reader::{BankRound, LedgerReader, RoundResults};
pub use receipt::{StoredReceipt, verify_admission};
pub use records::RecordReference;
pub use release::{
    ReleaseError, ReleaseReport, check_release, find_scheduled_benchmark, release_benchmark,
    upload_benchmark,
};
pub use send_log::{SendLog, TransactionKind};
pub use session::{Session, SessionError};
pub use submit::{SubmitReport, Submitter};
pub use transaction_pages::Downloader;
pub use zkpot_api::EntrySelection;
pub use zkpot_submission::{
    Answer, ON_TIME_MARGIN, RequestError, RequestRecord, SubmissionMachine, SubmitOptions,
    SubmitOutcome, is_invalid,
};
pub use zkpot_tls::check_sender_settings;

#[cfg(test)]
extern crate self as zkpot_client;
#[cfg(test)]
#[allow(dead_code, reason = "the integration tests use the other behaviours")]
#[path = "../tests/client/mock.rs"]
mod mock;
