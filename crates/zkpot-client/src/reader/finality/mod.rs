//! Waits for a round to become final. Every bank does so at the same time, so a wait reads one header
//! or one entry, from one validator. See `journal/waiting-for-results.md`.

mod polls;
mod targets;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, OptionFuture};
use tokio::time::{Instant, sleep, sleep_until};
use zkpot_api::ErrorCode;
use zkpot_ledger::{
    ChainError, Configuration, FinalHeader, Header, InclusionProof, Round, Verified,
    get_quorum_size,
};

use self::polls::Polls;
use self::targets::{SAMPLE_SIZE, sample_targets};
use super::LedgerReader;
use crate::query::HEDGE_DELAY;
use crate::{Endpoint, ReadError, RequestError, RoundSelector, get_time_ms};

/// The least time between two polls of a wait, and so for which a faulty validator can hide the result.
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The same long before the deadline, and while the ledger is stalled.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// After the deadline, the interval is this fraction of the time since then.
const POLL_BACKOFF_DIVISOR: u64 = 10;
/// A poll lasts this many intervals, so that it covers the handshake or the failure of the next one.
const POLL_INTERVAL_COUNT: u32 = 2;
/// The mean time between two polls at one validator. Each needs a handshake, and more of those would
/// delay the round that the banks wait for. See `journal/downloads.md`.
const POLL_SPACING: Duration = Duration::from_millis(8);
/// The same for each bank's first poll.
const FIRST_POLL_SPACING: Duration = Duration::from_micros(2_500);
/// The limit on the resulting time between two banks' polls, which few validators reach.
const MAX_BANK_SPACING: Duration = Duration::from_micros(250);
/// A faulty validator can choose its response time.
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(200);

impl LedgerReader {
    /// Waits, without a timeout, until `round` is final, and returns its header.
    pub async fn wait_for_round(&self, round: Round) -> Result<Verified<FinalHeader>, ReadError> {
        match &self.shared_results {
            Some(shared) => shared.wait_for_round(self, round).await,
            None => self.poll_header(round).await,
        }
    }

