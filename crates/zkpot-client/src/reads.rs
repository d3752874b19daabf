//! Reads that trust no single validator.
//!
//! Something named, such as the record of one round, carries its own evidence, so any validator can
//! serve it. "The latest" carries none, so all validators are asked and a quorum must answer.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until};
use zkpot_api::{BalancesResponse, ErrorCode};
use zkpot_ledger::{
    BenchmarkDigest, ChainError, FinalHeader, FinalRecord, Header, InclusionProof, Round,
    TransactionId, Verified, get_fault_limit, get_quorum_size,
};
use zkpot_model::Benchmark;

use crate::{Client, Endpoint, RequestError, RoundSelector};

/// The silence after which another validator is asked as well.
const HEDGE_DELAY: Duration = Duration::from_millis(50);
/// The same for a benchmark, which is too large to download several times without need.
const BENCHMARK_HEDGE_DELAY: Duration = Duration::from_millis(500);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(5);
/// How long to wait for a quorum once f + 1 validators, so at least one correct one, have answered.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
const LONG_POLL_DURATION: Duration = Duration::from_secs(5);
const POLL_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Why no validator supplied something.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ReadError {
    #[error("{resource} is not available: {cause}")]
    Absent { resource: String, cause: RequestError },
    #[error("no validator supplied {resource}; {validator}: {cause}")]
    Failed { resource: String, validator: String, cause: RequestError },
    #[error(transparent)]
    Chain(#[from] ChainError),
}

/// The result of asking all validators.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QuorumRead<T> {
    /// The newest verified answer.
    pub value: T,
    /// The number of validators that answered.
    pub answer_count: usize,
    /// The number of validators that were asked.
    pub validator_count: usize,
}

impl<T> QuorumRead<T> {
    /// Returns whether a quorum answered. Otherwise the value is authentic, but may be stale.
    pub fn has_quorum(&self) -> bool {
        self.answer_count >= get_quorum_size(self.validator_count)
    }

    fn map_value<U>(self, convert: impl FnOnce(T) -> U) -> QuorumRead<U> {
        let Self { value, answer_count, validator_count } = self;
        QuorumRead { value: convert(value), answer_count, validator_count }
    }
}

impl Client {
    /// Learns the configuration changes that a quorum knows of.
    pub async fn synchronize(&self) -> Result<QuorumRead<()>, ReadError> {
        loop {
            let newest_hash = self.get_chain().get_newest().get_hash();
            let probe = |endpoint: Arc<Endpoint>| async move {
                self.probe_validator(&endpoint).await.map(|_| ())
            };
            let result = self.query_quorum("the configuration", probe).await;
            // A new configuration may have other validators, which know of further changes.
            if self.get_chain().get_newest().get_hash() == newest_hash {
                return result.map(|read| read.map_value(|_| ()));
            }
        }
    }

    /// Returns the header of the latest final round, or `None` before round 1 is final.
    pub async fn fetch_latest_header(
        &self,
    ) -> Result<QuorumRead<Option<Verified<FinalHeader>>>, ReadError> {
        self.synchronize().await?;
        let fetch = |endpoint: Arc<Endpoint>| async move {
            match self.fetch_header_from(&endpoint, RoundSelector::Latest, Duration::ZERO).await {
                Err(error) if is_absence(&error) => Ok(None),
                result => result.map(Some),
            }
        };
        let read = self.query_quorum("the latest round", fetch).await?;
        Ok(read.map_value(|headers| headers.into_iter().flatten().max_by_key(|h| h.header.round)))
    }

    /// Returns the header of a final round.
    pub async fn fetch_header(&self, round: Round) -> Result<Verified<FinalHeader>, ReadError> {
        self.check_trusted(round)?;
        let fetch = |endpoint: Arc<Endpoint>| async move {
            self.fetch_header_from(&endpoint, RoundSelector::Number(round), Duration::ZERO).await
        };
        self.query_any(format!("round {round}"), HEDGE_DELAY, fetch).await
    }

    /// Returns the record of a final round.
    pub async fn fetch_record(&self, round: Round) -> Result<Verified<FinalRecord>, ReadError> {
        self.check_trusted(round)?;
        let fetch = |endpoint: Arc<Endpoint>| async move {
            self.fetch_record_from(&endpoint, RoundSelector::Number(round), Duration::ZERO).await
        };
        self.query_any(format!("round {round}"), HEDGE_DELAY, fetch).await
    }

    /// Waits, without a timeout, until `round` is final, and returns its header.
    pub async fn wait_for_round(&self, round: Round) -> Result<Verified<FinalHeader>, ReadError> {
        self.check_trusted(round)?;
        loop {
            let endpoints = self.order_endpoints();
            let mut polls: FuturesUnordered<_> = endpoints
                .iter()
                .take(get_fault_limit(endpoints.len()) + 1)
                .map(|endpoint| {
                    let round = RoundSelector::Number(round);
                    self.fetch_header_from(endpoint, round, LONG_POLL_DURATION)
                })
                .collect();
            while let Some(result) = polls.next().await {
                if let Ok(header) = result {
                    return Ok(header);
                }
            }
            sleep(POLL_RETRY_DELAY).await;
            // The validators may have been replaced. An outage only prolongs the wait.
            let _ = self.synchronize().await;
        }
    }

