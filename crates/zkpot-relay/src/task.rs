//! The hashing and decoding of an [`Assembler`](crate::Assembler), which runs without access to it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zkpot_ledger::{Piece, PieceVerifier, Round, get_required_piece_count};

use crate::{RelayJob, RelayPriority, check_piece, decode};

/// One step of a relay. Its result must be returned to the assembler.
#[must_use]
pub struct Task {
    pub(crate) job: Arc<RelayJob>,
    pub(crate) priority: RelayPriority,
    pub(crate) queued_at: Duration,
    pub(crate) work: Work,
}

pub(crate) enum Work {
    /// Check the job's piece, which has this index.
    CheckOwnPiece(usize),
    /// Check `unchecked`, which have the right length, until k pieces are valid, and then decode those.
    Decode { checked: BTreeMap<usize, Bytes>, unchecked: Vec<(usize, Piece)> },
}

/// The result of a [`Task`].
#[must_use]
pub struct TaskResult {
    pub(crate) job: Arc<RelayJob>,
    pub(crate) priority: RelayPriority,
    pub(crate) outcome: Outcome,
    pub(crate) hashed_count: u64,
}

pub(crate) enum Outcome {
    OwnPieceChecked { index: usize, is_valid: bool },
    Incomplete { checked: BTreeMap<usize, Bytes>, invalid_indices: Vec<usize> },
    Decoded { proofs: Vec<Option<Bytes>>, invalid_indices: Vec<usize> },
}

impl Task {
    /// Returns the round of its relay.
    pub fn get_round(&self) -> Round {
        self.job.committee.get_round()
    }

    /// Returns the time since which it could have run.
    pub fn get_queue_time(&self) -> Duration {
        self.queued_at
    }

    /// Hashes each piece at most once, and decodes at most once.
    pub fn run(self) -> TaskResult {
        let Self { job, priority, work, .. } = self;
        let (validator_count, mut hashed_count) = (job.committee.get_validator_count(), 0);
        let outcome = match work {
            Work::CheckOwnPiece(index) => {
                hashed_count += 1;
                let is_valid = check_piece(&job.plan, validator_count, index, &job.piece);
                Outcome::OwnPieceChecked { index, is_valid }
            }
            Work::Decode { mut checked, unchecked } => {
                let required_count = get_required_piece_count(validator_count);
                let (mut unchecked, mut invalid_indices) = (unchecked.into_iter(), Vec::new());
                let mut verifier = PieceVerifier::new(job.plan.root, validator_count);
                while checked.len() < required_count
                    && let Some((index, piece)) = unchecked.next()
                {
                    hashed_count += 1;
                    match verifier.verify_piece(index, &piece) {
                        true => drop(checked.insert(index, piece.bytes)),
                        false => invalid_indices.push(index),
                    }
                }
                if checked.len() < required_count {
                    Outcome::Incomplete { checked, invalid_indices }
                } else {
                    let proofs = decode(&job.plan, validator_count, &checked, &job.proof_hashes);
                    Outcome::Decoded { proofs, invalid_indices }
                }
            }
        };
        TaskResult { job, priority, outcome, hashed_count }
    }
}
