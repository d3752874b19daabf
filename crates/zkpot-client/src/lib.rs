//! The client of the ledger, for banks, auditors, curators and operators.
//!
//! A [`Client`] trusts one configuration, the genesis or a checkpoint, and no validator:
//!
//! - [`Client::submit`] fails over between gateways until it holds a verified receipt.
//! - [`Client::fetch_record`] and the other reads verify certificates and follow configuration
//!   changes.
//!
//! An [`Endpoint`] is the unverified API of one validator.

mod client;
mod config;
mod endpoint;
mod reads;
mod receipt;
mod submit;

pub use client::{Client, get_time_ms};
pub use config::ClientConfig;
pub use endpoint::{Endpoint, RequestError, RoundSelector};
pub use reads::{QuorumRead, ReadError};
pub use receipt::{StoredReceipt, verify_admission};
pub use submit::{
    Answer, AttemptRecord, FailoverPolicy, SubmitError, SubmitOptions, SubmitOutcome, SubmitReport,
};
