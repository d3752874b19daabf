//! Tracks which other curators release what they announce.
//!
//! A curator announces nothing while enough holdouts are expected. One that only announces and withdraws
//! could otherwise keep all others from announcing.

use std::collections::BTreeSet;

use zkpot_ledger::{ACTIVATION_DELAY, AnnouncedHoldout, HoldoutQueue, PublicKey, Round};

/// The other curators whose last due release is missing.
#[derive(Default)]
pub(crate) struct UnreliableCurators(BTreeSet<PublicKey>);

impl UnreliableCurators {
    /// Compares the `previous` holdouts of other curators with the whole `queue` after `final_round`.
    pub fn add_record(
        &mut self,
        previous: &HoldoutQueue,
        queue: &HoldoutQueue,
        final_round: Round,
    ) {
        let released = || queue.0.iter().filter(|holdout| holdout.first_round.is_some());
        for old in previous.0.iter().filter(|old| old.first_round.is_none()) {
            let is_missed = match queue.find_holdout(old.digest) {
                Some(AnnouncedHoldout { first_round: Some(_), .. }) => {
                    self.0.remove(&old.curator);
                    false
                }
                Some(_) => old.cutoff_round + ACTIVATION_DELAY <= final_round,
                // A later release overtakes it without any fault.
                None => released().all(|other| other.cutoff_round < old.cutoff_round),
            };
            self.0.extend(is_missed.then_some(old.curator));
        }
    }

    /// Returns whether `holdout` is released, or its curator is likely to release it.
    pub fn is_expected(&self, holdout: &AnnouncedHoldout) -> bool {
        holdout.first_round.is_some() || !self.0.contains(&holdout.curator)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn announcements_do_not_count_from_a_withdrawal_until_the_next_release() {
        let (digest, curator) = ([1; 32].into(), PublicKey([2; 32]));
        let announced = AnnouncedHoldout { digest, curator, cutoff_round: 1, first_round: None };
        let released = AnnouncedHoldout { first_round: Some(5), ..announced };
        let mut curators = UnreliableCurators::default();
        for (queue, final_round, expected) in [
            (vec![announced], 2, true),
            (vec![], 2, false),
            (vec![released], 3, true),
            (vec![announced], 3, false),
        ] {
            curators.add_record(&HoldoutQueue(vec![announced]), &HoldoutQueue(queue), final_round);
            assert_eq!(curators.is_expected(&announced), expected);
        }
    }
}
