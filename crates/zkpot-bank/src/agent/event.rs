//! What the agent reports.

use std::fmt;

use serde::Serialize;
use zkpot_ledger::{PublicKey, Round};

use crate::{BankError, DeadlineWarning, Explanation, SendReport};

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
    /// Downloads the next round's benchmark, and proves ahead for that round.
    Prepare,
    /// Removes the files that no later round needs from the state directory.
    Prune,
    /// Lists the subdirectories of a processor's directory.
    ListBanks,
}

impl Step {
    /// Returns whether this step for `round` can only have started while the clock was ahead of `open_round`.
    pub(super) fn is_early(self, round: Round, open_round: Round) -> bool {
        match self {
            Self::Prepare => round > open_round + 1,
            Self::CheckInclusion => round >= open_round,
            _ => round > open_round,
        }
    }
}

/// One line of the agent's JSON output.
#[derive(Debug, Serialize)]
pub struct BankEvent {
    /// What happened.
    #[serde(flatten)]
    pub event: Event,
    /// The name of the subdirectory, if the event concerns one hosted bank.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bank: Option<String>,
}

impl fmt::Display for BankEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.bank.iter().try_for_each(|name| write!(formatter, "[bank {name:?}] "))?;
        self.event.fmt(formatter)
    }
}

/// Something that the agent has done or noticed.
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
    /// The bank's key is frozen, so the agent skips the round.
    KeyFrozen {
        /// The round.
        round: Round,
        /// The key.
        public_key: PublicKey,
    },
    /// A hosted bank's files have been read, and it takes part from now on.
    BankAdded {
        /// Its key.
        public_key: PublicKey,
    },
    /// A hosted bank's key or model is gone.
    BankRemoved,
    /// The queued proofs of a round will probably not all end before its deadline.
    DeadlineWarning(DeadlineWarning),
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
            &Self::KeyFrozen { round, public_key: key } => {
                write!(formatter, "[key frozen] {}", BankError::FrozenKey { key, round })
            }
            Self::BankAdded { public_key } => write!(formatter, "[bank added] key {public_key}"),
            Self::BankRemoved => write!(formatter, "[bank removed]"),
            Self::DeadlineWarning(warning) => {
                let DeadlineWarning { round, required_seconds, remaining_seconds, late_banks } =
                    warning;
                write!(
                    formatter,
                    "[deadline warning] the proofs for round {round} need about {required_seconds} s, \
                     but its deadline is in {remaining_seconds} s"
                )?;
                match late_banks.first() {
                    Some(name) => {
                        write!(formatter, "; {} would be late, from {name:?} on", late_banks.len())
                    }
                    None => Ok(()),
                }
            }
            Self::Error { round, step, message } => {
                write!(formatter, "[error] round {round}, step {step}: {message}")
            }
        }
    }
}
