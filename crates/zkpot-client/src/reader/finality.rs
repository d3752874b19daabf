//! Waits for a round to become final. Every bank does so at the same time, so a wait reads one header
//! or one entry, from one validator.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryFutureExt};
use tokio::time::{Instant, sleep, sleep_until};
use zkpot_api::ErrorCode;
use zkpot_ledger::{
    ChainError, Configuration, FinalHeader, Header, InclusionProof, Round, Threshold, Verified,
    get_quorum_size,
};

use super::LedgerReader;
use crate::query::{HEDGE_DELAY, receive_until};
use crate::{Endpoint, ReadError, RequestError, RoundSelector, get_time_ms};

/// The least time that a validator holds a poll, and so that a faulty one can hide the result.
const MIN_POLL_DURATION: Duration = Duration::from_secs(1);
/// The same long before the deadline, and while the ledger is stalled.
const MAX_POLL_DURATION: Duration = Duration::from_secs(5);
/// After the deadline, a poll lasts this fraction of the time since then.
const POLL_BACKOFF_DIVISOR: u64 = 30;
/// The mean time between two banks' polls. Each needs a handshake, and more of those would delay the
/// round that the banks wait for. See `journal/downloads.md`.
const POLL_INTERVAL: Duration = Duration::from_micros(250);
/// A faulty validator can choose its response time.
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(200);

