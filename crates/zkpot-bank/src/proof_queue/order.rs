//! The order in which queued proofs get the cores.

use std::time::Duration;

use tokio::time::Instant;
use zkpot_ledger::Round;

use super::{Job, Priority, QueueState};

/// Until a proof of its size has been measured, one counts as feasible if this fraction of its estimate fits
/// before its deadline. Too low a fraction only keeps smaller proofs from being made a round ahead, whereas too
/// high a one costs a bank its round.
const UNMEASURED_FRACTION: f64 = 0.5;

/// The urgent proofs come first, and then the others, each by their [`Priority`].
#[derive(Clone, Copy)]
pub(super) struct JobOrder {
    /// The earliest round with a proof, unless all proofs are in one class and so are in its order already.
    urgent_round: Option<Round>,
    now: Instant,
}

impl JobOrder {
    pub fn new(state: &QueueState, now: Instant) -> Self {
        let rounds = Vec::from_iter(iterate_classes(state).map(|first| first.round));
        Self { urgent_round: rounds.iter().copied().min().filter(|_| rounds.len() > 1), now }
    }

    /// Returns whether the proof is for the earliest round, and can end in time if it starts now.
    pub fn is_urgent(self, state: &QueueState, priority: &Priority) -> bool {
        self.urgent_round == Some(priority.round) && {
            let (_, duration) = state.forecast_job(priority, self.now);
            let fraction = if state.measurements.has_bound(priority.bound) {
                1.0
            } else {
                UNMEASURED_FRACTION
            };
            self.now + duration.mul_f64(fraction) <= state.jobs[priority].deadline
        }
    }

    pub fn iterate_jobs(self, state: &QueueState) -> impl Iterator<Item = (&Priority, &Job)> {
        let earliest = iterate_classes(state).flat_map(move |first| {
            let jobs = state.jobs.range(first..);
            jobs.take_while(move |(p, _)| {
                (p.class, Some(p.round)) == (first.class, self.urgent_round)
            })
        });
        (earliest.filter(move |(priority, _)| self.is_urgent(state, priority)))
            .chain(state.jobs.iter().filter(move |(priority, _)| !self.is_urgent(state, priority)))
    }
}

/// Iterates over the first proof of each class.
fn iterate_classes(state: &QueueState) -> impl Iterator<Item = Priority> {
    let find_first = |class| {
        let start = Priority { class, round: 0, bound: Duration::ZERO, index: 0 };
        state.jobs.range(start..).next().map(|(priority, _)| *priority)
    };
    std::iter::successors(find_first(0), move |first| find_first(first.class + 1))
}
