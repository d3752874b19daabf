//! Operators' edits whose approvals do not depend on the configuration that they apply to.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_files::FileFormat;
use zkpot_model::decode_bounded;

use super::eviction::list_curator_keys;
use crate::draft::Draft;
use crate::{
    ACTIVATION_DELAY, Approval, ChainId, ChangeError, Configuration, Digest, Domain, Edit,
    EditList, MAX_HEADER_LENGTH, Round, Settings, Signer, compute_hash,
};

/// The most bytes of edits in a proposal that changes the rules. A record's header contains it, and an
/// inclusion proof with that header and the longest entry must fit a response.
const MAX_RULE_EDITS_LENGTH: usize = 48 << 10;
/// The most approvals that fit a header, which bounds those of a decoded value.
const MAX_APPROVAL_COUNT: usize = MAX_HEADER_LENGTH / size_of::<Approval>();

/// Edits that apply at most once, all or none, once they have a quorum of approvals.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Proposal {
    /// The ledger.
    pub chain_id: ChainId,
    /// The first round of the validators at the time of the proposal. If an edit depends on the
    /// validators, the proposal applies only while they have not changed.
    pub committee_round: Round,
    /// The last round whose record can apply it.
    pub expiry_round: Round,
    /// The edits, in order.
    #[schema(value_type = Vec<Edit>)]
    pub edits: EditList,
}

/// A proposal with the approvals collected so far.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct SignedProposal {
    /// The proposal.
    pub proposal: Proposal,
    /// The signatures on its hash, in any order.
    #[borsh(deserialize_with = "decode_bounded::<MAX_APPROVAL_COUNT, _>")]
    pub approvals: Vec<Approval>,
}

/// Further approvals of a proposal that the same round, or an earlier one, records. The transaction is
/// also its sender's *confirmation* that the proposal is safe to apply in that round.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ProposalApprovals {
    /// The hash of the proposal.
    pub proposal_hash: Digest,
    /// At least one signature on that hash.
    #[borsh(deserialize_with = "decode_bounded::<MAX_APPROVAL_COUNT, _>")]
    pub approvals: Vec<Approval>,
}

/// The status of a transaction's proposal after its record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProposalResult {
    /// It needs more approvals.
    Open,
    /// This record applied it, and it takes effect two rounds later.
    Applied,
    /// Its edits no longer apply, or the validators that it depends on have changed. It is closed.
    Failed,
    /// An earlier record has applied it, or found that it fails.
    AlreadyClosed,
    /// It was never opened, or has expired.
    Unknown,
    /// It was not opened, because its sender has reached the limit on open proposals.
    OverLimit,
    /// It has a quorum and changes the rules, but so did this record or the previous one; or it edits the
    /// validators, and this record has too few confirmations. The next possible record applies it.
    Waiting,
    /// Its proposer took it back in this record.
    Retracted,
}

/// Completes the sentence "The proposal …".
impl fmt::Display for ProposalResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Open => "needs more approvals",
            Self::Applied => "is applied, and takes effect two rounds later",
            Self::Failed => "has failed, because its edits or its validators are outdated",
            Self::AlreadyClosed => "was applied, or has failed, in an earlier round",
            Self::Unknown => "is not open",
            Self::OverLimit => "was not opened, because its proposer has too many open proposals",
            Self::Waiting => {
                "has a quorum, and waits for another change of the rules or for confirmations"
            }
            Self::Retracted => "was retracted by its proposer",
        })
    }
}

impl Proposal {
    /// Returns a proposal for the chain and the validators of `configuration`. From rules version 5 on,
    /// `edits` of the validators are followed by an [`Edit::RequireValidators`].
    pub fn new(configuration: &Settings, expiry_round: Round, edits: EditList) -> Self {
        let committee_round = configuration.get_committee_round();
        let mut proposal =
            Self { chain_id: configuration.chain_id, committee_round, expiry_round, edits };
        if configuration.has_version_5_rules()
            && proposal.edits_validators()
            && !proposal.is_bound_to_validators()
        {
            let condition = Edit::RequireValidators(configuration.compute_validators_hash());
            proposal.edits = proposal.edits.iter().chain([condition]).collect();
        }
        proposal
    }

    /// Returns whether its approvals cover the hash of the validators. `committee_round` identifies those
    /// only to a party that knows the real history.
    pub fn is_bound_to_validators(&self) -> bool {
        self.edits.iter().any(|edit| matches!(edit, Edit::RequireValidators(_)))
    }

    /// Returns the digest that operators sign.
    pub fn compute_hash(&self) -> Digest {
        compute_hash(Domain::Proposal, self)
    }

