//! The ways to ask the validators: any one of them, f + 1 that agree, or a quorum.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};
use zkpot_ledger::{Threshold, get_quorum_size};

use crate::connection::describe_stall;
use crate::read_error::{is_absence, is_network_error};
use crate::slack::sleep_with_slack;
use crate::{Endpoint, ReadError, RequestError};

/// The silence after which another validator is asked as well.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(50);
/// The same for a record or a page, many of which may share the client's link.
pub(crate) const BULK_HEDGE_DELAY: Duration = Duration::from_secs(1);
pub(crate) const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A download continues after an outage of all sources that is shorter than this.
pub(crate) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(180);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(5);
/// How long to wait for a quorum once f + 1 validators, so at least one correct one, have answered.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest interval at which two more validators are asked for each answer that an agreement lacks.
const AGREEMENT_HEDGE_DELAY: Duration = Duration::from_secs(1);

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
    /// Returns whether a quorum answered. Otherwise the value may be stale.
    pub fn has_quorum(&self) -> bool {
        self.answer_count >= get_quorum_size(self.validator_count)
    }

    /// Returns whether more than f validators answered, so at least one correct one. Otherwise they
    /// may have hidden a configuration change, and signed the value with retired keys.
    pub fn is_confirmed(&self) -> bool {
        Threshold::OneCorrect.is_reached(self.answer_count, self.validator_count)
    }

    /// Fails unless [`QuorumRead::is_confirmed`].
    pub fn require_confirmation(self) -> Result<Self, ReadError> {
        let Self { answer_count, validator_count, .. } = self;
        let error = ReadError::Unconfirmed { answer_count, validator_count };
        self.is_confirmed().then_some(self).ok_or(error)
    }

    /// Fails unless [`QuorumRead::has_quorum`].
    pub fn require_quorum(self) -> Result<Self, ReadError> {
        let Self { answer_count, validator_count, .. } = self;
        self.has_quorum()
            .then_some(self)
            .ok_or(ReadError::NoQuorum { answer_count, validator_count })
    }

    pub(crate) fn map_value<U>(self, convert: impl FnOnce(T) -> U) -> QuorumRead<U> {
        let Self { value, answer_count, validator_count } = self;
        QuorumRead { value: convert(value), answer_count, validator_count }
    }
}

/// The endpoints of one configuration's validators, in the order of their indexes.
#[derive(Clone, Debug)]
pub struct ValidatorGroup {
    endpoints: Vec<Arc<Endpoint>>,
}

impl ValidatorGroup {
    pub(crate) fn new(endpoints: Vec<Arc<Endpoint>>) -> Self {
        Self { endpoints }
    }

    pub(crate) fn into_endpoints(self) -> Vec<Arc<Endpoint>> {
        self.endpoints
    }

    /// Returns the validators in random order, with the most responsive ones first.
    pub(crate) fn order_endpoints(&self) -> Vec<Arc<Endpoint>> {
        let mut endpoints = self.endpoints.clone();
        endpoints.shuffle(&mut rand::rng());
        endpoints.sort_by_cached_key(|endpoint| endpoint.get_responsiveness());
        endpoints
    }

