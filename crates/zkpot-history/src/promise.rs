//! What the system promises its members.

use serde::Serialize;

/// One promise that a history can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Promise {
    /// A client reports `saved` only with a quorum's signatures on that transaction, and `refused`
    /// only if nobody can hold a certificate: the client saw none, and disclosed no vote.
    ProvenOutcome,
    /// Every saved transaction is in its round's record.
    SavedIsRecorded,
    /// A valid transaction that reaches a quorum of faultless validators before the deadline is
    /// recorded, unless its sender crashes.
    DeliveredIsRecorded,
    /// A bank that crashes, and sends its transaction again in time, gets its receipt.
    RestartGetsReceipt,
    /// The final outcome of an on-time submission is never `late`.
    OnTimeIsNotLate,
    /// Rounds finalize in order, with no gap, and not before their deadlines.
    OrderedRounds,
    /// All validators report the same record for a round, and never change it.
    IdenticalRecords,
    /// While a quorum has no fault, its validators report a round before the next one closes, and
    /// within the settlement interval plus one view for each faulty validator.
    TimelyFinality,
    /// A record holds only transactions that members sent, once each and with valid proofs.
    ValidProofs,
    /// Ranks, rewards, balances and the order of proposers follow from the scores.
    CorrectRewards,
    /// A validator's reads show a prefix of the final rounds, and that prefix never shrinks.
    PrefixReads,
    /// A late transaction is refused with an explicit error, and is not recorded, whatever f
    /// validators do.
    LateIsRefused,
    /// A transaction sent to the minority side of a partition is refused with an explicit error.
    MinorityIsRefused,
    /// A refused transaction is not recorded, whatever f validators do.
    RefusedIsAbsent,
    /// A correct validator gives no false reason for a refusal that the client does not retry.
    TruthfulRefusals,
    /// The ledger serves the proof that a bank sent, and none of its weights.
    PublicDataOnly,
    /// Holdout rows are accepted only after the cut-off round, and only commitments that were
    /// registered by then are scored on them.
    HoldoutCutoff,
    /// Only a key with that authority edits a bank, and only a quorum of operators anything else. A
    /// proposal applies at most once. A frozen key counts in no record from that of its freeze on.
    Membership,
    /// No validator exits by itself. Once the faults end, every validator reports every round, and
    /// an audit passes.
    Recovery,
}

/// Evidence that a promise was broken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The evidence.
    pub message: String,
}
