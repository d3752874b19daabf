//! What the search for past benchmarks shares with the exchange and with the status.

use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::{FileError, FileFormat, IfExists};
use zkpot_ledger::{BenchmarkDigest, Round};

use super::BenchmarkStore;
use super::inventory::Answers;

/// The round up to which no past benchmark is awaited. Without it, a start scans all records again.
#[derive(BorshSerialize, BorshDeserialize)]
struct CompleteRound(Round);

impl FileFormat for CompleteRound {
    const NAME: &'static str = "complete round of the benchmarks";
    const MAGIC: [u8; 8] = *b"ZKPOTBCR";
    const MAX_LENGTH: u64 = 1024;
}

impl BenchmarkStore {
    /// Makes an offer of the past benchmark `digest` start its download. No vote waits for that.
    pub fn mark_optional(&self, digest: BenchmarkDigest) {
        self.inventory.send_if_modified(|inventory| {
            inventory.optional.insert(digest);
            false
        });
    }

    /// Returns what the peers have done about the past benchmark `digest` since the last call.
    pub fn take_answers(&self, digest: BenchmarkDigest) -> Answers {
        let mut answers = None;
        self.inventory.send_if_modified(|inventory| {
            answers = inventory.answers.remove(&digest);
            false
        });
        answers.unwrap_or(Answers::None)
    }

    pub fn set_round_limits(&self, round: Option<Round>, public_round: Option<Round>) {
        self.inventory.send_if_modified(|inventory| {
            inventory.round_limit = round.unwrap_or(Round::MAX);
            inventory.public_round_limit = public_round.unwrap_or(Round::MAX);
            false
        });
    }

    /// Returns the last round up to `backfilled_round` for which no past benchmark is awaited.
    ///
    /// A validator that `is_recovering` asks for no lists, and the survivor of a fork backfills in that state.
    pub fn limit_backfilled_round(&self, backfilled_round: Round, is_recovering: bool) -> Round {
        let inventory = self.inventory.borrow();
        let public_limit = if is_recovering { Round::MAX } else { inventory.public_round_limit };
        backfilled_round.min(inventory.round_limit).min(public_limit)
    }

    /// Returns the last value of [`Self::store_complete_round`], or 0.
    pub fn load_complete_round(&self) -> Round {
        CompleteRound::read_file(&self.get_complete_round_path()).map_or(0, |file| file.0)
    }

    pub fn store_complete_round(&self, round: Round) -> Result<(), FileError> {
        CompleteRound(round).write_file(&self.get_complete_round_path(), IfExists::Replace)
    }

    fn get_complete_round_path(&self) -> PathBuf {
        self.inventory.borrow().directory.with_file_name("benchmarks-complete")
    }
}