    /// Returns the approval of `operator`.
    pub fn create_approval(&self, operator: &dyn Signer) -> Approval {
        Approval {
            operator_key: operator.get_public_key(),
            signature: operator.sign_digest(&self.compute_hash()),
        }
    }

    /// Returns whether a change of the validators makes this proposal fail.
    pub fn depends_on_validators(&self) -> bool {
        self.edits.iter().any(|edit| edit.depends_on_validators())
    }

    /// Returns whether it adds, replaces or removes a validator, and so needs confirmations.
    pub fn edits_validators(&self) -> bool {
        (self.edits.iter())
            .any(|edit| edit.depends_on_validators() && !matches!(edit, Edit::SetRulesVersion(_)))
    }

    /// Returns the configuration that replaces `parent` from `activation_round` on, if a record applies
    /// only this proposal. A round admits it only if this succeeds, so it hides no eviction.
    pub fn apply_to(
        &self,
        parent: &Configuration,
        activation_round: Round,
    ) -> Result<Configuration, ChangeError> {
        self.check_admissible(parent, activation_round)?;
        let child = self.apply_edits(&Draft::new(parent, activation_round))?.finish().0;
        let mut curator_keys = list_curator_keys(&self.edits).into_iter();
        match curator_keys.find(|key| child.get_bank_index().find_by_key(key).is_some()) {
            Some(key) if parent.has_version_5_rules() => Err(ChangeError::KeyInUse(key)),
            _ => Ok(child),
        }
    }

    /// Returns whether it edits more than the members, and so makes a configuration with another hash.
    pub fn changes_rules(&self) -> bool {
        self.edits.iter().any(|edit| !edit.is_member_edit())
    }

    /// Returns the edits that a record applies to `configuration` once this proposal is open. They begin
    /// by evicting each bank that has claimed one of its keys since it was admitted.
    pub fn list_effective_edits(&self, configuration: &Configuration) -> EditList {
        configuration
            .list_evicting_edits(&self.edits)
            .into_iter()
            .chain(self.edits.iter())
            .collect()
    }

    /// Like [`Self::apply_to`], for a proposal that was admitted earlier and so evicts banks.
    pub fn apply_admitted(
        &self,
        parent: &Configuration,
        activation_round: Round,
    ) -> Result<Configuration, ChangeError> {
        self.check_admissible(parent, activation_round)?;
        Ok(self.apply_to_draft(&Draft::new(parent, activation_round))?.finish().0)
    }

    pub(super) fn apply_to_draft<'a>(&self, draft: &Draft<'a>) -> Result<Draft<'a>, ChangeError> {
        let evictions = draft.settings.list_evicting_edits(
            &draft.index,
            &self.edits,
            draft.has_version_5_rules,
        );
        if evictions.is_empty() {
            return self.apply_edits(draft);
        }
        self.apply_edits(&draft.apply_operator_edits(&evictions.into(), |_, error| error)?)
    }

    fn apply_edits<'a>(&self, draft: &Draft<'a>) -> Result<Draft<'a>, ChangeError> {
        let mut draft = draft.clone();
        if self.changes_rules() {
            draft.begin_successor();
        }
        draft.apply_operator_edits(&self.edits, ChangeError::locate_edit)
    }

    fn check_admissible(
        &self,
        parent: &Settings,
        activation_round: Round,
    ) -> Result<(), ChangeError> {
        parent.require_membership_rules()?;
        self.check_terms(parent, activation_round.saturating_sub(ACTIVATION_DELAY))?;
        self.check_committee(parent)?;
        let (length, max_length) = (self.edits.get_encoded_length(), MAX_RULE_EDITS_LENGTH);
        if length > max_length && self.changes_rules() {
            return Err(ChangeError::RuleEditsTooLarge { length, max_length });
        }
        Ok(())
    }

    /// Checks the chain, and that the record of `round` can apply this proposal.
    pub(super) fn check_terms(&self, settings: &Settings, round: Round) -> Result<(), ChangeError> {
        settings.check_terms(self.chain_id, self.expiry_round, round)
    }

    pub(super) fn check_committee(&self, settings: &Settings) -> Result<(), ChangeError> {
        let (expected, actual) = (settings.get_committee_round(), self.committee_round);
        if actual != expected && self.depends_on_validators() {
            return Err(ChangeError::StaleCommittee { expected, actual });
        }
        Ok(())
    }
}

impl FileFormat for SignedProposal {
    const NAME: &'static str = "proposal";
    const MAGIC: [u8; 8] = *b"ZKPOTPRO";
    /// The margin is for approvals by other keys, which are dropped when the proposal is sent.
    const MAX_LENGTH: u64 = 2 * MAX_HEADER_LENGTH as u64;
}
