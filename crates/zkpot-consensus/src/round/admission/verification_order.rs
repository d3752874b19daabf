//! Shares the verification of a burst among the validators, with no message between them (rule A5).
//!
//! A certificate needs f + 1 verdicts. Each batch ranks the validators, and the first f + 1 are
//! *assigned* to it. The others queue its proofs as if they had arrived a little later for each
//! further rank, and defer each when its admission arrives. So they reach one only if they are idle, or
//! if an assigned validator is slow or silent. See `journal/verification-order.md` and
//! `journal/burst-sharing.md`.

use std::time::Duration;

use zkpot_ledger::{Threshold, TransactionId, get_fault_limit};

use super::AdmissionContext;
use crate::event::Effect;
use crate::response::Requester;

/// With more backups than this, all of them together take no more steps of full length.
const MAX_FULL_STEP_BACKUP_COUNT: usize = 13;
/// The least time between two evaluations of which validators are active.
const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// The queued proofs are ranked again once the number of active validators has changed by f divided by this.
const RERANKING_DIVISOR: usize = 4;

/// How a request has its new proofs queued.
#[derive(Clone, Copy, Debug)]
pub(super) struct QueuePosition {
    /// The monotonic time of its arrival.
    pub arrival: Duration,
    /// What ranks the validators, if the request can take unverified votes.
    pub seed: Option<u64>,
}

impl QueuePosition {
    pub fn new(requester: &Requester, arrival: Duration) -> Self {
        let seed = requester.stream_id.map(|_| requester.batch.get_rank_seed().0);
        Self {
            arrival,
            seed: seed.and_then(|seed| seed.first_chunk().copied()).map(u64::from_le_bytes),
        }
    }
}

/// The validators that this one expects verdicts from, and the proofs that it has ranked.
#[derive(Debug, Default)]
pub(super) struct VerificationOrder {
    /// The indices of the active peers.
    peer_indices: Vec<usize>,
    own_index: usize,
    next_update_time: Duration,
    /// The length of `peer_indices` when all queued proofs were last ranked.
    ranked_peer_count: usize,
    /// Includes proofs whose verdict or admission has arrived since then.
    ranked_proofs: Vec<(TransactionId, QueuePosition)>,
    /// The last seed and its delay, which the other members of its batch share.
    last_delay: Option<(u64, Duration)>,
}

impl VerificationOrder {
    /// Ranks the proof of `id`, and returns its `due_at`.
    pub fn rank_proof(
        &mut self,
        id: TransactionId,
        position: QueuePosition,
        round: &mut AdmissionContext,
    ) -> Duration {
        self.update_ranks(round);
        self.ranked_proofs.push((id, position));
        self.compute_due_time(position, round)
    }

    /// Follows the peers' heartbeats. Without this, the proofs that were queued before a failure would wait
    /// for their last backups, behind newer ones.
    pub fn update_ranks(&mut self, round: &mut AdmissionContext) {
        let (now, validators) = (round.context.clock.get_time(), &round.scope.validators);
        if now < self.next_update_time {
            return;
        }
        (self.next_update_time, self.last_delay) = (now + UPDATE_INTERVAL, None);
        self.own_index = validators.iter().take_while(|key| **key != round.context.own_key).count();
        let is_active = |index: &usize| round.context.peers.is_active(&validators[*index], now);
        let active_indices = Vec::from_iter((0..validators.len()).filter(is_active));
        // Otherwise this validator has probably yet to read the heartbeats, and must not take on more work.
        if 2 * (active_indices.len() + 1) > validators.len() {
            self.peer_indices = active_indices;
        } else if self.peer_indices.is_empty() {
            let is_unsuspected = |index: &usize| {
                *index != self.own_index && !round.context.peers.is_suspected(&validators[*index])
            };
            self.peer_indices = (0..validators.len()).filter(is_unsuspected).collect();
        }
        let tolerance = get_fault_limit(validators.len()) / RERANKING_DIVISOR;
        if self.peer_indices.len().abs_diff(self.ranked_peer_count) > tolerance {
            self.rerank_proofs(round);
        }
    }

