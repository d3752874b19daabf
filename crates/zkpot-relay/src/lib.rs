//! Proofs as Reed-Solomon pieces that validators relay to each other, with no I/O, clock or threads.
//!
//! A submitter calls [`encode`], and sends each validator one piece. A validator gives its own and its peers'
//! pieces to an [`Assembler`], runs that one's [`Task`]s on any thread, and acts on its [`Output`]s.
//! See `journal/relay-service.md`.

mod assembler;
mod coding;
mod early_pieces;
mod fairness;
mod task;
#[cfg(test)]
mod tests;

use zkpot_ledger::{Committee, Digest, Piece, PublicKey, RelayId, RelayPlan};

pub use self::assembler::{Assembler, AssemblerLimits, AssemblerStatus, Output, RelayOutcome};
pub use self::coding::{check_piece, decode, encode};
pub use self::early_pieces::EARLY_PIECE_TIMEOUT;
pub use self::fairness::RelayPriority;
pub use self::task::{Task, TaskResult};

/// One payload to relay and decode. A replica starts each plan at most once while it runs.
#[derive(Clone, Debug)]
pub struct RelayJob {
    /// The round and its validators, whose indices are those of their pieces.
    pub committee: Committee,
    /// The id of `plan`.
    pub relay_id: RelayId,
    /// The plan, whose lengths have been checked.
    pub plan: RelayPlan,
    /// This validator's piece. It has the plan's length, but its path has not been checked.
    pub piece: Piece,
    /// For each of the plan's members, the `proof_hash` of its header, or `None` if it has no valid one.
    pub proof_hashes: Vec<Option<Digest>>,
    /// The distinct banks whose quotas were charged. There is at least one.
    pub senders: Vec<PublicKey>,
    /// The peers that get the own piece.
    pub recipients: Vec<PublicKey>,
}

/// Returns the memory that `piece` occupies in a collection, in bytes.
fn measure_piece(piece: &Piece) -> usize {
    /// The entries of two maps, and the allocator's rounding.
    const OVERHEAD: usize = 256;
    piece.bytes.len() + size_of_val(&piece.path[..]) + OVERHEAD
}
