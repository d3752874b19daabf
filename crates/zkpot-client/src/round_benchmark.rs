//! Finding the benchmark of a round that is not final yet.

use std::time::Duration;

use tokio::time::timeout;
use zkpot_ledger::{ACTIVATION_DELAY, ChainError, Round, RoundBenchmark};

use crate::{Client, ReadError, get_time_ms};

impl Client {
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
