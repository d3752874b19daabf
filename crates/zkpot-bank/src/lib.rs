//! A bank's part in a round: register a model, prove its score, submit the proof, and check the
//! record. The `zkpot` commands print these results, which serialize to their JSON output.
//!
//! ```no_run
//! use zkpot_bank::{Bank, OutcomeName, SendOptions, read_model_file};
//!
//! # async fn submit() -> Result<(), zkpot_bank::BankError> {
//! let bank = Bank::open("bank.toml".as_ref())?;
//! let model = read_model_file("model.zkm".as_ref())?.into_private_model();
//! let report = bank.submit_model(&model, &SendOptions::default()).await?;
//! assert_eq!(report.outcome, OutcomeName::Saved);
//! # Ok(())
//! # }
//! ```
//!
//! An [`Agent`] does the same in every round, for one bank or for all that a processor hosts.

mod account_scope;
mod agent;
mod bank;
mod benchmark;
mod commitment_cache;
pub mod creation;
mod error;
mod explanation;
mod leaderboard;
mod memory;
mod model;
mod model_store;
mod next_step;
mod participation;
mod phases;
mod proof_queue;
mod proving;
mod pruning;
mod receipt_archive;
mod receipt_report;
mod registration;
mod registration_check;
mod round_choice;
mod round_range;
mod score_report;
mod send;
mod send_report;
mod shared;
mod submission;
mod submission_report;

pub use account_scope::{AccountScope, ScopeError, find_bank};
pub use agent::{Agent, BankEvent, Event, MAX_BLOCKING_THREAD_COUNT, Step};
pub use bank::{Bank, ProgressEvent};
pub use benchmark::{fetch_benchmark, fetch_current_benchmark, fetch_next_schema_benchmark};
pub use error::BankError;
pub use explanation::{Explanation, Status, explain_transaction, fetch_record_if_final};
pub use leaderboard::{SubmissionRow, build_leaderboard};
pub use model::{read_model_file, read_model_file_with_keyring};
pub use model_store::encrypt_model_copies;
pub use participation::have_equal_parameters;
pub use phases::{Phase, PhaseDurations};
pub use proof_queue::DeadlineWarning;
pub use receipt_report::{ReceiptReport, VerifiedReceipt, confirm_receipt, verify_receipt};
pub use round_range::{RangeError, RoundRange};
pub use score_report::ScoreReport;
pub use send::{SendOptions, sign_body};
pub use send_report::{FailureCode, ModelRefusal, OutcomeName, SendReport, count_signatures};
pub use submission_report::SubmissionReport;
pub use zkpot_secrets::{Keyring, Passphrase, stop_token_calls};
