//! A black-box checker of the ledger's promises.
//!
//! A [`History`] holds what clients sent and received, and when faults were injected. It holds
//! nothing from inside a validator. [`check_history`] returns each [`Violation`] of a [`Promise`].

mod checks;
mod file;
mod history;
mod promise;

pub use checks::check_history;
pub use file::HistoryFileError;
pub use history::{
    AttemptAnswer, AttemptEvent, BalancesEvent, Fault, FaultEffect, History, ReadAnswer, ReadEvent,
    ReleaseEvent, StoredProofEvent, SubmissionEvent, SubmissionOutcome, TimeRange,
};
pub use promise::{Promise, Violation};
