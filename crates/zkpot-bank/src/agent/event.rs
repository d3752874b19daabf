//! What the agent reports.

use std::fmt;

use serde::Serialize;
use zkpot_ledger::Round;

use crate::{BankError, Explanation, SendReport};

/// One of the agent's recurring tasks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[derive(strum::Display, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Step {
    /// Reads the key file.
    ReadKey,
    /// Reads the model file.
    ReadModel,
    /// Learns the configuration changes.
    Synchronize,
    /// Registers the model for the next holdout.
    Register,
    /// Proves and submits the model.
    Submit,
    /// Looks the submissions of a closed round up in its record.
    CheckInclusion,
    /// Downloads the next round's benchmark, and proves a forest for that round.
    Prepare,
    /// Removes the files that no later round needs from the state directory.
    Prune,
}

/// One line of the agent's JSON output.
#[derive(Debug, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// A registration was sent.
    Registration(SendReport),
    /// A submission was sent.
    Submission(SendReport),
    /// The round of a submission is final.
    Result(Explanation),
    /// The final record lacks a submission that has a receipt.
    BrokenPromise(Explanation),
    /// A round with a benchmark has closed, and no submission to it is known to be saved.
    MissedRound {
        /// The round.
        round: Round,
    },
    /// The round's holdout had its cut-off before the bank's first registration.
    AwaitingHoldout {
        /// The round.
        round: Round,
        /// The cut-off round of its holdout.
        cutoff_round: Round,
    },
    /// A step failed, and will be repeated.
    Error {
        /// The round that the step is for.
        round: Round,
        /// The step.
        step: Step,
        /// The cause.
        message: String,
    },
}

impl Event {
    pub(super) fn from_error(round: Round, step: Step, error: &BankError) -> Self {
        Self::Error { round, step, message: error.to_string() }
    }
}

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Registration(report) => write!(formatter, "[registration]\n{report}"),
            Self::Submission(report) => write!(formatter, "[submission]\n{report}"),
            Self::Result(explanation) => write!(formatter, "[result]\n{explanation}"),
            Self::BrokenPromise(explanation) => {
                write!(formatter, "[broken promise: keep the receipt as evidence]\n{explanation}")
            }
            Self::MissedRound { round } => write!(formatter, "[missed round] round {round}"),
            Self::AwaitingHoldout { round, cutoff_round } => write!(
                formatter,
                "[awaiting holdout] round {round} admits only models that were registered by round \
                 {cutoff_round}"
            ),
            Self::Error { round, step, message } => {
                write!(formatter, "[error] round {round}, step {step}: {message}")
            }
        }
    }
}
