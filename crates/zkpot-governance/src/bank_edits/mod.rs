//! The edits that a registrar, a recovery key or a bank's key sends without the operators.
//!
//! A request states the result that its banks shall have. Only the edits that the newest configuration
//! lacks are sent, so an interrupted request can be repeated.

mod error;
mod listing;
mod pending;
mod plan;
mod recovery;
mod report;
mod rows;
mod send;

pub use error::{BankEditError, RowError};
pub use listing::{BankFilter, BankListing, BankStatus, ListedBank};
pub use plan::{BankOperation, BankRequest};
pub use recovery::prepare_recovery;
pub use report::{BankEditReport, EditOutcome, EditResult};
pub use rows::{BankRow, RowLabel, read_bank_rows};
pub use send::{EditSender, list_sent_bodies, settle_previous_round, wait_for_next_round};
