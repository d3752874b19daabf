//! A new genesis that continues a ledger whose validators have all lost their data.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Balances, ChainId, Evaluation, LedgerState, RecordHash, Round, ScheduledBenchmark,
    ScheduledSchema, Settings, Timing,
};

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
    /// caller replaces their `chain_id`.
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
        Settings {
            parent_hash: None,
            activation_round: 1,
            committee_round: None,
            timing: Timing { start_time_ms, ..newest.timing },
            schema_digest,
            schema_changes: second_schema.into_iter().chain(later_schemas).collect(),
            schedule: schedule.collect(),
            rules_version: newest.rules_version.max(3),
            predecessor: Some(Arc::new(predecessor)),
            ..Settings::clone(newest)
        }
    }
}

impl Settings {
    /// Returns the balances before round 1. A bank after their end has none.
    pub fn get_opening_balances(&self) -> &[u128] {
        self.predecessor.as_ref().map_or(&[], |predecessor| &predecessor.balances.0)
    }
}
