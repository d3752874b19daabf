//! When rounds end, and which benchmark each one uses.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{BenchmarkDigest, PublicKey, RecordHash};

/// A round number. The first round is 1; 0 stands for the genesis.
pub type Round = u64;

/// A configuration change or a holdout cut-off takes effect this many rounds later. A validator
/// signs nothing for round r before it holds record r - 2, so it knows of both in time.
pub const ACTIVATION_DELAY: Round = 2;

/// The fixed sequence of deadlines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Timing {
    /// When round 1 opens, in Unix milliseconds.
    pub start_time_ms: u64,
    /// The time between two deadlines.
    pub round_duration_ms: u64,
}

impl Timing {
    /// Returns when `round` closes and the next round opens, in Unix milliseconds.
    pub fn get_deadline_ms(&self, round: Round) -> u64 {
        self.start_time_ms.saturating_add(round.saturating_mul(self.round_duration_ms))
    }

    /// Returns the round that is open at `time_ms`, or 0 before the first one.
    pub fn get_round_at(&self, time_ms: u64) -> Round {
        time_ms
            .checked_sub(self.start_time_ms)
            .map_or(0, |elapsed_ms| elapsed_ms / self.round_duration_ms + 1)
    }
}

/// Whether banks can see a benchmark's rows before they commit to a model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Evaluation {
    /// The rows are public, and any commitment is admitted.
    Public,
    /// The rows stay secret until the cut-off round is final.
    Holdout {
        /// Only the commitments that were registered in this round or earlier are admitted.
        cutoff_round: u64,
        /// The key that releases the rows.
        curator: PublicKey,
    },
}

/// The benchmark of the rounds from `first_round` until the next scheduled one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ScheduledBenchmark {
    /// The first round that uses it.
    pub first_round: Round,
    /// Its digest. A holdout benchmark is salted, so the digest reveals nothing about the rows.
    pub digest: BenchmarkDigest,
    /// How it is evaluated.
    pub evaluation: Evaluation,
}

impl ScheduledBenchmark {
    /// Returns the cut-off round of a holdout benchmark.
    pub fn get_cutoff_round(&self) -> Option<Round> {
        match self.evaluation {
            Evaluation::Public => None,
            Evaluation::Holdout { cutoff_round, .. } => Some(cutoff_round),
        }
    }
}

/// What a submission to one round must name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct RoundBenchmark {
    /// The benchmark.
    pub scheduled: ScheduledBenchmark,
    /// The record of a holdout's cut-off round, unless that round had rules version 1.
    pub cutoff_record_hash: Option<RecordHash>,
}
