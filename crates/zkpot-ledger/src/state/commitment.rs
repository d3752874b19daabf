//! The hash of a [`LedgerState`], and the check of a state that was not computed from the records.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{LedgerState, StateExtension};
use crate::chain::check_hash;
use crate::registrations::Registrations;
use crate::rules::MarkedList;
use crate::{ChainError, Digest, Domain, RecordHeader, compute_hash};

impl LedgerState {
    /// Returns the hash that a header of rules version 3 commits to. It covers all but the hash of
    /// the state's own record, which that record cannot contain.
    pub fn compute_hash(&self) -> Digest {
        self.compute_hash_with_balances(self.balances.compute_hash())
    }

    /// Checks that this is the state after `header`, which must be of rules version 3 or later.
    pub fn verify_commitment(&self, header: &RecordHeader) -> Result<(), ChainError> {
        check_hash(header.commitments.is_some(), "state", header.round)?;
        self.check_header(header)
    }

    /// Checks all of this state that `header` determines. Before rules version 3, that excludes the
    /// registrations, so the caller needs other evidence for [`Self::compute_hash`].
    pub fn check_header(&self, header: &RecordHeader) -> Result<(), ChainError> {
        let record_hash = header.compute_hash();
        let is_cutoff =
            header.upcoming.is_some() && self.cutoff_registrations.contains_key(&header.round);
        let is_match = (self.round, self.record_hash) == (header.round, record_hash)
            && self.extension.cutoff_record_hashes.get(&self.round)
                == is_cutoff.then_some(&record_hash)
            && self.balances.compute_hash() == header.balances_hash
            && self.proposer_order == header.proposer_order
            && self.get_scheduled_configuration().map(|scheduled| scheduled.get_hash())
                == header.scheduled_configuration_hash
            && (self.configuration.get_hash() == header.configuration_hash
                || self.configuration.parent_hash == Some(header.configuration_hash))
            && header.upcoming.iter().all(|upcoming| upcoming.holdouts == self.extension.holdouts)
            && header.commitments.is_none_or(|hashes| hashes.state_hash == self.compute_hash());
        check_hash(is_match, "state", header.round)
    }

    /// Configurations and registration tables cache their hashes, so only a changed one is hashed.
    pub(super) fn compute_hash_with_balances(&self, balances_hash: Digest) -> Digest {
        // The patterns are exhaustive, so that a new field cannot be left out.
        let Self {
            round,
            record_hash: _,
            configuration,
            scheduled_configuration,
            proposer_order,
            balances: _,
            registrations,
            cutoff_registrations,
            extension,
            withdrawn_digests,
            membership,
        } = self;
        let StateExtension {
            cutoff_record_hashes,
            holdouts,
            previous_holdouts,
            advance_registrations,
        } = extension;
        let mut earlier_record_hashes = cutoff_record_hashes.clone();
        earlier_record_hashes.remove(round);
        let scheduled_hash =
            scheduled_configuration.as_ref().map(|scheduled| scheduled.compute_content_hash());
        let rules = (
            configuration.compute_content_hash(),
            membership.summarize(),
            MarkedList(withdrawn_digests),
            scheduled_hash,
            proposer_order,
        );
        let banks = (balances_hash, registrations.get_hash(), hash_tables(cutoff_registrations));
        let benchmarks = (earlier_record_hashes, holdouts, previous_holdouts);
        let advance = hash_tables(advance_registrations);
        compute_hash(Domain::State, &(round, rules, banks, benchmarks, advance))
    }
}

fn hash_tables<K: Copy + Ord>(tables: &BTreeMap<K, Arc<Registrations>>) -> BTreeMap<K, Digest> {
    tables.iter().map(|(key, table)| (*key, table.get_hash())).collect()
}
