//! Hides the time of a forest's proof, which depends on the secret number and sizes of its trees.
//!
//! That time also shows in every proof that waits for the forest or runs beside it. So a submission is
//! released when its proof would have ended in a queue in which every proof takes its public bound.
//! `journal/submission-time.md` has the options and the measurements.

use std::time::Duration;

use tokio::time::Instant;

use super::Priority;
use super::capacity::Capacity;

/// The public facts about a proof that has been queued.
#[derive(Clone, Copy, Debug)]
pub(super) struct QueuedProof {
    pub priority: Priority,
    pub queue_time: Instant,
    /// That of its round.
    pub deadline: Instant,
    pub is_forest: bool,
}

/// The proofs of the last few rounds, in the order of queueing. A proof stays after it has ended.
#[derive(Debug, Default)]
pub(super) struct ProofHistory(Vec<QueuedProof>);

impl ProofHistory {
    pub fn add_proof(&mut self, proof: QueuedProof) {
        // The first proof of a round removes those that can delay no proof for an open round.
        if self.0.last().is_some_and(|last| last.priority.round < proof.priority.round) {
            let is_recent = |other: &QueuedProof| other.priority.round + 2 >= proof.priority.round;
            self.0.retain(|other| is_recent(other) || other.deadline > proof.queue_time);
        }
        self.0.push(proof);
    }

    pub fn remove_proof(&mut self, priority: Priority) {
        self.0.retain(|proof| proof.priority != priority);
    }

    /// Returns the first time at which sending `own`, which ended at `end_time`, reveals no forest's size.
    /// A proof that is queued before that time can postpone it.
    pub fn compute_release_time(
        &self,
        capacity: Capacity,
        own: &QueuedProof,
        end_time: Instant,
    ) -> Instant {
        let Priority { round, bound, index, .. } = own.priority;
        let may_overlap =
            |other: &QueuedProof| other.priority.round >= round || other.deadline > own.queue_time;
        // The work for a network follows from its public architecture.
        if !own.is_forest && !self.0.iter().any(|other| other.is_forest && may_overlap(other)) {
            return end_time;
        }
        let others = || self.0.iter().filter(|other| other.priority != own.priority);
        let same_round = others().filter(|other| other.priority.round == round);
        let total_bound = bound + same_round.map(|other| other.priority.bound).sum::<Duration>();
        let thread_count =
            capacity.limit_thread_count(capacity.choose_thread_count(bound, total_bound));

        let append_proof = |busy_time: Instant, other: &QueuedProof| {
            let start_time = busy_time.max(other.queue_time);
            let end_time = start_time + other.priority.bound / capacity.get_throughput();
            // The proofs of an earlier round end at its deadline.
            let is_earlier = other.priority.round < round;
            if is_earlier { end_time.min(other.deadline).max(start_time) } else { end_time }
        };
        // Whether a larger proof of an earlier round goes first depends on its secret estimate.
        let list_preceding = || {
            others().filter(|other| other.priority < own.priority || other.priority.round < round)
        };
        let first_time = self.0.first().map_or(own.queue_time, |first| first.queue_time);
        let earlier = list_preceding().filter(|other| other.priority.index < index);
        let mut busy_time = earlier.fold(first_time, append_proof).max(own.queue_time)
            + bound / thread_count as u32;
        for other in list_preceding().filter(|other| other.priority.index > index) {
            if other.queue_time < busy_time {
                busy_time = append_proof(busy_time, other);
            }
        }
        // It doubles as often as a slow machine needs.
        let mut padded = busy_time - own.queue_time;
        while padded < end_time - own.queue_time {
            padded *= 2;
        }
        own.queue_time + padded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONE: Capacity = Capacity { core_count: 2, is_divided: false };
    const HOSTING: Capacity = Capacity { core_count: 2, is_divided: true };

    /// The round, the second of queueing, the bound in seconds, and whether it is a forest. A round
    /// lasts 600 s.
    type Proof = (u64, u64, u64, bool);

    /// Returns the second at which the proof at `own_index` is released, if it ends at `end_second`.
    fn release(capacity: Capacity, proofs: &[Proof], own_index: usize, end_second: u64) -> u64 {
        let (origin, mut history) = (Instant::now(), ProofHistory::default());
        let get_time = |second| origin + Duration::from_secs(second);
        for (index, &(round, second, bound, is_forest)) in (0..).zip(proofs) {
            history.add_proof(QueuedProof {
                priority: Priority { class: 0, round, bound: Duration::from_secs(bound), index },
                queue_time: get_time(second),
                deadline: get_time(600 * round),
                is_forest,
            });
        }
        let own = &history.0[own_index];
        (history.compute_release_time(capacity, own, get_time(end_second)) - origin).as_secs()
    }

    #[test]
    fn forests_of_one_shape_show_one_duration_unless_the_machine_is_too_slow() {
        let actual = [0, 2, 8, 20, 32].map(|end| release(LONE, &[(1, 0, 16, true)], 0, end));
        assert_eq!(actual, [8, 8, 8, 32, 32]);
    }

    #[test]
    fn a_proof_that_waits_for_a_forest_does_not_show_its_duration() {
        for is_forest in [false, true] {
            let proofs = [(1, 0, 16, true), (1, 1, 20, is_forest)];
            assert_eq!([3, 9, 17].map(|end| release(LONE, &proofs, 1, end)), [18; 3]);
        }
    }

    #[test]
    fn networks_alone_are_not_delayed() {
        assert_eq!(release(HOSTING, &[(1, 0, 16, false), (1, 0, 16, false)], 1, 3), 3);
        assert_eq!(release(HOSTING, &[(1, 0, 16, true), (2, 700, 16, false)], 1, 703), 703);
    }

    #[test]
    fn a_small_model_beside_a_large_forest_waits_only_for_its_own_bound() {
        let proofs = [(1, 0, 1_000, true), (1, 5, 2, false)];
        assert_eq!([5, 6, 7].map(|end| release(HOSTING, &proofs, 1, end)), [7; 3]);
    }

    #[test]
    fn a_forest_waits_for_the_bounds_of_smaller_ones_that_overtake_it() {
        // The last one is queued after the release.
        let proofs = [(1, 0, 40, true), (1, 1, 20, true), (1, 45, 20, true), (1, 61, 20, true)];
        assert_eq!([10, 30, 60].map(|end| release(HOSTING, &proofs, 0, end)), [60; 3]);
    }

    #[test]
    fn the_proofs_of_an_earlier_round_count_only_until_its_deadline() {
        assert_eq!(release(LONE, &[(1, 0, 9_000, true), (2, 10, 20, true)], 1, 100), 610);
    }
}
