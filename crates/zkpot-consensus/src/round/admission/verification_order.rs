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

/// Returns how much later than their arrival the proofs of the batch with `seed` are ordered in the queue.
pub(super) fn compute_queue_delay(
    seed: &Digest,
    scope: &RoundScope,
    context: &Context,
) -> Duration {
    let assigned_count = scope.get_committee().get_required_count(Threshold::OneCorrect);
    // Two steps exceed the time from an assigned validator's verdict to the admission, so even the first
    // backup repeats no work.
    let step = context.parameters.backup_delay + context.peers.get_quorum_round_trip() / 2;
    match (compute_rank(seed, scope, context) + 1).saturating_sub(assigned_count) {
        0 => Duration::ZERO,
        backup_number => step * (backup_number as u32 + 1),
    }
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