    pub(super) async fn poll_header(
        &self,
        round: Round,
    ) -> Result<Verified<FinalHeader>, ReadError> {
        let poll = |endpoint: Arc<Endpoint>, wait| async move {
            let round = RoundSelector::Number(round);
            let header = self.records.fetch_header_from(&endpoint, round, wait).await?;
            Ok((header, endpoint))
        };
        loop {
            if let Some(header) = self.records.find_recent_header(round) {
                return Ok(header);
            }
            let (header, endpoint) = self.poll_validators(round, poll).await?;
            match self.records.link_polled_header(header).await {
                Ok(Some(header)) => return Ok(header),
                Ok(None) | Err(ReadError::Absent { .. } | ReadError::Failed { .. }) => {
                    sleep(RETRY_DELAY).await;
                    // The successful poll has ranked `endpoint` first, so it could answer every retry.
                    // This follows the sleep, during which a concurrent wait can rank it first again.
                    endpoint.clear_read_history();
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
        if self.shared_results.is_some() {
            if !self.is_known_final(round) {
                Box::pin(self.wait_for_round(round)).await?;
            }
            return Box::pin(self.fetch_inclusion_proof(round, id)).await;
        }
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

    async fn poll_validators<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        round: Round,
        poll: impl Fn(Arc<Endpoint>, Duration) -> F,
    ) -> Result<T, ReadError> {
        let ping = async |endpoint: Arc<Endpoint>| endpoint.ping_stream().await;
        self.poll_responsive_validators(round, ping, poll).await
    }

    /// Returns the first successful answer to `poll`, which takes the time that a validator may wait
    /// for `round`. One more validator is polled in each interval, and after a failure. Validators that
    /// answer `ping` come first.
    ///
    /// If `round` should be final already, the first pass over the validators waits for none of them, so
    /// that a silent one costs only a hedge delay.
    async fn poll_responsive_validators<T, P, F>(
        &self,
        round: Round,
        ping: impl Fn(Arc<Endpoint>) -> P,
        poll: impl Fn(Arc<Endpoint>, Duration) -> F,
    ) -> Result<T, ReadError>
    where
        P: Future<Output = bool>,
        F: Future<Output = Result<T, RequestError>>,
    {
        let configuration = self.get_configuration(round);
        sleep(draw_first_poll_delay(&configuration, round, get_time_ms())).await;
        let age_ms = get_time_ms().saturating_sub(configuration.timing.get_deadline_ms(round));
        let mut is_hedged =
            self.is_known_final(round) || age_ms > configuration.get_settlement_interval_ms();
        let mut polls = Polls::default();
        loop {
            let committee = self.get_chain().get_committee(round)?;
            let configuration = committee.get_configuration();
            configuration.check_rules_supported().map_err(ChainError::from)?;
            let (endpoints, start_time) = (self.get_validators().order_endpoints(), Instant::now());
            polls.start_pass(endpoints.len());
            for sample in endpoints[..get_quorum_size(endpoints.len())].chunks(SAMPLE_SIZE) {
                let mut targets = sample_targets(sample.iter().map(|endpoint| {
                    let ping = (!is_hedged).then(|| ping(Arc::clone(endpoint)));
                    OptionFuture::from(ping).map(Option::unwrap_or_default)
                }));
                loop {
                    let interval = choose_poll_interval(configuration, round, get_time_ms());
                    let selection = targets.select_next(MIN_POLL_INTERVAL);
                    let endpoint = match polls.race_with(selection).await {
                        Either::Left(answer) => return Ok(answer),
                        Either::Right(Some(index)) => Arc::clone(&sample[index]),
                        Either::Right(None) => break,
                    };
                    let (wait, delay, max_backoff) = if is_hedged {
                        let response_time = endpoint.get_response_time().unwrap_or_default();
                        let delay = MAX_HEDGE_DELAY.min(HEDGE_DELAY + response_time);
                        (Duration::ZERO, delay, Duration::ZERO)
                    } else {
                        let max_backoff = compute_min_poll_interval(configuration);
                        (POLL_INTERVAL_COUNT * interval, interval, max_backoff)
                    };
                    let request = poll(Arc::clone(&endpoint), wait)
                        .inspect(move |result| finish_poll(&endpoint, result.as_ref().err()));
                    if let Some(answer) = polls.run_poll(request, delay, max_backoff).await? {
                        return Ok(answer);
                    }
                }
            }
            is_hedged = false;
            let pause = async {
                sleep_until(start_time + RETRY_DELAY).await;
                if !self.configurations.is_synchronized_since(self.get_open_round()) {
                    // The validators may have been replaced. An outage only prolongs the wait.
                    let _ = self.synchronize().await;
                }
            };
            if let Either::Left(answer) = polls.race_with(Box::pin(pause)).await {
                return Ok(answer);
            }
        }
    }
}

fn finish_poll(endpoint: &Endpoint, failure: Option<&RequestError>) {
    match failure.map(RequestError::get_code) {
        None => endpoint.record_report(),
        // A long wait would otherwise leave a connection of every bank at most validators.
        Some(Some(ErrorCode::NotFinal)) => endpoint.close_idle_connections(),
        Some(_) => {}
    }
}

/// Returns the time in which each bank may start one poll, if a validator takes one per `spacing`.
fn compute_poll_window(configuration: &Configuration, spacing: Duration) -> Duration {
    let bank_spacing = MAX_BANK_SPACING.min(spacing / configuration.validators.len() as u32);
    bank_spacing * configuration.banks.len() as u32
}

fn compute_min_poll_interval(configuration: &Configuration) -> Duration {
    MIN_POLL_INTERVAL.max(compute_poll_window(configuration, POLL_SPACING))
}

/// Spreads the waits that start right after the deadline of `round`, while the validators finalize it.
fn draw_first_poll_delay(configuration: &Configuration, round: Round, now_ms: u64) -> Duration {
    let elapsed_ms = now_ms.checked_sub(configuration.timing.get_deadline_ms(round));
    let elapsed = elapsed_ms.map_or(Duration::MAX, Duration::from_millis);
    let window = compute_poll_window(configuration, FIRST_POLL_SPACING);
    window.mul_f64(rand::random()).saturating_sub(elapsed)
}

fn choose_poll_interval(configuration: &Configuration, round: Round, now_ms: u64) -> Duration {
    let deadline_ms = configuration.timing.get_deadline_ms(round);
    let backoff_ms = now_ms.saturating_sub(deadline_ms) / POLL_BACKOFF_DIVISOR;
    Duration::from_millis(deadline_ms.saturating_sub(now_ms) + backoff_ms)
        .min(MAX_POLL_INTERVAL)
        .max(compute_min_poll_interval(configuration))
}

#[cfg(test)]
mod tests;
