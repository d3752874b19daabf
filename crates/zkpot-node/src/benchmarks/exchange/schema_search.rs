//! Finds the digest of a feature schema's public benchmark, which no record need name. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use zkpot_ledger::{BenchmarkDigest, Digest, PublicKey, get_fault_limit};

const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct SchemaSearch {
    pub schemas: BTreeSet<Digest>,
    pub validator_keys: BTreeSet<PublicKey>,
    /// When to ask the peers about each of `schemas` that has no benchmark here.
    pub query_time: Instant,
    query_interval: Duration,
    /// For each schema that has no benchmark here, the latest answer of each validator.
    answers: BTreeMap<Digest, BTreeMap<PublicKey, BenchmarkDigest>>,
}

impl SchemaSearch {
    pub fn new(schemas: BTreeSet<Digest>, validator_keys: BTreeSet<PublicKey>) -> Self {
        let (query_time, query_interval) = (Instant::now(), MIN_QUERY_INTERVAL);
        Self { schemas, validator_keys, query_time, query_interval, answers: BTreeMap::new() }
    }

    /// Accepts answers only for `missing_schemas` from now on, and sets the next `query_time`.
    pub fn start_query(&mut self, missing_schemas: &[Digest]) {
        self.answers.retain(|schema, _| missing_schemas.contains(schema));
        for schema in missing_schemas {
            self.answers.entry(*schema).or_default();
        }
        self.query_time = Instant::now() + self.query_interval;
        self.query_interval = MAX_QUERY_INTERVAL.min(self.query_interval * 2);
    }

    /// Returns whether the answer has changed [`Self::list_confirmed`].
    pub fn add_answer(&mut self, peer: PublicKey, schema: Digest, digest: BenchmarkDigest) -> bool {
        let confirmed = self.list_confirmed();
        if let Some(answers) = self.answers.get_mut(&schema)
            && self.validator_keys.contains(&peer)
        {
            answers.insert(peer, digest);
        }
        confirmed != self.list_confirmed()
    }

    /// Returns the benchmarks that more than f validators name. Any one of them could invent rows.
    pub fn list_confirmed(&self) -> BTreeSet<BenchmarkDigest> {
        let find_confirmed = |answers: &BTreeMap<_, BenchmarkDigest>| {
            answers.values().copied().find(|digest| {
                let count = answers.values().filter(|other| *other == digest).count();
                count > get_fault_limit(self.validator_keys.len())
            })
        };
        self.answers.values().filter_map(find_confirmed).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_benchmark_needs_the_answers_of_more_than_f_current_validators() {
        let (schema, keys) = (Digest([9; 32]), [0, 1, 2, 3, 4].map(|byte| PublicKey([byte; 32])));
        let [correct, forged] = [1, 2].map(|byte| BenchmarkDigest([byte; 32]));
        let mut search = SchemaSearch::new([schema].into(), keys[..4].iter().copied().collect());
        search.start_query(&[schema]);
        for (index, digest) in [(0, forged), (0, forged), (4, forged), (1, correct)] {
            assert!(!search.add_answer(keys[index], schema, digest));
        }
        assert!(search.add_answer(keys[2], schema, correct));
        assert_eq!(search.list_confirmed(), [correct].into());
        search.start_query(&[]);
        assert!(search.list_confirmed().is_empty());
    }
}
