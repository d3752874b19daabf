//! How rules version 4 edits the configuration: members within their authority, and operators by
//! proposals that collect approvals on the ledger.

mod authority;
mod eviction;
mod members;
mod open_proposals;
mod proposal;
mod recovery;
mod registrar;
mod succession;

pub(crate) use authority::apply_member_edits;
pub use authority::{MAX_BANK_EDIT_COUNT, MemberRole};
pub use members::{ChangedBank, MembersDelta, MembersSummary};
pub use open_proposals::{
    ClosedProposal, MAX_OPEN_PROPOSAL_COUNT, MAX_OPEN_PROPOSALS_LENGTH, OpenProposal,
    ProposalExtension, Proposals,
};
pub use proposal::{Proposal, ProposalApprovals, ProposalResult, SignedProposal};
pub use recovery::{RecoveryRequest, SignedRecovery};
pub use registrar::{MAX_REGISTRAR_COUNT, Registrar};
pub use succession::HeaderMembership;

use crate::{ChainId, ChangeError, Round, Settings};

/// A proposal or a recovery request can be valid for this long, or for [`MIN_LIFETIME_ROUND_COUNT`]
/// rounds if that is longer.
const MAX_LIFETIME_MS: u64 = 30 * 24 * 60 * 60 * 1_000;
const MIN_LIFETIME_ROUND_COUNT: Round = 1_000;

impl Settings {
    /// Checks that these rules admit proposals, approvals and members' edits.
    pub fn require_membership_rules(&self) -> Result<(), ChangeError> {
        Ok(self.require_rules("a proposal, an approval or a member's edit", 4)?)
    }

    /// Returns the latest `expiry_round` of a proposal or a recovery request that `round` admits.
    pub fn get_max_expiry_round(&self, round: Round) -> Round {
        let round_count = MAX_LIFETIME_MS / self.timing.round_duration_ms;
        round.saturating_add(round_count.max(MIN_LIFETIME_ROUND_COUNT))
    }

    /// Checks that something signed for `chain_id` until `expiry_round` is valid in `round`.
    fn check_terms(
        &self,
        chain_id: ChainId,
        expiry_round: Round,
        round: Round,
    ) -> Result<(), ChangeError> {
        if chain_id != self.chain_id {
            return Err(ChangeError::WrongChain { expected: self.chain_id, actual: chain_id });
        }
        let max = self.get_max_expiry_round(round);
        if !(round..=max).contains(&expiry_round) {
            return Err(ChangeError::InvalidExpiry { actual: expiry_round, min: round, max });
        }
        Ok(())
    }
}