    /// Returns the entry of `id` in the final record of `round`, or `None` if it has none.
    pub async fn fetch_inclusion_proof(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<Option<Verified<InclusionProof>>, ReadError> {
        self.check_trusted(round)?;
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let proof = endpoint.fetch_inclusion_proof(round, id).await?;
            check_answer(proof.entry.header.compute_id() == id, "another transaction's entry")?;
            self.verify_answer(&endpoint, |chain| chain.verify_inclusion(proof.clone())).await
        };
        match self.query_any(format!("round {round}"), HEDGE_DELAY, fetch).await {
            // Only the whole record proves an absence.
            Err(ReadError::Absent { .. }) => {
                let proof = self.fetch_record(round).await?.prove_inclusion(id);
                Ok(proof.map(|proof| self.get_chain().verify_inclusion(proof)).transpose()?)
            }
            result => result.map(Some),
        }
    }

    /// Returns the proof that the `header` of a recorded submission names.
    pub async fn fetch_proof(&self, header: &Header) -> Result<bytes::Bytes, ReadError> {
        let (round, id) = (header.round, header.compute_id());
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let proof = endpoint.fetch_proof(round, id).await?;
            check_answer(header.matches_proof(&proof), "another proof").map(|()| proof)
        };
        self.query_any(format!("the proof of {id} in round {round}"), HEDGE_DELAY, fetch).await
    }

    /// Returns the balances after `min_round` or a later round.
    pub async fn fetch_balances(&self, min_round: Round) -> Result<BalancesResponse, ReadError> {
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let response = endpoint.fetch_balances().await?;
            let header = &response.final_header;
            check_answer(header.header.round >= min_round, "the balances of an earlier round")?;
            let is_committed = response.balances.compute_hash() == header.header.balances_hash;
            check_answer(is_committed, "balances that the record does not commit to")?;
            self.verify_answer(&endpoint, |chain| chain.verify_header(header.clone())).await?;
            Ok(response)
        };
        self.query_any("the balances".to_owned(), HEDGE_DELAY, fetch).await
    }

    /// Returns the benchmark with the given digest.
    pub async fn fetch_benchmark(&self, digest: BenchmarkDigest) -> Result<Benchmark, ReadError> {
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let benchmark = endpoint.fetch_benchmark(digest).await?;
            check_answer(benchmark.get_digest() == digest.0, "another benchmark")?;
            Ok(benchmark)
        };
        self.query_any(format!("benchmark {digest}"), BENCHMARK_HEDGE_DELAY, fetch).await
    }

    /// Returns a record as one validator reports it, after verifying it.
    pub async fn fetch_record_from(
        &self,
        endpoint: &Endpoint,
        round: RoundSelector,
        wait: Duration,
    ) -> Result<Verified<FinalRecord>, RequestError> {
        let record = endpoint.fetch_record(round, wait).await?;
        check_round(round, record.record.header.round)?;
        self.verify_answer(endpoint, |chain| chain.verify_record(record.clone())).await
    }

    /// Returns a record's header as one validator reports it, after verifying it.
    pub async fn fetch_header_from(
        &self,
        endpoint: &Endpoint,
        round: RoundSelector,
        wait: Duration,
    ) -> Result<Verified<FinalHeader>, RequestError> {
        let header = endpoint.fetch_header(round, wait).await?;
        check_round(round, header.header.round)?;
        self.verify_answer(endpoint, |chain| chain.verify_header(header.clone())).await
    }

    fn check_trusted(&self, round: Round) -> Result<(), ChainError> {
        self.get_chain().get_committee(round).map(|_| ())
    }

    /// Returns the validators in random order, with those that answered their last read first.
    fn order_endpoints(&self) -> Vec<Arc<Endpoint>> {
        let mut endpoints = self.get_endpoints();
        endpoints.shuffle(&mut rand::rng());
        endpoints.sort_by_cached_key(|endpoint| endpoint.get_response_time().is_none());
        endpoints
    }

    /// Asks all validators, and returns the successful answers once there is a quorum of them.
    async fn query_quorum<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        resource: &str,
        fetch: impl Fn(Arc<Endpoint>) -> F,
    ) -> Result<QuorumRead<Vec<T>>, ReadError> {
        let endpoints = self.get_endpoints();
        let validator_count = endpoints.len();
        let mut requests: FuturesUnordered<_> =
            endpoints.iter().map(|endpoint| name_failure(endpoint, &fetch)).collect();
        let (mut answers, mut failures, mut end_time) = (Vec::new(), Vec::new(), None);
        while answers.len() < get_quorum_size(validator_count) {
            if answers.len() > get_fault_limit(validator_count) {
                end_time.get_or_insert_with(|| Instant::now() + QUORUM_TIMEOUT);
            }
            match receive_until(&mut requests, end_time).await {
                Some(Ok(answer)) => answers.push(answer),
                Some(Err(failure)) => failures.push(failure),
                None => break,
            }
        }
        if answers.is_empty() {
            return Err(summarize_failures(resource.to_owned(), failures));
        }
        Ok(QuorumRead { answer_count: answers.len(), value: answers, validator_count })
    }

    /// Returns the first successful answer. Each failure or silence involves more validators.
    async fn query_any<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        resource: String,
        min_hedge_delay: Duration,
        fetch: impl Fn(Arc<Endpoint>) -> F,
    ) -> Result<T, ReadError> {
        let endpoints = self.order_endpoints();
        let response_time = endpoints[0].get_response_time().unwrap_or_default();
        let mut hedge_delay = (min_hedge_delay + 2 * response_time).min(MAX_HEDGE_DELAY);
        let measure = |endpoint: Arc<Endpoint>| {
            let read = fetch(Arc::clone(&endpoint));
            async move { endpoint.measure_read(read).await }
        };
        let mut unasked = endpoints.iter().map(|endpoint| name_failure(endpoint, &measure));
        let mut requests: FuturesUnordered<_> = unasked.by_ref().take(1).collect();
        let mut hedge_time = Instant::now() + hedge_delay;
        let (mut failures, mut absence_count) = (Vec::new(), 0);
        while !requests.is_empty() && absence_count < get_quorum_size(endpoints.len()) {
            let additional_count = match receive_until(&mut requests, Some(hedge_time)).await {
                Some(Ok(answer)) => return Ok(answer),
                Some(Err(failure)) => {
                    let is_absent = is_absence(&failure.1);
                    absence_count += usize::from(is_absent);
                    failures.push(failure);
                    if is_absent { 2 } else { 1 }
                }
                // More than f validators are silent, and one of the others is correct.
                None if unasked.len() == 0
                    && absence_count > get_fault_limit(endpoints.len())
                    && hedge_delay >= MAX_HEDGE_DELAY =>
                {
                    break;
                }
                None => {
                    hedge_delay = (2 * hedge_delay).min(MAX_HEDGE_DELAY);
                    hedge_time = Instant::now() + hedge_delay;
                    requests.len()
                }
            };
            requests.extend(unasked.by_ref().take(additional_count));
        }
        Err(summarize_failures(resource, failures))
    }
}

