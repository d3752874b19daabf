//! A state with the evidence that lets a validator start from it.
//!
//! The evidence grows with the changes of the validator set only. It cannot show that no later change
//! exists, so a validator also has the result confirmed by f + 1 of its signers.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ChainError, ChangeError, ChangeProof, Committee, Configuration, ConfigurationChain,
    FinalRecord, LedgerState, Round, Settings, SignatureScheme, Threshold, Validator,
};

/// An applied change that edits the validators.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CommitteeChange {
    /// The configuration that it edits. The record's header has its hash.
    pub parent: Settings,
    /// The change or the proposal, in its record.
    pub inclusion: ChangeProof,
}

/// The state after one record, as a peer sent it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StateSnapshot {
    /// The changes from the validators that the recipient knows to those of `configuration`.
    pub committee_changes: Vec<CommitteeChange>,
    /// The configuration of the record's round, with only the members that its hash covers.
    pub configuration: Settings,
    /// The record.
    pub record: FinalRecord,
    /// The state after it.
    pub state: LedgerState,
}

/// A [`StateSnapshot`] that validators appointed by the operators have certified.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct CertifiedState {
    /// The validators that the changes removed, each with its last round as a member.
    pub retired_validators: Vec<(Round, Validator)>,
    /// The activation round of the newest configuration that the recipient knew or operators named.
    pub approved_round: Round,
    /// How many of `committee` must confirm the record. It is f + 1 of `committee`, or of an earlier and
    /// larger set unless the operators' approvals prove that `committee` followed that one.
    pub min_confirmation_count: usize,
    /// The signers of the record.
    pub committee: Committee,
    /// The record.
    pub record: Arc<FinalRecord>,
    /// The state after it.
    pub state: LedgerState,
}

/// Why a [`StateSnapshot`] is not authentic.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SnapshotError {
    #[error("the configuration of round {0} does not continue the known validator set")]
    UnknownCommittee(Round),
    #[error("the entry of round {0} is not an applied configuration change")]
    NotAppliedChange(Round),
    #[error(transparent)]
    InvalidChange(#[from] ChangeError),
    #[error(transparent)]
    InvalidRecord(#[from] ChainError),
}

impl CommitteeChange {
    /// Returns the configuration that it schedules, if it changes the validators of `known`.
    pub fn verify_from(
        self,
        known: &Configuration,
        scheme: &'static dyn SignatureScheme,
    ) -> Result<Configuration, SnapshotError> {
        apply_recorded_change(&validate_descendant(self.parent, known)?, self.inclusion, scheme)
    }
}

impl StateSnapshot {
    /// Follows the validator set from that of `known`, and checks the record and the state.
    pub fn verify_from(
        self,
        known: &Arc<Configuration>,
        scheme: &'static dyn SignatureScheme,
    ) -> Result<CertifiedState, SnapshotError> {
        let (mut retired_validators, mut approved_round) = (Vec::new(), known.activation_round);
        let mut known = Arc::clone(known);
        let mut max_validator_count = known.validators.len();
        for CommitteeChange { parent, inclusion } in self.committee_changes {
            let parent = validate_descendant(parent, &known)?;
            // Retired keys can apply an unbound proposal to another set than its real parent. The
            // result never existed, and may be small enough for the faulty validators to confirm.
            let min_validator_count =
                if inclusion.is_bound_to_validators() { 0 } else { max_validator_count };
            known = Arc::new(apply_recorded_change(&parent, inclusion, scheme)?);
            max_validator_count = known.validators.len().max(min_validator_count);
            retired_validators.extend(parent.list_retired_validators(&known));
            approved_round = parent.activation_round;
        }
        let chain =
            ConfigurationChain::new(validate_descendant(self.configuration, &known)?, scheme);
        let committee = chain.get_committee(self.record.record.header.round)?;
        let record = match committee.get_configuration().is_hashed_with_members() {
            true => chain.verify_record(self.record)?,
            false => committee.verify_record(self.record)?,
        };
        let record = Arc::new(record.into_inner());
        self.state.verify_commitment(&record.record.header)?;
        Ok(CertifiedState {
            retired_validators,
            approved_round,
            min_confirmation_count: Threshold::OneCorrect.get_required_count(max_validator_count),
            committee,
            record,
            state: self.state,
        })
    }
}

impl Configuration {
    /// Returns whether the key of `entry` is a validator with another peer port on the same host.
    pub fn is_former_port(&self, entry: &Validator) -> bool {
        self.find_validator_index(&entry.public_key).is_some_and(|index| {
            let [former, current] = [entry, &self.validators[usize::from(index)]]
                .map(|each| each.peer_address.rsplit_once(':'));
            former
                .zip(current)
                .is_some_and(|(former, current)| former.0 == current.0 && former != current)
        })
    }

    /// Returns the validators that `successor` lacks or gives another port, each with its last round.
    pub fn list_retired_validators(&self, successor: &Self) -> Vec<(Round, Validator)> {
        let is_retired = |entry: &&Validator| {
            successor.find_validator_index(&entry.public_key).is_none()
                || successor.is_former_port(entry)
        };
        let retired = self.validators.iter().filter(is_retired);
        retired.map(|entry| (successor.activation_round - 1, entry.clone())).collect()
    }
}

/// Checks that `settings` are those of `known` or of a later configuration with the same validators.
fn validate_descendant(
    settings: Settings,
    known: &Configuration,
) -> Result<Arc<Configuration>, SnapshotError> {
    if (settings.chain_id, &settings.validators) != (known.chain_id, &known.validators)
        || settings.activation_round < known.activation_round
    {
        return Err(SnapshotError::UnknownCommittee(settings.activation_round));
    }
    let base = settings.is_hashed_with_members().then_some(known);
    Ok(Arc::new(
        Configuration::from_certified(settings.select_hashed(), base).map_err(ChangeError::from)?,
    ))
}

/// Returns the successor of `parent`, if its validators recorded the change and its operators
/// approved it.
fn apply_recorded_change(
    parent: &Arc<Configuration>,
    inclusion: ChangeProof,
    scheme: &'static dyn SignatureScheme,
) -> Result<Configuration, SnapshotError> {
    let (transition, _) =
        inclusion.verify_under(&ConfigurationChain::new(Arc::clone(parent), scheme))?;
    Ok(Arc::unwrap_or_clone(transition.configuration))
}
