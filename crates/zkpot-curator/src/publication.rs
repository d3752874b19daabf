//! Keeps a public benchmark of the current and the next feature schema on the validators. Banks need
//! one to build a model before any round has that schema.

use std::collections::BTreeSet;

use zkpot_client::{Session, upload_benchmark};
use zkpot_ledger::{Digest, Evaluation, Round, ScheduledBenchmark};
use zkpot_model::Benchmark;

use crate::CuratorError;

#[derive(Default)]
pub(crate) struct Publisher {
    /// Each public benchmark, with the last round in which the validators had one of its schema.
    benchmarks: Vec<(Benchmark, Round)>,
}

impl Publisher {
    /// Takes the first of `benchmarks` for each schema, and no holdout, whose rows may be secret.
    pub fn new(benchmarks: &[Benchmark]) -> Self {
        let mut schema_digests = BTreeSet::new();
        let public = benchmarks.iter().filter(|benchmark| {
            !benchmark.is_salted() && schema_digests.insert(benchmark.get_schema().get_digest())
        });
        Self { benchmarks: public.map(|benchmark| (benchmark.clone(), 0)).collect() }
    }

    /// Uploads what the validators lack in `round`.
    pub async fn upload_missing(
        &mut self,
        session: &Session,
        round: Round,
    ) -> Result<(), CuratorError> {
        let reader = session.get_reader();
        let configuration = reader.get_chain().get_newest().clone();
        let current = configuration.get_schema_digest(round);
        let next = configuration.get_next_schema(round).map(|next| next.schema_digest);
        for (benchmark, checked_round) in &mut self.benchmarks {
            let schema_digest = Digest(benchmark.get_schema().get_digest());
            if *checked_round == round || ![Some(current), next].contains(&Some(schema_digest)) {
                continue;
            }
            if let Err(error) = reader.find_schema_benchmark(schema_digest).await {
                let (digest, evaluation) = (benchmark.get_digest().into(), Evaluation::Public);
                // The rows may be only for comparison, so a failed read must not publish them.
                if reader.is_schema_benchmark_missing(schema_digest, digest).await {
                    let entry = ScheduledBenchmark { first_round: round, digest, evaluation };
                    upload_benchmark(reader, session.get_key()?, benchmark, entry).await?;
                } else {
                    return Err(error.into());
                }
            }
            *checked_round = round;
        }
        Ok(())
    }
}
