//! Combines the validators' timelines into the causes of a round's delay, with no I/O.
//!
//! Up to f timelines may be false. A statement about another validator or a bank therefore counts only as
//! far as f + 1 timelines make it, and a validator's own timeline can only add to its lateness.
//! `docs/timeline.md` has the rules and their limits.
//!
//! | Step | Type |
//! | --- | --- |
//! | what one validator has measured of each peer | [`measure_peer_delays`] |
//! | one round | [`RoundTimelines`], [`RoundReport`] |
//! | a range of rounds | [`RangeSummary`], [`RangeReport`] |

mod causes;
mod combination;
mod lateness;
mod measurement;
mod range;
mod report;
mod round;
mod statistics;

pub use measurement::{Delay, PeerDelays, measure_peer_delays};
pub use range::{BankDelays, RangeReport, RangeSummary, SlowRound, ValidatorService};
pub use report::{
    Cause, CauseKind, NamedConflict, Phase, PhaseSummary, RoundReport, ValidatorReport,
};
pub use round::RoundTimelines;
pub use statistics::Distribution;

/// The shortest delay that makes a validator late, or that counts as a cause. It exceeds the round trip
/// between any two continents.
pub const LATENESS_THRESHOLD_MS: u32 = 500;
