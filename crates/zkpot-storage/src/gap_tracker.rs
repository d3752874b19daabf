//! Decides whether the gaps of a replayed log can have held journal entries of the open rounds.

use zkpot_ledger::{ACTIVATION_DELAY, Round};

use super::StorageError;
use super::log::{Frame, Key};

pub(super) struct GapTracker {
    /// The end offset of the last frame.
    log_length: u64,
    /// The last round of which a gap can have held an entry, or 0.
    max_lost_round: Round,
}

impl GapTracker {
    pub fn new(start_offset: u64) -> Self {
        Self { log_length: start_offset, max_lost_round: 0 }
    }

    pub fn observe_frame(&mut self, offset: u64, frame: &Frame) -> Result<(), StorageError> {
        if offset > self.log_length {
            self.max_lost_round = Round::MAX;
        }
        self.log_length = offset + frame.get_length();
        if self.max_lost_round > 0 {
            for item in frame.parse_items(offset)? {
                match item.key {
                    // Its round was not final at the gap. A record shows nothing, as it may be a repair.
                    Key::Journal(round) => {
                        self.max_lost_round = self.max_lost_round.min(round + ACTIVATION_DELAY - 1);
                    }
                    // The whole journal follows, or else its writer has stored that it is restored.
                    Key::ReplayCheckpoint => self.max_lost_round = 0,
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Returns whether a log of `log_length` bytes may lack entries of the rounds after `final_round`.
    pub fn may_lack_journal_entries(&self, log_length: u64, final_round: Round) -> bool {
        self.max_lost_round > final_round || log_length > self.log_length
    }
}
