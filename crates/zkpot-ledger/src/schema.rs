//! Which feature schema applies to a round and to a benchmark.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::Benchmark;

use crate::{ChangeError, Digest, Round, ScheduledBenchmark, Settings};

/// A feature schema that replaces the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ScheduledSchema {
    /// The first round of public benchmarks, and the first cut-off round of holdouts, that have it.
    pub first_round: Round,
    /// Its digest.
    pub schema_digest: Digest,
}

/// A benchmark has other columns or scales than the models that are scored on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the benchmark has feature schema {actual}, but the consortium's is {expected}; create it with \
     `zkpot benchmark create --schema-from`"
)]
pub struct WrongSchema {
    /// The schema digest in the configuration.
    pub expected: Digest,
    /// The benchmark's schema digest.
    pub actual: Digest,
}

impl Settings {
    /// Returns the schema of the registrations and announcements of `round`.
    pub fn get_schema_digest(&self, round: Round) -> Digest {
        let change = self.schema_changes.iter().rfind(|change| change.first_round <= round);
        change.map_or(self.schema_digest, |change| change.schema_digest)
    }

    /// Returns the schema that is scheduled for a round after `round`.
    pub fn get_next_schema(&self, round: Round) -> Option<ScheduledSchema> {
        self.schema_changes.iter().copied().find(|change| change.first_round > round)
    }

    /// Returns the schema that `benchmark` must have: that of the models which it scores.
    pub fn get_benchmark_schema(&self, benchmark: &ScheduledBenchmark) -> Digest {
        self.get_schema_digest(benchmark.get_cutoff_round().unwrap_or(benchmark.first_round))
    }

    /// Checks that `benchmark` has the schema that applies to `scheduled`.
    pub fn check_schema(
        &self,
        scheduled: &ScheduledBenchmark,
        benchmark: &Benchmark,
    ) -> Result<(), WrongSchema> {
        let expected = self.get_benchmark_schema(scheduled);
        let actual = Digest(benchmark.get_schema().get_digest());
        (actual == expected).then_some(()).ok_or(WrongSchema { expected, actual })
    }

    /// Replaces any pending schema with `schema`. Banks get at least one round of notice.
    pub fn schedule_schema(&mut self, schema: ScheduledSchema) -> Result<(), ChangeError> {
        let (first_round, activation_round) = (schema.first_round, self.activation_round);
        if first_round <= activation_round {
            return Err(ChangeError::NoSchemaNotice { first_round, activation_round });
        }
        self.schema_changes.retain(|change| change.first_round <= activation_round);
        if schema.schema_digest != self.get_schema_digest(activation_round) {
            self.schema_changes.push(schema);
        }
        Ok(())
    }

    /// Checks that no benchmark of this schedule or that of `parent` would need two schemas.
    pub(crate) fn check_benchmark_schemas(&self, parent: &Self) -> Result<(), ChangeError> {
        let mut schemas = BTreeMap::new();
        for settings in [parent, self] {
            for entry in &settings.schedule {
                let schema_digest = settings.get_benchmark_schema(entry);
                if *schemas.entry(entry.digest).or_insert(schema_digest) != schema_digest {
                    return Err(ChangeError::ConflictingSchemas { first_round: entry.first_round });
                }
            }
        }
        Ok(())
    }
}
