//! Decides whether the gaps of a replayed log can have held journal entries of the open rounds.

use zkpot_ledger::Round;

use super::StorageError;
use super::log::{Frame, Key};

pub(super) struct GapTracker {
    /// The end offset of the last frame.
    log_length: u64,
    /// Whether the last gap can have held an entry that is still needed.
    is_gap_relevant: bool,
    /// The round of the last record after that gap.
    record_round: Option<Round>,
}

impl GapTracker {
    pub fn new(start_offset: u64) -> Self {
        Self { log_length: start_offset, is_gap_relevant: false, record_round: None }
    }

    pub fn observe_frame(&mut self, offset: u64, frame: &Frame) -> Result<(), StorageError> {
        if offset > self.log_length {
            (self.is_gap_relevant, self.record_round) = (true, None);
        }
        self.log_length = offset + frame.get_length();
        if self.is_gap_relevant {
            for item in frame.parse_items(offset)? {
                match item.key {
                    // The two rounds that were open at the gap are final.
                    Key::Record(round) => {
                        self.is_gap_relevant &=
                            self.record_round.replace(round) != round.checked_sub(1);
                    }
                    // The whole journal follows, or else its writer has stored that it is restored.
                    Key::ReplayCheckpoint => self.is_gap_relevant = false,
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Returns whether entries may be missing from a log that has `log_length` bytes.
    pub fn may_lack_journal_entries(&self, log_length: u64) -> bool {
        self.is_gap_relevant || log_length > self.log_length
    }
}
