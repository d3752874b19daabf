//! What a round that is not final yet admits: its benchmark, and each bank's model.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use zkpot_ledger::{
    ACTIVATION_DELAY, BankId, BenchmarkDigest, ChainError, Commitment, Digest, Round,
    RoundBenchmark,
};

use super::LedgerReader;
use crate::{Endpoint, ReadError, get_time_ms};

impl LedgerReader {
    /// Returns the commitment that the holdout of `round`, which is not final, admits for `bank_id`.
    /// No record commits to it, so f + 1 validators must give the same answer.
    pub async fn fetch_admitted_commitment(
        &self,
        round: Round,
        bank_id: BankId,
    ) -> Result<Option<Commitment>, ReadError> {
        let fetch = |endpoint: Arc<Endpoint>| async move {
            endpoint.fetch_admitted_commitment(round, bank_id).await
        };
        self.get_validators()
            .query_agreement(format!("the registration for round {round}"), fetch)
            .await
    }

    /// Returns the digest of a public benchmark that has the feature schema `schema_digest`. No record
    /// commits to it, so f + 1 validators must give the same answer.
    pub async fn find_schema_benchmark(
        &self,
        schema_digest: Digest,
    ) -> Result<BenchmarkDigest, ReadError> {
        let fetch = |endpoint: Arc<Endpoint>| async move {
            endpoint.find_schema_benchmark(schema_digest).await
        };
        self.get_validators()
            .query_agreement(format!("a benchmark of feature schema {schema_digest}"), fetch)
            .await
    }

    /// Fails if the benchmark of `round` depends on a record, and at most f validators answer. A caller
    /// without a timeout would otherwise wait for that record until the deadline.
    pub async fn check_benchmark_source(&self, round: Round) -> Result<(), ReadError> {
        if self.get_configuration(round).find_determining_round(round).is_some()
            && !self.configurations.is_synchronized_since(self.get_open_round().max(1))
        {
            self.synchronize().await?.require_confirmation()?;
        }
        Ok(())
    }

    /// Returns what a submission to `round` must name, or `None` if the round has no benchmark.
    ///
    /// For a holdout this reads an earlier record. If `round` is the open or the next round, it
    /// waits for that record until the deadline of `round`.
    pub async fn fetch_round_benchmark(
        &self,
        round: Round,
    ) -> Result<Option<RoundBenchmark>, ReadError> {
        let configuration = self.get_configuration(round);
        configuration.check_rules_supported().map_err(ChainError::from)?;
        let mut cutoff_record_hash = None;
        if let Some(first_round) = configuration.find_determining_round(round) {
            // A recent record is the cheapest to verify, and may be the only trusted kind.
            let is_distant = round > self.get_open_round() + 1;
            let first_trusted_round = self.get_chain().get_trusted().activation_round;
            let record_round = match is_distant {
                true => first_round,
                false => first_trusted_round.max(round - ACTIVATION_DELAY),
            };
            let remaining_ms =
                configuration.timing.get_deadline_ms(round).saturating_sub(get_time_ms());
            let wait =
                timeout(Duration::from_millis(remaining_ms), self.wait_for_round(record_round));
            let final_header = if remaining_ms > 0
                && !is_distant
                && let Ok(result) = wait.await
            {
                result?
            } else {
                self.fetch_header(record_round).await?
            };
            let header = &final_header.header;
            if let Some(benchmark) = header.find_benchmark(round) {
                return Ok(benchmark);
            }
            // `header` has rules version 1, or is the cut-off record of a distant round.
            cutoff_record_hash = header.upcoming.as_ref().map(|_| header.compute_hash());
        }
        let scheduled = self.get_configuration(round).get_benchmark(round);
        Ok(scheduled.map(|scheduled| RoundBenchmark { scheduled, cutoff_record_hash }))
    }
}
