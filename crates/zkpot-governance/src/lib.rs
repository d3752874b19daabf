//! The operators' side of governance: builds a genesis or a change from its TOML description, and
//! reviews a change for mistakes that the ledger's rules admit.

mod descriptions;
mod error;
mod history_margin;
mod members;
mod readiness;
mod restoration;
mod running_quorum;

pub use descriptions::{create_change, create_genesis};
pub use error::GovernanceError;
pub use readiness::{check_unused_holdouts, review_change};
pub use restoration::restore_genesis;