impl LedgerReader {
    /// Waits, without a timeout, until `round` is final, and returns its header.
    pub async fn wait_for_round(&self, round: Round) -> Result<Verified<FinalHeader>, ReadError> {
        let poll = |endpoint: Arc<Endpoint>, wait| async move {
            self.records.fetch_header_from(&endpoint, RoundSelector::Number(round), wait).await
        };
        loop {
            if let Some(header) = self.records.find_recent_header(round) {
                return Ok(header);
            }
            match self.records.link_polled_header(self.poll_validators(round, poll).await?).await {
                Ok(Some(header)) => return Ok(header),
                Ok(None) | Err(ReadError::Absent { .. } | ReadError::Failed { .. }) => {
                    sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Waits, without a timeout, until the round of `header` is final, and returns its entry, or
    /// `None` if the record has none.
    pub async fn wait_for_result(
        &self,
        header: &Header,
    ) -> Result<Option<Verified<InclusionProof>>, ReadError> {
        let (round, id) = (header.round, header.compute_id());
        let poll = |endpoint: Arc<Endpoint>, wait| async move {
            match self.fetch_inclusion_proof_from(&endpoint, round, id, wait).await {
                // This shows only that the round is final.
                Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {
                    let round = RoundSelector::Number(round);
                    self.records
                        .fetch_header_from(&endpoint, round, Duration::ZERO)
                        .await
                        .map(|_| None)
                }
                result => result.map(Some),
            }
        };
        if let Some(proof) = self.poll_validators(round, poll).await?
            && let Ok(Some(_)) = self.records.link_polled_header(proof.to_verified_header()).await
        {
            return Ok(Some(proof));
        }
        Box::pin(self.wait_for_round(round)).await?;
        Box::pin(self.fetch_inclusion_proof(round, id)).await
    }

    /// Returns the first successful answer to `poll`, which takes the time that a validator may wait
    /// for `round`. The next validator is asked as soon as that time has passed or a poll has failed.
    ///
    /// If `round` should be final already, the first pass over the validators waits for none of them, so
    /// that a silent one costs only a hedge delay.
    async fn poll_validators<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        round: Round,
        poll: impl Fn(Arc<Endpoint>, Duration) -> F,
    ) -> Result<T, ReadError> {
        sleep(draw_first_poll_delay(&self.get_configuration(round), round, get_time_ms())).await;
        let (mut polls, mut poll_count) = (FuturesUnordered::new(), 0_u64);
        loop {
            let committee = self.get_chain().get_committee(round)?;
            committee.get_configuration().check_rules_supported().map_err(ChainError::from)?;
            let (endpoints, start_time) = (self.get_validators().order_endpoints(), Instant::now());
            let mut denial_count = 0;
            let configuration = committee.get_configuration();
            let age_ms = get_time_ms().saturating_sub(configuration.timing.get_deadline_ms(round));
            let is_hedged = poll_count == 0
                && (self.is_known_final(round)
                    || age_ms > configuration.get_settlement_interval_ms());
            for endpoint in &endpoints[..get_quorum_size(endpoints.len())] {
                let (wait, delay) = if is_hedged {
                    let response_time = endpoint.get_response_time().unwrap_or_default();
                    (Duration::ZERO, MAX_HEDGE_DELAY.min(HEDGE_DELAY + response_time))
                } else {
                    let wait = choose_poll_duration(configuration, round, get_time_ms());
                    (wait, wait)
                };
                let end_time = Instant::now() + delay;
                poll_count += 1;
                // A long wait would otherwise leave a connection of every bank at most validators.
                let endpoint = Arc::clone(endpoint);
                let request = poll(Arc::clone(&endpoint), wait).inspect_err(move |cause| {
                    if cause.get_code() == Some(ErrorCode::NotFinal) {
                        endpoint.close_idle_connections();
                    }
                });
                polls.push(request.map(move |result| (poll_count, result)));
                while let Some((number, result)) = receive_until(&mut polls, Some(end_time)).await {
                    let cause = match result {
                        Ok(answer) => return Ok(answer),
                        Err(_) if number < poll_count => continue,
                        Err(cause) => cause,
                    };
                    denial_count += usize::from(cause.get_code() == Some(ErrorCode::Unauthorized));
                    if Threshold::OneCorrect.is_reached(denial_count, endpoints.len()) {
                        return Err(ReadError::Denied(cause));
                    }
                    break;
                }
            }
            sleep_until(start_time + RETRY_DELAY).await;
            if !self.configurations.is_synchronized_since(self.get_open_round()) {
                // The validators may have been replaced. An outage only prolongs the wait.
                let _ = self.synchronize().await;
            }
        }
    }
}

/// Returns the time in which each bank starts one poll.
fn compute_poll_window(configuration: &Configuration) -> Duration {
    POLL_INTERVAL * configuration.banks.len() as u32
}

/// Spreads the waits that start right after the deadline of `round`, while the validators finalize it.
fn draw_first_poll_delay(configuration: &Configuration, round: Round, now_ms: u64) -> Duration {
    let elapsed_ms = now_ms.checked_sub(configuration.timing.get_deadline_ms(round));
    let elapsed = elapsed_ms.map_or(Duration::MAX, Duration::from_millis);
    compute_poll_window(configuration).mul_f64(rand::random()).saturating_sub(elapsed)
}

fn choose_poll_duration(configuration: &Configuration, round: Round, now_ms: u64) -> Duration {
    let deadline_ms = configuration.timing.get_deadline_ms(round);
    let backoff_ms = now_ms.saturating_sub(deadline_ms) / POLL_BACKOFF_DIVISOR;
    Duration::from_millis(deadline_ms.saturating_sub(now_ms) + backoff_ms)
        .clamp(MIN_POLL_DURATION, MAX_POLL_DURATION)
        .max(compute_poll_window(configuration))
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::testing::TestConsortium;

    use super::*;
    use crate::ConnectionSet;

    #[test]
    fn spreads_only_the_polls_that_start_right_after_the_deadline() {
        let configuration = TestConsortium::new(1, 4, 400).build_genesis();
        let deadline_ms = configuration.timing.get_deadline_ms(1);
        let max_delays_ms = [deadline_ms - 1, deadline_ms, deadline_ms + 100].map(|now_ms| {
            let delays = (0..1_000).map(|_| draw_first_poll_delay(&configuration, 1, now_ms));
            delays.max().unwrap().as_millis()
        });
        assert!(matches!(max_delays_ms, [0, 90..=100, 0]), "{max_delays_ms:?}");
    }

    #[test]
    fn all_banks_together_start_at_most_4_000_polls_a_second() {
        for (bank_count, expected_seconds) in [(600, 1), (12_000, 3)] {
            let configuration = TestConsortium::new(1, 4, bank_count).build_genesis();
            let now_ms = configuration.timing.get_deadline_ms(1) + 4_000;
            let actual = choose_poll_duration(&configuration, 1, now_ms);
            assert_eq!(actual, Duration::from_secs(expected_seconds));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn ten_silent_validators_delay_the_read_of_an_old_round_by_under_a_second() {
        let reader = LedgerReader::new(
            TestConsortium::new(1, 31, 1).build_genesis(),
            ConnectionSet::new(None),
        );
        let (start_time, poll_count) = (Instant::now(), std::cell::Cell::new(0));
        let poll = |_, _| {
            poll_count.update(|count| count + 1);
            sleep(Duration::from_secs(if poll_count.get() <= 10 { 3_600 } else { 0 })).map(Ok)
        };
        reader.poll_validators(1, poll).await.unwrap();
        assert!(start_time.elapsed() < Duration::from_secs(1), "{:?}", start_time.elapsed());
    }
}
