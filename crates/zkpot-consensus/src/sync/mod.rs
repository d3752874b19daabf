//! Starting from a peer's state (rule R11), and fetching the skipped records afterwards (rule R12).
//! See `journal/state-snapshots.md`.
//!
//! States and old records are large, so they travel encoded, and a [`Read`](crate::Read) decodes and
//! checks them off the replica's thread.

mod history;
mod state;

pub(crate) use self::history::HistoryFetcher;
pub(crate) use self::state::StateFetcher;
