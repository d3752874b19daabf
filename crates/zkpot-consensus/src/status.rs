//! A snapshot of a replica, for operators and metrics.

use std::sync::Arc;
use std::time::Duration;

use zkpot_ledger::claims::View;
use zkpot_ledger::{FinalHeader, PublicKey, Round, TransactionId};

/// The state of a replica. Building it takes time in proportion to the number of validators.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// Whether clients get `recovering`: until recovery has ended, and its rounds are reported (rule P3).
    pub is_recovering: bool,
    /// Whether a transaction that was admitted before recovery ended is still being fetched or stored.
    pub is_fetching_transactions: bool,
    /// Whether it signs, but lacks admissions of its recovery answers, for which its manifest waits. This
    /// implies `is_fetching_transactions`.
    pub is_fetching_admissions: bool,
    /// Why recovery needs more than the answers of a quorum.
    pub rollback_suspicion: Option<RollbackSuspicion>,
    /// Whether nothing shows yet that a copied or empty disk has forgotten no record (rule R8). Before
    /// round 1 opens, that can outlast recovery.
    pub is_restored: bool,
    /// A certified header that differs from the stored one of its round, or that does not link to the
    /// last final one (rule R10).
    pub conflicting_header: Option<Arc<FinalHeader>>,
    /// Whether a write has been in progress for longer than its timeout.
    pub is_disk_stalled: bool,
    /// Whether this validator has recovered, can write, is a member of the round that its clock says is
    /// open, and suspects few enough validators to obtain a receipt in it.
    pub has_quorum: bool,
    /// The round trip within which a quorum answers.
    pub quorum_round_trip: Duration,
    /// The last round whose record is stored durably.
    pub final_round: Round,
    /// The last round that readers may see.
    pub reported_round: Round,
    /// Every transaction up to this round is verified and stored.
    pub backfilled_round: Round,
    /// Every final record from this round on is stored. The earlier ones are being fetched.
    pub first_stored_round: Round,
    /// The proofs that await a verdict or a benchmark.
    pub pending_verification_count: usize,
    /// The transactions that are being fetched, in the active rounds, the last final one and the
    /// oldest incomplete one.
    pub missing_transaction_count: usize,
    /// A transaction that a quorum admitted although its proof is invalid. This needs more than f
    /// faulty validators or a faulty verifier, so the replica stops reporting at that round.
    pub invalid_admission: Option<(Round, TransactionId)>,
    /// The two rounds after the last final one.
    pub active_rounds: Vec<RoundStatus>,
    /// The other validators.
    pub peers: Vec<PeerStatus>,
}

/// Why a validator may lack a round that was reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RollbackSuspicion {
    #[error("the data directory is a copy, has a damaged journal, or was empty")]
    Restored,
    #[error("round {0} was reported, but the data directory lacks it")]
    MissingRecord(Round),
    #[error("an absent validator may hold rounds that closed while this one was not running")]
    MissedDeadline,
}

/// The state of one active round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoundStatus {
    /// The round.
    pub round: Round,
    /// Its deadline, in Unix milliseconds.
    pub deadline_ms: u64,
    /// Whether this validator is a member of its committee.
    pub is_member: bool,
    /// The transactions whose admission certificates are held.
    pub admitted_count: usize,
    /// The transactions whose requests await a verdict.
    pub in_flight_count: usize,
    /// What the round waits for.
    pub phase: Phase,
}

/// What an active round waits for. The `Display` text explains a stall.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Phase {
    #[error("admitting transactions until the deadline")]
    Admitting,
    #[error("waiting for on-time attempts to end")]
    Draining,
    #[error("{actual} validators have closed the round, and sealing needs {expected}")]
    Closing { expected: usize, actual: usize },
    #[error("sealed, and waiting for the previous round to become final")]
    AwaitingPreviousRound,
    #[error("{actual} manifests are complete, and a proposal needs {expected}")]
    CollectingManifests { expected: usize, actual: usize },
    #[error("voting in view {view}, whose proposer is {proposer:.8}")]
    Voting { view: View, proposer: PublicKey },
    #[error("decided, and fetching the record")]
    FetchingRecord,
}

/// What a replica knows about one peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerStatus {
    /// The peer.
    pub public_key: PublicKey,
    /// Whether it is silent, does not hear this validator, or is recovering.
    pub is_suspected: bool,
    /// Whether its last heartbeat said that it is recovering, or that its disk has stalled.
    pub is_unable_to_sign: bool,
    /// The smoothed round trip, once measured.
    pub round_trip: Option<Duration>,
    /// The last durable round that it announced.
    pub final_round: Round,
}