/// A validator's name, and why a request to it failed.
type Failure = (String, RequestError);

async fn name_failure<T, F: Future<Output = Result<T, RequestError>>>(
    endpoint: &Arc<Endpoint>,
    fetch: &impl Fn(Arc<Endpoint>) -> F,
) -> Result<T, Failure> {
    fetch(Arc::clone(endpoint))
        .await
        .map_err(|cause| (endpoint.get_validator().name.clone(), cause))
}

/// Returns the next result, or `None` at `end_time` or if there are no requests.
pub(crate) async fn receive_until<F: Future>(
    requests: &mut FuturesUnordered<F>,
    end_time: Option<Instant>,
) -> Option<F::Output> {
    tokio::select! {
        biased;
        result = requests.next() => result,
        () = sleep_until(end_time.unwrap_or_else(Instant::now)), if end_time.is_some() => None,
    }
}

/// Reports the most informative failure: an absence, then any other answer, then a network error.
fn summarize_failures(resource: String, failures: Vec<Failure>) -> ReadError {
    let (validator, cause) = failures
        .into_iter()
        .max_by_key(|(_, cause)| {
            (
                is_absence(cause),
                cause.get_code().is_some(),
                !matches!(cause, RequestError::NotSent(_)),
            )
        })
        .expect("a configuration has at least one validator");
    if is_absence(&cause) {
        ReadError::Absent { resource, cause }
    } else {
        ReadError::Failed { resource, validator, cause }
    }
}

fn is_absence(error: &RequestError) -> bool {
    matches!(
        error.get_code(),
        Some(ErrorCode::NotFinal | ErrorCode::NotFound | ErrorCode::BenchmarkUnavailable)
    )
}

fn check_round(expected: RoundSelector, actual: Round) -> Result<(), RequestError> {
    let is_match = [RoundSelector::Latest, RoundSelector::Number(actual)].contains(&expected);
    check_answer(is_match, "the record of another round")
}

pub(crate) fn check_answer(is_expected: bool, actual: &str) -> Result<(), RequestError> {
    is_expected.then_some(()).ok_or_else(|| RequestError::InvalidAnswer(format!("it is {actual}")))
}