    fn rerank_proofs(&mut self, round: &mut AdmissionContext) {
        self.ranked_peer_count = self.peer_indices.len();
        for (id, position) in std::mem::take(&mut self.ranked_proofs) {
            if round.context.verifications.is_pending(&id) && !round.store.is_admitted(&id) {
                let due_at = self.compute_due_time(position, round);
                round.context.effects.emit_effect(Effect::RescheduleVerification(id, due_at));
                self.ranked_proofs.push((id, position));
            }
        }
    }

    fn compute_due_time(&mut self, position: QueuePosition, round: &AdmissionContext) -> Duration {
        let Some(seed) = position.seed else { return position.arrival };
        let last_delay = self.last_delay.filter(|(last_seed, _)| *last_seed == seed);
        let delay = last_delay.map_or_else(|| self.compute_delay(seed, round), |(_, delay)| delay);
        self.last_delay = Some((seed, delay));
        position.arrival + delay
    }

    /// Returns how much later than their arrival the proofs of the batch with `seed` are ordered in the queue.
    fn compute_delay(&self, seed: u64, round: &AdmissionContext) -> Duration {
        let assigned_count = round.scope.get_committee().get_required_count(Threshold::OneCorrect);
        let rank = compute_rank(seed, self.own_index, &self.peer_indices);
        let Some(backup_index) = rank.checked_sub(assigned_count) else { return Duration::ZERO };
        let context = &round.context;
        // Two full steps exceed the time from an assigned validator's verdict to the admission, so even the
        // first backup repeats no work.
        let full_step = context.parameters.backup_delay + context.peers.get_quorum_round_trip() / 2;
        let backup_count = self.peer_indices.len() + 1 - assigned_count;
        shorten_step(full_step, backup_count) * (backup_index as u32 + 2)
    }
}

/// Until f failures are detected, a certificate needs a quarter of the backups. With full steps, the last
/// of those would follow seconds of newer work. See `journal/batched-admission.md`.
fn shorten_step(full_step: Duration, backup_count: usize) -> Duration {
    full_step * MAX_FULL_STEP_BACKUP_COUNT.min(backup_count) as u32 / backup_count as u32
}

/// Returns the rank of `own_index` by rendezvous hashing. Whichever validators fail, each batch loses about
/// the same number, and a validator that counts one peer more than another shifts ranks by at most one.
fn compute_rank(seed: u64, own_index: usize, peer_indices: &[usize]) -> usize {
    let own_score = compute_score(seed, own_index);
    peer_indices.iter().filter(|index| compute_score(seed, **index) < own_score).count()
}

/// Returns output `index` of SplitMix64, which differs for each index.
fn compute_score(seed: u64, index: usize) -> u64 {
    let state = seed.wrapping_add((index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let state = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let state = (state ^ (state >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    state ^ (state >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_of_the_last_backup_does_not_grow_with_a_large_committee() {
        let step = Duration::from_millis(145);
        assert_eq!([2, 13].map(|count| shorten_step(step, count)), [step; 2]);
        assert_eq!([26, 65].map(|count| shorten_step(step, count) * count as u32), [13 * step; 2]);
    }

    #[test]
    fn the_failure_of_adjacent_validators_leaves_every_batch_about_the_same_number_of_assigned_ones()
     {
        let indices = Vec::from_iter(0..100);
        let mut assigned_counts = [0; 100];
        for seed in 0..1_000 {
            let is_assigned = |index: &usize| compute_rank(seed, *index, &indices) < 34;
            let assigned = Vec::from_iter((0..100).filter(is_assigned));
            assigned.iter().for_each(|index| assigned_counts[*index] += 1);
            assert_eq!(assigned.len(), 34);
            let live_count = assigned.iter().filter(|index| **index >= 33).count();
            assert!((14..=32).contains(&live_count), "seed {seed}: {live_count}");
        }
        assert!(assigned_counts.iter().all(|count| (280..400).contains(count)));
    }
}
