//! How a header lets a client follow the configurations without their members.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::draft::Draft;
use crate::{
    ACTIVATION_DELAY, ChangeError, Configuration, EditList, MembersSummary, RecordHeader, Round,
    SignatureScheme, SignedProposal,
};

/// What a header adds once the hash of the configuration of the round after the next omits the members.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct HeaderMembership {
    /// The members of the record's round.
    pub current: MembersSummary,
    /// The members of the round after the next, which the record's edits have made.
    pub scheduled: MembersSummary,
    /// The proposal that made the scheduled configuration, with a quorum of approvals.
    pub applied_proposal: Option<SignedProposal>,
}

impl Configuration {
    /// Returns the successor that `edits` make, without members. This configuration has rules version 4,
    /// and need not have its members either.
    pub fn apply_rule_edits(
        &self,
        edits: &EditList,
        activation_round: Round,
    ) -> Result<Self, ChangeError> {
        self.require_membership_rules()?;
        let mut draft = Draft::without_members(self, activation_round);
        draft.begin_successor();
        let edits = edits.iter().filter(|edit| !edit.is_member_edit()).collect();
        Ok(draft.apply_operator_edits(&edits, |_, error| error)?.finish().0)
    }
}

impl RecordHeader {
    /// Returns the proposal that made the scheduled configuration.
    pub fn get_applied_proposal(&self) -> Option<&SignedProposal> {
        self.membership.as_ref()?.applied_proposal.as_ref()
    }

    /// Returns the configuration, without members, that this header schedules after `parent`, if a quorum
    /// of its operators approved the applied proposal. The caller checks that the header is final.
    ///
    /// Without a proposal, it accepts only the successor that the first edit of the members makes, which
    /// changes no rule. A record that applied a change is followed through that change instead.
    pub fn derive_successor(
        &self,
        parent: &Configuration,
        scheme: &dyn SignatureScheme,
    ) -> Result<Configuration, ChangeError> {
        let (expected, actual) = (parent.get_hash(), self.configuration_hash);
        if actual != expected {
            return Err(ChangeError::StaleParent { expected, actual });
        }
        let edits = match self.get_applied_proposal() {
            Some(SignedProposal { proposal, approvals }) => {
                let (hash, quorum_size) = (proposal.compute_hash(), parent.get_quorum_size());
                parent.check_approvals(&hash, approvals, quorum_size, scheme)?;
                proposal.check_terms(parent, self.round)?;
                proposal.check_committee(parent)?;
                &proposal.edits
            }
            None if parent.is_hashed_with_members() => &EditList::default(),
            None => return Err(ChangeError::UnexplainedSuccessor(self.round)),
        };
        let child = parent.apply_rule_edits(edits, self.round.saturating_add(ACTIVATION_DELAY))?;
        let is_scheduled = self.scheduled_configuration_hash == Some(child.get_hash());
        is_scheduled.then_some(child).ok_or(ChangeError::UnexplainedSuccessor(self.round))
    }
}
