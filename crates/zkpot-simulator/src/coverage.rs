//! Counters that show which faults and rare paths a campaign reached.

use std::fmt;
use std::ops::Index;

use strum::{EnumCount, IntoEnumIterator};

/// Something that happens in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumCount, strum::EnumIter)]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs, reason = "the names document the variants")]
pub enum Counter {
    // Faults.
    MessageCut,
    MessageCutUnreported,
    MessageLost,
    MessageDelayed,
    MessageReordered,
    MessageDuplicated,
    BankConnectionReset,
    BankCrash,
    Crash,
    CrashDuringBroadcast,
    UnsyncedWriteLost,
    UnreportedWriteKept,
    DiskWiped,
    DiskRolledBack,
    Pause,
    ClockJump,
    VerifierFailed,
    ProgressWithExactQuorum,
    ProgressDuringFaults,
    // Attacks.
    TwinStarted,
    MessageWithheld,
    ConflictingBallotSent,
    ForgedProposalSent,
    ForgedManifestSent,
    FakeIdListed,
    ForgedCertificateSent,
    MixedViewCertificateSent,
    CertificateSentSelectively,
    AdmissionHidden,
    WithheldAdmissionAnnounced,
    CertificateCompletedByAdversary,
    FalseWitnessesSent,
    WitnessesSentByAdversary,
    UncheckedVoteSent,
    VerdictWithheld,
    MessageReplayed,
    EarlyClosedSent,
    FalseHeartbeatSent,
    FalseRecordSent,
    FalseSnapshotSent,
    OldSnapshotSent,
    FalseHistorySent,
    FalseTransactionSent,
    FalseRecoveryAnswerSent,
    FalseDifferenceSent,
    DifferenceServed,
    CompactAnswerSent,
    GarbageSent,
    CertificateWithheld,
    RequestStalled,
    RequestReplayed,
    FalseAnswerSent,
    OtherMembersVotesMisused,
    UnauthorizedBatchSent,
    MembersSwapped,
    MembersAddedAfterDeadline,
    PieceWithheld,
    FalsePieceSent,
    ConflictingPlansSent,
    // Paths of the replicas.
    RelayQueued,
    RelayDecoded,
    RelayMismatched,
    RelayEndedByReplica,
    RelayQuotaUsedUp,
    InvalidPieceDetected,
    Input,
    ApiQueued,
    OnTimeByNotice,
    NoticeTimedOut,
    ProofQueued,
    ProofDemoted,
    RoundClosedEarly,
    StateAdopted,
    StateAdoptedAfterCommitteeChange,
    EarlierRecordStored,
    RoundFinalized,
    RoundFinalizedAfterViewZero,
    ViewNullified,
    ViewNotarizedAndNullified,
    TwoRecordsProposed,
    TwoRecordsNotarized,
    NotarizedRecordProposed,
    ManifestsDiffer,
    VoteByWitnesses,
    InvalidProofGotVote,
    CertificateWithUnverifiedVotes,
    AdmissionsServed,
    RecordsServed,
    TransactionsServed,
    RecoveryCompleted,
    RecoveryAnswerRelayed,
    ConflictAfterDiskLoss,
    TransactionRecorded,
    RecordedWithoutReceipt,
    RegistrationRecorded,
    HoldoutSubmissionRecorded,
    BenchmarkUnavailable,
    ChangeApplied,
    ChangeSuperseded,
    MemberEditApplied,
    FrozenKeyRecorded,
    ProposalApplied,
    CommitteeResized,
    RulesVersionRaised,
    // Responses.
    VerifiedVote,
    UnverifiedVote,
    Ack,
    CumulativeVote,
    PartialVote,
    PartialAck,
    MemberRefused,
    BatchAdmissionStored,
    BatchAdmissionsServed,
    AnsweredWithOtherBatch,
    AnsweredSuperseded,
    AnsweredAdmitted,
    OutcomeUnknown,
    AnsweredFromRecord,
    RefusedLate,
    RefusedNoQuorum,
    RefusedRecovering,
    RefusedRoundNotOpen,
    RefusedInvalidHeader,
    RefusedInvalidProof,
    RefusedSealed,
    RefusedSubmissionLimit,
    RefusedWrongValidator,
    RefusedInvalidCertificate,
    RefusedMissingProof,
    VoteAfterMissingProof,
    RefusedOther,
    // Paths of the client.
    BatchStarted,
    MemberSaved,
    RelayedProofSaved,
    RepairedProofSaved,
    RelayReplacedByUploads,
    MemberRefusedBesideSaved,
    MemberCancelled,
    BankSaved,
    BankRefused,
    BankUnreachable,
    BankUnknown,
    BankFollowedChange,
    BankRenewed,
    BankWithdrew,
    BankWithdrewFinally,
    BankSentWitnesses,
    // Conditions under which a promise was checked.
    AcceptedByQuorum,
    AcceptedByWitnesses,
    SettlementTimeChecked,
    EarlySealChecked,
    RecordTimeChecked,
    RestartedBankOwedReceipt,
    RestartedMemberOwedReceipt,
    BankOwedReceipt,
    BankLatencyChecked,
    RelayLatencyChecked,
    BankOnTime,
    BankLate,
    BankReachedOnlyMinority,
}

/// A count for each [`Counter`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage([u64; Counter::COUNT]);

impl Default for Coverage {
    fn default() -> Self {
        Self([0; Counter::COUNT])
    }
}

impl Coverage {
    pub(crate) fn increment(&mut self, counter: Counter) {
        self.0[counter as usize] += 1;
    }

    pub(crate) fn increment_if(&mut self, counter: Counter, condition: bool) {
        self.0[counter as usize] += u64::from(condition);
    }

    pub(crate) fn add_counts(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(total, count)| *total += count);
    }

    /// Returns the counters that are zero.
    pub fn list_unreached(&self) -> Vec<Counter> {
        Counter::iter().filter(|&counter| self[counter] == 0).collect()
    }
}

impl Index<Counter> for Coverage {
    type Output = u64;

    fn index(&self, counter: Counter) -> &u64 {
        &self.0[counter as usize]
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Counter::iter().try_for_each(|c| writeln!(formatter, "{c:<36}{:>16}", self[c]))
    }
}
