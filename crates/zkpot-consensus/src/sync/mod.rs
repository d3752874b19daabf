//! Starting from a peer's state (rule R11), and fetching the skipped records afterwards (rule R12).
//! See `journal/state-snapshots.md`.
//!
//! States and old records are large, so they travel encoded, and a [`Read`](crate::Read) decodes and
//! checks them off the replica's thread.

mod coverage;
mod history;
mod replies;
mod state;

pub use self::coverage::HistoryCoverage;
pub(crate) use self::history::HistoryFetcher;
pub(crate) use self::replies::{
    EarlierRecord, build_history_page, build_snapshot, check_history_page, list_recent_hashes,
};
pub use self::replies::{HistoryPage, find_committee_change};
pub(crate) use self::state::StateFetcher;
