//! The members' side of governance: builds a genesis or a change from its TOML description, reviews a
//! change for mistakes that the ledger's rules admit, and sends the edits of registrars and recovery keys.

mod bank_edits;
mod change_draft;
mod confirmation;
mod descriptions;
mod error;
mod history_margin;
mod members;
mod readiness;
mod registrar_history;
mod registrar_repair;
mod restoration;
mod running_quorum;

pub use bank_edits::{
    BankEditError, BankEditReport, BankFilter, BankListing, BankOperation, BankRequest, BankRow,
    BankStatus, EditOutcome, EditResult, EditSender, ListedBank, RowError, RowLabel,
    list_sent_bodies, prepare_recovery, read_bank_rows, settle_previous_round, wait_for_next_round,
};
pub use change_draft::{ChangeDraft, Subject, have_common_target};
pub use confirmation::{ConfirmationError, confirm_proposal};
pub use descriptions::{create_change, create_genesis};
pub use error::GovernanceError;
pub use readiness::{check_unused_holdouts, review_change};
pub use registrar_history::RegistrarHistory;
pub use registrar_repair::RegistrarRepair;
pub use restoration::restore_genesis;
