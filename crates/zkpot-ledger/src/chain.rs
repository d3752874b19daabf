//! Verification for a client that trusts one configuration and replays nothing.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::claims::{Ack, Finalize};
use crate::record::compute_entries_root;
use crate::schedule::ACTIVATION_DELAY;
use crate::{
    BatchReceipt, Certificate, CertificateError, ChainId, Change, Committee, Configuration,
    ConfigurationHash, ConfigurationHistory, FinalHeader, FinalRecord, Header, InclusionProof,
    RecordError, RecordHeader, Round, Settings, SignatureScheme, UnsupportedRules, Verified,
    merkle,
};

/// A quorum's promise that a transaction is in its round's record.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// The transaction's header.
    pub header: Header,
    /// The acknowledgements of its id.
    pub certificate: Certificate<Ack>,
}

/// The proof that one configuration follows another.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ConfigurationTransition {
    /// The record that scheduled the configuration, finalized under its parent.
    pub final_header: FinalHeader,
    /// The new configuration, with only the members that its hash covers.
    #[schema(value_type = Settings)]
    pub configuration: Arc<Configuration>,
}

/// Why something that a validator served is not authentic.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ChainError {
    #[error("round {round} is before round {first_round}, where the trusted checkpoint starts")]
    BeforeCheckpoint { round: Round, first_round: Round },
    #[error("it belongs to chain {actual}, but the configured genesis is that of chain {expected}")]
    WrongChain { expected: ChainId, actual: ChainId },
    /// [`CertificateError::WrongConfiguration`] may mean that this chain lacks a transition.
    #[error(transparent)]
    InvalidCertificate(#[from] CertificateError),
    #[error("the {part} of round {round} does not have the certified hash")]
    HashMismatch { part: &'static str, round: Round },
    #[error(transparent)]
    InconsistentRecord(#[from] RecordError),
    #[error(transparent)]
    UnsupportedRules(#[from] UnsupportedRules),
}

/// The members of the two rounds after a final one.
#[derive(Clone, Debug)]
pub struct KnownMembers {
    /// The final round.
    pub final_round: Round,
    /// The configurations of the next two rounds, with their members.
    pub configurations: [Arc<Configuration>; 2],
}

impl KnownMembers {
    /// Iterates over the two rounds and their configurations.
    pub fn iterate_rounds(&self) -> impl Iterator<Item = (Round, &Arc<Configuration>)> {
        (self.final_round + 1..).zip(&self.configurations)
    }
}

/// The configurations from the genesis, or from a trusted checkpoint, to the newest known one.
///
/// If a configuration's hash omits its members, it has the known members that are nearest to its round.
/// Those of a later round include every bank id of an earlier one.
#[derive(Clone, Debug)]
pub struct ConfigurationChain {
    trusted: Arc<Configuration>,
    /// The descendants of `trusted`.
    history: ConfigurationHistory,
    members: Option<KnownMembers>,
    /// The newest configuration, with the newest members.
    newest: Arc<Configuration>,
    scheme: &'static dyn SignatureScheme,
}

impl ConfigurationChain {
    /// Starts a chain at a configuration that the caller trusts.
    pub fn new(trusted: Arc<Configuration>, scheme: &'static dyn SignatureScheme) -> Self {
        let newest = Arc::clone(&trusted);
        Self { trusted, history: ConfigurationHistory::default(), members: None, newest, scheme }
    }

    /// Returns the genesis or checkpoint.
    pub fn get_trusted(&self) -> &Arc<Configuration> {
        &self.trusted
    }

    /// Returns the configurations after the trusted one.
    pub fn get_history(&self) -> &ConfigurationHistory {
        &self.history
    }

    /// Replaces them with those of `history`, which the caller has verified before. Configurations
    /// that do not descend from the trusted one are left out.
    pub fn restore_history(&mut self, history: ConfigurationHistory) -> Result<(), ChainError> {
        self.history = history.select_descendants(&self.trusted)?;
        self.update_newest();
        Ok(())
    }

    /// Appends the descendants of the newest configuration in `history`, which the caller has verified
    /// before.
    pub fn extend_history(&mut self, history: ConfigurationHistory) -> Result<(), ChainError> {
        let descendants = history.select_descendants(self.get_newest())?;
        self.history.append_descendants(descendants);
        self.update_newest();
        Ok(())
    }

    /// Returns whether `hash` is that of a known configuration.
    pub fn contains_configuration(&self, hash: ConfigurationHash) -> bool {
        self.trusted.get_hash() == hash
            || self.history.iterate_hashes().rev().any(|(_, known)| known == hash)
    }

    /// Rebuilds the known configurations, oldest first. They have only the members that their hashes cover.
    pub fn iterate_configurations(&self) -> impl Iterator<Item = Arc<Configuration>> {
        let rounds = self.history.iterate_hashes().map(|(round, _)| round);
        (std::iter::once(self.trusted.activation_round).chain(rounds))
            .map_while(|round| self.history.load_configuration(&self.trusted, round).ok())
    }

    /// Returns the newest known configuration, which may not be active yet.
    pub fn get_newest(&self) -> &Arc<Configuration> {
        &self.newest
    }

    /// Returns the last configuration whose hash covers its members, or else the trusted one.
    pub fn get_base_members(&self) -> &Arc<Configuration> {
        self.history.find_base_members().unwrap_or(&self.trusted)
    }

    /// Returns the members that have replaced those of [`Self::get_base_members`].
    pub fn get_members(&self) -> Option<&KnownMembers> {
        self.members.as_ref()
    }

    /// Returns a round that has the members of [`Self::get_newest`].
    pub fn get_members_round(&self) -> Round {
        let base_round = self.get_base_members().activation_round;
        self.members.as_ref().map_or(base_round, |known| known.final_round + ACTIVATION_DELAY)
    }

    /// Returns whether the committee of `round` is known to have the members of that round.
    pub fn has_exact_members(&self, round: Round) -> bool {
        let mut known = self.members.iter().flat_map(KnownMembers::iterate_rounds);
        known.any(|(known_round, _)| known_round == round)
            || (self.history.load_configuration(&self.trusted, round))
                .is_ok_and(|configuration| configuration.is_hashed_with_members())
    }

    /// Adopts `members`, which the caller has verified, unless later ones are known.
    pub fn update_members(&mut self, members: KnownMembers) {
        if self.members.as_ref().is_none_or(|known| known.final_round <= members.final_round) {
            self.members = Some(members);
            self.update_newest();
        }
    }

    fn update_newest(&mut self) {
        // Retired keys can have certified members for a round of a configuration that they concealed.
        self.members = self.members.take().filter(|members| {
            members.iterate_rounds().all(|(round, configuration)| {
                let known = self.history.load_configuration(&self.trusted, round);
                known.is_ok_and(|known| known.get_hash() == configuration.get_hash())
            })
        });
        let newest = self.history.get_newest().unwrap_or(&self.trusted);
        self.newest = newest.attach_members(self.select_members(Round::MAX));
    }

    fn select_members(&self, round: Round) -> &Arc<Configuration> {
        match &self.members {
            Some(known) => &known.configurations[usize::from(round > known.final_round + 1)],
            None => self.get_base_members(),
        }
    }

    /// Returns the committee of `round`, as far as this chain knows.
    pub fn get_committee(&self, round: Round) -> Result<Committee, ChainError> {
        let first_round = self.trusted.activation_round;
        if round < first_round {
            return Err(ChainError::BeforeCheckpoint { round, first_round });
        }
        let members = self.select_members(round);
        let is_newest = round >= self.newest.activation_round
            && Arc::ptr_eq(members, self.select_members(Round::MAX));
        let configuration = match is_newest {
            true => Arc::clone(&self.newest),
            false => self.history.load_configuration(&self.trusted, round)?.attach_members(members),
        };
        Ok(Committee::new(round, configuration, self.scheme))
    }

    /// Like [`Self::extend`], for the result of a `change` whose approvals the caller has checked.
    pub fn extend_approved(
        &mut self,
        transition: &ConfigurationTransition,
        change: Change,
    ) -> Result<(), ChainError> {
        self.extend(transition).map(|()| self.history.attach_change(change))
    }

    /// Appends the successor of the newest configuration. A known configuration changes nothing.
    pub fn extend(&mut self, transition: &ConfigurationTransition) -> Result<(), ChainError> {
        let ConfigurationTransition { final_header, configuration } = transition;
        if self.contains_configuration(configuration.get_hash()) {
            return Ok(());
        }
        let FinalHeader { header, certificate } = final_header;
        self.check_finality(header, certificate)?;
        let is_successor = configuration.parent_hash == Some(self.get_newest().get_hash())
            && header.configuration_hash == self.get_newest().get_hash()
            && header.scheduled_configuration_hash == Some(configuration.get_hash())
            && header.round.checked_add(ACTIVATION_DELAY) == Some(configuration.activation_round);
        check_hash(is_successor, "scheduled configuration", header.round)?;
        self.history.push_configuration(Arc::clone(configuration));
        self.update_newest();
        Ok(())
    }

    /// Checks that a quorum acknowledged the receipt's header.
    pub fn verify_receipt(&self, receipt: Receipt) -> Result<Verified<Receipt>, ChainError> {
        let Receipt { header, certificate } = &receipt;
        self.check_chain_id(header.chain_id)?;
        self.get_committee(header.round)?.verify_certificate(certificate.clone())?;
        let is_match = certificate.claim.transaction_id == header.compute_id();
        check_hash(is_match, "transaction", header.round)?;
        Ok(Verified(receipt))
    }

    /// Checks that a quorum acknowledged the receipt's header as a member of its batch.
    pub fn verify_batch_receipt(&self, receipt: &BatchReceipt) -> Result<(), ChainError> {
        self.check_chain_id(receipt.header.chain_id)?;
        Ok(receipt.verify(&self.get_committee(receipt.header.round)?)?)
    }

    /// Checks that a record's header is final.
    pub fn verify_header(&self, header: FinalHeader) -> Result<Verified<FinalHeader>, ChainError> {
        self.check_finality(&header.header, &header.certificate)?;
        Ok(Verified(header))
    }

    /// Checks that a record is final and complete, and that its rewards follow from its scores. The chain
    /// must have the members of its round.
    pub fn verify_record(&self, record: FinalRecord) -> Result<Verified<FinalRecord>, ChainError> {
        let committee = self.get_committee(record.record.header.round)?;
        let record = committee.verify_record(record)?;
        committee.get_configuration().check_record(&record.record)?;
        Ok(record)
    }

    /// Checks that an entry is in a final record.
    pub fn verify_inclusion(
        &self,
        proof: InclusionProof,
    ) -> Result<Verified<InclusionProof>, ChainError> {
        let FinalHeader { header, certificate } = &proof.final_header;
        self.check_chain_id(header.chain_id)?;
        self.check_finality(header, certificate)?;
        let leaf = proof.entry.compute_leaf();
        let root = merkle::compute_root_from_path(
            leaf,
            proof.entry_index,
            header.entry_count,
            &proof.path,
        );
        check_hash(root == Some(header.entries_root), "entry", header.round)?;
        Ok(Verified(proof))
    }

    fn check_chain_id(&self, actual: ChainId) -> Result<(), ChainError> {
        let expected = self.trusted.chain_id;
        (actual == expected).then_some(()).ok_or(ChainError::WrongChain { expected, actual })
    }

    fn check_finality(
        &self,
        header: &RecordHeader,
        certificate: &Certificate<Finalize>,
    ) -> Result<(), ChainError> {
        self.get_committee(header.round)?.check_finality(header, certificate)
    }
}

impl Committee {
    /// Checks that this committee finalized the record, and that the record is complete.
    pub fn verify_record(&self, record: FinalRecord) -> Result<Verified<FinalRecord>, ChainError> {
        let header = &record.record.header;
        self.check_finality(header, &record.certificate)?;
        let is_match = compute_entries_root(&record.record.entries) == header.entries_root;
        check_hash(is_match, "entry list", header.round)?;
        Ok(Verified(record))
    }

    fn check_finality(
        &self,
        header: &RecordHeader,
        certificate: &Certificate<Finalize>,
    ) -> Result<(), ChainError> {
        self.get_configuration().check_rules_supported()?;
        self.verify_certificate(certificate.clone())?;
        check_hash(certificate.claim.record_hash == header.compute_hash(), "record", header.round)?;
        // Otherwise a retired committee could name a later configuration and schedule its successor.
        let is_own_configuration = header.configuration_hash == self.get_configuration_hash();
        check_hash(is_own_configuration, "configuration", header.round)
    }
}

pub(crate) fn check_hash(
    is_match: bool,
    part: &'static str,
    round: Round,
) -> Result<(), ChainError> {
    is_match.then_some(()).ok_or(ChainError::HashMismatch { part, round })
}
