//! The rules that an exploration can remove.

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
pub enum Rule {
    // One transaction.
    RequestNamesItsValidator,
    StampAtArrival,
    WitnessesReplaceTheStamp,
    WitnessesNeedOneCorrectVote,
    WitnessesNeedEarlyFirstSight,
    RefusedRequestIsFirstSight,
    VoteAfterClosed,
    AnswerAdmittedMember,
    VoteNeedsProof,
    VoteAfterWrite,
    VerdictFollowsUnverifiedVote,
    CertificateNeedsOneCorrectVerdict,
    AckAfterWrite,
    AckOnlyIfListed,
    UnknownAfterDisclosure,
    RenewVotes,
    WithdrawFromMinority,
    CloseAfterUnreadRequests,
    CloseAfterOpenVotes,
    CloseAtSettlement,
    ExhaustiveOnlyIfAdmitted,
    SealAfterUnsuspectedPeers,
    SealAfterAnnouncedAdmissions,
    SealAtSettlement,
    TimeoutWaitsForBehindPeers,
    FinalWithdrawalWithoutGuarantee,
    FinalWithdrawalAwaitsSilentValidators,
    RepeatAnnouncement,

    // Several members of one batch.
    CertificateChecksStoredBitmap,
    CertificateChecksVerifiedBitmap,
    CertificateHasDistinctSigners,
    WitnessesIncludeMember,
    ReceiptChecksBitmap,
    RefusalIsPerMember,
    VotesAreCumulative,
    AdmissionForFurtherMembers,
    AdmissionEndsOnlyOwnWait,
    WithdrawalNamesMembers,
    DisclosureExposesEveryMember,
    ExposureCountsSigners,
    NoDisclosureAfterRefusal,
    RefusalWaitsForOtherMembers,
    InvalidMemberStopsNoDisclosure,
    LimitCountsEachMember,
    LimitSurvivesRestart,

    // Several batches.
    MemberNeedsAuthorization,
    UnauthorizedMemberHasNoArrival,
    MismatchIsNoVerdict,
    ArrivalSpansBatches,
    FirstSightSpansBatches,
    LimitSpansBatches,
    LimitChargesIdOnce,
    WithdrawalNamesBatch,
    RefusalCoversEveryBatch,
    FinalWithdrawalOfEveryBatch,

    // Relays.
    RelayLateRequest,
    RelayDespiteExcludedMember,
    PieceSetsNoArrival,
    VoteAfterDecoding,
    MissingBeforeCertificate,
    MissingMemberIsOpen,
    CloseAfterDecoding,
    NoWithdrawalWhileUndecoded,
    RelayBacklogIsBehind,
    UndecodedMemberIsNotExhaustive,
}

impl Rule {
    /// Returns the name of a scenario in which the removal of the rule breaks a promise.
    pub fn get_scenario_name(self) -> &'static str {
        use Rule::*;
        match self {
            StampAtArrival
            | WitnessesReplaceTheStamp
            | RefusedRequestIsFirstSight
            | VoteAfterClosed
            | AnswerAdmittedMember
            | VerdictFollowsUnverifiedVote
            | RenewVotes
            | CloseAfterUnreadRequests
            | CloseAfterOpenVotes
            | ExhaustiveOnlyIfAdmitted
            | SealAfterUnsuspectedPeers
            | SealAfterAnnouncedAdmissions
            | TimeoutWaitsForBehindPeers => "on time",
            FinalWithdrawalWithoutGuarantee | RepeatAnnouncement => {
                "around the deadline, an evident fault"
            }
            FinalWithdrawalAwaitsSilentValidators => "on time, final withdrawals",
            FinalWithdrawalOfEveryBatch => "a second, faulty submitter, final withdrawals",
            WithdrawFromMinority => "around the deadline, a crash",
            WitnessesNeedOneCorrectVote => "late, faulty bank",
            WitnessesNeedEarlyFirstSight => "late by over the skew, one slow clock, faulty bank",
            VoteNeedsProof | VoteAfterWrite | AckOnlyIfListed | CloseAtSettlement
            | SealAtSettlement => "bounded delay, faulty bank",
            CertificateNeedsOneCorrectVerdict => "bounded delay, invalid proof",
            RequestNamesItsValidator | AckAfterWrite | UnknownAfterDisclosure => "asynchronous",
            CertificateChecksVerifiedBitmap | CertificateHasDistinctSigners => {
                "an invalid member, faulty submitter"
            }
            CertificateChecksStoredBitmap | LimitCountsEachMember | LimitSurvivesRestart => {
                "one faulty sender, a power loss"
            }
            WitnessesIncludeMember => "a faulty submitter adds a late member",
            ReceiptChecksBitmap => "two members, asynchronous",
            AdmissionForFurtherMembers | AdmissionEndsOnlyOwnWait => "two members",
            RefusalIsPerMember
            | ExposureCountsSigners
            | RefusalWaitsForOtherMembers
            | WithdrawalNamesMembers => "an unauthorized member",
            VotesAreCumulative => "a demoted member",
            DisclosureExposesEveryMember | NoDisclosureAfterRefusal => "timeouts of single members",
            InvalidMemberStopsNoDisclosure => "an invalid member",
            MemberNeedsAuthorization | UnauthorizedMemberHasNoArrival => {
                "the faulty validator submits a late member"
            }
            MismatchIsNoVerdict | WithdrawalNamesBatch => "a second, faulty submitter",
            ArrivalSpansBatches | FirstSightSpansBatches | LimitChargesIdOnce => {
                "a restarted submitter, on time"
            }
            LimitSpansBatches => "one faulty sender, two batches",
            RefusalCoversEveryBatch => "a restarted submitter, before the deadline",
            RelayLateRequest
            | VoteAfterDecoding
            | CloseAfterDecoding
            | NoWithdrawalWhileUndecoded
            | RelayBacklogIsBehind
            | UndecodedMemberIsNotExhaustive => "relayed without uploads",
            RelayDespiteExcludedMember => "relayed without uploads, a member over its limit",
            PieceSetsNoArrival => "relayed, late",
            MissingBeforeCertificate | MissingMemberIsOpen => "relayed, over a quota",
        }
    }
}
