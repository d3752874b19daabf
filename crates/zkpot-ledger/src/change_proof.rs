//! The evidence that operators approved a configuration, and that a final record scheduled it.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::rules::decode_value;
use crate::{
    ACTIVATION_DELAY, Body, Change, ChangeError, ChangeResult, Configuration, ConfigurationChain,
    ConfigurationTransition, Digest, EditList, Entry, FinalHeader, InclusionProof, Outcome, Round,
    SnapshotError,
};

/// The header of a record that schedules a configuration, with the applied change if that is the cause.
///
/// Before rules version 4 it has the encoding of that change's [`InclusionProof`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangeProof {
    /// The record's header. It contains any applied proposal.
    pub final_header: FinalHeader,
    /// The applied change, which is absent after a proposal or the first edit of the members.
    pub entry: Option<Entry>,
    /// The index of `entry`.
    pub entry_index: u32,
    /// The Merkle path of `entry`.
    pub path: Vec<Digest>,
}

impl ChangeProof {
    /// Returns the proof of a record without an applied change.
    pub fn from_header(final_header: FinalHeader) -> Self {
        Self { final_header, entry: None, entry_index: 0, path: Vec::new() }
    }

    /// Returns whether the operators' approvals cover the validators of the parent configuration.
    pub(crate) fn is_bound_to_validators(&self) -> bool {
        let proposal = self.final_header.header.get_applied_proposal();
        self.entry.is_some()
            || proposal.is_some_and(|signed| signed.proposal.is_bound_to_validators())
    }

    /// Checks the certificate and the approvals under the configuration that `chain` has for the record's
    /// round. Returns the successor, and the edits from which [`Configuration::derive_child`] makes it.
    pub fn verify_under(
        self,
        chain: &ConfigurationChain,
    ) -> Result<(ConfigurationTransition, Change), SnapshotError> {
        let Self { final_header, entry, entry_index, path } = self;
        let round = final_header.header.round;
        let committee = chain.get_committee(round)?;
        let (parent, scheme) = (committee.get_configuration(), committee.get_scheme());
        let (final_header, change, configuration) = match entry {
            Some(entry) => {
                let proof = InclusionProof { final_header, entry, entry_index, path };
                let InclusionProof { final_header, entry, .. } =
                    chain.verify_inclusion(proof)?.into_inner();
                let (Body::Change(signed), Outcome::Change(ChangeResult::Applied)) =
                    (entry.header.body, entry.outcome)
                else {
                    return Err(SnapshotError::NotAppliedChange(round));
                };
                signed.verify_approvals(parent, scheme)?;
                let activation_round = round.saturating_add(ACTIVATION_DELAY);
                let child = parent.derive_child(&signed.change, activation_round)?;
                (final_header, signed.change, child)
            }
            None => {
                let final_header = chain.verify_header(final_header)?.into_inner();
                let child = final_header.header.derive_successor(parent, scheme)?;
                let proposal = final_header.header.get_applied_proposal();
                let edits = proposal.iter().flat_map(|signed| signed.proposal.edits.iter());
                let edits: EditList = edits.filter(|edit| !edit.is_member_edit()).collect();
                (final_header, Change { parent_hash: parent.get_hash(), edits }, child)
            }
        };
        if final_header.header.scheduled_configuration_hash != Some(configuration.get_hash()) {
            return Err(ChangeError::UnexplainedSuccessor(round).into());
        }
        Ok((
            ConfigurationTransition { final_header, configuration: Arc::new(configuration) },
            change,
        ))
    }
}

impl Configuration {
    /// Returns the successor that the applied `change` makes. From rules version 4 on it has no members,
    /// and this configuration needs none.
    pub fn derive_child(
        &self,
        change: &Change,
        activation_round: Round,
    ) -> Result<Self, ChangeError> {
        match self.has_version_4_rules() {
            true => self.apply_rule_edits(&change.edits, activation_round),
            false => change.apply_to(self, activation_round),
        }
    }
}

impl From<InclusionProof> for ChangeProof {
    fn from(InclusionProof { final_header, entry, entry_index, path }: InclusionProof) -> Self {
        Self { final_header, entry: Some(entry), entry_index, path }
    }
}

impl BorshSerialize for ChangeProof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh::to_writer(&mut *writer, &self.final_header)?;
        if self.final_header.header.membership.is_some() {
            borsh::to_writer(&mut *writer, &self.entry.is_some())?;
        }
        let inclusion = self.entry.as_ref().map(|entry| (entry, self.entry_index, &self.path));
        inclusion.map_or(Ok(()), |inclusion| borsh::to_writer(writer, &inclusion))
    }
}

impl BorshDeserialize for ChangeProof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let final_header: FinalHeader = decode_value(reader)?;
        if final_header.header.membership.is_some() && !decode_value::<bool>(reader)? {
            return Ok(Self::from_header(final_header));
        }
        let (entry, entry_index, path) = decode_value(reader)?;
        Ok(Self { final_header, entry: Some(entry), entry_index, path })
    }
}
