//! Keeps the requests for one round's transactions on one validator, because each validator that is
//! asked has to reconstruct a pruned round from its shards.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use zkpot_api::ErrorCode;

use crate::{Endpoint, ReadError, RequestError, ValidatorGroup};

/// A validator serves a round for this long and [`TURN_PER_TRANSACTION`] at most, so that one which
/// answers each request just before its hedge delay cannot slow a whole round down.
const MIN_TURN: Duration = Duration::from_secs(2);
const TURN_PER_TRANSACTION: Duration = Duration::from_millis(1);
/// How often a request is repeated while any validator is overloaded and none answers it.
const MAX_RETRY_COUNT: usize = 30;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The order in which all requests for one round ask the validators.
#[derive(Debug)]
pub(crate) struct RoundSource {
    turn_duration: Duration,
    order: Mutex<Order>,
}

#[derive(Debug)]
struct Order {
    endpoints: VecDeque<Arc<Endpoint>>,
    /// When the first of `endpoints` got its second request.
    turn_start: Option<Instant>,
    has_answered: bool,
}

impl RoundSource {
    pub fn new(validators: &ValidatorGroup, transaction_count: usize) -> Self {
        Self::with_order(validators.order_endpoints().into(), transaction_count)
    }

    /// Returns the source of another round, which starts with this one's present validator.
    pub fn create_successor(&self, transaction_count: usize) -> Self {
        Self::with_order(self.lock_order().endpoints.clone(), transaction_count)
    }

    fn with_order(endpoints: VecDeque<Arc<Endpoint>>, transaction_count: usize) -> Self {
        let order = Mutex::new(Order { endpoints, turn_start: None, has_answered: false });
        let turn_duration = MIN_TURN + TURN_PER_TRANSACTION.mul_f64(transaction_count as f64);
        Self { turn_duration, order }
    }

    /// Runs [`ValidatorGroup::query_any`], starting with the validator that has answered last.
    pub async fn query_pinned<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        resource: String,
        min_hedge_delay: Duration,
        fetch: impl Fn(Arc<Endpoint>) -> F,
    ) -> Result<T, ReadError> {
        let is_overloaded = &AtomicBool::new(false);
        let fetch = |endpoint: Arc<Endpoint>| {
            let answer = fetch(Arc::clone(&endpoint));
            async move {
                let answer = answer.await.inspect_err(|error| {
                    let is_match = error.get_code() == Some(ErrorCode::Overloaded);
                    is_overloaded.fetch_or(is_match, Ordering::Relaxed);
                });
                Ok((answer?, endpoint))
            }
        };
        let mut retry_count = 0;
        loop {
            let endpoints = self.list_endpoints();
            let query = ValidatorGroup::query_in_order(
                &endpoints,
                resource.clone(),
                min_hedge_delay,
                &fetch,
            );
            match query.await {
                Ok((answer, endpoint)) => {
                    self.record_answer(&endpoints[0], &endpoint);
                    return Ok(answer);
                }
                Err(_)
                    if is_overloaded.swap(false, Ordering::Relaxed)
                        && retry_count < MAX_RETRY_COUNT =>
                {
                    retry_count += 1;
                    sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn list_endpoints(&self) -> Vec<Arc<Endpoint>> {
        let mut order = self.lock_order();
        if order.has_answered
            && order.turn_start.get_or_insert_with(Instant::now).elapsed() > self.turn_duration
        {
            order.advance_by(1);
        }
        order.endpoints.iter().cloned().collect()
    }

    /// Moves to `answering`, unless another request has moved on since `first_asked` was first.
    fn record_answer(&self, first_asked: &Arc<Endpoint>, answering: &Arc<Endpoint>) {
        let mut order = self.lock_order();
        if Arc::ptr_eq(&order.endpoints[0], first_asked) {
            let index = order.endpoints.iter().position(|other| Arc::ptr_eq(other, answering));
            if let Some(index @ 1..) = index {
                order.advance_by(index);
            }
            order.has_answered = true;
        }
    }

    fn lock_order(&self) -> MutexGuard<'_, Order> {
        self.order.lock().expect("the lock is never held across a panic")
    }
}

impl Order {
    fn advance_by(&mut self, count: usize) {
        self.endpoints.rotate_left(count);
        self.turn_start = None;
    }
}

#[cfg(test)]
mod tests {
    use zkpot_api::ApiError;
    use zkpot_ledger::testing::TestConsortium;

    use super::*;
    use crate::ConnectionSet;

    /// Returns the index, in the first order, of the validator that answers each of `count` queries.
    async fn run_queries(
        count: usize,
        answer: impl Fn(usize) -> Result<Duration, ErrorCode>,
    ) -> Result<Vec<usize>, ReadError> {
        let validators = TestConsortium::new(1, 7, 1).settings.validators;
        let source = RoundSource::new(&ConnectionSet::new(None).get_group(&validators), 0);
        let (endpoints, mut indexes) = (source.list_endpoints(), Vec::new());
        let fetch = async |endpoint: Arc<Endpoint>| {
            let index = endpoints.iter().position(|other| Arc::ptr_eq(other, &endpoint)).unwrap();
            sleep(answer(index).map_err(|code| RequestError::Api(ApiError::new(code, "")))?).await;
            Ok(index)
        };
        for _ in 0..count {
            indexes.push(source.query_pinned(String::new(), Duration::from_secs(1), &fetch).await?);
        }
        Ok(indexes)
    }

    #[tokio::test(start_paused = true)]
    async fn stays_with_the_first_validator_that_answers() {
        let start_time = Instant::now();
        let answer = |index| match index {
            0 => Ok(Duration::from_secs(60)),
            1 => Err(ErrorCode::Internal),
            _ => Ok(Duration::ZERO),
        };
        assert_eq!(run_queries(4, answer).await.unwrap(), [2; 4]);
        assert_eq!(start_time.elapsed(), Duration::from_secs(1));
    }

    #[tokio::test(start_paused = true)]
    async fn leaves_a_validator_that_answers_just_before_each_hedge_delay() {
        let answer = |index| Ok(Duration::from_millis(if index == 0 { 900 } else { 1 }));
        assert_eq!(run_queries(6, answer).await.unwrap(), [0, 0, 0, 0, 1, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn waits_for_overloaded_validators_for_a_bounded_time() {
        for (overload_seconds, is_answered) in [(20, true), (40, false)] {
            let end_time = Instant::now() + Duration::from_secs(overload_seconds);
            let answer = |index| match index {
                0 => Err(ErrorCode::NotFound),
                _ if Instant::now() < end_time => Err(ErrorCode::Overloaded),
                _ => Ok(Duration::ZERO),
            };
            assert_eq!(run_queries(1, answer).await.is_ok(), is_answered);
        }
    }
}
