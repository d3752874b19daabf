//! How far a replica has come since its start (rules R3 and P3).

use zkpot_ledger::Round;

/// A start enters `Recovering`, and so does a jump of the clock (rules R8 and R9).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReplicaPhase {
    /// It collects recovery answers for the first active round, and signs nothing else.
    Recovering,
    /// It signs, but answers no client until it has reported `round`, the last one that recovery obtained.
    /// It may have shown that round before it lost its disk.
    Reporting { round: Round },
    /// It signs, and answers clients.
    Serving,
}

impl ReplicaPhase {
    pub fn is_recovering(self) -> bool {
        self == Self::Recovering
    }

    pub fn is_serving(self) -> bool {
        self == Self::Serving
    }

    /// Notes that the rounds up to `reported_round` are durably reported.
    pub fn handle_report(&mut self, reported_round: Round) {
        if matches!(*self, Self::Reporting { round } if round <= reported_round) {
            *self = Self::Serving;
        }
    }
}
