//! The environments that the model explores.

use enumset::enum_set;

use super::state::Clock::{self, BeforeDeadline, Settling, WithinSkew};
use super::state::{BATCH_COUNT, CORRECT_COUNT, Member, Members};

const NONE: Members = Members::empty();
const A: Members = enum_set!(Member::A);
const B: Members = enum_set!(Member::B);
const BOTH: Members = enum_set!(Member::A | Member::B);

#[derive(Clone, Copy, Debug)]
pub struct Batch {
    pub members: Members,
    /// The members that lack their senders' authorizations.
    pub unauthorized: Members,
    /// The members for which the guarantee of admission promises a receipt.
    pub guaranteed: Members,
    /// Whether the faulty validator has the submitter's key.
    pub is_faulty: bool,
    pub may_crash: bool,
    /// Whether it starts only once the submitter of batch 0 has crashed.
    pub is_after_restart: bool,
    /// No request reaches a correct validator whose clock is before this value.
    pub earliest_stamp: Clock,
    /// Whether its first requests have a Reed-Solomon piece instead of the proofs.
    pub is_relayed: bool,
    /// Whether its submitter can upload a missing proof to every validator.
    pub can_upload: bool,
    /// Whether it may also upload to a validator that is still decoding.
    pub has_fallback: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub batches: [Batch; BATCH_COUNT],
    pub invalid: Members,
    /// The members that get neither an unverified vote nor a verdict before T + S.
    pub demoted: Members,
    /// Whether both members have one sender, whose limit is one transaction.
    pub has_shared_sender: bool,
    /// The clocks at the start.
    pub initial_clocks: [Clock; CORRECT_COUNT],
    /// The initial value of each `Validator::latest_stamp`.
    pub latest_stamps: [Option<Clock>; CORRECT_COUNT],
    /// The value of each `Validator::over_limit`.
    pub over_limit: [Members; CORRECT_COUNT],
    /// How many correct validators no submitter can reach.
    pub unreachable_count: usize,
    /// How many correct validators neither relay nor decode, for lack of a quota or of memory.
    pub over_quota_count: usize,
    /// If set, no correct validator is suspected, submitters renew their votes in time, and the
    /// exchange ends before any clock reaches T + S. Otherwise every timeout can fire at any time.
    pub is_delay_bounded: bool,
    /// Whether one member's call can time out while its batch continues.
    pub has_member_timeouts: bool,
    /// Whether the faulty validator is silent and suspected, instead of Byzantine.
    pub is_fault_a_crash: bool,
    /// Whether the faulty validator eventually sends each submitter an invalid answer.
    pub is_fault_evident: bool,
    pub may_lose_power: bool,
    /// Whether the submitter timeout of rules version 4 applies.
    pub has_submitter_timeout: bool,
    /// If unset, no withdrawal is final, as with earlier releases. That reduces the number of states.
    pub has_final_withdrawals: bool,
    /// If unset, every verdict precedes its vote, which reduces the number of states.
    pub has_unverified_votes: bool,
    /// If unset, no validator closes. Sealing only removes votes, so no other promise depends on it.
    pub has_sealing: bool,
    /// No clock advances beyond this value.
    pub final_clock: Clock,
}

