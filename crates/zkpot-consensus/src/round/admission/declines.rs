//! What a gateway learns from the validators that decline one attempt (rule A10).

use std::collections::BTreeSet;

use zkpot_ledger::{Header, PublicKey, SignedHeader, Verified};

use super::AdmissionContext;
use crate::Refusal;
use crate::checker::CheckedDecline;

#[derive(Debug, Default)]
pub(super) struct Declines {
    /// The validators that have declined.
    pub keys: BTreeSet<PublicKey>,
    late_count: usize,
    is_overloaded: bool,
    /// Whether the sender's own signatures show that it is over its limit. With only a quorum up,
    /// one decline ends an attempt, so the gateway cannot rely on f + 1 of them.
    pub is_limit_proven: bool,
}

impl Declines {
    /// Counts the first decline of `peer` for the transaction with `header`.
    pub fn add_decline(
        &mut self,
        peer: PublicKey,
        decline: CheckedDecline,
        header: &Header,
        round: &AdmissionContext,
    ) {
        if !self.keys.insert(peer) {
            return;
        }
        match decline {
            CheckedDecline::Late => self.late_count += 1,
            CheckedDecline::Overloaded => self.is_overloaded = true,
            CheckedDecline::SubmissionLimit(evidence) => {
                self.is_limit_proven |= is_over_limit(header, &evidence, round);
            }
        }
    }

    /// Returns a reason that faulty validators cannot have invented, or that lets the client retry.
    /// It is never `Late`, because this validator accepted the attempt on time.
    pub fn find_refusal(&self, round: &AdmissionContext) -> Option<Refusal> {
        let has_round_ended = self.late_count > round.scope.get_committee().get_fault_limit()
            || (self.late_count > 0 && round.sealer.is_deadline_passed());
        if self.is_limit_proven {
            Some(Refusal::SubmissionLimit)
        } else if has_round_ended {
            Some(Refusal::Sealed { round: round.scope.get_round() })
        } else {
            self.is_overloaded.then_some(Refusal::Overloaded)
        }
    }
}

/// Returns whether `evidence` has the limit of other transactions of the sender of `header`.
fn is_over_limit(
    header: &Header,
    evidence: &[Verified<SignedHeader>],
    round: &AdmissionContext,
) -> bool {
    let others = evidence.iter().map(|signed| &signed.header);
    // Under the first rules a peer may be of a release that counts all kinds together.
    let is_shared = round.scope.rules.get_configuration().rules_version == 1;
    let others =
        others.filter(|other| is_shared || other.body.get_kind() == header.body.get_kind());
    let others = others.filter(|other| other.sender == header.sender && *other != header);
    let ids: BTreeSet<_> = others.map(Header::compute_id).collect();
    ids.len() >= round.context.parameters.max_transactions_per_sender
}
