//! The client of the ledger, for banks, auditors, curators and operators.
//!
//! A [`Client`] trusts one configuration, the genesis or a checkpoint, and no validator:
//!
//! - [`Client::submit`] sends a transaction to all validators, and collects its receipt.
//! - [`Client::fetch_record`] and the other reads link each record to the newest verified one, and
//!   follow the configuration changes that operators approved.
//!
//! A client writes no file. A [`Session`] adds one participant's key and durable state to it. An
//! [`Endpoint`] is the unverified API of one validator.

mod bank_results;
mod client;
mod config;
mod connection;
mod download;
mod endpoint;
mod files;
mod finality;
pub mod governance;
mod linking;
mod proving;
mod query;
mod reads;
mod receipt;
mod record_hashes;
mod release;
mod round_benchmark;
mod round_source;
mod send_log;
mod session;
mod stored_benchmarks;
mod submit;
pub mod tasks;
mod transaction_pages;
mod transitions;

pub use bank_results::BankRound;
pub use client::{Client, format_time, get_time_ms};
pub use config::ClientConfig;
pub use connection::{ByteStream, Connector, ProxyUrl, TcpConnector};
pub use endpoint::{Endpoint, RoundSelector};
pub use files::prepare_output_path;
pub use linking::can_retired_keys_sign;
pub use proving::{SubmissionError, prove_submission, verify_submission};
pub use query::{QuorumRead, ReadError};
pub use receipt::{StoredReceipt, verify_admission};
pub use record_hashes::RecordReference;
pub use release::{ReleaseError, ReleaseReport};
pub use send_log::{SendLog, TransactionKind};
pub use session::{Session, SessionError};
pub use submit::SubmitReport;
pub use transaction_pages::Downloader;
pub use transitions::follow_change;
pub use zkpot_submission::{
    Answer, ON_TIME_MARGIN, RequestError, RequestRecord, SubmissionMachine, SubmitOptions,
    SubmitOutcome, is_invalid,
};
