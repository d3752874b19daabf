//! The state of the admission model.

use enumset::{EnumSet, EnumSetType};

pub const FAULT_LIMIT: usize = 1;
pub const QUORUM_SIZE: usize = 3;
pub const CORRECT_COUNT: usize = 3;
pub const BATCH_COUNT: usize = 2;

/// A transaction. Every batch that contains it has the same id and proof for it.
#[derive(Debug, EnumSetType)]
#[enumset(repr = "u8")]
pub enum Member {
    A,
    B,
}

pub type Members = EnumSet<Member>;

pub fn iterate_subsets(members: Members) -> impl Iterator<Item = Members> {
    (0..=members.as_u8()).map(Members::from_u8).filter(move |subset| subset.is_subset(members))
}

pub fn filter_members(members: Members, predicate: impl Fn(Member) -> bool) -> Members {
    members.iter().filter(|member| predicate(*member)).collect()
}

/// Returns `members` if `condition` holds, and otherwise the empty set.
pub fn select_if(condition: bool, members: Members) -> Members {
    if condition { members } else { Members::empty() }
}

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

/// The union of one validator's cumulative votes on one batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Vote {
    pub stored: Members,
    pub verified: Members,
}

impl Vote {
    pub fn add_members(&mut self, other: Vote) {
        self.stored |= other.stored;
        self.verified |= other.verified;
    }

    pub fn remove_members(&mut self, members: Members) {
        self.stored -= members;
        self.verified -= members;
    }
}

/// The members of which a validator has written something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Storage {
    pub written: Members,
    pub durable: Members,
}

/// A request for a vote, with its kernel stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Request {
    pub stamp: Clock,
    /// The members that f + 1 of its witnesses include.
    pub witnessed: Members,
    /// The members whose proofs it contains.
    pub proofs: Members,
}

/// The state of a validator's own Reed-Solomon piece of a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Piece {
    #[default]
    Absent,
    Queued,
    Relayed,
}

/// What a correct submitter has received from one validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Answers {
    pub vote: Vote,
    /// Witnesses may still change this answer.
    pub late: Members,
    pub invalid: Members,
    /// Refused for good: the validator has sealed or refused the witnesses, or the member is
    /// unauthorized or over its limit.
    pub excluded: Members,
    /// The validator lacks the proof.
    pub missing: Members,
    pub certified: Members,
    pub acked: Members,
}

impl Answers {
    pub fn remove_refusals(&mut self, members: Members) {
        self.late -= members;
        self.invalid -= members;
        self.excluded -= members;
        self.missing -= members;
    }
}

/// The state of one batch at one validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Exchange {
    /// The request in the validator's socket or queues, where it can wait arbitrarily long.
    pub request: Option<Request>,
    pub piece: Piece,
    /// The members that wait for the relayed pieces, and keep the round open.
    pub decoding: Members,
    /// Those that still wait after `missing_proof` or a withdrawal.
    pub overdue: Members,
    /// The members that wait for their verdicts.
    pub verifying: Members,
    /// The members that keep the round open, until they are admitted, withdrawn or expired.
    pub open: Members,
    /// The members of the requests that it has read, and those that the submitter has finally withdrawn.
    pub arrived: Members,
    pub finally_withdrawn: Members,
    /// The members that this batch has charged to a sender of both.
    pub charged: Members,
    pub answers: Answers,
    /// The validator's votes that the faulty validator has.
    pub disclosed_vote: Vote,
}

impl Exchange {
    pub fn get_undecoded(&self) -> Members {
        self.decoding | self.overdue
    }

    pub fn has_on_time_request(&self) -> bool {
        self.request.is_some_and(|request| request.stamp == Clock::BeforeDeadline)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Validator {
    pub is_unreachable: bool,
    /// Whether the submitter has used up its relay quota here.
    pub is_over_quota: bool,
    /// The members whose senders have used up their limits here with other transactions.
    pub over_limit: Members,
    /// Its clock does not pass this value before the first request of batch 0 arrives.
    pub latest_stamp: Option<Clock>,
    pub clock: Clock,
    /// The members of the requests that it has read with a stamp before T.
    pub on_time: Members,
    /// The same, with a stamp before T + `max_clock_skew`.
    pub seen: Members,
    /// The members with a valid proof that it takes for invalid.
    pub rejected: Members,
    pub transactions: Storage,
    pub admissions: Storage,
    /// The members that its `Announcement` lists, once it has sent `Closed`.
    pub announcement: Option<Members>,
    pub is_announcement_exhaustive: bool,
    /// The members that its manifest lists, once it has sealed.
    pub manifest: Option<Members>,
    pub exchanges: [Exchange; BATCH_COUNT],
}

/// The state of the correct submitter of one batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Submitter {
    /// The members whose admissions it sends.
    pub certified: Members,
    /// The members of the faulty validator's votes that it has disclosed.
    pub disclosed_faulty_vote: Members,
    /// The members for which it has disclosed too many votes to report `refused`.
    pub exposed: Members,
    pub saved: Members,
    pub refused: Members,
    pub unknown: Members,
    /// Whether it has crashed, or discloses nothing more for another reason.
    pub has_stopped: bool,
}

impl Submitter {
    /// Returns the members that have an outcome.
    pub fn get_decided(&self) -> Members {
        self.saved | self.refused | self.unknown
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The correct validators, in ascending order because they are interchangeable.
    pub validators: [Validator; CORRECT_COUNT],
    pub submitters: [Submitter; BATCH_COUNT],
    pub has_lost_power: bool,
}

impl State {
    pub fn count_validators(&self, predicate: impl Fn(&Validator) -> bool) -> usize {
        self.validators.iter().filter(|validator| predicate(validator)).count()
    }

    /// Returns the union of `get_members` over the validators.
    pub fn collect_members(&self, get_members: impl Fn(&Validator) -> Members) -> Members {
        self.validators.iter().fold(Members::empty(), |union, v| union | get_members(v))
    }

    pub fn update_validator(mut self, index: usize, update: impl FnOnce(&mut Validator)) -> Self {
        update(&mut self.validators[index]);
        self
    }

    pub fn update_submitter(mut self, batch: usize, update: impl FnOnce(&mut Submitter)) -> Self {
        update(&mut self.submitters[batch]);
        self
    }
}
