//! A new genesis that continues a ledger whose validators have all lost their data.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Balances, Bank, ChainId, Departure, Domain, Evaluation, LedgerState, RecordHash, Round,
    ScheduledBenchmark, ScheduledSchema, Settings, Timing, compute_hash,
};

/// A genesis whose hash omits its members has other members than its chain id was derived from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the configuration's hash omits its banks and registrars, and those are not the ones that its \
     chain id {0} was derived from; the file was altered or is a checkpoint, so obtain the file that \
     `zkpot genesis restore` wrote"
)]
pub struct AlteredGenesis(pub ChainId);

/// The end of the chain that a restored genesis continues.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Predecessor {
    /// That chain.
    pub chain_id: ChainId,
    /// Its last round that counts.
    pub round: Round,
    /// That round's record, whose `balances_hash` covers `balances`.
    pub record_hash: RecordHash,
    /// The opening balances. Banks keep their ids.
    pub balances: Balances,
}

impl LedgerState {
    /// Returns the settings of a genesis whose round 1 takes the position of the next round. The
    /// caller edits them, and then calls [`Settings::into_restored_genesis`].
    ///
    /// They have no holdout, because a lost round may have released its rows. So no registration is
    /// needed either. They have at least rules version 3, because earlier ones allow no pruning.
    pub fn derive_successor(&self, start_time_ms: u64) -> Settings {
        let (round, newest) = (self.get_round(), self.get_newest_configuration());
        // A benchmark that a rolling holdout has replaced must not return.
        let current = self.get_benchmark(round + 1).map(|benchmark| benchmark.scheduled);
        let current = current.filter(|entry| entry.evaluation == Evaluation::Public);
        let later = newest.schedule.iter().copied().filter(|entry| entry.first_round > round + 1);
        let schedule = (current.into_iter().chain(later))
            .filter(|entry| entry.evaluation == Evaluation::Public)
            .map(|entry| ScheduledBenchmark {
                first_round: entry.first_round.max(round + 1) - round,
                ..entry
            });
        // Round 1 needs the schema of its benchmark, so a newer one begins in round 2.
        let schema_digest = newest.get_schema_digest(current.map_or(round + 1, |e| e.first_round));
        let second_schema = Some(newest.get_schema_digest(round + 2))
            .filter(|digest| *digest != schema_digest)
            .map(|schema_digest| ScheduledSchema { first_round: 2, schema_digest });
        let later_schemas = (newest.schema_changes.iter())
            .filter(|change| change.first_round > round + 2)
            .map(|change| ScheduledSchema { first_round: change.first_round - round, ..*change });
        let predecessor = Predecessor {
            chain_id: newest.chain_id,
            round,
            record_hash: self.get_record_hash(),
            balances: Balances::clone(self.get_balances()),
        };
        // A former member has no round of the new chain to read.
        let reset_departure = |bank: &Bank| Bank {
            departure: bank.departure.and(Some(Departure { last_round: 0, last_key: None })),
            ..bank.clone()
        };
        // Every field is named, so that a new one cannot carry a round of the old chain unnoticed.
        Settings {
            chain_id: newest.chain_id,
            parent_hash: None,
            activation_round: 1,
            committee_round: None,
            timing: Timing { start_time_ms, ..newest.timing },
            validators: newest.validators.clone(),
            banks: newest.banks.iter().map(reset_departure).collect(),
            registrars: newest.registrars.clone(),
            auditors: newest.auditors.clone(),
            curators: newest.curators.clone(),
            schema_digest,
            schema_changes: second_schema.into_iter().chain(later_schemas).collect(),
            schedule: schedule.collect(),
            reward_rule: newest.reward_rule.clone(),
            rules_version: newest.rules_version.max(3),
            model_limit: newest.model_limit,
            max_benchmark_age_seconds: newest.max_benchmark_age_seconds,
            settlement_interval_seconds: newest.settlement_interval_seconds,
            submitter_timeout_seconds: newest.submitter_timeout_seconds,
            period_round_count: newest.period_round_count,
            predecessor: Some(Arc::new(predecessor)),
        }
    }
}

impl Settings {
    /// Turns the result of [`LedgerState::derive_successor`], or a change of it, into a genesis. Its
    /// `chain_id` is a hash of all its other fields and of the predecessor's chain id.
    pub fn into_restored_genesis(self) -> Self {
        let settings = Self { parent_hash: None, committee_round: None, ..self };
        Self { chain_id: compute_hash(Domain::Configuration, &settings), ..settings }
    }

    /// Checks the members of a genesis whose hash omits them, as release 0.5.0 wrote it for a restore
    /// with edits. That hash covers `chain_id`, which was derived from the members too.
    pub fn check_genesis_members(&self) -> Result<(), AlteredGenesis> {
        if self.parent_hash.is_some() || self.is_hashed_with_members() {
            return Ok(());
        }
        let derived_id = self.predecessor.as_ref().map(|predecessor| {
            let original = Self { chain_id: predecessor.chain_id, ..self.clone() };
            compute_hash(Domain::Configuration, &original)
        });
        (derived_id == Some(self.chain_id)).then_some(()).ok_or(AlteredGenesis(self.chain_id))
    }

    /// Returns the balances before round 1. A bank after their end has none.
    pub fn get_opening_balances(&self) -> &[u128] {
        self.predecessor.as_ref().map_or(&[], |predecessor| &predecessor.balances.0)
    }
}