pub type NamedScenario = (&'static str, Scenario);

const fn build_batch(members: Members) -> Batch {
    Batch {
        members,
        unauthorized: NONE,
        guaranteed: NONE,
        is_faulty: false,
        may_crash: false,
        is_after_restart: false,
        earliest_stamp: BeforeDeadline,
        is_relayed: false,
        can_upload: true,
        has_fallback: false,
    }
}

const fn build_guaranteed_batch(members: Members, guaranteed: Members) -> Batch {
    Batch { guaranteed, ..build_batch(members) }
}

const fn build_faulty_batch(members: Members) -> Batch {
    Batch { is_faulty: true, ..build_batch(members) }
}

impl Scenario {
    const fn set_batch(self, batch: Batch) -> Self {
        self.set_batches(batch, build_batch(NONE))
    }

    const fn set_batches(self, first: Batch, second: Batch) -> Self {
        Self { batches: [first, second], ..self }
    }
}

/// A correct bank with a valid proof, under arbitrary delays and clocks.
const ASYNCHRONOUS: Scenario = Scenario {
    batches: [build_batch(A), build_batch(NONE)],
    invalid: NONE,
    demoted: NONE,
    has_shared_sender: false,
    initial_clocks: [BeforeDeadline; CORRECT_COUNT],
    latest_stamps: [None; CORRECT_COUNT],
    over_limit: [NONE; CORRECT_COUNT],
    unreachable_count: 0,
    over_quota_count: 0,
    is_delay_bounded: false,
    has_member_timeouts: false,
    is_fault_a_crash: false,
    is_fault_evident: false,
    may_lose_power: true,
    has_submitter_timeout: true,
    has_final_withdrawals: false,
    has_unverified_votes: true,
    has_sealing: true,
    final_clock: Clock::Settled,
};
const FAULTY_BANK: Scenario = ASYNCHRONOUS.set_batch(build_faulty_batch(A));
const BOUNDED_DELAY: Scenario =
    Scenario { is_delay_bounded: true, may_lose_power: false, ..ASYNCHRONOUS };
/// The conditions of the guarantee: f + 1 stamps before T, and the others within the clock skew.
pub const ON_TIME: Scenario = Scenario {
    latest_stamps: [Some(BeforeDeadline), Some(BeforeDeadline), Some(WithinSkew)],
    ..BOUNDED_DELAY.set_batch(build_guaranteed_batch(A, A))
};
const VERIFIED_ON_TIME: Scenario = Scenario { has_unverified_votes: false, ..ON_TIME };
const FINAL_WITHDRAWALS: Scenario = Scenario { has_final_withdrawals: true, ..VERIFIED_ON_TIME };
/// Arbitrary delays, with clocks that stop within the skew.
const UNSEALED: Scenario =
    Scenario { has_sealing: false, may_lose_power: false, final_clock: WithinSkew, ..ASYNCHRONOUS };
const VERIFIED_UNSEALED: Scenario = Scenario { has_unverified_votes: false, ..UNSEALED };
const BEFORE_DEADLINE: Scenario = Scenario { final_clock: BeforeDeadline, ..UNSEALED };

const ONE_OF_TWO: Batch = build_guaranteed_batch(BOTH, A);
const CRASHING: Batch = Batch { may_crash: true, ..build_batch(A) };
const RELAYED: Batch = Batch { is_relayed: true, ..build_guaranteed_batch(A, A) };

const fn build_late_batch(batch: Batch) -> Batch {
    Batch { earliest_stamp: WithinSkew, ..batch }
}

const fn build_restarted_batch(batch: Batch) -> Batch {
    Batch { is_after_restart: true, ..batch }
}

pub const SMALL_SCENARIOS: &[NamedScenario] = &[
    ("on time", ON_TIME),
    ("on time, rules version 3", Scenario { has_submitter_timeout: false, ..ON_TIME }),
    ("on time, a crash", Scenario { is_fault_a_crash: true, ..ON_TIME }),
    (
        "around the deadline, a crash",
        Scenario { is_fault_a_crash: true, latest_stamps: [Some(WithinSkew); 3], ..BOUNDED_DELAY },
    ),
    ("on time, final withdrawals", Scenario { has_final_withdrawals: true, ..ON_TIME }),
    (
        "around the deadline, an evident fault",
        Scenario {
            is_fault_evident: true,
            latest_stamps: [Some(WithinSkew); 3],
            ..FINAL_WITHDRAWALS.set_batch(build_batch(A))
        },
    ),
    ("late", Scenario { initial_clocks: [WithinSkew; 3], ..ASYNCHRONOUS }),
    ("late, faulty bank", Scenario { initial_clocks: [WithinSkew; 3], ..FAULTY_BANK }),
    (
        "late by over the skew, one slow clock, faulty bank",
        Scenario { initial_clocks: [BeforeDeadline, Settling, Settling], ..FAULTY_BANK },
    ),
    ("minority", Scenario { unreachable_count: 2, ..ASYNCHRONOUS }),
    ("bounded delay, faulty bank", ON_TIME.set_batch(build_faulty_batch(A))),
    (
        "bounded delay, invalid proof",
        Scenario { invalid: A, ..ON_TIME.set_batch(build_faulty_batch(A)) },
    ),
    ("an invalid member", Scenario { invalid: B, ..VERIFIED_ON_TIME.set_batch(ONE_OF_TWO) }),
    (
        "an invalid member, a crash",
        Scenario { invalid: B, is_fault_a_crash: true, ..ON_TIME.set_batch(ONE_OF_TWO) },
    ),
    ("a demoted member", Scenario { demoted: B, ..VERIFIED_ON_TIME.set_batch(ONE_OF_TWO) }),
    ("an unauthorized member", VERIFIED_ON_TIME.set_batch(Batch { unauthorized: B, ..ONE_OF_TWO })),
    ("one sender", Scenario { has_shared_sender: true, ..VERIFIED_ON_TIME.set_batch(ONE_OF_TWO) }),
    (
        "timeouts of single members",
        Scenario { has_member_timeouts: true, ..BEFORE_DEADLINE.set_batch(build_batch(BOTH)) },
    ),
    (
        "an invalid member, faulty submitter",
        Scenario { invalid: B, ..BEFORE_DEADLINE.set_batch(build_faulty_batch(BOTH)) },
    ),
    (
        "one faulty sender, a power loss",
        Scenario {
            has_shared_sender: true,
            may_lose_power: true,
            ..BEFORE_DEADLINE.set_batch(build_faulty_batch(BOTH))
        },
    ),
    (
        "one faulty sender, two batches",
        Scenario {
            has_shared_sender: true,
            ..BEFORE_DEADLINE.set_batches(build_faulty_batch(A), build_faulty_batch(B))
        },
    ),
    (
        "a faulty submitter adds a late member",
        UNSEALED.set_batches(build_faulty_batch(A), build_late_batch(build_faulty_batch(BOTH))),
    ),
    (
        "the faulty validator submits a late member",
        UNSEALED.set_batches(
            build_late_batch(build_batch(A)),
            Batch { unauthorized: A, ..build_faulty_batch(A) },
        ),
    ),
    (
        "a restarted submitter, before the deadline",
        BEFORE_DEADLINE.set_batches(CRASHING, build_restarted_batch(build_batch(A))),
    ),
    (
        "relayed with a fallback",
        VERIFIED_ON_TIME.set_batch(Batch { has_fallback: true, ..RELAYED }),
    ),
    ("relayed without uploads", VERIFIED_ON_TIME.set_batch(Batch { can_upload: false, ..RELAYED })),
    ("relayed, late", UNSEALED.set_batch(build_late_batch(Batch { guaranteed: NONE, ..RELAYED }))),
];

pub const LARGE_SCENARIOS: &[NamedScenario] = &[
    ("asynchronous", ASYNCHRONOUS),
    ("asynchronous, faulty bank", FAULTY_BANK),
    ("asynchronous, invalid proof", Scenario { invalid: A, ..ASYNCHRONOUS }),
    ("asynchronous, invalid proof, faulty bank", Scenario { invalid: A, ..FAULTY_BANK }),
    ("two members", VERIFIED_ON_TIME.set_batch(build_guaranteed_batch(BOTH, BOTH))),
    (
        "a member over its limit at two validators",
        Scenario { over_limit: [NONE, B, B], ..VERIFIED_ON_TIME.set_batch(ONE_OF_TWO) },
    ),
    (
        "two members, around the deadline",
        Scenario {
            has_member_timeouts: true,
            may_lose_power: true,
            ..VERIFIED_UNSEALED.set_batch(build_batch(BOTH))
        },
    ),
    (
        "two members, asynchronous, faulty submitter",
        Scenario {
            has_unverified_votes: false,
            may_lose_power: false,
            ..ASYNCHRONOUS.set_batch(build_faulty_batch(BOTH))
        },
    ),
    (
        "a restarted submitter",
        VERIFIED_UNSEALED.set_batches(CRASHING, build_restarted_batch(build_batch(A))),
    ),
    (
        "a restarted submitter, on time",
        Scenario {
            has_shared_sender: true,
            ..VERIFIED_ON_TIME
                .set_batches(CRASHING, build_restarted_batch(build_guaranteed_batch(A, A)))
        },
    ),
    (
        "a second, faulty submitter",
        VERIFIED_ON_TIME.set_batches(build_guaranteed_batch(A, A), build_faulty_batch(A)),
    ),
    (
        "a second, faulty submitter, final withdrawals",
        FINAL_WITHDRAWALS.set_batches(build_guaranteed_batch(A, A), build_faulty_batch(A)),
    ),
    (
        "an invalid member, final withdrawals",
        Scenario { invalid: B, ..FINAL_WITHDRAWALS.set_batch(ONE_OF_TWO) },
    ),
    ("relayed, final withdrawals", FINAL_WITHDRAWALS.set_batch(RELAYED)),
    (
        "relayed, around the deadline, a crash",
        Scenario {
            is_fault_a_crash: true,
            latest_stamps: [Some(WithinSkew); 3],
            ..VERIFIED_ON_TIME.set_batch(Batch { guaranteed: NONE, ..RELAYED })
        },
    ),
    ("relayed", ON_TIME.set_batch(RELAYED)),
    (
        "relayed, over a quota",
        Scenario { over_quota_count: 1, ..VERIFIED_ON_TIME.set_batch(RELAYED) },
    ),
    (
        "relayed without uploads, a member over its limit",
        Scenario {
            over_limit: [B; CORRECT_COUNT],
            ..VERIFIED_ON_TIME.set_batch(Batch { members: BOTH, can_upload: false, ..RELAYED })
        },
    ),
    (
        "relayed, a power loss",
        Scenario {
            may_lose_power: true,
            ..VERIFIED_UNSEALED.set_batch(Batch { guaranteed: NONE, ..RELAYED })
        },
    ),
];

/// The scenarios that CI omits.
pub const FULL_SCENARIOS: &[NamedScenario] = &[
    (
        "an invalid member, unverified votes",
        Scenario { invalid: B, ..ON_TIME.set_batch(ONE_OF_TWO) },
    ),
    (
        "a restarted submitter adds a late member",
        VERIFIED_ON_TIME.set_batches(CRASHING, build_restarted_batch(build_late_batch(ONE_OF_TWO))),
    ),
    (
        "two submitters share a member",
        Scenario {
            has_member_timeouts: true,
            has_unverified_votes: false,
            ..BEFORE_DEADLINE.set_batches(build_batch(BOTH), build_batch(A))
        },
    ),
    ("two members, unverified votes", ON_TIME.set_batch(build_guaranteed_batch(BOTH, BOTH))),
    (
        "two members, asynchronous",
        Scenario {
            latest_stamps: [Some(BeforeDeadline); CORRECT_COUNT],
            has_unverified_votes: false,
            may_lose_power: false,
            ..ASYNCHRONOUS.set_batch(build_batch(BOTH))
        },
    ),
    (
        "two submitters share a member, the second after the deadline",
        VERIFIED_UNSEALED.set_batches(build_batch(A), build_late_batch(build_batch(BOTH))),
    ),
    (
        "two submitters share a member, on time, a crash",
        Scenario {
            is_fault_a_crash: true,
            ..VERIFIED_ON_TIME
                .set_batches(build_guaranteed_batch(BOTH, BOTH), build_guaranteed_batch(A, A))
        },
    ),
];
