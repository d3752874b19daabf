//! The steps of a bank's round, which the single commands and `zkpot agent` share.

pub mod explanation;
mod memory;
pub mod model;
pub mod proving;
pub mod registration;
pub mod round_choice;
pub mod submission_report;
