//! Shares the verification of a burst among the validators, with no message between them (rule A5).
//!
//! A certificate needs f + 1 verdicts. Each batch ranks the validators, and the first f + 1 are
//! *assigned* to it. The others queue its proofs as if they had arrived a little later for each
//! further rank, and defer each when its admission arrives. So they reach one only if they are idle, or
//! if an assigned validator is slow or silent. See `journal/verification-order.md`.

use std::time::Duration;

use zkpot_ledger::{Digest, Threshold};

use crate::context::Context;
use crate::round_scope::RoundScope;

/// Beyond this many validators, all backups together take no more steps of full length.
const MAX_FULL_STEP_VALIDATOR_COUNT: usize = 20;

/// Returns how much later than their arrival the proofs of the batch with `seed` are ordered in the queue.
pub(super) fn compute_queue_delay(
    seed: &Digest,
    scope: &RoundScope,
    context: &Context,
) -> Duration {
    let assigned_count = scope.get_committee().get_required_count(Threshold::OneCorrect);
    // Two steps exceed the time from an assigned validator's verdict to the admission, so even the first
    // backup repeats no work.
    let full_step = context.parameters.backup_delay + context.peers.get_quorum_round_trip() / 2;
    let step = shorten_step(full_step, scope.validators.len());
    match (compute_rank(seed, scope, context) + 1).saturating_sub(assigned_count) {
        0 => Duration::ZERO,
        backup_number => step * (backup_number as u32 + 1),
    }
}

/// Until f failures are detected, a certificate needs a sixth of all validators as backups. With full steps,
/// the last of those would follow seconds of newer work. See `journal/batched-admission.md`.
fn shorten_step(full_step: Duration, validator_count: usize) -> Duration {
    full_step * MAX_FULL_STEP_VALIDATOR_COUNT.min(validator_count) as u32 / validator_count as u32
}

/// Returns this validator's rank for `seed`: its distance, among the unsuspected validators, from a start
/// that `seed` selects. A validator that suspects one peer more than another shifts few ranks.
fn compute_rank(seed: &Digest, scope: &RoundScope, context: &Context) -> usize {
    let unsuspected = scope.validators.iter().filter(|key| !context.peers.is_suspected(key));
    let count = unsuspected.clone().count();
    let position = unsuspected.take_while(|key| **key != context.own_key).count();
    let start = (usize::from(u16::from_le_bytes([seed.0[0], seed.0[1]])) * count) >> u16::BITS;
    (position + count - start) % count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_of_the_last_backup_does_not_grow_with_a_large_committee() {
        let step = Duration::from_millis(145);
        assert_eq!([4, 20].map(|count| shorten_step(step, count)), [step; 2]);
        assert_eq!([40, 100].map(|count| shorten_step(step, count) * count as u32), [20 * step; 2]);
    }
}
