//! Shares the verification of a burst among the validators, with no message between them (rule A5).
//!
//! A certificate needs f + 1 verdicts. Each transaction id ranks the validators, and the first f + 1
//! are *assigned* to it. The others queue its proof as if it had arrived a little later for each
//! further rank, and defer it when its admission arrives. So they reach it only if they are idle, or
//! if an assigned validator is slow or silent. See `journal/verification-order.md`.

use std::time::Duration;

use zkpot_ledger::{Threshold, TransactionId};

use crate::context::Context;
use crate::round::scope::RoundScope;

/// A validator that is not assigned verifies first only below this fraction of the queue limit.
const UNASSIGNED_LIMIT_DIVISOR: usize = 4;

/// When to verify one proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Plan {
    /// Whether an unverified vote precedes the verdict.
    pub is_vote_first: bool,
    /// How much later than its arrival the proof is ordered in the queue.
    pub delay: Duration,
}

impl Plan {
    pub const VERIFY_FIRST: Self = Self { is_vote_first: false, delay: Duration::ZERO };
}

/// Plans the verification of the transaction `id`, which `urgent_count` queued proofs precede.
///
/// While that queue is short, a verdict costs less time than a second vote. At light load every vote
/// is therefore verified, and faulty validators delay nothing.
pub(super) fn plan_verification(
    id: &TransactionId,
    urgent_count: usize,
    scope: &RoundScope,
    context: &Context,
) -> Plan {
    let (committee, limit) = (scope.get_committee(), context.parameters.max_verify_first_count);
    let assigned_count = committee.get_required_count(Threshold::OneCorrect);
    // A single validator's certificate has no room for an unverified vote.
    if urgent_count < limit / UNASSIGNED_LIMIT_DIVISOR
        || assigned_count == committee.get_quorum_size()
    {
        return Plan::VERIFY_FIRST;
    }
    match (compute_rank(id, scope, context) + 1).saturating_sub(assigned_count) {
        0 => Plan { is_vote_first: urgent_count >= limit, delay: Duration::ZERO },
        backup_number => {
            // Two steps exceed the time from an assigned validator's verdict to the admission, so even
            // the first backup repeats no work.
            let step = context.parameters.backup_delay + context.peers.get_quorum_round_trip() / 2;
            Plan { is_vote_first: true, delay: step * (backup_number as u32 + 1) }
        }
    }
}

/// Returns this validator's rank for `id`: its distance, among the unsuspected validators, from a start
/// that `id` selects. A validator that suspects one peer more than another shifts few ranks.
fn compute_rank(id: &TransactionId, scope: &RoundScope, context: &Context) -> usize {
    let unsuspected = scope.validators.iter().filter(|key| !context.peers.is_suspected(key));
    let count = unsuspected.clone().count();
    let position = unsuspected.take_while(|key| **key != context.own_key).count();
    let start = (usize::from(u16::from_le_bytes([id.0[0], id.0[1]])) * count) >> u16::BITS;
    (position + count - start) % count
}
