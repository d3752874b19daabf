//! What a gateway learns from the validators that decline one attempt (rule A10).

use std::collections::BTreeSet;

use zkpot_ledger::{Digest, Header, PublicKey, SignedHeader};

use crate::DeclineReason;
use crate::context::Context;

#[derive(Debug, Default)]
pub(super) struct Declines {
    /// The validators that have declined.
    pub keys: BTreeSet<PublicKey>,
    pub late_count: usize,
    pub is_overloaded: bool,
    /// Whether the sender's own signatures show that it is over its limit. With only a quorum up,
    /// one decline ends an attempt, so the gateway cannot rely on f + 1 of them.
    pub is_limit_proven: bool,
}

impl Declines {
    /// Counts the first decline of `peer` for the transaction with `header`.
    pub fn add_decline(
        &mut self,
        peer: PublicKey,
        reason: DeclineReason,
        header: &Header,
        context: &Context,
    ) {
        if !self.keys.insert(peer) {
            return;
        }
        match reason {
            DeclineReason::Late => self.late_count += 1,
            DeclineReason::Overloaded => self.is_overloaded = true,
            DeclineReason::SubmissionLimit(evidence) => {
                self.is_limit_proven =
                    self.is_limit_proven || is_over_limit(header, &evidence, context);
            }
        }
    }
}

/// Returns whether `evidence` has the limit of other transactions that the sender of `header` has
/// signed for the same ledger and round.
fn is_over_limit(header: &Header, evidence: &[SignedHeader], context: &Context) -> bool {
    let limit = context.parameters.max_transactions_per_sender;
    let mut ids = BTreeSet::from([header.compute_id()]);
    let is_counted = |SignedHeader { header: other, signature }: &SignedHeader| {
        let id = other.compute_id();
        (other.chain_id, other.round, other.sender)
            == (header.chain_id, header.round, header.sender)
            && ids.insert(id)
            && context.identity.scheme.is_valid(&Digest(id.0), &header.sender, signature)
    };
    evidence.get(..limit).is_some_and(|headers| headers.iter().all(is_counted))
}
