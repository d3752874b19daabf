//! The curator of rolling holdouts. It turns each labelled file of a directory into a salted
//! benchmark, announces its digest, and releases the rows once that round is final.
//!
//! Every step follows from its state directory and the final records, so it can be killed at any
//! point.

mod coincidence;
mod comparison;
mod curator;
mod demand;
mod error;
mod event;
mod history;
mod input_files;
mod input_origin;
mod inspection;
mod intake;
mod known_rows;
mod ledger_scan;
mod markers;
mod other_digests;
mod owner;
mod previous_chain;
mod publication;
mod reliability;
mod row_matching;
mod scheduled;
mod sending;
mod share;
mod source_id;
mod store;
#[cfg(test)]
mod tests;
mod transposition;
mod withdraw;
mod withdrawal_sync;

pub use comparison::find_deviations;
pub use curator::Curator;
pub use error::CuratorError;
pub use event::Event;
pub use history::{History, describe_copied_rows};
pub use inspection::{Inspector, NewRows};
pub use intake::{Intake, count_refused_files};
pub use previous_chain::PreviousExport;
pub use scheduled::ReleaseCheck;
pub use store::open_history;
pub use withdraw::withdraw_holdout;