    /// Asks all validators, and returns the successful answers once there is a quorum of them.
    pub async fn query_quorum<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        resource: &str,
        fetch: impl Fn(Arc<Endpoint>) -> F,
    ) -> Result<QuorumRead<Vec<T>>, ReadError> {
        let endpoints = &self.endpoints;
        let validator_count = endpoints.len();
        let mut requests: FuturesUnordered<_> =
            endpoints.iter().map(|endpoint| name_failure(endpoint, &fetch)).collect();
        let (mut answers, mut failures, mut end_time) = (Vec::new(), Vec::new(), None);
        while answers.len() < get_quorum_size(validator_count) {
            if Threshold::OneCorrect.is_reached(answers.len(), validator_count) {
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
        let read = QuorumRead { answer_count: answers.len(), value: answers, validator_count };
        failures.retain(|(_, cause)| {
            matches!(cause, RequestError::InvalidAnswer(_) | RequestError::WrongKey(_))
        });
        if !read.is_confirmed() && failures.len() >= read.answer_count {
            let (validator, cause) = failures.swap_remove(0);
            return Err(ReadError::Contradicted { validator, cause });
        }
        Ok(read)
    }

    /// Returns the first answer that f + 1 validators give, so at least one correct one.
    pub(crate) async fn query_agreement<T: Eq, F: Future<Output = Result<T, RequestError>>>(
        &self,
        resource: String,
        fetch: impl Fn(Arc<Endpoint>) -> F,
    ) -> Result<T, ReadError> {
        let mut endpoints = self.endpoints.clone();
        endpoints.shuffle(&mut rand::rng());
        let (validator_count, required_count) =
            (endpoints.len(), Threshold::OneCorrect.get_required_count(endpoints.len()));
        let fetch = |endpoint| {
            let send_time = Instant::now();
            fetch(endpoint).map_ok(move |answer| (answer, send_time.elapsed()))
        };
        let mut unasked = endpoints.iter().map(|endpoint| name_failure(endpoint, &fetch));
        let (mut requests, mut answers, mut failures) =
            (FuturesUnordered::new(), Vec::new(), Vec::new());
        let (mut hedge_time, mut end_time) = (Instant::now() + AGREEMENT_HEDGE_DELAY, None);
        let (mut best_count, mut start_time, mut max_latency) = (0, Instant::now(), Duration::ZERO);
        while best_count + requests.len() + unasked.len() >= required_count {
            let missing_count = required_count.saturating_sub(best_count + requests.len());
            requests.extend(unasked.by_ref().take(missing_count));
            if answers.len() + failures.len() >= get_quorum_size(validator_count) {
                end_time.get_or_insert_with(|| Instant::now() + QUORUM_TIMEOUT);
            }
            let timeout_time = if unasked.len() > 0 { Some(hedge_time) } else { end_time };
            match receive_until(&mut requests, timeout_time).await {
                Some(Ok((answer, latency))) => {
                    max_latency = max_latency.max(latency);
                    let count = 1 + answers.iter().filter(|other| **other == answer).count();
                    if count == required_count {
                        return Ok(answer);
                    }
                    best_count = best_count.max(count);
                    // These answers show how long a correct validator takes.
                    if 3 * best_count >= required_count {
                        let delay = HEDGE_DELAY + 3 * max_latency;
                        hedge_time = start_time + delay.min(AGREEMENT_HEDGE_DELAY);
                    }
                    answers.push(answer);
                }
                Some(Err(failure)) => failures.push(failure),
                None if unasked.len() > 0 => {
                    requests.extend(unasked.by_ref().take(2 * (required_count - best_count)));
                    start_time = Instant::now();
                    hedge_time = start_time + AGREEMENT_HEDGE_DELAY;
                }
                None => break,
            }
        }
        if failures.is_empty() || best_count > 0 {
            return Err(ReadError::Unconfirmed { answer_count: best_count, validator_count });
        }
        Err(summarize_failures(resource, failures))
    }

    /// Runs [`Self::query_any`] for a `resource` that is known to exist, so it is never absent.
    pub(crate) async fn query_existing<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        resource: String,
        min_hedge_delay: Duration,
        fetch: impl Fn(Arc<Endpoint>) -> F,
    ) -> Result<T, ReadError> {
        let convert_absence = |error| match is_absence(&error) {
            true => RequestError::Unanswered(error.to_string()),
            false => error,
        };
        let fetch = |endpoint| fetch(endpoint).map_err(convert_absence);
        self.query_any(resource, min_hedge_delay, fetch).await
    }

    /// Returns the first successful answer. Each failure or silence involves more validators.
    pub(crate) async fn query_any<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        resource: String,
        min_hedge_delay: Duration,
        fetch: impl Fn(Arc<Endpoint>) -> F,
    ) -> Result<T, ReadError> {
        Self::query_in_order(&self.order_endpoints(), resource, min_hedge_delay, fetch).await
    }

    /// Like [`Self::query_any`], but asks `endpoints` in their order. After a stalled download, it
    /// asks again for [`PROGRESS_TIMEOUT`] while at most f validators are reachable.
    pub(crate) async fn query_in_order<T, F: Future<Output = Result<T, RequestError>>>(
        endpoints: &[Arc<Endpoint>],
        resource: String,
        min_hedge_delay: Duration,
        fetch: impl Fn(Arc<Endpoint>) -> F,
    ) -> Result<T, ReadError> {
        let mut end_time = None;
        loop {
            let failures = match Self::query_each_once(endpoints, min_hedge_delay, &fetch).await {
                Ok(answer) => return Ok(answer),
                Err(failures) => failures,
            };
            if failures.iter().any(|(_, cause)| *cause == describe_stall()) {
                end_time.get_or_insert_with(|| Instant::now() + PROGRESS_TIMEOUT);
            }
            let answer_count =
                failures.iter().filter(|(_, cause)| !is_network_error(cause)).count();
            if Threshold::OneCorrect.is_reached(answer_count, endpoints.len())
                || end_time.is_none_or(|time| Instant::now() >= time)
            {
                return Err(summarize_failures(resource, failures));
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn query_each_once<T, F: Future<Output = Result<T, RequestError>>>(
        endpoints: &[Arc<Endpoint>],
        min_hedge_delay: Duration,
        fetch: &impl Fn(Arc<Endpoint>) -> F,
    ) -> Result<T, Vec<Failure>> {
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
        while !requests.is_empty() {
            let additional_count = match receive_until(&mut requests, Some(hedge_time)).await {
                Some(Ok(answer)) => return Ok(answer),
                Some(Err(failure)) => {
                    let is_absent = is_absence(&failure.1);
                    absence_count += usize::from(is_absent);
                    failures.push(failure);
                    if is_absent && absence_count == get_quorum_size(endpoints.len()) {
                        hedge_time = Instant::now() + hedge_delay;
                    }
                    if is_absent { 2 } else { 1 }
                }
                // Only faulty validators need be silent this long.
                None if absence_count >= get_quorum_size(endpoints.len()) => break,
                // More than f validators are silent, and one of the others is correct.
                None if unasked.len() == 0
                    && Threshold::OneCorrect.is_reached(absence_count, endpoints.len())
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
        Err(failures)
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
        () = sleep_with_slack(end_time.unwrap_or_else(Instant::now)), if end_time.is_some() => None,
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
