//! The state of the admission model, and the parameters of one exploration.

pub const FAULT_LIMIT: usize = 1;
pub const QUORUM_SIZE: usize = 3;
pub const CORRECT_COUNT: usize = 3;

/// A validator's own clock. The clocks advance independently, so their errors are arbitrary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Clock {
    #[default]
    BeforeDeadline,
    /// From T until T + `max_clock_skew`.
    WithinSkew,
    /// From then until T + S.
    Settling,
    Settled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Vote {
    #[default]
    None,
    Unverified,
    Verified,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Refusal {
    /// Witnesses may still change this answer.
    Late,
    Invalid,
    /// The validator has sealed, or has refused the witnesses.
    Closed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Storage {
    #[default]
    Absent,
    Unsynced,
    Durable,
}

/// A request for a vote, with its kernel stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Request {
    pub stamp: Clock,
    pub has_witnesses: bool,
}

/// What a correct bank has received from one validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Answers {
    pub vote: Vote,
    pub refusal: Option<Refusal>,
    pub has_certificate: bool,
    pub has_ack: bool,
}

impl Answers {
    pub fn has_vote(&self) -> bool {
        self.vote != Vote::None
    }

    pub fn is_late(&self) -> bool {
        !self.has_vote() && self.refusal == Some(Refusal::Late)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Validator {
    pub is_unreachable: bool,
    /// Its clock does not pass this value before the bank's first request arrives.
    pub latest_stamp: Option<Clock>,
    pub clock: Clock,
    /// The request in its socket or its queues, where it can wait arbitrarily long.
    pub request: Option<Request>,
    /// Whether it has read a request with a stamp before T + `max_clock_skew`.
    pub has_seen_id: bool,
    pub transaction: Storage,
    /// Whether it has sent an unverified vote, and owes the verdict.
    pub is_verifying: bool,
    /// Whether its vote is neither withdrawn nor expired.
    pub has_open_vote: bool,
    pub admission: Storage,
    /// Whether its `Announcement` lists the transaction, once it has sent `Closed`.
    pub announcement: Option<bool>,
    pub is_announcement_exhaustive: bool,
    /// Whether its manifest lists the transaction, once it has sealed.
    pub manifest: Option<bool>,
    pub answers: Answers,
    /// Its best vote that the faulty validator has.
    pub disclosed_vote: Vote,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    Saved,
    Refused,
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The correct validators, in ascending order because they are interchangeable.
    pub validators: [Validator; CORRECT_COUNT],
    /// Whether the bank has sent any vote to anyone, as a witness or in a certificate.
    pub has_disclosed: bool,
    pub has_sent_admission: bool,
    pub outcome: Option<Outcome>,
    pub has_lost_power: bool,
}

impl State {
    pub fn count_validators(&self, predicate: impl Fn(&Validator) -> bool) -> usize {
        self.validators.iter().filter(|validator| predicate(validator)).count()
    }

    pub fn update_validator(mut self, index: usize, update: impl FnOnce(&mut Validator)) -> Self {
        update(&mut self.validators[index]);
        self
    }

    /// Gives the faulty validator every vote that the bank holds.
    pub fn disclose_votes(mut self) -> Self {
        self.has_disclosed = true;
        for validator in &mut self.validators {
            validator.disclosed_vote = validator.disclosed_vote.max(validator.answers.vote);
        }
        self
    }

    /// Resets the fields that no later step or property reads, so that equivalent states are equal.
    pub fn normalize_fields(mut self, is_delay_bounded: bool) -> Self {
        let is_admitted = self.count_validators(|v| v.admission == Storage::Durable) > 0;
        for validator in &mut self.validators {
            if self.has_sent_admission || self.outcome.is_some() {
                validator.answers =
                    Answers { has_ack: validator.answers.has_ack, ..Answers::default() };
                (validator.is_verifying, validator.has_seen_id) = (false, false);
            }
            if is_admitted {
                validator.disclosed_vote = Vote::Verified;
            }
            validator.has_seen_id &= validator.transaction == Storage::Absent;
            validator.has_open_vote &= is_delay_bounded
                && validator.announcement.is_none()
                && validator.admission != Storage::Durable;
            if !is_delay_bounded {
                validator.announcement = validator.announcement.and(Some(false));
                validator.is_announcement_exhaustive = false;
            }
        }
        self.validators.sort_unstable();
        self
    }
}

/// The environment of one exploration.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub is_bank_faulty: bool,
    pub is_proof_invalid: bool,
    /// The clocks when the bank first sends.
    pub initial_clocks: [Clock; CORRECT_COUNT],
    /// The initial value of each [`Validator::latest_stamp`].
    pub latest_stamps: [Option<Clock>; CORRECT_COUNT],
    /// If set, no correct validator is suspected, the bank renews its votes in time, and the
    /// exchange ends before any clock reaches T + S. Otherwise every timeout can fire at any time.
    pub is_delay_bounded: bool,
    /// Whether the faulty validator is silent and suspected, instead of Byzantine.
    pub is_fault_a_crash: bool,
    pub may_lose_power: bool,
    /// How many correct validators the bank cannot reach.
    pub unreachable_count: usize,
}

/// A rule of the protocol, which an exploration can remove.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
pub enum Rule {
    RequestNamesItsValidator,
    StampAtArrival,
    WitnessesReplaceTheStamp,
    WitnessesNeedOneCorrectVote,
    WitnessesNeedEarlyFirstSight,
    RefusedRequestIsFirstSight,
    VoteAfterClosed,
    AnswerWithCertificate,
    VoteAfterProofHashCheck,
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
}
